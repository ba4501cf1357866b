//! One validator's share of the work in a ceremony, from received bytes to a verified share.

use std::hint::black_box;
use std::sync::Arc;

use pelagic_certificate::compute_quorum;
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::SecretScalar;
use pelagic_crypto::schnorr::{AuthenticationKey, AuthenticationSecretKey};
use pelagic_dkg::{
    Ceremony, Dealing, DecryptionKey, Format, PublicSharing, Registration, ShareSources, build_bundle,
    compute_bundle_digest,
};
use rayon::prelude::*;

use super::commonware_reshare::CommonwareReshare;
use super::runner::{Contender, Runner};
use super::{MEMBER_COUNT, QUORUM};

/// The measured validator. Its evaluation point, 342, is binary 101010110: long, and costly in additions.
const MEMBER: u16 = 341;
const REGISTRATION_CONTEXT: [u8; 32] = [0; 32];

/// Every message of one ceremony in which all members are honest.
struct Messages {
    secret_keys: Vec<AuthenticationSecretKey>,
    keys: Vec<AuthenticationKey>,
    decryption_keys: Vec<DecryptionKey>,
    registrations: Vec<Registration>,
    source: Option<Arc<PublicSharing>>,
    /// What each member deals.
    secrets: Vec<SecretScalar>,
    dealings: Vec<Vec<u8>>,
}

impl Messages {
    fn generate(
        member_count: u16,
        source: Option<(Arc<PublicSharing>, Vec<SecretScalar>)>,
        rng: &mut RandomGenerator,
    ) -> Self {
        let secret_keys: Vec<_> = (0..member_count).map(|_| AuthenticationSecretKey::generate(rng)).collect();
        let decryption_keys: Vec<_> = (0..member_count).map(|_| DecryptionKey::generate(rng)).collect();
        let (source, shares) = source.unzip();
        let mut messages = Self {
            secrets: shares
                .unwrap_or_else(|| (0..member_count).map(|_| SecretScalar::generate(rng)).collect()),
            keys: secret_keys.iter().map(AuthenticationSecretKey::derive_public_key).collect(),
            registrations: (decryption_keys.iter().zip(&secret_keys))
                .map(|(decryption_key, owner)| {
                    Registration::create(&REGISTRATION_CONTEXT, decryption_key, owner, rng)
                })
                .collect(),
            secret_keys,
            decryption_keys,
            source,
            dealings: Vec::new(),
        };
        let ceremony = messages.open_ceremony(rng);
        messages.dealings = (0..member_count)
            .into_par_iter()
            .map(|dealer| messages.create_dealing(&ceremony, dealer).encode())
            .collect();
        messages
    }

    /// Completes this ceremony for every member, and returns the messages of a reshare of its result.
    fn generate_successor(&self, rng: &mut RandomGenerator) -> Self {
        let ceremony = self.open_ceremony(rng);
        let member_count = self.keys.len() as u16;
        let dealings = verify_dealings(&ceremony, &self.dealings[..self.get_quorum()], rng);
        let dealings: Vec<_> = dealings.iter().collect();
        let sharing = ceremony.derive_public_sharing(&dealings).unwrap();
        let shares = (0..member_count)
            .into_par_iter()
            .map(|member| self.derive_share(&ceremony, member, &dealings, &[], &sharing))
            .collect();
        Self::generate(member_count, Some((Arc::new(sharing), shares)), rng)
    }

    fn get_quorum(&self) -> usize {
        compute_quorum(self.keys.len() as u16).into()
    }

    fn open_ceremony(&self, rng: &mut RandomGenerator) -> Ceremony {
        let entries: Vec<_> = self
            .registrations
            .iter()
            .zip(&self.keys)
            .map(|(registration, key)| (REGISTRATION_CONTEXT, registration, key))
            .collect();
        assert!(!Registration::verify_registrations(&entries, rng).contains(&false));
        let receiver_keys: Vec<_> =
            self.registrations.iter().map(|registration| Some(registration.encryption_key)).collect();
        Ceremony::new(Format::V2, [1; 32], self.keys.clone(), &receiver_keys, self.source.clone()).unwrap()
    }

