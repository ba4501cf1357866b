//! Retransmission and view timers. Blocks and the control log have one of each.

use std::time::Duration;

use crate::message::{Message, Stage};
use crate::statement::{Slot, Statement};
use crate::validator::Validator;

const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A view outlasts a collector failover.
const STEP_TIMEOUTS_PER_VIEW: u32 = 4;
const MAX_VIEW_BACKOFF_EXPONENT: u32 = 6;
/// Retransmissions pause while this many messages await the disk.
const MAX_WITHHELD_COUNT: usize = 256;

/// Measures how long `marker`, a summary of progress, has stayed the same.
pub(crate) struct Timer<M> {
    marker: Option<M>,
    started_at: Duration,
    expiry_count: u32,
    deadline: Option<Duration>,
}

impl<M> Default for Timer<M> {
    fn default() -> Self {
        Self { marker: None, started_at: Duration::ZERO, expiry_count: 0, deadline: None }
    }
}

impl<M: PartialEq> Timer<M> {
    /// Returns whether `marker` has stayed the same for `duration` without an expiry.
    fn has_waited(&self, marker: &Option<M>, now: Duration, duration: Duration) -> bool {
        *marker == self.marker && self.expiry_count == 0 && now >= self.started_at + duration
    }

    /// Restarts if `marker` has changed, and stops if it is `None`. Returns whether `get_duration(expiry_count)`
    /// has elapsed, in which case the timer restarts.
    pub fn poll_expiry(
        &mut self,
        marker: Option<M>,
        now: Duration,
        get_duration: impl Fn(u32) -> Duration,
    ) -> bool {
        if marker != self.marker {
            (self.marker, self.started_at, self.expiry_count) = (marker, now, 0);
        }
        let is_expired = self.marker.is_some() && now >= self.started_at + get_duration(self.expiry_count);
        if is_expired {
            (self.started_at, self.expiry_count) = (now, self.expiry_count + 1);
        }
        self.deadline = self.marker.as_ref().map(|_| self.started_at + get_duration(self.expiry_count));
        is_expired
    }
}

/// The view, whether this validator has voted in it, and whether it has a quorum.
type InstanceProgress = (u32, bool, bool);

#[derive(Default)]
pub(crate) struct Timers {
    /// Keyed by the final height, and the progress of the next height if it is uncertified.
    block_retry: Timer<(u64, Option<InstanceProgress>)>,
    /// The number of heights in flight that scales `block_retry`.
    backlog_size: usize,
    block_view: Timer<(Slot, u32)>,
    entry_retry: Timer<(Slot, InstanceProgress)>,
    entry_view: Timer<(Slot, u32, u64)>,
    entry_deadlock: Timer<(Slot, u32, u64)>,
    /// Keyed by the term.
    primary_silence: Timer<u64>,
    /// When to demote the primary of a young term, unless `block_retry` sees progress first.
    demotion_at: Option<Duration>,
    wakeup: Option<Duration>,
}

impl Timers {
    pub fn request_wakeup(&mut self, deadline: Duration) {
        self.wakeup = Some(self.wakeup.map_or(deadline, |wakeup| wakeup.min(deadline)));
    }

    pub fn clear_wakeup(&mut self) {
        self.wakeup = None;
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        [
            self.block_retry.deadline,
            self.block_view.deadline,
            self.entry_retry.deadline,
            self.entry_view.deadline,
            self.entry_deadlock.deadline,
            self.primary_silence.deadline,
            self.demotion_at,
            self.wakeup,
        ]
        .into_iter()
        .flatten()
        .min()
    }
}

fn compute_retry_interval(base: Duration, retry_count: u32) -> Duration {
    (base * (1 << retry_count.min(4))).min(MAX_RETRY_INTERVAL.max(base))
}

fn compute_view_duration(base: Duration, view: u32) -> Duration {
    base * (1 << view.min(MAX_VIEW_BACKOFF_EXPONENT))
}

impl Validator {
    pub(crate) fn advance_timers(&mut self) {
        self.advance_block_timers();
        self.advance_entry_timers();
    }

