//! Reports when half, 90% and all of the traced validators reached each step of a ceremony, and how they spent the time.

use std::{collections::BTreeMap, fmt};

use itertools::Itertools;

use super::history::History;
use crate::{
    record::Event,
    schedule::FIRST_HEIGHT,
    trace::milestones::{Milestone, Step},
};

/// One validator's time from its preceding milestone to `end`.
struct Interval {
    validator: usize,
    start: Milestone,
    end: Milestone,
}

/// The steps of a run's ceremonies; none unless it was traced.
pub struct Phases {
    /// By epoch and step, in the order of their ends.
    intervals: BTreeMap<(u64, Step), Vec<Interval>>,
    /// By epoch, the Unix time of the first validator's start, or of the start of the handoff's lead.
    origins_ms: BTreeMap<u64, u64>,
}

impl Phases {
    /// Collects the milestones of `history`.
    pub fn measure(history: &History) -> Self {
        let scenario = &history.scenario;
        let founder_count = usize::from(scenario.build_plan().get_founder_count());
        let traces = history.other_events.iter().filter_map(|event| match event {
            Event::Milestones { validator, milestones } => Some((*validator, milestones.as_slice())),
            _ => None,
        });
        Self::collect_intervals(traces, founder_count, |epoch| {
            let boundary = FIRST_HEIGHT + epoch * scenario.committee.epoch_length;
            history.get_release_ms(boundary.checked_sub(scenario.compute_handoff_lead())?)
        })
    }

    fn collect_intervals<'a>(
        traces: impl Iterator<Item = (usize, &'a [Milestone])>,
        founder_count: usize,
        find_lead_start_ms: impl Fn(u64) -> Option<u64>,
    ) -> Self {
        let (mut intervals, mut origins_ms) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        for (validator, milestones) in traces {
            // A restarted process reports its steps again, and its usage counts from 0.
            let length = milestones.iter().skip(1).take_while(|end| end.step != Step::Started).count();
            let pairs = milestones.iter().tuple_windows().take(length);
            // A joiner only replays the genesis.
            for (&start, &end) in pairs.filter(|(_, end)| end.epoch > 0 || validator < founder_count) {
                intervals.entry((end.epoch, end.step)).or_default().push(Interval { validator, start, end });
                let origin_ms = find_lead_start_ms(end.epoch).unwrap_or(start.time_ms);
                let earliest_ms = origins_ms.entry(end.epoch).or_insert(origin_ms);
                *earliest_ms = origin_ms.min(*earliest_ms);
            }
        }
        intervals.values_mut().for_each(|list| list.sort_by_key(|interval| interval.end.time_ms));
        Self { intervals, origins_ms }
    }

    fn compute_seconds(&self, milestone: &Milestone) -> f64 {
        (milestone.time_ms as f64 - self.origins_ms[&milestone.epoch] as f64) / 1000.0
    }

    /// Returns one line per validator and step.
    pub fn format_csv(&self) -> String {
        let rows = self.intervals.values().flatten().map(|interval| {
            let Interval { validator, end, .. } = interval;
            let (second, times) = (self.compute_seconds(end), interval.compute_times_ms());
            format!("{},{:?},{validator},{second:.1},{}\n", end.epoch, end.step, times.iter().join(","))
        });
        format!(
            "epoch,step,validator,second,elapsed_ms,user_ms,kernel_ms,runnable_ms,sync_ms\n{}",
            rows.format("")
        )
    }
}

impl Interval {
    /// Returns its length, and then the increases of the usage.
    fn compute_times_ms(&self) -> [u64; 5] {
        let (before, after) = (self.start.usage.to_array(), self.end.usage.to_array());
        let [user, kernel, runnable, sync] =
            std::array::from_fn(|index| after[index].saturating_sub(before[index]));
        [self.end.time_ms.saturating_sub(self.start.time_ms), user, kernel, runnable, sync]
    }
}

fn describe_shares(intervals: &[Interval]) -> String {
    let sum_times =
        |index: usize| intervals.iter().map(|interval| interval.compute_times_ms()[index]).sum::<u64>();
    let percentages = (1..5).map(|index| 100.0 * sum_times(index) as f64 / sum_times(0).max(1) as f64);
    format!("{:.1}", percentages.format(" / "))
}

impl fmt::Display for Phases {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        if !self.intervals.is_empty() {
            writeln!(
                formatter,
                "ceremony steps: seconds of half / 90% / all; % of the time in user code / the kernel / the run queue / syncs"
            )?;
        }
        for ((epoch, step), intervals) in &self.intervals {
            let count = intervals.len();
            let [half, most, all] = [50, 90, 100].map(|percent| (count * percent).div_ceil(100));
            let seconds = [half, most, all].map(|rank| self.compute_seconds(&intervals[rank - 1].end));
            writeln!(
                formatter,
                "  epoch {epoch} {step:?}, {count} validators: {:.1} (validator {}); first 90%: {}; the rest: {}",
                seconds.iter().format(" / "),
                intervals[count - 1].validator,
                describe_shares(&intervals[..most]),
                describe_shares(&intervals[most..]),
            )?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::trace::milestones::Usage;

    #[test]
    fn separates_the_last_tenth_and_ignores_joiners_and_restarted_processes() {
        let create_milestone = |step, time_ms, user_ms, sync_ms| Milestone {
            epoch: 0,
            step,
            time_ms,
            usage: Usage { user_ms, sync_ms, ..Usage::default() },
        };
        let traces = Vec::from_iter((1..=11).map(|second| {
            let (user_ms, sync_ms) = if second < 10 { (250 * second, 0) } else { (0, 5_000) };
            [
                create_milestone(Step::Started, 7_000, 30, 0),
                create_milestone(Step::Opened, 7_000 + 1_000 * second, 30 + user_ms, sync_ms),
                create_milestone(Step::Started, 90_000, 0, 0),
                create_milestone(Step::Opened, 99_000, 0, 0),
            ]
        }));
        let phases =
            Phases::collect_intervals(traces.iter().map(|trace| &trace[..]).enumerate(), 10, |_| None);
        let expected = "  epoch 0 Opened, 10 validators: 5.0 / 9.0 / 10.0 (validator 9); \
                        first 90%: 25.0 / 0.0 / 0.0 / 0.0; the rest: 0.0 / 0.0 / 0.0 / 50.0";
        assert_eq!(Vec::from_iter(phases.to_string().lines().skip(1)), [expected]);
    }
}
