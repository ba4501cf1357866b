//! The concurrent pages of a catch-up, which may arrive in any order.
//!
//! Each slot has one page in flight, and its own source. A prompt page adds a slot and a late one removes its own, so the
//! bytes in flight follow the capacity of the links, and not the round trip.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::time::Duration;

use pelagic_certificate::FinalCertificate;
use pelagic_types::identifiers::{Height, PeerId};
use rangemap::RangeInclusiveSet;

use super::pager::Pager;
use crate::context::Context;

/// Below `max_queued_requests`, so that one source can serve them all.
const MAX_SLOT_COUNT: usize = 8;
/// No page starts further above the final height, which bounds the certificates that await a lower page.
const MAX_LEAD_HEIGHT_COUNT: u64 = 8192;

/// A request for up to `limit` heights.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Page {
    pub from_height: Height,
    pub limit: u16,
}

#[derive(Default)]
struct Slot {
    pager: Pager,
    page: Option<Page>,
}

struct ReceivedPage {
    count: u64,
    /// `None` until they are verified.
    certificates: Option<Vec<FinalCertificate>>,
}

#[derive(Default)]
pub(super) struct ForwardPages {
    slots: Vec<Slot>,
    /// By first height.
    received: BTreeMap<Height, ReceivedPage>,
}

impl ForwardPages {
    /// Gives each idle slot the lowest heights from `next_height` to `highest_height` that no page has. Returns every page
    /// in flight, with its preferred source.
    pub fn plan_pages(
        &mut self,
        context: &Context,
        next_height: Height,
        highest_height: Height,
    ) -> Vec<(Page, Option<PeerId>)> {
        // Only the verification of a page releases those above it.
        self.received.retain(|height, page| {
            *height > next_height || page.certificates.is_none() && *height + page.count > next_height
        });
        self.slots.iter_mut().for_each(|slot| _ = slot.page.take_if(|page| page.from_height < next_height));
        let slot_count = if next_height > highest_height { 1 } else { self.slots.len().max(1) };
        self.slots.resize_with(slot_count, Slot::default);
        // The higher pages must not use every slot, since they may exist on no peer.
        if !self.list_covered_heights().contains(&next_height.0)
            && self.slots.iter().all(|slot| slot.page.is_some())
        {
            self.slots[0].page = None;
        }
        let mut covered = self.list_covered_heights();
        for slot in self.slots.iter_mut().filter(|slot| slot.page.is_none()) {
            let gap = covered.gaps(&(next_height.0..=u64::MAX)).next().expect("no page reaches `u64::MAX`");
            let from_height = Height(*gap.start());
            if from_height > highest_height.min(next_height + MAX_LEAD_HEIGHT_COUNT) {
                break;
            }
            let limit = gap.take(slot.pager.get_page_size(context).into()).count() as u16;
            covered.insert(from_height.0..=from_height.0 + u64::from(limit) - 1);
            slot.page = Some(Page { from_height, limit });
        }
        self.slots.iter().filter_map(|slot| Some((slot.page?, slot.pager.source))).collect()
    }

    /// Records that `peer` served `count` certificates of `page` in `duration`. Returns whether that page was in flight.
    pub fn record_response(
        &mut self,
        context: &Context,
        page: Page,
        peer: PeerId,
        count: u64,
        duration: Duration,
    ) -> bool {
        let Some(index) = self.slots.iter().position(|slot| slot.page == Some(page)) else { return false };
        self.received.insert(page.from_height, ReceivedPage { count, certificates: None });
        self.slots[index].page = None;
        // This validator signs nothing meanwhile, so its own queue delays no height.
        match self.slots[index].pager.record_page(context, peer, count, duration, false) {
            Ordering::Greater if self.slots.len() < MAX_SLOT_COUNT => self.slots.push(Slot::default()),
            Ordering::Less if self.slots.len() > 1 => drop(self.slots.remove(index)),
            _ => {}
        }
        true
    }

    /// Records that the page at `from_height` is invalid.
    pub fn discard_page(&mut self, from_height: Height) {
        self.received.remove(&from_height);
    }

