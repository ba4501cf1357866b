//! The encoding of frames and records. Integers are little-endian.
//!
//! | field of a frame | bytes |
//! | --- | --- |
//! | tag | 8 |
//! | payload size | 4 |
//! | CRC-32 of the frame's offset and [`Format`], the two fields above and the payload | 4 |
//! | payload | |
//!
//! The tag is the sequence number of a commit. The payload is one byte of [`FrameKind`], each record as a 4-byte size and
//! its bytes, [`PADDING_MARKER`], and zeros up to a block boundary.

use crate::files::BLOCK_SIZE;

pub(super) const HEADER_SIZE: usize = 16;
pub(super) const PADDING_MARKER: [u8; 4] = [0xff; 4];

/// A frame of one format is invalid in the other.
#[derive(Clone, Copy)]
pub(super) enum Format {
    /// That of data directories before version 6.
    Alternating = 0,
    Mirrored = 1,
}

/// What the records of a frame are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum FrameKind {
    /// Those that the preceding frames of its file lack.
    Entry = 0,
    /// Those that its commit has appended. It follows the file's last entry.
    AppendTrailer = 1,
    /// Likewise, for a commit that has replaced all records.
    ReplacementTrailer = 2,
    /// None. It shows that no later write has covered its block. Directories before version 7 have none.
    Terminator = 3,
    /// All, as the first entry of a file that starts with a terminator. After a torn write, it may follow an old entry.
    Snapshot = 4,
}

/// A valid frame of [`Format::Mirrored`].
pub(super) struct Frame {
    pub(super) sequence: u64,
    pub(super) kind: FrameKind,
    pub(super) records: Vec<Vec<u8>>,
    pub(super) end_offset: usize,
}

impl Format {
    /// Returns the header of a frame at `offset`.
    pub(super) fn encode_header(self, tag: u64, offset: usize, payload: &[u8]) -> [u8; HEADER_SIZE] {
        let mut header = [0; HEADER_SIZE];
        header[..8].copy_from_slice(&tag.to_le_bytes());
        header[8..12].copy_from_slice(&(payload.len() as u32).to_le_bytes());
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(&(offset as u64 | (self as u64) << 63).to_le_bytes());
        hasher.update(&header[..12]);
        hasher.update(payload);
        header[12..].copy_from_slice(&hasher.finalize().to_le_bytes());
        header
    }

    /// Returns the tag and payload of the frame at `offset`, if it is valid.
    pub(super) fn decode_frame(self, content: &[u8], offset: usize) -> Option<(u64, &[u8])> {
        let (header, remainder) = content.get(offset..)?.split_first_chunk::<HEADER_SIZE>()?;
        let tag = u64::from_le_bytes(*header.first_chunk()?);
        let payload = remainder.get(..u32::from_le_bytes(*header[8..].first_chunk()?) as usize)?;
        (self.encode_header(tag, offset, payload) == *header).then_some((tag, payload))
    }
}

impl Frame {
    /// Returns the frame at `offset`, if it is valid.
    pub(super) fn decode(content: &[u8], offset: usize) -> Option<Self> {
        let (sequence, payload) = Format::Mirrored.decode_frame(content, offset)?;
        let (end_offset, (kind, payload)) = (offset + HEADER_SIZE + payload.len(), payload.split_first()?);
        let kinds = [
            FrameKind::Entry,
            FrameKind::AppendTrailer,
            FrameKind::ReplacementTrailer,
            FrameKind::Terminator,
            FrameKind::Snapshot,
        ];
        let (kind, mut records) = (*kinds.get(usize::from(*kind))?, Vec::new());
        (decode_records(payload, &mut records)? && end_offset.is_multiple_of(BLOCK_SIZE)).then_some(Self {
            sequence,
            kind,
            records,
            end_offset,
        })
    }
}

/// Returns the size of a frame of `records`.
pub(super) fn compute_frame_size(records: &[Vec<u8>]) -> usize {
    let record_size: usize = records.iter().map(|record| size_of::<u32>() + record.len()).sum();
    (HEADER_SIZE + 1 + record_size + PADDING_MARKER.len()).next_multiple_of(BLOCK_SIZE)
}

/// Writes the frame at `offset` to `frame`, which is [`compute_frame_size`] zeros.
pub(super) fn encode_frame(
    frame: &mut [u8],
    sequence: u64,
    offset: usize,
    kind: FrameKind,
    records: &[Vec<u8>],
) {
    let (header, payload) = frame.split_at_mut(HEADER_SIZE);
    let mut size = 0;
    let mut append_bytes = |bytes: &[u8]| {
        payload[size..][..bytes.len()].copy_from_slice(bytes);
        size += bytes.len();
    };
    append_bytes(&[kind as u8]);
    for record in records {
        append_bytes(&(record.len() as u32).to_le_bytes());
        append_bytes(record);
    }
    append_bytes(&PADDING_MARKER);
    header.copy_from_slice(&Format::Mirrored.encode_header(sequence, offset, payload));
}

/// Appends the records of `payload` to `records`. Returns whether padding follows them.
pub(super) fn decode_records(mut payload: &[u8], records: &mut Vec<Vec<u8>>) -> Option<bool> {
    while !payload.is_empty() && !payload.starts_with(&PADDING_MARKER) {
        let (size, remainder) = payload.split_first_chunk()?;
        let (record, remainder) = remainder.split_at_checked(u32::from_le_bytes(*size) as usize)?;
        records.push(record.to_vec());
        payload = remainder;
    }
    Some(!payload.is_empty())
}
