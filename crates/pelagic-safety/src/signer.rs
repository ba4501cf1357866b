//! Checks each request against the safety rules, records its consequences, and signs.

mod freshness;
mod manifests;
mod repairs;

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use pelagic_certificate::Certificate;
use pelagic_crypto::bls::{HashedMessage, sign_message};
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::SecretScalar;
use pelagic_dkg::{EncryptedSubShare, Registration};
use pelagic_membership::FloorFacts;
use pelagic_types::bytes::{Bytes, Hash};
use pelagic_types::config::Config;
use pelagic_types::entry::KeyRegistration;
use pelagic_types::genesis::Genesis;
use pelagic_types::hasher::Hasher;
use pelagic_types::identifiers::{
    CeremonyId, ControlLogId, Height, InstanceId, LogPosition, PeerId, Position, View,
};
use pelagic_types::identity::IdentityKeys;
use pelagic_types::message::{
    AggregationStep, AgreementMessage, CeremonyMessage, Contribution, FeedState, Inventory, MemberSignature,
    Message, Outcome, Subject, WireCertificate,
};
use pelagic_types::misbehavior::Misbehavior;
use pelagic_types::record::{Checkpoint, JournalWrite, Record};
use pelagic_types::report::UnreadyReason;
use pelagic_types::sharing_with_open::SharingWithOpen;
use pelagic_types::statement::{Claim, QuorumCertificate, Statement, Ticket, Value, Vote};
use pelagic_types::store::SecretStore;
use pelagic_types::verified::Verified;

use super::completions::Exemption;
use super::endorsement::CheckedEntry;
use super::receipts::DurableCertificates;
use super::recovery::{RecoveryProof, RecoveryRequirements};
use super::reservations::Reservations;
use super::rules::{LAST_EARLY_VIEW, SafetyState, find_signable_parent, is_version_allowed};
use super::signing_state::{INITIAL_STATE, SigningState};
use super::wal::WriteAheadLog;
use crate::finality::{Epochs, Ledger};
use crate::keys::key_store::{Erasure, KeyStore};
use crate::keys::retention::Retention;
use crate::keys::secrets::{Acknowledgement, AggregateAcknowledgement};
use crate::readiness::{ReadinessFacts, claims_readiness};

pub use self::freshness::ObservedNonce;

/// How many heights above its final one version 0.1 tracks. Version 0.2 tracks fewer.
const LEGACY_WINDOW_SIZE: u64 = 32;
/// The bound of [`Record::LegacyLocks`] until the first recovery after the upgrade ends.
const UNKNOWN_HEIGHT: Height = Height(u64::MAX);

/// A signature that agreement asks for.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum SigningRequest {
    /// The vote that [`Signer::cast_vote`] recorded.
    Vote(Vote),
    Timeout {
        instance: InstanceId,
        view: View,
        value: Value,
    },
    /// The second phase on a vote quorum for a log entry.
    Commit(Verified<QuorumCertificate>),
    /// The second phase on a vote quorum for a block.
    Certificate {
        quorum: Verified<QuorumCertificate>,
        sharing: Hash,
    },
    Receipt {
        certificate: Verified<Certificate>,
        sharing: Hash,
    },
}

impl SigningRequest {
    fn get_position(&self) -> Position {
        match self {
            Self::Vote(Vote { instance, .. }) | Self::Timeout { instance, .. } => instance.get_position(),
            Self::Commit(quorum) | Self::Certificate { quorum, .. } => {
                quorum.statement.get_instance().get_position()
            }
            Self::Receipt { certificate, .. } => Position::Height(Height::from_certificate(certificate)),
        }
    }
}

