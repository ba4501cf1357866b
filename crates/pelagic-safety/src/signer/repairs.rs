//! Decides who may ask for a lost share, and who helps (S20).

use pelagic_crypto::random::RandomGenerator;
use pelagic_dkg::{Repair, RepairRequest};
use pelagic_types::identifiers::{LogPosition, Position};
use pelagic_types::sharing_with_open::SharingWithOpen;

use super::Signer;
use crate::finality::{Epoch, Epochs};
use crate::keys::repair::{RepairHelper, RepairReceiver};

impl Signer {
    /// Starts a request to `helpers` for the own share of `sharing`, if that is live and not below the floor.
    pub fn start_repair(
        &self,
        epochs: &Epochs,
        sharing: &SharingWithOpen,
        helpers: Vec<u16>,
        rng: &mut RandomGenerator,
    ) -> Option<RepairReceiver> {
        let own_index = self.find_recovered_epoch(epochs, sharing)?.own_index?;
        self.keys.is_above_floor(sharing.get_ceremony()).then(|| RepairReceiver {
            repair: Repair::new(
                sharing.get_root().0,
                own_index,
                helpers,
                &self.identity.authentication_key,
                rng,
            ),
            sharing: sharing.get_sharing().clone(),
        })
    }

    /// Returns the handle that answers `request`, if its `sharing` is live and this validator holds a share of it.
    pub fn create_repair_helper(
        &self,
        epochs: &Epochs,
        sharing: &SharingWithOpen,
        request: RepairRequest,
    ) -> Option<RepairHelper> {
        let root = sharing.get_root();
        let epoch = self.find_recovered_epoch(epochs, sharing).filter(|_| request.root == root.0)?;
        Some(RepairHelper {
            request,
            committee: epoch.committee.clone(),
            sharing: sharing.get_sharing().clone(),
            own_index: epoch.own_index?,
            share: self.keys.find_share(&root)?.0.clone(),
        })
    }

    /// Returns an epoch in which `sharing` is live and recovery has ended (S8).
    fn find_recovered_epoch<'a>(&self, epochs: &'a Epochs, sharing: &SharingWithOpen) -> Option<&'a Epoch> {
        let mut live = epochs.iterate_epochs().filter(|(log, epoch)| {
            epoch.get_live_sharings().contains(&sharing.get_root())
                && self.can_sign_at(Position::Entry(LogPosition { log: *log, index: 0 }))
        });
        live.next().map(|(_, epoch)| epoch)
    }
}
