//! What this validator observes about the other members and the ceremonies. No decision of the protocol depends on it.

mod activity;
mod offenses;
mod proof;
mod reports;

pub(crate) use activity::Activity;
pub(crate) use offenses::{EvidenceStored, Offenses};
pub use proof::{EvidenceDocument, EvidenceError, Finding, list_evidence, read_evidence, verify_evidence};
pub(crate) use reports::Reports;
