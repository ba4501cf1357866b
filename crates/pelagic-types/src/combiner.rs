//! Combines signatures optimistically: one verification of the result, and a search for invalid ones only if it fails.

use std::collections::BTreeMap;

use pelagic_certificate::Certificate;
use pelagic_crypto::bls::{HashedMessage, PreparedPublicKey, PublicKey, UncheckedSignature};
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::threshold::{
    Interpolator, aggregate_signatures, decode_public_keys, find_invalid_signatures,
};
use pelagic_dkg::PublicSharing;

use super::bytes::Bytes;
use super::committee::Committee;
use super::hasher::Hasher;
use super::message::{Hint, MemberSignature, Subject};
use super::pool::Group;
use super::statement::{QuorumCertificate, build_bitmap, contains_index};
use super::verified::Verified;

/// The keys under which members sign.
pub enum Keys<'a> {
    /// Vote keys, whose signatures are summed.
    Votes(&'a Committee),
    /// Shares, whose signatures are interpolated.
    Shares {
        group_key: &'a PreparedPublicKey,
        sharing: &'a PublicSharing,
        /// G2 share keys that are known to match the G1 public shares of `sharing`.
        share_keys: &'a mut BTreeMap<u16, PublicKey>,
        interpolator: &'a mut Interpolator,
    },
}

/// A verified signature of at least `q` members.
pub struct Combination {
    pub signature: Bytes<48>,
    pub bitmap: Vec<u8>,
    pub hint: Option<Box<Hint>>,
}

pub struct Combiner<'a> {
    pub keys: Keys<'a>,
    pub message: HashedMessage,
    pub creates_hint: bool,
    pub rng: &'a mut RandomGenerator,
}

/// What the signatures on a [`Subject`] combine to.
pub enum CombinedSubject {
    Quorum(Verified<QuorumCertificate>),
    Certificate(Verified<Certificate>),
}

/// The result with its hint, if enough signatures are valid, and the senders of invalid ones.
pub type Combined<T> = (Option<(T, Option<Box<Hint>>)>, Vec<u16>);

/// Combines the `signatures` on `subject`. A correct member is among any `q` signers, and has verified what that contains.
pub fn combine_subject(
    hasher: &mut Hasher,
    rng: &mut RandomGenerator,
    subject: Subject,
    signatures: &[(u16, MemberSignature)],
    committee: &Committee,
    keys: Keys<'_>,
    creates_hint: bool,
) -> Combined<CombinedSubject> {
    let (message, certificate) = match &subject {
        Subject::Statement(statement) => (hasher.hash_statement(statement), None),
        Subject::Certificate { quorum, sharing } => {
            let Some(body) = quorum.build_certificate_body(hasher.get_genesis(), committee, *sharing) else {
                return (None, Vec::new());
            };
            (hasher.hash_certificate(&body), Some(Certificate { body, signature: [0; 48], receipt: None }))
        }
        Subject::Receipt { certificate, .. } => {
            (hasher.hash_receipt(&certificate.0.body), Some(certificate.0.clone()))
        }
    };
    let (combination, invalid_senders) =
        Combiner { keys, message, creates_hint, rng }.combine_signatures(signatures);
    let build_result = |Combination { signature, bitmap, hint }| {
        let certificate = match subject {
            Subject::Statement(statement) => {
                let quorum = QuorumCertificate { statement, bitmap, signature };
                return Some((CombinedSubject::Quorum(Verified::new_unchecked(quorum)), hint));
            }
            Subject::Certificate { .. } => Certificate { signature: signature.0, ..certificate? },
            Subject::Receipt { .. } => Certificate { receipt: Some(signature.0), ..certificate? },
        };
        Some((CombinedSubject::Certificate(Verified::new_unchecked(certificate)), hint))
    };
    (combination.and_then(build_result), invalid_senders)
}

/// Starts the interpolation of `group` if it is nearly a quorum. Call it after each added signature.
pub fn prepare_combination(interpolator: &mut Interpolator, group: &Group<Subject>) {
    if group.subject.get_sharing().is_some() && interpolator.is_preparation_due(group.signatures.len()) {
        interpolator.prepare_combination(decode_points(&group.signatures));
    }
}

