//! The metrics of a diagnosis.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use pelagic_protocol::{Phase, State};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;

use super::Diagnosis;
use super::members::Members;
use crate::telemetry::collectors::encode_metric;

/// The protocol's status and the node's problems.
#[derive(Debug)]
pub(crate) struct DiagnosisCollector(pub(crate) Arc<Diagnosis>);

impl Collector for DiagnosisCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let (diagnosis, status) = (&self.0, &self.0.status);
        let ceremony = status.ceremony.as_ref();
        let phase = match ceremony.map(|ceremony| ceremony.phase) {
            None | Some(Phase::Activated | Phase::Abandoned) => 0,
            Some(Phase::Deal) => 1,
            Some(Phase::Respond) => 2,
            Some(Phase::Derive) => 3,
        };
        let dealer_count = ceremony.map_or(0, |ceremony| ceremony.dealers.len() as u64);
        let disqualified_count = ceremony.map_or(0, |ceremony| ceremony.disqualifications.len() as u64);
        let (is_member, is_recovering) = (status.member_index.is_some(), status.state == State::Recovering);
        for (name, help, value) in [
            ("final_height", "The highest final height, or 0.", status.final_height.unwrap_or(0)),
            ("epoch", "The epoch of the next height.", status.epoch),
            ("handoff_height", "The last height of the epoch.", status.handoff_height),
            ("committee_size", "The number of members.", status.committee_size.into()),
            ("is_member", "1 if this validator is in the current committee.", is_member.into()),
            ("is_recovering", "1 while this validator is catching up.", is_recovering.into()),
            ("has_share", "1 if this validator holds a current share.", status.has_share.into()),
            ("leader_index", "The member index of the leading collector.", status.collector_index.into()),
            ("connected_peers", "Admitted peers that are connected.", diagnosis.connected_peer_count as u64),
            ("connected_sentries", "Sentries that have a session.", diagnosis.connected_sentry_count as u64),
            (
                "carried_over",
                "1 if the newest sealed epoch carried over.",
                (status.carried_over == Some(true)).into(),
            ),
            ("missing_heights", "Heights still to be backfilled.", status.missing_height_count),
            ("unsealed_segments", "Ended epochs without a stored seal.", status.unsealed_segment_count),
            (
                "background_rate_bytes_per_second",
                "The rate that background downloads may use.",
                status.diagnostics.background_rate,
            ),
            ("ceremony_phase", "0 idle, 1 deal, 2 respond, 3 derive.", phase),
            ("ceremony_dealers", "Dealers of the running or last ceremony.", dealer_count),
            (
                "disqualified_dealers",
                "Disqualified dealers of the running or last ceremony.",
                disqualified_count,
            ),
        ] {
            encode_metric(&mut encoder, name, help, ConstGauge::new(value))?;
        }
        for (name, help, duration) in [
            (
                "final_height_age_seconds",
                "Time since the final height advanced.",
                diagnosis.advanced_at.elapsed(),
            ),
            (
                "finality_lag_seconds",
                "Time since the next block was submitted, or 0.",
                diagnosis.finality_lag,
            ),
            (
                "max_block_interval_seconds",
                "The longest normal pause between blocks.",
                diagnosis.max_block_interval,
            ),
            (
                "queueing_delay_seconds",
                "What the own link and host add to a round trip.",
                status.diagnostics.queueing_delay,
            ),
        ] {
            encode_metric(&mut encoder, name, help, ConstGauge::new(duration.as_secs_f64()))?;
        }
        if let Some(margin) = status.archive_margin {
            let help = "Members that store the archive, minus the quorum.";
            encode_metric(&mut encoder, "archive_margin", help, ConstGauge::new(i64::from(margin)))?;
        }
        if let Some(margin) = status.share_holder_margin {
            let help = "Members that can vote and sign, minus the quorum.";
            encode_metric(&mut encoder, "share_holder_margin", help, ConstGauge::new(i64::from(margin)))?;
        }
        encode_metric(
            &mut encoder,
            "leader_changes",
            "Changes of the leader.",
            ConstCounter::new(status.leader_change_count),
        )?;
        let help = "1 while /v1/status lists the problem.";
        let mut problems = encoder.encode_descriptor("problem", help, None, MetricType::Gauge)?;
        diagnosis.iterate_codes().try_for_each(|(code, is_present)| {
            problems.encode_family(&[("code", code)])?.encode_gauge(&i64::from(is_present))
        })
    }
}

impl Collector for Members {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let help = "Heights that this node collected, and whose block the member did not have in time.";
        let mut missed_votes =
            encoder.encode_descriptor("pelagic_member_missed_votes", help, None, MetricType::Counter)?;
        for member in &self.members {
            let labels = [("index", member.report.index)];
            ConstCounter::new(member.report.missed_vote_count)
                .encode(missed_votes.encode_family(&labels)?)?;
        }
        let mut counts = BTreeMap::<&str, i64>::new();
        for member in &self.members {
            *counts.entry(member.version.as_deref().unwrap_or("unknown")).or_default() += 1;
        }
        let help = "Members by the release that they last announced.";
        let mut versions = encoder.encode_descriptor("pelagic_members", help, None, MetricType::Gauge)?;
        counts.into_iter().try_for_each(|(version, count)| {
            versions.encode_family(&[("version", version)])?.encode_gauge(&count)
        })
    }
}
