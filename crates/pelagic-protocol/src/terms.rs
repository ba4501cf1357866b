//! Terms select the collectors and the leader. They affect liveness only.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pelagic_crypto::random::RandomGenerator;

use crate::bytes::{Bytes, Hash, PeerId};
use crate::genesis::Genesis;
use crate::io::Event;
use crate::message::Message;
use crate::pace::Pace;
use crate::record::Record;
use crate::statement::{Multisignature, Statement};
use crate::validator::Validator;

/// A primary and three backups.
const COLLECTOR_COUNT: usize = 4;
/// Most failed terms are due to a faulty collector, not to a slow network, so their duration grows slowly.
const FAILED_TERMS_PER_DOUBLING: u32 = 8;
/// A new collector may need a while to find the invalid signatures, so a term that follows short ones lasts longer.
const SHORT_TERM: Duration = Duration::from_secs(5);
const MAX_SHORT_TERM_DOUBLINGS: u32 = 2;
/// A busy primary gets at least this long to broadcast the proof of its term.
const MIN_SILENCE_TIMEOUT: Duration = Duration::from_millis(400);

pub(crate) struct Terms {
    pub term: u64,
    pub proof: Option<Multisignature>,
    /// Whether the primary has missed a deadline, so that signatures go to the backups too.
    pub is_suspicious: bool,
    /// Whether the primary, which broadcasts the proof of a new term, has sent nothing in this one.
    pub is_primary_silent: bool,
    pub pace: Pace,
    /// Member indices; term `t` starts at position `t mod n`. The order outlives handoffs.
    order: Vec<u16>,
    unreachable: BTreeSet<PeerId>,
    /// The backups that have sent nothing since a poll at this time.
    probes: BTreeMap<PeerId, Duration>,
    /// Whether `f + 1` validators are known to want the next term.
    has_joined: bool,
    demotion_count: u32,
    started_at: Duration,
    /// Terms entered since a height last made progress.
    failed_count: u32,
    /// Consecutive terms shorter than [`SHORT_TERM`].
    short_count: u32,
}

/// Returns the member indices in the order in which they become the primary collector.
pub fn compute_collector_order(genesis: &Genesis) -> Vec<u16> {
    let mut rng = RandomGenerator::from_seed(Hash::compute_tagged("PELAGIC-COLLECTORS-V1", &genesis.hash).0);
    let mut keyed: Vec<(u64, u16)> =
        (0..genesis.committee.get_size()).map(|index| (rng.generate_u64(), index)).collect();
    keyed.sort_unstable();
    keyed.into_iter().map(|(_, index)| index).collect()
}

impl Terms {
    pub fn new(genesis: &Genesis, now: Duration) -> Self {
        Self {
            term: 0,
            proof: None,
            is_suspicious: false,
            is_primary_silent: false,
            pace: Pace::default(),
            order: compute_collector_order(genesis),
            unreachable: BTreeSet::new(),
            probes: BTreeMap::new(),
            has_joined: false,
            demotion_count: 0,
            started_at: now,
            failed_count: 0,
            short_count: 0,
        }
    }

    pub fn get_primary_index(&self) -> u16 {
        self.order[(self.term % self.order.len() as u64) as usize]
    }

    pub fn mark_reachable(&mut self, peer: &PeerId) {
        self.unreachable.remove(peer);
    }

    pub fn record_progress(&mut self) {
        self.failed_count = 0;
    }

    /// Records a height that needed no backup, which shows that the primary has found any invalid signatures.
    pub fn record_timely_height(&mut self) {
        if !std::mem::take(&mut self.is_suspicious) {
            self.short_count = 0;
            self.probes.clear();
        }
    }

    fn apply_backoff(&self, duration: Duration, exponent: u32) -> Duration {
        duration * (1 << (exponent + self.failed_count / FAILED_TERMS_PER_DOUBLING).min(6))
    }

    /// Returns whether heights are timely and nothing suggests that the term will end.
    pub fn is_steady(&self) -> bool {
        !self.is_suspicious && !self.has_joined && self.pace.is_steady()
    }

    pub fn build_record(&self) -> Record {
        Record::Term { term: self.term, proof: self.proof.clone().map(Box::new) }
    }

    pub fn iterate_order(&self, term: u64, count: usize) -> impl Iterator<Item = u16> + '_ {
        let start = (term % self.order.len() as u64) as usize;
        self.order[start..].iter().chain(&self.order[..start]).copied().take(count)
    }
}

