//! How agreement reacts to this validator's own queues (C10). Each of its timeouts causes further messages, so they all
//! grow with the queueing delay.

use std::time::Duration;

use crate::context::Context;
use crate::timer::Timer;

/// The highest multiple of its configured value that a delay reaches.
const MAX_FACTOR: f64 = 16.0;

pub(crate) fn is_overloaded(context: &Context) -> bool {
    context.find_overload_delay().is_some()
}

/// Returns by how much the delays grow and the pipeline shrinks. A message waits in more queues than a sample does,
/// so the queueing delay counts twice.
pub(crate) fn compute_overload_factor(context: &Context) -> f64 {
    let delay = context.find_overload_delay().unwrap_or_default();
    (1.0 + 2.0 * delay.div_duration_f64(context.config.max_round_trip)).min(MAX_FACTOR)
}

/// Returns whether `delay`, times the overload factor, has passed since `start`, and otherwise sets `timer`.
pub(crate) fn poll_scaled_delay(
    context: &mut Context,
    timer: Timer,
    start: Duration,
    delay: Duration,
) -> bool {
    if !context.poll_deadline(timer, start + delay) {
        return false;
    }
    // The queue may drain before the scaled deadline.
    let deadline = (start + delay.mul_f64(compute_overload_factor(context)))
        .min(context.now + context.config.max_round_trip / 5);
    context.poll_deadline(timer, deadline)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::Fixture;

    #[test]
    fn standing_queue_extends_a_delay_up_to_a_limit() {
        let fixture = Fixture::new(4);
        for (queueing_ms, expected_ms) in [(50, 400), (500, 2000), (9000, 6400)] {
            let (mut context, start) = (fixture.create_context(0), Duration::from_secs(1));
            let expiry_ms = (0..).step_by(50).find(|elapsed_ms| {
                fixture.advance_with_queue(
                    &mut context,
                    start + Duration::from_millis(*elapsed_ms),
                    queueing_ms,
                );
                poll_scaled_delay(&mut context, Timer::Agreement, start, Duration::from_millis(400))
            });
            assert_eq!(expiry_ms, Some(expected_ms));
            context.set_lagging(false);
            assert!(!is_overloaded(&context));
        }
    }
}
