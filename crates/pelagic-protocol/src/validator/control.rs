//! The control pass: everything that is not on the certification path. Each phase reads what the earlier ones decided.

use pelagic_safety::readiness::ReadinessFacts;
use pelagic_types::report::State;

use super::Validator;
use super::membership::MembershipView;
use super::pace::{describe_progress, update_pace};
use super::readiness::ReadinessView;
use super::sharings::{enable_refreshed_sharing, list_non_signers, select_exclusive_sharing};
use crate::replica::{ControlState, SigningPreferences};
use crate::sync::AwaitedAnswers;
use crate::timer::Timer;

impl Validator {
    pub(super) fn advance_control(&mut self) {
        self.downloader.begin_pass(&self.context, self.replica.get_log().get_head());
        if self.advance_catch_up() {
            self.advance_ceremonies();
        }
        self.membership.observe_claims(&self.replica, &self.peers);
        self.start_downloads();
        self.advance_readiness();
        self.observer.store_observations(&mut self.context, &self.replica, &mut self.ceremonies);
        self.certifier.report_delay(&mut self.context, &self.replica);
        self.update_signing_preferences();
    }

    /// Returns whether the control log has reached the epoch of the highest final height.
    fn advance_catch_up(&mut self) -> bool {
        let Self { context, replica, catch_up, downloader, observer, .. } = self;
        replica.record_highest_final();
        let attendance = observer.advance_attendance(context, replica);
        catch_up.segments.advance_tallies(context, replica, |epoch| attendance.compute_scores(epoch));
        let is_log_current = catch_up.advance_log(context, replica, downloader);
        catch_up.advance_recovery(context, replica, downloader, is_log_current);
        catch_up.publish_height(context, replica);
        is_log_current
    }

    fn advance_ceremonies(&mut self) {
        let Self { context, replica, catch_up, ceremonies, downloader, readiness, .. } = self;
        let ControlState { signer, log, ledger, objects } = replica.borrow_control_state();
        log.succession.load_sharings(context, objects);
        ceremonies.record_head_state(readiness.has_settled_head());
        ceremonies.advance_ceremonies(
            context,
            signer,
            (log, catch_up.find_poll()),
            ledger.get_final_height() + 1,
            objects,
            downloader,
        );
        ceremonies.advance_repairs(
            context,
            (signer, log, objects),
            ledger.get_final_height() + 1,
            &self.peers,
        );
    }

    /// Requests what the earlier phases have required, at the rate that their deadlines need.
    fn start_downloads(&mut self) {
        let Self { context, replica, downloader, peers, .. } = self;
        let claimants = peers.iterate_claimants(replica.get_certifying_epoch().get_newest_sharing());
        let ControlState { log, objects, .. } = replica.borrow_control_state();
        let lacks_bundles = self.ceremonies.fetch_bundles(context, log, objects, peers);
        objects.fetch_absent(context, downloader, claimants);
        let progress = describe_progress(replica, &mut self.ceremonies, lacks_bundles);
        update_pace(context, &mut self.planner, progress, downloader);
        downloader.set_banned_peers(peers.list_banned_peers(context.now));
        downloader.start_transfers(context);
        self.server.evict_idle(context.now);
    }

    /// Updates the claim to be ready, and polls the peers whose answers it or the retirement awaits.
    fn advance_readiness(&mut self) {
        self.readiness.follow_progress(&self.context, &mut self.replica);
        self.readiness.observe_archive(&self.context, &self.replica, &self.peers);
        self.update_claim();
        let awaited = if self.borrow_membership_view().is_unlisted() {
            AwaitedAnswers::All
        } else if self.readiness.needs_answers(&self.replica) {
            AwaitedAnswers::First
        } else {
            AwaitedAnswers::None
        };
        self.peers.send_heartbeats(&mut self.context, awaited);
    }

    fn update_signing_preferences(&mut self) {
        let Self { context, replica, peers, .. } = self;
        enable_refreshed_sharing(context, replica, peers);
        let non_signers = list_non_signers(context, replica, peers);
        context.get_environment_mut().set_non_signers(non_signers);
        let preferences = SigningPreferences {
            exclusive_sharing: select_exclusive_sharing(context, replica, peers),
            is_carry_over_deferred: self.deferral.poll_deferral(context, replica, peers),
        };
        if replica.get_preferences().is_carry_over_deferred && !preferences.is_carry_over_deferred {
            context.trigger_timer(Timer::Agreement);
        }
        replica.set_preferences(preferences);
    }

    pub(super) fn find_state(&self) -> State {
        self.membership.find_state(&self.borrow_membership_view())
    }

    pub(super) fn borrow_membership_view(&self) -> MembershipView<'_> {
        MembershipView {
            context: &self.context,
            replica: &self.replica,
            peers: &self.peers,
            is_recovering: self.catch_up.is_recovering(),
            readiness: &self.readiness,
            has_pending_tally: self.catch_up.segments.has_pending_tally(),
        }
    }

    pub(super) fn collect_readiness_facts(&self) -> ReadinessFacts {
        self.readiness.collect_facts(&ReadinessView {
            context: &self.context,
            replica: &self.replica,
            ceremonies: &self.ceremonies,
            peers: &self.peers,
            state: self.find_state(),
            disk_stall: self.disk_watchdog.find_stall(self.context.now),
            has_intact_blobs: self.catch_up.scrubber.is_intact(),
            feed: self.observer.compute_feed_state(&self.context, &self.replica, &self.peers),
        })
    }

    pub(super) fn update_claim(&mut self) {
        let facts = self.collect_readiness_facts();
        self.readiness.update_claim(&mut self.context, &mut self.replica, &self.peers, &facts);
    }
}
