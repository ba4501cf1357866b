//! The checker passes a correct history, and fails exactly the right verdict for each seeded bug.
//!
//! The histories come from a model server that holds the group secret, so its wrong certificates have
//! valid signatures.

use std::collections::BTreeSet;

use blst::min_sig::SecretKey;
use pelagic_protocol::{CeremonyKind, Phase};
use pelagic_testbed::{
    blocks::derive_scheduled_block,
    certificate::{Certificate, sign_certificate},
    checker::{check_history, history::History, latency::Outage},
    disk::{
        census::{Census, StoredCertificate},
        group_secret::SecretFindings,
    },
    record::{Anchor, Entry, Event, Metrics, Request, Response},
    scenario::{Action, DiskDamage, Scenario},
    schedule::{CHAIN_ID, Schedule},
};

const START_MS: u64 = 1_000_000;
const LAST_HEIGHT: u64 = 8;
const SCENARIO: &str = r#"
    description = "model"
    seed = 1
    rounds = 8
    committee = { validators = 4, epoch_length = 4, handoffs = 1 }
    feed = { fork_percent = 100 }
"#;

/// The fields of a certificate before signing.
#[derive(Clone)]
struct Draft {
    height: u64,
    epoch: u64,
    parent_hash: [u8; 32],
    side: u32,
    committee: u8,
    bitmap: u8,
    key_seed: u8,
}

/// A correct run of 8 heights in 2 epochs, which a test then alters.
struct Model {
    scenario: Scenario,
    drafts: Vec<Draft>,
    /// The time from a block's release to its receipt by the subscriber.
    latency_ms: u64,
    /// The number of disks that hold every certificate.
    copy_count: usize,
    /// Further responses, after the last height.
    responses: Vec<(Request, u16, Vec<Draft>)>,
    /// These two apply to every response.
    error_code: Option<&'static str>,
    has_wrong_fields: bool,
    events: Vec<Entry>,
}

fn create_key(key_seed: u8) -> SecretKey {
    SecretKey::key_gen(&[key_seed; 32], &[]).unwrap()
}

fn create_anchor(key_seed: u8) -> Anchor {
    let group_public_key = create_key(key_seed).sk_to_pk().compress().to_vec();
    Anchor { chain_id: CHAIN_ID.to_owned(), group_public_key, first_height: 1, epoch_length: 4 }
}

impl Model {
    fn new() -> Self {
        let scenario = toml::from_str(SCENARIO).unwrap();
        let mut model = Self {
            scenario,
            drafts: vec![],
            latency_ms: 50,
            copy_count: 2,
            responses: vec![],
            error_code: None,
            has_wrong_fields: false,
            events: vec![],
        };
        let mut parent_hash = [0; 32];
        for height in 1..=LAST_HEIGHT {
            let epoch = (height - 1) / 4;
            let draft = Draft {
                height,
                epoch,
                parent_hash,
                side: 0,
                committee: epoch as u8,
                bitmap: 0b0111,
                key_seed: 1,
            };
            parent_hash = Certificate::parse(&model.sign_draft(&draft)).unwrap().block_hash;
            model.drafts.push(draft);
        }
        model.responses.push((Request::Latest { min_height: 0 }, 200, vec![model.drafts[6].clone()]));
        model
    }

    fn sign_draft(&self, draft: &Draft) -> Vec<u8> {
        let schedule = Schedule::new(&self.scenario);
        let block =
            derive_scheduled_block(1, &schedule, draft.height, draft.parent_hash, draft.side).unwrap();
        let numbers = [draft.epoch, draft.height, block.round].map(u64::to_be_bytes);
        let hashes = [block.block_hash, block.parent_hash, [draft.committee; 32], [draft.committee; 32]];
        let body =
            [&[1], numbers.as_flattened(), &[0; 4], hashes.as_flattened(), &[0, 4, draft.bitmap]].concat();
        sign_certificate(CHAIN_ID, body, &create_key(draft.key_seed))
    }

    fn add_event(&mut self, elapsed_ms: u64, event: Event) {
        self.events.push(Entry { time_ms: START_MS + elapsed_ms, event });
    }

    fn add_fault(&mut self, action: Action, stall: bool, index: usize, [start_ms, end_ms]: [u64; 2]) {
        self.add_event(start_ms, Event::FaultStarted { fault: 0, action, stall, indices: vec![index] });
        self.add_event(end_ms, Event::FaultEnded { fault: 0 });
    }

