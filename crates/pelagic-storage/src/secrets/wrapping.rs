//! Encrypts each secret under its own key, which a [`KeyVault`] keeps outside the disk.
//!
//! # Invariants
//! - W1: the vault has returned a key twice before a file depends on it.
//! - W2: a key is destroyed before its file is deleted, so an interrupted erasure leaves only ciphertext.
//!
//! A key's id depends only on the validator and the secret's name. So a repeated write needs no second key, and the keys
//! of a lost disk can be found.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;

use pelagic_crypto::aead::{KEY_SIZE, NONCE_SIZE, TAG_SIZE, decrypt_in_place, encrypt_in_place};
use pelagic_crypto::sha256::Sha256;
use pelagic_types::bytes::Bytes;
use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

use super::Secret;
use crate::Owner;
use crate::files::FileError;

const VAULT_OPERATION: &str = "use wrapping_key_command";

/// The key of one secret.
pub type WrappingKey = Zeroizing<[u8; KEY_SIZE]>;

/// A store of keys that no copy of the disk includes. An id has 32 hex digits. Each change is durable on return.
pub trait KeyVault: Send {
    /// Creates a random key for `id`, unless it has one, and returns its key.
    fn create_key(&self, id: &str) -> Result<WrappingKey, FileError>;
    /// Returns the key of `id`, which exists.
    fn read_key(&self, id: &str) -> Result<WrappingKey, FileError>;
    /// Destroys the key of `id`, if it has one.
    fn destroy_key(&self, id: &str) -> Result<(), FileError>;
    /// Returns each id that has a key. It may include those of other validators.
    fn list_ids(&self) -> Result<BTreeSet<String>, FileError>;
    /// Returns the program that errors name.
    fn get_program(&self) -> &Path;

    /// Returns the error for a call that fails, or violates this contract.
    fn create_error(&self, reason: String) -> FileError {
        let (operation, path) = (VAULT_OPERATION, self.get_program().to_owned());
        FileError::Io { operation, path, cause: io::Error::other(reason) }
    }
}

/// Returns whether `error` is one of [`KeyVault::create_error`].
pub(super) fn is_vault_error(error: &FileError) -> bool {
    matches!(error, FileError::Io { operation: VAULT_OPERATION, .. })
}

/// One validator's keys in a vault.
pub struct WrappingKeys {
    vault: Box<dyn KeyVault>,
    /// The first half of each id.
    prefix: String,
    /// The keys that this process has read or created, by id.
    keys: BTreeMap<String, WrappingKey>,
}

impl WrappingKeys {
    /// Reads the keys of `owner` from `vault`.
    pub fn read_from(vault: Box<dyn KeyVault>, owner: Owner) -> Result<Self, FileError> {
        let prefix = compute_half_id(&[owner.genesis_hash.0, owner.transport_key.0].concat());
        let mut keys = Self { vault, prefix, keys: BTreeMap::new() };
        keys.reload_keys().map(|()| keys)
    }

    /// Creates the key of `name`, unless it has one.
    fn create_key(&mut self, name: &str) -> Result<&WrappingKey, FileError> {
        let id = self.compute_id(name);
        if !self.keys.contains_key(&id) {
            let key = self.confirm_key(&id, self.vault.create_key(&id)?)?;
            self.keys.insert(id.clone(), key);
        }
        Ok(&self.keys[&id])
    }

    /// Returns `key` if the vault lists `id`, and has that key for it (W1).
    fn confirm_key(&self, id: &str, key: WrappingKey) -> Result<WrappingKey, FileError> {
        if self.vault.list_ids()?.contains(id) && bool::from(self.vault.read_key(id)?.ct_eq(&*key)) {
            return Ok(key);
        }
        Err(self.vault.create_error(format!("it did not keep the new key {id}")))
    }

    /// Returns a random nonce, the ciphertext of `content` and its tag.
    pub(super) fn wrap_secret(&mut self, name: &str, content: &[u8]) -> Result<Vec<u8>, FileError> {
        let (key, mut nonce) = (self.create_key(name)?, [0; NONCE_SIZE]);
        getrandom::fill(&mut nonce).expect("the operating system supplies entropy");
        let mut ciphertext = content.to_vec();
        let tag = encrypt_in_place(key, &nonce, name.as_bytes(), &mut ciphertext);
        Ok([&nonce[..], &ciphertext, &tag].concat())
    }

    /// Returns `None` if the key that wrapped this secret is not in the vault.
    pub(super) fn unwrap_secret(&self, name: &str, wrapped: &[u8]) -> Option<Secret> {
        let (nonce, remainder) = wrapped.split_first_chunk()?;
        let (ciphertext, tag) = remainder.split_last_chunk::<TAG_SIZE>()?;
        let (key, mut content) =
            (self.keys.get(&self.compute_id(name))?, Zeroizing::new(ciphertext.to_vec()));
        decrypt_in_place(key, nonce, name.as_bytes(), &mut content, tag).ok().map(|()| content)
    }

    /// Destroys the key of `name`, if the vault has one. That may be a key that [`Self::reload_keys`] did not find.
    pub(super) fn destroy_key(&mut self, name: &str) -> Result<(), FileError> {
        self.destroy_ids(&[self.compute_id(name)].into())
    }

    /// Destroys each key of this validator but those of `kept_names`.
    pub(super) fn destroy_other_keys<'a>(
        &mut self,
        kept_names: impl Iterator<Item = &'a String>,
    ) -> Result<(), FileError> {
        let kept_ids = kept_names.map(|name| self.compute_id(name)).collect();
        self.destroy_ids(&(&self.list_own_ids()? - &kept_ids))
    }

    /// Reads the keys that a start would get. The vault may have lost some, or have returned to earlier ones.
    pub(super) fn reload_keys(&mut self) -> Result<(), FileError> {
        let read_key = |id: String| self.vault.read_key(&id).map(|key| (id, key));
        self.keys = self.list_own_ids()?.into_iter().map(read_key).collect::<Result<_, _>>()?;
        Ok(())
    }

    fn destroy_ids(&mut self, ids: &BTreeSet<String>) -> Result<(), FileError> {
        for id in ids {
            self.vault.destroy_key(id)?;
            if self.vault.list_ids()?.contains(id) {
                return Err(self.vault.create_error(format!("it still lists the destroyed key {id}")));
            }
            self.keys.remove(id);
        }
        Ok(())
    }

    fn list_own_ids(&self) -> Result<BTreeSet<String>, FileError> {
        Ok(self.vault.list_ids()?.into_iter().filter(|id| id.starts_with(&self.prefix)).collect())
    }

    fn compute_id(&self, name: &str) -> String {
        format!("{}{}", self.prefix, compute_half_id(name.as_bytes()))
    }
}

fn compute_half_id(input: &[u8]) -> String {
    Bytes(Sha256::new().chain(b"pelagic-wrapping-key-v1").chain(input).finalize()).to_string()[..16].into()
}
