//! The checkpoint file: big-endian `(first, last)` height pairs, then their CRC-32.

use std::path::Path;

use pelagic_files::replace_file;
use rangemap::RangeInclusiveSet;

use crate::HistoryError;
use crate::directory::read_file;

const FILE_NAME: &str = "ranges-v1.bin";

/// Returns the checkpointed ranges. An absent or corrupt checkpoint has none.
pub(crate) fn read_checkpoint(directory: &Path) -> Result<RangeInclusiveSet<u64>, HistoryError> {
    let path = directory.join(FILE_NAME);
    let Some(contents) = read_file(&path)? else { return Ok(RangeInclusiveSet::new()) };
    Ok(decode_ranges(&contents).unwrap_or_else(|| {
        tracing::warn!(path = %path.display(), "checkpoint is corrupt; scanning every record");
        RangeInclusiveSet::new()
    }))
}

/// Replaces the checkpoint. Every height in `ranges` must be durable.
pub(crate) fn write_checkpoint(
    directory: &Path,
    ranges: &RangeInclusiveSet<u64>,
) -> Result<(), HistoryError> {
    let bounds = ranges.iter().flat_map(|range| [*range.start(), *range.end()]);
    let mut contents: Vec<u8> = bounds.flat_map(u64::to_be_bytes).collect();
    contents.extend(crc32fast::hash(&contents).to_be_bytes());
    Ok(replace_file(&directory.join(FILE_NAME), &contents)?)
}

fn decode_ranges(contents: &[u8]) -> Option<RangeInclusiveSet<u64>> {
    let (payload, checksum) = contents.split_last_chunk()?;
    if crc32fast::hash(payload).to_be_bytes() != *checksum {
        return None;
    }
    let (pairs, _) = payload.as_chunks::<8>().0.as_chunks();
    let ranges = pairs.iter().map(|&[first, last]| u64::from_be_bytes(first)..=u64::from_be_bytes(last));
    ranges.map(|range| (!range.is_empty()).then_some(range)).collect()
}
