//! Control log entries.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use pelagic_dkg::{Complaint, Registration};

use crate::bytes::{Bytes, Hash, PeerId, encode_value};
use crate::object::compute_entry_hash;
use crate::report::CeremonyKind;

/// Names a ceremony before it opens: the `number`-th Open of control log `log`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the type's documentation names the fields")]
pub struct CeremonyKey {
    pub log: u64,
    pub number: u32,
}

/// A receiver's encryption key. It is valid for one ceremony only, so no key is used twice.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyRegistration {
    /// The ceremony that may use it.
    pub ceremony: CeremonyKey,
    /// The owner's final height; a registration made after a disk loss supersedes the earlier one.
    pub height: u64,
    /// Asks for a refresh.
    pub needs_share: bool,
    /// The key, its proof of possession and the owner's signature.
    pub proof: Registration,
}

/// Starts a ceremony, and abandons any unactivated one.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Open {
    /// Why it runs.
    pub kind: CeremonyKind,
    /// Its position.
    pub key: CeremonyKey,
    /// The root of the sitting committee.
    pub dealers: Hash,
    /// The root of the committee that receives the shares.
    pub receivers: Hash,
    /// The transcript root of the last activated sharing; zero at genesis.
    pub source: Hash,
    /// One per receiver; at least `q` are present.
    pub registrations: Vec<Option<KeyRegistration>>,
}

/// One decision of the sitting committee.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Entry {
    /// See [`Open`].
    Open(Open),
    /// Fixes at least `q` dealings, as `(dealer, hash)` in ascending order of dealer.
    Close(Vec<(u16, Hash)>),
    /// Disqualifies the dealers of these valid complaints, in ascending order of dealer.
    Qualify(Vec<Complaint>),
    /// Activates the derived sharing. For a genesis or handoff it also seals the log.
    Activate {
        /// The hash of the [`crate::object::SharingRecord`].
        transcript_root: Hash,
        /// Compressed G2 point.
        group_key: Bytes<96>,
    },
    /// Seals the log with the same members and shares.
    CarryOver,
}

/// Returns whether `hash` is that of [`Entry::CarryOver`].
pub fn is_carry_over(hash: &Hash) -> bool {
    *hash == compute_entry_hash(&encode_value(&Entry::CarryOver))
}

impl fmt::Display for CeremonyKey {
    /// Pads with zeros, so that names sort in ceremony order.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:012}-{:04}", self.log, self.number)
    }
}

impl KeyRegistration {
    /// Returns what `proof` is bound to.
    pub fn compute_context(
        genesis_hash: &Hash,
        owner: &PeerId,
        ceremony: CeremonyKey,
        height: u64,
        needs_share: bool,
    ) -> [u8; 32] {
        Hash::compute_tagged("PELAGIC-REGISTRATION-V1", &(genesis_hash, owner, ceremony, height, needs_share))
            .0
    }

    /// Orders one owner's registrations for one ceremony.
    pub(crate) fn get_rank(&self) -> u64 {
        self.height.saturating_mul(2) | u64::from(self.needs_share)
    }
}
