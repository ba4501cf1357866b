//! A member gets a lost share back where no refresh can replace it (K13, S20).

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use pelagic_crypto::random::RandomGenerator;
use pelagic_dishonest::Behavior;
use pelagic_dkg::{Repair, RepairAnswer, RepairQuery};
use pelagic_protocol::types::bytes::Hash;
use pelagic_protocol::types::message::{CeremonyMessage, Message};
use pelagic_protocol::{CeremonyKind, SecretName};
use pelagic_simulator::{DiskLoss, Parameters, Role, Simulation};

use crate::support::{
    DISHONEST, TIMEOUT, filter_messages, is_activate_candidate, is_ready, is_repair_message, list_secrets,
    list_unready_reasons, mark_dishonest, replace_member, send_dishonest_message, start_joiner,
    wait_for_progress,
};

const REPAIR_TIMEOUT: Duration = Duration::from_secs(60);
/// The lead is 150 s.
pub const EPOCH_LENGTH: u64 = 600;

fn start_chain(committee_size: usize) -> Simulation {
    let parameters =
        Parameters { committee_size, epoch_length: EPOCH_LENGTH, ..Parameters::new_fault_free(1) };
    let mut simulation = Simulation::new(parameters);
    simulation.parameters.disk_losses = vec![DiskLoss::Wipe];
    assert!(simulation.run_until(TIMEOUT, |simulation| simulation.get_final_height() >= Some(2)));
    simulation
}

pub fn wait_for_seal(simulation: &mut Simulation) {
    assert!(simulation.run_until(TIMEOUT, |simulation| simulation.get_committee(1).is_some()));
    simulation.advance_time(Duration::from_secs(2));
}

pub fn start_sealed_chain(committee_size: usize) -> Simulation {
    let mut simulation = start_chain(committee_size);
    wait_for_seal(&mut simulation);
    simulation
}

/// Returns the root of each sharing of which the disk of node `index` holds a share.
pub fn list_sharings(simulation: &Simulation, index: usize) -> Vec<Hash> {
    let parse_root = |name: &String| match SecretName::parse_name(name)? {
        SecretName::Share { root, .. } => Some(root),
        _ => None,
    };
    list_secrets(simulation, index).iter().filter_map(parse_root).collect()
}

fn count_shares(simulation: &Simulation, index: usize) -> usize {
    list_sharings(simulation, index).len()
}

pub fn replace_disks(simulation: &mut Simulation, indices: &[usize]) {
    for &index in indices {
        simulation.wipe_disk(index);
        simulation.start_node(index);
    }
}

/// Requires the members `indices` to be ready within a minute, and within epoch 0.
#[track_caller]
pub fn assert_ready_in_time(simulation: &mut Simulation, indices: &[usize]) {
    let started_at = simulation.now;
    simulation
        .run_until(REPAIR_TIMEOUT, |simulation| indices.iter().all(|index| is_ready(simulation, *index)));
    for &index in indices {
        assert_eq!(list_unready_reasons(simulation, index), [], "member {index}");
    }
    assert!(simulation.get_final_height() < Some(EPOCH_LENGTH));
    println!("members {indices:?} were ready after {:?}", simulation.now - started_at);
}

#[test]
fn healthy_epochs_have_no_repair_message() {
    let mut simulation = Simulation::new(Parameters { epoch_length: 40, ..Parameters::new_fault_free(1) });
    simulation.set_message_filter(|envelope| {
        assert!(!is_repair_message(envelope));
        true
    });
    assert!(simulation.run_until(TIMEOUT, |simulation| simulation.get_final_height() > Some(130)));
}

#[test]
fn f_members_that_lose_their_disks_in_turn_after_the_seal_sign_in_both_epochs() {
    let mut simulation = start_sealed_chain(13);
    for index in 0..4 {
        replace_disks(&mut simulation, &[index]);
        assert_ready_in_time(&mut simulation, &[index]);
    }
    (9..13).for_each(|index| simulation.crash_node(index));
    assert!(
        simulation.run_until(TIMEOUT, |simulation| simulation.get_final_height() > Some(EPOCH_LENGTH + 2))
    );
    let has_erased = |simulation: &Simulation| (0..9).all(|index| count_shares(simulation, index) == 1);
    assert!(simulation.run_until(REPAIR_TIMEOUT, has_erased), "S10: a superseded share remains");
}

