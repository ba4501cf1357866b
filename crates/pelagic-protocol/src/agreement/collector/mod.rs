//! Concurrent collectors, which turn signatures into quorums, certificates and receipts. Nobody trusts them.
//!
//! A threshold signature is the same whoever combines it, so all collectors work at once. Only a vote quorum's bitmap
//! is a choice, and a hedging delay leaves that to the leader. `docs/protocol/collectors.md` has the rules C1 to C14.

mod inspection;
mod leadership;
mod recipients;
mod regional;
mod targets;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use leadership::Leadership;
use pelagic_crypto::bls::PublicKey;
use pelagic_crypto::threshold::Interpolator;
use pelagic_types::bytes::Hash;
use pelagic_types::combiner::{Combined, CombinedSubject, Keys, combine_subject, prepare_combination};
use pelagic_types::committee::Committee;
use pelagic_types::identifiers::{Height, InstanceId, PeerId, Position, View};
use pelagic_types::message::{
    AgreementMessage, Hint, LeaderClaim, MAX_SOURCE_COUNT, MemberSignature, Outcome, Subject, WireCertificate,
};
use pelagic_types::pool::Pool;
use pelagic_types::statement::{Claim, Statement, Ticket, Value, Vote};
use recipients::Recipients;
use regional::{RegionalCollectors, is_announcement_height};
use targets::Targets;

use crate::agreement::overload::{is_overloaded, poll_scaled_delay};
use crate::context::Context;
use crate::io::Event;
use crate::replica::{Progress, VerifiedOutcome};
use crate::timer::Timer;

/// Each rank adds this fraction of `hedging_delay`, so that nearby collectors rarely combine different bitmaps.
const HEDGING_STEP_DIVISOR: u32 = 24;
/// In a backlog the leader has several heights queued, and a second bitmap would only add work (C9).
const BACKLOG_HEDGING_MULTIPLE: u32 = 3;
/// That applies to a height that opens while this many lower ones await their vote quorum. At the chain's own pace the
/// longer wait would add to every height without a prompt leader, and so sustain the lag.
const MIN_QUEUED_HEIGHT_COUNT: usize = 2;
/// How long a collector ignores a member that sent an invalid signature, unless certification stalls.
const QUARANTINE_DURATION: Duration = Duration::from_secs(600);
/// For how long after a retry every collector sends to every member (C11). Dishonest sources can cause one retry per period.
const REDUNDANCY_DURATION: Duration = Duration::from_secs(120);
/// From this attempt, a height has reserves (C13).
const RESERVE_ATTEMPT: u32 = 2;
/// The same under overload, which their messages would add to, and for a log entry, which P6 does not limit.
const LATE_RESERVE_ATTEMPT: u32 = 4;

/// The state of one open position.
struct Collection {
    committee: Arc<Committee>,
    own_index: Option<u16>,
    targets: Targets,
    pool: Pool<Subject>,
    recipients: Recipients,
    /// Whether this validator has combined a vote quorum, or claimed the lead for its location.
    has_claimed: bool,
    /// Whether [`MIN_QUEUED_HEIGHT_COUNT`] lower heights had no outcome when this position opened.
    is_queued: bool,
    /// The message that announced this validator as a backup.
    announcement: Option<AgreementMessage>,
}

#[derive(Default)]
pub(crate) struct Collector {
    collections: BTreeMap<Position, Collection>,
    leadership: Leadership,
    regional_collectors: RegionalCollectors,
    /// The senders of invalid signatures, and until when they are ignored.
    quarantine: BTreeMap<PeerId, Duration>,
    share_keys: BTreeMap<Hash, BTreeMap<u16, PublicKey>>,
    interpolator: Interpolator,
    redundant_until: Duration,
}

impl VerifiedOutcome {
    pub fn to_outcome(&self) -> Outcome {
        match self {
            Self::Quorum(quorum) => Outcome::from(&**quorum),
            Self::Certificate(certificate) => Outcome::from(&**certificate),
        }
    }
}

impl Collection {
    fn is_collecting(&self) -> bool {
        self.own_index.is_some_and(|index| self.targets.contains_member(index))
    }

