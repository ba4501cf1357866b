//! Exchanges the witnesses' tallies of the recently ended epochs, from which a proposer builds a report (G4).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pelagic_certificate::compute_min_witness_count;
use pelagic_types::bytes::{Bytes, Hash};
use pelagic_types::committee::Committee;
use pelagic_types::genesis::Schedule;
use pelagic_types::identifiers::{PeerId, Position};
use pelagic_types::message::SegmentMessage;
use pelagic_types::object::{ObjectId, ObjectKind};
use pelagic_types::store::read_stored_certificate;
use pelagic_types::tally::{Tally, TallySet};

use super::jobs::SegmentResult;
use crate::context::Context;
use crate::job::JobQueue;
use crate::replica::Replica;
use crate::timer::Timer;

/// Only this many of the newest ended epochs can still get a report. The keys of older committees count for nothing.
pub(crate) const REPORTED_EPOCH_COUNT: u64 = 4;
/// A witness refuses a seal without a report for half an epoch, so that one precedes the next epoch's end, and at most for this long.
const MAX_REPORT_TIMEOUT: Duration = Duration::from_secs(3600);
/// How often a leaver sends its tally. The first copy can be lost with the connection of a former member.
const PUSH_COUNT: u32 = 2;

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
    /// Whether the epoch has ended, so that `own_tally` is set if there is one.
    has_ended: bool,
    own_tally: Option<Tally>,
    push_count: u32,
    push_at: Duration,
    /// By witness, unverified. `None` says that the witness has no valid tally.
    answers: BTreeMap<u16, Option<Tally>>,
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
    /// The tallies are unverified.
    Sufficient { epoch: u64, committee: Arc<Committee>, tallies: TallySet },
}

pub(super) struct Tallies {
    schedule: Schedule,
    /// The open epoch, and the [`REPORTED_EPOCH_COUNT`] before it.
    epochs: BTreeMap<u64, EpochTallies>,
    /// The epoch of each peer's request that has arrived before that epoch ended here.
    early_requests: BTreeMap<PeerId, u64>,
}

/// Returns the epoch that ends with `segment`, if one does.
fn find_ended_epoch(schedule: &Schedule, segment: u64) -> Option<u64> {
    let last_height = *schedule.get_segment_layout().compute_heights(segment)?.end();
    Some(schedule.compute_epoch(last_height))
        .filter(|epoch| schedule.compute_handoff_height(*epoch) == last_height)
}

impl Tallies {
    pub fn new(schedule: Schedule) -> Self {
        Self { schedule, epochs: BTreeMap::new(), early_requests: BTreeMap::new() }
    }

    /// Follows the final height. Signs the result of `compute_scores` for each epoch that has ended, and sends it to those
    /// that await it.
    pub fn advance_epochs(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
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
        for epoch in first_epoch..open_epoch {
            let state = self.epochs.entry(epoch).or_default();
            if !std::mem::replace(&mut state.has_ended, true) {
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
            state.push_tally(context, replica, epoch);
        }
        for (peer, epoch) in std::mem::take(&mut self.early_requests) {
            self.handle_request(context, peer, epoch);
        }
    }

    /// Answers the request of `peer` once `epoch` has ended.
    pub fn handle_request(&mut self, context: &mut Context, peer: PeerId, epoch: u64) {
        let is_open =
            self.epochs.iter().rfind(|(_, state)| state.has_ended).is_none_or(|(last, _)| *last < epoch);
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
            && !answers.contains_key(&witness)
        {
            answers.insert(witness, tally.filter(|tally| tally.is_well_formed(committee)));
            context.schedule_control();
        }
    }

    /// Must be called for each [`SegmentResult::RootRead`].
    pub fn handle_root(&mut self, epoch: u64, root: Option<Hash>) {
        if let Some(state) = self.epochs.get_mut(&epoch) {
            state.committee = root.map_or(CommitteeState::Unknown, CommitteeState::Loading);
        }
    }

    /// Discards the tally of `witness`, whose signature is invalid.
    pub fn discard_tally(&mut self, epoch: u64, witness: u16) {
        if let Some(state) = self.epochs.get_mut(&epoch) {
            state.answers.insert(witness, None);
        }
    }

    /// Returns the committee of the epoch that ends with `segment`, or else loads it.
    pub fn poll_committee(&mut self, context: &mut Context, segment: u64) -> Option<Arc<Committee>> {
        let epoch = find_ended_epoch(&self.schedule, segment)?;
        self.epochs.get_mut(&epoch)?.poll_committee(context, epoch)
    }

    /// Returns whether this validator still refuses a seal of `segment` without a report, which it has known since `start_time`.
    pub fn awaits_report(&self, context: &mut Context, segment: u64, start_time: Duration) -> bool {
        let state = find_ended_epoch(&self.schedule, segment).and_then(|epoch| self.epochs.get(&epoch));
        let timeout = (self.schedule.compute_epoch_duration() / 2).min(MAX_REPORT_TIMEOUT);
        state.is_some_and(|state| state.own_tally.is_some())
            && !context.poll_deadline(Timer::Control, start_time + timeout)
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
        // A leaver is not admitted, and sends its tally unasked.
        let is_reachable =
            |peer: &PeerId| *peer == context.own_peer || context.admitted_peers.binary_search(peer).is_ok();
        let silent =
            Vec::from_iter((0..committee.get_size()).filter(|index| !state.answers.contains_key(index)));
        let recipients =
            Vec::from_iter(silent.iter().map(|index| committee.get_peer(*index)).filter(is_reachable));
        let interval = turn_duration * (1 << state.repeat_count.min(super::MAX_DOUBLING_COUNT));
        if context.poll_interval(Timer::Control, &mut state.repeat_at, interval) {
            state.repeat_count += 1;
            context.send_paced(recipients, SegmentMessage::TallyRequest { epoch });
        }
        if !silent.is_empty() && !context.poll_deadline(Timer::Control, deadline) {
            return Evidence::Pending;
        }
        if state.answers.values().flatten().count() < compute_min_witness_count(committee.get_size()).into() {
            return Evidence::Insufficient;
        }
        let tallies = state.answers.iter().filter_map(|(witness, tally)| Some((*witness, tally.clone()?)));
        Evidence::Sufficient { epoch, committee, tallies: TallySet(tallies.collect()) }
    }

    /// Drops the answers for the sealed `segment`, and stops loading its committee.
    pub fn remove_segment(&mut self, segment: u64) {
        if let Some(state) =
            find_ended_epoch(&self.schedule, segment).and_then(|epoch| self.epochs.get_mut(&epoch))
        {
            (state.committee, state.push_count) = (CommitteeState::Unknown, PUSH_COUNT);
            state.answers.clear();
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

    /// Sends the own tally to the next committee, if this validator has left with `epoch` and so cannot be asked.
    fn push_tally(&mut self, context: &mut Context, replica: &Replica, epoch: u64) {
        let (successors, interval) = (replica.get_certifying_epoch(), context.get_repeat_interval());
        if let Some(tally) = &self.own_tally
            && self.push_count < PUSH_COUNT
            && successors.own_index.is_none()
            && context.poll_interval(Timer::Control, &mut self.push_at, interval)
        {
            self.push_count += 1;
            let message = SegmentMessage::LeaverTally { epoch, tally: tally.clone() };
            context.send_paced(successors.committee.iterate_peers(), message);
        }
    }
}
