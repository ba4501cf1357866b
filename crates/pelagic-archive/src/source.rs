//! One server or directory.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use bytes::Bytes;
use pelagic_client::{Endpoint, EndpointError, InvalidEndpoint};
use pelagic_files::{Disk, FileError};

/// How long a server may send nothing.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(5);
/// How long one file may take, with its retries. A chunk has at most 380 KiB.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(60);
/// The pause after a server has refused a request because of a limit.
const OVERLOAD_PAUSE: Duration = Duration::from_millis(250);
const MAX_FILE_SIZE: u64 = 4 << 20;

/// Where segments come from.
#[derive(Clone, Debug)]
pub enum Source {
    /// A node, a relay, or any server of an export.
    Server(Endpoint),
    /// An export.
    Directory(PathBuf),
}

/// Why a source has not supplied a file.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum SourceError {
    #[error(transparent)]
    Server(#[from] EndpointError),
    #[error(transparent)]
    File(#[from] FileError),
    #[error("{0}")]
    InvalidContents(String),
}

impl SourceError {
    /// Returns whether the source works, and only lacks the file.
    pub(crate) fn is_absence(&self) -> bool {
        match self {
            Self::Server(error) => matches!(error, EndpointError::Status { status: 403 | 404 | 503, .. }),
            Self::File(error) => error.is_not_found(),
            Self::InvalidContents(_) => false,
        }
    }
}

impl Source {
    /// Returns the unverified file at `path`, which starts with a slash.
    pub(crate) async fn fetch_file(&self, path: &str) -> Result<Bytes, SourceError> {
        match self {
            Self::Server(endpoint) => {
                let download = tokio::time::timeout(DOWNLOAD_TIMEOUT, download_file(endpoint, path));
                Ok(download.await.map_err(|_| EndpointError::Timeout { timeout: DOWNLOAD_TIMEOUT })??)
            }
            Self::Directory(directory) => {
                let path = directory.join(&path[1..]);
                Ok(run_blocking(move || Disk::REAL.read_file(&path, MAX_FILE_SIZE)).await?.into())
            }
        }
    }
}

async fn download_file(endpoint: &Endpoint, path: &str) -> Result<Bytes, EndpointError> {
    loop {
        match endpoint.download_body(path, "*/*", PROGRESS_TIMEOUT).await {
            Err(EndpointError::Status { status: 429, .. }) => tokio::time::sleep(OVERLOAD_PAUSE).await,
            result => return result,
        }
    }
}

/// Runs `task` on a thread that may block. It never returns once the runtime is stopping.
pub(crate) async fn run_blocking<T: Send + 'static>(task: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(task).await.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        Err(Err(_)) => std::future::pending().await,
    }
}

impl FromStr for Source {
    type Err = InvalidEndpoint;

    fn from_str(text: &str) -> Result<Self, InvalidEndpoint> {
        if text.contains("://") { text.parse().map(Self::Server) } else { Ok(Self::Directory(text.into())) }
    }
}

impl fmt::Display for Source {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Server(endpoint) => endpoint.fmt(formatter),
            Self::Directory(directory) => directory.display().fmt(formatter),
        }
    }
}
