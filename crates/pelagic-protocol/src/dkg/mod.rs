//! Ceremonies: key generation, handoffs and refreshes. `docs/protocol.md` has the rules K1 to K7.
//!
//! ```text
//! register -> Open -> deal -> acknowledge or complain -> complete -> Activate -> derive the share
//! ```
//!
//! A dealing is *complete* when every receiver has acknowledged it, or has a verifiable encryption of its sub-share.
//! Only complete dealings are activated, so every receiver can derive its share, however long it was away (P7).

mod board;
mod complaints;
mod dealer;
mod drafts;
mod participation;
mod receiver;
mod registry;
mod reminders;
mod session;
mod shares;
mod transcript;
mod window;

pub(crate) use complaints::read_complaints;
use drafts::Drafts;
use participation::Participation;
use registry::Registry;
use reminders::Reminders;
pub(crate) use session::DealerObservations;
use shares::Shares;
pub(crate) use transcript::read_archive;

use crate::collector::rank_members;
use crate::context::Context;
use crate::io::Event;
use crate::job::{CeremonyResult, JobQueue};
use crate::reconfiguration::{
    CandidateProposer, ControlLog, DraftChecker, Endorser, OpenPlan, poll_open_plan,
};
use crate::safety::{CheckedEntry, OpenInputs, Signer};
use crate::sync::{Downloader, Objects};
use crate::timer::Timer;
use crate::types::bytes::Hash;
use crate::types::committee::Committee;
use crate::types::identifiers::{Height, LogPosition, PeerId, Position};
use crate::types::message::{CeremonyMessage, Request};
use crate::types::misbehavior::Misbehavior;
use crate::types::object::ObjectId;
use crate::types::report::CeremonyKind;

/// This validator as a member of the committee that decides the head of the control log.
struct Membership {
    ranked_members: Vec<PeerId>,
    proposer: CandidateProposer,
}

pub(crate) struct Ceremonies {
    head: Option<LogPosition>,
    registry: Registry,
    participation: Participation,
    shares: Shares,
    endorser: Endorser,
    membership: Option<Membership>,
    reminders: Option<Reminders>,
}

impl Ceremonies {
    pub fn new(retain_transcripts: bool) -> Self {
        Self {
            head: None,
            registry: Registry::default(),
            participation: Participation::new(retain_transcripts),
            shares: Shares::default(),
            endorser: Endorser::default(),
            membership: None,
            reminders: None,
        }
    }

