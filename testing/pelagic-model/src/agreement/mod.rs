//! A model of one contested instance of agreement, whose members jump, compact their journals and restart.
//!
//! This file has the initial states, and the actions that a state enables.

mod member;
mod properties;
mod state;

use stateright::{Model, Property};

use self::member::{CONTESTED, Member, POSITION_COUNT, Position, SECOND_EPOCH_START, Step};
pub(crate) use self::member::{Value, Vote};
use self::state::{Action, State};
pub(crate) use self::state::{MAX_VIEW_COUNT, Signatures, add_signer, is_quorum};
use crate::checker::list_properties;
use crate::committee::QUORUM;
use crate::rules::{Rule, Rules};

/// What the contested instance decides.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Subject {
    /// The block at the last height of an epoch
    Block,
    /// The seal of a control log
    Seal,
}

/// The limits of the state space.
#[derive(Debug, Clone, Copy, clap::Args)]
pub struct AgreementBounds {
    /// What the contested instance decides
    #[arg(long)]
    pub subject: Subject,
    /// How many views it has
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..=i64::from(MAX_VIEW_COUNT)))]
    pub view_count: u8,
    /// How many correct members jump, compact their journals and restart, each any number of times
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(0..=i64::from(QUORUM)))]
    pub restarting_count: u8,
    /// Lets one restart find a corrupt history record or log entry
    #[arg(long)]
    pub corrupt_file: bool,
}

/// Agreement under `rules`, within `bounds`.
#[derive(Debug, Clone, Copy)]
#[allow(missing_docs, reason = "the type's documentation names the fields")]
pub struct AgreementModel {
    pub rules: Rules,
    pub bounds: AgreementBounds,
}

impl AgreementModel {
    /// Returns whether the dishonest member can show the final certificate or the decision of `position`.
    fn has_outcome(&self, state: &State, position: Position) -> bool {
        match (position, self.bounds.subject) {
            (..CONTESTED, _) => true,
            (CONTESTED, Subject::Block) => is_quorum(state.receipt_signers),
            (CONTESTED, Subject::Seal) => state.commits.count_quorum_values() > 0,
            _ => state.is_second_epoch_decided,
        }
    }

    /// Omits each signature beyond a quorum, which only restricts its signer.
    fn list_signing_steps(&self, state: &State, member: &Member, add_step: &mut impl FnMut(Step)) {
        let AgreementBounds { subject, view_count, .. } = self.bounds;
        for vote in (0..view_count).flat_map(|view| [Value::A, Value::B].map(|value| Vote { view, value })) {
            // The values are interchangeable.
            let is_symmetric = vote.value == Value::B && state.votes == Signatures::default();
            if !is_symmetric
                && !state.votes.has_quorum(vote)
                && member.can_vote(subject, vote, state.votes.find_quorum_view(vote.value))
            {
                add_step(Step::CastVote(vote));
            }
            if state.votes.has_quorum(vote)
                && !state.commits.has_quorum(vote)
                && member.can_sign_in_view(subject, vote.view)
            {
                add_step(Step::SignQuorum(vote));
            }
        }
        if subject == Subject::Block
            && !is_quorum(state.receipt_signers)
            && member.can_sign_receipt(self.rules, CONTESTED)
            && state.commits.count_quorum_values() > 0
        {
            add_step(Step::SignReceipt);
        }
    }

    /// Lists the outcomes, jumps, compactions and restarts.
    fn list_storage_steps(&self, state: &State, member: &Member, add_step: &mut impl FnMut(Step)) {
        if member.head < POSITION_COUNT && self.has_outcome(state, member.head) {
            add_step(Step::RecordOutcome(member.head));
        }
        if state.is_second_epoch_decided && member.head < SECOND_EPOCH_START {
            // The ledger jumps in memory, and the log by writing a file.
            add_step(Step::RecordOutcome(match self.bounds.subject {
                Subject::Block => POSITION_COUNT - 1,
                Subject::Seal => SECOND_EPOCH_START,
            }));
        }
        if self.bounds.subject == Subject::Block
            && member.head < CONTESTED
            && self.has_outcome(state, CONTESTED)
        {
            add_step(Step::RecordOutcome(CONTESTED));
        }
        add_step(Step::SyncHistory);
        add_step(Step::CompactJournal);
        if self.rules.is_enabled(Rule::DurableBound) && member.journal.bound == 0 && member.head > CONTESTED {
            add_step(Step::CompactWithoutBound);
        }
        let corruptible = member.files.filter(|_| self.bounds.corrupt_file && !state.has_corrupted_file);
        for corrupt_file in corruptible.iter().map(Some).chain([None]) {
            // A member whose lock 0.2 has dropped, and whose disk has no outcome as high, counts toward `f`.
            let highest_intact = member.files.iter().filter(|file| Some(*file) != corrupt_file).last();
            if !member.journal.is_legacy || highest_intact >= Some(CONTESTED) {
                add_step(Step::Restart { corrupt_file });
            }
        }
    }
}

impl Model for AgreementModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        // The first height is final, so all correct members but one have journaled its certificate (S6).
        let build_state = |absent_index: usize| {
            let mut state = State::default();
            state.members.iter_mut().for_each(|member| member.journal.certificates.insert(0));
            state.members[absent_index].journal.certificates.remove(0);
            state
        };
        match self.bounds.subject {
            // The members that restart are interchangeable, and so are the others.
            Subject::Block => [0, QUORUM as usize - 1].map(build_state).into(),
            Subject::Seal => vec![State::default()],
        }
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (id, member) in (0..).zip(&state.members) {
            let mut add_step = |step| actions.push(Action::Local(id, step));
            self.list_signing_steps(state, member, &mut add_step);
            if id < self.bounds.restarting_count {
                self.list_storage_steps(state, member, &mut add_step);
            } else if self.bounds.subject == Subject::Seal && member.head < CONTESTED {
                // Any other outcome only restricts a member that does not restart.
                add_step(Step::RecordOutcome(member.head));
            }
            if !state.is_second_epoch_decided && self.has_outcome(state, CONTESTED) {
                actions.push(Action::DecideSecondEpoch(id));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next_state = state.clone();
        next_state.apply_action(*self, action);
        Some(next_state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        list_properties()
    }
}
