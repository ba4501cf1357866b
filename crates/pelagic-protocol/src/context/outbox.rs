//! What components have requested, and the validator has yet to execute.

use std::collections::VecDeque;
use std::time::Duration;

use pelagic_types::identifiers::PeerId;
use pelagic_types::message::Message;

use crate::io::Effect;
use crate::timer::{Timer, TimerTable};

#[derive(Default)]
pub(crate) struct Outbox {
    effects: VecDeque<Effect>,
    /// Messages that this validator sent to itself. They are checked like any other.
    local_messages: VecDeque<Message>,
    /// The peers to ban.
    offenders: VecDeque<PeerId>,
    timers: TimerTable,
}

impl Outbox {
    pub fn push_effect(&mut self, effect: Effect) {
        self.effects.push_back(effect);
    }

    pub fn poll_effect(&mut self) -> Option<Effect> {
        self.effects.pop_front()
    }

    pub fn poll_local_message(&mut self) -> Option<Message> {
        self.local_messages.pop_front()
    }

    pub fn push_local_message(&mut self, message: Message) {
        self.local_messages.push_back(message);
    }

    pub fn push_offender(&mut self, peer: PeerId) {
        self.offenders.push_back(peer);
    }

    pub fn poll_offender(&mut self) -> Option<PeerId> {
        self.offenders.pop_front()
    }

    pub fn set_timer(&mut self, timer: Timer, deadline: Duration) {
        self.timers.set_timer(timer, deadline);
    }

    pub fn poll_expired_timer(&mut self, now: Duration) -> Option<Timer> {
        self.timers.poll_expired_timer(now)
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.timers.get_deadline()
    }
}
