//! The order in which members propose, and in which endorsers consider their drafts (R2).

use std::time::Duration;

use pelagic_types::committee::Committee;
use pelagic_types::statement::{Ticket, compute_tier};

use crate::context::Context;

/// The expected number of tickets in tier 0. With `f` members absent, it is empty with probability 7%.
const FIRST_TIER_SIZE: u16 = 4;

/// The lowest is the best.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    /// Each has twice as many members as the one before.
    pub tier: u32,
    priority: u64,
    /// The expected number of members with a better rank.
    pub index: u16,
    tier_delay: Duration,
    /// Separates the turns within a tier.
    offset: Duration,
}

/// Returns `D`, the time that a draft has to get its quorum before the next ones are checked.
pub(crate) fn compute_endorsement_delay(context: &Context) -> Duration {
    context.config.endorsement_delay.min(context.get_phase_window())
}

impl Rank {
    /// Returns the rank for an Open of the member at `index` of the position's public ranking.
    pub fn from_ranking(context: &Context, index: u16) -> Self {
        let tier_delay = context.config.candidate_delay.min(context.get_phase_window());
        Self { tier: compute_tier(index), priority: index.into(), index, tier_delay, offset: Duration::ZERO }
    }

    /// Returns the rank for an Activate.
    pub fn from_ticket(context: &Context, committee: &Committee, ticket: &Ticket) -> Self {
        let (index, tier_delay) =
            (ticket.compute_rank(committee.get_size()), compute_endorsement_delay(context));
        let step = context.config.max_round_trip.min(tier_delay / 16);
        Self {
            tier: compute_tier(index / FIRST_TIER_SIZE),
            priority: ticket.compute_priority(),
            index,
            tier_delay,
            offset: step * (index % FIRST_TIER_SIZE).into(),
        }
    }

    /// Returns the rank of a proposer's draft that follows `count` others.
    pub fn add_tiers(self, count: usize) -> Self {
        Self { tier: self.tier + count as u32, ..self }
    }

    /// Returns the rank of a draft that the endorser would have built itself.
    pub fn move_to_first_tier(self) -> Self {
        Self { tier: 0, ..self }
    }

    /// Returns the time from a member's readiness to the start of this tier.
    pub fn compute_tier_start(&self) -> Duration {
        self.tier_delay * self.tier
    }

    /// Returns the time from a member's readiness to its turn. It `is_contested` if another draft is being considered.
    pub fn compute_turn_start(&self, context: &Context, is_contested: bool) -> Duration {
        let tier_start = match is_contested {
            true => compute_endorsement_delay(context) * self.tier.max(1),
            false => self.compute_tier_start(),
        };
        tier_start + self.offset
    }
}