    fn build_history(mut self) -> History {
        let committee_roots = [0, 1].map(|committee| hex::encode([committee; 32])).to_vec();
        self.add_event(
            0,
            Event::Started { host: 0, scenario: Box::new(self.scenario.clone()), committee_roots },
        );
        self.add_event(0, Event::ChainStarted { start_ms: START_MS });
        self.events.insert(
            0,
            Entry { time_ms: 0, event: Event::Anchor { server: "a".into(), anchor: create_anchor(1) } },
        );
        let stream = self
            .drafts
            .iter()
            .map(|draft| (Request::Stream { next_height: draft.height }, 200, vec![draft.clone()]));
        let mut certificate_count = 0;
        let mut stored = BTreeSet::new();
        for (number, (request, status, drafts)) in
            (1..).zip(stream.chain(self.responses.clone()).collect::<Vec<_>>())
        {
            let time_ms = number * 500 + self.latency_ms;
            let certificates = (certificate_count..certificate_count + drafts.len()).collect();
            certificate_count += drafts.len();
            for draft in &drafts {
                let encoded = self.sign_draft(draft);
                let Certificate { height, block_hash, .. } = Certificate::parse(&encoded).unwrap();
                stored.insert(StoredCertificate { height, block_hash, digest_prefix: [0; 8] });
                self.add_event(time_ms, Event::Certificate(encoded));
            }
            let (client, server, sent_ms) = match request {
                Request::Stream { .. } => ("subscriber".into(), "a".into(), START_MS),
                _ => ("poller".into(), "validator-0001".into(), START_MS + time_ms - 1),
            };
            self.add_event(
                time_ms,
                Event::Response(Response {
                    client,
                    region: None,
                    server,
                    sent_ms,
                    request,
                    status,
                    error_code: self.error_code.map(str::to_owned),
                    has_wrong_fields: self.has_wrong_fields,
                    certificates,
                }),
            );
        }
        let census =
            Census::from_listings((0..self.copy_count).map(|disk| (disk, Ok(stored.clone()))).collect());
        self.add_event(60_000, Event::Census { label: "final".into(), census });
        self.add_event(60_000, Event::Finished);
        History::merge(vec![self.events]).unwrap()
    }
}

#[track_caller]
fn assert_failures(seed_bug: impl FnOnce(&mut Model), expected: &[&str], expected_text: &str) {
    let mut model = Model::new();
    seed_bug(&mut model);
    let report = check_history(&model.build_history(), &[], false);
    assert_eq!(report.list_failures(), expected, "{report}");
    assert!(report.to_string().contains(expected_text), "{report}");
}

#[test]
fn passes_a_correct_history() {
    assert_failures(|_| {}, &[], "P6 pass: 8 of 8 heights");
}

#[test]
fn independent_verifier_agrees_with_the_final_certificate_vectors() {
    let vectors: serde_json::Value =
        serde_json::from_str(include_str!("../../../vectors/certificates.json")).unwrap();
    let anchor: Anchor = serde_json::from_value(vectors["anchor"].clone()).unwrap();
    let cases = vectors["cases"].as_array().unwrap().iter().filter(|case| case["valid"] == true);
    let encodings = cases.map(|case| hex::decode(case["encoded"].as_str().unwrap()).unwrap());
    let certificates: Vec<_> = encodings.filter_map(|encoded| Certificate::parse(&encoded)).collect();
    assert!(!certificates.is_empty());
    for certificate in certificates {
        assert!(certificate.verify_signatures(&anchor));
        assert!(!certificate.verify_signatures(&create_anchor(1)));
    }
}

#[test]
fn p1_catches_both_blocks_of_a_fork() {
    let seed_bug = |model: &mut Model| {
        model.responses.push((Request::Height(3), 200, vec![Draft { side: 1, ..model.drafts[2].clone() }]));
    };
    assert_failures(seed_bug, &["P1"], "height 3 is certified for blocks");
}

#[test]
fn p1_catches_a_child_of_the_losing_fork() {
    assert_failures(|model| model.drafts[2].side = 1, &["P1"], "the parent_hash of height 4");
}

#[test]
fn p1_catches_a_block_that_was_never_submitted() {
    assert_failures(
        |model| model.drafts[7].side = 2,
        &["P1"],
        "height 8 certifies a block that the chain never",
    );
}

