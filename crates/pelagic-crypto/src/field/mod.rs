//! The base field of BLS12-381, its quadratic extension, and the traits that their backends implement.
//!
//! Curve, hash-to-curve and pairing formulas are written once against [`Field`] and [`BaseField`], as
//! sums of products with one reduction per sum.
//!
//! # Bounds
//! A backend need not reduce modulo p in linear operations, so generic code keeps these rules:
//! - F1: a constant or the result of a reduction has magnitude 1. Addition and subtraction add
//!   magnitudes, negation keeps them, and `multiply_small::<K>` multiplies them by `K`.
//! - F2: over the base field products in one sum, the products of the operands' magnitudes add up to at most
//!   2^13, and the products of their weights to at most 15, or 9 in `multiply`, `square`,
//!   `add_two_products` and `evaluate_products`. Only `add_lazy` gives a weight other than 1.
//! - F3: a value carried around a loop passes through a reduction in each iteration.
//! - F4: a value is a sum of at most eight constants, reductions and results of `multiply_small`.
//!
//! [`Fp`] is fully reduced except after `add_lazy`, so only the weights of F2 apply to it.
//!
//! # Inlining
//! SIMD instructions compile only inside a function that enables their target features. Generic code is
//! therefore `#[inline(always)]`, passes no arithmetic in closures to library functions, and marks
//! function boundaries with [`Field::run_outlined`].

#[cfg(target_arch = "x86_64")]
mod adx;
#[cfg(test)]
mod bounds;
mod fp;
mod fp2;
pub(crate) mod inversion;
#[cfg(target_arch = "x86_64")]
pub(crate) mod rns;
#[cfg(test)]
mod tests;
mod wide;

use core::ops::{BitAnd, BitOr, BitXor, Not};

pub use fp::Fp;
pub(crate) use fp::SignedSum;
pub use fp2::Fp2;
use subtle::Choice;

use crate::scratch::ScratchVec;

/// Constant-time arithmetic in the base field or its quadratic extension, on one element or on SIMD lanes.
pub trait Field: Copy {
    /// An unreduced sum of products.
    type Wide: Copy;
    /// One boolean per lane.
    type Mask: Copy
        + BitAnd<Output = Self::Mask>
        + BitOr<Output = Self::Mask>
        + BitXor<Output = Self::Mask>
        + Not<Output = Self::Mask>;

    /// The additive identity.
    const ZERO: Self;
    /// The multiplicative identity.
    const ONE: Self;
    /// Whether separate reduced products are faster than one [`Self::reduce`] of several sums.
    const PREFERS_FUSED_PRODUCTS: bool = false;

    /// Calls `body`, an `#[inline(always)]` closure, in a function of its own that enables the backend's
    /// target features.
    fn run_outlined<R>(body: impl FnOnce() -> R) -> R;

    /// Returns `self + other`.
    fn add(&self, other: &Self) -> Self;
    /// Returns `self - other`.
    fn subtract(&self, other: &Self) -> Self;
    /// Returns `self * other`, unreduced.
    fn multiply_wide(&self, other: &Self) -> Self::Wide;
    /// Adds `left * right` to `sum`.
    fn accumulate_product(sum: &mut Self::Wide, left: &Self, right: &Self);
    /// Reduces independent `sums`, which a backend may interleave to hide latency.
    fn reduce<const N: usize>(sums: [Self::Wide; N]) -> [Self; N];
    /// Returns `if_true` in the lanes where `mask` is set and `if_false` elsewhere.
    fn select(mask: Self::Mask, if_true: &Self, if_false: &Self) -> Self;
    /// Tests whether `self` is zero modulo p.
    fn is_zero(&self) -> Self::Mask;
    /// Returns the multiplicative inverse, or zero for zero.
    fn invert(&self) -> Self;

    /// Multiplies by b / 4, where y^2 = x^3 + b is the curve over this field.
    #[inline(always)]
    fn multiply_by_twist(&self) -> Self {
        *self
    }