/// Replaces the disks of `f + 1` members in turn after the seal, and requires that only the first `f` are repaired.
fn lose_more_than_f_disks() -> Simulation {
    let mut simulation = start_sealed_chain(7);
    for index in [0, 1, 0] {
        replace_disks(&mut simulation, &[index]);
        assert_ready_in_time(&mut simulation, &[index]);
    }
    replace_disks(&mut simulation, &[2]);
    simulation.advance_time(REPAIR_TIMEOUT);
    assert!(simulation.get_final_height() < Some(EPOCH_LENGTH));
    simulation
}

/// With `f` dishonest members, their discarded disks would hold a quorum of shares.
#[test]
fn at_most_f_members_of_a_sharing_are_repaired() {
    let mut simulation = lose_more_than_f_disks();
    assert_eq!(count_shares(&simulation, 2), 0);
    assert!(simulation.run_until(TIMEOUT, |simulation| is_ready(simulation, 2)));
    assert_eq!(simulation.get_counter("refreshes"), 1);
}

/// Expected to fail: S20 forbids the repair, and no refresh precedes the boundary.
#[test]
#[should_panic(expected = "member 2 has no share")]
fn member_beyond_f_losses_after_the_seal_has_a_share_within_a_minute() {
    assert!(count_shares(&lose_more_than_f_disks(), 2) > 0, "member 2 has no share");
}

/// Expected to fail: S20 does not count the disk of a member that has missed the end of a sharing.
#[test]
#[should_panic(expected = "3 of 4 discarded disks hold a share of one sharing")]
fn discarded_disks_hold_no_quorum_of_shares_with_that_of_a_lagging_member() {
    let mut simulation = start_sealed_chain(4);
    let (repaired, refreshed, lagging) = (0, 1, 2);
    let mut discarded = list_sharings(&simulation, repaired);
    replace_disks(&mut simulation, &[repaired]);
    assert_ready_in_time(&mut simulation, &[repaired]);
    discarded.extend(list_sharings(&simulation, refreshed));
    replace_disks(&mut simulation, &[refreshed]);
    assert!(simulation.run_until(TIMEOUT, |simulation| count_shares(simulation, refreshed) > 0));
    simulation
        .set_message_filter(move |envelope| envelope.sender != lagging && envelope.recipient != lagging);
    assert!(simulation.run_until(TIMEOUT, |simulation| is_ready(simulation, refreshed)));
    discarded.extend(list_sharings(&simulation, lagging));
    for root in &discarded {
        let disk_count = discarded.iter().filter(|other| *other == root).count();
        assert!(disk_count < 3, "{disk_count} of 4 discarded disks hold a share of one sharing");
    }
}

/// The original disk has the key that the Open names, and no record of the repair.
#[test]
fn at_most_f_members_are_repaired_if_one_returns_to_its_original_disk() {
    let mut simulation = start_sealed_chain(4);
    let original = simulation.copy_disk(0);
    replace_disks(&mut simulation, &[0]);
    assert_ready_in_time(&mut simulation, &[0]);
    simulation.crash_node(0);
    simulation.restore_disk(0, original);
    simulation.start_node(0);
    assert_ready_in_time(&mut simulation, &[0]);
    replace_disks(&mut simulation, &[1]);
    simulation.advance_time(REPAIR_TIMEOUT);
    assert!(simulation.get_final_height() < Some(EPOCH_LENGTH));
    assert_eq!(count_shares(&simulation, 1), 0, "2 of 4 members were repaired");
}

#[test]
fn f_members_that_lose_their_disks_together_are_repaired_by_the_remaining_quorum() {
    let mut simulation = start_sealed_chain(13);
    replace_disks(&mut simulation, &[0, 1, 5, 12]);
    assert_ready_in_time(&mut simulation, &[0, 1, 5, 12]);
}

#[test]
fn leaver_joiner_and_staying_member_get_the_shares_of_their_own_epochs() {
    let mut simulation = start_chain(7);
    let (leaver, joiner) = (0, start_joiner(&mut simulation));
    replace_member(&mut simulation, 1, leaver, joiner);
    wait_for_seal(&mut simulation);
    for (index, expected) in [(leaver, 1), (joiner, 1), (1, 2)] {
        replace_disks(&mut simulation, &[index]);
        assert_ready_in_time(&mut simulation, &[index]);
        assert_eq!(count_shares(&simulation, index), expected, "node {index}");
    }
}

