//! Generating and resharing the group key.
//!
//! `reconfiguration` keeps the control log, whose entries open and end a ceremony. `dkg` runs the ceremonies.

pub(crate) mod dkg;
pub(crate) mod reconfiguration;
