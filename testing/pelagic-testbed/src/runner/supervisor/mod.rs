//! Runs this host's validators: starts joiners, retires leavers and applies faults.

mod secrets;

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Result;
use pelagic_certificate::TrustAnchor;
use pelagic_devnet::{deployment::Deployment, status::poll_retirements};
use pelagic_protocol::PeerId;
use rayon::prelude::*;
use tokio::task::{JoinSet, block_in_place};
use tokio_util::task::AbortOnDropHandle;

use super::{
    context::Context, member::Member, observer::measure_share_recovery, targets::TargetResolver,
    triggers::Trigger,
};
use crate::{
    disk::census::Census,
    faulty_node::LinkFaults,
    network::shaper::Shaper,
    record::{Event, get_time_ms},
    scenario::{Action, Direction, DiskDamage, TARGET_ALL},
    trace::{Span, abbreviate_peer, activity::Activity, read_trace},
};

/// How long a leaver may run after its handoff without reporting that it is retired.
const RETIREMENT_TIMEOUT_MS: u64 = 60_000;
const RETIREMENT_POLL_INTERVAL_MS: u64 = 1_000;

/// See the module documentation.
pub struct Supervisor {
    /// The local validators that have been started, by number.
    pub members: BTreeMap<u32, Member>,
    /// The trust anchor, which joiners are given.
    pub anchor: Option<TrustAnchor>,
    context: Arc<Context>,
    deployment: Arc<Deployment>,
    program: PathBuf,
    triggers: Vec<Trigger>,
    resolver: Arc<TargetResolver>,
    /// Present if the scenario has packet faults.
    shaper: Option<Shaper>,
    /// The task that waits for the share of each member that returned from a fault.
    share_polls: BTreeMap<u32, AbortOnDropHandle<()>>,
    /// The task that waits for each member without a fault to erase its superseded shares.
    erasure_watches: BTreeMap<u32, AbortOnDropHandle<()>>,
    /// The lowest validator number that has not been considered for a start.
    next_validator: u32,
    /// The sharing that signed the highest certificate, and when it first did.
    sharing: ([u8; 32], u64),
    /// The number of handoffs before each sharing that has signed.
    handoff_counts: BTreeMap<[u8; 32], u32>,
    /// At most one poll of the leavers.
    retirement_polls: JoinSet<Vec<(u32, bool)>>,
    next_retirement_poll_ms: u64,
    next_secret_poll_ms: u64,
}

impl Supervisor {
    /// Creates a supervisor that has started nothing yet. Honest validators run `program`.
    pub fn new(
        context: Arc<Context>,
        deployment: Arc<Deployment>,
        resolver: Arc<TargetResolver>,
        program: &Path,
    ) -> Result<Self> {
        Ok(Self {
            shaper: context
                .scenario
                .has_packet_faults()
                .then(|| Shaper::new(deployment.get_plan(), context.layout.is_emulated))
                .transpose()?,
            members: BTreeMap::new(),
            anchor: None,
            triggers: context.scenario.faults.iter().map(|fault| Trigger::new(&context, fault)).collect(),
            context,
            deployment,
            resolver,
            share_polls: BTreeMap::new(),
            erasure_watches: BTreeMap::new(),
            program: program.to_owned(),
            next_validator: 0,
            sharing: ([0; 32], 0),
            handoff_counts: BTreeMap::new(),
            retirement_polls: JoinSet::new(),
            next_retirement_poll_ms: 0,
            next_secret_poll_ms: 0,
        })
    }

    /// Does everything that is due. It may block for seconds, while disks are copied or audited.
    pub fn apply_due_changes(&mut self) -> Result<()> {
        block_in_place(|| {
            self.add_members()?;
            for number in 0..self.triggers.len() {
                self.poll_fault(number)?;
            }
            self.members.values_mut().try_for_each(|member| member.supervise_process(&self.context))?;
            self.record_secrets();
            self.retire_leavers()
        })
    }

    /// Returns the member indices that a fault affects at present, other than by its packets.
    pub fn list_faulty_indices(&self) -> Vec<usize> {
        let faults = self.context.scenario.faults.iter().zip(&self.triggers);
        (faults.filter(|(fault, _)| !fault.action.is_packet_fault()))
            .flat_map(|(_, trigger)| trigger.active_indices.iter().flatten().copied())
            .collect()
    }

