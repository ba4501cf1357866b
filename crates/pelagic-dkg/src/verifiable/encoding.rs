//! The layout of an encryption:
//! `R || C || F || A || Y || X_0 || U || V || D || W || T || z || u || v || t || o || hints`.

use super::{CHUNK_COUNT, EncryptionError, REPETITION_COUNT};
use crate::{Format, POINT_SIZE};

pub(super) type PointBytes = [u8; POINT_SIZE];

pub(super) const SCALAR_SIZE: usize = 32;
const SHARING_POINT_COUNT: usize = 3;
const MASK_POINT_COUNT: usize = 1 + 2 * REPETITION_COUNT;
const MASKED_SUMS_SIZE: usize = REPETITION_COUNT * size_of::<u64>();

/// Returns the size in bytes of an encryption to `receiver_count` receivers.
pub fn compute_encryption_size(format: Format, receiver_count: usize) -> usize {
    if receiver_count == 0 {
        return 0;
    }
    let point_count = count_points(format, receiver_count);
    let response_count = count_responses(receiver_count) + format.count_knowledge_proofs(receiver_count);
    (point_count + format.count_hints(point_count)) * POINT_SIZE
        + MASKED_SUMS_SIZE
        + response_count * SCALAR_SIZE
}

fn count_points(format: Format, receiver_count: usize) -> usize {
    let proof_point_count = SHARING_POINT_COUNT + MASK_POINT_COUNT + count_chunking_points(receiver_count);
    (receiver_count + 1) * CHUNK_COUNT + proof_point_count + format.count_knowledge_proofs(receiver_count)
}

fn count_chunking_points(receiver_count: usize) -> usize {
    receiver_count + 2
}

fn count_responses(receiver_count: usize) -> usize {
    receiver_count + 3
}

/// An encryption whose size, and nothing else, is checked.
pub(super) struct Sections<'bytes> {
    /// The next six fields together.
    pub points: &'bytes [PointBytes],
    /// `R`.
    pub randomizers: &'bytes [PointBytes],
    /// `C`.
    pub ciphertexts: &'bytes [PointBytes],
    /// `F`, `A` and `Y`.
    pub sharing_points: &'bytes [PointBytes],
    /// `X_0`, `U` and `V`.
    pub mask_points: &'bytes [PointBytes],
    /// `D` and `W`.
    pub chunking_points: &'bytes [PointBytes],
    /// `T`.
    pub knowledge_points: &'bytes [PointBytes],
    /// `z`.
    pub masked_sums: &'bytes [[u8; 8]],
    /// `u`, `v` and `t`.
    pub responses: &'bytes [[u8; SCALAR_SIZE]],
    /// `o`.
    pub knowledge_responses: &'bytes [[u8; SCALAR_SIZE]],
    /// The hints for `points`.
    pub hints: &'bytes [[u8; POINT_SIZE]],
}

impl<'bytes> Sections<'bytes> {
    /// Returns `None` for the empty encryption to no receivers.
    pub fn parse(
        format: Format,
        bytes: &'bytes [u8],
        receiver_count: usize,
    ) -> Result<Option<Self>, EncryptionError> {
        let expected = compute_encryption_size(format, receiver_count);
        if bytes.len() != expected {
            return Err(EncryptionError::WrongSize { actual: bytes.len(), expected });
        }
        Ok((receiver_count > 0).then(|| {
            let (points, integers) = bytes.split_at(count_points(format, receiver_count) * POINT_SIZE);
            let (masked_sums, remainder) = integers.split_at(MASKED_SUMS_SIZE);
            let (responses, remainder) = remainder.split_at(count_responses(receiver_count) * SCALAR_SIZE);
            let (knowledge_responses, hints) =
                remainder.split_at(format.count_knowledge_proofs(receiver_count) * SCALAR_SIZE);
            let points = points.as_chunks().0;
            let (randomizers, remainder) = points.split_at(CHUNK_COUNT);
            let (ciphertexts, remainder) = remainder.split_at(receiver_count * CHUNK_COUNT);
            let (sharing_points, remainder) = remainder.split_at(SHARING_POINT_COUNT);
            let (mask_points, remainder) = remainder.split_at(MASK_POINT_COUNT);
            let (chunking_points, knowledge_points) =
                remainder.split_at(count_chunking_points(receiver_count));
            Self {
                points,
                randomizers,
                ciphertexts,
                sharing_points,
                mask_points,
                chunking_points,
                knowledge_points,
                masked_sums: masked_sums.as_chunks().0,
                responses: responses.as_chunks().0,
                knowledge_responses: knowledge_responses.as_chunks().0,
                hints: hints.as_chunks().0,
            }
        }))
    }
}
