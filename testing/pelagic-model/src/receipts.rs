//! A model of the receipts of consecutive heights, whose certificates share commits that a restart may lose (S6).
//!
//! Every correct member has a confirmed lock at each height, which lasts until its checkpoint reaches that height.

use stateright::{Model, Property};

use crate::checker::{Condition, DesignModel, list_properties};
use crate::committee::{FAULT_BOUND, MemberId, QUORUM};
use crate::invariant::Invariant;
use crate::rules::{Rule, Rules};

/// The receipts of the heights 1 to `height_count`, under `rules`.
#[derive(Debug, Clone, Copy)]
#[allow(missing_docs, reason = "the type's documentation names the fields")]
pub struct ReceiptModel {
    pub rules: Rules,
    pub height_count: u8,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    /// Appends the certificate of the next height. The dishonest member can supply it at any time.
    StoreCertificate,
    /// Receives the final certificate of a height, which may have been in flight for any time.
    RaiseCheckpoint(u8),
    /// Commits the state in memory, which confirms the preceding commit.
    CommitJournal,
    /// Loses the memory. With `loses_commit`, damage has destroyed the last commit too.
    Restart { loses_commit: bool },
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Records {
    /// The member has every certificate up to this height.
    certified_height: u8,
    /// It has the final certificate of this height, and signs no certificate up to it (S11).
    checkpoint_height: u8,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    memory: Records,
    /// The journal with its last commit.
    written: Records,
    /// The journal without it.
    confirmed: Records,
    /// It has sent the receipts up to this height.
    receipt_height: u8,
}

/// The correct members, which are interchangeable and therefore sorted.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct State([Member; QUORUM as usize]);

impl State {
    /// The dishonest member signs every receipt.
    fn is_final(&self, height: u8) -> bool {
        let signers = self.0.iter().filter(|member| member.receipt_height >= height);
        signers.count() as u32 + FAULT_BOUND >= QUORUM
    }

    fn is_held(&self, height: u8) -> bool {
        let mut records = self.0.iter().map(|member| member.memory);
        records.any(|records| records.certified_height >= height || records.checkpoint_height == height)
    }
}

impl Model for ReceiptModel {
    type State = State;
    type Action = (MemberId, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for (id, Member { memory, .. }) in (0..).zip(&state.0) {
            let restarts = [false, true].map(|loses_commit| Step::Restart { loses_commit });
            let final_heights =
                (memory.checkpoint_height + 1..=self.height_count).filter(|height| state.is_final(*height));
            let steps = final_heights
                .map(Step::RaiseCheckpoint)
                .chain((memory.certified_height < self.height_count).then_some(Step::StoreCertificate))
                .chain([Step::CommitJournal])
                .chain(restarts);
            actions.extend(steps.map(|step| (id, step)));
        }
    }

    /// The member sends each receipt as soon as it may.
    fn next_state(&self, state: &State, (id, step): Self::Action) -> Option<State> {
        let mut state = state.clone();
        let Member { memory, written, confirmed, receipt_height } = &mut state.0[usize::from(id)];
        match step {
            Step::StoreCertificate => memory.certified_height += 1,
            Step::RaiseCheckpoint(height) => memory.checkpoint_height = height,
            Step::CommitJournal => (*confirmed, *written) = (*written, *memory),
            // Opening the journal confirms what it has found.
            Step::Restart { loses_commit } => {
                [*memory, *written, *confirmed] = [if loses_commit { *confirmed } else { *written }; 3]
            }
        }
        let exempt_count =
            if self.rules.is_enabled(Rule::ConfirmedLowerCertificates) { 1 } else { self.height_count };
        let released_height = written.certified_height.min(confirmed.certified_height + exempt_count);
        *receipt_height = released_height.max(*receipt_height);
        state.0.sort_unstable();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        list_properties()
    }
}

impl DesignModel for ReceiptModel {
    // Without the dishonest member, a new certificate needs every correct one.
    const INVARIANTS: &[(Invariant, &str, Condition<Self>)] =
        &[(Invariant::Availability, "availability", |model, state| {
            let can_sign_again =
                |height| state.0.iter().all(|member| member.memory.checkpoint_height < height);
            (1..=model.height_count).all(|height| state.is_held(height) || can_sign_again(height))
        })];

    const SCENARIOS: &[(&str, Condition<Self>)] = &[
        ("no correct member holds the certificate of the last height, which is final", |model, state| {
            state.is_final(model.height_count) && !state.is_held(model.height_count)
        }),
        ("a checkpoint is above a certificate that its member lacks", |_, state| {
            state.0.iter().any(|Member { memory, .. }| memory.checkpoint_height > memory.certified_height + 1)
        }),
    ];

    fn list_dishonest(_: &State) -> Vec<MemberId> {
        vec![QUORUM as MemberId]
    }
}
