//! Rebuilds the agreed state from a data directory, which may be empty or out of date.

use std::io;
use std::ops::RangeInclusive;

use pelagic_certificate::{Certificate, TrustAnchor};
use pelagic_crypto::bls::PublicKey;
use pelagic_safety::Signer;
use pelagic_safety::finality::{Blocks, Ledger};
use pelagic_safety::migration::{convert_records, erase_legacy_keys};
use pelagic_segment::SegmentFile;
use pelagic_types::bytes::Bytes;
use pelagic_types::evidence::CONFLICT_PREFIX;
use pelagic_types::genesis::{Genesis, Schedule};
use pelagic_types::height_limits::HeightLimits;
use pelagic_types::identifiers::{ControlLogId, Height, Position};
use pelagic_types::record::Record;
use pelagic_types::store::{SecretStore, Store};
use rangemap::RangeInclusiveSet;

use super::Replica;
use crate::ceremony::reconfiguration::ControlLog;
use crate::context::RootContext;
use crate::io::{Effect, StartError, Startup};
use crate::sync::Objects;

const KEY_MISMATCH: StartError = StartError::AnchorMismatch { field: "group_public_key" };

/// Checks that `anchor` has the `chain_id`, `first_height` and `epoch_length` of `genesis`.
pub fn check_anchor(genesis: &Genesis, anchor: &TrustAnchor) -> Result<(), StartError> {
    let comparisons = [
        ("chain_id", anchor.get_chain_id() == genesis.chain_id),
        ("first_height", anchor.get_first_height() == genesis.schedule.first_height),
        ("epoch_length", anchor.get_epoch_length() == genesis.schedule.epoch_length),
    ];
    let mismatch = comparisons.into_iter().find(|(_, is_equal)| !is_equal);
    mismatch.map_or(Ok(()), |(field, _)| Err(StartError::AnchorMismatch { field }))
}

/// Gives the ledger the decided `group_key`, if there is one. Returns whether it had none.
pub(crate) fn adopt_group_key(
    context: &mut RootContext,
    replica: &mut Replica,
    group_key: Option<Bytes<96>>,
) -> Result<bool, StartError> {
    let Some(group_key) = group_key else { return Ok(false) };
    if let Some(anchor) = replica.ledger.get_anchor() {
        return if anchor.get_group_public_key().to_bytes() == group_key.0 {
            Ok(false)
        } else {
            Err(KEY_MISMATCH)
        };
    }
    let anchor = create_anchor(&context.genesis, group_key).expect("a quorum derived `group_key`");
    context.push_effect(Effect::SaveAnchor(anchor.clone()));
    replica.ledger.set_anchor(anchor);
    Ok(true)
}

/// Returns the anchor of the chain of `genesis`, if `group_key` is a valid point.
pub(crate) fn create_anchor(genesis: &Genesis, group_key: Bytes<96>) -> Option<TrustAnchor> {
    let (key, schedule) = (PublicKey::from_bytes(&group_key.0).ok()?, genesis.schedule);
    TrustAnchor::new(genesis.chain_id.clone(), key, schedule.first_height, schedule.epoch_length).ok()
}

/// Ends each of `ranges` at its last intact record, because the ledger needs the certificate of its final height.
fn trim_corrupt_ends(
    ranges: &[RangeInclusive<u64>],
    store: &dyn Store,
) -> io::Result<Vec<RangeInclusive<u64>>> {
    let mut intact_ranges = Vec::new();
    for range in ranges {
        for height in range.clone().rev() {
            if !store.read_history(height, 1)?.is_empty() {
                intact_ranges.push(*range.start()..=height);
                break;
            }
        }
    }
    Ok(intact_ranges)
}

/// A sealed hole between two of `intact_ranges` counts as lost after the start. The final height then passes it, and the
/// copier restores its bytes (G3).
fn restore_ledger(
    schedule: Schedule,
    limits: HeightLimits,
    intact_ranges: &[RangeInclusive<u64>],
    store: &dyn Store,
) -> io::Result<Ledger> {
    let (layout, sealed) = (schedule.get_segment_layout(), list_sealed_segments(store)?);
    let ends =
        std::iter::once(schedule.first_height - 1).chain(intact_ranges.iter().map(|range| *range.end()));
    let holes = ends.zip(intact_ranges).map(|(end, upper)| end + 1..=upper.start() - 1);
    let is_sealed = |hole: &RangeInclusive<u64>| {
        sealed
            .gaps(&(layout.compute_segment(*hole.start())..=layout.compute_segment(*hole.end())))
            .next()
            .is_none()
    };
    let holes = RangeInclusiveSet::from_iter(holes.filter(|hole| !hole.is_empty() && is_sealed(hole)));
    let ranges = &RangeInclusiveSet::from_iter(intact_ranges.iter().cloned()) | &holes;
    let mut ledger = Ledger::new(schedule, limits, &Vec::from_iter(ranges));
    holes.iter().for_each(|hole| ledger.add_missing(hole.clone()));
    ledger.set_sealed_heights(holes);
    Ok(ledger)
}

