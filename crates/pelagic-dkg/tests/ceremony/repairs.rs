//! Repairs of a lost share, with honest and dishonest participants.

use std::collections::BTreeMap;

use pelagic_crypto::g1::G1Projective;
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::{Scalar, SecretScalar};
use pelagic_crypto::schnorr::AuthenticationSecretKey;
use pelagic_dkg::{MaskCommitments, Repair, RepairAnswer, RepairOutcome, RepairQuery, RepairRequest};

use crate::fixture::{Fixture, MEMBER_COUNT, Outcome, THRESHOLD, add_torsion, decode_point};

const ROOT: [u8; 32] = [7; 32];
const RECEIVER: u16 = 4;
const HELPERS: [u16; THRESHOLD] = [0, 1, 3, 5, 6, 8, 9];
/// The positions in [`HELPERS`] of the dishonest helper, and of the honest one whose mask it misstates.
const OFFENDER_POSITION: usize = 2;
const VICTIM_POSITION: usize = 5;
const OFFENDER: u16 = HELPERS[OFFENDER_POSITION];
const VICTIM: u16 = HELPERS[VICTIM_POSITION];

struct Harness {
    outcome: Outcome,
    receiver_key: AuthenticationSecretKey,
    rng: RandomGenerator,
}

impl Harness {
    fn new() -> Self {
        let Fixture { source, mut rng, .. } = Fixture::create_reshare();
        Self { outcome: source.unwrap(), receiver_key: AuthenticationSecretKey::generate(&mut rng), rng }
    }

    fn start_repair(&mut self, receiver: u16, helpers: &[u16]) -> Repair {
        Repair::new(ROOT, receiver, helpers.to_vec(), &self.receiver_key, &mut self.rng)
    }

    fn get_share(&self, index: u16) -> &SecretScalar {
        &self.outcome.shares[usize::from(index)]
    }

    fn answer_query(
        &mut self,
        request: &RepairRequest,
        helper: u16,
        query: &RepairQuery,
    ) -> Option<RepairAnswer> {
        let (share, key) = (self.get_share(helper).clone(), self.receiver_key.derive_public_key());
        request.answer_query(query, &self.outcome.sharing, (helper, &share), &key, &mut self.rng)
    }

    fn sign_commitments(
        &self,
        request: &RepairRequest,
        helper: u16,
        points: Vec<[u8; 48]>,
    ) -> MaskCommitments {
        let key = AuthenticationSecretKey::from_scalar(self.get_share(helper).clone()).unwrap();
        MaskCommitments::create(&request.compute_id(), helper, points, &key)
    }

    fn collect_commitments(&mut self, request: &RepairRequest, helper: u16) -> MaskCommitments {
        match self.answer_query(request, helper, &RepairQuery::Commitments) {
            Some(RepairAnswer::Commitments(_, commitments)) => commitments,
            answer => panic!("the answer is {answer:?}"),
        }
    }

    /// Runs the rounds of `repair`, in which `edit` replaces each answer of [`OFFENDER`]. Returns their number and the result.
    fn run_repair(
        &mut self,
        repair: &Repair,
        edit: impl Fn(&Self, Option<RepairAnswer>) -> RepairAnswer,
    ) -> (usize, Result<SecretScalar, Vec<u16>>) {
        let mut queries = repair.build_queries(&RepairQuery::Summand);
        for round_count in 1..=3 {
            let answers = BTreeMap::from_iter(queries.iter().map(|(&helper, query)| {
                let answer = self.answer_query(repair.get_request(), helper, query);
                (helper, if helper == OFFENDER { edit(self, answer) } else { answer.unwrap() })
            }));
            match repair.evaluate_answers(&self.outcome.sharing, &queries, &answers) {
                RepairOutcome::Share(share) => return (round_count, Ok(share)),
                RepairOutcome::Offenders(offenders) => return (round_count, Err(offenders)),
                RepairOutcome::Queries(next_queries) => queries = next_queries,
            }
        }
        panic!("the repair has a fourth round");
    }
}

fn add_one(summand: [u8; 32]) -> [u8; 32] {
    (Scalar::from_bytes(&summand).unwrap() + Scalar::ONE).to_bytes()
}

fn add_generator(point: [u8; 48]) -> [u8; 48] {
    (decode_point(&point) + G1Projective::multiply_generator_vartime(&Scalar::ONE))
        .to_affine()
        .to_compressed()
}

