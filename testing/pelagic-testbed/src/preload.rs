//! Starts a program with `LD_PRELOAD` libraries.

use std::path::PathBuf;

use itertools::Itertools;

/// A library, and the variables that configure it.
pub struct Preload {
    /// The library's file.
    pub path: PathBuf,
    /// Each is `NAME=VALUE`.
    pub variables: Vec<String>,
}

/// Returns the words to put before a command, so that it loads `preloads`.
pub fn build_command_prefix(preloads: &[Preload]) -> Vec<String> {
    if preloads.is_empty() {
        return Vec::new();
    }
    let paths = preloads.iter().map(|preload| preload.path.display()).join(":");
    let variables = preloads.iter().flat_map(|preload| preload.variables.iter().cloned());
    ["env".to_owned(), format!("LD_PRELOAD={paths}")].into_iter().chain(variables).collect()
}
