//! Products in [`Fp12`] for 64-bit limbs, where a base field product costs as much as six additions.
//!
//! The flat formulas of `fp12` suit the residue backend, whose products are nearly free. Here Karatsuba's method runs
//! on each level of the tower Fp6 = Fp2[v] / (v^3 - (1 + i)), Fp12 = Fp6[w] / (w^2 - v). All inputs are public.
//!
//! # Bounds
//! Each level adds its operands without reduction, so the lowest one multiplies values below 8 p. Every identity then
//! holds over the integers, and a sum equals that of the schoolbook formula. Those are within 25 p^2 of zero, which
//! [`SignedSum::reduce_vartime`] accepts.

use super::fp12::Fp12;
use crate::field::{Field, Fp, Fp2, SignedSum};

/// An unreduced element of Fp2.
type Wide = Fp2<SignedSum>;
/// The coefficients of v^0 to v^2.
type Fp6<'a> = [&'a Fp2; 3];

impl Wide {
    const ZERO: Self = Self { c0: SignedSum::ZERO, c1: SignedSum::ZERO };

    #[inline(always)]
    fn add(&mut self, term: &Self) -> &mut Self {
        self.c0.add(&term.c0);
        self.c1.add(&term.c1);
        self
    }

    #[inline(always)]
    fn subtract(&mut self, term: &Self) -> &mut Self {
        self.c0.subtract(&term.c0);
        self.c1.subtract(&term.c1);
        self
    }

    /// Adds `(1 + i) * term`.
    #[inline(always)]
    fn add_twisted(&mut self, term: &Self) -> &mut Self {
        self.c0.add(&term.c0).subtract(&term.c1);
        self.c1.add(&term.c0).add(&term.c1);
        self
    }

    #[inline(never)]
    fn set_product(&mut self, left: &Fp2, right: &Fp2) -> &mut Self {
        let (left_sum, right_sum) = (left.c0.add_lazy(&left.c1), right.c0.add_lazy(&right.c1));
        let mut imaginary_product = SignedSum::ZERO;
        self.c0.set_product(&left.c0, &right.c0);
        imaginary_product.set_product(&left.c1, &right.c1);
        self.c1.set_product(&left_sum, &right_sum);
        self.c1.subtract(&self.c0).subtract(&imaginary_product);
        self.c0.subtract(&imaginary_product);
        self
    }

    /// Replaces `self` with the square of a value whose coordinates are reduced.
    #[inline(never)]
    fn set_square(&mut self, Fp2 { c0, c1 }: &Fp2) -> &mut Self {
        let (sum, difference, doubled) = (c0.add_lazy(c1), c0.subtract(c1), c0.double_lazy());
        self.c0.set_product(&sum, &difference);
        self.c1.set_product(&doubled, c1);
        self
    }

    /// Replaces `self` with `a * d + b * c`, given `ac` = `a * c` and `bd` = `b * d`.
    #[inline(never)]
    fn set_cross_products(
        &mut self,
        [a, b]: [&Fp2; 2],
        [c, d]: [&Fp2; 2],
        ac: &Self,
        bd: &Self,
    ) -> &mut Self {
        self.set_product(&add_lazy(a, b), &add_lazy(c, d)).subtract(ac).subtract(bd)
    }

    #[inline(always)]
    fn reduce(&self) -> Fp2 {
        Fp2 { c0: self.c0.reduce_vartime(), c1: self.c1.reduce_vartime() }
    }
}

#[inline(always)]
fn add_lazy(left: &Fp2, right: &Fp2) -> Fp2 {
    Fp2 { c0: left.c0.add_lazy(&right.c0), c1: left.c1.add_lazy(&right.c1) }
}

#[inline(never)]
fn multiply_fp6([c0, c1, c2]: &mut [Wide; 3], [a0, a1, a2]: Fp6, [b0, b1, b2]: Fp6) {
    let [v1, v2, cross] = &mut [Wide::ZERO; 3];
    c0.set_product(a0, b0);
    v1.set_product(a1, b1);
    v2.set_product(a2, b2);
    c1.set_cross_products([a0, a1], [b0, b1], c0, v1).add_twisted(v2);
    c2.set_cross_products([a0, a2], [b0, b2], c0, v2).add(v1);
    c0.add_twisted(cross.set_cross_products([a1, a2], [b1, b2], v1, v2));
}

