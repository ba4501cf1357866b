//! The only test of its process, whose syncs it counts.

use std::sync::atomic::Ordering;

use pelagic_files::FSYNC_COUNT;
use pelagic_history::History;
use pelagic_test_support::TestChain;

#[test]
fn opening_rewrites_scattered_unsynced_records_together() {
    let (chain, directory) = (TestChain::new(1, 400), tempfile::tempdir().unwrap());
    let certificates = Vec::from_iter(chain.build_unsigned_range(1..=200).into_iter().step_by(2));
    History::open(&directory, &chain.anchor).unwrap().insert(&certificates).unwrap();
    let initial_count = FSYNC_COUNT.load(Ordering::Relaxed);
    assert_eq!(History::open(&directory, &chain.anchor).unwrap().get_ranges().len(), certificates.len());
    let sync_count = FSYNC_COUNT.load(Ordering::Relaxed) - initial_count;
    assert!(sync_count < 50, "sync_count is {sync_count}");
}
