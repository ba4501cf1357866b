//! A scheduled upgrade, with the driver that [`UpgradeSchedule`] prescribes.

use std::collections::BTreeMap;

use fastrand::Rng;
use pelagic_certificate::TrustAnchor;
use pelagic_protocol::UpgradeSchedule;

use crate::cluster::Cluster;

/// The probability, at each tick, that an operator who has not configured the upgrade does so.
const CONFIGURATION_PROBABILITY: f64 = 0.15;

/// What a process knows about the upgrade that its operator has configured.
struct Upgrader {
    schedule: UpgradeSchedule,
    /// The `upgrade_height` that each node last announced.
    peer_heights: BTreeMap<usize, Option<u64>>,
}

#[derive(Default)]
pub(crate) struct Upgrades {
    upgraders: BTreeMap<usize, Upgrader>,
}

/// Returns the anchor that the operator of node `index` must supply: it missed the genesis, one of `peers` has upgraded,
/// and retirements have left at most `f` correct genesis members with an anchor, whose keys are all that it trusts.
pub(crate) fn find_required_anchor(
    cluster: Cluster<'_>,
    index: usize,
    peers: &[usize],
) -> Option<TrustAnchor> {
    if cluster.nodes[index].anchor.is_some() {
        return None;
    }
    let committee = &cluster.genesis.committee;
    let others = cluster
        .nodes
        .list_indices(|node| node.id.index != index && committee.find_index(&node.get_peer()).is_some());
    let (retired, remaining): (Vec<_>, Vec<_>) =
        others.iter().map(|other| &cluster.nodes[*other]).partition(|node| node.is_decommissioned);
    if retired.is_empty()
        || remaining.iter().filter(|node| !node.is_faulty() && node.anchor.is_some()).count()
            >= committee.get_weak_quorum()
    {
        return None;
    }
    let mut peers = peers.iter().map(|peer| &cluster.nodes[*peer]);
    peers.find(|peer| peer.disk.lock_contents().upgrade_certificate.is_some())?.anchor.clone()
}

impl Upgrades {
    /// A process reads its configuration again at its start.
    pub fn record_start(&mut self, cluster: Cluster<'_>, index: usize) {
        if let Some(upgrader) = self.upgraders.get(&index) {
            self.configure_node(cluster, index, upgrader.schedule.height);
        }
    }

    /// Lets node `index` repeat its handshake with the nodes `peers`. Returns whether it has recorded its switch.
    pub fn poll_switch(
        &mut self,
        cluster: Cluster<'_>,
        rng: &mut Rng,
        index: usize,
        peers: &[usize],
    ) -> bool {
        let (node, Some(height)) = (&cluster.nodes[index], cluster.parameters.upgrade_height) else {
            return false;
        };
        if node.disk.lock_contents().upgrade_certificate.is_some() {
            return false;
        }
        if !self.upgraders.contains_key(&index) && rng.f64() < CONFIGURATION_PROBABILITY {
            self.configure_node(cluster, index, height);
        }
        let announcements: Vec<_> =
            peers.iter().map(|peer| (*peer, self.upgraders.contains_key(peer).then_some(height))).collect();
        let Some(Upgrader { schedule, peer_heights }) = self.upgraders.get_mut(&index) else { return false };
        let read_announced =
            |peer: &usize| cluster.nodes[*peer].disk.lock_contents().upgrade_certificate.clone();
        let Some(anchor) = &node.anchor else {
            let upgraded = peers.iter().filter(|peer| read_announced(peer).is_some());
            let upgraded: Vec<_> = upgraded.map(|peer| cluster.nodes[*peer].get_peer()).collect();
            let can_follow =
                UpgradeSchedule::can_follow_without_anchor(&cluster.genesis.committee, &upgraded);
            node.disk.lock_contents().upgrade_certificate = can_follow.then(Default::default);
            return can_follow;
        };
        peer_heights.extend(announcements);
        let admitted = cluster.nodes.list_indices(|peer| node.has_address(&peer.get_peer()));
        let heights: Vec<_> = admitted.iter().map(|peer| *peer_heights.get(peer)?).collect();
        let mut certificates: Vec<_> = peers.iter().filter_map(read_announced).collect();
        let mut contents = node.disk.lock_contents();
        if schedule.check_first_switch(cluster.genesis.committee.get_quorum(), &heights).is_ok() {
            certificates.extend(contents.history.values().next_back().cloned());
        }
        contents.upgrade_certificate =
            certificates.into_iter().find(|encoded| schedule.verify_certificate(encoded, anchor).is_some());
        contents.upgrade_certificate.is_some()
    }

    fn configure_node(&mut self, cluster: Cluster<'_>, index: usize, height: u64) {
        let scheduled_at = cluster.nodes[index].disk.lock_contents().history.keys().next_back().copied();
        let schedule = UpgradeSchedule { height, scheduled_at };
        self.upgraders.insert(index, Upgrader { schedule, peer_heights: BTreeMap::new() });
    }
}
