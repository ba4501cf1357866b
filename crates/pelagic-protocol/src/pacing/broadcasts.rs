//! Sends a message to a few recipients at a time (B7). All validators send theirs at the same moment, and that many
//! packets and handshakes in one burst would delay a height.

use std::sync::Arc;
use std::time::Duration;

use pelagic_types::identifiers::PeerId;
use pelagic_types::message::Lane;

use super::Pace;

/// Each recipient with its payload.
type Messages = Vec<(PeerId, Arc<[u8]>)>;

struct Broadcast {
    messages: Messages,
    lane: Lane,
    due_at: Duration,
    /// The least time per recipient.
    spacing: Duration,
}

#[derive(Default)]
pub(crate) struct Broadcasts {
    pending: Vec<Broadcast>,
}

impl Broadcasts {
    pub fn push_messages(&mut self, now: Duration, messages: Messages, lane: Lane, spacing: Duration) {
        self.pending.push(Broadcast { messages, lane, due_at: now, spacing });
    }

    /// Returns a batch that is due. Each recipient gets its messages in order, since one may supersede another.
    pub fn poll_batch(&mut self, now: Duration, pace: &Pace) -> Option<(Messages, Lane)> {
        self.pending.retain(|broadcast| !broadcast.messages.is_empty());
        let due_index = self.pending.iter().position(|broadcast| broadcast.due_at <= now)?;
        let batch: Vec<PeerId> = self.pending[due_index]
            .messages
            .iter()
            .map(|(peer, _)| *peer)
            .take(pace.broadcast_batch_size)
            .collect();
        self.pending.iter_mut().enumerate().find_map(
            |(index, Broadcast { messages, lane, due_at, spacing })| {
                if index == due_index {
                    *due_at = now + pace.get_broadcast_interval().max(*spacing * batch.len() as u32);
                }
                let messages = Vec::from_iter(messages.extract_if(.., |(peer, _)| batch.contains(peer)));
                (!messages.is_empty()).then_some((messages, *lane))
            },
        )
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.pending.iter().map(|broadcast| broadcast.due_at).min()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use pelagic_types::config::Config;

    use super::*;

    #[test]
    fn spreads_messages_over_time_and_keeps_their_order_per_recipient() {
        let (mut broadcasts, mut pace) =
            (Broadcasts::default(), Pace::new(400, Duration::from_secs(8), &Config::default()));
        pace.set_plan(crate::pacing::Plan::new(819_200.0, 1));
        let peers = (0..160).map(|byte| PeerId([byte; 32]));
        for (peers, byte) in [(Vec::from_iter(peers.clone()), 1), (peers.rev().collect(), 2)] {
            let messages = peers.into_iter().map(|peer| (peer, [byte].into())).collect();
            broadcasts.push_messages(Duration::ZERO, messages, Lane::Background, Duration::ZERO);
        }
        let (mut received, mut sent_at) = (BTreeMap::<PeerId, Vec<u8>>::new(), Duration::ZERO);
        while let Some(now) = broadcasts.get_deadline() {
            while let Some((messages, _)) = broadcasts.poll_batch(now, &pace) {
                messages
                    .into_iter()
                    .for_each(|(peer, payload)| received.entry(peer).or_default().push(payload[0]));
                sent_at = now;
            }
        }
        assert_eq!(Vec::from_iter(received.into_values()), [[1, 2]; 160]);
        assert_eq!([sent_at, pace.compute_broadcast_duration(160)], [Duration::from_millis(1440); 2]);
    }
}
