//! A scheduled upgrade, with the driver that [`UpgradeSchedule`] prescribes.

use std::collections::BTreeMap;
use std::sync::Arc;

use fastrand::Rng;
use pelagic_protocol::{Committee, PeerId, UpgradeClaim, UpgradeSchedule};

use crate::cluster::Cluster;

/// The probability, at each tick, that an operator who has not configured the upgrade does so.
const CONFIGURATION_PROBABILITY: f64 = 0.15;

/// What a process knows about the upgrade that its operator has configured.
struct Upgrader {
    schedule: UpgradeSchedule,
    /// What each node last announced.
    claims: BTreeMap<PeerId, UpgradeClaim>,
}

#[derive(Default)]
pub(crate) struct Upgrades {
    upgraders: BTreeMap<usize, Upgrader>,
}

/// Returns whether retirements have left `committee`, the newest that a node knows, without a quorum of correct members.
/// Its operator must then start the next binary.
fn is_dissolved(cluster: Cluster<'_>, committee: &Committee) -> bool {
    let members = cluster.nodes.iter().filter(|node| committee.find_index(&node.get_peer()).is_some());
    let (retired, remaining): (Vec<_>, Vec<_>) = members.partition(|node| node.is_decommissioned);
    !retired.is_empty() && remaining.iter().filter(|node| !node.is_faulty()).count() < committee.get_quorum()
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
        committees: &[Arc<Committee>],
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
        let read_announced =
            |peer: &usize| cluster.nodes[*peer].disk.lock_contents().upgrade_certificate.clone();
        let announcements = Vec::from_iter(peers.iter().chain([&index]).filter_map(|peer| {
            let claim =
                read_announced(peer).map_or(UpgradeClaim::Scheduled(height), |_| UpgradeClaim::Upgraded);
            self.upgraders.contains_key(peer).then(|| (cluster.nodes[*peer].get_peer(), claim))
        }));
        let (Some(Upgrader { schedule, claims }), Some(status)) =
            (self.upgraders.get_mut(&index), node.get_status())
        else {
            return false;
        };
        claims.extend(announcements);
        let committee =
            &committees[status.sealed_epoch.map_or(0, |sealed| sealed.min(status.epoch) + 1) as usize];
        let claims = Vec::from_iter(
            committee.get_members().iter().filter_map(|member| claims.get(&member.transport_key).copied()),
        );
        let announced = Vec::from_iter(peers.iter().filter_map(read_announced));
        let is_manual = !announced.is_empty() && is_dissolved(cluster, committee);
        let mut contents = node.disk.lock_contents();
        let (certificate, is_allowed) = match &node.anchor {
            None => {
                (Some(Default::default()), UpgradeSchedule::has_correct_upgraded_member(committee, &claims))
            }
            Some(anchor) => {
                let is_valid = |encoded: &[u8]| schedule.verify_certificate(encoded, anchor).is_some();
                let announced = announced.into_iter().find(|encoded| is_valid(encoded));
                let is_allowed = schedule.check_switch(committee, &claims, announced.is_some()).is_ok();
                let stored =
                    contents.history.values().next_back().filter(|encoded| is_allowed && is_valid(encoded));
                (announced.or(stored.cloned()), is_allowed)
            }
        };
        contents.upgrade_certificate = certificate.filter(|_| is_allowed || is_manual);
        if contents.upgrade_certificate.is_some() && !is_allowed {
            cluster.increment_counter("manual_upgrades");
        }
        contents.upgrade_certificate.is_some()
    }

    fn configure_node(&mut self, cluster: Cluster<'_>, index: usize, height: u64) {
        let scheduled_at = cluster.nodes[index].disk.lock_contents().history.keys().next_back().copied();
        let schedule = UpgradeSchedule { height, scheduled_at };
        self.upgraders.insert(index, Upgrader { schedule, claims: BTreeMap::new() });
    }
}
