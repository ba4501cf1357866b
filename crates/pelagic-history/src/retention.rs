//! The file `retained-v1.bin`: the big-endian first retained height of a pruned relay, then its CRC-32.
//!
//! It tells an audit or an export which missing heights are no loss. Without it, every height counts as retained.

use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use pelagic_files::allow_missing;

use crate::HistoryError;
use crate::directory::{Access, Directory};

const FILE_NAME: &str = "retained-v1.bin";

#[derive(Default)]
pub(crate) struct Retention {
    first_height: AtomicU64,
    write_lock: Mutex<()>,
}

impl Retention {
    /// A writer retains every height until it calls [`Self::raise_first_height`]. A reader gets the last writer's value.
    pub(crate) fn open(directory: &Directory, access: Access) -> Result<Self, HistoryError> {
        let path = directory.path.join(FILE_NAME);
        if access == Access::ReadWrite {
            directory.disk.delete_file(&path)?;
            return Ok(Self::default());
        }
        let file = allow_missing(directory.disk.open_for_reading(&path))?;
        let contents = file.map(|file| file.read_readable_content(u64::MAX)).transpose()?;
        let first_height = contents.and_then(|(bytes, _)| {
            Some(u64::from_be_bytes(*bytes.first_chunk()?)).filter(|height| encode_height(*height) == bytes)
        });
        Ok(Self { first_height: first_height.unwrap_or(0).into(), ..Self::default() })
    }

    pub(crate) fn get_first_height(&self) -> u64 {
        self.first_height.load(Ordering::Relaxed)
    }

    /// The new value is durable before it takes effect. A lower one does no I/O.
    pub(crate) fn raise_first_height(&self, directory: &Directory, height: u64) -> Result<(), HistoryError> {
        let _write_guard = self.write_lock.lock();
        if height > self.get_first_height() {
            directory.replace_file(FILE_NAME, &encode_height(height))?;
            self.first_height.store(height, Ordering::Relaxed);
        }
        Ok(())
    }
}

fn encode_height(height: u64) -> Vec<u8> {
    let bytes = height.to_be_bytes();
    [&bytes[..], &crc32fast::hash(&bytes).to_be_bytes()].concat()
}
