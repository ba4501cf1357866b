//! A ceremony in which the test holds every participant's secrets.

use std::array::from_fn;
use std::sync::Arc;

use pelagic_crypto::batch::{compute_point_hints, decompress_points_unchecked};
use pelagic_crypto::g1::{G1Affine, G1Projective};
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::SecretScalar;
use pelagic_crypto::schnorr::AuthenticationSecretKey;
use pelagic_dkg::{
    Ceremony, Dealing, DealingContent, DealingError, DecryptionKey, Format, PublicSharing, ShareError,
    ShareSources,
};

/// The default committee size. Its quorum is [`THRESHOLD`].
pub const MEMBER_COUNT: u16 = 10;
pub const THRESHOLD: usize = 7;

/// The result of a ceremony.
pub struct Outcome {
    pub sharing: Arc<PublicSharing>,
    pub shares: Vec<SecretScalar>,
}

pub struct Fixture {
    /// The format of the result of [`Self::rebuild_ceremony`].
    pub format: Format,
    pub ceremony: Ceremony,
    pub dealer_keys: Vec<AuthenticationSecretKey>,
    pub decryption_keys: Vec<DecryptionKey>,
    pub source: Option<Outcome>,
    pub rng: RandomGenerator,
}

impl Fixture {
    pub fn new(member_count: u16, source: Option<Outcome>, mut rng: RandomGenerator) -> Self {
        let dealer_keys: Vec<_> =
            (0..member_count).map(|_| AuthenticationSecretKey::generate(&mut rng)).collect();
        let decryption_keys: Vec<_> = (0..member_count).map(|_| DecryptionKey::generate(&mut rng)).collect();
        let ceremony = Ceremony::new(
            Format::V2,
            rng.generate_array(),
            dealer_keys.iter().map(AuthenticationSecretKey::derive_public_key).collect(),
            &decryption_keys.iter().map(|key| Some(key.get_encryption_key())).collect::<Vec<_>>(),
            source.as_ref().map(|source| source.sharing.clone()),
        );
        Self { format: Format::V2, ceremony: ceremony.unwrap(), dealer_keys, decryption_keys, source, rng }
    }

    pub fn create_genesis() -> Self {
        Self::new(MEMBER_COUNT, None, RandomGenerator::from_seed([1; 32]))
    }

    pub fn create_reshare() -> Self {
        let mut genesis = Self::create_genesis();
        let dealings = genesis.create_dealings(0..MEMBER_COUNT);
        Self::new(MEMBER_COUNT, Some(genesis.derive_outcome(&dealings)), genesis.rng)
    }

    pub fn create_both_kinds() -> [Self; 2] {
        [Self::create_genesis(), Self::create_reshare()]
    }

    /// Returns the same participants' ceremony under `ceremony_id`, after `edit` has changed the receivers' keys.
    pub fn rebuild_ceremony(
        &self,
        ceremony_id: [u8; 32],
        edit: impl FnOnce(&mut Vec<Option<[u8; 48]>>),
    ) -> Result<Ceremony, pelagic_dkg::CeremonyError> {
        let mut receiver_keys =
            self.decryption_keys.iter().map(|key| Some(key.get_encryption_key())).collect();
        edit(&mut receiver_keys);
        let dealer_keys = self.dealer_keys.iter().map(AuthenticationSecretKey::derive_public_key).collect();
        Ceremony::new(
            self.format,
            ceremony_id,
            dealer_keys,
            &receiver_keys,
            self.source.as_ref().map(|source| source.sharing.clone()),
        )
    }

    /// Returns `dealer`'s share, or a new random secret at genesis.
    pub fn select_secret(&mut self, dealer: u16) -> SecretScalar {
        match &self.source {
            Some(source) => source.shares[usize::from(dealer)].clone(),
            None => SecretScalar::generate(&mut self.rng),
        }
    }

    pub fn create_dealing(&mut self, dealer: u16) -> Dealing {
        let secret = self.select_secret(dealer);
        self.ceremony.derive_dealing(dealer, &self.dealer_keys[usize::from(dealer)], &secret)
    }

    /// Returns honest dealings, as their receivers decode them.
    pub fn create_dealings(&mut self, dealers: impl IntoIterator<Item = u16>) -> Vec<Dealing> {
        let encodings: Vec<_> =
            dealers.into_iter().map(|dealer| self.create_dealing(dealer).encode()).collect();
        let encodings: Vec<_> = encodings.iter().map(Vec::as_slice).collect();
        self.ceremony.verify_dealings(&encodings, &mut self.rng).into_iter().map(Result::unwrap).collect()
    }

