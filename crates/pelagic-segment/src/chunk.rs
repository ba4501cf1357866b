//! Reads a chunk by its hash, and verifies one that an untrusted source has sent.

use std::io;
use std::ops::RangeInclusive;

use pelagic_certificate::{
    Certificate, CertificateError, FinalCertificate, TrustAnchor, verify_final_certificates,
};
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::sha256::compute_sha256;

use crate::store::read_sparse_records;
use crate::variants::{Variant, Variants, read_variants, write_variants};
use crate::{SegmentStore, read_records};

/// The concatenated final certificates of consecutive heights, named by their SHA-256 hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the field names are self-describing")]
pub struct Chunk {
    pub first_height: u64,
    pub height_count: usize,
    pub hash: [u8; 32],
}

/// Proves that a chunk has only valid final certificates of its heights.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CheckedChunk(Chunk);

/// The result of [`Chunk::accept_bytes`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AcceptedChunk {
    /// It holds whether or not `absent` is inserted.
    pub proof: CheckedChunk,
    /// The certificates of the heights that the store lacks, for the caller to insert.
    pub absent: Vec<FinalCertificate>,
}

impl CheckedChunk {
    /// Returns the chunk.
    pub fn get_chunk(&self) -> Chunk {
        self.0
    }
}

/// What shows that the certificates of a chunk are valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChunkTrust {
    /// A verified [`crate::Seal`] lists its hash.
    Seal,
    /// Nothing but their own signatures.
    Signatures,
}

/// Why the bytes of a chunk were refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ChunkError {
    #[error("the chunk at height {first_height} does not have the hash that its manifest lists")]
    WrongHash { first_height: u64 },
    #[error("the chunk at height {first_height} does not have the heights that its manifest lists")]
    WrongHeights { first_height: u64 },
    #[error(transparent)]
    InvalidCertificate(#[from] CertificateError),
    /// Both certificates are valid, so more than `f` members were faulty.
    #[error("the valid certificates at heights {} and {} conflict", .0[0].body.height, .0[1].body.height)]
    Conflict(Box<[Certificate; 2]>),
}

impl Chunk {
    /// Returns the chunk whose contents are `bytes`.
    pub fn from_bytes(first_height: u64, height_count: usize, bytes: &[u8]) -> Self {
        Self { first_height, height_count, hash: compute_sha256(bytes) }
    }

    /// Returns the chunk of the stored records of `heights`, unless one is missing.
    pub fn hash_records(store: &dyn SegmentStore, heights: RangeInclusive<u64>) -> io::Result<Option<Self>> {
        let (first_height, height_count) = (*heights.start(), heights.clone().count());
        let bytes = read_records(store, heights)?;
        Ok(bytes.map(|bytes| Self::from_bytes(first_height, height_count, &bytes)))
    }

    /// Returns the heights of its certificates.
    pub fn get_heights(&self) -> RangeInclusive<u64> {
        self.first_height..=self.first_height + (self.height_count as u64 - 1)
    }

    /// Returns whether `bytes` have its hash.
    pub fn matches_bytes(&self, bytes: &[u8]) -> bool {
        compute_sha256(bytes) == self.hash
    }

    /// Returns its bytes, if the stored records, or those with their sealed variants, have its hash.
    pub fn read_bytes(&self, store: &dyn SegmentStore) -> io::Result<Option<Vec<u8>>> {
        read_records(store, self.get_heights())?.map_or(Ok(None), |bytes| self.restore_bytes(store, bytes))
    }

    /// Returns its bytes, if `bytes`, or their certificates with the sealed variants of `store`, have its hash.
    pub fn restore_bytes(&self, store: &dyn SegmentStore, bytes: Vec<u8>) -> io::Result<Option<Vec<u8>>> {
        if self.matches_bytes(&bytes) {
            return Ok(Some(bytes));
        }
        let variants = read_variants(store, self.first_height)?;
        if variants.is_empty() {
            return Ok(None);
        }
        let records = Certificate::decode_final_sequence(&bytes).unwrap_or_default();
        let sealed = records.iter().map(|record| {
            variants.get(&record.body.height).map_or(record, |variant| &variant.sealed).encode()
        });
        Ok(Some(Vec::from_iter(sealed).concat()).filter(|bytes| self.matches_bytes(bytes)))
    }

    /// Returns a proof if [`Self::read_bytes`] succeeds.
    pub fn check_records(&self, store: &dyn SegmentStore) -> io::Result<Option<CheckedChunk>> {
        Ok(self.read_bytes(store)?.map(|_| CheckedChunk(*self)))
    }

