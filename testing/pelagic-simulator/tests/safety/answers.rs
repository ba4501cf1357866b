//! A validator's answers to its chain node do not depend on restarts, jumps, corrupt records or earlier mistakes.

use std::time::Duration;

use pelagic_protocol::types::message::{Message, Request};
use pelagic_protocol::types::object::ObjectId;
use pelagic_protocol::{
    Block, BlockError, Bytes, CeremonyKind, RosterError, State, UnreadyReason, Verdict, read_epoch_report,
    read_sealed_identities,
};
use pelagic_simulator::Simulation;

use crate::support::{TIMEOUT, create_simulation, list_secrets, stop_chain_at};

const EPOCH_LENGTH: u64 = 48;

/// Returns `count` descendants of the final block of `parent_height`, whose hashes start with the byte `branch`.
fn create_branch(simulation: &Simulation, parent_height: u64, branch: u8, count: u64) -> Vec<Block> {
    let base = simulation.nodes[1].read_certificate(parent_height).unwrap().body;
    let get_hash = |offset: u64| match offset {
        0 => Bytes(base.block_hash),
        _ => Bytes(std::array::from_fn(|index| if index == 0 { branch } else { offset as u8 })),
    };
    let create_block = |offset| Block {
        height: base.height + offset,
        round: base.round + offset,
        block_hash: get_hash(offset),
        parent_hash: get_hash(offset - 1),
    };
    (1..=count).map(create_block).collect()
}

fn is_ruled_out(simulation: &mut Simulation, index: usize, block: Block) -> bool {
    matches!(simulation.submit_block(index, block).unwrap().verdict, Verdict::Orphaned(_))
}

fn restart_node(simulation: &mut Simulation, index: usize) {
    simulation.advance_time(Duration::from_secs(1));
    simulation.crash_node_with_loss(index, &[]);
    simulation.start_node(index);
}

fn drop_history_requests(simulation: &mut Simulation) {
    simulation.set_message_filter(|envelope| {
        !matches!(Message::decode(&envelope.payload), Ok(Message::Request(Request::History { .. })))
    });
}

#[test]
fn final_height_does_not_fall_with_a_corrupt_record() {
    let mut simulation = create_simulation(400);
    stop_chain_at(&mut simulation, 100);
    drop_history_requests(&mut simulation);
    simulation.corrupt_history_record(0, 10);
    let sibling = create_branch(&simulation, 19, 1, 1)[0];
    for _ in 0..2 {
        simulation.advance_time(Duration::from_secs(60));
        let status = simulation.nodes[0].get_status().unwrap();
        assert!(status.final_height == Some(100) && status.missing_height_count > 0, "{status:?}");
        assert_eq!(simulation.submit_block(0, sibling).unwrap().verdict, Verdict::Historical);
        restart_node(&mut simulation, 0);
    }
}

#[test]
fn correction_that_finality_rules_out_removes_the_mistaken_block() {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    let mistaken = create_branch(&simulation, 2, 1, 1)[0];
    // No member votes during its recovery.
    simulation.set_message_filter(|_| false);
    for index in 0..4 {
        restart_node(&mut simulation, index);
        assert!(!is_ruled_out(&mut simulation, index, mistaken));
        assert!(is_ruled_out(&mut simulation, index, Block { parent_hash: Bytes([9; 32]), ..mistaken }));
    }
    (0..4).for_each(|index| restart_node(&mut simulation, index));
    simulation.set_message_filter(|_| true);
    simulation.advance_time(Duration::from_secs(60));
    let status = simulation.nodes[0].get_status().unwrap();
    assert_eq!((status.state, status.final_height), (State::Active, Some(2)));
}

#[test]
fn correction_of_a_block_with_a_vote_is_reported_as_contested() {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    let correct = create_branch(&simulation, 2, 1, 1)[0];
    assert!(!simulation.submit_block(1, correct).unwrap().is_contested);
    assert!(!simulation.submit_block(0, Block { round: 1_000_000, ..correct }).unwrap().is_contested);
    for _ in 0..2 {
        restart_node(&mut simulation, 0);
        assert!(simulation.submit_block(0, correct).unwrap().is_contested);
    }
}

