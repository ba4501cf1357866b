//! Member 2 leaves after epoch 0, retires, and returns with the same keys, as `docs/membership.md` describes.
//!
//! It then reaches only the dishonest member 0, and member 3, which is still in epoch 0.

use std::time::Duration;

use pelagic_protocol::State;
use pelagic_protocol::types::identifiers::{LogPosition, Position};
use pelagic_protocol::types::log_file::LogFile;
use pelagic_protocol::types::message::{CeremonyMessage, Message, Outcome, PeerStatus};
use pelagic_simulator::Simulation;

use crate::partition::{LAGGING, RESTARTED, start_in_partition};
use crate::support::{
    DISHONEST, TIMEOUT, create_parameters, filter_messages, get_first_position, list_secrets, mark_dishonest,
    replace_member, send_dishonest_message, start_joiner, stop_chain_at,
};

const EPOCH_LENGTH: u64 = 24;
const FINAL_HEIGHT: u64 = EPOCH_LENGTH + 2;

/// Returns the cluster with member 2 stopped. Its authentication key decrypts its share of epoch 0.
/// Member 3 has received no log entry, and no height above `lagging_height`.
fn retire_member(lagging_height: u64, deletes_data: bool) -> Simulation {
    let mut simulation = Simulation::new(create_parameters(EPOCH_LENGTH));
    simulation.set_message_filter(|envelope| {
        let message = Message::decode(&envelope.payload).unwrap();
        envelope.sender != RESTARTED
            || !matches!(
                message,
                Message::Ceremony(CeremonyMessage::Registration { .. } | CeremonyMessage::Contribution(_))
            )
    });
    stop_chain_at(&mut simulation, 2);
    let joiner = start_joiner(&mut simulation);
    replace_member(&mut simulation, 1, RESTARTED, joiner);
    mark_dishonest(&mut simulation);
    filter_messages(&mut simulation, move |envelope| {
        envelope.recipient != LAGGING
            || matches!(Message::decode(&envelope.payload), Ok(Message::Agreement(message))
                if matches!(message.get_position(), Position::Height(height) if height.0 <= lagging_height))
    });
    stop_after_retirement(&mut simulation, deletes_data);
    simulation
}

/// Like [`stop_chain_at`], but the idle time starts only once a member has the seal of each ended epoch. A leaver sends its
/// tally until then (M6), and an absent proposer delays a seal by a turn (G1).
#[track_caller]
fn stop_chain_after_seals(simulation: &mut Simulation, height: u64) {
    simulation.parameters.max_backlog = 1;
    assert!(simulation.run_until(TIMEOUT, |simulation| simulation.get_certified_hash(height).is_some()));
    simulation.parameters.max_backlog = 0;
    assert!(simulation.run_until(TIMEOUT, |simulation| {
        let mut statuses = simulation.nodes.iter().filter_map(|node| node.get_status());
        statuses.any(|status| status.final_height == Some(height) && status.unsealed_segment_count == 0)
    }));
    stop_chain_at(simulation, height);
}

fn stop_after_retirement(simulation: &mut Simulation, deletes_data: bool) {
    stop_chain_after_seals(simulation, FINAL_HEIGHT);
    assert_eq!(simulation.nodes[RESTARTED].get_status().unwrap().state, State::Retired);
    simulation.crash_node(RESTARTED);
    if deletes_data {
        simulation.wipe_disk(RESTARTED);
    }
}

fn assert_catch_up(simulation: &mut Simulation) {
    simulation.set_message_filter(|_| true);
    assert!(simulation.run_until(TIMEOUT, |simulation| {
        [RESTARTED, LAGGING]
            .iter()
            .all(|index| simulation.nodes[*index].get_published_height() == Some(FINAL_HEIGHT))
    }));
}

fn return_while_carry_over_is_due(deletes_data: bool) {
    assert_single_seal(retire_member(EPOCH_LENGTH, deletes_data));
}

fn assert_single_seal(mut simulation: Simulation) {
    start_in_partition(&mut simulation);
    let file = LogFile::read_from(simulation.nodes[LAGGING].get_store(), get_first_position(1).log).unwrap();
    let expected_root = simulation.get_committee(1).unwrap().get_root();
    assert!(file.is_none_or(|file| file.committee == expected_root), "P1: log 1 has two seals");
    assert_catch_up(&mut simulation);
}

#[test]
fn returning_member_without_its_data_commits_no_second_seal() {
    return_while_carry_over_is_due(true);
}

/// The list of erased secrets restores the floor of a former member.
#[test]
fn returning_member_with_only_its_retained_floor_commits_no_second_seal() {
    let mut simulation = retire_member(EPOCH_LENGTH, false);
    let secrets = simulation.nodes[RESTARTED].get_store().read_secrets().unwrap();
    let [(name, floor)] = &secrets[..] else { panic!("a retired member has {} secrets", secrets.len()) };
    simulation.wipe_disk(RESTARTED);
    simulation.nodes[RESTARTED].get_store().write_secret(name, floor).unwrap();
    assert_single_seal(simulation);
}

