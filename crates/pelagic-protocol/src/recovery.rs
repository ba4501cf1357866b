//! Polls: the one that a validator must complete before it votes, and the heartbeat that repairs missed messages.
//!
//! # Invariants
//! - R1: a validator signs nothing until `q` members of every sitting committee have answered a fresh nonce, and it
//!   has tried to catch up with what they reported. It never votes at or below a height that it knows to be final.
//! - R2: it serves no `latest` until the highest certificate that they reported is final.
//!
//! # A restart of the whole committee
//! A poll opens a connection, so only one side of each pair should send the first. A validator polls the half of
//! its peers that follow it in identifier order, and each recovering peer that polls it. It polls the others once
//! the replies show that the committee kept running, or after a timeout (`journal/mass-restart.md`).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use pelagic_certificate::Certificate;

use crate::bytes::{Bytes, PeerId};
use crate::ceremony::MAX_CLAIMED_SHARINGS;
use crate::io::{Effect, Event};
use crate::message::{Message, Misbehavior, PeerStatus};
use crate::statement::{Slot, Statement};
use crate::validator::Validator;

const POLL_INTERVAL: Duration = Duration::from_millis(700);
/// Polls back off, because on an overloaded cluster the repeats would crowd out the replies.
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(3);
/// The first poll interval is this plus [`CONNECTION_TIME_PER_PEER`] per peer, since all pairs may have to connect.
const MIN_FIRST_POLL_INTERVAL: Duration = Duration::from_millis(100);
const CONNECTION_TIME_PER_PEER: Duration = Duration::from_micros(7500);
/// One in this many peers is a significant share of the replies.
const SIGNIFICANT_SHARE_DIVISOR: usize = 16;
/// Bounds how long ceremonies wait for the backlog of a stall.
const BACKLOG_TIMEOUT_PER_PEER: Duration = Duration::from_millis(8);
const BACKLOG_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// The interval while heights are timely, when a heartbeat has little to reveal.
const MAX_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(5);
const MAX_CONTACT_COUNT: usize = 32;
/// With `f` members silent, all of this many fail once in 81 retries.
const RETRY_SOURCE_COUNT: usize = 4;
const MAX_OUTSTANDING_HEARTBEATS: usize = 4;

pub(crate) struct Recovery {
    pub is_recovered: bool,
    /// Whether more than `f` peers restarted along with this validator.
    pub has_committee_restarted: bool,
    nonce: Bytes<16>,
    /// The log position and term that each peer has reported.
    replies: BTreeMap<PeerId, ((u64, u32), u64)>,
    poll_at: Duration,
    poll_count: u32,
    /// The size of `replies` when `poll_at` was set.
    previous_reply_count: usize,
    /// The peers that have been sent `nonce`.
    polled_peers: BTreeSet<PeerId>,
    /// The peers that have polled for their own recovery during this one.
    recovering_peers: BTreeSet<PeerId>,
    /// How many of `replies` came from other peers than those.
    running_peer_count: usize,
    /// After a restart that stalled the committee: the final height then, and until when ceremonies may wait.
    backlog: Option<(u64, Duration)>,
    /// Whether a peer reported a certificate while the group key was unknown.
    pub has_unverified_reports: bool,
    /// The height of the highest verified certificate reported.
    required_height: u64,
    published_height: Option<u64>,
    /// Connected peers outside the known committees, such as seeds.
    contacts: VecDeque<PeerId>,
    /// The peers that answered most recently.
    responders: VecDeque<PeerId>,
    heartbeats: VecDeque<(Bytes<16>, PeerId, Duration)>,
    pub heartbeat_at: Duration,
    last_heartbeat_at: Duration,
}

fn push_bounded<T: PartialEq>(queue: &mut VecDeque<T>, item: T, limit: usize) {
    queue.retain(|other| *other != item);
    queue.push_front(item);
    queue.truncate(limit);
}

impl Recovery {
    pub fn new(nonce: Bytes<16>, now: Duration) -> Self {
        Self {
            is_recovered: false,
            has_committee_restarted: false,
            nonce,
            replies: BTreeMap::new(),
            poll_at: now,
            poll_count: 0,
            previous_reply_count: 0,
            polled_peers: BTreeSet::new(),
            recovering_peers: BTreeSet::new(),
            running_peer_count: 0,
            backlog: None,
            has_unverified_reports: false,
            required_height: 0,
            published_height: None,
            contacts: VecDeque::new(),
            responders: VecDeque::new(),
            heartbeats: VecDeque::new(),
            heartbeat_at: now + HEARTBEAT_INTERVAL,
            last_heartbeat_at: now,
        }
    }

