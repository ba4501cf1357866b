//! Exports and copies, with lying sources and crashes.

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;

use futures_util::StreamExt;
use pelagic_archive::{
    Copier, CopyError, ExportSummary, ImportGaps, Scope, Source, export_history, import_segments,
};
use pelagic_certificate::FinalCertificate;
use pelagic_files::Disk;
use pelagic_history::{History, HistoryError};
use pelagic_segment::ChunkTrust;
use pelagic_simulated_disk::{Crash, SimulatedDisk};
use pelagic_test_support::{MockResponse, MockServer, TestChain, encode_certificates};
use rangemap::RangeInclusiveSet;
use tempfile::TempDir;

/// Each epoch has two chunks.
const EPOCH_LENGTH: u64 = 1030;
const LAST_HEIGHT: u64 = 2 * EPOCH_LENGTH + 5;

static CHAIN: LazyLock<TestChain> = LazyLock::new(|| TestChain::new(1, 4).with_epoch_length(EPOCH_LENGTH));
/// Two sealed epochs of different certificate sizes, which only their seals can prove, and five signed heights.
static CERTIFICATES: LazyLock<Vec<FinalCertificate>> = LazyLock::new(|| {
    let resized = TestChain::new(1, 400).with_epoch_length(EPOCH_LENGTH);
    let sealed = [
        CHAIN.build_unsigned_range(1..=EPOCH_LENGTH),
        resized.build_unsigned_range(EPOCH_LENGTH + 1..=2 * EPOCH_LENGTH),
    ];
    [sealed.concat(), resized.sign_range(2 * EPOCH_LENGTH + 1..=LAST_HEIGHT)].concat()
});

fn export_certificates(
    certificates: &[FinalCertificate],
    chain: &TestChain,
    directory: &Path,
) -> ExportSummary {
    export_history(&create_history(certificates, chain), &Disk::REAL, directory, |_| {}).unwrap()
}

/// Returns a history on its own simulated disk, with a seal of each whole epoch of `certificates`.
fn create_history(certificates: &[FinalCertificate], chain: &TestChain) -> History {
    let history =
        History::open_on(&SimulatedDisk::new(0).get_disk(), Path::new("/history"), &chain.anchor).unwrap();
    fill_history(history, certificates, chain)
}

fn fill_history(history: History, certificates: &[FinalCertificate], chain: &TestChain) -> History {
    history.insert(certificates).unwrap();
    for segment in certificates.chunks_exact(chain.anchor.get_epoch_length() as usize) {
        chain.seal_certificates(segment).write_to(&history).unwrap();
    }
    history.sync().unwrap();
    history
}

/// Returns the history of a relay that has pruned the first epoch, apart from its first `cached_count` heights.
fn create_pruned_history(cached_count: u64) -> History {
    let history = create_history(&CERTIFICATES, &CHAIN);
    history.raise_first_retained_height(EPOCH_LENGTH + 1).unwrap();
    history.prune_heights(&[cached_count + 1..=EPOCH_LENGTH]).unwrap();
    history
}

fn list_missing_after_export(history: &History, export: &TempDir) -> Vec<RangeInclusive<u64>> {
    Vec::from_iter(export_history(history, &Disk::REAL, export.path(), |_| {}).unwrap().missing)
}

/// Returns the path of the file of `segment` whose name starts with `prefix`.
fn locate_file(export: &TempDir, segment: u64, prefix: &str) -> PathBuf {
    let mut entries =
        fs::read_dir(export.path().join(format!("v1/segments/{segment}"))).unwrap().map(Result::unwrap);
    entries.find(|entry| entry.file_name().to_str().unwrap().starts_with(prefix)).unwrap().path()
}

fn flip_bit(path: &Path, offset: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
}

fn create_copier(history: &Arc<History>, sources: Vec<Source>) -> Copier {
    let sink_history = history.clone();
    let copier = Copier::new(
        history.clone(),
        Arc::new(move |certificates, trust| sink_history.insert_unchanged(certificates, trust)),
        1,
    );
    copier.set_sources(sources);
    copier
}

fn list_sources(exports: &[&TempDir]) -> Vec<Source> {
    exports.iter().map(|export| Source::Directory(export.path().to_owned())).collect()
}

fn run_future<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(future)
}

