//! Keeps the process's memory, which holds the share, out of core dumps and swap.
//!
//! A secret passes through stacks, queues and the heap, so all memory is protected
//! (`journal/design/secrets-in-memory.md`).

use std::path::Path;
use std::time::Duration;
use std::{fs, io, thread};

use rustix::mm::{MlockAllFlags, mlockall};
use rustix::process::{DumpableBehavior, Resource, Rlimit, getrlimit, set_dumpable_behavior, setrlimit};

use crate::{NodeConfig, NodeError};

const SWAP_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Disables core dumps of this process, and the core files of its children.
pub fn disable_core_dumps() -> io::Result<()> {
    setrlimit(Resource::Core, Rlimit { current: Some(0), ..getrlimit(Resource::Core) })?;
    // A core dump that is piped to a program ignores `RLIMIT_CORE`.
    Ok(set_dumpable_behavior(DumpableBehavior::NotDumpable)?)
}

/// Locks this process's memory. Without that privilege, it fails if the process can be swapped out, and ends the process
/// once that becomes possible.
pub fn prevent_swapping(config: &NodeConfig) -> Result<(), NodeError> {
    if config.is_disposable() || lock_memory().is_ok() {
        return Ok(());
    }
    if is_swappable(read_system_file) {
        return Err(NodeError::SwappableMemory);
    }
    let thread = thread::Builder::new().name("swap-monitor".into()).spawn(|| {
        while !is_swappable(read_system_file) {
            thread::sleep(SWAP_POLL_INTERVAL);
        }
        tracing::error!("{}", NodeError::SwappableMemory);
        // Another thread writes the log. An exit loses nothing, like any crash.
        thread::sleep(SWAP_POLL_INTERVAL);
        std::process::exit(1);
    });
    thread.map(drop).map_err(NodeError::attribute_to_operation("start the node's threads"))
}

/// Locks each page from its first use, so that untouched stacks and buffers cost no memory.
fn lock_memory() -> rustix::io::Result<()> {
    let maximum = getrlimit(Resource::Memlock).maximum;
    // A finite limit counts address space, which exceeds 1 GiB, and an allocation beyond it would abort the process.
    // With a soft limit of 0, only `CAP_IPC_LOCK` permits locking, and that has no limit.
    setrlimit(Resource::Memlock, Rlimit { current: maximum.and(Some(0)), maximum })?;
    mlockall(MlockAllFlags::CURRENT | MlockAllFlags::FUTURE | MlockAllFlags::ONFAULT)
}

fn read_system_file(path: &Path) -> String {
    fs::read_to_string(path).unwrap_or_default()
}

/// Returns false only if the host has no swap, or a cgroup of this process forbids it.
fn is_swappable(read_file: impl Fn(&Path) -> String) -> bool {
    let find_value = |path: &str, prefix: &str| {
        read_file(path.as_ref()).lines().find_map(|line| Some(line.strip_prefix(prefix)?.trim().to_owned()))
    };
    let forbids_swap = |cgroup: &Path| {
        read_file(&Path::new("/sys/fs/cgroup").join(cgroup).join("memory.swap.max")).trim() == "0"
    };
    find_value("/proc/meminfo", "SwapTotal:").is_none_or(|size| size != "0 kB")
        && find_value("/proc/self/cgroup", "0::/")
            .is_none_or(|path| !Path::new(&path).ancestors().any(forbids_swap))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn process_is_swappable_unless_the_host_or_a_cgroup_rules_it_out() {
        for (swap_size, cgroup, limited_directory, expected) in [
            ("0", "/a/b", "/none", false),
            ("1024", "/a/b", "/none", true),
            ("1024", "/a/b", "/sys/fs/cgroup/a/b", false),
            ("1024", "/a/b", "/sys/fs/cgroup/a", false),
            ("1024", "/a/b", "/sys/fs/cgroup/a/c", true),
            ("1024", "/", "/sys/fs/cgroup", false),
        ] {
            let read_file = |path: &Path| match path.to_str().unwrap() {
                "/proc/meminfo" => format!("SwapCached:  0 kB\nSwapTotal:   {swap_size} kB\n"),
                "/proc/self/cgroup" => format!("1:cpu:/\n0::{cgroup}\n"),
                _ if path == Path::new(limited_directory).join("memory.swap.max") => "0\n".into(),
                _ => "max\n".into(),
            };
            assert_eq!(is_swappable(read_file), expected, "{swap_size} {cgroup} {limited_directory}");
        }
        assert!(is_swappable(|_| String::new()));
    }
}
