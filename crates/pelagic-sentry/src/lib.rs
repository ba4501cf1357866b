//! Both ends of the tunnel between a hidden validator and its sentries. `docs/sentries.md` specifies it.
//!
//! [`Sentry`] is the public process, and [`Sentries`] the validator's [`pelagic_transport::Tunnel`]. The validator opens every
//! connection between them: one control connection, and one more per stream of a peer. The peers' handshakes, records and
//! datagrams pass unchanged.
//!
//! # Invariants
//! - N1: a sentry sends to a third party only at the authenticated request of its validator, or on a connection that the
//!   third party has opened.
//! - N2: a sentry has no static key. Its validator does not trust it, and bounds whatever it can cause.
//! - N3: [`Sentries`] sends packets only to the configured socket addresses.
//! - N4: the validator receives datagrams only from those. Otherwise a member could find it, by sending its own session's
//!   datagrams to candidate addresses and awaiting an answer.

mod client;
mod control;
mod datagram;
#[cfg(any(test, feature = "fuzzing"))]
mod fuzzing;
mod server;
#[cfg(test)]
mod tests;

pub use self::client::{MAX_SENTRY_COUNT, SOCKETS_PER_SENTRY, Sentries, bind_tunnel_socket};
#[cfg(feature = "fuzzing")]
pub use self::fuzzing::check_sentry_input;
pub use self::server::{ListenError, Sentry, SentryOptions};
