//! The copies in memory that let records be written beside unreadable ones, without destroying those (H6).
//!
//! The kernel must read a block to change a part of it, and a read error may be transient. So an unreadable block is
//! written only once every record in it is known. Until then its new records are *deferred*: reads return their copies,
//! and each sync stores those.

use std::ops::RangeInclusive;

use pelagic_files::BLOCK_SIZE;
use rangemap::RangeInclusiveSet;

use super::{Certificates, GrowingFile};
use crate::HistoryError;
use crate::record_file::Record;
use crate::window::CopyWindow;

#[derive(Default)]
pub(super) struct Copies {
    /// The deferred records, and the stored ones that share a block with a missing height.
    pub(super) certificates: Certificates,
    pub(super) deferred: RangeInclusiveSet<u64>,
}

impl GrowingFile {
    /// Keeps those of `certificates` in memory that belong in this file and have no copy there yet.
    pub(crate) fn add_copies(&self, certificates: &Certificates) {
        let mut copies = self.copies.lock();
        let size = self.reader.layout.certificate_size;
        for (height, certificate) in certificates.iter().filter(|(_, certificate)| certificate.len() == size)
        {
            copies.certificates.entry(*height).or_insert_with(|| certificate.clone());
        }
    }

    /// Returns a visitor that passes `visit` the copy of an invalid record, if that is deferred or unreadable.
    pub(super) fn substitute_copies(&self, mut visit: impl FnMut(u64, Record)) -> impl FnMut(u64, Record) {
        move |height, record| {
            let Err(invalid) = record else { return visit(height, record) };
            let copies = self.copies.lock();
            let needs_copy = invalid.has_read_error || copies.deferred.contains(&height);
            let copy = copies.certificates.get(&height).filter(|_| needs_copy).cloned();
            drop(copies);
            visit(height, copy.as_deref().ok_or(invalid));
        }
    }

    /// Drops the copies that no insertion beside the `stored` heights of `window` needs.
    pub(crate) fn prune_copies(&self, stored: &RangeInclusiveSet<u64>, window: &CopyWindow) {
        let boundaries = self.list_boundaries(stored, window);
        let Copies { certificates, deferred } = &mut *self.copies.lock();
        certificates.retain(|height, _| boundaries.contains(height) || deferred.contains(height));
    }

    /// Returns `false` if `heights` lie in a hole of the file, and none of them is deferred.
    pub(crate) fn may_have_records(&self, heights: &RangeInclusive<u64>) -> Result<bool, HistoryError> {
        let has_deferred = self.copies.lock().deferred.overlaps(heights);
        Ok(has_deferred || self.reader.find_allocated_height(heights.clone())?.is_some())
    }

    /// Returns the records that an `fsync` does not cover.
    pub(crate) fn get_deferred_records(&self) -> Certificates {
        let copies = self.copies.lock();
        let entries = copies.deferred.iter().flat_map(|heights| copies.certificates.range(heights.clone()));
        entries.map(|(height, certificate)| (*height, certificate.clone())).collect()
    }

    /// Writes each deferred record whose blocks have become readable.
    pub(crate) fn retry_deferred_records(&self) -> Result<(), HistoryError> {
        let deferred = self.copies.lock().deferred.clone();
        deferred.into_iter().try_for_each(|heights| self.write_blocks(heights).map(drop))
    }

    /// Writes the blocks of the deferred `heights`. Returns whether none stays deferred.
    pub(super) fn write_blocks(&self, heights: RangeInclusive<u64>) -> Result<bool, HistoryError> {
        let block_size = BLOCK_SIZE as u64;
        let first_index = self.reader.layout.compute_offset(*heights.start())? / block_size;
        let end_index = self.reader.layout.compute_offset(heights.end() + 1)?.div_ceil(block_size);
        let file_size = self.reader.file.read_size()?;
        let mut written = RangeInclusiveSet::from_iter([heights]);
        let mut has_skipped_block = false;
        for offset in (first_index..end_index).map(|index| index * block_size) {
            let block_heights = self.reader.layout.compute_height(offset)
                ..=self.reader.layout.compute_height(offset + block_size - 1);
            let mut block = [0; BLOCK_SIZE];
            let is_readable = self.reader.file.read_readable_blocks(&mut block, offset)?;
            let mut is_complete = true;
            for height in block_heights.clone() {
                let record_offset = self.reader.layout.compute_offset(height)?;
                let Some(certificate) = self.copies.lock().certificates.get(&height).cloned() else {
                    is_complete &= record_offset >= file_size;
                    continue;
                };
                let mut record = Vec::new();
                self.reader.layout.append_record(&mut record, height, &certificate);
                let source = &record[offset.saturating_sub(record_offset) as usize..];
                let target = &mut block[record_offset.saturating_sub(offset) as usize..];
                let size = source.len().min(target.len());
                target[..size].copy_from_slice(&source[..size]);
            }
            if is_readable || is_complete {
                self.reader.file.write_all_at(&block, offset)?;
                self.mark_unsynced();
            } else {
                has_skipped_block = true;
                written.remove(block_heights);
            }
        }
        let mut copies = self.copies.lock();
        written.into_iter().for_each(|heights| copies.deferred.remove(heights));
        Ok(!has_skipped_block)
    }
}
