//! Which collectors this validator expects its outcomes from, and for how long it waits for them (C3, C7).

use std::time::Duration;

use pelagic_types::identifiers::{Height, PeerId, Position};
use pelagic_types::report::Step;

use crate::context::Context;

/// The weight of the earlier durations of a step, against 1 for the newest.
const HISTORY_WEIGHT: u32 = 3;

#[derive(Default)]
pub(super) struct Sources {
    /// By step, who delivered the last outcome.
    deliverers: [Option<PeerId>; Step::COUNT],
    /// By step, the position of that outcome and the time of its first copy.
    deliveries: [Option<(Position, Duration)>; Step::COUNT],
    /// By step, the moving average of the time from this validator's signature to the outcome.
    durations: [Option<Duration>; Step::COUNT],
    /// By step, the last deliverer that has timed out, until it delivers again.
    failed_deliverers: [Option<PeerId>; Step::COUNT],
    /// By step, the highest position with an outcome.
    highest_positions: [Option<Position>; Step::COUNT],
    /// By step, the lowest position for which the source has said that it lacks signatures, until its outcome.
    waiting_positions: [Option<Position>; Step::COUNT],
    /// By step, when the source last said that.
    wait_times: [Option<Duration>; Step::COUNT],
    /// By step, the last position for which other collectors were asked, and the source at that time.
    suspicions: [Option<(Position, PeerId)>; Step::COUNT],
    /// When an outcome last arrived so long after the own signature that it has probably waited in a queue.
    queued_delivery_at: Duration,
    /// By step, when a timeout last made a position wide.
    timeout_times: [Option<Duration>; Step::COUNT],
}

impl Sources {
    pub fn get_deliverer(&self, step: Step) -> Option<PeerId> {
        self.deliverers[step as usize]
    }

    pub fn set_deliverer(&mut self, step: Step, peer: PeerId) {
        self.deliverers[step as usize] = Some(peer);
        self.failed_deliverers[step as usize].take_if(|failed| *failed == peer);
    }

    /// Stops relying on the deliverer of `step`, in any step.
    pub fn forget_deliverer(&mut self, step: Step) {
        let Some(peer) = self.get_deliverer(step) else { return };
        for (deliverer, failed) in self.deliverers.iter_mut().zip(&mut self.failed_deliverers) {
            *failed = deliverer.take_if(|other| *other == peer).or(*failed);
        }
    }

    /// Records that other collectors are asked for the outcome of `step` at `position`.
    pub fn suspect_deliverer(&mut self, step: Step, position: Position) {
        let peer = self.get_deliverer(step).or(self.failed_deliverers[step as usize]);
        self.suspicions[step as usize] = peer.map(|peer| (position, peer));
    }

    /// Returns, once, whether `sender` was suspected, and has sent that outcome within `hedging_delay` of its first copy.
    pub fn clear_suspicion(
        &mut self,
        context: &Context,
        step: Step,
        position: Position,
        sender: PeerId,
    ) -> bool {
        let delivered_at = self.find_delivery_time(step, position);
        self.suspicions[step as usize].take_if(|suspicion| *suspicion == (position, sender)).is_some()
            && delivered_at.is_some_and(|time| context.now <= time + context.config.hedging_delay)
    }

    pub fn record_timeout(&mut self, now: Duration, step: Step) {
        self.timeout_times[step as usize] = Some(now);
    }

    /// Returns whether `step` has timed out within the time for which a proxy stays.
    pub fn has_recent_timeout(&self, context: &Context, step: Step) -> bool {
        self.timeout_times[step as usize]
            .is_some_and(|time| context.now < time + context.config.max_round_trip * 8)
    }

    pub fn has_failed(&self, step: Step, peer: &PeerId) -> bool {
        self.failed_deliverers[step as usize] == Some(*peer)
    }

    /// Returns whether the deliverer of `step` has timed out, and no other has followed.
    pub fn has_lost_deliverer(&self, step: Step) -> bool {
        self.deliverers[step as usize].is_none() && self.failed_deliverers[step as usize].is_some()
    }

