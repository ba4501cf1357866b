//! Checks the manifests that members propose, and has the signer sign them (G2).

use std::collections::VecDeque;
use std::time::Duration;

use pelagic_safety::CheckedParticipation;
use pelagic_segment::{ChunkTrust, Manifest};
use pelagic_types::bytes::Hash;
use pelagic_types::identifiers::PeerId;
use pelagic_types::message::SegmentMessage;
use pelagic_types::misbehavior::Misbehavior;
use pelagic_types::store::read_stored_certificate;

use super::SEALING_WINDOW;
use super::jobs::SegmentResult;
use super::schedule::Turns;
use super::tallies::Tallies;
use super::transfer::{DownloadWindow, Transfer};
use crate::context::Context;
use crate::job::JobQueue;
use crate::replica::Replica;
use crate::sync::Downloader;

/// How many reviews are active at once, and how many chunks each has in flight.
const ACTIVE_REVIEW_COUNT: usize = 4;
const REVIEW_CHUNK_COUNT: usize = 2;

/// A decoded proposal.
pub(super) struct ReviewRequest {
    pub proposer: PeerId,
    pub manifest: Manifest,
    /// The encoded tallies of its participation report.
    pub tallies: Option<Vec<u8>>,
    pub sharing: Hash,
    /// Since when this validator has known the segment to need a seal.
    pub start_time: Duration,
}

enum ReportState {
    Unchecked,
    /// A job is verifying the tallies, or has found them invalid.
    Submitted,
    Checked(CheckedParticipation),
}

struct Review {
    request: ReviewRequest,
    /// Whether the proposer awaits a signature.
    is_requested: bool,
    /// Whether this validator has answered that the report omits tallies.
    has_omission: bool,
    protected_until: Duration,
    /// Absent until the review becomes active.
    transfer: Option<Transfer>,
    report: ReportState,
}

/// A review lasts until its segment is sealed, because a proposer that all members download from refuses many requests.
#[derive(Default)]
pub(super) struct Reviewer {
    /// In the order in which they become active.
    reviews: VecDeque<Review>,
    /// One such job runs at a time, so that the ceremonies' jobs wait for at most one.
    is_checking_tallies: bool,
}

impl Reviewer {
    /// Replaces any other proposal of that segment from that proposer, or else its oldest beyond the limit. An unfinished
    /// review, or one with tallies, is not replaced within `turn_duration`, so that no proposer can queue up jobs.
    pub fn handle_proposal(&mut self, now: Duration, turn_duration: Duration, request: ReviewRequest) {
        let indices = Vec::from_iter(
            (0..self.reviews.len()).filter(|index| self.reviews[*index].request.proposer == request.proposer),
        );
        let is_same_segment =
            |index: &&usize| self.reviews[**index].get_segment() == request.manifest.get_segment();
        let oldest = indices.iter().min_by_key(|index| self.reviews[**index].protected_until);
        let mut transfer = None;
        if let Some(&index) =
            indices.iter().find(is_same_segment).or(oldest.filter(|_| indices.len() >= SEALING_WINDOW.0))
        {
            let review = &mut self.reviews[index];
            if review.request.manifest == request.manifest && review.request.tallies == request.tallies {
                (review.request, review.is_requested) = (request, true);
                return;
            }
            if now < review.protected_until
                && (review.request.tallies.is_some()
                    || review.transfer.as_ref().and_then(Transfer::find_proofs).is_none())
            {
                return;
            }
            // A proposal that only adds tallies needs no second download. A running check is found by its transfer.
            let replaced = self.reviews.remove(index).filter(|review| {
                review.request.manifest == request.manifest
                    && !matches!(review.report, ReportState::Submitted)
            });
            transfer = replaced.and_then(|review| review.transfer);
        }
        self.reviews.push_back(Review {
            request,
            is_requested: true,
            has_omission: false,
            protected_until: now + turn_duration,
            transfer,
            report: ReportState::Unchecked,
        });
    }

    /// Must be called for each [`SegmentResult::TalliesChecked`].
    pub fn handle_report(
        &mut self,
        context: &mut Context,
        transfer_id: u64,
        report: Option<CheckedParticipation>,
        lacks_record: bool,
    ) {
        self.is_checking_tallies = false;
        let has_transfer =
            |review: &&mut Review| review.transfer.as_ref().map(Transfer::get_id) == Some(transfer_id);
        let Some(review) = self.reviews.iter_mut().find(has_transfer) else { return };
        match report {
            Some(report) => review.report = ReportState::Checked(report),
            // The next repetition of the proposal tries again.
            None if lacks_record => (review.report, review.is_requested) = (ReportState::Unchecked, false),
            None => context
                .report_misbehavior(review.request.proposer, Misbehavior::InvalidTally(review.get_segment())),
        }
    }

    /// One that omits tallies does not count, or it could delay every other proposal until the report timeout (G4).
    pub fn has_foreign_proposal(&self, context: &Context, segment: u64) -> bool {
        self.reviews.iter().any(|review| {
            review.get_segment() == segment
                && review.request.proposer != context.own_peer
                && !review.has_omission
        })
    }

    pub fn remove_segment(&mut self, segment: u64) {
        self.reviews.retain(|review| review.get_segment() != segment);
    }

    pub fn iterate_transfers(&mut self) -> impl Iterator<Item = &mut Transfer> {
        self.reviews.iter_mut().filter_map(|review| review.transfer.as_mut())
    }

