//! The collectors that stay from height to height, and this validator's announcements as one of them (C5, C6, C11).

use std::collections::BTreeMap;
use std::time::Duration;

use pelagic_types::committee::Committee;
use pelagic_types::identifiers::{Height, PeerId};
use pelagic_types::message::{Announcement, FixedVoters, Message};
use pelagic_types::report::Step;

use super::leadership::Leadership;
use super::leases::{Leases, MIN_LEASE_DURATION};
use super::recipients::{Source, count_subscribers};
use super::trials::{Trials, is_preferred};
use super::voters::VoterSelection;
use crate::agreement::overload::is_overloaded;
use crate::context::Context;

/// How often a standing collector of the votes compares its location with the leader's.
const DISTANCE_INTERVAL: Duration = Duration::from_secs(1);
/// A collector is in use if more than one in this many members got their last outcome from it.
const MEMBERS_PER_SUBSCRIBER: usize = 64;

#[derive(Default)]
pub(super) struct StandingCollectors {
    /// By step.
    leases: [Leases; Step::COUNT],
    leadership: Leadership,
    pub trials: Trials,
    voter_selection: VoterSelection,
    next_distance_at: Duration,
    /// By step, when this validator's lease was first not needed, since it last was needed without a rival.
    redundant_since: [Option<Duration>; Step::COUNT],
}

/// Returns the time in which the members' signatures and sources follow a change of collectors.
fn get_settling_time(context: &Context) -> Duration {
    context.config.max_round_trip * 4
}

/// Returns the round trip to `peer`, if it was ever sampled.
pub(super) fn find_round_trip(context: &Context, peer: &PeerId) -> Option<Duration> {
    if *peer == context.own_peer { Some(Duration::ZERO) } else { context.find_base_round_trip(peer) }
}

/// Returns whether `peer` is known to be in another region. Busy hosts lengthen even the shortest round trip, and a
/// collector for each of them would add to their load. So the queueing delay raises the limit, to at most twice its value.
pub(super) fn is_distant(context: &Context, peer: &PeerId) -> bool {
    let limit = context.config.max_round_trip / 10;
    let excess = find_round_trip(context, peer).unwrap_or_default().saturating_sub(limit);
    excess > limit || !excess.is_zero() && excess > context.get_queueing_delay()
}

/// Returns whether `peer` is known to be in this region.
pub(super) fn is_nearby(context: &Context, peer: &PeerId) -> bool {
    context.find_base_round_trip(peer).is_some() && !is_distant(context, peer)
}

/// Returns whether a peer can share a collector with this validator. All can in a queue, which every further one lengthens.
fn build_region_filter(context: &Context) -> impl Fn(&PeerId) -> bool {
    let is_queued = context.is_lagging() && is_overloaded(context);
    move |peer| is_queued || !is_distant(context, peer)
}

/// Returns the mean of the round trips to the nearest `0.9 q` of `voters` and to the nearest 90% of the present members.
/// The steps wait for a quorum, and the final certificate then travels to everyone.
fn measure_distance(context: &Context, committee: &Committee, voters: &[u16]) -> u16 {
    let voters = voters.iter().map(|index| committee.get_peer(*index));
    let responsive = Vec::from_iter(committee.iterate_peers().filter(|peer| context.is_responsive(peer)));
    let distance =
        context.find_covering_round_trip(voters, committee.get_quorum()).map_or(Duration::MAX, |near| {
            let far = context.find_covering_round_trip(responsive.iter().copied(), responsive.len());
            (near + far.unwrap_or(near).max(near)) / 2
        });
    distance.as_millis().try_into().unwrap_or(u16::MAX)
}

impl StandingCollectors {
    pub fn record_announcement(&mut self, context: &mut Context, sender: PeerId, announcement: Announcement) {
        let Announcement { step, lease_ms, lead } = announcement;
        if step == Step::Vote {
            let has_lead = lead.is_some();
            self.leadership.record_lead(context, sender, lead);
            // The sender has missed this validator's term, and would keep choosing other bitmaps.
            if has_lead && self.is_leader(context) {
                self.send_announcement(context, step, vec![sender]);
            }
        }
        match lease_ms {
            0 => self.leases[step as usize].remove_lease(&sender),
            _ => self.insert_lease(context, step, sender, Duration::from_millis(lease_ms.into())),
        }
    }

