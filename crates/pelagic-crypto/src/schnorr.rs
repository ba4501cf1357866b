//! Schnorr signatures in G1, which also serve as proofs of knowledge of a discrete logarithm.
//!
//! A signature is the compressed nonce commitment `R` followed by the big-endian response `s`. It is valid
//! if `s * g1 = R + c * X` for the key `X`, where the challenge `c` hashes `X`, the message and `R`. Single
//! and batch verification accept the same signatures: both require `R` to be in the subgroup.

use alloc::vec::Vec;

use zeroize::Zeroizing;

use crate::batch::{check_subgroup_membership, decompress_points_unchecked, sum_products_vartime};
use crate::bls::PointError;
use crate::g1::{G1Affine, G1Projective};
use crate::random::RandomGenerator;
use crate::scalar::{Scalar, SecretScalar};
use crate::transcript::Transcript;

/// Size of a public key in bytes.
pub const KEY_SIZE: usize = 48;
/// Size of a signature in bytes.
pub const SIGNATURE_SIZE: usize = KEY_SIZE + 32;

/// Below this many signatures, separate checks are faster than one multi-scalar multiplication.
const MINIMUM_BATCH_SIZE: usize = 4;

/// A nonzero signing key.
#[derive(Clone, Debug)]
pub struct AuthenticationSecretKey {
    scalar: SecretScalar,
    public_key: AuthenticationKey,
}

impl AuthenticationSecretKey {
    /// Generates a random key.
    pub fn generate(rng: &mut RandomGenerator) -> Self {
        Self::from_scalar(SecretScalar::generate(rng))
            .expect("a uniform scalar is zero with probability 2^-254")
    }

    /// Parses a big-endian integer. Returns `None` unless it is nonzero and below the group order.
    pub fn from_bytes(bytes: &[u8; 32]) -> Option<Self> {
        Self::from_scalar(SecretScalar::from_bytes(bytes)?)
    }

    /// Wraps `scalar`. Returns `None` if it is zero.
    pub fn from_scalar(scalar: SecretScalar) -> Option<Self> {
        let point = G1Projective::multiply_generator_secret(&scalar).to_affine();
        let public_key = AuthenticationKey { point, bytes: point.to_compressed() };
        (!scalar.is_zero()).then_some(Self { scalar, public_key })
    }

    /// Returns the big-endian encoding.
    pub fn to_bytes(&self) -> Zeroizing<[u8; 32]> {
        self.scalar.to_bytes()
    }

    /// Returns the discrete logarithm of the public key.
    pub fn get_scalar(&self) -> &SecretScalar {
        &self.scalar
    }

    /// Returns the public key.
    pub fn derive_public_key(&self) -> AuthenticationKey {
        self.public_key
    }

    /// Signs `message` deterministically.
    pub fn sign_message(&self, message: &[u8]) -> [u8; SIGNATURE_SIZE] {
        self.sign_message_with_entropy(message, &[])
    }

    /// Signs `message` with a nonce that also depends on `rng`.
    pub fn sign_message_hedged(&self, message: &[u8], rng: &mut RandomGenerator) -> [u8; SIGNATURE_SIZE] {
        self.sign_message_with_entropy(message, &rng.generate_array::<32>())
    }

    fn sign_message_with_entropy(&self, message: &[u8], entropy: &[u8]) -> [u8; SIGNATURE_SIZE] {
        let transcript = self.public_key.start_transcript(message);
        let nonce = transcript.derive_nonce(&self.scalar, entropy);
        let nonce_commitment = G1Projective::multiply_generator_secret(&nonce).to_affine().to_compressed();
        let challenge = transcript.append(nonce_commitment).derive_challenge();
        let response = (&nonce + &(&self.scalar * &challenge)).declassify();

        let mut signature = [0; SIGNATURE_SIZE];
        signature[..KEY_SIZE].copy_from_slice(&nonce_commitment);
        signature[KEY_SIZE..].copy_from_slice(&response.to_bytes());
        signature
    }
}

/// A verification key: a point of the subgroup other than the identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AuthenticationKey {
    point: G1Affine,
    bytes: [u8; KEY_SIZE],
}

impl AuthenticationKey {
    /// Parses a compressed point.
    pub fn from_bytes(bytes: &[u8; KEY_SIZE]) -> Result<Self, PointError> {
        let point = G1Affine::from_compressed(bytes)?;
        if point.is_identity() {
            return Err(PointError::Identity);
        }
        Ok(Self { point, bytes: *bytes })
    }

