//! Control log entries, and the drafts from which members derive them.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use pelagic_dkg::{Complaint, Format, Registration};

use super::aggregate::Aggregate;
use super::bundle_part::BundleDigests;
use super::bytes::{Bytes, Hash, encode_value};
use super::identifiers::{CeremonyId, LogPosition, PeerId};
use super::report::CeremonyKind;

/// The first byte of an [`OpenHeader`] by its [`OpenVersion`]. One of version 1 starts with its [`CeremonyKind`].
const HEADER_V2_TAG: u8 = 0x83;
const HEADER_V3_TAG: u8 = 0x84;

/// The first byte of an encoded [`Entry`]. Lower ones are those of a [`LegacyEntry`].
const CARRY_OVER_TAG: u8 = 4;
const OPEN_TAG: u8 = 5;
const ACTIVATE_TAG: u8 = 6;

/// An entry of version 0.1. It is read from stored logs, and decided if it had a vote quorum at the upgrade, but never
/// proposed.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the field names are self-describing")]
pub enum LegacyEntry {
    /// Each registration has a ceremony and a height before it.
    Open { header: OpenHeader, registrations: Vec<Option<(CeremonyId, u64, KeyRegistration)>> },
    /// Dealers with the hashes of their dealings.
    Close(Vec<(u16, Hash)>),
    /// Disqualifies the accused dealers.
    Qualify(Vec<Complaint>),
    /// Like [`Entry::Activate`].
    Activate(Activation),
}

/// One decision of the current committee.
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(missing_docs, reason = "the field names are self-describing")]
pub enum Entry {
    /// A decision of version 0.1.
    Legacy(LegacyEntry),
    /// Seals the log with the same members and shares.
    CarryOver,
    /// Starts a ceremony, and abandons any unactivated one.
    Open(Open),
    /// Activates a sharing. For a genesis or handoff it also seals the log. Both lists ascend by dealer.
    Activate { activation: Activation, dealers: Vec<u16>, complaints: Vec<Complaint> },
}

/// The parameters of a ceremony.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct OpenHeader {
    /// Why it runs.
    pub kind: CeremonyKind,
    /// The position of the Open.
    pub ceremony: CeremonyId,
    /// The root of the current committee.
    pub dealers: Hash,
    /// The root of the committee that receives the shares.
    pub receivers: Hash,
    /// The transcript root of the newest activated sharing; zero at genesis.
    pub source: Hash,
    pub version: OpenVersion,
}

/// The rules by which an Open was made. Only the last is proposed; the others are stored, or finish after an upgrade.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum OpenVersion {
    /// Of releases 0.1 and 0.2.
    V1,
    /// Of release 0.3, which kept a table of the used identities.
    V2 { table_hash: Hash },
    /// Names the authentication key of each unregistered receiver (M3).
    V3,
}

/// The entry that starts a ceremony.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Open {
    /// The parameters.
    pub header: OpenHeader,
    /// One per receiver. At least `q` are fresh.
    pub keys: Vec<ReceiverKey>,
}

/// The key to which dealers encrypt a receiver's sub-share.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ReceiverKey {
    /// Registered for this Open.
    Fresh(KeyRegistration),
    /// The receiver's authentication key. Before [`OpenVersion::V3`], its key in the source sharing or a joiner's initial
    /// key; with `None` it got no share.
    Unregistered(Option<Bytes<48>>),
}

/// A receiver's encryption key, signed for one log position.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyRegistration {
    /// Asks for a refresh.
    pub needs_share: bool,
    /// The key, its proof of possession and the owner's signature.
    pub proof: Registration,
}

/// The sharing that an entry activates.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Activation {
    /// The hash of the [`super::sharing::SharingRecord`].
    pub transcript_root: Hash,
    /// Compressed G2 point.
    pub group_key: Bytes<96>,
}

/// Names a dealing and the completion that covers all its receivers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the field names are self-describing")]
pub struct CompleteDealing {
    pub dealer: u16,
    pub dealing_hash: Hash,
    pub completion_hash: Hash,
}

/// What a proposer circulates. Each endorser derives the entry from it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the field names are self-describing")]
pub enum Draft {
    /// The entry itself.
    Open(Open),
    /// `q` dealings, and complaints against other dealers. Both ascend by dealer. `part_digests` is empty unless the
    /// ceremony is divided (K12).
    Activate { dealings: Vec<CompleteDealing>, complaints: Vec<Complaint>, part_digests: Vec<BundleDigests> },
    /// An Activate of `aggregate`, with the sum of every receiver's signature on it (K11).
    Aggregate { aggregate: Aggregate, acknowledgements: Bytes<48> },
}

impl Entry {
    /// Returns the hash on which the committee agrees.
    pub fn compute_hash(&self) -> Hash {
        compute_entry_hash(&encode_value(self))
    }

    /// Returns the parameters of the ceremony that this entry opens.
    pub fn get_open_header(&self) -> Option<&OpenHeader> {
        match self {
            Self::Legacy(LegacyEntry::Open { header, .. }) | Self::Open(Open { header, .. }) => Some(header),
            _ => None,
        }
    }

