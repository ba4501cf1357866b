//! Keeps the ledger and the control log synchronized with the committee, and decides when to sign and to serve clients.

use std::time::Duration;

use pelagic_safety::RecoveryPoll;
use pelagic_safety::finality::Ledger;
use pelagic_types::identifiers::{ControlLogId, Height, LogPosition, PeerId, Position};
use pelagic_types::message::{Lane, PeerStatus, Request};

use crate::ceremony::reconfiguration::Scrubber;
use crate::context::{Context, RootContext};
use crate::io::{Effect, Event};
use crate::replica::{ControlState, Replica};
use crate::segments::Segments;
use crate::sync::{Download, Downloader, GenesisSealSync, HistorySync, Priority, Progress, Recovery};
use crate::timer::Timer;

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
    /// Nothing until the committee of the height after the highest certified one has answered. At a handoff height,
    /// only the next committee can say whether a higher one was final before this start.
    Recovering,
    /// Nothing until this height, the highest that recovery has found certified, is final, and so is each block with a vote
    /// quorum that extends it.
    Awaiting(Height),
    Published(Option<Height>),
}

pub(super) struct CatchUp {
    pub history: HistorySync,
    pub segments: Segments,
    pub genesis_seal: GenesisSealSync,
    pub scrubber: Scrubber,
    recovery: Option<Recovery>,
    claim: Option<LogClaim>,
    /// Since when a height has been certified beyond the epoch of this log.
    outdated_at: Option<(ControlLogId, Duration)>,
    publication: Publication,
}

impl CatchUp {
    pub fn new(context: &mut Context, segments: Segments) -> Self {
        Self {
            segments,
            history: HistorySync::default(),
            genesis_seal: GenesisSealSync::default(),
            scrubber: Scrubber::default(),
            recovery: Some(Recovery::new(context)),
            claim: None,
            outdated_at: None,
            publication: Publication::Recovering,
        }
    }

    /// Returns whether guests may hold what this validator lacks: seeds during recovery, and former members, which do
    /// not retire before the history is backfilled (S12).
    pub fn needs_contacts(&self, ledger: &Ledger) -> bool {
        self.is_recovering() || ledger.get_highest_missing().is_some()
    }

    pub fn is_recovering(&self) -> bool {
        self.recovery.is_some()
    }

    /// Returns the poll of a recovery that has not ended.
    pub fn find_poll(&self) -> Option<&RecoveryPoll> {
        self.recovery.as_ref().map(Recovery::get_poll)
    }

    /// Polls anew, because earlier replies came from another committee, or could not be verified.
    pub fn restart_recovery(&mut self, context: &mut Context, replica: &mut Replica) {
        replica.get_signer_mut().suspend_signing(ControlLogId::GENESIS);
        self.recovery = Some(Recovery::restart(context, self.recovery.take()));
        if matches!(self.publication, Publication::Awaiting(_)) {
            self.publication = Publication::Recovering;
        }
    }

    /// Polls the committee that a seal has named, if recovery has ended and [`Publication::Recovering`] awaits it.
    pub fn handle_seal(&mut self, context: &mut Context, replica: &mut Replica) {
        if self.recovery.is_none() && matches!(self.publication, Publication::Recovering) {
            let sealed_log = replica.get_log().get_head().log;
            replica.get_signer_mut().suspend_signing(sealed_log);
            self.recovery = Some(Recovery::restart(context, None));
        }
    }

    /// Repeats the poll of a recovery, because `peer` has connected or has reported a new share.
    pub fn poll_peer(&mut self, context: &mut Context, peer: PeerId, lane: Lane) {
        if let Some(recovery) = &mut self.recovery {
            recovery.poll_peers(context, [peer], lane);
        }
    }

    pub fn is_reply_expected(&self, peer: &PeerId, status: &PeerStatus) -> bool {
        self.recovery.as_ref().is_some_and(|recovery| recovery.get_poll().is_expected(peer, status))
    }

