//! Two-phase agreement on blocks and log entries: instances, proposals, votes and signatures.
//!
//! [`crate::safety`] holds the rules. Only local blocks, reservations, verified aggregates of at least `f + 1`
//! signatures and the leader's messages on the next log entries create instances.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pelagic_crypto::bls::sign_message;

use crate::bytes::{Bytes, Hash, PeerId};
use crate::entry::is_carry_over;
use crate::message::{Hint, Message, Misbehavior, ShareStep, ViewProof};
use crate::record::Record;
use crate::reservation::Reservation;
use crate::safety::{SafetyState, find_signable_parent};
use crate::statement::{Multisignature, Slot, Statement, Value};
use crate::timers::Timers;
use crate::validator::Validator;

pub(crate) struct Proposal {
    pub view: u32,
    pub value: Value,
    pub leader: PeerId,
    /// Whether at least `f + 1` validators have voted for `value`, which proves it valid.
    pub is_supported: bool,
}

struct SignRequest {
    quorum: Multisignature,
    sharing: Hash,
    is_answered: bool,
}

#[derive(Default)]
pub(crate) struct Instance {
    pub safety: SafetyState<Value>,
    pub reservation: Option<Reservation>,
    /// The verified vote quorum with the highest view.
    pub highest: Option<Multisignature>,
    pub view_proof: Option<ViewProof>,
    pub proposal: Option<Proposal>,
    /// One request per collector, so that each gets at most one bitmap signed per view.
    requests: BTreeMap<PeerId, SignRequest>,
    /// How often this validator has sent its timeout of the current view.
    pub timeout_count: u32,
    /// As the leader: who has reported entering the current view, and since when a quorum has.
    pub reporters: BTreeSet<u16>,
    pub reported_at: Option<Duration>,
    /// As the leader: the proposal of the current view and term.
    pub own_proposal: Option<Message>,
}

#[derive(Default)]
pub(crate) struct Agreement {
    pub instances: BTreeMap<Slot, Instance>,
    pub timers: Timers,
    /// Peers whose demotions of a past term were verified since the last heartbeat. Those can be replayed forever.
    pub answered_laggards: BTreeSet<PeerId>,
    /// Whether a vote, signature or acknowledgement may have become possible.
    pub has_changes: bool,
}

impl Instance {
    pub fn get_highest_vote(&self) -> Option<(u32, Value)> {
        self.highest.as_ref().and_then(Multisignature::get_vote).map(|(_, view, value)| (view, value))
    }

    pub fn get_current_quorum(&self) -> Option<&Multisignature> {
        self.highest
            .as_ref()
            .filter(|_| self.get_highest_vote().is_some_and(|(view, _)| view == self.safety.get_view()))
    }

    /// Returns whether this validator has sent anything that awaits a result.
    pub fn is_active(&self) -> bool {
        self.safety != SafetyState::default()
            || self.highest.is_some()
            || self.timeout_count > 0
            || self.own_proposal.is_some()
    }

    /// Returns whether an earlier process may have sent a vote in view 0 that is not on the disk.
    fn may_have_lost_vote(&self) -> bool {
        self.reservation == Some(Reservation::Restored) && self.safety.get_vote().is_none()
    }

    /// Returns whether V2 forbids a vote in the current view. The validator sends its timeout instead.
    pub fn must_abstain(&self) -> bool {
        self.safety.get_view() == 0 && self.may_have_lost_vote()
    }

    pub fn build_record(&self, slot: Slot) -> Record {
        Record::Instance {
            slot,
            safety: self.safety.clone(),
            highest: self.highest.clone().map(Box::new),
            view_proof: self.view_proof.clone().map(Box::new),
        }
    }
}

impl Agreement {
    pub fn iterate_height(&self, height: u64) -> impl Iterator<Item = (&Slot, &Instance)> {
        self.instances.range(
            Slot::Block { height, parent: Hash::ZERO }..=Slot::Block { height, parent: Bytes([u8::MAX; 32]) },
        )
    }