    /// Signs the checked manifests, and continues the first few others.
    pub fn advance_reviews(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        downloader: &mut Downloader,
        turns: &Turns,
        tallies: &mut Tallies,
    ) {
        self.reviews.retain(|review| {
            review.request.proposer == context.own_peer
                || context.admitted_peers.binary_search(&review.request.proposer).is_ok()
        });
        let (mut active_count, mut unserved_index) = (0, None);
        for (index, review) in self.reviews.iter_mut().enumerate() {
            if review.transfer.as_ref().and_then(Transfer::find_proofs).is_some() {
                self.is_checking_tallies =
                    self.is_checking_tallies || review.start_tally_check(context, tallies);
                review.answer_proposal(context, replica, turns, tallies);
            } else if active_count < ACTIVE_REVIEW_COUNT {
                active_count += 1;
                let transfer = review.transfer.get_or_insert_with(|| {
                    let id = context.get_rng().generate_u64();
                    Transfer::new(
                        id,
                        &review.request.manifest,
                        ChunkTrust::Signatures,
                        review.request.proposer,
                    )
                });
                let mut window =
                    DownloadWindow { chunk_count: REVIEW_CHUNK_COUNT, fast_sources: &mut Vec::new() };
                if !transfer.require_chunks(context, downloader, &mut window) {
                    unserved_index.get_or_insert(index);
                }
            }
        }
        if let Some(review) = unserved_index.and_then(|index| self.reviews.remove(index)) {
            self.reviews.push_back(review);
        }
    }
}

impl Review {
    fn get_segment(&self) -> u64 {
        self.request.manifest.get_segment()
    }

    /// Starts the job that verifies the tallies, once their committee is loaded. Returns whether it has.
    fn start_tally_check(&mut self, context: &mut Context, tallies: &mut Tallies) -> bool {
        let (ReportState::Unchecked, true, Some(encoded), Some(transfer)) =
            (&self.report, self.is_requested, &self.request.tallies, &self.transfer)
        else {
            return false;
        };
        let Some(committee) = tallies.poll_committee(context, self.get_segment()) else { return false };
        let (transfer_id, genesis) = (transfer.get_id(), context.genesis.clone());
        let (manifest, encoded) = (self.request.manifest.clone(), encoded.clone());
        self.report = ReportState::Submitted;
        context.spawn_job(JobQueue::Arithmetic, move |store| {
            let certificate = read_stored_certificate(store, *manifest.get_heights().end())?;
            let report = certificate.as_ref().and_then(|certificate| {
                CheckedParticipation::verify_tallies(
                    &genesis,
                    &manifest,
                    (&certificate.body, &committee),
                    &encoded,
                )
            });
            Ok(SegmentResult::TalliesChecked { transfer_id, report, lacks_record: certificate.is_none() })
        });
        true
    }

    /// Answers the last proposal, unless the signer cannot yet, or it omits a report that may still come. A report that omits
    /// tallies is answered with those (G4).
    fn answer_proposal(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        turns: &Turns,
        tallies: &mut Tallies,
    ) {
        let ReviewRequest { proposer, ref manifest, sharing, start_time, .. } = self.request;
        let segment = manifest.get_segment();
        let report = match (&self.report, &self.request.tallies) {
            _ if !self.is_requested => return,
            (ReportState::Checked(report), _) => Some(report),
            (_, None) if !tallies.awaits_report(context, segment, start_time) => None,
            _ => return,
        };
        if let Some(report) = report {
            let Some(omitted) = tallies.poll_omitted(context, report, start_time, turns.get_turn_duration())
            else {
                return;
            };
            if !omitted.is_empty() {
                (self.is_requested, self.has_omission) = (false, true);
                let message =
                    SegmentMessage::OmittedTallies { epoch: report.get_body().epoch, tallies: omitted };
                return context.send_message([proposer], message);
            }
        }
        if let Some(proofs) = self.transfer.as_ref().and_then(Transfer::find_proofs)
            && let Some((digest, signature)) =
                replica.get_signer().sign_manifest(manifest, proofs, report, &sharing)
        {
            self.is_requested = false;
            context
                .send_message([proposer], SegmentMessage::Signature { segment, digest, sharing, signature });
        }
    }
}

#[cfg(test)]
mod tests {
    use pelagic_segment::SegmentLayout;

    use super::*;

    #[test]
    fn proposer_starts_at_most_four_reviews_per_turn() {
        let (mut reviewer, layout, turn_duration) =
            (Reviewer::default(), SegmentLayout::new(1, 10), Duration::from_secs(2));
        let mut propose_manifests = |now, hash_byte| {
            for segment in 0..6 {
                let manifest = Manifest::new(&layout, segment, 10, vec![[hash_byte; 32]]).unwrap();
                let (proposer, sharing) = (PeerId([1; 32]), Hash::ZERO);
                let request = ReviewRequest { proposer, manifest, tallies: None, sharing, start_time: now };
                reviewer.handle_proposal(now, turn_duration, request);
            }
            let chunks = reviewer.reviews.iter().flat_map(|review| review.request.manifest.iterate_chunks());
            Vec::from_iter(chunks.map(|chunk| chunk.hash[0]))
        };
        assert_eq!(propose_manifests(Duration::ZERO, 1), [1; 4]);
        assert_eq!(propose_manifests(turn_duration / 2, 2), [1; 4]);
        assert_eq!(propose_manifests(turn_duration, 3), [3; 4]);
    }
}
