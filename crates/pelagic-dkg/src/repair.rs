//! Returns one member's share to it, from a quorum of helpers that disclose nothing else.
//!
//! Each helper sends a *summand*: its share times its Lagrange coefficient at the receiver's point, plus one mask per other
//! participant. Two participants derive the same mask from their Diffie-Hellman key, with opposite signs. A helper's key is
//! its share, and the receiver's is ephemeral, so only the receiver can remove the last masks from the sum.
//!
//! A wrong sum leads to an audit, which identifies a dishonest helper. `docs/dealings.md` has the formulas.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use pelagic_crypto::batch::{
    decompress_points_unchecked, multiply_generator_secrets, multiply_points_secret,
};
use pelagic_crypto::dleq::{PROOF_SIZE, prove_shared_key, verify_shared_key};
use pelagic_crypto::g1::{G1Affine, G1Projective};
use pelagic_crypto::hkdf::derive_key;
use pelagic_crypto::polynomial::compute_evaluation_point;
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::{Scalar, SecretScalar};
use pelagic_crypto::schnorr::{AuthenticationKey, AuthenticationSecretKey, SIGNATURE_SIZE};
use pelagic_crypto::transcript::Transcript;
use zeroize::Zeroizing;

use crate::ceremony::compute_threshold;
use crate::{DecryptionKey, POINT_SIZE, PublicSharing, Registration};

/// A receiver's request for its share. Every mask is bound to all of it (D7).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RepairRequest {
    /// The `transcript_root` of the sharing.
    pub root: [u8; 32],
    /// The index of the member whose share is repaired.
    pub receiver: u16,
    /// The indices of a quorum of other members, in ascending order.
    pub helpers: Vec<u16>,
    /// The receiver's ephemeral key, signed for the other fields.
    pub registration: Registration,
}

/// What a receiver asks one helper for.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RepairQuery {
    /// [`RepairAnswer::Summand`].
    Summand,
    /// [`RepairAnswer::Commitments`].
    Commitments,
    /// [`RepairAnswer::Disclosure`] for the helper that has signed these commitments, if the one that both share is wrong.
    Disclosure(MaskCommitments),
    /// [`RepairAnswer::Record`]. It precedes the other queries.
    Record,
}

/// A helper's answer to the [`RepairQuery`] of the same name.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RepairAnswer {
    /// A big-endian scalar.
    Summand([u8; 32]),
    /// The summand again, and what verifies it.
    Commitments([u8; 32], MaskCommitments),
    /// The compressed Diffie-Hellman key of two helpers, and its proof.
    Disclosure([u8; POINT_SIZE], [u8; PROOF_SIZE]),
    /// The helper has durably recorded the receiver.
    Record,
}

/// One helper's masks times `g1`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MaskCommitments {
    /// The index of that helper.
    pub helper: u16,
    /// Without their signs, one per helper of the request. In the own position is the mask that the receiver shares.
    pub points: Vec<[u8; POINT_SIZE]>,
    /// A Schnorr signature under the helper's public share.
    pub signature: [u8; SIGNATURE_SIZE],
}

/// What follows from the answers to one round of queries.
#[derive(Debug)]
pub enum RepairOutcome {
    /// The share, which matches the public sharing.
    Share(SecretScalar),
    /// The queries of the next round, by helper.
    Queries(BTreeMap<u16, RepairQuery>),
    /// Helpers that are dishonest, at least one. The next request must omit them.
    Offenders(Vec<u16>),
}

/// The receiver's side of one request.
pub struct Repair {
    request: RepairRequest,
    key: DecryptionKey,
}

impl RepairQuery {
    /// Returns the number of commitments in this query.
    pub fn count_points(&self) -> usize {
        if let Self::Disclosure(commitments) = self { commitments.points.len() } else { 0 }
    }

    /// Returns whether `answer` has the kind and size that this query has for a request with `helper_count` helpers.
    pub fn accepts_answer(&self, answer: &RepairAnswer, helper_count: usize) -> bool {
        match (self, answer) {
            (Self::Commitments, RepairAnswer::Commitments(_, commitments)) => {
                commitments.points.len() == helper_count
            }
            (Self::Record, RepairAnswer::Record)
            | (Self::Summand, RepairAnswer::Summand(_))
            | (Self::Disclosure(_), RepairAnswer::Disclosure(..)) => true,
            _ => false,
        }
    }
}

impl MaskCommitments {
    /// Signs `points` for the request `request_id`, with the `share` of `helper`.
    pub fn create(
        request_id: &[u8; 32],
        helper: u16,
        points: Vec<[u8; POINT_SIZE]>,
        share: &AuthenticationSecretKey,
    ) -> Self {
        let unsigned = Self { helper, points, signature: [0; SIGNATURE_SIZE] };
        Self { signature: share.sign_message(&unsigned.compute_signed_digest(request_id)), ..unsigned }
    }