/// Multiplies by `b0 + b1 v`.
#[inline(never)]
fn multiply_fp6_by_linear([c0, c1, c2]: &mut [Wide; 3], [a0, a1, a2]: Fp6, [b0, b1]: [&Fp2; 2]) {
    let mut term = Wide::ZERO;
    c1.set_cross_products([a0, a1], [b0, b1], c0.set_product(a0, b0), c2.set_product(a1, b1));
    c0.add_twisted(term.set_product(a2, b1));
    c2.add(term.set_product(a2, b0));
}

#[inline(never)]
fn add_fp6_lazy([a0, a1, a2]: Fp6, [b0, b1, b2]: Fp6) -> [Fp2; 3] {
    [add_lazy(a0, b0), add_lazy(a1, b1), add_lazy(a2, b2)]
}

/// Returns the coefficients of w^0 and w^1 over Fp6.
#[inline(always)]
fn split_halves(Fp12([a0, a1, a2, a3, a4, a5]): &Fp12<Fp>) -> (Fp6<'_>, Fp6<'_>) {
    ([a0, a2, a4], [a1, a3, a5])
}

/// Stores (a + b w) (c + d w) in `product`, given a c, b d and `total` = (a + b) (c + d).
#[inline(never)]
fn join_halves(product: &mut Fp12<Fp>, [ac, bd, total]: &mut [[Wide; 3]; 3]) {
    for index in 0..3 {
        product.0[2 * index + 1] = total[index].subtract(&ac[index]).subtract(&bd[index]).reduce();
    }
    product.0[0] = ac[0].add_twisted(&bd[2]).reduce();
    product.0[2] = ac[1].add(&bd[0]).reduce();
    product.0[4] = ac[2].add(&bd[1]).reduce();
}

/// Multiplies `product` by `factor`, with 54 base field products.
#[inline(never)]
pub(super) fn multiply(product: &mut Fp12<Fp>, factor: &Fp12<Fp>) {
    let ((a, b), (c, d)) = (split_halves(product), split_halves(factor));
    let mut parts = [[Wide::ZERO; 3]; 3];
    multiply_fp6(&mut parts[0], a, c);
    multiply_fp6(&mut parts[1], b, d);
    multiply_fp6(&mut parts[2], add_fp6_lazy(a, b).each_ref(), add_fp6_lazy(c, d).each_ref());
    join_halves(product, &mut parts);
}

/// Squares `value`, with 36 base field products.
#[inline(never)]
pub(super) fn square(value: &mut Fp12<Fp>) {
    // a^2 + v b^2 = (a + b) (a + v b) - a b - v a b. Reducing the twisted coefficient changes that by at most 8 p^2.
    let (a, b) = split_halves(value);
    let [total, ab] = &mut [[Wide::ZERO; 3]; 2];
    let shifted_sum = add_fp6_lazy(a, [&b[2].multiply_by_twist(), b[0], b[1]]);
    multiply_fp6(total, add_fp6_lazy(a, b).each_ref(), shifted_sum.each_ref());
    multiply_fp6(ab, a, b);
    for (index, half) in ab.iter().enumerate() {
        value.0[2 * index + 1] = half.reduce().double();
    }
    let [ab0, ab1, ab2] = ab;
    value.0[4] = total[2].subtract(ab2).subtract(ab1).reduce();
    value.0[2] = total[1].subtract(ab1).subtract(ab0).reduce();
    value.0[0] = total[0].subtract(ab0.add_twisted(ab2)).reduce();
}

/// Multiplies `product` by `l0 + l2 w^2 + l3 w^3`, with 39 base field products.
#[inline(never)]
pub(super) fn multiply_by_line(product: &mut Fp12<Fp>, l0: &Fp2, l2: &Fp2, l3: &Fp2) {
    let (a, b) = split_halves(product);
    let mut parts = [[Wide::ZERO; 3]; 3];
    multiply_fp6_by_linear(&mut parts[0], a, [l0, l2]);
    for (part, coefficient) in parts[1].iter_mut().zip([&b[2].multiply_by_twist(), b[0], b[1]]) {
        part.set_product(coefficient, l3);
    }
    multiply_fp6_by_linear(&mut parts[2], add_fp6_lazy(a, b).each_ref(), [l0, &add_lazy(l2, l3)]);
    join_halves(product, &mut parts);
}

