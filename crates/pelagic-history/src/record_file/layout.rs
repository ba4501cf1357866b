//! The offsets and checksums of a file's records, each a final certificate and its CRC-32.
//!
//! The checksum covers the trust anchor and the height, so a misplaced record is invalid too.

use std::ops::{Range, RangeInclusive};

use pelagic_certificate::{TrustAnchor, VERSION};
use pelagic_files::BLOCK_SIZE;

use crate::HistoryError;

const CHECKSUM_SIZE: usize = 4;
/// The bytes of a certificate that hold its height.
const HEIGHT_FIELD: Range<usize> = 9..17;
/// The smallest unit that a disk writes. No record is longer.
const SECTOR_SIZE: u64 = 512;

#[derive(Clone, Copy)]
pub(crate) struct Layout {
    /// The height of the record at offset 0.
    pub(crate) first_height: u64,
    pub(crate) certificate_size: usize,
    anchor_checksum: u32,
}

impl Layout {
    pub(crate) fn new(anchor: &TrustAnchor, first_height: u64, certificate_size: usize) -> Self {
        Self { first_height, certificate_size, anchor_checksum: crc32fast::hash(anchor.to_json().as_bytes()) }
    }

    pub(crate) fn get_record_size(&self) -> usize {
        self.certificate_size + CHECKSUM_SIZE
    }

    pub(crate) fn compute_offset(&self, height: u64) -> Result<u64, HistoryError> {
        height
            .checked_sub(self.first_height)
            .and_then(|index| index.checked_mul(self.get_record_size() as u64))
            .ok_or(HistoryError::HeightOutOfRange { height })
    }

    pub(crate) fn compute_height(&self, offset: u64) -> u64 {
        self.first_height.saturating_add(offset / self.get_record_size() as u64)
    }

    /// Returns the heights whose records share a block with one of `heights`.
    pub(crate) fn extend_to_blocks(&self, heights: RangeInclusive<u64>) -> RangeInclusive<u64> {
        let (record_size, block_size) = (self.get_record_size() as u64, BLOCK_SIZE as u64);
        let start_offset = (heights.start() - self.first_height) * record_size;
        let end_offset = (heights.end() - self.first_height + 1) * record_size;
        self.compute_height(start_offset - start_offset % block_size)
            ..=self.compute_height(end_offset.next_multiple_of(block_size) - 1)
    }

    /// Appends the record of `certificate`, which has `certificate_size` bytes, to `buffer`.
    pub(crate) fn append_record(&self, buffer: &mut Vec<u8>, height: u64, certificate: &[u8]) {
        assert_eq!(certificate.len(), self.certificate_size, "height {height} belongs in another file");
        buffer.extend_from_slice(certificate);
        buffer.extend_from_slice(&self.compute_checksum(height, certificate));
    }

    /// Returns the certificate of `record`, if that is a valid record of `height`.
    pub(crate) fn decode_record<'a>(&self, height: u64, record: &'a [u8]) -> Option<&'a [u8]> {
        let (certificate, checksum) = record.split_at(self.certificate_size);
        let is_valid = certificate[0] == VERSION
            && certificate[HEIGHT_FIELD] == height.to_be_bytes()
            && checksum == self.compute_checksum(height, certificate);
        is_valid.then_some(certificate)
    }

    /// Returns whether power loss can explain the invalid `record`: its part of some sector is all zeros.
    pub(crate) fn is_unwritten(&self, height: u64, record: &[u8]) -> bool {
        let offset = self.compute_offset(height).expect("the record was read at this offset");
        let (head, tail) = record.split_at(record.len().min((SECTOR_SIZE - offset % SECTOR_SIZE) as usize));
        [head, tail].iter().any(|part| !part.is_empty() && part.iter().all(|&byte| byte == 0))
    }

    fn compute_checksum(&self, height: u64, certificate: &[u8]) -> [u8; CHECKSUM_SIZE] {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.anchor_checksum);
        hasher.update(&height.to_be_bytes());
        hasher.update(certificate);
        hasher.finalize().to_be_bytes()
    }
}
