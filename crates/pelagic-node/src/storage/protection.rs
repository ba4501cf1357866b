//! Keeps secrets from other users, from storage that a restart discards, and from backups.

use std::fs;
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;

use rustix::fs::FsWord;
use serde::{Deserialize, Serialize};

use crate::files::{FileError, IoContext, TEMPORARY_SUFFIX, allow_missing, encode_json, read_json_file};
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
const ORIGIN_FILE: &str = "origin-v1.json";

/// What no copy of a file preserves.
#[derive(PartialEq, Serialize, Deserialize)]
struct Origin {
    inode: u64,
    created_at: Option<SystemTime>,
}

impl From<fs::Metadata> for Origin {
    fn from(metadata: fs::Metadata) -> Self {
        Self { inode: metadata.ino(), created_at: metadata.created().ok() }
    }
}

/// Refuses secrets that other users can access, and marks the open data directory against backups.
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
    if is_copy(&config.data_directory.join(ORIGIN_FILE)) {
        tracing::warn!(
            path = %config.data_directory.display(),
            "data_directory was copied or restored from a backup; destroy every other copy, because this node cannot \
             erase the shares in them"
        );
    }
    Ok(update_origin(&config.data_directory)?)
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

/// Returns whether the file at `path` describes another file than itself.
fn is_copy(path: &Path) -> bool {
    let origins = read_json_file::<Origin>(path).ok().zip(fs::metadata(path).ok().map(Origin::from));
    origins.is_some_and(|(recorded, actual)| recorded != actual)
}

/// Replaces the [`ORIGIN_FILE`] by a new file that describes itself. Every earlier backup then differs from it, even one
/// that is restored in place. It needs no sync, because an incomplete file describes nothing.
pub(crate) fn update_origin(data_directory: &Path) -> Result<(), FileError> {
    let [path, temporary_path] =
        ["", TEMPORARY_SUFFIX].map(|suffix| data_directory.join(format!("{ORIGIN_FILE}{suffix}")));
    let result = fs::File::create(&temporary_path)
        .and_then(|mut file| file.write_all(&encode_json(&Origin::from(file.metadata()?))));
    result.add_context("write", &temporary_path)?;
    fs::rename(temporary_path, &path).add_context("replace", &path)
}

/// Writes in place and without a sync, because the next start repairs the file.
fn write_if_changed(path: &Path, content: &[u8]) -> Result<(), FileError> {
    if fs::read(path).is_ok_and(|stored| stored == content) {
        return Ok(());
    }
    fs::write(path, content).add_context("write", path)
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
