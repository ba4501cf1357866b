//! Removes corrupt records durably (H2), and restores those that were only unreadable.

use std::ops::RangeInclusive;
use std::sync::atomic::Ordering;

use parking_lot::MutexGuard;
use rangemap::RangeInclusiveSet;

use super::Writer;
use crate::HistoryError;
use crate::growing_file::{Caller, Certificates, GrowingFile};

/// The most records that one call of [`Writer::reread_missing_records`] reads.
const REREAD_BATCH_SIZE: u64 = 4096;

impl Writer {
    pub(crate) fn reread_missing_records(&self) -> Result<(), HistoryError> {
        // A validator without clients syncs only as the writer, which must not wait for this.
        self.duplicates.free_old_slots(&self.contents);
        // A full disk must not prevent a repair.
        let _ = self.duplicates.fill_empty_slots(&self.contents, &self.digests);
        let (files, mut valid) = (self.contents.records.list_files(), RangeInclusiveSet::new());
        for file in files.iter() {
            for heights in self.select_missing_heights(file)? {
                // A copy in memory would not show that the file holds the record.
                let mut certificates = Certificates::new();
                file.reader.read_records(heights, |height, record| {
                    certificates.extend(record.ok().map(|bytes| (height, bytes.to_vec())))
                })?;
                certificates.retain(|height, _| !self.contents.index.read().is_pruned(*height));
                for (height, certificate) in certificates {
                    if self.digests.find_invalid_indices(height, &[&certificate])?.is_empty() {
                        valid.insert(height..=height);
                        file.mark_unsynced();
                    }
                }
            }
        }
        if valid.is_empty() && self.contents.records.get_deferred_records().is_empty() {
            return Ok(());
        }
        let _write_guard = self.write_lock.lock();
        let mut index = self.contents.index.write();
        for heights in Vec::from_iter(valid.iter().flat_map(|heights| index.get_stored().gaps(heights))) {
            tracing::info!(?heights, "history record is readable again");
            index.add_heights(heights);
        }
        drop(index);
        // H5
        self.sync_records(Caller::Reader)?;
        files.iter().try_for_each(|file| file.retry_deferred_records())
    }

    /// Like [`Self::remove_corrupt_records`], durably, for a caller without `write_lock`.
    pub(crate) fn discard_corrupt_records(
        &self,
        heights: RangeInclusive<u64>,
        rejected: &Certificates,
    ) -> Result<(), HistoryError> {
        let write_guard = self.write_lock.lock();
        self.remove_corrupt_records(heights, rejected)?;
        drop(write_guard);
        self.sync_records(Caller::Reader)
    }

    /// Keeps each sync from replacing the checkpoint.
    pub(crate) fn lock_checkpoint(&self) -> MutexGuard<'_, ()> {
        self.syncer.checkpoint_lock.lock()
    }

    /// Removes each height in the blocks of `heights` whose record has a wrong checksum, or a `rejected` certificate.
    /// The caller holds `write_lock`. The records are read again, since another thread may have replaced them.
    pub(super) fn remove_corrupt_records(
        &self,
        heights: RangeInclusive<u64>,
        rejected: &Certificates,
    ) -> Result<(), HistoryError> {
        let corrupt = self.contents.find_corrupt_heights(heights, rejected)?;
        for height in rejected.keys().filter(|height| corrupt.contains(height)) {
            self.digests.write_rejection(*height)?;
        }
        self.contents.discard_heights(corrupt);
        Ok(())
    }

    /// Returns the next missing heights outside the holes of `file`, and starts again after the last.
    fn select_missing_heights(&self, file: &GrowingFile) -> Result<Vec<RangeInclusive<u64>>, HistoryError> {
        let mut next_height = file.reread_height.swap(0, Ordering::Relaxed);
        let gaps =
            file.reader.get_extent()?.map(|extent| self.contents.list_gaps(extent)).unwrap_or_default();
        let (mut ranges, mut remaining_count) = (Vec::new(), REREAD_BATCH_SIZE);
        for (first, last) in gaps.into_iter().map(RangeInclusive::into_inner) {
            while let Some(first) = file.reader.find_allocated_height(first.max(next_height)..=last)? {
                // The first record of a gap usually shares a block with a stored one, and a hole may follow it.
                let last = last.min(*file.reader.layout.extend_to_blocks(first..=first).end());
                ranges.push(first..=last);
                (next_height, remaining_count) = (last + 1, remaining_count.saturating_sub(last - first + 1));
                if remaining_count == 0 {
                    file.reread_height.store(next_height, Ordering::Relaxed);
                    return Ok(ranges);
                }
            }
        }
        Ok(ranges)
    }
}
