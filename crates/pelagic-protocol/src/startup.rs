//! Rebuilds a validator from its data directory.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use pelagic_certificate::{Certificate, FinalCertificate, TrustAnchor};
use pelagic_crypto::random::RandomGenerator;

use crate::bytes::{Bytes, Hash};
use crate::committee::Committee;
use crate::control_log::{ControlLog, LOG_PREFIX, LogFile, parse_decision};
use crate::entry::Entry;
use crate::genesis::Genesis;
use crate::heights::StoredCertificate;
use crate::io::{StartError, Startup};
use crate::object::{Object, ObjectKind, Origin};
use crate::outbox::Outbox;
use crate::record::Record;
use crate::recovery::Recovery;
use crate::reservation::Reservation;
use crate::secrets::Secrets;
use crate::store::Store;
use crate::terms::Terms;
use crate::validator::Validator;

impl Genesis {
    /// Checks that `anchor` has the `chain_id`, `first_height` and `epoch_length` of this genesis.
    pub fn check_anchor(&self, anchor: &TrustAnchor) -> Result<(), StartError> {
        let comparisons = [
            ("chain_id", anchor.get_chain_id() == self.chain_id),
            ("first_height", anchor.get_first_height() == self.schedule.first_height),
            ("epoch_length", anchor.get_epoch_length() == self.schedule.epoch_length),
        ];
        comparisons
            .into_iter()
            .find(|(_, is_equal)| !is_equal)
            .map_or(Ok(()), |(field, _)| Err(StartError::AnchorMismatch { field }))
    }
}

impl Validator {
    /// Starts a validator from what `startup` and `store` hold, which may be nothing or may be out of date.
    pub fn new(startup: Startup, store: &dyn Store, now: Duration) -> Result<Self, StartError> {
        let Startup { genesis, keys, anchor, journal_records, history_ranges, retain_transcripts, seed } =
            startup;
        anchor.as_ref().map(|anchor| genesis.check_anchor(anchor)).transpose()?;
        let (own_peer, mut rng) = (keys.derive_peer_id(), RandomGenerator::from_seed(seed));
        let mut validator = Self {
            outbox: Outbox::new(own_peer, journal_records.iter().map(Vec::len).sum()),
            terms: Terms::new(&genesis, now),
            control: ControlLog::new(0, genesis.committee.get_root(), Hash::ZERO),
            recovery: Recovery::new(Bytes(rng.generate_array()), now),
            secrets: Secrets::read_from(store)?,
            anchor: anchor.map(Arc::new),
            control_at: Some(now),
            compaction_size: 0,
            hashed_digests: VecDeque::new(),
            epochs: BTreeMap::new(),
            admitted: BTreeMap::new(),
            admitted_roots: Vec::new(),
            muted: BTreeMap::new(),
            roster: None,
            has_been_member: genesis.committee.find_index(&own_peer).is_some(),
            agreement: Default::default(),
            blocks: Default::default(),
            ceremonies: Default::default(),
            collector: Default::default(),
            heights: Default::default(),
            history: Default::default(),
            objects: Default::default(),
            registry: Default::default(),
            standbys: Default::default(),
            stages: Default::default(),
            genesis,
            keys,
            own_peer,
            retain_transcripts,
            rng,
            now,
        };
        validator.draw_compaction_size();
        validator.restore_final_height(&history_ranges);
        validator.replay_logs(store)?;
        validator.restore_final_certificates(store, &history_ranges)?;
        for record in &journal_records {
            validator.replay_record(borsh::from_slice(record)?)?;
        }
        validator.blocks.remove_through(validator.heights.final_height);
        validator.prune_instances();
        validator.advance_epochs();
        Ok(validator)
    }

    /// Sets the final height to the end of the unbroken run that starts the newest stored epoch.
    fn restore_final_height(&mut self, ranges: &[RangeInclusive<u64>]) {
        let schedule = self.genesis.schedule;
        let epoch_start = schedule
            .compute_first_height(schedule.compute_epoch(ranges.last().map_or(0, |range| *range.end())));
        self.heights.skip_to(
            ranges
                .iter()
                .find(|range| range.contains(&epoch_start))
                .map_or(epoch_start - 1, |range| *range.end()),
        );
        self.history.add_missing(schedule.first_height..=epoch_start - 1);
        ranges.iter().for_each(|range| self.history.remove_missing(range));
        self.history.needs_sync = true;
    }

