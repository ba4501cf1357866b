//! The invariants and scenarios of agreement.

use super::member::{CONTESTED, SECOND_EPOCH_START};
use super::state::State;
use super::{AgreementModel, Subject};
use crate::checker::{Condition, DesignModel};
use crate::committee::{MemberId, QUORUM};
use crate::invariant::Invariant;

impl DesignModel for AgreementModel {
    const INVARIANTS: &[(Invariant, &str, Condition<Self>)] = &[
        (Invariant::SingleBlock, "single block", |model, state| {
            model.bounds.subject != Subject::Block || state.commits.count_quorum_values() < 2
        }),
        (Invariant::SingleSeal, "single seal", |model, state| {
            model.bounds.subject != Subject::Seal || state.commits.count_quorum_values() < 2
        }),
        (Invariant::Availability, "availability", is_available),
    ];

    const SCENARIOS: &[(&str, Condition<Self>)] = &[
        ("both values have a vote quorum, and one is decided", |_, state| {
            state.votes.count_quorum_values() == 2 && state.commits.count_quorum_values() == 1
        }),
        ("a member restarts below a position that it has jumped over", |_, state| {
            !state.has_corrupted_file
                && state
                    .members
                    .iter()
                    .any(|member| member.head <= CONTESTED && member.journal.bound > CONTESTED)
        }),
        ("a snapshot has the only intact copy of an outcome", |_, state| {
            state.members.iter().any(|member| member.journal.outcome == Some(CONTESTED))
                && state.members.iter().all(|member| !member.files.contains(CONTESTED))
        }),
        ("a member restarts below a hole in its files", |_, state| {
            state.members.iter().any(|member| member.head == 0 && member.files.contains(CONTESTED))
        }),
    ];

    fn list_dishonest(_: &State) -> Vec<MemberId> {
        vec![QUORUM as MemberId]
    }
}

fn is_available(model: &AgreementModel, state: &State) -> bool {
    let members = &state.members;
    // By S7, the joiner then has the first epoch too.
    state.is_second_epoch_decided
        || (0..SECOND_EPOCH_START).all(|position| {
            let can_repeat_receipt =
                members.iter().any(|member| member.journal.certificates.contains(position))
                    && members.iter().all(|member| member.can_sign_receipt(model.rules, position));
            members.iter().any(|member| member.list_outcomes().contains(position))
                || members.iter().all(|member| member.bound <= position)
                || can_repeat_receipt
        })
}
