//! The summary of a set of latencies.

use std::fmt;
use std::time::Duration;

/// Nearest-rank percentiles.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Percentiles {
    /// The 50th.
    pub median: Duration,
    /// The 99th.
    pub tail: Duration,
    /// The 100th.
    pub maximum: Duration,
}

impl Percentiles {
    /// Summarizes `latencies`, which must not be empty.
    pub fn from_latencies(mut latencies: Vec<Duration>) -> Self {
        latencies.sort_unstable();
        let [median, tail, maximum] =
            [50, 99, 100].map(|percent| latencies[(latencies.len() * percent).div_ceil(100) - 1]);
        Self { median, tail, maximum }
    }
}

impl fmt::Display for Percentiles {
    /// Writes milliseconds.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} / {} / {}",
            self.median.as_millis(),
            self.tail.as_millis(),
            self.maximum.as_millis()
        )
    }
}
