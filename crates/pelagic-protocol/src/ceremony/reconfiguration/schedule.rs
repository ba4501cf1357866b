//! Which log entries may come next (R1).

use std::sync::Arc;
use std::time::Duration;

use pelagic_types::bytes::Hash;
use pelagic_types::committee::Committee;
use pelagic_types::entry::{Entry, OpenHeader, OpenVersion};
use pelagic_types::genesis::Schedule;
use pelagic_types::identifiers::{CeremonyId, ControlLogId, Height};
use pelagic_types::report::CeremonyKind;
use pelagic_types::sharing_with_open::SharingWithOpen;
use pelagic_types::statement::{Statement, Value};

use super::log::ControlLog;
use super::refreshes::{LONG_GAP_MULTIPLE, RefreshHistory};
use crate::context::Context;
use crate::pacing::compute_max_spacing;
use crate::timer::Timer;

/// For how many phase windows before the lead the receivers of a known roster register: enough for K8's growth.
const EARLY_WINDOW_COUNT: u32 = 4;
/// They start at least this many phase windows, and this many messages to all, before the lead (K1).
const MIN_EARLY_COUNTS: (u32, u32) = (2, 3);

/// The gap between two refreshes has at most this many phase windows, so that it fits into a short epoch.
const MAX_GAP_WINDOW_COUNT: u32 = 4;

/// A sharing is overdue in every log whose distance from that of its ceremony is a multiple of this (R7).
const OVERDUE_LOG_COUNT: u64 = 4;

/// For how long the newest sharing has served.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum SharingAge {
    /// It was made for this epoch, or is not loaded.
    Current,
    /// It has served an earlier epoch.
    Carried,
    /// It has served several, so its refresh precedes any handoff of this log (R7).
    Overdue,
}

impl SharingAge {
    pub fn from_sharing(sharing: Option<&SharingWithOpen>, log: ControlLogId) -> Self {
        match sharing {
            Some(sharing) if is_overdue(sharing.get_ceremony(), log) => Self::Overdue,
            Some(sharing) if sharing.is_carried_into(log) => Self::Carried,
            _ => Self::Current,
        }
    }
}

/// Returns whether the sharing of `ceremony` is overdue in `log`.
pub(crate) fn is_overdue(ceremony: CeremonyId, log: ControlLogId) -> bool {
    let age = log.0.saturating_sub(ceremony.log.0);
    age > 0 && age.is_multiple_of(OVERDUE_LOG_COUNT)
}

/// The only Open that this validator would endorse at the head, less its keys.
pub(crate) struct OpenPlan {
    pub header: OpenHeader,
    pub receivers: Arc<Committee>,
    cause: Cause,
}

enum Cause {
    /// A genesis, a handoff, or the refresh of an epoch that has no shares of its own.
    Schedule,
    /// A refresh, if a member asks. Until the long gap has ended, it has the earlier refreshes, which throttle some members.
    Request(Option<RefreshHistory>),
}

impl OpenPlan {
    /// Returns whether the Open is due if the members `requesters` ask for a refresh.
    pub fn is_due(&self, requesters: impl IntoIterator<Item = u16>) -> bool {
        match &self.cause {
            Cause::Schedule => true,
            Cause::Request(history) => requesters
                .into_iter()
                .any(|member| !history.as_ref().is_some_and(|history| history.is_throttled(member))),
        }
    }
}

/// Returns the endorsed entries of the head, which are preferred, and a CarryOver from its deadline unless
/// it `is_deferred` (R7).
pub(crate) fn list_entry_candidates(
    log: &ControlLog,
    schedule: &Schedule,
    next_height: Height,
    is_deferred: bool,
) -> Vec<Value> {
    let endorsed =
        log.get_endorsements().unwrap_or_default().iter().filter_map(|quorum| match quorum.statement {
            Statement::Endorsement { entry, .. } => Some(Value::from_entry(entry)),
            _ => None,
        });
    let deadlines = log.get_head().log.get_epoch().map(|epoch| schedule.compute_deadlines(epoch));
    let carry_over = deadlines
        .is_some_and(|deadlines| next_height >= deadlines.carry_over && !is_deferred)
        .then(|| Value::from_entry(Entry::CarryOver.compute_hash()));
    endorsed.chain(carry_over).collect()
}

