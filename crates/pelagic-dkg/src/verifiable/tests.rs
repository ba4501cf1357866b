//! The scheme alone, with statements and chunks that no ceremony produces.

use std::array::from_fn;

use pelagic_crypto::batch::{decompress_points_unchecked, multiply_generator_secrets};
use pelagic_crypto::g1::G1Affine;
use pelagic_crypto::polynomial::SecretPolynomial;
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::{Scalar, SecretScalar};
use pelagic_crypto::schnorr::AuthenticationKey;
use serde::Deserialize;

use super::*;
use crate::{DecryptionKey, Format};

#[derive(Deserialize)]
struct Vector {
    name: String,
    #[serde(with = "hex")]
    ceremony_id: [u8; 32],
    dealer: u16,
    #[serde(with = "hex")]
    dealing_hash: [u8; 32],
    receivers: Vec<u16>,
    #[serde(with = "hex")]
    keys: Vec<u8>,
    #[serde(with = "hex")]
    commitments: Vec<u8>,
    #[serde(with = "hex")]
    encoding: Vec<u8>,
    is_valid: bool,
    decryption: Option<Decryption>,
}

#[derive(Deserialize)]
struct Decryption {
    receiver: u16,
    #[serde(with = "hex")]
    secret_key: [u8; 32],
    #[serde(with = "hex")]
    bundle_digest: [u8; 32],
    #[serde(with = "hex")]
    sub_share: [u8; 32],
}

#[test]
fn matches_the_independent_vectors() {
    let vectors: Vec<Vector> =
        serde_json::from_str(include_str!("../../../../vectors/verifiable-encryption.json")).unwrap();
    assert_eq!(vectors.len(), 25);
    let mut rng = RandomGenerator::from_seed([1; 32]);
    for vector in vectors {
        let Vector { name, ceremony_id, dealer, dealing_hash, receivers, encoding, .. } = vector;
        let keys = vector.keys.as_chunks().0.iter().map(|key| AuthenticationKey::from_bytes(key).unwrap());
        let statement = Statement {
            format: Format::V1,
            ceremony_id,
            dealer,
            dealing_hash,
            receivers,
            keys: keys.collect(),
        };
        let commitments = decompress_points_unchecked(vector.commitments.as_chunks().0).unwrap();
        let verdict = verify_encryption(&statement, &commitments, &encoding, &mut rng);
        assert_eq!(verdict.is_ok(), vector.is_valid, "{name}: {verdict:?}");

        let Some(Decryption { receiver, secret_key, bundle_digest, sub_share }) = vector.decryption else {
            continue;
        };
        let bundle =
            build_bundle(statement.format, receiver, [(dealer, &statement.receivers[..], &encoding[..])]);
        assert_eq!(compute_bundle_digest(&ceremony_id, receiver, &bundle), bundle_digest, "{name}");
        let key = DecryptionKey::from_bytes(&secret_key).unwrap();
        assert_eq!(*decrypt_sub_share(&statement, &encoding, receiver, &key).to_bytes(), sub_share, "{name}");
    }
}

fn create_statement(receivers: Vec<u16>, rng: &mut RandomGenerator) -> (Statement, Vec<DecryptionKey>) {
    let decryption_keys: Vec<_> = receivers.iter().map(|_| DecryptionKey::generate(rng)).collect();
    let keys = decryption_keys.iter().map(|key| key.0.derive_public_key()).collect();
    (
        Statement {
            format: Format::V2,
            ceremony_id: [1; 32],
            dealer: 5,
            dealing_hash: [2; 32],
            receivers,
            keys,
        },
        decryption_keys,
    )
}

fn check_bundle(statement: &Statement, encoding: &[u8], receiver: u16, key: &DecryptionKey) -> CheckedBundle {
    let Statement { format, ceremony_id, dealer, .. } = *statement;
    let bundle = build_bundle(format, receiver, [(dealer, &statement.receivers[..], encoding)]);
    CheckedBundle::check_bundle(format, ceremony_id, receiver, key.get_encryption_key(), &bundle).unwrap()
}

fn decrypt_sub_share(
    statement: &Statement,
    encoding: &[u8],
    receiver: u16,
    key: &DecryptionKey,
) -> SecretScalar {
    let bundle = check_bundle(statement, encoding, receiver, key);
    let (dealer, sub_share) = bundle.decrypt_sub_shares(key, statement.receivers.len()).unwrap().remove(0);
    assert_eq!(dealer, statement.dealer);
    sub_share
}

#[test]
fn the_first_and_last_member_decrypt_and_the_proof_binds_its_statement() {
    let rng = &mut RandomGenerator::from_seed([2; 32]);
    let polynomial = SecretPolynomial::generate(SecretScalar::generate(rng), 267, rng);
    let commitments = multiply_generator_secrets(polynomial.get_coefficients());
    for last_index in [0, 9, 132] {
        let (statement, keys) = create_statement((0..last_index).chain([399]).collect(), rng);
        let sub_shares =
            Vec::from_iter(statement.receivers.iter().map(|&receiver| polynomial.evaluate_share(receiver)));
        let encoding = encrypt_sub_shares(&statement, &sub_shares, rng);
        assert_eq!(verify_encryption(&statement, &commitments, &encoding, rng), Ok(()));
        for index in [0, usize::from(last_index)] {
            assert_eq!(
                decrypt_sub_share(&statement, &encoding, statement.receivers[index], &keys[index]),
                sub_shares[index]
            );
        }
        for other in [
            Statement { ceremony_id: [0; 32], ..statement.clone() },
            Statement { dealer: 6, ..statement.clone() },
            Statement { dealing_hash: [0; 32], ..statement },
        ] {
            assert_eq!(
                verify_encryption(&other, &commitments, &encoding, rng),
                Err(EncryptionError::InvalidProof)
            );
        }
    }
}

