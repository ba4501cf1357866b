//! The two kinds of combination: sums of vote key signatures, and interpolation of partial signatures.

use std::collections::BTreeMap;

use pelagic_crypto::bls::{HashedMessage, PreparedPublicKey, PublicKey, Signature};
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::threshold::{
    aggregate_signatures, combine_partials, decode_public_keys, find_invalid_signatures,
};
use pelagic_dkg::PublicSharing;

use crate::bytes::Bytes;
use crate::collection::{Combiner, Submission};
use crate::committee::Committee;
use crate::message::Hint;
use crate::statement::build_bitmap;

pub(crate) struct VoteCombiner<'a> {
    pub committee: &'a Committee,
    pub message: HashedMessage,
    pub rng: &'a mut RandomGenerator,
}

impl Combiner<()> for VoteCombiner<'_> {
    fn combine_and_verify(&mut self, submissions: &[&Submission<()>]) -> Option<(Signature, Hint)> {
        let signatures: Vec<_> = submissions.iter().map(|submission| submission.signature).collect();
        let bitmap =
            build_bitmap(self.committee.get_size(), submissions.iter().map(|submission| submission.index));
        let key = self.committee.get_vote_keys().aggregate_keys(&bitmap)?;
        let signature = aggregate_signatures(&signatures)?;
        Some((signature, key.verify_and_create_hint(&self.message, &signature)?.into()))
    }

    fn find_invalid(&mut self, submissions: &[&Submission<()>]) -> Option<Vec<usize>> {
        let keys = self.committee.get_vote_keys();
        let pairs: Vec<_> = submissions
            .iter()
            .map(|submission| (submission.signature, *keys.get_key(submission.index)))
            .collect();
        Some(find_invalid_signatures(&self.message, &pairs, self.rng))
    }
}

pub(crate) struct ShareCombiner<'a> {
    pub group_key: &'a PreparedPublicKey,
    pub threshold: usize,
    pub message: HashedMessage,
    pub sharing: Option<&'a PublicSharing>,
    /// G2 share keys that are known to match the G1 public shares of `sharing`.
    pub share_keys: &'a mut BTreeMap<u16, PublicKey>,
    pub rng: &'a mut RandomGenerator,
}

impl ShareCombiner<'_> {
    /// Adds to `share_keys` each claimed G2 key that has the same discrete logarithm as the member's public share.
    fn learn_share_keys(&mut self, sharing: &PublicSharing, submissions: &[&Submission<Bytes<96>>]) {
        let unknown =
            submissions.iter().filter(|submission| !self.share_keys.contains_key(&submission.index));
        let (indices, encodings): (Vec<u16>, Vec<[u8; 96]>) =
            unknown.map(|submission| (submission.index, submission.extra.0)).unzip();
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
        let mismatched = find_invalid_signatures(&HashedMessage::from_generator(), &pairs, self.rng);
        let matching = claims.into_iter().enumerate().filter(|(position, _)| !mismatched.contains(position));
        self.share_keys.extend(matching.map(|(_, claim)| claim));
    }
}

impl Combiner<Bytes<96>> for ShareCombiner<'_> {
    fn combine_and_verify(&mut self, submissions: &[&Submission<Bytes<96>>]) -> Option<(Signature, Hint)> {
        let partials: Vec<_> =
            submissions.iter().map(|submission| (submission.index, submission.signature)).collect();
        let signature = combine_partials(&partials, self.threshold).ok()?;
        Some((signature, self.group_key.verify_and_create_hint(&self.message, &signature)?.into()))
    }

    fn find_invalid(&mut self, submissions: &[&Submission<Bytes<96>>]) -> Option<Vec<usize>> {
        self.learn_share_keys(self.sharing?, submissions);
        let (keyed, mut invalid): (Vec<usize>, Vec<usize>) = (0..submissions.len())
            .partition(|position| self.share_keys.contains_key(&submissions[*position].index));
        let pairs: Vec<_> = keyed
            .iter()
            .map(|position| submissions[*position])
            .map(|submission| (submission.signature, self.share_keys[&submission.index]))
            .collect();
        invalid.extend(
            find_invalid_signatures(&self.message, &pairs, self.rng)
                .into_iter()
                .map(|position| keyed[position]),
        );
        Some(invalid)
    }
}
