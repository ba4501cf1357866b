//! The segment that receives insertions, in any order: `certificates-v1-SIZE.bin`.
//!
//! The format version and the certificate size are in the name, so there is no header to lose.

mod copies;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::Path;

use parking_lot::Mutex;
use pelagic_certificate::{MAX_COMMITTEE_SIZE, MIN_COMMITTEE_SIZE, compute_final_size};
use pelagic_files::{Disk, DiskFile};
use rangemap::RangeInclusiveSet;

use self::copies::Copies;
use crate::HistoryError;
use crate::directory::{Access, Directory};
use crate::segment::{Layout, Record, Segment};
use crate::window::CopyWindow;

const CERTIFICATE_SIZES: RangeInclusive<usize> =
    compute_final_size(MIN_COMMITTEE_SIZE)..=compute_final_size(MAX_COMMITTEE_SIZE);

/// Encoded certificates by height.
pub(crate) type Certificates = BTreeMap<u64, Vec<u8>>;

/// Who requests a sync. Neither waits for the other, because readers may run at a low priority.
#[derive(Clone, Copy)]
pub(crate) enum Caller {
    Reader,
    Writer,
}

pub(crate) struct GrowingSegment {
    pub(crate) segment: Segment,
    /// One handle per [`Caller`]. The kernel reports a failed write-back once to each handle, so of two concurrent
    /// syncs on the same handle, one could succeed wrongly.
    sync_handles: [DiskFile; 2],
    copies: Mutex<Copies>,
}

impl GrowingSegment {
    /// Opens the record file of `directory`, if it has one.
    pub(crate) fn find(directory: &Directory, access: Access) -> Result<Option<Self>, HistoryError> {
        let mut records = None;
        for name in list_record_files(&directory.disk, &directory.path)? {
            let size = name
                .strip_prefix("certificates-v1-")
                .and_then(|rest| rest.strip_suffix(".bin")?.parse().ok());
            match size {
                Some(size) if CERTIFICATE_SIZES.contains(&size) && records.is_none() => {
                    records = Some(Self::open(directory, size, access)?);
                }
                _ => return Err(HistoryError::UnsupportedFormat { path: directory.path.join(name) }),
            }
        }
        Ok(records)
    }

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
            segment: Segment { file: open_file()?, layout },
            sync_handles: [open_file()?, open_file()?],

            copies: Mutex::default(),
        })
    }

    /// Writes `certificates` at consecutive heights from `first_height`, and keeps their copies until
    /// [`Self::prune_copies`]. Returns `false` if an unreadable block defers some of them.
    pub(crate) fn write_records<'a>(
        &self,
        first_height: u64,
        certificates: impl IntoIterator<Item = &'a Vec<u8>>,
    ) -> Result<bool, HistoryError> {
        let offset = self.segment.layout.compute_offset(first_height)?;
        let certificates =
            Certificates::from_iter((first_height..=u64::MAX).zip(certificates.into_iter().cloned()));
        let Some(heights) = certificates.keys().next_back().map(|&last| first_height..=last) else {
            return Ok(true);
        };
        let mut buffer = Vec::new();
        for (height, certificate) in &certificates {
            buffer.extend(self.segment.layout.encode_record(*height, certificate)?);
        }
        self.copies.lock().certificates.extend(certificates);
        let (_, is_readable) = self.segment.file.read_block_margins(offset, buffer.len())?;
        if is_readable {
            self.segment.file.write_all_at(&buffer, offset)?;
            return Ok(true);
        }
        tracing::warn!(?heights, path = %self.segment.file.get_path().display(), "a block of the history is unreadable");
        self.copies.lock().deferred.insert(heights.clone());
        self.write_blocks(heights)
    }

    /// Like [`Segment::read_records`], with the copies of deferred and unreadable records.
    pub(crate) fn read_records(
        &self,
        heights: RangeInclusive<u64>,
        visit: impl FnMut(u64, Record),
    ) -> Result<(), HistoryError> {
        self.segment.read_records(heights, self.substitute_copies(visit))
    }

    /// Like [`Segment::scan_records`], with the same copies.
    pub(crate) fn scan_records(
        &self,
        heights: RangeInclusive<u64>,
        visit: impl FnMut(u64, Record),
    ) -> Result<(), HistoryError> {
        self.segment.scan_records(heights, self.substitute_copies(visit))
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
        let edges = window.iterate_edges(stored).filter(|height| *height >= self.segment.layout.first_height);
        let deferred = self.copies.lock().deferred.clone();
        let mut boundaries = RangeInclusiveSet::new();
        for heights in edges.map(|height| height..=height).chain(deferred) {
            let (first, last) = self.segment.layout.extend_to_blocks(heights).into_inner();
            let ranges = stored.overlapping(first..=last);
            boundaries.extend(ranges.map(|range| first.max(*range.start())..=last.min(*range.end())));
        }
        boundaries
    }

    /// Returns the handle by which `caller` syncs the records.
    pub(crate) fn get_sync_handle(&self, caller: Caller) -> &DiskFile {
        &self.sync_handles[caller as usize]
    }
}

/// Returns the name of each record file of any version.
pub(crate) fn list_record_files(disk: &Disk, directory: &Path) -> Result<Vec<String>, HistoryError> {
    let mut names = disk.list_directory(directory)?;
    names.retain(|name| name.starts_with("certificates-"));
    Ok(names)
}
