//! Confirms the peers' last announcements in new handshakes. A peer may since have stopped, or postponed the upgrade.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use pelagic_protocol::PeerId;
use pelagic_transport::PeerMonitor;
use tokio::task::JoinSet;
use tokio::time::sleep;

/// The time between the starts of two probes. All members probe each other at once, while they certify.
const PROBE_INTERVAL: Duration = Duration::from_millis(20);

/// One handshake with each of several peers. Dropping it cancels the remaining ones.
pub(super) struct ProbeRound {
    probes: JoinSet<Option<PeerId>>,
    responders: BTreeSet<PeerId>,
}

impl ProbeRound {
    pub(super) fn start_probes(monitor: &Arc<PeerMonitor>, mut peers: Vec<(PeerId, String)>) -> Self {
        fastrand::shuffle(&mut peers);
        let probes = (0..).zip(peers).map(|(index, (id, address))| {
            let monitor = monitor.clone();
            async move {
                sleep(PROBE_INTERVAL * index).await;
                monitor.probe_peers(vec![(id, address)]).await.is_empty().then_some(id)
            }
        });
        Self { probes: probes.collect(), responders: BTreeSet::new() }
    }

    /// Waits until another probe has ended. Returns `None` if none is left.
    pub(super) async fn wait_for_probe(&mut self) -> Option<()> {
        self.responders.extend(self.probes.join_next().await?.ok().flatten());
        Some(())
    }

    /// Returns whether the last announcement of `peer` is from this round, or newer.
    pub(super) fn has_response(&self, peer: &PeerId) -> bool {
        self.responders.contains(peer)
    }

    pub(super) fn is_finished(&self) -> bool {
        self.probes.is_empty()
    }
}
