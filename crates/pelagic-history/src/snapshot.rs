//! The files `synced-0.bin` to `synced-4.bin`: a big-endian CRC-32, then a [`Snapshot`] in Borsh.
//!
//! Each sync overwrites one of the first four while it syncs the record file. Each [`Caller`] alternates between two, so a
//! torn write leaves the snapshot of its preceding sync. Opening replaces the first one atomically.
//!
//! Such a snapshot cannot list the heights of its own sync as durable. The last file does, once both are complete. It is
//! never synced, so after a power loss those heights count as unsynced, and opening finds them by its scan.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::path::Path;

use borsh::BorshDeserialize;
use pelagic_certificate::TrustAnchor;
use pelagic_files::{BLOCK_SIZE, Disk, DiskFile, allow_missing};
use rangemap::RangeInclusiveSet;

use crate::HistoryError;
use crate::directory::{Access, Directory};
use crate::growing_file::{Caller, Certificates};

const FILE_COUNT: usize = 5;
const COMPLETION_INDEX: usize = FILE_COUNT - 1;

type Bounds = Vec<(u64, u64)>;

/// The state of a history at one sync.
#[derive(Clone, Default)]
pub(crate) struct Snapshot {
    /// Increases with each snapshot.
    pub(crate) sequence: u64,
    /// The heights whose records are durable.
    pub(crate) durable: RangeInclusiveSet<u64>,
    /// The heights that this or any earlier sync covered. One that is not stored was damaged.
    pub(crate) acknowledged: RangeInclusiveSet<u64>,
    /// The second copies that H5 requires.
    pub(crate) copies: Certificates,
}

impl Snapshot {
    /// Returns the newest valid snapshot in `directory`, with the copies of all valid ones.
    ///
    /// They may be the only copies of deferred records, and opening replaces them. A bad sector affects one file, and a
    /// power loss one of each [`Caller`], so it fails if both files of a caller are unreadable.
    pub(crate) fn read_from(directory: &Directory) -> Result<Self, HistoryError> {
        let (mut snapshots, mut unreadable_pairs) = (Vec::new(), BTreeSet::new());
        for index in 0..FILE_COUNT {
            let Some(file) = allow_missing(directory.open_file(&get_name(index), Access::ReadOnly))? else {
                continue;
            };
            // An unreadable block after the snapshot, which a longer one has left, does not invalidate it.
            let (contents, is_readable) = file.read_readable_content(u64::MAX)?;
            let snapshot = Self::decode(&contents, &directory.anchor);
            if snapshot.is_none() && !is_readable && !unreadable_pairs.insert(index / 2) {
                return Err(HistoryError::UnreadableSnapshots { path: file.get_path().to_owned() });
            }
            snapshots.extend(snapshot);
        }
        // The sort is stable, so a completion follows the snapshot of its sync.
        snapshots.sort_by_key(|snapshot| snapshot.sequence);
        let copies = snapshots.iter_mut().flat_map(|snapshot| std::mem::take(&mut snapshot.copies)).collect();
        Ok(Self { copies, ..snapshots.pop().unwrap_or_default() })
    }

    pub(crate) fn has_file(disk: &Disk, directory: &Path) -> Result<bool, HistoryError> {
        Ok(disk.path_exists(&directory.join(get_name(0)))?)
    }

    /// Stores the snapshot durably, without relying on any other file, which a killed process may not have synced.
    pub(crate) fn write_atomically(&self, directory: &Directory) -> Result<(), HistoryError> {
        // The replacement syncs these entries too.
        (1..FILE_COUNT)
            .try_for_each(|index| directory.open_file(&get_name(index), Access::ReadWrite).map(drop))?;
        Ok(directory.replace_file(&get_name(0), &self.encode(&directory.anchor))?)
    }

    /// Empties each file that is unreadable, so that it does not add to a later one. [`Self::write_atomically`] precedes it.
    pub(crate) fn clear_unreadable_files(directory: &Directory) -> Result<(), HistoryError> {
        for index in 1..COMPLETION_INDEX {
            let file = directory.open_file(&get_name(index), Access::ReadWrite)?;
            // The cache may hide a write that a killed process left incomplete.
            file.sync_data()?;
            file.evict_cached_blocks(0..0);
            if !file.read_readable_content(u64::MAX)?.1 {
                file.set_size(0)?;
                file.sync_data()?;
            }
        }
        Ok(())
    }

    fn encode(&self, anchor: &TrustAnchor) -> Vec<u8> {
        let [durable, acknowledged] = [&self.durable, &self.acknowledged].map(encode_ranges);
        let payload = borsh::to_vec(&(self.sequence, durable, acknowledged, &self.copies))
            .expect("serialization into a vector is infallible");
        [&compute_checksum(anchor, &payload)[..], &payload].concat()
    }

