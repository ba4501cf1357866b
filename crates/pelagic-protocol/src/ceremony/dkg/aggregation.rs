//! The aggregated check of a ceremony in which every receiver has registered (K11).
//!
//! ```text
//! dealers -- excerpts --> receivers <-- aggregate -- aggregator -- the sum of all acknowledgements --> members
//!    `--------------------- dealings ----------------^
//! ```
//!
//! Only the aggregator and the archives download dealings. After any failure the session drops this, and continues with
//! K3 to K5 on the same dealings.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pelagic_crypto::random::RandomGenerator;
use pelagic_dkg::{Dealing, DealingExcerpt};
use pelagic_safety::{AggregateAcknowledgement, Signer};
use pelagic_types::aggregate::Aggregate;
use pelagic_types::bytes::{Bytes, Hash, encode_value};
use pelagic_types::combiner::{Combiner, Keys};
use pelagic_types::completion::CeremonyParameters;
use pelagic_types::entry::Draft;
use pelagic_types::identifiers::{Height, PeerId};
use pelagic_types::message::{AggregationStep, Contribution, MemberSignature, Request};
use pelagic_types::misbehavior::Misbehavior;
use pelagic_types::report::{CeremonyKind, Phase};
use pelagic_types::statement::Claim;

use super::item_store::ItemStore;
use super::jobs::{SessionResult, spawn_session_job};
use super::receiver::find_receiver_key;
use super::registry::compute_window;
use super::window::{Timestamp, compute_max_open_delay};
use crate::ceremony::reconfiguration::compute_endorsement_delay;
use crate::context::Context;
use crate::io::{CeremonyStep, Event};
use crate::sync::{Download, Downloader};

/// A handoff spends at most its remaining lead over this, and this time, before it falls back.
const HANDOFF_LIMITS: (u32, Duration) = (5, Duration::from_secs(150));
/// A member awaits a refresh, so that spends at most the least time, and this many paced broadcasts for the aggregator's
/// root and sum.
const REFRESH_BROADCAST_COUNT: u32 = 2;
/// It makes no attempt below the least time over this.
const MIN_REFRESH_DIVISOR: u32 = 2;
/// The genesis has no deadline, and spends this multiple of the least time.
const GENESIS_MULTIPLE: u32 = 4;
/// The least time is `aggregation_delay`, and as much again for each this many members.
const MEMBERS_PER_DELAY: u32 = 256;

/// With every acknowledgement, it grows by this many `D`.
const EXTENSION_DELAY_COUNT: u32 = 2;

/// The result of a job, which is `None` after a failure.
pub(crate) enum AggregationResult {
    Derived(Aggregate),
    Checked(AggregateAcknowledgement),
    Combined(Bytes<48>),
    /// The sum of the acknowledgements is valid.
    Verified,
}

pub(super) struct Aggregation {
    parameters: Arc<CeremonyParameters>,
    /// Those whose dealings are combined, ascending.
    dealers: Vec<u16>,
    aggregator: PeerId,
    /// Whether this validator combines the dealings itself. An archive does, so it acknowledges only a transcript that
    /// `verify-transcript` accepts.
    derives_aggregate: bool,
    /// When the Open became due here.
    due_at: Option<Timestamp>,
    /// The first pass, and the time from it to the fallback.
    deadline: Option<(Timestamp, Duration)>,
    has_failed: bool,
    is_busy: bool,
    /// By dealer.
    excerpts: BTreeMap<u16, DealingExcerpt>,
    /// The first `transcript_root` that the aggregator has announced.
    root: Option<Hash>,
    /// With its own `transcript_root`.
    aggregate: Option<(Hash, Aggregate)>,
    own_acknowledgement: Option<AggregateAcknowledgement>,
    /// By receiver, at the aggregator.
    acknowledgements: BTreeMap<u16, Bytes<96>>,
    /// Their sum, and whether it has been verified.
    sum: Option<(Bytes<48>, bool)>,
}