#[test]
fn p2_catches_a_missing_or_wrong_receipt() {
    let (model, anchor) = (Model::new(), create_anchor(1));
    let [first, second] = [0, 1].map(|index| model.sign_draft(&model.drafts[index]));
    let receipt_offset = first.len() - 48;
    assert!(Certificate::parse(&first[..receipt_offset]).is_none());
    let spliced = [&first[..receipt_offset], &second[receipt_offset..]].concat();
    assert!(!Certificate::parse(&spliced).unwrap().verify_signatures(&anchor));
}

#[test]
fn p2_catches_a_reshare_that_changes_the_key() {
    assert_failures(|model| model.drafts[7].key_seed = 2, &["P2"], "height 8 does not verify");
    let anchor = Event::Anchor { server: "b".into(), anchor: create_anchor(2) };
    assert_failures(|model| model.add_event(1, anchor), &["P2"], "b has a different trust anchor");
}

#[test]
fn p3_catches_an_epoch_or_committee_past_the_handoff_height() {
    assert_failures(|model| model.drafts[4].epoch = 0, &["P3"], "height 5 of epoch 1 names epoch 0");
    assert_failures(|model| model.drafts[4].committee = 0, &["P3"], "epoch 1 is signed by 2 committees");
}

#[test]
fn p3_catches_a_committee_that_no_roster_names() {
    let seed_bug = |model: &mut Model| {
        model.drafts[4..].iter_mut().chain(&mut model.responses[0].2).for_each(|draft| draft.committee = 2);
    };
    assert_failures(seed_bug, &["P3", "P8", "run"], "neither the last committee nor the next roster");
}

#[test]
fn p4_catches_f_copies() {
    assert_failures(|model| model.copy_count = 1, &["P4"], "is on 1 disks, below 2");
}

#[test]
fn p4_catches_a_gap_and_a_retraction() {
    assert_failures(
        |model| model.drafts.retain(|draft| draft.height != 2),
        &["P4"],
        "height 2 was never served",
    );
    assert_failures(
        |model| model.responses.push((Request::Height(7), 404, vec![])),
        &["P4"],
        "404 for height 7",
    );
    assert_failures(|model| model.responses.push((Request::Height(8), 404, vec![])), &[], "P4 pass");
}

#[test]
fn p5_catches_a_lower_latest_height_and_an_ignored_min_height() {
    for (min_height, index, expected) in [(0, 5, "latest height 6 after 7"), (8, 6, "with heights [7]")] {
        let seed_bug = |model: &mut Model| {
            model.responses.push((Request::Latest { min_height }, 200, vec![model.drafts[index].clone()]));
        };
        assert_failures(seed_bug, &["P5"], expected);
    }
}

#[test]
fn p5_lets_only_a_server_that_lost_its_disk_change_a_certificate() {
    for (index, expected, expected_text) in [(2, &["P5"][..], "changed the certificate"), (1, &[], "P5 pass")]
    {
        let seed_bug = |model: &mut Model| {
            model.responses.push((
                Request::Height(7),
                200,
                vec![Draft { bitmap: 0b1110, ..model.drafts[6].clone() }],
            ));
            model.add_event(1, Event::DisksLost { indices: vec![index] });
        };
        assert_failures(seed_bug, expected, expected_text);
    }
}

#[test]
fn p6_catches_certification_without_a_quorum() {
    assert_failures(|model| model.drafts[0].bitmap = 0b0011, &["P6"], "has 2 of 4 signers");
    assert_failures(|model| model.add_fault(Action::Pause, true, 3, [900, 1_100]), &["P6"], "left no quorum");
    assert_failures(
        |model| model.add_fault(Action::Pause, false, 2, [900, 1_100]),
        &["P6"],
        "lists member 2",
    );
    assert_failures(|model| model.add_fault(Action::Pause, false, 3, [900, 1_100]), &[], "P6 pass");
}

#[test]
fn p6_catches_a_stopped_signer_in_a_later_variant() {
    let seed_bug = |model: &mut Model| {
        let variant = Draft { bitmap: 0b1110, ..model.drafts[5].clone() };
        model.responses.push((Request::Height(6), 200, vec![variant]));
        model.add_fault(Action::Pause, false, 3, [2_900, 6_000]);
    };
    assert_failures(seed_bug, &["P6"], "height 6 lists member 3");
}

