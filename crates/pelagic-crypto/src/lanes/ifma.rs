//! Eight base field elements in AVX-512 IFMA lanes.
//!
//! Vector `i` holds limb `i` of all eight elements, in radix 2^52 and Montgomery form with R = 2^416.
//! Limbs are signed and carries are deferred, so a sum or a difference is one instruction per limb. Carries
//! propagate when a value becomes an operand of a product.
//!
//! # Bounds
//! - Values: magnitude 1 of rule F1 means below 2 p in absolute value. Adding `OFFSET` = 2^15 p therefore
//!   makes any operand of rule F2 non-negative, a sum of products stays below 2^34.1 p^2, and its reduction
//!   is in `0..1.5 p`, or in `-p..1.6 p` after `accumulate_element`.
//! - Limbs: a reduced sum of 15 products has limbs below 232 * 2^52, and `multiply_small` returns limbs
//!   below 65 * 2^52. Eight of these may be added (rule F4) before a limb could reach 2^63.
//!
//! `field::bounds` checks the rules for every formula, and debug builds assert them on every operand.

use core::arch::x86_64::*;
use core::marker::PhantomData;

use super::{BaseLanes, Lanes, MAX_WIDTH};
use crate::cpu::IfmaToken;
use crate::field::{BaseField, Field, Fp, invert_batch};
use crate::limbs::{compute_montgomery_factor, compute_power_of_two};

const LIMB_COUNT: usize = 8;
const LIMB_MASK: u64 = (1 << 52) - 1;

const MODULUS: [u64; LIMB_COUNT] = split_limbs(&Fp::MODULUS, 0);
const OFFSET: [u64; LIMB_COUNT] = split_limbs(&Fp::MODULUS, 15);
const MONTGOMERY_FACTOR: u64 = compute_montgomery_factor(Fp::MODULUS[0]) & LIMB_MASK;
/// A lower bound of 2^416 / p.
const RECIPROCAL: u64 = ((1 << 104) / (((MODULUS[7] as u128) << 52) + MODULUS[6] as u128 + 1)) as u64;

type Limbs = [__m512i; LIMB_COUNT];
type WideLimbs = [__m512i; 2 * LIMB_COUNT];

/// Discloses [`IfmaLanes`] as an opaque type, which a caller can pass to generic code but cannot name.
#[inline(always)]
pub(crate) fn unlock_lanes(_: IfmaToken) -> PhantomData<impl BaseLanes> {
    PhantomData::<IfmaLanes>
}

/// Eight elements of the base field. Its methods execute AVX-512 instructions, so it must stay private.
#[derive(Clone, Copy)]
struct IfmaLanes(Limbs);

/// The limbs of one lane, in one cache line.
#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
struct PackedLimbs([u64; LIMB_COUNT]);

/// Runs `$body` for each limb `$index`. The optimizer does not unroll loops of this size by itself.
macro_rules! unroll {
    ($index:ident => $body:expr) => { unroll!($index => $body, 0 1 2 3 4 5 6 7) };
    ($index:ident => $body:expr, $($value:literal)*) => { $({ let $index: usize = $value; $body; })* };
}

/// Defines always-inlined wrappers of intrinsics, which `#[target_feature]` functions cannot be.
macro_rules! wrap_intrinsics {
    ($(fn $name:ident($($parameter:ident: $type:ty),*) -> $output:ty = $body:expr;)*) => {$(
        #[inline(always)]
        fn $name($($parameter: $type),*) -> $output {
            // SAFETY: this module is reached only through `IfmaLanes`, which requires an `IfmaToken`.
            // The memory intrinsics access exactly the referenced arrays.
            unsafe { $body }
        }
    )*};
}

