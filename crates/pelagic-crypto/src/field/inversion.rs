//! Constant-time modular inversion by division steps (Bernstein and Yang, ePrint 2019/266).

use super::wide::{Limbs, extract_bits};
use crate::limbs::{add_limbs, compute_montgomery_factor};

const DIGIT_BITS: usize = 60;
const DIGIT_MASK: i64 = (1 << DIGIT_BITS) - 1;

/// Little-endian 60-bit digits. For a modulus of `BITS` bits, digit `BITS / 60` is signed and the higher ones
/// are zero.
type Digits = [i64; 7];

/// Returns a value below 8 p that is congruent to `1 / value`, or zero for zero.
/// `modulus` is an odd prime p of `BITS` bits, at most 381, and `value` must be below it.
#[inline(always)]
pub(crate) fn invert_limbs<const BITS: usize>(value: &Limbs, modulus: &Limbs) -> Limbs {
    let (p, factor) = (&split_digits(modulus), compute_montgomery_factor(modulus[0]) as i64);
    // Invariant: d * value = f and e * value = g, modulo p.
    let (mut f, mut g) = (*p, split_digits(value));
    let (mut d, mut e) = ([0; 7], [1, 0, 0, 0, 0, 0, 0]);
    let mut zeta = -1;
    // The bound for delta starting at 1/2: 878 steps for 381 bits and 588 for 255.
    let step_count = (45907 * BITS + 26313) / 19929;
    for _ in 0..step_count.div_ceil(DIGIT_BITS) {
        let [first_row, second_row] = run_division_steps(&mut zeta, f[0], g[0]);
        (f, g) = (
            combine_digits::<BITS>(first_row, &f, &g, 0, p),
            combine_digits::<BITS>(second_row, &f, &g, 0, p),
        );
        (d, e) = (
            combine_modular::<BITS>(first_row, &d, &e, factor, p),
            combine_modular::<BITS>(second_row, &d, &e, factor, p),
        );
    }
    // Now f = +-1, and |d| < 8 p because each batch adds at most p / 2. The full width extends the sign.
    let inverse = combine_digits::<384>([(f[BITS / DIGIT_BITS] >> 63 | 1) << DIGIT_BITS, 0], &d, &d, 0, p);
    let limbs = core::array::from_fn(|index| {
        ((i128::from(inverse[index + 1]) << DIGIT_BITS | i128::from(inverse[index])) >> (4 * index)) as u64
    });
    let negative_mask = core::hint::black_box(inverse[6] >> 63) as u64;
    let offset = (0..3).fold(modulus.map(|limb| limb & negative_mask), |sum, _| add_limbs(&sum, &sum).0);
    add_limbs(&limbs, &offset).0
}

const fn split_digits(limbs: &Limbs) -> Digits {
    let mut digits = [0; 7];
    let mut index = 0;
    while index < 7 {
        digits[index] = extract_bits(limbs, index * DIGIT_BITS, DIGIT_BITS) as i64;
        index += 1;
    }
    digits
}

/// Runs 60 steps on the lowest digits and returns 2^60 times their matrix. `zeta` is -(delta + 1/2).
#[inline(always)]
fn run_division_steps(zeta: &mut i64, mut f: i64, mut g: i64) -> [[i64; 2]; 2] {
    let [[a, b], [c, d]] = run_half_batch(zeta, &mut f, &mut g);
    run_half_batch(zeta, &mut f, &mut g).map(|[u, v]| [u * a + v * c, u * b + v * d])
}

/// Runs 30 steps, so that a matrix row fits the two halves of one word.
#[inline(always)]
fn run_half_batch(zeta: &mut i64, f: &mut i64, g: &mut i64) -> [[i64; 2]; 2] {
    // An opaque one hides from the optimizer that the masks have only two values.
    let one = core::hint::black_box(1);
    let (mut f_row, mut g_row) = (1i64, 1i64 << 32);
    for _ in 0..DIGIT_BITS / 2 {
        let (positive_mask, odd_mask) = (*zeta >> 63, (*g & one).wrapping_neg());
        let swap_mask = positive_mask & odd_mask;
        let g_sum = g.wrapping_add((*f ^ positive_mask).wrapping_sub(positive_mask) & odd_mask);
        let row_sum = g_row + (((f_row ^ positive_mask) - positive_mask) & odd_mask);
        *f ^= (*f ^ *g) & swap_mask;
        f_row = (f_row + (row_sum & swap_mask)) << 1;
        (*g, g_row, *zeta) = (g_sum >> 1, row_sum, (*zeta ^ swap_mask) - 1);
    }
    [f_row, g_row].map(|row| [i64::from(row as i32), (row + (1 << 31)) >> 32])
}

/// Returns `(u * left + v * right) / 2^60` modulo `p`. `factor` is -1 / `p` modulo 2^64.
#[inline(always)]
fn combine_modular<const BITS: usize>(
    [u, v]: [i64; 2],
    left: &Digits,
    right: &Digits,
    factor: i64,
    p: &Digits,
) -> Digits {
    let lowest_digit = u.wrapping_mul(left[0]).wrapping_add(v.wrapping_mul(right[0]));
    let signed_quotient = lowest_digit.wrapping_mul(factor) << 4 >> 4;
    combine_digits::<BITS>([u, v], left, right, signed_quotient, p)
}

/// Returns `(u * left + v * right + quotient * p) / 2^60`, which must be an integer.
#[inline(always)]
fn combine_digits<const BITS: usize>(
    [u, v]: [i64; 2],
    left: &Digits,
    right: &Digits,
    quotient: i64,
    p: &Digits,
) -> Digits {
    let multiply = |first: i64, second: i64| i128::from(first) * i128::from(second);
    let mut digits = [0; 7];
    let mut carry = 0;
    for index in 0..BITS / DIGIT_BITS + 1 {
        carry += multiply(u, left[index]) + multiply(v, right[index]) + multiply(quotient, p[index]);
        if index > 0 {
            digits[index - 1] = carry as i64 & DIGIT_MASK;
        }
        carry >>= DIGIT_BITS;
    }
    digits[BITS / DIGIT_BITS] = carry as i64;
    digits
}
