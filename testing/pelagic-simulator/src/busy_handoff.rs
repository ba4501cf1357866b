//! A handoff with a third paused, on shared hosts whose links carry few packets and drop them from a short queue.

use std::cell::RefCell;
use std::fmt;
use std::rc::Rc;
use std::time::Duration;

use pelagic_protocol::Lane;
use pelagic_protocol::types::message::{CeremonyMessage, Message, Request};

use crate::hardware::Steal;
use crate::overload::start_chain;
use crate::parameters::Parameters;
use crate::percentiles::Percentiles;
use crate::simulation::Simulation;

/// The node's segments of 1,200 bytes, with their headers.
const MTU: usize = 1240;
/// One host in each region is slow.
const SLOW_HOST_COUNT: usize = 3;
/// The other hosts carry this multiple of its packets.
const FAST_HOST_MULTIPLE: f64 = 2.25;
/// The members are paused this long before the lead.
const SETTLING_DURATION: Duration = Duration::from_secs(8);
const INTERVAL: Duration = Duration::from_secs(2);

/// The committee, the lead and the hosts. The defaults are a small copy of the cluster in `docs/performance.md`.
#[derive(Debug, Clone, clap::Args)]
pub struct BusyHandoff {
    /// The committee size.
    #[arg(long, default_value_t = 120, value_parser = clap::value_parser!(u16).range(4..=1000))]
    pub validators: u16,
    /// The chain's slot duration.
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u64).range(10..=1000))]
    pub round_interval_ms: u64,
    /// The time from the handoff's first possible height to the end of the epoch.
    #[arg(long, default_value_t = 32, value_parser = clap::value_parser!(u64).range(16..=3600))]
    pub lead_seconds: u64,
    /// The number of hosts, a multiple of 3.
    #[arg(long, default_value_t = 12, value_parser = clap::value_parser!(u16).range(3..=1000))]
    pub hosts: u16,
    /// The limit of each region's slow host, in each direction. The other hosts have 2.25 times that.
    #[arg(long, default_value_t = 3500, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    pub packets_per_second: u32,
    /// How long a packet can wait for that limit, besides a stall, before it is dropped.
    #[arg(long, default_value_t = 35, value_parser = clap::value_parser!(u64).range(1..=60_000))]
    pub queue_ms: u64,
    /// The percentage of its time that the slowest host loses to other guests.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u8).range(0..=90))]
    pub steal_percent: u8,
    /// The longest time for which a host stalls.
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u64).range(1..=60_000))]
    pub max_stall_ms: u64,
    /// Determines every random choice.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

/// What all members have sent on the Background lane.
#[derive(Debug, Default)]
struct Traffic {
    dealing_size: usize,
    completion_size: usize,
    refusal_count: usize,
    endorsement_count: usize,
}

/// What happened in one [`INTERVAL`].
#[derive(Debug)]
struct Sample {
    max_latency: Duration,
    sent_packet_count: u64,
    dropped_packet_count: u64,
    traffic: Traffic,
}

/// What happened from the start of the lead to the end of the handoff.
#[derive(Debug)]
pub struct HandoffReport {
    /// The time until the seal, or `None` if the epoch carried over.
    pub duration: Option<Duration>,
    /// Of each height at each running member.
    pub latency: Percentiles,
    running_count: usize,
    samples: Vec<Sample>,
}

fn record_traffic(simulation: &mut Simulation) -> Rc<RefCell<Traffic>> {
    let traffic = Rc::new(RefCell::new(Traffic::default()));
    let recorded = traffic.clone();
    simulation.set_message_filter(move |envelope| {
        let (traffic, size) = (&mut *recorded.borrow_mut(), envelope.payload.len());
        match (envelope.lane == Lane::Background).then(|| Message::decode(&envelope.payload).ok()).flatten() {
            Some(Message::Response { request: Request::Dealing(_), .. }) => traffic.dealing_size += size,
            Some(Message::Response { request: Request::Completion(_), .. }) => {
                traffic.completion_size += size
            }
            Some(Message::Refusal(_)) => traffic.refusal_count += 1,
            Some(Message::Ceremony(CeremonyMessage::Endorsement { .. })) => traffic.endorsement_count += 1,
            _ => {}
        }
        true
    });
    traffic
}

