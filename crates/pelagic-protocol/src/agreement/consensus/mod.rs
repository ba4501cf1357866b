//! Chooses this validator's vote in each view of an instance, and when to leave the view. Values are opaque.
//!
//! ```text
//! view 0:      vote for the first candidate
//! view 1:      vote for the value of the timeout quorum; like a later view if one was needed recently
//! later views: prepare (proposers) -> view entry (everyone) -> proposal (proposers) -> vote for one proposer's value
//! ```
//!
//! `docs/protocol/views.md` has the rules V1 to V6. P1 does not depend on them.

mod proposals;
mod proposer;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use pelagic_safety::{Signer, SigningState};
use pelagic_types::committee::Committee;
use pelagic_types::identifiers::{InstanceId, PeerId, Position, View};
use pelagic_types::statement::{Claim, Ticket, Value};
pub(crate) use proposals::Proposal;
use proposals::Proposals;
use proposer::Proposer;

use crate::agreement::overload::poll_scaled_delay;
use crate::context::Context;
use crate::io::Event;
use crate::timer::Timer;

/// The expected number of proposers that one view elects.
const PROPOSER_COUNT: u16 = 12;
/// After how many views the delays of a view grow by their base value. Dishonest proposers rarely fail as many.
const VIEWS_PER_BACKOFF: u32 = 8;
/// The highest multiple of their base value that they reach.
const MAX_VIEW_BACKOFF: u32 = 8;
/// How long a failed view is remembered. Hidden quorums can fail one optimistic view per such period.
const CAUTION_DURATION: Duration = Duration::from_secs(3600);

/// What the forks of successive heights share (V5).
#[derive(Default)]
pub(crate) struct StableProposer {
    /// The proposer of view 1.
    peer: Option<PeerId>,
    /// When `peer` became the incumbent.
    elected_at: Duration,
    /// The position whose view made `peer` the incumbent.
    elected_position: Option<Position>,
    /// Until then, view 1 is not optimistic.
    cautious_until: Duration,
}

/// One view of one instance.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct ViewId {
    pub instance: InstanceId,
    pub view: View,
}

/// The instance that this validator follows at a position.
pub(crate) struct Instance<'a> {
    pub id: InstanceId,
    pub committee: &'a Arc<Committee>,
    /// The values for which this validator may vote without a quorum, in order of arrival.
    pub candidates: Vec<Value>,
    /// Whether S4 allows signing in this instance, and no uncertified ancestor is changing its view.
    pub is_parent_signable: bool,
    /// Whether an uncertified ancestor is in a view above 1.
    pub has_failed_ancestor: bool,
    /// Whether an open lower height has a fork, or has changed its view.
    pub is_above_fork: bool,
    /// Whether a fork at a lower height has delayed this validator's vote here, so that view 0 expires at once (V1).
    pub is_vote_late: bool,
    /// Until when the votes here may have waited behind those of a lower height. View 0 lasts from then (V1).
    pub queued_until: Duration,
}

/// What to send, besides the recorded vote.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Output {
    /// This validator's ticket, and its proposal. Without a value, the message is a prepare.
    pub proposal: Option<(Ticket, Option<Value>)>,
    /// The member that leads the collectors of this position.
    pub proposer: Option<u16>,
    /// The values with which to ask for the end of the current view.
    pub timeout_values: Vec<Value>,
}

/// This validator's progress in one view.
#[derive(Default)]
struct ViewState {
    /// In view 0, the time of the first candidate. Later, since when the parent has been signable in this view.
    started_at: Option<Duration>,
    entered_at: Duration,
    /// In a later view, when its election ended, or the time of entry if it needs none.
    vote_due_at: Option<Duration>,
    /// Whether this view has no proposer (V6).
    is_optimistic: bool,
    proposer: Option<Proposer>,
    /// The proposer that got this validator's vote.
    followed_index: Option<u16>,
    has_expired: bool,
    /// The members that have been sent this validator's view entry.
    informed: BTreeSet<u16>,
}

/// The volatile state of one position.
#[derive(Default)]
pub(crate) struct Consensus {
    view_id: Option<ViewId>,
    current: ViewState,
    /// Since when the instance has had a quorum of votes or timeouts.
    first_quorum_at: Option<Duration>,
    /// Since when it has also had a signable parent.
    signable_at: Option<Duration>,
    proposals: Proposals,
}

