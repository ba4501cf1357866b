//! The canonical representation of the base field: six 64-bit limbs in Montgomery form.

use core::fmt;

use subtle::{Choice, ConditionallySelectable, ConstantTimeEq};

#[cfg(target_arch = "x86_64")]
use super::adx as kernels;
use super::inversion::invert_limbs;
#[cfg(not(target_arch = "x86_64"))]
use super::wide as kernels;
use super::wide::{self, Limbs, MODULUS, WideLimbs};
use super::{Backend, BaseField, Field, compute_inverse_square_roots, dispatch_backend};
use crate::limbs::{add_limbs, compute_power_of_two, decode_limbs, encode_limbs, subtract_limbs};

const RADIX_SQUARED: Limbs = compute_power_of_two(768, &MODULUS);
const RADIX_CUBED: Limbs = wide::multiply_montgomery(&RADIX_SQUARED, &RADIX_SQUARED);

/// An element x of the base field, stored as x * 2^384 modulo p. `==` is not constant-time.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
#[repr(transparent)]
pub struct Fp(Limbs);

impl Fp {
    /// The modulus p in little-endian limbs.
    pub const MODULUS: [u64; 6] = MODULUS;

    /// Converts a little-endian integer, reducing it modulo p.
    pub const fn from_canonical_limbs(limbs: &[u64; 6]) -> Self {
        Self(wide::multiply_montgomery(&RADIX_SQUARED, limbs))
    }

    /// Converts a small integer.
    pub const fn from_u64(value: u64) -> Self {
        Self::from_canonical_limbs(&[value, 0, 0, 0, 0, 0])
    }

    /// Wraps the Montgomery form `limbs`, which must be below p.
    pub const fn from_montgomery_limbs_unchecked(limbs: [u64; 6]) -> Self {
        Self(limbs)
    }

    /// Returns x * 2^384 modulo p in little-endian limbs.
    pub const fn get_montgomery_limbs(&self) -> &[u64; 6] {
        &self.0
    }

    /// Returns the integer below p in little-endian limbs.
    pub fn to_canonical_limbs(&self) -> [u64; 6] {
        self.multiply(&Self([1, 0, 0, 0, 0, 0])).0
    }

    /// Decodes a big-endian integer, or returns `None` if it is not below p.
    pub fn from_bytes(bytes: &[u8; 48]) -> Option<Self> {
        let limbs = decode_limbs(bytes);
        (subtract_limbs(&limbs, &MODULUS).1 == 1).then(|| Self(limbs).multiply(&Self(RADIX_SQUARED)))
    }

    /// Reduces a 512-bit big-endian integer modulo p.
    pub fn from_wide_bytes(bytes: &[u8; 64]) -> Self {
        let [high_0, high_1] = decode_limbs(&bytes[..16]);
        let (high, low) = (Self([high_0, high_1, 0, 0, 0, 0]), Self(decode_limbs(&bytes[16..])));
        Self::reduce([Self::sum_products([(&high, &Self(RADIX_CUBED)), (&low, &Self(RADIX_SQUARED))])])[0]
    }

    /// Encodes as a big-endian integer.
    pub fn to_bytes(&self) -> [u8; 48] {
        encode_limbs(&self.to_canonical_limbs())
    }

    /// Tests whether the integer exceeds (p - 1) / 2: the sign bit of the compressed point encoding.
    pub fn is_lexicographically_largest(&self) -> bool {
        let limbs = self.to_canonical_limbs();
        subtract_limbs(&add_limbs(&limbs, &limbs).0, &MODULUS).1 == 0
    }

    /// Returns a square root, if one exists.
    pub fn compute_square_root(&self) -> Option<Self> {
        let root = self.compute_inverse_square_root().multiply(self);
        bool::from(root.square().is_equal(self)).then_some(root)
    }

    /// Raises to (p - 3) / 4.
    pub(super) fn compute_inverse_square_root(&self) -> Self {
        let value = self;
        dispatch_backend!(F, |value: &Fp| -> Fp {
            compute_inverse_square_roots(&[F::from_fp(value)])[0].to_fp()
        })
    }
}

impl Field for Fp {
    type Wide = WideLimbs;
    type Mask = Choice;

    const ZERO: Self = Self([0; 6]);
    const ONE: Self = Self::from_u64(1);
    const PREFERS_FUSED_PRODUCTS: bool = true;

    #[inline(never)]
    fn run_outlined<R>(body: impl FnOnce() -> R) -> R {
        body()
    }

    #[inline(always)]
    fn add(&self, other: &Self) -> Self {
        Self(kernels::add(&self.0, &other.0))
    }

    #[inline(always)]
    fn add_lazy(&self, other: &Self) -> Self {
        Self(add_limbs(&self.0, &other.0).0)
    }