/// Omits those of `signatures` that are not curve points.
fn decode_points(signatures: &[(u16, MemberSignature)]) -> Vec<(u16, UncheckedSignature)> {
    let decode_point = |(index, signature): &(u16, MemberSignature)| {
        Some((*index, UncheckedSignature::from_uncompressed(&signature.point.0).ok()?))
    };
    signatures.iter().filter_map(decode_point).collect()
}

impl Combiner<'_> {
    /// Returns the combination of the valid `signatures` if they are a quorum, and the senders of invalid ones.
    pub fn combine_signatures(
        &mut self,
        signatures: &[(u16, MemberSignature)],
    ) -> (Option<Combination>, Vec<u16>) {
        let mut points = decode_points(signatures);
        let mut combination = self.combine_points(&points);
        if combination.is_none() && points.len() >= self.get_quorum() {
            self.retain_valid(&mut points, signatures);
            combination = self.combine_points(&points);
        }
        let valid = build_bitmap(self.get_size(), points.iter().map(|(index, _)| *index));
        let senders = signatures.iter().map(|(index, _)| *index);
        (combination, senders.filter(|index| !contains_index(&valid, *index)).collect())
    }

    fn get_size(&self) -> u16 {
        match &self.keys {
            Keys::Votes(committee) => committee.get_size(),
            Keys::Shares { sharing, .. } => sharing.get_member_count(),
        }
    }

    fn get_quorum(&self) -> usize {
        pelagic_certificate::compute_quorum(self.get_size()).into()
    }

    fn combine_points(&mut self, points: &[(u16, UncheckedSignature)]) -> Option<Combination> {
        let quorum = self.get_quorum();
        if points.len() < quorum {
            return None;
        }
        let bitmap = build_bitmap(self.get_size(), points.iter().map(|(index, _)| *index));
        let (key, signature) = match &mut self.keys {
            Keys::Votes(committee) => (
                committee.find_quorum_key(&bitmap)?,
                aggregate_signatures(&points.iter().map(|(_, point)| *point).collect::<Vec<_>>())?,
            ),
            Keys::Shares { group_key, interpolator, .. } => {
                (group_key.clone(), interpolator.combine_partials(points, quorum).ok()?)
            }
        };
        let hint = match self.creates_hint {
            true => Some(Box::new(key.verify_and_create_hint(&self.message, &signature)?)),
            false => key.verify_signature(&self.message, &signature).then_some(None)?,
        };
        Some(Combination { signature: Bytes(signature.to_bytes()), bitmap, hint })
    }

    fn retain_valid(
        &mut self,
        points: &mut Vec<(u16, UncheckedSignature)>,
        signatures: &[(u16, MemberSignature)],
    ) {
        if let Keys::Shares { sharing, share_keys, .. } = &mut self.keys {
            learn_share_keys(share_keys, sharing, signatures, self.rng);
            points.retain(|(index, _)| share_keys.contains_key(index));
        }
        let get_key = |index: &u16| match &self.keys {
            Keys::Votes(committee) => *committee.get_vote_keys().get_key(*index),
            Keys::Shares { share_keys, .. } => share_keys[index],
        };
        let pairs: Vec<_> = points.iter().map(|(index, point)| (*point, get_key(index))).collect();
        for offset in find_invalid_signatures(&self.message, &pairs, self.rng).into_iter().rev() {
            points.remove(offset);
        }
    }
}

/// Adds to `share_keys` each claimed G2 key that has the same discrete logarithm as the member's public share.
fn learn_share_keys(
    share_keys: &mut BTreeMap<u16, PublicKey>,
    sharing: &PublicSharing,
    signatures: &[(u16, MemberSignature)],
    rng: &mut RandomGenerator,
) {
    let unknown = signatures.iter().filter(|(index, _)| !share_keys.contains_key(index));
    let (indices, encodings): (Vec<u16>, Vec<[u8; 96]>) =
        unknown.filter_map(|(index, signature)| Some((*index, signature.share_key?.0))).unzip();
    let claims: Vec<(u16, PublicKey)> = match decode_public_keys(&encodings) {
        Ok(keys) => indices.into_iter().zip(keys).collect(),
        Err(_) => indices
            .into_iter()
            .zip(&encodings)
            .filter_map(|(index, encoding)| Some((index, PublicKey::from_bytes(encoding).ok()?)))
            .collect(),
    };
    let pairs: Vec<_> =
        claims.iter().map(|(index, key)| (sharing.get_public_share(*index).into(), *key)).collect();
    let mismatched = find_invalid_signatures(&HashedMessage::from_generator(), &pairs, rng);
    let matching = claims.into_iter().enumerate().filter(|(offset, _)| !mismatched.contains(offset));
    share_keys.extend(matching.map(|(_, claim)| claim));
}

