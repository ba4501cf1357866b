//! Keeps the chunks that the reviews have last verified, so that reviewers serve each other and not only the proposer (G2).

use std::collections::VecDeque;

use pelagic_segment::{Fingerprints, compute_fingerprints, select_parts};
use pelagic_types::bytes::Hash;
use pelagic_types::message::Request;

/// All reviewers proceed in one order, so they request nearly the same chunks. This many have 12 MB at 1,000 members.
const CAPACITY: usize = 32;

/// A verified chunk that differs from the stored records.
pub(crate) struct CachedChunk {
    hash: Hash,
    fingerprints: Fingerprints,
    bytes: Vec<u8>,
}

impl CachedChunk {
    /// Hashes the parts of `bytes`, which have the `hash`.
    pub fn new(hash: Hash, bytes: Vec<u8>) -> Self {
        Self { hash, fingerprints: compute_fingerprints(&bytes), bytes }
    }
}

/// Newest first.
#[derive(Default)]
pub(super) struct ChunkCache(VecDeque<CachedChunk>);

impl ChunkCache {
    pub fn insert_chunk(&mut self, chunk: CachedChunk) {
        self.0.truncate(CAPACITY - 1);
        self.0.push_front(chunk);
    }

    /// Returns the response to `request`, if that asks for a difference to a cached chunk.
    pub fn encode_difference(&self, request: &Request) -> Option<Vec<u8>> {
        let Request::Chunk { hash, fingerprints: Some(fingerprints), .. } = request else { return None };
        let chunk = self.0.iter().find(|chunk| chunk.hash == *hash)?;
        Some(select_parts(&chunk.bytes, &chunk.fingerprints, fingerprints))
    }
}
