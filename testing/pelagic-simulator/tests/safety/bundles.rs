//! An absent joiner's bundle, of which only one correct member has copies (R3, R5, P7).

use std::time::Duration;

use pelagic_protocol::State;
use pelagic_protocol::types::endorsement_file::ENDORSEMENT_PREFIX;
use pelagic_protocol::types::message::{Message, Request};
use pelagic_protocol::types::object::{BUNDLE_PREFIX, ObjectId};
use pelagic_simulator::Simulation;

use crate::support::{
    TIMEOUT, create_simulation, get_first_position, replace_member, start_joiner, stop_chain_at,
    wait_for_progress,
};

const EPOCH_LENGTH: u64 = 24;
const FAULTY: usize = 0;
const NON_ENDORSER: usize = 1;
const ENDORSER: usize = 2;
const LEAVER: usize = 3;

/// Returns the names of the handoff's endorsement files on node `index`.
fn list_copies(simulation: &Simulation, index: usize) -> Vec<String> {
    let prefix = format!("{ENDORSEMENT_PREFIX}{}", get_first_position(0));
    simulation.nodes[index].get_store().list_blobs(&prefix).unwrap()
}

fn list_bundle_blobs(simulation: &Simulation, index: usize) -> Vec<String> {
    simulation.nodes[index].get_store().list_blobs(BUNDLE_PREFIX).unwrap()
}

/// Returns a simulation in which no completion reaches [`NON_ENDORSER`], and the stopped joiner of epoch 1.
fn prepare_handoff() -> (Simulation, usize) {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    let joiner = start_joiner(&mut simulation);
    simulation.crash_node(joiner);
    replace_member(&mut simulation, 1, LEAVER, joiner);
    simulation.set_message_filter(|envelope| {
        envelope.sender != NON_ENDORSER
            || !matches!(Message::decode(&envelope.payload), Ok(Message::Request(Request::Completion(_))))
    });
    (simulation, joiner)
}

fn retire_leaver(simulation: &mut Simulation) {
    stop_chain_at(simulation, EPOCH_LENGTH + 2);
    assert_eq!(simulation.nodes[LEAVER].get_status().unwrap().state, State::Retired);
    assert_eq!(list_copies(simulation, NON_ENDORSER), [""; 0]);
    simulation.crash_node(LEAVER);
}

/// [`FAULTY`] loses its disk, which is the only fault, so that a quorum needs the share of `joiner`.
#[track_caller]
fn assert_progress_with_joiner(simulation: &mut Simulation, joiner: usize) {
    simulation.wipe_disk(FAULTY);
    [FAULTY, joiner].into_iter().for_each(|index| simulation.start_node(index));
    assert!(wait_for_progress(simulation), "P7: all members run, and finalized nothing in {TIMEOUT:?}");
}

/// Corrupts each of `copy_indices` on [`ENDORSER`], with a restart and a minute after each. [`FAULTY`] serves no bundle.
/// If it `is_stopped`, too few members hold a share for a recovery to end.
fn corrupt_copies_in_turn(copy_indices: &[usize], is_stopped: bool) {
    let (mut simulation, joiner) = prepare_handoff();
    retire_leaver(&mut simulation);
    let names = list_copies(&simulation, ENDORSER);
    assert_eq!(names.len(), 2);
    simulation.set_message_filter(|envelope| match Message::decode(&envelope.payload).unwrap() {
        Message::Request(Request::Object(ObjectId::Bundle { .. })) => envelope.recipient != FAULTY,
        _ => true,
    });
    if is_stopped {
        simulation.crash_node(FAULTY);
    }
    for &copy_index in copy_indices {
        simulation.crash_node(ENDORSER);
        simulation.corrupt_blob(ENDORSER, &names[copy_index]);
        simulation.start_node(ENDORSER);
        simulation.advance_time(Duration::from_secs(60));
    }
    assert_progress_with_joiner(&mut simulation, joiner);
}

#[test]
fn endorser_replaces_a_corrupt_copy_before_the_other_is_corrupt() {
    corrupt_copies_in_turn(&[0, 1], false);
    corrupt_copies_in_turn(&[1, 0], false);
}