    fn measure_claim(&self, context: &Context) -> LeaderClaim {
        let senders = self.pool.iterate_senders().map(|index| self.committee.get_peer(index));
        let quorum = self.committee.get_quorum();
        let responsive: Vec<PeerId> =
            self.committee.iterate_peers().filter(|peer| context.is_responsive(peer)).collect();
        // The steps wait for a quorum, and the final certificate then travels to everyone.
        let round_trip = context.find_covering_round_trip(senders, quorum).map_or(Duration::MAX, |near| {
            let far = context.find_covering_round_trip(responsive.iter().copied(), responsive.len());
            (near + far.unwrap_or(near).max(near)) / 2
        });
        LeaderClaim {
            quorum_round_trip_ms: round_trip.as_millis().try_into().unwrap_or(u16::MAX),
            is_leader: self.own_index == Some(self.targets.get_leader()) && !self.targets.has_proposer(),
        }
    }

    /// Returns whether this validator is a target other than the leader, and no earlier one that has signed is near (C12).
    fn is_first_in_region(&self, context: &Context) -> bool {
        let is_near = |index| {
            let round_trip = context.find_base_round_trip(&self.committee.get_peer(index));
            round_trip.is_none_or(|round_trip| round_trip < context.config.max_round_trip / 5)
        };
        let mut earlier = self.targets.iterate_targets().take_while(|index| Some(*index) != self.own_index);
        self.is_collecting()
            && self.own_index != Some(self.targets.get_leader())
            && !earlier.any(|index| self.pool.contains_sender(index) && is_near(index))
    }

    /// Returns how long to wait, with a quorum of signatures on `subject`, for another collector's result (C5).
    fn compute_hedging_delay(&self, context: &Context, subject: &Subject) -> Duration {
        let has_bitmap = matches!(
            subject,
            Subject::Statement(Statement::Vote(Vote { instance: InstanceId::Block { .. }, .. }))
        );
        let Some(index) = self.own_index.filter(|index| has_bitmap && *index != self.targets.get_leader())
        else {
            return Duration::ZERO;
        };
        let rank = match self.targets.find_rank(index) {
            Some(rank) => rank % context.config.collector_count,
            // Every member verifies every bitmap, so the reserves that are present take turns.
            None => {
                let reserves = self.targets.get_earlier_reserves(index).iter();
                reserves.filter(|reserve| self.pool.contains_sender(**reserve)).count()
            }
        };
        let multiple = if self.targets.is_reduced() && self.is_queued { BACKLOG_HEDGING_MULTIPLE } else { 1 };
        context.config.hedging_delay * multiple
            + context.config.hedging_delay * rank as u32 / HEDGING_STEP_DIVISOR
    }

    /// Returns whether `subject` is a timeout of view 0, and fewer than `q` of its signers' votes have arrived. A member
    /// repeats its vote with its timeout, which may overtake that, and would then start a needless view (C5).
    fn awaits_votes(&self, subject: &Subject) -> bool {
        let Subject::Statement(Statement::Timeout { view: View(0), .. }) = subject else { return false };
        let is_vote = |other: &Subject| matches!(other, Subject::Statement(Statement::Vote(_)));
        let voters = self.pool.list_senders(is_vote);
        self.pool.list_senders(|other| other == subject).intersection(&voters).count()
            < self.committee.get_quorum()
    }

    /// Returns the needed subjects that have had a quorum of signatures for their hedging delay.
    fn poll_due_subjects(&mut self, context: &mut Context, progress: &impl Progress) -> Vec<Subject> {
        let mut complete = Vec::new();
        for group in self.pool.iterate_groups_mut() {
            if group.signatures.len() >= self.committee.get_quorum() && progress.is_needed(&group.subject) {
                complete.push((group.subject.clone(), *group.quorum_at.get_or_insert(context.now)));
            }
        }
        // A quorum of timeouts ends the hedging delay, and a vote quorum makes it unnecessary.
        let has_timeouts = complete.iter().any(|(subject, _)| get_timeout_value(subject).is_some());
        complete.sort_by_key(|(subject, _)| get_timeout_value(subject).map(Value::get_order));
        complete.retain(|(subject, quorum_at)| {
            let delay = self.compute_hedging_delay(context, subject);
            if self.awaits_votes(subject) {
                return poll_scaled_delay(
                    context,
                    Timer::Collection,
                    *quorum_at,
                    context.config.hedging_delay,
                );
            }
            has_timeouts || poll_scaled_delay(context, Timer::Collection, *quorum_at, delay)
        });
        complete.into_iter().map(|(subject, _)| subject).collect()
    }
}