    /// Takes in the verified `certificates` of the page at `from_height`. Returns those that the ledger can take now: the
    /// ones that continue from `next_height`, or `certificates` if they are of no catch-up.
    pub fn insert_verified(
        &mut self,
        from_height: Height,
        certificates: Vec<FinalCertificate>,
        mut next_height: Height,
    ) -> Vec<FinalCertificate> {
        let Some(page) = self.received.get_mut(&from_height) else { return certificates };
        *page = ReceivedPage { count: certificates.len() as u64, certificates: Some(certificates) };
        let mut contiguous = Vec::new();
        while let Some(entry) = self.received.first_entry()
            && *entry.key() <= next_height
            && entry.get().certificates.is_some()
        {
            next_height = next_height.max(*entry.key() + entry.get().count);
            contiguous.extend(entry.remove().certificates.into_iter().flatten());
        }
        contiguous
    }

    fn list_covered_heights(&self) -> RangeInclusiveSet<u64> {
        let requested = self.slots.iter().filter_map(|slot| slot.page);
        let requested = requested.map(|page| (page.from_height, u64::from(page.limit)));
        let received = self.received.iter().map(|(height, page)| (*height, page.count));
        requested.chain(received).map(|(height, count)| height.0..=height.0 + count - 1).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::Fixture;

    fn list_pages(pages: &mut ForwardPages, context: &Context, next_height: u64) -> Vec<(u64, u16)> {
        let planned = pages.plan_pages(context, Height(next_height), Height(100_000));
        planned.into_iter().map(|(page, _)| (page.from_height.0, page.limit)).collect()
    }

    #[test]
    fn pages_are_released_in_order_and_gaps_are_requested_again() {
        let fixture = Fixture::new(4);
        let (mut context, mut pages) = (fixture.create_context(0), ForwardPages::default());
        context.config.limits.history_batch_size = 2;
        let serve_page = |pages: &mut ForwardPages, (height, limit), count, next_height| {
            let page = Page { from_height: Height(height), limit };
            assert!(pages.record_response(&context, page, fixture.get_peer(1), count, Duration::ZERO));
            let certificates = (height..height + count)
                .map(|height| {
                    FinalCertificate::from_verified_unchecked(fixture.create_final(height).into_inner())
                })
                .collect();
            let released = pages.insert_verified(page.from_height, certificates, Height(next_height));
            Vec::from_iter(released.iter().map(|certificate| certificate.body.height))
        };
        assert_eq!(list_pages(&mut pages, &context, 1), [(1, 2)]);
        assert_eq!(serve_page(&mut pages, (1, 2), 2, 1), [1, 2]);
        assert_eq!(list_pages(&mut pages, &context, 3), [(3, 2), (5, 2)]);
        assert!(serve_page(&mut pages, (5, 2), 2, 3).is_empty());
        assert_eq!(serve_page(&mut pages, (3, 2), 1, 3), [3]);
        assert_eq!(list_pages(&mut pages, &context, 4), [(4, 1), (7, 2), (9, 2), (11, 2)]);
        assert_eq!(serve_page(&mut pages, (4, 1), 1, 4), [4, 5, 6]);
        pages.record_response(
            &context,
            Page { from_height: Height(7), limit: 2 },
            fixture.get_peer(1),
            2,
            Duration::MAX,
        );
        pages.discard_page(Height(7));
        assert!(list_pages(&mut pages, &context, 7).contains(&(7, 2)));
    }

    #[test]
    fn withheld_page_bounds_the_later_ones_and_late_pages_leave_one_slot() {
        let fixture = Fixture::new(4);
        let (context, mut pages) = (fixture.create_context(0), ForwardPages::default());
        let serve_pages = |pages: &mut ForwardPages, next_height, from_height, duration| {
            for (height, limit) in list_pages(pages, &context, next_height) {
                if height >= from_height {
                    let page = Page { from_height: Height(height), limit };
                    pages.record_response(&context, page, fixture.get_peer(1), limit.into(), duration);
                }
            }
        };
        serve_pages(&mut pages, 1, 1, Duration::ZERO);
        (0..20).for_each(|_| serve_pages(&mut pages, 65, 66, Duration::ZERO));
        assert_eq!(list_pages(&mut pages, &context, 65), [(65, 128)]);
        assert!(pages.received.keys().all(|height| height.0 <= 65 + MAX_LEAD_HEIGHT_COUNT));
        assert_eq!(list_pages(&mut pages, &context, 20_000).len(), MAX_SLOT_COUNT);
        serve_pages(&mut pages, 20_000, 0, Duration::from_secs(1));
        assert_eq!(list_pages(&mut pages, &context, 30_000).len(), 1);
    }
}
