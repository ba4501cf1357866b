//! Logs and metrics.

pub(crate) mod collectors;
pub(crate) mod events;
pub(crate) mod heights;
pub(crate) mod metrics;
pub(crate) mod warnings;