impl Collector {
    /// Starts to track `position`, which `committee` decides.
    pub fn open_position(&mut self, context: &Context, position: Position, committee: &Arc<Committee>) {
        if !self.collections.contains_key(&position) {
            let queued_heights = self.collections.range(..position).filter(|(lower, collection)| {
                matches!(lower, Position::Height(_)) && !collection.targets.has_outcome()
            });
            let collection = Collection {
                committee: committee.clone(),
                own_index: committee.find_member(&context.own_keys),
                targets: self.create_targets(context, position, committee),
                pool: Pool::default(),
                recipients: Recipients::new(
                    context.now < self.redundant_until || matches!(position, Position::Entry(_)),
                ),
                has_claimed: false,
                is_queued: queued_heights.count() >= MIN_QUEUED_HEIGHT_COUNT,
                announcement: None,
            };
            self.collections.insert(position, collection);
        }
    }

    /// Forgets the positions that are no longer open. The highest even height among them chooses the leader (C6).
    pub fn close_positions(&mut self, context: &mut Context, is_open: impl Fn(&Position) -> bool) {
        let closed: Vec<_> = self.collections.extract_if(.., |position, _| !is_open(position)).collect();
        for (position, collection) in &closed {
            if let Position::Height(height) = *position
                && is_announcement_height(height)
                && context.config.collector_count < collection.committee.get_size().into()
                && collection.is_first_in_region(context)
            {
                let peers = [&context.admitted_peers[..], &[context.own_peer]].concat();
                context.send_message(peers, AgreementMessage::Deputy { height });
            }
        }
        let Some((Position::Height(height), collection)) = closed
            .into_iter()
            .filter(
                |(position, _)| matches!(position, Position::Height(height) if height.0.is_multiple_of(2)),
            )
            .last()
        else {
            return;
        };
        self.quarantine.retain(|_, until| context.now < *until);
        let measured = collection.is_collecting().then(|| collection.measure_claim(context));
        if self.leadership.close_height(context, height, &collection.committee, &collection.targets, measured)
        {
            for (position, collection) in &mut self.collections {
                collection
                    .targets
                    .set_leader(self.leadership.find_leader_index(*position, &collection.committee));
            }
        }
    }

    /// Reduces or restores the targets of `position` (C9). Returns whether this validator has become one.
    pub fn set_reduced(&mut self, context: &mut Context, position: Position, is_reduced: bool) -> bool {
        let Some(collection) = self.collections.get_mut(&position) else { return false };
        let was_collecting = collection.is_collecting();
        if collection.targets.set_reduced(is_reduced) {
            context.trigger_timer(Timer::Collection);
        }
        collection.is_collecting() && !was_collecting
    }

    /// Returns the targets of `position` in the order in which this validator relies on their outcomes: the leader, and
    /// then by distance. An empty list asks for the outcomes of all (C11).
    pub fn list_sources(&self, context: &Context, position: Position) -> Vec<u16> {
        let Some(Collection { committee, targets, .. }) =
            self.collections.get(&position).filter(|collection| !collection.recipients.is_redundant())
        else {
            return Vec::new();
        };
        let mut sources: Vec<u16> = targets.iterate_targets().take(MAX_SOURCE_COUNT).collect();
        sources[1..].sort_by_cached_key(|index| {
            context.find_base_round_trip(&committee.get_peer(*index)).unwrap_or(Duration::MAX)
        });
        sources
    }

    pub fn record_sources(&mut self, position: Position, sender: u16, sources: Vec<u16>) {
        if let Some(collection) = self.collections.get_mut(&position) {
            collection.recipients.record_sources(sender, sources);
        }
    }

