//! A member that returns after a handoff spends its processor on its share first (K6).

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use pelagic_protocol::types::message::{Message, Request};
use pelagic_protocol::types::object::ObjectId;
use pelagic_simulator::{Parameters, Simulation};

use crate::support::{record_traffic, wait_for_height, wait_until};

const EPOCH_LENGTH: u64 = 100;
const RETURNING: usize = 6;

#[test]
fn returning_member_derives_its_share_before_it_works_on_the_ended_ceremony() {
    let mut simulation = Simulation::new(Parameters {
        committee_size: 7,
        epoch_length: EPOCH_LENGTH,
        phase_window_ms: 1500,
        churn_probability: 0.0,
        ..Parameters::new_fault_free(0)
    });
    wait_for_height(&mut simulation, 2);
    // It sees the announcements of the handoff, but gets no dealing.
    simulation.set_message_filter(|envelope| {
        envelope.sender != RETURNING
            || !matches!(Message::decode(&envelope.payload), Ok(Message::Request(Request::Dealing(_))))
    });
    let is_withheld = Rc::new(Cell::new(true));
    let get_status = |simulation: &Simulation| simulation.nodes[RETURNING].get_status().unwrap();
    let is_bundle_withheld = is_withheld.clone();
    wait_until(&mut simulation, |simulation| get_status(simulation).sealed_epoch == Some(1));
    let traffic = record_traffic(&mut simulation, move |message| {
        !(is_bundle_withheld.get()
            && matches!(message, Message::Request(Request::Object(ObjectId::Bundle { .. }))))
    });
    let count_dealing_requests = || {
        let messages = traffic.take().into_iter();
        messages.filter(|(_, message)| matches!(message, Message::Request(Request::Dealing(_)))).count()
    };
    wait_for_height(&mut simulation, EPOCH_LENGTH + 4);
    assert!(!get_status(&simulation).has_share);
    assert_eq!(count_dealing_requests(), 0);

    is_withheld.set(false);
    let job_count = simulation.get_counter("arithmetic_jobs");
    wait_until(&mut simulation, |simulation| get_status(simulation).has_share);
    assert_eq!(
        simulation.get_counter("arithmetic_jobs"),
        job_count,
        "the share has waited in the shared queue"
    );
    simulation.advance_time(Duration::from_secs(5));
    assert!(count_dealing_requests() > 0);
}
