//! Consecutive heights that all need a view change go through it together (P6).

use std::time::Duration;

use pelagic_protocol::{Block, Bytes};
use pelagic_simulator::overload::start_chain;
use pelagic_simulator::{LATENCY_LIMIT, Parameters, Simulation};

use crate::support::{create_block, submit_to_all, wait_for_height};

/// Returns nodes 0 to 2 of four with height 1 final, and the `block_count` next blocks.
fn start_exact_quorum(round_trip: Duration, block_count: u8) -> (Simulation, Vec<Block>) {
    let parameters =
        Parameters { max_backlog: 0, max_latency: round_trip, ..Parameters::new_with_hardware(0, 4) };
    let mut simulation = start_chain(parameters);
    simulation.crash_node(3);
    let mut blocks = (1..=block_count + 1)
        .map(|height| create_block(height.into(), height.into(), height, Bytes([height - 1; 32])));
    submit_to_all(&mut simulation, blocks.next().unwrap());
    wait_for_height(&mut simulation, 1);
    simulation.advance_time(Duration::from_secs(1));
    (simulation, blocks.collect())
}

#[track_caller]
fn assert_timely_finality(simulation: &mut Simulation, blocks: &[Block]) {
    let (started_at, last_block) = (simulation.now, blocks.last().unwrap());
    wait_for_height(simulation, last_block.height);
    let latency = simulation.now - started_at;
    println!("{} blocks are final after {latency:?}", blocks.len());
    assert!(latency <= LATENCY_LIMIT);
    assert_eq!(simulation.get_certified_hash(last_block.height), Some(last_block.block_hash));
}

/// The second correction finds the views of an incumbent instead of optimistic ones.
fn assert_timely_corrections(round_trip: Duration) {
    let (mut simulation, blocks) = start_exact_quorum(round_trip, 32);
    for blocks in blocks.chunks(16) {
        for block in blocks {
            for (index, offset) in [(0, 0), (1, 0), (2, 1000)] {
                simulation.submit_block(index, Block { round: block.round + offset, ..*block }).unwrap();
            }
        }
        simulation.advance_time(Duration::from_secs(8));
        blocks.iter().for_each(|block| _ = simulation.submit_block(2, *block).unwrap());
        assert_timely_finality(&mut simulation, blocks);
    }
}

#[test]
fn corrected_blocks_change_their_views_together() {
    assert_timely_corrections(Duration::from_millis(20));
}

/// Expected to fail: S14 forces view 2, from which S4 signs one height per round trip.
#[test]
#[should_panic(expected = "latency <= LATENCY_LIMIT")]
fn corrected_blocks_are_timely_between_regions() {
    assert_timely_corrections(Duration::from_millis(220));
}

#[test]
fn burst_with_a_sibling_at_each_height_is_timely() {
    let (mut simulation, blocks) = start_exact_quorum(Duration::from_millis(220), 32);
    for (index, block) in blocks.iter().enumerate() {
        let sibling = create_block(block.height, block.round + 1, 100 + index as u8, block.parent_hash);
        simulation.submit_block(index % 3, sibling).unwrap();
        submit_to_all(&mut simulation, *block);
    }
    assert_timely_finality(&mut simulation, &blocks);
}
