//! Stops the node for a binary with a higher wire version, once `upgrade_height` is final.
//!
//! [`UpgradeSchedule`] has the rule. An [`UpgradeRecord`] stores its certificate before the switch, so that every
//! later start of this binary switches at once, and the successor can make its peers follow.

mod confirmation;

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use pelagic_certificate::FinalCertificate;
use pelagic_protocol::{Committee, OverdueUpgrade, UpgradeClaim, UpgradeSchedule};
use tokio::process::Command;
use tokio::signal::unix::Signal;
use tokio::sync::{mpsc, watch};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep, timeout};

pub(crate) use self::confirmation::Confirmation;
use super::commands::DriverHandle;
use crate::storage::{DataDirectory, UpgradeRecord};
use crate::transport::{ChainState, Credentials, PeerMonitor, Version};
use crate::{NodeConfig, NodeError};

const VERSION_TIMEOUT: Duration = Duration::from_secs(30);
const ANNOUNCEMENT_RETRY_DELAY: Duration = Duration::from_secs(60);
/// How often an overdue upgrade counts the prepared peers again.
const OVERDUE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// A configured upgrade whose binary has a higher wire version than this one.
pub(crate) struct Upgrade {
    pub(crate) height: u64,
    binary: PathBuf,
}

impl Upgrade {
    /// Returns the pending upgrade of `config`, after running its binary with `--version`.
    pub(crate) async fn load(config: &NodeConfig) -> Result<Option<Self>, NodeError> {
        let (Some(height), Some(binary)) = (config.upgrade_height, config.upgrade_binary.clone()) else {
            return Ok(None);
        };
        let create_error =
            |reason| NodeError::Config(format!("`upgrade_binary` {}: {reason}", binary.display()));
        // A path without a directory would be searched in PATH.
        let binary = std::path::absolute(&binary).map_err(|error| create_error(error.to_string()))?;
        let version = query_version(&binary).await.map_err(create_error)?;
        if version.wire <= config.wire_version {
            tracing::info!(%version, "no upgrade is pending, because upgrade_binary has no higher wire version");
            return Ok(None);
        }
        tracing::info!(upgrade_height = height, %version, "an upgrade is scheduled");
        Ok(Some(Self { height, binary }))
    }

    /// Fails with [`NodeError::UpgradeRequired`] if an earlier process of this wire version has switched. This reads
    /// nothing else in the data directory, whose format may have changed since.
    pub(crate) fn check_record(&self, config: &NodeConfig) -> Result<(), NodeError> {
        let has_switched = UpgradeRecord::read_from(&config.data_directory)?.is_some_and(|record| {
            record.final_height >= self.height && record.get_wire_version() >= config.wire_version
        });
        if has_switched { Err(self.create_error()) } else { Ok(()) }
    }

    fn create_error(&self) -> NodeError {
        NodeError::UpgradeRequired { height: self.height, binary: self.binary.clone() }
    }
}

async fn query_version(binary: &Path) -> Result<Version, String> {
    let output = Command::new(binary).arg("--version").stdin(Stdio::null()).kill_on_drop(true).output();
    let output = timeout(VERSION_TIMEOUT, output)
        .await
        .map_err(|_| format!("--version took over {VERSION_TIMEOUT:?}"))?;
    let output = output.map_err(|error| format!("cannot run it: {error}"))?;
    let text = String::from_utf8_lossy(&output.stdout);
    let version = text.trim().strip_prefix("pelagic ").and_then(Version::parse);
    version.ok_or_else(|| format!("--version printed no wire version ({})", output.status))
}

/// The task that reloads the upgrade at SIGHUP, and waits for its height.
pub(crate) struct Upgrader {
    pub(crate) config: NodeConfig,
    pub(crate) upgrade: Option<Upgrade>,
    pub(crate) driver: DriverHandle,
    pub(crate) hangups: Signal,
    pub(crate) final_height: watch::Receiver<Option<u64>>,
    pub(crate) announced_certificates: mpsc::Receiver<Vec<u8>>,
    pub(crate) credentials: Arc<Credentials>,
    pub(crate) monitor: Arc<PeerMonitor>,
    pub(crate) directory: Arc<DataDirectory>,
    pub(crate) genesis_committee: Arc<Committee>,
    /// The highest final height when `upgrade` got its height.
    pub(crate) scheduled_at: Option<u64>,
    pub(crate) overdue: watch::Sender<Option<OverdueUpgrade>>,
}

impl Upgrader {
    /// Stops `driver` with [`NodeError::UpgradeRequired`] once the switch is justified and recorded.
    pub(crate) async fn run(mut self) {
        let (error, record) = self.wait_for_switch().await;
        spawn_blocking(move || {
            let result = record.write_to(&self.config.data_directory).map_err(NodeError::from);
            self.driver.stop_node(result.and(Err(error)));
        });
    }

