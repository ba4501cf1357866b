//! The Prometheus metrics of a validator. `docs/configuration.md` lists them.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use pelagic_http::encode_metrics;
use pelagic_transport::{TransportMetrics, register_metric};
use prometheus_client::collector::Collector;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;

use super::collectors::ProcessCollector;

type Label = [(&'static str, &'static str); 1];

/// Everything that is counted as it happens.
pub(crate) struct Metrics {
    registry: Registry,
    pub(crate) transport: Arc<TransportMetrics>,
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
    pub(crate) lost_sentries: Counter,
    pub(crate) unreachable_roster_members: Gauge,
    pub(crate) peers_with_other_wire_version: Gauge,
    pub(crate) peers_with_other_anchor: Gauge,
    pub(crate) peers_prepared_for_upgrade: Gauge,
}

impl Metrics {
    pub(crate) fn new(wire_version: u32) -> Self {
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
        let lost_sentries = counter("lost_sentries", "Sessions with a sentry that have ended");
        let labels =
            [("version", env!("CARGO_PKG_VERSION").to_owned()), ("wire_version", wire_version.to_string())];
        registry.register("build", "This node's release and wire version", Info::new(labels));
        let help = "Duration of the last activated ceremony";
        let ceremony_duration =
            register_metric(&mut registry, "ceremony_duration_seconds", help, Gauge::default());
        let help = "Duration of one journal commit";
        let fsync_duration =
            register_metric(&mut registry, "fsync_duration_seconds", help, create_histogram());
        let steps = Family::<Label, _, fn() -> Histogram>::new_with_constructor(create_histogram);
        let help = "Duration of each step from the submission of a block to its finality";
        let steps = register_metric(&mut registry, "step_duration_seconds", help, steps);
        let step_durations =
            ["vote", "sign", "store"].map(|step| steps.get_or_create(&[("step", step)]).clone());
        let [
            unreachable_roster_members,
            peers_with_other_wire_version,
            peers_with_other_anchor,
            peers_prepared_for_upgrade,
        ] = [
            ("unreachable_roster_members", "New addresses of the last roster that do not answer"),
            ("peers_with_other_wire_version", "Admitted peers that announced another wire version"),
            ("peers_with_other_anchor", "Admitted peers that announced another group public key"),
            ("peers_prepared_for_upgrade", "Admitted peers that announced this node's upgrade_height"),
        ]
        .map(|(name, help)| register_metric(&mut registry, name, help, Gauge::default()));
        Self {
            transport: Arc::new(TransportMetrics::register(&mut registry)),
            registry,
            unreachable_roster_members,
            peers_with_other_wire_version,
            peers_with_other_anchor,
            peers_prepared_for_upgrade,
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
            lost_sentries,
        }
    }

    /// Returns the text exposition, with the metrics of `diagnosis`.
    pub(crate) fn render_text(&self, diagnosis: Option<impl Collector>) -> String {
        let mut collectors = Registry::default();
        collectors.register_collector(Box::new(ProcessCollector));
        if let Some(diagnosis) = diagnosis {
            collectors.sub_registry_with_prefix("pelagic").register_collector(Box::new(diagnosis));
        }
        encode_metrics(&self.registry) + &encode_metrics(&collectors)
    }
}

/// Buckets from 0.25 ms to 8 s.
fn create_histogram() -> Histogram {
    Histogram::new(exponential_buckets(0.000_25, 2.0, 16))
}