/// The recipients and unsigned fields of an [`AgreementMessage::Signature`].
#[derive(Default)]
pub struct Delivery {
    pub recipients: Vec<PeerId>,
    pub outcomes: Vec<Outcome>,
    pub sources: Vec<u16>,
    pub is_retry: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode {
    /// Signs only the heights of the epochs whose logs precede `unrecovered_log`.
    Recovering {
        unrecovered_log: ControlLogId,
    },
    Signing,
    Halted,
}

pub struct Signer {
    genesis: Arc<Genesis>,
    identity: Arc<IdentityKeys>,
    keys: KeyStore,
    wal: WriteAheadLog,
    max_withheld_messages: usize,
    mode: Mode,
    has_intact_journal: bool,
    /// Whether no process has run with this identity before.
    is_first_start: bool,
    instances: BTreeMap<InstanceId, SigningState>,
    /// It never decreases, and excludes every instance that has left `instances` (S11).
    checkpoint: Checkpoint,
    certificates: DurableCertificates,
    reservations: Reservations,
    acknowledged: BTreeMap<(CeremonyId, u16), EncryptedSubShare>,
    /// The entries that this process has endorsed at the last position at which it has endorsed one, with the signatures.
    endorsed: BTreeMap<(LogPosition, Hash), Bytes<96>>,
    /// The highest position for which this validator is known to have registered a key that it lacks.
    lost_registration: Option<LogPosition>,
    /// What the inventory claims (S15).
    is_ready: bool,
    /// What the inventory claims.
    feed: FeedState,
    /// The final height at which this process has first been able to serve `latest` (P5).
    caught_up_height: Option<Height>,
    /// See [`Record::LegacyLocks`].
    legacy_lock_height: Height,
}

impl Signer {
    /// Reads the secrets from `store`, and replays the journal's `records`, which occupy `journal_size` bytes.
    pub fn new(
        genesis: Arc<Genesis>,
        identity: Arc<IdentityKeys>,
        store: &dyn SecretStore,
        records: &[Record],
        journal_size: usize,
        config: &Config,
    ) -> io::Result<Self> {
        let mut signer = Self {
            certificates: DurableCertificates::new(genesis.schedule),
            genesis,
            keys: KeyStore::read_from(store, identity.clone())?,
            identity,
            wal: WriteAheadLog::new(journal_size, config.skip_journal_confirmations),
            reservations: Reservations::default(),
            max_withheld_messages: config.limits.max_withheld_messages,
            mode: Mode::Recovering { unrecovered_log: ControlLogId::GENESIS },
            has_intact_journal: !records.is_empty(),
            is_first_start: false,
            instances: BTreeMap::new(),
            checkpoint: Checkpoint::default(),
            acknowledged: BTreeMap::new(),
            endorsed: BTreeMap::new(),
            lost_registration: None,
            is_ready: false,
            feed: FeedState::default(),
            caught_up_height: None,
            legacy_lock_height: Height(0),
        };
        if records.is_empty() {
            signer.wal.append_record(&Record::Continuity { is_intact: false });
        }
        for record in records.iter().cloned() {
            match record {
                Record::Instance(record) => signer.open_instance(record.instance).restore_record(&record),
                Record::EarlyVote { instance, value } => {
                    signer.open_instance(instance).rules.add_early_vote(value)
                }
                Record::Certificate(certificate) => signer.certificates.restore_certificate(certificate.0),
                Record::Acknowledgement { ceremony, sub_share } => {
                    signer.acknowledged.insert((ceremony, sub_share.dealer), sub_share);
                }
                Record::Continuity { is_intact } => signer.has_intact_journal = is_intact,
                Record::LegacyLocks { max_height } => signer.legacy_lock_height = max_height,
                Record::Checkpoint(checkpoint) => signer.checkpoint = *checkpoint,
                Record::LostRegistration(position) => signer.lost_registration = Some(position),
                Record::Reservations(heights) => signer.reservations.restore_heights(heights),
                _ => {}
            }
        }
        Ok(signer)
    }

    /// Records that no earlier process can have voted, so that the empty journal causes no abstention (S17). The recovery
    /// does not rely on that.
    pub fn record_first_start(&mut self) {
        self.is_first_start = true;
    }

    pub fn get_keys(&self) -> &KeyStore {
        &self.keys
    }

    pub fn get_keys_mut(&mut self) -> &mut KeyStore {
        &mut self.keys
    }

    /// Returns whether recovery has ended in every epoch.
    pub fn can_sign(&self) -> bool {
        self.mode == Mode::Signing
    }

    /// Returns whether recovery has ended in the epoch whose committee decides `position` (S8).
    pub fn can_sign_at(&self, position: Position) -> bool {
        self.can_sign() || Some(self.genesis.schedule.compute_log(position)) < self.get_unrecovered_log()
    }

    fn get_unrecovered_log(&self) -> Option<ControlLogId> {
        if let Mode::Recovering { unrecovered_log } = self.mode { Some(unrecovered_log) } else { None }
    }

    pub fn has_intact_journal(&self) -> bool {
        self.has_intact_journal
    }

    /// Returns how many epochs, from the first, the synced history holds whole.
    pub fn get_stored_epoch_count(&self) -> u64 {
        self.certificates.get_stored_epoch_count()
    }

    pub fn build_inventory(&self) -> Inventory {
        Inventory {
            sharings: self.keys.list_sharings(),
            stored_epoch_count: self.certificates.get_stored_epoch_count(),
            is_ready: self.is_ready,
            feed: self.feed,
        }
    }

    /// Makes the inventory claim the readiness that follows from `facts` (S15), and returns all that this validator lacks.
    pub fn update_readiness(&mut self, facts: &ReadinessFacts) -> Vec<UnreadyReason> {
        let reasons = facts.list_unready_reasons();
        self.is_ready = claims_readiness(&reasons);
        if self.feed != FeedState::Closed {
            self.feed = facts.feed;
        }
        self.reservations.observe_settlement(&mut self.wal, facts.phase, &self.genesis.schedule);
        reasons
    }

    /// Returns the highest height that the last recovery found locked or certified.
    pub fn get_recovered_height(&self) -> Height {
        self.certificates.get_recovered_height()
    }

    /// Returns whether a height above the final one may have been final before this start. The disks that held its
    /// certificate may have lost their last writes, but the recovery has then found its vote quorum (P5).
    pub fn awaits_recovered_height(&self, ledger: &Ledger) -> bool {
        let final_height = ledger.get_final_height();
        let parent = ledger.find_certified_value(final_height).map_or(Hash::ZERO, |parent| parent.hash);
        let state = self.get_state(&InstanceId::Block { height: final_height + 1, parent });
        final_height < self.get_recovered_height()
            && (final_height < ledger.get_highest_certified_height()
                || state.get_highest_vote().is_some_and(|vote| !state.is_void(&vote.value)))
    }

    /// Returns whether S17 forbids a vote in `view` of `instance`.
    pub fn must_abstain(&self, instance: &InstanceId, view: View) -> bool {
        view <= LAST_EARLY_VIEW && self.reservations.is_abandoned(instance.get_position())
    }

    /// Returns a height up to which an earlier process may have sent votes that have no record.
    pub fn find_unrecorded_vote_height(&self) -> Option<Height> {
        self.reservations.find_highest_abandoned()
    }

