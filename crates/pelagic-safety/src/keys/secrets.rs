//! Erasable secrets, and the handles through which background jobs use them without seeing them.

use std::io;
use std::sync::Arc;

use pelagic_crypto::bls::{PublicKey, sign_message};
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::SecretScalar;
use pelagic_dkg::{
    Complaint, Dealing, DealingExcerpt, DecryptionKey, EncryptedSubShare, Registration, ShareSources,
};
use pelagic_types::aggregate::Aggregate;
use pelagic_types::bytes::{Bytes, Hash};
use pelagic_types::completion::{CeremonyParameters, Completion, HashedCompletion};
use pelagic_types::entry::KeyRegistration;
use pelagic_types::identifiers::CeremonyId;
use pelagic_types::identity::IdentityKeys;
pub use pelagic_types::secret_name::SecretName;
use pelagic_types::statement::Claim;
use pelagic_types::store::SecretStore;

use crate::completions::{CheckedCompletion, Proof};

/// A secret in memory. Its bytes are zeroized with its last reference.
#[derive(Clone)]
pub(crate) enum Secret {
    /// A share, dealer seed, launch key, floor or repair record, with its G2 public key.
    Scalar(Arc<SecretScalar>, Bytes<96>),
    /// A decryption key, with its encryption key.
    Key(Arc<DecryptionKey>, Bytes<48>),
}

/// Lets a job pass the secrets' files to this module without being able to use them.
#[derive(Clone, Copy)]
pub struct SecretAccess<'a>(pub(crate) &'a dyn SecretStore);

/// A secret that is not on the disk yet.
pub struct NewSecret(pub(crate) SecretName, pub(crate) Secret);

/// A secret that is durable.
pub struct StoredSecret(pub(crate) SecretName, pub(crate) Secret);

/// Deals one share or seed.
pub struct DealerKey {
    pub(crate) identity: Arc<IdentityKeys>,
    pub(crate) secret: Arc<SecretScalar>,
}

/// Receives sub-shares with one durable decryption key.
pub struct ReceiverSecret {
    pub(crate) identity: Arc<IdentityKeys>,
    /// The position for which it was made, if it is a fresh key.
    pub(crate) position: Option<CeremonyId>,
    pub(crate) key: Arc<DecryptionKey>,
}

/// The signature on a dealing whose sub-share is valid. Only the signer can release it (S5, S9).
pub struct Acknowledgement {
    pub(crate) ceremony: CeremonyId,
    pub(crate) sub_share: EncryptedSubShare,
    pub(crate) signature: Bytes<96>,
}

/// The signature on an aggregate that `sub_shares` match. Only the signer can release it (S5, S9).
pub struct AggregateAcknowledgement {
    pub(crate) ceremony: CeremonyId,
    pub(crate) sub_shares: Vec<EncryptedSubShare>,
    pub(crate) signature: Bytes<96>,
}

impl Secret {
    pub fn from_scalar(scalar: SecretScalar) -> Self {
        let public_key = Bytes(PublicKey::from_secret(&scalar).to_bytes());
        Self::Scalar(Arc::new(scalar), public_key)
    }

    pub fn get_encryption_key(&self) -> Option<Bytes<48>> {
        match self {
            Self::Key(_, encryption_key) => Some(*encryption_key),
            Self::Scalar(..) => None,
        }
    }

    pub fn from_bytes(name: SecretName, bytes: &[u8; 32]) -> Option<Self> {
        match name {
            SecretName::Share { .. }
            | SecretName::DealerSeed(_)
            | SecretName::LaunchKey
            | SecretName::Floor(_)
            | SecretName::RepairRecord { .. } => SecretScalar::from_bytes(bytes).map(Self::from_scalar),
            _ => DecryptionKey::from_bytes(bytes).map(|key| {
                let encryption_key = Bytes(key.get_encryption_key());
                Self::Key(Arc::new(key), encryption_key)
            }),
        }
    }
}

impl<'a> SecretAccess<'a> {
    pub fn new(store: &'a dyn SecretStore) -> Self {
        Self(store)
    }
}

impl NewSecret {
    pub fn write_to(self, store: SecretAccess<'_>) -> io::Result<StoredSecret> {
        let bytes = match &self.1 {
            Secret::Scalar(scalar, _) => scalar.to_bytes(),
            Secret::Key(key, _) => key.to_bytes(),
        };
        store.0.write_secret(&self.0.to_string(), &*bytes).map(|()| StoredSecret(self.0, self.1))
    }
}

impl DealerKey {
    /// Returns the same dealing after any restart.
    pub fn derive_dealing(&self, parameters: &CeremonyParameters, dealer: u16) -> Dealing {
        parameters.ceremony.derive_dealing(dealer, &self.identity.authentication_key, &self.secret)
    }

    /// Encrypts, with fresh randomness, the sub-share of each receiver outside `bitmap` to its key in the Open.
    /// Returns `None` unless `acknowledgements` is the signature of `bitmap`.
    pub fn complete_dealing(
        &self,
        parameters: &CeremonyParameters,
        dealing: Arc<Dealing>,
        late_receivers: Vec<u16>,
        bitmap: Vec<u8>,
        acknowledgements: Bytes<48>,
        rng: &mut RandomGenerator,
    ) -> Option<CheckedCompletion> {
        let receivers = parameters.list_unacknowledged(&bitmap);
        let encryption = parameters.ceremony.encrypt_verifiably(&dealing, &self.secret, &receivers, rng);
        let late_receivers = if receivers.is_empty() { Vec::new() } else { late_receivers };
        let dealing_hash = Bytes(dealing.get_hash());
        let unsigned = Completion {
            dealing_hash,
            late_receivers,
            bitmap,
            acknowledgements,
            encryption,
            signature: Bytes([0; 80]),
        };
        let signature = self.identity.authentication_key.sign_message(&unsigned.compute_signed_digest().0);
        let completion = HashedCompletion::new(Completion { signature: Bytes(signature), ..unsigned });
        let is_valid = parameters.verify_coverage(&[(&dealing, &completion)], rng) == [true];
        is_valid.then(|| CheckedCompletion::new(parameters, dealing, completion, Proof::Verified))
    }
}

