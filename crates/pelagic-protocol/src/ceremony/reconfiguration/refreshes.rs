//! The refreshes of one epoch, which determine how long a request for another waits (R1).
//!
//! A dishonest request looks like an honest one. Each member's first is served after the short gap, whatever the others
//! have done. Repeated ones share a budget, beyond which they wait for the long gap.

use std::collections::BTreeMap;

use pelagic_types::entry::Open;

/// How many requests of one member per epoch may be served after the short gap.
const MAX_REQUEST_COUNT: u32 = 3;
/// How many refreshes per epoch may serve only repeated requests after the short gap. Exhausting it takes 12 members.
const MAX_REPEATED_REFRESH_COUNT: u32 = 24;
/// The long gap, as a multiple of the short one.
pub(super) const LONG_GAP_MULTIPLE: u32 = 60;

/// A function of the decided entries, so all members agree on it and a restart does not reset it.
#[derive(Default, Clone)]
pub(crate) struct RefreshHistory {
    /// By member index.
    request_counts: BTreeMap<u16, u32>,
    repeated_refresh_count: u32,
}

impl RefreshHistory {
    pub(super) fn record_refresh(&mut self, open: &Open) {
        let min_count = open.iterate_requesters().map(|member| self.get_request_count(member)).min();
        self.repeated_refresh_count +=
            u32::from(min_count.is_some_and(|count| (1..MAX_REQUEST_COUNT).contains(&count)));
        for member in open.iterate_requesters() {
            *self.request_counts.entry(member).or_default() += 1;
        }
    }

    /// Returns whether a request of `member` waits for the long gap.
    pub fn is_throttled(&self, member: u16) -> bool {
        let count = self.get_request_count(member);
        count >= MAX_REQUEST_COUNT || (count > 0 && self.repeated_refresh_count >= MAX_REPEATED_REFRESH_COUNT)
    }

    fn get_request_count(&self, member: u16) -> u32 {
        self.request_counts.get(&member).copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use pelagic_types::entry::ReceiverKey;

    use super::*;
    use crate::test_support::{Fixture, create_fake_registration};

    /// Returns the Open of 134 members in which only `requester` asks for the refresh.
    fn create_open(fixture: &Fixture, requester: u16) -> Open {
        let keys = (0..134).map(|member| ReceiverKey::Fresh(create_fake_registration(member == requester)));
        Open { header: fixture.create_genesis_header(), keys: keys.collect() }
    }

    #[test]
    fn one_member_throttles_only_its_own_fourth_and_later_requests() {
        let (fixture, mut history) = (Fixture::new(4), RefreshHistory::default());
        history.record_refresh(&create_open(&fixture, 1));
        for request_count in 1..100 {
            history.record_refresh(&create_open(&fixture, 0));
            assert_eq!([0, 1].map(|member| history.is_throttled(member)), [request_count >= 3, false]);
        }
    }

    #[test]
    fn f_members_cause_few_more_than_f_early_refreshes_and_throttle_no_first_request() {
        let (fixture, mut history) = (Fixture::new(4), RefreshHistory::default());
        let mut refresh_count = 0;
        while let Some(member) = (0..133).find(|member| !history.is_throttled(*member)) {
            history.record_refresh(&create_open(&fixture, member));
            refresh_count += 1;
        }
        assert_eq!((refresh_count, history.is_throttled(133)), (157, false));
    }
}
