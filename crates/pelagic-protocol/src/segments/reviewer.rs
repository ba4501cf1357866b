//! Checks the manifests that members propose, and has the signer sign them (G2).

use std::collections::VecDeque;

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
    /// Replaces any other manifest of that segment from `proposer`.
    pub fn handle_proposal(&mut self, proposer: PeerId, manifest: Manifest, sharing: Hash) {
        let is_repeated = |review: &&mut Review| review.proposer == proposer && review.manifest == manifest;
        if let Some(review) = self.reviews.iter_mut().find(is_repeated) {
            return review.requested_sharing = Some(sharing);
        }
        let mut surplus_count = (self.reviews.iter().filter(|review| review.proposer == proposer).count()
            + 1)
        .saturating_sub(SEALING_WINDOW.0);
        self.reviews.retain(|review| {
            let is_dropped = review.proposer == proposer
                && (surplus_count > 0 || review.manifest.get_segment() == manifest.get_segment());
            surplus_count = surplus_count.saturating_sub(is_dropped.into());
            !is_dropped
        });
        self.reviews.push_back(Review {
            proposer,
            manifest,
            requested_sharing: Some(sharing),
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