    /// Ends the selection of sources at `position`, and completes the newest broadcast (C11).
    pub fn include_all_members(&mut self, context: &mut Context, position: Position) {
        if let Some(collection) = self.collections.get_mut(&position)
            && let Some((peers, message)) = collection.recipients.include_all_members()
        {
            context.send_message(peers, message);
        }
    }

    pub fn retain_sharings(&mut self, live_sharings: &[Hash]) {
        self.share_keys.retain(|root, _| live_sharings.contains(root));
    }

    /// Gives quarantined members another chance. A stall has no latency to protect.
    pub fn clear_quarantine(&mut self) {
        self.quarantine.clear();
    }

    pub fn get_leader_change_count(&self) -> u64 {
        self.leadership.get_change_count()
    }

    /// Returns whether this validator collects for some position that has signatures.
    pub fn is_collecting(&self) -> bool {
        self.collections
            .values()
            .any(|collection| collection.is_collecting() && collection.pool.count_senders() > 0)
    }

    /// Returns the member indices of the targets of `position` (C1).
    pub fn list_targets(&self, context: &Context, position: Position, committee: &Committee) -> Vec<u16> {
        match self.collections.get(&position) {
            Some(collection) => collection.targets.iterate_targets().collect(),
            None => self.create_targets(context, position, committee).iterate_targets().collect(),
        }
    }

    /// Like [`Self::list_targets`], but starts with the leader even after a backlog has relieved it (C9).
    pub fn list_collectors(&self, context: &Context, position: Position, committee: &Committee) -> Vec<u16> {
        let mut indices = self.list_targets(context, position, committee);
        if let Some(collection) = self.collections.get(&position) {
            indices.retain(|index| *index != collection.targets.get_leader());
            indices.insert(0, collection.targets.get_leader());
        }
        indices
    }

    /// Makes member `index` a target of `position`, and its leader (C5).
    pub fn set_proposer(&mut self, context: &mut Context, position: Position, index: u16) {
        if self
            .collections
            .get_mut(&position)
            .is_some_and(|collection| collection.targets.set_proposer(index))
        {
            context.trigger_timer(Timer::Collection);
        }
    }

    pub fn add_signature(
        &mut self,
        context: &mut Context,
        sender: u16,
        subject: Subject,
        signature: MemberSignature,
    ) {
        if let Some(collection) = self.collections.get_mut(&subject.get_position())
            && !self.quarantine.contains_key(&collection.committee.get_peer(sender))
        {
            prepare_combination(
                &mut self.interpolator,
                collection.pool.add_signature(subject, sender, signature),
            );
            if collection.pool.count_senders() >= collection.committee.get_quorum() {
                context.trigger_timer(Timer::Collection);
            }
        }
    }

    pub fn record_claim(&mut self, position: Position, sender: u16, claim: LeaderClaim) {
        if let Some(collection) = self.collections.get_mut(&position) {
            collection.targets.record_claim(sender, claim);
        }
    }

    /// As a joiner, follows `sender` if its `claim` is to be the leader (C6).
    pub fn follow_leader(&mut self, sender: PeerId, claim: LeaderClaim) {
        if claim.is_leader {
            self.leadership.set_leader(sender, claim);
        }
    }

    pub fn record_regional_collector(&mut self, sender: PeerId, height: Height, final_height: Height) {
        self.regional_collectors.record_announcement(sender, height, final_height);
    }

    pub fn handle_backup(
        &mut self,
        context: &mut Context,
        position: Position,
        sender: u16,
        draw: u32,
        ticket: Ticket,
    ) {
        if let Some(Collection { committee, targets, .. }) = self.collections.get_mut(&position) {
            targets.add_ticket(sender, draw, ticket);
            targets.accept_backups(context, committee);
        }
    }

