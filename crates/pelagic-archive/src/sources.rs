//! Chooses when each source is asked, so that one good source suffices.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::Stream;
use parking_lot::Mutex;

use crate::{Source, SourceError, hedge_attempts};

/// For how long a source that has failed or lied is asked last, and a long request counts against its source.
const PENALTY_DURATION: Duration = Duration::from_secs(60);
/// For how long a request runs before a source that is not known to be slow is asked too.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(500);

pub(crate) struct TrackedSource {
    pub(crate) source: Source,
    in_flight_count: AtomicUsize,
    penalized_at: Mutex<Option<Instant>>,
    /// The duration of its longest recent request, and when that ended or was dropped.
    longest_request: Mutex<Option<(Duration, Instant)>>,
}

#[derive(Default)]
pub(crate) struct Sources(Mutex<Vec<Arc<TrackedSource>>>);

/// Counts and times a request until it ends or is dropped.
struct InFlight<'a> {
    source: &'a TrackedSource,
    start_time: Instant,
}

impl Drop for InFlight<'_> {
    fn drop(&mut self) {
        self.source.in_flight_count.fetch_sub(1, Ordering::Relaxed);
        let duration = self.start_time.elapsed();
        if duration >= self.source.get_longest_duration() {
            *self.source.longest_request.lock() = Some((duration, Instant::now()));
        }
    }
}

/// Requests `path` from one of `sources` after another, and yields each response as it arrives.
///
/// A request waits for the earlier ones for twice as long as its source has recently needed.
pub(crate) fn fetch_hedged(
    sources: Vec<Arc<TrackedSource>>,
    path: &str,
) -> impl Stream<Item = (Arc<TrackedSource>, Result<Bytes, SourceError>)> {
    let add_delay =
        |source: Arc<TrackedSource>| (MIN_HEDGE_DELAY.max(source.get_longest_duration() * 2), source);
    hedge_attempts(
        sources.into_iter().map(add_delay).collect(),
        move |source: Arc<TrackedSource>| async move {
            let result = source.fetch_file(path).await;
            (source, result)
        },
    )
}

impl TrackedSource {
    pub(crate) async fn fetch_file(&self, path: &str) -> Result<Bytes, SourceError> {
        self.in_flight_count.fetch_add(1, Ordering::Relaxed);
        let _in_flight = InFlight { source: self, start_time: Instant::now() };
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

    fn get_longest_duration(&self) -> Duration {
        let recent = self.longest_request.lock().filter(|(_, time)| time.elapsed() < PENALTY_DURATION);
        recent.map(|(duration, _)| duration).unwrap_or_default()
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
                Arc::new(TrackedSource {
                    source,
                    in_flight_count: 0.into(),
                    penalized_at: None.into(),
                    longest_request: None.into(),
                })
            })
        };
        *tracked = sources.into_iter().map(track_source).collect();
    }

    /// Returns the fastest first, and the least busy among similar ones, so that a slow source gets few requests.
    pub(crate) fn rank_sources(&self) -> Vec<Arc<TrackedSource>> {
        let mut sources = self.0.lock().clone();
        sources.sort_by_cached_key(|source| {
            let slowness = source.get_longest_duration().as_millis() / MIN_HEDGE_DELAY.as_millis();
            (source.is_penalized(), slowness, source.in_flight_count.load(Ordering::Relaxed))
        });
        sources
    }
}
