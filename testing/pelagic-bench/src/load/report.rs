//! The result of a load run, from one thread or merged over many machines.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::load::histogram::Histogram;

#[derive(Default, Serialize, Deserialize)]
pub struct Report {
    pub subscriber_count: u64,
    /// The subscriber count times the number of heights that were due in the window.
    pub expected_delivery_count: u64,
    /// From the round's due time.
    pub delivery_latency: Histogram,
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
        self.expected_delivery_count += other.expected_delivery_count;
        self.delivery_latency.add_samples(&other.delivery_latency, 0);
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
        Ok(())
    }

    fn count_missed_deliveries(&self) -> u64 {
        self.expected_delivery_count.abs_diff(self.delivery_latency.count_samples())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "subscribers: {}", self.subscriber_count)?;
        writeln!(
            formatter,
            "missed heights: {} of {}",
            self.count_missed_deliveries(),
            self.expected_delivery_count
        )?;
        let histograms = [
            ("delivery after due time", &self.delivery_latency),
            ("added by relays", &self.added_latency),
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
