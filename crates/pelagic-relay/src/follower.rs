//! Follows one upstream.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use pelagic_client::{Backoff, ClientError, FinalCertificate};
use pelagic_history::HistoryError;

use crate::pages::{PageSource, split_pages};
use crate::store::Store;
use crate::upstream::Upstream;

/// Up to this many missed heights are fetched in order, so that subscribers see no pause. Beyond
/// it, the relay serves the latest height first and leaves the rest to backfill. It bounds the download, and not a time.
const MAX_IN_ORDER_GAP: u64 = 5000;
const LAG_POLL_INTERVAL: Duration = Duration::from_secs(1);
const CLAIM_POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Debug, thiserror::Error)]
enum FollowError {
    #[error(transparent)]
    Storage(#[from] HistoryError),
    #[error(transparent)]
    Upstream(#[from] ClientError),
}

/// Stores what `upstream` certifies, and reconnects to it until storage fails.
pub(crate) async fn follow_upstream(
    store: &Store,
    upstream: &Upstream,
    source: &PageSource<'_>,
) -> Result<Infallible, HistoryError> {
    let mut backoff = Backoff::default();
    loop {
        let error = match follow_connection(store, upstream, source).await {
            Err(FollowError::Storage(error)) => return Err(error),
            Err(FollowError::Upstream(error)) => error,
        };
        backoff.record_failure(error.is_overload());
        store.upstreams.count_error(error.is_invalid_response());
        // A relay without a network tries another validator every half second.
        let was_connected = upstream.is_connected();
        if upstream.set_connected(false) && (was_connected || !upstream.is_discovered) {
            tracing::warn!(upstream = %upstream.endpoint, %error, "upstream failed; retrying");
        }
        backoff.wait_for_attempt().await;
    }
}

async fn follow_connection(
    store: &Store,
    upstream: &Upstream,
    source: &PageSource<'_>,
) -> Result<Infallible, FollowError> {
    let has_no_latest = |error: &ClientError| {
        error.get_failures().iter().any(|(_, error)| error.get_code() == Some("no_certificate"))
    };
    let latest = match upstream.client.get_latest().await {
        Err(error) if has_no_latest(&error) => None,
        result => Some(result?),
    };
    if upstream.set_connected(true) && upstream.is_discovered {
        tracing::info!(upstream = %upstream.endpoint, "following a discovered validator");
    }
    if let Some(latest) = latest {
        catch_up_in_order(store, upstream, source, latest).await?;
    }
    tokio::select! {
        result = store_stream(store, upstream) => result,
        result = fetch_undelivered_heights(store, upstream, source) => Ok(result?),
    }
}

async fn store_stream(store: &Store, upstream: &Upstream) -> Result<Infallible, FollowError> {
    let mut watcher = upstream.client.watch(Some(get_next_height(store)));
    loop {
        store.add_certificates(watcher.next_certificates().await?).await?;
    }
}

/// Behind a load balancer, the stream can come from a server that trails the one whose progress the relay got.
async fn fetch_undelivered_heights(
    store: &Store,
    upstream: &Upstream,
    source: &PageSource<'_>,
) -> Result<Infallible, HistoryError> {
    loop {
        tokio::time::sleep(LAG_POLL_INTERVAL).await;
        let has_undelivered_height =
            store.freshness.lock().has_undelivered_height(upstream.id, Instant::now());
        if has_undelivered_height && let Ok(latest) = upstream.client.get_latest().await {
            catch_up_in_order(store, upstream, source, latest).await?;
        }
    }
}

/// Stores the missed heights in order, alongside the other upstreams, and then `latest`.
async fn catch_up_in_order(
    store: &Store,
    upstream: &Upstream,
    source: &PageSource<'_>,
    latest: FinalCertificate,
) -> Result<(), HistoryError> {
    let (latest_height, mut download) = (latest.body.height, None);
    while let from = get_next_height(store)
        && let Some(1..=MAX_IN_ORDER_GAP) = latest_height.checked_sub(from)
        && let Some(page) = split_pages(from, latest_height - 1).next()
    {
        download.get_or_insert_with(|| upstream.start_download());
        if !source.claim_page(&page) {
            tokio::time::sleep(CLAIM_POLL_INTERVAL).await;
            continue;
        }
        match source.fetch_page(page).await {
            Ok(certificates) if !certificates.is_empty() => store.add_certificates(certificates).await?,
            // An upstream that lacks these heights leaves them to backfill, which asks the others too.
            _ => break,
        }
    }
    store.add_certificates(vec![latest]).await
}

fn get_next_height(store: &Store) -> u64 {
    let first_height = store.history.get_anchor().get_first_height();
    store.history.get_highest_height().map_or(first_height, |height| height.saturating_add(1))
}
