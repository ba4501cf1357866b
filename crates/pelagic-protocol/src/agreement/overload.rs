//! How agreement reacts to queues (C10). Each of its timeouts causes further messages, so they all
//! grow with the queueing delay.

use std::time::Duration;

use crate::context::Context;
use crate::timer::Timer;

/// The highest multiple of its configured value that a delay reaches.
const MAX_FACTOR: f64 = 16.0;

/// A validator that starts behind a standing queue takes that for part of each route. So while finality lags, no route
/// counts as longer than `max_round_trip`.
fn compute_quorum_delay(context: &Context) -> Duration {
    context.compute_quorum_delay(if context.is_lagging() {
        context.config.max_round_trip
    } else {
        Duration::MAX
    })
}

/// Returns the delay by which the timers grow. A view change may need every correct member, so within P6's limit no single member's queue delays one.
pub(crate) fn compute_queueing_delay(context: &Context) -> Duration {
    let own_delay = if context.is_lagging() { context.compute_shared_delay() } else { Duration::ZERO };
    compute_quorum_delay(context).max(own_delay)
}

/// Returns whether this validator, or in a lag the quorum, has a queue that second copies would feed. Jitter is none.
pub(crate) fn has_standing_queue(context: &Context) -> bool {
    let (max_round_trip, jitter) = (context.config.max_round_trip, context.compute_jitter());
    context.get_queueing_delay() > max_round_trip / 5 + jitter
        || context.is_lagging() && compute_quorum_delay(context) > max_round_trip / 2 + jitter
}

/// Returns whether additional messages would lengthen a queue, of this validator or of one that the quorum needs.
pub(crate) fn is_overloaded(context: &Context) -> bool {
    let max_round_trip = context.config.max_round_trip;
    context.compute_shared_delay() > max_round_trip / 5 || compute_quorum_delay(context) > max_round_trip / 2
}

/// Returns whether a late outcome is more probably in a queue than at a failed collector. The probes miss a slow signer,
/// whose thread answers them between its signatures, but the lag that it causes is visible to all.
pub(crate) fn is_backlogged(context: &Context) -> bool {
    context.is_lagging() || is_overloaded(context)
}

/// Returns whether `delay` has passed since `start`, and otherwise sets `timer`. `delay` is scaled as if the queueing
/// delay were part of `max_round_trip`.
pub(crate) fn poll_scaled_delay(
    context: &mut Context,
    timer: Timer,
    start: Duration,
    delay: Duration,
) -> bool {
    context.poll_deadline(timer, start + delay)
        && poll_extension(context, timer, start, delay, compute_queueing_delay(context))
}

/// Like [`poll_scaled_delay`], for a collector's wait that no slow signer is part of. Only a queue that most paths share
/// lengthens it.
pub(crate) fn poll_collector_delay(context: &mut Context, start: Duration, delay: Duration) -> bool {
    context.poll_deadline(Timer::Collection, start + delay) && {
        let queueing_delay = compute_queueing_delay(context).min(context.get_queueing_delay());
        poll_extension(context, Timer::Collection, start, delay, queueing_delay)
    }
}

/// In a lag, a short `delay` grows by twice `queueing_delay`, since a signature and its outcome wait in the same queues.
fn poll_extension(
    context: &mut Context,
    timer: Timer,
    start: Duration,
    delay: Duration,
    queueing_delay: Duration,
) -> bool {
    let max_round_trip = context.config.max_round_trip;
    let mut scaled_delay =
        delay.mul_f64((1.0 + queueing_delay.div_duration_f64(max_round_trip)).min(MAX_FACTOR));
    if context.is_lagging() && !delay.is_zero() {
        scaled_delay = scaled_delay.max(delay + queueing_delay.min(max_round_trip) * 2);
    }
    // The queue may drain before the scaled deadline.
    context.poll_deadline(timer, (start + scaled_delay).min(context.now + max_round_trip / 5))
}

#[cfg(test)]
mod tests {
    use pelagic_types::identifiers::PeerId;

    use super::*;
    use crate::test_support::Fixture;

    #[test]
    fn queue_extends_a_delay_up_to_a_limit_if_it_delays_the_quorum_or_finality_lags() {
        let (fixture, peers) = (Fixture::new(61), Vec::from_iter((0..60).map(|byte| PeerId([byte; 32]))));
        let list_samples = |count: usize, round_trip_ms| {
            Vec::from_iter(peers[..count].iter().map(|peer| (*peer, Duration::from_millis(round_trip_ms))))
        };
        for (queueing_ms, slow_count, is_lagging, expected_ms) in
            [(500, 20, false, 400), (500, 20, true, 1200), (500, 40, false, 1200), (9000, 40, true, 6400)]
        {
            let (mut context, start) = (fixture.create_context(0), Duration::from_secs(3));
            context.set_lagging(is_lagging);
            context.set_admitted_peers(peers.clone().into());
            context.record_round_trips(&list_samples(peers.len(), 0));
            let expiry_ms = (0..).step_by(50).find(|elapsed_ms| {
                context.now = start + Duration::from_millis(*elapsed_ms);
                context.record_round_trips(&list_samples(slow_count, queueing_ms));
                poll_scaled_delay(&mut context, Timer::Agreement, start, Duration::from_millis(400))
            });
            assert_eq!(expiry_ms, Some(expected_ms));
        }
    }

    /// Returns a validator of exactly `q`, whose newest samples have the queueing delays `delays_ms`.
    fn create_exact_quorum(delays_ms: [u64; 6]) -> Context {
        let fixture = Fixture::new(10);
        let mut context = fixture.create_context(0);
        for (second, delays_ms) in [(0, [0; 6]), (1, delays_ms)] {
            let samples =
                (1..).zip(delays_ms).map(|(index, ms)| (fixture.get_peer(index), Duration::from_millis(ms)));
            context.now = Duration::from_secs(second);
            context.record_round_trips(&Vec::from_iter(samples));
        }
        context
    }

    #[test]
    fn slow_signer_extends_a_timeout_but_not_the_wait_of_a_collector() {
        let mut context = create_exact_quorum([0, 0, 0, 0, 0, 2000]);
        let (start, delay) = (Duration::from_millis(880), Duration::from_millis(120));
        assert!(!poll_scaled_delay(&mut context, Timer::Agreement, start, delay));
        assert!(poll_collector_delay(&mut context, start, delay));
        assert!(!poll_collector_delay(&mut create_exact_quorum([2000; 6]), start, delay));
    }

    #[test]
    fn jitter_is_no_standing_queue() {
        for (delays_ms, expected) in
            [([10, 50, 80, 100, 130, 190], false), ([90, 95, 100, 100, 105, 110], true)]
        {
            let mut context = create_exact_quorum(delays_ms);
            context.set_lagging(true);
            assert_eq!((is_overloaded(&context), has_standing_queue(&context)), (true, expected));
        }
    }

    #[test]
    fn queue_that_precedes_the_first_sample_is_an_overload_while_finality_lags() {
        let fixture = Fixture::new(4);
        for (round_trip_ms, is_lagging, expected_ms) in [(550, true, 300), (550, false, 0), (250, true, 0)] {
            let mut context = fixture.create_context(0);
            context.set_lagging(is_lagging);
            let samples =
                [1, 2, 3].map(|index| (fixture.get_peer(index), Duration::from_millis(round_trip_ms)));
            (0..2).for_each(|_| context.record_round_trips(&samples));
            assert_eq!(compute_queueing_delay(&context).as_millis(), expected_ms);
            assert_eq!(is_overloaded(&context), expected_ms > 0);
        }
    }
}
