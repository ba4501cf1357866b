//! Tracks which heights are stored and which are durable.

mod damage;

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::OnceLock;

use parking_lot::{Mutex, RwLock};
use pelagic_certificate::{Certificate, FinalCertificate, TrustAnchor};
use pelagic_files::{DirectoryLock, Disk, monitor_access};
use rangemap::RangeInclusiveSet;

use crate::HistoryError;
use crate::checkpoint::write_checkpoint;
use crate::digests::DigestFile;
use crate::directory::{Access, Directory};
use crate::records::{Caller, Certificates, RecordFile, list_record_files};
use crate::recovery::Recovery;
use crate::snapshot::{CompletionWriter, Snapshot, SnapshotWriter};
use crate::window::CopyWindow;

/// A sync writes a checkpoint once this many heights are outside the last one.
const CHECKPOINT_INTERVAL: u64 = 8192;

/// A chain's final certificates. Only a reader that finds a corrupt record waits for a write or an `fsync`.
pub struct History {
    directory: Directory,
    /// Created by the first insertion, which reveals the certificate size.
    records: OnceLock<RecordFile>,
    /// Absent if the history is read-only.
    digests: Option<DigestFile>,
    index: RwLock<Index>,
    write_lock: Mutex<()>,
    /// Serializes the syncs of each [`Caller`].
    sync_locks: [Mutex<SnapshotWriter>; 2],
    completion_writer: Mutex<CompletionWriter>,
    checkpoint_lock: Mutex<()>,
    /// Where the next [`Self::reread_missing_records`] continues.
    reread_height: Mutex<u64>,
    _directory_lock: DirectoryLock,
}

#[derive(Default)]
struct Index {
    stored: RangeInclusiveSet<u64>,
    /// Heights that no completed sync covers.
    unsynced: RangeInclusiveSet<u64>,
    /// Heights that any sync has covered, including those that were damaged since.
    acknowledged: RangeInclusiveSet<u64>,
    /// Corrupt heights whose removal no completed sync has recorded. Their neighbors may have no second copy.
    discarded: RangeInclusiveSet<u64>,
    /// It changes only under `write_lock`.
    window: CopyWindow,
    /// Whether `window` has gained heights whose copies no sync has stored.
    has_moved_window: bool,
    snapshot_sequence: u64,
    heights_since_checkpoint: u64,
    corrupt_record_count: u64,
    /// The error of the first sync that failed.
    sync_failure: Option<String>,
}

impl Index {
    fn add_range(&mut self, range: RangeInclusive<u64>) {
        self.heights_since_checkpoint += range.end() - range.start() + 1;
        self.stored.insert(range.clone());
        self.unsynced.insert(range);
        self.limit_window();
    }

    fn limit_window(&mut self) {
        self.window.limit_size(&self.stored);
    }
}

impl History {
    /// Opens or creates the history in `directory`, and locks it against other processes.
    pub fn open(directory: impl AsRef<Path>, anchor: &TrustAnchor) -> Result<Self, HistoryError> {
        Self::open_on(&Disk::REAL, directory.as_ref(), anchor)
    }

    /// Like [`Self::open`], on `disk`.
    pub fn open_on(disk: &Disk, directory: &Path, anchor: &TrustAnchor) -> Result<Self, HistoryError> {
        disk.create_directory(directory)?;
        Self::open_with_access(Directory::new(disk, directory, anchor), Access::ReadWrite)
    }

    /// Like [`Self::open`], but changes and repairs no file. Reads verify only checksums, so the caller must verify the
    /// signatures. Insertions fail.
    pub fn open_read_only(directory: impl AsRef<Path>, anchor: &TrustAnchor) -> Result<Self, HistoryError> {
        Self::open_read_only_on(&Disk::REAL, directory.as_ref(), anchor)
    }

    /// Like [`Self::open_read_only`], on `disk`.
    pub fn open_read_only_on(
        disk: &Disk,
        directory: &Path,
        anchor: &TrustAnchor,
    ) -> Result<Self, HistoryError> {
        Self::open_with_access(Directory::new(disk, directory, anchor), Access::ReadOnly)
    }

