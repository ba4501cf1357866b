use pelagic_certificate::TrustAnchor;
use pelagic_dkg::PublicSharing;
use pelagic_types::identifiers::Height;
use pelagic_types::message::{AgreementMessage, FixedVoters, Lead, Message};
use pelagic_types::ranking::rank_collectors;
use pelagic_types::statement::{Claim, Statement};

use super::*;
use crate::test_support::{Fixture, take_messages};

const POSITION: Position = Position::Height(Height(1));

struct NothingDecided;

impl Progress for NothingDecided {
    fn is_needed(&self, _: &Subject) -> bool {
        true
    }

    fn find_sharing(&self, _: Hash) -> Option<(Arc<TrustAnchor>, Arc<PublicSharing>)> {
        None
    }
}

/// The collector with some rank at `height`, in a committee of 7.
struct Harness {
    fixture: Fixture,
    context: Context,
    collector: Collector,
    height: u64,
}

impl Harness {
    fn new(rank: usize) -> Self {
        Self::open_heights(rank, &[])
    }

    /// Opens one lower height for each of `has_outcomes`, and then `height`.
    fn open_heights(rank: usize, has_outcomes: &[bool]) -> Self {
        let height = has_outcomes.len() as u64 + 1;
        let (fixture, mut collector) = (Fixture::new(7), Collector::default());
        let mut context =
            fixture.create_context(rank_collectors(&fixture.genesis.committee.get_root(), height, 7)[rank]);
        context.config.collector_count = 3;
        for (height, has_outcome) in (1..).zip(has_outcomes.iter().chain([&false])) {
            let position = Position::Height(Height(height));
            collector.open_position(&context, position, &fixture.genesis.committee);
            if *has_outcome {
                collector.broadcast_outcome(
                    &mut context,
                    Outcome::from(&*fixture.create_final(height)),
                    None,
                );
            }
        }
        Self { fixture, context, collector, height }
    }

    /// Returns the member index of `rank`.
    fn find_member(&self, rank: usize) -> u16 {
        rank_collectors(&self.fixture.genesis.committee.get_root(), self.height, 7)[rank]
    }

    /// Makes the member of `rank` a standing collector of `step`, at `round_trip_ms` from this one.
    fn add_collector(&mut self, rank: usize, step: Step, round_trip_ms: u64, lead: Option<Lead>) {
        let peer = self.fixture.get_peer(self.find_member(rank));
        self.context.record_round_trips(&[(peer, Duration::from_millis(round_trip_ms))]);
        self.collector.handle_announcement(
            &mut self.context,
            peer,
            Announcement { step, lease_ms: 20_000, lead },
        );
    }

    /// Returns the announcements that this collector has sent since the last call.
    fn take_announcements(&mut self) -> Vec<Announcement> {
        let messages = take_messages(&mut self.context).into_iter();
        messages
            .filter_map(
                |(_, message)| if let Message::Announcement(value) = message { Some(value) } else { None },
            )
            .collect()
    }

    /// Adds a vote of `sender` for `branch`, signed with the key of `signer`.
    fn add_vote(&mut self, sender: u16, signer: u16, branch: u8) {
        let statement =
            Statement::Vote(self.fixture.create_vote(&self.fixture.create_block(self.height, branch, 0), 0));
        let signature = self.fixture.sign_statement(signer.into(), &statement);
        self.collector.add_signature(&mut self.context, sender, Subject::Statement(statement), signature);
    }

    /// Returns the first outcome within a second, and its time in milliseconds.
    fn wait_for_outcome(&mut self) -> Option<(u64, Outcome)> {
        (0..1000).find_map(|now_ms| {
            self.context.now = Duration::from_millis(now_ms);
            Some((now_ms, self.collector.poll_outcome(&mut self.context, &NothingDecided)?.0.to_outcome()))
        })
    }
}

#[test]
fn leader_combines_at_once_and_other_collectors_after_their_hedging_delay() {
    let delays = [0, 1, 2, 3].map(|rank| {
        let mut harness = Harness::new(rank);
        harness.add_collector(0, Step::Vote, 1, create_lead(None));
        let leader = harness.fixture.get_peer(harness.find_member(0));
        harness.collector.record_first_copy(&harness.context, POSITION, Step::Vote, leader);
        (0..5).for_each(|sender| harness.add_vote(sender, sender, 0));
        harness.wait_for_outcome().map(|(delay_ms, _)| delay_ms)
    });
    assert_eq!(delays, [Some(0), Some(125), Some(130), Some(135)]);
}

