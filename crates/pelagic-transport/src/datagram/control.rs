//! The transport's own messages. They travel like the protocol's, whose first byte is a small variant index.

use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum Control {
    /// Asks for an answer on the same medium. `sent_at_us` is on the sender's clock.
    Probe { sent_at_us: u64 } = 0xfd,
    /// Echoes a probe.
    Answer { sent_at_us: u64 } = 0xfe,
    /// The sender may be losing datagrams, and asks for a fallback to the stream.
    Fallback = 0xff,
}

impl Control {
    pub(crate) fn encode(self) -> Vec<u8> {
        borsh::to_vec(&self).expect("writing to a Vec is infallible")
    }

    /// Returns `None` for a message of the protocol.
    pub(crate) fn decode(message: &[u8]) -> Option<Self> {
        matches!(message, [0xfd..=0xff, ..]).then(|| borsh::from_slice(message).ok()).flatten()
    }
}
