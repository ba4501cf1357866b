//! Exactly one committee certifies each height.

use std::time::Duration;

use pelagic_certificate::CertificateBody;
use pelagic_crypto::bls::sign_message;
use pelagic_crypto::scalar::SecretScalar;
use pelagic_protocol::types::identifiers::{Height, InstanceId, View};
use pelagic_protocol::types::message::{Message, Outcome, Subject};
use pelagic_protocol::types::statement::{QuorumCertificate, Statement, Value, Vote, build_bitmap};
use pelagic_protocol::{Bytes, Lane};
use pelagic_simulator::{Envelope, Parameters, Simulation};

use crate::support::{
    HANDOFF_HEIGHT, create_block, get_subject, mark_dishonest, record_traffic, stop_chain_at,
};

/// Returns a chain stopped at `final_height`, and the members of epochs 0 and 1, which differ.
pub fn create_chain_with_churn(final_height: u64) -> (Simulation, [Vec<usize>; 2]) {
    let mut simulation = Simulation::new(Parameters {
        churn_probability: 1.0,
        round_interval_ms: 2000,
        ..Parameters::new_fault_free(2)
    });
    stop_chain_at(&mut simulation, final_height);
    let members = [0, 1].map(|epoch| simulation.list_members(simulation.get_committee(epoch).unwrap()));
    assert!(members[1].contains(&4), "epoch 1 has no joiner: {members:?}");
    (simulation, members)
}

#[test]
fn signers_accept_one_committee_per_height() {
    for (height, epoch) in
        (HANDOFF_HEIGHT - 1..=HANDOFF_HEIGHT + 1).flat_map(|height| [(height, 0), (height, 1)])
    {
        let (mut simulation, members) = create_chain_with_churn(height - 1);
        let block = create_block(height, 10_000, 7, simulation.get_certified_hash(height - 1).unwrap());
        let instance = InstanceId::Block { height: Height(height), parent: block.parent_hash };
        let statement = Statement::Vote(Vote { instance, view: View(0), value: Value::from_block(&block) });
        let keys = members[epoch].iter().map(|index| simulation.nodes[*index].keys.vote_key.clone());
        let signature =
            sign_message(&keys.sum::<SecretScalar>(), &statement.hash_to_curve(&simulation.genesis.hash));
        let quorum = QuorumCertificate {
            statement,
            bitmap: build_bitmap(4, 0..4),
            signature: Bytes(signature.to_bytes()),
        };
        let common: Vec<usize> =
            members[0].iter().copied().filter(|index| members[1].contains(index)).collect();
        let (sender, recipient) = (common[0], common[1]);
        mark_dishonest(&mut simulation, sender);
        let traffic = record_traffic(&mut simulation, |_| false);
        simulation.submit_block(recipient, block).unwrap();
        let payload = Message::from(Outcome::Quorum(quorum)).encode().into();
        simulation.inject_message(Envelope { sender, recipient, lane: Lane::Certification, payload });
        // The only collector sends its partial signature to others only in a retry.
        simulation.advance_time(Duration::from_secs(1));

        let is_expected_committee = (height > HANDOFF_HEIGHT) == (epoch == 1);
        let is_accepted = traffic
            .borrow()
            .iter()
            .any(|(_, message)| matches!(get_subject(message), Some(Subject::Certificate { .. })));
        assert_eq!(is_accepted, is_expected_committee, "height {height}, epoch {epoch}");
        assert_eq!(simulation.nodes[recipient].invalid_message_count, u64::from(!is_expected_committee));
    }
}

#[test]
fn verifiers_accept_one_epoch_per_height() {
    let (simulation, members) = create_chain_with_churn(HANDOFF_HEIGHT + 1);
    let node = &simulation.nodes[members[1][0]];
    let anchor = node.anchor.as_ref().unwrap();
    for height in HANDOFF_HEIGHT - 1..=HANDOFF_HEIGHT + 1 {
        let (body, epoch) = (node.read_certificate(height).unwrap().body, u64::from(height > HANDOFF_HEIGHT));
        assert_eq!(body.committee_root, simulation.get_committee(epoch).unwrap().get_root().0);
        assert!(body.validate(anchor).is_ok());
        assert!(CertificateBody { epoch: 1 - epoch, ..body }.validate(anchor).is_err(), "height {height}");
    }
}