    fn advance_block_timers(&mut self) {
        let log = self.get_sitting_log();
        let lowest = self.heights.get_lowest_uncertified_slot(&self.genesis.schedule);
        let active_count = self
            .agreement
            .instances
            .iter()
            .filter(|(slot, instance)| matches!(slot, Slot::Block { .. }) && instance.is_active())
            .count();
        let unfinished_count = active_count + self.heights.count_unfinalized();
        // Heights in flight share the processors, so each step of a backlog takes longer.
        let step_timeout = self.terms.pace.get_step_timeout();
        let scale_timeout = |backlog_size: usize| step_timeout * (3 + backlog_size.max(1) as u32) / 4;
        let next_height = self.heights.final_height + 1;
        let progress = self
            .heights
            .get_certified_value(next_height)
            .is_none()
            .then(|| lowest.map(|slot| self.get_progress(slot)).unwrap_or_default());
        let lowest_is_active = lowest.is_some_and(|slot| {
            self.agreement.instances.get(&slot).is_some_and(|instance| instance.is_active())
        });
        let is_waiting = lowest_is_active || self.heights.count_unfinalized() > 0;
        self.advance_silence_timer(log, is_waiting || self.stages.is_due(Stage::CarryOver));
        // Votes for later heights alone leave the collector blameless, but this validator may have missed a result.
        let marker =
            (self.can_sign(log) && unfinished_count > 0).then_some((self.heights.final_height, progress));
        let timers = &mut self.agreement.timers;
        // Heights that pile up behind a failed primary must not postpone its first timeout.
        if !timers.block_retry.has_waited(&marker, self.now, step_timeout / 2) {
            timers.backlog_size = unfinished_count;
        }
        let timeout = scale_timeout(timers.backlog_size);
        let get_interval = |count| compute_retry_interval(timeout, count);
        if timers.block_retry.poll_expiry(marker, self.now, get_interval) {
            if is_waiting {
                self.heights.record_timeout();
                self.agreement.timers.demotion_at = self.suspect_primary(log);
            }
            self.resend_blocks(true);
            self.send_heartbeat();
        }
        let timers = &mut self.agreement.timers;
        timers.demotion_at.take_if(|_| timers.block_retry.expiry_count == 0);
        if timers.demotion_at.take_if(|deadline| *deadline <= self.now).is_some() {
            self.demote_primary(log);
        }
        let marker = lowest
            .filter(|slot| lowest_is_active && self.can_sign(slot.get_log(&self.genesis.schedule)))
            .map(|slot| (slot, self.agreement.get_view(&slot)));
        let duration = compute_view_duration(
            scale_timeout(unfinished_count) * STEP_TIMEOUTS_PER_VIEW,
            marker.map_or(0, |(_, view)| view),
        );
        let get_duration = |count| if count == 0 { duration } else { MAX_RETRY_INTERVAL };
        if self.agreement.timers.block_view.poll_expiry(marker, self.now, get_duration)
            && let Some((slot, _)) = marker
        {
            self.send_timeout(slot, None);
        }
    }

    fn advance_silence_timer(&mut self, log: u64, needs_primary: bool) {
        let marker =
            (needs_primary && self.terms.is_primary_silent && self.can_sign(log)).then_some(self.terms.term);
        let timeout = marker.map_or(Duration::ZERO, |_| self.compute_silence_timeout(log));
        let get_interval = |count| if count == 0 { timeout } else { MAX_RETRY_INTERVAL };
        if self.agreement.timers.primary_silence.poll_expiry(marker, self.now, get_interval) {
            self.demote_leader(log, false);
            self.probe_backups(log);
        }
    }

