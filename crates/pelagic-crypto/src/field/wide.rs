//! Portable constant-time sums of 384-bit products, and their Montgomery reduction modulo p.

use crate::limbs::{
    self, add_limbs, add_modular, compute_montgomery_factor, subtract_limbs, subtract_modular,
};

pub(super) type Limbs = [u64; 6];
pub(super) type WideLimbs = [u64; 12];

pub(super) const MODULUS: Limbs = parse_hex(
    "1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab",
);

pub(super) const DOUBLE_MODULUS: Limbs = add_limbs(&MODULUS, &MODULUS).0;
pub(super) const MONTGOMERY_FACTOR: u64 = compute_montgomery_factor(MODULUS[0]);

/// Entry `top` is the greatest multiple of p that exceeds no 384-bit two's complement integer whose highest four
/// bits are `top`, modulo 2^384.
pub(super) static SIGNED_MULTIPLES: [Limbs; 16] = {
    let mut multiples = [[0; 6]; 16];
    let (mut top, mut positive) = (1, [0; 6]);
    while top <= 8 {
        let bound = [0, 0, 0, 0, 0, (top as u64) << 60];
        // p is above 2^380, so each step adds it at most once.
        let next = add_limbs(&positive, &MODULUS).0;
        if subtract_limbs(&bound, &next).1 == 0 {
            positive = next;
        }
        let negative = subtract_limbs(&subtract_limbs(&[0; 6], &positive).0, &MODULUS).0;
        multiples[top] = positive;
        multiples[16 - top] = negative;
        top += 1;
    }
    multiples
};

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

/// Stores `left * right` in `product`.
#[inline]
pub(super) fn store_product(product: &mut WideLimbs, left: &Limbs, right: &Limbs) {
    *product = [0; 12];
    accumulate_product(product, left, right);
}

/// Returns a value that is congruent to `sum / 2^384`, and exceeds that quotient by less than p.
#[inline(never)]
fn divide_by_radix(sum: &WideLimbs) -> Limbs {
    let mut sum = *sum;
    let carries = core::array::from_fn(|row| {
        let quotient = sum[row].wrapping_mul(MONTGOMERY_FACTOR);
        accumulate_row(&mut sum, row, &MODULUS, quotient)
    });
    add_to_upper_half(&mut sum, &carries)
}

/// Returns `sum / 2^384` modulo p, for `sum` below `3 p * 2^384`.
#[inline(never)]
pub(super) fn reduce_sum(sum: &WideLimbs) -> Limbs {
    subtract(&subtract_modular(&divide_by_radix(sum), &DOUBLE_MODULUS, &DOUBLE_MODULUS), &MODULUS)
}

/// Returns `sum / 2^384` modulo p, for a two's complement `sum` between -38 p^2 and 38 p^2.
#[inline(never)]
pub(super) fn reduce_signed_sum_vartime(sum: &WideLimbs) -> Limbs {
    let quotient = divide_by_radix(sum);
    subtract(&subtract_limbs(&quotient, &SIGNED_MULTIPLES[(quotient[5] >> 60) as usize]).0, &MODULUS)
}

/// Returns `left * right / 2^384` modulo p. The product must be at most 9 p^2, and `left` at most 8 p.
#[inline(never)]
pub(super) fn multiply(left: &Limbs, right: &Limbs) -> Limbs {
    let mut product = [0; 12];
    accumulate_product(&mut product, left, right);
    subtract(&divide_by_radix(&product), &MODULUS)
}

/// Squares `value` `count` times, under the conditions of [`multiply`]. `count` must be positive.
#[inline]
pub(super) fn square_repeatedly(value: &Limbs, count: u64) -> Limbs {
    (0..count).fold(*value, |power, _| multiply(&power, &power))
}

/// Returns `(a * b + c * d) / 2^384` modulo p. The sum must be at most 9 p^2, and `a + c` at most 8 p.
#[inline(never)]
pub(super) fn add_two_products(a: &Limbs, b: &Limbs, c: &Limbs, d: &Limbs) -> Limbs {
    let mut sum = [0; 12];
    accumulate_product(&mut sum, a, b);
    accumulate_product(&mut sum, c, d);
    subtract(&divide_by_radix(&sum), &MODULUS)
}

#[inline]
pub(super) fn add(left: &Limbs, right: &Limbs) -> Limbs {
    add_modular(left, right, &MODULUS)
}

#[inline]
pub(super) fn subtract(left: &Limbs, right: &Limbs) -> Limbs {
    subtract_modular(left, right, &MODULUS)
}

#[cfg(any(test, not(target_arch = "x86_64")))]
#[inline]
pub(super) fn add_wide(sum: &mut WideLimbs, term: &WideLimbs) {
    *sum = add_limbs(sum, term).0;
}

#[cfg(any(test, not(target_arch = "x86_64")))]
#[inline]
pub(super) fn subtract_wide(sum: &mut WideLimbs, term: &WideLimbs) {
    *sum = subtract_limbs(sum, term).0;
}

/// Returns `left * right / 2^384` modulo p, for constants. `right` need not be reduced.
pub(super) const fn multiply_montgomery(left: &Limbs, right: &Limbs) -> Limbs {
    limbs::multiply_montgomery(left, right, &MODULUS, MONTGOMERY_FACTOR)
}
