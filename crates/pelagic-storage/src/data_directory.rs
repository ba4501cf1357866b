//! A locked data directory, and the protocol's [`Store`] in it.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use pelagic_certificate::{Certificate, TrustAnchor};
use pelagic_history::History;
use pelagic_segment::{SegmentFile, SegmentStore};
use pelagic_types::bytes::Hash;
use pelagic_types::log_file::LogFile;
use pelagic_types::store::{SecretStore, Store};
use zeroize::Zeroizing;

use crate::Fence;
use crate::StorageError;
use crate::UpgradeRecord;
use crate::anchors::{self, select_anchor_on};
use crate::blobs::BlobDirectory;
use crate::erasure_record::RecordLocation;
use crate::files::{DirectoryLock, Disk, FileError, monitor_access};
use crate::format::{self, Format, Owner, get_format_path};
use crate::initial_key_files::list_key_files;
use crate::journal::Journal;
use crate::secrets::{SecretDirectory, Wrapping, complete_legacy_erasure, recover_temporary_file};

const WIRE_VERSION_0_4: u32 = 8;

/// A locked data directory.
pub struct DataDirectory {
    disk: Disk,
    path: PathBuf,
    blobs: BlobDirectory,
    secrets: SecretDirectory,
    /// The rosters that the chain node has submitted.
    pub rosters: BlobDirectory,
    pub(crate) history: OnceLock<Arc<History>>,
    /// It drops last, so that its next holder finds the history unlocked.
    lock: DirectoryLock,
}

impl DataDirectory {
    /// Opens or initializes the data directory of `owner`, and completes interrupted operations.
    pub fn open(path: &Path, owner: Owner) -> Result<Self, StorageError> {
        Self::open_on(&Disk::REAL, path, owner)
    }

    /// Like [`Self::open`], on `disk`.
    pub fn open_on(disk: &Disk, path: &Path, owner: Owner) -> Result<Self, StorageError> {
        let directory = Self::lock(disk, path)?;
        if disk.path_exists(&Fence::locate_file(path))?
            && let Some(fence) = Fence::read_from(path)?
        {
            return Err(StorageError::Fenced { path: path.to_owned(), fence });
        }
        let format = Format::read_from(disk, path)?;
        format.iter().try_for_each(|format| format.check_owner(path, owner))?;
        // An operator removes this file to permit an empty journal.
        if !disk.path_exists(&get_format_path(path))? {
            Journal::create_files(
                disk,
                path,
                getrandom::u64().expect("the operating system supplies entropy"),
            )?;
        }
        if !format.is_some_and(|format| format.is_outdated()) {
            directory.write_format(owner)?;
        }
        directory.recover_files()?;
        Ok(directory)
    }

    /// Returns whether a preceding release can still open the directory, which [`Self::convert_format`] ends.
    pub fn has_outdated_format(&self) -> Result<bool, FileError> {
        Ok(Format::read_from(&self.disk, &self.path)?.is_some_and(|format| format.is_outdated()))
    }

    /// Converts a directory with an outdated format. [`Self::open_journal`] then converts the journal.
    pub fn convert_format(&self, owner: Owner, identity_path: &Path) -> Result<(), FileError> {
        let secrets = &self.secrets.files;
        let paths = secrets.list_blobs("")?.into_iter().map(|name| secrets.get_path(&name));
        paths
            .chain(list_key_files(identity_path)?)
            .try_for_each(|path| complete_legacy_erasure(&self.disk, &path))?;
        let precedes_floors =
            Format::read_from(&self.disk, &self.path)?.is_some_and(|format| format.precedes_floors());
        let has_log = !self.blobs.list_with_overflow(LogFile::PREFIX)?.is_empty();
        // M4: no sharing of those releases is encrypted to an authentication key. A share implies its own floor. Without a
        // log, such a release may have created the directory after the chain's upgrade, when no peer answers it.
        if precedes_floors && has_log && secrets.list_blobs("share-")?.is_empty() {
            self.secrets.write_floor(Default::default())?;
        }
        // This comes last, so that the next start repeats an interrupted conversion.
        self.write_format(owner)
    }

    /// Returns the hash of the genesis with which the directory at `path` was created. [`Self::open`] reports errors.
    pub fn find_genesis_hash(path: &Path) -> Option<Hash> {
        Some(Format::read_from(&Disk::REAL, path).ok()??.owner.genesis_hash)
    }

