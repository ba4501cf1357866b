//! The order in which downloads start: by priority, and then the least charged sponsor first (B4).

use std::collections::BTreeMap;

use pelagic_types::identifiers::{LogPosition, PeerId};

use super::download::{Download, Priority};

/// Retries go first in one of this many requests. So neither items that nobody serves, nor ever new
/// announcements, take the whole rate.
const RETRY_PERIOD: u64 = 4;
/// The same for the items that only drafts name. It is coprime to [`RETRY_PERIOD`], so each combination has turns.
const DRAFT_ITEM_PERIOD: u64 = 5;

#[derive(Default)]
pub(super) struct Accounts {
    /// The bytes that each sponsor has caused at `head`, separately for retries and for the items of its drafts.
    charges: BTreeMap<(Option<PeerId>, bool, bool), usize>,
    head: LogPosition,
    request_count: u64,
}

impl Accounts {
    /// Resets the charges if the log's `head` has moved, which no `f` peers can cause.
    pub fn set_head(&mut self, head: LogPosition) {
        if self.head != head {
            *self = Self { head, ..Self::default() };
        }
    }

    /// Returns the sort key of `download`: the lowest starts first.
    pub fn rank_download(&self, download: &Download, is_retry: bool) -> (Priority, bool, bool, usize) {
        let [is_retry_preferred, is_draft_item_preferred] =
            [RETRY_PERIOD, DRAFT_ITEM_PERIOD].map(|period| (self.request_count + 1).is_multiple_of(period));
        let charge =
            self.charges.get(&(download.sponsor, is_retry, download.is_draft_item)).copied().unwrap_or(0);
        (
            download.priority,
            download.is_draft_item != is_draft_item_preferred,
            // A backfill always has new items, and no sponsor whose requests would give its retries a turn.
            download.priority != Priority::Backfill && is_retry != is_retry_preferred,
            charge,
        )
    }

    pub fn charge_request(&mut self, download: &Download, is_retry: bool, cost: usize) {
        if download.sponsor.is_some() {
            self.request_count += 1;
            *self.charges.entry((download.sponsor, is_retry, download.is_draft_item)).or_default() += cost;
        }
    }
}

#[cfg(test)]
mod tests {
    use pelagic_types::bytes::Hash;
    use pelagic_types::message::Request;

    use super::*;
    use crate::test_support::Fixture;

    #[test]
    fn retry_of_a_backfill_ranks_like_its_new_items() {
        let download = Download::new(
            &Fixture::new(4).create_context(0),
            Request::SegmentSeal(0),
            Priority::Backfill,
            None,
        );
        let [retry, first_attempt] =
            [true, false].map(|is_retry| Accounts::default().rank_download(&download, is_retry));
        assert_eq!(retry, first_attempt);
    }

    #[test]
    fn retry_of_an_announced_item_precedes_a_draft_item_in_four_requests_of_five() {
        let (fixture, mut accounts) = (Fixture::new(4), Accounts::default());
        let announced = Download::from_announcement(
            &fixture.create_context(0),
            Request::Completion(Hash::ZERO),
            fixture.get_peer(1),
        );
        let draft_item = Download { is_draft_item: true, ..announced };
        let is_retry_first = |_: &u32| {
            accounts.charge_request(&announced, true, announced.size);
            accounts.rank_download(&announced, true) < accounts.rank_download(&draft_item, false)
        };
        assert_eq!((0..20).filter(is_retry_first).count(), 16);
    }
}
