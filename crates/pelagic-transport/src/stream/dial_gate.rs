//! Bounds the attempts to connect of one lane, whatever the size of the committee (T17).
//!
//! First attempts share a window, which follows the time that their handshakes take, and those for agreement precede the
//! others. Attempts after a failure share a rate, to which each success adds.

use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use crate::limits::{Rate, RateLimiter};

/// The window's unit, of which a timely handshake adds one. A late one removes a whole attempt, so the window shrinks while
/// over a ninth are late.
const UNITS_PER_ATTEMPT: usize = 8;
const MIN_WINDOW: usize = 8 * UNITS_PER_ATTEMPT;
/// With a round trip of 110 ms, this opens 145 connections per second.
const INITIAL_WINDOW: usize = 32 * UNITS_PER_ATTEMPT;
const MAX_WINDOW: usize = 128 * UNITS_PER_ATTEMPT;
/// An attempt costs [`AttemptKind::get_cost`].
const RETRY_RATE: Rate = Rate { cost_per_second: 16, burst: Duration::from_secs(4) };
/// Its burst holds what a success pays for.
const ABSENT_RATE: Rate = Rate { burst: Duration::from_secs(16), ..RETRY_RATE };
/// Peers return together, so each success pays for this many attempts.
const RETRIES_PER_SUCCESS: usize = 4;

/// Selects the queue and the budget of an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum AttemptKind {
    /// A first attempt that an agreement message awaits.
    Agreement,
    /// Any other without a recent failure.
    First,
    /// One after a failure.
    Retry,
    /// One after a refusal or many failures. The peer is probably down or cut off, and then dials by itself when it returns.
    Absent,
}

/// How likely it is that finality waits for an attempt after a failure.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Urgency {
    Normal,
    /// Finality is stalled, or most peers have no session.
    Urgent,
    /// In addition, the sessions make no quorum, so only a new one can help.
    LacksQuorum,
}

impl AttemptKind {
    fn get_cost(self, urgency: Urgency) -> usize {
        match (self, urgency) {
            (Self::Absent, Urgency::Normal) => 32,
            (Self::Absent, Urgency::Urgent) | (_, Urgency::Normal) => 4,
            _ => 1,
        }
    }
}

/// The decisions of a [`DialGate`].
struct DialBudget {
    /// In [`UNITS_PER_ATTEMPT`].
    window: usize,
    /// The first attempts that count against the window: when each stops to, and its number.
    slots: BTreeSet<(Instant, u64)>,
    attempt_count: u64,
    /// Of [`AttemptKind::Retry`] and [`AttemptKind::Absent`].
    retry_limiters: [RateLimiter; 2],
}

impl DialBudget {
    fn new(now: Instant) -> Self {
        let retry_limiters = [(); 2].map(|()| RateLimiter::new(now));
        Self { window: INITIAL_WINDOW, slots: BTreeSet::new(), attempt_count: 0, retry_limiters }
    }

    /// Returns a slot until `deadline`, or when the next one is free at the latest. An attempt without any answer does not
    /// shrink the window, since its peer may be down.
    fn take_slot(&mut self, now: Instant, deadline: Instant) -> Result<(Instant, u64), Instant> {
        self.slots.retain(|(expires_at, _)| now < *expires_at);
        match self.slots.first() {
            Some((expires_at, _)) if self.slots.len() >= self.window / UNITS_PER_ATTEMPT => Err(*expires_at),
            _ => {
                self.attempt_count += 1;
                self.slots.insert((deadline, self.attempt_count));
                Ok((deadline, self.attempt_count))
            }
        }
    }

    fn record_handshake(&mut self, is_timely: bool) {
        let window = if is_timely { self.window + 1 } else { self.window - UNITS_PER_ATTEMPT };
        self.window = window.clamp(MIN_WINDOW, MAX_WINDOW);
    }

