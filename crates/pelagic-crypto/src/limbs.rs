//! Constant-time multi-precision arithmetic on little-endian 64-bit limbs.
//!
//! The modular functions require reduced operands and an odd `modulus` below 2^(64 N - 1).

/// Returns `left + right` and the carry (0 or 1).
#[inline(always)]
pub(crate) const fn add_limbs<const N: usize>(left: &[u64; N], right: &[u64; N]) -> ([u64; N], u64) {
    let mut sum = [0; N];
    let mut carry = false;
    let mut index = 0;
    while index < N {
        let (partial, first_carry) = left[index].overflowing_add(right[index]);
        let (total, second_carry) = partial.overflowing_add(carry as u64);
        sum[index] = total;
        carry = first_carry | second_carry;
        index += 1;
    }
    (sum, carry as u64)
}

/// Returns `left - right` modulo 2^(64 N) and the borrow (0 or 1).
#[inline(always)]
pub(crate) const fn subtract_limbs<const N: usize>(left: &[u64; N], right: &[u64; N]) -> ([u64; N], u64) {
    let mut difference = [0; N];
    let mut borrow = false;
    let mut index = 0;
    while index < N {
        let (partial, first_borrow) = left[index].overflowing_sub(right[index]);
        let (total, second_borrow) = partial.overflowing_sub(borrow as u64);
        difference[index] = total;
        borrow = first_borrow | second_borrow;
        index += 1;
    }
    (difference, borrow as u64)
}

/// Returns `left - right` modulo `modulus`.
#[inline(always)]
pub(crate) const fn subtract_modular<const N: usize>(
    left: &[u64; N],
    right: &[u64; N],
    modulus: &[u64; N],
) -> [u64; N] {
    let (difference, borrow) = subtract_limbs(left, right);
    // The barrier stops the optimizer from turning the mask into a branch on `borrow`.
    let mask = core::hint::black_box(borrow.wrapping_neg());
    let mut correction = [0; N];
    let mut index = 0;
    while index < N {
        correction[index] = modulus[index] & mask;
        index += 1;
    }
    add_limbs(&difference, &correction).0
}

/// Returns `left + right` modulo `modulus`.
#[inline(always)]
pub(crate) const fn add_modular<const N: usize>(
    left: &[u64; N],
    right: &[u64; N],
    modulus: &[u64; N],
) -> [u64; N] {
    subtract_modular(&add_limbs(left, right).0, modulus, modulus)
}

/// Returns `-1 / modulus` modulo 2^64, given the lowest limb of `modulus`.
pub(crate) const fn compute_montgomery_factor(lowest_limb: u64) -> u64 {
    // Each Newton iteration doubles the number of correct bits.
    let mut inverse = 1u64;
    let mut iteration = 0;
    while iteration < 6 {
        inverse = inverse.wrapping_mul(2u64.wrapping_sub(lowest_limb.wrapping_mul(inverse)));
        iteration += 1;
    }
    inverse.wrapping_neg()
}

/// Returns 2^`exponent` modulo `modulus`, for compile-time constants.
pub(crate) const fn compute_power_of_two<const N: usize>(exponent: usize, modulus: &[u64; N]) -> [u64; N] {
    let mut power = [0; N];
    power[0] = 1;
    let mut iteration = 0;
    while iteration < exponent {
        power = add_modular(&power, &power, modulus);
        iteration += 1;
    }
    power
}

/// Returns `left * right / 2^(64 M)` modulo `modulus`. `right` need not be reduced.
///
/// `factor` is `compute_montgomery_factor(modulus[0])`.
#[inline(always)]
pub(crate) const fn multiply_montgomery<const N: usize, const M: usize>(
    left: &[u64; N],
    right: &[u64; M],
    modulus: &[u64; N],
    factor: u64,
) -> [u64; N] {
    // The accumulator stays below 2 * modulus, so it needs no additional limb.
    let mut accumulator = [0u64; N];
    let mut row = 0;
    while row < M {
        let mut product = left[0] as u128 * right[row] as u128 + accumulator[0] as u128;
        let quotient = (product as u64).wrapping_mul(factor) as u128;
        let mut reduction = quotient * modulus[0] as u128 + product as u64 as u128;
        let mut column = 1;
        while column < N {
            product =
                left[column] as u128 * right[row] as u128 + accumulator[column] as u128 + (product >> 64);
            reduction = quotient * modulus[column] as u128 + product as u64 as u128 + (reduction >> 64);
            accumulator[column - 1] = reduction as u64;
            column += 1;
        }
        accumulator[N - 1] = ((product >> 64) + (reduction >> 64)) as u64;
        row += 1;
    }
    subtract_modular(&accumulator, modulus, modulus)
}

/// Parses `8 N` big-endian `bytes`.
pub(crate) fn decode_limbs<const N: usize>(bytes: &[u8]) -> [u64; N] {
    assert_eq!(bytes.len(), 8 * N, "bytes must hold exactly N limbs");
    let words = bytes.as_chunks::<8>().0;
    core::array::from_fn(|index| u64::from_be_bytes(words[N - 1 - index]))
}

/// Serializes `limbs` as `SIZE = 8 N` big-endian bytes.
pub(crate) fn encode_limbs<const N: usize, const SIZE: usize>(limbs: &[u64; N]) -> [u8; SIZE] {
    const { assert!(SIZE == 8 * N) };
    let mut bytes = [0; SIZE];
    for (word, limb) in bytes.as_chunks_mut::<8>().0.iter_mut().zip(limbs.iter().rev()) {
        *word = limb.to_be_bytes();
    }
    bytes
}
