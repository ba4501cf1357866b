//! A delay that is computed from every path. Agreement reads it for each open height and each message, and a sample changes it
//! only about eight times per second.

use std::cell::Cell;
use std::time::Duration;

/// Without a new sample, the delay changes only as older ones expire, which takes seconds.
const LIFETIME: Duration = Duration::from_millis(100);

/// The last delay, with the `Parameters` and the time of its computation.
#[derive(Default)]
pub(super) struct CachedDelay<Parameters: Copy>(Cell<Option<(Parameters, Duration, Duration)>>);

impl<Parameters: Copy + PartialEq> CachedDelay<Parameters> {
    /// Returns a recent result of `compute_delay` for the same `parameters`, or a new one.
    pub fn get_or_compute(
        &self,
        now: Duration,
        parameters: Parameters,
        compute_delay: impl FnOnce() -> Duration,
    ) -> Duration {
        match self.0.get() {
            Some((known, time, delay)) if known == parameters && (time..time + LIFETIME).contains(&now) => {
                delay
            }
            _ => {
                let delay = compute_delay();
                self.0.set(Some((parameters, now, delay)));
                delay
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_is_computed_again_for_other_parameters_and_after_its_lifetime() {
        let cache = CachedDelay::default();
        for (now_ms, parameter, expected_ms) in [(10, 1, 10), (109, 1, 10), (110, 1, 110), (111, 2, 111)] {
            let now = Duration::from_millis(now_ms);
            assert_eq!(cache.get_or_compute(now, parameter, || now).as_millis(), expected_ms);
        }
    }
}
