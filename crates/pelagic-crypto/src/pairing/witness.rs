//! Witnesses that replace the final exponentiation (after Novakovic and Eagen, ePrint 2024/640).
//!
//! A witness for the Miller value f is a c for which (f c^(p - z))^(p^2 + 1) is a nonzero element of Fp6. Then the easy
//! part E of the final exponentiation, the power (p^6 - 1) (p^2 + 1), maps f c^(p - z) to one.
//! - Soundness: r divides p - z, so the whole final exponentiation maps c^(p - z) to one, and therefore f.
//! - Completeness: if it maps f to one, the order of E(f) divides h = (p^4 - p^2 + 1) / r, which is coprime to
//!   (p - z) (p^2 + 1). So a power t of E(f) has E(f) t^((p - z) (p^2 + 1)) = 1. With c = 1 + 1 / t, c^(p^6 - 1) is t.
//!
//! c matters only modulo Fp6, so it is scaled to 1 + c1 w + c3 w^3 + c5 w^5.

use alloc::vec::Vec;

use super::fp12::Fp12;
use super::{PreparedG2, run_miller_loop};
use crate::constants::WITNESS_EXPONENT;
use crate::field::{Backend, Field, Fp, Fp2};
use crate::g1::G1Projective;
use crate::g2::G2Affine;

const WINDOW_BITS: usize = 6;
const TABLE_SIZE: usize = 1 << (WINDOW_BITS - 2);
const DIGIT_COUNT: usize = 319;

/// The real and imaginary parts of c1, c3 and c5.
pub(crate) struct Witness(pub [Fp; 6]);

impl Witness {
    /// Returns the witness for the pairs, or `None` unless the product of their pairings is one.
    ///
    /// If c has no even part to scale, which has negligible probability, the result proves nothing.
    #[inline(always)]
    pub fn compute<F: Backend>(
        prepared_pairs: &[(G1Projective, &PreparedG2)],
        unprepared_pairs: &[(G1Projective, G2Affine)],
    ) -> Option<Self> {
        let mut value = run_miller_loop::<F>(prepared_pairs, unprepared_pairs, None);
        let mut root = raise_to_witness_exponent(value.map_to_cyclotomic_subgroup());
        let (mut power, mut image) = (root, root);
        power.raise_to_parameter().conjugate().multiply(image.apply_frobenius(1));
        if !bool::from(power.multiply_by_second_frobenius().multiply(&value).is_one()) {
            return None;
        }
        root.conjugate().0[0] = root.0[0].add(&Fp2::ONE);
        let mut even_part = root;
        [even_part.0[1], even_part.0[3], even_part.0[5]] = [Fp2::ZERO; 3];
        let [_, c1, _, c3, _, c5] = &root.multiply(even_part.invert_in_fp6()).0;
        Some(Self([&c1.c0, &c1.c1, &c3.c0, &c3.c1, &c5.c0, &c5.c1].map(F::to_fp)))
    }

    /// Tests whether `self` proves that the product of the pairings of all pairs is one.
    #[inline(always)]
    pub fn proves_product_one<F: Backend>(
        &self,
        prepared_pairs: &[(G1Projective, &PreparedG2)],
        unprepared_pairs: &[(G1Projective, G2Affine)],
    ) -> bool {
        let mut root = Fp12::<F>::ONE;
        for (index, [real, imaginary]) in self.0.as_chunks().0.iter().enumerate() {
            root.0[2 * index + 1] = Fp2 { c0: F::from_fp(real), c1: F::from_fp(imaginary) };
        }
        run_miller_loop(prepared_pairs, unprepared_pairs, Some(&root))
            .multiply_by_second_frobenius()
            .is_unit_of_fp6()
            .into()
    }
}

/// Returns t for `value` = E(f). The Frobenius map supplies one base per base-p digit of the exponent, and the four
/// exponentiations share their squarings. Conjugation inverts.
#[inline(always)]
fn raise_to_witness_exponent<F: Backend>(value: &Fp12<F>) -> Fp12<F> {
    let mut square = *value;
    square.square();
    let mut odd_powers = Vec::with_capacity(WITNESS_EXPONENT.len() * TABLE_SIZE);
    odd_powers.push(*value);
    for index in 1..WITNESS_EXPONENT.len() * TABLE_SIZE {
        if index < TABLE_SIZE {
            odd_powers.push_mut(odd_powers[index - 1]).multiply(&square);
        } else {
            odd_powers.push_mut(odd_powers[index - TABLE_SIZE]).apply_frobenius(1);
        }
    }
    let digit_rows =
        WITNESS_EXPONENT.each_ref().map(|digit| recode_exponent(&digit.value.to_canonical_limbs()));
    let mut power = Fp12::ONE;
    power.triple();
    for position in (0..DIGIT_COUNT).rev() {
        power.square_tripled();
        for (digits, table) in digit_rows.iter().zip(odd_powers.chunks(TABLE_SIZE)) {
            let factor = &table[usize::from(digits[position].unsigned_abs() / 2)];
            match digits[position] {
                0 => continue,
                1.. => power.multiply(factor),
                _ => power.conjugate().multiply(factor).conjugate(),
            };
        }
    }
    *power.divide_by_three()
}

/// Returns the windowed non-adjacent form of the 318-bit `exponent`, least significant digit first.
fn recode_exponent(exponent: &[u64; 6]) -> [i8; DIGIT_COUNT] {
    let get_bit =
        |position: usize| exponent.get(position / 64).map_or(0, |limb| (limb >> (position % 64)) as i8 & 1);
    let mut digits = [0; DIGIT_COUNT];
    let (mut position, mut carry) = (0, 0);
    while position < DIGIT_COUNT {
        if get_bit(position) == carry {
            position += 1;
            continue;
        }
        let window = carry + (0..WINDOW_BITS).map(|bit| get_bit(position + bit) << bit).sum::<i8>();
        carry = window >> (WINDOW_BITS - 1);
        digits[position] = window - (carry << WINDOW_BITS);
        position += WINDOW_BITS;
    }
    digits
}
