//! The two wire formats of a stream.

use crate::batch::{Encoding, write_binary_message};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Framing {
    Events,
    WebSocket,
}

/// A message without a certificate. Its value is its first byte on a WebSocket.
#[derive(Clone, Copy)]
pub(super) enum Notice {
    Heartbeat = 128,
    Subscribed = 129,
}

/// Why the server ends a stream. Only a WebSocket can carry the cause.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Closure {
    pub(super) code: u16,
    pub(super) reason: String,
}

impl Closure {
    pub(super) const GOING_AWAY: u16 = 1001;
    pub(super) const POLICY_VIOLATION: u16 = 1008;
    pub(super) const TRY_AGAIN_LATER: u16 = 1013;

    pub(super) fn new(code: u16, reason: impl Into<String>) -> Self {
        Self { code, reason: reason.into() }
    }
}

impl Framing {
    pub(super) fn get_encoding(self) -> Encoding {
        match self {
            Self::Events => Encoding::Event,
            Self::WebSocket => Encoding::Message,
        }
    }

    /// Returns the most certificates in one write, which then fits an empty send buffer.
    pub(super) fn get_max_batch_size(self) -> u64 {
        match self {
            Self::Events => 16,
            Self::WebSocket => 64,
        }
    }

    pub(super) fn write_notice(self, notice: Notice, final_height: Option<u64>, output: &mut Vec<u8>) {
        match self {
            // A comment. Proxies and some clients deliver the headers only with the first bytes of the body.
            Self::Events => output.extend_from_slice(b":\n\n"),
            Self::WebSocket => {
                let height = final_height.into_iter().flat_map(u64::to_be_bytes);
                write_binary_message(&Vec::from_iter([notice as u8].into_iter().chain(height)), output);
            }
        }
    }
}
