//! The chain as this validator knows it: submitted blocks, certificates, final heights and their committees.

mod blocks;
mod epochs;
mod ledger;

pub(crate) use blocks::Blocks;
pub(crate) use epochs::{Epoch, Epochs};
pub(crate) use ledger::{Ledger, OutcomeStatus};
