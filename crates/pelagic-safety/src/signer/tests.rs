use pelagic_types::block::Block;
use pelagic_types::identifiers::ControlLogId;
use pelagic_types::record::InstanceRecord;

use super::*;
use crate::migration::convert_records;
use crate::readiness::SettlementPhase;
use crate::test_support::{Fixture, SHARING, create_position};

/// A signer with its ledger and its durable journal.
struct Harness {
    fixture: Fixture,
    signer: Signer,
    ledger: Ledger,
    epochs: Epochs,
    journal: Vec<Record>,
}

impl Harness {
    fn new() -> Self {
        let fixture = Fixture::new(4);
        let (mut epochs, own_keys) = (fixture.create_epochs(), fixture.keys[0].derive_public_keys());
        epochs.insert_epoch(ControlLogId(2), fixture.genesis.committee.clone(), SHARING, &own_keys);
        let mut harness = Self {
            epochs,
            signer: fixture.create_signer(0, &[]),
            ledger: fixture.create_ledger(),
            fixture,
            journal: Vec::new(),
        };
        harness.commit_journal();
        harness
    }

    /// Makes the next write durable, if one is due.
    fn commit_write(&mut self) -> Option<JournalWrite> {
        let write = self.signer.poll_journal_write(usize::MAX, std::iter::empty())?;
        self.journal.extend(write.records.iter().map(|record| borsh::from_slice::<Record>(record).unwrap()));
        self.signer.handle_persisted(write.sequence);
        Some(write)
    }

    /// Confirms all records. Returns whether the history was synced.
    fn commit_journal(&mut self) -> bool {
        self.signer.flush_records();
        let writes = Vec::from_iter(std::iter::from_fn(|| self.commit_write()));
        assert!(!writes.is_empty(), "a write is due");
        writes.iter().any(|write| write.sync_history)
    }

    /// Returns how many writes precede the next message.
    fn count_awaited_writes(&mut self) -> usize {
        let mut write_count = 0;
        while self.signer.poll_message().is_none() {
            self.commit_write().expect("a write is due");
            write_count += 1;
        }
        write_count
    }

    fn send_vote(&mut self, vote: Vote) -> bool {
        self.signer.cast_vote(vote.instance, vote.value)
            && self.request_signature(&SigningRequest::Vote(vote))
    }

    fn request_signature(&mut self, request: &SigningRequest) -> bool {
        let mut hasher = Hasher::new(self.fixture.genesis.clone());
        self.signer.request_signature(&mut hasher, &self.ledger, &self.epochs, request, Delivery::default())
    }

    fn create_vote(&self, height: u64, branch: u8, view: u32) -> Vote {
        self.fixture.create_vote(&self.fixture.create_block(height, branch, 0), view)
    }

    /// Returns the request for the second phase of `vote`, whose quorum the signer has then seen.
    fn observe_vote_quorum(&mut self, vote: Vote) -> SigningRequest {
        let quorum = self.fixture.create_quorum(Statement::Vote(vote));
        self.signer.observe_quorum(quorum.clone());
        match vote.instance {
            InstanceId::Entry(_) => SigningRequest::Commit(quorum),
            InstanceId::Block { .. } => SigningRequest::Certificate { quorum, sharing: SHARING },
        }
    }

    fn sign_quorum(&mut self, vote: Vote) -> bool {
        let request = self.observe_vote_quorum(vote);
        self.request_signature(&request)
    }

    fn end_view(&mut self, Vote { instance, view, .. }: Vote) {
        self.signer.observe_quorum(self.fixture.create_quorum(Statement::Timeout {
            instance,
            view,
            value: Value::from_entry(Hash::ZERO),
        }));
    }

    fn sign_receipt(&mut self, height: u64) -> bool {
        let certificate = self.fixture.create_certificate(&self.fixture.create_block(height, 0, 0));
        self.ledger.insert_certificate(certificate.clone());
        self.request_signature(&SigningRequest::Receipt { certificate, sharing: SHARING })
    }
}