    /// Charges one attempt after a failure, or returns when that is possible.
    fn take_retry(&mut self, now: Instant, kind: AttemptKind, urgency: Urgency) -> Result<(), Instant> {
        let (limiter, rate) = self.get_limiter(kind);
        let delay = limiter.compute_delay(now, rate);
        if !delay.is_zero() {
            return Err(now + delay);
        }
        limiter.charge_cost(now, rate, kind.get_cost(urgency));
        Ok(())
    }

    fn record_return(&mut self, now: Instant, kind: AttemptKind) {
        let (limiter, rate) = self.get_limiter(kind);
        limiter.refund_cost(now, rate, RETRIES_PER_SUCCESS * kind.get_cost(Urgency::Normal));
    }

    fn get_limiter(&mut self, kind: AttemptKind) -> (&mut RateLimiter, Rate) {
        match kind {
            AttemptKind::Absent => (&mut self.retry_limiters[1], ABSENT_RATE),
            _ => (&mut self.retry_limiters[0], RETRY_RATE),
        }
    }
}

/// Admits the dialing tasks in the order of their arrival.
pub(crate) struct DialGate {
    budget: Mutex<DialBudget>,
    /// By [`AttemptKind`]. Only the holder waits for the budget.
    turns: [tokio::sync::Mutex<()>; 4],
    budget_changed: Notify,
    /// A handshake takes two round trips. A later one has lost a packet, or waited in a queue.
    timely_duration: Duration,
}

/// One admitted attempt.
pub(crate) struct DialPermit<'a> {
    gate: &'a DialGate,
    kind: AttemptKind,
    /// `None` after a failure.
    slot: Option<(Instant, u64)>,
}

impl DialGate {
    pub(crate) fn new(max_round_trip: Duration) -> Self {
        Self {
            budget: Mutex::new(DialBudget::new(Instant::now())),
            turns: Default::default(),
            budget_changed: Notify::new(),
            timely_duration: 3 * max_round_trip,
        }
    }

    /// Waits until an attempt may start. `get_urgency` applies to one after a failure.
    pub(super) async fn admit_attempt(
        &self,
        kind: AttemptKind,
        get_urgency: impl Fn() -> Urgency,
    ) -> DialPermit<'_> {
        let _turn = self.turns[kind as usize].lock().await;
        // So an attempt for agreement waits behind at most one other.
        let _agreement_turn = if kind == AttemptKind::First {
            Some(self.turns[AttemptKind::Agreement as usize].lock().await)
        } else {
            None
        };
        loop {
            let (changed, now) = (self.budget_changed.notified(), Instant::now());
            let result = if matches!(kind, AttemptKind::Agreement | AttemptKind::First) {
                self.budget.lock().take_slot(now, now + self.timely_duration).map(Some)
            } else {
                let urgency = get_urgency();
                self.budget.lock().take_retry(now, kind, urgency).map(|()| None)
            };
            match result {
                Ok(slot) => return DialPermit { gate: self, kind, slot },
                Err(time) => tokio::select! {
                    () = sleep_until(time) => {}
                    () = changed => {}
                },
            }
        }
    }

    /// Returns whether an attempt may start beside one that is unanswered, which needs that no other peer waits.
    pub(super) fn admit_concurrent_attempt(&self) -> bool {
        self.turns[AttemptKind::Retry as usize..].iter().all(|turn| turn.try_lock().is_ok())
            && self.budget.lock().take_retry(Instant::now(), AttemptKind::Retry, Urgency::Urgent).is_ok()
    }
}

impl DialPermit<'_> {
    /// Records that the attempt has completed its handshake.
    pub(super) fn record_success(self) {
        let (mut budget, now) = (self.gate.budget.lock(), Instant::now());
        match self.slot {
            Some((deadline, _)) => budget.record_handshake(now < deadline),
            None => budget.record_return(now, self.kind),
        }
    }
}

