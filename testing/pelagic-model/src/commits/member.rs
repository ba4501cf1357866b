//! One correct validator's signing state, in memory and in the last two commits of its journal.

use crate::agreement::{Value, Vote};
use crate::rules::{Rule, Rules};

/// The last view that S14 restricts.
pub(super) const LAST_EARLY_VIEW: u8 = 1;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    ReserveHeight,
    CastVote(Vote),
    LockVote(Vote),
    StoreCertificate,
    /// Commits the state in memory, which confirms the preceding commit.
    CommitJournal,
    /// Gives up an unused reservation, and commits.
    ReleaseReservation,
    /// Loses the memory. With `loses_commit`, damage has destroyed the last commit too.
    Restart {
        loses_commit: bool,
    },
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) enum Reservation {
    #[default]
    Absent,
    Unused,
    /// An earlier process may have used it.
    Abandoned,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Records {
    view: u8,
    vote: Option<Vote>,
    early_value: Option<Value>,
    pub lock: Option<Vote>,
    pub reservation: Reservation,
    pub has_certificate: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Member {
    pub memory: Records,
    /// The journal with its last commit.
    written: Records,
    /// The journal without it.
    confirmed: Records,
    /// Whether the vote in `memory` has used the reservation.
    is_vote_reserved: bool,
    /// Whether it has released its reservation, after which it only restarts.
    pub is_stopping: bool,
}

impl Member {
    /// Applies S1, S3, S14 and S17. `quorum_view` is the highest view with a vote quorum for the value of `vote`.
    pub fn can_vote(&self, rules: Rules, are_versions: bool, vote: Vote, quorum_view: Option<u8>) -> bool {
        let Records { view, vote: last_vote, early_value, lock, reservation, .. } = self.memory;
        let abstains = reservation == Reservation::Abandoned
            && match vote.view {
                0 => rules.is_enabled(Rule::Abstention),
                LAST_EARLY_VIEW => rules.is_enabled(Rule::AbstentionInSecondView),
                _ => false,
            };
        let is_other_version = are_versions && early_value.is_some_and(|value| value != vote.value);
        vote.view >= view
            && last_vote.is_none_or(|last_vote| last_vote.view < vote.view)
            && lock.is_none_or(|lock| lock.value == vote.value || quorum_view > Some(lock.view))
            && !abstains
            && !(is_other_version && vote.view <= LAST_EARLY_VIEW)
    }

    pub fn can_lock(&self, vote: Vote) -> bool {
        vote.view >= self.memory.view && self.memory.lock != Some(vote)
    }

    pub fn can_reserve(&self) -> bool {
        self.memory.reservation == Reservation::Absent && self.memory.vote.is_none()
    }

    /// Returns the vote that S5 or S17 allows sending.
    pub fn find_released_vote(&self, rules: Rules) -> Option<Vote> {
        let vote = self.memory.vote?;
        let is_covered = |records: &Records| {
            records.vote == Some(vote)
                || (self.is_vote_reserved && records.reservation == Reservation::Unused)
        };
        let rule = if self.is_vote_reserved { Rule::ConfirmedReservation } else { Rule::ConfirmedVote };
        (is_covered(&self.written) && (is_covered(&self.confirmed) || !rules.is_enabled(rule)))
            .then_some(vote)
    }

    /// Returns the lock whose partial signature S5 allows sending.
    pub fn find_released_lock(&self, rules: Rules) -> Option<Vote> {
        let records = if rules.is_enabled(Rule::ConfirmedLock) { &self.confirmed } else { &self.written };
        records.lock.filter(|lock| self.memory.lock == Some(*lock))
    }

    /// A receipt needs no confirmation.
    pub fn has_released_receipt(&self) -> bool {
        self.written.has_certificate
    }

    pub fn apply_step(&mut self, step: Step) {
        let memory = &mut self.memory;
        match step {
            Step::ReserveHeight => memory.reservation = Reservation::Unused,
            Step::CastVote(vote) => {
                (memory.view, memory.vote) = (vote.view, Some(vote));
                if vote.view <= LAST_EARLY_VIEW {
                    memory.early_value = Some(vote.value);
                }
                self.is_vote_reserved = memory.reservation == Reservation::Unused && vote.view == 0;
                memory.release_reservation();
            }
            Step::LockVote(vote) => (memory.view, memory.lock) = (vote.view, Some(vote)),
            Step::StoreCertificate => memory.has_certificate = true,
            Step::CommitJournal => (self.confirmed, self.written) = (self.written, self.memory),
            Step::ReleaseReservation => {
                memory.release_reservation();
                self.is_stopping = true;
                self.apply_step(Step::CommitJournal);
            }
            Step::Restart { loses_commit } => {
                // Opening the journal confirms what it has found.
                let records = if loses_commit { self.confirmed } else { self.written };
                *self = Self { memory: records, written: records, confirmed: records, ..Self::default() };
                if records.reservation == Reservation::Unused {
                    self.memory.reservation = Reservation::Abandoned;
                }
            }
        }
    }
}

impl Records {
    fn release_reservation(&mut self) {
        if self.reservation == Reservation::Unused {
            self.reservation = Reservation::Absent;
        }
    }
}