    /// Returns what happens to the disk of a relay that a fault keeps down at present.
    pub fn find_relay_damage(&self) -> Option<DiskDamage> {
        self.context.scenario.faults.iter().zip(&self.triggers).find_map(|(fault, trigger)| {
            match fault.action {
                Action::Kill { disk } if fault.includes_relay && trigger.active_indices.is_some() => {
                    Some(disk)
                }
                _ => None,
            }
        })
    }

    /// Returns whether a leaver without a fault has yet to retire.
    pub fn has_pending_leavers(&self) -> bool {
        let first_member = self.context.get_active_validators().start;
        self.members.range(..first_member).any(|(_, member)| member.is_running() && member.is_healthy())
    }

    /// Kills every validator, and records the final census and the search for forbidden secrets.
    pub fn stop_members(&mut self, group_public_key: &[u8]) -> Result<()> {
        self.share_polls.clear();
        self.erasure_watches.clear();
        self.members.values_mut().for_each(|member| member.kill_process(&self.context));
        if let Some(shaper) = &self.shaper {
            shaper.read_usage()?.into_iter().for_each(|event| self.context.recorder.record_event(event));
        }
        self.search_secrets(group_public_key)?;
        self.record_census("final".to_owned());
        self.record_traces()
    }

    /// Copies the validators' traces to the record, with validator numbers as the senders.
    fn record_traces(&self) -> Result<()> {
        if self.context.scenario.trace_every_heights.is_none() {
            return Ok(());
        }
        let abbreviate = |validator| {
            Ok((abbreviate_peer(&self.deployment.get_identity(validator)?.transport_key), validator))
        };
        let validators: BTreeMap<u32, u32> =
            (0..self.next_validator).map(abbreviate).collect::<Result<_>>()?;
        for &validator in self.members.keys() {
            let directory = self.deployment.get_validator_directory(validator);
            let milestones = read_trace(&directory);
            self.context
                .recorder
                .record_event(Event::Milestones { validator: validator as usize, milestones });
            let mut spans = read_trace::<Span>(&directory);
            for span in &mut spans {
                span.sender = span.sender.and_then(|peer| validators.get(&peer).copied());
            }
            self.context.recorder.record_event(Event::Spans { validator: validator as usize, spans });
        }
        let directories =
            self.members.keys().map(|&validator| self.deployment.get_validator_directory(validator));
        let activities = Activity::sum_seconds(directories.flat_map(|directory| read_trace(&directory)));
        self.context.recorder.record_event(Event::Activity(activities));
        Ok(())
    }

    fn add_members(&mut self) -> Result<()> {
        let mut validators = self.context.get_active_validators();
        if self.anchor.is_none() {
            validators.end = self.context.layout.plan.get_founder_count().into();
        }
        for validator in
            (self.next_validator..validators.end).filter(|validator| self.deployment.is_local(*validator))
        {
            let mut member = Member::new(&self.context, &self.deployment, validator, &self.program)?;
            // A leaver is restarted only to erase its share, which an empty disk does not hold.
            if validator < validators.start && !member.entry.data_directory.exists() {
                continue;
            }
            if let Some(anchor) = &self.anchor {
                self.deployment.install_anchor(validator, anchor)?;
            }
            for (fault, trigger) in self.context.scenario.faults.iter().zip(&self.triggers) {
                if trigger.active_indices.iter().flatten().any(|index| *index == member.index) {
                    member.start_action(fault.action)?;
                }
            }
            self.members.insert(validator, member);
        }
        if self.next_validator < validators.end {
            self.next_validator = validators.end;
            self.update_link_faults()?;
        }
        Ok(())
    }

