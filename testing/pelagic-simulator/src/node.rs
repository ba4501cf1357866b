//! The validators' identities and disks, and the start of their processes.

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::time::Duration;

use pelagic_certificate::{Certificate, TrustAnchor};
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::SecretScalar;
use pelagic_dishonest::{Coalition, DishonestValidator};
use pelagic_dkg::DecryptionKey;
use pelagic_protocol::types::identifiers::CeremonyId;
use pelagic_protocol::types::message::Challenge;
use pelagic_protocol::{
    Bytes, Committee, Config, Event, Genesis, Hash, IdentityKeys, IdentityScope, Input, LaunchKey,
    NetworkConditions, PeerId, PublicIdentity, SecretName, SecretStore, Startup, StateMachine, StatusReport,
    Validator,
};

use crate::disk::{Contents, Disk};
use crate::plan::Role;
use crate::process::Process;
use crate::scheduler::{ProcessId, Scheduler};

/// Every node of a run. It dereferences to a slice.
#[derive(Default)]
pub struct Nodes {
    nodes: Vec<Node>,
    fault_bound: usize,
    indices: BTreeMap<PeerId, usize>,
}

/// One validator: its identity, its disk and, while it runs, its process.
pub struct Node {
    /// Its public keys.
    pub identity: PublicIdentity,
    /// Its secret keys.
    pub keys: Arc<IdentityKeys>,
    /// The launch key of a founder, which its disk erases.
    pub launch_key: Option<SecretScalar>,
    /// Which faults it may have.
    pub role: Role,
    /// How many invalid messages and partials it has reported.
    pub invalid_message_count: u64,
    /// The trust anchor beside its keys.
    pub anchor: Option<TrustAnchor>,
    /// By how much its chain node trails the chain, or `None` while that submits nothing.
    pub block_delay: Option<Duration>,
    /// The setting of its next start.
    pub retain_transcripts: bool,
    /// Its answers to `Input::Challenge`.
    pub freshness_proofs: Vec<(Challenge, Bytes<48>)>,
    /// Every identity that it has signed, oldest first.
    pub(crate) identities: Vec<PublicIdentity>,
    /// Whether its operator has stopped it after its retirement.
    pub(crate) is_decommissioned: bool,
    pub(crate) disk: Disk,
    pub(crate) process: Option<Process>,
    /// It changes at each start and crash.
    pub(crate) id: ProcessId,
    pub(crate) has_lost_disk: bool,
}

impl Node {
    /// Does what `keygen` and the first start do. A founder has no `genesis_hash`.
    fn new(index: usize, genesis_hash: Option<Hash>, entropy: &mut RandomGenerator) -> Self {
        let (keys, disk) = (Arc::new(IdentityKeys::generate(entropy)), Disk::default());
        let secret = SecretScalar::generate(entropy);
        let scope = genesis_hash
            .map_or_else(|| IdentityScope::Founder(LaunchKey::from_secret(&secret)), IdentityScope::Chain);
        let names = [
            Some(SecretName::Floor(Default::default())),
            genesis_hash.is_none().then_some(SecretName::LaunchKey),
        ];
        disk.lock_contents()
            .secrets
            .extend(names.into_iter().flatten().map(|name| (name.to_string(), secret.to_bytes().to_vec())));
        let identity = keys.sign_identity(format!("node-{index}.invalid:1"), scope, None, 1);
        Self {
            identities: vec![identity.clone()],
            identity,
            keys,
            launch_key: genesis_hash.is_none().then_some(secret),
            role: Role::Correct,
            invalid_message_count: 0,
            anchor: None,
            block_delay: Some(Duration::ZERO),
            retain_transcripts: false,
            freshness_proofs: Vec::new(),
            is_decommissioned: false,
            disk,
            has_lost_disk: false,
            process: None,
            id: ProcessId { index, incarnation: 0 },
        }
    }

    /// Signs its next identity, with `address`, for the chain `genesis_hash`.
    pub fn sign_identity(&mut self, address: String, genesis_hash: Hash) {
        let sequence = self.identities.len() as u64 + 1;
        self.identity = self.keys.sign_identity(address, IdentityScope::Chain(genesis_hash), None, sequence);
        self.identities.push(self.identity.clone());
    }

