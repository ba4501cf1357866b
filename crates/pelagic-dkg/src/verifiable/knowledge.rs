//! The proof that the dealer knows every `r_j`, bound to one receiver's ciphertexts: a batched Schnorr proof
//! (Gennaro, Leigh, Sundaram and Yerazunis, 2004). It is equation 7, which the receiver can check alone.

use std::array::from_fn;

use pelagic_crypto::scalar::Scalar;
use pelagic_crypto::transcript::Transcript;

use super::CHUNK_COUNT;
use super::encoding::PointBytes;

/// What one proof of knowledge is bound to.
pub(super) struct KnowledgeStatement<'bytes> {
    pub ceremony_id: [u8; 32],
    pub dealer: u16,
    pub receiver: u16,
    /// `X_i`.
    pub key: PointBytes,
    /// `R`.
    pub randomizers: &'bytes [PointBytes],
    /// `C_i`.
    pub ciphertexts: &'bytes [PointBytes],
}

impl KnowledgeStatement<'_> {
    /// Returns `weight` times the factor `b_i^(j + 1)` of each `R_j`, for the `nonce_point` `T_i`.
    pub fn derive_factors(&self, nonce_point: &PointBytes, weight: Scalar) -> [Scalar; CHUNK_COUNT] {
        let challenge = Transcript::new("PELAGIC-VE-KNOWLEDGE-V1")
            .append(self.ceremony_id)
            .append(self.dealer.to_be_bytes())
            .append(self.receiver.to_be_bytes())
            .append(self.key)
            .append(self.randomizers.as_flattened())
            .append(self.ciphertexts.as_flattened())
            .append(nonce_point)
            .derive_challenge();
        let mut factor = weight;
        from_fn(|_| {
            factor *= challenge;
            factor
        })
    }
}
