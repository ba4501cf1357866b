//! ChaCha20-Poly1305 authenticated encryption (RFC 8439). A key must never repeat a nonce.

use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

use crate::chacha20::apply_keystream;
pub use crate::chacha20::{KEY_SIZE, NONCE_SIZE};
pub use crate::poly1305::TAG_SIZE;
use crate::poly1305::{self, Poly1305};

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
    apply_keystream(key, nonce, 1, data);
    compute_tag(key, nonce, associated_data, data)
}

/// Verifies `tag`, then decrypts `data` in place. On failure `data` is unchanged.
pub fn decrypt_in_place(
    key: &[u8; KEY_SIZE],
    nonce: &[u8; NONCE_SIZE],
    associated_data: &[u8],
    data: &mut [u8],
    tag: &[u8; TAG_SIZE],
) -> Result<(), AuthenticationError> {
    if !bool::from(compute_tag(key, nonce, associated_data, data).ct_eq(tag)) {
        return Err(AuthenticationError);
    }
    apply_keystream(key, nonce, 1, data);
    Ok(())
}

fn compute_tag(
    key: &[u8; KEY_SIZE],
    nonce: &[u8; NONCE_SIZE],
    associated_data: &[u8],
    ciphertext: &[u8],
) -> [u8; TAG_SIZE] {
    let mut one_time_key = Zeroizing::new([0; poly1305::KEY_SIZE]);
    apply_keystream(key, nonce, 0, &mut *one_time_key);
    let mut authenticator = Poly1305::new(&one_time_key);
    authenticator.update_padded(associated_data);
    authenticator.update_padded(ciphertext);
    let lengths = [associated_data.len(), ciphertext.len()].map(|length| (length as u64).to_le_bytes());
    authenticator.update_padded(lengths.as_flattened());
    authenticator.finalize()
}
