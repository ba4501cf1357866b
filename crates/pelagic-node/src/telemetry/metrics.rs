//! The Prometheus metrics of a validator. `docs/configuration.md` lists them.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use pelagic_http::encode_metrics;
use pelagic_protocol::Lane;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::{Family, MetricConstructor};
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Metric, Registry};

use super::collectors::{DiagnosisCollector, ProcessCollector};
use crate::diagnostics::Diagnosis;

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

/// The counters of the UDP socket. Its bytes count toward the Certification lane.
pub(crate) struct DatagramMetrics {
    pub(crate) sent: Counter,
    pub(crate) received: Counter,
    pub(crate) duplicate: Counter,
    pub(crate) invalid: Counter,
    pub(crate) throttled: Counter,
    pub(crate) stale: Counter,
    pub(crate) overflowed: Counter,
    pub(crate) refused: Counter,
    pub(crate) confirmed_peers: Gauge,
}

/// Everything that is counted as it happens.
pub(crate) struct Metrics {
    registry: Registry,
    lanes: [LaneMetrics; 2],
    pub(crate) datagrams: DatagramMetrics,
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
            datagrams: register_datagrams(&mut registry),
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
        }
    }

    pub(crate) fn get_lane(&self, lane: Lane) -> &LaneMetrics {
        &self.lanes[usize::from(lane == Lane::Background)]
    }

    /// Returns the text exposition.
    pub(crate) fn render_text(&self, diagnosis: Option<Arc<Diagnosis>>) -> String {
        let mut collectors = Registry::default();
        collectors.register_collector(Box::new(ProcessCollector));
        if let Some(diagnosis) = diagnosis {
            collectors
                .sub_registry_with_prefix("pelagic")
                .register_collector(Box::new(DiagnosisCollector(diagnosis)));
        }
        encode_metrics(&self.registry) + &encode_metrics(&collectors)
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

fn register_datagrams(registry: &mut Registry) -> DatagramMetrics {
    let [sent, received] = [
        ("datagrams_sent", "Datagrams passed to the kernel"),
        ("datagrams_received", "Datagrams that were authentic and new"),
    ]
    .map(|(name, help)| register_metric(registry, name, help, Counter::default()));
    let help = "Datagrams that this host discarded";
    let dropped = register_metric(registry, "datagrams_dropped", help, Family::<Label, Counter>::default());
    let [duplicate, invalid, throttled, stale, overflowed, refused] =
        ["duplicate", "invalid", "throttled", "stale", "overflow", "refused"]
            .map(|reason| select_label(&dropped, "reason", reason));
    let help = "Admitted peers whose datagrams work in both directions";
    let confirmed_peers = register_metric(registry, "datagram_peers", help, Gauge::default());
    DatagramMetrics {
        sent,
        received,
        duplicate,
        invalid,
        throttled,
        stale,
        overflowed,
        refused,
        confirmed_peers,
    }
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
