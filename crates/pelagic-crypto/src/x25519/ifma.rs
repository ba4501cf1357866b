//! The Montgomery ladder with AVX-512 IFMA. The lanes hold `(x2, z2, x3, z3, x1 x3, x1 z3)`. Carrying the last
//! two removes the multiplication by `x1`, so a step is two dependent vector multiplications.
//!
//! # Limb bounds
//! Factors have limbs below 2^52. Products have limbs below 2^60.3 and may be added or subtracted once before
//! [`propagate_carries`] turns them into factors again.

use core::arch::x86_64::*;

use super::field::{FieldElement, LIMB_MASK, MODULUS};
use super::{LADDER_CONSTANT, iterate_swaps};
use crate::lanes::ifma::{broadcast, from_words, to_words};

/// Eight field elements, one vector per 51-bit limb.
pub(super) type Lanes = [__m512i; 5];

/// Builds `Lanes` from an expression for each limb. A closure passed to `from_fn` would not be inlined.
macro_rules! map_limbs {
    (|$index:ident| $limb:expr) => {{
        let mut limbs = [_mm512_setzero_si512(); 5];
        for ($index, limb) in limbs.iter_mut().enumerate() {
            *limb = $limb;
        }
        limbs
    }};
}
pub(super) use map_limbs;

/// Returns the projective coordinates `[x, z]` of `scalar` times the point with coordinate `x1`.
#[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
pub(super) fn run_ladder(scalar: &[u8; 32], x1: FieldElement) -> [FieldElement; 2] {
    let (zero, one) = (FieldElement::ZERO, FieldElement::ONE);
    let a24 = u64::from(LADDER_CONSTANT);
    let initial_values = [one, zero, x1, one, x1.square(), x1, zero, zero];
    let mut points = map_limbs!(|index| from_words(initial_values.map(|value| value.0[index])));
    for swap in iterate_swaps(scalar) {
        let swap_mask = swap.unwrap_u8().wrapping_neg();
        let select_order =
            |kept, swapped| _mm512_mask_blend_epi64(swap_mask, from_words(kept), from_words(swapped));
        // (A, B, C, D, x1 C, x1 D) before the swap, in the notation of RFC 7748
        let sums = add_alternating(permute(points, from_words([1, 0, 3, 2, 5, 4, 7, 6])), points, 0xff);
        let left = multiply_small(
            permute(sums, select_order([0, 1, 2, 3, 4, 5, 0, 1], [2, 3, 0, 1, 5, 4, 2, 3])),
            from_words([1, 1, 1, 1, 1, 1, a24 + 1, a24]),
        );
        // (AA, BB, CB, DA, x1 CB, x1 DA, (a24 + 1) AA, a24 BB). A swap only exchanges CB and DA.
        let products =
            multiply(left, permute(left, select_order([0, 1, 1, 0, 1, 0, 0, 1], [0, 1, 1, 0, 2, 3, 0, 1])));
        // (AA, E, CB + DA, CB - DA, x1 (CB + DA), x1 (CB - DA), BB, AA + a24 E)
        let partners = permute(products, from_words([0, 0, 3, 2, 5, 4, 1, 6]));
        let terms = propagate_carries(add_alternating(partners, products, 0b1011_1110));
        points = multiply(terms, permute(terms, from_words([6, 7, 2, 5, 2, 5, 6, 7])));
    }
    let limbs = propagate_carries(points).map(to_words);
    [0, 1].map(|lane| FieldElement(limbs.map(|limb| limb[lane])))
}

/// Moves lane `order[i]` to lane `i`.
#[inline]
#[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
pub(super) fn permute(lanes: Lanes, order: __m512i) -> Lanes {
    map_limbs!(|index| _mm512_permutexvar_epi64(order, lanes[index]))
}

/// Adds `right` to `left` in the even lanes of `lane_mask` and subtracts it in the odd ones. Adding 2^10 times
/// the modulus keeps limbs positive.
#[inline]
#[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
fn add_alternating(left: Lanes, right: Lanes, lane_mask: u8) -> Lanes {
    map_limbs!(|index| {
        let signed =
            _mm512_mask_sub_epi64(right[index], 0b1010_1010, broadcast(MODULUS[index] << 10), right[index]);
        _mm512_mask_add_epi64(left[index], lane_mask, left[index], signed)
    })
}

#[inline]
#[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
pub(super) fn propagate_carries(lanes: Lanes) -> Lanes {
    add_carries(lanes, map_limbs!(|index| _mm512_srli_epi64::<51>(lanes[index])))
}

/// Like [`propagate_carries`], but also multiplies by `factors`, which must be below 2^17.
#[inline]
#[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
pub(super) fn multiply_small(lanes: Lanes, factors: __m512i) -> Lanes {
    let carries = map_limbs!(|index| _mm512_madd52hi_epu64(
        _mm512_mul_epu32(_mm512_srli_epi64::<51>(lanes[index]), factors),
        _mm512_and_si512(lanes[index], broadcast(LIMB_MASK)),
        _mm512_add_epi64(factors, factors)
    ));
    add_carries(map_limbs!(|index| _mm512_madd52lo_epu64(broadcast(0), lanes[index], factors)), carries)
}

/// Adds to the low 51 bits of each limb the entry of `carries` for the limb below.
#[inline]
#[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
fn add_carries(lanes: Lanes, carries: Lanes) -> Lanes {
    map_limbs!(|index| {
        let remainder = _mm512_and_si512(lanes[index], broadcast(LIMB_MASK));
        if index == 0 {
            _mm512_madd52lo_epu64(remainder, carries[4], broadcast(19))
        } else {
            _mm512_add_epi64(remainder, carries[index - 1])
        }
    })
}

#[inline]
#[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
pub(super) fn multiply(left: Lanes, right: Lanes) -> Lanes {
    let (mut low, mut high) = ([_mm512_setzero_si512(); 10], [_mm512_setzero_si512(); 10]);
    for left_index in (0..5).rev() {
        for right_index in (0..5).rev() {
            let column = left_index + right_index;
            low[column] = _mm512_madd52lo_epu64(low[column], left[left_index], right[right_index]);
            high[column + 1] = _mm512_madd52hi_epu64(high[column + 1], left[left_index], right[right_index]);
        }
    }
    // A high half has the weight 2^52, twice that of the next limb. Column 5 has the weight 2^255 = 19.
    let get_column =
        |column: usize| _mm512_add_epi64(low[column], _mm512_add_epi64(high[column], high[column]));
    map_limbs!(|index| _mm512_add_epi64(
        get_column(index),
        _mm512_mullo_epi64(get_column(index + 5), broadcast(19))
    ))
}
