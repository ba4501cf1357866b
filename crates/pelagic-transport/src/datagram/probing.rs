//! The endpoint's probes and its other control messages: which paths work, and which peers answer.

use std::time::Duration;

use pelagic_types::identifiers::PeerId;
use tokio::time::Instant;

use super::budget::Reaction;
use super::control::Control;
use super::endpoint::Endpoint;
use super::link::{Link, StreamState};
use super::path::{COMPARISON_INTERVAL, Medium};
use super::sweep::PROBES_PER_FAILURE;
use crate::TransportEvent;

/// A later answer is from a process that was paused, and says nothing about a queue.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(10);
/// The least time between two reports of a silent peer that this validator sends, and between two that it heeds from one
/// sender. The latter is shorter, so that jitter discards none. `f` peers thus add at most `f` probes in that time.
const REPORT_INTERVALS: (Duration, Duration) = (Duration::from_secs(15), Duration::from_secs(12));
/// The idle streams that one tick opens once only streams work: those of 1,000 members in 2 s.
const OUTAGE_OPENING_COUNT: usize = 128;
/// The idle streams that a search for restarted peers opens per tick of the sweep.
const SEARCH_OPENING_COUNT: usize = 4;
/// The streams that one tick probes during an outage, until one answers.
const OUTAGE_TEST_COUNT: usize = 4;
/// Paths fail together, so each one on which only the stream answers pays for opening this many to silent peers.
const OPENINGS_PER_FAILURE: usize = 4;
/// A silent peer is reported, and probed outside its turn, at most once in this time per peer. It may only be slow, and gets the probes of all.
const SILENT_INTERVAL_PER_PEER: Duration = Duration::from_millis(50);
/// Hosts return together, so each silent peer that answers causes probes of this many others.
const PROBES_PER_RETURN: usize = 8;