#[test]
fn excludes_an_invalid_signature_and_ignores_its_sender() {
    let mut harness = Harness::new(0);
    (0..5).for_each(|sender| harness.add_vote(sender, sender.max(1), 0));
    assert_eq!(harness.wait_for_outcome(), None);
    harness.add_vote(0, 0, 0);
    assert_eq!(harness.wait_for_outcome(), None);
    harness.add_vote(5, 5, 0);
    let Some((0, Outcome::Quorum(quorum))) = harness.wait_for_outcome() else {
        panic!("five votes are valid")
    };
    assert_eq!(quorum.bitmap, [0b11_1110]);
    assert!(
        harness.context.get_hasher().verify_quorum(quorum, &harness.fixture.genesis.committee, None).is_ok()
    );
}

#[test]
fn accepts_a_valid_ticket_up_to_one_draw_ahead() {
    let mut harness = Harness::new(0);
    let Harness { fixture, context, collector, .. } = &mut harness;
    let committee_root = fixture.genesis.committee.get_root();
    let ranking = rank_collectors(&committee_root, 1, 7);
    for (sender, signer, draw) in [(3, 3, 1), (4, 4, 2), (5, 6, 1)] {
        let claim = Claim::Backup { committee_root, position: POSITION, draw };
        let ticket = fixture.create_signer(ranking[signer].into(), &[]).create_ticket(&claim);
        collector.handle_backup(context, POSITION, ranking[sender], draw, ticket);
    }
    assert_eq!(collector.list_targets(context, POSITION, Step::Vote), ranking[..4]);
    collector.start_attempt(context, POSITION, 1, |_| unreachable!("a ranked collector draws no ticket"));
    assert_eq!(collector.list_targets(context, POSITION, Step::Vote), ranking[..5]);
}

#[test]
fn collector_hedges_later_in_a_backlog() {
    for (has_outcomes, is_lagging, expected_ms) in
        [([false, false], true, 365), ([true, false], true, 125), ([false, false], false, 125)]
    {
        let mut harness = Harness::open_heights(1, &has_outcomes);
        harness.context.set_lagging(is_lagging);
        (0..5).for_each(|sender| harness.add_vote(sender, sender, 0));
        assert_eq!(harness.wait_for_outcome().map(|(delay_ms, _)| delay_ms), Some(expected_ms));
    }
}

fn create_lead(bitmap: Option<u8>) -> Option<Lead> {
    let voters = bitmap.map(|bitmap| FixedVoters {
        first_height: Height(1),
        last_height: Height(1),
        bitmap: vec![bitmap],
    });
    Some(Lead { term: 7, distance_ms: 0, voters })
}

#[test]
fn step_has_its_standing_collectors_and_witnesses_until_its_timeout() {
    let mut harness = Harness::new(6);
    harness.context.config.collector_count = 4;
    harness.collector.close_positions(&harness.context, |_| false);
    harness.collector.open_position(&harness.context, POSITION, &harness.fixture.genesis.committee);
    harness.add_collector(5, Step::Sign, 80, None);
    harness.add_collector(4, Step::Sign, 1, None);
    let members = Vec::from_iter((0..7).map(|rank| harness.find_member(rank)));
    let Harness { context, collector, .. } = &mut harness;
    collector.record_own_signature(context, POSITION, Step::Sign, &[members[4]]);
    assert_eq!(collector.list_targets(context, POSITION, Step::Sign), [5, 4, 1].map(|rank| members[rank]));
    assert_eq!(collector.list_sources(context, POSITION, Step::Sign), [members[4]]);
    let timeout_ms = (0..1000).find(|now_ms| {
        context.now = Duration::from_millis(*now_ms);
        collector.poll_timeout(context, POSITION, true, false)
    });
    assert_eq!(timeout_ms, Some(375));
    assert_eq!(
        collector.list_targets(context, POSITION, Step::Sign),
        [5, 4, 1, 0, 2, 3].map(|rank| members[rank])
    );
    assert!(collector.list_sources(context, POSITION, Step::Sign).is_empty());
}

#[test]
fn witness_far_from_the_leader_collects_for_its_region_and_later_takes_the_lead() {
    let mut harness = Harness::new(1);
    harness.add_collector(5, Step::Vote, 160, create_lead(None));
    (0..5).for_each(|sender| harness.add_vote(sender, sender, 0));
    assert!(harness.wait_for_outcome().is_some_and(|(delay_ms, _)| delay_ms >= 120));
    let terms = Vec::from_iter(
        harness.take_announcements().into_iter().map(|value| value.lead.map(|lead| lead.term)),
    );
    assert_eq!(terms, [None, Some(8)]);
}

#[test]
fn standing_collector_combines_the_fixed_voters_at_once_and_others_later() {
    for (bitmap, expected) in [(0b11_1110, (0, 0b11_1110)), (0b111_1100, (185, 0b11_1111))] {
        let mut harness = Harness::new(6);
        harness.add_collector(5, Step::Vote, 160, create_lead(Some(bitmap)));
        harness.add_collector(6, Step::Vote, 0, None);
        (0..6).for_each(|sender| harness.add_vote(sender, sender, 0));
        let Some((delay_ms, Outcome::Quorum(quorum))) = harness.wait_for_outcome() else {
            panic!("six votes are valid")
        };
        assert_eq!((delay_ms, quorum.bitmap[0]), expected);
    }
}

