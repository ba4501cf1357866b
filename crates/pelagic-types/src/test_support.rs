//! A committee with known keys, and an in-memory store, for unit tests.

use std::sync::Arc;

use pelagic_certificate::Certificate;
use pelagic_crypto::bls::{PublicKey, UncheckedSignature, sign_message};
use pelagic_crypto::g1::G1Affine;
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::SecretScalar;
use pelagic_crypto::threshold::aggregate_signatures;
use pelagic_dkg::{PublicSharing, Registration};

use crate::block::Block;
use crate::bytes::{Bytes, Hash};
use crate::entry::{KeyRegistration, OpenHeader, OpenVersion};
use crate::genesis::{GENESIS_VERSION, Genesis, GenesisFile};
use crate::hasher::Hasher;
use crate::identifiers::{ControlLogId, Height, InstanceId, LogPosition, PeerId, View};
use crate::identity::{IdentityKeys, IdentityScope, LaunchKey, PublicIdentity};
pub use crate::memory_store::MemoryStore;
use crate::message::MemberSignature;
use crate::report::CeremonyKind;
use crate::statement::{QuorumCertificate, Statement, Value, Vote, build_bitmap};
use crate::verified::Verified;

/// The root of the sharing of epoch 0.
pub const SHARING: Hash = Bytes([7; 32]);

/// A chain with 100 heights per epoch.
pub struct Fixture {
    pub genesis: Arc<Genesis>,
    pub keys: Vec<Arc<IdentityKeys>>,
    pub launch_keys: Vec<SecretScalar>,
    pub group_secret: SecretScalar,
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

impl Fixture {
    pub fn new(committee_size: usize) -> Self {
        let rng = &mut create_rng();
        let keys: Vec<_> = (0..committee_size).map(|_| Arc::new(IdentityKeys::generate(rng))).collect();
        let group_secret = SecretScalar::generate(rng);
        let launch_keys = Vec::from_iter(keys.iter().map(|_| SecretScalar::generate(rng)));
        let members = keys.iter().zip(&launch_keys).map(|(keys, launch_key)| {
            keys.sign_identity(
                "host:1".into(),
                IdentityScope::Founder(LaunchKey::from_secret(launch_key)),
                None,
                1,
            )
        });
        let genesis = Arc::new(Genesis::new(Self::create_genesis_file(members.collect())).unwrap());
        Self { genesis, keys, launch_keys, group_secret }
    }

    pub fn create_genesis_file(members: Vec<PublicIdentity>) -> GenesisFile {
        GenesisFile {
            version: GENESIS_VERSION,
            chain_id: "test".into(),
            first_height: 1,
            checkpoint_hash: None,
            epoch_length: 100,
            round_interval_ms: 500,
            phase_window_ms: Some(1000),
            members,
        }
    }

    pub fn get_peer(&self, index: u16) -> PeerId {
        self.genesis.committee.get_peer(index)
    }

    pub fn create_genesis_header(&self) -> OpenHeader {
        let root = self.genesis.committee.get_root();
        OpenHeader {
            kind: CeremonyKind::Genesis,
            ceremony: LogPosition::default(),
            dealers: root,
            receivers: root,
            source: Hash::ZERO,
            version: OpenVersion::V3,
        }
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
        let needs_launch_key = self.genesis.needs_launch_key(statement);
        let key = if needs_launch_key { &self.launch_keys[index] } else { &self.keys[index].vote_key };
        let signature = sign_message(key, &statement.hash_to_curve(&self.genesis.hash));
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
        let body = quorum.build_certificate_body(&self.genesis, &self.genesis.committee, SHARING).unwrap();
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
