//! The chain's roster for the next epoch, and the identity tables that an Open in the newest control log may name.

use std::sync::Arc;

use pelagic_types::bytes::Hash;
use pelagic_types::committee::Committee;
use pelagic_types::entry::{Entry, OpenHeader};
use pelagic_types::genesis::Genesis;
use pelagic_types::identifiers::ControlLogId;
use pelagic_types::identity_table::IdentityTable;
use pelagic_types::report::CeremonyKind;

use crate::context::Context;
use crate::io::RosterError;
use crate::sync::Objects;

/// A table with its hash.
pub(super) struct HashedTable {
    pub table: Arc<IdentityTable>,
    pub hash: Hash,
}

struct Tables {
    sealed: HashedTable,
    /// After a handoff to the roster or, without one, to the same members.
    successor: HashedTable,
}

pub(crate) struct Succession {
    genesis_hash: Hash,
    committee: Arc<Committee>,
    next_epoch: u64,
    roster: Option<Arc<Committee>>,
    /// `None` while the sealed table is being loaded.
    tables: Option<Tables>,
    /// The next sharing to load. After a jump to a refreshed sharing, that continues with its sources up to the
    /// handoff's, which [`crate::read_sealed_identities`] needs.
    unloaded_sharing: Option<Hash>,
    /// Whether a CarryOver started the newest epoch. After a start or a jump, it is `None` until the sharings tell.
    pub has_carried_over: Option<bool>,
}

impl HashedTable {
    fn new(table: Arc<IdentityTable>) -> Self {
        Self { hash: table.compute_hash(), table }
    }
}

impl Succession {
    /// Starts in the genesis log, which already accepts the roster of epoch 1.
    pub(super) fn new(genesis: &Genesis) -> Self {
        let (genesis_hash, committee) = (genesis.hash, genesis.committee.clone());
        let table = IdentityTable::default().derive_successor(&committee, 0);
        let mut succession = Self {
            genesis_hash,
            committee,
            next_epoch: 1,
            roster: None,
            tables: None,
            unloaded_sharing: None,
            has_carried_over: Some(false),
        };
        succession.set_sealed_table(Arc::new(table));
        succession
    }

    /// Continues with `log`, which `committee` keeps, and in whose epoch `sharing` is activated.
    pub(super) fn start_log(&mut self, log: ControlLogId, committee: Arc<Committee>, sharing: Hash) {
        let Some(epoch) = log.get_epoch() else { return };
        let next_epoch = epoch + 1;
        let roster = self.find_roster(next_epoch).cloned();
        *self = Self {
            committee,
            next_epoch,
            roster,
            tables: None,
            unloaded_sharing: Some(sharing),
            has_carried_over: None,
            ..*self
        };
    }

    /// Returns the table of the epoch that `seal` starts, if it is in memory. `running` is the last Open's header.
    pub(super) fn find_next_table(
        &self,
        seal: &Entry,
        running: Option<&OpenHeader>,
    ) -> Option<Arc<IdentityTable>> {
        let Tables { sealed, successor } = self.tables.as_ref()?;
        let hash = if *seal == Entry::CarryOver { sealed.hash } else { running?.identity_table? };
        Some([sealed, successor].into_iter().find(|known| known.hash == hash)?.table.clone())
    }

    /// Loads the sealed table from the disk or from peers. Every sharing of an epoch names the same one.
    pub fn load_table(&mut self, context: &mut Context, objects: &mut Objects) -> Option<()> {
        let sharing = objects.request_sharing(context, self.unloaded_sharing?)?;
        let is_carried = sharing.is_carried_into(ControlLogId(self.next_epoch));
        if is_carried || sharing.find_refresh_source().is_none() {
            self.has_carried_over.get_or_insert(is_carried);
        }
        if self.tables.is_none() {
            self.set_sealed_table(sharing.find_sealed_table()?);
        }
        self.unloaded_sharing = sharing.find_refresh_source();
        self.load_table(context, objects)
    }

