//! The server's Prometheus metrics.

use std::fmt::{Display, Write};
use std::sync::atomic::{AtomicU64, Ordering};

use crate::state::State;

#[derive(Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    pub(crate) fn add(&self, increment: u64) {
        self.0.fetch_add(increment, Ordering::Relaxed);
    }

    pub(crate) fn get(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

#[derive(Default)]
pub(crate) struct Counters {
    pub(crate) requests: Counter,
    pub(crate) deliveries: Counter,
    pub(crate) slow_subscribers: Counter,
    pub(crate) broadcast_microseconds: Counter,
}

/// Appends one metric to Prometheus `text`: a counter if `name` ends in `_total`, or else a gauge.
pub fn write_metric(text: &mut String, name: &str, help: &str, value: impl Display) {
    let metric_type = if name.ends_with("_total") { "counter" } else { "gauge" };
    writeln!(text, "# HELP {name} {help}\n# TYPE {name} {metric_type}\n{name} {value}")
        .expect("writing to a string succeeds");
}

pub(crate) fn render_server_metrics(state: &State) -> String {
    let (counters, limiter) = (&state.counters, &state.limiter);
    let history = state.history.get();
    let missing_count = history.map_or(0, |history| history.count_missing_heights());
    let corrupt_count = history.map_or(0, |history| history.get_corrupt_record_count());
    let metrics = [
        ("connections", "Open client connections.", limiter.get_connection_count() as u64),
        ("max_connections", "The connection limit.", state.config.max_connections as u64),
        ("subscribers", "Stream subscribers that are up to date.", state.broadcaster.get_subscriber_count()),
        ("requests_total", "Requests received.", counters.requests.get()),
        ("refusals_total", "Connections and requests refused by a limit.", limiter.refusals.get()),
        ("deliveries_total", "Certificates written to streams.", counters.deliveries.get()),
        (
            "slow_subscribers_total",
            "Subscribers disconnected for not reading.",
            counters.slow_subscribers.get(),
        ),
        ("broadcast_microseconds_total", "Time spent broadcasting.", counters.broadcast_microseconds.get()),
        ("missing_heights", "Final heights that are not stored.", missing_count),
        ("corrupt_records_total", "Stored heights found corrupt.", corrupt_count),
    ];
    let mut text = String::new();
    for (name, help, value) in metrics {
        write_metric(&mut text, &format!("pelagic_http_{name}"), help, value);
    }
    text
}
