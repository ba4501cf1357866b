//! Byte arrays that are hex in JSON.

use pelagic_certificate::{HexError, decode_hex_array, encode_hex};
use serde::{Deserialize, Serialize};

/// `N` bytes, which serialize as hex.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Hex<const N: usize>(pub [u8; N]);

impl<const N: usize> TryFrom<String> for Hex<N> {
    type Error = HexError;

    fn try_from(text: String) -> Result<Self, HexError> {
        decode_hex_array(&text).map(Self)
    }
}

impl<const N: usize> From<Hex<N>> for String {
    fn from(bytes: Hex<N>) -> Self {
        encode_hex(&bytes.0)
    }
}
