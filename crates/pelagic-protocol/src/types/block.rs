//! Blocks, as the chain node submits them.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::bytes::Hash;

/// A block that the chain node has validated.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Block {
    /// Contiguous from the genesis `first_height`.
    pub height: u64,
    /// The chain's slot; it increases with `height`.
    pub round: u64,
    /// The block's hash. A later submission with the same `height` and hash corrects `round` and `parent_hash`.
    pub block_hash: Hash,
    /// The `block_hash` at `height - 1`.
    pub parent_hash: Hash,
}

/// What became of a submitted block.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs, reason = "the variants' documentation names the fields")]
pub enum Submission {
    /// It is durable once the journal write `sequence` is; at once if that is 0.
    Accepted { sequence: u64 },
    /// It cannot become final, because `final_block_hash` is final at `final_height` and is not its ancestor.
    Orphaned { final_height: u64, final_block_hash: Hash },
    /// Its height has long been final. Only the history can tell with which block.
    Historical,
}

/// Why a block was refused.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum BlockError {
    #[error("height {height} is below first_height {first_height}")]
    BelowFirstHeight { height: u64, first_height: u64 },
    #[error("round {round} does not exceed the parent's round {parent_round}")]
    RoundNotIncreasing { round: u64, parent_round: u64 },
    /// Retryable.
    #[error("height {height} already has the limit of {limit} candidate blocks; retry later")]
    TooManyCandidates { height: u64, limit: usize },
    /// Retryable.
    #[error("{limit} lower blocks are awaiting finality; retry later")]
    BacklogFull { limit: usize },
}
