//! One endpoint's stream of unverified certificates: a WebSocket if the endpoint offers one, or else server-sent events.

#[cfg(feature = "fuzzing")]
pub(crate) mod fuzzing;

use std::time::Duration;

use futures_util::FutureExt;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use pelagic_certificate::{Certificate, TrustAnchor};

use crate::events::MAX_EVENT_SIZE;
use crate::verifier::check_height;
use crate::web_socket::{WebSocket, open_web_socket};
use crate::{Endpoint, EndpointError, EventDecoder};

/// The longest that a server allows.
pub(crate) const STANDBY_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(60);
/// The first byte of a heartbeat. A certificate has a lower one.
const HEARTBEAT: u8 = 128;
/// The first byte of the message with which a subscription begins.
const BEGINNING: u8 = 129;
/// The most messages that one read takes from a WebSocket.
const MAX_BATCH_SIZE: usize = 256;

/// The certificates that an endpoint is asked for.
#[derive(Clone, Copy)]
pub(crate) struct StreamRequest {
    pub(crate) from: u64,
    /// With it, only the newest certificate, at most once per interval. Without it, every height.
    pub(crate) min_interval: Option<Duration>,
}

/// What one read has received. It is empty after a heartbeat.
#[derive(Default)]
pub(crate) struct Batch {
    /// In ascending order, and consecutive unless the subscription is newest-only.
    pub(crate) certificates: Vec<Certificate>,
    /// The endpoint's unsigned height, in its answer to a request for standby.
    pub(crate) claimed_height: Option<u64>,
}

pub(crate) struct Subscription {
    channel: Channel,
    /// `from` is the next height. It is `None` on standby.
    request: Option<StreamRequest>,
    /// How many subscriptions the server has yet to begin. Until then, its certificates belong to an earlier one.
    pending_count: usize,
    /// Ends the stream after the certificates that preceded it.
    error: Option<EndpointError>,
}

enum Channel {
    WebSocket(Box<WebSocket>),
    Events(Incoming, EventDecoder),
}

fn format_query(request: Option<StreamRequest>) -> String {
    match request {
        Some(StreamRequest { from, min_interval: None }) => format!("from={from}"),
        Some(StreamRequest { from, min_interval: Some(interval) }) => {
            format!("min_interval_ms={}&min_height={from}", interval.as_millis())
        }
        None => format!("standby=1&heartbeat_ms={}", STANDBY_HEARTBEAT_INTERVAL.as_millis()),
    }
}

impl Subscription {
    pub(crate) async fn open(endpoint: &Endpoint, request: StreamRequest) -> Result<Self, EndpointError> {
        let path = format!("/v1/certificates/stream?{}", format_query(Some(request)));
        let (channel, pending_count) = match open_web_socket(endpoint, &path).await? {
            Ok(socket) => (Channel::WebSocket(Box::new(socket)), 1),
            Err(body) => (Channel::Events(body, EventDecoder::default()), 0),
        };
        Ok(Self { channel, request: Some(request), pending_count, error: None })
    }

    pub(crate) fn is_on_standby(&self) -> bool {
        self.request.is_none()
    }

    /// Changes the subscription, to standby if `request` is `None`. Server-sent events continue unchanged.
    pub(crate) async fn replace_request(
        &mut self,
        request: Option<StreamRequest>,
    ) -> Result<(), EndpointError> {
        let Channel::WebSocket(socket) = &mut self.channel else { return Ok(()) };
        (self.request, self.pending_count) = (request, self.pending_count + 1);
        socket.send_text(format_query(request)).await
    }

    /// Waits for a message, and returns it with those that have arrived since. Cancelling it loses nothing.
    pub(crate) async fn read_batch(&mut self, anchor: &TrustAnchor) -> Result<Batch, EndpointError> {
        self.error.take().map_or(Ok(()), Err)?;
        // A flood of heartbeats keeps the stream ready, and would starve the timeout and other tasks.
        tokio::task::coop::consume_budget().await;
        let (mut batch, Self { channel, request, pending_count, .. }) = (Batch::default(), &mut *self);
        let result = match channel {
            Channel::WebSocket(socket) => {
                let first = socket.read_message().await;
                let rest = std::iter::from_fn(|| socket.read_message().now_or_never());
                std::iter::once(first).chain(rest).take(MAX_BATCH_SIZE).try_for_each(|message| {
                    match &*message? {
                        [BEGINNING, height @ ..] => {
                            *pending_count = pending_count.saturating_sub(1);
                            batch.claimed_height =
                                height.try_into().ok().map(u64::from_be_bytes).filter(|_| request.is_none());
                            Ok(())
                        }
                        [HEARTBEAT..=u8::MAX, ..] => Ok(()),
                        _ if *pending_count > 0 => Ok(()),
                        bytes => batch.add_certificate(Certificate::decode(bytes)?, request),
                    }
                })
            }
            Channel::Events(body, decoder) => {
                let frame = (body.frame().await)
                    .ok_or_else(EndpointError::from_closed_stream)?
                    .map_err(|error| EndpointError::from_transport(&error))?;
                let mut result = Ok(());
                let decoding = decoder.decode_chunk(&frame.into_data().unwrap_or_default(), |data| {
                    if result.is_ok() {
                        let certificate = Certificate::parse(data, anchor).map_err(EndpointError::from);
                        result =
                            certificate.and_then(|certificate| batch.add_certificate(certificate, request));
                    }
                });
                result.and(decoding.map_err(|_| EndpointError::TooLarge { limit: MAX_EVENT_SIZE }))
            }
        };
        match result {
            Err(error) if batch.certificates.is_empty() => return Err(error),
            result => self.error = result.err(),
        }
        Ok(batch)
    }
}

impl Batch {
    /// Adds `certificate` if `request` asks for it, and advances that.
    fn add_certificate(
        &mut self,
        certificate: Certificate,
        request: &mut Option<StreamRequest>,
    ) -> Result<(), EndpointError> {
        let Some(StreamRequest { from, min_interval }) = request else { return Ok(()) };
        match min_interval {
            None => check_height(&certificate, *from)?,
            // A server before release 0.4.0 ignores `min_height`.
            Some(_) if certificate.body.height < *from => return Ok(()),
            Some(_) => self.certificates.clear(),
        }
        *from = certificate.body.height.saturating_add(1);
        self.certificates.push(certificate);
        Ok(())
    }
}
