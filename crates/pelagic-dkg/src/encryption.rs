//! Hashed ElGamal encryption of sub-shares, with one ephemeral key per dealing.
//!
//! A derived sub-share has no ciphertext: it is its pad, reduced modulo the group order.

use std::array::from_fn;

use borsh::{BorshDeserialize, BorshSerialize};
use pelagic_crypto::batch::multiply_points_secret;
use pelagic_crypto::g1::G1Affine;
use pelagic_crypto::hkdf::derive_key;
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::SecretScalar;
use pelagic_crypto::schnorr::{AuthenticationKey, AuthenticationSecretKey};
use pelagic_crypto::transcript::Transcript;
use zeroize::Zeroizing;

use crate::POINT_SIZE;

/// A receiver's secret key. It reproduces every share that was encrypted to it: erase it with those shares.
#[derive(Clone, Debug)]
pub struct DecryptionKey(pub(crate) AuthenticationSecretKey);

impl DecryptionKey {
    /// Generates a random key.
    pub fn generate(rng: &mut RandomGenerator) -> Self {
        Self(AuthenticationSecretKey::generate(rng))
    }

    /// Parses a big-endian integer. Returns `None` unless it is nonzero and below the group order.
    pub fn from_bytes(bytes: &[u8; 32]) -> Option<Self> {
        AuthenticationSecretKey::from_bytes(bytes).map(Self)
    }

    /// Returns the big-endian encoding.
    pub fn to_bytes(&self) -> Zeroizing<[u8; 32]> {
        self.0.to_bytes()
    }

    /// Returns the compressed public key that dealers encrypt to.
    pub fn get_encryption_key(&self) -> [u8; POINT_SIZE] {
        self.0.derive_public_key().to_bytes()
    }
}

/// One receiver's part of a dealing, which it stores before it acknowledges.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EncryptedSubShare {
    /// The dealer's index in the dealing committee.
    pub dealer: u16,
    /// The hash of the dealing.
    pub dealing_hash: [u8; 32],
    /// The dealing's compressed ephemeral key.
    pub ephemeral_key: [u8; POINT_SIZE],
    /// The sub-share, XORed with its pad; zeros for a derived sub-share.
    pub ciphertext: [u8; 32],
}

impl EncryptedSubShare {
    /// Returns `None` if any ephemeral key is invalid.
    pub(crate) fn decode_ephemeral_keys(ciphertexts: &[Self]) -> Option<Vec<G1Affine>> {
        let encodings: Vec<_> = ciphertexts.iter().map(|ciphertext| ciphertext.ephemeral_key).collect();
        AuthenticationKey::decode_batch(&encodings)
            .into_iter()
            .map(|key| Some(*key.ok()?.get_point()))
            .collect()
    }
}

/// The public values that one receiver's sub-shares of a ceremony have in common.
pub(crate) struct ReceiverContext {
    pub(crate) ceremony_id: [u8; 32],
    pub(crate) receiver: u16,
    pub(crate) encryption_key: [u8; POINT_SIZE],
    /// The number of receivers, from index 0, whose sub-shares are derived.
    pub(crate) derived_count: usize,
}

impl ReceiverContext {
    /// Decrypts `ciphertexts`, given their decoded `ephemeral_keys`. A plaintext that is not a scalar gives `None`.
    pub(crate) fn decrypt_sub_shares(
        &self,
        key: &DecryptionKey,
        ciphertexts: &[EncryptedSubShare],
        ephemeral_keys: &[G1Affine],
    ) -> Vec<Option<SecretScalar>> {
        let shared_keys = Zeroizing::new(multiply_points_secret(ephemeral_keys, key.0.get_scalar()));
        let pairs = ciphertexts.iter().zip(shared_keys.iter());
        pairs.map(|(ciphertext, shared_key)| self.decrypt_with_shared_key(ciphertext, shared_key)).collect()
    }

    /// Returns `None` if the plaintext is not below the group order.
    pub(crate) fn decrypt_with_shared_key(
        &self,
        sub_share: &EncryptedSubShare,
        shared_key: &G1Affine,
    ) -> Option<SecretScalar> {
        let Self { ceremony_id, receiver, encryption_key, derived_count } = *self;
        let EncryptedSubShare { dealer, ephemeral_key, ciphertext, .. } = *sub_share;
        let pad = PadContext { ceremony_id, dealer, receiver, encryption_key, ephemeral_key }
            .derive_pad(shared_key);
        if usize::from(receiver) < derived_count {
            return Some(pad.derive_sub_share());
        }
        SecretScalar::from_bytes(&pad.mask_bytes(&ciphertext))
    }
}

/// The public values that one ciphertext's pad is bound to (D1).
pub(crate) struct PadContext {
    pub(crate) ceremony_id: [u8; 32],
    pub(crate) dealer: u16,
    pub(crate) receiver: u16,
    pub(crate) encryption_key: [u8; POINT_SIZE],
    pub(crate) ephemeral_key: [u8; POINT_SIZE],
}

impl PadContext {
    pub(crate) fn derive_pad(&self, shared_key: &G1Affine) -> Pad {
        let salt = Transcript::new("PELAGIC-SUB-SHARE-PAD-V1")
            .append(self.ceremony_id)
            .append(self.dealer.to_be_bytes())
            .append(self.receiver.to_be_bytes())
            .append(self.encryption_key)
            .append(self.ephemeral_key)
            .finalize();
        Pad(derive_key(&salt, &*Zeroizing::new(shared_key.to_compressed()), &[]))
    }
}

/// The secret that a dealer shares with one receiver. It either derives or encrypts one sub-share.
pub(crate) struct Pad(Zeroizing<[u8; 64]>);

impl Pad {
    pub(crate) fn derive_sub_share(&self) -> SecretScalar {
        SecretScalar::from_wide_bytes(&self.0)
    }

    pub(crate) fn encrypt_sub_share(&self, sub_share: &SecretScalar) -> [u8; 32] {
        *self.mask_bytes(&sub_share.to_bytes())
    }

    fn mask_bytes(&self, input: &[u8; 32]) -> Zeroizing<[u8; 32]> {
        Zeroizing::new(from_fn(|index| input[index] ^ self.0[index]))
    }
}
