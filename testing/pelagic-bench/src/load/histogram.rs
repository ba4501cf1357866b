//! A latency histogram that merges exactly.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

const BUCKET_MICROSECONDS: i64 = 100;

/// Sample counts by latency, which is rounded up to 0.1 ms. Clock skew can make it negative.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Histogram(BTreeMap<i64, u64>);

impl Histogram {
    pub fn record_microseconds(&mut self, latency: i64) {
        *self.0.entry(-(-latency).div_euclid(BUCKET_MICROSECONDS) * BUCKET_MICROSECONDS).or_default() += 1;
    }

    /// Adds the samples of `other`, each less `offset` microseconds.
    pub fn add_samples(&mut self, other: &Self, offset: i64) {
        for (latency, count) in &other.0 {
            *self.0.entry(latency - offset).or_default() += count;
        }
    }

    pub fn count_samples(&self) -> u64 {
        self.0.values().sum()
    }

    /// Returns the lowest latency, in microseconds, that `fraction` of the samples do not exceed.
    pub fn find_quantile(&self, fraction: f64) -> i64 {
        let rank = (fraction * self.count_samples() as f64).ceil() as u64;
        let mut cumulative_count = 0;
        let bucket = self.0.iter().find(|(_, count)| {
            cumulative_count += **count;
            cumulative_count >= rank
        });
        bucket.map_or(0, |(latency, _)| *latency)
    }
}

impl fmt::Display for Histogram {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [p50, p99, max] = [0.5, 0.99, 1.0].map(|fraction| self.find_quantile(fraction) as f64 / 1000.0);
        write!(
            formatter,
            "p50 {p50:.1} ms, p99 {p99:.1} ms, max {max:.1} ms ({} samples)",
            self.count_samples()
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rounds_up_and_merges_with_offset() {
        let (mut histogram, mut merged) = (Histogram::default(), Histogram::default());
        (1..=100).for_each(|index| histogram.record_microseconds(index * 100 - 99));
        assert_eq!([0.5, 0.99, 1.0].map(|fraction| histogram.find_quantile(fraction)), [5000, 9900, 10_000]);
        merged.add_samples(&histogram, 0);
        merged.add_samples(&histogram, 10_000);
        assert_eq!((merged.count_samples(), merged.find_quantile(0.5)), (200, 0));
    }
}