    fn create_dealing(&self, ceremony: &Ceremony, dealer: u16) -> Dealing {
        ceremony.derive_dealing(
            dealer,
            &self.secret_keys[usize::from(dealer)],
            &self.secrets[usize::from(dealer)],
        )
    }

    fn check_sub_shares(&self, ceremony: &Ceremony, dealings: &[&Dealing], rng: &mut RandomGenerator) {
        assert_eq!(
            ceremony.check_sub_shares(MEMBER, &self.decryption_keys[usize::from(MEMBER)], dealings, rng),
            []
        );
    }

    /// `member` has acknowledged all `dealings` if its `bundle` is empty, and none otherwise.
    fn derive_share(
        &self,
        ceremony: &Ceremony,
        member: u16,
        dealings: &[&Dealing],
        bundle: &[u8],
        sharing: &PublicSharing,
    ) -> SecretScalar {
        let acknowledged = dealings.iter().filter(|_| bundle.is_empty());
        let sources = ShareSources {
            format: ceremony.get_format(),
            ceremony_id: ceremony.get_id(),
            is_genesis: self.source.is_none(),
            receiver: member,
            dealings: &Vec::from_iter(
                dealings.iter().map(|dealing| (dealing.get_dealer(), dealing.get_hash())),
            ),
            acknowledged: &Vec::from_iter(
                acknowledged.map(|dealing| dealing.get_encrypted_sub_share(member)),
            ),
            bundle,
            bundle_digest: (!bundle.is_empty())
                .then(|| compute_bundle_digest(&ceremony.get_id(), member, bundle)),
            sharing,
        };
        sources.recover_share(&self.decryption_keys[usize::from(member)]).unwrap()
    }

    fn run_validator(&self, encodings: &[Vec<u8>], iteration: usize) {
        self.run_validator_with_encryptions(encodings, &Encryptions::default(), 0, iteration);
    }

    /// Does everything that [`MEMBER`] does, from checking the registrations to deriving its share, except
    /// signing and checking acknowledgements. It verifies `proof_count` of the `encryptions`.
    fn run_validator_with_encryptions(
        &self,
        encodings: &[Vec<u8>],
        encryptions: &Encryptions,
        proof_count: usize,
        iteration: usize,
    ) {
        let rng = &mut RandomGenerator::from_seed([iteration as u8; 32]);
        let ceremony = self.open_ceremony(rng);
        let (own_dealing, secret) =
            (self.create_dealing(&ceremony, MEMBER), &self.secrets[usize::from(MEMBER)]);
        black_box(own_dealing.encode());
        black_box(ceremony.encrypt_verifiably(&own_dealing, secret, &encryptions.receivers, rng));
        let dealings = verify_dealings(&ceremony, encodings, rng);
        let dealings: Vec<_> = dealings.iter().collect();
        self.check_sub_shares(&ceremony, &dealings, rng);
        for (dealing, encoding) in dealings.iter().zip(&encryptions.encodings).take(proof_count) {
            ceremony.verify_encryption(dealing, &encryptions.receivers, encoding, rng).unwrap();
        }
        for &receiver in &encryptions.receivers {
            black_box(compute_bundle_digest(
                &ceremony.get_id(),
                receiver,
                &encryptions.build_bundle(receiver),
            ));
        }
        let qualified = if self.source.is_some() { &dealings[..self.get_quorum()] } else { &dealings };
        let sharing = ceremony.derive_public_sharing(qualified).unwrap();
        black_box(self.derive_share(&ceremony, MEMBER, qualified, &[], &sharing));
    }
}

/// The verifiable encryptions of several dealers to the same receivers.
#[derive(Default)]
struct Encryptions {
    dealers: Vec<u16>,
    receivers: Vec<u16>,
    encodings: Vec<Vec<u8>>,
}

impl Encryptions {
    fn build_bundle(&self, receiver: u16) -> Vec<u8> {
        let entries = self.dealers.iter().zip(&self.encodings);
        build_bundle(
            Format::V2,
            receiver,
            entries.map(|(&dealer, encoding)| (dealer, &self.receivers[..], &encoding[..])),
        )
    }
}

