//! The control log: which committee and sharing serve each epoch, and how an entry gets its endorsements.

mod applied_log;
mod candidate;
mod candidates;
mod draft_source;
mod endorsement;
mod log;
mod log_repair;
mod rank;
mod refreshes;
mod replay;
mod schedule;
mod scrub;
mod succession;

pub(crate) use applied_log::{AppliedChange, RunningCeremony};
pub(crate) use candidates::{Candidates, EntryKind};
pub(crate) use draft_source::{DraftSource, Preparation};
pub(crate) use endorsement::DraftChecked;
pub(crate) use log::{ControlLog, LogWritten};
pub(crate) use log_repair::lacks_seal;
pub(crate) use rank::compute_endorsement_delay;
pub(crate) use schedule::{
    OpenPlan, SharingAge, can_refresh_soon, find_upcoming_handoff, is_overdue, is_registration_open,
    is_registration_scheduled, list_entry_candidates, poll_open_plan,
};
pub(crate) use scrub::{Damage, Scrubber};