impl ReceiverSecret {
    /// Registers this key for the position for which it was made.
    pub fn create_registration(
        &self,
        genesis_hash: &Hash,
        needs_share: bool,
        rng: &mut RandomGenerator,
    ) -> KeyRegistration {
        let position = self.position.expect("K1: only a fresh key is registered");
        let owner = self.identity.derive_peer_id();
        let context = KeyRegistration::compute_context(genesis_hash, &owner, position, needs_share);
        let proof = Registration::create(&context, &self.key, &self.identity.authentication_key, rng);
        KeyRegistration { needs_share, proof }
    }

    /// Returns an acknowledgement or a complaint for each of `dealings`.
    pub fn check_dealings(
        &self,
        parameters: &CeremonyParameters,
        receiver: u16,
        dealings: &[&Dealing],
        rng: &mut RandomGenerator,
    ) -> (Vec<Acknowledgement>, Vec<Complaint>) {
        self.assert_named(parameters, receiver);
        let complaints = parameters.ceremony.check_sub_shares(receiver, &self.key, dealings, rng);
        let is_valid = |dealing: &&&Dealing| {
            complaints.iter().all(|complaint| complaint.dealing_hash != dealing.get_hash())
        };
        let acknowledge = |dealing: &&Dealing| {
            let claim = Claim::Acknowledgement { dealing_hash: Bytes(dealing.get_hash()) };
            let signature =
                sign_message(&self.identity.vote_key, &claim.hash_to_curve(&parameters.genesis_hash));
            Acknowledgement {
                ceremony: parameters.open.header.ceremony,
                sub_share: dealing.get_encrypted_sub_share(receiver),
                signature: Bytes(signature.to_uncompressed()),
            }
        };
        (dealings.iter().filter(is_valid).map(acknowledge).collect(), complaints)
    }

    /// Returns an acknowledgement if `excerpts`, each from its dealer, yield the share of `receiver` in `aggregate` (K11).
    pub fn check_aggregate(
        &self,
        parameters: &CeremonyParameters,
        receiver: u16,
        aggregate: &Aggregate,
        excerpts: &[DealingExcerpt],
        rng: &mut RandomGenerator,
    ) -> Option<AggregateAcknowledgement> {
        self.assert_named(parameters, receiver);
        let record = aggregate.build_record(parameters)?;
        let sharing = parameters.ceremony.decode_sharing(&record.public_sharing)?;
        let sub_shares = Vec::from_iter(excerpts.iter().map(|excerpt| excerpt.sub_share));
        // The share is later derived from the stored sub-shares of the dealings that the transcript names.
        let names = record.transcript.dealings.iter().map(|named| (named.dealer, named.dealing_hash.0));
        let is_valid = names
            .eq(sub_shares.iter().map(|sub_share| (sub_share.dealer, sub_share.dealing_hash)))
            && parameters.ceremony.check_excerpts(receiver, &self.key, excerpts, &sharing, rng);
        is_valid.then(|| {
            let claim = Claim::Aggregate { transcript_root: record.encode().0 };
            let signature =
                sign_message(&self.identity.vote_key, &claim.hash_to_curve(&parameters.genesis_hash));
            AggregateAcknowledgement {
                ceremony: record.ceremony,
                sub_shares,
                signature: Bytes(signature.to_uncompressed()),
            }
        })
    }

    fn assert_named(&self, parameters: &CeremonyParameters, receiver: u16) {
        let named_key = parameters.open.keys[usize::from(receiver)].get_encryption_key();
        assert_eq!(named_key, Some(Bytes(self.key.get_encryption_key())), "S9: the Open names this key");
    }

    /// Derives and stores the share of the sharing `root`. The result is empty if `sources` do not yield it, or if it has
    /// been erased (S10): the authentication key outlives that share, and a restored store has the other sources.
    pub fn recover_share(
        &self,
        store: SecretAccess<'_>,
        ceremony: CeremonyId,
        root: Hash,
        sources: &ShareSources<'_>,
    ) -> io::Result<Vec<StoredSecret>> {
        let Ok(share) = sources.recover_share(&self.key) else { return Ok(Vec::new()) };
        store_share(store, ceremony, root, share)
    }
}

/// Stores `share` of the sharing `root`, unless it has been erased (S10).
pub(crate) fn store_share(
    store: SecretAccess<'_>,
    ceremony: CeremonyId,
    root: Hash,
    share: SecretScalar,
) -> io::Result<Vec<StoredSecret>> {
    let name = SecretName::Share { ceremony, root };
    if store.0.has_erased_secret(&name.to_string(), &*share.to_bytes()) {
        return Ok(Vec::new());
    }
    Ok(vec![NewSecret(name, Secret::from_scalar(share)).write_to(store)?])
}

impl Acknowledgement {
    pub fn get_dealer(&self) -> u16 {
        self.sub_share.dealer
    }
}
