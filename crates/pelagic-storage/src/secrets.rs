//! The directory of secrets, and their erasure.
//!
//! # Invariants
//! - The erasure record lists a secret before its erasure starts, so the next start completes that erasure.
//! - It retains a floor only once that is stored, and revokes it before a share at or above it is stored.
//! - No repair follows an erasure: one lock serializes all access.
//! - Once the secrets are open, no failure of the vault reaches the node as an error.

#[cfg(test)]
mod floor_tests;
mod overwriting;
mod secret_files;
#[cfg(test)]
mod tests;
mod wrapping;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use pelagic_types::identifiers::CeremonyId;
use pelagic_types::secret_name::SecretName;
use rustix::fs::{Access, access};
use zeroize::Zeroizing;

pub(crate) use self::overwriting::{
    complete_legacy_erasure, erase_file, erase_temporary_file, recover_temporary_file, replace_secret_file,
};
use self::secret_files::SecretFiles;
pub use self::secret_files::Wrapping;
pub(crate) use self::secret_files::{WRAPPED_SUFFIX, is_repair_record};
use self::wrapping::is_vault_error;
pub use self::wrapping::{KeyVault, WrappingKey, WrappingKeys};
use crate::blobs::{BlobDirectory, read_file};
use crate::erasure_record::{ErasureRecord, RecordLocation};
use crate::files::{Disk, FileError, get_parent_directory};
use crate::{Owner, UpgradeRecord};

/// The name under which the erasure record lists a file of [`SecretDirectory::import_file`].
const IMPORTED_FILE: &str = "imported file";

/// The content of each floor of [`SecretDirectory::write_floor`]. Any valid scalar would do.
const FLOOR_CONTENT: [u8; 32] = [1; 32];
const VAULT_RETRY_DELAY: Duration = Duration::from_secs(1);

type Secret = Zeroizing<Vec<u8>>;

pub(crate) struct SecretDirectory {
    pub(crate) files: BlobDirectory,
    state: Mutex<State>,
    /// Absent until [`Self::open_secrets`].
    erasures: Mutex<Option<ErasureRecord>>,
    /// Whether the last [`Self::repair_secrets`] has failed.
    has_failed_check: AtomicBool,
    /// The calls of [`Self::retry_on_vault_failure`] that await the vault.
    retrying_count: AtomicUsize,
    /// Whether [`Self::wait_for_vault`] has begun for wrapped secrets. The process ends after it.
    has_begun_vault_wait: AtomicBool,
    /// Whether `state` has [`Wrapping::Enabled`]. A call of the vault that hangs holds that lock.
    is_wrapping: AtomicBool,
}

struct State {
    files: SecretFiles,
    /// The content of each secret, from which [`SecretDirectory::repair_secrets`] restores it.
    copies: BTreeMap<String, Secret>,
}

impl SecretDirectory {
    pub(crate) fn new(disk: &Disk, directory: PathBuf) -> Self {
        let files =
            SecretFiles { blobs: BlobDirectory::new(disk, directory.clone()), wrapping: Wrapping::Disabled };
        Self {
            files: BlobDirectory::new(disk, directory),
            state: Mutex::new(State { files, copies: BTreeMap::new() }),
            erasures: Mutex::default(),
            has_failed_check: AtomicBool::new(false),
            retrying_count: AtomicUsize::new(0),
            has_begun_vault_wait: AtomicBool::new(false),
            is_wrapping: AtomicBool::new(false),
        }
    }

