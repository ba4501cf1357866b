//! The public order of a committee's members at a position.

use pelagic_crypto::random::RandomGenerator;

use crate::bytes::Hash;
use crate::identifiers::{Height, Position};

/// Returns the member indices in the order in which they rank for `position` (C1). No block affects it.
pub fn rank_members(committee_root: &Hash, position: Position, committee_size: u16) -> Vec<u16> {
    let seed = Hash::compute_tagged("PELAGIC-RANKING-V1", &(committee_root, position));
    sample_items(&mut RandomGenerator::from_seed(seed.0), (0..committee_size).collect(), usize::MAX)
}

/// Returns the member indices in the order in which they rank as collectors of `height`.
pub fn rank_collectors(committee_root: &Hash, height: u64, committee_size: u16) -> Vec<u16> {
    rank_members(committee_root, Position::Height(Height(height)), committee_size)
}

/// Returns up to `count` uniformly random elements of `items`, in random order.
pub fn sample_items<T>(rng: &mut RandomGenerator, mut items: Vec<T>, count: usize) -> Vec<T> {
    for index in 0..count.min(items.len()) {
        let offset = rng.generate_u64() % (items.len() - index) as u64;
        items.swap(index, index + offset as usize);
    }
    items.truncate(count);
    items
}
