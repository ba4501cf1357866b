//! Records when a traced validator reaches each step of a ceremony, and what it has spent its time on until then.

use std::{collections::BTreeSet, fs, time::Duration};

use pelagic_protocol::{CeremonyKind, Phase, StatusReport};
use serde::{Deserialize, Serialize};

/// The unit of the times in `/proc/self/stat`, which Linux fixes.
const TICK_MS: u64 = 10;

/// A step of a ceremony, in the usual order.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    /// The process runs, and knows of no ceremony.
    Started,
    /// It has the Open.
    Opened,
    /// It has acknowledged a dealing.
    Acknowledged,
    /// It knows of `q` complete dealings.
    Completed,
    /// It has endorsed a transcript.
    Endorsed,
    /// It has the Activate.
    Activated,
    /// It has its first share, which only a genesis reports.
    Derived,
    /// The ceremony ended without a sharing.
    Abandoned,
}

/// A process's times since its start. Its threads add up, and a sync can overlap the others.
#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct Usage {
    /// On a processor, outside the kernel.
    pub user_ms: u64,
    /// In the kernel, mostly for sockets.
    pub kernel_ms: u64,
    /// Runnable, and waiting for a processor. Threads that have ended are left out.
    pub runnable_ms: u64,
    /// While a journal write was pending.
    pub sync_ms: u64,
}

impl Usage {
    /// Reads the times of this process, whose journal writes were pending for `sync`.
    pub(super) fn read_own(sync: Duration) -> Self {
        let parse_field = |text: &str, index| text.split_whitespace().nth(index)?.parse::<u64>().ok();
        let status = fs::read_to_string("/proc/self/stat").unwrap_or_default();
        // The process's name, in parentheses, may contain spaces.
        let fields = status.rsplit(')').next().unwrap_or_default();
        let [user_ms, kernel_ms] = [11, 12].map(|index| parse_field(fields, index).unwrap_or(0) * TICK_MS);
        let runnable_ns: u64 = (fs::read_dir("/proc/self/task").into_iter().flatten().flatten())
            .filter_map(|task| parse_field(&fs::read_to_string(task.path().join("schedstat")).ok()?, 1))
            .sum();
        Self { user_ms, kernel_ms, runnable_ms: runnable_ns / 1_000_000, sync_ms: sync.as_millis() as u64 }
    }

    /// Returns the times in the order of the fields.
    pub fn to_array(self) -> [u64; 4] {
        [self.user_ms, self.kernel_ms, self.runnable_ms, self.sync_ms]
    }
}

/// The first time that a validator's process was seen at a step.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub struct Milestone {
    /// The first epoch in which the ceremony's shares sign; 0 for the genesis.
    pub epoch: u64,
    /// The step.
    pub step: Step,
    /// Unix milliseconds.
    pub time_ms: u64,
    /// The process's times until then.
    pub usage: Usage,
}

/// The steps that one process has reached, by epoch. Refreshes are left out.
#[derive(Default)]
pub(super) struct ReachedSteps(BTreeSet<(u64, Step)>);

impl ReachedSteps {
    /// Returns the epoch and step of what is new in `status`. `has_endorsed` covers the time since the last call.
    pub(super) fn add_status(&mut self, status: &StatusReport, has_endorsed: bool) -> Vec<(u64, Step)> {
        let mut steps = vec![(0, Step::Started)];
        if let Some(ceremony) = status.ceremony.as_ref().filter(|report| report.kind != CeremonyKind::Refresh)
        {
            let has_reached = |phase| phase <= ceremony.phase && ceremony.phase != Phase::Abandoned;
            // An endorsement in the same interval as the Open may be that of the Open.
            let was_open = self.0.contains(&(ceremony.epoch, Step::Opened));
            let has_ended =
                [Step::Activated, Step::Abandoned].map(|step| self.0.contains(&(ceremony.epoch, step)));
            let conditions = [
                (Step::Opened, true),
                (Step::Acknowledged, has_reached(Phase::Respond)),
                (Step::Completed, has_reached(Phase::Derive)),
                (Step::Endorsed, has_endorsed && was_open && !has_ended.contains(&true)),
                (Step::Activated, has_reached(Phase::Activated)),
                (Step::Derived, ceremony.kind == CeremonyKind::Genesis && status.has_share),
                (Step::Abandoned, ceremony.phase == Phase::Abandoned),
            ];
            steps.extend(
                conditions.iter().filter(|(_, holds)| *holds).map(|(step, _)| (ceremony.epoch, *step)),
            );
        }
        steps.retain(|step| self.0.insert(*step));
        steps
    }
}
