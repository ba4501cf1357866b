//! A verifying client for Pelagic nodes and relays.
//!
//! Endpoints are untrusted. The client returns only certificates that verify under its trust
//! anchor, and it fails over when an endpoint is down, behind or dishonest.
//!
//! # Invariants
//! - C1: every certificate returned is final, and is the one that was requested.
//! - C2: the *high-water mark* is the highest height returned. It is durable before that height is
//!   returned, and an answer that implies a lower latest height is rejected as stale.
//! - C3: a [`Watcher`] yields consecutive heights, across reconnections and endpoints.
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

mod client;
mod endpoint;
mod error;
mod events;
mod high_water_mark;
mod requests;
mod watcher;

pub use client::{Client, ClientOptions, RoundOutcome};
pub use endpoint::{Endpoint, InvalidEndpoint};
pub use error::{ClientError, EndpointError};
pub use events::{EventDecoder, EventTooLarge};
pub use pelagic_certificate::{FinalCertificate, TrustAnchor};
pub use watcher::Watcher;
