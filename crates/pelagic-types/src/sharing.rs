//! What a certificate's `transcript_root` commits to.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use pelagic_dkg::{PublicSharing, SharingError, compute_bundle_digest};

use super::bundle_part::{BundleDigests, PART_COUNT};
use super::bytes::{Hash, encode_value};
use super::entry::{CompleteDealing, compute_ceremony_hash};
use super::identifiers::CeremonyId;
use super::object_id::ObjectId;

const TAG_V1: &str = "PELAGIC-TRANSCRIPT-V1";
const TAG_V2: &str = "PELAGIC-TRANSCRIPT-V2";
/// Precedes the digests of [`PART_COUNT`] parts, where an encoding with one part has the number of its digests.
const PARTS_TAG: u32 = u32::MAX;

/// The preimage of a `transcript_root`. `T` is [`Transcript`], or the entry hashes of a version 0.1 ceremony.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SharingRecord<T = Transcript> {
    /// The root of the source sharing; zero at genesis.
    pub previous_root: Hash,
    /// The ceremony that produced the sharing.
    pub ceremony: CeremonyId,
    /// What it was derived from.
    pub transcript: T,
    /// The encoded public polynomial and public shares.
    pub public_sharing: Vec<u8>,
}

/// All that a receiver needs to authenticate its sub-shares.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Transcript {
    /// The hash of the Open entry.
    pub open_hash: Hash,
    /// The `q` dealings, ascending by dealer.
    pub dealings: Vec<CompleteDealing>,
    /// The bundles of each part. There is one part unless the ceremony was divided (K12).
    pub bundle_digests: Vec<BundleDigests>,
}

/// A transcript of either format.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum VersionedTranscript {
    /// The hashes of the entries from the Open to the last Qualify.
    V1(Vec<Hash>),
    /// The current format.
    V2(Transcript),
}

/// A decoded [`SharingRecord`].
#[derive(Debug)]
pub struct Sharing {
    /// The root of the source sharing; zero at genesis.
    pub previous_root: Hash,
    /// The ceremony that produced it.
    pub ceremony: CeremonyId,
    /// What it was derived from.
    pub transcript: VersionedTranscript,
    /// The group key and public shares.
    pub public: Arc<PublicSharing>,
}

impl BorshSerialize for Transcript {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.open_hash, &self.dealings).serialize(writer)?;
        if self.bundle_digests.len() != 1 {
            assert_eq!(
                self.bundle_digests.len(),
                PART_COUNT,
                "K12: a transcript has one part or `PART_COUNT`"
            );
            PARTS_TAG.serialize(writer)?;
        }
        self.bundle_digests.iter().try_for_each(|digests| digests.serialize(writer))
    }
}

impl BorshDeserialize for Transcript {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (open_hash, dealings, tag): (_, _, u32) = BorshDeserialize::deserialize_reader(reader)?;
        let bundle_digests = match tag {
            PARTS_TAG => <[BundleDigests; PART_COUNT]>::deserialize_reader(reader)?.into(),
            count => vec![Vec::deserialize_reader(&mut io::Read::chain(&count.to_le_bytes()[..], reader))?],
        };
        Ok(Self { open_hash, dealings, bundle_digests })
    }
}

impl Transcript {
    /// Returns the bundles of `receiver`: at most one per part.
    pub fn list_bundles(&self, receiver: u16) -> Vec<ObjectId> {
        ObjectId::iterate_bundles(self).filter_map(|(owner, id)| (owner == receiver).then_some(id)).collect()
    }

    /// Returns the concatenation of `bundles`, and its digest unless it is empty. Returns `None` unless they are those of
    /// [`Self::list_bundles`].
    pub fn join_bundles(&self, receiver: u16, bundles: &[&[u8]]) -> Option<(Vec<u8>, Option<[u8; 32]>)> {
        let (ids, joined) = (self.list_bundles(receiver), bundles.concat());
        let ceremony_hash = compute_ceremony_hash(&self.open_hash);
        let digest = (!ids.is_empty()).then(|| compute_bundle_digest(&ceremony_hash.0, receiver, &joined));
        (ids.len() == bundles.len()
            && ids.iter().zip(bundles).all(|(id, bundle)| id.matches_encoding(bundle)))
        .then_some((joined, digest))
    }
}

