//! Follows the certificate stream across reconnections and endpoints (C3).

use std::collections::VecDeque;
use std::sync::atomic::Ordering;
use std::time::Duration;

use http_body_util::BodyExt;
use hyper::body::Incoming;
use pelagic_certificate::{Certificate, FinalCertificate, TrustAnchor};
use tokio::time::{Instant, sleep_until};

use crate::endpoint::run_with_timeout;
use crate::events::MAX_EVENT_SIZE;
use crate::requests::{Requester, verify_sequence};
use crate::{Client, ClientError, Endpoint, EndpointError, EventDecoder};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);

/// Yields verified certificates at consecutive heights. [`Client::watch`] creates one.
pub struct Watcher {
    client: Client,
    /// The height after those in `verified`; `None` until an endpoint has named the latest.
    next_height: Option<u64>,
    verified: VecDeque<FinalCertificate>,
    stream: Option<EventStream>,
    endpoint_index: usize,
    /// The errors since the last certificate or the last error returned.
    failures: Vec<(Endpoint, EndpointError)>,
    retry_delay: Duration,
    retry_time: Option<Instant>,
}

struct EventStream {
    body: Incoming,
    decoder: EventDecoder,
    /// Received and not yet verified. An error ends the stream after the certificates before it.
    received: Vec<Certificate>,
    error: Option<EndpointError>,
    last_progress_time: Instant,
}

impl Watcher {
    pub(crate) fn new(client: Client, from: Option<u64>) -> Self {
        Self {
            next_height: from,
            verified: VecDeque::new(),
            stream: None,
            endpoint_index: client.preferred_index.load(Ordering::Relaxed),
            failures: Vec::new(),
            retry_delay: MIN_RETRY_DELAY,
            retry_time: None,
            client,
        }
    }

    /// Returns the next certificate. Cancelling the call loses no height.
    ///
    /// [`ClientError::AllEndpointsFailed`] means that every endpoint has failed or stalled in turn.
    /// The next call retries them after a delay, from the same height.
    pub async fn next_certificate(&mut self) -> Result<FinalCertificate, ClientError> {
        self.wait_for_certificates().await?;
        self.client.raise_high_water_mark(self.verified[0].body.height).await?;
        Ok(self.verified.pop_front().expect("`wait_for_certificates` succeeded"))
    }

    /// Like [`Self::next_certificate`], but returns every certificate that has arrived: at least one.
    pub async fn next_certificates(&mut self) -> Result<Vec<FinalCertificate>, ClientError> {
        self.wait_for_certificates().await?;
        self.client.raise_high_water_mark(self.verified[self.verified.len() - 1].body.height).await?;
        Ok(self.verified.drain(..).collect())
    }

    async fn wait_for_certificates(&mut self) -> Result<(), ClientError> {
        self.next_height.map_or(Ok(()), |height| self.client.check_height(height))?;
        while self.verified.is_empty() {
            if let Some(retry_time) = self.retry_time {
                sleep_until(retry_time).await;
                self.retry_time = None;
            }
            if self.next_height.is_none() {
                self.client.high_water_mark.reload_height()?;
            }
            match self.receive_certificates().await {
                Ok(()) => {
                    self.failures.clear();
                    self.retry_delay = MIN_RETRY_DELAY;
                }
                Err(error) => self.fail_over(error)?,
            }
        }
        Ok(())
    }

    /// Adds at least one certificate from the current endpoint to `verified`.
    async fn receive_certificates(&mut self) -> Result<(), EndpointError> {
        let Client { anchor, endpoints, options, .. } = &self.client;
        let endpoint = &endpoints[self.endpoint_index];
        let stream = match &mut self.stream {
            Some(stream) => stream,
            empty => {
                let opening = EventStream::open(endpoint, self.next_height);
                empty.insert(run_with_timeout(options.request_timeout, opening).await?)
            }
        };
        // With no other endpoint to try, a stream that only carries heartbeats is the best there is.
        stream.wait_for_events(anchor, options.stall_timeout, endpoints.len() == 1).await?;
        let from = self.next_height.unwrap_or(stream.received[0].body.height);
        if self.next_height.is_none() {
            let high_water_mark = self.client.get_high_water_mark();
            Requester { endpoint, anchor, high_water_mark }.check_latest_height(from)?;
        }
        // `received` is kept until verification ends, in case the call is cancelled.
        let certificates = match verify_sequence(stream.received.clone(), from, anchor).await {
            Ok(certificates) => certificates,
            Err(error) => {
                // The certificates before the invalid one count, however the stream was split into chunks.
                let valid_prefix = verify_prefix(&stream.received, from, anchor);
                if valid_prefix.is_empty() {
                    return Err(error);
                }
                stream.error = Some(error);
                valid_prefix
            }
        };
        stream.received.clear();
        self.next_height = Some(from.saturating_add(certificates.len() as u64));
        self.verified.extend(certificates);
        Ok(())
    }

