//! Decides when nothing depends on a former member, so that its operator may delete its data (S12).

use std::collections::BTreeMap;

use super::key_store::KeyStore;
use crate::finality::{Epochs, Ledger};
use crate::types::identifiers::{ControlLogId, PeerId};

#[derive(Default)]
pub(crate) struct Retirement {
    /// How many epochs, from the first, each peer claims to store whole.
    stored_epoch_counts: BTreeMap<PeerId, u64>,
    /// The first log whose committee was found to store all epochs before its own.
    successor_log: Option<ControlLogId>,
}

impl Retirement {
    pub fn record_claim(&mut self, peer: PeerId, stored_epoch_count: u64) {
        self.stored_epoch_counts.insert(peer, stored_epoch_count);
    }

    /// Forgets the claims of all but `peers`, which ascend.
    pub fn retain_peers(&mut self, peers: &[PeerId]) {
        self.stored_epoch_counts.retain(|peer, _| peers.binary_search(peer).is_ok());
    }

    /// Checks whether a committee without this validator holds the history on `f + 1` correct members.
    pub fn find_successor(&mut self, ledger: &Ledger, epochs: &Epochs) {
        let is_listed_from = |first_log| {
            epochs.iterate_epochs().any(|(log, epoch)| log >= first_log && epoch.own_index.is_some())
        };
        self.successor_log.take_if(|log| is_listed_from(*log));
        let Some(final_epoch) = ledger.get_highest_final().map(|certificate| certificate.body.epoch) else {
            return;
        };
        let log = ControlLogId::from_epoch(final_epoch);
        if self.successor_log.is_none()
            && !is_listed_from(log)
            && let Some(epoch) = epochs.find_epoch(log)
        {
            // By S7, the final certificate itself vouches for the epoch before its own.
            let counts =
                epoch.committee.iterate_peers().map(|peer| self.stored_epoch_counts.get(&peer).copied());
            let holders = counts.filter(|count| count.unwrap_or(0) >= final_epoch.saturating_sub(1));
            if holders.count() >= epoch.committee.get_quorum() {
                self.successor_log = Some(log);
            }
        }
    }

    /// Returns whether successors hold the history, and every secret is erased.
    pub fn is_complete(&self, keys: &KeyStore) -> bool {
        self.successor_log.is_some() && keys.is_empty()
    }
}
