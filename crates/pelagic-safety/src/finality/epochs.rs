//! What the applied control logs and the final certificates establish: the committees in use, which of their
//! sharings are live, and which ceremonies were abandoned.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use pelagic_certificate::CertificateBody;
use pelagic_types::bytes::{Bytes, Hash};
use pelagic_types::committee::Committee;
use pelagic_types::entry::Entry;
use pelagic_types::identifiers::{CeremonyId, ControlLogId, LogPosition};
use pelagic_types::identity::PublicKeys;

/// The committee of one control log.
pub struct Epoch {
    pub committee: Arc<Committee>,
    pub own_index: Option<u16>,
    /// How many entries of the log are applied.
    entry_count: u32,
    /// The index of the Open whose ceremony is running.
    running_index: Option<u32>,
    /// The indices of the applied entries that did not open a ceremony, or whose ceremony was abandoned.
    abandoned_indices: BTreeSet<u32>,
    /// The activated sharings, oldest first.
    activated: Vec<Hash>,
    /// The sharings under which a height of this epoch is final.
    finalized: Vec<Hash>,
    /// The highest final height of this epoch, with its sharing.
    highest_final: Option<(u64, Hash)>,
    /// Whether a height of a later epoch is final.
    is_superseded: bool,
    /// When the newest sharing was activated by a refresh.
    pub refreshed_at: Option<Duration>,
    /// Whether its receivers have had time to derive their shares.
    pub is_refreshed_sharing_enabled: bool,
}

#[derive(Default)]
pub struct Epochs {
    epochs: BTreeMap<ControlLogId, Epoch>,
    /// The newest epoch with a final height, if it was unknown then, and the sharings of those heights. The highest one
    /// does not suffice, since both sharings of a refresh sign for a while.
    early_finalized: (ControlLogId, Vec<Hash>),
}

impl Epoch {
    /// Returns the sharings that no final height has superseded, oldest first.
    pub fn get_live_sharings(&self) -> &[Hash] {
        let first_index = self.activated.iter().rposition(|root| self.finalized.contains(root));
        if self.is_superseded { &[] } else { &self.activated[first_index.unwrap_or(0)..] }
    }

    /// Returns the sharing that the next ceremony deals; zero before the genesis.
    pub fn get_newest_sharing(&self) -> Hash {
        self.activated.last().copied().unwrap_or(Hash::ZERO)
    }

    pub fn has_finalized(&self, root: &Hash) -> bool {
        self.finalized.contains(root)
    }

    /// Returns whether the highest final height has a sharing whose Activate is not applied.
    pub fn lacks_final_sharing(&self) -> bool {
        self.highest_final.is_some_and(|(_, root)| !self.activated.contains(&root))
    }
}

impl Epochs {
    pub fn insert_epoch(
        &mut self,
        log: ControlLogId,
        committee: Arc<Committee>,
        sharing: Hash,
        own_keys: &PublicKeys,
    ) {
        let epoch = Epoch {
            own_index: committee.find_member(own_keys),
            committee,
            entry_count: 0,
            running_index: None,
            abandoned_indices: BTreeSet::new(),
            activated: Vec::from_iter((sharing != Hash::ZERO).then_some(sharing)),
            finalized: if self.early_finalized.0 == log {
                self.early_finalized.1.clone()
            } else {
                Vec::new()
            },
            highest_final: None,
            is_superseded: false,
            refreshed_at: None,
            is_refreshed_sharing_enabled: true,
        };
        self.epochs.insert(log, epoch);
    }

    /// Activates the sharing of the highest final height of each ended log, if a jump has skipped its Activate. An unknown
    /// sharing may also precede the one under which this validator jumped into the epoch (K7), so this waits until
    /// `find_ceremony` knows both.
    pub fn activate_skipped_refreshes(&mut self, mut find_ceremony: impl FnMut(Hash) -> Option<CeremonyId>) {
        for epoch in self
            .epochs
            .values_mut()
            .rev()
            .skip(1)
            .filter(|epoch| !epoch.is_superseded && epoch.lacks_final_sharing())
        {
            if let Some((_, root)) = epoch.highest_final
                && let (Some(ceremony), Some(newest)) =
                    (find_ceremony(root), find_ceremony(epoch.get_newest_sharing()))
                && ceremony > newest
            {
                epoch.activated.push(root);
            }
        }
    }

