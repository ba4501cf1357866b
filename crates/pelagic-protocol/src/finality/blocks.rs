//! The blocks that the chain node has submitted and that can still become final.
//!
//! No earlier submission keeps a valid block out for good:
//! - A finalization removes the branches and the rounds that it has ruled out.
//! - A submission replaces the block with the same height and hash.
//! - At the lowest height, a new block evicts the highest `(round, hash)`. The lowest stays, so all members converge.

use std::collections::{BTreeMap, VecDeque};

use super::ledger::Ledger;
use crate::config::{Config, Limits};
use crate::types::block::{Block, BlockError, Submission};
use crate::types::bytes::{Bytes, Hash};
use crate::types::identifiers::{Height, InstanceId};
use crate::types::statement::Value;

pub(crate) struct Blocks {
    first_height: Height,
    limits: Limits,
    /// In order of submission.
    by_height: BTreeMap<Height, Vec<Block>>,
    /// Blocks that cannot become final, newest first, each with its [`Submission::Orphaned`].
    orphans: VecDeque<(Hash, Submission)>,
}

impl Blocks {
    pub fn new(first_height: Height, config: &Config) -> Self {
        Self { first_height, limits: config.limits, by_height: BTreeMap::new(), orphans: VecDeque::new() }
    }

    /// Adds `block`, and returns `None` if it is new. `locks` are this validator's at that height.
    pub fn submit_block(
        &mut self,
        ledger: &Ledger,
        block: Block,
        locks: &[Value],
    ) -> Result<Option<Submission>, BlockError> {
        let height = Height(block.height);
        if height < self.first_height {
            return Err(BlockError::BelowFirstHeight { height: height.0, first_height: self.first_height.0 });
        }
        if let Some(orphaned) = self.detect_orphan(ledger, &block) {
            return Ok(Some(orphaned));
        }
        let siblings = self.get_blocks(height);
        if siblings.contains(&block) || ledger.find_final(height).is_some() {
            return Ok(Some(Submission::Accepted { sequence: 0 }));
        }
        if height <= ledger.get_final_height() {
            return Ok(Some(Submission::Historical));
        }
        self.check_round(ledger, &block)?;
        if let Some(orphaned) = detect_low_round(ledger, &block) {
            return Ok(Some(orphaned));
        }
        if siblings.iter().all(|sibling| sibling.block_hash != block.block_hash) {
            self.reserve_capacity(ledger, &block, locks)?;
        }
        self.insert_block(block);
        Ok(None)
    }

    /// Adds `block` without any check, as when it was accepted before a restart. It replaces a block with its hash.
    pub fn insert_block(&mut self, block: Block) {
        let siblings = self.by_height.entry(Height(block.height)).or_insert_with(|| Vec::with_capacity(1));
        match siblings.iter_mut().find(|sibling| sibling.block_hash == block.block_hash) {
            Some(sibling) => *sibling = block,
            None => siblings.push(block),
        }
    }

    /// Repeats the eviction of `block` after a restart.
    pub fn remove_block(&mut self, block: &Block) {
        self.by_height
            .entry(Height(block.height))
            .and_modify(|siblings| siblings.retain(|sibling| sibling != block));
    }

    /// Removes the blocks at final heights, and the branches and rounds that those have ruled out.
    pub fn prune_blocks(&mut self, ledger: &Ledger) {
        let (next_height, mut height) = (ledger.get_final_height() + 1, Height(0));
        while let Some(found_height) = self.by_height.range(height..).next().map(|(height, _)| *height) {
            let mut blocks = self.by_height.remove(&found_height).unwrap_or_default();
            let previous_count = blocks.len();
            blocks.retain(|block| self.detect_orphan(ledger, block).is_none() && found_height >= next_height);
            let is_unchanged = blocks.len() == previous_count;
            self.by_height.extend((!blocks.is_empty()).then_some((found_height, blocks)));
            if is_unchanged {
                break;
            }
            height = found_height + 1;
        }
        self.by_height.retain(|_, blocks| {
            blocks.retain(|block| detect_low_round(ledger, block).is_none());
            !blocks.is_empty()
        });
    }

    /// Returns the blocks of `instance` whose round exceeds `parent_round`, in order of submission.
    pub fn list_candidates(&self, instance: InstanceId, parent_round: Option<u64>) -> Vec<Value> {
        let InstanceId::Block { height, parent } = instance else { return Vec::new() };
        let values = self.get_blocks(height).iter().map(Value::from_block);
        let children = values.filter(|value| height == self.first_height || value.parent == parent);
        children.filter(|value| Some(value.round) > parent_round).collect()
    }

