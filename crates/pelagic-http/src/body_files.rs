//! Copies of response bodies in unlinked files, which the kernel sends without copying their bytes.
//!
//! A file is found by the address of the body, since that is all that hyper passes to a socket.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::RwLock;

/// Copying a shorter slice costs less than a system call of its own.
pub(crate) const MIN_SENDFILE_SIZE: usize = 16 * 1024;

pub(crate) struct BodyFiles {
    directory: Option<PathBuf>,
    /// By the address of `bytes`.
    files: RwLock<BTreeMap<usize, BodyFile>>,
}

struct BodyFile {
    /// Equals the contents of `file`. While it is held, no other buffer has its addresses.
    bytes: Bytes,
    file: Arc<File>,
}

/// Closes a file when dropped. The file never changes, so bytes that are still in a socket stay intact.
pub(crate) struct BodyFileGuard {
    files: Arc<BodyFiles>,
    address: usize,
}

impl BodyFiles {
    pub(crate) fn new(directory: Option<PathBuf>) -> Self {
        Self { directory, files: RwLock::default() }
    }

    /// Copies `bytes` to a file, unless there is no directory or the write fails.
    pub(crate) fn add_file(self: &Arc<Self>, bytes: &Bytes) -> Option<BodyFileGuard> {
        let mut file = tempfile::tempfile_in(self.directory.as_ref()?).ok()?;
        file.write_all(bytes).ok()?;
        let address = bytes.as_ptr().addr();
        self.files.write().insert(address, BodyFile { bytes: bytes.clone(), file: Arc::new(file) });
        Some(BodyFileGuard { files: Arc::clone(self), address })
    }

    /// Returns the file and the offset that hold `slice`, if it is part of a body that has a file.
    pub(crate) fn find_slice(&self, slice: &[u8]) -> Option<(Arc<File>, u64)> {
        let files = self.files.read();
        let (address, body) = files.range(..=slice.as_ptr().addr()).next_back()?;
        let offset = slice.as_ptr().addr() - address;
        (offset + slice.len() <= body.bytes.len()).then(|| (Arc::clone(&body.file), offset as u64))
    }
}

impl Drop for BodyFileGuard {
    fn drop(&mut self) {
        self.files.files.write().remove(&self.address);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_only_slices_within_a_registered_body() {
        let (files, buffer) =
            (Arc::new(BodyFiles::new(Some(std::env::temp_dir()))), Bytes::from(vec![7; 30]));
        let guard = files.add_file(&buffer.slice(10..20)).unwrap();
        let find_offset = |range| files.find_slice(&buffer[range]).map(|(_, offset)| offset);
        assert_eq!([10..20, 13..15, 9..15, 15..21].map(find_offset), [Some(0), Some(3), None, None]);
        drop(guard);
        assert_eq!(find_offset(10..20), None);
    }
}