    fn clear_poll(&mut self) {
        (self.poll_count, self.previous_reply_count, self.running_peer_count) = (0, 0, 0);
        self.replies.clear();
        self.polled_peers.clear();
        self.recovering_peers.clear();
    }
}

impl Validator {
    pub(crate) fn restart_recovery(&mut self) {
        let recovery = &mut self.recovery;
        (recovery.is_recovered, recovery.nonce, recovery.poll_at) =
            (false, Bytes(self.rng.generate_array()), self.now);
        recovery.clear_poll();
    }

    pub(crate) fn add_contact(&mut self, peer: PeerId) {
        if !self.recovery.is_recovered && !self.admitted.contains_key(&peer) {
            push_bounded(&mut self.recovery.contacts, peer, MAX_CONTACT_COUNT);
            self.poll_peers(vec![peer]);
        }
    }

    /// Returns a peer to fetch from: usually one that has answered recently.
    pub(crate) fn choose_source(&mut self) -> Option<PeerId> {
        let (draw, responders) = (self.rng.generate_u64() as usize, &self.recovery.responders);
        if responders.is_empty() || draw.is_multiple_of(8) {
            self.choose_member()
        } else {
            Some(responders[draw / 8 % responders.len()])
        }
    }

    /// Returns the peers to ask for an object or for decisions: `preferred` or another one, and several for a retry.
    pub(crate) fn choose_sources(&mut self, preferred: Option<PeerId>, is_retry: bool) -> BTreeSet<PeerId> {
        let drawn_count = if is_retry { RETRY_SOURCE_COUNT } else { usize::from(preferred.is_none()) };
        (0..drawn_count).filter_map(|_| self.choose_source()).chain(preferred).collect()
    }

    fn choose_member(&mut self) -> Option<PeerId> {
        let (draw, committee) = (self.rng.generate_u64(), &self.epochs[&self.get_sitting_log()].committee);
        let index = (draw % u64::from(committee.get_size())) as u16;
        [index, (index + 1) % committee.get_size()]
            .map(|index| committee.get_peer(index))
            .into_iter()
            .find(|peer| *peer != self.own_peer)
    }

    pub(crate) fn handle_poll(&mut self, peer: PeerId, nonce: Bytes<16>, is_recovering: bool) {
        if is_recovering {
            // A heartbeat that waited for `peer` to restart measures no round trip.
            self.recovery.heartbeats.retain(|(_, target, _)| *target != peer);
        }
        if !self.recovery.is_recovered && self.admitted.contains_key(&peer) {
            self.recovery.recovering_peers.extend(is_recovering.then_some(peer));
            // The poll precedes the status, so that `peer` does not count this validator as running.
            if !self.recovery.polled_peers.contains(&peer) {
                self.poll_peers(vec![peer]);
            }
        }
        let highest_variant = self
            .heights
            .certificates
            .keys()
            .next_back()
            .and_then(|height| self.heights.get_first_variant(*height));
        let status = PeerStatus {
            nonce,
            final_certificate: self.heights.highest_final.as_ref().map(|certificate| certificate.encode()),
            certificate: highest_variant.map(Certificate::encode),
            log_position: self.control.get_position(),
            decision: self.control.last_decision.clone(),
            term: self.terms.term,
            term_proof: self.terms.proof.clone(),
            sharings: self.secrets.list_sharings(),
        };
        self.outbox.send_message([peer], Message::Status(Box::new(status)));
        if is_recovering && self.admitted.contains_key(&peer) {
            self.send_own_registration(peer);
        }
    }

    pub(crate) fn handle_status(&mut self, peer: PeerId, mut status: PeerStatus) -> Result<(), Misbehavior> {
        let heartbeats = &mut self.recovery.heartbeats;
        if let Some(position) =
            heartbeats.iter().position(|(nonce, target, _)| (*nonce, *target) == (status.nonce, peer))
        {
            let (_, _, sent_at) = heartbeats.remove(position).expect("`position` was found");
            self.terms.pace.record_round_trip(self.now - sent_at);
        } else if status.nonce != self.recovery.nonce {
            return Ok(());
        }
        self.recovery.has_unverified_reports |=
            self.anchor.is_none() && (status.final_certificate.is_some() || status.certificate.is_some());
        if let Some(encoded) = &status.final_certificate {
            self.handle_final(peer, encoded, None)?;
        }
        if let Some(encoded) = &status.certificate {
            self.handle_certificate(peer, encoded, false, None)?;
            let certificate = Certificate::decode(encoded)?;
            let is_higher =
                certificate.body.height > self.recovery.required_height.max(self.heights.final_height);
            if !self.recovery.is_recovered
                && is_higher
                && self.verify_certificate(peer, &certificate, None)?.is_some()
            {
                self.recovery.required_height = certificate.body.height;
            }
        }
        if let Some(decision) = status.decision {
            self.handle_decision(peer, decision)?;
        }
        self.control.record_claim(status.log_position, peer);
        if let Some(proof) =
            status.term_proof.filter(|proof| matches!(proof.statement, Statement::Demotion { .. }))
        {
            self.handle_aggregate(peer, proof)?;
        }
        push_bounded(&mut self.recovery.responders, peer, MAX_CONTACT_COUNT);
        if self.admitted.contains_key(&peer) {
            status.sharings.truncate(MAX_CLAIMED_SHARINGS);
            self.ceremonies.holders.insert(peer, status.sharings);
            if !self.recovery.is_recovered && status.nonce == self.recovery.nonce {
                let recovery = &mut self.recovery;
                let is_new = recovery.replies.insert(peer, (status.log_position, status.term)).is_none();
                recovery.running_peer_count +=
                    usize::from(is_new && !recovery.recovering_peers.contains(&peer));
            }
        }
        Ok(())
    }

