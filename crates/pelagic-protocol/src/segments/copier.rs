//! Fetches seals, and the chunks under them that the history lacks or holds in other variants (G3).

use std::collections::BTreeMap;
use std::time::Duration;

use pelagic_certificate::TrustAnchor;
use pelagic_safety::finality::Ledger;
use pelagic_segment::{ChunkTrust, Seal, SegmentLayout};
use pelagic_types::identifiers::PeerId;
use pelagic_types::message::Request;
use pelagic_types::misbehavior::Misbehavior;
use pelagic_types::store::StoredSegments;
use rangemap::RangeInclusiveSet;

use super::jobs::SegmentResult;
use super::schedule::{Selection, find_highest};
use super::transfer::{DownloadWindow, Transfer};
use crate::context::Context;
use crate::job::JobQueue;
use crate::sync::{Download, Downloader, Priority, Progress};
use crate::timer::Timer;

/// How many incomplete segments are copied at once, and how many chunks are in flight or being verified.
const WINDOW_SIZE: usize = 8;
/// After this many unanswered attempts, an incomplete segment counts as unsealed.
const MAX_SEAL_ATTEMPT_COUNT: u32 = 4;
/// Below this many bytes per second, one chunk would queue ahead of the votes. The backfill has smaller pages.
const MIN_COPY_RATE: u32 = 128_000;
/// For this many `max_round_trip` after a copy, the backfill by signatures leaves the older epochs to the next one.
const RESERVATION_ROUND_TRIP_COUNT: u32 = 4;
/// A source is asked again if it has served a whole chunk within this many `max_round_trip`.
const FAST_ROUND_TRIP_COUNT: u32 = 4;

/// The search for the seal of one segment.
#[derive(Default)]
struct Search {
    copy: Option<(Seal, Transfer)>,
    is_storing: bool,
    is_reading_own_seal: bool,
}

/// The segments that the copier works on.
pub(super) struct Needs<'a> {
    /// The ended ones that lack a height.
    pub incomplete: &'a RangeInclusiveSet<u64>,
    /// Those of them that are repaired under their stored seal.
    pub damaged: &'a RangeInclusiveSet<u64>,
    /// Complete ones without a seal.
    pub unsealed: &'a [u64],
}

#[derive(Default)]
pub(super) struct Copier {
    searches: BTreeMap<u64, Search>,
    /// By segment, the peers that have claimed its seal, and whether each is still to be asked. A claim counts once, since its
    /// peer may withhold the chunks.
    claims: BTreeMap<u64, BTreeMap<PeerId, bool>>,
    selection: Selection,
    /// The incomplete segments whose stored seal is corrupt, or lists a chunk that the peers refuse. They take any variant.
    unrepairable: RangeInclusiveSet<u64>,
    fast_sources: Vec<PeerId>,
    /// Absent while no segment is incomplete.
    reserved_until: Option<Duration>,
}

impl Copier {
    pub fn record_claim(&mut self, segment: u64, peer: PeerId) {
        self.claims.entry(segment).or_default().entry(peer).or_insert(true);
    }

    pub fn has_claim(&self, segment: u64) -> bool {
        self.claims.contains_key(&segment)
    }

    pub fn is_copying(&self, segment: u64) -> bool {
        self.searches.get(&segment).is_some_and(|search| search.copy.is_some())
    }

    pub fn remove_segment(&mut self, segment: u64) {
        self.searches.remove(&segment);
        self.claims.remove(&segment);
    }

    pub fn iterate_transfers(&mut self) -> impl Iterator<Item = &mut Transfer> {
        self.searches.values_mut().filter_map(|search| Some(&mut search.copy.as_mut()?.1))
    }

    /// Returns those of the `sealed` segments whose heights only their stored seal may restore.
    pub fn select_repairable(
        &mut self,
        sealed: &RangeInclusiveSet<u64>,
        incomplete: &RangeInclusiveSet<u64>,
    ) -> RangeInclusiveSet<u64> {
        self.unrepairable = &self.unrepairable & incomplete;
        sealed.iter().flat_map(|segments| self.unrepairable.gaps(segments)).collect()
    }

