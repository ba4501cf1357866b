//! Measures the time in which the client could have read a response (Q4).

use std::time::Duration;

use tokio::time::Instant;

/// How often a [`RunningClock`] must be read.
pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// A timer that is later than this shows that the process was suspended, or its runtime blocked.
pub(crate) const MAX_TIMER_DELAY: Duration = Duration::from_millis(50);

/// A clock that nearly stops while the process is suspended or its runtime is blocked.
pub(crate) struct RunningClock {
    duration: Duration,
    read_time: Instant,
}

impl RunningClock {
    pub(crate) fn start() -> Self {
        Self { duration: Duration::ZERO, read_time: Instant::now() }
    }

    /// Returns the time since the start, in which each pause counts as one [`TICK_INTERVAL`].
    pub(crate) fn measure_duration(&mut self) -> Duration {
        let interval = std::mem::replace(&mut self.read_time, Instant::now()).elapsed();
        self.duration += if interval > TICK_INTERVAL + MAX_TIMER_DELAY { TICK_INTERVAL } else { interval };
        self.duration
    }
}