    /// Returns the path with which the directory was opened.
    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Erases the secrets that a restored backup has brought back, and converts the others for `wrapping`. From then on,
    /// each erasure is recorded at the first writable one of `locations`, which must exist.
    pub fn open_secrets(
        &self,
        owner: Owner,
        locations: Vec<RecordLocation>,
        wrapping: Wrapping,
    ) -> Result<(), FileError> {
        let switch = UpgradeRecord::read_from(&self.path)?.filter(|record| {
            record.has_successor()
                && (record.get_wire_version()..record.get_next_wire_version()).contains(&WIRE_VERSION_0_4)
        });
        self.secrets.open_secrets(owner, locations, wrapping, switch.as_ref())
    }

    /// Takes over a secret file from outside the directory, and erases it unless it is read-only. It follows
    /// [`Self::open_secrets`].
    ///
    /// `store_secrets` is told whether the file is erasable. Once it has succeeded, the erasure record keeps it from running
    /// for that content again, even after the loss of this directory.
    pub fn import_file<E: From<FileError>>(
        &self,
        path: &Path,
        store_secrets: impl FnOnce(bool) -> Result<(), E>,
    ) -> Result<(), E> {
        self.secrets.import_file(path, store_secrets)
    }

    /// Opens the journal for writing, and returns its records. It converts that of a preceding release.
    pub fn open_journal(&self) -> Result<(Journal, Vec<Vec<u8>>), FileError> {
        Journal::open(&self.disk, &self.path)
    }

    /// Returns the history, once [`Self::bind_anchor`] has opened it.
    pub fn get_history(&self) -> Option<&Arc<History>> {
        self.history.get()
    }

    /// Returns the directory's copy of the trust anchor.
    pub fn read_anchor(&self) -> Result<Option<TrustAnchor>, FileError> {
        select_anchor_on(&self.disk, &[&self.path], None)
    }

    /// Stores a copy of `anchor`, or checks the existing one, and opens the history.
    pub fn bind_anchor(&self, anchor: &TrustAnchor) -> Result<&Arc<History>, StorageError> {
        let history = anchors::open_history(&self.disk, &self.path, anchor)?;
        Ok(self.history.get_or_init(|| Arc::new(history)))
    }

    /// Restores the subdirectories, the secrets and the format files of a running node, if they are missing or corrupt.
    pub fn repair_files(&self, owner: Owner) -> Result<(), FileError> {
        self.lock.get_file().check_link()?;
        if self.create_subdirectories()? {
            self.disk.sync_directory(&self.path)?;
        }
        self.secrets.repair_secrets()?;
        // A preceding release would not find the blobs there.
        self.write_format(owner)?;
        self.blobs.limit_file_count()
    }

    /// Returns whether a start might not get the keys of the wrapped secrets, or a write or erasure awaits the vault.
    pub fn is_vault_failing(&self) -> bool {
        self.secrets.is_vault_failing()
    }

    /// Like [`Self::is_vault_failing`], but also during [`Self::wait_for_vault`], whose first call may hang or be slow.
    pub fn can_restart_lose_secrets(&self) -> bool {
        self.secrets.can_restart_lose_secrets()
    }

    /// Returns once a start could read every wrapped secret. Until then, this process may have the only copy.
    pub fn wait_for_vault(&self) -> Result<(), FileError> {
        self.secrets.wait_for_vault()
    }

    pub(crate) fn lock(disk: &Disk, path: &Path) -> Result<Self, StorageError> {
        let lock = DirectoryLock::try_acquire(disk, path)?
            .ok_or_else(|| StorageError::Locked { path: path.to_owned() })?;
        let [blobs, rosters] = ["blobs", "rosters"].map(|name| BlobDirectory::new(disk, path.join(name)));
        let secrets = SecretDirectory::new(disk, path.join("secrets"));
        Ok(Self {
            disk: disk.clone(),
            path: path.to_owned(),
            lock,
            blobs,
            secrets,
            rosters,
            history: OnceLock::new(),
        })
    }

    /// The history keeps the blobs of its segments, as that of a relay does.
    fn find_segment_file(&self, name: &str) -> Option<(&Arc<History>, SegmentFile)> {
        self.get_history().zip(SegmentFile::parse_name(name))
    }

    /// Marks the directory with this release's version. It must precede every write that a preceding one cannot read.
    fn write_format(&self, owner: Owner) -> Result<(), FileError> {
        format::write_format(&self.disk, &self.path, owner)
    }

    /// Returns whether one was missing.
    fn create_subdirectories(&self) -> Result<bool, FileError> {
        let mut was_missing = false;
        for path in [&self.blobs, &self.secrets.files, &self.rosters].map(BlobDirectory::get_directory) {
            if !self.disk.find_metadata(path)?.is_some_and(|metadata| metadata.is_directory) {
                self.disk.create_unsynced_directory(path)?;
                was_missing = true;
            }
        }
        Ok(was_missing)
    }

