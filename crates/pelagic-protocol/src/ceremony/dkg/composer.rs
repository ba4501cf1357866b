//! Composes a proposer's first draft of a divided ceremony from its own parts and its peers' (K12).
//!
//! The peers' parts are unverified. If they yield no endorsed draft, the proposer downloads every completion.

use std::time::Duration;

use pelagic_safety::list_skipping_members;
use pelagic_types::bundle_part::{BundleDigests, BundlePart, PART_COUNT};
use pelagic_types::completion::CeremonyParameters;
use pelagic_types::entry::{CompleteDealing, ReceiverKey};
use pelagic_types::identifiers::PeerId;
use pelagic_types::message::Request;
use pelagic_types::misbehavior::Misbehavior;

use super::board::Board;
use crate::ceremony::reconfiguration::compute_endorsement_delay;
use crate::context::Context;
use crate::sync::{Download, Downloader, Priority};
use crate::timer::Timer;

/// A proposer waits this many `D` for its peers' parts.
const REQUEST_DELAY_COUNT: u32 = 2;
/// Members with more parts are ready later. So the skipped parts wait for the own time to readiness over the first
/// number, and for at most the second number of `D`.
const FALLBACK_DELAY: (u32, u32) = (2, 8);

#[derive(Default)]
pub(super) struct Composer {
    started_at: Option<Duration>,
    /// The earliest time at which the skipped parts are downloaded. It is set at readiness.
    fallback_at: Option<Duration>,
    /// When the peers were first asked.
    requested_at: Option<Duration>,
    received: [Option<BundlePart>; PART_COUNT],
    /// The names and the digests of the draft.
    composed: Option<(Vec<CompleteDealing>, Vec<BundleDigests>)>,
    has_failed: bool,
    /// Whether the last pass has lacked the skipped parts. That ends if the proposer repeats an endorsed draft instead.
    needs_all: bool,
}

/// Returns a member that has registered, and does not skip `part`.
fn sample_holder(context: &mut Context, parameters: &CeremonyParameters, part: usize) -> Option<PeerId> {
    let skipping = &list_skipping_members(parameters)[part];
    let registered = parameters.receivers.iterate_peers().zip(&parameters.open.keys);
    let holders = registered.filter_map(|(peer, key)| {
        let dealer = parameters.dealers.find_index(&peer)?;
        (matches!(key, ReceiverKey::Fresh(_)) && !skipping.contains(&dealer)).then_some(peer)
    });
    context.sample_peers(holders, 1).pop()
}

impl Composer {
    pub fn get_composed(&self) -> Option<&(Vec<CompleteDealing>, Vec<BundleDigests>)> {
        self.composed.as_ref().filter(|_| !self.has_failed)
    }

    /// Records that this pass lacks the skipped parts, since the peers' have yielded no draft or one with an objection.
    pub fn record_failure(&mut self) {
        (self.has_failed, self.needs_all) = (true, true);
    }

    /// Records a failure if the peers' parts are overdue. Call it in each pass in which the proposer lacks a draft.
    pub fn poll_timeout(&mut self, context: &mut Context) {
        let delay = compute_endorsement_delay(context) * REQUEST_DELAY_COUNT;
        let requested_at = self.requested_at.filter(|_| self.composed.is_none());
        let due_at = requested_at.and_then(|time| self.fallback_at.max(Some(time + delay)));
        if self.has_failed {
            self.record_failure();
        } else if due_at.is_some_and(|time| context.poll_deadline(Timer::Control, time)) {
            self.record_failure();
            context.schedule_control();
        }
    }

