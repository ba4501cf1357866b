//! The group G2, which holds public keys.

use crate::constants::{G2_CUBE_ROOT, G2_GENERATOR};
use crate::curve::group::implement_group;
use crate::field::{Fp, Fp2};

/// A point of y^2 = x^3 + 4 (1 + i) in affine coordinates.
pub type G2Affine = Affine<Fp2>;
/// A point of y^2 = x^3 + 4 (1 + i) in homogeneous coordinates.
pub type G2Projective = Projective<Fp2>;

implement_group!(Fp2, Fp2<F>, size: 96, cube_root: Fp2 { c0: G2_CUBE_ROOT.value, c1: Fp::ZERO });

impl G2Affine {
    /// The standard generator of the subgroup.
    pub const GENERATOR: Self = Self {
        x: Fp2 { c0: G2_GENERATOR[0].value, c1: G2_GENERATOR[1].value },
        y: Fp2 { c0: G2_GENERATOR[2].value, c1: G2_GENERATOR[3].value },
    };
}

#[inline(always)]
fn lift_coordinate<F: Backend>(value: &Fp2) -> Fp2<F> {
    Fp2 { c0: F::from_fp(&value.c0), c1: F::from_fp(&value.c1) }
}

#[inline(always)]
fn lower_coordinate<F: Backend>(value: &Fp2<F>) -> Fp2 {
    Fp2 { c0: value.c0.to_fp(), c1: value.c1.to_fp() }
}
