//! Runs redundant attempts, so that a slow one delays the result only briefly.
//!
//! The bottleneck may be the caller's own link, where each download slows the others. So of two attempts that receive
//! bytes, only the better one continues (`journal/design/hedged-downloads.md`).

use std::collections::VecDeque;
use std::pin::Pin;
use std::time::Duration;

use futures_util::future::select_all;
use futures_util::{Stream, stream};
use pelagic_client::DownloadMeter;
use tokio::time::{Instant, timeout};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// Attempts are compared by the size that they would have after this many more intervals.
const PROJECTED_INTERVAL_COUNT: u64 = 8;
/// After a cancellation, no attempt starts for as long as its bytes take at this many per second, up to [`MAX_PAUSE`].
const REDUNDANT_RATE: f64 = 8000.0;
const MAX_PAUSE: Duration = Duration::from_secs(4);

struct Attempt<T, F> {
    delay: Duration,
    target: T,
    future: Pin<Box<F>>,
    meter: DownloadMeter,
    sampled_size: u64,
}

struct Race<T, F, S> {
    waiting: VecDeque<(Duration, T)>,
    running: Vec<Attempt<T, F>>,
    start_future: S,
    last_start_time: Instant,
    paused_until: Instant,
}

/// Yields the result of `run_attempt` for each of `targets`, as they end. The first starts at once. Each other starts at
/// least its delay after the preceding one, or when the caller asks for another result. A cancelled one starts again later.
pub fn hedge_attempts<T: Clone, F: Future>(
    targets: Vec<(Duration, T)>,
    run_attempt: impl Fn(T) -> F,
) -> impl Stream<Item = F::Output> {
    let race = Race {
        waiting: targets.into(),
        running: Vec::new(),
        start_future: move |target, meter: DownloadMeter| meter.measure_future(run_attempt(target)),
        last_start_time: Instant::now(),
        paused_until: Instant::now(),
    };
    stream::unfold(race, |mut race| async move { Some((race.await_result().await?, race)) })
}

impl<T: Clone, F: Future, S: Fn(T, DownloadMeter) -> F> Race<T, F, S> {
    async fn await_result(&mut self) -> Option<F::Output> {
        self.start_attempt();
        while !self.running.is_empty() {
            let futures = select_all(self.running.iter_mut().map(|attempt| attempt.future.as_mut()));
            let ended = timeout(SAMPLE_INTERVAL, futures).await.map(|(result, index, _)| (result, index));
            if let Ok((result, index)) = ended {
                self.running.remove(index);
                return Some(result);
            }
            self.cancel_slower_attempts();
            let is_due = |(delay, _): &(Duration, T)| {
                Instant::now() >= self.paused_until.max(self.last_start_time + *delay)
            };
            let receiving_count = self.running.iter().filter(|attempt| attempt.sampled_size > 0).count();
            if receiving_count < 2 && self.waiting.front().is_some_and(is_due) {
                self.start_attempt();
            }
        }
        None
    }

    fn start_attempt(&mut self) {
        let Some((delay, target)) = self.waiting.pop_front() else { return };
        let meter = DownloadMeter::default();
        let future = Box::pin((self.start_future)(target.clone(), meter.clone()));
        self.running.push(Attempt { delay, target, future, meter, sampled_size: 0 });
        self.last_start_time = Instant::now();
    }

    /// Keeps the best of those whose first byte precedes this interval. The others may only have a long round trip.
    fn cancel_slower_attempts(&mut self) {
        let project_size = |attempt: &mut Attempt<T, F>| {
            let size = attempt.meter.get_size();
            let earlier_size = std::mem::replace(&mut attempt.sampled_size, size);
            (earlier_size > 0).then(|| size + (size - earlier_size) * PROJECTED_INTERVAL_COUNT)
        };
        let sizes = Vec::from_iter(self.running.iter_mut().map(project_size));
        let best_index = (0..sizes.len()).rev().max_by_key(|index| sizes[*index]);
        for index in
            (0..sizes.len()).rev().filter(|index| sizes[*index].is_some() && Some(*index) != best_index)
        {
            let Attempt { delay, target, sampled_size, .. } = self.running.remove(index);
            self.paused_until =
                Instant::now() + MAX_PAUSE.min(Duration::from_secs_f64(sampled_size as f64 / REDUNDANT_RATE));
            self.waiting.push_back((delay, target));
        }
    }
}
