//! The rate of the polls that measure round trips and reveal missed results.

use std::time::Duration;

use pelagic_protocol::message::Message;
use pelagic_simulator::{Parameters, Simulation};

use crate::support::{record_traffic, wait_for_height};

/// Returns the number of polls that node 0 sends in the next 10 seconds.
fn count_polls(simulation: &mut Simulation) -> usize {
    let traffic = record_traffic(simulation, |_| true);
    simulation.advance_time(Duration::from_secs(10));
    let messages = traffic.take().into_iter();
    messages
        .filter(|(envelope, message)| envelope.sender == 0 && matches!(message, Message::Poll { .. }))
        .count()
}

#[test]
fn polls_less_often_only_while_heights_are_timely() {
    let mut simulation = Simulation::new(Parameters { epoch_length: 1000, ..Parameters::new_fault_free(1) });
    wait_for_height(&mut simulation, 16);
    assert_eq!(count_polls(&mut simulation), 2);
    simulation.parameters.max_backlog = 0;
    assert!(count_polls(&mut simulation) >= 9);
}