wrap_intrinsics! {
    fn add(left: __m512i, right: __m512i) -> __m512i = _mm512_add_epi64(left, right);
    fn subtract(left: __m512i, right: __m512i) -> __m512i = _mm512_sub_epi64(left, right);
    fn multiply(left: __m512i, right: __m512i) -> __m512i = _mm512_mullo_epi64(left, right);
    fn add_low(sum: __m512i, left: __m512i, right: __m512i) -> __m512i = _mm512_madd52lo_epu64(sum, left, right);
    fn add_high(sum: __m512i, left: __m512i, right: __m512i) -> __m512i = _mm512_madd52hi_epu64(sum, left, right);
    fn get_carry(limb: __m512i) -> __m512i = _mm512_srai_epi64::<52>(limb);
    fn clear_carry(limb: __m512i) -> __m512i = _mm512_and_si512(limb, broadcast(LIMB_MASK));
    fn merge_bits(left: __m512i, right: __m512i) -> __m512i = _mm512_or_si512(left, right);
    fn shift_left(value: __m512i, count: usize) -> __m512i = _mm512_sllv_epi64(value, broadcast(count as u64));
    fn shift_right(value: __m512i, count: usize) -> __m512i = _mm512_srlv_epi64(value, broadcast(count as u64));
    fn blend(mask: u8, if_true: __m512i, if_false: __m512i) -> __m512i =
        _mm512_mask_blend_epi64(mask, if_false, if_true);
    fn permute(value: __m512i, indices: __m512i) -> __m512i = _mm512_permutexvar_epi64(indices, value);
    fn pin_order(value: __m512i) -> __m512i = apply_ordering_barrier(value);
    fn test_bits(value: __m512i, bits: u64) -> u8 = _mm512_test_epi64_mask(value, broadcast(bits));
    fn interleave_words(left: __m512i, right: __m512i) -> [__m512i; 2] =
        [_mm512_unpacklo_epi64(left, right), _mm512_unpackhi_epi64(left, right)];
    fn interleave_pairs(left: __m512i, right: __m512i) -> [__m512i; 2] =
        [_mm512_shuffle_i64x2::<0x88>(left, right), _mm512_shuffle_i64x2::<0xdd>(left, right)];
    fn load_six_words(words: &[u64; 6]) -> __m512i = _mm512_maskz_loadu_epi64(0x3f, words.as_ptr().cast());
}

/// Emits no instruction, but makes the compiler compute `value` before the operands of later barriers.
/// Otherwise it orders a product by columns, each a serial dependency chain (journal/design/verifiable-encryption.md).
#[inline]
#[target_feature(enable = "avx512f")]
fn apply_ordering_barrier(mut value: __m512i) -> __m512i {
    // SAFETY: the assembly is empty.
    unsafe { core::arch::asm!("/* {0} */", inout(zmm_reg) value, options(nomem, nostack, preserves_flags)) };
    value
}

#[inline(always)]
pub(crate) const fn from_words(words: [u64; 8]) -> __m512i {
    // SAFETY: both types have 64 bytes, and every bit pattern is valid for both.
    unsafe { core::mem::transmute(words) }
}

#[inline(always)]
pub(crate) const fn to_words(vector: __m512i) -> [u64; 8] {
    // SAFETY: both types have 64 bytes, and every bit pattern is valid for both.
    unsafe { core::mem::transmute(vector) }
}

#[inline(always)]
pub(crate) const fn broadcast(word: u64) -> __m512i {
    from_words([word; 8])
}

const ZERO: __m512i = broadcast(0);
const WIDE_ZERO: WideLimbs = [ZERO; 2 * LIMB_COUNT];

/// Splits `words << shift` into 52-bit limbs.
const fn split_limbs(words: &[u64; 6], shift: usize) -> [u64; LIMB_COUNT] {
    let mut limbs = [0; LIMB_COUNT];
    let mut bit = 0;
    while bit < 384 {
        limbs[(bit + shift) / 52] |= (words[bit / 64] >> (bit % 64) & 1) << ((bit + shift) % 52);
        bit += 1;
    }
    limbs
}

const fn broadcast_power_of_two(exponent: usize) -> IfmaLanes {
    let [a, b, c, d, e, f, g, h] = split_limbs(&compute_power_of_two(exponent, &Fp::MODULUS), 0);
    IfmaLanes([
        broadcast(a),
        broadcast(b),
        broadcast(c),
        broadcast(d),
        broadcast(e),
        broadcast(f),
        broadcast(g),
        broadcast(h),
    ])
}

