//! One receiver's ciphertexts from several dealers: one record for each, by ascending dealer.
//!
//! ```text
//! version 1:         dealer || R || C_i
//! version 2: 0x82 || dealer || R || C_i || T_i || o_i
//! ```

use pelagic_crypto::batch::{
    decompress_points_unchecked, decrypt_points, project_to_subgroup, sum_products_vartime,
};
use pelagic_crypto::discrete_log::{find_small_logarithms, search_logarithms_vartime};
use pelagic_crypto::g1::G1Affine;
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::{Scalar, SecretScalar};
use pelagic_crypto::transcript::Transcript;
use zeroize::Zeroizing;

use super::encoding::{PointBytes, SCALAR_SIZE, Sections};
use super::knowledge::KnowledgeStatement;
use super::prover::join_chunks;
use super::{CHUNK_COUNT, compute_chunk_bound};
use crate::{DecryptionKey, Format, POINT_SIZE};

const ROW_SIZE: usize = CHUNK_COUNT * POINT_SIZE;
/// No record of version 1 starts with this byte, because dealers are below 1,000.
const V2_TAG: &[u8] = &[0x82];

/// The framing of the records of one format.
struct Layout {
    tag: &'static [u8],
    /// The size of the part that receivers have in common, which ends with `R`.
    common_size: usize,
    /// The size of the remainder.
    own_size: usize,
}

impl Layout {
    fn new(format: Format) -> Self {
        let tag = match format {
            Format::V1 => &[],
            Format::V2 => V2_TAG,
        };
        let proof_size = format.count_knowledge_proofs(1) * (POINT_SIZE + SCALAR_SIZE);
        Self { tag, common_size: tag.len() + size_of::<u16>() + ROW_SIZE, own_size: ROW_SIZE + proof_size }
    }

    /// For storage only. Decryption takes the format from the ceremony (D5).
    fn from_first_record(bytes: &[u8]) -> Self {
        Self::new(if bytes.starts_with(V2_TAG) { Format::V2 } else { Format::V1 })
    }

    fn get_record_size(&self) -> usize {
        self.common_size + self.own_size
    }

    fn parse_record<'bytes>(&self, bytes: &'bytes [u8]) -> Option<Record<'bytes>> {
        let body = bytes.strip_prefix(self.tag).filter(|_| bytes.len() == self.get_record_size())?;
        let (dealer, remainder) = body.split_first_chunk()?;
        let (rows, proof) = remainder.split_at(2 * ROW_SIZE);
        let (randomizers, ciphertexts) = rows.as_chunks().0.split_at(CHUNK_COUNT);
        Some(Record { dealer: u16::from_be_bytes(*dealer), randomizers, ciphertexts, proof })
    }
}

struct Record<'bytes> {
    dealer: u16,
    /// `R`.
    randomizers: &'bytes [PointBytes],
    /// `C_i`.
    ciphertexts: &'bytes [PointBytes],
    /// `T_i || o_i`.
    proof: &'bytes [u8],
}

/// Returns the size in bytes of a bundle with the records of `dealer_count` dealers.
pub fn compute_bundle_size(format: Format, dealer_count: usize) -> usize {
    dealer_count * Layout::new(format).get_record_size()
}

/// Returns `receiver`'s bundle, which is empty if no encryption names it.
///
/// Each of `encryptions` is a dealer, its receivers and its encoding, by ascending dealer.
///
/// # Panics
/// If an encoding does not have the size of [`compute_encryption_size`](super::compute_encryption_size).
pub fn build_bundle<'a>(
    format: Format,
    receiver: u16,
    encryptions: impl IntoIterator<Item = (u16, &'a [u16], &'a [u8])>,
) -> Vec<u8> {
    let mut bundle = Vec::new();
    for (dealer, receivers, encoding) in encryptions {
        let Ok(index) = receivers.binary_search(&receiver) else { continue };
        let sections = Sections::parse(format, encoding, receivers.len());
        let sections = sections.ok().flatten().expect("`encoding` has the size that `receivers` imply");
        bundle.extend(Layout::new(format).tag);
        bundle.extend(dealer.to_be_bytes());
        bundle.extend(sections.randomizers.as_flattened());
        bundle.extend(sections.ciphertexts[index * CHUNK_COUNT..][..CHUNK_COUNT].as_flattened());
        if let Some(nonce_point) = sections.knowledge_points.get(index) {
            bundle.extend(nonce_point);
            bundle.extend(sections.knowledge_responses[index]);
        }
    }
    bundle
}

/// Splits `bundle` into the dealers with their `R`, which receivers have in common, and the receiver's own part.
pub fn split_bundle(bundle: &[u8]) -> [Vec<u8>; 2] {
    let layout = Layout::from_first_record(bundle);
    let records = bundle.chunks_exact(layout.get_record_size());
    let (common, own): (Vec<_>, Vec<_>) = records.map(|record| record.split_at(layout.common_size)).unzip();
    [common.concat(), own.concat()]
}