#[cfg(test)]
mod tests {
    use pelagic_crypto::bls::sign_message;
    use pelagic_crypto::g1::G1Affine;
    use pelagic_crypto::polynomial::SecretPolynomial;
    use pelagic_crypto::scalar::SecretScalar;

    use super::*;
    use crate::message::WireCertificate;
    use crate::pool::Pool;
    use crate::test_support::{Fixture, SHARING, create_rng};

    const SIZE: u16 = 25;
    /// A sum is prepared at 16 signatures.
    const QUORUM: usize = 17;

    /// The collector's steps, with a signature that is invalid, malformed or replaced on each side of the prepared prefix.
    #[test]
    fn prepared_sums_change_neither_the_result_nor_who_is_blamed() {
        let (rng, fixture) = (&mut create_rng(), Fixture::new(4));
        let polynomial = SecretPolynomial::generate(SecretScalar::generate(rng), QUORUM, rng);
        let shares = Vec::from_iter((0..SIZE).map(|index| polynomial.evaluate_share(index)));
        let secret = &polynomial.get_coefficients()[0];
        let group_key = PublicKey::from_secret(secret);
        let mut encoding = [&[1, 0, SIZE as u8][..], &group_key.to_bytes()].concat();
        encoding.extend(G1Affine::GENERATOR.to_compressed().repeat(QUORUM));
        encoding.extend(
            shares.iter().flat_map(|share| sign_message(share, &HashedMessage::from_generator()).to_bytes()),
        );
        let (sharing, group_key) =
            (PublicSharing::decode_unchecked(&encoding).unwrap(), PreparedPublicKey::new(&group_key));
        let subject = Subject::Receipt {
            certificate: WireCertificate(fixture.create_final(1).into_inner()),
            sharing: SHARING,
        };

        let (mut interpolator, mut share_keys) = (Interpolator::default(), BTreeMap::new());
        let faults = [0, 15, 16].into_iter().flat_map(|index| {
            [(false, false), (false, true), (true, false), (true, true)].map(|flags| Some((index, flags)))
        });
        for (number, fault) in faults.flat_map(|fault| [None, None, fault]).enumerate() {
            assert!(fault.is_none() || interpolator.is_preparation_due(QUORUM - 1), "{fault:?}");
            let message = HashedMessage::hash(&number.to_le_bytes());
            let sign_as = |index: u16| {
                let share = &shares[usize::from(index)];
                let share_key = Some(Bytes(PublicKey::from_secret(share).to_bytes()));
                (
                    index,
                    MemberSignature {
                        point: Bytes(sign_message(share, &message).to_uncompressed()),
                        share_key,
                    },
                )
            };
            let mut arrivals = Vec::from_iter((0..QUORUM as u16).map(sign_as));
            if let Some((index, (is_malformed, is_replaced))) = fault {
                arrivals[usize::from(index)].1.point =
                    if is_malformed { Bytes([1; 96]) } else { sign_as(20).1.point };
                arrivals.push(sign_as(if is_replaced { index } else { 20 }));
            }
            let (mut pool, mut blamed, mut signature) = (Pool::default(), Vec::new(), None);
            for (sender, partial) in arrivals {
                let group = pool.add_signature(subject.clone(), sender, partial);
                prepare_combination(&mut interpolator, group);
                if group.signatures.len() < QUORUM {
                    continue;
                }
                let (group_key, sharing, share_keys) = (&group_key, &sharing, &mut share_keys);
                let keys = Keys::Shares { group_key, sharing, share_keys, interpolator: &mut interpolator };
                let (combination, invalid_senders) =
                    Combiner { keys, message: message.clone(), creates_hint: false, rng }
                        .combine_signatures(&group.signatures);
                invalid_senders.iter().for_each(|sender| pool.remove_sender(*sender));
                blamed.extend(invalid_senders);
                signature = combination.map(|combination| combination.signature.0);
            }
            assert_eq!(signature, Some(sign_message(secret, &message).to_bytes()), "{fault:?}");
            assert_eq!(blamed, Vec::from_iter(fault.map(|(index, _)| index)));
        }
    }
}
