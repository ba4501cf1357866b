//! This validator's own drafts of one Open or Activate, and their endorsements (R2).

use std::time::Duration;

use pelagic_types::bytes::{Bytes, Hash};
use pelagic_types::combiner::{Combiner, Keys};
use pelagic_types::committee::Committee;
use pelagic_types::entry::Draft;
use pelagic_types::identifiers::LogPosition;
use pelagic_types::message::{CeremonyMessage, DraftKind, MemberSignature, Outcome};
use pelagic_types::misbehavior::Misbehavior;
use pelagic_types::pool::Pool;
use pelagic_types::statement::{QuorumCertificate, Statement};

use super::draft_source::{DraftSource, Preparation};
use super::endorsement::Endorser;
use super::rank::{Rank, compute_endorsement_delay};
use crate::context::Context;
use crate::sync::Downloader;
use crate::timer::Timer;

/// After this many endorsement delays without a quorum, a proposer verifies the proofs that it has skipped. The
/// second number applies once `f + 1` members have endorsed, when the others are more likely slow.
const UNVERIFIED_DELAY_COUNTS: [u32; 2] = [2, 6];
/// An announcement costs each recipient a signature, so those that have endorsed get only one in this many. Their
/// endorsement may have been of another draft.
const FULL_ANNOUNCEMENT_PERIOD: u32 = 4;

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
        }
    }

    pub fn handle_endorsement(&mut self, sender: u16, entry: Hash, point: Bytes<96>) {
        self.endorsements.add_signature(entry, sender, MemberSignature { point, share_key: None });
    }

    /// R2: proposes a draft in this validator's turn, and a fully verified one if that is invalid.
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
                if context.poll_deadline(Timer::Control, *proposed_at + delay) {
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
    /// to `k` intervals, so that all proposers together send only a logarithmic number of announcements.
    pub fn collect_endorsements(
        &mut self,
        context: &mut Context,
        endorser: &Endorser,
        committee: &Committee,
    ) {
        let (Some((draft, announce_at)), position) = (&mut self.announcement, self.position) else { return };
        let multiple = 2u32
            .saturating_pow(self.announcement_count + 1)
            .min(endorser.count_better_proposers(self.rank) as u32 + 1);
        if context.poll_interval(Timer::Control, announce_at, context.get_repeat_interval() * multiple) {
            let candidate = CeremonyMessage::Candidate { position, draft: *draft, kind: self.kind };
            let is_for_all = self.announcement_count.is_multiple_of(FULL_ANNOUNCEMENT_PERIOD);
            self.announcement_count += 1;
            let indices = (0..committee.get_size())
                .filter(|index| is_for_all || !self.endorsements.contains_sender(*index));
            context.send_message(indices.map(|index| committee.get_peer(index)), candidate);
        }
        let mut groups = self.endorsements.iterate_groups();
        let Some(group) = groups.find(|group| group.signatures.len() >= committee.get_quorum()) else {
            return;
        };
        drop(groups);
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
            context.send_message(committee.iterate_peers(), Outcome::Quorum(quorum));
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
