//! A former member reports `retired` once nothing needs it, and not while a roster or handoff lists it.

use std::time::Duration;

use pelagic_protocol::types::identifiers::LogPosition;
use pelagic_protocol::types::message::{CeremonyMessage, Message, Request};
use pelagic_protocol::{State, UnreadyReason};
use pelagic_simulator::Simulation;

use crate::support::{
    TIMEOUT, can_delete_data, create_parameters, create_simulation, get_first_position,
    is_activate_candidate, list_secrets, list_unready_reasons, mark_dishonest, replace_member,
    send_dishonest_message, start_joiner, stop_chain_at, wait_for_progress, wait_until_repaired,
};

const EPOCH_LENGTH: u64 = 24;
const LEAVER: usize = 3;

fn get_state(simulation: &Simulation) -> State {
    simulation.nodes[LEAVER].get_status().unwrap().state
}

#[track_caller]
fn wait_until_retired(simulation: &mut Simulation) {
    let has_retired = simulation.run_until(TIMEOUT, |simulation| get_state(simulation) == State::Retired);
    assert!(
        has_retired,
        "the leaver is {:?} and keeps {:?}",
        get_state(simulation),
        list_secrets(simulation, LEAVER)
    );
}

/// Returns a simulation in which the leaver has retired, and has stopped; and its successor.
fn prepare_return() -> (Simulation, usize) {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    let joiner = start_joiner(&mut simulation);
    replace_member(&mut simulation, 1, LEAVER, joiner);
    stop_chain_at(&mut simulation, EPOCH_LENGTH + 2);
    wait_until_retired(&mut simulation);
    simulation.crash_node(LEAVER);
    (simulation, joiner)
}

#[test]
fn wiped_former_member_outside_every_roster_gets_a_floor_and_may_delete_its_data() {
    let (mut simulation, _) = prepare_return();
    simulation.wipe_disk(LEAVER);
    simulation.start_node(LEAVER);
    assert!(simulation.run_until(TIMEOUT, |simulation| {
        can_delete_data(simulation, LEAVER)
            && list_unready_reasons(simulation, LEAVER) == [UnreadyReason::AwaitedHandoff]
    }));
}

#[test]
fn former_member_that_lacks_the_committee_of_a_final_height_may_not_delete_its_data() {
    let (mut simulation, joiner) = prepare_return();
    simulation.start_node(LEAVER);
    wait_until_retired(&mut simulation);
    simulation.set_message_filter(|envelope| envelope.recipient != LEAVER);
    stop_chain_at(&mut simulation, 2 * EPOCH_LENGTH + 2);
    replace_member(&mut simulation, 3, joiner, LEAVER);
    stop_chain_at(&mut simulation, 3 * EPOCH_LENGTH + 2);
    simulation.set_message_filter(|envelope| {
        envelope.recipient != LEAVER
            || !matches!(Message::decode(&envelope.payload), Ok(Message::Response { .. }))
    });
    assert!(simulation.run_until(TIMEOUT, |simulation| {
        list_unready_reasons(simulation, LEAVER).contains(&UnreadyReason::OutdatedLog)
    }));
    assert!(!can_delete_data(&simulation, LEAVER));
}

#[test]
fn isolated_former_member_that_is_seated_again_may_not_delete_its_data() {
    let (mut simulation, joiner) = prepare_return();
    simulation.start_node(LEAVER);
    wait_until_retired(&mut simulation);
    simulation.set_message_filter(|envelope| envelope.recipient != LEAVER);
    stop_chain_at(&mut simulation, 2 * EPOCH_LENGTH + 2);
    assert!(!can_delete_data(&simulation, LEAVER) && get_state(&simulation) != State::Retired);
    // The leaver knows no sealed epoch 2, so it refuses this roster.
    replace_member(&mut simulation, 3, joiner, LEAVER);
    stop_chain_at(&mut simulation, 3 * EPOCH_LENGTH + 2);
    assert!(!can_delete_data(&simulation, LEAVER));
}

#[test]
fn retirement_lasts_while_a_quorum_answers_although_the_chain_is_paused() {
    let (mut simulation, _) = prepare_return();
    simulation.start_node(LEAVER);
    wait_until_retired(&mut simulation);
    simulation.crash_node(0);
    assert!(
        !simulation.run_until(Duration::from_secs(200), |simulation| !can_delete_data(simulation, LEAVER))
    );
}

