//! A scheduled upgrade, with the driver that [`UpgradeSchedule`] prescribes.

use std::collections::BTreeMap;
use std::sync::Arc;

use fastrand::Rng;
use pelagic_certificate::Certificate;
use pelagic_protocol::{
    Committee, MembershipProof, PeerId, UpgradeClaim, UpgradeEvidence, UpgradeObservations, UpgradeSchedule,
};

use crate::cluster::Cluster;

/// The probability, at each tick, that an operator who has not configured the upgrade does so.
const CONFIGURATION_PROBABILITY: f64 = 0.15;

/// What a process knows about the upgrade that its operator has configured.
struct Upgrader {
    schedule: UpgradeSchedule,
    /// What each node last announced.
    claims: BTreeMap<PeerId, UpgradeClaim>,
    evidence: UpgradeEvidence,
}

#[derive(Default)]
pub(crate) struct Upgrades {
    upgraders: BTreeMap<usize, Upgrader>,
}

/// Returns whether retirements have left `committee`, the newest that a node knows, without a quorum of correct members.
/// The operator of a node without the trust anchor must then intervene.
fn is_dissolved(cluster: Cluster<'_>, committee: &Committee) -> bool {
    let members = cluster.nodes.iter().filter(|node| committee.find_index(&node.get_peer()).is_some());
    let (retired, remaining): (Vec<_>, Vec<_>) = members.partition(|node| node.is_decommissioned);
    !retired.is_empty() && remaining.iter().filter(|node| !node.is_faulty()).count() < committee.get_quorum()
}

/// Returns the highest certificate in the history or the upgrade record of node `index`.
fn read_highest_certificate(cluster: Cluster<'_>, index: usize) -> Option<Certificate> {
    let contents = cluster.nodes[index].disk.lock_contents();
    let encodings = contents.history.values().next_back().into_iter().chain(&contents.upgrade_certificate);
    let certificates = encodings.filter_map(|encoded| Certificate::decode(encoded).ok());
    certificates.max_by_key(|certificate| certificate.body.height)
}

fn list_peers(committee: &Committee) -> Vec<PeerId> {
    committee.get_members().iter().map(|member| member.transport_key).collect()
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
        let is_upgraded =
            |peer: &usize| cluster.nodes[*peer].disk.lock_contents().upgrade_certificate.is_some();
        let announcements = Vec::from_iter(peers.iter().chain([&index]).filter_map(|peer| {
            let claim =
                if is_upgraded(peer) { UpgradeClaim::Upgraded } else { UpgradeClaim::Scheduled(height) };
            self.upgraders.contains_key(peer).then(|| (cluster.nodes[*peer].get_peer(), claim))
        }));
        let (Some(Upgrader { schedule, claims, evidence }), Some(status)) =
            (self.upgraders.get_mut(&index), node.get_status())
        else {
            return false;
        };
        claims.retain(|_, claim| *claim == UpgradeClaim::Upgraded);
        claims.extend(announcements);
        for &peer in peers.iter().filter(|peer| is_upgraded(peer)) {
            let (Some(anchor), Some(certificate)) = (&node.anchor, read_highest_certificate(cluster, peer))
            else {
                continue;
            };
            evidence.add_certificate(&certificate.encode(), anchor);
            let (peer, root) = (cluster.nodes[peer].get_peer(), certificate.body.committee_root);
            let committee = committees.iter().find(|committee| committee.get_root().0 == root);
            if let Some(proof) =
                committee.and_then(|committee| MembershipProof::new(committee.get_members(), peer))
            {
                evidence.add_member(peer, &proof);
            }
        }
        let [committee, sealed_committee] = [status.epoch, u64::MAX].map(|max_epoch| {
            &committees[status.sealed_epoch.map_or(0, |sealed| sealed.min(max_epoch) + 1) as usize]
        });
        let members = cluster.nodes.list_members(committee).into_iter().map(|member| &cluster.nodes[member]);
        let share_holders =
            members.filter(|member| member.get_status().is_none_or(|status| status.has_share));
        let stored = read_highest_certificate(cluster, index);
        let observations = UpgradeObservations {
            has_anchor: node.anchor.is_some(),
            final_height: stored.as_ref().map(|certificate| certificate.body.height),
            members: list_peers(committee),
            share_holders: share_holders.map(|member| member.get_peer()).collect(),
            next_committees: vec![list_peers(sealed_committee)],
            claims: claims.clone(),
            evidence,
        };
        let is_allowed = schedule.decide_switch(&observations) == Ok(true);
        let is_manual =
            node.anchor.is_none() && peers.iter().any(is_upgraded) && is_dissolved(cluster, committee);
        if !is_allowed && !is_manual {
            return false;
        }
        if !is_allowed {
            cluster.increment_counter("manual_upgrades");
        }
        let certificate = node.anchor.as_ref().map_or(Some(Vec::new()), |anchor| {
            let stored = stored.and_then(|certificate| certificate.verify_final(anchor).ok());
            let certificates = stored.iter().chain(evidence.get_highest_certificate());
            Some(certificates.max_by_key(|certificate| certificate.body.height)?.encode())
        });
        let mut contents = node.disk.lock_contents();
        contents.upgrade_certificate = certificate.map(Into::into);
        contents.upgrade_certificate.is_some()
    }

    fn configure_node(&mut self, cluster: Cluster<'_>, index: usize, height: u64) {
        let scheduled_at = cluster.nodes[index].disk.lock_contents().history.keys().next_back().copied();
        let schedule = UpgradeSchedule { height, scheduled_at };
        self.upgraders.insert(
            index,
            Upgrader { schedule, claims: BTreeMap::new(), evidence: UpgradeEvidence::default() },
        );
    }
}
