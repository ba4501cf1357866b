//! Portable constant-time sums of 384-bit products, and their Montgomery reduction modulo p.

use crate::limbs::{self, add_limbs, compute_montgomery_factor, subtract_modular};

pub(super) type Limbs = [u64; 6];
pub(super) type WideLimbs = [u64; 12];

pub(super) const MODULUS: Limbs = parse_hex(
    "1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab",
);

pub(super) const DOUBLE_MODULUS: Limbs = add_limbs(&MODULUS, &MODULUS).0;
pub(super) const MONTGOMERY_FACTOR: u64 = compute_montgomery_factor(MODULUS[0]);

/// Parses 96 lower-case hexadecimal digits.
pub(super) const fn parse_hex(digits: &str) -> Limbs {
    assert!(digits.len() == 96);
    let mut limbs = [0; 6];
    let mut index = 0;
    while index < 96 {
        let digit = (digits.as_bytes()[95 - index] as char).to_digit(16).expect("hexadecimal digit");
        limbs[index / 16] |= (digit as u64) << (index % 16 * 4);
        index += 1;
    }
    limbs
}

/// Returns `width` bits, fewer than 64, from bit `start`.
#[inline(always)]
pub(super) const fn extract_bits(limbs: &Limbs, start: usize, width: usize) -> u64 {
    let index = start / 64;
    let high = if index < 5 { limbs[index + 1] } else { 0 };
    (((high as u128) << 64 | limbs[index] as u128) >> (start % 64)) as u64 & ((1 << width) - 1)
}

/// Adds `factor * limbs` to `sum[offset..offset + 6]` and returns the carry limb.
#[inline(always)]
pub(super) const fn accumulate_row(sum: &mut WideLimbs, offset: usize, limbs: &Limbs, factor: u64) -> u64 {
    let (mut index, mut carry) = (0, 0);
    while index < 6 {
        let total = limbs[index] as u128 * factor as u128 + sum[offset + index] as u128 + carry as u128;
        (sum[offset + index], carry) = (total as u64, (total >> 64) as u64);
        index += 1;
    }
    carry
}

/// Adds `left * right` to `sum`, modulo 2^768.
#[inline(never)]
pub(super) fn accumulate_product(sum: &mut WideLimbs, left: &Limbs, right: &Limbs) {
    let mut total = *sum;
    let carries = core::array::from_fn(|row| accumulate_row(&mut total, row, left, right[row]));
    add_to_upper_half(&mut total, &carries);
    *sum = total;
}

/// Adds `term * 2^384` to `sum` and returns the new upper half.
#[inline(always)]
pub(super) fn add_to_upper_half(sum: &mut WideLimbs, term: &Limbs) -> Limbs {
    let upper_half = sum.last_chunk_mut().expect("12 limbs contain 6");
    *upper_half = add_limbs(upper_half, term).0;
    *upper_half
}

/// Returns `sum / 2^384` modulo p, for `sum` below `3 p * 2^384`.
#[inline(never)]
pub(super) fn reduce_sum(sum: &WideLimbs) -> Limbs {
    let mut sum = *sum;
    let carries = core::array::from_fn(|row| {
        let quotient = sum[row].wrapping_mul(MONTGOMERY_FACTOR);
        accumulate_row(&mut sum, row, &MODULUS, quotient)
    });
    let reduced = subtract_modular(&add_to_upper_half(&mut sum, &carries), &DOUBLE_MODULUS, &DOUBLE_MODULUS);
    subtract_modular(&reduced, &MODULUS, &MODULUS)
}

/// Returns `left * right / 2^384` modulo p, for constants. `right` need not be reduced.
pub(super) const fn multiply_montgomery(left: &Limbs, right: &Limbs) -> Limbs {
    limbs::multiply_montgomery(left, right, &MODULUS, MONTGOMERY_FACTOR)
}
