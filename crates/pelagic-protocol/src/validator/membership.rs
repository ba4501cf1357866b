//! This validator's relation to the committees: its state, and whether its data may be deleted (M6).

use pelagic_membership::DeletionFacts;
use pelagic_safety::Retirement;
use pelagic_types::identifiers::ControlLogId;
use pelagic_types::record::Record;
use pelagic_types::report::State;

use super::readiness::Readiness;
use crate::context::Context;
use crate::replica::Replica;
use crate::sync::Peers;

pub(super) struct Membership {
    /// It only tells `retired` from `joining`. A former member that has lost its journal is `joining`.
    has_been_member: bool,
    retirement: Retirement,
}

/// The components that the state depends on.
pub(super) struct MembershipView<'a> {
    pub context: &'a Context,
    pub replica: &'a Replica,
    pub peers: &'a Peers,
    pub is_recovering: bool,
    pub readiness: &'a Readiness,
    /// See [`DeletionFacts::has_pending_tally`].
    pub has_pending_tally: bool,
}

impl MembershipView<'_> {
    /// Returns whether this validator has recovered, and knows no committee or roster that lists it.
    pub fn is_unlisted(&self) -> bool {
        !(self.is_recovering || self.is_certifying() || self.is_incoming())
    }

    /// Returns whether the newest committee lists this validator, or the next one may.
    fn is_incoming(&self) -> bool {
        let (log, own_keys) = (self.replica.get_log(), &self.context.own_keys);
        log.get_current_epoch().own_index.is_some()
            || self.readiness.is_in_roster(self.context, log)
            || log.get_running().is_some_and(|running| running.receivers.find_member(own_keys).is_some())
    }

    fn is_certifying(&self) -> bool {
        self.replica.get_certifying_epoch().own_index.is_some()
    }
}

impl Membership {
    pub fn new(has_been_member: bool) -> Self {
        Self { has_been_member, retirement: Retirement::default() }
    }

    pub fn has_been_member(&self) -> bool {
        self.has_been_member
    }

    /// Looks for this validator in the newest committee.
    pub fn observe_log(&mut self, replica: &mut Replica) {
        if !self.has_been_member && replica.get_log().get_current_epoch().own_index.is_some() {
            self.has_been_member = true;
            replica.get_signer_mut().append_record(&Record::Membership);
        }
    }

    /// Looks for a committee without this validator that holds the history (S12).
    pub fn observe_claims(&mut self, replica: &Replica, peers: &Peers) {
        self.retirement.find_successor(replica.get_ledger(), replica.get_log().get_epochs(), |peer| {
            peers.find_inventory(peer)
        });
    }

    pub fn can_delete_data(&self, view: &MembershipView) -> bool {
        let log = view.replica.get_log();
        let facts = DeletionFacts {
            is_recovered: !view.is_recovering,
            is_log_outdated: view.replica.is_log_outdated(),
            has_confirmed_head: view.peers.has_confirmed_head(
                view.context,
                &log.get_current_epoch().committee,
                log.get_head(),
            ),
            is_listed: view.is_certifying() || view.is_incoming(),
            has_keys: view.replica.get_signer().get_keys().has_keys(),
            has_successors: self.retirement.has_successors(),
            has_pending_tally: view.has_pending_tally,
        };
        facts.can_delete_data()
    }

    pub fn find_state(&self, view: &MembershipView) -> State {
        match view.is_certifying() {
            _ if view.is_recovering => State::Recovering,
            true if view.replica.get_log().get_head().log == ControlLogId::GENESIS => State::Genesis,
            false if !self.has_been_member || view.is_incoming() => State::Joining,
            false if self.can_delete_data(view) => State::Retired,
            _ => State::Active,
        }
    }
}
