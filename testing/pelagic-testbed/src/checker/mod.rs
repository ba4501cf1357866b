//! The history checker: a verdict per promise from what clients sent and received, and from the disks.
//!
//! A verdict without evidence is a failure: each check names what it lacked.

mod api;
pub mod breakdown;
mod durability;
mod expectations;
pub mod floor;
pub mod history;
pub mod latency;
mod liveness;
mod monotonicity;
pub mod phases;
pub mod plot;
mod resharing;
mod safety;
mod summary;

use std::fmt;

use history::History;
use latency::{LatencyReport, Outage};

pub use durability::count_durable_copies;

const PRINTED_VIOLATIONS: usize = 3;

/// The result of checking one promise.
#[derive(Debug)]
pub struct Verdict {
    /// `P1` to `P8`, `API`, `latency` (the timing half of P6 by itself), or `run` (the scenario's own expectations).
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
    /// The measurements, one per line.
    pub summary: Vec<String>,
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
/// Unless `ignore_latency`, P6 includes the latency verdict, and P2, P7 and P8 have time limits.
pub fn check_history(history: &History, outages: &[Outage], ignore_latency: bool) -> Report {
    let stalls = history.faults.iter().filter(|fault| fault.stall);
    let stalls = stalls.map(|fault| Outage { time_ms: fault.time_ms.clone(), host: None });
    let outages: Vec<Outage> = stalls.chain(outages.iter().cloned()).collect();
    let latency = LatencyReport::measure(history, &outages);
    let timing = latency.check_limits(&history.scenario.expect);
    let mut liveness = liveness::check_liveness(history);
    if ignore_latency {
        liveness.evidence += ", latency ignored";
    } else {
        liveness.violations.extend_from_slice(&timing.violations);
    }
    let verdicts = vec![
        safety::check_single_chain(history),
        safety::check_group_key(history, ignore_latency),
        safety::check_epochs(history),
        durability::check_durability(history),
        monotonicity::check_monotonicity(history),
        liveness,
        resharing::check_key_survival(history, ignore_latency),
        resharing::check_handoffs(history, &outages, ignore_latency),
        api::check_api(history),
        timing,
        expectations::check_expectations(history),
    ];
    Report { verdicts, summary: summary::summarize_run(history, &latency), latency }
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
        self.summary.iter().try_for_each(|line| writeln!(formatter, "{line}"))?;
        self.verdicts.iter().try_for_each(|verdict| write!(formatter, "{verdict}"))
    }
}
