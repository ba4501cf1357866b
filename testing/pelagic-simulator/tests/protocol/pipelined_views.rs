//! Consecutive heights that all need a view change go through it together (P6).

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use pelagic_protocol::types::identifiers::InstanceId;
use pelagic_protocol::types::message::{AgreementMessage, Message, Subject};
use pelagic_protocol::types::statement::Statement;
use pelagic_protocol::{Block, Bytes};
use pelagic_simulator::overload::start_chain;
use pelagic_simulator::{LATENCY_LIMIT, Parameters, Simulation};

use crate::support::{create_block, submit_to_all, wait_for_height};

/// Returns nodes 0 to 2 of four with height 1 final, and the `block_count` next blocks.
fn start_exact_quorum(round_trip: Duration, block_count: u8) -> (Simulation, Vec<Block>) {
    start_with_seed(0, round_trip, block_count)
}

fn start_with_seed(seed: u64, round_trip: Duration, block_count: u8) -> (Simulation, Vec<Block>) {
    let parameters =
        Parameters { max_backlog: 0, max_latency: round_trip, ..Parameters::new_with_hardware(seed, 4) };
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
fn assert_timely_corrections(seed: u64, round_trip: Duration) {
    let (mut simulation, blocks) = start_with_seed(seed, round_trip, 32);
    for blocks in blocks.chunks(16) {
        submit_corrections(&mut simulation, blocks);
        assert_timely_finality(&mut simulation, blocks);
    }
}

/// Node 2 gets `blocks` with mistaken rounds, and their corrections 8 s later.
fn submit_corrections(simulation: &mut Simulation, blocks: &[Block]) {
    for block in blocks {
        for (index, offset) in [(0, 0), (1, 0), (2, 1000)] {
            simulation.submit_block(index, Block { round: block.round + offset, ..*block }).unwrap();
        }
    }
    simulation.advance_time(Duration::from_secs(8));
    blocks.iter().for_each(|block| _ = simulation.submit_block(2, *block).unwrap());
}

/// Without commits, each height that needs view 2 awaits its parent's certificate (S4).
#[test]
fn heights_that_need_view_2_are_signed_together() {
    let round_trip = Duration::from_millis(220);
    let (mut simulation, blocks) = start_exact_quorum(round_trip, 32);
    for blocks in blocks.chunks(16) {
        submit_corrections(&mut simulation, blocks);
        let started_at = simulation.now;
        wait_for_height(&mut simulation, blocks[0].height);
        let first_final_at = simulation.now;
        wait_for_height(&mut simulation, blocks[15].height);
        println!("final after {:?} and {:?}", first_final_at - started_at, simulation.now - started_at);
        assert!(simulation.now - first_final_at < 4 * round_trip);
    }
}

/// In about one seed of ten, a member's window of votes admits the ninth height only after the correction.
#[test]
fn corrected_blocks_change_their_views_together() {
    (0..24).for_each(|seed| assert_timely_corrections(seed, Duration::from_millis(20)));
}

/// Expected to fail: S14 forces view 2, so view 1 must expire first, and an election follows.
#[test]
#[should_panic(expected = "latency <= LATENCY_LIMIT")]
fn corrected_blocks_are_timely_between_regions() {
    assert_timely_corrections(0, Duration::from_millis(220));
}

#[test]
fn burst_with_a_sibling_at_each_height_is_timely() {
    assert_timely_burst(1);
}

#[test]
fn burst_with_a_losing_branch_at_each_height_is_timely() {
    [2, 3, 16].into_iter().for_each(assert_timely_burst);
}

/// Each member follows a losing branch of its own.
#[test]
fn burst_with_losing_branches_that_are_longer_than_the_chain_is_timely() {
    assert_timely_burst(33);
}

/// A member that lost its journal relies on this bound, and so do the answers to a poll.
#[test]
fn burst_of_forks_causes_no_vote_beyond_the_pipeline() {
    let (mut simulation, blocks) = start_exact_quorum(Duration::from_millis(220), 32);
    let voted_height = Rc::new(Cell::new(0));
    let highest = voted_height.clone();
    simulation.set_message_filter(move |envelope| {
        if let Ok(Message::Agreement(message)) = Message::decode(&envelope.payload)
            && let AgreementMessage::Signature { subject: Subject::Statement(Statement::Vote(vote)), .. } =
                *message
            && let InstanceId::Block { height, .. } = vote.instance
        {
            highest.set(highest.get().max(height.0));
        }
        true
    });
    submit_forks(&mut simulation, &blocks, 1);
    while simulation.get_final_height() == Some(1) {
        assert!(voted_height.get() <= 1 + simulation.parameters.derive_height_limits().pipeline_depth);
        simulation.advance_time(Duration::from_millis(1));
    }
    assert!(voted_height.get() > simulation.parameters.derive_height_limits().pipeline_depth);
}

fn assert_timely_burst(branch_length: u8) {
    let (mut simulation, blocks) = start_exact_quorum(Duration::from_millis(220), 32);
    submit_forks(&mut simulation, &blocks, branch_length);
    assert_timely_finality(&mut simulation, &blocks);
}

/// Before each of `blocks`, one member gets a losing branch of `branch_length` blocks.
fn submit_forks(simulation: &mut Simulation, blocks: &[Block], branch_length: u8) {
    for (index, block) in blocks.iter().enumerate() {
        let mut parent_hash = block.parent_hash;
        for depth in 0..branch_length {
            let (height, round) = (block.height + u64::from(depth), block.round + 1 + u64::from(depth));
            let mut loser = create_block(height, round, 100 + index as u8, parent_hash);
            loser.block_hash.0[0] += depth;
            simulation.submit_block(index % 3, loser).unwrap();
            parent_hash = loser.block_hash;
        }
        submit_to_all(simulation, *block);
    }
}
