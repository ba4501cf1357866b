//! Sends one query to several endpoints concurrently, and selects the best valid answer (Q4).

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::pin::pin;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, sleep_until};

use crate::hedge_delay::MIN_HEDGE_DELAY;
use crate::running_clock::{RunningClock, TICK_INTERVAL};
use crate::{ClientError, ClientOptions, Endpoint, EndpointError};

/// For how long a stale answer is requested again, unless the request timeout is shorter.
const MAX_STALE_RETRY_DURATION: Duration = Duration::from_secs(5);
/// The first and the longest pause between those requests.
const STALE_RETRY_DELAYS: (Duration, Duration) = (Duration::from_millis(10), Duration::from_millis(160));

/// How good an answer is, in ascending order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Rank {
    /// A better answer is known to exist. This one is used only if no endpoint provides that.
    Incomplete(u64),
    /// It may be stale, so the other endpoints get the grace period to improve on it.
    Provisional(Option<u64>),
    /// It cannot be improved on, and ends the query.
    Conclusive,
}

/// A request that any endpoint can answer.
pub(crate) trait Query: Clone + Send + Sync + 'static {
    type Response: Send;
    type Answer;

    /// Returns how long the endpoint that won the last query is the only one asked. It saves traffic.
    fn get_hedge_delay(&self) -> Duration {
        MIN_HEDGE_DELAY
    }

    /// Returns how often an endpoint that failed is asked again while others have not answered. By default, only a
    /// download that keeps progressing lasts that long.
    fn get_recheck_interval(&self) -> Option<Duration> {
        None
    }

    /// Records that the first conclusive answer came `duration` after every endpoint had been asked.
    fn record_race(&self, _duration: Duration) {}

    /// Asks `endpoint`. An endpoint that proves to be behind gets one retry, which waits for it to catch up.
    fn fetch_response(
        &self,
        endpoint: &Endpoint,
        is_retry: bool,
    ) -> impl Future<Output = Result<(Rank, Self::Response), EndpointError>> + Send;

    /// Runs the checks that are too expensive to run for every endpoint at once.
    fn verify_response(
        &self,
        response: Self::Response,
    ) -> impl Future<Output = Result<Self::Answer, EndpointError>> + Send;
}

pub(crate) struct EndpointSet {
    endpoints: Vec<Endpoint>,
    request_timeout: Duration,
    grace_period: Duration,
    preferred_index: AtomicUsize,
    /// By endpoint index, a request that missed its grace period. It keeps running, so that a late certificate
    /// still exposes stale answers afterwards.
    overdue_requests: Mutex<BTreeMap<usize, AbortHandle>>,
}

/// The running requests of one query. Dropping it cancels them.
struct Requests<Q: Query> {
    tasks: JoinSet<(usize, Attempt<Q>)>,
    /// By endpoint index.
    first_attempts: BTreeMap<usize, AbortHandle>,
}

type Attempt<Q> = Result<(Rank, <Q as Query>::Response), EndpointError>;

impl EndpointSet {
    pub(crate) fn new(endpoints: Vec<Endpoint>, options: &ClientOptions) -> Self {
        Self {
            endpoints,
            request_timeout: options.request_timeout,
            grace_period: options.grace_period,
            preferred_index: AtomicUsize::new(0),
            overdue_requests: Mutex::default(),
        }
    }

    pub(crate) fn get_endpoints(&self) -> &[Endpoint] {
        &self.endpoints
    }

    /// Returns the best valid answer to `query`.
    pub(crate) async fn select_answer<Q: Query>(&self, query: Q) -> Result<Q::Answer, ClientError> {
        Ok(self.select_answer_with_failures(query).await?.0)
    }

