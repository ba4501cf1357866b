//! Constant-time arithmetic modulo 2^255 - 19 in five 51-bit limbs.
//!
//! # Limb bounds
//! Products have limbs below 2^52. Sums and differences take such limbs and return limbs below
//! 2^54, which products accept.

use core::array::from_fn;
use core::ops::{Add, Mul, Sub};

use subtle::{Choice, ConditionallySelectable};

use crate::field::inversion::invert_limbs;

pub(super) const LIMB_BITS: u32 = 51;
pub(super) const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;
/// The limbs of the modulus.
pub(super) const MODULUS: [u64; 5] = [LIMB_MASK - 18, LIMB_MASK, LIMB_MASK, LIMB_MASK, LIMB_MASK];

#[derive(Clone, Copy)]
pub(super) struct FieldElement(pub(super) [u64; 5]);

impl FieldElement {
    pub(super) const ZERO: Self = Self([0; 5]);
    pub(super) const ONE: Self = Self([1, 0, 0, 0, 0]);

    /// Reads a little-endian integer, ignoring bit 255.
    pub(super) fn from_bytes(bytes: &[u8; 32]) -> Self {
        Self::from_words(from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index])))
    }

    fn from_words([w0, w1, w2, w3]: [u64; 4]) -> Self {
        Self(
            [w0, w0 >> 51 | w1 << 13, w1 >> 38 | w2 << 26, w2 >> 25 | w3 << 39, w3 >> 12]
                .map(|limb| limb & LIMB_MASK),
        )
    }

    /// Returns the canonical little-endian encoding.
    pub(super) fn to_bytes(self) -> [u8; 32] {
        let words = self.to_words();
        from_fn(|index| words[index / 8].to_le_bytes()[index % 8])
    }

    fn to_words(self) -> [u64; 4] {
        let mut limbs = Self::propagate_carries(self.0.map(u128::from)).0;
        // Adding 19 reaches 2^255 exactly if the value is at least the modulus.
        let mut carry = 19 * limbs.iter().fold(19, |carry, limb| (limb + carry) >> LIMB_BITS);
        for limb in &mut limbs {
            (*limb, carry) = ((*limb + carry) & LIMB_MASK, (*limb + carry) >> LIMB_BITS);
        }
        let [l0, l1, l2, l3, l4] = limbs;
        [l0 | l1 << 51, l1 >> 13 | l2 << 38, l2 >> 26 | l3 << 25, l3 >> 39 | l4 << 12]
    }

    #[inline(always)]
    pub(super) fn square(self) -> Self {
        let [a0, a1, a2, a3, a4] = self.0;
        Self::propagate_carries([
            multiply_wide(a0, a0) + multiply_wide(2 * a1, 19 * a4) + multiply_wide(2 * a2, 19 * a3),
            multiply_wide(2 * a0, a1) + multiply_wide(2 * a2, 19 * a4) + multiply_wide(a3, 19 * a3),
            multiply_wide(2 * a0, a2) + multiply_wide(a1, a1) + multiply_wide(2 * a3, 19 * a4),
            multiply_wide(2 * a0, a3) + multiply_wide(2 * a1, a2) + multiply_wide(a4, 19 * a4),
            multiply_wide(2 * a0, a4) + multiply_wide(2 * a1, a3) + multiply_wide(a2, a2),
        ])
    }

    #[inline(always)]
    pub(super) fn multiply_small(self, factor: u32) -> Self {
        Self::propagate_carries(self.0.map(|limb| multiply_wide(limb, factor.into())))
    }

    /// Returns the multiplicative inverse, or zero for zero.
    pub(super) fn invert(self) -> Self {
        const MODULUS_WORDS: [u64; 6] = [u64::MAX - 18, u64::MAX, u64::MAX, u64::MAX >> 1, 0, 0];
        let [w0, w1, w2, w3] = self.to_words();
        let [words @ .., top_word, _] = invert_limbs::<255>(&[w0, w1, w2, w3, 0, 0], &MODULUS_WORDS);
        let mut inverse = Self::from_words(words);
        inverse.0[0] += 19 * (top_word << 1 | words[3] >> 63);
        inverse
    }

    #[inline(always)]
    fn propagate_carries(mut columns: [u128; 5]) -> Self {
        for index in 1..5 {
            columns[index] += u128::from((columns[index - 1] >> LIMB_BITS) as u64);
        }
        let mut limbs = columns.map(|column| column as u64 & LIMB_MASK);
        limbs[0] += 19 * (columns[4] >> LIMB_BITS) as u64;
        limbs[1] += limbs[0] >> LIMB_BITS;
        limbs[0] &= LIMB_MASK;
        Self(limbs)
    }
}

impl ConditionallySelectable for FieldElement {
    #[inline(always)]
    fn conditional_select(left: &Self, right: &Self, choice: Choice) -> Self {
        Self(from_fn(|index| u64::conditional_select(&left.0[index], &right.0[index], choice)))
    }
}

impl Add for FieldElement {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self(from_fn(|index| self.0[index] + other.0[index]))
    }
}

impl Sub for FieldElement {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        Self(from_fn(|index| self.0[index] + 4 * MODULUS[index] - other.0[index]))
    }
}

impl Mul for FieldElement {
    type Output = Self;

    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        let mut columns = [0; 5];
        for (left_index, left) in self.0.into_iter().enumerate() {
            for (right_index, right) in other.0.into_iter().enumerate() {
                let column_index = left_index + right_index;
                columns[column_index % 5] +=
                    multiply_wide(left, if column_index < 5 { right } else { 19 * right });
            }
        }
        Self::propagate_carries(columns)
    }
}

#[inline(always)]
fn multiply_wide(left: u64, right: u64) -> u128 {
    u128::from(left) * u128::from(right)
}