    /// Returns the highest reserved height without a vote (S17).
    pub fn find_reserved_height(&self) -> Option<Height> {
        self.reservations.find_highest_unused()
    }

    /// Makes no further reservation while `is_paused`.
    pub fn pause_reservations(&mut self, is_paused: bool) {
        self.reservations.is_paused = is_paused;
    }

    /// Gives up the reserved heights, so that a restart need not abstain there. If the process `is_stopping`, it reserves no
    /// further one.
    pub fn release_reservations(&mut self, is_stopping: bool) {
        self.reservations.release_heights(&mut self.wal, is_stopping);
    }

    /// Makes the inventory claim for good that this process gets no blocks, so that no margin counts it.
    pub fn close_feed(&mut self) {
        self.feed = FeedState::Closed;
    }

    /// See `DurableCertificates::sync_complete_history`.
    pub fn sync_complete_history(&mut self, ledger: &Ledger) {
        self.certificates.sync_complete_history(&mut self.wal, ledger, &self.checkpoint);
    }

    pub fn has_synced_complete_history(&self, ledger: &Ledger) -> bool {
        self.certificates.find_complete_sync(ledger).is_some_and(|sequence| self.wal.is_persisted(sequence))
    }

    /// Takes in a peer's copy of a `registration` for `position`. If this validator has signed it and lacks its key,
    /// any proposer may still name that key. The journal keeps that fact, because a new registration replaces the copies.
    pub fn observe_own_registration(
        &mut self,
        position: LogPosition,
        KeyRegistration { needs_share, proof }: &KeyRegistration,
        rng: &mut RandomGenerator,
    ) {
        if position < self.checkpoint.head
            || self.has_lost_registration(position)
            || self.keys.has_erasable_key(Bytes(proof.encryption_key))
        {
            return;
        }
        let (owner, key) =
            (self.identity.derive_peer_id(), self.identity.authentication_key.derive_public_key());
        let context = KeyRegistration::compute_context(&self.genesis.hash, &owner, position, *needs_share);
        if Registration::verify_registrations(&[(context, proof, &key)], rng) == [true] {
            self.lost_registration = Some(position);
            self.wal.append_record(&Record::LostRegistration(position));
        }
    }

    /// Returns whether an Open at `head` or later may name a registered key that this validator is known to have lost.
    pub fn has_lost_registration(&self, head: LogPosition) -> bool {
        self.lost_registration >= Some(head)
    }

    /// Returns whether this validator takes the genesis log to be sealed (S13). A former member without its data knows
    /// that only from its anchor, or from the absence of its launch key.
    pub fn has_left_genesis(&self, ledger: &Ledger) -> bool {
        ledger.get_anchor().is_some() || self.keys.lacks_founder_key(&self.genesis)
    }

    /// Returns a position below which this validator takes every entry to be decided.
    pub fn compute_decided_head(&self, ledger: &Ledger) -> LogPosition {
        let log =
            if self.has_left_genesis(ledger) { ControlLogId::from_epoch(0) } else { ControlLogId::GENESIS };
        self.checkpoint.head.max(LogPosition { log, index: 0 })
    }

    pub fn get_recovery_requirements(&self, ledger: &Ledger) -> RecoveryRequirements {
        RecoveryRequirements {
            decided_head: self.compute_decided_head(ledger),
            unrecovered_log: self.get_unrecovered_log().unwrap_or(ControlLogId::GENESIS),
            has_intact_journal: self.has_intact_journal,
            has_share: !self.keys.list_sharings().is_empty(),
        }
    }

    /// Ends recovery in the epochs that `proof` covers (S8). A lost or outdated journal may have locked on any quorum
    /// that recovery has found. Returns the peers that reported an invalid one.
    pub fn start_signing(
        &mut self,
        proof: RecoveryProof,
        hasher: &mut Hasher,
        ledger: &Ledger,
        epochs: &Epochs,
    ) -> Vec<(PeerId, Misbehavior)> {
        let mut offenders = Vec::new();
        if self.get_unrecovered_log().is_none() {
            return offenders;
        }
        for (peer, quorums) in proof.quorums {
            let result = quorums
                .into_iter()
                .try_for_each(|quorum| self.observe_reported_quorum(hasher, epochs, quorum));
            offenders.extend(result.err().map(|misbehavior| (peer, misbehavior)));
        }
        let mut locked_height = Height(0);
        for state in self.instances.values_mut() {
            if let Some(vote) = state.get_highest_vote() {
                state.rules.assume_lock(vote.view, vote.value);
                if let InstanceId::Block { height, .. } = vote.instance {
                    locked_height = locked_height.max(height);
                }
            }
        }
        // Nobody votes on a block while the genesis log is open, and a lost disk has no key for that log (S13).
        if !self.has_intact_journal && !self.is_first_start && epochs.get_head().log != ControlLogId::GENESIS
        {
            let last_height =
                locked_height.max(ledger.get_highest_certified_height()) + ledger.get_limits().window_size;
            self.reservations.abandon_lost(&mut self.wal, ledger.get_final_height() + 1..=last_height);
        }
        if proof.unanswered_log.is_none() && !self.has_intact_journal {
            self.has_intact_journal = true;
            self.wal.append_record(&Record::Continuity { is_intact: true });
        }
        self.certificates.finish_recovery(&mut self.wal, ledger, &self.checkpoint, locked_height);
        if let Some(unrecovered_log) = proof.unanswered_log {
            self.mode = Mode::Recovering { unrecovered_log };
            return offenders;
        }
        // A quorum has upgraded, so no earlier version certifies another height, or tracks one beyond its window.
        if self.legacy_lock_height == UNKNOWN_HEIGHT {
            self.set_legacy_lock_height(ledger.get_highest_certified_height() + LEGACY_WINDOW_SIZE);
        }
        self.mode = Mode::Signing;
        offenders
    }

