//! A relay: it verifies final certificates from its upstreams, stores them, and serves the client API.
//!
//! A relay holds no secret and trusts no upstream. It follows all of them at once, so the first
//! valid copy of a height wins, and one that is down, slow or dishonest costs no time.
//!
//! # Invariants
//! - U1: only certificates that verify under the trust anchor are stored or served.
//! - U2: after a start or a suspension, `latest` is served only once the committee has signed a new nonce of the relay,
//!   with a height that the relay holds. No upstream can fake that, and no state of the data directory replaces it.
//! - U3: every height below the latest is eventually stored, if some upstream has it.
//! - U4: the relay is ready only while new heights arrive, or some upstream is *live*: its progress document leads
//!   to a validator that follows the chain.
//! - U5: an upstream repeats the page of another only after twice the time that its own last page took.
//! - U6: it connects only to its configured upstreams, and to URLs that a member of a certified committee has signed,
//!   at addresses no more private than the committee's own.

mod address_scope;
mod backfill;
mod discovery;
mod disk;
mod document_proxy;
mod epochs;
mod error;
mod follower;
mod freshness;
mod host;
mod monitor;
mod options;
mod pages;
mod pauses;
mod relay;
mod retention;
mod segments;
mod store;
mod suspension;
mod upstream;
mod upstream_status;

pub use error::RelayError;
pub use options::RelayOptions;
pub use relay::{Relay, run_relay};
