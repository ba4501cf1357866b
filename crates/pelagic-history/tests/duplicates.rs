//! A repair keeps the variant of an unsealed height (H9).

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use pelagic_crypto::random::RandomGenerator;
use pelagic_history::History;
use pelagic_segment::ChunkTrust;
use pelagic_test_support::{TestChain, encode_certificates};

const DUPLICATES_FILE: &str = "duplicates-v1.bin";
const SLOT_SIZE: u64 = 382;

/// Stores 101 heights, with a variant at height 50.
fn create_history(directory: &Path, chain: &TestChain) {
    let history = History::open(directory, &chain.anchor).unwrap();
    history.insert(&[chain.sign_variant(50)]).unwrap();
    history.insert(&chain.sign_range(1..=101)).and_then(|()| history.sync()).unwrap();
}

fn corrupt_file(path: &Path, offset: u64) {
    fs::File::options().write(true).open(path).unwrap().write_all_at(b"corrupt", offset).unwrap();
}

fn open_without_height_50(directory: &Path, chain: &TestChain) -> History {
    let size = chain.sign_height(50).encode().len() as u64;
    corrupt_file(&directory.join(format!("certificates-v1-{size}.bin")), 49 * (size + 4) + 30);
    let history = History::open(directory, &chain.anchor).unwrap();
    assert_eq!(history.read_certificate(50).unwrap(), None);
    history
}

fn assert_served_variant(history: &History, chain: &TestChain) {
    assert_eq!(history.visit_unchanged_range(1, 101, |_| {}).unwrap(), 101);
    assert_eq!(history.read_certificate(50).unwrap(), Some(chain.sign_variant(50)));
}

#[test]
fn repair_stores_the_duplicate_instead_of_another_variant() {
    for has_digests in [true, false] {
        let (chain, directory) = (TestChain::new(1, 4).with_epoch_length(200), tempfile::tempdir().unwrap());
        create_history(directory.path(), &chain);
        if !has_digests {
            fs::remove_file(directory.path().join("digests-v1.bin")).unwrap();
        }
        let history = open_without_height_50(directory.path(), &chain);
        history.insert(&[chain.sign_height(50)]).unwrap();
        assert_served_variant(&history, &chain);
    }
}

#[test]
fn repair_by_a_sealed_chunk_records_the_duplicate_as_a_variant() {
    let (chain, directory) = (TestChain::new(1, 4), tempfile::tempdir().unwrap());
    create_history(directory.path(), &chain);
    let (history, sealed) = (open_without_height_50(directory.path(), &chain), chain.sign_range(1..=100));
    let (chunk, bytes) =
        (chain.seal_certificates(&sealed).iterate_chunks().next().unwrap(), encode_certificates(&sealed));
    let mut rng = RandomGenerator::from_seed([0; 32]);
    let accepted = chunk.accept_bytes(&history, &chain.anchor, &bytes, ChunkTrust::Seal, &mut rng);
    history.insert(&accepted.unwrap().unwrap().absent).unwrap();
    assert_served_variant(&history, &chain);
    assert!(chunk.read_bytes(&history).unwrap() == Some(bytes));
}

#[test]
fn corrupt_duplicate_is_never_stored() {
    for has_digests in [true, false] {
        let (chain, directory) = (TestChain::new(1, 4), tempfile::tempdir().unwrap());
        create_history(directory.path(), &chain);
        // It is in `committee_root`, so the duplicate still decodes.
        corrupt_file(&directory.path().join(DUPLICATES_FILE), 49 * SLOT_SIZE + 100);
        if !has_digests {
            fs::remove_file(directory.path().join("digests-v1.bin")).unwrap();
        }
        let history = open_without_height_50(directory.path(), &chain);
        history.insert(&[chain.sign_variant(50)]).unwrap();
        assert_served_variant(&history, &chain);
    }
}

#[test]
fn records_of_an_earlier_release_get_duplicates() {
    let (chain, directory) = (TestChain::new(1, 4), tempfile::tempdir().unwrap());
    create_history(directory.path(), &chain);
    fs::remove_file(directory.path().join(DUPLICATES_FILE)).unwrap();
    History::open(&directory, &chain.anchor).unwrap().reread_missing_records().unwrap();
    let history = open_without_height_50(directory.path(), &chain);
    history.insert(&[chain.sign_height(50)]).unwrap();
    assert_served_variant(&history, &chain);
}

#[test]
fn only_recent_heights_have_duplicates() {
    let (chain, directory) = (TestChain::new(1, 4).with_epoch_length(3000), tempfile::tempdir().unwrap());
    let history = History::open(&directory, &chain.anchor).unwrap();
    for heights in [20_001..=50_000, 1..=20_000] {
        history.insert(&chain.build_unsigned_range(heights)).and_then(|()| history.sync()).unwrap();
        let slot_count = count_slots(directory.path());
        assert!((6000..6500).contains(&slot_count), "{slot_count}");
    }
}

