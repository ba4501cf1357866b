//! Emulates a power loss by applying the undo log that `shim.c` writes.
//!
//! File contents and sizes revert to their last sync. Creations, renames and deletions stay.

use std::{
    collections::HashMap,
    fs::{self, OpenOptions},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::Path,
    time::UNIX_EPOCH,
};

use super::damage::list_files;

const HEADER_SIZE: usize = 48;
const UNDO_SYNC: u64 = 1;

/// Inode number and birth time, since inode numbers are reused.
type FileId = (u64, u64);

struct UnsyncedWrite<'a> {
    log_position: u64,
    offset: u64,
    previous_size: u64,
    previous_bytes: &'a [u8],
}

/// Reverts the unsynced writes under `data_directory`, empties the log and returns the write count.
pub fn drop_unsynced_writes(undo_path: &Path, data_directory: &Path) -> io::Result<usize> {
    let log = fs::read(undo_path)?;
    let unsynced_writes = parse_undo_log(&log);
    let mut write_count = 0;
    for path in list_files(data_directory) {
        let metadata = path.metadata()?;
        // File systems without birth times report 0 to the library.
        let birth = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let file_id = (metadata.ino(), birth.unwrap_or_default().as_nanos() as u64);
        let Some(writes) = unsynced_writes.get(&file_id) else { continue };
        let file = OpenOptions::new().write(true).open(&path)?;
        for write in writes.iter().rev() {
            file.write_all_at(write.previous_bytes, write.offset)?;
            file.set_len(write.previous_size)?;
        }
        write_count += writes.len();
    }
    fs::write(undo_path, [])?;
    Ok(write_count)
}

fn parse_undo_log(log: &[u8]) -> HashMap<FileId, Vec<UnsyncedWrite<'_>>> {
    let mut writes = HashMap::<FileId, Vec<UnsyncedWrite>>::new();
    let mut position = 0;
    while let Some(header) = log.get(position..position + HEADER_SIZE) {
        let words = header.as_chunks::<8>().0;
        let [kind, inode, birth_ns, offset, previous_size, length] =
            std::array::from_fn(|index| u64::from_ne_bytes(words[index]));
        let end = position + HEADER_SIZE + length as usize;
        // A torn entry precedes a write that never happened.
        let Some(previous_bytes) = log.get(position + HEADER_SIZE..end) else { break };
        let file_writes = writes.entry((inode, birth_ns)).or_default();
        if kind == UNDO_SYNC {
            file_writes.retain(|write| write.log_position >= offset);
        } else {
            file_writes.push(UnsyncedWrite {
                log_position: position as u64,
                offset,
                previous_size,
                previous_bytes,
            });
        }
        position = end;
    }
    writes
}
