//! This validator as a signer at one position (C2).
//!
//! Each pass derives the signatures of the newest step, and sends each to the targets that have not been sent it.
//! That one rule covers a new step, view, branch, sharing, backup or leader, a reconnection, a retry and a restart.

use std::collections::BTreeSet;
use std::time::Duration;

use pelagic_safety::finality::Epoch;
use pelagic_safety::rules::LAST_EARLY_VIEW;
use pelagic_safety::{Delivery, SigningRequest};
use pelagic_types::bytes::Hash;
use pelagic_types::identifiers::{InstanceId, PeerId, Position, View};
use pelagic_types::message::{AgreementMessage, MAX_SOURCE_COUNT};
use pelagic_types::report::Step;
use pelagic_types::statement::{Value, Vote};

use super::pacemaker::Pacemaker;
use super::variants::Variants;
use crate::agreement::collector::Collector;
use crate::agreement::consensus::{Consensus, Instance, StableProposer};
use crate::agreement::overload::is_backlogged;
use crate::context::Context;
use crate::io::Event;
use crate::replica::{Replica, VerifiedOutcome};
use crate::timer::Timer;

/// For how many times `max_round_trip` a source that lacks votes keeps view 0 from expiring (C12).
const MAX_HOLD_ROUND_TRIP_COUNT: u32 = 4;
/// The same for a member without a share. Its timeout would end the view without the signers that the certificate needs.
const SHARELESS_HOLD_ROUND_TRIP_COUNT: u32 = 16;
/// P6's limit.
const MIN_REPORTED_DELAY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct PositionState {
    pub consensus: Consensus,
    pub variants: Variants,
    /// The instance on the branch that this validator follows.
    instance: Option<InstanceId>,
    /// The values whose timeout is due in the current view.
    timeout_values: Vec<Value>,
    pacemaker: Pacemaker,
    /// Whether the sources are late, so that the next signatures ask for an answer.
    has_source_timed_out: bool,
    /// Whether this height is too far up a queue to repeat a signature (C10).
    is_held: bool,
    /// The peers whose new connections have yet to be sent the current signatures.
    reconnected_peers: BTreeSet<PeerId>,
    /// The current signatures, and who has been sent each.
    sent: Vec<(SigningRequest, Vec<PeerId>)>,
    /// The members that have been sent a vote of view 0.
    pub first_vote_recipients: BTreeSet<PeerId>,
    /// When this validator first signed a vote, the certificate and the receipt.
    step_times: [Option<Duration>; 3],
    opened_at: Option<Duration>,
    /// The wait at the last [`Self::poll_delay`] that reported one.
    reported_delay: Duration,
}

/// Returns the sharings under which to sign, newest first. The first final height under a refreshed sharing erases the
/// old one, so that waits until its receivers have their shares, unless there is nothing else to sign with (K7).
fn list_signing_sharings(epoch: &Epoch, replica: &Replica, pacemaker: &Pacemaker) -> Vec<Hash> {
    let keys = replica.get_signer().get_keys();
    let mut held = epoch.get_live_sharings().iter().copied().filter(|root| keys.has_share(root));
    let (oldest, newest) = (held.next(), held.next_back());
    if newest.is_some() && newest == replica.get_preferences().exclusive_sharing && !pacemaker.is_late() {
        Vec::from_iter(newest)
    } else if epoch.is_refreshed_sharing_enabled || pacemaker.is_stalled() {
        newest.into_iter().chain(oldest).collect()
    } else {
        Vec::from_iter(oldest)
    }
}

fn broadcast_newest_outcomes(context: &mut Context, replica: &Replica, instance: &Instance<'_>) {
    for outcome in replica.list_newest_outcomes(instance.id.get_position(), Some(instance.id)) {
        context.send_message(instance.committee.iterate_peers(), outcome);
    }
}

impl PositionState {
    pub fn get_instance(&self) -> Option<InstanceId> {
        self.instance
    }

    pub fn record_reconnection(&mut self, peer: PeerId) {
        self.reconnected_peers.insert(peer);
    }

    pub fn has_signed(&self, step: Step) -> bool {
        self.step_times[step as usize].is_some()
    }

