//! One corrupt public file on member 2, after its journal has forgotten the instance that the file decided.
//!
//! Member 0 is dishonest, and member 3 is correct but receives nothing. The checker asserts P1.

use std::time::Duration;

use pelagic_dishonest::MessageClass;
use pelagic_protocol::types::endorsement_file::ENDORSEMENT_PREFIX;
use pelagic_protocol::types::log_file::LogFile;
use pelagic_protocol::types::message::{Message, Outcome, Request};
use pelagic_protocol::types::object::ObjectId;
use pelagic_protocol::{Block, Bytes, State};
use pelagic_simulator::Simulation;

use crate::partition::{
    LAGGING, RESTARTED, announce_vote_lease, answer_messages, build_hidden_quorum, start_in_partition,
};
use crate::support::{
    DISHONEST, TIMEOUT, create_parameters, create_simulation, filter_messages, get_first_position,
    mark_dishonest, replace_member, send_dishonest_message, start_joiner, stop_chain_at, wait_for_progress,
};

/// Every journal is compacted within half of it.
const EPOCH_LENGTH: u64 = 400;

fn reveal_quorum_of_final_height(corrupts_record: bool) {
    const FORK_HEIGHT: u64 = 3;
    let mut simulation = create_simulation(EPOCH_LENGTH);
    mark_dishonest(&mut simulation);
    let inbox = filter_messages(&mut simulation, |envelope| envelope.recipient != LAGGING);

    // Members 2 and 3 vote for `loser` in view 0. Members 0, 1 and 2 finalize `winner` in view 1.
    let parent = simulation.nodes[DISHONEST].read_certificate(FORK_HEIGHT - 1).unwrap().body;
    let [winner, loser] = [1, 2].map(|hash_byte| Block {
        height: FORK_HEIGHT,
        round: parent.round + 1,
        block_hash: Bytes([hash_byte; 32]),
        parent_hash: Bytes(parent.block_hash),
    });
    announce_vote_lease(&mut simulation);
    for index in 0..4 {
        let blocks = if index < RESTARTED { [winner, loser] } else { [loser, winner] };
        blocks.into_iter().for_each(|block| _ = simulation.submit_block(index, block).unwrap());
    }
    simulation.advance_time(Duration::from_secs(3));
    assert_eq!(simulation.get_certified_hash(FORK_HEIGHT), Some(winner.block_hash));
    let hidden_quorum = build_hidden_quorum(&simulation, &inbox, &loser);
    stop_chain_at(&mut simulation, EPOCH_LENGTH / 2);

    simulation.crash_node_with_loss(RESTARTED, &[]);
    if corrupts_record {
        simulation.corrupt_history_record(RESTARTED, FORK_HEIGHT);
    }
    let inbox = start_in_partition(&mut simulation);
    for recipient in [RESTARTED, LAGGING] {
        send_dishonest_message(&mut simulation, recipient, Outcome::from(&hidden_quorum));
    }
    answer_messages(&mut simulation, &inbox);
    assert_eq!(simulation.get_certified_hash(FORK_HEIGHT), Some(winner.block_hash));
}

#[test]
fn member_with_a_corrupt_history_record_signs_no_second_block_at_that_height() {
    reveal_quorum_of_final_height(true);
}

#[test]
fn control_member_with_an_intact_history_signs_no_second_block() {
    reveal_quorum_of_final_height(false);
}

/// Member 2 restarts after the handoff and the deadline of a CarryOver. Its intact log file holds the seal.
fn restart_after_seal(corrupts_roster: bool) {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    let joiner = start_joiner(&mut simulation);
    replace_member(&mut simulation, 1, LAGGING, joiner);
    mark_dishonest(&mut simulation);
    filter_messages(&mut simulation, |envelope| envelope.recipient != LAGGING);
    stop_chain_at(&mut simulation, EPOCH_LENGTH - 2);
    assert_eq!(simulation.get_counter("handoffs"), 1);

    simulation.crash_node_with_loss(RESTARTED, &[]);
    let expected_root = simulation.get_committee(1).unwrap().get_root();
    if corrupts_roster {
        simulation.corrupt_blob(RESTARTED, &ObjectId::Committee(expected_root).get_blob_name());
    }
    start_in_partition(&mut simulation);
    for node in &simulation.nodes {
        let file = LogFile::read_from(node.get_store(), get_first_position(1).log).unwrap();
        assert!(file.is_none_or(|file| file.committee == expected_root), "P1: log 1 has two seals");
    }
}

