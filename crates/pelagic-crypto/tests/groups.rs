//! Checks G1 and G2 arithmetic and decoding against blst and the group laws.

mod backends;

use backends::run_with_each_backend;
use blst::{BLST_ERROR, min_pk, min_sig};
use pelagic_crypto::bls::{PointError, PublicKey, Signature, UncheckedSignature};
use pelagic_crypto::curve::{Affine, CURVE_PARAMETER};
use pelagic_crypto::field::{Field, Fp};
use pelagic_crypto::g1::{G1Affine, G1Projective};
use pelagic_crypto::g2::{G2Affine, G2Projective};
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::{Scalar, SecretScalar};

const ORDER_THREE_POINT: G1Affine = Affine { x: Fp::ZERO, y: Fp::from_u64(2) };

/// Nonzero scalars around the boundaries of the windows and of the GLV split, then random ones.
fn generate_scalars() -> Vec<Scalar> {
    let mut rng = RandomGenerator::from_seed([4; 32]);
    let divisor = Scalar::from_u64(CURVE_PARAMETER).square();
    let mut scalars: Vec<_> = (1..35).map(Scalar::from_u64).collect();
    for boundary in
        [divisor, divisor + divisor, Scalar::from_u128(1 << 127), Scalar::from_u128(u128::MAX), -divisor]
    {
        scalars.extend([boundary - Scalar::ONE, boundary, boundary + Scalar::ONE]);
    }
    scalars.push(-Scalar::ONE);
    scalars.extend((0..50).map(|_| Scalar::generate(&mut rng)));
    scalars
}

fn encode_modulus() -> Vec<u8> {
    Fp::MODULUS.iter().rev().flat_map(|limb| limb.to_be_bytes()).collect()
}

macro_rules! define_group_tests {
    ($module:ident, $affine:ident, $projective:ident, $blst:ident, $size:literal) => {
        mod $module {
            use super::*;

            #[test]
            fn multiplication_matches_blst() {
                run_with_each_backend(|| {
                    for scalar in generate_scalars() {
                        let expected = $blst::SecretKey::from_bytes(&scalar.to_bytes()).unwrap().sk_to_pk();
                        let product =
                            $projective::multiply_generator_secret(&SecretScalar::from_public(scalar));
                        assert_eq!(product.to_affine().to_uncompressed(), expected.serialize());
                        assert_eq!($affine::from_compressed(&expected.compress()), Ok(product.to_affine()));
                        assert_eq!($projective::multiply_generator_vartime(&scalar), product);
                    }
                    let zero = SecretScalar::from_public(Scalar::ZERO);
                    assert!($projective::multiply_generator_secret(&zero).is_identity());
                    assert!($projective::multiply_generator_vartime(&Scalar::ZERO).is_identity());
                    assert!($projective::IDENTITY.multiply_public_vartime(&-Scalar::ONE).is_identity());
                });
            }

            #[test]
            fn addition_is_complete() {
                let multiply = |factor: i64| {
                    let multiple = $projective::GENERATOR.multiply_u64_vartime(factor.unsigned_abs());
                    if factor < 0 { -multiple } else { multiple }
                };
                for (left, right) in (-3..=3).flat_map(|left| (-3..=3).map(move |right| (left, right))) {
                    assert_eq!(multiply(left) + multiply(right), multiply(left + right));
                    assert_eq!(multiply(left) - multiply(right).to_affine(), multiply(left - right));
                    assert_eq!(multiply(left) == multiply(right), left == right);
                }
                let points = [2, 0, -5, 0].map(multiply);
                assert_eq!($projective::normalize_batch(&points), points.map(|point| point.to_affine()));
            }

            /// Covers all flag combinations, x = 0, x >= p, x off the curve and x outside the subgroup.
            #[test]
            fn compressed_decoder_matches_blst_and_is_canonical() {
                run_with_each_backend(|| {
                    let mut rng = RandomGenerator::from_seed([5; 32]);
                    let mut inputs = vec![[0; $size], [0xff; $size], $affine::GENERATOR.to_compressed()];
                    for offset in (0..$size).step_by(48) {
                        let (mut modulus, mut one) = ([0; $size], [0; $size]);
                        modulus[offset..offset + 48].copy_from_slice(&encode_modulus());
                        one[offset + 47] = 1;
                        inputs.extend([modulus, one]);
                    }
                    for _ in 0..60 {
                        let mut bytes = rng.generate_array::<$size>();
                        bytes[$size - 48] &= 0x1f;
                        inputs.push(bytes);
                    }
                    let mut outside_count = 0;
                    for (mut bytes, flags) in
                        inputs.iter().flat_map(|bytes| (0..8).map(|flags| (*bytes, flags)))
                    {
                        bytes[0] = bytes[0] & 0x1f | flags << 5;
                        let expected = $blst::PublicKey::uncompress(&bytes).and_then(|key| key.validate());
                        let decoded = $affine::from_compressed(&bytes).and_then($affine::reject_identity);
                        let error = decoded.err().map(|error| match error {
                            PointError::NotOnCurve => BLST_ERROR::BLST_POINT_NOT_ON_CURVE,
                            PointError::NotInSubgroup => BLST_ERROR::BLST_POINT_NOT_IN_GROUP,
                            PointError::Identity => BLST_ERROR::BLST_PK_IS_INFINITY,
                            _ => BLST_ERROR::BLST_BAD_ENCODING,
                        });
                        assert_eq!(error, expected.err(), "{}", hex::encode(bytes));
                        outside_count += usize::from(decoded == Err(PointError::NotInSubgroup));
                        if let Ok(point) = $affine::from_compressed_unchecked(&bytes) {
                            assert_eq!(point.to_compressed(), bytes);
                            assert_eq!(
                                $affine::from_uncompressed_unchecked(&point.to_uncompressed()),
                                Ok(point)
                            );
                        }
                    }
                    assert!(outside_count > 20);
                });
            }

            #[test]
            fn uncompressed_decoder_names_each_defect() {
                let (valid, identity) =
                    ($affine::GENERATOR.to_uncompressed(), $affine::IDENTITY.to_uncompressed());
                let decode_modified = |mut bytes: [u8; 2 * $size], offset: usize, replacement: &[u8]| {
                    bytes[offset..offset + replacement.len()].copy_from_slice(replacement);
                    $affine::from_uncompressed(&bytes)
                };
                assert_eq!($affine::from_uncompressed(&identity), Ok($affine::IDENTITY));
                assert_eq!($affine::from_uncompressed(&[0; 2 * $size]), Err(PointError::NotOnCurve));
                for flags in [1, 3, 4, 5, 6, 7] {
                    let expected = Err(PointError::InvalidFlags { flags });
                    assert_eq!(decode_modified(valid, 0, &[valid[0] | flags << 5]), expected);
                    assert_eq!(decode_modified(identity, 0, &[flags << 5]), expected);
                }
                assert_eq!(decode_modified(identity, 0, &[0x41]), Err(PointError::NonCanonicalIdentity));
                for offset in 1..2 * $size {
                    assert_eq!(
                        decode_modified(identity, offset, &[1]),
                        Err(PointError::NonCanonicalIdentity)
                    );
                    assert_eq!(
                        decode_modified(valid, offset, &[valid[offset] ^ 1]),
                        Err(PointError::NotOnCurve)
                    );
                }
                for offset in (0..2 * $size).step_by(48) {
                    assert_eq!(
                        decode_modified(valid, offset, &encode_modulus()),
                        Err(PointError::CoordinateOutOfRange)
                    );
                }
            }
        }
    };
}