impl Validator {
    /// Returns 0 if `peer` is the primary of the committee of `log`, and 1 to 3 for a backup.
    pub(crate) fn find_collector_rank(&self, log: u64, peer: &PeerId) -> Option<usize> {
        let committee = &self.epochs.get(&log)?.committee;
        self.terms
            .iterate_order(self.terms.term, COLLECTOR_COUNT)
            .position(|index| committee.get_peer(index) == *peer)
    }

    pub(crate) fn list_primary(&self, log: u64) -> Vec<PeerId> {
        self.list_successive_members(log, self.terms.term, 1)
    }

    /// Returns the recipients of a signature: the primary, with the backups on a retry or under suspicion.
    pub(crate) fn list_collectors(&self, log: u64, is_retry: bool) -> Vec<PeerId> {
        let count = if is_retry || self.terms.is_suspicious { COLLECTOR_COUNT } else { 1 };
        self.list_successive_members(log, self.terms.term, count)
    }

    /// Returns the recipients of a timeout or demotion. The set grows with `attempt`, to everyone as a last resort.
    pub(crate) fn list_aggregators(&self, log: u64, term: u64, attempt: u32) -> Vec<PeerId> {
        self.list_successive_members(log, term, COLLECTOR_COUNT << (attempt.min(2) + (attempt / 32).min(6)))
    }

    /// Returns all members in pseudorandom order, which spreads a broadcast evenly over their machines.
    pub(crate) fn list_shuffled_members(&self, log: u64) -> Vec<PeerId> {
        self.list_successive_members(log, self.terms.term, usize::MAX)
    }

    fn list_successive_members(&self, log: u64, term: u64, count: usize) -> Vec<PeerId> {
        let Some(epoch) = self.epochs.get(&log) else { return Vec::new() };
        self.terms.iterate_order(term, count).map(|index| epoch.committee.get_peer(index)).collect()
    }

    /// Signs a demotion of the current primary of the committee of `log`.
    pub(crate) fn demote_primary(&mut self, log: u64) {
        // Without a timeout the collectors are alive, and the set of aggregators need not grow.
        self.send_demotion(log, self.terms.is_suspicious || self.terms.has_joined);
    }

    /// Demotes the leader of a view that timed out. A retry only repeats a demotion of the current term.
    pub(crate) fn demote_leader(&mut self, log: u64, is_retry: bool) {
        if !is_retry || self.terms.demotion_count > 0 {
            self.send_demotion(log, true);
        }
    }

    fn send_demotion(&mut self, log: u64, has_timed_out: bool) {
        let (term, attempt) = (self.terms.term, if has_timed_out { self.terms.demotion_count } else { 0 });
        self.terms.demotion_count += 1;
        self.send_statement(
            self.list_aggregators(log, term.saturating_add(1), attempt),
            Statement::Demotion { log, term },
            true,
        );
    }

    /// Reacts to a missed deadline. Successive failed terms last exponentially longer, so that a slow one can finish.
    /// Returns the time of the demotion if the term is too young for it.
    pub(crate) fn suspect_primary(&mut self, log: u64) -> Option<Duration> {
        self.terms.is_suspicious = true;
        self.probe_backups(log);
        let exponent = self.terms.short_count.min(MAX_SHORT_TERM_DOUBLINGS);
        let minimum_duration = self.terms.apply_backoff(self.terms.pace.get_step_timeout(), exponent);
        let demotion_at = self.terms.started_at + minimum_duration;
        if self.now < demotion_at {
            return Some(demotion_at);
        }
        self.demote_primary(log);
        None
    }

    /// Polls the backups, so that several silent primaries in a row share one timeout.
    pub(crate) fn probe_backups(&mut self, log: u64) {
        for backup in self.list_collectors(log, true).into_iter().skip(1) {
            if backup != self.own_peer && !self.terms.probes.contains_key(&backup) {
                self.terms.probes.insert(backup, self.now);
                self.outbox
                    .send_message([backup], Message::Poll { nonce: Bytes([0; 16]), is_recovering: false });
            }
        }
    }

