//! One validator's reshare in commonware's `feldman_desmedt` protocol, with commitments in G1, its faster group.
//!
//! Every member acknowledges every dealing, which is that protocol's cheapest case. Its sub-shares travel over
//! private channels, whose encryption is not measured.

use std::hint::black_box;
use std::sync::{Arc, Mutex};

use commonware_codec::{Copying, Decode, DecodeExt, Encode};
use commonware_cryptography::Signer;
use commonware_cryptography::bls12381::dkg::feldman_desmedt::{
    Dealer, DealerPrivMsg, DealerPubMsg, Info, Logs, Player, PlayerAck, Reveal, SignedDealerLog, deal,
};
use commonware_cryptography::bls12381::primitives::group::Share;
use commonware_cryptography::bls12381::primitives::sharing::Mode;
use commonware_cryptography::bls12381::primitives::variant::MinPk;
use commonware_cryptography::ed25519::{PrivateKey, PublicKey, Signature};
use commonware_math::algebra::Random;
use commonware_parallel::Sequential;
use commonware_utils::ordered::Set;
use commonware_utils::{N3f1, NZU32, TestRng, test_rng};
use rayon::prelude::*;

use super::{MEMBER_COUNT, QUORUM};

/// The messages that member 0 receives.
pub struct CommonwareReshare {
    info: Info<MinPk, PublicKey>,
    key: PrivateKey,
    share: Share,
    dealings: Vec<DealerMessages>,
}

struct DealerMessages {
    dealer: PublicKey,
    public_message: Vec<u8>,
    private_message: Vec<u8>,
    acknowledgements: Vec<(PublicKey, Vec<u8>)>,
    signed_log: Vec<u8>,
}

impl CommonwareReshare {
    pub fn generate() -> Self {
        let keys: Vec<_> = (0..u64::from(MEMBER_COUNT)).map(PrivateKey::from_seed).collect();
        let members = Set::from_iter_dedup(keys.iter().map(Signer::public_key));
        let (output, shares) =
            deal::<MinPk, _, N3f1>(test_rng(), Mode::NonZeroCounter, members.clone()).unwrap();
        output.public().precompute_partial_publics();
        let info = Info::new::<N3f1>(
            b"benchmark",
            1,
            Some(output),
            Mode::NonZeroCounter,
            Reveal::V1,
            members.clone(),
            members,
        )
        .unwrap();
        let get_share = |key: &PrivateKey| shares.get_value(&key.public_key()).unwrap().clone();
        let dealings = (0..QUORUM)
            .into_par_iter()
            .map(|dealer| run_dealer(&info, &keys, dealer, get_share(&keys[dealer])))
            .collect();
        Self { key: keys[0].clone(), share: get_share(&keys[0]), info, dealings }
    }

    /// Deals, collects acknowledgements, acknowledges each dealing, checks each dealer's log and finalizes.
    pub fn run_validator(&self) {
        let (info, member_limit) = (&self.info, NZU32!(MEMBER_COUNT.into()));
        let (mut dealer, public_message, _) =
            Dealer::start::<N3f1>(TestRng::new(0), info.clone(), self.key.clone(), Some(self.share.clone()))
                .unwrap();
        for (player, bytes) in &self.dealings[0].acknowledgements {
            dealer.receive_player_ack(player.clone(), PlayerAck::decode(Copying(bytes)).unwrap()).unwrap();
        }
        black_box((public_message.encode(), dealer.finalize::<N3f1>().encode()));

        let mut player = Player::new(info.clone(), self.key.clone()).unwrap();
        let mut logs = Logs::<_, _, N3f1>::new(info.clone());
        for dealing in &self.dealings {
            let public_message =
                DealerPubMsg::decode_cfg(Copying(&dealing.public_message), &member_limit).unwrap();
            let private_message = DealerPrivMsg::decode(Copying(&dealing.private_message)).unwrap();
            black_box(
                player
                    .dealer_message::<N3f1>(dealing.dealer.clone(), public_message, private_message)
                    .unwrap()
                    .unwrap(),
            );
            let signed_log =
                SignedDealerLog::<MinPk, PublicKey>::decode_cfg(Copying(&dealing.signed_log), &member_limit)
                    .unwrap();
            let (dealer, log) = signed_log.check(info).unwrap();
            logs.record(dealer, log);
        }
        let (output, share) = player.finalize::<N3f1>(&mut test_rng(), logs, &Sequential).unwrap();
        assert_eq!(output.public().partial_public(share.index).unwrap(), share.public::<MinPk>());
    }
}

/// Runs one dealer. Only member 0 checks its sub-share; the others sign the message that member 0 signed,
/// which saves the setup 100,000 polynomial evaluations.
fn run_dealer(
    info: &Info<MinPk, PublicKey>,
    keys: &[PrivateKey],
    dealer_index: usize,
    share: Share,
) -> DealerMessages {
    let (key, rng) = (&keys[dealer_index], TestRng::new(dealer_index as u64));
    let (mut dealer, public_message, private_messages) =
        Dealer::start::<N3f1>(rng, info.clone(), key.clone(), Some(share)).unwrap();
    let (_, private_message) =
        private_messages.into_iter().find(|(player, _)| *player == keys[0].public_key()).unwrap();
    let recorder = RecordingSigner { key: keys[0].clone(), last_input: Arc::default() };
    let mut player = Player::new(info.clone(), recorder.clone()).unwrap();
    player.dealer_message::<N3f1>(key.public_key(), public_message.clone(), private_message.clone()).unwrap();

    let (namespace, message) = &*recorder.last_input.lock().unwrap();
    let acknowledgements: Vec<_> =
        keys.iter().map(|key| (key.public_key(), key.sign(namespace, message).to_vec())).collect();
    for (player, bytes) in &acknowledgements {
        dealer.receive_player_ack(player.clone(), PlayerAck::decode(Copying(bytes)).unwrap()).unwrap();
    }
    DealerMessages {
        dealer: key.public_key(),
        public_message: public_message.encode().to_vec(),
        private_message: private_message.encode().to_vec(),
        acknowledgements,
        signed_log: dealer.finalize::<N3f1>().encode().to_vec(),
    }
}

/// A signer that keeps the namespace and message that it signed last.
#[derive(Clone)]
struct RecordingSigner {
    key: PrivateKey,
    last_input: Arc<Mutex<(Vec<u8>, Vec<u8>)>>,
}

impl Random for RecordingSigner {
    fn random(rng: impl rand_core::CryptoRng) -> Self {
        Self { key: PrivateKey::random(rng), last_input: Arc::default() }
    }
}

impl Signer for RecordingSigner {
    type Signature = Signature;
    type PublicKey = PublicKey;

    fn public_key(&self) -> PublicKey {
        self.key.public_key()
    }

    fn sign(&self, namespace: &[u8], message: &[u8]) -> Signature {
        *self.last_input.lock().unwrap() = (namespace.to_vec(), message.to_vec());
        self.key.sign(namespace, message)
    }
}
