//! Answers the queries of members that repair a lost share (K13).
//!
//! An answer costs `q` multiplications of points. The members take turns, and one job runs per control pass at most.

use std::collections::BTreeMap;
use std::time::Duration;

use pelagic_dkg::{RepairAnswer, RepairQuery, RepairRequest};
use pelagic_rate_limit::{Rate, RateLimiter};
use pelagic_safety::{RepairObstacle, Signer};
use pelagic_types::bytes::Bytes;
use pelagic_types::identifiers::PeerId;
use pelagic_types::message::CeremonyMessage;
use pelagic_types::misbehavior::Misbehavior;

use super::jobs::CeremonyResult;
use crate::ceremony::reconfiguration::ControlLog;
use crate::context::Context;
use crate::io::Event;
use crate::job::JobQueue;
use crate::sync::Objects;
use crate::timer::Timer;

/// The queries of one job, which may have waited for a second behind those of a handoff. Each takes 5 ms with 400 members.
const MAX_BATCH_SIZE: usize = 16;
/// The queries that may await the write of their receiver's record. A fresh key's write waits behind those.
const MAX_UNRECORDED_COUNT: usize = 16;
/// The answers to one member. Each has up to `48 q` bytes, which B6 does not pace.
const ANSWER_RATE: Rate = Rate { cost_per_second: 1, burst: Duration::from_secs(8) };

#[derive(Default)]
pub(super) struct RepairServer {
    /// The newest query of each member for each live sharing, in the order of their first arrival.
    queue: Vec<QueuedQuery>,
    limiters: BTreeMap<PeerId, RateLimiter<Duration>>,
    is_answering: bool,
}

struct QueuedQuery {
    peer: PeerId,
    request: RepairRequest,
    query: RepairQuery,
    /// When [`ANSWER_RATE`] allows the answer.
    due_at: Duration,
}

impl RepairServer {
    /// Queues `query` if `request` names a live sharing, and `sender` as its receiver.
    pub fn handle_query(
        &mut self,
        now: Duration,
        log: &ControlLog,
        sender: PeerId,
        request: RepairRequest,
        query: RepairQuery,
    ) -> Result<(), Misbehavior> {
        let mut epochs = log.iterate_epochs().map(|(_, epoch)| epoch);
        let Some(epoch) = epochs.find(|epoch| epoch.get_live_sharings().contains(&Bytes(request.root)))
        else {
            return Ok(());
        };
        Misbehavior::check_count("helpers", request.helpers.len(), epoch.committee.get_quorum())?;
        Misbehavior::check_count("points", query.count_points(), epoch.committee.get_quorum())?;
        if epoch.committee.find_index(&sender) != Some(request.receiver) {
            return Err(Misbehavior::InvalidRepairQuery);
        }
        let is_replaced =
            |queued: &&mut QueuedQuery| queued.peer == sender && queued.request.root == request.root;
        if let Some(queued) = self.queue.iter_mut().find(is_replaced) {
            (queued.request, queued.query) = (request, query);
        } else {
            let limiter = self.limiters.entry(sender).or_default();
            let due_at = now + limiter.compute_delay(now, ANSWER_RATE);
            limiter.charge_cost(now, ANSWER_RATE, 1);
            self.queue.push(QueuedQuery { peer: sender, request, query, due_at });
        }
        Ok(())
    }

    /// Starts the job for the first due queries that S20 allows, and drops the others before them. Their senders repeat those.
    /// A query stays queued until the record of its receiver is durable.
    pub fn advance_queue(
        &mut self,
        context: &mut Context,
        signer: &mut Signer,
        log: &ControlLog,
        objects: &mut Objects,
    ) {
        if self.is_answering {
            return;
        }
        let now = context.now;
        self.limiters.retain(|_, limiter| !limiter.is_idle(now));
        if let Some(due_at) = self.queue.iter().map(|queued| queued.due_at).filter(|time| *time > now).min() {
            context.set_timer(Timer::Control, due_at);
        }
        let (mut batch, mut unrecorded_count) = (Vec::new(), 0);
        self.queue.retain(|QueuedQuery { peer, request, query, due_at }| {
            if *due_at > now || batch.len() == MAX_BATCH_SIZE || unrecorded_count == MAX_UNRECORDED_COUNT {
                return true;
            }
            let held_root = Some(Bytes(request.root)).filter(|root| signer.get_keys().has_share(root));
            let Some(sharing) = held_root.and_then(|root| objects.request_sharing(context, root)) else {
                return false;
            };
            let (root, request_id) = (sharing.get_root(), Bytes(request.compute_id()));
            let message = match signer.create_repair_helper(log.get_epochs(), &sharing, request.clone()) {
                Ok(_) if *query == RepairQuery::Record => {
                    CeremonyMessage::RepairAnswer { request_id, answer: RepairAnswer::Record }
                }
                Ok(helper) => {
                    context.report_event(Event::RepairQueried {
                        transcript_root: root,
                        receiver: request.receiver,
                        peer: *peer,
                    });
                    batch.push((*peer, request_id, helper, query.clone()));
                    return false;
                }
                Err(RepairObstacle::MissingRecord(name)) => {
                    context.generate_secret(signer, name);
                    unrecorded_count += 1;
                    return true;
                }
                Err(RepairObstacle::Unavailable) => return false,
                Err(RepairObstacle::MissingKey) => CeremonyMessage::RepairRefusal { root },
                Err(RepairObstacle::Conflict(receivers)) => {
                    CeremonyMessage::RepairConflict { root, receivers }
                }
            };
            context.send_message([*peer], message);
            false
        });
        if batch.is_empty() {
            return;
        }
        self.is_answering = true;
        let mut rng = context.get_rng().fork();
        context.spawn_job(JobQueue::Arithmetic, move |_| {
            let messages = batch.into_iter().map(|(peer, request_id, helper, query)| {
                let answer = helper.answer_query(&query, &mut rng);
                (peer, answer.map(|answer| CeremonyMessage::RepairAnswer { request_id, answer }))
            });
            Ok(CeremonyResult::RepairsAnswered(messages.collect()))
        });
    }

    /// Sends each peer the message with its answer. Without one, its query was invalid.
    pub fn handle_answered(
        &mut self,
        context: &mut Context,
        messages: Vec<(PeerId, Option<CeremonyMessage>)>,
    ) {
        self.is_answering = false;
        for (peer, message) in messages {
            match message {
                Some(message) => context.send_message([peer], message),
                None => context.report_misbehavior(peer, Misbehavior::InvalidRepairQuery),
            }
        }
    }
}
