//! Ceremonies: key generation, handoffs and refreshes. `docs/protocol/ceremonies.md` has the rules K1 to K13.
//!
//! ```text
//! register -> Open -> deal -> acknowledge or complain -> complete -> Activate -> derive the share
//! ```
//!
//! A dealing is *complete* when every receiver has acknowledged it, or has a verifiable encryption of its sub-share.
//! Only complete dealings are activated, so every receiver can derive its share, however long it was away (P7).

mod aggregation;
mod board;
mod bundles;
mod complaints;
mod composer;
mod confirmations;
mod dealer;
mod drafts;
mod item_store;
mod jobs;
mod key_holders;
mod overdue;
mod participation;
mod parts;
mod receiver;
mod registry;
mod repair_conflicts;
mod repair_server;
mod selection;
mod session;
mod share_repairs;
mod shares;
#[cfg(test)]
mod test_ceremony;
mod transcript;
mod verifier;
mod window;

use std::sync::Arc;
use std::time::Duration;

pub(crate) use complaints::read_complaints;
use drafts::OpenDrafts;
pub(crate) use jobs::CeremonyResult;
use participation::Participation;
use pelagic_safety::{OpenInputs, RecoveryPoll, Signer};
use pelagic_types::committee::Committee;
use pelagic_types::entry::{KeyRegistration, OpenHeader};
use pelagic_types::identifiers::{Height, LogPosition, PeerId, Position};
use pelagic_types::message::{CeremonyMessage, Request};
use pelagic_types::misbehavior::Misbehavior;
use pelagic_types::report::CeremonyKind;
use registry::{KeyDemand, Registry};
use repair_server::RepairServer;
pub(crate) use session::DealerObservations;
use share_repairs::ShareRepairs;
use shares::Shares;
pub(crate) use transcript::read_archive;

use crate::ceremony::reconfiguration::{
    Candidates, ControlLog, DraftChecked, EntryKind, OpenPlan, SharingAge, find_upcoming_handoff,
    is_registration_open, is_registration_scheduled, poll_open_plan,
};
use crate::context::Context;
use crate::io::Event;
use crate::sync::{Downloader, Objects, Peers};
use crate::timer::Timer;

/// After this many phase windows without a decision, an awaited Open counts as abandoned.
const ABANDONED_WINDOW_COUNT: u32 = 4;

pub(crate) struct Ceremonies {
    registry: Registry,
    participation: Participation,
    shares: Shares,
    repairs: ShareRepairs,
    repair_server: RepairServer,
    candidates: Candidates,
    /// When the last recovery ended.
    recovered_at: Option<Duration>,
    /// The head of the log, and since when a restoration may depend on its decision.
    awaited_head: Option<(LogPosition, Duration)>,
    is_head_abandoned: bool,
    /// Whether the peers' answers show that an earlier process may have signed or registered at the head (S15).
    is_head_unsettled: bool,
    is_registering_for_refresh: bool,
}

impl Ceremonies {
    pub fn new(retain_transcripts: bool) -> Self {
        Self {
            registry: Registry::default(),
            participation: Participation::new(retain_transcripts),
            shares: Shares::default(),
            repairs: ShareRepairs::default(),
            repair_server: RepairServer::default(),
            candidates: Candidates::default(),
            recovered_at: None,
            awaited_head: None,
            is_head_unsettled: false,
            is_head_abandoned: false,
            is_registering_for_refresh: false,
        }
    }

