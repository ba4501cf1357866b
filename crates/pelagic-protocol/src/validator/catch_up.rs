//! Keeps the ledger and the control log level with the committee, and decides when to sign and to serve clients.

use std::time::Duration;

use crate::certification::{Certifier, Replica};
use crate::context::Context;
use crate::io::{Effect, Event};
use crate::sync::{Fetcher, HistorySync, MAX_REPORTED_QUORUMS, Recovery};
use crate::timer::Timer;
use crate::types::identifiers::{ControlLogId, Height, LogPosition, PeerId, Position};
use crate::types::identity::PublicKeys;
use crate::types::message::{Lane, Outcome, PeerStatus, Request};

/// How long a recovered validator waits for a seal before it takes the committee from a certificate.
const JUMP_DELAY: Duration = Duration::from_secs(1);
/// For how long an unverified claim of a longer log makes this validator ask for the next decision.
const CLAIM_LIFETIME: Duration = Duration::from_secs(2);

/// A peer's claim that the log reaches `position`.
struct LogClaim {
    position: LogPosition,
    claimant: PeerId,
    expires_at: Duration,
}

/// What clients may be served (P5).
enum Publication {
    Recovering,
    /// Nothing until this height, the highest that recovery has found certified, is final.
    Awaiting(Height),
    Published(Option<Height>),
}

pub(super) struct CatchUp {
    pub history: HistorySync,
    recovery: Option<Recovery>,
    claim: Option<LogClaim>,
    /// Since when a height has been final beyond the epoch of this log.
    outdated_at: Option<(ControlLogId, Duration)>,
    publication: Publication,
}

impl CatchUp {
    pub fn new(context: &mut Context) -> Self {
        let delay = context.config.connection_delay_per_member * context.get_committee_size().into();
        Self {
            history: HistorySync::default(),
            recovery: Some(Recovery::new(context, delay)),
            claim: None,
            outdated_at: None,
            publication: Publication::Recovering,
        }
    }

    pub fn is_recovering(&self) -> bool {
        self.recovery.is_some()
    }

    /// Polls anew, because earlier replies came from another committee, or could not be verified.
    pub fn restart_recovery(&mut self, context: &mut Context, replica: &mut Replica) {
        replica.signer.suspend_signing();
        self.recovery = Some(Recovery::new(context, Duration::ZERO));
    }

    pub fn handle_connection(&mut self, context: &mut Context, peer: PeerId, lane: Lane) {
        if let Some(recovery) = &mut self.recovery {
            recovery.poll_peers(context, [peer], lane);
        }
    }

    pub fn is_reply_expected(&self, peer: &PeerId, status: &PeerStatus) -> bool {
        self.recovery.as_ref().is_some_and(|recovery| recovery.is_expected(peer, status))
    }

    /// Records the expected `status` of an admitted `peer`.
    pub fn record_reply(&mut self, peer: PeerId, mut status: PeerStatus) {
        status.quorums.truncate(MAX_REPORTED_QUORUMS);
        if let Some(recovery) = &mut self.recovery {
            recovery.record_reply(peer, status);
        }
    }

    /// Records that `claimant` has gone beyond the `head` of the log, to `position`.
    pub fn record_claim(
        &mut self,
        now: Duration,
        claimant: PeerId,
        position: LogPosition,
        head: LogPosition,
    ) {
        if position > head {
            self.claim = Some(LogClaim { position, claimant, expires_at: now + CLAIM_LIFETIME });
        }
    }

    /// Fetches what is missing. Returns whether the log has reached the epoch of the highest final height.
    pub fn advance_log(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        fetcher: &mut Fetcher,
    ) -> bool {
        let (Replica { signer, ledger, log, objects, .. }, now) = (replica, context.now);
        self.history.fetch_missing(context, fetcher, ledger);
        let head = log.get_head();
        if let Some(certificate) = ledger.get_highest_final()
            && let final_log = ControlLogId::from_epoch(certificate.body.epoch)
            && final_log > head.log
        {
            self.outdated_at.take_if(|(log, _)| *log != head.log);
            let (_, outdated_at) = *self.outdated_at.get_or_insert((head.log, now));
            let expects_seal = self.recovery.is_none() && final_log == head.log + 1;
            if !expects_seal || context.poll_deadline(Timer::Control, outdated_at + JUMP_DELAY) {
                log.jump_to_epoch(context, objects, &certificate.body, self.history.get_source());
                return false;
            }
        }
        let (is_outdated, committee) =
            (self.outdated_at.is_some_and(|(log, _)| log == head.log), &log.get_current_epoch().committee);
        // The keys of a committee that is gone could sign anything.
        if self.recovery.as_ref().is_none_or(|recovery| recovery.has_quorum(committee, &context.own_keys)) {
            self.claim.take_if(|claim| claim.position <= head || now >= claim.expires_at);
            let is_behind = head < signer.get_checkpoint().head
                || self.recovery.as_ref().is_some_and(|recovery| recovery.is_log_behind(committee, head));
            if log.is_head_undecided() && (is_outdated || is_behind || self.claim.is_some()) {
                fetcher.request_item(
                    context,
                    Request::Decision(head),
                    self.claim.as_ref().map(|claim| claim.claimant),
                );
            }
            log.write_decision(context, objects);
        }
        !is_outdated
    }

