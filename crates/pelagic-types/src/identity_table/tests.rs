use pelagic_crypto::random::RandomGenerator;
use pelagic_dkg::DecryptionKey;

use super::*;
use crate::identity::{IdentityKeys, sign_identity};
use crate::message::{Lane, Message, Request};
use crate::object::ObjectId;

/// Returns the identity of `owner`, whose initial key depends only on `key_seed`.
fn create_identity(owner: u8, address: &str, key_seed: u8, validity: Validity) -> PublicIdentity {
    let keys = IdentityKeys::generate(&mut RandomGenerator::from_seed([owner; 32]));
    let key = DecryptionKey::generate(&mut RandomGenerator::from_seed([key_seed; 32]));
    sign_identity(&keys, keys.derive_public_identity(address.into()), &key, validity)
}

/// Returns the unsigned identities of owners 0 to 2, followed by `last_member`.
fn create_committee(last_member: &PublicIdentity) -> Committee {
    let members = (0..3).map(|owner| strip_signature(&create_identity(owner, "a:1", 0, Validity::new(1, 0))));
    Committee::new(members.chain([last_member.clone()]).collect()).unwrap()
}

fn strip_signature(identity: &PublicIdentity) -> PublicIdentity {
    PublicIdentity { initial_key: None, validity: None, ..identity.clone() }
}

#[test]
fn admits_a_joiner_only_within_its_signed_range() {
    let sealed = create_committee(&create_identity(3, "a:1", 0, Validity::new(1, 0)));
    let joiner = create_identity(4, "a:1", 0, Validity { sequence: 1, first_epoch: 5, last_epoch: 7 });
    let check_joiner =
        |joiner, epoch| IdentityTable::default().check_candidate(&Hash::ZERO, &sealed, joiner, epoch);
    let expected = [
        Err(IdentityError::NotYetValid { first_epoch: 5, epoch: 4 }),
        Ok(RosterRole::Joiner),
        Ok(RosterRole::Joiner),
        Err(IdentityError::Expired { last_epoch: 7, min_last_epoch: 8, epoch: 8 }),
    ];
    assert_eq!([4, 5, 7, 8].map(|epoch| check_joiner(&joiner, epoch)), expected);
    assert_eq!(check_joiner(&strip_signature(&joiner), 5), Err(IdentityError::Unsigned));
}

#[test]
fn rejects_each_partial_key_match() {
    let [member, other] = [3, 4].map(|owner| create_identity(owner, "a:1", 0, Validity::new(1, 0)));
    let sealed = create_committee(&member);
    for (field, candidate) in [
        ("transport_key", PublicIdentity { transport_key: member.transport_key, ..other.clone() }),
        ("vote_key", PublicIdentity { vote_key: member.vote_key, ..other.clone() }),
        (
            "authentication_key",
            PublicIdentity { authentication_key: member.authentication_key, ..other.clone() },
        ),
        ("vote_key", PublicIdentity { transport_key: other.transport_key, ..member.clone() }),
    ] {
        let result = IdentityTable::default().check_candidate(&Hash::ZERO, &sealed, &candidate, 1);
        assert_eq!(result, Err(IdentityError::PartialKeyMatch { field, index: 3 }));
    }
}

#[test]
fn address_change_needs_a_higher_sequence_even_after_the_sealed_identity_has_expired() {
    let member = create_identity(3, "a:1", 0, Validity { sequence: 5, first_epoch: 0, last_epoch: 0 });
    let sealed = create_committee(&member);
    let table = IdentityTable::default().derive_successor(&sealed, 0).derive_successor(&sealed, 1);
    let check_candidate =
        |candidate: &PublicIdentity| table.check_candidate(&Hash::ZERO, &sealed, candidate, 2);
    assert_eq!(
        [&member, &strip_signature(&member)].map(check_candidate),
        [const { Ok(RosterRole::Member) }; 2]
    );
    let [stale, moved] = [5, 6].map(|sequence| create_identity(3, "b:1", 1, Validity::new(sequence, 0)));
    assert_eq!(
        check_candidate(&stale),
        Err(IdentityError::StaleSequence { sequence: 5, sealed_sequence: 5 })
    );
    assert_eq!(check_candidate(&moved), Ok(RosterRole::AddressChange));
    assert_eq!(check_candidate(&strip_signature(&moved)), Err(IdentityError::Unsigned));
}

