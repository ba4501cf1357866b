use pelagic_types::identifiers::Height;
use pelagic_types::message::Outcome;
use pelagic_types::statement::{QuorumCertificate, Statement, Vote};

use super::*;
use crate::test_support::Fixture;

/// Member 0 at height 1.
struct Harness {
    fixture: Fixture,
    context: Context,
    signer: Signer,
    consensus: Consensus,
    stable_proposer: StableProposer,
    is_parent_signable: bool,
}

impl Harness {
    fn new() -> Self {
        Self::with_committee_size(4)
    }

    fn with_committee_size(committee_size: usize) -> Self {
        let fixture = Fixture::new(committee_size);
        Self {
            context: fixture.create_context(0),
            signer: fixture.create_signer(0, &[]),
            fixture,
            consensus: Consensus::default(),
            stable_proposer: StableProposer::default(),
            is_parent_signable: true,
        }
    }

    /// Returns a member that has recently seen a view fail.
    fn new_cautious() -> Self {
        Self {
            stable_proposer: StableProposer { cautious_until: CAUTION_DURATION, ..StableProposer::default() },
            ..Self::new()
        }
    }

    fn create_vote(&self, branch: u8, view: u32) -> Vote {
        self.fixture.create_vote(&self.fixture.create_block(1, branch, 0), view)
    }

    fn enter_view(&mut self, view: u32) {
        let Vote { instance, view, value } = self.create_vote(0, view - 1);
        self.signer.observe_quorum(self.fixture.create_quorum(Statement::Timeout { instance, view, value }));
    }

    fn insert_proposal(
        &mut self,
        index: u16,
        Vote { instance, view, value }: Vote,
        quorum: Option<QuorumCertificate>,
    ) {
        let committee_root = self.fixture.genesis.committee.get_root();
        let claim = Claim::Proposer { committee_root, position: instance.get_position(), view };
        let ticket = self.fixture.create_signer(index.into(), &[]).create_ticket(&claim);
        let outcomes = Vec::from_iter(quorum.map(Outcome::Quorum));
        let proposal = Proposal::new(ViewId { instance, view }, ticket, Some(value), &outcomes);
        self.consensus.handle_proposal(index, proposal);
    }

    /// Returns the output and the newest vote, given the blocks of `branches`.
    fn advance_to(&mut self, now_ms: u64, branches: &[u8]) -> (Output, Option<Vote>) {
        let instance = Instance {
            has_failed_ancestor: false,
            is_above_fork: false,
            id: self.create_vote(0, 0).instance,
            committee: &self.fixture.genesis.committee,
            candidates: branches.iter().map(|branch| self.create_vote(*branch, 0).value).collect(),
            is_parent_signable: self.is_parent_signable,
            is_vote_late: false,
            queued_until: Duration::ZERO,
        };
        self.context.now = Duration::from_millis(now_ms);
        let output = self.consensus.advance_instance(
            &mut self.context,
            &mut self.signer,
            &instance,
            &mut self.stable_proposer,
        );
        let vote = self.signer.get_state(&instance.id).rules.get_vote();
        (output, vote.map(|(view, value)| Vote { instance: instance.id, view, value }))
    }
}

#[test]
fn signs_one_timeout_per_candidate_after_the_vote_timeout_and_the_lowest_at_a_fork() {
    let mut harness = Harness::new();
    assert_eq!([0, 5000].map(|now_ms| harness.advance_to(now_ms, &[]).0.timeout_values.len()), [0; 2]);
    assert_eq!(
        [5000, 5399, 5400].map(|now_ms| harness.advance_to(now_ms, &[0]).0.timeout_values.len()),
        [0, 0, 1]
    );
    let mut harness = Harness::new();
    let [early, late] = [0, 400].map(|now_ms| harness.advance_to(now_ms, &[1, 0]).0.timeout_values);
    assert_eq!((&early[..], late.len()), (&late[..1], 2));
}

#[test]
fn elected_proposer_is_the_incumbent_until_a_timeout() {
    let mut harness = Harness::new_cautious();
    let vote = harness.create_vote(1, 1);
    harness.enter_view(1);
    harness.insert_proposal(2, vote, None);
    assert_eq!([0, 234, 235].map(|now_ms| harness.advance_to(now_ms, &[0, 1]).1), [None, None, Some(vote)]);
    harness.advance_to(704, &[0, 1]);
    assert_eq!(harness.stable_proposer.peer, Some(harness.fixture.genesis.committee.get_peer(2)));
    harness.advance_to(705, &[0, 1]);
    assert_eq!(harness.stable_proposer.peer, None);
}

