//! Passes each change of the ledger or the control log on to the other components. This runs on the certification path.

use pelagic_certificate::Certificate;
use pelagic_safety::finality::{OutcomeStatus, find_run_conflict};
use pelagic_types::identifiers::PeerId;
use pelagic_types::misbehavior::Misbehavior;

use super::Validator;
use super::job_results::ConflictResult;
use crate::io::Effect;
use crate::job::JobQueue;
use crate::timer::Timer;

impl Validator {
    /// Passes on what the last step has changed in the ledger.
    pub(super) fn flush_ledger(&mut self) {
        for (peer, certificate) in self.certifier.take_unaudited() {
            self.audit_certificate(peer, certificate);
        }
        let Self { context, replica, .. } = self;
        let certificates = replica.take_unstored();
        if !certificates.is_empty() {
            for certificate in &certificates {
                self.observer.observe_final(context, replica, &self.certifier, &certificate.body);
            }
            context.push_effect(Effect::StoreHistory(certificates));
            let unlinked = replica.take_unlinked();
            if !unlinked.is_empty() {
                context.spawn_job(JobQueue::Storage, move |store| {
                    find_run_conflict(store, &unlinked).map(ConflictResult::Searched)
                });
            }
            self.follow_progress();
            self.certifier.replay_deferred(&mut self.context, &mut self.replica);
        }
        if let Some(certificates) = self.replica.take_conflict() {
            self.halt_on_conflict(certificates);
        }
    }

    /// Brings the other components in line with the ledger and the control log.
    pub(super) fn follow_progress(&mut self) {
        let Self { context, replica, .. } = self;
        replica.retire_epochs();
        context.get_environment_mut().set_certifying_committee(&replica.get_certifying_epoch().committee);
        self.planner.set_committee_size(context.get_certifying_committee().get_size());
        self.planner.record_finality(context.now, replica.get_ledger().get_final_height());
        self.observer.observe_log(context, replica.borrow_control_state().log);
        self.catch_up.publish_height(context, replica);
        self.certifier.close_positions(context, replica);
        self.readiness.follow_progress(context, replica);
        self.membership.observe_log(replica);
        self.admission.admit_peers(&mut self.context, self.replica.get_log(), &mut self.peers);
    }

    pub(super) fn handle_relayed_certificate(&mut self, encoded: &[u8]) -> Result<(), Misbehavior> {
        let (certificate, Self { context, replica, .. }) = (Certificate::decode(encoded)?, &mut *self);
        match replica.get_ledger().classify_certificate(&certificate) {
            OutcomeStatus::New => {
                replica.insert_relayed(context, certificate)?;
                context.trigger_timer(Timer::Control);
            }
            OutcomeStatus::Historical => self.audit_certificate(self.context.own_peer, certificate),
            OutcomeStatus::Variant | OutcomeStatus::Ignored => {}
        }
        Ok(())
    }

    /// Compares `certificate` with the history, at the expense of `peer`. A relay's counts as a guest's.
    fn audit_certificate(&mut self, peer: PeerId, certificate: Certificate) {
        let anchor = self.replica.get_ledger().get_anchor().expect("a final height has an anchor").clone();
        self.server.audit_certificate(&mut self.context, peer, certificate, anchor);
    }
}
