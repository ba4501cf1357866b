//! Turns the protocol's events into log lines, metrics and the records of heights.

use pelagic_protocol::{Event, HeightDelay};
use tracing::{debug, error, info, warn};

use crate::telemetry::heights::HeightLog;
use crate::telemetry::metrics::Metrics;

/// Logs and counts `event`.
pub(crate) fn report_event(event: Event, metrics: &Metrics, heights: &HeightLog) {
    match event {
        Event::HeightFinal { height, collectors, step_durations } => {
            debug!(height, ?step_durations, "the height is final");
            for (histogram, duration) in
                metrics.step_durations.iter().zip(step_durations.into_iter().flatten())
            {
                histogram.observe(duration.as_secs_f64());
            }
            heights.record_final(height, collectors, step_durations);
        }
        Event::HeightDelayed { height, delay } => {
            let HeightDelay { step, waited_ms, collectors, missing_members } = &delay;
            let missing_members = missing_members.as_ref().map(tracing::field::debug);
            warn!(
                height,
                ?step,
                waited_ms,
                ?collectors,
                missing_members,
                "a height is slow; see `pelagic explain`"
            );
            heights.record_delay(height, delay);
        }
        Event::Recovered => info!("recovery is complete in the current epoch"),
        Event::SourceTimedOut { step } => debug!(?step, "an outcome is late, so more collectors are asked"),
        Event::LeaderChanged { leader } => debug!(%leader, "another collector leads"),
        Event::Retried { attempt } => {
            metrics.retries.inc();
            debug!(attempt, "sent the signatures of an open position again");
        }
        Event::Throttled { queueing_delay } => {
            info!(queueing_delay_ms = queueing_delay.as_millis() as u64, "throttling background traffic");
        }
        Event::ThrottlingEnded { duration } => {
            info!(duration_ms = duration.as_millis() as u64, "background traffic is no longer throttled");
        }
        Event::ViewAdvanced { view } => {
            metrics.view_changes.inc();
            info!(view, "an agreement instance changed its view");
        }
        Event::Variant { height } => {
            metrics.variants.inc();
            debug!(height, "a second certificate exists for the same block");
        }
        Event::Quarantined { index } => {
            metrics.quarantines.inc();
            warn!(index, "quarantined a member for an invalid signature");
        }
        Event::InvalidMessage { peer, reason } => {
            let peer = peer.map_or_else(|| "a relay".into(), |peer| peer.to_string());
            // A flood of invalid messages must not fill the disk, so the warnings thin out exponentially.
            let total_count = metrics.invalid_messages.inc() + 1;
            if total_count.is_power_of_two() {
                warn!(%peer, %reason, total_count, "a peer sent an invalid message");
            } else {
                debug!(%peer, %reason, "a peer sent an invalid message");
            }
        }
        Event::EntryDecided { log, index, kind } => {
            info!(log, index, kind, "a control log entry was decided")
        }
        Event::CeremonyStep(step) => info!(?step, "finished a step of the ceremony"),
        Event::CeremonyCompleted { duration } => {
            metrics.ceremonies.inc();
            metrics.ceremony_duration.set(duration.unwrap_or_default().as_secs_f64());
            info!(?duration, "the ceremony was activated");
        }
        Event::CarriedOver { epoch } => {
            metrics.carry_overs.inc();
            error!(epoch, "the handoff was unfinished, so the epoch keeps the previous members and shares");
        }
        Event::DealerDisqualified { dealer, complainer } => {
            warn!(dealer, complainer, "a dealer was disqualified")
        }
        Event::EvidenceStored { id } => {
            metrics.offenses.inc();
            warn!(%id, "stored proof of a member's misbehavior; see /v1/evidence");
        }
        Event::ShareRequested { transcript_root } => {
            info!(%transcript_root, "asking the members to repair a lost share")
        }
        Event::RepairQueried { transcript_root, receiver, peer } => {
            info!(%transcript_root, receiver, %peer, "helping to repair a member's lost share")
        }
        Event::ShareStored { transcript_root } => info!(%transcript_root, "stored a share"),
        Event::SecretErased { name } => {
            metrics.erased_secrets.inc();
            info!(name, "erased a secret");
        }
    }
}
