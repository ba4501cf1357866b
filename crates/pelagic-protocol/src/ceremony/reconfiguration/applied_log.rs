//! The state that the entries of the control log produce, without I/O.

use std::collections::BTreeMap;
use std::sync::Arc;

use pelagic_certificate::CertificateBody;
use pelagic_safety::finality::{Epoch, Epochs};
use pelagic_types::bytes::{Bytes, Hash};
use pelagic_types::committee::Committee;
use pelagic_types::entry::{Entry, LegacyEntry, Open, OpenHeader};
use pelagic_types::identifiers::{ControlLogId, InstanceId, LogPosition};
use pelagic_types::log_file::LogFile;
use pelagic_types::report::CeremonyKind;
use pelagic_types::sharing::Sharing;
use pelagic_types::statement::QuorumCertificate;

use super::refreshes::RefreshHistory;
use super::succession::Succession;
use crate::context::Context;
use crate::io::{Event, RosterError};
use crate::sync::Objects;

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

pub(crate) struct AppliedLog {
    id: ControlLogId,
    /// The file of each log of `epochs`.
    files: BTreeMap<ControlLogId, LogFile>,
    epochs: Epochs,
    unfinished: Option<UnfinishedCeremony>,
    refreshes: RefreshHistory,
    pub succession: Succession,
    /// The newest applied decision, which may have sealed the preceding log.
    last_decision: Option<QuorumCertificate>,
    group_key: Option<Bytes<96>>,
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

impl AppliedLog {
    /// Returns the empty genesis log.
    pub(super) fn new(context: &Context) -> Self {
        let mut log = Self {
            id: ControlLogId::GENESIS,
            files: BTreeMap::new(),
            epochs: Epochs::default(),
            unfinished: None,
            refreshes: RefreshHistory::default(),
            succession: Succession::new(),
            last_decision: None,
            group_key: None,
            unreported: Vec::new(),
        };
        log.start_log(context, ControlLogId::GENESIS, context.genesis.committee.clone(), Hash::ZERO);
        log
    }

    /// Returns the newest log.
    pub(super) fn get_id(&self) -> ControlLogId {
        self.id
    }

    /// Returns the files of the logs from that of the final height on, ascending. The empty genesis log has none.
    pub fn list_files(&self) -> Vec<(ControlLogId, LogFile)> {
        let files = self.files.clone().into_iter();
        files.filter(|(log, file)| *log != ControlLogId::GENESIS || !file.decisions.is_empty()).collect()
    }

    /// Returns the files that store `decision`, whose value is `entry`.
    pub(super) fn build_files(
        &self,
        decision: &QuorumCertificate,
        entry: &Entry,
    ) -> Vec<(ControlLogId, LogFile)> {
        let mut files = vec![(self.id, self.files[&self.id].clone())];
        files[0].1.decisions.push(decision.clone());
        if let Some((committee, sharing)) = self.find_successor(entry) {
            files.push((
                self.id + 1,
                LogFile { committee: committee.get_root(), sharing, decisions: Vec::new() },
            ));
        }
        files
    }

    /// Keeps `change` for [`Self::take_changes`].
    pub(super) fn record_change(&mut self, change: AppliedChange) {
        self.unreported.push(change);
    }

    /// Returns the first position that is not applied.
    pub fn get_head(&self) -> LogPosition {
        self.epochs.get_head()
    }

    pub fn get_epochs(&self) -> &Epochs {
        &self.epochs
    }

