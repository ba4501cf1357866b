//! Draws successive disk faults. The next one may follow as soon as the affected node reports that it is restored.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;

use crate::checker::ControlLog;
use crate::cluster::{Cluster, trace};
use crate::disk::{Contents, PublicFile};
use crate::faults::Fault;
use crate::parameters::choose_item;

/// Two scrub intervals and a margin. A running node must have noticed a damaged file by then.
const DETECTION_TIMEOUT: Duration = Duration::from_secs(45);

/// A loss of data that makes a node faulty.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DiskLoss {
    /// The data directory is empty.
    Wipe,
    /// The data directory has its contents of an earlier time.
    Rollback,
    /// The operator has removed one corrupt share or key.
    RemovedSecret,
    /// The operator has removed the corrupt journal.
    RemovedJournal,
}

struct DamagedFile {
    index: usize,
    file: PublicFile,
    damaged_at: Duration,
    /// That of the process of node `index` at `damaged_at`.
    incarnation: u64,
}

#[derive(Default)]
pub(crate) struct DiskFaults {
    /// Earlier contents of each disk, oldest first.
    backups: BTreeMap<usize, Vec<Contents>>,
    last_damage: Option<DamagedFile>,
}

impl DiskFaults {
    /// Backs up the participants' disks. Returns one of them and its loss, unless `f` nodes are faulty.
    pub fn draw_loss(
        &mut self,
        cluster: Cluster<'_>,
        log: &ControlLog,
        rng: &mut Rng,
    ) -> Option<(usize, DiskLoss)> {
        let loss = *rng.choice(&cluster.parameters.disk_losses)?;
        let mut indices = list_participants(cluster, log);
        for &index in &indices {
            self.backups.entry(index).or_default().push(cluster.nodes[index].disk.lock_contents().clone());
        }
        // A node that is not restored yet can lose more data.
        if !cluster.nodes.can_add_fault() {
            indices.retain(|index| cluster.nodes[*index].is_faulty() && rng.u8(..8) == 0);
        }
        let index = rng.choice(indices)?;
        (cluster.now < cluster.parameters.fault_duration && rng.bool()).then_some((index, loss))
    }

    /// Returns what `loss` leaves of the disk of the stopped node `index`.
    pub fn draw_contents(
        &self,
        cluster: Cluster<'_>,
        rng: &mut Rng,
        index: usize,
        loss: DiskLoss,
    ) -> Contents {
        let mut contents = cluster.nodes[index].disk.lock_contents().clone();
        let counter_name = match loss {
            DiskLoss::Wipe => {
                contents = Contents::default();
                "disk_wipes"
            }
            DiskLoss::Rollback => {
                let backups = &self.backups[&index];
                let max_age = choose_item(rng, &[3, backups.len()]);
                contents = choose_item(rng, &backups[backups.len().saturating_sub(max_age)..]);
                "disk_rollbacks"
            }
            DiskLoss::RemovedSecret => {
                if let Some(name) = rng.choice(contents.secrets.keys()).cloned() {
                    trace!(cluster, "node {index} loses the secret {name}");
                    contents.secrets.remove(&name);
                }
                "removed_secrets"
            }
            DiskLoss::RemovedJournal => {
                contents.clear_journal();
                "removed_journals"
            }
        };
        cluster.increment_counter(counter_name);
        contents
    }

    /// Returns damage to a public file of a running participant, unless the last damage may still await its repair.
    /// Half of the draws take another copy of the last file.
    pub fn draw_damage(&mut self, cluster: Cluster<'_>, log: &ControlLog, rng: &mut Rng) -> Option<Fault> {
        let probability = cluster.parameters.damage_probability;
        if probability == 0.0 || rng.f64() >= probability {
            return None;
        }
        if let Some(damage) = &self.last_damage {
            if damage.is_pending(cluster) {
                return None;
            }
            cluster.nodes[damage.index].disk.lock_contents().discard_damaged_blobs();
        }
        let index = rng.choice(list_participants(cluster, log))?;
        let (node, last_file) = (&cluster.nodes[index], self.last_damage.take().map(|damage| damage.file));
        let contents = node.disk.lock_contents();
        let file = last_file
            .filter(|file| contents.is_intact(file) && rng.bool())
            .or_else(|| contents.draw_public_file(rng))?;
        let incarnation = node.id.incarnation;
        self.last_damage =
            Some(DamagedFile { index, file: file.clone(), damaged_at: cluster.now, incarnation });
        Some(Fault::Damage { index, file, is_deletion: rng.bool() })
    }
}

impl DamagedFile {
    /// Returns whether the file is still damaged, and its node has not reported that it is restored after a scrub.
    fn is_pending(&self, cluster: Cluster<'_>) -> bool {
        let node = &cluster.nodes[self.index];
        let has_scrubbed =
            node.id.incarnation != self.incarnation || cluster.now >= self.damaged_at + DETECTION_TIMEOUT;
        !(node.disk.lock_contents().is_intact(&self.file) || has_scrubbed && node.is_ready())
    }
}

/// Returns the running honest nodes that receive a live sharing, or are in the newest committee or a pending roster.
fn list_participants(cluster: Cluster<'_>, log: &ControlLog) -> Vec<usize> {
    let receivers = log.get_live_activations().iter().map(|activation| &activation.receivers);
    let committees =
        receivers.chain(log.get_committees().last()).chain(log.get_rosters(log.get_newest_log()));
    cluster.nodes.list_indices(|node| {
        node.is_running()
            && !node.is_dishonest()
            && committees.clone().any(|committee| committee.find_index(&node.get_peer()).is_some())
    })
}
