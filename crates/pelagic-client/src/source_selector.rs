//! Decides which endpoints send certificates, and which are on standby (Q8). It performs no I/O.
//!
//! Every new connection races. The first to deliver a height is the *leader*, and the others go on standby. Once the
//! leader is late, a *check* asks them for their heights, and any that is ahead races again.

use std::time::Duration;

use tokio::time::Instant;

/// How late the leader may be before a check. That leaves a quarter of a second for its round trip.
const MAX_DELAY: Duration = Duration::from_millis(750);
/// How long a new subscription may take to win. A slower one has to win after a later check.
const RACE_DURATION: Duration = MAX_DELAY;
/// A check comes at least once in this many timeouts, however punctual the leader seems.
const MAX_TIMEOUTS_PER_CHECK: u32 = 60;

/// What one endpoint's connection subscribes to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    /// It has sent certificates since this time.
    Active(Instant),
    /// It sends only its height, once more for each new `check_count`.
    Standby { check_count: u64 },
}

pub(crate) struct SourceSelector {
    roles: Vec<Role>,
    leader: Option<usize>,
    /// That of a newest-only subscription, or zero.
    min_interval: Duration,
    checked_at: Instant,
    schedule: Option<Schedule>,
}

/// Finds a leader that falls behind although it keeps delivering. Rounds are evenly spaced, so their arrivals should be.
struct Schedule {
    /// The arrival time and round of the last certificate.
    last: (Instant, u64),
    /// The height of the last certificate.
    height: u64,
    /// The arrival time and height of the first one.
    origin: (Instant, u64),
    /// When the last would have arrived without the delay that has built up since the last check.
    punctual_time: Instant,
    /// `last` at the first check since the chain's pace has changed.
    first: Option<(Instant, u64)>,
    /// An estimate from below, whose error falls with each check. So the checks become rarer.
    round_interval: Duration,
}

impl SourceSelector {
    pub(crate) fn new(source_count: usize, min_interval: Duration, now: Instant) -> Self {
        Self {
            roles: vec![Role::Active(now); source_count],
            leader: None,
            min_interval,
            checked_at: now,
            schedule: None,
        }
    }

    pub(crate) fn get_role(&self, source: usize) -> Role {
        self.roles[source]
    }

    /// Records that `source` has connected.
    pub(crate) fn activate_source(&mut self, source: usize, now: Instant) {
        self.roles[source] = Role::Active(now);
    }

    /// Takes in the answer of `source` to a check.
    pub(crate) fn handle_claim(&mut self, source: usize, height: u64, now: Instant) {
        let Some(Schedule { last: (last_time, _), height: last_height, origin, .. }) = self.schedule else {
            return;
        };
        // Between two certificates of a newest-only subscription, every server is ahead by what has become final since.
        let is_in_interval = !self.min_interval.is_zero() && now < last_time + self.min_interval + MAX_DELAY;
        let height_rate = (last_height - origin.1) as f64 / (last_time - origin.0).as_secs_f64().max(1e-3);
        let expected_count =
            if is_in_interval { height_rate * (now - last_time + MAX_DELAY).as_secs_f64() } else { 0.0 };
        if height.saturating_sub(last_height) as f64 > expected_count {
            self.activate_source(source, now);
        }
    }

    /// Records that the connection of `source` has ended.
    pub(crate) fn handle_failure(&mut self, source: usize, now: Instant) {
        if self.leader.take_if(|leader| *leader == source).is_some() {
            self.roles
                .iter_mut()
                .filter(|role| matches!(role, Role::Standby { .. }))
                .for_each(|role| *role = Role::Active(now));
        }
    }

