//! Manifests, seals, chunks, their variants and differences, and whole exports.

use std::fs;
use std::path::Path;
use std::sync::{Arc, LazyLock};

use pelagic_archive::{Copier, Scope, Source};
use pelagic_certificate::{Certificate, FinalCertificate};
use pelagic_crypto::random::RandomGenerator;
use pelagic_history::History;
use pelagic_segment::{
    Chunk, ChunkTrust, INDEX_PATH, Manifest, SealedOrUnsealed, SegmentFile, SegmentLayout, SegmentStore,
    apply_difference, compute_fingerprints, encode_difference, format_manifest_path,
};
use pelagic_simulated_disk::SimulatedDisk;

use crate::Seed;
use crate::network::TRACE;
use crate::properties::{decode_bounded, join_input, split_input};

/// One certificate of each height of segment 0, and the committee's seal of that segment.
static SEGMENT: LazyLock<(Vec<FinalCertificate>, Vec<u8>)> = LazyLock::new(|| {
    let (_, seal) = TRACE.blobs.iter().find(|(name, _)| name.ends_with("seal-0")).unwrap();
    let find_certificate =
        |height| TRACE.certificates.values().find(|certificate| certificate.body.height == height).unwrap();
    (get_layout().compute_heights(0).unwrap().map(find_certificate).cloned().collect(), seal.clone())
});

fn get_layout() -> SegmentLayout {
    SegmentLayout::from_anchor(TRACE.anchor.as_ref().unwrap())
}

fn encode_chunk() -> Vec<u8> {
    SEGMENT.0.iter().flat_map(|certificate| certificate.encode()).collect()
}

fn create_history(certificates: &[FinalCertificate]) -> History {
    let (disk, anchor) = (SimulatedDisk::new(0).get_disk(), TRACE.anchor.as_ref().unwrap());
    let history = History::open_on(&disk, Path::new("/history"), anchor).unwrap();
    history.insert(certificates).unwrap();
    history
}

fn assert_signed(certificate: Certificate) {
    certificate.verify_final(TRACE.anchor.as_ref().unwrap()).unwrap();
}

/// A manifest has one encoding, its chunks cover exactly its heights, and only the committee's seal verifies.
pub fn check_manifest(input: &[u8]) {
    let anchor = TRACE.anchor.as_ref().unwrap();
    let verify_encoding = |input: &[u8]| SealedOrUnsealed::verify_encoding(anchor, 0, input);
    if let Ok(manifest) = decode_bounded(input, verify_encoding) {
        assert_eq!(manifest.encode(), input);
        assert_eq!(manifest.get_trust() == ChunkTrust::Seal, input == SEGMENT.1);
    }
    // Long epochs have several chunks and segments, and the last layout ends at the highest height.
    for (first_height, epoch_length) in [(1, 2500), (1, 300_000), (u64::MAX - 5000, 2500)] {
        let layout = SegmentLayout::new(first_height, epoch_length);
        for segment in [0, 1, 2, u64::MAX] {
            let Ok((manifest, _)) = decode_bounded(input, |input| Manifest::decode(&layout, segment, input))
            else {
                continue;
            };
            assert!(input.starts_with(&manifest.encode()));
            assert!(
                manifest.iterate_chunks().flat_map(|chunk| chunk.get_heights()).eq(manifest.get_heights())
            );
        }
    }
}

/// With any file of variants, an unsealed chunk yields only signed certificates of its heights, and a stored one only
/// bytes with its hash. A difference never changes the size of a chunk.
pub fn check_chunk(input: &[u8]) {
    let Some((variants, bytes)) = split_input(input) else { return };
    let (anchor, rng) = (TRACE.anchor.as_ref().unwrap(), &mut RandomGenerator::from_seed([5; 32]));
    for stored_count in [0, SEGMENT.0.len() / 2, SEGMENT.0.len()] {
        let history = create_history(&SEGMENT.0[..stored_count]);
        history.write_file(SegmentFile::Variants { first_height: 1 }, variants).unwrap();
        let chunk = Chunk::from_bytes(1, SEGMENT.0.len(), bytes);
        assert!(chunk.read_bytes(&history).unwrap().is_none_or(|stored| stored == bytes));
        match chunk.accept_bytes(&history, anchor, bytes, ChunkTrust::Signatures, rng).unwrap() {
            Ok(accepted) => {
                let heights = accepted.absent.iter().map(|certificate| certificate.body.height);
                assert!(heights.eq(chunk.get_heights().skip(stored_count)));
                accepted.absent.into_iter().map(FinalCertificate::into_inner).for_each(assert_signed);
            }
            Err(error) => assert_ne!(bytes, encode_chunk(), "{error}"),
        }
    }
    let records = encode_chunk();
    assert!(apply_difference(&records, bytes).is_none_or(|chunk| chunk.len() == records.len()));
    let difference = encode_difference(bytes, &compute_fingerprints(bytes));
    assert_eq!(apply_difference(bytes, &difference).unwrap(), bytes);
}

/// An import from an export with any index, manifest and chunk stores only signed certificates, and only the committee's seal.
///
/// The export also has a manifest that lists the chunk's hash, as a dishonest source would write it.
pub fn check_export(input: &[u8]) {
    let Some((index, remainder)) = split_input(input) else { return };
    let Some((manifest, bytes)) = split_input(remainder) else { return };
    let (layout, directory) = (get_layout(), tempfile::tempdir().unwrap());
    let write_file = |path: &str, contents: &[u8]| {
        let path = directory.path().join(&path[1..]);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, contents).unwrap();
    };
    let chunk = Chunk::from_bytes(1, SEGMENT.0.len(), bytes);
    write_file(INDEX_PATH, index);
    write_file(&chunk.format_path(&layout), bytes);
    let matching_manifest = Manifest::new(&layout, 0, chunk.height_count as u64, vec![chunk.hash]).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    for manifest in [manifest, &matching_manifest.encode()] {
        write_file(&format_manifest_path(0), manifest);
        let history = Arc::new(create_history(&[]));
        let sink_history = history.clone();
        let copier = Copier::new(history.clone(), Arc::new(move |list, _| sink_history.insert(&list)), 1);
        copier.set_sources(vec![Source::Directory(directory.path().into())]);
        let result = runtime.block_on(async {
            copier.filter_offered(&[0..=u64::MAX - 1].into()).await;
            copier.copy_segment(0, Scope::AllChunks).await
        });
        let records = history.read_range(1, chunk.height_count).unwrap();
        assert_eq!(result.is_ok(), !records.is_empty());
        assert_eq!(history.get_corrupt_record_count(), 0);
        records.iter().for_each(|record| assert_signed(Certificate::decode(record).unwrap()));
        assert!(history.read_seal(0).unwrap().is_none_or(|seal| seal.encode() == SEGMENT.1));
    }
}

pub fn generate_seeds() -> Vec<Seed> {
    let (chunk, seal) = (encode_chunk(), &SEGMENT.1);
    let manifest = Manifest::new(&SegmentLayout::new(1, 2500), 1, 2500, vec![[1; 32]; 3]).unwrap();
    let variants = SEGMENT.0[0].encode().repeat(2);
    vec![
        ("chunk", join_input(&[], &chunk)),
        ("chunk", join_input(&variants, &chunk)),
        ("chunk", join_input(&[], &encode_difference(&chunk, &Default::default()))),
        ("export", join_input(br#"{"sealed":[[0,0]],"unsealed":[[1,1]]}"#, &join_input(seal, &chunk))),
        ("manifest", seal.clone()),
        ("manifest", manifest.encode()),
    ]
}
