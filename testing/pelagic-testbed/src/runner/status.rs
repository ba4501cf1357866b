//! The fields of `/v1/status` that the runner uses. Every release has them.

use pelagic_protocol::{CeremonyKind, Phase};
use serde::Deserialize;

/// A validator's status.
pub type Status = pelagic_devnet::status::Status<Ceremony>;

/// The running ceremony, or else the last one.
#[derive(Deserialize)]
pub struct Ceremony {
    pub kind: CeremonyKind,
    pub phase: Phase,
    pub disqualifications: Vec<Disqualification>,
}

/// A dealer that a complaint excluded.
#[derive(Deserialize)]
pub struct Disqualification {
    pub dealer: u16,
}
