//! Sends a message to a few recipients at a time (B7). All validators send theirs at the same moment, and that many
//! packets and handshakes in one burst would delay a height.

use std::sync::Arc;
use std::time::Duration;

use pelagic_types::identifiers::PeerId;
use pelagic_types::message::Lane;

use super::Pace;

struct Broadcast {
    recipients: Vec<PeerId>,
    lane: Lane,
    payload: Arc<[u8]>,
    due_at: Duration,
    /// The least time per recipient.
    spacing: Duration,
}

#[derive(Default)]
pub(crate) struct Broadcasts {
    pending: Vec<Broadcast>,
}

impl Broadcasts {
    pub fn push_message(
        &mut self,
        now: Duration,
        recipients: Vec<PeerId>,
        lane: Lane,
        payload: Arc<[u8]>,
        spacing: Duration,
    ) {
        self.pending.push(Broadcast { recipients, lane, payload, due_at: now, spacing });
    }

    /// Returns a batch that is due. Each recipient gets its messages in order, since one may supersede another.
    pub fn poll_batch(&mut self, now: Duration, pace: &Pace) -> Option<(Vec<PeerId>, Lane, Arc<[u8]>)> {
        self.pending.retain(|broadcast| !broadcast.recipients.is_empty());
        let due_index = self.pending.iter().position(|broadcast| broadcast.due_at <= now)?;
        let batch: Vec<PeerId> =
            self.pending[due_index].recipients.iter().copied().take(pace.broadcast_batch_size).collect();
        self.pending.iter_mut().enumerate().find_map(
            |(index, Broadcast { recipients, lane, payload, due_at, spacing })| {
                if index == due_index {
                    *due_at = now + pace.get_broadcast_interval().max(*spacing * batch.len() as u32);
                }
                let recipients: Vec<PeerId> =
                    recipients.extract_if(.., |peer| batch.contains(peer)).collect();
                (!recipients.is_empty()).then(|| (recipients, *lane, payload.clone()))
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
        broadcasts.push_message(
            Duration::ZERO,
            peers.clone().collect(),
            Lane::Background,
            [1].into(),
            Duration::ZERO,
        );
        broadcasts.push_message(
            Duration::ZERO,
            peers.rev().collect(),
            Lane::Background,
            [2].into(),
            Duration::ZERO,
        );
        let (mut received, mut sent_at) = (BTreeMap::<PeerId, Vec<u8>>::new(), Duration::ZERO);
        while let Some(now) = broadcasts.get_deadline() {
            while let Some((recipients, _, payload)) = broadcasts.poll_batch(now, &pace) {
                recipients.into_iter().for_each(|peer| received.entry(peer).or_default().push(payload[0]));
                sent_at = now;
            }
        }
        assert_eq!(Vec::from_iter(received.into_values()), [[1, 2]; 160]);
        assert_eq!([sent_at, pace.compute_broadcast_duration(160)], [Duration::from_millis(1440); 2]);
    }
}