/// Returns the time after which the ceremony falls back, or `None` if it cannot spare enough for an attempt. A reshare
/// spends only what its Open, which was due at `due_at`, has left of its waits. So P8's bound does not grow.
fn compute_timeout(
    context: &Context,
    parameters: &CeremonyParameters,
    due_at: Option<Timestamp>,
    next_height: Height,
) -> Option<Duration> {
    let (header, schedule) = (&parameters.open.header, &context.genesis.schedule);
    let member_count = u32::from(parameters.dealers.get_size().max(parameters.receivers.get_size()));
    let min_timeout =
        context.config.aggregation_delay * (MEMBERS_PER_DELAY + member_count) / MEMBERS_PER_DELAY;
    let Some(epoch) = header.ceremony.log.get_epoch() else {
        return Some(compute_window(context, header).max(min_timeout * GENESIS_MULTIPLE));
    };
    let open_delay = due_at.map_or(Duration::ZERO, |time| time.compute_elapsed(context, next_height));
    if header.kind == CeremonyKind::Refresh {
        let max_delay = compute_max_open_delay(compute_window(context, header)).max(min_timeout);
        let max_timeout = min_timeout + context.get_broadcast_duration() * REFRESH_BROADCAST_COUNT;
        return Some(max_delay.saturating_sub(open_delay).min(max_timeout))
            .filter(|timeout| *timeout >= min_timeout / MIN_REFRESH_DIVISOR);
    }
    let height_count = (schedule.compute_deadlines(epoch).carry_over - next_height.0).0;
    let remaining = schedule.round_interval.saturating_mul(u32::try_from(height_count).unwrap_or(u32::MAX));
    let unused_delay = compute_max_open_delay(schedule.phase_window).saturating_sub(open_delay);
    Some(unused_delay.min(remaining / HANDOFF_LIMITS.0))
        .filter(|timeout| *timeout >= min_timeout)
        .map(|timeout| timeout.min(HANDOFF_LIMITS.1.max(min_timeout)))
}

impl Aggregation {
    /// Returns `None` if the ceremony does not aggregate.
    pub fn new(
        context: &Context,
        parameters: Arc<CeremonyParameters>,
        has_archive: bool,
        due_at: Option<Timestamp>,
    ) -> Option<Self> {
        let is_worthwhile = parameters.receivers.get_size() >= context.config.min_aggregated_committee_size;
        let dealers = parameters.list_aggregated_dealers().filter(|_| is_worthwhile)?;
        let offset = usize::from(u16::from_be_bytes([parameters.open_hash.0[0], parameters.open_hash.0[1]]));
        let aggregator = parameters.dealers.get_peer(dealers[offset % dealers.len()]);
        Some(Self {
            aggregator,
            derives_aggregate: has_archive || aggregator == context.own_peer,
            parameters,
            dealers,
            due_at,
            deadline: None,
            has_failed: false,
            is_busy: false,
            excerpts: BTreeMap::new(),
            root: None,
            aggregate: None,
            own_acknowledgement: None,
            acknowledgements: BTreeMap::new(),
            sum: None,
        })
    }

    pub fn get_aggregator(&self) -> PeerId {
        self.aggregator
    }

    /// Returns whether the lead had time for an attempt.
    pub fn has_started(&self) -> bool {
        self.deadline.is_some()
    }

    pub fn get_phase(&self) -> Phase {
        match (self.root, self.sum) {
            (None, _) => Phase::Deal,
            (Some(_), None) => Phase::Respond,
            (Some(_), Some(_)) => Phase::Derive,
        }
    }

    /// Returns the dealers whose dealings this validator downloads.
    pub fn list_required_dealers(&self) -> &[u16] {
        if self.derives_aggregate { &self.dealers } else { &[] }
    }

    /// Takes in the `step` of a participant's contribution, which is `None` if that has fallen back.
    pub fn handle_step(&mut self, context: &Context, sender: PeerId, step: Option<&AggregationStep>) {
        let (dealer, receiver) =
            (self.parameters.dealers.find_index(&sender), self.parameters.receivers.find_index(&sender));
        let Some(&AggregationStep { excerpt, root, acknowledgement, acknowledgements }) = step else {
            self.has_failed |= dealer.or(receiver).is_some();
            return;
        };
        if let Some(excerpt) = excerpt.filter(|excerpt| Some(excerpt.sub_share.dealer) == dealer)
            && self.dealers.binary_search(&excerpt.sub_share.dealer).is_ok()
        {
            self.excerpts.entry(excerpt.sub_share.dealer).or_insert(excerpt);
        }
        if sender == self.aggregator {
            self.root = self.root.or(root);
            self.sum = self.sum.or(acknowledgements.map(|sum| (sum, false)));
        }
        if let Some((receiver, signature)) = receiver.zip(acknowledgement)
            && self.aggregator == context.own_peer
        {
            self.acknowledgements.entry(receiver).or_insert(signature);
        }
    }

    pub fn handle_response(&mut self, root: Hash, payload: &[u8]) -> Result<(), Misbehavior> {
        if self.root == Some(root) && self.aggregate.is_none() {
            let member_count = self.parameters.dealers.get_size().max(self.parameters.receivers.get_size());
            Misbehavior::check_count("aggregate", payload.len(), Aggregate::compute_max_size(member_count))?;
            let aggregate: Aggregate = borsh::from_slice(payload)?;
            if aggregate.compute_root(&self.parameters) != Some(root) {
                return Err(Misbehavior::MismatchedResponse(Request::Aggregate(root)));
            }
            self.aggregate = Some((root, aggregate));
        }
        Ok(())
    }

