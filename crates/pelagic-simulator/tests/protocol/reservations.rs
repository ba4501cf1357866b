//! Votes that leave before their record is durable.

use std::collections::BTreeSet;
use std::time::Duration;

use pelagic_protocol::Block;
use pelagic_protocol::message::Message;
use pelagic_protocol::record::Record;
use pelagic_protocol::statement::Statement;
use pelagic_simulator::{Parameters, Simulation};

use crate::support::{Traffic, create_block, record_traffic, stop_chain_at, wait_for_height, wait_until};

/// Returns an idle cluster whose final height is 2, and two competing blocks at height 3.
fn create_reserved_cluster() -> (Simulation, [Block; 2]) {
    let mut simulation = Simulation::new(Parameters::new_fault_free(1));
    stop_chain_at(&mut simulation, 2);
    let parent_hash = simulation.get_certified_hash(2).unwrap();
    (simulation, [1, 2].map(|hash_byte| create_block(3, 100, hash_byte, parent_hash)))
}

fn count_durable_copies(simulation: &Simulation, block: Block) -> usize {
    let record = borsh::to_vec(&Record::Block(block)).unwrap();
    simulation.nodes.iter().filter(|node| node.read_journal().contains(&record)).count()
}

fn collect_vote_views(traffic: &Traffic, block: Block) -> BTreeSet<u32> {
    let traffic = traffic.borrow();
    let views = traffic.iter().filter_map(|(_, message)| match message {
        Message::Signed { statement: Statement::Vote { view, value, .. }, .. } => {
            (value.hash == block.block_hash).then_some(*view)
        }
        _ => None,
    });
    views.collect()
}

#[test]
fn vote_lost_in_power_loss_is_not_cast_again_for_another_block() {
    for restart_count in [1, 2] {
        let (mut simulation, [lost, other]) = create_reserved_cluster();
        let traffic = record_traffic(&mut simulation, |_| true);
        (0..4).for_each(|index| _ = simulation.submit_block(index, lost).unwrap());
        wait_until(&mut simulation, |_| !collect_vote_views(&traffic, lost).is_empty());
        for _ in 0..restart_count {
            (0..4).for_each(|index| simulation.crash_node(index));
            assert_eq!(count_durable_copies(&simulation, lost), 0);
            (0..4).for_each(|index| simulation.start_node(index));
            simulation.advance_time(Duration::from_secs(3));
        }
        (0..4).for_each(|index| _ = simulation.submit_block(index, other).unwrap());
        let submitted_at = simulation.now;
        wait_for_height(&mut simulation, 3);
        assert_eq!(collect_vote_views(&traffic, other), [1].into());
        assert!(simulation.now - submitted_at < Duration::from_millis(50), "height 3 waited for a timer");
    }
}

#[test]
fn block_becomes_durable_without_a_vote_quorum() {
    let (mut simulation, [block, _]) = create_reserved_cluster();
    assert_ne!(simulation.submit_block(0, block), Ok(0));
    simulation.advance_time(Duration::from_millis(110));
    assert_eq!(count_durable_copies(&simulation, block), 1);
}
