//! The validator's state, and the dispatch of inputs to the modules that own each part of it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use pelagic_certificate::TrustAnchor;
use pelagic_crypto::bls::HashedMessage;
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::schnorr::AuthenticationKey;

use crate::agreement::{Agreement, Instance};
use crate::blocks::Blocks;
use crate::broadcast::Standbys;
use crate::bytes::{Hash, PeerId};
use crate::ceremony::Ceremonies;
use crate::collector::Collector;
use crate::committee::Committee;
use crate::control_log::ControlLog;
use crate::epochs::Epoch;
use crate::genesis::Genesis;
use crate::heights::Heights;
use crate::history_sync::HistorySync;
use crate::identity::IdentityKeys;
use crate::io::{Effect, Event, Input, JournalWrite, Lane};
use crate::message::{Message, Misbehavior};
use crate::object::{Object, ObjectId};
use crate::object_cache::ObjectCache;
use crate::outbox::Outbox;
use crate::recovery::Recovery;
use crate::registry::Registry;
use crate::secrets::Secrets;
use crate::stages::Stages;
use crate::statement::Statement;
use crate::terms::Terms;

/// Background messages arrive in bursts of `n`, and are processed together after this delay.
const BACKGROUND_DELAY: Duration = Duration::from_millis(20);
/// Counting contributions takes time linear in `n`, and they arrive over seconds, so they are counted less often.
const CONTRIBUTION_DELAY_PER_MEMBER: Duration = Duration::from_micros(250);
/// How long a peer is ignored after an invalid message, which bounds the verifications that it can cause.
const MUTE_DURATION: Duration = Duration::from_secs(10);
const MAX_MUTED_COUNT: usize = 4096;
/// Covers the three digests of every height in the pipeline.
const HASHED_DIGEST_COUNT: usize = 64;
const MIN_COMPACTION_SIZE: usize = 32 << 10;

/// One validator's protocol state. See [`Input`] and [`Effect`] for how to drive it.
pub struct Validator {
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) keys: Arc<IdentityKeys>,
    pub(crate) own_peer: PeerId,
    pub(crate) anchor: Option<Arc<TrustAnchor>>,
    pub(crate) retain_transcripts: bool,
    pub(crate) rng: RandomGenerator,
    pub(crate) now: Duration,
    pub(crate) outbox: Outbox,

    /// By control log.
    pub(crate) epochs: BTreeMap<u64, Epoch>,
    /// The chain's newest roster, and its epoch.
    pub(crate) roster: Option<(u64, Arc<Committee>)>,
    /// The members of the committees `admitted_roots`.
    pub(crate) admitted: BTreeMap<PeerId, AuthenticationKey>,
    pub(crate) admitted_roots: Vec<Hash>,
    pub(crate) has_been_member: bool,
    pub(crate) muted: BTreeMap<PeerId, Duration>,

    pub(crate) blocks: Blocks,
    pub(crate) agreement: Agreement,
    pub(crate) collector: Collector,
    pub(crate) standbys: Standbys,
    pub(crate) heights: Heights,
    pub(crate) terms: Terms,
    pub(crate) hashed_digests: VecDeque<(Hash, HashedMessage)>,
    pub(crate) compaction_size: usize,

    pub(crate) control: ControlLog,
    pub(crate) stages: Stages,
    pub(crate) registry: Registry,
    pub(crate) ceremonies: Ceremonies,
    pub(crate) secrets: Secrets,
    pub(crate) objects: ObjectCache,
    pub(crate) recovery: Recovery,
    pub(crate) history: HistorySync,
    /// When to look at everything that is not on the certification path.
    pub(crate) control_at: Option<Duration>,
}

impl Validator {
    /// Takes in one event. Its consequences come out of [`Self::poll_effect`].
    pub fn handle_input(&mut self, now: Duration, input: Input) {
        self.now = now;
        match input {
            Input::Message { peer, lane, payload } => {
                if self.muted.get(&peer).is_none_or(|until| now >= *until)
                    && let Err(misbehavior) = self.handle_payload(peer, lane, &payload)
                {
                    self.penalize_peer(peer, &misbehavior);
                }
            }
            Input::PeerConnected { peer, lane } => {
                self.terms.mark_reachable(&peer);
                if lane == Lane::Background {
                    self.add_contact(peer);
                }
            }
            Input::PeerUnreachable(peer) => self.handle_unreachable(peer),
            Input::Persisted(sequence) => self.outbox.handle_persisted(sequence),
            Input::JobCompleted(output) => {
                (output.0)(self);
                self.schedule_control(Duration::ZERO);
            }
            Input::FinalCertificate(encoded) => {
                if let Err(error) = self.handle_final(PeerId::ZERO, &encoded, None) {
                    self.outbox.report_event(Event::InvalidMessage {
                        peer: PeerId::ZERO,
                        reason: format!("from a relay: {error}"),
                    });
                }
            }
            Input::CommitteeHint(committee) => {
                if self.objects.is_absent(&ObjectId::Committee(committee.get_root())) {
                    self.store_object(Object::Committee(committee));
                }
            }
            Input::HistoryLost(range) => {
                self.history.add_missing(
                    (*range.start()).max(self.genesis.schedule.first_height)
                        ..=(*range.end()).min(self.heights.final_height),
                );
                self.schedule_control(Duration::ZERO);
            }
        }
    }

