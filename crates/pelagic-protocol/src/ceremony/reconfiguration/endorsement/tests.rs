use pelagic_crypto::bls::sign_message;
use pelagic_types::bytes::Bytes;
use pelagic_types::entry::CompleteDealing;
use pelagic_types::message::Message;
use pelagic_types::statement::Statement;

use super::*;
use crate::ceremony::reconfiguration::candidate::CandidateProposer;
use crate::test_support::{Fixture, MemoryStore, run_jobs, take_messages};

/// The downloads of the draft with this number never finish.
const WITHHELD: u16 = 100;
/// The draft with this number has an invalid proof that this validator skips.
const POISONED: u16 = 101;

/// The endorser would build the draft with this number.
const OWN: u16 = 99;

struct Source {
    own_number: u16,
}

impl DraftSource for Source {
    fn poll_readiness(&mut self, _: &mut Context, _: &mut Downloader) -> bool {
        true
    }

    fn build_draft(&self) -> Option<Draft> {
        Some(create_draft(self.own_number))
    }

    fn poll_validity(&mut self, draft: &Draft) -> Preparation<()> {
        match draft {
            _ if *draft == create_draft(POISONED) => Preparation::Invalid,
            _ if *draft == create_draft(WITHHELD) => Preparation::Waiting,
            _ => Preparation::Ready(()),
        }
    }

    fn has_items(&self, draft: &Draft) -> bool {
        *draft != create_draft(WITHHELD)
    }

    fn prepare_check(&mut self, _: &mut Context, _: &mut Downloader, draft: &Draft, _: u16) -> Preparation {
        if *draft == create_draft(WITHHELD) {
            return Preparation::Waiting;
        }
        let checked = CheckedEntry::new_unchecked(draft.compute_hash(), &Fixture::new(4).create_epochs());
        Preparation::Ready(Box::new(|_| Ok(Some(checked))))
    }
}

fn create_draft(dealer: u16) -> Draft {
    let dealings = vec![CompleteDealing { dealer, dealing_hash: Hash::ZERO, completion_hash: Hash::ZERO }];
    Draft::Activate { dealings, complaints: Vec::new(), part_digests: Vec::new() }
}

/// An endorser of ten members, whose tiers start every 700 ms. `D` is 1 s.
struct Harness {
    fixture: Fixture,
    context: Context,
    endorser: Endorser,
}

impl Harness {
    fn new() -> Self {
        let fixture = Fixture::new(10);
        let endorser = Endorser::new(LogPosition::default(), fixture.genesis.committee.clone());
        Self { context: fixture.create_context(endorser.ranking[9]), fixture, endorser }
    }

    fn announce_draft(&mut self, rank: usize, number: u16) {
        let (draft, kind) = (create_draft(number), DraftKind::Open(self.fixture.create_genesis_header()));
        self.endorser.handle_candidate(
            &self.context,
            self.endorser.ranking[rank],
            kind,
            draft.compute_hash(),
        );
        self.endorser.insert_draft(draft.compute_hash(), draft);
    }

    /// Returns the numbers of the drafts that are checked at `now_ms`.
    fn list_checked(&mut self, now_ms: u64) -> Vec<u16> {
        self.context.now = Duration::from_millis(now_ms);
        let check_next = || {
            self.endorser.advance_drafts(
                &mut self.context,
                &mut Downloader::default(),
                &mut Source { own_number: OWN },
            );
            let result = run_jobs(&mut self.context, &MemoryStore::default()).pop()?;
            let DraftChecked { draft, checked, .. } = result;
            self.endorser.handle_verdict(self.context.now, draft, checked.unwrap());
            (0..=POISONED).find(|number| create_draft(*number).compute_hash() == draft)
        };
        std::iter::from_fn(check_next).collect()
    }
}

