//! Members that learn the group key from the genesis seal instead of the genesis log.

use std::time::Duration;

use pelagic_protocol::State;
use pelagic_protocol::types::genesis_seal::GENESIS_SEAL_NAMES;
use pelagic_protocol::types::identifiers::{ControlLogId, LogPosition};
use pelagic_protocol::types::message::{Message, Request};
use pelagic_simulator::{Parameters, Simulation};

use crate::support::{
    DISHONEST, TIMEOUT, create_parameters, has_commit, mark_dishonest, replace_member, start_joiner,
    stop_chain_at, wait_for_progress,
};

const EPOCH_LENGTH: u64 = 24;
const ABSENT: usize = 3;
const SEAL_POSITION: LogPosition = LogPosition { log: ControlLogId::GENESIS, index: 1 };

/// Replaces the first `COUNT` founders while [`ABSENT`] is isolated, and returns the joiners.
fn replace_founders<const COUNT: usize>() -> (Simulation, [usize; COUNT]) {
    let mut simulation = Simulation::new(create_parameters(EPOCH_LENGTH));
    assert!(simulation.run_until(TIMEOUT, |simulation| {
        simulation.nodes[ABSENT].get_status().is_some_and(|status| status.state == State::Genesis)
    }));
    simulation.set_message_filter(|envelope| envelope.sender != ABSENT && envelope.recipient != ABSENT);
    stop_chain_at(&mut simulation, 2);
    let joiners = std::array::from_fn(|leaver| {
        let (joiner, epoch) = (start_joiner(&mut simulation), leaver as u64 + 1);
        replace_member(&mut simulation, epoch, leaver, joiner);
        stop_chain_at(&mut simulation, epoch * EPOCH_LENGTH + 2);
        simulation.crash_node(leaver);
        joiner
    });
    assert!(simulation.nodes[ABSENT].anchor.is_none());
    (simulation, joiners)
}

#[test]
fn running_founder_learns_the_group_key_from_the_last_other_founder() {
    let (mut simulation, joiners) = replace_founders::<2>();
    GENESIS_SEAL_NAMES.iter().for_each(|name| simulation.corrupt_blob(2, name));
    simulation.crash_node(joiners[0]);
    assert!(wait_for_progress(&mut simulation));
}

#[test]
fn running_founder_learns_the_group_key_from_joiners() {
    let (mut simulation, joiners) = replace_founders::<3>();
    simulation.set_message_filter(|_| true);
    simulation.crash_node(joiners[0]);
    assert!(wait_for_progress(&mut simulation), "node {ABSENT} has no anchor");
}

#[test]
fn restarted_member_learns_the_group_key_from_joiners_that_replaced_corrupt_seals() {
    let (mut simulation, joiners) = replace_founders::<3>();
    for joiner in joiners {
        simulation.crash_node(joiner);
        GENESIS_SEAL_NAMES.iter().for_each(|name| simulation.corrupt_blob(joiner, name));
        simulation.start_node(joiner);
        assert!(simulation.run_until(TIMEOUT, |simulation| {
            let store = simulation.nodes[joiner].get_store();
            GENESIS_SEAL_NAMES.iter().all(|name| matches!(store.read_blob(name), Ok(Some(_))))
        }));
    }
    [joiners[0], ABSENT].into_iter().for_each(|index| simulation.crash_node(index));
    simulation.start_node(ABSENT);
    assert!(wait_for_progress(&mut simulation));
}

/// Expected to fail: nothing can recreate the seal.
#[test]
#[should_panic(expected = "known issue")]
fn running_founder_joins_after_the_loss_of_every_seal() {
    let (mut simulation, joiners) = replace_founders::<3>();
    destroy_seals(&mut simulation, joiners);
    simulation.crash_node(joiners[0]);
    assert!(wait_for_progress(&mut simulation), "known issue: node {ABSENT} has no anchor");
}

/// Also restarts the `joiners`, which may still have the seal among their cached responses.
fn destroy_seals(simulation: &mut Simulation, joiners: [usize; 3]) {
    corrupt_seals(simulation, &joiners);
    for joiner in joiners {
        simulation.crash_node(joiner);
        simulation.start_node(joiner);
    }
}

fn corrupt_seals(simulation: &mut Simulation, indices: &[usize]) {
    for index in indices {
        GENESIS_SEAL_NAMES.iter().for_each(|name| simulation.corrupt_blob(*index, name));
    }
}

