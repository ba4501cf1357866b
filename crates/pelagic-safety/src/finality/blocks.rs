//! The blocks that the chain node has submitted and that can still become final.
//!
//! No earlier submission keeps a valid block out for good:
//! - A finalization removes the branches and the rounds that it has ruled out.
//! - A submission replaces the block with the same height and hash, even if it is ruled out itself.
//! - At the lowest height, a new block evicts the highest `(round, hash)`. The lowest stays, so all members converge.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

use pelagic_types::block::{Block, BlockError, Orphan, Verdict};
use pelagic_types::bytes::Hash;
use pelagic_types::config::{Config, Limits};
use pelagic_types::identifiers::{Height, InstanceId};
use pelagic_types::record::Record;
use pelagic_types::statement::Value;

use super::ledger::Ledger;

pub struct Blocks {
    first_height: Height,
    limits: Limits,
    /// In order of submission.
    by_height: BTreeMap<Height, Vec<Block>>,
    /// The blocks above the final height that cannot become final, newest first.
    orphans: VecDeque<Orphan>,
    /// By height and hash, the last held version that another has replaced.
    replaced: BTreeMap<(u64, Hash), Block>,
    /// The final height from which the next pruning checks every block.
    next_full_pruning_height: Height,
}

impl Blocks {
    pub fn new(first_height: Height, config: &Config) -> Self {
        Self {
            first_height,
            limits: config.limits,
            by_height: BTreeMap::new(),
            orphans: VecDeque::new(),
            replaced: BTreeMap::new(),
            next_full_pruning_height: Height(0),
        }
    }

    /// Takes in `block`, and appends the changes to `records`. `locks` are this validator's at that height.
    pub fn submit_block(
        &mut self,
        ledger: &Ledger,
        block: Block,
        locks: &[Value],
        records: &mut Vec<Record>,
    ) -> Result<Verdict, BlockError> {
        let height = Height(block.height);
        if height < self.first_height {
            return Err(BlockError::BelowFirstHeight { height: height.0, first_height: self.first_height.0 });
        }
        let mut orphan = self.find_lost_branch(ledger, block);
        // A block above the reported height is held, and so listed, even if its final certificate has arrived early.
        if height <= ledger.get_reported_height() {
            let is_final = ledger.find_final(height).is_some();
            let otherwise = if is_final { Verdict::Accepted } else { Verdict::Historical };
            return Ok(orphan.map_or(otherwise, Verdict::Orphaned));
        }
        if orphan.is_none() {
            self.check_round(ledger, &block)?;
            orphan = find_low_round(ledger, block);
        }
        if let Some(orphan) = orphan {
            if !self.orphans.contains(&orphan) {
                self.insert_orphan(orphan);
                records.push(Record::Orphan(orphan));
                self.prune_blocks(ledger, records);
            }
            return Ok(Verdict::Orphaned(orphan));
        }
        let siblings = self.get_blocks(height);
        if !siblings.contains(&block) {
            if siblings.iter().all(|sibling| sibling.block_hash != block.block_hash) {
                records.extend(self.reserve_capacity(ledger, &block, locks)?.map(Record::Eviction));
            }
            self.insert_block(block);
            records.push(Record::Block(block));
        }
        Ok(Verdict::Accepted)
    }

    /// Adds `block` without any check, as when it was accepted before a restart. It replaces a block or an orphan with
    /// its hash, whose descendants are then no longer ruled out.
    pub fn insert_block(&mut self, block: Block) {
        self.record_replacement(&block);
        let siblings = self.by_height.entry(Height(block.height)).or_insert_with(|| Vec::with_capacity(1));
        match siblings.iter_mut().find(|sibling| sibling.block_hash == block.block_hash) {
            Some(sibling) => *sibling = block,
            None => siblings.push(block),
        }
        if self.remove_orphan(&block) {
            // A replay of `block` repeats this, so it needs no records.
            let children = self.list_orphaned_children(Height(block.height), block.block_hash);
            self.forget_orphans(children, &mut Vec::new());
        }
    }

    /// Remembers `orphan` for its descendants. It replaces a block or an orphan with its hash.
    pub fn insert_orphan(&mut self, orphan: Orphan) {
        self.record_replacement(&orphan.block);
        self.by_height
            .entry(Height(orphan.block.height))
            .and_modify(|siblings| siblings.retain(|sibling| sibling.block_hash != orphan.block.block_hash));
        self.remove_orphan(&orphan.block);
        self.orphans.truncate(self.limits.max_orphans - 1);
        self.orphans.push_front(orphan);
    }

