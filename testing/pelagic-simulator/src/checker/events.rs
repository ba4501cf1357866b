//! The attribution of faults, and the counts of reported events.

use pelagic_protocol::{CeremonyStep, Event};

use super::control_log::ControlLog;
use crate::cluster::Cluster;

pub(super) fn check_event(cluster: Cluster<'_>, log: &ControlLog, index: usize, event: &Event) {
    let is_dishonest =
        |peer| cluster.nodes.find_index(peer).is_some_and(|sender| cluster.nodes[sender].is_dishonest());
    match event {
        _ if cluster.nodes[index].is_dishonest() => {}
        Event::InvalidMessage { peer: None, .. } if cluster.parameters.has_driver_inputs => {
            cluster.increment_counter("invalid_relay_answers")
        }
        Event::InvalidMessage { peer, reason } => {
            assert!(
                peer.as_ref().is_some_and(is_dishonest),
                "blame: node {index} penalized an honest peer: {reason}"
            );
            cluster.increment_counter("invalid_messages");
        }
        Event::Quarantined { index: member } => {
            let mut committees = log.get_committees().iter();
            assert!(
                committees.any(|committee| *member < committee.get_size()
                    && is_dishonest(&committee.get_members()[usize::from(*member)].transport_key)),
                "blame: node {index} quarantined the honest member {member}"
            );
            cluster.increment_counter("quarantines");
        }
        Event::ViewAdvanced { .. } => cluster.increment_counter("view_changes"),
        Event::SourceTimedOut { .. } => cluster.increment_counter("source_timeouts"),
        Event::LeaderChanged { .. } => cluster.increment_counter("leader_changes"),
        Event::Retried { .. } => cluster.increment_counter("retries"),
        Event::ShareRequested { .. } => cluster.increment_counter("share_requests"),
        Event::Variant { .. } => cluster.increment_counter("variants"),
        Event::CeremonyStep(CeremonyStep::Aggregated) => cluster.increment_counter("aggregates"),
        Event::CeremonyStep(CeremonyStep::FellBack) => cluster.increment_counter("aggregation_fallbacks"),
        _ => {}
    }
}
