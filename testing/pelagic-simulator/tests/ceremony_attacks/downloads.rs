//! Announcements that steer the downloads of correct members (P8).

use std::time::Duration;

use pelagic_protocol::Config;
use pelagic_protocol::types::message::{CeremonyMessage, Contribution, Message};
use pelagic_simulator::Parameters;

use crate::script::{ACTIVATION, CEREMONY, Script, get_contribution};

/// Returns a cluster whose coalition takes no part in ceremonies. A handoff has 8 s until the CarryOver.
fn create_script(committee_size: usize) -> Script {
    let parameters = Parameters {
        committee_size,
        epoch_length: 48,
        phase_window_ms: 1000,
        ..Parameters::new_fault_free(1)
    };
    Script::new(parameters, (committee_size - 1) / 3, |message| {
        matches!(message, Message::Ceremony(_) | Message::Response { .. })
    })
}

/// Requires a handoff while each dishonest member broadcasts a result of `create_message` at every `interval`.
#[track_caller]
fn assert_handoff_under_broadcasts<T: Into<Message> + Clone>(
    mut script: Script,
    interval: Duration,
    create_message: impl Fn(&mut Script, usize) -> T,
) {
    let mut send_at = Duration::ZERO;
    script.assert_handoff(|script, _| {
        if script.simulation.now >= send_at {
            send_at = script.simulation.now + interval;
            for sender in script.dishonest.clone() {
                let message = create_message(script, sender);
                script.broadcast_message(sender, message);
            }
        }
    });
}

fn create_random_announcement(script: &mut Script) -> Contribution {
    let (dealing, completion) = (Some(script.generate_hash()), Some(script.generate_hash()));
    Contribution { ceremony: CEREMONY, dealing, completion, ..Contribution::default() }
}

#[test]
fn unserved_announcements_do_not_prevent_a_handoff() {
    assert_handoff_under_broadcasts(create_script(7), Duration::from_secs(600), |script, _| {
        create_random_announcement(script)
    });
}

/// Each dealing is valid, and each completion hash is replaced before its download can time out.
#[test]
fn replaced_completion_hashes_do_not_prevent_a_handoff() {
    let parameters = Parameters { committee_size: 7, epoch_length: 48, ..Parameters::new_fault_free(1) };
    let script = Script::new(parameters, 2, |message| {
        matches!(message, Message::Ceremony(CeremonyMessage::Candidate { .. }))
            || get_contribution(message).is_some_and(|contribution| contribution.completion.is_some())
    });
    assert_handoff_under_broadcasts(script, Duration::from_millis(200), |script, _| Contribution {
        dealing: None,
        ..create_random_announcement(script)
    });
}

/// More hashes than the download window holds are announced within each `fetch_timeout`.
#[test]
fn unserved_completions_do_not_fill_the_fetch_window() {
    assert_handoff_under_broadcasts(create_script(7), Duration::from_millis(2), |script, _| {
        create_random_announcement(script)
    });
}

/// More hashes than the download window holds are announced within each `fetch_timeout`.
#[test]
fn unserved_drafts_do_not_fill_the_fetch_window() {
    assert_handoff_under_broadcasts(create_script(4), Duration::from_millis(2), |script, sender| {
        let kind = script.create_ticket(sender);
        CeremonyMessage::Candidate { position: ACTIVATION, draft: script.generate_hash(), kind }
    });
}

/// Returns the duration of a handoff in which dishonest dealer `i` announces a completion when correct dealer
/// `n - 1 - i` does: the same one if `copies_hashes`, and otherwise a random one.
fn measure_handoff(committee_size: usize, copies_hashes: bool) -> Duration {
    let mut script = create_script(committee_size);
    script.assert_handoff(|script, traffic| {
        for (envelope, message) in traffic {
            let sender = committee_size - 1 - envelope.sender;
            let contribution =
                get_contribution(message).filter(|contribution| contribution.ceremony == CEREMONY);
            if let Some(mut hash) = contribution.and_then(|contribution| contribution.completion)
                && script.dishonest.contains(&sender)
            {
                hash.0[0] ^= u8::from(!copies_hashes);
                let announcement =
                    Contribution { completion: Some(hash), ..create_random_announcement(script) };
                script.send_message(sender, envelope.recipient, announcement);
            }
        }
    });
    Duration::from_millis(script.get_status().recent_ceremonies[0].duration_ms.unwrap())
}

