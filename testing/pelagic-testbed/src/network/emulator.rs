//! Delay and loss between regions, for kernels without `netem`.
//!
//! `tc` redirects packets from the loopback interface to a TUN device. A thread per queue of that device holds
//! each packet for the delay between its regions, and writes it back. The packets of a flow stay in order.

use std::{
    collections::{HashMap, VecDeque},
    fs, io,
    net::Ipv4Addr,
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::{Context as _, Result, ensure};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use serde::{Deserialize, Serialize};
use tun_rs::{DeviceBuilder, SyncDevice};

use super::{SOURCE_NETWORK, Source, is_in_namespace, probe::Probe, run_command, run_script};
use crate::{
    checker::latency::Percentiles,
    schedule::derive_random,
    topology::{NetworkSettings, Topology},
};

pub(super) const DEVICE_NAME: &str = "regions";
const MTU: u16 = 1500;
/// The packets that the kernel keeps per queue until its thread reads them.
const QUEUE_LENGTH: u32 = 32_000;
/// The most packets that a thread reads before it releases those that are due.
const READ_BATCH_SIZE: usize = 64;
/// How often an idle thread checks whether it must stop.
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The regions of the processes. A packet from or to any other endpoint passes at once.
#[derive(Clone, Default)]
pub struct Endpoints {
    /// By source address.
    pub addresses: HashMap<Ipv4Addr, usize>,
    /// By listening port, at any other address.
    pub ports: HashMap<u16, usize>,
}

impl Endpoints {
    /// Returns the regions of the sender and the recipient of an IPv4 `packet` with TCP or UDP.
    fn find_regions(&self, packet: &[u8]) -> Option<(usize, usize)> {
        let header_size = usize::from(packet.first()? & 0xf) * 4;
        let find_region = |address_offset: usize, port_offset: usize| {
            let address = Ipv4Addr::from(*packet.get(address_offset..)?.first_chunk::<4>()?);
            let port = u16::from_be_bytes(*packet.get(header_size + port_offset..)?.first_chunk()?);
            self.addresses.get(&address).or_else(|| self.ports.get(&port)).copied()
        };
        find_region(12, 0).zip(find_region(16, 2))
    }
}

/// What the emulator did.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct EmulationReport {
    /// The packets that it read.
    pub packet_count: u64,
    /// The most packets that it read in one second.
    pub peak_packet_rate: u64,
    /// The packets that it dropped for `loss_percent`.
    pub lost_count: u64,
    /// The packets that the kernel dropped because it did not read them in time.
    pub overflow_count: u64,
    /// By how many microseconds the probe's datagrams exceeded their delay.
    pub error_us: Percentiles,
}

/// A release time and an IPv4 packet.
type DelayedPacket = (Duration, Vec<u8>);

/// The packets in flight of one queue. It has no I/O.
struct DelayLine {
    topology: Topology,
    endpoints: Endpoints,
    loss_probability: f64,
    rng: fastrand::Rng,
    /// One queue per distinct delay, so each is in the order of its release times.
    queues: Vec<(Duration, VecDeque<DelayedPacket>)>,
    lost_count: u64,
    /// The packets of each second since the start.
    packet_counts: Vec<u64>,
}

impl DelayLine {
    fn new(settings: &NetworkSettings, endpoints: Endpoints, seed: u64) -> Self {
        Self {
            topology: settings.get_topology(),
            endpoints,
            loss_probability: settings.loss_percent / 100.0,
            rng: fastrand::Rng::with_seed(seed),
            queues: Vec::new(),
            lost_count: 0,
            packet_counts: Vec::new(),
        }
    }

    fn insert_packet(&mut self, now: Duration, packet: &[u8]) {
        let second = now.as_secs() as usize;
        self.packet_counts.resize(second + 1, 0);
        self.packet_counts[second] += 1;
        let regions = self.endpoints.find_regions(packet);
        if regions.is_some_and(|(from, to)| from != to) && self.rng.f64() < self.loss_probability {
            self.lost_count += 1;
            return;
        }
        let delay = regions.map_or(Duration::ZERO, |(from, to)| self.topology.get_delay(from, to));
        let entry = (now + delay, packet.to_vec());
        match self.queues.iter_mut().find(|(queue_delay, _)| *queue_delay == delay) {
            Some((_, queue)) => queue.push_back(entry),
            None => self.queues.push((delay, VecDeque::from([entry]))),
        }
    }

