//! Scalar arithmetic against big integers, and Shamir interpolation.

mod backends;

use backends::run_with_each_backend;
use num_bigint::BigUint;
use pelagic_crypto::polynomial::{InterpolationError, SecretPolynomial, compute_lagrange_coefficients};
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::{Scalar, SecretScalar};

fn compute_group_order() -> BigUint {
    let parameter = BigUint::from(0xd201_0000_0001_0000u64);
    parameter.pow(4) - parameter.pow(2) + 1u8
}

fn encode_integer<const SIZE: usize>(value: &BigUint) -> [u8; SIZE] {
    let (digits, mut bytes) = (value.to_bytes_be(), [0; SIZE]);
    bytes[SIZE - digits.len()..].copy_from_slice(&digits);
    bytes
}

fn to_integer(scalar: Scalar) -> BigUint {
    BigUint::from_bytes_be(&scalar.to_bytes())
}

/// Returns values with long carry chains in both the canonical and the Montgomery form, and random values.
fn generate_operands() -> Vec<(BigUint, Scalar)> {
    let (order, mut rng) = (compute_group_order(), RandomGenerator::from_seed([1; 32]));
    let radix_inverse = (BigUint::from(1u8) << 256u32).modinv(&order).unwrap();
    let mut values = Vec::new();
    for exponent in 0..255u32 {
        let power = BigUint::from(1u8) << exponent;
        for value in [&power - 1u8, &order - &power, power] {
            values.extend([&value * &radix_inverse % &order, value]);
        }
        values.push(BigUint::from_bytes_be(&rng.generate_array::<48>()) % &order);
    }
    values
        .into_iter()
        .map(|value| (value.clone(), Scalar::from_bytes(&encode_integer(&value)).unwrap()))
        .collect()
}

#[test]
fn arithmetic_matches_big_integers() {
    let (order, operands) = (compute_group_order(), generate_operands());
    for (index, (a, left)) in operands.iter().enumerate() {
        assert_eq!(to_integer(-*left), (&order - a) % &order);
        for (b, right) in operands.iter().skip(index % 59).step_by(59) {
            assert_eq!(to_integer(*left + right), (a + b) % &order);
            assert_eq!(to_integer(*left - right), (a + &order - b) % &order);
            assert_eq!(to_integer(*left * right), a * b % &order);
        }
    }
}

#[test]
fn inversion_matches_big_integers() {
    let order = compute_group_order();
    for (integer, scalar) in generate_operands() {
        assert_eq!(scalar.invert().map(to_integer), integer.modinv(&order), "{scalar:?}");
        assert!(scalar.invert().is_none_or(|inverse| inverse * scalar == Scalar::ONE));
    }
}

#[test]
fn decoding_rejects_values_from_the_group_order_on() {
    let order = compute_group_order();
    assert_eq!(Scalar::from_bytes(&encode_integer(&(&order - 1u8))), Some(-Scalar::ONE));
    for bytes in [encode_integer(&order), encode_integer(&(&order + 1u8)), [0xff; 32]] {
        assert_eq!(Scalar::from_bytes(&bytes), None);
        assert_eq!(SecretScalar::from_bytes(&bytes), None);
    }
}

#[test]
fn wide_reduction_matches_big_integers() {
    let (order, mut rng) = (compute_group_order(), RandomGenerator::from_seed([2; 32]));
    let edge_cases = [[0; 64], [0xff; 64], encode_integer(&order), encode_integer(&(&order << 256u32))];
    for bytes in edge_cases.into_iter().chain((0..500).map(|_| rng.generate_array())) {
        assert_eq!(to_integer(Scalar::from_wide_bytes(&bytes)), BigUint::from_bytes_be(&bytes) % &order);
    }
}

#[test]
fn weights_consist_of_two_64_bit_halves() {
    let (eigenvalue, mut rng) =
        (BigUint::from(0xd201_0000_0001_0000u64).pow(2), RandomGenerator::from_seed([3; 32]));
    let weights: Vec<BigUint> = (0..64).map(|_| to_integer(Scalar::generate_weight(&mut rng))).collect();
    assert_eq!(weights.iter().map(|weight| (weight % &eigenvalue).bits()).max(), Some(64));
    assert_eq!(weights.iter().map(|weight| (weight / &eigenvalue).bits()).max(), Some(64));
}

#[test]
fn debug_output_redacts_secrets() {
    let secret = SecretScalar::from_public(Scalar::from_u64(0xabcdef));
    let polynomial = SecretPolynomial::generate(secret, 1, &mut RandomGenerator::from_seed([4; 32]));
    assert_eq!(format!("{:?}", polynomial.get_coefficients()), "[SecretScalar(redacted)]");
}

fn interpolate_secret(polynomial: &SecretPolynomial, indices: &[u16]) -> SecretScalar {
    let coefficients = compute_lagrange_coefficients(indices).unwrap();
    indices.iter().zip(&coefficients).map(|(&index, weight)| &polynomial.evaluate_share(index) * weight).sum()
}

#[test]
fn threshold_shares_interpolate_the_secret_and_fewer_do_not() {
    run_with_each_backend(check_interpolation);
}

fn check_interpolation() {
    let mut rng = RandomGenerator::from_seed([5; 32]);
    for (member_count, threshold) in
        [(1, 1), (4, 3), (5, 4), (400, 267), (400, 400), (1000, 667), (65536, 40)]
    {
        let secret = SecretScalar::generate(&mut rng);
        let polynomial = SecretPolynomial::generate(secret.clone(), threshold, &mut rng);
        let ascending: Vec<u16> = (0..member_count).map(|index: u32| index as u16).collect();
        let descending: Vec<u16> = ascending.iter().rev().copied().collect();
        let mut shuffled = ascending.clone();
        shuffled.sort_by_cached_key(|_| rng.generate_u64());
        for indices in [ascending, descending, shuffled] {
            assert_eq!(interpolate_secret(&polynomial, &indices[..threshold]), secret);
            if threshold > 1 {
                assert_ne!(interpolate_secret(&polynomial, &indices[..threshold - 1]), secret);
            }
        }
    }
}

#[test]
fn no_index_receives_the_secret() {
    let mut rng = RandomGenerator::from_seed([6; 32]);
    let secret = SecretScalar::generate(&mut rng);
    let polynomial = SecretPolynomial::generate(secret.clone(), 2, &mut rng);
    assert!((0..=u16::MAX).all(|index| polynomial.evaluate_share(index) != secret));
    assert_eq!(interpolate_secret(&polynomial, &[u16::MAX, 0]), secret);
}

#[test]
fn interpolation_rejects_duplicate_and_missing_indices() {
    assert_eq!(compute_lagrange_coefficients(&[]), Err(InterpolationError::NoIndices));
    assert_eq!(compute_lagrange_coefficients(&[7, 0, 9, 7]), Err(InterpolationError::DuplicateIndex(7)));
}