#[test]
fn repeated_correction_of_a_block_without_a_vote_stays_contested() {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    let [sibling, correct] = [1, 2].map(|branch| create_branch(&simulation, 2, branch, 1)[0]);
    // The member votes for `sibling`, and can sign only timeouts for the mistake.
    for block in [sibling, Block { round: 1_000_000, ..correct }] {
        assert!(!simulation.submit_block(0, block).unwrap().is_contested);
    }
    simulation.advance_time(Duration::from_secs(10));
    for _ in 0..2 {
        (0..2).for_each(|_| assert!(simulation.submit_block(0, correct).unwrap().is_contested));
        restart_node(&mut simulation, 0);
    }
}

#[test]
fn descendants_of_a_mistaken_block_are_accepted_once_its_correct_version_is_final() {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    let blocks = create_branch(&simulation, 2, 1, 4);
    for block in [Block { parent_hash: Bytes([9; 32]), ..blocks[0] }, blocks[1], blocks[2]] {
        assert!(is_ruled_out(&mut simulation, 0, block));
    }
    (1..4).for_each(|index| _ = simulation.submit_block(index, blocks[0]).unwrap());
    assert!(
        simulation.run_until(TIMEOUT, |simulation| simulation.nodes[0].get_published_height() == Some(3))
    );
    assert!(!is_ruled_out(&mut simulation, 0, blocks[3]));
    simulation.crash_node(3);
    for index in 0..3 {
        blocks.iter().for_each(|block| _ = simulation.submit_block(index, *block).unwrap());
    }
    assert!(simulation.run_until(TIMEOUT, |simulation| simulation.get_final_height() == Some(6)));
}

#[test]
fn correction_makes_no_ruled_out_descendant_a_candidate() {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    let blocks = create_branch(&simulation, 2, 1, 2);
    for index in 0..4 {
        for block in
            [Block { parent_hash: Bytes([9; 32]), ..blocks[0] }, Block { round: u64::MAX, ..blocks[1] }]
        {
            assert!(is_ruled_out(&mut simulation, index, block));
        }
        assert!(!is_ruled_out(&mut simulation, index, blocks[0]));
    }
    simulation.advance_time(Duration::from_secs(10));
    assert_eq!(simulation.get_final_height(), Some(3));
}

#[test]
fn restart_makes_no_block_a_candidate_that_a_finalization_has_ruled_out() {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    let blocks = create_branch(&simulation, 2, 1, 3);
    let mistakes =
        [Block { parent_hash: Bytes([9; 32]), ..blocks[1] }, Block { round: u64::MAX, ..blocks[2] }];
    for submitted in [&mistakes[..], &blocks[..1], &blocks[1..2]] {
        for index in 0..4 {
            submitted.iter().for_each(|block| assert!(!is_ruled_out(&mut simulation, index, *block)));
        }
        simulation.advance_time(Duration::from_secs(3));
    }
    for index in 0..4 {
        simulation.crash_node(index);
        simulation.start_node(index);
    }
    simulation.advance_time(Duration::from_secs(30));
    assert_eq!(simulation.get_final_height(), Some(4));
}

#[test]
fn restart_keeps_the_child_of_a_block_whose_verdict_has_ended() {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    let blocks = create_branch(&simulation, 2, 1, 4);
    for block in [Block { parent_hash: Bytes([9; 32]), ..blocks[0] }, blocks[1], blocks[2]] {
        assert!(is_ruled_out(&mut simulation, 0, block));
    }
    for block in [blocks[0], Block { block_hash: Bytes([8; 32]), ..blocks[1] }] {
        (1..4).for_each(|index| _ = simulation.submit_block(index, block).unwrap());
        simulation.advance_time(Duration::from_secs(3));
    }
    assert!(!is_ruled_out(&mut simulation, 0, blocks[3]));
    simulation.advance_time(Duration::from_secs(3));
    simulation.crash_node(0);
    simulation.start_node(0);
    simulation.advance_time(Duration::from_secs(3));
    assert!(!is_ruled_out(&mut simulation, 0, blocks[3]));
}

#[test]
fn lost_branch_stays_ruled_out_after_a_restart() {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    let blocks = create_branch(&simulation, 1, 1, 4);
    assert!(blocks[..3].iter().all(|block| is_ruled_out(&mut simulation, 0, *block)));
    restart_node(&mut simulation, 0);
    assert!(is_ruled_out(&mut simulation, 0, blocks[3]));
}

#[test]
fn repeated_block_has_its_round_checked() {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    let blocks = create_branch(&simulation, 2, 1, 2);
    for block in [blocks[1], Block { round: 1000, ..blocks[0] }] {
        simulation.submit_block(0, block).unwrap();
    }
    let expected = BlockError::RoundNotIncreasing { round: blocks[1].round, parent_round: 1000 };
    assert_eq!(simulation.submit_block(0, blocks[1]), Err(expected));
}

