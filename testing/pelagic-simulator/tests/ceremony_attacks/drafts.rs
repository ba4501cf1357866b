//! Attempts to make correct members propose or endorse an invalid draft (P7, P8).

use std::collections::BTreeMap;
use std::time::Duration;

use pelagic_crypto::bls::sign_message;
use pelagic_crypto::g1::{G1Affine, G1Projective};
use pelagic_dishonest::create_ticket;
use pelagic_dkg::{Format, compute_encryption_size};
use pelagic_protocol::types::completion::Completion;
use pelagic_protocol::types::entry::{CompleteDealing, Draft};
use pelagic_protocol::types::message::{CeremonyMessage, Contribution, Message, Request};
use pelagic_protocol::types::statement::{Claim, build_bitmap};
use pelagic_protocol::{Bytes, CeremonyKind, Hash};
use pelagic_simulator::{Envelope, Parameters, Simulation};

use crate::script::{ACTIVATION, CEREMONY, Script, get_contribution};

/// The member of the coalition that acts.
const FORGER: usize = 0;

/// Completes the valid dealing of [`FORGER`] with random bytes in place of an encryption.
#[derive(Default)]
struct Forger {
    dealing_hash: Option<Hash>,
    /// Those of the correct receivers, by index.
    acknowledgements: BTreeMap<u16, G1Affine>,
    responses: BTreeMap<Request, Vec<u8>>,
}

impl Forger {
    /// Gathers acknowledgements and answers requests. Returns whether the last correct receiver has just acknowledged.
    fn handle_traffic(&mut self, script: &mut Script, traffic: &[(Envelope, Message)]) -> bool {
        let previous_count = self.acknowledgements.len();
        for (Envelope { sender, recipient, .. }, message) in traffic {
            let contribution =
                get_contribution(message).filter(|contribution| contribution.ceremony == CEREMONY);
            if *sender == FORGER {
                self.dealing_hash =
                    self.dealing_hash.or(contribution.and_then(|contribution| contribution.dealing));
            }
            if *recipient != FORGER || !script.correct.contains(sender) {
                continue;
            }
            if let Some(signature) = contribution.and_then(|contribution| contribution.acknowledgement) {
                let point = G1Affine::from_uncompressed_unchecked(&signature.0).unwrap();
                self.acknowledgements.insert(*sender as u16, point);
            }
            if let Message::Request(request) = *message
                && let Some(payload) = self.responses.get(&request).cloned()
            {
                script.send_message(FORGER, *sender, Message::Response { request, payload });
            }
        }
        previous_count < self.acknowledgements.len() && self.acknowledgements.len() == script.correct.len()
    }

    /// Serves a completion whose hash exempts the members from `first_exempt_index` on from verifying it (R3).
    fn forge_completion(&mut self, script: &mut Script, first_exempt_index: usize) -> Hash {
        let committee_size = script.correct.end;
        let sum = G1Projective::sum_affine_vartime(&self.acknowledgements.values().collect::<Vec<_>>());
        let mut completion = Completion {
            dealing_hash: self.dealing_hash.unwrap(),
            late_receivers: Vec::new(),
            bitmap: build_bitmap(committee_size as u16, self.acknowledgements.keys().copied()),
            acknowledgements: Bytes(sum.to_affine().to_compressed()),
            encryption: vec![0; compute_encryption_size(Format::V2, script.dishonest.len())],
            signature: Bytes([0; 80]),
        };
        loop {
            completion.encryption[..32].copy_from_slice(&script.generate_hash().0);
            let key = &script.simulation.nodes[FORGER].keys.authentication_key;
            completion.signature.0 = key.sign_message(&completion.compute_signed_digest().0);
            let encoded = borsh::to_vec(&completion).unwrap();
            let hash = Completion::compute_hash(&encoded);
            let offset = usize::from(u16::from_be_bytes([hash.0[0], hash.0[1]]));
            if (first_exempt_index - script.correct.start + offset).is_multiple_of(script.correct.len()) {
                self.responses.insert(Request::Completion(hash), encoded);
                return hash;
            }
        }
    }
}

/// Accepts every ceremony message except the announcement of a dealing without a completion.
fn is_beyond_dealing(message: &Message) -> bool {
    matches!(message, Message::Ceremony(_))
        && get_contribution(message)
            .is_none_or(|contribution| contribution.dealing.is_none() || contribution.completion.is_some())
}

/// Sends each correct member another valid registration of [`FORGER`].
fn send_registrations(script: &mut Script, needs_share: bool) {
    for recipient in script.correct.clone() {
        let registration = script.create_registration(FORGER, needs_share);
        script.send_message(
            FORGER,
            recipient,
            CeremonyMessage::Registration { position: CEREMONY, registration },
        );
    }
}

