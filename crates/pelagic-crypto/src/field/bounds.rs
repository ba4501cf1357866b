//! Runs every generic formula on a backend that asserts the bounds F1 to F4.
//!
//! Random inputs cannot show these: the real backends overflow only for rare residues.

use subtle::Choice;

use super::{Backend, BaseField, Field, Fp, Fp2};
use crate::batch::{add_along_chord, compute_root_candidates};
use crate::curve::jacobian::Jacobian;
use crate::curve::multiplication::multiply_point;
use crate::curve::{Affine, Projective};
use crate::g1::G1Projective;
use crate::g2::{G2Affine, G2Projective};
use crate::hash_to_curve::map_to_curve;
use crate::pairing::{PreparedG2, Witness, check_pairing_product};

#[derive(Clone, Copy)]
struct Bounded {
    term_count: u32,
    value: Fp,
    magnitude: u32,
    weight: u32,
}

#[derive(Clone, Copy)]
struct BoundedSum {
    value: Fp,
    magnitude: u32,
    weight: u32,
    has_element: bool,
}

impl Bounded {
    const fn new(value: Fp, magnitude: u32) -> Self {
        Self { value, magnitude, weight: 1, term_count: if magnitude == 0 { 0 } else { 1 } }
    }

    fn get_normalized(&self) -> &Fp {
        assert_eq!(self.weight, 1, "a lazy sum is valid only as an operand of a product");
        &self.value
    }
}

impl Field for Bounded {
    type Wide = BoundedSum;
    type Mask = Choice;

    const ZERO: Self = Self::new(Fp::ZERO, 0);
    const ONE: Self = Self::new(Fp::ONE, 1);
    const PREFERS_FUSED_PRODUCTS: bool = true;

    fn run_outlined<R>(body: impl FnOnce() -> R) -> R {
        body()
    }

    fn add(&self, other: &Self) -> Self {
        assert!(self.weight == 1 && other.weight == 1, "an operand of add is a lazy sum");
        Self { weight: 1, ..self.add_lazy(other) }
    }

    fn add_lazy(&self, other: &Self) -> Self {
        let (weight, term_count) = (self.weight + other.weight, self.term_count + other.term_count);
        assert!(weight <= 4 && term_count <= 8, "F4: weight {weight}, term_count {term_count}");
        Self {
            value: self.value.add(&other.value),
            magnitude: self.magnitude + other.magnitude,
            weight,
            term_count,
        }
    }

    fn multiply_small<const K: u32>(&self) -> Self {
        Self::new(self.get_normalized().multiply_small::<K>(), self.magnitude.strict_mul(K))
    }

    fn subtract(&self, other: &Self) -> Self {
        self.add(&Self { value: other.value.negate(), ..*other })
    }

    fn multiply_wide(&self, other: &Self) -> BoundedSum {
        BoundedSum {
            value: self.value.multiply(&other.value),
            magnitude: self.magnitude.strict_mul(other.magnitude),
            weight: self.weight * other.weight,
            has_element: false,
        }
    }

    fn accumulate_product(sum: &mut BoundedSum, left: &Self, right: &Self) {
        let product = left.multiply_wide(right);
        sum.value = sum.value.add(&product.value);
        sum.magnitude = sum.magnitude.strict_add(product.magnitude);
        sum.weight += product.weight;
    }

    fn accumulate_element(sum: &mut BoundedSum, term: &Self) {
        assert!(!sum.has_element && term.weight == 1, "a sum takes one element, of weight 1");
        sum.has_element = true;
        Self::accumulate_product(sum, term, &Self::ONE);
    }

    fn reduce<const N: usize>(sums: [BoundedSum; N]) -> [Self; N] {
        sums.map(|BoundedSum { value, magnitude, weight, .. }| {
            assert!(magnitude <= 1 << 13 && weight <= 15, "F2: magnitude {magnitude}, weight {weight}");
            Self::new(value, 1)
        })
    }

    fn multiply(&self, other: &Self) -> Self {
        Self::add_two_products([(self, other), (&Self::ZERO, &Self::ZERO)])
    }

    fn add_two_products(terms: [(&Self, &Self); 2]) -> Self {
        let nonzero_terms = terms.iter().filter(|(left, _)| left.magnitude > 0);
        let weight: u32 = nonzero_terms.map(|(left, right)| left.weight * right.weight).sum();
        assert!(weight <= 9, "F2: weight {weight} in a fused product");
        Self::reduce([Self::sum_products(terms)])[0]
    }

    fn select(mask: Choice, if_true: &Self, if_false: &Self) -> Self {
        let value = Fp::select(mask, if_true.get_normalized(), if_false.get_normalized());
        let term_count = if_true.term_count.max(if_false.term_count);
        Self { term_count, ..Self::new(value, if_true.magnitude.max(if_false.magnitude)) }
    }

