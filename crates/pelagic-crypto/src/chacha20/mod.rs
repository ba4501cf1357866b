//! The ChaCha20 stream cipher (RFC 8439).

mod portable;
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
mod simd;

use zeroize::Zeroizing;

use crate::cpu;

/// Size of a key in bytes.
pub const KEY_SIZE: usize = 32;
/// Size of a nonce in bytes.
pub const NONCE_SIZE: usize = 12;
/// Size of a keystream block in bytes.
pub const BLOCK_SIZE: usize = 64;

/// Index of the block counter in the 16-word state.
const COUNTER_INDEX: usize = 12;

/// XORs `data` with the keystream that starts at block `counter`.
///
/// # Panics
/// If the 32-bit block counter would overflow, which would repeat the keystream.
#[allow(unsafe_code)]
pub fn apply_keystream(key: &[u8; KEY_SIZE], nonce: &[u8; NONCE_SIZE], counter: u32, data: &mut [u8]) {
    let block_count = data.len().div_ceil(BLOCK_SIZE) as u64;
    assert!(
        u64::from(counter) + block_count <= 1 << 32,
        "block_count {block_count} overflows counter {counter}"
    );
    let state = Zeroizing::new(create_state(key, nonce, counter));
    match cpu::get_instruction_set() {
        // SAFETY: this level includes AVX-512F and AVX-512BW.
        #[cfg(target_arch = "x86_64")]
        cpu::InstructionSet::Ifma => unsafe { simd::apply_keystream_avx512(&state, data) },
        // SAFETY: this level includes AVX2.
        #[cfg(target_arch = "x86_64")]
        cpu::InstructionSet::Avx2 => unsafe { simd::apply_keystream_avx2(&state, data) },
        _ => portable::apply_keystream(&state, data),
    }
}

/// XORs `data` with the first bytes of `keystream`.
#[inline]
pub(crate) fn xor_bytes(data: &mut [u8], keystream: &[u8]) {
    for (byte, keystream_byte) in data.iter_mut().zip(keystream) {
        *byte ^= keystream_byte;
    }
}

fn create_state(key: &[u8; KEY_SIZE], nonce: &[u8; NONCE_SIZE], counter: u32) -> [u32; 16] {
    let mut state = [0; 16];
    let mut load_words = |offset: usize, bytes: &[u8]| {
        for (word, bytes) in state[offset..].iter_mut().zip(bytes.as_chunks().0) {
            *word = u32::from_le_bytes(*bytes);
        }
    };
    load_words(0, b"expand 32-byte k");
    load_words(4, key);
    load_words(COUNTER_INDEX + 1, nonce);
    state[COUNTER_INDEX] = counter;
    state
}
