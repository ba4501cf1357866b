//! The Montgomery ladder of RFC 7748 section 5 for any processor.

use subtle::ConditionallySelectable;

use super::field::FieldElement;
use super::{LADDER_CONSTANT, iterate_swaps};

/// Returns the projective coordinates `[x, z]` of `scalar` times the point with coordinate `x1`.
pub(super) fn run_ladder(scalar: &[u8; 32], x1: FieldElement) -> [FieldElement; 2] {
    let [mut x2, mut z2, mut x3, mut z3] = [FieldElement::ONE, FieldElement::ZERO, x1, FieldElement::ONE];
    for swap in iterate_swaps(scalar) {
        FieldElement::conditional_swap(&mut x2, &mut x3, swap);
        FieldElement::conditional_swap(&mut z2, &mut z3, swap);
        let (a, b) = (x2 + z2, x2 - z2);
        let (aa, bb, da, cb) = (a.square(), b.square(), (x3 - z3) * a, (x3 + z3) * b);
        let e = aa - bb;
        x3 = (da + cb).square();
        z3 = (da - cb).square() * x1;
        x2 = aa * bb;
        z2 = e * (aa + e.multiply_small(LADDER_CONSTANT));
    }
    [x2, z2]
}
