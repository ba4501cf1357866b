//! The write-ahead log, which withholds each signature until all earlier records are durable (S5).

use std::collections::VecDeque;

use pelagic_types::bytes::encode_value;
use pelagic_types::identifiers::PeerId;
use pelagic_types::message::Message;
use pelagic_types::record::{JournalWrite, Record};

#[derive(Default)]
pub(super) struct WriteAheadLog {
    records: Vec<Vec<u8>>,
    sync_history: bool,
    issued_sequence: u64,
    /// The last write that the next one need not wait for.
    written_sequence: u64,
    persisted_sequence: u64,
    /// Bytes appended since the journal was last replaced.
    appended_size: usize,
    /// Messages with the sequence number that each awaits.
    withheld: VecDeque<(u64, Vec<PeerId>, Message)>,
}

impl WriteAheadLog {
    pub fn new(appended_size: usize) -> Self {
        Self { appended_size, ..Self::default() }
    }

    pub fn append_record(&mut self, record: &Record) {
        self.records.push(encode_value(record));
    }

    /// Makes the next write fsync the history first.
    pub fn require_history_sync(&mut self) {
        self.sync_history = true;
    }

    /// Drops a duplicate, so that a peer's repeated requests cannot fill the queue.
    pub fn withhold_message(&mut self, recipients: Vec<PeerId>, message: Message) {
        if !self.withheld.iter().any(|(_, peers, other)| (peers, other) == (&recipients, &message)) {
            self.withheld.push_back((self.get_pending_sequence(), recipients, message));
        }
    }

    /// Drops the withheld messages for which `is_dropped` holds. Returns whether there was one.
    pub fn drop_messages(&mut self, is_dropped: impl Fn(&Message) -> bool) -> bool {
        let initial_count = self.withheld.len();
        self.withheld.retain(|(.., message)| !is_dropped(message));
        self.withheld.len() < initial_count
    }

    /// Returns the next message whose records are durable.
    pub fn poll_message(&mut self) -> Option<(Vec<PeerId>, Message)> {
        let released = self.withheld.pop_front_if(|(sequence, ..)| *sequence <= self.persisted_sequence);
        released.map(|(_, recipients, message)| (recipients, message))
    }

    pub fn count_withheld(&self) -> usize {
        self.withheld.len()
    }

    /// Returns the sequence number at which everything appended so far is durable, or 0 if it already is.
    pub fn get_pending_sequence(&self) -> u64 {
        let sequence = self.issued_sequence + u64::from(self.has_unwritten_state());
        if sequence > self.persisted_sequence { sequence } else { 0 }
    }

    pub fn is_persisted(&self, sequence: u64) -> bool {
        sequence <= self.persisted_sequence
    }

    pub fn handle_persisted(&mut self, sequence: u64) {
        self.persisted_sequence = self.persisted_sequence.max(sequence);
    }

    /// Allows the next write, and releases no message.
    pub fn handle_written(&mut self, sequence: u64) {
        self.written_sequence = sequence;
    }

    /// Returns whether [`Self::take_replacement`] is possible, and `size_limit` bytes have been appended.
    pub fn should_compact(&self, size_limit: usize) -> bool {
        self.is_idle() && self.appended_size >= size_limit
    }

    /// Returns one group commit of the appended records. One write is in flight at a time.
    pub fn take_append(&mut self) -> Option<JournalWrite> {
        (self.has_unwritten_state() && self.is_idle()).then(|| {
            self.appended_size += self.records.iter().map(Vec::len).sum::<usize>();
            self.take_write(false)
        })
    }

    /// Returns a write that replaces the journal by `snapshot`, which with the history subsumes all records.
    pub fn take_replacement(&mut self, snapshot: &[Record]) -> JournalWrite {
        self.records = snapshot.iter().map(encode_value).collect();
        (self.sync_history, self.appended_size) = (true, 0);
        self.take_write(true)
    }

    fn is_idle(&self) -> bool {
        self.issued_sequence == self.persisted_sequence.max(self.written_sequence)
    }

    fn has_unwritten_state(&self) -> bool {
        !self.records.is_empty() || self.sync_history
    }

    fn take_write(&mut self, replace: bool) -> JournalWrite {
        self.issued_sequence += 1;
        JournalWrite {
            sequence: self.issued_sequence,
            records: std::mem::take(&mut self.records),
            sync_history: std::mem::take(&mut self.sync_history),
            replace,
            is_concurrent: false,
        }
    }
}
