//! How dealings reach a validator that has lost or missed them.

use std::collections::BTreeMap;
use std::time::Duration;

use pelagic_protocol::message::{Contribution, Message};
use pelagic_protocol::{CeremonyKind, Phase};
use pelagic_simulator::{Parameters, Simulation};

use crate::support::{Traffic, record_traffic, stop_chain_at, wait_until};

/// Encoded dealings by sender and recipient.
type SentDealings = BTreeMap<(usize, usize), Vec<u8>>;

fn collect_dealings(traffic: &Traffic) -> SentDealings {
    let dealings = traffic.take().into_iter().filter_map(|(envelope, message)| match message {
        Message::Contribution(Contribution::Dealing { dealing, .. }) => {
            Some(((envelope.sender, envelope.recipient), dealing?))
        }
        _ => None,
    });
    dealings.collect()
}

/// Waits until the handoff is in `phase` on every running node.
#[track_caller]
fn wait_for_phase(simulation: &mut Simulation, phase: Phase) {
    wait_until(simulation, |simulation| {
        simulation.nodes.iter().filter_map(|node| node.get_status()).all(|status| {
            status
                .ceremony
                .is_some_and(|report| (report.kind, report.phase) == (CeremonyKind::Handoff, phase))
        })
    });
}

/// Returns four validators after the Close entry of a handoff, with block production stopped.
fn create_closed_handoff() -> (Simulation, SentDealings) {
    let mut simulation = Simulation::new(Parameters::new_fault_free(1));
    stop_chain_at(&mut simulation, 1);
    let traffic = record_traffic(&mut simulation, |message| {
        !matches!(message, Message::Contribution(Contribution::Response { .. }))
    });
    simulation.parameters.max_backlog = 1;
    wait_for_phase(&mut simulation, Phase::Respond);
    simulation.parameters.max_backlog = 0;
    let dealings = collect_dealings(&traffic);
    assert_eq!(dealings.len(), 4 * 3);
    (simulation, dealings)
}

/// Restarts the nodes `indices`, and returns the dealings that are sent unrequested in the next two seconds.
fn collect_dealings_after_restart(simulation: &mut Simulation, indices: &[usize]) -> SentDealings {
    indices.iter().for_each(|index| simulation.crash_node(*index));
    let traffic = record_traffic(simulation, |message| {
        !matches!(message, Message::FetchDealings { .. } | Message::FetchContribution(_))
    });
    indices.iter().for_each(|index| simulation.start_node(*index));
    simulation.advance_time(Duration::from_secs(2));
    collect_dealings(&traffic)
}

#[test]
fn dealers_resend_identical_dealings_after_a_restart_of_all() {
    let (mut simulation, expected) = create_closed_handoff();
    let resent = collect_dealings_after_restart(&mut simulation, &[0, 1, 2, 3]);
    assert!(resent == expected, "resent {:?}", resent.keys());
    for node in &simulation.nodes {
        let status = node.get_status().unwrap();
        assert_eq!((status.sealed_epoch, status.carried_over), (Some(1), false));
    }
}

#[test]
fn dealer_resends_nothing_after_a_lone_restart() {
    let (mut simulation, _) = create_closed_handoff();
    assert_eq!(collect_dealings_after_restart(&mut simulation, &[0]).len(), 0);
}

#[test]
fn archivist_serves_the_dealings_of_an_activated_ceremony() {
    let (mut simulation, sent) = create_closed_handoff();
    simulation.crash_node(0);
    simulation.set_message_filter(|_| true);
    wait_for_phase(&mut simulation, Phase::Activated);
    simulation.advance_time(Duration::from_secs(1));
    let traffic = record_traffic(&mut simulation, |_| true);
    simulation.start_node(0);
    simulation.advance_time(Duration::from_secs(3));
    let reply = traffic.take().into_iter().find_map(|(_, message)| match message {
        Message::Dealings { dealings, .. } => Some(dealings),
        _ => None,
    });
    let reply = reply.expect("node 0 fetches dealings");
    for dealer in 1..4 {
        // The archive holds the compact encoding, which is a proper prefix of the broadcast one.
        let expanded = &sent[&(dealer, 0)];
        assert!(
            reply.iter().any(|compact| compact.len() < expanded.len() && expanded.starts_with(compact)),
            "dealer {dealer}"
        );
    }
}
