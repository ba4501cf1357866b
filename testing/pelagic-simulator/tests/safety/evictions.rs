//! Member 0 is down, and a block producer sends each other member 40 blocks of its own before a common one.

use std::time::Duration;

use pelagic_protocol::{Block, Bytes};

use crate::support::{TIMEOUT, create_simulation};

/// Keeps the members' retries apart, so that a collector needs the signatures that it has buffered.
const STAGGER: Duration = Duration::from_millis(2700);

fn submit_common_block_after_evictions(restarts_members: bool) {
    let mut simulation = create_simulation(400);
    simulation.crash_node(0);
    let parent = simulation.nodes[1].read_certificate(2).unwrap().body;
    let create_block = |hash_byte: usize| Block {
        height: 3,
        round: parent.round + 1,
        block_hash: Bytes([hash_byte as u8; 32]),
        parent_hash: Bytes(parent.block_hash),
    };
    for index in 1..4 {
        (0..40).for_each(|offset| {
            _ = simulation.submit_block(index, create_block(index * 50 + offset)).unwrap()
        });
    }
    simulation.advance_time(Duration::from_secs(1));
    for index in (1..4).filter(|_| restarts_members) {
        simulation.crash_node_with_loss(index, &[]);
        simulation.start_node(index);
        simulation.advance_time(STAGGER);
    }
    for index in 1..4 {
        simulation.submit_block(index, create_block(1)).unwrap();
        simulation.advance_time(STAGGER);
    }
    let is_final = simulation.run_until(TIMEOUT, |simulation| simulation.get_final_height() == Some(3));
    assert!(is_final, "liveness: q correct members hold a common block, and do not finalize it");
}

#[test]
fn restart_restores_no_evicted_block() {
    submit_common_block_after_evictions(true);
}

#[test]
fn control_common_block_becomes_final_without_a_restart() {
    submit_common_block_after_evictions(false);
}