    /// Returns the stored certificates of a chunk that a verified seal lists, if they are all valid. It relies on no earlier
    /// check of the store, and verifies the signatures of only those that differ from the sealed ones.
    pub fn audit_records(
        &self,
        store: &dyn SegmentStore,
        anchor: &TrustAnchor,
        rng: &mut RandomGenerator,
    ) -> io::Result<Option<Vec<FinalCertificate>>> {
        let Some(bytes) = read_records(store, self.get_heights())? else { return Ok(None) };
        let records = match self.decode_bytes(&bytes) {
            Ok(records) => Some(records),
            Err(_) => self.read_bytes(store)?.and_then(|sealed| {
                let (sealed, records) =
                    (self.decode_bytes(&sealed).ok()?, Certificate::decode_final_sequence(&bytes).ok()?);
                let variants = records.iter().zip(&sealed).filter(|(record, sealed)| record != sealed);
                let variants = variants.map(|(record, _)| record.clone()).collect();
                verify_final_certificates(variants, anchor, rng).is_ok().then_some(records)
            }),
        };
        Ok(records
            .map(|records| records.into_iter().map(FinalCertificate::from_verified_unchecked).collect()))
    }

    /// Verifies `bytes`.
    ///
    /// With [`ChunkTrust::Seal`], it stores the variants, after which [`Self::read_bytes`] succeeds. With
    /// [`ChunkTrust::Signatures`], it verifies each certificate that differs from the stored record, and writes nothing.
    pub fn accept_bytes(
        &self,
        store: &dyn SegmentStore,
        anchor: &TrustAnchor,
        bytes: &[u8],
        trust: ChunkTrust,
        rng: &mut RandomGenerator,
    ) -> io::Result<Result<AcceptedChunk, ChunkError>> {
        let certificates = match self.decode_bytes(bytes) {
            Ok(certificates) => certificates,
            Err(error) => return Ok(Err(error)),
        };
        let (first, last) = self.get_heights().into_inner();
        let records = read_sparse_records(store, first.saturating_sub(1)..=last.saturating_add(1))?;
        let records = Vec::from_iter(records.values().filter_map(|record| Certificate::decode(record).ok()));
        let find_record = |height| {
            records
                .binary_search_by_key(&height, |record| record.body.height)
                .ok()
                .map(|index| &records[index])
        };
        let is_new = |certificate: &&Certificate| find_record(certificate.body.height) != Some(certificate);
        if trust == ChunkTrust::Signatures
            && let Err(error) =
                verify_final_certificates(certificates.iter().filter(is_new).cloned().collect(), anchor, rng)
        {
            return Ok(Err(error.into()));
        }
        if let Some(pair) = find_conflict(&certificates, &records) {
            return Ok(Err(ChunkError::Conflict(Box::new(pair.map(Certificate::clone)))));
        }
        let (earlier, lost) = (read_variants(store, first)?, store.list_lost_variants(&certificates)?);
        if earlier.is_empty()
            && lost.is_empty()
            && !records.iter().any(|record| self.get_heights().contains(&record.body.height))
        {
            let absent = certificates.into_iter().map(FinalCertificate::from_verified_unchecked).collect();
            return Ok(Ok(AcceptedChunk { proof: CheckedChunk(*self), absent }));
        }
        let (mut variants, mut absent) = (Variants::new(), Vec::with_capacity(certificates.len()));
        for sealed in certificates {
            let height = sealed.body.height;
            let record = find_record(height);
            // The file has only a checksum.
            let find_earlier = || earlier.get(&height)?.own.clone().verify_final(anchor).ok();
            let find_lost = || lost.iter().find(|variant| variant.body.height == height);
            let own = record
                .or_else(find_lost)
                .cloned()
                .or_else(|| find_earlier().map(FinalCertificate::into_inner));
            let served = match own.filter(|own| *own != sealed) {
                Some(own) => variants.entry(height).or_insert(Variant { own, sealed }).own.clone(),
                None => sealed,
            };
            absent.extend(record.is_none().then(|| FinalCertificate::from_verified_unchecked(served)));
        }
        if trust == ChunkTrust::Seal && variants != earlier {
            write_variants(store, first, &variants)?;
        }
        Ok(Ok(AcceptedChunk { proof: CheckedChunk(*self), absent }))
    }

    /// Returns the certificates of `bytes`, if they have its hash and heights. It verifies no signature.
    fn decode_bytes(&self, bytes: &[u8]) -> Result<Vec<Certificate>, ChunkError> {
        let first_height = self.first_height;
        if !self.matches_bytes(bytes) {
            return Err(ChunkError::WrongHash { first_height });
        }
        let certificates = Certificate::decode_final_sequence(bytes)?;
        if !certificates.iter().map(|certificate| certificate.body.height).eq(self.get_heights()) {
            return Err(ChunkError::WrongHeights { first_height });
        }
        Ok(certificates)
    }
}

/// Returns two adjacent `certificates` that conflict, or one of the `records` with the nearest certificate.
fn find_conflict<'a>(
    certificates: &'a [Certificate],
    records: &'a [Certificate],
) -> Option<[&'a Certificate; 2]> {
    let find_nearest = |record: &Certificate| {
        let index = record.body.height.saturating_sub(certificates[0].body.height) as usize;
        &certificates[index.min(certificates.len() - 1)]
    };
    let adjacent = certificates.array_windows().map(|[lower, upper]| [lower, upper]);
    let mut pairs = adjacent.chain(records.iter().map(|record| [record, find_nearest(record)]));
    pairs.find(|[first, second]| first.body.conflicts_with(&second.body))
}
