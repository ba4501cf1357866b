//! An insecure model of BLS12-381, in which a point is its discrete logarithm. `build-model` compiles it into a
//! copy of `pelagic-crypto`, in place of the curve arithmetic.
//!
//! Every equation that holds on the curve holds here, and no other, so signatures, sharings, encryptions and proofs
//! run unchanged. There are no points outside the subgroup, and the hints of signatures are empty.

use alloc::vec::Vec;
use core::iter::Sum;
use core::ops::{Add, AddAssign, Neg, Sub};

use zeroize::{Zeroize, Zeroizing};

use crate::bls::{HashedMessage, PointError, PublicKey, Signature};
use crate::polynomial::{InterpolationError, compute_evaluation_point, compute_lagrange_coefficients};
use crate::scalar::{Scalar, SecretScalar};
use crate::sha256::Sha256;

pub const HINT_SIZE: usize = 432;

/// An element of the group whose compressed encoding has `SIZE` bytes, and the uncompressed one `DOUBLE_SIZE`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Zeroize)]
pub struct Point<const SIZE: usize, const DOUBLE_SIZE: usize>(Scalar);

pub type G1Affine = Point<48, 96>;
pub type G1Projective = G1Affine;
pub type G2Affine = Point<96, 192>;
pub type G2Projective = G2Affine;

impl<const S: usize, const D: usize> Point<S, D> {
    pub const GENERATOR: Self = Self(Scalar::ONE);
    pub const IDENTITY: Self = Self(Scalar::ZERO);

    fn encode<const SIZE: usize>(&self) -> [u8; SIZE] {
        let mut bytes = [u8::MAX; SIZE];
        bytes[..32].copy_from_slice(&self.0.to_bytes());
        bytes
    }

    fn decode(bytes: &[u8]) -> Result<Self, PointError> {
        let parts =
            bytes.split_first_chunk().filter(|(_, padding)| padding.iter().all(|byte| *byte == u8::MAX));
        parts.and_then(|(scalar, _)| Scalar::from_bytes(scalar)).map(Self).ok_or(PointError::NotOnCurve)
    }

    pub fn from_compressed(bytes: &[u8; S]) -> Result<Self, PointError> {
        Self::decode(bytes)
    }

    pub fn from_compressed_unchecked(bytes: &[u8; S]) -> Result<Self, PointError> {
        Self::decode(bytes)
    }

    pub fn from_uncompressed_unchecked(bytes: &[u8; D]) -> Result<Self, PointError> {
        Self::decode(bytes)
    }

    pub fn to_compressed(&self) -> [u8; S] {
        self.encode()
    }

    pub fn to_uncompressed(&self) -> [u8; D] {
        self.encode()
    }

    pub fn is_identity(&self) -> bool {
        self.0.is_zero()
    }

    pub fn reject_identity(self) -> Result<Self, PointError> {
        if self.is_identity() { Err(PointError::Identity) } else { Ok(self) }
    }

    pub fn require_subgroup(self) -> Result<Self, PointError> {
        Ok(self)
    }

    pub fn clear_cofactor(&self) -> Self {
        *self
    }

    pub fn to_affine(&self) -> Self {
        *self
    }

    pub fn to_projective(&self) -> Self {
        *self
    }

    pub fn normalize_batch(points: &[Self]) -> Vec<Self> {
        points.to_vec()
    }

    pub fn negate(&self) -> Self {
        -*self
    }

    pub fn add_point(&self, other: &Self) -> Self {
        *self + *other
    }

    pub fn sum_affine_vartime(points: &[&Self]) -> Self {
        points.iter().map(|point| **point).sum()
    }

    pub fn multiply_public_vartime(&self, scalar: &Scalar) -> Self {
        Self(self.0 * scalar)
    }

    pub fn multiply_u64_vartime(&self, factor: u64) -> Self {
        Self(self.0 * Scalar::from_u64(factor))
    }

    pub fn multiply_secret(&self, scalar: &SecretScalar) -> Self {
        Self(self.0 * scalar.declassify())
    }

    pub fn multiply_generator_secret(scalar: &SecretScalar) -> Self {
        Self(scalar.declassify())
    }

    pub fn multiply_generator_vartime(scalar: &Scalar) -> Self {
        Self(*scalar)
    }
}

impl<const S: usize, const D: usize> Neg for Point<S, D> {
    type Output = Self;

    fn neg(self) -> Self {
        Self(-self.0)
    }
}

impl<const S: usize, const D: usize> Add for Point<S, D> {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }
}

impl<const S: usize, const D: usize> AddAssign for Point<S, D> {
    fn add_assign(&mut self, other: Self) {
        self.0 += other.0;
    }
}

impl<const S: usize, const D: usize> Sub for Point<S, D> {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 - other.0)
    }
}

impl<const S: usize, const D: usize> Sum for Point<S, D> {
    fn sum<I: Iterator<Item = Self>>(points: I) -> Self {
        points.fold(Self::IDENTITY, Add::add)
    }
}

