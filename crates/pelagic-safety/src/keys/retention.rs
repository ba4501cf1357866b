//! Decides which secrets can no longer yield a share of a live sharing (S10).
//!
//! Only positive evidence counts: a final certificate under a later sharing, or the decision that abandoned a
//! ceremony. Both stay true for good, so a validator that knows less, as after a corrupt file, only erases later.

use pelagic_types::bytes::Hash;
use pelagic_types::entry::OpenVersion;
use pelagic_types::identifiers::{CeremonyId, ControlLogId};
use pelagic_types::sharing_with_open::SharingWithOpen;

use super::secrets::{Secret, SecretName};
use crate::finality::Epochs;

pub struct Retention<'a> {
    epochs: &'a Epochs,
    /// The newest sharing under which a height is final. Every later sharing descends from it, and names no earlier
    /// key that its Open does not name.
    final_sharing: Option<&'a SharingWithOpen>,
}

impl<'a> Retention<'a> {
    pub fn new(epochs: &'a Epochs, sharings: &'a [SharingWithOpen]) -> Self {
        let finalized = sharings.iter().filter(|sharing| epochs.has_finalized(&sharing.get_root()));
        Self { epochs, final_sharing: finalized.max_by_key(|sharing| sharing.get_ceremony()) }
    }

    /// Returns the ceremony of the newest sharing under which a height is final.
    pub(crate) fn get_final_ceremony(&self) -> Option<CeremonyId> {
        self.final_sharing.map(SharingWithOpen::get_ceremony)
    }

    /// Returns whether `ceremony` has no live sharing, and never will have.
    pub fn is_ceremony_obsolete(&self, ceremony: CeremonyId) -> bool {
        self.epochs.is_abandoned(ceremony)
            || self.final_sharing.is_some_and(|sharing| ceremony < sharing.get_ceremony())
    }

    /// Returns whether the sharing `root` of `ceremony` is not live, and never will be.
    pub fn is_sharing_obsolete(&self, ceremony: CeremonyId, root: Hash) -> bool {
        self.final_sharing
            .is_some_and(|sharing| ceremony <= sharing.get_ceremony() && root != sharing.get_root())
    }

    /// Returns whether a height is final under `sharing` in an epoch after that of `log`. It then descends from every
    /// sharing of `log`, even if a jump has skipped the decisions that rule out later ones.
    fn is_final_after(&self, sharing: &SharingWithOpen, log: ControlLogId) -> bool {
        self.epochs.iterate_epochs().any(|(id, epoch)| id > log && epoch.has_finalized(&sharing.get_root()))
    }

    /// Returns whether the secret `name` is obsolete on a disk with this `floor`.
    pub(crate) fn is_obsolete(&self, name: SecretName, secret: &Secret, floor: Option<CeremonyId>) -> bool {
        let key = secret.get_encryption_key();
        let is_unnamed = |sharing: &SharingWithOpen| key.is_some_and(|key| !sharing.names_key(key));
        match name {
            SecretName::Share { ceremony, root } => self.is_sharing_obsolete(ceremony, root),
            SecretName::FreshKey(ceremony) | SecretName::InheritedKey(ceremony) => {
                self.epochs.is_abandoned(ceremony)
                    || self.final_sharing.is_some_and(|sharing| {
                        (ceremony <= sharing.get_ceremony() || self.is_final_after(sharing, ceremony.log))
                            && is_unnamed(sharing)
                    })
            }
            // No later Open names an initial key.
            SecretName::InitialKey { .. } => self
                .final_sharing
                .and_then(SharingWithOpen::get_open)
                .is_some_and(|open| open.header.version == OpenVersion::V3),
            SecretName::Floor(ceremony) => Some(ceremony) < floor,
            SecretName::RepairRecord { ceremony, .. } => Some(ceremony) < self.get_final_ceremony(),
            // A log is applied once it is durable, and the seal and the anchor precede that.
            SecretName::LaunchKey => self.epochs.get_head().log > ControlLogId::GENESIS,
            SecretName::DealerSeed(ceremony) => {
                self.epochs.is_abandoned(ceremony) || self.epochs.get_head().log > ControlLogId::GENESIS
            }
        }
    }
}
