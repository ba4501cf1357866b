//! The checkpoint file: big-endian `(first, last)` height pairs, then their CRC-32.

use rangemap::RangeInclusiveSet;

use crate::HistoryError;
use crate::directory::Directory;

const FILE_NAME: &str = "ranges-v1.bin";

/// Returns the checkpointed ranges. An absent or corrupt checkpoint has none.
pub(crate) fn read_checkpoint(directory: &Directory) -> Result<RangeInclusiveSet<u64>, HistoryError> {
    let contents = match directory.read_file(FILE_NAME) {
        Ok(None) => return Ok(RangeInclusiveSet::new()),
        Err(error) if error.is_unreadable() => None,
        result => result?,
    };
    Ok(contents.as_deref().and_then(decode_ranges).unwrap_or_else(|| {
        let path = directory.path.join(FILE_NAME);
        tracing::warn!(path = %path.display(), "checkpoint is corrupt; scanning every record");
        RangeInclusiveSet::new()
    }))
}

/// Replaces the checkpoint. Every height in `ranges` must be durable.
pub(crate) fn write_checkpoint(
    directory: &Directory,
    ranges: &RangeInclusiveSet<u64>,
) -> Result<(), HistoryError> {
    Ok(directory.replace_file(FILE_NAME, &encode_ranges(ranges))?)
}

/// Like [`write_checkpoint`], in place, so that the file keeps its owner. A torn one only lengthens the next scan.
pub(crate) fn overwrite_checkpoint(
    directory: &Directory,
    ranges: &RangeInclusiveSet<u64>,
) -> Result<(), HistoryError> {
    let file = directory.open_for_owner(FILE_NAME)?;
    file.set_size(0)?;
    file.write_all_at(&encode_ranges(ranges), 0)?;
    Ok(file.sync_data()?)
}

fn encode_ranges(ranges: &RangeInclusiveSet<u64>) -> Vec<u8> {
    let bounds = ranges.iter().flat_map(|range| [*range.start(), *range.end()]);
    let mut contents: Vec<u8> = bounds.flat_map(u64::to_be_bytes).collect();
    contents.extend(crc32fast::hash(&contents).to_be_bytes());
    contents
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
