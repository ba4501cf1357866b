//! What the relay knows about its upstreams: whether it has caught up (U2), and still follows the chain (U4).

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pelagic_client::DEFAULT_GRACE_PERIOD;

use crate::upstream_status::UpstreamStatus;

/// How long an upstream stays live without new evidence that it follows the chain.
pub(crate) const LIVENESS_TIMEOUT: Duration = Duration::from_secs(5);
/// How many heights an upstream may lag, and still be current.
const MAX_CURRENT_LAG: u64 = 2;
/// How far a validator can trail the chain before it reports that it is behind or cut off.
const MAX_UNREPORTED_LAG: Duration = Duration::from_secs(10);

pub(crate) struct Progress(Mutex<Snapshot>);

#[derive(Clone)]
pub(crate) struct Snapshot {
    pub(crate) has_caught_up: bool,
    /// The highest durable height.
    pub(crate) final_height: Option<u64>,
    pub(crate) upstream_error_count: u64,
    pub(crate) invalid_response_count: u64,
    upstreams: Vec<Upstream>,
    /// The highest verified height that an upstream has reported as its latest.
    reported_height: Option<u64>,
    /// When an upstream first reported at least the height stored before the start.
    report_time: Option<Instant>,
    /// The last time at which a validator called itself current, with a final height that the relay holds.
    pub(crate) confirmation_time: Option<Instant>,
    /// A validator that calls itself current at this time has every height that an earlier process served.
    min_confirmation_time: Instant,
    last_advance_time: Instant,
}

#[derive(Clone, Default)]
struct Upstream {
    connection: Connection,
    /// The highest verified height that it has reported or delivered.
    height: Option<u64>,
    /// The last time at which it was known to follow the chain.
    live_time: Option<Instant>,
    /// Its answer to the last status request.
    status: Option<Arc<UpstreamStatus>>,
    /// The time at which it followed the chain according to `status`.
    status_time: Option<Instant>,
    /// The oldest status that awaits its final height to advance `confirmation_time`.
    /// A later one replaces it only without a higher height, so that neither a constant lag nor a false height blocks that.
    /// One without `was_current` may never count, so any with it replaces that.
    pending_confirmation: Option<PendingConfirmation>,
    /// The relay's final height when the last status request began.
    height_at_request: Option<u64>,
    /// Whether the last status request failed.
    has_status_failed: bool,
    /// When it last answered after such a failure. Its validator may have been paused, and needs time to notice its lag.
    resumption_time: Option<Instant>,
    /// Whether it has reported its latest height since the start.
    has_reported: bool,
}

#[derive(Clone, Copy)]
struct PendingConfirmation {
    time: Instant,
    height: Option<u64>,
    /// Whether `height` was current at the request. The deliveries of a distant upstream always trail a nearer one's.
    was_current: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Connection {
    /// The first request has not ended.
    #[default]
    Unknown,
    Connected,
    Failed,
}

impl Progress {
    /// `synced_height` exceeds `final_height` if the highest records have been lost. Unless the history `is_original`, they
    /// do not bound what an earlier process served.
    pub(crate) fn new(
        upstream_count: usize,
        final_height: Option<u64>,
        synced_height: Option<u64>,
        is_original: bool,
    ) -> Self {
        Self(Mutex::new(Snapshot {
            has_caught_up: false,
            final_height,
            upstreams: vec![Upstream::default(); upstream_count],
            upstream_error_count: 0,
            invalid_response_count: 0,
            reported_height: final_height.max(synced_height),
            report_time: None,
            confirmation_time: None,
            min_confirmation_time: Instant::now()
                + if is_original { Duration::ZERO } else { MAX_UNREPORTED_LAG },
            last_advance_time: Instant::now(),
        }))
    }

    pub(crate) fn get_snapshot(&self) -> Snapshot {
        self.0.lock().clone()
    }

    /// Returns whether the relay has caught up, which then stays true.
    pub(crate) fn poll_catch_up(&self) -> bool {
        let mut snapshot = self.0.lock();
        if !snapshot.has_caught_up
            && snapshot.final_height >= snapshot.reported_height
            && snapshot.has_sufficient_reports()
        {
            snapshot.has_caught_up = true;
            tracing::info!(final_height = snapshot.final_height, "relay has caught up");
        }
        snapshot.has_caught_up
    }

