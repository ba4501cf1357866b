//! Threshold signatures, multisignatures and batch verification. All inputs are public.
//!
//! A combined or aggregated signature that verifies is correct, but says nothing about its parts, whose
//! errors can cancel. Only [`find_invalid_signatures`] attributes validity to individual signatures.

mod interpolator;
mod key_set;
mod verification;

use alloc::vec::Vec;

pub use interpolator::Interpolator;
pub use key_set::{KeySet, decode_public_keys, decode_public_keys_unchecked};
pub use verification::{find_invalid_signatures, verify_batch, verify_multisignatures, verify_possessions};

use crate::bls::{PointError, Signature, UncheckedSignature};
use crate::g1::{G1Affine, G1Projective};

/// The reason why partial signatures do not combine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CombineError {
    /// The threshold is zero.
    #[error("threshold must be positive")]
    ZeroThreshold,
    /// Too few distinct members supplied a partial signature.
    #[error("signer_count {signer_count} is below threshold {threshold}")]
    BelowThreshold {
        /// The number of distinct member indices.
        signer_count: usize,
        /// The number that is needed.
        threshold: usize,
    },
    /// The result is the identity or outside the subgroup, so at least one partial signature is invalid.
    #[error("combined signature is invalid: {0}")]
    InvalidResult(#[from] PointError),
}

/// Returns the sum of `signatures`, or `None` if it is the identity or outside the subgroup.
pub fn aggregate_signatures(signatures: &[UncheckedSignature]) -> Option<Signature> {
    let points: Vec<&G1Affine> = signatures.iter().map(UncheckedSignature::get_point).collect();
    Signature::from_point(G1Projective::sum_affine_vartime(&points).to_affine()).ok()
}

/// Interpolates the group's signature from `(member index, partial signature)` pairs.
///
/// Uses the first partial signature of each of the first `threshold` distinct members. The caller must verify
/// the result under the group public key.
pub fn combine_partials(
    partials: &[(u16, UncheckedSignature)],
    threshold: usize,
) -> Result<Signature, CombineError> {
    Interpolator::default().combine_partials(partials, threshold)
}
