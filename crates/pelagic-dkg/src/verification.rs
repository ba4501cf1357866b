//! The public checks on dealings: everything but the sub-shares.
//!
//! Each stage is batched over the dealings that passed the previous one. The signature comes first, so that
//! an unauthenticated dealing costs no point decoding and a later error is the dealer's fault.

use pelagic_crypto::bls::{HashedMessage, PublicKey, UncheckedSignature};
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::schnorr::{AuthenticationKey, verify_signatures};
use pelagic_crypto::threshold::{decode_public_keys, find_invalid_signatures};

use crate::dealing::ParsedDealing;
use crate::{Ceremony, Dealing, DealingContent, DealingError};

/// The number of dealings parsed at once, which bounds the temporary memory.
const BATCH_SIZE: usize = 64;

type Verdict<Value> = Result<Value, DealingError>;

impl Ceremony {
    /// Runs every public check on `encodings`.
    ///
    /// A verdict does not depend on the other dealings. The caller must keep one dealing per dealer.
    pub fn verify_dealings(
        &self,
        encodings: &[&[u8]],
        rng: &mut RandomGenerator,
    ) -> Vec<Result<Dealing, DealingError>> {
        encodings.chunks(BATCH_SIZE).flat_map(|batch| self.verify_batch(batch, rng)).collect()
    }

    fn verify_batch(&self, encodings: &[&[u8]], rng: &mut RandomGenerator) -> Vec<Verdict<Dealing>> {
        let parsed = encodings.iter().map(|bytes| self.parse_dealing(bytes)).collect();
        let authenticated = run_stage(parsed, |dealings| self.verify_dealer_signatures(dealings, rng));
        let well_formed = authenticated.into_iter().map(|dealing| self.check_shape(dealing?)).collect();
        let decoded = run_stage(well_formed, decode_points);
        let verified = run_stage(decoded, |dealings| self.verify_ephemeral_proofs(dealings, rng));
        if self.source.is_some() {
            return verified;
        }
        let verified = run_stage(verified, |dealings| self.verify_constant_proofs(dealings, rng));
        let verified = run_stage(verified, decode_genesis_keys);
        run_stage(verified, |dealings| verify_genesis_keys(dealings, rng))
    }

    fn parse_dealing(&self, bytes: &[u8]) -> Verdict<ParsedDealing> {
        let dealing = ParsedDealing::parse(bytes)?;
        let (dealer, dealer_count) = (dealing.content.dealer, self.dealer_keys.len());
        if dealing.content.ceremony_id != self.id {
            return Err(DealingError::WrongCeremony);
        }
        if dealing.content.format != self.format {
            return Err(DealingError::UnsupportedVersion(dealing.content.format as u8));
        }
        if usize::from(dealer) >= dealer_count {
            return Err(DealingError::UnknownDealer { dealer, dealer_count });
        }
        Ok(dealing)
    }

    fn verify_dealer_signatures(
        &self,
        dealings: Vec<ParsedDealing>,
        rng: &mut RandomGenerator,
    ) -> Vec<Verdict<ParsedDealing>> {
        let signed_messages: Vec<_> = dealings
            .iter()
            .map(|dealing| {
                (
                    &self.dealer_keys[usize::from(dealing.content.dealer)],
                    dealing.signed_digest,
                    &dealing.signature,
                )
            })
            .collect();
        let validity = verify_signatures(&signed_messages, rng);
        reject_invalid(dealings, validity, &DealingError::InvalidSignature)
    }

    fn check_shape(&self, dealing: ParsedDealing) -> Verdict<ParsedDealing> {
        let DealingContent { dealer, genesis_term, ciphertexts, commitments, .. } = &dealing.content;
        if commitments.len() != self.get_threshold() {
            return Err(DealingError::WrongCommitmentCount {
                actual: commitments.len(),
                expected: self.get_threshold(),
            });
        }
        let receivers = (0..=u16::MAX).zip(&self.receiver_keys).skip(self.count_derived_sub_shares());
        if ciphertexts.len() != receivers.len() {
            return Err(DealingError::WrongCiphertextCount {
                actual: ciphertexts.len(),
                expected: receivers.len(),
            });
        }
        for ((receiver, key), ciphertext) in receivers.zip(ciphertexts) {
            if key.is_none() && *ciphertext != [0; 32] {
                return Err(DealingError::UnexpectedCiphertext(receiver));
            }
        }
        if genesis_term.is_some() != self.source.is_none() {
            return Err(DealingError::WrongKind);
        }
        if let Some(source) = &self.source
            && commitments[0] != source.get_public_share(*dealer).to_compressed()
        {
            return Err(DealingError::WrongConstantTerm);
        }
        Ok(dealing)
    }

    fn verify_ephemeral_proofs(
        &self,
        dealings: Vec<Dealing>,
        rng: &mut RandomGenerator,
    ) -> Vec<Verdict<Dealing>> {
        let signed_messages: Vec<_> = dealings
            .iter()
            .map(|Dealing { ephemeral_key, content, .. }| {
                (ephemeral_key, self.compute_ephemeral_digest(content.dealer), &content.ephemeral_proof)
            })
            .collect();
        let validity = verify_signatures(&signed_messages, rng);
        reject_invalid(dealings, validity, &DealingError::InvalidEphemeralProof)
    }

