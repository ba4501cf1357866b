//! The public inputs of an encryption, and the challenges that the prover and the verifier both derive.

use std::array::from_fn;
use std::iter::successors;

use pelagic_crypto::chacha20::{NONCE_SIZE, apply_keystream};
use pelagic_crypto::scalar::{Scalar, UnreducedSum};
use pelagic_crypto::schnorr::AuthenticationKey;
use pelagic_crypto::transcript::Transcript;

use super::encoding::PointBytes;
use super::knowledge::KnowledgeStatement;
use super::{CHUNK_COUNT, RADIX, REPETITION_COUNT};
use crate::Format;

/// What the proofs are bound to.
#[derive(Clone)]
pub(crate) struct Statement {
    pub format: Format,
    pub ceremony_id: [u8; 32],
    pub dealer: u16,
    pub dealing_hash: [u8; 32],
    /// Member indices, ascending.
    pub receivers: Vec<u16>,
    /// `X_i`, one per receiver.
    pub keys: Vec<AuthenticationKey>,
}

impl Statement {
    /// Returns `d`.
    pub fn compute_digest(&self, randomizers: &[PointBytes], ciphertexts: &[PointBytes]) -> [u8; 32] {
        Transcript::new("PELAGIC-VE-STATEMENT-V1")
            .append(self.ceremony_id)
            .append(self.dealer.to_be_bytes())
            .append(self.dealing_hash)
            .append(self.receivers.iter().flat_map(|receiver| receiver.to_be_bytes()).collect::<Vec<_>>())
            .append(self.keys.iter().map(AuthenticationKey::to_bytes).collect::<Vec<_>>().as_flattened())
            .append(randomizers.as_flattened())
            .append(ciphertexts.as_flattened())
            .finalize()
    }

    /// Yields the statement of each proof of knowledge.
    pub(super) fn iterate_knowledge_statements<'bytes>(
        &self,
        randomizers: &'bytes [PointBytes],
        ciphertexts: &'bytes [PointBytes],
    ) -> impl Iterator<Item = KnowledgeStatement<'bytes>> {
        (0..self.format.count_knowledge_proofs(self.receivers.len())).map(move |index| KnowledgeStatement {
            ceremony_id: self.ceremony_id,
            dealer: self.dealer,
            receiver: self.receivers[index],
            key: self.keys[index].to_bytes(),
            randomizers,
            ciphertexts: &ciphertexts[index * CHUNK_COUNT..][..CHUNK_COUNT],
        })
    }

    /// Returns `x^i` for each receiver.
    pub(super) fn derive_receiver_weights(&self, digest: &[u8; 32]) -> Vec<Scalar> {
        let base = Transcript::new("PELAGIC-VE-WEIGHT-V1").append(digest).derive_challenge();
        iterate_powers(base).take(self.receivers.len()).collect()
    }
}

/// Returns `c`.
pub(super) fn derive_sharing_challenge(digest: &[u8; 32], sharing_points: &[PointBytes]) -> Scalar {
    let transcript = Transcript::new("PELAGIC-VE-SHARING-V1").append(digest);
    sharing_points.iter().fold(transcript, Transcript::append).derive_challenge()
}

/// The first challenge of the proof of correct chunking.
pub(super) struct BitChallenge {
    seed: [u8; 32],
    /// `e_ij`: for each chunk, one bit per repetition.
    pub rows: Vec<u128>,
}

/// The second challenge of the proof of correct chunking.
pub(super) struct ChunkingChallenge {
    /// `y^k`.
    pub repetition_weights: Vec<Scalar>,
    /// `w_ij`.
    pub chunk_weights: Vec<Scalar>,
}

impl BitChallenge {
    pub fn derive(digest: &[u8; 32], mask_points: &[PointBytes], receiver_count: usize) -> Self {
        let (mask_key, mask_ciphertexts) = mask_points.split_at(1);
        let fields = [mask_key].into_iter().chain(mask_ciphertexts.chunks(REPETITION_COUNT));
        let transcript = Transcript::new("PELAGIC-VE-BITS-V1").append(digest);
        let seed = fields.map(<[_]>::as_flattened).fold(transcript, Transcript::append).finalize();
        let mut stream = vec![[0; 16]; receiver_count * CHUNK_COUNT];
        apply_keystream(&seed, &[0; NONCE_SIZE], 0, stream.as_flattened_mut());
        Self { seed, rows: stream.into_iter().map(u128::from_le_bytes).collect() }
    }

    pub fn derive_weights(
        &self,
        masked_sums: &[[u8; 8]],
        chunking_points: &[PointBytes],
    ) -> ChunkingChallenge {
        let (key_combination, nonce_points) = chunking_points.split_last().expect("W ends `chunking_points`");
        let base = Transcript::new("PELAGIC-VE-CHUNKING-V1")
            .append(self.seed)
            .append(masked_sums.as_flattened())
            .append(nonce_points.as_flattened())
            .append(key_combination)
            .derive_challenge();
        let repetition_weights: Vec<_> = iterate_powers(base).take(REPETITION_COUNT).collect();
        ChunkingChallenge { chunk_weights: sum_subsets(&repetition_weights, &self.rows), repetition_weights }
    }
}

/// Returns, for each of `subsets`, the sum of the `terms` whose bit it has.
fn sum_subsets(terms: &[Scalar], subsets: &[u128]) -> Vec<Scalar> {
    // A table costs one addition per entry, and saves additions for each subset.
    let window_bits = if subsets.len() < 512 { 4 } else { 8 };
    let table_size = 1usize << window_bits;
    let mut tables = vec![Scalar::ZERO; REPETITION_COUNT / window_bits * table_size];
    for (table, terms) in tables.chunks_exact_mut(table_size).zip(terms.chunks(window_bits)) {
        for index in 1..table_size {
            table[index] = table[index & (index - 1)] + terms[index.trailing_zeros() as usize];
        }
    }
    let sum_subset = |mut subset: u128| {
        let mut sum = UnreducedSum::default();
        for table in tables.chunks_exact(table_size) {
            sum.add_multiple(&table[subset as usize & (table_size - 1)], 1);
            subset >>= window_bits;
        }
        sum.reduce()
    };
    subsets.iter().copied().map(sum_subset).collect()
}

/// Returns `B^j` for each chunk.
pub(super) fn compute_radix_powers() -> [Scalar; CHUNK_COUNT] {
    let (mut power, radix) = (Scalar::ONE, Scalar::from_u64(RADIX));
    from_fn(|_| {
        let next_power = power * radix;
        std::mem::replace(&mut power, next_power)
    })
}

/// Yields `base`, its square, its cube and so on.
fn iterate_powers(base: Scalar) -> impl Iterator<Item = Scalar> {
    successors(Some(base), move |power| Some(*power * base))
}
