//! How the recent heights, and the slow ones, became final. It is the source of `/v1/heights/{height}`.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use pelagic_protocol::HeightDelay;
use serde::Serialize;

const MAX_RECENT_COUNT: usize = 4096;
const MAX_SLOW_COUNT: usize = 256;

/// The body of `/v1/heights/{height}`.
#[derive(Clone, Default, Serialize)]
pub(crate) struct HeightRecord {
    height: u64,
    /// In Unix milliseconds, or `None` while the height is open.
    finalized_at_ms: Option<u64>,
    collectors: Vec<u16>,
    steps: Option<StepDurations>,
    delays: Vec<HeightDelay>,
}

#[derive(Clone, Serialize)]
struct StepDurations {
    vote_ms: f64,
    sign_ms: f64,
    store_ms: f64,
}

#[derive(Default)]
struct Records {
    recent: BTreeMap<u64, HeightRecord>,
    /// The heights with a delay, which outlive the others.
    slow: BTreeMap<u64, HeightRecord>,
}

#[derive(Default)]
pub(crate) struct HeightLog(Mutex<Records>);

/// Returns the record of `height`, after evicting the lowest one if `records` would exceed `max_count`.
fn open_record(
    records: &mut BTreeMap<u64, HeightRecord>,
    height: u64,
    max_count: usize,
) -> &mut HeightRecord {
    if records.len() >= max_count && !records.contains_key(&height) {
        records.pop_first();
    }
    records.entry(height).or_insert_with(|| HeightRecord { height, ..HeightRecord::default() })
}

impl HeightLog {
    pub(super) fn record_delay(&self, height: u64, delay: HeightDelay) {
        let mut records = self.0.lock();
        let record = open_record(&mut records.slow, height, MAX_SLOW_COUNT);
        record.collectors.clone_from(&delay.collectors);
        record.delays.push(delay);
    }

    pub(super) fn record_final(
        &self,
        height: u64,
        collectors: Vec<u16>,
        step_durations: Option<[Duration; 3]>,
    ) {
        let Records { recent, slow } = &mut *self.0.lock();
        let record = slow.get_mut(&height).unwrap_or_else(|| open_record(recent, height, MAX_RECENT_COUNT));
        record.finalized_at_ms =
            Some(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64);
        record.collectors = collectors;
        record.steps = step_durations.map(|durations| {
            let [vote_ms, sign_ms, store_ms] = durations.map(|duration| duration.as_micros() as f64 / 1000.0);
            StepDurations { vote_ms, sign_ms, store_ms }
        });
    }

    pub(crate) fn find_record(&self, height: u64) -> Option<HeightRecord> {
        let records = self.0.lock();
        records.slow.get(&height).or(records.recent.get(&height)).cloned()
    }
}

#[cfg(test)]
mod tests {
    use pelagic_protocol::Step;

    use super::*;

    #[test]
    fn slow_height_outlives_the_recent_ones() {
        let (log, last_height) = (HeightLog::default(), MAX_RECENT_COUNT as u64 + 2);
        let delay =
            HeightDelay { step: Step::Vote, waited_ms: 2000, collectors: vec![0], missing_members: None };
        log.record_delay(1, delay.clone());
        (1..=last_height).for_each(|height| log.record_final(height, vec![0], None));
        let delays = [1, 2, 3, last_height].map(|height| log.find_record(height).map(|record| record.delays));
        assert_eq!(delays, [Some(vec![delay]), None, Some(Vec::new()), Some(Vec::new())]);
    }
}
