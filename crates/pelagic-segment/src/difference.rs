//! Transfers only those parts of a chunk that differ from the requester's own records.
//!
//! A fingerprint can collide, so the result must be compared with the chunk's hash, and the whole chunk requested if it
//! differs. A difference is a big-endian 32-bit mask, whose bit `i` says that part `i` follows.

use pelagic_crypto::sha256::compute_sha256;

const PART_COUNT: usize = u32::BITS as usize;

/// The first two bytes of the SHA-256 hash of each part of a chunk.
pub type Fingerprints = [[u8; 2]; PART_COUNT];

fn split_parts(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    bytes.chunks(bytes.len().div_ceil(PART_COUNT).max(1))
}

/// Returns the fingerprints of the requester's `records`.
pub fn compute_fingerprints(records: &[u8]) -> Fingerprints {
    let mut fingerprints = Fingerprints::default();
    for (fingerprint, part) in fingerprints.iter_mut().zip(split_parts(records)) {
        fingerprint.copy_from_slice(&compute_sha256(part)[..2]);
    }
    fingerprints
}

/// Returns the parts of `chunk` that do not have the requester's `fingerprints`.
pub fn encode_difference(chunk: &[u8], fingerprints: &Fingerprints) -> Vec<u8> {
    select_parts(chunk, &compute_fingerprints(chunk), fingerprints)
}

/// Like [`encode_difference`], for a `chunk` whose `own_fingerprints` are known. It hashes nothing.
pub fn select_parts(chunk: &[u8], own_fingerprints: &Fingerprints, fingerprints: &Fingerprints) -> Vec<u8> {
    let (mut mask, mut parts) = (0u32, Vec::new());
    for (index, part) in split_parts(chunk).enumerate() {
        if own_fingerprints[index] != fingerprints[index] {
            mask |= 1 << index;
            parts.extend_from_slice(part);
        }
    }
    [&mask.to_be_bytes()[..], &parts].concat()
}

/// Returns `records` with the parts of `difference`, unless that is malformed.
pub fn apply_difference(records: &[u8], difference: &[u8]) -> Option<Vec<u8>> {
    let (mask, mut parts) = difference.split_first_chunk()?;
    let mut chunk = Vec::with_capacity(records.len());
    for (index, own_part) in split_parts(records).enumerate() {
        let is_replaced = u32::from_be_bytes(*mask) >> index & 1 == 1;
        chunk.extend_from_slice(if is_replaced { parts.split_off(..own_part.len())? } else { own_part });
    }
    parts.is_empty().then_some(chunk)
}
