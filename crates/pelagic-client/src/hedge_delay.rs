//! How long one endpoint is the only source of a download (Q7).

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

pub(crate) const MIN_HEDGE_DELAY: Duration = Duration::from_millis(100);

/// The time after which other endpoints repeat a download. It follows the speed of the local link, which
/// a repetition would only lower.
#[derive(Debug)]
pub struct HedgeDelay {
    delay_ms: AtomicU64,
}

impl Default for HedgeDelay {
    fn default() -> Self {
        Self { delay_ms: AtomicU64::new(MIN_HEDGE_DELAY.as_millis() as u64) }
    }
}

impl HedgeDelay {
    /// Returns the present delay.
    pub fn get_duration(&self) -> Duration {
        Duration::from_millis(self.delay_ms.load(Ordering::Relaxed))
    }

    /// Records that the competing endpoints needed at least `duration` for a download. The time of the
    /// endpoint that they compete with must not count, or it could extend its own delay.
    pub fn record_download(&self, duration: Duration) {
        self.delay_ms.store(2 * (MIN_HEDGE_DELAY + duration).as_millis() as u64, Ordering::Relaxed);
    }
}
