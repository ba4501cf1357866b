//! Converts the journal records and secrets of versions 0.1 and 0.2 at a start, so that no other component knows them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use pelagic_types::identifiers::{InstanceId, View};
use pelagic_types::record::{InstanceRecord, Record};
use pelagic_types::store::SecretStore;

/// Version 0.1 made each decryption key one ceremony ahead, so it is never registered or inherited.
const LEGACY_KEY_PREFIX: &str = "key-";

pub fn convert_records(records: &mut Vec<Record>) {
    infer_early_votes(records);
    convert_reservations(records);
}

/// Adds an unknown vote (S14) for each block instance whose vote in view 0 may be missing from the records of version
/// 0.1 or 0.2, which precede the first checkpoint. Their snapshots have only the newest vote, and no orphaned block.
fn infer_early_votes(records: &mut Vec<Record>) {
    let (mut suspected, mut recorded) = (BTreeSet::new(), BTreeSet::new());
    for record in records.iter().take_while(|record| !matches!(record, Record::Checkpoint(_))) {
        match record {
            Record::Instance(state) if matches!(state.vote, Some((View(0), _))) => {
                recorded.insert(state.instance)
            }
            Record::Instance(state) if state.view > View(0) => suspected.insert(state.instance),
            Record::LegacyReservation(instance) => suspected.insert(*instance),
            _ => continue,
        };
    }
    let instances =
        suspected.difference(&recorded).filter(|instance| matches!(instance, InstanceId::Block { .. }));
    records.extend(instances.map(|&instance| Record::EarlyVote { instance, value: None }));
}

/// Replaces each reservation by its effect. Version 0.1 may have sent a vote in view 0 without recording it, so S1
/// requires leaving that view.
fn convert_reservations(records: &mut Vec<Record>) {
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

pub fn erase_legacy_keys(store: &dyn SecretStore) -> io::Result<()> {
    let names = store.read_secrets()?.into_iter().map(|(name, _)| name);
    names.filter(|name| name.starts_with(LEGACY_KEY_PREFIX)).try_for_each(|name| store.erase_secret(&name))
}

#[cfg(test)]
mod tests {
    use pelagic_types::statement::Vote;

    use super::*;
    use crate::test_support::Fixture;

    #[test]
    fn missing_legacy_vote_forbids_the_early_votes_of_its_height() {
        let fixture = Fixture::new(4);
        let Vote { instance, value, .. } = fixture.create_vote(&fixture.create_block(2, 5, 1), 0);
        let moved = fixture.create_vote(&fixture.create_block(2, 0, 0), 0);
        let build_record = |view, vote_view: Option<u32>| {
            Record::Instance(Box::new(InstanceRecord {
                instance,
                view: View(view),
                vote: vote_view.map(|vote_view| (View(vote_view), value)),
                lock: None,
                highest_quorum: None,
                view_proof: None,
            }))
        };
        for (mut records, expected) in [
            (vec![build_record(2, Some(2)), Record::Checkpoint(Box::default())], false),
            (vec![build_record(1, None)], false),
            (vec![Record::LegacyReservation(instance)], false),
            (vec![Record::LegacyReservation(instance), build_record(0, Some(0))], true),
            (vec![build_record(0, Some(0)), build_record(2, Some(2))], true),
            (vec![Record::Checkpoint(Box::default()), build_record(2, Some(2))], true),
        ] {
            convert_records(&mut records);
            let is_allowed = fixture.create_signer(0, &records).cast_vote(moved.instance, moved.value);
            assert_eq!(is_allowed, expected, "{records:?}");
        }
    }

    #[test]
    fn reservation_forbids_a_vote_in_view_zero() {
        let fixture = Fixture::new(4);
        let instance = fixture.create_vote(&fixture.create_block(1, 0, 0), 0).instance;
        let mut records = vec![Record::LegacyReservation(instance)];
        convert_records(&mut records);
        assert_eq!(fixture.create_signer(0, &records).get_state(&instance).rules.get_view(), View(1));
    }
}
