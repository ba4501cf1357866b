//! Connections, and the delay, loss and duplication of messages.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use pelagic_dishonest::MessageClass;
use pelagic_protocol::types::message::Message;
use pelagic_protocol::{Input, Lane};

use crate::cluster::Cluster;
use crate::hardware::{PacketEvent, PacketNetwork, StreamId, Usage};
use crate::parameters::draw_duration;
use crate::plan::MessageOrdering;
use crate::scheduler::{Envelope, ProcessEvent, Scheduler};

/// What Linux adds to the round trip for its retransmission timeout.
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
pub(crate) const MAX_REGIONAL_JITTER: Duration = Duration::from_millis(1);

/// How many peers a node probes in one tick.
const PROBE_COUNT: usize = 6;

type Filter = Box<dyn FnMut(&Envelope) -> bool>;

#[derive(Default)]
pub(crate) struct Network {
    /// The time until which each `(sender, recipient)` link drops everything.
    blocked_until: BTreeMap<(usize, usize), Duration>,
    /// `(lower index, higher index, lane)`.
    connections: HashSet<(usize, usize, Lane)>,
    /// The nodes whose links drop everything.
    isolated: BTreeSet<usize>,
    /// Classes of messages, with the nodes that do not receive them.
    starved: Vec<(MessageClass, Vec<usize>)>,
    /// When the last message of each `(sender, recipient, lane)` arrives.
    arrival_times: HashMap<(usize, usize, Lane), Duration>,
    /// The nodes that have the next wire version. They connect only to each other.
    upgraded: BTreeSet<usize>,
    /// How many round trips each node has tried to sample.
    probe_counts: BTreeMap<usize, usize>,
    filter: Option<Filter>,
    packets: PacketNetwork,
}

impl Network {
    pub fn set_filter(&mut self, filter: Filter) {
        self.filter = Some(filter);
    }

    fn is_upgraded(&self, index: usize) -> bool {
        self.upgraded.contains(&index)
    }

    pub fn set_upgraded(&mut self, index: usize, is_upgraded: bool) {
        if is_upgraded {
            self.upgraded.insert(index);
        } else {
            self.upgraded.remove(&index);
        }
    }

    /// Returns whether the packets of `sender` reach a process of `recipient`.
    pub fn is_reachable(&self, cluster: Cluster<'_>, sender: usize, recipient: usize) -> bool {
        self.blocked_until.get(&(sender, recipient)).is_none_or(|until| cluster.now >= *until)
            && cluster.nodes[recipient].is_running()
            && ![sender, recipient].iter().any(|index| self.isolated.contains(index))
    }

    pub fn block_link(&mut self, sender: usize, recipient: usize, until: Duration) {
        self.blocked_until.insert((sender, recipient), until);
    }

    pub fn isolate_nodes(&mut self, indices: Vec<usize>) {
        self.isolated.extend(indices);
    }

    /// Drops the messages of `class` to the nodes `indices`.
    pub fn starve_nodes(&mut self, class: MessageClass, indices: Vec<usize>) {
        self.starved.push((class, indices));
    }

    /// Undoes [`Self::isolate_nodes`] and [`Self::starve_nodes`].
    pub fn restore_links(&mut self) {
        self.starved.clear();
        for index in std::mem::take(&mut self.isolated) {
            self.close_connections(index);
        }
    }

    pub fn close_connections(&mut self, index: usize) {
        self.connections.retain(|(lower, higher, _)| *lower != index && *higher != index);
        self.packets.reset_node(index);
    }

