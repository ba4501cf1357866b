//! Shamir sharing polynomials and Lagrange interpolation at zero.
//!
//! Member `index` is 0-based and its evaluation point is `index + 1`. A `u16` index therefore never maps to
//! zero, where the secret is, and distinct indices never collide modulo the group order.

use alloc::vec;
use alloc::vec::Vec;
use core::mem::replace;

use crate::random::RandomGenerator;
use crate::scalar::{Scalar, SecretScalar};

/// A polynomial with secret coefficients, lowest degree first.
#[derive(Clone, Debug)]
pub struct SecretPolynomial {
    coefficients: Vec<SecretScalar>,
}

impl SecretPolynomial {
    /// Samples a polynomial with `coefficient_count` coefficients whose value at zero is `constant_term`.
    ///
    /// # Panics
    /// If `coefficient_count` is zero.
    pub fn generate(
        constant_term: SecretScalar,
        coefficient_count: usize,
        rng: &mut RandomGenerator,
    ) -> Self {
        assert!(coefficient_count > 0, "coefficient_count must be positive");
        // A reallocation would leave copies of the coefficients in freed memory.
        let mut coefficients = Vec::with_capacity(coefficient_count);
        coefficients.push(constant_term);
        coefficients.extend((1..coefficient_count).map(|_| SecretScalar::generate(rng)));
        Self { coefficients }
    }

    /// Returns the coefficients, lowest degree first.
    pub fn get_coefficients(&self) -> &[SecretScalar] {
        &self.coefficients
    }

    /// Returns the share of member `index`.
    pub fn evaluate_share(&self, index: u16) -> SecretScalar {
        let point = compute_evaluation_point(index);
        let mut share = SecretScalar::from_public(Scalar::ZERO);
        for coefficient in self.coefficients.iter().rev() {
            share *= &point;
            share += coefficient;
        }
        share
    }
}

/// The indices given to an interpolation do not define a polynomial.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InterpolationError {
    /// No index was given.
    #[error("interpolation needs at least one index")]
    NoIndices,
    /// The contained index was given more than once.
    #[error("index {0} occurs more than once")]
    DuplicateIndex(u16),
}

/// Returns the evaluation point of member `index`.
pub fn compute_evaluation_point(index: u16) -> Scalar {
    Scalar::from_u64(u64::from(index) + 1)
}

/// Returns, in the order of `indices`, the weights that combine those members' shares into the secret.
///
/// The cost is proportional to the number of `indices` times the number of absent indices below the highest.
pub fn compute_lagrange_coefficients(indices: &[u16]) -> Result<Vec<Scalar>, InterpolationError> {
    let point_count = usize::from(*indices.iter().max().ok_or(InterpolationError::NoIndices)?) + 1;
    let mut is_present = vec![false; point_count];
    if let Some(&index) = indices.iter().find(|&&index| replace(&mut is_present[usize::from(index)], true)) {
        return Err(InterpolationError::DuplicateIndex(index));
    }
    // Among all points 1..=n, the coefficient of x is proportional to (-1)^x / (x! (n - x)!). Removing the
    // point y multiplies it by y - x. The coefficients sum to one, which fixes the common factor, so the
    // loops below may scale all of them alike.
    let mut inverse_factorials = vec![Scalar::ONE; point_count + 1];
    for point in (1..=point_count).rev() {
        // Entries x and n - x together accumulate the same power of 2^64 for every x.
        inverse_factorials[point - 1] = inverse_factorials[point].multiply_by_fraction(point as u64);
    }
    let absent_indices: Vec<i64> =
        (0..).zip(is_present).filter(|entry| !entry.1).map(|entry| entry.0).collect();
    let mut coefficients: Vec<Scalar> = (indices.iter().map(|&index| usize::from(index) + 1))
        .map(|point| inverse_factorials[point] * inverse_factorials[point_count - point])
        .collect();
    let mut is_negative: Vec<bool> = indices.iter().map(|index| index % 2 == 1).collect();
    let differences_per_word = 63 / (point_count.ilog2() as usize + 1);
    for group in absent_indices.chunks(differences_per_word) {
        for ((coefficient, is_negative), &index) in coefficients.iter_mut().zip(&mut is_negative).zip(indices)
        {
            let word: i64 = group.iter().map(|absent_index| absent_index - i64::from(index)).product();
            *coefficient = coefficient.multiply_by_fraction(word.unsigned_abs());
            *is_negative ^= word < 0;
        }
    }
    for (coefficient, _) in coefficients.iter_mut().zip(is_negative).filter(|entry| entry.1) {
        *coefficient = -*coefficient;
    }
    let scale = coefficients.iter().copied().sum::<Scalar>().invert().expect("the common factor is nonzero");
    Ok(coefficients.into_iter().map(|coefficient| coefficient * scale).collect())
}
