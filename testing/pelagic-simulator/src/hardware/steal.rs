//! Steal time: the intervals in which a virtual host runs nothing, because another guest has its cores.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;

/// The shortest stall, as a fraction of the longest. The durations between them are log-uniform.
const MIN_STALL_FRACTION: f64 = 0.01;
/// The steal time of the fastest host, as a fraction of the slowest one's. Those between them form a geometric series, as
/// the 24 hosts of `journal/measurements/regions-0.4.md` did: from 53% to 4%, with a median of 12%.
const MIN_STEAL_FRACTION: f64 = 0.07;

/// How much time the hosts lose. A stall stops a host's link too, as with a tunnel in user space.
#[derive(Debug, Clone, Copy, Default)]
pub struct Steal {
    /// The portion of its time that host 0, the slowest, loses. It is below 1.
    pub max_portion: f64,
    /// The longest stall.
    pub max_stall: Duration,
}

/// The stalls of one host, drawn as they are needed.
pub(super) struct Stalls {
    rng: Rng,
    /// The host's index divided by the number of hosts.
    rank: f64,
    /// Those that have not ended, in order.
    intervals: VecDeque<Range<Duration>>,
    /// The steal time that `intervals` were drawn for.
    steal: Steal,
    now: Duration,
}

impl Default for Stalls {
    fn default() -> Self {
        Self::new(0, 0.0)
    }
}

impl Stalls {
    pub fn new(seed: u64, rank: f64) -> Self {
        let (intervals, steal, now) = Default::default();
        Self { rng: Rng::with_seed(seed), rank, intervals, steal, now }
    }

    /// Forgets the stalls that ended before `now`, and draws further ones for `steal`.
    pub fn advance_time(&mut self, now: Duration, steal: Steal) {
        while self.intervals.pop_front_if(|stall| stall.end <= now).is_some() {}
        (self.now, self.steal) = (now, steal);
    }

    /// Returns when work of `duration` ends, if it is ready at `start`.
    pub fn compute_end(&mut self, mut start: Duration, mut duration: Duration) -> Duration {
        let mut index = self.intervals.partition_point(|stall| stall.end <= start);
        while self.steal.max_portion > 0.0 {
            if index == self.intervals.len() {
                self.draw_stall();
            }
            let stall = &self.intervals[index];
            if start + duration < stall.start {
                break;
            }
            duration -= stall.start.saturating_sub(start);
            (start, index) = (start.max(stall.end), index + 1);
        }
        start + duration
    }

    fn draw_stall(&mut self) {
        let portion = self.steal.max_portion * MIN_STEAL_FRACTION.powf(self.rank);
        let mean_stall = self.steal.max_stall.mul_f64((MIN_STALL_FRACTION - 1.0) / MIN_STALL_FRACTION.ln());
        let gap = mean_stall.mul_f64((1.0 / portion - 1.0) * (1.0 - self.rng.f64()).ln().abs());
        let start = self.intervals.back().map_or(self.now, |stall| stall.end) + gap;
        let duration = self.steal.max_stall.mul_f64(MIN_STALL_FRACTION.powf(self.rng.f64()));
        self.intervals.push_back(start..start + duration);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_host_loses_its_portion_of_the_time() {
        let steal = Steal { max_portion: 0.5, max_stall: Duration::from_millis(100) };
        for (rank, expected) in [(0.0, 0.5), (0.5, 0.132), (1.0, 0.035)] {
            let (mut stalls, duration) = (Stalls::new(0, rank), Duration::from_secs(1000));
            stalls.advance_time(Duration::ZERO, steal);
            let portion = 1.0 - duration.div_duration_f64(stalls.compute_end(Duration::ZERO, duration));
            assert!((portion / expected - 1.0).abs() < 0.1, "rank {rank} loses {portion}");
        }
    }
}