/// Returns the replica, and whether this validator has been a member.
pub(crate) fn restore_replica(
    context: &mut RootContext,
    startup: Startup,
    store: &dyn SecretStore,
) -> Result<(Replica, bool), StartError> {
    let Startup { genesis, keys, anchor, journal_records, is_first_start, history_ranges, .. } = startup;
    if let Some(blob_name) = store.list_blobs(CONFLICT_PREFIX)?.pop() {
        return Err(StartError::Conflict { blob_name });
    }
    let (schedule, journal_size) = (genesis.schedule, journal_records.iter().map(Vec::len).sum());
    let mut records = journal_records
        .iter()
        .map(|record| borsh::from_slice(record))
        .collect::<io::Result<Vec<Record>>>()?;
    convert_records(&mut records);
    erase_legacy_keys(store)?;
    let intact_ranges = trim_corrupt_ends(&history_ranges, store)?;
    let mut ledger = restore_ledger(schedule, context.height_limits, &intact_ranges, store)?;
    let mut oldest_log = ControlLogId::GENESIS;
    if let Some(anchor) = anchor {
        check_anchor(&genesis, &anchor)?;
        ledger.set_anchor(anchor);
        oldest_log = schedule.compute_log(Position::Height(ledger.get_final_height()));
    }
    let mut signer = Signer::new(genesis.clone(), keys, store, &records, journal_size, &context.config)?;
    if is_first_start {
        signer.record_first_start();
    }
    let stored_height = history_ranges.last().map(|range| Height(*range.end())).unwrap_or_default();
    ledger.restore_peak_height(stored_height);
    let certified_height = stored_height.max(signer.get_checkpoint().height);
    // Without an anchor, only the genesis log has the group key, so replay must not skip it.
    let certified_logs = match ledger.get_anchor() {
        Some(_) => oldest_log..=schedule.compute_log(Position::Height(certified_height)),
        None => oldest_log..=oldest_log,
    };
    let log =
        ControlLog::read_from(context, store, certified_logs, signer.get_checkpoint().restore_decision())?;
    signer.initialize_checkpoint(log.build_stored_checkpoint(stored_height));
    let mut replica = Replica {
        schedule,
        signer,
        ledger,
        blocks: Blocks::new(Height(schedule.first_height), &context.config),
        log,
        objects: Objects::default(),
        preferences: Default::default(),
    };
    let group_key = replica.log.get_group_key();
    adopt_group_key(context, &mut replica, group_key)?;
    if oldest_log <= ControlLogId::from_epoch(0) {
        replica.objects.store_committee(context, genesis.committee.clone());
    }
    if let Some((anchor, highest_range)) = replica.ledger.get_anchor().cloned().zip(intact_ranges.last()) {
        for height in [replica.ledger.get_final_height().0, *highest_range.end()] {
            for encoded in store.read_history(height, 1)? {
                let certificate =
                    Certificate::decode(&encoded).and_then(|certificate| certificate.verify_final(&anchor));
                replica.ledger.restore_final(certificate.map_err(|_| KEY_MISMATCH)?);
            }
        }
    }
    let has_been_member =
        records.contains(&Record::Membership) || genesis.committee.find_member(&context.own_keys).is_some();
    for record in records {
        if let Record::Block(block) = record {
            replica.blocks.insert_block(block);
        } else if let Record::Eviction(block) = record {
            replica.blocks.remove_block(&block);
        } else if let Record::Orphan(orphan) = record {
            replica.blocks.insert_orphan(orphan);
        } else if let Some(certificate) = record.restore_certificate() {
            replica.ledger.insert_certificate(certificate);
        }
    }
    // The first vote quorum needs these keys. On a busy host, it would wait seconds for a low-priority job.
    replica.get_certifying_epoch().committee.get_vote_keys();
    Ok((replica, has_been_member))
}

/// Returns the segments of which `store` has a seal, intact or not.
pub(crate) fn list_sealed_segments(store: &dyn Store) -> io::Result<RangeInclusiveSet<u64>> {
    let names = store.list_blobs(SegmentFile::SEAL_PREFIX)?;
    let sealed = names.iter().filter_map(|name| match SegmentFile::parse_name(name)? {
        SegmentFile::Seal { segment } => Some(segment..=segment),
        SegmentFile::Variants { .. } => None,
    });
    Ok(sealed.collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{Fixture, MemoryStore};

    #[test]
    fn corrupt_highest_records_bound_the_signer_but_are_not_final() {
        let fixture = Fixture::new(4);
        let mut context = RootContext::new(fixture.create_environment(0), [0; 32]);
        let startup = Startup { history_ranges: vec![1..=3], ..fixture.create_startup() };
        // The store returns no certificate, as for records that fail their checksums.
        let (replica, _) = restore_replica(&mut context, startup, &MemoryStore::default()).unwrap();
        assert_eq!(replica.ledger.get_final_height(), Height(0));
        assert_eq!(replica.signer.get_checkpoint().height, Height(3));
    }
}
