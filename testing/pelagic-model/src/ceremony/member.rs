//! One correct validator's disk, and the steps that it takes alone. It follows `dkg::shares` and `safety::retention`.

use super::log::{AUTHENTICATION_KEY, Log, LogId, Position};
use super::log_store::{LogStore, PublicFile};
use super::view::{EpochSharing, View};
use crate::committee::MemberId;
use crate::rules::{Rule, Rules};
use crate::set::BitSet;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    ApplyEntry,
    RecordFinal(EpochSharing),
    RegisterKey,
    AcknowledgeDealings,
    DeriveShare(Position),
    /// Gets its share of this sharing from `q` other members (S20).
    RepairShare(Position),
    EraseSecrets,
    /// Loses its view. Its durable history ends in the epoch of `oldest_log`, and `corrupt_file` is unreadable.
    Restart {
        oldest_log: LogId,
        corrupt_file: Option<PublicFile>,
    },
    LoseDisk,
    /// Stores a floor again after a disk loss (M4).
    RestoreFloor,
    AssumeCarryOver,
}

/// Each set but that of keys holds ceremonies.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct Disk {
    /// The lowest ceremony that its authentication key may decrypt.
    pub floor: Option<Position>,
    pub fresh_keys: BitSet,
    pub shares: BitSet,
    /// The ceremonies whose acknowledged ciphertexts it has.
    pub ciphertexts: BitSet,
    /// The ceremonies whose bundles it stores as an endorser.
    pub bundles: BitSet,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) struct Member {
    pub id: MemberId,
    pub view: View,
    pub disk: Disk,
    /// `None` if it does not restart again, as after a disk loss.
    pub log_store: Option<Box<LogStore>>,
    /// The keys that its disk held when that was lost, with the authentication key until it has a floor again.
    pub lost_keys: BitSet,
    /// The ceremonies whose acknowledged ciphertexts its disk held then.
    pub lost_ciphertexts: BitSet,
    /// The activated sharings in which a dealing covers it by its acknowledgement.
    pub needs_ciphertexts: BitSet,
    /// The activated sharings in which a dealing lacks its acknowledgement.
    pub needs_bundle: BitSet,
    /// The activated sharings in which a dealing does not cover it.
    pub uncovered: BitSet,
    /// The sharings whose shares it has repaired since its last disk loss.
    pub repaired: BitSet,
}

impl Member {
    pub fn new(id: MemberId, floor: Option<Position>) -> Self {
        Self {
            id,
            view: View::new(),
            disk: Disk { floor, ..Disk::default() },
            log_store: None,
            lost_keys: BitSet::EMPTY,
            lost_ciphertexts: BitSet::EMPTY,
            needs_ciphertexts: BitSet::EMPTY,
            needs_bundle: BitSet::EMPTY,
            uncovered: BitSet::EMPTY,
            repaired: BitSet::EMPTY,
        }
    }

    /// Returns whether the disk has the key that the Open of `ceremony` names.
    pub fn has_key(&self, log: &Log, ceremony: Position) -> bool {
        match log.get_key(ceremony, self.id) {
            AUTHENTICATION_KEY => self.disk.floor.is_some_and(|floor| floor <= ceremony),
            key => self.list_keys().contains(key),
        }
    }

    /// Returns whether the disk, and the bundles of `served_bundles`, yield the share of `sharing` (K6).
    pub fn can_derive(&self, log: &Log, sharing: Position, served_bundles: BitSet) -> bool {
        let missing = (self.needs_ciphertexts - self.disk.ciphertexts) | (self.needs_bundle - served_bundles);
        !(missing | self.uncovered).contains(sharing) && self.has_key(log, sharing)
    }

    pub fn apply_step(&mut self, rules: Rules, log: &Log, served_bundles: BitSet, step: Step) {
        let previous_view = self.log_store.is_some().then(|| self.view.clone());
        match step {
            Step::ApplyEntry => self.view.apply_entry(log),
            Step::RecordFinal(certificate) => self.view.record_final(log, certificate),
            Step::RegisterKey => self.register_key(),
            Step::AcknowledgeDealings => self.acknowledge_dealings(log),
            Step::DeriveShare(sharing) => self.derive_share(log, sharing, served_bundles),
            Step::RepairShare(sharing) if self.disk.floor.is_some_and(|floor| floor <= sharing) => {
                self.disk.shares.insert(sharing);
                self.repaired.insert(sharing);
            }
            Step::RepairShare(_) => {}
            Step::EraseSecrets => self.disk = self.compute_retained(rules, log),
            Step::Restart { oldest_log, corrupt_file } => {
                return self.restart_node(rules, log, oldest_log, corrupt_file);
            }
            Step::LoseDisk => return self.lose_disk(log),
            Step::RestoreFloor if self.lost_keys.contains(AUTHENTICATION_KEY) => {
                self.disk.floor = Some(self.view.find_final_sharing().unwrap_or(0));
                self.lost_keys.remove(AUTHENTICATION_KEY);
            }
            Step::RestoreFloor => {}
            Step::AssumeCarryOver => self.view.assume_carry_over(),
        }
        if let Some((store, previous)) = self.log_store.as_mut().zip(previous_view) {
            store.write_change(&previous, &self.view, step == Step::ApplyEntry && self.view != previous);
        }
    }

    /// Stores a fresh key for the head of its view (K1).
    pub fn register_key(&mut self) {
        self.disk.fresh_keys.insert(self.view.head);
    }

