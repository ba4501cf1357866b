//! Chooses the order in which the sources are asked, so that one good source suffices.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::{Source, SourceError};

/// For how long a source that has failed or lied is asked last.
const PENALTY_DURATION: Duration = Duration::from_secs(60);

pub(crate) struct TrackedSource {
    pub(crate) source: Source,
    in_flight_count: AtomicUsize,
    penalized_at: Mutex<Option<Instant>>,
}

#[derive(Default)]
pub(crate) struct Sources(Mutex<Vec<Arc<TrackedSource>>>);

/// Counts a request until it ends or is dropped.
struct InFlight<'a>(&'a AtomicUsize);

impl Drop for InFlight<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl TrackedSource {
    pub(crate) async fn fetch_file(&self, path: &str) -> Result<Bytes, SourceError> {
        self.in_flight_count.fetch_add(1, Ordering::Relaxed);
        let _in_flight = InFlight(&self.in_flight_count);
        self.source.fetch_file(path).await
    }

    /// Penalizes the source unless it only lacks the file, and describes the failure.
    pub(crate) fn record_failure(&self, path: &str, error: &SourceError) -> String {
        if !error.is_absence() && !self.is_penalized() {
            tracing::warn!(source = %self.source, path, %error, "a source of the history has failed");
            *self.penalized_at.lock() = Some(Instant::now());
        }
        format!("{}{path}: {error}", self.source)
    }

    fn is_penalized(&self) -> bool {
        self.penalized_at.lock().is_some_and(|time| time.elapsed() < PENALTY_DURATION)
    }
}

impl Sources {
    /// Keeps what is known about each of `sources` that it already has.
    pub(crate) fn replace_sources(&self, sources: Vec<Source>) {
        let mut tracked = self.0.lock();
        let track_source = |source: Source| {
            let known = tracked.iter().find(|other| other.source.to_string() == source.to_string()).cloned();
            known.unwrap_or_else(|| {
                Arc::new(TrackedSource { source, in_flight_count: 0.into(), penalized_at: None.into() })
            })
        };
        *tracked = sources.into_iter().map(track_source).collect();
    }

    /// Returns the least busy first, so that a slow source gets few requests.
    pub(crate) fn rank_sources(&self) -> Vec<Arc<TrackedSource>> {
        let mut sources = self.0.lock().clone();
        sources.sort_by_cached_key(|source| {
            (source.is_penalized(), source.in_flight_count.load(Ordering::Relaxed))
        });
        sources
    }
}
