//! Transport errors.

use std::io;

use pelagic_types::identifiers::PeerId;

use super::session::announcement::{HANDSHAKE_VERSION, Version};

/// Why a connection failed or was closed.
#[derive(Debug, thiserror::Error)]
pub(crate) enum TransportError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("preamble {preamble:02x?} is not of this protocol")]
    Preamble { preamble: [u8; 6] },
    #[error(
        "the peer has handshake version {version} (pelagic 0.1 has 2), and this node has {HANDSHAKE_VERSION}"
    )]
    HandshakeVersion { version: u8 },
    #[error("the peer runs pelagic {remote}, and this node runs pelagic {local}")]
    WireVersion { remote: Version, local: Version },
    #[error(
        "another process runs with this validator's identity_file; only the one at the listed address continues"
    )]
    DuplicateIdentity,
    #[error(
        "a second process with transport_key {peer_id} was refused, because the connected one still answers"
    )]
    SecondProcess { peer_id: PeerId },
    #[error("the peer's announcement is malformed")]
    Announcement,
    #[error("the handshake failed ({0}); the peer may use another genesis file")]
    Handshake(snow::Error),
    #[error("the address answers with transport_key {peer_id}")]
    UnexpectedPeer { peer_id: PeerId },
    #[error("Noise error: {0}")]
    Noise(snow::Error),
    #[error("record_size {record_size} is out of range")]
    RecordSize { record_size: usize },
    #[error("a record does not match the size of its message")]
    RecordBoundary,
    #[error("message_size {message_size} exceeds the limit of {max_message_size} bytes")]
    MessageSize { message_size: usize, max_message_size: usize },
}

impl From<snow::Error> for TransportError {
    fn from(error: snow::Error) -> Self {
        Self::Noise(error)
    }
}

impl TransportError {
    pub(super) fn create_timeout() -> Self {
        Self::Io(io::ErrorKind::TimedOut.into())
    }

    /// Returns whether the network, rather than the remote process, may be the cause.
    pub(super) fn is_network_failure(&self) -> bool {
        use io::ErrorKind::{HostUnreachable, NetworkDown, NetworkUnreachable, TimedOut};
        matches!(self, Self::Io(error)
            if matches!(error.kind(), TimedOut | HostUnreachable | NetworkUnreachable | NetworkDown))
    }
}
