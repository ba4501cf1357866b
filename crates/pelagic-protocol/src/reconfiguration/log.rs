//! The control log: takes in decisions, makes them durable, and applies them in order.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use pelagic_certificate::CertificateBody;

use super::refreshes::RefreshHistory;
use super::succession::Succession;
use crate::context::Context;
use crate::finality::{Epoch, Epochs};
use crate::io::{Event, RosterError};
use crate::job::{JobQueue, JobResult};
use crate::sync::Objects;
use crate::types::bytes::{Bytes, Hash};
use crate::types::committee::Committee;
use crate::types::entry::{Entry, LegacyEntry, Open, OpenHeader};
use crate::types::genesis_seal::GenesisSeal;
use crate::types::identifiers::{ControlLogId, Height, InstanceId, LogPosition, PeerId};
use crate::types::identity_table::IdentityTable;
use crate::types::log_file::LogFile;
use crate::types::object::{ObjectKind, Origin};
use crate::types::record::Checkpoint;
use crate::types::report::CeremonyKind;
use crate::types::statement::{QuorumCertificate, Statement};
use crate::types::store::{Store, tolerate_error};
use crate::types::verified::Verified;

/// A ceremony between its Open and its end.
pub(crate) struct RunningCeremony {
    pub open: Open,
    pub receivers: Arc<Committee>,
}

enum UnfinishedCeremony {
    Running(RunningCeremony),
    /// Version 0.1 opened it. Nobody takes part, and any Open abandons it.
    Legacy {
        header: OpenHeader,
        receivers: Arc<Committee>,
    },
}

/// What the log has applied, for the reports.
pub(crate) enum AppliedChange {
    /// It was decided before this process started.
    Replayed(Arc<Entry>),
    Decided(Arc<Entry>),
    Jump,
}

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

pub(crate) struct ControlLog {
    id: ControlLogId,
    file: LogFile,
    head: Head,
    /// The first position beyond all that were on the disk at the start. Replay may have ended below it.
    stored_head: LogPosition,
    /// The stored decisions that replay did not reach.
    unapplied: BTreeMap<InstanceId, Verified<QuorumCertificate>>,
    epochs: Epochs,
    unfinished: Option<UnfinishedCeremony>,
    refreshes: RefreshHistory,
    pub succession: Succession,
    /// The newest applied decision, which may have sealed the preceding log.
    last_decision: Option<QuorumCertificate>,
    group_key: Option<Bytes<96>>,
    has_carried_over: bool,
    unreported: Vec<AppliedChange>,
}

impl UnfinishedCeremony {
    fn get_header(&self) -> &OpenHeader {
        match self {
            Self::Running(running) => &running.open.header,
            Self::Legacy { header, .. } => header,
        }
    }

    fn get_receivers(&self) -> &Arc<Committee> {
        let (Self::Running(RunningCeremony { receivers, .. }) | Self::Legacy { receivers, .. }) = self;
        receivers
    }
}

impl ControlLog {
    /// Replays the stored logs from the start of `certified_logs`, or from the newest readable one before it.
    ///
    /// Final certificates close every log before the end of `certified_logs`, so only those may be left incomplete.
    /// Otherwise the replay ends at a missing or corrupt blob, which is then fetched like any missed entry.
    /// `journaled_decision` is the checkpoint's.
    pub fn read_from(
        context: &Context,
        store: &dyn Store,
        certified_logs: RangeInclusive<ControlLogId>,
        journaled_decision: Option<Verified<QuorumCertificate>>,
    ) -> io::Result<Self> {
        let mut log = Self {
            id: ControlLogId::GENESIS,
            file: LogFile { committee: Hash::ZERO, sharing: Hash::ZERO, decisions: Vec::new() },
            head: Head::Undecided(Vec::new()),
            stored_head: LogPosition::default(),
            unapplied: BTreeMap::new(),
            epochs: Epochs::default(),
            unfinished: None,
            refreshes: RefreshHistory::default(),
            succession: Succession::new(&context.genesis),
            last_decision: None,
            group_key: None,
            has_carried_over: false,
            unreported: Vec::new(),
        };
        log.start_log(context, ControlLogId::GENESIS, context.genesis.committee.clone(), Hash::ZERO);
        let stored = LogFile::list_logs(store)?;
        let (earlier, later) = stored.split_at(stored.partition_point(|id| id <= certified_logs.start()));
        for &id in earlier.iter().rev() {
            log.load_log(context, store, id, true)?;
            if log.id >= id {
                break;
            }
        }
        for &id in later {
            log.load_log(context, store, id, id == log.id || id <= *certified_logs.end())?;
        }
        log.keep_unapplied(journaled_decision);
        log.resume_replay();
        // A log without entries would otherwise stay corrupt until its first decision.
        if stored.contains(&log.id) && LogFile::read_from(store, log.id)?.is_none() {
            log.file.write_to(store, log.id)?;
        }
        Ok(log)
    }

