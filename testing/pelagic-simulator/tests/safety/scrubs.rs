//! Public files become corrupt or disappear one copy at a time, while nothing requests them (R6).

use std::time::Duration;

use pelagic_protocol::types::endorsement_file::ENDORSEMENT_PREFIX;
use pelagic_protocol::types::identifiers::ControlLogId;
use pelagic_protocol::types::log_file::LogFile;
use pelagic_protocol::types::message::Message;
use pelagic_protocol::{EpochReport, read_epoch_report};
use pelagic_simulator::Simulation;

use crate::support::{
    DISHONEST, TIMEOUT, create_simulation, get_first_position, has_commit, mark_dishonest, stop_chain_at,
    wait_for_progress,
};

const ABSENT: usize = 3;
const EPOCH_LENGTH: u64 = 48;
/// The time between two faults.
const FAULT_INTERVAL: Duration = Duration::from_secs(45);

fn list_blobs(simulation: &Simulation, index: usize, prefix: &str) -> Vec<String> {
    let names = simulation.nodes[index].get_store().list_blobs(prefix).unwrap();
    assert!(!names.is_empty(), "node {index} has no blob with the prefix {prefix}");
    names
}

fn corrupt_blobs(simulation: &mut Simulation, index: usize, prefix: &str) {
    list_blobs(simulation, index, prefix).iter().for_each(|name| simulation.corrupt_blob(index, name));
}

fn read_report(simulation: &Simulation, index: usize, epoch: u64) -> Option<EpochReport> {
    let node = &simulation.nodes[index];
    let final_height = node.get_status().unwrap().final_height;
    read_epoch_report(node.get_store(), &simulation.genesis.schedule, epoch, final_height).unwrap()
}

/// [`DISHONEST`] stops once the log of epoch 0 has `decision_count` entries. The newest blob with `prefix` then becomes
/// corrupt on both other holders in turn, so that no recovery poll has a quorum.
fn corrupt_both_copies(decision_count: usize, prefix: &str, restarts_holder: bool) {
    let (mut simulation, log) = (create_simulation(EPOCH_LENGTH), get_first_position(0).log);
    simulation.crash_node(ABSENT);
    let earlier_entries = list_blobs(&simulation, 1, "entry-");
    simulation.parameters.max_backlog = 1;
    assert!(simulation.run_until(TIMEOUT, |simulation| (1..3).all(|index| {
        let file = LogFile::read_from(simulation.nodes[index].get_store(), log).unwrap();
        file.is_some_and(|file| file.decisions.len() == decision_count)
    })));
    mark_dishonest(&mut simulation);
    simulation.crash_node(DISHONEST);
    simulation.advance_time(FAULT_INTERVAL);
    for index in 1..3 {
        let mut names = list_blobs(&simulation, index, prefix);
        names.retain(|name| !earlier_entries.contains(name));
        assert_eq!(names.len(), 1);
        simulation.corrupt_blob(index, &names[0]);
        if restarts_holder {
            simulation.crash_node(index);
            simulation.start_node(index);
        }
        simulation.advance_time(FAULT_INTERVAL);
    }
    simulation.start_node(ABSENT);
    assert!(wait_for_progress(&mut simulation), "P7: no member serves the blob {prefix}");
}

#[test]
fn running_members_replace_a_corrupt_open_and_log() {
    corrupt_both_copies(1, "entry-", false);
    corrupt_both_copies(2, "log-1", false);
}

#[test]
fn endorser_replaces_a_corrupt_open_that_is_still_undecided() {
    for restarts_holder in [false, true] {
        let mut simulation = create_simulation(EPOCH_LENGTH);
        let earlier_entries = list_blobs(&simulation, 1, "entry-");
        simulation.set_message_filter(|envelope| {
            !has_commit(&Message::decode(&envelope.payload).unwrap(), get_first_position(0))
        });
        simulation.parameters.max_backlog = 1;
        assert!(
            simulation
                .run_until(TIMEOUT, |simulation| list_blobs(simulation, 1, "entry-") != earlier_entries)
        );
        simulation.parameters.max_backlog = 0;
        simulation.advance_time(Duration::from_secs(3));
        let name = list_blobs(&simulation, 1, "entry-")
            .into_iter()
            .find(|name| !earlier_entries.contains(name))
            .unwrap();
        simulation.corrupt_blob(1, &name);
        if restarts_holder {
            simulation.crash_node(1);
            simulation.start_node(1);
        }
        simulation.advance_time(FAULT_INTERVAL);
        let store = simulation.nodes[1].get_store();
        let file = LogFile::read_from(store, get_first_position(0).log).unwrap();
        assert!(file.is_none_or(|file| file.decisions.is_empty()));
        assert!(store.read_blob(&name).is_ok(), "restarts_holder is {restarts_holder}");
    }
}

#[test]
fn restarted_member_fetches_a_corrupt_open_without_a_quorum() {
    corrupt_both_copies(1, "entry-", true);
}

#[test]
fn restarted_member_fetches_a_corrupt_log_without_a_quorum() {
    corrupt_both_copies(2, "log-1", true);
}

