//! How slow this validator's streams are now. The timeouts follow, so that saturation closes no stream that works (T13).

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use pelagic_types::identifiers::PeerId;
use tokio::time::Instant;

/// A shorter delay extends no timeout.
const MIN_DELAY: Duration = Duration::from_millis(500);
/// Bounds what dishonest peers can cause.
const MAX_DELAY: Duration = Duration::from_secs(30);
const SAMPLE_LIFETIME: Duration = Duration::from_secs(60);
const MAX_SAMPLE_COUNT: usize = 16;

/// What both lanes have observed.
pub(crate) struct Slowdown {
    /// TCP's round trips, which neither a paused process nor a partition lengthens. They extend every timeout.
    pub(crate) round_trip: DelayEstimate,
    /// The waits for an acknowledgement or an answer that have ended with one. They delay only closures.
    pub(crate) recovery: DelayEstimate,
}

impl Slowdown {
    pub(crate) fn new(now: Instant) -> Self {
        Self { round_trip: DelayEstimate::new(now), recovery: DelayEstimate::new(now) }
    }
}

struct Sample {
    peer: PeerId,
    delay: Duration,
    expires_at: Instant,
}

/// The longest recent delay that two peers have had. One slow peer says nothing about this validator's link.
pub(crate) struct DelayEstimate {
    origin: Instant,
    /// One per peer, longest first.
    samples: Mutex<Vec<Sample>>,
    delay_ms: AtomicU64,
    /// Since `origin`.
    expires_at_ms: AtomicU64,
}

impl DelayEstimate {
    fn new(origin: Instant) -> Self {
        Self { origin, samples: Mutex::default(), delay_ms: 0.into(), expires_at_ms: 0.into() }
    }

    /// Skips the sample if the lock is held, since a low-priority thread may hold it for long.
    pub(crate) fn record_delay(&self, now: Instant, peer: PeerId, delay: Duration) {
        let Some(mut samples) = (delay >= MIN_DELAY).then(|| self.samples.try_lock()).flatten() else {
            return;
        };
        let delay = delay.min(MAX_DELAY);
        samples.retain(|sample| now < sample.expires_at && (sample.peer != peer || sample.delay > delay));
        if samples.iter().all(|sample| sample.peer != peer) {
            let index = samples.partition_point(|sample| sample.delay > delay);
            samples.insert(index, Sample { peer, delay, expires_at: now + SAMPLE_LIFETIME });
            samples.truncate(MAX_SAMPLE_COUNT);
        }
        if let Some(second) = samples.get(1) {
            self.delay_ms.store(second.delay.as_millis() as u64, Ordering::Relaxed);
            // A fresh sample, even a short one, shows that the saturation lasts.
            let expires_at = samples.iter().map(|sample| sample.expires_at).fold(now, Instant::max);
            self.expires_at_ms.store((expires_at - self.origin).as_millis() as u64, Ordering::Relaxed);
        }
    }

    pub(crate) fn get_delay(&self, now: Instant) -> Duration {
        let is_current =
            now < self.origin + Duration::from_millis(self.expires_at_ms.load(Ordering::Relaxed));
        Duration::from_millis(if is_current { self.delay_ms.load(Ordering::Relaxed) } else { 0 })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_needs_two_peers_and_is_bounded_and_expires() {
        let origin = Instant::now();
        let estimate = DelayEstimate::new(origin);
        for (second, peer_byte, delay_seconds, expected_seconds) in
            [(0, 1, 99, 0), (1, 1, 99, 0), (2, 2, 3, 3), (3, 3, 1, 3), (4, 3, 99, 30), (70, 2, 0, 0)]
        {
            let now = origin + Duration::from_secs(second);
            estimate.record_delay(now, PeerId([peer_byte; 32]), Duration::from_secs(delay_seconds));
            assert_eq!(estimate.get_delay(now).as_secs(), expected_seconds, "second {second}");
        }
    }
}
