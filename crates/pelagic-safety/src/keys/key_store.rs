//! The durable secrets.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::SecretScalar;
use pelagic_dkg::DecryptionKey;
use pelagic_membership::{
    FloorFacts, find_floor, find_future_floor, is_listed_launch_key, select_next_floor,
};
use pelagic_types::bytes::{Bytes, Hash};
use pelagic_types::entry::OpenHeader;
use pelagic_types::genesis::Genesis;
use pelagic_types::identifiers::{CeremonyId, LogPosition};
use pelagic_types::identity::{IdentityKeys, PublicKeys};
use pelagic_types::message::MAX_CLAIMED_SHARINGS;
use pelagic_types::report::CeremonyKind;
use pelagic_types::secret_name::REPAIR_RECORD_CONTENT;
use pelagic_types::sharing_with_open::SharingWithOpen;
use pelagic_types::store::SecretStore;

use super::retention::Retention;
use super::secrets::{DealerKey, NewSecret, ReceiverSecret, Secret, SecretAccess, SecretName, StoredSecret};

/// Secrets that are gone from the key store, and still on the disk.
pub struct Erasure(Vec<SecretName>);

pub struct KeyStore {
    identity: Arc<IdentityKeys>,
    owner: PublicKeys,
    /// The authentication key, which decrypts only from the floor on (M4).
    fallback_key: Arc<DecryptionKey>,
    secrets: BTreeMap<SecretName, Secret>,
    /// The secrets that a job is writing or erasing.
    in_flight: BTreeSet<SecretName>,
}

impl Erasure {
    /// Erases the shares after the keys: after a crash, a remaining key could derive an erased one again. The repair records
    /// follow, since a remaining share must not help without them.
    pub fn apply_to(mut self, store: SecretAccess<'_>) -> io::Result<Vec<SecretName>> {
        self.0.sort_by_key(|name| {
            (matches!(name, SecretName::RepairRecord { .. }), matches!(name, SecretName::Share { .. }))
        });
        let names = Vec::from_iter(self.0.iter().map(SecretName::to_string));
        store.0.erase_secrets(&Vec::from_iter(names.iter().map(String::as_str))).map(|()| self.0)
    }
}

impl KeyStore {
    pub(crate) fn read_from(store: &dyn SecretStore, identity: Arc<IdentityKeys>) -> io::Result<Self> {
        let decode_secret = |name: &str, contents: &[u8]| {
            let name = SecretName::parse_name(name)?;
            Some((name, Secret::from_bytes(name, contents.try_into().ok()?)?))
        };
        let secrets = store.read_secrets()?.into_iter().map(|(name, contents)| {
            let create_error =
                || io::Error::new(io::ErrorKind::InvalidData, format!("secret {name} is malformed"));
            decode_secret(&name, &contents).ok_or_else(create_error)
        });
        let fallback_key = DecryptionKey::from_bytes(&identity.authentication_key.to_bytes());
        Ok(Self {
            fallback_key: Arc::new(fallback_key.expect("an authentication key is not zero")),
            owner: identity.derive_public_keys(),
            identity,
            secrets: secrets.collect::<io::Result<_>>()?,
            in_flight: BTreeSet::new(),
        })
    }

    /// Generates the secret `name`, unless it exists or is being written.
    pub fn generate_secret(&mut self, name: SecretName, rng: &mut RandomGenerator) -> Option<NewSecret> {
        (!self.secrets.contains_key(&name) && self.in_flight.insert(name)).then(|| {
            let secret = match name {
                SecretName::RepairRecord { .. } => Secret::from_bytes(name, &REPAIR_RECORD_CONTENT),
                _ => Secret::from_bytes(name, &SecretScalar::generate(rng).to_bytes()),
            };
            NewSecret(name, secret.expect("a random scalar is not zero"))
        })
    }

    pub fn insert_secret(&mut self, StoredSecret(name, secret): StoredSecret) {
        self.in_flight.remove(&name);
        self.secrets.insert(name, secret);
    }

