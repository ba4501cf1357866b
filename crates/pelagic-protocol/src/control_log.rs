//! The control log: takes in decisions, makes them durable, and applies them in order.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use pelagic_certificate::TrustAnchor;
use pelagic_crypto::bls::PublicKey;

use crate::bytes::{Bytes, Hash, PeerId, encode_value};
use crate::committee::Committee;
use crate::entry::{CeremonyKey, Entry};
use crate::io::{Effect, Event};
use crate::job::JobQueue;
use crate::message::{Message, Misbehavior};
use crate::report::{CeremonyKind, CeremonyReport};
use crate::statement::{Multisignature, Slot, Statement};
use crate::store::Store;
use crate::transcript::Transcript;
use crate::validator::Validator;

pub(crate) const LOG_PREFIX: &str = "log-";
/// Decisions are verified on the protocol thread, so few travel in one message.
const MAX_DECISIONS_PER_MESSAGE: usize = 8;
/// How many entries beyond the applied ones are tracked.
const LOOKAHEAD: u32 = MAX_DECISIONS_PER_MESSAGE as u32;
/// How long a recovered validator waits for a Seal before it takes the committee from a certificate.
const JUMP_DELAY: Duration = Duration::from_secs(1);

/// The durable form of one log.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct LogFile {
    pub committee: Hash,
    /// The first sharing of the epoch that this validator learned; zero in log 0.
    pub sharing: Hash,
    pub decisions: Vec<Multisignature>,
}

pub(crate) struct ControlLog {
    pub log: u64,
    pub file: LogFile,
    /// The newest ceremony of this log, and its receivers.
    pub transcript: Option<Arc<Transcript>>,
    pub receivers: Option<Arc<Committee>>,
    pub refreshed_at: Option<Duration>,
    refreshed_sharing: Option<Hash>,
    pub has_carried_over: bool,
    pub last_report: Option<CeremonyReport>,
    /// The newest applied decision, which may be the preceding log's Seal.
    pub last_decision: Option<Multisignature>,
    /// Verified decisions that are not applied yet, and their senders.
    pending: BTreeMap<u32, (Multisignature, PeerId)>,
    open_count: u32,
    opened_at: Duration,
    is_writing: bool,
    outdated_at: Option<Duration>,
    /// A peer that claims a longer log, and the position and time of the last request for it.
    source: Option<((u64, u32), PeerId)>,
    last_fetch: Option<((u64, u32), Duration)>,
}

impl LogFile {
    pub fn read_from(store: &dyn Store, log: u64) -> io::Result<Option<Self>> {
        store.read_blob(&format!("{LOG_PREFIX}{log}"))?.map(|encoded| borsh::from_slice(&encoded)).transpose()
    }

    fn write_to(&self, store: &dyn Store, log: u64) -> io::Result<()> {
        store.write_blob(&format!("{LOG_PREFIX}{log}"), &encode_value(self))
    }
}

/// Returns the log, index and entry hash of a commit quorum.
pub(crate) fn parse_decision(decision: &Multisignature) -> Option<(u64, u32, Hash)> {
    match decision.statement {
        Statement::Commit { slot: Slot::Entry { log, index }, value, .. } => Some((log, index, value.hash)),
        _ => None,
    }
}

impl ControlLog {
    pub fn new(log: u64, committee: Hash, sharing: Hash) -> Self {
        Self {
            log,
            file: LogFile { committee, sharing, decisions: Vec::new() },
            transcript: None,
            receivers: None,
            refreshed_at: None,
            refreshed_sharing: None,
            has_carried_over: false,
            last_report: None,
            last_decision: None,
            pending: BTreeMap::new(),
            open_count: 0,
            opened_at: Duration::ZERO,
            is_writing: false,
            outdated_at: None,
            source: None,
            last_fetch: None,
        }
    }

    pub fn get_position(&self) -> (u64, u32) {
        (self.log, self.file.decisions.len() as u32)
    }

    pub fn get_head_slot(&self) -> Slot {
        Slot::Entry { log: self.log, index: self.get_position().1 }
    }