#[test]
fn member_with_a_corrupt_roster_blob_commits_no_second_seal() {
    restart_after_seal(true);
}

#[test]
fn control_member_with_intact_blobs_commits_no_second_seal() {
    restart_after_seal(false);
}

/// Member 1 does not endorse the handoff, member 3 leaves, and member 0 stops.
#[test]
fn absent_joiner_gets_its_bundle_from_the_last_endorser_despite_one_corrupt_file() {
    let mut simulation = create_simulation(24);
    let joiner = start_joiner(&mut simulation);
    simulation.crash_node(joiner);
    replace_member(&mut simulation, 1, 3, joiner);
    filter_messages(&mut simulation, |envelope| {
        let message = Message::decode(&envelope.payload).unwrap();
        envelope.recipient != 1
            || !(MessageClass::Completions.contains(&message)
                || (MessageClass::Candidates.contains(&message)))
    });
    stop_chain_at(&mut simulation, 25);
    assert_eq!(simulation.get_counter("handoffs"), 1);
    let list_files =
        |index: usize| simulation.nodes[index].get_store().list_blobs(ENDORSEMENT_PREFIX).unwrap();
    assert_eq!(list_files(1), [""; 0]);
    let name = list_files(RESTARTED).remove(0);
    [0, RESTARTED, 3].into_iter().for_each(|index| simulation.crash_node(index));
    simulation.corrupt_blob(RESTARTED, &name);
    [RESTARTED, joiner].into_iter().for_each(|index| simulation.start_node(index));
    assert!(wait_for_progress(&mut simulation), "P7: the joiner has no share");
}

/// A power loss drops the unsynced `lost_heights` from every history but that of member 2, whose record of the first is
/// corrupt. Member 0 stays down, so that receipt must be signed again with the share of member 2.
fn corrupt_only_receipt(lost_heights: &[u64], is_detected_at_start: bool) {
    let mut simulation = Simulation::new(create_parameters(EPOCH_LENGTH));
    // A member's first receipt syncs the lower heights, so the other three must all sign that of height 1.
    filter_messages(&mut simulation, |envelope| {
        envelope.sender != RESTARTED
            || !matches!(Message::decode(&envelope.payload), Ok(Message::Agreement(_)))
    });
    stop_chain_at(&mut simulation, 2);
    simulation.set_message_filter(|_| true);
    stop_chain_at(&mut simulation, 6);
    for index in 0..4 {
        simulation.crash_node_with_loss(index, if index == RESTARTED { &[] } else { lost_heights });
    }
    // A start does not read the synced records. The node then detects the corruption when a peer requests that height.
    if !is_detected_at_start {
        simulation.start_node(RESTARTED);
    }
    simulation.corrupt_history_record(RESTARTED, lost_heights[0]);
    (1..4).for_each(|index| simulation.start_node(index));
    simulation.parameters.max_backlog = 1;
    let has_progressed = simulation.run_until(TIMEOUT, |simulation| {
        (1..4).all(|index| simulation.nodes[index].get_published_height() > Some(6))
    });
    assert!(has_progressed, "liveness: q correct members finalize nothing");
    assert!(simulation.nodes[RESTARTED].read_certificate(lost_heights[0]).is_some());
}

/// A simulated start overlooks a corrupt record of an odd height, and detects one of an even height.
const LOST_HEIGHTS: [&[u64]; 4] = [&[3], &[4], &[3, 4, 5, 6], &[1, 2, 5]];

#[test]
fn running_member_signs_a_receipt_again_whose_only_copy_is_corrupt() {
    LOST_HEIGHTS.into_iter().for_each(|heights| corrupt_only_receipt(heights, false));
}

#[test]
fn control_member_that_starts_without_the_corrupt_record_signs_its_receipt_again() {
    LOST_HEIGHTS.into_iter().for_each(|heights| corrupt_only_receipt(heights, true));
}

/// The checker asserts that a node stores each height that it publishes.
#[test]
fn recovery_publishes_a_corrupt_final_height_only_after_its_repair() {
    const FINAL_HEIGHT: u64 = 6;
    let mut simulation = create_simulation(EPOCH_LENGTH);
    stop_chain_at(&mut simulation, FINAL_HEIGHT);
    filter_messages(&mut simulation, |envelope| {
        !matches!(Message::decode(&envelope.payload), Ok(Message::Request(Request::History { .. })))
    });
    simulation.crash_node_with_loss(RESTARTED, &[]);
    simulation.start_node(RESTARTED);
    simulation.corrupt_history_record(RESTARTED, FINAL_HEIGHT);
    simulation.advance_time(Duration::from_secs(5));
    simulation.set_message_filter(|_| true);
    assert!(simulation.run_until(TIMEOUT, |simulation| {
        simulation.nodes[RESTARTED].get_published_height() == Some(FINAL_HEIGHT)
    }));
}

