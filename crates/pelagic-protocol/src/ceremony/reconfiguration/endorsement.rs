//! Checks the drafts of one Open or Activate, and endorses the valid ones (R3, R4).
//!
//! All of this happens outside agreement, so no view waits for arithmetic, a download or a phase window.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use pelagic_safety::finality::Epochs;
use pelagic_safety::{CheckedEntry, DamagedCompletions, Signer};
use pelagic_types::bytes::{Hash, encode_value};
use pelagic_types::committee::Committee;
use pelagic_types::entry::Draft;
use pelagic_types::identifiers::{ControlLogId, LogPosition, PeerId, Position};
use pelagic_types::message::{CeremonyMessage, DraftKind, Request};
use pelagic_types::misbehavior::Misbehavior;
use pelagic_types::ranking::rank_members;
use pelagic_types::statement::{Claim, Ticket, compute_tier};

use super::draft_source::{DraftSource, Preparation};
use super::rank::{Rank, compute_endorsement_delay};
use crate::context::Context;
use crate::job::{JobQueue, JobResult};
use crate::sync::{Download, Downloader, Progress};
use crate::timer::Timer;

/// How many drafts of one proposer are considered.
const MAX_DRAFT_COUNT: usize = 3;
/// How many tickets one pass verifies. Each takes a pairing check on the protocol thread.
const MAX_TICKET_COUNT: usize = 4;
/// By how much the slowest endorser of a quorum may exceed this validator's time for a check.
const CHECK_DURATION_MULTIPLE: u32 = 2;
/// A check may also have been slow because the process was paused.
const MAX_SLOWDOWN: f64 = 8.0;
/// At genesis, a draft may need this fraction of the time that its member took to become ready.
const READINESS_DIVISOR: u32 = 4;

/// The result of the job that checks a draft.
pub(crate) struct DraftChecked {
    pub position: LogPosition,
    pub draft: Hash,
    /// `Ok(None)` if the draft is invalid.
    pub checked: Result<Option<CheckedEntry>, DamagedCompletions>,
}

impl JobResult for DraftChecked {}

/// What one proposer has used. Nothing that it sends resets this.
struct Account {
    rank: Rank,
    ticket: TicketStatus,
    /// Oldest first. Only the last one causes work.
    drafts: Vec<Hash>,
    /// The draft of the newest announcement, until it is endorsed.
    unanswered: Option<Hash>,
    /// Whether that announcement has been answered by an objection.
    has_objection: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum TicketStatus {
    Unverified(Ticket),
    /// The ticket is valid, or the rank needs none.
    Accepted,
    Invalid,
}

enum Verdict {
    Pending,
    Valid(Box<CheckedEntry>),
    Invalid,
}

pub(super) struct Endorser {
    position: LogPosition,
    committee: Arc<Committee>,
    /// The members in the order of their ranks for an Open.
    ranking: Vec<u16>,
    /// By member index.
    accounts: BTreeMap<u16, Account>,
    drafts: BTreeMap<Hash, Draft>,
    verdicts: BTreeMap<Hash, Verdict>,
    /// Since when each draft has lacked an item although this validator was ready.
    incomplete_since: BTreeMap<Hash, Duration>,
    /// The drafts that have done so for `D`, and still did in the last pass.
    unobtainable: BTreeSet<Hash>,
    /// When this validator first looked for drafts.
    started_at: Option<Duration>,
    /// When this validator could first have built a draft itself.
    ready_at: Option<Duration>,
    /// The first announced draft that equaled the one which this validator would build.
    matching_draft: Option<Hash>,
    /// When the first check of a draft started, and when it ended.
    first_check: Option<(Duration, Option<Duration>)>,
    first_endorsed_at: Option<Duration>,
    best_endorsed: Option<Hash>,
    is_contested: bool,
}

impl Endorser {
    pub fn new(position: LogPosition, committee: Arc<Committee>) -> Self {
        Self {
            position,
            ranking: rank_members(&committee.get_root(), Position::Entry(position), committee.get_size()),
            committee,
            accounts: BTreeMap::new(),
            drafts: BTreeMap::new(),
            verdicts: BTreeMap::new(),
            incomplete_since: BTreeMap::new(),
            unobtainable: BTreeSet::new(),
            started_at: None,
            ready_at: None,
            matching_draft: None,
            first_check: None,
            first_endorsed_at: None,
            best_endorsed: None,
            is_contested: false,
        }
    }