/// Regroups the bits of `source << shift` from `SOURCE_BITS` to `TARGET_BITS` per vector.
/// Bits above `TARGET_BITS` are not cleared.
#[inline(always)]
fn change_radix<const SOURCE_BITS: usize, const TARGET_BITS: usize>(source: &Limbs, shift: usize) -> Limbs {
    let mut target = [ZERO; LIMB_COUNT];
    unroll!(to => { unroll!(from => {
        let (source_start, target_start) = (from * SOURCE_BITS + shift, to * TARGET_BITS);
        if (target_start..target_start + TARGET_BITS).contains(&source_start) {
            target[to] = merge_bits(target[to], shift_left(source[from], source_start - target_start));
        } else if (source_start..source_start + SOURCE_BITS).contains(&target_start) {
            target[to] = merge_bits(target[to], shift_right(source[from], target_start - source_start));
        }
    }); });
    target
}

#[inline(always)]
fn transpose(rows: &Limbs) -> Limbs {
    let ([a0, a1], [b0, b1]) = (interleave_words(rows[0], rows[1]), interleave_words(rows[2], rows[3]));
    let ([c0, c1], [d0, d1]) = (interleave_words(rows[4], rows[5]), interleave_words(rows[6], rows[7]));
    let ([e0, e2], [e1, e3]) = (interleave_pairs(a0, b0), interleave_pairs(a1, b1));
    let ([f0, f2], [f1, f3]) = (interleave_pairs(c0, d0), interleave_pairs(c1, d1));
    let ([t0, t4], [t1, t5]) = (interleave_pairs(e0, f0), interleave_pairs(e1, f1));
    let ([t2, t6], [t3, t7]) = (interleave_pairs(e2, f2), interleave_pairs(e3, f3));
    [t0, t1, t2, t3, t4, t5, t6, t7]
}

/// Adds each limb's carry to the next limb, but does not clear it: IFMA ignores bits 52 and above.
#[inline(always)]
fn propagate_carries(mut limbs: Limbs) -> Limbs {
    unroll!(index => if index > 0 { limbs[index] = add(limbs[index], get_carry(limbs[index - 1])) });
    limbs
}

/// Completes [`propagate_carries`]. The top limb keeps the sign.
#[inline(always)]
fn clear_carries(mut limbs: Limbs) -> Limbs {
    unroll!(index => if index < 7 { limbs[index] = clear_carry(limbs[index]) });
    limbs
}

/// Returns a non-negative representative.
#[inline(always)]
fn add_offset(value: &IfmaLanes) -> Limbs {
    let mut limbs = value.0;
    unroll!(index => limbs[index] = add(limbs[index], broadcast(OFFSET[index])));
    limbs
}

/// Returns a non-negative representative whose limbs are correct in their low 52 bits.
#[inline(always)]
fn prepare_operand(value: &IfmaLanes) -> Limbs {
    let prepared = propagate_carries(add_offset(value));
    if cfg!(any(test, debug_assertions)) {
        assert_bounds(&value.0, prepared[7]);
    }
    prepared
}

#[inline(never)]
fn assert_bounds(limbs: &Limbs, prepared_top_limb: __m512i) {
    let mut words = limbs.iter().flat_map(|&limb| to_words(limb));
    assert!(words.all(|word| (word as i64).unsigned_abs() < 15 << 59), "F4: a limb is close to overflow");
    assert!(
        to_words(prepared_top_limb).iter().all(|&word| word < 2 * OFFSET[7]),
        "F2: operand exceeds 2^15 p"
    );
}

/// Reduces a value in `0..2^413`, whose limbs are below 2^52, to `-p..p / 8`.
#[inline(always)]
fn reduce_partially(mut limbs: Limbs) -> Limbs {
    let quotient = add_high(broadcast(1), limbs[7], broadcast(RECIPROCAL));
    // -p is the 364-bit complement of its seven lower limbs, minus (top limb + 1) * 2^364.
    limbs[7] = subtract(limbs[7], add_low(ZERO, quotient, broadcast(MODULUS[7] + 1)));
    unroll!(index => if index < 7 {
        let complement = broadcast(LIMB_MASK - MODULUS[index] + u64::from(index == 0));
        limbs[index] = add_low(limbs[index], quotient, complement);
        limbs[index + 1] = add_high(limbs[index + 1], quotient, complement);
    });
    limbs
}