    /// Returns whether a quorum of the committee of `log` has shown that it is still there.
    pub(crate) fn is_committee_confirmed(&self, log: u64) -> bool {
        let has_replied = |peer: &PeerId| *peer == self.own_peer || self.recovery.replies.contains_key(peer);
        let committee = &self.epochs[&log].committee;
        self.recovery.is_recovered
            || (self.recovery.replies.len() + 1 >= committee.get_quorum()
                && committee.iterate_peers().filter(has_replied).count() >= committee.get_quorum())
    }

    pub(crate) fn is_log_behind_poll(&self) -> bool {
        !self.recovery.is_recovered
            && self.find_credible_claim(|(position, _)| *position) > Some(self.control.get_position())
    }

    /// Returns the highest value that `f + 1` members of the current committee have reported at least.
    fn find_credible_claim<T: Ord + Copy>(&self, select: impl Fn(&((u64, u32), u64)) -> T) -> Option<T> {
        let committee = &self.get_current_epoch().committee;
        let mut claims: Vec<T> = committee
            .iterate_peers()
            .filter_map(|peer| self.recovery.replies.get(&peer))
            .map(select)
            .collect();
        claims.sort_unstable();
        claims.iter().rev().nth(committee.get_weak_quorum() - 1).copied()
    }

    pub(crate) fn advance_recovery(&mut self) {
        if self.recovery.is_recovered {
            return;
        }
        let highest_final = self.heights.get_highest_final_height();
        // A power loss can drop a receipt from every disk, and only recovered validators can sign it again.
        let is_current = (self.heights.final_height == highest_final || self.history.is_catch_up_failing())
            && self
                .heights
                .highest_final
                .as_ref()
                .is_none_or(|certificate| certificate.body.epoch < self.control.log)
            && !self.control.has_pending_decisions();
        if is_current
            && self.epochs.range(self.get_sitting_log()..).all(|(log, _)| self.is_committee_confirmed(*log))
            && !self.is_log_behind_poll()
        {
            return self.finish_recovery();
        }
        self.advance_poll();
    }

    fn advance_poll(&mut self) {
        let (recovery, peer_count) = (&mut self.recovery, self.admitted.len());
        let significant_count = peer_count.div_ceil(SIGNIFICANT_SHARE_DIVISOR);
        let first_interval = MIN_FIRST_POLL_INTERVAL + CONNECTION_TIME_PER_PEER * peer_count as u32;
        let mut peers = Vec::new();
        if recovery.poll_count == 0 {
            recovery.poll_count = 1;
            recovery.poll_at = self.now + first_interval;
            let following = self.admitted.range(self.own_peer..).chain(&self.admitted).map(|(peer, _)| *peer);
            peers.extend(following.filter(|peer| *peer != self.own_peer).take(peer_count / 2));
            peers.extend(&recovery.contacts);
        } else if recovery.running_peer_count >= significant_count {
            peers.extend(self.admitted.keys().filter(|peer| !recovery.polled_peers.contains(peer)));
        }
        if self.now >= recovery.poll_at {
            let previous_count =
                std::mem::replace(&mut recovery.previous_reply_count, recovery.replies.len());
            // While replies keep arriving, the others are under way.
            if recovery.replies.len() <= previous_count + significant_count {
                recovery.poll_count += 1;
                peers = self.admitted.keys().chain(&recovery.contacts).copied().collect();
            }
            let limit = if recovery.poll_count == 1 { first_interval } else { MAX_POLL_INTERVAL };
            recovery.poll_at = self.now + (POLL_INTERVAL * recovery.poll_count).min(limit);
        }
        self.schedule_control(self.recovery.poll_at - self.now);
        self.poll_peers(peers);
    }