    fn open_with_access(directory: Directory, access: Access) -> Result<Self, HistoryError> {
        let directory_lock = directory.acquire_lock()?;
        let Recovery { records, digests, snapshot, scanned, .. } =
            Recovery::recover_files(&directory, access)?;
        let mut index = Index {
            window: CopyWindow::from_stored(&snapshot.durable),
            stored: snapshot.durable,
            acknowledged: snapshot.acknowledged,
            snapshot_sequence: snapshot.sequence,
            ..Index::default()
        };
        // They count as unsynced, so that the next sync can checkpoint them.
        scanned.into_iter().for_each(|range| index.add_range(range));
        Ok(Self {
            directory,
            records: records.map(OnceLock::from).unwrap_or_default(),
            digests,
            index: RwLock::new(index),
            write_lock: Mutex::new(()),
            sync_locks: [Caller::Reader, Caller::Writer].map(SnapshotWriter::new).map(Mutex::new),
            completion_writer: Mutex::default(),
            checkpoint_lock: Mutex::new(()),
            reread_height: Mutex::new(0),
            _directory_lock: directory_lock,
        })
    }

    /// Returns whether `directory` has a record file, of any chain.
    pub fn has_records(disk: &Disk, directory: &Path) -> Result<bool, HistoryError> {
        Ok(!list_record_files(disk, directory)?.is_empty())
    }

    /// Returns whether the checksum of one of the last records in `directory` shows that it was stored under `anchor`.
    pub fn confirms_anchor(
        disk: &Disk,
        directory: &Path,
        anchor: &TrustAnchor,
    ) -> Result<bool, HistoryError> {
        RecordFile::find(&Directory::new(disk, directory, anchor), Access::ReadOnly)?
            .map_or(Ok(false), |records| records.has_valid_tail())
    }

    /// Returns the trust anchor of the stored chain.
    pub fn get_anchor(&self) -> &TrustAnchor {
        &self.directory.anchor
    }

    /// Writes each certificate whose height is missing, in any order, without an `fsync`.
    pub fn insert(&self, certificates: &[FinalCertificate]) -> Result<(), HistoryError> {
        let _write_guard = self.write_lock.lock();
        self.check_sync_state()?;
        let digests = self.get_digests()?;
        for run in
            certificates.chunk_by(|lower, upper| lower.body.height.checked_add(1) == Some(upper.body.height))
        {
            let records = self.open_records(&run[0])?;
            let heights = run[0].body.height..=run[run.len() - 1].body.height;
            let gaps: Vec<_> = self.index.read().stored.gaps(&heights).collect();
            for gap in gaps {
                self.store_copies(records, &gap)?;
                let missing = run.iter().filter(|certificate| gap.contains(&certificate.body.height));
                let missing = Vec::from_iter(missing.map(|certificate| certificate.encode()));
                let is_written = records.write_records(*gap.start(), &missing)?;
                digests.write_digests(*gap.start(), &missing)?;
                if !is_written {
                    // The block is written once its other records have been fetched again.
                    self.remove_corrupt_records(records, gap.clone(), &Certificates::new())?;
                }
                self.index.write().add_range(gap);
                let index = self.index.read();
                records.prune_copies(&index.stored, &index.window);
            }
        }
        Ok(())
    }

    /// Syncs, unless the stored records in the blocks of `gap` have durable copies (H5). The caller holds `write_lock`.
    fn store_copies(&self, records: &RecordFile, gap: &RangeInclusive<u64>) -> Result<(), HistoryError> {
        // It rejects a height that has no block.
        records.compute_offset(*gap.start())?;
        let blocks = records.extend_to_blocks(gap.clone());
        let mut index = self.index.write();
        if index.stored.last().is_some_and(|highest| highest.end() > gap.end())
            && !index.window.contains_heights(&blocks)
        {
            (index.window, index.has_moved_window) = (CopyWindow::from_center(&index.stored, &blocks), true);
        }
        if index.has_moved_window || index.discarded.overlaps(&blocks) {
            drop(index);
            self.sync_as(Caller::Writer)?;
            self.index.write().has_moved_window = false;
        }
        Ok(())
    }

    /// Makes every inserted height durable. It does no I/O if they already are.
    ///
    /// Opening scans the heights that no sync has checkpointed, so call this every few thousand heights.
    pub fn sync(&self) -> Result<(), HistoryError> {
        self.sync_as(Caller::Reader)
    }

    /// Like [`Self::sync`], but waits for a caller of that function, which may have a low priority, only after
    /// corruption.
    pub fn sync_as_writer(&self) -> Result<(), HistoryError> {
        self.sync_as(Caller::Writer)
    }

