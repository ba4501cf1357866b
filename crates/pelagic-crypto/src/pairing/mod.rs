//! The optimal ate pairing, as a test of whether a product of pairings is one.
//!
//! All inputs are public: execution time may depend on them.

mod fp12;
mod karatsuba;
mod witness;

use alloc::boxed::Box;
use alloc::vec::Vec;
use core::any::{Any, TypeId};
use core::fmt;
use core::sync::atomic::{AtomicBool, Ordering};

use fp12::{Fp12, downcast_to_limbs};
use once_cell::race::OnceBox;
pub(crate) use witness::Witness;

use crate::cpu::prefetch_value;
use crate::curve::{CURVE_PARAMETER, Projective, multiply_by_3b};
use crate::field::{Backend, Field, Fp, Fp2, dispatch_backend, evaluate_products, invert_batch};
use crate::g1::G1Projective;
use crate::g2::G2Affine;

/// A point of G2 with the lines of its Miller loop precomputed.
pub struct PreparedG2 {
    point: G2Affine,
    /// A `Vec<PreparedLine<F>>` for each backend `F`, computed on first use.
    lines: [OnceBox<Box<dyn Any + Send + Sync>>; 2],
    was_used: AtomicBool,
}

impl PreparedG2 {
    /// Prepares `point`, which must be in G2. The first pairing computes the lines.
    pub const fn new(point: &G2Affine) -> Self {
        Self { point: *point, lines: [OnceBox::new(), OnceBox::new()], was_used: AtomicBool::new(false) }
    }

    /// Returns the prepared generator of G2.
    pub fn get_generator() -> &'static Self {
        static GENERATOR: PreparedG2 = PreparedG2::new(&G2Affine::GENERATOR);
        &GENERATOR
    }

    /// Returns the point.
    pub fn get_point(&self) -> &G2Affine {
        &self.point
    }

    /// Returns whether it was called before. One pairing is faster without the lines.
    pub(crate) fn record_use(&self) -> bool {
        self.was_used.load(Ordering::Relaxed) || self.was_used.swap(true, Ordering::Relaxed)
    }

    fn get_lines<F: Backend>(&self) -> &[PreparedLine<F>] {
        let lines = self.lines[F::INDEX].get_or_init(|| Box::new(Box::new(prepare_lines::<F>(&self.point))));
        lines.downcast_ref::<Vec<PreparedLine<F>>>().expect("each backend has its own INDEX")
    }
}

impl Clone for PreparedG2 {
    fn clone(&self) -> Self {
        Self::new(&self.point)
    }
}

impl fmt::Debug for PreparedG2 {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("PreparedG2").field(&self.point).finish()
    }
}

/// Tests whether the product of the pairings of all pairs is one. The points must be in G1 and G2.
pub fn is_pairing_product_one(
    prepared_pairs: &[(G1Projective, &PreparedG2)],
    unprepared_pairs: &[(G1Projective, G2Affine)],
) -> bool {
    dispatch_backend!(F, |prepared_pairs: &[(G1Projective, &PreparedG2)],
                          unprepared_pairs: &[(G1Projective, G2Affine)]|
     -> bool { check_pairing_product::<F>(prepared_pairs, unprepared_pairs) })
}

#[inline(always)]
pub(crate) fn check_pairing_product<F: Backend>(
    prepared_pairs: &[(G1Projective, &PreparedG2)],
    unprepared_pairs: &[(G1Projective, G2Affine)],
) -> bool {
    run_miller_loop::<F>(prepared_pairs, unprepared_pairs, None).is_one_after_final_exponentiation().into()
}

/// A step of the Miller loop.
#[derive(Clone, Copy, PartialEq)]
enum Step {
    Doubling,
    Addition,
}

fn iterate_steps() -> impl Iterator<Item = Step> {
    (0..63).rev().flat_map(|bit| {
        [Step::Doubling, Step::Addition].into_iter().take(1 + (CURVE_PARAMETER >> bit & 1) as usize)
    })
}

