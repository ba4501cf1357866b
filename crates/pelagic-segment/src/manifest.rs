//! The list of a segment's chunks, and the group key's signature on it.
//!
//! ```text
//! manifest = version (1) || first_height (8) || height_count (4) || SHA-256 of each chunk
//! seal     = manifest || signature (48), or manifest || participation report
//! digest   = SHA-256("PELAGIC-SEGMENT-V1" || SHA-256(chain_id) || manifest)
//! ```
//!
//! A participation report contains that digest, so its signature seals the manifest too, and no server can omit it.

use std::io;
use std::ops::{Deref, RangeInclusive};

use pelagic_certificate::{
    MAX_PARTICIPATION_SIZE, Participation, ParticipationBody, SIGNATURE_SIZE, TrustAnchor,
};
use pelagic_crypto::bls::HashedMessage;
use pelagic_crypto::sha256::{Sha256, compute_sha256};

use crate::{CHUNK_HEIGHT_COUNT, Chunk, MAX_SEGMENT_HEIGHT_COUNT, SegmentFile, SegmentLayout, SegmentStore};

const VERSION: u8 = 1;
const HEADER_SIZE: usize = 1 + 8 + 4;
/// The size limit of an encoded manifest or seal in bytes.
pub const MAX_MANIFEST_SIZE: usize =
    HEADER_SIZE + 32 * (MAX_SEGMENT_HEIGHT_COUNT / CHUNK_HEIGHT_COUNT) as usize + MAX_PARTICIPATION_SIZE;

/// Why a manifest or seal was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ManifestError {
    #[error("the {size} bytes are not a manifest of version 1 for segment {segment}")]
    Malformed { segment: u64, size: usize },
    #[error("the manifest of segment {segment} has no signature")]
    MissingSignature { segment: u64 },
    #[error("the seal of segment {segment} is invalid under the group public key")]
    InvalidSignature { segment: u64 },
}

/// The chunk hashes of a segment, or of its first heights. It proves nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Manifest {
    segment: u64,
    heights: RangeInclusive<u64>,
    is_whole: bool,
    chunk_hashes: Vec<[u8; 32]>,
}

/// The manifest of a whole segment, with a valid signature.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Seal {
    manifest: Manifest,
    signature: SealSignature,
}

/// What follows the manifest in a seal.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SealSignature {
    /// The participation in the epoch that the segment ends, if the seal has it.
    pub report: Option<ParticipationBody>,
    /// On [`Manifest::compute_seal_digest`].
    pub point: [u8; SIGNATURE_SIZE],
}

/// A verified seal, or a manifest whose certificates must be verified one by one.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the type's documentation names the variants")]
pub enum SealedOrUnsealed {
    Sealed(Seal),
    Unsealed(Manifest),
}

impl Manifest {
    /// Returns the manifest of the first `height_count` heights of `segment`, if `chunk_hashes` has one hash per chunk.
    pub fn new(
        layout: &SegmentLayout,
        segment: u64,
        height_count: u64,
        chunk_hashes: Vec<[u8; 32]>,
    ) -> Option<Self> {
        let (first, segment_last) = layout.compute_heights(segment)?.into_inner();
        let last = first.checked_add(height_count.checked_sub(1)?)?;
        (last <= segment_last && chunk_hashes.len() as u64 == height_count.div_ceil(CHUNK_HEIGHT_COUNT))
            .then_some(Self { segment, heights: first..=last, is_whole: last == segment_last, chunk_hashes })
    }

    /// Decodes a manifest of `segment`, and returns it with its unverified signature, if it has one.
    pub fn decode(
        layout: &SegmentLayout,
        segment: u64,
        bytes: &[u8],
    ) -> Result<(Self, Option<SealSignature>), ManifestError> {
        let decode_fields = || {
            let (&[VERSION], rest) = bytes.split_first_chunk()? else { return None };
            let (first_height, rest) = rest.split_first_chunk()?;
            let (height_count, rest) = rest.split_first_chunk()?;
            let height_count = u64::from(u32::from_be_bytes(*height_count));
            let (hashes, signature) =
                rest.split_at_checked(32 * height_count.div_ceil(CHUNK_HEIGHT_COUNT) as usize)?;
            let manifest = Self::new(layout, segment, height_count, hashes.as_chunks().0.to_vec())?;
            let signature = if signature.is_empty() { None } else { Some(SealSignature::decode(signature)?) };
            (*manifest.heights.start() == u64::from_be_bytes(*first_height)
                && (manifest.is_whole || signature.is_none()))
            .then_some((manifest, signature))
        };
        decode_fields().ok_or(ManifestError::Malformed { segment, size: bytes.len() })
    }

    /// Returns the encoding, without a signature.
    pub fn encode(&self) -> Vec<u8> {
        let (first_height, height_count) = (self.heights.start(), self.heights.clone().count() as u32);
        [
            &[VERSION][..],
            &first_height.to_be_bytes(),
            &height_count.to_be_bytes(),
            self.chunk_hashes.as_flattened(),
        ]
        .concat()
    }

    /// Returns the message that a seal without a participation report signs.
    pub fn compute_digest(&self, chain_id: &str) -> [u8; 32] {
        Sha256::new()
            .chain(b"PELAGIC-SEGMENT-V1")
            .chain(compute_sha256(chain_id.as_bytes()))
            .chain(self.encode())
            .finalize()
    }

    /// Returns the message that a seal with `report` signs, unless that names another manifest.
    pub fn compute_seal_digest(
        &self,
        chain_id: &str,
        report: Option<&ParticipationBody>,
    ) -> Option<[u8; 32]> {
        let digest = self.compute_digest(chain_id);
        match report {
            Some(report) => (report.manifest_digest == digest).then(|| report.compute_digest(chain_id)),
            None => Some(digest),
        }
    }

