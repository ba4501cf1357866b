//! The refreshes of one epoch, which limit those that may follow (R1).

use std::collections::BTreeMap;

use pelagic_types::entry::Open;

/// How many refreshes of one epoch a member may request.
const MAX_REQUEST_COUNT: u32 = 2;
/// The phase windows between the first two refreshes of an epoch, and the limit to which that doubles.
const SPACING_WINDOW_COUNTS: (u32, u32) = (4, 16);

/// A function of the decided entries, so all members agree on it and a restart does not reset it.
#[derive(Default, Clone)]
pub(crate) struct RefreshHistory {
    refresh_count: u32,
    /// By member index.
    request_counts: BTreeMap<u16, u32>,
}

impl RefreshHistory {
    pub(super) fn record_refresh(&mut self, open: &Open) {
        self.refresh_count += 1;
        for member in open.iterate_requesters() {
            *self.request_counts.entry(member).or_default() += 1;
        }
    }

    /// Returns whether a request of `member` still causes a refresh.
    pub fn can_request(&self, member: u16) -> bool {
        self.request_counts.get(&member).is_none_or(|count| *count < MAX_REQUEST_COUNT)
    }

    /// Returns the phase windows from the last refresh to the next.
    pub(super) fn compute_spacing(&self) -> u32 {
        let (first, limit) = SPACING_WINDOW_COUNTS;
        first.saturating_mul(2u32.saturating_pow(self.refresh_count.saturating_sub(1))).min(limit)
    }
}

#[cfg(test)]
mod tests {
    use pelagic_types::entry::ReceiverKey;

    use super::*;
    use crate::test_support::{Fixture, create_fake_registration};

    #[test]
    fn doubles_the_spacing_and_counts_only_the_requesters() {
        let keys = [true, false].map(|needs_share| ReceiverKey::Fresh(create_fake_registration(needs_share)));
        let open = Open { header: Fixture::new(4).create_genesis_header(), keys: keys.to_vec() };
        let mut history = RefreshHistory::default();
        let states = [(); 4].map(|()| {
            history.record_refresh(&open);
            (history.compute_spacing(), history.can_request(0), history.can_request(1))
        });
        assert_eq!(states, [(4, true, true), (8, false, true), (16, false, true), (16, false, true)]);
    }
}
