//! Targets that depend on the regions, the collector schedule or the members' load.
//!
//! Hosts see different leaders and loads, and the union of their selections could exceed `f`. So the first
//! host selects the targets of each occurrence once, and the other hosts ask it for the result. It also decides a
//! fault with `at_phase`, since only some hosts may reach that phase.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::{Context as _, Result, ensure};
use itertools::Itertools;
use pelagic_devnet::deployment::Deployment;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{OnceCell, watch},
    time::{sleep, timeout},
};

use super::{
    context::{Context, REQUEST_TIMEOUT, RETRY_INTERVAL},
    coordination::{Query, ask_first_host},
    metrics::fetch_metrics,
};
use crate::{
    record::get_time_ms,
    scenario::{Group, Scenario, Selector},
    schedule::FIRST_HEIGHT,
};

/// The ranks that collect a height unless it times out.
const COLLECTORS_PER_HEIGHT: usize = 10;
/// The time that the other hosts get to learn a selection before it takes effect.
const DISTRIBUTION_DELAY_MS: u64 = 750;

/// Returns every member index, in the order in which the protocol makes them collectors of `height`.
/// The committee is the one after `handoff_count` handoffs.
fn rank_members(deployment: &Deployment, handoff_count: u32, height: u64) -> Result<Vec<usize>> {
    let members = deployment.get_roster(handoff_count)?;
    let committee_root = pelagic_protocol::compute_committee_root(&members);
    let ranks = pelagic_protocol::rank_collectors(&committee_root, height, members.len() as u16);
    Ok(ranks.into_iter().map(usize::from).collect())
}

/// Sets the `indices` of every group that has `regions` or a `collectors_from_height`.
pub fn resolve_groups(
    scenario: &mut Scenario,
    deployment: &Deployment,
    member_regions: &[usize],
) -> Result<()> {
    for (name, mut group) in scenario.groups.clone() {
        let count = scenario.get_indices(&name).len();
        if let Some(regions) = &group.regions {
            let indices =
                member_regions.iter().positions(|region| regions.contains(region)).take(count).collect_vec();
            ensure!(
                indices.len() == count,
                "regions {regions:?} of groups.{name} have fewer than {count} members"
            );
            scenario.groups.insert(name, Group { indices: Some(indices), ..group });
            continue;
        }
        let Some(first_height) = group.collectors_from_height else { continue };
        let rank_height = |height: u64| {
            let epoch = height.saturating_sub(FIRST_HEIGHT) / scenario.committee.epoch_length;
            rank_members(deployment, epoch.try_into()?, height)
        };
        let mut indices = Vec::new();
        for height in (first_height..).take(count / COLLECTORS_PER_HEIGHT) {
            indices.extend(rank_height(height)?.into_iter().take(COLLECTORS_PER_HEIGHT));
        }
        indices.extend(rank_height(first_height)?);
        group.indices = Some(indices.into_iter().unique().take(count).collect());
        scenario.groups.insert(name, group);
    }
    Ok(())
}

/// The targets of one occurrence of a fault.
#[derive(Clone, Deserialize, Serialize)]
pub struct Selection {
    /// The member indices.
    pub indices: Vec<usize>,
    /// When every host applies the fault, in Unix milliseconds.
    pub start_ms: u64,
}

type SelectionCell = Arc<OnceCell<Selection>>;

/// Gives every host the same [`Selection`] for an occurrence.
pub struct TargetResolver {
    context: Arc<Context>,
    deployment: Arc<Deployment>,
    /// By fault number and occurrence.
    selections: Mutex<BTreeMap<(usize, usize), SelectionCell>>,
    /// The occurrences of faults with `at_phase` that have started on the first host.
    started_occurrences: watch::Sender<BTreeMap<(usize, usize), Selection>>,
}

impl TargetResolver {
    /// Creates a resolver that has selected nothing yet.
    pub fn new(context: Arc<Context>, deployment: Arc<Deployment>) -> Arc<Self> {
        Arc::new(Self {
            context,
            deployment,
            selections: Mutex::default(),
            started_occurrences: Default::default(),
        })
    }

