//! A validator's storage, in memory, for unit tests and fuzzing.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Mutex, MutexGuard};

use zeroize::Zeroizing;

use super::store::{SecretStore, Store};

/// What a [`MemoryStore`] holds.
#[derive(Default)]
pub struct Contents {
    /// By name.
    pub blobs: BTreeMap<String, Vec<u8>>,
    /// By name.
    pub secrets: BTreeMap<String, Zeroizing<Vec<u8>>>,
    /// The encoded final certificates, by height.
    pub history: BTreeMap<u64, Vec<u8>>,
}

/// A [`SecretStore`] without a disk.
#[derive(Default)]
pub struct MemoryStore(Mutex<Contents>);

impl MemoryStore {
    /// Returns the contents, for inspection or change.
    pub fn lock_contents(&self) -> MutexGuard<'_, Contents> {
        self.0.lock().expect("no thread panics while it holds the contents")
    }
}

impl Store for MemoryStore {
    fn read_blob(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        Ok(self.lock_contents().blobs.get(name).cloned())
    }

    fn write_blob(&self, name: &str, contents: &[u8]) -> io::Result<()> {
        self.lock_contents().blobs.insert(name.into(), contents.into());
        Ok(())
    }

    fn delete_blob(&self, name: &str) -> io::Result<()> {
        self.lock_contents().blobs.remove(name);
        Ok(())
    }

    fn list_blobs(&self, prefix: &str) -> io::Result<Vec<String>> {
        Ok(self.lock_contents().blobs.keys().filter(|name| name.starts_with(prefix)).cloned().collect())
    }

    fn read_history(&self, from_height: u64, limit: usize) -> io::Result<Vec<Vec<u8>>> {
        let history = &self.lock_contents().history;
        Ok((from_height..=u64::MAX).take(limit).map_while(|height| history.get(&height).cloned()).collect())
    }
}

impl SecretStore for MemoryStore {
    fn read_secrets(&self) -> io::Result<Vec<(String, Zeroizing<Vec<u8>>)>> {
        Ok(self.lock_contents().secrets.clone().into_iter().collect())
    }

    fn write_secret(&self, name: &str, contents: &[u8]) -> io::Result<()> {
        self.lock_contents().secrets.insert(name.into(), contents.to_vec().into());
        Ok(())
    }

    fn erase_secret(&self, name: &str) -> io::Result<()> {
        self.lock_contents().secrets.remove(name);
        Ok(())
    }
}
