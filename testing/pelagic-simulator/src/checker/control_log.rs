//! The checker's copy of the control logs, rebuilt from what the nodes write to their disks.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pelagic_certificate::{Certificate, CertificateBody, TrustAnchor};
use pelagic_crypto::bls::PublicKey;
use pelagic_protocol::types::entry::{Entry, Open, ReceiverKey};
use pelagic_protocol::types::identifiers::{ControlLogId, LogPosition};
use pelagic_protocol::types::object::{ObjectKind, Origin};
use pelagic_protocol::types::sharing::Sharing;
use pelagic_protocol::{Bytes, CeremonyKind, Committee, Genesis, Hash, SecretName};

use crate::cluster::{Cluster, trace};

/// An activated sharing.
pub(crate) struct Activation {
    pub root: Hash,
    pub open: Open,
    pub receivers: Arc<Committee>,
    pub sharing: Arc<Sharing>,
}

impl Activation {
    pub fn get_share_name(&self) -> String {
        SecretName::Share { ceremony: self.open.header.ceremony, root: self.root }.to_string()
    }
}

pub(crate) struct ControlLog {
    anchor: Option<TrustAnchor>,
    /// The committee of each log.
    committees: Vec<Arc<Committee>>,
    /// In order of activation.
    activations: Vec<Activation>,
    /// The index of the newest activated sharing under which a height is final, or whose receipt a collector can combine.
    final_activation_index: usize,
    /// Likewise, but only of a receipt that a node has sent or stored.
    receipt_activation_index: usize,
    /// By recipient, index of a later activation, and height: the other nodes that have sent a partial receipt.
    partial_receipts: BTreeMap<(usize, usize, u64), BTreeSet<usize>>,
    /// The Open entry of the running ceremony and its receivers.
    running: Option<(Open, Arc<Committee>)>,
    /// The rosters that have been submitted for each epoch.
    rosters: BTreeMap<u64, Vec<Arc<Committee>>>,
    decisions: BTreeMap<LogPosition, Hash>,
}

