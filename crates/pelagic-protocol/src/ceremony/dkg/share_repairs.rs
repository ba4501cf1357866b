//! Asks a quorum of helpers for a lost share that no refresh would replace soon (K13).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use pelagic_dkg::{RepairAnswer, RepairQuery};
use pelagic_safety::{RepairProgress, RepairReceiver, Signer};
use pelagic_types::bytes::{Bytes, Hash};
use pelagic_types::committee::Committee;
use pelagic_types::identifiers::{Height, PeerId};
use pelagic_types::message::CeremonyMessage;
use pelagic_types::misbehavior::Misbehavior;
use pelagic_types::sharing_with_open::SharingWithOpen;

use super::jobs::CeremonyResult;
use super::repair_conflicts::RepairConflicts;
use super::shares::Shares;
use crate::ceremony::reconfiguration::{ControlLog, can_refresh_soon};
use crate::context::Context;
use crate::io::Event;
use crate::job::JobQueue;
use crate::sync::{Objects, Peers};
use crate::timer::Timer;

/// How long a member awaits a refresh before it repairs its share. One with a third of 400 members wiped takes about 20 s.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(30);
/// The queries are repeated after this many times `max_round_trip` without an answer, plus the time to connect to all.
const TIMEOUT_ROUND_TRIP_COUNT: u32 = 8;
/// The timeout of a round is that interval, doubled for each one that one of its helpers has caused, up to this often.
const MAX_DOUBLING_COUNT: u32 = 3;

/// The repairs in progress, by the root of their sharing.
#[derive(Default)]
pub(super) struct ShareRepairs(BTreeMap<Hash, ShareRepair>);

struct ShareRepair {
    committee: Arc<Committee>,
    starts_at: Duration,
    /// By member index, how many rounds have timed out without its answer.
    timeout_counts: BTreeMap<u16, u32>,
    /// The offenders, and the members that have refused.
    excluded: BTreeSet<u16>,
    conflicts: RepairConflicts,
    stage: Stage,
}

enum Stage {
    /// It needs a floor, and a quorum of members that claim a share.
    Selecting,
    Querying(Round),
    /// A job has the answers. If the share has been erased, this stage is the last.
    Evaluating,
}

struct Round {
    receiver: Box<RepairReceiver>,
    request_id: Hash,
    queries: BTreeMap<u16, RepairQuery>,
    answers: BTreeMap<u16, RepairAnswer>,
    /// When the round started, or last timed out.
    started_at: Duration,
    /// When the queries were last sent, or the last answer arrived.
    active_at: Duration,
}

impl ShareRepairs {
    /// Starts the repair of each live share that is due for one, and continues those that have started.
    pub fn advance_repairs(
        &mut self,
        context: &mut Context,
        (signer, log, objects): (&Signer, &ControlLog, &mut Objects),
        shares: &Shares,
        next_height: Height,
        peers: &Peers,
    ) {
        let mut previous = std::mem::take(&mut self.0);
        for (log_id, epoch) in log.iterate_epochs() {
            for &root in epoch.get_live_sharings() {
                if !shares.is_unobtainable(&root) || signer.get_keys().has_share(&root) {
                    continue;
                }
                let awaits_refresh =
                    can_refresh_soon(log, &context.genesis.schedule, next_height, (log_id, root));
                // The refresh has ended, and its first final height supersedes this sharing.
                if awaits_refresh && root != epoch.get_newest_sharing() {
                    continue;
                }
                let repair = self.0.entry(root).or_insert_with(|| {
                    let starts_at = context.now + REFRESH_TIMEOUT;
                    previous
                        .remove(&root)
                        .unwrap_or_else(|| ShareRepair::new(epoch.committee.clone(), starts_at))
                });
                if !awaits_refresh {
                    repair.starts_at = context.now;
                }
            }
        }
        for (root, repair) in &mut self.0 {
            if context.poll_deadline(Timer::Control, repair.starts_at)
                && let Some(sharing) = objects.request_sharing(context, *root)
            {
                repair.advance_stage(context, signer, log, &sharing, peers);
            }
        }
    }