    /// Reads the decisions of the log `id`, and applies as many as it can if that `is_reachable`.
    fn load_log(
        &mut self,
        context: &Context,
        store: &dyn Store,
        id: ControlLogId,
        is_reachable: bool,
    ) -> io::Result<()> {
        let file = LogFile::read_from(store, id)?;
        let index = file.as_ref().map_or(0, |file| file.decisions.len() as u32);
        self.stored_head = self.stored_head.max(LogPosition { log: id, index });
        let Some(file) = file else { return Ok(()) };
        self.keep_unapplied(file.restore_decisions());
        if is_reachable {
            tolerate_error(self.replay_log(context, store, id, file), io::ErrorKind::NotFound)?;
        }
        Ok(())
    }

    fn keep_unapplied(&mut self, decisions: impl IntoIterator<Item = Verified<QuorumCertificate>>) {
        self.unapplied
            .extend(decisions.into_iter().map(|decision| (decision.statement.get_instance(), decision)));
    }

    /// Decides the head if its decision is stored.
    fn resume_replay(&mut self) {
        let head = InstanceId::Entry(self.get_head());
        self.unapplied = self.unapplied.split_off(&head);
        if let Some(decision) = self.unapplied.remove(&head) {
            self.head = Head::Decided(decision, None);
        }
    }

    fn replay_log(
        &mut self,
        context: &Context,
        store: &dyn Store,
        id: ControlLogId,
        file: LogFile,
    ) -> io::Result<()> {
        let read_committee = |log: &Self, root| {
            log.find_committee(root).map_or_else(|| Committee::read_from(store, root, Origin::OwnStore), Ok)
        };
        if id != self.id {
            self.start_log(context, id, read_committee(self, file.committee)?, file.sharing);
        }
        for decision in file.decisions {
            let (_, hash) = decision.get_decision().ok_or(io::ErrorKind::InvalidData)?;
            let entry = Entry::read_from(store, hash, Origin::OwnStore)?;
            let receivers =
                entry.get_open_header().map(|header| read_committee(self, header.receivers)).transpose()?;
            self.unreported.push(AppliedChange::Replayed(entry.clone()));
            self.apply_decision(context, decision, entry, receivers);
        }
        Ok(())
    }

