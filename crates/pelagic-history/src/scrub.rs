//! Reads every record again and again, so that damage is found while other servers still have the certificate.

use std::time::{Duration, Instant};

use crate::{History, HistoryError};

/// The pause between calls of [`History::reread_missing_records`].
pub const REREAD_INTERVAL: Duration = Duration::from_secs(1);
const BATCH_SIZE: u64 = 256;
/// The shortest pause after a batch. A pass over a year of 500 ms rounds takes 17 hours.
const BATCH_INTERVAL: Duration = Duration::from_millis(250);
/// The same after a batch with a corrupt record. A validator signs no receipt while its newest epoch has a hole, so each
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
}

impl Scrubber {
    /// Reads the next batch of `history` from the disk, which applies H2 to it. Returns the pause before the next call.
    pub fn scrub_records(&mut self, history: &History) -> Result<Duration, HistoryError> {
        let start = Instant::now();
        let ranges = history.get_ranges();
        let (Some(segment), Some(lowest), Some(highest)) =
            (history.get_segment(), ranges.first(), ranges.last())
        else {
            return Ok(MAX_PAUSE);
        };
        segment.file.check_link()?;
        // With a random start, a server that restarts often still reads every height.
        let next_height = *self.next_height.get_or_insert_with(|| {
            let random_number = getrandom::u64().expect("the operating system supplies entropy");
            lowest.start() + random_number % (highest.end() - lowest.start() + 1)
        });
        let is_in_pass = next_height <= *self.last_height.get_or_insert(*highest.end());
        let Some(range) = ranges.iter().find(|range| is_in_pass && *range.end() >= next_height) else {
            let pass_start =
                self.pass_start.map_or(start, |pass_start| start.max(pass_start + PASS_INTERVAL));
            *self = Self { next_height: Some(0), last_height: None, pass_start: Some(pass_start) };
            return Ok(pass_start - start);
        };
        let first = next_height.max(*range.start());
        let last = (first + BATCH_SIZE - 1).min(*range.end());
        segment.evict_cached_records(first..=last)?;
        let corrupt_record_count = history.get_corrupt_record_count();
        let valid_count = history.visit_range(first, (first..=last).count(), |_| {})?;
        self.next_height = Some(first + (valid_count as u64).max(1));
        let is_intact = history.get_corrupt_record_count() == corrupt_record_count;
        let min_pause = if is_intact { BATCH_INTERVAL } else { REPAIR_INTERVAL };
        Ok((start.elapsed() * PAUSE_FACTOR).clamp(min_pause, MAX_PAUSE))
    }
}