    fn compute_signed_digest(&self, request_id: &[u8; 32]) -> [u8; 32] {
        Transcript::new("PELAGIC-REPAIR-COMMITMENTS-V1")
            .append(request_id)
            .append(self.helper.to_be_bytes())
            .append(self.points.as_flattened())
            .finalize()
    }
}

impl RepairRequest {
    /// Returns the hash that identifies this request.
    pub fn compute_id(&self) -> [u8; 32] {
        Transcript::new("PELAGIC-REPAIR-V1")
            .append(compute_request_context(&self.root, self.receiver, &self.helpers))
            .append(self.registration.encryption_key)
            .finalize()
    }

    /// Answers `query` as `helper`, which holds `share` of `sharing`. Returns `None` unless this request is well formed, names
    /// `helper`, and is signed by `receiver_key`; and for a disclosure that no wrong commitment justifies (D8).
    pub fn answer_query(
        &self,
        query: &RepairQuery,
        sharing: &PublicSharing,
        (helper, share): (u16, &SecretScalar),
        receiver_key: &AuthenticationKey,
        rng: &mut RandomGenerator,
    ) -> Option<RepairAnswer> {
        let context = compute_request_context(&self.root, self.receiver, &self.helpers);
        let position = self.find_position(helper).filter(|_| self.is_well_formed(sharing))?;
        if Registration::verify_registrations(&[(context, &self.registration, receiver_key)], rng) != [true] {
            return None;
        }
        let (id, share_key) = (self.compute_id(), AuthenticationSecretKey::from_scalar(share.clone())?);
        let mut peer_keys = self.list_public_shares(sharing);
        peer_keys[position] =
            *AuthenticationKey::from_bytes(&self.registration.encryption_key).ok()?.get_point();
        let shared_keys = Zeroizing::new(multiply_points_secret(&peer_keys, share));
        let pairs = self.iterate_peers(helper).zip(shared_keys.iter());
        let masks = Vec::from_iter(pairs.map(|(peer, key)| derive_mask(&id, [helper, peer], key)));
        let signs = Vec::from_iter(self.iterate_peers(helper).map(|peer| compute_sign(helper, peer)));
        let summand = &(share * &self.compute_weight(helper)) + &SecretScalar::sum_products(&masks, &signs);
        let summand = summand.declassify().to_bytes();
        match query {
            RepairQuery::Record => Some(RepairAnswer::Record),
            RepairQuery::Summand => Some(RepairAnswer::Summand(summand)),
            RepairQuery::Commitments => {
                let commitments = MaskCommitments::create(&id, helper, commit_masks(&masks), &share_key);
                Some(RepairAnswer::Commitments(summand, commitments))
            }
            RepairQuery::Disclosure(accused) => {
                let accused_position =
                    self.find_position(accused.helper).filter(|other| *other != position)?;
                let accused_key = self.verify_commitments(accused, sharing)?;
                (accused.points[position] != commit_masks(&masks)[accused_position]).then(|| {
                    let (shared_key, proof) = prove_shared_key(&id, &share_key, &accused_key, rng);
                    RepairAnswer::Disclosure(shared_key, proof)
                })
            }
        }
    }

    fn is_well_formed(&self, sharing: &PublicSharing) -> bool {
        let member_count = sharing.get_member_count();
        self.helpers.len() == compute_threshold(member_count.into())
            && self.helpers.is_sorted_by(|left, right| left < right)
            && self.helpers.iter().chain([&self.receiver]).all(|index| *index < member_count)
            && self.find_position(self.receiver).is_none()
    }

    fn find_position(&self, helper: u16) -> Option<usize> {
        self.helpers.binary_search(&helper).ok()
    }

    /// Returns the participants with which `helper` shares a mask, in the order of [`MaskCommitments::points`].
    fn iterate_peers(&self, helper: u16) -> impl Iterator<Item = u16> {
        self.helpers.iter().map(move |peer| if *peer == helper { self.receiver } else { *peer })
    }

    fn list_public_shares(&self, sharing: &PublicSharing) -> Vec<G1Affine> {
        self.helpers.iter().map(|helper| sharing.get_public_share(*helper)).collect()
    }

    /// Returns the Lagrange coefficient of `helper` at the receiver's evaluation point.
    fn compute_weight(&self, helper: u16) -> Scalar {
        let [numerator, denominator] = [self.receiver, helper].map(|index| {
            let others = self.helpers.iter().filter(|other| **other != helper);
            others
                .map(|other| compute_evaluation_point(index) - compute_evaluation_point(*other))
                .product::<Scalar>()
        });
        numerator * denominator.invert().expect("the other helpers differ from `helper`")
    }

