//! Views that cannot reach a quorum while exactly `q` validators are running.

use std::time::Duration;

use pelagic_protocol::Block;
use pelagic_protocol::types::identifiers::{Height, InstanceId, View};
use pelagic_protocol::types::record::{InstanceRecord, Record, ViewProof};
use pelagic_protocol::types::statement::{Statement, Value};
use pelagic_simulator::{Parameters, Simulation};

use crate::support::{create_block, create_quorum, stop_chain_at, wait_until};

/// Less than any timeout of a view.
const LATENCY_LIMIT: Duration = Duration::from_millis(300);

/// Returns an idle cluster of 4, its 3 running validators, and two blocks at height 3.
fn create_exact_quorum() -> (Simulation, Vec<usize>, [Block; 2]) {
    let mut simulation = Simulation::new(Parameters::new_fault_free(1));
    stop_chain_at(&mut simulation, 2);
    let running = vec![0, 1, 2];
    simulation.crash_node(3);
    let parent_hash = simulation.get_certified_hash(2).unwrap();
    (simulation, running, [1, 2].map(|hash_byte| create_block(3, 100, hash_byte, parent_hash)))
}

fn assert_certified_without_view_timer(simulation: &mut Simulation) {
    let submitted_at = simulation.now;
    wait_until(simulation, |simulation| simulation.get_certified_hash(3).is_some());
    let latency = simulation.now - submitted_at;
    assert!(latency < LATENCY_LIMIT, "latency is {latency:?}");
}

#[test]
fn one_dissenting_vote_does_not_wait_for_the_view_timer() {
    for dissenter_rank in 0..3 {
        let (mut simulation, running, [majority, minority]) = create_exact_quorum();
        simulation.submit_block(running[dissenter_rank], minority).unwrap();
        running.iter().for_each(|index| _ = simulation.submit_block(*index, majority).unwrap());
        running.iter().for_each(|index| _ = simulation.submit_block(*index, minority).unwrap());
        assert_certified_without_view_timer(&mut simulation);
    }
}

/// The others have one candidate, so they sign their timeouts only after `vote_timeout` (V1).
#[test]
fn vote_for_a_block_that_never_spreads_costs_one_vote_timeout() {
    for minority_index in 0..2 {
        let (mut simulation, running, blocks) = create_exact_quorum();
        simulation.submit_block(running[0], blocks[minority_index]).unwrap();
        running
            .iter()
            .for_each(|index| _ = simulation.submit_block(*index, blocks[1 - minority_index]).unwrap());
        simulation.advance_time(simulation.parameters.config.vote_timeout);
        assert_certified_without_view_timer(&mut simulation);
    }
}

#[test]
fn one_restart_does_not_wait_for_the_view_timer() {
    for restarted_rank in 0..3 {
        let (mut simulation, running, [block, _]) = create_exact_quorum();
        simulation.crash_node(running[restarted_rank]);
        simulation.start_node(running[restarted_rank]);
        simulation.advance_time(Duration::from_secs(3));
        running.iter().for_each(|index| _ = simulation.submit_block(*index, block).unwrap());
        assert_certified_without_view_timer(&mut simulation);
    }
}

#[test]
fn fork_after_a_restart_of_the_committee_is_decided_in_view_one() {
    let (mut simulation, running, blocks) = create_exact_quorum();
    running.iter().for_each(|index| simulation.crash_node(*index));
    for (rank, &index) in running.iter().enumerate() {
        simulation.start_node(index);
        simulation.submit_block(index, blocks[rank % 2]).unwrap();
        simulation.submit_block(index, blocks[1 - rank % 2]).unwrap();
    }
    wait_until(&mut simulation, |simulation| simulation.nodes[running[0]].get_published_height() == Some(3));
    assert_eq!(simulation.nodes[running[0]].read_certificate(3).unwrap().body.view, 1);
}

/// Version 0.2 entered view 1 without a proof, and later views on timeouts without a value.
#[test]
fn fork_is_decided_after_an_upgrade_during_its_view_changes() {
    for views in [[0, 1, 1], [1, 1, 1], [1, 2, 3], [2, 2, 2], [0, 1, 30]] {
        let (mut simulation, running, blocks) = create_exact_quorum();
        let instance = InstanceId::Block { height: Height(3), parent: blocks[0].parent_hash };
        running.iter().for_each(|index| simulation.crash_node(*index));
        for (&index, view) in running.iter().zip(views.map(View)) {
            let timeout = (view > View(1)).then(|| Statement::LegacyTimeout { instance, view: view - 1 });
            let record = Record::Instance(Box::new(InstanceRecord {
                instance,
                view,
                vote: Some((view, Value::from_block(&blocks[index % 2]))),
                lock: None,
                highest_quorum: None,
                view_proof: timeout.map(|timeout| ViewProof::Quorum(create_quorum(&simulation, timeout))),
            }));
            simulation.append_journal_record(index, borsh::to_vec(&record).unwrap());
            simulation.start_node(index);
            blocks.into_iter().for_each(|block| _ = simulation.submit_block(index, block).unwrap());
        }
        wait_until(&mut simulation, |simulation| simulation.get_final_height() == Some(3));
    }
}

/// S14 forbids the votes of views 0 and 1 to a member whose journal of version 0.1 or 0.2 lacks a vote.
#[test]
fn height_with_unknown_votes_is_decided_in_view_two() {
    for views in [[0, 0, 0], [0, 1, 1], [1, 1, 1]] {
        let (mut simulation, running, [block, _]) = create_exact_quorum();
        let instance = InstanceId::Block { height: Height(3), parent: block.parent_hash };
        running.iter().for_each(|index| simulation.crash_node(*index));
        for (&index, view) in running.iter().zip(views) {
            let reservation = (view == 1).then_some(Record::LegacyReservation(instance));
            for record in reservation.into_iter().chain([Record::EarlyVote { instance, value: None }]) {
                simulation.append_journal_record(index, borsh::to_vec(&record).unwrap());
            }
            simulation.start_node(index);
            simulation.submit_block(index, block).unwrap();
        }
        wait_until(&mut simulation, |simulation| simulation.nodes[0].get_published_height() == Some(3));
        assert_eq!(simulation.nodes[0].read_certificate(3).unwrap().body.view, 2, "{views:?}");
    }
}
