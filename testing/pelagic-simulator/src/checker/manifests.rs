//! S18: no honest member signs a manifest under which it was sent an invalid certificate.
//! S19: each score that it signs lies between two that honest members of that epoch have sent.

use std::collections::{BTreeMap, BTreeSet};

use pelagic_certificate::{Certificate, ParticipationBody};
use pelagic_crypto::sha256::compute_sha256;
use pelagic_protocol::types::message::{Message, Request, SegmentMessage};
use pelagic_protocol::types::tally::TallySet;
use pelagic_segment::Manifest;

use super::control_log::ControlLog;
use crate::cluster::Cluster;

#[derive(Default)]
pub(super) struct Manifests {
    /// By digest.
    proposed: BTreeMap<[u8; 32], (Manifest, Option<ParticipationBody>)>,
    /// By epoch, the scores of each tally that an honest member has sent as its own.
    honest_tallies: BTreeMap<u64, BTreeSet<Vec<u8>>>,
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

    pub fn check_message(&mut self, cluster: Cluster<'_>, log: &ControlLog, index: usize, message: &Message) {
        let Message::Segment(message) = message else { return };
        match &**message {
            SegmentMessage::Proposal { segment, manifest, tallies, .. } => {
                self.record_proposal(cluster, log, index, *segment, manifest, tallies.as_deref());
            }
            SegmentMessage::Tally { epoch, tally: Some(tally) }
            | SegmentMessage::LeaverTally { epoch, tally }
                if !cluster.nodes[index].is_dishonest() =>
            {
                self.honest_tallies.entry(*epoch).or_default().insert(tally.scores.clone());
            }
            SegmentMessage::Signature { segment, digest, .. } if !cluster.nodes[index].is_dishonest() => {
                cluster.increment_counter("manifest_signatures");
                let proposal = self.proposed.get(&digest.0);
                assert!(
                    proposal.is_some_and(|(manifest, _)| manifest
                        .iterate_chunks()
                        .all(|chunk| !self.forged_chunks.contains(&chunk.hash))),
                    "S18: node {index} signed a forged or unproposed manifest of segment {segment}"
                );
                if let Some((_, Some(report))) = proposal {
                    cluster.increment_counter("report_signatures");
                    self.check_scores(index, report);
                }
            }
            _ => {}
        }
    }

    /// Records what the proposal of node `index` asks to be signed, if it is well formed. It trusts none of its tallies.
    fn record_proposal(
        &mut self,
        cluster: Cluster<'_>,
        log: &ControlLog,
        index: usize,
        segment: u64,
        manifest: &[u8],
        tallies: Option<&[u8]>,
    ) -> Option<()> {
        let (schedule, chain_id) = (cluster.genesis.schedule, &cluster.genesis.chain_id);
        let (manifest, _) = Manifest::decode(&schedule.get_segment_layout(), segment, manifest).ok()?;
        let (epoch, mut report) = (schedule.compute_epoch(*manifest.get_heights().end()), None);
        if let Some(encoded) = tallies {
            let (node, committee) = (&cluster.nodes[index], log.get_committee(epoch)?);
            let tallies = TallySet::decode(encoded, committee.get_size())?;
            tallies.0.values().all(|tally| tally.is_well_formed(committee)).then_some(())?;
            let own_tally =
                committee.find_index(&node.get_peer()).and_then(|witness| tallies.0.get(&witness));
            let own_scores = own_tally.filter(|_| !node.is_dishonest()).map(|tally| tally.scores.clone());
            self.honest_tallies.entry(epoch).or_default().extend(own_scores);
            report = Some(tallies.build_report(epoch, committee, manifest.compute_digest(chain_id))?);
        }
        self.proposed.insert(manifest.compute_seal_digest(chain_id, report.as_ref())?, (manifest, report));
        Some(())
    }

    fn check_scores(&self, index: usize, report: &ParticipationBody) {
        let tallies = &self.honest_tallies[&report.epoch];
        for (member, score) in report.scores.iter().enumerate() {
            assert!(
                tallies.iter().any(|scores| scores[member] <= *score)
                    && tallies.iter().any(|scores| scores[member] >= *score),
                "S19: node {index} signed {report:?}, but the honest tallies are {tallies:?}"
            );
        }
    }
}