    /// Forgets `block`, whether it is held or an orphan.
    pub fn remove_block(&mut self, block: &Block) {
        self.orphans.retain(|orphan| orphan.block != *block);
        self.by_height
            .entry(Height(block.height))
            .and_modify(|siblings| siblings.retain(|sibling| sibling != block));
    }

    /// Removes the blocks at final heights, and the branches and rounds that those have ruled out. A branch that only a
    /// mistaken version of the final block had ruled out may be submitted again. Appends the changes above the final
    /// height to `records`, because a later final block no longer shows their cause.
    pub fn prune_blocks(&mut self, ledger: &Ledger, records: &mut Vec<Record>) {
        let final_height = ledger.get_final_height();
        self.by_height = self.by_height.split_off(&(final_height + 1));
        self.orphans.retain(|orphan| orphan.block.height > final_height.0);
        self.replaced.retain(|(height, _), _| *height > final_height.0);
        if let Some(value) = ledger.find_certified_value(final_height) {
            let mut children = self.list_orphaned_children(final_height, value.hash);
            children.retain(|child| find_low_round(ledger, *child).is_none());
            self.forget_orphans(children, records);
        }
        let mut last_height = self.poll_last_pruned_height(ledger);
        let mut height = final_height;
        while let Some((&next_height, blocks)) = self.by_height.range((Excluded(height), Unbounded)).next()
            && next_height <= last_height
        {
            height = next_height;
            for block in blocks.clone() {
                if let Some(orphan) = self.find_lost_branch(ledger, block).or(find_low_round(ledger, block)) {
                    self.insert_orphan(orphan);
                    records.push(Record::Orphan(orphan));
                    last_height = last_height.max(height + 1);
                }
            }
            if self.get_blocks(height).is_empty() {
                self.by_height.remove(&height);
            }
        }
    }

    /// Returns up to which height a pruning checks every block. Above the window and the orphans' children, only a low round
    /// can rule one out, and that stays low. So it is checked once per window, and a backlog does not slow each height.
    fn poll_last_pruned_height(&mut self, ledger: &Ledger) -> Height {
        let window_size = ledger.get_limits().window_size;
        if ledger.get_final_height() >= self.next_full_pruning_height {
            self.next_full_pruning_height = ledger.get_final_height() + window_size;
            return Height(u64::MAX);
        }
        let orphan_heights = self.orphans.iter().map(|orphan| Height(orphan.block.height) + 1);
        orphan_heights.fold(ledger.get_highest_final_height() + window_size, Height::max)
    }

    /// Returns the records from which a start restores the blocks and the orphans.
    pub fn iterate_records(&self) -> impl Iterator<Item = Record> {
        let blocks = self.iterate_blocks().map(|block| (block, Record::Block(*block)));
        let orphans = self.orphans.iter().rev().map(|orphan| (&orphan.block, Record::Orphan(*orphan)));
        blocks.chain(orphans).flat_map(|(block, record)| {
            let replaced = self.find_replaced(block).filter(|replaced| *replaced != block);
            replaced.copied().map(Record::Block).into_iter().chain([record])
        })
    }

    /// Returns the held version of the height and hash of `block`, and the last one that was replaced.
    pub fn iterate_versions(&self, block: &Block) -> impl Iterator<Item = &Block> {
        self.find_held(block).into_iter().chain(self.find_replaced(block))
    }

    /// Returns the blocks of `instance` whose round exceeds `parent_round`, in order of submission.
    pub fn list_candidates(&self, instance: InstanceId, parent_round: Option<u64>) -> Vec<Value> {
        let InstanceId::Block { height, parent } = instance else { return Vec::new() };
        let values = self.get_blocks(height).iter().map(Value::from_block);
        let children = values.filter(|value| height == self.first_height || value.parent == parent);
        children.filter(|value| Some(value.round) > parent_round).collect()
    }

    /// Returns the length, up to `max_length`, of the longest branch that starts at `first_height`.
    pub fn measure_branches(&self, first_height: Height, max_length: u64) -> u64 {
        let roots = self.get_blocks(first_height).iter().map(|block| block.block_hash).collect();
        self.measure_branch(first_height, roots, max_length)
    }

