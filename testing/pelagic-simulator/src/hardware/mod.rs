//! A network of limited capacity: messages become packets, which wait for links and processors.

mod hosts;
mod link;
mod loss;
mod packet;
mod processor;
mod steal;
mod stream;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use pelagic_protocol::types::delivery::{
    COPY_DELAY, DatagramLimiter, Delivery, FALLBACK_DURATION, MAX_DATAGRAM_DELAY, REPLY_TIMEOUT,
};
use pelagic_protocol::{Input, JobQueue, Lane, NetworkConditions};

pub use self::hosts::Hardware;
pub(crate) use self::hosts::Usage;
use self::hosts::{Direction, Hosts};
pub use self::link::Link;
use self::loss::LossDetectors;
use self::packet::{Content, Packet, SEGMENT_HEADER_SIZE, compute_message_size, pack_message};
use self::processor::{HANDSHAKE_COST, JobEnd, MESSAGE_COST};
pub use self::steal::Steal;
use self::stream::{Segment, Stalled, Stream};
use crate::cluster::{Cluster, trace};
use crate::parameters::draw_duration;
use crate::scheduler::{Envelope, Event, ProcessEvent, ProcessId, Scheduler};

pub(crate) enum PacketEvent {
    /// The protocol thread starts to encode what a batch of effects has sent.
    EncodeBatch(ProcessId),
    /// It has finished.
    SendBatch(ProcessId, Vec<Envelope>),
    Send(Packet),
    /// The packet reaches the link of its recipient's host.
    Arrive(Packet),
    /// It has passed that link.
    Receive(Packet),
    PollStream(StreamId),
}

/// The end at node `local` of a connection.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct StreamId {
    pub local: usize,
    pub remote: usize,
    pub lane: Lane,
}

impl StreamId {
    fn get_other_end(self) -> Self {
        Self { local: self.remote, remote: self.local, ..self }
    }
}

struct Endpoint {
    stream: Stream,
    connection_id: u64,
    fallback_until: Duration,
    /// The first signature since the peer's last message, counting datagrams only.
    signature_sent_at: Option<Duration>,
    /// The earliest scheduled [`PacketEvent::PollStream`].
    poll_at: Option<Duration>,
}

/// The transports of all nodes. Its methods require [`crate::Parameters::hardware`].
#[derive(Default)]
pub(crate) struct PacketNetwork {
    hosts: Hosts,
    endpoints: HashMap<StreamId, Endpoint>,
    /// By the local and the remote node.
    limiters: HashMap<(usize, usize), DatagramLimiter<Duration>>,
    loss_detectors: LossDetectors,
    connection_count: u64,
    /// The messages of each node's current batch of effects.
    batches: BTreeMap<usize, Vec<Envelope>>,
    running_jobs: BTreeMap<(usize, JobQueue), JobEnd>,
    /// When each waiting protocol thread has handled its batch of inputs.
    batch_ends: BTreeMap<usize, Duration>,
    stalled_streams: Vec<StreamId>,
}

fn get_hardware(cluster: Cluster<'_>) -> &Hardware {
    cluster.parameters.hardware.as_ref().expect("`hardware` stays set once a packet was sent")
}

impl PacketNetwork {
    pub fn send_message(&mut self, cluster: Cluster<'_>, scheduler: &mut Scheduler, envelope: Envelope) {
        let batch = self.batches.entry(envelope.sender).or_default();
        if batch.is_empty() {
            let event = PacketEvent::EncodeBatch(cluster.nodes[envelope.sender].id);
            scheduler.schedule_event(Duration::ZERO, Event::Packet(event));
        }
        batch.push(envelope);
    }

    /// Sends a probe, whose answer becomes an [`Input::RoundTrips`].
    pub fn send_probe(
        &mut self,
        cluster: Cluster<'_>,
        scheduler: &mut Scheduler,
        sender: usize,
        recipient: usize,
    ) {
        let packet = Packet { sender, recipient, content: Content::Probe { sent_at: cluster.now } };
        match self.schedule_datagram(cluster, &packet) {
            Some(Duration::ZERO) => self.send_packet(cluster, scheduler, packet),
            Some(delay) => scheduler.schedule_event(delay, Event::Packet(PacketEvent::Send(packet))),
            None => {}
        }
    }

