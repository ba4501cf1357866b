use pelagic_certificate::TrustAnchor;
use pelagic_dkg::PublicSharing;
use pelagic_types::identifiers::Height;
use pelagic_types::ranking::rank_collectors;

use super::*;
use crate::test_support::Fixture;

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
                collector.record_outcome(position);
            }
        }
        Self { fixture, context, collector, height }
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
        (0..5).for_each(|sender| harness.add_vote(sender, sender, 0));
        harness.wait_for_outcome().map(|(delay_ms, _)| delay_ms)
    });
    assert_eq!(delays, [Some(0), Some(125), Some(130), None]);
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
    let (committee, committee_root) = (&fixture.genesis.committee, fixture.genesis.committee.get_root());
    let ranking = rank_collectors(&committee_root, 1, 7);
    for (sender, signer, draw) in [(3, 3, 1), (4, 4, 2), (5, 6, 1)] {
        let claim = Claim::Backup { committee_root, position: POSITION, draw };
        let ticket = fixture.create_signer(ranking[signer].into(), &[]).create_ticket(&claim);
        collector.handle_backup(context, POSITION, ranking[sender], draw, ticket);
    }
    assert_eq!(collector.list_targets(context, POSITION, committee), ranking[..4]);
    collector.start_attempt(context, POSITION, 1, |_| unreachable!("a ranked collector draws no ticket"));
    assert_eq!(collector.list_targets(context, POSITION, committee), ranking[..5]);
}

#[test]
fn collector_hedges_later_in_a_backlog() {
    for (has_outcomes, is_reduced, expected_ms) in
        [([false, false], true, 365), ([true, false], true, 125), ([false, false], false, 125)]
    {
        let mut harness = Harness::open_heights(1, &has_outcomes);
        harness.collector.set_reduced(&mut harness.context, Position::Height(Height(3)), is_reduced);
        (0..5).for_each(|sender| harness.add_vote(sender, sender, 0));
        assert_eq!(harness.wait_for_outcome().map(|(delay_ms, _)| delay_ms), Some(expected_ms));
    }
}

#[test]
fn backlog_relieves_the_leader_after_the_first_outcome() {
    let Harness { fixture, mut context, mut collector, .. } = Harness::new(0);
    let (committee, position) = (&fixture.genesis.committee, Position::Height(Height(2)));
    let ranking = rank_collectors(&committee.get_root(), 2, 7);
    context.config.collector_count = 5;
    let claim = LeaderClaim { is_leader: true, ..LeaderClaim::default() };
    collector.follow_leader(fixture.get_peer(ranking[6]), claim);
    collector.open_position(&context, position, committee);
    collector.set_reduced(&mut context, position, true);
    assert_eq!(
        collector.list_targets(&context, position, committee),
        [&ranking[6..], &ranking[..3]].concat()
    );
    collector.record_outcome(position);
    assert_eq!(collector.list_targets(&context, position, committee), ranking[..4]);
}