impl BusyHandoff {
    /// Runs the first epoch.
    pub fn measure_handoff(&self) -> HandoffReport {
        let mut parameters =
            Parameters::new_with_round_interval(self.seed, self.validators.into(), self.round_interval_ms);
        // No roster is supplied, so the handoff has the last three eighths of the epoch.
        parameters.epoch_length = 8000 * self.lead_seconds / 3 / self.round_interval_ms;
        parameters.phase_window_ms = (1000 * self.lead_seconds / 16).min(8000);
        let hardware = parameters.get_hardware();
        (hardware.host_count, hardware.core_count, hardware.mtu) = (self.hosts.into(), 8.0, MTU);
        let mut simulation = start_chain(parameters);
        let schedule = simulation.genesis.schedule;
        let start_height = schedule.compute_deadlines(0).default_roster.0;
        let run_to_height = |simulation: &mut Simulation, height| {
            simulation
                .run_until(Duration::MAX / 2, |simulation| simulation.chain.get_height() >= Some(height))
        };
        run_to_height(
            &mut simulation,
            start_height - SETTLING_DURATION.as_millis() as u64 / self.round_interval_ms,
        );
        // Each host loses a third of its members.
        let hosts = usize::from(self.hosts);
        let indices = (0..).filter(|index| index / hosts % 3 == index % 3).take(simulation.get_fault_bound());
        indices.for_each(|index| simulation.pause_node(index));
        simulation.advance_time(SETTLING_DURATION / 2);
        self.limit_hosts(&mut simulation);
        run_to_height(&mut simulation, start_height);

        let (traffic, started_at) = (record_traffic(&mut simulation), simulation.now);
        let (mut latencies, mut samples) = (Vec::new(), Vec::new());
        simulation.take_latencies();
        while simulation.get_committee(1).is_none()
            && simulation.now < started_at + 2 * Duration::from_secs(self.lead_seconds)
        {
            let read_counts = |simulation: &Simulation| {
                ["sent_packets", "dropped_packets"].map(|name| simulation.get_counter(name))
            };
            let earlier_counts = read_counts(&simulation);
            simulation.run_until(INTERVAL, |simulation| simulation.get_committee(1).is_some());
            let (counts, new_latencies) = (read_counts(&simulation), simulation.take_latencies());
            samples.push(Sample {
                max_latency: new_latencies.iter().copied().max().unwrap_or_default(),
                sent_packet_count: counts[0] - earlier_counts[0],
                dropped_packet_count: counts[1] - earlier_counts[1],
                traffic: traffic.take(),
            });
            latencies.extend(new_latencies);
        }
        HandoffReport {
            duration: (simulation.get_counter("handoffs") > 0).then(|| simulation.now - started_at),
            latency: Percentiles::from_latencies(latencies),
            running_count: usize::from(self.validators) - simulation.get_fault_bound(),
            samples,
        }
    }

    fn limit_hosts(&self, simulation: &mut Simulation) {
        let (hardware, max_delay) =
            (simulation.parameters.get_hardware(), Duration::from_millis(self.queue_ms));
        let slow_link = hardware.link.limit_packets(self.packets_per_second, max_delay);
        hardware.link = hardware
            .link
            .limit_packets((f64::from(self.packets_per_second) * FAST_HOST_MULTIPLE) as u32, max_delay);
        hardware.host_links.extend((0..SLOW_HOST_COUNT).map(|host| (host, slow_link)));
        hardware.steal = Steal {
            max_portion: f64::from(self.steal_percent) / 100.0,
            max_stall: Duration::from_millis(self.max_stall_ms),
        };
    }
}

impl fmt::Display for HandoffReport {
    /// Writes a Markdown table with a row per interval, and a summary.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "| second | maximum, ms | packets/s per member | dropped | dealings; completions, kB/s per member | refusals | endorsements |"
        )?;
        writeln!(formatter, "| --- | --- | --- | --- | --- | --- | --- |")?;
        let divisor = self.running_count * INTERVAL.as_secs() as usize;
        for (index, Sample { max_latency, sent_packet_count, dropped_packet_count, traffic }) in
            (0..).zip(&self.samples)
        {
            writeln!(
                formatter,
                "| {} | {} | {} | {dropped_packet_count} | {}; {} | {} | {} |",
                (INTERVAL * index).as_secs(),
                max_latency.as_millis(),
                *sent_packet_count as usize / divisor,
                traffic.dealing_size / divisor / 1000,
                traffic.completion_size / divisor / 1000,
                traffic.refusal_count,
                traffic.endorsement_count,
            )?;
        }
        let dropped_count: u64 = self.samples.iter().map(|sample| sample.dropped_packet_count).sum();
        write!(formatter, "\np50 / p99 / maximum: {} ms; {dropped_count} dropped packets; ", self.latency)?;
        match self.duration {
            Some(duration) => write!(formatter, "sealed after {:.1} s", duration.as_secs_f64()),
            None => write!(formatter, "carried over"),
        }
    }
}