    /// Parses many compressed points, with the same results as [`Self::from_bytes`] but faster.
    pub fn decode_batch(encodings: &[[u8; KEY_SIZE]]) -> Vec<Result<Self, PointError>> {
        if encodings.len() >= MINIMUM_BATCH_SIZE
            && let Ok(points) = decompress_points_unchecked(encodings)
            && !points.iter().any(G1Affine::is_identity)
            && !check_subgroup_membership(&points).contains(&false)
        {
            return points
                .into_iter()
                .zip(encodings)
                .map(|(point, &bytes)| Ok(Self { point, bytes }))
                .collect();
        }
        encodings.iter().map(Self::from_bytes).collect()
    }

    /// Returns the compressed encoding.
    pub fn to_bytes(&self) -> [u8; KEY_SIZE] {
        self.bytes
    }

    /// Returns the point.
    pub fn get_point(&self) -> &G1Affine {
        &self.point
    }

    /// Returns whether `signature` is valid for `message`.
    pub fn verify_signature(&self, message: &[u8], signature: &[u8; SIGNATURE_SIZE]) -> bool {
        Equation::parse(self, message, signature).is_some_and(|equation| equation.verify())
    }

    fn start_transcript(&self, message: &[u8]) -> Transcript {
        Transcript::new("PELAGIC-SCHNORR-V1").append(self.bytes).append(message)
    }
}

/// Returns whether each `(key, message, signature)` is valid. The result is exact up to a 2^-128 error.
pub fn verify_signatures<Message: AsRef<[u8]>>(
    signed_messages: &[(&AuthenticationKey, Message, &[u8; SIGNATURE_SIZE])],
    rng: &mut RandomGenerator,
) -> Vec<bool> {
    let equations: Vec<_> = signed_messages
        .iter()
        .map(|(key, message, signature)| Equation::parse(key, message.as_ref(), signature))
        .collect();
    let parsed_equations: Vec<_> = equations.iter().flatten().collect();
    let is_batch_valid =
        parsed_equations.len() >= MINIMUM_BATCH_SIZE && verify_weighted_sum(&parsed_equations, rng);
    equations
        .iter()
        .map(|equation| equation.as_ref().is_some_and(|equation| is_batch_valid || equation.verify()))
        .collect()
}

/// The claim `response * g1 = nonce_commitment + challenge * key`.
struct Equation {
    key: G1Affine,
    nonce_commitment: [u8; KEY_SIZE],
    challenge: Scalar,
    response: Scalar,
}

impl Equation {
    fn parse(key: &AuthenticationKey, message: &[u8], signature: &[u8; SIGNATURE_SIZE]) -> Option<Self> {
        let nonce_commitment = *signature.first_chunk()?;
        let response = Scalar::from_bytes(signature.last_chunk()?)?;
        let challenge = key.start_transcript(message).append(nonce_commitment).derive_challenge();
        Some(Self { key: key.point, nonce_commitment, challenge, response })
    }

    /// Compares encodings, which implies that `nonce_commitment` is canonical and in the subgroup.
    fn verify(&self) -> bool {
        let expected =
            sum_products_vartime(&[G1Affine::GENERATOR, self.key], &[self.response, -self.challenge]);
        expected.to_affine().to_compressed() == self.nonce_commitment
    }
}

fn verify_weighted_sum(equations: &[&Equation], rng: &mut RandomGenerator) -> bool {
    let encodings: Vec<_> = equations.iter().map(|equation| equation.nonce_commitment).collect();
    let Ok(mut points) = decompress_points_unchecked(&encodings) else { return false };
    // A random weight would cancel an order-3 component one time in three.
    if check_subgroup_membership(&points).contains(&false) {
        return false;
    }
    let mut scalars: Vec<_> = equations.iter().map(|_| Scalar::generate_weight(rng)).collect();
    let mut generator_scalar = Scalar::ZERO;
    for (index, equation) in equations.iter().enumerate() {
        let weight = scalars[index];
        generator_scalar -= weight * equation.response;
        points.push(equation.key);
        scalars.push(weight * equation.challenge);
    }
    points.push(G1Affine::GENERATOR);
    scalars.push(generator_scalar);
    sum_products_vartime(&points, &scalars).is_identity()
}
