//! A record file that receives insertions, in any order.

mod copies;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;
use pelagic_files::DiskFile;
use rangemap::RangeInclusiveSet;

use self::copies::Copies;
use crate::HistoryError;
use crate::directory::{Access, Directory};
use crate::record_file::{Layout, Record, RecordFile};
use crate::window::CopyWindow;

/// Encoded certificates by height.
pub(crate) type Certificates = BTreeMap<u64, Vec<u8>>;

/// Who requests a sync. Neither waits for the other, because readers may run at a low priority.
#[derive(Clone, Copy)]
pub(crate) enum Caller {
    Reader,
    Writer,
}

pub(crate) struct GrowingFile {
    pub(crate) reader: RecordFile,
    /// One handle per [`Caller`]. The kernel reports a failed write-back once to each handle, so of two concurrent
    /// syncs on the same handle, one could succeed wrongly.
    sync_handles: [DiskFile; 2],
    /// By [`Caller`], whether a write has followed the start of its last sync.
    needs_sync: [AtomicBool; 2],
    copies: Mutex<Copies>,
    /// Where the next search for readable records continues.
    pub(crate) reread_height: AtomicU64,
}

impl GrowingFile {
    /// Opens or creates the file for certificates of `certificate_size` bytes.
    pub(crate) fn open(
        directory: &Directory,
        certificate_size: usize,
        access: Access,
    ) -> Result<Self, HistoryError> {
        let name = format!("certificates-v1-{certificate_size}.bin");
        let open_file = || directory.open_file(&name, access);
        let layout = Layout::new(&directory.anchor, directory.anchor.get_first_height(), certificate_size);
        Ok(Self {
            reader: RecordFile { file: open_file()?, layout },
            sync_handles: [open_file()?, open_file()?],
            needs_sync: Default::default(),
            copies: Mutex::default(),
            reread_height: 0.into(),
        })
    }

    /// Writes `certificates` at consecutive heights from `first_height`, and keeps the copies of those at both ends until
    /// [`Self::prune_copies`]. Returns `false` if an unreadable block defers some of them.
    pub(crate) fn write_records(
        &self,
        first_height: u64,
        certificates: &[impl AsRef<[u8]>],
    ) -> Result<bool, HistoryError> {
        let layout = &self.reader.layout;
        let offset = layout.compute_offset(first_height)?;
        let Some(last_height) = certificates.len().checked_sub(1).map(|index| first_height + index as u64)
        else {
            return Ok(true);
        };
        let heights = first_height..=last_height;
        let entries = heights.clone().zip(certificates.iter().map(AsRef::as_ref));
        let mut buffer = Vec::with_capacity(certificates.len() * layout.get_record_size());
        entries
            .clone()
            .for_each(|(height, certificate)| layout.append_record(&mut buffer, height, certificate));
        let (_, is_readable) = self.reader.file.read_block_margins(offset, buffer.len())?;
        let ends = [first_height, last_height].map(|height| layout.extend_to_blocks(height..=height));
        let copies =
            entries.filter(|(height, _)| !is_readable || ends.iter().any(|end| end.contains(height)));
        self.copies
            .lock()
            .certificates
            .extend(copies.map(|(height, certificate)| (height, certificate.to_vec())));
        if is_readable {
            self.reader.file.write_all_at(&buffer, offset)?;
            self.mark_unsynced();
            return Ok(true);
        }
        tracing::warn!(?heights, path = %self.reader.file.get_path().display(), "a block of the history is unreadable");
        self.copies.lock().deferred.insert(heights.clone());
        self.write_blocks(heights)
    }

    /// Like [`RecordFile::read_records`], with the copies of deferred and unreadable records.
    pub(crate) fn read_records(
        &self,
        heights: RangeInclusive<u64>,
        visit: impl FnMut(u64, Record),
    ) -> Result<(), HistoryError> {
        self.reader.read_records(heights, self.substitute_copies(visit))
    }

    /// Like [`RecordFile::scan_records`], with the same copies.
    pub(crate) fn scan_records(
        &self,
        heights: RangeInclusive<u64>,
        visit: impl FnMut(u64, Record),
    ) -> Result<(), HistoryError> {
        self.reader.scan_records(heights, self.substitute_copies(visit))
    }

    /// Returns the runs of valid records among `heights`.
    pub(crate) fn find_valid_runs(
        &self,
        heights: RangeInclusive<u64>,
    ) -> Result<Vec<RangeInclusive<u64>>, HistoryError> {
        let mut runs: Vec<RangeInclusive<u64>> = Vec::new();
        self.scan_records(heights, |height, certificate| match (certificate, runs.last_mut()) {
            (Err(_), _) => {}
            (Ok(_), Some(run)) if *run.end() == height - 1 => *run = *run.start()..=height,
            (Ok(_), _) => runs.push(height..=height),
        })?;
        Ok(runs)
    }

    /// Returns the valid certificates among `ranges`.
    pub(crate) fn read_certificates(
        &self,
        ranges: impl IntoIterator<Item = RangeInclusive<u64>>,
    ) -> Result<Certificates, HistoryError> {
        let mut certificates = Certificates::new();
        for heights in ranges.into_iter().filter(|heights| !heights.is_empty()) {
            self.read_records(heights, |height, certificate| {
                certificates.extend(certificate.ok().map(|certificate| (height, certificate.to_vec())));
            })?;
        }
        Ok(certificates)
    }

    /// Returns the certificates of `stored` that an insertion in `window`, or the write of a deferred record, can tear (H5).
    pub(crate) fn read_boundaries(
        &self,
        stored: &RangeInclusiveSet<u64>,
        window: &CopyWindow,
    ) -> Result<Certificates, HistoryError> {
        let certificates = self.read_certificates(self.list_boundaries(stored, window))?;
        self.add_copies(&certificates);
        Ok(certificates)
    }

    fn list_boundaries(
        &self,
        stored: &RangeInclusiveSet<u64>,
        window: &CopyWindow,
    ) -> RangeInclusiveSet<u64> {
        let edges = window.iterate_edges(stored).filter(|height| *height >= self.reader.layout.first_height);
        let deferred = self.copies.lock().deferred.clone();
        let mut boundaries = RangeInclusiveSet::new();
        for heights in edges.map(|height| height..=height).chain(deferred) {
            let (first, last) = self.reader.layout.extend_to_blocks(heights).into_inner();
            let ranges = stored.overlapping(first..=last);
            boundaries.extend(ranges.map(|range| first.max(*range.start())..=last.min(*range.end())));
        }
        boundaries
    }

    /// Makes the next sync of each [`Caller`] cover this file. It follows the write.
    pub(crate) fn mark_unsynced(&self) {
        self.needs_sync.iter().for_each(|needs_sync| needs_sync.store(true, Ordering::SeqCst));
    }

    /// Returns whether `caller` must sync this file, which it then does.
    pub(crate) fn take_sync_need(&self, caller: Caller) -> bool {
        self.needs_sync[caller as usize].swap(false, Ordering::SeqCst)
    }

    /// Returns the handle by which `caller` syncs the records.
    pub(crate) fn get_sync_handle(&self, caller: Caller) -> &DiskFile {
        &self.sync_handles[caller as usize]
    }
}