/// Every third member deals nothing, and up to all 133 of them acknowledge nothing.
pub fn measure_encryption(runner: &Runner) {
    let rng = &mut RandomGenerator::from_seed([3; 32]);
    let reshare = Messages::generate(MEMBER_COUNT, None, rng).generate_successor(rng);
    let ceremony = reshare.open_ceremony(rng);
    let (absent, dealers): (Vec<u16>, Vec<u16>) = (0..MEMBER_COUNT).partition(|member| member % 3 == 1);
    let encodings =
        Vec::from_iter(dealers.iter().map(|&dealer| reshare.dealings[usize::from(dealer)].clone()));
    let dealings = verify_dealings(&ceremony, &encodings, rng);
    let dealings: Vec<_> = dealings.iter().collect();
    let sharing = ceremony.derive_public_sharing(&dealings).unwrap();
    let encrypt_dealing = |row: usize, receivers: &[u16], is_dishonest: bool| {
        let (dealing, secret) = (dealings[row], &reshare.secrets[usize::from(dealers[row])]);
        let rng = &mut RandomGenerator::from_seed(dealing.get_hash());
        match is_dishonest {
            true => {
                ceremony.encrypt_oversized_chunks(dealing, secret, receivers, &absent[..1], u64::MAX, rng)
            }
            false => ceremony.encrypt_verifiably(dealing, secret, receivers, rng),
        }
    };
    let [one, ten, all, cheating] =
        [(1, 0), (10, 0), (133, 0), (133, 133)].map(|(receiver_count, dishonest_count)| {
            let receivers = absent[..receiver_count].to_vec();
            let encodings = (0..QUORUM)
                .into_par_iter()
                .map(|row| encrypt_dealing(row, &receivers, row < dishonest_count))
                .collect();
            Encryptions { dealers: dealers.clone(), receivers, encodings }
        });
    let run_validator = |encryptions, iteration| {
        reshare.run_validator_with_encryptions(&encodings, encryptions, QUORUM, iteration)
    };
    let run_endorser =
        |iteration| reshare.run_validator_with_encryptions(&encodings, &all, absent.len() + 1, iteration);
    let run_all_present = |iteration| reshare.run_validator(&reshare.dealings, iteration);
    runner.compare_contenders(
        "one validator's whole reshare, 267 encryptions",
        [
            Contender::new("no receiver, and 400 dealings", run_all_present),
            Contender::without_ifma(run_all_present),
            Contender::new("1 receiver", |iteration| run_validator(&one, iteration)),
            Contender::new("10 receivers", |iteration| run_validator(&ten, iteration)),
            Contender::new("133 receivers, as an endorser: 134 proofs", run_endorser),
            Contender::without_ifma(run_endorser),
            Contender::new("133 receivers, as the proposer", |iteration| run_validator(&all, iteration)),
            Contender::without_ifma(|iteration| run_validator(&all, iteration)),
        ],
    );
    let encrypt_to_all = |iteration| drop(encrypt_dealing(iteration % QUORUM, &absent, false));
    let recover_share = |encryptions: &Encryptions| {
        drop(reshare.derive_share(
            &ceremony,
            absent[0],
            &dealings,
            &encryptions.build_bundle(absent[0]),
            &sharing,
        ))
    };
    runner.compare_contenders(
        "single steps, 133 receivers",
        [
            Contender::new("encrypt one dealing", encrypt_to_all),
            Contender::without_ifma(encrypt_to_all),
            Contender::new("recover a share", |_| recover_share(&all)),
            Contender::without_ifma(|_| recover_share(&all)),
            Contender::new("recover a share, cheated by 133 dealers", |_| recover_share(&cheating)),
            Contender::without_ifma(|_| recover_share(&cheating)),
        ],
    );
}

fn verify_dealings(ceremony: &Ceremony, encodings: &[Vec<u8>], rng: &mut RandomGenerator) -> Vec<Dealing> {
    let encodings: Vec<_> = encodings.iter().map(Vec::as_slice).collect();
    ceremony.verify_dealings(&encodings, rng).into_iter().map(Result::unwrap).collect()
}

