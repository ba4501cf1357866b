//! The validator's own access to the context that it passes to components.

use std::ops::{Deref, DerefMut};
use std::time::Duration;

use super::{Context, Environment, Outbox};
use crate::io::{Effect, Event};
use crate::pacing::QueueingDelays;

/// A [`Context`] that can also change the environment, emit any effect and drain the outbox.
pub(crate) struct RootContext(Context);

impl Deref for RootContext {
    type Target = Context;

    fn deref(&self) -> &Context {
        &self.0
    }
}

impl DerefMut for RootContext {
    fn deref_mut(&mut self) -> &mut Context {
        &mut self.0
    }
}

impl RootContext {
    pub fn new(environment: Environment, seed: [u8; 32]) -> Self {
        Self(Context::new(environment, seed))
    }

    pub fn get_environment_mut(&mut self) -> &mut Environment {
        &mut self.0.environment
    }

    pub fn get_outbox(&self) -> &Outbox {
        &self.0.outbox
    }

    pub fn get_outbox_mut(&mut self) -> &mut Outbox {
        &mut self.0.outbox
    }

    pub fn set_time(&mut self, now: Duration) {
        self.0.environment.now = now;
    }

    pub fn push_effect(&mut self, effect: Effect) {
        self.0.outbox.push_effect(effect);
    }

    /// Adapts the pace to the current queueing delay.
    pub fn update_pace_limit(&mut self) {
        let (queueing_delay, throttled_at) = (self.get_queueing_delay(), self.pace.get_throttled_time());
        let delays = QueueingDelays {
            median: queueing_delay,
            quartile: self.compute_quartile_delay(),
            shared: self.compute_shared_delay(),
        };
        let Environment { pace, now, config, .. } = self.get_environment_mut();
        pace.record_delays(*now, delays, config.target_queueing_delay);
        match (throttled_at, self.pace.get_throttled_time()) {
            (None, Some(_)) => self.0.report_event(Event::Throttled { queueing_delay }),
            (Some(time), None) => self.0.report_event(Event::ThrottlingEnded { duration: self.0.now - time }),
            _ => {}
        }
    }
}
