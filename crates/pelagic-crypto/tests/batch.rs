//! Batch operations in G1 against blst and the single-point operations, under every backend.

mod backends;

use backends::run_with_each_backend;
use blst::MultiPoint;
use blst::min_sig::Signature as OraclePoint;
use pelagic_crypto::batch::*;
use pelagic_crypto::curve::PointError;
use pelagic_crypto::field::{Field, Fp};
use pelagic_crypto::g1::{G1Affine, G1Projective};
use pelagic_crypto::polynomial::SecretPolynomial;
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::{Scalar, SecretScalar};

const ORDER_THREE_POINT: G1Affine = G1Affine { x: Fp::ZERO, y: Fp::from_u64(2) };

fn generate_points(count: usize, rng: &mut RandomGenerator) -> Vec<G1Affine> {
    multiply_generator_secrets(&(0..count).map(|_| SecretScalar::generate(rng)).collect::<Vec<_>>())
}

fn generate_scalars(count: usize, rng: &mut RandomGenerator) -> Vec<Scalar> {
    (0..count).map(|_| Scalar::generate(rng)).collect()
}

/// Returns a curve point that is outside G1 with overwhelming probability.
fn generate_curve_point(rng: &mut RandomGenerator) -> G1Affine {
    loop {
        let x = Fp::from_wide_bytes(&rng.generate_array());
        if let Some(y) = G1Affine::evaluate_curve(&x).compute_square_root() {
            return G1Affine { x, y };
        }
    }
}

fn add_points(left: &G1Affine, right: &G1Affine) -> G1Affine {
    (left.to_projective() + *right).to_affine()
}

/// Returns subgroup points, the identity, small-order points and arbitrary curve points, mixed across lanes.
fn generate_mixed_points(rng: &mut RandomGenerator) -> Vec<G1Affine> {
    let mix_point = |(index, point): (usize, G1Affine)| match index % 7 {
        1 => G1Affine::IDENTITY,
        2 => ORDER_THREE_POINT,
        4 => add_points(&point, &ORDER_THREE_POINT),
        5 => generate_curve_point(rng),
        _ => point,
    };
    let points = generate_points(59, &mut RandomGenerator::from_seed([9; 32]));
    points.into_iter().enumerate().map(mix_point).collect()
}

fn sum_products_with_blst(points: &[G1Affine], scalars: &[Scalar]) -> G1Affine {
    let points: Vec<OraclePoint> =
        points.iter().map(|point| OraclePoint::deserialize(&point.to_uncompressed()).unwrap()).collect();
    let scalars: Vec<u8> = scalars.iter().flat_map(|scalar| scalar.to_bytes().into_iter().rev()).collect();
    G1Affine::from_uncompressed(&points.mult(&scalars, 255).to_signature().serialize()).unwrap()
}

fn sum_products_naively(points: &[G1Affine], scalars: &[Scalar]) -> G1Projective {
    points.iter().zip(scalars).map(|(point, scalar)| point.multiply_public_vartime(scalar)).sum()
}

fn borrow_rows(rows: &[Vec<G1Affine>]) -> Vec<&[G1Affine]> {
    rows.iter().map(Vec::as_slice).collect()
}

#[test]
fn multi_scalar_multiplication_matches_blst() {
    let mut rng = RandomGenerator::from_seed([1; 32]);
    let points = generate_points(4097, &mut rng);
    let weights = (0..4097).map(|_| Scalar::generate_weight(&mut rng)).collect();
    for scalars in [generate_scalars(4097, &mut rng), weights] {
        for count in (1..=18).chain([33, 100, 267, 1024, 4096, 4097]) {
            let (points, scalars) = (&points[..count], &scalars[..count]);
            let expected = sum_products_with_blst(points, scalars);
            run_with_each_backend(|| assert_eq!(sum_products_vartime(points, scalars).to_affine(), expected));
        }
    }
}