/// Returns the cluster in which member 2 has only the floor 0, as from an old list of erased secrets or a read-only
/// `first-start.json`.
fn restore_first_floor() -> Simulation {
    let simulation = retire_member(EPOCH_LENGTH, true);
    simulation.nodes[RESTARTED].get_store().write_secret("floor-000000000000-0000", &[1; 32]).unwrap();
    simulation
}

#[test]
fn returning_member_with_an_old_floor_derives_no_share_beside_a_lagging_member() {
    let mut simulation = restore_first_floor();
    let is_inside = |index| [RESTARTED, LAGGING].contains(&index);
    simulation
        .set_message_filter(move |envelope| is_inside(envelope.sender) == is_inside(envelope.recipient));
    simulation.start_node(RESTARTED);
    let has_share = |simulation: &Simulation| !list_secrets(simulation, RESTARTED).is_empty();
    assert!(!simulation.run_until(Duration::from_secs(60), has_share), "S13: the erased share is back");

    simulation.set_message_filter(|_| true);
    assert!(!simulation.run_until(Duration::from_secs(60), has_share), "S13: the catch-up derived it");
    assert_catch_up(&mut simulation);
}

/// The known issue "Rolled-back hosts revive erased shares": the old floor and the dishonest member are `f + 1` faults.
#[test]
#[should_panic(expected = "two decisions")]
fn returning_member_with_an_old_floor_commits_no_second_seal_beside_a_dishonest_member() {
    assert_single_seal(restore_first_floor());
}

#[test]
fn control_returning_member_with_its_data_commits_no_second_seal() {
    return_while_carry_over_is_due(false);
}

/// The checker asserts P5 at each publication.
fn return_during_recovery(deletes_data: bool) {
    let mut simulation = retire_member(2, deletes_data);
    simulation.crash_node(LAGGING);
    simulation.start_node(LAGGING);
    start_in_partition(&mut simulation);
    assert_catch_up(&mut simulation);
}

#[test]
fn returning_member_without_its_data_ends_no_recovery_in_its_former_epoch() {
    return_during_recovery(true);
}

#[test]
fn control_returning_member_with_its_data_ends_no_recovery_in_its_former_epoch() {
    return_during_recovery(false);
}

/// Member 3 has missed the whole genesis, and member 0 claims the same. The checker asserts P5 at each publication.
fn return_to_genesis_log(deletes_data: bool, deletes_anchor: bool) {
    let get_state = |simulation: &Simulation, index: usize| Some(simulation.nodes[index].get_status()?.state);
    let mut simulation = Simulation::new(create_parameters(EPOCH_LENGTH));
    assert!(
        simulation.run_until(TIMEOUT, |simulation| get_state(simulation, LAGGING) == Some(State::Genesis))
    );
    filter_messages(&mut simulation, |envelope| envelope.recipient != LAGGING);
    stop_chain_at(&mut simulation, 2);
    let joiner = start_joiner(&mut simulation);
    replace_member(&mut simulation, 1, RESTARTED, joiner);
    mark_dishonest(&mut simulation);
    stop_after_retirement(&mut simulation, deletes_data);
    simulation.nodes[RESTARTED].anchor.take_if(|_| deletes_anchor);

    let is_inside = |index| [RESTARTED, LAGGING].contains(&index);
    let inbox = filter_messages(&mut simulation, move |envelope| {
        is_inside(envelope.sender) == is_inside(envelope.recipient)
    });
    simulation.crash_node(LAGGING);
    [RESTARTED, LAGGING].into_iter().for_each(|index| simulation.start_node(index));
    for _ in 0..300 {
        simulation.advance_time(Duration::from_millis(100));
        for (sender, message) in inbox.take() {
            if let Message::Poll { nonce } = message
                && is_inside(sender)
            {
                let status = Box::new(PeerStatus::new(nonce, LogPosition::default()));
                send_dishonest_message(&mut simulation, sender, Message::Status(status));
            }
        }
    }
    let certificate = simulation.nodes[DISHONEST].read_certificate(1).unwrap();
    send_dishonest_message(&mut simulation, RESTARTED, Outcome::from(&certificate));
    simulation.advance_time(Duration::from_secs(1));
    for index in [RESTARTED, LAGGING] {
        assert_eq!(simulation.nodes[index].get_published_height(), None, "P5: node {index}");
        assert_eq!(get_state(&simulation, index), Some(State::Recovering), "S8: node {index}");
    }
    assert_catch_up(&mut simulation);
}

#[test]
fn returning_member_without_its_data_ends_no_recovery_in_the_genesis_log() {
    return_to_genesis_log(true, false);
}

#[test]
fn returning_member_without_its_data_and_anchor_ends_no_recovery_in_the_genesis_log() {
    return_to_genesis_log(true, true);
}

#[test]
fn control_returning_member_with_its_data_ends_no_recovery_in_the_genesis_log() {
    return_to_genesis_log(false, false);
}