impl ControlLog {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            anchor: None,
            committees: vec![genesis.committee.clone()],
            activations: Vec::new(),
            final_activation_index: 0,
            receipt_activation_index: 0,
            partial_receipts: BTreeMap::new(),
            running: None,
            rosters: BTreeMap::new(),
            decisions: BTreeMap::new(),
        }
    }

    /// Returns whether `roster` is new.
    pub fn register_roster(&mut self, epoch: u64, roster: &Arc<Committee>) -> bool {
        let rosters = self.rosters.entry(epoch).or_default();
        let is_new = rosters.iter().all(|known| known.get_members() != roster.get_members());
        if is_new {
            rosters.push(roster.clone());
        }
        is_new
    }

    pub fn get_rosters(&self, epoch: u64) -> &[Arc<Committee>] {
        self.rosters.get(&epoch).map_or(&[], Vec::as_slice)
    }

    pub fn get_newest_log(&self) -> u64 {
        self.committees.len() as u64 - 1
    }

    pub fn get_newest_committee(&self) -> &Committee {
        &self.committees[self.committees.len() - 1]
    }

    pub fn check_group_key(&mut self, group_key: [u8; 96], genesis: &Genesis) {
        let anchor = self.anchor.get_or_insert_with(|| {
            let (key, schedule) =
                (PublicKey::from_bytes(&group_key).expect("P2: invalid key"), genesis.schedule);
            TrustAnchor::new(genesis.chain_id.clone(), key, schedule.first_height, schedule.epoch_length)
                .expect("the genesis is valid")
        });
        assert!(anchor.get_group_public_key().to_bytes() == group_key, "P2: the group key changed");
    }

    pub fn count_decisions(&self) -> usize {
        self.decisions.len()
    }

    pub fn is_decided(&self, position: LogPosition) -> bool {
        self.decisions.contains_key(&position)
    }

    pub fn get_anchor(&self) -> Option<&TrustAnchor> {
        self.anchor.as_ref()
    }

    /// Returns the committee of each log.
    pub fn get_committees(&self) -> &[Arc<Committee>] {
        &self.committees
    }

    /// Returns the committee of `epoch`, once it is sealed.
    pub fn get_committee(&self, epoch: u64) -> Option<&Arc<Committee>> {
        self.committees.get(epoch as usize + 1)
    }

    pub fn get_running(&self) -> Option<&Open> {
        self.running.as_ref().map(|(open, ..)| open)
    }

    /// Returns the activated sharings that no final height has superseded.
    pub fn get_live_activations(&self) -> &[Activation] {
        &self.activations[self.final_activation_index..]
    }

    /// Returns the activated sharings that no node must erase yet. A collector that could combine a receipt need not do so,
    /// if the height is final under an earlier sharing first.
    pub fn get_retainable_activations(&self) -> &[Activation] {
        &self.activations[self.receipt_activation_index..]
    }

    /// Checks P3 for the valid `certificate`. A final one supersedes the sharings before its own.
    pub fn check_certificate(&mut self, genesis: &Genesis, Certificate { body, receipt, .. }: &Certificate) {
        let (height, root) = (body.height, Bytes(body.committee_root));
        assert_eq!(body.epoch, genesis.schedule.compute_epoch(height), "P3: epoch of height {height}");
        let expected = self.get_committee(body.epoch).map(|committee| committee.get_root());
        assert_eq!(Some(root), expected, "P3: height {height} is certified by another committee");
        let index = self.activations.iter().position(|activation| activation.root.0 == body.transcript_root);
        let index = index.unwrap_or_else(|| panic!("P3: height {height} names an unactivated sharing"));
        let receivers = self.activations[index].open.header.receivers;
        assert_eq!(receivers, root, "P3: height {height} names a sharing of another committee");
        if receipt.is_some() {
            self.receipt_activation_index = self.receipt_activation_index.max(index);
            self.final_activation_index = self.final_activation_index.max(index);
        }
    }

    /// Notes that node `sender` has sent `recipients` its partial receipt of `body`.
    pub fn record_partial_receipt(&mut self, sender: usize, recipients: &[usize], body: &CertificateBody) {
        let index = self.activations.iter().position(|activation| activation.root.0 == body.transcript_root);
        if let Some(index) = index.filter(|index| *index > self.final_activation_index) {
            for &recipient in recipients.iter().filter(|recipient| **recipient != sender) {
                self.partial_receipts.entry((recipient, index, body.height)).or_default().insert(sender);
            }
        }
    }

    /// Supersedes the sharings before any whose receipt node `collector` can combine with its own partial one. It may use
    /// that receipt before it has sent or stored it.
    pub fn combine_receipts(&mut self, genesis: &Genesis, collector: usize) {
        for (&(_, index, height), senders) in
            self.partial_receipts.range((collector, 0, 0)..(collector + 1, 0, 0))
        {
            let committee = self.get_committee(genesis.schedule.compute_epoch(height));
            if committee.is_some_and(|committee| senders.len() + 1 >= committee.get_quorum()) {
                self.final_activation_index = self.final_activation_index.max(index);
            }
        }
    }

    /// Takes note that `hash` is the only entry that `position` can have.
    pub fn record_decision(&mut self, cluster: Cluster<'_>, position: LogPosition, hash: Hash) {
        if let Some(known) = self.decisions.insert(position, hash) {
            return assert_eq!(known, hash, "log: two decisions at position {position}");
        }
        assert_eq!(position.log.0, self.get_newest_log(), "log: an entry follows the seal");
        let is_carry_over = hash == Entry::CarryOver.compute_hash();
        let entry = if is_carry_over { Arc::new(Entry::CarryOver) } else { find_object(cluster, hash) };
        trace!(cluster, "entry {position} is {:.200}", format!("{entry:?}"));
        self.apply_entry(cluster, &entry);
    }

    /// Returns the committee or roster that `open` names.
    fn find_receivers(&self, open: &Open) -> Option<&Arc<Committee>> {
        let mut candidates =
            self.committees.last().into_iter().chain(self.get_rosters(self.get_newest_log()));
        candidates.find(|roster| roster.get_root() == open.header.receivers)
    }

    fn apply_entry(&mut self, cluster: Cluster<'_>, entry: &Entry) {
        let sharing =
            entry.get_activation().map(|activation| find_object(cluster, activation.transcript_root));
        match (entry, sharing) {
            (Entry::Open(open), _) => {
                let receivers = self.find_receivers(open).expect("log: Open names an unknown roster");
                let source = self.activations.last().map_or(Hash::ZERO, |activation| activation.root);
                assert_eq!(open.header.source, source, "log: Open does not name the last activated sharing");
                for (key, member) in open.keys.iter().zip(receivers.get_members()) {
                    assert!(
                        !matches!(key, ReceiverKey::Unregistered(key) if *key != Some(member.authentication_key)),
                        "M3: Open names an earlier key of an unregistered receiver"
                    );
                }
                self.running = Some((open.clone(), receivers.clone()));
            }
            (Entry::Activate { activation, complaints, .. }, Some(sharing)) => {
                self.check_group_key(activation.group_key.0, cluster.genesis);
                let (open, receivers) =
                    self.running.take().expect("log: Activate without a running ceremony");
                let kind = open.header.kind;
                match receivers.get_size().cmp(&self.get_newest_committee().get_size()) {
                    Ordering::Greater => cluster.increment_counter("larger_committees"),
                    Ordering::Less => cluster.increment_counter("smaller_committees"),
                    Ordering::Equal => {}
                }
                if kind != CeremonyKind::Refresh {
                    self.committees.push(receivers.clone());
                }
                self.activations.push(Activation {
                    root: activation.transcript_root,
                    open,
                    receivers,
                    sharing,
                });
                cluster.increment_counter(match kind {
                    CeremonyKind::Genesis => "genesis_ceremonies",
                    CeremonyKind::Handoff => "handoffs",
                    CeremonyKind::Refresh => "refreshes",
                });
                complaints.iter().for_each(|_| cluster.increment_counter("disqualifications"));
            }
            (Entry::CarryOver, _) => {
                assert!(
                    !cluster.parameters.checks_handoffs,
                    "P8: log {} carries over",
                    self.get_newest_log()
                );
                self.running = None;
                self.committees.push(self.committees[self.committees.len() - 1].clone());
                cluster.increment_counter("carry_overs");
            }
            _ => panic!("log: {entry:?} is of version 0.1"),
        }
    }

    pub fn check_log_file(&mut self, cluster: Cluster<'_>, index: usize, log: ControlLogId) {
        let Some(file) = cluster.nodes[index].disk.read_log_file(log) else { return };
        let expected = self.committees.get(log.0 as usize).map(|committee| committee.get_root());
        assert_eq!(Some(file.committee), expected, "P3: node {index} has another committee for log {log}");
        if index < cluster.parameters.committee_size
            && log.0 > 0
            && file.decisions.is_empty()
            && cluster.nodes[index].disk.read_log_file(log - 1).is_none()
        {
            cluster.increment_counter("epoch_jumps");
        }
        for decision in &file.decisions {
            let (position, hash) = decision.get_decision().expect("log: a stored quorum is no decision");
            self.record_decision(cluster, position, hash);
        }
    }
}

/// Reads an endorsed object from any disk.
fn find_object<T: ObjectKind>(cluster: Cluster<'_>, hash: Hash) -> Arc<T> {
    let mut disks = cluster.nodes.iter().map(|node| node.disk.ignore_corruption());
    let object = disks.find_map(|disk| T::read_from(&disk, hash, Origin::OwnStore).ok());
    object.unwrap_or_else(|| panic!("storage: no node has {:?}", T::build_id(hash)))
}
