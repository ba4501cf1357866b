//! The file that holds a validator's secret identity keys.

use std::path::Path;

use pelagic_crypto::scalar::SecretScalar;
use pelagic_crypto::schnorr::AuthenticationSecretKey;
use pelagic_crypto::x25519::X25519SecretKey;
use pelagic_types::bytes::Bytes;
use pelagic_types::identity::IdentityKeys;
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, Zeroizing};

use crate::files::{FileError, create_secret_file, read_secret_json_file};

const IDENTITY_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct IdentityFile {
    version: u32,
    vote_secret_key: Bytes<32>,
    transport_secret_key: Bytes<32>,
    authentication_secret_key: Bytes<32>,
}

impl Drop for IdentityFile {
    fn drop(&mut self) {
        self.vote_secret_key.0.zeroize();
        self.transport_secret_key.0.zeroize();
        self.authentication_secret_key.0.zeroize();
    }
}

/// Durably creates `path` with mode 0600. Fails if it exists.
pub fn create_identity_file(path: &Path, keys: &IdentityKeys) -> Result<(), FileError> {
    let file = IdentityFile {
        version: IDENTITY_VERSION,
        vote_secret_key: Bytes(*keys.vote_key.to_bytes()),
        transport_secret_key: Bytes(*keys.transport_key.to_bytes()),
        authentication_secret_key: Bytes(*keys.authentication_key.to_bytes()),
    };
    let mut content = Zeroizing::new(Vec::with_capacity(1024));
    serde_json::to_writer_pretty(&mut *content, &file).expect("strings and integers serialize");
    content.push(b'\n');
    create_secret_file(path, &content)
}

/// Reads the keys that [`create_identity_file`] wrote.
pub fn read_identity_file(path: &Path) -> Result<IdentityKeys, FileError> {
    let file: IdentityFile = read_secret_json_file(path, "the secret keys that `pelagic keygen` writes")?;
    if file.version != IDENTITY_VERSION {
        let reason = format!("version {} is unsupported; expected {IDENTITY_VERSION}", file.version);
        return Err(FileError::invalid(path, reason));
    }
    let create_error = |key: &str| FileError::invalid(path, format!("{key} is not a valid scalar"));
    Ok(IdentityKeys {
        vote_key: SecretScalar::from_bytes(&file.vote_secret_key.0)
            .ok_or_else(|| create_error("vote_secret_key"))?,
        transport_key: X25519SecretKey::from_bytes(file.transport_secret_key.0),
        authentication_key: AuthenticationSecretKey::from_bytes(&file.authentication_secret_key.0)
            .ok_or_else(|| create_error("authentication_secret_key"))?,
    })
}
