//! Which standing collector of the votes chooses the bitmap (C6).

use std::time::Duration;

use pelagic_types::identifiers::PeerId;
use pelagic_types::message::Lead;

use crate::context::Context;
use crate::io::Event;

/// For how long a replaced leader makes no claim for its location. It may be near the quorum and still slow, so this
/// doubles with each replacement.
const MIN_SUSPENSION: Duration = Duration::from_secs(1);
const MAX_SUSPENSION: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Leadership {
    /// The leader, with its newest announcement.
    leader: Option<(PeerId, Lead)>,
    change_count: u64,
    suspension: Duration,
    suspended_until: Duration,
}

impl Leadership {
    pub fn get_leader(&self) -> Option<PeerId> {
        self.leader.as_ref().map(|(peer, _)| *peer)
    }

    pub fn get_lead(&self) -> Option<&Lead> {
        self.leader.as_ref().map(|(_, lead)| lead)
    }

    /// Returns the lead, if this validator has it.
    pub fn get_own_lead_mut(&mut self, context: &Context) -> Option<&mut Lead> {
        self.leader.as_mut().filter(|(peer, _)| *peer == context.own_peer).map(|(_, lead)| lead)
    }

    pub fn get_change_count(&self) -> u64 {
        self.change_count
    }

    /// Takes in the `lead` of an announcement of `sender`. The highest term leads, and then the highest transport key.
    pub fn record_lead(&mut self, context: &mut Context, sender: PeerId, lead: Option<Lead>) {
        let is_superseded = |lead: &Lead| {
            let current = self.leader.as_ref().filter(|(peer, _)| *peer != sender);
            current.is_some_and(|(peer, current)| (current.term, *peer) > (lead.term, sender))
        };
        match lead {
            Some(lead) if !is_superseded(&lead) => self.set_leader(context, sender, lead),
            Some(_) => {}
            None => self.remove_leader(|peer| *peer == sender),
        }
    }

    /// Leaves no leader if the current one satisfies `condition`.
    pub fn remove_leader(&mut self, condition: impl FnOnce(&PeerId) -> bool) {
        self.leader.take_if(|(peer, _)| condition(peer));
    }

    /// Makes this validator the leader. It does so even if a dishonest member has used up the terms.
    pub fn take_lead(&mut self, context: &mut Context, distance_ms: u16) {
        let term = self.get_lead().map_or(0, |lead| lead.term.saturating_add(1));
        self.set_leader(context, context.own_peer, Lead { term, distance_ms, voters: None });
    }

    /// Returns whether this validator, at `distance_ms` from a quorum, should replace the leader for its location.
    pub fn is_clearly_nearer(&self, context: &Context, distance_ms: u16) -> bool {
        let gain_ms = self.get_lead().map_or(0, |lead| lead.distance_ms.saturating_sub(distance_ms));
        Duration::from_millis(gain_ms.into()) > context.config.max_round_trip / 10
            && context.now >= self.suspended_until
    }

    fn set_leader(&mut self, context: &mut Context, leader: PeerId, lead: Lead) {
        let previous = self.leader.replace((leader, lead)).map(|(peer, _)| peer);
        if previous == Some(leader) {
            return;
        }
        if previous == Some(context.own_peer) {
            self.suspension = (self.suspension * 2).clamp(MIN_SUSPENSION, MAX_SUSPENSION);
            self.suspended_until = context.now + self.suspension;
        }
        self.change_count += 1;
        context.report_event(Event::LeaderChanged { leader });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::Fixture;

    fn create_lead(term: u32) -> Option<Lead> {
        Some(Lead { term, distance_ms: 220, voters: None })
    }

    #[test]
    fn members_choose_the_same_leader_in_any_order_of_announcements() {
        let mut context = Fixture::new(4).create_context(0);
        for order in [[(9, 1), (4, 2), (5, 2)], [(5, 2), (4, 2), (9, 1)]] {
            let mut leadership = Leadership::default();
            for (byte, term) in order {
                leadership.record_lead(&mut context, PeerId([byte; 32]), create_lead(term));
            }
            assert_eq!(leadership.get_leader(), Some(PeerId([5; 32])));
        }
    }

    #[test]
    fn claims_the_lead_when_clearly_nearer_unless_it_was_just_replaced() {
        let (mut context, mut leadership) = (Fixture::new(4).create_context(0), Leadership::default());
        let other = PeerId([1; 32]);
        leadership.record_lead(&mut context, other, create_lead(0));
        assert_eq!(
            [160, 200].map(|distance_ms| leadership.is_clearly_nearer(&context, distance_ms)),
            [true, false]
        );
        leadership.take_lead(&mut context, 160);
        leadership.record_lead(&mut context, other, create_lead(2));
        assert!(!leadership.is_clearly_nearer(&context, 160));
        context.now += MIN_SUSPENSION;
        assert!(leadership.is_clearly_nearer(&context, 160));
    }

    #[test]
    fn takes_the_lead_after_the_highest_term() {
        let (mut context, mut leadership) = (Fixture::new(4).create_context(0), Leadership::default());
        leadership.record_lead(&mut context, PeerId([u8::MAX; 32]), create_lead(u32::MAX));
        leadership.take_lead(&mut context, 160);
        assert_eq!(leadership.get_leader(), Some(context.own_peer));
    }
}
