//! The state at which a process stops, and what a restart finds of it.

use fastrand::Rng;

use crate::SimulatedDisk;
use crate::tree::Tree;

/// How a process stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Crash {
    /// `kill -9`. Unsynced changes stay visible, and a later power loss can still take them.
    Kill,
    /// A power loss that keeps no unsynced change.
    DropUnsynced,
    /// A power loss that keeps every size and directory entry, and destroys each block that has an unsynced write.
    DestroyUnsynced,
    /// A power loss after which each unsynced change is independently kept, dropped, torn or destroyed.
    Random,
}

/// The durable and the unsynced state of a disk at one instant.
#[derive(Clone)]
pub struct CrashPoint {
    pub(crate) tree: Tree,
    /// The last operation before it.
    pub description: String,
}

impl CrashPoint {
    /// Returns the disk that the next process finds after `crash`. `seed` decides its faults, and those of the new disk.
    pub fn restart_disk(&self, crash: Crash, seed: u64) -> SimulatedDisk {
        let (mut tree, mut rng) = (self.tree.clone(), Rng::with_seed(seed));
        if crash != Crash::Kill {
            tree.lose_power(crash, &mut rng);
        }
        SimulatedDisk::from_tree(tree, rng)
    }
}