    /// Returns the highest height with an outcome of `step` or of a later step.
    pub fn find_highest_height(&self, step: Step) -> Height {
        match self.highest_positions[step as usize..].iter().flatten().max() {
            Some(Position::Height(height)) => *height,
            _ => Height(0),
        }
    }

    pub fn has_delivered_above(&self, step: Step, position: Position) -> bool {
        self.highest_positions[step as usize] > Some(position)
    }

    /// Records that the source of `step` lacks signatures at `position`.
    pub fn record_wait(&mut self, now: Duration, step: Step, position: Position) {
        (self.waiting_positions[step as usize], self.wait_times[step as usize]) = (Some(position), Some(now));
    }

    /// Returns when the source last sent a notice that explains the wait for `step` at `position`.
    pub fn find_wait_time(&self, step: Step, position: Position) -> Option<Duration> {
        self.waiting_positions[step as usize].filter(|waiting| *waiting <= position)?;
        self.wait_times[step as usize]
    }

    pub fn set_delivery(&mut self, step: Step, position: Position, now: Duration) {
        self.deliveries[step as usize] = Some((position, now));
        self.highest_positions[step as usize] = self.highest_positions[step as usize].max(Some(position));
        self.waiting_positions[step as usize].take_if(|waiting| *waiting == position);
    }

    /// Returns when the outcome of `step` at `position` arrived, if it was the last one of that step.
    pub fn find_delivery_time(&self, step: Step, position: Position) -> Option<Duration> {
        self.deliveries[step as usize].filter(|(last, _)| *last == position).map(|(_, time)| time)
    }

    pub fn get_queued_delivery_time(&self) -> Duration {
        self.queued_delivery_at
    }

    /// Records whether an outcome that took `duration` shows a queue. The signers of one that `is_timeout_quorum` may have
    /// waited for their view to expire.
    pub fn detect_queue(&mut self, context: &Context, duration: Duration, is_timeout_quorum: bool) {
        let view_duration = context.config.vote_timeout * is_timeout_quorum.into();
        if duration > context.config.max_round_trip * 2 + view_duration {
            self.queued_delivery_at = context.now;
        }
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

    /// Returns how long after its own signature a collector of `step` starts to repair it, ahead of its members' timeouts.
    pub fn compute_repair_delay(&self, context: &Context, step: Step) -> Duration {
        let max_round_trip = context.config.max_round_trip;
        self.durations[step as usize].unwrap_or(max_round_trip) * 9 / 8 + max_round_trip / 8
    }

    /// Returns the same for the members of its region. Their signatures precede a quorum by its round trip; the rest of a
    /// step's duration is spent in queues and hosts, and delays theirs too.
    pub fn compute_near_repair_delay(&self, context: &Context, step: Step) -> Duration {
        let delay = self.compute_repair_delay(context, step);
        let near_delay = delay.saturating_sub(context.estimate_quorum_round_trip());
        near_delay.max(context.config.max_round_trip / 4).min(delay)
    }

    /// Returns whether `step` has recently taken longer than a usual route explains, outside a backlog.
    pub fn is_slow(&self, context: &Context, step: Step) -> bool {
        let max_round_trip = context.config.max_round_trip;
        !context.is_lagging()
            && self.durations[step as usize].is_some_and(|average| average >= max_round_trip * 4 / 5)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::Fixture;

    #[test]
    fn expiry_of_a_view_is_no_queue() {
        let mut context = Fixture::new(4).create_context(0);
        context.now = Duration::from_secs(10);
        let verdicts =
            [(500, false), (620, false), (620, true), (901, true)].map(|(duration_ms, is_timeout_quorum)| {
                let mut sources = Sources::default();
                sources.detect_queue(&context, Duration::from_millis(duration_ms), is_timeout_quorum);
                sources.get_queued_delivery_time() == context.now
            });
        assert_eq!(verdicts, [false, true, false, true]);
    }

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
}
