//! When a validator that has lost its secrets may use its authentication key again (M4).

use std::time::Duration;

use pelagic_protocol::types::identifiers::Position;
use pelagic_protocol::types::message::Message;
use pelagic_protocol::{State, UnreadyReason};
use pelagic_simulator::{Parameters, Simulation};

use crate::support::{
    TIMEOUT, create_parameters, create_simulation, list_unready_reasons, replace_member, start_joiner,
    stop_chain_at, wait_for_progress,
};

const EPOCH_LENGTH: u64 = 24;

#[track_caller]
fn assert_no_floor(simulation: &mut Simulation, index: usize) {
    let has_floor = |simulation: &Simulation| simulation.nodes[index].find_floor().is_some();
    assert!(!simulation.run_until(Duration::from_secs(60), has_floor), "M4: node {index} has a floor");
}

#[test]
fn wiped_absent_member_needs_a_quorum_of_others_and_no_refresh() {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    simulation.wipe_disk(3);
    stop_chain_at(&mut simulation, EPOCH_LENGTH + 2);
    simulation.crash_node(0);
    simulation.start_node(3);
    assert_no_floor(&mut simulation, 3);

    simulation.start_node(0);
    assert!(simulation.run_until(TIMEOUT, |simulation| simulation.nodes[3].get_status().unwrap().has_share));
    simulation.crash_node(0);
    assert!(wait_for_progress(&mut simulation));
    assert_eq!(simulation.get_counter("refreshes"), 0);
}

/// The members that answer may all have missed the seal, and any number of later epochs.
#[test]
fn recovery_that_ends_at_a_handoff_height_yields_no_floor() {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    let joiner = start_joiner(&mut simulation);
    simulation.wipe_disk(joiner);
    simulation.set_message_filter(|envelope| {
        !matches!(Message::decode(&envelope.payload), Ok(Message::Agreement(message))
            if matches!(message.get_position(), Position::Entry(_)))
    });
    stop_chain_at(&mut simulation, EPOCH_LENGTH);
    simulation.start_node(joiner);
    assert_no_floor(&mut simulation, joiner);
    assert_eq!(simulation.nodes[joiner].get_status().unwrap().state, State::Joining);
    assert!(list_unready_reasons(&simulation, joiner).contains(&UnreadyReason::MissingFloor));

    assert!(wait_for_progress(&mut simulation));
    assert!(simulation.run_until(TIMEOUT, |simulation| simulation.nodes[joiner].find_floor().is_some()));
}

#[test]
fn joiner_that_first_starts_after_its_handoff_completes_a_quorum() {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    let joiner = start_joiner(&mut simulation);
    simulation.crash_node(joiner);
    replace_member(&mut simulation, 1, 3, joiner);
    stop_chain_at(&mut simulation, 2 * EPOCH_LENGTH + 2);
    [0, 3].into_iter().for_each(|index| simulation.crash_node(index));
    simulation.start_node(joiner);
    assert!(wait_for_progress(&mut simulation), "P7: q correct members finalized nothing in {TIMEOUT:?}");
}

/// Only three of seven have a share, so each absent member's derivation needs the answer of the other.
#[test]
fn two_absent_members_without_any_share_complete_a_quorum_together() {
    let mut simulation = Simulation::new(Parameters { committee_size: 7, ..create_parameters(EPOCH_LENGTH) });
    stop_chain_at(&mut simulation, 2);
    let mut joiners = Vec::new();
    for (epoch, leaver) in [(1, 6), (2, 5)] {
        let joiner = start_joiner(&mut simulation);
        simulation.crash_node(joiner);
        replace_member(&mut simulation, epoch, leaver, joiner);
        stop_chain_at(&mut simulation, epoch * EPOCH_LENGTH + 2);
        joiners.push(joiner);
    }
    [0, 1, 5, 6].into_iter().for_each(|index| simulation.crash_node(index));
    joiners.into_iter().for_each(|index| simulation.start_node(index));
    assert!(wait_for_progress(&mut simulation), "P7: q correct members finalized nothing in {TIMEOUT:?}");
}

/// A disk of version 0.3 has a share, and no floor.
#[test]
fn absent_member_with_only_a_superseded_share_completes_a_quorum() {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    simulation.crash_node(3);
    simulation.nodes[3].get_store().erase_secret("floor-000000000000-0000").unwrap();
    stop_chain_at(&mut simulation, 2 * EPOCH_LENGTH + 2);
    simulation.crash_node(0);
    simulation.start_node(3);
    assert!(wait_for_progress(&mut simulation), "P7: q correct members finalized nothing in {TIMEOUT:?}");
}

/// Version 0.4.0 stored such a floor for an initial key with a later first epoch.
#[test]
fn absent_member_with_a_future_floor_completes_a_quorum() {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    simulation.crash_node(3);
    stop_chain_at(&mut simulation, 2 * EPOCH_LENGTH + 2);
    simulation.crash_node(0);
    let store = simulation.nodes[3].get_store();
    store.erase_secret("floor-000000000000-0000").unwrap();
    store.write_secret("floor-000000000008-0000", &[1; 32]).unwrap();
    // The checker rightly finds that floor unusable, so the disk counts as replaced.
    simulation.restore_disk(3, simulation.copy_disk(3));
    simulation.start_node(3);
    assert!(wait_for_progress(&mut simulation), "P7: q correct members finalized nothing in {TIMEOUT:?}");
    assert!(simulation.nodes[3].find_floor().is_some_and(|floor| floor.log.0 < 8));
}