fn import_exports(chain: &TestChain, exports: &[&TempDir]) -> (Arc<History>, ImportGaps) {
    let history = Arc::new(create_history(&[], chain));
    let copier = create_copier(&history, list_sources(exports));
    let gaps = run_future(async {
        let indices = copier.fetch_indices().map(Result::unwrap).collect::<Vec<_>>().await;
        import_segments(&copier, &history, &indices).await.unwrap()
    });
    (history, gaps)
}

fn assert_complete_import(export: &TempDir) {
    let (history, gaps) = import_exports(&CHAIN, &[export]);
    assert!(gaps.missing.is_empty() && gaps.failure.is_none(), "{gaps:?}");
    assert_whole_history(&history);
}

fn create_export(certificates: &[FinalCertificate], chain: &TestChain) -> TempDir {
    let directory = TempDir::new().unwrap();
    export_certificates(certificates, chain, directory.path());
    directory
}

/// Calls `change` with the contents of each file of a segment whose name `is_selected`.
fn change_files(export: &TempDir, is_selected: fn(&str) -> bool, change: fn(&mut Vec<u8>)) {
    let segments =
        (0..3).filter_map(|segment| fs::read_dir(export.path().join(format!("v1/segments/{segment}"))).ok());
    for entry in segments
        .flatten()
        .map(Result::unwrap)
        .filter(|entry| is_selected(entry.file_name().to_str().unwrap()))
    {
        let mut bytes = fs::read(entry.path()).unwrap();
        change(&mut bytes);
        fs::write(entry.path(), bytes).unwrap();
    }
}

/// Returns the errors of the three segments.
fn copy_exports(history: &Arc<History>, exports: &[&TempDir]) -> Vec<CopyError> {
    let copier = create_copier(history, list_sources(exports));
    let results = run_future(
        copier.copy_segments((0..3).map(|segment| (segment, Scope::AllChunks))).collect::<Vec<_>>(),
    );
    results.into_iter().filter_map(|(_, result)| result.err()).collect()
}

fn assert_whole_history(history: &History) {
    assert!(
        history.read_range(1, LAST_HEIGHT as usize + 1).unwrap().concat()
            == encode_certificates(&CERTIFICATES)
    );
    assert_eq!(Vec::from_iter(history.list_complete_segments()), [0..=1]);
}

#[test]
fn one_honest_source_suffices_and_the_others_store_nothing() {
    let other_chain = TestChain::new(2, 9).with_epoch_length(EPOCH_LENGTH);
    let forged = create_export(&other_chain.build_unsigned_range(1..=LAST_HEIGHT), &other_chain);
    let [flipped, truncated, honest] = [(); 3].map(|()| create_export(&CERTIFICATES, &CHAIN));
    change_files(&flipped, |name| name.contains('-'), |bytes| bytes[100] ^= 1);
    change_files(&truncated, |_| true, |bytes| bytes.truncate(bytes.len() - 1));
    let stripped = create_export(&other_chain.build_unsigned_range(1..=2 * EPOCH_LENGTH), &other_chain);
    change_files(&stripped, |name| name == "manifest.bin", |bytes| bytes.truncate(bytes.len() - 48));
    let directory = TempDir::new().unwrap();
    let history = Arc::new(History::open(&directory, &CHAIN.anchor).unwrap());
    let errors = copy_exports(&history, &[&forged, &flipped, &truncated, &stripped]);
    assert!(matches!(
        errors[..],
        [CopyError::Unavailable { .. }, CopyError::Unavailable { .. }, CopyError::Unavailable { .. }]
    ));
    assert_eq!(history.get_ranges(), []);
    // This one has a valid manifest of only the first unsealed height.
    let shortened = create_export(&CERTIFICATES[..2 * EPOCH_LENGTH as usize + 1], &CHAIN);
    assert!(
        copy_exports(&history, &[&forged, &flipped, &truncated, &stripped, &shortened, &honest]).is_empty()
    );
    assert_whole_history(&history);
}

#[test]
fn valid_seal_whose_chunks_are_withheld_yields_to_another() {
    let mut variants = CERTIFICATES.clone();
    variants[0] = CHAIN.sign_variant(1);
    let (withholding, honest) = (create_export(&variants, &CHAIN), create_export(&CERTIFICATES, &CHAIN));
    change_files(&withholding, |name| name.contains('-'), Vec::clear);
    let directory = TempDir::new().unwrap();
    let history = Arc::new(History::open(&directory, &CHAIN.anchor).unwrap());
    assert!(copy_exports(&history, &[&withholding, &honest]).is_empty());
    assert_whole_history(&history);
}

