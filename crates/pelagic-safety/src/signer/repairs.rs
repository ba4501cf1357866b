//! Decides who may ask for a lost share, and who helps (S20).

use pelagic_crypto::random::RandomGenerator;
use pelagic_dkg::{Repair, RepairRequest};
use pelagic_types::identifiers::{LogPosition, Position};
use pelagic_types::sharing_with_open::SharingWithOpen;

use super::Signer;
use crate::finality::{Epoch, Epochs};
use crate::keys::repair::{RepairHelper, RepairObstacle, RepairReceiver};
use crate::keys::secrets::SecretName;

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

    /// Returns the handle that answers `request`, if its `sharing` is live and this validator holds a share of it, and the
    /// key that its Open names. It must also have recorded the receiver, and none of the helpers. So at most `f` members of a
    /// sharing are repaired or have no such key.
    pub fn create_repair_helper(
        &self,
        epochs: &Epochs,
        sharing: &SharingWithOpen,
        request: RepairRequest,
    ) -> Result<RepairHelper, RepairObstacle> {
        let (root, ceremony) = (sharing.get_root(), sharing.get_ceremony());
        if !self.keys.has_named_key(sharing) {
            return Err(RepairObstacle::MissingKey);
        }
        let epoch = self.find_recovered_epoch(epochs, sharing).filter(|_| request.root == root.0);
        let (Some(epoch @ Epoch { own_index: Some(own_index), .. }), Some((share, _))) =
            (epoch, self.keys.find_share(&root))
        else {
            return Err(RepairObstacle::Unavailable);
        };
        let receivers = self.keys.list_repair_receivers(ceremony);
        if request.helpers.iter().any(|helper| receivers.contains(helper)) {
            return Err(RepairObstacle::Conflict(Vec::from_iter(receivers)));
        }
        let record = SecretName::RepairRecord { ceremony, index: request.receiver };
        if !self.keys.has_secret(&record) {
            return Err(RepairObstacle::MissingRecord(record));
        }
        Ok(RepairHelper {
            request,
            committee: epoch.committee.clone(),
            sharing: sharing.get_sharing().clone(),
            own_index: *own_index,
            share: share.clone(),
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

#[cfg(test)]
mod tests {
    use pelagic_types::bytes::Bytes;
    use pelagic_types::config::Config;
    use pelagic_types::identifiers::ControlLogId;
    use pelagic_types::store::SecretStore;

    use super::*;
    use crate::test_support::{Fixture, MemoryStore, SharingHistory, create_position, create_rng};

    fn create_signer(secrets: &[SecretName]) -> Signer {
        let (fixture, store) = (Fixture::new(4), MemoryStore::default());
        secrets.iter().for_each(|name| store.write_secret(&name.to_string(), &[1; 32]).unwrap());
        let (genesis, identity) = (fixture.genesis.clone(), fixture.keys[0].clone());
        let mut signer = Signer::new(genesis, identity, &store, &[], 0, &Config::default()).unwrap();
        fixture.start_signing(&mut signer);
        signer
    }

    fn start_repair(signer: &Signer, history: &SharingHistory) -> Option<RepairReceiver> {
        signer.start_repair(&history.epochs, &history.sharings[0], vec![1, 2, 3], &mut create_rng())
    }

    /// Activates a sharing. Returns the names of the share, of the key that its Open names, and of the record of member 0.
    fn activate_with_key(history: &mut SharingHistory) -> [SecretName; 3] {
        let position = history.epochs.get_head();
        let name = SecretName::FreshKey(position);
        let key = create_signer(&[name]).keys.find_fresh_key(position).unwrap().key.get_encryption_key();
        let share = history.activate_refresh(Some(Bytes(key)));
        [share, name, SecretName::RepairRecord { ceremony: history.sharings[0].get_ceremony(), index: 0 }]
    }

    #[test]
    fn asks_only_for_a_share_at_or_above_the_floor() {
        let mut history = SharingHistory::new();
        history.activate_refresh(None);
        let [low, high] = [0, 1].map(|index| SecretName::Floor(create_position(1, index)));
        let results =
            [&[][..], &[low], &[high]].map(|floor| start_repair(&create_signer(floor), &history).is_some());
        assert_eq!(results, [false, true, false]);
    }

    #[test]
    fn helps_only_with_a_durable_record_of_the_receiver_and_no_record_of_a_helper() {
        let mut history = SharingHistory::new();
        let [share, key, record] = activate_with_key(&mut history);
        let (sharing, mut signer) = (&history.sharings[0], create_signer(&[share, key]));
        let request = start_repair(&signer, &history).unwrap().get_request().clone();
        let find_obstacle =
            |signer: &Signer| signer.create_repair_helper(&history.epochs, sharing, request.clone()).err();
        let written = signer.keys.generate_secret(record, &mut create_rng()).unwrap();
        assert_eq!(find_obstacle(&signer), Some(RepairObstacle::MissingRecord(record)));
        signer
            .keys
            .insert_secret(written.write_to(crate::SecretAccess::new(&MemoryStore::default())).unwrap());
        assert_eq!(find_obstacle(&signer), None);
        for (ceremony, expected) in [
            (create_position(9, 0), None),
            (sharing.get_ceremony(), Some(RepairObstacle::Conflict(vec![0, 2]))),
        ] {
            signer.keys.generate_secret(SecretName::RepairRecord { ceremony, index: 2 }, &mut create_rng());
            assert_eq!(find_obstacle(&signer), expected);
        }
    }

    #[test]
    fn asks_and_helps_only_after_recovery_and_while_the_sharing_is_live() {
        let mut history = SharingHistory::new();
        let secrets = activate_with_key(&mut history);
        let (signer, mut recovering) = (create_signer(&secrets), create_signer(&secrets));
        let repaired = create_signer(&[secrets[0], secrets[2]]);
        recovering.suspend_signing(ControlLogId(1));
        let request = start_repair(&signer, &history).unwrap().get_request().clone();
        let list_roles = |signer: &Signer, history: &SharingHistory| {
            let helper = signer.create_repair_helper(&history.epochs, &history.sharings[0], request.clone());
            [start_repair(signer, history).is_some(), helper.is_ok()]
        };
        assert_eq!(
            [&signer, &recovering].map(|signer| list_roles(signer, &history)),
            [[true; 2], [false; 2]]
        );
        assert_eq!(list_roles(&repaired, &history), [true, false]);
        history.activate_refresh(None);
        history.finalize_sharing(1);
        assert_eq!(list_roles(&signer, &history), [false; 2]);
    }
}