#[test]
fn member_that_loses_its_disk_during_the_handoff_signs_before_the_seal() {
    let mut simulation = start_chain(4);
    simulation.set_message_filter(|envelope| !is_activate_candidate(envelope));
    assert!(simulation.run_until(TIMEOUT, |simulation| {
        let ceremony = simulation.nodes[0].get_status().unwrap().ceremony;
        ceremony.is_some_and(|ceremony| ceremony.kind == CeremonyKind::Handoff)
    }));
    replace_disks(&mut simulation, &[1]);
    assert!(simulation.run_until(REPAIR_TIMEOUT, |simulation| count_shares(simulation, 1) == 1));
    assert!(simulation.get_committee(1).is_none());
    simulation.set_message_filter(|_| true);
    assert_ready_in_time(&mut simulation, &[1]);
    simulation.crash_node(2);
    assert!(wait_for_progress(&mut simulation));
}

#[test]
fn members_whose_refresh_the_handoff_supersedes_sign_before_the_seal() {
    let mut simulation = start_chain(7);
    simulation.set_message_filter(|envelope| !is_activate_candidate(envelope));
    assert!(
        simulation
            .run_until(TIMEOUT, |simulation| simulation.get_final_height() > Some(EPOCH_LENGTH / 2 - 20))
    );
    replace_disks(&mut simulation, &[1, 2]);
    assert!(simulation.run_until(TIMEOUT, |simulation| {
        let ceremony = simulation.nodes[0].get_status().unwrap().ceremony;
        ceremony.is_some_and(|ceremony| ceremony.kind == CeremonyKind::Refresh)
    }));
    assert_eq!(simulation.get_counter("share_requests"), 0);
    let has_shares =
        |simulation: &Simulation| [1, 2].iter().all(|index| count_shares(simulation, *index) == 1);
    assert!(simulation.run_until(REPAIR_TIMEOUT, has_shares));
    simulation.crash_node(3);
    simulation.crash_node(4);
    assert!(wait_for_progress(&mut simulation));
}

#[test]
fn member_whose_refresh_does_not_end_has_a_share_within_a_minute() {
    let mut simulation = start_chain(4);
    simulation.set_message_filter(|envelope| !is_activate_candidate(envelope));
    replace_disks(&mut simulation, &[1]);
    simulation.advance_time(Duration::from_secs(25));
    assert_eq!(simulation.get_counter("share_requests"), 0);
    assert!(simulation.run_until(Duration::from_secs(35), |simulation| count_shares(simulation, 1) == 1));
    assert_eq!(simulation.get_counter("refreshes"), 0);
}

#[test]
fn refresh_supersedes_the_repaired_share_of_the_next_epoch_even_after_a_restart() {
    for has_restart in [false, true] {
        let mut simulation = start_sealed_chain(4);
        replace_disks(&mut simulation, &[1]);
        assert_ready_in_time(&mut simulation, &[1]);
        if has_restart {
            simulation.crash_node(1);
            simulation.start_node(1);
        }
        assert!(
            simulation.run_until(TIMEOUT, |simulation| simulation.get_final_height() > Some(EPOCH_LENGTH))
        );
        assert!(simulation.run_until(REPAIR_TIMEOUT, |simulation| simulation.get_counter("refreshes") == 1));
    }
}

/// The three follow the receiver, so its first request names them, and only a quorum of correct members remains.
#[test]
fn helpers_that_forge_or_withhold_their_summands_are_replaced() {
    for (is_silent, confirms_record) in [(false, true), (true, false), (true, true)] {
        let mut simulation = start_chain(13);
        let members = simulation.list_members(simulation.get_committee(0).unwrap());
        let offenders = members[1..4].to_vec();
        for &index in &offenders {
            simulation.crash_node(index);
            simulation.nodes[index].role = Role::Dishonest(Behavior::ForgedSummands);
            simulation.start_node(index);
        }
        wait_for_seal(&mut simulation);
        simulation.set_message_filter(move |envelope| {
            let is_record = || {
                matches!(
                    Message::decode(&envelope.payload),
                    Ok(Message::Ceremony(CeremonyMessage::RepairAnswer { answer: RepairAnswer::Record, .. }))
                )
            };
            !(is_silent && offenders.contains(&envelope.sender) && is_repair_message(envelope))
                || (confirms_record && is_record())
        });
        replace_disks(&mut simulation, &members[..1]);
        assert_ready_in_time(&mut simulation, &members[..1]);
        assert!(simulation.get_counter("share_requests") > 2);
    }
}

