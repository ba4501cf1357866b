//! Multiplication of the base point with AVX-512 IFMA, on the equivalent Edwards curve of RFC 7748.
//!
//! Each lane multiplies four bytes of the scalar by the comb method, one bit of each byte per step. The limb
//! bounds of [`super::ifma`] apply.

use alloc::boxed::Box;
use core::arch::x86_64::*;
use core::array::from_fn;

use once_cell::race::OnceBox;

use super::LADDER_CONSTANT;
use super::field::{FieldElement, MODULUS};
use super::ifma::{Lanes, map_limbs, multiply, multiply_small, permute, propagate_carries};
use crate::lanes::ifma::{broadcast, from_words, to_words};

/// The x coordinate of the base point, whose y coordinate is 4 / 5.
const BASE_X: FieldElement = FieldElement([
    0x6_2d60_8f25_d51a,
    0x4_12a4_b4f6_592a,
    0x7_5b71_71a4_b31d,
    0x1_ff60_5271_18fe,
    0x2_1693_6d3c_d6e5,
]);

/// Eight points in extended coordinates `[x, y, z, t]` with x y = z t. Each coordinate has the bounds of a product.
type Points = [Lanes; 4];

const ZERO: Lanes = [broadcast(0); 5];
const ONE: Lanes = [broadcast(1), broadcast(0), broadcast(0), broadcast(0), broadcast(0)];
const IDENTITY: Points = [ZERO, ONE, ONE, ZERO];

/// Returns the projective Montgomery coordinates `[x, z]` of `scalar` times the base point.
#[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
pub(super) fn multiply_base_point(scalar: &[u8; 32]) -> [FieldElement; 2] {
    static TABLE: OnceBox<[Points; 16]> = OnceBox::new();
    let table = TABLE.get_or_init(|| build_table());
    let mut sum = IDENTITY;
    for bit in (0..8).rev() {
        let collect_bits = |bytes: [u8; 4]| bytes.iter().rfold(0, |bits, byte| bits << 1 | byte >> bit & 1);
        let digits = from_words(from_fn(|lane| collect_bits(scalar.as_chunks().0[lane]).into()));
        sum = add_points(&double_repeatedly(sum, 1), &select_entries(table, digits));
    }
    for distance in [4, 2, 1] {
        let order = from_words(from_fn(|lane| lane as u64 ^ distance));
        sum = add_points(&sum, &sum.map(|coordinate| permute(coordinate, order)));
    }
    let [_, y, z, _] =
        sum.map(|coordinate| FieldElement(propagate_carries(coordinate).map(|limb| to_words(limb)[0])));
    [z + y, z - y]
}

/// In lane `l`, bit `i` of an entry's index stands for 2^(32 l + 8 i) times the base point.
#[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
fn build_table() -> Box<[Points; 16]> {
    let coordinates = [(BASE_X, 5), (FieldElement::ONE, 4), (FieldElement::ONE, 5), (BASE_X, 4)];
    let mut multiple = coordinates.map(|(value, factor)| value.multiply_small(factor).0.map(broadcast));
    let mut table = Box::new([IDENTITY; 16]);
    for byte_index in 0..32 {
        for (target, &source) in
            table[1 << (byte_index % 4)].as_flattened_mut().iter_mut().zip(multiple.as_flattened())
        {
            *target = _mm512_mask_mov_epi64(*target, 1 << (byte_index / 4), source);
        }
        multiple = double_repeatedly(multiple, 8);
    }
    for index in 1..table.len() {
        let upper_bits = index & (index - 1);
        table[index] = add_points(&table[upper_bits], &table[index - upper_bits]);
    }
    table
}

/// Returns in each lane the entry that its digit names, reading all of `table`.
#[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
fn select_entries(table: &[Points; 16], digits: __m512i) -> Points {
    let mut masks = [digits; 16];
    for (digit, mask) in (0..).zip(&mut masks) {
        *mask = _mm512_movm_epi64(_mm512_cmpeq_epi64_mask(digits, broadcast(digit)));
    }
    // The barrier prevents masked loads, whose memory accesses could depend on `digits`.
    let masks = core::hint::black_box(&masks);
    let mut selected = [ZERO; 4];
    for (index, limb) in selected.as_flattened_mut().iter_mut().enumerate() {
        for (entry, &mask) in table.iter().zip(masks) {
            *limb = _mm512_or_si512(*limb, _mm512_and_si512(mask, entry.as_flattened()[index]));
        }
    }
    selected
}

#[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
fn double_repeatedly(points: Points, count: usize) -> Points {
    (0..count).fold(points, |points, _| add_points(&points, &points))
}

/// The complete addition of Hisil et al. (ePrint 2008/522), scaled by the denominator of d = -a24 / (a24 + 1).
#[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
fn add_points(&[x1, y1, z1, t1]: &Points, &[x2, y2, z2, t2]: &Points) -> Points {
    let (numerator, denominator) =
        (broadcast(LADDER_CONSTANT.into()), broadcast(u64::from(LADDER_CONSTANT) + 1));
    let [a, b, tt, zz] = multiply_pairwise(
        &[subtract(y1, x1), add(y1, x1), t1, z1],
        &[subtract(y2, x2), add(y2, x2), add(t2, t2), add(z2, z2)],
    );
    let (negated_c, d) = (multiply_small(tt, numerator), multiply_small(zz, denominator));
    let (e, h) = (multiply_small(subtract(b, a), denominator), multiply_small(add(b, a), denominator));
    let (f, g) = (add(d, negated_c), subtract(d, negated_c));
    multiply_pairwise(&[e, g, f, e], &[f, h, g, h])
}

/// Multiplies corresponding entries, after propagating their carries.
#[inline]
#[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
fn multiply_pairwise(left: &[Lanes; 4], right: &[Lanes; 4]) -> [Lanes; 4] {
    let mut products = [ZERO; 4];
    for index in 0..4 {
        products[index] = multiply(propagate_carries(left[index]), propagate_carries(right[index]));
    }
    products
}

#[inline]
#[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
fn add(left: Lanes, right: Lanes) -> Lanes {
    map_limbs!(|index| _mm512_add_epi64(left[index], right[index]))
}

/// `right` must be within the bounds of a product.
#[inline]
#[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
fn subtract(left: Lanes, right: Lanes) -> Lanes {
    add(left, map_limbs!(|index| _mm512_sub_epi64(broadcast(MODULUS[index] << 10), right[index])))
}
