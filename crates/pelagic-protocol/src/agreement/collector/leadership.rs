//! Who leads the collectors, and when this validator claims the lead (C6).

use std::time::Duration;

use pelagic_types::committee::Committee;
use pelagic_types::identifiers::{Height, PeerId, Position};
use pelagic_types::message::LeaderClaim;

use super::targets::Targets;
use crate::context::Context;
use crate::io::Event;

/// For how long a replaced leader makes no claim for its location. It may be near the quorum and still slow, so this
/// doubles with each replacement.
const MIN_SUSPENSION: Duration = Duration::from_secs(1);
const MAX_SUSPENSION: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Leadership {
    /// The leader, with its newest claim.
    leader: Option<(PeerId, LeaderClaim)>,
    /// The previous leader, and the last height that it leads.
    predecessor: (Option<PeerId>, Height),
    change_count: u64,
    /// This validator's figure at the end of the last even height, when all present members had signed.
    previous_round_trip_ms: Option<u16>,
    suspension: Duration,
    suspended_until: Duration,
}

impl Leadership {
    pub fn find_leader_index(&self, position: Position, committee: &Committee) -> Option<u16> {
        match (position, self.predecessor) {
            (Position::Height(height), (peer, last_height)) if height <= last_height => {
                committee.find_index(&peer?)
            }
            _ => committee.find_index(&self.leader?.0),
        }
    }

    pub fn set_leader(&mut self, peer: PeerId, claim: LeaderClaim) {
        self.leader = Some((peer, claim));
    }

    pub fn get_change_count(&self) -> u64 {
        self.change_count
    }

    /// Returns the claim to announce at a position, given the one `measured` over its senders so far. A collector
    /// claims the lead if it `has_claimed` at that position, or is clearly nearer to a quorum than the leader.
    pub fn build_claim(
        &self,
        context: &Context,
        measured: LeaderClaim,
        has_claimed: bool,
    ) -> Option<LeaderClaim> {
        let is_nearer = self.leader.is_some_and(|(peer, claim)| {
            let gain_ms = claim.quorum_round_trip_ms.saturating_sub(measured.quorum_round_trip_ms);
            peer != context.own_peer
                && Duration::from_millis(gain_ms.into()) > context.config.max_round_trip / 10
        });
        let quorum_round_trip_ms =
            measured.quorum_round_trip_ms.min(self.previous_round_trip_ms.unwrap_or(u16::MAX));
        let claim = LeaderClaim { quorum_round_trip_ms, ..measured };
        (has_claimed || is_nearer && context.now >= self.suspended_until).then_some(claim)
    }

    /// Applies the claims of the final, even `height`, at which this validator has `measured` its own if it collected.
    /// Returns whether the leader has changed.
    pub fn close_height(
        &mut self,
        context: &mut Context,
        height: Height,
        committee: &Committee,
        targets: &Targets,
        measured: Option<LeaderClaim>,
    ) -> bool {
        self.previous_round_trip_ms = measured.map(|claim| claim.quorum_round_trip_ms);
        let leader_index = self.find_leader_index(Position::Height(height), committee);
        let successor = targets.choose_leader().filter(|index| Some(*index) != leader_index);
        if successor.is_some() && self.leader.is_some_and(|(peer, _)| peer == context.own_peer) {
            self.suspension = (self.suspension * 2).clamp(MIN_SUSPENSION, MAX_SUSPENSION);
            self.suspended_until = context.now + self.suspension;
        }
        if successor.is_some() {
            // Some members have already voted at the next height, and the successor would get their votes late.
            self.predecessor = (self.leader.map(|(peer, _)| peer), height + 1);
        }
        if let Some(index) = successor.or(leader_index)
            && let Some(claim) = targets.find_claim(index)
        {
            self.leader = Some((committee.get_peer(index), claim));
        }
        if let Some(index) = successor {
            self.change_count += 1;
            context.report_event(Event::LeaderChanged { leader: committee.get_peer(index) });
        }
        successor.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::Fixture;

    #[test]
    fn claims_the_lead_when_clearly_nearer_unless_it_was_just_replaced() {
        let fixture = Fixture::new(4);
        let (mut context, mut leadership) = (fixture.create_context(0), Leadership::default());
        let [near, similar, far] = [160, 200, 220]
            .map(|quorum_round_trip_ms| LeaderClaim { quorum_round_trip_ms, is_leader: false });
        for (height, claimant, expected) in [(2, 1, Some(near)), (4, 0, None), (6, 1, None)] {
            let committee = &fixture.genesis.committee;
            let [position, next, effective] =
                [0, 1, 2].map(|offset| Position::Height(Height(height + offset)));
            let (mut targets, previous) =
                (Targets::new(position, committee, 4), leadership.find_leader_index(position, committee));
            targets.set_leader(previous);
            targets.record_claim(claimant, far);
            assert!(leadership.close_height(&mut context, Height(height), committee, &targets, None));
            assert_eq!(
                [next, effective].map(|position| leadership.find_leader_index(position, committee)),
                [previous, Some(claimant)]
            );
            assert_eq!(
                [near, similar].map(|claim| leadership.build_claim(&context, claim, false)),
                [expected, None]
            );
        }
    }
}
