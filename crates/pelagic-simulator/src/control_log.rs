//! The checker's copy of the control logs, rebuilt from what the nodes write to their disks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pelagic_certificate::TrustAnchor;
use pelagic_crypto::bls::PublicKey;
use pelagic_protocol::entry::{CeremonyKey, Entry, Open};
use pelagic_protocol::object::ObjectId;
use pelagic_protocol::statement::{Multisignature, Statement};
use pelagic_protocol::{CeremonyKind, Committee, Genesis, Hash, Store};

use crate::disk::Change;
use crate::simulation::{Simulation, trace};

/// The committee root, the first sharing and the decisions of a stored log.
type LogFile = (Hash, Hash, Vec<Multisignature>);

/// An activated sharing.
pub(crate) struct Activation {
    pub root: Hash,
    pub open: Open,
}

pub(crate) struct ControlLog {
    pub anchor: Option<TrustAnchor>,
    /// The committee of each log.
    pub committees: Vec<Arc<Committee>>,
    /// In order of activation.
    pub activations: Vec<Activation>,
    /// The Open entry of the running ceremony.
    pub running: Option<Open>,
    /// When each ceremony opened.
    pub opened_at: BTreeMap<CeremonyKey, Duration>,
    pub rosters: BTreeMap<Hash, Arc<Committee>>,
    decisions: BTreeMap<(u64, usize), Hash>,
}

impl ControlLog {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            anchor: None,
            committees: vec![genesis.committee.clone()],
            activations: Vec::new(),
            running: None,
            opened_at: BTreeMap::new(),
            rosters: BTreeMap::from([(genesis.committee.get_root(), genesis.committee.clone())]),
            decisions: BTreeMap::new(),
        }
    }

    pub fn register_roster(&mut self, roster: &Arc<Committee>) {
        self.rosters.insert(roster.get_root(), roster.clone());
    }

    pub fn get_newest_log(&self) -> u64 {
        self.committees.len() as u64 - 1
    }

    pub fn get_newest_committee(&self) -> &Committee {
        &self.committees[self.committees.len() - 1]
    }

    pub fn find_activation_index(&self, root: Hash) -> Option<usize> {
        self.activations.iter().position(|activation| activation.root == root)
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

    /// Returns the name under which `entry` is counted.
    fn apply_entry(&mut self, entry: Entry, genesis: &Genesis, now: Duration) -> Option<&'static str> {
        match entry {
            Entry::Open(open) => {
                assert!(self.rosters.contains_key(&open.receivers), "log: Open names an unknown roster");
                let source = self.activations.last().map_or(Hash::ZERO, |activation| activation.root);
                assert_eq!(open.source, source, "log: Open does not name the last activated sharing");
                self.opened_at.insert(open.key, now);
                self.running = Some(open);
                None
            }
            Entry::Close(_) => None,
            Entry::Qualify(complaints) => (!complaints.is_empty()).then_some("disqualifications"),
            Entry::Activate { transcript_root, group_key } => {
                self.check_group_key(group_key.0, genesis);
                let open = self.running.take().expect("log: Activate without a running ceremony");
                let kind = open.kind;
                if kind != CeremonyKind::Refresh {
                    self.committees.push(self.rosters[&open.receivers].clone());
                }
                self.activations.push(Activation { root: transcript_root, open });
                Some(match kind {
                    CeremonyKind::Genesis => "genesis_ceremonies",
                    CeremonyKind::Handoff => "handoffs",
                    CeremonyKind::Refresh => "refreshes",
                })
            }
            Entry::CarryOver => {
                self.running = None;
                self.committees.push(self.committees[self.committees.len() - 1].clone());
                Some("carry_overs")
            }
        }
    }
}

impl Simulation {
    /// Returns the node index of each member of `committee`.
    pub fn list_members(&self, committee: &Committee) -> Vec<usize> {
        committee.get_members().iter().map(|member| self.indices[&member.transport_key]).collect()
    }

    /// Returns the committee of `epoch`, once it is sealed.
    pub fn get_committee(&self, epoch: u64) -> Option<&Arc<Committee>> {
        self.control_log.committees.get(epoch as usize + 1)
    }

    pub(crate) fn check_disk_changes(&mut self, index: usize) {
        let changes = std::mem::take(&mut self.nodes[index].disk.lock_contents().changes);
        for change in changes {
            match change {
                Change::BlobWritten(name) => {
                    if let Some(log) = name.strip_prefix("log-") {
                        self.check_log_file(index, log.parse().expect("log names end in a number"), &name);
                    }
                }
                Change::SecretErased(name) => self.check_erasure(index, &name),
            }
        }
    }

    pub(crate) fn count_stored_decisions(&self, index: usize, log: u64) -> usize {
        let blob = self.nodes[index].disk.read_blob(&format!("log-{log}")).expect("reads are infallible");
        blob.map_or(0, |blob| borsh::from_slice::<LogFile>(&blob).expect("stored blobs decode").2.len())
    }

    fn read_blob<T: borsh::BorshDeserialize>(&self, index: usize, name: &str) -> T {
        let blob = self.nodes[index].disk.read_blob(name).expect("reads are infallible");
        let blob = blob.unwrap_or_else(|| panic!("storage: node {index} lacks the blob {name}"));
        borsh::from_slice(&blob).expect("stored blobs decode")
    }

    fn check_log_file(&mut self, index: usize, log: u64, name: &str) {
        let (committee, _sharing, decisions): LogFile = self.read_blob(index, name);
        let expected = self.control_log.committees.get(log as usize).map(|committee| committee.get_root());
        assert_eq!(Some(committee), expected, "P3: node {index} has another committee for log {log}");
        for (position, decision) in decisions.iter().enumerate() {
            let Statement::Commit { value, .. } = decision.statement else { panic!("log: {decision:?}") };
            if let Some(known) = self.control_log.decisions.insert((log, position), value.hash) {
                assert_eq!(known, value.hash, "log: two decisions for entry {position} of log {log}");
                continue;
            }
            assert_eq!(log, self.control_log.get_newest_log(), "log: an entry follows the Seal");
            let entry: Entry = self.read_blob(index, &ObjectId::Entry(value.hash).get_blob_name());
            trace!(self, "entry {position} of log {log} is {:.200}", format!("{entry:?}"));
            if let Some(name) = self.control_log.apply_entry(entry, &self.genesis, self.now) {
                self.increment_counter(name);
            }
        }
    }
}
