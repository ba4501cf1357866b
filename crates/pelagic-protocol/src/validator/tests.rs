//! One validator without peers, which gets its certificates as downloads.

use super::*;
use crate::test_support::{Fixture, MemoryStore};
use crate::types::identifiers::Height;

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
        let result = JobResult::HistoryVerified {
            peer: self.fixture.get_peer(1),
            request: Request::History { from_height: Height(blocks[0].height), limit: 64 },
            result: certificates.map(|certificate| certificate.verify_final(&anchor)).collect(),
        };
        self.validator.handle_job_result(result);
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
