//! The size and the source of the next page of the history.

use std::cmp::Ordering;
use std::time::Duration;

use pelagic_types::identifiers::PeerId;

use crate::context::Context;

const INITIAL_PAGE_SIZE: u16 = 64;
const MIN_PAGE_SIZE: u16 = 16;
/// A source is replaced after this many pages that limit the size. The first may have waited for a handshake.
const MAX_LIMITING_PAGE_COUNT: u32 = 3;

/// Sizes successive pages so that each takes at most about two `max_round_trip`. It keeps a source that lets
/// them reach the largest size, whose connection is open and whose congestion window has grown.
pub(super) struct Pager {
    pub page_size: u16,
    pub source: Option<PeerId>,
    /// How many pages of `source` have kept the size below the largest.
    limiting_page_count: u32,
}

impl Default for Pager {
    fn default() -> Self {
        Self { page_size: INITIAL_PAGE_SIZE, source: None, limiting_page_count: 0 }
    }
}

impl Pager {
    pub fn get_page_size(&self, context: &Context) -> u16 {
        self.page_size.min(context.config.limits.history_batch_size)
    }

    /// Records that `peer` served `count` certificates in `duration`. Returns whether the link has room for more, for
    /// as much, or for less. It has room for less if the page `must_shrink`.
    pub fn record_page(
        &mut self,
        context: &Context,
        peer: PeerId,
        count: u64,
        duration: Duration,
        must_shrink: bool,
    ) -> Ordering {
        let (page_size, config) = (self.get_page_size(context), &context.config);
        let max_duration = config.max_round_trip * 2;
        let is_complete = count >= page_size.into() && duration != Duration::MAX;
        // Only the time beyond the round trip doubles with the size.
        let round_trip = context.find_base_round_trip(&peer).unwrap_or_default().min(config.max_round_trip);
        let can_double = duration <= (max_duration + round_trip) / 2;
        let is_limiting =
            duration > max_duration || !can_double && page_size < config.limits.history_batch_size;
        let previous_count = if self.source == Some(peer) { self.limiting_page_count } else { 0 };
        self.limiting_page_count = previous_count + u32::from(is_limiting);
        self.source = (is_complete && self.limiting_page_count < MAX_LIMITING_PAGE_COUNT).then_some(peer);
        if duration > max_duration || must_shrink {
            self.page_size = MIN_PAGE_SIZE.max(page_size / 2);
            Ordering::Less
        } else if can_double {
            // A source that shortens its pages is limited by its own rate, so another one adds to that.
            if is_complete {
                self.page_size = page_size.saturating_mul(2);
            }
            Ordering::Greater
        } else {
            Ordering::Equal
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::Fixture;

    #[test]
    fn page_of_a_distant_source_reaches_the_largest_size_after_a_slow_handshake() {
        let (fixture, mut pager) = (Fixture::new(4), Pager::default());
        let (mut context, peer) = (fixture.create_context(0), fixture.get_peer(1));
        let round_trip = context.config.max_round_trip;
        context.record_round_trips(&[(peer, round_trip)]);
        let transfers = [round_trip + Duration::from_millis(50); 4];
        for duration in [round_trip * 4].into_iter().chain(transfers) {
            pager.record_page(&context, peer, pager.get_page_size(&context).into(), duration, false);
            assert_eq!(pager.source, Some(peer));
        }
        assert_eq!(pager.get_page_size(&context), context.config.limits.history_batch_size);
    }

    #[test]
    fn source_that_keeps_its_pages_small_is_replaced() {
        let fixture = Fixture::new(4);
        let (context, peer) = (fixture.create_context(0), fixture.get_peer(1));
        for durations_ms in [&[400, 400, 400][..], &[600, 10, 600, 10, 600]] {
            let mut pager = Pager::default();
            for duration in durations_ms.iter().copied().map(Duration::from_millis) {
                pager.record_page(&context, peer, pager.get_page_size(&context).into(), duration, false);
            }
            assert_eq!(pager.source, None, "{durations_ms:?}");
        }
    }
}
