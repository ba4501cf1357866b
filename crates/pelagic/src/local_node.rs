//! What the commands that act on this host's validator share: its configuration, its APIs and its data directory.

use std::fs::{self, File};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use pelagic_node::files::{DirectoryLock, Disk};
use pelagic_node::{Fence, NodeConfig};
use serde_json::Value;
use ureq::Agent;

use crate::exit::UsageContext;

/// The validation of a roster of 1,000 new members takes longest.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// A validator notices its fence within a second, and then stops within 11.
const STOP_TIMEOUT: Duration = Duration::from_secs(30);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Args)]
pub struct ConfigArguments {
    /// The validator's TOML configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

impl ConfigArguments {
    pub fn load_config(&self) -> Result<NodeConfig> {
        NodeConfig::load(&self.config).mark_usage_error()
    }

    /// Excludes the other commands that change this validator's fence, until the result is dropped.
    pub fn lock_config(&self) -> Result<File> {
        let path = self.config.display();
        let file = File::open(&self.config).with_context(|| format!("cannot open {path}"))?;
        file.try_lock().with_context(|| {
            format!("another `pelagic migrate` or `pelagic decommission` is using {path}; wait for that process, or end it")
        })?;
        Ok(file)
    }
}

/// Returns a client that reports every status as a response, and uses no proxy.
pub fn create_agent() -> Agent {
    Agent::config_builder()
        .http_status_as_error(false)
        .proxy(None)
        .timeout_global(Some(REQUEST_TIMEOUT))
        .build()
        .into()
}

/// Returns the URL of `path` at this host's listener on `address`.
pub fn format_local_url(mut address: SocketAddr, path: &str) -> String {
    match address.ip() {
        IpAddr::V4(Ipv4Addr::UNSPECIFIED) => address.set_ip(Ipv4Addr::LOCALHOST.into()),
        IpAddr::V6(Ipv6Addr::UNSPECIFIED) => address.set_ip(Ipv6Addr::LOCALHOST.into()),
        _ => {}
    }
    format!("http://{address}{path}")
}

pub fn fetch_status(config: &NodeConfig) -> Result<Value> {
    let url = format_local_url(config.client_listen, "/v1/status");
    let status = create_agent().get(&url).call().and_then(|response| response.into_body().read_json());
    status.with_context(|| format!("the validator does not answer at {url}"))
}

/// Checks that the files which this process creates in the directory `path` will belong to the validator's user.
pub fn check_directory_owner(path: &Path) -> Result<()> {
    let owner = fs::metadata(path).with_context(|| format!("cannot open {}", path.display()))?.uid();
    let user = rustix::process::geteuid().as_raw();
    ensure!(
        owner == user,
        "{} belongs to user {owner}; run this command as that user, not as {user}",
        path.display()
    );
    Ok(())
}

/// Replaces the `previous` fence of the data directory, and locks that directory once the validator has stopped.
pub fn stop_validator(config: &NodeConfig, previous: Option<Fence>, fence: Fence) -> Result<DirectoryLock> {
    let (path, deadline) = (&config.data_directory, Instant::now() + STOP_TIMEOUT);
    let check_fence = |expected| {
        let is_unchanged = Fence::read_from(path)? == expected;
        ensure!(is_unchanged, "another command has changed {}; run this one again", path.display());
        Ok(())
    };
    check_fence(previous)?;
    fence.write_to(path)?;
    while Instant::now() < deadline {
        if let Some(lock) = DirectoryLock::try_acquire(&Disk::REAL, path)? {
            return check_fence(Some(fence)).map(|()| lock);
        }
        sleep(LOCK_POLL_INTERVAL);
    }
    // A release that knows no fence keeps running, and its successor must be able to start.
    if previous.is_none() {
        Fence::remove_from(path)?;
    }
    bail!(
        "data_directory {} is still in use after {STOP_TIMEOUT:?}; stop that process, and run this command again",
        path.display()
    )
}