    /// Takes in a `message` from a member or joiner.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        log: &ControlLog,
        sender: PeerId,
        message: CeremonyMessage,
    ) -> Result<(), Misbehavior> {
        match message {
            CeremonyMessage::Registration { position, registration } => {
                self.registry.handle_registration(sender, position, registration);
            }
            CeremonyMessage::Invitation { holder, round } => {
                self.registry.key_holders.handle_invitation(sender, holder, round);
                self.handle_key_request(context, log, sender, holder.position);
            }
            CeremonyMessage::KeyConfirmation { holder, inviter_id, round } => {
                self.registry.key_holders.handle_confirmation(sender, holder, inviter_id, round);
            }
            CeremonyMessage::Contribution(contribution) => {
                self.participation.handle_contribution(context, sender, contribution)?;
            }
            CeremonyMessage::Candidate { position, draft, kind } => {
                self.candidates.handle_candidate(sender, position, kind, draft)
            }
            CeremonyMessage::Endorsement { position, entry, signature } => {
                if let Some(index) = log.get_current_epoch().committee.find_index(&sender) {
                    self.candidates.handle_endorsement(index, position, entry, signature);
                }
            }
            CeremonyMessage::Objection { position, draft } => {
                if let Some(index) = log.get_current_epoch().committee.find_index(&sender) {
                    self.candidates.handle_objection(index, position, draft);
                }
            }
            CeremonyMessage::RepairQuery { request, query } => {
                self.repair_server.handle_query(context.now, log, sender, *request, query)?;
            }
            CeremonyMessage::RepairAnswer { request_id, answer } => {
                self.repairs.handle_answer(context, sender, request_id, answer);
            }
            CeremonyMessage::RepairRefusal { root } => self.repairs.handle_refusal(sender, root),
            CeremonyMessage::RepairConflict { root, receivers } => {
                self.repairs.handle_conflict(sender, root, &receivers)?
            }
        }
        Ok(())
    }

    /// K9: answers the peer-specific `request` of a member or joiner.
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        signer: &mut Signer,
        log: &ControlLog,
        sender: PeerId,
        request: Request,
    ) {
        if let Request::Registration(position) = request {
            self.handle_key_request(context, log, sender, position);
        } else if let Some(session) = self.participation.get_running_session()
            && request == Request::Contribution(session.get_id())
        {
            session.record_presence(&sender);
            session.repeat_contribution(context, signer, sender);
        }
    }

    /// Sends `sender` the own registration. If it is a member, a key for `position` becomes due.
    fn handle_key_request(
        &mut self,
        context: &mut Context,
        log: &ControlLog,
        sender: PeerId,
        position: LogPosition,
    ) {
        self.registry.repeat_registration(context, [sender]);
        if log.get_current_epoch().committee.find_index(&sender).is_some() {
            self.registry.handle_invitation(sender, position);
            context.schedule_control();
        }
    }

    /// Sends `peer` again this validator's invitation or registration, and its contribution.
    pub fn repeat_messages(&mut self, context: &mut Context, signer: &mut Signer, peer: PeerId) {
        self.registry.repeat_messages(context, peer);
        if let Some(session) = self.participation.get_running_session() {
            session.repeat_contribution(context, signer, peer);
        }
    }

    /// Takes in a solicited dealing, completion, completion list, part, aggregate or draft.
    pub fn handle_response(
        &mut self,
        context: &Context,
        request: Request,
        payload: Vec<u8>,
    ) -> Result<(), Misbehavior> {
        match request {
            Request::Draft(hash) => self.candidates.handle_response(hash, &payload),
            _ => self
                .participation
                .get_session()
                .map_or(Ok(()), |session| session.handle_response(context, request, payload)),
        }
    }

    /// Returns the payload for `request` if it names a dealing, completion, completion list, part, aggregate or draft that is held.
    pub fn encode_item(&mut self, request: &Request) -> Option<Vec<u8>> {
        match request {
            Request::Draft(hash) => self.candidates.encode_draft(hash),
            _ => self.participation.get_session()?.encode_item(request),
        }
    }

    /// See [`Registry::list_registrations`].
    pub fn list_registrations(&self, owner: &PeerId) -> Vec<(LogPosition, KeyRegistration)> {
        self.registry.list_registrations(owner)
    }

    pub fn take_observations(&mut self) -> Option<DealerObservations> {
        Some(self.participation.get_observed_session()?.take_observations())
    }

    /// Returns the header of the handoff that each member of `committee` proposes, if it does.
    pub fn iterate_proposed_rosters(&self, committee: &Committee) -> impl Iterator<Item = OpenHeader> {
        self.candidates.iterate_proposed_opens().filter_map(|(proposer, header)| {
            committee.find_index(proposer).filter(|_| header.kind == CeremonyKind::Handoff).map(|_| *header)
        })
    }

    /// Returns whether a refresh is in a phase in which few members download: its registrations, or its aggregated check.
    pub fn is_refresh_light(&mut self) -> bool {
        self.is_registering_for_refresh
            || self.participation.get_running_session().is_some_and(|session| session.is_aggregated_refresh())
    }

    /// Returns whether the members register for a refresh that the schedule calls for, after a CarryOver.
    pub fn is_registering_for_scheduled_refresh(&self) -> bool {
        self.is_registering_for_refresh && !self.registry.needs_key_holders
    }

    /// Records whether readiness still awaits a decision at the head of the log (K6).
    pub fn record_head_state(&mut self, is_settled: bool) {
        self.is_head_unsettled = !is_settled;
    }

    pub fn handle_checked_draft(&mut self, context: &mut Context, result: DraftChecked) {
        let DraftChecked { position, draft, checked } = result;
        match checked {
            Ok(checked) => self.candidates.handle_verdict(context, position, draft, checked),
            Err(damaged) => {
                self.participation
                    .get_session()
                    .into_iter()
                    .for_each(|session| session.remove_damaged(&damaged));
                self.candidates.cancel_check(position, &draft);
            }
        }
    }

    pub fn handle_job_result(&mut self, context: &mut Context, signer: &mut Signer, result: CeremonyResult) {
        match result {
            CeremonyResult::RegistrationsVerified(position, registrations) => {
                self.registry.handle_verified(context, position, registrations);
            }
            CeremonyResult::Prepared(parameters) => {
                self.participation.handle_prepared(context, signer, parameters)
            }
            CeremonyResult::ArchiveChecked(missing) => {
                if let Some((parameters, complaints)) = missing {
                    self.participation.handle_missing_archive(context, signer, parameters, complaints);
                }
            }
            CeremonyResult::Session(ceremony, result) => {
                if let Some(session) =
                    self.participation.get_session().filter(|session| session.get_id() == ceremony)
                {
                    session.handle_job_result(context, signer, result);
                }
            }
            CeremonyResult::RepairQueries { receiver, queries } => {
                self.repairs.handle_queries(context, receiver, queries)
            }
            CeremonyResult::RepairOffenders { root, offenders } => {
                self.repairs.handle_offenders(context, root, offenders)
            }
            CeremonyResult::RepairsAnswered(messages) => {
                self.repair_server.handle_answered(context, messages)
            }
            CeremonyResult::BundlesSwept(swept) => self.shares.bundles.handle_swept(swept),
            CeremonyResult::ShareRecovered { root, secrets } => {
                secrets.into_iter().for_each(|secret| signer.get_keys_mut().insert_secret(secret));
                let has_share = signer.get_keys().has_share(&root);
                self.shares.handle_recovered(root, has_share);
                if has_share {
                    context.report_event(Event::ShareStored { transcript_root: root });
                    context.trigger_timer(Timer::Agreement);
                }
            }
        }
    }

    /// Compares the state with `log`, which must have reached the epoch of the highest final height, and acts. `poll` is that
    /// of a recovery that has not ended.
    pub fn advance_ceremonies(
        &mut self,
        context: &mut Context,
        signer: &mut Signer,
        (log, poll): (&ControlLog, Option<&RecoveryPoll>),
        next_height: Height,
        objects: &mut Objects,
        downloader: &mut Downloader,
    ) {
        self.participation.set_due_open(self.registry.get_due_open());
        self.registry.set_position(log.get_head());
        self.candidates.follow_head(context, log);
        let is_log_behind = self.shares.advance_shares(context, signer, log, poll, objects);
        if !signer.can_sign() {
            self.recovered_at = None;
            return;
        }
        let recovered_at = *self.recovered_at.get_or_insert(context.now);
        self.participation.advance_stage(context, log, objects);

        let current = log.get_current_epoch();
        let source =
            current.get_live_sharings().last().and_then(|root| objects.request_sharing(context, *root));
        let age = SharingAge::from_sharing(source.as_ref(), log.get_head().log);
        let schedule = context.genesis.schedule;
        self.registry.needs_key_holders =
            !is_registration_scheduled(log, &schedule, next_height, age != SharingAge::Current);
        let plan = poll_open_plan(context, log, next_height, age, recovered_at);
        let is_due = plan.as_ref().is_some_and(|plan| self.registry.poll_demand(context, plan));
        let is_registration_open = is_registration_open(log, &schedule, next_height);
        let is_head_idle = plan.is_some() && !is_due && !is_registration_open;
        self.is_head_abandoned = self.poll_abandoned_head(context, signer, log.get_head(), is_head_idle);
        let mut demand =
            plan.as_ref().map_or(KeyDemand::None, |plan| self.find_key_demand(context, signer, plan, is_due));
        if !is_due && demand == KeyDemand::None {
            demand = self.prepare_handoff(context, signer, log, next_height, downloader);
        }
        let is_invited = self.registry.is_invited(context, &current.committee);
        if demand == KeyDemand::None && (is_invited || signer.has_lost_registration(log.get_head())) {
            demand = KeyDemand::Receiver;
        }
        self.is_registering_for_refresh = (is_due
            || demand == KeyDemand::Refresh
            || (demand == KeyDemand::Receiver && !is_registration_open))
            && plan.as_ref().is_some_and(|plan| plan.header.kind == CeremonyKind::Refresh);
        // S10 erases each key for a position that precedes a final sharing.
        if !is_log_behind {
            let roster = log.get_roster().filter(|_| is_registration_open).map(Arc::as_ref);
            self.registry.register_key(context, signer, &current.committee, roster, demand);
        }

        // R1: an Open that is valid supersedes the running ceremony.
        match (&plan, self.participation.get_running_session()) {
            (Some(plan), _) if plan.header.get_source().is_some() == source.is_some() => {
                let receivers = plan.receivers.clone();
                let inputs = OpenInputs { dealers: current.committee.clone(), receivers, source };
                let mut drafts =
                    OpenDrafts { plan, inputs, is_due, registry: &mut self.registry, next_height };
                self.candidates.advance_roles(
                    context,
                    signer,
                    downloader,
                    log,
                    EntryKind::Open(plan.header),
                    &mut drafts,
                );
            }
            (None, Some(session)) => {
                session.advance_roles(context, signer, downloader, next_height);
                let mut drafts = session.borrow_drafts();
                self.candidates.advance_roles(
                    context,
                    signer,
                    downloader,
                    log,
                    EntryKind::Activate,
                    &mut drafts,
                );
            }
            _ => {}
        }
        // K6: the own share precedes the dealings and the archive of an ended ceremony.
        if !(self.shares.is_deriving() && self.participation.extend_linger(context)) {
            self.participation.finish_pass(context, log, objects, downloader);
        }
    }

    /// K13: repairs this validator's lost shares, and helps the others with theirs. It follows [`Self::advance_ceremonies`].
    pub fn advance_repairs(
        &mut self,
        context: &mut Context,
        (signer, log, objects): (&mut Signer, &ControlLog, &mut Objects),
        next_height: Height,
        peers: &Peers,
    ) {
        self.repair_server.advance_queue(context, signer, log, objects);
        self.repairs.advance_repairs(context, (signer, log, objects), &self.shares, next_height, peers);
    }

    /// R5: downloads the lost bundles that absent receivers need. Returns whether any remains.
    pub fn fetch_bundles(
        &mut self,
        context: &mut Context,
        log: &ControlLog,
        objects: &mut Objects,
        peers: &Peers,
    ) -> bool {
        self.shares.bundles.fetch_missing(context, log, objects, peers)
    }

    /// See [`bundles::Bundles::is_restored`].
    pub fn has_restored_bundles(&self, signer: &Signer, log: &ControlLog, peers: &Peers) -> bool {
        self.shares.bundles.is_restored(signer, log, peers)
    }

    /// K1: gathers the registrations of an upcoming handoff, so that the wait for absent receivers precedes the lead.
    fn prepare_handoff(
        &mut self,
        context: &mut Context,
        signer: &Signer,
        log: &ControlLog,
        next_height: Height,
        downloader: &mut Downloader,
    ) -> KeyDemand {
        let Some(plan) = find_upcoming_handoff(log, &context.genesis.schedule, next_height) else {
            return KeyDemand::None;
        };
        let is_due = self.registry.poll_demand(context, &plan);
        if log.get_current_epoch().own_index.is_some() {
            self.registry.poll_registrations(context, downloader, &plan, next_height);
        }
        self.find_key_demand(context, signer, &plan, is_due)
    }

    /// Returns whether `head` has stayed undecided for long while a restoration may depend on it (S15). That is
    /// any restarted node's if this validator has endorsed or voted there. It is its own if its peers report `head`, which
    /// counts while `is_idle`, when no Open is due or upcoming.
    fn poll_abandoned_head(
        &mut self,
        context: &mut Context,
        signer: &Signer,
        head: LogPosition,
        is_idle: bool,
    ) -> bool {
        let is_awaited = signer.iterate_rules(Position::Entry(head)).next().is_some()
            || (self.is_head_unsettled && (is_idle || self.is_head_abandoned));
        self.awaited_head.take_if(|(position, _)| *position != head || !is_awaited);
        is_awaited && {
            let (_, awaited_at) = *self.awaited_head.get_or_insert((head, context.now));
            context.poll_deadline(
                Timer::Control,
                awaited_at + context.get_phase_window() * ABANDONED_WINDOW_COUNT,
            )
        }
    }

    /// K1, K6: a receiver registers for an Open that `is_due`, and asks for a refresh if it cannot derive its share,
    /// has lost a key that it has registered, or awaits an Open that nobody pursues.
    fn find_key_demand(
        &self,
        context: &Context,
        signer: &Signer,
        plan: &OpenPlan,
        is_due: bool,
    ) -> KeyDemand {
        let header = &plan.header;
        let needs_refresh = header.kind == CeremonyKind::Refresh
            && (self.shares.is_unobtainable(&header.source)
                || signer.has_lost_registration(header.ceremony)
                || self.is_head_abandoned);
        match plan.receivers.find_member(&context.own_keys) {
            Some(index) if needs_refresh && plan.is_due([index]) => KeyDemand::Refresh,
            Some(_) if is_due => KeyDemand::Receiver,
            _ => KeyDemand::None,
        }
    }
}