    fn observe_reported_quorum(
        &mut self,
        hasher: &mut Hasher,
        epochs: &Epochs,
        quorum: QuorumCertificate,
    ) -> Result<(), Misbehavior> {
        if let Some(Vote { instance, .. }) = quorum.get_vote()
            && !self.checkpoint.excludes_instance(&instance)
            && self.is_quorum_new(&quorum.statement)
            && let Some(epoch) = epochs.find_epoch(self.genesis.schedule.compute_log(instance.get_position()))
        {
            self.observe_quorum(hasher.verify_quorum(quorum, &epoch.committee, None)?);
            // The next start then assumes the lock again, whoever answers its poll.
            self.wal.append_record(&self.get_state(&instance).build_record(instance));
        }
        Ok(())
    }

    /// Stops signing in the epoch of `first_log` and all later ones, until [`Self::start_signing`].
    pub fn suspend_signing(&mut self, first_log: ControlLogId) {
        if self.mode != Mode::Halted {
            let unrecovered_log = self.get_unrecovered_log().map_or(first_log, |log| log.min(first_log));
            self.mode = Mode::Recovering { unrecovered_log };
        }
    }

    /// Stops signing for good.
    pub fn halt_signing(&mut self) {
        self.mode = Mode::Halted;
    }

    pub fn get_state(&self, instance: &InstanceId) -> &SigningState {
        self.instances.get(instance).unwrap_or(&INITIAL_STATE)
    }

    fn open_instance(&mut self, instance: InstanceId) -> &mut SigningState {
        let state = self.instances.entry(instance).or_default();
        state.final_round = self.checkpoint.find_final_round(&instance);
        state
    }

    /// Returns the rules of all instances at `position`.
    pub fn iterate_rules(&self, position: Position) -> impl Iterator<Item = &SafetyState<Value>> {
        let states = self.instances.iter().filter(move |(instance, _)| instance.get_position() == position);
        states.map(|(_, state)| &state.rules)
    }

    pub fn iterate_states(&self) -> impl DoubleEndedIterator<Item = (&InstanceId, &SigningState)> {
        self.instances.iter()
    }

    /// Returns whether a quorum on the vote, timeout or block commit `statement` would change its instance.
    pub fn is_quorum_new(&self, statement: &Statement) -> bool {
        let state = self.get_state(&statement.get_instance());
        match *statement {
            Statement::Vote(vote) => state.get_highest_vote().is_none_or(|highest| highest.view < vote.view),
            // The lowest value wins, so that all correct proposers name the same one (V2).
            Statement::Timeout { view, value, .. } if view + 1 == state.rules.get_view() => {
                let known = state.timeout_quorum.as_ref().and_then(|quorum| quorum.statement.get_value());
                known.is_some_and(|known| value.get_order() < known.get_order())
            }
            Statement::Timeout { view, .. } | Statement::LegacyTimeout { view, .. } => {
                view >= state.rules.get_view()
            }
            Statement::Commit(vote) => {
                matches!(vote.instance, InstanceId::Block { .. }) && state.committed_value.is_none()
            }
            Statement::Endorsement { .. } => false,
        }
    }

    /// Takes in a quorum of votes or timeouts, and enters the view that it proves; or one of a block's commits.
    pub fn observe_quorum(&mut self, quorum: Verified<QuorumCertificate>) {
        if !self.is_quorum_new(&quorum.statement) {
            return;
        }
        let state = self.open_instance(quorum.statement.get_instance());
        if let Statement::Timeout { view, .. } | Statement::LegacyTimeout { view, .. } = quorum.statement {
            state.rules.enter_view(view + 1);
            state.timeout_quorum = Some(quorum);
        } else if let Some(vote) = quorum.get_vote() {
            state.rules.enter_view(vote.view);
            state.timeout_quorum.take_if(|_| vote.view == state.rules.get_view());
            state.highest_quorum = Some(quorum);
        } else if let Statement::Commit(vote) = quorum.statement {
            state.committed_value = Some(vote.value);
        }
    }

    /// Records a vote for `value` in the current view of `instance`. Returns whether the rules allow it.
    pub fn cast_vote(&mut self, instance: InstanceId, value: Value) -> bool {
        let highest_vote = self.get_state(&instance).get_highest_vote();
        self.record_vote(
            instance,
            value,
            highest_vote.filter(|vote| vote.value == value).map(|vote| vote.view),
        )
    }

    /// Like [`Self::cast_vote`], for the value of a `quorum` that this signer need not hold. Only a vote quorum can
    /// release a lock (S3).
    pub fn cast_justified_vote(&mut self, quorum: &Verified<QuorumCertificate>) -> bool {
        match quorum.statement {
            Statement::Vote(Vote { instance, view, value }) => self.record_vote(instance, value, Some(view)),
            Statement::Timeout { instance, value, .. } => self.record_vote(instance, value, None),
            _ => false,
        }
    }