#[test]
fn each_member_gets_its_share_in_one_round() {
    let mut harness = Harness::new();
    for receiver in 0..MEMBER_COUNT {
        let mut helpers =
            Vec::from_iter((1..=THRESHOLD as u16).map(|offset| (receiver + offset) % MEMBER_COUNT));
        helpers.sort_unstable();
        let repair = harness.start_repair(receiver, &helpers);
        let result = harness.run_repair(&repair, |_, answer| answer.unwrap());
        assert_eq!(result, (1, Ok(harness.get_share(receiver).clone())));
    }
}

/// Equal masks in two requests would disclose a helper's share, whose weight differs between them.
#[test]
fn no_mask_recurs_with_other_helpers_or_another_key_and_the_sum_is_masked() {
    let mut harness = Harness::new();
    let repairs =
        [HELPERS, HELPERS, [0, 1, 3, 5, 6, 7, 8]].map(|helpers| harness.start_repair(RECEIVER, &helpers));
    let mut points = Vec::new();
    for repair in &repairs {
        points.extend(harness.collect_commitments(repair.get_request(), 0).points);
    }
    points.sort_unstable();
    points.dedup();
    assert_eq!(points.len(), repairs.len() * THRESHOLD);

    let summands = HELPERS.map(|helper| {
        match harness.answer_query(repairs[0].get_request(), helper, &RepairQuery::Summand) {
            Some(RepairAnswer::Summand(summand)) => Scalar::from_bytes(&summand).unwrap(),
            answer => panic!("the answer is {answer:?}"),
        }
    });
    assert_ne!(summands.into_iter().sum::<Scalar>(), harness.get_share(RECEIVER).declassify());
}

#[test]
fn helper_refuses_a_malformed_or_unsigned_request() {
    let mut harness = Harness::new();
    let malformed: [(u16, &[u16]); 8] = [
        (RECEIVER, &HELPERS[..THRESHOLD - 1]),
        (RECEIVER, &[0, 1, 2, 3, 5, 6, 8, 9]),
        (RECEIVER, &[0, 1, 1, 5, 6, 8, 9]),
        (RECEIVER, &[0, 3, 1, 5, 6, 8, 9]),
        (RECEIVER, &[0, 1, 3, 4, 6, 8, 9]),
        (RECEIVER, &[0, 1, 3, 5, 6, 8, MEMBER_COUNT]),
        (RECEIVER, &[1, 2, 3, 5, 6, 8, 9]),
        (u16::MAX, &HELPERS),
    ];
    let mut requests = Vec::from(
        malformed.map(|(receiver, helpers)| harness.start_repair(receiver, helpers).get_request().clone()),
    );
    let valid = harness.start_repair(RECEIVER, &HELPERS).get_request().clone();
    let other_key = AuthenticationSecretKey::generate(&mut harness.rng);
    requests.extend([
        RepairRequest { root: [8; 32], ..valid.clone() },
        RepairRequest { receiver: 2, ..valid.clone() },
        RepairRequest { helpers: vec![0, 1, 2, 5, 6, 8, 9], ..valid.clone() },
        Repair::new(ROOT, RECEIVER, HELPERS.to_vec(), &other_key, &mut harness.rng).get_request().clone(),
    ]);
    for request in requests {
        assert_eq!(harness.answer_query(&request, 0, &RepairQuery::Summand), None, "{request:?}");
    }
    assert!(harness.answer_query(&valid, 0, &RepairQuery::Summand).is_some());
}

#[test]
fn helper_discloses_no_key_without_a_wrong_commitment_that_the_other_share_has_signed() {
    let mut harness = Harness::new();
    let [request, other_request] =
        [(); 2].map(|()| harness.start_repair(RECEIVER, &HELPERS).get_request().clone());
    let honest = harness.collect_commitments(&request, OFFENDER);
    let edit_point = |position: usize| {
        let mut points = honest.points.clone();
        points[position] = add_generator(points[position]);
        points
    };
    let refused = [
        honest.clone(),
        harness.collect_commitments(&other_request, OFFENDER),
        MaskCommitments { points: edit_point(VICTIM_POSITION), ..honest.clone() },
        MaskCommitments {
            helper: OFFENDER,
            ..harness.sign_commitments(&request, 0, edit_point(VICTIM_POSITION))
        },
        harness.sign_commitments(&request, OFFENDER, edit_point(0)),
        harness.sign_commitments(&request, OFFENDER, Vec::new()),
        harness.sign_commitments(&request, VICTIM, edit_point(VICTIM_POSITION)),
        harness.sign_commitments(&request, RECEIVER, edit_point(VICTIM_POSITION)),
        MaskCommitments { helper: u16::MAX, ..honest.clone() },
    ];
    for (index, accused) in refused.into_iter().enumerate() {
        assert_eq!(
            harness.answer_query(&request, VICTIM, &RepairQuery::Disclosure(accused)),
            None,
            "case {index}"
        );
    }
    let accused = harness.sign_commitments(&request, OFFENDER, edit_point(VICTIM_POSITION));
    assert!(harness.answer_query(&request, VICTIM, &RepairQuery::Disclosure(accused)).is_some());
}

