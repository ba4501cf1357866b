//! Checks the manifests that members propose, and has the signer sign them (G2).

use std::collections::VecDeque;
use std::time::Duration;

use pelagic_segment::{ChunkTrust, Manifest};
use pelagic_types::bytes::{Bytes, Hash};
use pelagic_types::identifiers::PeerId;
use pelagic_types::message::SegmentMessage;

use super::SEALING_WINDOW;
use super::transfer::{DownloadWindow, Transfer};
use crate::context::Context;
use crate::replica::Replica;
use crate::sync::Downloader;

/// How many reviews are active at once, and how many chunks each has in flight.
const ACTIVE_REVIEW_COUNT: usize = 4;
const REVIEW_CHUNK_COUNT: usize = 2;

struct Review {
    proposer: PeerId,
    manifest: Manifest,
    /// The sharing under which the proposer awaits a signature.
    requested_sharing: Option<Hash>,
    protected_until: Duration,
    /// Absent until the review becomes active.
    transfer: Option<Transfer>,
}

/// A review lasts until its segment is sealed, because a proposer that all members download from refuses many requests.
#[derive(Default)]
pub(super) struct Reviewer {
    /// In the order in which they become active.
    reviews: VecDeque<Review>,
}

impl Reviewer {
    /// Replaces any other manifest of that segment from `proposer`, or else its oldest beyond the limit. An unfinished review
    /// is not replaced within `turn_duration`, so that no proposer can queue up jobs.
    pub fn handle_proposal(
        &mut self,
        now: Duration,
        turn_duration: Duration,
        proposer: PeerId,
        manifest: Manifest,
        sharing: Hash,
    ) {
        let indices =
            Vec::from_iter((0..self.reviews.len()).filter(|index| self.reviews[*index].proposer == proposer));
        let is_same_segment =
            |index: &&usize| self.reviews[**index].manifest.get_segment() == manifest.get_segment();
        let oldest = indices.iter().min_by_key(|index| self.reviews[**index].protected_until);
        if let Some(&index) =
            indices.iter().find(is_same_segment).or(oldest.filter(|_| indices.len() >= SEALING_WINDOW.0))
        {
            let review = &mut self.reviews[index];
            if review.manifest == manifest {
                return review.requested_sharing = Some(sharing);
            }
            if now < review.protected_until
                && review.transfer.as_ref().and_then(Transfer::find_proofs).is_none()
            {
                return;
            }
            self.reviews.remove(index);
        }
        let protected_until = now + turn_duration;
        self.reviews.push_back(Review {
            proposer,
            manifest,
            requested_sharing: Some(sharing),
            protected_until,
            transfer: None,
        });
    }

    pub fn has_foreign_proposal(&self, context: &Context, segment: u64) -> bool {
        self.reviews
            .iter()
            .any(|review| review.manifest.get_segment() == segment && review.proposer != context.own_peer)
    }

    pub fn remove_segment(&mut self, segment: u64) {
        self.reviews.retain(|review| review.manifest.get_segment() != segment);
    }

    pub fn iterate_transfers(&mut self) -> impl Iterator<Item = &mut Transfer> {
        self.reviews.iter_mut().filter_map(|review| review.transfer.as_mut())
    }

    /// Signs the checked manifests, and continues the first few others.
    pub fn advance_reviews(&mut self, context: &mut Context, replica: &Replica, downloader: &mut Downloader) {
        self.reviews.retain(|review| {
            review.proposer == context.own_peer
                || context.admitted_peers.binary_search(&review.proposer).is_ok()
        });
        let (mut active_count, mut unserved_index) = (0, None);
        for (index, review) in self.reviews.iter_mut().enumerate() {
            if review.transfer.as_ref().and_then(Transfer::find_proofs).is_some() {
                review.send_signature(context, replica);
            } else if active_count < ACTIVE_REVIEW_COUNT {
                active_count += 1;
                let transfer = review.transfer.get_or_insert_with(|| {
                    let id = context.get_rng().generate_u64();
                    Transfer::new(id, &review.manifest, ChunkTrust::Signatures, review.proposer)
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
    /// Answers the last proposal, unless the signer cannot yet.
    fn send_signature(&mut self, context: &mut Context, replica: &Replica) {
        if let Some((sharing, proofs)) =
            self.requested_sharing.zip(self.transfer.as_ref().and_then(Transfer::find_proofs))
            && let Some(signature) = replica.get_signer().sign_manifest(&self.manifest, proofs, &sharing)
        {
            self.requested_sharing = None;
            let (segment, digest) =
                (self.manifest.get_segment(), Bytes(self.manifest.compute_digest(&context.genesis.chain_id)));
            context.send_message(
                [self.proposer],
                SegmentMessage::Signature { segment, digest, sharing, signature },
            );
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
                reviewer.handle_proposal(now, turn_duration, PeerId([1; 32]), manifest, Hash::ZERO);
            }
            let chunks = reviewer.reviews.iter().flat_map(|review| review.manifest.iterate_chunks());
            Vec::from_iter(chunks.map(|chunk| chunk.hash[0]))
        };
        assert_eq!(propose_manifests(Duration::ZERO, 1), [1; 4]);
        assert_eq!(propose_manifests(turn_duration / 2, 2), [1; 4]);
        assert_eq!(propose_manifests(turn_duration, 3), [3; 4]);
    }
}
