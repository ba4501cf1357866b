//! Certificate sizes, seals and pruning, on real files.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use pelagic_certificate::FinalCertificate;
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::sha256::compute_sha256;
use pelagic_history::{History, Scrubber};
use pelagic_segment::{ChunkTrust, Seal};
use pelagic_test_support::{TestChain, encode_certificates};
use rangemap::RangeInclusiveSet;

/// Stores `seal` of `certificates` as a copy from another server does.
fn adopt_seal(history: &History, seal: &Seal, certificates: &[FinalCertificate]) {
    let (chunk, bytes) = (seal.iterate_chunks().next().unwrap(), encode_certificates(certificates));
    let mut rng = RandomGenerator::from_seed([0; 32]);
    let accepted = chunk.accept_bytes(history, history.get_anchor(), &bytes, ChunkTrust::Seal, &mut rng);
    history.insert(&accepted.unwrap().unwrap().absent).unwrap();
    seal.write_to(history).unwrap();
}

#[test]
fn each_epoch_has_its_own_certificate_size() {
    let directory = tempfile::tempdir().unwrap();
    let chains =
        [4, 400, 4, 1000].map(|committee_size| TestChain::new(1, committee_size).with_epoch_length(3000));
    let certificates = Vec::from_iter((0..4).flat_map(|epoch| {
        chains[epoch as usize].build_unsigned_range(epoch * 3000 + 1..=(epoch + 1) * 3000)
    }));
    let open_history = || History::open(&directory, &chains[0].anchor).unwrap();
    let history = open_history();
    certificates.rchunks(700).for_each(|page| history.insert(page).unwrap());
    history.sync().unwrap();
    drop(history);
    let history = open_history();
    assert!(history.read_range(1, 12_000).unwrap().concat() == encode_certificates(&certificates));
    assert_eq!(history.find_damaged_heights().unwrap(), []);
    drop(history);
    // The checkpoint covers the heights of this file, which is not the longest.
    fs::remove_file(directory.path().join("certificates-v1-305.bin")).unwrap();
    assert_eq!(open_history().get_ranges(), [1..=3000, 6001..=12_000]);
}

#[test]
fn loss_of_the_earlier_record_file_shows_right_after_a_resize() {
    let (chain, directory) = (TestChain::new(1, 400), tempfile::tempdir().unwrap());
    let history = History::open(&directory, &chain.anchor).unwrap();
    for certificates in
        [chain.build_unsigned_range(1..=9000), TestChain::new(1, 4).build_unsigned_range(9001..=9100)]
    {
        history.insert(&certificates).and_then(|()| history.sync()).unwrap();
    }
    drop(history);
    fs::remove_file(directory.path().join("certificates-v1-305.bin")).unwrap();
    let ranges = History::open(&directory, &chain.anchor).unwrap().get_ranges();
    assert!(ranges.iter().all(|heights| *heights.start() > 8000), "{ranges:?}");
}

#[test]
fn served_variant_survives_sealing_and_pruning() {
    let (chain, directory) = (TestChain::new(1, 400), tempfile::tempdir().unwrap());
    let (sealed, own) = (chain.sign_range(1..=100), chain.sign_variant(50));
    let (seal, history) =
        (chain.seal_certificates(&sealed), History::open(&directory, &chain.anchor).unwrap());
    history.insert(&[own.clone(), chain.sign_height(101)]).unwrap();
    let count_blocks = || fs::metadata(directory.path().join("certificates-v1-305.bin")).unwrap().blocks();
    for _ in 0..2 {
        adopt_seal(&history, &seal, &sealed);
        history.sync().unwrap();
        assert_eq!(history.read_certificate(50).unwrap(), Some(own.clone()));
        let chunk = seal.find_chunk(50).unwrap();
        assert_eq!(chunk.read_bytes(&history).unwrap(), Some(encode_certificates(&sealed)));
        let block_count = count_blocks();
        history.prune_heights(&[1..=100]).unwrap();
        history.reread_missing_records().unwrap();
        assert_eq!(history.get_ranges(), [101..=101]);
        assert!(count_blocks() <= block_count / 4, "{} of {block_count} blocks remain", count_blocks());
        assert_eq!(history.find_damaged_heights().unwrap(), []);
    }
}

