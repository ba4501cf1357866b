//! Times the journal writes that no signature awaits: those of deferred records, and the release of unused reservations.
//! It also limits how long any write may block the state machine.

use std::time::Duration;

use pelagic_types::identifiers::Height;

/// Bounds the delay of a block's reply on a chain with long rounds.
const MAX_FLUSH_DELAY: Duration = Duration::from_millis(200);
/// Records are deferred for this part of the time between the last two submissions. A chain node that awaits each reply
/// then loses at most that part of its rate.
const FLUSH_DIVISOR: u32 = 4;
/// A reservation is released after this many block intervals, so that a restart during a pause or stall need not abstain.
const RELEASE_INTERVAL_COUNT: u32 = 3;
/// How long a write may delay the answers to probes.
const MAX_BLOCKING_TIME: Duration = Duration::from_millis(25);
/// A height's three writes may block for half of the time between two blocks.
const BLOCKING_DIVISOR: u32 = 6;
/// For an eighth of it if heights overlap, since the shortest rounds leave the thread little idle time.
const PIPELINE_BLOCKING_DIVISOR: u32 = 24;

pub(super) struct CommitTimer {
    round_interval: Duration,
    submitted_at: Option<Duration>,
    /// The time between the last two submissions.
    block_interval: Duration,
    flush_deadline: Option<Duration>,
    /// The highest reserved height, and when it is released.
    reservation: Option<(Height, Duration)>,
}

impl CommitTimer {
    pub fn new(round_interval: Duration) -> Self {
        let block_interval = round_interval;
        Self { round_interval, submitted_at: None, block_interval, flush_deadline: None, reservation: None }
    }

    pub fn record_submission(&mut self, now: Duration) {
        if let Some(submitted_at) = self.submitted_at.replace(now) {
            self.block_interval = now.saturating_sub(submitted_at);
        }
        self.flush_deadline = self.flush_deadline.map(|deadline| deadline.min(now + self.get_flush_delay(1)));
    }

    /// Returns whether the last block has followed its predecessor much faster than rounds do.
    pub fn is_in_burst(&self) -> bool {
        self.block_interval < self.round_interval / 4
    }

    /// Returns whether the deferred records must be written now.
    pub fn poll_flush(
        &mut self,
        now: Duration,
        has_deferred_records: bool,
        open_position_count: usize,
    ) -> bool {
        let deadline = self.flush_deadline.unwrap_or(now + self.get_flush_delay(open_position_count));
        self.flush_deadline = has_deferred_records.then_some(deadline);
        self.flush_deadline.take_if(|deadline| *deadline <= now).is_some()
    }

    /// Returns whether the reservations up to `reserved_height` must be released now.
    pub fn poll_release(&mut self, now: Duration, reserved_height: Option<Height>) -> bool {
        if self.reservation.map(|(height, _)| height) != reserved_height {
            let delay = self.block_interval.max(self.round_interval) * RELEASE_INTERVAL_COUNT;
            self.reservation = reserved_height.map(|height| (height, now + delay));
        }
        self.reservation.take_if(|(_, deadline)| *deadline <= now).is_some()
    }

    /// Returns how long a write may block the state machine. A collection does not need the own signature, and a single
    /// position needs nothing but the write.
    pub fn compute_max_blocking_time(&self, is_collecting: bool, open_position_count: usize) -> Duration {
        match (is_collecting, open_position_count) {
            (true, _) => Duration::ZERO,
            (false, 0 | 1) => MAX_BLOCKING_TIME.min(self.block_interval / BLOCKING_DIVISOR),
            (false, _) => MAX_BLOCKING_TIME.min(self.block_interval / PIPELINE_BLOCKING_DIVISOR),
        }
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.flush_deadline.into_iter().chain(self.reservation.map(|(_, deadline)| deadline)).min()
    }

    /// Overlapping heights write in every round. If that is short, the records can share their writes, unless the chain node
    /// is catching up.
    fn get_flush_delay(&self, open_position_count: usize) -> Duration {
        let shared_delay = self.round_interval - self.round_interval / FLUSH_DIVISOR;
        let can_share = open_position_count > 1 && shared_delay <= self.block_interval.min(MAX_FLUSH_DELAY);
        let min_delay = if can_share { shared_delay } else { Duration::ZERO };
        MAX_FLUSH_DELAY.min(min_delay.max(self.block_interval / FLUSH_DIVISOR))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_block_only_while_nothing_else_is_due() {
        for (interval_ms, is_collecting, open_position_count, expected_ms) in [
            (500, false, 1, 25),
            (60, false, 1, 10),
            (480, false, 2, 20),
            (24, false, 2, 1),
            (500, true, 1, 0),
        ] {
            let timer = CommitTimer::new(Duration::from_millis(interval_ms));
            let blocking_time = timer.compute_max_blocking_time(is_collecting, open_position_count);
            assert_eq!(blocking_time, Duration::from_millis(expected_ms), "interval_ms {interval_ms}");
        }
    }

    #[test]
    fn overlapping_heights_defer_records_longer_unless_blocks_are_faster_than_rounds() {
        for (interval_ms, open_position_count, expected_ms) in
            [(100, 1, 25), (100, 2, 75), (60, 2, 15), (400, 2, 100)]
        {
            let (mut timer, now) =
                (CommitTimer::new(Duration::from_millis(100)), Duration::from_millis(interval_ms));
            [Duration::ZERO, now].into_iter().for_each(|time| timer.record_submission(time));
            assert!(!timer.poll_flush(now, true, open_position_count));
            assert_eq!(timer.get_deadline(), Some(now + Duration::from_millis(expected_ms)));
        }
    }

    #[test]
    fn deadlines_follow_the_block_interval_and_end_with_their_cause() {
        for (interval_ms, expected_flush_ms, expected_release_ms) in
            [(0, 0, 300), (200, 50, 600), (12_000, 200, 36_000)]
        {
            let (mut timer, now) =
                (CommitTimer::new(Duration::from_millis(100)), Duration::from_millis(interval_ms));
            [Duration::ZERO, now].into_iter().for_each(|time| timer.record_submission(time));
            let add_delay = |delay_ms: &u64| now + Duration::from_millis(*delay_ms);
            assert_eq!(
                (0..).find(|delay_ms| timer.poll_flush(add_delay(delay_ms), true, 1)),
                Some(expected_flush_ms)
            );
            let release_ms = (0..).find(|delay_ms| timer.poll_release(add_delay(delay_ms), Some(Height(1))));
            assert_eq!(release_ms, Some(expected_release_ms));
            timer.poll_flush(now, true, 1);
            timer.poll_release(now, Some(Height(2)));
            assert!(
                !timer.poll_flush(Duration::MAX / 2, false, 1)
                    && !timer.poll_release(Duration::MAX / 2, None)
            );
            assert_eq!(timer.get_deadline(), None);
        }
    }
}