#[test]
fn audit_names_only_the_dishonest_helper() {
    type Edit = fn(&mut [u8; 32], &mut Vec<[u8; 48]>);
    let cases: [(Edit, usize); 6] = [
        (|summand, _| *summand = add_one(*summand), 2),
        (|summand, _| *summand = [0xff; 32], 2),
        (|summand, points| (*summand, points[0]) = (add_one(*summand), [0xff; 48]), 2),
        (|summand, points| (*summand, points[0]) = (add_one(*summand), add_torsion(points[0])), 2),
        // The commitments of the last two explain their summands. The mask that the receiver shares needs no disclosure.
        (
            |summand, points| {
                (*summand, points[OFFENDER_POSITION]) =
                    (add_one(*summand), add_generator(points[OFFENDER_POSITION]))
            },
            2,
        ),
        (
            |summand, points| {
                (*summand, points[VICTIM_POSITION]) =
                    (add_one(*summand), add_generator(points[VICTIM_POSITION]))
            },
            3,
        ),
    ];
    let mut harness = Harness::new();
    let repair = harness.start_repair(RECEIVER, &HELPERS);
    let request = repair.get_request();
    // The true key of both helpers with a valid proof, which refutes no honest commitment, and two invalid disclosures.
    let accused = harness.sign_commitments(request, VICTIM, vec![[0; 48]; THRESHOLD]);
    let Some(RepairAnswer::Disclosure(key, proof)) =
        harness.answer_query(request, OFFENDER, &RepairQuery::Disclosure(accused))
    else {
        panic!("a wrong commitment justifies a disclosure");
    };
    for (edit, round_count) in cases {
        for shared_key in [key, add_generator(key), [0xff; 48]] {
            let result = harness.run_repair(&repair, |harness, answer| match answer {
                Some(RepairAnswer::Summand(summand)) => RepairAnswer::Summand(add_one(summand)),
                Some(RepairAnswer::Commitments(mut summand, MaskCommitments { mut points, .. })) => {
                    edit(&mut summand, &mut points);
                    RepairAnswer::Commitments(summand, harness.sign_commitments(request, OFFENDER, points))
                }
                _ => RepairAnswer::Disclosure(shared_key, proof),
            });
            assert_eq!(result, (round_count, Err(vec![OFFENDER])));
        }
    }
}

/// An honest helper would refuse to disclose its key for those, and so be replaced.
#[test]
fn commitments_without_a_valid_signature_are_not_passed_on() {
    let mut harness = Harness::new();
    let repair = harness.start_repair(RECEIVER, &HELPERS);
    let result = harness.run_repair(&repair, |_, answer| match answer.unwrap() {
        RepairAnswer::Commitments(summand, mut commitments) => {
            commitments.points[VICTIM_POSITION] = add_generator(commitments.points[VICTIM_POSITION]);
            RepairAnswer::Commitments(add_one(summand), commitments)
        }
        _ => RepairAnswer::Summand([0; 32]),
    });
    assert_eq!(result, (2, Err(vec![OFFENDER])));
}

#[test]
fn audit_yields_the_share_if_only_the_first_summand_was_wrong() {
    let mut harness = Harness::new();
    let repair = harness.start_repair(RECEIVER, &HELPERS);
    let result = harness.run_repair(&repair, |_, answer| match answer.unwrap() {
        RepairAnswer::Summand(summand) => RepairAnswer::Summand(add_one(summand)),
        answer => answer,
    });
    assert_eq!(result, (2, Ok(harness.get_share(RECEIVER).clone())));
}
