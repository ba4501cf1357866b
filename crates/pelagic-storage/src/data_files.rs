//! Lists and erases the files of a whole data directory.
//!
//! # Invariants
//! - Only a file with a name that a validator creates is listed. Any other entry is an error, before anything is changed.
//! - Erasing a copy costs only that copy: it changes no list of erased secrets, no vault, and no file that another data
//!   directory shares through a link.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use pelagic_types::secret_name::SecretName;
use regex_lite::Regex;
use serde::{Deserialize, Serialize};

use crate::HISTORY_DIRECTORY;
use crate::fence::FENCE_FILE;
use crate::files::{
    Disk, FileError, IoContext, TEMPORARY_SUFFIX, allow_missing, encode_json, read_json_file,
    replace_file_with_mode,
};
use crate::format::get_format_path;
use crate::secrets::{WRAPPED_SUFFIX, erase_file};

const SUBDIRECTORIES: [&str; 4] = ["blobs", HISTORY_DIRECTORY, "rosters", "secrets"];
/// In a subdirectory that is a symbolic link. `cp -a` copies the link, so two data directories can share its target.
const LINK_FILE: &str = "link-v1.json";

/// The relative paths of the directories that a validator creates.
static DIRECTORY_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^(blobs(/epochs\.d(/(logs|[0-9a-f]{2}))?)?|history(/seals|/variants)?|rosters|secrets)$")
        .expect("the pattern is valid")
});

/// The relative paths of the files that any release creates, with the suffixes of temporary ones.
static FILE_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?x)^(
        (secrets/)? (\.nobackup | CACHEDIR\.TAG)
        | (history/)? anchor\.json
        | (fence | format | format-copy | origin-v1 | transfer-v1 | upgrade-v1) \.json
        | hidden | journal-(\d | copy-\d | end)
        | (blobs | history | rosters | secrets) /link-v1\.json
        | blobs/ (epochs\.d/\w+/)? (
            attendance | genesis-seal | own-completion
            | (archive | bundle | bundle-common | committee | complaints | completion | conflict | dealing | endorsed | entry
                | identities | log | offense | sharing | transcript) (-\d+ | -[0-9a-f]{64})+ (-vote | -dealing)?
        ) (-copy | \.longer)?
        | history/ (certificates-v1-\d+ | (digests | duplicates | ends | originals | ranges | retained)-v1 | synced-\d) \.bin
        | history/ (seals/seal | variants/variants) -\d+
        | rosters/ \d+
        | secrets/ (
            launch | probe\.tmp | (floor | fresh | inherited | initial | key | repair | seed | share) (-\d+ | -[0-9a-f]{16,})+
        ) (-wrapped)?
    ) ((\.\d+ | \.replaced)? \.tmp)*$";
    Regex::new(pattern).expect("the pattern is valid")
});

/// The content of [`LINK_FILE`].
#[derive(Serialize, Deserialize)]
struct LinkRecord {
    /// The data directory on which a validator last started with this subdirectory.
    data_directory: String,
}

/// Returns the device and inode numbers of `directory`, which tell it from every other one on this host.
pub fn read_directory_id(directory: &Path) -> Result<String, FileError> {
    let metadata = fs::metadata(directory).add_context("open", directory)?;
    Ok(format!("{}:{}", metadata.dev(), metadata.ino()))
}

/// Records in each linked subdirectory that it belongs to `directory`, on which a validator is starting.
pub fn record_links(directory: &Path) -> Result<(), FileError> {
    let data_directory = directory.canonicalize().add_context("resolve", directory)?.display().to_string();
    let content = encode_json(&LinkRecord { data_directory });
    let mut links =
        SUBDIRECTORIES.into_iter().map(|name| directory.join(name)).filter(|path| path.is_symlink());
    links.try_for_each(|link| replace_file_with_mode(&link.join(LINK_FILE), &[&content], 0o600))
}

/// Returns the files of the data directory `directory` in a fixed order, but for its fence. A subdirectory may be a link
/// to another volume.
///
/// Fails if it has an entry that no validator creates, or shares a subdirectory with a data directory that was used later,
/// since the caller would send or erase that.
pub fn list_data_files(directory: &Path) -> Result<Vec<PathBuf>, FileError> {
    SUBDIRECTORIES.into_iter().try_for_each(|name| refuse_shared_subdirectory(directory, name))?;
    let mut paths = Vec::new();
    collect_files(directory, Path::new(""), &mut paths)?;
    Ok(paths)
}