/// Applies `damage_file` to each copy of the bundle of [`ABSENT`] on member 1, and later on member 2.
fn damage_bundle_copies(damage_file: fn(&mut Simulation, usize, &str)) {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    simulation.crash_node(ABSENT);
    stop_chain_at(&mut simulation, EPOCH_LENGTH + 2);
    assert_eq!(simulation.get_counter("handoffs"), 1);
    for index in 1..3 {
        for name in list_blobs(&simulation, index, ENDORSEMENT_PREFIX) {
            damage_file(&mut simulation, index, &name);
        }
        simulation.advance_time(FAULT_INTERVAL);
    }
    simulation.wipe_disk(0);
    [0, ABSENT].into_iter().for_each(|index| simulation.start_node(index));
    assert!(wait_for_progress(&mut simulation), "P7: the absent member has no share");
}

#[test]
fn running_endorsers_replace_a_corrupt_bundle() {
    damage_bundle_copies(Simulation::corrupt_blob);
}

#[test]
fn running_endorsers_replace_a_deleted_bundle() {
    damage_bundle_copies(|simulation, index, name| {
        simulation.nodes[index].get_store().delete_blob(name).unwrap()
    });
}

#[test]
fn running_member_replaces_every_blob_of_the_current_and_past_epochs() {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    stop_chain_at(&mut simulation, 5 * EPOCH_LENGTH + 2);
    let read_reports =
        |simulation: &Simulation| Vec::from_iter((0..=5).map(|epoch| read_report(simulation, 1, epoch)));
    let expected = read_reports(&simulation);
    assert!(expected.iter().all(Option::is_some));
    for prefix in ["log-", "committee-", "entry-", "sharing-", "genesis-seal"] {
        corrupt_blobs(&mut simulation, 1, prefix);
        simulation.advance_time(FAULT_INTERVAL);
        for name in list_blobs(&simulation, 1, prefix) {
            assert!(simulation.nodes[1].get_store().read_blob(&name).is_ok(), "{name} is still corrupt");
        }
        assert_eq!(read_reports(&simulation), expected, "{prefix}");
    }
}

#[test]
fn running_member_fetches_the_deleted_log_of_an_ended_epoch() {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    stop_chain_at(&mut simulation, 3 * EPOCH_LENGTH + 2);
    let expected = read_report(&simulation, 1, 1).unwrap();
    simulation.nodes[1].get_store().delete_blob("log-2").unwrap();
    simulation.advance_time(FAULT_INTERVAL);
    assert_eq!(read_report(&simulation, 1, 1), Some(expected));
}

#[test]
fn running_member_fetches_the_deleted_genesis_log() {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    stop_chain_at(&mut simulation, 3 * EPOCH_LENGTH + 2);
    let read_entry_hashes = |simulation: &Simulation| {
        let file = LogFile::read_from(simulation.nodes[1].get_store(), ControlLogId::GENESIS).unwrap()?;
        Some(Vec::from_iter(file.decisions.iter().map(|decision| decision.get_decision())))
    };
    let expected = read_entry_hashes(&simulation).unwrap();
    simulation.nodes[1].get_store().delete_blob("log-0").unwrap();
    assert_eq!(read_entry_hashes(&simulation), None);
    simulation.advance_time(FAULT_INTERVAL);
    assert_eq!(read_entry_hashes(&simulation), Some(expected));
}

#[test]
fn member_completes_the_log_whose_handoff_it_has_missed() {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    stop_chain_at(&mut simulation, 2);
    simulation.crash_node(ABSENT);
    stop_chain_at(&mut simulation, 2 * EPOCH_LENGTH + 2);
    simulation.start_node(ABSENT);
    simulation.advance_time(2 * FAULT_INTERVAL);
    assert_eq!(read_report(&simulation, ABSENT, 0), Some(read_report(&simulation, 0, 0).unwrap()));
}

#[test]
fn report_of_the_epoch_that_a_jump_has_left_is_complete_or_absent() {
    const EPOCH: u64 = 5;
    let mut simulation = create_simulation(EPOCH_LENGTH);
    stop_chain_at(&mut simulation, EPOCH * EPOCH_LENGTH + 2);
    simulation.crash_node(ABSENT);
    stop_chain_at(&mut simulation, (EPOCH + 2) * EPOCH_LENGTH + 2);
    let expected = read_report(&simulation, 0, EPOCH).unwrap();
    simulation.start_node(ABSENT);
    let has_jumped = |simulation: &Simulation| {
        simulation.nodes[ABSENT].get_status().unwrap().final_height > Some((EPOCH + 1) * EPOCH_LENGTH)
    };
    assert!(simulation.run_until(TIMEOUT, has_jumped));
    assert_eq!(read_report(&simulation, ABSENT, EPOCH), None);
    simulation.advance_time(Duration::from_secs(10));
    assert_eq!(read_report(&simulation, ABSENT, EPOCH), Some(expected));
}

#[test]
fn start_writes_the_log_file_that_a_crash_at_the_seal_omitted() {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    stop_chain_at(&mut simulation, EPOCH_LENGTH - 1);
    let expected = read_report(&simulation, 1, 1).unwrap();
    simulation.crash_node_with_loss(1, &[]);
    simulation.nodes[1].get_store().delete_blob("log-2").unwrap();
    simulation.start_node(1);
    assert_eq!(read_report(&simulation, 1, 1), Some(expected));
}
