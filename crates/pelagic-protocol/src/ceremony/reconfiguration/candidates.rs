//! The drafts for the head of the control log. Each Open header, and the Activate, has its own turns and accounts.

use std::collections::BTreeMap;

use pelagic_certificate::MAX_COMMITTEE_SIZE;
use pelagic_safety::{CheckedEntry, Signer};
use pelagic_types::bytes::{Bytes, Hash};
use pelagic_types::entry::{Draft, OpenHeader};
use pelagic_types::identifiers::{LogPosition, PeerId};
use pelagic_types::message::{DraftKind, Request};
use pelagic_types::misbehavior::Misbehavior;
use pelagic_types::object::ObjectId;
use pelagic_types::statement::Claim;

use super::candidate::CandidateProposer;
use super::draft_source::DraftSource;
use super::endorsement::Endorser;
use super::log::ControlLog;
use crate::context::Context;
use crate::io::{CeremonyStep, Event};
use crate::job::JobQueue;
use crate::sync::Downloader;

/// No valid draft has more bytes per member.
const MAX_DRAFT_SIZE_PER_MEMBER: usize = 512;

/// What the next entry should be.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum EntryKind {
    Open(OpenHeader),
    Activate,
}

struct Announcement {
    position: LogPosition,
    kind: DraftKind,
    draft: Hash,
    is_delivered: bool,
}

/// This validator as a proposer and endorser of one kind of entry.
struct Roles {
    kind: EntryKind,
    proposer: CandidateProposer,
    endorser: Endorser,
}

#[derive(Default)]
pub(crate) struct Candidates {
    position: LogPosition,
    /// Each peer's newest one, which may be for a later position or another kind of entry.
    announcements: BTreeMap<PeerId, Announcement>,
    roles: Option<Roles>,
    /// The entries that the checks at `position` have stored.
    stored: Vec<Hash>,
}

impl From<DraftKind> for EntryKind {
    fn from(kind: DraftKind) -> Self {
        match kind {
            DraftKind::Open(header) => Self::Open(header),
            DraftKind::Activate(_) => Self::Activate,
        }
    }
}

impl Roles {
    fn new(context: &Context, signer: &Signer, log: &ControlLog, own_index: u16, kind: EntryKind) -> Self {
        let (position, committee) = (log.get_head(), &log.get_current_epoch().committee);
        let draft_kind = match kind {
            EntryKind::Open(header) => DraftKind::Open(header),
            EntryKind::Activate => {
                let claim = Claim::Candidate { committee_root: committee.get_root(), position };
                DraftKind::Activate(signer.create_ticket(&claim))
            }
        };
        let endorser = Endorser::new(position, committee.clone());
        let rank = endorser.compute_rank(context, own_index, &draft_kind);
        Self { kind, proposer: CandidateProposer::new(position, draft_kind, rank), endorser }
    }
}

impl Candidates {
    /// Moves on to the head of `log`, and deletes the candidates that lost the previous position.
    pub fn follow_head(&mut self, context: &mut Context, log: &ControlLog) {
        let previous = std::mem::replace(&mut self.position, log.get_head());
        if previous == self.position {
            return;
        }
        self.announcements.retain(|_, announcement| announcement.position >= self.position);
        self.roles = None;
        let stored = std::mem::take(&mut self.stored);
        if let Some((_, winner)) =
            log.find_recent_decision(previous).and_then(|decision| decision.get_decision())
        {
            for id in stored.into_iter().filter(|hash| *hash != winner).map(ObjectId::Entry) {
                context.spawn_job(JobQueue::Storage, move |store| store.delete_blob(&id.get_blob_name()));
            }
        }
    }

    pub fn handle_candidate(
        &mut self,
        proposer: PeerId,
        position: LogPosition,
        kind: DraftKind,
        draft: Hash,
    ) {
        if position >= self.position {
            self.announcements.insert(proposer, Announcement { position, kind, draft, is_delivered: false });
        }
    }

    pub fn handle_endorsement(
        &mut self,
        sender: u16,
        position: LogPosition,
        entry: Hash,
        signature: Bytes<96>,
    ) {
        if position == self.position
            && let Some(roles) = &mut self.roles
        {
            roles.proposer.handle_endorsement(sender, entry, signature);
        }
    }

