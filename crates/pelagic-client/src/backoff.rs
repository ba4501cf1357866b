//! Delays between attempts.

use std::time::Duration;

use tokio::time::Instant;

const MIN_DELAY: Duration = Duration::from_millis(100);
/// An endpoint that recovers is in use again within a second.
const MAX_DELAY: Duration = Duration::from_millis(800);
/// With jitter, the first delay after a refusal is at least its `Retry-After`.
const OVERLOAD_DELAYS: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(8));
/// An attempt that lasted this long resets the delay.
const STABLE_DURATION: Duration = Duration::from_secs(2);

/// Exponential backoff with jitter, which spreads the reconnections to a server that restarts.
pub struct Backoff {
    delay: Duration,
    attempt_time: Instant,
}

impl Default for Backoff {
    fn default() -> Self {
        Self { delay: MIN_DELAY, attempt_time: Instant::now() }
    }
}

impl Backoff {
    /// Postpones the next attempt. With `is_overload`, it waits longer, so as not to sustain the overload.
    pub fn record_failure(&mut self, is_overload: bool) {
        if self.attempt_time.elapsed() > STABLE_DURATION {
            self.delay = MIN_DELAY;
        }
        let (min_delay, max_delay) = if is_overload { OVERLOAD_DELAYS } else { (MIN_DELAY, MAX_DELAY) };
        self.delay = self.delay.clamp(min_delay, max_delay);
        let fraction = f64::from(getrandom::u32().unwrap_or(0)) / f64::from(u32::MAX);
        self.attempt_time = Instant::now() + self.delay.mul_f64(0.5 + fraction / 2.0);
        self.delay *= 2;
    }

    /// Waits until the next attempt is due.
    pub async fn wait_for_attempt(&self) {
        if self.attempt_time > Instant::now() {
            tokio::time::sleep_until(self.attempt_time).await;
        }
    }
}