#[test]
fn checks_no_draft_before_its_tier_and_does_not_wait_for_a_withheld_one() {
    let mut harness = Harness::new();
    harness.announce_draft(0, WITHHELD);
    harness.announce_draft(3, 3);
    assert_eq!(harness.list_checked(10_000), [0; 0]);
    harness.endorser.record_readiness(harness.context.now);
    assert_eq!([11_399, 11_400].map(|now_ms| harness.list_checked(now_ms)), [vec![], vec![3]]);
}

#[test]
fn checks_the_draft_that_it_would_build_at_once_and_without_a_download() {
    let mut harness = Harness::new();
    harness.announce_draft(8, OWN);
    harness.endorser.drafts.clear();
    assert_eq!(harness.list_checked(0), [OWN]);
}

/// Otherwise each proposer of a tier would hold back its endorsement of the best one's draft for `D`.
#[test]
fn draft_that_it_would_build_delays_only_drafts_of_a_worse_rank() {
    for (other_rank, expected) in [(1, vec![OWN, 1]), (3, vec![OWN])] {
        let mut harness = Harness::new();
        harness.endorser.record_readiness(Duration::ZERO);
        harness.announce_draft(2, OWN);
        harness.announce_draft(other_rank, 1);
        assert_eq!(harness.list_checked(10_000), expected);
    }
}

#[test]
fn doubles_the_endorsed_drafts_after_each_delay() {
    let mut harness = Harness::new();
    harness.endorser.record_readiness(Duration::ZERO);
    (0..9).rev().for_each(|rank| harness.announce_draft(rank.into(), rank));
    let checked = [10_000, 10_999, 11_000, 12_000].map(|now_ms| harness.list_checked(now_ms));
    assert_eq!(checked, [vec![0], vec![], vec![1, 2], vec![3, 4, 5, 6]]);
}

#[test]
fn checks_each_further_draft_one_tier_later_and_no_fourth() {
    let mut harness = Harness::new();
    harness.endorser.record_readiness(Duration::ZERO);
    let checked = [(1, 0), (2, 699), (2, 700), (3, 1399), (4, 1400), (5, 60_000)].map(|(number, now_ms)| {
        harness.announce_draft(0, number);
        harness.list_checked(now_ms)
    });
    assert_eq!(checked, [vec![1], vec![], vec![2], vec![], vec![3], vec![]]);
}

#[test]
fn rejects_the_ticket_of_another_member() {
    let mut harness = Harness::new();
    let Harness { fixture, context, endorser } = &mut harness;
    let claim =
        Claim::Candidate { committee_root: endorser.committee.get_root(), position: endorser.position };
    let kind =
        DraftKind::Activate(fixture.create_signer(endorser.ranking[1].into(), &[]).create_ticket(&claim));
    for number in [0, 1] {
        let draft = create_draft(number);
        endorser.handle_candidate(context, endorser.ranking[usize::from(number)], kind, draft.compute_hash());
        endorser.insert_draft(draft.compute_hash(), draft);
    }
    endorser.record_readiness(Duration::ZERO);
    assert_eq!([60_000, 120_000].map(|now_ms| harness.list_checked(now_ms)), [vec![1], vec![]]);
}

#[test]
fn proposer_announces_a_second_draft_only_after_verifying_it() {
    let Harness { fixture, mut context, mut endorser } = Harness::new();
    let (kind, rank) = (DraftKind::Open(fixture.create_genesis_header()), Rank::from_ranking(&context, 1));
    let mut proposer = CandidateProposer::new(endorser.position, kind, rank);
    endorser.record_readiness(Duration::ZERO);
    let mut count_drafts = |(now_ms, own_number)| {
        context.now = Duration::from_millis(now_ms);
        proposer.advance_turn(
            &mut context,
            &mut Downloader::default(),
            &mut endorser,
            &mut Source { own_number },
        );
        proposer.handle_objection(0, create_draft(POISONED).compute_hash());
        endorser.drafts.len()
    };
    let steps =
        [(699, POISONED), (700, POISONED), (2699, 1), (2700, POISONED), (2701, 1), (2702, 2), (9000, 3)];
    assert_eq!(steps.map(&mut count_drafts), [0, 1, 1, 1, 1, 2, 2]);
    assert!(endorser.encode_draft(&create_draft(1).compute_hash()).is_some());
}

