//! The chain as this validator knows it: submitted blocks, certificates, final heights and their committees.

mod blocks;
mod conflicts;
mod epochs;
mod ledger;

pub(crate) use blocks::Blocks;
pub use conflicts::are_conflicting;
pub(crate) use conflicts::{find_run_conflict, find_stored_conflict};
pub(crate) use epochs::{Epoch, Epochs};
pub(crate) use ledger::{Ledger, OutcomeStatus};
