//! Follows the instances in which an earlier process of this validator may have signed, until all have ended.
//!
//! The peers' answers to this process bound those instances.

use std::collections::BTreeMap;

use pelagic_types::identifiers::{ControlLogId, Height, LogPosition, PeerId};
use pelagic_types::message::PeerStatus;

use crate::finality::{Epoch, Epochs};

/// What an earlier process may have signed in an instance that has not ended. A process only advances through the phases.
///
/// Every entry for which an earlier process voted, and every Open that it applied, is below the applied position `head`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum SettlementPhase {
    /// Anything, including a log entry.
    #[default]
    OpenLog,
    /// A lock at a height.
    OpenLocks { head: LogPosition },
    /// A vote at a height at which no peer has reported one.
    OpenVotes { head: LogPosition },
    /// Nothing.
    Settled { head: LogPosition },
}

/// The state of a validator whose recovery has ended.
pub struct SettlementFacts<'a> {
    pub epochs: &'a Epochs,
    /// The log of the epoch of the next height.
    pub next_log: ControlLogId,
    pub final_height: Height,
    /// The highest height that the recovery found locked or certified; at least the one before `first_height`.
    pub recovered_height: Height,
    /// Whether the head needed no endorsers after `recovered_height`, because a CarryOver was due.
    pub was_carry_over_due: bool,
    /// C9 allows votes this many heights above every quorum, which no correct peer need have seen.
    pub pipeline_depth: u64,
    /// No process tracks more heights than this above its final one.
    pub window_size: u64,
}

/// The lowest bounds that one peer has reported since this process started.
#[derive(Clone, Copy)]
struct Answer {
    voted_height: Height,
    unvoted_position: LogPosition,
}

#[derive(Default)]
pub struct Settlement {
    answers: BTreeMap<PeerId, Answer>,
    phase: SettlementPhase,
}

impl SettlementPhase {
    /// Returns the settled head of the log.
    pub fn get_head(self) -> Option<LogPosition> {
        match self {
            Self::OpenLog => None,
            Self::OpenLocks { head } | Self::OpenVotes { head } | Self::Settled { head } => Some(head),
        }
    }

    /// Returns whether every height at which an earlier process may have locked is final.
    pub fn has_settled_locks(self) -> bool {
        matches!(self, Self::OpenVotes { .. } | Self::Settled { .. })
    }
}

impl Settlement {
    pub fn get_phase(&self) -> SettlementPhase {
        self.phase
    }

    /// Records the `status` with which `peer` has answered a poll of this process.
    pub fn record_answer(&mut self, peer: PeerId, status: &PeerStatus) {
        let PeerStatus { voted_height, unvoted_position, .. } = *status;
        let answer = self.answers.entry(peer).or_insert(Answer { voted_height, unvoted_position });
        answer.voted_height = answer.voted_height.min(voted_height);
        answer.unvoted_position = answer.unvoted_position.min(unvoted_position);
    }

    /// Forgets the answers of the peers that fail `predicate`.
    pub fn retain_answers(&mut self, predicate: impl Fn(&PeerId) -> bool) {
        self.answers.retain(|peer, _| predicate(peer));
    }

    /// Enters the last phase that `facts` and the answers justify.
    pub fn advance_phase(&mut self, facts: &SettlementFacts) {
        while let Some(phase) = self.find_next_phase(facts) {
            self.phase = phase;
        }
    }

    fn find_next_phase(&self, facts: &SettlementFacts) -> Option<SettlementPhase> {
        match self.phase {
            // A vote for an entry needs `q` endorsers, which report that position, or the deadline of a CarryOver. A
            // registration before the lead needs `q` members with a key, which report it too. A joiner needs the
            // answers because an earlier process may have applied an Open or a seal beyond `head`.
            SettlementPhase::OpenLog => {
                let head = facts.epochs.get_head();
                let has_quorum = self.has_quorum(facts, |_| true, |answer| answer.unvoted_position <= head);
                (has_quorum && !facts.was_carry_over_due).then_some(SettlementPhase::OpenLocks { head })
            }
            SettlementPhase::OpenLocks { head } => {
                self.has_passed_answers(facts, 0).then_some(SettlementPhase::OpenVotes { head })
            }
            // Nobody votes on a block while the genesis log is open.
            SettlementPhase::OpenVotes { head } => (head.log == ControlLogId::GENESIS
                || self.has_passed_answers(facts, facts.pipeline_depth))
            .then_some(SettlementPhase::Settled { head }),
            SettlementPhase::Settled { .. } => None,
        }
    }

    /// Returns whether the final height is `height_count` above every height with a quorum that an earlier process may
    /// have seen.
    fn has_passed_answers(&self, facts: &SettlementFacts, height_count: u64) -> bool {
        let SettlementFacts { final_height, recovered_height, window_size, .. } = *facts;
        // A peer reports only its own votes, and has none before `first_height` or after a jump.
        let is_settled = |answer: &Answer| {
            answer.voted_height.max(recovered_height).0.saturating_add(height_count) <= final_height.0
        };
        // The window bounds the wait, whatever a dishonest peer reports.
        final_height >= recovered_height + window_size
            || (final_height >= recovered_height
                && self.has_quorum(facts, |epoch| epoch.own_index.is_some(), is_settled))
    }

    /// Returns whether `q` members of each open epoch that `is_relevant` are this validator, or have an answer that
    /// `is_settled`. While this validator is faulty, those include a correct signer of every quorum.
    fn has_quorum(
        &self,
        facts: &SettlementFacts,
        is_relevant: impl Fn(&Epoch) -> bool,
        is_settled: impl Fn(&Answer) -> bool,
    ) -> bool {
        let first_log = facts.next_log.min(facts.epochs.get_head().log);
        let mut epochs =
            facts.epochs.iterate_epochs().filter(|(id, epoch)| *id >= first_log && is_relevant(epoch));
        epochs.all(|(_, epoch)| {
            let answers = epoch.committee.iterate_peers().filter_map(|peer| self.answers.get(&peer));
            answers.filter(|answer| is_settled(answer)).count() + usize::from(epoch.own_index.is_some())
                >= epoch.committee.get_quorum()
        })
    }
}