#[test]
fn endorser_replaces_a_corrupt_copy_while_its_recovery_cannot_end() {
    corrupt_copies_in_turn(&[0, 1], true);
}

#[test]
fn control_endorser_serves_a_bundle_with_one_corrupt_copy() {
    corrupt_copies_in_turn(&[0], false);
    corrupt_copies_in_turn(&[0], true);
}

/// Completes the handoff, and stops [`ENDORSER`]. If `rolls_back`, its disk is that of just before the endorsement.
fn stop_endorser(rolls_back: bool) -> (Simulation, usize) {
    let (mut simulation, joiner) = prepare_handoff();
    let mut backup = simulation.copy_disk(ENDORSER);
    simulation.parameters.max_backlog = 1;
    assert!(simulation.run_until(TIMEOUT, |simulation| {
        let has_endorsed = !list_copies(simulation, ENDORSER).is_empty();
        if !has_endorsed {
            backup = simulation.copy_disk(ENDORSER);
        }
        has_endorsed
    }));
    retire_leaver(&mut simulation);
    simulation.crash_node(ENDORSER);
    if rolls_back {
        simulation.restore_disk(ENDORSER, backup);
    }
    (simulation, joiner)
}

/// Every instance that was open at the restart of [`ENDORSER`] is decided, but no later sharing is activated.
fn restart_endorser(rolls_back: bool) {
    let (mut simulation, joiner) = stop_endorser(rolls_back);
    simulation.set_message_filter(|envelope| {
        !matches!(Message::decode(&envelope.payload), Ok(Message::Request(Request::Completion(_))))
    });
    simulation.start_node(ENDORSER);
    stop_chain_at(&mut simulation, 2 * EPOCH_LENGTH + 2);
    assert_eq!(simulation.get_counter("carry_overs"), 1);
    assert_eq!(list_bundle_blobs(&simulation, ENDORSER).is_empty(), !rolls_back);
    assert_eq!(list_bundle_blobs(&simulation, NON_ENDORSER), [""; 0]);
    assert_progress_with_joiner(&mut simulation, joiner);
}

#[test]
fn bundle_survives_the_rollback_of_an_endorser_that_recovers_its_share() {
    restart_endorser(true);
}

#[test]
fn control_bundle_survives_the_restart_of_an_endorser() {
    restart_endorser(false);
}

#[test]
fn restored_bundle_survives_one_corrupt_blob_and_is_deleted_with_its_sharing() {
    for blob_index in 0..3 {
        let (mut simulation, joiner) = stop_endorser(true);
        simulation.start_node(ENDORSER);
        assert!(
            simulation.run_until(TIMEOUT, |simulation| list_bundle_blobs(simulation, ENDORSER).len() == 3)
        );
        let names = list_bundle_blobs(&simulation, ENDORSER);
        simulation.corrupt_blob(ENDORSER, &names[blob_index]);
        assert_progress_with_joiner(&mut simulation, joiner);
        assert!(
            simulation.run_until(TIMEOUT, |simulation| list_bundle_blobs(simulation, ENDORSER).is_empty())
        );
    }
}

#[test]
fn rolled_back_endorser_downloads_no_bundle_of_a_receiver_with_a_share() {
    let (mut simulation, joiner) = stop_endorser(true);
    simulation.set_message_filter(|envelope| {
        envelope.sender != ENDORSER
            || !matches!(Message::decode(&envelope.payload), Ok(Message::Request(Request::Object(_))))
    });
    [ENDORSER, joiner].into_iter().for_each(|index| simulation.start_node(index));
    stop_chain_at(&mut simulation, EPOCH_LENGTH + 3);
    simulation.set_message_filter(|_| true);
    stop_chain_at(&mut simulation, EPOCH_LENGTH + 10);
    assert!(simulation.nodes[ENDORSER].get_status().unwrap().has_share);
    assert_eq!(list_bundle_blobs(&simulation, ENDORSER), [""; 0]);
}
