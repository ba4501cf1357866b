//! The collector role: turns signatures into quorums, certificates and receipts. Nobody trusts it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pelagic_certificate::{Certificate, CertificateBody};
use pelagic_crypto::bls::{PublicKey, UncheckedSignature};

use crate::aggregates::{MAX_SPLIT_GROUPS, is_split};
use crate::bytes::{Bytes, Hash, PeerId};
use crate::collection::{Collection, Quarantine};
use crate::combiner::{ShareCombiner, VoteCombiner};
use crate::io::Event;
use crate::message::{Hint, Message, Misbehavior, Partial, ShareStep, Stage};
use crate::statement::{Multisignature, Slot, Statement, Value, build_bitmap, contains_index};
use crate::validator::Validator;

/// Demotions lapse, so that unrelated timeouts of different validators do not add up over a long term.
const DEMOTION_LIFETIME: Duration = Duration::from_secs(5);
/// The minimum interval between announcements that `f + 1` validators want to leave a view or term.
const JOIN_INTERVAL: Duration = Duration::from_secs(1);

/// Names a collection of vote key signatures. Slots at one height share theirs, whatever the parent.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Topic {
    Vote(Slot),
    Commit(Slot),
    Timeout(Slot),
    Demotion { log: u64 },
}

/// A [`Message::SignRequest`] that this collector has broadcast.
struct Request {
    quorum: Multisignature,
    view: u32,
    sharing: Hash,
    term: u64,
    /// The body and digest, for a block.
    certificate: Option<(CertificateBody, Hash)>,
}

/// The distinct votes of each slot and view, with their counts.
type VotesByView = BTreeMap<(Slot, u32), Vec<(Statement, usize)>>;
/// The certificate digest and the sharing.
type PartialSubject = (Hash, Hash);

#[derive(Default)]
pub(crate) struct Collector {
    statements: BTreeMap<Topic, Collection<Statement, ()>>,
    partials: BTreeMap<(u64, ShareStep), Collection<PartialSubject, Bytes<96>>>,
    changed_statements: BTreeSet<Topic>,
    changed_partials: BTreeSet<(u64, ShareStep)>,
    /// When a backup may form its own vote quorum, or the primary announce a deadlock.
    pub deferred: BTreeSet<(Duration, Topic)>,
    /// By slot, view and term: when to announce the deadlock, or `None` once that is done.
    pub deadlocks: BTreeMap<(Slot, u32, u64), Option<Duration>>,
    /// By height and sender: votes in the next epoch that arrived before this validator had stored the seal.
    early_votes: BTreeMap<(u64, PeerId), (Statement, Bytes<96>)>,
    requests: BTreeMap<Slot, Request>,
    share_keys: BTreeMap<Hash, BTreeMap<u16, PublicKey>>,
}

impl Topic {
    pub fn from_votes(slot: Slot) -> Self {
        Self::Vote(erase_parent(slot))
    }

    fn from_statement(statement: &Statement) -> Self {
        match *statement {
            Statement::Vote { slot, .. } => Self::from_votes(slot),
            Statement::Commit { slot, .. } => Self::Commit(slot),
            Statement::Timeout { slot, .. } => Self::Timeout(erase_parent(slot)),
            Statement::Demotion { log, .. } => Self::Demotion { log },
        }
    }
}

fn erase_parent(slot: Slot) -> Slot {
    match slot {
        Slot::Block { height, .. } => Slot::Block { height, parent: Hash::ZERO },
        entry => entry,
    }
}

impl Collector {
    pub fn get_deadline(&self) -> Option<Duration> {
        self.deferred.first().map(|(deadline, _)| *deadline)
    }

    pub fn has_changes(&self, now: Duration) -> bool {
        !self.changed_statements.is_empty()
            || !self.changed_partials.is_empty()
            || self.get_deadline().is_some_and(|deadline| deadline <= now)
    }

    /// Returns the sender of each vote and timeout in `view` of `slot`.
    pub fn iterate_view_senders(&self, slot: Slot, view: u32) -> impl Iterator<Item = u16> {
        let topics = [Topic::from_votes(slot), Topic::Timeout(erase_parent(slot))];
        let senders = topics
            .into_iter()
            .filter_map(|topic| self.statements.get(&topic))
            .flat_map(Collection::iterate_senders);
        senders.filter_map(move |(statement, index)| match *statement {
            Statement::Vote { slot: signed_slot, view: signed_view, .. }
            | Statement::Timeout { slot: signed_slot, view: signed_view } => {
                ((signed_slot, signed_view) == (slot, view)).then_some(index)
            }
            _ => None,
        })
    }

