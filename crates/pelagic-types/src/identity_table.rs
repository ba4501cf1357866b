//! The sealed record of signed identities, and the rules for admitting an identity to a roster.
//!
//! Every Open names the table that holds once its sharing is activated, so a final certificate authenticates a table
//! through its `transcript_root`.
//!
//! # Invariant
//! If [`IdentityTable::is_spent`] holds for an identity, neither this table nor any successor admits it as a joiner.
//! Its owner may therefore erase the initial key.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use super::bytes::{Bytes, Hash, encode_value};
use super::committee::{Committee, CommitteeError};
use super::identity::{IdentityError, PublicIdentity, PublicKeys, Validity};

/// With one more record per member, the encoding fits into one message.
const MAX_UNEXPIRED_RECORD_COUNT: usize = 24_000;

/// How a valid member of a roster relates to the preceding committee.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum RosterRole {
    /// A member with the same keys and address.
    Member,
    /// A member with the same keys and another address.
    AddressChange,
    /// No member has any of its keys.
    Joiner,
}

/// A digest of [`PublicKeys`].
type Fingerprint = Bytes<16>;

/// The `initial_key_prefix` of a departure. No compressed point starts with a zero byte.
const DEPARTURE_PREFIX: Bytes<8> = Bytes([0; 8]);

/// A signed identity that a sealed roster has listed, or a departure. The `last_epoch` of a departure ends the longest
/// range that starts in the leaver's last epoch, so it lasts as long as every identity that it excludes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct Record {
    owner: Fingerprint,
    sequence: u64,
    last_epoch: u64,
    /// Only keys that one owner has signed are compared, so a prefix suffices.
    initial_key_prefix: Bytes<8>,
}

/// The unexpired identities and departures that have been sealed, and each member's newest identity. It is empty before
/// the genesis, and for a sharing of version 0.1 or 0.2.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct IdentityTable {
    /// An identity with a lower `last_epoch` has expired. It is the table's epoch unless the table has overflowed.
    min_last_epoch: u64,
    /// Ascending.
    records: Vec<Record>,
}

pub fn compute_table_hash(encoded: &[u8]) -> Hash {
    Hash::compute_tagged("PELAGIC-IDENTITY-TABLE-V1", &encoded)
}

fn compute_fingerprint(keys: &PublicKeys) -> Fingerprint {
    Bytes(*Hash::compute_tagged("PELAGIC-FINGERPRINT-V1", keys).0.first_chunk().expect("a hash has 16 bytes"))
}

impl IdentityTable {
    /// Returns the hash by which an Open names this table.
    pub fn compute_hash(&self) -> Hash {
        compute_table_hash(&encode_value(self))
    }

    /// Checks that `candidate`, which has passed [`Committee::check_member`], may be in the roster of `epoch`.
    /// `sealed` and this table are those of the preceding epoch.
    pub fn check_candidate(
        &self,
        genesis_hash: &Hash,
        sealed: &Committee,
        candidate: &PublicIdentity,
        epoch: u64,
    ) -> Result<RosterRole, IdentityError> {
        let role = match sealed.find_member(&candidate.get_keys()) {
            Some(index) if sealed.get_members()[usize::from(index)].address == candidate.address => {
                return Ok(RosterRole::Member);
            }
            Some(_) => RosterRole::AddressChange,
            None => {
                for (index, member) in (0..).zip(sealed.get_members()) {
                    if let Some(field) = member.find_shared_key(candidate) {
                        return Err(IdentityError::PartialKeyMatch { field, index });
                    }
                }
                RosterRole::Joiner
            }
        };
        if let Some(other_hash) = candidate.genesis_hash.filter(|hash| hash != genesis_hash) {
            return Err(IdentityError::WrongChain { genesis_hash: other_hash });
        }
        self.create_record(candidate, epoch).map(|_| role)
    }