/// Returns the representative in `-p..p / 8`.
#[inline(always)]
fn reduce_magnitude(value: &IfmaLanes) -> Limbs {
    reduce_partially(clear_carries(prepare_operand(value)))
}

/// Adds `factor * operand * 2^(52 row)` to `sum`.
#[inline(always)]
fn accumulate_row(sum: &mut WideLimbs, row: usize, operand: &Limbs, factor: __m512i) {
    unroll!(column => sum[row + column] = pin_order(add_low(sum[row + column], operand[column], factor)));
    let sum = &mut sum[row + 1..];
    unroll!(column => sum[column] = pin_order(add_high(sum[column], operand[column], factor)));
}

/// Adds the multiple of p that clears limb `row` of `sum`.
#[inline(always)]
fn eliminate_limb(sum: &mut WideLimbs, row: usize) {
    let quotient = add_low(ZERO, sum[row], broadcast(MONTGOMERY_FACTOR));
    // The limb becomes a multiple of 2^52, so its carry is known without waiting for `quotient`.
    let carry = add_high(get_carry(add(sum[row], broadcast(LIMB_MASK))), quotient, broadcast(MODULUS[0]));
    let sum = &mut sum[row..];
    unroll!(column => if column > 0 {
        sum[column] = pin_order(add_low(sum[column], quotient, broadcast(MODULUS[column])));
    });
    sum[1] = pin_order(add(sum[1], carry));
    unroll!(column => if column > 0 {
        sum[column + 1] = pin_order(add_high(sum[column + 1], quotient, broadcast(MODULUS[column])));
    });
}

#[inline(always)]
fn reduce_montgomery(mut sum: WideLimbs) -> IfmaLanes {
    unroll!(row => eliminate_limb(&mut sum, row));
    get_upper_half(&sum)
}

#[inline(always)]
fn get_upper_half(sum: &WideLimbs) -> IfmaLanes {
    let mut limbs = [ZERO; LIMB_COUNT];
    unroll!(index => limbs[index] = sum[LIMB_COUNT + index]);
    IfmaLanes(limbs)
}

#[inline(always)]
fn add_product(mut sum: WideLimbs, left: &IfmaLanes, right: &IfmaLanes) -> WideLimbs {
    let (left, right) = (prepare_operand(left), prepare_operand(right));
    unroll!(row => accumulate_row(&mut sum, row, &left, right[row]));
    sum
}

#[inline(always)]
fn compute_square(limbs: Limbs) -> WideLimbs {
    let mut square = WIDE_ZERO;
    unroll!(row => { unroll!(column => if column > row {
        square[row + column] = add_low(square[row + column], limbs[row], limbs[column]);
        square[row + column + 1] = add_high(square[row + column + 1], limbs[row], limbs[column]);
    }); });
    unroll!(index => {
        let (even, odd) = (square[2 * index], square[2 * index + 1]);
        square[2 * index] = add_low(add(even, even), limbs[index], limbs[index]);
        square[2 * index + 1] = add_high(add(odd, odd), limbs[index], limbs[index]);
    });
    square
}

#[inline(always)]
fn add_product_and_reduce(mut sum: WideLimbs, left: &IfmaLanes, right: &IfmaLanes) -> IfmaLanes {
    let (left, right) = (prepare_operand(left), prepare_operand(right));
    accumulate_row(&mut sum, 0, &left, right[0]);
    // Each product row fills the latency of the preceding row's elimination.
    unroll!(row => {
        if let Some(&factor) = right.get(row + 1) {
            accumulate_row(&mut sum, row + 1, &left, factor);
        }
        eliminate_limb(&mut sum, row);
    });
    get_upper_half(&sum)
}

