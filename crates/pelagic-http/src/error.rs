//! Error responses.

use bytes::Bytes;
use http_body_util::Full;
use hyper::header::{ALLOW, CONTENT_LENGTH, HeaderValue, RETRY_AFTER};
use hyper::{Response, StatusCode};
use pelagic_history::HistoryError;
use serde_json::json;

use crate::headers::{JSON, NO_STORE, build_response, encode_closing_head};

/// An error response: `{"error": {"code": ..., "message": ...}}`, never cached.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{code}: {message}")]
pub struct ApiError {
    status: StatusCode,
    code: &'static str,
    message: String,
    next_height: Option<u64>,
    /// The hex of the certificates that enclose a skipped round.
    proof: Vec<String>,
}

impl ApiError {
    /// Creates an error with a stable `code` for programs and a `message` for people.
    pub fn new(status: StatusCode, code: &'static str, message: impl Into<String>) -> Self {
        Self { status, code, message: message.into(), next_height: None, proof: Vec::new() }
    }

    /// Creates a 404 error.
    pub fn not_found(code: &'static str, message: impl Into<String>) -> Self {
        Self::new(StatusCode::NOT_FOUND, code, message)
    }

    /// Creates a 503 error.
    pub fn unavailable(code: &'static str, message: impl Into<String>) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, code, message)
    }

    /// Returns the HTTP response.
    pub fn into_response(self) -> Response<Full<Bytes>> {
        let mut response = build_response(JSON, NO_STORE, Full::from(self.encode_body()));
        *response.status_mut() = self.status;
        match self.status {
            StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS => {
                response.headers_mut().insert(RETRY_AFTER, HeaderValue::from_static("1"));
            }
            StatusCode::METHOD_NOT_ALLOWED => {
                response.headers_mut().insert(ALLOW, HeaderValue::from_static("GET, HEAD, OPTIONS"));
            }
            _ => {}
        }
        response
    }

    pub(crate) fn get_status(&self) -> StatusCode {
        self.status
    }

    pub(crate) fn is_catching_up(&self) -> bool {
        self.code == "catching_up"
    }

    pub(crate) fn replace_status(self, status: StatusCode) -> Self {
        Self { status, ..self }
    }

    pub(crate) fn invalid_parameter(message: String) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "invalid_parameter", message)
    }

    pub(crate) fn unknown_path(path: &str) -> Self {
        Self::not_found("unknown_path", format!("path {path:.100} is not part of the API"))
    }

    pub(crate) fn catching_up() -> Self {
        Self::unavailable("catching_up", "the server is catching up")
    }

    pub(crate) fn disk_stalled() -> Self {
        Self::unavailable("disk_stalled", "the file reads of this server hang; check its disk")
    }

    pub(crate) fn history_unavailable(height: u64) -> Self {
        Self::unavailable("history_unavailable", format!("height {height} is final but not yet stored here"))
    }

    pub(crate) fn round_skipped(round: u64, next_height: u64, proof: Vec<String>) -> Self {
        let message = format!("round {round} was skipped; height {next_height} has the next certified round");
        Self { next_height: Some(next_height), proof, ..Self::not_found("round_skipped", message) }
    }

    /// Returns the whole HTTP response, for a connection that closes after it.
    #[cfg_attr(not(feature = "https"), expect(dead_code, reason = "only a TLS handshake ends with one"))]
    pub(crate) fn encode_closing_response(self) -> Vec<u8> {
        let body = self.encode_body();
        let mut response = self.into_response();
        response.headers_mut().insert(CONTENT_LENGTH, body.len().into());
        [encode_closing_head(&response), body.into_bytes()].concat()
    }

    pub(crate) fn encode_body(&self) -> String {
        let mut body = json!({"error": {"code": self.code, "message": self.message}});
        if let Some(next_height) = self.next_height {
            body["error"]["next_height"] = next_height.into();
            body["error"]["proof"] = json!(self.proof);
        }
        body.to_string()
    }
}

impl From<HistoryError> for ApiError {
    fn from(error: HistoryError) -> Self {
        // The cause names local paths, so it goes to the log only.
        tracing::error!(%error, "cannot serve from the history");
        Self::new(StatusCode::INTERNAL_SERVER_ERROR, "storage_error", "the server cannot read its history")
    }
}
