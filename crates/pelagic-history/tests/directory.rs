//! This is the only test of its process, because it counts the process's syncs.

use std::sync::atomic::Ordering;

use pelagic_files::FSYNC_COUNT;
use pelagic_history::History;
use pelagic_test_support::TestChain;

#[test]
fn syncs_the_entry_of_each_directory_that_it_creates() {
    let (chain, directory) = (TestChain::new(1, 4), tempfile::tempdir().unwrap());
    let [shallow_count, deep_count] = ["history", "volume/relay/history"].map(|path| {
        History::open(directory.path().join(path), &chain.anchor).unwrap();
        FSYNC_COUNT.swap(0, Ordering::Relaxed)
    });
    assert_eq!(deep_count, shallow_count + 2);
}
