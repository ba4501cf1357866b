//! The boundaries of the switching rule, with real certificates and membership proofs.

use pelagic_certificate::{compute_member_path, compute_path_root};
use pelagic_protocol::UpgradeClaim::{Scheduled, Upgraded};
use pelagic_protocol::{
    Committee, MembershipProof, OverdueUpgrade, UpgradeClaim, UpgradeEvidence, UpgradeObservations,
    UpgradeSchedule, compute_committee_root,
};
use pelagic_test_support::TestChain;

use crate::support::Network;

const SCHEDULE: UpgradeSchedule = UpgradeSchedule { height: 5, scheduled_at: None };

fn create_committee() -> Committee {
    Committee::new(Network::create().list_identities()).unwrap()
}

/// The first members of `committee` have `claims`, and the height of [`SCHEDULE`] is final.
fn create_observations<'a>(
    committee: &Committee,
    claims: &[UpgradeClaim],
    evidence: &'a UpgradeEvidence,
) -> UpgradeObservations<'a> {
    let members = Vec::from_iter((0..4).map(|index| committee.get_peer(index)));
    UpgradeObservations {
        has_anchor: true,
        final_height: Some(SCHEDULE.height),
        share_holders: members.clone(),
        next_committees: Vec::new(),
        claims: members.iter().copied().zip(claims.iter().copied()).collect(),
        members,
        evidence,
    }
}

#[test]
fn only_the_first_switch_needs_prepared_share_holders_and_successors() {
    let (committee, evidence) = (create_committee(), UpgradeEvidence::default());
    let mut observations = create_observations(&committee, &[Scheduled(5); 3], &evidence);
    observations.next_committees = vec![observations.members.clone(); 2];
    assert_eq!(SCHEDULE.decide_switch(&observations), Ok(true));
    observations.next_committees[1][0] = create_committee().get_peer(0);
    let expected = OverdueUpgrade::UnpreparedNextCommittee { height: 5, prepared_count: 2, quorum: 3 };
    assert_eq!(SCHEDULE.decide_switch(&observations), Err(expected));
    observations.share_holders.remove(0);
    let expected = OverdueUpgrade::UnpreparedShareHolders { height: 5, prepared_count: 2, quorum: 3 };
    assert_eq!(SCHEDULE.decide_switch(&observations), Err(expected));
    // A member that was started with the next binary before the height was final has only a lower certificate.
    for (height, expected) in [(SCHEDULE.height - 1, Err(expected)), (SCHEDULE.height, Ok(true))] {
        let (mut chain, mut evidence) = (TestChain::new(1, 4), UpgradeEvidence::default());
        chain.committee_root = compute_committee_root(committee.get_members()).0;
        evidence.add_certificate(&chain.sign_height(height).encode(), &chain.anchor);
        let observations = UpgradeObservations {
            share_holders: observations.share_holders.clone(),
            next_committees: observations.next_committees.clone(),
            ..create_observations(&committee, &[Scheduled(5), Upgraded, Scheduled(5)], &evidence)
        };
        assert_eq!(SCHEDULE.decide_switch(&observations), expected, "announced height {height}");
    }
}

#[test]
fn weak_quorum_of_upgraded_members_needs_no_certificate_whether_or_not_the_height_is_final() {
    let (committee, evidence) = (create_committee(), UpgradeEvidence::default());
    for final_height in [SCHEDULE.height - 1, SCHEDULE.height] {
        let mut observations =
            create_observations(&committee, &[Scheduled(5), Upgraded, Upgraded], &evidence);
        observations.final_height = Some(final_height);
        observations.share_holders.remove(2);
        assert_eq!(SCHEDULE.decide_switch(&observations), Ok(true), "final_height {final_height}");
    }
}

#[test]
fn each_committee_has_its_own_quorum() {
    let (committee, evidence) = (create_committee(), UpgradeEvidence::default());
    let mut observations = create_observations(&committee, &[Scheduled(5); 4], &evidence);
    let grown = Vec::from_iter(committee.iterate_peers().chain(create_committee().iterate_peers()));
    observations.next_committees = vec![grown.clone()];
    let expected = OverdueUpgrade::UnpreparedNextCommittee { height: 5, prepared_count: 4, quorum: 6 };
    assert_eq!(SCHEDULE.decide_switch(&observations), Err(expected));
    observations.members = grown;
    let expected = OverdueUpgrade::Unprepared { height: 5, prepared_count: 4, quorum: 6 };
    assert_eq!(SCHEDULE.decide_switch(&observations), Err(expected));
}