#[test]
fn later_proposer_repeats_the_endorsed_draft() {
    let mut harness = Harness::new();
    harness.endorser.record_readiness(Duration::ZERO);
    harness.announce_draft(0, 1);
    assert_eq!(harness.list_checked(5000), [1]);
    let Harness { fixture, mut context, mut endorser } = harness;
    let (kind, rank) = (DraftKind::Open(fixture.create_genesis_header()), Rank::from_ranking(&context, 1));
    CandidateProposer::new(endorser.position, kind, rank).advance_turn(
        &mut context,
        &mut Downloader::default(),
        &mut endorser,
        &mut Source { own_number: OWN },
    );
    assert_eq!(endorser.accounts[&endorser.ranking[9]].drafts, [create_draft(1).compute_hash()]);
}

#[test]
fn withheld_activation_postpones_the_turn_by_two_delays() {
    let mut harness = Harness::new();
    harness.endorser.record_readiness(Duration::ZERO);
    harness.announce_draft(0, WITHHELD);
    assert_eq!(harness.list_checked(0), [0; 0]);
    let Harness { fixture, mut context, mut endorser } = harness;
    let claim =
        Claim::Candidate { committee_root: endorser.committee.get_root(), position: endorser.position };
    let kind = DraftKind::Activate(fixture.create_signer(0, &[]).create_ticket(&claim));
    let mut proposer = CandidateProposer::new(endorser.position, kind, Rank::from_ranking(&context, 1));
    let turn_s = (0..20).find(|now_s| {
        context.now = Duration::from_secs(*now_s);
        proposer.advance_turn(
            &mut context,
            &mut Downloader::default(),
            &mut endorser,
            &mut Source { own_number: OWN },
        );
        endorser.accounts.len() == 2
    });
    assert_eq!(turn_s, Some(3));
}

#[test]
fn slow_check_postpones_the_turn() {
    let mut harness = Harness::new();
    harness.endorser.record_readiness(Duration::ZERO);
    harness.announce_draft(0, 1);
    let (Harness { fixture, mut context, mut endorser }, source) = (harness, &mut Source { own_number: OWN });
    endorser.advance_drafts(&mut context, &mut Downloader::default(), source);
    let (kind, rank) = (DraftKind::Open(fixture.create_genesis_header()), Rank::from_ranking(&context, 1));
    let mut proposer = CandidateProposer::new(endorser.position, kind, rank);
    let turn_s = (0..20).find(|now_s| {
        context.now = Duration::from_secs(*now_s);
        if *now_s == 4 {
            let hash = create_draft(1).compute_hash();
            let checked = CheckedEntry::new_unchecked(hash, &fixture.create_epochs());
            endorser.handle_verdict(context.now, hash, Some(checked));
        }
        proposer.advance_turn(&mut context, &mut Downloader::default(), &mut endorser, source);
        endorser.accounts.len() == 2
    });
    assert_eq!(turn_s, Some(8));
}

#[test]
fn endorsers_get_every_fourth_announcement_of_each_draft() {
    let Harness { fixture, mut context, mut endorser } = Harness::new();
    let (kind, rank) = (DraftKind::Open(fixture.create_genesis_header()), Rank::from_ranking(&context, 0));
    let mut proposer = CandidateProposer::new(endorser.position, kind, rank);
    endorser.record_readiness(Duration::ZERO);
    let counts = [(0, POISONED), (1, POISONED), (2, 1), (3, 1), (4, 1), (5, 1), (6, 1), (7, 1)].map(
        |(now_s, own_number)| {
            context.now = Duration::from_secs(now_s);
            proposer.advance_turn(
                &mut context,
                &mut Downloader::default(),
                &mut endorser,
                &mut Source { own_number },
            );
            proposer.collect_endorsements(&mut context, &endorser, &fixture.genesis.committee);
            (0..3).for_each(|sender| proposer.handle_endorsement(sender, Hash::ZERO, Bytes([0; 96])));
            proposer.handle_objection(3, create_draft(POISONED).compute_hash());
            take_messages(&mut context).iter().map(|(recipients, _)| recipients.len()).sum::<usize>()
        },
    );
    assert_eq!(counts, [9, 6, 6, 9, 6, 6, 6, 9]);
}

