//! The interface of a history, and its reads.

mod audit;
mod segments;
mod substitutes;

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

use pelagic_certificate::{Certificate, FinalCertificate, TrustAnchor};
use pelagic_files::{DirectoryLock, Disk};
use pelagic_segment::ChunkTrust;

use crate::HistoryError;
use crate::contents::Contents;
use crate::directory::{Access, Directory};
use crate::growing_file::Caller;
use crate::index::Index;
use crate::records::{Records, list_record_files};
use crate::recovery::Recovery;
use crate::retention::Retention;
use crate::segment_files::SegmentFiles;
use crate::snapshot::Snapshot;
use crate::writer::Writer;

/// A chain's final certificates. Only a reader that finds a corrupt record waits for a write or an `fsync`.
pub struct History {
    contents: Arc<Contents>,
    /// Absent if the history is read-only.
    writer: Option<Writer>,
    segment_files: SegmentFiles,
    retention: Retention,
    _directory_lock: DirectoryLock,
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
        // Recovery syncs the directory, and so the changes of these two.
        let (retention, segment_files) =
            (Retention::open(&directory, access)?, SegmentFiles::open(&directory, access)?);
        let Recovery { records, digests, snapshot, scanned, .. } =
            Recovery::recover_files(&directory, access)?;
        let index = Index::new(snapshot, scanned).into();
        let contents = Arc::new(Contents { directory, index, records });
        let writer = digests.map(|digests| Writer::new(contents.clone(), digests)).transpose()?;
        Ok(Self { contents, writer, segment_files, retention, _directory_lock: directory_lock })
    }

    /// Returns whether `directory` has a record file, of any chain.
    pub fn has_records(disk: &Disk, directory: &Path) -> Result<bool, HistoryError> {
        Ok(!list_record_files(disk, directory)?.is_empty())
    }

    /// Returns whether `directory` has neither a record file, nor a file that every opening writes.
    pub fn is_emptied(disk: &Disk, directory: &Path) -> Result<bool, HistoryError> {
        Ok(!Self::has_records(disk, directory)? && !Snapshot::has_file(disk, directory)?)
    }

    /// Returns whether the checksum of one of the last records in `directory` shows that it was stored under `anchor`.
    pub fn confirms_anchor(
        disk: &Disk,
        directory: &Path,
        anchor: &TrustAnchor,
    ) -> Result<bool, HistoryError> {
        Records::open(&Directory::new(disk, directory, anchor), Access::ReadOnly)?.has_valid_tail()
    }

    /// Returns the trust anchor of the stored chain.
    pub fn get_anchor(&self) -> &TrustAnchor {
        &self.contents.directory.anchor
    }

    /// Writes each certificate whose height is missing, or the variant that it has had (H9), in any order, without an `fsync`.
    pub fn insert(&self, certificates: &[FinalCertificate]) -> Result<(), HistoryError> {
        self.get_writer()?.insert_certificates(certificates, |height| self.is_settled(height))
    }

    /// Inserts the result of [`Self::select_unchanged`].
    pub fn insert_unchanged(
        &self,
        certificates: Vec<FinalCertificate>,
        trust: ChunkTrust,
    ) -> Result<(), HistoryError> {
        self.insert(&self.select_unchanged(certificates, trust)?)
    }

    /// Returns the `certificates` of missing heights, except each of a sealed or pruned one that has had other bytes (H7).
    /// With [`ChunkTrust::Seal`], they are of one chunk.
    pub fn select_unchanged(
        &self,
        mut certificates: Vec<FinalCertificate>,
        trust: ChunkTrust,
    ) -> Result<Vec<FinalCertificate>, HistoryError> {
        let (writer, layout) = (self.get_writer()?, self.get_segment_layout());
        let is_immutable = |height: u64| {
            height < self.get_first_retained_height()
                || self.segment_files.has_seal(layout.compute_segment(height))
        };
        certificates.retain(|certificate| self.find_range(certificate.body.height).is_none());
        let first_chunk =
            certificates.first().and_then(|first| layout.compute_chunk_heights(first.body.height));
        // Without its variants, a seal does not show what has been served.
        let lacks_variants =
            first_chunk.is_some_and(|heights| self.list_corrupt_variants().contains(heights.start()));
        let (trust, mut changed) = (if lacks_variants { ChunkTrust::Signatures } else { trust }, Vec::new());
        for run in certificates.chunk_by(|lower, upper| lower.body.height + 1 == upper.body.height) {
            if run.iter().any(|certificate| is_immutable(certificate.body.height)) {
                changed.extend(
                    writer
                        .digests
                        .list_changed_heights(run, trust)?
                        .into_iter()
                        .filter(|height| is_immutable(*height)),
                );
            }
        }
        if let Some(first_height) = changed.first() {
            tracing::debug!(
                first_height,
                height_count = changed.len(),
                "skipping other variants of served heights"
            );
            certificates.retain(|certificate| !changed.contains(&certificate.body.height));
        }
        Ok(certificates)
    }

    /// Makes every inserted height durable. It does no I/O if they already are.
    ///
    /// Opening scans the heights that no sync has checkpointed, so call this every few thousand heights.
    pub fn sync(&self) -> Result<(), HistoryError> {
        self.get_writer()?.sync_records(Caller::Reader)
    }

    /// Like [`Self::sync`], but waits for a caller of that function, which may have a low priority, only after
    /// corruption.
    pub fn sync_as_writer(&self) -> Result<(), HistoryError> {
        self.get_writer()?.sync_records(Caller::Writer)
    }

    /// Like [`Self::sync`], but only once the next opening would have to scan several thousand heights.
    pub fn sync_for_checkpoint(&self) -> Result<(), HistoryError> {
        let (writer, is_due) = (self.get_writer()?, self.contents.index.read().is_checkpoint_due());
        if is_due { writer.sync_records(Caller::Reader) } else { Ok(()) }
    }

    /// Makes the heights of `ranges` missing, durably, and frees their disk space. After a restart, a few at either end are stored again.
    pub fn prune_heights(&self, ranges: &[RangeInclusive<u64>]) -> Result<(), HistoryError> {
        self.get_writer()?.prune_heights(ranges)
    }

    /// Reads the next missing heights that the file may hold, and stores those that are valid: a read error may have been
    /// transient, on every server at once. It then writes the records that unreadable blocks have deferred, and
    /// restores the originals of substitutes.
    pub fn reread_missing_records(&self) -> Result<(), HistoryError> {
        self.get_writer()?.reread_missing_records()?;
        self.restore_originals()
    }

    /// Returns whether a stored height among `heights` could still be lost by power loss.
    pub fn needs_sync(&self, heights: &RangeInclusive<u64>) -> bool {
        self.contents.index.read().needs_sync(heights)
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
        let (Some(range), 1..) = (self.find_range(from), limit) else {
            return Ok(0);
        };
        let last = from.saturating_add(limit as u64 - 1).min(*range.end());
        let (mut prefix, mut sizes, mut has_wrong_checksum) = (Vec::new(), Vec::new(), false);
        self.contents.records.read_records(from..=last, |height, certificate| match certificate {
            Some(certificate) if !has_wrong_checksum => {
                prefix.reserve((height..=last).count() * certificate.len());
                prefix.extend_from_slice(certificate);
                sizes.push(certificate.len());
            }
            Some(_) => {}
            None => has_wrong_checksum = true,
        })?;
        let mut remainder = &prefix[..];
        let certificates = Vec::from_iter(sizes.into_iter().filter_map(|size| remainder.split_off(..size)));
        let invalid_indices = match &self.writer {
            Some(writer) => writer.digests.find_invalid_indices(from, &certificates)?,
            None => Vec::new(),
        };
        if has_wrong_checksum || !invalid_indices.is_empty() {
            let rejected =
                invalid_indices.iter().map(|&index| (from + index as u64, certificates[index].to_vec()));
            let rejected = rejected.collect();
            match &self.writer {
                Some(writer) => writer.discard_corrupt_records(from..=last, &rejected)?,
                None => {
                    self.contents.discard_heights(self.contents.find_corrupt_heights(from..=last, &rejected)?)
                }
            }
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
        self.contents.index.read().get_stored().iter().cloned().collect()
    }

    /// Makes the heights below `height` count as neither gaps nor missing, durably. It prunes nothing.
    pub fn raise_first_retained_height(&self, height: u64) -> Result<(), HistoryError> {
        self.get_writer()?;
        self.retention.raise_first_height(&self.contents.directory, height)
    }

    /// Returns the value of [`Self::raise_first_retained_height`]. It starts as 0, or as the last writer's if the history is
    /// read-only.
    pub fn get_first_retained_height(&self) -> u64 {
        self.retention.get_first_height()
    }

    /// Returns the maximal ranges of missing retained heights up to `last_height`, in ascending order.
    pub fn get_gaps(&self, last_height: u64) -> Vec<RangeInclusive<u64>> {
        self.contents.list_gaps(self.get_first_retained_height()..=last_height)
    }

    /// Returns the number of missing heights below the highest stored one.
    pub fn count_missing_heights(&self) -> u64 {
        let gaps = self.get_highest_height().map(|height| self.get_gaps(height));
        gaps.into_iter().flatten().map(|gap| gap.end() - gap.start() + 1).sum()
    }

    /// Returns the maximal range of stored heights that contains `height`.
    pub fn find_range(&self, height: u64) -> Option<RangeInclusive<u64>> {
        self.contents.index.read().get_stored().get(&height).cloned()
    }

    /// Returns the highest stored height.
    pub fn get_highest_height(&self) -> Option<u64> {
        self.contents.index.read().get_stored().last().map(|range| *range.end())
    }

    /// Returns the highest height that any sync has covered. Neither corruption nor a restart lowers it.
    pub fn get_highest_synced_height(&self) -> Option<u64> {
        self.contents.index.read().get_acknowledged().last().map(|range| *range.end())
    }

    /// Returns how many stored heights reads have found corrupt since the history was opened.
    pub fn get_corrupt_record_count(&self) -> u64 {
        self.contents.index.read().get_corrupt_record_count()
    }

    /// Returns the H4 error if an `fsync` has failed, on any thread.
    pub fn check_sync_state(&self) -> Result<(), HistoryError> {
        self.contents.check_sync_state()
    }

    pub(crate) fn get_records(&self) -> &Records {
        &self.contents.records
    }

    pub(crate) fn get_writer(&self) -> Result<&Writer, HistoryError> {
        self.writer
            .as_ref()
            .ok_or_else(|| HistoryError::ReadOnly { directory: self.contents.directory.path.clone() })
    }
}