/// Keeps `since` at the time from which `condition` has held.
fn track_condition(since: &mut Option<Duration>, condition: bool, now: Duration) -> Option<Duration> {
    *since = condition.then(|| since.unwrap_or(now));
    *since
}

/// Returns whether `delay`, scaled under overload, has passed since `start`.
fn poll_timeout(context: &mut Context, start: Option<Duration>, delay: Duration) -> bool {
    start.is_some_and(|start| poll_scaled_delay(context, Timer::Agreement, start, delay))
}

impl StableProposer {
    /// Makes `peer` the incumbent, unless an ancestor of `instance` is electing one. Members see concurrent elections
    /// end in different orders.
    fn set_peer(&mut self, instance: &Instance<'_>, peer: Option<PeerId>, now: Duration) {
        if self.peer != peer && !instance.has_failed_ancestor {
            (self.peer, self.elected_at, self.elected_position) =
                (peer, now, Some(instance.id.get_position()));
        }
    }

    /// Returns when `peer` became the incumbent, unless the others may still need an election at `position`. A late
    /// election ends the view of those that had an incumbent, so they hold theirs at the next height (V5).
    fn find_election_time(&self, peer: PeerId, position: Position) -> Option<Duration> {
        let is_next_height = matches!(
            (self.elected_position, position),
            (Some(Position::Height(elected_height)), Position::Height(height)) if height == elected_height + 1
        );
        (self.peer == Some(peer) && !is_next_height).then_some(self.elected_at)
    }
}

impl Instance<'_> {
    fn find_lowest_candidate(&self) -> Option<Value> {
        self.candidates.iter().copied().min_by_key(Value::get_order)
    }

    /// Returns the value to propose, or to vote for without a proposer.
    fn find_preferred_value(&self, state: &SigningState) -> Option<Value> {
        // A view that version 0.1 or 0.2 has entered may have no quorum with a value.
        state.iterate_quorum_values().next().or(self.find_lowest_candidate())
    }
}

impl ViewId {
    fn build_claim(&self, committee: &Committee) -> Claim {
        let position = self.instance.get_position();
        Claim::Proposer { committee_root: committee.get_root(), position, view: self.view }
    }
}

impl Consensus {
    pub fn handle_proposal(&mut self, sender: u16, proposal: Proposal) {
        self.proposals.insert_proposal(sender, proposal);
    }

    /// Returns when the instance got its first quorum.
    pub fn find_first_quorum_time(&self) -> Option<Duration> {
        self.first_quorum_at
    }

    /// Casts the vote that is due, and updates `incumbency` (V5).
    pub fn advance_instance(
        &mut self,
        context: &mut Context,
        signer: &mut Signer,
        instance: &Instance<'_>,
        stable_proposer: &mut StableProposer,
    ) -> Output {
        let view_id = ViewId { instance: instance.id, view: signer.get_state(&instance.id).rules.get_view() };
        if context.now >= stable_proposer.cautious_until {
            stable_proposer.peer = None;
        }
        if self.view_id != Some(view_id) {
            self.enter_view(context, signer, view_id, instance, stable_proposer);
        }
        let state = signer.get_state(&instance.id);
        let has_quorum = state.get_current_quorum().is_some();
        let has_any_quorum = view_id.view > View(0) || has_quorum;
        track_condition(&mut self.first_quorum_at, has_any_quorum, context.now);
        track_condition(&mut self.signable_at, instance.is_parent_signable && has_any_quorum, context.now);
        // The holder of a quorum spreads it, so it neither votes nor asks to leave the view.
        if has_quorum {
            return Output::default();
        }
        let mut output = Output::default();
        if view_id.view == View(0) {
            self.advance_first_view(context, signer, instance);
        } else {
            output = self.advance_later_view(context, signer, instance, view_id, stable_proposer);
        }
        // If more than `f` members have crashed, no vote can end this view.
        self.current.has_expired |= signer.must_abstain(&instance.id, view_id.view);
        if self.current.has_expired {
            output.timeout_values.extend(&instance.candidates);
            output.timeout_values.extend(signer.get_state(&instance.id).iterate_quorum_values());
            // The lowest value's quorum then normally forms first, and is the only one (V2).
            output.timeout_values.sort_unstable_by_key(Value::get_order);
            output.timeout_values.dedup();
        } else if view_id.view == View(0) && instance.candidates.len() > 1 {
            output.timeout_values.extend(instance.find_lowest_candidate());
        }
        if !output.timeout_values.is_empty() || view_id.view > View(0) {
            let incumbent_index = stable_proposer.peer.and_then(|peer| instance.committee.find_index(&peer));
            output.proposer = output.proposer.or(incumbent_index);
        }
        output
    }