    /// Advances the head past the decided `entry`.
    pub fn record_entry(&mut self, entry: &Entry) {
        let Some(epoch) = self.epochs.values_mut().next_back() else { return };
        let index = epoch.entry_count;
        epoch.entry_count += 1;
        if entry.get_open_header().is_some() {
            epoch.abandoned_indices.extend(epoch.running_index.replace(index));
            return;
        }
        epoch.abandoned_indices.insert(index);
        if entry.get_activation().is_some() {
            epoch.running_index = None;
        } else if *entry == Entry::CarryOver {
            epoch.abandoned_indices.extend(epoch.running_index.take());
        }
    }

    /// Returns the first position that is not applied.
    pub fn get_head(&self) -> LogPosition {
        let newest = self.epochs.last_key_value();
        newest.map(|(log, epoch)| LogPosition { log: *log, index: epoch.entry_count }).unwrap_or_default()
    }

    /// Returns the position of the Open whose ceremony is running.
    pub fn get_running_position(&self) -> Option<LogPosition> {
        let (log, epoch) = self.epochs.last_key_value()?;
        Some(LogPosition { log: *log, index: epoch.running_index? })
    }

    /// Returns whether an applied decision rules out a sharing from an Open at `position`.
    pub fn is_abandoned(&self, position: LogPosition) -> bool {
        self.find_epoch(position.log).is_some_and(|epoch| epoch.abandoned_indices.contains(&position.index))
    }

    /// Returns whether a height is final under the sharing `root`.
    pub fn has_finalized(&self, root: &Hash) -> bool {
        self.epochs.values().any(|epoch| epoch.has_finalized(root))
    }

    pub fn activate_refresh(&mut self, log: ControlLogId, root: Hash, now: Duration) {
        self.epochs.entry(log).and_modify(|epoch| {
            // A validator that joined the epoch through a certificate may know this sharing already.
            epoch.activated.retain(|other| *other != root);
            epoch.activated.push(root);
            (epoch.refreshed_at, epoch.is_refreshed_sharing_enabled) = (Some(now), false);
        });
    }

    pub fn enable_refreshed_sharing(&mut self, log: ControlLogId) {
        self.epochs.entry(log).and_modify(|epoch| epoch.is_refreshed_sharing_enabled = true);
    }

    /// Supersedes the sharings that precede that of the final certificate `body`.
    pub fn record_final(&mut self, body: &CertificateBody) {
        let (final_log, root) = (ControlLogId::from_epoch(body.epoch), Bytes(body.transcript_root));
        if !self.epochs.contains_key(&final_log) {
            let (early_log, roots) = &mut self.early_finalized;
            if *early_log < final_log {
                (*early_log, *roots) = (final_log, Vec::new());
            }
            roots.extend((*early_log == final_log && !roots.contains(&root)).then_some(root));
        }
        for (log, epoch) in self.epochs.range_mut(..=final_log) {
            if *log < final_log {
                epoch.is_superseded = true;
                continue;
            }
            epoch.highest_final = epoch.highest_final.max(Some((body.height, root)));
            if !epoch.finalized.contains(&root) {
                epoch.finalized.push(root);
            }
        }
    }

    pub fn remove_before(&mut self, oldest_log: ControlLogId) {
        self.epochs.retain(|log, _| *log >= oldest_log);
    }

    pub fn find_epoch(&self, log: ControlLogId) -> Option<&Epoch> {
        self.epochs.get(&log)
    }

