//! The disks of members 1 and 2 are rolled back in turn, so that only one is faulty at a time. The checker asserts P1.

use std::time::Duration;

use pelagic_protocol::types::identifiers::{Height, Position};
use pelagic_protocol::types::message::{AgreementMessage, Message, Outcome, Request, Subject};
use pelagic_protocol::types::record::Record;
use pelagic_protocol::{Block, Bytes, State};
use pelagic_simulator::{DiskBackup, Envelope, Simulation};

use crate::support::{
    TIMEOUT, create_parameters, create_simulation, is_repaired, stop_chain_at, wait_for_progress,
    wait_until_repaired, wait_until_restored,
};

/// Member 3 misses the heights from this one, so the members 0 to 2 sign their receipts.
const FORK_HEIGHT: u64 = 3;
const FINAL_HEIGHT: u64 = 4;

/// What the history of member 1 loses after its recovery. None of these makes it faulty.
#[derive(Clone, Copy, PartialEq)]
enum Loss {
    Nothing,
    UnsyncedHeights,
    HighestRecord,
}

fn roll_back_in_turn(loss: Loss, delays_history: bool) {
    let mut simulation = create_simulation(400);
    let [first_backup, second_backup] = [1, 2].map(|index| simulation.copy_disk(index));
    simulation.crash_node_with_loss(3, &[]);
    stop_chain_at(&mut simulation, FINAL_HEIGHT);
    let fork_height = if loss == Loss::HighestRecord { FINAL_HEIGHT } else { FORK_HEIGHT };

    simulation.restore_disk(1, first_backup);
    simulation.set_message_filter(move |envelope| {
        !delays_history
            || !matches!(Message::decode(&envelope.payload), Ok(Message::Request(Request::History { .. })))
    });
    simulation.start_node(1);
    wait_for_recovery(&mut simulation);
    simulation.set_message_filter(|_| true);
    assert!(
        simulation.run_until(TIMEOUT, |simulation| simulation.nodes[1].get_published_height()
            == Some(FINAL_HEIGHT))
    );
    simulation.advance_time(Duration::from_secs(10));

    stop_member(&mut simulation, loss);
    roll_back_second_member(&mut simulation, second_backup, fork_height);
}

fn stop_member(simulation: &mut Simulation, loss: Loss) {
    let lost_heights =
        if loss == Loss::UnsyncedHeights { simulation.nodes[1].list_unsynced_heights() } else { Vec::new() };
    simulation.crash_node_with_loss(1, &lost_heights);
    if loss == Loss::HighestRecord {
        simulation.corrupt_history_record(1, simulation.get_final_height().unwrap());
    }
}

/// Rolls back member 2, isolates member 0, and gives the others a sibling of the final block at `fork_height`.
fn roll_back_second_member(simulation: &mut Simulation, backup: DiskBackup, fork_height: u64) {
    let body = simulation.nodes[0].read_certificate(fork_height).unwrap().body;
    simulation.restore_disk(2, backup);
    simulation.set_message_filter(|envelope| envelope.sender != 0 && envelope.recipient != 0);
    let sibling = Block {
        height: fork_height,
        round: body.round,
        block_hash: Bytes([0; 32]),
        parent_hash: Bytes(body.parent_hash),
    };
    for index in 1..4 {
        simulation.start_node(index);
        simulation.submit_block(index, sibling).unwrap();
    }
    let has_published = simulation.run_until(TIMEOUT, |simulation| {
        (1..4).all(|index| simulation.nodes[index].get_published_height() == simulation.get_final_height())
    });
    assert!(has_published, "P4: q members have lost a final height");
    assert_eq!(simulation.nodes[3].read_certificate(fork_height).unwrap().body.block_hash, body.block_hash);
}

/// Member 1 signs the receipt of a certificate that only member 0 also has, and recovers with the members 2 and 3.
fn roll_back_after_unreported_certificate(loss: Loss) {
    let mut simulation = create_simulation(400);
    let [first_backup, second_backup] = [1, 2].map(|index| simulation.copy_disk(index));
    simulation.crash_node_with_loss(3, &[]);
    simulation.set_message_filter(|envelope| envelope.recipient != 2 || is_vote_or_quorum(envelope));
    simulation.parameters.max_backlog = 1;
    assert!(
        simulation.run_until(TIMEOUT, |simulation| simulation.nodes[1].has_durable_certificate(FORK_HEIGHT))
    );
    simulation.parameters.max_backlog = 0;
    simulation.advance_time(Duration::from_secs(1));

    simulation.restore_disk(1, first_backup);
    simulation.set_message_filter(|envelope| {
        envelope.sender != 0 && !matches!(Message::decode(&envelope.payload), Ok(Message::Agreement(_)))
    });
    simulation.advance_time(Duration::from_secs(1));
    [1, 3].into_iter().for_each(|index| simulation.start_node(index));
    wait_for_recovery(&mut simulation);
    assert_eq!(simulation.get_final_height(), Some(FORK_HEIGHT - 1));

    simulation.crash_node_with_loss(3, &[]);
    simulation.set_message_filter(|envelope| envelope.recipient != 1);
    simulation.advance_time(Duration::from_secs(10));
    assert_eq!(simulation.get_final_height(), Some(FORK_HEIGHT));
    simulation.set_message_filter(|_| true);
    simulation.advance_time(Duration::from_secs(10));
    assert_eq!(simulation.nodes[1].get_published_height(), Some(FORK_HEIGHT));

    stop_member(&mut simulation, loss);
    roll_back_second_member(&mut simulation, second_backup, FORK_HEIGHT);
}

