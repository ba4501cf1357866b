//! The file of each secret: `NAME` in plain, or `NAME-wrapped` under a key outside the disk.
//!
//! A repair record is only a name. It is always plain, so that hundreds need no room in the vault and outlast its failure.

use std::collections::BTreeMap;

use pelagic_types::secret_name::{REPAIR_RECORD_CONTENT, SecretName};
use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

use super::overwriting::{erase_file, erase_files, replace_secret_file};
use super::{Secret, WrappingKeys};
use crate::blobs::{BlobDirectory, compute_checksum};
use crate::files::FileError;

pub(crate) const WRAPPED_SUFFIX: &str = "-wrapped";

/// How secrets are stored.
#[derive(Default)]
pub enum Wrapping {
    /// In plain. A wrapped secret is an error.
    #[default]
    Disabled,
    /// Wrapped. Plain secrets are converted.
    Enabled(WrappingKeys),
    /// In plain. Wrapped secrets are converted.
    Unwrapping(WrappingKeys),
}

pub(super) struct SecretFiles {
    pub(super) blobs: BlobDirectory,
    pub(super) wrapping: Wrapping,
}

pub(crate) fn is_repair_record(name: &str) -> bool {
    matches!(SecretName::parse_name(name), Some(SecretName::RepairRecord { .. }))
}

impl SecretFiles {
    /// Returns the secrets of both forms. A wrapped one without its key is skipped but kept, because the key may only be in
    /// another vault.
    pub(super) fn read_secrets(&self) -> Result<BTreeMap<String, Secret>, FileError> {
        let mut secrets = BTreeMap::new();
        for file_name in self.blobs.list_blobs("")? {
            // The remedy for a corrupt file below would lose the record.
            if is_repair_record(&file_name) {
                secrets.insert(file_name, Zeroizing::new(REPAIR_RECORD_CONTENT.to_vec()));
                continue;
            }
            let content = self.blobs.read_blob(&file_name).map_err(|error| match error {
                FileError::Invalid { path, reason } => FileError::invalid(
                    &path,
                    format!("{reason}; move only this file out of the data directory, and restart; then erase it with `shred --remove`"),
                ),
                error => error,
            })?;
            let Some(content) = content.map(Zeroizing::new) else { continue };
            let Some(name) = file_name.strip_suffix(WRAPPED_SUFFIX) else {
                secrets.insert(file_name, content);
                continue;
            };
            let (Wrapping::Enabled(keys) | Wrapping::Unwrapping(keys)) = &self.wrapping else {
                let reason = "it is wrapped, but wrapping_key_command is not set; set it again, with \
                              unwrap_secrets = true to stop wrapping. If its key is destroyed, delete this file";
                return Err(FileError::invalid(&self.blobs.get_path(&file_name), reason));
            };
            secrets.extend(keys.unwrap_secret(name, &content).map(|secret| (name.to_owned(), secret)));
        }
        Ok(secrets)
    }

    /// Returns the names of the wrapped secrets, with or without a key.
    pub(super) fn list_wrapped_names(&self) -> Result<Vec<String>, FileError> {
        let file_names = self.blobs.list_blobs("")?;
        Ok(file_names.iter().filter_map(|name| Some(name.strip_suffix(WRAPPED_SUFFIX)?.into())).collect())
    }

    /// Returns whether the disk has `content` under `name`, in the form that [`Self::write_secret`] writes.
    pub(super) fn is_stored(&self, name: &str, content: &[u8]) -> Result<bool, FileError> {
        let stored = match self.blobs.read_blob(&self.get_file_name(name)) {
            Err(FileError::Invalid { .. }) => None,
            result => result?.map(Zeroizing::new),
        };
        let stored = match &self.wrapping {
            Wrapping::Enabled(keys) if !is_repair_record(name) => {
                stored.and_then(|wrapped| keys.unwrap_secret(name, &wrapped))
            }
            _ => stored,
        };
        Ok(stored.is_some_and(|stored| stored.ct_eq(content).into()))
    }

    /// Durably stores a secret, and overwrites the file that it replaces.
    pub(super) fn write_secret(&mut self, name: &str, content: &[u8]) -> Result<(), FileError> {
        let wrapped = match &mut self.wrapping {
            Wrapping::Enabled(keys) if !is_repair_record(name) => Some(keys.wrap_secret(name, content)?),
            _ => None,
        };
        let file_name = self.get_file_name(name);
        let content = wrapped.as_deref().unwrap_or(content);
        let file_content = Zeroizing::new([content, &compute_checksum(&file_name, content)].concat());
        replace_secret_file(self.blobs.get_disk(), &self.blobs.get_path(&file_name), &file_content)
    }

    /// Leaves a secret only in the configured form. One of its two forms is readable at every moment.
    pub(super) fn convert_secret(&mut self, name: &str, content: &[u8]) -> Result<(), FileError> {
        if !self.is_stored(name, content)? {
            self.write_secret(name, content)?;
        }
        match self.wrapping {
            Wrapping::Enabled(_) if !is_repair_record(name) => self.erase_plain_secrets(&[name]),
            _ => self.erase_wrapped_secret(name),
        }
    }

    pub(super) fn erase_plain_secrets(&self, names: &[&str]) -> Result<(), FileError> {
        erase_files(
            self.blobs.get_disk(),
            &Vec::from_iter(names.iter().map(|name| self.blobs.get_path(name))),
        )
    }

    pub(super) fn erase_wrapped_secret(&mut self, name: &str) -> Result<(), FileError> {
        let Some(keys) = self.get_keys().filter(|_| !is_repair_record(name)) else { return Ok(()) };
        keys.destroy_key(name)?;
        erase_file(self.blobs.get_disk(), &self.blobs.get_path(&format!("{name}{WRAPPED_SUFFIX}")))
    }

    pub(super) fn get_keys(&mut self) -> Option<&mut WrappingKeys> {
        match &mut self.wrapping {
            Wrapping::Disabled => None,
            Wrapping::Enabled(keys) | Wrapping::Unwrapping(keys) => Some(keys),
        }
    }

    fn get_file_name(&self, name: &str) -> String {
        let is_wrapped = matches!(self.wrapping, Wrapping::Enabled(_)) && !is_repair_record(name);
        let suffix = if is_wrapped { WRAPPED_SUFFIX } else { "" };
        format!("{name}{suffix}")
    }
}
