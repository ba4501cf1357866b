//! Poly1305 with AVX-512 IFMA: eight interleaved Horner evaluations, in limbs of 44, 44 and 42 bits.

use core::arch::x86_64::*;

use super::{Accumulator, BLOCK_SIZE};

pub(super) const LANE_COUNT: usize = 8;

const MASK_44: u64 = (1 << 44) - 1;
const MASK_42: u64 = (1 << 42) - 1;

/// Eight residues. A product's limbs exceed their width by less than 2^12; adding a block at most doubles them.
type Lanes = [__m512i; 3];

/// Absorbs `chunks`, which is not empty, into `accumulator`.
#[target_feature(enable = "avx512f,avx512ifma")]
pub(super) fn absorb_chunks(
    accumulator: Accumulator,
    multiplier: u128,
    chunks: &[[[u8; BLOCK_SIZE]; LANE_COUNT]],
) -> Accumulator {
    // Lane i of `powers` becomes r^(8 - i), and `stride` becomes r^8 in every lane.
    let one = broadcast(Accumulator { low: 1, high: 0 });
    let mut stride = broadcast(Accumulator { low: multiplier, high: 0 });
    let mut powers = stride;
    for lane_mask in [0b0101_0101, 0b0011_0011, 0b0000_1111] {
        powers = multiply(powers, select(lane_mask, stride, one));
        stride = multiply(stride, stride);
    }

    let mut sums = select(1, broadcast(accumulator), [_mm512_setzero_si512(); 3]);
    let (last_chunk, leading_chunks) = chunks.split_last().expect("`chunks` is not empty");
    for chunk in leading_chunks {
        sums = multiply(add_chunk(sums, chunk), stride);
    }
    let [l0, l1, l2] = multiply(add_chunk(sums, last_chunk), powers);
    let sum_lanes = |limb| u128::from(_mm512_reduce_add_epi64(limb) as u64);
    let l2 = sum_lanes(l2);
    Accumulator { low: sum_lanes(l0) + (sum_lanes(l1) << 44), high: 0 }
        .add(l2 << 88, (l2 >> 40) as u64)
        .fold_high_bits()
}

#[inline]
#[target_feature(enable = "avx512f")]
fn broadcast(Accumulator { low, high }: Accumulator) -> Lanes {
    [
        _mm512_set1_epi64((low as u64 & MASK_44) as i64),
        _mm512_set1_epi64(((low >> 44) as u64 & MASK_44) as i64),
        _mm512_set1_epi64(((low >> 88) as u64 | high << 40) as i64),
    ]
}

/// Takes the lanes in `lane_mask` from `selected` and the rest from `other`.
#[inline]
#[target_feature(enable = "avx512f")]
fn select(lane_mask: u8, selected: Lanes, mut other: Lanes) -> Lanes {
    for (limb, selected_limb) in other.iter_mut().zip(selected) {
        *limb = _mm512_mask_mov_epi64(*limb, lane_mask, selected_limb);
    }
    other
}

/// Adds block i, with its 2^128 bit, to lane i.
#[inline]
#[target_feature(enable = "avx512f")]
fn add_chunk([l0, l1, l2]: Lanes, chunk: &[[u8; BLOCK_SIZE]; LANE_COUNT]) -> Lanes {
    // SAFETY: both types are 128 plain bytes.
    let [first, second] =
        unsafe { core::mem::transmute::<[[u8; BLOCK_SIZE]; LANE_COUNT], [__m512i; 2]>(*chunk) };
    let low = _mm512_permutex2var_epi64(first, _mm512_setr_epi64(0, 2, 4, 6, 8, 10, 12, 14), second);
    let high = _mm512_permutex2var_epi64(first, _mm512_setr_epi64(1, 3, 5, 7, 9, 11, 13, 15), second);
    let middle = _mm512_or_si512(_mm512_srli_epi64::<44>(low), _mm512_slli_epi64::<20>(high));
    let mask = _mm512_set1_epi64(MASK_44 as i64);
    [
        _mm512_add_epi64(l0, _mm512_and_si512(low, mask)),
        _mm512_add_epi64(l1, _mm512_and_si512(middle, mask)),
        _mm512_add_epi64(l2, _mm512_or_si512(_mm512_srli_epi64::<24>(high), _mm512_set1_epi64(1 << 40))),
    ]
}

#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
fn multiply(left: Lanes, [r0, r1, r2]: Lanes) -> Lanes {
    // Limb 3 has the weight 2^132, which is congruent to 20.
    let multiply_by_20 = |limb| _mm512_add_epi64(_mm512_slli_epi64::<4>(limb), _mm512_slli_epi64::<2>(limb));
    let (s1, s2) = (multiply_by_20(r1), multiply_by_20(r2));
    let zero = _mm512_setzero_si512();
    let (mut low, mut high) = ([zero; 3], [zero; 3]);
    for (column, factors) in [[r0, s2, s1], [r1, r0, s2], [r2, r1, r0]].into_iter().enumerate() {
        for (limb, factor) in left.into_iter().zip(factors) {
            low[column] = _mm512_madd52lo_epu64(low[column], limb, factor);
            high[column] = _mm512_madd52hi_epu64(high[column], limb, factor);
        }
    }
    // Column 2 is below 2^90, so 5 * top_carry is below 2^51 and fits the low half of a product.
    let (mask_44, mask_42) = (_mm512_set1_epi64(MASK_44 as i64), _mm512_set1_epi64(MASK_42 as i64));
    let carry_44 = |column: usize| {
        _mm512_add_epi64(_mm512_srli_epi64::<44>(low[column]), _mm512_slli_epi64::<8>(high[column]))
    };
    let top_carry = _mm512_add_epi64(_mm512_srli_epi64::<42>(low[2]), _mm512_slli_epi64::<10>(high[2]));
    let d0 = _mm512_madd52lo_epu64(_mm512_and_si512(low[0], mask_44), top_carry, _mm512_set1_epi64(5));
    let d1 = _mm512_add_epi64(_mm512_and_si512(low[1], mask_44), carry_44(0));
    let d2 = _mm512_add_epi64(_mm512_and_si512(low[2], mask_42), carry_44(1));
    [
        _mm512_madd52lo_epu64(
            _mm512_and_si512(d0, mask_44),
            _mm512_srli_epi64::<42>(d2),
            _mm512_set1_epi64(5),
        ),
        _mm512_add_epi64(_mm512_and_si512(d1, mask_44), _mm512_srli_epi64::<44>(d0)),
        _mm512_add_epi64(_mm512_and_si512(d2, mask_42), _mm512_srli_epi64::<44>(d1)),
    ]
}
