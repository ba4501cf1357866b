//! Hex and text as users type and save them.

use alloc::borrow::Cow;
use alloc::string::String;
use alloc::vec::Vec;

/// The most bytes that a reader of a certificate file needs to accept. The largest JSON form has about 2 KiB.
pub const MAX_FILE_SIZE: usize = 64 << 10;

/// Why a string is not hex of the expected size.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents its fields")]
pub enum HexError {
    /// A character is not a hex digit.
    #[error("character {character:?} at index {index} is not a hex digit")]
    InvalidCharacter { character: char, index: usize },
    /// The last byte is incomplete.
    #[error("digit count {digit_count} is odd")]
    OddLength { digit_count: usize },
    /// The value has another size than the field.
    #[error("value has {length} bytes; expected {expected}")]
    WrongLength { length: usize, expected: usize },
}

/// A signed object as users save it.
pub(crate) enum FileContents<'a> {
    Json(Cow<'a, str>),
    /// The file's bytes, or those of its hex, which may be wrapped over several lines.
    Binary(Cow<'a, [u8]>),
}

impl<'a> FileContents<'a> {
    pub(crate) fn parse(contents: &'a [u8]) -> Result<Self, HexError> {
        // A binary form is never text: the high byte of `committee_size` is a control character.
        let is_printable = |character: char| !character.is_control() || character.is_whitespace();
        Ok(match decode_text(contents) {
            Some(text) if text.trim_start().starts_with('{') => Self::Json(text),
            Some(text) if text.chars().all(is_printable) => {
                Self::Binary(decode_hex(&text.split_whitespace().collect::<String>())?.into())
            }
            _ => Self::Binary(contents.into()),
        })
    }
}

/// Encodes `bytes` as lower-case hex with no prefix.
pub fn encode_hex(bytes: &[u8]) -> String {
    const_hex::encode(bytes)
}

/// Decodes hex of either case, with an optional `0x` prefix and surrounding whitespace.
pub fn decode_hex(text: &str) -> Result<Vec<u8>, HexError> {
    let text = text.trim();
    let digits = text.strip_prefix("0x").or_else(|| text.strip_prefix("0X")).unwrap_or(text);
    if let Some((index, character)) = digits.char_indices().find(|(_, digit)| !digit.is_ascii_hexdigit()) {
        return Err(HexError::InvalidCharacter { character, index });
    }
    const_hex::decode(digits).map_err(|_| HexError::OddLength { digit_count: digits.len() })
}

/// Decodes exactly `N` bytes with the rules of [`decode_hex`].
pub fn decode_hex_array<const N: usize>(text: &str) -> Result<[u8; N], HexError> {
    decode_hex(text)?
        .try_into()
        .map_err(|bytes: Vec<u8>| HexError::WrongLength { length: bytes.len(), expected: N })
}

/// Decodes a text file: UTF-8 with or without a byte order mark, or UTF-16 with one.
pub fn decode_text(bytes: &[u8]) -> Option<Cow<'_, str>> {
    let decode_utf16 = |bytes: &[u8], decode_unit: fn([u8; 2]) -> u16| {
        let (units, []) = bytes.as_chunks() else { return None };
        // A reallocation would leave a copy of a secret in freed memory. A unit takes at most 3 bytes of UTF-8.
        let mut text = String::with_capacity(3 * units.len());
        for character in char::decode_utf16(units.iter().copied().map(decode_unit)) {
            text.push(character.ok()?);
        }
        Some(Cow::Owned(text))
    };
    match bytes {
        [0xff, 0xfe, rest @ ..] => decode_utf16(rest, u16::from_le_bytes),
        [0xfe, 0xff, rest @ ..] => decode_utf16(rest, u16::from_be_bytes),
        [0xef, 0xbb, 0xbf, rest @ ..] | rest => str::from_utf8(rest).ok().map(Cow::Borrowed),
    }
}
