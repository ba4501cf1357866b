//! Lets a server copy and verify the history of ended epochs by hashing.
//!
//! A *segment* is an epoch's final certificates, divided into *chunks*. A [`Manifest`] lists the chunks' hashes, and a
//! [`Seal`] is a manifest with the group key's signature, which states that every certificate under it is valid.
//!
//! A height can have variants, and a server never replaces a record. So it keeps the sealed variants of its records in
//! separate files. A segment may have several seals, all of them true, so sealing needs no agreement.
//!
//! This crate decides what is valid. It accesses storage only through a [`SegmentStore`].

mod chunk;
mod difference;
mod layout;
mod manifest;
mod paths;
mod store;
mod variants;

pub use chunk::{AcceptedChunk, CheckedChunk, Chunk, ChunkError, ChunkTrust};
pub use difference::{Fingerprints, apply_difference, compute_fingerprints, encode_difference, select_parts};
pub use layout::{CHUNK_HEIGHT_COUNT, MAX_SEGMENT_HEIGHT_COUNT, SegmentLayout};
pub use manifest::{MAX_MANIFEST_SIZE, Manifest, ManifestError, Seal, SealSignature, SealedOrUnsealed};
pub use paths::{INDEX_PATH, MANIFEST_NAME, format_manifest_path};
pub use store::{SegmentFile, SegmentStore, read_padded_records, read_records};
pub use variants::list_variant_certificates;