    /// Returns the distinct values that have votes in `view` of `slot`.
    pub fn iterate_voted_values(&self, slot: Slot, view: u32) -> impl Iterator<Item = Value> {
        let votes = self.statements.get(&Topic::from_votes(slot)).into_iter();
        votes.flat_map(|votes| votes.list_subjects(1)).filter_map(move |(statement, _)| match statement {
            Statement::Vote { value, .. } if statement == Statement::Vote { slot, view, value } => {
                Some(value)
            }
            _ => None,
        })
    }

    /// Schedules another attempt at the receipt of `height`, whose certificate has just arrived.
    pub fn recheck_receipts(&mut self, height: u64) {
        self.changed_partials.insert((height, ShareStep::Store));
    }
}

impl Validator {
    pub(crate) fn handle_signed(
        &mut self,
        peer: PeerId,
        statement: Statement,
        signature: Bytes<96>,
        is_retry: bool,
    ) -> Result<(), Misbehavior> {
        let log = statement.get_log(&self.genesis.schedule);
        if let Statement::Vote { slot: Slot::Block { height, .. }, .. } = statement
            && log == self.control.log + 1
            && self.heights.is_in_window(height)
        {
            self.collector.early_votes.insert((height, peer), (statement, signature));
            return Ok(());
        }
        let is_needed = match statement {
            Statement::Commit { slot: Slot::Block { .. }, .. } => {
                return Err(Misbehavior::Inconsistent("commit on a block"));
            }
            Statement::Vote { slot, view, .. }
            | Statement::Commit { slot, view, .. }
            | Statement::Timeout { slot, view } => {
                if is_retry {
                    self.send_later_result(peer, slot, view);
                }
                let is_timeout = matches!(statement, Statement::Timeout { .. });
                self.is_undecided(erase_parent(slot), false)
                    && (is_timeout || self.find_collector_rank(log, &self.own_peer).is_some())
            }
            Statement::Demotion { term, .. } => {
                if term < self.terms.term && is_retry {
                    self.send_term_proof(vec![peer]);
                }
                term >= self.terms.term
            }
        };
        let Some(index) = self.find_member_index(log, &peer).filter(|_| is_needed) else { return Ok(()) };
        let signature =
            UncheckedSignature::from_uncompressed(&signature.0).map_err(|_| Misbehavior::InvalidPoint)?;
        let topic = Topic::from_statement(&statement);
        self.collector.statements.entry(topic).or_default().insert_signature(
            statement,
            index,
            signature,
            (),
            self.now,
        );
        self.collector.changed_statements.insert(topic);
        if is_retry && let Statement::Vote { slot, .. } = statement {
            self.request_signatures(slot, Some(peer));
        }
        // The primary's own timer and its abstention send retries, which are no announcement.
        if !is_retry && let Statement::Timeout { slot, view } = statement {
            self.join_primary_timeout(peer, slot, view);
        }
        Ok(())
    }

    /// Takes in the votes that awaited the committee of the log that has just started.
    pub(crate) fn handle_early_votes(&mut self) {
        for ((_, peer), (statement, signature)) in std::mem::take(&mut self.collector.early_votes) {
            if let Err(misbehavior) = self.handle_signed(peer, statement, signature, false) {
                self.penalize_peer(peer, &misbehavior);
            }
        }
    }

    pub(crate) fn handle_partial(&mut self, peer: PeerId, partial: Partial) -> Result<(), Misbehavior> {
        let log = self.genesis.schedule.compute_log(partial.height);
        let is_needed = self.heights.is_in_window(partial.height)
            && self.find_collector_rank(log, &self.own_peer).is_some();
        let Some(index) = self.find_member_index(log, &peer).filter(|_| is_needed) else { return Ok(()) };
        let signature = UncheckedSignature::from_uncompressed(&partial.signature.0)
            .map_err(|_| Misbehavior::InvalidPoint)?;
        let key = (partial.height, partial.step);
        let collection = self.collector.partials.entry(key).or_default();
        collection.insert_signature(
            (partial.digest, partial.sharing),
            index,
            signature,
            partial.share_key,
            self.now,
        );
        self.collector.changed_partials.insert(key);
        Ok(())
    }

    /// Combines whatever the signatures received since the last call complete.
    pub(crate) fn advance_collections(&mut self) {
        while let Some(&(deadline, topic)) = self.collector.deferred.first()
            && deadline <= self.now
        {
            self.collector.deferred.pop_first();
            self.collector.changed_statements.insert(topic);
        }
        while let Some(topic) = self.collector.changed_statements.pop_first() {
            self.collect_statements(topic);
        }
        while let Some((height, step)) = self.collector.changed_partials.pop_first() {
            self.collect_partials(height, step);
        }
    }