    fn record_vote(&mut self, instance: InstanceId, value: Value, quorum_view: Option<View>) -> bool {
        let view = self.get_state(&instance).rules.get_view();
        if !self.can_sign_at(instance.get_position())
            || self.checkpoint.excludes_instance(&instance)
            || self.must_abstain(&instance, view)
        {
            return false;
        }
        let is_version_allowed = is_version_allowed(
            view,
            |other: &Value| other.is_other_version(&value),
            self.iterate_rules(instance.get_position()),
        );
        let state = self.open_instance(instance);
        let quorum_view = quorum_view.max(state.get_void_view().map(|view| view + 1));
        let is_allowed =
            is_version_allowed && !state.is_void(&value) && state.rules.try_vote(value, quorum_view);
        if is_allowed {
            self.journal_vote(instance, view);
        }
        is_allowed
    }

    /// Appends the vote in `view` of `instance`. Its write can wait if it has a reservation (S17).
    fn journal_vote(&mut self, instance: InstanceId, view: View) {
        self.wal.defer_record(&self.get_state(&instance).build_record(instance));
        let mut reservation_sequence = None;
        if let InstanceId::Block { height, .. } = instance {
            let is_unvoted = |height| {
                let mut states = self.instances.iter();
                !states.any(|(id, state)| {
                    id.get_position() == Position::Height(height) && state.rules.get_vote().is_some()
                })
            };
            reservation_sequence =
                self.reservations.record_vote(&mut self.wal, height, is_unvoted).filter(|_| view == View(0));
        }
        if reservation_sequence.is_none() {
            self.wal.flush_records();
        }
        self.open_instance(instance).reservation_sequence = reservation_sequence;
    }

    /// Signs `request` if the rules allow it, and returns whether they do. [`Self::poll_message`] releases it.
    pub fn request_signature(
        &mut self,
        hasher: &mut Hasher,
        ledger: &Ledger,
        epochs: &Epochs,
        request: &SigningRequest,
        Delivery { recipients, outcomes, sources, is_retry }: Delivery,
    ) -> bool {
        let is_ready = self.can_sign_at(request.get_position()) && !self.is_queue_full();
        let Some((subject, message)) =
            is_ready.then(|| self.authorize_request(hasher, ledger, epochs, request)).flatten()
        else {
            return false;
        };
        let Some((key, share_key)) = self.find_signing_key(&subject) else { return false };
        let signature =
            MemberSignature { point: Bytes(sign_message(key, &message).to_uncompressed()), share_key };
        let message = AgreementMessage::Signature { subject, signature, outcomes, sources, is_retry };
        let sequence = match request {
            SigningRequest::Vote(vote) => self.get_state(&vote.instance).reservation_sequence,
            SigningRequest::Receipt { .. } => Some(self.wal.get_certificate_sequence()),
            _ => None,
        };
        self.wal.withhold_until(
            sequence.unwrap_or(self.wal.get_pending_sequence()),
            recipients,
            message.into(),
        );
        true
    }

    /// Returns the key that signs `subject`, with its public key if it is a share.
    fn find_signing_key(&self, subject: &Subject) -> Option<(&SecretScalar, Option<Bytes<96>>)> {
        match (subject, subject.get_sharing()) {
            (_, Some(root)) => self.keys.find_share(&root).map(|(share, key)| (&**share, Some(key))),
            (Subject::Statement(statement), _) if self.genesis.needs_launch_key(statement) => {
                Some((self.keys.find_launch_key(&self.genesis)?, None))
            }
            _ => Some((&self.identity.vote_key, None)),
        }
    }

    /// Applies the rules to `request`, and records what they require. Returns what to sign.
    fn authorize_request(
        &mut self,
        hasher: &mut Hasher,
        ledger: &Ledger,
        epochs: &Epochs,
        request: &SigningRequest,
    ) -> Option<(Subject, HashedMessage)> {
        let statement = match request {
            SigningRequest::Vote(vote) => {
                let recorded = self.get_state(&vote.instance).rules.get_vote();
                (recorded == Some((vote.view, vote.value))).then_some(Statement::Vote(*vote))?
            }
            &SigningRequest::Timeout { instance, view, value } => {
                let statement = Statement::Timeout { instance, view, value };
                (!self.checkpoint.excludes_instance(&instance)).then_some(statement)?
            }
            SigningRequest::Commit(quorum) => {
                let vote = quorum.get_vote()?;
                let try_lock = match vote.instance {
                    InstanceId::Entry(_) => SafetyState::try_lock,
                    InstanceId::Block { .. } => SafetyState::try_commit,
                };
                self.lock_vote(vote, try_lock).then_some(Statement::Commit(vote))?
            }
            SigningRequest::Certificate { quorum, sharing } => {
                let vote = quorum.get_vote()?;
                let epoch =
                    epochs.find_epoch(self.genesis.schedule.compute_log(vote.instance.get_position()))?;
                if !epoch.get_live_sharings().contains(sharing) {
                    return None;
                }
                let body = quorum.build_certificate_body(&self.genesis, &epoch.committee, *sharing)?;
                let subject = Subject::Certificate { quorum: (**quorum).clone(), sharing: *sharing };
                let height = Height(body.height);
                let is_allowed = ledger.find_certified_value(height).is_none_or(|value| value == vote.value)
                    && self.is_parent_signable(ledger, height, &vote.value)
                    && self.lock_vote(vote, SafetyState::try_lock);
                return is_allowed.then(|| (subject, hasher.hash_certificate(&body)));
            }
            SigningRequest::Receipt { certificate, sharing } => {
                let subject = Subject::Receipt {
                    certificate: WireCertificate((**certificate).clone()),
                    sharing: *sharing,
                };
                let find_lock_sequence =
                    |certificate: &Certificate| find_lock_sequence(&self.instances, certificate);
                let is_allowed = self.certificates.store_certificate(
                    &mut self.wal,
                    ledger,
                    certificate,
                    find_lock_sequence,
                );
                return is_allowed.then(|| (subject, hasher.hash_receipt(&certificate.body)));
            }
        };
        if let InstanceId::Entry(position) = statement.get_instance()
            && !self.can_sign_in_log(ledger, epochs, position.log)
        {
            return None;
        }
        Some((Subject::Statement(statement), hasher.hash_statement(&statement)))
    }

