//! Polls one upstream's status, which tells a stalled chain from an upstream that has left it (U4).

use std::convert::Infallible;
use std::ops::Range;
use std::time::{Duration, Instant};

use futures_util::future::select_ok;
use pelagic_client::{Endpoint, EndpointError};
use serde_json::Value;

use crate::progress::Progress;
use crate::upstream_status::{MAX_STATUS_SIZE, UpstreamStatus};

/// At a fixed interval, a round-robin balancer can give every poll to the same server.
const POLL_INTERVAL_MS: Range<u64> = 250..750;
/// The shipped nginx file takes 1 s to skip each hung relay.
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
/// When an unanswered poll also requests [`PROGRESS_PATH`], which a balancer may pass to a server that does not hang.
const HEDGE_DELAYS: [Duration; 2] = [Duration::from_millis(1250), Duration::from_millis(1750)];
const PROGRESS_PATH: &str = "/v1/certificates/progress";
/// A longer time between two results can hide a pause of the upstream: this process was paused too, or was refused.
const MAX_POLL_DURATION: Duration = Duration::from_secs(4);

pub(crate) async fn monitor_upstream(progress: &Progress, index: usize, endpoint: &Endpoint) -> Infallible {
    let (mut was_live, mut result_time) = (false, Instant::now());
    loop {
        let request_time = Instant::now();
        progress.record_status_request(index);
        let result = fetch_status(progress, index, endpoint).await;
        let is_refused = result.as_ref().is_err_and(EndpointError::is_overload);
        let (status, document) = result.ok().unzip();
        let now = Instant::now();
        if now - result_time > MAX_POLL_DURATION {
            progress.record_status(index, None, request_time);
        }
        // A refusal by a limit says nothing about the validator, so it is no result.
        if !is_refused {
            result_time = now;
            progress.record_status(index, status, request_time);
        }
        let is_live = progress.get_snapshot().is_live(index, Instant::now());
        let has_stopped = was_live && !is_live;
        was_live = is_live;
        if has_stopped {
            let is_retired = document.is_some_and(|document| document["state"] == "retired");
            tracing::warn!(upstream = %endpoint, is_retired, "upstream no longer follows the chain");
        }
        tokio::time::sleep(Duration::from_millis(fastrand::u64(POLL_INTERVAL_MS))).await;
    }
}

/// Returns the status, or its part beside the certificates if a proxy hides, replaces or delays it.
async fn fetch_status(
    progress: &Progress,
    index: usize,
    endpoint: &Endpoint,
) -> Result<(UpstreamStatus, Value), EndpointError> {
    let mut hedged_answer = None;
    let hedges = select_ok(HEDGE_DELAYS.map(|delay| {
        Box::pin(async move {
            tokio::time::sleep(delay).await;
            let request_time = Instant::now();
            let result = fetch_document(endpoint, PROGRESS_PATH).await;
            result.inspect(|(status, _)| progress.record_hedged_status(index, status, request_time))
        })
    }));
    let record_hedged_answer = async {
        hedged_answer = hedges.await.ok().map(|(answer, _)| answer);
        std::future::pending().await
    };
    let result = tokio::select! {
        result = fetch_document(endpoint, "/v1/status") => result,
        result = record_hedged_answer => result,
    };
    match result {
        // A request after the timeout could hide that the upstream was paused.
        Err(error @ EndpointError::Timeout { .. }) => hedged_answer.ok_or(error),
        Err(error) if !error.is_overload() => fetch_document(endpoint, PROGRESS_PATH).await,
        result => result,
    }
}

/// Returns the status at `path`. Nothing from [`PROGRESS_PATH`] is forwarded.
async fn fetch_document(endpoint: &Endpoint, path: &str) -> Result<(UpstreamStatus, Value), EndpointError> {
    let document = endpoint.fetch_json_with_limit(path, STATUS_TIMEOUT, MAX_STATUS_SIZE).await?;
    if document.get("final_height").is_none() {
        return Err(EndpointError::Malformed { message: format!("{path} has no final_height") });
    }
    let mut status = UpstreamStatus::new(&document);
    if path == PROGRESS_PATH {
        (status.forwarded_fields, status.forwarded_problems) = Default::default();
    }
    Ok((status, document))
}