    pub fn encode_aggregate(&self, root: &Hash) -> Option<Vec<u8>> {
        self.aggregate
            .as_ref()
            .filter(|(other, _)| other == root)
            .map(|(_, aggregate)| encode_value(aggregate))
    }

    /// Returns what this validator has to tell `peer`, apart from its excerpt, and sends its acknowledgement again (K9).
    pub fn repeat_step(&self, context: &Context, signer: &mut Signer, peer: PeerId) -> AggregationStep {
        if let Some(acknowledgement) = self.own_acknowledgement.as_ref().filter(|_| peer == self.aggregator) {
            signer.request_aggregate_acknowledgement(acknowledgement, peer);
        }
        if self.aggregator == context.own_peer {
            self.describe_progress()
        } else {
            AggregationStep::default()
        }
    }

    /// Returns the draft of the Activate, once every receiver has acknowledged the aggregate.
    pub fn build_draft(&self) -> Option<Draft> {
        let (acknowledgements, _) = self.sum.filter(|_| self.has_verified_sum())?;
        Some(Draft::Aggregate { aggregate: self.aggregate.clone()?.1, acknowledgements })
    }

    pub fn handle_result(
        &mut self,
        context: &mut Context,
        signer: &mut Signer,
        result: Option<AggregationResult>,
    ) {
        self.is_busy = false;
        match result {
            None => self.has_failed = true,
            Some(AggregationResult::Derived(aggregate)) => {
                let root = aggregate.compute_root(&self.parameters);
                self.aggregate = root.map(|root| (root, aggregate));
                if self.aggregator == context.own_peer {
                    self.root = root;
                    self.announce_progress(context);
                }
            }
            Some(AggregationResult::Checked(acknowledgement)) => {
                signer.request_aggregate_acknowledgement(&acknowledgement, self.aggregator);
                self.own_acknowledgement = Some(acknowledgement);
            }
            Some(AggregationResult::Combined(sum)) => {
                self.sum = Some((sum, true));
                context.report_event(Event::CeremonyStep(CeremonyStep::Aggregated));
                self.announce_progress(context);
            }
            Some(AggregationResult::Verified) => self.sum = self.sum.map(|(sum, _)| (sum, true)),
        }
    }

    /// Starts the download and the job that are due. Returns `false` if the ceremony must fall back.
    pub fn advance_steps(
        &mut self,
        context: &mut Context,
        signer: &Signer,
        downloader: &mut Downloader,
        items: &ItemStore,
        next_height: Height,
    ) -> bool {
        self.deadline = self.deadline.or_else(|| {
            Some((
                Timestamp::new(context, next_height),
                compute_timeout(context, &self.parameters, self.due_at, next_height)?,
            ))
        });
        // A fallback would be wasted while a valid draft gets its endorsements.
        let extension =
            compute_endorsement_delay(context) * EXTENSION_DELAY_COUNT * self.has_verified_sum().into();
        if self.has_failed
            || self.lacks_own_share(context, signer)
            || self
                .deadline
                .is_none_or(|(start, timeout)| start.poll_elapsed(context, next_height, timeout + extension))
        {
            return false;
        }
        match (self.root, &self.aggregate) {
            _ if self.is_busy => true,
            (_, None) if self.derives_aggregate => self.derive_aggregate(context, items),
            (None, _) => true,
            (Some(root), Some((own_root, _))) if root != *own_root => false,
            (Some(root), None) => {
                downloader.require_item(Download::from_announcement(
                    context,
                    Request::Aggregate(root),
                    self.aggregator,
                ));
                true
            }
            (Some(root), Some(_)) => match self.parameters.receivers.find_member(&context.own_keys) {
                Some(receiver) if self.own_acknowledgement.is_none() && self.sum.is_none() => {
                    self.check_aggregate(context, signer, receiver)
                }
                _ => {
                    self.check_sum(context, root);
                    true
                }
            },
        }
    }

    /// Returns the sender of each message that this validator awaits.
    pub fn list_missing_senders(&self, context: &Context) -> Vec<PeerId> {
        let CeremonyParameters { dealers, receivers, .. } = &*self.parameters;
        let is_receiver = receivers.find_member(&context.own_keys).is_some();
        let silent_dealers =
            self.dealers.iter().filter(|dealer| is_receiver && !self.excerpts.contains_key(dealer));
        let mut senders = Vec::from_iter(silent_dealers.map(|dealer| dealers.get_peer(*dealer)));
        if self.sum.is_some() {
            return Vec::new();
        } else if self.aggregator != context.own_peer {
            senders.push(self.aggregator);
        } else if self.root.is_some() {
            let silent_receivers =
                (0..receivers.get_size()).filter(|index| !self.acknowledgements.contains_key(index));
            senders.extend(silent_receivers.map(|receiver| receivers.get_peer(receiver)));
        }
        senders
    }