    /// Returns `self + other` for use only in `add_lazy` or as an operand of an unreduced product.
    /// Its weight, the sum of the operands' weights, must not exceed 4.
    #[inline(always)]
    fn add_lazy(&self, other: &Self) -> Self {
        self.add(other)
    }

    /// Returns `-self`.
    #[inline(always)]
    fn negate(&self) -> Self {
        Self::ZERO.subtract(self)
    }

    /// Returns `2 * self`.
    #[inline(always)]
    fn double(&self) -> Self {
        self.add(self)
    }

    /// Returns `2 * self` under the conditions of [`Self::add_lazy`].
    #[inline(always)]
    fn double_lazy(&self) -> Self {
        self.add_lazy(self)
    }

    /// Returns `K * self` for `K` in `1..=64`.
    #[inline(always)]
    fn multiply_small<const K: u32>(&self) -> Self {
        let mut product = *self;
        for bit in (0..K.ilog2()).rev() {
            product = product.double();
            if K >> bit & 1 == 1 {
                product = product.add(self);
            }
        }
        product
    }

    /// Returns `self * self`, unreduced.
    #[inline(always)]
    fn square_wide(&self) -> Self::Wide {
        self.multiply_wide(self)
    }

    /// Adds `term` to `sum`, at most once per sum. It counts as one product.
    #[inline(always)]
    fn accumulate_element(sum: &mut Self::Wide, term: &Self) {
        Self::accumulate_product(sum, term, &Self::ONE);
    }

    /// Returns the unreduced sum of the products of `terms`.
    #[inline(always)]
    fn sum_products<const N: usize>(terms: [(&Self, &Self); N]) -> Self::Wide {
        let mut sum = terms[0].0.multiply_wide(terms[0].1);
        for (left, right) in &terms[1..] {
            Self::accumulate_product(&mut sum, left, right);
        }
        sum
    }

    /// Returns `self * other`.
    #[inline(always)]
    fn multiply(&self, other: &Self) -> Self {
        Self::run_outlined(
            #[inline(always)]
            || Self::reduce([self.multiply_wide(other)])[0],
        )
    }

    /// Returns `self * self`.
    #[inline(always)]
    fn square(&self) -> Self {
        self.multiply(self)
    }

    /// Returns the sum of the products of both `terms`.
    #[inline(always)]
    fn add_two_products(terms: [(&Self, &Self); 2]) -> Self {
        Self::reduce([Self::sum_products(terms)])[0]
    }

    /// Returns `self * other + term`, with magnitude 1.
    #[inline(always)]
    fn multiply_and_add(&self, other: &Self, term: &Self) -> Self {
        let mut sum = self.multiply_wide(other);
        Self::accumulate_element(&mut sum, term);
        Self::reduce([sum])[0]
    }

    /// Returns `self * self + term`, with magnitude 1.
    #[inline(always)]
    fn square_and_add(&self, term: &Self) -> Self {
        let mut sum = self.square_wide();
        Self::accumulate_element(&mut sum, term);
        Self::reduce([sum])[0]
    }

    /// Returns `self * other - term`, with magnitude 1.
    #[inline(always)]
    fn multiply_and_subtract(&self, other: &Self, term: &Self) -> Self {
        self.multiply_and_add(other, &term.negate())
    }

    /// Returns `self * self - term`, with magnitude 1.
    #[inline(always)]
    fn square_and_subtract(&self, term: &Self) -> Self {
        self.square_and_add(&term.negate())
    }

    /// Squares each of `values` `count` times. `count` must be positive.
    #[inline(always)]
    fn square_repeatedly<const N: usize>(values: &mut [Self; N], count: u8) {
        for _ in 0..count {
            let mut sums = [values[0].square_wide(); N];
            for index in 1..N {
                sums[index] = values[index].square_wide();
            }
            *values = Self::reduce(sums);
        }
    }

    /// Returns the products of corresponding entries of `left` and `right`.
    #[inline(always)]
    fn multiply_elementwise<const N: usize>(left: &[Self; N], right: &[Self; N]) -> [Self; N] {
        let mut sums = [left[0].multiply_wide(&right[0]); N];
        for index in 1..N {
            sums[index] = left[index].multiply_wide(&right[index]);
        }
        Self::reduce(sums)
    }

