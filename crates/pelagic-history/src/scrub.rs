//! Reads every record again and again, so that damage is found while other servers still have the certificate.
//!
//! A read compares each record with its digest. A chunk of a sealed segment is also compared with its hash. Each batch
//! also reads the seal and the variants of one pruned segment.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use pelagic_segment::{Chunk, SegmentFile, SegmentStore};

use crate::{History, HistoryError};

/// The pause between calls of [`History::reread_missing_records`].
pub const REREAD_INTERVAL: Duration = Duration::from_secs(1);
const BATCH_SIZE: u64 = 256;
/// The pause after a batch of [`BATCH_SIZE`] records, unless a pass would then exceed [`PASS_DURATION`].
const BATCH_INTERVAL: Duration = Duration::from_millis(250);
const PASS_DURATION: Duration = Duration::from_secs(24 * 3600);
/// The pause after a batch with a corrupt record. A validator signs no receipt while its newest epoch has a hole, so each
/// repair must end before the scrub finds the next hole.
const REPAIR_INTERVAL: Duration = Duration::from_secs(1);
/// A pause is at least this many times as long as its batch, which may have waited for the disk or verified signatures.
const PAUSE_FACTOR: u32 = 50;
/// A suspended process must not pause for [`PAUSE_FACTOR`] times its suspension.
const MAX_PAUSE: Duration = Duration::from_secs(5);
/// The shortest time between the starts of two passes.
const PASS_INTERVAL: Duration = Duration::from_secs(30);

/// The position of a background scrub.
#[derive(Default)]
pub struct Scrubber {
    next_height: Option<u64>,
    /// The highest height at the start of this pass. A pass that followed the chain's tip would never end.
    last_height: Option<u64>,
    pass_start: Option<Instant>,
    /// The pruned segment whose seal is read next. It wraps around.
    next_pruned_segment: Option<u64>,
}

impl Scrubber {
    /// Reads the next batch of `history` from the disk, which applies H2 to it. Returns the pause before the next call.
    pub fn scrub_records(&mut self, history: &History) -> Result<Duration, HistoryError> {
        let start = Instant::now();
        let ranges = history.get_ranges();
        let (Some(lowest), Some(highest)) = (ranges.first(), ranges.last()) else {
            return Ok(MAX_PAUSE);
        };
        self.scrub_pruned_seal(history)?;
        let files = history.get_records().list_files();
        files.iter().try_for_each(|file| file.reader.file.check_link())?;
        // With a random start, a server that restarts often still reads every height.
        let next_height = *self
            .next_height
            .get_or_insert_with(|| lowest.start() + generate_number() % (highest.end() - lowest.start() + 1));
        let is_in_pass = next_height <= *self.last_height.get_or_insert(*highest.end());
        let Some(range) = ranges.iter().find(|range| is_in_pass && *range.end() >= next_height) else {
            let pass_start =
                self.pass_start.map_or(start, |pass_start| start.max(pass_start + PASS_INTERVAL));
            *self = Self { next_height: Some(0), last_height: None, pass_start: Some(pass_start), ..*self };
            return Ok(pass_start - start);
        };
        let first = next_height.max(*range.start());
        let (chunk, layout) =
            (find_sealed_chunk(history, first..=*range.end())?, history.get_segment_layout());
        let mut last = (first + BATCH_SIZE - 1).min(*range.end());
        // The next batch may then start a sealed chunk.
        if let Some(heights) = layout.compute_chunk_heights(first)
            && history
                .get_sealed_segments()
                .overlaps(&(layout.compute_segment(first)..=layout.compute_segment(last)))
        {
            last = last.min(*heights.end());
        }
        let heights = chunk.map_or(first..=last, |(_, chunk)| chunk.get_heights());
        files.iter().try_for_each(|file| file.reader.evict_cached_records(heights.clone()))?;
        let (corrupt_record_count, height_count) =
            (history.get_corrupt_record_count(), heights.clone().count());
        let is_matching =
            chunk.map_or(Ok(false), |(_, chunk)| chunk.read_bytes(history).map(|bytes| bytes.is_some()))?;
        let valid_count =
            if is_matching { height_count } else { history.visit_range(first, height_count, |_| {})? };
        self.next_height = Some(first + (valid_count as u64).max(1));
        let is_intact = history.get_corrupt_record_count() == corrupt_record_count;
        if let Some((segment, _)) = chunk.filter(|_| is_intact && !is_matching && valid_count == height_count)
        {
            tracing::warn!(segment, ?heights, "valid records differ from their seal, which is fetched again");
            history.delete_seal(segment)?;
        }
        let stored_count: u64 = ranges.iter().map(|range| range.end() - range.start() + 1).sum();
        let interval = BATCH_INTERVAL.min(PASS_DURATION.mul_f64(BATCH_SIZE as f64 / stored_count as f64));
        let min_pause = match is_intact {
            true => interval * height_count.div_ceil(BATCH_SIZE as usize) as u32,
            false => REPAIR_INTERVAL,
        };
        Ok((start.elapsed() * PAUSE_FACTOR).clamp(min_pause, MAX_PAUSE))
    }

    /// The history records which of them are corrupt.
    fn scrub_pruned_seal(&mut self, history: &History) -> Result<(), HistoryError> {
        let pruned_count = history.get_segment_layout().compute_segment(history.get_first_retained_height());
        if pruned_count > 0 {
            let segment = self.next_pruned_segment.unwrap_or_else(generate_number) % pruned_count;
            self.next_pruned_segment = Some(segment + 1);
            for chunk in history.read_seal(segment)?.iter().flat_map(|seal| seal.iterate_chunks()) {
                history.read_file(SegmentFile::Variants { first_height: chunk.first_height })?;
            }
        }
        Ok(())
    }
}

fn generate_number() -> u64 {
    getrandom::u64().expect("the operating system supplies entropy")
}

/// Returns the chunk that starts with the stored `heights` and lies within them, and its segment, if that is sealed.
fn find_sealed_chunk(
    history: &History,
    heights: RangeInclusive<u64>,
) -> Result<Option<(u64, Chunk)>, HistoryError> {
    let segment = history.get_segment_layout().compute_segment(*heights.start());
    let chunk = history.read_seal(segment)?.and_then(|seal| seal.find_chunk(*heights.start()));
    let is_stored =
        |chunk: &Chunk| chunk.first_height == *heights.start() && chunk.get_heights().end() <= heights.end();
    Ok(chunk.filter(is_stored).map(|chunk| (segment, chunk)))
}
