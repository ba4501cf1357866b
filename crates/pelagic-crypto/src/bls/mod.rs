//! BLS signatures in G1 under public keys in G2 (draft-irtf-cfrg-bls-signature).

mod hint;

use alloc::sync::Arc;

pub use hint::HINT_SIZE;
use hint::Verifier;

pub use crate::curve::PointError;
use crate::g1::{G1Affine, G1Projective};
use crate::g2::{G2Affine, G2Projective};
use crate::hash_to_curve::hash_to_g1;
use crate::pairing::PreparedG2;
use crate::scalar::SecretScalar;

/// The domain separation tag of signatures.
pub const SIGNATURE_TAG: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_";
/// The domain separation tag of signatures that are summed over one message, whose keys prove possession.
pub const MULTISIGNATURE_TAG: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
/// The domain separation tag of proofs of possession.
pub const POSSESSION_TAG: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

/// A message hashed to G1. Hash once to both sign and verify.
#[derive(Clone, Debug)]
pub struct HashedMessage(pub(crate) G1Projective);

impl HashedMessage {
    /// Hashes `message` under [`SIGNATURE_TAG`].
    pub fn hash(message: &[u8]) -> Self {
        Self(hash_to_g1(message, SIGNATURE_TAG))
    }

    /// Hashes `message` under [`MULTISIGNATURE_TAG`].
    pub fn hash_for_multisignature(message: &[u8]) -> Self {
        Self(hash_to_g1(message, MULTISIGNATURE_TAG))
    }

    /// Returns the generator of G1. Its signature is the signer's G1 key, which ties that to a G2 key.
    pub fn from_generator() -> Self {
        Self(G1Projective::GENERATOR)
    }

    /// Returns the message that a proof of possession of `key` signs.
    pub fn hash_public_key(key: &PublicKey) -> Self {
        Self(hash_to_g1(&key.to_bytes(), POSSESSION_TAG))
    }

    /// Returns the point of G1.
    pub fn get_point(&self) -> &G1Projective {
        &self.0
    }
}

/// Signs `message` in constant time. A zero `secret` gives the identity, which never verifies.
pub fn sign_message(secret: &SecretScalar, message: &HashedMessage) -> Signature {
    Signature(message.0.multiply_secret(secret).to_affine())
}

/// Proves possession of `secret`, which rules out rogue keys in an aggregate.
pub fn prove_possession(secret: &SecretScalar) -> Signature {
    sign_message(secret, &HashedMessage::hash_public_key(&PublicKey::from_secret(secret)))
}

/// A point of G1 other than the identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Signature(pub(crate) G1Affine);

impl Signature {
    /// Decodes a compressed signature.
    pub fn from_bytes(bytes: &[u8; 48]) -> Result<Self, PointError> {
        Self::from_point(G1Affine::from_compressed_unchecked(bytes)?)
    }

    /// Decodes an uncompressed signature, which saves a square root.
    pub fn from_uncompressed(bytes: &[u8; 96]) -> Result<Self, PointError> {
        Self::from_point(G1Affine::from_uncompressed_unchecked(bytes)?)
    }

    /// Checks that the curve point `point` is in G1 and not the identity.
    pub fn from_point(point: G1Affine) -> Result<Self, PointError> {
        point.reject_identity()?.require_subgroup().map(Self)
    }

    /// Returns the compressed encoding.
    pub fn to_bytes(&self) -> [u8; 48] {
        self.0.to_compressed()
    }

    /// Returns the uncompressed encoding.
    pub fn to_uncompressed(&self) -> [u8; 96] {
        self.0.to_uncompressed()
    }

    /// Returns the point.
    pub fn get_point(&self) -> &G1Affine {
        &self.0
    }
}

/// A curve point that awaits its subgroup check. The decoders reject the identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct UncheckedSignature(pub(crate) G1Affine);

impl UncheckedSignature {
    /// Decodes a compressed curve point.
    pub fn from_bytes(bytes: &[u8; 48]) -> Result<Self, PointError> {
        G1Affine::from_compressed_unchecked(bytes)?.reject_identity().map(Self)
    }

    /// Decodes an uncompressed curve point.
    pub fn from_uncompressed(bytes: &[u8; 96]) -> Result<Self, PointError> {
        G1Affine::from_uncompressed_unchecked(bytes)?.reject_identity().map(Self)
    }

    /// Runs the subgroup check.
    pub fn check_subgroup(&self) -> Result<Signature, PointError> {
        Signature::from_point(self.0)
    }

    /// Returns the compressed encoding.
    pub fn to_bytes(&self) -> [u8; 48] {
        self.0.to_compressed()
    }

