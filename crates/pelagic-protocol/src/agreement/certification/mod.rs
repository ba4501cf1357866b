//! Runs agreement at every open position: routes its messages, and steps the consensus, the signer and the collector.
//!
//! ```text
//! block:      vote -> vote quorum -> partial signature -> certificate -> partial receipt -> final certificate
//! log entry:  endorsement quorum -> vote -> vote quorum -> commit -> decision
//! ```

mod admission;
mod branches;
mod pacemaker;
mod position_state;
mod repair;
mod variants;
mod vote_queue;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use admission::{Admission, compute_run_length};
use branches::{find_extended_candidate, find_followed_value, list_children};
use pelagic_certificate::{Certificate, MAX_COMMITTEE_SIZE};
use pelagic_safety::finality::OutcomeStatus;
use pelagic_types::bytes::Hash;
use pelagic_types::committee::Committee;
use pelagic_types::identifiers::{Height, InstanceId, PeerId, Position, View};
use pelagic_types::message::{
    AgreementMessage, Announcement, Hint, MAX_SOURCE_COUNT, Outcome, WireCertificate,
};
use pelagic_types::misbehavior::Misbehavior;
use pelagic_types::report::{HeightDelay, Step};
use pelagic_types::statement::Value;
use position_state::PositionState;
use vote_queue::VoteQueue;

use crate::agreement::collector::Collector;
use crate::agreement::consensus::{Instance, Proposal, StableProposer, ViewId};
use crate::agreement::overload::{has_standing_queue, is_backlogged, is_overloaded};
use crate::ceremony::reconfiguration::list_entry_candidates;
use crate::context::Context;
use crate::io::Event;
use crate::replica::{Replica, VerifiedOutcome};
use crate::timer::Timer;

/// An endorsement quorum, a vote quorum and the proof of a view.
const MAX_ATTACHED_OUTCOMES: usize = 3;
/// How many higher heights join a retry. It bounds the load on a queue, so it is not a time.
const JOINING_HEIGHT_COUNT: u64 = 2;
/// In a shorter backlog, too few outcomes arrive together to verify faster in a batch than with their hints.
const MIN_BATCHED_BACKLOG: u64 = 16;
/// The depth until this process has seen its collectors work. Without standing collectors, each costs several times more.
const FIRST_DEPTH: u64 = 4;

#[derive(Default)]
pub(crate) struct Certifier {
    collector: Collector,
    positions: BTreeMap<Position, PositionState>,
    deferred: BTreeMap<PeerId, VecDeque<AgreementMessage>>,
    stable_proposer: StableProposer,
    final_height: Height,
    /// When `final_height` last rose.
    finalized_at: Duration,
    admission: Admission,
    /// The heights whose blocks have waited outside the pipeline for a view change.
    delayed_heights: BTreeSet<Height>,
    /// The final height when this process first could sign.
    recovered_height: Option<Height>,
    /// Whether the committee had standing collectors then, and so has kept running.
    has_found_collectors: bool,
    /// The outcomes of the last batch of messages, by position and step, until their messages are handled.
    verified_outcomes: BTreeMap<(Position, Step), VerifiedOutcome>,
    /// Certificates of long final heights, with their senders.
    unaudited: Vec<(PeerId, Certificate)>,
}

impl Certifier {
    pub fn get_collector(&self) -> &Collector {
        &self.collector
    }

    /// Returns whether `peer` has been sent a vote of view 0 at `height`, until [`Self::close_positions`] closes that.
    pub fn has_sent_first_vote(&self, height: Height, peer: &PeerId) -> bool {
        let state = self.positions.get(&Position::Height(height));
        state.is_some_and(|state| state.first_vote_recipients.contains(peer))
    }

    /// Returns whether no height is in progress.
    pub fn is_idle(&self) -> bool {
        self.positions.is_empty()
    }

    pub fn count_open_positions(&self) -> usize {
        self.positions.len()
    }

    pub fn take_unaudited(&mut self) -> Vec<(PeerId, Certificate)> {
        std::mem::take(&mut self.unaudited)
    }

