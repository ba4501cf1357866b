//! The control log: which committee and sharing serve each epoch, and how an entry gets its endorsements.

mod agenda;
mod candidate;
mod candidates;
mod draft_source;
mod endorsement;
mod log;
mod rank;
mod refreshes;
mod succession;

pub(crate) use agenda::{OpenPlan, find_upcoming_handoff, list_entry_candidates, poll_open_plan};
pub(crate) use candidates::{Candidates, EntryKind};
pub(crate) use draft_source::{DraftSource, Preparation};
pub(crate) use log::{AppliedChange, ControlLog, RunningCeremony};