    fn verify_constant_proofs(
        &self,
        dealings: Vec<Dealing>,
        rng: &mut RandomGenerator,
    ) -> Vec<Verdict<Dealing>> {
        let encodings: Vec<_> =
            dealings.iter().map(|dealing| dealing.content.commitments[0].to_compressed()).collect();
        let keyed_dealings = dealings
            .into_iter()
            .zip(AuthenticationKey::decode_batch(&encodings))
            .map(|(dealing, key)| Ok((dealing, key.map_err(DealingError::InvalidCommitment)?)))
            .collect();
        run_stage(keyed_dealings, |keyed_dealings| {
            let signed_messages: Vec<_> = keyed_dealings
                .iter()
                .map(|(dealing, key)| {
                    (
                        key,
                        self.compute_constant_digest(dealing.get_dealer()),
                        &dealing.get_genesis_term().proof,
                    )
                })
                .collect();
            let validity = verify_signatures(&signed_messages, rng);
            let dealings = keyed_dealings.into_iter().map(|(dealing, _)| dealing);
            reject_invalid(dealings, validity, &DealingError::InvalidConstantProof)
        })
    }
}

impl Dealing {
    fn get_genesis_term(&self) -> &crate::GenesisTerm {
        self.content.genesis_term.as_ref().expect("check_shape requires a genesis term at genesis")
    }
}

fn decode_points(dealings: Vec<ParsedDealing>) -> Vec<Verdict<Dealing>> {
    let encodings: Vec<_> = dealings.iter().map(|dealing| dealing.content.ephemeral_key).collect();
    dealings
        .into_iter()
        .zip(AuthenticationKey::decode_batch(&encodings))
        .map(|(dealing, ephemeral_key)| {
            Ok(Dealing {
                ephemeral_key: ephemeral_key.map_err(DealingError::InvalidEphemeralKey)?,
                content: dealing.content.replace_commitments(dealing.decode_commitments()?),
                signature: dealing.signature,
                hash: dealing.hash,
                genesis_key: None,
            })
        })
        .collect()
}

fn decode_genesis_keys(dealings: Vec<Dealing>) -> Vec<Verdict<Dealing>> {
    let encodings: Vec<_> = dealings.iter().map(|dealing| dealing.get_genesis_term().public_key).collect();
    let keys: Vec<_> = match decode_public_keys(&encodings) {
        Ok(keys) => keys.into_iter().map(Ok).collect(),
        Err(_) => encodings.iter().map(PublicKey::from_bytes).collect(),
    };
    dealings
        .into_iter()
        .zip(keys)
        .map(|(dealing, key)| {
            Ok(Dealing { genesis_key: Some(key.map_err(DealingError::InvalidGenesisKey)?), ..dealing })
        })
        .collect()
}

/// Checks `e(C_0, g2) = e(g1, P)`: the constant commitment `C_0` is a BLS signature on `g1` under the key `P`.
fn verify_genesis_keys(dealings: Vec<Dealing>, rng: &mut RandomGenerator) -> Vec<Verdict<Dealing>> {
    let signatures: Vec<_> = dealings
        .iter()
        .map(|dealing| {
            let key = dealing.genesis_key.expect("decode_genesis_keys sets genesis_key");
            (UncheckedSignature::from(dealing.content.commitments[0]), key)
        })
        .collect();
    let invalid_indices = find_invalid_signatures(&HashedMessage::from_generator(), &signatures, rng);
    let validity = (0..dealings.len()).map(|index| !invalid_indices.contains(&index));
    reject_invalid(dealings, validity, &DealingError::MismatchedGenesisKey)
}

/// Passes the accepted values to `stage`, which returns one verdict for each, and keeps earlier errors.
fn run_stage<Input, Output>(
    verdicts: Vec<Verdict<Input>>,
    stage: impl FnOnce(Vec<Input>) -> Vec<Verdict<Output>>,
) -> Vec<Verdict<Output>> {
    let mut inputs = Vec::with_capacity(verdicts.len());
    let earlier_verdicts: Vec<_> =
        verdicts.into_iter().map(|verdict| verdict.map(|input| inputs.push(input))).collect();
    let mut outputs = if inputs.is_empty() { Vec::new() } else { stage(inputs) }.into_iter();
    earlier_verdicts
        .into_iter()
        .map(|verdict| verdict.and_then(|()| outputs.next().expect("`stage` returns one verdict per input")))
        .collect()
}

fn reject_invalid<Value>(
    values: impl IntoIterator<Item = Value>,
    validity: impl IntoIterator<Item = bool>,
    error: &DealingError,
) -> Vec<Verdict<Value>> {
    values
        .into_iter()
        .zip(validity)
        .map(|(value, is_valid)| if is_valid { Ok(value) } else { Err(error.clone()) })
        .collect()
}