    fn sync_as(&self, caller: Caller) -> Result<(), HistoryError> {
        let mut snapshot_writer = self.sync_locks[caller as usize].lock();
        self.check_sync_state()?;
        // The checkpoint must not cover a discarded height.
        let has_discards = !self.index.read().discarded.is_empty();
        let checkpoint_guard = has_discards.then(|| self.checkpoint_lock.lock());
        let mut index = self.index.write();
        if index.unsynced.is_empty() && index.discarded.is_empty() && !index.has_moved_window {
            return Ok(());
        }
        let (covered_ranges, corrupt_record_count) = (index.unsynced.clone(), index.corrupt_record_count);
        let checkpoint_guard = checkpoint_guard.or_else(|| {
            self.checkpoint_lock.try_lock().filter(|_| index.heights_since_checkpoint >= CHECKPOINT_INTERVAL)
        });
        if checkpoint_guard.is_some() {
            index.heights_since_checkpoint = 0;
        }
        index.snapshot_sequence += 1;
        let completion = Snapshot {
            sequence: index.snapshot_sequence,
            durable: index.stored.clone(),
            acknowledged: &index.acknowledged | &index.stored,
            copies: Certificates::new(),
        };
        let mut snapshot = Snapshot { acknowledged: index.acknowledged.clone(), ..completion.clone() };
        covered_ranges.iter().for_each(|range| snapshot.durable.remove(range.clone()));
        let window = index.window.clone();
        drop(index);
        let result = monitor_access(|| {
            self.sync_files(caller, &mut snapshot_writer, snapshot, &completion, &window, has_discards)?;
            if checkpoint_guard.is_some() {
                write_checkpoint(&self.directory, &completion.durable)
            } else {
                Ok(())
            }
        });
        let mut index = self.index.write();
        if let Err(error) = result {
            index.sync_failure.get_or_insert(error.to_string());
            return Err(error);
        }
        index.acknowledged.extend(completion.durable);
        // A record that was found corrupt meanwhile may have been written again after the `fsync`.
        if index.corrupt_record_count == corrupt_record_count {
            covered_ranges.into_iter().for_each(|range| index.unsynced.remove(range));
            if has_discards {
                index.discarded.clear();
            }
        }
        Ok(())
    }

    /// Returns whether a stored height among `heights` could still be lost by power loss.
    pub fn needs_sync(&self, heights: &RangeInclusive<u64>) -> bool {
        self.index.read().unsynced.overlaps(heights)
    }

    /// Returns the encoded certificates from height `from`, up to `limit` or the first missing height.
    pub fn read_range(&self, from: u64, limit: usize) -> Result<Vec<Vec<u8>>, HistoryError> {
        let mut certificates = Vec::new();
        self.visit_range(from, limit, |certificate| certificates.push(certificate.to_vec()))?;
        Ok(certificates)
    }

    /// Like [`Self::read_range`], but passes each certificate to `visit`, and returns their count.
    pub fn visit_range(
        &self,
        from: u64,
        limit: usize,
        visit: impl FnMut(&[u8]),
    ) -> Result<usize, HistoryError> {
        let (Some(range), Some(records), 1..) = (self.find_range(from), self.records.get(), limit) else {
            return Ok(0);
        };
        let last = from.saturating_add(limit as u64 - 1).min(*range.end());
        let certificate_size = records.get_certificate_size();
        let mut prefix = Vec::with_capacity((from..=last).count() * certificate_size);
        let mut has_wrong_checksum = false;
        records.read_records(from..=last, |_, certificate| match certificate {
            Ok(certificate) if !has_wrong_checksum => prefix.extend_from_slice(certificate),
            Ok(_) => {}
            Err(_) => has_wrong_checksum = true,
        })?;
        let certificates = Vec::from_iter(prefix.chunks_exact(certificate_size));
        let invalid_indices = match &self.digests {
            Some(digests) => digests.find_invalid_indices(from, &certificates)?,
            None => Vec::new(),
        };
        if has_wrong_checksum || !invalid_indices.is_empty() {
            let rejected =
                invalid_indices.iter().map(|&index| (from + index as u64, certificates[index].to_vec()));
            self.discard_corrupt_records(records, from..=last, &rejected.collect())?;
        }
        let valid_count = invalid_indices.first().copied().unwrap_or(certificates.len());
        certificates.into_iter().take(valid_count).for_each(visit);
        Ok(valid_count)
    }

    /// Returns the certificate at `height`, unless it is missing.
    pub fn read_certificate(&self, height: u64) -> Result<Option<FinalCertificate>, HistoryError> {
        let mut certificate = None;
        self.visit_range(height, 1, |bytes| certificate = Certificate::decode(bytes).ok())?;
        Ok(certificate.map(FinalCertificate::from_verified_unchecked))
    }

