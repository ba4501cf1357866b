//! The regions of a scenario: their round trips, their members, and the latency floor that follows.

use std::{cmp::Reverse, time::Duration};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::schedule::derive_random;

/// The most regions. Each can have a relay, for which one port is reserved.
pub const MAX_REGION_COUNT: usize = 8;
const MAX_ROUND_TRIP_MS: u64 = 10_000;
/// The vote, the certificate and the receipt.
const STEP_COUNT: usize = 3;

/// The `[network]` table.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct NetworkSettings {
    /// The regions.
    pub topology: TopologySetting,
    /// The share of the packets between different regions that is dropped, in each direction.
    #[serde(default)]
    pub loss_percent: f64,
}

/// The value of `network.topology`.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
#[serde(
    untagged,
    expecting = "network.topology is \"three_regions\", \"eight_sites\", or a table with weights and round_trips_ms"
)]
pub enum TopologySetting {
    /// A built-in topology.
    Named(TopologyName),
    /// Any other.
    Listed(Topology),
}

/// A built-in topology.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum TopologyName {
    /// Round trips of 80, 160 and 220 ms.
    ThreeRegions,
    /// Frankfurt, London, Stockholm, Virginia, California, Tokyo, Singapore and São Paulo, weighted by the
    /// locations of Solana's validators in epoch 860, with the median round trips between AWS regions of July 2025.
    EightSites,
}

/// Regions, numbered from 0.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Topology {
    /// The relative number of members in each region.
    pub weights: Vec<usize>,
    /// The upper triangle: row `r` has the round trips inside region `r`, and then to each later region.
    pub round_trips_ms: Vec<Vec<u64>>,
}

impl NetworkSettings {
    /// Returns the regions.
    pub fn get_topology(&self) -> Topology {
        let (weights, rows): (&[usize], &[&[u64]]) = match &self.topology {
            TopologySetting::Listed(topology) => return topology.clone(),
            TopologySetting::Named(TopologyName::ThreeRegions) => {
                (&[136, 136, 128], &[&[0, 80, 160], &[0, 220], &[0]])
            }
            TopologySetting::Named(TopologyName::EightSites) => (
                &[107, 130, 35, 65, 25, 10, 15, 13],
                &[
                    &[4, 18, 23, 93, 153, 227, 161, 205],
                    &[3, 31, 78, 148, 213, 170, 187],
                    &[3, 112, 173, 247, 181, 223],
                    &[6, 64, 150, 219, 115],
                    &[3, 108, 170, 175],
                    &[3, 71, 259],
                    &[4, 328],
                    &[3],
                ],
            ),
        };
        Topology { weights: weights.to_vec(), round_trips_ms: rows.iter().map(|row| row.to_vec()).collect() }
    }

    /// Checks the ranges, and the shape of `round_trips_ms`.
    pub fn validate(&self) -> Result<()> {
        let (Topology { weights, round_trips_ms }, loss_percent) = (self.get_topology(), self.loss_percent);
        ensure!((0.0..100.0).contains(&loss_percent), "loss_percent {loss_percent} is outside 0..100");
        let region_count = weights.len();
        ensure!(
            (1..=MAX_REGION_COUNT).contains(&region_count) && weights.iter().all(|w| (1..=1000).contains(w)),
            "weights {weights:?} must be 1 to {MAX_REGION_COUNT} values in 1..=1000"
        );
        ensure!(
            round_trips_ms.iter().map(Vec::len).eq((1..=region_count).rev()),
            "round_trips_ms must have {region_count} rows, with {region_count} values in the first and 1 in the last"
        );
        let max_ms = round_trips_ms.iter().flatten().copied().max().unwrap_or(0);
        ensure!(max_ms <= MAX_ROUND_TRIP_MS, "round_trips_ms {max_ms} exceeds {MAX_ROUND_TRIP_MS}");
        Ok(())
    }
}

impl Topology {
    /// Returns the number of regions.
    pub fn count_regions(&self) -> usize {
        self.weights.len()
    }

    /// Returns the one-way delay between two regions.
    pub fn get_delay(&self, source: usize, destination: usize) -> Duration {
        Duration::from_millis(self.round_trips_ms[source.min(destination)][source.abs_diff(destination)]) / 2
    }

