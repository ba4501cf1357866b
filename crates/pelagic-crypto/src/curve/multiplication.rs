//! Scalar multiplication in the prime-order subgroups, with the GLV endomorphism and signed windows.

use subtle::{Choice, ConstantTimeEq};
use zeroize::Zeroizing;

use super::{CURVE_PARAMETER, Projective};
use crate::field::Field;

const WINDOW_BITS: usize = 5;
const DIGIT_COUNT: usize = 26;
const TABLE_SIZE: usize = 1 << (WINDOW_BITS - 1);

/// Returns `[low, high]` with `scalar = low + high * z^2`, in constant time. `scalar` must be below r.
pub(crate) fn split_scalar(scalar: &[u64; 4]) -> [u128; 2] {
    const DIVISOR: u128 = CURVE_PARAMETER as u128 * CURVE_PARAMETER as u128;
    // Restoring division. The quotient bits replace the dividend bits as those are shifted out.
    let mut remainder = u128::from(scalar[3]) << 64 | u128::from(scalar[2]);
    let mut quotient = u128::from(scalar[1]) << 64 | u128::from(scalar[0]);
    for _ in 0..128 {
        let shifted = remainder << 1 | quotient >> 127;
        let bit = remainder >> 127 | u128::from(!shifted.overflowing_sub(DIVISOR).1);
        remainder = shifted.wrapping_sub(DIVISOR & core::hint::black_box(bit.wrapping_neg()));
        quotient = quotient << 1 | bit;
    }
    [remainder, quotient]
}

/// Recodes both halves of `scalar` into little-endian digits in `-15..=16`.
fn recode_scalar(scalar: &[u64; 4]) -> Zeroizing<[[i8; 2]; DIGIT_COUNT]> {
    let halves = Zeroizing::new(split_scalar(scalar));
    let mut digits = Zeroizing::new([[0; 2]; DIGIT_COUNT]);
    for (half_index, half) in halves.iter().enumerate() {
        let mut carry = 0;
        for (index, pair) in digits.iter_mut().enumerate() {
            let window = ((half >> (index * WINDOW_BITS)) as i8 & 31) + carry;
            carry = (window + 15) >> WINDOW_BITS;
            pair[half_index] = window - (carry << WINDOW_BITS);
        }
    }
    digits
}

/// Multiplies the subgroup point `point` by `scalar`. If `IS_SECRET`, no branch or address depends on either.
#[inline(always)]
pub(crate) fn multiply_point<F: Field<Mask = Choice>, const IS_SECRET: bool>(
    point: &Projective<F>,
    scalar: &[u64; 4],
    cube_root: &F,
) -> Projective<F> {
    let digits = recode_scalar(scalar);
    let mut multiples = [*point; TABLE_SIZE];
    for index in 1..TABLE_SIZE {
        multiples[index] = if index % 2 == 1 {
            multiples[index / 2].double()
        } else {
            multiples[index - 1].add_point(point)
        };
    }
    let digit_count = if IS_SECRET {
        DIGIT_COUNT
    } else {
        digits.iter().rposition(|pair| *pair != [0, 0]).map_or(0, |top| top + 1)
    };
    let mut product = Projective::IDENTITY;
    for index in (0..digit_count).rev() {
        for (half_index, &digit) in digits[index].iter().enumerate() {
            let mut term = if IS_SECRET {
                select_multiple(&multiples, digit)
            } else if digit == 0 {
                continue;
            } else {
                let multiple = &multiples[usize::from(digit.unsigned_abs()) - 1];
                if digit < 0 { multiple.negate() } else { *multiple }
            };
            if half_index == 1 {
                term = term.apply_endomorphism(cube_root);
            }
            product = product.add_point(&term);
        }
        if index > 0 {
            for _ in 0..WINDOW_BITS {
                product = product.double();
            }
        }
    }
    product
}

/// Returns `digit * multiples[0]`, reading every entry.
#[inline(always)]
fn select_multiple<F: Field<Mask = Choice>>(
    multiples: &[Projective<F>; TABLE_SIZE],
    digit: i8,
) -> Projective<F> {
    let sign = digit >> 7;
    let magnitude = ((digit ^ sign) - sign) as u8;
    // Creating a `Choice` is a function call, which would spill `selected` from the vector registers.
    let masks: [Choice; TABLE_SIZE] = core::array::from_fn(|index| magnitude.ct_eq(&(index as u8 + 1)));
    let is_negative = Choice::from(sign as u8 & 1);
    let mut selected = Projective::IDENTITY;
    for (multiple, mask) in multiples.iter().zip(masks) {
        selected = Projective::select(mask, multiple, &selected);
    }
    selected.y = F::select(is_negative, &selected.y.negate(), &selected.y);
    selected
}