#[test]
fn withholds_every_kind_of_signature_until_its_record_is_durable() {
    let mut harness = Harness::new();
    let vote = harness.create_vote(1, 0, 0);
    assert!(
        harness.signer.cast_vote(vote.instance, vote.value)
            && harness.request_signature(&SigningRequest::Vote(vote))
    );
    assert_eq!(harness.count_awaited_writes(), 2);
    for instance in [vote.instance, InstanceId::Entry(create_position(1, 0))] {
        assert!(harness.sign_quorum(Vote { instance, ..vote }));
        assert_eq!(harness.count_awaited_writes(), 2);
    }
    // The second height has no lock.
    for (height, expected_count) in [(1, 1), (2, 2)] {
        assert!(harness.sign_receipt(height));
        assert_eq!(harness.count_awaited_writes(), expected_count);
    }
}

#[test]
fn height_takes_three_writes_of_which_its_vote_awaits_none() {
    let mut harness = Harness::new();
    for (height, expected_counts) in [(1, [2, 2, 1]), (2, [0, 2, 1]), (3, [0, 2, 1])] {
        let (vote, mut counts) = (harness.create_vote(height, 0, 0), Vec::new());
        harness.signer.append_record(&Record::Block(harness.fixture.create_block(height, 0, 0)));
        for step in 0..3 {
            assert!(match step {
                0 => harness.send_vote(vote),
                1 => harness.sign_quorum(vote),
                _ => harness.sign_receipt(height),
            });
            counts.push(harness.count_awaited_writes());
            assert!(harness.commit_write().is_none());
        }
        assert_eq!(counts, expected_counts);
        assert!(!harness.signer.has_deferred_records());
    }
}

#[test]
fn receipt_of_a_handoff_height_awaits_a_confirmation() {
    let mut harness = Harness::new();
    let handoff_height = harness.fixture.genesis.schedule.compute_first_height(1) - 1;
    (1..handoff_height - 2)
        .for_each(|height| harness.ledger.insert_certificate(harness.fixture.create_final(height)));
    for (height, expected_count) in [(handoff_height - 2, 1), (handoff_height - 1, 1), (handoff_height, 2)] {
        assert!(harness.sign_quorum(harness.create_vote(height, 0, 0)));
        harness.count_awaited_writes();
        assert!(harness.sign_receipt(height));
        assert_eq!(harness.count_awaited_writes(), expected_count, "height {height}");
    }
}

#[test]
fn receipt_awaits_a_confirmation_unless_its_certificate_is_the_first_of_its_write() {
    for (height_count, expected_count) in [(1, 1), (2, 2)] {
        let (mut harness, heights) = (Harness::new(), 2..=1 + height_count as u64);
        assert!(harness.sign_receipt(1));
        heights.clone().for_each(|height| assert!(harness.sign_quorum(harness.create_vote(height, 0, 0))));
        harness.commit_journal();
        heights.for_each(|height| assert!(harness.sign_receipt(height)));
        assert_eq!(std::iter::from_fn(|| harness.commit_write()).count(), expected_count);
    }
}

#[test]
fn abstains_from_the_early_views_of_a_reserved_height_unless_it_was_released() {
    for is_released in [false, true] {
        let mut harness = Harness::new();
        assert!(harness.send_vote(harness.create_vote(1, 0, 0)));
        if is_released {
            harness.signer.release_reservations(true);
        }
        harness.commit_journal();
        // Neither a second restart nor a later record of the reservations ends the abstention.
        for height in [3, 5] {
            harness.signer = harness.fixture.create_signer(0, &harness.journal);
            assert!(harness.send_vote(harness.create_vote(height, 0, 0)));
            harness.commit_journal();
        }
        for view in 0..=2 {
            let vote = harness.create_vote(2, 0, view);
            assert_eq!(harness.send_vote(vote), is_released || view == 2, "view {view}");
            harness.end_view(vote);
        }
    }
}

#[test]
fn acknowledges_one_dealing_per_dealer_once_its_ciphertext_is_durable() {
    let (mut harness, ceremony) = (Harness::new(), create_position(1, 0));
    let [first, second] = [1, 2].map(|byte| {
        let sub_share = EncryptedSubShare {
            dealer: 1,
            dealing_hash: [byte; 32],
            ephemeral_key: [0; 48],
            ciphertext: [0; 32],
        };
        Acknowledgement { ceremony, sub_share, signature: Bytes([0; 96]) }
    });
    harness.signer.request_acknowledgement(&first, harness.fixture.get_peer(1));
    assert_eq!(harness.count_awaited_writes(), 2);
    harness.signer = harness.fixture.create_signer(0, &harness.journal);
    harness.commit_journal();
    harness.signer.request_acknowledgement(&second, harness.fixture.get_peer(1));
    assert!(harness.signer.poll_message().is_none());
    assert_eq!(harness.signer.list_acknowledged(ceremony), [first.sub_share]);
}