    /// Takes in the `answer` of `sender`, if a round of the request `request_id` awaits it.
    pub fn handle_answer(
        &mut self,
        context: &mut Context,
        sender: PeerId,
        request_id: Hash,
        answer: RepairAnswer,
    ) {
        for repair in self.0.values_mut() {
            if let Stage::Querying(round) = &mut repair.stage
                && round.request_id == request_id
                && let Some(helper) = repair.committee.find_index(&sender)
                && round
                    .queries
                    .get(&helper)
                    .is_some_and(|query| query.accepts_answer(&answer, repair.committee.get_quorum()))
                && !round.answers.contains_key(&helper)
            {
                round.answers.insert(helper, answer);
                round.active_at = context.now;
                return;
            }
        }
    }

    /// Continues the repair of `root` without `sender`, which holds no key that lets it help (S20).
    pub fn handle_refusal(&mut self, sender: PeerId, root: Hash) {
        let Some(repair) = self.0.get_mut(&root) else { return };
        let Some(helper) = repair.committee.find_index(&sender) else { return };
        repair.excluded.insert(helper);
        if let Stage::Querying(round) = &repair.stage
            && round.iterate_unanswered().any(|(other, _)| other == helper)
        {
            repair.stage = Stage::Selecting;
        }
    }

    /// Continues the repair of `root` without either `sender`, or the `receivers` that it claims to have recorded (S20).
    pub fn handle_conflict(
        &mut self,
        sender: PeerId,
        root: Hash,
        receivers: &[u16],
    ) -> Result<(), Misbehavior> {
        let Some(repair) = self.0.get_mut(&root) else { return Ok(()) };
        let Some(helper) = repair.committee.find_index(&sender) else { return Ok(()) };
        let member_count = repair.committee.get_size();
        Misbehavior::check_count("receivers", receivers.len(), member_count.into())?;
        repair.conflicts.add_claims(helper, receivers.iter().copied().filter(|index| *index < member_count));
        if let Stage::Querying(round) = &repair.stage
            && round.iterate_unanswered().any(|(other, _)| other == helper)
            && round.receiver.get_request().helpers.iter().any(|other| receivers.contains(other))
        {
            repair.stage = Stage::Selecting;
        }
        Ok(())
    }

    /// Continues the request of `receiver` with the `queries` that its evaluation has yielded.
    pub fn handle_queries(
        &mut self,
        context: &mut Context,
        receiver: Box<RepairReceiver>,
        queries: BTreeMap<u16, RepairQuery>,
    ) {
        if let Some(repair) = self.0.get_mut(&receiver.get_root()) {
            repair.start_round(context, receiver, queries);
        }
    }

    /// Continues the repair of `root` without the helpers `offenders`.
    pub fn handle_offenders(&mut self, context: &mut Context, root: Hash, offenders: Vec<u16>) {
        let Some(repair) = self.0.get_mut(&root) else { return };
        for offender in offenders {
            repair.excluded.insert(offender);
            context.report_misbehavior(repair.committee.get_peer(offender), Misbehavior::InvalidRepairAnswer);
        }
        repair.stage = Stage::Selecting;
    }
}

impl ShareRepair {
    fn new(committee: Arc<Committee>, starts_at: Duration) -> Self {
        Self {
            committee,
            starts_at,
            timeout_counts: BTreeMap::new(),
            excluded: BTreeSet::new(),
            conflicts: RepairConflicts::default(),
            stage: Stage::Selecting,
        }
    }

    fn advance_stage(
        &mut self,
        context: &mut Context,
        signer: &Signer,
        log: &ControlLog,
        sharing: &SharingWithOpen,
        peers: &Peers,
    ) {
        let root = sharing.get_root();
        let round = match std::mem::replace(&mut self.stage, Stage::Selecting) {
            Stage::Selecting => None,
            Stage::Querying(round) if round.answers.len() == round.queries.len() => {
                self.stage = Stage::Evaluating;
                return spawn_evaluation(context, round);
            }
            Stage::Querying(mut round)
                if context.poll_deadline(Timer::Control, self.compute_deadline(context, &round)) =>
            {
                if context.now < round.started_at + self.compute_timeout(context, &round) {
                    return self.send_queries(context, round);
                }
                round.started_at = context.now;
                round
                    .iterate_unanswered()
                    .for_each(|(helper, _)| *self.timeout_counts.entry(helper).or_default() += 1);
                Some(round)
            }
            stage => return self.stage = stage,
        };
        let helpers = self.select_helpers(context, root, peers);
        match round {
            // The masks depend on the helpers, so the answers stay valid only while no better quorum exists.
            Some(round)
                if helpers
                    .as_ref()
                    .is_none_or(|helpers| *helpers == round.receiver.get_request().helpers) =>
            {
                self.send_queries(context, round);
            }
            _ => {
                let start_repair =
                    |helpers| signer.start_repair(log.get_epochs(), sharing, helpers, context.get_rng());
                if let Some(receiver) = helpers.and_then(start_repair) {
                    context.report_event(Event::ShareRequested { transcript_root: root });
                    let queries = receiver.build_first_queries();
                    self.start_round(context, Box::new(receiver), queries);
                }
            }
        }
    }

