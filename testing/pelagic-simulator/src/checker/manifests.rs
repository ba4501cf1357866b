//! S18: no honest member signs a manifest under which it was sent an invalid certificate.

use std::collections::{BTreeMap, BTreeSet};

use pelagic_certificate::Certificate;
use pelagic_crypto::sha256::compute_sha256;
use pelagic_protocol::types::message::{Message, Request, SegmentMessage};
use pelagic_segment::Manifest;

use crate::cluster::Cluster;

#[derive(Default)]
pub(super) struct Manifests {
    /// By digest.
    proposed: BTreeMap<[u8; 32], Manifest>,
    /// The hashes of the chunks that have an invalid certificate.
    forged_chunks: BTreeSet<[u8; 32]>,
}

impl Manifests {
    /// Returns the hash and the certificates of the whole chunk that `message` carries, if it does.
    pub fn decode_chunk(message: &Message) -> Option<([u8; 32], Vec<Certificate>)> {
        let Message::Response { request: Request::Chunk { hash, .. }, payload } = message else {
            return None;
        };
        (compute_sha256(payload) == hash.0)
            .then_some((hash.0, Certificate::decode_final_sequence(payload).ok()?))
    }

    pub fn record_forged_chunk(&mut self, cluster: Cluster<'_>, index: usize, hash: [u8; 32]) {
        assert!(
            cluster.nodes[index].is_dishonest(),
            "S18: node {index} served a chunk with an invalid certificate"
        );
        cluster.increment_counter("forged_chunks");
        self.forged_chunks.insert(hash);
    }

    pub fn check_message(&mut self, cluster: Cluster<'_>, index: usize, message: &Message) {
        let Message::Segment(message) = message else { return };
        match &**message {
            SegmentMessage::Proposal { segment, manifest, .. } => {
                let decoded =
                    Manifest::decode(&cluster.genesis.schedule.get_segment_layout(), *segment, manifest);
                if let Ok((manifest, _)) = decoded {
                    self.proposed.insert(manifest.compute_digest(&cluster.genesis.chain_id), manifest);
                }
            }
            SegmentMessage::Signature { segment, digest, .. } if !cluster.nodes[index].is_dishonest() => {
                cluster.increment_counter("manifest_signatures");
                let manifest = self.proposed.get(&digest.0);
                assert!(
                    manifest.is_some_and(|manifest| manifest
                        .iterate_chunks()
                        .all(|chunk| !self.forged_chunks.contains(&chunk.hash))),
                    "S18: node {index} signed a forged or unproposed manifest of segment {segment}"
                );
            }
            _ => {}
        }
    }
}