#[test]
fn acknowledges_an_aggregate_only_if_each_of_its_ciphertexts_is_the_durable_one() {
    let (mut harness, ceremony) = (Harness::new(), create_position(1, 0));
    let [first, second] = [1, 2].map(|byte| {
        let sub_shares = [(0, 0), (1, byte)].map(|(dealer, byte)| EncryptedSubShare {
            dealer,
            dealing_hash: [0; 32],
            ephemeral_key: [0; 48],
            ciphertext: [byte; 32],
        });
        AggregateAcknowledgement { ceremony, sub_shares: sub_shares.into(), signature: Bytes([0; 96]) }
    });
    harness.signer.request_aggregate_acknowledgement(&first, harness.fixture.get_peer(1));
    assert_eq!(harness.count_awaited_writes(), 2);
    harness.signer = harness.fixture.create_signer(0, &harness.journal);
    harness.commit_journal();
    harness.signer.request_aggregate_acknowledgement(&second, harness.fixture.get_peer(1));
    assert!(harness.signer.poll_message().is_none());
    assert_eq!(harness.signer.list_acknowledged(ceremony), first.sub_shares);
}

#[test]
fn acknowledges_no_dealing_after_the_end_of_its_ceremony() {
    let (mut harness, ceremony) = (Harness::new(), create_position(1, 0));
    let checkpoint = Checkpoint { head: create_position(1, 2), ..Checkpoint::default() };
    harness.signer = harness.fixture.create_signer(0, &[Record::Checkpoint(Box::new(checkpoint))]);
    harness.commit_journal();
    let sub_share =
        EncryptedSubShare { dealer: 1, dealing_hash: [1; 32], ephemeral_key: [0; 48], ciphertext: [0; 32] };
    let acknowledgement = Acknowledgement { ceremony, sub_share, signature: Bytes([0; 96]) };
    harness.signer.request_acknowledgement(&acknowledgement, harness.fixture.get_peer(1));
    assert_eq!(harness.signer.get_pending_sequence(), 0);
    assert!(harness.signer.poll_message().is_none());
    assert_eq!(harness.signer.list_acknowledged(ceremony), []);
}

#[test]
fn votes_once_per_view_across_restarts() {
    let mut harness = Harness::new();
    let [first, second] = [0, 1].map(|branch| harness.create_vote(1, branch, 0));
    assert!(harness.signer.cast_vote(first.instance, first.value));
    harness.commit_journal();
    harness.signer = harness.fixture.create_signer(0, &harness.journal);
    assert!(!harness.signer.cast_vote(second.instance, second.value));
    assert_eq!(
        [first, second].map(|vote| harness.request_signature(&SigningRequest::Vote(vote))),
        [true, false]
    );
}

#[test]
fn snapshot_excludes_the_instances_that_it_drops() {
    let mut harness = Harness::new();
    let block_vote = harness.create_vote(1, 0, 0);
    let votes = [block_vote, Vote { instance: InstanceId::Entry(create_position(0, 0)), ..block_vote }];
    assert!(votes.iter().all(|vote| harness.signer.cast_vote(vote.instance, vote.value)));
    harness.ledger.insert_certificate(harness.fixture.create_final(250));
    harness.signer.advance_checkpoint(&harness.ledger, &harness.fixture.create_epochs(), None);
    let snapshot = harness.signer.poll_journal_write(0, std::iter::empty()).unwrap().records;
    let snapshot: Vec<Record> = snapshot.iter().map(|record| borsh::from_slice(record).unwrap()).collect();
    assert!(!snapshot.iter().any(|record| matches!(record, Record::Instance(_))));
    for _ in 0..2 {
        for vote in votes {
            assert!(!harness.signer.cast_vote(vote.instance, vote.value) && !harness.sign_quorum(vote));
        }
        harness.signer = harness.fixture.create_signer(0, &snapshot);
        harness.ledger = harness.fixture.create_ledger();
    }
}

