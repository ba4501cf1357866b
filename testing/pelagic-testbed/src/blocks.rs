//! The blocks of a scenario.

use pelagic_devnet::chain::{Block, derive_block};

use crate::schedule::{Schedule, derive_seed};

/// Returns the block of `height` on `parent_hash` that the part `side` of the committee sees first.
/// The sides differ only at a fork.
pub fn derive_scheduled_block(
    seed: u64,
    schedule: &Schedule,
    height: u64,
    parent_hash: [u8; 32],
    side: u32,
) -> Option<Block> {
    let slot = schedule.get_slot(height)?;
    let branch = if slot.forks { side } else { 0 };
    Some(derive_block(&derive_seed(seed, "chain", &[]), height, slot.round, parent_hash, branch))
}
