//! Yields consecutive or the newest heights (Q3) while the client holds a fresh certificate (Q5).

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use pelagic_certificate::FinalCertificate;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};

use crate::endpoint_set::join_next_task;
use crate::merged_stream::MergedStream;
use crate::subscription::StreamRequest;
use crate::{Backoff, Client, ClientError, MAX_MIN_INTERVAL};

/// How soon an endpoint that failed is asked again during an outage, if a silent one keeps the query open.
const RECHECK_INTERVAL: Duration = Duration::from_millis(500);

/// Yields verified certificates at ascending heights. [`Client::watch`] and [`Client::watch_latest`] create one.
pub struct Watcher {
    client: Client,
    /// The height after those in `verified`. `None` until an endpoint has named the latest height.
    next_height: Option<u64>,
    /// With it, the watcher yields only the newest certificate.
    min_interval: Option<Duration>,
    /// Before this time, it yields no further one.
    resume_time: Instant,
    /// The heights below this one are read in pages, and the later ones from `stream`.
    backlog_end: u64,
    stream: Option<MergedStream>,
    verified: VecDeque<FinalCertificate>,
    /// At most one query for the latest height. It is a task, so that it outlives a cancelled call.
    latest_query: JoinSet<Result<u64, ClientError>>,
    /// At most one query for a page, likewise.
    page_query: JoinSet<Result<Vec<FinalCertificate>, ClientError>>,
    query_backoff: Backoff,
    has_delivered: bool,
    /// When the caller first asked for a height beyond the delivered ones.
    wait_start: Option<Instant>,
}

impl Client {
    /// Follows the chain from height `from`, or by default from the latest certificate.
    pub fn watch(&self, from: Option<u64>) -> Watcher {
        Watcher::new(self.clone(), from, None)
    }

    /// Follows only the latest certificate, and downloads at most one per `min_interval`. It skips heights, and never
    /// goes below an earlier result or the stored high-water mark. Two results are at least 90% of `min_interval` apart, which
    /// allows for the network's jitter.
    pub fn watch_latest(&self, min_interval: Duration) -> Result<Watcher, ClientError> {
        if min_interval > MAX_MIN_INTERVAL {
            return Err(ClientError::IntervalTooLong { min_interval });
        }
        Ok(Watcher::new(self.clone(), None, Some(min_interval)))
    }
}

impl Watcher {
    fn new(client: Client, from: Option<u64>, min_interval: Option<Duration>) -> Self {
        Self {
            client,
            next_height: from,
            min_interval,
            resume_time: Instant::now(),
            backlog_end: 0,
            stream: None,
            verified: VecDeque::new(),
            latest_query: JoinSet::new(),
            page_query: JoinSet::new(),
            query_backoff: Backoff::default(),
            has_delivered: false,
            wait_start: None,
        }
    }

    /// Returns the next certificate. Cancelling the call loses no height.
    ///
    /// [`ClientError::AllEndpointsFailed`] means that every endpoint has failed or stalled since the last
    /// certificate. After it, [`ClientError::TooOld`] or [`ClientError::NoCertificate`], the next call continues from the
    /// same height.
    pub async fn next_certificate(&mut self) -> Result<FinalCertificate, ClientError> {
        self.wait_for_certificates().await?;
        self.client.raise_high_water_mark(&self.verified[0]).await?;
        Ok(self.verified.pop_front().expect("`wait_for_certificates` succeeded"))
    }

    /// Like [`Self::next_certificate`], but returns a batch that has arrived: at least one certificate.
    pub async fn next_certificates(&mut self) -> Result<Vec<FinalCertificate>, ClientError> {
        self.wait_for_certificates().await?;
        self.client.raise_high_water_mark(&self.verified[self.verified.len() - 1]).await?;
        Ok(self.verified.drain(..).collect())
    }