#[test]
fn copy_resumes_after_a_crash_at_any_write() {
    let (export, disk) = (create_export(&CERTIFICATES, &CHAIN), SimulatedDisk::new(0));
    let copy_history = |disk: &SimulatedDisk| {
        let history =
            Arc::new(History::open_on(&disk.get_disk(), Path::new("/history"), &CHAIN.anchor).unwrap());
        assert!(copy_exports(&history, &[&export]).is_empty());
        history.sync().unwrap();
        history
    };
    let (_, points) = disk.record_crash_points(|| copy_history(&disk));
    assert!(points.len() > 30, "{} crash points", points.len());
    for (point, seed) in points.iter().zip(0..) {
        for crash in [Crash::Kill, Crash::DropUnsynced, Crash::Random] {
            assert_whole_history(&copy_history(&point.restart_disk(crash, seed)));
        }
    }
}

#[test]
fn export_repairs_and_extends_an_earlier_one() {
    let export = create_export(&CERTIFICATES[..EPOCH_LENGTH as usize + 2], &CHAIN);
    change_files(&export, |_| true, |bytes| bytes.truncate(7));
    let expected = ExportSummary { sealed_count: 2 * EPOCH_LENGTH, unsealed_count: 5, missing: [].into() };
    assert_eq!(export_certificates(&CERTIFICATES, &CHAIN, export.path()), expected);
    assert_eq!(fs::read_dir(export.path().join("v1/segments/1")).unwrap().count(), 3);
    let directory = TempDir::new().unwrap();
    let history = Arc::new(History::open(&directory, &CHAIN.anchor).unwrap());
    assert!(copy_exports(&history, &[&export]).is_empty());
    assert_whole_history(&history);
}

#[test]
fn export_keeps_the_intact_files_of_an_epoch_that_it_cannot_repair() {
    let export = create_export(&CERTIFICATES, &CHAIN);
    flip_bit(&locate_file(&export, 0, "1025-"), 100);
    let read_intact_files =
        || ["manifest", "1-"].map(|prefix| fs::read(locate_file(&export, 0, prefix)).unwrap());
    let expected = read_intact_files();
    for history in
        [create_pruned_history(1024), create_pruned_history(0), create_history(&CERTIFICATES[..5], &CHAIN)]
    {
        assert_eq!(list_missing_after_export(&history, &export), [1025..=EPOCH_LENGTH]);
        assert!(read_intact_files() == expected);
    }
    assert_eq!(export_certificates(&CERTIFICATES, &CHAIN, export.path()).missing, [].into());
    assert_complete_import(&export);
}

#[test]
fn export_keeps_the_chunks_of_a_corrupt_seal_until_a_history_has_that_seal() {
    let export = create_export(&CERTIFICATES[..EPOCH_LENGTH as usize], &CHAIN);
    flip_bit(&locate_file(&export, 0, "manifest"), 20);
    assert_eq!(
        list_missing_after_export(&create_history(&CERTIFICATES[..5], &CHAIN), &export),
        [6..=EPOCH_LENGTH]
    );
    assert_eq!(list_missing_after_export(&create_pruned_history(0), &export), []);
    assert_complete_import(&export);
}

#[test]
fn export_repairs_its_index_and_anchor_but_not_those_of_another_chain() {
    let (export, history) = (create_export(&CERTIFICATES, &CHAIN), create_pruned_history(0));
    for name in ["v1/segments/index.json", "v1/info"] {
        let path = export.path().join(name);
        let expected = fs::read(&path).unwrap();
        // The step keeps the test short, and still hits the chain's identifier.
        for offset in (0..expected.len()).step_by(expected.len().div_ceil(80)) {
            flip_bit(&path, offset);
            assert_eq!(list_missing_after_export(&history, &export), [], "{name} at {offset}");
            assert_eq!(fs::read(&path).unwrap(), expected, "{name} at {offset}");
        }
    }
    let other_chain = TestChain::new(2, 4).with_epoch_length(EPOCH_LENGTH);
    let other_history = create_history(&other_chain.build_unsigned_range(1..=LAST_HEIGHT), &other_chain);
    for _ in 0..2 {
        let result = export_history(&other_history, &Disk::REAL, export.path(), |_| {});
        assert!(matches!(result, Err(HistoryError::AnchorMismatch { .. })), "{result:?}");
        fs::write(export.path().join("v1/info"), "").unwrap();
    }
    assert_complete_import(&export);
}

