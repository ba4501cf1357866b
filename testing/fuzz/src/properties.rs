//! Properties that all decoders share.

use std::fmt::Debug;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Borsh reserves up to 1 MiB for one byte vector, and 4 KiB for any other vector, before it reads their content.
const BASE_ALLOCATION_LIMIT: u64 = (1 << 20) + (32 << 10);
/// One byte can encode an absent registration of 240 bytes, and a growing vector briefly holds three times its length.
const ALLOCATION_LIMIT_PER_BYTE: u64 = 3 * 240;

/// Returns the result of `decode`, and asserts that its peak heap use is linear in the size of `input`.
pub fn decode_bounded<T>(input: &[u8], decode: impl FnOnce(&[u8]) -> T) -> T {
    let mut result = None;
    let peak_size = allocation_counter::measure(|| result = Some(decode(input))).bytes_max;
    let limit = BASE_ALLOCATION_LIMIT + ALLOCATION_LIMIT_PER_BYTE * input.len() as u64;
    assert!(peak_size <= limit, "decoding {} bytes allocated {peak_size}, above limit {limit}", input.len());
    result.unwrap()
}

/// Decodes `input`, and asserts that it is the only Borsh encoding of the result.
pub fn decode_canonical<T: BorshDeserialize + BorshSerialize>(input: &[u8]) -> Option<T> {
    let value = decode_bounded(input, borsh::from_slice::<T>).ok()?;
    assert_eq!(borsh::to_vec(&value).unwrap(), input);
    Some(value)
}

/// Parses `input`, and asserts that the result survives a round trip through JSON.
pub fn parse_json<T: DeserializeOwned + Serialize + PartialEq + Debug>(input: &[u8]) -> Option<T> {
    let value: T = decode_bounded(input, |input| serde_json::from_slice(input)).ok()?;
    assert_eq!(serde_json::from_slice::<T>(&serde_json::to_vec(&value).unwrap()).unwrap(), value);
    Some(value)
}

/// Splits `input` into a part whose size its first two bytes give, and the remainder.
pub fn split_input(input: &[u8]) -> Option<(&[u8], &[u8])> {
    let (size, remainder) = input.split_first_chunk()?;
    remainder.split_at_checked(u16::from_le_bytes(*size).into())
}

/// The inverse of [`split_input`].
pub fn join_input(first_part: &[u8], remainder: &[u8]) -> Vec<u8> {
    [&(first_part.len() as u16).to_le_bytes(), first_part, remainder].concat()
}