    /// Records that upstream `index` has the latest height `height`. It returns whether that is
    /// enough to follow it: before readiness, an upstream that is behind has to be asked again.
    pub(crate) fn record_report(&self, index: usize, height: Option<u64>) -> bool {
        let mut snapshot = self.0.lock();
        if height >= snapshot.reported_height {
            snapshot.reported_height = height;
            snapshot.report_time.get_or_insert_with(Instant::now);
        }
        snapshot.upstreams[index].connection = Connection::Connected;
        // Its first report may be old, so the delivery of that height does not show that it follows the chain.
        if !std::mem::replace(&mut snapshot.upstreams[index].has_reported, true) {
            snapshot.upstreams[index].height = height;
        }
        snapshot.report_time.is_some()
    }

    /// Records a failure of upstream `index`, and returns whether it was working until now.
    pub(crate) fn record_failure(&self, index: usize, is_invalid_response: bool) -> bool {
        self.count_error(is_invalid_response);
        std::mem::replace(&mut self.0.lock().upstreams[index].connection, Connection::Failed)
            != Connection::Failed
    }

    pub(crate) fn count_error(&self, is_invalid_response: bool) {
        let mut snapshot = self.0.lock();
        snapshot.upstream_error_count += 1;
        snapshot.invalid_response_count += u64::from(is_invalid_response);
    }

    pub(crate) fn record_stored_height(&self, height: u64) {
        let mut snapshot = self.0.lock();
        if snapshot.final_height < Some(height) {
            snapshot.final_height = Some(height);
            snapshot.last_advance_time = Instant::now();
        }
        snapshot.apply_statuses();
    }

    /// Records that upstream `index` has delivered `height`.
    pub(crate) fn record_delivery(&self, index: usize, height: Option<u64>, now: Instant) {
        let mut snapshot = self.0.lock();
        if height > snapshot.upstreams[index].height {
            snapshot.upstreams[index].height = height;
            snapshot.record_live_time(index, Some(now));
        }
    }

    pub(crate) fn record_status_request(&self, index: usize) {
        let mut snapshot = self.0.lock();
        snapshot.upstreams[index].height_at_request = snapshot.final_height;
    }

    /// Counts a `status` that precedes the result of its poll, but only for the liveness of upstream `index`.
    pub(crate) fn record_hedged_status(&self, index: usize, status: &UpstreamStatus, request_time: Instant) {
        let mut snapshot = self.0.lock();
        if status.final_height <= snapshot.final_height {
            snapshot
                .record_live_time(index, status.upstream_age.and_then(|age| request_time.checked_sub(age)));
        }
    }

    /// Records the result of a status request to upstream `index` that began at `request_time`.
    pub(crate) fn record_status(&self, index: usize, status: Option<UpstreamStatus>, request_time: Instant) {
        let mut snapshot = self.0.lock();
        let age = status.as_ref().and_then(|status| status.upstream_age);
        snapshot.upstreams[index].status_time = age.and_then(|age| request_time.checked_sub(age));
        snapshot.upstreams[index].record_confirmation(status.as_ref(), request_time);
        if status.as_ref().is_some_and(|status| status.is_cut_off) {
            // A validator needs seconds to notice a partition, so its statuses since the last height are void.
            let last_advance_time = Some(snapshot.last_advance_time);
            snapshot.upstreams[index].live_time = snapshot.upstreams[index].live_time.min(last_advance_time);
        }
        snapshot.upstreams[index].status = status.map(Arc::new);
        snapshot.apply_statuses();
    }
}

impl Upstream {
    fn record_confirmation(&mut self, status: Option<&UpstreamStatus>, request_time: Instant) {
        if std::mem::replace(&mut self.has_status_failed, status.is_none()) {
            self.resumption_time = Some(request_time.max(Instant::now()));
        }
        let may_trail = self.resumption_time.is_some_and(|time| request_time < time + MAX_UNREPORTED_LAG);
        if let Some(status) = status.filter(|_| !may_trail)
            && let Some(time) = status.confirmation_age.and_then(|age| request_time.checked_sub(age))
        {
            let height = status.final_height;
            let was_current =
                self.height_at_request.is_some_and(|own| height >= Some(own.saturating_sub(MAX_CURRENT_LAG)));
            if self.pending_confirmation.is_none_or(|pending| {
                time >= pending.time && (height <= pending.height || (was_current && !pending.was_current))
            }) {
                self.pending_confirmation = Some(PendingConfirmation { time, height, was_current });
            }
        }
    }
}

impl Snapshot {
    pub(crate) fn is_connected(&self, index: usize) -> bool {
        self.upstreams[index].connection == Connection::Connected
    }

    pub(crate) fn count_connected_upstreams(&self) -> usize {
        (0..self.upstreams.len()).filter(|&index| self.is_connected(index)).count()
    }

