//! The parts of an upstream's unverified `/v1/status` that a relay uses.

use std::time::Duration;

use pelagic_client::estimate_decoded_size;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

/// Fields that only a node knows.
const FORWARDED_FIELDS: [&str; 12] = [
    "genesis_time_ms",
    "round_interval_ms",
    "max_block_interval_ms",
    "committee_size",
    "ceremony",
    "recent_ceremonies",
    "share_holder_margin",
    "carried_over",
    "sealed_epoch",
    "term",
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
/// The problem of a server whose file access hangs. A validator then cannot tell whether the chain advances.
pub(crate) const DISK_STALLED: &str = "disk_stalled";
/// Problems that concern the chain, and not only the server that reports them.
const FORWARDED_PROBLEMS: [&str; 6] =
    ["no_blocks", "no_quorum", "stalled", "slow_finality", "roster_mismatch", "chain_diverged"];

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Problem {
    pub(crate) code: String,
    /// Empty in `/v1/certificates/progress`.
    #[serde(default)]
    pub(crate) message: String,
}

#[derive(Clone, Default)]
pub(crate) struct UpstreamStatus {
    /// How long ago the upstream was, or had heard from, an active validator. Relays pass on the age, and
    /// not a flag, so that those in a cycle cannot keep each other live.
    pub(crate) upstream_age: Option<Duration>,
    /// How long ago an active or joining validator that was not behind had at most `final_height`. Unlike `upstream_age`, a new
    /// height does not renew it.
    pub(crate) confirmation_age: Option<Duration>,
    /// Whether it is a validator without which the others may be finalizing.
    pub(crate) is_cut_off: bool,
    pub(crate) final_height: Option<u64>,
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
        let mut problems = Vec::<Problem>::deserialize(&document["problems"]).unwrap_or_default();
        let is_relay = document["role"] == "relay";
        let is_cut_off = !is_relay
            && (is_cut_off(document) || problems.iter().any(|problem| problem.code == DISK_STALLED));
        let is_behind = problems.iter().any(|problem| problem.code == BEHIND);
        let compute_age = |validator_states: &[&str]| {
            if is_relay {
                return document["upstream_age_ms"].as_u64().map(Duration::from_millis);
            }
            let has_state = validator_states.iter().any(|state| document["state"] == *state);
            (has_state && !is_behind && !is_cut_off).then_some(Duration::ZERO)
        };
        let upstream_age = compute_age(&["active"]);
        // Validators and the relays of earlier releases lack this field.
        let confirmation_age = document
            .get("confirmation_age_ms")
            .map_or(compute_age(&["active", "joining"]), |age| age.as_u64().map(Duration::from_millis));
        let final_height = document["final_height"].as_u64();
        if estimate_decoded_size(document.to_string().as_bytes()) > MAX_STATUS_SIZE / 2 {
            return Self { upstream_age, confirmation_age, is_cut_off, final_height, ..Self::default() };
        }
        problems.retain(|problem| !is_cut_off && FORWARDED_PROBLEMS.contains(&problem.code.as_str()));
        let copy_field = |field: &str| Some((field.to_owned(), document.get(field)?.clone()));
        Self {
            upstream_age,
            confirmation_age,
            is_cut_off,
            final_height,
            forwarded_fields: FORWARDED_FIELDS.into_iter().filter_map(copy_field).collect(),
            forwarded_problems: problems,
        }
    }
}

/// Returns whether the members that a validator does not reach are a quorum, and so may finalize without it.
fn is_cut_off(document: &Value) -> bool {
    // Releases before 0.3 report only their connections.
    let connected_count = document["connected_peers"].as_u64().map(|count| count.saturating_add(1));
    let counts =
        document["reachable_members"].as_u64().or(connected_count).zip(document["committee_size"].as_u64());
    counts.is_some_and(|(reachable_count, committee_size)| {
        reachable_count <= committee_size.saturating_sub(1) / 3
    })
}
