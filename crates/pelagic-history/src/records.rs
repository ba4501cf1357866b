//! The record file, `certificates-v1-SIZE.bin`: an array of `(final certificate, CRC-32)` records.
//!
//! The format version and the certificate size are in the name, so there is no header to lose. The
//! checksum covers the trust anchor and the height, so a misplaced record is invalid too.

mod copies;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::Path;

use parking_lot::Mutex;
use pelagic_certificate::{MAX_COMMITTEE_SIZE, MIN_COMMITTEE_SIZE, VERSION, compute_final_size};
use pelagic_files::{BLOCK_SIZE, Disk, DiskFile};
use rangemap::RangeInclusiveSet;

use self::copies::Copies;
use crate::HistoryError;
use crate::directory::{Access, Directory};
use crate::window::CopyWindow;

const CHECKSUM_SIZE: usize = 4;
/// The bytes of a certificate that hold its height.
const HEIGHT_FIELD: std::ops::Range<usize> = 9..17;
/// The smallest unit that a disk writes. No record is longer.
const SECTOR_SIZE: u64 = 512;
const SCAN_BATCH_SIZE: u64 = 256;
const TAIL_SIZE: u64 = 1 << 16;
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

pub(crate) struct RecordFile {
    file: DiskFile,
    /// One handle per [`Caller`]. The kernel reports a failed write-back once to each handle, so of two concurrent
    /// syncs on the same handle, one could succeed wrongly.
    sync_handles: [DiskFile; 2],
    first_height: u64,
    certificate_size: usize,
    anchor_checksum: u32,
    copies: Mutex<Copies>,
}

