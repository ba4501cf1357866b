//! Decides when each fault of the scenario starts and ends.

use std::sync::Arc;

use pelagic_protocol::{CeremonyKind, Phase};
use tokio::task::JoinSet;

use super::{
    context::Context,
    status::Status,
    targets::{Selection, TargetResolver},
};
use crate::{
    record::get_time_ms,
    scenario::{Action, Fault, TARGET_COLLECTOR},
};

/// The progress of one fault.
#[derive(Default)]
pub struct Trigger {
    /// The targeted member indices, while an occurrence is in effect.
    pub active_indices: Option<Vec<usize>>,
    /// The number of occurrences that have started.
    pub occurrence_count: usize,
    /// The end of the occurrence in effect, or else the earliest start of the next.
    deadline_ms: u64,
    /// The epoch of the last occurrence.
    last_epoch: Option<u64>,
    /// The request for the next occurrence's targets, if one is pending.
    requests: JoinSet<Selection>,
    /// The next occurrence's targets, until it starts.
    selection: Option<Selection>,
}

impl Trigger {
    /// Creates the trigger of `fault`. A part that starts after the fault's scheduled end skips it.
    pub fn new(context: &Context, fault: &Fault) -> Self {
        let period =
            fault.duration_rounds.map(|duration| (duration + fault.gap_rounds) * fault.occurrences as u64);
        let end_ms =
            fault.at_round.zip(period).and_then(|(round, period)| context.get_due_ms(round + period));
        let is_past = end_ms.is_some_and(|end_ms| end_ms < get_time_ms());
        Self { occurrence_count: if is_past { fault.occurrences } else { 0 }, ..Self::default() }
    }

    /// Starts an occurrence of the scenario's fault `number` if it is due, and returns its targets.
    pub fn poll_start(
        &mut self,
        context: &Context,
        resolver: &Arc<TargetResolver>,
        number: usize,
    ) -> Option<Vec<usize>> {
        if let Some(result) = self.requests.try_join_next() {
            self.selection = Some(result.expect("resolve_targets does not panic"));
        } else if self.selection.is_none() && self.requests.is_empty() {
            self.selection = self.poll_selection(context, resolver, number);
        }
        let now_ms = get_time_ms();
        let selection = self.selection.take_if(|selection| selection.start_ms <= now_ms)?;
        resolver.record_start(number, self.occurrence_count, &selection);
        let fault = &context.scenario.faults[number];
        let duration_rounds = if fault.action == Action::Snapshot { Some(0) } else { fault.duration_rounds };
        let interval_ms = context.scenario.feed.round_interval_ms;
        self.deadline_ms = duration_rounds.map_or(u64::MAX, |rounds| now_ms + rounds * interval_ms);
        self.occurrence_count += 1;
        Some(self.active_indices.insert(selection.indices).clone())
    }

    /// Once the fault's conditions hold, returns its targets, or requests them from `resolver`.
    fn poll_selection(
        &mut self,
        context: &Context,
        resolver: &Arc<TargetResolver>,
        number: usize,
    ) -> Option<Selection> {
        let (fault, now_ms) = (&context.scenario.faults[number], get_time_ms());
        let status = context.status.borrow();
        let epoch = status.as_ref().map(|status| status.epoch);
        if self.active_indices.is_some()
            || self.occurrence_count >= fault.occurrences
            || now_ms < self.deadline_ms
        {
            return None;
        }
        let follows_first_host = fault.at_phase.is_some() && !context.is_first_host();
        let is_due = fault
            .at_round
            .is_none_or(|round| context.get_due_ms(round).is_some_and(|due_ms| due_ms <= now_ms))
            && fault.at_height.is_none_or(|height| context.get_progress().height >= height)
            && fault.at_phase.is_none_or(|phase| {
                epoch > self.last_epoch
                    && status.as_ref().is_some_and(|status| has_reached_phase(status, phase))
            });
        if !is_due && !follows_first_host {
            return None;
        }
        self.last_epoch = epoch;
        if follows_first_host || fault.get_selector().is_some() {
            self.requests.spawn(Arc::clone(resolver).resolve_targets(number, self.occurrence_count));
            return None;
        }
        let indices = match fault.target.as_str() {
            TARGET_COLLECTOR => vec![status.as_ref()?.collector_index.into()],
            group => context.scenario.get_indices(group),
        };
        Some(Selection { indices, start_ms: now_ms })
    }

    /// Ends the occurrence in effect if it is over, and returns its targets.
    pub fn poll_end(&mut self, context: &Context, fault: &Fault) -> Option<Vec<usize>> {
        let now_ms = get_time_ms();
        let is_over = now_ms >= self.deadline_ms
            && fault.until_height.is_none_or(|height| context.get_progress().height >= height);
        let indices = self.active_indices.take_if(|_| is_over)?;
        self.deadline_ms = now_ms + fault.gap_rounds * context.scenario.feed.round_interval_ms;
        Some(indices)
    }
}

/// A status shows the previous epoch's handoff until the next one opens.
fn has_reached_phase(status: &Status, phase: Phase) -> bool {
    status.ceremony.as_ref().is_some_and(|ceremony| {
        let is_current = ceremony.phase < Phase::Activated || status.sealed_epoch > Some(status.epoch);
        ceremony.kind == CeremonyKind::Handoff && is_current && ceremony.phase >= phase
    })
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use serde_json::json;
    use tokio::time::{sleep, timeout};

    use crate::runner::{Part, PartOptions};

    /// Without validators, only the test sets a part's status.
    #[tokio::test(flavor = "multi_thread")]
    async fn first_host_decides_a_fault_at_a_phase_for_all_hosts() {
        let directory = tempfile::tempdir().unwrap();
        let scenario = "description = ''\nseed = 1\nrounds = 1\ncommittee.validators = 4\n\
            faults = [{ target = 'all', action.kind = 'kill', at_phase = 'deal' }]";
        let mut parts = ["127.29.0.1", "127.29.0.2"].map(|address| {
            Part::new(PartOptions {
                hosts: "127.29.0.1\n127.29.0.2\n127.29.0.2 clients".into(),
                scenario: toml::from_str(scenario).unwrap(),
                base_port: 2000,
                address: address.into(),
                is_distributed: true,
                chain_start_ms: None,
                directory: directory.path().join(address),
                output_directory: directory.path().to_owned(),
                program: "true".into(),
            })
            .unwrap()
        });
        let reach_phase = |part: &Part| {
            let ceremony = json!({ "kind": "handoff", "phase": "deal", "disqualifications": [] });
            let status = json!({ "state": "active", "epoch": 0, "epoch_length": 9, "has_share": true,
                "collector_index": 0, "missing_height_count": 0, "ceremony": ceremony });
            part.context.status.send_replace(Some(serde_json::from_value(status).unwrap()));
        };
        let starts_within = async |part: &mut Part, seconds| {
            let supervisor = part.supervisor.as_mut().unwrap();
            let polls = async {
                while supervisor.list_faulty_indices().is_empty() {
                    supervisor.poll_fault(0).unwrap();
                    sleep(Duration::from_millis(10)).await;
                }
            };
            timeout(Duration::from_secs(seconds), polls).await.is_ok()
        };
        reach_phase(&parts[1]);
        assert!(!starts_within(&mut parts[1], 2).await);
        parts[1].context.status.send_replace(None);
        reach_phase(&parts[0]);
        assert!(starts_within(&mut parts[0], 60).await);
        assert!(starts_within(&mut parts[1], 60).await);
    }
}
