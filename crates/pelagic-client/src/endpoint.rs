//! The URL of a node or relay, and unverified HTTP requests to it.

use std::fmt;
use std::pin::pin;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Empty};
use hyper::body::Incoming;
use hyper::header::{ACCEPT, AUTHORIZATION, CONTENT_TYPE, USER_AGENT};
use hyper::{HeaderMap, Request, Response, StatusCode};
use hyper_util::client::legacy;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use serde::Deserialize;
use tokio::time::Instant;

use crate::base_url::BaseUrl;
use crate::connector::{Connector, create_connector};
use crate::running_clock::MAX_TIMER_DELAY;
use crate::tcp_connector::{AddressFilter, TcpConnector};
use crate::{EndpointError, InvalidEndpoint, estimate_decoded_size};

/// Holds any page of certificates, and any epoch document.
const MAX_RESPONSE_SIZE: usize = 4 << 20;
/// Holds the decoded epoch document of 1,000 members.
pub const MAX_DECODED_SIZE: usize = 16 << 20;
const MAX_ERROR_SIZE: usize = 4096;
/// The number of bytes that restart the timeout of a download. A trickle of fewer does not hold it open.
const PROGRESS_SIZE: usize = 4096;
/// Shorter than the server's header timeout, so that a request never races with its close.
const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// The error codes of the API. Any other text of a server may quote the credentials, in any encoding.
const API_ERROR_CODES: &[&str] = &[
    "behind_min_height",
    "below_first_height",
    "catching_up",
    "history_unavailable",
    "invalid_parameter",
    "method_not_allowed",
    "no_certificate",
    "no_report",
    "not_final",
    "operators_only",
    "rate_limited",
    "report_pending",
    "round_pending",
    "round_skipped",
    "storage_error",
    "tls_required",
    "too_many_connections",
    "unknown_epoch",
    "unknown_evidence",
    "unknown_path",
    "unknown_segment",
    "upstream_unavailable",
    "upstreams_lost",
];

/// The base URL of a node or relay, with a connection pool that its clones share.
///
/// A `USER:PASSWORD@` in the URL is sent as Basic authentication. `Display` and `Debug` omit it.
#[derive(Clone)]
pub struct Endpoint {
    base_url: Arc<BaseUrl>,
    address_filter: Option<AddressFilter>,
    source_address: Option<std::net::Ipv4Addr>,
    pool: Arc<legacy::Client<Connector, Empty<Bytes>>>,
}

#[derive(Default, Deserialize)]
struct ErrorDocument {
    error: ErrorDetails,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct ErrorDetails {
    code: String,
    message: String,
    next_height: Option<u64>,
    /// For `round_skipped`, the hex of the certificates that enclose the round.
    pub(crate) proof: Vec<String>,
    #[serde(skip)]
    status: u16,
}

impl ErrorDetails {
    /// Removes the text that could quote credentials (Q6).
    fn omit_server_text(&mut self) {
        if !API_ERROR_CODES.contains(&self.code.as_str()) {
            self.code.clear();
        }
        if !self.message.is_empty() {
            self.message = "[omitted, because the URL has credentials]".into();
        }
    }
}

impl From<ErrorDetails> for EndpointError {
    fn from(ErrorDetails { status, code, message, next_height, .. }: ErrorDetails) -> Self {
        Self::Status { status, code, message, next_height }
    }
}

impl Endpoint {
    fn new(
        base_url: Arc<BaseUrl>,
        address_filter: Option<AddressFilter>,
        source_address: Option<std::net::Ipv4Addr>,
    ) -> Self {
        let pool = legacy::Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(POOL_IDLE_TIMEOUT)
            .build(create_connector(
                &base_url.text,
                TcpConnector::new(address_filter.clone(), source_address),
            ));
        Self { base_url, address_filter, source_address, pool: Arc::new(pool) }
    }

    /// Returns the same endpoint with connections of its own, for use on another async runtime.
    pub fn clone_with_new_pool(&self) -> Self {
        Self::new(Arc::clone(&self.base_url), self.address_filter.clone(), self.source_address)
    }

