//! Measures the pauses between the relay's own verified heights, which no single upstream can lengthen.

use std::collections::VecDeque;
use std::time::Duration;

/// It covers several batches of a chain whose blocks arrive together.
const MAX_PAUSE_COUNT: usize = 256;

/// The latest pauses between two advances of the final height.
#[derive(Default)]
pub(crate) struct Pauses(VecDeque<Duration>);

impl Pauses {
    pub(crate) fn record_pause(&mut self, duration: Duration) {
        if self.0.len() == MAX_PAUSE_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(duration);
    }

    /// Returns the longest duration such that pauses of at least that length fill half of the time. The longest pause is
    /// ignored, since it may be a stall.
    pub(crate) fn compute_usual_pause(&self) -> Duration {
        let mut pauses = Vec::from(self.0.clone());
        pauses.sort_unstable();
        pauses.pop();
        let (total, mut sum) = (pauses.iter().sum::<Duration>(), Duration::ZERO);
        let median = pauses.into_iter().rfind(|pause| {
            sum += *pause;
            sum * 2 >= total
        });
        median.unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn usual_pause_is_that_between_batches_and_no_single_stall() {
        let batch = [&[384_000][..], &[10; 31]].concat();
        for (pauses_ms, expected_ms) in [
            (Vec::new(), 0),
            (batch.repeat(2), 384_000),
            (batch.repeat(20), 384_000),
            ([&[500; 9][..], &[600_000]].concat(), 500),
            ([&[600_000; 2][..], &[500; MAX_PAUSE_COUNT - 1]].concat(), 500),
        ] {
            let mut pauses = Pauses::default();
            pauses_ms.into_iter().for_each(|pause_ms| pauses.record_pause(Duration::from_millis(pause_ms)));
            assert_eq!(pauses.compute_usual_pause(), Duration::from_millis(expected_ms));
        }
    }
}
