//! The proof that every receiver can obtain its sub-share of a dealing.

use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::io;
use std::ops::Deref;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::schnorr::verify_signatures;
use pelagic_crypto::threshold::verify_multisignatures;
use pelagic_dkg::{Ceremony, CeremonyError, Dealing, Format, PublicSharing, compute_encryption_size};

use super::bytes::{Bytes, Hash, encode_value};
use super::committee::Committee;
use super::entry::{Entry, Open, compute_ceremony_hash};
use super::identifiers::{CeremonyId, Position};
use super::ranking::rank_members;
use super::statement::{Claim, contains_index};

/// The prefix of the blobs with the completions of the running ceremony that exceed its memory limit.
pub const COMPLETION_PREFIX: &str = "completion-";
/// Precedes a non-empty [`Completion::late_receivers`], where an encoding without them has the size of the bitmap.
const LATE_RECEIVERS_TAG: u32 = u32::MAX;

/// Covers each receiver that has a key, by its acknowledgement or by a verifiable encryption.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Completion {
    /// The hash of the dealing.
    pub dealing_hash: Hash,
    /// The receivers that acknowledged it last, the latest first. They skip the proof in `encryption` (R3).
    pub late_receivers: Vec<u16>,
    /// The receivers that acknowledged it: at least `q`.
    pub bitmap: Vec<u8>,
    /// The sum of their signatures on [`Claim::Acknowledgement`].
    pub acknowledgements: Bytes<48>,
    /// The other receivers' sub-shares, verifiably encrypted.
    pub encryption: Vec<u8>,
    /// The dealer's signature on [`Self::compute_signed_digest`].
    pub signature: Bytes<80>,
}

/// A completion with its hash.
#[derive(Clone)]
pub struct HashedCompletion {
    hash: Hash,
    completion: Arc<Completion>,
}

/// A ceremony's arithmetic context, with all that its completions are checked against.
pub struct CeremonyParameters {
    /// Identifies the chain.
    pub genesis_hash: Hash,
    /// The entry that opened the ceremony.
    pub open: Open,
    /// The hash of that entry.
    pub open_hash: Hash,
    /// The committee that deals.
    pub dealers: Arc<Committee>,
    /// The committee that receives the shares.
    pub receivers: Arc<Committee>,
    /// The size in bytes of every valid dealing.
    pub dealing_size: usize,
    /// The size in bytes of the largest valid completion.
    pub max_completion_size: usize,
    /// The dealers' and receivers' decoded keys, and the source sharing.
    pub ceremony: Ceremony,
    /// By dealer: its rank in a permutation that `open_hash` determines (K12).
    pub dealer_ranks: Vec<u16>,
}

impl BorshSerialize for Completion {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (SignedFields(self), &self.signature).serialize(writer)
    }
}

/// Encodes all of a completion but its signature.
struct SignedFields<'a>(&'a Completion);

impl BorshSerialize for SignedFields<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Completion { dealing_hash, late_receivers, bitmap, acknowledgements, encryption, signature: _ } =
            self.0;
        dealing_hash.serialize(writer)?;
        if !late_receivers.is_empty() {
            (LATE_RECEIVERS_TAG, late_receivers).serialize(writer)?;
        }
        (bitmap, acknowledgements, encryption).serialize(writer)
    }
}

impl BorshDeserialize for Completion {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (dealing_hash, tag): (Hash, u32) = BorshDeserialize::deserialize_reader(reader)?;
        let (late_receivers, bitmap) = match tag {
            LATE_RECEIVERS_TAG => BorshDeserialize::deserialize_reader(reader)?,
            size => (
                Vec::new(),
                Vec::deserialize_reader(&mut io::Read::chain(&size.to_le_bytes()[..], &mut *reader))?,
            ),
        };
        if tag == LATE_RECEIVERS_TAG && late_receivers.is_empty() {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                "late_receivers has its tag, but is empty",
            ));
        }
        let (acknowledgements, encryption, signature) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { dealing_hash, late_receivers, bitmap, acknowledgements, encryption, signature })
    }
}

impl Completion {
    /// Stands for the completion of an aggregated dealing in an archive. It is never valid.
    pub const EMPTY: Self = Self {
        dealing_hash: Hash::ZERO,
        late_receivers: Vec::new(),
        bitmap: Vec::new(),
        acknowledgements: Bytes([0; 48]),
        encryption: Vec::new(),
        signature: Bytes([0; 80]),
    };

