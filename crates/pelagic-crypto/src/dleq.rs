//! Chaum-Pedersen proofs that a Diffie-Hellman key in G1 is correct.
//!
//! For the prover's key `X = x * g1` and a peer's key `R`, a proof shows that `shared_key = x * R`. It is the
//! challenge followed by the response. The challenge hashes the context, `R`, `X`, `shared_key` and both
//! nonce commitments. The key types keep all three points in the subgroup, without which an offset of small
//! order would pass after a few attempts.

use crate::batch::sum_products_vartime;
use crate::g1::{G1Affine, G1Projective};
use crate::random::RandomGenerator;
use crate::scalar::Scalar;
use crate::schnorr::{AuthenticationKey, AuthenticationSecretKey, KEY_SIZE};
use crate::transcript::Transcript;

/// Size of a proof in bytes.
pub const PROOF_SIZE: usize = 64;

/// Returns the compressed Diffie-Hellman key of `secret_key` and `peer_key`, and a proof that it is correct.
pub fn prove_shared_key(
    context: &[u8],
    secret_key: &AuthenticationSecretKey,
    peer_key: &AuthenticationKey,
    rng: &mut RandomGenerator,
) -> ([u8; KEY_SIZE], [u8; PROOF_SIZE]) {
    let secret = secret_key.get_scalar();
    let base = G1Projective::from(*peer_key.get_point());
    let shared_key = base.multiply_secret(secret).to_affine().to_compressed();
    let transcript = start_transcript(context, &secret_key.derive_public_key(), peer_key, &shared_key);
    let nonce = transcript.derive_nonce(secret, &rng.generate_array::<32>());
    let challenge = derive_challenge(
        transcript,
        [G1Projective::multiply_generator_secret(&nonce), base.multiply_secret(&nonce)],
    );
    let response = (&nonce + &(secret * &challenge)).declassify();

    let mut proof = [0; PROOF_SIZE];
    proof.copy_from_slice([challenge.to_bytes(), response.to_bytes()].as_flattened());
    (shared_key, proof)
}

/// Returns whether `proof` shows that `shared_key` is the Diffie-Hellman key of `prover_key` and `peer_key`.
pub fn verify_shared_key(
    context: &[u8],
    prover_key: &AuthenticationKey,
    peer_key: &AuthenticationKey,
    shared_key: &AuthenticationKey,
    proof: &[u8; PROOF_SIZE],
) -> bool {
    let halves = proof.as_chunks().0;
    let (Some(challenge), Some(response)) = (Scalar::from_bytes(&halves[0]), Scalar::from_bytes(&halves[1]))
    else {
        return false;
    };
    let nonce_commitments = [(G1Affine::GENERATOR, prover_key), (*peer_key.get_point(), shared_key)]
        .map(|(base, value)| sum_products_vartime(&[base, *value.get_point()], &[response, -challenge]));
    let transcript = start_transcript(context, prover_key, peer_key, &shared_key.to_bytes());
    derive_challenge(transcript, nonce_commitments) == challenge
}

fn start_transcript(
    context: &[u8],
    prover_key: &AuthenticationKey,
    peer_key: &AuthenticationKey,
    shared_key: &[u8; KEY_SIZE],
) -> Transcript {
    Transcript::new("PELAGIC-DLEQ-V1")
        .append(context)
        .append(G1Affine::GENERATOR.to_compressed())
        .append(peer_key.to_bytes())
        .append(prover_key.to_bytes())
        .append(shared_key)
}

fn derive_challenge(transcript: Transcript, nonce_commitments: [G1Projective; 2]) -> Scalar {
    let [first, second] = nonce_commitments.map(|point| point.to_affine().to_compressed());
    transcript.append(first).append(second).derive_challenge()
}
