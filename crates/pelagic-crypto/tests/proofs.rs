//! Schnorr signatures and Diffie-Hellman proofs.

use std::array::from_fn;

use pelagic_crypto::bls::PointError;
use pelagic_crypto::dleq::{prove_shared_key, verify_shared_key};
use pelagic_crypto::g1::{G1Affine, G1Projective};
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::{Scalar, SecretScalar};
use pelagic_crypto::schnorr::{AuthenticationKey, AuthenticationSecretKey, verify_signatures};
use pelagic_crypto::transcript::Transcript;

fn encode_zero_coordinate(flags: u8) -> [u8; 48] {
    from_fn(|index| if index == 0 { flags } else { 0 })
}

/// Returns the encoding of `point + (0, 2)`, where `(0, 2)` has order 3.
fn add_torsion(point: G1Projective) -> [u8; 48] {
    let torsion_point = G1Affine::from_compressed_unchecked(&encode_zero_coordinate(0x80)).unwrap();
    (point + G1Projective::from(torsion_point)).to_affine().to_compressed()
}

#[test]
fn signature_binds_key_message_and_every_byte() {
    let mut rng = RandomGenerator::from_seed([1; 32]);
    let [secret_key, other_key] = from_fn(|_| AuthenticationSecretKey::generate(&mut rng));
    let (key, signature) = (secret_key.derive_public_key(), secret_key.sign_message(b"message"));
    assert!(key.verify_signature(b"message", &signature));
    assert!(!key.verify_signature(b"massage", &signature));
    assert!(!other_key.derive_public_key().verify_signature(b"message", &signature));
    for index in 0..signature.len() {
        let mut modified = signature;
        modified[index] ^= 0x20;
        assert!(!key.verify_signature(b"message", &modified), "index {index}");
    }
}

#[test]
fn nonce_depends_on_the_message_even_if_the_generator_repeats() {
    let key = AuthenticationSecretKey::generate(&mut RandomGenerator::from_seed([2; 32]));
    let [first, second] = [b"a", b"b"]
        .map(|message| key.sign_message_hedged(message, &mut RandomGenerator::from_seed([0; 32])));
    assert_ne!(first[..48], second[..48]);
}

#[test]
fn keys_reject_zero_identity_and_torsion() {
    assert!(AuthenticationSecretKey::from_bytes(&[0; 32]).is_none());
    assert!(AuthenticationSecretKey::from_bytes(&[0xff; 32]).is_none());
    let key = AuthenticationSecretKey::from_bytes(&[1; 32]).unwrap().derive_public_key();
    for (encoding, error) in [
        (encode_zero_coordinate(0xc0), PointError::Identity),
        (encode_zero_coordinate(0x80), PointError::NotInSubgroup),
        (add_torsion((*key.get_point()).into()), PointError::NotInSubgroup),
    ] {
        let mut encodings = [key.to_bytes(); 20];
        encodings[7] = encoding;
        let expected: Vec<_> = (0..20).map(|index| if index == 7 { Err(error) } else { Ok(key) }).collect();
        assert_eq!(AuthenticationKey::decode_batch(&encodings), expected);
    }
}

#[test]
fn batch_verification_finds_cancelling_errors() {
    let mut rng = RandomGenerator::from_seed([3; 32]);
    let secret_keys: [_; 20] = from_fn(|_| AuthenticationSecretKey::generate(&mut rng));
    let keys = secret_keys.each_ref().map(AuthenticationSecretKey::derive_public_key);
    let mut signatures = secret_keys.each_ref().map(|key| key.sign_message(b"message"));
    let mut verify_all = |signatures: &[[u8; 80]; 20]| {
        verify_signatures(
            &from_fn::<_, 20, _>(|index| (&keys[index], b"message", &signatures[index])),
            &mut rng,
        )
    };
    assert_eq!(verify_all(&signatures), [true; 20]);
    for (index, offset) in [(3, Scalar::ONE), (11, -Scalar::ONE)] {
        let response = signatures[index].last_chunk_mut().unwrap();
        *response = (Scalar::from_bytes(response).unwrap() + offset).to_bytes();
    }
    assert_eq!(verify_all(&signatures), from_fn::<_, 20, _>(|index| index != 3 && index != 11));
}

