//! Interpolation of partial signatures, most of it before the last ones arrive.
//!
//! The Lagrange coefficients depend on all signers. While only a quorum of members runs, the signers are the same each
//! time, and a combination waits for the slowest of them. That time suffices to weight the early partial signatures.
//!
//! # Invariants
//! - The result of [`Interpolator::combine_partials`] does not depend on earlier calls.
//! - The prediction ends if unused sums exceed `MAX_PARTIAL_SUM_COUNT`, until a combination confirms it again.

use alloc::collections::VecDeque;
use alloc::vec::Vec;

use super::CombineError;
use crate::batch::sum_products_concurrently;
use crate::bls::{Signature, UncheckedSignature};
use crate::g1::{G1Affine, G1Projective};
use crate::polynomial::compute_lagrange_coefficients;
use crate::scalar::Scalar;

/// One in this many partial signatures is left for the final step.
const LATE_FRACTION_DIVISOR: usize = 16;
/// The most messages whose late partial signatures are awaited at once.
const MAX_PARTIAL_SUM_COUNT: usize = 4;

/// A member index and its partial signature.
type Partial = (u16, UncheckedSignature);

/// Combines partial signatures, and predicts that the next signers are the previous ones.
#[derive(Clone, Default)]
pub struct Interpolator {
    /// The signers of the previous combination, in ascending order.
    signers: Vec<u16>,
    /// Their Lagrange coefficients.
    coefficients: Vec<Scalar>,
    /// Whether `signers` predicts the next combination.
    is_predicting: bool,
    /// Early partial signatures and their sum, weighted by `coefficients`, oldest first.
    partial_sums: VecDeque<(Vec<Partial>, G1Projective)>,
}

impl Interpolator {
    /// Returns whether [`Self::prepare_combination`] should be called once `partial_count` members have signed.
    pub fn is_preparation_due(&self, partial_count: usize) -> bool {
        let late_count = self.signers.len() / LATE_FRACTION_DIVISOR;
        self.is_predicting && late_count > 0 && partial_count + late_count == self.signers.len()
    }

    /// Weights the first `partials` of a message, if their distinct members are among the predicted signers.
    pub fn prepare_combination(&mut self, partials: Vec<Partial>) {
        if self.partial_sums.iter().any(|(other, _)| *other == partials) {
            return;
        }
        let Some(sum) = self.sum_weighted_partials(&partials) else { return };
        if self.partial_sums.len() == MAX_PARTIAL_SUM_COUNT {
            self.partial_sums.pop_front();
            self.is_predicting = false;
        }
        self.partial_sums.push_back((partials, sum));
    }

    /// See [`combine_partials`](super::combine_partials). It reuses the work on a prepared prefix of `partials`.
    pub fn combine_partials(
        &mut self,
        partials: &[Partial],
        threshold: usize,
    ) -> Result<Signature, CombineError> {
        let partials = select_partials(partials, threshold)?;
        let mut signers: Vec<u16> = partials.iter().map(|partial| partial.0).collect();
        signers.sort_unstable();
        self.is_predicting = signers == self.signers;
        if !self.is_predicting {
            let coefficients =
                compute_lagrange_coefficients(&signers).expect("signers are distinct and not empty");
            *self = Self { signers, coefficients, ..Self::default() };
        }
        let index = self.partial_sums.iter().position(|(prefix, _)| partials.starts_with(prefix));
        let (prefix, early_sum) = index.and_then(|index| self.partial_sums.remove(index)).unwrap_or_default();
        let late_sum =
            self.sum_weighted_partials(&partials[prefix.len()..]).expect("`signers` covers `partials`");
        Ok(Signature::from_point((early_sum + late_sum).to_affine())?)
    }

    /// Returns `None` if a member of `partials` is not among `signers`.
    fn sum_weighted_partials(&self, partials: &[Partial]) -> Option<G1Projective> {
        let find_term = |(index, partial): &Partial| {
            Some((*partial.get_point(), self.coefficients[self.signers.binary_search(index).ok()?]))
        };
        let (points, coefficients): (Vec<G1Affine>, Vec<Scalar>) =
            partials.iter().map(find_term).collect::<Option<_>>()?;
        Some(sum_products_concurrently(&points, &coefficients))
    }
}