    /// Returns those of `targets` and of the proposers that have not been sent this view's entry (V2). A vote replaces
    /// it for the targets. The proposers are already in the view, and need one only with a vote quorum.
    pub fn take_uninformed(&mut self, targets: &[u16], state: &SigningState) -> Vec<u16> {
        let Some(view_id) = self.view_id.filter(|id| id.view > View(0)) else { return Vec::new() };
        let mut recipients =
            if state.rules.get_current_vote().is_none() { targets.to_vec() } else { Vec::new() };
        if state.highest_quorum.is_some() {
            recipients.extend(self.proposals.iterate_senders(view_id));
        }
        recipients.retain(|index| self.current.informed.insert(*index));
        recipients
    }

    fn enter_view(
        &mut self,
        context: &mut Context,
        signer: &Signer,
        view_id: ViewId,
        instance: &Instance<'_>,
        stable_proposer: &mut StableProposer,
    ) {
        let committee = instance.committee;
        if self.view_id.is_none_or(|previous| previous.instance != view_id.instance) {
            (self.first_quorum_at, self.signable_at) = (None, None);
        }
        (self.view_id, self.current) =
            (Some(view_id), ViewState { entered_at: context.now, ..ViewState::default() });
        if view_id.view > View(1) {
            stable_proposer.cautious_until = context.now + CAUTION_DURATION;
            stable_proposer.set_peer(instance, None, context.now);
        }
        if view_id.view == View(0) {
            return;
        }
        context.report_event(Event::ViewAdvanced { view: view_id.view.0 });
        self.current.is_optimistic = context.now >= stable_proposer.cautious_until;
        // A dishonest incumbent can fail view 1 anyway, and a silent one is dropped (V5).
        if !self.current.is_optimistic && (stable_proposer.peer.is_none() || view_id.view > View(1)) {
            let ticket = signer.create_ticket(&view_id.build_claim(committee));
            let is_proposer = ticket.compute_rank(committee.get_size()) < PROPOSER_COUNT;
            self.current.proposer = is_proposer.then_some(Proposer::Elected(ticket));
        }
    }

    /// Applies V1.
    fn advance_first_view(&mut self, context: &mut Context, signer: &mut Signer, instance: &Instance<'_>) {
        let has_voted = signer.get_state(&instance.id).rules.get_current_vote().is_some()
            || instance.candidates.first().is_some_and(|first| signer.cast_vote(instance.id, *first));
        // S14 may forbid the vote.
        let is_waiting = has_voted || !instance.candidates.is_empty();
        let started_at = track_condition(&mut self.current.started_at, is_waiting, context.now);
        let (started_at, timeout) = match instance.is_vote_late {
            true => (started_at, Duration::ZERO),
            false => (started_at.map(|time| time.max(instance.queued_until)), context.config.vote_timeout),
        };
        self.current.has_expired |= poll_timeout(context, started_at, timeout);
    }

