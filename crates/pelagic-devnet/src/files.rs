//! JSON files that are replaced atomically.

use std::path::Path;

use anyhow::Result;
use pelagic_node::files::{read_json_file, replace_file};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Replaces `path` atomically and durably with the indented JSON of `value`.
pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    Ok(replace_file(path, &encode_json(value))?)
}

/// Returns the indented JSON of `value`, with a final newline.
pub fn encode_json(value: &impl Serialize) -> Vec<u8> {
    let mut contents = serde_json::to_vec_pretty(value).expect("the value has only string keys");
    contents.push(b'\n');
    contents
}

/// Reads `path`, or returns `None` if it does not exist.
pub fn read_optional_json<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    Ok(path.exists().then(|| read_json_file(path)).transpose()?)
}