    /// Returns the length, up to `max_length`, of the longest branch that starts with one of `roots` at `first_height`.
    pub fn measure_branch(&self, first_height: Height, roots: Vec<Hash>, max_length: u64) -> u64 {
        let (mut tips, mut length) = (roots, 0);
        while !tips.is_empty() && length < max_length {
            length += 1;
            let children = self
                .get_blocks(first_height + length)
                .iter()
                .filter(|block| tips.contains(&block.parent_hash));
            tips = children.map(|block| block.block_hash).collect();
        }
        length
    }

    /// Iterates by ascending height.
    pub fn iterate_blocks(&self) -> impl DoubleEndedIterator<Item = &Block> {
        self.by_height.values().flatten()
    }

    pub fn get_blocks(&self, height: Height) -> &[Block] {
        self.by_height.get(&height).map_or(&[], Vec::as_slice)
    }

    fn find_held(&self, block: &Block) -> Option<&Block> {
        self.get_blocks(Height(block.height)).iter().find(|held| held.block_hash == block.block_hash)
    }

    fn find_replaced(&self, block: &Block) -> Option<&Block> {
        self.replaced.get(&(block.height, block.block_hash))
    }

    fn record_replacement(&mut self, block: &Block) {
        if let Some(held) = self.find_held(block).filter(|held| *held != block).copied() {
            self.replaced.insert((block.height, block.block_hash), held);
        }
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

    /// Applies the limits to the new `block`, and returns the unlocked block that it evicts.
    fn reserve_capacity(
        &mut self,
        ledger: &Ledger,
        block: &Block,
        locks: &[Value],
    ) -> Result<Option<Block>, BlockError> {
        let height = Height(block.height);
        let limit = ledger.get_limits().max_pending_heights;
        if self.by_height.len() >= limit && !ledger.is_in_window(height) {
            return Err(BlockError::BacklogFull { limit });
        }
        let siblings = self.get_blocks(height);
        if siblings.len() < self.limits.max_blocks_per_height {
            return Ok(None);
        }
        let get_order = |block: &Block| (block.round, block.block_hash);
        let lowest = siblings.iter().map(get_order).fold(get_order(block), Ord::min);
        let unlocked = siblings.iter().filter(|sibling| !locks.contains(&Value::from_block(sibling)));
        let evicted = unlocked
            .copied()
            .max_by_key(get_order)
            .filter(|highest| height == ledger.get_final_height() + 1 && get_order(highest) > lowest)
            .ok_or(BlockError::TooManyCandidates {
                height: height.0,
                limit: self.limits.max_blocks_per_height,
            })?;
        self.remove_block(&evicted);
        Ok(Some(evicted))
    }

    /// Returns whether an orphan had the height and hash of `block`.
    fn remove_orphan(&mut self, block: &Block) -> bool {
        let index = self.find_orphan_index(Height(block.height), block.block_hash);
        index.and_then(|index| self.orphans.remove(index)).is_some()
    }

    fn find_orphan_index(&self, height: Height, hash: Hash) -> Option<usize> {
        self.orphans
            .iter()
            .position(|orphan| (orphan.block.height, orphan.block.block_hash) == (height.0, hash))
    }

    fn list_orphaned_children(&self, height: Height, hash: Hash) -> Vec<Block> {
        let blocks = self.orphans.iter().map(|orphan| orphan.block);
        blocks.filter(|block| (Height(block.height) - 1, block.parent_hash) == (height, hash)).collect()
    }

    /// Forgets the orphans `blocks`, whose parent is viable, with their descendants. They may be mistaken too, so only a
    /// new submission makes one a candidate.
    fn forget_orphans(&mut self, blocks: Vec<Block>, records: &mut Vec<Record>) {
        for block in blocks {
            self.remove_orphan(&block);
            records.push(Record::Eviction(block));
            self.forget_orphans(self.list_orphaned_children(Height(block.height), block.block_hash), records);
        }
    }

    /// Returns `block` as an orphan if another block or version is final at its height or at that of an ancestor.
    fn find_lost_branch(&self, ledger: &Ledger, block: Block) -> Option<Orphan> {
        let height = Height(block.height);
        match (ledger.find_final(height), ledger.find_final(height - 1)) {
            (Some(sibling), _) => Orphan::from_final_sibling(block, &sibling.body),
            (_, Some(parent)) => {
                (parent.body.block_hash != block.parent_hash.0).then(|| Orphan::new(block, &parent.body))
            }
            _ => {
                Some(Orphan { block, ..self.orphans[self.find_orphan_index(height - 1, block.parent_hash)?] })
            }
        }
    }
}

/// Returns `block` as an orphan if its round is too low for a descendant of the final block. That is no error, because
/// a valid block of a lost fork can have such a round.
fn find_low_round(ledger: &Ledger, block: Block) -> Option<Orphan> {
    // A hole in the history lowers the final height, but not the reported one.
    let heights = [ledger.get_reported_height(), ledger.get_final_height()];
    let body = &heights
        .into_iter()
        .filter(|height| height.0 < block.height)
        .find_map(|height| ledger.find_final(height))?
        .body;
    let min_round = body.round.saturating_add(block.height.saturating_sub(body.height));
    (block.round < min_round).then(|| Orphan::new(block, body))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::Fixture;

    /// Returns `None` if `block` is new and accepted.
    fn submit_block(
        blocks: &mut Blocks,
        ledger: &Ledger,
        block: Block,
        locks: &[Value],
    ) -> Result<Option<Verdict>, BlockError> {
        let mut records = Vec::new();
        let verdict = blocks.submit_block(ledger, block, locks, &mut records)?;
        Ok((!records.contains(&Record::Block(block))).then_some(verdict))
    }

    #[test]
    fn children_of_a_lost_fork_do_not_keep_a_viable_block_out() {
        let fixture = Fixture::new(4);
        let (mut ledger, mut blocks) = (fixture.create_ledger(), Blocks::new(Height(1), &Config::default()));
        for branch in 1..=16 {
            assert_eq!(submit_block(&mut blocks, &ledger, fixture.create_block(2, branch, 1), &[]), Ok(None));
        }
        let viable = fixture.create_block(2, 0, 0);
        let overflow = BlockError::TooManyCandidates { height: 2, limit: 16 };
        assert_eq!(submit_block(&mut blocks, &ledger, viable, &[]), Err(overflow));
        ledger.insert_certificate(fixture.create_final(1));
        blocks.prune_blocks(&ledger, &mut Vec::new());
        assert_eq!(submit_block(&mut blocks, &ledger, viable, &[]), Ok(None));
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
            assert_eq!(submit_block(&mut blocks, &ledger, create_block(branch), &locks), Ok(None));
            let is_held = |branch| blocks.iterate_blocks().any(|block| *block == create_block(branch));
            assert_eq!([0, 14, 15, 16, 17].map(is_held), expected);
        }
    }

