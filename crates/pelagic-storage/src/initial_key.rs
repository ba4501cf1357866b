//! The files in which `pelagic keygen` of versions 0.2 and 0.3 left initial decryption keys, beside `identity.json`.
//!
//! The node moves each key into its data directory, where it is erased like any other secret.

use std::fs;
use std::path::{Path, PathBuf};

use pelagic_dkg::DecryptionKey;
use pelagic_types::bytes::Bytes;
use pelagic_types::legacy_identity::Validity;
use pelagic_types::secret_name::SecretName;
use pelagic_types::store::SecretStore;
use serde::Deserialize;
use zeroize::Zeroize;

use crate::files::{
    Disk, FileError, IoContext, TEMPORARY_SUFFIX, allow_missing, get_parent_directory, read_secret_json_file,
    read_text_file,
};
use crate::secrets::erase_temporary_file;
use crate::{DataDirectory, StorageError};

const FILE_STEM: &str = "initial-key";
const VERSION: u32 = 2;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct InitialKeyFile {
    version: u32,
    decryption_key: Bytes<32>,
    /// That of the identity which names the key. Version 1 lacks it.
    validity: Option<Validity>,
}

impl Drop for InitialKeyFile {
    fn drop(&mut self) {
        self.decryption_key.0.zeroize();
    }
}

/// Moves the initial keys beside `identity_path` into `directory`.
pub fn import_initial_keys(identity_path: &Path, directory: &DataDirectory) -> Result<(), StorageError> {
    for path in list_files(identity_path, &format!(".json{TEMPORARY_SUFFIX}"))? {
        erase_temporary_file(&Disk::REAL, &path)?;
    }
    for path in list_key_files(identity_path)? {
        directory.import_file(&path, |_| {
            let Some((key, validity)) = read_key(&path)? else { return Ok(()) };
            let name = SecretName::from_initial_key(&key, validity).to_string();
            directory.write_secret(&name, &*key.to_bytes()).map_err(StorageError::Store)
        })?;
    }
    Ok(())
}

/// Returns the paths of the initial keys beside `identity_path`.
pub fn list_key_files(identity_path: &Path) -> Result<Vec<PathBuf>, FileError> {
    list_files(identity_path, ".json")
}

fn list_files(identity_path: &Path, extension: &str) -> Result<Vec<PathBuf>, FileError> {
    let directory = get_parent_directory(identity_path);
    let is_key_file = |name: &str| {
        let suffix = name.strip_prefix(FILE_STEM).and_then(|name| name.strip_suffix(extension));
        suffix.is_some_and(|suffix| suffix.bytes().all(|byte| byte == b'-' || byte.is_ascii_digit()))
    };
    let mut paths = Vec::new();
    for entry in allow_missing(fs::read_dir(directory).add_context("list", directory))?.into_iter().flatten()
    {
        let entry = entry.add_context("list", directory)?;
        if entry.file_name().to_str().is_some_and(is_key_file) {
            paths.push(entry.path());
        }
    }
    Ok(paths)
}

/// Returns `None` if the file is empty, as an interrupted `pelagic keygen` leaves it before it publishes the key.
fn read_key(path: &Path) -> Result<Option<(DecryptionKey, Option<Validity>)>, FileError> {
    if read_text_file(path)?.is_empty() {
        tracing::warn!(path = %path.display(), "deleting an empty initial key file");
        return Ok(None);
    }
    let file: InitialKeyFile = read_secret_json_file(path, "the initial key that `pelagic keygen` writes")?;
    if !(1..=VERSION).contains(&file.version) {
        let reason = format!("version {} is unsupported; expected 1 to {VERSION}", file.version);
        return Err(FileError::invalid(path, reason));
    }
    if file.version > 1 && file.validity.is_none() {
        return Err(FileError::invalid(path, "missing field `validity`"));
    }
    let key = DecryptionKey::from_bytes(&file.decryption_key.0)
        .ok_or_else(|| FileError::invalid(path, "decryption_key is not a valid scalar"))?;
    Ok(Some((key, file.validity)))
}
