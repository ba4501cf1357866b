//! The errors of a client call.

use std::path::PathBuf;
use std::time::Duration;

use crate::{Endpoint, EndpointError};

/// The longest interval of [`Client::watch_latest`](crate::Client::watch_latest).
pub const MAX_MIN_INTERVAL: Duration = Duration::from_secs(3600);

/// Why a client call failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents its fields")]
pub enum ClientError {
    /// The client was given no endpoint.
    #[error("at least one endpoint is required")]
    NoEndpoints,
    /// The requested height precedes the chain.
    #[error("height {height} is below first_height {first_height}")]
    HeightBelowFirst { height: u64, first_height: u64 },
    /// The interval of a newest-only watcher exceeds [`MAX_MIN_INTERVAL`].
    #[error("min_interval {min_interval:?} exceeds the limit {MAX_MIN_INTERVAL:?}")]
    IntervalTooLong { min_interval: Duration },
    /// No endpoint gave a valid answer.
    #[error("{}", format_failures(failures))]
    AllEndpointsFailed { failures: Vec<(Endpoint, EndpointError)> },
    /// The latest certificate exceeds [`Freshness::max_age`](crate::Freshness::max_age): the chain has
    /// stalled, every endpoint is stale, or the local clock is wrong.
    #[error("latest height {height} is too old: its age {age:?} exceeds max_age {max_age:?}")]
    TooOld { height: u64, age: Duration, max_age: Duration },
    /// A watcher has waited for [`Freshness::max_age`](crate::Freshness::max_age), and the client has verified nothing.
    #[error("no endpoint has served a certificate within max_age {max_age:?}: {}", format_failures(failures))]
    NoCertificate { max_age: Duration, failures: Vec<(Endpoint, EndpointError)> },
    /// The round of the latest certificate is far in the future, so its age is unknown.
    #[error(
        "the round of latest height {height} is due {lead:?} in the future: the local clock is slow, or \
         genesis_time_ms or round_interval_ms is wrong"
    )]
    FutureRound { height: u64, lead: Duration },
    /// The high-water mark cannot be read or stored.
    #[error("high-water mark {path}: {message}")]
    HighWaterMark { path: PathBuf, message: String },
}

impl ClientError {
    /// Returns whether some endpoint sent a forged, stale or malformed answer.
    pub fn is_invalid_response(&self) -> bool {
        self.get_failures().iter().any(|(_, error)| error.is_invalid_response())
    }

    /// Returns whether every endpoint refused the request because of its limits.
    pub fn is_overload(&self) -> bool {
        matches!(self, Self::AllEndpointsFailed { failures } if failures.iter().all(|(_, error)| error.is_overload()))
    }

    /// Returns each endpoint's error, if that is why the call failed.
    pub fn get_failures(&self) -> &[(Endpoint, EndpointError)] {
        match self {
            Self::AllEndpointsFailed { failures } => failures,
            _ => &[],
        }
    }
}

fn format_failures(failures: &[(Endpoint, EndpointError)]) -> String {
    failures.iter().map(|(endpoint, error)| format!("{endpoint}: {error}")).collect::<Vec<_>>().join("; ")
}
