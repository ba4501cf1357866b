//! Exchanges the witnesses' tallies of the recently ended epochs, from which a proposer builds a report (G4).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pelagic_certificate::compute_min_witness_count;
use pelagic_safety::CheckedParticipation;
use pelagic_types::bytes::{Bytes, Hash};
use pelagic_types::committee::Committee;
use pelagic_types::genesis::Schedule;
use pelagic_types::identifiers::{PeerId, Position};
use pelagic_types::message::SegmentMessage;
use pelagic_types::misbehavior::Misbehavior;
use pelagic_types::object::{ObjectId, ObjectKind};
use pelagic_types::ranking::sample_items;
use pelagic_types::store::read_stored_certificate;
use pelagic_types::tally::{Tally, TallySet};
use rangemap::RangeInclusiveSet;

use super::MAX_DOUBLING_COUNT;
use super::answers::{Answers, MAX_FORWARDED_COUNT, ValidTallies};
use super::jobs::SegmentResult;
use crate::context::Context;
use crate::job::JobQueue;
use crate::replica::Replica;
use crate::timer::Timer;

/// Only this many of the newest ended epochs can still get a report. The keys of older committees count for nothing.
pub(crate) const REPORTED_EPOCH_COUNT: u64 = 4;
/// A witness refuses a seal without a report for half an epoch, so that one precedes the next epoch's end, and at most for this long.
const MAX_REPORT_TIMEOUT: Duration = Duration::from_secs(3600);
/// However short the epoch, a report that omits tallies is refused until the proposers of ranks 0 to 2 have had their turns.
const MIN_OMISSION_TURN_COUNT: u32 = 20;

/// What this validator knows of an epoch's committee. It has followed the epoch, or else loads it on demand.
#[derive(Default)]
enum CommitteeState {
    #[default]
    Unknown,
    ReadingRoot,
    Loading(Hash),
    Loaded(Arc<Committee>),
}

#[derive(Default)]
struct EpochTallies {
    committee: CommitteeState,
    /// When the epoch ended here. From then on, `own_tally` is set if there is one.
    ended_at: Option<Duration>,
    own_tally: Option<Tally>,
    push_count: u32,
    push_at: Duration,
    answers: Answers,
    /// By each witness that a reviewed report has omitted, until when its tally can arrive to be a reason for a refusal.
    omission_deadlines: BTreeMap<u16, Duration>,
    /// When this validator first asked for them.
    requested_at: Option<Duration>,
    repeat_at: Duration,
    repeat_count: u32,
}

/// What a proposer has for a report.
pub(super) enum Evidence {
    /// More answers are awaited.
    Pending,
    /// Fewer than `2f + 1` witnesses have answered with a tally.
    Insufficient,
    /// The tallies are valid.
    Sufficient { epoch: u64, committee: Arc<Committee>, tallies: TallySet },
}

pub(super) struct Tallies {
    schedule: Schedule,
    /// The open epoch, and the [`REPORTED_EPOCH_COUNT`] before it.
    epochs: BTreeMap<u64, EpochTallies>,
    /// The epoch of each peer's request that has arrived before that epoch ended here.
    early_requests: BTreeMap<PeerId, u64>,
    has_pending_tally: bool,
}

/// Returns the epoch that ends with `segment`, if one does.
fn find_ended_epoch(schedule: &Schedule, segment: u64) -> Option<u64> {
    let last_height = *schedule.get_segment_layout().compute_heights(segment)?.end();
    Some(schedule.compute_epoch(last_height))
        .filter(|epoch| schedule.compute_handoff_height(*epoch) == last_height)
}

fn compute_last_segment(schedule: &Schedule, epoch: u64) -> u64 {
    schedule.get_segment_layout().compute_segment(schedule.compute_handoff_height(epoch))
}

fn compute_report_timeout(schedule: &Schedule) -> Duration {
    (schedule.compute_epoch_duration() / 2).min(MAX_REPORT_TIMEOUT)
}