    /// Returns whether `step` is the newest, and no request of the collector `peer` can have crossed its signatures (C12).
    pub fn may_repeat_signature(&self, context: &Context, peer: PeerId, step: Step) -> bool {
        let round_trip = context.find_base_round_trip(&peer).unwrap_or_default();
        let is_newest = self.step_times[step as usize + 1..].iter().all(Option::is_none);
        is_newest
            && !self.is_held
            && self.step_times[step as usize]
                .is_some_and(|time| context.now > time + round_trip + context.config.hedging_delay / 8)
    }

    /// Makes the next pass send `peer` the current signatures again.
    pub fn forget_recipient(&mut self, peer: PeerId) {
        self.sent.iter_mut().for_each(|(_, recipients)| recipients.retain(|other| *other != peer));
    }

    pub fn allow_repetitions(&mut self, may_repeat: bool) {
        self.is_held = !may_repeat;
        if may_repeat {
            std::mem::take(&mut self.reconnected_peers)
                .into_iter()
                .for_each(|peer| self.forget_recipient(peer));
        }
    }

    pub fn forget_receipts(&mut self) {
        self.sent.retain(|(request, _)| !matches!(request, SigningRequest::Receipt { .. }));
    }

    /// Returns when this position opened, and when it got its first quorum.
    pub fn find_vote_times(&self) -> Option<(Duration, Duration)> {
        self.opened_at.zip(self.consensus.find_first_quorum_time())
    }

    /// Returns the durations of the steps of a height that has just become final.
    pub fn measure_steps(&self, now: Duration) -> Option<[Duration; 3]> {
        let [voted_at, signed_at, stored_at] = self.step_times;
        let (voted_at, signed_at, stored_at) = (voted_at?, signed_at?, stored_at.unwrap_or(now));
        Some([signed_at.checked_sub(voted_at)?, stored_at.checked_sub(signed_at)?, now - stored_at])
    }

    /// Returns the step that the lowest open height awaits, and for how long it has been that, if a report is due.
    pub fn poll_delay(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        finalized_at: Duration,
    ) -> Option<(Step, Duration)> {
        let (instance, started_at) = (self.instance?, self.opened_at?.max(finalized_at));
        let threshold =
            MIN_REPORTED_DELAY.max(context.config.max_round_trip * 8).max(self.reported_delay * 2);
        if !context.poll_deadline(Timer::Control, started_at + threshold) {
            return None;
        }
        self.reported_delay = context.now - started_at;
        let step = match replica.find_certified(instance.get_position()) {
            Some(_) => Step::Store,
            None if replica.get_signer().get_state(&instance).get_current_quorum().is_some() => Step::Sign,
            None => Step::Vote,
        };
        Some((step, self.reported_delay))
    }

    /// Follows `instance`.
    pub fn open_position(
        &mut self,
        context: &mut Context,
        collector: &mut Collector,
        instance: &Instance<'_>,
    ) {
        let position = instance.id.get_position();
        self.instance = Some(instance.id);
        self.opened_at.get_or_insert(context.now);
        collector.open_position(context, position, instance.committee);
        self.pacemaker.start_timer(context.now);
    }

    pub fn is_stalled(&self) -> bool {
        self.pacemaker.is_stalled()
    }

    pub fn has_failed_attempt(&self) -> bool {
        self.pacemaker.has_failed_attempt()
    }

    /// Returns whether a retry is due. The last height became final at `finalized_at`.
    pub fn poll_retry(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        collector: &mut Collector,
        finalized_at: Duration,
    ) -> bool {
        let Some(instance) = self.instance else { return false };
        let position = instance.get_position();
        if collector.is_quorum_missing(context, position) {
            return false;
        }
        let step_count = match replica.find_certified(position) {
            Some(_) => 2,
            None => replica.get_signer().get_state(&instance).iterate_quorum_values().next().is_some().into(),
        };
        let progress_at = collector.extend_by_progress(context, position, finalized_at);
        if self.pacemaker.poll_expiry(context, progress_at, step_count) && self.is_stalled() {
            collector.clear_quarantine();
        }
        self.pacemaker.is_overdue()
            && self.pacemaker.poll_attempt(collector.poll_source_wait(context, position, self.is_stalled()))
    }

