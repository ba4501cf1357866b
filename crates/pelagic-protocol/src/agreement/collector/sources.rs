//! Which collectors this validator expects its outcomes from, and for how long it waits for them (C3, C7).

use std::time::Duration;

use pelagic_types::identifiers::{PeerId, Position};
use pelagic_types::report::Step;

use crate::agreement::overload::is_overloaded;
use crate::context::Context;

/// For how long every position is wide after a source has failed. That doubles while failures recur.
const MIN_WIDE_DURATION: Duration = Duration::from_secs(1);
const MAX_WIDE_DURATION: Duration = Duration::from_secs(120);
/// A failure recurs if it follows the last wide period within this multiple of that period.
const RECURRENCE_MULTIPLE: u32 = 8;
/// The weight of the earlier durations of a step, against 1 for the newest.
const HISTORY_WEIGHT: u32 = 3;

pub(super) struct Suspicion {
    pub step: Step,
    pub sources: Vec<PeerId>,
    pub since: Duration,
}

#[derive(Default)]
pub(super) struct Sources {
    /// By step, who delivered the last outcome.
    deliverers: [Option<PeerId>; Step::COUNT],
    /// By step, the position of that outcome and the time of its first copy.
    deliveries: [Option<(Position, Duration)>; Step::COUNT],
    /// By step, the moving average of the time from this validator's signature to the outcome.
    durations: [Option<Duration>; Step::COUNT],
    /// By step, when an outcome last arrived without a timeout.
    progress_times: [Duration; Step::COUNT],
    /// When an outcome last followed a timeout.
    answered_at: Option<Duration>,
    /// The sources whose outcome has timed out and come from another member, until one of them sends it too.
    suspicion: Option<Suspicion>,
    wide_until: Duration,
    wide_duration: Duration,
}

impl Sources {
    pub fn get_deliverer(&self, step: Step) -> Option<PeerId> {
        self.deliverers[step as usize]
    }

    pub fn set_deliverer(&mut self, step: Step, peer: PeerId) {
        self.deliverers[step as usize] = Some(peer);
    }

    pub fn set_delivery(&mut self, step: Step, position: Position, now: Duration) {
        self.deliveries[step as usize] = Some((position, now));
    }

    /// Returns when the outcome of `step` at `position` arrived, if it was the last one of that step.
    pub fn find_delivery_time(&self, step: Step, position: Position) -> Option<Duration> {
        self.deliveries[step as usize].filter(|(last, _)| *last == position).map(|(_, time)| time)
    }

    pub fn record_duration(&mut self, context: &Context, step: Step, duration: Duration) {
        let (average, duration) =
            (&mut self.durations[step as usize], duration.min(context.config.max_round_trip));
        *average = Some((average.unwrap_or(duration) * HISTORY_WEIGHT + duration) / (HISTORY_WEIGHT + 1));
    }

    /// Returns how long after its signature this validator waits for the outcome of `step`. A slow source can raise
    /// that only to the longest normal step, and half of that again.
    pub fn compute_timeout(&self, context: &Context, step: Step) -> Duration {
        let max_round_trip = context.config.max_round_trip;
        let average = self.durations[step as usize].unwrap_or(max_round_trip);
        (average * 3 / 2 + max_round_trip * 2 / 5).min(max_round_trip * 3 / 2)
    }

    /// Returns whether `step` has recently taken longer than a usual route explains, outside a backlog.
    pub fn is_slow(&self, context: &Context, step: Step) -> bool {
        let limit = context.config.max_round_trip * 3 / 5;
        !context.is_lagging() && self.durations[step as usize].is_some_and(|average| average >= limit)
    }

    /// Records that a timeout has brought an outcome from another member than a source. A source that is only busy sends
    /// its copy soon, and more targets would make it busier. In a backlog without a queue, it is not busy.
    pub fn suspect_sources(&mut self, context: &Context, suspicion: Suspicion) {
        if context.is_lagging() {
            self.record_failure(context);
        } else {
            self.suspicion.get_or_insert(suspicion);
        }
    }

    /// Records that `sender` has sent an outcome of `step`.
    pub fn record_copy(&mut self, step: Step, sender: &PeerId) {
        self.suspicion.take_if(|suspicion| suspicion.step == step && suspicion.sources.contains(sender));
    }

    /// Counts sources as failed once they have been silent for too long, if `is_unreplaced` holds for their step.
    pub fn confirm_suspicion(
        &mut self,
        context: &Context,
        is_unreplaced: impl FnOnce(Option<PeerId>, Step) -> bool,
    ) {
        let is_due =
            |suspicion: &mut Suspicion| context.now > suspicion.since + context.config.max_round_trip;
        if let Some(Suspicion { step, .. }) = self.suspicion.take_if(is_due)
            && is_unreplaced(self.get_deliverer(step), step)
        {
            self.record_failure(context);
        }
    }

    fn record_failure(&mut self, context: &Context) {
        if context.now >= self.wide_until && !is_overloaded(context) {
            let is_recurrent = context.now < self.wide_until + self.wide_duration * RECURRENCE_MULTIPLE;
            let duration = if is_recurrent { self.wide_duration * 2 } else { self.wide_duration / 2 };
            self.wide_duration = duration.clamp(MIN_WIDE_DURATION, MAX_WIDE_DURATION);
            self.wide_until = context.now + self.wide_duration;
        }
    }

    /// Records that an outcome of `step` has arrived without a timeout.
    pub fn record_progress(&mut self, now: Duration, step: Step) {
        self.progress_times[step as usize] = now;
    }

    pub fn get_progress_time(&self, step: Step) -> Duration {
        self.progress_times[step as usize]
    }

    /// Records that an outcome has followed a timeout.
    pub fn record_answer(&mut self, now: Duration) {
        self.answered_at = Some(now);
    }

    /// Returns whether an outcome has followed a timeout since `time`.
    pub fn has_answer_since(&self, time: Duration) -> bool {
        self.answered_at.is_some_and(|answered_at| answered_at > time)
    }

    /// Returns whether a source has failed so recently that only one which has delivered is relied on.
    pub fn is_cautious(&self, context: &Context) -> bool {
        !self.wide_until.is_zero() && context.now < self.wide_until + MAX_WIDE_DURATION
    }

    /// Returns whether every position is wide. In a queue, more targets would only lengthen it.
    pub fn is_wide(&self, context: &Context) -> bool {
        context.now < self.wide_until && !(context.is_lagging() && is_overloaded(context))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::Fixture;

    #[test]
    fn timeout_follows_the_duration_of_a_step_up_to_a_limit() {
        let (context, mut sources) = (Fixture::new(4).create_context(0), Sources::default());
        let timeouts_ms = [20, 110, 5000].map(|duration_ms| {
            (0..100).for_each(|_| {
                sources.record_duration(&context, Step::Sign, Duration::from_millis(duration_ms))
            });
            (sources.compute_timeout(&context, Step::Sign).as_secs_f64() * 1000.0).round()
        });
        assert_eq!(timeouts_ms, [130.0, 265.0, 375.0]);
    }

    #[test]
    fn recurring_failures_double_the_wide_period_and_rare_ones_halve_it() {
        let (mut context, mut sources) = (Fixture::new(4).create_context(0), Sources::default());
        let durations = [0, 0, 2, 5, 10, 200].map(|second| {
            context.now = Duration::from_secs(second);
            sources.record_failure(&context);
            (sources.wide_until - context.now).as_secs()
        });
        assert_eq!(durations, [1, 1, 2, 4, 8, 4]);
    }
}