    /// Returns the first position that is not applied.
    pub fn get_head(&self) -> LogPosition {
        self.epochs.get_head()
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

    pub fn get_epochs(&self) -> &Epochs {
        &self.epochs
    }

    pub fn get_last_decision(&self) -> Option<&QuorumCertificate> {
        self.last_decision.as_ref()
    }

    /// Returns the endorsement quorums of the head, or `None` if it is decided.
    pub fn get_endorsements(&self) -> Option<&[Verified<QuorumCertificate>]> {
        if let Head::Undecided(endorsements) = &self.head { Some(endorsements) } else { None }
    }

    pub fn is_head_undecided(&self) -> bool {
        self.get_endorsements().is_some()
    }

    /// Returns the committee that keeps the newest log.
    pub fn get_current_epoch(&self) -> &Epoch {
        self.find_epoch(self.id).expect("the newest log has an epoch")
    }

    pub fn find_epoch(&self, log: ControlLogId) -> Option<&Epoch> {
        self.epochs.find_epoch(log)
    }

    /// Returns the committees from that of the final height on.
    pub fn iterate_epochs(&self) -> impl Iterator<Item = (ControlLogId, &Epoch)> {
        self.epochs.iterate_epochs()
    }

    /// Returns those committees, and the ones that may be next.
    pub fn iterate_committees(&self) -> impl Iterator<Item = &Arc<Committee>> {
        let committees = self.iterate_epochs().map(|(_, epoch)| &epoch.committee);
        committees
            .chain(self.unfinished.as_ref().map(UnfinishedCeremony::get_receivers))
            .chain(self.get_roster())
    }

    pub fn get_running(&self) -> Option<&RunningCeremony> {
        if let Some(UnfinishedCeremony::Running(running)) = &self.unfinished { Some(running) } else { None }
    }

    /// Returns the chain's roster for the epoch that the newest log seals.
    pub fn get_roster(&self) -> Option<&Arc<Committee>> {
        self.succession.find_roster(self.id.0)
    }

    /// Returns the commit quorum of `position`, if that is the newest applied one.
    pub fn find_recent_decision(&self, position: LogPosition) -> Option<&QuorumCertificate> {
        let instance = InstanceId::Entry(position);
        self.last_decision.as_ref().filter(|decision| decision.statement.get_instance() == instance)
    }

    pub fn get_group_key(&self) -> Option<Bytes<96>> {
        self.group_key
    }

    pub fn has_carried_over(&self) -> bool {
        self.has_carried_over
    }

    pub fn get_refreshes(&self) -> &RefreshHistory {
        &self.refreshes
    }

    /// Returns the changes since the last call, oldest first.
    pub fn take_changes(&mut self) -> Vec<AppliedChange> {
        std::mem::take(&mut self.unreported)
    }

    /// Accepts the chain's committee for `epoch`, which may be replaced until the handoff opens.
    /// Returns whether it is new.
    pub fn submit_roster(&mut self, epoch: u64, roster: Arc<Committee>) -> Result<bool, RosterError> {
        let (own_log, sealing_log) = (ControlLogId::from_epoch(epoch), ControlLogId(epoch));
        let handoff = self.get_running().filter(|running| running.open.header.kind != CeremonyKind::Refresh);
        let fixed = match handoff {
            _ if sealing_log < self.id => Some(self.find_epoch(own_log).map(|epoch| &epoch.committee)),
            _ if epoch == 0 => Some(Some(&self.get_current_epoch().committee)),
            Some(handoff) if sealing_log == self.id => Some(Some(&handoff.receivers)),
            _ => None,
        };
        if let Some(committee) = fixed {
            let is_same = committee.is_some_and(|committee| committee.get_root() == roster.get_root());
            return if is_same { Ok(false) } else { Err(RosterError::AlreadyFixed { epoch }) };
        }
        if sealing_log > self.id.max(ControlLogId(1)) {
            return Err(RosterError::PredecessorUnknown { epoch });
        }
        self.succession.submit_roster(roster)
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

    /// Makes a decided head durable, once its entry and any roster and identity table are.
    pub fn write_decision(&mut self, context: &mut Context, objects: &mut Objects) -> Option<()> {
        let Head::Decided(decision, holder) = &self.head else { return None };
        let entry = objects.request_object::<Entry>(context, decision.get_decision()?.1, *holder)?;
        let receivers = match entry.get_open_header() {
            Some(header) => {
                // Every later Open needs the table, and only one correct endorser may remain to serve it.
                let has_table = header.identity_table.is_none_or(|hash| {
                    objects.request_object::<IdentityTable>(context, hash, *holder).is_some()
                });
                let receivers = self.request_committee(context, objects, header.receivers, *holder);
                Some(receivers.filter(|_| has_table)?)
            }
            None => None,
        };
        let mut files = vec![(self.id, self.file.clone())];
        files[0].1.decisions.push((**decision).clone());
        if let Some((committee, sharing)) = self.find_successor(&entry) {
            files.push((
                self.id + 1,
                LogFile { committee: committee.get_root(), sharing, decisions: Vec::new() },
            ));
        }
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
                self.report_entry(context, &entry);
                self.unreported.push(AppliedChange::Decided(entry.clone()));
                self.apply_decision(context, decision, entry, receivers);
                false
            }
            Head::Writing(Change::Jump { log, committee, sharing }) => {
                self.unreported.push(AppliedChange::Jump);
                self.start_log(context, log, committee, sharing);
                true
            }
            _ => unreachable!("only `write_change` starts the job"),
        };
        self.resume_replay();
        has_jumped
    }

    /// Supersedes the sharings before that of the final certificate `body`.
    pub fn record_final(&mut self, body: &CertificateBody) {
        self.epochs.record_final(body);
    }

    /// Forgets the committees before that of `log`.
    pub fn retire_epochs(&mut self, log: ControlLogId) {
        self.epochs.remove_before(log.min(self.id));
    }

    pub fn enable_refreshed_sharing(&mut self, log: ControlLogId) {
        self.epochs.enable_refreshed_sharing(log);
    }

