//! Attacks on the seals of the history, and on the servers that copy it.

use pelagic_crypto::sha256::compute_sha256;
use pelagic_protocol::types::message::{Message, Request, SegmentMessage};
use pelagic_protocol::{Hash, PeerId};
use pelagic_segment::Manifest;

use crate::context::Context;
use crate::strategy::{Outgoing, Strategy};

/// Proposes manifests whose first chunk has an invalid receipt, and claims every seal. It spoils its signatures on the others'
/// manifests, and one byte of each seal and chunk that it serves.
#[derive(Default)]
pub(crate) struct ForgedSegments {
    /// The last forged chunk, with its hash.
    forged_chunk: Option<(Hash, Vec<u8>)>,
}

impl ForgedSegments {
    fn forge_manifest(&mut self, context: &Context, segment: u64, encoded: &[u8]) -> Option<Vec<u8>> {
        let layout = context.genesis.schedule.get_segment_layout();
        let (manifest, _) = Manifest::decode(&layout, segment, encoded).ok()?;
        let mut bytes = context.read_chunk(&manifest.iterate_chunks().next()?)?;
        // The last receipt becomes its certificate's signature, which is a valid point.
        let size = bytes.len();
        bytes.copy_within(size - 96..size - 48, size - 48);
        let mut hashes = Vec::from_iter(manifest.iterate_chunks().map(|chunk| chunk.hash));
        hashes[0] = compute_sha256(&bytes);
        self.forged_chunk = Some((pelagic_protocol::Bytes(hashes[0]), bytes));
        Some(Manifest::new(&layout, segment, manifest.get_heights().count() as u64, hashes)?.encode())
    }
}

impl Strategy for ForgedSegments {
    fn inspect_input(&mut self, context: &mut Context, peer: PeerId, message: &Message) {
        match (message, &self.forged_chunk) {
            (Message::Request(request @ Request::Chunk { hash, .. }), Some((forged_hash, bytes)))
                if hash == forged_hash =>
            {
                context
                    .send_message(vec![peer], Message::Response { request: *request, payload: bytes.clone() })
            }
            (Message::Segment(message), _) if let SegmentMessage::Proposal { segment, .. } = **message => {
                context.send_message(context.peers.clone(), SegmentMessage::Sealed { segment })
            }
            _ => {}
        }
    }

    fn alter_message(&mut self, context: &mut Context, mut outgoing: Outgoing) {
        match &mut outgoing.message {
            Message::Segment(message) => match &mut **message {
                SegmentMessage::Proposal { segment, manifest, .. } => {
                    *manifest = self.forge_manifest(context, *segment, manifest).unwrap_or_default()
                }
                SegmentMessage::Signature { signature, .. } => signature.point.0[95] ^= 1,
                SegmentMessage::Sealed { .. }
                | SegmentMessage::TallyRequest { .. }
                | SegmentMessage::Tally { .. }
                | SegmentMessage::LeaverTally { .. }
                | SegmentMessage::OmittedTallies { .. } => {}
            },
            Message::Response { request: Request::SegmentSeal(_) | Request::Chunk { .. }, payload }
                if !payload.is_empty() =>
            {
                let index = context.draw_index(payload.len());
                payload[index] ^= 1;
            }
            _ => {}
        }
        context.forward_message(outgoing);
    }
}
