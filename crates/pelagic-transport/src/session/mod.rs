//! Authenticates a peer, and derives the keys of a connection and its datagrams.

pub(super) mod announcement;
pub(super) mod handshake;
pub(super) mod noise;