    /// Returns the hash by which an `encoded` completion is announced, fetched and named in a transcript.
    pub fn compute_hash(encoded: &[u8]) -> Hash {
        Hash::compute_tagged("PELAGIC-COMPLETION-HASH-V1", &encoded)
    }

    /// Returns the limit on [`Self::late_receivers`]: a third of the members that skip a proof.
    pub fn count_max_late_receivers(endorsers: &Committee) -> usize {
        (endorsers.get_quorum() - endorsers.get_weak_quorum()) / 3
    }

    fn compute_max_size(format: Format, dealers: &Committee, receivers: &Committee) -> usize {
        let member_count = receivers.get_members().len();
        let without_encryption = Self {
            late_receivers: vec![0; Self::count_max_late_receivers(dealers)],
            bitmap: vec![0; member_count.div_ceil(8)],
            ..Self::EMPTY
        };
        encode_value(&without_encryption).len()
            + compute_encryption_size(format, member_count - receivers.get_quorum())
    }

    /// Returns the digest that the dealer signs.
    pub fn compute_signed_digest(&self) -> Hash {
        Hash::compute_tagged("PELAGIC-COMPLETION-V1", &SignedFields(self))
    }
}

impl HashedCompletion {
    pub fn new(completion: Completion) -> Self {
        Self { hash: Completion::compute_hash(&encode_value(&completion)), completion: Arc::new(completion) }
    }

    pub fn decode(encoded: &[u8]) -> io::Result<Self> {
        Ok(Self {
            hash: Completion::compute_hash(encoded),
            completion: Arc::new(borsh::from_slice(encoded)?),
        })
    }

    pub fn encode(&self) -> Vec<u8> {
        encode_value(&*self.completion)
    }

    pub fn get_hash(&self) -> Hash {
        self.hash
    }

    /// Returns the name of the blob that holds the completion `hash` during its ceremony.
    pub fn format_blob_name(hash: &Hash) -> String {
        format!("{COMPLETION_PREFIX}{hash}")
    }
}

impl Borrow<Completion> for HashedCompletion {
    fn borrow(&self) -> &Completion {
        &self.completion
    }
}

impl Deref for HashedCompletion {
    type Target = Completion;

    fn deref(&self) -> &Completion {
        &self.completion
    }
}

impl CeremonyParameters {
    /// Decodes the keys of `open`. `source` is the sharing that it names, unless it opens the genesis.
    pub fn new(
        genesis_hash: Hash,
        open: Open,
        dealers: Arc<Committee>,
        receivers: Arc<Committee>,
        source: Option<Arc<PublicSharing>>,
    ) -> Result<Self, CeremonyError> {
        let (open_hash, dealer_keys) =
            (Entry::Open(open.clone()).compute_hash(), dealers.get_authentication_keys());
        let ceremony = Ceremony::new(
            open.header.get_format(),
            compute_ceremony_hash(&open_hash).0,
            dealer_keys.to_vec(),
            &open.list_encryption_keys(),
            source,
        )?;
        let dealing_size = ceremony.get_dealing_size();
        let max_completion_size = Completion::compute_max_size(ceremony.get_format(), &dealers, &receivers);
        let dealer_ranks =
            rank_members(&open_hash, Position::Entry(open.header.ceremony), dealers.get_size());
        Ok(Self {
            dealer_ranks,
            genesis_hash,
            open,
            open_hash,
            dealers,
            receivers,
            dealing_size,
            max_completion_size,
            ceremony,
        })
    }

    /// Returns the position of the Open.
    pub fn get_id(&self) -> CeremonyId {
        self.open.header.ceremony
    }

    /// Returns the receivers that have a key, ascending.
    pub fn iterate_keyed_receivers(&self) -> impl Iterator<Item = u16> {
        (0..).zip(&self.open.keys).filter_map(|(receiver, key)| key.get_encryption_key().map(|_| receiver))
    }

    /// Returns the receivers that have a key and are not in the acknowledgement `bitmap`, ascending.
    pub fn list_unacknowledged(&self, bitmap: &[u8]) -> Vec<u16> {
        self.iterate_keyed_receivers().filter(|receiver| !contains_index(bitmap, *receiver)).collect()
    }

