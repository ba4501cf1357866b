//! Downloads pages of certificates, each from one upstream unless another may be faster (U5).

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pelagic_client::{ClientError, FinalCertificate, HedgeDelay};

use crate::freshness::UpstreamId;
use crate::store::Store;
use crate::upstream::Upstream;

const PAGE_SIZE: u64 = pelagic_client::PAGE_SIZE as u64;
/// Pages in flight on a fast link, so that verification overlaps the network and the disk.
const MAX_CONCURRENT_PAGE_COUNT: usize = 4;
/// Above this hedge delay the link is the bottleneck, and more pages would only queue ahead of new heights.
const MAX_FAST_HEDGE_DELAY: Duration = Duration::from_secs(1);

/// By page, the upstream that first requested it, and when.
#[derive(Default)]
pub(crate) struct PageClaims(Mutex<HashMap<RangeInclusive<u64>, (UpstreamId, Instant)>>);

/// The page downloads of one upstream.
pub(crate) struct PageSource<'a> {
    store: &'a Store,
    claims: &'a PageClaims,
    upstream: &'a Upstream,
    /// How long this upstream leaves a page to another. It follows the duration of its own last page.
    hedge_delay: HedgeDelay,
    concurrent_page_count: Mutex<usize>,
}

impl<'a> PageSource<'a> {
    pub(crate) fn new(store: &'a Store, claims: &'a PageClaims, upstream: &'a Upstream) -> Self {
        Self { store, claims, upstream, hedge_delay: HedgeDelay::default(), concurrent_page_count: 1.into() }
    }

    /// Returns whether this upstream should request `page`. A claim is never renewed, so an upstream that
    /// fails can delay a page only once.
    pub(crate) fn claim_page(&self, page: &RangeInclusive<u64>) -> bool {
        let is_stored = |page: &RangeInclusive<u64>| {
            self.store.history.find_range(*page.start()).is_some_and(|range| range.contains(page.end()))
        };
        let mut claims = self.claims.0.lock();
        claims.retain(|page, _| !is_stored(page));
        let (owner, time) = *claims.entry(page.clone()).or_insert((self.upstream.id, Instant::now()));
        !is_stored(page) && (owner == self.upstream.id || time.elapsed() > self.hedge_delay.get_duration())
    }

    /// Returns how many pages this upstream should have in flight.
    pub(crate) fn get_concurrent_page_count(&self) -> usize {
        *self.concurrent_page_count.lock()
    }

    /// Returns the verified certificates of `page`, or fewer if the upstream's chain ends first.
    pub(crate) async fn fetch_page(
        &self,
        page: RangeInclusive<u64>,
    ) -> Result<Vec<FinalCertificate>, ClientError> {
        let start = Instant::now();
        let result = self.upstream.client.get_range(*page.start(), page.count()).await;
        let is_delivered = result.as_ref().is_ok_and(|certificates| !certificates.is_empty());
        if is_delivered {
            self.hedge_delay.record_download(start.elapsed());
        } else {
            self.store.upstreams.count_error(result.as_ref().is_err_and(ClientError::is_invalid_response));
        }
        let is_fast = is_delivered && self.hedge_delay.get_duration() <= MAX_FAST_HEDGE_DELAY;
        *self.concurrent_page_count.lock() = if is_fast { MAX_CONCURRENT_PAGE_COUNT } else { 1 };
        result
    }
}

/// Splits `first..=last` into pages. They are aligned, so that upstreams agree on them.
pub(crate) fn split_pages(first: u64, last: u64) -> impl DoubleEndedIterator<Item = RangeInclusive<u64>> {
    let starts = (first / PAGE_SIZE..=last / PAGE_SIZE).map(|index| index * PAGE_SIZE);
    let pages = starts.map(move |start| first.max(start)..=last.min(start.saturating_add(PAGE_SIZE - 1)));
    pages.filter(|page| !page.is_empty())
}
