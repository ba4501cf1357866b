//! Follows one upstream.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use pelagic_client::{Backoff, Client, ClientError, Endpoint, FinalCertificate};
use pelagic_history::HistoryError;

use crate::pages::{PageSource, split_pages};
use crate::store::Store;

/// Up to this many missed heights are fetched in order, so that subscribers see no pause. Beyond
/// it, the relay serves the latest height first and leaves the rest to backfill.
const MAX_IN_ORDER_GAP: u64 = 5000;
const LAG_POLL_INTERVAL: Duration = Duration::from_secs(1);
const CLAIM_POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Debug, thiserror::Error)]
enum FollowError {
    #[error(transparent)]
    Storage(#[from] HistoryError),
    #[error(transparent)]
    Upstream(#[from] ClientError),
    #[error("its latest height {0:?} is below the one stored here")]
    Behind(Option<u64>),
}

/// Stores what upstream `index` certifies, and reconnects to it until storage fails.
pub(crate) async fn follow_upstream(
    store: &Store,
    index: usize,
    endpoint: &Endpoint,
    client: &Client,
    source: &PageSource<'_>,
) -> Result<Infallible, HistoryError> {
    let mut backoff = Backoff::default();
    loop {
        let Err(error) = follow_connection(store, index, client, source).await;
        backoff.record_failure(matches!(&error, FollowError::Upstream(error) if error.is_overload()));
        let is_invalid_response = match error {
            FollowError::Storage(error) => return Err(error),
            FollowError::Upstream(ref error) => error.is_invalid_response(),
            FollowError::Behind(_) => false,
        };
        if store.progress.record_failure(index, is_invalid_response) {
            tracing::warn!(upstream = %endpoint, %error, "upstream failed; retrying");
        }
        backoff.wait_for_attempt().await;
    }
}

async fn follow_connection(
    store: &Store,
    index: usize,
    client: &Client,
    source: &PageSource<'_>,
) -> Result<Infallible, FollowError> {
    let latest = match client.get_latest().await {
        Err(error)
            if error.get_failures().iter().any(|(_, error)| error.get_code() == Some("no_certificate")) =>
        {
            None
        }
        result => Some(result?),
    };
    let latest_height = latest.as_ref().map(|certificate| certificate.body.height);
    if !store.progress.record_report(index, latest_height) {
        return Err(FollowError::Behind(latest_height));
    }
    if let Some(latest) = latest {
        catch_up_in_order(store, index, source, latest).await?;
    }
    tokio::select! {
        result = store_stream(store, index, client) => result,
        result = poll_lagging_upstream(store, index, client, source) => Ok(result?),
    }
}

async fn store_stream(store: &Store, index: usize, client: &Client) -> Result<Infallible, FollowError> {
    let mut watcher = client.watch(Some(get_next_height(store)));
    loop {
        store_delivery(store, index, watcher.next_certificates().await?).await?;
    }
}

/// The stream starts above the relay's height, so it does not show when a lagging upstream reaches that. Behind a
/// load balancer, it can also come from a server that trails the one whose status the relay got.
async fn poll_lagging_upstream(
    store: &Store,
    index: usize,
    client: &Client,
    source: &PageSource<'_>,
) -> Result<Infallible, HistoryError> {
    loop {
        tokio::time::sleep(LAG_POLL_INTERVAL).await;
        let snapshot = store.progress.get_snapshot();
        if (!snapshot.is_current(index) || snapshot.has_undelivered_height(index, LAG_POLL_INTERVAL))
            && let Ok(latest) = client.get_latest().await
        {
            catch_up_in_order(store, index, source, latest).await?;
        }
    }
}

/// Stores the missed heights in order, alongside the other upstreams, and then `latest`.
async fn catch_up_in_order(
    store: &Store,
    index: usize,
    source: &PageSource<'_>,
    latest: FinalCertificate,
) -> Result<(), HistoryError> {
    let latest_height = latest.body.height;
    while let from = get_next_height(store)
        && let Some(1..=MAX_IN_ORDER_GAP) = latest_height.checked_sub(from)
        && let Some(page) = split_pages(from, latest_height - 1).next()
    {
        if !source.claim_page(&page) {
            tokio::time::sleep(CLAIM_POLL_INTERVAL).await;
            continue;
        }
        match source.fetch_page(page).await {
            Ok(certificates) if !certificates.is_empty() => {
                store_delivery(store, index, certificates).await?
            }
            // An upstream that lacks these heights leaves them to backfill, which asks the others too.
            _ => break,
        }
    }
    store_delivery(store, index, vec![latest]).await
}

async fn store_delivery(
    store: &Store,
    index: usize,
    certificates: Vec<FinalCertificate>,
) -> Result<(), HistoryError> {
    let height = certificates.last().map(|certificate| certificate.body.height);
    store.progress.record_delivery(index, height, Instant::now());
    store.add_certificates(certificates).await
}

fn get_next_height(store: &Store) -> u64 {
    let first_height = store.history.get_anchor().get_first_height();
    store.history.get_highest_height().map_or(first_height, |height| height.saturating_add(1))
}
