//! The block schedule: a pure function of the scenario, so every host and the checker derive the same one.

use sha2::{Digest, Sha256};

use crate::scenario::Scenario;

/// The chain's name in the trust anchor.
pub const CHAIN_ID: &str = "pelagic-testbed";
/// The height of the first block.
pub const FIRST_HEIGHT: u64 = 1;

/// The chain's plan for one height.
#[derive(Clone, Copy, Debug)]
pub struct Slot {
    /// The round that produces the height.
    pub round: u64,
    /// Milliseconds from the start of the chain until the block exists: the round's due time, or the
    /// end of its burst. Latency is measured from then.
    pub release_ms: u64,
    /// The height has several blocks.
    pub forks: bool,
}

/// The slots of all heights of a scenario.
pub struct Schedule {
    slots: Vec<Slot>,
}

impl Schedule {
    /// Derives the schedule of `scenario`.
    pub fn new(scenario: &Scenario) -> Self {
        let feed = &scenario.feed;
        let occurs = |label, round, percent| derive_random(scenario.seed, label, &[round]) % 100 < percent;
        let build_slot = |round: u64| {
            let rounds_to_burst =
                round.checked_next_multiple_of(feed.burst_every_rounds).map_or(0, |end| end - round);
            let withheld_rounds = if rounds_to_burst < feed.burst_rounds { rounds_to_burst } else { 0 };
            let release_ms = (round + withheld_rounds) * feed.round_interval_ms;
            let forks =
                round.is_multiple_of(feed.fork_every_rounds) || occurs("fork", round, feed.fork_percent);
            Slot { round, release_ms, forks }
        };
        let rounds = (1..=scenario.rounds).filter(|round| !occurs("skip", *round, feed.skip_percent));
        Self { slots: rounds.map(build_slot).collect() }
    }

    /// Returns the slot of `height`, if the chain produces it.
    pub fn get_slot(&self, height: u64) -> Option<Slot> {
        self.slots.get(usize::try_from(height.checked_sub(FIRST_HEIGHT)?).ok()?).copied()
    }

    /// Returns the height of the last block.
    pub fn get_last_height(&self) -> u64 {
        FIRST_HEIGHT + self.slots.len() as u64 - 1
    }
}

/// Derives 32 bytes from the scenario's `seed`, a purpose and its parameters.
pub fn derive_seed(seed: u64, label: &str, parameters: &[u64]) -> [u8; 32] {
    let hasher = Sha256::new().chain_update(seed.to_be_bytes()).chain_update(label);
    parameters.iter().fold(hasher, |hasher, value| hasher.chain_update(value.to_be_bytes())).finalize().into()
}

/// Derives an integer from the scenario's `seed`, a purpose and its parameters.
pub fn derive_random(seed: u64, label: &str, parameters: &[u64]) -> u64 {
    u64::from_be_bytes(derive_seed(seed, label, parameters).as_chunks().0[0])
}