    /// Records that `source` was the first with a valid certificate of `height` and `round`.
    pub(crate) fn handle_delivery(&mut self, source: usize, height: u64, round: u64, now: Instant) {
        let last = (now, round);
        let schedule = self.schedule.get_or_insert(Schedule {
            last,
            height,
            origin: (now, height),
            punctual_time: now,
            first: None,
            round_interval: Duration::ZERO,
        });
        let compute_duration = |start_round: u64| {
            let round_count = round.saturating_sub(start_round).try_into().unwrap_or(u32::MAX);
            schedule.round_interval.saturating_mul(round_count)
        };
        let delay = (now - schedule.punctual_time).saturating_sub(compute_duration(schedule.last.1));
        // A chain may pause or slow down without skipping rounds. That time must not excuse a later delay.
        let has_paused = now - schedule.last.0 > self.min_interval + MAX_DELAY;
        if has_paused || schedule.first.is_some_and(|(time, round)| compute_duration(round) > now - time) {
            (schedule.first, schedule.round_interval) = (None, Duration::ZERO);
        }
        (schedule.last, schedule.height, schedule.punctual_time) = (last, height, now - delay);
        // A certificate can still be on its way when its source goes on standby.
        if matches!(self.roles[source], Role::Active(_)) {
            self.leader = Some(source);
            for (index, role) in self.roles.iter_mut().enumerate() {
                if index != source && matches!(*role, Role::Active(start) if now >= start + RACE_DURATION) {
                    *role = Role::Standby { check_count: 0 };
                }
            }
        }
    }

    /// Returns when [`Self::start_check`] is due, if any source is on standby.
    pub(crate) fn find_check_time(&self) -> Option<Instant> {
        let (schedule, Role::Active(leader_start)) = (self.schedule.as_ref()?, self.roles[self.leader?])
        else {
            return None;
        };
        let timeout = self.min_interval + MAX_DELAY;
        let late_time =
            (schedule.punctual_time + timeout).min(self.checked_at + timeout * MAX_TIMEOUTS_PER_CHECK);
        // The second certificate of a newest-only subscription can take two intervals.
        let min_time = (self.checked_at + MAX_DELAY).max(leader_start + self.min_interval + timeout);
        self.roles.iter().any(|role| matches!(role, Role::Standby { .. })).then_some(late_time.max(min_time))
    }

