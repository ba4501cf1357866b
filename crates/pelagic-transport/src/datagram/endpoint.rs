//! Chooses the medium of each Certification message, and probes the paths. It does no I/O and reads no clock.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use pelagic_types::delivery::NetworkConditions;
use pelagic_types::delivery::{Delivery, FALLBACK_DURATION, MAX_DATAGRAM_MESSAGE_SIZE};
use pelagic_types::identifiers::PeerId;
use pelagic_types::message::Lane;
use snow::StatelessTransportState;
use tokio::time::Instant;

use super::channel::Channel;
use super::compression::{CompressedMessage, Compressor};
use super::control::Control;
use super::link::{Link, StreamState};
use super::loss::LossDetector;
use super::pacer::{Datagram, Pacer};
use super::packet::{MAX_PLAINTEXT_SIZE, PacketCodec, Rejection, SessionId, read_session_id};
use super::path::{COMPARISON_INTERVAL, Medium, Path};
use super::probe_load::ProbeLoad;
use super::responsiveness::Responsiveness;
use super::sweep::{PROBES_PER_FAILURE, Sweep};
use crate::TransportEvent;

/// A later answer is from a process that was paused, and says nothing about a queue.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(10);
/// The least time between two reports of a silent peer that this validator sends, and between two that it heeds from one
/// sender. The latter is shorter, so that jitter discards none. `f` peers thus add at most `f` probes in that time.
const REPORT_INTERVALS: (Duration, Duration) = (Duration::from_secs(15), Duration::from_secs(12));
/// The idle streams that one tick opens after datagrams have failed altogether: those of 1,000 members in 2 s.
const OUTAGE_OPENING_COUNT: usize = 128;

/// What a connection of the Certification lane tells the endpoint.
pub(crate) enum StreamEvent {
    Opened {
        session_id: SessionId,
        cipher: Arc<StatelessTransportState>,
        address: SocketAddr,
    },
    /// The peer's listed address has changed. `address` is `None` until a new host name resolves.
    Moved {
        session_id: SessionId,
        address: Option<SocketAddr>,
    },
    Changed {
        session_id: SessionId,
        state: StreamState,
    },
    Closed {
        session_id: SessionId,
    },
    Control(Control),
}

/// What the endpoint has produced, besides datagrams. Its owner drains the fields.
#[derive(Default)]
pub(super) struct Output {
    pub(super) inputs: Vec<TransportEvent>,
    pub(super) stream_messages: Vec<(Vec<PeerId>, Arc<[u8]>)>,
    /// Whether each peer's path is now confirmed.
    pub(super) path_changes: Vec<(PeerId, bool)>,
}

pub(super) struct Endpoint {
    pub(super) output: Output,
    pub(super) responsiveness: Responsiveness,
    /// The zero of the probes' timestamps.
    origin: Instant,
    links: HashMap<PeerId, Link>,
    /// The suspended paths of the peers that have no link.
    disconnected_paths: HashMap<PeerId, Path>,
    session_peers: HashMap<SessionId, PeerId>,
    /// In the order of their first queued message.
    unflushed_peers: Vec<PeerId>,
    /// The peers whose probes may have to be repeated.
    probed_peers: BTreeSet<PeerId>,
    /// The peers that have ever had a sample. Their first answer is one, but a reconnection grants no other.
    sampled_peers: BTreeSet<PeerId>,
    sweep: Sweep,
    /// Paths tend to fail together, so until then each probe compares both media.
    suspect_until: Instant,
    /// From when this validator may report a silent peer.
    next_report_at: Instant,
    compressor: Compressor,
    channel: Channel,
    probe_load: ProbeLoad,
    pacer: Pacer,
    loss_detector: LossDetector,
    overloaded_until: Instant,
    conditions: NetworkConditions,
}

fn create_event(peer: PeerId, payload: Vec<u8>) -> TransportEvent {
    TransportEvent::Message { peer, lane: Lane::Certification, payload }
}

