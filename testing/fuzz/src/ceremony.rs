//! Dealings, completions, complaints, verifiable encryptions, bundles and aggregates.
//!
//! A dishonest dealer can sign anything, so these targets sign their input again, to reach the later checks.

use std::sync::{Arc, LazyLock};

use pelagic_crypto::bls::sign_message;
use pelagic_crypto::g1::G1Projective;
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::SecretScalar;
use pelagic_crypto::schnorr::AuthenticationSecretKey;
use pelagic_dkg::{
    Complaint, Dealing, DealingContent, DealingExcerpt, DecryptionKey, Format, PublicSharing, ShareError,
    ShareSources, build_bundle, compute_bundle_digest, join_bundle, split_bundle,
};
use pelagic_protocol::types::aggregate::Aggregate;
use pelagic_protocol::types::bundle_part::BundlePart;
use pelagic_protocol::types::completion::{CeremonyParameters, Completion};
use pelagic_protocol::types::entry::{Open, OpenHeader, OpenVersion, ReceiverKey};
use pelagic_protocol::types::statement::Claim;
use pelagic_protocol::{Bytes, CeremonyKind};

use crate::Seed;
use crate::network::{CHAIN, FAULTY_MEMBER, MEMBER_COUNT};
use crate::properties::{decode_bounded, decode_canonical};

/// The receivers that acknowledge no dealing.
const ABSENT_RECEIVERS: [u16; 1] = [FAULTY_MEMBER];

/// A ceremony with a quorum of correct dealers.
struct Fixture {
    parameters: CeremonyParameters,
    dealings: Vec<Dealing>,
    completions: Vec<Completion>,
    bundle: Vec<u8>,
    sharing: Arc<PublicSharing>,
    shares: Vec<SecretScalar>,
}

static GENESIS: LazyLock<Fixture> = LazyLock::new(|| {
    let rng = &mut create_generator();
    Fixture::new(None, &[(); MEMBER_COUNT as usize].map(|()| SecretScalar::generate(rng)))
});
static RESHARE: LazyLock<Fixture> =
    LazyLock::new(|| Fixture::new(Some(GENESIS.sharing.clone()), &GENESIS.shares));

fn create_generator() -> RandomGenerator {
    RandomGenerator::from_seed([3; 32])
}

fn get_dealer_key(dealer: u16) -> &'static AuthenticationSecretKey {
    &CHAIN.secrets[usize::from(dealer % MEMBER_COUNT)].0.authentication_key
}

fn get_decryption_key(receiver: u16) -> &'static DecryptionKey {
    &CHAIN.secrets[usize::from(receiver)].1
}

fn list_hashes(dealings: &[Dealing]) -> Vec<(u16, [u8; 32])> {
    dealings.iter().map(|dealing| (dealing.get_dealer(), dealing.get_hash())).collect()
}

fn sign_completion(dealer: u16, completion: Completion) -> Completion {
    let signature = Bytes(get_dealer_key(dealer).sign_message(&completion.compute_signed_digest().0));
    Completion { signature, ..completion }
}

impl Fixture {
    fn new(source: Option<Arc<PublicSharing>>, secrets: &[SecretScalar]) -> Self {
        let (committee, genesis_hash) = (&CHAIN.genesis.committee, CHAIN.genesis.hash);
        let header = OpenHeader {
            kind: if source.is_some() { CeremonyKind::Handoff } else { CeremonyKind::Genesis },
            ceremony: Default::default(),
            dealers: committee.get_root(),
            receivers: committee.get_root(),
            source: Bytes([0; 32]),
            version: OpenVersion::V3,
        };
        let keys = CHAIN
            .secrets
            .iter()
            .map(|(_, key)| ReceiverKey::Unregistered(Some(Bytes(key.get_encryption_key()))));
        let open = Open { header, keys: keys.collect() };
        let parameters =
            CeremonyParameters::new(genesis_hash, open, committee.clone(), committee.clone(), source)
                .unwrap();
        let ceremony = &parameters.ceremony;
        let complete_dealing = |(dealer, secret)| {
            let dealing = ceremony.derive_dealing(dealer, get_dealer_key(dealer), secret);
            let dealing_hash = Bytes(dealing.get_hash());
            let claim = Claim::Acknowledgement { dealing_hash }.hash_to_curve(&genesis_hash);
            let signers = CHAIN.secrets[..usize::from(FAULTY_MEMBER)].iter();
            let sum: G1Projective =
                signers.map(|(keys, _)| *sign_message(&keys.vote_key, &claim).get_point()).sum();
            let completion = Completion {
                dealing_hash,
                late_receivers: Vec::new(),
                bitmap: vec![(1 << FAULTY_MEMBER) - 1],
                acknowledgements: Bytes(sum.to_affine().to_compressed()),
                encryption: ceremony.encrypt_verifiably(
                    &dealing,
                    secret,
                    &ABSENT_RECEIVERS,
                    &mut create_generator(),
                ),
                signature: Bytes([0; 80]),
            };
            (dealing, sign_completion(dealer, completion))
        };
        let (dealings, completions): (Vec<_>, Vec<_>) =
            (0..FAULTY_MEMBER).zip(secrets).map(complete_dealing).unzip();
        let references: Vec<_> = dealings.iter().collect();
        let sharing = Arc::new(ceremony.derive_public_sharing(&references).unwrap());
        let shares = (0..MEMBER_COUNT)
            .map(|receiver| {
                let acknowledged: Vec<_> =
                    dealings.iter().map(|dealing| dealing.get_encrypted_sub_share(receiver)).collect();
                let sources = ShareSources {
                    format: Format::V2,
                    ceremony_id: ceremony.get_id(),
                    is_genesis: header.kind == CeremonyKind::Genesis,
                    receiver,
                    dealings: &list_hashes(&dealings),
                    acknowledged: &acknowledged,
                    bundle: &[],
                    bundle_digest: None,
                    sharing: &sharing,
                };
                sources.recover_share(get_decryption_key(receiver)).unwrap()
            })
            .collect();
        let encryptions = (0..)
            .zip(&completions)
            .map(|(dealer, completion)| (dealer, &ABSENT_RECEIVERS[..], &completion.encryption[..]));
        let bundle = build_bundle(Format::V2, FAULTY_MEMBER, encryptions);
        Self { parameters, dealings, completions, bundle, sharing, shares }
    }

