//! What the chain API has recently answered, which explains a `FeedFault` or slow finality.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

#[derive(Debug, Clone, Copy, Default)]
pub(super) struct FeedReport {
    /// The number of consecutive last blocks that cannot become final, and the time from the first to the last.
    pub(super) orphan_count: u64,
    pub(super) orphan_duration: Duration,
    /// The final height that the first of them contradicts.
    pub(super) conflict_height: u64,
}

struct FeedState {
    report: FeedReport,
    first_orphan_at: Instant,
    /// When each height that may not be final yet was first submitted.
    arrivals: BTreeMap<u64, Instant>,
}

pub(crate) struct ChainFeed(Mutex<FeedState>);

impl ChainFeed {
    pub(crate) fn new() -> Self {
        let now = Instant::now();
        Self(Mutex::new(FeedState {
            report: FeedReport::default(),
            first_orphan_at: now,
            arrivals: BTreeMap::new(),
        }))
    }

    /// Records a block of `height`, which contradicts the final block at `conflict_height` if that is set.
    /// It skips the block instead of making the protocol thread wait for a reader.
    pub(crate) fn observe_block(&self, height: u64, conflict_height: Option<u64>) {
        let (Some(mut state), now) = (self.0.try_lock(), Instant::now()) else { return };
        let FeedState { report, first_orphan_at, arrivals } = &mut *state;
        if conflict_height.is_none() {
            arrivals.entry(height).or_insert(now);
        }
        report.orphan_count = conflict_height.map_or(0, |_| report.orphan_count + 1);
        if report.orphan_count <= 1 {
            (*first_orphan_at, report.conflict_height) = (now, conflict_height.unwrap_or(0));
        }
        report.orphan_duration = now - *first_orphan_at;
    }

    /// Forgets the heights below `next_height`, and returns the time since that one was submitted. If it has no
    /// block, finality has caught up with the chain, and what was submitted before `observed_at` is of a dead branch.
    pub(super) fn update_lag(
        &self,
        next_height: u64,
        has_next_block: bool,
        observed_at: Instant,
    ) -> Duration {
        let mut state = self.0.lock();
        let arrivals = &mut state.arrivals;
        *arrivals = arrivals.split_off(&next_height);
        if !has_next_block {
            arrivals.retain(|_, arrival| *arrival >= observed_at);
        }
        arrivals
            .first_key_value()
            .map_or(Duration::ZERO, |(_, arrival)| observed_at.saturating_duration_since(*arrival))
    }

    pub(super) fn get_report(&self) -> FeedReport {
        self.0.lock().report
    }
}