define_group_tests!(g1, G1Affine, G1Projective, min_pk, 48);
define_group_tests!(g2, G2Affine, G2Projective, min_sig, 96);

#[test]
fn signature_decoders_reject_identity_and_small_order_components() {
    run_with_each_backend(|| {
        let shifted = (G1Projective::GENERATOR + ORDER_THREE_POINT).to_affine();
        for (point, expected) in [
            (G1Affine::IDENTITY, PointError::Identity),
            (ORDER_THREE_POINT, PointError::NotInSubgroup),
            (shifted, PointError::NotInSubgroup),
        ] {
            assert_eq!(Signature::from_bytes(&point.to_compressed()), Err(expected));
            assert_eq!(Signature::from_uncompressed(&point.to_uncompressed()), Err(expected));
            assert_eq!(UncheckedSignature::from(point).check_subgroup(), Err(expected));
        }
        let identity = G1Affine::IDENTITY;
        assert_eq!(UncheckedSignature::from_bytes(&identity.to_compressed()), Err(PointError::Identity));
        assert_eq!(
            UncheckedSignature::from_uncompressed(&identity.to_uncompressed()),
            Err(PointError::Identity)
        );
        assert_eq!(PublicKey::from_bytes(&G2Affine::IDENTITY.to_compressed()), Err(PointError::Identity));
    });
}

#[test]
fn clearing_the_cofactor_removes_small_order_components() {
    run_with_each_backend(|| {
        let small = ORDER_THREE_POINT.to_projective();
        assert_eq!(small.double(), -small);
        assert!(small.clear_cofactor().is_identity());
        let expected = G1Projective::multiply_generator_vartime(&Scalar::from_u64(CURVE_PARAMETER + 1));
        assert_eq!((G1Projective::GENERATOR + small).clear_cofactor(), expected);
    });
}

/// Lengths on both sides of the thresholds of the affine formulas, with each exceptional case at a pair's distance.
#[test]
fn sums_of_affine_points_match_repeated_addition() {
    macro_rules! check_sums {
        ($affine:ty, $projective:ty) => {
            let multiples = std::iter::successors(Some(<$projective>::GENERATOR), |point| {
                Some(point.double() + <$projective>::GENERATOR)
            });
            let distinct_points = <$projective>::normalize_batch(&multiples.take(600).collect::<Vec<_>>());
            for length in (0..40).chain([79, 80, 255, 256, 267, 512, 599]) {
                let first = distinct_points[0];
                for replacement in [None, Some(first), Some(-first), Some(<$affine>::IDENTITY)] {
                    let mut points = distinct_points[..length].to_vec();
                    if let Some((point, replacement)) = points.get_mut(length.div_ceil(2)).zip(replacement) {
                        *point = replacement;
                    }
                    let sum = <$projective>::sum_affine_vartime(&points.iter().collect::<Vec<_>>());
                    assert_eq!(sum, points.into_iter().sum(), "length {length}, replacement {replacement:?}");
                    assert_ne!(sum, sum + first, "length {length}: the sum is not a point");
                }
            }
        };
    }
    run_with_each_backend(|| {
        check_sums!(G1Affine, G1Projective);
        check_sums!(G2Affine, G2Projective);
    });
}
