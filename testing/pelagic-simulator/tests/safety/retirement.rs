//! A former member reports `retired` once nothing needs it, and not while a roster or handoff lists it.

use std::time::Duration;

use pelagic_protocol::types::identifiers::LogPosition;
use pelagic_protocol::types::message::{CeremonyMessage, Message, Request};
use pelagic_protocol::types::object::ObjectId;
use pelagic_protocol::{CommitteeError, IdentityError, RosterError, State, UnreadyReason, Validity};
use pelagic_simulator::Simulation;

use crate::support::{
    TIMEOUT, create_parameters, create_simulation, get_first_position, is_activate_candidate, is_ready,
    list_secrets, list_unready_reasons, mark_dishonest, renew_identity, replace_member,
    send_dishonest_message, start_joiner, stop_chain_at, submit_replacement, wait_for_progress,
    wait_until_repaired,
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

/// Returns a simulation in which the leaver has retired, and has stopped and signed a new identity; and its successor.
fn prepare_return() -> (Simulation, usize) {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    let joiner = start_joiner(&mut simulation);
    replace_member(&mut simulation, 1, LEAVER, joiner);
    stop_chain_at(&mut simulation, EPOCH_LENGTH + 2);
    wait_until_retired(&mut simulation);
    simulation.crash_node(LEAVER);
    renew_identity(&mut simulation, LEAVER, Validity::new(2, 1));
    (simulation, joiner)
}

#[test]
fn wiped_former_member_outside_every_roster_lacks_its_initial_key() {
    let (mut simulation, _) = prepare_return();
    simulation.wipe_disk(LEAVER);
    simulation.start_node(LEAVER);
    wait_until_retired(&mut simulation);
    assert!(list_unready_reasons(&simulation, LEAVER).contains(&UnreadyReason::MissingInitialKey));
}

/// Returns a simulation in which the leaver has lost the initial key of its return, and the roster omits it.
fn lose_key_before_leaving(first_epoch: u64) -> Simulation {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    simulation.crash_node(LEAVER);
    renew_identity(&mut simulation, LEAVER, Validity::new(2, first_epoch));
    simulation.wipe_disk(LEAVER);
    simulation.start_node(LEAVER);
    let joiner = start_joiner(&mut simulation);
    assert!(simulation.nodes[LEAVER].get_status().unwrap().has_share);
    replace_member(&mut simulation, 1, LEAVER, joiner);
    simulation
}

/// The leaver is restored, and is down from its last height on. Member 0 is then the only faulty one.
/// Returns the verdict on the roster of its return.
fn return_with_lost_key(first_epoch: u64) -> Result<(), RosterError> {
    let mut simulation = lose_key_before_leaving(first_epoch);
    stop_chain_at(&mut simulation, EPOCH_LENGTH - 1);
    assert!(is_ready(&simulation, LEAVER));
    simulation.crash_node(LEAVER);
    stop_chain_at(&mut simulation, EPOCH_LENGTH + 2);
    let (identity, successor) = (simulation.nodes[LEAVER].identity.clone(), simulation.nodes.len() - 1);
    let result = submit_replacement(&mut simulation, 2, successor, &identity);
    stop_chain_at(&mut simulation, 2 * EPOCH_LENGTH + 2);
    simulation.crash_node(0);
    simulation.start_node(LEAVER);
    assert!(wait_for_progress(&mut simulation), "P7: q correct members finalized nothing in {TIMEOUT:?}");
    result
}

/// Expected to fail: only an earlier build's `keygen` signs that identity, but no validator can tell when it was signed.
#[test]
#[should_panic(expected = "P7")]
fn lost_identity_with_a_future_first_epoch_cannot_seat_a_member_again() {
    let _ = return_with_lost_key(1);
}

#[test]
fn identity_that_a_restored_member_has_lost_cannot_seat_it_again() {
    let result = return_with_lost_key(0);
    let cause = IdentityError::PrecedesDeparture { first_epoch: 0 };
    assert_eq!(result, Err(CommitteeError::InvalidMember { index: LEAVER as u16, cause }.into()));
}

/// Expected to fail: an initial key's name has no chain, so that of a former network's later range looks unspent.
#[test]
#[should_panic(expected = "the leaver is Joining")]
fn leaver_erases_the_key_of_a_former_identity_with_a_later_range() {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    let identity = simulation.nodes[LEAVER].identity.clone();
    simulation.crash_node(LEAVER);
    renew_identity(&mut simulation, LEAVER, Validity::new(0, 500));
    simulation.nodes[LEAVER].identity = identity;
    simulation.start_node(LEAVER);
    let joiner = start_joiner(&mut simulation);
    replace_member(&mut simulation, 1, LEAVER, joiner);
    stop_chain_at(&mut simulation, EPOCH_LENGTH + 2);
    wait_until_retired(&mut simulation);
}

#[test]
fn leaver_erases_the_key_of_an_identity_that_it_signed_as_a_member() {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    simulation.crash_node(LEAVER);
    renew_identity(&mut simulation, LEAVER, Validity::new(2, 0));
    simulation.start_node(LEAVER);
    let joiner = start_joiner(&mut simulation);
    replace_member(&mut simulation, 1, LEAVER, joiner);
    stop_chain_at(&mut simulation, EPOCH_LENGTH + 2);
    wait_until_retired(&mut simulation);
}

#[test]
fn member_that_has_lost_a_new_identity_lacks_its_initial_key_after_it_leaves() {
    let mut simulation = lose_key_before_leaving(0);
    stop_chain_at(&mut simulation, EPOCH_LENGTH + 2);
    wait_until_retired(&mut simulation);
    assert_eq!(list_unready_reasons(&simulation, LEAVER), [UnreadyReason::MissingInitialKey]);
}

#[test]
fn returning_member_is_joining_and_not_restored_without_the_sealed_table() {
    let (mut simulation, _) = prepare_return();
    stop_chain_at(&mut simulation, 3 * EPOCH_LENGTH + 2);
    simulation.set_message_filter(|envelope| {
        let message = Message::decode(&envelope.payload);
        !matches!(message, Ok(Message::Request(Request::Object(ObjectId::IdentityTable(_)))))
    });
    simulation.start_node(LEAVER);
    assert!(simulation.run_until(TIMEOUT, |simulation| get_state(simulation) != State::Recovering));
    assert_eq!(get_state(&simulation), State::Joining);
    assert!(!simulation.run_until(Duration::from_secs(60), |simulation| is_ready(simulation, LEAVER)));
    assert_eq!(get_state(&simulation), State::Joining);
    assert_eq!(list_unready_reasons(&simulation, LEAVER), [UnreadyReason::DamagedBlobs]);

    simulation.set_message_filter(|_| true);
    assert!(!simulation.run_until(Duration::from_secs(60), |simulation| is_ready(simulation, LEAVER)));
    assert_eq!(list_unready_reasons(&simulation, LEAVER), [UnreadyReason::AwaitedHandoff]);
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
    simulation.run_until(Duration::from_secs(120), |simulation| get_state(simulation) == State::Retired);
    assert_eq!(get_state(&simulation), State::Joining);
}

#[test]
fn leaver_without_a_journal_finds_its_membership_despite_a_corrupt_record() {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    // `former` is a member of epoch 1 only, and epoch 2 has a committee of its own.
    let [former, successor, last] = [(); 3].map(|()| start_joiner(&mut simulation));
    for (epoch, leaver, joiner) in [(1, LEAVER, former), (2, former, successor), (3, successor, last)] {
        replace_member(&mut simulation, epoch, leaver, joiner);
        stop_chain_at(&mut simulation, epoch * EPOCH_LENGTH + 2);
    }
    stop_chain_at(&mut simulation, 5 * EPOCH_LENGTH + 2);
    let get_state = |simulation: &Simulation| simulation.nodes[former].get_status().unwrap().state;
    let committee = ObjectId::Committee(simulation.get_committee(2).unwrap().get_root());
    // The identity table would show the membership without a search.
    let is_table = |request| matches!(request, Request::Object(ObjectId::IdentityTable(_)));
    let drop_requests = |simulation: &mut Simulation, is_dropped: Box<dyn Fn(Request) -> bool>| {
        simulation.set_message_filter(move |envelope| {
            let message = Message::decode(&envelope.payload);
            !matches!(message, Ok(Message::Request(request)) if is_table(request) || is_dropped(request))
        });
        simulation.advance_time(Duration::from_secs(60));
    };
    simulation.wipe_disk(former);
    simulation.start_node(former);
    // The search waits for the committee of epoch 2, and then reads the first record of epoch 1.
    drop_requests(&mut simulation, Box::new(move |request| request == Request::Object(committee)));
    simulation.corrupt_history_record(former, EPOCH_LENGTH + 1);
    drop_requests(&mut simulation, Box::new(|request| matches!(request, Request::History { .. })));
    assert_eq!(get_state(&simulation), State::Joining);
    drop_requests(&mut simulation, Box::new(|_| false));
    assert!(simulation.run_until(TIMEOUT, |simulation| get_state(simulation) == State::Retired));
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

/// Joiners store no committee of an earlier epoch, so only the identity table shows the membership.
#[test]
fn leaver_without_a_journal_retires_after_a_complete_turnover() {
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
    assert_eq!(
        simulation.nodes[4].get_status().unwrap().state,
        State::Retired,
        "S12: node 4 has not retired"
    );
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