    pub fn is_undecided(&self, log: u64, index: u32) -> bool {
        let length = self.get_position().1;
        log == self.log && (length..length + LOOKAHEAD).contains(&index) && !self.pending.contains_key(&index)
    }

    pub fn has_pending_decisions(&self) -> bool {
        !self.pending.is_empty()
    }

    pub fn find_decision(&self, log: u64, index: u32) -> Option<&Multisignature> {
        let current = || {
            self.file.decisions.get(index as usize).or(self.pending.get(&index).map(|(decision, _)| decision))
        };
        if log == self.log {
            current()
        } else {
            self.last_decision.as_ref().filter(|decision| {
                parse_decision(decision).is_some_and(|last| (last.0, last.1) == (log, index))
            })
        }
    }

    /// Returns the last activated sharing, which the next ceremony re-deals.
    pub fn find_newest_sharing(&self) -> Hash {
        self.refreshed_sharing.unwrap_or(self.file.sharing)
    }

    pub fn get_running(&self) -> Option<&Arc<Transcript>> {
        self.transcript.as_ref().filter(|transcript| transcript.is_running())
    }

    /// Returns the running ceremony if its activation seals this log.
    pub fn get_handoff(&self) -> Option<&Arc<Transcript>> {
        self.get_running().filter(|transcript| transcript.kind != CeremonyKind::Refresh)
    }

    /// Returns the ceremony that receivers register their keys for.
    pub fn get_next_ceremony(&self) -> CeremonyKey {
        if self.get_handoff().is_some() {
            CeremonyKey { log: self.log + 1, number: 0 }
        } else {
            CeremonyKey { log: self.log, number: self.open_count }
        }
    }

    pub fn record_claim(&mut self, position: (u64, u32), peer: PeerId) {
        if position > self.get_position() {
            self.source = Some((position, peer));
        }
    }
}

impl Validator {
    pub(crate) fn handle_decision(
        &mut self,
        peer: PeerId,
        decision: Multisignature,
    ) -> Result<(), Misbehavior> {
        let (log, index, _) =
            parse_decision(&decision).ok_or(Misbehavior::Inconsistent("decision on another statement"))?;
        self.control.record_claim((log, index.saturating_add(1)), peer);
        if self.control.is_undecided(log, index) && self.verify_aggregate(peer, &decision, true)? {
            self.control.pending.insert(index, (decision, peer));
            self.schedule_control(Duration::ZERO);
        }
        Ok(())
    }

    pub(crate) fn handle_decisions(
        &mut self,
        peer: PeerId,
        decisions: Vec<Multisignature>,
    ) -> Result<(), Misbehavior> {
        let source = self.control.source;
        decisions
            .into_iter()
            .take(MAX_DECISIONS_PER_MESSAGE)
            .try_for_each(|decision| self.handle_decision(peer, decision))?;
        self.control.source = self.control.source.max(source);
        Ok(())
    }

    pub(crate) fn serve_decisions(&mut self, peer: PeerId, log: u64, from_index: u32) {
        self.serve_from_store(peer, move |store| {
            let select = |file: LogFile| {
                file.decisions.into_iter().skip(from_index as usize).take(MAX_DECISIONS_PER_MESSAGE).collect()
            };
            Ok(LogFile::read_from(store, log)?.map(|file| Message::Decisions(select(file))))
        });
    }

    pub(crate) fn advance_log(&mut self) {
        if self.control.is_writing
            || self.jump_to_certified_epoch()
            || !self.is_committee_confirmed(self.control.log)
        {
            return;
        }
        match self.control.pending.get(&self.control.get_position().1).cloned() {
            Some((decision, source)) => self.write_decision(decision, source),
            None => self.fetch_decisions(),
        }
    }

