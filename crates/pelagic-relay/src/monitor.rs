//! Polls one upstream's status, which tells a stalled chain from an upstream that has left it (U4).

use std::convert::Infallible;
use std::ops::Range;
use std::time::{Duration, Instant};

use pelagic_client::{Endpoint, EndpointError};
use serde_json::Value;

use crate::progress::Progress;
use crate::upstream_status::{MAX_STATUS_SIZE, UpstreamStatus};

/// At a fixed interval, a round-robin balancer can give every poll to the same server.
const POLL_INTERVAL_MS: Range<u64> = 250..750;
/// The shipped nginx file takes 1 s to skip each hung relay.
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
/// A longer time between two results shows that this process was paused, perhaps together with the upstream.
const MAX_POLL_DURATION: Duration = Duration::from_secs(4);

pub(crate) async fn monitor_upstream(progress: &Progress, index: usize, endpoint: &Endpoint) -> Infallible {
    let (mut was_live, mut result_time) = (false, Instant::now());
    loop {
        let request_time = Instant::now();
        let (status, document) = fetch_status(endpoint).await.unzip();
        if std::mem::replace(&mut result_time, Instant::now()).elapsed() > MAX_POLL_DURATION {
            progress.record_status(index, None, request_time);
        }
        progress.record_status(index, status, request_time);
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

/// Returns the status, or its part beside the certificates if a proxy hides or replaces it. That part is not forwarded.
async fn fetch_status(endpoint: &Endpoint) -> Option<(UpstreamStatus, Value)> {
    for (path, is_complete) in [("/v1/status", true), ("/v1/certificates/progress", false)] {
        match endpoint.fetch_json_with_limit(path, STATUS_TIMEOUT, MAX_STATUS_SIZE).await {
            Ok(document) if document.get("final_height").is_some() => {
                let mut status = UpstreamStatus::new(&document);
                if !is_complete {
                    (status.forwarded_fields, status.forwarded_problems) = Default::default();
                }
                return Some((status, document));
            }
            // A second request could hide that the upstream was paused.
            Err(EndpointError::Timeout { .. }) => break,
            Err(error) if error.is_overload() => break,
            _ => {}
        }
    }
    None
}
