//! Constant-time inversion modulo p by division steps (Bernstein and Yang, ePrint 2019/266).

use super::wide::{Limbs, MODULUS, MONTGOMERY_FACTOR, extract_bits};
use crate::limbs::add_limbs;

const DIGIT_BITS: usize = 60;
const DIGIT_MASK: i64 = (1 << DIGIT_BITS) - 1;
/// With delta starting at 1/2, a 381-bit input needs at most (45907 * 381 + 26313) / 19929 = 878 steps.
const BATCH_COUNT: usize = 878usize.div_ceil(DIGIT_BITS);

/// Little-endian 60-bit digits, of which only the last is signed.
type Digits = [i64; 7];

const MODULUS_DIGITS: Digits = split_digits(&MODULUS);

/// Returns a value below 8 p that is congruent to `1 / value`, or zero for zero.
pub(super) fn invert_limbs(value: &Limbs) -> Limbs {
    // Invariant: d * value = f and e * value = g, modulo p.
    let (mut f, mut g) = (MODULUS_DIGITS, split_digits(value));
    let (mut d, mut e) = ([0; 7], [1, 0, 0, 0, 0, 0, 0]);
    let mut zeta = -1;
    for _ in 0..BATCH_COUNT {
        let [first_row, second_row] = run_division_steps(&mut zeta, f[0], g[0]);
        (f, g) = (combine_digits(first_row, &f, &g, 0), combine_digits(second_row, &f, &g, 0));
        (d, e) = (combine_modular(first_row, &d, &e), combine_modular(second_row, &d, &e));
    }
    // Now f = +-1, and |d| < 8 p because each batch adds at most p / 2.
    let inverse = combine_digits([(f[6] >> 63 | 1) << DIGIT_BITS, 0], &d, &d, 0);
    let limbs = core::array::from_fn(|index| {
        ((i128::from(inverse[index + 1]) << DIGIT_BITS | i128::from(inverse[index])) >> (4 * index)) as u64
    });
    let negative_mask = core::hint::black_box(inverse[6] >> 63) as u64;
    let offset = (0..3).fold(MODULUS.map(|limb| limb & negative_mask), |sum, _| add_limbs(&sum, &sum).0);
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

/// Returns `(u * left + v * right) / 2^60` modulo p.
#[inline(always)]
fn combine_modular([u, v]: [i64; 2], left: &Digits, right: &Digits) -> Digits {
    let lowest_digit = u.wrapping_mul(left[0]).wrapping_add(v.wrapping_mul(right[0]));
    let signed_quotient = lowest_digit.wrapping_mul(MONTGOMERY_FACTOR as i64) << 4 >> 4;
    combine_digits([u, v], left, right, signed_quotient)
}

/// Returns `(u * left + v * right + quotient * p) / 2^60`, which must be an integer.
#[inline(always)]
fn combine_digits([u, v]: [i64; 2], left: &Digits, right: &Digits, quotient: i64) -> Digits {
    let multiply = |first: i64, second: i64| i128::from(first) * i128::from(second);
    let mut digits = [0; 7];
    let mut carry = 0;
    for index in 0..7 {
        carry +=
            multiply(u, left[index]) + multiply(v, right[index]) + multiply(quotient, MODULUS_DIGITS[index]);
        if index > 0 {
            digits[index - 1] = carry as i64 & DIGIT_MASK;
        }
        carry >>= DIGIT_BITS;
    }
    digits[6] = carry as i64;
    digits
}
