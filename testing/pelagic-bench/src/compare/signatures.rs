//! BLS signatures against blst and commonware, with signatures in G1.
//!
//! All contenders use the same keys, messages and compressed signatures. The exception is commonware's two
//! batch checks: they fix another domain separation tag, so they get signatures made under that tag.

use std::array::from_fn;

use blst::{BLST_ERROR, min_sig};
use commonware_codec::{DecodeFixed, EncodeFixed};
use commonware_cryptography::bls12381::dkg::feldman_desmedt::deal_anonymous;
use commonware_cryptography::bls12381::primitives::group::{G1, Share};
use commonware_cryptography::bls12381::primitives::ops;
use commonware_cryptography::bls12381::primitives::sharing::{Mode, Sharing};
use commonware_cryptography::bls12381::primitives::variant::{MinSig, PartialSignature};
use commonware_parallel::Sequential;
use commonware_utils::iter::NonEmpty;
use commonware_utils::{N3f1, NZU32, test_rng};
use pelagic_crypto::batch::decompress_points_unchecked;
use pelagic_crypto::bls::{
    HashedMessage, PreparedPublicKey, PublicKey, SIGNATURE_TAG, Signature, UncheckedSignature, sign_message,
};
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::SecretScalar;
use pelagic_crypto::threshold::{combine_partials, find_invalid_signatures, verify_batch};

use super::runner::{Contender, Runner};
use super::{MEMBER_COUNT, QUORUM};

const BATCH_SIZE: usize = 1000;
/// The number of distinct inputs that the threshold operations cycle through.
const INPUT_COUNT: usize = 4;

type Message = [u8; 32];

/// One sharing, in the types of Pelagic and of commonware.
struct Committee {
    shares: Vec<SecretScalar>,
    keys: Vec<PublicKey>,
    peer_shares: Vec<Share>,
    peer_sharing: Sharing<MinSig>,
}

impl Committee {
    fn generate() -> Self {
        let (peer_sharing, peer_shares) =
            deal_anonymous::<MinSig, N3f1>(test_rng(), Mode::NonZeroCounter, NZU32!(MEMBER_COUNT.into()));
        peer_sharing.precompute_partial_publics();
        let shares: Vec<_> = peer_shares
            .iter()
            .map(|share| SecretScalar::from_bytes(&share.private.encode_fixed()).unwrap())
            .collect();
        Self { keys: shares.iter().map(PublicKey::from_secret).collect(), shares, peer_shares, peer_sharing }
    }

    fn sign_as_member(&self, member: usize, message: &Message) -> [u8; 48] {
        sign_message(&self.shares[member], &HashedMessage::hash(message)).to_bytes()
    }

    fn sign_with_peer_tag(&self, member: usize, message: &Message) -> [u8; 48] {
        ops::sign_message::<MinSig>(&self.peer_shares[member].private, b"", message).encode_fixed()
    }

    fn decode_peer_partial(&self, member: usize, bytes: &[u8; 48]) -> PartialSignature<MinSig> {
        PartialSignature { index: self.peer_shares[member].index, value: G1::decode_fixed(*bytes).unwrap() }
    }
}

pub fn compare_signatures(runner: &Runner) {
    let committee = Committee::generate();
    let mut rng = RandomGenerator::from_seed([1; 32]);
    let messages: Vec<Message> = (0..BATCH_SIZE).map(|_| rng.generate_array()).collect();
    let signatures: Vec<_> = messages.iter().map(|message| committee.sign_as_member(0, message)).collect();
    compare_verification(runner, &committee, &messages, &signatures);
    compare_signing(runner, &committee, &messages, &signatures);
    compare_combination(runner, &committee, &mut rng);
    compare_attribution(runner, &committee, &mut rng);
    compare_batch_verification(runner, &committee, &messages, &signatures);
}

