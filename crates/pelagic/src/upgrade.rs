//! This binary's version, and the switch to another binary.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Error, Result};
use pelagic_node::files::replace_file_with_mode;
use pelagic_node::{NodeError, Version};
use pelagic_protocol::WIRE_VERSION;

/// If it is set, the process has the next wire version, so that one build can rehearse an upgrade.
const REHEARSAL_VARIABLE: &str = "PELAGIC_NEXT_WIRE_VERSION";

pub fn get_version() -> Version {
    Version::new(WIRE_VERSION + u32::from(std::env::var_os(REHEARSAL_VARIABLE).is_some()))
}

/// Writes an executable that runs this binary with the next wire version.
pub fn write_rehearsal_binary(path: &Path) -> Result<()> {
    let program = std::env::current_exe()?;
    let program = shlex::try_quote(program.to_str().context("the path of this binary is not UTF-8")?)?;
    let script = format!("#!/bin/sh\n{REHEARSAL_VARIABLE}=1 exec {program} \"$@\"\n");
    Ok(replace_file_with_mode(path, &[script.as_bytes()], 0o755)?)
}

/// If `error` requires another binary, replaces this process with it. Otherwise, or if that fails, returns an error.
pub fn execute_required_binary(error: Error) -> Error {
    let Some(NodeError::UpgradeRequired { binary, config, .. }) = error.downcast_ref() else { return error };
    let cause = Command::new(binary).args(std::env::args_os().skip(1)).envs(config.get_variable()).exec();
    Error::new(cause).context(error.to_string())
}
