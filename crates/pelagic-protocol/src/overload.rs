//! How agreement reacts to this validator's own queues (C10). Each of its timeouts causes further messages, so they all
//! grow with the queueing delay.

use std::time::Duration;

use crate::context::Context;
use crate::timer::Timer;

/// The highest multiple of its configured value that a delay reaches.
const MAX_DELAY_FACTOR: f64 = 8.0;

/// Returns whether this validator has a standing queue on nearly every path.
pub(crate) fn is_overloaded(context: &Context) -> bool {
    context.get_shared_queueing_delay() > context.config.max_round_trip / 5
}

/// Returns whether `delay` has passed since `start`, and otherwise sets `timer`. The delay is scaled as if
/// `max_round_trip` included the queueing delay.
pub(crate) fn poll_scaled_delay(
    context: &mut Context,
    timer: Timer,
    start: Duration,
    delay: Duration,
) -> bool {
    if !context.poll_deadline(timer, start + delay) {
        return false;
    }
    if !is_overloaded(context) {
        return true;
    }
    let round_trip = context.config.max_round_trip;
    let factor = 1.0 + context.get_shared_queueing_delay().div_duration_f64(round_trip);
    // The queue may drain before the scaled deadline.
    let deadline = (start + delay.mul_f64(factor.min(MAX_DELAY_FACTOR))).min(context.now + round_trip);
    context.poll_deadline(timer, deadline)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::Fixture;

    #[test]
    fn only_a_queue_on_nearly_every_path_extends_a_delay() {
        let fixture = Fixture::new(22);
        for (peer_count, queueing_ms, expected_ms) in
            [(21, 50, 400), (21, 500, 1200), (21, 9000, 3200), (18, 9000, 400)]
        {
            let mut context = fixture.create_context(0);
            fixture.record_queueing_delay(&mut context, peer_count, Duration::from_millis(queueing_ms));
            let start = context.now;
            let expiry_ms = (0..).step_by(50).find(|elapsed_ms| {
                context.now = start + Duration::from_millis(*elapsed_ms);
                poll_scaled_delay(&mut context, Timer::Agreement, start, Duration::from_millis(400))
            });
            assert_eq!(expiry_ms, Some(expected_ms));
        }
    }
}
