//! Curve points and scalars, compared with `blst`.

use blst::min_pk::{PublicKey as ReferenceG1, SecretKey as ReferenceScalar};
use blst::min_sig::PublicKey as ReferenceG2;
use pelagic_crypto::batch::{
    check_subgroup_membership, compute_point_hints, decompress_hinted_points_unchecked,
    decompress_points_unchecked,
};
use pelagic_crypto::bls::{PublicKey, Signature};
use pelagic_crypto::g1::G1Affine;
use pelagic_crypto::g2::G2Affine;
use pelagic_crypto::scalar::Scalar;
use pelagic_crypto::threshold::decode_public_keys;

use crate::Seed;
use crate::network::CHAIN;

/// Asserts that each point in `$input` has one encoding, and is a valid key exactly if it is one for `blst`.
macro_rules! compare_decoders {
    ($input:ident, $decode:path, $encode:ident, $reference:ident) => {
        for encoded in $input.as_chunks().0 {
            let point = $decode(encoded).inspect(|point| assert_eq!(point.$encode(), *encoded));
            let is_key = point.is_ok_and(|point| point.is_in_subgroup() && !point.is_identity());
            assert_eq!(is_key, $reference::key_validate(encoded).is_ok());
        }
    };
}

/// Each decoder of points is canonical and agrees with `blst`, and a batch agrees with its elements.
pub fn check_point(input: &[u8]) {
    let Some((format, input)) = input.split_first() else { return };
    match format % 6 {
        0 => {
            compare_decoders!(input, G1Affine::from_compressed_unchecked, to_compressed, ReferenceG1);
            compare_batch(
                input.as_chunks().0,
                G1Affine::from_compressed_unchecked,
                decompress_points_unchecked,
            );
            let points = decompress_points_unchecked(input.as_chunks().0).unwrap_or_default();
            assert!(points.iter().map(G1Affine::is_in_subgroup).eq(check_subgroup_membership(&points)));
        }
        1 => compare_decoders!(input, G1Affine::from_uncompressed_unchecked, to_uncompressed, ReferenceG1),
        2 => {
            compare_decoders!(input, G2Affine::from_compressed_unchecked, to_compressed, ReferenceG2);
            compare_batch(input.as_chunks().0, PublicKey::from_bytes, decode_public_keys);
        }
        3 => compare_decoders!(input, G2Affine::from_uncompressed_unchecked, to_uncompressed, ReferenceG2),
        5 => {
            let fields = input.as_chunks().0;
            let (encodings, hints) = fields.split_at(fields.len() - fields.len() / 5);
            if let Ok(points) = decompress_hinted_points_unchecked(encodings, hints) {
                assert_eq!(compute_point_hints(&points), hints);
                assert_eq!(decompress_points_unchecked(encodings), Ok(points));
            }
        }
        _ => {
            for encoded in input.as_chunks().0 {
                let is_valid = *encoded == [0; 32] || ReferenceScalar::from_bytes(encoded).is_ok();
                assert_eq!(
                    Scalar::from_bytes(encoded).map(|scalar| scalar.to_bytes()),
                    is_valid.then_some(*encoded)
                );
            }
        }
    }
}

fn compare_batch<Encoding, Point: PartialEq + std::fmt::Debug, Error>(
    encodings: &[Encoding],
    decode_one: impl Fn(&Encoding) -> Result<Point, Error>,
    decode_all: impl Fn(&[Encoding]) -> Result<Vec<Point>, Error>,
) {
    assert_eq!(
        decode_all(encodings).ok(),
        encodings.iter().map(|encoded| decode_one(encoded).ok()).collect()
    );
}

pub fn generate_seeds() -> Vec<Seed> {
    let member = &CHAIN.file.members[0];
    let g1_point = *Signature::from_bytes(&member.proof_of_possession.0).unwrap().get_point();
    let g2_point = *PublicKey::from_bytes(&member.vote_key.0).unwrap().get_point();
    let encodings: [&[u8]; 5] = [
        &g1_point.to_compressed(),
        &g1_point.to_uncompressed(),
        &g2_point.to_compressed(),
        &g2_point.to_uncompressed(),
        &(-Scalar::ONE).to_bytes(),
    ];
    let mut seeds = Vec::new();
    for (format, encoded) in (0..).zip(encodings) {
        let mut identity = vec![0; encoded.len()];
        identity[0] = if format % 2 == 0 { 0xc0 } else { 0x40 };
        // Nine points fill one vector of eight lanes and start another.
        for points in [encoded.to_vec(), encoded.repeat(9), identity] {
            seeds.push(("point", [vec![format], points].concat()));
        }
    }
    let points = Vec::from_iter(
        (1..=37).map(|factor| g1_point.to_projective().multiply_u64_vartime(factor).to_affine()),
    );
    let fields = points.iter().map(G1Affine::to_compressed).chain(compute_point_hints(&points));
    seeds.push(("point", [5].into_iter().chain(fields.flatten()).collect()));
    seeds
}