#[test]
fn single_and_batch_verification_agree_on_a_nonce_commitment_with_torsion() {
    let mut rng = RandomGenerator::from_seed([4; 32]);
    let secret_key = AuthenticationSecretKey::generate(&mut rng);
    let (key, nonce) = (secret_key.derive_public_key(), SecretScalar::generate(&mut rng));
    let sign_with_commitment = |nonce_commitment: [u8; 48]| -> [u8; 80] {
        let transcript = Transcript::new("PELAGIC-SCHNORR-V1").append(key.to_bytes()).append(b"message");
        let challenge = transcript.append(nonce_commitment).derive_challenge();
        let response = &nonce + &(secret_key.get_scalar() * &challenge);
        [&nonce_commitment[..], &*response.to_bytes()].concat().try_into().unwrap()
    };
    let nonce_point = G1Projective::multiply_generator_secret(&nonce);
    let (valid, offset) = (
        sign_with_commitment(nonce_point.to_affine().to_compressed()),
        sign_with_commitment(add_torsion(nonce_point)),
    );
    assert!(key.verify_signature(b"message", &valid));
    assert!(!key.verify_signature(b"message", &offset));
    // Each attempt's weight is a multiple of 3 with probability 1/3.
    for _ in 0..30 {
        let batch: [_; 20] = from_fn(|index| (&key, b"message", if index == 0 { &offset } else { &valid }));
        assert_eq!(verify_signatures(&batch, &mut rng), from_fn::<_, 20, _>(|index| index != 0));
    }
}

#[test]
fn shared_key_proof_binds_every_input() {
    let mut rng = RandomGenerator::from_seed([5; 32]);
    let secret_keys: [_; 3] = from_fn(|_| AuthenticationSecretKey::generate(&mut rng));
    let [prover, peer, other] = secret_keys.each_ref().map(AuthenticationSecretKey::derive_public_key);
    let (shared_bytes, proof) = prove_shared_key(b"context", &secret_keys[0], &peer, &mut rng);
    assert_eq!(shared_bytes, prove_shared_key(b"context", &secret_keys[1], &prover, &mut rng).0);
    let shared = AuthenticationKey::from_bytes(&shared_bytes).unwrap();
    assert!(verify_shared_key(b"context", &prover, &peer, &shared, &proof));
    assert!(!verify_shared_key(b"other", &prover, &peer, &shared, &proof));
    for [prover, peer, shared] in
        [[other, peer, shared], [prover, other, shared], [prover, peer, other], [peer, prover, shared]]
    {
        assert!(!verify_shared_key(b"context", &prover, &peer, &shared, &proof));
    }
    for index in 0..proof.len() {
        let mut modified = proof;
        modified[index] ^= 0x80;
        assert!(!verify_shared_key(b"context", &prover, &peer, &shared, &modified), "index {index}");
    }
}

#[test]
fn rejects_a_shared_key_proof_whose_challenge_omits_the_nonce_commitments() {
    let mut rng = RandomGenerator::from_seed([6; 32]);
    let [prover, peer, false_key] =
        from_fn(|_| AuthenticationSecretKey::generate(&mut rng).derive_public_key());
    let challenge =
        [G1Affine::GENERATOR.to_compressed(), peer.to_bytes(), prover.to_bytes(), false_key.to_bytes()]
            .iter()
            .fold(Transcript::new("PELAGIC-DLEQ-V1").append(b"context"), Transcript::append)
            .derive_challenge();
    let proof = [challenge.to_bytes(), Scalar::generate(&mut rng).to_bytes()].concat().try_into().unwrap();
    assert!(!verify_shared_key(b"context", &prover, &peer, &false_key, &proof));
}
