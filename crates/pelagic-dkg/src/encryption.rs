//! Hashed ElGamal encryption of sub-shares, with one ephemeral key per dealing.

use std::array::from_fn;

use pelagic_crypto::g1::G1Affine;
use pelagic_crypto::hkdf::derive_key;
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::SecretScalar;
use pelagic_crypto::schnorr::AuthenticationSecretKey;
use pelagic_crypto::transcript::Transcript;
use zeroize::Zeroizing;

use crate::POINT_SIZE;

/// A receiver's secret key for one ceremony. With the dealings it reproduces the share: erase both together.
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

/// The public values that one ciphertext's pad is bound to (D1).
pub(crate) struct PadContext {
    pub(crate) ceremony_id: [u8; 32],
    pub(crate) dealer: u16,
    pub(crate) receiver: u16,
    pub(crate) encryption_key: [u8; POINT_SIZE],
    pub(crate) ephemeral_key: [u8; POINT_SIZE],
}

impl PadContext {
    pub(crate) fn encrypt_sub_share(&self, shared_key: &G1Affine, sub_share: &SecretScalar) -> [u8; 32] {
        *self.apply_pad(shared_key, &sub_share.to_bytes())
    }

    /// Returns `None` if the plaintext is not below the group order.
    pub(crate) fn decrypt_sub_share(
        &self,
        shared_key: &G1Affine,
        ciphertext: &[u8; 32],
    ) -> Option<SecretScalar> {
        SecretScalar::from_bytes(&self.apply_pad(shared_key, ciphertext))
    }

    fn apply_pad(&self, shared_key: &G1Affine, input: &[u8; 32]) -> Zeroizing<[u8; 32]> {
        let salt = Transcript::new("PELAGIC-SUB-SHARE-PAD-V1")
            .append(self.ceremony_id)
            .append(self.dealer.to_be_bytes())
            .append(self.receiver.to_be_bytes())
            .append(self.encryption_key)
            .append(self.ephemeral_key)
            .finalize();
        let pad = derive_key::<32>(&salt, &*Zeroizing::new(shared_key.to_compressed()), &[]);
        Zeroizing::new(from_fn(|index| input[index] ^ pad[index]))
    }
}
