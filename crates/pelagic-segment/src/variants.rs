//! The file [`SegmentFile::Variants`]: for each height that it lists, the server's own certificate, then the sealed one.

use std::collections::BTreeMap;
use std::io;

use pelagic_certificate::Certificate;

use crate::{SegmentFile, SegmentStore};

/// Two valid final certificates of one block.
#[derive(PartialEq, Eq)]
pub(crate) struct Variant {
    /// What clients are served. It replaces the sealed one if the record is pruned or lost, and then fetched again.
    pub(crate) own: Certificate,
    pub(crate) sealed: Certificate,
}

/// By height.
pub(crate) type Variants = BTreeMap<u64, Variant>;

/// Returns the variants of the chunk at `first_height`. A corrupt file has none.
pub(crate) fn read_variants(store: &dyn SegmentStore, first_height: u64) -> io::Result<Variants> {
    let bytes = store.read_file(SegmentFile::Variants { first_height })?.unwrap_or_default();
    let certificates = Certificate::decode_final_sequence(&bytes).unwrap_or_default();
    let pairs = certificates.as_chunks().0.iter().cloned();
    Ok(pairs.map(|[own, sealed]| (own.body.height, Variant { own, sealed })).collect())
}

/// Returns the unverified certificates of `height` among the variants of the chunk at `first_height`.
pub fn list_variant_certificates(
    store: &dyn SegmentStore,
    first_height: u64,
    height: u64,
) -> io::Result<Vec<Certificate>> {
    let variant = read_variants(store, first_height)?.remove(&height);
    Ok(variant.into_iter().flat_map(|Variant { own, sealed }| [own, sealed]).collect())
}

pub(crate) fn write_variants(
    store: &dyn SegmentStore,
    first_height: u64,
    variants: &Variants,
) -> io::Result<()> {
    let encodings = variants.values().flat_map(|variant| [variant.own.encode(), variant.sealed.encode()]);
    store.write_file(SegmentFile::Variants { first_height }, &Vec::from_iter(encodings).concat())
}
