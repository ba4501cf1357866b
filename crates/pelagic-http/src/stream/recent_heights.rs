//! The latest heights of a broadcast thread, each encoded at most once per framing.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use bytes::Bytes;
use pelagic_history::{History, HistoryError};

use super::framing::Framing;
use crate::batch::{Batch, Encoding, RecordScope, write_certificate};

/// How long a height is kept, so that a client that reconnects needs no read from storage.
const RETENTION_MS: u64 = 10_000;
/// Bounds the time of one read. After a larger step, subscribers catch up through the request threads.
const MAX_READ_COUNT: u64 = 64;

#[derive(Default)]
pub(super) struct RecentHeights {
    first_height: u64,
    entries: VecDeque<Entry>,
}

struct Entry {
    arrival_ms: u64,
    certificate: Bytes,
    /// By [`Framing`]; empty until a subscriber needs it.
    frames: [Vec<u8>; 2],
}

impl RecentHeights {
    /// Adds the stored heights up to `final_height`, once they are durable (A1).
    pub(super) fn extend_to(
        &mut self,
        history: &History,
        final_height: u64,
        now_ms: u64,
    ) -> Result<(), HistoryError> {
        while self.entries.pop_front_if(|entry| entry.arrival_ms + RETENTION_MS < now_ms).is_some() {
            self.first_height += 1;
        }
        let Some(stored) = history.find_range(final_height) else { return Ok(()) };
        let next_height = self.first_height.saturating_add(self.entries.len() as u64);
        let from = final_height.saturating_sub(MAX_READ_COUNT - 1).max(*stored.start()).max(next_height);
        if from > final_height {
            return Ok(());
        }
        if history.needs_sync(&(from..=final_height)) {
            history.sync()?;
        }
        let batch = Batch::read(history, from..=final_height, Encoding::Binary, RecordScope::All)?;
        if from > next_height {
            *self = Self { first_height: from, entries: VecDeque::new() };
        }
        self.entries.extend((from..=final_height).map_while(|height| {
            let certificate = batch.share_slice(batch.get_slice(height, 1)?.0);
            Some(Entry { arrival_ms: now_ms, certificate, frames: Default::default() })
        }));
        Ok(())
    }

    /// Appends the frames of the first of `heights`, as far as they are kept and fit one write. Returns their count.
    pub(super) fn write_frames(
        &mut self,
        history: &History,
        framing: Framing,
        heights: RangeInclusive<u64>,
        output: &mut Vec<u8>,
    ) -> u64 {
        let mut count = 0;
        for height in heights.take(framing.get_max_batch_size() as usize) {
            let index = height.checked_sub(self.first_height).and_then(|index| usize::try_from(index).ok());
            let Some(entry) = index.and_then(|index| self.entries.get_mut(index)) else { break };
            let frame = &mut entry.frames[framing as usize];
            if frame.is_empty() {
                write_certificate(
                    framing.get_encoding(),
                    height,
                    &entry.certificate,
                    history.get_anchor(),
                    frame,
                );
            }
            output.extend_from_slice(frame);
            count += 1;
        }
        count
    }
}
