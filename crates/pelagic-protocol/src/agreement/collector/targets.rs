//! The collectors that belong to one position: its best-ranked members, its proposers, backups elected by sortition,
//! and the reserves.

use std::collections::BTreeMap;
use std::time::Duration;

use pelagic_types::committee::Committee;
use pelagic_types::identifiers::Position;
use pelagic_types::misbehavior::Misbehavior;
use pelagic_types::ranking::{find_witness_rank, list_best_ranks};
use pelagic_types::report::Step;
use pelagic_types::statement::{Claim, Ticket};

use crate::context::Context;

/// This many backups, and all that a position has, almost surely include a correct one.
const MIN_WAITING_BACKUP_COUNT: usize = 3;

/// Which of a position's collectors get a member's signatures, besides the standing ones and the proposers (C1).
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Width {
    /// None, so that a backlog costs less per height than the usual load.
    Narrow,
    /// The witnesses.
    Normal,
    /// All.
    Wide,
}

pub(super) struct Targets {
    position: Position,
    /// The best-ranked members, then the accepted backups.
    collectors: Vec<u16>,
    /// How many of `collectors` are ranked.
    ranked_count: usize,
    /// By step, the rank of its witness.
    witness_ranks: [Option<usize>; Step::COUNT],
    /// By backup, of which step it last said that it lacks signatures, and when.
    waits: BTreeMap<u16, (Step, Duration)>,
    /// The first `f + 1` ranks, once the backups have failed too (C8).
    reserves: Vec<u16>,
    /// The proposers that this validator has followed, the current one first.
    proposers: Vec<u16>,
    /// The number of draws that this validator has reached.
    draw_count: u32,
    /// Unverified tickets by sender, with their draws.
    tickets: BTreeMap<u16, (u32, Ticket)>,
}

impl Targets {
    pub fn new(context: &Context, position: Position, committee: &Committee) -> Self {
        let (collector_count, round_interval) =
            (context.config.collector_count, context.genesis.schedule.round_interval);
        let collectors =
            list_best_ranks(&committee.get_root(), position, committee.get_size(), collector_count);
        Self {
            position,
            ranked_count: collectors.len(),
            collectors,
            witness_ranks: Step::VALUES.map(|step| find_witness_rank(position, step, round_interval)),
            waits: BTreeMap::new(),
            reserves: Vec::new(),
            proposers: Vec::new(),
            draw_count: 0,
            tickets: BTreeMap::new(),
        }
    }

    /// Makes member `index` lead for this position only. Returns whether that is a change.
    pub fn set_proposer(&mut self, index: u16) -> bool {
        let has_changed = self.get_proposer() != Some(index);
        self.proposers.retain(|other| *other != index);
        self.proposers.insert(0, index);
        has_changed
    }

    pub fn get_proposer(&self) -> Option<u16> {
        self.proposers.first().copied()
    }

    pub fn get_first_rank(&self) -> u16 {
        self.collectors[0]
    }

    /// Returns the targets of `step` at `width`, perhaps with repetitions.
    pub fn iterate_targets(&self, step: Step, width: Width) -> impl Iterator<Item = u16> {
        let ranks = match width {
            Width::Narrow => None,
            Width::Normal => self.witness_ranks[step as usize],
            // The first target becomes the standing collector, and one thread must not get all three steps.
            Width::Wide => Some(step as usize),
        };
        let witnesses = ranks.map(|rank| &self.collectors[rank % self.ranked_count]);
        let others = self.collectors.iter().chain(&self.reserves).filter(move |_| width == Width::Wide);
        self.proposers.iter().chain(witnesses).chain(others).copied()
    }

    /// Makes the first `f + 1` ranks targets, so that no `f` faults leave the position without a collector.
    pub fn add_reserves(&mut self, committee: &Committee) {
        if self.reserves.is_empty() {
            let (root, size) = (committee.get_root(), committee.get_size());
            self.reserves = list_best_ranks(&root, self.position, size, committee.get_weak_quorum());
        }
    }

    pub fn has_reserves(&self) -> bool {
        !self.reserves.is_empty()
    }

    /// Records that member `sender` lacks signatures of `step`, if it is a backup.
    pub fn record_wait(&mut self, now: Duration, sender: u16, step: Step) {
        if self.collectors[self.ranked_count..].contains(&sender) {
            self.waits.insert(sender, (step, now));
        }
    }

    /// Returns the time since which every backup has said that it lacks signatures of `step`.
    pub fn find_common_wait_time(&self, step: Step) -> Option<Duration> {
        let backups = &self.collectors[self.ranked_count..];
        let find_time =
            |index| self.waits.get(index).filter(|(other, _)| *other == step).map(|(_, time)| *time);
        backups.iter().map(find_time).min().filter(|_| backups.len() >= MIN_WAITING_BACKUP_COUNT)?
    }

    /// Returns the ranked collectors, and then the backups.
    pub fn iterate_collectors(&self) -> impl Iterator<Item = u16> {
        self.collectors.iter().copied()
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

    pub fn has_draw(&self) -> bool {
        self.draw_count > 0
    }

    /// Returns whether a wide position almost surely has a correct target. Ranks are predictable, so fewer than `f + 1` do
    /// not suffice.
    pub fn has_correct_target(&self, committee: &Committee) -> bool {
        self.has_draw() || self.ranked_count >= committee.get_weak_quorum()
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
}

#[cfg(test)]
mod tests {
    use pelagic_types::identifiers::Height;

    use super::*;
    use crate::test_support::Fixture;

    #[test]
    fn draws_become_rarer_with_each_attempt() {
        let fixture = Fixture::new(7);
        let mut targets =
            Targets::new(&fixture.create_context(0), Position::Height(Height(1)), &fixture.genesis.committee);
        let attempts: Vec<u32> = (0..20).filter(|attempt| targets.start_draw(*attempt).is_some()).collect();
        assert_eq!(attempts, [1, 2, 4, 8, 16]);
    }
}
