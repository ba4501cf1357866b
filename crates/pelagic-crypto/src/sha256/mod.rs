//! SHA-256 (FIPS 180-4).

mod portable;
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
mod sha_ni;

use zeroize::{Zeroize, zeroize_bytes};

/// Size of a digest in bytes.
pub const DIGEST_SIZE: usize = 32;
/// Size of a message block in bytes.
pub const BLOCK_SIZE: usize = 64;

/// Fractional parts of the square roots of the first 8 primes.
const INITIAL_STATE: [u32; 8] =
    [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];

/// Fractional parts of the cube roots of the first 64 primes.
const ROUND_CONSTANTS: [u32; 64] = [
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
    0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
    0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
    0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
    0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
    0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
    0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
    0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
];

/// An incremental SHA-256 computation. Its state is zeroized on drop, because inputs may be secret.
#[derive(Clone)]
pub struct Sha256 {
    state: [u32; 8],
    buffer: [u8; BLOCK_SIZE],
    byte_count: u64,
}

impl Sha256 {
    /// Starts the computation over an empty message.
    pub const fn new() -> Self {
        Self { state: INITIAL_STATE, buffer: [0; BLOCK_SIZE], byte_count: 0 }
    }

    /// Appends `data` to the message.
    pub fn update(&mut self, mut data: &[u8]) {
        let buffered_size = self.get_buffered_size();
        self.byte_count += data.len() as u64;
        if buffered_size > 0 {
            let (head, tail) = data.split_at(data.len().min(BLOCK_SIZE - buffered_size));
            self.buffer[buffered_size..][..head.len()].copy_from_slice(head);
            if buffered_size + head.len() < BLOCK_SIZE {
                return;
            }
            compress_blocks(&mut self.state, core::slice::from_ref(&self.buffer));
            data = tail;
        }
        let (blocks, remainder) = data.as_chunks();
        if !blocks.is_empty() {
            compress_blocks(&mut self.state, blocks);
        }
        self.buffer[..remainder.len()].copy_from_slice(remainder);
    }

    /// Appends `data` to the message and returns the computation.
    #[must_use]
    pub fn chain(mut self, data: impl AsRef<[u8]>) -> Self {
        self.update(data.as_ref());
        self
    }

    /// Pads the message and returns its digest.
    pub fn finalize(mut self) -> [u8; DIGEST_SIZE] {
        const LENGTH_OFFSET: usize = BLOCK_SIZE - 8;
        let buffered_size = self.get_buffered_size();
        self.buffer[buffered_size..].fill(0);
        self.buffer[buffered_size] = 0x80;
        if buffered_size >= LENGTH_OFFSET {
            compress_blocks(&mut self.state, core::slice::from_ref(&self.buffer));
            self.buffer.fill(0);
        }
        self.buffer[LENGTH_OFFSET..].copy_from_slice(&(self.byte_count * 8).to_be_bytes());
        compress_blocks(&mut self.state, core::slice::from_ref(&self.buffer));

        let mut digest = [0; DIGEST_SIZE];
        for (bytes, word) in digest.as_chunks_mut().0.iter_mut().zip(self.state) {
            *bytes = word.to_be_bytes();
        }
        digest
    }

    fn get_buffered_size(&self) -> usize {
        (self.byte_count % BLOCK_SIZE as u64) as usize
    }
}

impl Default for Sha256 {
    fn default() -> Self {
        Self::new()
    }
}

impl Drop for Sha256 {
    fn drop(&mut self) {
        self.state.zeroize();
        zeroize_bytes(&mut self.buffer);
    }
}

/// Returns the SHA-256 digest of `data`.
pub fn compute_sha256(data: &[u8]) -> [u8; DIGEST_SIZE] {
    Sha256::new().chain(data).finalize()
}

#[allow(unsafe_code)]
fn compress_blocks(state: &mut [u32; 8], blocks: &[[u8; BLOCK_SIZE]]) {
    #[cfg(target_arch = "x86_64")]
    if crate::cpu::has_sha_extensions() {
        // SAFETY: the processor has the SHA extensions and SSE4.1.
        return unsafe { sha_ni::compress_blocks(state, blocks) };
    }
    portable::compress_blocks(state, blocks);
}
