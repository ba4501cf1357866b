//! The Prometheus metrics of a validator. `docs/configuration.md` lists them.

use std::sync::atomic::{AtomicU64, Ordering};

use pelagic_http::write_metric;
use pelagic_protocol::{Lane, Phase, State, StatusReport};
use prometheus_client::encoding::prometheus_text;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::{Family, MetricConstructor};
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Metric, Registry};

use crate::files::FSYNC_COUNT;

type Label = [(&'static str, &'static str); 1];

/// The counters of one transport lane.
#[derive(Clone)]
pub(crate) struct LaneMetrics {
    pub(crate) sent_bytes: Counter,
    pub(crate) received_bytes: Counter,
    pub(crate) dropped_messages: Counter,
    pub(crate) throttled_reads: Counter,
    pub(crate) invalid_frames: Counter,
    pub(crate) refused_connections: Counter,
    pub(crate) failed_dials: Counter,
    pub(crate) stalled_connections: Counter,
    pub(crate) connected_peers: Gauge,
    pub(crate) connected_guests: Gauge,
}

/// Everything that is counted as it happens. The gauges of the protocol come from its status.
pub(crate) struct Metrics {
    registry: Registry,
    lanes: [LaneMetrics; 2],
    /// The vote, sign and store steps.
    pub(crate) step_durations: [Histogram; 3],
    pub(crate) fsync_duration: Histogram,
    pub(crate) ceremony_duration: Gauge<f64, AtomicU64>,
    pub(crate) ceremonies: Counter,
    pub(crate) carry_overs: Counter,
    pub(crate) view_changes: Counter,
    pub(crate) retries: Counter,
    pub(crate) variants: Counter,
    pub(crate) quarantines: Counter,
    pub(crate) invalid_messages: Counter,
    pub(crate) erased_secrets: Counter,
    pub(crate) offenses: Counter,
    pub(crate) duplicate_handshakes: Counter,
    problems: Family<Label, Gauge>,
    pub(crate) unreachable_roster_members: Gauge,
    pub(crate) peers_with_other_wire_version: Gauge,
    pub(crate) peers_with_other_anchor: Gauge,
    pub(crate) peers_prepared_for_upgrade: Gauge,
    pub(crate) has_short_retransmission_timeout: Gauge,
}

impl Metrics {
    pub(crate) fn new() -> Self {
        let mut registry = Registry::with_prefix("pelagic");
        let mut counter = |name, help| register_metric(&mut registry, name, help, Counter::default());
        let ceremonies = counter("ceremonies", "Ceremonies activated");
        let carry_overs = counter("carry_overs", "Epochs that kept the previous members and shares");
        let view_changes = counter("view_changes", "Views that an agreement instance left");
        let retries = counter("retries", "Heights and log entries whose signatures were sent again");
        let variants = counter("certificate_variants", "Second certificates seen for the same block");
        let quarantines = counter("quarantines", "Members whose signature this collector found invalid");
        let invalid_messages = counter("invalid_messages", "Malformed or invalid peer messages");
        let erased_secrets = counter("erased_secrets", "Shares and decryption keys erased");
        let offenses = counter("offenses", "Proofs of double votes and invalid dealings stored");
        let duplicate_handshakes =
            counter("duplicate_handshakes", "Handshakes with another process that has this identity");
        let help = "1 while /v1/status lists the problem";
        let problems = register_metric(&mut registry, "problem", help, Family::default());
        let help = "Duration of the last activated ceremony";
        let ceremony_duration =
            register_metric(&mut registry, "ceremony_duration_seconds", help, Gauge::default());
        let help = "Duration of one journal commit";
        let fsync_duration =
            register_metric(&mut registry, "fsync_duration_seconds", help, create_histogram());
        let steps = Family::<Label, _, fn() -> Histogram>::new_with_constructor(create_histogram);
        let help = "Duration of each step from the submission of a block to its finality";
        let steps = register_metric(&mut registry, "step_duration_seconds", help, steps);
        let step_durations = ["vote", "sign", "store"].map(|step| select_label(&steps, "step", step));
        let lanes = register_lanes(&mut registry);
        let [
            unreachable_roster_members,
            peers_with_other_wire_version,
            peers_with_other_anchor,
            peers_prepared_for_upgrade,
            has_short_retransmission_timeout,
        ] = [
            ("unreachable_roster_members", "New addresses of the last roster that do not answer"),
            ("peers_with_other_wire_version", "Admitted peers that announced another wire version"),
            ("peers_with_other_anchor", "Admitted peers that announced another group public key"),
            ("peers_prepared_for_upgrade", "Admitted peers that announced this node's upgrade_height"),
            ("has_short_retransmission_timeout", "1 if the kernel supports TCP_RTO_MIN_US"),
        ]
        .map(|(name, help)| register_metric(&mut registry, name, help, Gauge::default()));
        Self {
            registry,
            lanes,
            unreachable_roster_members,
            peers_with_other_wire_version,
            peers_with_other_anchor,
            peers_prepared_for_upgrade,
            has_short_retransmission_timeout,
            step_durations,
            fsync_duration,
            ceremony_duration,
            ceremonies,
            carry_overs,
            view_changes,
            retries,
            variants,
            quarantines,
            invalid_messages,
            erased_secrets,
            offenses,
            duplicate_handshakes,
            problems,
        }
    }