    /// Moves to the next endpoint, or returns the errors once all have failed.
    fn fail_over(&mut self, error: EndpointError) -> Result<(), ClientError> {
        let endpoints = &self.client.endpoints;
        self.stream = None;
        self.failures.push((endpoints[self.endpoint_index].clone(), error));
        self.endpoint_index = (self.endpoint_index + 1) % endpoints.len();
        if self.failures.len() < endpoints.len() {
            return Ok(());
        }
        // Jitter spreads the reconnections of the clients of a server that restarts.
        let fraction = f64::from(getrandom::u32().unwrap_or(0)) / f64::from(u32::MAX);
        self.retry_time = Some(Instant::now() + self.retry_delay.mul_f64(0.5 + fraction / 2.0));
        self.retry_delay = MAX_RETRY_DELAY.min(2 * self.retry_delay);
        Err(ClientError::AllEndpointsFailed { failures: std::mem::take(&mut self.failures) })
    }
}

/// Returns the longest prefix of `certificates` that is final and consecutive from height `from`.
fn verify_prefix(certificates: &[Certificate], from: u64, anchor: &TrustAnchor) -> Vec<FinalCertificate> {
    let consecutive =
        certificates.iter().zip(from..=u64::MAX).take_while(|(item, height)| item.body.height == *height);
    consecutive.map_while(|(certificate, _)| certificate.clone().verify_final(anchor).ok()).collect()
}

impl EventStream {
    async fn open(endpoint: &Endpoint, from: Option<u64>) -> Result<Self, EndpointError> {
        let query = from.map(|height| format!("?from={height}")).unwrap_or_default();
        let body =
            endpoint.open_body(&format!("/v1/certificates/stream{query}"), "text/event-stream").await?;
        let last_progress_time = Instant::now();
        Ok(Self {
            body,
            decoder: EventDecoder::default(),
            received: Vec::new(),
            error: None,
            last_progress_time,
        })
    }

    /// Reads until `received` has a certificate.
    async fn wait_for_events(
        &mut self,
        anchor: &TrustAnchor,
        timeout: Duration,
        is_heartbeat_progress: bool,
    ) -> Result<(), EndpointError> {
        while self.received.is_empty() {
            if let Some(error) = self.error.take() {
                return Err(error);
            }
            let frame = tokio::time::timeout_at(self.last_progress_time + timeout, self.body.frame())
                .await
                .map_err(|_| EndpointError::Timeout { timeout })?
                .ok_or_else(|| EndpointError::Connection { message: "the server closed the stream".into() })?
                .map_err(|error| EndpointError::from_transport(&error))?;
            self.decode_chunk(&frame.into_data().unwrap_or_default(), anchor);
            if is_heartbeat_progress || !self.received.is_empty() {
                self.last_progress_time = Instant::now();
            } else if self.last_progress_time.elapsed() > 2 * timeout {
                // A flood of comments keeps `frame` ready, so the timer above never fires.
                return Err(EndpointError::Timeout { timeout });
            }
        }
        Ok(())
    }

    fn decode_chunk(&mut self, chunk: &[u8], anchor: &TrustAnchor) {
        let result = self.decoder.decode_chunk(chunk, |data| {
            if self.error.is_none() {
                match Certificate::parse(data, anchor) {
                    Ok(certificate) => self.received.push(certificate),
                    Err(error) => self.error = Some(error.into()),
                }
            }
        });
        if result.is_err() {
            self.error.get_or_insert(EndpointError::TooLarge { limit: MAX_EVENT_SIZE });
        }
    }
}
