//! A verifying client for Pelagic nodes and relays.
//!
//! Endpoints are untrusted. The client returns only certificates that verify under its trust
//! anchor. The default feature `https` adds TLS, through `rustls`, and WebSocket.
//!
//! # Invariants
//! - Q1: every certificate returned is final, and is the one that was requested.
//! - Q2: the *high-water mark* is the highest height returned. It is durable before that height is
//!   returned, and an answer that implies a lower latest height is rejected as stale.
//! - Q3: a [`Watcher`] yields consecutive heights, across reconnections and endpoints. One of
//!   [`Client::watch_latest`] yields ascending heights.
//! - Q4: an endpoint that is down, slow, behind or dishonest delays a query by at most the grace
//!   period, a page by at most its hedge delay, and a stream by 750 ms and two round trips.
//! - Q5: with a [`Freshness`], every answer about the end of the chain rests on a certificate within
//!   its `max_age`.
//! - Q6: the credentials in an endpoint's URL go only to that endpoint, and appear in no error.
//! - Q7: a download times out only if it stops progressing, and is repeated only if another endpoint
//!   may be faster. A client that is far behind therefore downloads about one copy.
//! - Q8: while one endpoint delivers on time, the others that offer a WebSocket send no certificate.
//!
//! ```no_run
//! # async fn follow() -> Result<(), Box<dyn std::error::Error>> {
//! use pelagic_client::{Client, ClientOptions, TrustAnchor};
//!
//! let anchor = TrustAnchor::parse(&std::fs::read("anchor.json")?)?;
//! let client = Client::new(anchor, vec!["http://127.0.0.1:8080".parse()?], ClientOptions::default())?;
//! let mut watcher = client.watch(None);
//! loop {
//!     match watcher.next_certificate().await {
//!         Ok(certificate) => println!("height {} is final", certificate.body.height),
//!         Err(error) => eprintln!("retrying: {error}"),
//!     }
//! }
//! # }
//! ```

mod backoff;
mod base_url;
mod client;
mod connector;
mod download_meter;
mod endpoint;
mod endpoint_error;
mod endpoint_set;
mod error;
mod events;
mod freshness;
mod hedge_delay;
mod high_water_mark;
mod json_size;
mod merged_stream;
mod options;
mod queries;
mod running_clock;
mod source_selector;
mod subscription;
mod tcp_connector;
mod verifier;
mod watcher;
#[cfg_attr(not(feature = "https"), path = "no_web_socket.rs")]
mod web_socket;

pub use backoff::Backoff;
pub use base_url::{InvalidEndpoint, redact_url};
pub use client::{Client, PAGE_SIZE};
pub use download_meter::DownloadMeter;
pub use endpoint::{Endpoint, MAX_DECODED_SIZE};
pub use endpoint_error::EndpointError;
pub use error::{ClientError, MAX_MIN_INTERVAL};
pub use events::{EventDecoder, EventTooLarge};
pub use freshness::Freshness;
pub use hedge_delay::HedgeDelay;
pub use json_size::estimate_decoded_size;
pub use options::{ClientOptions, DEFAULT_GRACE_PERIOD};
pub use pelagic_certificate::{FinalCertificate, TrustAnchor, VerifiedParticipation};
pub use queries::RoundOutcome;
#[cfg(feature = "fuzzing")]
pub use subscription::fuzzing::check_subscription;
pub use watcher::Watcher;
