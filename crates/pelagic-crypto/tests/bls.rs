//! Checks signatures, hashing and pairings against RFC 9380 and blst.

mod backends;

use backends::run_with_each_backend;
use blst::min_sig;
use hex_literal::hex;
use pelagic_crypto::bls::{
    HINT_SIZE, HashedMessage, POSSESSION_TAG, PreparedPublicKey, PublicKey, SIGNATURE_TAG, Signature,
    prove_possession, sign_message,
};
use pelagic_crypto::field::Fp;
use pelagic_crypto::g1::{G1Affine, G1Projective};
use pelagic_crypto::g2::{G2Affine, G2Projective};
use pelagic_crypto::hash_to_curve::hash_to_g1;
use pelagic_crypto::pairing::{PreparedG2, is_pairing_product_one};
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::{Scalar, SecretScalar};

#[test]
fn keys_and_signatures_match_blst() {
    run_with_each_backend(compare_with_blst);
}

fn compare_with_blst() {
    let mut rng = RandomGenerator::from_seed([1; 32]);
    for message_length in 0..100 {
        let secret = SecretScalar::generate(&mut rng);
        let message = &rng.generate_array::<100>()[..message_length];
        let expected_secret = min_sig::SecretKey::from_bytes(&*secret.to_bytes()).unwrap();
        let key = PublicKey::from_secret(&secret);
        assert_eq!(key.to_bytes(), expected_secret.sk_to_pk().compress());
        assert_eq!(PublicKey::from_bytes(&key.to_bytes()), Ok(key));

        let hashed = HashedMessage::hash(message);
        let signature = sign_message(&secret, &hashed);
        let expected_signature = expected_secret.sign(message, SIGNATURE_TAG, &[]);
        assert_eq!(signature.to_bytes(), expected_signature.compress());
        assert_eq!(signature.to_uncompressed(), expected_signature.serialize());
        assert_eq!(Signature::from_bytes(&signature.to_bytes()), Ok(signature));
        assert_eq!(Signature::from_uncompressed(&signature.to_uncompressed()), Ok(signature));

        let proof = prove_possession(&secret);
        assert_eq!(proof.to_bytes(), expected_secret.sign(&key.to_bytes(), POSSESSION_TAG, &[]).compress());
        assert!(key.verify_possession(&proof));
        assert!(!key.verify_possession(&signature));

        let prepared = PreparedPublicKey::new(&key);
        assert!(key.verify_signature(&hashed, &signature));
        assert!(prepared.verify_signature(&hashed, &signature));
        assert!(!prepared.verify_signature(&hashed, &proof));
    }
}

/// RFC 9380, appendix J.9.1. The x coordinates are the published ones, and blst supplies y.
#[test]
fn hash_to_g1_matches_rfc_9380() {
    const DOMAIN_TAG: &[u8] = b"QUUX-V01-CS02-with-BLS12381G1_XMD:SHA-256_SSWU_RO_";
    let vectors = [
        (
            String::new(),
            hex!(
                "052926add2207b76ca4fa57a8734416c8dc95e24501772c814278700eed6d1e4e8cf62d9c09db0fac349612b759e79a1"
            ),
        ),
        (
            "abc".into(),
            hex!(
                "03567bc5ef9c690c2ab2ecdf6a96ef1c139cc0b2f284dca0a9a7943388a49a3aee664ba5379a7655d3c68900be2f6903"
            ),
        ),
        (
            "abcdef0123456789".into(),
            hex!(
                "11e0b079dea29a68f0383ee94fed1b940995272407e3bb916bbf268c263ddd57a6a27200a784cbc248e84f357ce82d98"
            ),
        ),
        (
            format!("q128_{}", "q".repeat(128)),
            hex!(
                "15f68eaa693b95ccb85215dc65fa81038d69629f70aeee0d0f677cf22285e7bf58d7cb86eefe8f2e9bc3f8cb84fac488"
            ),
        ),
        (
            format!("a512_{}", "a".repeat(512)),
            hex!(
                "082aabae8b7dedb0e78aeb619ad3bfd9277a2f77ba7fad20ef6aabdc6c31d19ba5a6d12283553294c1825c4b3ca2dcfe"
            ),
        ),
    ];
    let blst_one = min_sig::SecretKey::from_bytes(&Scalar::ONE.to_bytes()).unwrap();
    run_with_each_backend(|| {
        for (message, expected_x) in &vectors {
            let point = hash_to_g1(message.as_bytes(), DOMAIN_TAG).to_affine();
            assert_eq!(point.x.to_bytes(), *expected_x);
            assert_eq!(
                point.to_uncompressed(),
                blst_one.sign(message.as_bytes(), DOMAIN_TAG, &[]).serialize()
            );
        }
    });
}

