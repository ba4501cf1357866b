//! Removes corrupt records from the index (H2), and finds them for an audit.

use std::ops::RangeInclusive;

use rangemap::RangeInclusiveSet;

use super::History;
use crate::HistoryError;
use crate::checkpoint::{read_checkpoint, write_checkpoint};
use crate::records::{Certificates, RecordFile};

impl History {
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

    /// Makes the next opening check the records of `ranges`. It is the only write that a read-only history allows.
    pub fn record_damaged_heights(&self, ranges: &[RangeInclusive<u64>]) -> Result<(), HistoryError> {
        let _checkpoint_guard = self.checkpoint_lock.lock();
        let mut checkpoint = read_checkpoint(&self.directory)?;
        if !ranges.iter().any(|range| checkpoint.overlaps(range)) {
            return Ok(());
        }
        ranges.iter().for_each(|range| checkpoint.remove(range.clone()));
        write_checkpoint(&self.directory, &checkpoint)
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
        }
        Ok(())
    }
}
