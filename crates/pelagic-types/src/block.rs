//! Blocks, as the chain node submits them.

use borsh::{BorshDeserialize, BorshSerialize};
use pelagic_certificate::CertificateBody;
use serde::{Deserialize, Serialize};

use super::bytes::{Bytes, Hash};
use super::statement::Value;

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

/// A block that cannot become final, because `final_block_hash` is final at `final_height` and excludes it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the type's documentation names the fields")]
pub struct Orphan {
    pub block: Block,
    pub final_height: u64,
    pub final_block_hash: Hash,
}

/// What became of a submitted block.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Submission {
    /// Whether it can become final.
    pub verdict: Verdict,
    /// The submission is durable once this journal write is; at once if it is 0.
    pub sequence: u64,
    /// Whether another version of its hash may have signatures, which a correction cannot revoke.
    pub is_contested: bool,
}

/// Whether a submitted block can become final.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    /// It is final, or no final block rules it out.
    Accepted,
    /// A final block rules it out.
    Orphaned(Orphan),
    /// Its height is final. Only the history can tell with which block.
    Historical,
}

impl Orphan {
    /// Returns `block` as ruled out by the final certificate `body`.
    pub fn new(block: Block, body: &CertificateBody) -> Self {
        Self { block, final_height: body.height, final_block_hash: Bytes(body.block_hash) }
    }

    /// Returns `None` if the final certificate `body` of the height of `block` has its hash, round and parent.
    pub fn from_final_sibling(block: Block, body: &CertificateBody) -> Option<Self> {
        (Value::from_body(body) != Value::from_block(&block)).then(|| Self::new(block, body))
    }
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
