//! Decoding of compressed points whose y coordinates are supplied as hints.

use alloc::vec::Vec;

use super::decode_points_unchecked;
use crate::curve::encoding::{COMPRESSED_FLAG, SIGN_FLAG};
use crate::field::Fp;
use crate::g1::G1Affine;
use crate::limbs::{add_limbs, decode_limbs, subtract_limbs};

/// Returns what [`decompress_points_unchecked`](super::decompress_points_unchecked) returns for `encodings`,
/// without its square roots. Returns `None` if that would fail, or if `y_coordinates` are not the points'.
pub fn expand_points_unchecked(encodings: &[[u8; 48]], y_coordinates: &[[u8; 48]]) -> Option<Vec<G1Affine>> {
    if encodings.len() != y_coordinates.len() {
        return None;
    }
    let mut uncompressed = Vec::with_capacity(encodings.len());
    for (x, y) in encodings.iter().zip(y_coordinates) {
        // Taking the sign from the bytes of y avoids converting the decoded point out of Montgomery form.
        let y_limbs = decode_limbs(y);
        let has_sign_bit = subtract_limbs(&add_limbs(&y_limbs, &y_limbs).0, &Fp::MODULUS).1 == 0;
        let mut encoding = [0; 96];
        encoding[..48].copy_from_slice(x);
        encoding[48..].copy_from_slice(y);
        // This clears both flags only if they are correct, and the decoder rejects any that remains.
        encoding[0] ^= COMPRESSED_FLAG | (u8::from(has_sign_bit) * SIGN_FLAG);
        uncompressed.push(encoding);
    }
    decode_points_unchecked(&uncompressed).ok()
}
