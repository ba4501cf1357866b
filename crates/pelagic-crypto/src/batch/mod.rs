//! Operations on many points of G1, eight at a time on CPUs with AVX-512 IFMA.
//!
//! Unless stated otherwise, inputs may be any curve points, including the identity. Products with full-size
//! scalars use the curve endomorphism, so for inputs outside G1 they are correct only up to a point whose
//! order divides the cofactor. [`project_to_subgroup`] and [`compare_projections`] remove that difference.

mod chains;
mod concurrent;
mod decoding;
mod evaluation;
mod fixed_base;
mod hints;
mod multi_scalar;
mod schedule;
mod secret;
mod summation;

use alloc::vec;
use alloc::vec::Vec;

use chains::{MIN_CHAINED_POINTS, sum_products_in_chains};
pub(crate) use concurrent::sum_products_concurrently;
pub use concurrent::{JoinFunction, PartialSumTask, set_join_function};
pub(crate) use decoding::{check_g2_membership, decompress_g2_points_unchecked};
pub use decoding::{check_subgroup_membership, decompress_points_unchecked};
pub use evaluation::{evaluate_polynomials_vartime, evaluate_public_shares_vartime};
pub(crate) use fixed_base::multiply_generator_integers;
pub use fixed_base::multiply_generator_secrets;
#[cfg(test)]
pub(crate) use hints::compute_root_candidates;
pub use hints::{HINT_GROUP_SIZE, compute_point_hints, decompress_hinted_points_unchecked};
#[cfg(test)]
pub(crate) use multi_scalar::add_along_chord;
use multi_scalar::{MAX_SCHEDULED_POINTS, build_schedule, run_schedule};
pub(crate) use multi_scalar::{sum_products, sum_subgroup_products};
pub use secret::{decrypt_points, encrypt_small_integers, multiply_points_secret, sum_products_secret};
pub(crate) use summation::sum_points;

use crate::curve::Projective;
use crate::field::Fp;
use crate::g1::{G1Affine, G1Projective};
use crate::hash_to_curve::map_to_curve;
use crate::lanes::{
    add_affine_vartime, append_mask, dispatch_lanes, fill_lanes, load_affine, map_lanes, normalize_vectors,
};
use crate::polynomial::{InterpolationError, compute_evaluation_point, compute_lagrange_coefficients};
use crate::scalar::Scalar;

/// The column count from which a search for shared pairs can save more than it costs.
const MIN_PAIR_SHARING_COLUMN_COUNT: usize = 16;
/// The most absent indices for which Lagrange coefficients are usefully shorter as integers than as scalars.
const MAX_SCALED_GAP_COUNT: usize = 8;

/// Converts `points` to affine coordinates with one inversion, in constant time.
pub fn normalize_points(points: &[G1Projective]) -> Vec<G1Affine> {
    G1Projective::normalize_batch(points)
}

/// Returns the sum of `scalars[i] * points[i]`. Scalars from [`Scalar::generate_weight`] cost half.
///
/// # Panics
/// If `points` and `scalars` differ in length.
pub fn sum_products_vartime(points: &[G1Affine], scalars: &[Scalar]) -> G1Projective {
    match points.len() {
        ..MIN_CHAINED_POINTS => sum_products(points, scalars),
        _ => sum_products_in_chains(points, scalars),
    }
}

/// Returns, for each column, the sum of `scalars[row] * rows[row][column]`.
///
/// # Panics
/// If the rows differ in length, or `rows` and `scalars` do.
pub fn combine_columns_vartime(rows: &[&[G1Affine]], scalars: &[Scalar]) -> Vec<G1Affine> {
    assert_eq!(rows.len(), scalars.len(), "rows and scalars must have equal lengths");
    let mut sums = vec![G1Projective::IDENTITY; count_columns(rows)];
    for (rows, scalars) in rows.chunks(MAX_SCHEDULED_POINTS).zip(scalars.chunks(MAX_SCHEDULED_POINTS)) {
        let schedule = build_schedule(scalars, sums.len() >= MIN_PAIR_SHARING_COLUMN_COUNT);
        let mut columns = (0..sums.len()).map(|column| rows.iter().map(|row| row[column]).collect());
        for (sum, term) in sums.iter_mut().zip(run_schedule(&schedule, &mut columns)) {
            *sum += term;
        }
    }
    normalize_points(&sums)
}