    /// Takes the committee from a final certificate of a later epoch. Returns whether that is under way.
    fn jump_to_certified_epoch(&mut self) -> bool {
        let Some(body) = self
            .heights
            .highest_final
            .as_ref()
            .map(|certificate| &certificate.body)
            .filter(|body| body.epoch >= self.control.log)
        else {
            return false;
        };
        let (log, root, sharing) = (body.epoch + 1, Bytes(body.committee_root), Bytes(body.transcript_root));
        let due = *self.control.outdated_at.get_or_insert(self.now) + JUMP_DELAY;
        if self.recovery.is_recovered && log == self.control.log + 1 && self.now < due {
            self.schedule_control(due - self.now);
            return false;
        }
        if let Some(committee) = self.request_object::<Committee>(root, self.history.get_source()) {
            self.control.is_writing = true;
            let file = LogFile { committee: root, sharing, decisions: Vec::new() };
            self.spawn_job(
                JobQueue::Storage,
                move |store| file.write_to(store, log),
                move |validator, ()| {
                    validator.start_log(log, committee, sharing);
                    validator.restart_recovery();
                },
            );
        }
        true
    }

    fn fetch_decisions(&mut self) {
        let position @ (log, from_index) = self.control.get_position();
        let claimant = self.control.source.filter(|(claimed, _)| *claimed > position).map(|(_, peer)| peer);
        let is_behind = self.control.has_pending_decisions()
            || self.control.outdated_at.is_some()
            || self.is_log_behind_poll();
        if claimant.is_none() && !is_behind {
            return;
        }
        let timeout = self.terms.pace.get_fetch_timeout(0);
        let last_fetch = self.control.last_fetch.filter(|(requested, _)| *requested == position);
        let source = match last_fetch {
            Some((_, sent_at)) if self.now < sent_at + timeout => {
                return self.schedule_control(sent_at + timeout - self.now);
            }
            // An unverified claim is worth one unanswered request.
            Some(_) => self.control.source.take().map(|(_, peer)| peer).filter(|_| !is_behind),
            None => claimant,
        };
        let sources = self.choose_sources(source, last_fetch.is_some());
        self.control.last_fetch = Some((position, self.now));
        self.outbox.send_message(sources, Message::FetchDecisions { log, from_index });
        self.schedule_control(timeout);
    }

    fn write_decision(&mut self, decision: Multisignature, source: PeerId) {
        let (log, _, hash) = parse_decision(&decision).expect("`pending` holds commit quorums");
        let Some(entry) = self.request_object::<Entry>(hash, Some(source)) else { return };
        let receivers = match &*entry {
            Entry::Open(open) => match self.request_object::<Committee>(open.receivers, Some(source)) {
                None => return,
                receivers => receivers,
            },
            _ => None,
        };
        let mut file = self.control.file.clone();
        file.decisions.push(decision.clone());
        let successor = self.find_successor(&entry).map(|(committee, sharing)| LogFile {
            committee: committee.get_root(),
            sharing,
            decisions: Vec::new(),
        });
        self.control.is_writing = true;
        self.spawn_job(
            JobQueue::Storage,
            move |store| {
                file.write_to(store, log)?;
                successor.map_or(Ok(()), |successor| successor.write_to(store, log + 1))
            },
            move |validator, ()| {
                validator.control.is_writing = false;
                validator.report_entry(&entry);
                validator.apply_decision(decision, &entry, receivers);
                validator.prune_instances();
            },
        );
    }

    /// Returns the next epoch's committee and sharing if `entry` seals the log.
    fn find_successor(&self, entry: &Entry) -> Option<(Arc<Committee>, Hash)> {
        match entry {
            Entry::Activate { transcript_root, .. } => self
                .control
                .get_handoff()
                .and(self.control.receivers.clone())
                .map(|receivers| (receivers, *transcript_root)),
            Entry::CarryOver => {
                Some((self.get_current_epoch().committee.clone(), self.control.find_newest_sharing()))
            }
            _ => None,
        }
    }