    /// Returns the uncompressed encoding.
    pub fn to_uncompressed(&self) -> [u8; 96] {
        self.0.to_uncompressed()
    }

    /// Returns the point.
    pub fn get_point(&self) -> &G1Affine {
        &self.0
    }
}

impl From<G1Affine> for UncheckedSignature {
    fn from(point: G1Affine) -> Self {
        Self(point)
    }
}

impl From<Signature> for UncheckedSignature {
    fn from(signature: Signature) -> Self {
        Self(signature.0)
    }
}

/// A point of G2 other than the identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct PublicKey(pub(crate) G2Affine);

impl PublicKey {
    /// Derives the key of `secret`. A zero `secret` gives the identity, under which nothing verifies.
    pub fn from_secret(secret: &SecretScalar) -> Self {
        Self(G2Projective::multiply_generator_secret(secret).to_affine())
    }

    /// Decodes a compressed key.
    pub fn from_bytes(bytes: &[u8; 96]) -> Result<Self, PointError> {
        Self::from_point(G2Affine::from_compressed_unchecked(bytes)?)
    }

    /// Checks that the curve point `point` is in G2 and not the identity.
    pub fn from_point(point: G2Affine) -> Result<Self, PointError> {
        point.reject_identity()?.require_subgroup().map(Self)
    }

    /// Returns the compressed encoding.
    pub fn to_bytes(&self) -> [u8; 96] {
        self.0.to_compressed()
    }

    /// Returns the point.
    pub fn get_point(&self) -> &G2Affine {
        &self.0
    }

    /// Verifies `signature` on `message`. For repeated use of one key, [`PreparedPublicKey`] is faster.
    pub fn verify_signature(&self, message: &HashedMessage, signature: &Signature) -> bool {
        Verifier::Unprepared(&self.0).verify_signature(message, signature)
    }

    /// Returns a hint for [`Self::verify_encoded`], or `None` if `signature` is invalid. It costs less than two
    /// verifications.
    pub fn verify_and_create_hint(
        &self,
        message: &HashedMessage,
        signature: &Signature,
    ) -> Option<[u8; HINT_SIZE]> {
        Verifier::Unprepared(&self.0).verify_and_create_hint(message, signature)
    }

    /// Decodes and verifies the compressed `signature`. A correct `hint` more than halves the cost. The result
    /// never depends on `hint`, which may come from an untrusted source.
    pub fn verify_encoded(
        &self,
        message: &HashedMessage,
        signature: &[u8; 48],
        hint: Option<&[u8; HINT_SIZE]>,
    ) -> bool {
        Verifier::Unprepared(&self.0).verify_encoded(message, signature, hint)
    }

    /// Verifies a proof from [`prove_possession`].
    pub fn verify_possession(&self, proof: &Signature) -> bool {
        self.verify_signature(&HashedMessage::hash_public_key(self), proof)
    }
}

/// A public key with a table of at most 35 KB that speeds up verification. Clones share the table.
#[derive(Clone, Debug)]
pub struct PreparedPublicKey(pub(crate) Arc<PreparedG2>);

impl PreparedPublicKey {
    /// Prepares `key`. The second verification computes the table, since the key of a quorum is often used once.
    pub fn new(key: &PublicKey) -> Self {
        Self(Arc::new(PreparedG2::new(&key.0)))
    }

    /// Returns the key.
    pub fn get_key(&self) -> PublicKey {
        PublicKey(*self.0.get_point())
    }

    /// Verifies `signature` on `message`.
    pub fn verify_signature(&self, message: &HashedMessage, signature: &Signature) -> bool {
        self.select_verifier().verify_signature(message, signature)
    }

    /// See [`PublicKey::verify_and_create_hint`].
    pub fn verify_and_create_hint(
        &self,
        message: &HashedMessage,
        signature: &Signature,
    ) -> Option<[u8; HINT_SIZE]> {
        self.select_verifier().verify_and_create_hint(message, signature)
    }

    /// See [`PublicKey::verify_encoded`].
    pub fn verify_encoded(
        &self,
        message: &HashedMessage,
        signature: &[u8; 48],
        hint: Option<&[u8; HINT_SIZE]>,
    ) -> bool {
        self.select_verifier().verify_encoded(message, signature, hint)
    }

    fn select_verifier(&self) -> Verifier<'_> {
        if self.0.record_use() {
            Verifier::Prepared(&self.0)
        } else {
            Verifier::Unprepared(self.0.get_point())
        }
    }
}

impl PartialEq for PreparedPublicKey {
    fn eq(&self, other: &Self) -> bool {
        self.get_key() == other.get_key()
    }
}

impl Eq for PreparedPublicKey {}
