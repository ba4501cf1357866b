//! A sentry's `/metrics`, `/healthz` and `/readyz`. None of them names an address.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use http_body_util::Full;
use hyper::body::Bytes;
use hyper::header::CONTENT_TYPE;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Response, StatusCode};
use hyper_util::rt::TokioIo;
use pelagic_transport::{accept_connection, register_metric};
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;

use super::State;
use super::pool::Pool;

const MAX_CONNECTION_COUNT: usize = 16;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_HEADER_SIZE: usize = 8 << 10;
const METRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

type Label = [(&'static str, &'static str); 1];

pub(super) struct Metrics {
    registry: Registry,
    sessions: Gauge,
    pub(super) refused_connections: Counter,
    pub(super) evicted_connections: Counter,
    pub(super) inbound: DirectionMetrics,
    pub(super) outbound: DirectionMetrics,
}

/// Of the traffic toward the validator, or from it.
pub(super) struct DirectionMetrics {
    pub(super) streams: Gauge,
    pub(super) stream_bytes: Counter,
    pub(super) datagrams: Counter,
    pub(super) dropped_datagrams: Counter,
}

impl Metrics {
    pub(super) fn new() -> Self {
        let mut registry = Registry::with_prefix("pelagic_sentry");
        let help = "Control connections of the validator";
        let sessions = register_metric(&mut registry, "sessions", help, Gauge::default());
        let [refused_connections, evicted_connections] = [
            (
                "refused_connections",
                "Connections that failed authentication, or exceeded the limit on streams",
            ),
            ("evicted_connections", "Waiting connections that were closed for newer ones"),
        ]
        .map(|(name, help)| register_metric(&mut registry, name, help, Counter::default()));
        let help = "Open streams, by the side that has dialed";
        let streams = register_metric(&mut registry, "streams", help, Family::<Label, Gauge>::default());
        let counters = [
            ("stream_bytes", "Bytes forwarded on streams"),
            ("datagrams", "Forwarded datagrams"),
            ("dropped_datagrams", "Datagrams that were invalid, above the rate limit, or without a route"),
        ]
        .map(|(name, help)| register_metric(&mut registry, name, help, Family::<Label, Counter>::default()));
        let [inbound, outbound] = ["inbound", "outbound"].map(|direction| {
            let label = [("direction", direction)];
            let [stream_bytes, datagrams, dropped_datagrams] =
                counters.each_ref().map(|family| family.get_or_create(&label).clone());
            let streams = streams.get_or_create(&label).clone();
            DirectionMetrics { streams, stream_bytes, datagrams, dropped_datagrams }
        });
        Self { registry, sessions, refused_connections, evicted_connections, inbound, outbound }
    }
}

pub(super) async fn serve_metrics(state: Arc<State>, listener: TcpListener) {
    let pool = Arc::new(Pool::new(MAX_CONNECTION_COUNT, REQUEST_TIMEOUT, Counter::default()));
    loop {
        let (state, pool, (stream, _)) = (state.clone(), pool.clone(), accept_connection(&listener).await);
        let service = service_fn(move |request| {
            std::future::ready(Ok::<_, Infallible>(create_response(&state, request.uri().path())))
        });
        let connection = http1::Builder::new()
            .keep_alive(false)
            .max_buf_size(MAX_HEADER_SIZE)
            .serve_connection(TokioIo::new(stream), service);
        tokio::spawn(async move { pool.run_future(connection).await });
        tokio::task::yield_now().await;
    }
}

fn create_response(state: &State, path: &str) -> Response<Full<Bytes>> {
    let session_count = state.sessions.borrow().len();
    let (status, content_type, body) = match path {
        "/metrics" => {
            let mut text = String::new();
            state.metrics.sessions.set(session_count as i64);
            encode(&mut text, &state.metrics.registry).expect("writing to a String is infallible");
            (StatusCode::OK, METRICS_TYPE, text)
        }
        "/readyz" if session_count == 0 => {
            (StatusCode::SERVICE_UNAVAILABLE, "text/plain", "the validator is not connected\n".into())
        }
        "/readyz" | "/healthz" => (StatusCode::OK, "text/plain", "ok\n".into()),
        _ => (StatusCode::NOT_FOUND, "text/plain", "expected /metrics, /healthz or /readyz\n".into()),
    };
    let response = Response::builder().status(status).header(CONTENT_TYPE, content_type);
    response.body(body.into()).expect("the header is valid")
}
