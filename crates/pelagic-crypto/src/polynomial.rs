//! Shamir sharing polynomials and Lagrange interpolation at zero.
//!
//! Member `index` is 0-based and its evaluation point is `index + 1`. A `u16` index therefore never maps to
//! zero, where the secret is, and distinct indices never collide modulo the group order.

use alloc::vec::Vec;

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
pub fn compute_lagrange_coefficients(indices: &[u16]) -> Result<Vec<Scalar>, InterpolationError> {
    if indices.is_empty() {
        return Err(InterpolationError::NoIndices);
    }
    let mut sorted = indices.to_vec();
    sorted.sort_unstable();
    if let Some(pair) = sorted.windows(2).find(|pair| pair[0] == pair[1]) {
        return Err(InterpolationError::DuplicateIndex(pair[0]));
    }
    // The weight of x_i is (product of all x_j) / (x_i * product of (x_j - x_i) for j != i).
    let numerator = multiply_small_factors(sorted.iter().map(|&index| u64::from(index) + 1));
    let denominators: Vec<Scalar> = indices
        .iter()
        .map(|&index| {
            let magnitude = multiply_small_factors(sorted.iter().map(|&other| match other.abs_diff(index) {
                0 => u64::from(index) + 1,
                distance => u64::from(distance),
            }));
            if sorted.partition_point(|&other| other < index) % 2 == 0 { magnitude } else { -magnitude }
        })
        .collect();
    let inverses = Scalar::invert_batch(&denominators).expect("every factor is in 1..r");
    Ok(inverses.into_iter().map(|inverse| inverse * numerator).collect())
}

/// Multiplies `factors` of at most 17 bits, packing as many as fit into each field multiplication.
fn multiply_small_factors(factors: impl Iterator<Item = u64>) -> Scalar {
    let mut product = Scalar::ONE;
    let mut packed = 1u128;
    for factor in factors {
        if packed >> 111 != 0 {
            product *= Scalar::from_u128(packed);
            packed = 1;
        }
        packed *= u128::from(factor);
    }
    product * Scalar::from_u128(packed)
}