    fn poll_packet(&mut self, now: Duration) -> Option<Vec<u8>> {
        let mut queues = self.queues.iter_mut();
        queues.find_map(|(_, queue)| queue.pop_front_if(|(time, _)| *time <= now)).map(|(_, packet)| packet)
    }

    fn get_deadline(&self) -> Option<Duration> {
        self.queues.iter().filter_map(|(_, queue)| Some(queue.front()?.0)).min()
    }
}

/// The threads of the emulation. Dropping it ends them, and so removes the device.
pub struct Emulator {
    must_stop: Arc<AtomicBool>,
    threads: Vec<JoinHandle<io::Result<DelayLine>>>,
    probe: Probe,
}

impl Emulator {
    /// Applies `settings` to the packets between `endpoints`, and of every [`Source::Region`].
    pub fn start(settings: &NetworkSettings, mut endpoints: Endpoints, seed: u64) -> Result<Self> {
        ensure!(is_in_namespace(), "emulated regions need `pelagic-testbed run`");
        let topology = settings.get_topology();
        let regions = 0..topology.count_regions();
        endpoints.addresses.extend(regions.map(|region| (Source::Region(region).get_address(), region)));
        let builder = DeviceBuilder::new().name(DEVICE_NAME).mtu(MTU);
        let device = builder.multi_queue(true).build_sync().context("cannot create a TUN device")?;
        run_script("ip", "-batch", &format!("link set {DEVICE_NAME} txqueuelen {QUEUE_LENGTH}\n"))?;
        // The packets that return have loopback addresses.
        for (name, value) in [("route_localnet", "1"), ("accept_local", "1"), ("rp_filter", "0")] {
            for device_name in [DEVICE_NAME, "all"] {
                let path = format!("/proc/sys/net/ipv4/conf/{device_name}/{name}");
                fs::write(&path, value).with_context(|| format!("cannot write {path}"))?;
            }
        }
        let selectors =
            ["protocol 17 0xff".to_owned(), format!("src {SOURCE_NETWORK}"), format!("dst {SOURCE_NETWORK}")];
        let filters = selectors.map(|selector| {
            let action = format!("action mirred egress redirect dev {DEVICE_NAME}");
            format!("filter add dev lo ingress protocol ip prio 1 u32 match ip {selector} {action}\n")
        });
        run_script(
            "tc",
            "-batch",
            &format!("qdisc replace dev {DEVICE_NAME} root noqueue\n{}", filters.concat()),
        )?;

        let thread_count = thread::available_parallelism()?.get().div_ceil(2);
        let mut devices = (1..thread_count).map(|_| device.try_clone()).collect::<io::Result<Vec<_>>>()?;
        devices.push(device);
        let (must_stop, start) = (Arc::new(AtomicBool::new(false)), Instant::now());
        let spawn_thread = |(device, number)| {
            let line = DelayLine::new(settings, endpoints.clone(), derive_random(seed, "loss", &[number]));
            let must_stop = Arc::clone(&must_stop);
            let builder = thread::Builder::new().name("emulator".to_owned());
            builder.spawn(move || forward_packets(&device, line, start, &must_stop))
        };
        let threads = devices.into_iter().zip(0..).map(spawn_thread).collect::<io::Result<_>>()?;
        Ok(Self { probe: Probe::start(&topology)?, must_stop, threads })
    }

    /// Discards the probe's samples so far.
    pub fn reset_probe(&self) {
        self.probe.take_errors_us();
    }

    /// Ends the emulation.
    pub fn stop(mut self) -> Result<EmulationReport> {
        let output =
            run_command(Command::new("ip").args(["-json", "-statistics", "link", "show", DEVICE_NAME]))?;
        let statistics: serde_json::Value = serde_json::from_slice(&output)?;
        let overflow_count = statistics[0]["stats64"]["tx"]["dropped"].as_u64();
        let mut report = EmulationReport {
            overflow_count: overflow_count.with_context(|| format!("ip lists no drops of {DEVICE_NAME}"))?,
            error_us: Percentiles::compute(self.probe.take_errors_us()),
            ..EmulationReport::default()
        };
        self.must_stop.store(true, Ordering::Relaxed);
        let mut packet_counts = HashMap::<usize, u64>::new();
        for thread in self.threads.drain(..) {
            let line =
                thread.join().expect("forward_packets does not panic").context("the emulator failed")?;
            report.lost_count += line.lost_count;
            for (second, count) in line.packet_counts.into_iter().enumerate() {
                *packet_counts.entry(second).or_default() += count;
            }
        }
        report.packet_count = packet_counts.values().sum();
        report.peak_packet_rate = packet_counts.into_values().max().unwrap_or(0);
        Ok(report)
    }
}

