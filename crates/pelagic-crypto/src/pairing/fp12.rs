//! The pairing's target field Fp2[w] / (w^6 - (1 + i)), and the final exponentiation.
//!
//! Each coefficient of a product is one sum of products, so an operation costs twelve reductions.
//! Operations work in place because an element occupies up to 1,536 bytes.

use core::any::Any;

use super::karatsuba;
use crate::constants::{FROBENIUS, ONE_THIRD};
use crate::curve::CURVE_PARAMETER;
use crate::field::{Backend, BaseField, Field, Fp, Fp2};

/// The coefficients of w^0 to w^5.
#[derive(Clone, Copy)]
pub(super) struct Fp12<F>(pub [Fp2<F>; 6]);

/// An unreduced element of Fp2.
type Wide<F> = <Fp2<F> as Field>::Wide;

/// Returns `value` as the type that [`karatsuba`] takes, if the backend is [`Fp`]. The compiler
/// decides that.
#[inline(always)]
pub(super) fn downcast_to_limbs<T: Any, U: Any>(value: &T) -> Option<&U> {
    (value as &dyn Any).downcast_ref()
}

impl<F: Backend> Fp12<F> {
    pub const ONE: Self = Self([Fp2::ONE, Fp2::ZERO, Fp2::ZERO, Fp2::ZERO, Fp2::ZERO, Fp2::ZERO]);

    /// Like [`downcast_to_limbs`].
    #[inline(always)]
    pub fn downcast_to_limbs(&mut self) -> Option<&mut Fp12<Fp>> {
        (self as &mut dyn Any).downcast_mut()
    }

    /// Returns the coefficients of w^3 to w^5, times w^6.
    #[inline(always)]
    fn wrap_upper_half(&self) -> [Fp2<F>; 3] {
        [self.0[3].multiply_by_twist(), self.0[4].multiply_by_twist(), self.0[5].multiply_by_twist()]
    }

    #[inline(always)]
    pub fn multiply(&mut self, other: &Self) -> &mut Self {
        if let Some((product, factor)) = self.downcast_to_limbs().zip(downcast_to_limbs(other)) {
            karatsuba::multiply(product, factor);
            return self;
        }
        F::run_outlined(
            #[inline(always)]
            || {
                let [a0, a1, a2, a3, a4, a5] = &self.0;
                let [b0, b1, b2, b3, b4, b5] = &other.0;
                let (t1, t2) = (&b1.multiply_by_twist(), &b2.multiply_by_twist());
                let [t3, t4, t5] = &other.wrap_upper_half();
                let mut sums =
                    [Fp2::sum_products([(a0, b0), (a1, t5), (a2, t4), (a3, t3), (a4, t2), (a5, t1)]); 6];
                sums[1] = Fp2::sum_products([(a0, b1), (a1, b0), (a2, t5), (a3, t4), (a4, t3), (a5, t2)]);
                sums[2] = Fp2::sum_products([(a0, b2), (a1, b1), (a2, b0), (a3, t5), (a4, t4), (a5, t3)]);
                sums[3] = Fp2::sum_products([(a0, b3), (a1, b2), (a2, b1), (a3, b0), (a4, t5), (a5, t4)]);
                sums[4] = Fp2::sum_products([(a0, b4), (a1, b3), (a2, b2), (a3, b1), (a4, b0), (a5, t5)]);
                sums[5] = Fp2::sum_products([(a0, b5), (a1, b4), (a2, b3), (a3, b2), (a4, b1), (a5, b0)]);
                F::reduce_pairs(&sums, &mut self.0);
            },
        );
        self
    }

    #[inline(always)]
    pub fn square(&mut self) -> &mut Self {
        if let Some(value) = self.downcast_to_limbs() {
            karatsuba::square(value);
            return self;
        }
        F::run_outlined(
            #[inline(always)]
            || {
                let [a0, a1, a2, a3, a4, a5] = &self.0;
                let [t3, t4, t5] = &self.wrap_upper_half();
                let mut sums =
                    [add_doubled_products(add_product(a0.square_wide(), a3, t3), &[(a1, t5), (a2, t4)]); 6];
                sums[1] = sum_doubled_products([(a0, a1), (a2, t5), (a3, t4)]);
                sums[2] = add_doubled_products(add_product(a1.square_wide(), a4, t4), &[(a0, a2), (a3, t5)]);
                sums[3] = sum_doubled_products([(a0, a3), (a1, a2), (a4, t5)]);
                sums[4] = add_doubled_products(add_product(a2.square_wide(), a5, t5), &[(a0, a4), (a1, a3)]);
                sums[5] = sum_doubled_products([(a0, a5), (a1, a4), (a2, a3)]);
                F::reduce_pairs(&sums, &mut self.0);
            },
        );
        self
    }