    fn is_zero(&self) -> Choice {
        self.to_fp().is_zero()
    }

    fn invert(&self) -> Self {
        Self::new(self.to_fp().invert(), 1)
    }
}

impl BaseField for Bounded {
    fn from_fp(value: &Fp) -> Self {
        Self::new(*value, 1)
    }

    fn is_odd(&self) -> Choice {
        self.to_fp().is_odd()
    }
}

impl Backend for Bounded {
    const INDEX: usize = 0;

    fn to_fp(&self) -> Fp {
        assert!(self.magnitude <= 1 << 13, "F2: magnitude {}", self.magnitude);
        *self.get_normalized()
    }
}

/// Also runs the mixed addition, which the scalar multiplication does not use.
fn multiply_and_add<F: Field<Mask = Choice>>(point: &Projective<F>) -> Projective<F> {
    let product = multiply_point::<F, true>(point, &[u64::MAX, 5, 6, 7], &F::ONE);
    product.add_affine_unchecked(&Affine { x: point.x, y: point.y })
}

#[test]
fn curve_formulas_keep_the_bounds() {
    assert!(bool::from(
        multiply_and_add(&G1Projective::GENERATOR.lift_to_backend::<Bounded>()).check_subgroup()
    ));
    let g2_point: Projective<Fp2<Bounded>> = multiply_and_add(&G2Projective::GENERATOR.lift_to_backend());
    assert!(bool::from(g2_point.check_subgroup()));
}

#[test]
fn batch_formulas_keep_the_bounds() {
    let Projective { x, y, .. } = G2Projective::GENERATOR.lift_to_backend::<Bounded>();
    let root = Affine::evaluate_curve(&x).compute_root_candidate();
    assert!(bool::from(root.is_equal(&y) | root.is_equal(&y.negate())));
    let slope = x.square().multiply_small::<3>().multiply(&y.double().invert());
    let sum = add_along_chord(&x, &y, &x, &slope);
    assert_eq!(G2Projective::from_backend(&sum.to_projective()), G2Projective::GENERATOR.double());
    assert_eq!([sum.x.c0, sum.x.c1, sum.y.c0, sum.y.c1].map(|part| part.magnitude), [1; 4]);
}

#[test]
fn hinted_decompression_keeps_the_bounds() {
    let points = [1, 2, 3, 4].map(|factor| G1Projective::GENERATOR.multiply_u64_vartime(factor).to_affine());
    let hint = Fp::from_bytes(&crate::batch::compute_point_hints(&points)[0]).unwrap();
    let squares = points.map(|point| Affine::evaluate_curve(&Bounded::from_fp(&point.x)));
    let (roots, is_degenerate) = compute_root_candidates(&[(squares, Bounded::from_fp(&hint)); 2]);
    assert!(!bool::from(is_degenerate));
    for ((root, square), point) in roots[1].iter().zip(&squares).zip(points) {
        assert!(root.to_fp() == point.y && bool::from(root.square().is_equal(square)));
        assert_eq!(bool::from(root.double().is_odd()), point.y.is_lexicographically_largest());
    }
}

#[test]
fn jacobian_formulas_keep_the_bounds() {
    let Projective { x, y, .. } = G1Projective::GENERATOR.lift_to_backend::<Bounded>();
    let mut point = Jacobian::from_affine(&Affine { x, y });
    for _ in 0..2 {
        point.multiply_vartime(20, 1);
        point.add_affine_unchecked(&x, &y);
    }
    assert_eq!(
        G1Projective::from_backend(&point.to_projective()),
        G1Projective::GENERATOR.multiply_u64_vartime(381)
    );
}

#[test]
fn hashing_keeps_the_bounds() {
    let point = map_to_curve(&[Bounded::ONE, Bounded::from_fp(&Fp::from_u64(2))]);
    assert!(bool::from(point.multiply_by_cofactor().check_subgroup()));
}

#[test]
fn pairing_keeps_the_bounds() {
    let key = G2Projective::GENERATOR.double().to_affine();
    let prepared_pair = (-G1Projective::GENERATOR.double(), &PreparedG2::new(&G2Affine::GENERATOR));
    let (prepared_pairs, unprepared_pairs) = (&[prepared_pair], &[(G1Projective::GENERATOR, key)]);
    assert!(check_pairing_product::<Bounded>(prepared_pairs, unprepared_pairs));
    let witness = Witness::compute::<Bounded>(prepared_pairs, unprepared_pairs).unwrap();
    assert!(witness.proves_product_one::<Bounded>(prepared_pairs, unprepared_pairs));
}