fn compare_verification(
    runner: &Runner,
    committee: &Committee,
    messages: &[Message],
    signatures: &[[u8; 48]],
) {
    let get_input =
        |iteration: usize| (&messages[iteration % BATCH_SIZE], &signatures[iteration % BATCH_SIZE]);
    let key = PreparedPublicKey::new(&committee.keys[0]);
    let blst_key = min_sig::PublicKey::from_bytes(&committee.keys[0].to_bytes()).unwrap();
    let commonware_key = committee.peer_shares[0].public::<MinSig>();
    let verify_signature = |iteration| {
        let (message, bytes) = get_input(iteration);
        assert!(key.verify_signature(&HashedMessage::hash(message), &Signature::from_bytes(bytes).unwrap()));
    };
    let create_hint = |iteration| {
        let (message, bytes) = get_input(iteration);
        key.verify_and_create_hint(&HashedMessage::hash(message), &Signature::from_bytes(bytes).unwrap())
            .unwrap()
    };
    let hints: Vec<_> = (0..BATCH_SIZE).map(create_hint).collect();
    runner.compare_contenders(
        "verify a signature, prepared key",
        [
            Contender::new("pelagic", verify_signature),
            Contender::without_ifma(verify_signature),
            Contender::new("pelagic, with a hint", |iteration| {
                let ((message, bytes), hint) = (get_input(iteration), &hints[iteration % BATCH_SIZE]);
                assert!(key.verify_encoded(&HashedMessage::hash(message), bytes, Some(hint)));
            }),
            Contender::new("pelagic, creating the hint", |iteration| {
                assert_eq!(create_hint(iteration), hints[iteration % BATCH_SIZE]);
            }),
            Contender::new("blst", |iteration| {
                let (message, bytes) = get_input(iteration);
                let signature = min_sig::Signature::from_bytes(bytes).unwrap();
                assert_eq!(
                    signature.verify(true, message, SIGNATURE_TAG, &[], &blst_key, false),
                    BLST_ERROR::BLST_SUCCESS
                );
            }),
            Contender::new("commonware", |iteration| {
                let (message, bytes) = get_input(iteration);
                ops::verify::<MinSig>(
                    &commonware_key,
                    SIGNATURE_TAG,
                    message,
                    &G1::decode_fixed(*bytes).unwrap(),
                )
                .unwrap();
            }),
        ],
    );
}

fn compare_signing(runner: &Runner, committee: &Committee, messages: &[Message], signatures: &[[u8; 48]]) {
    let blst_key = min_sig::SecretKey::from_bytes(&*committee.shares[0].to_bytes()).unwrap();
    let check_signer = |iteration: usize, sign: &dyn Fn(&Message) -> [u8; 48]| {
        assert_eq!(sign(&messages[iteration % BATCH_SIZE]), signatures[iteration % BATCH_SIZE]);
    };
    let sign_with_pelagic =
        |iteration| check_signer(iteration, &|message| committee.sign_as_member(0, message));
    runner.compare_contenders(
        "sign",
        [
            Contender::new("pelagic", sign_with_pelagic),
            Contender::without_ifma(sign_with_pelagic),
            Contender::new("blst", |iteration| {
                check_signer(iteration, &|message| blst_key.sign(message, SIGNATURE_TAG, &[]).compress())
            }),
            Contender::new("commonware", |iteration| {
                check_signer(iteration, &|message| {
                    ops::sign::<MinSig>(&committee.peer_shares[0].private, SIGNATURE_TAG, message)
                        .encode_fixed()
                });
            }),
        ],
    );
}

/// Pelagic checks the subgroup once, on the combined signature; commonware's decoder checks each partial.
fn compare_combination(runner: &Runner, committee: &Committee, rng: &mut RandomGenerator) {
    let inputs: [_; INPUT_COUNT] = from_fn(|_| {
        let (message, members): (Message, _) = (rng.generate_array(), sample_members(QUORUM, rng));
        let partials: Vec<_> =
            members.iter().map(|&member| committee.sign_as_member(member, &message)).collect();
        let uncompressed: Vec<_> =
            decompress_signatures(&partials).map(|partial| partial.to_uncompressed()).collect();
        (message, members, partials, uncompressed)
    });
    let peer_group_key = committee.peer_sharing.public();
    let group_key = PreparedPublicKey::new(&PublicKey::from_bytes(&peer_group_key.encode_fixed()).unwrap());
    let combine_and_verify =
        |message: &Message, members: &[usize], partials: &mut dyn Iterator<Item = UncheckedSignature>| {
            let partials: Vec<_> = members.iter().map(|&member| member as u16).zip(partials).collect();
            assert!(group_key.verify_signature(
                &HashedMessage::hash(message),
                &combine_partials(&partials, QUORUM).unwrap()
            ));
        };
    let combine_compressed = |iteration: usize| {
        let (message, members, partials, _) = &inputs[iteration % INPUT_COUNT];
        combine_and_verify(message, members, &mut decompress_signatures(partials));
    };
    runner.compare_contenders(
        "267 received partials to a verified signature",
        [
            Contender::new("pelagic", combine_compressed),
            Contender::without_ifma(combine_compressed),
            Contender::new("pelagic, from uncompressed partials", |iteration| {
                let (message, members, _, uncompressed) = &inputs[iteration % INPUT_COUNT];
                combine_and_verify(
                    message,
                    members,
                    &mut uncompressed
                        .iter()
                        .map(|bytes| UncheckedSignature::from_uncompressed(bytes).unwrap()),
                );
            }),
            Contender::new("commonware", |iteration| {
                let (message, members, partials, _) = &inputs[iteration % INPUT_COUNT];
                let partials: Vec<_> = members
                    .iter()
                    .zip(partials)
                    .map(|(&member, bytes)| committee.decode_peer_partial(member, bytes))
                    .collect();
                let signature =
                    ops::threshold::recover(&committee.peer_sharing, &partials, &Sequential).unwrap();
                ops::verify::<MinSig>(peer_group_key, SIGNATURE_TAG, message, &signature).unwrap();
            }),
        ],
    );
}