/// Asks the `witnesses` in `committee` for their tallies of `epoch`. A leaver is not admitted, and sends its tally unasked.
fn request_tallies(context: &mut Context, epoch: u64, committee: &Committee, witnesses: &[u16]) {
    let is_reachable =
        |peer: &PeerId| *peer == context.own_peer || context.admitted_peers.binary_search(peer).is_ok();
    let recipients =
        Vec::from_iter(witnesses.iter().map(|index| committee.get_peer(*index)).filter(is_reachable));
    context.send_paced(recipients, SegmentMessage::TallyRequest { epoch });
}

impl Tallies {
    pub fn new(schedule: Schedule) -> Self {
        Self { schedule, epochs: BTreeMap::new(), early_requests: BTreeMap::new(), has_pending_tally: false }
    }

    /// Returns whether this validator has left, and a report may still need its tally.
    pub fn has_pending_tally(&self) -> bool {
        self.has_pending_tally
    }

    /// Follows the final height. Signs the result of `compute_scores` for each epoch that has ended, and sends it to those
    /// that await it. The `sealed` segments need none.
    pub fn advance_epochs(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        sealed: &RangeInclusiveSet<u64>,
        compute_scores: impl Fn(u64) -> Option<Vec<u8>>,
    ) {
        let next_height = replica.get_ledger().get_final_height() + 1;
        let open_epoch = self.schedule.compute_epoch(next_height.0);
        let first_epoch = open_epoch.saturating_sub(REPORTED_EPOCH_COUNT);
        self.epochs.retain(|epoch, _| *epoch >= first_epoch);
        if let Some(epoch) = replica.find_epoch(Position::Height(next_height)) {
            self.epochs.entry(open_epoch).or_default().committee =
                CommitteeState::Loaded(epoch.committee.clone());
        }
        self.has_pending_tally = false;
        for epoch in first_epoch..open_epoch {
            let state = self.epochs.entry(epoch).or_default();
            if state.ended_at.is_none() {
                state.ended_at = Some(context.now);
                state.own_tally =
                    compute_scores(epoch).map(|scores| replica.get_signer().sign_tally(epoch, scores));
            }
            if let CommitteeState::Loading(root) = state.committee
                && let objects = replica.borrow_control_state().objects
                && let Some(object) = objects.request_in_background(context, ObjectId::Committee(root))
            {
                state.committee =
                    Committee::extract(&object).map_or(CommitteeState::Unknown, CommitteeState::Loaded);
            }
            if let CommitteeState::Loaded(committee) = &state.committee {
                state.answers.start_verification(context, epoch, committee);
            }
            let is_sealed = sealed.contains(&compute_last_segment(&self.schedule, epoch));
            self.has_pending_tally |= state.push_tally(context, replica, epoch, is_sealed);
        }
        for (peer, epoch) in std::mem::take(&mut self.early_requests) {
            self.handle_request(context, peer, epoch);
        }
    }

    /// Answers the request of `peer` once `epoch` has ended.
    pub fn handle_request(&mut self, context: &mut Context, peer: PeerId, epoch: u64) {
        let is_open = self
            .epochs
            .iter()
            .rfind(|(_, state)| state.ended_at.is_some())
            .is_none_or(|(last, _)| *last < epoch);
        if !is_open {
            let tally = self.epochs.get(&epoch).and_then(|state| state.own_tally.clone());
            context.send_message([peer], SegmentMessage::Tally { epoch, tally });
        } else if context.admitted_peers.binary_search(&peer).is_ok() {
            self.early_requests.insert(peer, epoch);
        }
    }

    /// Keeps the first answer of `peer`, if it is a member of `epoch`.
    pub fn handle_answer(&mut self, context: &mut Context, peer: &PeerId, epoch: u64, tally: Option<Tally>) {
        if let Some(EpochTallies { committee: CommitteeState::Loaded(committee), answers, .. }) =
            self.epochs.get_mut(&epoch)
            && let Some(witness) = committee.find_index(peer)
            && !answers.has_answered(witness)
        {
            answers.record_answer(
                context.now,
                witness,
                tally.filter(|tally| tally.is_well_formed(committee)),
            );
            context.schedule_control();
        }
    }

    /// Must be called for each [`SegmentResult::RootRead`].
    pub fn handle_root(&mut self, epoch: u64, root: Option<Hash>) {
        if let Some(state) = self.epochs.get_mut(&epoch) {
            state.committee = root.map_or(CommitteeState::Unknown, CommitteeState::Loading);
        }
    }

