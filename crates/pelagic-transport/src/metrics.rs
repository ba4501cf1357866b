//! The Prometheus metrics of the transport. `docs/configuration.md` lists them.

use pelagic_types::message::Lane;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::{Metric, Registry};

use crate::message_kind::KIND_NAMES;

/// By their index in [`KIND_NAMES`].
type MessageCounters = [Counter; KIND_NAMES.len()];
type Label = [(&'static str, &'static str); 1];

/// Everything that the transport counts.
pub struct TransportMetrics {
    lanes: [LaneMetrics; 2],
    pub(crate) datagrams: DatagramMetrics,
    pub(crate) duplicate_handshakes: Counter,
    pub(crate) has_short_retransmission_timeout: Gauge,
}

/// The counters of one transport lane.
#[derive(Clone)]
pub(crate) struct LaneMetrics {
    pub(crate) sent_bytes: Counter,
    pub(crate) received_bytes: Counter,
    pub(crate) dropped_messages: Counter,
    pub(crate) throttled_reads: Counter,
    pub(crate) invalid_frames: Counter,
    pub(crate) refused_connections: Counter,
    pub(crate) dials: Counter,
    pub(crate) failed_dials: Counter,
    pub(crate) stalled_connections: Counter,
    pub(crate) connected_peers: Gauge,
    pub(crate) stream_peers: Gauge,
    pub(crate) connected_non_members: Gauge,
    /// Those on the streams of both lanes.
    pub(crate) messages: MessageCounters,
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
    pub(crate) messages: MessageCounters,
    pub(crate) repeated_messages: Counter,
}

impl TransportMetrics {
    /// Creates the metrics, and adds them to `registry`.
    pub fn register(registry: &mut Registry) -> Self {
        let help = "Handshakes of another process that has this identity, here or with a peer";
        let duplicate_handshakes =
            register_metric(registry, "duplicate_handshakes", help, Counter::default());
        let help = "Messages sent to peers, once per recipient";
        let family = Family::<[(&str, &str); 2], Counter>::default();
        let messages = register_metric(registry, "peer_sent_messages", help, family);
        let [stream_messages, datagram_messages] = ["tcp", "udp"].map(|medium| {
            KIND_NAMES.map(|kind| messages.get_or_create(&[("medium", medium), ("kind", kind)]).clone())
        });
        let help = "1 if the kernel supports TCP_RTO_MIN_US";
        Self {
            has_short_retransmission_timeout: register_metric(
                registry,
                "has_short_retransmission_timeout",
                help,
                Gauge::default(),
            ),
            duplicate_handshakes,
            lanes: register_lanes(registry, &stream_messages),
            datagrams: register_datagrams(registry, datagram_messages),
        }
    }

    pub(crate) fn get_lane(&self, lane: Lane) -> &LaneMetrics {
        &self.lanes[usize::from(lane == Lane::Background)]
    }
}

/// Adds `metric` to `registry`, and returns a handle to it.
pub fn register_metric<M: Metric + Clone>(registry: &mut Registry, name: &str, help: &str, metric: M) -> M {
    registry.register(name, help, metric.clone());
    metric
}

fn select_label<M: Clone + Default>(family: &Family<Label, M>, key: &'static str, value: &'static str) -> M {
    family.get_or_create(&[(key, value)]).clone()
}

fn register_datagrams(registry: &mut Registry, messages: MessageCounters) -> DatagramMetrics {
    let [sent, received, repeated_messages] = [
        ("datagrams_sent", "Datagrams passed to the kernel"),
        ("datagrams_received", "Datagrams that were authentic and new"),
        ("peer_repeated_messages", "Messages sent in datagrams again for lack of an acknowledgement"),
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
        messages,
        repeated_messages,
    }
}

fn register_lanes(registry: &mut Registry, messages: &MessageCounters) -> [LaneMetrics; 2] {
    let counters = [
        ("peer_sent_bytes", "Bytes sent to peers after the handshake"),
        ("peer_received_bytes", "Bytes received from peers after the handshake"),
        ("peer_dropped_messages", "Outgoing messages dropped for a full queue or a missing connection"),
        ("peer_throttled_reads", "Reads delayed by a peer's rate limit"),
        ("peer_invalid_frames", "Connections closed for a malformed or oversized frame"),
        ("peer_refused_connections", "Incoming connections that failed the handshake or were not admitted"),
        ("peer_dials", "Attempts to connect to an admitted peer"),
        ("peer_failed_dials", "Failed attempts to connect to a peer"),
        ("peer_stalled_connections", "Background connections reset because their data stayed unacknowledged"),
    ]
    .map(|(name, help)| register_metric(registry, name, help, Family::<Label, Counter>::default()));
    let gauges = [
        ("lane_connected_peers", "Admitted peers connected on the lane"),
        ("lane_streams", "Admitted peers with an open stream on the lane"),
        ("lane_connected_guests", "Non-members connected on the lane"),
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
            dials,
            failed_dials,
            stalled_connections,
        ] = counters.each_ref().map(|family| select_label(family, "lane", lane));
        let [connected_peers, stream_peers, connected_non_members] =
            gauges.each_ref().map(|family| select_label(family, "lane", lane));
        LaneMetrics {
            sent_bytes,
            received_bytes,
            dropped_messages,
            throttled_reads,
            invalid_frames,
            refused_connections,
            messages: messages.clone(),
            dials,
            failed_dials,
            stalled_connections,
            connected_peers,
            stream_peers,
            connected_non_members,
        }
    })
}
