//! Sends the poll that a validator completes before it signs (S8).

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pelagic_safety::RecoveryPoll;
use pelagic_types::identifiers::{LogPosition, PeerId};
use pelagic_types::message::{Lane, Message, PeerStatus};

use crate::context::Context;
use crate::timer::Timer;

/// Polls back off, because on an overloaded cluster the repeats would crowd out the replies.
const MAX_INTERVAL_MULTIPLE: u32 = 4;
/// A stage continues while one in this many peers has replied within half of its duration.
const PROGRESS_DIVISOR: usize = 16;
/// How often [`Stage::Remaining`] is repeated at most.
const MAX_REPETITION_COUNT: u32 = 5;
/// It is repeated if more than one in this many peers has answered, and so admits this validator.
const ADMISSION_DIVISOR: usize = 16;

pub(crate) struct Recovery {
    poll: RecoveryPoll,
    /// The admitted peers that have been sent `nonce`.
    polled: BTreeSet<PeerId>,
    /// The time of each peer's first reply.
    replied_at: BTreeMap<PeerId, Duration>,
    poll_at: Duration,
    poll_count: u32,
    repetition_count: u32,
    /// Whether a peer has replied that it is ready.
    has_ready_peer: bool,
    stage: Stage,
}

/// Whom the next poll goes to. When all members start at once, handshakes are most of the work, so the first polls open
/// few more connections than a quorum needs, and each from one side only.
#[derive(Clone, Copy)]
enum Stage {
    /// The 3/8 of the peers that follow this validator in cyclic order, on the Certification lane. As many connect to it.
    Successors { duration: Duration },
    /// The peers that have not answered, on the Certification lane.
    Remaining { duration: Duration },
    /// Those and the contacts, on the Background lane, which a peer serves even if it does not admit this validator.
    Background,
}

impl Recovery {
    pub fn new(context: &mut Context) -> Self {
        let duration =
            context.config.connection_delay_per_member * context.get_certifying_committee().get_size().into();
        Self {
            poll: RecoveryPoll::new(context.get_rng()),
            polled: BTreeSet::new(),
            replied_at: BTreeMap::new(),
            poll_at: context.now,
            poll_count: 0,
            repetition_count: 0,
            has_ready_peer: false,
            stage: Stage::Successors { duration },
        }
    }

    /// Starts a poll with a new nonce. It goes at once to the peers to which connections are already open: those of
    /// the `previous` poll, or all if that has ended.
    pub fn restart(context: &mut Context, previous: Option<Self>) -> Self {
        let peers = previous
            .map_or_else(|| context.admitted_peers.to_vec(), |previous| Vec::from_iter(previous.polled));
        let mut recovery = Self::new(context);
        recovery.poll_peers(context, peers, Lane::Certification);
        recovery
    }

    /// Polls those of `peers` that have not answered.
    pub fn poll_peers(&mut self, context: &mut Context, peers: impl IntoIterator<Item = PeerId>, lane: Lane) {
        let peers: Vec<PeerId> = peers.into_iter().filter(|peer| self.poll.awaits_peer(peer)).collect();
        self.polled.extend(peers.iter().filter(|peer| context.admitted_peers.binary_search(peer).is_ok()));
        context.send_payload(peers, lane, Message::Poll { nonce: self.poll.get_nonce() }.encode().into());
    }

    /// Polls newly admitted peers, and at intervals all that have not answered, and the `contacts`.
    pub fn repeat_polls(&mut self, context: &mut Context, contacts: impl Iterator<Item = PeerId>) {
        let admitted = context.admitted_peers.clone();
        let interval = match self.stage {
            Stage::Successors { duration } | Stage::Remaining { duration } => duration,
            Stage::Background => {
                let duration = context.config.connection_delay_per_member * admitted.len() as u32;
                let multiple = (self.poll_count + 1).min(MAX_INTERVAL_MULTIPLE);
                context.config.poll_interval.max(duration) * multiple
            }
        };
        if context.poll_interval(Timer::Control, &mut self.poll_at, interval) {
            // The transport dials in this order. So no peer gets all first handshakes, and few pairs dial each other at once.
            let own_index = admitted.partition_point(|peer| *peer < context.own_peer);
            let peers = admitted[own_index..].iter().chain(&admitted[..own_index]).copied();
            match self.stage {
                Stage::Successors { duration } => {
                    let successors = peers.take((admitted.len() * 3).div_ceil(8));
                    self.poll_peers(context, successors, Lane::Certification);
                    self.stage = Stage::Remaining { duration };
                }
                Stage::Remaining { .. } => {
                    self.poll_peers(context, peers, Lane::Certification);
                    let answer_count = admitted.iter().filter(|peer| !self.poll.awaits_peer(peer)).count();
                    match (self.has_ready_peer && self.repetition_count == 0
                        || answer_count > admitted.len() / ADMISSION_DIVISOR)
                        && self.repetition_count < MAX_REPETITION_COUNT
                    {
                        true => self.repetition_count += 1,
                        false => self.stage = Stage::Background,
                    }
                }
                Stage::Background => {
                    self.poll_peers(context, peers.chain(contacts), Lane::Background);
                    self.poll_count += 1;
                }
            }
        } else if self.poll_count > 0 {
            let unpolled: Vec<PeerId> =
                admitted.iter().copied().filter(|peer| !self.polled.contains(peer)).collect();
            self.poll_peers(context, unpolled, Lane::Background);
        }
    }

    /// Returns whether the first stages, which open the connections, are still running.
    pub fn is_connecting(&self) -> bool {
        !matches!(self.stage, Stage::Background)
    }

    pub fn get_poll(&self) -> &RecoveryPoll {
        &self.poll
    }