    /// Returns whether a branch of at least `length` blocks starts at `first_height`.
    pub fn has_branch(&self, first_height: Height, length: u64) -> bool {
        let mut tips: Vec<Hash> =
            self.get_blocks(first_height).iter().map(|block| block.block_hash).collect();
        for offset in 1..length {
            let children = self
                .get_blocks(first_height + offset)
                .iter()
                .filter(|block| tips.contains(&block.parent_hash));
            tips = children.map(|block| block.block_hash).collect();
        }
        !tips.is_empty()
    }

    pub fn iterate_blocks(&self) -> impl Iterator<Item = &Block> {
        self.by_height.values().flatten()
    }

    pub fn get_blocks(&self, height: Height) -> &[Block] {
        self.by_height.get(&height).map_or(&[], Vec::as_slice)
    }

    fn check_round(&self, ledger: &Ledger, block: &Block) -> Result<(), BlockError> {
        let (height, round) = (Height(block.height), block.round);
        let submitted_parents = self.get_blocks(height - 1).iter().map(Value::from_block);
        let mut parents = ledger.find_certified_value(height - 1).into_iter().chain(submitted_parents);
        if let Some(parent) = parents.find(|parent| parent.hash == block.parent_hash)
            && parent.round >= round
        {
            return Err(BlockError::RoundNotIncreasing { round, parent_round: parent.round });
        }
        Ok(())
    }

    /// Applies the limits to the new `block`, for which it may evict one that is not locked.
    fn reserve_capacity(
        &mut self,
        ledger: &Ledger,
        block: &Block,
        locks: &[Value],
    ) -> Result<(), BlockError> {
        let height = Height(block.height);
        if self.by_height.len() >= self.limits.max_pending_heights && !ledger.is_in_window(height) {
            return Err(BlockError::BacklogFull { limit: self.limits.max_pending_heights });
        }
        let siblings = self.get_blocks(height);
        if siblings.len() < self.limits.max_blocks_per_height {
            return Ok(());
        }
        let get_order = |block: &Block| (block.round, block.block_hash);
        let lowest = siblings.iter().map(get_order).fold(get_order(block), Ord::min);
        let unlocked = siblings.iter().filter(|sibling| !locks.contains(&Value::from_block(sibling)));
        let evicted = unlocked
            .map(get_order)
            .max()
            .filter(|highest| height == ledger.get_final_height() + 1 && *highest > lowest)
            .ok_or(BlockError::TooManyCandidates {
                height: height.0,
                limit: self.limits.max_blocks_per_height,
            })?;
        self.by_height.entry(height).or_default().retain(|sibling| get_order(sibling) != evicted);
        Ok(())
    }

    /// Returns why `block` cannot become final, and remembers that for its children.
    fn detect_orphan(&mut self, ledger: &Ledger, block: &Block) -> Option<Submission> {
        let compare_with_final = |height: Height, hash: Hash| {
            let final_block_hash = Value::from_body(&ledger.find_final(height)?.body).hash;
            (final_block_hash != hash)
                .then_some(Submission::Orphaned { final_height: height.0, final_block_hash })
        };
        let height = Height(block.height);
        let has_viable_parent = ledger.find_final(height - 1).is_some()
            || self.get_blocks(height - 1).iter().any(|parent| parent.block_hash == block.parent_hash);
        let orphaned_parent =
            self.orphans.iter().find(|(hash, _)| !has_viable_parent && *hash == block.parent_hash);
        let orphaned = compare_with_final(height, block.block_hash)
            .or(compare_with_final(height - 1, block.parent_hash))
            .or(orphaned_parent.map(|(_, cause)| *cause))?;
        self.orphans.truncate(self.limits.max_orphans - 1);
        self.orphans.push_front((block.block_hash, orphaned));
        Some(orphaned)
    }
}

