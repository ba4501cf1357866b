//! The public order of a committee's members at a position.

use std::collections::BTreeMap;
use std::time::Duration;

use pelagic_crypto::random::RandomGenerator;

use crate::bytes::Hash;
use crate::height_limits::count_rounds;
use crate::identifiers::{Height, Position};
use crate::report::Step;

/// The least time between two heights with witnesses.
pub const WITNESS_INTERVAL: Duration = Duration::from_millis(250);

/// Returns the member indices in the order in which they rank for `position` (C1). No block affects it.
pub fn rank_members(committee_root: &Hash, position: Position, committee_size: u16) -> Vec<u16> {
    list_best_ranks(committee_root, position, committee_size, committee_size.into())
}

/// Returns the first `count` results of [`rank_members`], in a time that is independent of `committee_size`.
pub fn list_best_ranks(
    committee_root: &Hash,
    position: Position,
    committee_size: u16,
    count: usize,
) -> Vec<u16> {
    let seed = Hash::compute_tagged("PELAGIC-RANKING-V1", &(committee_root, position));
    // A Fisher-Yates shuffle that stores only the elements which it has moved.
    let (mut rng, mut moved) = (RandomGenerator::from_seed(seed.0), BTreeMap::new());
    let draw_member = |rank: u16| {
        let drawn = rank + (rng.generate_u64() % u64::from(committee_size - rank)) as u16;
        let displaced = moved.get(&rank).copied().unwrap_or(rank);
        moved.insert(drawn, displaced).unwrap_or(drawn)
    };
    (0..committee_size).take(count).map(draw_member).collect()
}

/// Returns the rank of the witness of `step`, to which members send even while its standing collectors work (C1). That of
/// the votes also samples participation. With a shorter `round_interval`, one height per [`WITNESS_INTERVAL`] has them.
pub fn find_witness_rank(position: Position, step: Step, round_interval: Duration) -> Option<usize> {
    let period = count_rounds(WITNESS_INTERVAL, round_interval);
    let is_skipped = matches!(position, Position::Height(height) if !height.0.is_multiple_of(period));
    (!is_skipped).then_some(step as usize)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn best_ranks_are_a_prefix_of_the_full_shuffle() {
        for (height, committee_size) in [(1, 4), (2, 7), (3, 400)] {
            let position = Position::Height(Height(height));
            let seed = Hash::compute_tagged("PELAGIC-RANKING-V1", &(Hash::ZERO, position));
            let members = (0..committee_size).collect();
            let expected = sample_items(&mut RandomGenerator::from_seed(seed.0), members, usize::MAX);
            assert_eq!(rank_members(&Hash::ZERO, position, committee_size), expected);
            assert_eq!(list_best_ranks(&Hash::ZERO, position, committee_size, 3), expected[..3]);
        }
    }
}
