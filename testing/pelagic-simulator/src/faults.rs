//! Draws the crashes, pauses, partitions and disk faults of the fault phase.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;

use crate::cluster::Cluster;
use crate::disk::{Contents, PublicFile};
use crate::parameters::{choose_item, draw_duration};
use crate::plan::Role;

#[derive(Debug)]
pub(crate) enum Fault {
    /// Cuts the power of this node for a random time.
    Outage(usize),
    /// The same after `event_count` events, which puts most crashes inside a burst of activity.
    DelayedOutage {
        index: usize,
        event_count: u32,
    },
    Pause {
        index: usize,
        until: Duration,
    },
    /// Blocks each `(sender, recipient)` link.
    Partition {
        links: Vec<(usize, usize)>,
        until: Duration,
    },
    /// Corrupts one public file of this stopped node, which does not count toward `f`.
    Corruption(usize),
    /// Corrupts or deletes a public file of a running node, which does not count toward `f`.
    Damage {
        index: usize,
        file: PublicFile,
        is_deletion: bool,
    },
    /// Rolls the disk of a stopped node back to a backup, or wipes it.
    DiskLoss {
        index: usize,
        backup_index: Option<usize>,
    },
}

#[derive(Default)]
pub(crate) struct FaultInjector {
    /// Earlier contents of each unreliable disk.
    backups: BTreeMap<usize, Vec<Contents>>,
    has_corrupted_file: bool,
}

impl FaultInjector {
    /// Returns faults that happen together, in order.
    pub fn draw_faults(&mut self, cluster: Cluster<'_>, rng: &mut Rng) -> Vec<Fault> {
        let nodes = cluster.nodes;
        let index = rng.usize(..nodes.len());
        let unreliable = rng.choice(nodes.list_indices(|node| node.role == Role::UnreliableDisk));
        if let Some(index) = unreliable {
            self.backups.entry(index).or_default().push(nodes[index].disk.lock_contents().clone());
        }
        if !self.has_corrupted_file && rng.f64() < cluster.parameters.corruption_probability {
            self.has_corrupted_file = true;
            return vec![Fault::Outage(index), Fault::Corruption(index)];
        }
        match (rng.u8(..13), unreliable) {
            (12, _) => vec![draw_absence(cluster, rng, index)],
            (0..=2, Some(index)) => {
                let backup_index = rng.bool().then(|| rng.usize(..self.backups[&index].len()));
                vec![Fault::Outage(index), Fault::DiskLoss { index, backup_index }]
            }
            (3, _) => (0..nodes.len()).map(Fault::Outage).collect(),
            (4..=6, _) => vec![draw_partition(cluster, rng)],
            _ if !nodes[index].is_running() => Vec::new(),
            (7, _) => vec![Fault::Pause { index, until: cluster.now + draw_outage(cluster, rng) }],
            _ => vec![Fault::DelayedOutage { index, event_count: rng.u32(..60) }],
        }
    }

    pub fn get_backup(&self, index: usize, backup_index: usize) -> &Contents {
        &self.backups[&index][backup_index]
    }
}

/// Returns a duration that ends within the fault phase.
pub(crate) fn draw_outage(cluster: Cluster<'_>, rng: &mut Rng) -> Duration {
    let maximum = Duration::from_millis(choose_item(rng, &[20, 300, 1000, 3000, 12_000]));
    draw_duration(rng, maximum).min(cluster.parameters.fault_duration - cluster.now)
}

/// Cuts off node `index` for up to three epochs, so that it may jump over some.
fn draw_absence(cluster: Cluster<'_>, rng: &mut Rng, index: usize) -> Fault {
    let schedule = cluster.genesis.schedule;
    let duration = draw_duration(rng, 3 * schedule.round_interval * schedule.epoch_length as u32);
    let links = (0..cluster.nodes.len()).flat_map(|other| [(index, other), (other, index)]).collect();
    Fault::Partition { links, until: (cluster.now + duration).min(cluster.parameters.fault_duration) }
}

/// Splits the nodes into two sides, and blocks one or both directions between them.
fn draw_partition(cluster: Cluster<'_>, rng: &mut Rng) -> Fault {
    let (until, is_one_way) = (cluster.now + draw_outage(cluster, rng), rng.u8(..3) == 0);
    let (senders, recipients): (Vec<usize>, Vec<usize>) = (0..cluster.nodes.len()).partition(|_| rng.bool());
    let mut links = Vec::new();
    for &sender in &senders {
        for &recipient in &recipients {
            links.push((sender, recipient));
            links.extend((!is_one_way).then_some((recipient, sender)));
        }
    }
    Fault::Partition { links, until }
}
