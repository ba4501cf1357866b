//! Decoding and subgroup checks of many points.

use alloc::vec::Vec;

use crate::constants::G1_CUBE_ROOT;
use crate::curve::encoding::{Coordinate, parse_compressed};
use crate::curve::jacobian::Jacobian;
use crate::curve::{Affine, CURVE_PARAMETER, PointError};
use crate::field::{Field, Fp2, compute_inverse_square_roots};
use crate::g1::G1Affine;
use crate::g2::G2Affine;
use crate::lanes::{
    BaseLanes, Lanes, MAX_WIDTH, append_mask, dispatch_lanes, fill_lanes, load_affine, map_lanes,
};

/// One subgroup check in lanes takes as long as this many single-point checks.
const MIN_VECTORIZED_CHECK_COUNT: usize = 5;

/// Decodes compressed curve points, which may be outside the subgroup or the identity.
pub fn decompress_points_unchecked(encodings: &[[u8; 48]]) -> Result<Vec<G1Affine>, PointError> {
    dispatch_lanes!(L, |encodings: &[[u8; 48]]| -> Result<Vec<G1Affine>, PointError> {
        decompress_in_lanes::<L, 48>(
            encodings,
            #[inline(always)]
            |squares| {
                let (pairs, remainder) = squares.as_chunks_mut::<2>();
                for pair in pairs {
                    *pair = L::multiply_elementwise(&compute_inverse_square_roots(pair), pair);
                }
                for square in remainder {
                    *square = compute_inverse_square_roots(&[*square])[0].multiply(square);
                }
            },
        )
    })
}

/// Like [`decompress_points_unchecked`], in G2.
pub(crate) fn decompress_g2_points_unchecked(encodings: &[[u8; 96]]) -> Result<Vec<G2Affine>, PointError> {
    dispatch_lanes!(L, |encodings: &[[u8; 96]]| -> Result<Vec<G2Affine>, PointError> {
        decompress_in_lanes::<Fp2<L>, 96>(
            encodings,
            #[inline(always)]
            |squares| {
                for square in squares {
                    *square = square.compute_root_candidate();
                }
            },
        )
    })
}

/// Tests for each curve point whether it is in G1, which contains the identity.
pub fn check_subgroup_membership(points: &[G1Affine]) -> Vec<bool> {
    dispatch_lanes!(L, |points: &[G1Affine]| -> Vec<bool> {
        let mut results = Vec::with_capacity(points.len());
        for chunk in points.chunks(L::WIDTH) {
            if chunk.len() < MIN_VECTORIZED_CHECK_COUNT {
                results.extend(chunk.iter().map(|point| point.is_in_subgroup()));
                continue;
            }
            let mask = check_g1_lanes::<L>(&load_affine(fill_lanes(chunk)));
            append_mask::<L>(&mut results, mask, chunk.len());
        }
        results
    })
}

/// Like `Projective::check_subgroup`, which it calls only if a lane reaches an exceptional case.
#[inline(always)]
fn check_g1_lanes<L: BaseLanes>(points: &Affine<L>) -> L::Mask {
    let mut product = Jacobian::from_affine(points);
    for _ in 0..2 {
        product.multiply_vartime(CURVE_PARAMETER, 0);
    }
    let (product, points) = (product.to_projective(), points.to_projective());
    if L::encode_mask(product.z.is_zero()) != 0 {
        return points.check_subgroup();
    }
    product.is_equal(&points.apply_endomorphism(&L::from_constant(&G1_CUBE_ROOT)))
}

/// Like [`check_subgroup_membership`], in G2.
pub(crate) fn check_g2_membership(points: &[G2Affine]) -> Vec<bool> {
    dispatch_lanes!(L, |points: &[G2Affine]| -> Vec<bool> {
        let mut results = Vec::with_capacity(points.len());
        for chunk in points.chunks(L::WIDTH) {
            if chunk.len() < MIN_VECTORIZED_CHECK_COUNT {
                results.extend(chunk.iter().map(|point| point.is_in_subgroup()));
                continue;
            }
            let mask = load_affine::<Fp2<L>>(fill_lanes(chunk)).to_projective().check_subgroup();
            append_mask::<L>(&mut results, mask, chunk.len());
        }
        results
    })
}

/// `replace_with_roots` must leave a square root in each lane that has one.
#[inline(always)]
fn decompress_in_lanes<L: Lanes<Element: Coordinate<SIZE>>, const SIZE: usize>(
    encodings: &[[u8; SIZE]],
    replace_with_roots: impl Fn(&mut [L]),
) -> Result<Vec<Affine<L::Element>>, PointError> {
    let mut points = Vec::with_capacity(encodings.len());
    // Two vectors hide the latency of each other's squarings.
    for chunk in encodings.chunks(2 * L::WIDTH) {
        let mut parsed = [[None; MAX_WIDTH]; 2];
        for (index, encoding) in chunk.iter().enumerate() {
            parsed[index / L::WIDTH][index % L::WIDTH] = parse_compressed::<L::Element, SIZE>(encoding)?;
        }
        let mut squares = [L::ZERO; 2];
        for (square, parsed) in squares.iter_mut().zip(&parsed) {
            let x = map_lanes(|lane| parsed[lane].map_or(L::Element::ZERO, |(x, _)| x));
            *square = Affine::evaluate_curve(&L::from_elements(x.each_ref()));
        }
        let mut roots = squares;
        replace_with_roots(&mut roots[..chunk.len().div_ceil(L::WIDTH)]);
        for (vector, lanes) in chunk.chunks(L::WIDTH).enumerate() {
            let on_curve_bits = L::encode_mask(roots[vector].square().is_equal(&squares[vector]));
            for (lane, y) in roots[vector].to_elements().into_iter().enumerate().take(lanes.len()) {
                points.push(match parsed[vector][lane] {
                    None => Affine::IDENTITY,
                    Some(_) if on_curve_bits >> lane & 1 == 0 => return Err(PointError::NotOnCurve),
                    Some((x, sign_bit)) => {
                        Affine { x, y: if y.has_sign_bit() == sign_bit { y } else { y.negate() } }
                    }
                });
            }
        }
    }
    Ok(points)
}