    /// Applies S13. A former member that has deleted its data has its vote key and the anchor, but no such share.
    fn can_sign_in_log(&self, ledger: &Ledger, epochs: &Epochs, log: ControlLogId) -> bool {
        if log == ControlLogId::GENESIS {
            return !self.has_left_genesis(ledger);
        }
        epochs
            .find_epoch(log)
            .is_some_and(|epoch| epoch.get_live_sharings().iter().any(|root| self.keys.has_share(root)))
    }

    /// Applies S2 to a verified quorum for `vote`.
    fn lock_vote(&mut self, vote: Vote, try_lock: fn(&mut SafetyState<Value>, View, Value) -> bool) -> bool {
        if self.checkpoint.excludes_instance(&vote.instance) {
            return false;
        }
        let Some(state) = self.instances.get_mut(&vote.instance) else { return false };
        let previous_lock = state.rules.get_lock();
        let is_allowed = try_lock(&mut state.rules, vote.view, vote.value);
        if state.rules.get_lock() != previous_lock {
            self.wal.append_record(&state.build_record(vote.instance));
            state.lock_sequence = self.wal.get_pending_sequence();
        }
        is_allowed
    }

    /// Applies S4 to the block `value` at `height`.
    fn is_parent_signable(&self, ledger: &Ledger, height: Height, value: &Value) -> bool {
        let (schedule, parent_position) = (&self.genesis.schedule, Position::Height(height - 1));
        let is_same_epoch =
            schedule.compute_log(parent_position) == schedule.compute_log(Position::Height(height));
        let parent = find_signable_parent(
            |parent: &Value| parent.hash == value.parent,
            self.find_decided_parent(ledger, height),
            self.iterate_rules(parent_position).filter(|_| is_same_epoch && height > self.legacy_lock_height),
        );
        height.0 == schedule.first_height || parent.is_some_and(|parent| parent.round < value.round)
    }

    /// Returns the block below `height` if it is certified, or if commit quorums of the same epoch link it to a certified one (S4).
    fn find_decided_parent(&self, ledger: &Ledger, height: Height) -> Option<Value> {
        if let Some(value) = ledger.find_certified_value(height - 1) {
            return Some(value);
        }
        let [parent_position, position] = [height - 1, height].map(Position::Height);
        let schedule = &self.genesis.schedule;
        let mut committed = self
            .iterate_states()
            .filter(|(instance, _)| instance.get_position() == parent_position)
            .filter_map(|(_, state)| state.committed_value)
            .peekable();
        committed
            .peek()
            .filter(|_| schedule.compute_log(parent_position) == schedule.compute_log(position))?;
        let ancestor = self.find_decided_parent(ledger, height - 1)?;
        committed.find(|value| value.parent == ancestor.hash && value.round > ancestor.round)
    }

    /// Records the acknowledged ciphertext, and withholds the signature for `dealer` until that is durable (S9).
    pub fn request_acknowledgement(&mut self, acknowledgement: &Acknowledgement, dealer: PeerId) {
        let Acknowledgement { ceremony, sub_share, signature } = *acknowledgement;
        if self.record_sub_share(ceremony, sub_share) {
            let contribution =
                Contribution { ceremony, acknowledgement: Some(signature), ..Default::default() };
            self.wal.withhold_message(vec![dealer], contribution.into());
        }
    }

    /// Like [`Self::request_acknowledgement`], for all the ciphertexts of an aggregate.
    pub fn request_aggregate_acknowledgement(
        &mut self,
        acknowledgement: &AggregateAcknowledgement,
        aggregator: PeerId,
    ) {
        let AggregateAcknowledgement { ceremony, ref sub_shares, signature } = *acknowledgement;
        if sub_shares.iter().all(|sub_share| self.record_sub_share(ceremony, *sub_share)) {
            let step = AggregationStep { acknowledgement: Some(signature), ..Default::default() };
            let contribution =
                Contribution { ceremony, aggregation: Some(Box::new(step)), ..Default::default() };
            self.wal.withhold_message(vec![aggregator], contribution.into());
        }
    }

    /// S9: returns whether `sub_share` is the one that is recorded for its dealer, in a `ceremony` that has not ended.
    fn record_sub_share(&mut self, ceremony: CeremonyId, sub_share: EncryptedSubShare) -> bool {
        if self.checkpoint.excludes_ceremony(ceremony) {
            return false;
        }
        let recorded = self.acknowledged.entry((ceremony, sub_share.dealer)).or_insert_with(|| {
            self.wal.append_record(&Record::Acknowledgement { ceremony, sub_share });
            sub_share
        });
        *recorded == sub_share
    }

    pub fn list_acknowledged(&self, ceremony: CeremonyId) -> Vec<EncryptedSubShare> {
        self.acknowledged
            .range((ceremony, 0)..=(ceremony, u16::MAX))
            .map(|(_, sub_share)| *sub_share)
            .collect()
    }

