//! The invariants and scenarios of retirements.

use super::member::{GENESIS, LATER_EPOCH, get_committee};
use super::{RetirementModel, State};
use crate::checker::{Condition, DesignModel};
use crate::committee::{FAULT_BOUND, MemberId, QUORUM};
use crate::invariant::Invariant;
use crate::rules::Rule;

impl DesignModel for RetirementModel {
    const INVARIANTS: &[(Invariant, &str, Condition<Self>)] = &[
        (Invariant::SingleSeal, "single seal", has_single_seal),
        (Invariant::ForwardSecureGenesis, "forward-secure genesis", is_genesis_forward_secure),
        (Invariant::Availability, "availability", is_genesis_available),
    ];

    const SCENARIOS: &[(&str, Condition<Self>)] = &[
        ("a member signs with a share from its authentication key", |_, state| {
            state
                .signers
                .iter()
                .zip(&state.unregistered)
                .any(|(signers, others)| !(*signers & *others).is_empty())
        }),
        ("a member without its data recovers in an epoch that has ended", |_, state| {
            let mut members = state.iterate_correct();
            members
                .any(|member| member.has_deleted_data && !member.is_polling && member.instance < LATER_EPOCH)
        }),
        ("a member without its data gets a floor", |_, state| {
            let mut members = state.iterate_correct();
            members.any(|member| member.has_deleted_data && !member.is_polling && member.floor.is_some())
        }),
    ];

    fn list_dishonest(state: &State) -> Vec<MemberId> {
        state.dishonest.iter().collect()
    }
}

fn has_single_seal(_: &RetirementModel, state: &State) -> bool {
    (0..state.next_instance).all(|instance| {
        let signers = state.signers[usize::from(instance)];
        let conflicting_signers = state.filter_members(get_committee(instance), |member| {
            !signers.contains(member.id) || (member.can_sign(instance) && !member.locks.contains(instance))
        });
        conflicting_signers.len() < QUORUM
    })
}

fn is_genesis_forward_secure(model: &RetirementModel, state: &State) -> bool {
    let founders = get_committee(GENESIS);
    let advanced = state.filter_members(founders, |member| member.instance > GENESIS) - state.dishonest;
    let exposed = state.filter_members(founders, |member| {
        member.has_key(GENESIS) || !model.rules.is_enabled(Rule::LaunchKey)
    });
    advanced.len() <= FAULT_BOUND || exposed.len() < QUORUM
}

fn is_genesis_available(_: &RetirementModel, state: &State) -> bool {
    let mut founders = state.iterate_correct().filter(|member| get_committee(GENESIS).contains(member.id));
    state.iterate_correct().any(|member| member.instance > GENESIS || member.has_deleted_data)
        || founders.all(|member| member.can_sign(GENESIS))
}
