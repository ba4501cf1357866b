//! The task that reloads the upgrade at SIGHUP, and waits until the switch is justified.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use pelagic_certificate::{Certificate, TrustAnchor};
use pelagic_protocol::{
    Genesis, OverdueUpgrade, PeerId, UpgradeClaim, UpgradeEvidence, UpgradeObservations, UpgradeSchedule,
    verify_genesis_seal,
};
use pelagic_storage::{DataDirectory, UpgradeRecord};
use pelagic_transport::{AnnouncedCertificate, Credentials, PeerMonitor, PeerReport};
use tokio::signal::unix::Signal;
use tokio::sync::{mpsc, watch};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep, sleep_until};

use super::Upgrade;
use super::membership::read_highest_certificate;
use super::probe_round::ProbeRound;
use crate::files::monitor_access;
use crate::protection::sync_operator_files;
use crate::runtime::commands::DriverHandle;
use crate::{NodeConfig, NodeError};

const ANNOUNCEMENT_RETRY_DELAY: Duration = Duration::from_secs(60);
/// How often a pending upgrade counts the prepared peers again, and the delay after a failed [`ProbeRound`].
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The minimum time between two verifications of a non-member's certificate.
const NON_MEMBER_VERIFICATION_INTERVAL: Duration = Duration::from_millis(100);

/// What the operator must correct.
#[derive(Clone, Default)]
pub(crate) struct UpgradeProblems {
    pub(crate) overdue: Option<OverdueUpgrade>,
    /// Why the node has refused its configuration file.
    pub(crate) config_error: Option<String>,
}

impl UpgradeProblems {
    pub(super) fn from_refusal(error: &NodeError) -> Self {
        Self { overdue: None, config_error: Some(error.to_string()) }
    }
}

pub(crate) struct Upgrader {
    pub(crate) config: NodeConfig,
    pub(crate) upgrade: Option<Upgrade>,
    pub(crate) driver: DriverHandle,
    pub(crate) hangups: Signal,
    pub(crate) final_height: watch::Receiver<Option<u64>>,
    pub(crate) announced_certificates: mpsc::Receiver<AnnouncedCertificate>,
    pub(crate) credentials: Arc<Credentials>,
    pub(crate) monitor: Arc<PeerMonitor>,
    pub(crate) directory: Arc<DataDirectory>,
    pub(crate) genesis: Arc<Genesis>,
    /// The highest final height when `upgrade` got its height.
    pub(crate) scheduled_at: Option<u64>,
    pub(crate) problems: watch::Sender<UpgradeProblems>,
}

/// What the task has learned from handshakes.
#[derive(Default)]
struct HandshakeState {
    evidence: UpgradeEvidence,
    /// What a genesis seal has proved to a node without an anchor. The next binary fetches and stores the seal itself.
    announced_anchor: Option<TrustAnchor>,
    non_member_verified_at: Option<Instant>,
    round: Option<ProbeRound>,
    /// When the last round ended, and its result.
    failed_round: Option<(Instant, Result<bool, OverdueUpgrade>)>,
}

impl Upgrader {
    /// Stops `driver` with [`NodeError::UpgradeRequired`] once the switch is justified and recorded.
    pub(crate) async fn run(mut self) {
        let (error, record) = self.wait_for_switch().await;
        spawn_blocking(move || {
            let result =
                monitor_access(|| record.write_to(&self.config.data_directory)).map_err(NodeError::from);
            self.driver.stop_node(result.and(Err(error)));
        });
    }