    /// Tests whether `self` and `other` are equal modulo p.
    #[inline(always)]
    fn is_equal(&self, other: &Self) -> Self::Mask {
        self.subtract(other).is_zero()
    }
}

/// A representation of the base field.
pub trait BaseField: Field {
    /// Converts `value`, into every lane.
    fn from_fp(value: &Fp) -> Self;

    /// Tests whether the canonical integer is odd: `sgn0` of RFC 9380.
    fn is_odd(&self) -> Self::Mask;

    /// Reduces the many independent `sums` of an extension field operation into `elements`.
    #[inline(always)]
    fn reduce_pairs(sums: &[[Self::Wide; 2]], elements: &mut [Fp2<Self>]) {
        for (pair, element) in sums.iter().zip(elements) {
            [element.c0, element.c1] = Self::reduce(*pair);
        }
    }

    /// Adds `2 * term` to `sum` under the conditions of [`Field::accumulate_element`].
    #[inline(always)]
    fn accumulate_doubled(sum: &mut Self::Wide, term: &Self) {
        Self::accumulate_element(sum, &term.double());
    }

    /// Loads `constant`, into every lane.
    #[inline(always)]
    fn from_constant(constant: &Constant) -> Self {
        Self::from_fp(&constant.value)
    }
}

/// A representation of the base field that holds one element.
pub trait Backend: BaseField<Mask = Choice> + Send + Sync + 'static {
    /// Distinguishes the backends in per-backend caches.
    const INDEX: usize;

    /// Converts to the canonical representation.
    fn to_fp(&self) -> Fp;
}

/// A base field element that is converted for the backends at compile time.
pub struct Constant {
    pub(crate) value: Fp,
    #[cfg(target_arch = "x86_64")]
    residues: rns::ConstantResidues,
}

impl Constant {
    /// Parses 96 lower-case hexadecimal digits.
    pub(crate) const fn from_hex(digits: &str) -> Self {
        let value = Fp::from_canonical_limbs(&wide::parse_hex(digits));
        Self {
            value,
            #[cfg(target_arch = "x86_64")]
            residues: rns::ConstantResidues::new(&value),
        }
    }
}

/// Implements [`dispatch_backend`] and `dispatch_lanes`. `$unlock` exchanges an `IfmaToken` for a SIMD type.
macro_rules! dispatch_field {
    (
        $bound:path, $unlock:path, $field:ident, $([$($generic:tt)+], [$argument:tt],)?
        |$($name:ident: $type:ty),+| $(-> $output:ty)? $body:block
    ) => {{
        #[inline(always)]
        fn run_body<$field: $bound $(, $($generic)+)?>(
            _: core::marker::PhantomData<$field>,
            $($name: $type),+
        ) $(-> $output)? {
            <$field as $crate::field::Field>::run_outlined(
                #[inline(always)]
                || $body,
            )
        }
        match $crate::cpu::IfmaToken::acquire() {
            #[cfg(target_arch = "x86_64")]
            Some(token) => run_body::<_ $(, $argument)?>($unlock(token), $($name),+),
            _ => run_body::<$crate::field::Fp $(, $argument)?>(core::marker::PhantomData, $($name),+),
        }
    }};
}
pub(crate) use dispatch_field;

/// `dispatch_backend!(F, |point: &Point| -> bool { .. })` evaluates the block with the type `F` bound to the
/// fastest [`Backend`] of this CPU, and each parameter to the variable of the same name.
///
/// SIMD types are private, so the block becomes a generic function and captures nothing. To pass on a generic
/// parameter, declare and name it after `F`: `[T: Bound], [T],`.
macro_rules! dispatch_backend {
    ($($input:tt)+) => {
        $crate::field::dispatch_field!($crate::field::Backend, $crate::field::rns::unlock_backend, $($input)+)
    };
}
pub(crate) use dispatch_backend;