    /// Queues the `tallies` of `epoch` that the admitted `peer` misses in a proposal of this validator.
    pub fn handle_omitted(
        &mut self,
        now: Duration,
        peer: PeerId,
        epoch: u64,
        mut tallies: Vec<(u16, Tally)>,
    ) {
        if let Some(EpochTallies {
            committee: CommitteeState::Loaded(committee),
            answers,
            requested_at: Some(_),
            ..
        }) = self.epochs.get_mut(&epoch)
        {
            tallies.retain(|(_, tally)| tally.is_well_formed(committee));
            answers.record_forwarded(now, peer, tallies);
        }
    }

    /// Must be called for each [`SegmentResult::AnswersVerified`].
    pub fn handle_verification(
        &mut self,
        context: &mut Context,
        epoch: u64,
        valid: ValidTallies,
        invalid_senders: Vec<PeerId>,
    ) {
        if let Some(state) = self.epochs.get_mut(&epoch) {
            state.answers.handle_verification(valid);
        }
        let reason = || Misbehavior::InvalidTally(compute_last_segment(&self.schedule, epoch));
        invalid_senders.into_iter().for_each(|peer| context.report_misbehavior(peer, reason()));
    }

    /// Returns how many valid tallies of `epoch` this validator holds.
    pub fn count_valid(&self, epoch: u64) -> usize {
        self.epochs.get(&epoch).map_or(0, |state| state.answers.get_valid().len())
    }

    /// Returns the committee of the epoch that ends with `segment`, or else loads it.
    pub fn poll_committee(&mut self, context: &mut Context, segment: u64) -> Option<Arc<Committee>> {
        let epoch = find_ended_epoch(&self.schedule, segment)?;
        self.epochs.get_mut(&epoch)?.poll_committee(context, epoch)
    }

    /// Returns whether this validator still refuses a seal of `segment` without a report, which it has known since `start_time`.
    pub fn awaits_report(&self, context: &mut Context, segment: u64, start_time: Duration) -> bool {
        let state = find_ended_epoch(&self.schedule, segment).and_then(|epoch| self.epochs.get(&epoch));
        state.is_some_and(|state| state.own_tally.is_some())
            && !context.poll_deadline(Timer::Control, start_time + compute_report_timeout(&self.schedule))
    }

    /// Asks the witnesses that `report` omits for their tallies, and awaits each for half of `turn_duration`. Then returns
    /// some of the valid ones. There are none after the report timeout, which began at `start_time`.
    pub fn poll_omitted(
        &mut self,
        context: &mut Context,
        report: &CheckedParticipation,
        start_time: Duration,
        turn_duration: Duration,
    ) -> Option<Vec<(u16, Tally)>> {
        let epoch = report.get_body().epoch;
        let timeout = compute_report_timeout(&self.schedule).max(turn_duration * MIN_OMISSION_TURN_COUNT);
        let has_expired = context.poll_deadline(Timer::Control, start_time + timeout);
        let Some(state) = self.epochs.get_mut(&epoch).filter(|_| !has_expired) else {
            return Some(Vec::new());
        };
        let committee = state.poll_committee(context, epoch)?;
        let (mut unasked, mut omitted, mut is_pending) = (Vec::new(), Vec::new(), false);
        for witness in (0..committee.get_size()).filter(|witness| !report.has_witness(*witness)) {
            let has_answered = state.answers.has_answered(witness);
            let deadline = *state.omission_deadlines.entry(witness).or_insert_with(|| {
                unasked.extend((!has_answered).then_some(witness));
                context.now + turn_duration / 2
            });
            match state.answers.get_valid().get(&witness) {
                // Otherwise `f` witnesses could answer one after the other, and each defeat one correct proposal.
                Some((_, received_at)) if *received_at > deadline => {}
                Some((tally, _)) => omitted.push((witness, tally)),
                None if has_answered => is_pending |= state.answers.is_verifying(witness),
                None => is_pending |= !context.poll_deadline(Timer::Control, deadline),
            }
        }
        if !unasked.is_empty() {
            request_tallies(context, epoch, &committee, &unasked);
        }
        let omitted = (!is_pending).then(|| sample_items(context.get_rng(), omitted, MAX_FORWARDED_COUNT))?;
        Some(omitted.into_iter().map(|(witness, tally)| (witness, tally.clone())).collect())
    }

