//! The server's Prometheus metrics.

use pelagic_history::History;
use prometheus_client::encoding::prometheus_text;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use std::sync::atomic::AtomicU64;

#[derive(Default)]
pub(crate) struct Metrics {
    pub(crate) connections: Gauge<u64, AtomicU64>,
    pub(crate) subscribers: Gauge<u64, AtomicU64>,
    pub(crate) requests: Counter,
    pub(crate) refusals: Counter,
    pub(crate) deliveries: Counter,
    pub(crate) slow_subscribers: Counter,
    pub(crate) tls_handshakes: Counter,
    pub(crate) tls_resumptions: Counter,
    pub(crate) tls_failures: Counter,
    pub(crate) broadcast_seconds: Counter<f64>,
}

impl Metrics {
    pub(crate) fn render_text(
        &self,
        max_connections: usize,
        has_tls: bool,
        history: Option<&History>,
    ) -> String {
        let max_connections = ConstGauge::new(max_connections as u64);
        let missing_count = ConstGauge::new(history.map_or(0, History::count_missing_heights));
        let corrupt_count = ConstCounter::new(history.map_or(0, History::get_corrupt_record_count));
        let mut registry = Registry::with_prefix("pelagic_http");
        registry.register("connections", "Open client connections", self.connections.clone());
        registry.register("max_connections", "The connection limit", max_connections);
        registry.register("subscribers", "Stream subscribers that are up to date", self.subscribers.clone());
        registry.register("requests", "Requests received", self.requests.clone());
        registry.register("refusals", "Connections and requests refused by a limit", self.refusals.clone());
        registry.register("deliveries", "Certificates written to streams", self.deliveries.clone());
        registry.register(
            "slow_subscribers",
            "Streams closed for not reading",
            self.slow_subscribers.clone(),
        );
        registry.register("broadcast_seconds", "Time spent broadcasting", self.broadcast_seconds.clone());
        registry.register("missing_heights", "Final heights that are not stored", missing_count);
        registry.register("corrupt_records", "Stored heights found corrupt", corrupt_count);
        if has_tls {
            registry.register("tls_handshakes", "Completed TLS handshakes", self.tls_handshakes.clone());
            registry.register(
                "tls_resumptions",
                "Handshakes that resumed a session",
                self.tls_resumptions.clone(),
            );
            registry.register(
                "tls_failures",
                "Handshakes that failed or timed out",
                self.tls_failures.clone(),
            );
        }
        encode_metrics(&registry)
    }
}

/// Returns `registry` in the text format of `GET /metrics`.
pub fn encode_metrics(registry: &Registry) -> String {
    let mut text = String::new();
    prometheus_text::encode(&mut text, registry).expect("writing to a string succeeds");
    text
}
