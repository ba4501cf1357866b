//! How a correct member becomes a standing collector where dishonest ones keep the witnesses out (C15).

use std::time::Duration;

use pelagic_types::identifiers::{Height, PeerId, Position};
use pelagic_types::ranking::list_best_ranks;
use pelagic_types::report::Step;

use super::leases::{MAX_LEASE_DURATION, MIN_LEASE_DURATION};
use crate::agreement::overload::is_overloaded;
use crate::context::Context;

/// The preferred members per step. If a third are dishonest, each of three regions has a correct one with probability 7/8.
const PREFERRED_COUNT: usize = 8;
/// A change of the leader causes variants for less than this many times `max_round_trip`.
const MIN_CONTEST_ROUND_TRIP_COUNT: u32 = 8;

#[derive(Default)]
pub(super) struct Trials {
    /// When the current series of variants began, and when it ends without a further one.
    variant_period: (Duration, Duration),
    /// By step, when this validator's last trial began.
    start_times: [Option<Duration>; Step::COUNT],
}

/// Returns whether `peer` is a preferred member of `step`.
pub(super) fn is_preferred(context: &Context, step: Step, peer: &PeerId) -> bool {
    let (committee, position) = (context.get_certifying_committee(), Position::Height(Height(step as u64)));
    let indices = list_best_ranks(&committee.get_root(), position, committee.get_size(), PREFERRED_COUNT);
    indices.into_iter().any(|index| committee.get_peer(index) == *peer)
}

impl Trials {
    pub fn record_variant(&mut self, context: &Context) {
        let (start, end) = self.variant_period;
        let max_gap = context.config.max_round_trip * 2 + context.genesis.schedule.round_interval;
        self.variant_period = (if context.now < end { start } else { context.now }, context.now + max_gap);
    }

    /// Returns whether the collectors of `step` keep choosing different bitmaps.
    pub fn is_contested(&self, context: &Context, step: Step) -> bool {
        let (start, end) = self.variant_period;
        let min_duration = context.config.max_round_trip * MIN_CONTEST_ROUND_TRIP_COUNT;
        step == Step::Vote && (start + min_duration..end).contains(&context.now)
    }

    /// Starts a trial of `step` if this validator may, and returns whether it did.
    pub fn start_trial(&mut self, context: &Context, step: Step) -> bool {
        let start_time = &mut self.start_times[step as usize];
        let is_due = start_time.is_none_or(|time| context.now >= time + MAX_LEASE_DURATION)
            && !is_overloaded(context)
            && is_preferred(context, step, &context.own_peer);
        *start_time = is_due.then_some(context.now).or(*start_time);
        is_due
    }

    pub fn is_running(&self, context: &Context, step: Step) -> bool {
        self.start_times[step as usize].is_some_and(|time| context.now < time + MIN_LEASE_DURATION)
    }
}