/// The leaver loses its disk as a member, is restored, and is down from its last height until after its return.
#[test]
fn member_that_was_restored_before_leaving_is_seated_again_while_it_is_down() {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    simulation.wipe_disk(LEAVER);
    simulation.start_node(LEAVER);
    let joiner = start_joiner(&mut simulation);
    replace_member(&mut simulation, 1, LEAVER, joiner);
    stop_chain_at(&mut simulation, EPOCH_LENGTH - 1);
    assert_eq!(list_unready_reasons(&simulation, LEAVER), []);
    simulation.crash_node(LEAVER);
    stop_chain_at(&mut simulation, EPOCH_LENGTH + 2);
    replace_member(&mut simulation, 2, joiner, LEAVER);
    stop_chain_at(&mut simulation, 2 * EPOCH_LENGTH + 2);
    simulation.crash_node(0);
    simulation.start_node(LEAVER);
    assert!(wait_for_progress(&mut simulation), "P7: q correct members finalized nothing in {TIMEOUT:?}");
}

/// The leaver's poll ends just before the members get the roster of its return, and its own chain node has none.
#[test]
fn former_member_that_is_stopped_after_an_unseen_roster_gets_its_share() {
    let (mut simulation, joiner) = prepare_return();
    simulation.wipe_disk(LEAVER);
    simulation.start_node(LEAVER);
    assert!(simulation.run_until(TIMEOUT, |simulation| {
        can_delete_data(simulation, LEAVER) && simulation.nodes[LEAVER].find_floor().is_some()
    }));
    simulation.crash_node(LEAVER);
    replace_member(&mut simulation, 2, joiner, LEAVER);
    stop_chain_at(&mut simulation, 3 * EPOCH_LENGTH + 2);
    simulation.crash_node(0);
    simulation.start_node(LEAVER);
    assert!(wait_for_progress(&mut simulation), "P7: q correct members finalized nothing in {TIMEOUT:?}");
}

/// A carry-over voids the roster, so nothing lists the leaver until the chain submits the next one.
#[test]
fn returning_member_is_retired_between_a_carry_over_and_the_next_roster() {
    let (mut simulation, joiner) = prepare_return();
    simulation.start_node(LEAVER);
    simulation.advance_time(Duration::from_secs(10));
    replace_member(&mut simulation, 2, joiner, LEAVER);
    assert!(get_state(&simulation) == State::Joining && !can_delete_data(&simulation, LEAVER));
    simulation.set_message_filter(|envelope| !is_activate_candidate(envelope));
    stop_chain_at(&mut simulation, 2 * EPOCH_LENGTH + 2);
    assert_eq!(simulation.get_counter("carry_overs"), 1);
    simulation.set_message_filter(|_| true);
    wait_until_retired(&mut simulation);

    replace_member(&mut simulation, 3, joiner, LEAVER);
    assert!(get_state(&simulation) == State::Joining && !can_delete_data(&simulation, LEAVER));
    stop_chain_at(&mut simulation, 3 * EPOCH_LENGTH + 2);
    assert!(simulation.nodes[LEAVER].get_status().unwrap().has_share);
}

/// The leaver is in the roster of epoch 2 again, and loses its disk at `height`.
fn wipe_returning_member(height: u64, is_handoff_running: bool) {
    let (mut simulation, joiner) = prepare_return();
    replace_member(&mut simulation, 2, joiner, LEAVER);
    simulation.set_message_filter(|envelope| !is_activate_candidate(envelope));
    stop_chain_at(&mut simulation, height);
    if is_handoff_running {
        // A restart in the simulator loses the roster, so that only the Open lists the leaver.
        for index in [0, 1, 2] {
            simulation.crash_node(index);
            simulation.start_node(index);
        }
    }
    simulation.wipe_disk(LEAVER);
    simulation.start_node(LEAVER);
    assert!(
        !simulation.run_until(Duration::from_secs(120), |simulation| can_delete_data(simulation, LEAVER))
    );
    assert_eq!(get_state(&simulation), State::Joining);
}

#[test]
fn wiped_former_member_in_the_members_roster_is_joining() {
    wipe_returning_member(EPOCH_LENGTH + 4, false);
}

#[test]
fn wiped_former_member_in_the_running_handoff_is_joining() {
    wipe_returning_member(EPOCH_LENGTH + 14, true);
}

#[test]
fn leaver_erases_the_key_for_a_position_that_a_jump_has_skipped() {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    let joiner = start_joiner(&mut simulation);
    replace_member(&mut simulation, 1, LEAVER, joiner);
    simulation.set_message_filter(|envelope| !is_activate_candidate(envelope));
    stop_chain_at(&mut simulation, 14);
    mark_dishonest(&mut simulation);
    let request = Request::Registration(LogPosition { index: 1, ..get_first_position(0) });
    send_dishonest_message(&mut simulation, LEAVER, Message::Request(request));
    simulation.advance_time(Duration::from_secs(1));
    assert!(list_secrets(&simulation, LEAVER).contains(&"fresh-000000000001-0001".into()));
    simulation.crash_node(LEAVER);
    simulation.set_message_filter(|_| true);
    stop_chain_at(&mut simulation, EPOCH_LENGTH + 2);
    simulation.start_node(LEAVER);
    wait_until_retired(&mut simulation);
}

