//! The canonical representation of the base field: six 64-bit limbs in Montgomery form.

use core::fmt;

use subtle::{Choice, ConstantTimeEq};

use super::limbs::{self, Limbs, MODULUS, WideLimbs};
use super::{Backend, BaseField, Field, compute_inverse_square_roots, dispatch_backend};

const RADIX_SQUARED: Limbs = limbs::compute_power_of_two(768);
const DOUBLE_MODULUS: Limbs = limbs::add(&MODULUS, &MODULUS);

/// An element x of the base field, stored as x * 2^384 modulo p. `==` is not constant-time.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
#[repr(transparent)]
pub struct Fp(Limbs);

impl Fp {
    /// The modulus p in little-endian limbs.
    pub const MODULUS: [u64; 6] = MODULUS;

    /// Converts a little-endian integer, reducing it modulo p.
    pub const fn from_canonical_limbs(limbs: &[u64; 6]) -> Self {
        Self(limbs::multiply_montgomery(limbs, &RADIX_SQUARED))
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
        limbs::subtract(&limbs, &MODULUS).1.then(|| Self(limbs).multiply(&Self(RADIX_SQUARED)))
    }

    /// Reduces a 512-bit big-endian integer modulo p.
    pub fn from_wide_bytes(bytes: &[u8; 64]) -> Self {
        const HIGH_FACTOR: Fp = Fp(limbs::compute_power_of_two(768 + 256));
        let (high, low) = (Self(decode_limbs(&bytes[..32])), Self(decode_limbs(&bytes[32..])));
        Self::reduce([Self::sum_products([(&high, &HIGH_FACTOR), (&low, &Self(RADIX_SQUARED))])])[0]
    }

    /// Encodes as a big-endian integer.
    pub fn to_bytes(&self) -> [u8; 48] {
        let mut bytes = [0; 48];
        for (chunk, limb) in bytes.rchunks_exact_mut(8).zip(self.to_canonical_limbs()) {
            chunk.copy_from_slice(&limb.to_be_bytes());
        }
        bytes
    }

    /// Tests whether the integer exceeds (p - 1) / 2: the sign bit of the compressed point encoding.
    pub fn is_lexicographically_largest(&self) -> bool {
        let limbs = self.to_canonical_limbs();
        !limbs::subtract(&limbs::add(&limbs, &limbs), &MODULUS).1
    }

    /// Returns a square root, if one exists.
    pub fn compute_square_root(&self) -> Option<Self> {
        let root = self.compute_inverse_square_root().multiply(self);
        bool::from(root.square().is_equal(self)).then_some(root)
    }

    /// Raises to (p - 3) / 4.
    pub(super) fn compute_inverse_square_root(&self) -> Self {
        dispatch_backend!(F => compute_inverse_square_roots(&[F::from_fp(self)])[0].to_fp())
    }
}

fn decode_limbs(bytes: &[u8]) -> Limbs {
    let mut limbs = [0; 6];
    for (limb, chunk) in limbs.iter_mut().zip(bytes.as_chunks().0.iter().rev()) {
        *limb = u64::from_be_bytes(*chunk);
    }
    limbs
}

#[inline(never)]
fn accumulate_product(sum: &mut WideLimbs, left: &Limbs, right: &Limbs) {
    limbs::accumulate_product(sum, left, right);
}

/// F2 bounds `sum / 2^384` by 2.6 p, so the Montgomery reduction is below 4 p.
#[inline(never)]
fn reduce_sum(sum: &WideLimbs) -> Limbs {
    let reduced = limbs::subtract_if_above(&limbs::reduce_montgomery(sum), &DOUBLE_MODULUS);
    limbs::subtract_if_above(&reduced, &MODULUS)
}

impl Field for Fp {
    type Wide = WideLimbs;
    type Mask = Choice;

    const ZERO: Self = Self([0; 6]);
    const ONE: Self = Self::from_u64(1);

    #[inline(never)]
    fn run_outlined<R>(body: impl FnOnce() -> R) -> R {
        body()
    }

    #[inline]
    fn add(&self, other: &Self) -> Self {
        Self(limbs::subtract_if_above(&limbs::add(&self.0, &other.0), &MODULUS))
    }

    #[inline]
    fn subtract(&self, other: &Self) -> Self {
        let (difference, borrow) = limbs::subtract(&self.0, &other.0);
        Self(limbs::add(&difference, &limbs::select(borrow, &MODULUS, &[0; 6])))
    }

    #[inline(always)]
    fn multiply_wide(&self, other: &Self) -> WideLimbs {
        let mut product = [0; 12];
        accumulate_product(&mut product, &self.0, &other.0);
        product
    }

    #[inline(always)]
    fn accumulate_product(sum: &mut WideLimbs, left: &Self, right: &Self) {
        accumulate_product(sum, &left.0, &right.0);
    }

    #[inline]
    fn accumulate_element(sum: &mut WideLimbs, term: &Self) {
        let upper_half = limbs::get_upper_half(sum);
        *upper_half = limbs::add(upper_half, &term.0);
    }

    #[inline(always)]
    fn reduce<const N: usize>(sums: [WideLimbs; N]) -> [Self; N] {
        core::array::from_fn(|index| Self(reduce_sum(&sums[index])))
    }

    fn multiply(&self, other: &Self) -> Self {
        Self(limbs::multiply_montgomery(&self.0, &other.0))
    }

    #[inline]
    fn select(mask: Choice, if_true: &Self, if_false: &Self) -> Self {
        Self(limbs::select(mask.into(), &if_true.0, &if_false.0))
    }

    #[inline]
    fn is_zero(&self) -> Choice {
        self.0.iter().fold(0, |bits, limb| bits | limb).ct_eq(&0)
    }

    fn invert(&self) -> Self {
        self.compute_inverse_square_root().square().square().multiply(self)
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
