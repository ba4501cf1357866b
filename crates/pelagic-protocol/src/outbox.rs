//! Queues effects, and withholds signatures until the records behind them are durable.
//!
//! # Invariants
//! - O1: a message passed to `send_after_persist` leaves only after every earlier record is durable.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use crate::bytes::{PeerId, encode_value};
use crate::io::{Effect, Event, JournalWrite, Lane};
use crate::message::Message;
use crate::record::Record;

pub(crate) struct Outbox {
    own_peer: PeerId,
    effects: VecDeque<Effect>,
    /// Messages that this validator sent to itself.
    local_messages: VecDeque<Message>,
    withheld: VecDeque<(u64, Vec<PeerId>, Message)>,
    records: Vec<Vec<u8>>,
    sync_history: bool,
    /// Set while only the chain node waits for `records`.
    deferred_until: Option<Duration>,
    issued_sequence: u64,
    persisted_sequence: u64,
    /// Bytes appended since the journal was last replaced.
    appended_size: usize,
}

impl Outbox {
    pub fn new(own_peer: PeerId, appended_size: usize) -> Self {
        Self {
            own_peer,
            effects: VecDeque::new(),
            local_messages: VecDeque::new(),
            withheld: VecDeque::new(),
            records: Vec::new(),
            sync_history: false,
            deferred_until: None,
            issued_sequence: 0,
            persisted_sequence: 0,
            appended_size,
        }
    }

    pub fn push_effect(&mut self, effect: Effect) {
        self.effects.push_back(effect);
    }

    pub fn pop_effect(&mut self) -> Option<Effect> {
        self.effects.pop_front()
    }

    pub fn pop_local_message(&mut self) -> Option<Message> {
        self.local_messages.pop_front()
    }

    pub fn report_event(&mut self, event: Event) {
        self.push_effect(Effect::Report(event));
    }

    pub fn send_message(&mut self, recipients: impl IntoIterator<Item = PeerId>, message: Message) {
        let recipients: Vec<PeerId> = recipients.into_iter().collect();
        let is_local = recipients.contains(&self.own_peer);
        self.send_payload(recipients, message.get_lane(), message.encode().into());
        if is_local {
            self.local_messages.push_back(message);
        }
    }

    /// Sends an encoded message to the `recipients` other than this validator.
    pub fn send_payload(&mut self, mut recipients: Vec<PeerId>, lane: Lane, payload: Arc<[u8]>) {
        recipients.retain(|peer| *peer != self.own_peer);
        if !recipients.is_empty() {
            self.push_effect(Effect::Send { recipients, lane, payload });
        }
    }

    /// Sends `message` once every record appended so far is durable (O1).
    pub fn send_after_persist(&mut self, recipients: Vec<PeerId>, message: Message) {
        match self.get_pending_sequence() {
            0 => self.send_message(recipients, message),
            sequence => self.withheld.push_back((sequence, recipients, message)),
        }
    }

    pub fn append_record(&mut self, record: &Record) {
        self.records.push(encode_value(record));
        self.deferred_until = None;
    }

    /// Delays the next write until `deadline`, another record, or a message that depends on it.
    pub fn defer_write(&mut self, deadline: Duration) {
        self.deferred_until = Some(deadline);
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.deferred_until
    }

    /// Ends an expired or obsolete delay. Returns whether the next write is still delayed.
    pub fn poll_deferral(&mut self, now: Duration) -> bool {
        self.deferred_until.take_if(|deadline| *deadline <= now || !self.withheld.is_empty());
        self.deferred_until.is_some()
    }

    pub fn is_durable(&self, sequence: u64) -> bool {
        sequence <= self.persisted_sequence
    }

    /// Makes the next journal write fsync the history first.
    pub fn require_history_sync(&mut self) {
        self.sync_history = true;
    }

    /// Returns the sequence number at which everything appended so far is durable, or 0 if it already is.
    pub fn get_pending_sequence(&self) -> u64 {
        let sequence = self.issued_sequence + u64::from(self.has_unwritten_state());
        if sequence > self.persisted_sequence { sequence } else { 0 }
    }

    pub fn count_withheld(&self) -> usize {
        self.withheld.len()
    }

    pub fn get_appended_size(&self) -> usize {
        self.appended_size
    }

    pub fn handle_persisted(&mut self, sequence: u64) {
        self.persisted_sequence = self.persisted_sequence.max(sequence);
        while let Some((_, recipients, message)) =
            self.withheld.pop_front_if(|(required, ..)| *required <= sequence)
        {
            self.send_message(recipients, message);
        }
    }

    /// Returns one group commit of the appended records. One write is in flight at a time.
    pub fn take_append(&mut self) -> Option<JournalWrite> {
        (self.has_unwritten_state() && self.is_journal_idle()).then(|| {
            self.appended_size += self.records.iter().map(Vec::len).sum::<usize>();
            self.take_write(false)
        })
    }

    /// Returns a write that replaces the journal by `snapshot`, which subsumes the appended records.
    pub fn take_replacement(&mut self, snapshot: &[Record]) -> JournalWrite {
        self.records = snapshot.iter().map(encode_value).collect();
        self.sync_history = true;
        self.appended_size = 0;
        self.take_write(true)
    }

    pub fn is_journal_idle(&self) -> bool {
        self.issued_sequence == self.persisted_sequence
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