impl Drop for Emulator {
    fn drop(&mut self) {
        self.must_stop.store(true, Ordering::Relaxed);
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

fn forward_packets(
    device: &SyncDevice,
    mut line: DelayLine,
    start: Instant,
    must_stop: &AtomicBool,
) -> io::Result<DelayLine> {
    device.set_nonblocking(true)?;
    let mut buffer = [0; MTU as usize];
    while !must_stop.load(Ordering::Relaxed) {
        let wait = line.get_deadline().map(|deadline| deadline.saturating_sub(start.elapsed()));
        let timeout = wait.map_or(STOP_POLL_INTERVAL, |wait| wait.min(STOP_POLL_INTERVAL));
        let timeout = Timespec::try_from(timeout).expect("STOP_POLL_INTERVAL fits a Timespec");
        rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(device, PollFlags::IN)], Some(&timeout)))?;
        for _ in 0..READ_BATCH_SIZE {
            match device.recv(&mut buffer) {
                Ok(size) => line.insert_packet(start.elapsed(), &buffer[..size]),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        let now = start.elapsed();
        while let Some(packet) = line.poll_packet(now) {
            device.send(&packet)?;
        }
    }
    Ok(line)
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOST: Ipv4Addr = Ipv4Addr::LOCALHOST;

    /// Port `r` listens in region `r`, and member 0 connects from region 2.
    fn create_line(loss_percent: f64) -> DelayLine {
        let settings =
            toml::from_str(&format!("topology = 'three_regions'\nloss_percent = {loss_percent:?}"));
        let addresses = HashMap::from([(Source::Member(0).get_address(), 2)]);
        DelayLine::new(&settings.unwrap(), Endpoints { addresses, ports: HashMap::from([(0, 0), (1, 1)]) }, 1)
    }

    fn build_packet(from: (Ipv4Addr, u16), to: (Ipv4Addr, u16)) -> Vec<u8> {
        let (addresses, ports) = ([from.0, to.0].map(|ip| ip.octets()), [from.1, to.1].map(u16::to_be_bytes));
        [&[0x45; 12], addresses.as_flattened(), ports.as_flattened()].concat()
    }

    #[test]
    fn packet_waits_for_half_of_the_round_trip_between_its_regions() {
        let member = (Source::Member(0).get_address(), 1);
        for (from, to, expected_ms) in [
            ((HOST, 0), (HOST, 1), 40),
            ((HOST, 1), (HOST, 1), 0),
            (member, (HOST, 0), 80),
            ((HOST, 1), member, 110),
            ((HOST, 9), (HOST, 1), 0),
        ] {
            let (mut line, packet, now) = (create_line(0.0), build_packet(from, to), Duration::from_secs(1));
            line.insert_packet(now, &packet);
            let deadline = now + Duration::from_millis(expected_ms);
            assert_eq!(line.get_deadline(), Some(deadline));
            assert_eq!(line.poll_packet(deadline - Duration::from_nanos(1)), None);
            assert_eq!(line.poll_packet(deadline), Some(packet));
        }
    }

    #[test]
    fn only_packets_between_regions_are_lost() {
        for (port, expected) in [(0, 0..1), (1, 900..1100)] {
            let mut line = create_line(10.0);
            (0..10_000)
                .for_each(|_| line.insert_packet(Duration::ZERO, &build_packet((HOST, 0), (HOST, port))));
            let delivered_count = std::iter::from_fn(|| line.poll_packet(Duration::MAX)).count() as u64;
            assert!(expected.contains(&line.lost_count), "lost_count is {}", line.lost_count);
            assert_eq!(delivered_count + line.lost_count, 10_000);
        }
    }
}