    /// Starts to sign once every current committee has answered, and this validator has caught up with the replies.
    pub fn advance_recovery(
        &mut self,
        context: &mut Context,
        (replica, certifier): (&mut Replica, &mut Certifier),
        fetcher: &mut Fetcher,
        is_log_current: bool,
    ) {
        let is_level =
            is_log_current && replica.log.is_head_undecided() && self.history.is_caught_up(&replica.ledger);
        let Some(recovery) =
            self.recovery.take_if(|recovery| is_level && is_answered(recovery, replica, &context.own_keys))
        else {
            return self
                .recovery
                .iter_mut()
                .for_each(|recovery| recovery.repeat_polls(context, fetcher.iterate_contacts()));
        };
        for (peer, quorums) in recovery.into_quorums() {
            let mut outcomes =
                quorums.into_iter().filter(|quorum| quorum.get_vote().is_some()).map(Outcome::Quorum);
            if let Err(error) =
                outcomes.try_for_each(|quorum| certifier.handle_outcome(context, replica, peer, quorum, None))
            {
                context.report_misbehavior(peer, error);
            }
        }
        replica.signer.start_signing();
        fetcher.clear_contacts();
        if matches!(self.publication, Publication::Recovering) {
            let certified_height =
                replica.ledger.get_highest_certified().map(|highest| Height::from_certificate(highest));
            let highest_height =
                replica.ledger.get_highest_final_height().max(certified_height.unwrap_or_default());
            self.publication = Publication::Awaiting(highest_height);
        }
        context.report_event(Event::Recovered);
        context.announce_shares(&replica.signer);
        context.trigger_timer(Timer::Agreement);
    }

    /// Tells the driver the highest height to serve.
    pub fn publish_height(&mut self, context: &mut Context, replica: &Replica) {
        let final_height = replica.ledger.get_final_height();
        let height = replica.ledger.find_final(final_height).map(|_| final_height);
        let is_first = match self.publication {
            // At a handoff height, only the next committee can say whether a higher one is final.
            Publication::Awaiting(required_height)
                if final_height >= required_height
                    && (height.is_none() || !replica.is_ahead(Position::Height(final_height + 1))) =>
            {
                true
            }
            Publication::Published(published_height) if published_height < height => false,
            _ => return,
        };
        self.publication = Publication::Published(height);
        height.into_iter().for_each(|height| context.push_effect(Effect::PublishHeight(height.0)));
        if is_first {
            context.push_effect(Effect::CaughtUp);
        }
    }
}

/// Returns whether the replies to `recovery` suffice, and report no longer log.
fn is_answered(recovery: &Recovery, replica: &Replica, own_keys: &PublicKeys) -> bool {
    let Replica { signer, ledger, log, schedule, .. } = replica;
    let first_log =
        schedule.compute_log(Position::Height(ledger.get_final_height() + 1)).min(log.get_head().log);
    let mut epochs = log.iterate_epochs().filter(|(id, _)| *id >= first_log);
    // Members that have all lost their journals would vouch for each other, and sign a final height again.
    let needs_witnesses = !signer.has_intact_journal()
        && (ledger.get_anchor().is_some() || !signer.get_keys().list_sharings().is_empty());
    log.get_head() >= signer.get_checkpoint().head
        && epochs.all(|(_, epoch)| recovery.has_quorum(&epoch.committee, own_keys))
        && recovery.has_level_quorum(&log.get_current_epoch().committee, own_keys, log.get_head())
        && (!needs_witnesses || recovery.has_intact_witnesses(&replica.get_certifying_epoch().committee))
}
