//! The chain API and the validator's part of the client API.

mod candidates;
pub(crate) mod chain;
pub(crate) mod chain_clock;
pub(crate) mod client;
pub(crate) mod rosters;