impl Endpoint {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            output: Output::default(),
            responsiveness: Responsiveness::default(),
            origin: now,
            links: HashMap::default(),
            disconnected_paths: HashMap::default(),
            session_peers: HashMap::default(),
            unflushed_peers: Vec::new(),
            probed_peers: BTreeSet::new(),
            sampled_peers: BTreeSet::new(),
            sweep: Sweep::new(now),
            suspect_until: now,
            next_report_at: now,
            compressor: Compressor::default(),
            channel: Channel::default(),
            probe_load: ProbeLoad::new(now),
            pacer: Pacer::default(),
            loss_detector: LossDetector::default(),
            overloaded_until: now,
            conditions: NetworkConditions::default(),
        }
    }

    /// Returns when [`Self::poll_datagrams`] must be called at the latest.
    pub(super) fn get_deadline(&self) -> Instant {
        self.pacer.get_deadline().into_iter().fold(self.sweep.get_deadline(), Instant::min)
    }

    /// Records that the socket cannot keep up. For a while, every message then starts a fallback, and probes in
    /// datagrams get no answer.
    pub(super) fn record_overload(&mut self, now: Instant) {
        self.overloaded_until = now + FALLBACK_DURATION;
    }

    pub(super) fn record_background_traffic(&mut self, message_count: usize) {
        self.sweep.record_background_traffic(message_count);
    }

    pub(super) fn set_conditions(&mut self, conditions: NetworkConditions) {
        self.conditions = conditions;
    }

    pub(super) fn handle_stream_event(&mut self, now: Instant, peer: PeerId, event: StreamEvent) {
        match event {
            StreamEvent::Opened { session_id, cipher, address } => {
                let Entry::Vacant(entry) = self.session_peers.entry(session_id) else { return };
                entry.insert(peer);
                self.responsiveness.record_connection(peer, true);
                // The stream does not report that it was opened again, but what left in datagrams has been lost.
                if self.probe_load.has_outage(now)
                    && self.links.get(&peer).is_some_and(|link| link.get_stream_state() != StreamState::Open)
                {
                    self.output
                        .inputs
                        .push(TransportEvent::PeerConnected { peer, lane: Lane::Certification });
                }
                let path = self.disconnected_paths.remove(&peer).unwrap_or_default();
                let link = self.links.entry(peer).or_insert_with(|| Link::new(now, path));
                if let Some(displaced) = link.open_session(PacketCodec::new(session_id, cipher), address) {
                    self.session_peers.remove(&displaced);
                }
                self.reset_peer(peer);
                self.output.path_changes.push((peer, false));
            }
            StreamEvent::Moved { session_id, address } => {
                if self.links.get_mut(&peer).is_some_and(|link| link.move_session(session_id, address)) {
                    self.output.path_changes.push((peer, false));
                }
            }
            StreamEvent::Changed { session_id, state } => {
                if let Some(link) = self.links.get_mut(&peer) {
                    link.set_stream_state(session_id, state);
                }
            }
            StreamEvent::Closed { session_id } => {
                if let Entry::Occupied(mut entry) = self.links.entry(peer)
                    && !entry.get_mut().close_session(session_id)
                {
                    let link = entry.remove();
                    self.reset_peer(peer);
                    for session_id in link.iterate_session_ids() {
                        self.session_peers.remove(&session_id);
                    }
                    if self.responsiveness.record_connection(peer, false) {
                        self.handle_silence(now, peer, link.is_suspected);
                    }
                    self.disconnected_paths.insert(peer, link.path);
                    self.disconnected_paths.retain(|_, path| path.is_suspended(now));
                    self.output.path_changes.push((peer, false));
                }
            }
            StreamEvent::Control(control) => self.handle_control(now, peer, Medium::Stream, control),
        }
    }

    /// Follows the start or the end of a session.
    fn reset_peer(&mut self, peer: PeerId) {
        self.compressor.reset_peer(peer);
        self.channel.drop_assembly(peer);
        self.channel.move_to_stream(peer);
        self.drain_outputs();
    }

    pub(super) fn handle_datagram(&mut self, now: Instant, datagram: &[u8]) -> Result<(), Rejection> {
        let session_id = read_session_id(datagram).ok_or(Rejection::Invalid)?;
        let peer = *self.session_peers.get(&session_id).ok_or(Rejection::Invalid)?;
        let link = self.links.get_mut(&peer).expect("each session has a link");
        let mut buffer = [0; MAX_PLAINTEXT_SIZE];
        let messages =
            link.decode_datagram(now, session_id, datagram, &mut buffer, &mut self.loss_detector)?;
        if messages.clone().any(|message| Control::decode(message).is_none()) {
            link.path.record_reply();
        }
        for message in messages {
            match Control::decode(message) {
                Some(control) => self.handle_control(now, peer, Medium::Datagram, control),
                None if Channel::is_frame(message) => {
                    let payload = self.channel.handle_frame(peer, message);
                    self.output.inputs.extend(payload.map(|payload| create_event(peer, payload)));
                }
                None => self.compressor.handle_message(now, peer, message),
            }
        }
        self.drain_outputs();
        Ok(())
    }

    /// Passes on what the compressor and the channel have produced.
    fn drain_outputs(&mut self) {
        let delivered = self.compressor.delivered.drain(..);
        self.output.inputs.extend(delivered.map(|(peer, payload)| create_event(peer, payload)));
        let frames = std::mem::take(&mut self.channel.frames);
        for (peer, message) in std::mem::take(&mut self.compressor.replies).into_iter().chain(frames) {
            self.queue_datagram(peer, message);
        }
        for (peer, message) in std::mem::take(&mut self.channel.stream_messages) {
            self.request_stream(peer);
            self.output.stream_messages.push((vec![peer], message));
        }
    }

    /// Precedes each message for the stream of `peer`. If that opens it, it takes the channel's messages first.
    fn request_stream(&mut self, peer: PeerId) {
        if self.links.get_mut(&peer).is_some_and(Link::request_stream) {
            self.channel.move_to_stream(peer);
            self.drain_outputs();
        }
    }

    fn queue_datagram(&mut self, peer: PeerId, message: Arc<[u8]>) {
        if self.links.get_mut(&peer).is_some_and(|link| link.queue_message(message, false)) {
            self.unflushed_peers.push(peer);
        }
    }

    fn handle_control(&mut self, now: Instant, peer: PeerId, medium: Medium, control: Control) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        let was_confirmed = link.path.is_confirmed();
        match control {
            Control::Challenge { .. } | Control::Proof(_) | Control::Resumed | Control::Idle => {}
            Control::Acknowledgement { id } => self.channel.handle_acknowledgement(now, peer, id),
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
                    && !was_confirmed
                    && (link.path.is_untested()
                        || link.path.has_probe_expired(now, self.probe_load.get_probe_timeout()));
                self.send_control(peer, medium, Control::Answer { sent_at_us });
                if needs_probe {
                    self.send_probe(now, peer);
                }
            }
            Control::Answer { sent_at_us } => {
                self.responsiveness.record_answer(peer);
                link.is_suspected = false;
                let round_trip = (now - self.origin).checked_sub(Duration::from_micros(sent_at_us));
                let Some(round_trip) = round_trip.filter(|time| *time <= MAX_ROUND_TRIP) else { return };
                if medium == Medium::Datagram {
                    self.probe_load.record_answer(now, round_trip);
                }
                let round_trip = link.path.record_answer(now, medium, round_trip);
                let sent_at = self.origin + Duration::from_micros(sent_at_us);
                let is_awaited = link.swept_at.take_if(|swept_at| sent_at <= *swept_at).is_some();
                if self.sampled_peers.insert(peer) || is_awaited {
                    self.output.inputs.push(TransportEvent::RoundTrips(vec![(peer, round_trip)]));
                }
                if link.path.is_confirmed() != was_confirmed {
                    self.output.path_changes.push((peer, !was_confirmed));
                    if was_confirmed {
                        if self.probe_load.admit_extra_probes(now, PROBES_PER_FAILURE) {
                            self.sweep.record_failure();
                        }
                        self.suspect_until = now + COMPARISON_INTERVAL;
                    }
                }
            }
        }
    }

    /// Reacts to a probe that `suspect` has left unanswered. Its turn in another validator's sweep may be a minute away, so
    /// they are all told, unless it `was_reported` by one of them.
    fn handle_silence(&mut self, now: Instant, suspect: PeerId, was_reported: bool) {
        self.sweep.request_fast_cycle();
        // Any earlier silence suppresses the report, or a saturated committee would send `n^2` of them per interval.
        let next_report_at = std::mem::replace(&mut self.next_report_at, now + REPORT_INTERVALS.0);
        if was_reported || self.conditions.is_congested || now < next_report_at {
            return;
        }
        let select_medium =
            |link: &Link| if link.path.is_confirmed() { Medium::Datagram } else { Medium::Stream };
        let others = self.links.iter().filter(|(peer, _)| **peer != suspect);
        for (peer, medium) in Vec::from_iter(others.map(|(peer, link)| (*peer, select_medium(link)))) {
            self.send_control(peer, medium, Control::Suspect { peer: suspect });
        }
    }

    /// A report is no evidence, so only this validator's own probe can make `suspect` silent.
    fn probe_suspect(&mut self, now: Instant, suspect: PeerId) {
        if let Some(link) = self.links.get_mut(&suspect)
            && !std::mem::replace(&mut link.is_suspected, true)
            && !link.path.is_awaiting_answer()
            && self.probe_load.admit_extra_probes(now, 1)
        {
            self.send_probe(now, suspect);
        }
    }

    fn send_control(&mut self, peer: PeerId, medium: Medium, control: Control) {
        let message = control.encode().into();
        if medium == Medium::Stream {
            self.request_stream(peer);
            self.output.stream_messages.push((vec![peer], message));
        } else {
            self.queue_datagram(peer, message);
        }
    }

    fn send_probe(&mut self, now: Instant, peer: PeerId) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        let probe = Control::Probe { sent_at_us: (now - self.origin).as_micros() as u64 };
        let is_suspect = now < self.suspect_until;
        if link.path.record_probe(now, is_suspect) {
            let round_trip = link.path.get_stream_round_trip().max(self.probe_load.get_shared_round_trip());
            self.responsiveness.record_probe(now, peer, round_trip);
            // One lost or slow probe opens no stream. Those that are open anyway show whether only datagrams are queued.
            let is_failing = is_suspect || link.path.is_silent() || link.path.has_failed();
            if match link.get_stream_state() {
                StreamState::Idle => {
                    is_failing && self.probe_load.admit_opening(now, self.conditions.is_congested)
                }
                StreamState::Open => is_failing || self.probe_load.admit_comparison(now),
                StreamState::Pending => is_failing,
            } {
                self.send_control(peer, Medium::Stream, probe);
            }
        }
        self.send_control(peer, Medium::Datagram, probe);
        self.probed_peers.insert(peer);
    }

    /// Queues `payload` for each of `recipients`, in datagrams, on the stream, or both.
    pub(super) fn send_message(
        &mut self,
        now: Instant,
        recipients: Vec<PeerId>,
        payload: Arc<[u8]>,
        delivery: Delivery,
    ) {
        self.conditions.has_loss = self.loss_detector.has_recent_loss(now);
        let compressed = self.compressor.compress_message(now, &payload);
        let needs_stream = |recipient: &(usize, PeerId)| {
            self.route_message(now, *recipient, &payload, compressed.as_ref(), delivery)
        };
        let recipients: Vec<PeerId> =
            recipients.into_iter().enumerate().filter(needs_stream).map(|(_, peer)| peer).collect();
        self.drain_outputs();
        if !recipients.is_empty() {
            self.output.stream_messages.push((recipients, payload));
        }
    }

    /// Queues the datagrams of `payload` for `peer`, and returns whether the stream must carry it.
    fn route_message(
        &mut self,
        now: Instant,
        (index, peer): (usize, PeerId),
        payload: &Arc<[u8]>,
        compressed: Option<&CompressedMessage>,
        delivery: Delivery,
    ) -> bool {
        let Some(link) = self.links.get_mut(&peer) else { return true };
        let stream_state = link.get_stream_state();
        let is_idle = stream_state == StreamState::Idle && link.path.is_confirmed();
        // A distant collector sends this member no outcome, so its silence alone opens no stream.
        let is_unanswered =
            link.path.is_reply_overdue(now) && (!is_idle || !self.probe_load.has_recent_answer(now));
        let may_lose_datagrams = self.conditions.is_stalled
            || now < self.overloaded_until
            || self.probe_load.has_outage(now)
            || link.path.has_failed()
            || (delivery.is_retry && is_unanswered);
        let may_start_fallback = may_lose_datagrams
            && (!is_idle || self.probe_load.admit_opening(now, self.conditions.is_congested));
        let requests_fallback = may_start_fallback && link.path.request_fallback(now);
        let needs_probe = delivery.uses_datagram && link.path.is_untested();
        let is_in_fallback = link.path.is_in_fallback(now);
        let mut datagram_count = match link.path.is_confirmed() {
            true => delivery.count_datagrams(index, is_in_fallback, self.conditions),
            false => 0,
        };
        let needs_stream = is_in_fallback || datagram_count == 0 && !is_idle;
        // No agreement message waits for a stream.
        if stream_state != StreamState::Open
            && link.path.is_confirmed()
            && (delivery.uses_datagram || delivery.is_retry && payload.len() <= MAX_DATAGRAM_MESSAGE_SIZE)
        {
            datagram_count = datagram_count.max(1);
        }
        if datagram_count > 0 && delivery.is_signature {
            link.path.record_signature(now);
        }
        if datagram_count > 0 {
            let loss_report = self.loss_detector.needs_report(now, link.loss_reported_at).then(|| {
                link.loss_reported_at = Some(now);
                Control::Loss.encode().into()
            });
            for message in self.compressor.select_payloads(peer, payload, compressed).chain(&loss_report) {
                if link.queue_message(message.clone(), datagram_count > 1) {
                    self.unflushed_peers.push(peer);
                }
            }
        }
        if requests_fallback {
            self.send_control(peer, Medium::Stream, Control::Fallback);
        }
        if needs_probe {
            self.send_probe(now, peer);
        }
        if needs_stream {
            self.request_stream(peer);
        } else if datagram_count == 0 {
            self.channel.send_message(now, peer, payload.clone());
        }
        needs_stream
    }

    /// Sends the probes that are due, encodes the queued messages, and returns the datagrams to send now.
    pub(super) fn poll_datagrams(&mut self, now: Instant) -> Vec<Datagram> {
        self.poll_probes(now);
        let mut datagrams = Vec::with_capacity(self.unflushed_peers.len());
        for peer in self.unflushed_peers.drain(..) {
            if let Some(link) = self.links.get_mut(&peer) {
                link.flush_messages(&mut datagrams);
            }
        }
        self.pacer.schedule_datagrams(now, datagrams);
        self.pacer.poll_datagrams(now)
    }

    /// Each later step would otherwise wait for a retry, and then for a handshake with its collectors.
    fn open_idle_streams(&mut self, now: Instant) {
        let idle_links = self.links.iter().filter(|(_, link)| link.get_stream_state() == StreamState::Idle);
        let admitted_peers = idle_links
            .map(|(peer, _)| *peer)
            .take(OUTAGE_OPENING_COUNT)
            .take_while(|_| self.probe_load.admit_opening(now, self.conditions.is_congested));
        for peer in Vec::from_iter(admitted_peers) {
            self.send_control(peer, Medium::Stream, Control::Fallback);
        }
    }

    fn poll_probes(&mut self, now: Instant) {
        let Some(sampled_peers) =
            self.sweep.poll_tick(now, self.links.keys().copied(), self.conditions.is_congested)
        else {
            return;
        };
        self.compressor.drop_expired(now);
        self.channel.poll_timeouts(now);
        self.drain_outputs();
        for peer in self.responsiveness.poll_timeouts(now) {
            self.handle_silence(now, peer, self.links.get(&peer).is_some_and(|link| link.is_suspected));
        }
        for peer in std::mem::take(&mut self.probed_peers) {
            match self.links.get(&peer).map(|link| &link.path).filter(|path| path.is_awaiting_answer()) {
                Some(path)
                    if path.has_probe_expired(now, self.probe_load.get_probe_timeout())
                        && self.probe_load.admit_extra_probes(now, 1) =>
                {
                    self.send_probe(now, peer)
                }
                Some(_) => drop(self.probed_peers.insert(peer)),
                None => {}
            }
        }
        if self.probe_load.has_outage(now) {
            self.open_idle_streams(now);
        }
        for peer in sampled_peers {
            let Some(link) = self.links.get_mut(&peer) else { continue };
            if self.responsiveness.is_responsive(&peer) {
                self.probe_load.record_turn();
            }
            link.swept_at = Some(now);
            if !link.path.is_awaiting_answer() {
                self.send_probe(now, peer);
            }
        }
    }
}
