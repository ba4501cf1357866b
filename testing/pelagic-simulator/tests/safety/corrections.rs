//! Chain nodes correct blocks for which their validators have voted.

use std::time::Duration;

use pelagic_protocol::types::message::Outcome;
use pelagic_protocol::types::statement::Value;
use pelagic_protocol::{Block, Bytes};
use pelagic_simulator::Simulation;

use crate::partition::{announce_vote_lease, build_hidden_quorum};
use crate::support::{
    DISHONEST, Inbox, TIMEOUT, create_simulation, filter_messages, mark_dishonest, send_dishonest_message,
};

/// The height, the round above that of height 2, and a byte of the hash and of the parent's hash.
type BlockFields = (u64, u64, u8, u8);

const LOW_ROUNDS: [BlockFields; 2] = [(3, 3, 3, 2), (4, 4, 4, 3)];
const LOST_PARENT: [BlockFields; 2] = [(3, 13, 9, 2), (4, 14, 4, 9)];
const CORRECT: [BlockFields; 3] = [(3, 13, 3, 2), (4, 14, 4, 3), (5, 15, 5, 4)];

fn isolate_node(simulation: &mut Simulation, index: usize) -> Inbox {
    filter_messages(simulation, move |envelope| ![envelope.sender, envelope.recipient].contains(&index))
}

/// Members 2 and 3 vote for the `mistaken` blocks. The dishonest member completes vote quorums, sends those of `reveals`,
/// each an index in `mistaken` with a recipient, and is then silent. The correct blocks must become final.
fn correct_blocks(mistaken: [BlockFields; 2], reveals: &[(usize, usize)]) {
    let mut simulation = create_simulation(400);
    mark_dishonest(&mut simulation);
    let inbox = isolate_node(&mut simulation, DISHONEST);
    announce_vote_lease(&mut simulation);
    let base = simulation.nodes[DISHONEST].read_certificate(2).unwrap().body;
    let create_block = |(height, round, hash, parent): BlockFields| Block {
        height,
        round: base.round + round,
        block_hash: Bytes([hash; 32]),
        parent_hash: Bytes(if height == 3 { base.block_hash } else { [parent; 32] }),
    };
    let (mistaken, correct) = (mistaken.map(create_block), CORRECT.map(create_block));
    for index in 2..4 {
        mistaken.into_iter().for_each(|block| _ = simulation.submit_block(index, block).unwrap());
    }
    simulation.advance_time(Duration::from_secs(1));
    let hides_parent_quorum = reveals.contains(&(0, 2));
    if hides_parent_quorum {
        isolate_node(&mut simulation, 2);
    }
    for &(index, recipient) in reveals {
        let quorum = build_hidden_quorum(&simulation, &inbox, &mistaken[index]);
        send_dishonest_message(&mut simulation, recipient, Outcome::from(&quorum));
    }
    simulation.advance_time(Duration::from_secs(1));
    if hides_parent_quorum {
        [DISHONEST, 1, 3]
            .into_iter()
            .for_each(|index| _ = simulation.submit_block(index, correct[0]).unwrap());
        assert!(
            simulation.run_until(TIMEOUT, |simulation| simulation.nodes[3].get_published_height() == Some(3))
        );
        isolate_node(&mut simulation, DISHONEST);
    }
    for index in 1..4 {
        correct.into_iter().for_each(|block| _ = simulation.submit_block(index, block).unwrap());
    }
    let is_final =
        simulation.run_until(TIMEOUT, |simulation| simulation.nodes[3].get_published_height() == Some(5));
    assert!(is_final, "liveness: a corrected block never became final");
    for block in correct {
        let body = simulation.nodes[3].read_certificate(block.height).unwrap().body;
        assert_eq!(Value::from_body(&body), Value::from_block(&block));
    }
}

#[test]
fn corrected_rounds_become_final_after_votes() {
    correct_blocks(LOW_ROUNDS, &[]);
}

#[test]
fn corrected_rounds_become_final_after_a_vote_quorum() {
    correct_blocks(LOW_ROUNDS, &[(1, 1), (1, 2), (1, 3)]);
}

#[test]
fn corrected_rounds_become_final_after_a_lock() {
    correct_blocks(LOW_ROUNDS, &[(0, 2), (1, 2)]);
}

#[test]
fn corrected_parent_becomes_final_after_votes() {
    correct_blocks(LOST_PARENT, &[]);
}

#[test]
fn corrected_parent_becomes_final_after_a_lock() {
    correct_blocks(LOST_PARENT, &[(0, 2), (1, 2)]);
}