/// Evaluates independent squares `[a]`, products `[a, b]` and sums of two products `[a, b, c, d]` in the way
/// that `$field` prefers.
macro_rules! evaluate_products {
    ($field:ty; $($operands:tt),+ $(,)?) => {
        if <$field>::PREFERS_FUSED_PRODUCTS {
            [$(evaluate_products!(@fused $field, $operands)),+]
        } else {
            <$field>::reduce([$(evaluate_products!(@wide $field, $operands)),+])
        }
    };
    (@fused $field:ty, [$a:expr]) => { <$field>::square($a) };
    (@fused $field:ty, [$a:expr, $b:expr]) => { <$field>::multiply($a, $b) };
    (@fused $field:ty, [$a:expr, $b:expr, $c:expr, $d:expr]) => { <$field>::add_two_products([($a, $b), ($c, $d)]) };
    (@wide $field:ty, [$a:expr]) => { <$field>::square_wide($a) };
    (@wide $field:ty, [$a:expr, $b:expr]) => { <$field>::multiply_wide($a, $b) };
    (@wide $field:ty, [$a:expr, $b:expr, $c:expr, $d:expr]) => { <$field>::sum_products([($a, $b), ($c, $d)]) };
}
pub(crate) use evaluate_products;

/// Raises each of `bases` to (p - 3) / 4. For a square x, the result is a square root of 1 / x.
#[inline(always)]
pub fn compute_inverse_square_roots<F: Field, const N: usize>(bases: &[F; N]) -> [F; N] {
    F::run_outlined(
        #[inline(always)]
        || {
            let squares = F::multiply_elementwise(bases, bases);
            let mut odd_powers = [*bases; 16];
            for index in 1..16 {
                odd_powers[index] = F::multiply_elementwise(&odd_powers[index - 1], &squares);
            }
            let mut powers = odd_powers[usize::from(ROOT_WINDOWS[0].1)];
            for &(squaring_count, table_index) in ROOT_WINDOWS[1..].iter().take_while(|window| window.0 > 0) {
                F::square_repeatedly(&mut powers, squaring_count);
                if let Some(factors) = odd_powers.get(usize::from(table_index)) {
                    powers = F::multiply_elementwise(&powers, factors);
                }
            }
            powers
        },
    )
}

/// Sliding 5-bit windows of (p - 3) / 4 as (squaring count, index of the odd power), padded with zeros.
/// Trailing zero bits have the index `u8::MAX`.
static ROOT_WINDOWS: [(u8, u8); 72] = {
    let mut windows = [(0, 0); 72];
    let (mut window_count, mut squaring_count) = (0, 0);
    // (p - 3) / 4 consists of bits 2..381 of p.
    let mut end = 381;
    while end > 2 {
        if wide::extract_bits(&Fp::MODULUS, end - 1, 1) == 0 {
            (end, squaring_count) = (end - 1, squaring_count + 1);
            continue;
        }
        let width = if end >= 7 { 5 } else { end - 2 };
        let bits = wide::extract_bits(&Fp::MODULUS, end - width, width);
        let width = width - bits.trailing_zeros() as usize;
        windows[window_count] = (squaring_count + width as u8, (bits >> bits.trailing_zeros() >> 1) as u8);
        (end, window_count, squaring_count) = (end - width, window_count + 1, 0);
    }
    windows[window_count] = (squaring_count, u8::MAX);
    windows
};

/// Replaces each of the nonzero `values` with its inverse, using one inversion.
#[inline(always)]
pub fn invert_batch<F: Field>(values: &mut [F]) {
    invert_batch_with_scratch(values, &mut ScratchVec::with_capacity(values.len()));
}

/// Like [`invert_batch`], for a loop that zeroizes `prefixes` once. Its capacity must cover `values`.
#[inline(always)]
pub(crate) fn invert_batch_with_scratch<F: Field>(values: &mut [F], prefixes: &mut ScratchVec<F>) {
    prefixes.clear();
    let mut product = F::ONE;
    for value in values.iter() {
        prefixes.push(product);
        product = product.multiply(value);
    }
    let mut inverse = product.invert();
    for (value, prefix) in values.iter_mut().zip(prefixes.iter()).rev() {
        [*value, inverse] = F::reduce([inverse.multiply_wide(prefix), inverse.multiply_wide(value)]);
    }
}
