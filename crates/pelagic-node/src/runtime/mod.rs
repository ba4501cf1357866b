//! The driver of the state machine, and the threads and tasks that feed it.

pub(crate) mod challenges;
pub(crate) mod commands;
pub(crate) mod committer;
pub(crate) mod driver;
pub(crate) mod history_sources;
pub(crate) mod peer_checks;
pub(crate) mod relays;
pub(crate) mod scrub;
pub(crate) mod threads;
mod timer;
pub(crate) mod upgrade;
