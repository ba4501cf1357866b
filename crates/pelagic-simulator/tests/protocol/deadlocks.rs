//! Views that cannot reach a quorum while exactly `q` validators are running.

use std::time::Duration;

use pelagic_protocol::Block;
use pelagic_simulator::{Parameters, Simulation};

use crate::support::{
    create_block, list_collectors, stop_chain_at, submit_fork, wait_for_height, wait_until,
};

/// Half of the shortest duration of view 0.
const LATENCY_LIMIT: Duration = Duration::from_millis(300);

/// Returns an idle cluster of 4, its 3 running validators from the primary on, and two blocks at height 3.
fn create_exact_quorum() -> (Simulation, Vec<usize>, [Block; 2]) {
    let mut simulation = Simulation::new(Parameters::new_fault_free(1));
    stop_chain_at(&mut simulation, 2);
    // A report that overtakes its view proof, which TCP rules out, would cost a step timeout.
    simulation.parameters.max_latency = Duration::ZERO;
    let mut running = list_collectors(&simulation).to_vec();
    simulation.crash_node(running.pop().unwrap());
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
        assert_certified_without_view_timer(&mut simulation);
    }
}

#[test]
fn one_abstention_does_not_wait_for_the_view_timer() {
    for abstainer_rank in 0..3 {
        let (mut simulation, running, [block, _]) = create_exact_quorum();
        simulation.crash_node(running[abstainer_rank]);
        simulation.start_node(running[abstainer_rank]);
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

#[test]
fn forks_do_not_count_against_the_primary() {
    let (mut simulation, running, _) = create_exact_quorum();
    // With these commits, a height that needs a view change exceeds the budget of three steps.
    simulation.parameters.max_disk_latency = Duration::from_millis(25);
    for height in 3..=8 {
        submit_fork(&mut simulation, height, &running);
        wait_for_height(&mut simulation, height);
    }
    assert_eq!(simulation.nodes[running[0]].get_status().unwrap().term, 0);
}
