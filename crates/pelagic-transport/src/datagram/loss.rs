//! Whether this validator's paths lose datagrams, judging by the gaps in the nonces that it receives.

use std::time::Duration;

use tokio::time::Instant;

/// A gap that closes sooner was a reordering.
const REORDERING_TIMEOUT: Duration = Duration::from_millis(100);
/// At a loss rate of 0.1%, a member sees a gap about every 15 s.
const LOSS_LIFETIME: Duration = Duration::from_secs(60);
/// A loss is reported for this long, to each peer once, in a datagram that leaves anyway.
const REPORT_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct LossDetector {
    /// How many nonces of all sessions together are missing, and since when any is.
    gap: Option<(i64, Instant)>,
    lost_at: Option<Instant>,
    /// When a peer last reported a loss. That is not passed on, so it ends with the loss.
    reported_at: Option<Instant>,
}

impl LossDetector {
    /// Records a datagram, which has changed the number of missing nonces by `gap_change`.
    pub(super) fn record_datagram(&mut self, now: Instant, gap_change: i64) {
        if self.gap.take_if(|(_, opened_at)| now >= *opened_at + REORDERING_TIMEOUT).is_some() {
            self.lost_at = Some(now);
        }
        let (missing_count, opened_at) = self.gap.unwrap_or((0, now));
        self.gap = Some((missing_count + gap_change, opened_at)).filter(|(count, _)| *count > 0);
    }

    pub(super) fn record_report(&mut self, now: Instant) {
        self.reported_at = Some(now);
    }

    /// Returns whether a peer that was last told at `reported_at` must be told of a loss.
    pub(super) fn needs_report(&self, now: Instant, reported_at: Option<Instant>) -> bool {
        self.lost_at.is_some_and(|lost_at| now < lost_at + REPORT_INTERVAL)
            && reported_at.is_none_or(|time| now >= time + REPORT_INTERVAL)
    }

    pub(super) fn has_recent_loss(&self, now: Instant) -> bool {
        self.lost_at.max(self.reported_at).is_some_and(|time| now < time + LOSS_LIFETIME)
    }
}