    /// Derives the absent receiver's share from `bundle`, given a transcript that names `agreed_bundle`.
    fn recover_share(&self, bundle: &[u8], agreed_bundle: &[u8]) -> Result<SecretScalar, ShareError> {
        let ceremony_id = self.parameters.ceremony.get_id();
        let sources = ShareSources {
            format: Format::V2,
            ceremony_id,
            is_genesis: self.parameters.open.header.kind == CeremonyKind::Genesis,
            receiver: FAULTY_MEMBER,
            dealings: &list_hashes(&self.dealings),
            acknowledged: &[],
            bundle,
            bundle_digest: Some(compute_bundle_digest(&ceremony_id, FAULTY_MEMBER, agreed_bundle)),
            sharing: &self.sharing,
        };
        sources.recover_share(get_decryption_key(FAULTY_MEMBER))
    }

    /// Returns each dealer's excerpt for the last receiver. The first ones derive their sub-shares, and ignore the ciphertext.
    fn list_excerpts(&self) -> Vec<DealingExcerpt> {
        self.dealings.iter().map(|dealing| dealing.create_excerpt(FAULTY_MEMBER)).collect()
    }

    /// Asserts that dealer 0's accepted `encryption` yields the absent receiver's share.
    fn assert_decryptable(&self, encryption: &[u8]) {
        let mut bundle = build_bundle(Format::V2, FAULTY_MEMBER, [(0, &ABSENT_RECEIVERS[..], encryption)]);
        bundle.extend(&self.bundle[bundle.len()..]);
        assert_eq!(self.recover_share(&bundle, &bundle).unwrap(), self.shares[usize::from(FAULTY_MEMBER)]);
    }
}

/// Nobody can forge a dealing or blame its dealer. A signed one that is accepted encodes to the same
/// bytes, and each complaint about it verifies.
pub fn check_dealing(input: &[u8]) {
    let (content, rng) = (decode_bounded(input, DealingContent::decode_unchecked), &mut create_generator());
    for fixture in [&*GENESIS, &*RESHARE] {
        let ceremony = &fixture.parameters.ceremony;
        match ceremony.verify_dealings(&[input], rng).remove(0) {
            Ok(dealing) => {
                assert_eq!(dealing.get_hash(), fixture.dealings[usize::from(dealing.get_dealer())].get_hash())
            }
            Err(error) => assert!(!error.is_dealer_fault(), "an unsigned dealing blames its dealer: {error}"),
        }
        let Ok(content) = &content else { continue };
        let signed = content.sign_and_encode(get_dealer_key(content.dealer));
        let Ok(dealing) = ceremony.verify_dealings(&[&signed], rng).remove(0) else { continue };
        assert_eq!(dealing.encode(), signed);
        for receiver in 0..MEMBER_COUNT {
            let key = get_decryption_key(receiver);
            let is_valid = ceremony.check_sub_shares(receiver, key, &[&dealing], rng).is_empty();
            let complaint = ceremony.create_complaint(receiver, key, &dealing, rng);
            assert_eq!(ceremony.verify_complaint(&complaint, &dealing).is_err(), is_valid);
        }
    }
}

/// A completion has one encoding, and is accepted only with the real acknowledgements and a decryptable sub-share.
pub fn check_completion(input: &[u8]) {
    let Some(completion) = decode_canonical::<Completion>(input) else { return };
    let is_valid = |completion: &Completion| {
        RESHARE.parameters.verify_completion(completion, &RESHARE.dealings[0], &mut create_generator())
    };
    let original = &RESHARE.completions[0];
    assert_eq!(is_valid(&completion), completion == *original);
    let signed = sign_completion(0, completion);
    if is_valid(&signed) {
        assert_eq!((&signed.bitmap, signed.acknowledgements), (&original.bitmap, original.acknowledgements));
        RESHARE.assert_decryptable(&signed.encryption);
    }
}