    fn insert_lease(&mut self, context: &Context, step: Step, peer: PeerId, duration: Duration) {
        let leader = self.leadership.get_leader().filter(|_| step == Step::Vote);
        let has_priority = |peer: &PeerId| leader == Some(*peer) || is_preferred(context, step, peer);
        self.leases[step as usize].insert_lease(context.now, peer, duration, has_priority);
    }

    /// Records that `sender` has sent an outcome of `step`.
    pub fn record_delivery(&mut self, now: Duration, step: Step, sender: &PeerId) {
        self.leases[step as usize].record_delivery(now, sender);
    }

    /// Removes the collectors whose leases ended before `time`.
    pub fn remove_expired(&mut self, time: Duration) {
        self.leases.iter_mut().for_each(|leases| leases.remove_expired(time));
        self.leadership.remove_leader(|peer| self.leases[Step::Vote as usize].find_lease(peer).is_none());
    }

    pub fn get_leader_change_count(&self) -> u64 {
        self.leadership.get_change_count()
    }

    pub fn is_leader(&self, context: &Context) -> bool {
        self.leadership.get_leader() == Some(context.own_peer)
    }

    pub fn find_leader_index(&self, committee: &Committee) -> Option<u16> {
        committee.find_index(&self.leadership.get_leader()?)
    }

    /// Returns the bitmap that the leader has fixed for `height`.
    pub fn find_fixed_bitmap(&self, height: Height) -> Option<&[u8]> {
        let FixedVoters { first_height, last_height, bitmap } =
            self.leadership.get_lead()?.voters.as_ref()?;
        (*first_height..=*last_height).contains(&height).then_some(bitmap)
    }

    pub fn is_collector(&self, peer: &PeerId) -> bool {
        Step::VALUES.into_iter().any(|step| self.contains_peer(step, peer))
    }

    pub fn contains_peer(&self, step: Step, peer: &PeerId) -> bool {
        self.leases[step as usize].find_lease(peer).is_some()
    }

    /// Returns when `peer` last announced its lease of `step`.
    pub fn find_announcement_time(&self, step: Step, peer: &PeerId) -> Option<Duration> {
        Some(self.leases[step as usize].find_lease(peer)?.announced_at)
    }

    /// Returns whether `peer` has collected `step` for longer than any timeout, so that it replaces no failed collector.
    pub fn is_established(&self, context: &Context, step: Step, peer: &PeerId) -> bool {
        let lease = self.leases[step as usize].find_lease(peer);
        lease.is_some_and(|lease| context.now >= lease.started_at + get_settling_time(context))
    }

    /// Returns whether no further member can become a standing collector of `step`.
    pub fn is_full(&self, step: Step) -> bool {
        self.leases[step as usize].is_full()
    }

    /// Returns the indices of the standing collectors of `step` that are members of `committee`.
    pub fn iterate_indices(&self, step: Step, committee: &Committee) -> impl Iterator<Item = u16> {
        self.leases[step as usize].iterate_leases().filter_map(|lease| committee.find_index(&lease.peer))
    }

    /// Returns the collectors of `step` in this region that are within their first lease.
    pub fn iterate_new_neighbors(&self, context: &Context, step: Step) -> impl Iterator<Item = PeerId> {
        let leases = self.leases[step as usize].iterate_leases();
        let new_leases = leases.filter(|lease| context.now < lease.started_at + MIN_LEASE_DURATION);
        new_leases.map(|lease| lease.peer).filter(|peer| !is_distant(context, peer))
    }

    /// Makes this validator a standing collector of `step`, unless it is one or the table is full.
    pub fn start_lease(&mut self, context: &mut Context, step: Step) {
        if !self.contains_peer(step, &context.own_peer) && !self.is_full(step) {
            self.announce_lease(context, step, MIN_LEASE_DURATION);
        }
    }

