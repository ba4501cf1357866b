//! The data directory.
//!
//! | path | content |
//! | --- | --- |
//! | `format.json`, `format-copy.json` | the version of everything below, and whose directory it is; written last |
//! | `journal-0`, `journal-1`, `journal-copy-*`, `journal-end` | the signing state; see [`journal`] |
//! | `blobs/`, `secrets/` | the files of the protocol's [`Store`] |
//! | `rosters/` | the rosters that the chain node has submitted |
//! | `anchor.json`, `history/` | the trust anchor and the final certificates, once the group key exists |
//! | `upgrade-v1.json` | the last scheduled upgrade; see [`upgrade_record`] |
//!
//! A process holds an exclusive lock on the directory for as long as it uses it.

mod anchors;
mod blobs;
mod erasure_record;
pub mod files;
mod format;
pub mod identity_file;
pub mod initial_key;
mod journal;
pub(crate) mod protection;
mod secrets;
mod stopped_node;
mod upgrade_record;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use pelagic_certificate::TrustAnchor;
use pelagic_history::History;
use pelagic_protocol::types::log_file::LogFile;
use pelagic_protocol::{Hash, SecretStore, Store};
use zeroize::Zeroizing;

pub use self::anchors::select_anchor;
pub(crate) use self::blobs::BlobDirectory;
pub(crate) use self::format::Owner;
use self::format::{Format, get_format_path};
pub(crate) use self::journal::{Journal, PositionSync};
use self::secrets::{SecretDirectory, complete_legacy_erasure, erase_temporary_file};
pub use self::stopped_node::StoppedNode;
pub(crate) use self::upgrade_record::UpgradeRecord;
use crate::NodeError;
use crate::files::{
    DirectoryLock, FileError, IoContext, check_link, delete_file, monitor_access, path_exists, sync_directory,
};

const HISTORY_DIRECTORY: &str = "history";

/// A locked data directory.
pub(crate) struct DataDirectory {
    path: PathBuf,
    blobs: BlobDirectory,
    secrets: SecretDirectory,
    pub(crate) rosters: BlobDirectory,
    history: OnceLock<Arc<History>>,
    /// It drops last, so that its next holder finds the history unlocked.
    lock: DirectoryLock,
}

impl DataDirectory {
    /// Opens or initializes the data directory of `owner`, and completes interrupted operations.
    pub(crate) fn open(path: &Path, owner: Owner) -> Result<Self, NodeError> {
        let directory = Self::lock(path)?;
        let format = Format::read_from(path)?;
        format.iter().try_for_each(|format| format.check_owner(path, owner))?;
        // An operator removes this file to permit an empty journal.
        if !path_exists(&get_format_path(path))? {
            Journal::create_files(path, crate::create_random_generator().generate_u64())?;
        }
        if !format.is_some_and(|format| format.is_outdated()) {
            directory.write_format(owner)?;
        }
        directory.recover_files()?;
        Ok(directory)
    }

    /// Returns whether a preceding release can still open the directory, which [`Self::convert_format`] ends.
    pub(crate) fn has_outdated_format(&self) -> Result<bool, FileError> {
        Ok(Format::read_from(&self.path)?.is_some_and(|format| format.is_outdated()))
    }

    /// Converts a directory with an outdated format. [`Self::open_journal`] then converts the journal.
    pub(crate) fn convert_format(&self, owner: Owner, identity_path: &Path) -> Result<(), FileError> {
        let secrets = &self.secrets.files;
        let paths = secrets.list_blobs("")?.into_iter().map(|name| secrets.get_path(&name));
        paths
            .chain(initial_key::list_key_files(identity_path)?)
            .try_for_each(|path| complete_legacy_erasure(&path))?;
        self.write_format(owner)
    }

    /// Returns the hash of the genesis with which the directory at `path` was created. [`Self::open`] reports errors.
    pub(crate) fn find_genesis_hash(path: &Path) -> Option<Hash> {
        Some(Format::read_from(path).ok()??.owner.genesis_hash)
    }

    pub(crate) fn get_path(&self) -> &Path {
        &self.path
    }

    /// Erases the secrets that a restored backup has brought back; see [`erasure_record`].
    pub(crate) fn erase_restored_secrets(&self, identity_path: &Path) -> Result<(), FileError> {
        self.secrets.erase_restored_secrets(identity_path)
    }

    pub(crate) fn open_journal(&self) -> Result<(Journal, Vec<Vec<u8>>), FileError> {
        Journal::open(&self.path)
    }

    /// Returns the history, once [`Self::bind_anchor`] has opened it.
    pub(crate) fn get_history(&self) -> Option<&Arc<History>> {
        self.history.get()
    }

    /// Returns the directory's copy of the trust anchor.
    pub(crate) fn read_anchor(&self) -> Result<Option<TrustAnchor>, FileError> {
        select_anchor(&[&self.path], None)
    }

    /// Stores a copy of `anchor`, or checks the existing one, and opens the history.
    pub(crate) fn bind_anchor(&self, anchor: &TrustAnchor) -> Result<&Arc<History>, NodeError> {
        let history = anchors::open_history(&self.path, anchor)?;
        Ok(self.history.get_or_init(|| Arc::new(history)))
    }

