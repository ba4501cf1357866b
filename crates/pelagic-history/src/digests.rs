//! The file `digests-v1.bin`: for each height, the first 5 bytes of the SHA-256 of a verified certificate, and 3 of the
//! CRC-32 of the height and those. Release 0.4.0 has 8 bytes of the SHA-256, to which a read adds the checksum.
//!
//! A record's CRC-32 misses some changes, and verifying signatures at every read would be too slow. If the digest of a stored
//! record is missing or differs, the signatures decide. An entry outlives its record, and then identifies the variant that
//! clients have got (H7). So the file is synced only with the removal of a record.

use std::ops::RangeInclusive;

use pelagic_certificate::{Certificate, FinalCertificate, TrustAnchor, verify_final_certificates};
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::sha256::compute_sha256;
use pelagic_files::DiskFile;
use pelagic_segment::ChunkTrust;

use crate::HistoryError;
use crate::directory::{Access, Directory};

pub(crate) type Digest = [u8; 8];

const FILE_NAME: &str = "digests-v1.bin";
/// The entry of a height whose record had a valid checksum and an invalid signature.
const REJECTED: Digest = [0xff; 8];
const HASH_SIZE: usize = 5;
/// The unit in which a power loss or a disk replaces data by garbage.
const SECTOR_SIZE: u64 = 512;

pub(crate) struct DigestFile {
    file: DiskFile,
    anchor: TrustAnchor,
}

impl DigestFile {
    pub(crate) fn open(directory: &Directory) -> Result<Self, HistoryError> {
        Ok(Self {
            file: directory.open_file(FILE_NAME, Access::ReadWrite)?,
            anchor: directory.anchor.clone(),
        })
    }

    /// Like [`Self::open`], for a tool that may run as root.
    pub(crate) fn open_for_owner(directory: &Directory) -> Result<Self, HistoryError> {
        Ok(Self { file: directory.open_for_owner(FILE_NAME)?, anchor: directory.anchor.clone() })
    }

    /// Records that `certificates`, at consecutive heights from `first_height`, are valid.
    pub(crate) fn write_digests(
        &self,
        first_height: u64,
        certificates: &[impl AsRef<[u8]>],
    ) -> Result<(), HistoryError> {
        self.write_entries(first_height, &compute_digests(first_height, certificates))
    }

    pub(crate) fn write_rejection(&self, height: u64) -> Result<(), HistoryError> {
        self.write_entries(height, &[REJECTED])
    }

    /// Returns the heights among `heights` whose entry is [`REJECTED`].
    pub(crate) fn list_rejections(&self, heights: RangeInclusive<u64>) -> Result<Vec<u64>, HistoryError> {
        let entries = self.read_entries(*heights.start(), heights.clone().count())?;
        Ok(heights.zip(entries).filter(|(_, entry)| *entry == REJECTED).map(|(height, _)| height).collect())
    }

    /// Returns the indices of the invalid ones among `certificates`, at consecutive heights from `first_height`.
    pub(crate) fn find_invalid_indices(
        &self,
        first_height: u64,
        certificates: &[&[u8]],
    ) -> Result<Vec<usize>, HistoryError> {
        let entries = self.read_entries(first_height, certificates.len())?;
        let mut digests = compute_digests(first_height, certificates);
        if digests == entries {
            return Ok(Vec::new());
        }
        let mut indices = Vec::from_iter(
            (0..digests.len()).filter(|&index| entries[index][..HASH_SIZE] != digests[index][..HASH_SIZE]),
        );
        if indices.is_empty() || self.verify_certificates(indices.iter().map(|&index| certificates[index])) {
            indices.clear();
        }
        indices.retain(|&index| !self.verify_certificates([certificates[index]]));
        indices.iter().for_each(|&index| digests[index] = entries[index]);
        // A full disk must not fail a read. The next one verifies the signatures again.
        let _ = self.write_entries(first_height, &digests);
        Ok(indices)
    }

    /// Returns the heights of the consecutive `certificates` whose entry has the hash of other bytes. An entry with a wrong
    /// checksum may be corrupt, so a seal overrules it.
    pub(crate) fn list_changed_heights(
        &self,
        certificates: &[FinalCertificate],
        trust: ChunkTrust,
    ) -> Result<Vec<u64>, HistoryError> {
        let mut entries = self.read_entries(certificates[0].body.height, certificates.len())?;
        self.convert_legacy_variants(certificates, &mut entries)?;
        let is_changed = |(certificate, entry): &(&FinalCertificate, Digest)| {
            let height = certificate.body.height;
            ![Digest::default(), REJECTED].contains(entry)
                && (trust == ChunkTrust::Signatures || has_checksum(height, *entry))
                && entry[..HASH_SIZE] != compute_digest(height, &certificate.encode())[..HASH_SIZE]
        };
        Ok(certificates
            .iter()
            .zip(entries)
            .filter(is_changed)
            .map(|(certificate, _)| certificate.body.height)
            .collect())
    }

