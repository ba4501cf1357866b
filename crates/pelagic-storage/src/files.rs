//! The files that an operator supplies or receives.

use std::fs::{DirBuilder, File};
use std::io::Read;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use pelagic_certificate::{TrustAnchor, decode_text};
use pelagic_crypto::random::RandomGenerator;
pub use pelagic_files::*;
use pelagic_types::bytes::{Bytes, Hash};
use pelagic_types::genesis::Genesis;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::error::Category;
use zeroize::Zeroizing;

/// The largest text file that [`read_text_file`] accepts. A genesis file of 1,000 members is about 1 MiB.
pub const MAX_TEXT_FILE_SIZE: u64 = 16 << 20;

/// Reads a file of at most [`MAX_TEXT_FILE_SIZE`] bytes with [`decode_text`].
pub fn read_text_file(path: &Path) -> Result<Zeroizing<String>, FileError> {
    let file = File::open(path).add_context("read", path)?;
    let size = file.metadata().add_context("read", path)?.len();
    read_text(file, size, path)
}

/// Like [`read_text_file`], from `source`, which has about `size_hint` bytes. Errors name it `path`.
pub fn read_text(source: impl Read, size_hint: u64, path: &Path) -> Result<Zeroizing<String>, FileError> {
    let size = size_hint.min(MAX_TEXT_FILE_SIZE);
    // The exact capacity avoids reallocations, which would leave copies of secret keys in freed memory.
    let mut bytes = Zeroizing::new(Vec::with_capacity(size as usize + 1));
    source.take(MAX_TEXT_FILE_SIZE + 1).read_to_end(&mut bytes).add_context("read", path)?;
    if bytes.len() as u64 > MAX_TEXT_FILE_SIZE {
        return Err(FileError::invalid(path, format!("it is larger than {MAX_TEXT_FILE_SIZE} bytes")));
    }
    let text =
        decode_text(&bytes).ok_or_else(|| FileError::invalid(path, "it is not UTF-8 or UTF-16 text"))?;
    Ok(Zeroizing::new(text.into_owned()))
}

/// Reads a public JSON file with [`read_text_file`].
pub fn read_json_file<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    serde_json::from_str(&read_json_text(path)?).map_err(|error| FileError::invalid(path, error))
}

/// Like [`read_json_file`], for a regular file of a data directory. An unreadable one is invalid.
pub(crate) fn read_stored_json<T: DeserializeOwned>(disk: &Disk, path: &Path) -> Result<T, FileError> {
    serde_json::from_str(&read_stored_text(disk, path)?).map_err(|error| FileError::invalid(path, error))
}

/// Returns the text that [`read_stored_json`] parses.
pub(crate) fn read_stored_text(disk: &Disk, path: &Path) -> Result<Zeroizing<String>, FileError> {
    let content = disk.read_file(path, MAX_TEXT_FILE_SIZE).map_err(FileError::classify_read_error)?;
    check_json_text(read_text(&content[..], content.len() as u64, path)?, path)
}

/// Like [`read_json_file`], but an error quotes nothing of the file. `description` names the expected content.
pub(crate) fn read_secret_json_file<T: DeserializeOwned>(
    path: &Path,
    description: &str,
) -> Result<T, FileError> {
    serde_json::from_str(&read_json_text(path)?).map_err(|error| {
        let defect = match error.classify() {
            Category::Data => "a field is missing, unknown or invalid",
            Category::Eof => "the JSON is truncated",
            Category::Syntax | Category::Io => "the JSON is malformed",
        };
        let (line, column) = (error.line(), error.column());
        FileError::invalid(path, format!("{defect} at line {line} column {column}; expected {description}"))
    })
}

fn read_json_text(path: &Path) -> Result<Zeroizing<String>, FileError> {
    check_json_text(read_text_file(path)?, path)
}

/// Refuses a file that is one string or number. A parser's error would quote all of it, and it may be a secret.
fn check_json_text(text: Zeroizing<String>, path: &Path) -> Result<Zeroizing<String>, FileError> {
    if text.trim_start().starts_with(|character: char| character == '"' || character.is_ascii_digit()) {
        return Err(FileError::invalid(path, "it starts with a string or number; expected a JSON object"));
    }
    Ok(text)
}

/// Reads and validates a genesis file.
pub fn read_genesis_file(path: &Path) -> Result<Genesis, FileError> {
    restore_genesis_file(path, None)
}

/// Reads a genesis file with [`Genesis::restore`].
pub fn restore_genesis_file(path: &Path, validated_hash: Option<Hash>) -> Result<Genesis, FileError> {
    Genesis::restore(read_json_file(path)?, validated_hash).map_err(|error| FileError::invalid(path, error))
}

/// Reads a trust anchor file.
pub fn read_anchor_file(path: &Path) -> Result<TrustAnchor, FileError> {
    TrustAnchor::parse(read_json_text(path)?.as_bytes()).map_err(|error| FileError::invalid(path, error))
}

/// Durably writes a trust anchor file.
pub fn write_anchor_file(path: &Path, anchor: &TrustAnchor) -> Result<(), FileError> {
    replace_file(path, &encode_anchor(anchor))
}

pub(crate) fn encode_anchor(anchor: &TrustAnchor) -> Vec<u8> {
    format!("{}\n", anchor.to_json()).into_bytes()
}

/// Replaces `path` atomically and durably with the indented JSON of `value`.
pub fn write_json(path: &Path, value: &impl Serialize) -> Result<(), FileError> {
    replace_file(path, &encode_json(value))
}

/// Returns the indented JSON of `value`, with a final newline.
pub fn encode_json(value: &impl Serialize) -> Vec<u8> {
    let mut contents = serde_json::to_vec_pretty(value).expect("the value has only string keys");
    contents.push(b'\n');
    contents
}

/// Writes a new bearer token for the chain API. It never overwrites a file.
pub fn create_chain_token(path: &Path, rng: &mut RandomGenerator) -> Result<(), FileError> {
    create_secret_file(path, format!("{}\n", Bytes::<32>(rng.generate_array())).as_bytes())
}

/// Creates `path` and its missing parents, readable only by their owner: they hold keys and tokens.
pub fn create_private_directory(path: &Path) -> Result<(), FileError> {
    DirBuilder::new().recursive(true).mode(0o700).create(path).add_context("create directory", path)?;
    sync_ancestors(path)
}