    pub fn handle_erased(&mut self, name: &SecretName) {
        self.in_flight.remove(name);
    }

    /// Returns whether the disk holds any secret but a floor or a repair record.
    pub fn has_keys(&self) -> bool {
        self.secrets
            .keys()
            .chain(&self.in_flight)
            .any(|name| !matches!(name, SecretName::Floor(_) | SecretName::RepairRecord { .. }))
    }

    /// Returns the lowest ceremony that the authentication key may decrypt.
    pub fn find_floor(&self) -> Option<CeremonyId> {
        find_floor(self.secrets.keys().copied())
    }

    /// See [`select_next_floor`].
    pub(crate) fn select_next_floor(&self, facts: FloorFacts) -> Option<CeremonyId> {
        select_next_floor(self.secrets.keys().copied(), facts)
    }

    /// Returns the launch key, if `genesis` lists it for this validator.
    pub(crate) fn find_launch_key(&self, genesis: &Genesis) -> Option<&SecretScalar> {
        match self.secrets.get(&SecretName::LaunchKey)? {
            Secret::Scalar(secret, key) if is_listed_launch_key(genesis, &self.owner, key) => Some(secret),
            _ => None,
        }
    }

    /// Returns whether this is a founder that lacks the erasable key which `genesis` lists for it. Before version 3, that is
    /// its initial key; one that holds such a key although none is listed has returned to the committee.
    pub(crate) fn lacks_founder_key(&self, genesis: &Genesis) -> bool {
        genesis.find_founder(&self.owner).is_some_and(|founder| match founder.initial_key {
            _ if genesis.has_launch_keys() => self.find_launch_key(genesis).is_none(),
            Some(listed) => !self.has_erasable_key(listed.get_encryption_key()),
            None => self.secrets.keys().any(|name| matches!(name, SecretName::InitialKey { .. })),
        })
    }

    /// Returns the roots of the newest shares held.
    pub fn list_sharings(&self) -> Vec<Hash> {
        let roots = self.secrets.keys().rev().filter_map(|name| match name {
            SecretName::Share { root, .. } => Some(*root),
            _ => None,
        });
        roots.take(MAX_CLAIMED_SHARINGS).collect()
    }

    pub fn has_share(&self, root: &Hash) -> bool {
        self.find_share(root).is_some()
    }

    /// Returns the handle that deals in the ceremony of `header`.
    pub fn find_dealer_key(&self, header: &OpenHeader) -> Option<DealerKey> {
        let secret = match (header.kind, self.secrets.get(&SecretName::DealerSeed(header.ceremony))) {
            (CeremonyKind::Genesis, Some(Secret::Scalar(seed, _))) => seed,
            _ => self.find_share(&header.source)?.0,
        };
        Some(DealerKey { identity: self.identity.clone(), secret: secret.clone() })
    }

    pub fn find_fresh_key(&self, position: LogPosition) -> Option<ReceiverSecret> {
        self.iterate_receiver_keys().find(|key| key.position == Some(position))
    }

    /// Returns the highest position for which a fresh key is durable.
    pub fn find_last_key_position(&self) -> Option<LogPosition> {
        self.secrets.keys().rev().find_map(|name| match name {
            SecretName::FreshKey(position) => Some(*position),
            _ => None,
        })
    }

    /// Returns the handle that decrypts what `ceremony` encrypts to `encryption_key`.
    pub fn find_receiver_key(
        &self,
        ceremony: CeremonyId,
        encryption_key: &Bytes<48>,
    ) -> Option<ReceiverSecret> {
        if !self.is_fallback_key(encryption_key) {
            return self.iterate_receiver_keys().find(|key| key.key.get_encryption_key() == encryption_key.0);
        }
        let key = ReceiverSecret {
            identity: self.identity.clone(),
            position: None,
            key: self.fallback_key.clone(),
        };
        self.is_above_floor(ceremony).then_some(key)
    }

