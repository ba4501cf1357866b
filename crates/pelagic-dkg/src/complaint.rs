//! The receiver's check of its sub-shares, and complaints that anyone can judge.

use borsh::{BorshDeserialize, BorshSerialize};
use pelagic_crypto::batch::{compare_projections, evaluate_polynomials_vartime, multiply_generator_secrets};
use pelagic_crypto::bls::PointError;
use pelagic_crypto::dleq::{PROOF_SIZE, prove_shared_key, verify_shared_key};
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::{Scalar, SecretScalar};
use pelagic_crypto::schnorr::AuthenticationKey;
use pelagic_crypto::transcript::Transcript;

use crate::encryption::ReceiverContext;
use crate::{Ceremony, Dealing, DecryptionKey, POINT_SIZE};

/// A receiver's claim that one dealing's sub-share is invalid. Only that receiver can create its proof.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Complaint {
    /// The accused dealer's index in the dealing committee.
    pub dealer: u16,
    /// The complaining receiver's index in the receiving committee.
    pub receiver: u16,
    /// The hash of the accused dealing.
    pub dealing_hash: [u8; 32],
    /// The compressed Diffie-Hellman key of this receiver's ciphertext in that dealing (D2).
    pub shared_key: [u8; POINT_SIZE],
    /// A proof that `shared_key` is correct.
    pub proof: [u8; PROOF_SIZE],
}

/// The reason that a complaint does not disqualify the dealer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ComplaintError {
    /// The complaint names another dealing, or the dealing belongs to another ceremony.
    #[error("the complaint's dealer and dealing_hash do not name this dealing of this ceremony")]
    WrongDealing,
    /// The contained receiver is not in the committee or has no encryption key.
    #[error("receiver {0} has no encryption key")]
    UnknownReceiver(u16),
    /// The disclosed key is not a valid key.
    #[error("shared_key is invalid: {0}")]
    InvalidSharedKey(PointError),
    /// The proof does not verify.
    #[error("the proof of shared_key is invalid")]
    InvalidProof,
    /// The proof verifies and the sub-share is correct: the receiver accused the dealer falsely.
    #[error("the disclosed sub-share matches the commitments")]
    ValidSubShare,
}

impl Ceremony {
    /// Decrypts `receiver`'s sub-share of each dealing, and returns a complaint for each invalid one.
    ///
    /// With a `decryption_key` that `receiver` did not register, nothing can be decrypted or proved: the result
    /// is empty.
    ///
    /// # Panics
    /// If a dealing belongs to another ceremony.
    pub fn check_sub_shares(
        &self,
        receiver: u16,
        decryption_key: &DecryptionKey,
        dealings: &[&Dealing],
        rng: &mut RandomGenerator,
    ) -> Vec<Complaint> {
        assert!(
            dealings.iter().all(|dealing| self.contains_dealing(dealing)),
            "D1: `dealings` belong to this ceremony"
        );
        let Some(sub_shares) = self.decrypt_sub_shares(receiver, decryption_key, dealings) else {
            return Vec::new();
        };
        dealings
            .iter()
            .zip(verify_sub_shares(receiver, &sub_shares, dealings))
            .filter(|(_, is_valid)| !is_valid)
            .map(|(dealing, _)| self.create_complaint(receiver, decryption_key, dealing, rng))
            .collect()
    }

    /// Returns a complaint about `dealing` without checking the sub-share, which the complaint discloses.
    pub fn create_complaint(
        &self,
        receiver: u16,
        decryption_key: &DecryptionKey,
        dealing: &Dealing,
        rng: &mut RandomGenerator,
    ) -> Complaint {
        let context = self.compute_complaint_context(receiver, dealing);
        let (shared_key, proof) = prove_shared_key(&context, &decryption_key.0, &dealing.ephemeral_key, rng);
        Complaint { dealer: dealing.get_dealer(), receiver, dealing_hash: dealing.hash, shared_key, proof }
    }