    /// Returns whether upstream `index` is current, and has recently shown that it follows the chain.
    pub(crate) fn is_live(&self, index: usize, now: Instant) -> bool {
        self.is_current(index)
            && self.upstreams[index].live_time.is_some_and(|time| now - time <= LIVENESS_TIMEOUT)
    }

    pub(crate) fn count_live_upstreams(&self, now: Instant) -> usize {
        (0..self.upstreams.len()).filter(|&index| self.is_live(index, now)).count()
    }

    /// Returns the status of the first live upstream that has one to forward. A validator also reports the problems of
    /// its own chain node, so it prefers a status with problems only in a stall.
    pub(crate) fn find_live_status(&self, now: Instant) -> Option<&UpstreamStatus> {
        let live_indices = (0..self.upstreams.len()).filter(|&index| self.is_live(index, now));
        live_indices
            .filter_map(|index| self.upstreams[index].status.as_deref())
            .filter(|status| !status.forwarded_fields.is_empty() || !status.forwarded_problems.is_empty())
            .min_by_key(|status| {
                let is_stalled =
                    self.get_final_height_age(now) > LIVENESS_TIMEOUT + status.get_max_block_interval();
                status.forwarded_problems.is_empty() == is_stalled
            })
    }

    /// Returns the last time at which any upstream was known to follow the chain.
    pub(crate) fn get_live_time(&self) -> Option<Instant> {
        self.upstreams.iter().filter_map(|upstream| upstream.live_time).max()
    }

    /// Returns the time since any upstream was known to follow the chain, but at most the age of the final height.
    pub(crate) fn get_upstream_age(&self, now: Instant) -> Duration {
        now - self.get_live_time().map_or(self.last_advance_time, |time| time.max(self.last_advance_time))
    }

    /// Returns the time since the final height advanced, or since the start.
    pub(crate) fn get_final_height_age(&self, now: Instant) -> Duration {
        now - self.last_advance_time
    }

    pub(crate) fn is_current(&self, index: usize) -> bool {
        let min_height = self.final_height.map(|height| height.saturating_sub(MAX_CURRENT_LAG));
        self.is_connected(index) && self.upstreams[index].height >= min_height
    }

    /// Returns whether upstream `index` claims a higher height, although none has arrived for `timeout`.
    pub(crate) fn has_undelivered_height(&self, index: usize, timeout: Duration) -> bool {
        !self.holds_status_height(&self.upstreams[index]) && self.last_advance_time.elapsed() >= timeout
    }

    /// Returns whether the relay holds any height that an earlier process served (U2). Only a confirmation shows that.
    /// Reports and new heights do not: the history may be a volume snapshot, and any upstream several servers, of which some trail.
    fn has_sufficient_reports(&self) -> bool {
        let Some(report_time) = self.report_time else { return false };
        let has_all_results =
            self.upstreams.iter().all(|upstream| upstream.connection != Connection::Unknown);
        self.confirmation_time >= Some(self.min_confirmation_time)
            && (has_all_results || report_time.elapsed() >= DEFAULT_GRACE_PERIOD)
    }

    fn holds_status_height(&self, upstream: &Upstream) -> bool {
        upstream.status.as_ref().and_then(|status| status.final_height) <= self.final_height
    }

    /// Counts each status whose height the relay holds. Behind a load balancer, the status and the stream of one
    /// upstream can come from different servers.
    fn apply_statuses(&mut self) {
        for index in 0..self.upstreams.len() {
            if self.holds_status_height(&self.upstreams[index]) {
                self.record_live_time(index, self.upstreams[index].status_time);
            }
            if let Some(PendingConfirmation { time, height, was_current }) =
                self.upstreams[index].pending_confirmation
                && height <= self.final_height
                && (self.is_current(index) || (was_current && self.is_connected(index)))
            {
                self.confirmation_time = self.confirmation_time.max(Some(time));
                self.upstreams[index].pending_confirmation = None;
            }
        }
    }