pub use {
    hash_to_g1 as hash_to_field, normalize_points as map_elements_to_curve,
    normalize_points as project_to_subgroup, sum_products as sum_products_vartime,
};

pub fn hash_to_g1(message: &[u8], domain_tag: &[u8]) -> G1Affine {
    let mut digest = Sha256::new().chain(domain_tag).chain(message).finalize();
    digest[0] &= 0x3f;
    Point(Scalar::from_bytes(&digest).expect("`digest` is below 2^254"))
}

pub fn normalize_points(points: &[G1Affine]) -> Vec<G1Affine> {
    points.to_vec()
}

pub fn check_subgroup_membership(points: &[G1Affine]) -> Vec<bool> {
    alloc::vec![true; points.len()]
}

pub fn compare_projections(left: &[G1Affine], right: &[G1Affine]) -> Vec<bool> {
    assert_eq!(left.len(), right.len());
    left.iter().zip(right).map(|(left, right)| left == right).collect()
}

pub fn decompress_points_unchecked(encodings: &[[u8; 48]]) -> Result<Vec<G1Affine>, PointError> {
    encodings.iter().map(|bytes| Point::decode(bytes)).collect()
}

pub use crate::batch::HINT_GROUP_SIZE;

pub fn compute_point_hints(points: &[G1Affine]) -> Vec<[u8; 48]> {
    points.chunks_exact(HINT_GROUP_SIZE).map(|group| group.iter().copied().sum::<G1Affine>().encode()).collect()
}

pub fn decompress_hinted_points_unchecked(
    encodings: &[[u8; 48]],
    hints: &[[u8; 48]],
) -> Result<Vec<G1Affine>, PointError> {
    let points = decompress_points_unchecked(encodings)?;
    if points.chunks_exact(HINT_GROUP_SIZE).flatten().any(Point::is_identity) {
        return Err(PointError::Identity);
    }
    if compute_point_hints(&points) == hints { Ok(points) } else { Err(PointError::InvalidHint) }
}

pub fn sum_products<const S: usize, const D: usize>(
    points: &[Point<S, D>],
    scalars: &[Scalar],
) -> Point<S, D> {
    assert_eq!(points.len(), scalars.len());
    points.iter().zip(scalars).map(|(point, scalar)| point.multiply_public_vartime(scalar)).sum()
}

pub use sum_products as sum_products_concurrently;

pub fn sum_products_secret(points: &[G1Affine], scalars: &[SecretScalar]) -> G1Affine {
    sum_products(points, &scalars.iter().map(SecretScalar::declassify).collect::<Vec<_>>())
}

pub fn sum_subgroup_products(points: &[G1Affine], weights: &[u128]) -> Option<G1Affine> {
    Some(sum_products(points, &weights.iter().copied().map(Scalar::from_u128).collect::<Vec<_>>()))
}

pub fn combine_columns_vartime(rows: &[&[G1Affine]], scalars: &[Scalar]) -> Vec<G1Affine> {
    assert_eq!(rows.len(), scalars.len());
    let mut sums = alloc::vec![Point::IDENTITY; rows.first().map_or(0, |row| row.len())];
    for (row, scalar) in rows.iter().zip(scalars) {
        assert_eq!(row.len(), sums.len());
        sums.iter_mut().zip(*row).for_each(|(sum, point)| *sum += point.multiply_public_vartime(scalar));
    }
    sums
}

pub fn interpolate_columns_vartime(
    rows: &[&[G1Affine]],
    indices: &[u16],
) -> Result<Vec<G1Affine>, InterpolationError> {
    Ok(combine_columns_vartime(rows, &compute_lagrange_coefficients(indices)?))
}

pub fn sum_columns_vartime(rows: &[&[G1Affine]]) -> Vec<G1Affine> {
    combine_columns_vartime(rows, &alloc::vec![Scalar::ONE; rows.len()])
}

pub fn multiply_points_secret(points: &[G1Affine], scalar: &SecretScalar) -> Vec<G1Affine> {
    points.iter().map(|point| point.multiply_secret(scalar)).collect()
}

pub fn multiply_generator_secrets(scalars: &[SecretScalar]) -> Vec<G1Affine> {
    scalars.iter().map(Point::multiply_generator_secret).collect()
}

pub fn encrypt_small_integers(
    keys: &[G1Affine],
    randomness: &[SecretScalar],
    messages: &[i64],
    _bound: u64,
) -> Vec<G1Affine> {
    let masks = keys.iter().flat_map(|key| randomness.iter().map(|scalar| key.multiply_secret(scalar)));
    masks
        .zip(messages)
        .map(|(mask, message)| mask + Point(SecretScalar::from_i64(*message).declassify()))
        .collect()
}

