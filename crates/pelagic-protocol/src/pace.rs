//! Estimates how long a collection should take, and judges the collector against that.
//!
//! The budget of a step is the median round trip to the committee, which a well-placed collector can match,
//! plus a slack for processing. The slack grows once per collector that exceeds the budget, so the search for
//! a better collector ends, and it shrinks while heights finish in time.

use std::collections::VecDeque;
use std::time::Duration;

const MIN_SLACK: Duration = Duration::from_millis(50);
const MAX_SLACK: Duration = Duration::from_secs(5);
/// Validators that share machines are all slower during a ceremony, and another collector would not help.
const CEREMONY_SLACK: Duration = Duration::from_millis(75);
const MAX_ROUND_TRIP: Duration = Duration::from_millis(500);
const MIN_FETCH_TIMEOUT: Duration = Duration::from_millis(300);
const ROUND_TRIP_SAMPLE_COUNT: usize = 31;
/// A slow height adds `SLOW_PENALTY` to the score, and a timely one subtracts 1.
const SLOW_PENALTY: u32 = 4;
const DEMOTION_SCORE: u32 = 10;

pub(crate) struct Pace {
    pub is_ceremony_running: bool,
    round_trips: VecDeque<Duration>,
    median_round_trip: Duration,
    slack: Duration,
    slow_score: u32,
    has_grown_in_term: bool,
}

impl Default for Pace {
    fn default() -> Self {
        Self {
            is_ceremony_running: false,
            round_trips: VecDeque::new(),
            median_round_trip: Duration::ZERO,
            slack: MIN_SLACK,
            slow_score: 0,
            has_grown_in_term: false,
        }
    }
}

impl Pace {
    pub fn get_step_budget(&self) -> Duration {
        self.median_round_trip
            + self.slack
            + if self.is_ceremony_running { CEREMONY_SLACK } else { Duration::ZERO }
    }

    /// Returns the step budget before any growth of the slack.
    pub fn get_base_budget(&self) -> Duration {
        self.median_round_trip + MIN_SLACK
    }

    /// Returns how long to wait for one step before turning to the backups.
    pub fn get_step_timeout(&self) -> Duration {
        self.get_step_budget() * 2 + MIN_SLACK
    }

    /// Returns how long to wait for a background request before asking another peer.
    pub fn get_fetch_timeout(&self, attempt: u32) -> Duration {
        self.median_round_trip * 2 + MIN_FETCH_TIMEOUT * (1 + attempt.min(3))
    }

    pub fn needs_round_trips(&self) -> bool {
        self.round_trips.len() < ROUND_TRIP_SAMPLE_COUNT / 2
    }

    /// Returns whether recent heights were timely, and no ceremony is running.
    pub fn is_steady(&self) -> bool {
        self.slow_score == 0 && !self.is_ceremony_running
    }

    /// Returns whether the median round trip has enough samples, and the newest one agrees with it.
    pub fn is_round_trip_current(&self) -> bool {
        let is_near_median = |sample: &Duration| sample.abs_diff(self.median_round_trip) <= MIN_SLACK / 2;
        !self.needs_round_trips() && self.round_trips.back().is_some_and(is_near_median)
    }

    pub fn record_round_trip(&mut self, round_trip: Duration) {
        if self.round_trips.len() == ROUND_TRIP_SAMPLE_COUNT {
            self.round_trips.pop_front();
        }
        self.round_trips.push_back(round_trip.min(MAX_ROUND_TRIP));
        let mut sorted = Vec::from(self.round_trips.clone());
        sorted.sort_unstable();
        self.median_round_trip = sorted[sorted.len() / 2];
    }

    /// Records the three steps of one height. Returns whether the collector should be demoted.
    pub fn record_height(&mut self, latency: Duration, has_timed_out: bool) -> bool {
        let (step, budget) = (latency / 3, self.get_step_budget());
        if step <= budget {
            self.slow_score = self.slow_score.saturating_sub(1);
            let decay = if step * 3 < budget * 2 { self.slack / 32 } else { self.slack / 1024 };
            self.slack = (self.slack - decay).max(MIN_SLACK);
            return false;
        }
        self.slow_score = (self.slow_score + SLOW_PENALTY).min(DEMOTION_SCORE);
        let is_slow = self.slow_score == DEMOTION_SCORE;
        // A lone validator's demotion does not end the term, and its growth must not repeat.
        if (is_slow || has_timed_out) && !std::mem::replace(&mut self.has_grown_in_term, true) {
            self.slack = (self.slack * 5 / 4).min(MAX_SLACK);
        }
        is_slow
    }

    pub fn start_term(&mut self) {
        self.slow_score = 0;
        self.has_grown_in_term = false;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_regional_pace() -> Pace {
        let mut pace = Pace::default();
        [0, 80, 160]
            .repeat(10)
            .into_iter()
            .for_each(|millis| pace.record_round_trip(Duration::from_millis(millis)));
        pace
    }

    #[test]
    fn keeps_well_placed_collector() {
        let mut pace = create_regional_pace();
        assert!((0..1000).all(|_| !pace.record_height(Duration::from_millis(290), false)));
    }

    #[test]
    fn demotes_distant_collector_at_third_height() {
        let mut pace = create_regional_pace();
        let verdicts = [0; 3].map(|_| pace.record_height(Duration::from_millis(520), false));
        assert_eq!(verdicts, [false, false, true]);
    }

    #[test]
    fn accepts_latency_that_every_collector_has() {
        let mut pace = create_regional_pace();
        let mut demotion_count = 0;
        for _ in 0..100 {
            if pace.record_height(Duration::from_millis(700), false) {
                pace.start_term();
                demotion_count += 1;
            }
        }
        assert_eq!(demotion_count, 6);
    }
}
