//! Converts the journal records and secrets of versions 0.1 and 0.2 at a start, so that no other component knows them.

use std::collections::BTreeMap;
use std::io;

use crate::types::identifiers::{Height, Position, View};
use crate::types::record::{InstanceRecord, Record};
use crate::types::statement::Value;
use crate::types::store::SecretStore;

/// Version 0.1 made each decryption key one ceremony ahead, so it is never registered or inherited.
const LEGACY_KEY_PREFIX: &str = "key-";

pub(crate) fn convert_records(records: &mut Vec<Record>) {
    infer_early_votes(records);
    convert_reservations(records);
}

/// A snapshot of version 0.1 or 0.2, whose records precede the first checkpoint, has only the newest vote of an
/// instance. Before a vote above view 0, the validator may have voted for any block of that height (S14).
fn infer_early_votes(records: &mut Vec<Record>) {
    let legacy_records = records.iter().take_while(|record| !matches!(record, Record::Checkpoint(_)));
    let mut early_votes = Vec::new();
    for record in legacy_records.clone() {
        let Record::Instance(state) = record else { continue };
        let InstanceRecord { instance, vote: Some((View(1..), _)), .. } = **state else { continue };
        early_votes.extend(legacy_records.clone().filter_map(|record| match record {
            Record::Block(block) if Position::Height(Height(block.height)) == instance.get_position() => {
                Some(Record::EarlyVote { instance, value: Value::from_block(block) })
            }
            _ => None,
        }));
    }
    records.extend(early_votes);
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

pub(crate) fn erase_legacy_keys(store: &dyn SecretStore) -> io::Result<()> {
    let names = store.read_secrets()?.into_iter().map(|(name, _)| name);
    names.filter(|name| name.starts_with(LEGACY_KEY_PREFIX)).try_for_each(|name| store.erase_secret(&name))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::Fixture;

    #[test]
    fn blocks_of_a_legacy_snapshot_count_as_early_votes() {
        let fixture = Fixture::new(4);
        let block = fixture.create_block(2, 0, 1);
        let newest = fixture.create_vote(&fixture.create_block(2, 5, 1), 2);
        let moved = fixture.create_vote(&fixture.create_block(2, 0, 0), 0);
        let state = InstanceRecord {
            instance: newest.instance,
            view: newest.view,
            vote: Some((newest.view, newest.value)),
            lock: None,
            highest_quorum: None,
            view_proof: None,
        };
        for (checkpoint_index, expected) in [(2, false), (0, true)] {
            let mut records = vec![Record::Instance(Box::new(state.clone())), Record::Block(block)];
            records.insert(checkpoint_index, Record::Checkpoint(Box::default()));
            convert_records(&mut records);
            assert_eq!(fixture.create_signer(0, &records).cast_vote(moved.instance, moved.value), expected);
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
