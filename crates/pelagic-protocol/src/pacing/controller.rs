//! Limits background traffic while the queueing delay exceeds its target (B3). It never raises the planned rate,
//! because probing for the link's capacity is itself what delays votes.

use std::time::Duration;

use super::MAX_RATE;
use super::plan::Demand;

/// About the time in which the median queueing delay reflects a change.
const UPDATE_INTERVAL: Duration = Duration::from_millis(500);
/// The bounds on one multiplicative decrease.
const DECREASE_RANGE: (f64, f64) = (0.25, 0.9);
const INCREASE: f64 = 1.25;
/// The increase between the downloads of ceremonies that have congested the link, and above the held rate. The probes
/// show a queue only after a second, and an idle link has none at any limit, so the usual one would fill it again.
const SLOW_INCREASE: f64 = 1.01;
/// The increase above the held rate while the ceremony would be late. One stall can look like a standing queue.
const LATE_INCREASE: f64 = 1.03;
/// The held rate is this fraction of the rate at which a queue formed.
const HELD_FRACTION: f64 = 0.7;
/// Below this many bytes per second, the usual increase always applies, so that small items stay quick.
const MIN_HELD_RATE: f64 = 16e3;
/// A ceremony starts with this many bytes per round trip, since a queue shows the later, the farther the peers are.
const INITIAL_FLIGHT_SIZE: f64 = 3000.0;
/// It starts with at least this multiple of the minimum rate, and at most this many bytes per second.
const MIN_INITIAL_MULTIPLE: f64 = 4.0;
const MAX_INITIAL_RATE: f64 = 1.4e6;

/// What the probes show.
#[derive(Clone, Copy)]
pub(super) struct Signal {
    /// The median queueing delay divided by its target.
    pub delay_ratio: f64,
    /// Whether a delay that `f` peers cannot fake exceeds the target too.
    pub is_confirmed: bool,
    /// Up to this rate, the delay is not attributed to the downloads.
    pub protected_rate: f64,
    /// Up to this rate, it does not count at all.
    pub guaranteed_rate: f64,
}

/// Its rates are in bytes per second.
pub(super) struct CongestionController {
    /// It does not depend on the plan, since a nearer deadline adds no capacity.
    rate_limit: f64,
    min_rate: f64,
    update_at: Duration,
    throttled_at: Option<Duration>,
    demand: Demand,
    /// Whether a ceremony has caused a decrease since the limit was last at its maximum.
    was_congested_by_ceremony: bool,
    /// A ceremony's rate before the first of the current decreases.
    congesting_rate: Option<f64>,
    /// Up to this rate, a ceremony gets the usual increase. It follows the slow one, so only a confirmed queue undoes that.
    held_rate: f64,
    /// The slow start: the downloads of a handoff or refresh stay below this, which rises only while they use it.
    tested_rate: f64,
}

impl CongestionController {
    pub fn new(min_rate: f64) -> Self {
        Self {
            rate_limit: MAX_RATE,
            min_rate,
            update_at: Duration::ZERO,
            throttled_at: None,
            demand: Demand::Other,
            was_congested_by_ceremony: false,
            congesting_rate: None,
            held_rate: MAX_RATE,
            tested_rate: MAX_RATE,
        }
    }

    /// Makes a new ceremony's downloads start at a rate that suits this `round_trip`.
    pub fn restart_slow_start(&mut self, round_trip: Duration) {
        let rate = INITIAL_FLIGHT_SIZE / round_trip.as_secs_f64();
        self.tested_rate = rate.max(self.min_rate * MIN_INITIAL_MULTIPLE).min(MAX_INITIAL_RATE);
    }

    pub fn set_demand(&mut self, demand: Demand) {
        self.demand = demand;
    }

    pub fn limit_rate(&self, planned_rate: f64) -> f64 {
        let rate = planned_rate.max(self.min_rate).min(self.rate_limit);
        if self.demand == Demand::Ceremony { rate.min(self.tested_rate) } else { rate }
    }

    pub fn is_at_minimum(&self) -> bool {
        self.rate_limit <= self.min_rate
    }

