//! Staggers a collector's broadcasts, so that surplus signatures do not compete with those that it needs.
//!
//! On a local network a step takes time in proportion to its participants, who share the collector's link and often
//! processors and disks. A sign request or certificate therefore goes to a quorum and a margin first. The *standbys*
//! get it after a delay, or with the next result (`journal/certification-path.md`). This affects liveness only.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::bytes::PeerId;
use crate::message::Message;
use crate::statement::{Multisignature, Slot, contains_index};
use crate::validator::Validator;

/// How long a step runs without the standbys. Two such delays are shorter than any step timeout.
const STANDBY_DELAY: Duration = Duration::from_millis(60);
/// One in this many of the members beyond the quorum takes part from the start.
const MARGIN_DIVISOR: usize = 8;
/// The heights without standbys after a step that outlasted [`STANDBY_DELAY`].
const BACKOFF_HEIGHT_COUNT: u64 = 4;

#[derive(Default)]
pub(crate) struct Standbys {
    /// The height to which `peers` applies.
    height: u64,
    peers: BTreeSet<PeerId>,
    /// The message that `peers` have not received, and its deadline.
    delayed: Option<(Duration, Message)>,
    /// The lowest height that may have standbys.
    next_height: u64,
}

impl Standbys {
    pub fn get_deadline(&self) -> Option<Duration> {
        self.delayed.as_ref().map(|(deadline, _)| *deadline)
    }
}

impl Validator {
    /// Chooses the standbys for the block of the vote `quorum`, if it is the lowest height in flight and the term is
    /// steady. Members that have not voted, or have sent invalid signatures, are the first to stand by.
    pub(crate) fn choose_standbys(&mut self, quorum: &Multisignature) {
        self.release_standbys();
        let Some((Slot::Block { height, .. }, 0, _)) = quorum.get_vote() else { return };
        if height != self.heights.final_height + 1
            || height < self.standbys.next_height
            || !self.terms.is_steady()
        {
            return;
        }
        let epoch = &self.epochs[&self.genesis.schedule.compute_log(height)];
        let (size, threshold) = (usize::from(epoch.committee.get_size()), epoch.committee.get_quorum());
        let mut indices: Vec<u16> = self.terms.iterate_order(height, size).collect();
        indices.sort_by_key(|index| {
            let is_peer = Some(*index) != epoch.own_index;
            (is_peer, epoch.quarantined.contains(index), !contains_index(&quorum.bitmap, *index))
        });
        let standbys = &indices[threshold + (size - threshold).div_ceil(MARGIN_DIVISOR)..];
        let peers = standbys.iter().map(|index| epoch.committee.get_peer(*index)).collect();
        self.standbys = Standbys { height, peers, delayed: None, next_height: height + 1 };
    }

    /// Sends `message`, a sign request or result for `height`, to `recipients`; to the standbys perhaps later.
    pub(crate) fn broadcast_step(
        &mut self,
        height: Option<u64>,
        mut recipients: Vec<PeerId>,
        message: Message,
    ) {
        let standbys = &mut self.standbys;
        if height != Some(standbys.height)
            || standbys.peers.is_empty()
            || matches!(message, Message::Final { .. })
        {
            self.release_standbys();
        } else {
            recipients.retain(|peer| !standbys.peers.contains(peer));
            // A certificate supersedes the sign request.
            standbys.delayed = Some((self.now + STANDBY_DELAY, message.clone()));
        }
        self.outbox.send_message(recipients, message);
    }

    pub(crate) fn handle_standby_timeout(&mut self) {
        self.standbys.next_height += BACKOFF_HEIGHT_COUNT;
        self.release_standbys();
    }

    fn release_standbys(&mut self) {
        let peers = std::mem::take(&mut self.standbys.peers);
        if let Some((_, message)) = self.standbys.delayed.take() {
            self.outbox.send_message(peers, message);
        }
    }
}
