//! Fetches missing heights, newest first (R3). It repairs corrupt records too, which become missing.

use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use pelagic_client::{Client, ClientError};
use pelagic_history::HistoryError;

use crate::store::Store;

const PAGE_SIZE: u64 = 1000;
/// Pages in flight, so that verification overlaps the network and the disk.
const CONCURRENT_PAGE_COUNT: usize = 2;
/// Pages of one gap per pass, so that a new gap does not wait for a long one.
const PAGES_PER_GAP: usize = 16;
const IDLE_INTERVAL: Duration = Duration::from_millis(500);

/// Fills the history's gaps until storage fails.
pub(crate) async fn backfill_history(store: &Store, client: &Client) -> Result<Infallible, HistoryError> {
    let mut is_failing = false;
    loop {
        store.history.check_sync_state()?;
        let find_gaps = || store.history.get_highest_height().map(|height| store.history.get_gaps(height));
        let gaps = find_gaps();
        let mut failure = None;
        for gap in gaps.iter().flatten().rev() {
            failure = fill_gap(store, client, gap.clone()).await?.err().or(failure);
        }
        if let (Some(error), false) = (&failure, is_failing) {
            tracing::warn!(%error, "cannot backfill; retrying");
        }
        is_failing = failure.is_some();
        if find_gaps() == gaps {
            tokio::time::sleep(IDLE_INTERVAL).await;
        }
    }
}

/// Fetches the newest pages of `gap`, and stops at the first that no upstream serves.
async fn fill_gap(
    store: &Store,
    client: &Client,
    gap: RangeInclusive<u64>,
) -> Result<Result<(), ClientError>, HistoryError> {
    let mut pages = stream::iter(split_gap(gap).take(PAGES_PER_GAP))
        .map(|page| client.get_range(*page.start(), page.count()))
        .buffered(CONCURRENT_PAGE_COUNT);
    while let Some(page) = pages.next().await {
        match page {
            Ok(certificates) => store.add_certificates(certificates).await?,
            Err(error) => return Ok(Err(error)),
        }
    }
    Ok(Ok(()))
}

/// Splits `gap` into pages, newest first. They are aligned, so that a cache can share them between relays.
fn split_gap(gap: RangeInclusive<u64>) -> impl Iterator<Item = RangeInclusive<u64>> {
    let (first, last) = gap.into_inner();
    (first / PAGE_SIZE..=last / PAGE_SIZE).rev().map(move |index| {
        first.max(index * PAGE_SIZE)..=last.min((index * PAGE_SIZE).saturating_add(PAGE_SIZE - 1))
    })
}
