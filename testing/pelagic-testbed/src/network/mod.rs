//! The network between the processes of one machine: regions, rate limits and packet loss.
//!
//! The run has a private network namespace. A packet leaves through the loopback interface, in its sender's
//! [`shaper`] queue, crosses the [`emulator`], and waits in its recipient's queue. The packets of a process are
//! those of its listening ports, and those of the source address that an `LD_PRELOAD` library gives its
//! connections. So this works with any release. The chain and the runner's own requests are not affected.

pub mod emulator;
mod probe;
pub mod shaper;

use std::{env, fs, net::Ipv4Addr, os::unix::process::CommandExt, path::Path, process::Command};

use anyhow::{Context as _, Result, ensure};

use crate::preload::Preload;

/// Set in the process that runs inside the namespace.
const NAMESPACE_VARIABLE: &str = "PELAGIC_TESTBED_NAMESPACE";
const SOURCE_LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/source_address.so"));
/// Contains every address of a [`Source`].
const SOURCE_NETWORK: &str = "127.1.0.0/16";

/// The owner of a source address.
#[derive(Clone, Copy)]
pub enum Source {
    /// The validators at a member index.
    Member(usize),
    /// The relay, clients and probe of a region.
    Region(usize),
}

impl Source {
    /// Returns the address from which it connects.
    pub fn get_address(self) -> Ipv4Addr {
        let (first, offset) = match self {
            Self::Member(index) => (Ipv4Addr::new(127, 1, 0, 1), index),
            Self::Region(region) => (Ipv4Addr::new(127, 1, 128, 1), region),
        };
        Ipv4Addr::from_bits(first.to_bits() + offset as u32)
    }

    /// Writes the `LD_PRELOAD` library to `directory`.
    pub fn install_library(self, directory: &Path) -> Result<Preload> {
        let path = directory.join("source_address.so");
        fs::create_dir_all(directory)?;
        fs::write(&path, SOURCE_LIBRARY)?;
        Ok(Preload { path, variables: vec![format!("PELAGIC_SOURCE_ADDRESS={}", self.get_address())] })
    }
}

/// Replaces this process by the same command in a new network namespace, unless it is that command.
pub fn enter_namespace() -> Result<()> {
    if is_in_namespace() {
        return Ok(());
    }
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--net"]).args(env::args_os());
    Err(command.env(NAMESPACE_VARIABLE, "1").exec()).context("cannot start unshare")
}

/// Removes the queues, filters and packet loss of an earlier scenario. It does nothing outside the namespace.
pub fn reset_namespace() -> Result<()> {
    if !is_in_namespace() {
        return Ok(());
    }
    run_script("ip", "-batch", "link set lo up mtu 1500 gso_max_segs 1\n")?;
    // A root of another kind discards the classes.
    const COMMANDS: &str = "qdisc replace dev lo root pfifo\nqdisc delete dev lo root\n\
        qdisc replace dev lo ingress\nfilter delete dev lo ingress\n";
    run_script("tc", "-batch", COMMANDS)?;
    run_script("nft", "--file", "flush ruleset\n")
}

fn is_in_namespace() -> bool {
    env::var_os(NAMESPACE_VARIABLE).is_some()
}

fn run_script(program: &str, file_option: &str, script: &str) -> Result<()> {
    let file = tempfile::NamedTempFile::new()?;
    fs::write(&file, script)?;
    run_command(Command::new(program).arg(file_option).arg(file.path())).map(drop)
}

/// Returns the standard output of `command`.
fn run_command(command: &mut Command) -> Result<Vec<u8>> {
    let output =
        command.output().with_context(|| format!("cannot start {}", command.get_program().display()))?;
    ensure!(
        output.status.success(),
        "{command:?} failed: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(output.stdout)
}