#[test]
fn copied_completion_hashes_do_not_delay_a_handoff() {
    let (baseline, duration) = (measure_handoff(10, false), measure_handoff(10, true));
    assert!(duration < baseline + 2 * Config::default().fetch_timeout, "{duration:?}; baseline {baseline:?}");
}

/// Returns the duration of a handoff in which the coalition announces contributions that it never serves, and
/// serves a stream of well-formed drafts after `response_delay`.
fn measure_handoff_under_late_responses(
    committee_size: usize,
    response_delay: Duration,
    seed: u64,
) -> Duration {
    use pelagic_protocol::types::entry::{CompleteDealing, Draft};
    use pelagic_protocol::types::message::Request;
    let parameters = Parameters {
        committee_size,
        epoch_length: 160,
        phase_window_ms: 1000,
        ..Parameters::new_fault_free(seed)
    };
    let mut script = Script::new(parameters, (committee_size - 1) / 3, |message| {
        matches!(message, Message::Ceremony(_) | Message::Response { .. })
    });
    script.submit_roster();
    script.run_to_height(58, |_, _| {});
    let (mut drafts, mut responses) = (std::collections::BTreeMap::new(), std::collections::VecDeque::new());
    let (mut send_at, announcement) = (Duration::ZERO, create_random_announcement(&mut script));
    script.assert_handoff(|script, traffic| {
        let now = script.simulation.now;
        if now >= send_at {
            send_at = now + Duration::from_millis(50);
            for sender in script.dishonest.clone() {
                let hash = script.generate_hash();
                let dealings = vec![CompleteDealing { dealer: 0, dealing_hash: hash, completion_hash: hash }];
                let draft = Draft::Activate { dealings, complaints: Vec::new(), part_digests: Vec::new() };
                drafts.insert(Request::Draft(draft.compute_hash()), borsh::to_vec(&draft).unwrap());
                let draft = draft.compute_hash();
                script.broadcast_message(
                    sender,
                    CeremonyMessage::Candidate {
                        position: ACTIVATION,
                        draft,
                        kind: script.create_ticket(sender),
                    },
                );
                script.broadcast_message(sender, announcement.clone());
            }
        }
        for (envelope, message) in traffic {
            if let Message::Request(request) = message
                && script.dishonest.contains(&envelope.recipient)
                && drafts.contains_key(request)
            {
                responses.push_back((now + response_delay, envelope.recipient, envelope.sender, *request));
            }
        }
        while responses.front().is_some_and(|(due_at, ..)| *due_at <= now) {
            let (_, sender, recipient, request) = responses.pop_front().unwrap();
            script.send_message(
                sender,
                recipient,
                Message::Response { request, payload: drafts[&request].clone() },
            );
        }
    });
    Duration::from_millis(script.get_status().recent_ceremonies[0].duration_ms.unwrap())
}

/// With 7 members, a retry can draw a silent source (B5) in either run. So the baselines of twelve seeds differ by 1.5 s.
#[test]
fn late_responses_delay_a_handoff_by_less_than_two_phase_windows() {
    for (committee_size, max_delay_ms) in [(4, 1000), (7, 1500), (16, 1000)] {
        let [baseline, duration] = [0, 9]
            .map(|delay| measure_handoff_under_late_responses(committee_size, Duration::from_secs(delay), 1));
        assert!(
            duration < baseline + Duration::from_millis(max_delay_ms),
            "committee_size {committee_size}: {duration:?}; baseline {baseline:?}"
        );
    }
}

/// One such draw adds over a second, so only the mean shows a systematic delay of that size.
#[test]
fn late_responses_do_not_delay_the_mean_handoff() {
    let [baseline, duration] = [0, 9].map(|delay| {
        let measure_seed = |seed| measure_handoff_under_late_responses(7, Duration::from_secs(delay), seed);
        (0..4).map(measure_seed).sum::<Duration>() / 4
    });
    assert!(duration < baseline + Duration::from_secs(1), "{duration:?}; baseline {baseline:?}");
}