/// Expected to fail: "A lost variant" in docs/known-issues.md.
#[test]
#[should_panic(expected = "has changed its bytes")]
fn height_keeps_its_bytes_after_the_loss_of_both_copies_and_its_digest() {
    let (chain, directory) = (TestChain::new(1, 4), tempfile::tempdir().unwrap());
    create_history(directory.path(), &chain);
    for name in [DUPLICATES_FILE, "digests-v1.bin"] {
        fs::remove_file(directory.path().join(name)).unwrap();
    }
    let (history, expected) = (open_without_height_50(directory.path(), &chain), chain.sign_variant(50));
    history.insert(&[chain.sign_height(50)]).unwrap();
    let visit = |record: &[u8]| assert!(record == expected.encode(), "height 50 has changed its bytes");
    history.visit_unchanged_range(50, 1, visit).unwrap();
}

fn count_slots(directory: &Path) -> u64 {
    directory.join(DUPLICATES_FILE).metadata().unwrap().blocks() * 512 / SLOT_SIZE
}

/// A validator without clients syncs only as the writer.
#[test]
fn old_duplicates_are_freed_without_any_reader() {
    let (chain, directory) = (TestChain::new(1, 4).with_epoch_length(3000), tempfile::tempdir().unwrap());
    let history = History::open(&directory, &chain.anchor).unwrap();
    history.insert(&chain.build_unsigned_range(1..=20_000)).and_then(|()| history.sync_as_writer()).unwrap();
    history.reread_missing_records().unwrap();
    let slot_count = count_slots(directory.path());
    assert!((6000..6500).contains(&slot_count), "{slot_count}");
}

#[test]
fn long_epoch_keeps_the_duplicates_of_two_segments() {
    let (chain, directory) = (TestChain::new(1, 4).with_epoch_length(1 << 30), tempfile::tempdir().unwrap());
    let history = History::open(&directory, &chain.anchor).unwrap();
    let highest = 2 * pelagic_segment::MAX_SEGMENT_HEIGHT_COUNT + 5000;
    for heights in [1..=6000, highest..=highest] {
        history.insert(&chain.build_unsigned_range(heights)).and_then(|()| history.sync()).unwrap();
    }
    let slot_count = count_slots(directory.path());
    assert!((1000..1500).contains(&slot_count), "{slot_count}");
}

/// An operator has deleted only the records and the anchor, and a new network certifies the same blocks.
#[test]
fn duplicate_of_another_anchor_is_never_stored() {
    let (old_chain, chain) = (TestChain::new(1, 4), TestChain::new(2, 4));
    let (directory, size) = (tempfile::tempdir().unwrap(), chain.sign_height(50).encode().len());
    create_history(directory.path(), &old_chain);
    for name in ["anchor.json".into(), format!("certificates-v1-{size}.bin")] {
        fs::remove_file(directory.path().join(name)).unwrap();
    }
    let history = History::open(&directory, &chain.anchor).unwrap();
    history.insert(&chain.sign_range(1..=101)).unwrap();
    assert_eq!(history.read_certificate(1).unwrap(), Some(chain.sign_height(1)));
    assert_eq!(history.visit_unchanged_range(1, 101, |_| {}).unwrap(), 101);
}

/// A power loss keeps the size of a duplicate and loses its end, with or without the unsynced digests.
#[test]
fn torn_duplicate_is_written_again_after_a_start() {
    for has_digests in [true, false] {
        let (chain, directory) = (TestChain::new(1, 4), tempfile::tempdir().unwrap());
        create_history(directory.path(), &chain);
        let file = fs::File::options().write(true).open(directory.path().join(DUPLICATES_FILE)).unwrap();
        file.set_len(49 * SLOT_SIZE + 100).unwrap();
        if !has_digests {
            fs::remove_file(directory.path().join("digests-v1.bin")).unwrap();
        }
        History::open(&directory, &chain.anchor).unwrap().reread_missing_records().unwrap();
        let history = open_without_height_50(directory.path(), &chain);
        history.insert(&[chain.sign_height(50)]).unwrap();
        assert_served_variant(&history, &chain);
    }
}

/// Without the digest, only the signatures tell which of the two copies is corrupt.
#[test]
fn record_with_an_undetected_corruption_does_not_replace_its_duplicate() {
    const CRC_32_POLYNOMIAL: [u8; 5] = [0x41, 0x06, 0x71, 0xdb, 0x01];
    let (chain, directory) = (TestChain::new(1, 4), tempfile::tempdir().unwrap());
    create_history(directory.path(), &chain);
    let size = chain.sign_height(50).encode().len();
    let path = directory.path().join(format!("certificates-v1-{size}.bin"));
    let mut records = fs::read(&path).unwrap();
    records[49 * (size + 4) + 100..].iter_mut().zip(CRC_32_POLYNOMIAL).for_each(|(byte, mask)| *byte ^= mask);
    fs::write(path, records).unwrap();
    fs::remove_file(directory.path().join("digests-v1.bin")).unwrap();
    let history = History::open(&directory, &chain.anchor).unwrap();
    history.reread_missing_records().unwrap();
    assert_eq!(history.read_certificate(50).unwrap(), None);
    history.insert(&[chain.sign_height(50)]).unwrap();
    assert_served_variant(&history, &chain);
}
