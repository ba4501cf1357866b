//! Encodes certificates as server-sent events.

use std::ops::RangeInclusive;

use bytes::Bytes;
use pelagic_history::{History, HistoryError};

use crate::response::write_certificate_json;

/// A comment, which clients ignore.
pub(super) const HEARTBEAT: &[u8] = b":\n\n";

/// The most events in one write, which then fits an empty send buffer.
pub(super) const MAX_BATCH_SIZE: u64 = 16;

/// The events of consecutive heights, in one buffer.
#[derive(Default)]
pub(super) struct EventBatch {
    first_height: u64,
    /// The offset in `bytes` of each height's event.
    offsets: Vec<usize>,
    bytes: Bytes,
}

impl EventBatch {
    /// Encodes `heights`, up to the first one that is missing.
    pub(super) fn read(history: &History, heights: RangeInclusive<u64>) -> Result<Self, HistoryError> {
        let first_height = *heights.start();
        let (mut offsets, mut bytes) = (Vec::new(), Vec::new());
        history.visit_range(first_height, heights.count(), |encoded| {
            let height = first_height + offsets.len() as u64;
            offsets.push(bytes.len());
            bytes.extend_from_slice(format!("id: {height}\ndata: ").as_bytes());
            write_certificate_json(encoded, history.get_anchor(), &mut bytes);
            bytes.extend_from_slice(b"\n\n");
        })?;
        Ok(Self { first_height, offsets, bytes: bytes.into() })
    }

    /// Returns the events from `height` on, and their count, if the batch has that height.
    pub(super) fn get_events(&self, height: u64) -> Option<(&[u8], u64)> {
        let index = usize::try_from(height.checked_sub(self.first_height)?).ok()?;
        Some((&self.bytes[*self.offsets.get(index)?..], (self.offsets.len() - index) as u64))
    }

    /// Returns a shared handle to `events`, which is part of this batch.
    pub(super) fn share_events(&self, events: &[u8]) -> Bytes {
        self.bytes.slice_ref(events)
    }
}
