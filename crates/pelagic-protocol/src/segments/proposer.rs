//! Proposes the manifest of this validator's own records, and combines the signatures on it (G1).

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use pelagic_certificate::ParticipationBody;
use pelagic_crypto::bls::HashedMessage;
use pelagic_segment::{CHUNK_HEIGHT_COUNT, Chunk, Manifest, Seal, SealSignature, SegmentLayout};
use pelagic_types::bytes::{Bytes, Hash};
use pelagic_types::combiner::{Combiner, Keys};
use pelagic_types::committee::Committee;
use pelagic_types::identifiers::PeerId;
use pelagic_types::message::{MemberSignature, SegmentMessage};
use pelagic_types::misbehavior::Misbehavior;
use pelagic_types::store::StoredSegments;
use pelagic_types::tally::TallySet;

use super::MAX_DOUBLING_COUNT;
use super::jobs::{JOB_CHUNK_COUNT, SegmentResult};
use super::schedule::Turns;
use super::tallies::{Evidence, Tallies};
use crate::context::Context;
use crate::job::JobQueue;
use crate::replica::{Progress, Replica};
use crate::timer::Timer;

#[derive(Default)]
struct Proposal {
    /// Its chunks so far, ascending.
    chunks: Vec<Chunk>,
    /// The participation report that names its manifest, and the encoded tallies that yield it.
    report: Option<(ParticipationBody, Vec<u8>)>,
    /// How often that report has been replaced by one with more tallies. Each replacement gets twice the time.
    replacement_count: u32,
    is_job_running: bool,
    collection: Option<Collection>,
}

/// The signatures on one manifest under one sharing.
struct Collection {
    manifest: Manifest,
    report: Option<(ParticipationBody, Vec<u8>)>,
    digest: Hash,
    sharing: Hash,
    committee: Arc<Committee>,
    signatures: BTreeMap<u16, MemberSignature>,
    /// Whether the last combination lacked none of `signatures`.
    is_combined: bool,
    repeat_at: Duration,
    repeat_count: u32,
}

#[derive(Default)]
pub(super) struct Proposer {
    /// By segment.
    proposals: BTreeMap<u64, Proposal>,
}

impl Proposer {
    pub fn is_proposing(&self, segment: u64) -> bool {
        self.proposals.contains_key(&segment)
    }

    /// Proposes the `due` segments, and no others.
    pub fn advance_proposals(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        turns: &Turns,
        tallies: &mut Tallies,
        due: &[u64],
    ) {
        let epoch = replica.get_certifying_epoch();
        let due = if replica.get_signer().can_sign() && epoch.own_index.is_some() { due } else { &[] };
        self.proposals.retain(|segment, proposal| proposal.is_job_running || due.contains(segment));
        for &segment in due {
            let proposal = self.proposals.entry(segment).or_default();
            proposal.collection.take_if(|collection| collection.sharing != epoch.get_newest_sharing());
            if proposal.is_job_running {
                continue;
            }
            if let (Some(collection), Some((report, _))) = (&proposal.collection, &proposal.report)
                && context.now >= collection.repeat_at
                && tallies.count_valid(report.epoch) > report.witness_count.into()
            {
                (proposal.collection, proposal.report) = (None, None);
                proposal.replacement_count += 1;
            }
            if proposal.collection.as_ref().is_none_or(|collection| collection.report.is_none()) {
                // The tallies arrive while the records are hashed.
                let evidence = tallies.poll_evidence(context, segment, turns.get_turn_duration());
                let Some(manifest) = proposal.poll_manifest(context, turns.get_layout(), segment) else {
                    continue;
                };
                match evidence {
                    _ if proposal.report.is_some() => {}
                    Evidence::Pending => continue,
                    Evidence::Sufficient { epoch, committee, tallies } => {
                        proposal.is_job_running = true;
                        spawn_report_job(context, &manifest, (epoch, committee), tallies);
                        continue;
                    }
                    Evidence::Insufficient => {}
                }
                let report = proposal.report.as_ref().map(|(report, _)| report);
                let digest = manifest.compute_seal_digest(&context.genesis.chain_id, report);
                proposal.collection.get_or_insert_with(|| Collection {
                    digest: Bytes(digest.expect("`report` was built for `manifest`")),
                    manifest,
                    report: proposal.report.clone(),
                    sharing: epoch.get_newest_sharing(),
                    committee: epoch.committee.clone(),
                    signatures: BTreeMap::new(),
                    is_combined: false,
                    repeat_at: context.now,
                    repeat_count: proposal.replacement_count.min(MAX_DOUBLING_COUNT),
                });
            }
            let Some(collection) = &mut proposal.collection else { continue };
            if collection.repeat_count > MAX_DOUBLING_COUNT && context.now >= collection.repeat_at {
                // A record may have been repaired with another variant since it was hashed.
                *proposal = Proposal::default();
                context.schedule_control();
                continue;
            }
            proposal.is_job_running = collection.start_combination(context, replica);
            collection.repeat_proposal(context, turns.get_turn_duration());
        }
    }

