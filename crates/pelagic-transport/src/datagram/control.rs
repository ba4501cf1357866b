//! The transport's own messages. They travel like the protocol's, whose first byte is a small variant index.

use borsh::{BorshDeserialize, BorshSerialize};
use pelagic_types::identifiers::PeerId;

use crate::duplicates::DuplicateProof;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum Control {
    /// A stream's first message: the sender has kept the session of the last one, so it has lost no message (T14).
    Resumed = 0xf6,
    /// A stream's last message: the sender keeps its session.
    Idle = 0xf7,
    /// The message with this `id` has arrived in datagrams.
    Acknowledgement { id: u32 } = 0xf8,
    /// The sender has noticed a lost datagram. Only a collector receives enough of them to notice a low rate.
    Loss = 0xf9,
    /// On a stream: asks for a proof for the process `instance_id`, which has the recipient's identity (T12).
    Challenge { instance_id: u64 } = 0xfa,
    /// On a stream: the answer to a challenge, or such an answer that the sender passes on.
    Proof(DuplicateProof) = 0xfb,
    /// `peer` has answered no probe of the sender, so the recipient should probe it now.
    Suspect { peer: PeerId } = 0xfc,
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

    /// Returns whether `message` is a probe or its answer, neither of which keeps a stream open (T14).
    pub(crate) fn is_probing(message: &[u8]) -> bool {
        matches!(Self::decode(message), Some(Self::Probe { .. } | Self::Answer { .. }))
    }

    /// Returns `None` for a message of the protocol.
    pub(crate) fn decode(message: &[u8]) -> Option<Self> {
        matches!(message, [0xf0..=0xff, ..]).then(|| borsh::from_slice(message).ok()).flatten()
    }
}
