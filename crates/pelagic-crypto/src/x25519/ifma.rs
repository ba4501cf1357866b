//! The Montgomery ladder with AVX-512 IFMA. The lanes hold `(x2, z2, x3, z3)`, so a step's ten
//! multiplications become three.
//!
//! # Limb bounds
//! Factors have limbs below 2^52. Products have limbs below 2^60.3 and may be added or subtracted once before
//! [`propagate_carries`] turns them into factors again.

use core::arch::x86_64::*;

use super::field::{FieldElement, LIMB_MASK, MODULUS};
use super::{LADDER_CONSTANT, iterate_swaps};

/// Four field elements, one vector per 51-bit limb.
type Lanes = [__m256i; 5];

/// Builds `Lanes` from an expression for each limb. A closure passed to `from_fn` would not be inlined.
macro_rules! map_limbs {
    (|$index:ident| $limb:expr) => {{
        let mut limbs = [_mm256_setzero_si256(); 5];
        for ($index, limb) in limbs.iter_mut().enumerate() {
            *limb = $limb;
        }
        limbs
    }};
}

/// Returns the projective coordinates `[x, z]` of `scalar` times the point with coordinate `x1`.
#[target_feature(enable = "avx512f,avx512vl,avx512ifma")]
pub(super) fn run_ladder(scalar: &[u8; 32], x1: FieldElement) -> [FieldElement; 2] {
    let (zero, one) = (FieldElement::ZERO, FieldElement::ONE);
    let ladder_constant = pack([FieldElement([LADDER_CONSTANT.into(), 0, 0, 0, 0]); 4]);
    let final_factors = pack([one, zero, one, x1]);
    let mut points = pack([one, zero, x1, one]);
    for swap in iterate_swaps(scalar) {
        let order = _mm256_xor_si256(
            _mm256_setr_epi64x(0, 1, 2, 3),
            _mm256_set1_epi64x(2 * i64::from(swap.unwrap_u8())),
        );
        // (A, B, C, D), in the notation of RFC 7748
        let sums = propagate_carries(add_and_subtract_pairs(points));
        let sums = map_limbs!(|index| _mm256_permutexvar_epi64(order, sums[index]));
        // (AA, BB, CB, DA)
        let products = multiply(sums, permute::<0b00_01_01_00>(sums));
        // (AA, E, CB + DA, CB - DA)
        let left = propagate_carries(select(0b0001, products, add_and_subtract_pairs(products)));
        // (BB, a24, CB + DA, CB - DA)
        let right = select(
            0b0001,
            propagate_carries(permute::<0b01>(products)),
            select(0b0010, ladder_constant, left),
        );
        // (x2, AA + a24 * E, x3, z3 / x1)
        let (terms, squares) = (multiply(left, right), permute::<0>(left));
        let terms =
            map_limbs!(|index| _mm256_mask_add_epi64(terms[index], 0b0010, terms[index], squares[index]));
        points = multiply(propagate_carries(terms), select(0b0010, left, final_factors));
    }
    // SAFETY: both types are 160 bytes of plain integers.
    let limbs = unsafe { core::mem::transmute::<Lanes, [[u64; 4]; 5]>(propagate_carries(points)) };
    [0, 1].map(|lane| FieldElement(limbs.map(|limb| limb[lane])))
}

#[inline]
#[target_feature(enable = "avx2")]
fn pack([a, b, c, d]: [FieldElement; 4]) -> Lanes {
    map_limbs!(|index| _mm256_setr_epi64x(
        a.0[index] as i64,
        b.0[index] as i64,
        c.0[index] as i64,
        d.0[index] as i64
    ))
}

#[inline]
#[target_feature(enable = "avx2")]
fn permute<const ORDER: i32>(lanes: Lanes) -> Lanes {
    map_limbs!(|index| _mm256_permute4x64_epi64::<ORDER>(lanes[index]))
}

/// Takes the lanes in `lane_mask` from `selected` and the rest from `other`.
#[inline]
#[target_feature(enable = "avx512f,avx512vl")]
fn select(lane_mask: u8, selected: Lanes, other: Lanes) -> Lanes {
    map_limbs!(|index| _mm256_mask_mov_epi64(other[index], lane_mask, selected[index]))
}

/// Maps `(a, b, c, d)` to `(a + b, a - b, c + d, c - d)`. Adding 2^10 times the modulus keeps limbs positive.
#[inline]
#[target_feature(enable = "avx512f,avx512vl")]
fn add_and_subtract_pairs(lanes: Lanes) -> Lanes {
    map_limbs!(|index| {
        let bias = _mm256_set1_epi64x((MODULUS[index] << 10) as i64);
        let signed = _mm256_mask_sub_epi64(lanes[index], 0b1010, bias, lanes[index]);
        _mm256_add_epi64(_mm256_shuffle_epi32::<0b01_00_11_10>(lanes[index]), signed)
    })
}

#[inline]
#[target_feature(enable = "avx512f,avx512vl,avx512ifma")]
fn propagate_carries(lanes: Lanes) -> Lanes {
    map_limbs!(|index| {
        let remainder = _mm256_and_si256(lanes[index], _mm256_set1_epi64x(LIMB_MASK as i64));
        let carry = _mm256_srli_epi64::<51>(lanes[(index + 4) % 5]);
        if index == 0 {
            _mm256_madd52lo_epu64(remainder, carry, _mm256_set1_epi64x(19))
        } else {
            _mm256_add_epi64(remainder, carry)
        }
    })
}

#[inline]
#[target_feature(enable = "avx512f,avx512vl,avx512ifma")]
fn multiply(left: Lanes, right: Lanes) -> Lanes {
    let (mut low, mut high) = ([_mm256_setzero_si256(); 10], [_mm256_setzero_si256(); 10]);
    for left_index in (0..5).rev() {
        for right_index in (0..5).rev() {
            let column = left_index + right_index;
            low[column] = _mm256_madd52lo_epu64(low[column], left[left_index], right[right_index]);
            high[column + 1] = _mm256_madd52hi_epu64(high[column + 1], left[left_index], right[right_index]);
        }
    }
    // A high half has the weight 2^52, twice that of the next limb. Column 5 has the weight 2^255 = 19.
    let get_column =
        |column: usize| _mm256_add_epi64(low[column], _mm256_add_epi64(high[column], high[column]));
    map_limbs!(|index| {
        let overflow = get_column(index + 5);
        let overflow_times_18 =
            _mm256_add_epi64(_mm256_slli_epi64::<4>(overflow), _mm256_slli_epi64::<1>(overflow));
        _mm256_add_epi64(_mm256_add_epi64(get_column(index), overflow), overflow_times_18)
    })
}
