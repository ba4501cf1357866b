//! The signatures of one open position, and when this validator combines them (C5, C11).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use pelagic_types::committee::Committee;
use pelagic_types::identifiers::{Height, InstanceId, PeerId, Position, View};
use pelagic_types::message::{AgreementMessage, MemberSignature, Subject};
use pelagic_types::pool::Pool;
use pelagic_types::report::Step;
use pelagic_types::statement::{Statement, Value, Vote, contains_index};

use super::recipients::{Outcomes, Source, Subscriptions};
use super::repair::Repetition;
use super::sources::Sources;
use super::standing::{StandingCollectors, is_distant};
use super::targets::{Targets, Width};
use super::timeouts::AwaitedOutcome;
use super::voters::get_vote_tolerance;
use crate::agreement::overload::{is_overloaded, poll_collector_delay, poll_scaled_delay};
use crate::context::Context;
use crate::replica::Progress;
use crate::timer::Timer;

/// Each earlier target adds this fraction of `hedging_delay`, so that nearby collectors rarely act at once.
const HEDGING_STEP_DIVISOR: u32 = 24;
/// In a backlog a collector has several heights queued, and a second one would only add work.
const BACKLOG_HEDGING_MULTIPLE: u32 = 3;

pub(super) struct Collection {
    pub position: Position,
    pub committee: Arc<Committee>,
    pub own_index: Option<u16>,
    pub targets: Targets,
    pub pool: Pool<Subject>,
    pub outcomes: Outcomes,
    /// Whether this validator sends its signatures to all ranked collectors, and asks each for its outcomes (C7).
    pub is_wide: bool,
    /// Whether several lower heights had no outcome when this position opened.
    pub is_queued: bool,
    pub awaited: Option<AwaitedOutcome>,
    /// The newest step that this validator has signed.
    pub signed_step: Option<Step>,
    /// This validator's view, and whether it signs timeouts of that view, other than those of view 0 with one candidate.
    pub phase: (View, bool),
    /// What each peer has been sent again at its request (C12).
    pub repetitions: BTreeSet<(PeerId, Repetition)>,
    pub has_reviewed_voters: bool,
    /// Whether a collector has sent a variant.
    pub has_variant: bool,
    /// The message that announced this validator as a backup.
    pub ticket: Option<AgreementMessage>,
    /// When this validator, as a backup, next says that it lacks a quorum (C8).
    pub next_backup_notice_at: Option<Duration>,
}

/// What this validator becomes by acting for a late collector.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Promotion {
    StandingCollector,
    Leader,
}

/// A quorum of signatures whose delay has passed.
pub(super) struct DueSubject {
    pub subject: Subject,
    /// `None` if only the promotion is due.
    pub signatures: Option<Vec<(u16, MemberSignature)>>,
    pub promotion: Option<Promotion>,
}

fn get_timeout_value(subject: &Subject) -> Option<&Value> {
    match subject {
        Subject::Statement(Statement::Timeout { value, .. }) => Some(value),
        _ => None,
    }
}

/// Returns the height and the view of `subject`, if it is a vote on a block.
pub(super) fn get_block_vote(subject: &Subject) -> Option<(Height, View)> {
    match subject {
        Subject::Statement(Statement::Vote(Vote {
            instance: InstanceId::Block { height, .. },
            view,
            ..
        })) => Some((*height, *view)),
        _ => None,
    }
}

impl Collection {
    pub fn new(context: &Context, position: Position, committee: &Arc<Committee>) -> Self {
        Self {
            position,
            committee: committee.clone(),
            own_index: committee.find_member(&context.own_keys),
            targets: Targets::new(context, position, committee),
            pool: Pool::default(),
            outcomes: Outcomes::default(),
            is_wide: false,
            is_queued: false,
            awaited: None,
            signed_step: None,
            phase: (View(0), false),
            repetitions: BTreeSet::new(),
            has_reviewed_voters: false,
            has_variant: false,
            ticket: None,
            next_backup_notice_at: None,
        }
    }

    /// Returns whether every collector sends its outcomes to every member, as at a wide log entry (C4).
    pub fn is_public(&self) -> bool {
        self.is_wide && matches!(self.position, Position::Entry(_))
    }

    /// Returns whether `subject` belongs to `step`, and to no earlier view than this validator's.
    pub fn is_current(&self, subject: &Subject, step: Step) -> bool {
        match subject {
            Subject::Statement(Statement::Vote(Vote { view, .. }) | Statement::Timeout { view, .. })
                if *view < self.phase.0 =>
            {
                false
            }
            _ => subject.get_step() == step,
        }
    }