    /// Works on the newest `incomplete` segments, and on the `unsealed` ones. Returns the heights that the backfill by
    /// signatures must leave to it.
    pub fn advance_copies(
        &mut self,
        context: &mut Context,
        ledger: &Ledger,
        downloader: &mut Downloader,
        layout: SegmentLayout,
        Needs { incomplete, damaged, unsealed }: Needs,
    ) -> RangeInclusiveSet<u64> {
        // One page of the backfill is quicker than a seal and its chunks.
        let copies_heights = ledger.count_missing() > context.config.limits.history_batch_size.into()
            && context.pace.get_download_rate().cost_per_second >= MIN_COPY_RATE;
        let find_incomplete = |limit| find_highest(if copies_heights { incomplete } else { damaged }, limit);
        let selected =
            self.selection.select_segments(context.now, find_incomplete, (WINDOW_SIZE, Duration::MAX));
        self.retain_searches(selected.iter().chain(unsealed).copied().collect());
        let mut reserved = RangeInclusiveSet::new();
        let mut window = DownloadWindow { chunk_count: WINDOW_SIZE, fast_sources: &mut self.fast_sources };
        for (&segment, search) in self.searches.iter_mut().rev() {
            if let Some((seal, transfer)) = &mut search.copy {
                transfer.hide_heights(ledger.iterate_missing_among(seal.get_heights()).cloned().collect());
            }
            if damaged.contains(&segment) && search.copy.is_none() {
                search.read_own_seal(context, layout, segment);
            } else if !search.advance_copy(
                context,
                downloader,
                segment,
                self.claims.get_mut(&segment),
                &mut window,
            ) && selected.contains(&segment)
            {
                self.selection.postpone_segment(segment);
                self.unrepairable.extend(damaged.contains(&segment).then_some(segment..=segment));
            }
            if search.copy.is_some() && selected.contains(&segment) {
                reserved.extend(layout.compute_heights(segment));
            }
        }
        let deadline = context.now + context.config.max_round_trip * RESERVATION_ROUND_TRIP_COUNT;
        let earlier_deadline = self.reserved_until.filter(|_| reserved.is_empty());
        self.reserved_until = (!selected.is_empty()).then(|| earlier_deadline.unwrap_or(deadline));
        if self.reserved_until.is_some_and(|deadline| !context.poll_deadline(Timer::Control, deadline)) {
            reserved.extend(ledger.compute_recent_start().checked_sub(1).map(|last_height| 0..=last_height));
        }
        reserved
    }

    /// Verifies the `payload` that `peer` has served as the seal of `segment`.
    pub fn handle_seal(
        &mut self,
        context: &mut Context,
        anchor: &TrustAnchor,
        peer: PeerId,
        segment: u64,
        payload: &[u8],
    ) -> Result<(), Misbehavior> {
        let awaits_seal = |search: &&mut Search| search.copy.is_none() && !search.is_reading_own_seal;
        if let Some(search) = self.searches.get_mut(&segment).filter(awaits_seal) {
            let seal = Seal::verify_encoding(anchor, segment, payload)?;
            let transfer = Transfer::new(context.get_rng().generate_u64(), &seal, ChunkTrust::Seal, peer);
            self.claims.entry(segment).and_modify(|claims| _ = claims.insert(peer, false));
            search.copy = Some((seal, transfer));
        }
        Ok(())
    }

    /// Starts the repair of `segment` under its stored `seal`.
    pub fn handle_own_seal(&mut self, context: &mut Context, segment: u64, seal: Option<Box<Seal>>) {
        let Some(search) = self.searches.get_mut(&segment).filter(|search| search.is_reading_own_seal) else {
            return;
        };
        search.is_reading_own_seal = false;
        let Some(seal) = seal else { return self.unrepairable.insert(segment..=segment) };
        let transfer =
            Transfer::new(context.get_rng().generate_u64(), &seal, ChunkTrust::Seal, context.own_peer);
        search.copy = Some((*seal, transfer));
    }

    /// Records that `peer` has answered `request` in `duration`.
    pub fn record_response(&mut self, context: &Context, peer: PeerId, request: Request, duration: Duration) {
        if matches!(request, Request::Chunk { fingerprints: None, .. })
            && duration <= context.config.max_round_trip * FAST_ROUND_TRIP_COUNT
            && !self.fast_sources.contains(&peer)
        {
            self.fast_sources.insert(0, peer);
            self.fast_sources.truncate(WINDOW_SIZE);
        }
    }

    /// Keeps the searches of `segments`. Any other continues only if its chunks are all checked.
    fn retain_searches(&mut self, segments: Vec<u64>) {
        segments.iter().for_each(|segment| _ = self.searches.entry(*segment).or_default());
        self.searches.retain(|segment, search| {
            segments.contains(segment)
                || search.copy.as_ref().is_some_and(|(_, transfer)| transfer.find_proofs().is_some())
        });
    }
}

