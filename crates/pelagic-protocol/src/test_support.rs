//! A committee with known keys, and an in-memory store, for unit tests.

use std::sync::Arc;
use std::time::Duration;

use pelagic_certificate::{Certificate, TrustAnchor};
use pelagic_crypto::bls::{PublicKey, UncheckedSignature, sign_message};
use pelagic_crypto::g1::G1Affine;
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::SecretScalar;
use pelagic_crypto::threshold::aggregate_signatures;
use pelagic_dkg::{PublicSharing, Registration};

use crate::context::{Context, Environment};
use crate::finality::{Epochs, Ledger};
use crate::job::JobResult;
use crate::reconfiguration::ControlLog;
use crate::safety::{RecoveryProof, Signer};
use crate::sync::Downloader;
use crate::types::entry::{Activation, Entry, KeyRegistration, Open, OpenHeader, ReceiverKey};
use crate::types::hasher::Hasher;
use crate::types::identifiers::{ControlLogId, Height, InstanceId, LogPosition, View};
use crate::types::log_file::LogFile;
pub use crate::types::memory_store::MemoryStore;
use crate::types::message::{MemberSignature, Message, Request};
use crate::types::object::{Object, ObjectId};
use crate::types::record::Record;
use crate::types::sharing::{Sharing, Transcript, VersionedTranscript};
use crate::types::sharing_with_open::SharingWithOpen;
use crate::types::statement::{QuorumCertificate, Statement, Value, Vote, build_bitmap};
use crate::types::verified::Verified;
use crate::{
    Block, Bytes, CeremonyKind, Config, Effect, GENESIS_VERSION, Genesis, GenesisFile, Hash, IdentityKeys,
    IdentityTable, PeerId, SecretName, SecretStore, Store,
};

/// The root of the sharing of epoch 0.
pub const SHARING: Hash = Bytes([7; 32]);

/// A chain with 100 heights per epoch.
pub struct Fixture {
    pub genesis: Arc<Genesis>,
    pub keys: Vec<Arc<IdentityKeys>>,
    group_secret: SecretScalar,
}

/// The refreshes of epoch 0, each with one receiver.
pub struct SharingHistory {
    pub epochs: Epochs,
    pub sharings: Vec<SharingWithOpen>,
    /// What the next Opens name.
    pub identity_table: Option<Arc<IdentityTable>>,
    fixture: Fixture,
}

impl SharingHistory {
    pub fn new() -> Self {
        let fixture = Fixture::new(4);
        Self { epochs: fixture.create_epochs(), sharings: Vec::new(), identity_table: None, fixture }
    }

    /// Decides an Open that names `key`.
    pub fn open_ceremony(&mut self, key: Option<Bytes<48>>) -> Entry {
        let header = OpenHeader {
            kind: CeremonyKind::Refresh,
            ceremony: self.epochs.get_head(),
            dealers: Hash::ZERO,
            receivers: Hash::ZERO,
            source: Hash::ZERO,
            identity_table: self.identity_table.as_ref().map(|table| table.compute_hash()),
        };
        let entry = Entry::Open(Open { header, keys: vec![ReceiverKey::Inherited(key)] });
        self.epochs.record_entry(&entry);
        entry
    }

    /// Decides an Open that names `key`, and its Activate. Returns the name of the share.
    pub fn activate_refresh(&mut self, key: Option<Bytes<48>>) -> SecretName {
        let (ceremony, open) = (self.epochs.get_head(), Arc::new(self.open_ceremony(key)));
        let root = open.compute_hash();
        let activation = Activation { transcript_root: root, group_key: Bytes([0; 96]) };
        self.epochs.record_entry(&Entry::Activate {
            activation,
            dealers: Vec::new(),
            complaints: Vec::new(),
        });
        self.epochs.activate_refresh(ceremony.log, root, Duration::ZERO);
        let transcript = Transcript { open_hash: root, dealings: Vec::new(), bundle_digests: Vec::new() };
        let sharing = Arc::new(Sharing {
            previous_root: Hash::ZERO,
            ceremony,
            transcript: VersionedTranscript::V2(transcript),
            public: Arc::new(create_public_sharing()),
        });
        self.sharings.extend(SharingWithOpen::load_from(root, |id| match id {
            ObjectId::Sharing(_) => Some(Object::Sharing(sharing.clone())),
            ObjectId::IdentityTable(_) => self.identity_table.clone().map(Object::IdentityTable),
            _ => Some(Object::Entry(open.clone())),
        }));
        SecretName::Share { ceremony, root }
    }

    /// Makes a height final under the sharing `index`.
    pub fn finalize_sharing(&mut self, index: usize) {
        let mut body = self.fixture.create_final(1).into_inner().body;
        body.transcript_root = self.sharings[index].get_root().0;
        self.epochs.record_final(&body);
    }
}