#[test]
fn leaver_returns_only_with_a_new_initial_key() {
    let [leaver, joiner] = [3, 4].map(|owner| create_identity(owner, "a:1", 0, Validity::new(1, 0)));
    let sealed = create_committee(&joiner);
    let table =
        IdentityTable::default().derive_successor(&create_committee(&leaver), 0).derive_successor(&sealed, 1);
    let [same_key, new_key] = [0, 1].map(|key_seed| create_identity(3, "a:1", key_seed, Validity::new(2, 0)));
    assert_eq!(
        [leaver, same_key, new_key].map(|candidate| table.check_candidate(
            &Hash::ZERO,
            &sealed,
            &candidate,
            2
        )),
        [Err(IdentityError::InitialKeyUsed), Err(IdentityError::InitialKeyUsed), Ok(RosterRole::Joiner)]
    );
}

#[test]
fn successor_does_not_depend_on_whether_a_roster_repeats_a_sealed_signature() {
    let member = create_identity(3, "a:1", 0, Validity::new(1, 0));
    let table = IdentityTable::default().derive_successor(&create_committee(&member), 0);
    let [repeated, omitted] = [&member, &strip_signature(&member)]
        .map(|member| table.derive_successor(&create_committee(member), 1));
    assert_eq!(repeated, omitted);
}

#[test]
fn spent_identity_is_never_admitted_again() {
    let leaver = create_identity(3, "a:1", 0, Validity { sequence: 2, first_epoch: 0, last_epoch: 3 });
    let sealed = create_committee(&create_identity(4, "a:1", 0, Validity::new(1, 0)));
    let first_table = IdentityTable::default().derive_successor(&create_committee(&leaver), 0);
    // With the first epoch whose table has spent the identity.
    for (sequence, last_epoch, expected_epoch) in [(1, 3, 1), (2, 3, 1), (1, 5, 6), (3, 2, 3)] {
        let identity = create_identity(3, "a:1", 1, Validity { sequence, first_epoch: 0, last_epoch });
        let mut table = first_table.clone();
        for epoch in 1..8 {
            table = table.derive_successor(&sealed, epoch);
            let is_spent = table.is_spent(&identity.get_keys(), identity.validity);
            assert_eq!(is_spent, epoch >= expected_epoch, "sequence {sequence}, epoch {epoch}");
            assert!(!is_spent || table.check_candidate(&Hash::ZERO, &sealed, &identity, epoch + 1).is_err());
        }
    }
}

#[test]
fn full_table_expires_the_identities_that_it_drops_and_fits_into_a_message() {
    let leaver = create_identity(3, "a:1", 0, Validity { sequence: 1, first_epoch: 0, last_epoch: 50 });
    let mut table = IdentityTable::default().derive_successor(&create_committee(&leaver), 0);
    let filler = Record { owner: Bytes([0xff; 16]), last_epoch: 60, ..table.records[0] };
    table.records.resize(MAX_UNEXPIRED_RECORD_COUNT, filler);
    assert_eq!(table.derive_successor(&create_committee(&leaver), 1).min_last_epoch, 1);

    let sealed = create_committee(&create_identity(4, "a:1", 0, Validity::new(1, 0)));
    let mut table = table.derive_successor(&sealed, 1);
    assert_eq!(table.records.len(), MAX_UNEXPIRED_RECORD_COUNT);
    let expected = IdentityError::Expired { last_epoch: 50, min_last_epoch: 51, epoch: 2 };
    assert_eq!(table.check_candidate(&Hash::ZERO, &sealed, &leaver, 2), Err(expected));

    table.records.extend([filler; 1000]);
    let request = Request::Object(ObjectId::IdentityTable(table.compute_hash()));
    let response = Message::Response { request, payload: encode_value(&table) };
    assert!(response.encode().len() <= Lane::Background.get_message_limit());
}

#[test]
fn identity_for_another_chain_makes_no_address_change_stale() {
    let [member, address_change, newer] = [(1, "a:1"), (2, "b:1"), (3, "a:1")]
        .map(|(sequence, address)| create_identity(3, address, sequence, Validity::new(sequence.into(), 0)));
    let table = IdentityTable::default().derive_successor(&create_committee(&member), 0);
    let stale = Err(IdentityError::StaleSequence { sequence: 2, sealed_sequence: 3 });
    let own_hash = Bytes([1; 32]);
    for (genesis_hash, expected) in [(Bytes([2; 32]), Ok(RosterRole::AddressChange)), (own_hash, stale)] {
        let roster = create_committee(&newer);
        let mut members = roster.get_members().to_vec();
        members[3].genesis_hash = Some(genesis_hash);
        let table =
            table.derive_handoff_successor(&own_hash, &Committee::restore_unchecked(members).unwrap(), 1);
        assert_eq!(table.check_candidate(&own_hash, &roster, &address_change, 2), expected);
    }
}
