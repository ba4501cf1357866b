//! Chooses the medium of each Certification message. [`super::probing`] has its other half. It does no I/O and reads no clock.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::net::SocketAddr;
use std::sync::Arc;

use foldhash::HashMap;
use pelagic_types::delivery::NetworkConditions;
use pelagic_types::delivery::{Delivery, FALLBACK_DURATION, MAX_DATAGRAM_MESSAGE_SIZE, REPLY_TIMEOUT};
use pelagic_types::identifiers::PeerId;
use pelagic_types::message::Lane;
use snow::StatelessTransportState;
use tokio::time::Instant;

use super::answers::Answers;
use super::budget::{Budget, Reaction};
use super::channel::{Channel, OverdueMessage};
use super::compression::{CompressedMessage, Compressor};
use super::control::Control;
use super::link::{Link, StreamState};
use super::loss::LossDetector;
use super::pacer::{Datagram, Pacer};
use super::packet::{MAX_PLAINTEXT_SIZE, PacketCodec, Rejection, SessionId, read_session_id};
use super::path::{Medium, Path};
use super::responsiveness::Responsiveness;
use super::sweep::Sweep;
use crate::TransportEvent;
use crate::message_kind::{KIND_NAMES, classify_message, create_message_event};

/// What a connection of the Certification lane tells the endpoint.
pub(crate) enum StreamEvent {
    Opened {
        session_id: SessionId,
        cipher: Arc<StatelessTransportState>,
        address: SocketAddr,
    },
    /// This side has accepted the connection, and so is the later one to have its keys. It can probe the path at once.
    Accepted,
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
    /// The idle stream could not be opened, and its messages are lost. The session remains.
    Unanswered {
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
    /// The messages that have left in datagrams, by their index in [`KIND_NAMES`].
    pub(super) message_counts: [u32; KIND_NAMES.len()],
    /// How many of them repeat an unacknowledged one.
    pub(super) repetition_count: u32,
    /// Whether a peer that was responsive has not answered a probe or a signature in time.
    pub(super) has_overdue_answer: bool,
}

pub(super) struct Endpoint {
    pub(super) output: Output,
    pub(super) responsiveness: Responsiveness,
    /// The zero of the probes' timestamps.
    pub(super) origin: Instant,
    pub(super) links: HashMap<PeerId, Link>,
    /// The peers whose probes may have to be repeated.
    pub(super) probed_peers: BTreeSet<PeerId>,
    /// The peers that have ever had a sample. Their first answer is one, but a reconnection grants no other.
    pub(super) sampled_peers: BTreeSet<PeerId>,
    pub(super) sweep: Sweep,
    /// Paths tend to fail together, so until then each probe compares both media.
    pub(super) suspect_until: Instant,
    /// From when this validator may report a silent peer.
    pub(super) next_report_at: Instant,
    pub(super) compressor: Compressor,
    pub(super) channel: Channel,
    pub(super) answers: Answers,
    pub(super) budget: Budget,
    pub(super) loss_detector: LossDetector,
    pub(super) overloaded_until: Instant,
    /// When the last authentic datagram arrived, from any peer.
    received_at: Instant,
    /// Whether the sweep has had a tick since then.
    has_ticked_since_receipt: bool,
    pub(super) conditions: NetworkConditions,
    /// The admitted peers, with or without a link.
    pub(super) admitted_count: usize,
    /// The suspended paths of the peers that have no link.
    disconnected_paths: HashMap<PeerId, Path>,
    session_peers: HashMap<SessionId, PeerId>,
    /// In the order of their first queued message.
    unflushed_peers: Vec<PeerId>,
    pacer: Pacer,
}

fn create_event(peer: PeerId, payload: Vec<u8>) -> TransportEvent {
    create_message_event(peer, Lane::Certification, payload)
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
            channel: Channel::new(fastrand::u32(..)),
            answers: Answers::new(now),
            budget: Budget::new(now),
            pacer: Pacer::default(),
            loss_detector: LossDetector::default(),
            overloaded_until: now,
            received_at: now,
            has_ticked_since_receipt: false,
            conditions: NetworkConditions::default(),
            admitted_count: 0,
        }
    }

    /// Returns when [`Self::poll_datagrams`] must be called at the latest.
    pub(super) fn get_deadline(&self) -> Instant {
        self.pacer.get_deadline().into_iter().fold(self.sweep.get_deadline(), Instant::min)
    }

    /// Returns the addresses of up to `count` random peers that are not silent.
    pub(super) fn sample_addresses(&self, count: usize) -> Vec<SocketAddr> {
        let links = self.links.iter().filter(|(peer, _)| !self.responsiveness.is_silent(peer));
        let mut addresses =
            fastrand::choose_multiple(links.filter_map(|(_, link)| link.get_address()), count);
        fastrand::shuffle(&mut addresses);
        addresses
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
        self.budget.set_congestion(conditions.is_congested);
    }

    pub(super) fn handle_stream_event(&mut self, now: Instant, peer: PeerId, event: StreamEvent) {
        match event {
            StreamEvent::Opened { session_id, cipher, address } => {
                let Entry::Vacant(entry) = self.session_peers.entry(session_id) else { return };
                entry.insert(peer);
                self.responsiveness.record_connection(peer, true);
                let path = self.disconnected_paths.remove(&peer).unwrap_or_default();
                let link = self.links.entry(peer).or_insert_with(|| Link::new(now, path));
                // The stream does not report that it was opened again, but what left in datagrams has been lost.
                link.has_lost_messages |=
                    self.answers.has_outage(now) && link.get_stream_state() != StreamState::Open;
                if let Some(displaced) = link.open_session(PacketCodec::new(session_id, cipher), address) {
                    self.session_peers.remove(&displaced);
                }
                self.reset_peer(peer);
                self.report_lost_messages(peer);
                self.output.path_changes.push((peer, false));
            }
            StreamEvent::Accepted => self.send_probe(now, peer),
            StreamEvent::Unanswered { session_id } => {
                if let Some(link) = self.links.get_mut(&peer) {
                    link.set_stream_state(session_id, StreamState::Idle);
                    link.has_lost_messages = true;
                }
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
        self.channel.reset_peer(peer);
        self.drain_outputs();
    }

    /// Makes the protocol repeat what `peer` still needs, if messages for it were dropped.
    pub(super) fn report_lost_messages(&mut self, peer: PeerId) {
        if self.links.get_mut(&peer).is_some_and(|link| std::mem::take(&mut link.has_lost_messages)) {
            self.output.inputs.push(TransportEvent::PeerConnected { peer, lane: Lane::Certification });
        }
    }

    pub(super) fn handle_datagram(&mut self, now: Instant, datagram: &[u8]) -> Result<(), Rejection> {
        let session_id = read_session_id(datagram).ok_or(Rejection::Invalid)?;
        let peer = *self.session_peers.get(&session_id).ok_or(Rejection::Invalid)?;
        let link = self.links.get_mut(&peer).expect("each session has a link");
        let mut buffer = [0; MAX_PLAINTEXT_SIZE];
        let messages =
            link.decode_datagram(now, session_id, datagram, &mut buffer, &mut self.loss_detector)?;
        (self.received_at, self.has_ticked_since_receipt) = (now, false);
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
        // Like an answer, this needs no budget: the peer has paid for it with a datagram.
        if self.responsiveness.is_silent(&peer)
            && self.links[&peer].path.has_probe_expired(now, self.answers.get_probe_timeout())
        {
            self.send_probe(now, peer);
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

    /// Returns whether the idle stream of `peer` may be opened for a message. A silent peer would probably not get it
    /// there either, so only a stall justifies that (T8).
    fn admit_opening(&mut self, now: Instant, peer: PeerId, reaction: Reaction) -> bool {
        self.answers.has_only_streams(now)
            || (self.conditions.is_stalled || !self.responsiveness.is_silent(&peer))
                && self.budget.admit_reactions(now, reaction, 1)
    }

    /// If no datagram arrives at all, starts a fallback with each collector that may lack a signature, and makes the protocol
    /// repeat it. A retry goes to only some of them, and each needs the signatures of a whole quorum.
    pub(super) fn recover_signatures(&mut self, now: Instant) {
        // The first tick after a pause of this thread may precede the datagrams that have waited for it.
        let has_ticked = std::mem::replace(&mut self.has_ticked_since_receipt, true);
        if !has_ticked || now < self.received_at + REPLY_TIMEOUT || self.conditions.is_congested {
            return;
        }
        // One peer's lost probe opens no stream.
        let may_open = self.links.values().filter(|link| link.path.is_awaiting_answer()).count() > 1;
        let links = self.links.iter().filter(|(_, link)| link.path.may_have_lost_signature(now));
        for (peer, state) in Vec::from_iter(links.map(|(peer, link)| (*peer, link.get_stream_state()))) {
            if state != StreamState::Idle
                || may_open && self.admit_opening(now, peer, Reaction::AgreementStream)
            {
                self.links.entry(peer).and_modify(|link| _ = link.path.request_fallback(now));
                self.send_control(peer, Medium::Stream, Control::Fallback);
                self.output.inputs.push(TransportEvent::PeerConnected { peer, lane: Lane::Certification });
            }
        }
    }

    /// Sends `payload` in acknowledged datagrams. A long queue needs the stream's throughput.
    fn send_acknowledged(&mut self, now: Instant, peer: PeerId, payload: Arc<[u8]>) {
        if self.channel.send_message(now, peer, payload) {
            return;
        }
        if self.responsiveness.is_responsive(&peer) && self.admit_opening(now, peer, Reaction::TransferStream)
        {
            self.request_stream(peer);
        } else if let Some(link) = self.links.get_mut(&peer) {
            self.channel.drop_oldest(peer);
            link.has_lost_messages = true;
        }
    }

    /// Repeats the unacknowledged messages, as far as the budget allows. Those of a silent peer wait for its return.
    pub(super) fn repeat_messages(&mut self, now: Instant) {
        for OverdueMessage { peer, part_count, needs_stream } in
            self.channel.list_overdue(now, self.answers.get_probe_timeout())
        {
            if self.responsiveness.is_silent(&peer) {
                continue;
            }
            if needs_stream && self.admit_opening(now, peer, Reaction::TransferStream) {
                self.channel.move_to_stream(peer);
            } else if self.budget.admit_reactions(now, Reaction::Repetition, part_count) {
                self.channel.repeat_message(now, peer);
                self.output.repetition_count += 1;
            }
        }
        self.drain_outputs();
    }

    fn queue_datagram(&mut self, peer: PeerId, message: Arc<[u8]>) {
        if !Channel::is_frame(&message) {
            self.output.message_counts[classify_message(&message)] += 1;
        } else if let Some(start) = Channel::find_message_start(&message) {
            self.output.message_counts[classify_message(start)] += 1;
        }
        if self.links.get_mut(&peer).is_some_and(|link| link.queue_message(message, false)) {
            self.unflushed_peers.push(peer);
        }
    }

    pub(super) fn send_control(&mut self, peer: PeerId, medium: Medium, control: Control) {
        let message = control.encode().into();
        if medium == Medium::Stream {
            self.request_stream(peer);
            self.output.stream_messages.push((vec![peer], message));
        } else {
            self.queue_datagram(peer, message);
        }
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
        let delivery = delivery.adapt_retry(payload.len(), self.conditions);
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
        let Some(link) = self.links.get(&peer) else { return true };
        let stream_state = link.get_stream_state();
        let is_idle = stream_state == StreamState::Idle && link.path.is_confirmed();
        // A distant collector sends this member no outcome, so its silence alone opens no stream.
        let is_unanswered =
            link.path.is_reply_overdue(now) && (!is_idle || !self.answers.has_recent_answer(now));
        let may_lose_datagrams = self.conditions.is_unanswered
            || now < self.overloaded_until
            || self.answers.has_outage(now)
            || link.path.has_failed()
            || (delivery.is_retry && is_unanswered);
        self.output.has_overdue_answer |= delivery.is_retry && link.path.is_reply_overdue(now);
        // Any other message is acknowledged, and so shows by itself whether it needs the stream.
        let is_agreement = delivery.uses_datagram || delivery.is_retry;
        let may_start_fallback = may_lose_datagrams
            && (!is_idle || is_agreement && self.admit_opening(now, peer, Reaction::AgreementStream));
        let link = self.links.get_mut(&peer).expect("the link was just found");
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
            self.output.message_counts[classify_message(payload)] += 1;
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
            self.send_acknowledged(now, peer, payload.clone());
        }
        needs_stream
    }

    /// Sends the probes that are due, encodes the queued messages, and returns the datagrams to send now.
    pub(super) fn poll_datagrams(&mut self, now: Instant) -> Vec<Datagram> {
        self.poll_probes(now);
        let mut datagrams = Vec::with_capacity(self.unflushed_peers.len());
        for peer in self.unflushed_peers.drain(..) {
            if let Some(link) = self.links.get_mut(&peer) {
                link.flush_messages(now, |datagram, delay| match delay.is_zero() {
                    true => datagrams.push(datagram),
                    false => self.pacer.schedule_datagrams(now + delay, vec![datagram]),
                });
            }
        }
        self.pacer.schedule_datagrams(now, datagrams);
        self.pacer.poll_datagrams(now)
    }
}