    pub fn get_last_decision(&self) -> Option<&QuorumCertificate> {
        self.last_decision.as_ref()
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

    pub fn get_refreshes(&self) -> &RefreshHistory {
        &self.refreshes
    }

    /// Returns the changes since the last call, oldest first.
    pub fn take_changes(&mut self) -> Vec<AppliedChange> {
        std::mem::take(&mut self.unreported)
    }

    /// Accepts the chain's committee for `epoch`, which may be replaced until the handoff opens.
    /// Returns whether it is new.
    pub fn submit_roster(
        &mut self,
        context: &Context,
        epoch: u64,
        roster: Arc<Committee>,
    ) -> Result<bool, RosterError> {
        let (own_log, sealing_log) = (ControlLogId::from_epoch(epoch), ControlLogId(epoch));
        let handoff = self.get_running().filter(|running| running.open.header.kind != CeremonyKind::Refresh);
        let fixed = match handoff {
            _ if sealing_log < self.id => {
                Some(&self.find_epoch(own_log).ok_or(RosterError::Historical { epoch })?.committee)
            }
            _ if epoch == 0 => Some(&self.get_current_epoch().committee),
            Some(handoff) if sealing_log == self.id => Some(&handoff.receivers),
            _ => None,
        };
        if let Some(committee) = fixed {
            return if committee.get_root() == roster.get_root() {
                Ok(false)
            } else {
                Err(RosterError::AlreadyFixed { epoch })
            };
        }
        if sealing_log > self.id.max(ControlLogId(1)) {
            return Err(RosterError::PredecessorUnknown { epoch });
        }
        let sealed = self.get_current_epoch().committee.clone();
        self.succession.submit_roster(context, &sealed, roster)
    }

    /// Supersedes the sharings before that of the final certificate `body`.
    pub fn record_final(&mut self, body: &CertificateBody) {
        self.epochs.record_final(body);
    }

    /// See [`Epochs::activate_skipped_refreshes`].
    pub fn activate_skipped_refreshes(&mut self, context: &mut Context, objects: &mut Objects) {
        self.epochs.activate_skipped_refreshes(|root| {
            Some(objects.request_object::<Sharing>(context, root, None)?.ceremony)
        });
    }

    /// Forgets the committees before that of `log`.
    pub fn retire_epochs(&mut self, log: ControlLogId) {
        self.epochs.remove_before(log.min(self.id));
        self.files.retain(|id, _| self.epochs.find_epoch(*id).is_some());
    }

    pub fn enable_refreshed_sharing(&mut self, log: ControlLogId) {
        self.epochs.enable_refreshed_sharing(log);
    }

    /// Returns the committee `root` if an applied entry names it, so that it is durable.
    pub(super) fn find_committee(&self, root: Hash) -> Option<Arc<Committee>> {
        let committees = self.iterate_epochs().map(|(_, epoch)| &epoch.committee);
        let mut known = committees.chain(self.unfinished.as_ref().map(UnfinishedCeremony::get_receivers));
        known.find(|committee| committee.get_root() == root).cloned()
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

    pub(super) fn report_entry(&self, context: &mut Context, entry: &Entry) {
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

    pub(super) fn apply_decision(
        &mut self,
        context: &Context,
        decision: QuorumCertificate,
        entry: Arc<Entry>,
        receivers: Option<Arc<Committee>>,
    ) {
        self.last_decision = Some(decision.clone());
        self.files.entry(self.id).and_modify(|file| file.decisions.push(decision));
        self.epochs.record_entry(&entry);
        self.group_key = entry.get_activation().map(|activation| activation.group_key).or(self.group_key);
        if let Some((committee, sharing)) = self.find_successor(&entry) {
            self.start_log(context, self.id + 1, committee, sharing);
            self.succession.has_carried_over = Some(*entry == Entry::CarryOver);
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

    pub(super) fn start_log(
        &mut self,
        context: &Context,
        id: ControlLogId,
        committee: Arc<Committee>,
        sharing: Hash,
    ) {
        self.files.insert(id, LogFile { committee: committee.get_root(), sharing, decisions: Vec::new() });
        (self.id, self.unfinished) = (id, None);
        self.refreshes = RefreshHistory::default();
        self.succession.start_log(id, sharing);
        self.epochs.insert_epoch(id, committee, sharing, &context.own_keys);
    }
}
