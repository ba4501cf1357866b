//! This validator's own drafts of one Open or Activate, and their endorsements (R2).

use std::collections::BTreeSet;
use std::time::Duration;

use pelagic_types::bytes::{Bytes, Hash};
use pelagic_types::combiner::{Combiner, Keys};
use pelagic_types::committee::Committee;
use pelagic_types::entry::Draft;
use pelagic_types::identifiers::{LogPosition, PeerId};
use pelagic_types::message::{CeremonyMessage, DraftKind, MemberSignature, Message, Outcome};
use pelagic_types::misbehavior::Misbehavior;
use pelagic_types::pool::Pool;
use pelagic_types::statement::{QuorumCertificate, Statement, compute_tier};

use super::draft_source::{DraftSource, Preparation};
use super::endorsement::Endorser;
use super::rank::{Rank, compute_endorsement_delay};
use crate::context::Context;
use crate::sync::Downloader;
use crate::timer::Timer;

/// After this many endorsement delays without a quorum, an objection makes a proposer verify what it has skipped. The
/// second number applies once `f + 1` members have endorsed, when the others are more likely slow.
const UNVERIFIED_DELAY_COUNTS: [u32; 2] = [2, 6];
/// Those that have endorsed get only one announcement in this many. Their endorsement may have been of another draft.
const FULL_ANNOUNCEMENT_PERIOD: u32 = 4;
/// Proposers from this rank on pace their messages, since they may be the whole committee.
const MIN_PACED_RANK: u16 = 16;

/// For this many more endorsement delays, a proposer waits to endorse and repeat a draft that it is considering. A
/// different draft would cost every endorser another derivation.
const REPETITION_DELAY_COUNT: u32 = 2;

enum State {
    AwaitingTurn,
    /// The first draft may name skipped proofs, which a quorum of endorsers verifies anyway.
    Unverified {
        draft: Draft,
        proposed_at: Duration,
    },
    /// This draft is announced once it is known to be valid, since the last draft that endorsers consider is K10's.
    Verifying(Draft),
    /// Its items must stay available.
    Verified(Draft),
}

pub(super) struct CandidateProposer {
    position: LogPosition,
    kind: DraftKind,
    rank: Rank,
    state: State,
    /// The hash of the newest announced draft, and when to repeat the announcement.
    announcement: Option<(Hash, Duration)>,
    /// How often that draft has been announced.
    announcement_count: u32,
    /// By entry hash.
    endorsements: Pool<Hash>,
    /// The members whose newest answer is an objection.
    objectors: BTreeSet<u16>,
    /// When this validator combines and broadcasts the quorum that it has.
    broadcast_at: Option<Duration>,
}

impl CandidateProposer {
    pub fn new(position: LogPosition, kind: DraftKind, rank: Rank) -> Self {
        Self {
            position,
            kind,
            rank,
            state: State::AwaitingTurn,
            announcement: None,
            announcement_count: 0,
            endorsements: Pool::default(),
            objectors: BTreeSet::new(),
            broadcast_at: None,
        }
    }

    pub fn handle_endorsement(&mut self, sender: u16, entry: Hash, point: Bytes<96>) {
        self.endorsements.add_signature(entry, sender, MemberSignature { point, share_key: None });
        self.objectors.remove(&sender);
    }

    pub fn handle_objection(&mut self, sender: u16, draft: Hash) {
        if self.announcement.is_some_and(|(announced, _)| announced == draft) {
            self.objectors.insert(sender);
        }
    }

    /// R2: proposes a draft in this validator's turn, and a fully verified one if a member objects to that.
    pub fn advance_turn(
        &mut self,
        context: &mut Context,
        downloader: &mut Downloader,
        endorser: &mut Endorser,
        source: &mut impl DraftSource,
    ) {
        let slowdown = endorser.estimate_slowdown(context);
        match &self.state {
            State::AwaitingTurn => {
                let mut delay =
                    self.rank.compute_turn_start(context, endorser.is_contested()).mul_f64(slowdown);
                if matches!(self.kind, DraftKind::Activate(_))
                    && endorser.is_contested()
                    && endorser.find_endorsed_activation().is_none()
                {
                    delay += compute_endorsement_delay(context) * REPETITION_DELAY_COUNT;
                }
                if endorser
                    .get_ready_time()
                    .is_some_and(|time| context.poll_deadline(Timer::Control, time + delay))
                    && let Some(draft) = endorser.find_endorsed_activation().cloned().or_else(|| {
                        source.prepare_draft(context, downloader);
                        source.build_draft()
                    })
                {
                    self.propose_draft(context, endorser, draft.clone());
                    self.state = State::Unverified { draft, proposed_at: context.now };
                }
            }
            State::Unverified { draft, proposed_at } => {
                let has_weak_quorum =
                    self.endorsements.count_senders() >= endorser.get_committee().get_weak_quorum();
                let delay = compute_endorsement_delay(context).mul_f64(slowdown)
                    * UNVERIFIED_DELAY_COUNTS[usize::from(has_weak_quorum)];
                if !self.objectors.is_empty() && context.poll_deadline(Timer::Control, *proposed_at + delay) {
                    self.verify_draft(context, endorser, source, draft.clone());
                }
            }
            State::Verifying(draft) => self.verify_draft(context, endorser, source, draft.clone()),
            State::Verified(draft) => {
                source.poll_validity(draft);
            }
        }
    }