    /// Returns the maximal ranges of stored heights, in ascending order.
    pub fn get_ranges(&self) -> Vec<RangeInclusive<u64>> {
        self.index.read().stored.iter().cloned().collect()
    }

    /// Returns the maximal ranges of missing heights up to `last_height`, in ascending order.
    pub fn get_gaps(&self, last_height: u64) -> Vec<RangeInclusive<u64>> {
        let heights = self.directory.anchor.get_first_height()..=last_height;
        if heights.is_empty() { Vec::new() } else { self.index.read().stored.gaps(&heights).collect() }
    }

    /// Returns the number of missing heights below the highest stored one.
    pub fn count_missing_heights(&self) -> u64 {
        let gaps = self.get_highest_height().map(|height| self.get_gaps(height));
        gaps.into_iter().flatten().map(|gap| gap.end() - gap.start() + 1).sum()
    }

    /// Returns the maximal range of stored heights that contains `height`.
    pub fn find_range(&self, height: u64) -> Option<RangeInclusive<u64>> {
        self.index.read().stored.get(&height).cloned()
    }

    /// Returns the highest stored height.
    pub fn get_highest_height(&self) -> Option<u64> {
        self.index.read().stored.last().map(|range| *range.end())
    }

    /// Returns the highest height that any sync has covered. Neither corruption nor a restart lowers it.
    pub fn get_highest_synced_height(&self) -> Option<u64> {
        self.index.read().acknowledged.last().map(|range| *range.end())
    }

    /// Returns how many stored heights reads have found corrupt since the history was opened.
    pub fn get_corrupt_record_count(&self) -> u64 {
        self.index.read().corrupt_record_count
    }

    /// Returns the H4 error if an `fsync` has failed, on any thread.
    pub fn check_sync_state(&self) -> Result<(), HistoryError> {
        if let Some(cause) = self.index.read().sync_failure.clone() {
            return Err(HistoryError::SyncFailed { directory: self.directory.path.clone(), cause });
        }
        Ok(())
    }

    /// Returns the record file, which it creates if needed. The caller holds `write_lock`.
    fn open_records(&self, certificate: &FinalCertificate) -> Result<&RecordFile, HistoryError> {
        if let Some(records) = self.records.get() {
            return Ok(records);
        }
        let records = RecordFile::open(&self.directory, certificate.encode().len(), Access::ReadWrite)?;
        Ok(self.records.get_or_init(|| records))
    }

    pub(crate) fn get_records(&self) -> Option<&RecordFile> {
        self.records.get()
    }

    fn get_digests(&self) -> Result<&DigestFile, HistoryError> {
        self.digests.as_ref().ok_or_else(|| HistoryError::ReadOnly { directory: self.directory.path.clone() })
    }

    fn sync_files(
        &self,
        caller: Caller,
        snapshot_writer: &mut SnapshotWriter,
        mut snapshot: Snapshot,
        completion: &Snapshot,
        window: &CopyWindow,
        has_discards: bool,
    ) -> Result<(), HistoryError> {
        let (digests, records) =
            (self.get_digests()?, self.records.get().expect("heights imply a record file"));
        // Taken before the `fsync`, which does not cover one that is written meanwhile.
        snapshot.copies = records.get_deferred_records();
        snapshot.copies.extend(records.read_boundaries(&completion.durable, window)?);
        let file = records.get_sync_handle(caller).clone();
        self.directory.disk.start_worker("history-sync", file.get_path())?.run_concurrently(
            move || file.sync_data(),
            || snapshot_writer.write_snapshot(&self.directory, &snapshot),
        )?;
        records.check_link()?;
        if has_discards {
            digests.sync_data()?;
        }
        self.completion_writer.lock().write_completion(&self.directory, completion)
    }
}

#[cfg(test)]
mod tests {
    use pelagic_test_support::TestChain;

    use super::*;

    #[test]
    fn writer_syncs_while_a_reader_holds_its_locks() {
        let (chain, directory) = (TestChain::new(1, 4), tempfile::tempdir().unwrap());
        let history = History::open(&directory, &chain.anchor).unwrap();
        history.insert(&chain.build_unsigned_range(1..=CHECKPOINT_INTERVAL)).unwrap();
        let _guards = (history.sync_locks[Caller::Reader as usize].lock(), history.checkpoint_lock.lock());
        history.sync_as_writer().unwrap();
        assert!(!history.needs_sync(&(1..=CHECKPOINT_INTERVAL)));
    }
}
