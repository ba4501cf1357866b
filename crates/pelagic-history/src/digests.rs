//! The file `digests-v1.bin`: for each height, the first 8 bytes of the SHA-256 of a verified certificate.
//!
//! A CRC-32 misses some changes, and verifying signatures at every read would be too slow. The file is only a cache:
//! if a digest is missing or differs, the signatures decide. So it needs no `fsync`, except for a [`REJECTED`] entry.

use std::ops::RangeInclusive;

use pelagic_certificate::{Certificate, TrustAnchor, verify_final_certificates};
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::sha256::compute_sha256;
use pelagic_files::DiskFile;

use crate::HistoryError;
use crate::directory::{Access, Directory};

type Digest = [u8; 8];

const FILE_NAME: &str = "digests-v1.bin";
/// The entry of a height whose record had a valid checksum and an invalid signature.
const REJECTED: Digest = [0xff; 8];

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
        self.write_entries(first_height, &Vec::from_iter(certificates.iter().map(compute_digest)))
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
        let mut digests = Vec::from_iter(certificates.iter().map(compute_digest));
        let mut indices =
            Vec::from_iter((0..digests.len()).filter(|&index| entries[index] != digests[index]));
        if indices.is_empty() {
            return Ok(indices);
        }
        if self.verify_certificates(indices.iter().map(|&index| certificates[index])) {
            indices.clear();
        }
        indices.retain(|&index| !self.verify_certificates([certificates[index]]));
        indices.iter().for_each(|&index| digests[index] = entries[index]);
        // A full disk must not fail a read. The next one verifies the signatures again.
        let _ = self.write_entries(first_height, &digests);
        Ok(indices)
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

    fn read_entries(&self, first_height: u64, entry_count: usize) -> Result<Vec<Digest>, HistoryError> {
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

fn compute_digest(certificate: impl AsRef<[u8]>) -> Digest {
    *compute_sha256(certificate.as_ref()).first_chunk().expect("SHA-256 has 32 bytes")
}
