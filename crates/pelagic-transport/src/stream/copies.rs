//! Recognizes a message of which a connection still has to deliver an earlier copy (T6).

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hasher};
use std::io;

/// A retry covers a few heights, with a few messages each.
const MAX_ENTRY_COUNT: usize = 32;

/// The latest messages written to one connection.
#[derive(Default)]
pub(super) struct CopyFilter {
    /// The hash of each, and the offset in the stream at which it starts.
    entries: VecDeque<(u64, u64)>,
}

impl CopyFilter {
    /// Returns whether `message` must be written at `offset`, the end of the stream. Only a copy causes a call of
    /// `count_unacknowledged`, which returns how many of the stream's last bytes the peer has not acknowledged.
    pub(super) fn admit_message(
        &mut self,
        message: &[u8],
        offset: u64,
        count_unacknowledged: impl FnOnce() -> io::Result<u64>,
    ) -> io::Result<bool> {
        let mut hasher = DefaultHasher::new();
        hasher.write(message);
        let hash = hasher.finish();
        if let Some((_, earlier_offset)) = self.entries.iter().rfind(|entry| entry.0 == hash)
            && earlier_offset + message.len() as u64 + count_unacknowledged()? > offset
        {
            return Ok(false);
        }
        if self.entries.len() == MAX_ENTRY_COUNT {
            self.entries.pop_front();
        }
        self.entries.push_back((hash, offset));
        Ok(true)
    }
}