    /// Must be called for each [`SegmentResult::Hashed`].
    pub fn handle_chunks(&mut self, segment: u64, chunks: Option<Vec<Chunk>>) {
        let Some(proposal) = self.proposals.get_mut(&segment) else { return };
        proposal.is_job_running = false;
        proposal.chunks.extend(chunks.into_iter().flatten());
    }

    /// Must be called for each [`SegmentResult::ReportBuilt`]. A report replaces the proposal without one.
    pub fn handle_report(&mut self, segment: u64, report: (ParticipationBody, Vec<u8>)) {
        let Some(proposal) = self.proposals.get_mut(&segment) else { return };
        (proposal.is_job_running, proposal.report, proposal.collection) = (false, Some(report), None);
    }

    /// Takes in the `signature` of `peer` on the digest under the sharing.
    pub fn handle_signature(
        &mut self,
        peer: PeerId,
        segment: u64,
        subject: (Hash, Hash),
        signature: MemberSignature,
    ) {
        if let Some(collection) =
            self.proposals.get_mut(&segment).and_then(|proposal| proposal.collection.as_mut())
            && subject == (collection.digest, collection.sharing)
            && let Some(index) = collection.committee.find_index(&peer)
        {
            collection.is_combined &= collection.signatures.insert(index, signature).is_some();
        }
    }

    /// Must be called for each [`SegmentResult::Combined`].
    pub fn handle_combination(&mut self, context: &mut Context, segment: u64, invalid_senders: Vec<PeerId>) {
        let Some(proposal) = self.proposals.get_mut(&segment) else { return };
        proposal.is_job_running = false;
        for peer in invalid_senders {
            if let Some(Collection { signatures, committee, .. }) = &mut proposal.collection {
                signatures.retain(|index, _| committee.get_peer(*index) != peer);
            }
            context.report_misbehavior(peer, Misbehavior::InvalidSegmentSignature(segment));
        }
    }
}

impl Proposal {
    /// Returns the manifest of the stored records, or else hashes the next chunks.
    fn poll_manifest(
        &mut self,
        context: &mut Context,
        layout: SegmentLayout,
        segment: u64,
    ) -> Option<Manifest> {
        let heights = layout.compute_heights(segment)?;
        let hashes = self.chunks.iter().map(|chunk| chunk.hash).collect();
        let manifest = Manifest::new(&layout, segment, heights.clone().count() as u64, hashes);
        if manifest.is_none() {
            let first_heights = heights.step_by(CHUNK_HEIGHT_COUNT as usize).skip(self.chunks.len());
            let ranges = Vec::from_iter(
                first_heights.take(JOB_CHUNK_COUNT).filter_map(|first| layout.compute_chunk_heights(first)),
            );
            self.is_job_running = true;
            context.spawn_job(JobQueue::Storage, move |store| {
                let chunks =
                    ranges.into_iter().map(|heights| Chunk::hash_records(&StoredSegments(store), heights));
                Ok(SegmentResult::Hashed { segment, chunks: chunks.collect::<io::Result<_>>()? })
            });
        }
        manifest
    }
}