impl RecordFile {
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
        Ok(Self {
            file: open_file()?,
            sync_handles: [open_file()?, open_file()?],
            first_height: directory.anchor.get_first_height(),
            certificate_size,
            anchor_checksum: crc32fast::hash(directory.anchor.to_json().as_bytes()),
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
        let offset = self.compute_offset(first_height)?;
        let certificates =
            Certificates::from_iter((first_height..=u64::MAX).zip(certificates.into_iter().cloned()));
        let Some(heights) = certificates.keys().next_back().map(|&last| first_height..=last) else {
            return Ok(true);
        };
        let mut buffer = Vec::new();
        for (height, certificate) in &certificates {
            buffer.extend(self.encode_record(*height, certificate)?);
        }
        self.copies.lock().certificates.extend(certificates);
        let (_, is_readable) = self.file.read_block_margins(offset, buffer.len())?;
        if is_readable {
            self.file.write_all_at(&buffer, offset)?;
            return Ok(true);
        }
        tracing::warn!(?heights, path = %self.file.get_path().display(), "a block of the history is unreadable");
        self.copies.lock().deferred.insert(heights.clone());
        self.write_blocks(heights)
    }

    /// Calls `visit` with each of `heights` and its certificate or, if that is invalid, its raw record.
    pub(crate) fn read_records(
        &self,
        heights: RangeInclusive<u64>,
        mut visit: impl FnMut(u64, Result<&[u8], &[u8]>),
    ) -> Result<(), HistoryError> {
        let offset = self.compute_offset(*heights.start())?;
        let mut buffer = vec![0; (heights.end() - heights.start() + 1) as usize * self.get_record_size()];
        let is_readable = self.file.read_readable_blocks(&mut buffer, offset)?;
        for (record, height) in buffer.chunks_exact(self.get_record_size()).zip(heights) {
            let (certificate, checksum) = record.split_at(self.certificate_size);
            let is_valid = certificate[0] == VERSION
                && certificate[HEIGHT_FIELD] == height.to_be_bytes()
                && checksum == self.compute_checksum(height, certificate);
            if is_valid {
                visit(height, Ok(certificate));
                continue;
            }
            let copies = self.copies.lock();
            let needs_copy = !is_readable || copies.deferred.contains(&height);
            let copy = copies.certificates.get(&height).filter(|_| needs_copy).cloned();
            drop(copies);
            visit(height, copy.as_deref().ok_or(record));
        }
        Ok(())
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
        let edges = window.iterate_edges(stored).filter(|height| *height >= self.first_height);
        let deferred = self.copies.lock().deferred.clone();
        let mut boundaries = RangeInclusiveSet::new();
        for heights in edges.map(|height| height..=height).chain(deferred) {
            let (first, last) = self.extend_to_blocks(heights).into_inner();
            let ranges = stored.overlapping(first..=last);
            boundaries.extend(ranges.map(|range| first.max(*range.start())..=last.min(*range.end())));
        }
        boundaries
    }

    /// Returns the heights whose records share a block with one of `heights`.
    pub(crate) fn extend_to_blocks(&self, heights: RangeInclusive<u64>) -> RangeInclusive<u64> {
        let (record_size, block_size) = (self.get_record_size() as u64, BLOCK_SIZE as u64);
        let start_offset = (heights.start() - self.first_height) * record_size;
        let end_offset = (heights.end() - self.first_height + 1) * record_size;
        self.compute_height(start_offset - start_offset % block_size)
            ..=self.compute_height(end_offset.next_multiple_of(block_size) - 1)
    }

    /// Returns whether one of the last records is valid. They are more than a power loss can drop.
    pub(crate) fn has_valid_tail(&self) -> Result<bool, HistoryError> {
        let Some((first, last)) = self.get_extent()?.map(RangeInclusive::into_inner) else {
            return Ok(false);
        };
        Ok(!self.find_valid_runs(first.max(last.saturating_sub(TAIL_SIZE))..=last)?.is_empty())
    }

    /// Makes the next read of `heights` reach the disk, unless they are unsynced.
    pub(crate) fn evict_cached_records(&self, heights: RangeInclusive<u64>) -> Result<(), HistoryError> {
        let (first, last) = self.extend_to_blocks(heights).into_inner();
        self.file.evict_cached_blocks(self.compute_offset(first)?..self.compute_offset(last + 1)?);
        Ok(())
    }

    pub(crate) fn check_link(&self) -> Result<(), HistoryError> {
        Ok(self.file.check_link()?)
    }

    pub(crate) fn get_certificate_size(&self) -> usize {
        self.certificate_size
    }

    /// Returns whether power loss can explain the invalid `record`: its part of some sector is all zeros.
    pub(crate) fn is_unwritten(&self, height: u64, record: &[u8]) -> bool {
        let offset = self.compute_offset(height).expect("the record was read at this offset");
        let (head, tail) = record.split_at(record.len().min((SECTOR_SIZE - offset % SECTOR_SIZE) as usize));
        [head, tail].iter().any(|part| !part.is_empty() && part.iter().all(|&byte| byte == 0))
    }

    /// Like [`Self::read_records`], in bounded memory. It may skip the heights in the file's holes.
    pub(crate) fn scan_records(
        &self,
        heights: RangeInclusive<u64>,
        mut visit: impl FnMut(u64, Result<&[u8], &[u8]>),
    ) -> Result<(), HistoryError> {
        let mut next_height = Some(*heights.start());
        while let Some(height) = next_height {
            let Some(first) = self.find_allocated_height(height..=*heights.end())? else { break };
            let last = first.saturating_add(SCAN_BATCH_SIZE - 1).min(*heights.end());
            self.read_records(first..=last, &mut visit)?;
            next_height = last.checked_add(1);
        }
        Ok(())
    }

    /// Returns the lowest of `heights` that is not in a hole of the file.
    pub(crate) fn find_allocated_height(
        &self,
        heights: RangeInclusive<u64>,
    ) -> Result<Option<u64>, HistoryError> {
        let offset = self.file.find_data(self.compute_offset(*heights.start())?)?;
        Ok(offset.map(|offset| self.compute_height(offset)).filter(|height| heights.contains(height)))
    }

    /// Returns the heights whose records lie wholly inside the file, if there are any.
    pub(crate) fn get_extent(&self) -> Result<Option<RangeInclusive<u64>>, HistoryError> {
        let file_size = self.file.read_size()?;
        let last_offset = file_size.checked_sub(self.get_record_size() as u64);
        Ok(last_offset.map(|offset| self.first_height..=self.compute_height(offset)))
    }

    /// Returns the handle by which `caller` syncs the records.
    pub(crate) fn get_sync_handle(&self, caller: Caller) -> &DiskFile {
        &self.sync_handles[caller as usize]
    }

    fn encode_record(&self, height: u64, certificate: &[u8]) -> Result<Vec<u8>, HistoryError> {
        let (size, expected) = (certificate.len(), self.certificate_size);
        if size != expected {
            return Err(HistoryError::SizeMismatch { height, size, expected });
        }
        Ok([certificate, &self.compute_checksum(height, certificate)].concat())
    }

    fn get_record_size(&self) -> usize {
        self.certificate_size + CHECKSUM_SIZE
    }

    pub(crate) fn compute_offset(&self, height: u64) -> Result<u64, HistoryError> {
        height
            .checked_sub(self.first_height)
            .and_then(|index| index.checked_mul(self.get_record_size() as u64))
            .ok_or(HistoryError::HeightOutOfRange { height })
    }

    fn compute_height(&self, offset: u64) -> u64 {
        self.first_height.saturating_add(offset / self.get_record_size() as u64)
    }

    fn compute_checksum(&self, height: u64, certificate: &[u8]) -> [u8; CHECKSUM_SIZE] {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.anchor_checksum);
        hasher.update(&height.to_be_bytes());
        hasher.update(certificate);
        hasher.finalize().to_be_bytes()
    }
}

/// Returns the name of each record file of any version.
pub(crate) fn list_record_files(disk: &Disk, directory: &Path) -> Result<Vec<String>, HistoryError> {
    let mut names = disk.list_directory(directory)?;
    names.retain(|name| name.starts_with("certificates-"));
    Ok(names)
}
