//! The members that collect for a period of heights, so that no region lacks a collector (C12).

use std::collections::{BTreeMap, BTreeSet};

use pelagic_types::identifiers::{Height, PeerId};

/// The heights of one period. Its deputies announce themselves in the middle of the preceding one.
const PERIOD_LENGTH: u64 = 8;
const MAX_REGIONAL_COLLECTOR_COUNT: usize = 3;

/// By period.
#[derive(Default)]
pub(super) struct RegionalCollectors(BTreeMap<u64, BTreeSet<PeerId>>);

pub(super) fn is_announcement_height(height: Height) -> bool {
    height.0 % PERIOD_LENGTH == PERIOD_LENGTH / 2
}

impl RegionalCollectors {
    /// Records that `peer` announced itself at `height`. The result is independent of the order of announcements.
    pub fn record_announcement(&mut self, peer: PeerId, height: Height, final_height: Height) {
        self.0.retain(|period, _| *period >= final_height.0 / PERIOD_LENGTH);
        if height.0.abs_diff(final_height.0) < PERIOD_LENGTH {
            let regional_collectors = self.0.entry(height.0 / PERIOD_LENGTH + 1).or_default();
            regional_collectors.insert(peer);
            if regional_collectors.len() > MAX_REGIONAL_COLLECTOR_COUNT {
                regional_collectors.pop_last();
            }
        }
    }

    pub fn iterate_regional_collectors(&self, height: Height) -> impl Iterator<Item = &PeerId> {
        self.0.get(&(height.0 / PERIOD_LENGTH)).into_iter().flatten()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_the_three_lowest_peers_of_a_near_period() {
        let mut regional_collectors = RegionalCollectors::default();
        for (byte, height) in [(5, 12), (2, 12), (4, 12), (3, 12), (1, 20), (0, u64::MAX)] {
            regional_collectors.record_announcement(PeerId([byte; 32]), Height(height), Height(11));
        }
        let list_bytes = |height| {
            Vec::from_iter(
                regional_collectors.iterate_regional_collectors(Height(height)).map(|peer| peer.0[0]),
            )
        };
        assert_eq!([15, 16, 23, 24].map(list_bytes), [vec![], vec![2, 3, 4], vec![2, 3, 4], vec![]]);
        assert_eq!(regional_collectors.0.len(), 1);
    }
}