#[test]
fn proposer_backs_off_by_the_number_of_better_proposers() {
    let mut harness = Harness::new();
    (0..4).for_each(|rank| harness.announce_draft(rank, 1));
    let Harness { fixture, mut context, mut endorser } = harness;
    let (kind, rank) = (DraftKind::Open(fixture.create_genesis_header()), Rank::from_ranking(&context, 9));
    let mut proposer = CandidateProposer::new(endorser.position, kind, rank);
    endorser.record_readiness(Duration::ZERO);
    let is_announced = |interval_count: &u32| {
        context.now = Duration::from_secs(60) + context.get_repeat_interval() * *interval_count;
        if *interval_count == 0 {
            proposer.advance_turn(
                &mut context,
                &mut Downloader::default(),
                &mut endorser,
                &mut Source { own_number: OWN },
            );
        }
        proposer.collect_endorsements(&mut context, &endorser, &fixture.genesis.committee);
        !take_messages(&mut context).is_empty()
    };
    assert_eq!(Vec::from_iter((0..20).filter(is_announced)), [0, 2, 6, 11, 16]);
}

#[test]
fn slow_genesis_stretches_the_tiers() {
    let slowdowns = [2, 12, 100].map(|ready_s| {
        let mut harness = Harness::new();
        harness.list_checked(0);
        harness.endorser.record_readiness(Duration::from_secs(ready_s));
        harness.endorser.estimate_slowdown(&harness.context)
    });
    assert_eq!(slowdowns, [1.0, 3.0, 8.0]);
}

#[test]
fn proposer_verifies_its_draft_only_while_a_member_objects_to_it() {
    let Harness { fixture, mut context, mut endorser } = Harness::new();
    let (kind, rank) = (DraftKind::Open(fixture.create_genesis_header()), Rank::from_ranking(&context, 0));
    let mut proposer = CandidateProposer::new(endorser.position, kind, rank);
    endorser.record_readiness(Duration::ZERO);
    let mut count_drafts = |proposer: &mut CandidateProposer, own_number| {
        for _ in 0..2 {
            context.now += Duration::from_secs(60);
            let (downloader, source) = (&mut Downloader::default(), &mut Source { own_number });
            proposer.advance_turn(&mut context, downloader, &mut endorser, source);
        }
        endorser.drafts.len()
    };
    assert_eq!([POISONED, 1].map(|own_number| count_drafts(&mut proposer, own_number)), [1, 1]);
    proposer.handle_objection(0, create_draft(2).compute_hash());
    proposer.handle_objection(1, create_draft(POISONED).compute_hash());
    proposer.handle_endorsement(1, Hash::ZERO, Bytes([0; 96]));
    assert_eq!(count_drafts(&mut proposer, 1), 1);
    proposer.handle_objection(2, create_draft(POISONED).compute_hash());
    assert_eq!(count_drafts(&mut proposer, 1), 2);
}

#[test]
fn objects_once_per_announcement_if_an_item_is_missing_a_delay_after_readiness() {
    let mut harness = Harness::new();
    let (mut signer, epochs) = (harness.fixture.create_signer(0, &[]), harness.fixture.create_epochs());
    let mut count_objections = |harness: &mut Harness, now_ms| {
        harness.list_checked(now_ms);
        harness.endorser.answer_candidates(&mut harness.context, &mut signer, &epochs);
        let messages = take_messages(&mut harness.context).into_iter();
        messages
            .filter(|(_, message)| matches!(message, Message::Ceremony(CeremonyMessage::Objection { .. })))
            .count()
    };
    harness.announce_draft(0, WITHHELD);
    assert_eq!([0, 60_000].map(|now_ms| count_objections(&mut harness, now_ms)), [0, 0]);
    harness.endorser.record_readiness(harness.context.now);
    let counts = [60_000, 60_999, 61_000, 62_000].map(|now_ms| count_objections(&mut harness, now_ms));
    assert_eq!(counts, [0, 0, 1, 0]);
    harness.announce_draft(0, WITHHELD);
    assert_eq!(count_objections(&mut harness, 62_000), 1);
}