    /// Also returns the endpoints that failed, or missed the grace period.
    pub(crate) async fn select_answer_with_failures<Q: Query>(
        &self,
        query: Q,
    ) -> Result<(Q::Answer, Vec<(Endpoint, EndpointError)>), ClientError> {
        let preferred_index = self.preferred_index.load(Ordering::Relaxed);
        let mut requests = Requests { tasks: JoinSet::new(), first_attempts: BTreeMap::new() };
        self.send_request(&mut requests, &query, preferred_index, false);
        let hedge_time = Instant::now() + query.get_hedge_delay();
        let recheck_interval = query.get_recheck_interval().unwrap_or(self.request_timeout.saturating_mul(2));
        let mut recheck = pin!(sleep(recheck_interval));
        let mut unasked: Vec<_> =
            (0..self.endpoints.len()).filter(|&index| index != preferred_index).collect();
        let mut best: Option<(Rank, usize, Q::Answer)> = None;
        let mut failures = BTreeMap::new();
        let mut failed_indices = Vec::new();
        let mut race_start: Option<Instant> = None;
        // It runs from `race_start`, and `grace_end` is one of its durations.
        let mut clock: Option<RunningClock> = None;
        let mut grace_end: Option<Duration> = None;
        while !requests.tasks.is_empty() && (grace_end.is_none() || !requests.first_attempts.is_empty()) {
            let running_duration = clock.as_mut().map_or(Duration::ZERO, RunningClock::measure_duration);
            if grace_end.is_some_and(|end| running_duration >= end) {
                for &index in requests.first_attempts.keys() {
                    let error = EndpointError::Timeout { timeout: self.grace_period };
                    failures.insert(index, (self.endpoints[index].clone(), error));
                }
                self.record_overdue_requests(requests);
                break;
            }
            let tick_delay = grace_end.map_or(TICK_INTERVAL, |end| TICK_INTERVAL.min(end - running_duration));
            let completion = tokio::select! {
                biased;
                completion = join_next_task(&mut requests.tasks) => Some(completion),
                () = sleep_until(hedge_time), if !unasked.is_empty() => None,
                () = &mut recheck, if !requests.first_attempts.is_empty() => {
                    recheck.set(sleep(recheck_interval));
                    for index in failed_indices.drain(..) {
                        self.send_request(&mut requests, &query, index, true);
                    }
                    None
                }
                () = sleep(tick_delay), if clock.is_some() => continue,
            };
            let race_duration = race_start.map(|start| start.elapsed());
            if let Some((index, attempt)) = completion {
                let is_first_attempt = requests.first_attempts.remove(&index).is_some();
                if is_first_attempt && is_behind::<Q>(&attempt) {
                    self.send_request(&mut requests, &query, index, true);
                } else if attempt.is_err() {
                    failed_indices.push(index);
                }
                let result = match attempt {
                    Ok((rank, _)) if best.as_ref().is_some_and(|best| best.0 >= rank) => Ok(()),
                    Ok((rank, response)) => {
                        query.verify_response(response).await.map(|answer| best = Some((rank, index, answer)))
                    }
                    Err(error) => Err(error),
                };
                failures.extend(result.err().map(|error| (index, (self.endpoints[index].clone(), error))));
            }
            match best {
                Some((Rank::Conclusive, ..)) => {
                    if let Some(duration) = race_duration {
                        query.record_race(duration);
                    }
                    break;
                }
                Some((Rank::Provisional(_), ..)) if grace_end.is_none() => {
                    let duration = clock.as_mut().map_or(Duration::ZERO, RunningClock::measure_duration);
                    grace_end =
                        Some(duration.saturating_add(compute_remaining_grace(self.grace_period, duration)));
                }
                _ => {}
            }
            race_start.get_or_insert_with(Instant::now);
            clock.get_or_insert_with(RunningClock::start);
            for index in unasked.drain(..) {
                self.send_request(&mut requests, &query, index, false);
            }
        }
        let Some((_, index, answer)) = best else {
            return Err(ClientError::AllEndpointsFailed { failures: failures.into_values().collect() });
        };
        self.preferred_index.store(index, Ordering::Relaxed);
        Ok((answer, failures.into_values().collect()))
    }

    fn send_request<Q: Query>(&self, requests: &mut Requests<Q>, query: &Q, index: usize, is_retry: bool) {
        let (query, endpoint) = (query.clone(), self.endpoints[index].clone());
        let retry_duration = self.request_timeout.min(MAX_STALE_RETRY_DURATION);
        let request = async move {
            match is_retry {
                true => (index, retry_request(&query, &endpoint, retry_duration).await),
                false => (index, query.fetch_response(&endpoint, false).await),
            }
        };
        let handle = requests.tasks.spawn(request);
        if !is_retry {
            requests.first_attempts.insert(index, handle);
        }
    }