    pub fn get_throttled_time(&self) -> Option<Duration> {
        self.throttled_at
    }

    /// After a confirmed queue, a ceremony stays below the rate that caused it. A delay that is not confirmed shows a host
    /// that stalls, whose earlier queues a lower rate would not have prevented.
    pub fn record_signal(&mut self, now: Duration, planned_rate: f64, signal: Signal) {
        let Signal { delay_ratio, is_confirmed, protected_rate, guaranteed_rate } = signal;
        let protected_rate = protected_rate.max(guaranteed_rate);
        self.held_rate = self.held_rate.max(guaranteed_rate);
        let is_protected = self.limit_rate(planned_rate) < protected_rate;
        self.update_limit(now, planned_rate, if is_protected { 0.0 } else { delay_ratio }, protected_rate);
        if let Some(rate) = self.congesting_rate.filter(|_| is_confirmed && !is_protected) {
            self.held_rate = MIN_HELD_RATE.max(protected_rate).max(rate * HELD_FRACTION);
        } else if delay_ratio > 1.0 && !is_confirmed {
            self.held_rate = self.held_rate.max(protected_rate);
        }
    }

    fn update_limit(&mut self, now: Duration, planned_rate: f64, delay_ratio: f64, protected_rate: f64) {
        if now < self.update_at {
            return;
        }
        self.congesting_rate = (delay_ratio > 1.0 && self.demand == Demand::Ceremony)
            .then(|| self.congesting_rate.unwrap_or(self.limit_rate(planned_rate)));
        if delay_ratio <= 1.0 && self.limit_rate(planned_rate) == self.tested_rate {
            (self.tested_rate, self.update_at) = (self.tested_rate * INCREASE, now + UPDATE_INTERVAL);
        }
        let rate_limit = if delay_ratio > 1.0 {
            self.was_congested_by_ceremony |= self.demand == Demand::Ceremony;
            let factor = delay_ratio.sqrt().recip().clamp(DECREASE_RANGE.0, DECREASE_RANGE.1);
            protected_rate.max(self.limit_rate(planned_rate) * factor)
        } else if self.was_congested_by_ceremony
            && self.demand == Demand::Idle
            && self.rate_limit >= MIN_HELD_RATE
        {
            self.rate_limit * SLOW_INCREASE
        } else if self.demand == Demand::Ceremony {
            let increase = if self.rate_limit < protected_rate { LATE_INCREASE } else { SLOW_INCREASE };
            self.held_rate = self.held_rate.max(self.rate_limit * increase);
            (self.rate_limit * INCREASE).min(self.held_rate)
        } else {
            self.rate_limit * INCREASE
        };
        let rate_limit = rate_limit.clamp(self.min_rate, MAX_RATE);
        self.was_congested_by_ceremony &= rate_limit < MAX_RATE;
        if !self.was_congested_by_ceremony {
            self.held_rate = MAX_RATE;
        }
        if rate_limit != self.rate_limit {
            (self.rate_limit, self.update_at) = (rate_limit, now + UPDATE_INTERVAL);
        }
        if rate_limit <= planned_rate / 2.0 {
            self.throttled_at.get_or_insert(now);
        } else if rate_limit >= planned_rate {
            self.throttled_at = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl CongestionController {
        fn record_delay(&mut self, now: Duration, planned_rate: f64, delay_ratio: f64) {
            self.record_signal(
                now,
                planned_rate,
                Signal { delay_ratio, is_confirmed: false, protected_rate: 0.0, guaranteed_rate: 0.0 },
            );
        }
    }

    #[test]
    fn decreases_once_per_interval_and_recovers_to_the_planned_rate() {
        let mut controller = CongestionController::new(50.0);
        let mut record_delay = |(now_ms, delay_ratio)| {
            controller.record_delay(Duration::from_millis(now_ms), 1000.0, delay_ratio);
            controller.limit_rate(1000.0)
        };
        let samples = [(0, 1.0), (100, 4.0), (500, 4.0), (600, 400.0), (1100, 400.0)];
        assert_eq!(samples.map(&mut record_delay), [1000.0, 500.0, 500.0, 125.0, 50.0]);
        let rates: Vec<f64> = (4..20).map(|step| record_delay((step * 500, 0.0))).collect();
        assert!(rates.is_sorted() && rates[0] == 62.5 && rates[15] == 1000.0, "{rates:?}");
    }

    #[test]
    fn ceremony_stays_below_the_rate_that_caused_a_confirmed_queue() {
        let rates = [false, true].map(|is_confirmed| {
            let mut controller = CongestionController::new(2e3);
            controller.set_demand(Demand::Ceremony);
            let signal = Signal { delay_ratio: 4.0, is_confirmed, protected_rate: 0.0, guaranteed_rate: 0.0 };
            (0..2).for_each(|step| controller.record_signal(UPDATE_INTERVAL * step, 1e6, signal));
            (2..20).for_each(|step| controller.record_delay(UPDATE_INTERVAL * step, 1e6, 0.0));
            controller.limit_rate(1e6) as u32 / 100_000
        });
        assert_eq!(rates, [10, 7]);
    }

    #[test]
    fn unconfirmed_decrease_does_not_undo_the_slow_increase() {
        let mut controller = CongestionController::new(2e3);
        controller.set_demand(Demand::Ceremony);
        controller.record_signal(
            Duration::ZERO,
            2e5,
            Signal { delay_ratio: 4.0, is_confirmed: true, protected_rate: 0.0, guaranteed_rate: 0.0 },
        );
        // Dishonest peers form the median for a moment every 10 s.
        for step in 1..400 {
            controller.record_delay(UPDATE_INTERVAL * step, 1e6, if step % 20 == 0 { 4.0 } else { 0.0 });
        }
        assert_eq!(controller.limit_rate(1e6), 1e6);
    }

    #[test]
    fn slow_start_rises_only_while_a_ceremony_uses_it_without_a_queue() {
        let mut controller = CongestionController::new(2e3);
        controller.restart_slow_start(Duration::from_millis(100));
        let steps = [
            (Demand::Idle, 1e6, 0.0),
            (Demand::Ceremony, 1e4, 0.0),
            (Demand::Ceremony, 1e6, 0.0),
            (Demand::Ceremony, 1e6, 4.0),
        ];
        let rates = Vec::from_iter((0..).zip(steps).map(|(step, (demand, planned_rate, delay_ratio))| {
            controller.set_demand(demand);
            controller.record_delay(UPDATE_INTERVAL * step, planned_rate, delay_ratio);
            controller.limit_rate(1e6).round()
        }));
        assert_eq!(rates, [1e6, 30e3, 37.5e3, 18.75e3]);
    }

    #[test]
    fn higher_planned_rate_applies_at_once_only_without_recent_congestion() {
        let mut controller = CongestionController::new(50.0);
        controller.record_delay(Duration::ZERO, 1000.0, 0.0);
        assert_eq!(controller.limit_rate(4000.0), 4000.0);
        controller.record_delay(Duration::ZERO, 1000.0, 4.0);
        assert_eq!(controller.limit_rate(4000.0), 500.0);
    }

    #[test]
    fn limit_that_a_ceremony_has_lowered_recovers_quickly_only_in_use() {
        for (congested_demand, later_demand, is_recovery_expected) in [
            (Demand::Ceremony, Demand::Idle, false),
            (Demand::Ceremony, Demand::Ceremony, true),
            (Demand::Ceremony, Demand::Other, true),
            (Demand::Idle, Demand::Idle, true),
            (Demand::Other, Demand::Idle, true),
        ] {
            let mut controller = CongestionController::new(2e3);
            controller.set_demand(congested_demand);
            controller.record_delay(Duration::ZERO, 64e3, 4.0);
            controller.set_demand(later_demand);
            (1..20).for_each(|step| controller.record_delay(UPDATE_INTERVAL * step, 64e3, 0.0));
            assert_eq!(controller.limit_rate(64e3) == 64e3, is_recovery_expected);
            (20..600).for_each(|step| controller.record_delay(UPDATE_INTERVAL * step, 64e3, 0.0));
            assert_eq!(controller.limit_rate(MAX_RATE), MAX_RATE);
        }
    }
}
