//! Threshold combination, key aggregation and batch verification, against blst and under every backend.

mod backends;

use std::sync::LazyLock;

use backends::run_with_each_backend;
use blst::min_sig as oracle;
use pelagic_crypto::bls::*;
use pelagic_crypto::field::{Field, Fp};
use pelagic_crypto::g1::G1Affine;
use pelagic_crypto::g2::G2Affine;
use pelagic_crypto::polynomial::{SecretPolynomial, compute_lagrange_coefficients};
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::{Scalar, SecretScalar};
use pelagic_crypto::threshold::*;

const MESSAGE: &[u8] = b"height 1";
const MEMBER_COUNT: u16 = 400;
const THRESHOLD: usize = 267;
const ORDER_THREE_POINT: G1Affine = G1Affine { x: Fp::ZERO, y: Fp::from_u64(2) };

struct Committee {
    /// The signature of `MESSAGE` under the group secret, from blst.
    expected_signature: Signature,
    shares: Vec<SecretScalar>,
    keys: Vec<PublicKey>,
    partials: Vec<(u16, UncheckedSignature)>,
}

static COMMITTEE: LazyLock<Committee> = LazyLock::new(|| {
    let mut rng = create_generator();
    let secret = SecretScalar::generate(&mut rng);
    let expected_signature = Signature::from_bytes(&sign_with_blst(&secret, MESSAGE)).unwrap();
    let polynomial = SecretPolynomial::generate(secret, THRESHOLD, &mut rng);
    let shares: Vec<_> = (0..MEMBER_COUNT).map(|index| polynomial.evaluate_share(index)).collect();
    let message = HashedMessage::hash(MESSAGE);
    let partials = (0..).zip(shares.iter().map(|share| sign_message(share, &message).into())).collect();
    Committee {
        expected_signature,
        keys: shares.iter().map(PublicKey::from_secret).collect(),
        shares,
        partials,
    }
});

fn create_generator() -> RandomGenerator {
    RandomGenerator::from_seed([1; 32])
}

fn sign_with_blst(secret: &SecretScalar, message: &[u8]) -> [u8; 48] {
    oracle::SecretKey::from_bytes(&*secret.to_bytes()).unwrap().sign(message, SIGNATURE_TAG, &[]).compress()
}

fn add_offset(signature: UncheckedSignature, offset: G1Affine) -> UncheckedSignature {
    (signature.get_point().to_projective() + offset).to_affine().into()
}

fn collect_items(partials: &[(u16, UncheckedSignature)]) -> Vec<(UncheckedSignature, PublicKey)> {
    partials.iter().map(|&(index, partial)| (partial, COMMITTEE.keys[usize::from(index)])).collect()
}

fn find_invalid_partials(partials: &[(u16, UncheckedSignature)]) -> Vec<usize> {
    find_invalid_signatures(&HashedMessage::hash(MESSAGE), &collect_items(partials), &mut create_generator())
}

#[test]
fn any_threshold_subset_combines_to_the_signature_of_blst() {
    let (mut partials, mut rng) = (COMMITTEE.partials.clone(), create_generator());
    for _ in 0..6 {
        run_with_each_backend(|| {
            assert_eq!(combine_partials(&partials, THRESHOLD), Ok(COMMITTEE.expected_signature))
        });
        partials.sort_by_cached_key(|_| rng.generate_u64());
    }
}

#[test]
fn duplicates_do_not_count_toward_the_threshold() {
    let partials = &COMMITTEE.partials;
    let below_threshold =
        |signer_count| Err(CombineError::BelowThreshold { signer_count, threshold: THRESHOLD });
    let mut supplied = [&partials[..50], &partials[..266], &[(3, partials[300].1)]].concat();
    assert_eq!(combine_partials(&supplied, THRESHOLD), below_threshold(266));
    assert_eq!(combine_partials(&[], THRESHOLD), below_threshold(0));
    assert_eq!(combine_partials(&supplied, 0), Err(CombineError::ZeroThreshold));
    supplied.push(partials[399]);
    assert_eq!(combine_partials(&supplied, THRESHOLD), Ok(COMMITTEE.expected_signature));
}

