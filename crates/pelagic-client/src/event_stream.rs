//! One endpoint's stream of unverified certificates at consecutive heights.

use std::time::Duration;

use http_body_util::BodyExt;
use hyper::body::Incoming;
use pelagic_certificate::{Certificate, TrustAnchor};

use crate::endpoint::run_with_timeout;
use crate::events::MAX_EVENT_SIZE;
use crate::verifier::check_height;
use crate::{Endpoint, EndpointError, EventDecoder};

pub(crate) struct EventStream {
    body: Incoming,
    decoder: EventDecoder,
    next_height: u64,
    /// Ends the stream after the certificates that preceded it.
    error: Option<EndpointError>,
}

impl EventStream {
    pub(crate) async fn open(endpoint: &Endpoint, from: u64) -> Result<Self, EndpointError> {
        let body =
            endpoint.open_body(&format!("/v1/certificates/stream?from={from}"), "text/event-stream").await?;
        Ok(Self { body, decoder: EventDecoder::default(), next_height: from, error: None })
    }

    /// Returns the next certificates, or none if the stream carries only heartbeats for `timeout`.
    pub(crate) async fn read_certificates(
        &mut self,
        anchor: &TrustAnchor,
        timeout: Duration,
    ) -> Result<Vec<Certificate>, EndpointError> {
        let (mut certificates, mut has_heartbeat) = (Vec::new(), false);
        let read_chunks = async {
            while certificates.is_empty() {
                self.read_chunk(anchor, &mut certificates).await?;
                has_heartbeat = true;
            }
            Ok(())
        };
        match run_with_timeout(timeout, read_chunks).await {
            Err(EndpointError::Timeout { .. }) if has_heartbeat => Ok(Vec::new()),
            result => result.map(|()| certificates),
        }
    }

    async fn read_chunk(
        &mut self,
        anchor: &TrustAnchor,
        certificates: &mut Vec<Certificate>,
    ) -> Result<(), EndpointError> {
        self.error.take().map_or(Ok(()), Err)?;
        // A flood of comments keeps the body ready, and would starve the timeout and other tasks.
        tokio::task::coop::consume_budget().await;
        let frame = (self.body.frame().await)
            .ok_or_else(|| EndpointError::Connection { message: "the server closed the stream".into() })?
            .map_err(|error| EndpointError::from_transport(&error))?;
        let mut add_certificate = |data: &[u8]| {
            let certificate = Certificate::parse(data, anchor)?;
            check_height(&certificate, self.next_height)?;
            self.next_height = self.next_height.saturating_add(1);
            certificates.push(certificate);
            Ok(())
        };
        let result = self.decoder.decode_chunk(&frame.into_data().unwrap_or_default(), |data| {
            if self.error.is_none() {
                self.error = add_certificate(data).err();
            }
        });
        if result.is_err() {
            self.error.get_or_insert(EndpointError::TooLarge { limit: MAX_EVENT_SIZE });
        }
        Ok(())
    }
}