    /// Starts the tiers. A late complaint can interrupt the readiness, but does not restart them.
    pub fn record_readiness(&mut self, now: Duration) {
        self.ready_at.get_or_insert(now);
    }

    pub fn get_ready_time(&self) -> Option<Duration> {
        self.ready_at
    }

    /// Returns whether a draft that is not known to be invalid is being considered.
    pub fn is_contested(&self) -> bool {
        self.is_contested
    }

    /// R2: returns the multiple of `D` that the drafts being considered may need for a quorum. On busy processors,
    /// further drafts would only slow them down. The genesis has no deadline, so its time to readiness counts too.
    pub fn estimate_slowdown(&self, context: &Context) -> f64 {
        let mut duration = Duration::ZERO;
        if self.is_contested
            && let Some((start, end)) = self.first_check
        {
            duration = (end.unwrap_or(context.now) - start) * CHECK_DURATION_MULTIPLE;
        }
        if self.position.log == ControlLogId::GENESIS
            && let (Some(start), Some(end)) = (self.started_at, self.ready_at)
        {
            duration = duration.max(end.saturating_sub(start) / READINESS_DIVISOR);
        }
        duration.div_duration_f64(compute_endorsement_delay(context)).clamp(1.0, MAX_SLOWDOWN)
    }

    /// Returns how many members with a better rank than `rank` have announced a draft.
    pub fn count_better_proposers(&self, rank: Rank) -> u16 {
        self.accounts.values().filter(|account| account.rank < rank).count() as u16
    }

    /// Returns the best-ranked endorsed draft of an Activate. Proposing it again costs the endorsers nothing.
    pub fn find_endorsed_activation(&self) -> Option<&Draft> {
        self.drafts.get(&self.best_endorsed?).filter(|draft| !matches!(draft, Draft::Open(_)))
    }

    pub fn get_committee(&self) -> &Committee {
        &self.committee
    }

    pub fn compute_rank(&self, context: &Context, proposer: u16, kind: &DraftKind) -> Rank {
        match kind {
            DraftKind::Open(_) => {
                let index = self.ranking.iter().position(|member| *member == proposer);
                Rank::from_ranking(context, index.expect("`proposer` is a member") as u16)
            }
            DraftKind::Activate(ticket) => Rank::from_ticket(context, &self.committee, ticket),
        }
    }

    /// R4: charges the announced `draft` to the member `proposer`.
    pub fn handle_candidate(&mut self, context: &Context, proposer: u16, kind: DraftKind, draft: Hash) {
        let rank = self.compute_rank(context, proposer, &kind);
        let ticket = match kind {
            DraftKind::Open(_) => TicketStatus::Accepted,
            DraftKind::Activate(ticket) => TicketStatus::Unverified(ticket),
        };
        let account = self.accounts.entry(proposer).or_insert(Account {
            rank,
            ticket,
            drafts: Vec::new(),
            unanswered: None,
            has_objection: false,
        });
        if !account.drafts.contains(&draft) && account.drafts.len() < MAX_DRAFT_COUNT {
            account.drafts.push(draft);
        }
        (account.unanswered, account.has_objection) = (Some(draft), false);
    }

    pub fn insert_own_draft(&mut self, context: &Context, kind: DraftKind, draft: Draft) {
        let own_index = self.committee.find_index(&context.own_peer).expect("an endorser is a member");
        let hash = draft.compute_hash();
        self.handle_candidate(context, own_index, kind, hash);
        self.insert_draft(hash, draft);
    }

    /// Keeps `draft`, whose hash is `hash`, if it is charged to a proposer.
    pub fn insert_draft(&mut self, hash: Hash, draft: Draft) {
        if self.accounts.values().any(|account| account.drafts.contains(&hash)) {
            self.drafts.insert(hash, draft);
        }
    }

    pub fn encode_draft(&self, hash: &Hash) -> Option<Vec<u8>> {
        self.drafts.get(hash).map(encode_value)
    }

