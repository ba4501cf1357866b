//! This validator's own candidate for the head of the control log, and its endorsements (R2).

use std::time::Duration;

use super::endorsement::Endorser;
use crate::collector::Pool;
use crate::context::Context;
use crate::timer::Timer;
use crate::types::bytes::{Bytes, Hash};
use crate::types::combiner::{Combiner, Keys};
use crate::types::committee::Committee;
use crate::types::entry::Draft;
use crate::types::identifiers::LogPosition;
use crate::types::message::{CeremonyMessage, MemberSignature, Outcome};
use crate::types::misbehavior::Misbehavior;
use crate::types::statement::{QuorumCertificate, Statement, compute_tier};

enum State {
    Idle,
    /// It was first able to propose at this time.
    Waiting(Duration),
    Proposed {
        draft: Box<Draft>,
        hash: Hash,
        announce_at: Duration,
    },
}

pub(crate) struct CandidateProposer {
    position: LogPosition,
    tier: u32,
    state: State,
    /// By entry hash.
    endorsements: Pool<Hash>,
}

impl CandidateProposer {
    pub fn new(position: LogPosition, rank: u16) -> Self {
        Self { position, tier: compute_tier(rank), state: State::Idle, endorsements: Pool::default() }
    }

    pub fn handle_endorsement(&mut self, sender: u16, position: LogPosition, entry: Hash, point: Bytes<96>) {
        if position == self.position {
            self.endorsements.add_signature(entry, sender, MemberSignature { point, share_key: None });
        }
    }

    /// Withdraws a draft that is no longer expected.
    pub fn retain_draft(&mut self, is_expected: impl Fn(&Draft) -> bool) {
        if matches!(&self.state, State::Proposed { draft, .. } if !is_expected(draft)) {
            self.state = State::Idle;
        }
    }

    /// Returns whether to propose now. The tiers start one after another, so there is normally one candidate.
    pub fn poll_turn(&mut self, context: &mut Context, can_propose: bool, endorser: &Endorser) -> bool {
        let ready_at = match self.state {
            State::Proposed { .. } => return false,
            State::Waiting(ready_at) => ready_at,
            State::Idle => context.now,
        };
        // A late complaint can interrupt the readiness, but must not restart the wait.
        if can_propose {
            self.state = State::Waiting(ready_at);
        }
        let config = &context.config;
        let delay = if endorser.has_viable_candidate() {
            config.contested_candidate_delay
        } else {
            config.candidate_delay
        };
        can_propose
            && context
                .poll_deadline(Timer::Control, ready_at + delay.min(context.get_phase_window()) * self.tier)
    }

    pub fn propose_draft(&mut self, context: &Context, draft: Draft, endorser: &mut Endorser) {
        let hash = draft.compute_hash();
        endorser.handle_candidate(context.own_peer, self.position, hash);
        endorser.insert_draft(hash, draft.clone());
        self.state = State::Proposed { draft: Box::new(draft), hash, announce_at: context.now };
    }

    /// Announces the candidate at intervals, and sends everyone its endorsement quorum.
    pub fn collect_endorsements(&mut self, context: &mut Context, committee: &Committee) {
        let (State::Proposed { hash, announce_at, .. }, position) = (&mut self.state, self.position) else {
            return;
        };
        if context.poll_interval(Timer::Control, announce_at, context.get_reminder_interval()) {
            context.send_message(
                committee.iterate_peers(),
                CeremonyMessage::Candidate { position, draft: *hash },
            );
        }
        let mut groups = self.endorsements.iterate_groups();
        let Some(group) = groups.find(|group| group.signatures.len() >= committee.get_quorum()) else {
            return;
        };
        drop(groups);
        let statement = Statement::Endorsement { position, entry: group.subject };
        let message = context.hasher.hash_statement(&statement);
        let mut combiner =
            Combiner { keys: Keys::Votes(committee), message, creates_hint: false, rng: &mut context.rng };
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
}