    pub fn create_exemption(&self) -> Exemption {
        Exemption(self.identity.derive_public_keys())
    }

    /// Endorses `checked` for `proposers`, if it may come next in the log. The signature follows the checkpoint of that
    /// position, so no restart can take the stored bundles for those of an earlier ceremony. Returns whether it may.
    pub fn request_endorsement(
        &mut self,
        hasher: &mut Hasher,
        epochs: &Epochs,
        checked: &CheckedEntry,
        proposers: Vec<PeerId>,
    ) -> bool {
        let (position, entry) = (epochs.get_head(), checked.get_hash());
        let is_allowed = self.can_sign() && position == self.checkpoint.head && checked.extends_head(epochs);
        if is_allowed {
            // The answers to polls then report this position, at which any member may now vote (S15).
            let instance = InstanceId::Entry(position);
            if !self.instances.contains_key(&instance) {
                let record = self.open_instance(instance).build_record(instance);
                self.wal.append_record(&record);
            }
            self.endorsed.retain(|(other, _), _| *other == position);
            let signature = *self.endorsed.entry((position, entry)).or_insert_with(|| {
                let message = hasher.hash_statement(&Statement::Endorsement { position, entry });
                Bytes(sign_message(&self.identity.vote_key, &message).to_uncompressed())
            });
            self.wal.withhold_message(
                proposers,
                CeremonyMessage::Endorsement { position, entry, signature }.into(),
            );
        }
        is_allowed
    }

    /// Returns the entries at `position` that this process has endorsed, or that this validator has voted for.
    pub fn list_signed_entries(&self, position: LogPosition) -> Vec<Hash> {
        let endorsed = self.endorsed.keys().filter(|(other, _)| *other == position).map(|(_, entry)| *entry);
        let votes = self.iterate_rules(Position::Entry(position)).flat_map(|rules| rules.iterate_votes());
        endorsed.chain(votes.map(|value| value.hash)).collect()
    }

    /// Returns this validator's ticket for `claim`. A ticket commits to nothing.
    pub fn create_ticket(&self, claim: &Claim) -> Ticket {
        assert!(
            !matches!(claim, Claim::Acknowledgement { .. } | Claim::Aggregate { .. } | Claim::Tally { .. }),
            "S9, S19: an acknowledgement or a tally is no ticket"
        );
        Ticket(Bytes(
            sign_message(&self.identity.vote_key, &claim.hash_to_curve(&self.genesis.hash)).to_bytes(),
        ))
    }

    pub fn get_checkpoint(&self) -> &Checkpoint {
        &self.checkpoint
    }

    /// Gives a journal without a checkpoint the one that the `stored` certificates and logs imply, across holes.
    /// Versions 0.1 and 0.2 dropped records without writing one.
    pub fn initialize_checkpoint(&mut self, stored: Checkpoint) {
        if self.checkpoint == Checkpoint::default() && stored != self.checkpoint {
            self.checkpoint = stored;
            self.wal.append_checkpoint(&self.checkpoint);
            if self.has_intact_journal {
                self.set_legacy_lock_height(UNKNOWN_HEIGHT);
            }
        }
    }

    fn set_legacy_lock_height(&mut self, max_height: Height) {
        self.legacy_lock_height = max_height;
        self.wal.append_record(&Record::LegacyLocks { max_height });
    }

    /// Raises the checkpoint to the highest final height and the applied `last_decision`, and forgets the instances
    /// that it excludes.
    pub fn advance_checkpoint(
        &mut self,
        ledger: &Ledger,
        epochs: &Epochs,
        last_decision: Option<&QuorumCertificate>,
    ) {
        if let Some(certificate) = ledger.get_highest_final()
            && Height::from_certificate(certificate) >= self.checkpoint.height
        {
            self.checkpoint.height = Height::from_certificate(certificate);
            self.checkpoint.certificate = Some(WireCertificate((**certificate).clone()));
        }
        if epochs.get_head() > self.checkpoint.head {
            self.checkpoint.head = epochs.get_head();
            self.checkpoint.last_decision = last_decision.cloned();
            // The certificate that justifies a jump then precedes every signature in the new log.
            self.wal.append_checkpoint(&self.checkpoint);
        }
        self.instances.retain(|instance, _| !self.checkpoint.excludes_instance(instance));
        for (instance, state) in &mut self.instances {
            state.final_round = self.checkpoint.find_final_round(instance);
        }
        self.reservations.prune_unused(self.checkpoint.height);
        self.certificates.follow_ledger(&mut self.wal, ledger, &self.checkpoint);
    }

    /// Records that this process may serve `final_height` as `latest` (P5), and so may store a floor.
    pub fn record_catch_up(&mut self, final_height: Height) {
        self.caught_up_height = Some(final_height);
    }

    /// Returns the floor that must be durable before a secret is erased, by the evidence of `epochs` and `sharings` (M4).
    pub fn select_next_floor(&self, epochs: &Epochs, sharings: &[SharingWithOpen]) -> Option<CeremonyId> {
        self.keys.select_next_floor(self.collect_floor_facts(epochs, sharings))
    }

    fn collect_floor_facts(&self, epochs: &Epochs, sharings: &[SharingWithOpen]) -> FloorFacts {
        FloorFacts {
            head_log: epochs.get_head().log,
            is_caught_up: self.caught_up_height.is_some(),
            has_final_height: self
                .caught_up_height
                .is_none_or(|height| height.0 >= self.genesis.schedule.first_height),
            final_ceremony: Retention::new(epochs, sharings).get_final_ceremony(),
        }
    }

