//! Seals each ended epoch, and copies sealed ones by their hashes (`docs/protocol/segments.md`).
//!
//! Nothing here is journaled, and no height waits for it. Every step is repeated until the segment has a stored seal.

mod answers;
mod chunk_cache;
mod copier;
mod jobs;
mod proposer;
mod reviewer;
mod schedule;
mod tallies;
mod transfer;

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;
use std::time::Duration;

use chunk_cache::ChunkCache;
use copier::{Copier, Needs};
pub(crate) use jobs::SegmentResult;
use jobs::TransferOutcome;
use pelagic_certificate::Certificate;
use pelagic_safety::finality::Ledger;
use pelagic_segment::SegmentLayout;
use pelagic_types::identifiers::PeerId;
use pelagic_types::message::{Request, SegmentMessage};
use pelagic_types::misbehavior::Misbehavior;
use pelagic_types::store::Store;
use proposer::Proposer;
use rangemap::RangeInclusiveSet;
use reviewer::{ReviewRequest, Reviewer};
use schedule::{Selection, Turns, find_outside};
pub(crate) use tallies::REPORTED_EPOCH_COUNT;
use tallies::Tallies;
use transfer::Transfer;

use crate::context::Context;
use crate::replica::{Replica, list_sealed_segments};
use crate::sync::Downloader;
use crate::timer::Timer;

/// How many complete segments are being sealed at once, and how long each may keep an older one waiting.
const SEALING_WINDOW: (usize, Duration) = (4, Duration::from_secs(600));
/// The interval between two repetitions of a request doubles from one turn at most this often.
const MAX_DOUBLING_COUNT: u32 = 4;

pub(crate) struct Segments {
    layout: SegmentLayout,
    /// The segments with a stored seal.
    sealed: RangeInclusiveSet<u64>,
    /// Since when each unsealed segment has been selected, or proposed by a peer.
    start_times: BTreeMap<u64, Duration>,
    selection: Selection,
    copier: Copier,
    proposer: Proposer,
    reviewer: Reviewer,
    reviewed_chunks: ChunkCache,
    tallies: Tallies,
}

impl Segments {
    pub fn read_from(context: &Context, store: &dyn Store) -> io::Result<Self> {
        Ok(Self {
            layout: context.genesis.schedule.get_segment_layout(),
            sealed: list_sealed_segments(store)?,
            start_times: BTreeMap::new(),
            selection: Selection::default(),
            copier: Copier::default(),
            proposer: Proposer::default(),
            reviewer: Reviewer::default(),
            reviewed_chunks: ChunkCache::default(),
            tallies: Tallies::new(context.genesis.schedule),
        })
    }

    /// Returns how many ended segments have no stored seal.
    pub fn count_unsealed(&self, ledger: &Ledger) -> u64 {
        let ended_count = self.layout.count_ended_segments(ledger.get_final_height().0);
        let unsealed = ended_count.checked_sub(1).map(|last| Vec::from_iter(self.sealed.gaps(&(0..=last))));
        unsealed.into_iter().flatten().map(|segments| segments.count() as u64).sum()
    }

    /// Records that the seals of `segments` are missing or corrupt.
    pub fn forget_seals(&mut self, segments: RangeInclusive<u64>) {
        self.sealed.remove(segments);
    }

    /// Records that the seal of `segment` is stored, with its variants.
    pub fn record_seal(&mut self, segment: u64) {
        self.sealed.insert(segment..=segment);
        self.start_times.remove(&segment);
        self.copier.remove_segment(segment);
        self.reviewer.remove_segment(segment);
        self.tallies.remove_segment(segment);
    }

    /// Signs and serves the result of `compute_scores` for each epoch that has ended. It precedes [`Self::advance_segments`].
    pub fn advance_tallies(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        compute_scores: impl Fn(u64) -> Option<Vec<u8>>,
    ) {
        self.tallies.advance_epochs(context, replica, &self.sealed, compute_scores);
    }

    /// See [`Tallies::has_pending_tally`].
    pub fn has_pending_tally(&self) -> bool {
        self.tallies.has_pending_tally()
    }

