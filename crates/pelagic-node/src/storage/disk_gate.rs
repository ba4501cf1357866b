//! Makes blob writes yield the disk to the journal.
//!
//! A disk serves requests roughly in order, so a ceremony's megabytes would delay a vote's four kilobytes.
//! The validators on one disk commit at the same moments, so each yielding to its own journal protects all
//! of them (`journal/node-runtime.md`). Every wait scales with the duration of a commit, so a disk that is
//! fast enough for both costs the ceremony nothing.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

/// The gate stays closed for this many commit durations after a commit, to cover the gap to the next step.
const HOLD_FACTOR: u64 = 2;
/// A writer waits at most this many commit durations, so that back-to-back heights cannot starve it.
const WAIT_FACTOR: u64 = 10;
const MAX_WAIT: Duration = Duration::from_millis(100);
/// A commit counts as at most this many average ones, or [`MIN_OUTLIER`]. One that spans a pause of the process or
/// of the disk would otherwise close the gate for seconds, just when the validator has to catch up.
const OUTLIER_FACTOR: u64 = 4;
const MIN_OUTLIER: Duration = Duration::from_millis(40);
const POLL_COUNT: u32 = 20;
/// A height closes the gate for at most this many wait limits.
const HEIGHT_FACTOR: u32 = 4;

/// Times are in microseconds since `origin`. No lock is shared with the low-priority threads.
pub(crate) struct DiskGate {
    origin: Instant,
    closed_until: AtomicU64,
    /// A moving average.
    commit_duration: AtomicU64,
    /// The span of the unfinished height, or else of the next expected one.
    height_start: AtomicU64,
    height_end: AtomicU64,
    is_bypassed: AtomicBool,
}

impl DiskGate {
    pub(super) fn new() -> Self {
        Self {
            origin: Instant::now(),
            closed_until: AtomicU64::new(0),
            commit_duration: AtomicU64::new(0),
            height_start: AtomicU64::new(0),
            height_end: AtomicU64::new(0),
            is_bypassed: AtomicBool::new(false),
        }
    }

    /// Runs `commit` with the gate closed.
    pub(crate) fn run_commit<T>(&self, commit: impl FnOnce() -> T) -> T {
        let start = self.read_clock();
        self.closed_until.store(u64::MAX, Ordering::Relaxed);
        let result = commit();
        let end = self.read_clock();
        let previous = self.commit_duration.load(Ordering::Relaxed);
        let sample_limit = (OUTLIER_FACTOR * previous).max(MIN_OUTLIER.as_micros() as u64);
        let average = (3 * previous + (end - start).min(sample_limit)) / 4;
        self.commit_duration.store(average, Ordering::Relaxed);
        self.closed_until.store(end + HOLD_FACTOR * average, Ordering::Relaxed);
        result
    }

    /// Closes the gate for the height that starts after `delay`, in place of the preceding one. It closes early, because
    /// a sync that has passed the gate is several requests to the disk.
    pub(crate) fn schedule_height(&self, delay: Duration, round_interval: Duration) {
        let start = self.origin.elapsed() + delay;
        let limit = self.get_wait_limit().min(round_interval / (HEIGHT_FACTOR + 1));
        self.height_start.store(start.saturating_sub(limit).as_micros() as u64, Ordering::Relaxed);
        self.height_end.store((start + limit * HEIGHT_FACTOR).as_micros() as u64, Ordering::Relaxed);
    }

    /// Lets every writer pass while `is_bypassed`.
    pub(crate) fn set_bypassed(&self, is_bypassed: bool) {
        self.is_bypassed.store(is_bypassed, Ordering::Relaxed);
    }

    /// Blocks until the gate opens or the wait limit passes.
    pub(super) fn wait_until_open(&self) {
        let (start, limit) = (Instant::now(), self.get_wait_limit());
        // A writer yields to one height at most.
        let height_end = self.height_end.load(Ordering::Relaxed);
        loop {
            let now = self.read_clock();
            let awaits_height = (self.height_start.load(Ordering::Relaxed)..height_end).contains(&now);
            let awaits_commit = now < self.closed_until.load(Ordering::Relaxed) && start.elapsed() < limit;
            if (!awaits_height && !awaits_commit) || self.is_bypassed.load(Ordering::Relaxed) {
                return;
            }
            std::thread::sleep(limit / POLL_COUNT);
        }
    }

    fn get_wait_limit(&self) -> Duration {
        MAX_WAIT.min(Duration::from_micros(WAIT_FACTOR * self.commit_duration.load(Ordering::Relaxed)))
    }

    fn read_clock(&self) -> u64 {
        self.origin.elapsed().as_micros() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delays_a_writer_during_a_commit_but_not_forever() {
        let gate = DiskGate::new();
        gate.run_commit(|| std::thread::sleep(Duration::from_millis(4)));
        let start = Instant::now();
        gate.run_commit(|| gate.wait_until_open());
        assert!(start.elapsed() >= Duration::from_millis(WAIT_FACTOR));
    }

    #[test]
    fn bypass_releases_a_waiting_writer() {
        let gate = DiskGate::new();
        let height_duration = Duration::from_secs(60);
        gate.height_end.store(height_duration.as_micros() as u64, Ordering::Relaxed);
        std::thread::scope(|scope| {
            scope.spawn(|| gate.wait_until_open());
            gate.set_bypassed(true);
        });
        assert!(gate.origin.elapsed() < height_duration);
    }

    #[test]
    fn limits_the_weight_of_one_stalled_commit() {
        let gate = DiskGate::new();
        gate.run_commit(|| std::thread::sleep(MIN_OUTLIER * 2));
        assert_eq!(Duration::from_micros(gate.commit_duration.load(Ordering::Relaxed)), MIN_OUTLIER / 4);
    }

    #[test]
    fn delays_a_writer_during_a_height_but_not_forever() {
        let gate = DiskGate::new();
        gate.run_commit(|| std::thread::sleep(Duration::from_millis(4)));
        let start = Instant::now();
        gate.schedule_height(Duration::ZERO, Duration::from_secs(1));
        gate.wait_until_open();
        assert!(start.elapsed() > Duration::from_millis(WAIT_FACTOR) * (HEIGHT_FACTOR - 1));
    }
}
