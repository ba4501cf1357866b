//! The relay's status, readiness, proxied documents and metrics.

use std::sync::Arc;
use std::time::Instant;

use pelagic_client::Endpoint;
use pelagic_files::is_access_stalled;
use pelagic_history::History;
use pelagic_http::{ApiError, Host, async_trait, encode_metrics};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use serde_json::{Value, json};

use crate::document_proxy::{DocumentProxy, ProxyError, Upstream};
use crate::epochs::{find_committee_root, validate_document};
use crate::progress::{LIVENESS_TIMEOUT, Progress, Snapshot};
use crate::upstream_status::{BEHIND, DISK_STALLED, Problem, UPSTREAMS_LOST};

pub(crate) struct RelayHost {
    history: Arc<History>,
    progress: Arc<Progress>,
    upstreams: Vec<Endpoint>,
    epochs: DocumentProxy,
    members: DocumentProxy,
}

impl RelayHost {
    pub(crate) fn new(history: Arc<History>, progress: Arc<Progress>, upstreams: &[Endpoint]) -> Self {
        Self {
            history,
            progress,
            // Request threads drive these connections, so the followers must not share their pools.
            upstreams: upstreams.iter().map(Endpoint::clone_with_new_pool).collect(),
            epochs: DocumentProxy::new("unknown_epoch"),
            members: DocumentProxy::new("unknown_path"),
        }
    }

    fn select_upstreams(
        &self,
        is_selected: impl Fn(usize) -> bool,
        can_deny: impl Fn(usize) -> bool,
    ) -> Vec<Upstream<'_>> {
        (0..self.upstreams.len())
            .filter(|&index| is_selected(index))
            .map(|index| Upstream { endpoint: &self.upstreams[index], can_deny: can_deny(index) })
            .collect()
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
        let (snapshot, now) = (self.progress.get_snapshot(), Instant::now());
        let (anchor, epoch) = (self.history.get_anchor(), self.compute_next_epoch());
        let upstream = snapshot.find_live_status(now).cloned().unwrap_or_default();
        let problems: Vec<_> =
            find_own_problem(&snapshot, now).into_iter().chain(upstream.forwarded_problems).collect();
        let compute_age_ms = |time: Instant| (now - time).as_nanos().div_ceil(1_000_000);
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
            "upstream_age_ms": snapshot.get_live_time().map(compute_age_ms),
            "confirmation_age_ms": snapshot.confirmation_time.map(compute_age_ms),
            "problems": problems,
            "recent_ceremonies": [],
        });
        for (field, value) in upstream.forwarded_fields {
            status[field] = value;
        }
        status
    }

    async fn get_epoch(&self, epoch: u64) -> Result<Value, ApiError> {
        let snapshot = self.progress.get_snapshot();
        let unknown_epoch =
            ApiError::not_found("unknown_epoch", format!("epoch {epoch} has no committee yet"));
        // A committee is sealed during the preceding epoch, so no upstream knows a later one.
        if snapshot.has_caught_up && epoch > self.compute_next_epoch().saturating_add(1) {
            return Err(unknown_epoch);
        }
        let certified_root = find_committee_root(&self.history, epoch)?;
        let is_valid = |document: &Value| {
            validate_document(document, self.history.get_anchor(), epoch)
                .is_some_and(|root| certified_root.is_none_or(|certified_root| certified_root == root))
        };
        // An upstream that lags may lack any epoch, and a recent joiner one that has begun.
        let (is_future, now) = (epoch > self.compute_next_epoch(), Instant::now());
        let upstreams = self.select_upstreams(
            |index| snapshot.is_connected(index),
            |index| is_future && snapshot.is_live(index, now),
        );
        let path = format!("/v1/epochs/{epoch}");
        match self.epochs.get_document(&path, &upstreams, is_valid).await {
            Ok(mut document) => {
                document["members_verified"] = certified_root.is_some().into();
                Ok(document)
            }
            Err(ProxyError::NotFound) if certified_root.is_none() => Err(unknown_epoch),
            Err(_) => Err(build_unavailable_error(&path)),
        }
    }

    async fn get_members(&self) -> Result<Value, ApiError> {
        let (snapshot, now, path) = (self.progress.get_snapshot(), Instant::now(), "/v1/members");
        let upstreams = self.select_upstreams(|index| snapshot.is_live(index, now), |_| false);
        let is_valid = |document: &Value| {
            document["members"].is_array()
                && document["epoch"]
                    .as_u64()
                    .is_some_and(|epoch| epoch.abs_diff(self.compute_next_epoch()) <= 1)
        };
        self.members.get_document(path, &upstreams, is_valid).await.map_err(|error| match error {
            ProxyError::NotFound => ApiError::not_found("unknown_path", format!("no upstream serves {path}")),
            ProxyError::Unavailable => build_unavailable_error(path),
        })
    }

    async fn check_readiness(&self) -> Result<(), ApiError> {
        match find_own_problem(&self.progress.get_snapshot(), Instant::now()) {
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
        let (snapshot, now) = (self.progress.get_snapshot(), Instant::now());
        let is_ready = find_own_problem(&snapshot, now).is_none();
        let final_age = snapshot.get_final_height_age(now);
        let block_interval =
            snapshot.find_live_status(now).map(|status| status.get_max_block_interval()).unwrap_or_default();
        let gauges = [
            ("ready", "1 if the relay has caught up and follows the chain", u64::from(is_ready)),
            ("final_height", "The highest stored height", snapshot.final_height.unwrap_or(0)),
            ("final_height_age_seconds", "Time since the final height advanced", final_age.as_secs()),
            ("max_block_interval_seconds", "An upstream's longest normal pause", block_interval.as_secs()),
            ("upstreams", "Configured upstreams", self.upstreams.len() as u64),
            ("connected_upstreams", "Upstreams that answer", snapshot.count_connected_upstreams() as u64),
            ("live_upstreams", "Upstreams that follow the chain", snapshot.count_live_upstreams(now) as u64),
        ];
        let counters = [
            ("upstream_errors", "Failed upstream requests and streams", snapshot.upstream_error_count),
            ("invalid_responses", "Forged, stale or malformed answers", snapshot.invalid_response_count),
        ];
        let mut registry = Registry::with_prefix("pelagic_relay");
        for (name, help, value) in gauges {
            registry.register(name, help, ConstGauge::new(value));
        }
        for (name, help, value) in counters {
            registry.register(name, help, ConstCounter::new(value));
        }
        encode_metrics(&registry)
    }
}

/// Returns why the relay is not ready, if it is not.
fn find_own_problem(snapshot: &Snapshot, now: Instant) -> Option<Problem> {
    if is_access_stalled() {
        return Some(Problem {
            code: DISK_STALLED.into(),
            message: "a file access of this relay hangs; check its disk".into(),
        });
    }
    let age = snapshot.get_upstream_age(now);
    if age > LIVENESS_TIMEOUT {
        let message = format!(
            "every upstream of this relay has been unreachable, cut off, retired or behind for {} s",
            age.as_secs()
        );
        return Some(Problem { code: UPSTREAMS_LOST.into(), message });
    }
    (!snapshot.has_caught_up).then(|| Problem {
        code: BEHIND.into(),
        message: "this relay is catching up, or waits for a current validator to confirm its height".into(),
    })
}

fn build_unavailable_error(path: &str) -> ApiError {
    ApiError::unavailable(
        "upstream_unavailable",
        format!("no upstream has given a valid document for {path}"),
    )
}
