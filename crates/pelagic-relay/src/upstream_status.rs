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
/// A block interval is false if the usual pause exceeds it by more. The status page reports a stall at [`LIVENESS_TIMEOUT`].
const MAX_PAUSE_EXCESS: Duration = Duration::from_secs(2);
/// Each validator estimates `genesis_time_ms` from the arrival of its own blocks, so honest values differ.
const GENESIS_TOLERANCE_MS: u64 = 2000;
/// The problem of a relay with no live upstream.
pub(crate) const UPSTREAMS_LOST: &str = "upstreams_lost";
/// The problem of a server that has not caught up.
pub(crate) const BEHIND: &str = "behind";
/// The problem of a server whose file access hangs.
pub(crate) const DISK_STALLED: &str = "disk_stalled";
/// Problems that concern the chain, and not only the server that reports them.
const FORWARDED_PROBLEMS: [&str; 6] =
    ["no_blocks", "no_quorum", "stalled", "slow_finality", "roster_mismatch", "chain_diverged"];

/// The types that the status page relies on. A status with others is not forwarded, so another upstream's is.
#[derive(Deserialize)]
#[expect(dead_code, reason = "it only checks the types")]
struct ForwardedTypes {
    genesis_time_ms: Option<u64>,
    round_interval_ms: Option<u64>,
    max_block_interval_ms: Option<u64>,
    committee_size: Option<u16>,
    ceremony: Option<CeremonyTypes>,
    recent_ceremonies: Option<Vec<CeremonyTypes>>,
    share_holder_margin: Option<i64>,
    carried_over: Option<bool>,
    sealed_epoch: Option<u64>,
    collector_index: Option<u16>,
    collector_indices: Option<Vec<u16>>,
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "it only checks the types")]
struct CeremonyTypes {
    kind: Option<String>,
    phase: Option<String>,
    epoch: Option<u64>,
    duration_ms: Option<u64>,
    receiver_count: Option<u16>,
    dealers: Vec<u16>,
    disqualifications: Vec<Map<String, Value>>,
    transcript_root: Option<String>,
}

/// The types of an entry of `/v1/members` that the status page relies on.
#[derive(Deserialize)]
#[expect(dead_code, reason = "it only checks the types")]
struct MemberTypes {
    address: String,
    transport_key: Option<String>,
    version: Option<String>,
    reachable: Option<bool>,
    round_trip_ms: Option<f64>,
    last_vote_height: Option<u64>,
    has_share: Option<bool>,
    dealing: Option<String>,
    participation: Option<f64>,
}

