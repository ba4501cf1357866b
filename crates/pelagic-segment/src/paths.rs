//! The paths under which servers and exports offer their segments.

use pelagic_certificate::{decode_hex_array, encode_hex};

use crate::{Chunk, SegmentLayout};

/// The path of the list of segments.
pub const INDEX_PATH: &str = "/v1/segments/index.json";
/// The last component of the path of a manifest.
pub const MANIFEST_NAME: &str = "manifest.bin";

/// Returns the path of the seal of `segment`, or of its unsealed manifest.
pub fn format_manifest_path(segment: u64) -> String {
    format!("/v1/segments/{segment}/{MANIFEST_NAME}")
}

impl Chunk {
    /// Returns its path, which has its hash, so that a cache never mixes two seals.
    pub fn format_path(&self, layout: &SegmentLayout) -> String {
        let (segment, hash) = (layout.compute_segment(self.first_height), encode_hex(&self.hash));
        format!("/v1/segments/{segment}/{}-{hash}.bin", self.first_height)
    }

    /// Returns the first height and the hash in the last component of [`Self::format_path`].
    pub fn parse_name(name: &str) -> Option<(u64, [u8; 32])> {
        let (first_height, hash) = name.strip_suffix(".bin")?.split_once('-')?;
        Some((first_height.parse().ok()?, decode_hex_array(hash).ok()?))
    }
}
