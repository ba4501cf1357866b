//! Which branch of the submitted blocks this validator follows, and which others may still win (C9).

use std::cmp::Reverse;

use pelagic_types::identifiers::{Height, InstanceId};
use pelagic_types::statement::Value;

use crate::context::Context;
use crate::replica::Replica;

/// Returns the submitted blocks of `height` that extend one of `parents`.
pub(super) fn list_children(replica: &Replica, height: Height, parents: &[Value]) -> Vec<Value> {
    let list_candidates = |parent: &Value| {
        let instance = InstanceId::Block { height, parent: parent.hash };
        replica.get_blocks().list_candidates(instance, Some(parent.round))
    };
    parents.iter().flat_map(list_candidates).collect()
}

/// At a fork, returns the first of the `candidates` of `height` with the longest branch, among those that have a child.
pub(super) fn find_extended_candidate(
    context: &Context,
    replica: &Replica,
    height: Height,
    candidates: &[Value],
) -> Option<Value> {
    let has_child = |value: &Value| !list_children(replica, height + 1, &[*value]).is_empty();
    let max_length = context.height_limits.window_size;
    let extended = candidates.iter().copied().filter(|value| candidates.len() > 1 && has_child(value));
    extended.min_by_key(|value| {
        Reverse(replica.get_blocks().measure_branch(height, vec![value.hash], max_length))
    })
}

/// Returns the value on whose children this validator votes while `instance` is undecided.
pub(super) fn find_followed_value(
    replica: &Replica,
    instance: &InstanceId,
    candidates: &[Value],
    extended_candidate: Option<Value>,
) -> Option<Value> {
    let state = replica.get_signer().get_state(instance);
    // A member that waited behind a sibling without children would cost each consecutive fork a round trip.
    if extended_candidate.is_some() && state.iterate_quorum_values().next().is_none() {
        return extended_candidate;
    }
    let current_vote = state.rules.get_current_vote().filter(|_| state.get_current_quorum().is_none());
    // A mistaken round would hide the corrected children.
    let correct_version =
        |value: Value| *candidates.iter().find(|other| other.hash == value.hash).unwrap_or(&value);
    // Before its vote, a member expects the value that it would propose.
    (current_vote.map(correct_version).or(state.iterate_quorum_values().next()))
        .or_else(|| state.rules.get_vote().map(|(_, value)| correct_version(value)))
}