#[test]
fn view_1_passes_before_its_parent_is_signable_except_at_the_height_after_an_election() {
    for (elected_height, expected_expiry_ms) in [(None, 1353), (Some(Height(0)), 1705)] {
        let mut harness = Harness { is_parent_signable: false, ..Harness::new_cautious() };
        harness.stable_proposer.peer = Some(harness.fixture.genesis.committee.get_peer(2));
        harness.stable_proposer.elected_position = elected_height.map(Position::Height);
        harness.enter_view(1);
        harness.insert_proposal(2, harness.create_vote(1, 1), None);
        harness.advance_to(0, &[1]);
        harness.is_parent_signable = true;
        let expiry_ms =
            (1000..2000).find(|now_ms| !harness.advance_to(*now_ms, &[1]).0.timeout_values.is_empty());
        assert_eq!(expiry_ms, Some(expected_expiry_ms));
    }
}

#[test]
fn votes_for_an_unsubmitted_block_only_with_a_vote_quorum_which_need_not_be_the_highest() {
    for has_quorum in [false, true] {
        let mut harness = Harness::new();
        let [lower, higher] = [(1, 0), (0, 1)].map(|(branch, view)| {
            harness.fixture.create_quorum(Statement::Vote(harness.create_vote(branch, view)))
        });
        harness.signer.observe_quorum(higher);
        harness.enter_view(2);
        let vote = harness.create_vote(1, 2);
        harness.insert_proposal(2, vote, has_quorum.then(|| lower.into_inner()));
        assert_eq!(
            [0, 235].map(|now_ms| harness.advance_to(now_ms, &[0]).1),
            [None, has_quorum.then_some(vote)]
        );
    }
}

#[test]
fn timeout_quorum_of_the_same_instance_and_value_replaces_the_submission() {
    for (height, branch, expected) in [(1, 1, true), (1, 2, false), (2, 1, false)] {
        let mut harness = Harness::new_cautious();
        harness.enter_view(1);
        let (vote, value) = (harness.create_vote(1, 1), harness.create_vote(branch, 0).value);
        let instance = harness.fixture.create_vote(&harness.fixture.create_block(height, 0, 0), 0).instance;
        let quorum = harness.fixture.create_quorum(Statement::Timeout { instance, view: View(0), value });
        harness.insert_proposal(2, vote, Some(quorum.into_inner()));
        assert_eq!(
            [0, 235].map(|now_ms| harness.advance_to(now_ms, &[0]).1),
            [None, expected.then_some(vote)]
        );
    }
}

#[test]
fn proposer_waits_for_locks() {
    for is_incumbent in [false, true] {
        let mut harness = Harness::new_cautious();
        let vote = harness.create_vote(0, 0);
        harness.stable_proposer.peer = is_incumbent.then_some(harness.context.own_peer);
        harness.enter_view(1);
        let proposals =
            (0..300).filter_map(|now_ms| Some((now_ms, harness.advance_to(now_ms, &[0]).0.proposal?.1?)));
        assert_eq!(proposals.collect::<Vec<_>>(), [(235, vote.value)]);
    }
}

#[test]
fn member_that_becomes_the_incumbent_proposes_in_a_view_that_it_has_already_entered() {
    let mut harness = Harness::with_committee_size(100);
    harness.stable_proposer.cautious_until = CAUTION_DURATION;
    harness.enter_view(1);
    assert_eq!(harness.advance_to(0, &[0]).0.proposal, None);
    harness.stable_proposer.peer = Some(harness.context.own_peer);
    let values = [100, 335].map(|now_ms| harness.advance_to(now_ms, &[0]).0.proposal.map(|(_, value)| value));
    assert_eq!(values, [Some(None), Some(Some(harness.create_vote(0, 1).value))]);
}

#[test]
fn view_1_has_a_proposer_only_within_an_hour_of_a_failed_view() {
    for (has_failed, now_ms, is_optimistic) in
        [(false, 0, true), (true, 3_599_999, false), (true, 3_600_000, true)]
    {
        let mut harness = Harness::new();
        harness.enter_view(if has_failed { 2 } else { 1 });
        harness.advance_to(0, &[0]);
        let mut harness = Harness { stable_proposer: harness.stable_proposer, ..Harness::new() };
        harness.enter_view(1);
        harness.insert_proposal(2, harness.create_vote(1, 1), None);
        let (output, vote) = harness.advance_to(now_ms, &[1]);
        assert_eq!(vote, is_optimistic.then(|| harness.create_vote(0, 1)));
        assert_eq!(output.proposal.is_none(), is_optimistic);
    }
}

#[test]
fn cautious_member_among_optimistic_ones_votes_when_the_election_ends() {
    let mut harness = Harness::new_cautious();
    harness.enter_view(1);
    let votes = [0, 234, 235].map(|now_ms| harness.advance_to(now_ms, &[1]).1);
    assert_eq!(votes, [None, None, Some(harness.create_vote(0, 1))]);
}