/// Multiplies `product` by `l0 + l2 w^2 + w^3`, with 30 base field products.
#[inline(never)]
pub(super) fn multiply_by_monic_line(product: &mut Fp12<Fp>, l0: &Fp2, l2: &Fp2) {
    let (a, b) = split_halves(product);
    let mut halves = [[Wide::ZERO; 3]; 2];
    multiply_fp6_by_linear(&mut halves[0], a, [l0, l2]);
    multiply_fp6_by_linear(&mut halves[1], b, [l0, l2]);
    for degree in 0..3 {
        let twisted = product.0[degree + 3].multiply_by_twist();
        let lower = halves[degree % 2][degree / 2].reduce();
        let upper = halves[(degree + 3) % 2][(degree + 3) / 2].reduce();
        product.0[degree + 3] = upper.add(&product.0[degree]);
        product.0[degree] = lower.add(&twisted);
    }
}

/// Stores the coefficients of (x + y w^3)^2 in `square`, with six base field products.
#[inline(never)]
fn square_fp4(square: &mut [Fp2; 2], x: &Fp2, y: &Fp2) {
    let sum = x.add(y);
    let [xx, yy, total] = &mut [Wide::ZERO; 3];
    xx.set_square(x);
    yy.set_square(y);
    square[1] = total.set_square(&sum).subtract(xx).subtract(yy).reduce();
    square[0] = xx.add_twisted(yy).reduce();
}

/// See [`Fp12::square_tripled`].
#[inline(never)]
pub(super) fn square_tripled(Fp12(coefficients): &mut Fp12<Fp>) {
    let mut squares = [[<Fp2 as Field>::ZERO; 2]; 3];
    for (index, square) in squares.iter_mut().enumerate() {
        square_fp4(square, &coefficients[index], &coefficients[index + 3]);
    }
    let [[s0, s3], [s2, s5], [s4, s1]] = &squares;
    for (degree, square) in [s0, &s1.multiply_by_twist(), s2, s3, s4, s5].into_iter().enumerate() {
        let doubled = coefficients[degree].double();
        coefficients[degree] = if degree % 2 == 0 { square.subtract(&doubled) } else { square.add(&doubled) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ZERO: Fp2 = <Fp2 as Field>::ZERO;

    /// Returns the element whose stored coordinates are p - 1 for the set bits of `mask`, and zero for the others.
    fn create_extreme_element(mask: usize) -> Fp12<Fp> {
        let mut limbs = Fp::MODULUS;
        limbs[0] -= 1;
        let coordinates = [Fp::ZERO, Fp::from_montgomery_limbs_unchecked(limbs)];
        let get_coordinate = |bit: usize| coordinates[mask >> bit & 1];
        Fp12(core::array::from_fn(|degree| Fp2 {
            c0: get_coordinate(degree),
            c1: get_coordinate(degree + 6),
        }))
    }

    fn multiply_by_definition(left: &[Fp2; 6], right: &[Fp2; 6]) -> [Fp2; 6] {
        let mut product = [ZERO; 6];
        for (first, second) in (0..36).map(|index| (index / 6, index % 6)) {
            let term = left[first].multiply(&right[second]);
            let term = if first + second < 6 { term } else { term.multiply_by_twist() };
            product[(first + second) % 6] = product[(first + second) % 6].add(&term);
        }
        product
    }

    /// A sum of products is largest in magnitude for such coordinates, which random values never approach.
    #[test]
    fn products_of_extreme_coordinates_match_the_definition() {
        for mask in 0..1 << 12 {
            let left = create_extreme_element(mask);
            let assert_product = |operation: &dyn Fn(&mut Fp12<Fp>), right: &[Fp2; 6]| {
                let mut product = left;
                operation(&mut product);
                assert_eq!(product.0, multiply_by_definition(&left.0, right), "mask {mask:#o}");
            };
            assert_product(&square, &left.0);
            for right in [0o7777, 0o77, 0o7700, mask * 1237].map(create_extreme_element) {
                let [l0, _, l2, l3, ..] = right.0;
                assert_product(&|product| multiply(product, &right), &right.0);
                assert_product(
                    &|product| multiply_by_line(product, &l0, &l2, &l3),
                    &[l0, ZERO, l2, l3, ZERO, ZERO],
                );
                let monic_line = [l0, ZERO, l2, Fp2::ONE, ZERO, ZERO];
                assert_product(&|product| multiply_by_monic_line(product, &l0, &l2), &monic_line);
            }
        }
    }
}
