//! Secrets that are erased too early, or created without need (S10).

use std::sync::mpsc;
use std::time::Duration;

use pelagic_dishonest::Behavior;
use pelagic_protocol::types::message::{Message, Request};
use pelagic_protocol::{Block, Bytes, State};
use pelagic_simulator::{Envelope, Role, Simulation};

use crate::support::{
    DISHONEST, TIMEOUT, create_simulation, get_first_position, list_secrets, mark_dishonest, replace_member,
    send_dishonest_message, start_joiner, stop_chain_at, wait_for_progress,
};

const EPOCH_LENGTH: u64 = 24;
const LEAVER: usize = 3;

/// Member 0, the only faulty one, loses its disk before a refresh and again after the handoff. Member 2 restarts.
fn restart_after_refresh_and_seal(corrupts_log: bool) {
    const RESTARTED: usize = 2;
    let mut simulation = create_simulation(EPOCH_LENGTH);
    simulation.wipe_disk(0);
    simulation.start_node(0);
    assert!(simulation.run_until(TIMEOUT, |simulation| simulation.get_counter("refreshes") == 1));
    stop_chain_at(&mut simulation, EPOCH_LENGTH - 4);
    assert_eq!(simulation.get_counter("handoffs"), 1);

    simulation.crash_node_with_loss(RESTARTED, &[]);
    if corrupts_log {
        simulation.corrupt_blob(RESTARTED, "log-1");
    }
    simulation.start_node(RESTARTED);
    simulation.advance_time(Duration::from_secs(30));
    simulation.wipe_disk(0);
    simulation.start_node(0);
    assert!(wait_for_progress(&mut simulation), "P7: all members run, and finalized nothing in {TIMEOUT:?}");
}

#[test]
fn member_with_a_corrupt_sealed_log_keeps_its_refreshed_share() {
    restart_after_refresh_and_seal(true);
}

#[test]
fn control_member_with_an_intact_sealed_log_keeps_its_refreshed_share() {
    restart_after_refresh_and_seal(false);
}

/// A validator joins epoch 1 while it is down, is left out of epoch 2, and joins epoch 3. It misses that handoff too.
/// Member 0 then crashes, which is the only fault.
#[test]
fn joiner_that_misses_both_of_its_handoffs_completes_a_quorum() {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    let returning = start_joiner(&mut simulation);
    replace_member(&mut simulation, 1, LEAVER, returning);
    simulation.crash_node(returning);
    stop_chain_at(&mut simulation, EPOCH_LENGTH + 2);
    let substitute = start_joiner(&mut simulation);
    replace_member(&mut simulation, 2, returning, substitute);
    simulation.start_node(returning);
    stop_chain_at(&mut simulation, 2 * EPOCH_LENGTH + 2);
    simulation.crash_node(returning);

    replace_member(&mut simulation, 3, substitute, returning);
    stop_chain_at(&mut simulation, 3 * EPOCH_LENGTH + 2);
    assert_eq!(simulation.get_counter("handoffs"), 3);
    simulation.crash_node(0);
    simulation.start_node(returning);
    assert!(wait_for_progress(&mut simulation), "P7: q correct members finalized nothing in {TIMEOUT:?}");
}

#[track_caller]
fn assert_retired(simulation: &mut Simulation) {
    simulation.advance_time(TIMEOUT);
    let state = simulation.nodes[LEAVER].get_status().unwrap().state;
    let names = list_secrets(simulation, LEAVER);
    assert!(state == State::Retired && names.is_empty(), "S10: the leaver is {state:?} and keeps {names:?}");
}

