//! Runs redundant attempts, so that a slow one delays the result only briefly.
//!
//! The bottleneck may be the caller's own link, where each download slows the others. So of two attempts that receive
//! bytes, only the better one continues (`journal/design/hedged-downloads.md`).

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::select_all;
use futures_util::{Stream, stream};
use parking_lot::Mutex;
use pelagic_client::DownloadMeter;
use tokio::task::futures::TaskLocalFuture;
use tokio::time::{Instant, timeout};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// Attempts are compared by the size that they would have after this many more intervals.
const PROJECTED_INTERVAL_COUNT: u64 = 8;
/// After a cancellation, no attempt starts for as long as its bytes take at this many per second, up to [`MAX_PAUSE`].
const REDUNDANT_RATE: f64 = 8000.0;
const MAX_PAUSE: Duration = Duration::from_secs(4);
/// The pause is this many times longer if the cancelled attempt has slowed the best one, which shows a shared link.
const SHARED_LINK_PAUSE_FACTOR: u32 = 8;

tokio::task_local! {
    /// The `link_shared_until` of the enclosing race, whose attempts use the same link.
    static LINK_SHARED_UNTIL: Arc<Mutex<Instant>>;
}

struct Attempt<T, F> {
    delay: Duration,
    target: T,
    future: Pin<Box<TaskLocalFuture<Arc<Mutex<Instant>>, F>>>,
    meter: DownloadMeter,
    sampled_size: u64,
    /// The bytes of the last interval, and the most of any interval.
    interval_size: u64,
    peak_interval_size: u64,
}

impl<T, F> Attempt<T, F> {
    /// Whether the last interval brought at most `percent` of the bytes of the best one.
    fn has_slowed_to(&self, percent: u64) -> bool {
        self.interval_size * 100 <= self.peak_interval_size * percent
    }
}

struct Race<T, F, S> {
    waiting: VecDeque<(Duration, T)>,
    running: Vec<Attempt<T, F>>,
    start_future: S,
    last_start_time: Instant,
    paused_until: Instant,
    /// This pause holds only while an attempt keeps over a quarter of its peak rate.
    link_shared_until: Arc<Mutex<Instant>>,
}

/// Yields the result of `run_attempt` for each of `targets`, as they end. The first starts at once. Each other starts at
/// least its delay after the preceding one, or when the caller asks for another result. A cancelled one starts again later.
pub fn hedge_attempts<T: Clone, F: Future>(
    targets: Vec<(Duration, T)>,
    run_attempt: impl Fn(T) -> F,
) -> impl Stream<Item = F::Output> {
    let race =
        Race::new(targets, move |target, meter: DownloadMeter| meter.measure_future(run_attempt(target)));
    stream::unfold(race, |mut race| async move { Some((race.await_result().await?, race)) })
}

impl<T: Clone, F: Future, S: Fn(T, DownloadMeter) -> F> Race<T, F, S> {
    fn new(targets: Vec<(Duration, T)>, start_future: S) -> Self {
        let now = Instant::now();
        Self {
            waiting: targets.into(),
            running: Vec::new(),
            start_future,
            last_start_time: now,
            paused_until: now,
            link_shared_until: LINK_SHARED_UNTIL
                .try_with(Arc::clone)
                .unwrap_or_else(|_| Arc::new(now.into())),
        }
    }

    /// Whether another attempt would only take its bytes from a running one.
    fn is_link_saturated(&self) -> bool {
        Instant::now() < *self.link_shared_until.lock()
            && self.running.iter().any(|attempt| !attempt.has_slowed_to(25))
    }