    /// Drops the collections of decided instances and past committees.
    pub(crate) fn prune_collections(&mut self) {
        let mut collector = std::mem::take(&mut self.collector);
        collector.statements.retain(|topic, _| match topic {
            Topic::Vote(slot) | Topic::Commit(slot) | Topic::Timeout(slot) => self.is_undecided(*slot, false),
            Topic::Demotion { log } => self.epochs.contains_key(log),
        });
        collector.partials.retain(|(height, _), _| self.heights.is_in_window(*height));
        collector.requests.retain(|slot, _| self.is_undecided(*slot, true));
        collector.deadlocks.retain(|(slot, ..), _| self.is_undecided(*slot, true));
        collector.share_keys.retain(|root, _| self.is_sharing_live(root));
        self.collector = collector;
    }

    /// As a collector, asks for signatures on the current view's vote quorum of `slot`, if there is one.
    /// If it has already asked, it repeats the request to `requester` alone.
    pub(crate) fn request_signatures(&mut self, slot: Slot, requester: Option<PeerId>) {
        let log = slot.get_log(&self.genesis.schedule);
        let Some(instance) = self.agreement.instances.get(&slot) else { return };
        let (Some(quorum), Some(_)) =
            (instance.get_current_quorum(), self.find_collector_rank(log, &self.own_peer))
        else {
            return;
        };
        let (view, epoch) = (instance.safety.get_view(), &self.epochs[&log]);
        let newest_sharing = match (slot, epoch.sharings.last()) {
            (Slot::Entry { .. }, _) => Hash::ZERO,
            (_, Some(root)) => *root,
            (_, None) => return,
        };
        // Changing the sharing of a request makes a variant, so it takes a timeout or an erasure.
        let is_usable = |request: &&Request| {
            let keeps_sharing = request.sharing == newest_sharing
                || (!self.terms.is_suspicious && epoch.sharings.contains(&request.sharing));
            request.view == view && request.term == self.terms.term && keeps_sharing
        };
        if let Some(request) = self.collector.requests.get(&slot).filter(is_usable) {
            return self.outbox.send_message(
                requester,
                Message::SignRequest { quorum: request.quorum.clone(), sharing: request.sharing, hint: None },
            );
        }
        let certificate =
            quorum.build_certificate_body(&self.genesis, &epoch.committee, newest_sharing).map(|body| {
                let digest = Bytes(body.compute_digest(&self.genesis.chain_id));
                (body, digest)
            });
        let request = Request {
            quorum: quorum.clone(),
            view,
            sharing: newest_sharing,
            term: self.terms.term,
            certificate,
        };
        let votes = self.collector.statements.get(&Topic::from_statement(&quorum.statement));
        let hint = votes.and_then(|votes| votes.get_hint(&quorum.statement));
        let (quorum, recipients) = (quorum.clone(), self.list_shuffled_members(log));
        self.choose_standbys(&quorum);
        let height = request.certificate.as_ref().map(|(body, _)| body.height);
        self.broadcast_step(
            height,
            recipients,
            Message::SignRequest { quorum, sharing: newest_sharing, hint },
        );
        self.collector.requests.insert(slot, request);
    }

    /// Returns, for each value with `f + 1` votes in one view of `slot`, an aggregate of those votes.
    pub(crate) fn collect_support(&mut self, slot: Slot) -> Vec<(Value, Multisignature)> {
        let Some(committee) = self.get_committee(slot.get_log(&self.genesis.schedule)) else {
            return Vec::new();
        };
        let topic = Topic::Vote(erase_parent(slot));
        let subjects = self
            .collector
            .statements
            .get(&topic)
            .map(|collection| collection.list_subjects(committee.get_weak_quorum()));
        let mut supported = Vec::new();
        for (statement, _) in subjects.unwrap_or_default() {
            if let Statement::Vote { slot: voted_slot, value, .. } = statement
                && voted_slot == slot
            {
                supported.extend(
                    self.aggregate_statement(statement, committee.get_weak_quorum())
                        .map(|votes| (value, votes)),
                );
            }
        }
        supported
    }

