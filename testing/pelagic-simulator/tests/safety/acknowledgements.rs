//! S9: a dealer announces a second dealing to a receiver that has restarted. The checker asserts S9.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use pelagic_dishonest::Behavior;
use pelagic_protocol::types::message::{CeremonyMessage, Contribution, Message, Request};
use pelagic_simulator::{Role, Simulation};

use crate::support::{
    DISHONEST, create_parameters, filter_messages, is_activate_candidate, send_dishonest_message,
};

fn find_contribution(message: &Message) -> Option<&Contribution> {
    match message {
        Message::Ceremony(CeremonyMessage::Contribution(contribution)) => Some(contribution),
        _ => None,
    }
}

#[test]
fn restarted_receiver_acknowledges_no_second_dealing() {
    let mut simulation = Simulation::new(create_parameters(400));
    simulation.nodes[DISHONEST].role = Role::Dishonest(Behavior::EquivocatingDealings);
    let announcements = Rc::new(RefCell::new(BTreeMap::new()));
    let recorded = announcements.clone();
    // Without acknowledgements and an Activate, the genesis ceremony stays open.
    let inbox = filter_messages(&mut simulation, move |envelope| {
        let message = Message::decode(&envelope.payload).unwrap();
        match find_contribution(&message) {
            Some(contribution) if envelope.sender == DISHONEST && contribution.dealing.is_some() => {
                let Contribution { ceremony, dealing, .. } = *contribution;
                let mut recorded = recorded.borrow_mut();
                recorded.entry(envelope.recipient).or_insert((ceremony, dealing)).1 == dealing
            }
            Some(_) => envelope.recipient != DISHONEST,
            None => !is_activate_candidate(envelope),
        }
    });
    let list_acknowledgements = |receiver: usize| {
        let messages = inbox.borrow().clone().into_iter().filter(|(sender, _)| *sender == receiver);
        Vec::from_iter(messages.filter_map(|(_, message)| find_contribution(&message)?.acknowledgement))
    };
    assert!(simulation.run_until(Duration::from_secs(10), |_| {
        (1..4).all(|receiver| !list_acknowledgements(receiver).is_empty())
    }));

    let receiver = 1;
    let first = announcements.borrow()[&receiver];
    let second @ (ceremony, dealing) =
        *announcements.borrow().values().find(|other| **other != first).unwrap();
    announcements.borrow_mut().insert(receiver, second);
    simulation.crash_node(receiver);
    let message_count = inbox.borrow().len();
    simulation.start_node(receiver);
    for _ in 0..50 {
        send_dishonest_message(
            &mut simulation,
            receiver,
            Contribution { ceremony, dealing, ..Default::default() },
        );
        simulation.advance_time(Duration::from_millis(100));
    }

    let has_requested_dealing = inbox.borrow()[message_count..].iter().any(|(sender, message)| {
        *sender == receiver && matches!(message, Message::Request(Request::Dealing { .. }))
    });
    assert!(has_requested_dealing);
    let acknowledgements = list_acknowledgements(receiver);
    assert!(acknowledgements.iter().all(|signature| *signature == acknowledgements[0]));
}
