//! A digest can reach the disk before its record.

use std::fs;

use pelagic_history::History;
use pelagic_segment::ChunkTrust;
use pelagic_test_support::TestChain;

/// Expected to fail: "A lost variant" in docs/known-issues.md.
#[test]
#[should_panic(expected = "height 50 is refused")]
fn pruned_height_that_was_never_synced_accepts_any_variant() {
    let (chain, directory) = (TestChain::new(1, 4), tempfile::tempdir().unwrap());
    History::open(&directory, &chain.anchor).unwrap().insert(&[chain.sign_variant(50)]).unwrap();
    let size = chain.sign_height(50).encode().len();
    for name in ["duplicates-v1.bin".into(), format!("certificates-v1-{size}.bin")] {
        fs::write(directory.path().join(name), []).unwrap();
    }
    let history = History::open(&directory, &chain.anchor).unwrap();
    assert_eq!(history.get_highest_synced_height(), None);
    history.raise_first_retained_height(101).unwrap();
    history.insert_unchanged(vec![chain.sign_height(50)], ChunkTrust::Signatures).unwrap();
    assert!(history.find_range(50).is_some(), "height 50 is refused");
}
