//! The relay's status, readiness, proxied documents and metrics.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pelagic_client::{MAX_DECODED_SIZE, estimate_decoded_size};
use pelagic_files::is_access_stalled;
use pelagic_history::History;
use pelagic_http::{ApiError, Host, async_trait, encode_metrics};
use pelagic_progress::{Progress, ProgressRequest};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use serde_json::{Value, json};

use crate::document_proxy::{DocumentProxy, DocumentSource, ProxyError};
use crate::epochs::{find_last_body, has_ceremony, validate_document};
use crate::freshness::{Freshness, LIVENESS_TIMEOUT};
use crate::retention::{Demand, Retention};
use crate::upstream::{Upstream, Upstreams};
use crate::upstream_status::{
    BEHIND, DISK_STALLED, Problem, UPSTREAMS_LOST, UpstreamStatus, has_member_types, select_status,
};

pub(crate) struct RelayHost {
    history: Arc<History>,
    freshness: Arc<Mutex<Freshness>>,
    upstreams: Arc<Upstreams>,
    retention: Option<Arc<Retention>>,
    epochs: DocumentProxy,
    members: DocumentProxy,
}

/// The relay's state at one time.
struct Snapshot {
    has_caught_up: bool,
    final_height: Option<u64>,
    final_height_age: Duration,
    usual_pause: Duration,
    upstream_age: Duration,
    live_age_ms: Option<u64>,
    /// Each upstream, and whether it is live.
    upstreams: Vec<(Arc<Upstream>, bool)>,
}

impl Snapshot {
    fn iterate_live_upstreams(&self) -> impl Iterator<Item = &Upstream> {
        self.upstreams.iter().filter(|(_, is_live)| *is_live).map(|(upstream, _)| &**upstream)
    }

    fn count_connected_upstreams(&self) -> usize {
        self.upstreams.iter().filter(|(upstream, _)| upstream.is_connected()).count()
    }

    fn find_forwarded_status(&self) -> Option<UpstreamStatus> {
        let statuses = self.iterate_live_upstreams().filter_map(|upstream| upstream.status.lock().clone());
        select_status(statuses, self.final_height_age, self.usual_pause)
    }
}

impl RelayHost {
    pub(crate) fn new(
        history: Arc<History>,
        freshness: Arc<Mutex<Freshness>>,
        upstreams: Arc<Upstreams>,
        retention: Option<Arc<Retention>>,
    ) -> Self {
        Self {
            history,
            freshness,
            upstreams,
            retention,
            epochs: DocumentProxy::new("unknown_epoch"),
            members: DocumentProxy::new("unknown_path"),
        }
    }

    fn capture_snapshot(&self) -> Snapshot {
        let upstreams = self.upstreams.list_upstreams();
        let (freshness, now) = (self.freshness.lock(), Instant::now());
        let add_liveness = |upstream: Arc<Upstream>| {
            let is_live = freshness.is_live(upstream.id, now);
            (upstream, is_live)
        };
        Snapshot {
            has_caught_up: freshness.has_caught_up(),
            final_height: freshness.get_final_height(),
            final_height_age: freshness.compute_final_height_age(now),
            usual_pause: freshness.compute_usual_pause(),
            upstream_age: freshness.compute_upstream_age(now),
            live_age_ms: freshness.compute_live_age_ms(now),
            upstreams: upstreams.into_iter().map(add_liveness).collect(),
        }
    }

    /// Returns the epoch of the height after the highest stored one.
    fn compute_next_epoch(&self) -> u64 {
        let next_height = self.history.get_highest_height().map(|height| height.saturating_add(1));
        next_height.and_then(|height| self.history.get_anchor().compute_epoch(height)).unwrap_or(0)
    }
}

