//! Replayed ceremony messages, equivocating and restarted dealers, and silent sources.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use pelagic_dishonest::{Behavior, MessageClass};
use pelagic_protocol::types::message::{CeremonyMessage, Message};
use pelagic_protocol::types::object::{ObjectKind, Origin};
use pelagic_protocol::types::sharing::Sharing;
use pelagic_protocol::{Config, Hash, Lane, Phase};
use pelagic_simulator::{Envelope, Parameters, Role, Simulation, Step};

use crate::support::{
    HANDOFF_HEIGHT, TIMEOUT, Traffic, mark_dishonest, record_traffic, stop_chain_at, wait_for_height,
    wait_until,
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
        _ => envelope.lane == Lane::Background || format!("{message:?}").contains("instance: Entry"),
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
    assert_eq!(
        (ceremony.phase, ceremony.receiver_count, status.carried_over),
        (Phase::Activated, 4, Some(false))
    );
    assert_eq!((ceremony.dealers.len(), ceremony.disqualifications), (3, Vec::new()));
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
    let forwarded = recorded.into_iter().filter(|(_, message)| matches!(message, Message::Response { .. }));
    let envelopes: Vec<Envelope> =
        forwarded.map(|(envelope, _)| Envelope { sender: 3, ..envelope }).collect();
    replay_until_sealed(&mut simulation, &envelopes, 0);
    replay_until_sealed(&mut simulation, &envelopes, 1);
}

/// Returns the hashes of the dealings that have been announced in `log`.
fn collect_dealings(traffic: &Traffic, log: u64) -> BTreeSet<Hash> {
    let find_dealing = |(_, message): &(Envelope, Message)| match message {
        Message::Ceremony(CeremonyMessage::Contribution(contribution))
            if contribution.ceremony.log.0 == log =>
        {
            contribution.dealing
        }
        _ => None,
    };
    traffic.borrow().iter().filter_map(find_dealing).collect()
}

#[test]
fn dealers_announce_identical_dealings_after_a_restart_of_all() {
    for log in [0, 1] {
        let mut simulation = Simulation::new(Parameters::new_fault_free(1));
        wait_until(&mut simulation, |simulation| log == 0 || simulation.get_final_height().is_some());
        let traffic =
            record_traffic(&mut simulation, |message| !MessageClass::Acknowledgements.contains(message));
        wait_until(&mut simulation, |_| collect_dealings(&traffic, log).len() == 4);
        simulation.parameters.max_backlog = 0;
        simulation.execute_steps(&[Step::RestartAll]);
        // With acknowledgements, a quorum could complete the ceremony before the last dealer has announced.
        let resent =
            record_traffic(&mut simulation, |message| !MessageClass::Acknowledgements.contains(message));
        wait_until(&mut simulation, |_| collect_dealings(&resent, log).len() == 4);
        assert_eq!(collect_dealings(&resent, log), collect_dealings(&traffic, log));
        let remainder = record_traffic(&mut simulation, |_| true);
        wait_until(&mut simulation, |simulation| simulation.get_committee(log).is_some());
        assert!(collect_dealings(&remainder, log).is_subset(&collect_dealings(&traffic, log)));
        assert_eq!(simulation.get_counter("carry_overs"), 0);
    }
}

/// A member misses a handoff. The first `f` peers that it asks for anything fall silent.
#[test]
fn silent_sources_delay_a_member_by_a_few_timeouts() {
    let mut simulation = Simulation::new(Parameters { committee_size: 10, ..Parameters::new_fault_free(1) });
    stop_chain_at(&mut simulation, 2);
    simulation.set_message_filter(|envelope| envelope.recipient != 0);
    stop_chain_at(&mut simulation, 8);
    assert_eq!(simulation.get_counter("handoffs"), 1);
    let mut silent_indices = BTreeSet::new();
    simulation.set_message_filter(move |envelope| {
        let is_request = matches!(Message::decode(&envelope.payload), Ok(Message::Request(_)));
        if envelope.sender == 0 && is_request && silent_indices.len() < 3 {
            silent_indices.insert(envelope.recipient);
        }
        !silent_indices.contains(&envelope.sender)
    });
    let timeout = Config::default().heartbeat_interval + 10 * Config::default().fetch_timeout;
    assert!(
        simulation.run_until(timeout, |simulation| simulation.nodes[0].get_status().unwrap().sealed_epoch
            == Some(1))
    );
}

#[test]
fn equivocating_dealer_leaves_consistent_shares() {
    for final_height in [1, HANDOFF_HEIGHT + 1] {
        let mut simulation = Simulation::new(Parameters::new_fault_free(1));
        simulation.nodes[1].role = Role::Dishonest(Behavior::EquivocatingDealings);
        let traffic = record_traffic(&mut simulation, |_| true);
        stop_chain_at(&mut simulation, final_height);
        assert_eq!(collect_dealings(&traffic, u64::from(final_height > 1)).len(), 4 + 1);
        assert_eq!(simulation.get_counter("carry_overs"), 0);

        // A certificate now needs the share of every honest member.
        simulation.crash_node(1);
        simulation.parameters.max_backlog = 1;
        wait_for_height(&mut simulation, final_height + 2);
        assert_eq!(simulation.get_counter("refreshes"), 0);
    }
}

#[test]
fn false_accuser_causes_no_encryption() {
    let mut simulation = Simulation::new(Parameters::new_fault_free(1));
    simulation.nodes[1].role = Role::Dishonest(Behavior::FalseComplaints);
    stop_chain_at(&mut simulation, HANDOFF_HEIGHT + 1);
    assert!(simulation.get_counter("invalid_messages") > 0);
    let node = &simulation.nodes[0];
    let root = node.get_status().unwrap().ceremony.unwrap().transcript_root.unwrap();
    let sharing = Sharing::read_from(node.get_store(), root, Origin::OwnStore).unwrap();
    assert_eq!(sharing.get_transcript().unwrap().bundle_digests, [[]]);
}

/// K1, K4: the lead starts at height 31, and the phase window lasts ten heights.
#[test]
fn wait_for_an_absent_receiver_precedes_the_lead_and_it_gets_no_announcement() {
    let parameters = Parameters { epoch_length: 60, phase_window_ms: 5000, ..Parameters::new_fault_free(1) };
    let mut simulation = Simulation::new(parameters);
    wait_for_height(&mut simulation, 1);
    for index in 0..4 {
        simulation.submit_roster(index, 1, simulation.genesis.committee.clone()).unwrap();
    }
    let recipients = Rc::new(RefCell::new(BTreeSet::new()));
    let recorded = recipients.clone();
    simulation.set_message_filter(move |envelope| {
        let message = Message::decode(&envelope.payload);
        if matches!(message, Ok(Message::Ceremony(CeremonyMessage::Contribution(_)))) {
            recorded.borrow_mut().insert(envelope.recipient);
        }
        envelope.sender != 3
    });
    wait_until(&mut simulation, |simulation| simulation.get_committee(1).is_some());
    assert!(simulation.get_final_height() < Some(40), "final_height {:?}", simulation.get_final_height());
    assert_eq!(*recipients.borrow(), [0, 1, 2].into());
}
