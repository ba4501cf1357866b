//! What an untrusted source can and cannot get past a manifest.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;

use pelagic_certificate::{CertificateBody, CertificateError, FinalCertificate};
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::sha256::compute_sha256;
use pelagic_segment::*;
use pelagic_test_support::{TestChain, encode_certificates};

#[derive(Default)]
struct MemoryStore {
    records: BTreeMap<u64, Vec<u8>>,
    files: RefCell<BTreeMap<String, Vec<u8>>>,
}

impl MemoryStore {
    fn new(certificates: &[FinalCertificate]) -> Self {
        let records = certificates.iter().map(|certificate| (certificate.body.height, certificate.encode()));
        Self { records: records.collect(), ..Self::default() }
    }
}

impl SegmentStore for MemoryStore {
    fn visit_records(
        &self,
        from_height: u64,
        limit: usize,
        visit: &mut dyn FnMut(&[u8]),
    ) -> io::Result<usize> {
        let records = (from_height..).take(limit).map_while(|height| self.records.get(&height));
        Ok(records.inspect(|record| visit(record)).count())
    }

    fn read_file(&self, file: SegmentFile) -> io::Result<Option<Vec<u8>>> {
        Ok(self.files.borrow().get(&file.to_string()).cloned())
    }

    fn write_file(&self, file: SegmentFile, contents: &[u8]) -> io::Result<()> {
        self.files.borrow_mut().insert(file.to_string(), contents.to_vec());
        Ok(())
    }
}

/// Offers `certificates` as the chunk of the heights 1 to 4, under their own hash.
fn offer_chunk(
    store: &MemoryStore,
    certificates: &[FinalCertificate],
) -> Result<Vec<FinalCertificate>, ChunkError> {
    let (bytes, mut rng) = (encode_certificates(certificates), RandomGenerator::from_seed([0; 32]));
    let chunk = Chunk { first_height: 1, height_count: 4, hash: compute_sha256(&bytes) };
    chunk
        .accept_bytes(store, &TestChain::new(1, 4).anchor, &bytes, ChunkTrust::Signatures, &mut rng)
        .unwrap()
        .map(|accepted| accepted.absent)
}

#[test]
fn segments_are_epochs_unless_those_are_too_long() {
    let layout = SegmentLayout::new(5, 2000);
    assert_eq!(layout.compute_heights(1), Some(2005..=4004));
    assert_eq!([2004, 2005].map(|height| layout.compute_segment(height)), [0, 1]);
    assert_eq!([4, 2003, 2004].map(|height| layout.count_ended_segments(height)), [0, 0, 1]);
    assert_eq!(
        [4, 3028, 3029].map(|height| layout.compute_chunk_heights(height)),
        [None, Some(2005..=3028), Some(3029..=4004)]
    );
    assert_eq!(layout.compute_heights(u64::MAX), None);
    let layout = SegmentLayout::new(1, 300_000);
    assert_eq!(
        [1, 2].map(|segment| layout.compute_heights(segment)),
        [Some(262_145..=300_000), Some(300_001..=562_144)]
    );
    assert_eq!(layout.compute_segment(300_000), 1);
}

#[test]
fn seal_is_bound_to_its_key_segment_and_every_byte() {
    let chain = TestChain::new(1, 4).with_epoch_length(2000);
    let seal = chain.seal_certificates(&chain.build_unsigned_range(2001..=4000));
    let (bytes, size) = (seal.encode(), seal.encode().len());
    assert_eq!(Seal::verify_encoding(&chain.anchor, 1, &bytes), Ok(seal));
    assert_eq!(
        Seal::verify_encoding(&chain.anchor, 0, &bytes),
        Err(ManifestError::Malformed { segment: 0, size })
    );
    let other_anchor = TestChain::new(2, 4).with_epoch_length(2000).anchor;
    assert_eq!(
        Seal::verify_encoding(&other_anchor, 1, &bytes),
        Err(ManifestError::InvalidSignature { segment: 1 })
    );
    assert_eq!(
        Seal::verify_encoding(&chain.anchor, 1, &bytes[..size - 48]),
        Err(ManifestError::MissingSignature { segment: 1 })
    );
    for index in 0..size {
        let mut changed = bytes.clone();
        changed[index] ^= 1;
        assert!(Seal::verify_encoding(&chain.anchor, 1, &changed).is_err(), "byte {index}");
        assert!(Seal::verify_encoding(&chain.anchor, 1, &bytes[..index]).is_err(), "{index} bytes");
    }
}

#[test]
fn unsealed_chunk_needs_a_valid_signature_on_each_record_that_differs() {
    let chain = TestChain::new(1, 4);
    let (store, mut offered) = (MemoryStore::new(&chain.sign_range(1..=3)), chain.sign_range(1..=4));
    offered[1] = chain.sign_variant(2);
    assert_eq!(offer_chunk(&store, &offered), Ok(chain.sign_range(4..=4)));
    assert!(store.files.borrow().is_empty());
    for height in [2, 4] {
        let mut forged = offered.clone();
        forged[height as usize - 1] = TestChain::new(2, 4).sign_height(height);
        assert_eq!(offer_chunk(&store, &forged), Err(CertificateError::InvalidSignature { height }.into()));
    }
    for heights in [1..=3, 2..=5, 1..=5] {
        assert_eq!(
            offer_chunk(&store, &chain.sign_range(heights)),
            Err(ChunkError::WrongHeights { first_height: 1 })
        );
    }
}

#[test]
fn valid_certificate_of_another_block_is_a_conflict() {
    let chain = TestChain::new(1, 4);
    let mut offered = chain.sign_range(1..=4);
    offered[3] = chain.sign_body(CertificateBody { block_hash: [9; 32], ..chain.build_body(4) });
    for height in [4, 5] {
        let expected = [chain.sign_height(height), offered[3].clone()].map(FinalCertificate::into_inner);
        let result = offer_chunk(&MemoryStore::new(&chain.sign_range(height..=height)), &offered);
        assert_eq!(result, Err(ChunkError::Conflict(Box::new(expected))));
    }
}

#[test]
fn difference_has_only_the_parts_with_a_variant() {
    let chain = TestChain::new(1, 400);
    let mut certificates = chain.build_unsigned_range(1..=CHUNK_HEIGHT_COUNT);
    let records = encode_certificates(&certificates);
    certificates[700] = chain.sign_variant(701);
    let chunk = encode_certificates(&certificates);
    let difference = encode_difference(&chunk, &compute_fingerprints(&records));
    assert_eq!(difference.len(), 4 + 32 * 305);
    assert_eq!(apply_difference(&records, &difference), Some(chunk));
    assert_eq!(apply_difference(&records, &difference[..difference.len() - 1]), None);
    assert_eq!(apply_difference(&records, &[&difference[..], &[0]].concat()), None);
}
