//! All that an endorser of an Activate keeps, in one blob: the bundles of its parts, the sharing and the entry.
//!
//! The blob is the objects' parts, an index, and a footer. It is read in ranges, and each object's hash is its checksum.

use std::fmt;
use std::io::{self, SeekFrom};

use borsh::{BorshDeserialize, BorshSerialize};
use pelagic_dkg::{join_bundle, split_bundle};

use super::bytes::{Hash, encode_value};
use super::identifiers::CeremonyId;
use super::object_id::ObjectId;
use super::store::{Store, tolerate_error};

/// The prefix of the names of these blobs.
pub const ENDORSEMENT_PREFIX: &str = "endorsed-";
const VERSION: u8 = 1;
const FOOTER_SIZE: u32 = 37;
/// The index of 1,000 bundles in each part is smaller, in bytes.
const MAX_INDEX_SIZE: u32 = 1 << 20;

/// Names one such blob.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct EndorsementFile {
    pub ceremony: CeremonyId,
    /// The `transcript_root` of the sharing.
    pub root: Hash,
    pub entry: Hash,
    /// Distinguishes equal blobs.
    pub copy: usize,
}

#[derive(Default, Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Extent {
    offset: u64,
    size: u32,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct IndexEntry {
    id: ObjectId,
    /// The part of a bundle that it may share with the preceding ones.
    common: Option<Extent>,
    own: Extent,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Footer {
    index_hash: Hash,
    index_size: u32,
    version: u8,
}

#[derive(Default)]
struct Encoder {
    index: Vec<IndexEntry>,
    size: u64,
    /// The common part of the preceding bundle.
    common: (Vec<u8>, Extent),
}

/// An endorsement file whose index is intact.
pub struct EndorsementIndex {
    name: String,
    entries: Vec<IndexEntry>,
}

/// A corrupt or deleted file is an error of the kind `InvalidData`.
fn read_range(store: &dyn Store, name: &str, start: SeekFrom, size: u32) -> io::Result<Vec<u8>> {
    store.read_blob_range(name, start, size as usize)?.ok_or(io::ErrorKind::InvalidData.into())
}

impl EndorsementIndex {
    /// Returns whether the file was written with `id`.
    pub fn contains_object(&self, id: &ObjectId) -> bool {
        self.entries.iter().any(|entry| entry.id == *id)
    }

    /// Returns the encoding of `id` if it is intact in this file.
    pub fn read_intact_object(&self, store: &dyn Store, id: &ObjectId) -> io::Result<Option<Vec<u8>>> {
        let Some(entry) = self.entries.iter().find(|entry| entry.id == *id) else { return Ok(None) };
        let read_extent =
            |extent: Extent| read_range(store, &self.name, SeekFrom::Start(extent.offset), extent.size);
        let encoded = read_extent(entry.own).and_then(|own| match entry.common {
            Some(common) => Ok(join_bundle(&read_extent(common)?, &own)),
            None => Ok(own),
        });
        Ok(tolerate_error(encoded, io::ErrorKind::InvalidData)?
            .filter(|encoded| id.matches_encoding(encoded)))
    }
}

fn compute_index_hash(encoded: &[u8]) -> Hash {
    Hash::compute_tagged("PELAGIC-ENDORSEMENT-INDEX-V1", &encoded)
}

impl Encoder {
    fn encode_object(&mut self, id: ObjectId, encoded: Vec<u8>) -> Vec<u8> {
        if !matches!(id, ObjectId::Bundle { .. }) {
            let own = self.allocate_extent(&encoded);
            self.index.push(IndexEntry { id, common: None, own });
            return encoded;
        }
        let ([common, own], mut output) = (split_bundle(&encoded), Vec::new());
        if common != self.common.0 {
            output.clone_from(&common);
            self.common = (common, self.allocate_extent(&output));
        }
        let entry = IndexEntry { id, common: Some(self.common.1), own: self.allocate_extent(&own) };
        self.index.push(entry);
        output.extend(own);
        output
    }

    fn allocate_extent(&mut self, part: &[u8]) -> Extent {
        let extent = Extent { offset: self.size, size: part.len() as u32 };
        self.size += u64::from(extent.size);
        extent
    }

    fn encode_index(self) -> Vec<u8> {
        let index = encode_value(&self.index);
        let footer = Footer {
            index_hash: compute_index_hash(&index),
            index_size: index.len() as u32,
            version: VERSION,
        };
        [index, encode_value(&footer)].concat()
    }
}

impl EndorsementFile {
    pub fn list_files(store: &dyn Store) -> io::Result<Vec<Self>> {
        Ok(store.list_blobs(ENDORSEMENT_PREFIX)?.iter().filter_map(|name| Self::parse_name(name)).collect())
    }

    /// Returns the encoding of `id` from any file in which it is intact.
    pub fn find_object(store: &dyn Store, id: &ObjectId) -> io::Result<Option<Vec<u8>>> {
        for file in Self::list_files(store)? {
            if let Some(encoded) = file.read_intact_object(store, id)? {
                return Ok(Some(encoded));
            }
        }
        Ok(None)
    }

    /// Returns the encoding of `id` if it is intact in this file.
    pub fn read_intact_object(&self, store: &dyn Store, id: &ObjectId) -> io::Result<Option<Vec<u8>>> {
        self.read_index(store)?.map_or(Ok(None), |index| index.read_intact_object(store, id))
    }

    /// Returns `None` if the file is missing, or its index is corrupt.
    pub fn read_index(&self, store: &dyn Store) -> io::Result<Option<EndorsementIndex>> {
        let name = self.to_string();
        let entries = tolerate_error(read_entries(store, &name), io::ErrorKind::InvalidData)?;
        Ok(entries.map(|entries| EndorsementIndex { name, entries }))
    }

    /// Makes the encoded `objects` durable, with one in memory at a time. After an error among them, the file has no index.
    pub fn write_to(
        &self,
        store: &dyn Store,
        objects: impl Iterator<Item = io::Result<(ObjectId, Vec<u8>)>>,
    ) -> io::Result<()> {
        let (mut encoder, mut result) = (Encoder::default(), Ok(()));
        let parts = objects.map(Some).chain([None]).map_while(|object| match object {
            Some(Ok((id, encoded))) => Some(encoder.encode_object(id, encoded)),
            Some(Err(error)) => {
                result = Err(error);
                None
            }
            None => Some(std::mem::take(&mut encoder).encode_index()),
        });
        store.write_blob_parts(&self.to_string(), &mut parts.fuse())?;
        result
    }

    /// Returns the file that has the blob `name`, if that is an endorsement file.
    pub fn parse_name(name: &str) -> Option<Self> {
        let mut fields = name.strip_prefix(ENDORSEMENT_PREFIX)?.rsplitn(4, '-');
        Some(Self {
            copy: fields.next()?.parse().ok()?,
            entry: fields.next()?.parse().ok()?,
            root: fields.next()?.parse().ok()?,
            ceremony: fields.next()?.parse().ok()?,
        })
    }
}

fn read_entries(store: &dyn Store, name: &str) -> io::Result<Vec<IndexEntry>> {
    let read_suffix = |size: u32| read_range(store, name, SeekFrom::End(-i64::from(size)), size);
    let footer: Footer = borsh::from_slice(&read_suffix(FOOTER_SIZE)?)?;
    if footer.version != VERSION || footer.index_size > MAX_INDEX_SIZE {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let index = &read_suffix(footer.index_size + FOOTER_SIZE)?[..footer.index_size as usize];
    if compute_index_hash(index) != footer.index_hash {
        return Err(io::ErrorKind::InvalidData.into());
    }
    borsh::from_slice(index)
}

impl fmt::Display for EndorsementFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { ceremony, root, entry, copy } = self;
        write!(formatter, "{ENDORSEMENT_PREFIX}{ceremony}-{root}-{entry}-{copy}")
    }
}

