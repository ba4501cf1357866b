//! Finds damage for an audit, and records it for the next start.

use std::ops::RangeInclusive;

use rangemap::RangeInclusiveSet;

use super::History;
use crate::HistoryError;
use crate::checkpoint::{overwrite_checkpoint, read_checkpoint};
use crate::digests::DigestFile;
use crate::writer::Writer;

impl History {
    /// Reads the whole file, and returns the heights whose records are invalid or absent, other than unsynced ones that
    /// were never written or that power loss left incomplete, and missing ones that are no longer retained. Insertions wait
    /// for it.
    pub fn find_damaged_heights(&self) -> Result<Vec<RangeInclusive<u64>>, HistoryError> {
        let _write_guard = self.writer.as_ref().map(|writer| writer.write_lock.lock());
        let index = self.contents.index.read();
        let (mut damaged, mut invalid) =
            (index.get_acknowledged() | index.get_stored(), RangeInclusiveSet::new());
        drop(index);
        for file in self.contents.records.list_files().iter() {
            let Some(extent) = file.reader.get_extent()? else { continue };
            file.scan_records(extent, |height, record| match record {
                Ok(_) => damaged.remove(height..=height),
                Err(record) if !file.reader.layout.is_unwritten(height, record.bytes) => {
                    invalid.insert(height..=height)
                }
                Err(_) => {}
            })?;
        }
        damaged.extend(invalid);
        if let Some(last_height) = self.get_first_retained_height().checked_sub(1) {
            self.contents.list_gaps(0..=last_height).into_iter().for_each(|heights| damaged.remove(heights));
        }
        Ok(damaged.into_iter().collect())
    }

    /// Makes the next opening check the checksums and signatures of the stored records of `ranges`. It is the only write
    /// that a read-only history allows, and leaves every file to the directory's owner.
    pub fn record_damaged_heights(&self, ranges: &[RangeInclusive<u64>]) -> Result<(), HistoryError> {
        let (_checkpoint_guard, directory) =
            (self.writer.as_ref().map(Writer::lock_checkpoint), &self.contents.directory);
        let damaged =
            &RangeInclusiveSet::from_iter(ranges.iter().cloned()) & self.contents.index.read().get_stored();
        if damaged.is_empty() {
            return Ok(());
        }
        let digests = DigestFile::open_for_owner(directory)?;
        damaged.iter().cloned().flatten().try_for_each(|height| digests.write_rejection(height))?;
        digests.sync_data()?;
        let mut checkpoint = read_checkpoint(directory)?;
        if !damaged.iter().any(|range| checkpoint.overlaps(range)) {
            return Ok(());
        }
        damaged.into_iter().for_each(|range| checkpoint.remove(range));
        overwrite_checkpoint(directory, &checkpoint)
    }
}
