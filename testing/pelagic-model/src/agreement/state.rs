//! The global state: the correct members, and the signatures that they have sent.

use super::AgreementModel;
use super::member::{Member, SECOND_EPOCH_START, Step, Value, Vote};
use crate::committee::{FAULT_BOUND, MemberId, QUORUM};
use crate::set::BitSet;

pub(crate) const MAX_VIEW_COUNT: u8 = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Action {
    /// One correct member takes a step.
    Local(MemberId, Step),
    /// This member stores the first epoch, and decides the second with the dishonest member and a joiner.
    DecideSecondEpoch(MemberId),
}

/// The correct signers of each vote. The dishonest member signs every one.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub(crate) struct Signatures([BitSet; 2 * MAX_VIEW_COUNT as usize]);

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub(super) members: [Member; QUORUM as usize],
    pub(super) votes: Signatures,
    /// The partial signatures of a certificate, or the commits.
    pub(super) commits: Signatures,
    pub(super) receipt_signers: BitSet,
    pub(super) is_second_epoch_decided: bool,
    pub(super) has_corrupted_file: bool,
}

/// Returns whether `correct_signers` and the dishonest member are a quorum.
pub(crate) fn is_quorum(correct_signers: BitSet) -> bool {
    correct_signers.len() + FAULT_BOUND >= QUORUM
}

impl Signatures {
    pub fn has_quorum(&self, vote: Vote) -> bool {
        is_quorum(self.0[Self::compute_index(vote)])
    }

    /// Returns the highest view with a quorum for `value`.
    pub fn find_quorum_view(&self, value: Value) -> Option<u8> {
        (0..MAX_VIEW_COUNT).rfind(|&view| self.has_quorum(Vote { view, value }))
    }

    pub fn count_quorum_values(&self) -> usize {
        [Value::A, Value::B].into_iter().filter_map(|value| self.find_quorum_view(value)).count()
    }

    pub fn add_signer(&mut self, vote: Vote, id: MemberId) {
        add_signer(&mut self.0[Self::compute_index(vote)], id);
    }

    fn compute_index(vote: Vote) -> usize {
        2 * usize::from(vote.view) + vote.value as usize
    }
}

impl State {
    pub(super) fn apply_action(&mut self, model: AgreementModel, action: Action) {
        match action {
            Action::Local(id, step) => self.apply_step(model, id, step),
            Action::DecideSecondEpoch(id) => {
                for position in self.members[usize::from(id)].head..SECOND_EPOCH_START {
                    self.apply_step(model, id, Step::RecordOutcome(position));
                }
                self.apply_step(model, id, Step::SyncHistory);
                self.is_second_epoch_decided = true;
                // No receipt is signed from here on, so states that differ only in the earlier ones are equivalent.
                self.members.iter_mut().for_each(|member| member.journal.certificates = BitSet::EMPTY);
            }
        }
    }

    fn apply_step(&mut self, AgreementModel { rules, bounds }: AgreementModel, id: MemberId, step: Step) {
        let member = &mut self.members[usize::from(id)];
        member.apply_step(rules, bounds.subject, step);
        // Without restarts, states that differ only in the time of a compaction are equivalent.
        if id >= bounds.restarting_count {
            member.apply_step(rules, bounds.subject, Step::CompactJournal);
        }
        match step {
            Step::CastVote(vote) => self.votes.add_signer(vote, id),
            Step::SignQuorum(vote) => self.commits.add_signer(vote, id),
            Step::SignReceipt => add_signer(&mut self.receipt_signers, id),
            Step::Restart { corrupt_file } => self.has_corrupted_file |= corrupt_file.is_some(),
            _ => {}
        }
    }
}

/// Nothing depends on the members of a quorum, so all quorums are stored as the same set.
pub(crate) fn add_signer(signers: &mut BitSet, id: MemberId) {
    signers.insert(id);
    if is_quorum(*signers) {
        *signers = (0..QUORUM as MemberId).collect();
    }
}
