//! `first-start.json`, in which the secrets that `pelagic keygen` may create only once wait beside `identity.json`.
//!
//! The node's first start moves them into its data directory, so that they are lost with it (M4, M5).

use std::path::{Path, PathBuf};

use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::SecretScalar;
use pelagic_types::bytes::Bytes;
use pelagic_types::identifiers::PeerId;
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, Zeroizing};

use crate::files::{
    Disk, FileError, TEMPORARY_SUFFIX, allow_missing, append_suffix, create_secret_file, path_exists,
    read_secret_json_file,
};
use crate::secrets::{erase_file, recover_temporary_file};

const FILE_NAME: &str = "first-start.json";
/// Version 1 lacks `transport_key`.
const VERSION: u32 = 2;

/// What a validator gets for its first start on a chain.
pub struct FirstStart {
    /// The content of the first floor. It is random, so that the erasure record can tell it from any other.
    pub floor: SecretScalar,
    /// The identity for which `keygen` wrote the file. Version 1 names none.
    pub transport_key: Option<PeerId>,
    /// Whether no node has used the keys of `transport_key` before.
    pub has_new_keys: bool,
    /// A founder's launch key.
    pub launch_key: Option<SecretScalar>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct FirstStartFile {
    version: u32,
    transport_key: Option<PeerId>,
    floor: Bytes<32>,
    has_new_keys: bool,
    launch_secret_key: Option<Bytes<32>>,
}

impl Drop for FirstStartFile {
    fn drop(&mut self) {
        self.launch_secret_key.iter_mut().for_each(|key| key.0.zeroize());
    }
}

impl FirstStart {
    /// Generates the secrets, with a launch key if the validator `is_founder`.
    pub fn generate(
        transport_key: PeerId,
        is_founder: bool,
        has_new_keys: bool,
        rng: &mut RandomGenerator,
    ) -> Self {
        let launch_key = is_founder.then(|| SecretScalar::generate(rng));
        Self {
            floor: SecretScalar::generate(rng),
            transport_key: Some(transport_key),
            has_new_keys,
            launch_key,
        }
    }

    /// Returns whether the file names another identity than `transport_key`.
    pub fn is_foreign(&self, transport_key: PeerId) -> bool {
        self.transport_key.is_some_and(|key| key != transport_key)
    }

    /// Returns the path of the file beside `identity_path`.
    pub fn locate_file(identity_path: &Path) -> PathBuf {
        identity_path.with_file_name(FILE_NAME)
    }

    /// Durably erases the file beside `identity_path`, if it exists.
    pub fn erase_from(identity_path: &Path) -> Result<(), FileError> {
        let path = Self::locate_file(identity_path);
        if path_exists(&path)? {
            erase_file(&Disk::REAL, &path)?;
        }
        Ok(())
    }

    /// Durably writes the file beside `identity_path`, after erasing an earlier one.
    pub fn write_to(&self, identity_path: &Path) -> Result<(), FileError> {
        Self::erase_from(identity_path)?;
        let file = FirstStartFile {
            version: VERSION,
            transport_key: self.transport_key,
            floor: Bytes(*self.floor.to_bytes()),
            has_new_keys: self.has_new_keys,
            launch_secret_key: self.launch_key.as_ref().map(|key| Bytes(*key.to_bytes())),
        };
        let mut content = Zeroizing::new(Vec::with_capacity(512));
        serde_json::to_writer(&mut *content, &file).expect("strings and integers serialize");
        create_secret_file(&Self::locate_file(identity_path), &content)
    }

    /// Returns `None` if there is no file beside `identity_path`, as after the first start. It first completes an erasure
    /// of that file which a crash has interrupted.
    pub fn read_from(identity_path: &Path) -> Result<Option<Self>, FileError> {
        let path = Self::locate_file(identity_path);
        let temporary_path = append_suffix(&path, TEMPORARY_SUFFIX);
        if path_exists(&temporary_path)? {
            recover_temporary_file(&Disk::REAL, &temporary_path)?;
        }
        let file = read_secret_json_file::<FirstStartFile>(&path, "the file that `pelagic keygen` writes");
        let Some(file) = allow_missing(file)? else { return Ok(None) };
        if !(1..=VERSION).contains(&file.version) {
            let reason = format!("version {} is unsupported; expected 1 to {VERSION}", file.version);
            return Err(FileError::invalid(&path, reason));
        }
        let parse_scalar = |field: &str, bytes: &Bytes<32>| {
            SecretScalar::from_bytes(&bytes.0)
                .ok_or_else(|| FileError::invalid(&path, format!("{field} is not a valid scalar")))
        };
        let launch_key =
            file.launch_secret_key.as_ref().map(|key| parse_scalar("launch_secret_key", key)).transpose()?;
        Ok(Some(Self {
            floor: parse_scalar("floor", &file.floor)?,
            transport_key: file.transport_key,
            has_new_keys: file.has_new_keys && file.transport_key.is_some(),
            launch_key,
        }))
    }
}