/// Returns the Open that is valid now. A refresh that was applied by `recovered_at` may be of any age, so only the other
/// members enforce the short gap after it.
pub(crate) fn poll_open_plan(
    context: &mut Context,
    log: &ControlLog,
    next_height: Height,
    age: SharingAge,
    recovered_at: Duration,
) -> Option<OpenPlan> {
    let (head, current, schedule) = (log.get_head(), log.get_current_epoch(), context.genesis.schedule);
    let running_kind = log.get_running().map(|running| running.open.header.kind);
    let gap = context.config.refresh_gap.min(schedule.phase_window * MAX_GAP_WINDOW_COUNT);
    let (kind, receivers) = match head.log.get_epoch().map(|epoch| schedule.compute_deadlines(epoch)) {
        _ if running_kind.is_some_and(|kind| kind != CeremonyKind::Refresh) => return None,
        None => (CeremonyKind::Genesis, &current.committee),
        Some(deadlines) if next_height >= deadlines.supplied_roster && age != SharingAge::Overdue => {
            if next_height >= deadlines.carry_over {
                return None;
            }
            // A log has the number of the epoch that it seals.
            let is_roster_pending = context.pending_roster_epochs.contains(&head.log.0);
            let default_roster =
                (next_height >= deadlines.default_roster && !is_roster_pending).then_some(&current.committee);
            (CeremonyKind::Handoff, log.get_roster().or(default_roster)?)
        }
        Some(_) => {
            let is_allowed = running_kind.is_none()
                && has_newest_sharing_signed(log, &schedule, next_height)
                && current.refreshed_at.is_none_or(|time| {
                    time <= recovered_at || context.poll_deadline(Timer::Control, time + gap)
                });
            is_allowed.then_some((CeremonyKind::Refresh, &current.committee))?
        }
    };
    let cause = match kind {
        CeremonyKind::Refresh if age == SharingAge::Current => {
            let has_long_gap_ended = current
                .refreshed_at
                .is_none_or(|time| context.poll_deadline(Timer::Control, time + gap * LONG_GAP_MULTIPLE));
            Cause::Request((!has_long_gap_ended).then(|| log.get_refreshes().clone()))
        }
        _ => Cause::Schedule,
    };
    Some(build_plan(log, kind, receivers, cause))
}

/// Returns whether a height, if there is one, is final under the newest sharing.
fn has_newest_sharing_signed(log: &ControlLog, schedule: &Schedule, next_height: Height) -> bool {
    let current = log.get_current_epoch();
    current.has_finalized(&current.get_newest_sharing()) || next_height.0 == schedule.first_height
}

/// K13: returns whether a refresh that this validator asks for would replace the sharing `root` in the epoch of `root_log`
/// after the short gap, or has done so.
pub(crate) fn can_refresh_soon(
    log: &ControlLog,
    schedule: &Schedule,
    next_height: Height,
    (root_log, root): (ControlLogId, Hash),
) -> bool {
    let current = log.get_current_epoch();
    let is_throttled = current.own_index.is_some_and(|index| log.get_refreshes().is_throttled(index));
    root_log == log.get_head().log
        && (root != current.get_newest_sharing()
            || (is_before_lead(log, schedule, next_height)
                && has_newest_sharing_signed(log, schedule, next_height)
                && (!is_throttled || log.get_running().is_some())))
}

/// K1: returns the Open that becomes valid at the lead, if that starts soon and no ceremony would move the head first.
pub(crate) fn find_upcoming_handoff(
    log: &ControlLog,
    schedule: &Schedule,
    next_height: Height,
) -> Option<OpenPlan> {
    let is_upcoming = is_before_lead(log, schedule, next_height)
        && is_registration_open(log, schedule, next_height)
        && log.get_running().is_none();
    Some(build_plan(log, CeremonyKind::Handoff, log.get_roster().filter(|_| is_upcoming)?, Cause::Schedule))
}

/// K1: returns whether the log and `next_height` alone show that a registration for the head may exist. Otherwise only
/// the keys of `q` members show that. `is_sharing_carried` is whether the newest sharing has served an earlier epoch.
pub(crate) fn is_registration_scheduled(
    log: &ControlLog,
    schedule: &Schedule,
    next_height: Height,
    is_sharing_carried: bool,
) -> bool {
    !is_before_lead(log, schedule, next_height) || (is_sharing_carried && log.get_running().is_none())
}

