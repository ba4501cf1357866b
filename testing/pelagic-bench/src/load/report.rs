//! The result of a load run, from one thread or merged over many machines.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::load::histogram::Histogram;

#[derive(Default, Serialize, Deserialize)]
pub struct Report {
    pub subscriber_count: u64,
    pub newest_only_count: u64,
    /// Subscribers that got no height from after the window.
    pub unfinished_count: u64,
    /// The count of gapless subscribers times the number of heights that were due in the window.
    pub expected_delivery_count: u64,
    /// From the round's due time, for gapless subscribers that have lost no stream.
    pub delivery_latency: Histogram,
    /// The same for those that have.
    pub resumed_latency: Histogram,
    /// The same for newest-only subscribers.
    pub newest_only_age: Histogram,
    /// Between two certificates of a newest-only stream.
    pub newest_only_interval: Histogram,
    /// From the last certificate of a lost stream to the first of the next.
    pub interruption: Histogram,
    /// From the arrival of the same height on the reference stream.
    pub added_latency: Histogram,
    /// These three run from each request's scheduled time.
    pub poll_latency: Histogram,
    pub range_latency: Histogram,
    pub reconnect_latency: Histogram,
    /// Forged or out-of-order answers, by message.
    pub violations: BTreeMap<String, u64>,
    /// Refusals and lost connections, by message. Subscribers resume after them.
    pub errors: BTreeMap<String, u64>,
}

impl Report {
    pub fn merge(&mut self, other: Self) {
        self.subscriber_count += other.subscriber_count;
        self.newest_only_count += other.newest_only_count;
        self.unfinished_count += other.unfinished_count;
        self.expected_delivery_count += other.expected_delivery_count;
        self.delivery_latency.add_samples(&other.delivery_latency, 0);
        self.resumed_latency.add_samples(&other.resumed_latency, 0);
        self.newest_only_age.add_samples(&other.newest_only_age, 0);
        self.newest_only_interval.add_samples(&other.newest_only_interval, 0);
        self.interruption.add_samples(&other.interruption, 0);
        self.added_latency.add_samples(&other.added_latency, 0);
        self.poll_latency.add_samples(&other.poll_latency, 0);
        self.range_latency.add_samples(&other.range_latency, 0);
        self.reconnect_latency.add_samples(&other.reconnect_latency, 0);
        for (totals, counts) in [(&mut self.violations, other.violations), (&mut self.errors, other.errors)] {
            for (message, count) in counts {
                *totals.entry(message).or_default() += count;
            }
        }
    }

    pub fn check_success(&self) -> Result<()> {
        ensure!(self.violations.is_empty(), "a server sent a wrong answer");
        let missed_count = self.count_missed_deliveries();
        ensure!(missed_count == 0, "subscribers missed {missed_count} heights");
        ensure!(self.unfinished_count == 0, "{} subscribers did not reach the end", self.unfinished_count);
        Ok(())
    }

    fn count_missed_deliveries(&self) -> u64 {
        self.expected_delivery_count
            .abs_diff(self.delivery_latency.count_samples() + self.resumed_latency.count_samples())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "subscribers: {}, of which {} newest-only",
            self.subscriber_count, self.newest_only_count
        )?;
        writeln!(
            formatter,
            "missed heights: {} of {}",
            self.count_missed_deliveries(),
            self.expected_delivery_count
        )?;
        let histograms = [
            ("delivery after due time", &self.delivery_latency),
            ("added by relays", &self.added_latency),
            ("newest-only, after due time", &self.newest_only_age),
            ("newest-only, between deliveries", &self.newest_only_interval),
            ("interruptions by a lost stream", &self.interruption),
            ("delivery after a lost stream", &self.resumed_latency),
            ("polls", &self.poll_latency),
            ("ranges", &self.range_latency),
            ("reconnections", &self.reconnect_latency),
        ];
        for (name, histogram) in histograms.into_iter().filter(|(_, histogram)| histogram.count_samples() > 0)
        {
            writeln!(formatter, "{name}: {histogram}")?;
        }
        for (name, counts) in [("violations", &self.violations), ("errors", &self.errors)] {
            writeln!(formatter, "{name}: {}", counts.values().sum::<u64>())?;
            for (message, count) in counts.iter().take(5) {
                writeln!(formatter, "  {count} x {message}")?;
            }
        }
        Ok(())
    }
}
