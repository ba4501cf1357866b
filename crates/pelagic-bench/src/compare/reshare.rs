//! One validator's share of the work in a ceremony, from received bytes to a verified share.

use std::hint::black_box;
use std::sync::Arc;

use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::SecretScalar;
use pelagic_crypto::schnorr::{AuthenticationKey, AuthenticationSecretKey};
use pelagic_dkg::{Ceremony, Dealing, DecryptionKey, PublicSharing, Registration};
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
    source: Option<(Arc<PublicSharing>, Vec<SecretScalar>)>,
    compact_dealings: Vec<Vec<u8>>,
    expanded_dealings: Vec<Vec<u8>>,
}

impl Messages {
    fn generate(source: Option<(Arc<PublicSharing>, Vec<SecretScalar>)>, rng: &mut RandomGenerator) -> Self {
        let secret_keys: Vec<_> = (0..MEMBER_COUNT).map(|_| AuthenticationSecretKey::generate(rng)).collect();
        let decryption_keys: Vec<_> = (0..MEMBER_COUNT).map(|_| DecryptionKey::generate(rng)).collect();
        let mut messages = Self {
            keys: secret_keys.iter().map(AuthenticationSecretKey::derive_public_key).collect(),
            registrations: (decryption_keys.iter().zip(&secret_keys))
                .map(|(decryption_key, owner)| {
                    Registration::create(&REGISTRATION_CONTEXT, decryption_key, owner, rng)
                })
                .collect(),
            secret_keys,
            decryption_keys,
            source,
            compact_dealings: Vec::new(),
            expanded_dealings: Vec::new(),
        };
        let ceremony = messages.open_ceremony(rng);
        let dealers: Vec<_> = (0..MEMBER_COUNT).map(|dealer| (dealer, rng.fork())).collect();
        (messages.compact_dealings, messages.expanded_dealings) = dealers
            .into_par_iter()
            .map(|(dealer, mut rng)| messages.create_dealing(&ceremony, dealer, &mut rng))
            .map(|dealing| (dealing.encode_compact(), dealing.encode_expanded()))
            .unzip();
        messages
    }

    /// Completes this ceremony for every member, and returns the messages of a reshare of its result.
    fn generate_successor(&self, rng: &mut RandomGenerator) -> Self {
        let ceremony = self.open_ceremony(rng);
        let dealings = verify_dealings(&ceremony, &self.expanded_dealings[..QUORUM], rng);
        let dealings: Vec<_> = dealings.iter().collect();
        let sharing = ceremony.derive_public_sharing(&dealings).unwrap();
        let shares = (0..MEMBER_COUNT)
            .into_par_iter()
            .map(|member| self.derive_share(&ceremony, member, &dealings, &sharing))
            .collect();
        Self::generate(Some((Arc::new(sharing), shares)), rng)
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
        Ceremony::new(
            [1; 32],
            self.keys.clone(),
            &receiver_keys,
            self.source.as_ref().map(|(sharing, _)| sharing.clone()),
        )
        .unwrap()
    }

    fn create_dealing(&self, ceremony: &Ceremony, dealer: u16, rng: &mut RandomGenerator) -> Dealing {
        let share = self.source.as_ref().map(|(_, shares)| &shares[usize::from(dealer)]);
        ceremony.create_dealing(dealer, &self.secret_keys[usize::from(dealer)], share, rng)
    }

    fn check_sub_shares(&self, ceremony: &Ceremony, dealings: &[&Dealing], rng: &mut RandomGenerator) {
        assert_eq!(
            ceremony.check_sub_shares(MEMBER, &self.decryption_keys[usize::from(MEMBER)], dealings, rng),
            []
        );
    }

    fn derive_share(
        &self,
        ceremony: &Ceremony,
        member: u16,
        dealings: &[&Dealing],
        sharing: &PublicSharing,
    ) -> SecretScalar {
        ceremony.derive_share(member, &self.decryption_keys[usize::from(member)], dealings, sharing).unwrap()
    }

    /// Does everything that [`MEMBER`] does, from checking the registrations to deriving its share.
    fn run_validator(&self, encodings: &[Vec<u8>], iteration: usize) {
        let rng = &mut RandomGenerator::from_seed([iteration as u8; 32]);
        let ceremony = self.open_ceremony(rng);
        black_box(self.create_dealing(&ceremony, MEMBER, rng).encode_expanded());
        let dealings = verify_dealings(&ceremony, encodings, rng);
        let dealings: Vec<_> = dealings.iter().collect();
        self.check_sub_shares(&ceremony, &dealings, rng);
        let qualified = if self.source.is_some() { &dealings[..QUORUM] } else { &dealings };
        let sharing = ceremony.derive_public_sharing(qualified).unwrap();
        black_box(self.derive_share(&ceremony, MEMBER, qualified, &sharing));
    }
}