    /// Returns whether a floor exists, and lets this validator get a share of `ceremony` without an erasable key (M4).
    pub(crate) fn is_above_floor(&self, ceremony: CeremonyId) -> bool {
        self.find_floor().is_some_and(|floor| floor <= ceremony)
    }

    /// Returns whether `encryption_key` is the authentication key.
    pub fn is_fallback_key(&self, encryption_key: &Bytes<48>) -> bool {
        *encryption_key == self.owner.authentication_key
    }

    /// Returns whether the decryption key of `encryption_key` is among the durable secrets.
    pub(crate) fn has_erasable_key(&self, encryption_key: Bytes<48>) -> bool {
        self.secrets.values().any(|secret| secret.get_encryption_key() == Some(encryption_key))
    }

    /// Returns whether an erasable key that the Open of `sharing` names is among the durable secrets. S10 keeps that key while
    /// `sharing` is live, so a member without it has not registered, or has lost its disk since (S20).
    pub fn has_named_key(&self, sharing: &SharingWithOpen) -> bool {
        self.secrets.values().filter_map(Secret::get_encryption_key).any(|key| sharing.names_key(key))
    }

    /// Returns the members whose repair record for `ceremony` is durable or being written (S20).
    pub fn list_repair_receivers(&self, ceremony: CeremonyId) -> BTreeSet<u16> {
        let names = self.secrets.keys().chain(&self.in_flight);
        let indices = names.filter_map(|name| match *name {
            SecretName::RepairRecord { ceremony: other, index } if other == ceremony => Some(index),
            _ => None,
        });
        indices.collect()
    }

    /// Returns whether the secret `name` is durable.
    pub(crate) fn has_secret(&self, name: &SecretName) -> bool {
        self.secrets.contains_key(name)
    }

    /// Returns the share of the sharing `root`, and its G2 public key.
    pub(crate) fn find_share(&self, root: &Hash) -> Option<(&Arc<SecretScalar>, Bytes<96>)> {
        self.secrets.iter().find_map(|entry| match entry {
            (SecretName::Share { root: other, .. }, Secret::Scalar(share, key)) if other == root => {
                Some((share, *key))
            }
            _ => None,
        })
    }

    pub(crate) fn has_share_of(&self, ceremony: CeremonyId) -> bool {
        self.secrets
            .keys()
            .any(|name| matches!(name, SecretName::Share { ceremony: other, .. } if *other == ceremony))
    }

    /// Takes the floor of [`find_future_floor`], whose replacement must be durable.
    pub(crate) fn take_future_floor(&mut self, facts: FloorFacts) -> Option<Erasure> {
        let name = SecretName::Floor(find_future_floor(self.secrets.keys().copied(), facts)?);
        self.secrets.remove(&name);
        self.in_flight.insert(name);
        Some(Erasure(vec![name]))
    }

    /// Applies S10.
    pub(crate) fn take_obsolete(&mut self, retention: &Retention<'_>) -> Option<Erasure> {
        let floor = self.find_floor();
        let superseded =
            self.secrets.extract_if(.., |name, secret| retention.is_obsolete(*name, secret, floor));
        let names: Vec<SecretName> = superseded.map(|(name, _)| name).collect();
        self.in_flight.extend(&names);
        (!names.is_empty()).then_some(Erasure(names))
    }

    fn iterate_receiver_keys(&self) -> impl Iterator<Item = ReceiverSecret> {
        self.secrets.iter().filter_map(|(name, secret)| match secret {
            Secret::Key(key, _) => {
                let position = if let SecretName::FreshKey(position) = name { Some(*position) } else { None };
                Some(ReceiverSecret { identity: self.identity.clone(), position, key: key.clone() })
            }
            Secret::Scalar(..) => None,
        })
    }
}

#[cfg(test)]
mod tests {
    use pelagic_types::entry::OpenVersion;

    use super::*;
    use crate::test_support::{Fixture, MemoryStore, SharingHistory, create_position, create_rng};