    pub(crate) fn get_lane(&self, lane: Lane) -> &LaneMetrics {
        &self.lanes[usize::from(lane == Lane::Background)]
    }

    /// Returns the number of admitted peers on the lane that has more of them.
    pub(crate) fn count_connected_peers(&self) -> i64 {
        self.lanes[0].connected_peers.get().max(self.lanes[1].connected_peers.get())
    }

    pub(crate) fn set_problem(&self, code: &'static str, is_present: bool) {
        select_label(&self.problems, "code", code).set(is_present.into());
    }

    /// Returns the text exposition.
    pub(crate) fn render_text(&self, status: Option<&StatusReport>) -> String {
        let mut text = String::new();
        prometheus_text::encode(&mut text, &self.registry).expect("writing to a String is infallible");
        let connected_peers = self.count_connected_peers();
        write_metric(
            &mut text,
            "pelagic_connected_peers",
            "Admitted peers that are connected.",
            connected_peers,
        );
        let help = "Syncs of the journal, blobs, secrets and their directories.";
        write_metric(&mut text, "pelagic_fsyncs_total", help, FSYNC_COUNT.load(Ordering::Relaxed));
        write_process_metrics(&mut text);
        if let Some(status) = status {
            write_status_metrics(&mut text, status);
        }
        text
    }
}

/// Buckets from 0.25 ms to 8 s.
fn create_histogram() -> Histogram {
    Histogram::new(exponential_buckets(0.000_25, 2.0, 16))
}

fn register_metric<M: Metric + Clone>(registry: &mut Registry, name: &str, help: &str, metric: M) -> M {
    registry.register(name, help, metric.clone());
    metric
}

fn select_label<M: Clone, C: MetricConstructor<M>>(
    family: &Family<Label, M, C>,
    key: &'static str,
    value: &'static str,
) -> M {
    family.get_or_create(&[(key, value)]).clone()
}