    /// Returns the quorum of present holders of `root` that have caused the fewest timeouts. Among equals, those that follow
    /// this validator come first, so that many repairs spread over all members.
    fn select_helpers(&self, context: &Context, root: Hash, peers: &Peers) -> Option<Vec<u16>> {
        let own_index = self.committee.find_member(&context.own_keys)?;
        let claims = peers.iterate_claims(context, &self.committee);
        let mut helpers: Vec<u16> = claims
            .filter(|(_, inventory)| inventory.sharings.contains(&root))
            .filter_map(|(peer, _)| self.committee.find_index(&peer))
            .filter(|index| *index != own_index && !self.excluded.contains(index))
            .collect();
        helpers = self.conflicts.select_compatible(&helpers, self.committee.get_quorum())?;
        helpers.sort_by_key(|index| (self.timeout_counts.get(index), index.wrapping_sub(own_index)));
        helpers.truncate(self.committee.get_quorum());
        helpers.sort_unstable();
        Some(helpers)
    }

    fn start_round(
        &mut self,
        context: &mut Context,
        receiver: Box<RepairReceiver>,
        queries: BTreeMap<u16, RepairQuery>,
    ) {
        let request_id = Bytes(receiver.get_request().compute_id());
        let round = Round {
            receiver,
            request_id,
            queries,
            answers: BTreeMap::new(),
            started_at: context.now,
            active_at: context.now,
        };
        self.send_queries(context, round);
    }

    /// Sends the queries of `round` that have no answer, and awaits those.
    fn send_queries(&mut self, context: &mut Context, mut round: Round) {
        for (helper, query) in round.iterate_unanswered() {
            let request = Box::new(round.receiver.get_request().clone());
            let message = CeremonyMessage::RepairQuery { request, query: query.clone() };
            context.send_message([self.committee.get_peer(helper)], message);
        }
        round.active_at = context.now;
        context.set_timer(Timer::Control, self.compute_deadline(context, &round));
        self.stage = Stage::Querying(round);
    }

    /// Answers postpone the timeout of `round` only up to twice its length, since dishonest helpers can space theirs.
    fn compute_deadline(&self, context: &Context, round: &Round) -> Duration {
        (round.active_at + self.compute_repeat_interval(context))
            .min(round.started_at + self.compute_timeout(context, round) * 2)
    }

    fn compute_repeat_interval(&self, context: &Context) -> Duration {
        context.config.max_round_trip * TIMEOUT_ROUND_TRIP_COUNT
            + context.config.connection_delay_per_member * u32::from(self.committee.get_size())
    }

    fn compute_timeout(&self, context: &Context, round: &Round) -> Duration {
        let timeout_count = round.queries.keys().filter_map(|helper| self.timeout_counts.get(helper)).max();
        self.compute_repeat_interval(context)
            * (1 << timeout_count.map_or(0, |count| MAX_DOUBLING_COUNT.min(*count)))
    }
}

impl Round {
    fn iterate_unanswered(&self) -> impl Iterator<Item = (u16, &RepairQuery)> {
        let queries = self.queries.iter().filter(|(helper, _)| !self.answers.contains_key(helper));
        queries.map(|(helper, query)| (*helper, query))
    }
}

fn spawn_evaluation(context: &mut Context, Round { receiver, queries, answers, .. }: Round) {
    context.spawn_secret_job(JobQueue::Arithmetic, move |store| {
        let root = receiver.get_root();
        Ok(match receiver.evaluate_answers(store, &queries, &answers)? {
            RepairProgress::Stored(secrets) => CeremonyResult::ShareRecovered { root, secrets },
            RepairProgress::Queries(queries) => CeremonyResult::RepairQueries { receiver, queries },
            RepairProgress::Offenders(offenders) => CeremonyResult::RepairOffenders { root, offenders },
        })
    });
}
