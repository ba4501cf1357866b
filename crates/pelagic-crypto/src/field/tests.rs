//! Compares each backend with big integers on boundary and random values.

use alloc::vec::Vec;

use num_bigint::BigUint;

use super::{Backend, Field, Fp, Fp2, SignedSum, wide};
use crate::random::RandomGenerator;

fn to_integer(limbs: &[u64]) -> BigUint {
    limbs.iter().rev().fold(BigUint::ZERO, |integer, &limb| (integer << 64) + limb)
}

fn to_limbs(integer: &BigUint) -> [u64; 6] {
    core::array::from_fn(|index| integer.iter_u64_digits().nth(index).unwrap_or(0))
}

/// Returns 0, 1, powers of two, runs of ones and random values, their negations, and each of these again as a
/// Montgomery form.
fn generate_elements() -> Vec<Fp> {
    let mut rng = RandomGenerator::from_seed([1; 32]);
    let mut integers: Vec<_> = (0..381)
        .map(|bit| BigUint::from(1u8) << bit)
        .flat_map(|power: BigUint| [&power - 1u8, power])
        .collect();
    integers.extend(
        (0..500).map(|_| BigUint::from_bytes_be(&rng.generate_array::<64>()) % to_integer(&Fp::MODULUS)),
    );
    let forms = integers
        .iter()
        .map(to_limbs)
        .flat_map(|limbs| [Fp::from_canonical_limbs(&limbs), Fp::from_montgomery_limbs_unchecked(limbs)]);
    forms.flat_map(|element| [element, element.negate()]).collect()
}

#[inline(always)]
fn compare_with_integers<F: Backend>() {
    let modulus = to_integer(&Fp::MODULUS);
    let assert_congruent = |actual: F, expected: BigUint| {
        assert_eq!(actual.to_fp(), Fp::from_canonical_limbs(&to_limbs(&(expected % &modulus))));
    };
    let elements = generate_elements();
    let mut rng = RandomGenerator::from_seed([2; 32]);
    for (index, left) in elements.iter().enumerate() {
        let random_index = rng.generate_u64() as usize % elements.len();
        for right in [index, index ^ 1, index % 12, random_index].map(|index| &elements[index]) {
            let (a, b) = (to_integer(&left.to_canonical_limbs()), to_integer(&right.to_canonical_limbs()));
            let (x, y) = (F::from_fp(left), F::from_fp(right));
            assert_congruent(x.add(&y), &a + &b);
            assert_congruent(x.subtract(&y), &a + &modulus - &b);
            assert_congruent(x.negate().subtract(&y.negate()), &b + &modulus - &a);
            assert_congruent(x.multiply(&y), &a * &b);
            assert_congruent(x.square(), &a * &a);
            assert_eq!(bool::from(x.is_equal(&y)), a == b);

            // The limits of F2, in each batch size that has its own schedule.
            let mut longest = F::sum_products([(&x, &y); 14]);
            F::accumulate_element(&mut longest, &x);
            let largest = x.multiply_small::<64>().double().negate().multiply_wide(&y.multiply_small::<64>());
            let (longest_value, largest_value) = (&a * &b * 14u8 + &a, (&modulus - &a) * &b * 8192u16);
            assert_congruent(F::reduce([longest])[0], longest_value.clone());
            assert_congruent(F::reduce([longest, largest])[1], largest_value.clone());
            assert_congruent(F::reduce([largest, largest, longest])[2], longest_value);
            assert_congruent(
                F::reduce([longest, longest, longest, longest, longest, largest])[5],
                largest_value,
            );
            let (x3, y3) = (x.double_lazy().add_lazy(&x), y.double_lazy().add_lazy(&y));
            let (x4, y4) = (x3.add_lazy(&x), y3.add_lazy(&y));
            assert_congruent(x3.multiply(&y3), &a * &b * 9u8);
            assert_congruent(x3.square(), &a * &a * 9u8);
            assert_congruent(F::add_two_products([(&x4, &y), (&y4, &x)]), &a * &b * 8u8);
            assert_congruent(F::add_two_products([(&x3, &y.double_lazy()), (&y, &x3)]), &a * &b * 9u8);
            let mut powers = [x3, y];
            F::square_repeatedly(&mut powers, 3);
            assert_congruent(powers[0], (&a * 3u8).pow(8));
            assert_congruent(powers[1], b.pow(8));
            let mut reduced = [Fp2::ZERO];
            let heaviest = F::sum_products([
                (&x.double_lazy().double_lazy(), &y.double_lazy().add_lazy(&y)),
                (&x.double_lazy().add_lazy(&x), &y),
            ]);
            F::reduce_pairs(&[[heaviest, largest]], &mut reduced);
            assert_congruent(reduced[0].c0, &a * &b * 15u8);
            assert_congruent(reduced[0].c1, (&modulus - &a) * &b * 8192u16);
        }
        let x = F::from_fp(left);
        assert_eq!(x.invert().multiply(&x).to_fp(), if *left == Fp::ZERO { Fp::ZERO } else { Fp::ONE });
        assert_eq!(bool::from(x.is_odd()), left.to_bytes()[47] % 2 == 1);
    }
    assert_eq!(F::ZERO.invert().to_fp(), Fp::ZERO);
    assert_eq!(F::ZERO.negate().multiply(&F::ONE).to_fp(), Fp::ZERO);
}

