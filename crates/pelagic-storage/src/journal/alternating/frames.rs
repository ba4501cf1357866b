//! What the frames of this format hold. Their tag is the generation.
//!
//! The payload of a commit is its records. Data directories before version 4 have no padding and no terminator.

use crate::files::BLOCK_SIZE;
use crate::journal::frames::Format;

pub(super) const FORMAT: Format = Format::Alternating;
/// The generation of a terminator: an empty frame which proves that no commit has started at its offset.
pub(super) const TERMINATOR_GENERATION: u64 = 0;

/// The end of a commit. Later commits have higher positions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Position {
    pub(super) generation: u64,
    pub(super) offset: usize,
}

/// The second copy of a commit, which an end file holds after its first block.
pub(super) struct CommitCopy {
    pub(super) generation: u64,
    /// The offset of `frame` in the file of `generation`.
    pub(super) offset: usize,
    pub(super) frame: Vec<u8>,
}

impl CommitCopy {
    /// Returns the copy in the `content` of an end file, if it is valid. Its payload is the offset, and the commit without
    /// the zeros of its padding.
    pub(super) fn decode(content: &[u8]) -> Option<Self> {
        let (generation, payload) = FORMAT.decode_frame(content, BLOCK_SIZE)?;
        let (offset, frame) = payload.split_first_chunk()?;
        let (offset, mut frame) = (u32::from_le_bytes(*offset) as usize, frame.to_vec());
        frame.resize(frame.len().next_multiple_of(BLOCK_SIZE), 0);
        Some(Self { generation, offset, frame })
    }
}

/// Returns the position in the first block of `content`, if it is valid: a frame whose payload ends with the offset.
pub(super) fn decode_end_position(content: &[u8]) -> Option<Position> {
    let (generation, payload) = FORMAT.decode_frame(content, 0)?;
    payload.last_chunk().map(|offset| Position { generation, offset: u64::from_le_bytes(*offset) as usize })
}

/// Returns the generation of the frame at `offset`, if it is valid.
pub(super) fn find_generation(content: &[u8], offset: usize) -> Option<u64> {
    FORMAT.decode_frame(content, offset).map(|(generation, _)| generation)
}