/// Returns a sharing of four members, whose points are all the generator.
pub fn create_public_sharing() -> PublicSharing {
    let group_key = PublicKey::from_secret(&SecretScalar::generate(&mut create_rng())).to_bytes();
    let points = G1Affine::GENERATOR.to_compressed().repeat(3 + 4);
    PublicSharing::decode_unchecked(&[&[1, 0, 4][..], &group_key, &points].concat()).unwrap()
}

pub fn create_rng() -> RandomGenerator {
    RandomGenerator::from_seed([1; 32])
}

/// Returns a registration whose proof is invalid.
pub fn create_fake_registration(needs_share: bool) -> KeyRegistration {
    let proof = Registration { encryption_key: [0; 48], possession_proof: [0; 80], signature: [0; 80] };
    KeyRegistration { needs_share, proof }
}

pub fn create_position(log: u64, index: u32) -> LogPosition {
    LogPosition { log: ControlLogId(log), index }
}

/// Drains the effects, and returns the messages among them.
pub fn take_messages(context: &mut Context) -> Vec<(Vec<PeerId>, Message)> {
    let decode_send = |effect| match effect {
        Effect::Send { recipients, payload, .. } => Some((recipients, Message::decode(&payload).unwrap())),
        _ => None,
    };
    std::iter::from_fn(|| context.poll_effect()).filter_map(decode_send).collect()
}

/// Runs `require_items` in the first pass of a downloader, and returns the requests that it sends.
pub fn list_requests(
    context: &mut Context,
    require_items: impl FnOnce(&mut Context, &mut Downloader),
) -> Vec<Request> {
    let mut downloader = Downloader::default();
    require_items(context, &mut downloader);
    downloader.start_transfers(context);
    let find_request =
        |(_, message)| if let Message::Request(request) = message { Some(request) } else { None };
    take_messages(context).into_iter().filter_map(find_request).collect()
}

/// Drains the effects, and runs the jobs among them.
pub fn run_jobs(context: &mut Context, store: &dyn SecretStore) -> Vec<JobResult> {
    let run_job =
        |effect| if let Effect::RunJob(job) = effect { Some(*job.run(store).unwrap().0) } else { None };
    std::iter::from_fn(|| context.poll_effect()).filter_map(run_job).collect()
}

impl Fixture {
    pub fn new(committee_size: usize) -> Self {
        let rng = &mut create_rng();
        let keys: Vec<_> = (0..committee_size).map(|_| Arc::new(IdentityKeys::generate(rng))).collect();
        let file = GenesisFile {
            version: GENESIS_VERSION,
            chain_id: "test".into(),
            first_height: 1,
            checkpoint_hash: None,
            epoch_length: 100,
            round_interval_ms: 500,
            phase_window_ms: Some(1000),
            members: keys.iter().map(|keys| keys.derive_public_identity("host:1".into())).collect(),
        };
        Self {
            genesis: Arc::new(Genesis::new(file).unwrap()),
            keys,
            group_secret: SecretScalar::generate(rng),
        }
    }

    pub fn get_peer(&self, index: u16) -> PeerId {
        self.genesis.committee.get_peer(index)
    }

    pub fn create_environment(&self, index: u16) -> Environment {
        let own_peer = self.get_peer(index);
        let own_keys = self.keys[usize::from(index)].derive_public_keys();
        let mut environment =
            Environment::new(Duration::ZERO, Config::default(), self.genesis.clone(), own_keys);
        let mut peers: Vec<PeerId> =
            self.genesis.committee.iterate_peers().filter(|peer| *peer != own_peer).collect();
        peers.sort_unstable();
        environment.set_admitted_peers(peers.into());
        environment
    }

    pub fn create_context(&self, index: u16) -> Context {
        Context::new(self.create_environment(index), [2; 32])
    }

    pub fn create_genesis_header(&self) -> OpenHeader {
        let root = self.genesis.committee.get_root();
        OpenHeader {
            kind: CeremonyKind::Genesis,
            ceremony: LogPosition::default(),
            dealers: root,
            receivers: root,
            source: Hash::ZERO,
            identity_table: None,
        }
    }

    pub fn create_ledger(&self) -> Ledger {
        let mut ledger = Ledger::new(self.genesis.schedule, Config::default().limits, &[]);
        ledger.set_anchor(
            TrustAnchor::new("test".into(), PublicKey::from_secret(&self.group_secret), 1, 100).unwrap(),
        );
        ledger
    }

    /// Returns the start of member 0 with the anchor and an empty disk.
    pub fn create_startup(&self) -> crate::Startup {
        crate::Startup {
            genesis: self.genesis.clone(),
            keys: self.keys[0].clone(),
            anchor: self.create_ledger().get_anchor().map(|anchor| (**anchor).clone()),
            journal_records: Vec::new(),
            history_ranges: Vec::new(),
            retain_transcripts: false,
            config: Default::default(),
            seed: [0; 32],
        }
    }