impl SharingRecord {
    /// Returns the `transcript_root` and the encoding.
    pub fn encode(&self) -> (Hash, Vec<u8>) {
        let encoded = encode_value(self);
        (Hash::compute_tagged(TAG_V2, &encoded), encoded)
    }
}

impl Sharing {
    pub fn matches_root(root: &Hash, encoded: &[u8]) -> bool {
        [TAG_V2, TAG_V1].into_iter().any(|tag| Hash::compute_tagged(tag, &encoded) == *root)
    }

    /// Returns the hash of the Open in the preimage of `root`, unless version 0.1 made that. It decodes no point.
    pub fn find_open_hash(root: &Hash, encoded: &[u8]) -> Option<Hash> {
        let record: SharingRecord = borsh::from_slice(encoded).ok()?;
        (Hash::compute_tagged(TAG_V2, &encoded) == *root).then_some(record.transcript.open_hash)
    }

    /// Decodes the preimage of `root`.
    pub fn decode(
        root: &Hash,
        encoded: &[u8],
        decode_public: fn(&[u8]) -> Result<PublicSharing, SharingError>,
    ) -> Option<Self> {
        let (previous_root, ceremony, transcript, public) = if Hash::compute_tagged(TAG_V2, &encoded) == *root
        {
            let record: SharingRecord = borsh::from_slice(encoded).ok()?;
            (
                record.previous_root,
                record.ceremony,
                VersionedTranscript::V2(record.transcript),
                record.public_sharing,
            )
        } else {
            let record: SharingRecord<Vec<Hash>> = borsh::from_slice(encoded).ok()?;
            (
                record.previous_root,
                record.ceremony,
                VersionedTranscript::V1(record.transcript),
                record.public_sharing,
            )
        };
        Some(Self { previous_root, ceremony, transcript, public: Arc::new(decode_public(&public).ok()?) })
    }

    /// Returns the preimage of the root.
    pub fn encode(&self) -> Vec<u8> {
        match &self.transcript {
            VersionedTranscript::V1(transcript) => self.encode_record(transcript),
            VersionedTranscript::V2(transcript) => self.encode_record(transcript),
        }
    }

    fn encode_record(&self, transcript: impl BorshSerialize) -> Vec<u8> {
        let Self { previous_root, ceremony, .. } = *self;
        encode_value(&SharingRecord {
            previous_root,
            ceremony,
            transcript,
            public_sharing: self.public.encode(),
        })
    }

    /// Returns the transcript, unless version 0.1 made the sharing.
    pub fn get_transcript(&self) -> Option<&Transcript> {
        match &self.transcript {
            VersionedTranscript::V1(_) => None,
            VersionedTranscript::V2(transcript) => Some(transcript),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bytes::Bytes;
    use crate::test_support::create_public_sharing;

    #[test]
    fn decoded_sharing_of_either_version_encodes_to_its_preimage() {
        let (previous_root, open_hash) = (Bytes([1; 32]), Bytes([2; 32]));
        let (ceremony, public_sharing) = (CeremonyId::default(), create_public_sharing().encode());
        let transcript = (open_hash, Vec::<CompleteDealing>::new(), vec![(3u16, open_hash)]);
        let divided = Transcript {
            open_hash,
            dealings: Vec::new(),
            bundle_digests: vec![vec![(3, open_hash)]; PART_COUNT],
        };
        for (tag, encoded) in [
            (TAG_V1, encode_value(&(previous_root, ceremony, vec![open_hash], &public_sharing))),
            (TAG_V2, encode_value(&(previous_root, ceremony, transcript, &public_sharing))),
            (TAG_V2, encode_value(&(previous_root, ceremony, divided, &public_sharing))),
        ] {
            let sharing = Sharing::decode(
                &Hash::compute_tagged(tag, &encoded),
                &encoded,
                PublicSharing::decode_unchecked,
            );
            assert_eq!(sharing.unwrap().encode(), encoded);
        }
    }
}
