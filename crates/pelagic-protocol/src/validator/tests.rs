//! One validator without peers, which gets its certificates as downloads.

use pelagic_certificate::Certificate;
use pelagic_types::identifiers::Height;
use pelagic_types::message::{Message, PeerStatus, Request, WireCertificate};

use super::*;
use crate::test_support::{Fixture, MemoryStore, create_position};

struct Harness {
    fixture: Fixture,
    store: MemoryStore,
    validator: Validator,
}

impl Harness {
    fn new() -> Self {
        let (fixture, store) = (Fixture::new(4), MemoryStore::default());
        let validator = Validator::new(fixture.create_startup(), &store, Duration::ZERO).unwrap();
        Self { fixture, store, validator }
    }

    /// Inserts the final certificates of `blocks` as one page, and runs no job.
    fn insert_page(&mut self, blocks: &[Block]) {
        let anchor = self.fixture.create_startup().anchor.unwrap();
        let certificates = blocks.iter().map(|block| self.fixture.finalize_block(block).into_inner());
        let result = crate::sync::SyncResult::HistoryVerified {
            peer: self.fixture.get_peer(1),
            request: Request::History { from_height: Height(blocks[0].height), limit: 64 },
            result: certificates.map(|certificate| certificate.verify_final(&anchor)).collect(),
        };
        self.validator.handle_job_result(Box::new(result));
        self.validator.flush_ledger();
    }

    /// Inserts `blocks`, and executes the effects. Returns whether the validator stops.
    fn deliver_page(&mut self, blocks: &[Block]) -> bool {
        self.insert_page(blocks);
        while let Some(effect) = self.validator.poll_effect(Duration::ZERO) {
            match effect {
                Effect::StoreHistory(certificates) => self
                    .store
                    .lock_contents()
                    .history
                    .extend(certificates.iter().map(|stored| (stored.body.height, stored.encode()))),
                Effect::RunJob(job) => self
                    .validator
                    .handle_input(Duration::ZERO, Input::JobCompleted(job.run(&self.store).unwrap())),
                Effect::Halt(error) => return matches!(error, StartError::Conflict { .. }),
                _ => {}
            }
        }
        false
    }

    /// Drains the effects, and answers each poll from the start of the log of epoch 0, with `certificate`. Returns
    /// whether recovery ends within a second.
    fn answer_polls(&mut self, certificate: &Certificate) -> bool {
        for now in (0..100).map(|index| Duration::from_millis(10 * index)) {
            while let Some(effect) = self.validator.poll_effect(now) {
                if let Effect::Send { recipients, lane, payload } = effect
                    && let Ok(Message::Poll { nonce }) = Message::decode(&payload)
                {
                    let status = PeerStatus {
                        certificate: Some(WireCertificate(certificate.clone())),
                        ..PeerStatus::new(nonce, create_position(1, 0))
                    };
                    let payload = Message::Status(Box::new(status)).encode();
                    for peer in recipients {
                        self.validator
                            .handle_input(now, Input::Message { peer, lane, payload: payload.clone() });
                    }
                }
            }
        }
        !self.validator.catch_up.is_recovering()
    }
}

/// Such a certificate is not final, so it causes no jump, but it proves that the log of epoch 0 has a seal.
#[test]
fn recovery_counts_no_answer_with_a_certificate_of_an_epoch_beyond_the_log() {
    for (height, expected) in [(100, true), (101, false)] {
        let (fixture, store) = (Fixture::new(4), MemoryStore::default());
        fixture.create_log(&fixture.create_context(0), &store);
        let certificate = fixture.create_certificate(&fixture.create_block(height, 0, 0));
        let validator = Validator::new(fixture.create_startup(), &store, Duration::ZERO).unwrap();
        assert_eq!(
            Harness { fixture, store, validator }.answer_polls(&certificate),
            expected,
            "height {height}"
        );
    }
}

#[test]
fn stops_on_a_page_that_contradicts_the_history_after_a_jump() {
    // Each page lists the height, the branch and the parent's branch of its blocks.
    for (pages, expected) in [
        (vec![vec![(2, 0, 0), (3, 0, 0)], vec![(200, 0, 0)], vec![(201, 0, 0)]], false),
        (vec![vec![(2, 1, 1), (3, 1, 1)]], true),
        (vec![vec![(7, 0, 0)], vec![(5, 1, 1), (6, 1, 1)]], true),
        (vec![vec![(5, 0, 0), (6, 0, 0), (7, 1, 1), (8, 1, 1)]], true),
        (vec![vec![(200, 1, 1)], vec![(201, 0, 0)]], true),
    ] {
        let mut harness = Harness::new();
        let has_stopped = [vec![(1, 0, 0)], vec![(250, 0, 0)]].iter().chain(&pages).any(|page| {
            let blocks = page
                .iter()
                .map(|&(height, branch, parent)| harness.fixture.create_block(height, branch, parent));
            harness.deliver_page(&Vec::from_iter(blocks))
        });
        assert_eq!(has_stopped, expected, "{pages:?}");
    }
}

#[test]
fn stops_on_certificates_that_differ_only_in_the_round() {
    let mut harness = Harness::new();
    let block = harness.fixture.create_block(1, 0, 0);
    assert!(!harness.deliver_page(&[block]));
    assert!(harness.deliver_page(&[Block { round: 9, ..block }]));
}

#[test]
fn lists_no_block_below_the_final_height_after_a_jump() {
    let mut harness = Harness::new();
    let [skipped, pending, highest] = [5, 201, 250].map(|height| harness.fixture.create_block(height, 0, 0));
    for block in [skipped, pending] {
        harness.validator.submit_block(Duration::ZERO, block).unwrap();
    }
    harness.insert_page(&[highest]);
    assert_eq!(harness.validator.get_status().final_height, Some(200));
    assert_eq!(harness.validator.list_blocks(), [pending]);
}