    /// Returns the next effect, firing any timers that are due. The journal write of a batch comes last.
    pub fn poll_effect(&mut self, now: Duration) -> Option<Effect> {
        self.now = now;
        loop {
            if let Some(effect) = self.outbox.pop_effect() {
                return Some(effect);
            }
            if let Some(message) = self.outbox.pop_local_message() {
                if let Err(error) = self.handle_message(self.own_peer, message) {
                    panic!("this validator rejected its own message: {error}");
                }
            } else if self.collector.has_changes(now) {
                self.advance_collections();
            } else if self.standbys.get_deadline().is_some_and(|deadline| deadline <= now) {
                self.handle_standby_timeout();
            } else if self.agreement.has_changes
                || self.agreement.timers.get_deadline().is_some_and(|deadline| deadline <= now)
            {
                self.agreement.has_changes = false;
                self.agreement.timers.clear_wakeup();
                self.advance_instances();
                self.acknowledge_certificates();
                self.advance_timers();
            } else if self.control_at.is_some_and(|deadline| deadline <= now) {
                self.advance_control();
            } else if self.recovery.heartbeat_at <= now {
                self.advance_heartbeat();
            } else {
                let write = self.take_journal_write()?;
                let is_concurrent =
                    self.find_collector_rank(self.get_sitting_log(), &self.own_peer) == Some(0);
                return Some(Effect::WriteJournal(JournalWrite { is_concurrent, ..write }));
            }
        }
    }

    /// Returns the time at which [`Self::poll_effect`] must be called even without an input.
    pub fn get_deadline(&self) -> Duration {
        [
            self.control_at,
            self.outbox.get_deadline(),
            self.standbys.get_deadline(),
            self.collector.get_deadline(),
            self.agreement.timers.get_deadline(),
        ]
        .into_iter()
        .flatten()
        .fold(self.recovery.heartbeat_at, Duration::min)
    }

    /// Mixes fresh `entropy` into the random generator. A driver calls it regularly: a stale copy of
    /// [`crate::Startup::seed`] in memory would otherwise reproduce every erased key and dealing.
    pub fn add_entropy(&mut self, entropy: &[u8; 32]) {
        self.rng.add_entropy(entropy);
    }

    pub(crate) fn schedule_control(&mut self, delay: Duration) {
        let deadline = self.now + delay;
        self.control_at = Some(self.control_at.map_or(deadline, |scheduled| scheduled.min(deadline)));
    }

    pub(crate) fn penalize_peer(&mut self, peer: PeerId, misbehavior: &Misbehavior) {
        if self.muted.len() < MAX_MUTED_COUNT || self.admitted.contains_key(&peer) {
            self.muted.insert(peer, self.now + MUTE_DURATION);
        }
        self.outbox.report_event(Event::InvalidMessage { peer, reason: misbehavior.to_string() });
    }

    /// Hashes a certificate or receipt `digest` to the curve.
    pub(crate) fn hash_digest(&mut self, digest: Hash) -> HashedMessage {
        self.hash_with_cache(digest, HashedMessage::hash)
    }

    pub(crate) fn hash_statement(&mut self, statement: &Statement) -> HashedMessage {
        self.hash_with_cache(
            statement.compute_digest(&self.genesis.hash),
            HashedMessage::hash_for_multisignature,
        )
    }

    /// Each digest is first signed and then verified, so recent results are kept. Callers compute `digest`
    /// themselves, and its domain tag determines `hash`.
    fn hash_with_cache(&mut self, digest: Hash, hash: fn(&[u8]) -> HashedMessage) -> HashedMessage {
        if let Some((_, message)) = self.hashed_digests.iter().find(|(other, _)| *other == digest) {
            return message.clone();
        }
        let message = hash(&digest.0);
        self.hashed_digests.truncate(HASHED_DIGEST_COUNT - 1);
        self.hashed_digests.push_front((digest, message.clone()));
        message
    }

    /// Validators on one disk compact at different heights.
    pub(crate) fn draw_compaction_size(&mut self) {
        self.compaction_size = MIN_COMPACTION_SIZE + self.rng.generate_u64() as usize % MIN_COMPACTION_SIZE;
    }

