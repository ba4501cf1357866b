//! Sends a message to a few recipients at a time (B7). All validators send theirs at the same moment, and that many
//! packets and handshakes in one burst would delay a height.

use std::sync::Arc;
use std::time::Duration;

use super::Pace;
use crate::types::identifiers::PeerId;
use crate::types::message::Lane;

struct Broadcast {
    recipients: Vec<PeerId>,
    lane: Lane,
    payload: Arc<[u8]>,
    due_at: Duration,
}

#[derive(Default)]
pub(crate) struct Broadcasts {
    pending: Vec<Broadcast>,
}

impl Broadcasts {
    pub fn push_message(&mut self, now: Duration, recipients: Vec<PeerId>, lane: Lane, payload: Arc<[u8]>) {
        self.pending.push(Broadcast { recipients, lane, payload, due_at: now });
    }

    /// Returns a batch that is due.
    pub fn poll_batch(&mut self, now: Duration, pace: &Pace) -> Option<(Vec<PeerId>, Lane, Arc<[u8]>)> {
        let Broadcast { recipients, lane, payload, due_at } =
            self.pending.iter_mut().find(|broadcast| broadcast.due_at <= now)?;
        *due_at = now + pace.get_broadcast_interval();
        let batch = (
            recipients.drain(..recipients.len().min(pace.broadcast_batch_size)).collect(),
            *lane,
            payload.clone(),
        );
        self.pending.retain(|broadcast| !broadcast.recipients.is_empty());
        Some(batch)
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.pending.iter().map(|broadcast| broadcast.due_at).min()
    }
}
