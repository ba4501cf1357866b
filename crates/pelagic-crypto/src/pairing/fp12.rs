//! The pairing's target field Fp2[w] / (w^6 - (1 + i)), and the final exponentiation.
//!
//! Each coefficient of a product is one sum of products, so an operation costs twelve reductions.

use crate::constants::FROBENIUS;
use crate::curve::CURVE_PARAMETER;
use crate::field::{BaseField, Field, Fp2};

/// The coefficients of w^0 to w^5.
#[derive(Clone, Copy)]
pub(super) struct Fp12<F>(pub [Fp2<F>; 6]);

impl<F: BaseField> Fp12<F> {
    pub const ONE: Self = Self([Fp2::ONE, Fp2::ZERO, Fp2::ZERO, Fp2::ZERO, Fp2::ZERO, Fp2::ZERO]);

    /// Returns the coefficients of w^3 to w^5, times w^6.
    #[inline(always)]
    fn wrap_upper_half(&self) -> [Fp2<F>; 3] {
        [self.0[3].multiply_by_twist(), self.0[4].multiply_by_twist(), self.0[5].multiply_by_twist()]
    }

    #[inline(always)]
    pub fn multiply(&self, other: &Self) -> Self {
        F::run_outlined(
            #[inline(always)]
            || {
                let [a0, a1, a2, a3, a4, a5] = &self.0;
                let [b0, b1, b2, b3, b4, b5] = &other.0;
                let (t1, t2) = (&b1.multiply_by_twist(), &b2.multiply_by_twist());
                let [t3, t4, t5] = &other.wrap_upper_half();
                Self(Fp2::reduce([
                    Fp2::sum_products([(a0, b0), (a1, t5), (a2, t4), (a3, t3), (a4, t2), (a5, t1)]),
                    Fp2::sum_products([(a0, b1), (a1, b0), (a2, t5), (a3, t4), (a4, t3), (a5, t2)]),
                    Fp2::sum_products([(a0, b2), (a1, b1), (a2, b0), (a3, t5), (a4, t4), (a5, t3)]),
                    Fp2::sum_products([(a0, b3), (a1, b2), (a2, b1), (a3, b0), (a4, t5), (a5, t4)]),
                    Fp2::sum_products([(a0, b4), (a1, b3), (a2, b2), (a3, b1), (a4, b0), (a5, t5)]),
                    Fp2::sum_products([(a0, b5), (a1, b4), (a2, b3), (a3, b2), (a4, b1), (a5, b0)]),
                ]))
            },
        )
    }

    #[inline(always)]
    pub fn square(&self) -> Self {
        F::run_outlined(
            #[inline(always)]
            || {
                let [a0, a1, a2, a3, a4, a5] = &self.0;
                let [t3, t4, t5] = &self.wrap_upper_half();
                let [d0, d1, d2, d3, d4] = &[a0.double(), a1.double(), a2.double(), a3.double(), a4.double()];
                Self(Fp2::reduce([
                    add_products(a0.square_wide(), [(d1, t5), (d2, t4), (a3, t3)]),
                    Fp2::sum_products([(d0, a1), (d2, t5), (d3, t4)]),
                    add_products(a1.square_wide(), [(d0, a2), (d3, t5), (a4, t4)]),
                    Fp2::sum_products([(d0, a3), (d1, a2), (d4, t5)]),
                    add_products(a2.square_wide(), [(d0, a4), (d1, a3), (a5, t5)]),
                    Fp2::sum_products([(d0, a5), (d1, a4), (d2, a3)]),
                ]))
            },
        )
    }

    /// Multiplies by `l0 + l2 w^2 + l3 w^3`. `multiply_by_l3` returns an unreduced product with `l3`.
    #[inline(always)]
    pub fn multiply_by_line(
        &self,
        l0: &Fp2<F>,
        l2: &Fp2<F>,
        multiply_by_l3: impl Fn(&Fp2<F>) -> [F::Wide; 2],
    ) -> Self {
        let [a0, a1, a2, a3, a4, a5] = &self.0;
        let [t3, t4, t5] = &self.wrap_upper_half();
        Self(Fp2::reduce([
            add_products(multiply_by_l3(t3), [(l0, a0), (l2, t4)]),
            add_products(multiply_by_l3(t4), [(l0, a1), (l2, t5)]),
            add_products(multiply_by_l3(t5), [(l0, a2), (l2, a0)]),
            add_products(multiply_by_l3(a0), [(l0, a3), (l2, a1)]),
            add_products(multiply_by_l3(a1), [(l0, a4), (l2, a2)]),
            add_products(multiply_by_l3(a2), [(l0, a5), (l2, a3)]),
        ]))
    }

    /// Raises to the power p^6, which inverts an element of the cyclotomic subgroup.
    #[inline(always)]
    fn conjugate(&self) -> Self {
        let [a0, a1, a2, a3, a4, a5] = self.0;
        Self([a0, a1.negate(), a2, a3.negate(), a4, a5.negate()])
    }

