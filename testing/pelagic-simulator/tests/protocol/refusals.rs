//! Invalid blocks and rosters are refused with their cause, and certification continues.

use std::sync::Arc;
use std::time::Duration;

use pelagic_crypto::random::RandomGenerator;
use pelagic_membership::AdmissionError;
use pelagic_protocol::{Block, BlockError, Bytes, Committee, Hash, IdentityKeys, IdentityScope, RosterError};
use pelagic_simulator::Simulation;

use crate::support::{
    HANDOFF_HEIGHT, create_block, create_idle_cluster, stop_chain_at, submit_to_all, wait_for_height,
    wait_until,
};

/// Returns the first `retained_count` genesis members, followed by `new_count` new ones.
fn create_roster(simulation: &Simulation, retained_count: usize, new_count: usize) -> Arc<Committee> {
    let mut rng = RandomGenerator::from_seed([9; 32]);
    let new_members = (0..new_count).map(|_| {
        IdentityKeys::generate(&mut rng).sign_identity(
            "joiner.invalid:1".into(),
            IdentityScope::Chain(simulation.genesis.hash),
            None,
            1,
        )
    });
    let retained = simulation.genesis.committee.get_members()[..retained_count].iter().cloned();
    Arc::new(Committee::new(retained.chain(new_members).collect()).unwrap())
}

#[test]
fn refuses_invalid_blocks() {
    let mut simulation = create_idle_cluster();
    let first = create_block(1, 5, 1, Hash::ZERO);
    let mut submit_block = |block| simulation.submit_block(0, block).map(drop);
    assert_eq!(submit_block(first), Ok(()));
    assert_eq!(submit_block(first), Ok(()));
    for (block, expected) in [
        (create_block(0, 1, 2, Hash::ZERO), BlockError::BelowFirstHeight { height: 0, first_height: 1 }),
        (
            create_block(2, 5, 2, first.block_hash),
            BlockError::RoundNotIncreasing { round: 5, parent_round: 5 },
        ),
    ] {
        assert_eq!(submit_block(block), Err(expected));
    }
    for hash_byte in 1..=16 {
        assert_eq!(submit_block(create_block(3, 7, hash_byte, Hash::ZERO)), Ok(()));
    }
    let expected = BlockError::TooManyCandidates { height: 3, limit: 16 };
    assert_eq!(submit_block(create_block(3, 7, 17, Hash::ZERO)), Err(expected));

    let mut results = (100..5000).map(|height| submit_block(create_block(height, height, 1, Bytes([2; 32]))));
    assert_eq!(results.find(Result::is_err), Some(Err(BlockError::BacklogFull { limit: 4096 })));
    let second = create_block(2, 6, 2, first.block_hash);
    for (index, block) in (0..4).flat_map(|index| [(index, first), (index, second)]) {
        simulation.submit_block(index, block).unwrap();
    }
    wait_for_height(&mut simulation, 2);
    assert_eq!(simulation.get_certified_hash(2), Some(second.block_hash));
}

/// With round 1,003 final at height 1, submits `create_mistakes` of each of the next five blocks to `f + 1`
/// validators, and expects the correct blocks to become final afterwards.
fn correct_mistakes(create_mistakes: fn(Block) -> Vec<Block>) {
    let mut simulation = create_idle_cluster();
    let create_correct =
        |height: u8| create_block(height.into(), 1002 + u64::from(height), height, Bytes([height - 1; 32]));
    submit_to_all(&mut simulation, create_correct(1));
    wait_until(&mut simulation, |simulation| {
        simulation.nodes.iter().all(|node| node.get_published_height() == Some(1))
    });
    for index in 0..2 {
        for block in (2..=6).map(create_correct).flat_map(create_mistakes) {
            let _ = simulation.submit_block(index, block);
        }
    }
    simulation.advance_time(Duration::from_secs(2));
    simulation.crash_node(0);
    simulation.start_node(0);
    // The crash may drop the unsynced height 1. Until it is back, a full height 2 gets a retryable refusal.
    wait_until(&mut simulation, |simulation| {
        simulation.nodes[0].get_status().unwrap().final_height == Some(1)
    });
    for height in 2..=6 {
        submit_to_all(&mut simulation, create_correct(height));
        wait_until(&mut simulation, |simulation| {
            simulation.nodes.iter().all(|node| node.get_published_height() == Some(height.into()))
        });
        let body = simulation.nodes[0].read_certificate(height.into()).unwrap().body;
        assert_eq!((body.round, body.block_hash), (create_correct(height).round, [height; 32]));
    }
}

#[test]
fn finalizes_blocks_that_were_first_submitted_with_low_rounds() {
    correct_mistakes(|block| vec![Block { round: block.round - 1000, ..block }]);
}

#[test]
fn finalizes_blocks_that_were_first_submitted_with_high_rounds() {
    correct_mistakes(|block| vec![Block { round: block.round * 1000, ..block }]);
}

#[test]
fn finalizes_blocks_whose_heights_were_filled_with_lower_ones() {
    correct_mistakes(|block| {
        let create_hash =
            |last_byte| Bytes(std::array::from_fn(|index| if index == 31 { last_byte } else { 0 }));
        (1..=16).map(|last_byte| Block { block_hash: create_hash(last_byte), ..block }).collect()
    });
}

#[test]
fn refuses_invalid_rosters() {
    let mut simulation = create_idle_cluster();
    for (epoch, retained_count, new_count, expected) in [
        (0, 3, 1, RosterError::AlreadyFixed { epoch: 0 }),
        (2, 3, 1, RosterError::PredecessorUnknown { epoch: 2 }),
        (
            1,
            4,
            1,
            AdmissionError::UnapprovedSize { member_count: 5, sealed_size: 4, min_size: 4, max_size: 4 }
                .into(),
        ),
        (1, 2, 2, AdmissionError::ExcessiveJoiners { joiner_count: 2, limit: 1 }.into()),
    ] {
        let roster = create_roster(&simulation, retained_count, new_count);
        assert_eq!(simulation.submit_roster(0, epoch, roster), Err(expected));
    }
    stop_chain_at(&mut simulation, HANDOFF_HEIGHT + 1);
    let (unchanged, late) = (create_roster(&simulation, 4, 0), create_roster(&simulation, 3, 1));
    assert_eq!(simulation.get_committee(1).unwrap().get_root(), unchanged.get_root());
    assert_eq!(simulation.submit_roster(0, 1, unchanged), Ok(()));
    assert_eq!(simulation.submit_roster(0, 1, late), Err(RosterError::AlreadyFixed { epoch: 1 }));
}

#[test]
fn roster_of_one_chain_node_is_not_adopted() {
    for index in 0..4 {
        let mut simulation = create_idle_cluster();
        let roster = create_roster(&simulation, 3, 1);
        simulation.submit_roster(index, 1, roster).unwrap();
        stop_chain_at(&mut simulation, HANDOFF_HEIGHT + 1);
        assert_eq!(simulation.get_committee(1).unwrap().get_root(), simulation.genesis.committee.get_root());
    }
}