#[test]
fn final_hash_with_another_round_is_ruled_out() {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    let body = simulation.nodes[0].read_certificate(2).unwrap().body;
    let block = Block {
        height: 2,
        round: body.round,
        block_hash: Bytes(body.block_hash),
        parent_hash: Bytes(body.parent_hash),
    };
    assert!(!is_ruled_out(&mut simulation, 0, block));
    assert!(is_ruled_out(&mut simulation, 0, Block { round: body.round + 1, ..block }));
}

/// Member 3 is down while epoch 0 carries over and, if `refreshes_shares`, while epoch 1 refreshes its shares.
fn carry_over_without_member(refreshes_shares: bool) -> Simulation {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    simulation.crash_node(3);
    simulation.set_message_filter(|envelope| {
        !matches!(Message::decode(&envelope.payload), Ok(Message::Ceremony(_)))
    });
    stop_chain_at(&mut simulation, EPOCH_LENGTH + 1);
    if refreshes_shares {
        simulation.set_message_filter(|_| true);
        simulation.advance_time(Duration::from_secs(120));
        stop_chain_at(&mut simulation, EPOCH_LENGTH + 4);
    }
    assert_eq!(
        ["carry_overs", "refreshes"].map(|name| simulation.get_counter(name)),
        [1, refreshes_shares.into()]
    );
    simulation
}

#[test]
fn carry_over_is_reported_after_a_restart_and_after_a_jump() {
    for refreshes_shares in [false, true] {
        let mut simulation = carry_over_without_member(refreshes_shares);
        restart_node(&mut simulation, 2);
        simulation.start_node(3);
        simulation.advance_time(Duration::from_secs(10));
        let flags = simulation.nodes.iter().map(|node| node.get_status().unwrap().carried_over);
        assert_eq!(Vec::from_iter(flags), [Some(true); 4]);
    }
}

#[test]
fn carry_over_is_never_denied_after_a_recovery() {
    for (refreshes_shares, index) in [(false, 2), (false, 3), (true, 2), (true, 3)] {
        let mut simulation = carry_over_without_member(refreshes_shares);
        restart_node(&mut simulation, 2);
        simulation.start_node(3);
        let get_status = |simulation: &Simulation| simulation.nodes[index].get_status().unwrap();
        assert!(simulation.run_until(TIMEOUT, |simulation| get_status(simulation).state == State::Active));
        // It is unknown only for as long as loading the sharings takes.
        simulation
            .run_until(Duration::from_millis(20), |simulation| get_status(simulation).carried_over.is_some());
        assert_eq!(
            get_status(&simulation).carried_over,
            Some(true),
            "node {index}, refreshes_shares {refreshes_shares}"
        );
    }
}

/// Replaces the disk of member 3 after a refresh. After an upgrade from version 0.2, no member may have its source.
fn replace_disk_after_refresh(is_source_served: bool) -> Simulation {
    let mut simulation = carry_over_without_member(true);
    simulation.advance_time(Duration::from_secs(120));
    stop_chain_at(&mut simulation, EPOCH_LENGTH + 5);
    let [source, refreshed] = [1, EPOCH_LENGTH + 5]
        .map(|height| Bytes(simulation.nodes[0].read_certificate(height).unwrap().body.transcript_root));
    assert_ne!(source, refreshed);
    simulation.set_message_filter(move |envelope| {
        is_source_served
            || Message::decode(&envelope.payload).unwrap()
                != Message::Request(Request::Object(ObjectId::Sharing(source)))
    });
    simulation.wipe_disk(3);
    simulation.start_node(3);
    // That includes several passes of the scrub.
    simulation.advance_time(Duration::from_secs(60));
    simulation
}

#[test]
fn member_is_active_without_the_source_of_a_refreshed_sharing() {
    let simulation = replace_disk_after_refresh(false);
    let status = simulation.nodes[3].get_status().unwrap();
    assert_eq!((status.state, status.carried_over), (State::Active, None));
    assert!(!status.diagnostics.unready_reasons.contains(&UnreadyReason::DamagedBlobs));
}

#[test]
fn epoch_is_readable_with_the_source_of_a_refreshed_sharing() {
    assert_epoch_is_readable(&replace_disk_after_refresh(true));
}