    /// See [`RecoveryPoll::await_peers_beyond`].
    pub fn await_peers_beyond(&mut self, head: LogPosition) {
        self.poll.await_peers_beyond(head);
    }

    /// Postpones [`Stage::Remaining`] while replies keep arriving: its handshakes would only join their queue. A ready peer
    /// starts that stage at once, since it shows that the others are not starting too, and so will not connect.
    pub fn record_reply(&mut self, context: &Context, peer: PeerId, status: PeerStatus) {
        if let (Stage::Remaining { duration }, Entry::Vacant(entry)) =
            (self.stage, self.replied_at.entry(peer))
        {
            entry.insert(context.now);
            let recent_times = self.replied_at.values().filter(|time| **time + duration / 2 > context.now);
            self.has_ready_peer |= status.inventory.is_ready;
            if self.has_ready_peer && self.repetition_count == 0 {
                self.poll_at = context.now;
            } else if recent_times.count() > context.admitted_peers.len() / PROGRESS_DIVISOR {
                self.poll_at = self.poll_at.max(context.now + duration / 2);
            }
        }
        self.poll.record_reply(peer, status);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Effect;
    use crate::test_support::Fixture;

    #[test]
    fn only_first_replies_postpone_the_poll_of_the_remaining_peers() {
        let fixture = Fixture::new(17);
        for (senders, expected_counts) in [([1, 2], [0, 14]), ([1, 1], [15, 0])] {
            let mut context = fixture.create_context(0);
            let (mut recovery, duration) =
                (Recovery::new(&mut context), context.config.connection_delay_per_member * 17);
            let count_polls = |recovery: &mut Recovery, context: &mut Context| {
                recovery.repeat_polls(context, std::iter::empty());
                let Some(Effect::Send { recipients, .. }) = context.poll_effect() else { return 0 };
                recipients.len()
            };
            assert_eq!(count_polls(&mut recovery, &mut context), 6);
            context.now += duration;
            for sender in senders {
                let status = PeerStatus::new(recovery.poll.get_nonce(), Default::default());
                recovery.record_reply(&context, fixture.get_peer(sender), status);
            }
            assert_eq!(count_polls(&mut recovery, &mut context), expected_counts[0]);
            context.now += duration / 2;
            assert_eq!(count_polls(&mut recovery, &mut context), expected_counts[1]);
        }
    }

    #[test]
    fn reply_of_a_ready_peer_starts_one_poll_of_the_remaining_peers() {
        let fixture = Fixture::new(49);
        let mut context = fixture.create_context(0);
        let mut recovery = Recovery::new(&mut context);
        let counts = [(1, false), (2, false), (3, true), (4, true)].map(|(sender, is_ready)| {
            let mut status = PeerStatus::new(recovery.poll.get_nonce(), Default::default());
            status.inventory.is_ready = is_ready;
            recovery.record_reply(&context, fixture.get_peer(sender), status);
            recovery.repeat_polls(&mut context, std::iter::empty());
            let Some(Effect::Send { recipients, .. }) = context.poll_effect() else { return 0 };
            recipients.len()
        });
        assert_eq!((counts, recovery.is_connecting()), ([18, 0, 45, 0], true));
    }

    #[test]
    fn first_polls_open_one_certification_connection_per_pair() {
        let (fixture, delay) = (Fixture::new(7), Duration::from_secs(2));
        let mut polls = [(); 3].map(|()| Vec::new());
        for index in 0..7 {
            let mut context = fixture.create_context(index);
            let own_peer = context.own_peer;
            let mut recovery = Recovery::new(&mut context);
            for stage_polls in &mut polls {
                recovery.repeat_polls(&mut context, std::iter::empty());
                while let Some(Effect::Send { recipients, lane, .. }) = context.poll_effect() {
                    stage_polls
                        .extend(recipients.into_iter().map(|peer| (lane, BTreeSet::from([own_peer, peer]))));
                }
                context.now += delay;
            }
        }
        let expected = [(Lane::Certification, 21), (Lane::Certification, 42), (Lane::Background, 42)];
        for (stage_polls, (expected_lane, expected_count)) in polls.iter().zip(expected) {
            assert!(stage_polls.iter().all(|(lane, _)| *lane == expected_lane));
            let pair_count = BTreeSet::from_iter(stage_polls.iter().map(|(_, pair)| pair)).len();
            assert_eq!((stage_polls.len(), pair_count), (expected_count, 21));
        }
    }

    #[test]
    fn restart_polls_the_connected_peers_on_the_certification_lane() {
        let mut context = Fixture::new(7).create_context(0);
        let (mut previous, peers) = (Recovery::new(&mut context), context.admitted_peers.to_vec());
        previous.poll_peers(&mut context, [peers[0]], Lane::Background);
        context.poll_effect();
        for (previous, expected) in [(Some(previous), &peers[..1]), (None, &peers[..])] {
            Recovery::restart(&mut context, previous);
            let Some(Effect::Send { recipients, lane, .. }) = context.poll_effect() else {
                panic!("no poll was sent")
            };
            assert_eq!((&recipients[..], lane), (expected, Lane::Certification));
        }
    }

    #[test]
    fn admitted_validator_postpones_the_background_lane() {
        let mut context = Fixture::new(4).create_context(0);
        let mut recovery = Recovery::new(&mut context);
        let status = PeerStatus::new(recovery.poll.get_nonce(), Default::default());
        recovery.poll.record_reply(context.admitted_peers[0], status);
        let background_index = (0..20).position(|_| {
            context.now += Duration::from_secs(10);
            recovery.repeat_polls(&mut context, std::iter::empty());
            matches!(context.poll_effect(), Some(Effect::Send { lane: Lane::Background, .. }))
        });
        assert_eq!(background_index, Some(7));
    }
}
