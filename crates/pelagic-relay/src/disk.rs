//! Runs file access off the async threads.

use pelagic_files::monitor_access;
use tokio::task::{JoinError, spawn_blocking};

pub(crate) async fn access_disk<T: Send + 'static>(
    operation: impl FnOnce() -> T + Send + 'static,
) -> Result<T, JoinError> {
    spawn_blocking(|| monitor_access(operation)).await
}