    /// Returns the public share that has signed `commitments`, whose helper must be one of this request.
    fn verify_commitments(
        &self,
        commitments: &MaskCommitments,
        sharing: &PublicSharing,
    ) -> Option<AuthenticationKey> {
        let key = decode_public_share(sharing, commitments.helper)?;
        let digest = commitments.compute_signed_digest(&self.compute_id());
        (commitments.points.len() == self.helpers.len()
            && key.verify_signature(&digest, &commitments.signature))
        .then_some(key)
    }
}

impl Repair {
    /// Generates an ephemeral key, and a request of `receiver` that `receiver_key` signs.
    pub fn new(
        root: [u8; 32],
        receiver: u16,
        helpers: Vec<u16>,
        receiver_key: &AuthenticationSecretKey,
        rng: &mut RandomGenerator,
    ) -> Self {
        let (key, context) =
            (DecryptionKey::generate(rng), compute_request_context(&root, receiver, &helpers));
        let registration = Registration::create(&context, &key, receiver_key, rng);
        Self { request: RepairRequest { root, receiver, helpers, registration }, key }
    }

    /// Returns the request that accompanies each query.
    pub fn get_request(&self) -> &RepairRequest {
        &self.request
    }

    /// Returns `query` for each helper.
    pub fn build_queries(&self, query: &RepairQuery) -> BTreeMap<u16, RepairQuery> {
        self.request.helpers.iter().map(|helper| (*helper, query.clone())).collect()
    }

    /// Evaluates the `answers` to one round of `queries`.
    ///
    /// # Panics
    /// If the request is not well formed for `sharing`, or a query lacks an answer that it accepts.
    pub fn evaluate_answers(
        &self,
        sharing: &PublicSharing,
        queries: &BTreeMap<u16, RepairQuery>,
        answers: &BTreeMap<u16, RepairAnswer>,
    ) -> RepairOutcome {
        let helper_count = self.request.helpers.len();
        assert!(
            self.request.is_well_formed(sharing)
                && queries.iter().all(|(helper, query)| query.accepts_answer(&answers[helper], helper_count)),
            "the request is well formed, and `answers` match `queries`"
        );
        let (mut summands, mut commitments, mut offenders) = (Vec::new(), Vec::new(), Vec::new());
        for (helper, query) in queries {
            match (query, &answers[helper]) {
                (_, RepairAnswer::Record) => {
                    return RepairOutcome::Queries(self.build_queries(&RepairQuery::Summand));
                }
                (_, RepairAnswer::Summand(summand)) => summands.push(Scalar::from_bytes(summand)),
                (_, RepairAnswer::Commitments(summand, signed)) => {
                    summands.push(Scalar::from_bytes(summand));
                    commitments.push(signed);
                }
                (RepairQuery::Disclosure(accused), RepairAnswer::Disclosure(shared_key, proof)) => {
                    offenders.push(self.judge_disclosure(sharing, *helper, accused, shared_key, proof));
                }
                (_, RepairAnswer::Disclosure(..)) => unreachable!("`query` accepts its answer"),
            }
        }
        if !offenders.is_empty() {
            offenders.dedup();
            return RepairOutcome::Offenders(offenders);
        }
        let masks = self.derive_masks(sharing);
        match self.combine_summands(sharing, &summands, &masks) {
            Some(share) => RepairOutcome::Share(share),
            None if commitments.is_empty() => {
                RepairOutcome::Queries(self.build_queries(&RepairQuery::Commitments))
            }
            None => self.audit_commitments(sharing, &summands, &commitments, &masks),
        }
    }

    /// Returns the mask that the receiver shares with each helper.
    fn derive_masks(&self, sharing: &PublicSharing) -> Vec<SecretScalar> {
        let (request, id) = (&self.request, self.request.compute_id());
        let shared_keys = Zeroizing::new(multiply_points_secret(
            &request.list_public_shares(sharing),
            self.key.0.get_scalar(),
        ));
        let pairs = request.helpers.iter().zip(shared_keys.iter());
        pairs.map(|(helper, key)| derive_mask(&id, [request.receiver, *helper], key)).collect()
    }

    fn combine_summands(
        &self,
        sharing: &PublicSharing,
        summands: &[Option<Scalar>],
        masks: &[SecretScalar],
    ) -> Option<SecretScalar> {
        let RepairRequest { receiver, ref helpers, .. } = self.request;
        let signs = Vec::from_iter(helpers.iter().map(|helper| compute_sign(receiver, *helper)));
        let share =
            &SecretScalar::sum_products(masks, &signs) + &summands.iter().copied().sum::<Option<Scalar>>()?;
        (G1Projective::multiply_generator_secret(&share) == sharing.get_public_share(receiver).into())
            .then_some(share)
    }

