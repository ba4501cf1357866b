//! Registrations of single-use encryption keys.

use borsh::{BorshDeserialize, BorshSerialize};
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::schnorr::{
    AuthenticationKey, AuthenticationSecretKey, SIGNATURE_SIZE, verify_signatures,
};
use pelagic_crypto::transcript::Transcript;

use crate::{DecryptionKey, POINT_SIZE};

/// An encryption key, signed by its owner, with a proof that the owner holds the decryption key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Registration {
    /// The compressed encryption key.
    pub encryption_key: [u8; POINT_SIZE],
    /// Binds the owner, so that nobody can register a key related to another member's.
    pub possession_proof: [u8; SIGNATURE_SIZE],
    /// The owner's signature over the context and both other fields.
    pub signature: [u8; SIGNATURE_SIZE],
}

impl Registration {
    /// Registers `decryption_key` for `owner_key`. The registration is valid for this `context` only.
    pub fn create(
        context: &[u8; 32],
        decryption_key: &DecryptionKey,
        owner_key: &AuthenticationSecretKey,
        rng: &mut RandomGenerator,
    ) -> Self {
        let possession_digest = compute_possession_digest(context, &owner_key.derive_public_key());
        let mut registration = Self {
            encryption_key: decryption_key.get_encryption_key(),
            possession_proof: decryption_key.0.sign_message_hedged(&possession_digest, rng),
            signature: [0; SIGNATURE_SIZE],
        };
        registration.signature = owner_key.sign_message(&registration.compute_signed_digest(context));
        registration
    }

    /// Returns the digest that `signature` signs.
    pub fn compute_signed_digest(&self, context: &[u8; 32]) -> [u8; 32] {
        Transcript::new("PELAGIC-REGISTRATION-V1")
            .append(context)
            .append(self.encryption_key)
            .append(self.possession_proof)
            .finalize()
    }

    /// Returns whether each `(context, registration, owner_key)` is valid.
    pub fn verify_registrations(
        registrations: &[([u8; 32], &Registration, &AuthenticationKey)],
        rng: &mut RandomGenerator,
    ) -> Vec<bool> {
        let encodings: Vec<_> =
            registrations.iter().map(|(_, registration, _)| registration.encryption_key).collect();
        let encryption_keys = AuthenticationKey::decode_batch(&encodings);
        let mut signed_messages = Vec::with_capacity(2 * registrations.len());
        for ((context, registration, owner_key), encryption_key) in registrations.iter().zip(&encryption_keys)
        {
            if let Ok(encryption_key) = encryption_key {
                signed_messages.extend([
                    (*owner_key, registration.compute_signed_digest(context), &registration.signature),
                    (
                        encryption_key,
                        compute_possession_digest(context, owner_key),
                        &registration.possession_proof,
                    ),
                ]);
            }
        }
        let verdicts = verify_signatures(&signed_messages, rng);
        let mut verdict_pairs = verdicts.as_chunks().0.iter();
        encryption_keys.iter().map(|key| key.is_ok() && verdict_pairs.next() == Some(&[true, true])).collect()
    }
}

fn compute_possession_digest(context: &[u8; 32], owner_key: &AuthenticationKey) -> [u8; 32] {
    Transcript::new("PELAGIC-ENCRYPTION-KEY-V1").append(context).append(owner_key.to_bytes()).finalize()
}