/// Defines functions that are compiled once, with the target features. Inlining them into the curve formulas
/// gains about 10% but multiplies the build time by six (journal/design/batch-lane-field.md).
macro_rules! define_kernels {
    ($(fn $name:ident($($parameter:ident: $type:ty),*) $(-> $output:ty)? $body:block)*) => {$(
        #[inline(never)]
        fn $name($($parameter: $type),*) $(-> $output)? {
            #[target_feature(enable = "avx512f,avx512dq,avx512vl,avx512bw,avx512ifma,bmi2")]
            fn $name($($parameter: $type),*) $(-> $output)? $body

            // SAFETY: this module is reached only through `IfmaLanes`, which requires an `IfmaToken`.
            unsafe { $name($($parameter),*) }
        }
    )*};
}

define_kernels! {
    fn multiply_wide(left: &IfmaLanes, right: &IfmaLanes) -> WideLimbs {
        add_product(WIDE_ZERO, left, right)
    }

    fn accumulate_product(sum: &mut WideLimbs, left: &IfmaLanes, right: &IfmaLanes) {
        *sum = add_product(*sum, left, right);
    }

    fn square_wide(value: &IfmaLanes) -> WideLimbs {
        compute_square(prepare_operand(value))
    }

    fn accumulate_element(sum: &mut WideLimbs, term: &IfmaLanes) {
        let limbs = reduce_magnitude(term);
        unroll!(index => sum[LIMB_COUNT + index] = add(sum[LIMB_COUNT + index], limbs[index]));
    }

    fn reduce_sum(sum: &WideLimbs) -> IfmaLanes {
        reduce_montgomery(*sum)
    }

    fn reduce_two_sums(sums: &[WideLimbs; 2], elements: &mut [IfmaLanes; 2]) {
        let [mut first, mut second] = *sums;
        unroll!(row => {
            eliminate_limb(&mut first, row);
            eliminate_limb(&mut second, row);
        });
        *elements = [get_upper_half(&first), get_upper_half(&second)];
    }

    fn multiply_reduced(left: &IfmaLanes, right: &IfmaLanes) -> IfmaLanes {
        add_product_and_reduce(WIDE_ZERO, left, right)
    }

    fn add_two_products(a: &IfmaLanes, b: &IfmaLanes, c: &IfmaLanes, d: &IfmaLanes) -> IfmaLanes {
        add_product_and_reduce(add_product(WIDE_ZERO, a, b), c, d)
    }

    fn multiply_and_add(left: &IfmaLanes, right: &IfmaLanes, term: &IfmaLanes) -> IfmaLanes {
        add_product_and_reduce(WIDE_ZERO, left, right).add(&IfmaLanes(reduce_magnitude(term)))
    }

    fn square_and_add(value: &IfmaLanes, term: &IfmaLanes) -> IfmaLanes {
        reduce_montgomery(compute_square(prepare_operand(value))).add(&IfmaLanes(reduce_magnitude(term)))
    }

    fn square_reduced(value: &IfmaLanes) -> IfmaLanes {
        reduce_montgomery(compute_square(prepare_operand(value)))
    }

    fn square_one_repeatedly(value: &mut IfmaLanes, count: u8) {
        // A reduced square is non-negative, so only the first operand needs the offset.
        let mut power = add_offset(value);
        for _ in 0..count {
            power = reduce_montgomery(compute_square(propagate_carries(power))).0;
        }
        value.0 = power;
    }

    fn square_two_repeatedly(values: &mut [IfmaLanes; 2], count: u8) {
        let (mut first, mut second) = (add_offset(&values[0]), add_offset(&values[1]));
        for _ in 0..count {
            let mut first_square = compute_square(propagate_carries(first));
            let mut second_square = compute_square(propagate_carries(second));
            unroll!(row => {
                eliminate_limb(&mut first_square, row);
                eliminate_limb(&mut second_square, row);
            });
            (first, second) = (get_upper_half(&first_square).0, get_upper_half(&second_square).0);
        }
        *values = [IfmaLanes(first), IfmaLanes(second)];
    }
}