#[test]
fn scrub_reports_a_corrupt_seal_and_one_that_has_lost_its_variants() {
    for name in ["seals/seal-0", "variants/variants-1"] {
        let (chain, directory) = (TestChain::new(1, 4), tempfile::tempdir().unwrap());
        let (sealed, history) =
            (chain.sign_range(1..=100), History::open(&directory, &chain.anchor).unwrap());
        history.insert(&[chain.sign_variant(50)]).unwrap();
        adopt_seal(&history, &chain.seal_certificates(&sealed), &sealed);
        drop(history);
        let (history, mut scrubber) =
            (History::open(&directory, &chain.anchor).unwrap(), Scrubber::default());
        let mut run_scrub = || (0..4).for_each(|_| _ = scrubber.scrub_records(&history).unwrap());
        run_scrub();
        assert_eq!(history.get_sealed_segments(), RangeInclusiveSet::from_iter([0..=0]));
        let mut bytes = fs::read(directory.path().join(name)).unwrap();
        bytes[20] ^= 1;
        fs::write(directory.path().join(name), bytes).unwrap();
        run_scrub();
        assert_eq!(history.take_lost_seals(), RangeInclusiveSet::from_iter([0..=0]), "{name}");
        assert!(history.get_sealed_segments().is_empty());
        assert_eq!(history.get_ranges(), [1..=100]);
    }
}

#[test]
fn copy_finds_the_variants_between_gaps() {
    let (directory, chain) = (tempfile::tempdir().unwrap(), TestChain::new(1, 4).with_epoch_length(40));
    let (history, sealed) =
        (History::open(&directory, &chain.anchor).unwrap(), chain.build_unsigned_range(1..=40));
    history.insert(&[2, 4, 5, 20, 40].map(|height| chain.sign_variant(height))).unwrap();
    let seal = chain.seal_certificates(&sealed);
    adopt_seal(&history, &seal, &sealed);
    let chunk = seal.iterate_chunks().next().unwrap();
    assert!(chunk.read_bytes(&history).unwrap() == Some(encode_certificates(&sealed)));
}

#[test]
fn sealed_height_accepts_only_its_earlier_bytes_or_those_of_its_seal_if_its_digest_is_corrupt() {
    let (chain, directory) = (TestChain::new(1, 4), tempfile::tempdir().unwrap());
    let (sealed, history) = (chain.sign_range(1..=100), History::open(&directory, &chain.anchor).unwrap());
    adopt_seal(&history, &chain.seal_certificates(&sealed), &sealed);
    history.insert(&[chain.sign_height(101)]).unwrap();
    history.prune_heights(&[1..=101]).unwrap();
    let path = directory.path().join("digests-v1.bin");
    let mut digests = fs::read(&path).unwrap();
    digests[49 * 8] ^= 1;
    digests[60 * 8..].iter_mut().take(80).zip(7..).for_each(|(byte, garbage)| *byte = garbage);
    fs::write(&path, digests).unwrap();
    let list_variants = |heights: [u64; 3]| heights.map(|height| chain.sign_variant(height)).into();
    history.insert_unchanged(list_variants([49, 51, 101]), ChunkTrust::Seal).unwrap();
    history.insert_unchanged(list_variants([49, 50, 61]), ChunkTrust::Signatures).unwrap();
    assert_eq!(history.get_ranges(), [101..=101]);
    history.insert_unchanged(sealed, ChunkTrust::Seal).unwrap();
    assert_eq!(history.get_ranges(), [1..=101]);
}

/// The signatures are placeholders, so only their digests make these records valid.
#[test]
fn digests_of_release_0_4_0_stay_valid_and_get_their_checksums() {
    let (chain, directory) = (TestChain::new(1, 4), tempfile::tempdir().unwrap());
    let (certificates, history) =
        (chain.build_unsigned_range(1..=9), History::open(&directory, &chain.anchor).unwrap());
    history.insert(&certificates).unwrap();
    let path = directory.path().join("digests-v1.bin");
    let expected = fs::read(&path).unwrap();
    let hashes =
        certificates.iter().flat_map(|certificate| compute_sha256(&certificate.encode()).into_iter().take(8));
    fs::write(&path, Vec::from_iter(hashes)).unwrap();
    assert_eq!(history.read_range(1, 9).unwrap().len(), 9);
    assert_eq!(fs::read(&path).unwrap()[..9 * 8], expected[..9 * 8]);
}