    pub fn iterate_epochs(&self) -> impl Iterator<Item = (ControlLogId, &Epoch)> {
        self.epochs.iter().map(|(log, epoch)| (*log, epoch))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{Fixture, SHARING, create_position};

    /// Orders the roots `[1; 32]`, `[2; 32]` and so on, after [`SHARING`].
    fn find_ceremony(root: Hash) -> Option<CeremonyId> {
        Some(create_position(1, if root == SHARING { 0 } else { root.0[0].into() }))
    }

    #[test]
    fn final_height_supersedes_only_earlier_sharings() {
        let (fixture, mut epochs, log) = (Fixture::new(4), Epochs::default(), ControlLogId(1));
        let roots = [1, 2, 3].map(|byte| Bytes([byte; 32]));
        epochs.insert_epoch(
            log,
            fixture.genesis.committee.clone(),
            roots[0],
            &fixture.keys[0].derive_public_keys(),
        );
        roots[1..].iter().for_each(|root| epochs.activate_refresh(log, *root, Duration::ZERO));
        for (height, root, expected) in [(1, 0, 0), (2, 1, 1), (3, 0, 1), (101, 2, 3)] {
            let body = fixture.create_final(height).into_inner().body;
            epochs.record_final(&CertificateBody { transcript_root: roots[root].0, ..body });
            assert_eq!(epochs.find_epoch(log).unwrap().get_live_sharings(), &roots[expected..]);
        }
    }

    #[test]
    fn height_that_is_final_before_its_epoch_is_known_supersedes_the_earlier_sharing() {
        let (fixture, mut epochs, log) = (Fixture::new(4), Epochs::default(), ControlLogId(1));
        let [old, new] = [1, 2].map(|byte| Bytes([byte; 32]));
        for (height, root) in [(2, new), (3, old)] {
            let body = fixture.create_final(height).into_inner().body;
            epochs.record_final(&CertificateBody { transcript_root: root.0, ..body });
        }
        epochs.insert_epoch(
            log,
            fixture.genesis.committee.clone(),
            old,
            &fixture.keys[0].derive_public_keys(),
        );
        epochs.activate_refresh(log, new, Duration::ZERO);
        assert_eq!(epochs.find_epoch(log).unwrap().get_live_sharings(), [new]);
    }

    #[test]
    fn older_sharing_of_a_final_height_does_not_supersede_that_of_a_jump() {
        let (fixture, mut epochs) = (Fixture::new(4), Epochs::default());
        let (roots, own_keys) =
            ([1, 2, 3].map(|byte| Bytes([byte; 32])), fixture.keys[0].derive_public_keys());
        let body = fixture.create_final(99).into_inner().body;
        epochs.insert_epoch(ControlLogId(1), fixture.genesis.committee.clone(), roots[1], &own_keys);
        epochs.record_final(&CertificateBody { transcript_root: roots[0].0, ..body });
        epochs.insert_epoch(ControlLogId(2), fixture.genesis.committee.clone(), roots[2], &own_keys);
        epochs.activate_skipped_refreshes(find_ceremony);
        assert_eq!(epochs.find_epoch(ControlLogId(1)).unwrap().get_live_sharings(), [roots[1]]);
    }

    #[test]
    fn sharing_of_a_refresh_that_a_jump_skipped_is_live_in_its_epoch() {
        let (fixture, mut epochs) = (Fixture::new(4), Fixture::new(4).create_epochs());
        let (refreshed, own_keys) = (Bytes([2; 32]), fixture.keys[0].derive_public_keys());
        let body = fixture.create_final(100).into_inner().body;
        epochs.record_final(&CertificateBody { transcript_root: refreshed.0, ..body });
        epochs.insert_epoch(ControlLogId(2), fixture.genesis.committee.clone(), Bytes([3; 32]), &own_keys);
        epochs.activate_skipped_refreshes(find_ceremony);
        assert_eq!(epochs.find_epoch(ControlLogId(1)).unwrap().get_live_sharings(), [refreshed]);
    }
}
