//! The rules of agreement, S1 to S4 and S14, free of cryptography and timing.

use pelagic_types::identifiers::View;

/// The last view whose locks let S4 sign a child, and whose votes S14 therefore restricts.
pub const LAST_EARLY_VIEW: View = View(1);

/// One validator's state in one instance, over values of type `V`.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct SafetyState<V> {
    view: View,
    vote: Option<(View, V)>,
    lock: Option<(View, V)>,
    /// A lock that a lost record may have held. It restricts votes like `lock`, and allows nothing under S4.
    assumed_lock: Option<(View, V)>,
    /// The values of the votes up to [`LAST_EARLY_VIEW`]. `None` may have been any value.
    early_votes: Vec<Option<V>>,
}

impl<V> Default for SafetyState<V> {
    fn default() -> Self {
        Self::INITIAL
    }
}

impl<V> SafetyState<V> {
    pub(super) const INITIAL: Self =
        Self { view: View(0), vote: None, lock: None, assumed_lock: None, early_votes: Vec::new() };
}

impl<V: Copy + Eq> SafetyState<V> {
    /// Replays a record, which supersedes everything but the early votes.
    pub(super) fn restore_record(&mut self, view: View, vote: Option<(View, V)>, lock: Option<(View, V)>) {
        (self.view, self.lock) = (view, lock);
        self.set_vote(vote);
    }

    pub(super) fn add_early_vote(&mut self, value: Option<V>) {
        if !self.early_votes.contains(&value) {
            self.early_votes.push(value);
        }
    }

    pub(super) fn get_early_votes(&self) -> &[Option<V>] {
        &self.early_votes
    }

    fn set_vote(&mut self, vote: Option<(View, V)>) {
        self.vote = vote;
        if let Some((_, value)) = vote.filter(|(view, _)| *view <= LAST_EARLY_VIEW) {
            self.add_early_vote(Some(value));
        }
    }

    /// Returns the current view.
    pub fn get_view(&self) -> View {
        self.view
    }

    /// Returns the newest vote and its view.
    pub fn get_vote(&self) -> Option<(View, V)> {
        self.vote
    }

    /// Returns the values of the newest vote, and of the known votes up to `LAST_EARLY_VIEW`.
    pub fn iterate_votes(&self) -> impl Iterator<Item = V> {
        self.early_votes.iter().flatten().copied().chain(self.vote.map(|(_, value)| value))
    }

    /// Returns the locked value and its view.
    pub fn get_lock(&self) -> Option<(View, V)> {
        self.lock
    }

    /// Returns the vote cast in the current view.
    pub fn get_current_vote(&self) -> Option<V> {
        self.vote.filter(|(view, _)| *view == self.view).map(|(_, value)| value)
    }

    /// Moves to `view` if it is later (S1). Returns whether it was.
    pub fn enter_view(&mut self, view: View) -> bool {
        let is_later = view > self.view;
        self.view = self.view.max(view);
        is_later
    }

    /// Records a vote for `value` in the current view if S1 and S3 allow it.
    /// `quorum_view` is the view of a verified vote quorum for `value`, or the view after one for a void value.
    pub fn try_vote(&mut self, value: V, quorum_view: Option<View>) -> bool {
        let respects_lock = [self.lock, self.assumed_lock]
            .into_iter()
            .flatten()
            .all(|(lock_view, locked)| locked == value || quorum_view > Some(lock_view));
        let is_allowed = respects_lock && self.get_current_vote().is_none();
        if is_allowed {
            self.set_vote(Some((self.view, value)));
        }
        is_allowed
    }

    /// Locks on a verified vote quorum for `value` from `quorum_view` if S2 allows signing it.
    pub fn try_lock(&mut self, quorum_view: View, value: V) -> bool {
        let is_allowed = quorum_view == self.view;
        if is_allowed {
            self.lock = Some((quorum_view, value));
        }
        is_allowed
    }

    /// Locks like [`Self::try_lock`] for the commit of a block, which needs no signable parent. Its children must then not
    /// rely on that lock, so an early view has no commit (S4).
    pub fn try_commit(&mut self, quorum_view: View, value: V) -> bool {
        LAST_EARLY_VIEW < quorum_view && self.try_lock(quorum_view, value)
    }

    /// Restricts later votes as if a lost record had locked on this verified vote quorum.
    pub fn assume_lock(&mut self, quorum_view: View, value: V) {
        self.assumed_lock = Some((quorum_view, value));
    }

    /// Returns the value whose children S4 allows signing before it is certified.
    pub fn get_extensible_value(&self) -> Option<V> {
        self.lock.filter(|(view, _)| *view <= LAST_EARLY_VIEW).map(|(_, value)| value)
    }
}

/// Returns whether S14 allows a vote for a block in `view`. `is_other_version` matches the values that have its hash
/// but another round or parent, and `height_instances` are all instances of its height.
pub fn is_version_allowed<'a, V: 'a>(
    view: View,
    is_other_version: impl Fn(&V) -> bool,
    height_instances: impl Iterator<Item = &'a SafetyState<V>>,
) -> bool {
    let mut early_votes = height_instances.flat_map(|state| &state.early_votes);
    view > LAST_EARLY_VIEW || !early_votes.any(|value| value.as_ref().is_none_or(&is_other_version))
}

/// Returns the parent on which S4 allows signing: the `certified` value of the preceding height if there is one,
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
