//! A deterministic cryptographic random generator: ChaCha20 with fast key erasure.
//!
//! Each refill replaces the key, and each returned byte is erased from the buffer, so the state
//! does not reveal earlier output. The caller supplies the entropy as the seed.

use zeroize::{Zeroizing, zeroize_bytes};

use crate::chacha20::{KEY_SIZE, NONCE_SIZE, apply_keystream, xor_bytes};

const BUFFER_SIZE: usize = 512;

/// A seeded generator. It is not `Clone`, because a copy would repeat secrets: use [`Self::fork`].
pub struct RandomGenerator {
    /// The next key, then zeros up to `offset`, then unused output.
    buffer: [u8; BUFFER_SIZE],
    offset: usize,
}

impl RandomGenerator {
    /// Creates a generator whose output is determined by `seed`.
    pub fn from_seed(seed: [u8; KEY_SIZE]) -> Self {
        let mut generator = Self { buffer: [0; BUFFER_SIZE], offset: BUFFER_SIZE };
        generator.buffer[..KEY_SIZE].copy_from_slice(&seed);
        generator
    }

    /// Overwrites `output` with random bytes.
    pub fn fill_bytes(&mut self, mut output: &mut [u8]) {
        while !output.is_empty() {
            if self.offset == BUFFER_SIZE {
                self.refill_buffer();
            }
            let (head, tail) = output.split_at_mut(output.len().min(BUFFER_SIZE - self.offset));
            let source = &mut self.buffer[self.offset..][..head.len()];
            head.copy_from_slice(source);
            source.fill(0);
            self.offset += head.len();
            output = tail;
        }
    }

    /// Returns `SIZE` random bytes.
    pub fn generate_array<const SIZE: usize>(&mut self) -> [u8; SIZE] {
        let mut bytes = [0; SIZE];
        self.fill_bytes(&mut bytes);
        bytes
    }

    /// Returns a uniformly distributed integer.
    pub fn generate_u64(&mut self) -> u64 {
        u64::from_le_bytes(self.generate_array())
    }

    /// Returns an independent generator seeded from this one.
    #[must_use]
    pub fn fork(&mut self) -> Self {
        Self::from_seed(self.generate_array())
    }

    /// Mixes `entropy` into the state, so that the seed alone no longer determines later output.
    pub fn add_entropy(&mut self, entropy: &[u8; KEY_SIZE]) {
        self.buffer[KEY_SIZE..].fill(0);
        xor_bytes(&mut self.buffer[..KEY_SIZE], entropy);
        self.refill_buffer();
    }

    fn refill_buffer(&mut self) {
        let mut key = Zeroizing::new([0; KEY_SIZE]);
        key.swap_with_slice(&mut self.buffer[..KEY_SIZE]);
        apply_keystream(&key, &[0; NONCE_SIZE], 0, &mut self.buffer);
        self.offset = KEY_SIZE;
    }
}

impl Drop for RandomGenerator {
    fn drop(&mut self) {
        zeroize_bytes(&mut self.buffer);
    }
}

impl core::fmt::Debug for RandomGenerator {
    fn fmt(&self, formatter: &mut core::fmt::Formatter<'_>) -> core::fmt::Result {
        formatter.write_str("RandomGenerator(<redacted>)")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn output_depends_on_seed_and_added_entropy() {
        let outputs = [(1, 1), (1, 2), (2, 1)].map(|(seed, entropy)| {
            let mut generator = RandomGenerator::from_seed([seed; KEY_SIZE]);
            generator.generate_u64();
            generator.add_entropy(&[entropy; KEY_SIZE]);
            generator.generate_u64()
        });
        assert!(outputs[0] != outputs[1] && outputs[0] != outputs[2]);
    }
}
