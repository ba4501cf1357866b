//! The control log: takes in decisions, makes them durable, and applies them in order.

use std::collections::BTreeMap;
use std::io;
use std::ops::{Deref, DerefMut, RangeInclusive};
use std::sync::Arc;

use pelagic_certificate::CertificateBody;
use pelagic_types::bytes::{Bytes, Hash};
use pelagic_types::committee::Committee;
use pelagic_types::entry::Entry;
use pelagic_types::genesis_seal::GenesisSeal;
use pelagic_types::identifiers::{ControlLogId, Height, InstanceId, LogPosition, PeerId};
use pelagic_types::log_file::LogFile;
use pelagic_types::record::Checkpoint;
use pelagic_types::statement::{QuorumCertificate, Statement};
use pelagic_types::store::Store;
use pelagic_types::verified::Verified;

use super::applied_log::{AppliedChange, AppliedLog};
use super::replay::Replay;
use crate::context::Context;
use crate::job::{JobQueue, JobResult};
use crate::sync::Objects;

/// The result of the job that writes the log files.
pub(crate) struct LogWritten;

impl JobResult for LogWritten {}

/// A change of the log, with the objects that it depends on.
enum Change {
    Decision {
        decision: QuorumCertificate,
        entry: Arc<Entry>,
        receivers: Option<Arc<Committee>>,
    },
    /// The committee and sharing come from a certificate.
    Jump {
        log: ControlLogId,
        committee: Arc<Committee>,
        sharing: Hash,
    },
}

/// The state of the first position that is not applied.
enum Head {
    /// With the endorsement quorums of its candidates.
    Undecided(Vec<Verified<QuorumCertificate>>),
    /// Awaits its objects, which this peer may hold.
    Decided(Verified<QuorumCertificate>, Option<PeerId>),
    Writing(Change),
}

/// The [`AppliedLog`], to which it dereferences, and the progress of its next change.
pub(crate) struct ControlLog {
    applied: AppliedLog,
    head: Head,
    /// The first position beyond all that were on the disk at the start.
    stored_head: LogPosition,
    /// The stored decisions that replay did not reach.
    unapplied: BTreeMap<InstanceId, Verified<QuorumCertificate>>,
}

impl Deref for ControlLog {
    type Target = AppliedLog;

    fn deref(&self) -> &AppliedLog {
        &self.applied
    }
}

impl DerefMut for ControlLog {
    fn deref_mut(&mut self) -> &mut AppliedLog {
        &mut self.applied
    }
}

impl ControlLog {
    /// See [`Replay::read_from`]. `journaled_decision` is the checkpoint's.
    pub fn read_from(
        context: &Context,
        store: &dyn Store,
        certified_logs: RangeInclusive<ControlLogId>,
        journaled_decision: Option<Verified<QuorumCertificate>>,
    ) -> io::Result<Self> {
        let mut replay = Replay::read_from(context, store, certified_logs)?;
        replay.insert_decisions(journaled_decision);
        let Replay { applied, stored_head, decisions } = replay;
        let mut log = Self { applied, head: Head::Undecided(Vec::new()), stored_head, unapplied: decisions };
        log.resume_replay();
        Ok(log)
    }

    /// Decides the head if its decision is stored.
    fn resume_replay(&mut self) {
        let head = InstanceId::Entry(self.get_head());
        self.unapplied = self.unapplied.split_off(&head);
        if let Some(decision) = self.unapplied.remove(&head) {
            self.head = Head::Decided(decision, None);
        }
    }

    /// Returns the checkpoint of all that was on the disk at the start, with the final `height`.
    pub fn build_stored_checkpoint(&self, height: Height) -> Checkpoint {
        let decided_head = if let Head::Decided(decision, _) = &self.head { Some(decision) } else { None };
        let last_decision = self
            .unapplied
            .values()
            .next_back()
            .or(decided_head)
            .map(|decision| &**decision)
            .or(self.get_last_decision());
        Checkpoint {
            height,
            head: self.stored_head,
            certificate: None,
            last_decision: last_decision.cloned(),
        }
    }

    /// Returns the endorsement quorums of the head, or `None` if it is decided.
    pub fn get_endorsements(&self) -> Option<&[Verified<QuorumCertificate>]> {
        if let Head::Undecided(endorsements) = &self.head { Some(endorsements) } else { None }
    }

    pub fn is_head_undecided(&self) -> bool {
        self.get_endorsements().is_some()
    }

    /// Returns whether a quorum on the commit or endorsement `statement` for the head would be new.
    pub fn is_quorum_new(&self, statement: &Statement) -> bool {
        self.get_endorsements().is_some_and(|known| known.iter().all(|quorum| quorum.statement != *statement))
    }

    /// Takes in a commit or endorsement quorum for the head. Its `sender` may hold the entry.
    pub fn observe_quorum(&mut self, quorum: Verified<QuorumCertificate>, sender: Option<PeerId>) {
        let is_new = self.is_quorum_new(&quorum.statement);
        match &mut self.head {
            Head::Undecided(_) if quorum.get_decision().is_some() => {
                self.head = Head::Decided(quorum, sender)
            }
            Head::Undecided(endorsements) if is_new => endorsements.push(quorum),
            _ => {}
        }
    }

