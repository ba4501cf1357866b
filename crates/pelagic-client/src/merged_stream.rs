//! Follows several endpoints at once, and verifies each height once, from whichever has it first (Q3, Q4, Q8).

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::OptionFuture;
use pelagic_certificate::{Certificate, CertificateBody, FinalCertificate};
use tokio::sync::{Mutex, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::endpoint::run_with_timeout;
use crate::source_selector::{Role, SourceSelector};
use crate::subscription::{STANDBY_HEARTBEAT_INTERVAL, StreamRequest, Subscription};
use crate::verifier::Verifier;
use crate::{Backoff, ClientError, ClientOptions, DEFAULT_GRACE_PERIOD, Endpoint, EndpointError};

/// Every new stream carries every height, so a longer backlog is read in pages instead (Q7). It bounds bytes, and not time.
pub(crate) const MAX_STREAM_BACKLOG: u64 = 32;

pub(crate) struct MergedStream {
    events: mpsc::Receiver<Event>,
    /// By endpoint index, the errors since the last certificate or the last error returned.
    failures: BTreeMap<usize, (Endpoint, EndpointError)>,
    endpoint_count: usize,
    /// That of a gapless stream. A busy caller delays its leader, so only a waiting one starts a check.
    caller_selector: Option<watch::Sender<SourceSelector>>,
    /// One per open stream. Dropping them closes the connections.
    _tasks: JoinSet<()>,
}

struct Source {
    index: usize,
    endpoint: Endpoint,
    backoff: Backoff,
}

enum Event {
    Certificates(Vec<FinalCertificate>),
    /// A verified height is more than [`MAX_STREAM_BACKLOG`] ahead.
    Backlog,
    Failure {
        index: usize,
        endpoint: Endpoint,
        error: EndpointError,
    },
}

/// What the tasks share.
struct Merger {
    verifier: Arc<Verifier>,
    options: ClientOptions,
    /// With no other endpoint, a stream that only carries heartbeats is no failure. It is still reopened: a load
    /// balancer may have a server that follows the chain.
    is_heartbeat_progress: bool,
    stream_count: usize,
    /// That of a newest-only stream.
    min_interval: Option<Duration>,
    /// Its sources are the tasks of [`Self::follow_sources`].
    selector: watch::Sender<SourceSelector>,
    /// The first height not yet verified. Its lock is held until the verified heights are in `events`.
    next_height: Mutex<u64>,
    events: mpsc::Sender<Event>,
    /// The endpoints beyond `max_stream_count`.
    idle_sources: Mutex<VecDeque<Source>>,
}

impl MergedStream {
    pub(crate) fn start(
        endpoints: &[Endpoint],
        verifier: Arc<Verifier>,
        options: ClientOptions,
        StreamRequest { from, min_interval }: StreamRequest,
    ) -> Self {
        // A newest-only stream drops the events that do not fit, so it has room for a failure of each endpoint.
        let (sender, events) = mpsc::channel(if min_interval.is_some() { endpoints.len() + 1 } else { 1 });
        let stream_count = options.max_stream_count.get().min(endpoints.len());
        let create_source = |(index, endpoint)| Source { index, endpoint, backoff: Backoff::default() };
        let selector = watch::Sender::new(SourceSelector::new(
            stream_count,
            min_interval.unwrap_or_default(),
            Instant::now(),
        ));
        let merger = Arc::new(Merger {
            verifier,
            options,
            is_heartbeat_progress: endpoints.len() == 1,
            stream_count,
            min_interval,
            selector: selector.clone(),
            next_height: Mutex::new(from),
            events: sender,
            idle_sources: Mutex::new(endpoints.iter().cloned().enumerate().map(create_source).collect()),
        });
        let mut tasks: JoinSet<_> =
            (0..stream_count).map(|slot| Arc::clone(&merger).follow_sources(slot)).collect();
        if stream_count < endpoints.len() {
            tasks.spawn(merger.poll_idle_sources());
        }
        let caller_selector = if min_interval.is_some() {
            tasks.spawn(async move { match run_checks(&selector).await {} });
            None
        } else {
            Some(selector)
        };
        Self {
            events,
            endpoint_count: endpoints.len(),
            failures: BTreeMap::new(),
            caller_selector,
            _tasks: tasks,
        }
    }

    /// Returns the next heights, or an error once every endpoint has failed. Cancelling it loses nothing.
    ///
    /// An empty result ends the stream: the caller must read the backlog in pages.
    pub(crate) async fn read_certificates(&mut self) -> Result<Vec<FinalCertificate>, ClientError> {
        while self.failures.len() < self.endpoint_count {
            let event = tokio::select! {
                biased;
                Some(event) = self.events.recv() => event,
                Some(never) = OptionFuture::from(self.caller_selector.as_ref().map(run_checks)) => match never {},
            };
            match event {
                Event::Certificates(certificates) => {
                    self.failures.clear();
                    return Ok(certificates);
                }
                Event::Backlog => return Ok(Vec::new()),
                Event::Failure { index, endpoint, error } => self.failures.insert(index, (endpoint, error)),
            };
        }
        Err(ClientError::AllEndpointsFailed {
            failures: std::mem::take(&mut self.failures).into_values().collect(),
        })
    }
}

/// Starts each check of `selector` when it is due.
async fn run_checks(selector: &watch::Sender<SourceSelector>) -> Infallible {
    let mut changes = selector.subscribe();
    loop {
        let check_time = changes.borrow_and_update().find_check_time();
        tokio::select! {
            biased;
            _ = changes.changed() => {}
            Some(()) = OptionFuture::from(check_time.map(sleep_until)) => {
                selector.send_modify(|selector| selector.start_check(Instant::now()));
            }
        }
    }
}

impl Merger {
    /// Follows one endpoint at a time: the one that has been idle longest.
    async fn follow_sources(self: Arc<Self>, slot: usize) {
        let mut source = self.idle_sources.lock().await.pop_front().expect("each task has an endpoint");
        loop {
            source.backoff.wait_for_attempt().await;
            let result = self.follow_endpoint(slot, &source.endpoint).await;
            self.selector.send_modify(|selector| selector.handle_failure(slot, Instant::now()));
            let Err(error) = result else {
                source.backoff.record_failure(false);
                continue;
            };
            source.backoff.record_failure(error.is_overload());
            let failure = Event::Failure { index: source.index, endpoint: source.endpoint.clone(), error };
            self.send_event(failure).await;
            let mut idle_sources = self.idle_sources.lock().await;
            idle_sources.push_back(source);
            source = idle_sources.pop_front().expect("a source was just added");
        }
    }

    /// Asks the idle endpoints for a backlog, in turn. Streams that lag, but never stall, would keep them idle.
    async fn poll_idle_sources(self: Arc<Self>) {
        for poll_count in 0usize.. {
            sleep(self.options.stall_timeout).await;
            let idle_sources = self.idle_sources.lock().await;
            let endpoint = idle_sources[poll_count % idle_sources.len()].endpoint.clone();
            drop(idle_sources);
            let _ = self.check_backlog(&endpoint).await;
        }
    }

    async fn follow_endpoint(&self, slot: usize, endpoint: &Endpoint) -> Result<(), EndpointError> {
        if self.stream_count == 1 || self.min_interval.is_some() {
            return self.follow_stream(slot, endpoint).await;
        }
        let (mut check, mut stream) =
            (pin!(self.check_backlog(endpoint)), pin!(self.follow_stream(slot, endpoint)));
        // A slow check continues beside the stream.
        match timeout(DEFAULT_GRACE_PERIOD, &mut check).await {
            Ok(result) => result?,
            Err(_) => tokio::select! {
                result = &mut stream => return result,
                _ = check => {}
            },
        }
        stream.await
    }

    /// Ends the merged stream if `endpoint` proves a long backlog. It fails only if `endpoint` is overloaded:
    /// one that is catching up has no latest height, but serves a stream.
    async fn check_backlog(&self, endpoint: &Endpoint) -> Result<(), EndpointError> {
        let request = endpoint.fetch_body("/v1/certificates/latest", "application/json");
        let body = match run_with_timeout(self.options.request_timeout, request).await {
            Err(error) if error.is_overload() => return Err(error),
            result => result.unwrap_or_default(),
        };
        let max_height = self.next_height.lock().await.saturating_add(MAX_STREAM_BACKLOG);
        if let Ok(latest) = Certificate::parse(&body, self.verifier.get_anchor())
            && latest.body.height > max_height
            && self.verifier.verify_certificate(latest).is_ok()
        {
            self.send_event(Event::Backlog).await;
            if self.min_interval.is_none() {
                return std::future::pending().await;
            }
        }
        Ok(())
    }

    /// Returns `Ok` if the stream must be reopened without a failure.
    async fn follow_stream(&self, slot: usize, endpoint: &Endpoint) -> Result<(), EndpointError> {
        let ClientOptions { request_timeout, stall_timeout, .. } = self.options;
        let mut subscription =
            run_with_timeout(request_timeout, Subscription::open(endpoint, self.build_request().await))
                .await?;
        self.selector.send_modify(|selector| selector.activate_source(slot, Instant::now()));
        let mut selector = self.selector.subscribe();
        let mut role = selector.borrow().get_role(slot);
        loop {
            let timeout = match subscription.is_on_standby() {
                true => STANDBY_HEARTBEAT_INTERVAL.saturating_add(request_timeout),
                false => stall_timeout.saturating_add(2 * self.min_interval.unwrap_or_default()),
            };
            let mut has_heartbeat = false;
            let read_certificates = async {
                loop {
                    let batch = subscription.read_batch(self.verifier.get_anchor()).await?;
                    if !batch.certificates.is_empty() || subscription.is_on_standby() {
                        return Ok(batch);
                    }
                    has_heartbeat = true;
                }
            };
            let await_role = async {
                let changed = selector.wait_for(|selector| selector.get_role(slot) != role).await;
                changed.expect("`self` has a sender").get_role(slot)
            };
            let batch = tokio::select! {
                biased;
                new_role = await_role => {
                    role = new_role;
                    let request = if matches!(role, Role::Active(_)) { Some(self.build_request().await) } else { None };
                    run_with_timeout(request_timeout, subscription.replace_request(request)).await?;
                    continue;
                }
                result = run_with_timeout(timeout, read_certificates) => match result {
                    Err(EndpointError::Timeout { .. }) if has_heartbeat && self.is_heartbeat_progress => return Ok(()),
                    result => result?,
                },
            };
            if let Some(height) = batch.claimed_height {
                self.selector.send_modify(|selector| selector.handle_claim(slot, height, Instant::now()));
            }
            self.merge_certificates(slot, &batch.certificates).await?;
        }
    }

    async fn build_request(&self) -> StreamRequest {
        StreamRequest { from: *self.next_height.lock().await, min_interval: self.min_interval }
    }

    /// A newest-only watcher takes its result from the verifier, so its events need not wait for a busy caller.
    async fn send_event(&self, event: Event) {
        match self.min_interval {
            Some(_) => drop(self.events.try_send(event)),
            None => drop(self.events.send(event).await),
        }
    }

    /// Delivers the new heights among `certificates`, up to the first invalid one.
    async fn merge_certificates(
        &self,
        slot: usize,
        certificates: &[Certificate],
    ) -> Result<(), EndpointError> {
        let mut next_height = self.next_height.lock().await;
        let mut unverified =
            &certificates[certificates.partition_point(|item| item.body.height < *next_height)..];
        let mut batch_size = unverified.len();
        while !unverified.is_empty() {
            let (batch, rest) = unverified.split_at(batch_size.min(unverified.len()));
            let from = if self.min_interval.is_some() { batch[0].body.height } else { *next_height };
            match self.verifier.verify_sequence(batch.to_vec(), from).await {
                Ok(verified) => {
                    *next_height = from.saturating_add(batch.len() as u64);
                    if !self.options.races_endpoints {
                        let CertificateBody { height, round, .. } = batch[batch.len() - 1].body;
                        self.selector.send_modify(|selector| {
                            selector.handle_delivery(slot, height, round, Instant::now())
                        });
                    }
                    self.send_event(Event::Certificates(verified)).await;
                    unverified = rest;
                }
                Err(error) if batch.len() == 1 => return Err(error),
                Err(_) => batch_size = batch.len() / 2,
            }
        }
        Ok(())
    }
}
