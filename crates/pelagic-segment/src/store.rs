//! The storage of a history and its seals.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::{fmt, io};

use pelagic_certificate::Certificate;

/// A file beside the records of a history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the field names are self-describing")]
pub enum SegmentFile {
    /// An encoded [`crate::Seal`].
    Seal { segment: u64 },
    /// The heights of a chunk at which the stored record is not the sealed one.
    Variants { first_height: u64 },
}

/// A history whose records are valid final certificates.
pub trait SegmentStore {
    /// Passes up to `limit` records, contiguous from `from_height`, to `visit`. Returns their count.
    fn visit_records(
        &self,
        from_height: u64,
        limit: usize,
        visit: &mut dyn FnMut(&[u8]),
    ) -> io::Result<usize>;
    /// Returns the verified other variant that each missing height of the consecutive `certificates` has had, if it is known.
    fn list_lost_variants(&self, _certificates: &[Certificate]) -> io::Result<Vec<Certificate>> {
        Ok(Vec::new())
    }
    /// Returns the contents of `file`, unless it is missing or corrupt.
    fn read_file(&self, file: SegmentFile) -> io::Result<Option<Vec<u8>>>;
    /// Creates or replaces `file` atomically. It is durable on return.
    fn write_file(&self, file: SegmentFile, contents: &[u8]) -> io::Result<()>;
}

impl SegmentFile {
    /// The start of the name of each seal.
    pub const SEAL_PREFIX: &str = "seal-";

    /// The inverse of [`ToString::to_string`].
    pub fn parse_name(name: &str) -> Option<Self> {
        match name.strip_prefix(Self::SEAL_PREFIX) {
            Some(segment) => Some(Self::Seal { segment: segment.parse().ok()? }),
            None => Some(Self::Variants { first_height: name.strip_prefix("variants-")?.parse().ok()? }),
        }
    }
}

impl fmt::Display for SegmentFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Seal { segment } => write!(formatter, "{}{segment}", Self::SEAL_PREFIX),
            Self::Variants { first_height } => write!(formatter, "variants-{first_height}"),
        }
    }
}

/// Returns the concatenated records of `heights`, unless one is missing.
pub fn read_records(store: &dyn SegmentStore, heights: RangeInclusive<u64>) -> io::Result<Option<Vec<u8>>> {
    let (expected_count, mut bytes) = (heights.clone().count(), Vec::new());
    let count = store.visit_records(*heights.start(), expected_count, &mut |record| {
        if bytes.is_empty() {
            bytes.reserve(record.len() * expected_count);
        }
        bytes.extend_from_slice(record);
    })?;
    Ok((count == expected_count).then_some(bytes))
}

/// Like [`read_records`], but with zeros for up to `max_hole_count` missing ones. The records have one size.
pub fn read_padded_records(
    store: &dyn SegmentStore,
    heights: RangeInclusive<u64>,
    max_hole_count: usize,
) -> io::Result<Option<Vec<u8>>> {
    if max_hole_count == 0 {
        return read_records(store, heights);
    }
    let records = read_sparse_records(store, heights.clone())?;
    let padding = records.values().next().map(|record| vec![0; record.len()]);
    let padding = padding.filter(|_| heights.clone().count() <= records.len() + max_hole_count);
    Ok(padding.map(|padding| {
        heights.flat_map(|height| records.get(&height).unwrap_or(&padding)).copied().collect()
    }))
}

/// Returns the stored records among `heights`.
pub(crate) fn read_sparse_records(
    store: &dyn SegmentStore,
    heights: RangeInclusive<u64>,
) -> io::Result<BTreeMap<u64, Vec<u8>>> {
    let (mut records, (mut height, last)) = (BTreeMap::new(), heights.into_inner());
    while height <= last {
        store.visit_records(height, (last - height + 1) as usize, &mut |record| {
            records.insert(height, record.to_vec());
            height += 1;
        })?;
        height += 1;
    }
    Ok(records)
}
