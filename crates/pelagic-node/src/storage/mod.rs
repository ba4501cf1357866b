//! The data directory.
//!
//! | path | content |
//! | --- | --- |
//! | `format.json` | the format version of everything below, and whose directory it is; written last |
//! | `journal-0`, `journal-1`, `journal-end` | the signing state; see [`journal`] |
//! | `blobs/`, `secrets/` | the files of the protocol's [`Store`] |
//! | `rosters/` | the rosters that the chain node has submitted |
//! | `anchor.json`, `history/` | the trust anchor and the final certificates, once the group key exists |
//! | `upgrade-v1.json` | the last scheduled upgrade; see [`upgrade_record`] |
//!
//! A process holds an exclusive lock on the directory for as long as it uses it.

mod blobs;
pub mod files;
pub mod identity_file;
pub mod initial_key;
mod journal;
pub(crate) mod protection;
mod upgrade_record;

use std::fs::{File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use pelagic_certificate::TrustAnchor;
use pelagic_history::History;
use pelagic_protocol::{Hash, PeerId, SecretStore, Store};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

pub(crate) use self::blobs::BlobDirectory;
pub(crate) use self::journal::Journal;
pub(crate) use self::upgrade_record::UpgradeRecord;
use crate::NodeError;
use crate::files::{
    FileError, IoContext, allow_missing, delete_file, read_anchor_file, read_json_file, replace_file,
    sync_directory, write_anchor_file,
};

/// The version that this release writes. It opens every lower one, and marks the directory with this one first.
const FORMAT_VERSION: u32 = 4;
const SOFTWARE_VERSION: &str = env!("CARGO_PKG_VERSION");
const FORMAT_FILE: &str = "format.json";
const ANCHOR_FILE: &str = "anchor.json";
const HISTORY_DIRECTORY: &str = "history";

/// The validator to which a data directory belongs.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Owner {
    pub(crate) genesis_hash: Hash,
    pub(crate) transport_key: PeerId,
}

#[derive(Serialize, Deserialize)]
struct FormatFile {
    version: u32,
    /// The release that wrote this file. Version 1 lacks it.
    software_version: Option<String>,
    /// Absent from the type of other versions, whose number must still be readable.
    #[serde(flatten)]
    owner: Option<Owner>,
}

/// A locked data directory.
pub(crate) struct DataDirectory {
    path: PathBuf,
    _lock: File,
    blobs: BlobDirectory,
    secrets: BlobDirectory,
    pub(crate) rosters: BlobDirectory,
    history: OnceLock<Arc<History>>,
}

impl DataDirectory {
    /// Opens or initializes the data directory of `owner`, and completes interrupted operations.
    pub(crate) fn open(path: &Path, owner: Owner) -> Result<Self, NodeError> {
        let directory = Self::lock(path)?;
        let create_error = |source_name| NodeError::ForeignDirectory { path: path.to_owned(), source_name };
        match directory.read_format()? {
            None => directory.create_files(owner)?,
            Some((_, stored)) if stored.genesis_hash != owner.genesis_hash => {
                return Err(create_error("genesis_file"));
            }
            Some((_, stored)) if stored.transport_key != owner.transport_key => {
                return Err(create_error("identity_file"));
            }
            Some(_) => {}
        }
        directory.recover_files()?;
        Ok(directory)
    }

    /// Returns whether a preceding release can still open the directory, which [`Self::write_format`] ends.
    pub(crate) fn has_outdated_format(&self) -> Result<bool, FileError> {
        Ok(self.read_format()?.is_some_and(|(version, _)| version < FORMAT_VERSION))
    }

    /// Returns the hash of the genesis with which the directory at `path` was created. [`Self::open`] reports errors.
    pub(crate) fn find_genesis_hash(path: &Path) -> Option<Hash> {
        Some(read_json_file::<FormatFile>(&path.join(FORMAT_FILE)).ok()?.owner?.genesis_hash)
    }