#[test]
fn verifies_one_ticket_of_a_draft_unless_it_lacks_items_and_few_per_pass() {
    let counts = [1, WITHHELD].map(|number| {
        let mut harness = Harness::new();
        let Harness { fixture, context, endorser } = &mut harness;
        let claim =
            Claim::Candidate { committee_root: endorser.committee.get_root(), position: endorser.position };
        let draft = create_draft(number);
        for proposer in 0..10 {
            let kind = DraftKind::Activate(fixture.create_signer(proposer.into(), &[]).create_ticket(&claim));
            endorser.handle_candidate(context, proposer, kind, draft.compute_hash());
        }
        endorser.insert_draft(draft.compute_hash(), draft);
        endorser.record_readiness(Duration::ZERO);
        [60_000, 61_000, 62_000].map(|now_ms| {
            harness.list_checked(now_ms);
            harness
                .endorser
                .accounts
                .values()
                .filter(|account| account.ticket == TicketStatus::Accepted)
                .count()
        })
    });
    assert_eq!(counts, [[1, 1, 1], [4, 8, 10]]);
}

/// Returns when a proposer of 40 members first sends the quorum that it gets at 60 s, and to how many members at once.
fn measure_quorum_broadcast(index: u16, better_count: usize) -> (u64, usize) {
    let fixture = Fixture::new(40);
    let (committee, position) = (&fixture.genesis.committee, LogPosition::default());
    let mut endorser = Endorser::new(position, committee.clone());
    let mut context = fixture.create_context(endorser.ranking[usize::from(index)]);
    let kind = DraftKind::Open(fixture.create_genesis_header());
    for rank in 0..better_count {
        endorser.handle_candidate(&context, endorser.ranking[rank], kind, Hash::ZERO);
    }
    let mut proposer = CandidateProposer::new(position, kind, Rank::from_ranking(&context, index));
    endorser.record_readiness(Duration::ZERO);
    context.now = Duration::from_secs(60);
    proposer.advance_turn(
        &mut context,
        &mut Downloader::default(),
        &mut endorser,
        &mut Source { own_number: OWN },
    );
    let message =
        context.get_hasher().hash_statement(&Statement::Endorsement { position, entry: Hash::ZERO });
    for (sender, keys) in (0..).zip(&fixture.keys[..committee.get_quorum()]) {
        proposer.handle_endorsement(
            sender,
            Hash::ZERO,
            Bytes(sign_message(&keys.vote_key, &message).to_uncompressed()),
        );
    }
    let find_broadcast = |delay_ms| {
        context.now = Duration::from_millis(60_000 + delay_ms);
        proposer.collect_endorsements(&mut context, &endorser, committee);
        let mut messages = take_messages(&mut context).into_iter();
        let (recipients, _) = messages.find(|(_, message)| matches!(message, Message::Agreement(_)))?;
        Some((delay_ms, recipients.len()))
    };
    (0..3000).step_by(50).find_map(find_broadcast).expect("the proposer broadcasts the quorum")
}

#[test]
fn quorum_waits_for_the_better_proposers_and_is_paced_from_rank_16() {
    let broadcasts =
        [(15, 0), (15, 1), (15, 15)].map(|(index, count)| measure_quorum_broadcast(index, count));
    assert_eq!(broadcasts, [(0, 39), (250, 39), (1000, 39)]);
    let (delay_ms, recipient_count) = measure_quorum_broadcast(16, 16);
    assert!(delay_ms == 1000 && recipient_count < 39, "{recipient_count} recipients after {delay_ms} ms");
}