    fn recover_files(&self) -> Result<(), FileError> {
        self.create_subdirectories()?;
        // This also covers the entries that a killed process created or renamed.
        self.disk.sync_directory(&self.path)?;
        self.blobs.recover_directory(Disk::delete_file)?;
        self.blobs.recover_overflow()?;
        self.rosters.recover_directory(Disk::delete_file)?;
        self.secrets.files.recover_directory(recover_temporary_file)
    }
}

fn is_log(name: &str) -> bool {
    LogFile::parse_blob_name(name).is_some()
}

impl Store for DataDirectory {
    fn read_blob(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        if let Some((history, file)) = self.find_segment_file(name) {
            return history.read_file(file);
        }
        Ok(monitor_access(|| {
            let blobs = self.blobs.locate_blob(name)?;
            if is_log(name) { blobs.read_growing_blob(name) } else { blobs.read_blob(name) }
        })?)
    }

    fn write_blob(&self, name: &str, contents: &[u8]) -> io::Result<()> {
        if let Some((history, file)) = self.find_segment_file(name) {
            return history.write_file(file, contents);
        }
        let write = if is_log(name) { BlobDirectory::write_growing_blob } else { BlobDirectory::write_blob };
        Ok(monitor_access(|| write(&self.blobs.prepare_write(name)?, name, contents))?)
    }

    fn read_blob_range(&self, name: &str, start: io::SeekFrom, size: usize) -> io::Result<Option<Vec<u8>>> {
        Ok(monitor_access(|| self.blobs.locate_blob(name)?.read_blob_range(name, start, size))?)
    }

    fn write_blob_parts(&self, name: &str, parts: &mut dyn Iterator<Item = Vec<u8>>) -> io::Result<()> {
        Ok(monitor_access(|| self.blobs.prepare_write(name)?.write_blob_parts(name, parts.map(Into::into)))?)
    }

    fn delete_blob(&self, name: &str) -> io::Result<()> {
        if let Some((history, SegmentFile::Seal { segment })) = self.find_segment_file(name) {
            return Ok(history.delete_seal(segment)?);
        }
        Ok(monitor_access(|| self.blobs.locate_blob(name)?.delete_blob(name))?)
    }

    fn list_blobs(&self, prefix: &str) -> io::Result<Vec<String>> {
        if let Some(history) = self.get_history().filter(|_| prefix == SegmentFile::SEAL_PREFIX) {
            let segments = history.get_sealed_segments().into_iter().flatten();
            return Ok(segments.map(|segment| SegmentFile::Seal { segment }.to_string()).collect());
        }
        Ok(monitor_access(|| self.blobs.list_with_overflow(prefix))?)
    }

    fn read_history(&self, from_height: u64, limit: usize) -> io::Result<Vec<Vec<u8>>> {
        let Some(history) = self.get_history() else { return Ok(Vec::new()) };
        history.read_range(from_height, limit).map_err(io::Error::other)
    }

    fn list_lost_variants(&self, certificates: &[Certificate]) -> io::Result<Vec<Certificate>> {
        self.get_history().map_or(Ok(Vec::new()), |history| history.list_lost_variants(certificates))
    }
}

impl SecretStore for DataDirectory {
    fn read_secrets(&self) -> io::Result<Vec<(String, Zeroizing<Vec<u8>>)>> {
        Ok(monitor_access(|| self.secrets.read_secrets())?)
    }

    fn write_secret(&self, name: &str, contents: &[u8]) -> io::Result<()> {
        Ok(self
            .secrets
            .retry_on_vault_failure(|| monitor_access(|| self.secrets.write_secret(name, contents)))?)
    }

    fn has_erased_secret(&self, name: &str, contents: &[u8]) -> bool {
        self.secrets.has_erased_secret(name, contents)
    }

    fn erase_secret(&self, name: &str) -> io::Result<()> {
        self.erase_secrets(&[name])
    }

    fn erase_secrets(&self, names: &[&str]) -> io::Result<()> {
        Ok(self.secrets.retry_on_vault_failure(|| monitor_access(|| self.secrets.erase_secrets(names)))?)
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;

    use pelagic_test_support::TestChain;

    use super::*;
    use crate::HISTORY_DIRECTORY;

    /// A job's thread can drop the last handle while the next node of this process starts.
    #[test]
    fn next_holder_of_the_lock_finds_the_history_unlocked() {
        let (chain, root) = (TestChain::new(1, 4), tempfile::tempdir().unwrap());
        for _ in 0..100 {
            let directory = DataDirectory::lock(&Disk::REAL, root.path()).unwrap();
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