impl IfmaLanes {
    /// Returns the limbs of the representative in `0..p`.
    #[inline(always)]
    fn canonicalize(&self) -> Limbs {
        Self::run_outlined(
            #[inline(always)]
            || {
                let mut limbs = reduce_magnitude(self);
                let is_negative = test_bits(propagate_carries(limbs)[7], 1 << 63);
                unroll!(index => {
                    limbs[index] = blend(is_negative, add(limbs[index], broadcast(MODULUS[index])), limbs[index]);
                });
                clear_carries(propagate_carries(limbs))
            },
        )
    }

    /// Converts from six 64-bit words per element, in Montgomery form with R = 2^384.
    #[inline(always)]
    fn from_montgomery_words(words: &Limbs) -> Self {
        Self(reduce_partially(clear_carries(change_radix::<64, 52>(words, 416 - 384))))
    }
}

#[target_feature(enable = "avx512f,avx512dq,avx512vl,avx512bw,avx512ifma,bmi2")]
fn run_with_ifma<R>(body: impl FnOnce() -> R) -> R {
    body()
}

impl Field for IfmaLanes {
    type Wide = WideLimbs;
    type Mask = u8;

    const ZERO: Self = Self([ZERO; LIMB_COUNT]);
    const ONE: Self = broadcast_power_of_two(416);
    const PREFERS_FUSED_PRODUCTS: bool = true;

    // The compiler ignores `inline(never)` on a function with target features, so it goes on this wrapper.
    #[inline(never)]
    fn run_outlined<R>(body: impl FnOnce() -> R) -> R {
        // SAFETY: reaching `IfmaLanes` requires an `IfmaToken`.
        unsafe { run_with_ifma(body) }
    }

    #[inline(always)]
    fn add(&self, other: &Self) -> Self {
        let mut limbs = self.0;
        unroll!(index => limbs[index] = add(limbs[index], other.0[index]));
        Self(limbs)
    }

    #[inline(always)]
    fn subtract(&self, other: &Self) -> Self {
        let mut limbs = self.0;
        unroll!(index => limbs[index] = subtract(limbs[index], other.0[index]));
        Self(limbs)
    }

    #[inline(always)]
    fn multiply_small<const K: u32>(&self) -> Self {
        let mut limbs = clear_carries(self.0);
        unroll!(index => if index > 0 { limbs[index] = add(limbs[index], get_carry(self.0[index - 1])) });
        unroll!(index => limbs[index] = multiply(limbs[index], broadcast(K.into())));
        Self(limbs)
    }

    #[inline(always)]
    fn multiply_wide(&self, other: &Self) -> WideLimbs {
        multiply_wide(self, other)
    }

    #[inline(always)]
    fn accumulate_product(sum: &mut WideLimbs, left: &Self, right: &Self) {
        accumulate_product(sum, left, right);
    }

    #[inline(always)]
    fn square_wide(&self) -> WideLimbs {
        square_wide(self)
    }

    #[inline(always)]
    fn accumulate_element(sum: &mut WideLimbs, term: &Self) {
        accumulate_element(sum, term);
    }

    #[inline(always)]
    fn reduce<const N: usize>(sums: [WideLimbs; N]) -> [Self; N] {
        let mut elements = [Self::ZERO; N];
        for (pair, outputs) in sums.as_chunks().0.iter().zip(elements.as_chunks_mut().0) {
            reduce_two_sums(pair, outputs);
        }
        if N % 2 == 1 {
            elements[N - 1] = reduce_sum(&sums[N - 1]);
        }
        elements
    }

    #[inline(always)]
    fn multiply(&self, other: &Self) -> Self {
        multiply_reduced(self, other)
    }

    #[inline(always)]
    fn square(&self) -> Self {
        square_reduced(self)
    }

    #[inline(always)]
    fn add_two_products([(a, b), (c, d)]: [(&Self, &Self); 2]) -> Self {
        add_two_products(a, b, c, d)
    }

    #[inline(always)]
    fn multiply_and_add(&self, other: &Self, term: &Self) -> Self {
        multiply_and_add(self, other, term)
    }

    #[inline(always)]
    fn square_and_add(&self, term: &Self) -> Self {
        square_and_add(self, term)
    }

    #[inline(always)]
    fn square_repeatedly<const N: usize>(values: &mut [Self; N], count: u8) {
        let (pairs, remainder) = values.as_chunks_mut();
        pairs.iter_mut().for_each(|pair| square_two_repeatedly(pair, count));
        remainder.iter_mut().for_each(|value| square_one_repeatedly(value, count));
    }