    /// Returns the index of the segment.
    pub fn get_segment(&self) -> u64 {
        self.segment
    }

    /// Returns the heights of its chunks.
    pub fn get_heights(&self) -> RangeInclusive<u64> {
        self.heights.clone()
    }

    /// Returns whether it covers the whole segment.
    pub fn is_whole(&self) -> bool {
        self.is_whole
    }

    /// Returns its chunks, in ascending order.
    pub fn iterate_chunks(&self) -> impl DoubleEndedIterator<Item = Chunk> + ExactSizeIterator {
        self.chunk_hashes.iter().enumerate().map(|(index, hash)| {
            let first_height = self.heights.start() + index as u64 * CHUNK_HEIGHT_COUNT;
            let height_count = CHUNK_HEIGHT_COUNT.min(self.heights.end() - first_height + 1) as usize;
            Chunk { first_height, height_count, hash: *hash }
        })
    }

    /// Returns the chunk that contains `height`.
    pub fn find_chunk(&self, height: u64) -> Option<Chunk> {
        self.iterate_chunks().find(|chunk| chunk.get_heights().contains(&height))
    }
}

impl SealSignature {
    fn decode(bytes: &[u8]) -> Option<Self> {
        Some(match bytes.try_into() {
            Ok(point) => Self { report: None, point },
            Err(_) => {
                let Participation { body, signature } = Participation::decode(bytes).ok()?;
                Self { report: Some(body), point: signature }
            }
        })
    }
}

impl From<[u8; SIGNATURE_SIZE]> for SealSignature {
    fn from(point: [u8; SIGNATURE_SIZE]) -> Self {
        Self { report: None, point }
    }
}

impl Seal {
    /// Verifies `signature` on `manifest`.
    pub fn verify_signature(
        manifest: Manifest,
        signature: impl Into<SealSignature>,
        anchor: &TrustAnchor,
    ) -> Result<Self, ManifestError> {
        let signature = signature.into();
        let digest = manifest.compute_seal_digest(anchor.get_chain_id(), signature.report.as_ref());
        let is_valid = digest.is_some_and(|digest| {
            anchor.get_group_key().verify_encoded(&HashedMessage::hash(&digest), &signature.point, None)
        });
        if !is_valid || !manifest.is_whole {
            return Err(ManifestError::InvalidSignature { segment: manifest.segment });
        }
        Ok(Self { manifest, signature })
    }

    /// Decodes and verifies a seal of `segment`.
    pub fn verify_encoding(anchor: &TrustAnchor, segment: u64, bytes: &[u8]) -> Result<Self, ManifestError> {
        match SealedOrUnsealed::verify_encoding(anchor, segment, bytes)? {
            SealedOrUnsealed::Sealed(seal) => Ok(seal),
            SealedOrUnsealed::Unsealed(_) => Err(ManifestError::MissingSignature { segment }),
        }
    }

    /// Returns the stored seal of `segment`. Its signature was verified before it was written.
    pub fn read_from(
        store: &dyn SegmentStore,
        layout: &SegmentLayout,
        segment: u64,
    ) -> io::Result<Option<Self>> {
        let bytes = store.read_file(SegmentFile::Seal { segment })?;
        let decoded = bytes.and_then(|bytes| Manifest::decode(layout, segment, &bytes).ok());
        Ok(decoded.and_then(|(manifest, signature)| Some(Self { manifest, signature: signature? })))
    }

    /// Stores it durably. It follows [`Chunk::accept_bytes`] for each chunk that the store could not read.
    pub fn write_to(&self, store: &dyn SegmentStore) -> io::Result<()> {
        store.write_file(SegmentFile::Seal { segment: self.segment }, &self.encode())
    }

    /// Returns the manifest and the signature.
    pub fn encode(&self) -> Vec<u8> {
        let report = self.signature.report.as_ref().map(ParticipationBody::encode);
        [&self.manifest.encode()[..], &report.unwrap_or_default(), &self.signature.point].concat()
    }

    /// Returns the participation report, if the seal has one.
    pub fn into_participation(self) -> Option<Participation> {
        Some(Participation { body: self.signature.report?, signature: self.signature.point })
    }
}

impl SealedOrUnsealed {
    /// Decodes a manifest of `segment`, and verifies its signature if it has one.
    pub fn verify_encoding(anchor: &TrustAnchor, segment: u64, bytes: &[u8]) -> Result<Self, ManifestError> {
        match Manifest::decode(&SegmentLayout::from_anchor(anchor), segment, bytes)? {
            (manifest, Some(signature)) => {
                Seal::verify_signature(manifest, signature, anchor).map(Self::Sealed)
            }
            (manifest, None) => Ok(Self::Unsealed(manifest)),
        }
    }

    /// Returns the manifest, and the signature if it has one.
    pub fn encode(&self) -> Vec<u8> {
        match self {
            Self::Sealed(seal) => seal.encode(),
            Self::Unsealed(manifest) => manifest.encode(),
        }
    }

    /// Returns what vouches for the certificates of its chunks.
    pub fn get_trust(&self) -> crate::ChunkTrust {
        match self {
            Self::Sealed(_) => crate::ChunkTrust::Seal,
            Self::Unsealed(_) => crate::ChunkTrust::Signatures,
        }
    }
}

impl Deref for Seal {
    type Target = Manifest;

    fn deref(&self) -> &Manifest {
        &self.manifest
    }
}

impl Deref for SealedOrUnsealed {
    type Target = Manifest;

    fn deref(&self) -> &Manifest {
        match self {
            Self::Sealed(seal) => seal,
            Self::Unsealed(manifest) => manifest,
        }
    }
}