    /// Checks that `roster` may be the committee of `epoch`. `sealed` and this table are those of the preceding epoch.
    pub fn check_roster(
        &self,
        genesis_hash: &Hash,
        sealed: &Committee,
        roster: &Committee,
        epoch: u64,
    ) -> Result<(), CommitteeError> {
        sealed.check_successor(roster)?;
        for (index, member) in (0..).zip(roster.get_members()) {
            self.check_candidate(genesis_hash, sealed, member, epoch)
                .map_err(|cause| CommitteeError::InvalidMember { index, cause })?;
        }
        Ok(())
    }

    /// Returns whether each identity that `roster` adds to `predecessor` is its owner's newest record. The table of a
    /// sharing of version 0.1 or 0.2 contradicts none.
    pub fn has_admitted(&self, predecessor: &Committee, roster: &Committee) -> bool {
        let is_admitted = |member: &PublicIdentity| {
            let previous = predecessor
                .find_member(&member.get_keys())
                .map(|index| &predecessor.get_members()[usize::from(index)]);
            previous.is_some_and(|previous| previous.address == member.address)
                || self.iterate_identities(compute_fingerprint(&member.get_keys())).last().is_some_and(
                    |record| {
                        member.initial_key.map(|key| key.get_prefix()) == Some(record.initial_key_prefix)
                    },
                )
        };
        *self == Self::default() || roster.get_members().iter().all(is_admitted)
    }

    /// Returns this table with a departure for each member of `sealed` that the `roster` of `epoch` omits.
    ///
    /// A member is restored (S15) without the initial keys of its unused identities, which no disk need show. So none
    /// of those may seat it again.
    pub fn add_departures(&self, sealed: &Committee, roster: &Committee, epoch: u64) -> Self {
        let keys = sealed.get_members().iter().map(PublicIdentity::get_keys);
        let departures = keys.filter(|keys| roster.find_member(keys).is_none()).map(|keys| Record {
            owner: compute_fingerprint(&keys),
            sequence: 0,
            last_epoch: Validity::new(0, epoch - 1).last_epoch,
            initial_key_prefix: DEPARTURE_PREFIX,
        });
        let mut records = Vec::from_iter(self.records.iter().copied().chain(departures));
        records.sort();
        Self { records, ..*self }
    }

    /// Returns the table of `epoch`, whose committee is the valid `roster`, whichever chain its identities name.
    pub fn derive_successor(&self, roster: &Committee, epoch: u64) -> Self {
        self.record_identities(roster, epoch, |_| true)
    }

    /// Like [`Self::derive_successor`], but skips a staying member's identity for another chain. Its sequence would make
    /// that member's identities for this chain stale.
    pub fn derive_handoff_successor(&self, genesis_hash: &Hash, roster: &Committee, epoch: u64) -> Self {
        self.record_identities(roster, epoch, |member| {
            member.genesis_hash.is_none_or(|hash| hash == *genesis_hash)
        })
    }

    fn record_identities(
        &self,
        roster: &Committee,
        epoch: u64,
        is_recorded: impl Fn(&&PublicIdentity) -> bool,
    ) -> Self {
        let (mut records, members) = (self.records.clone(), roster.get_members().iter().filter(is_recorded));
        records.extend(members.filter_map(|member| self.create_record(member, epoch).ok()));
        records.sort();
        Self { records, ..*self }.derive_default_successor(roster, epoch)
    }

    /// Returns the table of `epoch` if `committee` continues without a roster. It records no identity, because
    /// `committee_root` does not cover the signed fields, and a stored or fetched committee lacks them.
    pub fn derive_default_successor(&self, committee: &Committee, epoch: u64) -> Self {
        let (members, records) = (committee.get_members(), &self.records);
        let mut min_last_epoch = self.min_last_epoch.max(epoch);
        if let Some(index) = records.len().checked_sub(MAX_UNEXPIRED_RECORD_COUNT + 1) {
            let mut last_epochs: Vec<u64> = records.iter().map(|record| record.last_epoch).collect();
            min_last_epoch = min_last_epoch.max(last_epochs.select_nth_unstable(index).1.saturating_add(1));
        }
        let owners: BTreeSet<Fingerprint> =
            members.iter().map(|member| compute_fingerprint(&member.get_keys())).collect();
        let mut retained = Vec::new();
        for (index, record) in records.iter().enumerate() {
            let is_newest = records.get(index + 1).is_none_or(|next| next.owner != record.owner);
            if record.last_epoch >= min_last_epoch || (is_newest && owners.contains(&record.owner)) {
                retained.push(*record);
            }
        }
        Self { min_last_epoch, records: retained }
    }

