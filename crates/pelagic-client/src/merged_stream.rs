//! Follows several endpoints at once, and verifies each height once, from whichever has it first (Q3, Q4).

use std::collections::{BTreeMap, VecDeque};
use std::pin::pin;
use std::sync::Arc;

use pelagic_certificate::{Certificate, FinalCertificate};
use tokio::sync::{Mutex, mpsc};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::endpoint::run_with_timeout;
use crate::event_stream::EventStream;
use crate::verifier::Verifier;
use crate::{Backoff, ClientError, ClientOptions, DEFAULT_GRACE_PERIOD, Endpoint, EndpointError};

/// Every stream carries every height, so a longer backlog is read in pages instead (Q7).
pub(crate) const MAX_STREAM_BACKLOG: u64 = 32;

pub(crate) struct MergedStream {
    events: mpsc::Receiver<Event>,
    /// By endpoint index, the errors since the last certificate or the last error returned.
    failures: BTreeMap<usize, (Endpoint, EndpointError)>,
    endpoint_count: usize,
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
        from: u64,
    ) -> Self {
        let (sender, events) = mpsc::channel(1);
        let stream_count = options.max_stream_count.get().min(endpoints.len());
        let create_source = |(index, endpoint)| Source { index, endpoint, backoff: Backoff::default() };
        let merger = Arc::new(Merger {
            verifier,
            options,
            is_heartbeat_progress: endpoints.len() == 1,
            stream_count,
            next_height: Mutex::new(from),
            events: sender,
            idle_sources: Mutex::new(endpoints.iter().cloned().enumerate().map(create_source).collect()),
        });
        let mut tasks: JoinSet<_> = (0..stream_count).map(|_| Arc::clone(&merger).follow_sources()).collect();
        if stream_count < endpoints.len() {
            tasks.spawn(merger.poll_idle_sources());
        }
        Self { events, endpoint_count: endpoints.len(), failures: BTreeMap::new(), _tasks: tasks }
    }

    /// Returns the next heights, or an error once every endpoint has failed. Cancelling it loses nothing.
    ///
    /// An empty result ends the stream: the caller must read the backlog in pages.
    pub(crate) async fn read_certificates(&mut self) -> Result<Vec<FinalCertificate>, ClientError> {
        while self.failures.len() < self.endpoint_count {
            // The tasks end only when the runtime stops, which drops this future too.
            let Some(event) = self.events.recv().await else { return std::future::pending().await };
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

impl Merger {
    /// Follows one endpoint at a time: the one that has been idle longest.
    async fn follow_sources(self: Arc<Self>) {
        let mut source = self.idle_sources.lock().await.pop_front().expect("each task has an endpoint");
        loop {
            source.backoff.wait_for_attempt().await;
            let Err(error) = self.follow_endpoint(&source.endpoint).await else {
                source.backoff.record_failure(false);
                continue;
            };
            source.backoff.record_failure(error.is_overload());
            let failure = Event::Failure { index: source.index, endpoint: source.endpoint.clone(), error };
            let _ = self.events.send(failure).await;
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

    async fn follow_endpoint(&self, endpoint: &Endpoint) -> Result<(), EndpointError> {
        if self.stream_count == 1 {
            return self.follow_stream(endpoint).await;
        }
        let (mut check, mut stream) =
            (pin!(self.check_backlog(endpoint)), pin!(self.follow_stream(endpoint)));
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
            let _ = self.events.send(Event::Backlog).await;
            return std::future::pending().await;
        }
        Ok(())
    }

    async fn follow_stream(&self, endpoint: &Endpoint) -> Result<(), EndpointError> {
        let ClientOptions { request_timeout, stall_timeout, .. } = self.options;
        let (anchor, from) = (self.verifier.get_anchor(), *self.next_height.lock().await);
        let mut stream = run_with_timeout(request_timeout, EventStream::open(endpoint, from)).await?;
        loop {
            let certificates = stream.read_certificates(anchor, stall_timeout).await?;
            if certificates.is_empty() {
                return self
                    .is_heartbeat_progress
                    .then_some(())
                    .ok_or(EndpointError::Timeout { timeout: stall_timeout });
            }
            self.merge_certificates(&certificates).await?;
        }
    }

    /// Delivers the new heights among `certificates`, up to the first invalid one.
    async fn merge_certificates(&self, certificates: &[Certificate]) -> Result<(), EndpointError> {
        let mut next_height = self.next_height.lock().await;
        let mut unverified =
            &certificates[certificates.partition_point(|item| item.body.height < *next_height)..];
        let mut batch_size = unverified.len();
        while !unverified.is_empty() {
            let (batch, rest) = unverified.split_at(batch_size.min(unverified.len()));
            match self.verifier.verify_sequence(batch.to_vec(), *next_height).await {
                Ok(verified) => {
                    *next_height = next_height.saturating_add(batch.len() as u64);
                    let _ = self.events.send(Event::Certificates(verified)).await;
                    unverified = rest;
                }
                Err(error) if batch.len() == 1 => return Err(error),
                Err(_) => batch_size = batch.len() / 2,
            }
        }
        Ok(())
    }
}
