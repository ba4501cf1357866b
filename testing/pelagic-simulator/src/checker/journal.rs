//! The signing state in one correct node's durable journal, which never goes back (S11).

use std::collections::BTreeMap;

use pelagic_protocol::types::identifiers::{Height, InstanceId, LogPosition, View};
use pelagic_protocol::types::record::Record;
use pelagic_protocol::types::statement::{Value, Vote};

#[derive(Debug, Clone, Copy)]
struct SigningState {
    view: View,
    vote: Option<(View, Value)>,
    lock: Option<(View, Value)>,
}

#[derive(Default)]
pub(super) struct Journal {
    instances: BTreeMap<InstanceId, SigningState>,
    /// The height and the head of the newest checkpoint.
    checkpoint: (Height, LogPosition),
    /// The heights of the newest [`Record::Reservations`].
    reserved_heights: Vec<Height>,
    /// The node's last vote or lock in each instance in which it has ever signed.
    last_votes: BTreeMap<InstanceId, Vote>,
}

impl SigningState {
    fn covers_vote(&self, (view, value): (View, Value)) -> bool {
        self.vote == Some((view, value)) || self.view > view
    }

    fn covers_lock(&self, (view, value): (View, Value)) -> bool {
        self.lock.is_some_and(|lock| lock == (view, value) || lock.0 > view)
    }
}

impl Journal {
    /// Applies the `records` that node `index` has appended, or with which it has replaced its journal.
    /// Returns whether the record of an instance is gone.
    pub fn check_write(&mut self, index: usize, records: &[Record], is_replacement: bool) -> bool {
        let mut replaced = Vec::new();
        if is_replacement {
            replaced.extend(std::mem::take(&mut self.instances));
            (self.checkpoint, self.reserved_heights) = Default::default();
        }
        for record in records {
            match record {
                Record::Instance(record) => {
                    let state = SigningState { view: record.view, vote: record.vote, lock: record.lock };
                    let previous = self.instances.insert(record.instance, state);
                    replaced.extend(previous.map(|previous| (record.instance, previous)));
                }
                Record::Checkpoint(checkpoint) => self.checkpoint = (checkpoint.height, checkpoint.head),
                Record::Reservations(heights) => self.reserved_heights.clone_from(heights),
                _ => {}
            }
        }
        for (instance, previous) in &replaced {
            assert!(
                previous.vote.is_none_or(|vote| self.is_covered(instance, |state| state.covers_vote(vote)))
                    && previous
                        .lock
                        .is_none_or(|lock| self.is_covered(instance, |state| state.covers_lock(lock))),
                "S11: the journal of node {index} dropped {previous:?} of {instance:?}"
            );
        }
        replaced.iter().any(|(instance, _)| !self.instances.contains_key(instance))
    }

    /// Replaces the journal of node `index` by `records`, and keeps its earlier votes.
    pub fn reset_records(&mut self, index: usize, records: &[Record]) {
        *self = Self { last_votes: std::mem::take(&mut self.last_votes), ..Self::default() };
        self.check_write(index, records, false);
    }

    /// Takes note that the node has voted for, or locked on, `vote`.
    pub fn record_vote(&mut self, vote: Vote) {
        self.last_votes.insert(vote.instance, vote);
    }

    /// Returns whether the journal rules out another vote in the view of `vote`.
    pub fn covers_vote(&self, vote: Vote) -> bool {
        self.is_reserved(&vote)
            || self.is_covered(&vote.instance, |state| state.covers_vote((vote.view, vote.value)))
    }

    /// Returns whether the journal restricts later votes at least as a lock on `vote` does.
    pub fn covers_lock(&self, vote: Vote) -> bool {
        self.is_covered(&vote.instance, |state| state.covers_lock((vote.view, vote.value)))
    }

    /// Returns whether the checkpoint is beyond the entry that ends `ceremony`.
    pub fn excludes_ceremony(&self, ceremony: LogPosition) -> bool {
        LogPosition { index: ceremony.index + 1, ..ceremony } < self.checkpoint.1
    }

    /// Returns the node's last vote in each instance that has no record and no reservation.
    pub fn list_forgotten_votes(&self) -> Vec<Vote> {
        self.last_votes
            .values()
            .filter(|vote| !self.instances.contains_key(&vote.instance) && !self.is_reserved(vote))
            .copied()
            .collect()
    }

    fn is_reserved(&self, vote: &Vote) -> bool {
        vote.view == View(0)
            && matches!(vote.instance, InstanceId::Block { height, .. } if self.reserved_heights.contains(&height))
    }

    fn is_covered(&self, instance: &InstanceId, is_sufficient: impl Fn(&SigningState) -> bool) -> bool {
        let is_excluded = match *instance {
            InstanceId::Block { height, .. } => height <= self.checkpoint.0,
            InstanceId::Entry(position) => position < self.checkpoint.1,
        };
        is_excluded || self.instances.get(instance).is_some_and(is_sufficient)
    }
}
