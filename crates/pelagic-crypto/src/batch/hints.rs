//! Decompression without square roots, from one hint per four points: half the sum of their y coordinates
//! (Fan, Otemissov, Sica and Sidorenko, "Multiple point compression on elliptic curves", 2017).
//!
//! `docs/dealings.md` specifies which inputs are valid. That depends on the bytes alone, not on the lane width:
//! a zero denominator in any group invalidates the whole input.

use alloc::vec::Vec;

use super::decompress_points_unchecked;
use crate::curve::encoding::parse_compressed;
use crate::curve::{Affine, PointError};
use crate::field::{BaseField, Constant, Field, Fp, invert_batch};
use crate::g1::G1Affine;
use crate::lanes::{BaseLanes, compute_mask_bits, dispatch_lanes, fill_lanes, map_lanes};

/// The number of consecutive points that share a hint. The last one to three points of a list have none.
pub const HINT_GROUP_SIZE: usize = 4;

/// (p + 1) / 2.
static HALF: Constant = Constant::from_hex(
    "0d0088f51cbff34d258dd3db21a5d66bb23ba5c279c2895fb39869507b587b120f55ffff58a9ffffdcff7fffffffd556",
);

/// The x coordinates and sign bits of four points, and their hint.
struct Group {
    points: [(Fp, bool); HINT_GROUP_SIZE],
    hint: Fp,
}

/// Returns the hints for `points`. They are valid with overwhelming probability if each group has three
/// independent random points and no identity.
pub fn compute_point_hints(points: &[G1Affine]) -> Vec<[u8; 48]> {
    let compute_hint = |group: &[G1Affine]| {
        group.iter().fold(Fp::ZERO, |sum, point| sum.add(&point.y)).multiply(&HALF.value).to_bytes()
    };
    points.chunks_exact(HINT_GROUP_SIZE).map(compute_hint).collect()
}

/// Returns what [`decompress_points_unchecked`] returns for `encodings`, or an error if `hints` are not those
/// of [`compute_point_hints`], or a group has the identity or a zero denominator.
pub fn decompress_hinted_points_unchecked(
    encodings: &[[u8; 48]],
    hints: &[[u8; 48]],
) -> Result<Vec<G1Affine>, PointError> {
    let (grouped, remainder) = encodings.as_chunks::<HINT_GROUP_SIZE>();
    if grouped.len() != hints.len() {
        return Err(PointError::InvalidHint);
    }
    let groups: Vec<Group> = grouped.iter().zip(hints).map(parse_group).collect::<Result<_, _>>()?;
    let (groups, mut points) = (groups.as_slice(), Vec::with_capacity(encodings.len()));
    if !groups.is_empty() {
        let points = &mut points;
        dispatch_lanes!(L, |points: &mut Vec<G1Affine>, groups: &[Group]| -> Result<(), PointError> {
            append_groups::<L>(points, groups)
        })?;
    }
    points.extend(decompress_points_unchecked(remainder)?);
    Ok(points)
}

fn parse_group((encodings, hint): (&[[u8; 48]; HINT_GROUP_SIZE], &[u8; 48])) -> Result<Group, PointError> {
    let mut points = [(Fp::ZERO, false); HINT_GROUP_SIZE];
    for (point, encoding) in points.iter_mut().zip(encodings) {
        *point = parse_compressed(encoding)?.ok_or(PointError::Identity)?;
    }
    Ok(Group { points, hint: Fp::from_bytes(hint).ok_or(PointError::InvalidHint)? })
}

#[inline(always)]
fn append_groups<L: BaseLanes>(points: &mut Vec<G1Affine>, groups: &[Group]) -> Result<(), PointError> {
    let mut inputs = Vec::with_capacity(groups.len().div_ceil(L::WIDTH));
    for chunk in groups.chunks(L::WIDTH) {
        let (lanes, mut squares) = (fill_lanes(chunk), [L::ZERO; HINT_GROUP_SIZE]);
        for (index, square) in squares.iter_mut().enumerate() {
            *square =
                Affine::evaluate_curve(&L::from_elements(map_lanes(|lane| &lanes[lane].points[index].0)));
        }
        inputs.push((squares, L::from_elements(map_lanes(|lane| &lanes[lane].hint))));
    }
    let (roots, mut is_invalid) = compute_root_candidates(&inputs);
    for ((chunk, (squares, _)), roots) in groups.chunks(L::WIDTH).zip(&inputs).zip(&roots) {
        let start = points.len();
        points.extend(chunk.iter().flat_map(|group| group.points).map(|(x, _)| Affine { x, y: Fp::ZERO }));
        for (index, root) in roots.iter().enumerate() {
            // Because p is odd, y exceeds (p - 1) / 2 exactly if 2 y mod p is odd.
            let sign_bits =
                L::decode_mask(compute_mask_bits(&fill_lanes(chunk), |group| group.points[index].1));
            is_invalid =
                is_invalid | !root.square().is_equal(&squares[index]) | (root.double().is_odd() ^ sign_bits);
            for (point, y) in
                points[start + index..].iter_mut().step_by(HINT_GROUP_SIZE).zip(root.to_elements())
            {
                point.y = y;
            }
        }
    }
    if L::encode_mask(is_invalid) == 0 { Ok(()) } else { Err(PointError::InvalidHint) }
}

