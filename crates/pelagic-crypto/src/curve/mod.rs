//! The curves y^2 = x^3 + 4 over Fp and y^2 = x^3 + 4 (1 + i) over Fp2, for any field backend.
//!
//! Both curves have odd order, so the addition formulas of Renes, Costello and Batina (ePrint 2015/1060)
//! are complete: they hold for the identity, equal operands and points outside the subgroup.

pub(crate) mod encoding;
pub(crate) mod group;
pub(crate) mod jacobian;
pub(crate) mod multiplication;

pub use encoding::PointError;
use jacobian::Jacobian;
use zeroize::DefaultIsZeroes;

use crate::constants::{G1_CUBE_ROOT, PSI};
use crate::field::{BaseField, Field, Fp2, evaluate_products};

/// |z|, where z is the negative parameter that generates BLS12-381.
pub const CURVE_PARAMETER: u64 = 0xd201_0000_0001_0000;

/// The fewest consecutive doublings for which Jacobian coordinates save more than the two conversions cost.
const MIN_JACOBIAN_DOUBLING_COUNT: u32 = 6;

/// A point in affine coordinates. (0, 0), which is on neither curve, stands for the identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Affine<F> {
    /// The x coordinate.
    pub x: F,
    /// The y coordinate.
    pub y: F,
}

/// The point (x / z, y / z) in homogeneous coordinates.
#[derive(Clone, Copy, Debug)]
pub struct Projective<F> {
    /// The numerator of the x coordinate.
    pub x: F,
    /// The numerator of the y coordinate.
    pub y: F,
    /// The common denominator, zero for the identity.
    pub z: F,
}

impl<F: Field> Affine<F> {
    /// The point at infinity.
    pub const IDENTITY: Self = Self { x: F::ZERO, y: F::ZERO };

    /// Converts to homogeneous coordinates.
    #[inline(always)]
    pub fn to_projective(&self) -> Projective<F> {
        let point = Projective { x: self.x, y: self.y, z: F::ONE };
        Projective::select(self.y.is_zero(), &Projective::IDENTITY, &point)
    }

    /// Returns x^3 + b.
    #[inline(always)]
    pub fn evaluate_curve(x: &F) -> F {
        x.square().multiply(x).add(&F::ONE.multiply_by_twist().multiply_small::<4>())
    }
}

impl<F: Field> Default for Affine<F> {
    fn default() -> Self {
        Self::IDENTITY
    }
}

impl<F: Field> Default for Projective<F> {
    fn default() -> Self {
        Self::IDENTITY
    }
}

impl<F: Field> DefaultIsZeroes for Affine<F> {}
impl<F: Field> DefaultIsZeroes for Projective<F> {}

/// Returns `3 b * value`.
#[inline(always)]
pub(crate) fn multiply_by_3b<F: Field>(value: &F) -> F {
    value.multiply_by_twist().multiply_small::<12>()
}

impl<F: Field> Projective<F> {
    /// The point at infinity.
    pub const IDENTITY: Self = Self { x: F::ZERO, y: F::ONE, z: F::ZERO };

    /// Returns `if_true` in the lanes where `mask` is set and `if_false` elsewhere.
    #[inline(always)]
    pub fn select(mask: F::Mask, if_true: &Self, if_false: &Self) -> Self {
        Self {
            x: F::select(mask, &if_true.x, &if_false.x),
            y: F::select(mask, &if_true.y, &if_false.y),
            z: F::select(mask, &if_true.z, &if_false.z),
        }
    }

    /// Returns `-self`.
    #[inline(always)]
    pub fn negate(&self) -> Self {
        Self { x: self.x, y: self.y.negate(), z: self.z }
    }

    /// Returns `2 * self`.
    #[inline(always)]
    pub fn double(&self) -> Self {
        self.double_repeatedly(1)
    }

    /// Returns `2^count * self`.
    #[inline(always)]
    pub fn double_repeatedly(&self, count: u32) -> Self {
        F::run_outlined(
            #[inline(always)]
            || {
                if F::PREFERS_FUSED_PRODUCTS && count >= MIN_JACOBIAN_DOUBLING_COUNT {
                    return Jacobian::double_repeatedly(self, count);
                }
                let mut point = *self;
                for _ in 0..count {
                    let Self { x, y, z } = &point;
                    let [zz, yy, yz, xy] = &evaluate_products![F; [z], [y], [y, z], [x, y]];
                    point = Self::finish_doubling(xy, yy, yz, &multiply_by_3b(zz));
                }
                point
            },
        )
    }

    /// Doubles, given the coordinate products and `bzz` = 3 b z^2.
    #[inline(always)]
    pub(crate) fn finish_doubling(xy: &F, yy: &F, yz: &F, bzz: &F) -> Self {
        // y' = (yy + bzz) (yy - 3 bzz) + 8 yy bzz, regrouped for smaller weights.
        let (three_bzz, difference) = (bzz.double_lazy().add_lazy(bzz), yy.subtract(bzz));
        let [z, y, x] = evaluate_products![F;
            [&yy.double_lazy().double_lazy(), &yz.double_lazy()],
            [yy, &yy.add_lazy(&three_bzz), &three_bzz, &difference],
            [&xy.double_lazy(), &difference.add_lazy(&bzz.negate().double_lazy())],
        ];
        Self { x, y, z }
    }