    /// Starts over with more targets if the outcome of the newest step is late (C7). The position `is_lowest` if no
    /// other is open below it.
    pub fn poll_source_timeout(&mut self, context: &mut Context, collector: &mut Collector, is_lowest: bool) {
        let Some(position) = self.instance.map(|instance| instance.get_position()) else { return };
        if !self.is_held
            && let Some(peer) = collector.poll_new_source(context, position)
        {
            self.forget_recipient(peer);
        }
        if collector.poll_timeout(context, position, is_lowest, self.pacemaker.is_overdue()) {
            self.sent.clear();
            self.has_source_timed_out = true;
        }
    }

    /// Sends the signatures of the newest step to the targets that lack them (C2), or to all again in a retry (C7).
    /// `siblings` are the blocks of this height on other branches, whose timeouts are due with any of `instance` (V2).
    pub fn send_signatures(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        collector: &mut Collector,
        instance: &Instance<'_>,
        siblings: &[Value],
        is_retry: bool,
    ) {
        let position = instance.id.get_position();
        let certificate = replica.find_certified(position).cloned().map(VerifiedOutcome::Certificate);
        // Without a fork, a view that expires indicates a queue or a failed source, which has its own timeout.
        let view = replica.get_signer().get_state(&instance.id).rules.get_view();
        let has_fork = view > View(0) || instance.candidates.len() != 1;
        collector.record_view(context, position, view, has_fork && !self.timeout_values.is_empty());

        let state = replica.get_signer().get_state(&instance.id);
        let first = certificate.or_else(|| state.get_current_quorum().cloned().map(VerifiedOutcome::Quorum));
        if let Some(first) = &first
            && matches!(position, Position::Height(_))
            && collector.find_newest_outcome_step(position).is_none()
        {
            // It comes from the journal. If this validator had combined it, the crash may have lost its copies (C3).
            collector.broadcast_outcome(context, first.to_outcome(), None);
        }
        let step = match (&first, position) {
            (Some(VerifiedOutcome::Certificate(_)), _) => Step::Store,
            (Some(_), Position::Height(_)) => Step::Sign,
            _ => Step::Vote,
        };
        let random_peers =
            if is_retry { self.start_retry(context, replica, collector, instance, step) } else { Vec::new() };
        let targets = collector.list_targets(context, position, step).into_iter();
        let mut targets = Vec::from_iter(targets.map(|index| instance.committee.get_peer(index)));
        let variants =
            first.as_ref().map(|first| self.variants.verify_variants(context, replica, first, &targets));
        targets.extend(random_peers);
        let mut requests = Vec::new();
        if let Some(first) = first {
            // Beyond view 1, S4 would otherwise sign one height per round trip.
            if let VerifiedOutcome::Quorum(quorum) = &first
                && view > LAST_EARLY_VIEW
                && !instance.is_parent_signable
            {
                let indices = collector.list_targets(context, position, Step::Vote).into_iter();
                let recipients = indices.map(|index| instance.committee.get_peer(index)).collect();
                requests.push((SigningRequest::Commit(quorum.clone()), recipients));
            }
            let variants = variants.into_iter().flatten().map(|(target, variant)| (variant, vec![target]));
            for (outcome, recipients) in [(first, targets)].into_iter().chain(variants) {
                let outcome_requests = self.list_requests(replica, position, &outcome).into_iter();
                requests.extend(outcome_requests.map(|request| (request, recipients.clone())));
            }
        } else {
            let (instance, view) = (instance.id, state.rules.get_view());
            let vote = state
                .rules
                .get_current_vote()
                .map(|value| SigningRequest::Vote(Vote { instance, view, value }));
            // Versions 0.1 and 0.2 left view 0 without a proof, so other members may still be in it.
            let first_view = if state.timeout_quorum.is_some() { view.0 } else { 0 };
            let timeout = (first_view..=view.0).map(View).flat_map(|view| {
                self.timeout_values.iter().map(move |&value| SigningRequest::Timeout {
                    instance,
                    view,
                    value,
                })
            });
            // Members on different branches would otherwise meet at one height per round trip.
            let sibling_timeouts = siblings.iter().filter_map(|&value| match position {
                Position::Height(height) if !self.timeout_values.is_empty() => {
                    let instance = InstanceId::Block { height, parent: value.parent };
                    Some(SigningRequest::Timeout { instance, view: View(0), value })
                }
                _ => None,
            });
            let signatures = vote.into_iter().chain(timeout).chain(sibling_timeouts);
            requests.extend(signatures.map(|request| (request, targets.clone())));
        }
        let is_retry = std::mem::take(&mut self.has_source_timed_out) || is_retry;
        self.send_requests(context, replica, collector, requests, (position, step), is_retry);
    }

