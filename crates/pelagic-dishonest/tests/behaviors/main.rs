//! Each behavior shows a symptom that an honest validator in the same position does not, and the others progress.

mod run;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pelagic_certificate::{Certificate, compute_receipt_digest};
use pelagic_crypto::bls::{HashedMessage, PublicKey, Signature, sign_message};
use pelagic_dishonest::{Behavior, DeadlockTarget, list_behaviors};
use pelagic_dkg::DealingContent;
use pelagic_protocol::Bytes;
use pelagic_protocol::entry::Entry;
use pelagic_protocol::message::{Contribution, Message, Partial, ShareStep};
use pelagic_protocol::statement::Statement;

use crate::run::Position::{Collector, Voter};
use crate::run::{COMMITTEE_SIZE, Position, Run, Transmission};

const DELAY_MS: u64 = 40;

#[track_caller]
fn assert_symptom(behavior: Behavior, position: Position, has_symptom: impl Fn(&Run) -> bool) {
    assert!(!has_symptom(&Run::execute(None, position)), "an honest validator has the symptom");
    assert!(has_symptom(&Run::execute(Some(behavior), position)), "`behavior` lacks the symptom");
}

fn iterate_partials(run: &Run) -> impl Iterator<Item = &Partial> {
    run.iterate_messages().filter_map(|message| match message {
        Message::Partial(partial) => Some(partial),
        _ => None,
    })
}

fn is_partial_valid(partial: &Partial) -> bool {
    let digest = partial.digest.0;
    let signed = if partial.step == ShareStep::Sign { digest } else { compute_receipt_digest(&digest) };
    let signature = Signature::from_uncompressed(&partial.signature.0).unwrap();
    PublicKey::from_bytes(&partial.share_key.0)
        .unwrap()
        .verify_signature(&HashedMessage::hash(&signed), &signature)
}

/// Returns each vote key signature of the subject, with the correct one.
fn list_signatures(run: &Run) -> Vec<(Signature, Signature)> {
    let (key, genesis) = (&run.simulation.nodes[run.subject].keys.vote_key, &run.simulation.genesis);
    let pair_signature = |message: &Message| match message {
        Message::Signed { statement, signature, .. } => Some((
            Signature::from_uncompressed(&signature.0).unwrap(),
            sign_message(key, &statement.hash_to_curve(&genesis.hash)),
        )),
        _ => None,
    };
    run.iterate_messages().filter_map(pair_signature).collect()
}

/// Returns whether `extract` maps two messages of the subject to the same key and different values.
fn has_conflict<K: Ord, V: PartialEq>(run: &Run, extract: impl Fn(&Message) -> Option<(K, V)>) -> bool {
    let mut previous = BTreeMap::new();
    run.iterate_messages().filter_map(extract).any(|(key, value)| {
        let is_conflicting = previous.get(&key).is_some_and(|other| *other != value);
        previous.insert(key, value);
        is_conflicting
    })
}

/// Returns whether the subject sent its first reply at least [`DELAY_MS`] after the first request to it.
fn is_reply_delayed(run: &Run, is_request: fn(&Message) -> bool, is_reply: fn(&Message) -> bool) -> bool {
    let find_time = |is_selected: &dyn Fn(&Transmission) -> bool, is_kind: fn(&Message) -> bool| {
        let mut selected = run.transmissions.iter().filter(|transmission| is_selected(transmission));
        selected.find(|transmission| transmission.message.as_ref().is_some_and(is_kind)).unwrap().sent_at
    };
    let requested_at = find_time(&|transmission| transmission.recipient == run.subject, is_request);
    let replied_at = find_time(&|transmission| transmission.sender == run.subject, is_reply);
    replied_at - requested_at >= Duration::from_millis(DELAY_MS)
}

fn is_sign_request(message: &Message) -> bool {
    matches!(message, Message::SignRequest { .. })
}

fn is_vote(message: &Message) -> bool {
    matches!(message, Message::Signed { statement: Statement::Vote { .. }, .. })
}

fn is_commit(message: &Message) -> bool {
    matches!(message, Message::Signed { statement: Statement::Commit { .. }, .. })
}

fn count_complainers(run: &Run) -> usize {
    let find_complainer = |transmission: &Transmission| match &transmission.message {
        Some(Message::Contribution(Contribution::Response { close, complaints }))
            if !complaints.is_empty() =>
        {
            Some((*close, transmission.sender))
        }
        _ => None,
    };
    run.transmissions.iter().filter_map(find_complainer).collect::<BTreeSet<_>>().len()
}

#[test]
fn bad_sub_shares_disqualify_the_dealer_in_every_ceremony() {
    for position in [Voter, Collector] {
        assert_symptom(Behavior::BadSubShares { percent: 30 }, position, |run| {
            let is_disqualifying = |entry: &Entry| match entry {
                Entry::Qualify(complaints) => {
                    Some(complaints.iter().map(|complaint| usize::from(complaint.dealer)).eq([run.subject]))
                }
                _ => None,
            };
            // Three ceremonies, with three of seven receivers in each.
            count_complainers(run) == 9
                && run.list_entries().iter().filter_map(is_disqualifying).min() == Some(true)
        });
    }
}