    /// K10: replaces a verified draft that has no quorum by one that needs fewer downloads.
    pub fn replace_draft(
        &mut self,
        context: &mut Context,
        downloader: &mut Downloader,
        endorser: &mut Endorser,
        source: &mut impl DraftSource,
    ) {
        if let State::Verified(draft) = &self.state
            && let Some(replacement) = source.poll_replacement(context, downloader, draft)
        {
            self.propose_draft(context, endorser, replacement.clone());
            self.state = State::Verified(replacement);
        }
    }

    /// R2: announces the draft at intervals, and sends everyone its endorsement quorum. The `k`-th proposer backs off
    /// to `k` intervals. The last endorsement completes the quorums of all proposers, so the better ones send theirs first.
    pub fn collect_endorsements(
        &mut self,
        context: &mut Context,
        endorser: &Endorser,
        committee: &Committee,
    ) {
        let (Some((draft, announce_at)), position) = (&mut self.announcement, self.position) else { return };
        let better_count = endorser.count_better_proposers(self.rank);
        let multiple = 2u32.saturating_pow(self.announcement_count + 1).min(u32::from(better_count) + 1);
        let (mut interval, is_paced) = (context.get_repeat_interval(), self.rank.index >= MIN_PACED_RANK);
        if is_paced {
            interval += context.get_broadcast_duration();
        }
        if context.poll_interval(Timer::Control, announce_at, interval * multiple) {
            let candidate = CeremonyMessage::Candidate { position, draft: *draft, kind: self.kind };
            let is_for_all = self.announcement_count.is_multiple_of(FULL_ANNOUNCEMENT_PERIOD);
            self.announcement_count += 1;
            let is_awaited = |(index, peer): &(u16, PeerId)| {
                !self.endorsements.contains_sender(*index) && (!is_paced || context.is_responsive(peer))
            };
            let members =
                (0..).zip(committee.iterate_peers()).filter(|member| is_for_all || is_awaited(member));
            let recipients = Vec::from_iter(members.map(|(_, peer)| peer));
            self.send_message(context, recipients.into_iter(), candidate.into());
        }
        let mut groups = self.endorsements.iterate_groups();
        let Some(group) = groups.find(|group| group.signatures.len() >= committee.get_quorum()) else {
            return;
        };
        drop(groups);
        // The other proposers' tickets may be unverified.
        let delay = context.config.max_round_trip * compute_tier(better_count.min(self.rank.index));
        let broadcast_at = *self.broadcast_at.get_or_insert(context.now + delay);
        if !context.poll_deadline(Timer::Control, broadcast_at) {
            return;
        }
        let statement = Statement::Endorsement { position, entry: group.subject };
        let message = context.get_hasher().hash_statement(&statement);
        let mut combiner =
            Combiner { keys: Keys::Votes(committee), message, creates_hint: false, rng: context.get_rng() };
        let (combination, invalid_senders) = combiner.combine_signatures(&group.signatures);
        for sender in invalid_senders {
            self.endorsements.remove_sender(sender);
            context.report_misbehavior(committee.get_peer(sender), Misbehavior::InvalidEndorsement);
        }
        if let Some(combination) = combination {
            let quorum =
                QuorumCertificate { statement, bitmap: combination.bitmap, signature: combination.signature };
            self.send_message(context, committee.iterate_peers(), Outcome::Quorum(quorum).into());
        }
    }

    fn send_message(
        &self,
        context: &mut Context,
        recipients: impl Iterator<Item = PeerId>,
        message: Message,
    ) {
        match self.rank.index >= MIN_PACED_RANK {
            true => context.send_paced(recipients, message),
            false => context.send_message(recipients, message),
        }
    }

    fn verify_draft(
        &mut self,
        context: &mut Context,
        endorser: &mut Endorser,
        source: &mut impl DraftSource,
        draft: Draft,
    ) {
        self.state = match source.poll_validity(&draft) {
            Preparation::Waiting => State::Verifying(draft),
            Preparation::Invalid => State::Verifying(
                source.build_draft().inspect(|_| context.schedule_control()).unwrap_or(draft),
            ),
            Preparation::Ready(()) => {
                self.propose_draft(context, endorser, draft.clone());
                State::Verified(draft)
            }
        };
    }

    fn propose_draft(&mut self, context: &Context, endorser: &mut Endorser, draft: Draft) {
        (self.announcement, self.announcement_count) = (Some((draft.compute_hash(), context.now)), 0);
        endorser.insert_own_draft(context, self.kind, draft);
    }
}