    pub fn handle_verdict(&mut self, now: Duration, draft: Hash, checked: Option<CheckedEntry>) {
        let Some(verdict) = self.verdicts.get_mut(&draft) else { return };
        if let Some((_, end)) = &mut self.first_check {
            end.get_or_insert(now);
        }
        if checked.is_some() {
            self.first_endorsed_at.get_or_insert(now);
        }
        *verdict = checked.map_or(Verdict::Invalid, |checked| Verdict::Valid(Box::new(checked)));
    }

    /// Records that the check of `draft` has ended without a verdict. It is prepared and started again.
    pub fn cancel_check(&mut self, draft: &Hash) {
        self.verdicts.remove(draft);
    }

    /// R3: answers the newest announcements of each valid draft with an endorsement, and those of an invalid or
    /// unobtainable one with an objection.
    pub fn answer_candidates(&mut self, context: &mut Context, signer: &mut Signer, epochs: &Epochs) {
        let mut unanswered = BTreeMap::<Hash, Vec<(PeerId, &mut Account)>>::new();
        for (proposer, account) in &mut self.accounts {
            if let Some(draft) = account.unanswered {
                unanswered.entry(draft).or_default().push((self.committee.get_peer(*proposer), account));
            }
        }
        for (draft, mut accounts) in unanswered {
            let verdict = self.verdicts.get(&draft);
            if let Some(Verdict::Valid(checked)) = verdict {
                let proposers = accounts.iter().map(|(peer, _)| *peer).collect();
                if signer.request_endorsement(context.get_hasher(), epochs, checked, proposers) {
                    accounts.into_iter().for_each(|(_, account)| account.unanswered = None);
                }
            } else if matches!(verdict, Some(Verdict::Invalid)) || self.unobtainable.contains(&draft) {
                accounts.retain_mut(|(_, account)| !std::mem::replace(&mut account.has_objection, true));
                if !accounts.is_empty() {
                    let objection = CeremonyMessage::Objection { position: self.position, draft };
                    context.send_paced(accounts.into_iter().map(|(peer, _)| peer), objection);
                }
            }
        }
    }

    /// Downloads and checks the drafts whose time has come, best rank first.
    pub fn advance_drafts(
        &mut self,
        context: &mut Context,
        downloader: &mut Downloader,
        source: &mut impl DraftSource,
    ) {
        self.started_at.get_or_insert(context.now);
        self.match_own_draft(source);
        let ranked = self.accounts.iter().filter_map(|(proposer, Account { rank, drafts, .. })| {
            let (hash, earlier) = drafts.split_last()?;
            let shared_rank = rank.add_tiers(earlier.len());
            let rank =
                if self.matching_draft == Some(*hash) { rank.move_to_first_tier() } else { shared_rank };
            Some((rank, *proposer, *hash, shared_rank))
        });
        // The drafts for which a further proposer is of no use, so that its ticket does not matter.
        let mut covered = BTreeSet::new();
        // The ranks of the endorsed drafts, without this validator's preference for `matching_draft`.
        let mut endorsed_ranks = Vec::new();
        let mut ticket_budget = MAX_TICKET_COUNT;
        self.is_contested = false;
        self.unobtainable.clear();
        let mut ranked = Vec::from_iter(ranked);
        ranked.sort_unstable();
        for (rank, proposer, hash, shared_rank) in ranked {
            if covered.contains(&hash) || matches!(self.verdicts.get(&hash), Some(Verdict::Invalid)) {
                continue;
            }
            let endorsed_count = endorsed_ranks.iter().filter(|other| **other < shared_rank).count();
            if !self.poll_admission(context, rank, endorsed_count) {
                break;
            }
            if !self.poll_ticket(context, proposer, &mut ticket_budget) {
                continue;
            }
            let is_covered = match self.verdicts.get(&hash) {
                Some(Verdict::Valid(_)) => {
                    if endorsed_count == 0 {
                        self.best_endorsed = Some(hash);
                    }
                    endorsed_ranks.push(shared_rank);
                    true
                }
                Some(Verdict::Pending | Verdict::Invalid) => true,
                None if self.drafts.contains_key(&hash) => {
                    self.check_draft(context, downloader, source, proposer, hash);
                    self.poll_items(context, source, hash)
                }
                None => {
                    let peer = self.committee.get_peer(proposer);
                    let download = Download::from_announcement(context, Request::Draft(hash), peer);
                    downloader.require_item(download) == Progress::Pending
                }
            };
            covered.extend(is_covered.then_some(hash));
            self.is_contested = true;
        }
    }