#[test]
fn rejects_exactly_the_wrong_sub_share_at_each_index_of_large_batches() {
    let rng = &mut RandomGenerator::from_seed([6; 32]);
    let (statement, _) = create_statement((0..40).collect(), rng);
    let dealings = [(); 8].map(|()| {
        let polynomial = SecretPolynomial::generate(SecretScalar::generate(rng), 81, rng);
        let mut sub_shares = Vec::from_iter((0..40).map(|receiver| polynomial.evaluate_share(receiver)));
        let valid_encoding = encrypt_sub_shares(&statement, &sub_shares, rng);
        sub_shares[rng.generate_u64() as usize % 40] += &Scalar::ONE;
        let encodings = [valid_encoding, encrypt_sub_shares(&statement, &sub_shares, rng)];
        (multiply_generator_secrets(polynomial.get_coefficients()), encodings)
    });
    // The last `invalid_index` leaves all valid.
    for invalid_index in 0..=dealings.len() {
        let claims = dealings.iter().enumerate().map(|(index, (commitments, encodings))| {
            Ok((statement.clone(), &commitments[..], &encodings[usize::from(index == invalid_index)][..]))
        });
        let expected: [_; 8] =
            from_fn(|index| if index == invalid_index { Err(EncryptionError::InvalidProof) } else { Ok(()) });
        assert_eq!(verify_encryptions(claims, rng), expected, "invalid_index {invalid_index}");
    }
}

#[test]
fn accepts_and_decrypts_the_extreme_chunks() {
    let rng = &mut RandomGenerator::from_seed([3; 32]);
    let (statement, keys) = create_statement(vec![7], rng);
    let bound = compute_chunk_bound(1) as i64;
    for (chunk, mask) in [(bound - 1, 0), (1 - bound, bound - 1)] {
        let (mut chunks, sub_shares) = ([0; CHUNK_COUNT], [SecretScalar::from_i64(chunk)]);
        chunks[0] = chunk;
        let encoding = prover::encrypt_chunks(&statement, &chunks, bound as u64, &|_| mask, rng);
        assert_eq!(
            verify_encryption(&statement, &multiply_generator_secrets(&sub_shares), &encoding, rng),
            Ok(())
        );
        assert_eq!([decrypt_sub_share(&statement, &encoding, 7, &keys[0])], sub_shares);
    }
}

#[test]
fn oversized_chunks_need_the_search_for_victims_only() {
    let rng = &mut RandomGenerator::from_seed([4; 32]);
    let (statement, keys) = create_statement(vec![0, 1], rng);
    let sub_shares = [(); 2].map(|()| SecretScalar::generate(rng));
    let encoding = encrypt_oversized_chunks(&statement, &sub_shares, &[1], u64::MAX, rng);
    let decrypts_with_zero_bound = |receiver: u16| {
        let key = &keys[usize::from(receiver)];
        check_bundle(&statement, &encoding, receiver, key).decrypt_sub_shares(key, 0).is_some()
    };
    assert_eq!([0, 1].map(decrypts_with_zero_bound), [true, false]);
}

/// Returns an encryption of zero to one receiver, in which every scalar is zero and every point but `W` is the
/// identity. For any challenges, only equation 6 can fail, and its two sides differ by `error`.
fn encode_with_error(format: Format, error: G1Affine) -> Vec<u8> {
    let mut encoding = vec![0; compute_encryption_size(format, 1)];
    let sections = encoding::Sections::parse(format, &encoding, 1).unwrap().unwrap();
    let mut points = vec![G1Affine::IDENTITY; sections.points.len()];
    points[sections.points.len() - sections.knowledge_points.len() - 1] = error;
    let compressed = Vec::from_iter(points.iter().flat_map(G1Affine::to_compressed));
    let hints = format.compute_hints(&points).into_flattened();
    let hints_offset = encoding.len() - hints.len();
    encoding[..compressed.len()].copy_from_slice(&compressed);
    encoding[hints_offset..].copy_from_slice(&hints);
    encoding
}

#[test]
fn opposite_errors_of_two_encryptions_do_not_cancel_in_a_batch() {
    let rng = &mut RandomGenerator::from_seed([5; 32]);
    // Version 2 has no hint for the identity.
    let statement = Statement { format: Format::V1, ..create_statement(vec![0], rng).0 };
    for errors in [[0, 0, 0], [1, -1, 0], [1, 0, -1], [0, 1, -1]] {
        let points = multiply_generator_secrets(&errors.map(SecretScalar::from_i64));
        let encodings =
            Vec::from_iter(points.iter().map(|error| encode_with_error(statement.format, *error)));
        let claims = encodings
            .iter()
            .map(|encoding| Ok((statement.clone(), &[G1Affine::IDENTITY][..], &encoding[..])));
        let expected =
            errors.map(|error| if error == 0 { Ok(()) } else { Err(EncryptionError::InvalidProof) });
        assert_eq!(verify_encryptions(claims, rng), expected, "errors {errors:?}");
    }
}

fn verify_encryption(
    statement: &Statement,
    commitments: &[G1Affine],
    encoding: &[u8],
    rng: &mut RandomGenerator,
) -> Result<(), EncryptionError> {
    let statement =
        Statement { receivers: statement.receivers.clone(), keys: statement.keys.clone(), ..*statement };
    verify_encryptions([Ok((statement, commitments, encoding))], rng).remove(0)
}