    #[inline(always)]
    fn subtract(&self, other: &Self) -> Self {
        Self(kernels::subtract(&self.0, &other.0))
    }

    #[inline(always)]
    fn multiply_wide(&self, other: &Self) -> WideLimbs {
        let mut product = [0; 12];
        kernels::store_product(&mut product, &self.0, &other.0);
        product
    }

    #[inline(always)]
    fn accumulate_product(sum: &mut WideLimbs, left: &Self, right: &Self) {
        kernels::accumulate_product(sum, &left.0, &right.0);
    }

    #[inline]
    fn accumulate_element(sum: &mut WideLimbs, term: &Self) {
        wide::add_to_upper_half(sum, &term.0);
    }

    /// By F2, each sum divided by 2^384 is at most 15 p^2 / 2^384 + p < 2.6 p.
    #[inline(always)]
    fn reduce<const N: usize>(sums: [WideLimbs; N]) -> [Self; N] {
        core::array::from_fn(|index| Self(kernels::reduce_sum(&sums[index])))
    }

    #[inline(always)]
    fn multiply(&self, other: &Self) -> Self {
        Self(kernels::multiply(&self.0, &other.0))
    }

    #[inline(always)]
    fn square(&self) -> Self {
        Self(kernels::square_repeatedly(&self.0, 1))
    }

    #[inline(always)]
    fn add_two_products([(a, b), (c, d)]: [(&Self, &Self); 2]) -> Self {
        Self(kernels::add_two_products(&a.0, &b.0, &c.0, &d.0))
    }

    #[inline(always)]
    fn multiply_and_subtract(&self, other: &Self, term: &Self) -> Self {
        self.multiply(other).subtract(term)
    }

    #[inline(always)]
    fn square_and_subtract(&self, term: &Self) -> Self {
        self.square().subtract(term)
    }

    #[inline(always)]
    fn square_repeatedly<const N: usize>(values: &mut [Self; N], count: u8) {
        assert!(count > 0, "count must be positive");
        *values =
            core::array::from_fn(|index| Self(kernels::square_repeatedly(&values[index].0, count.into())));
    }

    #[inline(always)]
    fn multiply_elementwise<const N: usize>(left: &[Self; N], right: &[Self; N]) -> [Self; N] {
        core::array::from_fn(|index| left[index].multiply(&right[index]))
    }

    #[inline]
    fn select(mask: Choice, if_true: &Self, if_false: &Self) -> Self {
        Self(core::array::from_fn(|index| {
            u64::conditional_select(&if_false.0[index], &if_true.0[index], mask)
        }))
    }

    #[inline]
    fn is_zero(&self) -> Choice {
        self.0.iter().fold(0, |bits, limb| bits | limb).ct_eq(&0)
    }

    #[inline(never)]
    fn invert(&self) -> Self {
        Self(invert_limbs::<381>(&self.0, &MODULUS)).multiply(&Self(RADIX_CUBED))
    }
}

/// An unreduced sum of products in two's complement, for formulas that subtract products. Operations work in
/// place, because a copy costs more than an addition.
#[derive(Clone, Copy)]
pub(crate) struct SignedSum(WideLimbs);

impl SignedSum {
    pub const ZERO: Self = Self([0; 12]);

    /// Replaces `self` with `left * right`. The operands may be lazy sums of weight up to 9.
    #[inline(always)]
    pub fn set_product(&mut self, left: &Fp, right: &Fp) {
        kernels::store_product(&mut self.0, &left.0, &right.0);
    }

    #[inline(always)]
    pub fn add(&mut self, term: &Self) -> &mut Self {
        kernels::add_wide(&mut self.0, &term.0);
        self
    }

    #[inline(always)]
    pub fn subtract(&mut self, term: &Self) -> &mut Self {
        kernels::subtract_wide(&mut self.0, &term.0);
        self
    }

    /// Reduces a sum between -38 p^2 and 38 p^2. Intermediate sums may exceed that. An address depends on `self`.
    #[inline(always)]
    pub fn reduce_vartime(&self) -> Fp {
        Fp(kernels::reduce_signed_sum_vartime(&self.0))
    }
}

impl BaseField for Fp {
    #[inline(always)]
    fn from_fp(value: &Fp) -> Self {
        *value
    }

    fn is_odd(&self) -> Choice {
        Choice::from(self.to_canonical_limbs()[0] as u8 & 1)
    }
}

impl Backend for Fp {
    const INDEX: usize = 0;

    #[inline(always)]
    fn to_fp(&self) -> Fp {
        *self
    }
}

impl fmt::Debug for Fp {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.to_bytes().iter().try_for_each(|byte| write!(formatter, "{byte:02x}"))
    }
}