    /// Takes part in the draw of `attempt`, if it has one, and announces a winning ticket (C8). Adds the reserves
    /// if they are due (C13). Returns whether this validator has become a backup or a reserve.
    pub fn start_attempt(
        &mut self,
        context: &mut Context,
        position: Position,
        attempt: u32,
        create_ticket: impl FnOnce(&Claim) -> Ticket,
    ) -> bool {
        let Some(collection) = self.collections.get_mut(&position) else { return false };
        let is_urgent = matches!(position, Position::Height(_)) && !is_overloaded(context);
        if is_urgent {
            self.redundant_until = context.now + REDUNDANCY_DURATION;
        }
        let was_collecting = collection.is_collecting();
        if attempt >= if is_urgent { RESERVE_ATTEMPT } else { LATE_RESERVE_ATTEMPT } {
            collection.targets.add_reserves(&collection.committee);
            context.trigger_timer(Timer::Collection);
        }
        let is_new_reserve = collection.is_collecting() && !was_collecting;
        // A member that missed the ticket would never sign this backup's variant (C4).
        if let Some(announcement) = &collection.announcement {
            context.send_message(collection.committee.iterate_peers(), announcement.clone());
        }
        let Some(draw) = collection.targets.start_draw(attempt) else { return is_new_reserve };
        let Collection { committee, targets, own_index, announcement, .. } = collection;
        targets.accept_backups(context, committee);
        if own_index.is_none_or(|index| targets.find_rank(index).is_some()) {
            return is_new_reserve;
        }
        let ticket = create_ticket(&Claim::Backup { committee_root: committee.get_root(), position, draw });
        let has_won = ticket.compute_rank(committee.get_size()) < context.config.backup_count;
        if has_won {
            let message = announcement.insert(AgreementMessage::Backup { position, draw, ticket });
            context.send_message(committee.iterate_peers(), message.clone());
        }
        has_won || is_new_reserve
    }

    /// Sends `peer` this validator's ticket again. Returns whether this validator collects for `position`.
    pub fn repeat_announcement(&self, context: &mut Context, position: Position, peer: PeerId) -> bool {
        let Some(collection) = self.collections.get(&position) else { return false };
        if let Some(announcement) = &collection.announcement {
            context.send_message([peer], announcement.clone());
        }
        collection.is_collecting()
    }

    /// As a collector, sends the first result of a step to everyone who needs it, targets first (C3).
    pub fn broadcast_outcome(&mut self, context: &mut Context, outcome: Outcome, hint: Option<Box<Hint>>) {
        let Some(collection) = self.collections.get_mut(&outcome.get_position()) else { return };
        if !collection.is_collecting() {
            return;
        }
        let is_final = match &outcome {
            Outcome::Certificate(WireCertificate(certificate)) => certificate.receipt.is_some(),
            Outcome::Quorum(quorum) => quorum.get_decision().is_some(),
        };
        // Every later outcome repeats a claim, so that one lost packet does not leave a member with another leader.
        let claim =
            self.leadership.build_claim(context, collection.measure_claim(context), collection.has_claimed);
        let Collection { committee, targets, own_index, has_claimed, recipients, .. } = collection;
        // Members close a position at its first final outcome, so most would miss a new claim.
        let claim = if is_final && !*has_claimed { None } else { claim };
        if let (Some(index), Some(claim)) = (*own_index, claim) {
            *has_claimed = true;
            targets.record_claim(index, claim);
        }
        let target_indices: Vec<u16> = targets.iterate_targets().collect();
        let mut peers: Vec<PeerId> = target_indices.iter().map(|index| committee.get_peer(*index)).collect();
        peers.retain(|peer| *peer != context.own_peer);
        let mut omitted_peers = Vec::new();
        // Each collector starts at another peer, so that the first copy reaches everyone early.
        let (lower, higher) = context
            .admitted_peers
            .split_at(context.admitted_peers.partition_point(|peer| *peer < context.own_peer));
        for peer in higher.iter().chain(lower) {
            let member = committee.find_index(peer);
            if member.map_or(is_final, |index| !target_indices.contains(&index)) {
                let is_source = claim.is_some()
                    || own_index.is_some_and(|index| recipients.is_source(index, member, &target_indices));
                if is_source { peers.push(*peer) } else { omitted_peers.push(*peer) }
            }
        }
        let message = AgreementMessage::Outcome { outcome, hint, claim };
        recipients.record_broadcast(omitted_peers, message.clone());
        context.send_message(peers, message);
    }