pub fn decrypt_points(
    randomizers: &[G1Affine],
    ciphertexts: &[G1Affine],
    key: &SecretScalar,
) -> Zeroizing<Vec<G1Affine>> {
    let pairs = ciphertexts.iter().zip(randomizers);
    Zeroizing::new(
        pairs.map(|(ciphertext, randomizer)| *ciphertext - randomizer.multiply_secret(key)).collect(),
    )
}

fn evaluate_polynomial(polynomial: &[G1Affine], index: u16) -> G1Affine {
    let point = compute_evaluation_point(index);
    polynomial
        .iter()
        .rfold(Point::IDENTITY, |sum, coefficient| sum.multiply_public_vartime(&point) + *coefficient)
}

pub fn evaluate_polynomials_vartime(polynomials: &[&[G1Affine]], index: u16) -> Vec<G1Affine> {
    polynomials.iter().map(|polynomial| evaluate_polynomial(polynomial, index)).collect()
}

pub fn evaluate_public_shares_vartime(polynomial: &[G1Affine], member_count: u16) -> Vec<G1Affine> {
    (0..member_count).map(|index| evaluate_polynomial(polynomial, index)).collect()
}

/// Returns the logarithm of `point` if it is between 0 and `bound`.
fn find_logarithm(point: G1Affine, bound: u64) -> Option<i64> {
    let [low, high @ ..] = point.0.to_canonical_limbs();
    (high == [0; 3] && low <= bound).then_some(low as i64)
}

pub fn find_small_logarithms(points: &[G1Affine]) -> (Zeroizing<Vec<i64>>, Vec<usize>) {
    let logarithms: Vec<_> = points.iter().map(|point| find_logarithm(*point, u16::MAX.into())).collect();
    let missed_indices = (0..points.len()).filter(|index| logarithms[*index].is_none()).collect();
    (Zeroizing::new(logarithms.into_iter().map(Option::unwrap_or_default).collect()), missed_indices)
}

pub fn search_logarithms_vartime(points: &[G1Affine], bound: u64) -> Option<Zeroizing<Vec<i64>>> {
    let search =
        |point: &G1Affine| find_logarithm(*point, bound).or(find_logarithm(-*point, bound).map(Neg::neg));
    points.iter().map(search).collect::<Option<_>>().map(Zeroizing::new)
}

#[derive(Clone, Debug)]
pub struct PreparedG2(G2Affine);

impl PreparedG2 {
    pub const fn new(point: &G2Affine) -> Self {
        Self(*point)
    }

    pub fn record_use(&self) -> bool {
        true
    }

    pub fn get_generator() -> &'static Self {
        &Self(Point::GENERATOR)
    }

    pub fn get_point(&self) -> &G2Affine {
        &self.0
    }
}

pub fn is_pairing_product_one(
    prepared: &[(G1Affine, &PreparedG2)],
    unprepared: &[(G1Affine, G2Affine)],
) -> bool {
    let pairs = prepared.iter().map(|(left, right)| (*left, right.0)).chain(unprepared.iter().copied());
    pairs.map(|(left, right)| left.0 * right.0).sum::<Scalar>().is_zero()
}

#[derive(Clone, Copy)]
pub enum Verifier<'a> {
    Prepared(&'a PreparedG2),
    Unprepared(&'a G2Affine),
}

impl Verifier<'_> {
    pub fn verify_signature(self, message: &HashedMessage, signature: &Signature) -> bool {
        let (Self::Prepared(PreparedG2(key)) | Self::Unprepared(key)) = self;
        !key.is_identity() && message.0.multiply_public_vartime(&key.0) == signature.0
    }

    pub fn verify_and_create_hint(
        self,
        message: &HashedMessage,
        signature: &Signature,
    ) -> Option<[u8; HINT_SIZE]> {
        self.verify_signature(message, signature).then_some([0; HINT_SIZE])
    }

    pub fn verify_encoded(
        self,
        message: &HashedMessage,
        signature: &[u8; 48],
        _: Option<&[u8; HINT_SIZE]>,
    ) -> bool {
        Signature::from_bytes(signature).is_ok_and(|signature| self.verify_signature(message, &signature))
    }
}

pub use decode_public_keys as decode_public_keys_unchecked;

pub fn decode_public_keys(encodings: &[[u8; 96]]) -> Result<Vec<PublicKey>, PointError> {
    encodings.iter().map(PublicKey::from_bytes).collect()
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeySet(Vec<PublicKey>);

impl KeySet {
    pub fn new(keys: Vec<PublicKey>) -> Self {
        Self(keys)
    }

    pub fn get_key(&self, index: u16) -> &PublicKey {
        &self.0[usize::from(index)]
    }

    pub fn aggregate_keys(&self, bitmap: &[u8]) -> Option<PublicKey> {
        let indices = (0..8 * bitmap.len()).filter(|index| bitmap[index / 8] >> (index % 8) & 1 == 1);
        let sum = indices.map(|index| Some(self.0.get(index)?.0)).sum::<Option<G2Affine>>()?;
        PublicKey::from_point(sum).ok().filter(|_| bitmap.len() == self.0.len().div_ceil(8))
    }
}
