//! Stops the node for a binary with a higher wire version, once `upgrade_height` is final.
//!
//! [`pelagic_protocol::UpgradeSchedule`] has the rule. An [`UpgradeRecord`] stores its certificate before the switch, so
//! that every later start of this binary switches at once, and the successor can make its peers follow.

mod confirmation;
mod membership;
mod probe_round;
mod signals;
mod upgrader;

use std::path::{Path, PathBuf};
use std::process::{Output, Stdio};
use std::time::Duration;

use pelagic_storage::UpgradeRecord;
use pelagic_transport::Version;
use tokio::process::Command;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

pub(crate) use self::confirmation::confirm_switch;
pub(crate) use self::membership::MembershipProver;
pub(crate) use self::signals::SignalThread;
pub use self::signals::{block_node_signals, is_stop_pending, is_stop_requested};
pub(crate) use self::upgrader::{UpgradeProblems, Upgrader};
use crate::protection::sync_linked_files;
use crate::{AcceptedConfig, NodeConfig, NodeError};

const BINARY_TIMEOUT: Duration = Duration::from_secs(30);

/// A configured upgrade whose binary has a higher wire version than this one.
pub(crate) struct Upgrade {
    pub(crate) height: u64,
    binary: PathBuf,
    wire_version: u32,
}

impl Upgrade {
    /// Returns the pending upgrade of `config`, after syncing its binary and running it with `--version`.
    pub(crate) async fn load(config: &NodeConfig) -> Result<Option<Self>, NodeError> {
        Self::load_after_switch(config, None).await
    }

    /// Like [`Self::load`], but does not wait for the sync of `switched_binary`, which was durable when the switch to it
    /// was announced. The quorum may need this node at once.
    async fn load_after_switch(
        config: &NodeConfig,
        switched_binary: Option<&Path>,
    ) -> Result<Option<Self>, NodeError> {
        let (Some(height), Some(binary)) = (config.upgrade_height, config.upgrade_binary.clone()) else {
            return Ok(None);
        };
        let create_error = |reason| create_binary_error(&binary, reason);
        // A path without a directory would be searched in PATH.
        let binary = std::path::absolute(&binary).map_err(|error| create_error(error.to_string()))?;
        let path = binary.clone();
        if switched_binary == Some(&binary) {
            // The operator may have replaced the file since.
            let thread = std::thread::Builder::new().name("binary-sync".into()).spawn(move || {
                if let Err(error) = sync_linked_files([&path]) {
                    tracing::warn!(%error, "upgrade_binary may not survive a power loss");
                }
            });
            thread.map_err(|error| create_error(error.to_string()))?;
        } else {
            let result = spawn_blocking(move || sync_linked_files([&path])).await;
            result.map_err(|error| create_error(error.to_string()))??;
        }
        let version = query_version(&binary).await.map_err(create_error)?;
        if version.wire <= config.wire_version {
            tracing::info!(%version, "no upgrade is pending, because upgrade_binary has no higher wire version");
            return Ok(None);
        }
        tracing::info!(upgrade_height = height, %version, "an upgrade is scheduled");
        Ok(Some(Self { height, binary, wire_version: version.wire }))
    }

    /// Returns the pending upgrade of a starting node, and its problems. Fails with [`NodeError::UpgradeRequired`] if an
    /// earlier process of this wire version has switched. This reads only the record in the data directory, whose
    /// format may have changed since.
    pub(crate) async fn load_at_start(
        config: &NodeConfig,
    ) -> Result<(Option<Self>, UpgradeProblems), NodeError> {
        if config.upgrade_height.is_none() {
            return Ok((None, UpgradeProblems::default()));
        }
        let Some(record) = UpgradeRecord::read_from(&config.data_directory)? else {
            return Ok(Self::accept_at_start(Self::load(config).await?, config).await);
        };
        let has_left = record.get_wire_version() >= config.wire_version;
        match Self::load_after_switch(config, record.binary.as_deref().filter(|_| !has_left)).await {
            Ok(Some(upgrade)) if has_left && upgrade.is_recorded(&record) => {
                Err(upgrade.create_error(config))
            }
            Ok(upgrade) => Ok(Self::accept_at_start(upgrade, config).await),
            // The switch used the last accepted `upgrade_binary`, so an unusable one must not stop either binary.
            Err(error) if has_left => {
                let recorded =
                    Self::load(&NodeConfig { upgrade_binary: record.binary, ..config.clone() }).await;
                Err(recorded.ok().flatten().map_or(error, |upgrade| upgrade.create_error(config)))
            }
            Err(error) => Ok((None, UpgradeProblems::from_refusal(&error))),
        }
    }

    async fn accept_at_start(upgrade: Option<Self>, config: &NodeConfig) -> (Option<Self>, UpgradeProblems) {
        match Self::check_host(upgrade.as_ref(), config).await {
            Ok(()) => (upgrade, UpgradeProblems::default()),
            Err(error) => (None, UpgradeProblems::from_refusal(&error)),
        }
    }

    /// Fails if the binary of `upgrade` would not start with this configuration file and host. A switch is irreversible.
    pub(super) async fn check_host(upgrade: Option<&Self>, config: &NodeConfig) -> Result<(), NodeError> {
        let (Some(Self { binary, .. }), Some(path)) = (upgrade, &config.source_file) else { return Ok(()) };
        let mut command = Command::new(binary);
        command.args(["node", "--check-host", "--config"]).arg(path);
        if let Some(directory) = &config.credentials_directory {
            command.arg("--credentials-directory").arg(directory);
        }
        let result = run_binary(&mut command).await.and_then(|output| match output.status.success() {
            true => Ok(()),
            false => Err(format!("--check-host failed: {}", String::from_utf8_lossy(&output.stderr).trim())),
        });
        result.map_err(|reason| create_binary_error(binary, reason))
    }

    /// A node that followed its committee may have switched below `height`.
    fn is_recorded(&self, record: &UpgradeRecord) -> bool {
        record.final_height >= self.height || record.get_next_wire_version() >= self.wire_version
    }

    fn create_error(&self, config: &NodeConfig) -> NodeError {
        NodeError::UpgradeRequired {
            height: self.height,
            binary: self.binary.clone(),
            config: AcceptedConfig::new(config),
        }
    }
}

fn create_binary_error(binary: &Path, reason: String) -> NodeError {
    NodeError::Config(format!("`upgrade_binary` {}: {reason}", binary.display()))
}

async fn run_binary(command: &mut Command) -> Result<Output, String> {
    let output = timeout(BINARY_TIMEOUT, command.stdin(Stdio::null()).kill_on_drop(true).output()).await;
    let output = output.map_err(|_| format!("it took over {BINARY_TIMEOUT:?}"))?;
    output.map_err(|error| format!("cannot run it: {error}"))
}

async fn query_version(binary: &Path) -> Result<Version, String> {
    let output = run_binary(Command::new(binary).arg("--version")).await?;
    let text = String::from_utf8_lossy(&output.stdout);
    let version = text.trim().strip_prefix("pelagic ").and_then(Version::parse);
    version.ok_or_else(|| format!("--version printed no wire version ({})", output.status))
}