fn is_vote_or_quorum(envelope: &Envelope) -> bool {
    let Ok(Message::Agreement(message)) = Message::decode(&envelope.payload) else { return false };
    matches!(
        *message,
        AgreementMessage::Signature { subject: Subject::Statement(_), .. }
            | AgreementMessage::Outcome { outcome: Outcome::Quorum(_), .. }
    )
}

fn wait_for_recovery(simulation: &mut Simulation) {
    assert!(simulation.run_until(TIMEOUT, |simulation| {
        simulation.nodes[1].get_status().is_some_and(|status| status.state != State::Recovering)
    }));
}

#[test]
fn height_that_a_recovery_fetched_survives_a_power_loss_and_the_next_rollback() {
    roll_back_in_turn(Loss::UnsyncedHeights, false);
}

#[test]
fn height_that_arrived_after_a_recovery_survives_a_power_loss_and_the_next_rollback() {
    roll_back_in_turn(Loss::UnsyncedHeights, true);
}

#[test]
fn control_height_that_a_recovery_fetched_survives_the_next_rollback() {
    roll_back_in_turn(Loss::Nothing, false);
}

#[test]
fn height_that_a_recovery_fetched_survives_a_corrupt_record_and_the_next_rollback() {
    roll_back_in_turn(Loss::HighestRecord, false);
}

#[test]
fn height_that_arrived_after_a_recovery_survives_a_corrupt_record_and_the_next_rollback() {
    roll_back_in_turn(Loss::HighestRecord, true);
}

#[test]
fn height_with_an_unreported_certificate_survives_a_corrupt_record_and_the_next_rollback() {
    roll_back_after_unreported_certificate(Loss::HighestRecord);
}

#[test]
fn restored_member_can_lose_power_at_once() {
    let mut simulation = create_simulation(400);
    let [first_backup, second_backup] = [1, 2].map(|index| simulation.copy_disk(index));
    simulation.crash_node_with_loss(3, &[]);
    stop_chain_at(&mut simulation, FINAL_HEIGHT);
    simulation.restore_disk(1, first_backup);
    simulation.start_node(1);
    wait_until_repaired(&mut simulation, 1);
    assert_eq!(simulation.nodes[1].list_unsynced_heights(), [0u64; 0], "S15: the history is not synced");
    stop_member(&mut simulation, Loss::UnsyncedHeights);
    roll_back_second_member(&mut simulation, second_backup, FORK_HEIGHT);
}

fn read_records(simulation: &Simulation) -> Vec<Record> {
    simulation.nodes[1].read_journal().iter().map(|record| borsh::from_slice(record).unwrap()).collect()
}

/// Rolls member 1 back once it has locked at `locked_height`. Its recovery must not be told of that vote quorum.
fn roll_back_after_unreported_lock(simulation: &mut Simulation, locked_height: u64) {
    let (backup, position) = (simulation.copy_disk(1), Position::Height(Height(locked_height)));
    simulation.parameters.max_backlog = locked_height - simulation.get_final_height().unwrap();
    assert!(simulation.run_until(TIMEOUT, |simulation| {
        read_records(simulation).iter().any(|record| {
            matches!(record, Record::Instance(state) if state.instance.get_position() == position && state.lock.is_some())
        })
    }));
    simulation.parameters.max_backlog = 0;
    simulation.advance_time(Duration::from_secs(1));

    simulation.restore_disk(1, backup);
    simulation.set_message_filter(move |envelope| {
        envelope.sender != 0
            && !matches!(Message::decode(&envelope.payload), Ok(Message::Agreement(message)) if message.get_position() == position)
    });
    simulation.start_node(1);
    simulation.advance_time(Duration::from_secs(120));
    assert_eq!(simulation.nodes[1].get_published_height(), Some(locked_height - 1));
    assert!(
        !is_repaired(simulation, 1),
        "S15: member 1 has lost its lock at the open height {locked_height}"
    );

    assert!(wait_for_progress(simulation));
    wait_until_repaired(simulation, 1);
    assert!(read_records(simulation).iter().any(|record| {
        matches!(record, Record::Checkpoint(checkpoint) if checkpoint.height.0 >= locked_height)
    }));
    wait_until_restored(simulation, 1);
}

#[test]
fn lock_on_a_withheld_vote_quorum_delays_the_restoration() {
    let mut simulation = create_simulation(400);
    simulation.set_message_filter(|envelope| {
        envelope.recipient < 2 || !matches!(Message::decode(&envelope.payload), Ok(Message::Agreement(_)))
    });
    roll_back_after_unreported_lock(&mut simulation, FORK_HEIGHT);
}

#[test]
fn lock_above_the_reported_vote_quorums_delays_the_restoration() {
    const MAX_REPORTED_QUORUMS: u64 = 18;
    let mut parameters = create_parameters(400);
    parameters.config.height_limits = Some(pelagic_protocol::HeightLimits {
        pipeline_depth: MAX_REPORTED_QUORUMS + 1,
        min_pipeline_depth: MAX_REPORTED_QUORUMS + 1,
        ..parameters.derive_height_limits()
    });
    let mut simulation = Simulation::new(parameters);
    stop_chain_at(&mut simulation, FORK_HEIGHT - 1);
    simulation.set_message_filter(is_vote_or_quorum);
    roll_back_after_unreported_lock(&mut simulation, FORK_HEIGHT + MAX_REPORTED_QUORUMS);
}