    /// Raises to the power p^`count`.
    #[inline(always)]
    fn apply_frobenius(&self, count: usize) -> Self {
        F::run_outlined(
            #[inline(always)]
            || {
                let mut image = *self;
                for _ in 0..count {
                    image.0[0] = image.0[0].conjugate();
                    for index in 1..6 {
                        image.0[index] =
                            image.0[index].conjugate().multiply(&Fp2::from_constants(&FROBENIUS, index));
                    }
                }
                image
            },
        )
    }

    /// Maps 3 f to 3 f^2 for f in the cyclotomic subgroup (Granger and Scott, ePrint 2009/565).
    /// Carrying the factor 3 removes it from the formulas.
    #[inline(always)]
    fn square_tripled(&self) -> Self {
        F::run_outlined(
            #[inline(always)]
            || {
                let [a0, a1, a2, a3, a4, a5] = &self.0;
                let [d0, d1, d2, d3, d4, d5] =
                    &[a0.double(), a1.double(), a2.double(), a3.double(), a4.double(), a5.double()];
                Self(Fp2::reduce([
                    add_element(sum_twisted_squares(a0, a3), &d0.negate()),
                    add_element(d2.multiply_wide(&a5.multiply_by_twist()), d1),
                    add_element(sum_twisted_squares(a1, a4), &d2.negate()),
                    add_element(d0.multiply_wide(a3), d3),
                    add_element(sum_twisted_squares(a2, a5), &d4.negate()),
                    add_element(d1.multiply_wide(a4), d5),
                ]))
            },
        )
    }

    /// Raises an element of the cyclotomic subgroup to the power z.
    #[inline(always)]
    fn raise_to_parameter(&self) -> Self {
        F::run_outlined(
            #[inline(always)]
            || {
                let mut power = *self;
                for coefficient in &mut power.0 {
                    *coefficient = coefficient.multiply_small::<3>();
                }
                for bit in (0..63).rev() {
                    power = power.square_tripled();
                    if CURVE_PARAMETER >> bit & 1 == 1 {
                        power = power.multiply(self);
                    }
                }
                power
                    .scale(&Fp2 { c0: F::from_constant(&crate::constants::ONE_THIRD), c1: F::ZERO })
                    .conjugate()
            },
        )
    }

    #[inline(always)]
    fn scale(&self, factor: &Fp2<F>) -> Self {
        let mut product = *self;
        for coefficient in &mut product.0 {
            *coefficient = coefficient.multiply(factor);
        }
        product
    }

    /// Tests whether `self`^((p^12 - 1) / r) is one.
    #[inline(always)]
    pub fn is_one_after_final_exponentiation(&self) -> F::Mask {
        // The easy part raises to (p^6 - 1) (p^2 + 1). The inverse comes from the norms to Fp6 and Fp2.
        let conjugate = self.conjugate();
        let norm = self.multiply(&conjugate);
        let norm_image = norm.apply_frobenius(2);
        let cofactor = norm_image.multiply(&norm_image.apply_frobenius(2));
        let norm_inverse = cofactor.scale(&norm.multiply(&cofactor).0[0].invert());
        let unitary = conjugate.square().multiply(&norm_inverse);
        let base = unitary.apply_frobenius(2).multiply(&unitary);

        // Three times the hard part is (z - 1)^2 (z + p) (z^2 + p^2 - 1) + 3 (ePrint 2020/875).
        let mut power = base;
        for _ in 0..2 {
            power = power.raise_to_parameter().multiply(&power.conjugate());
        }
        let power = power.raise_to_parameter().multiply(&power.apply_frobenius(1));
        let result = power
            .raise_to_parameter()
            .raise_to_parameter()
            .multiply(&power.apply_frobenius(2))
            .multiply(&power.conjugate())
            .multiply(&base.square().multiply(&base));

        let mut is_one = result.0[0].is_equal(&Fp2::ONE);
        for coefficient in &result.0[1..] {
            is_one = is_one & coefficient.is_zero();
        }
        is_one
    }
}

#[inline(always)]
fn add_products<F: BaseField, const N: usize>(
    mut sum: [F::Wide; 2],
    terms: [(&Fp2<F>, &Fp2<F>); N],
) -> [F::Wide; 2] {
    for (left, right) in terms {
        Fp2::accumulate_product(&mut sum, left, right);
    }
    sum
}

#[inline(always)]
fn add_element<F: BaseField>(mut sum: [F::Wide; 2], term: &Fp2<F>) -> [F::Wide; 2] {
    Fp2::accumulate_element(&mut sum, term);
    sum
}

/// Returns x^2 + (1 + i) y^2, unreduced.
#[inline(always)]
fn sum_twisted_squares<F: BaseField>(x: &Fp2<F>, y: &Fp2<F>) -> [F::Wide; 2] {
    let shared = y.c0.add(&y.c1).multiply_wide(&y.c0.subtract(&y.c1));
    let (mut real, mut imaginary) = (shared, shared);
    let doubled = y.c0.double();
    F::accumulate_product(&mut real, &x.c0.add(&x.c1), &x.c0.subtract(&x.c1));
    F::accumulate_product(&mut real, &doubled, &y.c1.negate());
    F::accumulate_product(&mut imaginary, &x.c0.double(), &x.c1);
    F::accumulate_product(&mut imaginary, &doubled, &y.c1);
    [real, imaginary]
}