    /// Returns epoch 0 with the sharing [`SHARING`].
    pub fn create_epochs(&self) -> Epochs {
        let mut epochs = Epochs::default();
        epochs.insert_epoch(
            ControlLogId(1),
            self.genesis.committee.clone(),
            SHARING,
            &self.keys[0].derive_public_keys(),
        );
        epochs
    }

    /// Returns the empty log of epoch 0.
    pub fn create_log(&self, context: &Context, store: &dyn Store) -> ControlLog {
        let file =
            LogFile { committee: self.genesis.committee.get_root(), sharing: SHARING, decisions: Vec::new() };
        file.write_to(store, ControlLogId(1)).unwrap();
        let mut log = ControlLog::read_from(context, store, ControlLogId(1)..=ControlLogId(1), None).unwrap();
        log.succession.set_sealed_table(Arc::default());
        log
    }

    /// Returns a recovered signer with the journal `records`, and an arbitrary share of [`SHARING`].
    pub fn create_signer(&self, index: usize, records: &[Record]) -> Signer {
        let (store, name) =
            (MemoryStore::default(), SecretName::Share { ceremony: create_position(0, 0), root: SHARING });
        store.write_secret(&name.to_string(), &[1; 32]).unwrap();
        let mut signer = Signer::new(
            self.genesis.clone(),
            self.keys[index].clone(),
            &store,
            records,
            0,
            Config::default().limits.max_withheld_messages,
        )
        .unwrap();
        self.start_signing(&mut signer);
        signer
    }

    pub fn start_signing(&self, signer: &mut Signer) {
        let hasher = &mut Hasher::new(self.genesis.clone());
        signer.start_signing(
            RecoveryProof::new_unchecked(),
            hasher,
            &self.create_ledger(),
            &Epochs::default(),
        );
    }

    /// Returns the block of `branch` at `height`, whose parent is on `parent_branch`. Lower branches have lower hashes.
    pub fn create_block(&self, height: u64, branch: u8, parent_branch: u8) -> Block {
        let build_hash = |height: u64, branch: u8| {
            let mut hash = [branch; 32];
            hash[24..].copy_from_slice(&height.to_be_bytes());
            Bytes(hash)
        };
        Block {
            height,
            round: height,
            block_hash: build_hash(height, branch),
            parent_hash: build_hash(height - 1, parent_branch),
        }
    }

    pub fn create_vote(&self, block: &Block, view: u32) -> Vote {
        let parent = if block.height == 1 { Hash::ZERO } else { block.parent_hash };
        Vote {
            instance: InstanceId::Block { height: Height(block.height), parent },
            view: View(view),
            value: Value::from_block(block),
        }
    }

    pub fn sign_statement(&self, index: usize, statement: &Statement) -> MemberSignature {
        let signature =
            sign_message(&self.keys[index].vote_key, &statement.hash_to_curve(&self.genesis.hash));
        MemberSignature { point: Bytes(signature.to_uncompressed()), share_key: None }
    }

    /// Returns the quorum of all members.
    pub fn create_quorum(&self, statement: Statement) -> Verified<QuorumCertificate> {
        let size = self.genesis.committee.get_size();
        let sign_as = |index| {
            UncheckedSignature::from_uncompressed(&self.sign_statement(index, &statement).point.0).unwrap()
        };
        let signature = aggregate_signatures(&(0..self.keys.len()).map(sign_as).collect::<Vec<_>>()).unwrap();
        Verified::from_fixture(QuorumCertificate {
            statement,
            bitmap: build_bitmap(size, 0..size),
            signature: Bytes(signature.to_bytes()),
        })
    }

    pub fn create_certificate(&self, block: &Block) -> Verified<Certificate> {
        let quorum = self.create_quorum(Statement::Vote(self.create_vote(block, 0)));
        let body =
            quorum.build_certificate_body(&self.genesis, self.genesis.committee.get_root(), SHARING).unwrap();
        let signature =
            sign_message(&self.group_secret, &Hasher::new(self.genesis.clone()).hash_certificate(&body));
        Verified::from_fixture(Certificate { body, signature: signature.to_bytes(), receipt: None })
    }

    /// Returns the final certificate of `height` on branch 0.
    pub fn create_final(&self, height: u64) -> Verified<Certificate> {
        self.finalize_block(&self.create_block(height, 0, 0))
    }

    pub fn finalize_block(&self, block: &Block) -> Verified<Certificate> {
        let certificate = self.create_certificate(block).into_inner();
        let receipt = sign_message(
            &self.group_secret,
            &Hasher::new(self.genesis.clone()).hash_receipt(&certificate.body),
        );
        Verified::from_fixture(Certificate { receipt: Some(receipt.to_bytes()), ..certificate })
    }
}
