//! The kinds of messages, by their first byte: for the metrics, and for the choice of a lane.

use pelagic_types::identifiers::PeerId;
use pelagic_types::message::{Lane, Message, SegmentMessage};

use crate::TransportEvent;

/// Precedes a Background message that travels on the Certification lane (T18).
const BACKGROUND_TAG: u8 = 0xf5;

/// The values of the label `kind`.
pub(crate) const KIND_NAMES: [&str; 14] = [
    "agreement",
    "ceremony",
    "inventory",
    "poll",
    "status",
    "request",
    "response",
    "freshness",
    "segment",
    "probe",
    "answer",
    "acknowledgement",
    "report",
    "other",
];

/// Returns the index in [`KIND_NAMES`] of the kind of `message`.
pub(crate) fn classify_message(message: &[u8]) -> usize {
    match message.strip_prefix(&[BACKGROUND_TAG]).unwrap_or(message).first() {
        Some(0 | 10 | 11 | 13..=15 | 0xe0..=0xe3) => 0,
        Some(&tag @ 1..=6) => tag.into(),
        Some(7) => 6,
        Some(8 | 9) => 7,
        Some(12) => 8,
        Some(0xfd) => 9,
        Some(0xfe) => 10,
        Some(0xf8) => 11,
        Some(0xfc) => 12,
        _ => 13,
    }
}

/// Returns whether finality may wait for `message`.
pub(crate) fn is_agreement_message(message: &[u8]) -> bool {
    classify_message(message) == 0
}

/// Returns the Background message `payload` as one of the Certification lane, if it fits that, only an admitted sender's is
/// handled, and its answer needs no stream.
pub(crate) fn wrap_background_message(payload: &[u8]) -> Option<Vec<u8>> {
    let is_between_members = || match Message::decode(payload) {
        Ok(Message::Ceremony(_)) => true,
        Ok(Message::Segment(message)) => !matches!(*message, SegmentMessage::LeaverTally { .. }),
        Ok(Message::Request(request)) => request.is_peer_specific(),
        _ => false,
    };
    (payload.len() < Lane::Certification.get_message_limit() && is_between_members())
        .then(|| [&[BACKGROUND_TAG], payload].concat())
}

/// Returns the event for `payload`, which has arrived from `peer` on `lane`.
pub(crate) fn create_message_event(peer: PeerId, lane: Lane, mut payload: Vec<u8>) -> TransportEvent {
    if lane == Lane::Certification && matches!(payload[..], [BACKGROUND_TAG, _, ..]) {
        payload.remove(0);
        return TransportEvent::Message { peer, lane: Lane::Background, payload };
    }
    TransportEvent::Message { peer, lane, payload }
}

#[cfg(test)]
mod tests {
    use pelagic_types::bytes::{Bytes, Hash};
    use pelagic_types::identifiers::{CeremonyId, Height};
    use pelagic_types::message::{Challenge, Contribution, Inventory, Request};
    use pelagic_types::statement::Ticket;
    use pelagic_types::tally::Tally;

    use super::*;

    #[test]
    fn names_each_kind_and_wraps_only_the_small_messages_between_members() {
        let create_proposal = |size| SegmentMessage::Proposal {
            segment: 0,
            manifest: vec![0; size],
            tallies: None,
            sharing: Hash::ZERO,
        };
        let tally = Tally { scores: Vec::new(), signature: Ticket(Bytes([0; 48])) };
        let cases: [(Message, _, _); 12] = [
            (Message::OutcomeRequest(Vec::new()), "agreement", false),
            (Message::LateVote { height: Height(1) }, "agreement", false),
            (Contribution::default().into(), "ceremony", true),
            (Message::Inventory(Inventory::default()), "inventory", false),
            (Message::Poll { nonce: Bytes([0; 16]) }, "poll", false),
            (Message::Request(Request::Contribution(CeremonyId::default())), "request", true),
            (Message::Request(Request::Dealing(Hash::ZERO)), "request", false),
            (Message::Refusal(Request::GenesisSeal), "response", false),
            (Message::Challenge(Challenge { nonce: Hash::ZERO, next_height: Height(1) }), "freshness", false),
            (SegmentMessage::LeaverTally { epoch: 0, tally }.into(), "segment", false),
            (create_proposal(8000).into(), "segment", true),
            (create_proposal(8192).into(), "segment", false),
        ];
        for (message, expected_name, expected_wrapping) in cases {
            let (payload, wrapped) = (message.encode(), wrap_background_message(&message.encode()));
            assert_eq!(wrapped.is_some(), expected_wrapping, "{expected_name}");
            assert_eq!(KIND_NAMES[classify_message(wrapped.as_ref().unwrap_or(&payload))], expected_name);
            if let Some(wrapped) = wrapped {
                let event = create_message_event(PeerId([0; 32]), Lane::Certification, wrapped);
                assert!(matches!(
                    event,
                    TransportEvent::Message { lane: Lane::Background, payload: unwrapped, .. } if unwrapped == payload
                ));
            }
        }
    }
}
