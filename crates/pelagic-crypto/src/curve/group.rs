//! The public interface that G1 and G2 share.
//!
//! It is a macro and not a generic `impl`, so that the arithmetic is compiled once, in this crate.

/// The calling module defines `lift_coordinate` and `lower_coordinate`, which convert to and from a backend.
macro_rules! implement_group {
    ($coordinate:ty, $lifted:ty, size: $size:literal, cube_root: $cube_root:expr) => {
        use alloc::vec::Vec;
        use core::iter::Sum;
        use core::ops::{Add, AddAssign, Neg, Sub, SubAssign};

        use $crate::curve::multiplication::multiply_point;
        use $crate::curve::{Affine, PointError, Projective, encoding};
        use $crate::field::{Backend, Field, dispatch_backend, invert_batch};
        use $crate::scalar::{Scalar, SecretScalar};

        impl Affine<$coordinate> {
            /// Decodes a compressed subgroup point, which may be the identity.
            pub fn from_compressed(bytes: &[u8; $size]) -> Result<Self, PointError> {
                Self::from_compressed_unchecked(bytes)?.require_subgroup()
            }

            /// Decodes a compressed curve point, which may be outside the subgroup or the identity.
            pub fn from_compressed_unchecked(bytes: &[u8; $size]) -> Result<Self, PointError> {
                encoding::decode_compressed(bytes)
            }

            /// Decodes an uncompressed subgroup point, which may be the identity.
            pub fn from_uncompressed(bytes: &[u8; 2 * $size]) -> Result<Self, PointError> {
                Self::from_uncompressed_unchecked(bytes)?.require_subgroup()
            }

            /// Decodes an uncompressed curve point, which may be outside the subgroup or the identity.
            pub fn from_uncompressed_unchecked(bytes: &[u8; 2 * $size]) -> Result<Self, PointError> {
                encoding::decode_uncompressed::<_, $size>(bytes)
            }

            /// Encodes x and the sign of y.
            pub fn to_compressed(&self) -> [u8; $size] {
                encoding::encode_compressed(self)
            }

            /// Encodes x and y.
            pub fn to_uncompressed(&self) -> [u8; 2 * $size] {
                let halves = encoding::encode_uncompressed::<_, $size>(self);
                halves.as_flattened().try_into().expect("two coordinates")
            }

            /// Tests whether this is the point at infinity.
            pub fn is_identity(&self) -> bool {
                self.y.is_zero().into()
            }

            /// Tests whether this curve point is in the prime-order subgroup, which contains the identity.
            pub fn is_in_subgroup(&self) -> bool {
                self.to_projective().is_in_subgroup()
            }

            /// Returns `self` if it is in the prime-order subgroup.
            pub fn require_subgroup(self) -> Result<Self, PointError> {
                self.is_in_subgroup().then_some(self).ok_or(PointError::NotInSubgroup)
            }

            /// Returns `self` unless it is the identity.
            pub fn reject_identity(self) -> Result<Self, PointError> {
                (!self.is_identity()).then_some(self).ok_or(PointError::Identity)
            }

            /// See [`Projective::multiply_secret`].
            pub fn multiply_secret(&self, scalar: &SecretScalar) -> Projective<$coordinate> {
                self.to_projective().multiply_secret(scalar)
            }

            /// See [`Projective::multiply_public_vartime`].
            pub fn multiply_public_vartime(&self, scalar: &Scalar) -> Projective<$coordinate> {
                self.to_projective().multiply_public_vartime(scalar)
            }
        }

        impl Projective<$coordinate> {
            /// The standard generator of the subgroup.
            pub const GENERATOR: Self = {
                let Affine { x, y } = Affine::<$coordinate>::GENERATOR;
                Self { x, y, z: <$coordinate>::ONE }
            };

            /// Converts to the representation of the backend `F`.
            #[inline(always)]
            pub(crate) fn lift_to_backend<F: Backend>(&self) -> Projective<$lifted> {
                let Self { x, y, z } = self;
                Projective { x: lift_coordinate(x), y: lift_coordinate(y), z: lift_coordinate(z) }
            }

            /// Converts from the representation of the backend `F`.
            #[inline(always)]
            pub(crate) fn from_backend<F: Backend>(point: &Projective<$lifted>) -> Self {
                let Projective { x, y, z } = point;
                Self { x: lower_coordinate(x), y: lower_coordinate(y), z: lower_coordinate(z) }
            }

            /// Tests whether this is the point at infinity.
            pub fn is_identity(&self) -> bool {
                self.z.is_zero().into()
            }

            /// Tests whether this curve point is in the prime-order subgroup, which contains the identity.
            pub fn is_in_subgroup(&self) -> bool {
                let point = self;
                dispatch_backend!(F, |point: &Projective<$coordinate>| -> bool {
                    point.lift_to_backend::<F>().check_subgroup().into()
                })
            }

            /// Converts to affine coordinates in constant time.
            pub fn to_affine(&self) -> Affine<$coordinate> {
                self.scale_to_affine(&self.z.invert())
            }

            /// Converts `points` to affine coordinates with one inversion, in constant time.
            pub fn normalize_batch(points: &[Self]) -> Vec<Affine<$coordinate>> {
                let replace_zero = |point: &Self| Field::select(point.z.is_zero(), &Field::ONE, &point.z);
                let mut inverses = $crate::scratch::ScratchVec::with_capacity(points.len());
                points.iter().for_each(|point| inverses.push(replace_zero(point)));
                invert_batch(&mut inverses);
                let normalize = |(point, inverse): (&Self, $coordinate)| {
                    point.scale_to_affine(&Field::select(point.z.is_zero(), &Field::ZERO, &inverse))
                };
                points.iter().zip(inverses.iter().copied()).map(normalize).collect()
            }

            /// Returns the sum of `points`. Execution time depends on them.
            pub fn sum_affine_vartime(points: &[&Affine<$coordinate>]) -> Self {
                $crate::batch::sum_points(points)
            }

            fn scale_to_affine(&self, z_inverse: &$coordinate) -> Affine<$coordinate> {
                Affine { x: self.x.multiply(z_inverse), y: self.y.multiply(z_inverse) }
            }

            /// Multiplies a subgroup point by `scalar` without secret-dependent branches or addresses.
            pub fn multiply_secret(&self, scalar: &SecretScalar) -> Self {
                self.multiply_limbs::<true>(&scalar.to_canonical_limbs())
            }

            /// Multiplies a subgroup point by `scalar`. Execution time depends on `scalar`.
            ///
            /// Outside the subgroup, the result is correct up to a point whose order divides the cofactor.
            pub fn multiply_public_vartime(&self, scalar: &Scalar) -> Self {
                self.multiply_limbs::<false>(&scalar.to_canonical_limbs())
            }

            /// Multiplies the generator by `scalar` without secret-dependent branches or addresses.
            pub fn multiply_generator_secret(scalar: &SecretScalar) -> Self {
                Self::GENERATOR.multiply_secret(scalar)
            }

            /// Multiplies the generator by `scalar`. Execution time depends on `scalar`.
            pub fn multiply_generator_vartime(scalar: &Scalar) -> Self {
                Self::GENERATOR.multiply_public_vartime(scalar)
            }

            fn multiply_limbs<const IS_SECRET: bool>(&self, scalar: &[u64; 4]) -> Self {
                let point = self;
                dispatch_backend!(F, [const IS_SECRET: bool], [IS_SECRET], |
                    point: &Projective<$coordinate>, scalar: &[u64; 4]
                | -> Projective<$coordinate> {
                    let (point, cube_root) = (point.lift_to_backend::<F>(), lift_coordinate::<F>(&$cube_root));
                    let product = multiply_point::<_, IS_SECRET>(&point, scalar, &cube_root);
                    <Projective<$coordinate>>::from_backend::<F>(&product)
                })
            }
        }

        impl From<Affine<$coordinate>> for Projective<$coordinate> {
            fn from(point: Affine<$coordinate>) -> Self {
                point.to_projective()
            }
        }

        impl From<Projective<$coordinate>> for Affine<$coordinate> {
            fn from(point: Projective<$coordinate>) -> Self {
                point.to_affine()
            }
        }

        impl PartialEq for Projective<$coordinate> {
            fn eq(&self, other: &Self) -> bool {
                self.is_equal(other).into()
            }
        }

        impl Eq for Projective<$coordinate> {}

        impl Neg for Affine<$coordinate> {
            type Output = Self;

            fn neg(self) -> Self {
                Self { x: self.x, y: self.y.negate() }
            }
        }

        impl Neg for Projective<$coordinate> {
            type Output = Self;

            fn neg(self) -> Self {
                self.negate()
            }
        }

        impl Add for Projective<$coordinate> {
            type Output = Self;

            fn add(self, other: Self) -> Self {
                self.add_point(&other)
            }
        }

        impl Add<Affine<$coordinate>> for Projective<$coordinate> {
            type Output = Self;

            fn add(self, other: Affine<$coordinate>) -> Self {
                Self::select(other.y.is_zero(), &self, &self.add_affine_unchecked(&other))
            }
        }

        impl<Point: Neg<Output = Point>> Sub<Point> for Projective<$coordinate>
        where
            Self: Add<Point, Output = Self>,
        {
            type Output = Self;

            fn sub(self, other: Point) -> Self {
                self + -other
            }
        }

        impl<Point> AddAssign<Point> for Projective<$coordinate>
        where
            Self: Add<Point, Output = Self>,
        {
            fn add_assign(&mut self, other: Point) {
                *self = *self + other;
            }
        }

        impl<Point> SubAssign<Point> for Projective<$coordinate>
        where
            Self: Sub<Point, Output = Self>,
        {
            fn sub_assign(&mut self, other: Point) {
                *self = *self - other;
            }
        }

        impl<Point> Sum<Point> for Projective<$coordinate>
        where
            Self: Add<Point, Output = Self>,
        {
            fn sum<I: Iterator<Item = Point>>(points: I) -> Self {
                points.fold(Self::IDENTITY, |sum, point| sum + point)
            }
        }
    };
}
pub(crate) use implement_group;