/// Returns the first partial signature of each of the first `threshold` distinct members.
fn select_partials(partials: &[Partial], threshold: usize) -> Result<Vec<Partial>, CombineError> {
    if threshold == 0 {
        return Err(CombineError::ZeroThreshold);
    }
    let mut is_present =
        alloc::vec![false; partials.iter().map(|partial| usize::from(partial.0) + 1).max().unwrap_or(0)];
    let is_first = |(index, _): &Partial| !core::mem::replace(&mut is_present[usize::from(*index)], true);
    let selected: Vec<Partial> = partials.iter().copied().filter(is_first).take(threshold).collect();
    if selected.len() < threshold {
        return Err(CombineError::BelowThreshold { signer_count: selected.len(), threshold });
    }
    Ok(selected)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bls::{HashedMessage, sign_message};
    use crate::polynomial::SecretPolynomial;
    use crate::random::RandomGenerator;
    use crate::scalar::SecretScalar;

    const THRESHOLD: usize = 33;
    const EARLY_COUNT: usize = 31;

    /// Returns the group's signature on `message`, and the partial signatures of 49 members in descending order.
    fn sign_with_committee(message: u8) -> (Signature, Vec<Partial>) {
        let (rng, message) = (&mut RandomGenerator::from_seed([1; 32]), HashedMessage::hash(&[message]));
        let polynomial = SecretPolynomial::generate(SecretScalar::generate(rng), THRESHOLD, rng);
        let sign_partial = |index| (index, sign_message(&polynomial.evaluate_share(index), &message).into());
        (sign_message(&polynomial.get_coefficients()[0], &message), (0..49).rev().map(sign_partial).collect())
    }

    fn create_predicting_interpolator() -> Interpolator {
        let mut interpolator = Interpolator::default();
        for message in 0..2 {
            assert!(!interpolator.is_preparation_due(EARLY_COUNT));
            let (signature, partials) = sign_with_committee(message);
            assert_eq!(interpolator.combine_partials(&partials, THRESHOLD), Ok(signature));
        }
        assert!((0..49).filter(|count| interpolator.is_preparation_due(*count)).eq([EARLY_COUNT]));
        interpolator
    }

    #[test]
    fn interleaved_messages_use_their_own_partial_sums() {
        let mut interpolator = create_predicting_interpolator();
        let mut messages = [2, 3].map(sign_with_committee);
        messages[1].1[..THRESHOLD].reverse();
        for (_, partials) in messages.iter().chain(&messages) {
            interpolator.prepare_combination(partials[..EARLY_COUNT].to_vec());
        }
        for (remaining_count, (signature, partials)) in messages.iter().enumerate().rev() {
            assert_eq!(interpolator.combine_partials(partials, THRESHOLD), Ok(*signature));
            assert_eq!(interpolator.partial_sums.len(), remaining_count);
        }
    }

    #[test]
    fn wrong_prediction_does_not_change_the_result() {
        let (signature, partials) = sign_with_committee(2);
        // A late signer is new.
        let mut interpolator = create_predicting_interpolator();
        interpolator.prepare_combination(partials[..EARLY_COUNT].to_vec());
        let other_quorum = [&partials[..EARLY_COUNT], &partials[40..]].concat();
        assert_eq!(interpolator.combine_partials(&other_quorum, THRESHOLD), Ok(signature));
        assert!(!interpolator.is_preparation_due(EARLY_COUNT));
        // An early signer is new.
        let mut interpolator = create_predicting_interpolator();
        interpolator.prepare_combination(partials[5..][..EARLY_COUNT].to_vec());
        assert!(interpolator.partial_sums.is_empty());
        // An early partial signature was invalid, and its member has replaced it.
        let mut early_partials = partials[..EARLY_COUNT].to_vec();
        early_partials[7].1 = early_partials[8].1;
        interpolator.prepare_combination(early_partials);
        assert_eq!(interpolator.combine_partials(&partials, THRESHOLD), Ok(signature));
    }

    #[test]
    fn unused_partial_sums_end_the_prediction() {
        let mut interpolator = create_predicting_interpolator();
        for message in 0..=MAX_PARTIAL_SUM_COUNT as u8 {
            assert!(interpolator.is_preparation_due(EARLY_COUNT));
            interpolator.prepare_combination(sign_with_committee(message).1[..EARLY_COUNT].to_vec());
        }
        assert!(!interpolator.is_preparation_due(EARLY_COUNT));
        assert_eq!(interpolator.partial_sums.len(), MAX_PARTIAL_SUM_COUNT);
    }
}
