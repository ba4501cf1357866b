//! The client API, shared by nodes and relays.
//!
//! A [`Server`] runs on its own threads, so client load never runs on its host's. *Request threads*
//! answer requests and bring stream subscribers up to date from storage. *Broadcast threads* only
//! write each new height to the subscribers that are up to date, so requests cannot delay them.
//!
//! # Invariants
//! - A1: a height is durable before it is first served.
//! - A2: `latest` never decreases, and is never below the request's `min_height`.
//! - A3: a stream carries consecutive heights.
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
mod limits;
mod metrics;
mod page_cache;
mod range_body;
mod request;
mod request_threads;
mod response;
mod response_cache;
mod routes;
mod server;
mod socket;
mod state;
mod stream;

pub use async_trait::async_trait;
pub use config::{LOOPBACK_NETWORKS, ServerConfig};
pub use connection::create_connection_builder;
pub use error::ApiError;
pub use host::Host;
pub use hyper::StatusCode;
pub use ipnet::IpNet;
pub use metrics::encode_metrics;
pub use server::{Server, bind_listener, lower_thread_priority};