    /// Stores its ciphertexts of the ceremony that runs in its view (K3).
    pub fn acknowledge_dealings(&mut self, log: &Log) {
        if let Some(ceremony) = self.view.running.filter(|ceremony| self.has_key(log, *ceremony)) {
            self.disk.ciphertexts.insert(ceremony);
        }
    }

    pub fn derive_share(&mut self, log: &Log, sharing: Position, served_bundles: BitSet) {
        if self.can_derive(log, sharing, served_bundles) {
            self.disk.shares.insert(sharing);
        }
    }

    /// Returns what S10, and the retention of ciphertexts and bundles, leave on the disk.
    pub fn compute_retained(&self, rules: Rules, log: &Log) -> Disk {
        let (view, disk) = (&self.view, self.disk);
        let obsolete = match rules.is_enabled(Rule::ErasureEvidence) {
            true => self.list_proven_obsolete(rules, log),
            false => self.list_unreferenced(log),
        };
        let is_key_erased_early = |key| {
            (!rules.is_enabled(Rule::RunningKeyRetention) && view.running == Some(key))
                || (!rules.is_enabled(Rule::PendingKeyRetention) && key >= view.head)
        };
        let raised_floor = match rules.is_enabled(Rule::FloorEvidence) {
            true => view.find_final_sharing(),
            false => view.find_newest_sharing(),
        };
        Disk {
            floor: disk.floor.and(disk.floor.max(raised_floor)),
            fresh_keys: disk.fresh_keys.filter(|key| !is_key_erased_early(key))
                - obsolete.fresh_keys.filter(|_| rules.is_enabled(Rule::KeyErasure)),
            shares: disk.shares - obsolete.shares.filter(|_| rules.is_enabled(Rule::ShareErasure)),
            ciphertexts: (disk.ciphertexts - obsolete.ciphertexts).filter(|ceremony| {
                rules.is_enabled(Rule::AcknowledgementRetention) || view.is_undetermined(ceremony)
            }),
            bundles: disk.bundles.filter(|ceremony| self.is_bundle_needed(rules, ceremony)),
        }
    }

    /// Returns the shares, fresh keys and ciphertexts that a final certificate or a decision proves obsolete.
    fn list_proven_obsolete(&self, rules: Rules, log: &Log) -> Disk {
        let Self { id, view, disk, .. } = self;
        let successor = match rules.is_enabled(Rule::RetentionUntilFinal) {
            true => view.find_final_sharing(),
            false => view.find_newest_sharing(),
        };
        let is_superseded_key =
            |key| successor.is_some_and(|sharing| key <= sharing && key != log.get_key(sharing, *id));
        Disk {
            fresh_keys: disk.fresh_keys.filter(|key| is_superseded_key(key) || view.is_abandoned(log, key)),
            shares: disk.shares.filter(|sharing| Some(sharing) < successor),
            ciphertexts: disk.ciphertexts.filter(|ceremony| {
                Some(ceremony) < successor
                    || view.is_abandoned(log, ceremony)
                    || disk.shares.contains(ceremony)
            }),
            ..Disk::default()
        }
    }

    /// Returns the shares, fresh keys and ciphertexts that version 0.2 erases, because its view lists no use for them.
    fn list_unreferenced(&self, log: &Log) -> Disk {
        let Self { id, view, disk, .. } = self;
        let live = view.list_live_sharings();
        let named_keys: BitSet =
            live.iter().chain(view.running).map(|ceremony| log.get_key(ceremony, *id)).collect();
        let lacks_share =
            (live - disk.shares).iter().any(|sharing| log.get_open(sharing).receivers.contains(*id));
        Disk {
            fresh_keys: (disk.fresh_keys - named_keys).filter(|key| key < view.head),
            shares: (disk.shares - live).filter(|sharing| !view.is_undetermined(sharing)),
            ciphertexts: disk.ciphertexts.filter(|ceremony| !lacks_share && !view.is_undetermined(ceremony)),
            ..Disk::default()
        }
    }

    fn is_bundle_needed(&self, rules: Rules, ceremony: Position) -> bool {
        let view = &self.view;
        let is_retained =
            rules.is_enabled(Rule::BundleRetention) || view.find_final_sharing() != Some(ceremony);
        view.running.is_some()
            || (view.list_live_sharings().contains(ceremony) && is_retained)
            || (ceremony >= view.head && rules.is_enabled(Rule::BundleEvidence))
    }

    fn restart_node(&mut self, rules: Rules, log: &Log, oldest_log: LogId, corrupt_file: Option<PublicFile>) {
        if !rules.is_enabled(Rule::DurableRegistration) {
            self.disk.fresh_keys.remove(self.view.head);
        }
        if !rules.is_enabled(Rule::DurableAcknowledgement) {
            self.disk.ciphertexts = BitSet::EMPTY;
        }
        let store = self.log_store.as_mut().expect("a member that restarts has a `log_store`");
        self.view = store.replay_logs(rules, log, oldest_log, corrupt_file);
    }

    fn lose_disk(&mut self, log: &Log) {
        self.lost_keys = self.lost_keys | self.list_keys();
        self.lost_keys.insert(AUTHENTICATION_KEY);
        self.lost_ciphertexts = self.lost_ciphertexts | self.disk.ciphertexts | self.needs_ciphertexts;
        // It generates another key for the head. An Open with the lost one equals a loss right after that Open.
        self.lost_keys.remove(log.get_head());
        (self.view, self.disk) = (View::new(), Disk::default());
        (self.log_store, self.repaired) = (None, BitSet::EMPTY);
    }

    fn list_keys(&self) -> BitSet {
        // A key that it generates for an old position after a disk loss is not the lost one.
        self.disk.fresh_keys - self.lost_keys
    }
}
