//! Member 2 leaves after epoch 0, retires, and returns with the same keys, as `docs/membership.md` describes.
//!
//! It then reaches only the dishonest member 0, and member 3, which is still in epoch 0.

use pelagic_protocol::types::identifiers::Position;
use pelagic_protocol::types::log_file::LogFile;
use pelagic_protocol::types::message::Message;
use pelagic_protocol::{State, Validity};
use pelagic_simulator::Simulation;

use crate::partition::{LAGGING, RESTARTED, start_in_partition};
use crate::support::{
    TIMEOUT, create_simulation, filter_messages, get_first_position, mark_dishonest, renew_identity,
    replace_member, start_joiner, stop_chain_at,
};

const EPOCH_LENGTH: u64 = 24;
const FINAL_HEIGHT: u64 = EPOCH_LENGTH + 2;

/// Returns the cluster with member 2 stopped. Member 3 has received no log entry, and no height above `lagging_height`.
fn retire_member(lagging_height: u64, deletes_data: bool) -> Simulation {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    let joiner = start_joiner(&mut simulation);
    replace_member(&mut simulation, 1, RESTARTED, joiner);
    mark_dishonest(&mut simulation);
    filter_messages(&mut simulation, move |envelope| {
        envelope.recipient != LAGGING
            || matches!(Message::decode(&envelope.payload), Ok(Message::Agreement(message))
                if matches!(message.get_position(), Position::Height(height) if height.0 <= lagging_height))
    });
    stop_chain_at(&mut simulation, FINAL_HEIGHT);
    assert_eq!(simulation.nodes[RESTARTED].get_status().unwrap().state, State::Retired);
    simulation.crash_node(RESTARTED);
    if deletes_data {
        simulation.wipe_disk(RESTARTED);
    }
    renew_identity(&mut simulation, RESTARTED, Validity::new(9, 0));
    simulation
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
    let mut simulation = retire_member(EPOCH_LENGTH, deletes_data);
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