    /// Returns whether the aggregate needs a dealing of this validator, which has no share to deal.
    fn lacks_own_share(&self, context: &Context, signer: &Signer) -> bool {
        let (header, own_index) =
            (&self.parameters.open.header, self.parameters.dealers.find_member(&context.own_keys));
        header.kind != CeremonyKind::Genesis
            && own_index.is_some_and(|index| self.dealers.binary_search(&index).is_ok())
            && signer.get_keys().find_dealer_key(header).is_none()
    }

    /// Combines the dealings once all are verified. Returns `false` if one is invalid.
    fn derive_aggregate(&mut self, context: &mut Context, items: &ItemStore) -> bool {
        let dealings: Option<Vec<Arc<Dealing>>> =
            self.dealers.iter().map(|dealer| items.find_announced_dealing(*dealer).cloned()).collect();
        if let Some(dealings) = dealings {
            self.spawn_job(context, move |parameters, _| {
                let dealings = Vec::from_iter(dealings.iter().map(Arc::as_ref));
                Aggregate::from_dealings(parameters, &dealings).ok().map(AggregationResult::Derived)
            });
        }
        !self.dealers.iter().any(|dealer| {
            items
                .get_announcement(*dealer)
                .dealing
                .is_some_and(|hash| items.is_dealing_invalid(*dealer, &hash))
        })
    }

    /// Checks the share of `receiver` once all excerpts have arrived. Returns `false` if it lacks the key.
    fn check_aggregate(&mut self, context: &mut Context, signer: &Signer, receiver: u16) -> bool {
        let Some(key) = find_receiver_key(signer, &self.parameters, receiver) else { return false };
        if let Some((_, aggregate)) =
            self.aggregate.clone().filter(|_| self.excerpts.len() == self.dealers.len())
        {
            let excerpts = Vec::from_iter(self.excerpts.values().copied());
            self.spawn_job(context, move |parameters, rng| {
                key.check_aggregate(parameters, receiver, &aggregate, &excerpts, rng)
                    .map(AggregationResult::Checked)
            });
        }
        true
    }

    /// Verifies the sum that the aggregator has announced, or builds it from all acknowledgements.
    fn check_sum(&mut self, context: &mut Context, transcript_root: Hash) {
        match self.sum {
            Some((sum, false)) => self.spawn_job(context, move |parameters, _| {
                parameters
                    .verify_aggregate_acknowledgements(transcript_root, sum)
                    .then_some(AggregationResult::Verified)
            }),
            None if self.acknowledgements.len() == self.parameters.receivers.get_members().len() => {
                let signatures = self.acknowledgements.iter();
                let signatures = Vec::from_iter(
                    signatures
                        .map(|(receiver, &point)| (*receiver, MemberSignature { point, share_key: None })),
                );
                self.spawn_job(context, move |parameters, rng| {
                    let message =
                        Claim::Aggregate { transcript_root }.hash_to_curve(&parameters.genesis_hash);
                    let keys = Keys::Votes(&parameters.receivers);
                    let (combination, _) =
                        Combiner { keys, message, creates_hint: false, rng }.combine_signatures(&signatures);
                    let sum = combination?.signature;
                    parameters
                        .verify_aggregate_acknowledgements(transcript_root, sum)
                        .then_some(AggregationResult::Combined(sum))
                });
            }
            Some((_, true)) | None => {}
        }
    }

    fn has_verified_sum(&self) -> bool {
        self.sum.is_some_and(|(_, is_verified)| is_verified)
    }

    fn spawn_job(
        &mut self,
        context: &mut Context,
        task: impl FnOnce(&CeremonyParameters, &mut RandomGenerator) -> Option<AggregationResult> + Send + 'static,
    ) {
        self.is_busy = true;
        spawn_session_job(context, &self.parameters, |parameters, rng| {
            SessionResult::Aggregated(task(parameters, rng))
        });
    }

    fn describe_progress(&self) -> AggregationStep {
        AggregationStep {
            root: self.root,
            acknowledgements: self.sum.map(|(sum, _)| sum),
            ..AggregationStep::default()
        }
    }

    fn announce_progress(&self, context: &mut Context) {
        let aggregation = Some(Box::new(self.describe_progress()));
        let contribution =
            Contribution { ceremony: self.parameters.get_id(), aggregation, ..Contribution::default() };
        context.send_paced(context.admitted_peers.to_vec(), contribution);
    }
}