/// Returns whether each entry of the `members` of `document` is an object with the [`MemberTypes`].
pub(crate) fn has_member_types(document: &Value) -> bool {
    let is_valid = |member: &Value| member.is_object() && MemberTypes::deserialize(member).is_ok();
    document["members"].as_array().is_some_and(|members| members.iter().all(is_valid))
}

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
    /// Returns the longest normal pause between blocks.
    pub(crate) fn get_max_block_interval(&self) -> Duration {
        let milliseconds = self.forwarded_fields.get("max_block_interval_ms").and_then(Value::as_u64);
        Duration::from_millis(milliseconds.unwrap_or(0))
    }

    pub(crate) fn new(document: &Value) -> Self {
        let is_retired = document["state"] == "retired";
        if estimate_decoded_size(document.to_string().as_bytes()) > MAX_STATUS_SIZE / 2
            || ForwardedTypes::deserialize(document).is_err()
        {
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

/// Returns what to forward of the live upstreams' `statuses`.
///
/// The schedule decides whether the status page shows a stall, so no single upstream may stretch or shift it. Where the
/// two medians of the block interval differ, the relay's own `usual_pause` between heights decides.
/// The rest is that of the first status. A validator also reports the faults of its own chain node, so one with problems is
/// preferred only if `final_height_age` shows a stall.
pub(crate) fn select_status(
    statuses: impl Iterator<Item = Arc<UpstreamStatus>>,
    final_height_age: Duration,
    usual_pause: Duration,
) -> Option<UpstreamStatus> {
    let statuses = Vec::from_iter(
        statuses
            .filter(|status| !status.forwarded_fields.is_empty() || !status.forwarded_problems.is_empty()),
    );
    let get_number = |status: &UpstreamStatus, field: &str| status.forwarded_fields.get(field)?.as_u64();
    let find_medians = |field| {
        let mut values = Vec::from_iter(statuses.iter().filter_map(|status| get_number(status, field)));
        values.sort_unstable();
        Some((values[values.len().checked_sub(1)? / 2], values[values.len() / 2]))
    };
    let round_interval_ms = find_medians("round_interval_ms").map(|(lower, _)| lower);
    let max_block_interval_ms = find_medians("max_block_interval_ms").map(|(lower, upper)| {
        let is_refuted = usual_pause > Duration::from_millis(lower).saturating_add(MAX_PAUSE_EXCESS);
        if is_refuted { upper } else { lower }.min(MAX_BLOCK_INTERVAL.as_millis() as u64)
    });
    let mut schedules = Vec::from_iter(statuses.iter().filter_map(|status| {
        Some((get_number(status, "genesis_time_ms")?, get_number(status, "round_interval_ms")))
    }));
    schedules.sort_unstable();
    // The upper median, since only an early time can make the page report a stall.
    let genesis_time_ms =
        schedules.get(schedules.len() / 2).map(|(time_ms, _)| *time_ms).filter(|median_ms| {
            let agreeing = schedules.iter().filter(|(time_ms, interval_ms)| {
                time_ms.abs_diff(*median_ms) <= GENESIS_TOLERANCE_MS && *interval_ms == round_interval_ms
            });
            2 * agreeing.count() > schedules.len()
        });
    let is_stalled =
        final_height_age > LIVENESS_TIMEOUT + Duration::from_millis(max_block_interval_ms.unwrap_or(0));
    let mut status = UpstreamStatus::clone(
        statuses.iter().min_by_key(|status| status.forwarded_problems.is_empty() == is_stalled)?,
    );
    for (field, value) in [
        ("genesis_time_ms", genesis_time_ms),
        ("round_interval_ms", round_interval_ms),
        ("max_block_interval_ms", max_block_interval_ms),
    ] {
        status.forwarded_fields.remove(field);
        status.forwarded_fields.extend(value.map(|value| (field.to_owned(), value.into())));
    }
    Some(status)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn one_upstream_can_neither_stretch_nor_shift_the_schedule_nor_forward_other_types() {
        let honest = json!({"genesis_time_ms": 7000, "round_interval_ms": 500, "max_block_interval_ms": 500});
        for (field, value, hides_genesis) in [
            ("ceremony", json!({}), false),
            ("recent_ceremonies", json!([null]), false),
            ("collector_indices", json!(3), false),
            ("max_block_interval_ms", json!(1u64 << 40), false),
            ("round_interval_ms", json!(1u64 << 40), true),
            ("genesis_time_ms", json!(0), true),
        ] {
            for honest_count in [1, 2] {
                let (mut lie, mut expected) = (honest.clone(), honest.clone());
                lie[field] = value.clone();
                let documents = std::iter::once(&lie).chain(std::iter::repeat_n(&honest, honest_count));
                let statuses = documents.map(|document| Arc::new(UpstreamStatus::new(document)));
                if hides_genesis && honest_count == 1 {
                    expected.as_object_mut().unwrap().remove("genesis_time_ms");
                }
                let actual =
                    select_status(statuses, Duration::ZERO, Duration::ZERO).unwrap().forwarded_fields;
                assert_eq!(Value::from(actual), expected, "{field} beside {honest_count} honest upstreams");
            }
        }
    }

    #[test]
    fn one_of_two_upstreams_can_neither_shorten_nor_stretch_the_block_interval() {
        for (honest_ms, false_ms) in [(384_000, 0), (12_000, 500), (384_000, 900_000), (500, 384_000)] {
            let statuses = [false_ms, honest_ms].map(|interval_ms| {
                Arc::new(UpstreamStatus::new(&json!({"max_block_interval_ms": interval_ms})))
            });
            let usual_pause = Duration::from_millis(honest_ms + 100);
            let status = select_status(statuses.into_iter(), Duration::ZERO, usual_pause).unwrap();
            assert_eq!(
                status.get_max_block_interval(),
                Duration::from_millis(honest_ms),
                "beside {false_ms}"
            );
        }
    }

    /// Until the relay has seen two pauses, this equals an honest upstream with 0, beside one that hides a stall.
    #[test]
    #[should_panic(expected = "known issue")]
    fn one_of_two_upstreams_cannot_shorten_the_block_interval_of_a_new_relay() {
        let statuses = [0, 384_000]
            .map(|interval_ms| Arc::new(UpstreamStatus::new(&json!({"max_block_interval_ms": interval_ms}))));
        let status = select_status(statuses.into_iter(), Duration::ZERO, Duration::ZERO).unwrap();
        assert_eq!(status.get_max_block_interval(), Duration::from_secs(384), "known issue");
    }

    #[test]
    fn forwards_the_median_of_genesis_estimates_that_nearly_agree() {
        for (estimates_ms, expected) in [
            (&[7013, 7004][..], Some(7013)),
            (&[7023, 7004, 7013], Some(7013)),
            (&[0, 7004, 7013], Some(7004)),
            (&[u64::MAX, 7004, 7013], Some(7013)),
            (&[u64::MAX, 7004], None),
        ] {
            let statuses = estimates_ms.iter().map(|time_ms| {
                Arc::new(UpstreamStatus::new(&json!({"genesis_time_ms": time_ms, "round_interval_ms": 500})))
            });
            let fields = select_status(statuses, Duration::ZERO, Duration::ZERO).unwrap().forwarded_fields;
            assert_eq!(fields.get("genesis_time_ms").and_then(Value::as_u64), expected, "{estimates_ms:?}");
        }
    }
}