    /// Returns whether `completion` completes `dealing`.
    pub fn verify_completion(
        &self,
        completion: &Completion,
        dealing: &Dealing,
        rng: &mut RandomGenerator,
    ) -> bool {
        self.verify_coverage(&[(dealing, completion)], rng) == [true] && {
            let receivers = self.list_unacknowledged(&completion.bitmap);
            self.ceremony.verify_encryption(dealing, &receivers, &completion.encryption, rng).is_ok()
        }
    }

    /// Like [`Self::verify_completion`] for each of `items`, but checks only the size of the encryption.
    pub fn verify_coverage(&self, items: &[(&Dealing, &Completion)], rng: &mut RandomGenerator) -> Vec<bool> {
        let signed = items.iter().map(|(dealing, completion)| {
            let dealer_key = &self.dealers.get_authentication_keys()[usize::from(dealing.get_dealer())];
            (dealer_key, completion.compute_signed_digest().0, &completion.signature.0)
        });
        let mut verdicts = verify_signatures(&Vec::from_iter(signed), rng);
        let mut indices_by_bitmap = BTreeMap::<&[u8], Vec<usize>>::new();
        for (index, (dealing, completion)) in items.iter().enumerate() {
            let receiver_count = self.list_unacknowledged(&completion.bitmap).len();
            verdicts[index] &= dealing.get_hash() == completion.dealing_hash.0
                && completion.late_receivers.len() <= Completion::count_max_late_receivers(&self.dealers)
                && completion.encryption.len()
                    == compute_encryption_size(self.ceremony.get_format(), receiver_count);
            if verdicts[index] {
                indices_by_bitmap.entry(&completion.bitmap).or_default().push(index);
            }
        }
        for (bitmap, indices) in indices_by_bitmap {
            let completions = Vec::from_iter(indices.iter().map(|index| items[*index].1));
            if !self.verify_acknowledgements(bitmap, &completions, rng) {
                for (index, completion) in indices.into_iter().zip(completions) {
                    verdicts[index] = self.verify_acknowledgements(bitmap, &[completion], rng);
                }
            }
        }
        verdicts
    }

    /// Returns whether `bitmap` is a quorum that has acknowledged the dealings of all `completions`. It takes one
    /// pairing check.
    fn verify_acknowledgements(
        &self,
        bitmap: &[u8],
        completions: &[&Completion],
        rng: &mut RandomGenerator,
    ) -> bool {
        let digests = Vec::from_iter(completions.iter().map(|completion| {
            Claim::Acknowledgement { dealing_hash: completion.dealing_hash }
                .compute_digest(&self.genesis_hash)
        }));
        let signed = digests.iter().zip(completions);
        let signed =
            Vec::from_iter(signed.map(|(digest, completion)| (&digest.0[..], completion.acknowledgements.0)));
        bitmap.iter().map(|byte| byte.count_ones() as usize).sum::<usize>() >= self.receivers.get_quorum()
            && (self.receivers.get_vote_keys().aggregate_keys(bitmap))
                .is_some_and(|key| verify_multisignatures(&key, &signed, rng))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encoding_is_canonical_and_that_of_version_0_2_without_late_receivers() {
        let (dealing_hash, signature) = (Bytes([1; 32]), Bytes([5; 80]));
        let fields = (vec![2u8], Bytes([3; 48]), vec![4u8]);
        let plain = encode_value(&(dealing_hash, &fields, signature));
        let [tagged, empty] = [vec![7u16], Vec::new()].map(|late_receivers| {
            encode_value(&(dealing_hash, LATE_RECEIVERS_TAG, late_receivers, &fields, signature))
        });
        let decoded = [&plain, &tagged].map(|encoded| HashedCompletion::decode(encoded).unwrap());
        assert_eq!(decoded.each_ref().map(HashedCompletion::encode), [plain, tagged]);
        assert_eq!(decoded[1].late_receivers, [7]);
        let plain_digest = Hash::compute_tagged("PELAGIC-COMPLETION-V1", &(dealing_hash, fields));
        assert_eq!(
            decoded.map(|completion| completion.compute_signed_digest() == plain_digest),
            [true, false]
        );
        assert!(HashedCompletion::decode(&empty).is_err());
    }
}