    pub(super) fn poll_fault(&mut self, number: usize) -> Result<()> {
        let context = Arc::clone(&self.context);
        let fault = &context.scenario.faults[number];
        let action = fault.action;
        if let Some(indices) = self.triggers[number].poll_end(&context, fault) {
            context.recorder.record_event(Event::FaultEnded { fault: number });
            self.select_members(&indices)
                .iter_mut()
                .try_for_each(|member| member.end_action(&context, action))?;
            self.apply_fault_change(action, &indices)?;
        }
        if let Some(indices) = self.triggers[number].poll_start(&context, &self.resolver, number) {
            self.select_members(&indices).iter_mut().try_for_each(|member| member.start_action(action))?;
            self.apply_fault_change(action, &indices)?;
            let mut members = self.select_members(&indices);
            let indices = members.iter().map(|member| member.index).collect();
            context.recorder.record_event(Event::FaultStarted {
                fault: number,
                action,
                stall: fault.stall,
                indices,
            });
            if let Action::Kill { disk } = action {
                members.par_iter_mut().try_for_each(|member| member.damage_disk(&context, disk))?;
                if fault.target == TARGET_ALL && context.get_progress().height > 0 {
                    self.record_census(format!("kill-{number}.{}", self.triggers[number].occurrence_count));
                }
            }
        }
        Ok(())
    }

    /// Updates the links and polls after `action` has started or ended for the members at `indices`.
    fn apply_fault_change(&mut self, action: Action, indices: &[usize]) -> Result<()> {
        if let Some(shaper) = self.shaper.as_mut().filter(|_| action.is_packet_fault()) {
            let faults = self.context.scenario.faults.iter().zip(&self.triggers);
            return shaper.set_faults(faults.flat_map(|(fault, trigger)| {
                trigger.active_indices.iter().flatten().map(|index| (fault.action, *index))
            }));
        }
        self.update_link_faults()?;
        self.restart_share_polls(indices);
        Ok(())
    }

    /// Ends the polls of the members at `indices`, and starts new ones for those without a fault.
    fn restart_share_polls(&mut self, indices: &[usize]) {
        for (&validator, member) in self.members.iter().filter(|(_, member)| indices.contains(&member.index))
        {
            self.share_polls.remove(&validator);
            self.erasure_watches.remove(&validator);
            if member.is_healthy() {
                let poll = measure_share_recovery(
                    Arc::clone(&self.context),
                    validator,
                    member.entry.client_url.clone(),
                );
                self.share_polls.insert(validator, AbortOnDropHandle::new(tokio::spawn(poll)));
            }
        }
    }

    fn select_members(&mut self, indices: &[usize]) -> Vec<&mut Member> {
        self.members
            .values_mut()
            .filter(|member| !member.is_retired && indices.contains(&member.index))
            .collect()
    }

    /// Rewrites the link faults of every validator that one can target.
    fn update_link_faults(&self) -> Result<()> {
        let scenario = &self.context.scenario;
        if !scenario.faults.iter().any(|fault| fault.action.is_link_fault()) {
            return Ok(());
        }
        let plan = self.deployment.get_plan();
        let get_peer = |validator| {
            Ok((
                plan.get_member_index(validator).into(),
                self.deployment.get_identity(validator)?.transport_key,
            ))
        };
        let peers: Vec<(usize, PeerId)> = (0..self.next_validator).map(get_peer).collect::<Result<_>>()?;
        for member in self.members.values().filter(|member| scenario.has_altered_links(member.index)) {
            let mut faults = LinkFaults::default();
            for (fault, trigger) in scenario.faults.iter().zip(&self.triggers) {
                let Some(indices) =
                    trigger.active_indices.as_ref().filter(|indices| indices.contains(&member.index))
                else {
                    continue;
                };
                for (_, peer) in peers.iter().filter(|(index, _)| !indices.contains(index)) {
                    match fault.action {
                        Action::Partition { direction } => {
                            faults
                                .blocked_senders
                                .extend((direction != Direction::Outbound).then_some(*peer));
                            faults
                                .blocked_recipients
                                .extend((direction != Direction::Inbound).then_some(*peer));
                        }
                        Action::Delay { delay_ms } => *faults.delays_ms.entry(*peer).or_default() += delay_ms,
                        _ => {}
                    }
                }
            }
            member.set_link_faults(&faults)?;
        }
        Ok(())
    }

