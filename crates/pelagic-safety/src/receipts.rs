//! What this validator has made durable for the receipts that it signs (S6, S7), and for the leavers (S12).

use pelagic_certificate::Certificate;
use pelagic_types::genesis::Schedule;
use pelagic_types::identifiers::Height;
use pelagic_types::message::WireCertificate;
use pelagic_types::record::{Checkpoint, Record};

use super::wal::WriteAheadLog;
use crate::finality::Ledger;

pub(super) struct DurableCertificates {
    schedule: Schedule,
    /// The journaled certificates that the history lacks.
    certificates: Vec<Certificate>,
    /// The ledger's epoch and backfill count when the history was last synced.
    synced_history: Option<(u64, u64)>,
    /// Up to this height, the journal or the synced history has a certificate.
    covered_height: Height,
    /// The highest height that the last recovery found locked or certified. A lost disk may have signed its receipt.
    recovered_height: Height,
    /// How many epochs, from the first, the synced history holds whole.
    stored_epoch_count: u64,
    /// A higher count, and the sequence number of the write that syncs the history for it.
    pending_epoch_count: Option<(u64, u64)>,
    /// The ledger's backfill count at the last sync of the complete history, and the sequence number of that write.
    complete_sync: Option<(u64, u64)>,
}

impl DurableCertificates {
    pub fn new(schedule: Schedule) -> Self {
        Self {
            schedule,
            certificates: Vec::new(),
            synced_history: None,
            covered_height: Height(0),
            recovered_height: Height(0),
            stored_epoch_count: 0,
            pending_epoch_count: None,
            complete_sync: None,
        }
    }

    pub fn restore_certificate(&mut self, certificate: Certificate) {
        self.certificates.push(certificate);
    }

    /// Syncs the heights that a recovery has fetched. [`Self::follow_ledger`] syncs those that arrive later (S6).
    /// A certificate that no peer has reported can exist up to `locked_height`, the highest with a vote quorum.
    pub fn finish_recovery(
        &mut self,
        wal: &mut WriteAheadLog,
        ledger: &Ledger,
        checkpoint: &Checkpoint,
        locked_height: Height,
    ) {
        self.store_recovered_heights(wal, ledger, checkpoint);
        self.recovered_height = ledger.get_highest_certified_height().max(locked_height);
    }

    /// Returns the highest height whose receipt this process may have signed, or whose certificate the journal holds.
    pub fn find_highest_height(&self) -> Height {
        self.certificates.iter().map(Height::from_certificate).fold(self.covered_height, Height::max)
    }

    pub fn get_recovered_height(&self) -> Height {
        self.recovered_height
    }

    /// Syncs the history, which must lack no height after the archive, with `checkpoint`: once, and again after each backfill (S15).
    pub fn sync_complete_history(
        &mut self,
        wal: &mut WriteAheadLog,
        ledger: &Ledger,
        checkpoint: &Checkpoint,
    ) {
        if self.find_complete_sync(ledger).is_none() {
            self.store_recovered_heights(wal, ledger, checkpoint);
            self.complete_sync = Some((ledger.get_backfill_count(), wal.get_pending_sequence()));
        }
    }

    /// Returns the sequence number of the last [`Self::sync_complete_history`], unless a backfill has followed it.
    pub fn find_complete_sync(&self, ledger: &Ledger) -> Option<u64> {
        let (backfill_count, sequence) = self.complete_sync?;
        (backfill_count == ledger.get_backfill_count()).then_some(sequence)
    }

    /// `checkpoint` replaces the lost locks of those heights, because a record of the history can become corrupt.
    fn store_recovered_heights(&mut self, wal: &mut WriteAheadLog, ledger: &Ledger, checkpoint: &Checkpoint) {
        wal.require_history_sync();
        wal.append_checkpoint(checkpoint);
        self.covered_height = ledger.get_final_height();
    }

    /// Applies S6 and S7: makes `certificate` and all that precedes it part of the next write, if all that is held.
    /// `find_lock_sequence` returns the write that confirms the own lock on a block, which a poll would report.
    pub fn store_certificate(
        &mut self,
        wal: &mut WriteAheadLog,
        ledger: &Ledger,
        certificate: &Certificate,
        find_lock_sequence: impl Fn(&Certificate) -> Option<u64>,
    ) -> bool {
        let (schedule, final_height) = (&self.schedule, ledger.get_final_height());
        let (height, epoch) = (Height::from_certificate(certificate), certificate.body.epoch);
        let iterate_heights = |after: Height| (after.0 + 1..height.0).map(Height);
        // A final height vouches for the receipts of the epochs before its own.
        let required_epoch = schedule.compute_epoch(ledger.get_highest_final_height().0);
        let is_held = schedule.compute_epoch(final_height.0 + 1) == epoch
            && ledger
                .get_highest_missing()
                .is_none_or(|range| schedule.compute_epoch(*range.end()) < required_epoch)
            && iterate_heights(final_height).all(|lower| ledger.find_certificate(lower).is_some());
        if !is_held {
            return false;
        }
        let history_state = Some((epoch, ledger.get_backfill_count()));
        if self.synced_history != history_state
            || iterate_heights(self.covered_height).any(|lower| ledger.find_certificate(lower).is_none())
        {
            wal.require_history_sync();
            self.synced_history = history_state;
            self.covered_height = final_height;
        }
        let lower = iterate_heights(self.covered_height).filter_map(|lower| ledger.find_certificate(lower));
        for certificate in lower.chain([certificate]) {
            let certificate = Certificate { receipt: None, ..certificate.clone() };
            if !self.certificates.contains(&certificate) {
                // Only the certificate of a handoff height makes a recovery poll the next committee (P5).
                let is_handoff = schedule.compute_epoch(certificate.body.height + 1) != epoch;
                let lock_sequence = find_lock_sequence(&certificate).filter(|_| !is_handoff);
                wal.append_certificate(
                    &Record::Certificate(WireCertificate(certificate.clone())),
                    lock_sequence,
                );
                self.certificates.push(certificate);
            }
        }
        self.covered_height = self.covered_height.max(height);
        true
    }

    /// Forgets the certificates that the history holds, and syncs it for a recovered height or another whole epoch.
    pub fn follow_ledger(&mut self, wal: &mut WriteAheadLog, ledger: &Ledger, checkpoint: &Checkpoint) {
        self.certificates.retain(|certificate| !ledger.is_stored(Height::from_certificate(certificate)));
        if self.covered_height < self.recovered_height.min(ledger.get_final_height()) {
            self.store_recovered_heights(wal, ledger, checkpoint);
        }
        let epoch_count = ledger.count_complete_epochs();
        self.stored_epoch_count = self.stored_epoch_count.min(epoch_count);
        self.pending_epoch_count.take_if(|(count, _)| *count != epoch_count);
        if epoch_count > self.stored_epoch_count && self.pending_epoch_count.is_none() {
            wal.require_history_sync();
            self.pending_epoch_count = Some((epoch_count, wal.get_pending_sequence()));
        }
    }

    pub fn handle_persisted(&mut self, sequence: u64) {
        if let Some((count, _)) = self.pending_epoch_count.take_if(|(_, required)| *required <= sequence) {
            self.stored_epoch_count = count;
        }
    }

    pub fn get_stored_epoch_count(&self) -> u64 {
        self.stored_epoch_count
    }

    pub fn iterate_records(&self) -> impl Iterator<Item = Record> {
        self.certificates.iter().cloned().map(WireCertificate).map(Record::Certificate)
    }
}