    fn record_overdue_requests<Q: Query>(&self, mut requests: Requests<Q>) {
        let mut overdue_requests = self.overdue_requests.lock().expect("no holder of the lock panics");
        overdue_requests.retain(|_, handle| !handle.is_finished());
        for (index, handle) in requests.first_attempts {
            match overdue_requests.entry(index) {
                Entry::Vacant(entry) => _ = entry.insert(handle),
                Entry::Occupied(_) => handle.abort(),
            }
        }
        requests.tasks.detach_all();
    }
}

/// Asks `endpoint` once it has caught up. A balancer can pass the wait to one server and the request to another, so an
/// answer that is still stale is requested again for `duration`. Each request may reach a current server, and a lagging
/// one catches up meanwhile.
async fn retry_request<Q: Query>(query: &Q, endpoint: &Endpoint, duration: Duration) -> Attempt<Q> {
    let (start, (mut delay, max_delay)) = (Instant::now(), STALE_RETRY_DELAYS);
    let mut attempt = query.fetch_response(endpoint, true).await;
    let is_stale = |attempt: &Attempt<Q>| {
        attempt
            .as_ref()
            .is_err_and(|error| is_behind::<Q>(attempt) || error.get_code() == Some("behind_min_height"))
    };
    while is_stale(&attempt) && start.elapsed() < duration {
        sleep(delay).await;
        delay = max_delay.min(2 * delay);
        // The first error has the server's reason for the failed wait.
        attempt = Some(query.fetch_response(endpoint, false).await)
            .filter(|next| !is_stale(next))
            .unwrap_or(attempt);
    }
    attempt
}

/// Returns how long to wait after a first answer that took `answer_duration`. `grace_period` runs from the
/// request, but a slow answer suggests a slow local link, so the others get as long again.
fn compute_remaining_grace(grace_period: Duration, answer_duration: Duration) -> Duration {
    grace_period.saturating_sub(answer_duration).max(answer_duration.min(grace_period))
}

/// An endpoint that reaches a round between two requests contradicts its own "pending".
fn is_behind<Q: Query>(attempt: &Attempt<Q>) -> bool {
    matches!(
        attempt,
        Ok((Rank::Incomplete(_), _))
            | Err(EndpointError::Stale { .. } | EndpointError::UnexpectedRound { .. })
    )
}

/// Returns the output of the next of `tasks` to end. It never returns if `tasks` is empty.
pub(crate) async fn join_next_task<T: 'static>(tasks: &mut JoinSet<T>) -> T {
    match tasks.join_next().await {
        Some(Ok(output)) => output,
        Some(Err(error)) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // A task is cancelled only when the runtime stops, which drops this future too.
        _ => std::future::pending().await,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The endpoint `http://silent` never answers it, and the others answer at once with this rank.
    #[derive(Clone)]
    struct RankedQuery(Rank);

    impl Query for RankedQuery {
        type Response = ();
        type Answer = ();

        async fn fetch_response(&self, endpoint: &Endpoint, _: bool) -> Attempt<Self> {
            if endpoint.to_string() == "http://silent" {
                std::future::pending::<()>().await;
            }
            Ok((self.0, ()))
        }

        async fn verify_response(&self, (): ()) -> Result<(), EndpointError> {
            Ok(())
        }
    }

    #[tokio::test(start_paused = true)]
    async fn silent_endpoint_costs_exactly_the_grace_period_and_only_for_a_provisional_answer() {
        let options = ClientOptions::default();
        let endpoints = ["http://silent", "http://healthy"].map(|url| url.parse().unwrap());
        let endpoints = EndpointSet::new(endpoints.into(), &options);
        let measure_duration = async |rank| {
            let start = Instant::now();
            endpoints.select_answer(RankedQuery(rank)).await.unwrap();
            start.elapsed()
        };
        assert_eq!(measure_duration(Rank::Provisional(None)).await, MIN_HEDGE_DELAY + options.grace_period);
        for _ in 0..40 {
            assert_eq!(measure_duration(Rank::Provisional(None)).await, options.grace_period);
            assert_eq!(measure_duration(Rank::Conclusive).await, Duration::ZERO);
        }
    }

    #[test]
    fn grace_period_runs_from_the_request_and_grows_on_a_slow_link() {
        for (answer_ms, expected_end_ms) in [(0, 750), (375, 750), (500, 1000), (3000, 3750)] {
            let remaining =
                compute_remaining_grace(Duration::from_millis(750), Duration::from_millis(answer_ms));
            assert_eq!(answer_ms + remaining.as_millis() as u64, expected_end_ms);
        }
    }
}
