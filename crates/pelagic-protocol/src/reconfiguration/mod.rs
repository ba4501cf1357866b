//! The control log: which committee and sharing serve each epoch, and how an entry gets its endorsements.

mod agenda;
mod candidate;
mod endorsement;
mod log;
mod reports;
mod succession;

pub(crate) use agenda::{OpenPlan, list_entry_candidates, poll_open_plan};
pub(crate) use candidate::CandidateProposer;
pub(crate) use endorsement::{DraftChecker, Endorser, Preparation};
pub(crate) use log::{ControlLog, RunningCeremony};
pub(crate) use reports::Reports;
