//! Helpers record their receivers, so a member that returns to its original disk still counts as repaired (S20).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pelagic_dkg::{RepairAnswer, RepairQuery};
use pelagic_protocol::types::message::{CeremonyMessage, Message};
use pelagic_simulator::{Parameters, Simulation};

use crate::share_repairs::{
    EPOCH_LENGTH, assert_ready_in_time, list_sharings, replace_disks, start_sealed_chain, wait_for_seal,
};
use crate::support::{
    DISHONEST, TIMEOUT, is_ready, is_repair_message, list_secrets, mark_dishonest, send_dishonest_message,
};

fn count_records(simulation: &Simulation, index: usize) -> usize {
    list_secrets(simulation, index).iter().filter(|name| name.starts_with("repair-")).count()
}

/// Repairs member `index` on a temporary disk, and returns it to its original one.
fn repair_on_temporary_disk(simulation: &mut Simulation, index: usize) {
    simulation.crash_node(index);
    let original = simulation.copy_disk(index);
    replace_disks(simulation, &[index]);
    assert_ready_in_time(simulation, &[index]);
    simulation.restore_disk(index, original);
    simulation.start_node(index);
    assert_ready_in_time(simulation, &[index]);
}

/// In each step, one or two members run on temporary disks and then return, and one other restarts.
#[test]
fn temporary_disks_of_at_most_f_members_hold_a_share_of_one_sharing() {
    for seed in 0..6 {
        let parameters =
            Parameters { committee_size: 7, epoch_length: EPOCH_LENGTH, ..Parameters::new_fault_free(seed) };
        let mut simulation = Simulation::new(parameters);
        wait_for_seal(&mut simulation);
        let (mut holders, mut order) =
            (BTreeMap::<_, BTreeSet<usize>>::new(), (0..).map(|step| (step * (seed as usize + 1)) % 7));
        for step in 0..4 {
            let indices = Vec::from_iter(order.by_ref().take(1 + (seed as usize >> step & 1)));
            indices.iter().for_each(|index| simulation.crash_node(*index));
            let originals = Vec::from_iter(indices.iter().map(|index| simulation.copy_disk(*index)));
            replace_disks(&mut simulation, &indices);
            let are_ready =
                |simulation: &Simulation| indices.iter().all(|index| is_ready(simulation, *index));
            simulation.run_until(Duration::from_secs(15), are_ready);
            for (&index, original) in indices.iter().zip(originals) {
                for root in list_sharings(&simulation, index) {
                    holders.entry(root).or_default().insert(index);
                }
                simulation.restore_disk(index, original);
                simulation.start_node(index);
            }
            assert_ready_in_time(&mut simulation, &indices);
            let restarted = order.next().unwrap();
            simulation.crash_node(restarted);
            simulation.start_node(restarted);
            assert_ready_in_time(&mut simulation, &[restarted]);
        }
        assert_eq!(holders.len(), 2, "seed {seed}");
        assert!(holders.values().all(|indices| (1..=2).contains(&indices.len())), "seed {seed}: {holders:?}");
    }
}

/// Expected to fail: the copies have the key that the Open names, and no record of the repair.
#[test]
#[should_panic(expected = "2 of 4 members were repaired")]
fn at_most_f_members_are_repaired_if_the_helpers_are_rolled_back() {
    let mut simulation = start_sealed_chain(4);
    let copies = [2, 3].map(|index| (index, simulation.copy_disk(index)));
    repair_on_temporary_disk(&mut simulation, 0);
    for (index, copy) in copies {
        simulation.restore_disk(index, copy);
        simulation.start_node(index);
        assert_ready_in_time(&mut simulation, &[index]);
    }
    replace_disks(&mut simulation, &[1]);
    simulation.advance_time(Duration::from_secs(30));
    assert!(simulation.get_final_height() < Some(EPOCH_LENGTH));
    assert_eq!(list_sharings(&simulation, 1), [], "2 of 4 members were repaired");
}

/// Expected to fail: the original disk shows no repair, so its member asks for no refresh.
#[test]
#[should_panic(expected = "no refresh supersedes the temporary disk's share")]
fn refresh_supersedes_the_repaired_share_of_the_next_epoch_even_after_a_return() {
    let mut simulation = start_sealed_chain(4);
    repair_on_temporary_disk(&mut simulation, 0);
    assert!(simulation.run_until(TIMEOUT, |simulation| simulation.get_final_height() > Some(EPOCH_LENGTH)));
    simulation.advance_time(Duration::from_secs(60));
    assert_eq!(simulation.get_counter("refreshes"), 1, "no refresh supersedes the temporary disk's share");
}

/// Each receiver's first request names those that have returned, since they follow it.
#[test]
fn f_members_are_repaired_although_the_earlier_ones_have_returned() {
    let mut simulation = start_sealed_chain(13);
    let members = simulation.list_members(simulation.get_committee(0).unwrap());
    members[..4].iter().rev().for_each(|index| repair_on_temporary_disk(&mut simulation, *index));
    assert!(count_records(&simulation, members[4]) > 0);
    let has_erased = |simulation: &Simulation| {
        (0..13).all(|index| list_sharings(simulation, index).len() == 1)
            && simulation.get_final_height() > Some(2 * EPOCH_LENGTH)
    };
    assert!(simulation.run_until(TIMEOUT, has_erased));
    simulation.advance_time(Duration::from_secs(5));
    assert!((0..13).all(|index| count_records(&simulation, index) == 0), "S10: a repair record remains");
}

#[test]
fn no_summand_is_requested_before_every_helper_has_recorded_the_receiver() {
    let mut simulation = start_sealed_chain(4);
    simulation.set_message_filter(|envelope| match Message::decode(&envelope.payload) {
        Ok(Message::Ceremony(CeremonyMessage::RepairQuery { query, .. })) => {
            assert_eq!(query, RepairQuery::Record);
            envelope.recipient != 3
        }
        Ok(Message::Ceremony(CeremonyMessage::RepairAnswer { answer, .. })) => {
            assert_eq!(answer, RepairAnswer::Record);
            true
        }
        _ => true,
    });
    replace_disks(&mut simulation, &[0]);
    simulation.advance_time(Duration::from_secs(20));
    assert_eq!([1, 2, 3].map(|index| count_records(&simulation, index)), [2, 2, 0]);
    simulation.set_message_filter(|_| true);
    assert_ready_in_time(&mut simulation, &[0]);
}

#[test]
fn false_conflicts_of_a_dishonest_helper_prevent_no_repair() {
    for claimed_count in [1, 2, 7] {
        let mut simulation = start_sealed_chain(7);
        mark_dishonest(&mut simulation);
        let (receiver, roots) = (DISHONEST + 1, list_sharings(&simulation, DISHONEST));
        simulation
            .set_message_filter(|envelope| envelope.sender != DISHONEST || !is_repair_message(envelope));
        replace_disks(&mut simulation, &[receiver]);
        for step in 0..300 {
            for &root in &roots {
                let receivers = Vec::from_iter((0..claimed_count).map(|offset| (step / 20 + offset) % 7));
                send_dishonest_message(
                    &mut simulation,
                    receiver,
                    CeremonyMessage::RepairConflict { root, receivers },
                );
            }
            simulation.advance_time(Duration::from_millis(100));
        }
        assert_eq!(list_sharings(&simulation, receiver), roots, "claimed_count is {claimed_count}");
    }
}
