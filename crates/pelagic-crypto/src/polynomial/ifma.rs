//! Products of index distances with AVX-512 IFMA, for eight scalars at a time in five 52-bit limbs.

use alloc::vec::Vec;
use core::arch::x86_64::*;
use core::array::from_fn;

use crate::lanes::ifma::{broadcast, from_words, to_words};
use crate::lanes::{MAX_WIDTH, fill_lanes};
use crate::limbs::{compute_montgomery_factor, subtract_modular};
use crate::scalar::{GROUP_ORDER, Scalar};

const LIMB_MASK: u64 = (1 << 52) - 1;
const MODULUS: [u64; 5] = split_words(GROUP_ORDER);
const MONTGOMERY_FACTOR: u64 = compute_montgomery_factor(GROUP_ORDER[0]);

/// See [`super::multiply_by_distances`].
#[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
pub(super) fn multiply_by_distances(
    coefficients: &mut [Scalar],
    indices: &[u16],
    absent_indices: &[u16],
    distance_bits: usize,
) {
    let mut vectors = Vec::with_capacity(indices.len().div_ceil(MAX_WIDTH));
    for (coefficients, indices) in coefficients.chunks(MAX_WIDTH).zip(indices.chunks(MAX_WIDTH)) {
        let rows = fill_lanes(coefficients).map(|coefficient| split_words(coefficient.0));
        let limbs: [__m512i; 5] = from_fn(|limb| from_words(from_fn(|lane| rows[lane][limb])));
        vectors.push((limbs, from_words(fill_lanes(indices).map(|&index| index.into()))));
    }
    for group in absent_indices.chunks(51 / distance_bits) {
        for (limbs, indices) in &mut vectors {
            let mut word = broadcast(1);
            for &absent_index in group {
                word = _mm512_mullo_epi64(word, _mm512_sub_epi64(*indices, broadcast(absent_index.into())));
            }
            *limbs = multiply_by_fraction(limbs, _mm512_abs_epi64(word));
        }
    }
    for (coefficients, (limbs, _)) in coefficients.chunks_mut(MAX_WIDTH).zip(vectors) {
        let limbs = limbs.map(to_words);
        for (lane, coefficient) in coefficients.iter_mut().enumerate() {
            let words =
                from_fn(|word| limbs[word][lane] >> (12 * word) | limbs[word + 1][lane] << (52 - 12 * word));
            coefficient.0 = subtract_modular(&words, &GROUP_ORDER, &GROUP_ORDER);
        }
    }
}

/// Returns `limbs * word / 2^52` modulo r. For `word` below 2^51, a value below 2 r stays below 2 r.
#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
fn multiply_by_fraction(limbs: &[__m512i; 5], word: __m512i) -> [__m512i; 5] {
    let zero = broadcast(0);
    let quotient = _mm512_madd52lo_epu64(
        zero,
        _mm512_madd52lo_epu64(zero, limbs[0], word),
        broadcast(MONTGOMERY_FACTOR),
    );
    let mut sum = [zero; 6];
    for index in 0..5 {
        for (left, right) in [(limbs[index], word), (broadcast(MODULUS[index]), quotient)] {
            sum[index] = _mm512_madd52lo_epu64(sum[index], left, right);
            sum[index + 1] = _mm512_madd52hi_epu64(sum[index + 1], left, right);
        }
    }
    let mut product = [zero; 5];
    for index in 0..5 {
        sum[index + 1] = _mm512_add_epi64(sum[index + 1], _mm512_srli_epi64::<52>(sum[index]));
        product[index] = _mm512_and_si512(sum[index + 1], broadcast(LIMB_MASK));
    }
    product
}

const fn split_words([a, b, c, d]: [u64; 4]) -> [u64; 5] {
    [
        a & LIMB_MASK,
        (a >> 52 | b << 12) & LIMB_MASK,
        (b >> 40 | c << 24) & LIMB_MASK,
        (c >> 28 | d << 36) & LIMB_MASK,
        d >> 16,
    ]
}