    /// Applies S10 with the evidence of `epochs` and `sharings`, and forgets the acknowledged ciphertexts that S9 no
    /// longer needs.
    pub fn erase_obsolete_secrets(
        &mut self,
        epochs: &Epochs,
        sharings: &[SharingWithOpen],
    ) -> Option<Erasure> {
        if self.select_next_floor(epochs, sharings).is_some() {
            return None;
        }
        if let Some(erasure) = self.keys.take_future_floor(self.collect_floor_facts(epochs, sharings)) {
            return Some(erasure);
        }
        let retention = Retention::new(epochs, sharings);
        let mut next = self.acknowledged.keys().next().copied();
        while let Some((ceremony, _)) = &next {
            let is_needed = !self.checkpoint.excludes_ceremony(*ceremony)
                || (!retention.is_ceremony_obsolete(*ceremony) && !self.keys.has_share_of(*ceremony));
            if !is_needed {
                self.acknowledged.retain(|(other, _), _| other != ceremony);
            }
            next = self
                .acknowledged
                .range((Excluded((*ceremony, u16::MAX)), Unbounded))
                .next()
                .map(|(key, _)| *key);
        }
        self.keys.take_obsolete(&retention)
    }

    /// Appends a record of another component. It is written with the next record that a signature awaits, or after
    /// [`Self::flush_records`].
    pub fn append_record(&mut self, record: &Record) {
        assert!(
            matches!(record, Record::Block(_) | Record::Eviction(_) | Record::Orphan(_) | Record::Membership),
            "S5: signing state is private"
        );
        if let Record::Block(block) = record {
            self.reservations.record_submission(Height(block.height));
        }
        self.wal.defer_record(record);
    }

    /// Returns whether a record awaits [`Self::flush_records`].
    pub fn has_deferred_records(&self) -> bool {
        self.wal.has_deferred_records()
    }

    pub fn flush_records(&mut self) {
        self.wal.flush_records();
    }

    /// Returns the sequence number at which everything appended so far is confirmed, or 0 if it already is.
    pub fn get_pending_sequence(&self) -> u64 {
        self.wal.get_pending_sequence()
    }

    pub fn handle_persisted(&mut self, sequence: u64) {
        self.wal.handle_persisted(sequence);
        self.certificates.handle_persisted(sequence);
    }

    /// Drops the withheld receipts that may vouch for `lost_height`, which the history has lost (S6, S7). Returns
    /// whether there was one.
    pub fn drop_receipts(&mut self, ledger: &Ledger, lost_height: u64) -> bool {
        let blocks_all = lost_height >= ledger.compute_newest_epoch_start();
        let lost_epoch = self.genesis.schedule.compute_epoch(lost_height);
        self.wal.drop_messages(|message| {
            let Message::Agreement(message) = message else { return false };
            matches!(&**message, AgreementMessage::Signature { subject: Subject::Receipt { certificate, .. }, .. }
                if blocks_all || certificate.0.body.epoch <= lost_epoch)
        })
    }

    /// Returns whether requests are refused until a message leaves.
    pub fn is_queue_full(&self) -> bool {
        self.wal.count_withheld() >= self.max_withheld_messages
    }

    /// Returns the next signed message that may leave.
    pub fn poll_message(&mut self) -> Option<(Vec<PeerId>, Message)> {
        self.wal.poll_message()
    }

    /// Returns the next group commit. After `compaction_size` bytes it is a snapshot that includes `other_records`.
    pub fn poll_journal_write(
        &mut self,
        compaction_size: usize,
        other_records: impl Iterator<Item = Record>,
    ) -> Option<JournalWrite> {
        if !self.wal.should_compact(compaction_size) {
            return self.wal.take_append();
        }
        let reservations = self.reservations.build_snapshot(self.checkpoint.height);
        let acknowledged = self.acknowledged.iter();
        let snapshot: Vec<Record> = [
            Record::Continuity { is_intact: self.has_intact_journal },
            Record::Checkpoint(Box::new(self.checkpoint.clone())),
            reservations,
        ]
        .into_iter()
        .chain(self.instances.iter().flat_map(|(instance, state)| state.build_snapshot(*instance)))
        .chain(self.certificates.iterate_records())
        .chain(
            acknowledged.map(|(&(ceremony, _), &sub_share)| Record::Acknowledgement { ceremony, sub_share }),
        )
        .chain(
            (self.legacy_lock_height > self.checkpoint.height)
                .then_some(Record::LegacyLocks { max_height: self.legacy_lock_height }),
        )
        .chain(self.lost_registration.map(Record::LostRegistration))
        .chain(other_records)
        .collect();
        Some(self.wal.take_replacement(&snapshot))
    }
}

/// Returns the write that confirms the lock on the block of `certificate`, if no other instance of its height has a quorum.
fn find_lock_sequence(
    instances: &BTreeMap<InstanceId, SigningState>,
    certificate: &Certificate,
) -> Option<u64> {
    let position = Position::Height(Height::from_certificate(certificate));
    let mut states = instances
        .iter()
        .filter(|(id, state)| id.get_position() == position && state.highest_quorum.is_some());
    let (_, state) = states.next().filter(|_| states.next().is_none())?;
    let (_, value) = state.rules.get_lock()?;
    (value == Value::from_body(&certificate.body)).then_some(state.lock_sequence)
}

#[cfg(test)]
mod tests;