/// Returns the Miller function for |z|. The sign of z would only invert the result.
///
/// With a `witness` c, the result is multiplied by c^(p - z), which shares the squarings.
#[inline(always)]
fn run_miller_loop<F: Backend>(
    prepared_pairs: &[(G1Projective, &PreparedG2)],
    unprepared_pairs: &[(G1Projective, G2Affine)],
    witness: Option<&Fp12<F>>,
) -> Fp12<F> {
    F::run_outlined(
        #[inline(always)]
        || {
            let mut tables = Vec::with_capacity(prepared_pairs.len());
            for (g1_point, prepared) in prepared_pairs.iter().filter(|pair| !pair.1.point.is_identity()) {
                tables.push((g1_point.lift_to_backend::<F>(), prepared.get_lines::<F>()));
            }
            let mut generators = Vec::with_capacity(unprepared_pairs.len());
            for (g1_point, g2_point) in unprepared_pairs.iter().filter(|pair| !pair.1.is_identity()) {
                generators.push((g1_point.lift_to_backend::<F>(), LineGenerator::<F>::new(g2_point)));
            }
            if TypeId::of::<F>() == TypeId::of::<Fp>() {
                let table_points = tables.iter_mut().map(|pair| &mut pair.0);
                divide_by_y(table_points.chain(generators.iter_mut().map(|pair| &mut pair.0)).collect());
            }
            let mut product = *witness.unwrap_or(&Fp12::ONE);
            for (index, step) in iterate_steps().enumerate() {
                if step == Step::Doubling {
                    product.square();
                } else if let (Step::Addition, Some(witness)) = (step, witness) {
                    product.multiply(witness);
                }
                for (g1_point, lines) in &tables {
                    // A validator reads the table from main memory.
                    prefetch_value(&lines[(index + 2).min(lines.len() - 1)]);
                    lines[index].multiply_value(g1_point, &mut product);
                }
                for (g1_point, generator) in &mut generators {
                    generator.compute_line(step).multiply_value(g1_point, &mut product);
                }
            }
            if let Some(mut witness) = witness.copied() {
                product.multiply(witness.apply_frobenius(1));
            }
            product
        },
    )
}

/// Scales each of `points` so that its y is one. No point of odd order has a zero y, not even the identity.
fn divide_by_y<F: Field>(points: Vec<&mut Projective<F>>) {
    let mut inverses: Vec<F> = points.iter().map(|point| point.y).collect();
    invert_batch(&mut inverses);
    for (point, inverse) in points.into_iter().zip(&inverses) {
        *point = Projective { x: point.x.multiply(inverse), y: F::ONE, z: point.z.multiply(inverse) };
    }
}

/// The line whose value at the G1 point (x : y : z) is `z_factor z + x_factor x w^2 + y_factor y w^3`,
/// up to a factor that the final exponentiation removes.
struct Line<F> {
    x_factor: Fp2<F>,
    y_factor: Fp2<F>,
    z_factor: Fp2<F>,
}

/// A [`Line`] scaled so that `y_factor` is one.
struct PreparedLine<F> {
    x_factor: Fp2<F>,
    z_factor: Fp2<F>,
}

impl<F: Backend> Line<F> {
    /// Multiplies `product` by the line's value at `point`, whose y must be one with 64-bit limbs.
    #[inline(always)]
    fn multiply_value(&self, point: &Projective<F>, product: &mut Fp12<F>) {
        F::run_outlined(
            #[inline(always)]
            || {
                if let Some(product) = product.downcast_to_limbs()
                    && let Some(Line { x_factor, y_factor, z_factor }) = downcast_to_limbs(self)
                    && let Some(Projective { x, z, .. }) = downcast_to_limbs(point)
                {
                    return karatsuba::multiply_by_line(
                        product,
                        &z_factor.scale(z),
                        &x_factor.scale(x),
                        y_factor,
                    );
                }
                let [l0, l2, l3] = Fp2::reduce([
                    self.z_factor.scale_wide(&point.z),
                    self.x_factor.scale_wide(&point.x),
                    self.y_factor.scale_wide(&point.y),
                ]);
                product.multiply_by_line(
                    &l0,
                    &l2,
                    #[inline(always)]
                    |coefficient| l3.multiply_wide(coefficient),
                )
            },
        )
    }
}

