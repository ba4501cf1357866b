//! Where the nodes are, and the least latency that their round trips allow.

use std::time::Duration;

use crate::percentiles::Percentiles;

/// In milliseconds.
const REGION_ROUND_TRIPS: [[u64; 3]; 3] = [[1, 80, 160], [80, 1, 220], [160, 220, 1]];
/// In milliseconds, between Frankfurt, London, Stockholm, Virginia, California, Tokyo, Singapore and São Paulo.
const SITE_ROUND_TRIPS: [[u64; 8]; 8] = [
    [4, 18, 23, 93, 153, 227, 161, 205],
    [18, 3, 31, 78, 148, 213, 170, 187],
    [23, 31, 3, 112, 173, 247, 181, 223],
    [93, 78, 112, 6, 64, 150, 219, 115],
    [153, 148, 173, 64, 3, 108, 170, 175],
    [227, 213, 247, 150, 108, 3, 71, 259],
    [161, 170, 181, 219, 170, 71, 4, 328],
    [205, 187, 223, 115, 175, 259, 328, 3],
];
/// How many of 400 members each of those sites has.
const SITE_SIZES: [usize; 8] = [107, 130, 35, 65, 25, 10, 15, 13];

/// The locations of the nodes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Geography {
    /// A round trip of 1 ms.
    OneSite,
    /// Node `index` is in region `index % 3`. The round trips are 80, 160 and 220 ms.
    ThreeRegions,
    /// The distribution of Solana's validators. Three European sites have 68% of the members.
    EightSites,
}

impl Geography {
    /// Returns the location of node `index`.
    pub fn find_site(self, index: usize, committee_size: usize) -> usize {
        match self {
            Self::OneSite => 0,
            Self::ThreeRegions => index % 3,
            Self::EightSites => {
                let offset = index % committee_size * SITE_SIZES.iter().sum::<usize>() / committee_size;
                (1..SITE_SIZES.len())
                    .take_while(|end| SITE_SIZES[..*end].iter().sum::<usize>() <= offset)
                    .count()
            }
        }
    }

    /// Returns the round trip between the nodes `ends`.
    pub fn get_round_trip(self, ends: [usize; 2], committee_size: usize) -> Duration {
        let [first, second] = ends.map(|index| self.find_site(index, committee_size));
        Duration::from_millis(match self {
            Self::OneSite | Self::ThreeRegions => REGION_ROUND_TRIPS[first][second],
            Self::EightSites => SITE_ROUND_TRIPS[first][second],
        })
    }

    /// Returns when the nodes `present`, at least `quorum` of them, complete three steps in which each sends to all.
    pub fn compute_floor(self, present: &[usize], committee_size: usize, quorum: usize) -> Percentiles {
        let mut times = vec![Duration::ZERO; present.len()];
        for _ in 0..3 {
            let find_quorum_time = |recipient: &usize| {
                let mut arrivals = Vec::from_iter(present.iter().zip(&times).map(|(sender, time)| {
                    *time + self.get_round_trip([*sender, *recipient], committee_size) / 2
                }));
                *arrivals.select_nth_unstable(quorum - 1).1
            };
            times = present.iter().map(find_quorum_time).collect();
        }
        Percentiles::from_latencies(times)
    }
}