/// Expected to fail: both readers follow the refreshes back to the epoch's first sharing.
#[test]
#[should_panic(expected = "has_identities false, has_report false")]
fn epoch_is_readable_without_the_source_of_a_refreshed_sharing() {
    assert_epoch_is_readable(&replace_disk_after_refresh(false));
}

fn assert_epoch_is_readable(simulation: &Simulation) {
    let store = simulation.nodes[3].get_store();
    let has_identities = read_sealed_identities(store, 1).unwrap().is_some();
    let has_report = read_epoch_report(store, &simulation.genesis.schedule, 1, simulation.get_final_height())
        .unwrap()
        .is_some();
    assert!(
        has_identities && has_report,
        "epoch 1: has_identities {has_identities}, has_report {has_report}"
    );
}

#[test]
fn epoch_report_after_a_jump_lists_the_ceremony_before_a_refresh() {
    let mut simulation = carry_over_without_member(true);
    simulation.start_node(3);
    simulation.advance_time(Duration::from_secs(10));
    for node in &simulation.nodes {
        let report = read_epoch_report(
            node.get_store(),
            &simulation.genesis.schedule,
            1,
            simulation.get_final_height(),
        )
        .unwrap()
        .unwrap();
        let kinds = Vec::from_iter(report.ceremonies.iter().map(|ceremony| ceremony.kind));
        assert_eq!(kinds, [CeremonyKind::Genesis, CeremonyKind::Refresh]);
    }
}

#[test]
fn roster_of_an_ended_epoch_is_left_to_the_history() {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    stop_chain_at(&mut simulation, 2 * EPOCH_LENGTH + 2);
    let sealed = simulation.get_committee(1).unwrap().clone();
    assert_eq!(simulation.submit_roster(0, 1, sealed), Err(RosterError::Historical { epoch: 1 }));
}

/// A known issue: a correction cannot revoke a vote.
#[test]
#[should_panic(expected = "the mistaken round is final")]
fn correction_that_precedes_every_quorum_becomes_final() {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    let correct = create_branch(&simulation, 2, 1, 1)[0];
    (0..3)
        .for_each(|index| _ = simulation.submit_block(index, Block { round: 1_000_000, ..correct }).unwrap());
    // The members vote, but no message arrives yet.
    simulation.advance_time(Duration::from_micros(1));
    (0..4).for_each(|index| _ = simulation.submit_block(index, correct).unwrap());
    assert!(simulation.run_until(TIMEOUT, |simulation| simulation.nodes[0].read_certificate(3).is_some()));
    assert_eq!(
        simulation.nodes[0].read_certificate(3).unwrap().body.round,
        correct.round,
        "the mistaken round is final"
    );
}

/// Lets member 1 learn the final certificate of `height` and of no lower height, at which the others stop.
fn finalize_ahead_of_member(simulation: &mut Simulation, height: u64) {
    simulation.set_message_filter(|envelope| envelope.recipient != 1);
    stop_chain_at(simulation, height);
    let certificate = simulation.nodes[0].read_certificate(height).unwrap();
    simulation.deliver_input(1, pelagic_protocol::Input::FinalCertificate(certificate.encode()));
    simulation.advance_time(Duration::from_secs(1));
}

#[test]
fn accepted_block_is_listed_although_its_certificate_has_arrived_early() {
    let mut simulation = create_simulation(48);
    simulation.nodes[1].block_delay = None;
    finalize_ahead_of_member(&mut simulation, 5);
    let body = simulation.nodes[0].read_certificate(5).unwrap().body;
    let (block_hash, parent_hash) = (Bytes(body.block_hash), Bytes(body.parent_hash));
    let block = Block { height: 5, round: body.round, block_hash, parent_hash };
    assert_eq!(simulation.nodes[1].get_status().unwrap().final_height, Some(2));
    assert_eq!(simulation.submit_block(1, block).unwrap().verdict, Verdict::Accepted);
    assert_eq!(simulation.list_blocks(1), [block]);
}

#[test]
fn member_that_trails_a_handoff_reports_its_new_share() {
    let mut simulation = create_simulation(12);
    stop_chain_at(&mut simulation, 11);
    assert_eq!(simulation.nodes[1].get_status().unwrap().sealed_epoch, Some(1));
    finalize_ahead_of_member(&mut simulation, 14);
    let share_count = list_secrets(&simulation, 1).iter().filter(|name| name.starts_with("share-")).count();
    let status = simulation.nodes[1].get_status().unwrap();
    assert_eq!((status.final_height, share_count, status.has_share), (Some(11), 1, true));
}