    /// Records that a step of `position` has its first outcome.
    pub fn record_outcome(&mut self, position: Position) {
        if let Some(collection) = self.collections.get_mut(&position) {
            collection.targets.record_outcome();
        }
    }

    /// Returns the next result that the signatures complete.
    pub fn poll_outcome(
        &mut self,
        context: &mut Context,
        progress: &impl Progress,
    ) -> Option<(VerifiedOutcome, Option<Box<Hint>>)> {
        for collection in self.collections.values_mut().filter(|collection| collection.is_collecting()) {
            for subject in collection.poll_due_subjects(context, progress) {
                let Some(group) = collection.pool.iterate_groups().find(|group| group.subject == subject)
                else {
                    continue;
                };
                let (signatures, committee) = (&group.signatures, &collection.committee);
                let (result, invalid_senders) = combine_outcome(
                    context,
                    progress,
                    subject,
                    signatures,
                    committee,
                    &mut self.share_keys,
                    &mut self.interpolator,
                )
                .unwrap_or_default();
                for index in invalid_senders {
                    collection.pool.remove_sender(index);
                    let until = context.now + QUARANTINE_DURATION;
                    if self.quarantine.insert(collection.committee.get_peer(index), until).is_none() {
                        context.report_event(Event::Quarantined { index });
                    }
                }
                if let Some((VerifiedOutcome::Quorum(quorum), _)) = &result {
                    // Where a proposer leads, a vote quorum says nothing about the leader.
                    collection.has_claimed |=
                        quorum.get_vote().is_some() && !collection.targets.has_proposer();
                }
                if result.is_some() {
                    return result;
                }
            }
        }
        None
    }

    fn create_targets(&self, context: &Context, position: Position, committee: &Committee) -> Targets {
        let mut targets = Targets::new(position, committee, context.config.collector_count);
        targets.set_leader(self.leadership.find_leader_index(position, committee));
        if let Position::Height(height) = position {
            targets.set_regional_collectors(
                self.regional_collectors
                    .iterate_regional_collectors(height)
                    .filter_map(|peer| committee.find_index(peer))
                    .collect(),
            );
        }
        targets
    }
}

fn get_timeout_value(subject: &Subject) -> Option<&Value> {
    match subject {
        Subject::Statement(Statement::Timeout { value, .. }) => Some(value),
        _ => None,
    }
}

/// Returns `None` if the sharing of `subject` is unknown.
fn combine_outcome(
    context: &mut Context,
    progress: &impl Progress,
    subject: Subject,
    signatures: &[(u16, MemberSignature)],
    committee: &Committee,
    share_keys: &mut BTreeMap<Hash, BTreeMap<u16, PublicKey>>,
    interpolator: &mut Interpolator,
) -> Option<Combined<VerifiedOutcome>> {
    let sharing_keys = match subject.get_sharing() {
        Some(root) => Some((progress.find_sharing(root)?, root)),
        None => None,
    };
    let genesis = context.genesis.clone();
    let signers = match &subject {
        Subject::Statement(statement) => genesis.select_signers(statement, committee),
        _ => committee,
    };
    let keys = sharing_keys.as_ref().map_or(Keys::Votes(signers), |((anchor, sharing), root)| Keys::Shares {
        group_key: anchor.get_group_key(),
        sharing,
        share_keys: share_keys.entry(*root).or_default(),
        interpolator,
    });
    let creates_hint = committee.get_size() >= context.config.min_hinted_committee_size;
    let (hasher, rng) = context.get_hasher_and_rng();
    let (combined, invalid_senders) =
        combine_subject(hasher, rng, subject, signatures, committee, keys, creates_hint);
    let build_outcome = |(combined, hint)| match combined {
        CombinedSubject::Quorum(quorum) => (VerifiedOutcome::Quorum(quorum), hint),
        CombinedSubject::Certificate(certificate) => (VerifiedOutcome::Certificate(certificate), hint),
    };
    Some((combined.map(build_outcome), invalid_senders))
}

#[cfg(test)]
mod tests;