    fn report_entry(&mut self, entry: &Entry) {
        let (log, index) = self.control.get_position();
        let kind = match entry {
            Entry::Open(_) => "open",
            Entry::Close(_) => "close",
            Entry::Qualify(_) => "qualify",
            Entry::Activate { .. } if self.control.get_handoff().is_some() => "seal",
            Entry::Activate { .. } => "activate",
            Entry::CarryOver => "carry_over",
        };
        self.outbox.report_event(Event::EntryDecided { log, index, kind });
        match entry {
            Entry::Qualify(complaints) => {
                complaints.iter().for_each(|complaint| {
                    self.outbox.report_event(Event::DealerDisqualified {
                        dealer: complaint.dealer,
                        complainer: complaint.receiver,
                    })
                });
            }
            Entry::Activate { .. } => self
                .outbox
                .report_event(Event::CeremonyCompleted { duration: self.now - self.control.opened_at }),
            Entry::CarryOver => self.outbox.report_event(Event::CarriedOver { epoch: log }),
            Entry::Open(_) | Entry::Close(_) => {}
        }
    }

    /// Applies the durable decision at the head of the log. `receivers` accompanies an Open.
    pub(crate) fn apply_decision(
        &mut self,
        decision: Multisignature,
        entry: &Entry,
        receivers: Option<Arc<Committee>>,
    ) {
        let (log, index, hash) = parse_decision(&decision).expect("the log holds commit quorums");
        let successor = self.find_successor(entry);
        let control = &mut self.control;
        control.pending.remove(&index);
        control.file.decisions.push(decision.clone());
        control.last_decision = Some(decision);
        if let Some(transcript) = &mut control.transcript {
            Arc::make_mut(transcript).apply_entry(hash, entry);
        }
        if let Entry::Open(open) = entry {
            (control.transcript, control.receivers) =
                (Some(Arc::new(Transcript::new(hash, open))), receivers);
            (control.open_count, control.opened_at) = (control.open_count + 1, self.now);
        }
        control.last_report = control
            .transcript
            .as_ref()
            .map(|transcript| transcript.build_report())
            .or(control.last_report.take());
        if let Entry::Activate { transcript_root, group_key } = entry {
            self.ceremonies
                .activated
                .extend(control.transcript.clone().map(|transcript| (*transcript_root, transcript)));
            if successor.is_none() {
                (control.refreshed_at, control.refreshed_sharing) = (Some(self.now), Some(*transcript_root));
                let sharings = &mut self.epochs.get_mut(&log).expect("the current log has an epoch").sharings;
                sharings.retain(|root| root != transcript_root);
                sharings.push(*transcript_root);
            }
            self.adopt_group_key(group_key);
        }
        if let Some((committee, sharing)) = successor {
            self.start_log(log + 1, committee, sharing);
            self.control.has_carried_over = *entry == Entry::CarryOver;
        }
    }

    pub(crate) fn start_log(&mut self, log: u64, committee: Arc<Committee>, sharing: Hash) {
        let next = ControlLog::new(log, committee.get_root(), sharing);
        let previous = std::mem::replace(&mut self.control, next);
        (self.control.last_report, self.control.last_decision, self.control.source) =
            (previous.last_report, previous.last_decision, previous.source);
        self.insert_epoch(log, committee, sharing);
        self.advance_epochs();
        self.handle_early_votes();
        self.agreement.has_changes = true;
        if self.recovery.is_recovered {
            self.greet_collectors(log);
        }
    }

    fn adopt_group_key(&mut self, group_key: &Bytes<96>) {
        if let Some(anchor) = &self.anchor {
            let is_match = anchor.get_group_public_key().to_bytes() == group_key.0;
            return assert!(
                is_match,
                "group_public_key of the trust anchor differs from the committee's key {group_key}"
            );
        }
        let key = PublicKey::from_bytes(&group_key.0).expect("a quorum derived `group_key`");
        let schedule = &self.genesis.schedule;
        let anchor = TrustAnchor::new(
            self.genesis.chain_id.clone(),
            key,
            schedule.first_height,
            schedule.epoch_length,
        )
        .expect("the genesis is valid");
        self.outbox.push_effect(Effect::SaveAnchor(anchor.clone()));
        self.anchor = Some(Arc::new(anchor));
        if self.recovery.has_unverified_reports {
            // R2 depends on those certificates, which can be verified now.
            self.restart_recovery();
        }
    }
}
