//! The file `originals-v1.bin`: for each height that a repair has given other bytes, the height and its earlier digest.
//!
//! A validator needs some certificate of each height, although no peer may have the variant that its clients have cached.
//! Such a record is a *substitute* until it has its original's digest again (H8). An entry is durable before its substitute is
//! written, and is never removed, so a reader that consults it after reading a record needs no further lock.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::RwLock;
use pelagic_files::allow_missing;

use crate::HistoryError;
use crate::digests::{Digest, has_checksum};
use crate::directory::Directory;

const FILE_NAME: &str = "originals-v1.bin";
const ENTRY_SIZE: usize = size_of::<u64>() + size_of::<Digest>();

pub(crate) struct Originals {
    entries: RwLock<BTreeMap<u64, Digest>>,
    /// Whether a substitute, a seal or a file of variants has been written since the last search for originals.
    is_search_due: AtomicBool,
}

impl Originals {
    /// Skips each corrupt entry.
    pub(crate) fn open(directory: &Directory) -> Result<Self, HistoryError> {
        let file = allow_missing(directory.disk.open_for_reading(&directory.path.join(FILE_NAME)))?;
        let (bytes, _) =
            file.map(|file| file.read_readable_content(u64::MAX)).transpose()?.unwrap_or_default();
        let decode_entry = |entry: &[u8; ENTRY_SIZE]| {
            let (height, digest) = (u64::from_be_bytes(*entry.first_chunk()?), *entry.last_chunk()?);
            has_checksum(height, digest).then_some((height, digest))
        };
        let entries = BTreeMap::from_iter(bytes.as_chunks().0.iter().filter_map(decode_entry));
        Ok(Self { entries: entries.into(), is_search_due: true.into() })
    }

    pub(crate) fn list_entries(&self, heights: RangeInclusive<u64>) -> BTreeMap<u64, Digest> {
        self.entries.read().range(heights).map(|(height, digest)| (*height, *digest)).collect()
    }

    /// Durably adds those of the `replaced` records whose height has no earlier one. The caller holds the write lock.
    pub(crate) fn add_entries(
        &self,
        directory: &Directory,
        replaced: Vec<(u64, Digest)>,
    ) -> Result<(), HistoryError> {
        let Some(&(first_height, _)) = replaced.first() else { return Ok(()) };
        let (mut entries, earlier) = (BTreeMap::from_iter(replaced), self.list_entries(0..=u64::MAX));
        entries.extend(&earlier);
        if let height_count @ 1.. = entries.len() - earlier.len() {
            let bytes = entries.iter().flat_map(|(height, digest)| [height.to_be_bytes(), *digest].concat());
            directory.replace_file(FILE_NAME, &Vec::from_iter(bytes))?;
            *self.entries.write() = entries;
            tracing::warn!(
                first_height,
                height_count,
                "storing other variants of lost heights; their URLs answer 503 until the originals are restored"
            );
        }
        Ok(())
    }

    pub(crate) fn request_search(&self) {
        self.is_search_due.store(true, Ordering::Release);
    }

    pub(crate) fn take_search_request(&self) -> bool {
        self.is_search_due.swap(false, Ordering::Acquire)
    }
}