impl<F: Backend> PreparedLine<F> {
    /// Multiplies `product` by the line's value at `point`, whose y must be one with 64-bit limbs.
    #[inline(always)]
    fn multiply_value(&self, point: &Projective<F>, product: &mut Fp12<F>) {
        F::run_outlined(
            #[inline(always)]
            || {
                if let Some(product) = product.downcast_to_limbs()
                    && let Some(PreparedLine { x_factor, z_factor }) = downcast_to_limbs(self)
                    && let Some(Projective { x, z, .. }) = downcast_to_limbs(point)
                {
                    return karatsuba::multiply_by_monic_line(
                        product,
                        &z_factor.scale(z),
                        &x_factor.scale(x),
                    );
                }
                let [l0, l2] =
                    Fp2::reduce([self.z_factor.scale_wide(&point.z), self.x_factor.scale_wide(&point.x)]);
                product.multiply_by_line(
                    &l0,
                    &l2,
                    #[inline(always)]
                    |coefficient| coefficient.scale_wide(&point.y),
                )
            },
        )
    }
}

/// Multiplies a point of G2 by |z| step by step and yields the tangents and chords.
struct LineGenerator<F> {
    /// The point, with z = 1.
    base: Projective<Fp2<F>>,
    multiple: Projective<Fp2<F>>,
}

impl<F: Backend> LineGenerator<F> {
    #[inline(always)]
    fn new(point: &G2Affine) -> Self {
        let base = point.to_projective().lift_to_backend::<F>();
        Self { base, multiple: base }
    }

    #[inline(always)]
    fn compute_line(&mut self, step: Step) -> Line<F> {
        F::run_outlined(
            #[inline(always)]
            || {
                let Projective { x, y, z } = &self.multiple;
                if step == Step::Doubling {
                    let [zz, yy, xx, xy, yz] = evaluate_products![Fp2<F>; [z], [y], [x], [x, y], [y, z]];
                    let bzz = multiply_by_3b(&zz);
                    self.multiple = Projective::finish_doubling(&xy, &yy, &yz, &bzz);
                    Line {
                        x_factor: xx.multiply_small::<3>(),
                        y_factor: yz.double().negate(),
                        z_factor: bzz.subtract(&yy),
                    }
                } else {
                    let x_factor = self.base.y.multiply(z).subtract(y);
                    let y_factor = x.subtract(&self.base.x.multiply(z));
                    let z_factor =
                        x_factor.multiply(&self.base.x).add(&y_factor.multiply(&self.base.y)).negate();
                    self.multiple = self.multiple.add_point(&self.base);
                    Line { x_factor, y_factor, z_factor }
                }
            },
        )
    }
}

/// No line of a point of order r is vertical, so every `y_factor` is invertible.
fn prepare_lines<F: Backend>(point: &G2Affine) -> Vec<PreparedLine<F>> {
    F::run_outlined(
        #[inline(always)]
        || {
            let mut generator = LineGenerator::<F>::new(point);
            let step_count = iterate_steps().count();
            let (mut lines, mut y_factors) = (Vec::with_capacity(step_count), Vec::with_capacity(step_count));
            for step in iterate_steps() {
                let Line { x_factor, y_factor, z_factor } = generator.compute_line(step);
                lines.push(PreparedLine { x_factor, z_factor });
                y_factors.push(y_factor);
            }
            invert_batch(&mut y_factors);
            for (line, inverse) in lines.iter_mut().zip(&y_factors) {
                *line = PreparedLine {
                    x_factor: line.x_factor.multiply(inverse),
                    z_factor: line.z_factor.multiply(inverse),
                };
            }
            lines
        },
    )
}