    /// Restores the subdirectories, the secrets and the format files of a running node, if they are missing or corrupt.
    pub(crate) fn repair_files(&self, owner: Owner) -> Result<(), FileError> {
        check_link(self.lock.get_file(), &self.path)?;
        if self.create_subdirectories()? {
            sync_directory(&self.path)?;
        }
        self.secrets.repair_secrets()?;
        self.write_format(owner)
    }

    fn lock(path: &Path) -> Result<Self, NodeError> {
        let lock =
            DirectoryLock::try_acquire(path)?.ok_or_else(|| NodeError::Locked { path: path.to_owned() })?;
        let [blobs, rosters] = ["blobs", "rosters"].map(|name| BlobDirectory::new(path.join(name)));
        let secrets = SecretDirectory::new(path.join("secrets"));
        Ok(Self { path: path.to_owned(), lock, blobs, secrets, rosters, history: OnceLock::new() })
    }

    /// Marks the directory with this release's version. It must precede every write that a preceding one cannot read.
    fn write_format(&self, owner: Owner) -> Result<(), FileError> {
        format::write_format(&self.path, owner)
    }

    /// Returns whether one was missing.
    fn create_subdirectories(&self) -> Result<bool, FileError> {
        let mut paths =
            [&self.blobs, &self.secrets.files, &self.rosters].map(BlobDirectory::get_directory).to_vec();
        paths.retain(|path| !path.is_dir());
        paths
            .iter()
            .try_for_each(|path| std::fs::create_dir(path).add_context("create the directory", path))?;
        Ok(!paths.is_empty())
    }

    fn recover_files(&self) -> Result<(), FileError> {
        self.create_subdirectories()?;
        // This also covers the entries that a killed process created or renamed.
        sync_directory(&self.path)?;
        self.blobs.recover_directory(delete_file)?;
        self.rosters.recover_directory(delete_file)?;
        self.secrets.files.recover_directory(erase_temporary_file)
    }
}

fn is_log(name: &str) -> bool {
    LogFile::parse_blob_name(name).is_some()
}

impl Store for DataDirectory {
    fn read_blob(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        Ok(monitor_access(|| {
            if is_log(name) { self.blobs.read_growing_blob(name) } else { self.blobs.read_blob(name) }
        })?)
    }

    fn write_blob(&self, name: &str, contents: &[u8]) -> io::Result<()> {
        let write = if is_log(name) { BlobDirectory::write_growing_blob } else { BlobDirectory::write_blob };
        Ok(monitor_access(|| write(&self.blobs, name, contents))?)
    }

    fn read_blob_range(&self, name: &str, start: io::SeekFrom, size: usize) -> io::Result<Option<Vec<u8>>> {
        Ok(monitor_access(|| self.blobs.read_blob_range(name, start, size))?)
    }

    fn write_blob_parts(&self, name: &str, parts: &mut dyn Iterator<Item = Vec<u8>>) -> io::Result<()> {
        Ok(monitor_access(|| self.blobs.write_blob_parts(name, parts.map(Into::into)))?)
    }

    fn delete_blob(&self, name: &str) -> io::Result<()> {
        Ok(monitor_access(|| self.blobs.delete_blob(name))?)
    }

    fn list_blobs(&self, prefix: &str) -> io::Result<Vec<String>> {
        Ok(monitor_access(|| self.blobs.list_blobs(prefix))?)
    }

    fn read_history(&self, from_height: u64, limit: usize) -> io::Result<Vec<Vec<u8>>> {
        let Some(history) = self.get_history() else { return Ok(Vec::new()) };
        history.read_range(from_height, limit).map_err(io::Error::other)
    }
}

impl SecretStore for DataDirectory {
    fn read_secrets(&self) -> io::Result<Vec<(String, Zeroizing<Vec<u8>>)>> {
        Ok(monitor_access(|| self.secrets.read_secrets())?)
    }

    fn write_secret(&self, name: &str, contents: &[u8]) -> io::Result<()> {
        Ok(monitor_access(|| self.secrets.write_secret(name, contents))?)
    }

    fn has_erased_secret(&self, name: &str, contents: &[u8]) -> bool {
        self.secrets.has_erased_secret(name, contents)
    }

    fn erase_secret(&self, name: &str) -> io::Result<()> {
        Ok(monitor_access(|| self.secrets.erase_secret(name))?)
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;

    use pelagic_test_support::TestChain;

    use super::*;

    /// A job's thread can drop the last handle while the next node of this process starts.
    #[test]
    fn next_holder_of_the_lock_finds_the_history_unlocked() {
        let (chain, root) = (TestChain::new(1, 4), tempfile::tempdir().unwrap());
        for _ in 0..100 {
            let directory = DataDirectory::lock(root.path()).unwrap();
            directory.bind_anchor(&chain.anchor).unwrap();
            let [lock, history_lock] =
                [".", HISTORY_DIRECTORY].map(|name| File::open(root.path().join(name)).unwrap());
            std::thread::scope(|scope| {
                scope.spawn(|| drop(directory));
                // A blocking call would wake up too late.
                while lock.try_lock().is_err() {}
                history_lock.try_lock().expect("the history is unlocked first");
            });
            [history_lock, lock].iter().for_each(|file| file.unlock().unwrap());
        }
    }
}
