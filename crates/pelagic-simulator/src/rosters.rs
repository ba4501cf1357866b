//! The chain's rosters, and the provisioning of their joiners.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pelagic_certificate::TrustAnchor;
use pelagic_protocol::{Committee, State};

use crate::checker::ControlLog;
use crate::node::Nodes;
use crate::parameters::{Parameters, draw_duration};
use crate::scheduler::{Event, ProcessEvent, Scheduler};

#[derive(Default)]
pub(crate) struct Rosters {
    /// `None` if the chain supplies no roster for that epoch.
    by_epoch: BTreeMap<u64, Option<Arc<Committee>>>,
}

impl Rosters {
    /// Returns the roster of the first unsealed epoch, if the chain supplies one. The first call draws it.
    pub fn poll_roster(
        &mut self,
        parameters: &Parameters,
        scheduler: &mut Scheduler,
        nodes: &mut Nodes,
        log: &ControlLog,
    ) -> Option<Arc<Committee>> {
        let (epoch, churn_probability) = (log.get_newest_log(), parameters.churn_probability);
        if epoch == 0 || churn_probability == 0.0 {
            return None;
        }
        let roster = self.by_epoch.entry(epoch).or_insert_with(|| {
            let is_withheld = churn_probability < 1.0 && scheduler.rng.u8(..8) == 0;
            (!is_withheld).then(|| create_roster(scheduler, nodes, log, churn_probability))
        });
        roster.clone()
    }
}

/// Permutes the newest committee, and may replace one member by a joiner or by a former member.
fn create_roster(
    scheduler: &mut Scheduler,
    nodes: &mut Nodes,
    log: &ControlLog,
    churn_probability: f64,
) -> Arc<Committee> {
    let mut members = nodes.list_members(log.get_newest_committee());
    scheduler.rng.shuffle(&mut members);
    if scheduler.rng.f64() < churn_probability {
        let mut outsiders =
            nodes.list_indices(|node| node.get_status().is_some_and(|status| status.state == State::Retired));
        outsiders.retain(|index| !members.contains(index));
        members[0] = match scheduler.rng.choice(outsiders) {
            Some(index) if scheduler.rng.bool() => {
                renew_initial_key(scheduler, nodes, index);
                index
            }
            _ => add_joiner(scheduler, nodes, log.get_anchor().cloned()),
        };
        scheduler.rng.shuffle(&mut members);
    }
    let identities = members.iter().map(|index| nodes[*index].identity.clone()).collect();
    Arc::new(Committee::new(identities).expect("generated identities are valid"))
}

/// A former member makes another initial key, which it reads at its next start.
fn renew_initial_key(scheduler: &mut Scheduler, nodes: &mut Nodes, index: usize) {
    nodes[index].create_initial_key(&mut scheduler.entropy);
    scheduler.schedule_process_event(nodes[index].id, Duration::ZERO, ProcessEvent::Restart);
}

/// Creates a node outside every committee, schedules its start within 2 s, and returns its index.
pub(crate) fn add_joiner(scheduler: &mut Scheduler, nodes: &mut Nodes, anchor: Option<TrustAnchor>) -> usize {
    let index = nodes.add_node(&mut scheduler.entropy);
    nodes[index].anchor = anchor;
    let delay = draw_duration(&mut scheduler.rng, Duration::from_secs(2));
    scheduler.schedule_event(delay, Event::StartNode(index));
    index
}
