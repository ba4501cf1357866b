//! Limits the bytes in flight when the downloads of a handoff or refresh begin (B4). The congestion controller knows nothing about a link that has been idle, and a
//! queue reaches its signal only after about a second.

use std::time::Duration;

use pelagic_types::bytes::Hash;
use pelagic_types::message::Request;

use crate::context::Context;
use crate::timer::Timer;

/// The first window is this fraction of a ceremony's completions, so even one that never grows needs few round trips.
const INITIAL_WINDOW_DIVISOR: usize = 16;
/// In this many `max_round_trip`, the queue of a larger window would reach the signal.
const DOUBLING_ROUND_TRIP_COUNT: u32 = 4;
/// A ceremony uploads one window in this many round trips.
const UPLOAD_ROUND_TRIP_COUNT: u32 = 2;
/// It may always upload this many bytes per second, unless the congestion controller leaves less.
const MIN_UPLOAD_LIMIT: f64 = 32e3;

#[derive(Default)]
pub(super) struct SlowStart {
    /// What the window has gained since the downloads began, in bytes.
    growth: usize,
    /// When the window doubles, if it stays full.
    doubles_at: Option<Duration>,
}

impl SlowStart {
    /// Returns the window in bytes. It doubles whenever it has been full without causing a queue.
    /// The genesis and a stall have none, since they have no finality to protect.
    pub fn poll_window_size(&mut self, context: &Context) -> usize {
        if !context.pace.is_ceremony_downloading() {
            *self = Self::default();
            return usize::MAX;
        }
        if self.doubles_at.take_if(|time| context.now >= *time).is_some()
            && context.get_queueing_delay() < context.config.target_queueing_delay
        {
            self.growth += self.compute_window_size(context);
        }
        self.compute_window_size(context)
    }

    /// Returns the bytes per second that a ceremony may upload (B6). All members' windows can name one source at once,
    /// and the signal of its queue takes the longer, the farther they are.
    pub fn compute_upload_limit(&self, context: &Context) -> f64 {
        let peers = context.admitted_peers.iter().copied();
        let round_trip = context
            .find_covering_round_trip(peers, context.get_certifying_committee().get_quorum() - 1)
            .unwrap_or_default();
        let interval = round_trip.min(context.config.max_round_trip) * UPLOAD_ROUND_TRIP_COUNT;
        MIN_UPLOAD_LIMIT.max(self.compute_window_size(context) as f64 / interval.as_secs_f64())
    }

    fn compute_window_size(&self, context: &Context) -> usize {
        let completion_size = Request::Completion(Hash::ZERO)
            .estimate_response_size(context.get_certifying_committee().get_size());
        completion_size * context.get_certifying_committee().get_quorum() / INITIAL_WINDOW_DIVISOR
            + self.growth
    }

    /// Adds the `size` of a response to the window, if its `duration` leaves no room for a queue.
    pub fn record_delivery(&mut self, context: &Context, size: usize, duration: Duration) {
        if duration <= context.config.max_round_trip / 2 {
            self.growth += size;
        }
    }

    /// Records whether an item waits for the window.
    pub fn set_full(&mut self, context: &mut Context, is_full: bool) {
        let next_time = context.now + context.config.max_round_trip * DOUBLING_ROUND_TRIP_COUNT;
        self.doubles_at = is_full.then(|| self.doubles_at.unwrap_or(next_time));
        if let Some(time) = self.doubles_at {
            context.set_timer(Timer::Control, time);
        }
    }
}