#[test]
fn p6_catches_a_height_that_never_arrives() {
    assert_failures(|model| model.drafts.truncate(7), &["P6", "P7", "latency"], "stopped at height 7 of 8");
}

#[test]
fn latency_limit_is_exact() {
    assert_failures(|model| model.latency_ms = 2_000, &[], "latency pass");
    assert_failures(|model| model.latency_ms = 2_001, &["P6", "latency"], "has p99 2001 ms");
}

#[test]
fn p6_reports_that_latency_is_ignored() {
    let report = check_history(&Model { latency_ms: 2_001, ..Model::new() }.build_history(), &[], true);
    assert_eq!(report.list_failures(), ["latency"]);
    assert!(report.to_string().contains("3 signers, latency ignored"), "{report}");
}

#[test]
fn p7_catches_an_intact_disk_without_a_share() {
    for (disk, expected, expected_text) in [
        (DiskDamage::Intact, &["P7"][..], "validator 3 kept its disk and ended without a share"),
        (DiskDamage::Wipe, &[], "1 disks were lost"),
    ] {
        let seed_bug = |model: &mut Model| {
            model.add_fault(Action::Kill { disk }, false, 3, [900, 1_100]);
            model.add_event(5_000, Event::FinalShare { validator: 3, has_share: false });
        };
        assert_failures(seed_bug, expected, expected_text);
    }
}

#[test]
fn p7_needs_a_quorum_of_shares_after_a_stall() {
    for (holder_count, expected, expected_text) in [
        (2, &["P6", "P7", "latency"][..], "2 members report a share; the quorum is 3"),
        (3, &["P6", "latency"], "1 of 8 heights missing"),
    ] {
        let seed_bug = |model: &mut Model| {
            model.drafts.truncate(7);
            for validator in 1..=holder_count {
                model.add_event(5_000, Event::FinalShare { validator, has_share: true });
            }
        };
        assert_failures(seed_bug, expected, expected_text);
    }
}

#[test]
fn p8_excuses_a_carry_over_only_for_more_than_f_faults_during_the_handoff() {
    for (indices, time_ms, expected, expected_text) in [
        (&[3][..], [2_100, 2_200], &["P8", "run"][..], "epoch 0 did not hand off, with 1 faulty members"),
        (&[2, 3], [600, 700], &["P8", "run"], "epoch 0 did not hand off, with 0 faulty members"),
        (&[2, 3], [2_100, 2_200], &["run"], "1 missed without a quorum"),
    ] {
        let seed_bug = |model: &mut Model| {
            model.responses.clear();
            model.drafts.iter_mut().for_each(|draft| draft.committee = 0);
            model.responses.push((Request::Latest { min_height: 0 }, 200, vec![model.drafts[7].clone()]));
            indices.iter().for_each(|index| model.add_fault(Action::Pause, false, *index, time_ms));
        };
        assert_failures(seed_bug, expected, expected_text);
    }
}

#[test]
fn summary_uses_counter_increases_and_skips_a_restart() {
    let mut model = Model::new();
    for (round, cpu_seconds) in [(0, 10.0), (2, 10.5), (4, 0.25), (6, 0.75)] {
        let metrics = Metrics {
            cpu_seconds,
            sent_bytes: 8_192.0 * cpu_seconds,
            step_seconds: [1.0, 2.0, 3.0].map(|factor| factor * cpu_seconds),
            step_counts: [100.0 * cpu_seconds; 3],
            ..Metrics::default()
        };
        model.add_event(round * 500, Event::Metrics { validator: 1, round, metrics });
    }
    let report = check_history(&model.build_history(), &[], false).to_string();
    assert!(report.contains("vote 10 ms, sign 20 ms, store 30 ms"), "{report}");
    assert!(report.contains("250.0 core-ms and 2.0 KiB sent per round"), "{report}");
}

#[test]
fn outage_replaces_the_latency_limit_with_a_recovery_deadline() {
    for (outage, latency_ms, expected) in [
        ("1000..1001", 3_000, "backlog +6000 ms\n"),
        ("1000..1001", 12_001, "  - outage until 1 s"),
        ("1000..1001@1", 3_000, "  - the window at 0 s"),
    ] {
        let history = Model { latency_ms, ..Model::new() }.build_history();
        let report = check_history(&history, &[outage.parse::<Outage>().unwrap()], false).to_string();
        assert!(report.contains(expected), "{report}");
    }
}

