//! Removes corrupt records from the index (H2), restores those that were only unreadable, and finds damage for an audit.

use std::ops::RangeInclusive;

use rangemap::RangeInclusiveSet;

use super::History;
use crate::HistoryError;
use crate::checkpoint::{overwrite_checkpoint, read_checkpoint};
use crate::digests::DigestFile;
use crate::records::{Certificates, RecordFile};

/// The most records that one call of [`History::reread_missing_records`] reads.
const REREAD_BATCH_SIZE: u64 = 4096;

impl History {
    /// Reads the next missing heights that the file may hold, and stores those that are valid: a read error may have been
    /// transient, on every server at once. It then writes the records that unreadable blocks have deferred.
    pub fn reread_missing_records(&self) -> Result<(), HistoryError> {
        let Some(records) = self.records.get() else { return Ok(()) };
        let mut valid = RangeInclusiveSet::new();
        for heights in self.select_missing_heights(records)? {
            for (height, certificate) in records.read_certificates([heights])? {
                if self.get_digests()?.find_invalid_indices(height, &[&certificate])?.is_empty() {
                    valid.insert(height..=height);
                }
            }
        }
        if valid.is_empty() && records.get_deferred_records().is_empty() {
            return Ok(());
        }
        let _write_guard = self.write_lock.lock();
        let mut index = self.index.write();
        for heights in Vec::from_iter(valid.iter().flat_map(|heights| index.stored.gaps(heights))) {
            tracing::info!(?heights, "history record is readable again");
            index.add_range(heights);
        }
        drop(index);
        // H5
        self.sync()?;
        records.retry_deferred_records()
    }

    /// Returns the next missing heights outside the file's holes, and starts again after the last.
    fn select_missing_heights(&self, records: &RecordFile) -> Result<Vec<RangeInclusive<u64>>, HistoryError> {
        let mut next_height = self.reread_height.lock();
        let gaps = records.get_extent()?.map(|extent| self.get_gaps(*extent.end())).unwrap_or_default();
        let (mut ranges, mut remaining_count) = (Vec::new(), REREAD_BATCH_SIZE);
        for (first, last) in gaps.into_iter().map(RangeInclusive::into_inner) {
            while let Some(first) = records.find_allocated_height(first.max(*next_height)..=last)? {
                // The first record of a gap usually shares a block with a stored one, and a hole may follow it.
                let last = last.min(*records.extend_to_blocks(first..=first).end());
                ranges.push(first..=last);
                (*next_height, remaining_count) =
                    (last + 1, remaining_count.saturating_sub(last - first + 1));
                if remaining_count == 0 {
                    return Ok(ranges);
                }
            }
        }
        *next_height = 0;
        Ok(ranges)
    }

    /// Reads the whole file, and returns the heights whose records are invalid or absent, other than unsynced ones that
    /// were never written or that power loss left incomplete. Insertions wait for it.
    pub fn find_damaged_heights(&self) -> Result<Vec<RangeInclusive<u64>>, HistoryError> {
        let _write_guard = self.write_lock.lock();
        let index = self.index.read();
        let mut damaged = &index.acknowledged | &index.stored;
        drop(index);
        if let Some(records) = self.records.get()
            && let Some(extent) = records.get_extent()?
        {
            records.scan_records(extent, |height, certificate| match certificate {
                Ok(_) => damaged.remove(height..=height),
                Err(record) if !records.is_unwritten(height, record) => damaged.insert(height..=height),
                Err(_) => {}
            })?;
        }
        Ok(damaged.into_iter().collect())
    }

    /// Makes the next opening check the checksums and signatures of the stored records of `ranges`. It is the only write
    /// that a read-only history allows, and leaves every file to the directory's owner.
    pub fn record_damaged_heights(&self, ranges: &[RangeInclusive<u64>]) -> Result<(), HistoryError> {
        let _checkpoint_guard = self.checkpoint_lock.lock();
        let damaged = &RangeInclusiveSet::from_iter(ranges.iter().cloned()) & &self.index.read().stored;
        if damaged.is_empty() {
            return Ok(());
        }
        let digests = DigestFile::open_for_owner(&self.directory)?;
        damaged.iter().cloned().flatten().try_for_each(|height| digests.write_rejection(height))?;
        digests.sync_data()?;
        let mut checkpoint = read_checkpoint(&self.directory)?;
        if !damaged.iter().any(|range| checkpoint.overlaps(range)) {
            return Ok(());
        }
        damaged.into_iter().for_each(|range| checkpoint.remove(range));
        overwrite_checkpoint(&self.directory, &checkpoint)
    }

    /// Like [`Self::remove_corrupt_records`], durably, for a caller without `write_lock`.
    pub(super) fn discard_corrupt_records(
        &self,
        records: &RecordFile,
        heights: RangeInclusive<u64>,
        rejected: &Certificates,
    ) -> Result<(), HistoryError> {
        let write_guard = self.write_lock.lock();
        self.remove_corrupt_records(records, heights, rejected)?;
        drop(write_guard);
        if self.digests.is_some() { self.sync() } else { Ok(()) }
    }

    /// Removes each height in the blocks of `heights` whose record has a wrong checksum, or a `rejected` certificate.
    /// The caller holds `write_lock`. The records are read again, since another thread may have replaced them.
    pub(super) fn remove_corrupt_records(
        &self,
        records: &RecordFile,
        heights: RangeInclusive<u64>,
        rejected: &Certificates,
    ) -> Result<(), HistoryError> {
        let mut corrupt = RangeInclusiveSet::new();
        records.read_records(records.extend_to_blocks(heights), |height, certificate| {
            let is_valid =
                certificate.is_ok_and(|bytes| rejected.get(&height).is_none_or(|other| other != bytes));
            if !is_valid && self.find_range(height).is_some() {
                corrupt.insert(height..=height);
            }
        })?;
        for height in rejected.keys().filter(|height| corrupt.contains(height)) {
            self.get_digests()?.write_rejection(*height)?;
        }
        for heights in corrupt {
            tracing::warn!(?heights, "history record is corrupt; the height is now missing");
            let mut index = self.index.write();
            index.corrupt_record_count += heights.end() - heights.start() + 1;
            index.stored.remove(heights.clone());
            index.discarded.insert(heights);
            index.limit_window();
        }
        Ok(())
    }
}