    async fn wait_for_switch(&mut self) -> (NodeError, UpgradeRecord) {
        let (mut announcements, mut state) = (JoinSet::new(), HandshakeState::default());
        // Peers count on the announced height, so the switch must not wait for a reload. At most one runs.
        let mut reloads = JoinSet::new();
        loop {
            let final_height = *self.final_height.borrow_and_update();
            let result = self.decide_switch(&mut state, final_height).await;
            self.problems.send_modify(|problems| problems.overdue = result.err());
            if let (Some(upgrade), Ok(true)) = (&self.upgrade, result)
                && let Some(record) = self.create_record(upgrade, &state.evidence, final_height)
            {
                return (upgrade.create_error(&self.config), record);
            }
            let (height, check_at) =
                (self.upgrade.as_ref().map(|upgrade| upgrade.height), Instant::now() + CHECK_INTERVAL);
            let mut must_check = false;
            while !must_check {
                must_check = tokio::select! {
                    Ok(()) = self.final_height.changed(), if final_height < height => {
                        *self.final_height.borrow() >= height
                    }
                    () = sleep_until(check_at), if height.is_some() => true,
                    Some(()) = async { state.round.as_mut()?.wait_for_probe().await } => true,
                    Some(announced) = self.announced_certificates.recv(), if height.is_some() => {
                        self.add_evidence(&mut state, announced)
                    }
                    _ = self.hangups.recv(), if reloads.is_empty() => {
                        if let Some(path) = self.config.source_file.clone() {
                            reloads.spawn(load_upgrade(path, self.config.clone()));
                        }
                        true
                    }
                    Some(result) = reloads.join_next() => {
                        if result.is_ok_and(|result| self.finish_reload(result)) {
                            self.scheduled_at = *self.final_height.borrow();
                            (state.round, state.failed_round) = (None, None);
                            announcements.shutdown().await;
                            announcements.spawn(announce_to_peers(self.monitor.clone()));
                        }
                        true
                    }
                };
            }
        }
    }

    /// Returns whether `announced` is worth a new decision.
    fn add_evidence(&self, state: &mut HandshakeState, announced: AnnouncedCertificate) -> bool {
        let AnnouncedCertificate { peer_id, is_from_non_member, encoded, membership_proof, genesis_seal } =
            announced;
        let is_rate_limited = is_from_non_member
            && state
                .non_member_verified_at
                .is_some_and(|time| time.elapsed() < NON_MEMBER_VERIFICATION_INTERVAL);
        if !is_rate_limited {
            let stored_anchor = self.directory.get_history().map(|history| history.get_anchor());
            if stored_anchor.is_none() && state.announced_anchor.is_none() {
                state.announced_anchor =
                    genesis_seal.and_then(|seal| verify_genesis_seal(&self.genesis, &seal));
            }
            if let Some(anchor) = stored_anchor.or(state.announced_anchor.as_ref()) {
                state.evidence.add_certificate(&encoded, anchor);
            }
            if is_from_non_member {
                state.non_member_verified_at = Some(Instant::now());
            }
        }
        membership_proof.is_some_and(|proof| state.evidence.add_member(peer_id, &proof))
            || !is_from_non_member
    }

    /// Returns whether to switch now. If the last announcements would suffice, a [`ProbeRound`] must confirm them.
    async fn decide_switch(
        &self,
        state: &mut HandshakeState,
        final_height: Option<u64>,
    ) -> Result<bool, OverdueUpgrade> {
        let Some(upgrade) = &self.upgrade else { return Ok(false) };
        let schedule = UpgradeSchedule { height: upgrade.height, scheduled_at: self.scheduled_at };
        let Ok(list) = self.driver.list_members().await else { return Ok(false) };
        let peers = self.monitor.list_peers().await;
        let share_holders = list.members.iter().filter(|member| member.has_share != Some(false));
        let mut observations = UpgradeObservations {
            has_anchor: self.directory.get_history().is_some(),
            final_height,
            members: list.members.iter().map(|member| member.transport_key).collect(),
            share_holders: share_holders.map(|member| member.transport_key).collect(),
            next_committees: list.next_committees,
            claims: self.list_claims(&peers, upgrade.height),
            evidence: &state.evidence,
        };
        let result = schedule.decide_switch(&observations);
        if result != Ok(true) {
            (state.round, state.failed_round) = (None, None);
            return result;
        }
        if state.round.is_none()
            && state.failed_round.is_none_or(|(time, _)| time.elapsed() >= CHECK_INTERVAL)
        {
            let scheduled_peers = peers.into_iter().filter(|peer| {
                observations.claims.get(&peer.id) == Some(&UpgradeClaim::Scheduled(upgrade.height))
            });
            let endpoints = scheduled_peers.map(|peer| (peer.id, peer.address)).collect();
            state.round = Some(ProbeRound::start_probes(&self.monitor, endpoints));
        }
        observations.claims.retain(|peer, claim| {
            *claim == UpgradeClaim::Upgraded
                || *peer == self.credentials.get_peer_id()
                || state.round.as_ref().is_some_and(|round| round.has_response(peer))
        });
        let result = schedule.decide_switch(&observations);
        if state.round.take_if(|round| round.is_finished()).is_some() {
            state.failed_round = Some((Instant::now(), result.and(Ok(false))));
        }
        // The upgrade is not overdue before a whole round has failed.
        result.or_else(|_| state.failed_round.map_or(Ok(false), |(_, result)| result))
    }