    /// Finds why the sum is wrong: a summand that contradicts its own commitments, or two helpers that contradict each other.
    fn audit_commitments(
        &self,
        sharing: &PublicSharing,
        summands: &[Option<Scalar>],
        commitments: &[&MaskCommitments],
        masks: &[SecretScalar],
    ) -> RepairOutcome {
        let (helpers, own_points) = (&self.request.helpers, commit_masks(masks));
        let is_consistent = |position: usize| {
            let signed = commitments[position];
            signed.helper == helpers[position]
                && signed.points[position] == own_points[position]
                && self.request.verify_commitments(signed, sharing).is_some()
                && summands[position].is_some_and(|summand| self.verify_summand(sharing, summand, signed))
        };
        let positions = 0..helpers.len();
        let offenders = Vec::from_iter(
            positions.clone().filter(|position| !is_consistent(*position)).map(|position| helpers[position]),
        );
        if !offenders.is_empty() {
            return RepairOutcome::Offenders(offenders);
        }
        let mut pairs = positions.flat_map(|first| (0..first).map(move |second| (first, second)));
        let (first, second) = pairs
            .find(|&(first, second)| commitments[first].points[second] != commitments[second].points[first])
            .expect("consistent summands whose masks cancel add up to the share");
        let build_query = |(witness, accused): (usize, usize)| {
            (helpers[witness], RepairQuery::Disclosure(commitments[accused].clone()))
        };
        RepairOutcome::Queries([(first, second), (second, first)].map(build_query).into())
    }

    /// Torsion components need no check: equal commitments cancel with theirs.
    fn verify_summand(&self, sharing: &PublicSharing, summand: Scalar, signed: &MaskCommitments) -> bool {
        let (helper, Ok(points)) = (signed.helper, decompress_points_unchecked(&signed.points)) else {
            return false;
        };
        let pairs = self.request.iterate_peers(helper).zip(points);
        let masks = pairs.map(|(peer, point)| {
            if compute_sign(helper, peer) == Scalar::ONE {
                G1Projective::from(point)
            } else {
                -G1Projective::from(point)
            }
        });
        let weighted_share = G1Projective::from(sharing.get_public_share(helper))
            .multiply_public_vartime(&self.request.compute_weight(helper));
        G1Projective::multiply_generator_vartime(&summand) == weighted_share + masks.sum::<G1Projective>()
    }

    /// Returns the helper of `accused` if the disclosure of `witness` refutes its commitment, and otherwise `witness`.
    fn judge_disclosure(
        &self,
        sharing: &PublicSharing,
        witness: u16,
        accused: &MaskCommitments,
        shared_key: &[u8; POINT_SIZE],
        proof: &[u8; PROOF_SIZE],
    ) -> u16 {
        let id = self.request.compute_id();
        let is_refuted = || {
            let shared_key = AuthenticationKey::from_bytes(shared_key).ok()?;
            let (witness_key, accused_key) =
                (decode_public_share(sharing, witness)?, decode_public_share(sharing, accused.helper)?);
            let mask = derive_mask(&id, [witness, accused.helper], shared_key.get_point());
            Some(
                verify_shared_key(&id, &witness_key, &accused_key, &shared_key, proof)
                    && commit_masks(&[mask]) != [accused.points[self.request.find_position(witness)?]],
            )
        };
        if is_refuted() == Some(true) { accused.helper } else { witness }
    }
}

fn compute_request_context(root: &[u8; 32], receiver: u16, helpers: &[u16]) -> [u8; 32] {
    Transcript::new("PELAGIC-REPAIR-REQUEST-V1")
        .append(root)
        .append(receiver.to_be_bytes())
        .append(Vec::from_iter(helpers.iter().flat_map(|helper| helper.to_be_bytes())))
        .finalize()
}

/// Returns the mask of two `participants`, in either order.
fn derive_mask(request_id: &[u8; 32], mut participants: [u16; 2], shared_key: &G1Affine) -> SecretScalar {
    participants.sort_unstable();
    let salt = Transcript::new("PELAGIC-REPAIR-MASK-V1")
        .append(request_id)
        .append(participants[0].to_be_bytes())
        .append(participants[1].to_be_bytes())
        .finalize();
    SecretScalar::from_wide_bytes(&derive_key(&salt, &*Zeroizing::new(shared_key.to_compressed()), &[]))
}

/// Returns the factor with which `participant` adds the mask that it shares with `peer`.
fn compute_sign(participant: u16, peer: u16) -> Scalar {
    if participant < peer { Scalar::ONE } else { -Scalar::ONE }
}

fn commit_masks(masks: &[SecretScalar]) -> Vec<[u8; POINT_SIZE]> {
    multiply_generator_secrets(masks).iter().map(G1Affine::to_compressed).collect()
}

fn decode_public_share(sharing: &PublicSharing, index: u16) -> Option<AuthenticationKey> {
    AuthenticationKey::from_bytes(&sharing.get_public_share(index).to_compressed()).ok()
}
