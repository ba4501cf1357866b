//! Members that a collector leaves out of a step unless it needs them.

use std::time::Duration;

use pelagic_protocol::message::Message;
use pelagic_simulator::{Parameters, Simulation};

use crate::support::{create_block, record_traffic, stop_chain_at, wait_for_height};

/// High enough for the validators to have measured their round trips.
const HEIGHT: u64 = 20;

/// Returns seven validators, one more than a quorum and its margin, that have just received the block at `HEIGHT`.
fn start_height() -> Simulation {
    let mut simulation = Simulation::new(Parameters {
        committee_size: 7,
        epoch_length: 1000,
        ..Parameters::new_fault_free(1)
    });
    stop_chain_at(&mut simulation, HEIGHT - 1);
    let block = create_block(HEIGHT, 100, 1, simulation.get_certified_hash(HEIGHT - 1).unwrap());
    (0..7).for_each(|index| _ = simulation.submit_block(index, block).unwrap());
    simulation
}

#[test]
fn standby_skips_the_sign_step_and_still_stores_the_certificate() {
    let mut simulation = start_height();
    let traffic = record_traffic(&mut simulation, |_| true);
    wait_for_height(&mut simulation, HEIGHT);
    simulation.advance_time(Duration::from_millis(20));
    let messages = traffic.take().into_iter();
    assert_eq!(messages.filter(|(_, message)| matches!(message, Message::SignRequest { .. })).count(), 5);
    assert!(simulation.nodes.iter().all(|node| node.read_certificate(HEIGHT).is_some()));
}

#[test]
fn standby_replaces_a_silent_signer_before_any_step_timeout() {
    let mut simulation = start_height();
    let (started_at, mut silent_senders) = (simulation.now, Vec::new());
    simulation.set_message_filter(move |envelope| {
        if matches!(Message::decode(&envelope.payload), Ok(Message::Partial(_))) && silent_senders.len() < 2 {
            silent_senders.push(envelope.sender);
        }
        !silent_senders.contains(&envelope.sender)
    });
    wait_for_height(&mut simulation, HEIGHT);
    let latency_ms = (simulation.now - started_at).as_millis();
    assert!((60..100).contains(&latency_ms), "latency_ms {latency_ms}");
}
