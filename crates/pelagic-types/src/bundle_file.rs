//! A bundle outside an endorsement file: a downloaded one, or one that version 0.2 stored. The half that receivers
//! have in common is a second blob, which they share.

use std::io;

use pelagic_dkg::{join_bundle, split_bundle};

use super::bytes::{Bytes, Hash};
use super::object_id::BUNDLE_PREFIX;
use super::store::{Store, read_intact_blob};

const COMMON_INFIX: &str = "common-";

/// A stored bundle, not yet compared with its digest.
pub struct BundleFile {
    pub bundle: Vec<u8>,
    pub common_blob_name: String,
}

fn format_common_name(hash: Hash) -> String {
    format!("{BUNDLE_PREFIX}{COMMON_INFIX}{hash}")
}

/// Returns whether the blob `name` is the common part of some bundles.
pub fn is_common_name(name: &str) -> bool {
    name.contains(COMMON_INFIX)
}

/// Returns the name of the blob with a second, whole copy of the bundle `name`, which shares no blob with the first.
pub fn format_copy_name(name: &str) -> String {
    format!("{name}-copy")
}

impl BundleFile {
    /// Returns `None` if either blob is missing or corrupt.
    pub fn read_from(store: &dyn Store, name: &str) -> io::Result<Option<Self>> {
        let blob = read_intact_blob(store, name)?.unwrap_or_default();
        let Some((hash, own)) = blob.split_first_chunk() else { return Ok(None) };
        let common_blob_name = format_common_name(Bytes(*hash));
        let common = read_intact_blob(store, &common_blob_name)?;
        Ok(common.map(|common| Self { bundle: join_bundle(&common, own), common_blob_name }))
    }
}

/// Makes the named `bundles` durable, with one in memory at a time.
pub fn write_bundles(
    store: &dyn Store,
    bundles: impl IntoIterator<Item = (String, Vec<u8>)>,
) -> io::Result<()> {
    bundles.into_iter().try_for_each(|(name, bundle)| {
        let [common, own] = split_bundle(&bundle);
        let hash = Hash::compute_tagged("PELAGIC-BUNDLE-COMMON-V1", &common);
        store.write_blob(&format_common_name(hash), &common)?;
        store.write_blob(&name, &[&hash.0, &own[..]].concat())
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::MemoryStore;

    #[test]
    fn stores_the_common_part_of_two_bundles_once() {
        for (common_fill, common_size, own_size) in [(1, 770, 768), (0x82, 771, 848)] {
            let store = MemoryStore::default();
            let bundles = [1, 2].map(|fill| {
                let record = [vec![common_fill; common_size], vec![fill; own_size]].concat();
                (format!("bundle-{fill}"), [record, vec![8; common_size], vec![fill + 2; own_size]].concat())
            });
            write_bundles(&store, bundles.clone()).unwrap();
            for (name, bundle) in bundles {
                assert_eq!(BundleFile::read_from(&store, &name).unwrap().unwrap().bundle, bundle);
            }
            assert_eq!(store.list_blobs(BUNDLE_PREFIX).unwrap().len(), 3);
        }
    }
}