    /// Takes in a `message` from a member or joiner.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        signer: &mut Signer,
        log: &ControlLog,
        (sender, message): (PeerId, CeremonyMessage),
    ) -> Result<(), Misbehavior> {
        match message {
            CeremonyMessage::Registration { position, registration } => {
                self.registry.handle_registration(sender, position, registration);
            }
            CeremonyMessage::Contribution(contribution) => {
                let limit = context.get_committee_size().into();
                Misbehavior::check_count("complaints", contribution.complaints.len(), limit)?;
                self.participation.handle_contribution(context, sender, contribution);
            }
            CeremonyMessage::Reminder(ceremony) => {
                // A former member would keep the key, and so never retire.
                let is_member = log.get_current_epoch().own_index.is_some();
                let is_outsider = log.iterate_epochs().all(|(_, epoch)| epoch.own_index.is_none());
                let table = log.succession.get_sealed_table();
                let may_join = table.is_some_and(|table| signer.get_keys().has_unspent_initial_key(table));
                if is_member || (is_outsider && may_join) {
                    self.registry.handle_invitation(ceremony);
                }
                self.repeat_messages(context, signer, sender);
            }
            CeremonyMessage::Candidate { position, draft } => {
                self.endorser.handle_candidate(sender, position, draft)
            }
            CeremonyMessage::Endorsement { position, entry, signature } => {
                let index = log.get_current_epoch().committee.find_index(&sender);
                if let Some((membership, index)) = self.membership.as_mut().zip(index) {
                    membership.proposer.handle_endorsement(index, position, entry, signature);
                }
            }
        }
        Ok(())
    }

    /// Sends `peer` again this validator's registration and contribution.
    pub fn repeat_messages(&mut self, context: &mut Context, signer: &mut Signer, peer: PeerId) {
        self.registry.repeat_registration(context, [peer]);
        if let Some(session) = self.participation.get_running_session() {
            session.repeat_contribution(context, signer, peer);
        }
    }

    /// Takes in a solicited dealing, completion or draft.
    pub fn handle_response(
        &mut self,
        context: &Context,
        request: Request,
        payload: Vec<u8>,
    ) -> Result<(), Misbehavior> {
        match request {
            Request::Draft(hash) => self.endorser.handle_response(context, hash, &payload),
            _ => self
                .participation
                .get_session()
                .map_or(Ok(()), |session| session.handle_response(request, payload)),
        }
    }

    /// Returns the payload for `request` if it names a dealing, completion or draft that is held.
    pub fn encode_item(&mut self, request: &Request) -> Option<Vec<u8>> {
        match request {
            Request::Draft(hash) => self.endorser.encode_draft(hash),
            _ => self.participation.get_session()?.encode_item(request),
        }
    }

    pub fn take_observations(&mut self) -> Option<DealerObservations> {
        Some(self.participation.get_session()?.take_observations())
    }

    /// Returns the root of the roster that each member of `committee` proposes for a handoff, if it does.
    pub fn iterate_proposed_rosters(&self, committee: &Committee) -> impl Iterator<Item = Hash> {
        self.endorser.iterate_proposed_opens().filter_map(|(proposer, header)| {
            committee
                .find_index(proposer)
                .filter(|_| header.kind == CeremonyKind::Handoff)
                .map(|_| header.receivers)
        })
    }

    pub fn handle_job_result(&mut self, context: &mut Context, signer: &mut Signer, result: CeremonyResult) {
        match result {
            CeremonyResult::RegistrationsVerified(position, registrations) => {
                self.registry.handle_verified(context, position, registrations);
            }
            CeremonyResult::Prepared(parameters) => {
                self.participation.handle_prepared(context, signer, parameters)
            }
            CeremonyResult::Session(ceremony, result) => {
                if let Some(session) =
                    self.participation.get_session().filter(|session| session.get_id() == ceremony)
                {
                    session.handle_job_result(context, signer, result);
                }
            }
            CeremonyResult::DraftChecked { position, draft, checked } => {
                self.endorser.handle_verdict(position, draft, checked);
            }
            CeremonyResult::BundlesSwept(corrupt) => self.shares.handle_swept(corrupt),
            CeremonyResult::ShareRecovered { root, secrets } => {
                secrets.into_iter().for_each(|secret| signer.get_keys_mut().insert_secret(secret));
                let has_share = signer.get_keys().has_share(&root);
                self.shares.handle_recovered(root, has_share);
                if has_share {
                    context.report_event(Event::ShareStored { transcript_root: root });
                    context.announce_inventory(signer);
                    context.trigger_timer(Timer::Agreement);
                }
            }
        }
    }

    /// Compares the state with `log`, which must have reached the epoch of the highest final height, and acts.
    pub fn advance_ceremonies(
        &mut self,
        context: &mut Context,
        signer: &mut Signer,
        (log, next_height): (&ControlLog, Height),
        (objects, downloader): (&mut Objects, &mut Downloader),
    ) {
        self.follow_head(context, log);
        self.shares.advance_shares(context, signer, log, objects);
        if !signer.can_sign() {
            return;
        }
        self.participation.advance_stage(context, signer, log, (objects, downloader));

        let current = log.get_current_epoch();
        let source =
            current.get_live_sharings().last().and_then(|root| objects.request_sharing(context, *root));
        let is_carried = source.is_some_and(|source| source.is_carried_into(log.get_head().log));
        let plan = poll_open_plan(context, log, next_height, is_carried);
        if let Some(session) = self.participation.get_running_session() {
            session.set_superseded(plan.is_some());
        }
        let due_plan = plan.as_ref().filter(|plan| self.registry.poll_demand(context, plan));
        let is_receiver =
            due_plan.is_some_and(|plan| plan.receivers.find_member(&context.own_keys).is_some());
        let needs_share = plan.as_ref().is_some_and(|OpenPlan { header, .. }| {
            header.kind == CeremonyKind::Refresh && self.shares.is_unobtainable(&header.source)
        });
        self.registry.register_key(context, signer, &current.committee, (is_receiver, needs_share));
        self.send_reminders(context, due_plan.filter(|_| self.membership.is_some()));

        let has_no_endorsed_entry = log.get_endorsements().is_some_and(<[_]>::is_empty);
        let Some(Membership { ranked_members, proposer }) =
            self.membership.as_mut().filter(|_| has_no_endorsed_entry)
        else {
            return;
        };
        let opening =
            plan.as_ref().and_then(|plan @ OpenPlan { header, receivers, identity_table, .. }| {
                let source = match header.kind {
                    CeremonyKind::Genesis => None,
                    _ => Some(objects.request_sharing(context, header.source)?),
                };
                let (receivers, identity_table) = (receivers.clone(), identity_table.clone());
                Some((
                    plan,
                    OpenInputs { dealers: current.committee.clone(), receivers, source, identity_table },
                ))
            });
        let can_open =
            opening.is_some() && due_plan.is_some_and(|plan| self.registry.poll_readiness(context, plan));
        let session = self.participation.get_running_session();
        let can_activate = session.as_ref().is_some_and(|session| session.can_build_draft());
        let mut drafts = Drafts { opening, registry: &mut self.registry, session };
        proposer.retain_draft(|draft| drafts.is_expected(draft));
        if proposer.poll_turn(context, can_open || can_activate, &self.endorser)
            && let Some(draft) = drafts
                .session
                .as_mut()
                .and_then(|session| session.poll_draft(context))
                .or_else(|| drafts.build_open().filter(|_| can_open))
        {
            proposer.propose_draft(context, draft, &mut self.endorser);
        }
        proposer.collect_endorsements(context, &current.committee);
        self.endorser.advance_candidates(context, downloader, ranked_members, &mut drafts);
        self.endorser.answer_candidates(context, signer, log.get_epochs());
    }

    /// Resets the state that belongs to one log position, and deletes the candidates that lost the previous one.
    fn follow_head(&mut self, context: &mut Context, log: &ControlLog) {
        let (head, current) = (log.get_head(), log.get_current_epoch());
        if self.head.replace(head) == Some(head) {
            return;
        }
        self.registry.set_position(head);
        let ranking =
            rank_members(&current.committee.get_root(), Position::Entry(head), current.committee.get_size());
        self.membership =
            ranking.iter().position(|index| Some(*index) == current.own_index).map(|rank| Membership {
                ranked_members: ranking.iter().map(|index| current.committee.get_peer(*index)).collect(),
                proposer: CandidateProposer::new(head, rank as u16),
            });
        let (previous, endorsed) = self.endorser.set_position(head);
        if let Some((_, winner)) =
            log.find_recent_decision(previous).and_then(|decision| decision.get_decision())
        {
            let winners = [ObjectId::Entry(winner), ObjectId::Sharing(current.get_newest_sharing())];
            let objects = endorsed.iter().flat_map(CheckedEntry::iterate_objects);
            for id in objects.filter(|id| !winners.contains(id)) {
                context.spawn_job(JobQueue::Storage, move |store| store.delete_blob(&id.get_blob_name()));
            }
        }
    }

    /// Asks some of the peers from which a registration for `plan`, or a contribution, is overdue.
    fn send_reminders(&mut self, context: &mut Context, plan: Option<&OpenPlan>) {
        let session = self.participation.get_running_session();
        if session.is_none() && plan.is_none() {
            self.reminders = None;
            return;
        }
        self.reminders.get_or_insert_with(|| Reminders::new(context)).send_reminders(context, || {
            let unregistered =
                plan.map(|plan| (plan.header.ceremony, self.registry.list_unregistered(&plan.receivers)));
            let silent = session.map(|session| (session.get_id(), session.list_missing_senders()));
            let groups = unregistered.into_iter().chain(silent);
            groups.flat_map(|(ceremony, peers)| peers.into_iter().map(move |peer| (ceremony, peer))).collect()
        });
    }
}