#[test]
fn equivocating_dealer_sends_two_valid_dealings_in_every_ceremony() {
    assert_symptom(Behavior::EquivocatingDealings, Voter, |run| {
        let extract_dealing = |message: &Message| match message {
            Message::Contribution(Contribution::Dealing { dealing, .. }) => {
                Some(DealingContent::decode_unchecked(dealing.as_ref()?).unwrap().commitments)
            }
            _ => None,
        };
        let polynomials: BTreeSet<_> = run.iterate_messages().filter_map(extract_dealing).collect();
        polynomials.len() == 6 && count_complainers(run) == 0
    });
}

#[test]
fn wrong_secret_dealings_are_in_no_close() {
    assert_symptom(Behavior::WrongSecretDealings, Voter, |run| {
        let includes_subject = |entry: &Entry| matches!(entry, Entry::Close(dealings) if dealings.iter().any(|(dealer, _)| usize::from(*dealer) == run.subject));
        let is_dealing = |message: &Message| {
            matches!(message, Message::Contribution(Contribution::Dealing { dealing: Some(_), .. }))
        };
        run.iterate_messages().any(is_dealing) && !run.list_entries().iter().any(includes_subject)
    });
}

#[test]
fn false_complaints_accuse_every_dealer_and_disqualify_none() {
    assert_symptom(Behavior::FalseComplaints, Voter, |run| {
        let mut counts = run.iterate_messages().filter_map(|message| match message {
            Message::Contribution(Contribution::Response { complaints, .. }) => Some(complaints.len()),
            _ => None,
        });
        let disqualifies =
            |entry: &Entry| matches!(entry, Entry::Qualify(complaints) if !complaints.is_empty());
        count_complainers(run) == 3
            && counts.all(|count| count == COMMITTEE_SIZE)
            && !run.list_entries().iter().any(disqualifies)
    });
}

#[test]
fn bad_partials_are_subgroup_points_that_never_verify() {
    assert_symptom(Behavior::BadPartials, Voter, |run| {
        iterate_partials(run).count() > 0 && !iterate_partials(run).any(is_partial_valid)
    });
}

#[test]
fn cancelling_partials_have_an_offset_that_depends_on_index_parity() {
    assert_symptom(Behavior::CancellingPartials, Voter, |run| {
        let generator = *HashedMessage::from_generator().get_point();
        let offset = if run.subject % 2 == 1 { generator.negate() } else { generator };
        let has_offset = |(sent, correct): &(Signature, Signature)| {
            correct.get_point().to_projective().add_point(&offset).to_affine() == *sent.get_point()
        };
        list_signatures(run).iter().all(has_offset) && !iterate_partials(run).any(is_partial_valid)
    });
}

#[test]
fn withheld_partials_leave_votes_intact() {
    assert_symptom(Behavior::WithheldPartials, Voter, |run| {
        iterate_partials(run).count() == 0 && run.iterate_messages().any(is_vote)
    });
}

#[test]
fn bad_votes_leave_partials_intact() {
    assert_symptom(Behavior::BadVotes, Voter, |run| {
        let signatures = list_signatures(run);
        !signatures.is_empty()
            && signatures.iter().all(|(sent, correct)| sent != correct)
            && iterate_partials(run).all(is_partial_valid)
    });
}

#[test]
fn withheld_votes_leave_partials_intact() {
    assert_symptom(Behavior::WithheldVotes, Voter, |run| {
        list_signatures(run).is_empty() && iterate_partials(run).count() > 0
    });
}

#[test]
fn double_votes_are_validly_signed() {
    assert_symptom(Behavior::DoubleVotes, Voter, |run| {
        let extract_vote = |message: &Message| match *message {
            Message::Signed { statement: Statement::Vote { slot, view, value }, .. } => {
                Some(((slot, view), value))
            }
            _ => None,
        };
        has_conflict(run, extract_vote)
            && list_signatures(run).iter().all(|(sent, correct)| sent == correct)
            && iterate_partials(run).all(is_partial_valid)
    });
}

#[test]
fn false_acknowledgements_are_valid_and_store_nothing() {
    assert_symptom(Behavior::FalseAcknowledgements, Voter, |run| {
        iterate_partials(run).any(|partial| partial.step == ShareStep::Store)
            && iterate_partials(run).all(is_partial_valid)
            && !run.simulation.nodes[run.subject].has_durable_certificate(1)
    });
}

#[test]
fn old_shares_sign_in_a_later_epoch() {
    assert_symptom(Behavior::OldShares, Voter, |run| {
        let first_key = iterate_partials(run).next().unwrap().share_key;
        let schedule = run.simulation.genesis.schedule;
        iterate_partials(run).any(|partial| {
            schedule.compute_epoch(partial.height) == 1
                && partial.share_key == first_key
                && is_partial_valid(partial)
        })
    });
}

#[test]
fn silent_validator_sends_nothing() {
    assert_symptom(Behavior::Silent, Collector, |run| run.iterate_sent().count() == 0);
}

