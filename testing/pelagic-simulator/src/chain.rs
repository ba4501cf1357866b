//! The chain's blocks, with forks and late delivery.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use pelagic_protocol::{Block, Bytes, Hash};

use crate::cluster::Cluster;
use crate::node::Node;
use crate::parameters::choose_item;
use crate::scheduler::{ProcessEvent, Scheduler};

/// Below the validator's limit of 16 candidates per height.
const MAX_FORK_COUNT: usize = 12;
/// With mistakes, the probability per round that a chain node repeats its blocks, which corrects them.
const CORRECTION_PROBABILITY: f64 = 0.4;

#[derive(Default)]
pub(crate) struct Chain {
    round: u64,
    by_height: BTreeMap<u64, Vec<Block>>,
    withheld_until: Duration,
}

impl Chain {
    pub fn get_height(&self) -> Option<u64> {
        self.by_height.keys().next_back().copied()
    }

    pub fn is_mistaken(&self, block: &Block) -> bool {
        !self.by_height[&block.height].contains(block)
    }

    /// Submits no further block before `time`.
    pub fn withhold_blocks(&mut self, time: Duration) {
        self.withheld_until = time;
    }

    /// Extends the longest chains that descend from the highest `certified` block. Returns whether the backlog allows that.
    pub fn produce_blocks(
        &mut self,
        cluster: Cluster<'_>,
        scheduler: &mut Scheduler,
        certified: Option<(u64, Hash)>,
    ) -> bool {
        self.round += 1;
        let has_mistakes = cluster.parameters.mistake_probability > 0.0;
        if has_mistakes {
            // Skipped rounds leave room for mistaken ones.
            self.round += 2;
            for index in 0..cluster.nodes.len() {
                if cluster.nodes[index].get_status().is_some() && scheduler.rng.f64() < CORRECTION_PROBABILITY
                {
                    self.resubmit_blocks(cluster, scheduler, index);
                }
            }
        }
        let lacks_share =
            |node: &Node| !node.is_faulty() && !node.get_status().is_some_and(|status| status.has_share);
        if cluster.parameters.is_synchronous
            && self.by_height.is_empty()
            && cluster.nodes[..cluster.parameters.committee_size].iter().any(lacks_share)
        {
            return false;
        }
        let root = (cluster.parameters.first_height - 1, Hash::ZERO);
        let (certified_height, certified_hash) = certified.unwrap_or(root);
        let (mut height, mut tips) = (certified_height + 1, vec![certified_hash]);
        loop {
            let blocks = self.by_height.get(&height).into_iter().flatten();
            let children: Vec<Hash> = blocks
                .filter(|block| tips.contains(&block.parent_hash))
                .map(|block| block.block_hash)
                .collect();
            if children.is_empty() {
                break;
            }
            (height, tips) = (height + 1, children);
        }
        if height > certified_height + cluster.parameters.max_backlog {
            return false;
        }
        let existing_count = self.by_height.get(&height).map_or(0, Vec::len);
        // Near the limit, a block waits for its parent's certificate, so it cannot be orphaned.
        if existing_count >= MAX_FORK_COUNT && height > certified_height + 1 {
            return false;
        }
        let is_fork = scheduler.rng.f64() < cluster.parameters.fork_probability;
        for _ in 0..if is_fork {
            scheduler.rng.usize(2..=3).min(MAX_FORK_COUNT.saturating_sub(existing_count)).max(1)
        } else {
            1
        } {
            let (block_hash, parent_hash) =
                (Bytes(scheduler.entropy.generate_array()), choose_item(&mut scheduler.rng, &tips));
            let block = Block { height, round: self.round, block_hash, parent_hash };
            self.by_height.entry(height).or_default().push(block);
            let mistake = (has_mistakes && scheduler.rng.f64() < cluster.parameters.mistake_probability)
                .then(|| self.draw_mistake(&mut scheduler.rng, block, certified_height));
            for index in 0..cluster.nodes.len() {
                let submitted = mistake.filter(|_| scheduler.rng.u8(..4) > 0).unwrap_or(block);
                self.schedule_block(cluster, scheduler, index, submitted);
            }
        }
        true
    }

    /// Returns `block` with a random parent, or with a round that follows `certified_height` without a gap.
    fn draw_mistake(&self, rng: &mut Rng, block: Block, certified_height: u64) -> Block {
        match self.by_height.get(&(block.height - 1)).filter(|parents| parents.len() > 1 && rng.bool()) {
            Some(parents) => Block { parent_hash: choose_item(rng, parents).block_hash, ..block },
            None => {
                let base_round = self.by_height.get(&certified_height).map_or(0, |blocks| blocks[0].round);
                Block { round: block.round.min(base_round + block.height - certified_height), ..block }
            }
        }
    }

    /// The chain node repeats, in any order, the blocks above the final height of a restarted node.
    pub fn resubmit_blocks(&self, cluster: Cluster<'_>, scheduler: &mut Scheduler, index: usize) {
        let final_height =
            cluster.nodes[index].get_status().and_then(|status| status.final_height).unwrap_or(0);
        let blocks: Vec<Block> =
            self.by_height.range(final_height + 1..).flat_map(|(_, blocks)| blocks).copied().collect();
        blocks.into_iter().for_each(|block| self.schedule_block(cluster, scheduler, index, block));
    }

    fn schedule_block(&self, cluster: Cluster<'_>, scheduler: &mut Scheduler, index: usize, block: Block) {
        let Some(block_delay) = cluster.nodes[index].block_delay else { return };
        let delay = scheduler.draw_delay(cluster.parameters, cluster.parameters.max_block_jitter)
            + block_delay
            + self.withheld_until.saturating_sub(cluster.now);
        scheduler.schedule_process_event(cluster.nodes[index].id, delay, ProcessEvent::Block(block));
    }
}