    async fn await_result(&mut self) -> Option<F::Output> {
        self.start_attempt();
        while !self.running.is_empty() {
            let futures = select_all(self.running.iter_mut().map(|attempt| attempt.future.as_mut()));
            let ended = timeout(SAMPLE_INTERVAL, futures).await.map(|(result, index, _)| (result, index));
            if let Ok((result, index)) = ended {
                self.running.remove(index);
                return Some(result);
            }
            self.cancel_slower_attempts(|attempt| attempt.meter.get_size());
            let is_due = |(delay, _): &(Duration, T)| {
                Instant::now() >= self.paused_until.max(self.last_start_time + *delay)
            };
            let receiving_count = self.running.iter().filter(|attempt| attempt.sampled_size > 0).count();
            if receiving_count < 2 && !self.is_link_saturated() && self.waiting.front().is_some_and(is_due) {
                self.start_attempt();
            }
        }
        None
    }

    fn start_attempt(&mut self) {
        let Some((delay, target)) = self.waiting.pop_front() else { return };
        let meter = DownloadMeter::default();
        let future = Box::pin(
            LINK_SHARED_UNTIL
                .scope(self.link_shared_until.clone(), (self.start_future)(target.clone(), meter.clone())),
        );
        self.running.push(Attempt {
            delay,
            target,
            future,
            meter,
            sampled_size: 0,
            interval_size: 0,
            peak_interval_size: 0,
        });
        self.last_start_time = Instant::now();
    }

    /// Keeps the best of those whose first byte precedes this interval. The others may only have a long round trip.
    fn cancel_slower_attempts(&mut self, get_size: impl Fn(&Attempt<T, F>) -> u64) {
        let project_size = |attempt: &mut Attempt<T, F>| {
            let size = get_size(attempt);
            let earlier_size = std::mem::replace(&mut attempt.sampled_size, size);
            attempt.interval_size = size - earlier_size;
            attempt.peak_interval_size = attempt.peak_interval_size.max(attempt.interval_size);
            (earlier_size > 0).then(|| size + attempt.interval_size * PROJECTED_INTERVAL_COUNT)
        };
        let sizes = Vec::from_iter(self.running.iter_mut().map(project_size));
        let best_index = (0..sizes.len()).rev().max_by_key(|index| sizes[*index]);
        let is_link_shared = best_index.is_some_and(|index| self.running[index].has_slowed_to(75));
        for index in
            (0..sizes.len()).rev().filter(|index| sizes[*index].is_some() && Some(*index) != best_index)
        {
            let Attempt { delay, target, sampled_size, .. } = self.running.remove(index);
            let pause = MAX_PAUSE.min(Duration::from_secs_f64(sampled_size as f64 / REDUNDANT_RATE));
            self.paused_until = Instant::now() + pause;
            if is_link_shared {
                *self.link_shared_until.lock() = Instant::now() + pause * SHARED_LINK_PAUSE_FACTOR;
            }
            self.waiting.push_back((delay, target));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use futures_util::FutureExt;

    use super::*;

    /// Each sample has the sizes of attempts 0 and 1 after an interval. Attempt 0 runs a nested race.
    #[test]
    fn no_hedge_starts_while_the_cancelled_one_has_shown_a_shared_link() {
        for (samples, expected) in [
            (&[[20_000, 0], [30_000, 10_000], [40_000, 20_000], [60_000, 0]][..], true),
            // The sources are slow, and the link is not.
            (&[[20_000, 0], [40_000, 10_000], [60_000, 20_000], [80_000, 0]], false),
            // The remaining source stalls.
            (&[[20_000, 0], [30_000, 10_000], [40_000, 20_000], [41_000, 0]], false),
        ] {
            let nested_state = Mutex::new(None);
            let mut race = Race::new(vec![(Duration::ZERO, 0), (Duration::ZERO, 1)], |_: usize, _| async {
                *nested_state.lock() = Some(Race::new(Vec::new(), |(), _| pending::<()>()).link_shared_until);
            });
            race.start_attempt();
            race.start_attempt();
            for sizes in samples {
                race.cancel_slower_attempts(|attempt| sizes[attempt.target]);
            }
            assert_eq!((race.running.len(), race.is_link_saturated()), (1, expected), "{samples:?}");
            race.running[0].future.as_mut().now_or_never();
            assert!(Arc::ptr_eq(nested_state.lock().as_ref().unwrap(), &race.link_shared_until));
        }
    }
}