    /// Returns the sharing that this entry activates.
    pub fn get_activation(&self) -> Option<&Activation> {
        match self {
            Self::Legacy(LegacyEntry::Activate(activation)) | Self::Activate { activation, .. } => {
                Some(activation)
            }
            _ => None,
        }
    }
}

pub fn compute_entry_hash(encoded: &[u8]) -> Hash {
    Hash::compute_tagged("PELAGIC-ENTRY-V1", &encoded)
}

/// Returns the identifier to which dealings are bound. The Open's registrations bind it to the chain.
pub fn compute_ceremony_hash(open_hash: &Hash) -> Hash {
    Hash::compute_tagged("PELAGIC-CEREMONY-V1", open_hash)
}

impl BorshSerialize for Entry {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Legacy(entry) => entry.serialize(writer),
            Self::CarryOver => CARRY_OVER_TAG.serialize(writer),
            Self::Open(open) => (OPEN_TAG, open).serialize(writer),
            Self::Activate { activation, dealers, complaints } => {
                (ACTIVATE_TAG, activation, dealers, complaints).serialize(writer)
            }
        }
    }
}

impl BorshDeserialize for Entry {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Ok(match u8::deserialize_reader(reader)? {
            CARRY_OVER_TAG => Self::CarryOver,
            OPEN_TAG => Self::Open(Open::deserialize_reader(reader)?),
            ACTIVATE_TAG => {
                let (activation, dealers, complaints) = BorshDeserialize::deserialize_reader(reader)?;
                Self::Activate { activation, dealers, complaints }
            }
            tag => Self::Legacy(LegacyEntry::deserialize_reader(&mut [tag].as_slice().chain(reader))?),
        })
    }
}

impl OpenHeader {
    /// Returns the root of the source sharing, if the ceremony is a refresh.
    pub fn find_refresh_source(&self) -> Option<Hash> {
        (self.kind == CeremonyKind::Refresh).then_some(self.source)
    }

    /// Returns the root of the source sharing, which a genesis lacks.
    pub fn get_source(&self) -> Option<Hash> {
        (self.kind != CeremonyKind::Genesis).then_some(self.source)
    }

    /// Returns the format of the ceremony's dealings, encryptions and bundles.
    pub fn get_format(&self) -> Format {
        if self.version == OpenVersion::V1 { Format::V1 } else { Format::V2 }
    }
}

impl BorshSerialize for OpenHeader {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        match self.version {
            OpenVersion::V1 => {}
            OpenVersion::V2 { table_hash } => (HEADER_V2_TAG, table_hash).serialize(writer)?,
            OpenVersion::V3 => HEADER_V3_TAG.serialize(writer)?,
        }
        (self.kind, self.ceremony, self.dealers, self.receivers, self.source).serialize(writer)
    }
}

impl BorshDeserialize for OpenHeader {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (version, kind) = match u8::deserialize_reader(reader)? {
            HEADER_V2_TAG => {
                let (table_hash, kind) = BorshDeserialize::deserialize_reader(reader)?;
                (OpenVersion::V2 { table_hash }, kind)
            }
            HEADER_V3_TAG => (OpenVersion::V3, CeremonyKind::deserialize_reader(reader)?),
            kind => (OpenVersion::V1, borsh::from_slice(&[kind])?),
        };
        let (ceremony, dealers, receivers, source) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { kind, ceremony, dealers, receivers, source, version })
    }
}

impl Open {
    /// Returns the receivers whose registrations ask for a refresh.
    pub fn iterate_requesters(&self) -> impl Iterator<Item = u16> {
        (0..=u16::MAX).zip(&self.keys).filter_map(|(receiver, key)| {
            matches!(key, ReceiverKey::Fresh(registration) if registration.needs_share).then_some(receiver)
        })
    }

    /// Returns each receiver's compressed encryption key.
    pub fn list_encryption_keys(&self) -> Vec<Option<[u8; 48]>> {
        self.keys.iter().map(|key| Some(key.get_encryption_key()?.0)).collect()
    }
}

impl ReceiverKey {
    /// Returns the compressed encryption key.
    pub fn get_encryption_key(&self) -> Option<Bytes<48>> {
        match self {
            Self::Fresh(registration) => Some(Bytes(registration.proof.encryption_key)),
            Self::Unregistered(key) => *key,
        }
    }
}

impl KeyRegistration {
    /// Returns what `proof` is bound to.
    pub fn compute_context(
        genesis_hash: &Hash,
        owner: &PeerId,
        position: LogPosition,
        needs_share: bool,
    ) -> [u8; 32] {
        Hash::compute_tagged("PELAGIC-REGISTRATION-V2", &(genesis_hash, owner, position, needs_share)).0
    }
}

impl Draft {
    /// Returns the hash by which it is announced and fetched.
    pub fn compute_hash(&self) -> Hash {
        Hash::compute_tagged("PELAGIC-DRAFT-V1", self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::Fixture;

    #[test]
    fn draft_with_more_keys_than_member_indices_causes_no_overflow() {
        let keys = vec![ReceiverKey::Unregistered(None); 1 << 16];
        let open = Open { header: Fixture::new(4).create_genesis_header(), keys };
        assert_eq!(open.iterate_requesters().next(), None);
    }
}
