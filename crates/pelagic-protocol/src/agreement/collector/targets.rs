//! Who collects: the best-ranked members of a position, the leader, its deputies, backups elected by sortition, and
//! the reserves.

use std::collections::BTreeMap;

use pelagic_types::committee::Committee;
use pelagic_types::identifiers::Position;
use pelagic_types::message::LeaderClaim;
use pelagic_types::misbehavior::Misbehavior;
use pelagic_types::ranking::rank_members;
use pelagic_types::statement::{Claim, Ticket};

use crate::context::Context;

/// How many of the best-ranked members collect for a height of a backlog (C9).
const REDUCED_COLLECTOR_COUNT: usize = 3;

/// The members to which this validator sends the signatures of one position.
pub(super) struct Targets {
    position: Position,
    /// The best-ranked members, then the accepted backups.
    collectors: Vec<u16>,
    /// The first `f + 1` ranks, once the backups have failed too (C13).
    reserves: Vec<u16>,
    /// Whether only the first [`REDUCED_COLLECTOR_COUNT`] of `collectors` and no deputies are targets.
    is_reduced: bool,
    /// Whether any step has an outcome. The later steps need no leader.
    has_outcome: bool,
    /// Whoever has led while this position was open.
    leaders: Vec<u16>,
    regional_collectors: Vec<u16>,
    /// The proposer that this validator follows. It is one of `leaders`, and takes precedence.
    proposer: Option<u16>,
    /// The number of draws that this validator has reached.
    draw_count: u32,
    /// Unverified tickets by sender, with their draws.
    tickets: BTreeMap<u16, (u32, Ticket)>,
    /// Each member's first claim to the lead.
    claims: Vec<(u16, LeaderClaim)>,
}

impl Targets {
    pub fn new(position: Position, committee: &Committee, collector_count: usize) -> Self {
        let mut collectors = rank_members(&committee.get_root(), position, committee.get_size());
        collectors.truncate(collector_count);
        Self {
            position,
            collectors,
            reserves: Vec::new(),
            is_reduced: false,
            has_outcome: false,
            leaders: Vec::new(),
            regional_collectors: Vec::new(),
            proposer: None,
            draw_count: 0,
            tickets: BTreeMap::new(),
            claims: Vec::new(),
        }
    }

    /// Makes `leader` lead, or rank 0 if that is `None`.
    pub fn set_leader(&mut self, leader: Option<u16>) {
        let leader = leader.unwrap_or(self.collectors[0]);
        self.leaders.retain(|other| *other != leader);
        self.leaders.insert(0, leader);
    }

    pub fn set_regional_collectors(&mut self, regional_collectors: Vec<u16>) {
        self.regional_collectors = regional_collectors;
    }

    /// Makes member `index` lead for this position only. Returns whether that is a change.
    pub fn set_proposer(&mut self, index: u16) -> bool {
        self.leaders.extend((!self.leaders.contains(&index)).then_some(index));
        self.proposer.replace(index) != Some(index)
    }

    /// Returns whether `is_reduced` is a change.
    pub fn set_reduced(&mut self, is_reduced: bool) -> bool {
        let has_changed = self.is_reduced != is_reduced;
        self.is_reduced = is_reduced;
        has_changed
    }

    pub fn record_outcome(&mut self) {
        self.has_outcome = true;
    }

    pub fn has_outcome(&self) -> bool {
        self.has_outcome
    }

    pub fn is_reduced(&self) -> bool {
        self.is_reduced
    }

    pub fn has_proposer(&self) -> bool {
        self.proposer.is_some()
    }

    pub fn get_leader(&self) -> u16 {
        self.proposer.unwrap_or(self.leaders[0])
    }

    /// Returns the targets, starting with the leader. In a backlog its processor would limit the throughput, so one
    /// more rank replaces it after the vote quorum (C9).
    pub fn iterate_targets(&self) -> impl Iterator<Item = u16> {
        let (leaders, regional_collectors, collector_count) = match (self.is_reduced, self.has_outcome) {
            (false, _) => (&self.leaders[..], &self.regional_collectors[..], usize::MAX),
            (true, false) => (&self.leaders[..], &[][..], REDUCED_COLLECTOR_COUNT),
            (true, true) => (&[][..], &[][..], REDUCED_COLLECTOR_COUNT + 1),
        };
        let collectors = self
            .iterate_collectors()
            .take(collector_count)
            .filter(|index| !regional_collectors.contains(index));
        let followers = regional_collectors.iter().chain(collectors).filter(|index| !leaders.contains(index));
        leaders.iter().chain(followers).copied()
    }

    fn iterate_collectors(&self) -> impl Iterator<Item = &u16> {
        self.collectors.iter().chain(self.reserves.iter().filter(|index| !self.collectors.contains(index)))
    }

    /// Makes the first `f + 1` ranks targets, so that no `f` faults leave the position without a collector.
    pub fn add_reserves(&mut self, committee: &Committee) {
        if self.reserves.is_empty() {
            self.reserves = rank_members(&committee.get_root(), self.position, committee.get_size());
            self.reserves.truncate(committee.get_weak_quorum());
        }
    }