    pub fn set_sealed_table(&mut self, sealed: Arc<IdentityTable>) {
        let successor = HashedTable::new(Arc::new(match &self.roster {
            Some(roster) => self.derive_roster_table(&sealed, roster),
            None => sealed.derive_default_successor(&self.committee, self.next_epoch),
        }));
        self.tables = Some(Tables { sealed: HashedTable::new(sealed), successor });
    }

    /// Returns the table that follows `sealed` in a handoff to `roster`.
    fn derive_roster_table(&self, sealed: &IdentityTable, roster: &Committee) -> IdentityTable {
        let table = sealed.add_departures(&self.committee, roster, self.next_epoch);
        table.derive_handoff_successor(&self.genesis_hash, roster, self.next_epoch)
    }

    /// Checks `roster` against the sealed state, and replaces the previous one. Returns whether its root is new.
    pub(super) fn submit_roster(&mut self, roster: Arc<Committee>) -> Result<bool, RosterError> {
        if self.roster.as_ref().is_some_and(|known| known.get_members() == roster.get_members()) {
            return Ok(false);
        }
        let (epoch, root) = (self.next_epoch, roster.get_root());
        let sealed =
            self.tables.as_ref().ok_or(RosterError::IdentityTableLoading { epoch })?.sealed.table.clone();
        sealed.check_roster(&self.genesis_hash, &self.committee, &roster, epoch)?;
        let previous = self.roster.replace(roster);
        self.set_sealed_table(sealed);
        Ok(previous.is_none_or(|previous| previous.get_root() != root))
    }

    pub(super) fn find_roster(&self, epoch: u64) -> Option<&Arc<Committee>> {
        if epoch == self.next_epoch { self.roster.as_ref() } else { None }
    }

    /// Returns the hash of the table that this validator's Open of a handoff names, once it is known.
    pub fn find_successor_hash(&self) -> Option<Hash> {
        Some(self.tables.as_ref()?.successor.hash)
    }

    /// Checks that `roster` is valid, and yields the table that the `header` of the running handoff names. Rosters with
    /// one root can differ in their initial keys.
    pub(super) fn check_opened_roster(
        &self,
        roster: &Committee,
        header: &OpenHeader,
    ) -> Result<(), RosterError> {
        let (epoch, Some(opened_hash)) = (self.next_epoch, header.identity_table) else { return Ok(()) };
        let sealed = self.get_sealed_table().ok_or(RosterError::IdentityTableLoading { epoch })?;
        sealed.check_roster(&self.genesis_hash, &self.committee, roster, epoch)?;
        // An Open of wire version 4 or 5 records no departure.
        let legacy_table = sealed.derive_handoff_successor(&self.genesis_hash, roster, epoch);
        let hashes =
            [self.derive_roster_table(sealed, roster), legacy_table].map(|table| table.compute_hash());
        if hashes.contains(&opened_hash) { Ok(()) } else { Err(RosterError::AlreadyFixed { epoch }) }
    }

    /// Checks that `roster`, which has the root of the newest committee, has the identities with which that committee
    /// followed `predecessor`.
    pub(super) fn check_sealed_roster(
        &self,
        roster: &Committee,
        predecessor: &Committee,
    ) -> Result<(), RosterError> {
        let epoch = self.next_epoch - 1;
        let sealed = self.get_sealed_table().ok_or(RosterError::IdentityTableLoading { epoch })?;
        if sealed.has_admitted(predecessor, roster) {
            Ok(())
        } else {
            Err(RosterError::AlreadyFixed { epoch })
        }
    }

    pub fn get_sealed_table(&self) -> Option<&IdentityTable> {
        Some(&self.tables.as_ref()?.sealed.table)
    }

