//! Forks and partial submissions that must neither halt the chain nor finalize an unvalidated block.

use std::time::Duration;

use pelagic_dishonest::Behavior;
use pelagic_protocol::{Block, Hash};
use pelagic_simulator::{LATENCY_LIMIT, Parameters, Placement, Plan, Simulation};

use crate::support::{create_block, create_idle_cluster, stop_chain_at, submit_to_all, wait_for_height};

#[test]
fn children_of_a_losing_block_do_not_keep_out_the_child_of_the_winner() {
    let mut simulation = create_idle_cluster();
    let [winner, loser] = [1, 2].map(|hash_byte| create_block(1, 1, hash_byte, Hash::ZERO));
    let orphans = (10..26).map(|hash_byte| create_block(2, 2, hash_byte, loser.block_hash));
    [winner, loser].into_iter().chain(orphans).for_each(|block| submit_to_all(&mut simulation, block));
    simulation.advance_time(Duration::from_secs(1));
    submit_to_all(&mut simulation, create_block(2, 3, 99, winner.block_hash));
    wait_for_height(&mut simulation, 2);
    assert_eq!(simulation.get_certified_hash(1), Some(winner.block_hash));
}

#[test]
fn block_is_final_only_once_a_quorum_of_chain_nodes_has_submitted_it() {
    let mut simulation = Simulation::new(Parameters { committee_size: 10, ..Parameters::new_fault_free(1) });
    stop_chain_at(&mut simulation, 1);
    let block = create_block(2, 100, 2, simulation.get_certified_hash(1).unwrap());
    (0..6).for_each(|index| _ = simulation.submit_block(index, block).unwrap());
    simulation.advance_time(Duration::from_secs(30));
    assert_eq!(simulation.get_certified_hash(2), None);
    simulation.submit_block(6, block).unwrap();
    assert!(simulation.run_until(LATENCY_LIMIT, |simulation| simulation.get_final_height() == Some(2)));
}

#[test]
fn backlog_in_which_every_round_forked_drains_faster_than_it_grows() {
    (0..10).for_each(assert_forked_backlog_drains);
}

/// Half of the validators first see, at every height, a losing block with three descendants. Members time out for both
/// siblings, so either may win at the last heights. The winning branch must become final up to its leaf.
fn assert_forked_backlog_drains(seed: u64) {
    let mut simulation = Simulation::new(Parameters {
        committee_size: 7,
        epoch_length: 1000,
        ..Parameters::new_fault_free(seed)
    });
    stop_chain_at(&mut simulation, 1);
    let create_child = |parent: &Block, tag: u8| {
        create_block(parent.height + 1, parent.round + 1, 8 * parent.height as u8 + tag, parent.block_hash)
    };
    let mut tip = Block {
        block_hash: simulation.get_certified_hash(1).unwrap(),
        ..create_block(1, 100, 0, Hash::ZERO)
    };
    let mut leaves = Vec::new();
    for _ in 0..20 {
        let mut blocks = vec![create_child(&tip, 1)];
        (2..5).for_each(|tag| blocks.push(create_child(blocks.last().unwrap(), tag)));
        leaves.extend(blocks.last());
        tip = create_child(&tip, 0);
        blocks.push(tip);
        for index in 0..7 {
            blocks.reverse();
            blocks.iter().for_each(|block| _ = simulation.submit_block(index, *block).unwrap());
        }
    }
    leaves.push(tip);
    leaves.retain(|leaf| leaf.height >= tip.height);
    let is_leaf_final = |simulation: &Simulation| {
        leaves.iter().any(|leaf| {
            simulation.get_final_height() == Some(leaf.height)
                && simulation.get_certified_hash(leaf.height) == Some(leaf.block_hash)
        })
    };
    assert!(simulation.run_until(Duration::from_secs(5), is_leaf_final), "seed {seed}");
}

#[test]
fn collector_and_proposer_that_equivocates_at_every_fork_costs_few_views() {
    for seed in 0..4 {
        let mut simulation = Simulation::new(Parameters {
            fork_probability: 1.0,
            max_backlog: 1,
            plan: Some(Plan::new(Placement::Collectors(1), Behavior::EquivocatingCollector, 1)),
            ..Parameters::new_fault_free(seed)
        });
        wait_for_height(&mut simulation, 10);
        assert!(simulation.get_counter("view_changes") < 200, "seed {seed}: {:?}", simulation.statistics);
    }
}
