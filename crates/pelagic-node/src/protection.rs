//! Keeps secrets from other users, from storage that a restart discards, and from backups.

use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem, Unsupported};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::FsWord;

use crate::files::{
    Disk, FileError, IoContext, OpenOptions, allow_missing, compare_origin, get_parent_directory,
    replace_file, update_origin,
};
use crate::initial_key::list_key_files;
use crate::{NodeConfig, NodeError};

const TMPFS_MAGIC: FsWord = 0x0102_1994;
const RAMFS_MAGIC: FsWord = 0x8584_58f6;
const OVERLAYFS_SUPER_MAGIC: FsWord = 0x794c_7630;
/// The files by which tar, restic, Borg and others skip a directory.
const EXCLUSION_MARKERS: [(&str, &str); 2] = [
    (
        "CACHEDIR.TAG",
        "Signature: 8a477f597d28d172789f06886806bc55\n\
         # This directory holds a validator's share. Never back it up, and do not delete it.\n",
    ),
    (".nobackup", ""),
];
/// With the value 1, it has the effect of `allow_volatile_storage` on every validator that inherits it.
const ALLOW_VOLATILE_VARIABLE: &str = "PELAGIC_ALLOW_VOLATILE_STORAGE";

/// Refuses secrets that other users can access, marks the open data directory against backups, and syncs the keys and
/// the configuration.
pub(crate) fn protect_secrets(config: &NodeConfig) -> Result<(), NodeError> {
    let name_key = NodeError::attribute_to_key;
    let [identity_path, token_path] = config.locate_credentials();
    check_mode(&identity_path, 0o600).map_err(name_key("identity_file"))?;
    // The chain node may run as another user of the file's group.
    check_mode(&token_path, 0o640).map_err(name_key("chain_token_file"))?;
    for path in list_key_files(&config.identity_file)? {
        check_mode(&path, 0o600)?;
    }
    let secrets_directory = config.data_directory.join("secrets");
    for entry in fs::read_dir(&secrets_directory).add_context("list", &secrets_directory)? {
        check_mode(&entry.add_context("list", &secrets_directory)?.path(), 0o600)?;
    }
    for (name, content) in EXCLUSION_MARKERS {
        write_if_changed(&config.data_directory.join(name), content.as_bytes())?;
    }
    if compare_origin(&config.data_directory) == Some(false) {
        tracing::warn!(
            path = %config.data_directory.display(),
            "data_directory was copied or restored from a backup; destroy every other copy, because this node cannot \
             erase the shares in them"
        );
    }
    sync_operator_files(config)?;
    Ok(update_origin(&config.data_directory)?)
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

/// Fails if `path` is a regular file that gives its group or others more access than `max_mode` does.
fn check_mode(path: &Path, max_mode: u32) -> Result<(), FileError> {
    let Some(metadata) = allow_missing(fs::metadata(path).add_context("read", path))? else { return Ok(()) };
    let mode = metadata.mode() & 0o777;
    // systemd passes a credential to the service's user by an ACL, whose mask shows as the group's bits.
    let is_credential = (metadata.uid(), metadata.gid(), mode) == (0, 0, 0o440);
    if metadata.is_file() && mode & 0o077 & !max_mode != 0 && !is_credential {
        let reason = format!(
            "its mode {mode:04o} gives other users access to a secret; run `chmod {max_mode:o}` on it, and treat the \
             secret as leaked if they may have read it"
        );
        return Err(FileError::invalid(path, reason));
    }
    Ok(())
}

/// Writes durably, because a backup can run between a power loss and the next start.
fn write_if_changed(path: &Path, content: &[u8]) -> Result<(), FileError> {
    if fs::read(path).is_ok_and(|stored| stored == content) {
        return Ok(());
    }
    replace_file(path, content)
}

/// Refuses a `data_directory` that a reboot or the replacement of a container discards, wholly or in part.
pub(crate) fn refuse_volatile_storage(config: &NodeConfig) -> Result<(), NodeError> {
    if config.allow_volatile_storage
        || std::env::var_os(ALLOW_VOLATILE_VARIABLE).is_some_and(|value| value == "1")
    {
        return Ok(());
    }
    let paths = ["", "secrets", "blobs", "rosters", "history"].map(|name| config.data_directory.join(name));
    for path in paths.into_iter().filter(|path| path.exists()) {
        if let Some(file_system) = find_volatile_file_system(&path)? {
            return Err(NodeError::VolatileStorage { path, file_system });
        }
    }
    Ok(())
}

/// Returns the type of the file system of `path`, if a reboot or the replacement of a container discards it.
fn find_volatile_file_system(path: &Path) -> Result<Option<&'static str>, FileError> {
    let statistics = rustix::fs::statfs(path).map_err(std::io::Error::from).add_context("read", path)?;
    Ok(match statistics.f_type {
        TMPFS_MAGIC => Some("tmpfs"),
        RAMFS_MAGIC => Some("ramfs"),
        OVERLAYFS_SUPER_MAGIC => Some("overlayfs"),
        _ => None,
    })
}