    /// Returns the reserves that rank before member `index`; none unless it is one.
    pub fn get_earlier_reserves(&self, index: u16) -> &[u16] {
        &self.reserves[..self.reserves.iter().position(|other| *other == index).unwrap_or(0)]
    }

    pub fn contains_member(&self, index: u16) -> bool {
        self.iterate_targets().any(|target| target == index)
    }

    pub fn find_rank(&self, index: u16) -> Option<usize> {
        self.collectors.iter().position(|other| *other == index)
    }

    /// Starts the draw of `attempt`, and returns it if it is new. Attempts 1, 2, 4, 8, ... have one, so that a long
    /// stall does not make everyone a collector (C8).
    pub fn start_draw(&mut self, attempt: u32) -> Option<u32> {
        let draw = attempt.checked_ilog2()? + 1;
        (draw > self.draw_count).then(|| self.draw_count = draw).map(|()| draw)
    }

    pub fn add_ticket(&mut self, sender: u16, draw: u32, ticket: Ticket) {
        if self.find_rank(sender).is_none() {
            self.tickets.insert(sender, (draw, ticket));
        }
    }

    /// Verifies the tickets of the draws up to the next one, and accepts their senders as backups.
    pub fn accept_backups(&mut self, context: &mut Context, committee: &Committee) {
        let (position, committee_root) = (self.position, committee.get_root());
        for (sender, (draw, ticket)) in
            self.tickets.extract_if(.., |_, (draw, _)| *draw <= self.draw_count + 1)
        {
            let claim = Claim::Backup { committee_root, position, draw };
            if draw > 0
                && ticket.compute_rank(committee.get_size()) < context.config.backup_count
                && ticket.verify_claim(&claim, &context.genesis.hash, committee, sender)
            {
                self.collectors.push(sender);
            } else {
                context.report_misbehavior(committee.get_peer(sender), Misbehavior::InvalidTicket(position));
            }
        }
    }

    pub fn record_claim(&mut self, index: u16, claim: LeaderClaim) {
        if self.find_claim(index).is_none() {
            self.claims.push((index, claim));
        }
    }

    pub fn find_claim(&self, index: u16) -> Option<LeaderClaim> {
        self.claims.iter().find(|(claimant, _)| *claimant == index).map(|(_, claim)| *claim)
    }

    /// Returns the best-ranked collector that challenges the leader, or else the lowest member that leads (C6).
    /// The result ignores this validator's own leader, so members that disagree on that converge.
    pub fn choose_leader(&self) -> Option<u16> {
        let is_challenger = |index: &u16| self.find_claim(*index).is_some_and(|claim| !claim.is_leader);
        let leaders = self.claims.iter().filter(|(_, claim)| claim.is_leader).map(|(index, _)| *index);
        self.iterate_collectors()
            .chain(&self.regional_collectors)
            .copied()
            .find(is_challenger)
            .or(leaders.min())
    }
}

#[cfg(test)]
mod tests {
    use pelagic_types::identifiers::Height;
    use pelagic_types::ranking::rank_collectors;

    use super::*;
    use crate::test_support::Fixture;

    fn create_targets() -> (Targets, Vec<u16>) {
        let committee = Fixture::new(7).genesis.committee.clone();
        (
            Targets::new(Position::Height(Height(1)), &committee, 3),
            rank_collectors(&committee.get_root(), 1, 7),
        )
    }

    #[test]
    fn best_ranked_claimant_replaces_the_leader() {
        let cases: [(&[usize], Option<usize>); 5] =
            [(&[], None), (&[5], Some(5)), (&[6, 2], Some(2)), (&[5, 2, 1], Some(1)), (&[6], Some(6))];
        for (claimant_ranks, expected_rank) in cases {
            let (mut targets, ranking) = create_targets();
            targets.set_leader(Some(ranking[5]));
            claimant_ranks.iter().for_each(|rank| {
                targets.record_claim(
                    ranking[*rank],
                    LeaderClaim { is_leader: *rank >= 5, ..LeaderClaim::default() },
                )
            });
            assert_eq!(targets.choose_leader(), expected_rank.map(|rank| ranking[rank]));
        }
    }

    #[test]
    fn followers_of_two_leaders_choose_the_same_one() {
        for own_leader in [3, 4] {
            let (mut targets, _) = create_targets();
            targets.set_leader(Some(own_leader));
            for index in [4, 3] {
                targets.record_claim(index, LeaderClaim { is_leader: true, ..LeaderClaim::default() });
            }
            assert_eq!(targets.choose_leader(), Some(3));
        }
    }

    #[test]
    fn draws_become_rarer_with_each_attempt() {
        let (mut targets, _) = create_targets();
        let attempts: Vec<u32> = (0..20).filter(|attempt| targets.start_draw(*attempt).is_some()).collect();
        assert_eq!(attempts, [1, 2, 4, 8, 16]);
    }
}
