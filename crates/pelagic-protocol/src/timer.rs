//! The table of deadlines.
//!
//! Components are level-triggered: when a timer expires, its component compares its state with the time, acts, and
//! sets the timer again for whatever it still awaits. An early expiry is therefore harmless, and nothing cancels one.

use std::time::Duration;

/// What to look at when a deadline passes, in order of priority.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Timer {
    /// Signatures that may combine.
    Collection,
    /// Votes, signatures, retries and view changes.
    Agreement,
    /// Everything off the certification path.
    Control,
    /// Queued requests, and the next recipients of paced messages.
    Upload,
}

const TIMERS: [Timer; 4] = [Timer::Collection, Timer::Agreement, Timer::Control, Timer::Upload];

#[derive(Default)]
pub(crate) struct TimerTable {
    deadlines: [Option<Duration>; TIMERS.len()],
}

impl TimerTable {
    /// Makes `timer` expire at `deadline`, unless it already expires earlier.
    pub fn set_timer(&mut self, timer: Timer, deadline: Duration) {
        let current = &mut self.deadlines[timer as usize];
        *current = Some(current.map_or(deadline, |current| current.min(deadline)));
    }

    /// Returns and clears the expired timer with the highest priority.
    pub fn poll_expired_timer(&mut self, now: Duration) -> Option<Timer> {
        let mut is_expired = |timer| self.deadlines[timer as usize].take_if(|time| *time <= now).is_some();
        TIMERS.into_iter().find(|timer| is_expired(*timer))
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.deadlines.into_iter().flatten().min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_earliest_deadline_and_expires_in_priority_order() {
        let (mut table, [first, second, third]) = (TimerTable::default(), [1, 2, 3].map(Duration::from_secs));
        table.set_timer(Timer::Control, first);
        table.set_timer(Timer::Control, third);
        table.set_timer(Timer::Collection, second);
        table.set_timer(Timer::Agreement, third);
        assert_eq!(table.get_deadline(), Some(first));
        let expired: Vec<_> = std::iter::from_fn(|| table.poll_expired_timer(second)).collect();
        assert_eq!(expired, [Timer::Collection, Timer::Control]);
        assert_eq!(table.get_deadline(), Some(third));
    }
}