    /// Verifies the outcomes in `messages` together, before [`Self::handle_message`] takes in each.
    pub fn verify_batch<'a>(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        messages: impl Iterator<Item = &'a AgreementMessage>,
    ) {
        let outcomes = messages.filter_map(|message| match message {
            AgreementMessage::Outcome { outcome, hint } => Some((outcome.clone(), hint.is_some())),
            AgreementMessage::Signature { subject, .. } => Some((subject.to_outcome()?, false)),
            _ => None,
        });
        let verified = replica.verify_outcomes(context, outcomes).into_iter().map(|verified| {
            let outcome = verified.to_outcome();
            ((outcome.get_position(), outcome.get_step()), verified)
        });
        self.verified_outcomes = verified.collect();
    }

    /// Takes in a `message` from a member or joiner.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        sender: PeerId,
        message: AgreementMessage,
    ) -> Result<(), Misbehavior> {
        let position = message.get_position();
        if is_premature(replica, &message) {
            let messages = self.deferred.entry(sender).or_default();
            messages.truncate(
                context.height_limits.compute_deferral_limit(context.get_certifying_committee().get_size())
                    - 1,
            );
            messages.push_front(message.clone());
        }
        // A message above the window is handled now as well, since its certificates show what to fetch.
        if awaits_log(replica, &message) {
            return Ok(());
        }
        let epoch = if replica.is_open(position) { replica.find_epoch(position) } else { None };
        let sender_index = epoch.and_then(|epoch| {
            self.collector.open_position(context, position, &epoch.committee);
            epoch.committee.find_index(&sender)
        });
        match message {
            AgreementMessage::Outcome { outcome, hint } => {
                let (step, status) = (outcome.get_step(), replica.classify_outcome(&outcome));
                if sender_index.is_none() || status != OutcomeStatus::Variant {
                    self.handle_outcome(context, replica, sender, outcome, hint)?;
                    match status {
                        OutcomeStatus::New => {
                            self.collector.record_first_copy(context, position, step, sender)
                        }
                        _ => self.collector.record_further_copy(context, position, step, sender),
                    }
                    return Ok(());
                }
                if let Outcome::Certificate(WireCertificate(certificate)) = &outcome {
                    context.report_event(Event::Variant { height: certificate.body.height });
                }
                self.collector.record_variant(context, position, step, sender);
                self.positions.entry(position).or_default().variants.insert_variant(sender, outcome);
            }
            AgreementMessage::Signature { subject, signature, outcomes, sources, is_retry } => {
                Misbehavior::check_count("sources", sources.len(), MAX_SOURCE_COUNT)?;
                if !subject.is_well_formed(replica.find_epoch(position).map(|epoch| &*epoch.committee)) {
                    return Err(Misbehavior::InvalidSubject);
                }
                self.handle_attachments(context, replica, sender, outcomes)?;
                self.handle_attachments(context, replica, sender, Vec::from_iter(subject.to_outcome()))?;
                if is_retry && sender != context.own_peer {
                    self.send_newest_outcomes(context, replica, position, sender, subject.to_outcome());
                    self.collector.offer_outcomes(context, [sender], position, subject.get_step());
                }
                if let Some(index) = sender_index {
                    self.collector.record_sources(
                        context,
                        position,
                        subject.get_step(),
                        index,
                        &sources,
                        is_retry,
                    );
                    self.collector.add_signature(context, index, subject, signature);
                } else if let Some(epoch) = replica.find_epoch(position)
                    && position <= Position::Height(self.final_height)
                {
                    self.collector.record_late_sources(context, &epoch.committee, &subject, sender, &sources);
                }
                return Ok(());
            }
            AgreementMessage::Backup { draw, ticket, .. } => {
                let Some(index) = sender_index else { return Ok(()) };
                self.collector.handle_backup(context, position, index, draw, ticket);
            }
            AgreementMessage::ViewEntry { outcomes, .. } => {
                return self.handle_attachments(context, replica, sender, outcomes);
            }
            AgreementMessage::Proposal { instance, view, ticket, value, outcomes } => {
                let Some(index) = sender_index else { return Ok(()) };
                let proposal = Proposal::new(ViewId { instance, view }, ticket, value, &outcomes);
                self.positions.entry(position).or_default().consensus.handle_proposal(index, proposal);
                self.handle_attachments(context, replica, sender, outcomes)?;
            }
        }
        context.trigger_timer(Timer::Agreement);
        Ok(())
    }

    /// Takes in the `announcement` of a standing collector.
    pub fn handle_announcement(
        &mut self,
        context: &mut Context,
        sender: PeerId,
        announcement: Announcement,
    ) -> Result<(), Misbehavior> {
        if let Some(voters) = announcement.lead.as_ref().and_then(|lead| lead.voters.as_ref()) {
            Misbehavior::check_count("bitmap", voters.bitmap.len(), MAX_COMMITTEE_SIZE.div_ceil(8).into())?;
        }
        self.collector.handle_announcement(context, sender, announcement);
        Ok(())
    }

    /// Takes in `outcome` if it is the first of its step.
    pub fn handle_outcome(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        sender: PeerId,
        outcome: Outcome,
        hint: Option<Box<Hint>>,
    ) -> Result<(), Misbehavior> {
        match (replica.classify_outcome(&outcome), outcome) {
            (OutcomeStatus::New, outcome) => {
                let outcome =
                    match self.verified_outcomes.remove(&(outcome.get_position(), outcome.get_step())) {
                        Some(verified) if verified.to_outcome() == outcome => verified,
                        _ => replica.verify_outcome(context, outcome, hint.as_deref())?,
                    };
                self.adopt_outcome(context, replica, outcome, hint, Some(sender));
            }
            (OutcomeStatus::Variant, outcome) => {
                self.collector.include_all_members(context, outcome.get_position())
            }
            (OutcomeStatus::Historical, Outcome::Certificate(certificate)) => {
                self.unaudited.push((sender, certificate.0))
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns whether an open position has needed more than one retry.
    pub fn is_stalled(&self) -> bool {
        self.positions.values().any(PositionState::is_stalled)
    }

    /// Returns whether the retries of the lowest height have brought no answer, and no queue explains that.
    pub fn is_unanswered(&self, context: &Context) -> bool {
        self.find_lowest_state().is_some_and(PositionState::has_failed_attempt)
            && !self.collector.is_source_waiting(context, Position::Height(self.final_height + 1))
            && !is_overloaded(context)
    }

    /// Returns whether a queue or a slow signer delays finality, so that second copies would only add to its load.
    pub fn is_short_of_capacity(&self, context: &Context) -> bool {
        self.collector.is_saturated()
            || self.collector.has_slow_signer(context.now)
            || has_standing_queue(context)
    }

    fn find_lowest_state(&self) -> Option<&PositionState> {
        self.positions.get(&Position::Height(self.final_height + 1))
    }

    /// Sends `peer` again what its previous connection may have lost. A queue may have closed that, and a whole backlog
    /// would then close the next one, so the higher heights follow as the lower ones become final (C10).
    pub fn handle_reconnection(&mut self, context: &mut Context, replica: &Replica, peer: PeerId) {
        self.collector.repeat_announcements(context, peer);
        let max_height = self.find_max_repeated_height(context);
        for position in Vec::from_iter(self.positions.keys().copied()) {
            self.positions.entry(position).and_modify(|state| state.record_reconnection(peer));
            if self.collector.handle_reconnection(context, position, peer)
                && !matches!(position, Position::Height(height) if height > max_height)
            {
                self.send_newest_outcomes(context, replica, position, peer, None);
            }
        }
        context.trigger_timer(Timer::Agreement);
    }

    /// Returns the highest height whose signatures are repeated. A repetition above it would only lengthen a queue, which
    /// the probes do not show if none gets through.
    fn find_max_repeated_height(&self, context: &Context) -> Height {
        let lacks_votes = |state: &PositionState| state.is_stalled() && state.find_vote_times().is_none();
        let is_queued = context.is_lagging() && self.find_lowest_state().is_some_and(lacks_votes)
            || self.collector.is_saturated();
        self.final_height + if is_queued { 1 + JOINING_HEIGHT_COUNT } else { u64::MAX }
    }

    /// Makes the next pass sign the receipts again, as far as S6 and S7 allow.
    pub fn forget_receipts(&mut self) {
        self.positions.values_mut().for_each(PositionState::forget_receipts);
    }

    /// Forgets the positions that are final or decided, after the ledger or the control log has advanced.
    pub fn close_positions(&mut self, context: &mut Context, replica: &mut Replica) {
        let final_height = replica.get_ledger().get_final_height();
        if final_height != self.final_height {
            self.admission.record_finalization(context, self.final_height);
            (self.final_height, self.finalized_at) = (final_height, context.now);
        }
        replica.prune_decided();
        for (position, position_state) in
            self.positions.extract_if(.., |position, _| !replica.is_open(*position))
        {
            if let Position::Height(Height(height)) = position {
                let (collectors, step_durations) = (
                    self.collector.list_open_targets(context, position),
                    position_state.measure_steps(context.now),
                );
                context.report_event(Event::HeightFinal { height, collectors, step_durations });
            }
        }
        self.collector.close_positions(context, |position| replica.is_open(*position));
        self.collector.retain_sharings(replica.get_certifying_epoch().get_live_sharings());
        [Timer::Collection, Timer::Agreement, Timer::Control]
            .into_iter()
            .for_each(|timer| context.trigger_timer(timer));
    }

    /// Reports what the lowest open height awaits, if it is slow.
    pub fn report_delay(&mut self, context: &mut Context, replica: &Replica) {
        let height = self.final_height + 1;
        let position = Position::Height(height);
        let state = self.positions.get_mut(&position);
        if let Some((step, duration)) =
            state.and_then(|state| state.poll_delay(context, replica, self.finalized_at))
        {
            let delay = HeightDelay {
                step,
                waited_ms: duration.as_millis() as u64,
                collectors: self.collector.list_open_targets(context, position),
                missing_members: self.collector.list_missing_signers(position, step),
            };
            context.report_event(Event::HeightDelayed { height: height.0, delay });
        }
    }

    /// Takes in the messages that arrived before the control log or the window had reached their position (C14).
    pub fn replay_deferred(&mut self, context: &mut Context, replica: &mut Replica) {
        let final_height = replica.get_ledger().get_final_height();
        for (sender, messages) in std::mem::take(&mut self.deferred) {
            if context.admitted_peers.binary_search(&sender).is_err() {
                continue;
            }
            let is_final = |position| matches!(position, Position::Height(height) if height <= final_height);
            let (premature, due): (VecDeque<_>, VecDeque<_>) = messages
                .into_iter()
                .filter(|message| !is_final(message.get_position()))
                .partition(|message| is_premature(replica, message));
            self.deferred.extend((!premature.is_empty()).then_some((sender, premature)));
            if let Err(misbehavior) = due
                .into_iter()
                .rev()
                .try_for_each(|message| self.handle_message(context, replica, sender, message))
            {
                context.report_misbehavior(sender, misbehavior);
            }
        }
    }

    /// Combines the next result that is complete.
    pub fn advance_collections(&mut self, context: &mut Context, replica: &mut Replica) {
        if let Some((outcome, hint)) = self.collector.poll_outcome(context, replica) {
            let (position, step) = self.adopt_outcome(context, replica, outcome, hint, None);
            self.collector.record_first_copy(context, position, step, context.own_peer);
            context.trigger_timer(Timer::Collection);
        } else {
            self.collector.repair_steps(context);
        }
    }

    /// Votes and signs along the branch that this validator follows, and at the head of the control log.
    pub fn advance_agreement(&mut self, context: &mut Context, replica: &mut Replica) {
        if !replica.get_signer().can_sign_at(Position::Height(replica.get_ledger().get_final_height() + 1)) {
            return;
        }
        self.advance_heights(context, replica);
        self.advance_log_head(context, replica);
    }

    /// Decides whether finality lags. Returns the depth, and how many heights of it are open (C9).
    fn admit_heights(&mut self, context: &mut Context, replica: &Replica) -> (u64, u64) {
        let final_height = replica.get_ledger().get_final_height();
        let limits = context.height_limits;
        let admitted_depth = self.admission.compute_depth(context, final_height);
        // Short rounds fill the pipeline long before `lag_depth`, and its timers must then follow the queue (C10).
        let max_pending_count = if context.is_lagging() { limits.steady_depth } else { limits.lag_depth }
            .min(admitted_depth.max(limits.min_pipeline_depth));
        let max_count = (max_pending_count + 1).max(limits.window_size);
        let pending_count = replica.get_blocks().measure_branches(final_height + 1, max_count);
        let is_lagging = pending_count > max_pending_count;
        context.set_lagging(is_lagging);
        self.collector.update_saturation(context);
        if self.recovered_height.is_none() {
            self.has_found_collectors =
                self.collector.has_standing_collector(context.get_certifying_committee());
        }
        let has_collectors = self.has_found_collectors
            && self.find_lowest_state().is_some_and(|state| state.find_vote_times().is_some());
        // A recovery can end below heights that were final before it.
        let is_first_height = final_height
            <= *self.recovered_height.get_or_insert(replica.get_ledger().get_highest_final_height());
        let run_length = if is_lagging {
            compute_run_length(replica.get_schedule().round_interval, pending_count, admitted_depth)
        } else {
            1
        };
        context.set_batching(is_lagging && pending_count >= MIN_BATCHED_BACKLOG);
        let pipeline_depth = match is_first_height && !has_collectors {
            true if is_lagging => 1,
            true => admitted_depth.min(FIRST_DEPTH),
            false => self.admission.admit_runs(final_height, admitted_depth, pending_count, run_length),
        };
        (admitted_depth, pipeline_depth)
    }

    /// Applies C9.
    fn advance_heights(&mut self, context: &mut Context, replica: &mut Replica) {
        let (final_height, limits) = (replica.get_ledger().get_final_height(), context.height_limits);
        let (admitted_depth, pipeline_depth) = self.admit_heights(context, replica);
        let max_repeated_height = self.find_max_repeated_height(context);
        let mut votes = VoteQueue::new(admitted_depth.saturating_sub(limits.min_pipeline_depth));
        let mut parent = replica.get_ledger().find_certified_value(final_height);
        let (mut is_parent_signable, mut has_switched_branch, mut is_joint_retry) = (true, false, false);
        let mut has_failed_ancestor = false;
        // The blocks of one height on the other branches of forks that have no quorum.
        let mut siblings = Vec::new();
        self.delayed_heights.retain(|height| *height > final_height);
        for depth in 1..=limits.window_size {
            let height = final_height + depth;
            let certified = replica.get_ledger().find_certified_value(height);
            let parent_hash = match parent.map(|parent| parent.hash).or(certified.map(|value| value.parent)) {
                _ if height.0 == replica.get_schedule().first_height => Hash::ZERO,
                Some(hash) => hash,
                None if height > replica.get_ledger().get_highest_certified_height() => break,
                None => continue,
            };
            let id = InstanceId::Block { height, parent: parent_hash };
            let mut candidates = Vec::new();
            let is_admitted =
                votes.has_room() || replica.get_signer().get_state(&id).rules.get_vote().is_some();
            if depth <= pipeline_depth
                && is_admitted
                && height > replica.get_ledger().get_highest_final_height()
            {
                candidates = replica.get_blocks().list_candidates(id, parent.map(|parent| parent.round));
            }
            if candidates.len() > 1 {
                votes.record_fork();
            }
            siblings = match certified.is_none() && !candidates.is_empty() {
                true => list_children(replica, height, &siblings),
                false => Vec::new(),
            };
            let extended_candidate = find_extended_candidate(context, replica, height, &candidates);
            if let Some(committee) = &find_active_committee(replica, &id, &candidates) {
                let instance = Instance {
                    id,
                    committee,
                    candidates: candidates.clone(),
                    is_parent_signable,
                    has_failed_ancestor,
                    is_above_fork: votes.has_fork(),
                    is_vote_late: has_switched_branch || self.delayed_heights.contains(&height),
                    queued_until: votes.get_queued_until(),
                };
                let (state, collector) =
                    (self.positions.entry(id.get_position()).or_default(), &mut self.collector);
                state.open_position(context, collector, &instance);
                state.allow_repetitions(height <= max_repeated_height);
                state.run_consensus(context, replica, collector, &instance, &mut self.stable_proposer);
                if let Some((opened_at, quorum_at)) = state.find_vote_times() {
                    votes.record_quorum(context, opened_at, quorum_at);
                } else if certified.is_none() {
                    votes.record_wait(context);
                }
                let has_expired =
                    depth == 1 && state.poll_retry(context, replica, collector, self.finalized_at);
                state.poll_source_timeout(context, collector, depth == 1);
                let is_retry = has_expired || is_joint_retry && depth <= 1 + JOINING_HEIGHT_COUNT;
                state.send_signatures(context, replica, collector, &instance, &siblings, is_retry);
                is_joint_retry |= has_expired
                    && !is_backlogged(context)
                    && !collector.is_source_waiting(context, id.get_position());
            }
            parent = certified.or_else(|| find_followed_value(replica, &id, &candidates, extended_candidate));
            has_switched_branch = candidates.first().is_some_and(|first| Some(*first) != parent);
            let state = replica.get_signer().get_state(&id);
            if certified.is_none() && state.iterate_quorum_values().next().is_none() {
                siblings.extend(candidates.into_iter().filter(|value| Some(*value) != parent));
            }
            if state.rules.get_view() > View(0) {
                votes.record_fork();
            }
            has_failed_ancestor =
                certified.is_none() && (has_failed_ancestor || state.rules.get_view() > View(1));
            // Each further `pipeline_depth` heights of a burst of forks would otherwise add `vote_timeout` again.
            let delayed_height = height + admitted_depth;
            if state.rules.get_view() > View(0)
                && !replica.get_blocks().get_blocks(delayed_height).is_empty()
                && !is_overloaded(context)
            {
                self.delayed_heights.insert(delayed_height);
            }
            is_parent_signable = certified.is_some()
                || is_parent_signable
                    && state.get_current_quorum().is_some()
                    && state.rules.get_extensible_value() == parent;
        }
    }

    /// Log entries run concurrently with heights, so they have no incumbent, and their retries wait for no height.
    fn advance_log_head(&mut self, context: &mut Context, replica: &mut Replica) {
        let (id, next_height) =
            (InstanceId::Entry(replica.get_log().get_head()), replica.get_ledger().get_final_height() + 1);
        let candidates = list_entry_candidates(
            replica.get_log(),
            replica.get_schedule(),
            next_height,
            replica.get_preferences().is_carry_over_deferred,
        );
        let Some(committee) = &find_active_committee(replica, &id, &candidates) else { return };
        let instance = Instance {
            id,
            committee,
            candidates,
            is_parent_signable: true,
            has_failed_ancestor: false,
            is_above_fork: false,
            is_vote_late: false,
            queued_until: Duration::ZERO,
        };
        let (state, collector) = (self.positions.entry(id.get_position()).or_default(), &mut self.collector);
        state.open_position(context, collector, &instance);
        state.allow_repetitions(true);
        state.run_consensus(context, replica, collector, &instance, &mut StableProposer::default());
        let has_expired = state.poll_retry(context, replica, collector, Duration::ZERO);
        state.send_signatures(context, replica, collector, &instance, &[], has_expired);
    }

    fn handle_attachments(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        sender: PeerId,
        outcomes: Vec<Outcome>,
    ) -> Result<(), Misbehavior> {
        Misbehavior::check_count("outcomes", outcomes.len(), MAX_ATTACHED_OUTCOMES)?;
        outcomes
            .into_iter()
            .try_for_each(|outcome| self.handle_outcome(context, replica, sender, outcome, None))
    }

    /// Sends `peer` this validator's newest outcomes at `position`, except the one that it is `known` to have (C4).
    fn send_newest_outcomes(
        &self,
        context: &mut Context,
        replica: &Replica,
        position: Position,
        peer: PeerId,
        known: Option<Outcome>,
    ) {
        let instance = self.positions.get(&position).and_then(PositionState::get_instance);
        for outcome in replica.list_newest_outcomes(position, instance) {
            if Some(&outcome) != known.as_ref() {
                context.send_message([peer], outcome);
            }
        }
    }

    /// Applies the first result of a step, from `sender` or from this validator's collector, and passes it on (C3).
    fn adopt_outcome(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        outcome: VerifiedOutcome,
        hint: Option<Box<Hint>>,
        sender: Option<PeerId>,
    ) -> (Position, Step) {
        let message = outcome.to_outcome();
        let (position, step) = (message.get_position(), message.get_step());
        self.collector.broadcast_outcome(context, message, hint);
        replica.apply_outcome(outcome, sender);
        context.trigger_timer(Timer::Agreement);
        if !replica.is_open(position) {
            context.trigger_timer(Timer::Control);
        }
        (position, step)
    }
}

/// Returns whether only a longer control log can verify `message`.
fn awaits_log(replica: &Replica, message: &AgreementMessage) -> bool {
    replica.is_ahead(message.get_position())
        && !matches!(message, AgreementMessage::Outcome { outcome: Outcome::Certificate(_), .. })
}

/// Returns whether the control log or the window has yet to reach the position of `message`.
fn is_premature(replica: &Replica, message: &AgreementMessage) -> bool {
    let ledger = replica.get_ledger();
    let is_above_window = |height| height > ledger.get_final_height() && !ledger.is_in_window(height);
    awaits_log(replica, message)
        || matches!(message.get_position(), Position::Height(height) if is_above_window(height))
}

/// Returns the committee of `instance`, if this validator signs as its member and the instance has a value waiting.
fn find_active_committee(
    replica: &Replica,
    instance: &InstanceId,
    candidates: &[Value],
) -> Option<Arc<Committee>> {
    let (position, state) = (instance.get_position(), replica.get_signer().get_state(instance));
    let is_waiting = !candidates.is_empty()
        || state.timeout_quorum.is_some()
        || state.highest_quorum.is_some()
        || state.rules.get_vote().is_some()
        || replica.find_certified(position).is_some();
    let epoch = replica.find_epoch(position)?;
    let is_signer = epoch.own_index.is_some() && replica.get_signer().can_sign_at(position);
    (is_waiting && is_signer && replica.is_open(position)).then(|| epoch.committee.clone())
}