    pub fn get_view(&self, slot: &Slot) -> u32 {
        self.instances.get(slot).map_or(0, |instance| instance.safety.get_view())
    }

    /// Returns the instance of `slot`, creating it, and schedules another look at every instance.
    pub fn modify_instance(&mut self, slot: Slot) -> &mut Instance {
        self.has_changes = true;
        self.instances.entry(slot).or_default()
    }
}

impl Validator {
    /// Returns whether `slot` is near enough to track and has no known decision.
    /// With `checks_parent`, a slot on a fork that has lost counts as decided.
    pub(crate) fn is_undecided(&self, slot: Slot, checks_parent: bool) -> bool {
        match slot {
            Slot::Block { height, parent } => {
                self.heights.is_in_window(height)
                    && self.heights.get_certified_value(height).is_none()
                    && !(checks_parent
                        && self
                            .heights
                            .get_certified_value(height - 1)
                            .is_some_and(|value| value.hash != parent))
            }
            Slot::Entry { log, index } => self.control.is_undecided(log, index),
        }
    }

    pub(crate) fn handle_sign_request(
        &mut self,
        peer: PeerId,
        quorum: Multisignature,
        sharing: Hash,
        hint: Option<Hint>,
    ) -> Result<(), Misbehavior> {
        let (slot, view, _) =
            quorum.get_vote().ok_or(Misbehavior::Inconsistent("sign request on another statement"))?;
        let is_collector = self.find_collector_rank(slot.get_log(&self.genesis.schedule), &peer).is_some();
        if !is_collector || !self.is_undecided(slot, true) || view < self.agreement.get_view(&slot) {
            return Ok(());
        }
        let instance = self.agreement.instances.get(&slot);
        let previous =
            instance.and_then(|instance| instance.requests.get(&peer)).map(|request| &request.quorum);
        if previous.is_some_and(|previous| {
            *previous != quorum && previous.get_vote().is_some_and(|vote| vote.1 == view)
        }) {
            return Ok(());
        }
        let is_known = previous == Some(&quorum)
            || instance.is_some_and(|instance| instance.highest.as_ref() == Some(&quorum));
        if is_known || self.verify_hinted_aggregate(peer, &quorum, true, hint)? {
            if self.is_aggregate_useful(&quorum.statement) {
                self.adopt_quorum(slot, view, quorum.clone());
            }
            self.agreement
                .modify_instance(slot)
                .requests
                .insert(peer, SignRequest { quorum, sharing, is_answered: false });
        }
        Ok(())
    }

    pub(crate) fn handle_proposal(
        &mut self,
        peer: PeerId,
        slot: Slot,
        view: u32,
        value: Value,
        support: Option<Multisignature>,
    ) -> Result<(), Misbehavior> {
        let log = slot.get_log(&self.genesis.schedule);
        let is_expected = match slot {
            Slot::Block { .. } => view > 0 && self.agreement.instances.contains_key(&slot),
            Slot::Entry { .. } => value == Value::from_entry(value.hash),
        };
        if !is_expected || self.find_collector_rank(log, &peer) != Some(0) || !self.is_undecided(slot, true) {
            return Ok(());
        }
        let previous = self.agreement.instances.get(&slot).and_then(|instance| instance.proposal.as_ref());
        // A restarted leader has forgotten its proposal, and may replace it once, with a CarryOver.
        let get_rank = |view: u32, value: &Value| (view, is_carry_over(&value.hash));
        if view < self.agreement.get_view(&slot)
            || previous.is_some_and(|previous| {
                previous.leader == peer && get_rank(previous.view, &previous.value) >= get_rank(view, &value)
            })
        {
            return Ok(());
        }
        let is_supported = support.is_some();
        if let Some(support) = support {
            let committee = &self.epochs[&log].committee;
            let is_quorum = support.count_signers() >= committee.get_quorum();
            // Fewer than `q` votes do not prove that an entry met every honest validator's conditions.
            let is_enough = is_quorum
                || (matches!(slot, Slot::Block { .. })
                    && support.count_signers() >= committee.get_weak_quorum());
            if !is_enough || support.get_vote().is_none_or(|vote| (vote.0, vote.2) != (slot, value)) {
                return Err(Misbehavior::Inconsistent(
                    "proposal whose support is insufficient or for another value",
                ));
            }
            if !(is_quorum && self.observe_quorum(peer, support.clone())?) {
                self.verify_aggregate(peer, &support, false)?;
            }
        }
        self.agreement.modify_instance(slot).proposal =
            Some(Proposal { view, value, leader: peer, is_supported });
        self.schedule_control(Duration::ZERO);
        Ok(())
    }

