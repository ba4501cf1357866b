//! Finds misconfigurations that only a comparison with the peers reveals.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use pelagic_protocol::{Committee, PeerId};
use pelagic_transport::{Announcement, Credentials, PeerMonitor};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::telemetry::metrics::Metrics;

/// Each check repeats after a delay that doubles between these bounds.
const MIN_CHECK_DELAY: Duration = Duration::from_secs(1);
const MAX_CHECK_DELAY: Duration = Duration::from_secs(30);

/// The epoch and members of the last roster that the chain node supplied.
pub(crate) type LatestRoster = (u64, Arc<Committee>);

/// Probes each address that a roster adds or changes, until it answers. A handoff would succeed over the existing
/// connections, and a wrong address would show only at a later restart.
pub(crate) async fn check_roster_addresses(
    genesis_committee: Arc<Committee>,
    mut rosters: watch::Receiver<LatestRoster>,
    monitor: Arc<PeerMonitor>,
    metrics: Arc<Metrics>,
) {
    let mut accepted = list_endpoints(&genesis_committee);
    let mut delay = MIN_CHECK_DELAY;
    loop {
        let (epoch, roster) = rosters.borrow_and_update().clone();
        let endpoints = list_endpoints(&roster);
        let failures = monitor.probe_peers(endpoints.difference(&accepted).cloned().collect()).await;
        accepted = endpoints;
        for (endpoint, _) in &failures {
            accepted.remove(endpoint);
        }
        metrics.unreachable_roster_members.set(failures.len() as i64);
        let change = if let Some(((transport_key, address), error)) = failures.first() {
            tracing::warn!(
                epoch,
                unreachable_count = failures.len(),
                index = roster.find_index(transport_key),
                %transport_key,
                address,
                error,
                "a roster member does not answer at its address; correct the roster or set peer_addresses"
            );
            delay = MAX_CHECK_DELAY.min(delay * 2);
            timeout(delay, rosters.changed()).await.unwrap_or(Ok(()))
        } else {
            delay = MIN_CHECK_DELAY;
            rosters.changed().await
        };
        if change.is_err() {
            return;
        }
    }
}

fn list_endpoints(committee: &Committee) -> BTreeSet<(PeerId, String)> {
    committee.get_members().iter().map(|member| (member.transport_key, member.address.clone())).collect()
}

/// Counts the peers that announce another wire version, another group key, or this node's upgrade height.
pub(crate) async fn check_announcements(
    credentials: Arc<Credentials>,
    monitor: Arc<PeerMonitor>,
    metrics: Arc<Metrics>,
) {
    let mut delay = MIN_CHECK_DELAY;
    loop {
        sleep(delay).await;
        delay = MAX_CHECK_DELAY.min(delay * 2);
        let announcements =
            monitor.list_announcements().await.into_iter().map(|(_, announcement)| announcement);
        let counts = count_announcements(&credentials, announcements);
        metrics.peers_with_other_wire_version.set(counts.other_version_count as i64);
        metrics.peers_prepared_for_upgrade.set(counts.prepared_count as i64);
        metrics.peers_with_other_anchor.set(counts.other_anchor_count as i64);
    }
}

/// How many peers last announced another wire version, another group key, or this node's upgrade height.
#[derive(Clone, Copy, Default)]
pub(crate) struct AnnouncementCounts {
    pub(crate) total_count: usize,
    pub(crate) other_version_count: usize,
    pub(crate) other_anchor_count: usize,
    prepared_count: usize,
}

/// Compares this node's announcement with each of `announcements`.
pub(crate) fn count_announcements(
    credentials: &Credentials,
    announcements: impl IntoIterator<Item = Arc<Announcement>>,
) -> AnnouncementCounts {
    let own_key_hash = credentials.chain.compute_group_key_hash();
    let upgrade_height = *credentials.upgrade_height.lock();
    let mut counts = AnnouncementCounts::default();
    for announcement in announcements {
        counts.total_count += 1;
        counts.prepared_count +=
            usize::from(upgrade_height.is_some() && announcement.upgrade_height == upgrade_height);
        counts.other_version_count += usize::from(announcement.version.wire != credentials.version.wire);
        counts.other_anchor_count += usize::from(
            announcement.group_key_hash.zip(own_key_hash).is_some_and(|(remote, local)| remote != local),
        );
    }
    counts
}