impl Search {
    fn read_own_seal(&mut self, context: &mut Context, layout: SegmentLayout, segment: u64) {
        if !std::mem::replace(&mut self.is_reading_own_seal, true) {
            context.spawn_job(JobQueue::Storage, move |store| {
                let seal = Seal::read_from(&StoredSegments(store), &layout, segment)?;
                Ok(SegmentResult::SealRead { segment, seal: seal.map(Box::new) })
            });
        }
    }

    /// Returns `false` if no peer serves the seal, or a chunk under it.
    fn advance_copy(
        &mut self,
        context: &mut Context,
        downloader: &mut Downloader,
        segment: u64,
        claims: Option<&mut BTreeMap<PeerId, bool>>,
        window: &mut DownloadWindow,
    ) -> bool {
        let Some((seal, transfer)) = &mut self.copy else {
            let download = Download::new(context, Request::SegmentSeal(segment), Priority::Backfill, None);
            let mut has_open_claim = false;
            for (&peer, is_open) in claims.into_iter().flatten().filter(|(_, is_open)| **is_open) {
                let claimed = Download { holder: Some(peer), sponsor: Some(peer), ..download };
                *is_open = downloader.require_item(claimed) == Progress::Pending;
                has_open_claim |= *is_open;
            }
            return has_open_claim
                || downloader.require_item(download)
                    < Progress::Failed { attempt_count: MAX_SEAL_ATTEMPT_COUNT };
        };
        if transfer.find_proofs().is_some() && !std::mem::replace(&mut self.is_storing, true) {
            let seal = seal.clone();
            context.spawn_job(JobQueue::Storage, move |store| {
                seal.write_to(&StoredSegments(store)).map(|()| SegmentResult::SealStored { segment })
            });
        }
        let is_served = transfer.require_chunks(context, downloader, window);
        // The next seal may be another one.
        self.copy.take_if(|_| !is_served);
        is_served
    }
}

#[cfg(test)]
mod tests {
    use pelagic_certificate::compute_final_size;
    use pelagic_segment::{CHUNK_HEIGHT_COUNT, Manifest};

    use super::super::jobs::SegmentResult;
    use super::*;
    use crate::test_support::{Fixture, MemoryStore, create_position, run_jobs, take_messages};
    use pelagic_types::message::Message;

    /// With 40 joiners per epoch of 6 hours, more than `f` of 400 members lack the archive once its copy takes 20 hours.
    #[test]
    fn copy_of_eight_years_ends_within_20_hours_at_the_longest_round_trip() {
        let (fixture, mut downloader) = (Fixture::new(4), Downloader::default());
        let (mut context, layout) = (fixture.create_context(0), SegmentLayout::new(1, 43_200));
        let manifest = Manifest::new(&layout, 0, 43_200, vec![[0; 32]; 43]).unwrap();
        let mut transfer = Transfer::new(0, &manifest, ChunkTrust::Seal, fixture.get_peer(1));
        context.set_admitted_peers([fixture.get_peer(1)].into());
        let mut height_count = 0;
        for _ in 0..10 {
            downloader.begin_pass(&context, create_position(2, 0));
            let mut window = DownloadWindow { chunk_count: WINDOW_SIZE, fast_sources: &mut Vec::new() };
            transfer.require_chunks(&mut context, &mut downloader, &mut window);
            for result in run_jobs(&mut context, &MemoryStore::default()) {
                let SegmentResult::Transferred { outcome, .. } = result else { panic!("no other job runs") };
                transfer.handle_outcome(&mut context, outcome, drop);
            }
            downloader.start_transfers(&mut context);
            height_count += take_messages(&mut context)
                .iter()
                .filter(|(_, message)| matches!(message, Message::Request(_)))
                .count() as u64
                * CHUNK_HEIGHT_COUNT;
            let step = context.config.max_round_trip / 10;
            context.now += step;
        }
        let window_rate = height_count as f64 / context.config.max_round_trip.as_secs_f64();
        let paced_rate =
            f64::from(context.pace.get_download_rate().cost_per_second) / compute_final_size(400) as f64;
        let hour_count = f64::from(8 * 365 * 24 * 7200) / window_rate.min(paced_rate) / 3600.0;
        assert!(hour_count <= 20.0, "S12: the copy takes {hour_count} hours");
    }
}