    /// Compacts the journal between heights if it can, where the cost delays nothing.
    fn take_journal_write(&mut self) -> Option<JournalWrite> {
        if self.outbox.poll_deferral(self.now) {
            return None;
        }
        let is_between_heights = !self.agreement.instances.values().any(Instance::is_active)
            && self.heights.count_unfinalized() == 0;
        let limit = self.compaction_size * if is_between_heights { 1 } else { 3 };
        if self.outbox.get_appended_size() < limit || !self.outbox.is_journal_idle() {
            return self.outbox.take_append();
        }
        self.draw_compaction_size();
        Some(self.outbox.take_replacement(&self.build_snapshot()))
    }

    fn advance_control(&mut self) {
        self.control_at = None;
        self.advance_epochs();
        self.advance_history();
        self.advance_log();
        self.terms.pace.is_ceremony_running = self.control.get_running().is_some();
        self.advance_recovery();
        self.publish_height();
        if self.is_draining_backlog() {
            return self.erase_obsolete_secrets();
        }
        self.advance_ceremonies();
        self.erase_obsolete_secrets();
        self.advance_registry();
        self.advance_stages();
    }

    fn handle_payload(&mut self, peer: PeerId, lane: Lane, payload: &[u8]) -> Result<(), Misbehavior> {
        let message = Message::decode(payload)?;
        if message.get_lane() != lane {
            return Err(Misbehavior::WrongLane(lane));
        }
        self.terms.mark_reachable(&peer);
        // Only local messages skip verification, whatever identity a connection proves.
        if peer != self.own_peer {
            self.handle_message(peer, message)?;
            // The message may have started the term of its sender.
            self.record_sender(&peer);
        }
        Ok(())
    }

    fn handle_message(&mut self, peer: PeerId, message: Message) -> Result<(), Misbehavior> {
        if message.get_lane() == Lane::Background
            && !matches!(message, Message::Poll { is_recovering: false, .. })
        {
            let delay = match message {
                Message::Contribution(_) => {
                    CONTRIBUTION_DELAY_PER_MEMBER * self.genesis.committee.get_size().into()
                }
                _ => Duration::ZERO,
            };
            self.schedule_control(delay.max(BACKGROUND_DELAY));
        }
        match message {
            Message::Poll { nonce, is_recovering } => self.handle_poll(peer, nonce, is_recovering),
            Message::Status(status) => self.handle_status(peer, *status)?,
            Message::FetchHistory { from_height, limit } => self.serve_history(peer, from_height, limit),
            Message::History(certificates) => self.handle_history(peer, &certificates)?,
            Message::FetchDecisions { log, from_index } => self.serve_decisions(peer, log, from_index),
            Message::Decisions(decisions) => self.handle_decisions(peer, decisions)?,
            Message::FetchObject(id) => self.serve_object(peer, id),
            Message::Object { id, encoded } => self.handle_object(id, encoded)?,
            Message::Dealings { ceremony, dealings } => self.handle_dealings(peer, ceremony, dealings),
            Message::FetchDealings { ceremony, dealings } => self.serve_dealings(peer, ceremony, dealings),
            // Guests get public data only.
            _ if !self.admitted.contains_key(&peer) => {}
            Message::Hello => self.repeat_broadcasts(peer),
            Message::Signed { statement, signature, is_retry } => {
                self.handle_signed(peer, statement, signature, is_retry)?
            }
            Message::Aggregate(aggregate) => self.handle_aggregate(peer, aggregate)?,
            Message::Split(groups) => self.handle_split(peer, groups)?,
            Message::SignRequest { quorum, sharing, hint } => {
                self.handle_sign_request(peer, quorum, sharing, hint)?
            }
            Message::Partial(partial) => self.handle_partial(peer, partial)?,
            Message::Certificate { encoded, is_retry, hint } => {
                self.handle_certificate(peer, &encoded, is_retry, hint)?
            }
            Message::Final { encoded, hint } => self.handle_final(peer, &encoded, hint)?,
            Message::ViewChange { slot, view, highest } => {
                self.handle_view_change(peer, slot, view, highest)?
            }
            Message::Proposal { slot, view, value, support } => {
                self.handle_proposal(peer, slot, view, value, support)?
            }
            Message::Contribution(contribution) => self.handle_contribution(peer, contribution)?,
            Message::FetchContribution(stage) => self.resend_contribution(peer, stage),
            Message::Inventory { log_position, stage, items } => {
                self.handle_inventory(peer, log_position, stage, items)
            }
            Message::FetchRegistrations(owners) => self.serve_registrations(peer, &owners),
            Message::Registrations(registrations) => self.registry.insert_forwarded(&peer, registrations),
            Message::FetchComplaints(dealers) => self.serve_complaints(peer, &dealers),
            Message::Complaints(complaints) => self.handle_complaints(peer, complaints),
        }
        Ok(())
    }
}