    /// Multiplies by `l0 + l2 w^2 + l3 w^3`. `multiply_by_l3` returns an unreduced product with `l3`.
    #[inline(always)]
    pub fn multiply_by_line(
        &mut self,
        l0: &Fp2<F>,
        l2: &Fp2<F>,
        multiply_by_l3: impl Fn(&Fp2<F>) -> Wide<F>,
    ) {
        let [a0, a1, a2, a3, a4, a5] = &self.0;
        let [t3, t4, t5] = &self.wrap_upper_half();
        let mut sums = [add_product(add_product(multiply_by_l3(t3), l0, a0), l2, t4); 6];
        sums[1] = add_product(add_product(multiply_by_l3(t4), l0, a1), l2, t5);
        sums[2] = add_product(add_product(multiply_by_l3(t5), l0, a2), l2, a0);
        sums[3] = add_product(add_product(multiply_by_l3(a0), l0, a3), l2, a1);
        sums[4] = add_product(add_product(multiply_by_l3(a1), l0, a4), l2, a2);
        sums[5] = add_product(add_product(multiply_by_l3(a2), l0, a5), l2, a3);
        F::reduce_pairs(&sums, &mut self.0);
    }

    /// Multiplies each coefficient by the corresponding one of `factors`.
    #[inline(always)]
    fn scale(&mut self, factors: &[Fp2<F>; 6]) -> &mut Self {
        F::run_outlined(
            #[inline(always)]
            || {
                let mut sums = [factors[0].multiply_wide(&self.0[0]); 6];
                for index in 1..6 {
                    sums[index] = factors[index].multiply_wide(&self.0[index]);
                }
                F::reduce_pairs(&sums, &mut self.0);
            },
        );
        self
    }

    /// Raises to the power p^6, which inverts an element of the cyclotomic subgroup.
    #[inline(always)]
    pub fn conjugate(&mut self) -> &mut Self {
        for index in [1, 3, 5] {
            self.0[index] = self.0[index].negate();
        }
        self
    }

    /// Raises to the power p^`count`.
    #[inline(always)]
    pub fn apply_frobenius(&mut self, count: usize) -> &mut Self {
        F::run_outlined(
            #[inline(always)]
            || {
                let mut factors = self.0;
                for _ in 0..count {
                    for (index, coefficient) in self.0.iter_mut().enumerate() {
                        (*coefficient, factors[index]) =
                            (coefficient.conjugate(), Fp2::from_constants(&FROBENIUS, index));
                    }
                    self.scale(&factors);
                }
            },
        );
        self
    }

    /// Maps 3 f to 3 f^2 for f in the cyclotomic subgroup (Granger and Scott, ePrint 2009/565).
    /// Carrying the factor 3 removes it from the formulas.
    #[inline(always)]
    pub fn square_tripled(&mut self) {
        if let Some(value) = self.downcast_to_limbs() {
            return karatsuba::square_tripled(value);
        }
        let [a0, a1, a2, a3, a4, a5] = &self.0;
        let mut sums = [add_doubled_element(sum_twisted_squares(a0, a3), &a0.negate()); 6];
        sums[1] = add_doubled_element(sum_doubled_products([(a2, &a5.multiply_by_twist())]), a1);
        sums[2] = add_doubled_element(sum_twisted_squares(a1, a4), &a2.negate());
        sums[3] = add_doubled_element(sum_doubled_products([(a0, a3)]), a3);
        sums[4] = add_doubled_element(sum_twisted_squares(a2, a5), &a4.negate());
        sums[5] = add_doubled_element(sum_doubled_products([(a1, a4)]), a5);
        F::reduce_pairs(&sums, &mut self.0);
    }

    /// Converts to the form that [`Self::square_tripled`] takes.
    #[inline(always)]
    pub fn triple(&mut self) -> &mut Self {
        self.scale(&[Fp2::ONE.multiply_small::<3>(); 6])
    }

    /// Inverts [`Self::triple`].
    #[inline(always)]
    pub fn divide_by_three(&mut self) -> &mut Self {
        self.scale(&[Fp2 { c0: F::from_constant(&ONE_THIRD), c1: F::ZERO }; 6])
    }

    /// Raises an element of the cyclotomic subgroup to the power z.
    #[inline(always)]
    pub fn raise_to_parameter(&mut self) -> &mut Self {
        F::run_outlined(
            #[inline(always)]
            || {
                let base = *self;
                self.triple();
                for bit in (0..63).rev() {
                    self.square_tripled();
                    if CURVE_PARAMETER >> bit & 1 == 1 {
                        self.multiply(&base);
                    }
                }
                self.divide_by_three().conjugate();
            },
        );
        self
    }

    /// Inverts an element of Fp6, whose odd coefficients are zero, through its norm to Fp2.
    #[inline(always)]
    pub fn invert_in_fp6(&mut self) -> &mut Self {
        let (mut norm, mut other) = (*self, *self);
        self.apply_frobenius(2).multiply(other.apply_frobenius(4));
        self.scale(&[norm.multiply(self).0[0].invert(); 6])
    }