/// Interpolates each column at zero, where `rows[row]` holds the shares of member `indices[row]`.
///
/// It is fastest for the lowest indices with few gaps, whose coefficients are close to binomial coefficients.
///
/// # Panics
/// If the rows differ in length, or `rows` and `indices` do.
pub fn interpolate_columns_vartime(
    rows: &[&[G1Affine]],
    indices: &[u16],
) -> Result<Vec<G1Affine>, InterpolationError> {
    let coefficients = compute_lagrange_coefficients(indices)?;
    let candidates = 0..indices.iter().copied().max().unwrap_or(0);
    let gaps: Vec<u16> =
        candidates.filter(|index| !indices.contains(index)).take(MAX_SCALED_GAP_COUNT + 1).collect();
    if !(1..=MAX_SCALED_GAP_COUNT).contains(&gaps.len()) {
        return Ok(combine_columns_vartime(rows, &coefficients));
    }
    let denominator: Scalar = gaps.into_iter().map(compute_evaluation_point).product();
    let numerators: Vec<Scalar> =
        coefficients.into_iter().map(|coefficient| coefficient * denominator).collect();
    let inverse = denominator.invert().expect("evaluation points are nonzero");
    let multiples = combine_columns_vartime(rows, &numerators);
    Ok(normalize_points(
        &multiples.iter().map(|point| point.multiply_public_vartime(&inverse)).collect::<Vec<_>>(),
    ))
}

/// Returns the sum of each column of `rows`.
///
/// # Panics
/// If the rows differ in length.
pub fn sum_columns_vartime(rows: &[&[G1Affine]]) -> Vec<G1Affine> {
    dispatch_lanes!(L, |rows: &[&[G1Affine]]| -> Vec<G1Affine> {
        let column_count = count_columns(rows);
        let mut sums = vec![Projective::<L>::IDENTITY; column_count.div_ceil(L::WIDTH)];
        for row in rows {
            for (sum, chunk) in sums.iter_mut().zip(row.chunks(L::WIDTH)) {
                *sum = add_affine_vartime(sum, fill_lanes(chunk));
            }
        }
        normalize_vectors(&sums, column_count)
    })
}

/// Applies the homomorphism from the curve onto G1 that fixes G1. Execution time depends on `points`.
pub fn project_to_subgroup(points: &[G1Affine]) -> Vec<G1Affine> {
    let mut projections = points.to_vec();
    let memberships = check_subgroup_membership(points);
    for (point, _) in projections.iter_mut().zip(memberships).filter(|(_, is_member)| !is_member) {
        *point = point.to_projective().clear_cofactor().divide_by_cofactor_vartime().to_affine();
    }
    projections
}

/// Tests for each index whether `left` and `right` have the same projection onto G1.
///
/// # Panics
/// If `left` and `right` differ in length.
pub fn compare_projections(left: &[G1Affine], right: &[G1Affine]) -> Vec<bool> {
    dispatch_lanes!(L, |left: &[G1Affine], right: &[G1Affine]| -> Vec<bool> {
        assert_eq!(left.len(), right.len(), "left and right must have equal lengths");
        let mut results = Vec::with_capacity(left.len());
        for (left, right) in left.chunks(L::WIDTH).zip(right.chunks(L::WIDTH)) {
            let negated_right = load_affine::<L>(fill_lanes(right)).to_projective().negate();
            let difference = add_affine_vartime(&negated_right, fill_lanes(left));
            append_mask::<L>(&mut results, difference.multiply_by_cofactor().z.is_zero(), left.len());
        }
        results
    })
}

/// Maps each output of `hash_to_field` to the curve. The cofactor is not cleared.
pub(crate) fn map_elements_to_curve(elements: &[[Fp; 2]]) -> Vec<G1Affine> {
    dispatch_lanes!(L, |elements: &[[Fp; 2]]| -> Vec<G1Affine> {
        let mut vectors = Vec::with_capacity(elements.len().div_ceil(L::WIDTH));
        for chunk in elements.chunks(L::WIDTH) {
            let lanes = fill_lanes(chunk);
            let first = L::from_elements(map_lanes(|lane| &lanes[lane][0]));
            let second = L::from_elements(map_lanes(|lane| &lanes[lane][1]));
            vectors.push(map_to_curve(&[first, second]));
        }
        normalize_vectors(&vectors, elements.len())
    })
}

fn count_columns(rows: &[&[G1Affine]]) -> usize {
    let column_count = rows.first().map_or(0, |row| row.len());
    assert!(rows.iter().all(|row| row.len() == column_count), "every row must have {column_count} points");
    column_count
}
