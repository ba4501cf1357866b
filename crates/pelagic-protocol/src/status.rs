//! Builds the status report.

use crate::report::{State, StatusReport};
use crate::validator::Validator;

impl Validator {
    /// Returns the current state, for `/v1/status` and the metrics.
    pub fn get_status(&self) -> StatusReport {
        let schedule = &self.genesis.schedule;
        let (final_height, sitting_log) = (self.heights.final_height, self.get_sitting_log());
        let (sitting, epoch) = (&self.epochs[&sitting_log], schedule.compute_epoch(final_height + 1));
        let is_member_later = self.epochs.range(sitting_log..).any(|(_, epoch)| epoch.own_index.is_some());
        let state = match sitting.own_index {
            _ if !self.recovery.is_recovered => State::Recovering,
            Some(_) if self.control.log == 0 => State::Genesis,
            Some(_) => State::Active,
            None if !self.has_been_member || is_member_later || self.is_in_supplied_roster() => {
                State::Joining
            }
            // A leaver serves until it has erased its secrets.
            None if self.secrets.is_empty() => State::Retired,
            None => State::Active,
        };
        let newest = sitting.sharings.last();
        let holder_count = sitting.committee.iterate_peers().filter(|peer| {
            newest.is_some_and(|root| {
                if *peer == self.own_peer {
                    self.secrets.has_share(root)
                } else {
                    self.ceremonies.is_holder(peer, root)
                }
            })
        });
        StatusReport {
            state,
            final_height: (final_height >= schedule.first_height).then_some(final_height),
            epoch,
            handoff_height: schedule.compute_handoff_height(epoch),
            epoch_length: schedule.epoch_length,
            member_index: sitting.own_index,
            committee_size: sitting.committee.get_size(),
            has_share: newest.is_some_and(|root| self.secrets.has_share(root)),
            term: self.terms.term,
            collector_index: self.terms.get_primary_index(),
            share_holder_margin: holder_count.count() as i32 - sitting.committee.get_quorum() as i32,
            carried_over: self.control.has_carried_over,
            sealed_epoch: self.control.log.checked_sub(1),
            missing_height_count: self.history.count_missing(),
            ceremony: self.control.last_report.clone(),
        }
    }

    fn is_in_supplied_roster(&self) -> bool {
        self.get_supplied_roster().is_some_and(|roster| roster.find_index(&self.own_peer).is_some())
    }
}