    /// Records the expected `status` of an admitted `peer`.
    pub fn record_reply(&mut self, context: &Context, peer: PeerId, status: PeerStatus) {
        if let Some(recovery) = &mut self.recovery {
            recovery.record_reply(context, peer, status);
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
        downloader: &mut Downloader,
    ) -> bool {
        if !self.needs_contacts(replica.get_ledger()) {
            downloader.sources.clear_contacts();
        }
        self.history.fetch_missing(context, downloader, replica.get_ledger());
        if !self.recovery.as_ref().is_some_and(Recovery::is_connecting) {
            self.history.set_reserved(self.segments.advance_segments(context, replica, downloader));
            if self.history.backfill_history(context, downloader, replica.get_ledger()) {
                replica.reopen_missing();
            }
        }
        let (ControlState { signer, ledger, log, objects }, now) =
            (replica.borrow_control_state(), context.now);
        let head = log.get_head();
        self.claim.take_if(|claim| claim.position <= head || now >= claim.expires_at);
        let claimant = self.claim.as_ref().map(|claim| claim.claimant);
        self.genesis_seal.fetch_seal(context, downloader, ledger, head.log, claimant);
        self.scrubber.advance_scrub(context, log, signer, objects, downloader);
        log.activate_skipped_refreshes(context, objects);
        if let Some(certificate) = ledger.find_epoch_certificate()
            && let certified_log = ControlLogId::from_epoch(certificate.body.epoch)
            && certified_log > head.log
        {
            self.outdated_at.take_if(|(log, _)| *log != head.log);
            let (_, outdated_at) = *self.outdated_at.get_or_insert((head.log, now));
            let expects_seal = self.recovery.is_none() && certified_log == head.log + 1;
            if !expects_seal || context.poll_deadline(Timer::Control, outdated_at + JUMP_DELAY) {
                self.scrubber.record_jump(head.log);
                log.jump_to_epoch(context, objects, &certificate.body, self.history.get_source());
                return false;
            }
        }
        let is_outdated = self.outdated_at.is_some_and(|(log, _)| log == head.log);
        let (poll, epoch) = (self.recovery.as_ref().map(Recovery::get_poll), log.get_current_epoch());
        // The keys of a committee that is gone could decide a new position. One below the checkpoint is only repaired.
        let was_decided = head < signer.get_checkpoint().head;
        if was_decided || poll.is_none_or(|poll| poll.allows_decisions(ledger, log.get_epochs())) {
            let is_behind = was_decided || poll.is_some_and(|poll| poll.is_log_behind(epoch, head));
            if log.is_head_undecided() && (is_outdated || is_behind || claimant.is_some()) {
                let download = Download::new(context, Request::Decision(head), Priority::Finality, claimant);
                if downloader.require_item(download) != Progress::Pending
                    && let Some(recovery) = &mut self.recovery
                {
                    recovery.await_peers_beyond(head);
                }
            }
            log.write_decision(context, objects);
        }
        !is_outdated
    }

    /// Starts to sign in each open epoch once its committee has answered, and this validator has caught up with the replies.
    pub fn advance_recovery(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        downloader: &mut Downloader,
        is_log_current: bool,
    ) {
        let Some(recovery) = &mut self.recovery else { return };
        let ControlState { signer, ledger, log, .. } = replica.borrow_control_state();
        let is_synchronized = is_log_current && self.history.is_caught_up(ledger);
        let build_proof = || {
            recovery.get_poll().build_proof(
                signer.get_recovery_requirements(ledger),
                ledger,
                log.get_epochs(),
                log.is_head_undecided(),
            )
        };
        let proof = is_synchronized.then(build_proof).flatten();
        if proof.as_ref().is_some_and(|proof| proof.get_unanswered_log().is_none()) {
            self.recovery = None;
        } else {
            recovery.repeat_polls(context, downloader.sources.iterate_contacts());
        }
        let Some(proof) = proof else { return };
        // The genesis committee is also that of epoch 0.
        let newest_log = log.get_head().log.max(ControlLogId::from_epoch(0));
        let unanswered_log = proof.get_unanswered_log().unwrap_or(newest_log + 1);
        for (peer, misbehavior) in signer.start_signing(proof, context.get_hasher(), ledger, log.get_epochs())
        {
            context.report_misbehavior(peer, misbehavior);
        }
        let certified_height = ledger.get_highest_certified_height();
        if matches!(self.publication, Publication::Recovering)
            && context.genesis.schedule.compute_log(Position::Height(certified_height + 1)) < unanswered_log
        {
            self.publication = Publication::Awaiting(certified_height);
        }
        context.report_event(Event::Recovered);
        context.trigger_timer(Timer::Agreement);
    }

    /// Tells the driver the highest height to serve. One whose record is corrupt waits for its repair, and one to which the
    /// ledger has jumped waits for the next.
    pub fn publish_height(&mut self, context: &mut RootContext, replica: &mut Replica) {
        if !replica.get_ledger().is_final_height_in_history() {
            return;
        }
        let final_height = replica.get_ledger().get_final_height();
        let height = replica.get_ledger().find_final(final_height).map(|_| final_height);
        if height.is_none() && final_height.0 >= replica.get_schedule().first_height {
            return;
        }
        let is_first = match self.publication {
            Publication::Awaiting(_)
                if replica.get_signer().awaits_recovered_height(replica.get_ledger()) =>
            {
                return;
            }
            Publication::Awaiting(required_height) if final_height >= required_height => true,
            Publication::Published(published_height) if published_height < height => false,
            _ => return,
        };
        self.publication = Publication::Published(height);
        if let Some(height) = height {
            context.push_effect(Effect::PublishHeight(height.0));
        }
        if is_first {
            context.push_effect(Effect::CaughtUp);
            replica.get_signer_mut().record_catch_up(final_height);
            context.schedule_control();
        }
    }
}