    #[inline(always)]
    fn multiply_elementwise<const N: usize>(left: &[Self; N], right: &[Self; N]) -> [Self; N] {
        core::array::from_fn(|index| multiply_reduced(&left[index], &right[index]))
    }

    #[inline(always)]
    fn select(mask: u8, if_true: &Self, if_false: &Self) -> Self {
        let mut limbs = if_false.0;
        unroll!(index => limbs[index] = blend(mask, if_true.0[index], limbs[index]));
        Self(limbs)
    }

    #[inline(always)]
    fn is_zero(&self) -> u8 {
        let (limbs, mut bits) = (self.canonicalize(), ZERO);
        unroll!(index => bits = merge_bits(bits, limbs[index]));
        !test_bits(bits, u64::MAX)
    }

    #[inline(always)]
    fn invert(&self) -> Self {
        Self::run_outlined(
            #[inline(always)]
            || {
                let is_zero = self.is_zero();
                let mut elements = Self::select(is_zero, &Self::ONE, self).to_elements();
                invert_batch(&mut elements);
                Self::select(is_zero, &Self::ZERO, &Self::from_elements(elements.each_ref()))
            },
        )
    }
}

impl BaseField for IfmaLanes {
    #[inline(always)]
    fn from_fp(value: &Fp) -> Self {
        let mut words = [ZERO; LIMB_COUNT];
        for (word, &limb) in words.iter_mut().zip(value.get_montgomery_limbs()) {
            *word = broadcast(limb);
        }
        Self::from_montgomery_words(&words)
    }

    #[inline(always)]
    fn is_odd(&self) -> u8 {
        test_bits(self.multiply(&const { broadcast_power_of_two(0) }).canonicalize()[0], 1)
    }
}

impl Lanes for IfmaLanes {
    type Element = Fp;
    type Packed = PackedLimbs;

    const WIDTH: usize = MAX_WIDTH;

    #[inline(always)]
    fn from_elements(elements: [&Fp; MAX_WIDTH]) -> Self {
        let mut rows = [ZERO; MAX_WIDTH];
        unroll!(lane => rows[lane] = load_six_words(elements[lane].get_montgomery_limbs()));
        Self::from_montgomery_words(&transpose(&rows))
    }

    #[inline(always)]
    fn to_elements(&self) -> [Fp; MAX_WIDTH] {
        Self::run_outlined(
            #[inline(always)]
            || {
                let limbs = self.multiply(&const { broadcast_power_of_two(384) }).canonicalize();
                let rows = transpose(&change_radix::<52, 64>(&limbs, 0));
                let mut elements = [Fp::ZERO; MAX_WIDTH];
                unroll!(lane => {
                    let [words @ .., _, _] = to_words(rows[lane]);
                    elements[lane] = Fp::from_montgomery_limbs_unchecked(words);
                });
                elements
            },
        )
    }

    #[inline(always)]
    fn from_packed(elements: [&PackedLimbs; MAX_WIDTH]) -> Self {
        let mut rows = [ZERO; MAX_WIDTH];
        unroll!(lane => rows[lane] = from_words(elements[lane].0));
        Self(transpose(&rows))
    }

    #[inline(always)]
    fn to_packed(&self) -> [PackedLimbs; MAX_WIDTH] {
        let (rows, mut elements) = (transpose(&self.0), [PackedLimbs::default(); MAX_WIDTH]);
        unroll!(lane => elements[lane] = PackedLimbs(to_words(rows[lane])));
        elements
    }

    #[inline(always)]
    fn permute_lanes(&self, indices: [u64; MAX_WIDTH]) -> Self {
        let mut limbs = self.0;
        unroll!(index => limbs[index] = permute(limbs[index], from_words(indices)));
        Self(limbs)
    }

    #[inline(always)]
    fn encode_mask(mask: u8) -> u8 {
        mask
    }

    #[inline(always)]
    fn decode_mask(bits: u8) -> u8 {
        bits
    }
}
