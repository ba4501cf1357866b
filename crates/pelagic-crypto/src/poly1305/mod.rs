//! The Poly1305 one-time authenticator (RFC 8439).

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
mod ifma;

use zeroize::ZeroizeOnDrop;

/// Size of a one-time key in bytes.
pub const KEY_SIZE: usize = 32;
/// Size of a tag in bytes.
pub const TAG_SIZE: usize = 16;

const BLOCK_SIZE: usize = 16;
const CLAMP_MASK: u128 = 0x0fff_fffc_0fff_fffc_0fff_fffc_0fff_ffff;

/// A residue modulo 2^130 - 5 with the value `low + high * 2^128`. Between blocks `high` is at most 4.
#[derive(Clone, Copy, Default, zeroize::Zeroize)]
struct Accumulator {
    low: u128,
    high: u64,
}

impl Accumulator {
    #[inline(always)]
    fn add(self, low: u128, high: u64) -> Self {
        let (low, carry) = self.low.overflowing_add(low);
        Self { low, high: self.high + high + u64::from(carry) }
    }

    /// Multiplies by the clamped `multiplier`, whose 64-bit halves are below 2^60. `self.high` is below 8.
    #[inline(always)]
    fn multiply(self, multiplier: u128) -> Self {
        let multiply_wide = |left: u64, right: u64| u128::from(left) * u128::from(right);
        let (h0, h1, h2) = (self.low as u64, (self.low >> 64) as u64, self.high);
        let (r0, r1) = (multiplier as u64, (multiplier >> 64) as u64);
        // Clamping makes r1 a multiple of 4, so r1 * 2^128 is congruent to 5 * r1 / 4.
        let folded_r1 = r1 + (r1 >> 2);
        let d0 = multiply_wide(h0, r0) + multiply_wide(h1, folded_r1);
        let d1 = multiply_wide(h0, r1) + multiply_wide(h1, r0) + u128::from(h2 * folded_r1) + (d0 >> 64);
        let d2 = h2 * r0 + (d1 >> 64) as u64;
        Self { low: (d1 << 64) | u128::from(d0 as u64), high: d2 }.fold_high_bits()
    }

    /// Reduces `high` to at most 4, using 2^130 = 5.
    #[inline(always)]
    fn fold_high_bits(self) -> Self {
        Self { low: self.low, high: self.high & 3 }.add(u128::from((self.high & !3) + (self.high >> 2)), 0)
    }
}

/// An incremental Poly1305 computation over whole blocks.
#[derive(ZeroizeOnDrop)]
pub(crate) struct Poly1305 {
    multiplier: u128,
    mask: u128,
    accumulator: Accumulator,
}

impl Poly1305 {
    pub(crate) fn new(key: &[u8; KEY_SIZE]) -> Self {
        let halves = key.as_chunks().0;
        Self {
            multiplier: u128::from_le_bytes(halves[0]) & CLAMP_MASK,
            mask: u128::from_le_bytes(halves[1]),
            accumulator: Accumulator::default(),
        }
    }

    /// Absorbs `data`, padded with zeros to a multiple of the block size.
    pub(crate) fn update_padded(&mut self, data: &[u8]) {
        let (blocks, remainder) = data.as_chunks();
        self.absorb_blocks(blocks);
        if !remainder.is_empty() {
            self.absorb_block(load_partial_block(remainder), 1);
        }
    }

    pub(crate) fn finalize(self) -> [u8; TAG_SIZE] {
        // Adding 5 reaches 2^130 exactly if the accumulator is at least the modulus.
        let exceeds_modulus = self.accumulator.add(5, 0).high >> 2;
        self.accumulator
            .low
            .wrapping_add(u128::from(5 * exceeds_modulus))
            .wrapping_add(self.mask)
            .to_le_bytes()
    }

    fn absorb_blocks(&mut self, blocks: &[[u8; BLOCK_SIZE]]) {
        #[cfg(target_arch = "x86_64")]
        let blocks = self.absorb_in_lanes(blocks);
        for block in blocks {
            self.absorb_block(u128::from_le_bytes(*block), 1);
        }
    }

    /// Absorbs a prefix of `blocks` with IFMA if that is available and faster, and returns the rest.
    #[cfg(target_arch = "x86_64")]
    #[allow(unsafe_code)]
    fn absorb_in_lanes<'data>(&mut self, blocks: &'data [[u8; BLOCK_SIZE]]) -> &'data [[u8; BLOCK_SIZE]] {
        let (chunks, remainder) = blocks.as_chunks();
        // Computing the powers of the multiplier costs about as much as one chunk without IFMA.
        if chunks.len() < 2 || crate::cpu::get_instruction_set() != crate::cpu::InstructionSet::Ifma {
            return blocks;
        }
        // SAFETY: the processor has AVX-512F and IFMA.
        self.accumulator = unsafe { ifma::absorb_chunks(self.accumulator, self.multiplier, chunks) };
        remainder
    }

    #[inline(always)]
    fn absorb_block(&mut self, low: u128, high: u64) {
        self.accumulator = self.accumulator.add(low, high).multiply(self.multiplier);
    }
}

/// Returns the tag of `message`. A `key` must authenticate only one message.
pub fn compute_tag(key: &[u8; KEY_SIZE], message: &[u8]) -> [u8; TAG_SIZE] {
    let mut authenticator = Poly1305::new(key);
    let (blocks, remainder) = message.as_chunks();
    authenticator.absorb_blocks(blocks);
    if !remainder.is_empty() {
        authenticator.absorb_block(load_partial_block(remainder) | 1 << (8 * remainder.len()), 0);
    }
    authenticator.finalize()
}

fn load_partial_block(bytes: &[u8]) -> u128 {
    let mut block = [0; BLOCK_SIZE];
    block[..bytes.len()].copy_from_slice(bytes);
    u128::from_le_bytes(block)
}
