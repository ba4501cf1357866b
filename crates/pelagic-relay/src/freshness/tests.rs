use std::sync::LazyLock;

use pelagic_progress::{FreshnessProof, Hex};
use pelagic_test_support::TestChain;

use super::*;

static CHAIN: LazyLock<TestChain> = LazyLock::new(|| TestChain::new(1, 4));
const NONCE: Nonce = Hex([1; 32]);

struct Harness {
    freshness: Freshness,
    now: Instant,
}

impl Harness {
    fn new(final_height: Option<u64>, synced_height: Option<u64>) -> Self {
        let now = Instant::now() + Duration::from_secs(3600);
        Self { freshness: Freshness::new(CHAIN.anchor.clone(), NONCE, final_height, synced_height, now), now }
    }

    fn advance_time(&mut self, milliseconds: u64) {
        self.now += Duration::from_millis(milliseconds);
    }

    fn store_height(&mut self, height: u64) {
        self.freshness.handle_stored_height(height, self.now);
    }

    fn deliver_progress(&mut self, progress: Progress) -> bool {
        let poll = self.freshness.start_poll(self.now);
        self.freshness.handle_progress(0, &poll, &progress, self.now)
    }

    fn deliver_proof(&mut self, proof: FreshnessProof) -> bool {
        self.deliver_progress(Progress { proofs: vec![proof], ..Progress::default() })
    }

    fn deliver_claim(&mut self, height: u64, live_age_ms: Option<u64>) {
        self.deliver_progress(Progress { final_height: Some(height), live_age_ms, ..Progress::default() });
    }

    fn is_live(&self) -> bool {
        self.freshness.is_live(0, self.now)
    }
}

#[test]
fn no_claim_or_new_height_replaces_a_proof() {
    let mut harness = Harness::new(Some(6), Some(6));
    for height in 7..100 {
        harness.advance_time(500);
        harness.store_height(height);
        harness.deliver_claim(height, Some(0));
    }
    assert!(harness.is_live() && !harness.freshness.has_caught_up());
}

#[test]
fn proof_counts_once_the_relay_holds_the_preceding_height() {
    let mut harness = Harness::new(None, None);
    for (height, expected) in [(8, false), (9, true)] {
        harness.store_height(height);
        assert!(harness.deliver_proof(CHAIN.sign_freshness(NONCE, 10)));
        assert_eq!(harness.freshness.has_caught_up(), expected);
    }
    assert_eq!(harness.freshness.start_poll(harness.now).request, ProgressRequest::default());
}

#[test]
fn empty_chain_has_a_proof() {
    let mut harness = Harness::new(None, None);
    harness.deliver_proof(CHAIN.sign_freshness(NONCE, 1));
    assert!(harness.freshness.has_caught_up());
}

#[test]
fn rejects_a_replayed_altered_or_foreign_proof() {
    let (mut harness, replayed) = (Harness::new(Some(6), None), CHAIN.sign_freshness(Hex([2; 32]), 7));
    assert!(harness.deliver_proof(replayed.clone()));
    for proof in [
        FreshnessProof { nonce: NONCE, ..replayed },
        FreshnessProof { next_height: 7, ..CHAIN.sign_freshness(NONCE, 9) },
        FreshnessProof { path: vec![NONCE], ..CHAIN.sign_freshness(NONCE, 7) },
        TestChain::new(2, 4).sign_freshness(NONCE, 7),
    ] {
        assert!(!harness.deliver_proof(proof));
    }
    assert!(!harness.freshness.has_caught_up());
}

#[test]
fn proof_of_a_distant_height_blocks_no_other_in_either_tier() {
    let mut harness = Harness::new(Some(6), None);
    let request = ProgressRequest { nonces: vec![Hex([2; 32])], hop_count: 1 };
    harness.freshness.handle_request(&request, harness.now);
    for (next_height, expected) in [(600, false), (7, true)] {
        for nonce in harness.freshness.start_poll(harness.now).request.nonces {
            harness.deliver_proof(CHAIN.sign_freshness(nonce, next_height));
        }
        assert_eq!(harness.freshness.has_caught_up(), expected);
        assert_eq!(
            harness.freshness.handle_request(&request, harness.now).proofs.len(),
            usize::from(expected)
        );
    }
}

#[test]
fn needs_the_highest_height_that_it_has_synced() {
    let mut harness = Harness::new(Some(39), Some(40));
    harness.deliver_proof(CHAIN.sign_freshness(NONCE, 40));
    assert!(!harness.freshness.has_caught_up());
    harness.store_height(40);
    assert!(harness.freshness.has_caught_up());
}

#[test]
fn claim_is_live_up_to_the_timeout_and_only_at_the_height_of_the_relay() {
    for (height, age_ms, expected) in [
        (10, Some(0), true),
        (10, Some(5000), true),
        (10, Some(5001), false),
        (10, Some(u64::MAX), false),
        (10, None, false),
        (9, Some(0), false),
        (11, Some(0), false),
    ] {
        let mut harness = Harness::new(Some(10), None);
        harness.deliver_claim(height, age_ms);
        assert_eq!(harness.is_live(), expected, "height {height}, age {age_ms:?}");
    }
}

#[test]
fn lag_is_measured_in_time_at_any_round_interval() {
    for (interval_ms, lag_count, expected) in [
        (10, 100, true),
        (10, 101, false),
        (100, 10, true),
        (100, 11, false),
        (2000, 1, true),
        (2000, 2, false),
    ] {
        let mut harness = Harness::new(None, None);
        for height in 1..=200 {
            harness.advance_time(interval_ms);
            harness.store_height(height);
        }
        harness.deliver_claim(200 - lag_count, Some(0));
        assert_eq!(harness.is_live(), expected, "{lag_count} heights of {interval_ms} ms");
    }
}

#[test]
fn claim_counts_when_its_height_arrives_although_each_later_one_is_higher() {
    let mut harness = Harness::new(Some(10), None);
    harness.deliver_claim(600, Some(0));
    for (height, expected) in [(11, false), (12, false), (13, true)] {
        harness.advance_time(500);
        harness.deliver_claim(height + 2, Some(0));
        harness.store_height(height);
        assert_eq!(harness.is_live(), expected, "height {height}");
    }
    assert!(!harness.freshness.has_undelivered_height(0, harness.now));
    assert!(harness.freshness.has_undelivered_height(0, harness.now + MAX_LAG));
}

#[test]
fn partition_retracts_the_claims_since_the_last_height() {
    let mut harness = Harness::new(None, None);
    harness.store_height(10);
    harness.advance_time(6000);
    harness.deliver_claim(10, Some(0));
    assert_eq!(harness.freshness.compute_upstream_age(harness.now), Duration::ZERO);
    harness.deliver_progress(Progress { is_partitioned: true, ..Progress::default() });
    assert!(!harness.is_live());
    assert_eq!(harness.freshness.compute_upstream_age(harness.now), Duration::from_secs(6));
}