#[test]
fn slow_validator_delays_its_replies() {
    assert_symptom(Behavior::Slow { delay_ms: DELAY_MS }, Voter, |run| {
        is_reply_delayed(run, is_sign_request, is_commit)
    });
}

#[test]
fn silent_collector_still_votes() {
    assert_symptom(Behavior::SilentCollector, Collector, |run| {
        !run.iterate_messages().any(is_sign_request) && run.iterate_messages().any(is_vote)
    });
}

#[test]
fn slow_collector_delays_its_aggregates() {
    assert_symptom(Behavior::SlowCollector { delay_ms: DELAY_MS }, Collector, |run| {
        is_reply_delayed(run, is_commit, |message| matches!(message, Message::Aggregate(_)))
    });
}

#[test]
fn selective_collector_omits_recipients() {
    assert_symptom(Behavior::SelectiveCollector { percent: 60 }, Collector, |run| {
        let mut requests =
            run.iterate_sent().filter(|sent| sent.message.as_ref().is_some_and(is_sign_request));
        let first = requests.next().unwrap();
        1 + requests.take_while(|request| request.sent_at == first.sent_at).count() == 4
    });
}

#[test]
fn equivocating_leader_sends_conflicting_proposals() {
    assert_symptom(Behavior::EquivocatingLeader, Collector, |run| {
        has_conflict(run, |message| match *message {
            Message::Proposal { slot, view, value, .. } => Some(((slot, view), value)),
            _ => None,
        })
    });
}

#[test]
fn equivocating_collector_sends_conflicting_valid_sign_requests() {
    let extract_request = |message: &Message| match message {
        Message::SignRequest { quorum, .. } => Some((quorum.statement, quorum.bitmap.clone())),
        _ => None,
    };
    assert_symptom(Behavior::EquivocatingCollector, Collector, |run| {
        has_conflict(run, extract_request)
            && run.simulation.nodes.iter().all(|node| node.invalid_message_count == 0)
    });
}

#[test]
fn censoring_leader_proposes_an_incomplete_open() {
    assert_symptom(Behavior::CensoringLeader, Collector, |run| {
        run.list_entries()
            .iter()
            .any(|entry| matches!(entry, Entry::Open(open) if open.registrations.contains(&None)))
    });
}

#[test]
fn replays_repeat_broadcasts_of_the_collector() {
    assert_symptom(Behavior::Replays, Voter, |run| {
        run.iterate_messages().any(|message| {
            matches!(
                message,
                Message::SignRequest { hint: Some(_), .. }
                    | Message::Certificate { hint: Some(_), .. }
                    | Message::Final { hint: Some(_), .. }
            )
        })
    });
}

/// Certificates are a small fraction of the replayed messages, so two epochs may contain none.
#[test]
fn replays_repeat_certificates_of_the_collector() {
    let count_certificates = |behavior| {
        let is_certificate = |message: &&Message| match message {
            Message::Certificate { encoded, is_retry: false, .. } => Certificate::decode(encoded).is_ok(),
            _ => false,
        };
        Run::execute_until(12, behavior, Voter).iterate_messages().filter(is_certificate).count()
    };
    assert_eq!(count_certificates(None), 0);
    assert_ne!(count_certificates(Some(Behavior::Replays)), 0);
}

#[test]
fn malformed_frames_do_not_decode() {
    assert_symptom(Behavior::MalformedFrames, Voter, |run| {
        run.iterate_sent().any(|sent| sent.message.is_none())
    });
}

#[test]
fn flood_stays_within_its_rate() {
    let honest_count = Run::execute(None, Voter).iterate_sent().count();
    let run = Run::execute(Some(Behavior::Flood { messages_per_second: 200 }), Voter);
    let rate = (run.iterate_sent().count() - honest_count) as f64 / run.simulation.now.as_secs_f64();
    assert!((100.0..=210.0).contains(&rate), "rate is {rate}");
}

#[test]
fn mixed_resolves_to_every_other_behavior() {
    let resolved: Vec<Behavior> =
        (0..=u8::MAX).map(|byte| Behavior::Mixed.resolve_mixed(&Bytes([byte; 32]))).collect();
    for behavior in list_behaviors() {
        assert_eq!(resolved.contains(&behavior), behavior != Behavior::Mixed, "{behavior:?}");
    }
}

#[test]
fn documentation_lists_every_serialized_name() {
    let documentation = include_str!("../../../../docs/dishonest-validators.md");
    let false_deadlocks = Behavior::FalseDeadlocks { target: DeadlockTarget::Current, max_view: 1 };
    for behavior in list_behaviors().into_iter().chain([false_deadlocks]) {
        let value = serde_json::to_value(&behavior).unwrap();
        let name = value.as_str().unwrap_or_else(|| value.as_object().unwrap().keys().next().unwrap());
        assert!(documentation.contains(&format!("| `{name}` |")), "{name} is undocumented");
        assert_eq!(serde_json::from_value::<Behavior>(value).unwrap(), behavior);
    }
}