#[test]
fn partial_under_a_foreign_index_gives_a_different_signature() {
    for index in [MEMBER_COUNT, u16::MAX] {
        let mut partials = COMMITTEE.partials.clone();
        partials[0].0 = index;
        assert_ne!(combine_partials(&partials, THRESHOLD).unwrap(), COMMITTEE.expected_signature);
    }
}

#[test]
fn results_outside_the_subgroup_are_rejected() {
    let valid = COMMITTEE.partials[0].1;
    let cases = [
        (G1Affine::IDENTITY.into(), PointError::Identity),
        (ORDER_THREE_POINT.into(), PointError::NotInSubgroup),
        (add_offset(valid, ORDER_THREE_POINT), PointError::NotInSubgroup),
    ];
    run_with_each_backend(|| {
        for (signature, error) in cases {
            assert_eq!(combine_partials(&[(0, signature)], 1), Err(CombineError::InvalidResult(error)));
            assert_eq!(aggregate_signatures(&[signature]), None);
        }
        assert_eq!(aggregate_signatures(&[]), None);
        assert_eq!(aggregate_signatures(&[valid, ORDER_THREE_POINT.into()]), None);
        assert_eq!(aggregate_signatures(&[valid, (-*valid.get_point()).into()]), None);
    });
}

#[test]
fn small_order_component_never_changes_a_combined_signature() {
    let mut rejection_count = 0;
    for position in 0..12 {
        let mut partials = COMMITTEE.partials.clone();
        partials[position].1 = add_offset(partials[position].1, ORDER_THREE_POINT);
        match combine_partials(&partials, THRESHOLD) {
            Ok(signature) => assert_eq!(signature, COMMITTEE.expected_signature),
            Err(error) => {
                assert_eq!(error, CombineError::InvalidResult(PointError::NotInSubgroup));
                rejection_count += 1;
            }
        }
    }
    assert!(rejection_count > 0);
}

#[test]
fn errors_that_cancel_in_a_sum_are_found() {
    let mut partials = COMMITTEE.partials[..40].to_vec();
    let aggregate = |partials: &[(u16, _)]| {
        aggregate_signatures(&partials.iter().map(|partial| partial.1).collect::<Vec<_>>())
    };
    partials[4].1 = add_offset(partials[4].1, G1Affine::GENERATOR);
    partials[5].1 = add_offset(partials[5].1, -G1Affine::GENERATOR);
    assert_eq!(aggregate(&partials), aggregate(&COMMITTEE.partials[..40]));
    run_with_each_backend(|| assert_eq!(find_invalid_partials(&partials), [4, 5]));
}

#[test]
fn errors_that_cancel_under_lagrange_weights_are_found() {
    let mut partials = COMMITTEE.partials[..THRESHOLD].to_vec();
    let weights = compute_lagrange_coefficients(&(0..THRESHOLD as u16).collect::<Vec<_>>()).unwrap();
    let multiply_generator =
        |scalar: Scalar| G1Affine::GENERATOR.multiply_public_vartime(&scalar).to_affine();
    partials[10].1 = add_offset(partials[10].1, multiply_generator(weights[200]));
    partials[200].1 = add_offset(partials[200].1, multiply_generator(-weights[10]));
    assert_eq!(combine_partials(&partials, THRESHOLD), Ok(COMMITTEE.expected_signature));
    assert_eq!(find_invalid_partials(&partials), [10, 200]);
}

#[test]
fn finds_exactly_the_invalid_partials() {
    let (mut shuffled, mut rng): (Vec<usize>, _) = ((0..400).collect(), create_generator());
    shuffled.sort_by_cached_key(|_| rng.generate_u64());
    shuffled[..133].sort_unstable();
    let patterns =
        [vec![], vec![0], vec![399], vec![199, 200], (100..233).collect(), shuffled[..133].to_vec()];
    for expected in patterns {
        let mut partials = COMMITTEE.partials.clone();
        for &position in &expected {
            partials[position].1 = COMMITTEE.partials[(position + 1) % 400].1;
        }
        assert_eq!(find_invalid_partials(&partials), expected);
    }
    assert_eq!(find_invalid_partials(&[]), []);
}

