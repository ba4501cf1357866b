//! Exports and copies, with lying sources and crashes.

use std::fs;
use std::path::Path;
use std::sync::{Arc, LazyLock};

use futures_util::StreamExt;
use pelagic_archive::{Copier, CopyError, ExportSummary, Scope, Source, export_history};
use pelagic_certificate::FinalCertificate;
use pelagic_files::Disk;
use pelagic_history::History;
use pelagic_simulated_disk::{Crash, SimulatedDisk};
use pelagic_test_support::{TestChain, encode_certificates};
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
    let history_directory = TempDir::new().unwrap();
    let history = History::open(&history_directory, &chain.anchor).unwrap();
    history.insert(certificates).unwrap();
    for segment in certificates.chunks_exact(EPOCH_LENGTH as usize) {
        chain.seal_certificates(segment).write_to(&history).unwrap();
    }
    export_history(&history, &Disk::REAL, directory, |_| {}).unwrap()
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
    let sink_history = history.clone();
    let copier =
        Copier::new(history.clone(), Arc::new(move |certificates| sink_history.insert(&certificates)), 1);
    copier.set_sources(exports.iter().map(|export| Source::Directory(export.path().to_owned())).collect());
    let results = copier.copy_segments((0..3).map(|segment| (segment, Scope::AllChunks))).collect::<Vec<_>>();
    let results = tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(results);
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
    let expected = ExportSummary { sealed_count: 2 * EPOCH_LENGTH, unsealed_count: 5, omitted_count: 0 };
    assert_eq!(export_certificates(&CERTIFICATES, &CHAIN, export.path()), expected);
    assert_eq!(fs::read_dir(export.path().join("v1/segments/1")).unwrap().count(), 3);
    let directory = TempDir::new().unwrap();
    let history = Arc::new(History::open(&directory, &CHAIN.anchor).unwrap());
    assert!(copy_exports(&history, &[&export]).is_empty());
    assert_whole_history(&history);
}