/// Inverts [`split_bundle`].
pub fn join_bundle(common: &[u8], own: &[u8]) -> Vec<u8> {
    let layout = Layout::from_first_record(common);
    let records = common.chunks(layout.common_size).zip(own.chunks(layout.own_size));
    records.flat_map(<[&[u8]; 2]>::from).collect::<Vec<_>>().concat()
}

/// Returns the digest that authenticates `receiver`'s `bundle`.
pub fn compute_bundle_digest(ceremony_id: &[u8; 32], receiver: u16, bundle: &[u8]) -> [u8; 32] {
    Transcript::new("PELAGIC-VE-BUNDLE-V1")
        .append(ceremony_id)
        .append(receiver.to_be_bytes())
        .append(bundle)
        .finalize()
}

/// Ciphertexts that a receiver may decrypt (D6).
pub(crate) struct CheckedBundle {
    dealers: Vec<u16>,
    /// Each dealer's `R`, projected onto G1.
    randomizers: Vec<G1Affine>,
    /// Each dealer's `C_i`, projected onto G1.
    ciphertexts: Vec<G1Affine>,
}

impl CheckedBundle {
    /// Returns `None` if the authenticated `bundle` is malformed or has an invalid proof of knowledge.
    pub fn check_bundle(
        format: Format,
        ceremony_id: [u8; 32],
        receiver: u16,
        key: PointBytes,
        bundle: &[u8],
    ) -> Option<Self> {
        let layout = Layout::new(format);
        let records = bundle.chunks(layout.get_record_size()).map(|bytes| layout.parse_record(bytes));
        let records: Vec<Record> = records.collect::<Option<_>>()?;
        let randomizers = decode_rows(records.iter().map(|record| record.randomizers))?;
        let proofs = records.iter().map(|&Record { dealer, randomizers, ciphertexts, proof }| {
            (KnowledgeStatement { ceremony_id, dealer, receiver, key, randomizers, ciphertexts }, proof)
        });
        if format != Format::V1 {
            // The weights hash every input of the equations, so no dealer can choose its proof for them.
            let digest = compute_bundle_digest(&ceremony_id, receiver, bundle);
            let seed = Transcript::new("PELAGIC-VE-BUNDLE-WEIGHTS-V1").append(digest).append(key).finalize();
            verify_knowledge(proofs, &randomizers, &mut RandomGenerator::from_seed(seed))?;
        }
        Some(Self {
            dealers: records.iter().map(|record| record.dealer).collect(),
            randomizers,
            ciphertexts: decode_rows(records.iter().map(|record| record.ciphertexts))?,
        })
    }

    /// Returns each dealer with its sub-share, or `None` unless the bundle comes from valid encryptions to `key`
    /// with at most `max_receiver_count` receivers.
    ///
    /// Execution time depends only on the bundle and on chunks that no honest dealer produces.
    pub fn decrypt_sub_shares(
        &self,
        key: &DecryptionKey,
        max_receiver_count: usize,
    ) -> Option<Vec<(u16, SecretScalar)>> {
        let plaintexts = decrypt_points(&self.randomizers, &self.ciphertexts, key.0.get_scalar());
        let (mut chunks, missed_indices) = find_small_logarithms(&plaintexts);
        let missed_points =
            Zeroizing::new(missed_indices.iter().map(|&index| plaintexts[index]).collect::<Vec<_>>());
        let oversized_chunks =
            search_logarithms_vartime(&missed_points, compute_chunk_bound(max_receiver_count))?;
        for (index, &chunk) in missed_indices.into_iter().zip(oversized_chunks.iter()) {
            chunks[index] = chunk;
        }
        // Moving the sub-shares out of their vector would leave copies in freed memory.
        Some(self.dealers.iter().copied().zip(join_chunks(&chunks).iter().cloned()).collect())
    }
}

fn decode_rows<'bytes>(rows: impl Iterator<Item = &'bytes [PointBytes]>) -> Option<Vec<G1Affine>> {
    let encodings: Vec<PointBytes> = rows.flatten().copied().collect();
    Some(project_to_subgroup(&decompress_points_unchecked(&encodings).ok()?))
}

/// Checks a random combination of equation 7 for all `proofs`, whose decoded `R` are `randomizers`.
fn verify_knowledge<'bytes>(
    proofs: impl Iterator<Item = (KnowledgeStatement<'bytes>, &'bytes [u8])>,
    randomizers: &[G1Affine],
    rng: &mut RandomGenerator,
) -> Option<()> {
    let (mut factors, mut nonce_points, mut weights) = (Vec::new(), Vec::new(), Vec::new());
    let mut generator_factor = Scalar::ZERO;
    for (statement, proof) in proofs {
        let (nonce_point, weight) = (proof.first_chunk()?, Scalar::generate_weight(rng));
        factors.extend(statement.derive_factors(nonce_point, weight));
        nonce_points.push(*nonce_point);
        weights.push(weight);
        generator_factor -= weight * Scalar::from_bytes(proof.last_chunk()?)?;
    }
    let points =
        [randomizers, &decompress_points_unchecked(&nonce_points).ok()?, &[G1Affine::GENERATOR]].concat();
    factors.extend(weights.into_iter().chain([generator_factor]));
    sum_products_vartime(&points, &factors).clear_cofactor().is_identity().then_some(())
}