    /// Continues the copies, proposals and reviews. Returns the heights that the backfill by signatures must leave to it.
    pub fn advance_segments(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        downloader: &mut Downloader,
    ) -> RangeInclusiveSet<u64> {
        let (ledger, mut incomplete) = (replica.get_ledger(), self.list_incomplete(replica.get_ledger()));
        let ended_count = self.layout.count_ended_segments(ledger.get_final_height().0);
        let find_ended = |limit: u64| Some(limit.min(ended_count.checked_sub(1)?));
        let find_unsealed =
            |limit| find_outside(limit, &incomplete, |limit| find_outside(limit, &self.sealed, find_ended));
        let selected = self.selection.select_segments(context.now, find_unsealed, SEALING_WINDOW);
        let (turns, mut sought, mut due) =
            (Turns::new(context, replica, self.layout), Vec::new(), Vec::new());
        for segment in selected {
            let start_time = *self.start_times.entry(segment).or_insert(context.now);
            // Nobody can have sealed the newest segment before the first turn has ended.
            let delay = if segment + 1 == ended_count { turns.get_turn_duration() } else { Duration::ZERO };
            if self.copier.has_claim(segment) || context.poll_deadline(Timer::Control, start_time + delay) {
                sought.push(segment);
            }
            let has_rival =
                self.reviewer.has_foreign_proposal(context, segment) || self.copier.is_copying(segment);
            let delay = turns.compute_proposal_delay(&context.own_peer, segment, has_rival);
            if self.proposer.is_proposing(segment)
                || delay.is_some_and(|delay| context.poll_deadline(Timer::Control, start_time + delay))
            {
                due.push(segment);
            }
        }
        self.proposer.advance_proposals(context, replica, &turns, &mut self.tallies, &due);
        self.reviewer.advance_reviews(context, replica, downloader, &turns, &mut self.tallies);
        incomplete.remove(ended_count..=u64::MAX);
        let sealed = self.copier.select_repairable(&self.sealed, &incomplete);
        let segments =
            Needs { incomplete: &incomplete, damaged: &(&sealed & &incomplete), unsealed: &sought };
        let reserved = self.copier.advance_copies(context, ledger, downloader, self.layout, segments);
        let compute_heights = |segments: RangeInclusive<u64>| {
            let [first, last] =
                [segments.start(), segments.end()].map(|segment| self.layout.compute_heights(*segment));
            Some(*first?.start()..=*last?.end())
        };
        let sealed = self.copier.select_repairable(&self.sealed, &incomplete);
        replica.set_sealed_heights(sealed.into_iter().filter_map(compute_heights).collect());
        reserved
    }