    pub fn handle_response(
        &mut self,
        parameters: &CeremonyParameters,
        part: u8,
        payload: &[u8],
    ) -> Result<(), Misbehavior> {
        let member_count = parameters.dealers.get_size().max(parameters.receivers.get_size());
        Misbehavior::check_count("bundle part", payload.len(), BundlePart::compute_max_size(member_count))?;
        let received: BundlePart = borsh::from_slice(payload)?;
        if !received.dealings.is_sorted_by(|left, right| left.dealer < right.dealer)
            || received.dealings.iter().any(|named| parameters.find_part(named.dealer) != usize::from(part))
        {
            return Err(Misbehavior::MismatchedResponse(Request::BundlePart {
                ceremony: parameters.get_id(),
                part,
            }));
        }
        if let Some(slot) = self.received.get_mut(usize::from(part)) {
            slot.get_or_insert(received);
        }
        Ok(())
    }

    /// Records that the parts which this validator does not skip are verified.
    pub fn record_readiness(&mut self, context: &Context) {
        let duration = context.now - self.started_at.unwrap_or(context.now);
        let delay = (duration / FALLBACK_DELAY.0).min(compute_endorsement_delay(context) * FALLBACK_DELAY.1);
        self.fallback_at.get_or_insert(context.now + delay);
    }

    /// Returns whether the skipped parts must be downloaded.
    pub fn poll_fallback(&mut self, context: &mut Context) -> bool {
        self.started_at.get_or_insert(context.now);
        std::mem::take(&mut self.needs_all)
            && self.fallback_at.is_some_and(|time| context.poll_deadline(Timer::Control, time))
    }

    /// Requests the parts of which the `selected` dealings lack a completion here, and composes the draft. The peers
    /// may have selected other dealers, so the own parts make up the difference from `q`.
    pub fn compose_draft(
        &mut self,
        context: &mut Context,
        downloader: &mut Downloader,
        board: &mut Board,
        selected: &[CompleteDealing],
        is_qualified: impl Fn(u16) -> bool,
    ) {
        let parameters = board.items.get_parameters().clone();
        let mut is_foreign = [false; PART_COUNT];
        for named in selected.iter().filter(|named| board.items.find_complete(named).is_none()) {
            is_foreign[parameters.find_part(named.dealer)] = true;
        }
        if self.has_failed || self.composed.is_some() || !is_foreign.contains(&true) {
            return;
        }
        self.requested_at.get_or_insert(context.now);
        let (mut names, mut has_all) = (Vec::new(), true);
        for (part, received) in self.received.iter_mut().enumerate().filter(|(part, _)| is_foreign[*part]) {
            received.take_if(|received| !received.dealings.iter().all(|named| is_qualified(named.dealer)));
            names.extend(received.iter().flat_map(|received| &received.dealings));
            if received.is_none() {
                let request = Request::BundlePart { ceremony: parameters.get_id(), part: part as u8 };
                let holder = sample_holder(context, &parameters, part);
                downloader.require_item(Download::new(context, request, Priority::Ceremony, holder));
                has_all = false;
            }
        }
        if !has_all {
            return;
        }
        let quorum = parameters.dealers.get_quorum();
        let announced =
            (0..parameters.dealers.get_size()).filter_map(|dealer| board.items.find_announced_name(dealer));
        let spare =
            Vec::from_iter(announced.filter(|named| is_qualified(named.dealer) && !selected.contains(named)));
        let own =
            selected.iter().chain(&spare).filter(|named| !is_foreign[parameters.find_part(named.dealer)]);
        let own = own.filter(|named| !board.require_announced(context, downloader, **named));
        let own_count = quorum.saturating_sub(names.len());
        names.extend(own.take(own_count));
        names.sort_unstable_by_key(|named: &CompleteDealing| named.dealer);
        let digests = Vec::from_iter((0..PART_COUNT).map(|part| match &self.received[part] {
            Some(received) if is_foreign[part] => Some(received.digests.clone()),
            _ => board.require_digests(&names, part),
        }));
        let digests = digests.into_iter().collect::<Option<_>>().filter(|_| names.len() == quorum);
        self.composed = digests.map(|digests| (names, digests));
    }
}