    #[test]
    fn low_round_is_ruled_out_while_a_hole_lowers_the_final_height() {
        let fixture = Fixture::new(4);
        let (mut ledger, mut blocks) = (fixture.create_ledger(), Blocks::new(Height(1), &Config::default()));
        let highest = fixture.finalize_block(&Block { round: 20, ..fixture.create_block(5, 0, 0) });
        ledger.restore_peak_height(Height(5));
        ledger.insert_certificate(fixture.create_final(1));
        ledger.insert_certificate(highest.clone());
        let block = Block { round: 22, ..fixture.create_block(8, 0, 0) };
        let orphan = Orphan::new(block, &highest.body);
        assert_eq!(submit_block(&mut blocks, &ledger, block, &[]), Ok(Some(Verdict::Orphaned(orphan))));
    }

    #[test]
    fn lowest_block_is_never_evicted() {
        let (fixture, config) = (Fixture::new(4), Config::default());
        let mut blocks = Blocks {
            limits: Limits { max_blocks_per_height: 1, ..config.limits },
            ..Blocks::new(Height(1), &config)
        };
        let results = [2, 1, 3].map(|branch| {
            submit_block(&mut blocks, &fixture.create_ledger(), fixture.create_block(1, branch, 0), &[])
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
        blocks.prune_blocks(&ledger, &mut Vec::new());
        assert!(blocks.iterate_blocks().eq([&next, &valid]));
        let expected =
            Verdict::Orphaned(Orphan { block: invalid, final_height: 1, final_block_hash: next.parent_hash });
        assert_eq!(submit_block(&mut blocks, &ledger, invalid, &[]), Ok(Some(expected)));
    }

    #[test]
    fn pruning_follows_a_lost_branch_beyond_the_window_and_finds_a_low_round_within_a_window_of_heights() {
        let fixture = Fixture::new(4);
        let (mut ledger, mut blocks) = (fixture.create_ledger(), Blocks::new(Height(1), &Config::default()));
        blocks.prune_blocks(&ledger, &mut Vec::new());
        (1..=80).for_each(|height| blocks.insert_block(fixture.create_block(height, 1, 1)));
        blocks.insert_block(Block { round: 0, ..fixture.create_block(90, 0, 0) });
        for height in 1..=32 {
            ledger.insert_certificate(fixture.create_final(height));
            blocks.prune_blocks(&ledger, &mut Vec::new());
            assert_eq!(blocks.iterate_blocks().count(), usize::from(height < 32), "height {height}");
        }
    }

    #[test]
    fn repeated_pruning_keeps_the_descendants_of_a_low_round_ruled_out() {
        let fixture = Fixture::new(4);
        let (mut ledger, mut blocks) = (fixture.create_ledger(), Blocks::new(Height(1), &Config::default()));
        let descendant = fixture.create_block(3, 0, 0);
        blocks.insert_block(Block { round: 0, ..fixture.create_block(2, 0, 0) });
        ledger.insert_certificate(fixture.create_final(1));
        (0..2).for_each(|_| blocks.prune_blocks(&ledger, &mut Vec::new()));
        assert!(matches!(
            submit_block(&mut blocks, &ledger, descendant, &[]),
            Ok(Some(Verdict::Orphaned(_)))
        ));
    }

    #[test]
    fn corrected_block_replaces_its_predecessor_at_a_full_height() {
        let fixture = Fixture::new(4);
        let (ledger, mut blocks) = (fixture.create_ledger(), Blocks::new(Height(1), &Config::default()));
        (1..16).for_each(|branch| blocks.insert_block(fixture.create_block(3, branch, 0)));
        let correct = fixture.create_block(3, 0, 0);
        for block in [Block { round: u64::MAX, ..correct }, fixture.create_block(3, 0, 7), correct] {
            assert_eq!(submit_block(&mut blocks, &ledger, block, &[]), Ok(None));
            assert!(blocks.iterate_blocks().filter(|held| held.block_hash == block.block_hash).eq([&block]));
        }
    }

    #[test]
    fn records_restore_a_replaced_version_without_making_it_a_candidate() {
        let fixture = Fixture::new(4);
        let [mut blocks, mut restored] = [(); 2].map(|()| Blocks::new(Height(1), &Config::default()));
        let [correct, sibling] = [0, 1].map(|branch| fixture.create_block(1, branch, 0));
        let mistaken = Block { round: 99, ..correct };
        [mistaken, sibling, correct].into_iter().for_each(|block| blocks.insert_block(block));
        for record in blocks.iterate_records() {
            let Record::Block(block) = record else { panic!("unexpected {record:?}") };
            restored.insert_block(block);
        }
        assert!(restored.iterate_blocks().eq([&correct, &sibling]));
        assert!(restored.iterate_versions(&correct).eq([&correct, &mistaken]));
    }

    #[test]
    fn names_the_final_hash_for_every_descendant_of_a_lost_block() {
        let fixture = Fixture::new(4);
        let (mut ledger, mut blocks) = (fixture.create_ledger(), Blocks::new(Height(1), &Config::default()));
        ledger.insert_certificate(fixture.create_final(1));
        let final_block_hash = fixture.create_block(1, 0, 0).block_hash;
        for height in 1..1000 {
            let block = fixture.create_block(height, 1, 1);
            let expected = Verdict::Orphaned(Orphan { block, final_height: 1, final_block_hash });
            assert_eq!(submit_block(&mut blocks, &ledger, block, &[]), Ok(Some(expected)));
        }
    }

    #[test]
    fn accepts_a_block_that_was_first_submitted_with_a_wrong_parent() {
        let fixture = Fixture::new(4);
        let (mut ledger, mut blocks) = (fixture.create_ledger(), Blocks::new(Height(1), &Config::default()));
        ledger.insert_certificate(fixture.create_final(1));
        assert!(submit_block(&mut blocks, &ledger, fixture.create_block(2, 0, 1), &[]).unwrap().is_some());
        for height in [2, 3] {
            assert_eq!(submit_block(&mut blocks, &ledger, fixture.create_block(height, 0, 0), &[]), Ok(None));
        }
    }
}