    fn create_key_store(names: &[SecretName]) -> KeyStore {
        let (store, identity, mut rng) =
            (MemoryStore::default(), Fixture::new(4).keys[0].clone(), create_rng());
        let mut keys = KeyStore::read_from(&store, identity.clone()).unwrap();
        for name in names {
            keys.generate_secret(*name, &mut rng).unwrap().write_to(SecretAccess::new(&store)).unwrap();
        }
        KeyStore::read_from(&store, identity).unwrap()
    }

    fn list_erased(keys: &mut KeyStore, history: &SharingHistory) -> Vec<SecretName> {
        let retention = Retention::new(&history.epochs, &history.sharings);
        keys.take_obsolete(&retention).map_or_else(Vec::new, |erasure| erasure.0)
    }

    fn get_first_key(keys: &KeyStore) -> Option<Bytes<48>> {
        keys.secrets.values().find_map(Secret::get_encryption_key)
    }

    #[test]
    fn erases_a_share_only_after_a_final_height_under_a_later_sharing() {
        let mut history = SharingHistory::new();
        let shares = [(); 3].map(|()| history.activate_refresh(None));
        let mut keys = create_key_store(&shares);
        assert_eq!(list_erased(&mut keys, &SharingHistory::new()), []);
        assert_eq!(list_erased(&mut keys, &history), []);
        history.finalize_sharing(1);
        assert_eq!(list_erased(&mut keys, &history), [shares[0]]);
    }

    #[test]
    fn erases_a_share_after_the_key_that_derives_it() {
        let (share, key) =
            (SharingHistory::new().activate_refresh(None), SecretName::FreshKey(create_position(1, 0)));
        let erased = Erasure(vec![share, key]).apply_to(SecretAccess::new(&MemoryStore::default()));
        assert_eq!(erased.unwrap(), [key, share]);
    }

    #[test]
    fn keeps_named_and_pending_keys() {
        let names = [0, 1, 2, 3, 5].map(|index| SecretName::FreshKey(create_position(1, index)));
        let (mut keys, mut history) = (create_key_store(&names), SharingHistory::new());
        history.activate_refresh(get_first_key(&keys));
        history.open_ceremony(None);
        assert_eq!(list_erased(&mut keys, &history), [names[1]]);
        history.activate_refresh(get_first_key(&keys));
        assert_eq!(list_erased(&mut keys, &history), [names[2]]);
        history.finalize_sharing(1);
        assert_eq!(list_erased(&mut keys, &history), [names[3]]);
    }

    #[test]
    fn erases_an_initial_key_once_a_height_is_final_under_a_sharing_without_initial_keys() {
        let name = SecretName::InitialKey { prefix: Bytes([0; 8]), validity: None };
        let (mut keys, mut history) = (create_key_store(&[name]), SharingHistory::new());
        for version in [OpenVersion::V2 { table_hash: Hash::ZERO }, OpenVersion::V3] {
            history.version = version;
            history.activate_refresh(None);
        }
        history.finalize_sharing(0);
        assert_eq!(list_erased(&mut keys, &history), []);
        history.finalize_sharing(1);
        assert_eq!(list_erased(&mut keys, &history), [name]);
    }

    #[test]
    fn authentication_key_decrypts_only_from_the_highest_floor_on() {
        let [low, high] = [1, 2].map(|log| SecretName::Floor(create_position(log, 0)));
        let list_decrypted = |keys: &KeyStore| {
            [1, 2, 3].map(|log| {
                keys.find_receiver_key(create_position(log, 0), &keys.owner.authentication_key).is_some()
            })
        };
        assert_eq!(list_decrypted(&create_key_store(&[])), [false; 3]);
        let mut keys = create_key_store(&[low, high]);
        assert_eq!(list_decrypted(&keys), [false, true, true]);
        assert_eq!(list_erased(&mut keys, &SharingHistory::new()), [low]);
        assert!(!keys.has_keys());
    }
}
