//! Joiners, rosters and leavers.
//!
//! The supervisor learns which committee sits from the `committee_root` of verified certificates, so
//! the supervisors of several hosts agree without talking to each other. In the first heights of
//! each epoch it starts the next joiners, and then submits their roster. After a carry-over the root is
//! unchanged, and it submits the same roster for the following epoch.

use anyhow::{Result, bail};
use pelagic_certificate::CertificateBody;
use pelagic_client::Endpoint;
use pelagic_protocol::compute_committee_root;

use super::{Event, MemberChange, Supervisor};
use crate::link::RosterRequest;
use crate::observer::{Delivery, order_for_failover};

/// A joiner connects to every member, so starting all at once would delay finality by seconds on a shared machine.
/// They are started within the first `epoch_length / JOINING_PERIOD_DIVISOR` heights, at least one per height.
const JOINING_PERIOD_DIVISOR: u64 = 4;

impl Supervisor {
    pub(super) async fn handle_delivery(
        &mut self,
        Delivery { certificate, unix_time }: Delivery,
    ) -> Result<()> {
        let body = certificate.body.clone();
        self.feeder.follow_certificate(&body);
        let previous_body = self.last_body.replace(body.clone());
        let is_new_epoch =
            previous_body.as_ref().is_none_or(|previous_body| previous_body.epoch != body.epoch);
        let handoff_count = if is_new_epoch { self.find_handoff_count(&body)? } else { None };
        if let Some(previous_body) = previous_body.filter(|_| is_new_epoch) {
            let (plan, previous_count) = (self.deployment.get_plan(), self.state.handoff_count);
            let committee = plan.get_committee(handoff_count.unwrap_or(previous_count));
            self.report_event(Event::EpochStarted {
                epoch: body.epoch,
                change: MemberChange {
                    member_count: body.committee_size.into(),
                    ..MemberChange::new(plan.get_committee(previous_count), committee)
                },
                is_carry_over: previous_body.transcript_root == body.transcript_root,
            });
        }
        let latency_ms = self.get_clock().map(|clock| clock.compute_latency_ms(body.round, unix_time));
        self.report_event(Event::Certified { certificate, latency_ms });
        if let Some(handoff_count) =
            handoff_count.or(self.has_pending_joiners.then_some(self.state.handoff_count))
        {
            self.prepare_handoff(&body, handoff_count).await?;
        }
        Ok(())
    }

    /// Returns how many planned handoffs lead to the committee of `body`; `None` without churn.
    fn find_handoff_count(&self, body: &CertificateBody) -> Result<Option<u32>> {
        let plan = self.deployment.get_plan();
        if !plan.has_rosters() {
            return Ok(None);
        }
        // With an unlimited plan this is the only host, so at most one handoff can have gone unseen.
        for handoff_count in
            self.state.handoff_count..=plan.handoff_count.unwrap_or(self.state.handoff_count + 1)
        {
            if compute_committee_root(&self.deployment.get_roster(handoff_count)?).0 == body.committee_root {
                return Ok(Some(handoff_count));
            }
        }
        bail!(
            "the committee of epoch {} is not in the plan; submit your own rosters only with churn 0",
            body.epoch
        )
    }

    /// Starts the joiners that are due at the height of `body`, and submits the roster after the last.
    async fn prepare_handoff(&mut self, body: &CertificateBody, handoff_count: u32) -> Result<()> {
        let (plan, next_epoch) = (self.deployment.get_plan().clone(), body.epoch + 1);
        let (committee, next_committee) =
            (plan.get_committee(handoff_count), plan.get_committee(handoff_count + 1));
        if self.state.handoff_count != handoff_count {
            self.state.handoff_count = handoff_count;
            self.publish_endpoints()?;
        }
        let is_missing =
            |&validator: &u32| self.deployment.is_local(validator) && !self.nodes.contains_node(validator);
        let pending: Vec<u32> = (committee.end..next_committee.end).filter(is_missing).collect();
        let remaining_height_count = (plan.epoch_length / JOINING_PERIOD_DIVISOR)
            .saturating_sub((body.height - plan.first_height) % plan.epoch_length);
        let due = &pending[..pending.len().div_ceil(remaining_height_count.max(1) as usize)];
        let joiners: Vec<u32> = committee.clone().filter(is_missing).chain(due.iter().copied()).collect();
        self.has_pending_joiners = due.len() < pending.len();
        // A leaver that never retired must release its ports when its turn comes again.
        let is_in_conflict =
            |&leaver: &u32| joiners.iter().any(|&joiner| plan.get_ports(joiner) == plan.get_ports(leaver));
        let leavers = self
            .nodes
            .iterate_entries()
            .map(|(validator, _)| validator)
            .filter(|&node| node < committee.start);
        let conflicting_leavers: Vec<u32> = leavers.filter(is_in_conflict).collect();
        self.remove_nodes(&conflicting_leavers).await;
        let started_end = pending.get(due.len()).copied().unwrap_or(next_committee.end);
        for joiner in (committee.end..started_end).filter(|&joiner| self.deployment.is_local(joiner)) {
            self.deployment.bind_identity(joiner)?;
        }
        self.start_nodes(&joiners)?;
        if next_committee != committee && !self.has_pending_joiners {
            let roster = self.deployment.get_roster(handoff_count + 1)?;
            self.feeder.submit_roster(RosterRequest::new(next_epoch, &roster));
            self.report_event(Event::RosterSubmitted {
                epoch: next_epoch,
                change: MemberChange::new(committee, next_committee),
            });
        }
        Ok(())
    }

    pub(super) fn list_leavers(&self) -> Result<Vec<(u32, Endpoint)>> {
        let first_member = self.deployment.get_plan().get_committee(self.state.handoff_count).start;
        let leavers = self.nodes.iterate_entries().filter(|(validator, _)| *validator < first_member);
        leavers.map(|(validator, entry)| Ok((validator, entry.client_url.parse()?))).collect()
    }

    pub(super) async fn retire_nodes(&mut self, polls: Vec<(u32, bool)>) -> Result<()> {
        let validators: Vec<u32> =
            polls.into_iter().filter_map(|(leaver, is_retired)| is_retired.then_some(leaver)).collect();
        if !validators.is_empty() {
            self.remove_nodes(&validators).await;
            self.publish_nodes()?;
            self.report_event(Event::Retired { validators });
        }
        Ok(())
    }

    async fn remove_nodes(&mut self, validators: &[u32]) {
        self.feeder.remove_links(validators);
        self.nodes.remove_nodes(validators).await;
    }

    /// Lists the local members first. Remote validators follow, future ones included, because a host
    /// that was down may be several handoffs behind.
    pub(super) fn publish_endpoints(&self) -> Result<()> {
        let plan = self.deployment.get_plan();
        let committee = plan.get_committee(self.state.handoff_count);
        let planned_end = plan.get_committee(plan.handoff_count.unwrap_or(0)).end.max(committee.end);
        let local_members = committee.clone().filter(|&member| self.deployment.is_local(member));
        let remote_validators =
            (committee.start..planned_end).filter(|&validator| !self.deployment.is_local(validator));
        let local_urls = local_members.map(|member| Ok(self.deployment.get_node_entry(member)?.client_url));
        let remote_urls = remote_validators.map(|validator| plan.get_client_url(validator));
        let urls =
            [local_urls.collect::<Result<_>>()?, remote_urls.collect()].map(order_for_failover).concat();
        let endpoints = urls.iter().map(|url| url.parse());
        self.endpoints.send_replace(endpoints.collect::<Result<_, _>>()?);
        Ok(())
    }
}
