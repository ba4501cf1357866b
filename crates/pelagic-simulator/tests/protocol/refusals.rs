//! Invalid blocks and rosters are refused with their cause, and certification continues.

use std::sync::Arc;

use pelagic_crypto::random::RandomGenerator;
use pelagic_protocol::{BlockError, Bytes, Committee, CommitteeError, Hash, IdentityKeys, RosterError};
use pelagic_simulator::Simulation;

use crate::support::{HANDOFF_HEIGHT, create_block, create_idle_cluster, stop_chain_at, wait_for_height};

/// Returns the first `retained_count` genesis members, followed by `new_count` new ones.
fn create_roster(simulation: &Simulation, retained_count: usize, new_count: usize) -> Arc<Committee> {
    let mut rng = RandomGenerator::from_seed([9; 32]);
    let new_members = (0..new_count)
        .map(|_| IdentityKeys::generate(&mut rng).derive_public_identity("joiner.invalid:1".into()));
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
        (create_block(1, 6, 1, Hash::ZERO), BlockError::Conflict { height: 1, block_hash: first.block_hash }),
        (
            create_block(2, 5, 2, first.block_hash),
            BlockError::RoundNotIncreasing { round: 5, parent_round: 5 },
        ),
    ] {
        assert_eq!(submit_block(block), Err(expected));
    }
    for hash_byte in 2..=16 {
        assert_eq!(submit_block(create_block(1, 5, hash_byte, Hash::ZERO)), Ok(()));
    }
    let expected = BlockError::TooManyCandidates { height: 1, limit: 16 };
    assert_eq!(submit_block(create_block(1, 5, 17, Hash::ZERO)), Err(expected));

    let mut results = (100..5000).map(|height| submit_block(create_block(height, height, 1, Bytes([2; 32]))));
    assert_eq!(results.find(Result::is_err), Some(Err(BlockError::BacklogFull { limit: 4096 })));
    let second = create_block(2, 6, 2, first.block_hash);
    for (index, block) in (0..4).flat_map(|index| [(index, first), (index, second)]) {
        simulation.submit_block(index, block).unwrap();
    }
    wait_for_height(&mut simulation, 2);
    assert_eq!(simulation.get_certified_hash(2), Some(second.block_hash));
}

#[test]
fn refuses_invalid_rosters() {
    let mut simulation = create_idle_cluster();
    for (epoch, retained_count, new_count, expected) in [
        (0, 3, 1, RosterError::AlreadyFixed { epoch: 0 }),
        (2, 3, 1, RosterError::PredecessorUnknown { epoch: 2 }),
        (1, 4, 1, CommitteeError::WrongSize { member_count: 5, expected: 4 }.into()),
        (1, 2, 2, CommitteeError::ExcessiveChurn { replaced_count: 2, limit: 1 }.into()),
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