    fn restore_final_certificates(
        &mut self,
        store: &dyn Store,
        ranges: &[RangeInclusive<u64>],
    ) -> Result<(), StartError> {
        let Some(anchor) = self.anchor.clone() else { return Ok(()) };
        let read_final = |height: u64| -> Result<Option<FinalCertificate>, StartError> {
            let verify = |encoded: Vec<u8>| Certificate::decode(&encoded)?.verify_final(&anchor);
            store
                .read_history(height, 1)?
                .pop()
                .map(verify)
                .transpose()
                .map_err(|_| StartError::AnchorMismatch { field: "group_public_key" })
        };
        let final_height = self.heights.final_height;
        if let Some(highest) = ranges.last() {
            self.heights.highest_final = read_final(*highest.end())?;
            if let Some(certificate) = read_final(final_height)? {
                self.heights.skip_to(final_height - 1);
                self.heights.push_final(certificate, self.now);
            }
        }
        Ok(())
    }

    /// Replays the logs of the unfinished epochs. The newest stored log always becomes the current one.
    fn replay_logs(&mut self, store: &dyn Store) -> Result<(), StartError> {
        let mut logs: Vec<u64> = store
            .list_blobs(LOG_PREFIX)?
            .iter()
            .filter_map(|name| name[LOG_PREFIX.len()..].parse().ok())
            .collect();
        logs.sort_unstable();
        let sitting_log = self
            .genesis
            .schedule
            .compute_log(self.heights.final_height)
            .min(logs.last().copied().unwrap_or(0));
        logs.retain(|log| *log >= sitting_log || (*log == 0 && self.anchor.is_none()));
        self.insert_epoch(0, self.genesis.committee.clone(), Hash::ZERO);
        if sitting_log <= 1 {
            self.store_object(Object::Committee(self.genesis.committee.clone()));
        }
        for log in logs {
            let file = LogFile::read_from(store, log)?.ok_or(io::Error::from(io::ErrorKind::NotFound))?;
            if log != self.control.log {
                self.start_log(log, self.read_committee(store, file.committee)?, file.sharing);
            }
            for decision in file.decisions {
                let (_, _, hash) =
                    parse_decision(&decision).ok_or(io::Error::from(io::ErrorKind::InvalidData))?;
                let entry = Entry::read_required(store, hash)?;
                let receivers = match &*entry {
                    Entry::Open(open) => Some(self.read_committee(store, open.receivers)?),
                    Entry::Activate { group_key, .. }
                        if self.anchor.as_ref().is_some_and(|anchor| {
                            anchor.get_group_public_key().to_bytes() != group_key.0
                        }) =>
                    {
                        return Err(StartError::AnchorMismatch { field: "group_public_key" });
                    }
                    _ => None,
                };
                self.apply_decision(decision, &entry, receivers);
            }
        }
        Ok(())
    }

    fn read_committee(&self, store: &dyn Store, root: Hash) -> io::Result<Arc<Committee>> {
        self.find_committee(root)
            .map_or_else(|| Committee::read_with_origin(store, root, Origin::OwnStore), Ok)
    }

    fn replay_record(&mut self, record: Record) -> io::Result<()> {
        match record {
            Record::Block(block) => self.blocks.insert_block(block),
            Record::Instance { slot, safety, highest, view_proof } => {
                let instance = self.agreement.modify_instance(slot);
                (instance.safety, instance.highest, instance.view_proof) =
                    (safety, highest.map(|quorum| *quorum), view_proof.map(|proof| *proof));
            }
            Record::Certificate(encoded) => {
                let certificate = Certificate::decode(&encoded).map_err(io::Error::other)?;
                let (height, digest) =
                    (certificate.body.height, Bytes(certificate.body.compute_digest(&self.genesis.chain_id)));
                if height > self.heights.final_height {
                    let stored =
                        StoredCertificate { certificate, is_acknowledged: false, broadcast_term: None };
                    self.heights.certificates.entry(height).or_default().insert(digest, stored);
                }
            }
            Record::Term { term, proof } => {
                (self.terms.term, self.terms.proof) = (term, proof.map(|proof| *proof))
            }
            Record::Membership => self.has_been_member = true,
            Record::Reservation(slot) => {
                self.agreement.modify_instance(slot).reservation = Some(Reservation::Restored)
            }
        }
        Ok(())
    }

    /// Returns the records from which [`Self::replay_record`] rebuilds the current state.
    pub(crate) fn build_snapshot(&self) -> Vec<Record> {
        let instances = self
            .agreement
            .instances
            .iter()
            .filter(|(_, instance)| instance.is_active())
            .map(|(slot, instance)| instance.build_record(*slot));
        let reservations = self
            .agreement
            .instances
            .iter()
            .filter_map(|(slot, instance)| instance.reservation.map(|_| Record::Reservation(*slot)));
        let certificates = self
            .heights
            .certificates
            .values()
            .flat_map(BTreeMap::values)
            .map(|stored| Record::Certificate(stored.certificate.encode()));
        let blocks = self.blocks.iterate_blocks().copied().map(Record::Block);
        blocks
            .chain(instances)
            .chain(reservations)
            .chain(certificates)
            .chain([self.terms.build_record()])
            .chain(self.has_been_member.then_some(Record::Membership))
            .collect()
    }
}