#[test]
fn multi_scalar_multiplication_handles_exceptional_points_in_any_pass() {
    let mut rng = RandomGenerator::from_seed([24; 32]);
    let (mut points, mut scalars) = (generate_points(1500, &mut rng), generate_scalars(1500, &mut rng));
    // Two equal terms meet in a bucket of the windows in which their scalar has a digit.
    let duplicate = points[0];
    for (point, bit) in [(duplicate, 1), (duplicate, 64), (duplicate, 126), (G1Affine::IDENTITY, 1)] {
        points[1] = point;
        scalars[..2].fill(Scalar::from_u128(1 << bit));
        let expected = sum_products_with_blst(&points[2..], &scalars[2..]);
        let expected = (duplicate.to_projective() + point).multiply_public_vartime(&scalars[0]) + expected;
        run_with_each_backend(|| assert_eq!(sum_products_vartime(&points, &scalars), expected));
    }
}

#[test]
fn large_multi_scalar_multiplication_matches_blst() {
    let mut rng = RandomGenerator::from_seed([25; 32]);
    let points = generate_points(16385, &mut rng);
    let mut scalars = generate_scalars(points.len(), &mut rng);
    // Repeated scalars fill several chains of one bucket.
    scalars[..300].fill(-Scalar::from_u128(u128::MAX));
    scalars[300..600].fill(Scalar::ZERO);
    for count in [2559, 2560, 16384, 16385] {
        let (points, scalars) = (&points[..count], &scalars[..count]);
        let expected = sum_products_with_blst(points, scalars);
        run_with_each_backend(|| assert_eq!(sum_products_vartime(points, scalars).to_affine(), expected));
    }
}

#[test]
fn large_multi_scalar_multiplication_handles_exceptional_points() {
    let mut rng = RandomGenerator::from_seed([26; 32]);
    let (mut points, mut scalars) = (generate_points(2600, &mut rng), generate_scalars(2600, &mut rng));
    let (first, remainder) = (points[0], sum_products_with_blst(&points[2..], &scalars[2..]));
    let curve_point = generate_curve_point(&mut rng);
    for point in [first, -first, G1Affine::IDENTITY, ORDER_THREE_POINT, curve_point] {
        for scalar in [Scalar::ONE, Scalar::from_u128(1 << 126), scalars[2]] {
            points[1] = point;
            scalars[..2].fill(scalar);
            let projection = project_to_subgroup(&[add_points(&first, &point)])[0];
            let expected = (projection.multiply_public_vartime(&scalar) + remainder).clear_cofactor();
            run_with_each_backend(|| {
                assert_eq!(sum_products_vartime(&points, &scalars).clear_cofactor(), expected)
            });
        }
    }
}

#[test]
fn multi_scalar_multiplication_handles_extreme_scalars() {
    let points = generate_points(40, &mut RandomGenerator::from_seed([2; 32]));
    let eigenvalue = Scalar::from_u64(0xd201_0000_0001_0000).square();
    let powers = (0..255).step_by(9).map(|exponent| Scalar::from_u64(2).raise_to_power_vartime(&[exponent]));
    let special = [Scalar::ZERO, Scalar::from_u128(u128::MAX), eigenvalue, -eigenvalue];
    for base in powers.chain(special) {
        for scalar in [base, base - Scalar::ONE] {
            let expected = points.iter().copied().sum::<G1Projective>().multiply_public_vartime(&scalar);
            run_with_each_backend(|| assert_eq!(sum_products_vartime(&points, &[scalar; 40]), expected));
        }
    }
}

#[test]
fn multi_scalar_multiplication_handles_equal_opposite_and_identity_points() {
    let mut rng = RandomGenerator::from_seed([3; 32]);
    let (distinct, scalars) = (generate_points(30, &mut rng), generate_scalars(30, &mut rng));
    let point = distinct[0];
    let cases = [
        (vec![], vec![]),
        (vec![point; 30], scalars.clone()),
        (vec![point, -point], vec![scalars[0]; 2]),
        (vec![G1Affine::IDENTITY; 30], scalars.clone()),
        ([&distinct[1..], &[G1Affine::IDENTITY]].concat(), scalars.clone()),
        // The operands become equal only in the second round.
        ([&distinct[..2], &distinct[..2]].concat(), vec![scalars[1]; 4]),
    ];
    for (points, scalars) in cases {
        let expected = sum_products_naively(&points, &scalars);
        run_with_each_backend(|| assert_eq!(sum_products_vartime(&points, &scalars), expected));
    }
}