    /// Casts every vote and signature that the rules now allow, in order of height.
    pub(crate) fn advance_instances(&mut self) {
        self.create_block_instances();
        for slot in self.agreement.instances.keys().copied().collect::<Vec<_>>() {
            let is_final = matches!(slot, Slot::Block { height, .. } if height <= self.heights.get_highest_final_height());
            if !is_final && self.can_sign(slot.get_log(&self.genesis.schedule)) {
                self.answer_sign_requests(slot);
                self.cast_vote(slot);
                self.propose_value(slot);
            }
        }
    }

    /// Drops decided instances, and those on forks that have lost.
    pub(crate) fn prune_instances(&mut self) {
        let mut instances = std::mem::take(&mut self.agreement.instances);
        instances.retain(|slot, _| match *slot {
            // Signing state outlives the window, which a lost history tail can move backward.
            Slot::Block { height, .. } if !self.heights.is_in_window(height) => {
                height > self.heights.final_height
            }
            Slot::Block { .. } => self.is_undecided(*slot, true),
            // An entry's state is needed until its decision is durable.
            Slot::Entry { log, index } => (log, index) >= self.control.get_position(),
        });
        self.agreement.instances = instances;
        self.agreement.has_changes = true;
        self.prune_collections();
    }

    fn cast_vote(&mut self, slot: Slot) {
        let instance = &self.agreement.instances[&slot];
        let view = instance.safety.get_view();
        if instance.safety.get_current_vote().is_some()
            || instance.get_current_quorum().is_some()
            || !self.is_undecided(slot, true)
        {
            return;
        }
        if instance.must_abstain() {
            if instance.timeout_count == 0 && !self.list_candidates(slot).is_empty() {
                self.send_timeout(slot, None);
            }
            return;
        }
        let proposal = instance.proposal.as_ref().filter(|proposal| proposal.view == view);
        // View 1 replaces the view 0 that V2 ruled out, so a restarted cluster does not wait for a leader.
        // A fork would split those votes.
        let repeats_view_zero = view == 1
            && self.recovery.has_committee_restarted
            && instance.may_have_lost_vote()
            && proposal.is_none()
            && instance.highest.is_none()
            && self.list_candidates(slot).len() == 1;
        let value = match slot {
            Slot::Block { .. } if view == 0 || repeats_view_zero => {
                self.list_candidates(slot).first().copied()
            }
            Slot::Block { height, .. } => proposal
                .filter(|proposal| {
                    proposal.is_supported || self.list_candidates(slot).contains(&proposal.value)
                })
                .map(|proposal| proposal.value)
                .filter(|value| self.heights.is_round_valid(height, value)),
            Slot::Entry { .. } => proposal
                .filter(|proposal| {
                    proposal.is_supported || self.stages.is_approved(slot, &proposal.value.hash)
                })
                .map(|proposal| proposal.value),
        };
        let Some(value) = value else { return };
        let quorum_view =
            instance.get_highest_vote().filter(|(_, highest)| *highest == value).map(|(view, _)| view);
        let instance = self.agreement.instances.get_mut(&slot).expect("`slot` has an instance");
        if instance.safety.try_vote(value, quorum_view) {
            self.outbox.append_record(&instance.build_record(slot));
            self.send_new_vote(slot, view, value);
            if let Slot::Block { height, .. } = slot {
                self.heights.record_vote_time(height, self.now);
            }
        }
    }

