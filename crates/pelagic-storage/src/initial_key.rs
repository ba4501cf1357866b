//! The files in which `pelagic keygen` of versions 0.2 and 0.3 left initial decryption keys, beside `identity.json`.
//!
//! The node moves each key into its data directory, where it is erased like any other secret.

use std::path::Path;

use pelagic_dkg::DecryptionKey;
use pelagic_types::bytes::Bytes;
use pelagic_types::legacy_identity::Validity;
use pelagic_types::secret_name::SecretName;
use pelagic_types::store::SecretStore;
use serde::Deserialize;
use zeroize::Zeroize;

use crate::files::{Disk, FileError, TEMPORARY_SUFFIX, read_secret_json_file, read_text_file};
use crate::initial_key_files::list_files;
pub use crate::initial_key_files::list_key_files;
use crate::secrets::erase_temporary_file;
use crate::{DataDirectory, StorageError};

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
        directory.import_file(&path, |is_erasable| {
            // The key implies a floor (M4), which a file that stays could give to a later data directory.
            if !is_erasable {
                let reason =
                    "the node must erase this file, but it is read-only; make it and its directory writable";
                return Err(FileError::invalid(&path, reason).into());
            }
            let Some((key, validity)) = read_key(&path)? else { return Ok(()) };
            let name = SecretName::from_initial_key(&key, validity).to_string();
            directory.write_secret(&name, &*key.to_bytes()).map_err(StorageError::Store)
        })?;
    }
    Ok(())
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
