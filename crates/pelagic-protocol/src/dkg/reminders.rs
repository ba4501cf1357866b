//! Asks peers to repeat a registration or contribution that may have been lost.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::context::{Context, sample_items};
use crate::timer::Timer;
use crate::types::identifiers::{CeremonyId, PeerId};
use crate::types::message::CeremonyMessage;

/// While messages keep arriving the others are probably under way, so up to this many intervals in a row are skipped.
const MAX_SKIPPED_COUNT: u32 = 3;
/// Everyone reminds the slowest peers, so reminders back off until one of those gets about this many per interval.
const MAX_RECEIVED_COUNT: u16 = 16;

pub(super) struct Reminders {
    remind_at: Duration,
    previous_missing_count: usize,
    skipped_count: u32,
    /// For each missing peer that was reminded: when it may be again, and the number of intervals until then.
    backoffs: BTreeMap<(CeremonyId, PeerId), (Duration, u32)>,
}

impl Reminders {
    pub fn new(context: &Context) -> Self {
        Self {
            remind_at: context.now + context.get_broadcast_duration() + context.get_reminder_interval(),
            previous_missing_count: 0,
            skipped_count: 0,
            backoffs: BTreeMap::new(),
        }
    }

    /// Reminds some of the peers that `list_missing` returns, if that is due.
    pub fn send_reminders(
        &mut self,
        context: &mut Context,
        list_missing: impl FnOnce() -> BTreeSet<(CeremonyId, PeerId)>,
    ) {
        if !context.poll_interval(Timer::Control, &mut self.remind_at, context.get_reminder_interval()) {
            return;
        }
        let missing = list_missing();
        self.backoffs.retain(|key, _| missing.contains(key));
        let has_progressed =
            missing.len() < std::mem::replace(&mut self.previous_missing_count, missing.len());
        self.skipped_count =
            if has_progressed { (self.skipped_count + 1) % (MAX_SKIPPED_COUNT + 1) } else { 0 };
        if self.skipped_count == 0 {
            let is_due = |key: &_| self.backoffs.get(key).is_none_or(|(due_at, _)| *due_at <= context.now);
            let due = missing.into_iter().filter(is_due).collect();
            let max_multiple = context.get_committee_size().div_ceil(MAX_RECEIVED_COUNT).into();
            for (ceremony, peer) in sample_items(&mut context.rng, due, context.config.reminder_count) {
                let (due_at, multiple) = self.backoffs.entry((ceremony, peer)).or_insert((context.now, 1));
                *multiple = (*multiple * 4).min(max_multiple);
                *due_at = context.now + context.get_reminder_interval() * *multiple;
                context.send_message([peer], CeremonyMessage::Reminder(ceremony));
            }
        }
    }
}
