//! The decided entries of all control logs, in one sequence.

use arrayvec::ArrayVec;

use crate::committee::{IDENTITY_COUNT, MemberId};
use crate::set::BitSet;

pub(crate) const MAX_ENTRY_COUNT: usize = 12;

/// An index into the sequence. The position of an Open also identifies its ceremony and sharing.
pub(crate) type Position = u8;
/// 0 for the genesis log, and `epoch + 1` after it.
pub(crate) type LogId = u8;
/// One of a member's encryption keys: the position for which it was generated, or its authentication key.
pub(crate) type KeyId = u8;

pub(crate) const AUTHENTICATION_KEY: KeyId = 14;
/// Nobody holds this key.
pub(crate) const NO_KEY: KeyId = 15;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum CeremonyKind {
    Genesis,
    Handoff,
    Refresh,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Open {
    pub kind: CeremonyKind,
    pub receivers: BitSet,
    pub keys: [KeyId; IDENTITY_COUNT as usize],
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Entry {
    Open(Open),
    Activate(Position),
    CarryOver,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub(crate) struct Log(ArrayVec<(LogId, Entry), MAX_ENTRY_COUNT>);

impl Log {
    pub fn get_head(&self) -> Position {
        self.0.len() as Position
    }

    pub fn get_first_position(&self, log_id: LogId) -> Position {
        self.0.iter().take_while(|(entry_log_id, _)| *entry_log_id < log_id).count() as Position
    }

    pub fn append_entry(&mut self, log_id: LogId, entry: Entry) {
        self.0.push((log_id, entry));
    }

    pub fn find_entry(&self, position: Position) -> Option<(LogId, Entry)> {
        self.0.get(usize::from(position)).copied()
    }

    pub fn get_open(&self, ceremony: Position) -> &Open {
        match &self.0[usize::from(ceremony)] {
            (_, Entry::Open(open)) => open,
            (_, entry) => panic!("ceremony {ceremony} names {entry:?} instead of an Open"),
        }
    }

    pub fn get_key(&self, ceremony: Position, receiver: MemberId) -> KeyId {
        self.get_open(ceremony).keys[usize::from(receiver)]
    }

    pub fn iterate_opens(&self) -> impl Iterator<Item = (Position, &Open)> {
        (0..).zip(&self.0).filter_map(|(position, (_, entry))| match entry {
            Entry::Open(open) => Some((position, open)),
            _ => None,
        })
    }

    pub fn list_activated(&self) -> BitSet {
        let sharings = self.0.iter().filter_map(|(_, entry)| match entry {
            Entry::Activate(ceremony) => Some(*ceremony),
            _ => None,
        });
        sharings.collect()
    }

    pub fn is_seal(&self, entry: Entry) -> bool {
        match entry {
            Entry::Open(_) => false,
            Entry::Activate(ceremony) => self.get_open(ceremony).kind != CeremonyKind::Refresh,
            Entry::CarryOver => true,
        }
    }

    /// Returns the log of each seal.
    pub fn iterate_sealed_logs(&self) -> impl Iterator<Item = LogId> {
        self.0.iter().filter(|(_, entry)| self.is_seal(*entry)).map(|(log_id, _)| *log_id)
    }

    /// Returns the sharings that may sign in the epoch of `log_id`: the one that the preceding log's seal names, and
    /// its refreshes. The result is empty before that seal.
    pub fn list_lineage(&self, log_id: LogId) -> BitSet {
        if self.iterate_sealed_logs().all(|sealed| sealed + 1 != log_id) {
            return BitSet::EMPTY;
        }
        let (activated, get_log_id) = (self.list_activated(), |sharing| self.0[usize::from(sharing)].0);
        let sealed = activated.filter(|sharing| get_log_id(sharing) < log_id).iter().last();
        let is_refresh = |sharing| self.get_open(sharing).kind == CeremonyKind::Refresh;
        activated.filter(|sharing| {
            (get_log_id(sharing) == log_id && is_refresh(sharing)) || Some(sharing) == sealed
        })
    }
}
