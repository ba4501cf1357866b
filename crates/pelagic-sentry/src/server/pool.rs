//! Bounds the connections that wait for something.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::oneshot;
use tokio::time::timeout;

/// Cancelling the oldest future instead of refusing the newest means that idle connections cannot lock out a validator.
pub(super) struct Pool {
    /// The next key, and the running futures. Dropping a sender cancels its future.
    entries: Mutex<(u64, BTreeMap<u64, oneshot::Sender<()>>)>,
    capacity: usize,
    timeout: Duration,
    eviction_count: Counter,
}

struct Entry<'a>(&'a Pool, u64);

impl Pool {
    pub(super) fn new(capacity: usize, timeout: Duration, eviction_count: Counter) -> Self {
        Self { entries: Mutex::default(), capacity, timeout, eviction_count }
    }

    /// Returns `None` after the timeout, or once `capacity` newer futures are running.
    pub(super) async fn run_future<T>(&self, future: impl Future<Output = T>) -> Option<T> {
        let (sender, evicted) = oneshot::channel();
        let _entry = {
            let (next_key, entries) = &mut *self.entries.lock();
            *next_key += 1;
            entries.insert(*next_key, sender);
            if entries.len() > self.capacity {
                entries.pop_first();
                self.eviction_count.inc();
            }
            Entry(self, *next_key)
        };
        tokio::select! {
            biased;
            result = timeout(self.timeout, future) => result.ok(),
            _ = evicted => None,
        }
    }
}

impl Drop for Entry<'_> {
    fn drop(&mut self) {
        self.0.entries.lock().1.remove(&self.1);
    }
}