    /// Returns how long `packet` waits for its recipient's rate limit, or `None` if it is dropped.
    fn schedule_datagram(&mut self, cluster: Cluster<'_>, packet: &Packet) -> Option<Duration> {
        let limiter = self.limiters.entry((packet.sender, packet.recipient)).or_default();
        limiter.schedule_datagram(cluster.now, packet.get_size(), packet.count_messages())
    }

    /// Returns whether the datagram `packet` is within its sender's rate limit.
    fn admit_datagram(&mut self, cluster: Cluster<'_>, packet: &Packet) -> bool {
        let limiter = self.limiters.entry((packet.recipient, packet.sender)).or_default();
        let is_admitted = !limiter.is_throttled(cluster.now);
        if is_admitted && !matches!(packet.content, Content::Messages { is_copy: true, .. }) {
            limiter.record_received(cluster.now, packet.get_size(), packet.count_messages());
        }
        is_admitted
    }

    /// Starts the job on `queue` of node `index` unless it runs. Returns when to poll again, or `None` once it is complete.
    pub fn poll_job(&mut self, cluster: Cluster<'_>, index: usize, queue: JobQueue) -> Option<Duration> {
        let core_count = get_hardware(cluster).get_core_count(index);
        let processor = self.hosts.get_processor(cluster, index);
        let end = self.running_jobs.remove(&(index, queue));
        let end = end.unwrap_or_else(|| processor.start_job(core_count, cluster.now, index));
        let delay =
            Some(processor.poll_job(core_count, cluster.now, end)).filter(|delay| !delay.is_zero())?;
        self.running_jobs.insert((index, queue), end);
        Some(delay)
    }

    /// Returns how long node `index` still needs for the inputs that preceded the first call, or `None` once it may poll its effects.
    pub fn poll_thread(&mut self, cluster: Cluster<'_>, index: usize) -> Option<Duration> {
        let backlog = self.hosts.get_processor(cluster, index).get_backlog(cluster.now, index);
        let end = self.batch_ends.remove(&index).unwrap_or(cluster.now + backlog);
        (cluster.now < end).then(|| {
            self.batch_ends.insert(index, end);
            end - cluster.now
        })
    }

    pub fn take_peak_usage(&mut self) -> Usage {
        self.hosts.take_peak_usage()
    }

    /// Discards the connections, messages and jobs of node `index`.
    pub fn reset_node(&mut self, index: usize) {
        self.endpoints.retain(|id, _| id.local != index && id.remote != index);
        self.limiters.retain(|(local, _), _| *local != index);
        self.loss_detectors.reset_node(index);
        self.running_jobs.retain(|(owner, _), _| *owner != index);
        self.batches.remove(&index);
        self.batch_ends.remove(&index);
    }

    /// Returns the connections that have closed.
    pub fn handle_event(
        &mut self,
        cluster: Cluster<'_>,
        scheduler: &mut Scheduler,
        event: PacketEvent,
    ) -> Vec<StreamId> {
        match event {
            PacketEvent::EncodeBatch(id) | PacketEvent::SendBatch(id, _)
                if cluster.nodes[id.index].id != id => {}
            PacketEvent::EncodeBatch(id) => {
                let batch = self.batches.remove(&id.index).unwrap_or_default();
                let hardware = get_hardware(cluster);
                let processor = self.hosts.get_processor(cluster, id.index);
                let cost = group_by_payload(&batch)
                    .map(|group| processor.compute_signing_cost(id.index, &group[0].payload))
                    .fold(MESSAGE_COST * batch.len() as u32, Duration::saturating_add);
                self.run_on_thread(cluster, id.index, cost);
                // The batch has waited for its turn already.
                let delay = cost.div_f64(hardware.get_core_count(id.index).min(1.0));
                scheduler.schedule_event(delay, Event::Packet(PacketEvent::SendBatch(id, batch)));
            }
            PacketEvent::SendBatch(id, batch) => self.send_batch(cluster, scheduler, id.index, &batch),
            PacketEvent::Send(packet) => self.send_packet(cluster, scheduler, packet),
            PacketEvent::Arrive(packet) => {
                if let Some(delay) = self.push_packet(cluster, packet.recipient, Direction::Inbound, &packet)
                {
                    scheduler.schedule_event(delay, Event::Packet(PacketEvent::Receive(packet)));
                }
            }
            PacketEvent::Receive(packet) => self.receive_packet(cluster, scheduler, packet),
            PacketEvent::PollStream(id) => {
                let poll_at = self.endpoints.get_mut(&id).map(|endpoint| &mut endpoint.poll_at);
                if poll_at.and_then(|time| time.take_if(|time| *time <= cluster.now)).is_some() {
                    self.poll_stream(cluster, scheduler, id);
                }
            }
        }
        std::mem::take(&mut self.stalled_streams)
    }