    /// Sends the recovery poll to those of `peers` that have not answered it.
    fn poll_peers(&mut self, mut peers: Vec<PeerId>) {
        peers.retain(|peer| *peer != self.own_peer && !self.recovery.replies.contains_key(peer));
        self.recovery.polled_peers.extend(peers.iter().filter(|peer| self.admitted.contains_key(peer)));
        self.outbox.send_message(peers, Message::Poll { nonce: self.recovery.nonce, is_recovering: true });
    }

    /// Returns whether ceremonies and registrations must wait, because their `n^2` messages would delay the
    /// other members' recovery and the heights that the restart has stalled.
    pub(crate) fn is_draining_backlog(&mut self) -> bool {
        self.recovery.backlog.take_if(|(stalled_height, deadline)| {
            let (height, mut instances) = (self.heights.final_height, self.agreement.instances.iter());
            let is_drained = height > *stalled_height
                && !instances
                    .any(|(slot, instance)| matches!(slot, Slot::Block { .. }) && instance.is_active());
            let awaits_seal = self.genesis.schedule.compute_log(height + 1) > self.control.log;
            is_drained || awaits_seal || self.now >= *deadline
        });
        if let Some((_, deadline)) = self.recovery.backlog {
            self.schedule_control(BACKLOG_CHECK_INTERVAL.min(deadline - self.now));
        }
        self.recovery.backlog.is_some()
    }

    fn finish_recovery(&mut self) {
        self.enter_term(self.find_credible_claim(|(_, term)| *term).unwrap_or(0), None);
        self.recovery.is_recovered = true;
        // This validator is one of the `q` that replied, so its own certificates count as reported.
        let own_height = self.heights.certificates.keys().next_back().copied().unwrap_or(0);
        self.recovery.required_height =
            self.recovery.required_height.max(own_height).max(self.heights.get_highest_final_height());
        let has_stalled = self.recovery.recovering_peers.len() >= self.genesis.committee.get_weak_quorum();
        self.recovery.has_committee_restarted |= has_stalled;
        let deadline = self.now + BACKLOG_TIMEOUT_PER_PEER * self.admitted.len() as u32;
        self.recovery.backlog = has_stalled.then_some((self.heights.final_height, deadline));
        self.recovery.clear_poll();
        let has_certificates = self.recovery.required_height >= self.genesis.schedule.first_height;
        self.outbox.report_event(Event::Recovered { has_certificates });
        self.prune_instances();
        self.repeat_demotion();
        self.greet_collectors(self.get_sitting_log());
        self.resend_unfinished();
    }

    /// Tells the driver the highest height to serve, once R2 allows.
    pub(crate) fn publish_height(&mut self) {
        let (height, recovery) = (self.heights.final_height, &mut self.recovery);
        // At a handoff height, only the next committee can say whether a higher one is final.
        let is_next_committee_known = self.genesis.schedule.compute_log(height + 1) <= self.control.log;
        let may_serve = recovery.published_height.is_some()
            || (recovery.is_recovered && height >= recovery.required_height && is_next_committee_known);
        if may_serve && self.heights.get_last_final().is_some() && recovery.published_height < Some(height) {
            recovery.published_height = Some(height);
            self.outbox.push_effect(Effect::PublishHeight(height));
        }
    }

    pub(crate) fn advance_heartbeat(&mut self) {
        if self.now >= self.recovery.heartbeat_at {
            self.recovery.heartbeat_at =
                self.now + HEARTBEAT_INTERVAL / if self.terms.pace.needs_round_trips() { 4 } else { 1 };
            self.recovery.last_heartbeat_at = self.now;
            self.send_heartbeat();
            self.repeat_demotion();
            self.objects.evict_idle(self.now);
            self.agreement.answered_laggards.clear();
            self.muted.retain(|_, until| self.now < *until);
            self.schedule_control(Duration::ZERO);
        }
    }

    pub(crate) fn postpone_heartbeat(&mut self) {
        self.recovery.heartbeat_at =
            (self.now + HEARTBEAT_INTERVAL).min(self.recovery.last_heartbeat_at + MAX_HEARTBEAT_INTERVAL);
    }

    /// Polls one random member, which measures a round trip and reveals missed results.
    pub(crate) fn send_heartbeat(&mut self) {
        if let Some(peer) = self.choose_member() {
            let nonce = Bytes(self.rng.generate_array());
            push_bounded(&mut self.recovery.heartbeats, (nonce, peer, self.now), MAX_OUTSTANDING_HEARTBEATS);
            self.outbox.send_message([peer], Message::Poll { nonce, is_recovering: false });
        }
    }
}
