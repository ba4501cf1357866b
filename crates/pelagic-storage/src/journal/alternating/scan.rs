//! Finds the commits, and the evidence of where they should end, in the content of a journal's files. It does no I/O.

use super::frames::{
    CommitCopy, FORMAT, Position, TERMINATOR_GENERATION, decode_end_position, find_generation,
};
use super::stored_files::StoredFiles;
use crate::files::BLOCK_SIZE;
use crate::journal::file_access::{Location, MAX_FILE_SIZE, get_file_index};
use crate::journal::frames::{HEADER_SIZE, decode_records};

/// The valid commits of the newest generation, up to the first invalid frame.
pub(super) struct Scan {
    pub(super) records: Vec<Vec<u8>>,
    /// The end of the last commit.
    pub(super) end: Position,
    /// Whether the last commit fills whole blocks, as it does from data directory version 4.
    pub(super) is_padded: bool,
    /// The highest valid position of this journal in an end file. Without end files, it is `repeated_end`.
    pub(super) durable_end: Option<Position>,
    /// The position in `journal-end`. It is never synced, so only a high one proves something.
    repeated_end: Option<Position>,
    /// Whether an end file exists without a valid position.
    pub(super) has_invalid_position: bool,
    /// The content of both journal files, with the commits that are valid only in their copies.
    journals: [Vec<u8>; 2],
}

impl Scan {
    pub(super) fn new(files: StoredFiles) -> Result<Self, Location> {
        let (highest_position, copies) = decode_end_files(&files);
        let repeated_end = decode_end_position(&files.position_file);
        let durable_end = if files.end_files.is_empty() { repeated_end } else { highest_position };
        let has_invalid_position =
            files.end_files.iter().any(|content| decode_end_position(content).is_none());
        let mut journals = files.journals;
        copies.iter().for_each(|copy| restore_commit(&mut journals, copy));

        let generation = select_generation(&journals)?;
        let file_index = get_file_index(generation);
        let (mut records, mut offset, mut is_padded) = (Vec::new(), 0, false);
        while let Some((_, payload)) =
            FORMAT.decode_frame(&journals[file_index], offset).filter(|frame| frame.0 == generation)
        {
            let end_offset = offset + HEADER_SIZE + payload.len();
            is_padded = decode_records(payload, &mut records)
                .filter(|&is_padded| !is_padded || end_offset.is_multiple_of(BLOCK_SIZE))
                .ok_or(Location { file_index, offset })?;
            offset = end_offset;
        }
        let end = Position { generation, offset };
        Ok(Self { records, end, is_padded, durable_end, repeated_end, has_invalid_position, journals })
    }

    /// Returns where the next append starts.
    pub(super) fn locate_append(&self) -> Location {
        Location { file_index: get_file_index(self.end.generation), offset: self.end.offset }
    }

    /// Returns where the next replacement starts.
    pub(super) fn locate_replacement(&self) -> Location {
        Location { file_index: 1 - get_file_index(self.end.generation), offset: 0 }
    }

    /// Returns the first invalid frame that a valid one of this generation or the next follows. Frames start at
    /// multiples of `alignment`.
    pub(super) fn find_gap(&self, alignment: usize) -> Option<Location> {
        let generation = self.end.generation;
        let candidates =
            [(self.locate_append(), generation), (self.locate_replacement(), generation.wrapping_add(1))];
        candidates.into_iter().find_map(|(location, generation)| {
            let content = &self.journals[location.file_index];
            let is_frame = |offset: usize| {
                content[offset..].starts_with(&generation.to_le_bytes())
                    && FORMAT.decode_frame(content, offset).is_some()
            };
            (location.offset..content.len()).step_by(alignment).any(is_frame).then_some(location)
        })
    }

    /// Returns the first missing commit, if an end position lies after the last valid one.
    pub(super) fn find_lost_commit(&self) -> Option<Location> {
        let Position { generation, .. } =
            self.durable_end.max(self.repeated_end).filter(|durable_end| *durable_end > self.end)?;
        let offset = if generation == self.end.generation { self.end.offset } else { 0 };
        Some(Location { file_index: get_file_index(generation), offset })
    }

    /// Returns each location at which an unfinished commit may have started.
    pub(super) fn list_unterminated_locations(&self) -> Vec<Location> {
        let (append, replacement) = (self.locate_append(), self.locate_replacement());
        let is_terminated = self.journals[append.file_index][append.offset..]
            .starts_with(&FORMAT.encode_header(TERMINATOR_GENERATION, append.offset, &[]));
        let has_first_frame = FORMAT.decode_frame(&self.journals[replacement.file_index], 0).is_some();
        [(!is_terminated).then_some(append), (!has_first_frame).then_some(replacement)]
            .into_iter()
            .flatten()
            .collect()
    }
}

/// Returns the higher generation of the two first frames.
fn select_generation(journals: &[Vec<u8>; 2]) -> Result<u64, Location> {
    let generations = journals.each_ref().map(|content| find_generation(content, 0));
    let file_index = usize::from(generations[1] > generations[0]);
    generations[file_index]
        .filter(|&generation| generation != TERMINATOR_GENERATION && get_file_index(generation) == file_index)
        .ok_or(Location {
            file_index: generations.iter().position(Option::is_none).unwrap_or(file_index),
            offset: 0,
        })
}

/// Returns the highest end position, and the copies in ascending order. It ignores what has become obsolete while a build
/// without end files wrote the journal.
fn decode_end_files(files: &StoredFiles) -> (Option<Position>, Vec<CommitCopy>) {
    let newest = files.journals.iter().filter_map(|content| find_generation(content, 0)).max();
    // A recreated journal starts at a random generation.
    let is_same_journal = |generation: u64| {
        newest.is_none_or(|newest| newest == TERMINATOR_GENERATION || newest.abs_diff(generation) < 1 << 32)
    };
    let (mut durable_end, mut copies) = (None, Vec::new());
    for content in &files.end_files {
        let position = decode_end_position(content);
        durable_end = durable_end.max(position.filter(|position| is_same_journal(position.generation)));
        // A replacement directly follows the position in its file, so an append there shows that it was dropped.
        let is_dropped = |copy: &CommitCopy| {
            position.is_some_and(|Position { generation, offset }| {
                copy.generation > generation
                    && find_generation(&files.journals[get_file_index(generation)], offset)
                        == Some(generation)
            })
        };
        copies.extend(
            CommitCopy::decode(content).filter(|copy| is_same_journal(copy.generation) && !is_dropped(copy)),
        );
    }
    copies.sort_by_key(|copy| (copy.generation, copy.offset));
    (durable_end, copies)
}

/// Puts `copy` into `journals`, if it is invalid there and not outdated.
fn restore_commit(journals: &mut [Vec<u8>; 2], copy: &CommitCopy) {
    let (file_index, range) = (get_file_index(copy.generation), copy.offset..copy.offset + copy.frame.len());
    if journals.iter().any(|content| find_generation(content, 0) > Some(copy.generation))
        || find_generation(&journals[file_index], copy.offset) == Some(copy.generation)
        || range.end >= MAX_FILE_SIZE
    {
        return;
    }
    let content = &mut journals[file_index];
    content.resize(content.len().max(range.end), 0);
    content[range].copy_from_slice(&copy.frame);
}