#[async_trait]
impl Host for RelayHost {
    async fn get_status(&self) -> Value {
        let snapshot = self.capture_snapshot();
        let (anchor, epoch) = (self.history.get_anchor(), self.compute_next_epoch());
        let upstream = snapshot.find_forwarded_status().unwrap_or_default();
        let problems: Vec<_> =
            find_own_problem(&snapshot).into_iter().chain(upstream.forwarded_problems).collect();
        let mut status = json!({
            "role": "relay",
            "state": if snapshot.has_caught_up { "active" } else { "recovering" },
            "final_height": snapshot.final_height,
            "epoch": epoch,
            "epoch_length": anchor.get_epoch_length(),
            "handoff_height": anchor.compute_handoff_height(epoch),
            "has_share": false,
            "connected_peers": snapshot.count_connected_upstreams(),
            "missing_height_count": self.history.count_missing_heights(),
            "upstream_age_ms": snapshot.live_age_ms,
            "problems": problems,
            "recent_ceremonies": [],
        });
        for (field, value) in upstream.forwarded_fields {
            status[field] = value;
        }
        status
    }

    async fn get_progress(&self, request: ProgressRequest) -> Result<Progress, ApiError> {
        Ok(self.freshness.lock().handle_request(&request, Instant::now()))
    }

    async fn restore_heights(&self, heights: RangeInclusive<u64>) {
        if let Some(retention) = &self.retention {
            retention.request_demand(&self.history, Demand::Heights(heights)).await;
        }
    }

    async fn restore_round(&self, round: u64) {
        if let Some(retention) = &self.retention {
            retention.request_demand(&self.history, Demand::Round(round)).await;
        }
    }

    async fn get_epoch(&self, epoch: u64) -> Result<Value, ApiError> {
        let snapshot = self.capture_snapshot();
        let unknown_epoch =
            ApiError::not_found("unknown_epoch", format!("epoch {epoch} has no committee yet"));
        // A committee is sealed during the preceding epoch, so no upstream knows a later one.
        if snapshot.has_caught_up && epoch > self.compute_next_epoch().saturating_add(1) {
            return Err(unknown_epoch);
        }
        if let Some(height) = self.history.get_anchor().compute_start_height(epoch) {
            self.restore_heights(height..=height).await;
        }
        let last_body = find_last_body(&self.history, epoch)?;
        let is_valid = |document: &Value| {
            validate_document(document, self.history.get_anchor(), epoch).is_some_and(|root| {
                last_body.as_ref().is_none_or(|body| {
                    body.committee_root == root && has_ceremony(document, &body.transcript_root)
                })
            }) && can_forward(document)
        };
        // An upstream that lags may lack any epoch, and a recent joiner one that has begun.
        let is_future = epoch > self.compute_next_epoch();
        // An upstream that is still in an ended epoch may lack its handoff, which no certificate of that epoch names.
        let handoff_height = self.history.get_anchor().compute_handoff_height(epoch);
        let is_outdated = |upstream: &Upstream| {
            let reported_height = self.freshness.lock().find_reported_height(upstream.id);
            reported_height.is_some()
                && reported_height < handoff_height
                && handoff_height <= snapshot.final_height
        };
        let connected = (snapshot.upstreams.iter())
            .filter(|(upstream, is_live)| upstream.is_connected() && (*is_live || !is_outdated(upstream)));
        let upstreams = Vec::from_iter(connected.map(|(upstream, is_live)| DocumentSource {
            endpoint: &upstream.document_endpoint,
            can_deny: is_future && *is_live,
        }));
        let path = format!("/v1/epochs/{epoch}");
        match self.epochs.get_document(&path, &upstreams, is_valid).await {
            Ok(mut document) => {
                document["members_verified"] = last_body.is_some().into();
                Ok(document)
            }
            Err(ProxyError::NotFound) if last_body.is_none() => Err(unknown_epoch),
            Err(_) => Err(build_unavailable_error(&path)),
        }
    }

    async fn get_members(&self) -> Result<Value, ApiError> {
        let (snapshot, path) = (self.capture_snapshot(), "/v1/members");
        let upstreams = Vec::from_iter(
            snapshot
                .iterate_live_upstreams()
                .map(|upstream| DocumentSource { endpoint: &upstream.document_endpoint, can_deny: false }),
        );
        let is_valid = |document: &Value| {
            has_member_types(document)
                && can_forward(document)
                && document["epoch"]
                    .as_u64()
                    .is_some_and(|epoch| epoch.abs_diff(self.compute_next_epoch()) <= 1)
        };
        self.members.get_document(path, &upstreams, is_valid).await.map_err(|error| match error {
            ProxyError::NotFound => ApiError::not_found("unknown_path", format!("no upstream serves {path}")),
            ProxyError::Unavailable => ApiError::unavailable(
                "upstream_unavailable",
                format!("no live upstream has given {path}; each serves it only to its operator networks"),
            ),
        })
    }