    fn run_on_thread(&mut self, cluster: Cluster<'_>, index: usize, cost: Duration) -> Duration {
        let core_count = get_hardware(cluster).get_core_count(index);
        self.hosts.get_processor(cluster, index).run_on_thread(core_count, cluster.now, index, cost)
    }

    /// Returns the endpoint `id`, which dials if there is no connection.
    fn connect_stream(&mut self, cluster: Cluster<'_>, id: StreamId) -> &mut Endpoint {
        if !self.endpoints.contains_key(&id) {
            let (hardware, connection_id) = (get_hardware(cluster), self.connection_count);
            self.connection_count += 1;
            for end in [id.get_other_end(), id] {
                let stream = Stream::new(id.lane, end == id);
                self.endpoints.insert(
                    end,
                    Endpoint {
                        stream,
                        connection_id,
                        fallback_until: Duration::ZERO,
                        signature_sent_at: None,
                        poll_at: None,
                    },
                );
                self.hosts.get_processor(cluster, end.local).charge_cost(
                    hardware.get_core_count(end.local),
                    cluster.now,
                    HANDSHAKE_COST,
                );
            }
        }
        self.endpoints.get_mut(&id).expect("the connection exists")
    }

    fn send_batch(
        &mut self,
        cluster: Cluster<'_>,
        scheduler: &mut Scheduler,
        sender: usize,
        batch: &[Envelope],
    ) {
        // The keys are the recipient and the number of copies.
        let mut datagrams: BTreeMap<(usize, u8), Vec<_>> = BTreeMap::new();
        // On lossy paths a node always knows of a recent loss, and `limit_capacity` must measure that load in its few rounds.
        let has_loss = get_hardware(cluster).loss_probability > 0.0
            || self.loss_detectors.has_recent_loss(cluster.now, sender);
        let conditions = NetworkConditions { has_loss, ..cluster.nodes[sender].get_network_conditions() };
        let mut written_streams = BTreeSet::new();
        for group in group_by_payload(batch) {
            let uses_datagrams = get_hardware(cluster).has_datagrams && group[0].lane == Lane::Certification;
            let delivery = uses_datagrams.then(|| Delivery::classify_message(&group[0].payload));
            let size = if uses_datagrams { compute_message_size(&group[0].payload) } else { 0 };
            let delivery = delivery.map(|delivery| delivery.adapt_retry(group[0].payload.len(), conditions));
            for (index, Envelope { recipient, lane, payload, .. }) in group.iter().enumerate() {
                let id = StreamId { local: sender, remote: *recipient, lane: *lane };
                let sent_at = self.connect_stream(cluster, id).signature_sent_at;
                let is_overdue = sent_at.is_some_and(|sent_at| cluster.now >= sent_at + REPLY_TIMEOUT);
                if delivery
                    .is_some_and(|delivery| conditions.is_unanswered || (delivery.is_retry && is_overdue))
                {
                    for end in [id, id.get_other_end()] {
                        self.connect_stream(cluster, end).fallback_until = cluster.now + FALLBACK_DURATION;
                    }
                }
                let endpoint = self.connect_stream(cluster, id);
                let is_in_fallback = cluster.now < endpoint.fallback_until;
                let copy_count = delivery
                    .filter(|_| endpoint.stream.is_established())
                    .map_or(0, |delivery| delivery.count_datagrams(index, is_in_fallback, conditions));
                if copy_count > 0 {
                    if delivery.is_some_and(|delivery| delivery.is_signature) {
                        endpoint.signature_sent_at.get_or_insert(cluster.now);
                    }
                    pack_message(
                        datagrams.entry((*recipient, copy_count)).or_default(),
                        payload.clone(),
                        size,
                    );
                }
                if copy_count == 0 || is_in_fallback {
                    if !endpoint.stream.push_message(payload.clone()) {
                        cluster.increment_counter("dropped_messages");
                    }
                    written_streams.insert(id);
                }
            }
        }
        for ((recipient, copy_count), datagrams) in datagrams {
            for datagram in datagrams {
                let build_packet = |is_copy| Packet {
                    sender,
                    recipient,
                    content: Content::Messages { datagram: datagram.clone(), is_copy },
                };
                let Some(delay) = self.schedule_datagram(cluster, &build_packet(false)) else { continue };
                for copy_index in 0..u32::from(copy_count) {
                    let event = Event::Packet(PacketEvent::Send(build_packet(copy_index > 0)));
                    scheduler.schedule_event(delay + COPY_DELAY * copy_index, event);
                }
            }
        }
        written_streams.into_iter().for_each(|id| self.poll_stream(cluster, scheduler, id));
    }