    /// Returns who chooses the bitmap of a vote quorum.
    pub fn find_leader(&self, standing: &StandingCollectors) -> u16 {
        let leader = self.targets.get_proposer().or_else(|| standing.find_leader_index(&self.committee));
        leader.unwrap_or(self.targets.get_first_rank())
    }

    /// Returns the distinct targets of `step` (C1). Those of the votes start with the leader.
    pub fn list_targets(&self, standing: &StandingCollectors, step: Step, width: Width) -> Vec<u16> {
        let mut targets = Vec::from_iter((step == Step::Vote).then(|| self.find_leader(standing)));
        let others = self.targets.iterate_targets(step, width);
        for index in standing.iterate_indices(step, &self.committee).chain(others) {
            targets.extend((!targets.contains(&index)).then_some(index));
        }
        targets
    }

    /// Returns whether members send the signatures of `step` to this validator, at least once the position is wide.
    pub fn is_target(&self, standing: &StandingCollectors, step: Step) -> bool {
        let mut targets = standing
            .iterate_indices(step, &self.committee)
            .chain(self.targets.iterate_targets(step, Width::Wide));
        targets.any(|index| Some(index) == self.own_index)
    }

    /// Returns whether this validator sends everyone the outcome of `step` once the position is public. A target of the
    /// next step does too, since members sign its variant only then (C4).
    pub fn is_relay(&self, context: &Context, standing: &StandingCollectors, step: Step) -> bool {
        let step_count = if matches!(self.position, Position::Height(_)) { 2 } else { 1 };
        let is_used = self.is_wide || self.pool.count_senders() > 0;
        Step::VALUES[step as usize..].iter().take(step_count).any(|step| {
            standing.contains_peer(*step, &context.own_peer) || is_used && self.is_target(standing, *step)
        })
    }

    /// Returns whether members may be waiting to sign this validator's variant of the outcome of `step` (C4). A witness
    /// whose position is not wide leaves that to the standing collectors.
    pub fn collects_variant(&self, context: &Context, standing: &StandingCollectors, step: Step) -> bool {
        let is_asked = self.is_wide || !self.outcomes.requesters.is_empty();
        Step::VALUES.get(step as usize + 1).is_some_and(|next| {
            standing.contains_peer(*next, &context.own_peer) || is_asked && self.is_target(standing, *next)
        })
    }

    /// Returns whether so many members have named this validator as a source of `step` that a correct one has (C7).
    pub fn is_proxy(&self, step: Step) -> bool {
        self.outcomes.subscribers[step as usize].len() >= self.committee.get_weak_quorum()
    }

    /// Returns the needed subjects that have had a quorum of signatures for their delay.
    pub fn poll_due_subjects(
        &mut self,
        context: &mut Context,
        standing: &StandingCollectors,
        (sources, subscriptions): (&Sources, &Subscriptions),
        progress: &impl Progress,
        is_lowest: bool,
    ) -> Vec<DueSubject> {
        let mut complete = Vec::new();
        for group in self.pool.iterate_groups_mut() {
            if group.signatures.len() >= self.committee.get_quorum() && progress.is_needed(&group.subject) {
                complete.push((group.subject.clone(), *group.quorum_at.get_or_insert(context.now)));
            }
        }
        // A quorum of timeouts ends the hedging delay, and a vote quorum makes it unnecessary.
        let has_timeouts = complete.iter().any(|(subject, _)| get_timeout_value(subject).is_some());
        complete.sort_by_key(|(subject, _)| get_timeout_value(subject).map(Value::get_order));
        let poll_subject = |(subject, quorum_at): (Subject, Duration)| {
            let group = self.pool.iterate_groups().find(|group| group.subject == subject)?;
            let hedge = Hedge {
                collection: self,
                standing,
                sources,
                subscriptions,
                step: subject.get_step(),
                quorum_at,
                is_lowest,
            };
            let (signatures, promotion) = match (get_block_vote(&subject), hedge.step) {
                (Some(vote), _) => hedge.poll_votes(context, vote, &group.signatures, has_timeouts),
                (None, Step::Vote) => {
                    let delay = context.config.hedging_delay * self.awaits_votes(&subject).into();
                    let is_due = poll_scaled_delay(context, Timer::Collection, quorum_at, delay);
                    (is_due.then(|| group.signatures.clone()), None)
                }
                (None, _) if hedge.is_standing(context) => (Some(group.signatures.clone()), None),
                (None, step) if self.is_proxy(step) => {
                    let promotion = hedge.has_lost_lease(context).then_some(Promotion::StandingCollector);
                    (Some(group.signatures.clone()), promotion)
                }
                (None, _) => {
                    let is_due = hedge.poll_witness_delay(context);
                    // On busy hosts every collector is late, and each further one adds a signature per member.
                    let is_promoted =
                        is_due && !hedge.has_new_neighbor(context) && !hedge.has_busy_source(context);
                    (
                        is_due.then(|| group.signatures.clone()),
                        is_promoted.then_some(Promotion::StandingCollector),
                    )
                }
            };
            (signatures.is_some() || promotion.is_some()).then_some(DueSubject {
                subject,
                signatures,
                promotion,
            })
        };
        complete.into_iter().filter_map(poll_subject).collect()
    }