#[test]
fn montgomery_backend_matches_integers() {
    compare_with_integers::<Fp>();
}

#[test]
#[cfg(target_arch = "x86_64")]
fn residue_backend_matches_integers() {
    fn compare_backend<F: Backend>(_: core::marker::PhantomData<F>) {
        F::run_outlined(
            #[inline(always)]
            || compare_with_integers::<F>(),
        );
    }
    if let Some(token) = crate::cpu::IfmaToken::acquire() {
        compare_backend(super::rns::unlock_backend(token));
    }
}

#[test]
fn portable_sums_match_selected_instructions() {
    for pair in generate_elements().windows(2) {
        let mut sum = [0; 12];
        for _ in 0..15 {
            wide::accumulate_product(
                &mut sum,
                pair[0].get_montgomery_limbs(),
                pair[1].get_montgomery_limbs(),
            );
        }
        assert_eq!(sum, Fp::sum_products([(&pair[0], &pair[1]); 15]));
        assert_eq!(&wide::reduce_sum(&sum), Fp::reduce([sum])[0].get_montgomery_limbs());
    }
}

#[test]
#[cfg(target_arch = "x86_64")]
fn assembly_matches_portable_functions() {
    use super::adx;
    for elements in generate_elements().windows(4) {
        let [a, b, c, d] = [0, 1, 2, 3].map(|index| elements[index].get_montgomery_limbs());
        assert_eq!(adx::add(a, c), wide::add(a, c));
        assert_eq!(adx::subtract(a, c), wide::subtract(a, c));
        assert_eq!(adx::multiply(a, c), wide::multiply(a, c));
        assert_eq!(adx::square_repeatedly(a, 2), wide::square_repeatedly(a, 2));
        assert_eq!(adx::add_two_products(a, b, c, d), wide::add_two_products(a, b, c, d));
        let [mut actual, mut expected, term] = [Fp::multiply_wide(&elements[1], &elements[3]); 3];
        adx::store_product(&mut actual, a, c);
        wide::store_product(&mut expected, a, c);
        adx::subtract_wide(&mut actual, &term);
        wide::subtract_wide(&mut expected, &term);
        assert_eq!(actual, expected);
        assert_eq!(adx::reduce_signed_sum_vartime(&actual), wide::reduce_signed_sum_vartime(&expected));
        adx::add_wide(&mut actual, &term);
        wide::add_wide(&mut expected, &term);
        assert_eq!(actual, expected);
    }
}

#[test]
fn signed_sums_reduce_over_their_whole_range() {
    let largest = Fp::from_montgomery_limbs_unchecked(to_limbs(&(to_integer(&Fp::MODULUS) - 1u8)));
    for element in generate_elements().iter().chain([&largest]) {
        let [mut term, mut positive, mut negative] = [SignedSum::ZERO; 3];
        term.set_product(element, &largest);
        let mut expected = Fp::ZERO;
        for _ in 0..38 {
            expected = expected.add(&element.multiply(&largest));
            assert_eq!(positive.add(&term).reduce_vartime(), expected);
            assert_eq!(negative.subtract(&term).reduce_vartime(), expected.negate());
        }
    }
}

#[test]
fn encodings_match_integers() {
    let modulus = to_integer(&Fp::MODULUS);
    let radix_inverse = (BigUint::from(1u8) << 384u32).modinv(&modulus).unwrap();
    for element in generate_elements() {
        let expected = to_integer(element.get_montgomery_limbs()) * &radix_inverse % &modulus;
        assert_eq!(BigUint::from_bytes_be(&element.to_bytes()), expected);
        assert_eq!(Fp::from_bytes(&element.to_bytes()), Some(element));
        assert_eq!(element.is_lexicographically_largest(), expected > &modulus / 2u8);
    }
    assert_eq!(Fp::from_bytes(&modulus.to_bytes_be().try_into().unwrap()), None);
    let expected = BigUint::from_bytes_be(&[0xff; 64]) % &modulus;
    assert_eq!(Fp::from_wide_bytes(&[0xff; 64]).to_canonical_limbs(), to_limbs(&expected));
}

#[test]
fn square_roots_exist_exactly_for_squares() {
    for pair in generate_elements().windows(2).step_by(37).skip(1) {
        let square = pair[0].square();
        assert_eq!(square.compute_square_root().map(|root| root.square()), Some(square));
        assert_eq!(square.negate().compute_square_root(), None);
        for (c0, c1) in [(pair[0], pair[1]), (pair[0], Fp::ZERO), (Fp::ZERO, pair[1])] {
            let square = Fp2 { c0, c1 }.square();
            assert_eq!(square.compute_square_root_vartime().map(|root| root.square()), Some(square));
            assert_eq!(square.multiply_by_twist().compute_square_root_vartime(), None);
        }
    }
    assert_eq!(Fp2::ZERO.compute_square_root_vartime(), Some(Fp2::ZERO));
}
