//! The refreshes of one epoch, which limit those that may follow (R1).

use std::collections::BTreeMap;

use pelagic_types::entry::Open;

/// How many refreshes of one epoch a member may request, so that `f` members cause at most `2 f`.
const MAX_REQUEST_COUNT: u32 = 2;

/// A function of the decided entries, so all members agree on it and a restart does not reset it.
#[derive(Default, Clone)]
pub(crate) struct RefreshHistory {
    /// By member index.
    request_counts: BTreeMap<u16, u32>,
}

impl RefreshHistory {
    pub(super) fn record_refresh(&mut self, open: &Open) {
        for member in open.iterate_requesters() {
            *self.request_counts.entry(member).or_default() += 1;
        }
    }

    /// Returns whether a request of `member` still causes a refresh.
    pub fn can_request(&self, member: u16) -> bool {
        self.request_counts.get(&member).is_none_or(|count| *count < MAX_REQUEST_COUNT)
    }
}

#[cfg(test)]
mod tests {
    use pelagic_types::entry::ReceiverKey;

    use super::*;
    use crate::test_support::{Fixture, create_fake_registration};

    #[test]
    fn counts_only_the_requesters() {
        let keys = [true, false].map(|needs_share| ReceiverKey::Fresh(create_fake_registration(needs_share)));
        let open = Open { header: Fixture::new(4).create_genesis_header(), keys: keys.to_vec() };
        let mut history = RefreshHistory::default();
        let states = [(); 4].map(|()| {
            history.record_refresh(&open);
            (history.can_request(0), history.can_request(1))
        });
        assert_eq!(states, [(true, true), (false, true), (false, true), (false, true)]);
    }
}
