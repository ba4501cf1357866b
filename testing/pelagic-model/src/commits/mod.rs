//! A model of one height whose members reserve their votes, and may lose the last commit of their journals at each restart.

mod member;

use stateright::{Model, Property};

use self::member::{LAST_EARLY_VIEW, Member, Reservation, Step};
use crate::agreement::{MAX_VIEW_COUNT, Signatures, Value, Vote, add_signer, is_quorum};
use crate::checker::{Condition, DesignModel, list_properties};
use crate::committee::{MemberId, QUORUM};
use crate::invariant::Invariant;
use crate::rules::{Rule, Rules};
use crate::set::BitSet;

/// The limits of the state space.
#[derive(Debug, Clone, Copy, clap::Args)]
pub struct CommitBounds {
    /// How many views the height has
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=i64::from(MAX_VIEW_COUNT)))]
    pub view_count: u8,
    /// How many correct members reserve the height and restart, each any number of times
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(0..=i64::from(QUORUM)))]
    pub restarting_count: u8,
    /// Makes the two candidates versions of one block hash
    #[arg(long)]
    pub versions: bool,
}

/// The journal's commits under `rules`, within `bounds`.
#[derive(Debug, Clone, Copy)]
#[allow(missing_docs, reason = "the type's documentation names the fields")]
pub struct CommitModel {
    pub rules: Rules,
    pub bounds: CommitBounds,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct State {
    members: [Member; QUORUM as usize],
    votes: Signatures,
    partial_signatures: Signatures,
    receipt_signers: BitSet,
}

impl CommitModel {
    fn list_steps(&self, state: &State, id: MemberId, add_step: &mut impl FnMut(Step)) {
        let member = &state.members[usize::from(id)];
        if id < self.bounds.restarting_count {
            [false, true].into_iter().for_each(|loses_commit| add_step(Step::Restart { loses_commit }));
            add_step(Step::CommitJournal);
            if member.is_stopping {
                return;
            } else if member.can_reserve() {
                add_step(Step::ReserveHeight);
            } else if member.memory.reservation == Reservation::Unused {
                add_step(Step::ReleaseReservation);
            }
        }
        let views = 0..self.bounds.view_count;
        for vote in views.flat_map(|view| [Value::A, Value::B].map(|value| Vote { view, value })) {
            // A signature beyond a quorum only restricts its signer.
            if !state.votes.has_quorum(vote) {
                let quorum_view = state.votes.find_quorum_view(vote.value);
                if member.can_vote(self.rules, self.bounds.versions, vote, quorum_view) {
                    add_step(Step::CastVote(vote));
                }
            } else if !state.partial_signatures.has_quorum(vote) && member.can_lock(vote) {
                add_step(Step::LockVote(vote));
            }
        }
        if state.partial_signatures.count_quorum_values() > 0 && !is_quorum(state.receipt_signers) {
            add_step(Step::StoreCertificate);
        }
    }
}

impl Model for CommitModel {
    type State = State;
    type Action = (MemberId, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        (0..QUORUM as MemberId)
            .for_each(|id| self.list_steps(state, id, &mut |step| actions.push((id, step))));
    }

    /// The member sends each signature as soon as it may.
    fn next_state(&self, state: &State, (id, step): Self::Action) -> Option<State> {
        let mut state = state.clone();
        let member = &mut state.members[usize::from(id)];
        member.apply_step(step);
        if id >= self.bounds.restarting_count {
            (0..2).for_each(|_| member.apply_step(Step::CommitJournal));
        }
        member.find_released_vote(self.rules).inspect(|vote| state.votes.add_signer(*vote, id));
        member.find_released_lock(self.rules).inspect(|lock| state.partial_signatures.add_signer(*lock, id));
        if member.has_released_receipt() {
            add_signer(&mut state.receipt_signers, id);
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        list_properties()
    }
}

impl DesignModel for CommitModel {
    const INVARIANTS: &[(Invariant, &str, Condition<Self>)] = &[
        (Invariant::SingleBlock, "single block", |_, state| {
            state.partial_signatures.count_quorum_values() < 2
        }),
        (Invariant::SingleVersion, "single version", |model, state| {
            let has_early_quorum =
                |value| (0..=LAST_EARLY_VIEW).any(|view| state.votes.has_quorum(Vote { view, value }));
            !(model.bounds.versions && has_early_quorum(Value::A) && has_early_quorum(Value::B))
        }),
        // The `q` answers to a poll are those of the dishonest member, and of all correct ones but one.
        (Invariant::MonotonicReads, "monotonic reads", |model, state| {
            let reporters = state.members.iter().filter(|member| {
                member.memory.has_certificate
                    || (member.memory.lock.is_some() && model.rules.is_enabled(Rule::LocksBeforeLatest))
            });
            !is_quorum(state.receipt_signers) || reporters.count() >= 2
        }),
    ];

    const SCENARIOS: &[(&str, Condition<Self>)] = &[
        ("a block is certified although every restarting member abstains", |model, state| {
            let mut members = state.members.iter().take(model.bounds.restarting_count.into());
            members.all(|member| member.memory.reservation == Reservation::Abandoned)
                && state.partial_signatures.count_quorum_values() == 1
        }),
        ("fewer than f + 1 correct members hold a final certificate", |_, state| {
            is_quorum(state.receipt_signers)
                && state.members.iter().filter(|member| member.memory.has_certificate).count() < 2
        }),
    ];

    fn list_dishonest(_: &State) -> Vec<MemberId> {
        vec![QUORUM as MemberId]
    }
}
