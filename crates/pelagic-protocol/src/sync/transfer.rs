//! One attempt of a download, whose timeout measures progress (B5).

use std::time::Duration;

use pelagic_types::identifiers::PeerId;

use crate::context::Context;

/// About how many round trips a transfer needs, each of which waits in this validator's queues.
const ROUND_TRIP_COUNT: u32 = 4;
/// By how much the deliveries of other transfers extend a timeout at most.
const MAX_EXTENSION_MULTIPLE: u32 = 8;

/// What this validator's link has delivered.
#[derive(Default)]
pub(super) struct Deliveries {
    total_size: usize,
    delivered_at: Duration,
}

pub(super) struct Transfer {
    /// The peers that have neither responded nor refused.
    peers: Vec<PeerId>,
    /// The expected size of one response.
    size: usize,
    sent_at: Duration,
    timeout: Duration,
    /// [`Deliveries::total_size`] when it started.
    start_offset: usize,
    /// The bytes that were in flight then, including its own.
    in_flight_size: usize,
}

impl Deliveries {
    pub fn record_delivery(&mut self, now: Duration, size: usize) {
        (self.total_size, self.delivered_at) = (self.total_size + size, now);
    }

    /// Starts a transfer of `size` bytes from each of `peers`, behind `in_flight_size` bytes of others.
    pub fn start_transfer(
        &self,
        now: Duration,
        peers: Vec<PeerId>,
        size: usize,
        timeout: Duration,
        in_flight_size: usize,
    ) -> Transfer {
        let (start_offset, in_flight_size) = (self.total_size, in_flight_size + size);
        Transfer { peers, size, sent_at: now, timeout, start_offset, in_flight_size }
    }
}

impl Transfer {
    /// Returns the bytes that are still expected.
    pub fn get_pending_size(&self) -> usize {
        self.size * self.peers.len()
    }

    pub fn get_pending_peers(&self) -> &[PeerId] {
        &self.peers
    }

    pub fn is_finished(&self) -> bool {
        self.peers.is_empty()
    }

    /// Records that `peer` has answered. Returns the expected size and the duration, if this transfer awaited that.
    pub fn remove_peer(&mut self, now: Duration, peer: PeerId) -> Option<(usize, Duration)> {
        self.peers.swap_remove(self.peers.iter().position(|other| *other == peer)?);
        Some((self.size, now - self.sent_at))
    }

    /// Makes the timeout end within `remaining`, apart from the queueing delay.
    pub fn limit_timeout(&mut self, now: Duration, remaining: Duration) {
        self.timeout = self.timeout.min(now - self.sent_at + remaining);
    }

    /// Returns when the transfer has failed. It gets more time while the link is busy with the bytes that were in
    /// flight beside it, and no more once the link has delivered twice as many.
    pub fn compute_deadline(
        &self,
        context: &Context,
        queueing_delay: Duration,
        deliveries: &Deliveries,
    ) -> Duration {
        let is_link_busy = queueing_delay > context.config.target_queueing_delay
            && deliveries.total_size - self.start_offset < 2 * self.in_flight_size;
        let progressed_at =
            if is_link_busy { deliveries.delivered_at.max(self.sent_at) } else { self.sent_at };
        (progressed_at + self.compute_timeout(queueing_delay))
            .min(self.compute_latest_deadline(queueing_delay))
    }

    /// Returns the time beyond which no progress of other transfers extends this one.
    pub fn compute_latest_deadline(&self, queueing_delay: Duration) -> Duration {
        self.sent_at + self.compute_timeout(queueing_delay) * MAX_EXTENSION_MULTIPLE
    }

    fn compute_timeout(&self, queueing_delay: Duration) -> Duration {
        self.timeout + queueing_delay * ROUND_TRIP_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::Fixture;

    #[test]
    fn timeout_is_extended_only_while_a_busy_link_delivers_the_bytes_beside_it() {
        let (context, mut deliveries) = (Fixture::new(4).create_context(0), Deliveries::default());
        let transfer =
            deliveries.start_transfer(Duration::ZERO, Vec::new(), 100, Duration::from_secs(1), 400);
        let compute_deadlines = |deliveries: &Deliveries| {
            [0, 250].map(|delay_ms| {
                transfer.compute_deadline(&context, Duration::from_millis(delay_ms), deliveries).as_secs()
            })
        };
        assert_eq!(compute_deadlines(&deliveries), [1, 2]);
        for (second, size, expected) in [(1, 400, [1, 3]), (15, 1, [1, 16]), (15, 599, [1, 2])] {
            deliveries.record_delivery(Duration::from_secs(second), size);
            assert_eq!(compute_deadlines(&deliveries), expected);
        }
    }
}