/// Returns [`Submission::Orphaned`] if the round of `block` is too low for a descendant of the final block. That is no
/// error, because a valid block of a lost fork can have such a round.
fn detect_low_round(ledger: &Ledger, block: &Block) -> Option<Submission> {
    let body = &ledger.find_final(ledger.get_final_height())?.body;
    let min_round = body.round.saturating_add(block.height.saturating_sub(body.height));
    let orphaned =
        Submission::Orphaned { final_height: body.height, final_block_hash: Bytes(body.block_hash) };
    (block.round < min_round).then_some(orphaned)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::Fixture;

    #[test]
    fn children_of_a_lost_fork_do_not_keep_a_viable_block_out() {
        let fixture = Fixture::new(4);
        let (mut ledger, mut blocks) = (fixture.create_ledger(), Blocks::new(Height(1), &Config::default()));
        for branch in 1..=16 {
            assert_eq!(blocks.submit_block(&ledger, fixture.create_block(2, branch, 1), &[]), Ok(None));
        }
        let viable = fixture.create_block(2, 0, 0);
        let overflow = BlockError::TooManyCandidates { height: 2, limit: 16 };
        assert_eq!(blocks.submit_block(&ledger, viable, &[]), Err(overflow));
        ledger.insert_certificate(fixture.create_final(1));
        blocks.prune_blocks(&ledger);
        assert_eq!(blocks.submit_block(&ledger, viable, &[]), Ok(None));
        assert_eq!(blocks.iterate_blocks().count(), 1);
    }

    #[test]
    fn new_block_evicts_highest_unlocked_one_on_the_final_parent() {
        let fixture = Fixture::new(4);
        let (ledger, mut blocks) = (fixture.create_ledger(), Blocks::new(Height(1), &Config::default()));
        let create_block = |branch| fixture.create_block(1, branch, 0);
        (1..=16).for_each(|branch| blocks.insert_block(create_block(branch)));
        let locks = [Value::from_block(&create_block(16))];
        for (branch, expected) in
            [(17, [false, true, false, true, true]), (0, [true, true, false, true, false])]
        {
            assert_eq!(blocks.submit_block(&ledger, create_block(branch), &locks), Ok(None));
            let is_held = |branch| blocks.iterate_blocks().any(|block| *block == create_block(branch));
            assert_eq!([0, 14, 15, 16, 17].map(is_held), expected);
        }
    }

    #[test]
    fn lowest_block_is_never_evicted() {
        let (fixture, config) = (Fixture::new(4), Config::default());
        let mut blocks = Blocks {
            limits: Limits { max_blocks_per_height: 1, ..config.limits },
            ..Blocks::new(Height(1), &config)
        };
        let results = [2, 1, 3].map(|branch| {
            blocks.submit_block(&fixture.create_ledger(), fixture.create_block(1, branch, 0), &[])
        });
        assert_eq!(results, [Ok(None), Ok(None), Err(BlockError::TooManyCandidates { height: 1, limit: 1 })]);
    }

    #[test]
    fn holds_no_round_that_the_final_block_rules_out() {
        let fixture = Fixture::new(4);
        let (mut ledger, mut blocks) = (fixture.create_ledger(), Blocks::new(Height(1), &Config::default()));
        let (next, valid) = (fixture.create_block(2, 0, 0), fixture.create_block(9, 0, 0));
        let invalid = Block { round: 8, ..fixture.create_block(9, 1, 0) };
        [next, invalid, valid].into_iter().for_each(|block| blocks.insert_block(block));
        ledger.insert_certificate(fixture.create_final(1));
        blocks.prune_blocks(&ledger);
        assert!(blocks.iterate_blocks().eq([&next, &valid]));
        let expected = Submission::Orphaned { final_height: 1, final_block_hash: next.parent_hash };
        assert_eq!(blocks.submit_block(&ledger, invalid, &[]), Ok(Some(expected)));
    }

    #[test]
    fn corrected_block_replaces_its_predecessor_at_a_full_height() {
        let fixture = Fixture::new(4);
        let (ledger, mut blocks) = (fixture.create_ledger(), Blocks::new(Height(1), &Config::default()));
        (1..16).for_each(|branch| blocks.insert_block(fixture.create_block(3, branch, 0)));
        let correct = fixture.create_block(3, 0, 0);
        for block in [Block { round: u64::MAX, ..correct }, fixture.create_block(3, 0, 7), correct] {
            assert_eq!(blocks.submit_block(&ledger, block, &[]), Ok(None));
            assert!(blocks.iterate_blocks().filter(|held| held.block_hash == block.block_hash).eq([&block]));
        }
    }

    #[test]
    fn names_the_final_hash_for_every_descendant_of_a_lost_block() {
        let fixture = Fixture::new(4);
        let (mut ledger, mut blocks) = (fixture.create_ledger(), Blocks::new(Height(1), &Config::default()));
        ledger.insert_certificate(fixture.create_final(1));
        let final_block_hash = fixture.create_block(1, 0, 0).block_hash;
        for height in 1..1000 {
            let submission = blocks.submit_block(&ledger, fixture.create_block(height, 1, 1), &[]);
            assert_eq!(submission, Ok(Some(Submission::Orphaned { final_height: 1, final_block_hash })));
        }
    }

    #[test]
    fn accepts_a_block_that_was_first_submitted_with_a_wrong_parent() {
        let fixture = Fixture::new(4);
        let (mut ledger, mut blocks) = (fixture.create_ledger(), Blocks::new(Height(1), &Config::default()));
        ledger.insert_certificate(fixture.create_final(1));
        assert!(blocks.submit_block(&ledger, fixture.create_block(2, 0, 1), &[]).unwrap().is_some());
        for height in [2, 3] {
            assert_eq!(blocks.submit_block(&ledger, fixture.create_block(height, 0, 0), &[]), Ok(None));
        }
    }
}
