//! The directories `seals` and `variants`. Each file ends with the CRC-32 of its name and contents.

use std::collections::BTreeSet;
use std::path::PathBuf;

use parking_lot::{Mutex, RwLock};
use pelagic_files::allow_missing;
use pelagic_segment::SegmentFile;
use rangemap::RangeInclusiveSet;

use crate::HistoryError;
use crate::directory::{Access, Directory};

const SEAL_DIRECTORY: &str = "seals";
const VARIANT_DIRECTORY: &str = "variants";
/// A file of variants has at most two certificates per height of a chunk.
const MAX_FILE_SIZE: u64 = 1 << 20;

#[derive(Default)]
pub(crate) struct SegmentFiles {
    sealed: RwLock<RangeInclusiveSet<u64>>,
    /// The segments that have left `sealed` since the last [`Self::take_lost_seals`].
    lost: Mutex<RangeInclusiveSet<u64>>,
    /// The first height of each chunk whose variants were corrupt when they were last accessed.
    corrupt_variants: Mutex<BTreeSet<u64>>,
    /// Two writes of one file would share their temporary file.
    write_lock: Mutex<()>,
}

fn get_directory(directory: &Directory, file: SegmentFile) -> PathBuf {
    directory.path.join(if matches!(file, SegmentFile::Seal { .. }) {
        SEAL_DIRECTORY
    } else {
        VARIANT_DIRECTORY
    })
}

fn get_path(directory: &Directory, file: SegmentFile) -> PathBuf {
    get_directory(directory, file).join(file.to_string())
}

fn compute_checksum(file: SegmentFile, contents: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(file.to_string().as_bytes());
    hasher.update(contents);
    hasher.finalize().to_be_bytes()
}

impl SegmentFiles {
    /// Lists the seals, and reads none. A writer syncs the renames that a killed process has left, since it relies on them.
    pub(crate) fn open(directory: &Directory, access: Access) -> Result<Self, HistoryError> {
        if access == Access::ReadWrite {
            for name in [SEAL_DIRECTORY, VARIANT_DIRECTORY] {
                allow_missing(directory.disk.sync_directory(&directory.path.join(name)))?;
            }
        }
        let names = allow_missing(directory.disk.list_directory(&directory.path.join(SEAL_DIRECTORY)))?;
        let segments = names.into_iter().flatten().filter_map(|name| match SegmentFile::parse_name(&name)? {
            SegmentFile::Seal { segment } => Some(segment..=segment),
            SegmentFile::Variants { .. } => None,
        });
        Ok(Self { sealed: RwLock::new(segments.collect()), ..Self::default() })
    }

    pub(crate) fn get_sealed(&self) -> RangeInclusiveSet<u64> {
        self.sealed.read().clone()
    }

    pub(crate) fn has_seal(&self, segment: u64) -> bool {
        self.sealed.read().contains(&segment)
    }

    pub(crate) fn take_lost_seals(&self) -> RangeInclusiveSet<u64> {
        std::mem::take(&mut self.lost.lock())
    }

    /// A seal that is missing or corrupt is lost until it is written again.
    pub(crate) fn read_file(
        &self,
        directory: &Directory,
        file: SegmentFile,
    ) -> Result<Option<Vec<u8>>, HistoryError> {
        let seal = if let SegmentFile::Seal { segment } = file { Some(segment) } else { None };
        if seal.is_some_and(|segment| !self.has_seal(segment)) {
            return Ok(None);
        }
        let stored = allow_missing(directory.disk.open_for_reading(&get_path(directory, file)))?;
        let stored = stored.map(|stored| stored.read_readable_content(MAX_FILE_SIZE)).transpose()?;
        let is_present = stored.is_some();
        let contents = stored.and_then(|(bytes, _)| {
            let (contents, checksum) = bytes.split_last_chunk()?;
            (compute_checksum(file, contents) == *checksum).then(|| contents.to_vec())
        });
        if let (Some(segment), None) = (seal, &contents) {
            tracing::warn!(segment, "the stored seal is missing or corrupt");
            self.forget_seal(segment);
        }
        self.record_variants_state(file, is_present && contents.is_none());
        Ok(contents)
    }

    pub(crate) fn write_file(
        &self,
        directory: &Directory,
        file: SegmentFile,
        contents: &[u8],
    ) -> Result<(), HistoryError> {
        let (_write_guard, disk) = (self.write_lock.lock(), &directory.disk);
        if !disk.path_exists(&get_directory(directory, file))? {
            disk.create_unsynced_directory(&get_directory(directory, file))?;
            directory.sync_entries()?;
        }
        let bytes = [contents, &compute_checksum(file, contents)].concat();
        disk.replace_file(&get_path(directory, file), &bytes)?;
        if let SegmentFile::Seal { segment } = file {
            self.sealed.write().insert(segment..=segment);
        }
        self.record_variants_state(file, false);
        Ok(())
    }

    /// Deletes the seal of `segment`, so that it is fetched again with its variants.
    pub(crate) fn delete_seal(&self, directory: &Directory, segment: u64) -> Result<(), HistoryError> {
        let _write_guard = self.write_lock.lock();
        self.forget_seal(segment);
        Ok(directory.disk.delete_file(&get_path(directory, SegmentFile::Seal { segment }))?)
    }

    pub(crate) fn list_corrupt_variants(&self) -> Vec<u64> {
        self.corrupt_variants.lock().iter().copied().collect()
    }

    fn record_variants_state(&self, file: SegmentFile, is_corrupt: bool) {
        let SegmentFile::Variants { first_height } = file else { return };
        if !is_corrupt {
            self.corrupt_variants.lock().remove(&first_height);
        } else if self.corrupt_variants.lock().insert(first_height) {
            tracing::warn!(first_height, "the stored variants of a chunk are corrupt");
        }
    }

    fn forget_seal(&self, segment: u64) {
        self.sealed.write().remove(segment..=segment);
        self.lost.lock().insert(segment..=segment);
    }
}
