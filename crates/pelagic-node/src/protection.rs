//! Keeps secrets from other users, from storage that loses or retains them, from swap, and from backups.

mod file_systems;
mod key_command;
mod memory;
mod permissions;

use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem, Unsupported};
use std::path::{Path, PathBuf};

use pelagic_storage::data_files::record_links;
use pelagic_storage::{DataDirectory, KeyVault, Owner, RecordLocation, Wrapping, WrappingKeys};
use rustix::fs::{Access, access};

use self::file_systems::{find_volatile_file_system, is_mount_point};
pub(crate) use self::file_systems::{refuse_unerasable_storage, refuse_volatile_storage};
use self::key_command::KeyCommand;
pub use self::memory::{disable_core_dumps, prevent_swapping};
use self::permissions::restrict_access;
use crate::files::{
    DirectoryLock, Disk, FileError, IoContext, OpenOptions, TEMPORARY_SUFFIX, allow_missing, compare_origin,
    get_parent_directory, replace_file_with_mode, update_origin,
};
use crate::first_start::FirstStart;
use crate::initial_key::list_key_files;
use crate::{NodeConfig, NodeError};

/// The files by which tar, restic, Borg and others skip a directory.
const EXCLUSION_MARKERS: [(&str, &str); 2] = [
    (
        "CACHEDIR.TAG",
        "Signature: 8a477f597d28d172789f06886806bc55\n\
         # This directory holds a validator's share. Never back it up, and do not delete it.\n",
    ),
    (".nobackup", ""),
];

/// Refuses the secret files that other users can access.
fn restrict_secret_files(config: &NodeConfig) -> Result<(), NodeError> {
    let name_key = NodeError::attribute_to_key;
    let [identity_path, token_path] = config.locate_credentials();
    restrict_access(&identity_path, 0o600).map_err(name_key("identity_file"))?;
    // The chain node may run as another user of the file's group.
    restrict_access(&token_path, 0o640).map_err(name_key("chain_token_file"))?;
    let first_start_path = Some(FirstStart::locate_file(&config.identity_file)).filter(|path| path.exists());
    for path in list_key_files(&config.identity_file)?.into_iter().chain(first_start_path) {
        restrict_access(&path, 0o600)?;
    }
    let directory = config.data_directory.join("secrets");
    for entry in
        allow_missing(fs::read_dir(&directory).add_context("list", &directory))?.into_iter().flatten()
    {
        let path = entry.add_context("list", &directory)?.path();
        // A start erases the temporary files first.
        if !path.to_string_lossy().ends_with(TEMPORARY_SUFFIX) {
            restrict_access(&path, 0o600)?;
        }
    }
    Ok(())
}

/// Refuses secrets that other users can access, marks the open data directory against backups, and syncs the keys and
/// the configuration.
pub(crate) fn protect_secrets(config: &NodeConfig) -> Result<(), NodeError> {
    restrict_secret_files(config)?;
    let secrets_directory = config.data_directory.join("secrets");
    // A backup can reach such a directory without passing through `data_directory`.
    let has_other_path = secrets_directory.is_symlink() || is_mount_point(&secrets_directory)?;
    for (name, content) in EXCLUSION_MARKERS {
        write_if_changed(&config.data_directory.join(name), content.as_bytes(), 0o644)?;
        if has_other_path {
            write_if_changed(&secrets_directory.join(name), content.as_bytes(), 0o600)?;
        }
    }
    record_links(&config.data_directory)?;
    if compare_origin(&config.data_directory) == Some(false) {
        tracing::warn!(
            path = %config.data_directory.display(),
            "data_directory was copied or restored from a backup; destroy every other copy, because this node cannot \
             erase the shares in them"
        );
    }
    if !config.chain_listen.ip().to_canonical().is_loopback() {
        tracing::warn!(
            chain_listen = %config.chain_listen,
            "the chain API listens beyond loopback without TLS; whoever reads its token on the network chooses this \
             validator's blocks and rosters, so keep that network private"
        );
    }
    // An upgrade must fail before it converts the data directory.
    list_record_locations(config)?;
    sync_operator_files(config)?;
    Ok(update_origin(&config.data_directory)?)
}

/// Checks what a start requires of the host of `data_directory`, which another process may be using.
pub fn check_host(config: &NodeConfig) -> Result<(), NodeError> {
    prevent_swapping(config)?;
    refuse_volatile_storage(config)?;
    refuse_unerasable_storage(config)?;
    restrict_secret_files(config)?;
    list_record_locations(config).map(drop)
}

