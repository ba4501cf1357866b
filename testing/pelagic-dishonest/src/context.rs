//! What every strategy can use: the validator's keys and files, and a queue of outgoing messages.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use pelagic_certificate::compute_receipt_digest;
use pelagic_crypto::bls::{HashedMessage, PublicKey, sign_message};
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::SecretScalar;
use pelagic_crypto::schnorr::AuthenticationSecretKey;
use pelagic_crypto::sha256::compute_sha256;
use pelagic_protocol::types::completion::CeremonyParameters;
use pelagic_protocol::types::identifiers::{CeremonyId, ControlLogId, Height, InstanceId, Position};
use pelagic_protocol::types::log_file::LogFile;
use pelagic_protocol::types::message::{AgreementMessage, MemberSignature, Message, Request, Subject};
use pelagic_protocol::types::object::{ObjectKind, Origin};
use pelagic_protocol::types::statement::Value;
use pelagic_protocol::types::store::StoredSegments;
use pelagic_protocol::{
    Block, Bytes, Committee, Effect, Genesis, Hash, IdentityKeys, PeerId, SecretName, SecretStore, Startup,
    load_ceremony,
};

use crate::coalition::Coalition;
use crate::strategy::Outgoing;

/// The limit on the length of each collection of recent blocks, votes or requests.
pub(crate) const RECENT_COUNT: usize = 128;
const STORE_IS_READABLE: &str = "the store of a dishonest validator is readable";

struct Share {
    secret: SecretScalar,
    public_key: Bytes<96>,
    ceremony: CeremonyId,
}

pub(crate) struct Context {
    pub genesis: Arc<Genesis>,
    pub keys: Arc<IdentityKeys>,
    /// It is never erased here.
    launch_key: Option<SecretScalar>,
    pub own_peer: PeerId,
    pub coalition: Coalition,
    pub rng: RandomGenerator,
    pub now: Duration,
    /// The admitted peers other than this validator.
    pub peers: Vec<PeerId>,
    /// The payloads that are served in place of the wrapped validator's.
    pub forged_responses: BTreeMap<Request, Vec<u8>>,
    /// What the running strategy has sent.
    pub staged: Vec<Outgoing>,
    store: Arc<dyn SecretStore>,
    /// By release time, then in order of insertion.
    scheduled: BTreeMap<(Duration, u64), Effect>,
    scheduled_count: u64,
    blocks: BTreeSet<Block>,
    /// Every share ever read, by transcript root. None is erased.
    shares: BTreeMap<Hash, Share>,
    committees: BTreeMap<ControlLogId, Arc<Committee>>,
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

impl Context {
    pub fn new(startup: &Startup, store: Arc<dyn SecretStore>, now: Duration) -> Self {
        let own_peer = startup.keys.derive_peer_id();
        let mut secrets = store.read_secrets().expect(STORE_IS_READABLE).into_iter();
        let launch_key =
            secrets.find(|(name, _)| SecretName::parse_name(name) == Some(SecretName::LaunchKey));
        Self {
            launch_key: launch_key
                .and_then(|(_, bytes)| SecretScalar::from_bytes(bytes[..].try_into().ok()?)),
            genesis: startup.genesis.clone(),
            keys: startup.keys.clone(),
            own_peer,
            coalition: Coalition {
                keys: [(own_peer, startup.keys.clone())].into(),
                victims: BTreeSet::new(),
            },
            store,
            rng: RandomGenerator::from_seed(compute_sha256(&startup.seed)),
            now,
            peers: Vec::new(),
            forged_responses: BTreeMap::new(),
            staged: Vec::new(),
            scheduled: BTreeMap::new(),
            scheduled_count: 0,
            blocks: BTreeSet::new(),
            shares: BTreeMap::new(),
            committees: BTreeMap::from([(ControlLogId::GENESIS, startup.genesis.committee.clone())]),
        }
    }

    /// Returns the bytes of `chunk`, if the history has them.
    pub fn read_chunk(&self, chunk: &pelagic_segment::Chunk) -> Option<Vec<u8>> {
        chunk.read_bytes(&StoredSegments(&*self.store)).expect(STORE_IS_READABLE)
    }

    pub fn forward_message(&mut self, outgoing: Outgoing) {
        if !outgoing.recipients.is_empty() {
            self.staged.push(outgoing);
        }
    }

    pub fn send_message(&mut self, recipients: Vec<PeerId>, message: impl Into<Message>) {
        self.forward_message(Outgoing::new(recipients, message));
    }

    /// Sends `payload` in place of the message of `outgoing`, bypassing the remaining strategies.
    pub fn schedule_payload(&mut self, outgoing: Outgoing, payload: Vec<u8>) {
        let Outgoing { recipients, lane, delay, .. } = outgoing;
        self.scheduled_count += 1;
        let effect = Effect::Send { recipients, lane, payload: payload.into() };
        self.scheduled.insert((self.now.saturating_add(delay), self.scheduled_count), effect);
    }

    pub fn pop_due_effect(&mut self) -> Option<Effect> {
        self.scheduled.first_entry().filter(|entry| entry.key().0 <= self.now).map(|entry| entry.remove())
    }

    pub fn get_deadline(&self) -> Duration {
        self.scheduled.keys().next().map_or(Duration::MAX, |(release_time, _)| *release_time)
    }

    pub fn set_peers(&mut self, peers: impl Iterator<Item = PeerId>) {
        self.peers = peers.filter(|peer| *peer != self.own_peer).collect();
    }