    /// Returns `Ok` if `complaint` proves that `dealing` holds an invalid sub-share.
    pub fn verify_complaint(&self, complaint: &Complaint, dealing: &Dealing) -> Result<(), ComplaintError> {
        let Complaint { dealer, receiver, dealing_hash, .. } = *complaint;
        if !self.contains_dealing(dealing) || dealer != dealing.get_dealer() || dealing_hash != dealing.hash {
            return Err(ComplaintError::WrongDealing);
        }
        let encryption_key =
            self.get_receiver_key(receiver).ok_or(ComplaintError::UnknownReceiver(receiver))?;
        let shared_key =
            AuthenticationKey::from_bytes(&complaint.shared_key).map_err(ComplaintError::InvalidSharedKey)?;
        let context = self.compute_complaint_context(receiver, dealing);
        if !verify_shared_key(&context, encryption_key, &dealing.ephemeral_key, &shared_key, &complaint.proof)
        {
            return Err(ComplaintError::InvalidProof);
        }
        let sub_share = self
            .build_receiver_context(receiver, encryption_key)
            .decrypt_with_shared_key(&dealing.get_encrypted_sub_share(receiver), shared_key.get_point());
        if verify_sub_shares(receiver, &[sub_share], &[dealing]) == [true] {
            return Err(ComplaintError::ValidSubShare);
        }
        Ok(())
    }

    pub(crate) fn contains_dealing(&self, dealing: &Dealing) -> bool {
        dealing.content.ceremony_id == self.id
            && dealing.content.format == self.format
            && dealing.content.commitments.len() == self.get_threshold()
            && dealing.content.ciphertexts.len() == self.receiver_keys.len() - self.count_derived_sub_shares()
    }

    fn build_receiver_context(&self, receiver: u16, encryption_key: &AuthenticationKey) -> ReceiverContext {
        ReceiverContext {
            ceremony_id: self.id,
            receiver,
            encryption_key: encryption_key.to_bytes(),
            derived_count: self.count_derived_sub_shares(),
        }
    }

    /// Returns one sub-share per dealing, or `None` where the plaintext is not a scalar. The whole result is
    /// `None` unless `receiver` registered `decryption_key`.
    fn decrypt_sub_shares(
        &self,
        receiver: u16,
        decryption_key: &DecryptionKey,
        dealings: &[&Dealing],
    ) -> Option<Vec<Option<SecretScalar>>> {
        let encryption_key = decryption_key.0.derive_public_key();
        if self.get_receiver_key(receiver) != Some(&encryption_key) {
            return None;
        }
        let ephemeral_keys: Vec<_> =
            dealings.iter().map(|dealing| *dealing.ephemeral_key.get_point()).collect();
        let ciphertexts: Vec<_> =
            dealings.iter().map(|dealing| dealing.get_encrypted_sub_share(receiver)).collect();
        let context = self.build_receiver_context(receiver, &encryption_key);
        Some(context.decrypt_sub_shares(decryption_key, &ciphertexts, &ephemeral_keys))
    }

    fn compute_complaint_context(&self, receiver: u16, dealing: &Dealing) -> [u8; 32] {
        Transcript::new("PELAGIC-COMPLAINT-V1")
            .append(self.id)
            .append(dealing.get_dealer().to_be_bytes())
            .append(receiver.to_be_bytes())
            .append(dealing.hash)
            .finalize()
    }
}

/// Returns whether each sub-share matches its dealing's commitments, up to torsion (D3). Receivers and judges
/// of complaints both call this function, so they cannot disagree.
fn verify_sub_shares(receiver: u16, sub_shares: &[Option<SecretScalar>], dealings: &[&Dealing]) -> Vec<bool> {
    let scalars: Vec<_> = sub_shares
        .iter()
        .map(|sub_share| sub_share.clone().unwrap_or_else(|| SecretScalar::from_public(Scalar::ZERO)))
        .collect();
    let polynomials: Vec<_> = dealings.iter().map(|dealing| dealing.content.commitments.as_slice()).collect();
    compare_projections(
        &multiply_generator_secrets(&scalars),
        &evaluate_polynomials_vartime(&polynomials, receiver),
    )
    .into_iter()
    .zip(sub_shares)
    .map(|(is_equal, sub_share)| is_equal && sub_share.is_some())
    .collect()
}