    async fn wait_for_switch(&mut self) -> (NodeError, UpgradeRecord) {
        let (mut announcements, mut announced) = (JoinSet::new(), None);
        loop {
            let result = self.justify_switch(announced.as_ref()).await;
            let is_overdue = result.is_err();
            self.overdue.send_replace(result.as_ref().err().copied());
            if let (Some(upgrade), Ok(Some(record))) = (&self.upgrade, result) {
                return (upgrade.create_error(), record);
            }
            tokio::select! {
                Ok(()) = self.final_height.changed(), if self.upgrade.is_some() && !is_overdue => {}
                () = sleep(OVERDUE_CHECK_INTERVAL), if is_overdue => {}
                Some(encoded) = self.announced_certificates.recv(), if self.upgrade.is_some() => {
                    announced = announced.or_else(|| self.verify_certificate(&encoded));
                }
                _ = self.hangups.recv() => match self.reload_upgrade().await {
                    Ok(true) => {
                        (self.scheduled_at, announced) = (*self.final_height.borrow(), None);
                        announcements.shutdown().await;
                        announcements.spawn(announce_to_peers(self.monitor.clone()));
                    }
                    Ok(false) => {}
                    Err(error) => tracing::error!(%error, "cannot reload the configuration; keeping the previous one"),
                },
            }
        }
    }

    fn get_schedule(&self) -> Option<UpgradeSchedule> {
        Some(UpgradeSchedule { height: self.upgrade.as_ref()?.height, scheduled_at: self.scheduled_at })
    }

    fn verify_certificate(&self, encoded: &[u8]) -> Option<FinalCertificate> {
        self.get_schedule()?.verify_certificate(encoded, self.directory.get_history()?.get_anchor())
    }

    /// Returns the record of a switch, if the `announced` certificate or the highest own one justifies it.
    async fn justify_switch(
        &mut self,
        announced: Option<&FinalCertificate>,
    ) -> Result<Option<UpgradeRecord>, OverdueUpgrade> {
        let (final_height, wire_version) = (*self.final_height.borrow_and_update(), self.config.wire_version);
        let Some(schedule) = self.get_schedule() else { return Ok(None) };
        if self.directory.get_history().is_none() {
            let can_follow = UpgradeSchedule::has_correct_upgraded_member(
                &self.genesis_committee,
                &self.list_claims().await,
            );
            return Ok(can_follow.then(|| UpgradeRecord::without_certificate(wire_version, schedule.height)));
        }
        if announced.is_none() && final_height < Some(schedule.height) {
            return Ok(None);
        }
        schedule.check_switch(&self.genesis_committee, &self.list_claims().await, announced.is_some())?;
        let certificate = announced
            .cloned()
            .or_else(|| self.verify_certificate(&self.directory.read_highest_certificate()?));
        Ok(certificate.map(|certificate| UpgradeRecord::new(wire_version, &certificate)))
    }

    /// Returns the claims of one committee, because more than `f` of all admitted peers may be dishonest.
    async fn list_claims(&self) -> Vec<UpgradeClaim> {
        let members = self.driver.list_members().await.unwrap_or_default().members;
        let peers = self.monitor.list_peers().await.into_iter();
        let mut claims = HashMap::<_, _>::from_iter(peers.filter_map(|peer| {
            let announcement = peer.announcement?;
            let is_upgraded = announcement.version.wire > self.config.wire_version;
            Some((
                peer.id,
                if is_upgraded {
                    UpgradeClaim::Upgraded
                } else {
                    UpgradeClaim::Scheduled(announcement.upgrade_height?)
                },
            ))
        }));
        let own_peer = self.credentials.get_peer_id();
        claims
            .extend(self.upgrade.as_ref().map(|upgrade| (own_peer, UpgradeClaim::Scheduled(upgrade.height))));
        members.iter().filter_map(|member| claims.get(&member.transport_key).copied()).collect()
    }

    /// Returns whether the upgrade height changed.
    async fn reload_upgrade(&mut self) -> Result<bool, NodeError> {
        let Some(path) = self.config.source_file.clone() else { return Ok(false) };
        let Ok(config) = spawn_blocking(move || NodeConfig::load(&path)).await else { return Ok(false) };
        let config = NodeConfig { wire_version: self.config.wire_version, ..config? };
        self.upgrade = Upgrade::load(&config).await?;
        (self.config.upgrade_height, self.config.upgrade_binary) =
            (config.upgrade_height, config.upgrade_binary.clone());
        if config != self.config {
            tracing::warn!(
                "keys other than upgrade_height and upgrade_binary changed; they apply at the next start"
            );
        }
        let height = self.upgrade.as_ref().map(|upgrade| upgrade.height);
        tracing::info!(upgrade_height = height, "reloaded the configuration");
        Ok(std::mem::replace(&mut *self.credentials.upgrade_height.lock(), height) != height)
    }
}

/// Repeats the handshake with every peer. A disconnected peer is not retried: its next connection informs it.
async fn announce_to_peers(monitor: Arc<PeerMonitor>) {
    let mut peers = monitor.list_peers().await;
    while !peers.is_empty() {
        let failures =
            monitor.probe_peers(peers.into_iter().map(|peer| (peer.id, peer.address)).collect()).await;
        sleep(ANNOUNCEMENT_RETRY_DELAY).await;
        peers = monitor.list_peers().await;
        peers.retain(|peer| peer.is_connected && failures.iter().any(|((id, _), _)| *id == peer.id));
    }
}
