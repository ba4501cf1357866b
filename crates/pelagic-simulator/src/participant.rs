//! An honest or dishonest state machine behind one interface.

use std::sync::Arc;
use std::time::Duration;

use pelagic_dishonest::DishonestValidator;
use pelagic_protocol::{Block, BlockError, Committee, Effect, Input, RosterError, StatusReport, Validator};

pub(crate) enum Participant {
    Honest(Box<Validator>),
    Dishonest(Box<DishonestValidator>),
}

macro_rules! delegate {
    ($participant:expr, $method:ident($($argument:expr),*)) => {
        match $participant {
            Participant::Honest(validator) => validator.$method($($argument),*),
            Participant::Dishonest(validator) => validator.$method($($argument),*),
        }
    };
}

impl Participant {
    pub fn handle_input(&mut self, now: Duration, input: Input) {
        delegate!(self, handle_input(now, input));
    }

    pub fn poll_effect(&mut self, now: Duration) -> Option<Effect> {
        delegate!(self, poll_effect(now))
    }

    pub fn get_deadline(&self) -> Duration {
        delegate!(self, get_deadline())
    }

    pub fn submit_block(&mut self, now: Duration, block: Block) -> Result<u64, BlockError> {
        delegate!(self, submit_block(now, block))
    }

    pub fn submit_roster(
        &mut self,
        now: Duration,
        epoch: u64,
        roster: Arc<Committee>,
    ) -> Result<(), RosterError> {
        delegate!(self, submit_roster(now, epoch, roster))
    }

    pub fn get_status(&self) -> StatusReport {
        delegate!(self, get_status())
    }
}
