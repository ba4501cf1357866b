//! P6 and P8: the latency of heights and the duration of handoffs, in virtual time.

use std::collections::BTreeSet;
use std::time::Duration;

use super::control_log::ControlLog;
use crate::attacks::LATENCY_LIMIT;
use crate::cluster::Cluster;

/// What P8 allows for downloads, computation and two instances of agreement.
const HANDOFF_ALLOWANCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Timing {
    /// For each height and correct member, the time from the block's production to its publication.
    latencies: Vec<Duration>,
    /// The heights that some correct member published after more than [`LATENCY_LIMIT`].
    late_heights: BTreeSet<u64>,
    /// The epoch whose handoff is due, and since when.
    due_handoff: Option<(u64, Duration)>,
}

impl Timing {
    /// Returns, and forgets, the latency of each height at each correct member.
    pub fn take_latencies(&mut self) -> Vec<Duration> {
        std::mem::take(&mut self.latencies)
    }

    /// Checks the heights up to `last_height`, which node `index` is about to publish.
    pub fn check_latency(&mut self, cluster: Cluster<'_>, log: &ControlLog, index: usize, last_height: u64) {
        let first_height = match cluster.nodes[index].get_published_height() {
            Some(height) => height + 1,
            None if cluster.nodes[index].id.incarnation == 1 => last_height,
            // The first publication after a restart repeats an old height.
            None => return,
        };
        for height in first_height..=last_height {
            let committee = log.get_committee(cluster.genesis.schedule.compute_epoch(height));
            if !cluster.parameters.is_synchronous
                || cluster.nodes[index].is_faulty()
                || committee
                    .is_none_or(|committee| committee.find_index(&cluster.nodes[index].get_peer()).is_none())
            {
                continue;
            }
            let round =
                cluster.nodes[index].read_certificate(height).map(|certificate| certificate.body.round);
            let Some(round) = round else { continue };
            let latency =
                cluster.now.saturating_sub(cluster.genesis.schedule.round_interval * (round - 1) as u32);
            self.latencies.push(latency);
            cluster.increment_counter("timed_publications");
            if latency > LATENCY_LIMIT {
                cluster.increment_counter("timed_publications_above_2_s");
                if self.late_heights.insert(height) {
                    cluster.increment_counter("late_heights");
                }
            }
            assert!(
                cluster.parameters.latency_limit.is_none_or(|limit| latency <= limit),
                "P6: node {index} published height {height} after {latency:?}"
            );
        }
    }

    /// Checks, when `height` becomes final, that a due handoff is within the bound of `docs/protocol/promises.md`.
    pub fn check_handoff_duration(&mut self, cluster: Cluster<'_>, log: &ControlLog, height: u64) {
        let (schedule, config) = (cluster.genesis.schedule, &cluster.parameters.config);
        let next_epoch = schedule.compute_epoch(height) + 1;
        let lead = if !log.get_rosters(next_epoch).is_empty() {
            schedule.handoff_lead
        } else {
            schedule.handoff_lead * 3 / 4
        };
        let is_due = height + 1 + lead >= schedule.compute_first_height(next_epoch);
        if !cluster.parameters.checks_handoffs || !is_due || log.get_committee(next_epoch).is_some() {
            return;
        }
        self.due_handoff.take_if(|(epoch, _)| *epoch < next_epoch);
        let duration = cluster.now - self.due_handoff.get_or_insert((next_epoch, cluster.now)).1;
        let (window, committee) = (schedule.phase_window, log.get_newest_committee());
        let tier_count = committee.get_weak_quorum().ilog2() + committee.get_size().div_ceil(4).ilog2();
        let limit = 4 * window + (tier_count + 3) * config.endorsement_delay.min(window) + HANDOFF_ALLOWANCE;
        assert!(
            duration <= limit,
            "P8: the handoff to epoch {next_epoch} has taken {duration:?}; the limit is {limit:?}"
        );
    }
}
