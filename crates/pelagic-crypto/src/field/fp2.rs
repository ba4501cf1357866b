//! The quadratic extension Fp[i] / (i^2 + 1).

use super::{
    BaseField, Constant, Field, Fp, compute_inverse_square_roots, dispatch_backend, evaluate_products,
};

/// The element `c0 + c1 * i`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Fp2<F = Fp> {
    /// The real part.
    pub c0: F,
    /// The imaginary part.
    pub c1: F,
}

impl<F: BaseField> Fp2<F> {
    /// Loads `constants[2 * index]` and its successor.
    #[inline(always)]
    pub(crate) fn from_constants(constants: &[Constant], index: usize) -> Self {
        Self { c0: F::from_constant(&constants[2 * index]), c1: F::from_constant(&constants[2 * index + 1]) }
    }

    /// Raises to the power p.
    #[inline(always)]
    pub fn conjugate(&self) -> Self {
        Self { c0: self.c0, c1: self.c1.negate() }
    }

    /// Returns `self * factor`, unreduced.
    #[inline(always)]
    pub fn scale_wide(&self, factor: &F) -> [F::Wide; 2] {
        [self.c0.multiply_wide(factor), self.c1.multiply_wide(factor)]
    }

    /// Returns `self` times its conjugate.
    #[inline(always)]
    fn compute_norm(&self) -> F {
        F::reduce([F::sum_products([(&self.c0, &self.c0), (&self.c1, &self.c1)])])[0]
    }

    /// Returns a square root in each lane that has one, and an arbitrary value in the others.
    #[inline(always)]
    pub(crate) fn compute_root_candidate(&self) -> Self {
        // A root x + y i has x^2 = (c0 +- sqrt(norm)) / 2 and y = c1 / (2 x). With s = c0 + sqrt(norm)
        // and t = (2 s)^((p - 3) / 4), the root is (s + c1 i) t, times i if 2 s is not a square.
        let norm = self.compute_norm();
        let norm_root = compute_inverse_square_roots(&[norm])[0].multiply(&norm);
        let sum = self.c0.add(&F::select(self.c1.is_zero(), &self.c0, &norm_root));
        let [factor] = compute_inverse_square_roots(&[sum.double()]);
        let root = Self { c0: sum.multiply(&factor), c1: self.c1.multiply(&factor) };
        Self::select(root.square().is_equal(self), &root, &Self { c0: root.c1.negate(), c1: root.c0 })
    }
}

impl Fp2 {
    /// Returns `self * factor`.
    #[inline(always)]
    pub(crate) fn scale(&self, factor: &Fp) -> Self {
        Self { c0: self.c0.multiply(factor), c1: self.c1.multiply(factor) }
    }

    /// Returns a square root, if one exists. Execution time depends on `self`.
    pub fn compute_square_root_vartime(&self) -> Option<Self> {
        let square = self;
        let root = dispatch_backend!(F, |square: &Fp2| -> Fp2 {
            let root =
                Fp2 { c0: F::from_fp(&square.c0), c1: F::from_fp(&square.c1) }.compute_root_candidate();
            Fp2 { c0: root.c0.to_fp(), c1: root.c1.to_fp() }
        });
        (root.square() == *self).then_some(root)
    }
}

impl<F: BaseField> Field for Fp2<F> {
    type Wide = [F::Wide; 2];
    type Mask = F::Mask;

    const ZERO: Self = Self { c0: F::ZERO, c1: F::ZERO };
    const ONE: Self = Self { c0: F::ONE, c1: F::ZERO };
    const PREFERS_FUSED_PRODUCTS: bool = F::PREFERS_FUSED_PRODUCTS;

    #[inline(always)]
    fn run_outlined<R>(body: impl FnOnce() -> R) -> R {
        F::run_outlined(body)
    }

    #[inline(always)]
    fn add(&self, other: &Self) -> Self {
        Self { c0: self.c0.add(&other.c0), c1: self.c1.add(&other.c1) }
    }

    #[inline(always)]
    fn subtract(&self, other: &Self) -> Self {
        Self { c0: self.c0.subtract(&other.c0), c1: self.c1.subtract(&other.c1) }
    }

    #[inline(always)]
    fn negate(&self) -> Self {
        Self { c0: self.c0.negate(), c1: self.c1.negate() }
    }

    #[inline(always)]
    fn multiply_small<const K: u32>(&self) -> Self {
        Self { c0: self.c0.multiply_small::<K>(), c1: self.c1.multiply_small::<K>() }
    }

    /// Multiplies by 1 + i, which doubles the magnitude.
    #[inline(always)]
    fn multiply_by_twist(&self) -> Self {
        Self { c0: self.c0.subtract(&self.c1), c1: self.c0.add(&self.c1) }
    }

    #[inline(always)]
    fn multiply_wide(&self, other: &Self) -> Self::Wide {
        [
            F::sum_products([(&self.c0, &other.c0), (&self.c1.negate(), &other.c1)]),
            F::sum_products([(&self.c0, &other.c1), (&self.c1, &other.c0)]),
        ]
    }

    #[inline(always)]
    fn square_wide(&self) -> Self::Wide {
        let (sum, difference) = (self.c0.add_lazy(&self.c1), self.c0.subtract(&self.c1));
        [sum.multiply_wide(&difference), self.c0.double_lazy().multiply_wide(&self.c1)]
    }

    #[inline(always)]
    fn accumulate_product([real, imaginary]: &mut Self::Wide, left: &Self, right: &Self) {
        F::accumulate_product(real, &left.c0, &right.c0);
        F::accumulate_product(real, &left.c1.negate(), &right.c1);
        F::accumulate_product(imaginary, &left.c0, &right.c1);
        F::accumulate_product(imaginary, &left.c1, &right.c0);
    }

    #[inline(always)]
    fn accumulate_element([real, imaginary]: &mut Self::Wide, term: &Self) {
        F::accumulate_element(real, &term.c0);
        F::accumulate_element(imaginary, &term.c1);
    }

    #[inline(always)]
    fn reduce<const N: usize>(sums: [Self::Wide; N]) -> [Self; N] {
        let mut elements = [Self::ZERO; N];
        F::reduce_pairs(&sums, &mut elements);
        elements
    }

    #[inline(always)]
    fn multiply(&self, other: &Self) -> Self {
        F::run_outlined(
            #[inline(always)]
            || {
                let (Self { c0: a, c1: b }, Self { c0: c, c1: d }) = (self, other);
                let [c0, c1] = evaluate_products![F; [a, c, &b.negate(), d], [a, d, b, c]];
                Self { c0, c1 }
            },
        )
    }

    #[inline(always)]
    fn square(&self) -> Self {
        F::run_outlined(
            #[inline(always)]
            || {
                let Self { c0: a, c1: b } = self;
                let [c0, c1] = evaluate_products![F; [&a.add_lazy(b), &a.subtract(b)], [&a.double_lazy(), b]];
                Self { c0, c1 }
            },
        )
    }

    #[inline(always)]
    fn select(mask: F::Mask, if_true: &Self, if_false: &Self) -> Self {
        Self {
            c0: F::select(mask, &if_true.c0, &if_false.c0),
            c1: F::select(mask, &if_true.c1, &if_false.c1),
        }
    }

    #[inline(always)]
    fn is_zero(&self) -> F::Mask {
        self.c0.is_zero() & self.c1.is_zero()
    }

    #[inline(always)]
    fn invert(&self) -> Self {
        let factor = self.compute_norm().invert();
        Self { c0: self.c0.multiply(&factor), c1: self.c1.negate().multiply(&factor) }
    }
}
