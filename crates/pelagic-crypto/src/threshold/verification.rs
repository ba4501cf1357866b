//! Randomized batch verification.
//!
//! Each signature gets a secret weight out of 2^128, so errors cancel with probability 2^-128. The weighted
//! sum alone would miss a component of order 3 one time in three, so subgroup membership is checked apart.
//! `rng` must be unpredictable to the signers.

use alloc::vec::Vec;
use core::ops::Range;

use crate::batch::{
    check_subgroup_membership, decompress_points_unchecked, map_elements_to_curve, sum_products,
    sum_subgroup_products,
};
use crate::bls::{
    HashedMessage, MULTISIGNATURE_TAG, POSSESSION_TAG, PreparedPublicKey, PublicKey, SIGNATURE_TAG,
    Signature, UncheckedSignature,
};
use crate::g1::{G1Affine, G1Projective};
use crate::g2::{G2Affine, G2Projective};
use crate::hash_to_curve::{hash_to_field, hash_to_g1};
use crate::pairing::{PreparedG2, is_pairing_product_one};
use crate::random::RandomGenerator;
use crate::scalar::Scalar;

/// The longest range whose signatures are cheaper to verify one by one than to bisect.
const MAX_UNBATCHED_COUNT: usize = 8;
/// The most signatures per pairing check. It bounds memory, at a cost below 2%.
const MAX_BATCH_SIZE: usize = 4096;

/// Tests whether every `(message, compressed signature)` pair is valid under `key`. An empty batch is valid.
pub fn verify_batch(key: &PreparedPublicKey, items: &[(&[u8], [u8; 48])], rng: &mut RandomGenerator) -> bool {
    verify_tagged_batch(SIGNATURE_TAG, items, rng, &|message, signature| {
        key.verify_signature(message, signature)
    })
}

/// Like [`verify_batch`], for multisignatures of the same signers, whose aggregate key is `key`.
pub fn verify_multisignatures(
    key: &PublicKey,
    items: &[(&[u8], [u8; 48])],
    rng: &mut RandomGenerator,
) -> bool {
    verify_tagged_batch(MULTISIGNATURE_TAG, items, rng, &|message, signature| {
        key.verify_signature(message, signature)
    })
}

fn verify_tagged_batch(
    tag: &[u8],
    items: &[(&[u8], [u8; 48])],
    rng: &mut RandomGenerator,
    verify_signature: &dyn Fn(&HashedMessage, &Signature) -> bool,
) -> bool {
    items.chunks(MAX_BATCH_SIZE).all(|items| {
        if let [(message, encoding)] = items {
            return Signature::from_bytes(encoding).is_ok_and(|signature| {
                verify_signature(&HashedMessage(hash_to_g1(message, tag)), &signature)
            });
        }
        let encodings: Vec<[u8; 48]> = items.iter().map(|item| item.1).collect();
        let Ok(signatures) = decompress_points_unchecked(&encodings) else { return false };
        if signatures.iter().any(G1Affine::is_identity) {
            return false;
        }
        let weights: Vec<u128> = items.iter().map(|_| u128::from_le_bytes(rng.generate_array())).collect();
        let Some(signature) = sum_subgroup_products(&signatures, &weights) else { return false };
        let elements: Vec<_> = items.iter().map(|item| hash_to_field(item.0, tag)).collect();
        let weights: Vec<Scalar> = weights.into_iter().map(Scalar::from_u128).collect();
        // Cofactor clearing is a homomorphism, so it applies once, to the sum.
        let message = sum_products(&map_elements_to_curve(&elements), &weights).clear_cofactor();
        verify_signature(&HashedMessage(message), &Signature(signature.to_affine()))
    })
}

/// Tests whether every `(key, proof of possession)` pair is valid. An empty batch is valid.
pub fn verify_possessions(items: &[(PublicKey, Signature)], rng: &mut RandomGenerator) -> bool {
    if items.iter().any(|(key, _)| key.get_point().is_identity()) {
        return false;
    }
    let weights = generate_weights(items.len(), rng);
    let elements: Vec<_> =
        items.iter().map(|(key, _)| hash_to_field(&key.to_bytes(), POSSESSION_TAG)).collect();
    let pairs: Vec<(G1Projective, G2Affine)> =
        (map_elements_to_curve(&elements).iter().zip(&weights).zip(items))
            .map(|((point, weight), (key, _))| {
                (point.to_projective().clear_cofactor().multiply_public_vartime(weight), *key.get_point())
            })
            .collect();
    let proofs: Vec<G1Affine> = items.iter().map(|(_, proof)| *proof.get_point()).collect();
    is_pairing_product_one(&[(-sum_products(&proofs, &weights), PreparedG2::get_generator())], &pairs)
}