    /// Returns the same endpoint, which connects only while every address of its host `is_allowed`.
    pub fn restrict_addresses(
        self,
        is_allowed: impl Fn(std::net::IpAddr) -> bool + Send + Sync + 'static,
    ) -> Self {
        Self::new(self.base_url, Some(Arc::new(is_allowed)), self.source_address)
    }

    /// Returns the same endpoint, which connects only over IPv4, from `source_address`.
    pub fn bind_source_address(self, source_address: std::net::Ipv4Addr) -> Self {
        Self::new(self.base_url, self.address_filter, Some(source_address))
    }

    /// Returns the secret value of the `Authorization` header, if the URL has credentials.
    pub fn get_authorization(&self) -> Option<&str> {
        self.base_url.authorization.as_ref()?.to_str().ok()
    }

    /// Fetches the JSON document at `path`, such as `/v1/status`. Nothing in it is verified.
    ///
    /// `timeout` limits the wait for the response, and for each further 4 KiB of it.
    pub async fn fetch_json(
        &self,
        path: &str,
        timeout: Duration,
    ) -> Result<serde_json::Value, EndpointError> {
        self.fetch_json_with_limit(path, timeout, MAX_DECODED_SIZE).await
    }

    /// Like [`Self::fetch_json`], but refuses a document whose [`estimate_decoded_size`] exceeds `limit`.
    pub async fn fetch_json_with_limit(
        &self,
        path: &str,
        timeout: Duration,
        limit: usize,
    ) -> Result<serde_json::Value, EndpointError> {
        let body = self.download_body(path, "application/json", timeout).await?;
        if estimate_decoded_size(&body) > limit {
            return Err(EndpointError::TooLarge { limit });
        }
        let document: serde_json::Value =
            serde_json::from_slice(&body).map_err(EndpointError::from_malformed)?;
        // Some gateways send their errors with status 200.
        match document.get("error") {
            Some(_) => Err(self.parse_error(StatusCode::OK, &body).into()),
            None => Ok(document),
        }
    }

    /// Fetches the body at `path`, with no timeout. Nothing in it is verified.
    pub async fn fetch_body(&self, path: &str, media_type: &'static str) -> Result<Bytes, EndpointError> {
        self.download_body(path, media_type, Duration::MAX).await
    }

    /// Fetches the body at `path`, unless it makes no progress for `timeout` (Q7).
    pub async fn download_body(
        &self,
        path: &str,
        media_type: &'static str,
        timeout: Duration,
    ) -> Result<Bytes, EndpointError> {
        let body = run_with_timeout(timeout, self.open_body(path, media_type)).await?;
        collect_body(body, MAX_RESPONSE_SIZE, timeout).await
    }

    /// Sends a request, and returns the unread body of a 200 response.
    pub(crate) async fn open_body(
        &self,
        path: &str,
        media_type: &'static str,
    ) -> Result<Incoming, EndpointError> {
        Ok(self.check_response(self.send_request(path, media_type, HeaderMap::new()).await?).await??)
    }

    /// Fetches the JSON body at `path`, or the details of an error response, with no timeout.
    pub(crate) async fn fetch_outcome(
        &self,
        path: &str,
    ) -> Result<Result<Bytes, ErrorDetails>, EndpointError> {
        match self
            .check_response(self.send_request(path, "application/json", HeaderMap::new()).await?)
            .await?
        {
            Ok(body) => collect_body(body, MAX_RESPONSE_SIZE, Duration::MAX).await.map(Ok),
            Err(details) => Ok(Err(details)),
        }
    }

