//! Runs fault scenarios with real processes, and checks their records against the promises P1 to P8.
//!
//! [`runner`] executes one host's part of a [`scenario`] and writes a [`record`]; [`checker`] reads the
//! records of all parts. `docs/testbed.md` is the manual.

pub mod blocks;
pub mod certificate;
pub mod checker;
pub mod disk;
pub mod episodes;
pub mod faulty_node;
pub mod network;
pub mod preload;
pub mod record;
pub mod runner;
pub mod scenario;
pub mod schedule;
pub mod topology;
pub mod trace;
