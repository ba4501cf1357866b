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
    /// How many of the first entries were put back.
    ready_count: usize,
    /// How many of the last popped messages were never put back.
    restorable_count: usize,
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

    /// Puts back `messages`, the last popped ones, whose transmission was interrupted. It drops those that were put back
    /// before, and returns their number: a message that the peer refuses would otherwise block the queue for good.
    pub(super) fn restore_messages(&mut self, now: Instant, messages: Vec<Arc<[u8]>>) -> u64 {
        let dropped_count = messages.len().saturating_sub(self.restorable_count);
        for message in messages.into_iter().skip(dropped_count).rev() {
            self.push_message(now, message);
            self.entries.rotate_right(1);
            self.ready_count += 1;
        }
        dropped_count as u64
    }

    pub(super) fn pop_message(&mut self) -> Option<Arc<[u8]>> {
        let (_, message) = self.entries.pop_front()?;
        self.restorable_count =
            if self.ready_count > 0 { 0 } else { self.restorable_count.saturating_add(1) };
        self.ready_count = self.ready_count.saturating_sub(1);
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