#[test]
fn founder_asks_for_the_anchor_if_no_peer_has_the_seal_and_joins_with_it() {
    let (mut simulation, joiners) = replace_founders::<3>();
    destroy_seals(&mut simulation, joiners);
    simulation.crash_node(ABSENT);
    simulation.set_message_filter(|_| true);
    simulation.start_node(ABSENT);
    let needs_anchor = |simulation: &Simulation| {
        simulation.nodes[ABSENT].get_status().unwrap().diagnostics.is_seal_unavailable
    };
    assert!(simulation.run_until(Duration::from_secs(60), needs_anchor));

    [joiners[0], ABSENT].into_iter().for_each(|index| simulation.crash_node(index));
    simulation.nodes[ABSENT].anchor = simulation.nodes[joiners[1]].anchor.clone();
    simulation.start_node(ABSENT);
    assert!(wait_for_progress(&mut simulation) && !needs_anchor(&simulation));
}

/// Only [`DISHONEST`] receives the last commits of the genesis. It serves the seal to `recipients`, and stops.
fn withhold_decision(recipients: &'static [usize]) -> Simulation {
    let mut simulation = Simulation::new(create_parameters(EPOCH_LENGTH));
    simulation.set_message_filter(move |envelope| match Message::decode(&envelope.payload).unwrap() {
        Message::Response { request: Request::GenesisSeal, .. } => recipients.contains(&envelope.recipient),
        message => envelope.recipient == DISHONEST || !has_commit(&message, SEAL_POSITION),
    });
    assert!(simulation.run_until(TIMEOUT, |simulation| {
        recipients.iter().chain(&[DISHONEST]).all(|index| simulation.nodes[*index].anchor.is_some())
    }));
    mark_dishonest(&mut simulation);
    simulation.crash_node(DISHONEST);
    assert!(simulation.nodes[1..].iter().all(|node| node.get_status().unwrap().sealed_epoch.is_none()));
    simulation
}

#[track_caller]
fn assert_progress(mut simulation: Simulation) {
    assert!(wait_for_progress(&mut simulation), "P7: q correct members finalized nothing in {TIMEOUT:?}");
}

#[test]
fn genesis_ends_if_correct_members_have_its_last_decision_only_in_the_seal() {
    for recipients in [&[3][..], &[1, 2, 3]] {
        assert_progress(withhold_decision(recipients));
        let mut simulation = withhold_decision(recipients);
        for index in 1..4 {
            simulation.crash_node(index);
            simulation.start_node(index);
        }
        assert_progress(simulation);
    }
}

#[test]
fn genesis_ends_if_the_only_correct_holder_of_the_seal_has_each_copy_corrupted_in_turn() {
    let mut simulation = withhold_decision(&[3]);
    for name in GENESIS_SEAL_NAMES {
        simulation.crash_node(3);
        simulation.corrupt_blob(3, name);
        simulation.start_node(3);
        simulation.advance_time(Duration::from_secs(10));
    }
    assert_progress(simulation);
}

#[test]
fn control_genesis_ends_if_no_correct_member_has_its_last_decision() {
    assert_progress(withhold_decision(&[]));
}

/// Member 3 is the only correct one that applies the decision. It loses power just after it has saved the anchor.
/// `seed` determines which of the pending writes complete.
fn restart_after_saving_the_anchor(seed: u64, corrupts_log: bool) {
    let mut simulation = Simulation::new(Parameters { seed, ..create_parameters(EPOCH_LENGTH) });
    simulation.set_message_filter(|envelope| {
        envelope.recipient == 3 || !has_commit(&Message::decode(&envelope.payload).unwrap(), SEAL_POSITION)
    });
    assert!(simulation.run_until(TIMEOUT, |simulation| simulation.nodes[3].anchor.is_some()));
    mark_dishonest(&mut simulation);
    [DISHONEST, 3].into_iter().for_each(|index| simulation.crash_node(index));
    if corrupts_log {
        simulation.corrupt_blob(3, &format!("log-{}", ControlLogId::GENESIS));
    }
    simulation.start_node(3);
    assert_progress(simulation);
}

#[test]
fn genesis_ends_if_the_only_correct_holder_of_its_last_decision_has_a_corrupt_log() {
    (0..16).for_each(|seed| restart_after_saving_the_anchor(seed, true));
}

#[test]
fn control_genesis_ends_if_the_only_correct_holder_of_its_last_decision_restarts() {
    (0..16).for_each(|seed| restart_after_saving_the_anchor(seed, false));
}

#[test]
fn founder_without_its_launch_key_and_anchor_takes_no_part_in_the_genesis() {
    let mut simulation = Simulation::new(create_parameters(EPOCH_LENGTH));
    stop_chain_at(&mut simulation, 2);
    simulation.set_message_filter(|_| false);
    simulation.wipe_disk(0);
    simulation.nodes[0].anchor = None;
    simulation.start_node(0);
    assert!(simulation.nodes[0].get_status().unwrap().diagnostics.is_excluded_from_genesis);
}