impl Drop for DialPermit<'_> {
    fn drop(&mut self) {
        if let Some(slot) = self.slot {
            self.gate.budget.lock().slots.remove(&slot);
        }
        self.gate.budget_changed.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::task::JoinSet;
    use tokio::time::sleep;

    use super::*;

    /// Returns when each of 999 attempts starts, in ascending order. `find_duration` has that of each handshake by its
    /// position in that order, or `None` if the peer never answers.
    async fn list_start_times(
        kind: AttemptKind,
        find_duration: fn(usize) -> Option<Duration>,
    ) -> Vec<Duration> {
        let (gate, origin) = (Arc::new(DialGate::new(Duration::from_millis(250))), Instant::now());
        let start_times = Arc::new(Mutex::new(Vec::new()));
        let attempts = JoinSet::from_iter((0..999).map(|_| {
            let (gate, start_times) = (gate.clone(), start_times.clone());
            async move {
                let permit = gate.admit_attempt(kind, || Urgency::Normal).await;
                start_times.lock().push(origin.elapsed());
                let duration = find_duration(start_times.lock().len() - 1);
                sleep(duration.unwrap_or(Duration::from_secs(4))).await;
                if duration.is_some() {
                    permit.record_success();
                }
            }
        }));
        attempts.join_all().await;
        start_times.lock().clone()
    }

    const TIMELY: Option<Duration> = Some(Duration::from_millis(220));

    #[tokio::test(start_paused = true)]
    async fn first_attempts_ramp_up_past_dead_peers_and_slow_down_if_handshakes_are_late() {
        let timely = list_start_times(AttemptKind::First, |_| TIMELY).await;
        assert_eq!(timely.partition_point(Duration::is_zero), 32);
        let third_dead = list_start_times(AttemptKind::First, |index| TIMELY.filter(|_| index % 3 > 0)).await;
        let late = list_start_times(AttemptKind::First, |_| Some(Duration::from_millis(1200))).await;
        assert_eq!([&timely, &third_dead].map(|times| times[998].as_secs()), [2, 5]);
        assert!(late[998] - late[898] > Duration::from_secs(8), "{:?}", &late[898..]);
    }

    #[tokio::test(start_paused = true)]
    async fn absent_peers_get_one_attempt_in_two_seconds_and_a_success_pays_for_more() {
        // Every other peer stays down.
        let find_duration = |index| TIMELY.filter(|_| index >= 58 && index % 2 == 0);
        let times = list_start_times(AttemptKind::Absent, find_duration).await;
        assert_eq!(times[58].as_secs(), 100);
        assert!(times[324] - times[58] < Duration::from_secs(10), "{:?}", times[324]);
    }

    #[tokio::test(start_paused = true)]
    async fn absent_peers_get_sixteen_attempts_per_second_only_without_a_quorum_of_sessions() {
        for (urgency, expected_seconds) in [(Urgency::Urgent, 100), (Urgency::LacksQuorum, 13)] {
            let (gate, origin) = (DialGate::new(Duration::from_millis(250)), Instant::now());
            for _ in 0..466 {
                gate.admit_attempt(AttemptKind::Absent, || urgency).await;
            }
            assert_eq!(origin.elapsed().as_secs(), expected_seconds);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn attempt_for_agreement_waits_behind_one_other() {
        let (gate, origin) = (Arc::new(DialGate::new(Duration::from_millis(250))), Instant::now());
        let _attempts = JoinSet::from_iter((0..999).map(|_| {
            let gate = gate.clone();
            async move {
                let _permit = gate.admit_attempt(AttemptKind::First, || Urgency::Normal).await;
                sleep(Duration::from_millis(220)).await;
            }
        }));
        sleep(Duration::from_millis(1)).await;
        gate.admit_attempt(AttemptKind::Agreement, || Urgency::Normal).await;
        assert_eq!(origin.elapsed(), Duration::from_millis(220));
    }

    #[tokio::test(start_paused = true)]
    async fn dead_peers_get_four_attempts_per_second_until_they_return() {
        let times = list_start_times(AttemptKind::Retry, |index| TIMELY.filter(|_| index >= 416)).await;
        assert_eq!(times[416].as_secs(), 100);
        assert!(times[998] - times[416] < Duration::from_secs(4), "{:?}", times[998]);
    }
}
