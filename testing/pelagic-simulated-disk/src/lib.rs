//! A seeded in-memory file system that keeps only what the rules F1 to F4 of [`pelagic_files::FileSystem`] promise.
//!
//! A test runs a store on [`SimulatedDisk::get_disk`], and collects a [`CrashPoint`] after each change. Each one restarts
//! as an independent disk, so one run of a workload covers a crash at every write, and a recovery can be crashed in turn.
//!
//! Tasks of a [`pelagic_files::Worker`] run on the caller's thread, so a run depends only on its seed. The syncs of both
//! sides take effect when the caller awaits the result, so a crash can find either side, or both, incomplete.
//!
//! It has no symbolic links and no permissions, and paths are absolute.

mod crash;
mod directory;
mod disk;
mod file;
mod file_system;
mod tree;

pub use crash::{Crash, CrashPoint};
pub use disk::{Operation, OperationKind, SimulatedDisk};
pub use file::Damage;
