//! The chain as this validator knows it: submitted blocks, certificates, final heights and their committees.

mod blocks;
mod conflicts;
mod epochs;
mod ledger;

pub use blocks::Blocks;
pub use conflicts::{are_conflicting, find_run_conflict, find_stored_conflict};
pub use epochs::{Epoch, Epochs};
pub use ledger::{Ledger, OutcomeStatus};