fn verify_dealings(ceremony: &Ceremony, encodings: &[Vec<u8>], rng: &mut RandomGenerator) -> Vec<Dealing> {
    let encodings: Vec<_> = encodings.iter().map(Vec::as_slice).collect();
    ceremony.verify_dealings(&encodings, rng).into_iter().map(Result::unwrap).collect()
}

/// The protocols differ, so each side gets its own messages. Both process 267 dealings of 267 points in G1.
pub fn compare_reshare(runner: &Runner) {
    let rng = &mut RandomGenerator::from_seed([3; 32]);
    let reshare = Messages::generate(None, rng).generate_successor(rng);
    let peer_reshare = CommonwareReshare::generate();
    let run_expanded = |iteration| reshare.run_validator(&reshare.expanded_dealings[..QUORUM], iteration);
    let sparse_dealings: Vec<_> =
        (0..QUORUM).map(|row| reshare.expanded_dealings[row * 3 / 2].clone()).collect();
    runner.compare_contenders(
        "one validator's whole reshare, 267 dealings",
        [
            Contender::new("pelagic", run_expanded),
            Contender::new("pelagic, from compressed points like commonware", |iteration| {
                reshare.run_validator(&reshare.compact_dealings[..QUORUM], iteration);
            }),
            Contender::new("pelagic, with every third dealer absent", |iteration| {
                reshare.run_validator(&sparse_dealings, iteration);
            }),
            Contender::new("pelagic, checking all 400 dealings", |iteration| {
                reshare.run_validator(&reshare.expanded_dealings, iteration)
            }),
            Contender::without_ifma(run_expanded),
            Contender::new("commonware, commitments in G1", |_| peer_reshare.run_validator()),
        ],
    );
}

pub fn measure_ceremony_steps(runner: &Runner) {
    let rng = &mut RandomGenerator::from_seed([3; 32]);
    let genesis = Messages::generate(None, rng);
    measure_steps(runner, "steps of a reshare, 400 dealings", &genesis.generate_successor(rng));
    measure_steps(runner, "steps of a genesis, 400 dealings", &genesis);
}

fn measure_steps(runner: &Runner, title: &str, messages: &Messages) {
    let create_rng = |iteration: usize| RandomGenerator::from_seed([iteration as u8; 32]);
    let ceremony = &messages.open_ceremony(&mut create_rng(0));
    let dealings = verify_dealings(ceremony, &messages.expanded_dealings, &mut create_rng(0));
    let dealings: Vec<_> = dealings.iter().collect();
    let qualified = if messages.source.is_some() { &dealings[..QUORUM] } else { &dealings };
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
            Contender::new("all steps", |iteration| {
                messages.run_validator(&messages.expanded_dealings, iteration)
            }),
            Contender::new("verify registrations and open", |iteration| {
                drop(messages.open_ceremony(&mut create_rng(iteration)))
            }),
            Contender::new("create a dealing", |iteration| {
                drop(messages.create_dealing(ceremony, MEMBER, &mut create_rng(iteration)))
            }),
            Contender::new("verify dealings", |iteration| {
                verify_in_batches(&messages.expanded_dealings, dealings.len(), iteration)
            }),
            Contender::new("check sub-shares", |iteration| {
                messages.check_sub_shares(ceremony, &dealings, &mut create_rng(iteration))
            }),
            Contender::new("derive the public sharing", |_| {
                assert_eq!(ceremony.derive_public_sharing(qualified).as_ref(), Ok(&sharing))
            }),
            Contender::new("derive the share", |_| {
                drop(messages.derive_share(ceremony, MEMBER, qualified, &sharing))
            }),
            Contender::new("variant: verify dealings 8 at a time", |iteration| {
                verify_in_batches(&messages.expanded_dealings, 8, iteration)
            }),
            Contender::new("variant: verify dealings one at a time", |iteration| {
                verify_in_batches(&messages.expanded_dealings, 1, iteration)
            }),
            Contender::new("variant: verify compact dealings", |iteration| {
                verify_in_batches(&messages.compact_dealings, dealings.len(), iteration)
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
