//! Finds the newest records in the content of the two files, and proves that no confirmed commit is missing. It does no I/O.
//!
//! A file is *terminated* if the trailer of its last write or the *witness* beside that is valid, and so is a frame in its first
//! two blocks. That proves that no later write to it has ended. If the write has the sequence number `s`, no commit above `s` is confirmed.
//!
//! | state | result |
//! | --- | --- |
//! | Both files are terminated after consecutive commits | The newer one's records |
//! | One is torn or damaged, anywhere | The other's, and the next commit's if its entry or its trailer is valid |
//! | Neither is terminated at or just below the newest valid commit | An error: no crash leaves that |

use super::file_access::{Location, get_file_index};
use super::frames::{Frame, FrameKind};
use crate::files::BLOCK_SIZE;

/// Each journal starts at a random sequence number, so files that are this far apart belong to different ones.
const MAX_SEQUENCE_DISTANCE: u64 = 1 << 32;

/// The records of a journal.
pub(super) struct Recovery {
    pub(super) records: Vec<Vec<u8>>,
    /// That of the last commit in `records`.
    pub(super) sequence: u64,
    /// The first invalid frame, if a file is torn or damaged.
    pub(super) damage: Option<Location>,
}

/// The valid entries at the start of one file.
struct FileScan {
    records: Vec<Vec<u8>>,
    /// That of the last entry.
    sequence: Option<u64>,
    end_offset: usize,
    is_terminated: bool,
}

impl FileScan {
    fn new(content: &[u8], file_index: usize) -> Self {
        let mut scan = Self { records: Vec::new(), sequence: None, end_offset: 0, is_terminated: false };
        let mut entry_kind = FrameKind::Entry;
        // After a torn replacement, the terminator and the snapshot may be of different commits.
        if let Some(Frame { kind: FrameKind::Terminator, sequence, .. }) = Frame::decode(content, 0)
            && Frame::decode(content, BLOCK_SIZE).is_some_and(|frame| frame.sequence == sequence)
        {
            (scan.end_offset, entry_kind) = (BLOCK_SIZE, FrameKind::Snapshot);
        }
        while let Some(frame) = Frame::decode(content, scan.end_offset) {
            if frame.kind != std::mem::replace(&mut entry_kind, FrameKind::Entry) {
                scan.is_terminated = scan.sequence == Some(frame.sequence);
                break;
            }
            // The frames after a snapshot may precede it.
            let is_next = scan.sequence.is_none_or(|sequence| sequence + 2 == frame.sequence);
            if !is_next || get_file_index(frame.sequence) != file_index || frame.sequence > u64::MAX / 2 {
                break;
            }
            scan.records.extend(frame.records);
            (scan.sequence, scan.end_offset) = (Some(frame.sequence), frame.end_offset);
        }
        scan
    }

    /// Returns the trailer of the commit `sequence` among the blocks of `content` that follow the entries.
    fn find_trailer(&self, content: &[u8], sequence: u64) -> Option<Frame> {
        (self.end_offset..content.len())
            .step_by(BLOCK_SIZE)
            .filter(|offset| content[*offset..].starts_with(&sequence.to_le_bytes()))
            .filter_map(|offset| Frame::decode(content, offset))
            .find(|frame| matches!(frame.kind, FrameKind::AppendTrailer | FrameKind::ReplacementTrailer))
    }

    /// Returns whether the file is terminated after the commit `sequence`.
    fn ends_with_commit(&self, content: &[u8], sequence: u64) -> bool {
        // A later append would have overwritten the trailer, and a later replacement the first two blocks.
        let first_frame = [0, BLOCK_SIZE].into_iter().find_map(|offset| Frame::decode(content, offset));
        first_frame.is_some_and(|frame| frame.sequence <= sequence)
            && (self.find_trailer(content, sequence).is_some() || self.has_witness(content, sequence))
    }

    /// Returns whether the entries end with the commit `sequence`, and one of the next two blocks, which any append overwrites,
    /// starts a frame of no later commit.
    fn has_witness(&self, content: &[u8], sequence: u64) -> bool {
        let mut frames =
            [0, BLOCK_SIZE].into_iter().filter_map(|offset| Frame::decode(content, self.end_offset + offset));
        self.sequence == Some(sequence)
            && frames.any(|frame| {
                sequence.checked_sub(frame.sequence).is_some_and(|age| age < MAX_SEQUENCE_DISTANCE)
            })
    }
}

/// Returns `None` if neither of `contents` starts with an entry.
pub(super) fn recover_records(contents: &[Vec<u8>; 2]) -> Result<Option<Recovery>, Location> {
    let mut scans = [0, 1].map(|file_index| FileScan::new(&contents[file_index], file_index));
    let newer_index = usize::from(scans[1].sequence > scans[0].sequence);
    let older_index = 1 - newer_index;
    let Some(mut sequence) = scans[newer_index].sequence else { return Ok(None) };
    if scans[older_index].sequence.is_some_and(|older| sequence - older >= MAX_SEQUENCE_DISTANCE) {
        return Err(Location { file_index: older_index, offset: 0 });
    }
    let mut records = std::mem::take(&mut scans[newer_index].records);
    loop {
        let index = 1 - get_file_index(sequence);
        let Some(trailer) = scans[index].find_trailer(&contents[index], sequence + 1) else { break };
        if trailer.kind == FrameKind::ReplacementTrailer {
            records.clear();
        }
        records.extend(trailer.records);
        sequence += 1;
    }
    let is_recent =
        |last_write: Option<u64>| last_write.is_some_and(|last| (last..=last + 1).contains(&sequence));
    let damage = [older_index, newer_index]
        .into_iter()
        .find(|index| !scans[*index].is_terminated || !is_recent(scans[*index].sequence))
        .map(|file_index| Location { file_index, offset: scans[file_index].end_offset });
    let is_bounded = [sequence.saturating_sub(1), sequence].into_iter().any(|last| {
        let index = get_file_index(last);
        scans[index].ends_with_commit(&contents[index], last)
    });
    match damage {
        Some(location) if !is_bounded => Err(location),
        _ => Ok(Some(Recovery { records, sequence, damage })),
    }
}
