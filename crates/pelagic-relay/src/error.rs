//! Why a relay stops.

use std::io;
use std::net::SocketAddr;

use pelagic_client::ClientError;
use pelagic_history::HistoryError;

/// Why a relay did not start, or stopped.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents its fields")]
pub enum RelayError {
    /// The history cannot be opened or written.
    #[error(transparent)]
    History(#[from] HistoryError),
    /// The upstreams are invalid.
    #[error(transparent)]
    Client(#[from] ClientError),
    /// The listening address is unavailable.
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: SocketAddr, cause: io::Error },
    /// The process cannot hold `max_connections`.
    #[error("max_connections {max_connections} does not fit the file descriptor limit {descriptor_limit}")]
    TooFewDescriptors { max_connections: usize, descriptor_limit: u64 },
    /// The operating system refused a resource.
    #[error("cannot start the relay: {0}")]
    Start(io::Error),
}