    pub(crate) fn get_path(&self) -> &Path {
        &self.path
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
        allow_missing(read_anchor_file(&self.path.join(ANCHOR_FILE)))
    }

    /// Stores a copy of `anchor`, or checks the existing one, and opens the history.
    pub(crate) fn bind_anchor(&self, anchor: &TrustAnchor) -> Result<&Arc<History>, NodeError> {
        match self.read_anchor()? {
            None => write_anchor_file(&self.path.join(ANCHOR_FILE), anchor)?,
            Some(stored) if stored == *anchor => {}
            Some(_) => {
                return Err(NodeError::ForeignDirectory {
                    path: self.path.clone(),
                    source_name: "anchor_file",
                });
            }
        }
        let history = History::open(self.path.join(HISTORY_DIRECTORY), anchor)?;
        Ok(self.history.get_or_init(|| Arc::new(history)))
    }

    fn lock(path: &Path) -> Result<Self, NodeError> {
        let lock = File::open(path).add_context("open", path)?;
        match lock.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return Err(NodeError::Locked { path: path.to_owned() }),
            Err(TryLockError::Error(cause)) => Err(cause).add_context("lock", path)?,
        }
        let [blobs, secrets, rosters] =
            ["blobs", "secrets", "rosters"].map(|name| BlobDirectory::new(path.join(name)));
        Ok(Self { path: path.to_owned(), _lock: lock, blobs, secrets, rosters, history: OnceLock::new() })
    }

    /// Returns the format version and the owner.
    fn read_format(&self) -> Result<Option<(u32, Owner)>, FileError> {
        let path = self.path.join(FORMAT_FILE);
        let Some(FormatFile { version, software_version, owner }) = allow_missing(read_json_file(&path))?
        else {
            return Ok(None);
        };
        if !(1..=FORMAT_VERSION).contains(&version) {
            let writer = software_version.as_deref().unwrap_or("of an unknown release");
            let reason = format!(
                "pelagic {writer} wrote format version {version}, but pelagic {SOFTWARE_VERSION} reads only \
                 versions 1 to {FORMAT_VERSION}; run the newer release"
            );
            return Err(FileError::invalid(&path, reason));
        }
        let owner = owner.ok_or_else(|| {
            FileError::invalid(&path, "genesis_hash or transport_key is missing or malformed")
        })?;
        Ok(Some((version, owner)))
    }

    fn create_files(&self, owner: Owner) -> Result<(), FileError> {
        Journal::create_files(&self.path, crate::create_random_generator().generate_u64())?;
        self.write_format(owner)
    }

    /// Marks the directory with [`FORMAT_VERSION`]. It must precede every write that a preceding release cannot read.
    pub(crate) fn write_format(&self, owner: Owner) -> Result<(), FileError> {
        let format = FormatFile {
            version: FORMAT_VERSION,
            software_version: Some(SOFTWARE_VERSION.into()),
            owner: Some(owner),
        };
        replace_file(&self.path.join(FORMAT_FILE), &serde_json::to_vec(&format).expect("strings serialize"))
    }

    fn recover_files(&self) -> Result<(), FileError> {
        for directory in [&self.blobs, &self.secrets, &self.rosters].map(BlobDirectory::get_directory) {
            std::fs::create_dir_all(directory).add_context("create the directory", directory)?;
        }
        // This also covers the entries that a killed process created or renamed.
        sync_directory(&self.path)?;
        self.blobs.recover_directory(delete_file)?;
        self.rosters.recover_directory(delete_file)?;
        self.secrets.recover_directory(blobs::erase_file)?;
        for name in self.secrets.list_blobs("")? {
            if self.secrets.is_overwritten(&name)? {
                self.secrets.erase_secret(&name)?;
            }
        }
        Ok(())
    }
}

impl Store for DataDirectory {
    fn read_blob(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        Ok(self.blobs.read_blob(name)?)
    }