    /// Makes this validator a standing collector of `step` if the present ones are suspect, and a trial is due (C15).
    pub fn poll_trial(&mut self, context: &mut Context, step: Step) {
        if (self.is_full(step) || self.trials.is_contested(context, step))
            && !self.contains_peer(step, &context.own_peer)
            && self.trials.start_trial(context, step)
        {
            self.announce_lease(context, step, MIN_LEASE_DURATION);
        }
    }

    /// Makes this validator the leader, having combined the votes of `voters`.
    pub fn take_lead(&mut self, context: &mut Context, committee: &Committee, voters: &[u16]) {
        self.leadership.take_lead(context, measure_distance(context, committee, voters));
        self.announce_lease(context, Step::Vote, MIN_LEASE_DURATION);
    }

    /// Renews this validator's lease of `step` when that is due, or ends it if it has been redundant for a while.
    /// `sources` has those of each member.
    pub fn review_lease(
        &mut self,
        context: &mut Context,
        step: Step,
        committee: &Committee,
        sources: &[Source],
    ) {
        let Some(own_lease) = self.leases[step as usize].find_lease(&context.own_peer).copied() else {
            return;
        };
        if self.is_needed(context, step, committee, sources) {
            // Two equally fast collectors of one region would otherwise take turns forever.
            if self.iterate_rivals(context, step).next().is_none() {
                self.redundant_since[step as usize] = None;
            }
            if let Some(duration) = own_lease.find_renewal(context.now) {
                self.insert_lease(context, step, context.own_peer, duration);
                self.send_announcement(context, step, context.admitted_peers.to_vec());
            }
        } else if sources.iter().filter(|source| **source == Source::Everyone).count()
            >= committee.get_weak_quorum()
        {
            // At wide positions the members name no source, which says nothing about their collectors.
            self.redundant_since[step as usize] = None;
        } else if context.now
            >= *self.redundant_since[step as usize].get_or_insert(context.now) + get_settling_time(context)
        {
            self.leases[step as usize].remove_lease(&context.own_peer);
            let announcement = Announcement { step, lease_ms: 0, lead: None };
            context.send_message(context.admitted_peers.to_vec(), Message::Announcement(announcement));
        }
    }

    /// Returns whether this validator leads, or is the collector of `step` that most members near it rely on.
    fn is_needed(&self, context: &Context, step: Step, committee: &Committee, sources: &[Source]) -> bool {
        let is_leader = |peer: &PeerId| step == Step::Vote && self.leadership.get_leader() == Some(*peer);
        if is_leader(&context.own_peer) || self.trials.is_running(context, step) {
            return true;
        }
        let find_count = |counts: &BTreeMap<u16, usize>, peer: &PeerId| {
            committee.find_index(peer).and_then(|index| counts.get(&index).copied()).unwrap_or(0)
        };
        let (counts, min_count) = (count_subscribers(sources.iter()), sources.len() / MEMBERS_PER_SUBSCRIBER);
        let rivals = self.iterate_rivals(context, step).chain([context.own_peer]);
        let rivals = Vec::from_iter(rivals.filter(|peer| find_count(&counts, peer) > min_count));
        if rivals.len() < 2 {
            return rivals == [context.own_peer];
        }
        let is_near = build_region_filter(context);
        let near = committee.iterate_peers().zip(sources).filter(|(peer, _)| is_near(peer));
        let counts = count_subscribers(near.map(|(_, source)| source));
        rivals.into_iter().max_by_key(|peer| (is_leader(peer), find_count(&counts, peer), *peer))
            == Some(context.own_peer)
    }

    /// Returns the other collectors of `step` in this region that have recently sent an outcome.
    fn iterate_rivals(&self, context: &Context, step: Step) -> impl Iterator<Item = PeerId> {
        let max_silence = get_settling_time(context) + context.genesis.schedule.round_interval;
        let leases = self.leases[step as usize].iterate_leases();
        let active = leases.filter(move |lease| {
            lease.peer != context.own_peer && context.now < lease.delivered_at + max_silence
        });
        active.map(|lease| lease.peer).filter(build_region_filter(context))
    }

    /// Sends `peer` this validator's announcements again.
    pub fn repeat_announcements(&self, context: &mut Context, peer: PeerId) {
        Step::VALUES.into_iter().for_each(|step| self.send_announcement(context, step, vec![peer]));
    }

