//! The poll that a validator completes before it signs (S8).
//!
//! `q` members of each current committee must answer a fresh nonce. That shows that the committee is still there, and
//! any `q` include a correct member that knows of each final height, decision and lock.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::context::Context;
use crate::timer::Timer;
use crate::types::bytes::Bytes;
use crate::types::committee::Committee;
use crate::types::identifiers::{ControlLogId, LogPosition, PeerId};
use crate::types::identity::PublicKeys;
use crate::types::message::{Lane, Message, PeerStatus};
use crate::types::statement::QuorumCertificate;

/// Covers the pipeline and the head of the control log.
pub(crate) const MAX_REPORTED_QUORUMS: usize = 8;
/// Polls back off, because on an overloaded cluster the repeats would crowd out the replies.
const MAX_INTERVAL_MULTIPLE: u32 = 4;

struct Reply {
    log_position: LogPosition,
    has_intact_journal: bool,
    quorums: Vec<QuorumCertificate>,
}

pub(crate) struct Recovery {
    nonce: Bytes<16>,
    replies: BTreeMap<PeerId, Reply>,
    /// The admitted peers that have been sent `nonce`.
    polled: BTreeSet<PeerId>,
    poll_at: Duration,
    poll_count: u32,
    stage: Stage,
}

/// Whom the next poll goes to. When all members start at once, handshakes are most of the work, so the first polls open
/// the one connection per pair that certification needs anyway.
#[derive(Clone, Copy)]
enum Stage {
    /// The half of the peers that follows this validator in cyclic order, on the Certification lane.
    Successors { duration: Duration },
    /// The peers that have not answered, on the Certification lane.
    Remaining { duration: Duration },
    /// Those and the contacts, on the Background lane, which a peer serves even if it does not admit this validator.
    Background,
}

impl Recovery {
    /// Each [`Stage`] on the Certification lane lasts `delay`. Zero skips them.
    pub fn new(context: &mut Context, delay: Duration) -> Self {
        Self {
            nonce: Bytes(context.rng.generate_array()),
            replies: BTreeMap::new(),
            polled: BTreeSet::new(),
            poll_at: context.now,
            poll_count: 0,
            stage: if delay.is_zero() { Stage::Background } else { Stage::Successors { duration: delay } },
        }
    }

    /// Polls those of `peers` that have not answered.
    pub fn poll_peers(&mut self, context: &mut Context, peers: impl IntoIterator<Item = PeerId>, lane: Lane) {
        let peers: Vec<PeerId> = peers.into_iter().filter(|peer| !self.replies.contains_key(peer)).collect();
        self.polled.extend(peers.iter().filter(|peer| context.admitted_peers.binary_search(peer).is_ok()));
        context.send_payload(peers, lane, Message::Poll { nonce: self.nonce }.encode().into());
    }

