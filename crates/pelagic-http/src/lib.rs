//! The client API, shared by nodes and relays.
//!
//! A [`Server`] runs on its own threads, so client load never runs on its host's. *Request threads*
//! run TLS handshakes, answer requests and read old heights. *Broadcast threads* only serve the
//! streams, so requests and reconnections cannot delay a new height.
//!
//! # Invariants
//! - A1: a height is durable before it is first served.
//! - A2: `latest` never decreases, and is never below the request's `min_height`.
//! - A3: a gapless stream carries consecutive heights, and a newest-only stream increasing ones.
//! - A4: a response is `immutable` only if it can never change. Errors are `no-store`.
//! - A5: publishing a height wakes no thread unless a client is waiting for it.
//! - A6: each URL has at most one representation that a cache may store.

mod assets;
mod batch;
mod body_files;
mod certificates;
mod chain_view;
mod config;
mod connection;
mod error;
mod excess_connections;
mod headers;
mod host;
mod http1;
mod limits;
mod listener;
mod metrics;
mod page_cache;
mod priority;
mod range_body;
mod request;
mod request_threads;
mod response;
mod response_cache;
mod routes;
mod segments;
mod server;
mod socket;
mod state;
mod stream;

pub use async_trait::async_trait;
pub use config::{LOOPBACK_NETWORKS, OPERATOR_ADDRESS, PRIVATE_NETWORKS, ServerConfig};
pub use connection::tls::TlsAcceptor;
pub use error::ApiError;
pub use host::Host;
pub use http1::create_connection_builder;
pub use hyper::StatusCode;
pub use ipnet::IpNet;
pub use metrics::encode_metrics;
pub use priority::lower_thread_priority;
pub use server::{Server, bind_listener};
#[cfg(feature = "fuzzing")]
pub use {connection::tls::fuzzing::check_tls, stream::fuzzing::check_websocket};
