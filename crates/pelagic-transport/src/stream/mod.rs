//! Messages over TCP: one connection per peer and lane.

pub(super) mod address;
mod connection;
mod copies;
pub(super) mod dial_gate;
pub(super) mod dialer;
pub(crate) mod framing;
pub(super) mod lane;
pub(super) mod listener;
pub(super) mod router;
pub(super) mod seeds;
mod serving;
pub(super) mod socket;
mod watchdogs;