    /// Returns the targets of `occurrence` of the scenario's fault number `fault`. It retries every error.
    pub async fn resolve_targets(self: Arc<Self>, fault: usize, occurrence: usize) -> Selection {
        loop {
            let result = if self.context.is_first_host() {
                self.select_once(fault, occurrence).await
            } else {
                ask_first_host(&self.context, &Query::Targets { fault, occurrence }).await
            };
            match result {
                Ok(selection) => return selection,
                Err(_) => sleep(RETRY_INTERVAL).await,
            }
        }
    }

    /// Lets the other hosts start `occurrence` of the fault number `fault`.
    pub fn record_start(&self, fault: usize, occurrence: usize, selection: &Selection) {
        self.started_occurrences
            .send_modify(|started| drop(started.insert((fault, occurrence), selection.clone())));
    }

    /// Answers another host. With `at_phase`, it fails unless the occurrence starts before that host's timeout.
    pub async fn answer_query(&self, fault: usize, occurrence: usize) -> Result<Selection> {
        if self.context.scenario.faults.get(fault).is_none_or(|fault| fault.at_phase.is_none()) {
            return self.select_once(fault, occurrence).await;
        }
        let (mut receiver, key) = (self.started_occurrences.subscribe(), (fault, occurrence));
        let started =
            timeout(REQUEST_TIMEOUT / 2, receiver.wait_for(|started| started.contains_key(&key))).await??;
        Ok(started[&key].clone())
    }

    /// Returns the first host's targets of `occurrence` of the fault number `fault`.
    async fn select_once(&self, fault: usize, occurrence: usize) -> Result<Selection> {
        let cell = Arc::clone(
            self.selections.lock().expect("no holder panics").entry((fault, occurrence)).or_default(),
        );
        cell.get_or_try_init(|| self.select_targets(fault)).await.cloned()
    }

    async fn select_targets(&self, number: usize) -> Result<Selection> {
        let context = &self.context;
        let fault = context.scenario.faults.get(number);
        let (fault, selector) = (fault.and_then(|fault| Some((fault, fault.get_selector()?))))
            .with_context(|| format!("fault {number} has no selector"))?;
        let count = context.scenario.get_target_count(fault);
        match selector {
            Selector::Collectors => {
                let targets = context.status.borrow().as_ref().map(|status| status.collector_indices.clone());
                let targets = targets.context("no member has reported its collector_indices")?;
                let (height, start_ms) = self.find_next_release()?;
                let ranks = rank_members(&self.deployment, context.get_progress().handoff_count, height)?;
                let indices =
                    targets.into_iter().map(usize::from).chain(ranks).unique().take(count).collect();
                Ok(Selection { indices, start_ms })
            }
            Selector::Busiest => {
                let indices = self.list_busiest_members(count).await;
                Ok(Selection { indices, start_ms: self.find_next_release()?.1 })
            }
        }
    }

    /// Returns the first height whose release every host can meet, and the time of that release.
    fn find_next_release(&self) -> Result<(u64, u64)> {
        let delay_ms = if self.context.layout.plan.hosts.len() > 1 { DISTRIBUTION_DELAY_MS } else { 0 };
        let earliest_ms = get_time_ms() + delay_ms;
        (FIRST_HEIGHT..)
            .map_while(|height| Some((height, self.context.get_release_ms(height)?)))
            .find(|(_, release_ms)| *release_ms >= earliest_ms)
            .context("no block remains to be released")
    }

    /// Returns the `count` honest members that send their peers the most bytes during the next round.
    async fn list_busiest_members(&self, count: usize) -> Vec<usize> {
        let context = &self.context;
        let committee = context.layout.plan.get_committee(context.get_progress().handoff_count);
        let before = fetch_metrics(context, |validator| committee.contains(&validator)).await;
        sleep(Duration::from_millis(context.scenario.feed.round_interval_ms)).await;
        let after = fetch_metrics(context, |validator| before.contains_key(&validator)).await;
        (after.iter())
            .sorted_by_key(|(validator, metrics)| {
                Reverse((metrics.sent_bytes - before[validator].sent_bytes) as u64)
            })
            .take(count)
            .map(|(validator, _)| context.layout.plan.get_member_index(*validator).into())
            .collect()
    }
}
