//! Everything on which P1, P4 and P7 rest. Only this crate signs, and only it stores or erases a secret.
//!
//! It has no clock. Other components choose what to request and when; a request that breaks a rule is refused.
//!
//! # Invariants
//! - S1: views only increase, and a validator votes at most once per view, only in its current view.
//! - S2: it signs only a vote quorum of its current view, and locks on it.
//! - S3: once locked, it votes for another value only if that has a vote quorum from a later view, or if a void block
//!   has one from the lock's view or later.
//! - S4: it signs a block only if the parent is certified, or if it has itself signed the parent in view 0 or 1 of
//!   the same epoch; and only if the block's round exceeds the parent's.
//! - S5: a signature leaves only after the state that it depends on is durable, and confirmed by the next write.
//! - S6: it signs a receipt only when the certificate and the epoch's lower heights are durable, and syncs the
//!   heights that a recovery has found locked or certified, with a checkpoint.
//! - S7: it signs no receipt of an epoch before the receipts of the preceding epoch are durable.
//! - S8: it signs nothing in agreement between a start and the end of recovery, or after a conflict.
//! - S9: it acknowledges one dealing per dealer and ceremony, and keeps its ciphertext until the share is stored.
//! - S10: it erases a secret on evidence that it can no longer yield a share of a live sharing, and never before.
//! - S11: a record leaves the journal only in the write that stores the checkpoint which excludes its instance.
//! - S12: a former member retires only once its secrets are erased, and its successors hold the history.
//! - S13: it takes part in a log's agreement only with a live share of that epoch; at genesis, only without an anchor
//!   and with its launch key.
//! - S14: in the views 0 and 1 of all instances of a height, it votes for one round and parent per block hash.
//! - S15: after a start, it claims to be ready only once it holds all that the promises need from a correct member.
//! - S16: it signs that a height was not final before a nonce only with a live share of that height's epoch, and only
//!   if it had no certificate of that or a higher height when the nonce arrived.
//! - S17: a reserved vote leaves before its record; after a start it abstains from views 0 and 1 of the reserved heights.
//! - S18: it signs a manifest only if each certificate under it is valid.
//! - S19: it signs a participation report only if each score is the median of `2f + 1` or more members' signed tallies.
//! - S20: after recovery, it helps a member to repair its share of a live sharing, and asks for its own from its floor on.

#![allow(
    missing_docs,
    reason = "internal to a validator; an item is documented where its name does not suffice"
)]

mod completions;
mod endorsement;
pub mod finality;
mod keys;
pub mod migration;
mod participation;
mod parts;
pub mod readiness;
mod receipts;
mod recovery;
mod reservations;
pub mod rules;
mod signer;
mod signing_state;
#[cfg(any(test, feature = "test-support"))]
pub mod test_support;
mod wal;

pub use completions::{CheckedCompletion, Exemption, is_endorser_exempt};
pub use endorsement::{CheckedEntry, OpenInputs, VerifiedRegistration, count_copies};
pub use keys::repair::{RepairHelper, RepairObstacle, RepairProgress, RepairReceiver};
pub use keys::retention::Retention;
pub use keys::retirement::Retirement;
pub use keys::secrets::{
    Acknowledgement, AggregateAcknowledgement, DealerKey, ReceiverSecret, SecretAccess, SecretName,
    StoredSecret,
};
pub use participation::CheckedParticipation;
pub use parts::{CheckedPart, DamagedCompletions, PartEvidence, list_skipping_members};
pub use recovery::{MAX_REPORTED_QUORUMS, RecoveryPoll, RecoveryProof};
pub use signer::{Delivery, ObservedNonce, Signer, SigningRequest};
pub use signing_state::SigningState;