    /// Returns the table that an Open of this `kind` names, once it is known.
    pub(super) fn find_table(&self, kind: CeremonyKind) -> Option<&HashedTable> {
        let tables = self.tables.as_ref()?;
        Some(if kind == CeremonyKind::Handoff { &tables.successor } else { &tables.sealed })
    }
}

#[cfg(test)]
mod tests {
    use pelagic_crypto::random::RandomGenerator;
    use pelagic_dkg::DecryptionKey;
    use pelagic_types::identity::{IdentityKeys, Validity, sign_identity};

    use super::*;
    use crate::test_support::Fixture;

    /// Returns the genesis committee with a joiner in place of member 3.
    fn create_roster(fixture: &Fixture) -> Committee {
        let rng = &mut RandomGenerator::from_seed([77; 32]);
        let (keys, initial_key) = (IdentityKeys::generate(rng), DecryptionKey::generate(rng));
        let mut members = fixture.genesis.committee.get_members().to_vec();
        let unsigned = keys.derive_public_identity("host:2".into());
        members[3] = sign_identity(&keys, unsigned, &initial_key, Validity::new(1, 0));
        Committee::new(members).unwrap()
    }

    /// Returns the table of `epoch`, with and without a record of the departure of member 3 after epoch 0.
    fn derive_later_tables(fixture: &Fixture, epoch: u64) -> [Arc<IdentityTable>; 2] {
        let (roster, mut succession) = (Arc::new(create_roster(fixture)), Succession::new(&fixture.genesis));
        let sealed = succession.get_sealed_table().unwrap();
        let legacy_table = sealed.derive_handoff_successor(&fixture.genesis.hash, &roster, 1);
        [succession.derive_roster_table(sealed, &roster), legacy_table].map(|table| {
            succession.start_log(ControlLogId::from_epoch(epoch - 1), roster.clone(), Hash::ZERO);
            succession.set_sealed_table(Arc::new(table));
            succession.find_table(CeremonyKind::Handoff).unwrap().table.clone()
        })
    }

    /// Expected to fail: an Open of wire version 4 or 5 records no departure, and no later table adds it.
    #[test]
    #[should_panic(expected = "S12")]
    fn identity_of_a_leaver_expires_after_a_handoff_that_an_earlier_build_opened() {
        let fixture = Fixture::new(4);
        let [is_control_spent, is_spent] = derive_later_tables(&fixture, 2)
            .map(|table| table.is_spent(&fixture.keys[3].derive_public_keys(), Some(Validity::new(2, 0))));
        assert!(is_control_spent);
        assert!(is_spent, "S12: the leaver must keep the initial key, and so does not retire");
    }

    /// Expected to fail: a departure expires, and then only a stored committee shows the membership.
    #[test]
    #[should_panic(expected = "S12")]
    fn table_shows_a_membership_after_any_number_of_epochs() {
        let fixture = Fixture::new(4);
        let [is_control_listed, is_listed] =
            [Validity::MAX_EPOCH_COUNT - 1, Validity::MAX_EPOCH_COUNT].map(|epoch| {
                derive_later_tables(&fixture, epoch)[0].has_listed(&fixture.keys[3].derive_public_keys())
            });
        assert!(is_control_listed);
        assert!(is_listed, "S12: a leaver without its journal does not retire");
    }

    #[test]
    fn opened_roster_matches_a_table_with_or_without_its_departures() {
        let fixture = Fixture::new(4);
        let (roster, succession) = (create_roster(&fixture), Succession::new(&fixture.genesis));
        let sealed = succession.get_sealed_table().unwrap();
        let legacy_table = sealed.derive_handoff_successor(&fixture.genesis.hash, &roster, 1);
        let results =
            [&succession.derive_roster_table(sealed, &roster), &legacy_table, sealed].map(|table| {
                let identity_table = Some(table.compute_hash());
                let header = OpenHeader { identity_table, ..fixture.create_genesis_header() };
                succession.check_opened_roster(&roster, &header).is_ok()
            });
        assert_eq!(results, [true, true, false]);
    }
}
