//! Limits the bytes of a ceremony that are in flight (B4).
//!
//! Each item comes from another peer, so TCP's congestion control never spans two of them. A short queue that drops
//! packets and a starved background thread also add no delay to the probes. The responses show both: they become late.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use pelagic_types::bytes::Hash;
use pelagic_types::message::Request;

use crate::context::Context;
use crate::timer::Timer;

/// The initial and the smallest window, in dealings.
const INITIAL_DEALING_COUNT: usize = 4;
const MIN_DEALING_COUNT: usize = 2;
/// A download on a new stream takes up to this many round trips on an idle link.
const DOWNLOAD_ROUND_TRIP_COUNT: u32 = 6;
/// In this many `max_round_trip`, the queue of a larger window would reach the probes.
const PERIOD_ROUND_TRIP_COUNT: u32 = 4;
/// The queue of a doubled window delays votes by about one response time, so it grows by its size over this.
const GENTLE_GROWTH_DIVISOR: usize = 4;
/// How many of the last responses count.
const SAMPLE_COUNT: usize = 12;
/// The link is saturated if at most this many of them are timely. `f` peers serve at most half of the items.
const MAX_TIMELY_COUNT: usize = 4;
/// A late response shrinks the window by its size over this. After that, a timely one adds as little.
const STEP_DIVISOR: usize = 2;
/// A ceremony uploads one window, or this fraction of its completions, in [`UPLOAD_ROUND_TRIP_COUNT`] round trips.
const UPLOAD_COMPLETION_DIVISOR: usize = 16;
const UPLOAD_ROUND_TRIP_COUNT: u32 = 2;
/// It may always upload this many bytes per second, unless the congestion controller leaves less.
const MIN_UPLOAD_LIMIT: f64 = 32e3;

#[derive(Default)]
pub(super) struct DownloadWindow {
    /// In bytes, or `None` until it differs from the initial size.
    size: Option<usize>,
    /// By how much each of the last responses was late, the newest first.
    delays: VecDeque<Duration>,
    /// When the window grows, if it stays full.
    grows_at: Option<Duration>,
    /// The bytes of the timely responses since it last grew.
    timely_size: usize,
    has_shrunk: bool,
    /// From the first answered request to the last response.
    response_period: Option<Range<Duration>>,
    /// The bytes of all responses.
    received_size: usize,
}

fn estimate_size(context: &Context, request: Request) -> usize {
    request.estimate_response_size(context.get_certifying_committee().get_size())
}

/// Returns the bytes that are in flight at the needed rate (B3) on an idle link. A smaller window would make one member
/// late, and with it every dealer that awaits its acknowledgement.
fn compute_needed_size(context: &Context, round_trip: Duration) -> usize {
    let duration = context.config.fetch_timeout + round_trip * DOWNLOAD_ROUND_TRIP_COUNT;
    (context.pace.compute_protected_rate() * duration.as_secs_f64()) as usize
}

impl DownloadWindow {
    #[cfg(test)]
    pub fn with_size(size: usize) -> Self {
        Self { size: Some(size), ..Self::default() }
    }

    /// Returns the window in bytes. After each period in which it was full without a queue, it grows by the timely
    /// responses, at most twofold. It grows at least by `item_size`, since its sources may be withholding.
    pub fn poll_size(&mut self, context: &Context, item_size: usize, round_trip: Duration) -> usize {
        let size = self.get_size(context);
        if self.grows_at.take_if(|time| context.now >= *time).is_some() {
            let timely_size = std::mem::take(&mut self.timely_size);
            let max_delay = context.pace.scale_delay(context.config.target_queueing_delay);
            if self.estimate_delay().is_zero() && context.get_queueing_delay() < max_delay {
                let max_growth = if context.pace.is_urgent() { size } else { size / GENTLE_GROWTH_DIVISOR };
                let growth = timely_size.min(max_growth).max(item_size);
                self.size = Some(size + if self.has_shrunk { growth / STEP_DIVISOR } else { growth });
            }
        }
        // A larger item makes the window grow quickly enough, and several at once would delay a height.
        let has_only_dealings = item_size <= estimate_size(context, Request::Dealing(Hash::ZERO));
        self.get_size(context).max(if has_only_dealings {
            compute_needed_size(context, round_trip)
        } else {
            0
        })
    }

