//! The file `origin-v1.json`, which tells a directory from its file-level copies. It cannot detect a volume snapshot.

use std::fs;
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

use crate::{FileError, IoContext, TEMPORARY_SUFFIX};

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

/// Returns whether the origin file of `directory` describes itself, or `None` if it is missing, unreadable or incomplete.
pub fn compare_origin(directory: &Path) -> Option<bool> {
    let path = directory.join(ORIGIN_FILE);
    let recorded: Origin = serde_json::from_slice(&fs::read(&path).ok()?).ok()?;
    Some(recorded == fs::metadata(&path).ok()?.into())
}

/// Replaces the origin file of `directory` by a new file that describes itself. Every earlier backup then differs from it,
/// even one that is restored in place. It needs no sync, because an incomplete file describes nothing.
pub fn update_origin(directory: &Path) -> Result<(), FileError> {
    let [path, temporary_path] =
        ["", TEMPORARY_SUFFIX].map(|suffix| directory.join(format!("{ORIGIN_FILE}{suffix}")));
    let result = fs::File::create(&temporary_path)
        .and_then(|mut file| file.write_all(&serde_json::to_vec(&Origin::from(file.metadata()?))?));
    result.add_context("write", &temporary_path)?;
    fs::rename(temporary_path, &path).add_context("replace", &path)
}