    fn record_live_time(&mut self, index: usize, time: Option<Instant>) {
        if self.is_current(index) {
            self.upstreams[index].live_time = self.upstreams[index].live_time.max(time);
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn distant_validator_confirms_although_its_first_status_preceded_the_first_height() {
        let progress = Progress::new(1, None, None, false);
        progress.record_report(0, Some(3));
        for height in [9, 10] {
            let status = UpstreamStatus::new(&json!({"state": "active", "final_height": height}));
            progress.record_status_request(0);
            progress.record_stored_height(height);
            progress.record_status(0, Some(status), Instant::now());
        }
        assert!(progress.get_snapshot().confirmation_time.is_some());
    }

    /// Returns whether an upstream at `height` is live after reporting `status` for a minute, at height 10.
    fn is_live_with(height: u64, status: Value) -> bool {
        let (progress, start) = (Progress::new(1, Some(10), None, true), Instant::now());
        progress.record_report(0, Some(height));
        progress.record_delivery(0, Some(height), start);
        let now = start + Duration::from_secs(60);
        progress.record_delivery(0, Some(height), now);
        progress.record_status(0, Some(UpstreamStatus::new(&status)), now);
        progress.get_snapshot().is_live(0, now)
    }

    #[test]
    fn empty_relay_waits_until_a_trailing_upstream_has_passed_the_start() {
        let (progress, start) = (Progress::new(2, None, None, false), Instant::now());
        progress.record_failure(0, false);
        progress.record_report(1, Some(10));
        for (height, delay, expected) in [(11, 1, false), (28, 9, false), (30, 10, true)] {
            progress.record_stored_height(height);
            let (time, status) =
                (start + Duration::from_secs(delay), json!({"state": "active", "final_height": height}));
            progress.record_delivery(1, Some(height), time);
            progress.record_status(1, Some(UpstreamStatus::new(&status)), time);
            assert_eq!(progress.poll_catch_up(), expected, "after {delay} s");
        }
    }

    #[test]
    fn empty_relay_awaits_a_current_relay_behind_its_only_upstream() {
        let (progress, start) = (Progress::new(1, None, None, false), Instant::now());
        progress.record_report(0, Some(2));
        progress.record_stored_height(2);
        assert!(!progress.poll_catch_up(), "before any status");
        progress.record_status(0, None, start);
        assert!(!progress.poll_catch_up(), "after a failed status request");
        for (delay, status_height, age_ms, stored_height, expected) in [
            (600, 2, 620_000, 2, false),
            (610, 2, 630_000, 2, false),
            (611, 42, 0, 2, false),
            (612, 42, 0, 42, true),
        ] {
            let status = json!({"role": "relay", "final_height": status_height, "upstream_age_ms": age_ms});
            progress.record_status(0, Some(UpstreamStatus::new(&status)), start + Duration::from_secs(delay));
            progress.record_delivery(0, Some(stored_height), start);
            progress.record_stored_height(stored_height);
            assert_eq!(progress.poll_catch_up(), expected, "{status} at height {stored_height}");
        }
    }

    /// Returns whether an empty relay has caught up once its only upstream has gone from height 2 to `last_height`.
    fn has_caught_up_with(status: Value, last_height: u64) -> bool {
        let progress = Progress::new(1, None, None, false);
        let now = Instant::now() + Duration::from_secs(60);
        progress.record_report(0, Some(2));
        progress.record_delivery(0, Some(last_height), now);
        progress.record_stored_height(last_height);
        progress.record_status(0, Some(UpstreamStatus::new(&status)), now);
        progress.poll_catch_up()
    }

    #[test]
    fn foreign_json_in_place_of_a_status_releases_no_latest() {
        assert!(!has_caught_up_with(json!({"message": "maintenance"}), 2));
    }

    #[test]
    fn failover_between_stale_relays_without_a_status_releases_no_latest() {
        assert!(!has_caught_up_with(json!({"role": "relay"}), 30));
    }

    #[test]
    fn status_with_an_unreachable_height_blocks_no_later_confirmation() {
        let (progress, start) = (Progress::new(1, Some(6), None, false), Instant::now());
        progress.record_report(0, Some(6));
        for (delay, height, expected) in [(11, 600, false), (12, 6, true)] {
            let status = UpstreamStatus::new(&json!({"state": "active", "final_height": height}));
            progress.record_status(0, Some(status), start + Duration::from_secs(delay));
            assert_eq!(progress.poll_catch_up(), expected, "height {height}");
        }
    }

    #[test]
    fn relay_confirms_nothing_right_after_a_failed_status_request() {
        let progress = Progress::new(1, Some(6), None, false);
        let now = Instant::now() + Duration::from_secs(3600);
        progress.record_report(0, Some(6));
        progress.record_status(0, None, now);
        let status = json!({"role": "relay", "final_height": 6, "confirmation_age_ms": 500});
        progress.record_status(0, Some(UpstreamStatus::new(&status)), now);
        assert!(!progress.poll_catch_up());
    }

    #[test]
    fn relay_that_lacks_the_height_of_each_newest_status_confirms_an_older_one() {
        let (progress, start) = (Progress::new(2, Some(10), None, true), Instant::now());
        progress.record_failure(0, false);
        progress.record_report(1, Some(10));
        for (height, expected) in [(11, false), (12, false), (13, true)] {
            let status = json!({"state": "active", "final_height": height + 2});
            progress.record_status(1, Some(UpstreamStatus::new(&status)), start);
            progress.record_delivery(1, Some(height), start);
            progress.record_stored_height(height);
            assert_eq!(progress.poll_catch_up(), expected, "height {height}");
        }
    }

    #[test]
    fn validator_that_resumes_after_a_pause_confirms_nothing_until_it_can_have_noticed_its_lag() {
        let progress = Progress::new(2, Some(6), None, false);
        // No scheduling delay reaches this time.
        let start = Instant::now() + Duration::from_secs(3600);
        progress.record_failure(0, false);
        progress.record_status(1, None, start);
        progress.record_report(1, Some(6));
        for (delay, expected) in [(2, false), (11, false), (12, true)] {
            let status = UpstreamStatus::new(&json!({"state": "active", "final_height": 6}));
            progress.record_status(1, Some(status), start + Duration::from_secs(delay));
            assert_eq!(progress.poll_catch_up(), expected, "after {delay} s");
        }
    }

    #[test]
    fn new_height_confirms_nothing() {
        for status in [json!({"role": "relay"}), json!({"role": "relay", "upstream_age_ms": null})] {
            let (progress, now) = (Progress::new(2, Some(6), None, true), Instant::now());
            progress.record_failure(0, false);
            progress.record_report(1, Some(6));
            progress.record_delivery(1, Some(7), now);
            progress.record_stored_height(7);
            progress.record_status(1, Some(UpstreamStatus::new(&status)), now);
            assert!(!progress.poll_catch_up(), "{status}");
        }
    }

    #[test]
    fn joiner_confirms_unless_it_is_behind_or_cut_off() {
        for (state, reachable_count, problems, expected) in [
            ("joining", 4, json!([]), true),
            ("joining", 3, json!([]), false),
            ("joining", 4, json!([{"code": "behind", "message": ""}]), false),
            ("recovering", 4, json!([]), false),
        ] {
            let status = json!({
                "state": state, "committee_size": 10, "reachable_members": reachable_count, "problems": problems,
            });
            let progress = Progress::new(2, Some(6), None, true);
            progress.record_failure(0, false);
            progress.record_report(1, Some(6));
            progress.record_status(1, Some(UpstreamStatus::new(&status)), Instant::now());
            assert_eq!(progress.poll_catch_up(), expected, "{status}");
        }
    }

    #[test]
    fn partition_voids_the_statuses_since_the_last_height() {
        let (progress, now) =
            (Progress::new(1, Some(10), None, true), Instant::now() + Duration::from_secs(6));
        progress.record_report(0, Some(10));
        for (reachable_count, expected) in [(10, true), (1, false)] {
            let status =
                json!({"state": "active", "committee_size": 10, "reachable_members": reachable_count});
            progress.record_status(0, Some(UpstreamStatus::new(&status)), now);
            assert_eq!(progress.get_snapshot().is_live(0, now), expected);
        }
    }

    #[test]
    fn only_an_active_validator_keeps_a_stalled_upstream_live() {
        let cases = [
            (10, json!({"state": "active", "problems": [{"code": "no_quorum", "message": ""}]}), true),
            (10, json!({"state": "active", "problems": [{"code": "behind", "message": ""}]}), false),
            (10, json!({"state": "active", "problems": [{"code": "disk_stalled", "message": ""}]}), false),
            (10, json!({"state": "unresponsive"}), false),
            (8, json!({"state": "active"}), true),
            (7, json!({"state": "active"}), false),
            (10, json!({"state": "retired"}), false),
            (10, json!({"state": "active", "role": "relay"}), false),
            (10, json!({"state": "active", "role": "relay", "upstream_age_ms": 5000}), true),
            (10, json!({"state": "active", "role": "relay", "upstream_age_ms": 5001}), false),
            (10, json!({"state": "active", "role": "relay", "upstream_age_ms": u64::MAX}), false),
            (10, json!([]), false),
            (10, json!({"state": "active", "final_height": 10}), true),
            (10, json!({"state": "active", "final_height": 11}), false),
            (10, json!({"state": "active", "committee_size": 10, "reachable_members": 4}), true),
            (
                10,
                json!({"state": "active", "committee_size": 10, "reachable_members": 3, "connected_peers": 9}),
                false,
            ),
            (10, json!({"state": "active", "committee_size": 10, "connected_peers": 3}), true),
            (10, json!({"state": "active", "committee_size": 10, "connected_peers": 2}), false),
        ];
        for (height, status, expected) in cases {
            assert_eq!(is_live_with(height, status.clone()), expected, "{height} {status}");
        }
    }
}