    pub fn handle_objection(&mut self, sender: u16, position: LogPosition, draft: Hash) {
        if position == self.position
            && let Some(roles) = &mut self.roles
        {
            roles.proposer.handle_objection(sender, draft);
        }
    }

    pub fn handle_response(&mut self, hash: Hash, payload: &[u8]) -> Result<(), Misbehavior> {
        // An Open has an item per receiver, and an Activate per dealer.
        let member_count = self.roles.as_ref().map_or(MAX_COMMITTEE_SIZE, |roles| {
            roles.endorser.get_committee().get_size() + roles.endorser.get_committee().get_churn_limit()
        });
        let size_limit = MAX_DRAFT_SIZE_PER_MEMBER * usize::from(member_count);
        Misbehavior::check_count("draft", payload.len(), size_limit)?;
        let draft: Draft = borsh::from_slice(payload)?;
        if draft.compute_hash() != hash {
            return Err(Misbehavior::MismatchedResponse(Request::Draft(hash)));
        }
        if let Some(roles) = &mut self.roles {
            roles.endorser.insert_draft(hash, draft);
        }
        Ok(())
    }

    pub fn handle_verdict(
        &mut self,
        context: &mut Context,
        position: LogPosition,
        draft: Hash,
        checked: Option<CheckedEntry>,
    ) {
        if position == self.position
            && let Some(roles) = &mut self.roles
        {
            if let Some(checked) = &checked {
                self.stored.push(checked.get_hash());
                context.report_event(Event::CeremonyStep(CeremonyStep::Endorsed));
            }
            roles.endorser.handle_verdict(context.now, draft, checked);
        }
    }

    /// See [`Endorser::cancel_check`].
    pub fn cancel_check(&mut self, position: LogPosition, draft: &Hash) {
        if position == self.position
            && let Some(roles) = &mut self.roles
        {
            roles.endorser.cancel_check(draft);
        }
    }

    pub fn encode_draft(&self, hash: &Hash) -> Option<Vec<u8>> {
        self.roles.as_ref()?.endorser.encode_draft(hash)
    }

    /// Returns each proposer of an Open, with its header.
    pub fn iterate_proposed_opens(&self) -> impl Iterator<Item = (&PeerId, &OpenHeader)> {
        self.announcements.iter().filter_map(|(proposer, announcement)| match &announcement.kind {
            DraftKind::Open(header) if announcement.position == self.position => Some((proposer, header)),
            _ => None,
        })
    }

    /// Proposes and endorses drafts of this `kind`, as a member, until the head has an endorsed entry.
    pub fn advance_roles(
        &mut self,
        context: &mut Context,
        signer: &mut Signer,
        downloader: &mut Downloader,
        log: &ControlLog,
        kind: EntryKind,
        source: &mut impl DraftSource,
    ) {
        let current = log.get_current_epoch();
        let (Some(own_index), Some([])) = (current.own_index, log.get_endorsements()) else { return };
        self.roles.take_if(|roles| roles.kind != kind);
        let Roles { proposer, endorser, .. } =
            self.roles.get_or_insert_with(|| Roles::new(context, signer, log, own_index, kind));
        for (peer, announcement) in &mut self.announcements {
            if !announcement.is_delivered
                && (announcement.position, EntryKind::from(announcement.kind)) == (self.position, kind)
                && let Some(index) = current.committee.find_index(peer)
            {
                endorser.handle_candidate(context, index, announcement.kind, announcement.draft);
                announcement.is_delivered = true;
            }
        }
        if source.poll_readiness(context, downloader) && endorser.get_ready_time().is_none() {
            context.report_event(Event::CeremonyStep(CeremonyStep::Ready));
            endorser.record_readiness(context.now);
        }
        endorser.advance_drafts(context, downloader, source);
        endorser.answer_candidates(context, signer, log.get_epochs());
        proposer.advance_turn(context, downloader, endorser, source);
        proposer.replace_draft(context, downloader, endorser, source);
        proposer.collect_endorsements(context, endorser, &current.committee);
    }
}