/// Member 2 finds a corrupt record while it runs, gets a copy, and signs the next receipt.
fn sign_receipt_after_repair(reopens_height: bool) {
    const CORRUPT_HEIGHT: u64 = 3;
    let mut simulation = create_simulation(EPOCH_LENGTH);
    stop_chain_at(&mut simulation, EPOCH_LENGTH / 2);
    filter_messages(&mut simulation, move |envelope| {
        !reopens_height
            || !matches!(Message::decode(&envelope.payload), Ok(Message::Request(Request::History { .. })))
    });
    simulation.corrupt_history_record(RESTARTED, CORRUPT_HEIGHT);
    simulation.advance_time(Duration::from_secs(60));
    let lag_height_count = simulation.nodes[RESTARTED].get_status().unwrap().diagnostics.lag_height_count;
    assert_eq!(EPOCH_LENGTH / 2 - lag_height_count < CORRUPT_HEIGHT, reopens_height);

    simulation.set_message_filter(|_| true);
    simulation.advance_time(Duration::from_secs(60));
    simulation.crash_node(LAGGING);
    assert!(wait_for_progress(&mut simulation));
    assert!(
        simulation.nodes[RESTARTED].has_durable_certificate(CORRUPT_HEIGHT),
        "S6: a receipt was signed before the repaired height {CORRUPT_HEIGHT} was durable"
    );
}

#[test]
fn reopened_height_is_durable_before_the_next_receipt() {
    sign_receipt_after_repair(true);
}

#[test]
fn control_backfilled_height_is_durable_before_the_next_receipt() {
    sign_receipt_after_repair(false);
}

/// Member 2 finds a corrupt record while a signed receipt waits for its journal write. The checker asserts S6.
/// Finality needs that member, so it must sign the receipt again after the repair.
#[test]
fn withheld_receipt_is_not_sent_after_the_loss_of_a_lower_height() {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    stop_chain_at(&mut simulation, EPOCH_LENGTH / 2);
    simulation.crash_node(LAGGING);
    (simulation.parameters.max_backlog, simulation.parameters.max_disk_latency) =
        (1, Duration::from_millis(50));
    for lost_height in 1..=10 {
        let height = EPOCH_LENGTH / 2 + lost_height;
        assert!(simulation.run_until(TIMEOUT, |simulation| simulation.get_certified_hash(height).is_some()));
        simulation.advance_time(2 * simulation.parameters.max_latency);
        simulation.corrupt_history_record(RESTARTED, lost_height);
        let is_final = |simulation: &Simulation| simulation.get_final_height() == Some(height);
        assert!(simulation.run_until(Duration::from_secs(1), is_final), "P6: height {height} is not final");
    }
}

/// Member 3 misses a handoff, in which a joiner replaces member 1. Member 0 then stops. Each blob with one of
/// `prefixes` becomes corrupt on member 2, and ten minutes later on the joiner. Both keep running.
fn return_to_corrupt_objects(prefixes: &[&str]) {
    let mut simulation = create_simulation(24);
    let joiner = start_joiner(&mut simulation);
    simulation.crash_node(LAGGING);
    replace_member(&mut simulation, 1, 1, joiner);
    stop_chain_at(&mut simulation, 26);
    assert_eq!(simulation.nodes[1].get_status().unwrap().state, State::Retired);
    mark_dishonest(&mut simulation);
    [DISHONEST, 1].into_iter().for_each(|index| simulation.crash_node(index));
    for index in [RESTARTED, joiner] {
        for prefix in prefixes {
            let names = simulation.nodes[index].get_store().list_blobs(prefix).unwrap();
            names.iter().for_each(|name| simulation.corrupt_blob(index, name));
        }
        simulation.advance_time(Duration::from_secs(600));
    }
    simulation.start_node(LAGGING);
    assert!(wait_for_progress(&mut simulation), "P7: no running member serves the blobs {prefixes:?}");
}

#[test]
fn running_members_replace_a_corrupt_open_from_memory() {
    return_to_corrupt_objects(&["entry-"]);
}

#[test]
fn running_members_replace_a_corrupt_committee_from_memory() {
    return_to_corrupt_objects(&["committee-"]);
}

#[test]
fn control_running_members_serve_intact_objects() {
    return_to_corrupt_objects(&[]);
}