    /// Returns its transport key.
    pub fn get_peer(&self) -> PeerId {
        self.identity.transport_key
    }

    /// Returns whether its process is running.
    pub fn is_running(&self) -> bool {
        self.process.is_some()
    }

    /// Returns its status, if it is running.
    pub fn get_status(&self) -> Option<StatusReport> {
        Some(self.process.as_ref()?.get_status())
    }

    /// Returns whether it is running, and reports no unready reason (S15).
    pub(crate) fn is_ready(&self) -> bool {
        self.get_status().is_some_and(|status| status.diagnostics.is_ready())
    }

    /// Returns the floor on its disk (M4).
    pub fn find_floor(&self) -> Option<CeremonyId> {
        self.disk.lock_contents().find_floor()
    }

    pub(crate) fn get_network_conditions(&self) -> NetworkConditions {
        self.process.as_ref().map(Process::get_network_conditions).unwrap_or_default()
    }

    /// Returns the height that it serves to clients.
    pub fn get_published_height(&self) -> Option<u64> {
        self.process.as_ref()?.published_height
    }

    /// Returns whether a certificate of `height` would survive a power loss.
    pub fn has_durable_certificate(&self, height: u64) -> bool {
        self.disk.lock_contents().has_durable_certificate(height)
    }

    /// Returns its data directory.
    pub fn get_store(&self) -> &dyn SecretStore {
        &self.disk
    }

    /// Returns the heights that a power loss could drop from its history.
    pub fn list_unsynced_heights(&self) -> Vec<u64> {
        self.disk.lock_contents().unsynced_heights.iter().copied().collect()
    }

    /// Returns its durable journal records.
    pub fn read_journal(&self) -> Vec<Vec<u8>> {
        self.disk.lock_contents().journal.clone()
    }

    /// Returns the final certificate of `height` in its history.
    pub fn read_certificate(&self, height: u64) -> Option<Certificate> {
        Certificate::decode(self.disk.lock_contents().history.get(&height)?).ok()
    }

    pub(crate) fn is_paused(&self, now: Duration) -> bool {
        self.process.as_ref().is_some_and(|process| now < process.paused_until)
    }

    pub(crate) fn is_dishonest(&self) -> bool {
        matches!(self.role, Role::Dishonest(_))
    }

    /// Returns whether it counts toward `f`.
    pub(crate) fn is_faulty(&self) -> bool {
        self.is_dishonest() || self.has_lost_disk
    }

    pub(crate) fn has_address(&self, peer: &PeerId) -> bool {
        self.process.as_ref().is_some_and(|process| process.addresses.contains(peer))
    }

    /// Returns what its validator would start from, if `disk` were its data directory.
    pub(crate) fn build_startup(
        &self,
        genesis: &Arc<Genesis>,
        config: &Config,
        disk: &Disk,
        seed: [u8; 32],
    ) -> Startup {
        let contents = disk.lock_contents();
        Startup {
            genesis: genesis.clone(),
            keys: self.keys.clone(),
            anchor: self.anchor.clone(),
            journal_records: contents.journal.clone(),
            is_first_start: self.id.incarnation == 0,
            history_ranges: contents.list_history_ranges(),
            retain_transcripts: self.retain_transcripts,
            config: config.clone(),
            seed,
        }
    }

