//! What every strategy can use: the validator's keys and files, and a queue of outgoing messages.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use pelagic_crypto::bls::{HashedMessage, PublicKey, Signature, sign_message};
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::SecretScalar;
use pelagic_crypto::sha256::compute_sha256;
use pelagic_protocol::entry::{CeremonyKey, Entry, Open};
use pelagic_protocol::message::{Message, Partial, ShareStep};
use pelagic_protocol::object::{ObjectId, compute_entry_hash};
use pelagic_protocol::statement::{Slot, Statement, Value};
use pelagic_protocol::{
    Block, Bytes, Committee, Effect, Genesis, Hash, IdentityKeys, Lane, PeerId, Startup, Store,
    read_epoch_report,
};

/// The limit on the length of each collection of recent blocks, votes or requests.
pub(crate) const RECENT_COUNT: usize = 128;
pub(crate) const STORE_IS_READABLE: &str = "the store of a dishonest validator is readable";

pub(crate) struct Share {
    pub secret: SecretScalar,
    root: Hash,
    public_key: Bytes<96>,
}

pub(crate) struct Context {
    pub genesis: Arc<Genesis>,
    pub keys: Arc<IdentityKeys>,
    pub own_peer: PeerId,
    pub store: Arc<dyn Store>,
    pub rng: RandomGenerator,
    pub now: Duration,
    /// The admitted peers other than this validator.
    pub peers: Vec<PeerId>,
    /// By release time, then in order of insertion.
    outgoing: BTreeMap<(Duration, u64), Effect>,
    sent_count: u64,
    blocks: BTreeSet<Block>,
    /// Every share ever read, by secret name, which sorts in ceremony order. None is erased.
    shares: BTreeMap<String, Share>,
    /// By control log.
    committees: BTreeMap<u64, Arc<Committee>>,
    forged_entries: BTreeMap<Hash, Vec<u8>>,
}

/// Splits `recipients` into the halves that receive conflicting messages.
pub(crate) fn split_recipients(mut recipients: Vec<PeerId>) -> (Vec<PeerId>, Vec<PeerId>) {
    let second_half = recipients.split_off(recipients.len() / 2);
    (recipients, second_half)
}

/// Returns `percent` of `count`, rounded up, and at most `count`.
pub(crate) fn compute_portion(count: usize, percent: u8) -> usize {
    (count * usize::from(percent)).div_ceil(100).min(count)
}

/// Drops the lowest keys of `map` beyond [`RECENT_COUNT`].
pub(crate) fn trim_map<K: Ord, V>(map: &mut BTreeMap<K, V>) {
    while map.len() > RECENT_COUNT {
        map.pop_first();
    }
}

impl Share {
    pub fn sign_partial(&self, step: ShareStep, height: u64, digest: Hash) -> Partial {
        let signed = step.compute_signed_digest(digest).0;
        let signature = Bytes(sign_message(&self.secret, &HashedMessage::hash(&signed)).to_uncompressed());
        Partial { step, height, digest, sharing: self.root, signature, share_key: self.public_key }
    }
}

impl Context {
    pub fn new(startup: &Startup, store: Arc<dyn Store>, now: Duration) -> Self {
        Self {
            genesis: startup.genesis.clone(),
            keys: startup.keys.clone(),
            own_peer: startup.keys.derive_peer_id(),
            store,
            rng: RandomGenerator::from_seed(compute_sha256(&startup.seed)),
            now,
            peers: Vec::new(),
            outgoing: BTreeMap::new(),
            sent_count: 0,
            blocks: BTreeSet::new(),
            shares: BTreeMap::new(),
            committees: BTreeMap::from([(0, startup.genesis.committee.clone())]),
            forged_entries: BTreeMap::new(),
        }
    }

    pub fn send_message(&mut self, recipients: Vec<PeerId>, message: &Message) {
        self.send_payload(Duration::ZERO, recipients, message.get_lane(), message.encode());
    }

    pub fn send_payload(&mut self, delay: Duration, recipients: Vec<PeerId>, lane: Lane, payload: Vec<u8>) {
        if !recipients.is_empty() {
            self.sent_count += 1;
            let effect = Effect::Send { recipients, lane, payload: payload.into() };
            self.outgoing.insert((self.now + delay, self.sent_count), effect);
        }
    }

    pub fn pop_due_effect(&mut self) -> Option<Effect> {
        self.outgoing.first_entry().filter(|entry| entry.key().0 <= self.now).map(|entry| entry.remove())
    }

    pub fn get_deadline(&self) -> Duration {
        self.outgoing.keys().next().map_or(Duration::MAX, |(release_time, _)| *release_time)
    }

    pub fn set_peers(&mut self, peers: impl Iterator<Item = PeerId>) {
        self.peers = peers.filter(|peer| *peer != self.own_peer).collect();
    }

    /// Returns a random index below `count`, which must be positive.
    pub fn draw_index(&mut self, count: usize) -> usize {
        (self.rng.generate_u64() % count as u64) as usize
    }

    /// Returns one random admitted peer, or none if there is none.
    pub fn draw_recipients(&mut self) -> Vec<PeerId> {
        let index = self.draw_index(self.peers.len().max(1));
        self.peers.get(index).copied().into_iter().collect()
    }

