//! Answers the queries of members that repair a lost share (K13).
//!
//! An answer costs `q` multiplications of points. The members take turns, and one job runs per control pass at most.

use std::collections::VecDeque;

use pelagic_dkg::{RepairQuery, RepairRequest};
use pelagic_safety::Signer;
use pelagic_types::bytes::Bytes;
use pelagic_types::identifiers::PeerId;
use pelagic_types::message::CeremonyMessage;
use pelagic_types::misbehavior::Misbehavior;

use super::jobs::CeremonyResult;
use crate::ceremony::reconfiguration::ControlLog;
use crate::context::Context;
use crate::job::JobQueue;
use crate::sync::Objects;

#[derive(Default)]
pub(super) struct RepairServer {
    /// The newest query of each member for each live sharing, in the order of their first arrival.
    queue: VecDeque<(PeerId, RepairRequest, RepairQuery)>,
    is_answering: bool,
}

impl RepairServer {
    /// Queues `query` if `request` names a live sharing, and `sender` as its receiver.
    pub fn handle_query(
        &mut self,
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
        match self.queue.iter_mut().find(|(peer, queued, _)| *peer == sender && queued.root == request.root) {
            Some(entry) => *entry = (sender, request, query),
            None => self.queue.push_back((sender, request, query)),
        }
        Ok(())
    }

    /// Starts the job for the first query that S20 allows, and drops those before it. Their senders repeat them.
    pub fn advance_queue(
        &mut self,
        context: &mut Context,
        signer: &Signer,
        log: &ControlLog,
        objects: &mut Objects,
    ) {
        while !self.is_answering
            && let Some((peer, request, query)) = self.queue.pop_front()
        {
            let (root, request_id) = (Bytes(request.root), Bytes(request.compute_id()));
            if signer.get_keys().has_share(&root)
                && let Some(sharing) = objects.request_sharing(context, root)
                && let Some(helper) = signer.create_repair_helper(log.get_epochs(), &sharing, request)
            {
                self.is_answering = true;
                let mut rng = context.get_rng().fork();
                context.spawn_job(JobQueue::Arithmetic, move |_| {
                    let answer = helper.answer_query(&query, &mut rng);
                    let message = answer.map(|answer| CeremonyMessage::RepairAnswer { request_id, answer });
                    Ok(CeremonyResult::RepairAnswered { peer, message })
                });
            }
        }
    }

    /// Sends `peer` the `message` with its answer. Without one, its query was invalid.
    pub fn handle_answered(&mut self, context: &mut Context, peer: PeerId, message: Option<CeremonyMessage>) {
        self.is_answering = false;
        match message {
            Some(message) => context.send_message([peer], message),
            None => context.report_misbehavior(peer, Misbehavior::InvalidRepairQuery),
        }
    }
}
