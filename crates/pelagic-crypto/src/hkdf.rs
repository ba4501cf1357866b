//! HKDF-SHA-256 (RFC 5869).

use zeroize::Zeroizing;

use crate::hmac::{Hmac, compute_hmac};
use crate::sha256::DIGEST_SIZE;

/// Extracts a pseudorandom key from `input_key_material`.
pub fn extract_key(salt: &[u8], input_key_material: &[u8]) -> Zeroizing<[u8; DIGEST_SIZE]> {
    Zeroizing::new(compute_hmac(salt, input_key_material))
}

/// Expands `pseudorandom_key` to `SIZE` bytes, at most 8,160.
pub fn expand_key<const SIZE: usize>(
    pseudorandom_key: &[u8; DIGEST_SIZE],
    info: &[u8],
) -> Zeroizing<[u8; SIZE]> {
    const { assert!(SIZE <= 255 * DIGEST_SIZE, "SIZE exceeds the HKDF limit of 255 blocks") };
    let keyed_hmac = Hmac::new(pseudorandom_key);
    let mut output = Zeroizing::new([0; SIZE]);
    let mut block = Zeroizing::new([0; DIGEST_SIZE]);
    for (chunk, counter) in output.chunks_mut(DIGEST_SIZE).zip(1..=u8::MAX) {
        let previous_block = if counter == 1 { &[] } else { &block[..] };
        *block = keyed_hmac.clone().chain(previous_block).chain(info).chain([counter]).finalize();
        chunk.copy_from_slice(&block[..chunk.len()]);
    }
    output
}

/// Extracts, then expands to `SIZE` bytes. With an empty `info` this is the HKDF function of Noise.
pub fn derive_key<const SIZE: usize>(
    salt: &[u8],
    input_key_material: &[u8],
    info: &[u8],
) -> Zeroizing<[u8; SIZE]> {
    expand_key(&extract_key(salt, input_key_material), info)
}
