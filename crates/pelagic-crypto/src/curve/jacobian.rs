//! Jacobian coordinates, whose formulas take a fifth fewer multiplications in lanes but are not complete.
//!
//! An addition of equal or opposite points sets `z` to zero, and no later operation changes that. A result
//! with a zero `z` is meaningless: the caller must repeat the computation with the complete formulas.

use super::{Affine, Projective};
use crate::field::Field;

/// The point (x / z^2, y / z^3).
#[derive(Clone, Copy)]
pub(crate) struct Jacobian<F> {
    x: F,
    y: F,
    z: F,
}

impl<F: Field> Jacobian<F> {
    /// Converts `point`. The identity gives a zero `z`.
    #[inline(always)]
    pub fn from_affine(point: &Affine<F>) -> Self {
        Self { x: point.x, y: point.y, z: point.to_projective().z }
    }

    /// Returns `2^count * point` for any curve point, in constant time. Doubling has no exceptional case.
    #[inline(always)]
    pub fn double_repeatedly(point: &Projective<F>, count: u32) -> Projective<F> {
        let Projective { x, y, z } = point;
        let mut multiple = Self { x: x.multiply(z), y: y.multiply(&z.square()), z: *z };
        for _ in 0..count {
            multiple.double();
        }
        let Projective { x, y, z } = multiple.to_projective();
        // The identity became (0, 0, 0).
        Projective { x, y: F::select(z.is_zero(), &F::ONE, &y), z }
    }

    /// Converts to homogeneous coordinates. A zero `z` stays zero.
    #[inline(always)]
    pub fn to_projective(self) -> Projective<F> {
        Projective { x: self.x.multiply(&self.z), y: self.y, z: self.z.square().multiply(&self.z) }
    }

    /// Multiplies by `positive - negative`. The two share no bit, and `positive` has the highest.
    #[inline(always)]
    pub fn multiply_vartime(&mut self, positive: u64, negative: u64) {
        F::run_outlined(
            #[inline(always)]
            || {
                // The formulas do not involve b, so (x, y) serves as an affine point of an isomorphic curve.
                let Self { x, y, z } = *self;
                self.z = F::ONE;
                for bit in (0..positive.ilog2()).rev() {
                    self.double();
                    if positive >> bit & 1 == 1 {
                        self.add_affine_unchecked(&x, &y);
                    } else if negative >> bit & 1 == 1 {
                        self.add_affine_unchecked(&x, &y.negate());
                    }
                }
                self.z = self.z.multiply(&z);
            },
        )
    }

    /// Adds the point (`x`, `y`), which must not be the identity.
    #[inline(always)]
    pub fn add_affine_unchecked(&mut self, x: &F, y: &F) {
        F::run_outlined(
            #[inline(always)]
            || {
                let (zz, yz) = (self.z.square(), y.multiply(&self.z));
                let (dx, dy) = (x.multiply(&zz).subtract(&self.x), yz.multiply(&zz).subtract(&self.y));
                let (dx_squared, dy_squared) = (dx.square(), dy.square());
                let (dx_cubed, scaled_x) = (dx_squared.multiply(&dx), dx_squared.multiply(&self.x));
                self.z = self.z.multiply(&dx);
                self.x = dy_squared.subtract(&dx_cubed).subtract(&scaled_x.double());
                self.y =
                    F::add_two_products([(&self.y.negate(), &dx_cubed), (&dy, &scaled_x.subtract(&self.x))]);
            },
        )
    }

    #[inline(always)]
    fn double(&mut self) {
        let (xx, two_yy) = (self.x.square(), self.y.square().double());
        let (slope, four_yy) = (xx.double_lazy().add_lazy(&xx), two_yy.double_lazy());
        let (slope_squared, scaled_x) = (slope.square(), self.x.multiply(&four_yy));
        self.z = self.y.double_lazy().multiply(&self.z);
        self.x = slope_squared.subtract(&scaled_x.double());
        self.y = F::add_two_products([(&four_yy, &two_yy.negate()), (&slope, &scaled_x.subtract(&self.x))]);
    }
}
