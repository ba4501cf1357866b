//! The ZCash point encoding. Every accepted input re-encodes to identical bytes.

use subtle::Choice;

use super::Affine;
use crate::field::{Field, Fp, Fp2};

const COMPRESSED_FLAG: u8 = 0x80;
const INFINITY_FLAG: u8 = 0x40;
const SIGN_FLAG: u8 = 0x20;
const FLAG_MASK: u8 = COMPRESSED_FLAG | INFINITY_FLAG | SIGN_FLAG;

/// The reason why bytes do not decode to an acceptable point.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PointError {
    /// The three most significant bits do not match the encoding.
    #[error("point encoding has invalid flag bits {flags:03b}")]
    InvalidFlags {
        /// The compression, infinity and sign bits.
        flags: u8,
    },
    /// The infinity flag is set, but the coordinate bits are not zero.
    #[error("point encoding has the infinity flag and nonzero coordinate bits")]
    NonCanonicalIdentity,
    /// A coordinate is at least p.
    #[error("point coordinate is not below the field modulus")]
    CoordinateOutOfRange,
    /// The coordinates do not satisfy the curve equation.
    #[error("point is not on the curve")]
    NotOnCurve,
    /// The point is on the curve, but its order is not r.
    #[error("point is not in the prime-order subgroup")]
    NotInSubgroup,
    /// The identity is not acceptable as a key or signature.
    #[error("point is the identity")]
    Identity,
    /// A hint does not determine the y coordinates of its four points.
    #[error("point hint does not determine the y coordinates of its points")]
    InvalidHint,
}

/// A coordinate with a `SIZE`-byte encoding.
pub(crate) trait Coordinate<const SIZE: usize>: Field<Mask = Choice> + Eq {
    fn decode(bytes: &[u8; SIZE]) -> Option<Self>;
    fn encode(&self) -> [u8; SIZE];
    fn has_sign_bit(&self) -> bool;
    fn find_square_root(&self) -> Option<Self>;
}

impl Coordinate<48> for Fp {
    fn decode(bytes: &[u8; 48]) -> Option<Self> {
        Self::from_bytes(bytes)
    }

    fn encode(&self) -> [u8; 48] {
        self.to_bytes()
    }

    fn has_sign_bit(&self) -> bool {
        self.is_lexicographically_largest()
    }

    fn find_square_root(&self) -> Option<Self> {
        self.compute_square_root()
    }
}

impl Coordinate<96> for Fp2 {
    fn decode(bytes: &[u8; 96]) -> Option<Self> {
        let halves = bytes.as_chunks().0;
        Some(Self { c1: Fp::from_bytes(&halves[0])?, c0: Fp::from_bytes(&halves[1])? })
    }

    fn encode(&self) -> [u8; 96] {
        [self.c1.to_bytes(), self.c0.to_bytes()].as_flattened().try_into().expect("two 48-byte halves")
    }

    fn has_sign_bit(&self) -> bool {
        if self.c1 == Fp::ZERO { self.c0.has_sign_bit() } else { self.c1.has_sign_bit() }
    }

    fn find_square_root(&self) -> Option<Self> {
        self.compute_square_root_vartime()
    }
}

pub(crate) fn encode_compressed<F: Coordinate<SIZE>, const SIZE: usize>(point: &Affine<F>) -> [u8; SIZE] {
    let mut bytes = point.x.encode();
    bytes[0] |= COMPRESSED_FLAG
        | (point.y.is_zero().unwrap_u8() * INFINITY_FLAG)
        | (u8::from(point.y.has_sign_bit()) * SIGN_FLAG);
    bytes
}

pub(crate) fn encode_uncompressed<F: Coordinate<SIZE>, const SIZE: usize>(
    point: &Affine<F>,
) -> [[u8; SIZE]; 2] {
    let mut halves = [point.x.encode(), point.y.encode()];
    halves[0][0] |= point.y.is_zero().unwrap_u8() * INFINITY_FLAG;
    halves
}

/// Returns the x coordinate and the sign bit of y, or `None` for the identity.
pub(crate) fn parse_compressed<F: Coordinate<SIZE>, const SIZE: usize>(
    bytes: &[u8; SIZE],
) -> Result<Option<(F, bool)>, PointError> {
    let flags = bytes[0] & FLAG_MASK;
    if flags == COMPRESSED_FLAG | INFINITY_FLAG {
        return check_identity_encoding(bytes).map(|()| None);
    }
    if flags & !SIGN_FLAG != COMPRESSED_FLAG {
        return Err(PointError::InvalidFlags { flags: flags >> 5 });
    }
    let mut x_bytes = *bytes;
    x_bytes[0] &= !FLAG_MASK;
    Ok(Some((F::decode(&x_bytes).ok_or(PointError::CoordinateOutOfRange)?, flags & SIGN_FLAG != 0)))
}

pub(crate) fn decode_compressed<F: Coordinate<SIZE>, const SIZE: usize>(
    bytes: &[u8; SIZE],
) -> Result<Affine<F>, PointError> {
    let Some((x, sign_bit)) = parse_compressed::<F, SIZE>(bytes)? else { return Ok(Affine::IDENTITY) };
    let y = Affine::evaluate_curve(&x).find_square_root().ok_or(PointError::NotOnCurve)?;
    Ok(Affine { x, y: if y.has_sign_bit() == sign_bit { y } else { y.negate() } })
}

/// Decodes `bytes`, whose length must be `2 * SIZE`.
pub(crate) fn decode_uncompressed<F: Coordinate<SIZE>, const SIZE: usize>(
    bytes: &[u8],
) -> Result<Affine<F>, PointError> {
    match bytes[0] & FLAG_MASK {
        0 => {}
        INFINITY_FLAG => return check_identity_encoding(bytes).map(|()| Affine::IDENTITY),
        flags => return Err(PointError::InvalidFlags { flags: flags >> 5 }),
    }
    let halves = bytes.as_chunks().0;
    let (x, y) = F::decode(&halves[0]).zip(F::decode(&halves[1])).ok_or(PointError::CoordinateOutOfRange)?;
    (y.square() == Affine::evaluate_curve(&x)).then_some(Affine { x, y }).ok_or(PointError::NotOnCurve)
}

fn check_identity_encoding(bytes: &[u8]) -> Result<(), PointError> {
    let is_canonical = bytes[0] & !FLAG_MASK == 0 && bytes[1..].iter().all(|&byte| byte == 0);
    is_canonical.then_some(()).ok_or(PointError::NonCanonicalIdentity)
}
