//! Follows one upstream.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use pelagic_client::{Client, ClientError, Endpoint};
use pelagic_history::HistoryError;
use tokio::time::{sleep, timeout};

use crate::store::Store;

/// Bounds how long an unresponsive upstream delays readiness.
const LATEST_TIMEOUT: Duration = Duration::from_secs(3);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Up to this many missed heights are fetched in order, so that subscribers see no pause. Beyond
/// it, the relay serves the latest height first and leaves the rest to backfill.
const MAX_IN_ORDER_GAP: u64 = 5000;

#[derive(Debug, thiserror::Error)]
enum FollowError {
    #[error(transparent)]
    Storage(#[from] HistoryError),
    #[error(transparent)]
    Upstream(#[from] ClientError),
    #[error("no latest certificate within {LATEST_TIMEOUT:?}")]
    Timeout,
    #[error("its latest height {0:?} is below the one stored here")]
    Behind(Option<u64>),
}

/// Stores what upstream `index` certifies, and reconnects to it until storage fails.
pub(crate) async fn follow_upstream(
    store: &Store,
    index: usize,
    endpoint: &Endpoint,
    client: &Client,
) -> Result<Infallible, HistoryError> {
    let mut retry_delay = MIN_RETRY_DELAY;
    loop {
        let start = Instant::now();
        let Err(error) = follow_connection(store, index, client).await;
        let is_invalid_response = match error {
            FollowError::Storage(error) => return Err(error),
            FollowError::Upstream(ref error) => error.is_invalid_response(),
            FollowError::Timeout | FollowError::Behind(_) => false,
        };
        if store.progress.record_failure(index, is_invalid_response) {
            tracing::warn!(upstream = %endpoint, %error, "upstream failed; retrying");
        }
        store.update_readiness();
        if start.elapsed() > LATEST_TIMEOUT {
            retry_delay = MIN_RETRY_DELAY;
        }
        sleep(retry_delay).await;
        retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
    }
}

async fn follow_connection(store: &Store, index: usize, client: &Client) -> Result<Infallible, FollowError> {
    let latest = match timeout(LATEST_TIMEOUT, client.get_latest()).await.map_err(|_| FollowError::Timeout)? {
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
    store.update_readiness();
    if let Some(latest) = latest {
        let from = get_next_height(store);
        let mut certificates = match latest.body.height.checked_sub(from) {
            // An upstream that lacks these heights leaves them to backfill, which asks the others too.
            Some(gap @ 1..=MAX_IN_ORDER_GAP) => {
                client.get_range(from, gap as usize).await.unwrap_or_default()
            }
            _ => Vec::new(),
        };
        certificates.push(latest);
        store.add_certificates(certificates).await?;
    }
    let mut watcher = client.watch(Some(get_next_height(store)));
    loop {
        store.add_certificates(watcher.next_certificates().await?).await?;
    }
}

fn get_next_height(store: &Store) -> u64 {
    let first_height = store.history.get_anchor().get_first_height();
    store.history.get_highest_height().map_or(first_height, |height| height.saturating_add(1))
}
