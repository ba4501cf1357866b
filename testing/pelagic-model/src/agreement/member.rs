//! One correct validator's journal and public files. It follows `safety::{rules, signer}` and `finality::ledger`.

use super::Subject;
use crate::rules::{Rule, Rules};
use crate::set::BitSet;

/// A height, or an index into the sequence of all log entries. Each epoch has two.
pub(super) type Position = u8;

/// The last position of the first epoch: its handoff height, or its seal. Only this one has two candidates.
pub(super) const CONTESTED: Position = 1;
pub(super) const SECOND_EPOCH_START: Position = 2;
pub(super) const POSITION_COUNT: Position = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Value {
    A,
    B,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Vote {
    pub(crate) view: u8,
    pub(crate) value: Value,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    CastVote(Vote),
    /// Signs the certificate, or the commit, of a vote quorum.
    SignQuorum(Vote),
    SignReceipt,
    /// Takes in the final certificate or the decision of a position. One of a later epoch causes a jump.
    RecordOutcome(Position),
    SyncHistory,
    CompactJournal,
    /// Compacts as version 0.2 does, before an upgrade.
    CompactWithoutBound,
    /// Loses the memory and the unsynced history. The file of the position `corrupt_file` is unreadable from now on.
    Restart {
        corrupt_file: Option<Position>,
    },
}

/// The signing state of the instance at [`CONTESTED`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct InstanceRecord {
    view: u8,
    has_voted: bool,
    lock: Option<Vote>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Journal {
    instance: InstanceRecord,
    /// The heights whose certificates it has stored for a receipt (S6).
    pub certificates: BitSet,
    /// The checkpoint's decided bound.
    pub bound: Position,
    /// The position of the checkpoint's final certificate or decision.
    pub outcome: Option<Position>,
    /// Whether version 0.2 has compacted it since the last start.
    pub is_legacy: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Member {
    /// In memory: the successor of the final height, or the head of the log.
    pub head: Position,
    /// In memory: it neither votes nor signs a quorum below this position.
    pub bound: Position,
    /// In memory: the highest position whose outcome it knows.
    highest_outcome: Option<Position>,
    /// The history records that a restart loses.
    unsynced_files: BitSet,
    /// The positions whose outcomes are durable and intact.
    pub files: BitSet,
    /// Whether a seal has created the empty file of the second log.
    has_second_log: bool,
    pub journal: Journal,
}

impl Member {
    /// Applies S1 and S3. `quorum_view` is the highest view with a vote quorum for the value of `vote`.
    pub fn can_vote(&self, subject: Subject, vote: Vote, quorum_view: Option<u8>) -> bool {
        let InstanceRecord { view, has_voted, lock } = self.journal.instance;
        self.can_sign_in_view(subject, vote.view)
            && (vote.view > view || !has_voted)
            && lock.is_none_or(|lock| lock.value == vote.value || quorum_view > Some(lock.view))
    }

    /// Applies S2 and the decided bound. It may enter a later view at any time, and heights are pipelined.
    pub fn can_sign_in_view(&self, subject: Subject, view: u8) -> bool {
        self.bound <= CONTESTED
            && (subject == Subject::Block || self.head == CONTESTED)
            && view >= self.journal.instance.view
    }

    pub fn can_sign_receipt(&self, rules: Rules, height: Position) -> bool {
        height >= if rules.is_enabled(Rule::ReceiptBelowBound) { self.head } else { self.bound }
    }

    /// Returns the positions whose outcomes it can serve.
    pub fn list_outcomes(&self) -> BitSet {
        self.files | self.unsynced_files | BitSet::from_iter(self.highest_outcome)
    }

    pub fn apply_step(&mut self, rules: Rules, subject: Subject, step: Step) {
        let instance = &mut self.journal.instance;
        match step {
            Step::CastVote(vote) => (instance.view, instance.has_voted) = (vote.view, true),
            Step::SignQuorum(vote) => {
                let has_voted = instance.has_voted && instance.view == vote.view;
                *instance = InstanceRecord { view: vote.view, has_voted, lock: Some(vote) };
            }
            Step::SignReceipt => {
                self.sync_history();
                self.journal.certificates = self.journal.certificates | (self.head..=CONTESTED).collect();
            }
            Step::RecordOutcome(position) => self.record_outcome(rules, subject, position),
            Step::SyncHistory => self.sync_history(),
            Step::CompactJournal => self.compact_journal(rules),
            Step::CompactWithoutBound => {
                self.compact_journal(Rules::VERSION_0_2);
                self.journal.is_legacy = true;
            }
            Step::Restart { corrupt_file } => self.restart_node(rules, subject, corrupt_file),
        }
    }

    fn restart_node(&mut self, rules: Rules, subject: Subject, corrupt_file: Option<Position>) {
        (self.files, self.unsynced_files) = (self.files - BitSet::from_iter(corrupt_file), BitSet::EMPTY);
        let highest_file = self.files.iter().last();
        // In the worst case, the history is behind, so that the replay of the logs starts in the first epoch.
        let skips_first_epoch = highest_file >= Some(SECOND_EPOCH_START)
            && (subject == Subject::Block || !rules.is_enabled(Rule::ContiguousReplay));
        self.head = if skips_first_epoch { SECOND_EPOCH_START } else { 0 };
        (self.bound, self.highest_outcome) = (self.journal.bound, highest_file.max(self.journal.outcome));
        if rules.is_enabled(Rule::BoundAcrossHoles) {
            let has_log_name = self.has_second_log && !rules.is_enabled(Rule::BoundWithOutcome);
            let highest_decided = highest_file.max(has_log_name.then_some(CONTESTED));
            self.bound = self.bound.max(highest_decided.map_or(0, |position| position + 1));
            self.write_checkpoint(rules);
        }
        self.advance_head(rules);
    }

    fn record_outcome(&mut self, rules: Rules, subject: Subject, position: Position) {
        self.highest_outcome = self.highest_outcome.max(Some(position));
        if position >= SECOND_EPOCH_START {
            self.head = self.head.max(SECOND_EPOCH_START);
        }
        match subject {
            // A final certificate above the head stays in memory.
            _ if position > self.head => {}
            Subject::Block => self.unsynced_files.insert(position),
            Subject::Seal => {
                self.files.insert(position);
                self.has_second_log |= position >= CONTESTED;
            }
        }
        self.advance_head(rules);
    }

    fn advance_head(&mut self, rules: Rules) {
        while (self.files | self.unsynced_files).contains(self.head) {
            self.head += 1;
        }
        let highest_outcome = self.highest_outcome.filter(|_| rules.is_enabled(Rule::BoundAcrossHoles));
        self.bound = self.bound.max(self.head).max(highest_outcome.map_or(0, |position| position + 1));
    }

    fn sync_history(&mut self) {
        self.files = self.files | std::mem::take(&mut self.unsynced_files);
    }

    fn compact_journal(&mut self, rules: Rules) {
        self.sync_history();
        if self.bound > CONTESTED {
            self.journal.instance = InstanceRecord::default();
        }
        self.journal.certificates = self.journal.certificates - self.files;
        self.write_checkpoint(rules);
    }

    fn write_checkpoint(&mut self, rules: Rules) {
        if rules.is_enabled(Rule::DurableBound) {
            (self.journal.bound, self.journal.is_legacy) = (self.bound, false);
            self.journal.outcome = self.highest_outcome.filter(|_| rules.is_enabled(Rule::DurableOutcome));
        }
    }
}