/// Checks that `wrapping_key_command` works. Version 0.4.0 does not wait for it at a switch, which loses the shares if the
/// vault has lost their keys.
///
/// It passes unless a node has opened `data_directory`. A starting one needs the vault itself, and after a failed check it
/// would run without its upgrade.
pub fn check_vault(config: &NodeConfig) -> Result<(), NodeError> {
    if config.wrapping_key_command.is_empty()
        || allow_missing(DirectoryLock::try_acquire(&Disk::REAL, &config.data_directory))?
            .is_none_or(|lock| lock.is_some())
    {
        return Ok(());
    }
    KeyCommand::new(&config.wrapping_key_command).map(|command| command.list_ids()).transpose()?;
    Ok(())
}

/// Prepares the secrets of `directory` for use: erases the restored ones, and wraps or unwraps the others.
pub(crate) fn open_secrets(
    config: &NodeConfig,
    directory: &DataDirectory,
    owner: Owner,
) -> Result<(), NodeError> {
    let command = KeyCommand::new(&config.wrapping_key_command);
    let wrapping =
        match command.map(|command| WrappingKeys::read_from(Box::new(command), owner)).transpose()? {
            None => Wrapping::Disabled,
            Some(keys) if config.unwrap_secrets => Wrapping::Unwrapping(keys),
            Some(keys) => Wrapping::Enabled(keys),
        };
    Ok(directory.open_secrets(owner, list_record_locations(config)?, wrapping)?)
}

/// Returns where the list of erased secrets may be: beside `identity_file`, and beside `data_directory`. Fails unless one
/// of them can keep it.
pub fn list_record_locations(config: &NodeConfig) -> Result<Vec<RecordLocation>, NodeError> {
    let data_directory =
        std::path::absolute(&config.data_directory).add_context("resolve", &config.data_directory)?;
    // Collecting the components drops a trailing slash.
    let prefixes = [config.identity_file.with_extension(""), data_directory.components().collect()];
    let mut locations = Vec::new();
    for prefix in &prefixes {
        let directory = get_parent_directory(prefix);
        let is_writable = access(directory, Access::WRITE_OK).is_ok()
            && (config.is_disposable() || find_volatile_file_system(directory)?.is_none());
        locations.push(RecordLocation { prefix: prefix.clone(), is_writable });
    }
    if !locations.iter().any(|location| location.is_writable) {
        let directories = prefixes.map(|prefix| get_parent_directory(&prefix).to_owned());
        return Err(NodeError::NoErasureRecord { directories });
    }
    Ok(locations)
}

/// Makes the files durable that the next start needs, because the operator's tools do not sync them.
pub(crate) fn sync_operator_files(config: &NodeConfig) -> Result<(), FileError> {
    let [identity_path, token_path] = config.locate_credentials();
    let files = [&identity_path, &token_path, &config.genesis_file, &config.anchor_file];
    sync_linked_files(files.into_iter().chain(&config.source_file))
}

/// Syncs those of `files` that exist, and the directory entries that lead to them.
pub(crate) fn sync_linked_files<'a>(files: impl IntoIterator<Item = &'a PathBuf>) -> Result<(), FileError> {
    let mut paths = BTreeSet::new();
    for path in files.into_iter().filter(|path| path.is_file()) {
        let target = path.canonicalize().unwrap_or_else(|_| path.clone());
        // Each symbolic link has a directory entry, like its target.
        paths.extend(
            list_links(path).iter().chain([&target]).map(|path| get_parent_directory(path).to_owned()),
        );
        paths.insert(target);
    }
    for path in &paths {
        let file = Disk::REAL.open_file(path, OpenOptions::READ);
        let Err(error) = file.and_then(|file| file.sync_all()) else { continue };
        // A read-only image has no `fsync`, and this user may only traverse a directory.
        if let FileError::Io { operation: "fsync", cause, .. } = &error
            && !matches!(cause.kind(), InvalidInput | PermissionDenied | ReadOnlyFilesystem | Unsupported)
        {
            return Err(error);
        }
        tracing::warn!(%error, "a recent change of this file may not survive a power loss");
    }
    Ok(())
}

/// Returns the symbolic links that the resolution of `path` follows.
fn list_links(path: &Path) -> BTreeSet<PathBuf> {
    let (mut links, mut pending_paths) = (BTreeSet::new(), vec![path.to_owned()]);
    while let Some(path) = pending_paths.pop() {
        for ancestor in path.ancestors() {
            if let Ok(target) = ancestor.read_link()
                && links.insert(ancestor.to_owned())
            {
                // This drops a trailing slash, with which `read_link` would follow a link.
                pending_paths.push(get_parent_directory(ancestor).join(target).components().collect());
            }
        }
    }
    links
}

/// Writes durably, because a backup can run between a power loss and the next start.
fn write_if_changed(path: &Path, content: &[u8], mode: u32) -> Result<(), FileError> {
    if fs::read(path).is_ok_and(|stored| stored == content) {
        return Ok(());
    }
    replace_file_with_mode(path, &[content], mode)
}