#[test]
fn finds_identity_and_small_order_partials() {
    let mut partials = COMMITTEE.partials[..30].to_vec();
    partials[0].1 = G1Affine::IDENTITY.into();
    partials[7].1 = ORDER_THREE_POINT.into();
    partials[8].1 = add_offset(partials[8].1, ORDER_THREE_POINT);
    partials[29].1 = partials[28].1;
    run_with_each_backend(|| assert_eq!(find_invalid_partials(&partials), [0, 7, 8, 29]));
}

#[test]
fn aggregate_keys_and_signatures_match_blst() {
    let mut rng = create_generator();
    for member_count in [1usize, 4, 9, 64, 400] {
        let key_set = KeySet::new(COMMITTEE.keys[..member_count].to_vec());
        for absence_percent in [0, 33, 90] {
            let signers: Vec<usize> = (0..member_count)
                .filter(|&index| index == 0 || rng.generate_u64() % 100 >= absence_percent)
                .collect();
            let mut bitmap = vec![0; member_count.div_ceil(8)];
            signers.iter().for_each(|index| bitmap[index / 8] |= 1 << (index % 8));
            let keys: Vec<_> = signers
                .iter()
                .map(|&index| oracle::PublicKey::uncompress(&COMMITTEE.keys[index].to_bytes()).unwrap())
                .collect();
            let expected =
                oracle::AggregatePublicKey::aggregate(&keys.iter().collect::<Vec<_>>(), false).unwrap();
            let signatures: Vec<_> = signers.iter().map(|&index| COMMITTEE.partials[index].1).collect();
            run_with_each_backend(|| {
                let key = key_set.aggregate_keys(&bitmap).unwrap();
                assert_eq!(key.to_bytes(), expected.to_public_key().compress());
                assert!(key.verify_signature(
                    &HashedMessage::hash(MESSAGE),
                    &aggregate_signatures(&signatures).unwrap()
                ));
            });
        }
    }
}

#[test]
fn key_aggregation_rejects_malformed_bitmaps_and_the_identity() {
    let key = COMMITTEE.keys[0];
    let key_set = KeySet::new(vec![key, PublicKey::from_point(-*key.get_point()).unwrap(), key, key]);
    run_with_each_backend(|| {
        for bitmap in [&[][..], &[0], &[1, 0], &[0b1_0001], &[0b1000_0001], &[0b0011]] {
            assert_eq!(key_set.aggregate_keys(bitmap), None, "bitmap {bitmap:?}");
        }
        assert_eq!(key_set.aggregate_keys(&[0b1011]), Some(key));
    });
}

#[test]
fn batch_key_decoding_agrees_with_single_key_decoding() {
    let (keys, mut rng) = (&COMMITTEE.keys[..11], create_generator());
    let valid: Vec<_> = keys.iter().map(PublicKey::to_bytes).collect();
    let mut candidates = vec![G2Affine::IDENTITY.to_compressed(), [0; 96], [0x9f; 96]];
    candidates.extend((0..20).map(|_| {
        let mut bytes = rng.generate_array::<96>();
        (bytes[0], bytes[48]) = (bytes[0] & 0x2f | 0x80, bytes[48] & 0x0f);
        bytes
    }));
    let errors: Vec<_> = candidates.iter().map(|bytes| PublicKey::from_bytes(bytes).unwrap_err()).collect();
    assert!(errors.contains(&PointError::NotOnCurve) && errors.contains(&PointError::NotInSubgroup));
    run_with_each_backend(|| {
        assert_eq!(decode_public_keys(&valid).unwrap(), keys);
        for (index, (candidate, error)) in candidates.iter().zip(&errors).enumerate() {
            let mut encodings = valid.clone();
            encodings[index % 11] = *candidate;
            assert_eq!(decode_public_keys(&encodings), Err(*error));
        }
    });
}

