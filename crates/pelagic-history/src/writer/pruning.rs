//! Frees the disk space of heights that a relay no longer keeps.

use std::ops::RangeInclusive;

use pelagic_files::BLOCK_SIZE;

use super::Writer;
use crate::HistoryError;
use crate::growing_file::Caller;

impl Writer {
    /// It frees only whole blocks without a stored record, so no crash can tear one (H5). Insertions wait only for that.
    pub(crate) fn prune_heights(&self, ranges: &[RangeInclusive<u64>]) -> Result<(), HistoryError> {
        let write_guard = self.write_lock.lock();
        ranges.iter().for_each(|heights| self.contents.index.write().prune_heights(heights.clone()));
        drop(write_guard);
        // The checkpoint must not cover a freed block.
        self.sync_records(Caller::Reader)?;
        let _write_guard = self.write_lock.lock();
        for file in self.contents.records.list_files().iter() {
            let (layout, block_size) = (&file.reader.layout, BLOCK_SIZE as u64);
            // A block at either end may hold the remainder of an earlier call.
            for gap in ranges
                .iter()
                .flat_map(|heights| self.contents.list_gaps(layout.extend_to_blocks(heights.clone())))
            {
                let start = layout.compute_offset(*gap.start())?.next_multiple_of(block_size);
                let end = layout.compute_offset(gap.end() + 1)? / block_size * block_size;
                if start < end {
                    file.reader.file.free_blocks(start..end)?;
                }
            }
        }
        Ok(())
    }
}
