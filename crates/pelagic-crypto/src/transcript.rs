//! Fiat-Shamir transcripts for the proofs in [`schnorr`](crate::schnorr) and [`dleq`](crate::dleq).

use crate::hkdf::{derive_key, expand_key};
use crate::scalar::{Scalar, SecretScalar};
use crate::sha256::Sha256;

/// A domain-separated hash of length-prefixed fields.
#[derive(Clone)]
pub struct Transcript(Sha256);

impl Transcript {
    /// Starts a transcript. Each message type has its own `domain`.
    pub fn new(domain: &str) -> Self {
        Self(Sha256::new()).append(domain)
    }

    /// Appends `field`, preceded by its length.
    #[must_use]
    pub fn append(self, field: impl AsRef<[u8]>) -> Self {
        let field = field.as_ref();
        Self(self.0.chain((field.len() as u64).to_be_bytes()).chain(field))
    }

    /// Returns the hash of the domain and all fields.
    pub fn finalize(self) -> [u8; 32] {
        self.0.finalize()
    }

    /// Returns a uniform scalar determined by the domain and all fields.
    pub fn derive_challenge(self) -> Scalar {
        Scalar::from_wide_bytes(&expand_key(&self.finalize(), b"challenge"))
    }

    /// Returns a nonce for a proof about `secret`. The transcript must hold the whole statement, so that
    /// equal nonces imply equal challenges even if `entropy` repeats.
    pub(crate) fn derive_nonce(&self, secret: &SecretScalar, entropy: &[u8]) -> SecretScalar {
        SecretScalar::from_wide_bytes(&derive_key(&self.clone().finalize(), &*secret.to_bytes(), entropy))
    }
}
