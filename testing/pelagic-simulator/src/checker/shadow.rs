//! A validator that starts from a copy of a node's disk, and whose effects never reach the run.

use std::collections::VecDeque;
use std::time::Duration;

use pelagic_protocol::types::identifiers::LogPosition;
use pelagic_protocol::types::message::{Message, PeerStatus};
use pelagic_protocol::types::statement::Vote;
use pelagic_protocol::{
    Block, Effect, Event, Input, Lane, PeerId, StartError, Startup, StateMachine, StatusReport, Validator,
};

use super::signatures::find_signed_vote;
use crate::disk::Disk;

/// Longer than the delay with which a validator batches its background work.
const IDLE_DURATION: Duration = Duration::from_millis(100);
/// Longer than a validator tries to catch up before it recovers without the missing heights.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct Shadow {
    validator: Validator,
    disk: Disk,
    now: Duration,
    /// The answers to its polls, which it has not received yet.
    replies: Vec<Input>,
    has_recovered: bool,
    signed_votes: Vec<Vote>,
}

impl Shadow {
    pub fn new(startup: Startup, disk: Disk) -> Result<Self, StartError> {
        Ok(Self {
            validator: Validator::new(startup, &disk, Duration::ZERO)?,
            disk,
            now: Duration::ZERO,
            replies: Vec::new(),
            has_recovered: false,
            signed_votes: Vec::new(),
        })
    }

    pub fn get_status(&self) -> StatusReport {
        self.validator.get_status()
    }

    /// Returns the subjects of the votes, commits and partial signatures that it has sent.
    pub fn get_signed_votes(&self) -> &[Vote] {
        &self.signed_votes
    }

    /// Runs without a network until it is idle. Then every peer answers its polls like one that has missed
    /// everything, and serves nothing. Returns whether it recovers.
    pub fn run_recovery(&mut self) -> bool {
        loop {
            self.execute_effects();
            if self.now >= IDLE_DURATION && !self.replies.is_empty() {
                self.replies.drain(..).for_each(|reply| self.validator.handle_input(self.now, reply));
            } else if self.has_recovered || self.now >= RECOVERY_TIMEOUT {
                return self.has_recovered;
            } else {
                self.now = self.validator.get_deadline();
            }
        }
    }

    /// Submits `block`, which the validator may refuse.
    pub fn submit_block(&mut self, block: Block) {
        if self.validator.submit_block(self.now, block).is_ok() {
            self.execute_effects();
        }
    }

    pub fn deliver_message(&mut self, peer: PeerId, payload: Vec<u8>) {
        self.validator.handle_input(self.now, Input::Message { peer, lane: Lane::Certification, payload });
        self.execute_effects();
    }

    /// Writes and jobs take no time.
    fn execute_effects(&mut self) {
        let mut completions = VecDeque::new();
        loop {
            while let Some(effect) = self.validator.poll_effect(self.now) {
                completions.extend(self.execute_effect(effect));
            }
            let Some(input) = completions.pop_front() else { return };
            self.validator.handle_input(self.now, input);
        }
    }

    /// Returns the input that reports the completion of `effect`.
    fn execute_effect(&mut self, effect: Effect) -> Option<Input> {
        match effect {
            Effect::WriteJournal(write) => {
                self.disk.lock_contents().apply_journal_write(&write);
                return Some(Input::Persisted(write.sequence));
            }
            Effect::RunJob(job) => {
                let output = job
                    .run(&self.disk)
                    .unwrap_or_else(|error| panic!("storage: a job of a shadow failed: {error}"));
                return Some(Input::JobCompleted(output));
            }
            Effect::StoreHistory(certificates) => self.disk.lock_contents().insert_history(&certificates),
            Effect::Report(Event::Recovered) => self.has_recovered = true,
            Effect::Send { recipients, lane, payload } => {
                let message = Message::decode(&payload).expect("wire: a shadow sent a malformed message");
                self.signed_votes.extend(find_signed_vote(&message));
                if let Message::Poll { nonce } = message {
                    let status = PeerStatus::new(nonce, LogPosition::default());
                    let payload = Message::Status(Box::new(status)).encode();
                    let build_reply = |peer| Input::Message { peer, lane, payload: payload.clone() };
                    self.replies.extend(recipients.into_iter().map(build_reply));
                }
            }
            _ => {}
        }
        None
    }
}