    /// Makes a decided head durable, once its entry and any roster are.
    pub fn write_decision(&mut self, context: &mut Context, objects: &mut Objects) -> Option<()> {
        let Head::Decided(decision, holder) = &self.head else { return None };
        let entry = objects.request_object::<Entry>(context, decision.get_decision()?.1, *holder)?;
        let receivers = match entry.get_open_header() {
            Some(header) => Some(self.request_committee(context, objects, header.receivers, *holder)?),
            None => None,
        };
        let files = self.applied.build_files(decision, &entry);
        self.write_change(
            context,
            files,
            Change::Decision { decision: (**decision).clone(), entry, receivers },
        );
        Some(())
    }

    /// Continues with the log of the later epoch of the certificate `body`, once its committee is durable.
    pub fn jump_to_epoch(
        &mut self,
        context: &mut Context,
        objects: &mut Objects,
        body: &CertificateBody,
        holder: Option<PeerId>,
    ) {
        let (log, root, sharing) =
            (ControlLogId::from_epoch(body.epoch), Bytes(body.committee_root), Bytes(body.transcript_root));
        if !matches!(self.head, Head::Writing(_))
            && let Some(committee) = self.request_committee(context, objects, root, holder)
        {
            let file = LogFile { committee: root, sharing, decisions: Vec::new() };
            self.write_change(context, vec![(log, file)], Change::Jump { log, committee, sharing });
        }
    }

    /// Applies the change that has become durable. Returns whether it skipped entries.
    pub fn handle_written(&mut self, context: &mut Context) -> bool {
        let has_jumped = match std::mem::replace(&mut self.head, Head::Undecided(Vec::new())) {
            Head::Writing(Change::Decision { decision, entry, receivers }) => {
                self.applied.report_entry(context, &entry);
                self.applied.record_change(AppliedChange::Decided(entry.clone()));
                self.applied.apply_decision(context, decision, entry, receivers);
                false
            }
            Head::Writing(Change::Jump { log, committee, sharing }) => {
                self.applied.record_change(AppliedChange::Jump);
                self.applied.start_log(context, log, committee, sharing);
                true
            }
            _ => unreachable!("only `write_change` starts the job"),
        };
        self.resume_replay();
        has_jumped
    }

    fn request_committee(
        &self,
        context: &mut Context,
        objects: &mut Objects,
        root: Hash,
        holder: Option<PeerId>,
    ) -> Option<Arc<Committee>> {
        self.find_committee(root).or_else(|| objects.request_object(context, root, holder))
    }

    fn write_change(&mut self, context: &mut Context, files: Vec<(ControlLogId, LogFile)>, change: Change) {
        let genesis_seal = match &change {
            Change::Decision { decision, entry, .. } => GenesisSeal::from_decision(decision, entry),
            Change::Jump { .. } => None,
        };
        self.head = Head::Writing(change);
        context.spawn_job(JobQueue::Storage, move |store| {
            // The log yields the anchor, after which S13 forbids deciding that position again.
            genesis_seal.iter().try_for_each(|seal| seal.write_to(store))?;
            files.iter().try_for_each(|(log, file)| file.write_to(store, *log)).map(|()| LogWritten)
        });
    }
}

#[cfg(test)]
mod tests {
    use pelagic_types::identifiers::View;
    use pelagic_types::statement::{Value, Vote};

    use super::*;
    use crate::test_support::{Fixture, MemoryStore, create_position, run_jobs};

    #[test]
    fn applies_a_decision_once_durable_and_replays_up_to_a_corrupt_entry() {
        let (fixture, store, mut objects) = (Fixture::new(4), MemoryStore::default(), Objects::default());
        let (mut context, hash) = (fixture.create_context(0), Entry::CarryOver.compute_hash());
        let mut log = fixture.create_log(&context, &store);
        let vote = Vote {
            instance: InstanceId::Entry(log.get_head()),
            view: View(0),
            value: Value::from_entry(hash),
        };
        log.observe_quorum(fixture.create_quorum(Statement::Commit(vote)), None);
        assert_eq!(log.write_decision(&mut context, &mut objects), None);
        let crate::sync::SyncResult::ObjectLoaded(id, object) = run_jobs(&mut context, &store).remove(0)
        else {
            panic!("the entry is loaded first")
        };
        objects.handle_loaded(context.now, id, object);
        assert_eq!(log.write_decision(&mut context, &mut objects), Some(()));
        assert_eq!((log.get_head(), log.is_head_undecided()), (create_position(1, 0), false));
        run_jobs::<()>(&mut context, &store);
        log.handle_written(&mut context);
        assert_eq!((log.get_head(), log.succession.has_carried_over), (create_position(2, 0), Some(true)));

        let replay_head = || {
            ControlLog::read_from(&context, &store, ControlLogId(1)..=ControlLogId(1), None)
                .unwrap()
                .get_head()
        };
        assert_eq!(replay_head(), create_position(2, 0));
        store.write_blob(&id.get_blob_name(), &[9]).unwrap();
        assert_eq!(replay_head(), create_position(1, 0));
    }
}