    pub fn send_message(
        &mut self,
        cluster: Cluster<'_>,
        scheduler: &mut Scheduler,
        sender: usize,
        mut recipients: Vec<usize>,
        lane: Lane,
        payload: Arc<[u8]>,
    ) {
        let Cluster { parameters, nodes, .. } = cluster;
        if lane == Lane::Certification {
            cluster.add_to_counter("certification_messages", recipients.len() as u64);
        }
        for (class, starved) in &self.starved {
            if Message::decode(&payload).is_ok_and(|message| class.contains(&message)) {
                recipients.retain(|recipient| !starved.contains(recipient));
            }
        }
        for recipient in recipients {
            let envelope = Envelope { sender, recipient, lane, payload: payload.clone() };
            let has_address = nodes[sender].has_address(&nodes[recipient].get_peer());
            let connection = (sender.min(recipient), sender.max(recipient), lane);
            if self.filter.as_mut().is_some_and(|filter| !filter(&envelope))
                || !(has_address || self.connections.contains(&connection))
                || !self.connect_nodes(cluster, scheduler, sender, recipient, lane)
                || scheduler.draw_fault(parameters, parameters.loss_probability)
            {
                continue;
            }
            if scheduler.draw_fault(parameters, parameters.duplication_probability) {
                self.deliver_message(cluster, scheduler, envelope.clone());
            }
            self.deliver_message(cluster, scheduler, envelope);
        }
    }

    /// Schedules the arrival of `envelope`.
    pub fn deliver_message(&mut self, cluster: Cluster<'_>, scheduler: &mut Scheduler, envelope: Envelope) {
        let (&Envelope { sender, recipient, lane, .. }, parameters) = (&envelope, cluster.parameters);
        if parameters.hardware.is_some() {
            return self.packets.send_message(cluster, scheduler, envelope);
        }
        let chosen_delay = choose_adversarial_delay(cluster, &mut scheduler.rng, [sender, recipient]);
        let mut delay = match (chosen_delay, parameters.regional_loss_probability) {
            (Some(delay), _) => delay,
            (None, Some(probability)) => {
                let find_site = |index| parameters.geography.find_site(index, parameters.committee_size);
                let probability = if find_site(sender) == find_site(recipient) { 0.0 } else { probability };
                draw_regional_delay(
                    &mut scheduler.rng,
                    parameters.get_round_trip(sender, recipient),
                    probability,
                )
            }
            (None, None) => scheduler.draw_delay(parameters, parameters.max_latency),
        };
        if parameters.is_synchronous {
            let arrival_time = self.arrival_times.entry((sender, recipient, lane)).or_default();
            *arrival_time = (cluster.now + delay).max(*arrival_time);
            delay = *arrival_time - cluster.now;
        }
        scheduler.schedule_process_event(cluster.nodes[recipient].id, delay, ProcessEvent::Message(envelope));
    }

    /// Probes the next peers of node `index` in cyclic order. Returns the round trips, unless the probes are packets.
    pub fn sample_round_trips(
        &mut self,
        cluster @ Cluster { nodes, parameters, .. }: Cluster<'_>,
        scheduler: &mut Scheduler,
        index: usize,
    ) -> Input {
        let peers = nodes.list_indices(|peer| nodes[index].has_address(&peer.get_peer()));
        let probe_count = self.probe_counts.entry(index).or_insert(index);
        let offset = *probe_count % peers.len().max(1);
        *probe_count += PROBE_COUNT;
        let probed = peers.iter().cycle().skip(offset).take(PROBE_COUNT.min(peers.len()));
        let mut samples = Vec::new();
        for &peer in probed {
            if !self.is_reachable(cluster, index, peer) || !self.is_reachable(cluster, peer, index) {
                continue;
            }
            match parameters.hardware {
                Some(_) => self.packets.send_probe(cluster, scheduler, index, peer),
                None => samples.push((nodes[peer].get_peer(), parameters.get_round_trip(index, peer))),
            }
        }
        Input::RoundTrips(samples)
    }