/// Each invalid partial is a subgroup point: its member's signature on a message of its own.
fn compare_attribution(runner: &Runner, committee: &Committee, rng: &mut RandomGenerator) {
    let member_count = usize::from(MEMBER_COUNT);
    let inputs: [_; INPUT_COUNT] = from_fn(|_| {
        let (message, invalid_members): (Message, _) =
            (rng.generate_array(), sample_members(member_count - QUORUM, rng));
        let (partials, peer_partials): (Vec<_>, Vec<_>) = (0..member_count)
            .map(|member| {
                let signed_message =
                    if invalid_members.contains(&member) { rng.generate_array() } else { message };
                (
                    committee.sign_as_member(member, &signed_message),
                    committee.sign_with_peer_tag(member, &signed_message),
                )
            })
            .unzip();
        (message, invalid_members, partials, peer_partials)
    });
    let mut peer_rng = test_rng();
    runner.compare_contenders(
        "find 133 invalid partials among 400",
        [
            Contender::new("pelagic", |iteration| {
                let (message, expected, partials, _) = &inputs[iteration % INPUT_COUNT];
                let entries: Vec<_> =
                    decompress_signatures(partials).zip(committee.keys.iter().copied()).collect();
                let mut found = find_invalid_signatures(&HashedMessage::hash(message), &entries, rng);
                found.sort_unstable();
                assert_eq!(found, *expected);
            }),
            Contender::new("commonware", |iteration| {
                let (message, expected, _, partials) = &inputs[iteration % INPUT_COUNT];
                let partials: Vec<_> = partials
                    .iter()
                    .enumerate()
                    .map(|(member, bytes)| committee.decode_peer_partial(member, bytes))
                    .collect();
                let partials = NonEmpty::try_new(partials.iter()).unwrap();
                let result = ops::threshold::batch_verify_same_message(
                    &mut peer_rng,
                    &committee.peer_sharing,
                    b"",
                    message,
                    partials,
                    &Sequential,
                );
                let mut found: Vec<_> =
                    result.unwrap_err().iter().map(|partial| usize::from(partial.index)).collect();
                found.sort_unstable();
                assert_eq!(found, *expected);
            }),
        ],
    );
}

fn compare_batch_verification(
    runner: &Runner,
    committee: &Committee,
    messages: &[Message],
    signatures: &[[u8; 48]],
) {
    let (key, peer_key) =
        (PreparedPublicKey::new(&committee.keys[0]), committee.peer_shares[0].public::<MinSig>());
    let peer_signatures: Vec<_> =
        messages.iter().map(|message| committee.sign_with_peer_tag(0, message)).collect();
    let (mut rng, mut peer_rng) = (RandomGenerator::from_seed([2; 32]), test_rng());
    runner.compare_contenders(
        "verify 1,000 signatures under one key",
        [
            Contender::new("pelagic", |_| {
                let entries: Vec<_> =
                    messages.iter().map(Message::as_slice).zip(signatures.iter().copied()).collect();
                assert!(verify_batch(&key, &entries, &mut rng));
            }),
            Contender::new("commonware", |_| {
                let entries = messages
                    .iter()
                    .zip(&peer_signatures)
                    .map(|(message, bytes)| (&b""[..], &message[..], G1::decode_fixed(*bytes).unwrap()));
                ops::batch::verify_same_signer::<_, MinSig, _>(
                    &mut peer_rng,
                    &peer_key,
                    NonEmpty::try_new(entries).unwrap(),
                    &Sequential,
                )
                .unwrap();
            }),
        ],
    );
}

fn decompress_signatures(encodings: &[[u8; 48]]) -> impl Iterator<Item = UncheckedSignature> {
    decompress_points_unchecked(encodings).unwrap().into_iter().map(UncheckedSignature::from)
}

/// Returns `count` distinct random members, in ascending order.
fn sample_members(count: usize, rng: &mut RandomGenerator) -> Vec<usize> {
    let mut members: Vec<_> = (0..usize::from(MEMBER_COUNT)).collect();
    members.sort_by_cached_key(|_| rng.generate_u64());
    members.truncate(count);
    members.sort_unstable();
    members
}