/// Returns the ascending positions in `items` of the signatures that are not valid on `message`.
pub fn find_invalid_signatures(
    message: &HashedMessage,
    items: &[(UncheckedSignature, PublicKey)],
    rng: &mut RandomGenerator,
) -> Vec<usize> {
    let points: Vec<G1Affine> = items.iter().map(|(signature, _)| *signature.get_point()).collect();
    let memberships = check_subgroup_membership(&points);
    let (candidates, mut invalid): (Vec<usize>, Vec<usize>) = (0..items.len()).partition(|&position| {
        memberships[position]
            && !points[position].is_identity()
            && !items[position].1.get_point().is_identity()
    });
    let mut search = Bisection {
        message,
        signatures: candidates.iter().map(|&position| points[position]).collect(),
        keys: candidates.iter().map(|&position| *items[position].1.get_point()).collect(),
        weights: generate_weights(candidates.len(), rng),
        invalid: Vec::new(),
    };
    search.search_range(0..candidates.len(), None, false);
    invalid.extend(search.invalid.iter().map(|&candidate| candidates[candidate]));
    invalid.sort_unstable();
    invalid
}

fn generate_weights(count: usize, rng: &mut RandomGenerator) -> Vec<Scalar> {
    (0..count).map(|_| Scalar::generate_weight(rng)).collect()
}

/// The weighted sums of a range's signatures and keys.
type RangeSums = (G1Projective, G2Projective);

/// A left-to-right search for invalid signatures among subgroup points.
struct Bisection<'a> {
    message: &'a HashedMessage,
    signatures: Vec<G1Affine>,
    keys: Vec<G2Affine>,
    weights: Vec<Scalar>,
    invalid: Vec<usize>,
}

impl Bisection<'_> {
    /// Records the invalid signatures in `range`. `is_known_invalid` saves the check of its `sums`.
    fn search_range(&mut self, range: Range<usize>, sums: Option<RangeSums>, is_known_invalid: bool) {
        if self.prefers_individual_checks(&range) {
            for index in range {
                if !self.verify_pair(self.signatures[index].into(), self.keys[index]) {
                    self.invalid.push(index);
                }
            }
            return;
        }
        let sums = sums.unwrap_or_else(|| self.compute_sums(range.clone()));
        if !is_known_invalid && self.verify_pair(sums.0, sums.1.to_affine()) {
            return;
        }
        let middle = range.start + range.len() / 2;
        let (left, right) = (range.start..middle, middle..range.end);
        let left_sums = (!self.prefers_individual_checks(&left)).then(|| self.compute_sums(left.clone()));
        let previous_count = self.invalid.len();
        self.search_range(left, left_sums, false);
        let right_sums = left_sums.map(|left_sums| (sums.0 - left_sums.0, sums.1 - left_sums.1));
        self.search_range(right, right_sums, self.invalid.len() == previous_count);
    }

    /// Batching loses where invalid signatures are dense, as estimated from as many preceding signatures.
    fn prefers_individual_checks(&self, range: &Range<usize>) -> bool {
        let sample_start = range.start.saturating_sub(range.len());
        let recent_count = self.invalid.iter().rev().take_while(|&&index| index >= sample_start).count();
        range.len() <= MAX_UNBATCHED_COUNT || recent_count * MAX_UNBATCHED_COUNT > range.len()
    }

    fn compute_sums(&self, range: Range<usize>) -> RangeSums {
        let weights = &self.weights[range.clone()];
        (sum_products(&self.signatures[range.clone()], weights), sum_products(&self.keys[range], weights))
    }

    fn verify_pair(&self, signature: G1Projective, key: G2Affine) -> bool {
        is_pairing_product_one(
            &[(-signature, PreparedG2::get_generator())],
            &[(*self.message.get_point(), key)],
        )
    }
}