    pub fn handle_packet_event(
        &mut self,
        cluster: Cluster<'_>,
        scheduler: &mut Scheduler,
        event: PacketEvent,
    ) {
        if matches!(&event, PacketEvent::Receive(packet) if !self.is_reachable(cluster, packet.sender, packet.recipient))
        {
            return;
        }
        for StreamId { local, remote, lane } in self.packets.handle_event(cluster, scheduler, event) {
            self.connections.remove(&(local.min(remote), local.max(remote), lane));
            if lane == Lane::Certification {
                self.connect_nodes(cluster, scheduler, local, remote, lane);
            }
        }
    }

    /// Returns for how long, at least, `event` of node `index` still waits for its host's processor.
    pub fn poll_processor(
        &mut self,
        cluster: Cluster<'_>,
        index: usize,
        event: &ProcessEvent,
    ) -> Option<Duration> {
        let process = cluster.parameters.hardware.as_ref().and(cluster.nodes[index].process.as_ref())?;
        match event {
            ProcessEvent::RunJob(queue) => self.packets.poll_job(cluster, index, *queue),
            ProcessEvent::PollEffects if process.is_poll_due(cluster.now) => {
                self.packets.poll_thread(cluster, index)
            }
            _ => None,
        }
    }

    /// Returns, and forgets, the most that any host has used.
    pub fn take_peak_usage(&mut self) -> Usage {
        self.packets.take_peak_usage()
    }

    /// Establishes the connection if there is none. Returns whether `sender` reaches `recipient`.
    pub fn connect_nodes(
        &mut self,
        cluster @ Cluster { nodes, .. }: Cluster<'_>,
        scheduler: &mut Scheduler,
        sender: usize,
        recipient: usize,
        lane: Lane,
    ) -> bool {
        if !self.is_reachable(cluster, sender, recipient)
            || self.is_upgraded(sender) != self.is_upgraded(recipient)
        {
            return false;
        }
        if self.connections.insert((sender.min(recipient), sender.max(recipient), lane)) {
            for (local, remote) in [(sender, recipient), (recipient, sender)] {
                let input = Input::PeerConnected { peer: nodes[remote].get_peer(), lane };
                scheduler.schedule_process_event(nodes[local].id, Duration::ZERO, ProcessEvent::Input(input));
            }
        }
        true
    }
}

/// Returns the delay between the nodes `ends`, if the adversary chooses it.
fn choose_adversarial_delay(cluster: Cluster<'_>, rng: &mut Rng, ends: [usize; 2]) -> Option<Duration> {
    let is_delayed = match cluster.parameters.plan.as_ref()?.ordering {
        _ if ends.iter().any(|index| cluster.nodes[*index].is_dishonest()) => false,
        MessageOrdering::Random => return None,
        MessageOrdering::Extremes => rng.bool(),
        MessageOrdering::Slowest => true,
        MessageOrdering::VictimsLast => ends.iter().any(|index| cluster.victims.contains(index)),
    };
    Some(cluster.parameters.max_latency * u32::from(is_delayed))
}

/// Returns the delay of a message, each transmission of which is lost with `loss_probability`.
fn draw_regional_delay(rng: &mut Rng, round_trip: Duration, loss_probability: f64) -> Duration {
    let (mut delay, mut timeout) = (round_trip / 2, round_trip + MIN_RETRANSMISSION_TIMEOUT);
    while rng.f64() < loss_probability {
        (delay, timeout) = (delay + timeout, timeout * 2);
    }
    delay + draw_duration(rng, MAX_REGIONAL_JITTER)
}

/// Formats a message for the trace, with 6 digits of each hash and signature, and the start of each list of bytes.
pub(crate) fn describe_payload(payload: &[u8]) -> String {
    let (text, mut digit_count, mut list_length) = (format!("{:?}", Message::decode(payload)), 0, 0);
    let is_kept = |character: &char| {
        digit_count = if character.is_ascii_hexdigit() { digit_count + 1 } else { 0 };
        list_length = if matches!(character, '0'..='9' | ',' | ' ') { list_length + 1 } else { 0 };
        digit_count <= 6 && list_length <= 18
    };
    text.chars().filter(is_kept).take(900).collect()
}