    fn collect_statements(&mut self, topic: Topic) {
        let log = match topic {
            Topic::Vote(slot) | Topic::Commit(slot) | Topic::Timeout(slot) => {
                slot.get_log(&self.genesis.schedule)
            }
            Topic::Demotion { log } => log,
        };
        let (Some(committee), Some(collection)) =
            (self.get_committee(log), self.collector.statements.get_mut(&topic))
        else {
            return;
        };
        if matches!(topic, Topic::Demotion { .. }) {
            collection.remove_older_than(self.now.saturating_sub(DEMOTION_LIFETIME));
        }
        let subjects = collection.list_subjects(1);
        for &(statement, count) in subjects.iter().filter(|(_, count)| *count >= committee.get_weak_quorum())
        {
            if !self.is_aggregate_useful(&statement) {
                continue;
            }
            let is_vote = matches!(topic, Topic::Vote(_));
            let quorum = (count >= committee.get_quorum()
                && (!is_vote || self.is_turn_to_aggregate(topic, &statement, log)))
            .then(|| self.aggregate_statement(statement, committee.get_quorum()))
            .flatten();
            match (quorum, topic) {
                (Some(quorum), Topic::Vote(_)) => {
                    self.outbox.send_message([self.own_peer], Message::Aggregate(quorum))
                }
                (Some(quorum), _) => {
                    self.outbox.send_message(self.list_audience(), Message::Aggregate(quorum))
                }
                (None, Topic::Timeout(_) | Topic::Demotion { .. }) => {
                    self.announce_weak_quorum(statement, log)
                }
                (None, _) => {}
            }
        }
        let (Topic::Vote(slot) | Topic::Timeout(slot)) = topic else { return };
        // A vote can start the timer of an obstructed CarryOver.
        self.agreement.has_changes |=
            matches!(slot, Slot::Entry { .. }) && self.stages.is_due(Stage::CarryOver);
        let is_unanimous =
            subjects.len() == 1 && !self.collector.statements.contains_key(&Topic::Timeout(slot));
        if is_unanimous || self.find_collector_rank(log, &self.own_peer) != Some(0) {
            return;
        }
        let votes = self.collector.statements.get(&Topic::Vote(slot));
        let mut views = VotesByView::new();
        for (statement, count) in votes.map(|votes| votes.list_subjects(1)).unwrap_or_default() {
            if let Statement::Vote { slot, view, .. } = statement {
                views.entry((slot, view)).or_default().push((statement, count));
            }
        }
        for &(slot, view) in views.keys().filter(|(slot, _)| matches!(slot, Slot::Block { .. })) {
            self.announce_deadlock(slot, view);
        }
        self.announce_split(views, log);
    }

    /// Staggers the backups, so that the later ones adopt an earlier one's quorum instead of making a variant.
    fn is_turn_to_aggregate(&mut self, topic: Topic, statement: &Statement, log: u64) -> bool {
        let Some(rank) = self.find_collector_rank(log, &self.own_peer) else { return false };
        let (now, delay) = (self.now, self.terms.pace.get_step_budget() * rank.saturating_sub(1) as u32);
        let turn = *self.get_marker(statement).get_or_insert(now) + delay;
        if turn > now {
            self.collector.deferred.insert((turn, topic));
        }
        turn <= now
    }

    fn announce_weak_quorum(&mut self, statement: Statement, log: u64) {
        let (now, committee) = (self.now, self.epochs[&log].committee.clone());
        if self.get_marker(&statement).is_some_and(|announced_at| now < announced_at + JOIN_INTERVAL) {
            return;
        }
        if let Some(aggregate) = self.aggregate_statement(statement, committee.get_weak_quorum()) {
            *self.get_marker(&statement) = Some(now);
            let others = (0..committee.get_size()).filter(|index| !contains_index(&aggregate.bitmap, *index));
            let recipients: Vec<PeerId> = others.map(|index| committee.get_peer(index)).collect();
            self.outbox.send_message(recipients, Message::Aggregate(aggregate));
        }
    }

    /// Ends a view at once if its votes leave no value able to reach a quorum.
    fn announce_split(&mut self, views: VotesByView, log: u64) {
        let committee = self.epochs[&log].committee.clone();
        for ((slot, view), mut groups) in views {
            groups.sort_by_key(|(_, count)| Reverse(*count));
            groups.truncate(MAX_SPLIT_GROUPS);
            if !is_split(groups.iter().map(|(_, count)| *count), &committee)
                || !self.is_aggregate_useful(&Statement::Timeout { slot, view })
            {
                continue;
            }
            let mut counted = BTreeSet::new();
            for (statement, _) in &groups {
                let collection = self.collector.statements.get_mut(&Topic::from_statement(statement));
                if let Some(group) = collection.and_then(|collection| collection.get_group(statement)) {
                    group.submissions.retain(|submission| counted.insert(submission.index));
                }
            }
            let aggregates: Vec<_> =
                groups.iter().filter_map(|(statement, _)| self.aggregate_statement(*statement, 1)).collect();
            if is_split(aggregates.iter().map(Multisignature::count_signers), &committee) {
                self.outbox.send_message([self.own_peer], Message::Split(aggregates));
            }
        }
    }

