//! Counts the response bytes that a future has received so far.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

tokio::task_local! {
    /// The meters of all enclosing calls of [`DownloadMeter::measure_future`].
    static METERS: Vec<DownloadMeter>;
}

/// A count of bytes, which its clones share.
#[derive(Clone, Debug, Default)]
pub struct DownloadMeter(Arc<AtomicU64>);

impl DownloadMeter {
    /// Runs `future`, and counts the body bytes that it reads from any [`crate::Endpoint`] without spawning a task.
    pub async fn measure_future<F: Future>(self, future: F) -> F::Output {
        let mut meters = METERS.try_with(Vec::clone).unwrap_or_default();
        meters.push(self);
        METERS.scope(meters, future).await
    }

    /// Returns the count.
    pub fn get_size(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

pub(crate) fn record_received_size(size: usize) {
    let add_size = |meter: &DownloadMeter| _ = meter.0.fetch_add(size as u64, Ordering::Relaxed);
    let _ = METERS.try_with(|meters| meters.iter().for_each(add_size));
}