    fn advance_entry_timers(&mut self) {
        let slot = self.control.get_head_slot();
        let can_act = self.can_sign(self.control.log) && self.is_undecided(slot, true);
        let is_active =
            can_act && self.agreement.instances.get(&slot).is_some_and(|instance| instance.is_active());
        let timeout = self.terms.pace.get_step_timeout();
        let view = self.agreement.get_view(&slot);
        let base_duration = timeout * STEP_TIMEOUTS_PER_VIEW;
        let max_retry_interval = (timeout * 2).max(MAX_RETRY_INTERVAL / 2);
        let (retry_interval, duration) = match self.stages.count_carry_over_views(slot, view) {
            // The next epoch waits for this entry, which needs no window. Earlier views failed on other entries.
            Some(view_count) => (timeout, compute_view_duration(base_duration, view_count)),
            None => (
                max_retry_interval,
                compute_view_duration(base_duration + self.genesis.schedule.phase_window * 2, view),
            ),
        };
        let marker = is_active.then(|| (slot, self.get_progress(slot)));
        if self.agreement.timers.entry_retry.poll_expiry(marker, self.now, |count| {
            compute_retry_interval(retry_interval, count).min(max_retry_interval)
        }) {
            self.resend_instance(slot, true);
            self.send_heartbeat();
        }
        // A new leader gets a whole view.
        let tenure = (slot, view, self.terms.term);
        let obstruction_timeout = self.find_obstruction_timeout(slot, view);
        let marker = obstruction_timeout.map(|_| tenure);
        let get_interval = |count| compute_retry_interval(obstruction_timeout.unwrap_or_default(), count);
        if self.agreement.timers.entry_deadlock.poll_expiry(marker, self.now, get_interval) {
            self.broadcast_timeout(slot, view);
        }
        let marker = (is_active || (can_act && self.stages.is_entry_due(slot))).then_some(tenure);
        let get_duration = |count| if count == 0 { duration } else { MAX_RETRY_INTERVAL };
        if self.agreement.timers.entry_view.poll_expiry(marker, self.now, get_duration) {
            self.send_timeout(slot, None);
        }
    }

    fn get_progress(&self, slot: Slot) -> InstanceProgress {
        self.agreement.instances.get(&slot).map_or((0, false, false), |instance| {
            (
                instance.safety.get_view(),
                instance.safety.get_current_vote().is_some(),
                instance.get_current_quorum().is_some(),
            )
        })
    }

    /// Gives a new term's collectors everything unfinished, and a full timeout.
    pub(crate) fn restart_instances_in_term(&mut self) {
        self.agreement.instances.values_mut().for_each(|instance| instance.own_proposal = None);
        self.agreement.timers.block_retry = Timer::default();
        self.agreement.has_changes = true;
        self.resend_unfinished();
        self.schedule_control(Duration::ZERO);
    }

    pub(crate) fn resend_unfinished(&mut self) {
        self.resend_blocks(false);
        self.resend_instance(self.control.get_head_slot(), false);
    }

    fn resend_blocks(&mut self, includes_backups: bool) {
        if self.outbox.count_withheld() > MAX_WITHHELD_COUNT {
            return;
        }
        self.resend_acknowledgements(includes_backups);
        for slot in self
            .agreement
            .instances
            .keys()
            .copied()
            .filter(|slot| matches!(slot, Slot::Block { .. }))
            .collect::<Vec<_>>()
        {
            self.resend_instance(slot, includes_backups);
        }
    }

    /// Repeats this validator's newest messages in `slot`. Signatures are deterministic, so they are identical.
    fn resend_instance(&mut self, slot: Slot, includes_backups: bool) {
        let log = slot.get_log(&self.genesis.schedule);
        let Some(instance) = self
            .agreement
            .instances
            .get(&slot)
            .filter(|_| self.can_sign(log) && self.is_undecided(slot, true))
        else {
            return;
        };
        let collectors = self.list_collectors(log, includes_backups);
        let (view, vote, has_timed_out) =
            (instance.safety.get_view(), instance.safety.get_current_vote(), instance.timeout_count > 0);
        if let Some(quorum) = instance.get_current_quorum().cloned() {
            // A collector answers with a sign request, on this quorum unless it has its own.
            self.outbox.send_message(collectors, Message::Aggregate(quorum));
        } else if has_timed_out && instance.must_abstain() {
            return self.send_statement(collectors, Statement::Timeout { slot, view }, true);
        } else {
            if let Some(proposal) = instance.own_proposal.clone() {
                self.outbox.send_message(self.epochs[&log].committee.iterate_peers(), proposal);
            }
            self.send_view_change(slot);
            if let Some(value) = vote {
                self.send_statement(collectors, Statement::Vote { slot, view, value }, true);
            }
        }
        if has_timed_out && !includes_backups {
            self.send_timeout(slot, None);
        }
    }
}