    /// Returns the bytes per second that a ceremony may upload (B6). All members' windows can name one source at once,
    /// and the signal of its queue takes the longer, the farther they are.
    pub fn compute_upload_limit(&self, context: &Context, round_trip: Duration) -> f64 {
        let quorum = context.get_certifying_committee().get_quorum();
        let interval = round_trip * UPLOAD_ROUND_TRIP_COUNT;
        let completions_size = estimate_size(context, Request::Completion(Hash::ZERO)) * quorum;
        let size = self.get_size(context).max(completions_size / UPLOAD_COMPLETION_DIVISOR);
        MIN_UPLOAD_LIMIT.max(size as f64 / interval.as_secs_f64())
    }

    /// Records a response of `size` bytes that took `duration`, where an idle link needs at most `idle_duration`. If
    /// `duration` leaves no room for a queue, a full window grows at once.
    pub fn record_response(
        &mut self,
        context: &Context,
        size: usize,
        duration: Duration,
        idle_duration: Duration,
    ) {
        self.delays.push_front(duration.saturating_sub(idle_duration));
        self.delays.truncate(SAMPLE_COUNT);
        let asked_at = context.now - duration;
        let start = self.response_period.as_ref().map_or(asked_at, |period| period.start.min(asked_at));
        (self.response_period, self.received_size) = (Some(start..context.now), self.received_size + size);
        let window_size = self.get_size(context);
        if duration <= context.config.max_round_trip / 2 && self.grows_at.is_some() && !self.has_shrunk {
            self.size = Some(window_size + size);
        } else if duration <= idle_duration {
            self.timely_size += size;
        } else if !self.estimate_delay().is_zero() {
            let min_size = MIN_DEALING_COUNT * estimate_size(context, Request::Dealing(Hash::ZERO));
            self.size = Some(window_size.saturating_sub(size / STEP_DIVISOR).max(min_size));
            self.has_shrunk = true;
        }
    }

    /// Returns the queueing delay of a response while `outstanding_size` bytes are missing (B5). The last responses come from
    /// the slowest sources, so their delay counts only up to the time that those bytes take at the average rate.
    pub fn estimate_queueing_delay(&self, outstanding_size: usize) -> Duration {
        let Some(period) = &self.response_period else { return Duration::ZERO };
        let drain_duration =
            (period.end - period.start).mul_f64(outstanding_size as f64 / self.received_size as f64);
        self.estimate_delay().min(drain_duration)
    }

    /// Returns a delay that most of the last responses had, which is zero unless the link is saturated.
    fn estimate_delay(&self) -> Duration {
        let mut delays = Vec::from_iter(self.delays.iter().copied());
        delays.resize(SAMPLE_COUNT, Duration::ZERO);
        delays.sort_unstable();
        delays[MAX_TIMELY_COUNT]
    }

    /// Records whether an item waits for the window.
    pub fn set_full(&mut self, context: &mut Context, is_full: bool) {
        let next_time = context.now + context.config.max_round_trip * PERIOD_ROUND_TRIP_COUNT;
        self.grows_at = is_full.then(|| self.grows_at.unwrap_or(next_time));
        if let Some(time) = self.grows_at {
            // With longer batching, the requests of a whole window would leave together.
            let refill_at = context.now + context.config.max_round_trip.max(context.get_batching_delay());
            context.set_exact_timer(Timer::Control, time.min(refill_at));
        }
    }

    fn get_size(&self, context: &Context) -> usize {
        self.size
            .unwrap_or_else(|| INITIAL_DEALING_COUNT * estimate_size(context, Request::Dealing(Hash::ZERO)))
    }
}