    /// Returns, once, the voters of view 0 in order of arrival, when those after the quorum have had their tolerance.
    pub fn poll_prompt_voters(&mut self, context: &mut Context) -> Option<(Height, Vec<u16>)> {
        let quorum = self.committee.get_quorum();
        let mut groups = self.pool.iterate_groups_mut().filter(|group| group.signatures.len() >= quorum);
        let (height, group) = groups.find_map(|group| match get_block_vote(&group.subject) {
            Some((height, View(0))) if !self.has_reviewed_voters => Some((height, group)),
            _ => None,
        })?;
        let deadline = *group.quorum_at.get_or_insert(context.now) + get_vote_tolerance(context);
        self.has_reviewed_voters = context.poll_deadline(Timer::Collection, deadline);
        self.has_reviewed_voters.then(|| (height, group.signatures.iter().map(|(index, _)| *index).collect()))
    }

    /// Returns whether `subject` is a timeout of view 0, and fewer than `q` of its signers' votes have arrived. A member
    /// repeats its vote with its timeout, which may overtake that, and would then start a needless view (C5).
    fn awaits_votes(&self, subject: &Subject) -> bool {
        let Subject::Statement(Statement::Timeout { view: View(0), .. }) = subject else { return false };
        let is_vote = |other: &Subject| matches!(other, Subject::Statement(Statement::Vote(_)));
        let voters = self.pool.list_senders(is_vote);
        self.pool.list_senders(|other| other == subject).intersection(&voters).count()
            < self.committee.get_quorum()
    }
}

/// The wait for another collector's outcome of `step`, since this validator has had a quorum at `quorum_at`.
struct Hedge<'a> {
    collection: &'a Collection,
    standing: &'a StandingCollectors,
    sources: &'a Sources,
    subscriptions: &'a Subscriptions,
    step: Step,
    quorum_at: Duration,
    /// Whether no lower height is open.
    is_lowest: bool,
}

