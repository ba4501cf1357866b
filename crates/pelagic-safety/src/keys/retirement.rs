//! Decides when nothing depends on a former member, so that its operator may delete its data (S12).

use pelagic_types::identifiers::{ControlLogId, PeerId};
use pelagic_types::message::Inventory;

use crate::finality::{Epochs, Ledger};

#[derive(Default)]
pub struct Retirement {
    /// The first log whose committee was found to store all epochs before its own.
    successor_log: Option<ControlLogId>,
}

impl Retirement {
    /// Checks whether a committee without this validator holds the history on `f + 1` correct members.
    /// `find_claim` returns the latest claim of a peer.
    pub fn find_successor<'a>(
        &mut self,
        ledger: &Ledger,
        epochs: &Epochs,
        find_claim: impl Fn(&PeerId) -> Option<&'a Inventory>,
    ) {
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
            // A claim without a share of `epoch` may precede the deletion of a returning member's data.
            let claims = epoch.committee.iterate_peers().filter_map(|peer| find_claim(&peer));
            let holders = claims.filter(|claim| {
                claim.stored_epoch_count >= final_epoch.saturating_sub(1)
                    && claim.sharings.iter().any(|root| epoch.has_finalized(root))
            });
            if holders.count() >= epoch.committee.get_quorum() {
                self.successor_log = Some(log);
            }
        }
    }

    /// Returns whether successors hold the history.
    pub fn has_successors(&self) -> bool {
        self.successor_log.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{Fixture, SHARING};

    #[test]
    fn counts_only_claims_with_the_history_and_a_share_of_the_final_epoch() {
        let fixture = Fixture::new(4);
        let leaver_keys = Fixture::new(5).keys[4].derive_public_keys();
        let (mut ledger, mut epochs) = (fixture.create_ledger(), Epochs::default());
        let certificate = fixture.create_final(301);
        let log = ControlLogId::from_epoch(certificate.body.epoch);
        epochs.insert_epoch(log, fixture.genesis.committee.clone(), SHARING, &leaver_keys);
        epochs.record_final(&certificate.body);
        ledger.insert_certificate(certificate);
        let valid = Inventory {
            sharings: vec![SHARING],
            stored_epoch_count: 2,
            is_ready: true,
            ..Inventory::default()
        };
        for (third_claim, expected) in [
            (Inventory { sharings: Vec::new(), ..valid }, None),
            (Inventory { stored_epoch_count: 1, ..valid.clone() }, None),
            (valid.clone(), Some(log)),
        ] {
            let mut retirement = Retirement::default();
            let claims = [&valid, &valid, &third_claim];
            retirement.find_successor(&ledger, &epochs, |peer| {
                claims.get(usize::from(fixture.genesis.committee.find_index(peer)?)).copied()
            });
            assert_eq!(retirement.successor_log, expected, "{third_claim:?}");
        }
    }
}
