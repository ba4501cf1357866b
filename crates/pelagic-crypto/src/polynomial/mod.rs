//! Shamir sharing polynomials and Lagrange interpolation at zero.
//!
//! Member `index` is 0-based and its evaluation point is `index + 1`. A `u16` index therefore never maps to
//! zero, where the secret is, and distinct indices never collide modulo the group order.

#[cfg(target_arch = "x86_64")]
mod ifma;

use alloc::vec;
use alloc::vec::Vec;
use core::mem::replace;

use crate::random::RandomGenerator;
use crate::scalar::{Scalar, SecretScalar, UnreducedSum};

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

    /// Returns the polynomial with one coefficient per entry of `values` whose value at `x` is `values[x]`.
    ///
    /// # Panics
    /// If `values` is empty.
    pub fn interpolate(mut values: Vec<SecretScalar>) -> Self {
        let degree = values.len().checked_sub(1).expect("values must not be empty");
        // Forward differences, divided by factorials, are the coefficients in the basis x (x - 1) .. (x - k + 1).
        for order in 1..=degree {
            for index in (order..=degree).rev() {
                values[index] = &values[index] - &values[index - 1];
            }
        }
        let factorial: Scalar = (1..=degree as u64).map(Scalar::from_u64).product();
        let mut inverse_factorial = factorial.invert().expect("degree is below the group order");
        // Horner's rule converts to the basis x^k.
        for order in (1..=degree).rev() {
            let point = Scalar::from_u64(order as u64);
            values[order] *= &inverse_factorial;
            inverse_factorial *= point;
            for index in order..degree {
                let term = &values[index + 1] * &point;
                values[index] -= &term;
            }
        }
        Self { coefficients: values }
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

/// Returns, for each degree below `degree_count`, the sum of `weights[i]` times that power of the evaluation
/// point of `indices[i]`. These are the factors of a polynomial's coefficients in a weighted sum of its shares.
///
/// # Panics
/// If `indices` and `weights` differ in length.
pub fn sum_weighted_powers(indices: &[u16], weights: &[Scalar], degree_count: usize) -> Vec<Scalar> {
    assert_eq!(indices.len(), weights.len(), "indices and weights must have equal lengths");
    const WORD_RADIX: Scalar = Scalar::from_u128(1 << 64);
    // Within a block of degrees, the powers of all points total less than 2^64.
    let max_point = u64::from(indices.iter().copied().max().unwrap_or(0)) + 1;
    let block_size = (u64::MAX / indices.len().max(1) as u64).ilog(max_point.max(2)) as usize;
    let (mut terms, mut correction) = (weights.to_vec(), Scalar::ONE);
    let mut powers = vec![1; indices.len()];
    let mut sums = vec![Scalar::ZERO; degree_count];
    for block in sums.chunks_mut(block_size) {
        for sum in block {
            let mut unreduced = UnreducedSum::default();
            for ((term, power), &index) in terms.iter().zip(&mut powers).zip(indices) {
                unreduced.add_multiple(term, *power);
                *power *= u64::from(index) + 1;
            }
            *sum = unreduced.reduce() * correction;
        }
        for (term, power) in terms.iter_mut().zip(&mut powers) {
            *term = term.multiply_by_fraction(replace(power, 1));
        }
        correction *= WORD_RADIX;
    }
    sums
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
    let absent_indices: Vec<u16> =
        (0..=u16::MAX).zip(is_present).filter(|entry| !entry.1).map(|entry| entry.0).collect();
    let compute_signed_binomial = |&index: &u16| {
        let point = usize::from(index) + 1;
        let magnitude = inverse_factorials[point] * inverse_factorials[point_count - point];
        let negative_factor_count =
            point + absent_indices.partition_point(|&absent_index| absent_index < index);
        if negative_factor_count % 2 == 1 { -magnitude } else { magnitude }
    };
    let mut coefficients: Vec<Scalar> = indices.iter().map(compute_signed_binomial).collect();
    multiply_by_distances(&mut coefficients, indices, &absent_indices, point_count.ilog2() as usize + 1);
    let scale = coefficients.iter().copied().sum::<Scalar>().invert().expect("the common factor is nonzero");
    Ok(coefficients.into_iter().map(|coefficient| coefficient * scale).collect())
}

/// Multiplies each of `coefficients` by the distances from its index to all `absent_indices`, and by a common
/// power of two. Each distance must be below 2^`distance_bits`.
#[allow(unsafe_code)]
fn multiply_by_distances(
    coefficients: &mut [Scalar],
    indices: &[u16],
    absent_indices: &[u16],
    distance_bits: usize,
) {
    #[cfg(target_arch = "x86_64")]
    if crate::cpu::get_instruction_set() == crate::cpu::InstructionSet::Ifma {
        // SAFETY: the processor has AVX-512F, AVX-512DQ and IFMA.
        return unsafe { ifma::multiply_by_distances(coefficients, indices, absent_indices, distance_bits) };
    }
    match distance_bits {
        ..=9 => multiply_by_distance_groups::<7>(coefficients, indices, absent_indices),
        10 => multiply_by_distance_groups::<6>(coefficients, indices, absent_indices),
        _ => multiply_by_distance_groups::<3>(coefficients, indices, absent_indices),
    }
}

/// See [`multiply_by_distances`]. A product of `GROUP_SIZE` distances must be below 2^63.
fn multiply_by_distance_groups<const GROUP_SIZE: usize>(
    coefficients: &mut [Scalar],
    indices: &[u16],
    absent_indices: &[u16],
) {
    #[inline(always)]
    fn multiply_by_group(coefficients: &mut [Scalar], indices: &[u16], group: &[u16]) {
        for (coefficient, &index) in coefficients.iter_mut().zip(indices) {
            let word: i64 =
                group.iter().map(|&absent_index| i64::from(index) - i64::from(absent_index)).product();
            *coefficient = coefficient.multiply_by_fraction(word.unsigned_abs());
        }
    }
    // A constant length unrolls the product.
    let (groups, remainder) = absent_indices.as_chunks::<GROUP_SIZE>();
    groups.iter().for_each(|group| multiply_by_group(coefficients, indices, group));
    multiply_by_group(coefficients, indices, remainder);
}