#[test]
fn rejects_other_message_other_key_and_negated_signature() {
    let mut rng = RandomGenerator::from_seed([2; 32]);
    let (secret, other_secret) = (SecretScalar::generate(&mut rng), SecretScalar::generate(&mut rng));
    let key = PublicKey::from_secret(&secret);
    // One prepared key serves every backend.
    let prepared = PreparedPublicKey::new(&key);
    run_with_each_backend(|| {
        let message = HashedMessage::hash(b"message");
        let signature = sign_message(&secret, &message);
        for (candidate, expected) in [
            (signature, true),
            (sign_message(&secret, &HashedMessage::hash(b"other message")), false),
            (sign_message(&other_secret, &message), false),
            (Signature::from_point(-*signature.get_point()).unwrap(), false),
        ] {
            assert_eq!(key.verify_signature(&message, &candidate), expected);
            assert_eq!(prepared.verify_signature(&message, &candidate), expected);
        }
    });
}

#[test]
fn zero_secret_verifies_nothing() {
    let secret = SecretScalar::from_public(Scalar::ZERO);
    let (key, message) = (PublicKey::from_secret(&secret), HashedMessage::hash(b"message"));
    let signature = sign_message(&secret, &message);
    assert!(!key.verify_signature(&message, &signature));
    assert!(!PreparedPublicKey::new(&key).verify_signature(&message, &signature));
}

#[test]
fn pairing_is_bilinear_for_every_mix_of_prepared_pairs() {
    run_with_each_backend(|| {
        let mut rng = RandomGenerator::from_seed([3; 32]);
        let mut pairs = vec![
            (G1Projective::IDENTITY, G2Affine::GENERATOR),
            (G1Projective::GENERATOR, G2Affine::IDENTITY),
        ];
        let mut exponent = Scalar::ZERO;
        for _ in 0..3 {
            let (left, right) = (Scalar::generate(&mut rng), Scalar::generate(&mut rng));
            exponent += left * right;
            let g2_point = G2Projective::multiply_generator_vartime(&right).to_affine();
            pairs.push((G1Projective::multiply_generator_vartime(&left), g2_point));
        }
        pairs.push((-G1Projective::multiply_generator_vartime(&exponent), G2Affine::GENERATOR));
        let tables: Vec<_> = pairs.iter().map(|pair| PreparedG2::new(&pair.1)).collect();
        let prepared_pairs: Vec<_> = pairs.iter().map(|pair| pair.0).zip(&tables).collect();
        for prepared_count in 0..pairs.len() {
            let prepared = &prepared_pairs[..prepared_count];
            assert!(is_pairing_product_one(prepared, &pairs[prepared_count..]));
            assert!(!is_pairing_product_one(prepared, &pairs[prepared_count..pairs.len() - 1]));
        }
        assert!(is_pairing_product_one(&prepared_pairs, &[]));
        assert!(is_pairing_product_one(&[], &[]));
    });
}

#[test]
fn hints_are_equal_on_all_backends_and_never_change_the_result() {
    let secret = SecretScalar::generate(&mut RandomGenerator::from_seed([9; 32]));
    let (key, message) = (PublicKey::from_secret(&secret), HashedMessage::hash(b"message"));
    let (signature, other_message) = (sign_message(&secret, &message), HashedMessage::hash(b"other"));
    let other_signature = sign_message(&secret, &other_message);
    let hint = key.verify_and_create_hint(&message, &signature).unwrap();
    let other_hint = key.verify_and_create_hint(&other_message, &other_signature).unwrap();
    let blst_key = min_sig::PublicKey::from_bytes(&key.to_bytes()).unwrap();
    let point = *signature.get_point();
    // This point satisfies the pairing equation, but is outside G1.
    let shifted_point =
        (point.to_projective() + G1Affine { x: Fp::from_u64(0), y: Fp::from_u64(2) }).to_affine();
    run_with_each_backend(|| {
        let prepared = PreparedPublicKey::new(&key);
        assert_eq!(key.verify_and_create_hint(&message, &signature), Some(hint));
        assert_eq!(prepared.verify_and_create_hint(&message, &signature), Some(hint));
        assert_eq!(key.verify_and_create_hint(&message, &other_signature), None);
        assert_eq!(prepared.verify_and_create_hint(&message, &other_signature), None);
        for candidate in [point, -point, shifted_point, *other_signature.get_point(), G1Affine::IDENTITY] {
            let bytes = candidate.to_compressed();
            let expected = min_sig::Signature::from_bytes(&bytes).is_ok_and(|signature| {
                signature.verify(true, b"message", SIGNATURE_TAG, &[], &blst_key, true)
                    == blst::BLST_ERROR::BLST_SUCCESS
            });
            assert_eq!(expected, candidate == point);
            let mut adapted_hint = hint;
            adapted_hint[96..144].copy_from_slice(&candidate.y.to_bytes());
            let hints = [hint, adapted_hint, other_hint, [0; HINT_SIZE], [0xff; HINT_SIZE]];
            for hint in hints.iter().map(Some).chain([None]) {
                assert_eq!(key.verify_encoded(&message, &bytes, hint), expected);
                assert_eq!(prepared.verify_encoded(&message, &bytes, hint), expected);
            }
        }
    });
}
