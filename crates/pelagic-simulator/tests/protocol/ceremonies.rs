//! Replayed ceremony messages and an equivocating dealer.

use std::time::Duration;

use pelagic_dishonest::Behavior;
use pelagic_protocol::message::{Contribution, Message};
use pelagic_protocol::{Lane, Phase};
use pelagic_simulator::{Envelope, Parameters, Role, Simulation};

use crate::support::{
    HANDOFF_HEIGHT, TIMEOUT, mark_dishonest, record_traffic, stop_chain_at, wait_for_height, wait_until,
};

const REPLAY_INTERVAL: Duration = Duration::from_millis(40);

/// Runs genesis and one handoff, and returns every message of those ceremonies and of their log entries.
fn record_ceremonies(simulation: &mut Simulation) -> Vec<(Envelope, Message)> {
    let traffic = record_traffic(simulation, |_| true);
    wait_until(simulation, |simulation| simulation.get_committee(1).is_some());
    simulation.set_message_filter(|_| true);
    let mut messages = traffic.take();
    messages.retain(|(envelope, message)| match message {
        Message::Poll { .. } | Message::Status(_) => false,
        _ => envelope.lane == Lane::Background || format!("{message:?}").contains("slot: Entry"),
    });
    messages
}

/// Repeats `envelopes` until `epoch` is sealed, and asserts that they did not affect the last ceremony.
fn replay_until_sealed(simulation: &mut Simulation, envelopes: &[Envelope], epoch: u64) {
    assert!(envelopes.len() > 20);
    let deadline = simulation.now + TIMEOUT;
    let is_sealed =
        |simulation: &Simulation| simulation.nodes[0].get_status().unwrap().sealed_epoch >= Some(epoch);
    while !simulation.run_until(REPLAY_INTERVAL, is_sealed) {
        assert!(simulation.now < deadline, "epoch {epoch} is not sealed");
        envelopes.iter().for_each(|envelope| simulation.inject_message(envelope.clone()));
    }
    let status = simulation.nodes[0].get_status().unwrap();
    let ceremony = status.ceremony.unwrap();
    assert_eq!((ceremony.phase, ceremony.receiver_count, status.carried_over), (Phase::Activated, 4, false));
    assert_eq!((ceremony.dealers, ceremony.disqualifications), (vec![0, 1, 2, 3], Vec::new()));
}

#[test]
fn replay_into_later_ceremonies_penalizes_nobody() {
    let mut simulation = Simulation::new(Parameters::new_fault_free(1));
    let envelopes: Vec<Envelope> =
        record_ceremonies(&mut simulation).into_iter().map(|(envelope, _)| envelope).collect();
    replay_until_sealed(&mut simulation, &envelopes, 2);
    assert!(simulation.nodes.iter().all(|node| node.invalid_message_count == 0));
    wait_for_height(&mut simulation, 2 * HANDOFF_HEIGHT + 1);
}

/// The transport handshake binds the genesis, so another chain's messages arrive only through a forwarder.
#[test]
fn replay_into_another_chain_penalizes_no_original_sender() {
    let recorded = record_ceremonies(&mut Simulation::new(Parameters::new_fault_free(1)));
    let mut simulation =
        Simulation::new(Parameters { phase_window_ms: 201, ..Parameters::new_fault_free(1) });
    wait_until(&mut simulation, |simulation| simulation.nodes.iter().all(|node| node.is_running()));
    mark_dishonest(&mut simulation, 3);
    let forward = |(envelope, message): (Envelope, Message)| {
        let message = match message {
            Message::Contribution(Contribution::Dealing { ceremony, dealing }) => {
                Message::Dealings { ceremony, dealings: vec![dealing?] }
            }
            Message::Contribution(Contribution::Registration(registration)) => {
                Message::Registrations(vec![(simulation.nodes[envelope.sender].get_peer(), registration)])
            }
            Message::Object { .. } => message,
            _ => return None,
        };
        Some(Envelope { sender: 3, payload: message.encode().into(), ..envelope })
    };
    let envelopes: Vec<Envelope> = recorded.into_iter().filter_map(forward).collect();
    replay_until_sealed(&mut simulation, &envelopes, 0);
    replay_until_sealed(&mut simulation, &envelopes, 1);
}

#[test]
fn equivocating_dealer_leaves_consistent_shares() {
    for final_height in [1, HANDOFF_HEIGHT + 1] {
        let mut simulation = Simulation::new(Parameters::new_fault_free(1));
        simulation.nodes[1].role = Role::Dishonest(Behavior::EquivocatingDealings);
        let traffic = record_traffic(&mut simulation, |_| true);
        stop_chain_at(&mut simulation, final_height);
        let mut dealings: Vec<_> = (traffic.take().into_iter())
            .filter_map(|(envelope, message)| match message {
                Message::Contribution(Contribution::Dealing { ceremony, dealing })
                    if envelope.sender == 1 =>
                {
                    Some((ceremony.log, dealing?))
                }
                _ => None,
            })
            .filter(|(log, _)| *log == u64::from(final_height > 1))
            .collect();
        dealings.sort_unstable();
        dealings.dedup();
        assert_eq!(dealings.len(), 2);
        assert!(!simulation.statistics.contains_key("carry_overs"));

        // A certificate now needs the share of every honest member.
        simulation.crash_node(1);
        simulation.parameters.max_backlog = 1;
        wait_for_height(&mut simulation, final_height + 2);
        assert!(!simulation.statistics.contains_key("refreshes"));
    }
}