    /// Applies the view rules to `instance`, unless its position is certified.
    pub fn run_consensus(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        collector: &mut Collector,
        instance: &Instance<'_>,
        stable_proposer: &mut StableProposer,
    ) {
        let (id, committee, position) = (instance.id, instance.committee, instance.id.get_position());
        if replica.find_certified(position).is_some() {
            return;
        }
        let mut output =
            self.consensus.advance_instance(context, replica.get_signer_mut(), instance, stable_proposer);
        let view = replica.get_signer().get_state(&id).rules.get_view();
        if instance.candidates.len() == 1
            && view == View(0)
            && self.timeout_values.is_empty()
            && !output.timeout_values.is_empty()
            && self.poll_view_hold(context, replica, collector, instance)
        {
            output.timeout_values.clear();
        }
        // Without a fork, a vote was probably lost, and timeouts alone would start a needless view.
        if self.timeout_values.is_empty()
            && !output.timeout_values.is_empty()
            && instance.candidates.len() == 1
        {
            self.sent.clear();
        }
        self.timeout_values = output.timeout_values;
        if let Some(index) = output.proposer {
            collector.set_proposer(context, position, index);
        }
        if let Some((ticket, value)) = output.proposal {
            let outcomes = replica.list_newest_outcomes(position, self.instance);
            let message = AgreementMessage::Proposal { instance: id, view, ticket, value, outcomes };
            context.send_message(committee.iterate_peers(), message);
        }
        let targets = collector.list_targets(context, position, Step::Vote);
        let recipients = self.consensus.take_uninformed(&targets, replica.get_signer().get_state(&id));
        if !recipients.is_empty() {
            let outcomes = replica.list_newest_outcomes(position, self.instance);
            let message = AgreementMessage::ViewEntry { instance: id, view, outcomes };
            context.send_message(recipients.into_iter().map(|index| committee.get_peer(index)), message);
        }
    }

    /// Returns whether an expired view 0 with one candidate goes on, because its missing votes are probably only late.
    fn poll_view_hold(
        &self,
        context: &mut Context,
        replica: &Replica,
        collector: &Collector,
        instance: &Instance<'_>,
    ) -> bool {
        let position = instance.id.get_position();
        let lacks_share = |epoch| list_signing_sharings(epoch, replica, &self.pacemaker).is_empty();
        let round_trip_count = match position {
            _ if self.is_held && collector.is_saturated() => return true,
            Position::Height(_) if replica.find_epoch(position).is_some_and(lacks_share) => {
                SHARELESS_HOLD_ROUND_TRIP_COUNT
            }
            // A notice may be about the later view of a lower height, which no vote here waits for.
            _ if !instance.is_above_fork && collector.is_source_waiting(context, position) => {
                MAX_HOLD_ROUND_TRIP_COUNT
            }
            _ => return false,
        };
        let hold_end = self.opened_at.unwrap_or_default() + context.config.max_round_trip * round_trip_count;
        !context.poll_deadline(Timer::Agreement, hold_end)
    }