    fn poll_stream(&mut self, cluster: Cluster<'_>, scheduler: &mut Scheduler, id: StreamId) {
        let is_paced = id.lane == Lane::Background;
        let rate = is_paced.then(|| cluster.nodes[id.local].get_network_conditions().stream_rate).flatten();
        while let Some(endpoint) = self.endpoints.get_mut(&id) {
            endpoint.stream.set_rate(rate);
            match endpoint.stream.poll_segment(cluster.now, get_hardware(cluster).mtu - SEGMENT_HEADER_SIZE) {
                Ok(Some(segment)) => {
                    let content =
                        Content::Segment { lane: id.lane, connection_id: endpoint.connection_id, segment };
                    self.send_packet(
                        cluster,
                        scheduler,
                        Packet { sender: id.local, recipient: id.remote, content },
                    );
                }
                Ok(None) => {
                    if let Some(deadline) = endpoint.stream.get_deadline()
                        && endpoint.poll_at.is_none_or(|poll_at| deadline < poll_at)
                    {
                        endpoint.poll_at = Some(deadline);
                        scheduler.schedule_event(
                            deadline - cluster.now,
                            Event::Packet(PacketEvent::PollStream(id)),
                        );
                    }
                    return;
                }
                Err(Stalled) => {
                    trace!(
                        cluster,
                        "node {} closes its stalled {:?} stream to {}", id.local, id.lane, id.remote
                    );
                    cluster.increment_counter("stalled_connections");
                    self.endpoints.remove(&id);
                    self.endpoints.remove(&id.get_other_end());
                    self.stalled_streams.push(id);
                }
            }
        }
    }

    fn push_packet(
        &mut self,
        cluster: Cluster<'_>,
        index: usize,
        direction: Direction,
        packet: &Packet,
    ) -> Option<Duration> {
        let delay = self.hosts.push_packet(cluster, index, direction, packet.get_size());
        if delay.is_none() {
            cluster.increment_counter("dropped_packets");
            self.loss_detectors.record_drop(packet);
        }
        delay
    }

    fn send_packet(&mut self, cluster: Cluster<'_>, scheduler: &mut Scheduler, packet: Packet) {
        let (hardware, ends) = (get_hardware(cluster), [packet.sender, packet.recipient]);
        cluster.add_to_counter("sent_bytes", packet.get_size() as u64);
        cluster.increment_counter("sent_packets");
        if hardware.find_host(packet.sender) == hardware.find_host(packet.recipient) {
            scheduler.schedule_event(Duration::ZERO, Event::Packet(PacketEvent::Receive(packet)));
        } else if let Some(delay) = self.push_packet(cluster, packet.sender, Direction::Outbound, &packet) {
            if hardware.draw_loss(&mut scheduler.rng, cluster.parameters.seed, ends, cluster.now + delay) {
                return self.loss_detectors.record_drop(&packet);
            }
            let mut delay = delay + cluster.parameters.get_round_trip(packet.sender, packet.recipient) / 2;
            if !hardware.max_jitter.is_zero() {
                delay += draw_duration(&mut scheduler.rng, hardware.max_jitter);
            }
            scheduler.schedule_event(delay, Event::Packet(PacketEvent::Arrive(packet)));
        }
    }