#[test]
fn run_verdict_catches_a_crash_and_a_disqualified_honest_dealer() {
    let exit = Event::Exited { validator: 1, status: "SIGABRT".into(), expected: false };
    assert_failures(|model| model.add_event(1, exit), &["run"], "validator 1 ended unexpectedly");
    let disqualification = Event::Disqualified { epoch: 0, dealer: 2 };
    assert_failures(|model| model.add_event(1, disqualification), &["run"], "honest dealer 2");
}

#[test]
fn api_catches_wrong_fields_rounds_and_refusals() {
    assert_failures(|model| model.has_wrong_fields = true, &["API"], "differ from `encoded`");
    assert_failures(|model| model.responses.push((Request::Height(9), 500, vec![])), &["API"], "status 500");
    let answer_round =
        |model: &mut Model| model.responses.push((Request::Round(2), 200, vec![model.drafts[0].clone()]));
    assert_failures(answer_round, &["API"], "Round(2) with rounds [1]");
    for (round, expected) in [(2, &["API"][..]), (0, &[])] {
        let deny_round = |model: &mut Model| {
            model.error_code = Some("round_skipped");
            model.responses.push((Request::Round(round), 404, vec![]));
        };
        assert_failures(deny_round, expected, "1 requests for rounds");
    }
    for (code, expected) in [("invalid_block", &["API"][..]), ("roster_fixed", &[])] {
        let refusal = Event::Refused { validator: 1, description: code.into() };
        assert_failures(|model| model.add_event(1, refusal), expected, "API");
    }
}

#[test]
fn document_matches_only_with_every_signed_field() {
    let model = Model::new();
    let encoded = model.sign_draft(&model.drafts[0]);
    let text = pelagic_certificate::Certificate::decode(&encoded).unwrap().to_json(CHAIN_ID);
    let (document, certificate): (serde_json::Value, _) =
        (text.parse().unwrap(), Certificate::parse(&encoded).unwrap());
    assert!(certificate.matches_document(CHAIN_ID, &document));
    for name in document.as_object().unwrap().keys().filter(|name| *name != "encoded") {
        let mut altered = document.clone();
        altered[name] = 99.into();
        assert!(!certificate.matches_document(CHAIN_ID, &altered), "{name}");
    }
}

#[test]
fn p5_catches_a_resumed_stream_that_repeats_a_height() {
    let seed_bug = |model: &mut Model| {
        model.responses.push((Request::ResumedStream { next_height: 3 }, 200, vec![model.drafts[1].clone()]));
    };
    assert_failures(seed_bug, &["P5"], "with heights [2]");
}

#[test]
fn findings_of_the_runner_fail_their_promises() {
    let findings = SecretFindings { sharing_count: 1, ..SecretFindings::default() };
    let violations = vec!["seeded".to_owned()];
    for (event, expected, expected_text) in [
        (Event::GroupSecret(findings.clone()), &[][..], "1 sharings interpolated"),
        (Event::GroupSecret(SecretFindings::default()), &["P2"], "no sharing was found"),
        (
            Event::GroupSecret(SecretFindings { secret_violations: violations.clone(), ..findings.clone() }),
            &["P2"],
            "seeded",
        ),
        (
            Event::GroupSecret(SecretFindings { verifier_violations: violations, ..findings }),
            &["P3"],
            "seeded",
        ),
        (Event::ShareKept { validator: 1, elapsed_ms: 5_000 }, &["P2"], "kept a superseded share"),
        (Event::ShareRestored { validator: 1, elapsed_ms: 3_000 }, &[], "P7 pass"),
        (Event::ShareRestored { validator: 1, elapsed_ms: 3_001 }, &["P7"], "no share for 3001 ms"),
    ] {
        assert_failures(|model| model.add_event(1, event), expected, expected_text);
    }
}

#[test]
fn p8_bounds_the_duration_of_a_handoff() {
    for (duration_ms, expected) in [(2_958, &[][..]), (2_959, &["P8"])] {
        let seed_bug = |model: &mut Model| {
            for (time_ms, phase) in [(0, Phase::Deal), (duration_ms, Phase::Activated)] {
                let ceremony = Some((CeremonyKind::Handoff, phase));
                model.add_event(time_ms, Event::Status { epoch: 0, collector: 0, ceremony });
            }
        };
        assert_failures(seed_bug, expected, "P8");
    }
}
