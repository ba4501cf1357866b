//! A seeded, deterministic, virtual-time driver of [`pelagic_protocol::Validator`]. See `docs/simulator.md`.
//!
//! A violated invariant is a panic whose message starts with the name of the invariant.

mod adversary;
mod attacks;
pub mod busy_handoff;
mod chain;
mod checker;
mod cluster;
mod disk;
mod disk_faults;
mod driver_inputs;
mod effect_hash;
pub mod explorer;
mod faults;
mod geography;
mod hardware;
mod liveness;
mod network;
mod node;
mod operators;
pub mod overload;
mod parameters;
mod percentiles;
mod plan;
mod process;
mod regions;
mod rosters;
mod scheduler;
pub mod short_rounds;
mod simulation;
mod steps;
mod upgrades;

pub use attacks::{Attack, LATENCY_LIMIT};
pub use cluster::Statistics;
pub use disk_faults::DiskLoss;
pub use geography::Geography;
pub use hardware::{Hardware, Link, Steal};
pub use liveness::{Outcome, run_seed};
pub use node::{Node, Nodes};
pub use parameters::Parameters;
pub use percentiles::Percentiles;
pub use plan::{MessageOrdering, Placement, Plan, Role, Step};
pub use regions::{Measurement, Scenario};
pub use scheduler::Envelope;
pub use simulation::{DiskBackup, Simulation};