#[test]
fn keeps_a_journaled_certificate_of_a_skipped_height() {
    let mut harness = Harness::new();
    assert!(harness.sign_receipt(1));
    let counts = [250, 1].map(|height| {
        harness.ledger.insert_certificate(harness.fixture.create_final(height));
        harness.signer.advance_checkpoint(&harness.ledger, &harness.fixture.create_epochs(), None);
        harness.signer.certificates.iterate_records().count()
    });
    assert_eq!(counts, [1, 0]);
}

#[test]
fn claims_an_epoch_only_once_the_history_is_synced() {
    let mut harness = Harness::new();
    (1..=100).for_each(|height| harness.ledger.insert_certificate(harness.fixture.create_final(height)));
    harness.signer.advance_checkpoint(&harness.ledger, &harness.epochs, None);
    assert_eq!(harness.signer.build_inventory().stored_epoch_count, 0);
    assert!(harness.commit_journal());
    assert_eq!(harness.signer.build_inventory().stored_epoch_count, 1);
    harness.ledger.add_missing(50..=50);
    harness.signer.advance_checkpoint(&harness.ledger, &harness.epochs, None);
    assert_eq!(harness.signer.build_inventory().stored_epoch_count, 0);
}

#[test]
fn signs_no_certificate_of_an_unknown_committee() {
    let mut harness = Harness::new();
    harness.epochs = Epochs::default();
    assert!(!harness.sign_quorum(harness.create_vote(1, 0, 0)));
}

#[test]
fn signs_no_other_block_at_a_certified_height() {
    let mut harness = Harness::new();
    assert!(harness.sign_receipt(1));
    let [certified, other] = [0, 1].map(|branch| harness.create_vote(1, branch, 0));
    assert_eq!([other, certified].map(|vote| harness.sign_quorum(vote)), [false, true]);
}

#[test]
fn leaves_a_lock_only_for_a_later_quorum() {
    let mut harness = Harness::new();
    let (earlier, locked, later) =
        (harness.create_vote(1, 1, 0), harness.create_vote(1, 0, 1), harness.create_vote(1, 1, 2));
    harness.observe_vote_quorum(earlier);
    assert!(harness.sign_quorum(locked));
    harness.end_view(locked);
    assert!(!harness.sign_quorum(locked));
    assert!(!harness.signer.cast_vote(later.instance, later.value));
    harness.observe_vote_quorum(later);
    harness.end_view(later);
    assert!(harness.signer.cast_vote(later.instance, later.value));
}

#[test]
fn assumes_the_locks_that_recovery_finds_and_signs_nothing_before() {
    let mut harness = Harness::new();
    let [locked, other] = [0, 1].map(|branch| harness.create_vote(1, branch, 0));
    harness.signer.suspend_signing(ControlLogId::GENESIS);
    assert!(!harness.sign_quorum(locked));
    harness.end_view(locked);
    assert!(!harness.signer.cast_vote(locked.instance, locked.value));
    harness.fixture.start_signing(&mut harness.signer);
    assert_eq!(
        [other, locked].map(|vote| harness.signer.cast_vote(vote.instance, vote.value)),
        [false, true]
    );
    harness.signer.halt_signing();
    harness.fixture.start_signing(&mut harness.signer);
    assert!(!harness.signer.can_sign());
}

#[test]
fn signs_only_in_the_epochs_whose_committees_have_answered() {
    let mut harness = Harness::new();
    let votes = [1, 101].map(|height| harness.create_vote(height, 0, 0));
    let mut hasher = Hasher::new(harness.fixture.genesis.clone());
    harness.signer.suspend_signing(ControlLogId::GENESIS);
    harness.signer.has_intact_journal = false;
    for (unanswered_log, expected) in [(Some(ControlLogId(2)), [true, false]), (None, [true, true])] {
        let proof = RecoveryProof { quorums: Vec::new(), unanswered_log };
        harness.signer.start_signing(proof, &mut hasher, &harness.ledger, &harness.epochs);
        let verdicts = votes.map(|Vote { instance, view, value }| {
            let request = SigningRequest::Timeout { instance, view, value };
            let Harness { signer, ledger, epochs, .. } = &mut harness;
            signer.request_signature(&mut hasher, ledger, epochs, &request, Delivery::default())
        });
        assert_eq!(verdicts, expected);
        let vote = votes[usize::from(unanswered_log.is_some())];
        if unanswered_log.is_none() {
            assert!(!harness.signer.cast_vote(vote.instance, vote.value), "S17: the journal was lost");
            let Signer { reservations, wal, genesis, .. } = &mut harness.signer;
            let phase = SettlementPhase::Settled { head: Default::default() };
            reservations.observe_settlement(wal, phase, &genesis.schedule);
        }
        assert_eq!(harness.signer.cast_vote(vote.instance, vote.value), unanswered_log.is_none());
        assert_eq!(harness.signer.has_intact_journal(), unanswered_log.is_none());
    }
}

