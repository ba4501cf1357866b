//! The votes of the lower heights, behind which those of the next one wait (C9, V1).
//!
//! A burst of blocks would fill a slow link for seconds before any probe shows that. So only a few heights await their vote
//! quorum at once, and each prompt quorum admits two more. A fork is no queue, and its heights change their views together.

use std::time::Duration;

use crate::context::Context;

/// How many heights may await their vote quorum before any has one.
const INITIAL_WINDOW: u64 = 8;

/// One pass records the open heights in ascending order.
pub(super) struct VoteQueue {
    /// How many further heights may await their quorum.
    window: u64,
    /// When the last quorum arrived, or now if one is missing.
    queued_until: Duration,
    has_fork: bool,
}

impl VoteQueue {
    /// `final_count` heights have recently become final.
    pub fn new(final_count: u64) -> Self {
        Self { window: INITIAL_WINDOW + final_count, queued_until: Duration::ZERO, has_fork: false }
    }

    /// Returns whether the next height may open.
    pub fn has_room(&self) -> bool {
        self.window > 0 || self.has_fork
    }

    pub fn has_fork(&self) -> bool {
        self.has_fork
    }

    /// Returns the earliest time from which view 0 of the next height lasts.
    pub fn get_queued_until(&self) -> Duration {
        if self.has_fork { Duration::ZERO } else { self.queued_until }
    }

    /// Records a height without a quorum.
    pub fn record_wait(&mut self, context: &Context) {
        (self.window, self.queued_until) = (self.window.saturating_sub(1), context.now);
    }

    pub fn record_quorum(&mut self, context: &Context, opened_at: Duration, quorum_at: Duration) {
        self.window += u64::from(quorum_at <= opened_at + context.config.max_round_trip);
        self.queued_until = self.queued_until.max(quorum_at);
    }

    /// Records a height with several candidates, or beyond view 0.
    pub fn record_fork(&mut self) {
        self.has_fork = true;
    }
}
