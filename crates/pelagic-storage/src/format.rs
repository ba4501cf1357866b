//! `format.json` and its copy: the version of a data directory, and the validator to which it belongs.

use std::path::{Path, PathBuf};

use pelagic_types::bytes::Hash;
use pelagic_types::identifiers::PeerId;
use serde::{Deserialize, Serialize};

use crate::StorageError;
use crate::files::{Disk, FileError, allow_missing, read_stored_json};

/// The version that this release writes. It opens every lower one, and marks the directory with this one first. It
/// rises with each wire version, since a start confirms a scheduled switch only for an outdated directory.
const FORMAT_VERSION: u32 = 7;
/// The first version with a checksum and a copy.
const CHECKSUM_VERSION: u32 = 4;
/// The first version whose validators have a floor.
const FLOOR_VERSION: u32 = 5;
/// The first version whose releases obey `fence.json`.
const FENCE_VERSION: u32 = 6;
const SOFTWARE_VERSION: &str = env!("CARGO_PKG_VERSION");
const FORMAT_FILE: &str = "format.json";
const COPY_FILE: &str = "format-copy.json";

/// The validator to which a data directory belongs.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    /// The hash of its chain's genesis.
    pub genesis_hash: Hash,
    /// Its public transport key.
    pub transport_key: PeerId,
}

#[derive(Serialize, Deserialize)]
struct FormatFile {
    version: u32,
    /// The release that wrote this file. Version 1 lacks it.
    software_version: Option<String>,
    /// Absent from the type of other versions, whose number must still be readable.
    #[serde(flatten)]
    owner: Option<Owner>,
    /// A later version must omit this field or keep its definition, because a mismatch means corruption.
    checksum: Option<u32>,
}

impl FormatFile {
    fn compute_checksum(&self) -> u32 {
        let owner = self.owner.map(|owner| (owner.genesis_hash, owner.transport_key));
        crc32fast::hash(
            &serde_json::to_vec(&(self.version, &self.software_version, owner)).expect("strings serialize"),
        )
    }
}

/// A format that this release can open.
pub(crate) struct Format {
    version: u32,
    pub(crate) owner: Owner,
}

impl Format {
    /// Returns the format of `directory`, from the copy if [`FORMAT_FILE`] is missing or corrupt.
    pub(crate) fn read_from(disk: &Disk, directory: &Path) -> Result<Option<Self>, FileError> {
        let path = get_format_path(directory);
        let file = read_intact_file(disk, &path).or_else(|error| match error {
            FileError::Io { .. } if !error.is_not_found() => Err(error),
            _ => read_intact_file(disk, &directory.join(COPY_FILE)).map_err(|_| error),
        });
        let Some(FormatFile { version, software_version, owner, .. }) = allow_missing(file)? else {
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
        Ok(Some(Self { version, owner }))
    }

    pub(crate) fn is_outdated(&self) -> bool {
        self.version < FORMAT_VERSION
    }

    pub(crate) fn precedes_floors(&self) -> bool {
        self.version < FLOOR_VERSION
    }

    pub(crate) fn precedes_fences(&self) -> bool {
        self.version < FENCE_VERSION
    }

    /// Fails unless `directory`, which has this format, belongs to `owner`.
    pub(crate) fn check_owner(&self, directory: &Path, owner: Owner) -> Result<(), StorageError> {
        let source_name = if self.owner.genesis_hash != owner.genesis_hash {
            "genesis_file"
        } else if self.owner.transport_key != owner.transport_key {
            "identity_file"
        } else {
            return Ok(());
        };
        let path = directory.to_owned();
        Err(if self.version < CHECKSUM_VERSION {
            StorageError::CorruptOrForeign { file: get_format_path(directory), path, source_name }
        } else {
            StorageError::ForeignDirectory { path, source_name }
        })
    }
}

pub(crate) fn get_format_path(directory: &Path) -> PathBuf {
    directory.join(FORMAT_FILE)
}

/// Marks `directory` with [`FORMAT_VERSION`], in each of the two files that differs.
pub(crate) fn write_format(disk: &Disk, directory: &Path, owner: Owner) -> Result<(), FileError> {
    let mut file = FormatFile {
        version: FORMAT_VERSION,
        software_version: Some(SOFTWARE_VERSION.into()),
        owner: Some(owner),
        checksum: None,
    };
    file.checksum = Some(file.compute_checksum());
    let content = serde_json::to_vec(&file).expect("strings serialize");
    for path in [FORMAT_FILE, COPY_FILE].map(|name| directory.join(name)) {
        match read_intact_file(disk, &path) {
            Ok(stored) if stored.checksum == file.checksum => continue,
            Err(error @ FileError::Invalid { .. }) => tracing::warn!(%error, "replacing a corrupt file"),
            _ => {}
        }
        disk.replace_file(&path, &content)?;
    }
    Ok(())
}

fn read_intact_file(disk: &Disk, path: &Path) -> Result<FormatFile, FileError> {
    let file: FormatFile = read_stored_json(disk, path)?;
    let has_checksum = file.checksum.is_some() || (CHECKSUM_VERSION..=FORMAT_VERSION).contains(&file.version);
    if has_checksum && file.checksum != Some(file.compute_checksum()) {
        return Err(FileError::invalid(path, "its checksum is wrong"));
    }
    Ok(file)
}