    /// Tests whether `self` is a nonzero element of Fp6.
    #[inline(always)]
    pub fn is_unit_of_fp6(&self) -> F::Mask {
        let [a0, a1, a2, a3, a4, a5] = &self.0;
        a1.is_zero() & a3.is_zero() & a5.is_zero() & !(a0.is_zero() & a2.is_zero() & a4.is_zero())
    }

    /// Raises to (p^6 - 1) (p^2 + 1), the easy part of the final exponentiation. Zero stays zero.
    #[inline(always)]
    pub fn map_to_cyclotomic_subgroup(&mut self) -> &mut Self {
        // The inverse comes from the norm to Fp6.
        let mut norm = *self;
        norm.multiply(self.conjugate());
        self.square().multiply(norm.invert_in_fp6()).multiply_by_second_frobenius()
    }

    /// Raises to p^2 + 1.
    #[inline(always)]
    pub fn multiply_by_second_frobenius(&mut self) -> &mut Self {
        let mut image = *self;
        self.multiply(image.apply_frobenius(2))
    }

    /// Tests whether `self`^((p^12 - 1) / r) is one.
    #[inline(always)]
    pub fn is_one_after_final_exponentiation(mut self) -> F::Mask {
        let mut base = *self.map_to_cyclotomic_subgroup();
        let mut other;

        // Three times the hard part is (z - 1)^2 (z + p) (z^2 + p^2 - 1) + 3 (ePrint 2020/875).
        for _ in 0..2 {
            other = self;
            self.raise_to_parameter().multiply(other.conjugate());
        }
        other = self;
        other = *self.raise_to_parameter().multiply(other.apply_frobenius(1));
        self.raise_to_parameter().raise_to_parameter().multiply(other.conjugate());
        self.multiply(other.conjugate().apply_frobenius(2)).multiply(&base).multiply(base.square()).is_one()
    }

    #[inline(always)]
    pub fn is_one(&self) -> F::Mask {
        let mut is_one = self.0[0].is_equal(&Fp2::ONE);
        for coefficient in &self.0[1..] {
            is_one &= coefficient.is_zero();
        }
        is_one
    }
}

#[inline(always)]
fn add_product<F: BaseField>(mut sum: Wide<F>, left: &Fp2<F>, right: &Fp2<F>) -> Wide<F> {
    Fp2::accumulate_product(&mut sum, left, right);
    sum
}

/// Adds twice the products of `terms`, each with weight 4.
#[inline(always)]
fn add_doubled_products<F: BaseField>(mut sum: Wide<F>, terms: &[(&Fp2<F>, &Fp2<F>)]) -> Wide<F> {
    for (left, right) in terms {
        let (real, imaginary) = (left.c0.double_lazy(), left.c1.double_lazy());
        F::accumulate_product(&mut sum[0], &real, &right.c0);
        F::accumulate_product(&mut sum[0], &imaginary, &right.c1.negate());
        F::accumulate_product(&mut sum[1], &real, &right.c1);
        F::accumulate_product(&mut sum[1], &imaginary, &right.c0);
    }
    sum
}

#[inline(always)]
fn sum_doubled_products<F: BaseField, const N: usize>(terms: [(&Fp2<F>, &Fp2<F>); N]) -> Wide<F> {
    let (left, right) = terms[0];
    let (real, imaginary) = (left.c0.double_lazy(), left.c1.double_lazy());
    let first = [
        F::sum_products([(&real, &right.c0), (&imaginary, &right.c1.negate())]),
        F::sum_products([(&real, &right.c1), (&imaginary, &right.c0)]),
    ];
    add_doubled_products(first, &terms[1..])
}

#[inline(always)]
fn add_doubled_element<F: BaseField>(mut sum: Wide<F>, term: &Fp2<F>) -> Wide<F> {
    F::accumulate_doubled(&mut sum[0], &term.c0);
    F::accumulate_doubled(&mut sum[1], &term.c1);
    sum
}

/// Returns x^2 + (1 + i) y^2, unreduced, with weights 10 and 8.
#[inline(always)]
fn sum_twisted_squares<F: BaseField>(x: &Fp2<F>, y: &Fp2<F>) -> Wide<F> {
    let (negated, doubled) = (y.c1.negate(), y.c0.double_lazy());
    let shared = y.c0.add_lazy(&y.c1).multiply_wide(&y.c0.add_lazy(&negated));
    let (mut real, mut imaginary) = (shared, shared);
    F::accumulate_product(&mut real, &x.c0.add_lazy(&x.c1), &x.c0.add_lazy(&x.c1.negate()));
    F::accumulate_product(&mut real, &doubled, &negated);
    F::accumulate_product(&mut imaginary, &x.c0.double_lazy(), &x.c1);
    F::accumulate_product(&mut imaginary, &doubled, &y.c1);
    [real, imaginary]
}
