//! The outgoing messages of one peer.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

/// What one queued message costs against the queue limit, on top of its bytes.
const QUEUE_ENTRY_COST: usize = 64;

/// Outgoing messages, oldest first, with the time at which each was queued.
#[derive(Default)]
pub(super) struct MessageQueue {
    entries: VecDeque<(Instant, Arc<[u8]>)>,
    size: usize,
}

impl MessageQueue {
    pub(super) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub(super) fn get_size(&self) -> usize {
        self.size
    }

    pub(super) fn push_message(&mut self, now: Instant, message: Arc<[u8]>) {
        self.size += message.len() + QUEUE_ENTRY_COST;
        self.entries.push_back((now, message));
    }

    /// Puts back a message whose transmission was interrupted.
    pub(super) fn restore_message(&mut self, now: Instant, message: Arc<[u8]>) {
        self.push_message(now, message);
        self.entries.rotate_right(1);
    }

    pub(super) fn pop_message(&mut self) -> Option<Arc<[u8]>> {
        let (_, message) = self.entries.pop_front()?;
        self.size -= message.len() + QUEUE_ENTRY_COST;
        if self.entries.is_empty() {
            self.entries.shrink_to(4);
        }
        Some(message)
    }

    /// Drops the oldest messages until at most `size_limit` bytes or one message remain, and returns their number.
    pub(super) fn drop_excess(&mut self, size_limit: usize) -> u64 {
        self.drop_while(|queue| queue.size > size_limit && queue.entries.len() > 1)
    }

    /// Drops the messages that have waited for `timeout`, and returns their number.
    pub(super) fn drop_expired(&mut self, now: Instant, timeout: Duration) -> u64 {
        self.drop_while(|queue| queue.entries.front().is_some_and(|(queued, _)| *queued + timeout <= now))
    }

    fn drop_while(&mut self, condition: impl Fn(&Self) -> bool) -> u64 {
        let mut dropped_count = 0;
        while condition(self) && self.pop_message().is_some() {
            dropped_count += 1;
        }
        dropped_count
    }
}
