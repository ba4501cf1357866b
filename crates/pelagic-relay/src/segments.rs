//! Copies sealed segments by their hashes, newest first. The backfill by signatures fetches whatever this leaves.

use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use parking_lot::Mutex;
use pelagic_archive::{Copier, CopyError, Scope, Source};
use pelagic_history::{History, HistoryError};
use rangemap::RangeInclusiveSet;

use crate::disk::access_disk;
use crate::upstream::Upstreams;

/// How many chunks are in flight or being verified.
const CONCURRENT_CHUNK_COUNT: usize = 8;
/// The pause after a pass doubles from the first to the second while passes copy nothing.
const PAUSES: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(8));
/// For how long after a chunk the backfill leaves the offered segments to this copy. A false offer thus delays little.
const RESERVATION_DURATION: Duration = Duration::from_secs(2);
/// A pass ends after this many failures in a row, which a false index could cause for every segment.
const MAX_FAILURE_COUNT: usize = 16;

#[derive(Default)]
struct Reservation {
    heights: RangeInclusiveSet<u64>,
    progressed_at: Option<Instant>,
}

pub(crate) struct SegmentCopy {
    pub(crate) copier: Copier,
    history: Arc<History>,
    upstreams: Arc<Upstreams>,
    extra_sources: Vec<Source>,
    reservation: Arc<Mutex<Reservation>>,
}

impl SegmentCopy {
    pub(crate) fn new(history: Arc<History>, upstreams: Arc<Upstreams>, extra_sources: Vec<Source>) -> Self {
        let reservation = Arc::<Mutex<Reservation>>::default();
        let (sink_history, sink_reservation) = (history.clone(), reservation.clone());
        let insert_certificates = move |certificates: Vec<_>, trust| {
            sink_reservation.lock().progressed_at = Some(Instant::now());
            sink_history.insert_unchanged(certificates, trust)
        };
        let copier = Copier::new(history.clone(), Arc::new(insert_certificates), CONCURRENT_CHUNK_COUNT);
        Self { copier, history, upstreams, extra_sources, reservation }
    }

    /// Returns the parts of `gaps` that no running copy covers.
    pub(crate) fn subtract_reserved(&self, gaps: Vec<RangeInclusive<u64>>) -> Vec<RangeInclusive<u64>> {
        let reservation = self.reservation.lock();
        match reservation.progressed_at.is_some_and(|time| time.elapsed() < RESERVATION_DURATION) {
            true => gaps.iter().flat_map(|gap| reservation.heights.gaps(gap)).collect(),
            false => gaps,
        }
    }

    /// Gives the copier the usable upstreams, which discovery changes.
    pub(crate) fn update_sources(&self) {
        let upstreams =
            self.upstreams.iterate_usable().map(|upstream| Source::Server(upstream.endpoint.clone()));
        self.copier.set_sources(self.extra_sources.iter().cloned().chain(upstreams).collect());
    }

    /// Runs until storage fails.
    pub(crate) async fn copy_history(&self) -> Result<Infallible, HistoryError> {
        let (mut pause, mut next_segment) = (PAUSES.0, u64::MAX);
        loop {
            tokio::time::sleep(pause).await;
            let incomplete = self.list_incomplete();
            self.update_sources();
            let has_copied =
                self.run_pass(self.copier.filter_offered(&incomplete).await, &mut next_segment).await?;
            pause = if has_copied || incomplete.is_empty() { PAUSES.0 } else { PAUSES.1.min(pause * 2) };
        }
    }

    /// Returns the retained segments that lack a seal or a height, and the older ones that lack a seal.
    fn list_incomplete(&self) -> RangeInclusiveSet<u64> {
        let (history, layout) = (&self.history, self.history.get_segment_layout());
        let first_retained = layout.compute_segment(history.get_first_retained_height());
        let mut segments = history.list_incomplete_segments(first_retained);
        if let Some(last_pruned) = first_retained.checked_sub(1) {
            segments.extend(history.get_sealed_segments().gaps(&(0..=last_pruned)));
        }
        segments
    }

    /// Copies the `offered` segments downward from `next_segment`, and then the higher ones. Returns whether it copied any.
    async fn run_pass(
        &self,
        offered: RangeInclusiveSet<u64>,
        next_segment: &mut u64,
    ) -> Result<bool, HistoryError> {
        let layout = self.history.get_segment_layout();
        let compute_heights = |segments: &RangeInclusive<u64>| {
            Some(
                *layout.compute_heights(*segments.start())?.start()
                    ..=*layout.compute_heights(*segments.end())?.end(),
            )
        };
        self.reservation.lock().heights = offered.iter().filter_map(compute_heights).collect();
        let first_retained = layout.compute_segment(self.history.get_first_retained_height());
        let (lower, higher): (Vec<u64>, Vec<u64>) =
            offered.into_iter().rev().flat_map(Iterator::rev).partition(|segment| segment <= next_segment);
        let get_scope =
            |segment| if segment < first_retained { Scope::StoredChunks } else { Scope::AllChunks };
        let segments =
            Vec::from_iter(lower.into_iter().chain(higher).map(|segment| (segment, get_scope(segment))));
        let mut results = pin!(self.copier.copy_segments(segments.into_iter()));
        let (mut has_copied, mut failure_count) = (false, 0);
        *next_segment = u64::MAX;
        while let Some((segment, result)) = results.next().await {
            match result {
                // A height stays missing if the seal has another variant than the one that clients have got.
                Ok(()) => {
                    (has_copied, failure_count) =
                        (has_copied || !self.list_incomplete().contains(&segment), 0)
                }
                Err(CopyError::Storage(error)) => return Err(error),
                Err(error @ CopyError::Conflict(_)) => {
                    tracing::error!(segment, %error, "cannot copy a segment")
                }
                Err(CopyError::Unavailable { .. }) => failure_count += 1,
            }
            layout
                .compute_heights(segment)
                .into_iter()
                .for_each(|heights| self.reservation.lock().heights.remove(heights));
            if failure_count == MAX_FAILURE_COUNT {
                *next_segment = segment;
                break;
            }
        }
        self.reservation.lock().heights.clear();
        let history = self.history.clone();
        access_disk(move || history.sync()).await.expect("the sync does not panic")?;
        Ok(has_copied)
    }
}
