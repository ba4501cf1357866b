//! Attempts to restart the waits of a handoff (P8).

use std::collections::BTreeMap;
use std::time::Duration;

use pelagic_crypto::g1::{G1Affine, G1Projective};
use pelagic_dishonest::{Behavior, create_ticket};
use pelagic_protocol::types::entry::{Draft, Open, OpenHeader, OpenVersion, ReceiverKey};
use pelagic_protocol::types::identifiers::Position;
use pelagic_protocol::types::message::{CeremonyMessage, Contribution, DraftKind, Message, Outcome, Request};
use pelagic_protocol::types::statement::{QuorumCertificate, Statement, build_bitmap};
use pelagic_protocol::{Bytes, CeremonyKind, load_ceremony, rank_members};
use pelagic_simulator::{Envelope, Parameters, Role, Simulation};

use crate::script::{ACTIVATION, CEREMONY, Script, get_contribution};

/// That of an Activate, under a phase window of one second.
const TIER_DELAY: Duration = Duration::from_secs(1);

/// No correct member is in tier 0, and each dishonest dealer cheats one receiver. The complaints are held back, as those of
/// colluders would be, and each is revealed just before the turn of the correct proposers of tier 1.
#[test]
fn late_complaints_do_not_restart_the_candidate_delay() {
    let candidates = (0..).map(|seed| Parameters {
        committee_size: 7,
        epoch_length: 48,
        phase_window_ms: 1000,
        ..Parameters::new_fault_free(seed)
    });
    let matching = candidates.filter(|parameters| {
        let Simulation { nodes, genesis, .. } = Simulation::new(parameters.clone());
        let mut tickets = nodes[2..]
            .iter()
            .map(|node| create_ticket(&node.keys, &genesis.hash, &genesis.committee, ACTIVATION));
        tickets.all(|ticket| ticket.compute_rank(7) >= 4)
    });
    for parameters in matching.take(4) {
        let (wait, delay) = (measure_last_proposal(parameters), TIER_DELAY);
        assert!(
            wait < delay * 3 / 2,
            "the last correct proposer waited {wait:?}; the tier delay is {delay:?}"
        );
    }
}

fn is_activation_candidate(message: &Message) -> bool {
    matches!(message, Message::Ceremony(CeremonyMessage::Candidate { position: ACTIVATION, .. }))
}

/// Returns the time from the last announcement of a completion until every correct member has proposed.
fn measure_last_proposal(parameters: Parameters) -> Duration {
    let mut script = Script::new(parameters, 2, |_| false);
    // Without the coalition's acknowledgements, the dealers from index `q` on complete last, and are not downloaded.
    script.drop_messages(|envelope, message| match get_contribution(message) {
        Some(Contribution { acknowledgement: Some(_), .. }) => envelope.sender < 2 && envelope.recipient >= 5,
        Some(contribution) => !contribution.complaints.is_empty(),
        // A member that already has a replacement stays ready, and its draft would end the ceremony.
        None => is_activation_candidate(message),
    });
    for index in script.dishonest.clone() {
        script.simulation.nodes[index].role = Role::Dishonest(Behavior::BadSubShares { percent: 1 });
        script.simulation.crash_node(index);
        script.simulation.start_node(index);
    }
    let delay = TIER_DELAY;
    let (mut complaints, mut completed_at) = (BTreeMap::new(), BTreeMap::new());
    let (mut revealed_count, mut proposed_at) = (0u16, BTreeMap::new());
    let mut announced_at = BTreeMap::new();
    script.assert_handoff(|script, traffic| {
        let now = script.simulation.now;
        for (envelope, message) in traffic {
            if let Some(contribution) =
                get_contribution(message).filter(|contribution| contribution.ceremony == CEREMONY)
            {
                complaints.extend(
                    contribution.complaints.iter().map(|complaint| (complaint.dealer, complaint.clone())),
                );
                if contribution.completion.is_some() {
                    completed_at.entry(envelope.sender).or_insert(now);
                    announced_at.entry((envelope.sender, envelope.recipient)).or_insert(now);
                }
            } else if script.correct.contains(&envelope.sender) && is_activation_candidate(message) {
                proposed_at.entry(envelope.sender).or_insert(now);
            }
        }
        if proposed_at.len() == script.correct.len() {
            script.drop_messages(|_, _| false);
        }
        let offset = delay.mul_f64(0.9) * u32::from(revealed_count + 1);
        if let Some(complaint) = complaints.get(&revealed_count)
            && completed_at.len() == 7
            && completed_at.values().max().is_some_and(|time| now >= *time + offset)
        {
            let complaints = vec![complaint.clone()];
            script.broadcast_message(
                0,
                Contribution { ceremony: CEREMONY, complaints, ..Contribution::default() },
            );
            revealed_count += 1;
        }
    });
    assert_eq!((revealed_count, completed_at.len(), proposed_at.len()), (2, 7, 5));
    proposed_at.values().max().unwrap().saturating_sub(*announced_at.values().max().unwrap())
}