#[test]
fn column_operations_commute_with_projection() {
    let mut rng = RandomGenerator::from_seed([4; 32]);
    for (row_count, column_count) in [(1, 1), (3, 3), (21, 11), (1, 16), (5, 16), (67, 17), (1026, 2)] {
        let mut rows: Vec<_> = (0..row_count).map(|_| generate_points(column_count, &mut rng)).collect();
        rows[0][0] = ORDER_THREE_POINT;
        rows[row_count / 2][column_count / 2] = generate_curve_point(&mut rng);
        rows[row_count / 3][column_count - 1] = G1Affine::IDENTITY;
        let scalars = generate_scalars(row_count, &mut rng);
        let columns: Vec<Vec<G1Affine>> =
            (0..column_count).map(|column| rows.iter().map(|row| row[column]).collect()).collect();
        let expected_sums: Vec<_> =
            columns.iter().map(|column| column.iter().copied().sum::<G1Projective>().to_affine()).collect();
        let expected_combinations: Vec<_> = columns
            .iter()
            .map(|column| sum_products_naively(&project_to_subgroup(column), &scalars).to_affine())
            .collect();
        run_with_each_backend(|| {
            assert_eq!(sum_columns_vartime(&borrow_rows(&rows)), expected_sums);
            let combinations = combine_columns_vartime(&borrow_rows(&rows), &scalars);
            assert_eq!(project_to_subgroup(&combinations), expected_combinations);
        });
    }
}

#[test]
fn commitments_evaluate_to_the_public_shares() {
    let mut rng = RandomGenerator::from_seed([5; 32]);
    for (coefficient_count, member_count) in
        [(1, 4), (2, 1), (3, 4), (8, 17), (9, 9), (17, 5), (10, 0), (267, 400)]
    {
        let polynomial =
            SecretPolynomial::generate(SecretScalar::generate(&mut rng), coefficient_count, &mut rng);
        let commitments = multiply_generator_secrets(polynomial.get_coefficients());
        let shares: Vec<_> = (0..member_count).map(|index| polynomial.evaluate_share(index)).collect();
        let expected = multiply_generator_secrets(&shares);
        run_with_each_backend(|| {
            assert_eq!(evaluate_public_shares_vartime(&commitments, member_count), expected)
        });
    }
}

#[test]
fn polynomial_evaluation_is_exact_for_any_curve_points() {
    let points = generate_mixed_points(&mut RandomGenerator::from_seed([6; 32]));
    let polynomials: Vec<&[G1Affine]> = points.chunks_exact(5).collect();
    let evaluate_naively = |polynomial: &[G1Affine], index: u16| {
        let step =
            |value: G1Projective, point: &G1Affine| value.multiply_u64_vartime(u64::from(index) + 1) + *point;
        polynomial.iter().rev().fold(G1Projective::IDENTITY, step).to_affine()
    };
    for index in (0..70).chain([254, 255, 340, 383, 399, 999, u16::MAX - 1, u16::MAX]) {
        let expected: Vec<_> =
            polynomials.iter().map(|polynomial| evaluate_naively(polynomial, index)).collect();
        run_with_each_backend(|| assert_eq!(evaluate_polynomials_vartime(&polynomials, index), expected));
    }
    let expected: Vec<_> = (0..70).map(|index| evaluate_naively(&points, index)).collect();
    run_with_each_backend(|| assert_eq!(evaluate_public_shares_vartime(&points, 70), expected));
}

#[test]
fn lone_polynomial_has_the_same_projection_as_in_a_batch() {
    let mut rng = RandomGenerator::from_seed([12; 32]);
    let points = [generate_mixed_points(&mut rng), generate_points(208, &mut rng)].concat();
    for (coefficient_count, index) in [(63, 2), (64, 0), (65, u16::MAX), (267, 2), (267, 399)] {
        let polynomial = &points[..coefficient_count];
        let expected = project_to_subgroup(&evaluate_polynomials_vartime(&[polynomial; 2], index)[..1]);
        run_with_each_backend(|| {
            assert_eq!(project_to_subgroup(&evaluate_polynomials_vartime(&[polynomial], index)), expected);
        });
    }
}