    /// Erases each secret that the record at `locations` lists, and converts the others for `wrapping`. Every later erasure
    /// is added to that record. Restores the floor that it has retained. It first applies
    /// [`ErasureRecord::correct_earlier_list`], for which `switch` is the record of one from version 0.4.0 or earlier.
    pub(crate) fn open_secrets(
        &self,
        owner: Owner,
        locations: Vec<RecordLocation>,
        wrapping: Wrapping,
        switch: Option<&UpgradeRecord>,
    ) -> Result<(), FileError> {
        let mut erasures = ErasureRecord::read_from(self.files.get_disk(), owner, locations)?;
        let mut state = self.state.lock();
        self.is_wrapping.store(matches!(wrapping, Wrapping::Enabled(_)), Ordering::Relaxed);
        state.files.wrapping = wrapping;
        let secrets = state.files.read_secrets()?;
        for name in state.files.list_wrapped_names()?.iter().filter(|name| !secrets.contains_key(*name)) {
            tracing::warn!(
                name,
                "ignoring a secret whose wrapping key is destroyed or in another vault; unless data_directory was \
                 restored or a crash interrupted its erasure, check wrapping_key_command"
            );
        }
        erasures.correct_earlier_list(&secrets, switch)?;
        for (name, content) in secrets {
            if erasures.contains_secret(&name, &content) {
                tracing::warn!(
                    name,
                    "erasing a secret again; if data_directory was restored, destroy its backup"
                );
                state.erase_secrets(&[&name])?;
            } else {
                state.files.convert_secret(&name, &content)?;
                state.copies.insert(name, content);
            }
        }
        erasures.record_floor(state.copies.keys().map(String::as_str))?;
        let missing_floor = erasures
            .find_retained_floor()
            .filter(|floor| !state.copies.contains_key(&SecretName::Floor(*floor).to_string()));
        *self.erasures.lock() = Some(erasures);
        drop(state);
        missing_floor.map_or(Ok(()), |floor| self.write_floor(floor))
    }

    pub(crate) fn write_floor(&self, floor: CeremonyId) -> Result<(), FileError> {
        self.write_secret(&SecretName::Floor(floor).to_string(), &FLOOR_CONTENT)
    }

    /// See [`crate::DataDirectory::import_file`].
    pub(crate) fn import_file<E: From<FileError>>(
        &self,
        path: &Path,
        store_secrets: impl FnOnce(bool) -> Result<(), E>,
    ) -> Result<(), E> {
        let disk = self.files.get_disk();
        let content = Zeroizing::new(read_file(disk, path)?);
        let is_erasable =
            [path, get_parent_directory(path)].iter().all(|path| access(*path, Access::WRITE_OK).is_ok());
        if !self.has_erased_secret(IMPORTED_FILE, &content) {
            store_secrets(is_erasable)?;
            self.record_erasures(&self.state.lock(), &[(IMPORTED_FILE, &content)])?;
        }
        if is_erasable {
            return Ok(erase_file(disk, path)?);
        }
        tracing::warn!(
            path = %path.display(),
            "this secret file is no longer needed, but it is read-only; remove it, and destroy every copy"
        );
        Ok(())
    }

    pub(crate) fn read_secrets(&self) -> Result<Vec<(String, Secret)>, FileError> {
        let State { files, copies } = &mut *self.state.lock();
        copies.append(&mut files.read_secrets()?);
        Ok(copies.clone().into_iter().collect())
    }

    pub(crate) fn write_secret(&self, name: &str, content: &[u8]) -> Result<(), FileError> {
        let mut state = self.state.lock();
        self.erasures.lock().iter_mut().try_for_each(|erasures| erasures.remove_secret(name, content))?;
        let is_share = matches!(SecretName::parse_name(name), Some(SecretName::Share { .. }));
        self.record_floor(&state, is_share.then_some(name))?;
        state.files.write_secret(name, content)?;
        state.copies.insert(name.into(), Zeroizing::new(content.to_vec()));
        self.record_floor(&state, None)
    }

    pub(crate) fn has_erased_secret(&self, name: &str, content: &[u8]) -> bool {
        self.erasures.lock().as_ref().is_some_and(|erasures| erasures.contains_secret(name, content))
    }

    /// Durably erases those of `names` that exist, in that order. They share their syncs.
    pub(crate) fn erase_secrets(&self, names: &[&str]) -> Result<(), FileError> {
        let mut state = self.state.lock();
        let listed_names = names.iter().filter(|name| !is_repair_record(name));
        let secrets = listed_names.filter_map(|name| Some((*name, &state.copies.get(*name)?[..])));
        self.record_erasures(&state, &Vec::from_iter(secrets))?;
        // Only now is it certain that this directory is the one in use: a start on an empty mount point erases no share.
        if names.iter().any(|name| matches!(SecretName::parse_name(name), Some(SecretName::Share { .. }))) {
            state.erase_unmatched_keys_and_files()?;
        }
        state.erase_secrets(names)
    }

    #[cfg(test)]
    fn erase_secret(&self, name: &str) -> Result<(), FileError> {
        self.erase_secrets(&[name])
    }