fn register_lanes(registry: &mut Registry) -> [LaneMetrics; 2] {
    let counters = [
        ("peer_sent_bytes", "Bytes sent to peers after the handshake"),
        ("peer_received_bytes", "Bytes received from peers after the handshake"),
        ("peer_dropped_messages", "Outgoing messages dropped for a full queue or a missing connection"),
        ("peer_throttled_reads", "Reads delayed by a peer's rate limit"),
        ("peer_invalid_frames", "Connections closed for a malformed or oversized frame"),
        ("peer_refused_connections", "Incoming connections that failed the handshake or were not admitted"),
        ("peer_failed_dials", "Failed attempts to connect to a peer"),
        ("peer_stalled_connections", "Background connections reset because their data stayed unacknowledged"),
    ]
    .map(|(name, help)| register_metric(registry, name, help, Family::<Label, Counter>::default()));
    let gauges = [
        ("lane_connected_peers", "Admitted peers connected on the lane"),
        ("lane_connected_guests", "Guests connected on the lane"),
    ]
    .map(|(name, help)| register_metric(registry, name, help, Family::<Label, Gauge>::default()));
    ["certification", "background"].map(|lane| {
        let [
            sent_bytes,
            received_bytes,
            dropped_messages,
            throttled_reads,
            invalid_frames,
            refused_connections,
            failed_dials,
            stalled_connections,
        ] = counters.each_ref().map(|family| select_label(family, "lane", lane));
        let [connected_peers, connected_guests] =
            gauges.each_ref().map(|family| select_label(family, "lane", lane));
        LaneMetrics {
            sent_bytes,
            received_bytes,
            dropped_messages,
            throttled_reads,
            invalid_frames,
            refused_connections,
            failed_dials,
            stalled_connections,
            connected_peers,
            connected_guests,
        }
    })
}

fn write_status_metrics(text: &mut String, status: &StatusReport) {
    let ceremony = status.ceremony.as_ref();
    let phase: u8 = match ceremony.map(|ceremony| ceremony.phase) {
        None | Some(Phase::Activated | Phase::Abandoned) => 0,
        Some(Phase::Deal) => 1,
        Some(Phase::Respond) => 2,
        Some(Phase::Derive) => 3,
    };
    let dealer_count = ceremony.map_or(0, |ceremony| ceremony.dealers.len());
    let disqualified_count = ceremony.map_or(0, |ceremony| ceremony.disqualifications.len());
    let gauges: [(&str, &str, i128); 14] = [
        ("final_height", "The highest final height, or 0.", status.final_height.unwrap_or(0).into()),
        ("epoch", "The epoch of the next height.", status.epoch.into()),
        ("handoff_height", "The last height of the epoch.", status.handoff_height.into()),
        ("committee_size", "The number of members.", status.committee_size.into()),
        (
            "is_member",
            "1 if this validator is in the sitting committee.",
            status.member_index.is_some().into(),
        ),
        (
            "is_recovering",
            "1 while this validator is catching up.",
            (status.state == State::Recovering).into(),
        ),
        ("has_share", "1 if this validator holds a current share.", status.has_share.into()),
        ("term", "Changes of the leader since the start.", status.term.into()),
        ("share_holder_margin", "Known share holders minus the quorum.", status.share_holder_margin.into()),
        ("carried_over", "1 if the newest sealed epoch carried over.", status.carried_over.into()),
        ("missing_heights", "Heights still to be backfilled.", status.missing_height_count.into()),
        ("ceremony_phase", "0 idle, 1 deal, 2 respond, 3 derive.", phase.into()),
        ("ceremony_dealers", "Dealers of the running or last ceremony.", dealer_count as i128),
        (
            "disqualified_dealers",
            "Disqualified dealers of the running or last ceremony.",
            disqualified_count as i128,
        ),
    ];
    for (name, help, value) in gauges {
        write_metric(text, &format!("pelagic_{name}"), help, value);
    }
}

fn write_process_metrics(text: &mut String) {
    let cpu_time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    let cpu_seconds = cpu_time.tv_sec as f64 + cpu_time.tv_nsec as f64 / 1e9;
    write_metric(text, "process_cpu_seconds_total", "User and system CPU time.", cpu_seconds);
    let process_status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    for (field, name, help) in [
        ("VmRSS:", "process_resident_memory_bytes", "Resident memory."),
        ("VmHWM:", "pelagic_peak_resident_memory_bytes", "The highest resident memory since the start."),
    ] {
        let value =
            process_status.lines().find_map(|line| line.strip_prefix(field)?.split_whitespace().next());
        if let Some(kibibytes) = value.and_then(|value| value.parse::<u64>().ok()) {
            write_metric(text, name, help, kibibytes << 10);
        }
    }
}