/// Returns whether [`list_data_files`] would list a file at the relative path `name`.
pub(crate) fn is_data_file(name: &Path) -> bool {
    let (text, parent) = (name.to_string_lossy(), name.parent().unwrap_or(name).to_string_lossy());
    FILE_PATTERN.is_match(&text)
        && !text.starts_with(FENCE_FILE)
        && (parent.is_empty() || DIRECTORY_PATTERN.is_match(&parent))
}

fn refuse_shared_subdirectory(directory: &Path, name: &str) -> Result<(), FileError> {
    let path = directory.join(name);
    let Some(LinkRecord { data_directory }) = allow_missing(read_json_file(&path.join(LINK_FILE)))? else {
        return Ok(());
    };
    let user = Path::new(&data_directory);
    let is_same = |first: &Path, second: &Path| {
        Ok::<_, FileError>(allow_missing(read_directory_id(first))? == Some(read_directory_id(second)?))
    };
    if !is_same(user, directory)? && is_same(&user.join(name), &path)? {
        let reason = format!("the data directory {data_directory} uses it too; remove this link first");
        return Err(FileError::invalid(&path, reason));
    }
    Ok(())
}

/// Appends the files below `directory/parent` to `paths`. Only an entry of `directory` itself may be a link.
fn collect_files(directory: &Path, parent: &Path, paths: &mut Vec<PathBuf>) -> Result<(), FileError> {
    let parent_path = directory.join(parent);
    let entries = fs::read_dir(&parent_path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let mut entries = entries.add_context("list", &parent_path)?;
    entries.sort_by_cached_key(fs::DirEntry::file_name);
    for entry in entries.into_iter().filter(|entry| entry.file_name() != "lost+found") {
        let (name, path) = (parent.join(entry.file_name()), entry.path());
        let mut file_type = entry.file_type().add_context("read", &path)?;
        if file_type.is_symlink() && parent.as_os_str().is_empty() {
            file_type = fs::metadata(&path).add_context("read", &path)?.file_type();
        }
        let text = name.to_string_lossy();
        if file_type.is_dir() && DIRECTORY_PATTERN.is_match(&text) {
            collect_files(directory, &name, paths)?;
        } else if !file_type.is_file() || !FILE_PATTERN.is_match(&text) {
            let reason =
                format!("{name:?} is no part of a validator's data; move it out of data_directory first");
            return Err(FileError::invalid(directory, reason));
        } else if !text.starts_with(FENCE_FILE) {
            paths.push(path);
        }
    }
    Ok(())
}

/// Returns whether `directory` has a file that a start would not delete as temporary.
pub fn has_data(directory: &Path) -> Result<bool, FileError> {
    Ok(list_data_files(directory)?.iter().any(|path| !path.to_string_lossy().ends_with(TEMPORARY_SUFFIX)))
}

/// Returns the file of a secret in `directory` that needs a key which no other host has.
pub fn find_wrapped_secret(directory: &Path) -> Result<Option<PathBuf>, FileError> {
    Ok(list_data_files(directory)?.into_iter().find(|path| path.to_string_lossy().ends_with(WRAPPED_SUFFIX)))
}

/// Returns the file of a secret in `directory`, other than its floor and its repair records.
pub fn find_key(directory: &Path) -> Result<Option<PathBuf>, FileError> {
    Ok(list_data_files(directory)?.into_iter().find(|path| {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let secret = SecretName::parse_name(name.trim_end_matches(WRAPPED_SUFFIX));
        secret.is_some_and(|secret| !matches!(secret, SecretName::Floor(_) | SecretName::RepairRecord { .. }))
    }))
}

/// Overwrites the secrets of the locked and fenced `directory`, and then deletes its other files.
pub fn erase_data_files(directory: &Path) -> Result<(), FileError> {
    erase_files(directory, list_data_files(directory)?)
}

/// Like [`erase_data_files`], but `format.json` stays, which stops a release that knows no fence.
pub fn erase_moved_files(directory: &Path) -> Result<(), FileError> {
    let mut paths = list_data_files(directory)?;
    paths.retain(|path| *path != get_format_path(directory));
    erase_files(directory, paths)
}

fn erase_files(directory: &Path, mut paths: Vec<PathBuf>) -> Result<(), FileError> {
    let is_secret = |path: &Path| path.starts_with(directory.join("secrets"));
    // Descending names put a secret's temporary file before it, whose name its erasure takes, and the backup markers last.
    paths.sort_by(|first, second| (is_secret(second), second).cmp(&(is_secret(first), first)));
    for path in &paths {
        // Another name of the file may be in another data directory, as after `cp -l`.
        if is_secret(path) && fs::metadata(path).add_context("read", path)?.nlink() == 1 {
            erase_file(&Disk::REAL, path)?;
        } else {
            Disk::REAL.delete_file(path)?;
        }
    }
    // A file that returned after a power loss would join the next content.
    let mut parents = Vec::from_iter(paths.iter().filter_map(|path| path.parent()));
    parents.dedup();
    parents.into_iter().try_for_each(|parent| Disk::REAL.sync_directory(parent))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    const SHARE: &str =
        "secrets/share-000000000001-0000-0123456789abcdef0123456789abcdef0123456789abcdef0123456789abcdef";

    fn create_file(path: &Path) {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, "content").unwrap();
    }

    #[test]
    fn foreign_entry_at_any_depth_prevents_every_erasure() {
        for name in [
            "journalctl.log",
            "formatting-notes.txt",
            "fence.json.notes",
            "history/payouts.csv",
            "history/chain-database/000001.sst",
            "history/seals/seal-notes",
            "blobs/log-rotation",
            "blobs/epochs.d/logs/wallet",
            "rosters/7.json",
            "secrets/share-price",
        ] {
            let directory = tempfile::tempdir().unwrap();
            let paths = [SHARE, name].map(|name| directory.path().join(name));
            paths.iter().for_each(|path| create_file(path));
            let error = erase_data_files(directory.path()).unwrap_err().to_string();
            assert!(
                error.contains("is no part") && paths.iter().all(|path| path.exists()),
                "{name}: {error}"
            );
        }
    }

    #[test]
    fn link_inside_a_subdirectory_is_not_followed() {
        for (name, target) in [("history/seals", "elsewhere"), (SHARE, "elsewhere/seal-1")] {
            let root = tempfile::tempdir().unwrap();
            let (directory, foreign_path) = (root.path().join("data"), root.path().join("elsewhere/seal-1"));
            create_file(&foreign_path);
            fs::create_dir_all(directory.join(name).parent().unwrap()).unwrap();
            symlink(root.path().join(target), directory.join(name)).unwrap();
            assert!(erase_data_files(&directory).is_err());
            assert_eq!(fs::read(foreign_path).unwrap(), b"content");
        }
    }

    #[test]
    fn temporary_files_and_those_of_a_large_directory_are_erased() {
        let (directory, hash) = (tempfile::tempdir().unwrap(), "ab".repeat(32));
        for name in [
            SHARE.into(),
            format!("{SHARE}.tmp"),
            format!("{SHARE}-wrapped.replaced.tmp"),
            "secrets/initial-0123456789abcdef-1-2-3".into(),
            format!("blobs/epochs.d/ab/entry-{hash}.17.tmp"),
            "blobs/epochs.d/logs/log-5000.longer".into(),
            format!("blobs/bundle-common-{hash}-copy"),
            "blobs/offense-000000000007-0003-vote".into(),
            "history/variants/variants-1024".into(),
            "history/ranges-v1.bin.tmp".into(),
            "rosters/7".into(),
        ] {
            create_file(&directory.path().join(name));
        }
        erase_data_files(directory.path()).unwrap();
        assert_eq!(list_data_files(directory.path()).unwrap(), [""; 0].map(PathBuf::from));
    }

    #[test]
    fn copy_that_shares_its_secrets_through_a_link_costs_no_share() {
        let root = tempfile::tempdir().unwrap();
        let [live, linked, hard_linked, volume] =
            ["live", "linked", "hard", "volume"].map(|name| root.path().join(name));
        create_file(&volume.join(SHARE));
        for directory in [&linked, &live] {
            fs::create_dir(directory).unwrap();
            symlink(volume.join("secrets"), directory.join("secrets")).unwrap();
            record_links(directory).unwrap();
        }
        fs::create_dir_all(hard_linked.join("secrets")).unwrap();
        fs::hard_link(live.join(SHARE), hard_linked.join(SHARE)).unwrap();
        assert!(erase_data_files(&linked).unwrap_err().to_string().contains("uses it too"));
        erase_data_files(&hard_linked).unwrap();
        assert_eq!(fs::read(live.join(SHARE)).unwrap(), b"content");
        erase_data_files(&live).unwrap();
        assert!(!volume.join(SHARE).exists());
    }
}