    pub fn record_block(&mut self, block: Block) {
        self.blocks.insert(block);
        if self.blocks.len() > RECENT_COUNT {
            self.blocks.pop_first();
        }
    }

    /// Returns the submitted blocks of `slot` other than `value`, or else one value that does not exist.
    pub fn list_conflicting_values(&self, slot: Slot, value: Value) -> Vec<Value> {
        let blocks =
            self.blocks.iter().filter(|block| Slot::from_block(block, &self.genesis.schedule) == slot);
        let others: Vec<Value> = blocks.map(Value::from_block).filter(|other| *other != value).collect();
        if others.is_empty() {
            vec![Value { hash: Bytes(compute_sha256(&value.hash.0)), ..value }]
        } else {
            others
        }
    }

    pub fn sign_statement(&self, statement: &Statement) -> Signature {
        sign_message(&self.keys.vote_key, &statement.hash_to_curve(&self.genesis.hash))
    }

    pub fn send_statement(&mut self, recipients: Vec<PeerId>, statement: Statement) {
        let signature = Bytes(self.sign_statement(&statement).to_uncompressed());
        self.send_message(recipients, &Message::Signed { statement, signature, is_retry: false });
    }

    /// Returns the secrets whose names start with `prefix`.
    pub fn read_secrets(&self, prefix: &str) -> Vec<(String, [u8; 32])> {
        let secrets = self.store.read_secrets().expect(STORE_IS_READABLE).into_iter();
        secrets
            .filter(|(name, _)| name.starts_with(prefix))
            .map(|(name, contents)| (name, contents[..].try_into().expect("every secret has 32 bytes")))
            .collect()
    }

    /// Returns the share of the sharing `root`, and retains it.
    pub fn load_share(&mut self, root: Hash) -> Option<&Share> {
        if self.shares.values().all(|share| share.root != root) {
            let suffix = root.to_string();
            let (name, bytes) =
                self.read_secrets("share-").into_iter().find(|(name, _)| name.ends_with(&suffix))?;
            let secret = SecretScalar::from_bytes(&bytes)?;
            let public_key = Bytes(PublicKey::from_secret(&secret).to_bytes());
            self.shares.insert(name, Share { secret, root, public_key });
        }
        self.shares.values().find(|share| share.root == root)
    }

    /// Retains the share of `root`, and returns the retained share that precedes it.
    pub fn load_previous_share(&mut self, root: Hash) -> Option<&Share> {
        self.load_share(root)?;
        self.shares.values().take_while(|share| share.root != root).last()
    }

    pub fn load_committee(&mut self, log: u64) -> Option<Arc<Committee>> {
        if !self.committees.contains_key(&log) {
            let report =
                read_epoch_report(&*self.store, &self.genesis.schedule, log - 1).expect(STORE_IS_READABLE)?;
            let known = self.committees.values().find(|known| known.get_root() == report.committee_root);
            let committee = known.cloned().unwrap_or_else(|| {
                Arc::new(Committee::new(report.members).expect("a stored committee is valid"))
            });
            self.committees.insert(log, committee);
        }
        self.committees.get(&log).cloned()
    }

    pub fn read_entry(&self, hash: Hash) -> Option<Entry> {
        self.read_entry_blob(&format!("entry-{hash}"))
    }

    /// Returns the stored Open entries of `ceremony`: the decided one, and any that were only proposed.
    pub fn read_opens(&self, ceremony: CeremonyKey) -> Vec<Open> {
        let mut names = self.store.list_blobs("entry-").expect(STORE_IS_READABLE);
        names.sort_unstable();
        let select_open = |name: &String| match self.read_entry_blob(name)? {
            Entry::Open(open) if open.key == ceremony => Some(open),
            _ => None,
        };
        names.iter().filter_map(select_open).collect()
    }

    /// Returns a proposal of the log entry in `message` after `edit`, and serves that entry from then on.
    /// Returns `None` if `message` proposes no entry, or if `edit` changes nothing.
    pub fn forge_proposal(&mut self, message: &Message, edit: impl FnOnce(&mut Entry)) -> Option<Message> {
        let &Message::Proposal { slot: slot @ Slot::Entry { .. }, view, value, .. } = message else {
            return None;
        };
        let mut entry = self.read_entry(value.hash)?;
        edit(&mut entry);
        let encoded = borsh::to_vec(&entry).expect("serialization into a vector is infallible");
        let hash = compute_entry_hash(&encoded);
        (hash != value.hash).then(|| {
            self.forged_entries.insert(hash, encoded);
            Message::Proposal { slot, view, value: Value::from_entry(hash), support: None }
        })
    }

    /// Answers `request` if it asks for a forged entry. Returns whether it did.
    pub fn serve_forged_entry(&mut self, peer: PeerId, request: &Message) -> bool {
        let &Message::FetchObject(id @ ObjectId::Entry(hash)) = request else { return false };
        let Some(encoded) = self.forged_entries.get(&hash).cloned() else { return false };
        self.send_message(vec![peer], &Message::Object { id, encoded });
        true
    }

    fn read_entry_blob(&self, name: &str) -> Option<Entry> {
        borsh::from_slice(&self.store.read_blob(name).expect(STORE_IS_READABLE)?).ok()
    }
}