#[test]
fn batch_verification_accepts_only_valid_batches() {
    let key = PreparedPublicKey::new(&COMMITTEE.keys[0]);
    let messages: Vec<Vec<u8>> = (0..19).map(|index| vec![index; usize::from(index) * 5]).collect();
    let valid: Vec<_> = messages
        .iter()
        .map(|message| (&message[..], sign_with_blst(&COMMITTEE.shares[0], message)))
        .collect();
    let shift = |position: usize, offset| {
        add_offset(UncheckedSignature::from_bytes(&valid[position].1).unwrap(), offset).to_bytes()
    };
    run_with_each_backend(|| {
        let mut rng = create_generator();
        assert!(verify_batch(&key, &[], &mut rng));
        assert!(verify_batch(&key, &[valid[3]; 20], &mut rng));
        for count in [1, 2, 3, 8, 9, 19] {
            assert!(verify_batch(&key, &valid[..count], &mut rng));
            assert!(!verify_batch(&PreparedPublicKey::new(&COMMITTEE.keys[1]), &valid[..count], &mut rng));
            for position in [0, count / 2, count - 1] {
                let small_order_points =
                    [G1Affine::IDENTITY, ORDER_THREE_POINT].map(|point| point.to_compressed());
                let others =
                    [shift(position, G1Affine::GENERATOR), shift(position, ORDER_THREE_POINT), [0xff; 48]];
                for replacement in small_order_points.into_iter().chain(others) {
                    let mut items = valid[..count].to_vec();
                    items[position].1 = replacement;
                    assert!(!verify_batch(&key, &items, &mut rng), "count {count}, position {position}");
                }
            }
        }
        let mut cancelling = valid.clone();
        (cancelling[1].1, cancelling[2].1) = (shift(1, G1Affine::GENERATOR), shift(2, -G1Affine::GENERATOR));
        assert!(!verify_batch(&key, &cancelling, &mut rng));
    });
}

#[test]
fn long_batch_verification_rejects_small_order_components() {
    let key = PreparedPublicKey::new(&COMMITTEE.keys[0]);
    let messages: Vec<[u8; 1]> = (0..140).map(|index| [index]).collect();
    let signatures: Vec<UncheckedSignature> = (messages.iter())
        .map(|message| sign_message(&COMMITTEE.shares[0], &HashedMessage::hash(message)).into())
        .collect();
    let valid: Vec<_> = messages
        .iter()
        .zip(&signatures)
        .map(|(message, signature)| (&message[..], signature.to_bytes()))
        .collect();
    run_with_each_backend(|| {
        let mut rng = create_generator();
        assert!(verify_batch(&key, &valid, &mut rng));
        // A check of the weighted sum alone would accept a third of these batches.
        for position in (0..140).step_by(7) {
            let mut items = valid.clone();
            items[position].1 = add_offset(signatures[position], ORDER_THREE_POINT).to_bytes();
            assert!(!verify_batch(&key, &items, &mut rng), "position {position}");
            items[139].1 = add_offset(signatures[139], -ORDER_THREE_POINT).to_bytes();
            assert!(!verify_batch(&key, &items, &mut rng), "positions {position} and 139");
        }
    });
}

#[test]
fn batch_verification_covers_the_last_item_of_a_long_batch() {
    let (key, mut rng) = (PreparedPublicKey::new(&COMMITTEE.keys[0]), create_generator());
    let mut items = vec![(MESSAGE, COMMITTEE.partials[0].1.to_bytes()); 4100];
    assert!(verify_batch(&key, &items, &mut rng));
    items[4099].1 = COMMITTEE.partials[1].1.to_bytes();
    assert!(!verify_batch(&key, &items, &mut rng));
}

#[test]
fn possession_batch_accepts_only_valid_proofs() {
    let valid: Vec<_> =
        COMMITTEE.keys.iter().copied().zip(COMMITTEE.shares[..19].iter().map(prove_possession)).collect();
    run_with_each_backend(|| {
        let mut rng = create_generator();
        for count in [0, 1, 8, 19] {
            assert!(verify_possessions(&valid[..count], &mut rng));
        }
        // Swapping two proofs leaves their unweighted sum unchanged.
        let mut swapped = valid.clone();
        (swapped[0].1, swapped[18].1) = (valid[18].1, valid[0].1);
        assert!(!verify_possessions(&swapped, &mut rng));
        let mut wrong_domain = valid.clone();
        wrong_domain[18].1 =
            sign_message(&COMMITTEE.shares[18], &HashedMessage::hash(&valid[18].0.to_bytes()));
        assert!(!verify_possessions(&wrong_domain, &mut rng));
    });
}
