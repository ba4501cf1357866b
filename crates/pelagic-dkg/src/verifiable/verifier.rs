//! Checks all equations of several encryptions with one multi-scalar multiplication.

use std::iter::repeat_with;
use std::ops::Range;

use pelagic_crypto::batch::sum_products_vartime;
use pelagic_crypto::g1::G1Affine;
use pelagic_crypto::polynomial::sum_weighted_powers;
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::Scalar;

use super::encoding::Sections;
use super::statement::{BitChallenge, ChunkingChallenge, compute_radix_powers, derive_sharing_challenge};
use super::{CHUNK_COUNT, EncryptionError, Statement, compute_chunk_bound};

/// How many encryptions share one multi-scalar multiplication. More save little, and need more memory.
const BATCH_SIZE: usize = 8;

/// A statement, its dealing's commitments, and the encoding of its encryption.
pub(crate) type Claim<'a> = (Statement, &'a [G1Affine], &'a [u8]);

/// Returns `Ok` for each of `claims` whose receivers can decrypt the sub-shares that its commitments define.
pub(crate) fn verify_encryptions<'a>(
    claims: impl IntoIterator<Item = Result<Claim<'a>, EncryptionError>>,
    rng: &mut RandomGenerator,
) -> Vec<Result<(), EncryptionError>> {
    let (mut claims, mut verdicts) = (claims.into_iter().peekable(), Vec::new());
    while claims.peek().is_some() {
        let mut terms = Terms::default();
        let ranges: Vec<_> =
            claims.by_ref().take(BATCH_SIZE).map(|claim| terms.append_claim(claim?, rng)).collect();
        let all = 0..terms.points.len();
        let are_all_valid = terms.is_sum_zero(all.clone());
        verdicts.extend(ranges.into_iter().map(|range| {
            let range = range?;
            let is_valid = are_all_valid || (range != all && terms.is_sum_zero(range));
            is_valid.then_some(()).ok_or(EncryptionError::InvalidProof)
        }));
    }
    verdicts
}

/// The products whose sum is zero if every equation holds.
#[derive(Default)]
struct Terms {
    points: Vec<G1Affine>,
    factors: Vec<Scalar>,
}

impl Terms {
    /// Returns the indices of the appended terms. After an error, there are none.
    fn append_claim(
        &mut self,
        (statement, commitments, encoding): Claim<'_>,
        rng: &mut RandomGenerator,
    ) -> Result<Range<usize>, EncryptionError> {
        let start = self.points.len();
        let Some(sections) = Sections::parse(statement.format, encoding, statement.receivers.len())? else {
            return Ok(start..start);
        };
        let factors = combine_equations(&statement, &sections, commitments.len(), rng)?;
        self.points.extend(statement.format.decompress_points(sections.points, sections.hints)?);
        self.points.extend(statement.keys.iter().map(|key| key.get_point()).chain(commitments));
        self.points.push(G1Affine::GENERATOR);
        // One equation of each claim has the weight one, so without another weight two errors could cancel.
        let weight = if start == 0 { Scalar::ONE } else { Scalar::generate_weight(rng) };
        self.factors.extend(factors.into_iter().map(|factor| factor * weight));
        assert_eq!(self.points.len(), self.factors.len(), "each point has one factor");
        Ok(start..self.points.len())
    }

    fn is_sum_zero(&self, range: Range<usize>) -> bool {
        range.is_empty()
            || sum_products_vartime(&self.points[range.clone()], &self.factors[range])
                .clear_cofactor()
                .is_identity()
    }
}

/// Returns the factors of a random combination of the equations, as left side minus right side: for the
/// encoding's points, then the keys, the commitments and the generator.
fn combine_equations(
    statement: &Statement,
    sections: &Sections,
    commitment_count: usize,
    rng: &mut RandomGenerator,
) -> Result<Vec<Scalar>, EncryptionError> {
    let receiver_count = statement.receivers.len();
    let masked_sums = sections.masked_sums.iter().map(|bytes| u64::from_be_bytes(*bytes));
    let bound = compute_chunk_bound(receiver_count);
    if let Some(value) = masked_sums.clone().find(|&value| value >= bound) {
        return Err(EncryptionError::MaskedSumOutOfRange { value, bound });
    }
    let responses: Option<Vec<_>> = sections.responses.iter().map(Scalar::from_bytes).collect();
    let Some(&[randomness_response, share_response, mask_response, ref key_responses @ ..]) =
        responses.as_deref()
    else {
        return Err(EncryptionError::InvalidScalar);
    };

    let digest = statement.compute_digest(sections.randomizers, sections.ciphertexts);
    let receiver_weights = statement.derive_receiver_weights(&digest);
    let sharing_challenge = derive_sharing_challenge(&digest, sections.sharing_points);
    let ChunkingChallenge { repetition_weights, chunk_weights } =
        BitChallenge::derive(&digest, sections.mask_points, receiver_count)
            .derive_weights(sections.masked_sums, sections.chunking_points);

    // Each equation has its own weight, named by its number. That of equation 6 is one.
    let [weight_1, weight_2, weight_3, weight_4] = [(); 4].map(|()| Scalar::generate_weight(rng));
    let weights_5: Vec<_> = repeat_with(|| Scalar::generate_weight(rng)).take(receiver_count).collect();

    let scaled_radix_powers = compute_radix_powers().map(|power| power * sharing_challenge);
    let mut factors = scaled_radix_powers.map(|power| power * weight_1).to_vec();
    let mut key_factors = Vec::with_capacity(receiver_count);
    let mut generator_factor = weight_1 * randomness_response
        + (weight_2 + weight_3) * share_response
        + weight_4 * mask_response
        + masked_sums
            .zip(&repetition_weights)
            .map(|(sum, weight)| Scalar::from_u64(sum) * weight)
            .sum::<Scalar>();
    for (index, row) in chunk_weights.chunks(CHUNK_COUNT).enumerate() {
        let sharing_weight = weight_3 * receiver_weights[index];
        for (column, chunk_weight) in row.iter().enumerate() {
            factors[column] += weights_5[index] * chunk_weight; // R
            factors.push(sharing_weight * scaled_radix_powers[column] + chunk_weight); // C
        }
        key_factors.push(-(sharing_weight * randomness_response + key_responses[index]));
        generator_factor += weights_5[index] * key_responses[index];
    }
    factors.extend([weight_1, weight_2, weight_3, -mask_response]); // F, A, Y, X_0
    factors.extend(repetition_weights.iter().map(|weight| weight_4 * weight)); // U
    factors.extend(repetition_weights); // V
    factors.extend([weight_4].into_iter().chain(weights_5).chain([Scalar::ONE])); // D, W
    let statements = statement.iterate_knowledge_statements(sections.randomizers, sections.ciphertexts);
    for (index, statement) in statements.enumerate() {
        let response = Scalar::from_bytes(&sections.knowledge_responses[index]);
        let weight_7 = Scalar::generate_weight(rng);
        let terms = statement.derive_factors(&sections.knowledge_points[index], weight_7);
        factors.iter_mut().zip(terms).for_each(|(factor, term)| *factor += term); // R
        factors.push(weight_7); // T
        generator_factor += weight_7 * response.ok_or(EncryptionError::InvalidScalar)?;
    }
    factors.extend(key_factors);
    let scale = weight_2 * sharing_challenge;
    let scaled_weights: Vec<_> = receiver_weights.iter().map(|weight| scale * weight).collect();
    factors.extend(sum_weighted_powers(&statement.receivers, &scaled_weights, commitment_count));
    factors.push(-generator_factor);
    Ok(factors)
}
