//! Converts the journal records and secrets of version 0.1 at a start, so that no other component knows them.

use std::collections::BTreeMap;
use std::io;

use crate::types::identifiers::View;
use crate::types::record::{InstanceRecord, Record};
use crate::types::store::SecretStore;

/// Version 0.1 made each decryption key one ceremony ahead, so it is never registered or inherited.
const LEGACY_KEY_PREFIX: &str = "key-";

/// Replaces each reservation by its effect. Version 0.1 may have sent a vote in view 0 without recording it, so S1
/// requires leaving that view.
pub(crate) fn convert_records(records: &mut Vec<Record>) {
    let (mut instances, mut reservations) = (BTreeMap::new(), Vec::new());
    records.retain(|record| {
        match record {
            Record::Instance(state) => drop(instances.insert(state.instance, state.clone())),
            Record::LegacyReservation(instance) => reservations.push(*instance),
            _ => {}
        }
        !matches!(record, Record::LegacyReservation(_) | Record::LegacyTerm { .. })
    });
    for instance in reservations {
        let initial = InstanceRecord {
            instance,
            view: View(0),
            vote: None,
            lock: None,
            highest_quorum: None,
            view_proof: None,
        };
        let state = instances.get(&instance).map_or(initial, |state| (**state).clone());
        if state.vote.is_none() && state.view == View(0) {
            records.push(Record::Instance(Box::new(InstanceRecord { view: View(1), ..state })));
        }
    }
}

pub(crate) fn erase_legacy_keys(store: &dyn SecretStore) -> io::Result<()> {
    let names = store.read_secrets()?.into_iter().map(|(name, _)| name);
    names.filter(|name| name.starts_with(LEGACY_KEY_PREFIX)).try_for_each(|name| store.erase_secret(&name))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::Fixture;

    #[test]
    fn reservation_forbids_a_vote_in_view_zero() {
        let fixture = Fixture::new(4);
        let instance = fixture.create_vote(&fixture.create_block(1, 0, 0), 0).instance;
        let mut records = vec![Record::LegacyReservation(instance)];
        convert_records(&mut records);
        assert_eq!(fixture.create_signer(0, &records).get_state(&instance).rules.get_view(), View(1));
    }
}
