//! What the relay knows about its upstreams, and whether it has caught up (R2).

use std::time::{Duration, Instant};

use parking_lot::Mutex;

pub(crate) struct Progress(Mutex<Snapshot>);

#[derive(Clone)]
pub(crate) struct Snapshot {
    pub(crate) is_ready: bool,
    /// The highest durable height.
    pub(crate) final_height: Option<u64>,
    pub(crate) upstreams: Vec<UpstreamState>,
    pub(crate) upstream_error_count: u64,
    pub(crate) invalid_response_count: u64,
    /// The highest verified height that an upstream has reported as its latest.
    reported_height: Option<u64>,
    /// Whether an upstream has reported at least the height stored before the start.
    has_report: bool,
    last_advance_time: Instant,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum UpstreamState {
    /// The first request has not ended.
    Unknown,
    Connected,
    Failed,
}

impl Progress {
    pub(crate) fn new(upstream_count: usize, final_height: Option<u64>) -> Self {
        Self(Mutex::new(Snapshot {
            is_ready: false,
            final_height,
            upstreams: vec![UpstreamState::Unknown; upstream_count],
            upstream_error_count: 0,
            invalid_response_count: 0,
            reported_height: final_height,
            has_report: false,
            last_advance_time: Instant::now(),
        }))
    }

    pub(crate) fn get_snapshot(&self) -> Snapshot {
        self.0.lock().clone()
    }

    pub(crate) fn is_ready(&self) -> bool {
        self.0.lock().is_ready
    }

    /// Records that upstream `index` has the latest height `height`. It returns whether that is
    /// enough to follow it: before readiness, an upstream that is behind has to be asked again.
    pub(crate) fn record_report(&self, index: usize, height: Option<u64>) -> bool {
        self.update_snapshot(|snapshot| {
            snapshot.has_report |= height >= snapshot.reported_height;
            snapshot.reported_height = snapshot.reported_height.max(height);
            snapshot.upstreams[index] = UpstreamState::Connected;
            snapshot.has_report
        })
    }

    /// Records a failure of upstream `index`, and returns whether it was working until now.
    pub(crate) fn record_failure(&self, index: usize, is_invalid_response: bool) -> bool {
        self.count_error(is_invalid_response);
        self.update_snapshot(|snapshot| {
            std::mem::replace(&mut snapshot.upstreams[index], UpstreamState::Failed) != UpstreamState::Failed
        })
    }

    pub(crate) fn count_error(&self, is_invalid_response: bool) {
        let mut snapshot = self.0.lock();
        snapshot.upstream_error_count += 1;
        snapshot.invalid_response_count += u64::from(is_invalid_response);
    }

    pub(crate) fn record_stored_height(&self, height: u64) {
        self.update_snapshot(|snapshot| {
            if snapshot.final_height < Some(height) {
                snapshot.final_height = Some(height);
                snapshot.last_advance_time = Instant::now();
            }
        });
    }

    fn update_snapshot<T>(&self, update: impl FnOnce(&mut Snapshot) -> T) -> T {
        let mut snapshot = self.0.lock();
        let result = update(&mut snapshot);
        if !snapshot.is_ready
            && snapshot.has_report
            && snapshot.final_height >= snapshot.reported_height
            && !snapshot.upstreams.contains(&UpstreamState::Unknown)
        {
            snapshot.is_ready = true;
            tracing::info!(final_height = snapshot.final_height, "relay has caught up");
        }
        result
    }
}

impl Snapshot {
    pub(crate) fn is_connected(&self, index: usize) -> bool {
        self.upstreams[index] == UpstreamState::Connected
    }

    pub(crate) fn count_connected_upstreams(&self) -> usize {
        (0..self.upstreams.len()).filter(|&index| self.is_connected(index)).count()
    }

    /// Returns the time since the final height advanced, or since the start.
    pub(crate) fn get_final_height_age(&self) -> Duration {
        self.last_advance_time.elapsed()
    }
}
