//! The masks of a repair, under the inputs that dishonest members choose.

use std::collections::BTreeSet;

use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::schnorr::AuthenticationSecretKey;
use pelagic_dkg::{PublicSharing, Repair, RepairAnswer, RepairQuery, RepairRequest};

use crate::fixture::{Fixture, MEMBER_COUNT, Outcome, THRESHOLD, encode_identity};

const HELPERS: [u16; THRESHOLD] = [0, 1, 3, 5, 6, 8, 9];

fn create_rng() -> RandomGenerator {
    RandomGenerator::from_seed([2; 32])
}

fn create_receiver_key() -> AuthenticationSecretKey {
    AuthenticationSecretKey::from_bytes(&[3; 32]).unwrap()
}

/// Each request has the same ephemeral key.
fn create_request(root: [u8; 32], receiver: u16, helpers: [u16; THRESHOLD]) -> RepairRequest {
    Repair::new(root, receiver, helpers.to_vec(), &create_receiver_key(), &mut create_rng())
        .get_request()
        .clone()
}

/// Returns the commitments to the masks of helper 0.
fn collect_points(request: &RepairRequest, outcome: &Outcome) -> Vec<[u8; 48]> {
    let (helper, key) = ((0, &outcome.shares[0]), create_receiver_key().derive_public_key());
    match request.answer_query(&RepairQuery::Commitments, &outcome.sharing, helper, &key, &mut create_rng()) {
        Some(RepairAnswer::Commitments(_, commitments)) => commitments.points,
        answer => panic!("the answer is {answer:?}"),
    }
}

/// Two summands with equal masks and different weights would disclose the helper's share.
#[test]
fn no_mask_recurs_if_the_receiver_reuses_its_ephemeral_key() {
    let outcome = Fixture::create_reshare().source.unwrap();
    let requests = [
        create_request([7; 32], 4, HELPERS),
        create_request([7; 32], 4, [0, 1, 3, 5, 6, 7, 8]),
        create_request([7; 32], 2, HELPERS),
        create_request([8; 32], 4, HELPERS),
    ];
    let keys = BTreeSet::from_iter(requests.iter().map(|request| request.registration.encryption_key));
    let points = BTreeSet::from_iter(requests.iter().flat_map(|request| collect_points(request, &outcome)));
    assert_eq!((keys.len(), points.len()), (1, requests.len() * THRESHOLD));
}

/// A dishonest dealer can make a dishonest member's share zero. All Diffie-Hellman keys share one inversion.
#[test]
fn public_share_at_infinity_changes_no_other_mask() {
    const POSITION: usize = 2;
    let mut outcome = Fixture::create_reshare().source.unwrap();
    let request = create_request([7; 32], 4, HELPERS);
    let expected = collect_points(&request, &outcome);

    let mut bytes = outcome.sharing.encode();
    let offset = bytes.len() - usize::from(MEMBER_COUNT - HELPERS[POSITION]) * 48;
    bytes[offset..][..48].copy_from_slice(&encode_identity());
    outcome.sharing = PublicSharing::decode_unchecked(&bytes).unwrap().into();
    let points = collect_points(&request, &outcome);
    let changed = Vec::from_iter((0..THRESHOLD).filter(|position| points[*position] != expected[*position]));
    assert_eq!(changed, [POSITION]);
}
