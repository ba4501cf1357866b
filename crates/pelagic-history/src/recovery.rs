//! Finds the stored heights when a history is opened, and completes what a crash interrupted.

use std::ops::RangeInclusive;

use rangemap::RangeInclusiveSet;

use crate::HistoryError;
use crate::anchor::bind_anchor;
use crate::checkpoint::{has_lost_records, read_checkpoint, write_checkpoint};
use crate::digests::DigestFile;
use crate::directory::{Access, Directory};
use crate::growing_file::{Caller, Certificates};
use crate::records::Records;
use crate::snapshot::Snapshot;
use crate::window::CopyWindow;

/// The most records that are held in memory at once.
const BATCH_SIZE: usize = 16_384;

/// The files of a locked history directory.
pub(crate) struct Recovery<'a> {
    directory: &'a Directory,
    pub(crate) records: Records,
    /// Absent with [`Access::ReadOnly`].
    pub(crate) digests: Option<DigestFile>,
    /// Its `durable` heights are the stored ones.
    pub(crate) snapshot: Snapshot,
    /// The stored heights outside the checkpoint.
    pub(crate) scanned: RangeInclusiveSet<u64>,
}

impl<'a> Recovery<'a> {
    pub(crate) fn recover_files(directory: &'a Directory, access: Access) -> Result<Self, HistoryError> {
        let is_writable = access == Access::ReadWrite;
        let records = Records::open(directory, access)?;
        let snapshot = Snapshot::read_from(directory)?;
        bind_anchor(directory, &records, access)?;
        let mut recovery = Self {
            directory,
            records,
            digests: is_writable.then(|| DigestFile::open(directory)).transpose()?,
            snapshot,
            scanned: RangeInclusiveSet::new(),
        };
        let mut checkpoint = read_checkpoint(directory)?;
        recovery.snapshot.acknowledged.extend(checkpoint.iter().cloned());
        // A record file was truncated or deleted. Once it grew again, these ranges would cover its holes.
        if has_lost_records(directory, &recovery.records, &checkpoint)? {
            tracing::warn!(directory = %directory.path.display(), "history has lost checkpointed heights");
            checkpoint.clear();
            if is_writable {
                write_checkpoint(directory, &recovery.records, &checkpoint)?;
            }
        }
        if is_writable {
            recovery.restore_copies()?;
        }
        let mut stored = recovery.scan_records(&checkpoint)?;
        stored.extend(list_ranges(&recovery.records.get_deferred_records()));
        if is_writable {
            recovery.sync_records(stored)?;
        } else {
            recovery.snapshot.durable = stored;
        }
        Ok(recovery)
    }

    /// Writes the second copy of each invalid record back.
    fn restore_copies(&mut self) -> Result<(), HistoryError> {
        for certificate in self.snapshot.copies.values() {
            self.records.open_file(self.directory, certificate.len())?;
        }
        let intact = self.records.read_certificates(&list_ranges(&self.snapshot.copies))?;
        self.records.list_files().iter().for_each(|file| file.add_copies(&self.snapshot.copies));
        let mut damaged = self.snapshot.copies.clone();
        damaged.retain(|height, _| !intact.contains_key(height));
        let Some(first_height) = damaged.keys().next() else { return Ok(()) };
        tracing::warn!(
            first_height,
            record_count = damaged.len(),
            "restoring damaged history records from their copies"
        );
        self.rewrite_records(&damaged)
    }

    /// Returns the stored heights.
    fn scan_records(
        &mut self,
        checkpoint: &RangeInclusiveSet<u64>,
    ) -> Result<RangeInclusiveSet<u64>, HistoryError> {
        let (records, mut stored) = (&self.records, checkpoint.clone());
        for file in records.list_files().iter() {
            for gap in file.reader.get_extent()?.iter().flat_map(|extent| checkpoint.gaps(extent)) {
                self.scanned.extend(file.find_valid_runs(gap)?);
            }
        }
        if let Some(digests) = &self.digests {
            for batch in self.scanned.clone().into_iter().flat_map(split_range) {
                let rejections = digests.list_rejections(batch)?.into_iter().map(|height| height..=height);
                for (height, certificate) in records.read_certificates(&rejections.collect())? {
                    // A power loss may have dropped the digest of a record that was fetched again.
                    if !digests.find_invalid_indices(height, &[&certificate])?.is_empty() {
                        self.scanned.remove(height..=height);
                    }
                }
            }
        }
        stored.extend(self.scanned.iter().cloned());
        Ok(stored)
    }

    /// Makes `stored` durable, with the copies that H5 requires before the next insertion.
    fn sync_records(&mut self, stored: RangeInclusiveSet<u64>) -> Result<(), HistoryError> {
        let records = &self.records;
        if !records.list_files().is_empty() {
            let window = CopyWindow::from_stored(&stored);
            // The previous process may have left these records in the page cache only. They are written again, because
            // after a failed `fsync`, Linux keeps the pages readable but marks them clean.
            let unsynced = self.scanned.iter().flat_map(|range| self.snapshot.durable.gaps(range));
            let mut heights = unsynced.flatten().peekable();
            while heights.peek().is_some() {
                let batch = RangeInclusiveSet::from_iter(
                    heights.by_ref().take(BATCH_SIZE).map(|height| height..=height),
                );
                self.rewrite_records(&records.read_certificates(&batch)?)?;
                records.prune_copies(&stored, &window);
            }
            // A killed process may have restored records without a sync. Their copies are dropped next.
            self.sync_files()?;
            self.snapshot.copies = records.get_deferred_records();
            self.snapshot.copies.extend(records.read_boundaries(&stored, &window)?);
            records.prune_copies(&stored, &window);
        }
        self.snapshot.sequence += 1;
        self.snapshot.acknowledged.extend(stored.iter().cloned());
        self.snapshot.durable = stored;
        self.snapshot.write_atomically(self.directory)?;
        Snapshot::clear_unreadable_files(self.directory)
    }

    /// Durably writes `certificates`, after a copy of every record in their blocks (H5).
    fn rewrite_records(&self, certificates: &Certificates) -> Result<(), HistoryError> {
        let blocks = list_ranges(certificates).into_iter().map(|range| self.records.extend_to_blocks(range));
        let mut snapshot = self.snapshot.clone();
        snapshot.copies.extend(self.records.read_certificates(&blocks.collect())?);
        snapshot.write_atomically(self.directory)?;
        let entries = Vec::from_iter(certificates);
        for run in entries.chunk_by(|lower, upper| lower.0 + 1 == *upper.0 && lower.1.len() == upper.1.len())
        {
            let file = self.records.open_file(self.directory, run[0].1.len())?;
            file.write_records(*run[0].0, &Vec::from_iter(run.iter().map(|(_, certificate)| certificate)))?;
        }
        self.sync_files()
    }

    fn sync_files(&self) -> Result<(), HistoryError> {
        Ok(self
            .records
            .list_files()
            .iter()
            .try_for_each(|file| file.get_sync_handle(Caller::Writer).sync_data())?)
    }
}

fn list_ranges(certificates: &Certificates) -> RangeInclusiveSet<u64> {
    certificates.keys().map(|&height| height..=height).collect()
}

fn split_range(range: RangeInclusive<u64>) -> impl Iterator<Item = RangeInclusive<u64>> {
    let last = *range.end();
    range.step_by(BATCH_SIZE).map(move |first| first..=last.min(first.saturating_add(BATCH_SIZE as u64 - 1)))
}
