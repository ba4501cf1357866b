//! Which nodes know that datagrams are lost, and so send second copies. See `docs/transport.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::packet::Packet;

/// For this long after it has noticed a loss, a node reports it to the recipients of its datagrams.
const REPORT_DURATION: Duration = Duration::from_secs(10);
const LOSS_LIFETIME: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct LossDetectors {
    /// The sender and the recipient of each lost datagram that no other has followed.
    gaps: BTreeSet<(usize, usize)>,
    /// By node, until when it reports a loss.
    report_ends: BTreeMap<usize, Duration>,
    /// By node, until when it knows of a loss, by itself or from a report.
    loss_ends: BTreeMap<usize, Duration>,
}

impl LossDetectors {
    /// Records that a path, a queue or the recipient has dropped `packet`.
    pub fn record_drop(&mut self, packet: &Packet) {
        self.gaps.extend(packet.is_datagram().then_some((packet.sender, packet.recipient)));
    }

    pub fn record_arrival(&mut self, now: Duration, packet: &Packet) {
        if !packet.is_datagram() {
            return;
        }
        let has_gap = self.gaps.remove(&(packet.sender, packet.recipient));
        if has_gap {
            self.report_ends.insert(packet.recipient, now + REPORT_DURATION);
        }
        if has_gap || self.report_ends.get(&packet.sender).is_some_and(|end| now < *end) {
            self.loss_ends.insert(packet.recipient, now + LOSS_LIFETIME);
        }
    }

    pub fn has_recent_loss(&self, now: Duration, index: usize) -> bool {
        self.loss_ends.get(&index).is_some_and(|end| now < *end)
    }

    pub fn reset_node(&mut self, index: usize) {
        self.gaps.retain(|(sender, recipient)| *sender != index && *recipient != index);
        self.report_ends.remove(&index);
        self.loss_ends.remove(&index);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hardware::packet::Content;

    #[test]
    fn recipient_notices_a_loss_at_the_next_datagram_and_tells_only_its_own_recipients() {
        let (mut detectors, now) = (LossDetectors::default(), Duration::ZERO);
        let build_probe =
            |sender, recipient| Packet { sender, recipient, content: Content::Probe { sent_at: now } };
        detectors.record_drop(&build_probe(0, 1));
        assert!(!detectors.has_recent_loss(now, 1));
        (0..3).for_each(|sender| detectors.record_arrival(now, &build_probe(sender, sender + 1)));
        assert_eq!(
            [0, 1, 2, 3].map(|index| detectors.has_recent_loss(now, index)),
            [false, true, true, false]
        );
        assert!(!detectors.has_recent_loss(LOSS_LIFETIME, 1));
    }
}