/// For each of the nonempty `inputs`, returns the square roots of its four squares that sum to twice its hint,
/// if there are any. The mask is set in the lanes that had a zero denominator.
///
/// With `y0 + y1 = hint + t` and `y2 + y3 = hint - t`, `t` is the common root of two quartics, which Euclid's
/// algorithm finds. Polynomials list their coefficients from the lowest degree, without the leading one.
#[inline(always)]
pub(crate) fn compute_root_candidates<F: BaseField>(
    inputs: &[([F; HINT_GROUP_SIZE], F)],
) -> (Vec<[F; HINT_GROUP_SIZE]>, F::Mask) {
    let (half, count) = (F::from_constant(&HALF), inputs.len());
    // The quartics' difference is a cubic. Their mean is monic and has no term of degree 3.
    let (mut cubics, mut means) = (Vec::with_capacity(count), Vec::with_capacity(count));
    let mut leading = Vec::with_capacity(count);
    for ([a0, a1, a2, a3], hint) in inputs {
        let (left_sum, right_sum) = (a0.add(a1), a2.add(a3));
        // `multiply_small` makes one term of eight (F4).
        let sum = left_sum.add(&right_sum).multiply_small::<1>();
        let difference = right_sum.subtract(&left_sum).multiply_small::<2>();
        let (left_constant, right_constant) = (a0.subtract(a1).square(), a2.subtract(a3).square());
        let (hint_square, scaled_difference) = (hint.square(), difference.multiply(hint));
        leading.push(hint.multiply_small::<8>());
        cubics.push([
            scaled_difference.multiply(hint).add(&left_constant).subtract(&right_constant),
            hint_square.double().subtract(&sum).multiply(hint).multiply_small::<4>(),
            difference,
        ]);
        let mean_constant = left_constant.add(&right_constant).multiply(&half);
        means.push([
            hint_square.subtract(&sum).multiply(&hint_square).add(&mean_constant),
            scaled_difference,
            hint_square.multiply_small::<6>().subtract(&sum),
        ]);
    }

    let mut is_degenerate = invert_denominators(&mut leading);
    let mut quadratics = Vec::with_capacity(count);
    for ((cubic, [m0, m1, m2]), leading) in cubics.iter_mut().zip(&means).zip(&mut leading) {
        for coefficient in cubic.iter_mut() {
            *coefficient = coefficient.multiply(leading);
        }
        let [c0, c1, c2] = &*cubic;
        quadratics.push([m0.add(&c2.multiply(c0)), m1.subtract(c0).add(&c2.multiply(c1))]);
        *leading = m2.subtract(c1).add(&c2.square());
    }

    is_degenerate = is_degenerate | invert_denominators(&mut leading);
    let mut numerators = Vec::with_capacity(count);
    for (([c0, c1, c2], [q0, q1]), leading) in cubics.iter().zip(&quadratics).zip(&mut leading) {
        let (q0, q1) = (q0.multiply(leading), q1.multiply(leading));
        let quotient = c2.subtract(&q1);
        numerators.push(quotient.multiply(&q0).subtract(c0));
        *leading = c1.subtract(&q0).subtract(&quotient.multiply(&q1));
    }

    is_degenerate = is_degenerate | invert_denominators(&mut leading);
    let mut pair_sums = Vec::with_capacity(count);
    for (((_, hint), numerator), inverse) in inputs.iter().zip(&numerators).zip(&leading) {
        let common_root = numerator.multiply(inverse);
        pair_sums.push([hint.add(&common_root), hint.subtract(&common_root)]);
    }

    let mut inverses = pair_sums.clone();
    is_degenerate = is_degenerate | invert_denominators(inverses.as_flattened_mut());
    let mut roots = Vec::with_capacity(count);
    for (((squares, _), sums), inverses) in inputs.iter().zip(&pair_sums).zip(&inverses) {
        let mut group = [F::ZERO; HINT_GROUP_SIZE];
        for pair in 0..2 {
            let difference = squares[2 * pair].subtract(&squares[2 * pair + 1]).multiply(&inverses[pair]);
            group[2 * pair] = sums[pair].add(&difference).multiply(&half);
            group[2 * pair + 1] = sums[pair].subtract(&group[2 * pair]);
        }
        roots.push(group);
    }
    (roots, is_degenerate)
}

/// Inverts the nonempty `values`. Returns the lanes in which any was zero, and so every result is.
#[inline(always)]
fn invert_denominators<F: Field>(values: &mut [F]) -> F::Mask {
    F::run_outlined(
        #[inline(always)]
        || {
            invert_batch(values);
            values[0].is_zero()
        },
    )
}
