//! Signers, ledgers and epochs for unit tests.

use std::sync::Arc;
use std::time::Duration;

use pelagic_certificate::TrustAnchor;
use pelagic_crypto::bls::PublicKey;
use pelagic_types::bytes::{Bytes, Hash};
use pelagic_types::config::Config;
use pelagic_types::entry::{Activation, Entry, Open, OpenHeader, OpenVersion, ReceiverKey};
use pelagic_types::hasher::Hasher;
use pelagic_types::height_limits::HeightLimits;
use pelagic_types::identifiers::ControlLogId;
use pelagic_types::object::{Object, ObjectId};
use pelagic_types::record::Record;
use pelagic_types::report::CeremonyKind;
use pelagic_types::sharing::{Sharing, Transcript, VersionedTranscript};
use pelagic_types::sharing_with_open::SharingWithOpen;
use pelagic_types::store::SecretStore;
pub use pelagic_types::test_support::*;

use crate::finality::{Epochs, Ledger};
use crate::{RecoveryProof, SecretName, Signer};

/// A chain with 100 heights per epoch.
pub struct Fixture(pelagic_types::test_support::Fixture);

impl std::ops::Deref for Fixture {
    type Target = pelagic_types::test_support::Fixture;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

/// The refreshes of epoch 0, each with one receiver.
pub struct SharingHistory {
    pub epochs: Epochs,
    pub sharings: Vec<SharingWithOpen>,
    /// That of the next Opens.
    pub version: OpenVersion,
    fixture: Fixture,
}

impl SharingHistory {
    #[allow(clippy::new_without_default, reason = "it generates keys")]
    pub fn new() -> Self {
        let fixture = Fixture::new(4);
        Self { epochs: fixture.create_epochs(), sharings: Vec::new(), version: OpenVersion::V3, fixture }
    }

    /// Decides an Open that names `key`.
    pub fn open_ceremony(&mut self, key: Option<Bytes<48>>) -> Entry {
        let header = OpenHeader {
            kind: CeremonyKind::Refresh,
            ceremony: self.epochs.get_head(),
            dealers: Hash::ZERO,
            receivers: Hash::ZERO,
            source: Hash::ZERO,
            version: self.version,
        };
        let entry = Entry::Open(Open { header, keys: vec![ReceiverKey::Unregistered(key)] });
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
        let transcript =
            Transcript { open_hash: root, dealings: Vec::new(), bundle_digests: vec![Vec::new()] };
        let sharing = Arc::new(Sharing {
            previous_root: Hash::ZERO,
            ceremony,
            transcript: VersionedTranscript::V2(transcript),
            public: Arc::new(create_public_sharing()),
        });
        self.sharings.extend(SharingWithOpen::load_from(root, |id| match id {
            ObjectId::Sharing(_) => Some(Object::Sharing(sharing.clone())),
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

impl Fixture {
    pub fn new(committee_size: usize) -> Self {
        Self(pelagic_types::test_support::Fixture::new(committee_size))
    }

    pub fn create_ledger(&self) -> Ledger {
        let mut ledger = Ledger::new(self.genesis.schedule, HeightLimits::default(), &[]);
        ledger.set_anchor(
            TrustAnchor::new("test".into(), PublicKey::from_secret(&self.group_secret), 1, 100).unwrap(),
        );
        ledger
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
            &Config::default(),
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
}