/// Has member 0 of four obtain the endorsements of a refresh that no correct member knows a request for.
fn obtain_refresh_endorsements(script: &mut Script) -> QuorumCertificate {
    let mut keys = BTreeMap::from([(0, ReceiverKey::Fresh(script.create_registration(0, true)))]);
    script.broadcast_message(0, Message::Request(Request::Registration(CEREMONY)));
    script.run_to_height(3, |script, traffic| {
        for (envelope, message) in
            traffic.iter().filter(|(envelope, _)| script.correct.contains(&envelope.sender))
        {
            if let Message::Ceremony(CeremonyMessage::Registration { registration, .. }) = message {
                keys.insert(envelope.sender, ReceiverKey::Fresh(registration.clone()));
            }
        }
    });
    assert_eq!(keys.len(), 4);
    let root = script.simulation.genesis.committee.get_root();
    let source = script.get_status().recent_ceremonies[0].transcript_root.unwrap();
    let header = OpenHeader {
        kind: CeremonyKind::Refresh,
        ceremony: CEREMONY,
        dealers: root,
        receivers: root,
        source,
        version: OpenVersion::V3,
    };
    let draft = Draft::Open(Open { header, keys: keys.into_values().collect() });
    script.broadcast_message(
        0,
        CeremonyMessage::Candidate {
            position: CEREMONY,
            draft: draft.compute_hash(),
            kind: DraftKind::Open(header),
        },
    );
    let (mut points, mut statement) = (BTreeMap::new(), None);
    script.run_to_height(5, |script, traffic| {
        for (envelope, message) in traffic {
            match *message {
                Message::Request(request @ Request::Draft(_)) => {
                    let payload = borsh::to_vec(&draft).unwrap();
                    script.send_message(0, envelope.sender, Message::Response { request, payload });
                }
                Message::Ceremony(CeremonyMessage::Endorsement { position, entry, signature }) => {
                    statement = Some(Statement::Endorsement { position, entry });
                    points.insert(
                        envelope.sender as u16,
                        G1Affine::from_uncompressed_unchecked(&signature.0).unwrap(),
                    );
                }
                _ => {}
            }
        }
    });
    let sum = G1Projective::sum_affine_vartime(&points.values().collect::<Vec<_>>());
    QuorumCertificate {
        statement: statement.unwrap(),
        bitmap: build_bitmap(4, points.into_keys()),
        signature: Bytes(sum.to_affine().to_compressed()),
    }
}

/// Returns the first seed in which member 0 of four has rank 0 for the Open.
fn find_first_rank_parameters(epoch_length: u64, phase_window_ms: u64) -> Parameters {
    let has_first_rank = |parameters: &Parameters| {
        let root = Simulation::new(parameters.clone()).genesis.committee.get_root();
        rank_members(&root, Position::Entry(CEREMONY), 4)[0] == 0
    };
    let create_parameters =
        |seed| Parameters { epoch_length, phase_window_ms, ..Parameters::new_fault_free(seed) };
    (1..).map(create_parameters).find(has_first_rank).unwrap()
}

/// The handoff is due at height 33, and the quorum is revealed in the middle of its wait for registrations.
#[test]
fn withheld_refresh_endorsements_do_not_prevent_a_handoff() {
    // Endorsers that know no request consider only the draft of rank 0.
    let parameters = find_first_rank_parameters(64, 1000);
    let mut script = Script::new(parameters, 1, |message| matches!(message, Message::Ceremony(_)));
    script.submit_roster();
    script.run_to_height(1, |_, _| {});
    let quorum = obtain_refresh_endorsements(&mut script);
    script.run_to_height(33, |_, _| {});
    script.broadcast_message(0, Outcome::Quorum(quorum));
    script.assert_handoff(|_, _| {});
    let kinds: Vec<_> = script.get_status().recent_ceremonies.iter().map(|ceremony| ceremony.kind).collect();
    assert_eq!(kinds, [CeremonyKind::Handoff, CeremonyKind::Refresh, CeremonyKind::Genesis]);
}

/// K1: all have registered two phase windows before the lead. The proposer of rank 0 omits the key of member 3.
#[test]
fn open_that_omits_an_early_registration_loses_to_a_correct_one() {
    let mut script = Script::new(find_first_rank_parameters(96, 8000), 1, |message| {
        matches!(message, Message::Ceremony(CeremonyMessage::Candidate { .. }) | Message::Refusal(_))
    });
    let genesis = script.simulation.genesis.clone();
    let read_keys = |script: &Script, ceremony| {
        load_ceremony(script.simulation.nodes[1].get_store(), genesis.hash, ceremony)
            .unwrap()
            .unwrap()
            .open
            .keys
    };
    let fallback_key = Some(genesis.committee.get_members()[3].authentication_key);
    script.submit_roster();
    script.simulation.submit_roster(0, 1, genesis.committee.clone()).unwrap();
    let (mut keys, mut draft, mut served_count) = (vec![ReceiverKey::Unregistered(fallback_key); 4], None, 0);
    script.assert_handoff(|script, traffic| {
        for (Envelope { sender, recipient, .. }, message) in traffic {
            match (*sender, message) {
                (
                    0..3,
                    Message::Ceremony(CeremonyMessage::Registration { position: CEREMONY, registration }),
                ) => {
                    keys[*sender] = ReceiverKey::Fresh(registration.clone());
                }
                (
                    0,
                    &Message::Ceremony(CeremonyMessage::Candidate {
                        position,
                        kind: kind @ DraftKind::Open(header),
                        ..
                    }),
                ) => {
                    let draft = draft.insert(Draft::Open(Open { header, keys: keys.clone() })).compute_hash();
                    script.broadcast_message(0, CeremonyMessage::Candidate { position, draft, kind });
                }
                (_, &Message::Request(request @ Request::Draft(_))) if *recipient == 0 => {
                    let payload = borsh::to_vec(draft.as_ref().unwrap()).unwrap();
                    script.send_message(0, *sender, Message::Response { request, payload });
                    served_count += 1;
                }
                _ => {}
            }
        }
    });
    assert_eq!(served_count, 3);
    assert!(matches!(read_keys(&script, CEREMONY)[3], ReceiverKey::Fresh(_)), "member 3 has no fresh key");
}
