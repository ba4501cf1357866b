//! Proofs of misbehavior.

use std::sync::LazyLock;

use pelagic_crypto::bls::sign_message;
use pelagic_protocol::types::identifiers::{Height, InstanceId, View};
use pelagic_protocol::types::statement::{Statement, Value, Vote};
use pelagic_protocol::{
    Bytes, EvidenceDocument, EvidenceError, EvidenceId, Finding, verify_evidence_with_genesis,
};

use crate::Seed;
use crate::ceremony::encode_false_accusation;
use crate::network::{CHAIN, FAULTY_MEMBER, TRACE};
use crate::properties::decode_bounded;

/// No proof shows anything but the one offense that was committed.
pub fn check_evidence(input: &[u8]) {
    // Its allocations are no part of the decoding.
    LazyLock::force(&TRACE);
    if let Ok(finding) = decode_bounded(input, |_| verify_proof(input)) {
        assert_eq!(finding.id, EvidenceId::DoubleVote { epoch: 0, index: FAULTY_MEMBER });
    }
}

fn verify_proof(proof: &[u8]) -> Result<Finding, EvidenceError> {
    let document = EvidenceDocument { version: 1, proof: proof.into(), chain_binding: Vec::new() };
    verify_evidence_with_genesis(TRACE.anchor.as_ref().unwrap(), Some(&CHAIN.genesis), &document)
}

fn sign_vote(hash_byte: u8) -> (Vote, [u8; 96]) {
    let parent = Bytes([0; 32]);
    let vote = Vote {
        instance: InstanceId::Block { height: Height(1), parent },
        view: View(0),
        value: Value { hash: Bytes([hash_byte; 32]), round: 1, parent },
    };
    let key = &CHAIN.secrets[usize::from(FAULTY_MEMBER)].0.vote_key;
    (vote, sign_message(key, &Statement::Vote(vote).hash_to_curve(&CHAIN.genesis.hash)).to_uncompressed())
}

/// The proof's types are private, so tuples reproduce their layout, with a `u8` for each tag.
pub fn generate_seeds() -> Vec<Seed> {
    let (file, certificates) = (&CHAIN.file, TRACE.certificates.keys().collect::<Vec<_>>());
    let parameters = (file.round_interval_ms, file.phase_window_ms.unwrap(), CHAIN.genesis.members_hash);
    let prefix = borsh::to_vec(&(1u8, certificates[0], &file.members, parameters)).unwrap();
    let double_vote =
        borsh::to_vec(&(0u8, FAULTY_MEMBER, sign_vote(1), 0u8, sign_vote(2), [0u8; 2])).unwrap();
    let proof = [&prefix[..], &double_vote].concat();
    verify_proof(&proof).expect("the tuples match the proof's layout");
    let false_conflict = borsh::to_vec(&(0u8, certificates[0], certificates[1])).unwrap();
    [proof, false_conflict, [prefix, encode_false_accusation()].concat()]
        .map(|proof| ("evidence", proof))
        .into()
}