    /// Returns the region of each member index. The counts follow `weights` by the largest remainders, and
    /// the order is random, so that no group with a `step` coincides with a region.
    pub fn assign_regions(&self, committee_size: usize, seed: u64) -> Vec<usize> {
        let total_weight: usize = self.weights.iter().sum();
        let get_quota = |region: usize| self.weights[region] * committee_size;
        let mut regions: Vec<usize> = (0..self.count_regions())
            .flat_map(|region| std::iter::repeat_n(region, get_quota(region) / total_weight))
            .collect();
        let mut by_remainder: Vec<usize> = (0..self.count_regions()).collect();
        by_remainder.sort_by_key(|region| Reverse(get_quota(*region) % total_weight));
        regions.extend(&by_remainder[..committee_size - regions.len()]);
        fastrand::Rng::with_seed(derive_random(seed, "regions", &[])).shuffle(&mut regions);
        regions
    }

    /// Returns the earliest time at which a client in each region can have a height, or `None` without a quorum.
    ///
    /// Region `r` has `member_counts[r]` running members, which all receive the block at time 0. In each of three
    /// steps every member spends `step_time`, sends to every other, and waits for `quorum` messages.
    pub fn compute_floor(
        &self,
        member_counts: &[usize],
        quorum: usize,
        step_time: Duration,
    ) -> Option<Vec<Duration>> {
        let regions = 0..self.count_regions();
        let mut times = vec![Duration::ZERO; regions.len()];
        for _ in 0..STEP_COUNT {
            let compute_quorum_time = |destination: usize| {
                let mut arrivals: Vec<(Duration, usize)> = (regions.clone())
                    .map(|source| {
                        let arrival = times[source] + step_time + self.get_delay(source, destination);
                        (arrival, member_counts[source])
                    })
                    .collect();
                arrivals.sort_unstable();
                let mut arrived_count = 0;
                arrivals.into_iter().find_map(|(arrival, member_count)| {
                    arrived_count += member_count;
                    (arrived_count >= quorum).then_some(arrival)
                })
            };
            times = regions.clone().map(compute_quorum_time).collect::<Option<_>>()?;
        }
        let compute_delivery_time = |client: usize| {
            let servers = regions.clone().filter(|server| member_counts[*server] > 0);
            servers.map(|server| times[server] + self.get_delay(server, client)).min()
        };
        regions.clone().map(compute_delivery_time).collect()
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    fn create_topology(name: TopologyName) -> Topology {
        let settings = NetworkSettings { topology: TopologySetting::Named(name), loss_percent: 0.0 };
        settings.validate().unwrap();
        settings.get_topology()
    }

    fn compute_floor_ms(name: TopologyName, member_counts: &[usize], step_ms: u64) -> Option<Vec<u128>> {
        let floor =
            create_topology(name).compute_floor(member_counts, 267, Duration::from_millis(step_ms))?;
        Some(floor.iter().map(Duration::as_millis).collect())
    }

    #[test]
    fn floor_of_three_regions_waits_for_the_nearest_quorum() {
        let compute = |counts, step_ms| compute_floor_ms(TopologyName::ThreeRegions, counts, step_ms);
        assert_eq!(compute(&[136, 136, 128], 0).unwrap(), [120, 120, 190]);
        assert_eq!(compute(&[136, 136, 128], 10).unwrap(), [150, 150, 220]);
        assert_eq!(compute(&[91, 91, 85], 0).unwrap(), [300, 330, 330]);
        assert_eq!(compute(&[136, 131, 0], 0).unwrap(), [120, 120, 200]);
        assert_eq!(compute(&[91, 91, 84], 0), None);
    }

    #[test]
    fn sixth_absent_european_moves_the_quorum_across_the_atlantic() {
        let compute = |frankfurt_count| {
            let counts = [frankfurt_count, 130, 35, 65, 25, 10, 15, 13];
            compute_floor_ms(TopologyName::EightSites, &counts, 0).unwrap()[1]
        };
        assert_eq!([compute(102), compute(101)], [48, 133]);
    }

    #[test]
    fn region_sizes_follow_the_weights() {
        let count_members = |name, size| {
            let regions = create_topology(name).assign_regions(size, 1);
            regions.into_iter().sorted().dedup_with_count().map(|(count, _)| count).collect_vec()
        };
        assert_eq!(count_members(TopologyName::ThreeRegions, 400), [136, 136, 128]);
        assert_eq!(count_members(TopologyName::ThreeRegions, 49), [17, 16, 16]);
        assert_eq!(count_members(TopologyName::EightSites, 100), [27, 33, 9, 16, 6, 2, 4, 3]);
    }
}