    /// Ignores the bytes after the snapshot, which a longer one has left.
    fn decode(contents: &[u8], anchor: &TrustAnchor) -> Option<Self> {
        let (checksum, payload) = contents.split_first_chunk()?;
        let mut remainder = payload;
        let (sequence, durable, acknowledged, copies) = BorshDeserialize::deserialize(&mut remainder).ok()?;
        if compute_checksum(anchor, &payload[..payload.len() - remainder.len()]) != *checksum {
            return None;
        }
        // No history is synced that often, and its next `sequence` could overflow.
        if sequence > u64::MAX / 2 {
            return None;
        }
        let decode_ranges = |bounds: Bounds| {
            bounds.into_iter().map(|(first, last)| (first <= last).then_some(first..=last)).collect()
        };
        let [durable, acknowledged]: [Option<_>; 2] = [durable, acknowledged].map(decode_ranges);
        Some(Self { sequence, durable: durable?, acknowledged: acknowledged?, copies })
    }
}

/// Repeats the last range up to a power of two, so that the copies after them rarely move.
fn encode_ranges(ranges: &RangeInclusiveSet<u64>) -> Bounds {
    let mut bounds = Bounds::from_iter(ranges.iter().cloned().map(RangeInclusive::into_inner));
    if let Some(&last) = bounds.last() {
        bounds.resize(bounds.len().next_power_of_two(), last);
    }
    bounds
}

/// A file that stays open, so that a sync needs no free descriptor.
struct SnapshotFile {
    file: DiskFile,
    /// What this process has last written to it.
    contents: Vec<u8>,
}

impl SnapshotFile {
    fn open(directory: &Directory, index: usize) -> Result<Self, HistoryError> {
        Ok(Self { file: directory.open_file(&get_name(index), Access::ReadWrite)?, contents: Vec::new() })
    }

    /// Writes only the blocks that change: each gap has about 4 KiB of copies, and a repair syncs once per gap.
    fn overwrite_contents(&mut self, mut contents: Vec<u8>) -> Result<(), HistoryError> {
        // Whole blocks replace unreadable ones.
        contents.resize(contents.len().next_multiple_of(BLOCK_SIZE), 0);
        let previous = std::mem::take(&mut self.contents);
        for (offset, block) in (0..).step_by(BLOCK_SIZE).zip(contents.chunks(BLOCK_SIZE)) {
            if previous.get(offset..offset + BLOCK_SIZE) != Some(block) {
                self.file.write_all_at(block, offset as u64)?;
            }
        }
        self.contents = contents;
        Ok(())
    }
}

/// Writes the snapshots of one [`Caller`].
pub(crate) struct SnapshotWriter {
    next_index: usize,
    files: [Option<SnapshotFile>; 2],
    is_directory_synced: bool,
}

impl SnapshotWriter {
    pub(crate) fn new(caller: Caller) -> Self {
        Self { next_index: 2 * caller as usize + 1, files: [None, None], is_directory_synced: false }
    }

    /// Makes `snapshot` and the entries of `directory` durable.
    pub(crate) fn write_snapshot(
        &mut self,
        directory: &Directory,
        snapshot: &Snapshot,
    ) -> Result<(), HistoryError> {
        let file = match &mut self.files[self.next_index % 2] {
            Some(file) if file.file.check_link().is_ok() => file,
            file => {
                self.is_directory_synced &=
                    directory.disk.path_exists(&directory.path.join(get_name(self.next_index)))?;
                file.insert(SnapshotFile::open(directory, self.next_index)?)
            }
        };
        file.overwrite_contents(snapshot.encode(&directory.anchor))?;
        if self.is_directory_synced {
            file.file.sync_data()?;
        } else {
            let (worker, file) =
                (directory.disk.start_worker("history-sync", &directory.path)?, file.file.clone());
            worker.run_concurrently(move || file.sync_data(), || directory.sync_entries())?;
        }
        (self.next_index, self.is_directory_synced) = (self.next_index ^ 1, true);
        Ok(())
    }
}

/// Writes the state after each completed sync.
#[derive(Default)]
pub(crate) struct CompletionWriter {
    sequence: u64,
    file: Option<SnapshotFile>,
}

impl CompletionWriter {
    /// Writes `snapshot` without a sync, unless a newer one has preceded it.
    pub(crate) fn write_completion(
        &mut self,
        directory: &Directory,
        snapshot: &Snapshot,
    ) -> Result<(), HistoryError> {
        if snapshot.sequence < self.sequence {
            return Ok(());
        }
        self.sequence = snapshot.sequence;
        let file = match &mut self.file {
            Some(file) if file.file.check_link().is_ok() => file,
            file => file.insert(SnapshotFile::open(directory, COMPLETION_INDEX)?),
        };
        file.overwrite_contents(snapshot.encode(&directory.anchor))
    }
}

fn get_name(index: usize) -> String {
    format!("synced-{index}.bin")
}

fn compute_checksum(anchor: &TrustAnchor, payload: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(anchor.to_json().as_bytes());
    hasher.update(payload);
    hasher.finalize().to_be_bytes()
}
