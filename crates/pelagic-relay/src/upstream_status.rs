//! The parts of an upstream's unverified `/v1/status` that a relay forwards. No decision rests on them.

use std::sync::Arc;
use std::time::Duration;

use pelagic_client::estimate_decoded_size;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::freshness::LIVENESS_TIMEOUT;

/// Fields that only a node knows.
const FORWARDED_FIELDS: [&str; 11] = [
    "genesis_time_ms",
    "round_interval_ms",
    "max_block_interval_ms",
    "committee_size",
    "ceremony",
    "recent_ceremonies",
    "share_holder_margin",
    "carried_over",
    "sealed_epoch",
    "collector_index",
    "collector_indices",
];
/// The limit on the decoded size of a status. A relay forwards at most half of it, so that its own status fits too.
pub(crate) const MAX_STATUS_SIZE: usize = 12 << 20;
/// Bounds the time by which an upstream can delay the alert for a stale relay. It covers two Ethereum epochs.
const MAX_BLOCK_INTERVAL: Duration = Duration::from_secs(900);
/// The problem of a relay with no live upstream.
pub(crate) const UPSTREAMS_LOST: &str = "upstreams_lost";
/// The problem of a server that has not caught up.
pub(crate) const BEHIND: &str = "behind";
/// The problem of a server whose file access hangs.
pub(crate) const DISK_STALLED: &str = "disk_stalled";
/// Problems that concern the chain, and not only the server that reports them.
const FORWARDED_PROBLEMS: [&str; 6] =
    ["no_blocks", "no_quorum", "stalled", "slow_finality", "roster_mismatch", "chain_diverged"];

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Problem {
    pub(crate) code: String,
    pub(crate) message: String,
}

#[derive(Clone, Default)]
pub(crate) struct UpstreamStatus {
    pub(crate) is_retired: bool,
    pub(crate) forwarded_fields: Map<String, Value>,
    pub(crate) forwarded_problems: Vec<Problem>,
}

impl UpstreamStatus {
    /// Returns the longest normal pause between blocks, which the upstream cannot raise above [`MAX_BLOCK_INTERVAL`].
    pub(crate) fn get_max_block_interval(&self) -> Duration {
        let milliseconds = self.forwarded_fields.get("max_block_interval_ms").and_then(Value::as_u64);
        MAX_BLOCK_INTERVAL.min(Duration::from_millis(milliseconds.unwrap_or(0)))
    }

    pub(crate) fn new(document: &Value) -> Self {
        let is_retired = document["state"] == "retired";
        if estimate_decoded_size(document.to_string().as_bytes()) > MAX_STATUS_SIZE / 2 {
            return Self { is_retired, ..Self::default() };
        }
        let mut problems = Vec::<Problem>::deserialize(&document["problems"]).unwrap_or_default();
        problems.retain(|problem| FORWARDED_PROBLEMS.contains(&problem.code.as_str()));
        let copy_field = |field: &str| Some((field.to_owned(), document.get(field)?.clone()));
        Self {
            is_retired,
            forwarded_fields: FORWARDED_FIELDS.into_iter().filter_map(copy_field).collect(),
            forwarded_problems: problems,
        }
    }
}

/// Returns the first of the live upstreams' `statuses` that has something to forward. A validator also reports the
/// problems of its own chain node, so one with problems is preferred only if `final_height_age` shows a stall.
pub(crate) fn select_status(
    statuses: impl Iterator<Item = Arc<UpstreamStatus>>,
    final_height_age: Duration,
) -> Option<Arc<UpstreamStatus>> {
    statuses
        .filter(|status| !status.forwarded_fields.is_empty() || !status.forwarded_problems.is_empty())
        .min_by_key(|status| {
            let is_stalled = final_height_age > LIVENESS_TIMEOUT + status.get_max_block_interval();
            status.forwarded_problems.is_empty() == is_stalled
        })
}