/// A complaint has one encoding, and none disqualifies a correct dealer.
pub fn check_complaint(input: &[u8]) {
    let Some(complaint) = decode_canonical::<Complaint>(input) else { return };
    for dealing in &RESHARE.dealings {
        assert!(RESHARE.parameters.ceremony.verify_complaint(&complaint, dealing).is_err());
    }
}

/// An accepted verifiable encryption decrypts to the sub-share.
pub fn check_encryption(input: &[u8]) {
    let (ceremony, rng) = (&RESHARE.parameters.ceremony, &mut create_generator());
    let dealing = &RESHARE.dealings[0];
    if decode_bounded(input, |input| ceremony.verify_encryption(dealing, &ABSENT_RECEIVERS, input, rng))
        .is_ok()
    {
        RESHARE.assert_decryptable(input);
    }
}

/// A bundle survives storage. Only the agreed one is decrypted, and none yields a wrong share.
pub fn check_bundle(input: &[u8]) {
    let [common_part, own_part] = split_bundle(input);
    let stored = join_bundle(&common_part, &own_part);
    // The first byte selects the record size, of which the agreed length must be a multiple.
    let has_agreed_layout = input.len() == RESHARE.bundle.len() && input[0] == RESHARE.bundle[0];
    assert!(input.starts_with(&stored) && (!has_agreed_layout || stored == input));
    if input != RESHARE.bundle {
        assert_eq!(RESHARE.recover_share(input, &RESHARE.bundle), Err(ShareError::WrongBundle));
    }
    match RESHARE.recover_share(input, input) {
        Ok(share) => assert_eq!(share, RESHARE.shares[usize::from(FAULTY_MEMBER)]),
        Err(_) => assert_ne!(input, RESHARE.bundle),
    }
}

/// Aggregates, bundle parts and excerpts have one encoding. Excerpts pass the aggregated check only with the real
/// sub-shares, and a sharing from a peer only with the group key.
pub fn check_aggregate(input: &[u8]) {
    decode_canonical::<BundlePart>(input);
    if let Some(aggregate) = decode_canonical::<Aggregate>(input) {
        let sharing = RESHARE.parameters.ceremony.decode_sharing(&aggregate.public_sharing);
        assert!(sharing.is_none_or(|sharing| sharing.get_group_key() == GENESIS.sharing.get_group_key()));
    }
    let Some(excerpts) = decode_canonical::<Vec<DealingExcerpt>>(input) else { return };
    for fixture in [&*GENESIS, &*RESHARE] {
        let (ceremony, rng) = (&fixture.parameters.ceremony, &mut create_generator());
        let key = get_decryption_key(FAULTY_MEMBER);
        let is_valid = ceremony.check_excerpts(FAULTY_MEMBER, key, &excerpts, &fixture.sharing, rng);
        let originals = fixture.list_excerpts();
        assert!(is_valid || excerpts != originals);
        let list_ciphertexts = |excerpts: &[DealingExcerpt]| {
            Vec::from_iter(
                excerpts.iter().map(|excerpt| (excerpt.sub_share.dealer, excerpt.sub_share.ciphertext)),
            )
        };
        assert!(!is_valid || list_ciphertexts(&excerpts) == list_ciphertexts(&originals));
    }
}

fn create_false_complaint() -> Complaint {
    RESHARE.parameters.ceremony.create_complaint(
        1,
        get_decryption_key(1),
        &RESHARE.dealings[0],
        &mut create_generator(),
    )
}

/// Returns the end of a proof against a correct dealer: the offense, the Open and the source sharing.
pub fn encode_false_accusation() -> Vec<u8> {
    let CeremonyParameters { open, open_hash, .. } = &RESHARE.parameters;
    let offense = (1u8, open_hash, RESHARE.dealings[0].encode(), create_false_complaint());
    borsh::to_vec(&(offense, Some(open), Some(GENESIS.sharing.encode()))).unwrap()
}

pub fn generate_seeds() -> Vec<Seed> {
    let (dealing, completion) = (&RESHARE.dealings[0], &RESHARE.completions[0]);
    let aggregate =
        Aggregate::from_dealings(&RESHARE.parameters, &Vec::from_iter(&RESHARE.dealings)).unwrap();
    let mut seeds = vec![
        ("aggregate", borsh::to_vec(&aggregate).unwrap()),
        ("aggregate", borsh::to_vec(&GENESIS.list_excerpts()).unwrap()),
        ("aggregate", borsh::to_vec(&RESHARE.list_excerpts()).unwrap()),
        ("bundle", RESHARE.bundle.clone()),
        ("complaint", borsh::to_vec(&create_false_complaint()).unwrap()),
        ("completion", borsh::to_vec(completion).unwrap()),
        ("encryption", completion.encryption.clone()),
    ];
    for dealing in [dealing, &GENESIS.dealings[1]] {
        seeds.push(("dealing", dealing.encode()));
    }
    seeds
}
