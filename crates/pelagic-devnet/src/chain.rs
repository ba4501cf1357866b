//! The simulated chain: a pure function of a seed, the rounds produced and the certificates seen.
//!
//! Two instances with the same seed that produce the same rounds hold the same blocks, so one feeder
//! per host needs no coordination.

use std::collections::VecDeque;

use pelagic_certificate::CertificateBody;
use pelagic_crypto::sha256::Sha256;
use serde::{Deserialize, Serialize};

/// A block, in the form that `POST /v1/blocks` accepts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    /// The block's height.
    pub height: u64,
    /// The chain slot that produced the block.
    pub round: u64,
    /// The block's hash.
    #[serde(with = "hex")]
    pub block_hash: [u8; 32],
    /// The hash of the block at `height - 1`.
    #[serde(with = "hex")]
    pub parent_hash: [u8; 32],
}

impl From<&CertificateBody> for Block {
    fn from(body: &CertificateBody) -> Self {
        Self {
            height: body.height,
            round: body.round,
            block_hash: body.block_hash,
            parent_hash: body.parent_hash,
        }
    }
}

/// Derives a block from its position. The simulated chain uses `branch` 0; other values are forks.
pub fn derive_block(seed: &[u8; 32], height: u64, round: u64, parent_hash: [u8; 32], branch: u32) -> Block {
    let block_hash = Sha256::new()
        .chain(b"PELAGIC-SIMULATED-BLOCK-V1")
        .chain(seed)
        .chain(height.to_be_bytes())
        .chain(round.to_be_bytes())
        .chain(parent_hash)
        .chain(branch.to_be_bytes())
        .finalize();
    Block { height, round, block_hash, parent_hash }
}

/// The highest block known to be final, and the blocks produced on top of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SimulatedChain {
    #[serde(with = "hex")]
    seed: [u8; 32],
    first_height: u64,
    final_block: Option<Block>,
    pending_blocks: VecDeque<Block>,
}

impl SimulatedChain {
    /// Creates an empty chain whose first block has height `first_height`.
    pub fn new(seed: [u8; 32], first_height: u64) -> Self {
        Self { seed, first_height, final_block: None, pending_blocks: VecDeque::new() }
    }

    /// Returns the highest block, final or not.
    pub fn get_tip(&self) -> Option<&Block> {
        self.pending_blocks.back().or(self.final_block.as_ref())
    }

    /// Returns the highest height known to be final.
    pub fn get_final_height(&self) -> Option<u64> {
        self.final_block.map(|block| block.height)
    }

    /// Returns the lowest round that may extend the chain.
    pub fn get_next_round(&self) -> u64 {
        self.get_tip().map_or(0, |tip| tip.round + 1)
    }

    /// Returns the blocks that are not yet known to be final, lowest first.
    pub fn get_pending_blocks(&self) -> impl Iterator<Item = &Block> {
        self.pending_blocks.iter()
    }

    /// Extends the chain with the block of `round`.
    ///
    /// # Panics
    /// If `round` is below [`Self::get_next_round`].
    pub fn produce_block(&mut self, round: u64) -> Block {
        let next_round = self.get_next_round();
        assert!(round >= next_round, "round {round} is below next_round {next_round}");
        let (height, parent_hash) =
            self.get_tip().map_or((self.first_height, [0; 32]), |tip| (tip.height + 1, tip.block_hash));
        let block = derive_block(&self.seed, height, round, parent_hash, 0);
        self.pending_blocks.push_back(block);
        block
    }

    /// Makes the certified block final. If it is on another fork, rebuilds the later rounds on top of
    /// it and returns the rebuilt blocks, which the caller must submit.
    pub fn follow_certificate(&mut self, body: &CertificateBody) -> Vec<Block> {
        self.finalize_block(Block::from(body))
    }

    fn finalize_block(&mut self, certified: Block) -> Vec<Block> {
        if self.get_final_height().is_some_and(|final_height| certified.height <= final_height) {
            return Vec::new();
        }
        self.final_block = Some(certified);
        if let Some(index) = self.pending_blocks.iter().position(|block| *block == certified) {
            self.pending_blocks.drain(..=index);
            return Vec::new();
        }
        let abandoned_blocks = std::mem::take(&mut self.pending_blocks);
        let rounds =
            abandoned_blocks.iter().map(|block| block.round).filter(|&round| round > certified.round);
        rounds.map(|round| self.produce_block(round)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SEED: [u8; 32] = [7; 32];

    fn produce_rounds(chain: &mut SimulatedChain, rounds: impl IntoIterator<Item = u64>) -> Vec<Block> {
        rounds.into_iter().map(|round| chain.produce_block(round)).collect()
    }

    #[test]
    fn links_blocks_across_skipped_rounds() {
        let blocks = produce_rounds(&mut SimulatedChain::new(SEED, 5), [3, 4, 90]);
        assert_eq!(blocks.iter().map(|block| block.height).collect::<Vec<_>>(), [5, 6, 7]);
        assert!(blocks.windows(2).all(|pair| pair[1].parent_hash == pair[0].block_hash));
        assert_ne!(blocks, produce_rounds(&mut SimulatedChain::new([8; 32], 5), [3, 4, 90]));
    }

    #[test]
    fn late_feeder_continues_the_same_chain_from_a_certificate() {
        let expected = produce_rounds(&mut SimulatedChain::new(SEED, 1), 0..10);
        let mut late_chain = SimulatedChain::new(SEED, 1);
        assert_eq!(late_chain.finalize_block(expected[5]), []);
        assert_eq!(late_chain.get_next_round(), 6);
        assert_eq!(produce_rounds(&mut late_chain, 6..10), expected[6..]);
    }

    #[test]
    fn keeps_pending_blocks_above_a_matching_certificate() {
        let mut chain = SimulatedChain::new(SEED, 1);
        let blocks = produce_rounds(&mut chain, 0..4);
        assert_eq!(chain.finalize_block(blocks[1]), []);
        assert_eq!(chain.finalize_block(blocks[0]), []);
        assert_eq!(chain.get_final_height(), Some(2));
        assert_eq!(chain.get_pending_blocks().copied().collect::<Vec<_>>(), blocks[2..]);
    }

    #[test]
    fn rebuilds_later_rounds_on_a_certified_fork() {
        let mut chain = SimulatedChain::new(SEED, 1);
        let blocks = produce_rounds(&mut chain, 0..4);
        let fork = derive_block(&SEED, 2, 1, blocks[0].block_hash, 1);
        let rebuilt = chain.finalize_block(fork);
        assert_eq!(
            rebuilt.iter().map(|block| (block.height, block.round)).collect::<Vec<_>>(),
            [(3, 2), (4, 3)]
        );
        assert_eq!(rebuilt[0].parent_hash, fork.block_hash);
        assert_eq!(chain.get_tip(), rebuilt.last());
    }
}