    pub fn list_other_members(&self, committee: &Committee) -> Vec<PeerId> {
        let members = committee.get_members().iter().map(|member| member.transport_key);
        members.filter(|peer| *peer != self.own_peer).collect()
    }

    /// Returns a random index below `count`, which must be positive.
    pub fn draw_index(&mut self, count: usize) -> usize {
        (self.rng.generate_u64() % count as u64) as usize
    }

    pub fn record_block(&mut self, block: Block) {
        self.blocks.insert(block);
        if self.blocks.len() > RECENT_COUNT {
            self.blocks.pop_first();
        }
    }

    /// Returns the instance in which `block` is a candidate.
    pub fn get_instance(&self, block: &Block) -> InstanceId {
        let is_first = block.height == self.genesis.schedule.first_height;
        let parent = if is_first { Hash::ZERO } else { block.parent_hash };
        InstanceId::Block { height: Height(block.height), parent }
    }

    /// Returns the submitted blocks of `instance`.
    pub fn list_values(&self, instance: InstanceId) -> Vec<Value> {
        self.blocks
            .iter()
            .filter(|block| self.get_instance(block) == instance)
            .map(Value::from_block)
            .collect()
    }

    /// Signs `subject` with the vote key, or with the share of `sharing` if that is set.
    pub fn sign_subject(&mut self, subject: &Subject, sharing: Option<Hash>) -> Option<MemberSignature> {
        let genesis = self.genesis.clone();
        let message = match subject {
            Subject::Statement(statement) => statement.hash_to_curve(&genesis.hash),
            Subject::Certificate { quorum, sharing } => {
                let committee = self.load_committee(subject.get_position())?;
                let body = quorum.build_certificate_body(&genesis, &committee, *sharing)?;
                HashedMessage::hash(&body.compute_digest(&genesis.chain_id))
            }
            Subject::Receipt { certificate, .. } => HashedMessage::hash(&compute_receipt_digest(
                &certificate.0.body.compute_digest(&genesis.chain_id),
            )),
        };
        let (key, share_key) = match sharing {
            Some(root) => self.load_share(root).map(|share| (&share.secret, Some(share.public_key)))?,
            None if matches!(subject, Subject::Statement(statement) if genesis.needs_launch_key(statement)) => {
                (self.launch_key.as_ref()?, None)
            }
            None => (&self.keys.vote_key, None),
        };
        Some(MemberSignature { point: Bytes(sign_message(key, &message).to_uncompressed()), share_key })
    }

    /// Sends a valid signature on `subject`, unless that needs a share that this validator never had.
    pub fn send_signature(&mut self, recipients: Vec<PeerId>, subject: Subject) {
        if let Some(signature) = self.sign_subject(&subject, subject.get_sharing()) {
            let message = AgreementMessage::Signature {
                subject,
                signature,
                outcomes: Vec::new(),
                sources: Vec::new(),
                is_retry: false,
            };
            self.send_message(recipients, message);
        }
    }

    /// Returns the first stored secret whose name `is_match` accepts.
    pub fn read_secret(&self, is_match: impl Fn(SecretName) -> bool) -> Option<(SecretName, [u8; 32])> {
        self.store.read_secrets().expect(STORE_IS_READABLE).into_iter().find_map(|(name, contents)| {
            SecretName::parse_name(&name).filter(|name| is_match(*name)).zip(contents[..].try_into().ok())
        })
    }

    /// Retains the share of `root`, and returns the root of the retained share that precedes it.
    pub fn find_previous_sharing(&mut self, root: Hash) -> Option<Hash> {
        let ceremony = self.load_share(root)?.ceremony;
        let earlier = self.shares.iter().filter(|(_, share)| share.ceremony < ceremony);
        earlier.max_by_key(|(_, share)| share.ceremony).map(|(root, _)| *root)
    }

    /// Returns the share of `root` as a Schnorr key.
    pub fn load_share_key(&mut self, root: Hash) -> Option<AuthenticationSecretKey> {
        AuthenticationSecretKey::from_scalar(self.load_share(root)?.secret.clone())
    }

    /// Returns the committee that decides `position`.
    pub fn load_committee(&mut self, position: Position) -> Option<Arc<Committee>> {
        let log = self.genesis.schedule.compute_log(position);
        if !self.committees.contains_key(&log) {
            let root = LogFile::read_from(&*self.store, log).expect(STORE_IS_READABLE)?.committee;
            let known = self.committees.values().find(|known| known.get_root() == root).cloned();
            self.committees.insert(log, known.or_else(|| self.read_object(root))?);
        }
        self.committees.get(&log).cloned()
    }

    pub fn read_object<T: ObjectKind>(&self, hash: Hash) -> Option<Arc<T>> {
        T::read_from(&*self.store, hash, Origin::OwnStore).ok()
    }

    pub fn read_ceremony(&self, ceremony: CeremonyId) -> Option<CeremonyParameters> {
        load_ceremony(&*self.store, self.genesis.hash, ceremony).ok()?
    }

    fn load_share(&mut self, root: Hash) -> Option<&Share> {
        if !self.shares.contains_key(&root)
            && let Some((SecretName::Share { ceremony, .. }, bytes)) = self
                .read_secret(|name| matches!(name, SecretName::Share { root: stored, .. } if stored == root))
        {
            let secret = SecretScalar::from_bytes(&bytes)?;
            let public_key = Bytes(PublicKey::from_secret(&secret).to_bytes());
            self.shares.insert(root, Share { secret, public_key, ceremony });
        }
        self.shares.get(&root)
    }
}
