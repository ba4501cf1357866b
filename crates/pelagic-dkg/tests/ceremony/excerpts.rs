//! The aggregated check.

use pelagic_dkg::{Dealing, DealingExcerpt, PublicSharing, ShareSources};

use crate::fixture::{Fixture, MEMBER_COUNT, THRESHOLD};

type Edit<'a> = dyn Fn(&mut Vec<DealingExcerpt>) + 'a;

fn derive_sharing(fixture: &Fixture, dealings: &[Dealing]) -> PublicSharing {
    let sharing = fixture.ceremony.derive_public_sharing(&Vec::from_iter(dealings)).unwrap();
    fixture.ceremony.decode_sharing(&sharing.encode()).unwrap()
}

/// Returns the receivers that reject `sharing`, after `edit` has changed their excerpts of `dealings`.
fn list_rejecting(
    fixture: &mut Fixture,
    dealings: &[Dealing],
    sharing: &PublicSharing,
    edit: impl Fn(&mut Vec<DealingExcerpt>),
) -> Vec<u16> {
    let is_rejecting = |receiver: &u16| {
        let mut excerpts = dealings.iter().map(|dealing| dealing.create_excerpt(*receiver)).collect();
        edit(&mut excerpts);
        let key = &fixture.decryption_keys[usize::from(*receiver)];
        !fixture.ceremony.check_excerpts(*receiver, key, &excerpts, sharing, &mut fixture.rng)
    };
    (0..MEMBER_COUNT).filter(is_rejecting).collect()
}

#[test]
fn exactly_the_cheated_receivers_reject_the_combination() {
    for mut fixture in Fixture::create_both_kinds() {
        // Receiver 1 derives its sub-shares, and receiver 8 decrypts them.
        for victims in [&[][..], &[1, 8]] {
            let mut dealings = fixture.create_dealings(0..THRESHOLD as u16 - 1);
            dealings.push(fixture.create_faulty_dealing(9, victims));
            let sharing = derive_sharing(&fixture, &dealings);
            assert_eq!(list_rejecting(&mut fixture, &dealings, &sharing, |_| ()), victims);
        }
    }
}

#[test]
fn every_receiver_rejects_the_sharing_of_other_dealings() {
    for mut fixture in Fixture::create_both_kinds() {
        let dealings = fixture.create_dealings(0..=THRESHOLD as u16);
        let sharing = derive_sharing(&fixture, &dealings[1..]);
        assert_eq!(list_rejecting(&mut fixture, &dealings[..THRESHOLD], &sharing, |_| ()).len(), 10);
    }
}

#[test]
fn every_receiver_requires_the_proofs_of_knowledge() {
    let mut fixture = Fixture::create_genesis();
    let dealings = fixture.create_dealings(0..THRESHOLD as u16);
    let (sharing, other_term) =
        (derive_sharing(&fixture, &dealings), fixture.create_dealing(2).create_excerpt(0).constant_term);
    let edits: [&Edit<'_>; 4] = [
        &|excerpts| excerpts[2].ephemeral_proof = excerpts[3].ephemeral_proof,
        &|excerpts| excerpts[2].constant_term = None,
        // The sum is unchanged, but each proof names the other dealer.
        &|excerpts| {
            (excerpts[2].constant_term, excerpts[3].constant_term) =
                (excerpts[3].constant_term, excerpts[2].constant_term)
        },
        // The proof is valid, but the group key is not the sum.
        &|excerpts| excerpts[2].constant_term = other_term,
    ];
    for edit in edits {
        assert_eq!(list_rejecting(&mut fixture, &dealings, &sharing, edit).len(), 10);
    }
}

#[test]
fn reshare_rejects_a_sharing_of_another_key() {
    let mut other = Fixture::create_genesis();
    let dealings = other.create_dealings(1..=THRESHOLD as u16);
    let encoded = derive_sharing(&other, &dealings).encode();
    assert_eq!(Fixture::create_reshare().ceremony.decode_sharing(&encoded), None);
}

#[test]
fn excerpt_with_the_hash_of_another_dealing_does_not_replace_that_sub_share() {
    for mut fixture in Fixture::create_both_kinds() {
        // Dealer 0 names the hash of dealer 1 in its excerpts. The fallback then activates the dealers from 1.
        let dealings = fixture.create_dealings(0..=THRESHOLD as u16);
        let (sharing, foreign_hash) = (derive_sharing(&fixture, &dealings[1..]), dealings[1].get_hash());
        let names = Vec::from_iter(dealings.iter().map(|dealing| (dealing.get_dealer(), dealing.get_hash())));
        for receiver in 0..MEMBER_COUNT {
            let mut acknowledged =
                Vec::from_iter(dealings.iter().map(|dealing| dealing.get_encrypted_sub_share(receiver)));
            acknowledged[0].dealing_hash = foreign_hash;
            let sources = ShareSources {
                format: fixture.format,
                ceremony_id: dealings[0].to_content().ceremony_id,
                is_genesis: fixture.source.is_none(),
                receiver,
                dealings: &names[1..],
                acknowledged: &acknowledged,
                bundle: &[],
                bundle_digest: None,
                sharing: &sharing,
            };
            assert_eq!(sources.recover_share(&fixture.decryption_keys[usize::from(receiver)]).err(), None);
        }
    }
}
