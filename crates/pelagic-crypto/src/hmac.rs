//! HMAC-SHA-256 (RFC 2104).

use zeroize::Zeroizing;

use crate::sha256::{BLOCK_SIZE, DIGEST_SIZE, Sha256, compute_sha256};

/// An incremental HMAC-SHA-256 computation. Cloning it reuses the key schedule.
#[derive(Clone)]
pub struct Hmac {
    inner: Sha256,
    outer: Sha256,
}

impl Hmac {
    /// Starts the computation under `key`, which may have any length.
    pub fn new(key: &[u8]) -> Self {
        let mut key_block = Zeroizing::new([0; BLOCK_SIZE]);
        if key.len() > BLOCK_SIZE {
            key_block[..DIGEST_SIZE].copy_from_slice(&compute_sha256(key));
        } else {
            key_block[..key.len()].copy_from_slice(key);
        }
        let start_hash =
            |padding: u8| Sha256::new().chain(Zeroizing::new(key_block.map(|byte| byte ^ padding)));
        Self { inner: start_hash(0x36), outer: start_hash(0x5c) }
    }

    /// Appends `data` to the message and returns the computation.
    #[must_use]
    pub fn chain(mut self, data: impl AsRef<[u8]>) -> Self {
        self.inner.update(data.as_ref());
        self
    }

    /// Returns the authentication tag.
    pub fn finalize(self) -> [u8; DIGEST_SIZE] {
        self.outer.chain(Zeroizing::new(self.inner.finalize())).finalize()
    }
}

/// Returns the HMAC-SHA-256 tag of `message` under `key`.
pub fn compute_hmac(key: &[u8], message: &[u8]) -> [u8; DIGEST_SIZE] {
    Hmac::new(key).chain(message).finalize()
}