    /// Returns whether no later roster can add the identity of `owner` that has `validity`, or that is unsigned.
    pub fn is_spent(&self, owner: &PublicKeys, validity: Option<Validity>) -> bool {
        let Some(Validity { sequence, first_epoch, last_epoch }) = validity else { return true };
        let owner = compute_fingerprint(owner);
        // The record must last as long as the identity that it excludes.
        let excludes_identity =
            |record: &Record| record.sequence >= sequence && record.last_epoch >= last_epoch;
        last_epoch < self.min_last_epoch
            || self.iterate_identities(owner).any(excludes_identity)
            || self.has_left_since(owner, first_epoch)
    }

    /// Returns whether a record shows that a sealed committee has listed `owner`.
    pub fn has_listed(&self, owner: &PublicKeys) -> bool {
        !self.find_records(compute_fingerprint(owner)).is_empty()
    }

    /// Returns the index of `identity`, whose signature is valid, among its owner's records, oldest first.
    pub fn find_record_index(&self, identity: &PublicIdentity) -> Option<usize> {
        let (initial_key, validity) = identity.initial_key.zip(identity.validity)?;
        self.iterate_identities(compute_fingerprint(&identity.get_keys())).position(|record| {
            (record.sequence, record.initial_key_prefix) == (validity.sequence, initial_key.get_prefix())
        })
    }

    /// Returns the record of `identity` if it is signed, valid in `epoch` and new.
    fn create_record(&self, identity: &PublicIdentity, epoch: u64) -> Result<Record, IdentityError> {
        let (initial_key, Validity { sequence, first_epoch, last_epoch }) =
            identity.initial_key.zip(identity.validity).ok_or(IdentityError::Unsigned)?;
        if epoch < first_epoch {
            return Err(IdentityError::NotYetValid { first_epoch, epoch });
        }
        let min_last_epoch = self.min_last_epoch.max(epoch);
        if last_epoch < min_last_epoch {
            return Err(IdentityError::Expired { last_epoch, min_last_epoch, epoch });
        }
        let (owner, initial_key_prefix) =
            (compute_fingerprint(&identity.get_keys()), initial_key.get_prefix());
        if self.iterate_identities(owner).any(|record| record.initial_key_prefix == initial_key_prefix) {
            return Err(IdentityError::InitialKeyUsed);
        }
        match self.iterate_identities(owner).last() {
            Some(newest) if sequence <= newest.sequence => {
                Err(IdentityError::StaleSequence { sequence, sealed_sequence: newest.sequence })
            }
            _ if self.has_left_since(owner, first_epoch) => {
                Err(IdentityError::PrecedesDeparture { first_epoch })
            }
            _ => Ok(Record { owner, sequence, last_epoch, initial_key_prefix }),
        }
    }

    /// Returns whether `owner` has left a committee of `first_epoch` or later.
    fn has_left_since(&self, owner: Fingerprint, first_epoch: u64) -> bool {
        let last_epoch = Validity::new(0, first_epoch).last_epoch;
        let mut records = self.find_records(owner).iter();
        records.any(|record| record.initial_key_prefix == DEPARTURE_PREFIX && record.last_epoch >= last_epoch)
    }

    /// Like [`Self::find_records`], without the departures.
    fn iterate_identities(&self, owner: Fingerprint) -> impl Iterator<Item = &Record> {
        self.find_records(owner).iter().filter(|record| record.initial_key_prefix != DEPARTURE_PREFIX)
    }

    /// Returns the records of `owner`, ascending by sequence.
    fn find_records(&self, owner: Fingerprint) -> &[Record] {
        let start = self.records.partition_point(|record| record.owner < owner);
        let count = self.records[start..].partition_point(|record| record.owner == owner);
        &self.records[start..][..count]
    }
}

#[cfg(test)]
mod tests;