#[test]
fn subgroup_check_matches_blst() {
    let points = generate_mixed_points(&mut RandomGenerator::from_seed([7; 32]));
    let is_member = |point: &G1Affine| {
        OraclePoint::deserialize(&point.to_uncompressed()).is_ok_and(|point| point.subgroup_check())
    };
    let expected: Vec<bool> = points.iter().map(is_member).collect();
    assert_eq!(expected[..7], [true, true, false, true, false, false, true]);
    run_with_each_backend(|| assert_eq!(check_subgroup_membership(&points), expected));
}

#[test]
fn projection_removes_exactly_the_small_order_component() {
    let mut rng = RandomGenerator::from_seed([8; 32]);
    let points = generate_points(11, &mut rng);
    let curve_point = generate_curve_point(&mut rng);
    let torsion = add_points(&curve_point, &-project_to_subgroup(&[curve_point])[0]);
    assert!(!torsion.is_identity() && torsion.to_projective().clear_cofactor().is_identity());
    let offsets = [ORDER_THREE_POINT, torsion, G1Affine::IDENTITY];
    let shifted: Vec<_> =
        points.iter().zip(offsets.iter().cycle()).map(|(point, offset)| add_points(point, offset)).collect();
    let mut others = points.clone();
    (others[2], others[9]) = (-points[2], G1Affine::IDENTITY);
    run_with_each_backend(|| {
        assert_eq!(project_to_subgroup(&shifted), points);
        assert_eq!(project_to_subgroup(&offsets), [G1Affine::IDENTITY; 3]);
        let expected: Vec<bool> = (0..11).map(|index| index != 2 && index != 9).collect();
        assert_eq!(compare_projections(&shifted, &others), expected);
        assert_eq!(compare_projections(&offsets, &[G1Affine::IDENTITY; 3]), [true; 3]);
    });
}

#[test]
fn batch_decoders_agree_with_single_point_decoders() {
    let mut rng = RandomGenerator::from_seed([10; 32]);
    let points = generate_mixed_points(&mut rng);
    let compressed: Vec<_> = points.iter().map(G1Affine::to_compressed).collect();
    let mut candidates: Vec<[u8; 48]> = (0..96).map(|_| rng.generate_array()).collect();
    candidates
        .extend((0..8).map(|flags| std::array::from_fn(|offset| if offset == 0 { flags << 5 } else { 0 })));
    candidates.push(std::array::from_fn(|offset| if offset == 0 { 0x9f } else { 0xff }));
    assert!(
        candidates
            .iter()
            .any(|bytes| G1Affine::from_compressed_unchecked(bytes) == Err(PointError::NotOnCurve))
    );
    run_with_each_backend(|| {
        assert_eq!(decompress_points_unchecked(&compressed).unwrap(), points);
        for (index, candidate) in candidates.iter().enumerate() {
            let position = index % 11;
            let mut encodings = compressed[..11].to_vec();
            encodings[position] = *candidate;
            let decoded = decompress_points_unchecked(&encodings).map(|points| points[position]);
            assert_eq!(decoded, G1Affine::from_compressed_unchecked(candidate));
        }
    });
}

fn compress_points(points: &[G1Affine]) -> Vec<[u8; 48]> {
    points.iter().map(G1Affine::to_compressed).collect()
}

#[test]
fn hints_decode_any_number_of_curve_points() {
    let rng = &mut RandomGenerator::from_seed([20; 32]);
    let mut points: Vec<_> = (0..71).map(|_| generate_curve_point(rng)).collect();
    (points[5], points[69]) = (ORDER_THREE_POINT, G1Affine::IDENTITY);
    run_with_each_backend(|| {
        for count in 0..=points.len() {
            let (encodings, mut hints) =
                (compress_points(&points[..count]), compute_point_hints(&points[..count]));
            assert_eq!(decompress_hinted_points_unchecked(&encodings, &hints).unwrap(), points[..count]);
            hints.push([0; 48]);
            assert_eq!(decompress_hinted_points_unchecked(&encodings, &hints), Err(PointError::InvalidHint));
        }
    });
}