    /// Starts over with the targets, which answer with their variants, and may make this validator a backup.
    /// Returns the further recipients of the retry of `step`. Without a budget, it reaches only the first targets.
    fn start_retry(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        collector: &mut Collector,
        instance: &Instance<'_>,
        step: Step,
    ) -> Vec<PeerId> {
        self.pacemaker.join_retry();
        self.variants = Variants::default();
        let (position, attempt) = (instance.id.get_position(), self.pacemaker.get_attempt());
        context.report_event(Event::Retried { attempt });
        // A log entry has no timeout that would make it wide, so its first attempt does only that.
        let is_entry = matches!(position, Position::Entry(_));
        if is_entry {
            collector.widen_position(position);
        }
        // The tickets of the others suffice, if this member cannot sign or errs about a queue.
        if !self.has_signed(step)
            || is_entry && attempt == 1
            || is_backlogged(context) && !self.has_failed_attempt()
            || !collector.may_add_targets(context, position)
        {
            let targets = collector.list_targets(context, position, step).into_iter();
            for index in targets.take(context.config.collector_count + MAX_SOURCE_COUNT) {
                self.forget_recipient(instance.committee.get_peer(index));
            }
            return Vec::new();
        }
        self.sent.clear();
        if collector
            .start_attempt(context, position, attempt, |claim| replica.get_signer().create_ticket(claim))
        {
            broadcast_newest_outcomes(context, replica, instance);
        }
        // The signatures for one recipient share a packet.
        let target_count = collector.list_targets(context, position, step).len();
        collector.record_retry(context, target_count + context.config.retry_fan_out);
        context.sample_peers(instance.committee.iterate_peers(), context.config.retry_fan_out)
    }

    /// Returns the signatures that follow from a vote quorum or certificate.
    fn list_requests(
        &self,
        replica: &Replica,
        position: Position,
        outcome: &VerifiedOutcome,
    ) -> Vec<SigningRequest> {
        let Some(epoch) = replica.find_epoch(position) else { return Vec::new() };
        let sharings = list_signing_sharings(epoch, replica, &self.pacemaker).into_iter();
        match (outcome, position) {
            (VerifiedOutcome::Quorum(quorum), Position::Entry(_)) => {
                vec![SigningRequest::Commit(quorum.clone())]
            }
            (VerifiedOutcome::Quorum(quorum), Position::Height(_)) => sharings
                .map(|sharing| SigningRequest::Certificate { quorum: quorum.clone(), sharing })
                .collect(),
            (VerifiedOutcome::Certificate(certificate), _) => sharings
                .map(|sharing| SigningRequest::Receipt { certificate: certificate.clone(), sharing })
                .collect(),
        }
    }

    /// Signs each distinct request once, for those of its recipients that lack it.
    fn send_requests(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        collector: &mut Collector,
        mut requests: Vec<(SigningRequest, Vec<PeerId>)>,
        (position, step): (Position, Step),
        is_retry: bool,
    ) {
        let mut previous = std::mem::take(&mut self.sent);
        while !requests.is_empty() {
            let request = requests[0].0.clone();
            let step = if matches!(request, SigningRequest::Commit(_)) { Step::Vote } else { step };
            let take_recipients = |list: &mut Vec<(SigningRequest, Vec<PeerId>)>| -> Vec<PeerId> {
                list.extract_if(.., |(other, _)| *other == request).flat_map(|(_, peers)| peers).collect()
            };
            let (mut covered, mut recipients) = (take_recipients(&mut previous), Vec::new());
            for peer in take_recipients(&mut requests) {
                recipients.extend((!covered.contains(&peer) && !recipients.contains(&peer)).then_some(peer));
            }
            if !recipients.is_empty() {
                // The subjects of the later steps contain their outcome.
                let outcomes = if step == Step::Vote {
                    replica.list_newest_outcomes(position, self.instance)
                } else {
                    Vec::new()
                };
                let sources = collector.list_sources(context, position, step);
                let delivery =
                    Delivery { recipients: recipients.clone(), outcomes, sources: sources.clone(), is_retry };
                if replica.request_signature(context, &request, delivery) {
                    if matches!(request, SigningRequest::Vote(Vote { view: View(0), .. })) {
                        self.first_vote_recipients.extend(&recipients);
                    }
                    covered.extend(recipients);
                    self.step_times[step as usize].get_or_insert(context.now);
                    collector.record_own_signature(context, position, step, &sources);
                }
            }
            self.sent.push((request, covered));
        }
    }
}