/// Returns whether `next_height` precedes the lead of the newest log. The genesis log has none.
fn is_before_lead(log: &ControlLog, schedule: &Schedule, next_height: Height) -> bool {
    let epoch = log.get_head().log.get_epoch();
    epoch.is_some_and(|epoch| next_height < schedule.compute_deadlines(epoch).supplied_roster)
}

/// K1: returns whether the receivers of a handoff may register for the head at `next_height`.
pub(crate) fn is_registration_open(log: &ControlLog, schedule: &Schedule, next_height: Height) -> bool {
    log.get_running().is_none_or(|running| running.open.header.kind == CeremonyKind::Refresh)
        && log.get_head().log.get_epoch().is_some_and(|epoch| {
            let lead_start = schedule.compute_deadlines(epoch).supplied_roster;
            let size = log.get_current_epoch().committee.get_size();
            let min_duration = schedule.phase_window * MIN_EARLY_COUNTS.0
                + compute_max_spacing(size) * u32::from(size) * MIN_EARLY_COUNTS.1;
            schedule.compute_duration(lead_start.0.saturating_sub(next_height.0))
                <= min_duration.max(schedule.phase_window * EARLY_WINDOW_COUNT)
        })
}

fn build_plan(log: &ControlLog, kind: CeremonyKind, receivers: &Arc<Committee>, cause: Cause) -> OpenPlan {
    let current = log.get_current_epoch();
    let header = OpenHeader {
        kind,
        ceremony: log.get_head(),
        dealers: current.committee.get_root(),
        receivers: receivers.get_root(),
        source: current.get_newest_sharing(),
        version: OpenVersion::V3,
    };
    OpenPlan { cause, header, receivers: receivers.clone() }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{Fixture, MemoryStore};

    #[test]
    fn follows_the_deadlines_of_the_epoch() {
        let fixture = Fixture::new(4);
        let mut context = fixture.create_context(0);
        let mut log = fixture.create_log(&context, &MemoryStore::default());
        let mut find_due_entries = |log: &ControlLog, height| {
            let kind = poll_open_plan(&mut context, log, Height(height), SharingAge::Current, Duration::ZERO)
                .map(|plan| plan.header.kind);
            (kind, list_entry_candidates(log, &fixture.genesis.schedule, Height(height), false).len())
        };
        let (refresh, handoff) = ((Some(CeremonyKind::Refresh), 0), (Some(CeremonyKind::Handoff), 0));
        assert_eq!([1, 2].map(|height| find_due_entries(&log, height)), [refresh, (None, 0)]);
        log.record_final(&fixture.create_final(1).body);
        let due_entries = [50, 51, 62, 63, 96, 97].map(|height| find_due_entries(&log, height));
        assert_eq!(due_entries, [refresh, (None, 0), (None, 0), handoff, handoff, (None, 1)]);
        assert_eq!(
            log.submit_roster(&fixture.create_context(0), 1, fixture.genesis.committee.clone()),
            Ok(true)
        );
        assert_eq!(find_due_entries(&log, 51), handoff);
    }

    #[test]
    fn upcoming_handoff_has_the_header_of_the_lead() {
        let fixture = Fixture::new(4);
        let mut context = fixture.create_context(0);
        let mut log = fixture.create_log(&context, &MemoryStore::default());
        let schedule = Schedule {
            phase_window: fixture.genesis.schedule.round_interval * 3,
            ..fixture.genesis.schedule
        };
        assert!(find_upcoming_handoff(&log, &schedule, Height(50)).is_none());
        assert_eq!(
            log.submit_roster(&fixture.create_context(0), 1, fixture.genesis.committee.clone()),
            Ok(true)
        );
        let expected = Some(
            poll_open_plan(&mut context, &log, Height(51), SharingAge::Current, Duration::ZERO)
                .unwrap()
                .header,
        );
        let headers = [38, 39, 50, 51]
            .map(|height| Some(find_upcoming_handoff(&log, &schedule, Height(height))?.header));
        assert_eq!(headers, [None, expected, expected, None]);
    }
}
