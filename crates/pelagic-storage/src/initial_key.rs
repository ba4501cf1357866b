//! The files in which a validator's initial decryption keys wait, beside `identity.json`, for the node's next start.
//!
//! The node then moves each key into its data directory, where it is erased like any other secret.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use pelagic_crypto::random::RandomGenerator;
use pelagic_dkg::DecryptionKey;
use pelagic_types::bytes::{Bytes, Hash};
use pelagic_types::identity::{IdentityKeys, PublicIdentity, Validity, sign_identity};
use pelagic_types::log_file::LogFile;
use pelagic_types::object::ObjectId;
use pelagic_types::secret_name::SecretName;
use pelagic_types::store::SecretStore;
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, Zeroizing};

use crate::blobs::BlobDirectory;
use crate::files::{
    Disk, FileError, IoContext, TEMPORARY_SUFFIX, allow_missing, create_secret_file, get_parent_directory,
    read_secret_json_file, read_text_file,
};
use crate::format::Format;
use crate::secrets::erase_temporary_file;
use crate::{DataDirectory, StorageError};

const FILE_STEM: &str = "initial-key";
const VERSION: u32 = 2;

#[derive(Serialize, Deserialize)]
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

/// Signs the `unsigned` identity of `keys` with a new initial key, which is durably stored beside `identity_path`.
/// Without a path nothing is stored, and the result is what another host derives from the same `rng`.
pub fn create_signed_identity(
    identity_path: Option<&Path>,
    keys: &IdentityKeys,
    unsigned: PublicIdentity,
    validity: Validity,
    rng: &mut RandomGenerator,
) -> Result<PublicIdentity, FileError> {
    let key = DecryptionKey::generate(rng);
    if let Some(identity_path) = identity_path {
        write_key(identity_path, &key, validity)?;
    }
    Ok(sign_identity(keys, unsigned, &key, validity))
}

/// Keeps the keys that are already beside `identity_path`, since a roster may name them.
fn write_key(identity_path: &Path, key: &DecryptionKey, validity: Validity) -> Result<(), FileError> {
    let mut path = identity_path.with_file_name(format!("{FILE_STEM}.json"));
    let mut number = 1;
    while path.exists() {
        number += 1;
        path.set_file_name(format!("{FILE_STEM}-{number}.json"));
    }
    let file =
        InitialKeyFile { version: VERSION, decryption_key: Bytes(*key.to_bytes()), validity: Some(validity) };
    let mut content = Zeroizing::new(Vec::with_capacity(512));
    serde_json::to_writer(&mut *content, &file).expect("strings and integers serialize");
    create_secret_file(&path, &content)
}

/// Returns the newest sealed epoch in `data_directory`, if that belongs to the chain `genesis_hash`. Its node may be running.
pub fn find_sealed_epoch(data_directory: &Path, genesis_hash: Hash) -> Result<Option<u64>, FileError> {
    if Format::read_from(&Disk::REAL, data_directory)?
        .is_none_or(|format| format.owner.genesis_hash != genesis_hash)
    {
        return Ok(None);
    }
    Ok(list_logs(&BlobDirectory::new(&Disk::REAL, data_directory.join("blobs")))?.into_keys().next_back())
}

/// Returns the newest epoch in `data_directory` whose committee lists `keys`, if that directory still holds a share.
pub fn find_member_epoch(data_directory: &Path, keys: &IdentityKeys) -> Result<Option<u64>, FileError> {
    let shares =
        allow_missing(BlobDirectory::new(&Disk::REAL, data_directory.join("secrets")).list_blobs("share-"))?;
    if shares.is_none_or(|names| names.is_empty()) {
        return Ok(None);
    }
    let (blobs, public_keys) =
        (BlobDirectory::new(&Disk::REAL, data_directory.join("blobs")), keys.derive_public_keys());
    let find_member = |log_name: &str| {
        let log: LogFile = borsh::from_slice(&blobs.read_blob(log_name).ok()??).ok()?;
        let committee = blobs.read_blob(&ObjectId::Committee(log.committee).get_blob_name()).ok()??;
        let members: Vec<PublicIdentity> = borsh::from_slice(&committee).ok()?;
        members.into_iter().find(|member| member.get_keys() == public_keys)
    };
    Ok(list_logs(&blobs)?.into_iter().rev().find_map(|(epoch, name)| find_member(&name).map(|_| epoch)))
}

/// Returns the blob name of each epoch's control log.
fn list_logs(blobs: &BlobDirectory) -> Result<BTreeMap<u64, String>, FileError> {
    let names = allow_missing(blobs.list_blobs(""))?.into_iter().flatten();
    Ok(names.filter_map(|name| Some((LogFile::parse_blob_name(&name)?.get_epoch()?, name))).collect())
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