    /// Applies V3 to V6.
    fn advance_later_view(
        &mut self,
        context: &mut Context,
        signer: &mut Signer,
        instance: &Instance<'_>,
        view_id: ViewId,
        stable_proposer: &mut StableProposer,
    ) -> Output {
        let backoff = (1 + view_id.view.0 / VIEWS_PER_BACKOFF).min(MAX_VIEW_BACKOFF);
        let (round_trip, committee) = (context.config.proposal_delay * backoff, instance.committee);
        let state = signer.get_state(&instance.id);
        let preferred_value = instance.find_preferred_value(state);
        let is_contested = state.iterate_quorum_values().any(|value| Some(value) != preferred_value);
        // A lower height may have elected this validator since it entered the view.
        if self.current.proposer.is_none() && stable_proposer.peer == Some(context.own_peer) {
            self.current.proposer =
                Some(Proposer::Elected(signer.create_ticket(&view_id.build_claim(committee))));
        }
        let proposal = self
            .current
            .proposer
            .as_mut()
            .and_then(|proposer| proposer.poll_proposal(context, state, round_trip, preferred_value));

        let started_at =
            track_condition(&mut self.current.started_at, instance.is_parent_signable, context.now);
        let proposer = if self.current.is_optimistic {
            Poll::Ready(None)
        } else {
            self.poll_election(context, view_id, committee, stable_proposer, round_trip)
        };
        if signer.get_state(&instance.id).rules.get_current_vote().is_none() {
            match (proposer, preferred_value) {
                (Poll::Ready(Some(index)), _) => {
                    let has_voted = self.proposals.vote_for_proposal(context, signer, instance, index);
                    self.current.followed_index = has_voted.then_some(index);
                    if has_voted && !self.current.has_expired {
                        stable_proposer.set_peer(instance, Some(committee.get_peer(index)), context.now);
                    }
                }
                (Poll::Ready(None), Some(value)) if view_id.view == View(1) => {
                    signer.cast_vote(instance.id, value);
                    stable_proposer.set_peer(instance, None, context.now);
                }
                _ => {}
            }
        }
        // A prepare names a proposer before its proposal, so an attacker can stop it in between (V4).
        if let (Poll::Ready(_), Some(value)) = (proposer, preferred_value)
            && signer.get_state(&instance.id).rules.get_current_vote().is_none()
            && poll_timeout(context, Some(self.current.entered_at), round_trip * 2)
        {
            signer.cast_vote(instance.id, value);
        }

        let is_vote_due = proposer.is_ready();
        let proposer = if let Poll::Ready(index) = proposer { index } else { None };
        let elected_at = proposer.and_then(|index| {
            stable_proposer.find_election_time(committee.get_peer(index), instance.id.get_position())
        });
        let (start, timeout) = match view_id.view {
            View(1) if self.current.is_optimistic && is_contested => (self.signable_at, Duration::ZERO),
            View(1) if self.current.is_optimistic => self.compute_timer(Some(Duration::ZERO), round_trip * 2),
            View(1) => self.compute_timer(elected_at, round_trip * 3),
            _ => (started_at, round_trip * 7 / 2),
        };
        // What has failed an ancestor's view 1, such as a correction (S14), may fail that of each height above it.
        self.current.vote_due_at = self.current.vote_due_at.or(is_vote_due.then_some(context.now));
        let vote_due_at =
            self.current.vote_due_at.filter(|_| view_id.view == View(1) && instance.has_failed_ancestor);
        if !self.current.has_expired
            && (poll_timeout(context, start, timeout) || poll_timeout(context, vote_due_at, round_trip * 2))
        {
            self.current.has_expired = true;
            stable_proposer.set_peer(instance, None, context.now);
        }
        Output { proposal, proposer, timeout_values: Vec::new() }
    }

    /// Returns when the parent became signable, and what then remained of view 1's `duration`. Voting does not wait for
    /// the parent once no election is pending, from `elected_at` on. Up to half of `duration` passes meanwhile, so that
    /// consecutive forks cannot each delay finality by more than a round (V5).
    fn compute_timer(
        &self,
        elected_at: Option<Duration>,
        duration: Duration,
    ) -> (Option<Duration>, Duration) {
        let elapsed = match (self.first_quorum_at, elected_at, self.signable_at) {
            (Some(first_quorum_at), Some(elected_at), Some(signable_at)) => {
                signable_at.saturating_sub(first_quorum_at.max(elected_at))
            }
            _ => Duration::ZERO,
        };
        (self.signable_at, duration - elapsed.min(duration / 2))
    }

    /// Returns the proposer to follow (V4), or `None` if the election has ended without a prepare.
    fn poll_election(
        &mut self,
        context: &mut Context,
        view_id: ViewId,
        committee: &Committee,
        stable_proposer: &StableProposer,
        round_trip: Duration,
    ) -> Poll<Option<u16>> {
        let incumbent_index = stable_proposer.peer.and_then(|peer| committee.find_index(&peer));
        let prepared_incumbent =
            incumbent_index.filter(|index| self.proposals.contains_sender(*index, view_id));
        if let Some(index) = self.current.followed_index.or(prepared_incumbent) {
            return Poll::Ready(Some(index));
        }
        // A prepare moves everyone into the view directly. Other members' entries travel through a collector.
        let duration = if self.current.proposer.is_some() { round_trip } else { round_trip * 3 / 2 };
        // Unlike a timeout, the election is not scaled: everyone would wait for the most overloaded member.
        match if view_id.view > View(1) { Some(self.current.entered_at) } else { self.current.started_at } {
            Some(start) if context.poll_deadline(Timer::Agreement, start + duration) => {
                Poll::Ready(self.proposals.find_lowest_ticket(context, view_id, committee))
            }
            _ => Poll::Pending,
        }
    }
}

#[cfg(test)]
mod tests;
