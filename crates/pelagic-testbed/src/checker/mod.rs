//! The history checker: a verdict per promise from what clients sent and received, and from the disks.
//!
//! A verdict without evidence is a failure: each check names what it lacked.

mod durability;
mod expectations;
pub mod history;
pub mod latency;
mod liveness;
mod monotonicity;
pub mod plot;
mod safety;

use std::fmt;

use history::History;
use latency::{LatencyReport, Outage};

pub use durability::count_durable_copies;

const PRINTED_VIOLATIONS: usize = 3;

/// The result of checking one promise.
#[derive(Debug)]
pub struct Verdict {
    /// `P1` to `P6`, `latency` (the timing half of P6), or `run` (the scenario's own expectations).
    pub name: &'static str,
    /// What the check covered.
    pub evidence: String,
    /// Each counterexample.
    pub violations: Vec<String>,
}

/// The verdicts of one run.
pub struct Report {
    /// One verdict per promise.
    pub verdicts: Vec<Verdict>,
    /// The latency samples and windows.
    pub latency: LatencyReport,
}

impl Report {
    /// Returns the names of the verdicts that have violations.
    pub fn list_failures(&self) -> Vec<&'static str> {
        self.verdicts
            .iter()
            .filter(|verdict| !verdict.violations.is_empty())
            .map(|verdict| verdict.name)
            .collect()
    }
}

/// Checks `history`. `outages` are losses of the quorum or of a client's network caused from outside.
pub fn check_history(history: &History, outages: &[Outage]) -> Report {
    let latency = LatencyReport::measure(history, outages);
    let verdicts = vec![
        safety::check_single_chain(history),
        safety::check_group_key(history),
        safety::check_epochs(history),
        durability::check_durability(history),
        monotonicity::check_monotonicity(history),
        liveness::check_liveness(history),
        latency.check_limits(&history.scenario.expect),
        expectations::check_expectations(history),
    ];
    Report { verdicts, latency }
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let result = if self.violations.is_empty() { "pass" } else { "FAIL" };
        writeln!(formatter, "{} {result}: {}", self.name, self.evidence)?;
        for violation in self.violations.iter().take(PRINTED_VIOLATIONS) {
            writeln!(formatter, "  - {violation}")?;
        }
        if self.violations.len() > PRINTED_VIOLATIONS {
            writeln!(formatter, "  - and {} more", self.violations.len() - PRINTED_VIOLATIONS)?;
        }
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}", self.latency)?;
        self.verdicts.iter().try_for_each(|verdict| write!(formatter, "{verdict}"))
    }
}
