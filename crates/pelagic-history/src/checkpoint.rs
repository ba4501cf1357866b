//! The checkpoint file: big-endian `(first, last)` height pairs, then their CRC-32.
//!
//! With several record files, `ends-v1.bin` has the same format, and pairs each certificate size with the last height of
//! its file. It reveals a truncated or deleted file that holds only earlier epochs.

use rangemap::RangeInclusiveSet;

use crate::HistoryError;
use crate::directory::Directory;
use crate::records::Records;

const FILE_NAME: &str = "ranges-v1.bin";
const ENDS_FILE_NAME: &str = "ends-v1.bin";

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
    records: &Records,
    ranges: &RangeInclusiveSet<u64>,
) -> Result<(), HistoryError> {
    let write_ends = || {
        Ok::<_, HistoryError>(directory.replace_file(ENDS_FILE_NAME, &encode_pairs(records.list_ends()?))?)
    };
    if !ranges.is_empty() && records.list_files().len() > 1 {
        write_ends()?;
    }
    directory.replace_file(FILE_NAME, &encode_ranges(ranges))?;
    if ranges.is_empty() && directory.disk.path_exists(&directory.path.join(ENDS_FILE_NAME))? {
        write_ends()?;
    }
    Ok(())
}

/// Returns whether a record file was truncated or deleted after `checkpoint` was written.
pub(crate) fn has_lost_records(
    directory: &Directory,
    records: &Records,
    checkpoint: &RangeInclusiveSet<u64>,
) -> Result<bool, HistoryError> {
    let ends = records.list_ends()?;
    let expected_ends = match directory.read_file(ENDS_FILE_NAME) {
        Err(error) if error.is_unreadable() => None,
        result => result?.as_deref().and_then(decode_pairs),
    };
    let is_shorter = |(size, last): &(u64, u64)| !ends.iter().any(|end| end.0 == *size && end.1 >= *last);
    Ok(checkpoint.last().map(|range| *range.end()) > ends.iter().map(|(_, last)| *last).max()
        || expected_ends.iter().flatten().any(is_shorter))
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
    encode_pairs(ranges.iter().map(|range| (*range.start(), *range.end())))
}

fn decode_ranges(contents: &[u8]) -> Option<RangeInclusiveSet<u64>> {
    decode_pairs(contents)?.into_iter().map(|(first, last)| (first <= last).then_some(first..=last)).collect()
}

fn encode_pairs(pairs: impl IntoIterator<Item = (u64, u64)>) -> Vec<u8> {
    let mut contents: Vec<u8> =
        pairs.into_iter().flat_map(<[u64; 2]>::from).flat_map(u64::to_be_bytes).collect();
    contents.extend(crc32fast::hash(&contents).to_be_bytes());
    contents
}

fn decode_pairs(contents: &[u8]) -> Option<Vec<(u64, u64)>> {
    let (payload, checksum) = contents.split_last_chunk()?;
    let pairs =
        payload.as_chunks::<8>().0.as_chunks::<2>().0.iter().map(|pair| pair.map(u64::from_be_bytes).into());
    (crc32fast::hash(payload).to_be_bytes() == *checksum).then(|| pairs.collect())
}