    /// Returns what each admitted peer last announced, and this node's own `upgrade_height`.
    fn list_claims(&self, peers: &[PeerReport], upgrade_height: u64) -> BTreeMap<PeerId, UpgradeClaim> {
        let claims = peers.iter().filter_map(|peer| {
            let announcement = peer.announcement.as_ref()?;
            if announcement.version.wire > self.config.wire_version {
                return Some((peer.id, UpgradeClaim::Upgraded));
            }
            Some((peer.id, UpgradeClaim::Scheduled(announcement.upgrade_height?)))
        });
        claims.chain([(self.credentials.get_peer_id(), UpgradeClaim::Scheduled(upgrade_height))]).collect()
    }

    /// Returns the record of a switch, with the highest own or announced certificate. Returns `None` while the
    /// certificate behind `final_height` is needed and unreadable.
    fn create_record(
        &self,
        upgrade: &Upgrade,
        evidence: &UpgradeEvidence,
        final_height: Option<u64>,
    ) -> Option<UpgradeRecord> {
        let record = if let Some(history) = self.directory.get_history() {
            let stored = read_highest_certificate(&self.directory).and_then(|encoded| {
                Certificate::decode(&encoded).ok()?.verify_final(history.get_anchor()).ok()
            });
            let certificates = stored.iter().chain(evidence.get_highest_certificate());
            let certificate = certificates.max_by_key(|certificate| certificate.body.height)?;
            UpgradeRecord::new(self.config.wire_version, certificate)
        } else {
            UpgradeRecord::without_certificate(self.config.wire_version, upgrade.height)
        };
        (Some(record.final_height) >= final_height.min(Some(upgrade.height)))
            .then(|| record.with_successor(upgrade.wire_version, &upgrade.binary))
    }

    /// Applies the `result` of a reload, or reports its failure. Returns whether the upgrade height changed.
    fn finish_reload(&mut self, result: Result<(NodeConfig, Option<Upgrade>), NodeError>) -> bool {
        if let Err(error) = &result {
            tracing::error!(%error, "cannot reload the configuration; keeping the previous one");
        }
        self.problems
            .send_modify(|problems| problems.config_error = result.as_ref().err().map(NodeError::to_string));
        let Ok((config, upgrade)) = result else { return false };
        self.upgrade = upgrade;
        (self.config.upgrade_height, self.config.upgrade_binary) =
            (config.upgrade_height, config.upgrade_binary.clone());
        if config != self.config {
            tracing::warn!(
                "keys other than upgrade_height and upgrade_binary changed; they apply at the next start"
            );
        }
        let height = self.upgrade.as_ref().map(|upgrade| upgrade.height);
        tracing::info!(upgrade_height = height, "reloaded the configuration");
        std::mem::replace(&mut *self.credentials.upgrade_height.lock(), height) != height
    }
}

/// Returns the configuration at `path` and its pending upgrade, once their files are durable. `current` has the settings
/// that are no keys.
async fn load_upgrade(
    path: PathBuf,
    current: NodeConfig,
) -> Result<(NodeConfig, Option<Upgrade>), NodeError> {
    let load_config =
        move || NodeConfig::load(&path).and_then(|config| sync_operator_files(&config).map(|()| config));
    let result = spawn_blocking(load_config).await.map_err(|error| NodeError::Config(error.to_string()))?;
    let NodeConfig { wire_version, credentials_directory, .. } = current;
    let config = NodeConfig { wire_version, credentials_directory, ..result? };
    let upgrade = Upgrade::load(&config).await?;
    Upgrade::check_host(upgrade.as_ref(), &config).await?;
    Ok((config, upgrade))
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