impl Endpoint {
    pub(super) fn handle_control(&mut self, now: Instant, peer: PeerId, medium: Medium, control: Control) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        match control {
            Control::Challenge { .. } | Control::Proof(_) | Control::Resumed | Control::Idle => {}
            Control::Acknowledgement { id } => {
                if self.channel.handle_acknowledgement(now, peer, id) {
                    self.record_response(now, peer);
                }
            }
            Control::Suspect { peer: suspect } => {
                if now >= link.next_report_at {
                    link.next_report_at = now + REPORT_INTERVALS.1;
                    self.probe_suspect(now, suspect);
                }
            }
            Control::Loss => self.loss_detector.record_report(now),
            Control::Fallback => link.path.start_fallback(now),
            Control::Probe { .. } if medium == Medium::Datagram && now < self.overloaded_until => {}
            Control::Probe { sent_at_us } => {
                // One direction works, so a probe of the other shares the answer's datagram.
                let needs_probe = medium == Medium::Datagram
                    && !link.path.is_confirmed()
                    && (link.path.is_untested()
                        || link.path.has_probe_expired(now, self.answers.get_probe_timeout()));
                self.send_control(peer, medium, Control::Answer { sent_at_us });
                if needs_probe {
                    self.send_probe(now, peer);
                }
            }
            Control::Answer { sent_at_us } => {
                self.handle_answer(now, peer, medium, Duration::from_micros(sent_at_us));
                self.record_response(now, peer);
            }
        }
    }

    /// `sent_after` is the time from `origin` to the probe.
    fn handle_answer(&mut self, now: Instant, peer: PeerId, medium: Medium, sent_after: Duration) {
        let round_trip = (now - self.origin).checked_sub(sent_after).filter(|time| *time <= MAX_ROUND_TRIP);
        let (Some(link), Some(round_trip)) = (self.links.get_mut(&peer), round_trip) else { return };
        match medium {
            Medium::Datagram => self.answers.record_datagram_answer(now, round_trip),
            Medium::Stream => self.answers.record_stream_answer(now),
        }
        let was_confirmed = link.path.is_confirmed();
        let round_trip = link.path.record_answer(now, medium, round_trip);
        // After a loss, the stream's round trip includes its retransmissions. A datagram's includes only the queue.
        let is_ambiguous = medium == Medium::Stream
            && link.was_confirmed_at_turn
            && link.path.is_slow_round_trip(round_trip);
        let is_awaited = link
            .swept_at
            .take_if(|swept_at| self.origin + sent_after <= *swept_at && !is_ambiguous)
            .is_some();
        if self.sampled_peers.insert(peer) || is_awaited {
            self.output.inputs.push(TransportEvent::RoundTrips(vec![(peer, round_trip)]));
        }
        if link.path.is_confirmed() != was_confirmed {
            self.output.path_changes.push((peer, !was_confirmed));
            // Under congestion, a stream also wins by its retransmissions.
            if was_confirmed && !self.conditions.is_congested {
                if self.budget.admit_reactions(now, Reaction::Probe, PROBES_PER_FAILURE) {
                    self.sweep.record_failure();
                }
                self.budget.refund_reactions(now, Reaction::ProbeStream, OPENINGS_PER_FAILURE);
                self.suspect_until = now + COMPARISON_INTERVAL;
            }
        }
    }

    /// Follows an answer or an acknowledgement, which shows that both directions work.
    fn record_response(&mut self, now: Instant, peer: PeerId) {
        if let Some(link) = self.links.get_mut(&peer) {
            (link.is_suspected, link.may_have_returned) = (false, false);
        }
        self.report_lost_messages(peer);
        if self.responsiveness.record_answer(peer) {
            for other in self.responsiveness.select_silent_peers(PROBES_PER_RETURN) {
                if !self.repeat_probe(now, other) {
                    self.probed_peers.insert(other);
                    self.links.entry(other).and_modify(|link| link.may_have_returned = true);
                }
            }
        }
    }

    /// Probes `peer` if its last probe has expired, and the budget allows it. Returns whether it did.
    fn repeat_probe(&mut self, now: Instant, peer: PeerId) -> bool {
        let timeout = self.answers.get_probe_timeout();
        let is_admitted = self.links.get(&peer).is_some_and(|link| link.path.has_probe_expired(now, timeout))
            && self.budget.admit_reactions(now, Reaction::Probe, 1);
        if is_admitted {
            self.send_probe(now, peer);
        }
        is_admitted
    }

    /// Reacts to a probe that `suspect` has left unanswered. Its turn in another validator's sweep may be a minute away, so
    /// they are all told, unless it `was_reported` by one of them. If several fail together, each validator's own sweep
    /// soon finds one, and then probes all.
    pub(super) fn handle_silence(&mut self, now: Instant, suspect: PeerId, was_reported: bool) {
        let is_alone = !self.responsiveness.has_overdue_peer();
        if !(was_reported && is_alone) {
            self.sweep.request_fast_cycle();
        }
        // Any earlier silence suppresses the report, or a saturated committee would send `n^2` of them per interval.
        let next_report_at = std::mem::replace(&mut self.next_report_at, now + REPORT_INTERVALS.0);
        let is_news = !was_reported && is_alone && !self.conditions.is_congested && now >= next_report_at;
        if !(is_news && self.admit_report(now, suspect)) {
            return;
        }
        let select_medium = |link: &Link| match link.path.is_confirmed() {
            true => Medium::Datagram,
            false => Medium::Stream,
        };
        let others = self.links.iter().filter(|(peer, _)| !self.responsiveness.is_silent(peer));
        for (peer, medium) in Vec::from_iter(others.map(|(peer, link)| (*peer, select_medium(link)))) {
            self.send_control(peer, medium, Control::Suspect { peer: suspect });
        }
    }

    /// Returns whether a report of `suspect` may be sent or heeded. A slow peer falls silent often, and each time would
    /// get the probes of all.
    fn admit_report(&mut self, now: Instant, suspect: PeerId) -> bool {
        let interval = self.compute_silent_interval();
        self.links.get_mut(&suspect).is_none_or(|link| {
            link.reported_at.take_if(|time| now >= *time + interval);
            link.reported_at.is_none() && link.reported_at.replace(now).is_none()
        })
    }

    fn compute_silent_interval(&self) -> Duration {
        SILENT_INTERVAL_PER_PEER * self.links.len() as u32
    }

    /// A report is no evidence, so only this validator's own probe can make `suspect` silent.
    fn probe_suspect(&mut self, now: Instant, suspect: PeerId) {
        if self.admit_report(now, suspect)
            && let Some(link) = self.links.get_mut(&suspect)
            && !std::mem::replace(&mut link.is_suspected, true)
            && !link.path.is_awaiting_answer()
            && self.budget.admit_reactions(now, Reaction::Probe, 1)
        {
            self.send_probe(now, suspect);
        }
    }

    fn create_probe(&self, now: Instant) -> Control {
        Control::Probe { sent_at_us: (now - self.origin).as_micros() as u64 }
    }

    pub(super) fn send_probe(&mut self, now: Instant, peer: PeerId) {
        let (probe, is_suspect) = (self.create_probe(now), now < self.suspect_until);
        let Some(link) = self.links.get_mut(&peer) else { return };
        link.may_have_returned = false;
        self.output.has_overdue_answer |= link.path.is_awaiting_answer();
        if link.path.record_probe(now, is_suspect) {
            let round_trip = link.path.get_stream_round_trip().max(self.answers.get_shared_round_trip());
            self.responsiveness.record_probe(now, peer, round_trip);
            // One lost or slow probe opens no stream. Those that are open anyway show whether only datagrams are queued.
            let is_failing = link.path.is_silent() || link.path.has_failed();
            // The turns spread the streams that all peers open to one silent validator.
            let is_turn = link.swept_at == Some(now);
            if match (link.get_stream_state(), is_failing) {
                (StreamState::Idle, true) => {
                    is_turn && self.budget.admit_reactions(now, Reaction::ProbeStream, 1)
                }
                (_, true) => is_turn || link.path.has_just_become_silent(),
                (StreamState::Open, false) => self.budget.admit_reactions(now, Reaction::Comparison, 1),
                (_, false) => false,
            } {
                self.send_control(peer, Medium::Stream, probe);
            }
        }
        self.send_control(peer, Medium::Datagram, probe);
        self.probed_peers.insert(peer);
    }

    fn list_peers_with(&self, state: StreamState) -> Vec<PeerId> {
        let links = self.links.iter().filter(|(_, link)| link.get_stream_state() == state);
        Vec::from_iter(links.map(|(peer, _)| *peer))
    }

    /// Tests whether streams work while no datagram is answered, and if so opens the idle ones. Each later step would
    /// otherwise wait for a retry, and then for a handshake with its collectors.
    fn handle_outage(&mut self, now: Instant) {
        let idle_peers = self.list_peers_with(StreamState::Idle);
        if self.answers.has_only_streams(now) {
            for peer in idle_peers.into_iter().take(OUTAGE_OPENING_COUNT) {
                self.send_control(peer, Medium::Stream, Control::Fallback);
            }
        } else if !idle_peers.is_empty() {
            let open_peers = self.list_peers_with(StreamState::Open);
            for peer in fastrand::choose_multiple(open_peers, OUTAGE_TEST_COUNT) {
                // The datagram ends an outage that was only a run of stopped peers.
                for medium in [Medium::Stream, Medium::Datagram] {
                    self.send_control(peer, medium, self.create_probe(now));
                }
            }
        }
    }

    /// Opens idle streams to silent peers if a stalled validator has no quorum without them. A restarted peer answers no
    /// datagram of its former session, and a firewall may block its own dial.
    fn search_restarted_peers(&mut self, now: Instant) {
        if !self.conditions.is_stalled || self.conditions.is_congested {
            return;
        }
        let answering_count = self.links.keys().filter(|peer| !self.responsiveness.is_silent(peer)).count();
        if 3 * answering_count >= 2 * self.admitted_count {
            return;
        }
        let idle_peers = self.list_peers_with(StreamState::Idle).into_iter();
        let silent_peers = idle_peers.filter(|peer| self.responsiveness.is_silent(peer));
        for peer in fastrand::choose_multiple(silent_peers, SEARCH_OPENING_COUNT) {
            self.send_control(peer, Medium::Stream, self.create_probe(now));
        }
    }

    pub(super) fn poll_probes(&mut self, now: Instant) {
        let Some(sampled_peers) =
            self.sweep.poll_tick(now, self.links.keys().copied(), self.conditions.is_congested)
        else {
            return;
        };
        self.compressor.drop_expired(now);
        self.repeat_messages(now);
        self.recover_signatures(now);
        for peer in self.responsiveness.poll_timeouts(now) {
            self.handle_silence(now, peer, self.links.get(&peer).is_some_and(|link| link.is_suspected));
        }
        for peer in std::mem::take(&mut self.probed_peers) {
            let is_awaited = self
                .links
                .get(&peer)
                .is_some_and(|link| link.path.is_awaiting_answer() || link.may_have_returned);
            if is_awaited && !self.repeat_probe(now, peer) {
                self.probed_peers.insert(peer);
            }
        }
        if self.answers.has_outage(now) {
            self.handle_outage(now);
        }
        self.search_restarted_peers(now);
        for peer in sampled_peers {
            let Some(link) = self.links.get_mut(&peer) else { continue };
            if self.responsiveness.is_responsive(&peer) {
                self.answers.record_turn();
            }
            (link.swept_at, link.was_confirmed_at_turn) = (Some(now), link.path.is_confirmed());
            if !link.path.is_awaiting_answer()
                || link.path.has_probe_expired(now, self.answers.get_probe_timeout())
            {
                self.send_probe(now, peer);
            }
        }
        let interval = self.compute_silent_interval();
        if let [peer] = self.responsiveness.select_silent_peers(1)[..]
            && self.links.get(&peer).is_some_and(|link| link.path.has_probe_expired(now, interval))
            && (self.conditions.is_stalled || self.budget.admit_reactions(now, Reaction::SilentProbe, 1))
        {
            self.repeat_probe(now, peer);
        }
    }
}