    fn retire_leavers(&mut self) -> Result<()> {
        let now_ms = get_time_ms();
        for (validator, is_retired) in self.retirement_polls.try_join_next().transpose()?.unwrap_or_default()
        {
            let member = self.members.get_mut(&validator).expect("members are never removed");
            // A fault since the poll may have restored the secrets that the polled process had erased.
            let polled_at_ms = self.next_retirement_poll_ms - RETIREMENT_POLL_INTERVAL_MS;
            if !member.is_running() || member.running_since_ms > polled_at_ms {
                continue;
            }
            let is_overdue = now_ms > member.running_since_ms.max(self.sharing.1) + RETIREMENT_TIMEOUT_MS;
            if is_overdue && !is_retired && member.is_healthy() {
                self.context
                    .recorder
                    .record_event(Event::Failure(format!("leaver {validator} did not retire")));
            }
            if is_retired || (is_overdue && member.is_healthy()) || !member.is_honest {
                member.retire(&self.context)?;
            }
        }
        if self.retirement_polls.is_empty() && now_ms >= self.next_retirement_poll_ms {
            self.next_retirement_poll_ms = now_ms + RETIREMENT_POLL_INTERVAL_MS;
            let leavers = self.members.range(..self.context.get_active_validators().start);
            let endpoints = (leavers.filter(|(_, member)| member.is_running()))
                .map(|(validator, member)| Ok((*validator, member.entry.client_url.parse()?)));
            self.retirement_polls.spawn(poll_retirements(endpoints.collect::<Result<_>>()?));
        }
        Ok(())
    }

    fn record_census(&self, label: String) {
        let members = self.members.values().filter(|member| member.entry.data_directory.exists());
        let disks: Vec<_> =
            members.map(|member| (member.validator as usize, member.entry.data_directory.clone())).collect();
        let mut census = Census::take(&self.program, &disks);
        census.errors.retain(|(validator, _)| !self.members[&(*validator as u32)].has_corrupt_disk());
        self.context.recorder.record_event(Event::Census { label, census });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        runner::{Layout, Part, PartOptions},
        scenario::Scenario,
    };

    /// Returns whether a member is retired by an answer that precedes `apply_fault`.
    async fn is_retired_after(apply_fault: fn(&mut Member, &Context)) -> bool {
        let directory = tempfile::tempdir().unwrap();
        let scenario: Scenario =
            toml::from_str("description = ''\nseed = 1\nrounds = 1\ncommittee.validators = 4").unwrap();
        let mut part = Part::new(PartOptions {
            hosts: Layout::format_local_hosts(&scenario, "127.0.0.1"),
            scenario,
            base_port: 10_000,
            address: "127.0.0.1".into(),
            is_distributed: false,
            chain_start_ms: None,
            directory: directory.path().join("host"),
            output_directory: directory.path().to_owned(),
            // No call notices its exit, so it counts as running.
            program: "true".into(),
        })
        .unwrap();
        part.tasks.abort_all();
        let supervisor = part.supervisor.as_mut().unwrap();
        supervisor.add_members().unwrap();
        let member = supervisor.members.get_mut(&0).unwrap();
        member.supervise_process(&part.context).unwrap();
        member.running_since_ms -= RETIREMENT_POLL_INTERVAL_MS;
        supervisor.next_retirement_poll_ms = member.running_since_ms + RETIREMENT_POLL_INTERVAL_MS;
        let poll = supervisor.retirement_polls.spawn(async { vec![(0, true)] });
        while !poll.is_finished() {
            tokio::task::yield_now().await;
        }
        apply_fault(member, &part.context);
        supervisor.retire_leavers().unwrap();
        supervisor.members[&0].is_retired
    }

    #[tokio::test]
    async fn poll_retires_only_the_process_that_answered_it() {
        assert!(is_retired_after(|_, _| {}).await);
        assert!(
            !is_retired_after(|member, context| member.damage_disk(context, DiskDamage::Intact).unwrap())
                .await
        );
        let restart_member = |member: &mut Member, context: &Context| {
            member.damage_disk(context, DiskDamage::Intact).unwrap();
            member.supervise_process(context).unwrap();
        };
        assert!(!is_retired_after(restart_member).await);
    }
}