    fn receive_packet(&mut self, cluster: Cluster<'_>, scheduler: &mut Scheduler, packet: Packet) {
        if packet.is_datagram() && !self.admit_datagram(cluster, &packet) {
            return cluster.increment_counter("throttled_datagrams");
        }
        let Packet { sender, recipient, .. } = packet;
        let backlog = self.hosts.get_processor(cluster, recipient).get_backlog(cluster.now, recipient);
        if backlog > MAX_DATAGRAM_DELAY && packet.is_datagram() {
            self.loss_detectors.record_drop(&packet);
            return cluster.increment_counter("dropped_packets");
        }
        self.loss_detectors.record_arrival(cluster.now, &packet);
        let build_id = |lane| StreamId { local: recipient, remote: sender, lane };
        match packet.content {
            Content::Segment { lane, connection_id, segment } => {
                self.receive_segment(cluster, scheduler, build_id(lane), connection_id, segment);
            }
            Content::Messages { datagram, .. } => {
                self.endpoints
                    .entry(build_id(Lane::Certification))
                    .and_modify(|endpoint| endpoint.signature_sent_at = None);
                self.deliver_messages(cluster, scheduler, build_id(Lane::Certification), datagram.messages);
            }
            Content::Probe { .. } if cluster.nodes[recipient].is_paused(cluster.now) => {}
            Content::Probe { sent_at } => {
                let answer =
                    Packet { sender: recipient, recipient: sender, content: Content::Answer { sent_at } };
                let thread_delay = self.run_on_thread(cluster, recipient, MESSAGE_COST);
                if let Some(delay) = self.schedule_datagram(cluster, &answer) {
                    scheduler
                        .schedule_event(delay.max(thread_delay), Event::Packet(PacketEvent::Send(answer)));
                }
            }
            Content::Answer { sent_at } => {
                let delay = self.run_on_thread(cluster, recipient, MESSAGE_COST);
                let samples = vec![(cluster.nodes[sender].get_peer(), cluster.now + delay - sent_at)];
                let event = ProcessEvent::Input(Input::RoundTrips(samples));
                scheduler.schedule_process_event(cluster.nodes[recipient].id, delay, event);
            }
        }
    }

    fn receive_segment(
        &mut self,
        cluster: Cluster<'_>,
        scheduler: &mut Scheduler,
        id: StreamId,
        connection_id: u64,
        segment: Segment,
    ) {
        let endpoint = self.endpoints.get_mut(&id).filter(|endpoint| endpoint.connection_id == connection_id);
        let Some(Endpoint { stream, .. }) = endpoint else { return };
        let was_established = stream.is_established();
        let messages = stream.handle_segment(cluster.now, segment);
        if id.lane == Lane::Certification && !was_established && stream.is_established() {
            self.send_probe(cluster, scheduler, id.local, id.remote);
            self.send_probe(cluster, scheduler, id.remote, id.local);
        }
        self.deliver_messages(cluster, scheduler, id, messages);
        self.poll_stream(cluster, scheduler, id);
    }

    fn deliver_messages(
        &mut self,
        cluster: Cluster<'_>,
        scheduler: &mut Scheduler,
        id: StreamId,
        messages: Vec<Arc<[u8]>>,
    ) {
        for payload in messages {
            let (processor, mut cost) = (self.hosts.get_processor(cluster, id.local), MESSAGE_COST);
            match id.lane {
                Lane::Background => processor.record_download(id.local, payload.len()),
                Lane::Certification => cost += processor.compute_ticket_cost(id.local, &payload),
            }
            self.run_on_thread(cluster, id.local, cost);
            let envelope = Envelope { sender: id.remote, recipient: id.local, lane: id.lane, payload };
            scheduler.schedule_process_event(
                cluster.nodes[id.local].id,
                Duration::ZERO,
                ProcessEvent::Message(envelope),
            );
        }
    }
}

/// Returns the envelopes of each effect in `batch`.
fn group_by_payload(batch: &[Envelope]) -> impl Iterator<Item = &[Envelope]> {
    batch.chunk_by(|first, second| Arc::ptr_eq(&first.payload, &second.payload) && first.lane == second.lane)
}
