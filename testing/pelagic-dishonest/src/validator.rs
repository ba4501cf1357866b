//! The wrapper that routes a validator's inputs and effects through strategies.

use std::sync::Arc;
use std::time::Duration;

use pelagic_protocol::types::message::Message;
use pelagic_protocol::{
    Block, BlockError, Committee, Effect, Input, MemberList, NetworkConditions, RosterError, SecretStore,
    StartError, Startup, StateMachine, StatusReport, Submission, Validator,
};

use crate::behavior::Behavior;
use crate::coalition::Coalition;
use crate::context::Context;
use crate::strategy::{Outgoing, Strategy};

/// A [`Validator`] with altered outputs. It is driven in the same way, and is as deterministic.
///
/// Unlike a [`Validator`], it reads its store outside jobs, and panics if a read fails.
pub struct DishonestValidator {
    validator: Validator,
    strategies: Vec<Box<dyn Strategy>>,
    context: Context,
}

impl DishonestValidator {
    /// Like [`Validator::new`]. `store` must be the store on which the driver runs the jobs.
    pub fn new(
        behavior: Behavior,
        startup: Startup,
        store: Arc<dyn SecretStore>,
        now: Duration,
    ) -> Result<Self, StartError> {
        let context = Context::new(&startup, store.clone(), now);
        let strategies = behavior.create_strategies(&context.own_peer);
        Ok(Self { validator: Validator::new(startup, &*store, now)?, strategies, context })
    }

    /// Gives this validator the keys and victims of `coalition`.
    pub fn join_coalition(mut self, coalition: Coalition) -> Self {
        self.context.coalition.keys.extend(coalition.keys);
        self.context.coalition.victims = coalition.victims;
        self
    }

    fn run_hook(&mut self, hook: impl Fn(&mut dyn Strategy, &mut Context)) {
        for index in 0..self.strategies.len() {
            hook(&mut *self.strategies[index], &mut self.context);
            self.flush_staged(index + 1);
        }
    }

    /// Passes the staged messages through the strategies from `first_index`, and schedules the result.
    fn flush_staged(&mut self, first_index: usize) {
        for strategy in &mut self.strategies[first_index..] {
            for outgoing in std::mem::take(&mut self.context.staged) {
                strategy.alter_message(&mut self.context, outgoing);
            }
        }
        for outgoing in std::mem::take(&mut self.context.staged) {
            let payload = outgoing.message.encode();
            self.context.schedule_payload(outgoing, payload);
        }
    }
}

impl StateMachine for DishonestValidator {
    fn handle_input(&mut self, now: Duration, input: Input) {
        self.context.now = now;
        if let Input::Message { peer, payload, .. } = &input
            && let Ok(message) = Message::decode(payload)
        {
            if let Message::Request(request) = message
                && let Some(payload) = self.context.forged_responses.get(&request).cloned()
            {
                self.context.send_message(vec![*peer], Message::Response { request, payload });
                return self.flush_staged(0);
            }
            self.run_hook(|strategy, context| strategy.inspect_input(context, *peer, &message));
            if self.strategies.iter().any(|strategy| strategy.hides_input(peer, &message)) {
                return;
            }
        }
        self.validator.handle_input(now, input);
    }

    fn poll_effect(&mut self, now: Duration) -> Option<Effect> {
        self.context.now = now;
        loop {
            if let Some(effect) = self.context.pop_due_effect() {
                return Some(effect);
            }
            match self.validator.poll_effect(now)? {
                Effect::Send { recipients, lane, payload } => {
                    let message = Message::decode(&payload).expect("the validator encoded `payload`");
                    self.context.forward_message(Outgoing { lane, ..Outgoing::new(recipients, message) });
                    self.flush_staged(0);
                }
                effect => {
                    if let Effect::SetPeers(peers) = &effect {
                        self.context.set_peers(peers.iter().map(|(peer, _)| *peer));
                    }
                    let mut strategies = self.strategies.iter_mut();
                    let altered =
                        strategies.try_fold(effect, |effect, strategy| strategy.alter_effect(effect));
                    if altered.is_some() {
                        return altered;
                    }
                }
            }
        }
    }

    fn get_deadline(&self) -> Duration {
        self.validator.get_deadline().min(self.context.get_deadline())
    }

    fn submit_block(&mut self, now: Duration, block: Block) -> Result<Submission, BlockError> {
        self.context.now = now;
        let submission = self.validator.submit_block(now, block)?;
        self.context.record_block(block);
        self.run_hook(|strategy, context| strategy.inspect_block(context, &block));
        Ok(submission)
    }

    fn list_blocks(&self) -> Vec<Block> {
        self.validator.list_blocks()
    }

    fn submit_roster(
        &mut self,
        now: Duration,
        epoch: u64,
        roster: Arc<Committee>,
    ) -> Result<(), RosterError> {
        self.validator.submit_roster(now, epoch, roster)
    }

    fn list_members(&mut self, now: Duration) -> MemberList {
        self.validator.list_members(now)
    }

    fn get_network_conditions(&self) -> NetworkConditions {
        self.validator.get_network_conditions()
    }

    fn get_status(&self) -> StatusReport {
        self.validator.get_status()
    }
}
