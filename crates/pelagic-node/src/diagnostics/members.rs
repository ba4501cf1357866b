//! Probes the members on demand, and adds what the transport knows to the protocol's member list.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use pelagic_protocol::{Input, MemberReport, PROBE_SAMPLE_SIZE, PROBE_TIMEOUT, PeerId};
use pelagic_transport::{Credentials, PeerMonitor};
use serde::Serialize;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use crate::runtime::commands::{DriverHandle, Stopped};
use crate::runtime::peer_checks::{AnnouncementCounts, count_announcements};

/// The least time between two probes, however many clients ask.
const PROBE_INTERVAL: Duration = Duration::from_secs(4);

/// The body of `/v1/members`.
#[derive(Debug, Serialize)]
pub(crate) struct Members {
    epoch: u64,
    pub(super) members: Vec<Member>,
    /// See [`pelagic_protocol::MemberList::is_partitioned`].
    #[serde(skip)]
    pub(super) is_partitioned: bool,
}

#[derive(Debug, Serialize)]
pub(super) struct Member {
    #[serde(flatten)]
    pub(super) report: MemberReport,
    pub(super) version: Option<String>,
    upgrade_height: Option<u64>,
    /// What carries agreement messages to a connected peer: `udp` or `tcp`.
    path: Option<&'static str>,
}

/// What the last probe has shown.
#[derive(Clone, Copy)]
pub(super) struct Reachability {
    /// Of the members that answer, with this one.
    pub(super) count: usize,
    /// See [`pelagic_protocol::MemberList::is_partitioned`].
    pub(super) is_partitioned: bool,
}

pub(crate) struct MemberProber {
    driver: DriverHandle,
    monitor: Arc<PeerMonitor>,
    credentials: Arc<Credentials>,
    /// The start of the last probe, and its result once a caller has awaited it.
    last_probe: Mutex<Option<(Instant, Option<Arc<Members>>)>>,
    /// The start of the last probe of a sample, and whether it has shown a partition.
    last_sample: Mutex<Option<(Instant, bool)>>,
}

impl Members {
    pub(super) fn count_reachable(&self) -> usize {
        self.members.iter().filter(|member| member.report.reachable).count()
    }
}

impl MemberProber {
    pub(crate) fn new(
        driver: DriverHandle,
        monitor: Arc<PeerMonitor>,
        credentials: Arc<Credentials>,
    ) -> Self {
        Self { driver, monitor, credentials, last_probe: Mutex::default(), last_sample: Mutex::default() }
    }

    /// Returns the result of a recent probe, or of a new one after [`PROBE_TIMEOUT`].
    pub(crate) async fn list_members(&self) -> Result<Arc<Members>, Stopped> {
        let mut last_probe = self.last_probe.lock().await;
        last_probe.take_if(|(started_at, _)| started_at.elapsed() >= PROBE_INTERVAL);
        let is_due = last_probe.is_none();
        let (started_at, result) = last_probe.get_or_insert((Instant::now(), None));
        if is_due {
            self.driver.deliver_input(Input::ProbePeers);
            // Commands run in order, so the protocol's own timeout has started when this one returns.
            self.driver.get_status().await?;
            *started_at = Instant::now();
        }
        if let Some(members) = result {
            return Ok(members.clone());
        }
        sleep_until(*started_at + PROBE_TIMEOUT).await;
        Ok(result.insert(Arc::new(self.describe_members().await?)).clone())
    }

    /// Probes the members for a node that has had no final height for a while. All validators do so together, so in a large
    /// committee each asks only a sample.
    pub(super) async fn check_reachability(&self, members: &[PeerId]) -> Result<Reachability, Stopped> {
        if members.len() <= PROBE_SAMPLE_SIZE {
            let members = self.list_members().await?;
            return Ok(Reachability {
                count: members.count_reachable(),
                is_partitioned: members.is_partitioned,
            });
        }
        let mut last_sample = self.last_sample.lock().await;
        let is_partitioned = match *last_sample {
            Some((started_at, is_partitioned)) if started_at.elapsed() < PROBE_INTERVAL => is_partitioned,
            _ => {
                // The protocol follows one probe at a time.
                let (mut last_probe, started_at) = (self.last_probe.lock().await, Instant::now());
                last_probe.take_if(|(_, result)| result.is_none());
                self.driver.deliver_input(Input::ProbeSample);
                self.driver.get_status().await?;
                sleep(PROBE_TIMEOUT).await;
                last_sample.insert((started_at, self.driver.list_members().await?.is_partitioned)).1
            }
        };
        let (responsive_peers, own_id) =
            (self.monitor.list_responsive_peers(), self.credentials.get_peer_id());
        let count = members.iter().filter(|peer| **peer == own_id || responsive_peers.contains(peer)).count();
        Ok(Reachability { count, is_partitioned })
    }

    /// Compares this node's announcement with those of `members`, and with those of the seeds.
    pub(super) async fn count_announcements(&self, members: &[PeerId]) -> [AnnouncementCounts; 2] {
        let members: HashSet<&PeerId> = members.iter().collect();
        let peers =
            self.monitor.list_announcements().await.into_iter().filter(|(id, _)| members.contains(id));
        [peers.map(|(_, announcement)| announcement).collect(), self.monitor.list_seed_announcements()]
            .map(|announcements| count_announcements(&self.credentials, announcements))
    }

    /// Returns the members as the last probe, if any, has left them.
    pub(crate) async fn describe_members(&self) -> Result<Members, Stopped> {
        let peers: HashMap<_, _> =
            self.monitor.list_peers().await.into_iter().map(|peer| (peer.id, peer)).collect();
        let connected_peers = self.monitor.list_connected_peers();
        let describe_member = |mut report: MemberReport| {
            if report.transport_key == self.credentials.get_peer_id() {
                let version = Some(self.credentials.version.software.clone());
                let upgrade_height = *self.credentials.upgrade_height.lock();
                return Member { report, version, upgrade_height, path: None };
            }
            let peer = peers.get(&report.transport_key);
            let path = peer
                .filter(|peer| peer.is_connected)
                .map(|peer| if peer.uses_datagrams { "udp" } else { "tcp" });
            report.reachable &= path.is_some() || connected_peers.contains(&report.transport_key);
            let announcement = peer.and_then(|peer| peer.announcement.as_ref());
            Member {
                report,
                version: announcement.map(|announcement| announcement.version.software.clone()),
                upgrade_height: announcement.and_then(|announcement| announcement.upgrade_height),
                path,
            }
        };
        let list = self.driver.list_members().await?;
        Ok(Members {
            epoch: list.epoch,
            is_partitioned: list.is_partitioned,
            members: list.members.into_iter().map(describe_member).collect(),
        })
    }
}
