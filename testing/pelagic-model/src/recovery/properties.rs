//! The invariants and scenarios of recovery.

use super::member::{EPOCH_COUNT, HANDOFF_HEIGHT, Member, compute_epoch, get_committee};
use super::{RecoveryModel, State, Step};
use crate::checker::{Condition, DesignModel};
use crate::committee::{JOINER, MemberId, QUORUM};
use crate::invariant::Invariant;
use crate::set::BitSet;

/// Enough for a poll, a seal, the joiner's share, and another poll.
const EXCHANGE_COUNT: usize = 4;

impl DesignModel for RecoveryModel {
    const INVARIANTS: &[(Invariant, &str, Condition<Self>)] = &[
        (Invariant::MonotonicReads, "monotonic reads", |_, state| {
            let is_monotonic =
                |member: &Member| member.required_height.is_none_or(|height| height >= member.start_height);
            state.members.iter().all(is_monotonic)
        }),
        (Invariant::RecoveredHeights, "recovered heights", |_, state| {
            state.members.iter().all(has_recovered_heights)
        }),
        (Invariant::Progress, "progress", |model, state| {
            let epoch = compute_epoch(state.final_height + 1);
            let mut quorums = (get_committee(epoch) - state.faulty).iterate_combinations(QUORUM);
            (epoch > 0 && !state.is_sealed) || quorums.all(|quorum| can_recover_alone(model, state, quorum))
        }),
    ];

    const SCENARIOS: &[(&str, Condition<Self>)] = &[
        ("a member signs and serves latest while it polls the next committee", |_, state| {
            state
                .members
                .iter()
                .any(|member| member.poll.is_some() && member.can_sign(0) && member.required_height.is_some())
        }),
        ("a member signs, and withholds latest at the handoff height", |_, state| {
            state.members.iter().any(|member| member.can_sign(0) && member.required_height.is_none())
        }),
        ("a member without a share may request it before the handoff height", |_, state| {
            let member = state.get_member(1);
            !member.disk.has_share && member.can_request_share(1) && member.final_height < HANDOFF_HEIGHT
        }),
        ("the joiner starts without the seal after the handoff height, and signs", |_, state| {
            let joiner = state.get_member(JOINER);
            joiner.start_height == HANDOFF_HEIGHT && joiner.can_sign(1)
        }),
    ];

    fn list_dishonest(state: &State) -> Vec<MemberId> {
        state.faulty.iter().collect()
    }
}

fn has_recovered_heights(member: &Member) -> bool {
    (0..EPOCH_COUNT)
        .filter(|epoch| member.can_sign(*epoch))
        .all(|epoch| member.disk.height >= member.start_height.min(HANDOFF_HEIGHT + epoch))
}

/// Returns whether the members `quorum` come to sign the next height, if no other member answers them.
fn can_recover_alone(model: &RecoveryModel, state: &State, quorum: BitSet) -> bool {
    let (mut state, epoch) = (state.clone(), compute_epoch(state.final_height + 1));
    let can_sign = |state: &State| quorum.iter().all(|id| state.get_member(id).can_sign(epoch));
    for _ in 0..EXCHANGE_COUNT {
        if can_sign(&state) {
            return true;
        }
        for id in quorum.iter() {
            let answers = quorum.iter().filter(|peer| *peer != id).map(Step::RecordAnswer);
            let steps = [Step::RecordFinal(state.final_height)].into_iter().chain(answers);
            for step in steps.chain([Step::ApplySeal, Step::AdvanceRecovery]) {
                state.apply_step(model.rules, id, step);
            }
        }
    }
    can_sign(&state)
}