    /// Asks the witnesses of the epoch that ends with `segment` for their tallies, and awaits all for half of `turn_duration`.
    pub fn poll_evidence(
        &mut self,
        context: &mut Context,
        segment: u64,
        turn_duration: Duration,
    ) -> Evidence {
        let Some((epoch, state)) = find_ended_epoch(&self.schedule, segment)
            .and_then(|epoch| Some((epoch, self.epochs.get_mut(&epoch)?)))
        else {
            return Evidence::Insufficient;
        };
        let deadline = *state.requested_at.get_or_insert(context.now) + turn_duration / 2;
        let Some(committee) = state.poll_committee(context, epoch) else {
            return if context.poll_deadline(Timer::Control, deadline) {
                Evidence::Insufficient
            } else {
                Evidence::Pending
            };
        };
        let answers = &state.answers;
        let silent = Vec::from_iter((0..committee.get_size()).filter(|index| !answers.has_answered(*index)));
        let interval = turn_duration * (1 << state.repeat_count.min(MAX_DOUBLING_COUNT));
        if context.poll_interval(Timer::Control, &mut state.repeat_at, interval) {
            state.repeat_count += 1;
            request_tallies(context, epoch, &committee, &silent);
        }
        if !silent.is_empty() && !context.poll_deadline(Timer::Control, deadline)
            || (0..committee.get_size()).any(|index| answers.is_verifying(index))
        {
            return Evidence::Pending;
        }
        if answers.get_valid().len() < compute_min_witness_count(committee.get_size()).into() {
            return Evidence::Insufficient;
        }
        Evidence::Sufficient { epoch, committee, tallies: answers.to_tally_set() }
    }

    /// Drops the answers for the sealed `segment`, and stops loading its committee.
    pub fn remove_segment(&mut self, segment: u64) {
        if let Some(state) =
            find_ended_epoch(&self.schedule, segment).and_then(|epoch| self.epochs.get_mut(&epoch))
        {
            (state.committee, state.answers, state.omission_deadlines) = Default::default();
        }
    }
}

impl EpochTallies {
    fn poll_committee(&mut self, context: &mut Context, epoch: u64) -> Option<Arc<Committee>> {
        match &self.committee {
            CommitteeState::Loaded(committee) => return Some(committee.clone()),
            CommitteeState::ReadingRoot | CommitteeState::Loading(_) => {}
            CommitteeState::Unknown => {
                self.committee = CommitteeState::ReadingRoot;
                let height = context.genesis.schedule.compute_handoff_height(epoch);
                context.spawn_job(JobQueue::Storage, move |store| {
                    let certificate = read_stored_certificate(store, height)?;
                    let root = certificate.map(|certificate| Bytes(certificate.body.committee_root));
                    Ok(SegmentResult::RootRead { epoch, root })
                });
            }
        }
        None
    }

    /// Sends the own tally to the next committee, if this validator has left with `epoch` and so cannot be asked. Returns
    /// whether it still does so: until the epoch `is_sealed` and the first broadcast has ended, at most for the report timeout.
    fn push_tally(&mut self, context: &mut Context, replica: &Replica, epoch: u64, is_sealed: bool) -> bool {
        let successors = replica.get_certifying_epoch();
        let (Some(tally), Some(ended_at), None) = (&self.own_tally, self.ended_at, successors.own_index)
        else {
            return false;
        };
        if context.poll_deadline(Timer::Control, ended_at + compute_report_timeout(&context.genesis.schedule))
        {
            return false;
        }
        if is_sealed {
            return self.push_count == 1 && !context.poll_deadline(Timer::Control, self.push_at);
        }
        let interval = context.get_repeat_interval().max(context.get_broadcast_duration())
            * (1 << self.push_count.min(MAX_DOUBLING_COUNT));
        if context.poll_interval(Timer::Control, &mut self.push_at, interval) {
            self.push_count += 1;
            let message = SegmentMessage::LeaverTally { epoch, tally: tally.clone() };
            context.send_paced(successors.committee.iterate_peers(), message);
        }
        true
    }
}