    /// Records that this validator has combined the votes of `height`.
    pub fn record_vote_quorum(&mut self, height: Height) {
        self.voter_selection.record_combination(height);
    }

    /// Takes in the prompt `voters` of `height`, in order of arrival. The leader may fix the next bitmaps (C5), and
    /// another standing collector may take the lead for its location (C6).
    pub fn review_voters(
        &mut self,
        context: &mut Context,
        committee: &Committee,
        height: Height,
        voters: &[u16],
    ) {
        let distance_ms = (context.now >= self.next_distance_at).then(|| {
            self.next_distance_at = context.now + DISTANCE_INTERVAL;
            measure_distance(context, committee, voters)
        });
        let Some(lead) = self.leadership.get_own_lead_mut(context) else {
            if distance_ms.is_some_and(|distance_ms| self.leadership.is_clearly_nearer(context, distance_ms))
            {
                self.take_lead(context, committee, voters);
            }
            return;
        };
        let collectors =
            Vec::from_iter(self.leases[Step::Vote as usize].iterate_leases().map(|lease| lease.peer));
        let previous = lead.clone();
        lead.distance_ms = distance_ms.unwrap_or(lead.distance_ms);
        if collectors.iter().any(|peer| is_distant(context, peer)) {
            let fixed =
                self.voter_selection.select_voters(context, committee, height, voters, lead.voters.as_ref());
            lead.voters = fixed.or(lead.voters.take());
        }
        if *lead != previous {
            self.send_announcement(context, Step::Vote, collectors);
        }
    }

    fn announce_lease(&mut self, context: &mut Context, step: Step, duration: Duration) {
        self.redundant_since[step as usize] = None;
        self.insert_lease(context, step, context.own_peer, duration);
        self.send_announcement(context, step, context.admitted_peers.to_vec());
    }

    /// Sends `recipients` the rest of this validator's lease of `step`, if it has one.
    fn send_announcement(&self, context: &mut Context, step: Step, mut recipients: Vec<PeerId>) {
        let Some(lease) = self.leases[step as usize].find_lease(&context.own_peer) else { return };
        let lease_ms = lease.get_end().saturating_sub(context.now).as_millis().max(1) as u32;
        let lead =
            self.leadership.get_lead().filter(|_| step == Step::Vote && self.is_leader(context)).cloned();
        recipients.retain(|peer| *peer != context.own_peer);
        context.send_message(recipients, Message::Announcement(Announcement { step, lease_ms, lead }));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::Fixture;

    #[test]
    fn queue_at_most_doubles_the_round_trip_of_a_region() {
        for (base_ms, queueing_ms, expected) in
            [(25, 0, false), (30, 4, true), (30, 5, false), (51, 900, true)]
        {
            let fixture = Fixture::new(4);
            let (mut context, peer) = (fixture.create_context(0), fixture.get_peer(1));
            for round_trip_ms in [base_ms, base_ms + queueing_ms] {
                context.now += Duration::from_secs(1);
                context.record_round_trips(&[(peer, Duration::from_millis(round_trip_ms))]);
            }
            assert_eq!(is_distant(&context, &peer), expected, "{base_ms} + {queueing_ms} ms");
        }
    }

    #[test]
    fn collector_resigns_if_it_takes_turns_with_a_nearby_one() {
        for (rival_period, is_kept) in [(2, false), (usize::MAX, true)] {
            let (fixture, mut standing) = (Fixture::new(4), StandingCollectors::default());
            let (mut context, rival) = (fixture.create_context(0), fixture.get_peer(1));
            standing.start_lease(&mut context, Step::Sign);
            standing.record_announcement(
                &mut context,
                rival,
                Announcement { step: Step::Sign, lease_ms: 3000, lead: None },
            );
            for height in 1..20 {
                context.now += Duration::from_millis(100);
                standing.record_delivery(context.now, Step::Sign, &rival);
                let sources = [Source::Members([u16::from(height % rival_period == 0); 2]); 4];
                standing.review_lease(&mut context, Step::Sign, &fixture.genesis.committee, &sources);
            }
            assert_eq!(standing.contains_peer(Step::Sign, &context.own_peer), is_kept);
        }
    }
}
