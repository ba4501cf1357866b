//! What vote keys sign, and aggregates of those signatures.

use borsh::{BorshDeserialize, BorshSerialize};
use pelagic_certificate::CertificateBody;
use pelagic_crypto::bls::HashedMessage;

use crate::bytes::{Bytes, Hash};
use crate::committee::Committee;
use crate::genesis::{Genesis, Schedule};
use crate::io::Block;
use crate::message::Hint;

/// Names one instance of agreement.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the field names are self-describing")]
pub enum Slot {
    /// The block at `height` on `parent`. `parent` is zero at the first height, which has one instance.
    Block { height: u64, parent: Hash },
    /// Entry `index` of control log `log`.
    Entry { log: u64, index: u32 },
}

/// What an instance decides: a block, or the hash of a log entry with the other fields zero.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Value {
    /// The block hash or entry hash.
    pub hash: Hash,
    /// The block's round.
    pub round: u64,
    /// The block's parent hash.
    pub parent: Hash,
}

/// A claim signed with a vote key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the field names are self-describing")]
pub enum Statement {
    /// The first phase of agreement.
    Vote { slot: Slot, view: u32, value: Value },
    /// The second phase, for log entries. Blocks use shares instead.
    Commit { slot: Slot, view: u32, value: Value },
    /// The signer wants to leave `view`.
    Timeout { slot: Slot, view: u32 },
    /// The signer, a member of the committee of `log`, wants to leave `term`.
    Demotion { log: u64, term: u64 },
}

/// The sum of several members' signatures on one statement.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Multisignature {
    /// What was signed.
    pub statement: Statement,
    /// The signers, in the layout of a certificate's `signer_bitmap`.
    pub bitmap: Vec<u8>,
    /// Compressed G1 point.
    pub signature: Bytes<48>,
}

impl Slot {
    /// Returns the instance in which `block` is a candidate.
    pub fn from_block(block: &Block, schedule: &Schedule) -> Self {
        let parent = if block.height == schedule.first_height { Hash::ZERO } else { block.parent_hash };
        Self::Block { height: block.height, parent }
    }

    /// Returns the log whose committee decides this instance.
    pub fn get_log(&self, schedule: &Schedule) -> u64 {
        match *self {
            Self::Block { height, .. } => schedule.compute_log(height),
            Self::Entry { log, .. } => log,
        }
    }
}

impl Value {
    /// Returns the value of `block`.
    pub fn from_block(block: &Block) -> Self {
        Self { hash: block.block_hash, round: block.round, parent: block.parent_hash }
    }

    /// Returns the value of the log entry with this `hash`.
    pub fn from_entry(hash: Hash) -> Self {
        Self { hash, round: 0, parent: Hash::ZERO }
    }
}

impl Statement {
    /// Returns the log whose committee signs this statement.
    pub fn get_log(&self, schedule: &Schedule) -> u64 {
        match self {
            Self::Vote { slot, .. } | Self::Commit { slot, .. } | Self::Timeout { slot, .. } => {
                slot.get_log(schedule)
            }
            Self::Demotion { log, .. } => *log,
        }
    }

    /// Returns the curve point that is signed, bound to the chain by `genesis_hash`.
    pub fn hash_to_curve(&self, genesis_hash: &Hash) -> HashedMessage {
        HashedMessage::hash_for_multisignature(&self.compute_digest(genesis_hash).0)
    }

    pub(crate) fn compute_digest(&self, genesis_hash: &Hash) -> Hash {
        Hash::compute_tagged("PELAGIC-STATEMENT-V1", &(genesis_hash, self))
    }
}

impl Multisignature {
    /// Returns the number of set bits.
    pub fn count_signers(&self) -> usize {
        self.bitmap.iter().map(|byte| byte.count_ones() as usize).sum()
    }

    /// Returns the slot, view and value if the statement is a vote.
    pub fn get_vote(&self) -> Option<(Slot, u32, Value)> {
        match self.statement {
            Statement::Vote { slot, view, value } => Some((slot, view, value)),
            _ => None,
        }
    }

    /// Returns the certificate body that this vote quorum on a block determines.
    pub fn build_certificate_body(
        &self,
        genesis: &Genesis,
        committee: &Committee,
        sharing: Hash,
    ) -> Option<CertificateBody> {
        let (Slot::Block { height, .. }, view, value) = self.get_vote()? else { return None };
        Some(CertificateBody {
            epoch: genesis.schedule.compute_epoch(height),
            height,
            round: value.round,
            view,
            block_hash: value.hash.0,
            parent_hash: value.parent.0,
            committee_root: committee.get_root().0,
            transcript_root: sharing.0,
            committee_size: committee.get_size(),
            signer_bitmap: self.bitmap.clone(),
        })
    }

    pub(crate) fn verify_signature(
        &self,
        committee: &Committee,
        message: &HashedMessage,
        hint: Option<Hint>,
    ) -> bool {
        let size = committee.get_size();
        let is_canonical = self.bitmap.len() == usize::from(size.div_ceil(8))
            && (size..size.next_multiple_of(8)).all(|index| !contains_index(&self.bitmap, index));
        is_canonical
            && committee
                .get_vote_keys()
                .aggregate_keys(&self.bitmap)
                .is_some_and(|key| key.verify_encoded(message, &self.signature.0, hint.as_deref()))
    }
}

/// Returns the bitmap of `indices`, each below `committee_size`.
pub fn build_bitmap(committee_size: u16, indices: impl IntoIterator<Item = u16>) -> Vec<u8> {
    let mut bitmap = vec![0; usize::from(committee_size.div_ceil(8))];
    for index in indices {
        bitmap[usize::from(index / 8)] |= 1 << (index % 8);
    }
    bitmap
}

pub(crate) fn contains_index(bitmap: &[u8], index: u16) -> bool {
    bitmap.get(usize::from(index / 8)).is_some_and(|byte| byte >> (index % 8) & 1 == 1)
}