/// The completion's hash exempts as many correct endorsers as R3 allows, and the forger's ticket is in tier 0.
#[test]
fn draft_with_an_invalid_encryption_gets_no_endorsement_quorum() {
    for committee_size in 4..=7 {
        let create_parameters = |seed| Parameters {
            committee_size,
            epoch_length: 96,
            phase_window_ms: 4000,
            ..Parameters::new_fault_free(seed)
        };
        let is_in_first_tier = |parameters: &Parameters| {
            let Simulation { nodes, genesis, .. } = Simulation::new(parameters.clone());
            let ticket = create_ticket(&nodes[FORGER].keys, &genesis.hash, &genesis.committee, ACTIVATION);
            ticket.compute_rank(committee_size as u16) < 4
        };
        let parameters = (1..).map(create_parameters).find(is_in_first_tier).unwrap();
        let (mut script, mut forger) =
            (Script::new(parameters, (committee_size - 1) / 3, is_beyond_dealing), Forger::default());
        let (position, quorum) = (ACTIVATION, script.correct.len());
        let (mut dealings, mut endorsements) = (BTreeMap::new(), BTreeMap::new());
        script.assert_handoff(|script, traffic| {
            if forger.handle_traffic(script, traffic) {
                let completion_hash = forger.forge_completion(script, script.correct.start);
                dealings.insert(FORGER as u16, (forger.dealing_hash.unwrap(), completion_hash));
            }
            for (envelope, message) in
                traffic.iter().filter(|(envelope, _)| envelope.sender >= committee_size - quorum)
            {
                if let Message::Ceremony(CeremonyMessage::Endorsement { entry, .. }) = message
                    && envelope.recipient == FORGER
                {
                    endorsements.insert(envelope.sender, *entry);
                }
                acknowledge_early_dealer(script, envelope, message);
                if let Some(&Contribution {
                    ceremony: CEREMONY,
                    dealing: Some(dealing),
                    completion: Some(completion),
                    ..
                }) = get_contribution(message)
                {
                    dealings.insert(envelope.sender as u16, (dealing, completion));
                }
            }
            if dealings.len() >= quorum && forger.responses.len() == 1 {
                let names = dealings.iter().map(|(&dealer, &(dealing_hash, completion_hash))| {
                    CompleteDealing { dealer, dealing_hash, completion_hash }
                });
                let draft = Draft::Activate {
                    dealings: names.take(quorum).collect(),
                    complaints: Vec::new(),
                    part_digests: Vec::new(),
                };
                forger.responses.insert(Request::Draft(draft.compute_hash()), borsh::to_vec(&draft).unwrap());
                script.broadcast_message(
                    FORGER,
                    CeremonyMessage::Candidate {
                        position,
                        draft: draft.compute_hash(),
                        kind: script.create_ticket(FORGER),
                    },
                );
            }
        });
        assert_eq!(
            endorsements.len() + script.dishonest.len(),
            quorum - 1,
            "committee_size {committee_size}"
        );
    }
}

/// Has the coalition acknowledge the dealing in `message`, unless the last member dealt it. That one alone
/// waits for a phase window before it completes its dealing.
fn acknowledge_early_dealer(script: &mut Script, envelope: &Envelope, message: &Message) {
    if let Some(&Contribution { ceremony: CEREMONY, dealing: Some(dealing_hash), completion: None, .. }) =
        get_contribution(message)
        && script.dishonest.contains(&envelope.recipient)
        && envelope.sender != script.correct.end - 1
    {
        let claim = Claim::Acknowledgement { dealing_hash }.hash_to_curve(&script.simulation.genesis.hash);
        let signature = sign_message(&script.simulation.nodes[envelope.recipient].keys.vote_key, &claim);
        let acknowledgement = Some(Bytes(signature.to_uncompressed()));
        let contribution = Contribution { ceremony: CEREMONY, acknowledgement, ..Contribution::default() };
        script.send_message(envelope.recipient, envelope.sender, contribution);
    }
}

/// In a refresh, each correct member gets a completion that it finds invalid only when its turn to propose has come.
/// The handoff becomes due, at height 65, before the last correct dealer has completed its dealing.
#[test]
fn unfinished_refresh_does_not_prevent_a_handoff() {
    let parameters = Parameters { epoch_length: 128, phase_window_ms: 4000, ..Parameters::new_fault_free(1) };
    let (mut script, mut forger) = (Script::new(parameters, 1, is_beyond_dealing), Forger::default());
    script.submit_roster();
    script.run_to_height(57, |_, _| {});
    send_registrations(&mut script, true);
    script.assert_handoff(|script, traffic| {
        traffic.iter().for_each(|(envelope, message)| acknowledge_early_dealer(script, envelope, message));
        if forger.handle_traffic(script, traffic) {
            for recipient in script.correct.clone() {
                let completion = Some(forger.forge_completion(script, recipient));
                let contribution = Contribution { ceremony: CEREMONY, completion, ..Contribution::default() };
                script.send_message(FORGER, recipient, contribution);
            }
        }
    });
    assert_eq!(forger.responses.len(), script.correct.len());
    assert_eq!(script.get_status().recent_ceremonies[1].kind, CeremonyKind::Refresh);
}

#[test]
fn withdrawn_request_does_not_prevent_a_later_refresh() {
    let parameters = Parameters { committee_size: 7, epoch_length: 200, ..Parameters::new_fault_free(1) };
    let mut script = Script::new(parameters, 1, |message| matches!(message, Message::Ceremony(_)));
    script.run_to_height(2, |_, _| {});
    send_registrations(&mut script, true);
    script.simulation.advance_time(Duration::from_millis(30));
    send_registrations(&mut script, false);
    script.run_to_height(8, |_, _| {});
    script.simulation.wipe_disk(6);
    script.simulation.start_node(6);
    script.run_to_height(40, |_, _| {});
    assert!(script.get_status().has_share);
}