#[test]
fn reported_vote_quorum_restricts_the_votes_after_the_next_start() {
    for signs_quorum in [true, false] {
        let mut harness = Harness::new();
        let [locked, other] = [0, 1].map(|branch| harness.create_vote(1, branch, 0));
        let quorum = harness.fixture.create_quorum(Statement::Vote(locked)).into_inner();
        let proof = RecoveryProof {
            quorums: vec![(harness.fixture.get_peer(1), vec![quorum])],
            unanswered_log: None,
        };
        let mut hasher = Hasher::new(harness.fixture.genesis.clone());
        harness.signer.suspend_signing(ControlLogId::GENESIS);
        harness.signer.start_signing(proof, &mut hasher, &harness.ledger, &harness.epochs);
        assert!(!signs_quorum || harness.sign_quorum(locked));
        harness.commit_journal();
        let mut restarted = harness.fixture.create_signer(0, &harness.journal);
        let verdicts = [other, locked].map(|vote| restarted.cast_vote(vote.instance, vote.value));
        assert_eq!(verdicts, [false, true], "signs_quorum = {signs_quorum}");
    }
}

#[test]
fn signs_a_child_only_on_a_certified_parent_or_one_signed_up_to_view_one_of_the_epoch() {
    for (parent_height, parent_view, expected) in [(1, 0, true), (1, 1, true), (1, 2, false), (100, 0, false)]
    {
        let mut harness = Harness::new();
        harness.ledger.insert_certificate(harness.fixture.create_final(99));
        let (parent, child) = (
            harness.create_vote(parent_height, 0, parent_view),
            harness.create_vote(parent_height + 1, 0, 0),
        );
        assert!(!harness.sign_quorum(child));
        assert!(harness.sign_quorum(parent));
        assert_eq!(harness.sign_quorum(child), expected);
        harness.sign_receipt(parent_height);
        assert!(harness.sign_quorum(child));
        assert!(!harness.sign_quorum(Vote {
            view: View(1),
            value: Value { round: parent_height, ..child.value },
            ..child
        }));
    }
}

#[test]
fn commits_a_block_only_beyond_view_one_and_locks_on_it() {
    for (view, expected) in [(1, false), (2, true)] {
        let mut harness = Harness::new();
        let vote = harness.create_vote(3, 0, view);
        harness.observe_vote_quorum(vote);
        let request = SigningRequest::Commit(harness.fixture.create_quorum(Statement::Vote(vote)));
        assert_eq!(harness.request_signature(&request), expected);
        let lock = harness.signer.get_state(&vote.instance).rules.get_lock();
        assert_eq!(lock, expected.then_some((vote.view, vote.value)));
    }
}

#[test]
fn signs_a_child_on_commit_quorums_only_if_they_extend_a_certified_block_of_the_epoch() {
    // The two committed blocks follow the certified one. These are the fields of the first.
    for (height, round, parent_branch, is_committed, expected) in [
        (2, 2, 0, true, true),
        (2, 2, 0, false, false),
        (2, 2, 1, true, false),
        (2, 1, 0, true, false),
        (2, 3, 0, true, false),
        (100, 100, 0, true, false),
    ] {
        let mut harness = Harness::new();
        if height == 100 {
            harness.ledger.insert_certificate(harness.fixture.create_final(98));
        }
        let first = Block { round, ..harness.fixture.create_block(height, 0, parent_branch) };
        let first = is_committed.then(|| harness.fixture.create_vote(&first, 2));
        for vote in first.into_iter().chain([harness.create_vote(height + 1, 0, 2)]) {
            harness.signer.observe_quorum(harness.fixture.create_quorum(Statement::Commit(vote)));
        }
        let child = harness.create_vote(height + 2, 0, 0);
        assert!(!harness.sign_quorum(child));
        harness.sign_receipt(height - 1);
        assert_eq!(harness.sign_quorum(child), expected, "{height} {round} {parent_branch} {is_committed}");
    }
}