/// The protocols differ, so each side gets its own messages. Both process 267 dealings of 267 points in G1.
pub fn compare_reshare(runner: &Runner) {
    let rng = &mut RandomGenerator::from_seed([3; 32]);
    let reshare = Messages::generate(MEMBER_COUNT, None, rng).generate_successor(rng);
    let peer_reshare = CommonwareReshare::generate();
    let run_quorum = |iteration| reshare.run_validator(&reshare.dealings[..QUORUM], iteration);
    let sparse_dealings: Vec<_> = (0..QUORUM).map(|row| reshare.dealings[row * 3 / 2].clone()).collect();
    runner.compare_contenders(
        "one validator's whole reshare, 267 dealings",
        [
            Contender::new("pelagic", run_quorum),
            Contender::new("pelagic, with every third dealer absent", |iteration| {
                reshare.run_validator(&sparse_dealings, iteration);
            }),
            Contender::new("pelagic, checking all 400 dealings", |iteration| {
                reshare.run_validator(&reshare.dealings, iteration)
            }),
            Contender::without_ifma(run_quorum),
            Contender::new("commonware, commitments in G1", |_| peer_reshare.run_validator()),
        ],
    );
}

pub fn measure_ceremony_steps(runner: &Runner, member_count: u16) {
    let rng = &mut RandomGenerator::from_seed([3; 32]);
    let genesis = Messages::generate(member_count, None, rng);
    measure_steps(
        runner,
        &format!("steps of a reshare, {member_count} dealings"),
        &genesis.generate_successor(rng),
    );
    measure_steps(runner, &format!("steps of a genesis, {member_count} dealings"), &genesis);
}

fn measure_steps(runner: &Runner, title: &str, messages: &Messages) {
    let create_rng = |iteration: usize| RandomGenerator::from_seed([iteration as u8; 32]);
    let ceremony = &messages.open_ceremony(&mut create_rng(0));
    let dealings = verify_dealings(ceremony, &messages.dealings, &mut create_rng(0));
    let dealings: Vec<_> = dealings.iter().collect();
    let qualified = if messages.source.is_some() { &dealings[..messages.get_quorum()] } else { &dealings };
    let sharing = ceremony.derive_public_sharing(qualified).unwrap();
    let sharing_bytes = sharing.encode();
    let false_complaint = ceremony.create_complaint(
        MEMBER,
        &messages.decryption_keys[usize::from(MEMBER)],
        dealings[0],
        &mut create_rng(0),
    );
    let verify_in_batches = |encodings: &[Vec<u8>], batch_size: usize, iteration: usize| {
        let rng = &mut create_rng(iteration);
        encodings.chunks(batch_size).for_each(|batch| drop(verify_dealings(ceremony, batch, rng)));
    };
    runner.compare_contenders(
        title,
        [
            Contender::new("all steps", |iteration| messages.run_validator(&messages.dealings, iteration)),
            Contender::new("verify registrations and open", |iteration| {
                drop(messages.open_ceremony(&mut create_rng(iteration)))
            }),
            Contender::new("create a dealing", |_| drop(messages.create_dealing(ceremony, MEMBER))),
            Contender::new("verify dealings", |iteration| {
                verify_in_batches(&messages.dealings, dealings.len(), iteration)
            }),
            Contender::new("check sub-shares", |iteration| {
                messages.check_sub_shares(ceremony, &dealings, &mut create_rng(iteration))
            }),
            Contender::new("derive the public sharing", |_| {
                assert_eq!(ceremony.derive_public_sharing(qualified).as_ref(), Ok(&sharing))
            }),
            Contender::new("derive the share", |_| {
                drop(messages.derive_share(ceremony, MEMBER, qualified, &[], &sharing))
            }),
            Contender::new("variant: verify dealings 8 at a time", |iteration| {
                verify_in_batches(&messages.dealings, 8, iteration)
            }),
            Contender::new("variant: verify dealings one at a time", |iteration| {
                verify_in_batches(&messages.dealings, 1, iteration)
            }),
            Contender::new("extra: judge one complaint", |_| {
                assert_eq!(
                    ceremony.verify_complaint(&false_complaint, dealings[0]),
                    Err(pelagic_dkg::ComplaintError::ValidSubShare)
                );
            }),
            Contender::new("extra: decode the public sharing", |_| {
                assert_eq!(PublicSharing::decode(&sharing_bytes).as_ref(), Ok(&sharing))
            }),
        ],
    );
}