/// Seven helpers withhold their answers, and release one shortly before each repetition of the queries.
#[test]
fn late_answers_postpone_a_timeout_only_to_twice_its_length() {
    let mut simulation = start_chain(22);
    let members = simulation.list_members(simulation.get_committee(0).unwrap());
    let (offenders, withheld) = (members[1..8].to_vec(), Rc::new(RefCell::new(Vec::new())));
    let (answers, is_injecting) = (withheld.clone(), Rc::new(Cell::new(false)));
    let is_released = is_injecting.clone();
    simulation.set_message_filter(move |envelope| {
        let is_withheld =
            offenders.contains(&envelope.sender) && is_repair_message(envelope) && !is_released.get();
        answers.borrow_mut().extend(is_withheld.then(|| envelope.clone()));
        !is_withheld && !is_activate_candidate(envelope)
    });
    replace_disks(&mut simulation, &members[..1]);
    assert!(simulation.run_until(REPAIR_TIMEOUT, |_| withheld.borrow().len() == 7));
    let config = &simulation.parameters.config;
    let interval = config.max_round_trip * 8 + config.connection_delay_per_member * 22;
    for answer in withheld.take().into_iter().take(4) {
        simulation.advance_time(interval * 3 / 4);
        is_injecting.set(true);
        simulation.inject_message(answer);
        is_injecting.set(false);
    }
    assert!(simulation.get_counter("share_requests") > 1, "the first request still runs");
}

#[test]
fn lost_queries_and_answers_are_repeated() {
    let mut simulation = start_sealed_chain(4);
    let lost_count = Rc::new(Cell::new(0));
    let (counter, mut message_count) = (lost_count.clone(), 0);
    simulation.set_message_filter(move |envelope| {
        let is_lost = is_repair_message(envelope) && {
            message_count += 1;
            message_count % 3 == 0
        };
        counter.set(counter.get() + u32::from(is_lost));
        !is_lost
    });
    replace_disks(&mut simulation, &[1]);
    assert_ready_in_time(&mut simulation, &[1]);
    assert!(lost_count.get() >= 4);
}

#[test]
fn helper_answers_only_a_member_that_asks_for_its_own_share_of_a_live_sharing() {
    let mut simulation = start_chain(4);
    mark_dishonest(&mut simulation);
    let root = simulation.nodes[0].read_certificate(1).unwrap().body.transcript_root;
    let members = simulation.list_members(simulation.get_committee(0).unwrap());
    let mut rng = RandomGenerator::from_seed([1; 32]);
    let mut count_answers = |simulation: &mut Simulation, receiver: usize, signer: usize| {
        let inbox = filter_messages(simulation, |_| true);
        let own_index = members.iter().position(|index| *index == receiver).unwrap() as u16;
        let helpers = Vec::from_iter((0..4).filter(|index| *index != own_index));
        let key = &simulation.nodes[signer].keys.authentication_key;
        let request = Repair::new(root, own_index, helpers, key, &mut rng).get_request().clone();
        for index in (0..4).filter(|index| *index != DISHONEST) {
            let request = Box::new(request.clone());
            send_dishonest_message(
                simulation,
                index,
                CeremonyMessage::RepairQuery { request, query: RepairQuery::Summand },
            );
        }
        // An invalid query causes a ban.
        simulation.advance_time(simulation.parameters.config.ban_duration * 2);
        let is_answer =
            |message: &Message| matches!(message, Message::Ceremony(CeremonyMessage::RepairAnswer { .. }));
        inbox.take().iter().filter(|(_, message)| is_answer(message)).count()
    };
    let other = (DISHONEST + 1) % 4;
    let cases = [(other, DISHONEST), (other, other), (DISHONEST, other), (DISHONEST, DISHONEST)];
    assert_eq!(
        cases.map(|(receiver, signer)| count_answers(&mut simulation, receiver, signer)),
        [0, 0, 0, 3]
    );
    assert!(
        simulation.run_until(TIMEOUT, |simulation| simulation.get_final_height() > Some(EPOCH_LENGTH + 2))
    );
    assert_eq!(count_answers(&mut simulation, DISHONEST, DISHONEST), 0);
}
