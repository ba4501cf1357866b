//! What the signer holds for one instance.

use pelagic_types::identifiers::{InstanceId, View};
use pelagic_types::record::{InstanceRecord, Record, ViewProof};
use pelagic_types::statement::{QuorumCertificate, Value, Vote};
use pelagic_types::verified::Verified;

use super::rules::SafetyState;

#[derive(Default)]
pub struct SigningState {
    pub rules: SafetyState<Value>,
    /// The vote quorum with the highest view. Its value may be void.
    pub highest_quorum: Option<Verified<QuorumCertificate>>,
    /// The timeouts that ended the preceding view.
    pub timeout_quorum: Option<Verified<QuorumCertificate>>,
    /// For the instance of a block, the value of a commit quorum. It is not journaled, since a certificate replaces it.
    pub(super) committed_value: Option<Value>,
    /// For the instance of a block, the round of a lower height's final block.
    pub(super) final_round: Option<u64>,
    /// The write that confirms the reservation under which this process has cast its newest vote (S17).
    pub(super) reservation_sequence: Option<u64>,
    /// The write that confirms its lock, or 0 if an earlier process has locked.
    pub(super) lock_sequence: u64,
}

pub(super) static INITIAL_STATE: SigningState = SigningState {
    rules: SafetyState::INITIAL,
    highest_quorum: None,
    timeout_quorum: None,
    committed_value: None,
    final_round: None,
    reservation_sequence: None,
    lock_sequence: 0,
};

impl SigningState {
    pub fn get_highest_vote(&self) -> Option<Vote> {
        self.highest_quorum.as_ref()?.get_vote()
    }

    /// Returns the vote quorum of the current view, unless its value is void.
    pub fn get_current_quorum(&self) -> Option<&Verified<QuorumCertificate>> {
        self.get_highest_vote()
            .filter(|vote| vote.view == self.rules.get_view() && !self.is_void(&vote.value))?;
        self.highest_quorum.as_ref()
    }

    /// Returns the values of the highest vote quorum and of the timeout quorum, in that order, except void ones.
    pub fn iterate_quorum_values(&self) -> impl Iterator<Item = Value> {
        self.highest_quorum
            .iter()
            .chain(&self.timeout_quorum)
            .filter_map(|quorum| quorum.statement.get_value())
            .filter(|value| !self.is_void(value))
    }

    /// Returns whether a final block's round rules out `value`.
    pub(super) fn is_void(&self, value: &Value) -> bool {
        Some(value.round) <= self.final_round
    }

    /// Returns the view of the highest vote quorum, if its value is void.
    pub(super) fn get_void_view(&self) -> Option<View> {
        self.get_highest_vote().filter(|vote| self.is_void(&vote.value)).map(|vote| vote.view)
    }

    pub(super) fn build_record(&self, instance: InstanceId) -> Record {
        Record::Instance(Box::new(InstanceRecord {
            instance,
            view: self.rules.get_view(),
            vote: self.rules.get_vote(),
            lock: self.rules.get_lock(),
            highest_quorum: self.highest_quorum.as_deref().cloned(),
            view_proof: self.timeout_quorum.as_deref().cloned().map(ViewProof::Quorum),
        }))
    }

    /// Returns the records that replace all earlier ones of `instance`.
    pub(super) fn build_snapshot(&self, instance: InstanceId) -> impl Iterator<Item = Record> {
        let early_votes = self.rules.get_early_votes().iter();
        early_votes
            .map(move |&value| Record::EarlyVote { instance, value })
            .chain([self.build_record(instance)])
    }

    pub(super) fn restore_record(&mut self, record: &InstanceRecord) {
        self.rules.restore_record(record.view, record.vote, record.lock);
        self.highest_quorum = record.restore_highest_quorum();
        self.timeout_quorum = record.restore_timeout_quorum();
    }
}