#[cfg(test)]
mod tests {
    use pelagic_dkg::compute_bundle_digest;

    use super::*;
    use crate::bytes::Bytes;
    use crate::entry::Entry;
    use crate::test_support::{MemoryStore, create_position};

    const BUNDLE_PART_SIZE: usize = 768;

    /// Writes an entry and three bundles, of which two have the same common part.
    fn write_file(store: &MemoryStore, copy: usize) -> (String, Vec<(ObjectId, Vec<u8>)>) {
        let bundles = [(1, 4), (1, 5), (2, 6)].map(|(common, own)| {
            let bundle = [&[common; BUNDLE_PART_SIZE + 2][..], &[own; BUNDLE_PART_SIZE]].concat();
            let (receiver, digest) =
                (own.into(), Bytes(compute_bundle_digest(&[0; 32], own.into(), &bundle)));
            (ObjectId::Bundle { ceremony_hash: Hash::ZERO, receiver, digest }, bundle)
        });
        let entry = Entry::CarryOver.compute_hash();
        let objects = Vec::from_iter(
            bundles.into_iter().chain([(ObjectId::Entry(entry), encode_value(&Entry::CarryOver))]),
        );
        let file = EndorsementFile { ceremony: create_position(3, 1), root: Bytes([7; 32]), entry, copy };
        file.write_to(store, objects.iter().cloned().map(Ok)).unwrap();
        assert!(EndorsementFile::list_files(store).unwrap().contains(&file));
        (file.to_string(), objects)
    }

    fn count_readable(store: &MemoryStore, objects: &[(ObjectId, Vec<u8>)]) -> usize {
        let read_object = |(id, expected): &(ObjectId, Vec<u8>)| {
            EndorsementFile::find_object(store, id).unwrap().map(|encoded| assert_eq!(encoded, *expected))
        };
        objects.iter().filter_map(read_object).count()
    }

    #[test]
    fn stores_a_common_part_once() {
        let store = MemoryStore::default();
        let (name, objects) = write_file(&store, 0);
        assert_eq!(count_readable(&store, &objects), 4);
        assert_eq!(store.read_blob(&name).unwrap().unwrap().len() / BUNDLE_PART_SIZE, 5);
    }

    #[test]
    fn detects_corruption_and_truncation_and_reads_another_copy() {
        let store = MemoryStore::default();
        let (name, objects) = write_file(&store, 0);
        let original = store.read_blob(&name).unwrap().unwrap();
        for offset in
            (0..original.len()).rev().filter(|offset| offset % 97 == 0 || offset + 64 > original.len())
        {
            let mut flipped = original.clone();
            flipped[offset] ^= 0x80;
            for blob in [&flipped[..], &original[..offset]] {
                store.write_blob(&name, blob).unwrap();
                assert!(count_readable(&store, &objects) < 4, "offset {offset}");
            }
        }
        write_file(&store, 1);
        assert_eq!(count_readable(&store, &objects), 4);
    }
}