    pub(crate) fn start_process(
        &mut self,
        genesis: &Arc<Genesis>,
        config: &Config,
        coalition: Coalition,
        scheduler: &mut Scheduler,
    ) {
        let mut startup = self.build_startup(genesis, config, &self.disk, scheduler.entropy.generate_array());
        let undetected_height = self.disk.lock_contents().find_undetected_height();
        startup.history_ranges = self.disk.lock_contents().list_ranges_with(undetected_height);
        let validator = match self.role.clone() {
            Role::Dishonest(behavior) => {
                DishonestValidator::new(behavior, startup, Arc::new(self.disk.clone()), Duration::ZERO)
                    .map(|validator| Box::new(validator.join_coalition(coalition)) as Box<dyn StateMachine>)
            }
            _ => Validator::new(startup, &self.disk, Duration::ZERO)
                .map(|validator| Box::new(validator) as Box<dyn StateMachine>),
        };
        let validator =
            validator.unwrap_or_else(|error| panic!("restart: node {} cannot start: {error}", self.id.index));
        self.id.incarnation += 1;
        self.process = Some(Process::new(self.id, validator, scheduler.get_time()));
        if let Some(height) = undetected_height {
            self.get_process().deliver_input(scheduler, Input::HistoryLost(height..=height));
        }
    }

    pub(crate) fn get_process(&mut self) -> &mut Process {
        self.process.as_mut().expect("the node is running")
    }

    pub(crate) fn take_process(&mut self) -> Option<Process> {
        let process = self.process.take()?;
        self.id.incarnation += 1;
        Some(process)
    }

    /// Replaces its data directory by `contents`, which makes it count toward `f`.
    pub(crate) fn replace_disk(&mut self, mut contents: Contents) {
        contents.settle_last_write(false);
        *self.disk.lock_contents() = contents;
        self.has_lost_disk = true;
    }

    pub(crate) fn record_event(&mut self, event: &Event) {
        if matches!(event, Event::InvalidMessage { .. } | Event::Quarantined { .. }) {
            self.invalid_message_count += 1;
        }
    }
}

pub(crate) fn parse_key(secret: &[u8]) -> Option<DecryptionKey> {
    DecryptionKey::from_bytes(secret.try_into().ok()?)
}

impl Nodes {
    /// Creates a stopped node, and returns its index. A founder has no `genesis_hash`.
    pub(crate) fn add_node(&mut self, genesis_hash: Option<Hash>, entropy: &mut RandomGenerator) -> usize {
        let index = self.nodes.len();
        self.nodes.push(Node::new(index, genesis_hash, entropy));
        self.indices.insert(self.nodes[index].get_peer(), index);
        index
    }

    pub(crate) fn find_index(&self, peer: &PeerId) -> Option<usize> {
        self.indices.get(peer).copied()
    }

    /// Returns the indices of those `peers` that are nodes.
    pub(crate) fn find_indices(&self, peers: &[PeerId]) -> Vec<usize> {
        peers.iter().filter_map(|peer| self.find_index(peer)).collect()
    }

    pub(crate) fn list_indices(&self, is_listed: impl Fn(&Node) -> bool) -> Vec<usize> {
        self.nodes.iter().filter(|node| is_listed(node)).map(|node| node.id.index).collect()
    }

    /// Returns the node index of each member of `committee`.
    pub(crate) fn list_members(&self, committee: &Committee) -> Vec<usize> {
        committee.get_members().iter().map(|member| self.indices[&member.transport_key]).collect()
    }

    /// Sets the size of the smallest recent or coming committee.
    pub(crate) fn set_min_committee_size(&mut self, size: usize) {
        self.fault_bound = (size - 1) / 3;
    }

    pub(crate) fn get_fault_bound(&self) -> usize {
        self.fault_bound
    }

    /// Returns whether every roster tolerates one more faulty node.
    pub(crate) fn can_add_fault(&self) -> bool {
        self.list_indices(Node::is_faulty).len() < self.fault_bound
    }

    pub(crate) fn count_faulty_members(&self, committee: &Committee) -> usize {
        self.list_members(committee).into_iter().filter(|index| self.nodes[*index].is_faulty()).count()
    }
}

impl Deref for Nodes {
    type Target = [Node];

    fn deref(&self) -> &[Node] {
        &self.nodes
    }
}

impl DerefMut for Nodes {
    fn deref_mut(&mut self) -> &mut [Node] {
        &mut self.nodes
    }
}

impl<'a> IntoIterator for &'a Nodes {
    type Item = &'a Node;
    type IntoIter = std::slice::Iter<'a, Node>;

    fn into_iter(self) -> Self::IntoIter {
        self.nodes.iter()
    }
}
