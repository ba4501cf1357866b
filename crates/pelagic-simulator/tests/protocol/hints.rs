//! The verification hints in a collector's broadcasts.

use pelagic_protocol::message::Message;
use pelagic_simulator::{Parameters, Simulation};

use crate::support::{record_traffic, stop_chain_at};

#[test]
fn each_broadcast_of_a_height_carries_a_hint() {
    let mut simulation = Simulation::new(Parameters { epoch_length: 1000, ..Parameters::new_fault_free(1) });
    stop_chain_at(&mut simulation, 1);
    let traffic = record_traffic(&mut simulation, |_| true);
    stop_chain_at(&mut simulation, 2);
    let has_hints = traffic.take().into_iter().filter_map(|(_, message)| match message {
        Message::SignRequest { hint, .. }
        | Message::Certificate { hint, .. }
        | Message::Final { hint, .. } => Some(hint.is_some()),
        _ => None,
    });
    assert_eq!(has_hints.collect::<Vec<_>>(), [true; 9]);
}