#[test]
fn export_lacks_exactly_the_heights_that_no_import_gets() {
    let create_output = || TempDir::new().unwrap();
    for cached_count in [0, 1024] {
        assert_eq!(list_missing_after_export(&create_pruned_history(cached_count), &create_output()), []);
    }
    let shorter = create_history(&CERTIFICATES[..LAST_HEIGHT as usize - 2], &CHAIN);
    assert_eq!(list_missing_after_export(&shorter, &create_export(&CERTIFICATES, &CHAIN)), []);
    let outdated = create_export(&CERTIFICATES[..5], &CHAIN);
    assert_eq!(list_missing_after_export(&create_pruned_history(0), &outdated), [6..=EPOCH_LENGTH]);
    let backfilling = create_history(&CERTIFICATES[EPOCH_LENGTH as usize..], &CHAIN);
    assert_eq!(list_missing_after_export(&backfilling, &create_output()), [1..=EPOCH_LENGTH]);
    let export = create_export(&CERTIFICATES, &CHAIN);
    fs::remove_dir_all(export.path().join("v1/segments/0")).unwrap();
    for _ in 0..2 {
        assert_eq!(list_missing_after_export(&create_pruned_history(0), &export), [1..=EPOCH_LENGTH]);
    }
}

/// The relay has pruned what the earlier export sealed, and replaces its unsealed manifest.
#[test]
fn crash_at_any_write_of_an_export_loses_no_exported_height() {
    let (disk, path, earlier_height) = (SimulatedDisk::new(0), Path::new("/export"), EPOCH_LENGTH + 1026);
    let run_export = |history: &History, disk: &SimulatedDisk| {
        export_history(history, &disk.get_disk(), path, |_| {}).unwrap()
    };
    run_export(&create_history(&CERTIFICATES[..earlier_height as usize], &CHAIN), &disk);
    let (history, empty_history) = (create_pruned_history(0), create_history(&[], &CHAIN));
    let assert_earlier_heights = |disk: &SimulatedDisk| {
        let summary = run_export(&empty_history, disk);
        assert!(!summary.missing.overlaps(&(1..=earlier_height)), "{summary:?}");
        assert!(summary.sealed_count + summary.unsealed_count >= earlier_height, "{summary:?}");
    };
    let (expected, points) = disk.record_crash_points(|| run_export(&history, &disk));
    assert!(expected.missing.is_empty() && points.len() > 10, "{expected:?}, {} crash points", points.len());
    for (point, seed) in points.iter().zip(0..) {
        for crash in [Crash::DropUnsynced, Crash::DestroyUnsynced, Crash::Random] {
            let disk = point.restart_disk(crash, seed);
            assert_earlier_heights(&disk.restart_disk(Crash::Kill));
            assert_eq!(run_export(&history, &disk), expected);
        }
        let killed = point.restart_disk(Crash::Kill, seed);
        let (_, later_points) = killed.record_crash_points(|| run_export(&history, &killed));
        for point in later_points.iter().skip(seed as usize % 4).step_by(4) {
            assert_earlier_heights(&point.restart_disk(Crash::Random, seed));
        }
        assert_eq!(run_export(&empty_history, &killed.restart_disk(Crash::DropUnsynced)), expected);
    }
}

#[test]
fn import_names_the_heights_of_an_epoch_that_only_a_shorter_manifest_supplies() {
    let (chain, damaged_height) = (TestChain::new(1, 4), 150);
    let certificates = chain.sign_range(1..=damaged_height);
    // The damaged manifest is a seal, and then an unsealed one.
    for (segment, shorter_count, expected) in [(0, 5, &[6..=100][..]), (1, 105, &[])] {
        let [damaged, shorter] =
            [&certificates[..], &certificates[..shorter_count]].map(|list| create_export(list, &chain));
        flip_bit(&locate_file(&damaged, segment, &format!("{}-", segment * 100 + 1)), 100);
        let (history, gaps) = import_exports(&chain, &[&damaged, &shorter]);
        assert_eq!(Vec::from_iter(gaps.missing), expected);
        assert!(gaps.failure.is_some() && history.find_range(shorter_count as u64).is_some());
    }
}

