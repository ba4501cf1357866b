//! Fetches missing heights, newest first (U3). It repairs corrupt records too, which become missing.

use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use pelagic_client::{Backoff, Endpoint, EndpointError};
use pelagic_history::HistoryError;
use tokio::time::sleep;

use crate::pages::{PageSource, split_pages};
use crate::store::Store;
use crate::upstream::Upstream;

/// Pages planned at once, so that a new gap does not wait for a long one.
const PAGES_PER_TURN: usize = 128;
const RANGES_TIMEOUT: Duration = Duration::from_secs(2);
const IDLE_INTERVAL: Duration = Duration::from_millis(500);

/// Fills the history's gaps from `upstream`, alongside the other upstreams, until storage fails.
pub(crate) async fn backfill_history(
    store: &Store,
    upstream: &Upstream,
    source: &PageSource<'_>,
) -> Result<Infallible, HistoryError> {
    let mut backoff = Backoff::default();
    loop {
        store.history.check_sync_state()?;
        backoff.wait_for_attempt().await;
        let final_height = store.freshness.lock().get_final_height();
        let gaps = final_height.map(|height| store.history.get_gaps(height)).unwrap_or_default();
        let gaps = store.segments.subtract_reserved(gaps);
        if !gaps.is_empty() && upstream.is_connected() {
            let pages = plan_pages(&gaps, &fetch_stored_ranges(&upstream.endpoint).await);
            if store_pages(store, source, pages, &mut backoff).await? {
                continue;
            }
        }
        sleep(IDLE_INTERVAL).await;
    }
}

/// Returns the heights that `endpoint` claims to store, in ascending order.
async fn fetch_stored_ranges(endpoint: &Endpoint) -> Vec<(u64, u64)> {
    match endpoint.fetch_json("/v1/history", RANGES_TIMEOUT).await {
        Ok(mut document) => document
            .get_mut("ranges")
            .and_then(|ranges| serde_json::from_value(ranges.take()).ok())
            .unwrap_or_default(),
        // The route is optional for other implementations of the API.
        Err(EndpointError::Status { status: 404, .. }) => vec![(0, u64::MAX)],
        Err(_) => Vec::new(),
    }
}

/// Returns the newest pages that lie in both `gaps` and `available`.
fn plan_pages(gaps: &[RangeInclusive<u64>], available: &[(u64, u64)]) -> Vec<RangeInclusive<u64>> {
    let overlaps = gaps.iter().rev().flat_map(|gap| {
        available.iter().rev().map(|&(first, last)| (first.max(*gap.start()), last.min(*gap.end())))
    });
    overlaps.flat_map(|(first, last)| split_pages(first, last).rev()).take(PAGES_PER_TURN).collect()
}

/// Fetches and stores the `pages` that `source` can claim, until one fails. It returns whether it stored any.
async fn store_pages(
    store: &Store,
    source: &PageSource<'_>,
    pages: Vec<RangeInclusive<u64>>,
    backoff: &mut Backoff,
) -> Result<bool, HistoryError> {
    let (mut pages, mut downloads) = (pages.into_iter(), FuturesUnordered::new());
    let (mut has_stored, mut has_failed) = (false, false);
    loop {
        while !has_failed
            && downloads.len() < source.get_concurrent_page_count()
            && let Some(page) = pages.find(|page| {
                !store.segments.subtract_reserved(vec![page.clone()]).is_empty() && source.claim_page(page)
            })
        {
            downloads.push(source.fetch_page(page).then(async |result| match result {
                Ok(certificates) if !certificates.is_empty() => {
                    let heights =
                        certificates[0].body.height..=certificates[certificates.len() - 1].body.height;
                    let result = store.add_certificates(certificates).await;
                    // An upstream with another variant of a sealed height would be asked again at once.
                    let gaps = store.history.get_gaps(*heights.end());
                    let has_gap = gaps.last().is_some_and(|gap| gap.end() >= heights.start());
                    if result.is_ok() && has_gap { Err(None) } else { Ok(result) }
                }
                failure => Err(failure.err()),
            }));
        }
        match downloads.next().await {
            Some(Ok(write_result)) => {
                write_result?;
                has_stored = true;
            }
            Some(Err(error)) => {
                has_failed = true;
                backoff.record_failure(error.is_some_and(|error| error.is_overload()));
            }
            None => return Ok(has_stored),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plans_aligned_pages_that_the_upstream_has() {
        let pages = plan_pages(&[1..=2500, 4000..=4000], &[(900, 1300), (2400, 3000), (9, 3)]);
        assert_eq!(pages, [2500..=2500, 2400..=2499, 1250..=1300, 1000..=1249, 900..=999]);
        assert_eq!(plan_pages(&[1..=u64::MAX], &[(0, u64::MAX)]).len(), PAGES_PER_TURN);
    }
}