    /// Handles a `message` of an admitted `peer`.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        peer: PeerId,
        message: SegmentMessage,
    ) -> Result<(), Misbehavior> {
        match message {
            SegmentMessage::Proposal { segment, .. } if self.sealed.contains(&segment) => {
                context.send_message([peer], SegmentMessage::Sealed { segment })
            }
            SegmentMessage::Proposal { segment, manifest, tallies, sharing } => {
                let (manifest, _) = pelagic_segment::Manifest::decode(&self.layout, segment, &manifest)?;
                if !manifest.is_whole() || !replica.get_ledger().stores_heights(&manifest.get_heights()) {
                    return Ok(());
                }
                let start_time = *self.start_times.entry(segment).or_insert(context.now);
                let turns = Turns::new(context, replica, self.layout);
                let delay = turns.compute_review_delay(&peer, segment);
                if peer == context.own_peer || delay.is_some_and(|delay| context.now >= start_time + delay) {
                    let request = ReviewRequest { proposer: peer, manifest, tallies, sharing, start_time };
                    self.reviewer.handle_proposal(context.now, turns.get_turn_duration(), request);
                }
            }
            SegmentMessage::Signature { segment, digest, sharing, signature } => {
                self.proposer.handle_signature(peer, segment, (digest, sharing), signature)
            }
            SegmentMessage::Sealed { segment } if self.start_times.contains_key(&segment) => {
                self.copier.record_claim(segment, peer)
            }
            SegmentMessage::Sealed { .. } => {}
            SegmentMessage::TallyRequest { epoch } => self.tallies.handle_request(context, peer, epoch),
            SegmentMessage::Tally { epoch, tally } => {
                self.tallies.handle_answer(context, &peer, epoch, tally)
            }
            SegmentMessage::OmittedTallies { epoch, tallies } => {
                self.tallies.handle_omitted(context.now, peer, epoch, tallies)
            }
            SegmentMessage::LeaverTally { epoch, tally } => {
                // Any guest can send this, so only a new tally causes a control pass.
                self.tallies.handle_answer(context, &peer, epoch, Some(tally));
                return Ok(());
            }
        }
        context.schedule_control();
        Ok(())
    }

    /// Returns the response to `request`, if a review has recently verified its chunk.
    pub fn encode_item(&self, request: &Request) -> Option<Vec<u8>> {
        self.reviewed_chunks.encode_difference(request)
    }

    /// Handles the `payload` that `peer` served in `duration`.
    pub fn handle_response(
        &mut self,
        context: &mut Context,
        ledger: &Ledger,
        (peer, duration): (PeerId, Duration),
        request: Request,
        payload: Vec<u8>,
    ) -> Result<(), Misbehavior> {
        let Some(anchor) = ledger.get_anchor() else { return Ok(()) };
        if let Request::SegmentSeal(segment) = request {
            return self.copier.handle_seal(context, anchor, peer, segment, &payload);
        }
        self.copier.record_response(context, peer, request, duration);
        if let Some(transfer) = self.iterate_transfers().find(|transfer| transfer.awaits_response(request)) {
            transfer.handle_response(context, anchor.clone(), peer, request, payload);
        }
        Ok(())
    }

    /// Returns two conflicting certificates, if the job has found them.
    pub fn handle_job_result(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        result: SegmentResult,
    ) -> Option<[Certificate; 2]> {
        context.schedule_control();
        match result {
            SegmentResult::Hashed { segment, chunks } => self.proposer.handle_chunks(segment, chunks),
            SegmentResult::Combined { segment, invalid_senders, is_stored } => {
                self.proposer.handle_combination(context, segment, invalid_senders);
                if is_stored {
                    self.record_seal(segment);
                    context.send_paced(context.admitted_peers.to_vec(), SegmentMessage::Sealed { segment });
                }
            }
            SegmentResult::RootRead { epoch, root } => self.tallies.handle_root(epoch, root),
            SegmentResult::AnswersVerified { epoch, valid, invalid_senders } => {
                self.tallies.handle_verification(context, epoch, valid, invalid_senders)
            }
            SegmentResult::ReportBuilt { segment, report } => self.proposer.handle_report(segment, report),
            SegmentResult::TalliesChecked { transfer_id, report, lacks_record } => {
                self.reviewer.handle_report(context, transfer_id, report, lacks_record)
            }
            SegmentResult::SealRead { segment, seal } => self.copier.handle_own_seal(context, segment, seal),
            SegmentResult::SealStored { segment } => self.record_seal(segment),
            SegmentResult::Transferred { transfer_id, mut outcome } => {
                if let TransferOutcome::Verified { reviewed_chunk, .. } = &mut outcome
                    && let Some(chunk) = reviewed_chunk.take()
                {
                    self.reviewed_chunks.insert_chunk(chunk);
                }
                let mut transfers = self.iterate_transfers();
                return transfers.find(|transfer| transfer.get_id() == transfer_id)?.handle_outcome(
                    context,
                    outcome,
                    |certificates| replica.insert_chunk(certificates),
                );
            }
        }
        None
    }

    fn iterate_transfers(&mut self) -> impl Iterator<Item = &mut Transfer> {
        self.copier.iterate_transfers().chain(self.reviewer.iterate_transfers())
    }

    fn list_incomplete(&self, ledger: &Ledger) -> RangeInclusiveSet<u64> {
        let convert_range = |heights: &RangeInclusive<u64>| {
            self.layout.compute_segment(*heights.start())..=self.layout.compute_segment(*heights.end())
        };
        ledger.iterate_missing().map(convert_range).collect()
    }
}