    /// Asks the sources on standby for their heights.
    pub(crate) fn start_check(&mut self, now: Instant) {
        self.checked_at = now;
        for role in &mut self.roles {
            if let Role::Standby { check_count } = role {
                *check_count += 1;
            }
        }
        let Some(schedule) = &mut self.schedule else { return };
        let ((first_time, first_round), (time, round)) =
            (*schedule.first.get_or_insert(schedule.last), schedule.last);
        let duration = (time - first_time).saturating_sub(MAX_DELAY);
        schedule.round_interval = duration.div_f64(round.saturating_sub(first_round).max(1) as f64);
        schedule.punctual_time = time;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Three sources, of which the first wins. No other is ever ahead.
    struct Harness {
        selector: SourceSelector,
        start: Instant,
        check_times_ms: Vec<u64>,
    }

    impl Harness {
        fn new(min_interval_ms: u64) -> Self {
            let start = Instant::now();
            let selector = SourceSelector::new(3, Duration::from_millis(min_interval_ms), start);
            Self { selector, start, check_times_ms: Vec::new() }
        }

        fn run_checks(&mut self, end_ms: u64) -> Instant {
            let end = self.start + Duration::from_millis(end_ms);
            while let Some(time) = self.selector.find_check_time().filter(|time| *time <= end) {
                let time = self.selector.schedule.as_ref().map_or(time, |schedule| time.max(schedule.last.0));
                self.selector.start_check(time);
                self.check_times_ms.push((time - self.start).as_millis() as u64);
            }
            end
        }

        fn deliver_round(&mut self, source: usize, round: u64, time_ms: u64) {
            let now = self.run_checks(time_ms);
            self.selector.handle_delivery(source, round, round, now);
        }

        fn list_active_sources(&self) -> Vec<usize> {
            (0..3).filter(|&source| matches!(self.selector.get_role(source), Role::Active(_))).collect()
        }
    }

    #[test]
    fn losers_go_on_standby_after_the_race_and_return_when_the_leader_fails() {
        let mut harness = Harness::new(0);
        harness.deliver_round(0, 1, 749);
        assert_eq!(harness.list_active_sources(), [0, 1, 2]);
        harness.deliver_round(1, 2, 750);
        assert_eq!(harness.list_active_sources(), [1]);
        harness.deliver_round(0, 3, 800);
        harness.selector.handle_failure(0, harness.start);
        assert_eq!(harness.list_active_sources(), [1]);
        harness.selector.handle_failure(1, harness.start);
        assert_eq!(harness.list_active_sources(), [0, 1, 2]);
    }

    #[test]
    fn source_that_is_ahead_replaces_the_leader_only_by_delivering() {
        for (winner, expected) in [(0, [0]), (2, [2])] {
            let mut harness = Harness::new(0);
            harness.deliver_round(0, 1, 1000);
            harness.selector.activate_source(2, harness.start + Duration::from_secs(2));
            harness.deliver_round(0, 2, 2010);
            assert_eq!(harness.list_active_sources(), [0, 2]);
            harness.deliver_round(winner, 3, 2750);
            assert_eq!(harness.list_active_sources(), expected);
        }
    }

    #[test]
    fn claim_counts_only_beyond_what_the_interval_explains() {
        for (min_interval_ms, delay_ms, height, expected) in [
            (0, 750, 200, false),
            (0, 750, 201, true),
            (5000, 3000, 237, false),
            (5000, 3000, 238, true),
            (5000, 5750, 201, true),
        ] {
            let mut harness = Harness::new(min_interval_ms);
            [100, 150, 200].into_iter().for_each(|round| harness.deliver_round(0, round, round * 100));
            harness.selector.handle_claim(
                1,
                height,
                harness.start + Duration::from_millis(20_000 + delay_ms),
            );
            assert_eq!(
                harness.list_active_sources().contains(&1),
                expected,
                "height {height} after {delay_ms} ms"
            );
        }
    }

    #[test]
    fn silence_is_checked_every_750_ms_at_any_round_interval() {
        for interval_ms in [10, 100, 500, 3000] {
            let mut harness = Harness::new(0);
            (1..=1000).for_each(|round| harness.deliver_round(0, round, round * interval_ms));
            harness.check_times_ms.clear();
            harness.run_checks(1000 * interval_ms + 1500);
            let times_ms = &harness.check_times_ms;
            assert!(
                times_ms[0] <= 1000 * interval_ms + 750 && times_ms[1] == times_ms[0] + 750,
                "{times_ms:?}"
            );
        }
    }

    #[test]
    fn leader_that_keeps_delivering_is_checked_before_it_trails_by_750_ms() {
        for (interval_ms, slow_interval_ms) in [(100, 110), (100, 700), (500, 550), (500, 700)] {
            let mut harness = Harness::new(0);
            (1..=1000).for_each(|round| harness.deliver_round(0, round, round * interval_ms));
            harness.check_times_ms.clear();
            let slow_count = (1..).find(|count| {
                harness.deliver_round(0, 1000 + count, 1000 * interval_ms + count * slow_interval_ms);
                !harness.check_times_ms.is_empty()
            });
            let lag_ms = (slow_count.unwrap() - 1) * (slow_interval_ms - interval_ms);
            assert!(lag_ms <= 750, "{interval_ms} and {slow_interval_ms} ms: a lag of {lag_ms} ms");
        }
    }

    #[test]
    fn pause_or_slow_period_of_the_chain_does_not_hide_a_lag() {
        for history_ms in [
            [vec![100; 40], vec![8000]].concat(),
            [vec![100; 40], vec![8000], vec![100; 20]].concat(),
            [vec![600; 100], vec![100; 20]].concat(),
        ] {
            let (mut harness, mut round, mut time_ms) = (Harness::new(0), 0, 0);
            let mut deliver_after = |harness: &mut Harness, interval_ms: u64| {
                (round, time_ms) = (round + 1, time_ms + interval_ms);
                harness.deliver_round(0, round, time_ms);
            };
            history_ms.iter().for_each(|&interval_ms| deliver_after(&mut harness, interval_ms));
            deliver_after(&mut harness, 100);
            harness.check_times_ms.clear();
            (0..9).for_each(|_| deliver_after(&mut harness, 200));
            assert!(!harness.check_times_ms.is_empty(), "no check at a lag of 900 ms after {history_ms:?}");
        }
    }

    #[test]
    fn punctual_leader_causes_few_checks_in_a_day() {
        for (min_interval_ms, round_step, max_count) in [(0, 1, 2000), (5000, 10, 300)] {
            let mut harness = Harness::new(min_interval_ms);
            for round in (1..172_800).step_by(round_step) {
                harness.deliver_round(0, round, round * 500 + round * 7919 % 200);
            }
            assert!(harness.check_times_ms.len() <= max_count, "{} checks", harness.check_times_ms.len());
        }
    }
}
