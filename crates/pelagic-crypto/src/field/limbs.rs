//! Portable constant-time arithmetic on 384-bit integers in little-endian 64-bit limbs.

pub(super) type Limbs = [u64; 6];
pub(super) type WideLimbs = [u64; 12];

pub(super) const MODULUS: Limbs = parse_hex(
    "1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab",
);

/// -1 / p modulo 2^64.
pub(super) const MONTGOMERY_FACTOR: u64 = invert_word(MODULUS[0]).wrapping_neg();

/// Inverts an odd `word` modulo 2^64 by Newton iteration.
pub(super) const fn invert_word(word: u64) -> u64 {
    let mut inverse = word;
    while inverse.wrapping_mul(word) != 1 {
        inverse = inverse.wrapping_mul(2u64.wrapping_sub(inverse.wrapping_mul(word)));
    }
    inverse
}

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

/// Returns the sum modulo 2^384.
#[inline(always)]
pub(super) const fn add(left: &Limbs, right: &Limbs) -> Limbs {
    let mut sum = [0; 6];
    let (mut index, mut carry) = (0, false);
    while index < 6 {
        let (partial, first_carry) = left[index].overflowing_add(right[index]);
        let (limb, second_carry) = partial.overflowing_add(carry as u64);
        (sum[index], carry) = (limb, first_carry | second_carry);
        index += 1;
    }
    sum
}

/// Returns the difference modulo 2^384 and the borrow.
#[inline(always)]
pub(super) const fn subtract(left: &Limbs, right: &Limbs) -> (Limbs, bool) {
    let mut difference = [0; 6];
    let (mut index, mut borrow) = (0, false);
    while index < 6 {
        let (partial, first_borrow) = left[index].overflowing_sub(right[index]);
        let (limb, second_borrow) = partial.overflowing_sub(borrow as u64);
        (difference[index], borrow) = (limb, first_borrow | second_borrow);
        index += 1;
    }
    (difference, borrow)
}

/// Selects without a branch: `black_box` hides from the optimizer that the mask has only two values.
#[inline(always)]
pub(super) const fn select(condition: bool, if_true: &Limbs, if_false: &Limbs) -> Limbs {
    let mask = core::hint::black_box((condition as u64).wrapping_neg());
    let mut selected = *if_false;
    let mut index = 0;
    while index < 6 {
        selected[index] ^= mask & (if_true[index] ^ if_false[index]);
        index += 1;
    }
    selected
}

/// Subtracts `bound` if `value` is at least `bound`.
#[inline(always)]
pub(super) const fn subtract_if_above(value: &Limbs, bound: &Limbs) -> Limbs {
    let (difference, borrow) = subtract(value, bound);
    select(borrow, value, &difference)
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
#[inline(always)]
pub(super) const fn accumulate_product(sum: &mut WideLimbs, left: &Limbs, right: &Limbs) {
    let mut carries = [0; 6];
    let mut row = 0;
    while row < 6 {
        let previous = sum[row + 6];
        sum[row + 6] = accumulate_row(sum, row, left, right[row]);
        carries[row] = previous;
        row += 1;
    }
    *get_upper_half(sum) = add(get_upper_half(sum), &carries);
}

#[inline(always)]
pub(super) const fn get_upper_half(sum: &mut WideLimbs) -> &mut Limbs {
    sum.last_chunk_mut().expect("12 limbs contain 6")
}

/// Returns a value congruent to `sum / 2^384` and at most `sum / 2^384 + p`.
#[inline(always)]
pub(super) const fn reduce_montgomery(sum: &WideLimbs) -> Limbs {
    let mut sum = *sum;
    let mut carries = [0; 6];
    let mut row = 0;
    while row < 6 {
        let quotient = sum[row].wrapping_mul(MONTGOMERY_FACTOR);
        carries[row] = accumulate_row(&mut sum, row, &MODULUS, quotient);
        row += 1;
    }
    add(get_upper_half(&mut sum), &carries)
}

/// Returns `left * right / 2^384` modulo p, for a product below `p * 2^384`.
pub(super) const fn multiply_montgomery(left: &Limbs, right: &Limbs) -> Limbs {
    let mut product = [0; 12];
    accumulate_product(&mut product, left, right);
    subtract_if_above(&reduce_montgomery(&product), &MODULUS)
}

/// Returns 2^`exponent` modulo p.
pub(super) const fn compute_power_of_two(mut exponent: u32) -> Limbs {
    let mut power = [1, 0, 0, 0, 0, 0];
    while exponent > 0 {
        power = subtract_if_above(&add(&power, &power), &MODULUS);
        exponent -= 1;
    }
    power
}