#[test]
fn signs_a_receipt_only_with_all_lower_heights_and_the_receipts_of_the_preceding_epoch() {
    let mut harness = Harness::new();
    assert!(!harness.sign_receipt(2));
    assert!(harness.sign_receipt(1) && harness.commit_journal());
    assert!(harness.sign_receipt(3) && !harness.commit_journal());
    assert_eq!(harness.journal.iter().filter(|record| matches!(record, Record::Certificate(_))).count(), 3);

    (1..100).for_each(|height| harness.ledger.insert_certificate(harness.fixture.create_final(height)));
    assert!(harness.sign_receipt(100) && harness.commit_journal());
    assert!(!harness.sign_receipt(101));
    harness.ledger.insert_certificate(harness.fixture.create_final(100));
    assert!(harness.sign_receipt(101) && harness.commit_journal());
    harness.ledger.add_missing(50..=50);
    assert!(!harness.sign_receipt(102));
}

#[test]
fn timeout_quorum_releases_no_lock() {
    let mut harness = Harness::new();
    assert!(harness.sign_quorum(harness.create_vote(1, 0, 0)));
    let other @ Vote { instance, view, value } = harness.create_vote(1, 1, 1);
    let timeouts = harness.fixture.create_quorum(Statement::Timeout { instance, view, value });
    harness.signer.observe_quorum(timeouts.clone());
    assert!(!harness.signer.cast_justified_vote(&timeouts) && !harness.signer.cast_vote(instance, value));
    assert!(harness.signer.cast_justified_vote(&harness.fixture.create_quorum(Statement::Vote(other))));
}

#[test]
fn signs_in_a_log_only_with_a_share_of_its_epoch() {
    let mut harness = Harness::new();
    let (committee, own_keys) =
        (harness.fixture.genesis.committee.clone(), harness.fixture.keys[0].derive_public_keys());
    harness.epochs.insert_epoch(ControlLogId(3), committee, Bytes([0xee; 32]), &own_keys);
    for (log, expected) in [(0, false), (1, true), (3, false)] {
        let vote =
            Vote { instance: InstanceId::Entry(create_position(log, 0)), ..harness.create_vote(1, 0, 0) };
        assert!(harness.signer.cast_vote(vote.instance, vote.value));
        assert_eq!(
            [harness.request_signature(&SigningRequest::Vote(vote)), harness.sign_quorum(vote)],
            [expected; 2]
        );
    }
}

#[test]
fn votes_for_a_second_version_of_a_hash_only_from_view_two() {
    let mut harness = Harness::new();
    let [first, sibling, last] = [0, 1, 2].map(|view| harness.create_vote(2, view as u8, view));
    for vote in [first, sibling, last] {
        assert!(harness.signer.cast_vote(vote.instance, vote.value));
        harness.end_view(vote);
    }
    harness.commit_journal();
    let write = harness.signer.poll_journal_write(0, std::iter::empty()).unwrap();
    assert!(write.replace);
    let snapshot = Vec::from_iter(write.records.iter().map(|record| borsh::from_slice(record).unwrap()));
    for records in [harness.journal.clone(), snapshot] {
        harness.signer = harness.fixture.create_signer(0, &records);
        for (branch, view, expected) in [(0, 0, false), (1, 1, false), (0, 2, true)] {
            let moved = harness.fixture.create_vote(&harness.fixture.create_block(2, branch, 7), view);
            assert_eq!(harness.signer.cast_vote(moved.instance, moved.value), expected);
            harness.end_view(moved);
        }
    }
}

#[test]
fn void_quorum_releases_only_the_locks_up_to_its_view() {
    for (lock_view, void_view, expected) in [(0, 1, true), (1, 0, false)] {
        let mut harness = Harness::new();
        harness.ledger.insert_certificate(harness.fixture.create_final(1));
        harness.signer.advance_checkpoint(&harness.ledger, &harness.epochs, None);
        assert!(harness.sign_quorum(harness.create_vote(2, 0, lock_view)));
        let mut void = harness.create_vote(2, 1, void_view);
        void.value.round = 1;
        assert!(!harness.sign_quorum(void));
        harness.end_view(harness.create_vote(2, 0, 1));
        assert!(!harness.signer.cast_vote(void.instance, void.value));
        let other = harness.create_vote(2, 2, 2);
        assert_eq!(harness.signer.cast_vote(other.instance, other.value), expected);
    }
}