    /// Writes each secret again whose file or wrapping key is missing or corrupt, and likewise the erasure record. A failure
    /// of the vault only sets [`Self::is_vault_failing`].
    pub(crate) fn repair_secrets(&self) -> Result<(), FileError> {
        let result = self.restore_secrets();
        self.has_failed_check.store(result.is_err(), Ordering::Relaxed);
        match result {
            Err(error) if is_vault_error(&error) => {
                tracing::warn!(%error, "cannot verify the wrapping keys; repair wrapping_key_command before a restart");
            }
            result => result?,
        }
        self.erasures.lock().iter_mut().try_for_each(ErasureRecord::repair_files)
    }

    /// Returns once a start could read every wrapped secret.
    pub(crate) fn wait_for_vault(&self) -> Result<(), FileError> {
        if !self.is_wrapping.load(Ordering::Relaxed) {
            return Ok(());
        }
        self.has_begun_vault_wait.store(true, Ordering::Relaxed);
        self.retry_on_vault_failure(|| self.restore_secrets())
    }

    /// Repeats `operation` for as long as the vault fails. An error would stop the process, whose memory may hold the only
    /// copy of a share.
    pub(crate) fn retry_on_vault_failure(
        &self,
        operation: impl Fn() -> Result<(), FileError>,
    ) -> Result<(), FileError> {
        let mut result = operation();
        if !result.as_ref().is_err_and(is_vault_error) {
            return result;
        }
        self.retrying_count.fetch_add(1, Ordering::Relaxed);
        while let Err(error) = &result
            && is_vault_error(error)
        {
            tracing::warn!(%error, "waiting for the vault; do not stop this node");
            thread::sleep(VAULT_RETRY_DELAY);
            // The vault may have returned empty, and the secrets in use come first.
            result = self.repair_secrets().and_then(|()| operation());
        }
        self.retrying_count.fetch_sub(1, Ordering::Relaxed);
        result
    }

    /// Returns whether the last check of the wrapping keys has failed, or a change awaits the vault. It takes no lock.
    pub(crate) fn is_vault_failing(&self) -> bool {
        self.has_failed_check.load(Ordering::Relaxed) || self.retrying_count.load(Ordering::Relaxed) > 0
    }

    /// See [`crate::DataDirectory::can_restart_lose_secrets`].
    pub(crate) fn can_restart_lose_secrets(&self) -> bool {
        self.is_vault_failing() || self.has_begun_vault_wait.load(Ordering::Relaxed)
    }

    fn restore_secrets(&self) -> Result<(), FileError> {
        let State { files, copies } = &mut *self.state.lock();
        if let Wrapping::Enabled(keys) = &mut files.wrapping {
            keys.reload_keys()?;
        }
        // Shares have the last names, and matter most if the vault has room for only some keys.
        for (name, content) in copies.iter().rev() {
            if !files.is_stored(name, content)? {
                let path = self.files.get_path(name);
                tracing::warn!(path = %path.display(), "a secret is missing or corrupt; restoring it from memory");
                files.write_secret(name, content)?;
            }
        }
        Ok(())
    }

    fn record_floor(&self, state: &State, pending_share: Option<&str>) -> Result<(), FileError> {
        let names = state.copies.keys().map(String::as_str).chain(pending_share);
        self.erasures.lock().as_mut().map_or(Ok(()), |erasures| erasures.record_floor(names))
    }

    fn record_erasures(&self, state: &State, secrets: &[(&str, &[u8])]) -> Result<(), FileError> {
        self.erasures
            .lock()
            .iter_mut()
            .try_for_each(|erasures| erasures.add_secrets(secrets, state.copies.keys().map(String::as_str)))
    }
}

impl State {
    fn erase_secrets(&mut self, names: &[&str]) -> Result<(), FileError> {
        self.copies.retain(|name, _| !names.contains(&name.as_str()));
        self.files.erase_plain_secrets(names)?;
        names.iter().try_for_each(|name| self.files.erase_wrapped_secret(name))
    }

    /// Destroys the wrapping keys that a lost or rolled-back disk left, and deletes the files that have lost theirs.
    fn erase_unmatched_keys_and_files(&mut self) -> Result<(), FileError> {
        let Some(keys) = self.files.get_keys() else { return Ok(()) };
        keys.destroy_other_keys(self.copies.keys())?;
        let mut names = self.files.list_wrapped_names()?;
        names.retain(|name| !self.copies.contains_key(name));
        names.iter().try_for_each(|name| self.files.erase_wrapped_secret(name))
    }
}