/// Builds the report of the valid and sufficient `tallies` that names `manifest`.
fn spawn_report_job(
    context: &mut Context,
    manifest: &Manifest,
    (epoch, committee): (u64, Arc<Committee>),
    tallies: TallySet,
) {
    let (segment, manifest_digest) =
        (manifest.get_segment(), manifest.compute_digest(&context.genesis.chain_id));
    context.spawn_job(JobQueue::Arithmetic, move |_| {
        let report =
            tallies.build_report(epoch, &committee, manifest_digest).expect("`tallies` are sufficient");
        Ok(SegmentResult::ReportBuilt { segment, report: (report, tallies.encode()) })
    });
}

impl Collection {
    /// Sends the manifest to the members that have not signed it, if that is due.
    fn repeat_proposal(&mut self, context: &mut Context, turn_duration: Duration) {
        if context.poll_interval(
            Timer::Control,
            &mut self.repeat_at,
            turn_duration * (1 << self.repeat_count),
        ) {
            self.repeat_count += 1;
            let members = (0..self.committee.get_size()).filter(|index| !self.signatures.contains_key(index));
            let (segment, manifest) = (self.manifest.get_segment(), self.manifest.encode());
            let tallies = self.report.as_ref().map(|(_, tallies)| tallies.clone());
            // The tallies of a large committee can exceed what a paced broadcast assumes.
            let spacing = Duration::from_secs(tallies.as_ref().map_or(0, Vec::len) as u64)
                / context.pace.get_upload_rate().cost_per_second.max(1);
            let recipients = Vec::from_iter(members.map(|index| self.committee.get_peer(index)));
            // A reviewer accepts a replacement only a turn after it got this proposal, which may be last (G2).
            self.repeat_at += spacing * recipients.len() as u32
                + context.get_broadcast_duration()
                + context.config.max_round_trip;
            let message = SegmentMessage::Proposal { segment, manifest, tallies, sharing: self.sharing };
            context.send_spaced(recipients, message, spacing);
        }
    }

    /// Combines a new quorum of signatures, and stores the seal. Returns whether it has started that job.
    fn start_combination(&mut self, context: &mut Context, replica: &Replica) -> bool {
        if self.is_combined || self.signatures.len() < self.committee.get_quorum() {
            return false;
        }
        let Some((anchor, sharing)) = replica.find_sharing(self.sharing) else { return false };
        self.is_combined = true;
        let (manifest, digest, committee) = (self.manifest.clone(), self.digest, self.committee.clone());
        let (signatures, mut rng) = (Vec::from_iter(self.signatures.clone()), context.get_rng().fork());
        let report = self.report.as_ref().map(|(report, _)| report.clone());
        context.spawn_job(JobQueue::Storage, move |store| {
            let keys = Keys::Shares {
                group_key: anchor.get_group_key(),
                sharing: &sharing,
                share_keys: &mut BTreeMap::new(),
                interpolator: &mut Default::default(),
            };
            let mut combiner = Combiner {
                keys,
                message: HashedMessage::hash(&digest.0),
                creates_hint: false,
                rng: &mut rng,
            };
            let ((combination, invalid_indices), segment) =
                (combiner.combine_signatures(&signatures), manifest.get_segment());
            let seal = combination.and_then(|combination| {
                Seal::verify_signature(
                    manifest,
                    SealSignature { report, point: combination.signature.0 },
                    &anchor,
                )
                .ok()
            });
            seal.iter().try_for_each(|seal| seal.write_to(&StoredSegments(store)))?;
            let invalid_senders =
                invalid_indices.into_iter().map(|index| committee.get_peer(index)).collect();
            Ok(SegmentResult::Combined { segment, invalid_senders, is_stored: seal.is_some() })
        });
        true
    }
}