#[test]
fn import_reaches_the_epochs_between_long_gaps_despite_an_endless_index() {
    let chain = TestChain::new(1, 4).with_epoch_length(2);
    let [export, liar] =
        [create_export(&chain.build_unsigned_range(1..=300), &chain), TempDir::new().unwrap()];
    for segment in (0..70).chain(75..145) {
        fs::remove_dir_all(export.path().join(format!("v1/segments/{segment}"))).unwrap();
    }
    let (history, gaps) = import_exports(&chain, &[&export]);
    assert_eq!(history.get_ranges(), [141..=150, 291..=300]);
    assert_eq!(gaps.missing, [1..=140, 151..=290].into());
    fs::create_dir_all(liar.path().join("v1/segments")).unwrap();
    fs::write(liar.path().join("v1/segments/index.json"), r#"{"sealed": [[0, 18446744073709551614]]}"#)
        .unwrap();
    assert_eq!(import_exports(&chain, &[&liar, &export]).0.get_ranges(), [141..=150, 291..=300]);
}

/// Each of these sources alone takes a minute to fail.
#[test]
fn slow_and_overloaded_sources_delay_no_index_seal_or_chunk_for_long() {
    let export = create_export(&CERTIFICATES, &CHAIN);
    let slow = MockServer::start(|_| {
        MockResponse::from_body([0; 100_000]).send_in_parts(100, Duration::from_millis(100))
    });
    let overloaded = MockServer::start(|_| MockResponse::from_status(429, b""));
    let sources = [&slow, &overloaded].map(|server| server.url.parse().unwrap());
    let history = Arc::new(create_history(&[], &CHAIN));
    let copier = create_copier(&history, [sources.to_vec(), list_sources(&[&export])].concat());
    let copy_history = async {
        for segment in 0..2 {
            copier.copy_segment(segment, Scope::AllChunks).await.unwrap();
        }
        copier.filter_offered(&[0..=2].into()).await
    };
    let offered = run_future(async { tokio::time::timeout(Duration::from_secs(30), copy_history).await });
    assert_eq!(offered, Ok(RangeInclusiveSet::from([0..=1])));
    assert_eq!(history.get_ranges(), [1..=2 * EPOCH_LENGTH]);
}

/// The relay copies a seal beside its own variant, and prunes the epoch. A kill at any write precedes a power loss.
#[test]
fn pruned_variant_survives_a_kill_at_any_write_and_a_later_power_loss() {
    let (chain, disk) = (TestChain::new(1, 4).with_epoch_length(20), SimulatedDisk::new(0));
    let (export, variant) = (create_export(&chain.sign_range(1..=20), &chain), chain.sign_variant(5));
    let open_history = |disk: &SimulatedDisk| {
        Arc::new(History::open_on(&disk.get_disk(), Path::new("/history"), &chain.anchor).unwrap())
    };
    let copy_segment = |history: &Arc<History>, scope| {
        run_future(create_copier(history, list_sources(&[&export])).copy_segment(0, scope)).unwrap()
    };
    let prune_epoch = |disk: &SimulatedDisk| {
        let history = open_history(disk);
        history.raise_first_retained_height(21).unwrap();
        if history.get_sealed_segments().is_empty() {
            copy_segment(&history, Scope::StoredChunks);
        }
        history.prune_heights(&[1..=20]).unwrap();
    };
    let history = open_history(&disk);
    history.insert(&[variant.clone(), chain.sign_height(90)]).and_then(|()| history.sync()).unwrap();
    drop(history);
    let ((), points) = disk.record_crash_points(|| prune_epoch(&disk));
    assert!(points.len() > 30, "{} crash points", points.len());
    for (point, seed) in points.iter().zip(0..) {
        for crash in [Crash::Kill, Crash::DropUnsynced, Crash::Random] {
            let disk = point.restart_disk(crash, seed);
            prune_epoch(&disk);
            let history = open_history(&disk.restart_disk(Crash::DropUnsynced));
            assert!(
                history.read_seal(0).unwrap().is_some(),
                "the seal is lost after {crash:?} at point {seed}"
            );
            copy_segment(&history, Scope::AllChunks);
            assert_eq!(
                history.read_certificate(5).unwrap().as_ref(),
                Some(&variant),
                "{crash:?} at point {seed}"
            );
        }
    }
}

#[test]
fn export_repairs_the_height_count_of_an_unsealed_manifest() {
    let export = create_export(&CERTIFICATES[..LAST_HEIGHT as usize - 1], &CHAIN);
    let path = locate_file(&export, 2, "manifest");
    let expected = fs::read(&path).unwrap();
    for offset in [11, 12] {
        flip_bit(&path, offset);
        let summary = export_certificates(&CERTIFICATES[..LAST_HEIGHT as usize - 1], &CHAIN, export.path());
        assert_eq!((summary.unsealed_count, summary.missing), (4, [].into()), "byte {offset}");
        assert_eq!(fs::read(&path).unwrap(), expected, "byte {offset}");
    }
}

#[test]
fn source_with_another_seal_fills_holes_and_replaces_no_stored_seal() {
    let chain = TestChain::new(1, 4).with_epoch_length(20);
    let mut certificates = chain.sign_range(1..=20);
    let directory = tempfile::tempdir().unwrap();
    let history =
        Arc::new(fill_history(History::open(&directory, &chain.anchor).unwrap(), &certificates, &chain));
    // The heights are then like those that are too old to have a duplicate.
    fs::write(directory.path().join("duplicates-v1.bin"), "").unwrap();
    let expected = history.read_seal(0).unwrap();
    history.prune_heights(&[5..=6]).unwrap();
    certificates[4] = chain.sign_variant(5);
    let export = create_export(&certificates, &chain);
    run_future(create_copier(&history, list_sources(&[&export])).copy_segment(0, Scope::AllChunks)).unwrap();
    assert_eq!(history.get_ranges(), [1..=4, 6..=20]);
    assert!(history.read_seal(0).unwrap() == expected, "the stored seal was replaced");
}

/// Returns the URL of a proxy of `server`. The responses of all proxies with one `sent_size` share at most 60 kB/s.
fn start_slow_proxy(server: &MockServer, sent_size: Arc<Mutex<usize>>) -> String {
    let (listener, address) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), server.url.trim_start_matches("http://").to_owned());
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut client in listener.incoming().map(Result::unwrap) {
            let (mut upstream, sent_size) = (TcpStream::connect(&address).unwrap(), sent_size.clone());
            let [mut request_reader, mut request_writer] =
                [&client, &upstream].map(|stream| stream.try_clone().unwrap());
            std::thread::spawn(move || {
                let _ = std::io::copy(&mut request_reader, &mut request_writer);
                request_reader.shutdown(Shutdown::Both)
            });
            std::thread::spawn(move || {
                let mut buffer = [0; 1200];
                while let Ok(size @ 1..) = upstream.read(&mut buffer)
                    && client.write_all(&buffer[..size]).is_ok()
                {
                    let mut link = sent_size.lock().unwrap();
                    *link += size;
                    std::thread::sleep(Duration::from_millis(20));
                    drop(link);
                    // The lock is not fair.
                    std::thread::sleep(Duration::from_millis(1));
                }
            });
        }
    });
    url
}

