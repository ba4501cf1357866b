//! The encoding of the journal's files. Integers are little-endian.
//!
//! | field of a frame | bytes |
//! | --- | --- |
//! | generation | 8 |
//! | payload size | 4 |
//! | CRC-32 of the frame's offset, the two fields above and the payload | 4 |
//! | payload | |
//!
//! The payload of a commit is each record as a 4-byte size and its bytes, then [`PADDING_MARKER`] and zeros up to a
//! block boundary. Data directories before version 4 have no padding and no terminator.

use crate::files::BLOCK_SIZE;

pub(super) const HEADER_SIZE: usize = 16;
/// The generation of a terminator: an empty frame which proves that no commit has started at its offset.
pub(super) const TERMINATOR_GENERATION: u64 = 0;
const PADDING_MARKER: [u8; 4] = [0xff; 4];

/// The end of a commit. Later commits have higher positions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Position {
    pub(crate) generation: u64,
    pub(crate) offset: usize,
}

/// The second copy of a commit, which an end file holds after its first block.
pub(super) struct CommitCopy {
    pub(super) generation: u64,
    /// The offset of `frame` in the file of `generation`.
    pub(super) offset: usize,
    pub(super) frame: Vec<u8>,
}

impl CommitCopy {
    pub(super) fn get_end(&self) -> Position {
        Position { generation: self.generation, offset: self.offset + self.frame.len() }
    }

    /// Returns a frame whose payload is the offset, and the commit without the zeros of its padding.
    pub(super) fn encode(&self) -> Vec<u8> {
        let size = self.frame.iter().rposition(|byte| *byte != 0).map_or(0, |index| index + 1);
        let payload = [&(self.offset as u32).to_le_bytes(), &self.frame[..size]].concat();
        encode_frame(self.generation, BLOCK_SIZE, &payload)
    }

    /// Returns the copy in the `content` of an end file, if it is valid.
    pub(super) fn decode(content: &[u8]) -> Option<Self> {
        let (generation, payload) = decode_frame(content, BLOCK_SIZE)?;
        let (offset, frame) = payload.split_first_chunk()?;
        let (offset, mut frame) = (u32::from_le_bytes(*offset) as usize, frame.to_vec());
        frame.resize(frame.len().next_multiple_of(BLOCK_SIZE), 0);
        Some(Self { generation, offset, frame })
    }
}

/// Returns whole blocks.
pub(super) fn encode_commit(generation: u64, offset: usize, records: &[Vec<u8>]) -> Vec<u8> {
    let mut payload = Vec::with_capacity(BLOCK_SIZE);
    for record in records {
        payload.extend_from_slice(&(record.len() as u32).to_le_bytes());
        payload.extend_from_slice(record);
    }
    payload.extend_from_slice(&PADDING_MARKER);
    payload.resize((HEADER_SIZE + payload.len()).next_multiple_of(BLOCK_SIZE) - HEADER_SIZE, 0);
    encode_frame(generation, offset, &payload)
}

pub(super) fn encode_terminator(offset: usize) -> Vec<u8> {
    encode_frame(TERMINATOR_GENERATION, offset, &[])
}

/// Returns one block: a frame of the generation whose payload ends with the offset.
pub(super) fn encode_end_position(Position { generation, offset }: Position) -> Vec<u8> {
    let padding = [0; BLOCK_SIZE - HEADER_SIZE - size_of::<u64>()];
    encode_frame(generation, 0, &[&padding[..], &(offset as u64).to_le_bytes()].concat())
}

/// Returns the position in the first block of `content`, if it is valid.
pub(super) fn decode_end_position(content: &[u8]) -> Option<Position> {
    let (generation, payload) = decode_frame(content, 0)?;
    payload.last_chunk().map(|offset| Position { generation, offset: u64::from_le_bytes(*offset) as usize })
}

pub(crate) fn encode_frame(generation: u64, offset: usize, payload: &[u8]) -> Vec<u8> {
    let payload_size = (payload.len() as u32).to_le_bytes();
    let mut frame = [&generation.to_le_bytes()[..], &payload_size, &[0; 4], payload].concat();
    let checksum = compute_checksum(&frame, offset);
    frame[HEADER_SIZE - 4..HEADER_SIZE].copy_from_slice(&checksum);
    frame
}

/// Returns the generation and payload of the frame at `offset`, if it is valid.
pub(super) fn decode_frame(content: &[u8], offset: usize) -> Option<(u64, &[u8])> {
    let (generation, remainder) = content.get(offset..)?.split_first_chunk()?;
    let (payload_size, remainder) = remainder.split_first_chunk()?;
    let (checksum, remainder) = remainder.split_first_chunk()?;
    let payload = remainder.get(..u32::from_le_bytes(*payload_size) as usize)?;
    let frame = &content[offset..offset + HEADER_SIZE + payload.len()];
    (compute_checksum(frame, offset) == *checksum).then_some((u64::from_le_bytes(*generation), payload))
}

/// Returns the generation of the frame at `offset`, if it is valid.
pub(super) fn find_generation(content: &[u8], offset: usize) -> Option<u64> {
    decode_frame(content, offset).map(|(generation, _)| generation)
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

fn compute_checksum(frame: &[u8], offset: usize) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&(offset as u64).to_le_bytes());
    hasher.update(&frame[..HEADER_SIZE - 4]);
    hasher.update(&frame[HEADER_SIZE..]);
    hasher.finalize().to_le_bytes()
}