    async fn wait_for_certificates(&mut self) -> Result<(), ClientError> {
        self.next_height.map_or(Ok(()), |height| self.client.check_height(height))?;
        // The result of a cancelled call may no longer be the newest.
        if let Some(outdated) = self.verified.pop_front_if(|_| self.min_interval.is_some()) {
            (self.next_height, self.resume_time) = (Some(outdated.body.height), Instant::now());
        }
        if self.verified.is_empty() && self.resume_time > Instant::now() {
            sleep_until(self.resume_time).await;
        }
        while self.verified.is_empty() {
            let wait_start = *self.wait_start.get_or_insert_with(Instant::now);
            let (Some(from), Some(fresh_duration)) = (self.next_height, self.client.get_fresh_duration())
            else {
                let client = self.client.clone();
                let awaits_first = self.client.options.freshness.is_some() && !self.has_delivered;
                let recheck_interval =
                    (awaits_first || self.is_short_outage(wait_start)).then_some(RECHECK_INTERVAL);
                let query = async move { client.query_latest_height(recheck_interval).await };
                let result = run_query(&mut self.latest_query, &mut self.query_backoff, query).await;
                let latest_height = result.map_err(|error| self.select_error(error, wait_start))?;
                self.next_height.get_or_insert(latest_height);
                continue;
            };
            if let Ok(result) = timeout(fresh_duration, self.read_certificates(from)).await {
                self.verified = result?.into();
                if let Some(last) = self.verified.back() {
                    self.next_height = Some(last.body.height.saturating_add(1));
                    self.resume_time = Instant::now() + self.min_interval.unwrap_or_default() * 9 / 10;
                }
            }
        }
        (self.has_delivered, self.wait_start) = (true, None);
        Ok(())
    }

    /// Returns why the client has no fresh certificate, or `error` while the wait since `wait_start` is acceptable.
    fn select_error(&self, error: ClientError, wait_start: Instant) -> ClientError {
        if self.is_short_outage(wait_start) {
            return error;
        }
        match (self.client.select_age_error(error), self.client.options.freshness) {
            (ClientError::AllEndpointsFailed { failures }, Some(freshness))
                if self.client.verifier.get_highest().is_none()
                    && freshness.is_overdue(wait_start.elapsed(), SystemTime::now()) =>
            {
                ClientError::NoCertificate { max_age: freshness.max_age, failures }
            }
            (error, _) => error,
        }
    }

    /// A slow caller lets the client's certificate expire, so a short outage does not show that the chain is old.
    fn is_short_outage(&self, wait_start: Instant) -> bool {
        let options = &self.client.options;
        let max_outage = options.freshness.map(|freshness| freshness.max_age.min(options.request_timeout));
        self.has_delivered && Some(wait_start.elapsed()) < max_outage
    }

    /// Returns zero or more certificates from height `from`. Cancelling it loses nothing.
    async fn read_certificates(&mut self, from: u64) -> Result<Vec<FinalCertificate>, ClientError> {
        if self.min_interval.is_some() {
            return self.read_newest(from).await;
        }
        if from < self.backlog_end {
            let (client, limit) =
                (self.client.clone(), (self.backlog_end - from).try_into().unwrap_or(usize::MAX));
            let query = async move { client.query_page(from, limit).await };
            return run_query(&mut self.page_query, &mut self.query_backoff, query).await;
        }
        let certificates = self.open_stream(from).read_certificates().await?;
        if certificates.is_empty() {
            self.stream = None;
            self.backlog_end =
                self.client.verifier.get_highest().map_or(0, |highest| highest.body.height.saturating_add(1));
        }
        Ok(certificates)
    }

    /// Returns the highest verified certificate, once that is at least at `from` and at the stored mark.
    async fn read_newest(&mut self, from: u64) -> Result<Vec<FinalCertificate>, ClientError> {
        let verifier = Arc::clone(&self.client.verifier);
        let get_highest_height = || verifier.get_highest().map(|highest| highest.body.height);
        // The stream keeps running while the caller is busy, and other calls may have verified a higher one.
        while get_highest_height() < Some(from) {
            self.open_stream(from).read_certificates().await?;
        }
        // Another process may have raised the mark. The stream's next certificate could be below it again.
        let mark = self.client.high_water_mark.reload_height()?;
        while get_highest_height() < mark {
            let client = self.client.clone();
            let query = async move { client.query_latest_height(None).await };
            run_query(&mut self.latest_query, &mut self.query_backoff, query).await?;
        }
        Ok(Vec::from_iter(verifier.get_highest()))
    }

    fn open_stream(&mut self, from: u64) -> &mut MergedStream {
        let (Client { endpoints, verifier, options, .. }, min_interval) = (&self.client, self.min_interval);
        self.stream.get_or_insert_with(|| {
            let request = StreamRequest { from, min_interval };
            MergedStream::start(endpoints.get_endpoints(), verifier.clone(), options.clone(), request)
        })
    }
}

/// Returns the result of the query in `tasks`, after starting `query` if there is none.
async fn run_query<T: Send + 'static>(
    tasks: &mut JoinSet<Result<T, ClientError>>,
    backoff: &mut Backoff,
    query: impl Future<Output = Result<T, ClientError>> + Send + 'static,
) -> Result<T, ClientError> {
    if tasks.is_empty() {
        backoff.wait_for_attempt().await;
        tasks.spawn(query);
    }
    join_next_task(tasks).await.inspect_err(|error| backoff.record_failure(error.is_overload()))
}
