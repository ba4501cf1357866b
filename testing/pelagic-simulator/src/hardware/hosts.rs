//! The hosts, and the path of a packet between them.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use fastrand::Rng;

use super::get_hardware;
use super::link::{Link, LinkQueue};
use super::processor::{PACKET_COST, Processor};
use super::steal::{Stalls, Steal};
use crate::cluster::Cluster;

/// The capacity of the hosts and their links. A test may change it during a run, except for `host_count`.
#[derive(Debug, Clone)]
pub struct Hardware {
    /// Node `index` runs on host `index % host_count`. With regions, it is a multiple of 3.
    pub host_count: usize,
    /// The cores of each host that `host_core_counts` does not list. A fraction is a slower core.
    pub core_count: f64,
    /// The core counts that differ, by host.
    pub host_core_counts: BTreeMap<usize, f64>,
    /// The time that the hosts lose to other guests.
    pub steal: Steal,
    /// The link of each host that `host_links` does not list.
    pub link: Link,
    /// The links that differ, by host.
    pub host_links: BTreeMap<usize, Link>,
    /// The size of the largest IP packet.
    pub mtu: usize,
    /// The portion of the packets between two hosts that is lost, besides those that a queue drops.
    pub loss_probability: f64,
    /// For how long a path loses every packet. With zero, losses are independent.
    pub loss_burst_duration: Duration,
    /// The most that a path adds to a packet's delay, uniformly and independently.
    pub max_jitter: Duration,
    /// Whether agreement messages travel in datagrams.
    pub has_datagrams: bool,
}

impl Hardware {
    /// Returns a host of four cores for each node, with `link` and without loss.
    pub fn new(link: Link) -> Self {
        Self {
            host_count: usize::MAX,
            core_count: 4.0,
            host_core_counts: BTreeMap::new(),
            steal: Steal::default(),
            link,
            host_links: BTreeMap::new(),
            mtu: 1500,
            loss_probability: 0.0,
            loss_burst_duration: Duration::ZERO,
            max_jitter: Duration::ZERO,
            has_datagrams: true,
        }
    }

    pub(super) fn find_host(&self, index: usize) -> usize {
        index % self.host_count
    }

    pub(super) fn get_core_count(&self, index: usize) -> f64 {
        self.host_core_counts.get(&self.find_host(index)).copied().unwrap_or(self.core_count)
    }

    fn get_link(&self, index: usize) -> &Link {
        self.host_links.get(&self.find_host(index)).unwrap_or(&self.link)
    }

    /// Returns whether the path between the nodes `ends` loses a packet that enters it at `time`.
    pub(super) fn draw_loss(&self, rng: &mut Rng, seed: u64, ends: [usize; 2], time: Duration) -> bool {
        let sample = match time.as_nanos().checked_div(self.loss_burst_duration.as_nanos()) {
            Some(interval) => {
                let mut hasher = DefaultHasher::new();
                (seed, ends.map(|index| self.find_host(index)), interval).hash(&mut hasher);
                Rng::with_seed(hasher.finish()).f64()
            }
            None => rng.f64(),
        };
        sample < self.loss_probability
    }
}

#[derive(Clone, Copy)]
pub(super) enum Direction {
    Outbound,
    Inbound,
}

/// What a host has used.
#[derive(Default)]
pub(crate) struct Usage {
    /// In the busier direction.
    pub link_bytes: u64,
    /// In the busier direction.
    pub packet_count: u64,
    pub core_time: Duration,
}

#[derive(Default)]
struct Host {
    /// By [`Direction`].
    queues: [LinkQueue; 2],
    processor: Processor,
}

#[derive(Default)]
pub(super) struct Hosts(Vec<Host>);

impl Hosts {
    fn get_host(&mut self, cluster: Cluster<'_>, index: usize) -> &mut Host {
        let (hardware, parameters) = (get_hardware(cluster), cluster.parameters);
        let host_index = hardware.find_host(index);
        for new_index in self.0.len()..=host_index {
            let rank = new_index as f64 / hardware.host_count.min(parameters.committee_size) as f64;
            let mut host = Host::default();
            host.processor.stalls = Stalls::new(parameters.seed << 16 | new_index as u64, rank);
            self.0.push(host);
        }
        let host = &mut self.0[host_index];
        host.processor.stalls.advance_time(cluster.now, hardware.steal);
        host
    }

    pub fn take_peak_usage(&mut self) -> Usage {
        self.0.iter_mut().fold(Usage::default(), |peak, host| Usage {
            link_bytes: host
                .queues
                .iter_mut()
                .map(LinkQueue::take_carried_size)
                .fold(peak.link_bytes, u64::max),
            packet_count: host
                .queues
                .iter_mut()
                .map(LinkQueue::take_packet_count)
                .fold(peak.packet_count, u64::max),
            core_time: host.processor.take_used_time().max(peak.core_time),
        })
    }

    /// Returns the processor of node `index`.
    pub fn get_processor(&mut self, cluster: Cluster<'_>, index: usize) -> &mut Processor {
        &mut self.get_host(cluster, index).processor
    }

    /// Returns the delay after which a packet has passed the link of node `index`, or `None` if it is dropped.
    pub fn push_packet(
        &mut self,
        cluster: Cluster<'_>,
        index: usize,
        direction: Direction,
        size: usize,
    ) -> Option<Duration> {
        let (hardware, now) = (get_hardware(cluster), cluster.now);
        let Host { queues, processor } = self.get_host(cluster, index);
        let link = hardware.get_link(index);
        let delay = queues[direction as usize].push_packet(link, &mut processor.stalls, now, size)?;
        processor.charge_cost(hardware.get_core_count(index), now, PACKET_COST);
        Some(delay)
    }
}