    /// Returns `self + other`.
    #[inline(always)]
    pub fn add_point(&self, other: &Self) -> Self {
        F::run_outlined(
            #[inline(always)]
            || {
                let [xx, yy, zz, xy, yz, xz] = &evaluate_products![F;
                    [&self.x, &other.x],
                    [&self.y, &other.y],
                    [&self.z, &other.z],
                    [&self.x, &other.y, &self.y, &other.x],
                    [&self.y, &other.z, &self.z, &other.y],
                    [&self.x, &other.z, &self.z, &other.x],
                ];
                Self::finish_addition([xx, yy, zz, xy, yz, xz])
            },
        )
    }

    /// Returns `self + other`, where `other` must not be the identity.
    #[inline(always)]
    pub fn add_affine_unchecked(&self, other: &Affine<F>) -> Self {
        F::run_outlined(
            #[inline(always)]
            || {
                let [xx, yy, xy, yz, xz] = &evaluate_products![F;
                    [&self.x, &other.x],
                    [&self.y, &other.y],
                    [&self.x, &other.y, &self.y, &other.x],
                    [&self.z, &other.y],
                    [&self.z, &other.x],
                ];
                Self::finish_addition([xx, yy, &self.z, xy, &yz.add(&self.y), &xz.add(&self.x)])
            },
        )
    }

    /// Adds, given the symmetric products of the operands' coordinates: `xy` is x1 y2 + x2 y1.
    #[inline(always)]
    fn finish_addition([xx, yy, zz, xy, yz, xz]: [&F; 6]) -> Self {
        let (bzz, bxz, three_xx) = (multiply_by_3b(zz), multiply_by_3b(xz), xx.double_lazy().add_lazy(xx));
        let (sum, difference) = (yy.add_lazy(&bzz), yy.subtract(&bzz));
        let [x, y, z] = evaluate_products![F;
            [xy, &difference, &yz.negate(), &bxz],
            [&sum, &difference, &three_xx, &bxz],
            [&three_xx, xy, &sum, yz],
        ];
        Self { x, y, z }
    }

    /// Tests whether `self` and `other` are the same point.
    #[inline(always)]
    pub fn is_equal(&self, other: &Self) -> F::Mask {
        let negated_z = self.z.negate();
        let [x_difference, y_difference] = F::reduce([
            F::sum_products([(&self.x, &other.z), (&negated_z, &other.x)]),
            F::sum_products([(&self.y, &other.z), (&negated_z, &other.y)]),
        ]);
        x_difference.is_zero() & y_difference.is_zero()
    }

    /// Multiplies any curve point by the integer `factor`. Execution time depends on `factor` only.
    #[inline(always)]
    pub fn multiply_u64_vartime(&self, factor: u64) -> Self {
        F::run_outlined(
            #[inline(always)]
            || {
                let Some(mut bit) = factor.checked_ilog2() else { return Self::IDENTITY };
                let mut product = *self;
                while let Some(next_bit) = (factor & ((1 << bit) - 1)).checked_ilog2() {
                    product = product.double_repeatedly(bit - next_bit).add_point(self);
                    bit = next_bit;
                }
                product.double_repeatedly(bit)
            },
        )
    }

    /// Returns (`cube_root` x, -y), which is z^2 times a subgroup point for the group's cube root of unity.
    #[inline(always)]
    pub fn apply_endomorphism(&self, cube_root: &F) -> Self {
        Self { x: self.x.multiply(cube_root), y: self.y.negate(), z: self.z }
    }
}

impl<F: BaseField> Projective<F> {
    /// Tests whether a curve point is in G1 (Scott, ePrint 2021/1130).
    #[inline(always)]
    pub fn check_subgroup(&self) -> F::Mask {
        let product = self.multiply_u64_vartime(CURVE_PARAMETER).multiply_u64_vartime(CURVE_PARAMETER);
        product.is_equal(&self.apply_endomorphism(&F::from_constant(&G1_CUBE_ROOT)))
    }

    /// Multiplies by 1 - z, which maps the curve onto G1.
    #[inline(always)]
    pub fn multiply_by_cofactor(&self) -> Self {
        self.multiply_u64_vartime(CURVE_PARAMETER + 1)
    }
}

impl<F: BaseField> Projective<Fp2<F>> {
    /// Tests whether a curve point is in G2, where the twisted Frobenius map equals multiplication by z.
    #[inline(always)]
    pub fn check_subgroup(&self) -> F::Mask {
        let image = Self {
            x: self.x.conjugate().multiply(&Fp2::from_constants(&PSI, 0)),
            y: self.y.conjugate().multiply(&Fp2::from_constants(&PSI, 1)),
            z: self.z.conjugate(),
        };
        self.multiply_u64_vartime(CURVE_PARAMETER).negate().is_equal(&image)
    }
}