#[test]
fn audit_ignores_damage_only_below_the_last_writers_first_retained_height() {
    let (chain, directory) = (TestChain::new(1, 4), tempfile::tempdir().unwrap());
    let open_history = || History::open(&directory, &chain.anchor).unwrap();
    let find_damage =
        || History::open_read_only(&directory, &chain.anchor).unwrap().find_damaged_heights().unwrap();
    let (history, certificates) = (open_history(), chain.build_unsigned_range(1..=300));
    history.insert(&certificates).and_then(|()| history.sync()).unwrap();
    drop(history);
    let size = certificates[0].encode().len();
    let path = directory.path().join(format!("certificates-v1-{size}.bin"));
    let mut records = fs::read(&path).unwrap();
    [150, 151].iter().for_each(|height| records[(height - 1) * (size + 4) + 30] ^= 1);
    fs::write(&path, records).unwrap();
    open_history().raise_first_retained_height(151).unwrap();
    assert_eq!(find_damage(), [151..=151]);
    drop(open_history());
    assert_eq!(find_damage(), [150..=151]);
}

#[test]
fn height_that_release_0_4_0_has_pruned_keeps_its_bytes_under_another_seal() {
    let (chain, directory) = (TestChain::new(1, 4), tempfile::tempdir().unwrap());
    let (served, history) = (chain.sign_range(1..=100), History::open(&directory, &chain.anchor).unwrap());
    history.raise_first_retained_height(101).unwrap();
    let hashes =
        served.iter().flat_map(|certificate| compute_sha256(&certificate.encode()).into_iter().take(8));
    let mut digests = Vec::from_iter(hashes);
    digests[9 * 8] ^= 1;
    digests[512..].fill(0x5a);
    fs::write(directory.path().join("digests-v1.bin"), digests).unwrap();
    let mut sealed = served.clone();
    sealed[49] = chain.sign_variant(50);
    // The second insertion finds no entry of 0.4.0 beside that of height 50.
    for _ in 0..2 {
        history.insert_unchanged(sealed.clone(), ChunkTrust::Seal).unwrap();
        assert_eq!(history.get_ranges(), [1..=49, 51..=100]);
    }
    history.insert_unchanged(served, ChunkTrust::Signatures).unwrap();
    assert_eq!(history.get_ranges(), [1..=100]);
}

/// Returns a history of 101 heights, in which a repair has replaced the record `own` of height 50 by `substitute`, since its
/// duplicate is lost too. `prepare_history` precedes the corruption.
fn open_with_substitute(
    directory: &Path,
    chain: &TestChain,
    [own, substitute]: [FinalCertificate; 2],
    prepare_history: impl FnOnce(&History),
) -> History {
    let history = History::open(directory, &chain.anchor).unwrap();
    history.insert(std::slice::from_ref(&own)).unwrap();
    history.insert(&chain.sign_range(1..=101)).and_then(|()| history.sync()).unwrap();
    prepare_history(&history);
    let size = own.encode().len();
    let file = fs::File::options().write(true).open(directory.join(format!("certificates-v1-{size}.bin")));
    file.unwrap().write_all_at(b"corrupt", 49 * (size as u64 + 4) + 30).unwrap();
    drop(history);
    fs::remove_file(directory.join("duplicates-v1.bin")).unwrap();
    let history = History::open(directory, &chain.anchor).unwrap();
    assert_eq!(history.read_certificate(50).unwrap(), None);
    history.insert(std::slice::from_ref(&substitute)).and_then(|()| history.sync()).unwrap();
    assert_eq!(history.read_certificate(50).unwrap(), Some(substitute));
    history
}

fn count_unchanged(history: &History) -> usize {
    history.visit_unchanged_range(1, 101, |_| {}).unwrap()
}

#[test]
fn substitute_is_withheld_across_restarts_until_the_seal_supplies_its_original() {
    for has_seal in [true, false] {
        let (chain, directory) = (TestChain::new(1, 4), tempfile::tempdir().unwrap());
        let sealed = chain.sign_range(1..=100);
        let seal = chain.seal_certificates(&sealed);
        let records = [sealed[49].clone(), chain.sign_variant(50)];
        drop(open_with_substitute(directory.path(), &chain, records, |history| {
            if has_seal {
                adopt_seal(history, &seal, &sealed);
            }
        }));
        let history = History::open(&directory, &chain.anchor).unwrap();
        history.reread_missing_records().unwrap();
        assert_eq!((count_unchanged(&history), history.find_substitute(1..=101).unwrap()), (49, Some(50)));
        // The scrub finds that the chunk differs, and its server then copies it again.
        let mut scrubber = Scrubber::default();
        (0..4).for_each(|_| _ = scrubber.scrub_records(&history).unwrap());
        assert!(history.get_sealed_segments().is_empty());
        adopt_seal(&history, &seal, &sealed);
        history.reread_missing_records().unwrap();
        assert_eq!(history.read_certificate(50).unwrap().as_ref(), Some(&sealed[49]));
        assert_eq!((count_unchanged(&history), history.find_substitute(1..=101).unwrap()), (101, None));
    }
}

