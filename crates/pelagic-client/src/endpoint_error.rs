//! The errors of one endpoint.

use std::error::Error;
use std::time::Duration;

use pelagic_certificate::CertificateError;

fn select_hint(status: u16, code: &str) -> &'static str {
    match (status, code) {
        (401, _) => "; the USER:PASSWORD@ of the URL is missing or wrong",
        (_, "unknown_path") => "; an endpoint is a base URL, without /v1",
        _ => "",
    }
}

/// Why one endpoint gave no valid answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents its fields")]
pub enum EndpointError {
    /// The connection failed or ended early.
    #[error("{message}")]
    Connection { message: String },
    /// The endpoint needs TLS, and the root store is empty.
    #[error("no TLS root certificate was found; install the system's, or set SSL_CERT_FILE to a PEM file")]
    NoRootCertificates,
    /// The endpoint did not answer in time.
    #[error("no answer within {timeout:?}")]
    Timeout { timeout: Duration },
    /// The endpoint answered with an error. Its text is untrusted, so it is displayed escaped.
    #[error("status {status}, code {code:?}: {message:?}{}", select_hint(*status, code))]
    Status { status: u16, code: String, message: String, next_height: Option<u64> },
    /// The response exceeds the size of any valid one.
    #[error("response exceeds {limit} bytes")]
    TooLarge { limit: usize },
    /// The response is not in the format of the API.
    #[error("response is malformed: {message}")]
    Malformed { message: String },
    /// A certificate is malformed or forged.
    #[error(transparent)]
    InvalidCertificate(#[from] CertificateError),
    /// A certificate is not the one requested.
    #[error("received height {height}; expected height {expected}")]
    UnexpectedHeight { height: u64, expected: u64 },
    /// The certificates contradict the endpoint's answer about a round.
    #[error("the answer about round {round} is contradicted by a certificate of round {certified_round}")]
    UnexpectedRound { round: u64, certified_round: u64 },
    /// The answer implies a latest height below one that the client has verified.
    #[error("answer is stale: it lacks height {height}, but the high-water mark is {high_water_mark}")]
    Stale { height: u64, high_water_mark: u64 },
}

impl EndpointError {
    /// Returns whether the endpoint sent a forged, stale or malformed answer.
    pub fn is_invalid_response(&self) -> bool {
        !matches!(
            self,
            Self::Connection { .. } | Self::NoRootCertificates | Self::Timeout { .. } | Self::Status { .. }
        )
    }

    /// Returns whether the endpoint refused the request because of its limits.
    pub fn is_overload(&self) -> bool {
        matches!(self, Self::Status { status, code, .. } if *status == 429 || code == "too_many_connections")
    }

    /// Returns the API error code, if the endpoint answered with one.
    pub fn get_code(&self) -> Option<&str> {
        match self {
            Self::Status { code, .. } => Some(code),
            _ => None,
        }
    }

    /// Describes a transport error by its root cause.
    pub(crate) fn from_transport(error: &dyn Error) -> Self {
        let cause = std::iter::successors(Some(error), |&error| error.source()).last().unwrap_or(error);
        Self::Connection { message: cause.to_string() }
    }

    pub(crate) fn from_closed_stream() -> Self {
        Self::Connection { message: "the server closed the stream".into() }
    }

    pub(crate) fn from_malformed(error: impl ToString) -> Self {
        Self::Malformed { message: error.to_string() }
    }
}
