//! Derives one member's share from ciphertexts alone, without the ceremony or its dealings.

use pelagic_crypto::g1::G1Projective;
use pelagic_crypto::polynomial::compute_lagrange_coefficients;
use pelagic_crypto::scalar::{Scalar, SecretScalar};

use crate::ceremony::compute_fault_tolerance;
use crate::encryption::ReceiverContext;
use crate::verifiable::CheckedBundle;
use crate::{DecryptionKey, EncryptedSubShare, Format, PublicSharing, compute_bundle_digest};

/// The public inputs of one member's share.
#[derive(Clone, Copy, Debug)]
pub struct ShareSources<'a> {
    /// The format of the ceremony that produced `sharing`.
    pub format: Format,
    /// The identifier of the ceremony that produced `sharing`.
    pub ceremony_id: [u8; 32],
    /// Whether sub-shares are added, and not interpolated.
    pub is_genesis: bool,
    /// The member's index in the receiving committee.
    pub receiver: u16,
    /// The activated dealers in ascending order, each with its dealing's hash.
    pub dealings: &'a [(u16, [u8; 32])],
    /// The sub-shares that the member acknowledged, in any order. Those of other dealings are ignored.
    pub acknowledged: &'a [EncryptedSubShare],
    /// The member's verifiable encryptions, from [`build_bundle`](crate::build_bundle). It may be untrusted.
    pub bundle: &'a [u8],
    /// The agreed digest of `bundle`, or `None` if that is empty.
    pub bundle_digest: Option<[u8; 32]>,
    /// The result of the ceremony.
    pub sharing: &'a PublicSharing,
}

/// The reason that [`ShareSources`] yield no share.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ShareError {
    /// The bundle is not the agreed one, and must be fetched again. The key was not used.
    #[error("the bundle does not match bundle_digest")]
    WrongBundle,
    /// The contained receiver is not in the sharing's committee.
    #[error("receiver {0} is not a member of the sharing")]
    UnknownReceiver(u16),
    /// The dealers are empty, unordered or have a duplicate.
    #[error("dealings is empty or not in strictly ascending dealer order")]
    InvalidDealers,
    /// A record of the agreed bundle is malformed, or its proof of knowledge is invalid for this receiver and
    /// key. The key was not used (D6).
    #[error("the bundle is malformed, or has an invalid proof of knowledge for this encryption key")]
    InvalidBundle,
    /// The key is wrong, or the agreed bundle does not come from verified encryptions.
    #[error("the bundle does not decrypt under this decryption key")]
    UndecryptableBundle,
    /// The contained dealer's sub-share is unavailable.
    #[error("the sub-share of dealer {0} is neither acknowledged nor in the bundle")]
    MissingSubShare(u16),
    /// The key is wrong, or an acknowledged sub-share is corrupt.
    #[error("the decrypted sub-shares of receiver {0} do not match its public share")]
    InvalidShare(u16),
}

impl ShareSources<'_> {
    /// Decrypts and combines the sub-shares, and checks the result against the public share.
    ///
    /// Oversized chunks from dishonest dealers cause a search that can take seconds.
    pub fn recover_share(&self, key: &DecryptionKey) -> Result<SecretScalar, ShareError> {
        let Self { format, ceremony_id, receiver, bundle, sharing, .. } = *self;
        // With an unauthenticated bundle, its sender could learn an honest chunk from the decryption time.
        let digest = (!bundle.is_empty()).then(|| compute_bundle_digest(&ceremony_id, receiver, bundle));
        if digest != self.bundle_digest {
            return Err(ShareError::WrongBundle);
        }
        if receiver >= sharing.get_member_count() {
            return Err(ShareError::UnknownReceiver(receiver));
        }
        let weights = self.compute_weights().ok_or(ShareError::InvalidDealers)?;

        let fault_tolerance = compute_fault_tolerance(sharing.get_member_count().into());
        let encryption_key = key.get_encryption_key();
        let bundled = CheckedBundle::check_bundle(format, ceremony_id, receiver, encryption_key, bundle)
            .ok_or(ShareError::InvalidBundle)?
            .decrypt_sub_shares(key, fault_tolerance)
            .ok_or(ShareError::UndecryptableBundle)?;
        let mut share = SecretScalar::from_public(Scalar::ZERO);
        let (mut acknowledged, mut acknowledged_weights) = (Vec::new(), Vec::new());
        for (&(dealer, dealing_hash), weight) in self.dealings.iter().zip(&weights) {
            if let Some((_, sub_share)) = bundled.iter().find(|entry| entry.0 == dealer) {
                share += &(sub_share * weight);
            } else {
                // An excerpt's `dealing_hash` is only its dealer's claim, and may be that of another dealer.
                let mut entries = self.acknowledged.iter();
                let ciphertext =
                    entries.find(|entry| (entry.dealer, entry.dealing_hash) == (dealer, dealing_hash));
                acknowledged.push(*ciphertext.ok_or(ShareError::MissingSubShare(dealer))?);
                acknowledged_weights.push(weight);
            }
        }
        let invalid_share = || ShareError::InvalidShare(receiver);
        let ephemeral_keys =
            EncryptedSubShare::decode_ephemeral_keys(&acknowledged).ok_or_else(invalid_share)?;
        let derived_count = format.count_derived_sub_shares(sharing.get_commitments().len());
        let context = ReceiverContext { ceremony_id, receiver, encryption_key, derived_count };
        let sub_shares = context.decrypt_sub_shares(key, &acknowledged, &ephemeral_keys);
        for (sub_share, weight) in sub_shares.iter().zip(acknowledged_weights) {
            share += &(sub_share.as_ref().ok_or_else(invalid_share)? * weight);
        }
        let public_share = G1Projective::multiply_generator_secret(&share);
        (public_share == sharing.get_public_share(receiver).into()).then_some(share).ok_or_else(invalid_share)
    }

    fn compute_weights(&self) -> Option<Vec<Scalar>> {
        let dealers: Vec<u16> = self.dealings.iter().map(|dealing| dealing.0).collect();
        if dealers.is_empty() || !dealers.is_sorted_by(|left, right| left < right) {
            return None;
        }
        if self.is_genesis {
            Some(vec![Scalar::ONE; dealers.len()])
        } else {
            compute_lagrange_coefficients(&dealers).ok()
        }
    }
}
