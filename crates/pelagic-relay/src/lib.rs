//! A relay: it verifies final certificates from its upstreams, stores them, and serves the client API.
//!
//! A relay holds no secret and trusts no upstream. It follows all of them at once, so the first
//! valid copy of a height wins, and one that is down, slow or dishonest costs no time.
//!
//! # Invariants
//! - U1: only certificates that verify under the trust anchor are stored or served.
//! - U2: after a start, `latest` is served only once the relay holds the highest height reported, which is at least
//!   its own from before the start. It must also hold the final height that a current validator had after the
//!   start, and without its original history, 10 s after it.
//! - U3: every height below the latest is eventually stored, if some upstream has it.
//! - U4: the relay is ready only while some upstream is *live*: it delivers new heights, or the chain has
//!   stalled and its status leads to an active validator.
//! - U5: an upstream repeats the page of another only after twice the time that its own last page took.

mod backfill;
mod document_proxy;
mod epochs;
mod follower;
mod host;
mod monitor;
mod options;
mod pages;
mod progress;
mod relay;
mod store;
mod upstream_status;

pub use options::RelayOptions;
pub use relay::{Relay, RelayError, run_relay};
