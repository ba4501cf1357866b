//! What this validator observes about its chain node, the other members and the ceremonies. No decision of the protocol depends on it.

mod activity;
mod attendance;
mod chain_binding;
mod chain_feed;
mod offenses;
mod proof;
mod reports;

pub(crate) use activity::{Activity, list_vote_witnesses, shows_submission};
pub(crate) use attendance::Attendance;
pub(crate) use chain_feed::ChainFeed;
pub(crate) use offenses::{EvidenceStored, Offenses};
pub use proof::{
    EvidenceDocument, EvidenceError, Finding, list_evidence, read_evidence, verify_evidence,
    verify_evidence_with_genesis,
};
pub(crate) use reports::Reports;
