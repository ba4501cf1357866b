//! Fixed-size byte strings that are hexadecimal in JSON.

use std::cmp::Ordering;
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use pelagic_crypto::sha256::Sha256;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// `N` bytes. The text form is lower-case hexadecimal; input may use either case and a `0x` prefix.
#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Bytes<const N: usize>(pub [u8; N]);

/// A SHA-256 digest or a block hash.
pub type Hash = Bytes<32>;

impl Hash {
    /// The parent of the first transcript, and the placeholder for an unconstrained hash.
    pub const ZERO: Self = Self([0; 32]);

    /// Hashes the canonical encoding of `value` under a domain separation `tag`.
    pub fn compute_tagged(tag: &str, value: &impl BorshSerialize) -> Self {
        Self(Sha256::new().chain(encode_value(&tag)).chain(encode_value(value)).finalize())
    }
}

pub fn encode_value(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("serialization into a vector is infallible")
}

impl<const N: usize> Ord for Bytes<N> {
    /// The lexicographic order. Hashes and keys differ in their first word, which saves a call of `memcmp`.
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let read_prefix = |bytes: &Self| bytes.0.first_chunk().copied().map(u64::from_be_bytes);
        read_prefix(self).cmp(&read_prefix(other)).then_with(|| self.0.cmp(&other.0))
    }
}

impl<const N: usize> PartialOrd for Bytes<N> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<const N: usize> fmt::Display for Bytes<N> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl<const N: usize> fmt::Debug for Bytes<N> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(&self.0[..N.min(6)]))
    }
}

/// A string that is not the hexadecimal form of the expected number of bytes.
#[derive(Debug, Clone, PartialEq, thiserror::Error)]
#[error("expected {byte_count} bytes as hexadecimal: {cause}")]
pub struct HexError {
    byte_count: usize,
    cause: hex::FromHexError,
}

impl<const N: usize> std::str::FromStr for Bytes<N> {
    type Err = HexError;

    fn from_str(text: &str) -> Result<Self, HexError> {
        let text = text.trim();
        let digits = text.strip_prefix("0x").or_else(|| text.strip_prefix("0X")).unwrap_or(text);
        let mut bytes = [0; N];
        hex::decode_to_slice(digits, &mut bytes).map_err(|cause| HexError { byte_count: N, cause })?;
        Ok(Self(bytes))
    }
}

impl<const N: usize> Serialize for Bytes<N> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de, const N: usize> Deserialize<'de> for Bytes<N> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <String as Deserialize>::deserialize(deserializer)?.parse().map_err(de::Error::custom)
    }
}
