//! Logs and metrics.

mod collectors;
pub(crate) mod events;
pub(crate) mod metrics;