/// With the dishonest member, two of the three correct ones make a quorum. Under version 0.2, `first` and `second` voted
/// for `mistaken`, and `first` signed it and its child. Its parent lost, and the chain corrects it after the upgrade.
#[test]
fn vote_that_a_legacy_snapshot_dropped_causes_no_conflicting_certificates() {
    let mut members = [(); 3].map(|()| Harness::new());
    let [first, second, third] = &mut members;
    let create_vote = |height, branch, parent_branch, view| {
        first.fixture.create_vote(&first.fixture.create_block(height, branch, parent_branch), view)
    };
    let (mistaken, sibling, child) =
        (create_vote(2, 0, 1, 0), create_vote(2, 1, 1, 1), create_vote(3, 0, 0, 0));
    let (corrected, late_sibling) = (create_vote(2, 0, 0, 0), create_vote(2, 2, 0, 2));
    let build_legacy_record = |Vote { instance, view, value }, is_locked: bool| {
        let vote = Some((view, value));
        let lock = vote.filter(|_| is_locked);
        let record = InstanceRecord { instance, view, vote, lock, highest_quorum: None, view_proof: None };
        Record::Instance(Box::new(record))
    };
    first.journal = vec![build_legacy_record(mistaken, true)];
    // The finalization of height 1 has removed the blocks, and the snapshot has only the newest vote.
    second.journal = vec![build_legacy_record(sibling, false)];
    for member in [&mut *first, second, third] {
        convert_records(&mut member.journal);
        member.signer = member.fixture.create_signer(0, &member.journal);
        let records = member.signer.poll_journal_write(0, std::iter::empty()).unwrap().records;
        let snapshot = Vec::from_iter(records.iter().map(|record| borsh::from_slice(record).unwrap()));
        member.signer = member.fixture.create_signer(0, &snapshot);
        member.ledger.insert_certificate(member.fixture.create_final(1));
    }
    let cast_vote = |member: &mut Harness, vote: Vote| member.signer.cast_vote(vote.instance, vote.value);

    let is_child_certified = cast_vote(third, corrected)
        && cast_vote(second, corrected)
        && third.sign_quorum(corrected)
        && third.sign_quorum(child);
    for member in [&mut *first, second] {
        member.end_view(Vote { view: View(1), ..late_sibling });
        assert!(cast_vote(member, late_sibling));
    }
    assert!(first.sign_quorum(late_sibling) && second.sign_quorum(late_sibling));
    assert!(!is_child_certified, "P1: the certificates at heights 2 and 3 are on different forks");
}

#[test]
fn upgraded_member_signs_a_child_only_after_its_parent_is_certified_for_one_window() {
    let mut harness = Harness::new();
    let snapshot_signer = |harness: &mut Harness| {
        let records = harness.signer.poll_journal_write(0, std::iter::empty()).unwrap().records;
        let snapshot = Vec::from_iter(records.iter().map(|record| borsh::from_slice(record).unwrap()));
        harness.signer = harness.fixture.create_signer(0, &snapshot);
    };
    harness.signer.initialize_checkpoint(Checkpoint { height: Height(1), ..Checkpoint::default() });
    // The first recovery sets the bound, and the second start restores it.
    snapshot_signer(&mut harness);
    snapshot_signer(&mut harness);
    for (child_height, expected) in [(LEGACY_WINDOW_SIZE, false), (LEGACY_WINDOW_SIZE + 3, true)] {
        harness.ledger.insert_certificate(harness.fixture.create_final(child_height - 2));
        assert!(harness.sign_quorum(harness.create_vote(child_height - 1, 0, 0)));
        assert_eq!(harness.sign_quorum(harness.create_vote(child_height, 0, 0)), expected, "{child_height}");
        harness.ledger.insert_certificate(harness.fixture.create_final(child_height - 1));
        assert!(harness.sign_quorum(harness.create_vote(child_height, 0, 0)));
    }
}