    async fn check_readiness(&self) -> Result<(), ApiError> {
        match find_own_problem(&self.capture_snapshot()) {
            Some(problem) if problem.code == UPSTREAMS_LOST => {
                Err(ApiError::unavailable(UPSTREAMS_LOST, problem.message))
            }
            Some(problem) if problem.code == DISK_STALLED => {
                Err(ApiError::unavailable(DISK_STALLED, problem.message))
            }
            _ => Ok(()),
        }
    }

    async fn render_metrics(&self) -> String {
        let snapshot = self.capture_snapshot();
        let is_ready = find_own_problem(&snapshot).is_none();
        let final_age = snapshot.final_height_age;
        let block_interval = snapshot
            .find_forwarded_status()
            .map(|status| status.get_max_block_interval())
            .unwrap_or_default();
        let discovered_count =
            snapshot.upstreams.iter().filter(|(upstream, _)| upstream.is_discovered).count();
        let gauges = [
            ("ready", "1 if the relay has caught up and follows the chain", u64::from(is_ready)),
            ("final_height", "The highest stored height", snapshot.final_height.unwrap_or(0)),
            ("final_height_age_seconds", "Time since the final height advanced", final_age.as_secs()),
            ("max_block_interval_seconds", "An upstream's longest normal pause", block_interval.as_secs()),
            ("upstreams", "Configured upstreams", (snapshot.upstreams.len() - discovered_count) as u64),
            ("discovered_upstreams", "Validators that discovery has added", discovered_count as u64),
            ("connected_upstreams", "Upstreams that answer", snapshot.count_connected_upstreams() as u64),
            (
                "live_upstreams",
                "Upstreams that follow the chain",
                snapshot.iterate_live_upstreams().count() as u64,
            ),
        ];
        let counters = [
            ("upstream_errors", "Failed upstream requests and streams", &self.upstreams.error_count),
            (
                "invalid_responses",
                "Forged, stale or malformed answers",
                &self.upstreams.invalid_response_count,
            ),
        ];
        let mut registry = Registry::with_prefix("pelagic_relay");
        for (name, help, value) in gauges {
            registry.register(name, help, ConstGauge::new(value));
        }
        for (name, help, value) in counters {
            registry.register(name, help, ConstCounter::new(value.load(Ordering::Relaxed)));
        }
        encode_metrics(&registry)
    }
}

/// Returns why the relay is not ready, if it is not.
fn find_own_problem(snapshot: &Snapshot) -> Option<Problem> {
    if is_access_stalled() {
        return Some(Problem {
            code: DISK_STALLED.into(),
            message: "a file access of this relay hangs; check its disk".into(),
        });
    }
    let age = snapshot.upstream_age;
    if age > LIVENESS_TIMEOUT {
        let message = format!(
            "every upstream of this relay has been unreachable, cut off, retired or behind for {} s",
            age.as_secs()
        );
        return Some(Problem { code: UPSTREAMS_LOST.into(), message });
    }
    (!snapshot.has_caught_up).then(|| Problem {
        code: BEHIND.into(),
        message: "this relay is catching up, or awaits a freshness proof, which needs a quorum of the committee and \
                  upstreams of release 0.4.0 or later".into(),
    })
}

/// Returns whether the next tier accepts the size of the object `document`, as this relay may encode it.
fn can_forward(document: &Value) -> bool {
    let mut forwarded = document.clone();
    forwarded["members_verified"] = false.into();
    estimate_decoded_size(forwarded.to_string().as_bytes()) <= MAX_DECODED_SIZE
}

fn build_unavailable_error(path: &str) -> ApiError {
    ApiError::unavailable(
        "upstream_unavailable",
        format!("no upstream has given a valid document for {path}"),
    )
}