#[test]
fn hints_reject_each_wrong_sign_bit_and_each_wrong_hint() {
    let points = generate_points(44, &mut RandomGenerator::from_seed([21; 32]));
    let original = [compress_points(&points), compute_point_hints(&points)].concat();
    let get_error = |index: usize, edit: &dyn Fn(&mut [u8; 48])| {
        let mut fields = original.clone();
        edit(&mut fields[index]);
        decompress_hinted_points_unchecked(&fields[..44], &fields[44..]).unwrap_err()
    };
    let add_modulus = |bytes: &mut [u8; 48]| {
        let mut carry = true;
        for (byte, term) in bytes.iter_mut().zip(Fp::ONE.negate().to_bytes()).rev() {
            (*byte, carry) = byte.carrying_add(term, carry);
        }
    };
    run_with_each_backend(|| {
        for index in 0..44 {
            assert_eq!(get_error(index, &|bytes| bytes[0] ^= 0x20), PointError::InvalidHint);
            assert_eq!(get_error(index, &|bytes| bytes[47] ^= 1), PointError::InvalidHint);
            assert_eq!(get_error(index, &|bytes| bytes[0] = 0), PointError::InvalidFlags { flags: 0 });
            assert_eq!(
                get_error(index, &|bytes| *bytes = G1Affine::IDENTITY.to_compressed()),
                PointError::Identity
            );
        }
        for index in 44..55 {
            let negate = |bytes: &mut [u8; 48]| *bytes = Fp::from_bytes(bytes).unwrap().negate().to_bytes();
            assert_eq!(get_error(index, &|bytes| bytes[47] ^= 1), PointError::InvalidHint);
            assert_eq!(get_error(index, &negate), PointError::InvalidHint);
            assert_eq!(get_error(index, &add_modulus), PointError::InvalidHint);
        }
    });
}

#[test]
fn a_degenerate_group_in_any_lane_invalidates_the_hints() {
    let points = generate_points(44, &mut RandomGenerator::from_seed([22; 32]));
    let [a, b, c] = [points[0], points[1], points[2]];
    let [negated_a, negated_b] = [a, b].map(|point| G1Affine { y: point.y.negate(), ..point });
    run_with_each_backend(|| {
        for start in (0..44).step_by(4) {
            for (group, is_valid) in [
                ([a, b, negated_a, negated_b], false),
                ([a, negated_a, b, c], false),
                ([b, c, a, negated_a], false),
                ([a, b, negated_a, c], false),
                ([a, a, b, c], true),
            ] {
                let mut points = points.clone();
                points[start..][..4].copy_from_slice(&group);
                let verdict = decompress_hinted_points_unchecked(
                    &compress_points(&points),
                    &compute_point_hints(&points),
                );
                assert_eq!(verdict, if is_valid { Ok(points) } else { Err(PointError::InvalidHint) });
            }
        }
    });
}

#[test]
fn interpolation_inverts_evaluation() {
    let rng = &mut RandomGenerator::from_seed([23; 32]);
    for degree in [0, 1, 2, 3, 266] {
        let secret = SecretScalar::generate(rng);
        let expected = SecretPolynomial::generate(secret.clone(), usize::from(degree) + 1, rng);
        let values = [secret].into_iter().chain((0..degree).map(|index| expected.evaluate_share(index)));
        assert_eq!(
            SecretPolynomial::interpolate(values.collect()).get_coefficients(),
            expected.get_coefficients()
        );
    }
}

#[test]
fn secret_multiplication_matches_blst() {
    let mut rng = RandomGenerator::from_seed([11; 32]);
    let (points, secret) = (generate_points(11, &mut rng), SecretScalar::generate(&mut rng));
    let multiply = |point: G1Affine| sum_products_with_blst(&[point], &[secret.declassify()]);
    run_with_each_backend(|| {
        assert!(
            multiply_points_secret(&points, &secret).into_iter().eq(points.iter().copied().map(multiply))
        );
        let products = multiply_generator_secrets(&[secret.clone(), SecretScalar::from_public(Scalar::ZERO)]);
        assert_eq!(products, [multiply(G1Affine::GENERATOR), G1Affine::IDENTITY]);
    });
}

