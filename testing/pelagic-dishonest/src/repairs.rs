//! Attacks on the repair of a lost share.

use std::collections::BTreeMap;

use pelagic_crypto::g1::{G1Affine, G1Projective};
use pelagic_crypto::scalar::Scalar;
use pelagic_dkg::{MaskCommitments, RepairAnswer, RepairRequest};
use pelagic_protocol::types::message::{CeremonyMessage, Message};
use pelagic_protocol::{Bytes, Hash, PeerId};

use crate::context::{Context, trim_map};
use crate::strategy::{Outgoing, Strategy};

/// Adds one to each summand, and explains that in an audit by a false commitment to a random mask.
#[derive(Default)]
pub(crate) struct ForgedSummands {
    requests: BTreeMap<Hash, RepairRequest>,
}

/// Returns `commitments` with the point of one mask moved so that the summand is larger by one.
fn forge_commitments(
    context: &mut Context,
    request: &RepairRequest,
    MaskCommitments { helper, mut points, .. }: MaskCommitments,
) -> Option<MaskCommitments> {
    let position = context.draw_index(points.len());
    let peer = Some(request.helpers[position]).filter(|peer| *peer != helper).unwrap_or(request.receiver);
    let offset =
        G1Projective::multiply_generator_vartime(&if helper < peer { Scalar::ONE } else { -Scalar::ONE });
    let point = G1Projective::from(G1Affine::from_compressed(&points[position]).ok()?);
    points[position] = (point + offset).to_affine().to_compressed();
    let key = context.load_share_key(Bytes(request.root))?;
    Some(MaskCommitments::create(&request.compute_id(), helper, points, &key))
}

impl Strategy for ForgedSummands {
    fn inspect_input(&mut self, _: &mut Context, _: PeerId, message: &Message) {
        if let Message::Ceremony(CeremonyMessage::RepairQuery { request, .. }) = message {
            trim_map(&mut self.requests);
            self.requests.insert(Bytes(request.compute_id()), (**request).clone());
        }
    }

    fn alter_message(&mut self, context: &mut Context, mut outgoing: Outgoing) {
        if let Message::Ceremony(CeremonyMessage::RepairAnswer { request_id, answer }) = &mut outgoing.message
        {
            if let RepairAnswer::Summand(summand) | RepairAnswer::Commitments(summand, _) = answer {
                *summand = (Scalar::from_bytes(summand).unwrap_or_default() + Scalar::ONE).to_bytes();
            }
            if let RepairAnswer::Commitments(_, commitments) = answer
                && let Some(request) = self.requests.get(request_id)
                && request.helpers.len() == commitments.points.len()
                && let Some(forged) = forge_commitments(context, request, commitments.clone())
            {
                *commitments = forged;
            }
        }
        context.forward_message(outgoing);
    }
}