impl Hedge<'_> {
    fn is_standing(&self, context: &Context) -> bool {
        self.standing.contains_peer(self.step, &context.own_peer)
    }

    /// Returns whether a correct member names this validator first, which is then the standing collector that a restart has
    /// made it forget. Nobody would replace it, and without a lease it repairs nothing (C12).
    fn has_lost_lease(&self, context: &Context) -> bool {
        let Collection { position: Position::Height(height), committee, own_index, .. } = self.collection
        else {
            return false;
        };
        let sources = self.subscriptions.iterate_sources(context, committee, *height, self.step);
        let is_subscriber = |source: &Source| *source != Source::Everyone && source.starts_with(*own_index);
        sources.filter(is_subscriber).count() >= committee.get_weak_quorum()
    }

    /// Returns whether a collector of the step in this region has only just started, and has signed at this position.
    fn has_new_neighbor(&self, context: &Context) -> bool {
        let Collection { committee, pool, .. } = self.collection;
        let mut neighbors = self.standing.iterate_new_neighbors(context, self.step);
        neighbors.any(|peer| committee.find_index(&peer).is_some_and(|index| pool.contains_sender(index)))
    }

    /// Returns whether this region has a collector of the step that works, or that has only just started.
    fn has_neighbor(&self, context: &Context) -> bool {
        let deliverer = self.sources.get_deliverer(self.step);
        deliverer
            .is_some_and(|peer| !is_distant(context, &peer) && self.standing.contains_peer(self.step, &peer))
            || self.has_new_neighbor(context)
    }

    /// Returns whether a standing collector has delivered the last outcome, and a queue explains its delay. A further one
    /// would add to that queue.
    fn has_busy_source(&self, context: &Context) -> bool {
        let deliverer = self.sources.get_deliverer(self.step);
        deliverer.is_some_and(|peer| self.standing.contains_peer(self.step, &peer)) && is_overloaded(context)
    }

    /// Returns whether `delay` has passed, and this validator's turn among the targets has come.
    fn poll_turn(&self, context: &mut Context, delay: Duration) -> bool {
        let Self { collection, standing, step, .. } = *self;
        let Some(own_index) = collection.own_index else { return false };
        // In a queue the other heights wait for the same collector, and one replacement serves them all.
        let awaits_replacement = step != Step::Vote || is_overloaded(context);
        if !self.is_lowest && context.is_lagging() && awaits_replacement {
            return false;
        }
        // Every member verifies every bitmap, so the reserves that are present take turns.
        let earlier_targets = collection.list_targets(standing, step, Width::Wide).into_iter();
        let is_present = |index: &u16| {
            collection.targets.find_rank(*index).is_some() || collection.pool.contains_sender(*index)
        };
        let turn = earlier_targets.take_while(|index| *index != own_index).filter(is_present).count();
        let multiple =
            if collection.is_queued && context.is_lagging() { BACKLOG_HEDGING_MULTIPLE } else { 1 };
        let delay = delay * multiple + context.config.hedging_delay * turn as u32 / HEDGING_STEP_DIVISOR;
        poll_collector_delay(context, self.quorum_at, delay)
    }

    /// Returns whether the outcome is so late that this validator would serve its region better (C11).
    fn poll_witness_delay(&self, context: &mut Context) -> bool {
        let divisor = if self.has_neighbor(context) { 2 } else { 24 };
        self.poll_turn(context, context.config.hedging_delay / divisor)
    }

    /// Returns whether this validator has had the votes of exactly `q` members for a while, so that `height` has only one bitmap.
    fn has_exact_quorum(&self, context: &Context, height: Height) -> bool {
        let committee = &self.collection.committee;
        let voters = self.subscriptions.iterate_sources(context, committee, height, Step::Vote);
        self.standing.is_established(context, Step::Vote, &context.own_peer)
            && voters.filter(|source| *source != Source::Unknown).count() == committee.get_quorum()
    }

    /// Applies C5 and C6 to the `signatures` of a vote on a block. Returns those to combine now, and a promotion.
    fn poll_votes(
        &self,
        context: &mut Context,
        (height, view): (Height, View),
        signatures: &[(u16, MemberSignature)],
        has_timeouts: bool,
    ) -> (Option<Vec<(u16, MemberSignature)>>, Option<Promotion>) {
        let Self { collection, standing, .. } = *self;
        let has_proposer = collection.targets.get_proposer().is_some();
        let is_leader = collection.own_index == Some(collection.find_leader(standing));
        if self.has_exact_quorum(context, height) {
            return (Some(signatures.to_vec()), None);
        }
        let mut delay = if is_leader { Duration::ZERO } else { context.config.hedging_delay };
        if let Some(bitmap) = standing.find_fixed_bitmap(height).filter(|_| view == View(0)) {
            let fixed = Vec::from_iter(
                signatures.iter().copied().filter(|(index, _)| contains_index(bitmap, *index)),
            );
            if fixed.len() >= collection.committee.get_quorum() && self.is_standing(context) {
                return (Some(fixed), None);
            }
            delay += context.config.hedging_delay / 2;
        }
        let is_due = match is_leader {
            true => context.poll_deadline(Timer::Collection, self.quorum_at + delay),
            false => self.poll_turn(context, delay),
        };
        let promotion = if is_due {
            // Where a proposer leads, a vote quorum says nothing about the leader.
            let may_lead = self.is_standing(context) || !self.has_new_neighbor(context);
            (!has_proposer && may_lead && !standing.is_leader(context)).then_some(Promotion::Leader)
        } else {
            let is_witness = view == View(0)
                && !self.is_standing(context)
                && !self.has_neighbor(context)
                && !self.has_busy_source(context);
            (is_witness && self.poll_witness_delay(context)).then_some(Promotion::StandingCollector)
        };
        ((is_due || has_timeouts).then(|| signatures.to_vec()), promotion)
    }
}
