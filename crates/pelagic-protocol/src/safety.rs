//! The rules on which agreement's safety rests, free of cryptography and timing.
//!
//! # Invariants
//! - A1: views only increase, and a validator votes at most once per view, only in its current view.
//! - A2: a validator signs only a vote quorum of its current view, and locks on it.
//! - A3: a locked validator votes for another value only when shown a vote quorum for it from a later view.
//! - A4: a validator signs a block only if its parent is certified, or if it has itself signed the parent in
//!   view 0 of the same epoch.
//!
//! The state is durable before any signature that depends on it is sent, except for a vote under a reservation.

use borsh::{BorshDeserialize, BorshSerialize};

/// One validator's signing state in one instance, over values of type `V`.
#[derive(Debug, Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct SafetyState<V> {
    view: u32,
    vote: Option<(u32, V)>,
    lock: Option<(u32, V)>,
}

impl<V> Default for SafetyState<V> {
    fn default() -> Self {
        Self { view: 0, vote: None, lock: None }
    }
}

impl<V: Copy + Eq> SafetyState<V> {
    /// Returns the current view.
    pub fn get_view(&self) -> u32 {
        self.view
    }

    /// Returns the newest vote and its view.
    pub fn get_vote(&self) -> Option<(u32, V)> {
        self.vote
    }

    /// Returns the locked value and its view.
    pub fn get_lock(&self) -> Option<(u32, V)> {
        self.lock
    }

    /// Returns the vote cast in the current view.
    pub fn get_current_vote(&self) -> Option<V> {
        self.vote.filter(|(view, _)| *view == self.view).map(|(_, value)| value)
    }

    /// Moves to `view` if it is later (A1). Returns whether it was.
    pub fn enter_view(&mut self, view: u32) -> bool {
        let is_later = view > self.view;
        self.view = self.view.max(view);
        is_later
    }

    /// Records a vote for `value` in the current view if A1 and A3 allow it.
    /// `quorum_view` is the view of a verified vote quorum for `value`.
    pub fn try_vote(&mut self, value: V, quorum_view: Option<u32>) -> bool {
        let respects_lock =
            self.lock.is_none_or(|(lock_view, locked)| locked == value || quorum_view > Some(lock_view));
        let is_allowed = respects_lock && self.get_current_vote().is_none();
        if is_allowed {
            self.vote = Some((self.view, value));
        }
        is_allowed
    }

    /// Locks on a verified vote quorum for `value` from `quorum_view` if A2 allows signing it.
    pub fn try_lock(&mut self, quorum_view: u32, value: V) -> bool {
        let is_allowed = quorum_view == self.view;
        if is_allowed {
            self.lock = Some((quorum_view, value));
        }
        is_allowed
    }

    /// Returns the value whose children A4 allows signing before it is certified.
    pub fn get_extensible_value(&self) -> Option<V> {
        self.lock.filter(|(view, _)| *view == 0).map(|(_, value)| value)
    }
}

/// Returns the parent on which A4 allows signing: the `certified` value of the preceding height if there is one,
/// and otherwise an extensible value of `parent_instances`, that height's instances in the same epoch.
pub fn find_signable_parent<'a, V: Copy + Eq + 'a>(
    is_parent: impl Fn(&V) -> bool,
    certified: Option<V>,
    parent_instances: impl Iterator<Item = &'a SafetyState<V>>,
) -> Option<V> {
    match certified {
        Some(value) => Some(value).filter(is_parent),
        None => parent_instances.filter_map(SafetyState::get_extensible_value).find(is_parent),
    }
}