    /// Verifies `bytes` alone and amid valid dealings, and asserts that both give one verdict.
    pub fn verify_encoding(&mut self, bytes: &[u8]) -> Result<Dealing, DealingError> {
        let valid_bytes = self.create_dealing(0).encode();
        let mut batch = [valid_bytes.as_slice(); 12];
        batch[5] = bytes;
        let mut verdicts = self.ceremony.verify_dealings(&batch, &mut self.rng);
        let (batch_verdict, verdict) =
            (verdicts.remove(5), self.ceremony.verify_dealings(&[bytes], &mut self.rng).remove(0));
        assert!(verdicts.iter().all(Result::is_ok), "an invalid dealing affected the others");
        assert_eq!(batch_verdict.as_ref().map(Dealing::get_hash), verdict.as_ref().map(Dealing::get_hash));
        verdict
    }

    /// Recomputes the hints of `content`, signs it with its dealer's key and verifies it.
    pub fn verify_content(&mut self, content: &DealingContent) -> Result<Dealing, DealingError> {
        let hints = compute_point_hints(&decompress_points_unchecked(&content.commitments).unwrap());
        let content = DealingContent { hints, ..content.clone() };
        self.verify_encoding(&content.sign_and_encode(&self.dealer_keys[usize::from(content.dealer)]))
    }

    /// Verifies a dealing that `dealer` signed after `edit` changed it.
    pub fn verify_edited(
        &mut self,
        dealer: u16,
        edit: impl FnOnce(&mut DealingContent),
    ) -> Result<Dealing, DealingError> {
        let mut content = self.create_dealing(dealer).to_content();
        edit(&mut content);
        self.verify_content(&content)
    }

    /// Returns a second dealing of `dealer`, in which the sub-shares of `victims` are invalid.
    pub fn create_faulty_dealing(&mut self, dealer: u16, victims: &[u16]) -> Dealing {
        let secret = self.select_secret(dealer);
        let (content, _) = self.ceremony.create_faulty_content(dealer, &secret, victims, &mut self.rng);
        self.verify_encoding(&content.sign_and_encode(&self.dealer_keys[usize::from(dealer)])).unwrap()
    }

    /// Asserts that no receiver complains about `dealings`, and combines them.
    pub fn derive_outcome(&mut self, dealings: &[Dealing]) -> Outcome {
        let dealings: Vec<_> = dealings.iter().collect();
        let sharing = Arc::new(self.ceremony.derive_public_sharing(&dealings).unwrap());
        let shares = (0..).zip(&self.decryption_keys).map(|(receiver, key)| {
            assert_eq!(self.ceremony.check_sub_shares(receiver, key, &dealings, &mut self.rng), []);
            recover_acknowledged_share(receiver, key, &dealings, &sharing).unwrap()
        });
        Outcome { shares: shares.collect(), sharing }
    }
}

/// Recovers the share of a `receiver` that acknowledged all `dealings`.
pub fn recover_acknowledged_share(
    receiver: u16,
    key: &DecryptionKey,
    dealings: &[&Dealing],
    sharing: &PublicSharing,
) -> Result<SecretScalar, ShareError> {
    let content = dealings[0].to_content();
    let mut hashes =
        Vec::from_iter(dealings.iter().map(|dealing| (dealing.get_dealer(), dealing.get_hash())));
    hashes.sort_unstable();
    let sources = ShareSources {
        format: content.format,
        ceremony_id: content.ceremony_id,
        is_genesis: content.genesis_term.is_some(),
        receiver,
        dealings: &hashes,
        acknowledged: &Vec::from_iter(
            dealings.iter().map(|dealing| dealing.get_encrypted_sub_share(receiver)),
        ),
        bundle: &[],
        bundle_digest: None,
        sharing,
    };
    sources.recover_share(key)
}

pub fn encode_identity() -> [u8; 48] {
    from_fn(|index| if index == 0 { 0xc0 } else { 0 })
}

pub fn decode_point(encoding: &[u8; 48]) -> G1Projective {
    G1Affine::from_compressed_unchecked(encoding).unwrap().into()
}

/// Adds the point `(0, 2)`, which has order 3.
pub fn add_torsion(encoding: [u8; 48]) -> [u8; 48] {
    let torsion_point = decode_point(&from_fn(|index| if index == 0 { 0x80 } else { 0 }));
    (decode_point(&encoding) + torsion_point).to_affine().to_compressed()
}

/// Returns the identity, `(0, 2)` and `valid_key + (0, 2)`, each with the error that it causes as a key.
pub fn list_invalid_keys(valid_key: [u8; 48]) -> [([u8; 48], pelagic_crypto::bls::PointError); 3] {
    use pelagic_crypto::bls::PointError::{Identity, NotInSubgroup};
    [
        (encode_identity(), Identity),
        (add_torsion(encode_identity()), NotInSubgroup),
        (add_torsion(valid_key), NotInSubgroup),
    ]
}