#[test]
fn sources_behind_one_slow_link_send_a_chunk_about_once() {
    let (seal, bytes) = (
        CHAIN.seal_certificates(&CERTIFICATES[..EPOCH_LENGTH as usize]),
        encode_certificates(&CERTIFICATES[..1024]),
    );
    let (chunk_size, sent_size) = (bytes.len(), Arc::<Mutex<usize>>::default());
    let server = MockServer::start(move |_| MockResponse::from_body(bytes.clone()));
    let sources = (0..6).map(|_| start_slow_proxy(&server, sent_size.clone()).parse().unwrap());
    let copier = create_copier(&Arc::new(create_history(&[], &CHAIN)), sources.collect());
    run_future(copier.copy_chunk(seal.find_chunk(1).unwrap(), ChunkTrust::Seal)).unwrap();
    let sent_size = *sent_size.lock().unwrap();
    assert!(sent_size < 3 * chunk_size, "{sent_size} bytes were sent for a chunk of {chunk_size}");
}

#[test]
fn source_that_needs_seconds_outlasts_slower_ones_before_and_after_it() {
    let (seal, bytes) = (
        CHAIN.seal_certificates(&CERTIFICATES[..EPOCH_LENGTH as usize]),
        encode_certificates(&CERTIFICATES[..1024]),
    );
    let servers = [200, 200, 10_000, 200, 200].map(|part_size| {
        let bytes = bytes.clone();
        MockServer::start(move |_| {
            MockResponse::from_body(bytes.clone()).send_in_parts(part_size, Duration::from_millis(100))
        })
    });
    let sources = servers.iter().map(|server| server.url.parse().unwrap());
    let copier = create_copier(&Arc::new(create_history(&[], &CHAIN)), sources.collect());
    let copy_chunk = copier.copy_chunk(seal.find_chunk(1).unwrap(), ChunkTrust::Seal);
    run_future(async { tokio::time::timeout(Duration::from_secs(30), copy_chunk).await }).unwrap().unwrap();
}