#[test]
fn evidence_needs_the_weak_quorum_of_its_own_committee() {
    let members = [Network::create().list_identities(), Network::create().list_identities()].concat();
    let (known, mut chain) = (create_committee(), TestChain::new(1, 8));
    chain.committee_root = compute_committee_root(&members).0;
    let mut evidence = UpgradeEvidence::default();
    evidence.add_certificate(&chain.sign_height(5).encode(), &chain.anchor);
    let results = [0, 1, 2].map(|index| {
        let peer = members[index].transport_key;
        assert!(evidence.add_member(peer, &MembershipProof::new(&members, peer).unwrap()));
        SCHEDULE.decide_switch(&create_observations(&known, &[], &evidence)) == Ok(true)
    });
    assert_eq!(results, [false, false, true]);
}

#[test]
fn new_validator_does_not_follow_genesis_members_before_its_height() {
    let (committee, evidence) = (create_committee(), UpgradeEvidence::default());
    for (final_height, expected) in [(None, false), (Some(1), true)] {
        let observations = UpgradeObservations {
            final_height,
            ..create_observations(&committee, &[Upgraded; 2], &evidence)
        };
        assert_eq!(SCHEDULE.decide_switch(&observations), Ok(expected));
    }
}

#[test]
fn membership_counts_once_per_owner_within_one_recent_certified_committee() {
    let [known, first, second, forged] = [(); 4].map(|()| create_committee());
    let (anchor, mut evidence) = (TestChain::new(1, 4).anchor, UpgradeEvidence::default());
    for (committee, seed) in [(&first, 1), (&second, 1), (&forged, 2)] {
        let mut chain = TestChain::new(seed, 4);
        chain.committee_root = compute_committee_root(committee.get_members()).0;
        evidence.add_certificate(&chain.sign_height(5).encode(), &anchor);
    }
    let add_member = |evidence: &mut UpgradeEvidence, committee: &Committee, sender, owner| {
        let proof = MembershipProof::new(committee.get_members(), committee.get_peer(owner)).unwrap();
        evidence.add_member(committee.get_peer(sender), &proof)
    };
    let is_switching = |evidence: &UpgradeEvidence, height, final_height| {
        let observations = UpgradeObservations { final_height, ..create_observations(&known, &[], evidence) };
        UpgradeSchedule { height, ..SCHEDULE }.decide_switch(&observations) == Ok(true)
    };
    for (committee, sender, expected) in
        [(&first, 0, true), (&first, 0, false), (&first, 1, false), (&second, 0, true), (&forged, 0, false)]
    {
        assert_eq!(add_member(&mut evidence, committee, sender, 0), expected);
    }
    assert!(!is_switching(&evidence, 5, None));
    assert!(add_member(&mut evidence, &first, 1, 1));
    for (height, final_height, expected) in
        [(5, None, true), (5, Some(5), true), (5, Some(6), false), (6, None, false)]
    {
        assert_eq!(is_switching(&evidence, height, final_height), expected, "{height}, {final_height:?}");
    }
}

#[test]
fn each_member_path_yields_the_committee_root() {
    for size in [4u16, 5, 7, 8, 9, 31] {
        let members = Vec::from_iter((0..size).map(u16::to_le_bytes));
        let expected = pelagic_certificate::compute_committee_root(&members);
        for (index, member) in (0..).zip(&members) {
            let path = compute_member_path(&members, index);
            assert_eq!(compute_path_root(member, index, &path), expected);
            assert_ne!(compute_path_root(member, index ^ 1, &path), expected);
        }
    }
}

#[test]
fn founder_with_an_anchor_follows_an_upgraded_later_committee() {
    assert_eq!(decide_founder_switches()[0], Ok(true));
}

#[test]
fn founder_follows_no_later_committee_without_a_proof_of_the_group_key() {
    assert_eq!(decide_founder_switches()[1], Ok(false));
}

/// Returns whether a founder follows four upgraded members of a later committee, with the anchor and without it.
fn decide_founder_switches() -> [Result<bool, OverdueUpgrade>; 2] {
    let ([genesis, later], mut chain) = ([(); 2].map(|()| create_committee()), TestChain::new(1, 4));
    chain.committee_root = compute_committee_root(later.get_members()).0;
    let certificate = chain.sign_height(SCHEDULE.height).encode();
    [Some(&chain.anchor), None].map(|anchor| {
        let mut evidence = UpgradeEvidence::default();
        if let Some(anchor) = anchor {
            evidence.add_certificate(&certificate, anchor);
        }
        for peer in (0..4).map(|index| later.get_peer(index)) {
            evidence.add_member(peer, &MembershipProof::new(later.get_members(), peer).unwrap());
        }
        let observations = UpgradeObservations {
            has_anchor: anchor.is_some(),
            final_height: None,
            ..create_observations(&genesis, &[Upgraded], &evidence)
        };
        SCHEDULE.decide_switch(&observations)
    })
}
