//! Routes each job's result to the component that awaits it.

use pelagic_certificate::Certificate;
use pelagic_types::bytes::{Bytes, encode_value};
use pelagic_types::evidence::EvidenceId;
use pelagic_types::message::Request;

use super::Validator;
use crate::ceremony::dkg::CeremonyResult;
use crate::ceremony::reconfiguration::{Damage, DraftChecked, LogWritten};
use crate::io::{Effect, Event, StartError};
use crate::job::{JobQueue, JobResult, SecretResult};
use crate::monitoring::EvidenceStored;
use crate::replica::adopt_group_key;
use crate::segments::SegmentResult;
use crate::sync::SyncResult;
use crate::timer::Timer;

#[allow(clippy::large_enum_variant, reason = "`JobOutput` boxes it")]
pub(super) enum ConflictResult {
    /// Two certificates in the history that conflict, if there are any.
    Searched(Option<[Certificate; 2]>),
    /// The evidence of a conflict is durable under this name.
    Stored(String),
}

impl JobResult for ConflictResult {}

impl Validator {
    pub(super) fn handle_job_result(&mut self, result: Box<dyn JobResult>) {
        let routed = result
            .downcast::<()>()
            .or_else(|result| result.downcast().map(|result| self.handle_sync_result(result)))
            .or_else(|result| result.downcast().map(|result| self.handle_ceremony_result(result)))
            .or_else(|result| result.downcast().map(|result| self.handle_segment_result(result)))
            .or_else(|result| result.downcast().map(|result| self.handle_checked_draft(result)))
            .or_else(|result| result.downcast().map(|result| self.handle_secret_result(result)))
            .or_else(|result| result.downcast().map(|LogWritten| self.handle_written_log()))
            .or_else(|result| result.downcast().map(|damage| self.handle_damage(damage)))
            .or_else(|result| result.downcast().map(|result| self.handle_conflict_result(result)))
            .or_else(|result| result.downcast().map(|result| self.handle_stored_evidence(result)));
        assert!(routed.is_ok(), "a type that implements `JobResult` has no handler");
    }

    fn handle_sync_result(&mut self, result: SyncResult) {
        let Self { context, replica, .. } = self;
        if !matches!(result, SyncResult::Served { .. } | SyncResult::Audited(_)) {
            context.trigger_timer(Timer::Control);
        }
        match result {
            SyncResult::ObjectLoaded(id, object) => {
                replica.borrow_control_state().objects.handle_loaded(context.now, id, object);
                context.trigger_timer(Timer::Collection);
            }
            SyncResult::Served { peer, request, response } => {
                if let (Request::Object(id), None) = (request, &response) {
                    replica.get_objects().restore_object(context, id, replica.get_log().iterate_committees());
                }
                if let (Request::SegmentSeal(segment), None) = (request, &response) {
                    self.catch_up.segments.forget_seals(segment..=segment);
                }
                self.server.handle_read(context, peer, request, response)
            }
            SyncResult::Audited(conflict) => {
                self.server.finish_audit();
                if let Some(certificates) = conflict {
                    self.halt_on_conflict(certificates);
                }
            }
            SyncResult::HistoryVerified { peer, request, result } => {
                match self.catch_up.history.handle_verified(replica.get_ledger(), request, result) {
                    Ok(certificates) => replica.insert_history(certificates),
                    Err(misbehavior) => context.report_misbehavior(peer, misbehavior),
                }
            }
            SyncResult::GenesisSealStored(group_key) => self.handle_stored_seal(group_key),
        }
    }

    fn handle_segment_result(&mut self, result: SegmentResult) {
        let Self { context, replica, catch_up, .. } = self;
        if let Some(certificates) = catch_up.segments.handle_job_result(context, replica, result) {
            self.halt_on_conflict(certificates);
        }
    }

    fn handle_stored_seal(&mut self, group_key: Option<Bytes<96>>) {
        let Self { context, replica, catch_up, .. } = self;
        catch_up.genesis_seal.finish_job(group_key.is_some());
        // The seal cannot refute an anchor.
        if matches!(adopt_group_key(context, replica, group_key), Ok(true)) && catch_up.is_recovering() {
            catch_up.restart_recovery(context, replica);
        }
    }

    fn handle_ceremony_result(&mut self, result: CeremonyResult) {
        self.context.schedule_control();
        let is_share = matches!(result, CeremonyResult::ShareRecovered { .. });
        self.ceremonies.handle_job_result(&mut self.context, self.replica.get_signer_mut(), result);
        if is_share {
            self.update_claim();
        }
    }

    fn handle_checked_draft(&mut self, result: DraftChecked) {
        self.context.schedule_control();
        self.ceremonies.handle_checked_draft(&mut self.context, result);
    }

    fn handle_secret_result(&mut self, result: SecretResult) {
        self.context.trigger_timer(Timer::Control);
        let keys = self.replica.get_signer_mut().get_keys_mut();
        match result {
            SecretResult::Stored(secret) => keys.insert_secret(secret),
            SecretResult::Erased(names) => names.into_iter().for_each(|name| {
                keys.handle_erased(&name);
                self.context.report_event(Event::SecretErased { name: name.to_string() });
            }),
        }
    }

    fn handle_written_log(&mut self) {
        let Self { context, replica, catch_up, .. } = self;
        context.trigger_timer(Timer::Control);
        let has_jumped = replica.borrow_control_state().log.handle_written(context);
        let group_key = replica.get_log().get_group_key();
        let has_new_key = match adopt_group_key(context, replica, group_key) {
            Ok(has_new_key) => has_new_key,
            Err(error) => {
                replica.get_signer_mut().halt_signing();
                return context.push_effect(Effect::Halt(error));
            }
        };
        if has_jumped || (has_new_key && catch_up.is_recovering()) {
            catch_up.restart_recovery(context, replica);
        } else if replica.get_log().get_head().index == 0 {
            catch_up.handle_seal(context, replica);
        }
        self.follow_progress();
        self.certifier.replay_deferred(&mut self.context, &mut self.replica);
    }

    fn handle_damage(&mut self, damage: Damage) {
        let Self { context, replica, catch_up, .. } = self;
        context.trigger_timer(Timer::Control);
        catch_up.scrubber.handle_damage(context, replica.get_log(), replica.get_objects(), damage);
    }

    fn handle_conflict_result(&mut self, result: ConflictResult) {
        match result {
            ConflictResult::Searched(None) => return,
            ConflictResult::Searched(Some(certificates)) => self.halt_on_conflict(certificates),
            ConflictResult::Stored(blob_name) => {
                self.context.push_effect(Effect::Halt(StartError::Conflict { blob_name }))
            }
        }
        self.context.trigger_timer(Timer::Control);
    }

    /// Stores two conflicting `certificates` as evidence, and then stops the node (S8).
    pub(super) fn halt_on_conflict(&mut self, certificates: [Certificate; 2]) {
        self.replica.get_signer_mut().halt_signing();
        let blob_name = EvidenceId::Conflict { height: certificates[1].body.height }.to_string();
        self.context.spawn_job(JobQueue::Storage, move |store| {
            let evidence = encode_value(&certificates.map(|certificate| certificate.encode()));
            store.write_blob(&blob_name, &evidence).map(|()| ConflictResult::Stored(blob_name))
        });
    }

    fn handle_stored_evidence(&mut self, result: EvidenceStored) {
        if let EvidenceStored(Some(id)) = result {
            self.context.trigger_timer(Timer::Control);
            self.context.report_event(Event::EvidenceStored { id });
        }
    }
}