#[test]
fn empty_inputs_give_empty_outputs() {
    run_with_each_backend(|| {
        assert_eq!(decompress_points_unchecked(&[]), Ok(vec![]));
        assert_eq!(combine_columns_vartime(&[], &[]), []);
        assert_eq!(sum_columns_vartime(&[]), []);
        assert_eq!(evaluate_polynomials_vartime(&[], 0), []);
        assert_eq!(evaluate_public_shares_vartime(&[], 1), [G1Affine::IDENTITY]);
        assert_eq!(project_to_subgroup(&[]), []);
    });
}

/// The coefficients of consecutive members are binomial, so pairs of rows share every window.
#[test]
fn columns_of_shares_combine_to_their_secrets() {
    let mut rng = RandomGenerator::from_seed([14; 32]);
    let polynomials: Vec<_> = (0..16)
        .map(|_| SecretPolynomial::generate(SecretScalar::generate(&mut rng), 267, &mut rng))
        .collect();
    let commit_all = |get_scalar: &dyn Fn(&SecretPolynomial) -> SecretScalar| {
        multiply_generator_secrets(&polynomials.iter().map(get_scalar).collect::<Vec<_>>())
    };
    let expected = commit_all(&|polynomial| polynomial.get_coefficients()[0].clone());
    for indices in [
        (0..267).collect::<Vec<u16>>(),
        (0..269).filter(|index| index % 150 != 0).collect(),
        (0..400).filter(|index| index % 3 != 1).collect(),
    ] {
        let rows: Vec<_> =
            indices.iter().map(|&index| commit_all(&|polynomial| polynomial.evaluate_share(index))).collect();
        run_with_each_backend(|| {
            assert_eq!(interpolate_columns_vartime(&borrow_rows(&rows), &indices).unwrap(), expected);
        });
    }
}

#[test]
fn generator_multiples_match_blst() {
    let mut rng = RandomGenerator::from_seed([15; 32]);
    let edge_cases = [0, 1, 16, 17, u128::MAX].map(Scalar::from_u128);
    let scalars: Vec<_> = edge_cases
        .into_iter()
        .flat_map(|scalar| [scalar, -scalar])
        .chain((0..50).map(|_| Scalar::generate(&mut rng)))
        .collect();
    let multiply_with_blst = |scalar: &Scalar| {
        blst::min_pk::SecretKey::from_bytes(&scalar.to_bytes())
            .map_or(G1Affine::IDENTITY.to_compressed(), |key| key.sk_to_pk().compress())
    };
    let secrets: Vec<_> = scalars.iter().copied().map(SecretScalar::from_public).collect();
    run_with_each_backend(|| {
        assert!(
            multiply_generator_secrets(&secrets)
                .iter()
                .map(G1Affine::to_compressed)
                .eq(scalars.iter().map(multiply_with_blst))
        );
    });
}

#[test]
fn evaluates_polynomials_whose_horner_steps_add_equal_or_opposite_points() {
    let commit = |factor: u64| G1Projective::GENERATOR.multiply_u64_vartime(factor).to_affine();
    let cases = [
        ([commit(7), commit(5), commit(1)], commit(57)),
        ([commit(7), -commit(5), commit(1)], commit(7)),
        ([-commit(30), commit(1), commit(1)], G1Affine::IDENTITY),
        ([commit(7), G1Affine::IDENTITY, commit(1)], commit(32)),
        ([commit(7), commit(1), ORDER_THREE_POINT], commit(12)),
    ];
    let ordinary = [commit(1); 3];
    run_with_each_backend(|| {
        for (polynomial, expected) in cases {
            let values = evaluate_polynomials_vartime(&[&ordinary, &polynomial, &ordinary], 4);
            assert_eq!(project_to_subgroup(&values), [commit(31), expected, commit(31)]);
        }
    });
}

/// An identity or a point of small order would send its whole vector to the complete formulas.
#[test]
fn subgroup_check_rejects_points_of_large_order_in_every_lane() {
    let mut rng = RandomGenerator::from_seed([16; 32]);
    let mut points = generate_points(48, &mut rng);
    for chunk in points.chunks_mut(6) {
        (chunk[0], chunk[3]) = (add_points(&chunk[0], &ORDER_THREE_POINT), generate_curve_point(&mut rng));
    }
    let expected: Vec<bool> = (0..48).map(|index| index % 3 != 0).collect();
    run_with_each_backend(|| assert_eq!(check_subgroup_membership(&points), expected));
}