#[test]
fn stored_variant_replaces_a_substitute_without_any_peer() {
    let (chain, directory) = (TestChain::new(1, 4), tempfile::tempdir().unwrap());
    let (sealed, own) = (chain.sign_range(1..=100), chain.sign_variant(50));
    let history =
        open_with_substitute(directory.path(), &chain, [own.clone(), sealed[49].clone()], |history| {
            adopt_seal(history, &chain.seal_certificates(&sealed), &sealed)
        });
    assert_eq!(count_unchanged(&history), 49);
    history.reread_missing_records().unwrap();
    assert_eq!((count_unchanged(&history), history.read_certificate(50).unwrap()), (101, Some(own)));
}

/// Neither the seal nor a file of variants has the lost record.
#[test]
fn substitute_stays_withheld_if_its_seal_lacks_the_original() {
    for was_sealed in [false, true] {
        let (chain, directory) = (TestChain::new(1, 4), tempfile::tempdir().unwrap());
        let sealed = chain.sign_range(1..=100);
        let (seal, records) =
            (chain.seal_certificates(&sealed), [chain.sign_variant(50), sealed[49].clone()]);
        drop(open_with_substitute(directory.path(), &chain, records, |history| {
            if was_sealed {
                seal.write_to(history).unwrap();
            }
        }));
        let history = History::open(&directory, &chain.anchor).unwrap();
        history.reread_missing_records().unwrap();
        assert_eq!(count_unchanged(&history), 49);
        adopt_seal(&history, &seal, &sealed);
        history.reread_missing_records().unwrap();
        assert_eq!(count_unchanged(&history), 49, "was_sealed {was_sealed}");
        drop(history);
        assert_eq!(count_unchanged(&History::open(&directory, &chain.anchor).unwrap()), 49);
    }
}

#[test]
fn substitute_in_the_running_epoch_is_withheld() {
    let (chain, directory) = (TestChain::new(1, 4).with_epoch_length(200), tempfile::tempdir().unwrap());
    let records = [chain.sign_height(50), chain.sign_variant(50)];
    assert_eq!(count_unchanged(&open_with_substitute(directory.path(), &chain, records, |_| {})), 49);
}

/// Opens a history in which a repair has replaced a variant of height 50, which no seal lists.
fn open_with_lost_variant(directory: &Path, chain: &TestChain) -> History {
    open_with_substitute(directory, chain, [chain.sign_variant(50), chain.sign_height(50)], |_| {})
}

/// Asserts that the `immutable` URL of height 50 has its first variant, or is withheld.
fn assert_unchanged_bytes(history: &History, chain: &TestChain) {
    let expected = chain.sign_variant(50).encode();
    let visit = |record: &[u8]| assert!(record == expected, "height 50 has changed its bytes");
    history.visit_unchanged_range(50, 1, visit).unwrap();
}

#[test]
fn repaired_height_of_the_running_epoch_keeps_its_bytes() {
    let (chain, directory) = (TestChain::new(1, 4).with_epoch_length(200), tempfile::tempdir().unwrap());
    assert_unchanged_bytes(&open_with_lost_variant(directory.path(), &chain), &chain);
}

#[test]
fn height_that_is_repaired_before_its_seal_keeps_its_bytes() {
    let (chain, directory) = (TestChain::new(1, 4), tempfile::tempdir().unwrap());
    let (history, sealed) = (open_with_lost_variant(directory.path(), &chain), chain.sign_range(1..=100));
    assert_eq!(count_unchanged(&history), 49);
    adopt_seal(&history, &chain.seal_certificates(&sealed), &sealed);
    history.reread_missing_records().unwrap();
    assert_unchanged_bytes(&history, &chain);
}
