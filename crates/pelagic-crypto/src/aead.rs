//! ChaCha20-Poly1305 authenticated encryption (RFC 8439). A key must never repeat a nonce.

use subtle::ConstantTimeEq;
use zeroize::zeroize_bytes;

use crate::chacha20::{BLOCK_SIZE, apply_keystream, xor_bytes};
pub use crate::chacha20::{KEY_SIZE, NONCE_SIZE};
use crate::poly1305::Poly1305;
pub use crate::poly1305::TAG_SIZE;

/// SIMD computes this many blocks in the time of one, so a short message shares a pass with its Poly1305 key.
const PREFIX_BLOCK_COUNT: usize = 8;

/// The tag does not authenticate the ciphertext and associated data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the authentication tag does not match the ciphertext")]
pub struct AuthenticationError;

/// Encrypts `data` in place and returns its tag.
pub fn encrypt_in_place(
    key: &[u8; KEY_SIZE],
    nonce: &[u8; NONCE_SIZE],
    associated_data: &[u8],
    data: &mut [u8],
) -> [u8; TAG_SIZE] {
    let mut cipher = MessageCipher::new(key, nonce);
    cipher.compute_prefix(data.len());
    cipher.apply_keystream(data);
    cipher.compute_tag(associated_data, data)
}

/// Verifies `tag`, then decrypts `data` in place. On failure `data` is unchanged.
pub fn decrypt_in_place(
    key: &[u8; KEY_SIZE],
    nonce: &[u8; NONCE_SIZE],
    associated_data: &[u8],
    data: &mut [u8],
    tag: &[u8; TAG_SIZE],
) -> Result<(), AuthenticationError> {
    let mut cipher = MessageCipher::new(key, nonce);
    cipher.compute_prefix(data.len());
    let expected_tag = u128::from_le_bytes(cipher.compute_tag(associated_data, data));
    if !bool::from(expected_tag.ct_eq(&u128::from_le_bytes(*tag))) {
        return Err(AuthenticationError);
    }
    cipher.apply_keystream(data);
    Ok(())
}

struct MessageCipher<'input> {
    key: &'input [u8; KEY_SIZE],
    nonce: &'input [u8; NONCE_SIZE],
    /// The start of the keystream. Block 0 holds the Poly1305 key.
    prefix: [u8; PREFIX_BLOCK_COUNT * BLOCK_SIZE],
}

impl<'input> MessageCipher<'input> {
    fn new(key: &'input [u8; KEY_SIZE], nonce: &'input [u8; NONCE_SIZE]) -> Self {
        Self { key, nonce, prefix: [0; _] }
    }

    /// Fills `prefix` in place: a constructor's return value could leave a copy that is not zeroized.
    fn compute_prefix(&mut self, message_size: usize) {
        let block_count = PREFIX_BLOCK_COUNT.min(1 + message_size.div_ceil(BLOCK_SIZE));
        apply_keystream(self.key, self.nonce, 0, &mut self.prefix[..block_count * BLOCK_SIZE]);
    }

    fn apply_keystream(&self, data: &mut [u8]) {
        let keystream = &self.prefix[BLOCK_SIZE..];
        xor_bytes(data, keystream);
        if data.len() > keystream.len() {
            apply_keystream(self.key, self.nonce, PREFIX_BLOCK_COUNT as u32, &mut data[keystream.len()..]);
        }
    }

    fn compute_tag(&self, associated_data: &[u8], ciphertext: &[u8]) -> [u8; TAG_SIZE] {
        let mut authenticator =
            Poly1305::new(self.prefix.first_chunk().expect("`prefix` holds a whole block"));
        authenticator.update_padded(associated_data);
        authenticator.update_padded(ciphertext);
        let lengths = [associated_data.len(), ciphertext.len()].map(|length| (length as u64).to_le_bytes());
        authenticator.update_padded(lengths.as_flattened());
        authenticator.finalize()
    }
}

impl Drop for MessageCipher<'_> {
    fn drop(&mut self) {
        zeroize_bytes(&mut self.prefix);
    }
}
