//! Sums of many affine points in G1 and G2. Execution time depends on all inputs.

use alloc::vec::Vec;

use super::multi_scalar::{GroupField, add_along_chord};
use crate::curve::{Affine, Projective};
use crate::lanes::{Lanes, dispatch_lanes, fill_lanes, load_affine, store_projective};

/// The fewest additions of G1 vectors for which affine formulas save more than their shared inversion costs.
const MIN_G1_PAIR_COUNT: usize = 16;

/// Returns the sum of `points`, which may be any curve points.
pub(crate) fn sum_points<F: GroupField>(points: &[&Affine<F>]) -> Projective<F> {
    let points: Vec<&Affine<F>> = points.iter().copied().filter(|point| point.y != F::ZERO).collect();
    let points = &points[..];
    dispatch_lanes!(L, [F: GroupField], [F], |points: &[&Affine<F>]| -> Projective<F> {
        let mut vectors = Vec::with_capacity(points.len() / L::WIDTH);
        let chunks = points.chunks_exact(L::WIDTH);
        let remainder = chunks.remainder();
        for chunk in chunks {
            vectors.push(load_affine::<F::Vector<L>>(fill_lanes(chunk).map(|point| *point)));
        }
        // An addition in G2 costs three times as much.
        let min_pair_count = MIN_G1_PAIR_COUNT / (2 * F::DEGREE - 1);
        let mut prefixes = Vec::with_capacity(vectors.len() / 2);
        while vectors.len() / 2 >= min_pair_count && fold_in_half(&mut vectors, &mut prefixes) {}

        let mut lane_sums = Projective::IDENTITY;
        for vector in &vectors {
            lane_sums = lane_sums.add_affine_unchecked(vector);
        }
        let lane_sums = &store_projective(&lane_sums)[..L::WIDTH];
        let sum = lane_sums[1..].iter().fold(lane_sums[0], |sum, term| sum.add_point(term));
        remainder.iter().fold(sum, |sum, term| sum.add_affine_unchecked(term))
    })
}

/// Adds the upper half of `vectors` to the lower one, with one inversion. `prefixes` is scratch space.
///
/// Returns `false`, and changes nothing, if an addition has equal or opposite operands.
#[inline(always)]
fn fold_in_half<L: Lanes>(vectors: &mut Vec<Affine<L>>, prefixes: &mut Vec<L>) -> bool {
    let kept_count = vectors.len().div_ceil(2);
    let (lower, upper) = vectors.split_at_mut(kept_count);
    prefixes.clear();
    let mut product = L::ONE;
    for (left, right) in lower.iter().zip(&*upper) {
        prefixes.push(product);
        product = product.multiply(&right.x.subtract(&left.x));
    }
    if L::encode_mask(product.is_zero()) != 0 {
        return false;
    }
    let mut inverse = product.invert();
    for ((left, right), prefix) in lower.iter_mut().zip(&*upper).zip(&*prefixes).rev() {
        let slope = prefix.multiply(&right.y.subtract(&left.y)).multiply(&inverse);
        inverse = inverse.multiply(&right.x.subtract(&left.x));
        *left = add_along_chord(&left.x, &left.y, &right.x, &slope);
    }
    vectors.truncate(kept_count);
    true
}