    /// Returns the committee `root` if an applied entry names it, so that it is durable.
    fn find_committee(&self, root: Hash) -> Option<Arc<Committee>> {
        let committees = self.iterate_epochs().map(|(_, epoch)| &epoch.committee);
        let mut known = committees.chain(self.unfinished.as_ref().map(UnfinishedCeremony::get_receivers));
        known.find(|committee| committee.get_root() == root).cloned()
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
            files
                .iter()
                .try_for_each(|(log, file)| file.write_to(store, *log))
                .map(|()| JobResult::LogWritten)
        });
    }

    fn get_sealing_ceremony(&self) -> Option<&UnfinishedCeremony> {
        self.unfinished.as_ref().filter(|ceremony| ceremony.get_header().kind != CeremonyKind::Refresh)
    }

    /// Returns the next epoch's committee and sharing if `entry` seals the log.
    fn find_successor(&self, entry: &Entry) -> Option<(Arc<Committee>, Hash)> {
        let epoch = self.get_current_epoch();
        match entry.get_activation() {
            Some(activation) => {
                Some((self.get_sealing_ceremony()?.get_receivers().clone(), activation.transcript_root))
            }
            None => {
                (*entry == Entry::CarryOver).then(|| (epoch.committee.clone(), epoch.get_newest_sharing()))
            }
        }
    }

    fn report_entry(&self, context: &mut Context, entry: &Entry) {
        let kind = match entry {
            Entry::Open(_) | Entry::Legacy(LegacyEntry::Open { .. }) => "open",
            Entry::Legacy(LegacyEntry::Close(_)) => "close",
            Entry::Legacy(LegacyEntry::Qualify(_)) => "qualify",
            Entry::CarryOver => "carry_over",
            _ if self.get_sealing_ceremony().is_some() => "seal",
            _ => "activate",
        };
        context.report_event(Event::EntryDecided { log: self.id.0, index: self.get_head().index, kind });
        if *entry == Entry::CarryOver {
            context.report_event(Event::CarriedOver { epoch: self.id.0 });
        }
    }

    fn apply_decision(
        &mut self,
        context: &Context,
        decision: QuorumCertificate,
        entry: Arc<Entry>,
        receivers: Option<Arc<Committee>>,
    ) {
        self.last_decision = Some(decision.clone());
        self.file.decisions.push(decision);
        self.epochs.record_entry(&entry);
        self.group_key = entry.get_activation().map(|activation| activation.group_key).or(self.group_key);
        if let Some((committee, sharing)) = self.find_successor(&entry) {
            let table = self
                .succession
                .find_next_table(&entry, self.unfinished.as_ref().map(UnfinishedCeremony::get_header));
            self.start_log(context, self.id + 1, committee, sharing);
            if let Some(table) = table {
                self.succession.set_sealed_table(table);
            }
            self.has_carried_over = *entry == Entry::CarryOver;
        } else if let Some(activation) = entry.get_activation() {
            self.epochs.activate_refresh(self.id, activation.transcript_root, context.now);
            self.unfinished = None;
        } else if let Some((header, receivers)) = entry.get_open_header().copied().zip(receivers) {
            self.unfinished = Some(match &*entry {
                Entry::Open(open) => {
                    if header.kind == CeremonyKind::Refresh {
                        self.refreshes.record_refresh(open);
                    }
                    UnfinishedCeremony::Running(RunningCeremony { open: open.clone(), receivers })
                }
                _ => UnfinishedCeremony::Legacy { header, receivers },
            });
        }
    }

    fn start_log(&mut self, context: &Context, id: ControlLogId, committee: Arc<Committee>, sharing: Hash) {
        self.file = LogFile { committee: committee.get_root(), sharing, decisions: Vec::new() };
        (self.id, self.unfinished, self.has_carried_over) = (id, None, false);
        self.refreshes = RefreshHistory::default();
        self.succession.start_log(id, committee.clone(), sharing);
        self.epochs.insert_epoch(id, committee, sharing, &context.own_keys);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{Fixture, MemoryStore, create_position, run_jobs};
    use crate::types::identifiers::View;
    use crate::types::statement::{Value, Vote};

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
        let JobResult::ObjectLoaded(id, object) = run_jobs(&mut context, &store).remove(0) else {
            panic!("the entry is loaded first")
        };
        objects.handle_loaded(context.now, id, object);
        assert_eq!(log.write_decision(&mut context, &mut objects), Some(()));
        assert_eq!((log.get_head(), log.is_head_undecided()), (create_position(1, 0), false));
        run_jobs(&mut context, &store);
        log.handle_written(&mut context);
        assert_eq!((log.get_head(), log.has_carried_over()), (create_position(2, 0), true));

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