#[test]
fn isolated_leaver_learns_the_current_committee_from_a_seed() {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    // This guest of the leaver follows the chain, and stays connected like a seed.
    start_joiner(&mut simulation);
    simulation.advance_time(Duration::from_secs(60));
    simulation.set_message_filter(|envelope| envelope.sender != LEAVER && envelope.recipient != LEAVER);
    for (epoch, leaver) in (1..).zip([LEAVER, 0, 1, 2]) {
        let joiner = start_joiner(&mut simulation);
        replace_member(&mut simulation, epoch, leaver, joiner);
        stop_chain_at(&mut simulation, epoch * EPOCH_LENGTH + 2);
    }
    simulation.advance_time(Duration::from_secs(60));
    // The leaver also knows the first joiner, from its roster.
    [0, 1, 2, 4].into_iter().for_each(|index| simulation.crash_node(index));
    simulation.set_message_filter(|envelope| {
        envelope.recipient != LEAVER
            || !matches!(Message::decode(&envelope.payload), Ok(Message::Poll { .. }))
    });
    wait_until_retired(&mut simulation);
}

/// Joiners store no committee of an earlier epoch, so nothing shows the membership.
#[test]
fn leaver_without_a_journal_may_delete_its_data_after_a_complete_turnover() {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    // Node 4 is a member of epoch 1 only.
    for (epoch, leaver) in (1..).zip([LEAVER, 4, 0, 1, 2, 5]) {
        let joiner = start_joiner(&mut simulation);
        replace_member(&mut simulation, epoch, leaver, joiner);
        stop_chain_at(&mut simulation, epoch * EPOCH_LENGTH + 2);
        simulation.crash_node(leaver);
    }
    simulation.wipe_disk(4);
    simulation.start_node(4);
    simulation.advance_time(Duration::from_secs(120));
    assert!(can_delete_data(&simulation, 4), "S12: node 4 may not delete its data");
}

/// Its earlier process may have endorsed the Activate, which no other member need know.
#[test]
fn leaver_that_starts_during_its_handoff_awaits_the_end() {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    let joiner = start_joiner(&mut simulation);
    replace_member(&mut simulation, 1, LEAVER, joiner);
    simulation.set_message_filter(|envelope| {
        !matches!(Message::decode(&envelope.payload), Ok(Message::Ceremony(CeremonyMessage::Contribution(_))))
    });
    stop_chain_at(&mut simulation, 14);
    simulation.crash_node(LEAVER);
    simulation.start_node(LEAVER);
    simulation.advance_time(Duration::from_secs(10));
    assert_eq!(
        list_unready_reasons(&simulation, LEAVER),
        [UnreadyReason::OpenCeremony, UnreadyReason::UnseenVotes]
    );
    simulation.set_message_filter(|_| true);
    wait_until_repaired(&mut simulation, LEAVER);
}

#[test]
fn member_index_belongs_to_the_reported_epoch_at_the_genesis_and_during_a_repair() {
    let mut simulation = Simulation::new(create_parameters(EPOCH_LENGTH));
    let get_epoch_index = |simulation: &Simulation| {
        simulation.nodes[LEAVER].get_status().map(|status| (status.epoch, status.member_index))
    };
    assert!(simulation.run_until(TIMEOUT, |simulation| get_epoch_index(simulation).is_some()));
    let genesis_index = get_epoch_index(&simulation);
    stop_chain_at(&mut simulation, 2);
    let joiner = start_joiner(&mut simulation);
    replace_member(&mut simulation, 1, LEAVER, joiner);
    stop_chain_at(&mut simulation, EPOCH_LENGTH);
    // A recovery syncs the history.
    simulation.crash_node(LEAVER);
    simulation.start_node(LEAVER);
    wait_until_repaired(&mut simulation, LEAVER);
    simulation.set_message_filter(|_| false);
    simulation.corrupt_history_record(LEAVER, EPOCH_LENGTH);
    simulation.crash_node(LEAVER);
    simulation.start_node(LEAVER);
    assert_eq!(
        [genesis_index, get_epoch_index(&simulation)],
        [Some((0, Some(LEAVER as u16))), Some((1, None))]
    );
}