    fn write_blob(&self, name: &str, contents: &[u8]) -> io::Result<()> {
        Ok(self.blobs.write_blob(name, contents)?)
    }

    fn read_blob_range(&self, name: &str, start: io::SeekFrom, size: usize) -> io::Result<Option<Vec<u8>>> {
        Ok(self.blobs.read_blob_range(name, start, size)?)
    }

    fn write_blob_parts(&self, name: &str, parts: &mut dyn Iterator<Item = Vec<u8>>) -> io::Result<()> {
        Ok(self.blobs.write_blob_parts(name, parts.map(Into::into))?)
    }

    fn delete_blob(&self, name: &str) -> io::Result<()> {
        Ok(self.blobs.delete_blob(name)?)
    }

    fn list_blobs(&self, prefix: &str) -> io::Result<Vec<String>> {
        Ok(self.blobs.list_blobs(prefix)?)
    }

    fn read_history(&self, from_height: u64, limit: usize) -> io::Result<Vec<Vec<u8>>> {
        let Some(history) = self.get_history() else { return Ok(Vec::new()) };
        history.read_range(from_height, limit).map_err(io::Error::other)
    }
}

impl SecretStore for DataDirectory {
    fn read_secrets(&self) -> io::Result<Vec<(String, Zeroizing<Vec<u8>>)>> {
        let mut secrets = Vec::new();
        for name in self.secrets.list_blobs("")? {
            if !self.secrets.is_overwritten(&name)? {
                let content = self.secrets.read_blob(&name).map_err(|error| match error {
                    FileError::Invalid { path, reason } => FileError::invalid(
                        &path,
                        format!("{reason}; move only this file out of the data directory, and restart"),
                    ),
                    error => error,
                })?;
                secrets.extend(content.map(|content| (name, Zeroizing::new(content))));
            }
        }
        Ok(secrets)
    }

    fn write_secret(&self, name: &str, contents: &[u8]) -> io::Result<()> {
        Ok(self.secrets.write_secret(name, contents)?)
    }

    fn erase_secret(&self, name: &str) -> io::Result<()> {
        Ok(self.secrets.erase_secret(name)?)
    }
}

/// The data directory of a node that is not running, locked so that the node cannot start.
pub struct StoppedNode {
    directory: DataDirectory,
    genesis_hash: Hash,
    journal_records: Vec<Vec<u8>>,
}

impl StoppedNode {
    /// Opens `data_directory` and verifies the checksums of its journal.
    pub fn open(data_directory: &Path) -> Result<Self, NodeError> {
        let directory = DataDirectory::lock(data_directory)?;
        let Some((_, Owner { genesis_hash, .. })) = directory.read_format()? else {
            return Err(NodeError::NotDataDirectory { path: data_directory.to_owned() });
        };
        if let Some(anchor) = directory.read_anchor()?
            && data_directory.join(HISTORY_DIRECTORY).exists()
        {
            let history = History::open_read_only(data_directory.join(HISTORY_DIRECTORY), &anchor)?;
            directory.history.get_or_init(|| Arc::new(history));
        }
        Ok(Self { journal_records: Journal::read_records(data_directory)?, genesis_hash, directory })
    }

    /// Returns the trust anchor, unless the node stopped before the group key existed.
    pub fn get_anchor(&self) -> Option<&TrustAnchor> {
        self.get_history().map(History::get_anchor)
    }

    /// Returns the history, unless the node stopped before the group key existed.
    pub fn get_history(&self) -> Option<&History> {
        self.directory.get_history().map(Arc::as_ref)
    }

    /// Returns the durable journal records, in order.
    pub fn get_journal_records(&self) -> &[Vec<u8>] {
        &self.journal_records
    }

    /// Returns the hash of the chain's genesis.
    pub fn get_genesis_hash(&self) -> Hash {
        self.genesis_hash
    }

    /// Returns the node's blobs and secrets.
    pub fn get_store(&self) -> &dyn SecretStore {
        &self.directory
    }
}