#[test]
fn member_that_names_a_collector_after_its_outcome_gets_that_once() {
    let mut harness = Harness::new(6);
    let (own_index, other_index) = (harness.find_member(6), harness.find_member(5));
    let outcome = Outcome::from(&*harness.fixture.create_final(1));
    let Harness { context, collector, .. } = &mut harness;
    collector.broadcast_outcome(context, outcome.clone(), None);
    let recipient_counts = [other_index, own_index, own_index].map(|source| {
        collector.record_sources(context, POSITION, Step::Store, other_index, &[source], false);
        let expected = Message::from(AgreementMessage::Outcome { outcome: outcome.clone(), hint: None });
        take_messages(context).iter().filter(|(_, message)| *message == expected).count()
    });
    assert_eq!(recipient_counts, [0, 1, 0]);
}

#[test]
fn preferred_member_enters_a_full_table_once_per_lease_period() {
    let fixture = Fixture::new(22);
    let observer = fixture.create_context(0);
    let (preferred, others): (Vec<u16>, Vec<u16>) =
        (0..22).partition(|index| trials::is_preferred(&observer, Step::Store, &fixture.get_peer(*index)));
    let list_trial_times = |own_index: u16, lease_count: usize| {
        let (mut context, mut standing) = (fixture.create_context(own_index), StandingCollectors::default());
        let starts_trial = |second: &u64| {
            context.now = Duration::from_secs(*second);
            standing.remove_expired(context.now);
            for index in &others[..lease_count] {
                let announcement = Announcement { step: Step::Store, lease_ms: 20_000, lead: None };
                standing.record_announcement(&mut context, fixture.get_peer(*index), announcement);
            }
            standing.poll_trial(&mut context, Step::Store);
            !take_messages(&mut context).is_empty()
        };
        Vec::from_iter((0..50).filter(starts_trial))
    };
    assert_eq!(list_trial_times(preferred[0], 12), [0, 24, 48]);
    assert!(list_trial_times(preferred[0], 11).is_empty() && list_trial_times(others[13], 12).is_empty());
}

/// The member of rank 3 has stopped, and that of rank 4 has replaced it.
#[test]
fn member_without_a_nearby_source_names_the_collector_that_announced_last() {
    for (deliverer, expected) in [(None, &[4][..]), (Some(5), &[5, 4]), (Some(3), &[3])] {
        let mut harness = Harness::new(6);
        for (rank, round_trip_ms) in [(3, 1), (4, 2), (5, 80)] {
            harness.context.now += Duration::from_millis(100);
            harness.add_collector(rank, Step::Sign, round_trip_ms, None);
        }
        if let Some(rank) = deliverer {
            let peer = harness.fixture.get_peer(harness.find_member(rank));
            harness.collector.record_first_copy(&harness.context, POSITION, Step::Sign, peer);
        }
        let expected = Vec::from_iter(expected.iter().map(|rank| harness.find_member(*rank)));
        assert_eq!(harness.collector.list_sources(&harness.context, POSITION, Step::Sign), expected);
    }
}

#[test]
fn offers_of_one_collector_are_answered_within_its_own_budget() {
    let mut harness = Harness::new(6);
    [4, 5].into_iter().for_each(|rank| harness.add_collector(rank, Step::Vote, 1, None));
    let [flooding, other] = [4, 5].map(|rank| harness.fixture.get_peer(harness.find_member(rank)));
    let Harness { context, collector, .. } = &mut harness;
    collector.record_own_signature(context, POSITION, Step::Vote, &[]);
    let mut count_requests = |sender, now_ms| {
        context.now = Duration::from_millis(now_ms);
        (0..1000).for_each(|_| collector.handle_offer(context, sender, [Height(u64::MAX); Step::COUNT]));
        let messages = take_messages(context).into_iter();
        messages.filter(|(_, message)| *message == Message::OutcomeRequest(vec![Height(1)])).count()
    };
    let counts = [(flooding, 1000), (other, 1000), (flooding, 1250)];
    assert_eq!(counts.map(|(sender, now_ms)| count_requests(sender, now_ms)), [193, 193, 16]);
}

#[test]
fn final_height_cancels_the_debt_only_after_a_stall() {
    let fixture = Fixture::new(4);
    let verdicts = [5, 6].map(|seconds| {
        let (mut context, mut collector) = (fixture.create_context(0), Collector::default());
        collector.open_position(&context, POSITION, &fixture.genesis.committee);
        context.now = Duration::from_secs(seconds);
        collector.record_retry(&context, 900);
        collector.close_positions(&context, |_| false);
        collector.may_add_targets(&mut context, Position::Height(Height(2)))
    });
    assert_eq!(verdicts, [false, true]);
}