    fn get_marker(&mut self, statement: &Statement) -> &mut Option<Duration> {
        let collection = self.collector.statements.get_mut(&Topic::from_statement(statement));
        &mut collection
            .and_then(|collection| collection.get_group(statement))
            .expect("`statement` was listed")
            .marked_at
    }

    fn aggregate_statement(&mut self, statement: Statement, threshold: usize) -> Option<Multisignature> {
        let message = self.hash_statement(&statement);
        let epoch = self.epochs.get_mut(&statement.get_log(&self.genesis.schedule))?;
        let group =
            self.collector.statements.get_mut(&Topic::from_statement(&statement))?.get_group(&statement)?;
        let mut quarantine = Quarantine { indices: &mut epoch.quarantined, now: self.now, added: Vec::new() };
        let mut combiner = VoteCombiner { committee: &epoch.committee, message, rng: &mut self.rng };
        let result = group.combine_signatures(threshold, &mut quarantine, &mut combiner);
        quarantine.added.into_iter().for_each(|index| self.outbox.report_event(Event::Quarantined { index }));
        let (signature, signers) = result?;
        Some(Multisignature {
            statement,
            bitmap: build_bitmap(epoch.committee.get_size(), signers),
            signature: Bytes(signature.to_bytes()),
        })
    }

    fn collect_partials(&mut self, height: u64, step: ShareStep) {
        let log = self.genesis.schedule.compute_log(height);
        let (Some(committee), Some(collection)) =
            (self.get_committee(log), self.collector.partials.get(&(height, step)))
        else {
            return;
        };
        for (subject @ (digest, _), _) in collection.list_subjects(committee.get_quorum()) {
            let message = match step {
                ShareStep::Sign => self.collect_certificate(height, subject),
                ShareStep::Store => {
                    self.heights.find_unfinalized_certificate(height, &digest).cloned().and_then(
                        |mut certificate| {
                            let (receipt, hint) = self.interpolate_partials(height, step, subject)?;
                            certificate.receipt = Some(receipt);
                            Some(Message::Final { encoded: certificate.encode(), hint })
                        },
                    )
                }
            };
            if let Some(message) = message {
                return self.broadcast_step(Some(height), self.list_audience(), message);
            }
        }
    }

    fn collect_certificate(&mut self, height: u64, subject: PartialSubject) -> Option<Message> {
        let mut requested =
            self.collector.requests.values().filter_map(|request| request.certificate.as_ref());
        let (body, _) =
            requested.find(|(body, digest)| body.height == height && *digest == subject.0)?.clone();
        let (signature, hint) = self.interpolate_partials(height, ShareStep::Sign, subject)?;
        Some(Message::Certificate {
            encoded: Certificate { body, signature, receipt: None }.encode(),
            is_retry: false,
            hint,
        })
    }

    fn interpolate_partials(
        &mut self,
        height: u64,
        step: ShareStep,
        subject: PartialSubject,
    ) -> Option<([u8; 48], Option<Hint>)> {
        let (digest, root) = subject;
        let message = self.hash_digest(step.compute_signed_digest(digest));
        let sharing = self.objects.peek_sharing(&root);
        let epoch = self.epochs.get_mut(&self.genesis.schedule.compute_log(height))?;
        let collection = self.collector.partials.get_mut(&(height, step))?;
        let group = collection.get_group(&subject)?;
        let threshold = epoch.committee.get_quorum();
        let mut quarantine = Quarantine { indices: &mut epoch.quarantined, now: self.now, added: Vec::new() };
        let mut combiner = ShareCombiner {
            group_key: self.anchor.as_ref()?.get_group_key(),
            threshold,
            message,
            sharing: sharing.as_ref().map(|sharing| &*sharing.public),
            share_keys: self.collector.share_keys.entry(root).or_default(),
            rng: &mut self.rng,
        };
        let result = group.combine_signatures(threshold, &mut quarantine, &mut combiner);
        quarantine.added.into_iter().for_each(|index| self.outbox.report_event(Event::Quarantined { index }));
        result.map(|(signature, _)| (signature.to_bytes(), collection.get_hint(&subject)))
    }
}
