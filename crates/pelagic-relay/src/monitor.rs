//! Polls one upstream's progress, which decides U2 and U4, and its status, which is only forwarded.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use pelagic_client::EndpointError;
use pelagic_progress::Progress;
use tokio::time::{MissedTickBehavior, interval, sleep};

use crate::store::Store;
use crate::upstream::Upstream;
use crate::upstream_status::{MAX_STATUS_SIZE, UpstreamStatus};

/// At a fixed interval, a round-robin balancer can give every poll to the same server.
const POLL_INTERVAL_MS: Range<u64> = 250..750;
const URGENT_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Polls overlap, so that a hung server behind a balancer delays no later one.
const MAX_CONCURRENT_POLL_COUNT: usize = 4;
/// The shipped nginx file takes 1 s to skip each hung relay.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// Holds the decoded proofs of the deepest tree of relays.
const MAX_PROGRESS_SIZE: usize = 1 << 20;
const STATUS_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) async fn poll_progress(store: &Store, upstream: &Upstream) -> Infallible {
    let (mut polls, mut ticks) = (FuturesUnordered::new(), interval(URGENT_POLL_INTERVAL));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut due_at, mut was_live, mut was_malformed) = (Instant::now(), false, false);
    loop {
        tokio::select! {
            _ = ticks.tick() => {}
            Some(result) = polls.next() => {
                let is_malformed = matches!(result, Err(EndpointError::Malformed { .. }));
                if let Err(error) = result && is_malformed && !was_malformed {
                    let hint = "it may be older than release 0.4.0";
                    tracing::warn!(upstream = %upstream.endpoint, %error, hint, "upstream has no valid progress document");
                }
                was_malformed = is_malformed;
                continue;
            }
        }
        let now = Instant::now();
        let (is_urgent, is_live) = {
            let mut freshness = store.freshness.lock();
            (freshness.is_poll_urgent(now), freshness.is_live(upstream.id, now))
        };
        if (is_urgent && polls.is_empty()) || (now >= due_at && polls.len() < MAX_CONCURRENT_POLL_COUNT) {
            polls.push(fetch_progress(store, upstream));
            due_at = now + Duration::from_millis(fastrand::u64(POLL_INTERVAL_MS));
        }
        if std::mem::replace(&mut was_live, is_live) && !is_live {
            let is_retired = upstream.status.lock().as_ref().is_some_and(|status| status.is_retired);
            tracing::warn!(upstream = %upstream.endpoint, is_retired, "upstream no longer follows the chain");
        }
    }
}

async fn fetch_progress(store: &Store, upstream: &Upstream) -> Result<(), EndpointError> {
    let poll = store.freshness.lock().start_poll(Instant::now());
    let target = poll.request.format_target();
    let document =
        upstream.endpoint.fetch_json_with_limit(&target, REQUEST_TIMEOUT, MAX_PROGRESS_SIZE).await?;
    let progress: Progress = serde_json::from_value(document)
        .map_err(|error| EndpointError::Malformed { message: error.to_string() })?;
    if !store.handle_progress(upstream, &poll, &progress) {
        store.upstreams.count_error(true);
        return Err(EndpointError::Malformed { message: "the signature of a proof is invalid".into() });
    }
    Ok(())
}

pub(crate) async fn poll_status(upstream: &Upstream) -> Infallible {
    loop {
        let result =
            upstream.endpoint.fetch_json_with_limit("/v1/status", REQUEST_TIMEOUT, MAX_STATUS_SIZE).await;
        // A refusal by a limit says nothing about the upstream, so its last status stays.
        if !result.as_ref().is_err_and(EndpointError::is_overload) {
            *upstream.status.lock() = result.ok().map(|document| Arc::new(UpstreamStatus::new(&document)));
        }
        sleep(STATUS_INTERVAL).await;
    }
}