    /// Returns how long a new primary may stay silent. Short terms do not extend that, since it has no work to finish
    /// first, and the time for which it ignored a probe counts.
    pub(crate) fn compute_silence_timeout(&self, log: u64) -> Duration {
        let terms = &self.terms;
        let probed_at = self.list_primary(log).first().and_then(|primary| terms.probes.get(primary).copied());
        let elapsed =
            probed_at.map_or(Duration::ZERO, |probed_at| terms.started_at.saturating_sub(probed_at));
        terms.apply_backoff(terms.pace.get_step_timeout().max(MIN_SILENCE_TIMEOUT), 0).saturating_sub(elapsed)
    }

    pub(crate) fn record_sender(&mut self, peer: &PeerId) {
        self.terms.probes.remove(peer);
        if self.terms.is_primary_silent && self.find_collector_rank(self.get_sitting_log(), peer) == Some(0) {
            self.terms.is_primary_silent = false;
        }
    }

    pub(crate) fn handle_unreachable(&mut self, peer: PeerId) {
        if self.admitted.contains_key(&peer)
            && self.terms.unreachable.insert(peer)
            && self.demote_unreachable_primary()
        {
            self.resend_unfinished();
        }
    }

    fn demote_unreachable_primary(&mut self) -> bool {
        let log = self.get_sitting_log();
        let is_unreachable =
            self.list_primary(log).iter().any(|primary| self.terms.unreachable.contains(primary));
        if is_unreachable {
            self.terms.is_suspicious = true;
            self.demote_primary(log);
        }
        is_unreachable
    }

    /// Repeats a demotion that others depend on. Called at every heartbeat.
    pub(crate) fn repeat_demotion(&mut self) {
        if !self.demote_unreachable_primary() && self.terms.has_joined {
            self.demote_primary(self.get_sitting_log());
        }
    }

    /// Handles `f + 1` or more verified demotions of `term`.
    pub(crate) fn handle_demotions(
        &mut self,
        peer: PeerId,
        aggregate: Multisignature,
        log: u64,
        term: u64,
        is_quorum: bool,
    ) {
        if is_quorum {
            return self.enter_term(term.saturating_add(1), Some(aggregate));
        }
        if term < self.terms.term {
            // The laggards cannot verify a proof by a past committee, so they need a quorum of this one.
            return self.send_statement(vec![peer], aggregate.statement, false);
        }
        self.enter_term(term, None);
        self.terms.has_joined = true;
        let recipients = self
            .list_aggregators(log, term.saturating_add(1), 0)
            .into_iter()
            .filter(|recipient| *recipient != peer);
        self.send_statement(recipients.chain([peer]).collect(), aggregate.statement, false);
    }

    /// Returns whether an aggregate of demotions of `term` is worth verifying.
    pub(crate) fn are_demotions_relevant(&self, term: u64, is_quorum: bool) -> bool {
        term >= self.terms.term || (!is_quorum && self.terms.is_suspicious)
    }

    pub(crate) fn enter_term(&mut self, term: u64, proof: Option<Multisignature>) {
        if term <= self.terms.term {
            return;
        }
        let terms = &mut self.terms;
        terms.short_count = if self.now < terms.started_at + SHORT_TERM { terms.short_count + 1 } else { 0 };
        (terms.term, terms.proof, terms.started_at) = (term, proof, self.now);
        (terms.is_suspicious, terms.has_joined, terms.demotion_count) = (false, false, 0);
        terms.is_primary_silent = terms.proof.is_some() && self.recovery.is_recovered;
        terms.failed_count += 1;
        terms.pace.start_term();
        self.outbox.append_record(&self.terms.build_record());
        self.outbox.report_event(Event::TermAdvanced { term });
        let log = self.get_sitting_log();
        let is_primary = self.find_collector_rank(log, &self.own_peer) == Some(0);
        self.terms.is_primary_silent &= !is_primary;
        let mut recipients = if is_primary { self.list_audience() } else { self.list_collectors(log, true) };
        recipients.retain(|peer| *peer != self.own_peer);
        self.send_term_proof(recipients);
        self.demote_unreachable_primary();
        self.restart_instances_in_term();
    }

    pub(crate) fn send_term_proof(&mut self, recipients: Vec<PeerId>) {
        if let Some(proof) = self.terms.proof.clone() {
            self.outbox.send_message(recipients, Message::Aggregate(proof));
        }
    }

    /// Connects to the collectors of the committee of `log` ahead of need.
    pub(crate) fn greet_collectors(&mut self, log: u64) {
        if self.find_member_index(log, &self.own_peer).is_some() {
            self.outbox.send_message(self.list_collectors(log, true), Message::Hello);
        }
    }
}