    /// Returns whether the check of the draft `hash` awaits no item. A member that is not ready lacks items because
    /// it is slow, so only a ready one counts the time until its objection (R3).
    fn poll_items(&mut self, context: &mut Context, source: &impl DraftSource, hash: Hash) -> bool {
        let has_items = self.verdicts.contains_key(&hash) || source.has_items(&self.drafts[&hash]);
        if !has_items && self.ready_at.is_some() {
            let since = *self.incomplete_since.entry(hash).or_insert(context.now);
            if context.poll_deadline(Timer::Control, since + compute_endorsement_delay(context)) {
                self.unobtainable.insert(hash);
            }
        }
        has_items
    }

    /// R4: members normally build the same draft, which then needs neither a download nor its tier.
    fn match_own_draft(&mut self, source: &impl DraftSource) {
        let mut announced = self.accounts.values().flat_map(|account| &account.drafts);
        if self.matching_draft.is_none()
            && announced.clone().any(|hash| !self.verdicts.contains_key(hash))
            && let Some(draft) = source.build_draft()
        {
            let own_hash = draft.compute_hash();
            if announced.any(|hash| *hash == own_hash) {
                self.matching_draft = Some(own_hash);
                self.drafts.insert(own_hash, draft);
            }
        }
    }

    /// R4: a draft causes no work before its tier, nor while the `endorsed_count` better ones may get their quorum.
    fn poll_admission(&self, context: &mut Context, rank: Rank, endorsed_count: usize) -> bool {
        let quorum_delay = compute_endorsement_delay(context) * compute_tier(endorsed_count as u16);
        [(self.ready_at, rank.compute_tier_start()), (self.first_endorsed_at, quorum_delay)].into_iter().all(
            |(start, delay)| {
                delay.is_zero()
                    || start.is_some_and(|time| context.poll_deadline(Timer::Control, time + delay))
            },
        )
    }

    /// Returns whether the ticket of `proposer` is known to be valid. Its verification takes one from `budget`.
    fn poll_ticket(&mut self, context: &mut Context, proposer: u16, budget: &mut usize) -> bool {
        let account = self.accounts.get_mut(&proposer).expect("`proposer` has announced a draft");
        if let TicketStatus::Unverified(ticket) = account.ticket {
            let Some(remaining) = budget.checked_sub(1) else {
                context.schedule_control();
                return false;
            };
            *budget = remaining;
            let claim =
                Claim::Candidate { committee_root: self.committee.get_root(), position: self.position };
            account.ticket = TicketStatus::Accepted;
            if !ticket.verify_claim(&claim, &context.genesis.hash, &self.committee, proposer) {
                account.ticket = TicketStatus::Invalid;
                let misbehavior = Misbehavior::InvalidTicket(Position::Entry(self.position));
                context.report_misbehavior(self.committee.get_peer(proposer), misbehavior);
            }
        }
        account.ticket == TicketStatus::Accepted
    }

    /// R3: starts the job that validates and stores the draft `hash`, once it can and no other runs.
    fn check_draft(
        &mut self,
        context: &mut Context,
        downloader: &mut Downloader,
        source: &mut impl DraftSource,
        proposer: u16,
        hash: Hash,
    ) {
        let (position, is_idle) =
            (self.position, !self.verdicts.values().any(|verdict| matches!(verdict, Verdict::Pending)));
        match source.prepare_check(context, downloader, &self.drafts[&hash], proposer) {
            Preparation::Ready(check) if is_idle => {
                self.verdicts.insert(hash, Verdict::Pending);
                self.first_check.get_or_insert((context.now, None));
                context.spawn_job(JobQueue::Arithmetic, move |store| {
                    let checked = DamagedCompletions::separate_error(check(store))?;
                    Ok(DraftChecked { position, draft: hash, checked })
                });
            }
            Preparation::Invalid => drop(self.verdicts.insert(hash, Verdict::Invalid)),
            Preparation::Ready(_) | Preparation::Waiting => {}
        }
    }
}