    /// Returns each intact entry that the consecutive `certificates` from `first_height` would replace by another.
    pub(crate) fn list_replaced_entries(
        &self,
        first_height: u64,
        certificates: &[Vec<u8>],
    ) -> Result<Vec<(u64, Digest)>, HistoryError> {
        let entries = (first_height..).zip(self.read_entries(first_height, certificates.len())?);
        let replaced = entries.zip(certificates).filter(|((height, entry), certificate)| {
            has_checksum(*height, *entry) && *entry != compute_digest(*height, certificate)
        });
        Ok(replaced.map(|(entry, _)| entry).collect())
    }

    /// Returns those of `certificates` that have valid signatures, and whose height has no other intact digest. A digest
    /// alone proves nothing, since it may be left from another anchor.
    pub(crate) fn select_confirmed(
        &self,
        certificates: Vec<Certificate>,
    ) -> Result<Vec<Certificate>, HistoryError> {
        let mut candidates = Vec::new();
        for certificate in certificates {
            let (height, bytes) = (certificate.body.height, certificate.encode());
            let entry = self.read_entries(height, 1)?[0];
            if !has_checksum(height, entry) || entry == compute_digest(height, &bytes) {
                candidates.push((certificate, bytes));
            }
        }
        if !candidates.is_empty() && !self.verify_certificates(candidates.iter().map(|(_, bytes)| &bytes[..]))
        {
            candidates.retain(|(_, bytes)| self.verify_certificates([&bytes[..]]));
        }
        Ok(candidates.into_iter().map(|(certificate, _)| certificate).collect())
    }

    /// Adds the checksum to each of `entries` that release 0.4.0 has written for another variant of its certificate. Such an
    /// entry is no garbage, since another of its sector matches, and has no flipped bit, since at most two bytes match.
    fn convert_legacy_variants(
        &self,
        certificates: &[FinalCertificate],
        entries: &mut [Digest],
    ) -> Result<(), HistoryError> {
        let mut legacy = Vec::new();
        for (certificate, entry) in certificates.iter().zip(entries) {
            let height = certificate.body.height;
            if ![Digest::default(), REJECTED, add_checksum(height, *entry)].contains(entry) {
                let hash = compute_sha256(&certificate.encode());
                let equal_count =
                    entry.iter().zip(hash).filter(|(stored, expected)| *stored == expected).count();
                legacy.push((height, equal_count, entry));
            }
        }
        let compute_sector = |height| self.compute_offset(height) / SECTOR_SIZE;
        for sector in legacy.chunk_by_mut(|lower, upper| compute_sector(lower.0) == compute_sector(upper.0)) {
            if sector.iter().any(|(_, equal_count, _)| *equal_count == size_of::<Digest>()) {
                for (height, _, entry) in sector.iter_mut().filter(|(_, equal_count, _)| *equal_count <= 2) {
                    **entry = add_checksum(*height, **entry);
                    self.write_entries(*height, &[**entry])?;
                }
            }
        }
        Ok(())
    }

    pub(crate) fn sync_data(&self) -> Result<(), HistoryError> {
        Ok(self.file.sync_data()?)
    }

    fn verify_certificates<'a>(&self, certificates: impl IntoIterator<Item = &'a [u8]>) -> bool {
        let mut seed = [0; 32];
        getrandom::fill(&mut seed).expect("the operating system supplies entropy");
        let decoded = certificates.into_iter().map(Certificate::decode).collect::<Result<_, _>>();
        decoded
            .and_then(|decoded| {
                verify_final_certificates(decoded, &self.anchor, &mut RandomGenerator::from_seed(seed))
            })
            .is_ok()
    }

    pub(crate) fn read_entries(
        &self,
        first_height: u64,
        entry_count: usize,
    ) -> Result<Vec<Digest>, HistoryError> {
        let mut entries = vec![Digest::default(); entry_count];
        self.file.read_readable_blocks(entries.as_flattened_mut(), self.compute_offset(first_height))?;
        Ok(entries)
    }

    fn write_entries(&self, first_height: u64, entries: &[Digest]) -> Result<(), HistoryError> {
        self.file.write_over_unreadable_blocks(entries.as_flattened(), self.compute_offset(first_height))?;
        Ok(())
    }

    /// `height` has a record, whose offset is larger.
    fn compute_offset(&self, height: u64) -> u64 {
        (height - self.anchor.get_first_height()) * size_of::<Digest>() as u64
    }
}

fn compute_digests(first_height: u64, certificates: &[impl AsRef<[u8]>]) -> Vec<Digest> {
    certificates
        .iter()
        .zip(first_height..)
        .map(|(certificate, height)| compute_digest(height, certificate.as_ref()))
        .collect()
}

pub(crate) fn compute_digest(height: u64, certificate: &[u8]) -> Digest {
    add_checksum(height, *compute_sha256(certificate).first_chunk().expect("SHA-256 has 32 bytes"))
}

/// Returns whether `entry` is an intact digest of `height`.
pub(crate) fn has_checksum(height: u64, entry: Digest) -> bool {
    ![Digest::default(), REJECTED].contains(&entry) && entry == add_checksum(height, entry)
}

/// Replaces the bytes of `entry` that follow its hash.
fn add_checksum(height: u64, mut entry: Digest) -> Digest {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&height.to_be_bytes());
    hasher.update(&entry[..HASH_SIZE]);
    entry[HASH_SIZE..].copy_from_slice(&hasher.finalize().to_be_bytes()[1..]);
    entry
}
