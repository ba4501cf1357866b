//! The control log: which committee and sharing serve each epoch, and how an entry gets its endorsements.

mod agenda;
mod candidate;
mod endorsement;
mod log;
mod refreshes;
mod succession;

pub(crate) use agenda::{OpenPlan, list_entry_candidates, poll_open_plan};
pub(crate) use candidate::CandidateProposer;
pub(crate) use endorsement::{DraftChecker, Endorser, Preparation};
pub(crate) use log::{AppliedChange, ControlLog, RunningCeremony};