    /// Polls newly admitted peers, and at intervals all that have not answered, and the `contacts`.
    pub fn repeat_polls(&mut self, context: &mut Context, contacts: impl Iterator<Item = PeerId>) {
        let admitted = context.admitted_peers.clone();
        let interval = match self.stage {
            Stage::Successors { duration } | Stage::Remaining { duration } => duration,
            Stage::Background => {
                context.config.poll_interval * (self.poll_count + 1).min(MAX_INTERVAL_MULTIPLE)
            }
        };
        if context.poll_interval(Timer::Control, &mut self.poll_at, interval) {
            let peers = admitted.iter().copied();
            match self.stage {
                Stage::Successors { duration } => {
                    let own_index = admitted.partition_point(|peer| *peer < context.own_peer);
                    let successors = peers.cycle().skip(own_index).take(admitted.len().div_ceil(2));
                    self.poll_peers(context, successors, Lane::Certification);
                    self.stage = Stage::Remaining { duration };
                }
                Stage::Remaining { .. } => {
                    self.poll_peers(context, peers, Lane::Certification);
                    self.stage = Stage::Background;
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

    /// Returns whether `status` is the first answer of `peer` to this poll.
    pub fn is_expected(&self, peer: &PeerId, status: &PeerStatus) -> bool {
        status.nonce == self.nonce && !self.replies.contains_key(peer)
    }

    /// Records the expected `status` of an admitted `peer`.
    pub fn record_reply(&mut self, peer: PeerId, status: PeerStatus) {
        let PeerStatus { log_position, has_intact_journal, quorums, certificate, final_certificate, .. } =
            status;
        // A peer that is still replaying its log has certificates beyond it.
        let log_position = certificate
            .into_iter()
            .chain(final_certificate)
            .map(|certificate| LogPosition {
                log: ControlLogId::from_epoch(certificate.0.body.epoch),
                index: 0,
            })
            .fold(log_position, LogPosition::max);
        self.replies.insert(peer, Reply { log_position, has_intact_journal, quorums });
    }

    /// Returns whether a quorum of `committee`, with this validator, has answered.
    pub fn has_quorum(&self, committee: &Committee, own_keys: &PublicKeys) -> bool {
        let own_count = usize::from(committee.find_member(own_keys).is_some());
        self.iterate_replies(committee).count() + own_count >= committee.get_quorum()
    }

    /// Returns whether `f + 1` members of `committee` have answered from intact journals.
    pub fn has_intact_witnesses(&self, committee: &Committee) -> bool {
        self.iterate_replies(committee).filter(|reply| reply.has_intact_journal).count()
            >= committee.get_weak_quorum()
    }

    /// Returns whether a quorum of `committee`, with this validator, has reported no log beyond `head`. The only
    /// correct member that knows of a height may be the one that reports more, so such a reply does not count yet.
    pub fn has_level_quorum(&self, committee: &Committee, own_keys: &PublicKeys, head: LogPosition) -> bool {
        let own_count = usize::from(committee.find_member(own_keys).is_some());
        self.iterate_replies(committee).filter(|reply| reply.log_position <= head).count() + own_count
            >= committee.get_quorum()
    }

    /// Returns whether a member of `committee` has reported a log beyond `head`.
    pub fn is_log_behind(&self, committee: &Committee, head: LogPosition) -> bool {
        self.iterate_replies(committee).any(|reply| reply.log_position > head)
    }

    /// Returns each peer with the unverified vote quorums that it has reported.
    pub fn into_quorums(self) -> impl Iterator<Item = (PeerId, Vec<QuorumCertificate>)> {
        self.replies.into_iter().map(|(peer, reply)| (peer, reply.quorums))
    }

    fn iterate_replies(&self, committee: &Committee) -> impl Iterator<Item = &Reply> {
        committee.iterate_peers().filter_map(|peer| self.replies.get(&peer))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Effect;
    use crate::test_support::{Fixture, create_position};

    #[test]
    fn first_polls_open_one_certification_connection_per_pair() {
        let (fixture, delay) = (Fixture::new(7), Duration::from_secs(2));
        let mut polls = [(); 3].map(|()| Vec::new());
        for index in 0..7 {
            let mut context = fixture.create_context(index);
            let own_peer = context.own_peer;
            let peers = BTreeSet::from_iter(fixture.genesis.committee.iterate_peers());
            context.admitted_peers = peers.into_iter().filter(|peer| *peer != own_peer).collect();
            let mut recovery = Recovery::new(&mut context, delay);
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
    fn counts_each_member_once_and_needs_two_of_four_as_witnesses() {
        let fixture = Fixture::new(4);
        let (mut context, committee) = (fixture.create_context(0), &fixture.genesis.committee);
        let mut recovery = Recovery::new(&mut context, Duration::ZERO);
        let verdicts = [(1, true), (2, false), (3, true)].map(|(index, is_current)| {
            let status = PeerStatus {
                nonce: recovery.nonce,
                final_certificate: None,
                certificate: None,
                quorums: Vec::new(),
                log_position: create_position(u64::from(is_current), 0),
                has_intact_journal: is_current,
                sharings: Vec::new(),
            };
            assert!(recovery.is_expected(&fixture.get_peer(index), &status));
            recovery.record_reply(fixture.get_peer(index), status.clone());
            assert!(!recovery.is_expected(&fixture.get_peer(index), &status));
            [
                recovery.has_quorum(committee, &context.own_keys),
                recovery.has_intact_witnesses(committee),
                recovery.has_level_quorum(committee, &context.own_keys, create_position(0, 0)),
                recovery.has_level_quorum(committee, &context.own_keys, create_position(1, 0)),
            ]
        });
        assert_eq!(verdicts, [[false; 4], [true, false, false, true], [true, true, false, true]]);
    }
}