/// Returns a simulation whose final height is `remaining_count` before the end of epoch 1, the last of [`LEAVER`].
fn seal_last_epoch(epoch_length: u64, remaining_count: u64) -> Simulation {
    let mut simulation = create_simulation(epoch_length);
    stop_chain_at(&mut simulation, epoch_length + 2);
    let joiner = start_joiner(&mut simulation);
    replace_member(&mut simulation, 2, LEAVER, joiner);
    stop_chain_at(&mut simulation, 2 * epoch_length - remaining_count);
    assert_eq!(simulation.nodes[LEAVER].get_status().unwrap().sealed_epoch, Some(2));
    simulation
}

#[test]
fn leaver_retires_after_one_invitation_for_the_next_log() {
    let mut simulation = seal_last_epoch(EPOCH_LENGTH, 2);
    mark_dishonest(&mut simulation);
    send_dishonest_message(
        &mut simulation,
        LEAVER,
        Message::Request(Request::Registration(get_first_position(2))),
    );
    stop_chain_at(&mut simulation, 2 * EPOCH_LENGTH + 8);
    assert_retired(&mut simulation);
}

/// Submits 30 blocks at once at the end of the leaver's last epoch, while member 0 has the role `role`.
fn drain_burst_across_boundary(role: Role) {
    let mut simulation = seal_last_epoch(64, 0);
    simulation.crash_node(DISHONEST);
    simulation.nodes[DISHONEST].role = role;
    simulation.start_node(DISHONEST);
    simulation.advance_time(Duration::from_secs(10));
    let final_height = simulation.get_final_height().unwrap();
    let parent = simulation.nodes[LEAVER].read_certificate(final_height).unwrap().body;
    let mut parent_hash = Bytes(parent.block_hash);
    for offset in 1..=30 {
        let block_hash = Bytes([offset as u8; 32]);
        let block =
            Block { height: final_height + offset, round: parent.round + offset, block_hash, parent_hash };
        (0..simulation.nodes.len()).for_each(|index| _ = simulation.submit_block(index, block).unwrap());
        parent_hash = block_hash;
    }
    assert!(
        simulation.run_until(TIMEOUT, |simulation| simulation.get_final_height() == Some(final_height + 30))
    );
    assert_retired(&mut simulation);
}

#[test]
fn leaver_retires_after_a_burst_with_a_flooding_member() {
    drain_burst_across_boundary(Role::Dishonest(Behavior::Flood { messages_per_second: 100 }));
}

#[test]
fn control_leaver_retires_after_a_burst_without_a_flooding_member() {
    drain_burst_across_boundary(Role::Correct);
}

/// The peers understate their logs, as those of a shadow do, so that recovery ends right after the jump.
#[test]
fn member_whose_log_is_behind_a_final_sharing_generates_no_key() {
    const WIPED: usize = 0;
    let mut simulation = create_simulation(EPOCH_LENGTH);
    stop_chain_at(&mut simulation, EPOCH_LENGTH + 1);
    simulation.wipe_disk(WIPED);
    simulation.start_node(WIPED);
    assert!(simulation.run_until(TIMEOUT, |simulation| simulation.get_counter("refreshes") == 1));
    stop_chain_at(&mut simulation, EPOCH_LENGTH + 4);

    let (sender, statuses) = mpsc::channel();
    simulation.set_message_filter(move |envelope| match Message::decode(&envelope.payload).unwrap() {
        Message::Status(mut status) if envelope.recipient == WIPED => {
            status.log_position = get_first_position(1);
            sender.send(Envelope { payload: Message::Status(status).encode().into(), ..*envelope }).unwrap();
            false
        }
        message => !matches!(message, Message::Request(Request::Decision(_))),
    });
    simulation.wipe_disk(WIPED);
    simulation.start_node(WIPED);
    for _ in 0..300 {
        statuses.try_iter().for_each(|envelope| simulation.inject_message(envelope));
        let has_secret = |simulation: &Simulation| !list_secrets(simulation, WIPED).is_empty();
        assert!(!simulation.run_until(Duration::from_millis(100), has_secret));
    }
    assert_eq!(simulation.nodes[WIPED].get_status().unwrap().state, State::Active);
}
