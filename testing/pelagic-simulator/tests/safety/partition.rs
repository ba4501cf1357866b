//! Members 2 and 3 in a partition, in which a script acts for the dishonest member 0.

use std::collections::BTreeMap;
use std::time::Duration;

use pelagic_certificate::compute_receipt_digest;
use pelagic_crypto::bls::{HashedMessage, sign_message};
use pelagic_crypto::g1::{G1Affine, G1Projective};
use pelagic_crypto::scalar::SecretScalar;
use pelagic_protocol::types::identifiers::{Height, InstanceId, View};
use pelagic_protocol::types::message::{AgreementMessage, Announcement, MemberSignature, Message, Subject};
use pelagic_protocol::types::report::Step;
use pelagic_protocol::types::statement::{QuorumCertificate, Statement, Value, Vote, build_bitmap};
use pelagic_protocol::{Block, Bytes};
use pelagic_simulator::Simulation;

use crate::support::{DISHONEST, Inbox, create_empty_status, filter_messages, send_dishonest_message};

pub const RESTARTED: usize = 2;
pub const LAGGING: usize = 3;

/// Returns the signature of [`DISHONEST`] on `subject`, in epoch 0.
pub fn sign_subject(simulation: &Simulation, subject: Subject) -> Option<Message> {
    let (genesis, node) = (&simulation.genesis, &simulation.nodes[DISHONEST]);
    let secrets = node.get_store().read_secrets().unwrap();
    let (_, share) = secrets.iter().find(|(name, _)| name.starts_with("share-"))?;
    let share = SecretScalar::from_bytes(share[..].try_into().unwrap())?;
    let (key, message) = match &subject {
        Subject::Statement(statement) => (&node.keys.vote_key, statement.hash_to_curve(&genesis.hash)),
        Subject::Certificate { quorum, sharing } => {
            let body = quorum.build_certificate_body(genesis, &genesis.committee, *sharing)?;
            (&share, HashedMessage::hash(&body.compute_digest(&genesis.chain_id)))
        }
        Subject::Receipt { certificate, .. } => {
            let digest = compute_receipt_digest(&certificate.0.body.compute_digest(&genesis.chain_id));
            (&share, HashedMessage::hash(&digest))
        }
    };
    let signature =
        MemberSignature { point: Bytes(sign_message(key, &message).to_uncompressed()), share_key: None };
    Some(
        AgreementMessage::Signature {
            subject,
            signature,
            outcomes: Vec::new(),
            sources: Vec::new(),
            is_retry: false,
        }
        .into(),
    )
}

/// For 30 s, [`DISHONEST`] reports an empty state to the members 2 and 3, and signs whatever they sign.
pub fn answer_messages(simulation: &mut Simulation, inbox: &Inbox) {
    for _ in 0..3000 {
        simulation.advance_time(Duration::from_millis(10));
        for (sender, message) in inbox.take() {
            let answer = match message {
                _ if ![RESTARTED, LAGGING].contains(&sender) => None,
                Message::Poll { nonce } => Some(create_empty_status(nonce)),
                Message::Agreement(message) => match *message {
                    AgreementMessage::Signature { subject, .. } => sign_subject(simulation, subject),
                    _ => None,
                },
                _ => None,
            };
            answer.into_iter().for_each(|answer| send_dishonest_message(simulation, sender, answer));
        }
    }
}

/// Starts [`RESTARTED`], which reaches only [`LAGGING`] and the scripted [`DISHONEST`].
pub fn start_in_partition(simulation: &mut Simulation) -> Inbox {
    let is_inside = |index| [RESTARTED, LAGGING].contains(&index);
    let inbox = filter_messages(simulation, move |envelope| {
        is_inside(envelope.sender) == is_inside(envelope.recipient)
    });
    simulation.start_node(RESTARTED);
    answer_messages(simulation, &inbox);
    inbox
}

/// Makes [`DISHONEST`] a standing collector. Without that, the leader's vote would reach no other member.
pub fn announce_vote_lease(simulation: &mut Simulation) {
    for recipient in 1..4 {
        let announcement = Announcement { step: Step::Vote, lease_ms: 3000, lead: None };
        send_dishonest_message(simulation, recipient, Message::Announcement(announcement));
    }
    simulation.advance_time(simulation.parameters.max_latency * 2);
}

/// Returns the vote quorum for `block` in view 0, from two votes in `inbox` and that of [`DISHONEST`].
pub fn build_hidden_quorum(simulation: &Simulation, inbox: &Inbox, block: &Block) -> QuorumCertificate {
    let instance = InstanceId::Block { height: Height(block.height), parent: block.parent_hash };
    let statement = Statement::Vote(Vote { instance, view: View(0), value: Value::from_block(block) });
    let own_vote = (DISHONEST, sign_subject(simulation, Subject::Statement(statement)).unwrap());
    let mut votes = BTreeMap::new();
    for (sender, message) in inbox.borrow().iter().cloned().chain([own_vote]) {
        if let Message::Agreement(message) = message
            && let AgreementMessage::Signature { subject, signature, .. } = *message
            && subject == Subject::Statement(statement)
        {
            votes.insert(sender as u16, G1Affine::from_uncompressed_unchecked(&signature.point.0).unwrap());
        }
    }
    assert_eq!(votes.len(), 3);
    let sum = G1Projective::sum_affine_vartime(&votes.values().collect::<Vec<_>>());
    let signature = Bytes(sum.to_affine().to_compressed());
    QuorumCertificate { statement, bitmap: build_bitmap(4, votes.into_keys()), signature }
}
