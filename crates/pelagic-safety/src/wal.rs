//! The write-ahead log, which withholds each signature until the records that it depends on are durable (S5).
//!
//! Damage can destroy the journal's last write unnoticed, but no earlier one. So a record is *confirmed* once the write
//! after its own is durable, and an empty write follows if no other does.

use std::collections::VecDeque;
use std::time::Duration;

use pelagic_types::bytes::encode_value;
use pelagic_types::identifiers::PeerId;
use pelagic_types::message::Message;
use pelagic_types::record::{Checkpoint, JournalWrite, Record};

#[derive(Default)]
pub(super) struct WriteAheadLog {
    records: Vec<Vec<u8>>,
    /// How many of `records` are certificates.
    certificate_count: usize,
    sync_history: bool,
    /// Whether a record counts as confirmed by its own write. See `Config::skip_journal_confirmations`.
    skips_confirmations: bool,
    issued_sequence: u64,
    persisted_sequence: u64,
    /// Writes are issued up to this one.
    required_sequence: u64,
    /// The write that confirms all records but the certificates. It exceeds `required_sequence` while some are deferred.
    confirming_sequence: u64,
    /// The write that confirms the last checkpoint, or that follows the last sync of the history. Every signature awaits it.
    checkpoint_sequence: u64,
    /// The write that the next receipt awaits.
    certificate_sequence: u64,
    /// Bytes appended since the journal was last replaced.
    appended_size: usize,
    /// Messages with the sequence number that each awaits.
    withheld: VecDeque<(u64, Vec<PeerId>, Message)>,
}

impl WriteAheadLog {
    pub fn new(appended_size: usize, skips_confirmations: bool) -> Self {
        Self { appended_size, skips_confirmations, ..Self::default() }
    }

    /// Appends `record`, which is written and confirmed as soon as possible.
    pub fn append_record(&mut self, record: &Record) {
        self.defer_record(record);
        self.flush_records();
    }

    /// Appends `record` without starting a write, so that it can share those of a later one.
    pub fn defer_record(&mut self, record: &Record) {
        self.records.push(encode_value(record));
        self.confirming_sequence = self.compute_confirming_sequence();
    }

    /// Starts the writes of the deferred records.
    pub fn flush_records(&mut self) {
        self.required_sequence = self.required_sequence.max(self.confirming_sequence);
    }

    pub fn has_deferred_records(&self) -> bool {
        self.confirming_sequence > self.required_sequence
    }

    /// Appends the `record` of a certificate. It needs no confirmation once the write `lock_sequence` has confirmed the lock
    /// on its block, if it is the first certificate of its write. So a receipt implies that all lower ones are confirmed (S6).
    pub fn append_certificate(&mut self, record: &Record, lock_sequence: Option<u64>) {
        self.records.push(encode_value(record));
        self.certificate_count += 1;
        let sequence = match lock_sequence {
            Some(sequence) if self.certificate_count == 1 => sequence.max(self.issued_sequence + 1),
            _ => self.compute_confirming_sequence(),
        };
        self.certificate_sequence = self.certificate_sequence.max(sequence);
        self.required_sequence = self.required_sequence.max(self.certificate_sequence);
    }

    pub fn append_checkpoint(&mut self, checkpoint: &Checkpoint) {
        self.append_record(&Record::Checkpoint(Box::new(checkpoint.clone())));
        self.checkpoint_sequence = self.confirming_sequence;
    }

    /// Makes the next write fsync the history first. The loss of that write does not undo it, so it needs no confirmation.
    pub fn require_history_sync(&mut self) {
        self.sync_history = true;
        let sequence = self.issued_sequence + 1;
        for awaited in
            [&mut self.required_sequence, &mut self.confirming_sequence, &mut self.checkpoint_sequence]
        {
            *awaited = sequence.max(*awaited);
        }
    }

    /// Withholds `message` until all records are confirmed.
    pub fn withhold_message(&mut self, recipients: Vec<PeerId>, message: Message) {
        self.withhold_until(self.confirming_sequence, recipients, message);
    }

    /// Withholds `message` until the write `sequence` is durable. It drops a duplicate, so that a peer's repeated requests
    /// cannot fill the queue.
    pub fn withhold_until(&mut self, sequence: u64, recipients: Vec<PeerId>, message: Message) {
        if !self.withheld.iter().any(|(_, peers, other)| (peers, other) == (&recipients, &message)) {
            let sequence = sequence.max(self.checkpoint_sequence);
            self.required_sequence = self.required_sequence.max(sequence);
            self.withheld.push_back((sequence, recipients, message));
        }
    }

    /// Drops the withheld messages for which `is_dropped` holds. Returns whether there was one.
    pub fn drop_messages(&mut self, is_dropped: impl Fn(&Message) -> bool) -> bool {
        let initial_count = self.withheld.len();
        self.withheld.retain(|(.., message)| !is_dropped(message));
        self.withheld.len() < initial_count
    }

    /// Returns the first message whose records are durable.
    pub fn poll_message(&mut self) -> Option<(Vec<PeerId>, Message)> {
        let index = self.withheld.iter().position(|(sequence, ..)| self.is_persisted(*sequence))?;
        self.withheld.remove(index).map(|(_, recipients, message)| (recipients, message))
    }

    pub fn count_withheld(&self) -> usize {
        self.withheld.len()
    }

    /// Returns the sequence number at which all records but the certificates are confirmed, or 0 if they already are.
    pub fn get_pending_sequence(&self) -> u64 {
        if self.is_persisted(self.confirming_sequence) { 0 } else { self.confirming_sequence }
    }

    /// Returns the sequence number at which all certificates are durable.
    pub fn get_certificate_sequence(&self) -> u64 {
        self.certificate_sequence
    }

    pub fn is_persisted(&self, sequence: u64) -> bool {
        sequence <= self.persisted_sequence
    }

    pub fn handle_persisted(&mut self, sequence: u64) {
        self.persisted_sequence = self.persisted_sequence.max(sequence);
    }

    /// Returns whether [`Self::take_replacement`] is possible, and `size_limit` bytes have been appended.
    pub fn should_compact(&self, size_limit: usize) -> bool {
        self.is_idle() && self.appended_size >= size_limit
    }

    /// Returns one group commit of the appended records, if one is required. One write is in flight at a time.
    pub fn take_append(&mut self) -> Option<JournalWrite> {
        (self.issued_sequence < self.required_sequence && self.is_idle()).then(|| {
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

    /// Returns the write that confirms the next one.
    fn compute_confirming_sequence(&self) -> u64 {
        self.issued_sequence + if self.skips_confirmations { 1 } else { 2 }
    }

    fn is_idle(&self) -> bool {
        self.issued_sequence == self.persisted_sequence
    }

    fn take_write(&mut self, replace: bool) -> JournalWrite {
        (self.issued_sequence, self.certificate_count) = (self.issued_sequence + 1, 0);
        JournalWrite {
            sequence: self.issued_sequence,
            records: std::mem::take(&mut self.records),
            sync_history: std::mem::take(&mut self.sync_history),
            replace,
            max_blocking_time: Duration::MAX,
        }
    }
}