    fn answer_sign_requests(&mut self, slot: Slot) {
        let log = slot.get_log(&self.genesis.schedule);
        let requests =
            self.agreement.instances[&slot].requests.iter().filter(|(_, request)| !request.is_answered);
        for (collector, quorum, sharing) in requests
            .map(|(peer, request)| (*peer, request.quorum.clone(), request.sharing))
            .collect::<Vec<_>>()
        {
            let (_, view, value) = quorum.get_vote().expect("requests hold vote quorums");
            let epoch = &self.epochs[&log];
            let body = quorum.build_certificate_body(&self.genesis, &epoch.committee, sharing);
            let can_answer = body.as_ref().is_none_or(|body| {
                epoch.sharings.contains(&sharing)
                    && self.secrets.has_share(&sharing)
                    && self.is_parent_settled(body.height, &value)
            });
            if !can_answer || self.find_collector_rank(log, &collector).is_none() {
                continue;
            }
            let instance = self.agreement.instances.get_mut(&slot).expect("`slot` has an instance");
            let previous_lock = instance.safety.get_lock();
            instance.requests.entry(collector).and_modify(|request| request.is_answered = true);
            if !instance.safety.try_lock(view, value) {
                continue;
            }
            if previous_lock != instance.safety.get_lock() {
                self.outbox.append_record(&instance.build_record(slot));
            }
            match body {
                Some(body) => {
                    let digest = Bytes(body.compute_digest(&self.genesis.chain_id));
                    self.send_partial(vec![collector], ShareStep::Sign, body.height, digest, sharing);
                }
                None => self.send_statement(vec![collector], Statement::Commit { slot, view, value }, false),
            }
        }
    }

    /// Applies A4 to the block `value` at `height`, and requires its round to exceed its parent's.
    fn is_parent_settled(&self, height: u64, value: &Value) -> bool {
        let schedule = &self.genesis.schedule;
        let is_same_epoch = schedule.compute_epoch(height - 1) == schedule.compute_epoch(height);
        let parent_instances = self
            .agreement
            .iterate_height(height - 1)
            .filter(|_| is_same_epoch)
            .map(|(_, instance)| &instance.safety);
        let parent = find_signable_parent(
            |parent| parent.hash == value.parent,
            self.heights.get_certified_value(height - 1),
            parent_instances,
        );
        height == schedule.first_height || parent.is_some_and(|parent| parent.round < value.round)
    }

    /// Signs `statement` with the vote key, if this validator may, and sends it once its state is durable.
    pub(crate) fn send_statement(&mut self, recipients: Vec<PeerId>, statement: Statement, is_retry: bool) {
        if self.can_sign(statement.get_log(&self.genesis.schedule)) {
            let message = self.sign_statement(statement, is_retry);
            self.outbox.send_after_persist(recipients, message);
        }
    }

    pub(crate) fn sign_statement(&mut self, statement: Statement, is_retry: bool) -> Message {
        let hashed = self.hash_statement(&statement);
        let signature = Bytes(sign_message(&self.keys.vote_key, &hashed).to_uncompressed());
        Message::Signed { statement, signature, is_retry }
    }

    /// Sends `peer` whatever supersedes its message for `view` of `slot`.
    pub(crate) fn send_later_result(&mut self, peer: PeerId, slot: Slot, view: u32) {
        let decision = match slot {
            Slot::Block { height, .. } => self.heights.build_result_message(height).or_else(|| {
                // The peer is on a losing fork.
                self.heights
                    .build_result_message(height.saturating_sub(1))
                    .filter(|_| !self.is_undecided(slot, true))
            }),
            Slot::Entry { log, index } => {
                self.control.find_decision(log, index).cloned().map(Message::Aggregate)
            }
        };
        let later_view = || {
            let instance =
                self.agreement.instances.get(&slot).filter(|instance| instance.safety.get_view() > view)?;
            instance.view_proof.clone().map(Message::from)
        };
        if peer != self.own_peer
            && let Some(message) = decision.or_else(later_view)
        {
            self.outbox.send_message([peer], message);
        }
    }
}
