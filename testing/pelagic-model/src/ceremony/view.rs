//! What one validator knows of the log and the final heights. It follows `reconfiguration::log` and `finality::epochs`.

use arrayvec::ArrayVec;

use super::log::{Entry, Log, LogId, MAX_ENTRY_COUNT, Position};
use crate::committee::{LEAVER, build_committee};
use crate::set::BitSet;

/// A sharing in the epoch of one log. A final certificate names such a pair.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct EpochSharing {
    pub(crate) log_id: LogId,
    pub(crate) sharing: Position,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) struct View {
    /// The first position that is not applied.
    pub head: Position,
    pub log_id: LogId,
    pub committee: BitSet,
    pub running: Option<Position>,
    /// In the order of their activation in this view, which after a jump differs from that of the log.
    live: ArrayVec<EpochSharing, MAX_ENTRY_COUNT>,
    /// The log of the highest final height.
    pub final_log_id: LogId,
    /// The sharings under which a height of that log's epoch is final.
    finalized: BitSet,
}

impl View {
    pub fn new() -> Self {
        Self {
            head: 0,
            log_id: 0,
            committee: build_committee(LEAVER),
            running: None,
            live: ArrayVec::new(),
            final_log_id: 0,
            finalized: BitSet::EMPTY,
        }
    }

    pub fn get_live(&self) -> &[EpochSharing] {
        &self.live
    }

    pub fn list_live_sharings(&self) -> BitSet {
        self.live.iter().map(|live| live.sharing).collect()
    }

    pub fn find_newest_sharing(&self) -> Option<Position> {
        self.live.last().map(|live| live.sharing)
    }

    /// Returns the latest sharing that a final certificate names, even if its Activate is not applied.
    pub fn find_final_sharing(&self) -> Option<Position> {
        self.finalized.iter().last()
    }

    /// Returns whether `ceremony` may yet be activated.
    pub fn is_undetermined(&self, ceremony: Position) -> bool {
        ceremony >= self.head || self.running == Some(ceremony)
    }

    /// Returns whether a decision below `head` rules out a sharing from an Open at `position`.
    pub fn is_abandoned(&self, log: &Log, position: Position) -> bool {
        !self.is_undetermined(position)
            && !matches!(log.find_entry(position + 1), Some((_, Entry::Activate(_))))
    }

    pub fn has_finalized(&self, certificate: EpochSharing) -> bool {
        certificate.log_id == self.final_log_id && self.finalized.contains(certificate.sharing)
    }

    /// Applies the entry at `head`, if `log` has one.
    pub fn apply_entry(&mut self, log: &Log) {
        let Some((_, entry)) = log.find_entry(self.head) else { return };
        self.running = matches!(entry, Entry::Open(_)).then_some(self.head);
        self.head += 1;
        self.log_id += LogId::from(log.is_seal(entry));
        let sharing = match entry {
            Entry::Open(_) => return,
            Entry::Activate(ceremony) => {
                self.committee = log.get_open(ceremony).receivers;
                ceremony
            }
            Entry::CarryOver => self.find_newest_sharing().expect("the genesis log has no CarryOver"),
        };
        self.activate_sharing(sharing);
    }

    /// Continues with the same committee and sharing in the next epoch, without a decision.
    pub fn assume_carry_over(&mut self) {
        if let Some(sharing) = self.find_newest_sharing().filter(|_| self.log_id == self.final_log_id) {
            self.log_id += 1;
            self.activate_sharing(sharing);
        }
    }

    /// Supersedes the sharings before that of the final `certificate`, and jumps to its log if that is a later one.
    pub fn record_final(&mut self, log: &Log, certificate: EpochSharing) {
        let EpochSharing { log_id, sharing } = certificate;
        if log_id < self.final_log_id {
            return;
        }
        if log_id > self.log_id {
            self.start_log(log, certificate);
        }
        if log_id > self.final_log_id {
            (self.final_log_id, self.finalized) = (log_id, BitSet::EMPTY);
            self.live.retain(|live| live.log_id >= log_id);
        }
        self.finalized.insert(sharing);
        let first_index = self.live.iter().rposition(|live| self.has_finalized(*live));
        self.live.drain(..first_index.unwrap_or(0));
    }

    /// Skips to the first position of a later log, whose epoch has the sharing `first`.
    pub fn start_log(&mut self, log: &Log, first: EpochSharing) {
        (self.head, self.log_id) = (log.get_first_position(first.log_id), first.log_id);
        (self.committee, self.running) = (log.get_open(first.sharing).receivers, None);
        self.activate_sharing(first.sharing);
    }

    fn activate_sharing(&mut self, sharing: Position) {
        let activated = EpochSharing { log_id: self.log_id, sharing };
        self.live.retain(|live| *live != activated);
        self.live.push(activated);
    }
}