    pub(crate) async fn send_request(
        &self,
        path: &str,
        media_type: &'static str,
        headers: HeaderMap,
    ) -> Result<Response<Incoming>, EndpointError> {
        #[cfg(feature = "https")]
        crate::connector::check_root_certificates(&self.base_url.text)?;
        let mut request = Request::get(format!("{}{path}", self.base_url.text))
            .header(ACCEPT, media_type)
            .header(USER_AGENT, concat!("pelagic-client/", env!("CARGO_PKG_VERSION")))
            .body(Empty::new())
            .map_err(|error| EndpointError::from_transport(&error))?;
        request.headers_mut().extend(self.base_url.authorization.clone().map(|value| (AUTHORIZATION, value)));
        request.headers_mut().extend(headers);
        self.pool.request(request).await.map_err(|error| EndpointError::from_transport(&error))
    }

    /// Returns the unread body of a 200 `response`, or the details of an error response.
    pub(crate) async fn check_response(
        &self,
        response: Response<Incoming>,
    ) -> Result<Result<Incoming, ErrorDetails>, EndpointError> {
        let status = response.status();
        if status == StatusCode::OK {
            // A maintenance page or a captive portal is an outage, and no answer of the endpoint.
            if response
                .headers()
                .get(CONTENT_TYPE)
                .is_some_and(|value| value.as_bytes().starts_with(b"text/html"))
            {
                return Err(EndpointError::Connection { message: "the response is an HTML page".into() });
            }
            return Ok(Ok(response.into_body()));
        }
        // A proxy's error page is not JSON, and has only a status to report.
        let body =
            collect_body(response.into_body(), MAX_ERROR_SIZE, Duration::MAX).await.unwrap_or_default();
        Ok(Err(self.parse_error(status, &body)))
    }

    fn parse_error(&self, status: StatusCode, body: &[u8]) -> ErrorDetails {
        let mut details = serde_json::from_slice::<ErrorDocument>(body).unwrap_or_default().error;
        if self.base_url.authorization.is_some() {
            details.omit_server_text();
        }
        ErrorDetails { status: status.as_u16(), ..details }
    }
}

impl FromStr for Endpoint {
    type Err = InvalidEndpoint;

    fn from_str(url: &str) -> Result<Self, InvalidEndpoint> {
        Ok(Self::new(Arc::new(url.parse()?), None, None))
    }
}

impl fmt::Display for Endpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.base_url.text)
    }
}

impl fmt::Debug for Endpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// If the process is paused when `timeout` ends, it is extended once: the response may be waiting in the socket.
pub(crate) async fn run_with_timeout<T>(
    timeout: Duration,
    request: impl Future<Output = Result<T, EndpointError>>,
) -> Result<T, EndpointError> {
    let (mut request, start) = (pin!(request), Instant::now());
    let mut result = tokio::time::timeout(timeout, &mut request).await;
    if result.is_err() && start.elapsed().saturating_sub(timeout) > MAX_TIMER_DELAY {
        result = tokio::time::timeout(timeout, request).await;
    }
    result.map_err(|_| EndpointError::Timeout { timeout })?
}

/// Reads at most `limit` bytes. Each [`PROGRESS_SIZE`] of them must arrive within `timeout`.
async fn collect_body(mut body: Incoming, limit: usize, timeout: Duration) -> Result<Bytes, EndpointError> {
    let mut bytes = Vec::new();
    while run_with_timeout(timeout, read_part(&mut body, &mut bytes, limit)).await? {}
    Ok(bytes.into())
}

/// Appends at least [`PROGRESS_SIZE`] bytes of `body`. It returns `false` if the body ends first.
async fn read_part(body: &mut Incoming, bytes: &mut Vec<u8>, limit: usize) -> Result<bool, EndpointError> {
    let target_size = bytes.len() + PROGRESS_SIZE;
    while bytes.len() < target_size {
        let Some(frame) = body.frame().await else { return Ok(false) };
        let data =
            frame.map_err(|error| EndpointError::from_transport(&error))?.into_data().unwrap_or_default();
        if bytes.len() + data.len() > limit {
            return Err(EndpointError::TooLarge { limit });
        }
        crate::download_meter::record_received_size(data.len());
        bytes.extend_from_slice(&data);
    }
    Ok(true)
}
