//! Challenges: `q` share holders sign that a height was not final before a relay's nonce existed.
//!
//! Each [`crate::Input::Challenge`] is one attempt, so the driver decides when to repeat it. A member compares every
//! attempt with the heights that it had at the first one (S16). So a later attempt succeeds although the chain advances.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use pelagic_certificate::compute_freshness_digest;
use pelagic_crypto::bls::{HashedMessage, PublicKey};
use pelagic_rate_limit::{Rate, RateLimiter};
use pelagic_safety::ObservedNonce;
use pelagic_types::bytes::Hash;
use pelagic_types::combiner::{Combiner, Keys};
use pelagic_types::identifiers::{PeerId, Position};
use pelagic_types::message::{Attestation, Challenge, Lane, MemberSignature, Message};
use pelagic_types::misbehavior::Misbehavior;
use pelagic_types::sharing::Sharing;

use crate::context::Context;
use crate::replica::Replica;

/// If all members are challenged without pause, each signs about this often per second.
const SIGNATURES_PER_SECOND: u32 = 200;
/// How many attempts may follow each other at once.
const BURST_ATTEMPT_COUNT: u32 = 3;
/// The signatures of this many attempts are collected at once, since a slow link delivers them after the next has begun.
const MAX_OPEN_ATTEMPT_COUNT: usize = 8;

/// Collects the signatures on this validator's challenges.
#[derive(Default)]
pub(crate) struct Challenger {
    limiter: RateLimiter<Duration>,
    /// Oldest first. All have the same nonce.
    attempts: VecDeque<Attempt>,
}

struct Attempt {
    challenge: Challenge,
    /// By sharing and member.
    signatures: BTreeMap<Hash, BTreeMap<u16, MemberSignature>>,
    /// By sharing, the share keys that a search for invalid signatures has verified.
    share_keys: BTreeMap<Hash, BTreeMap<u16, PublicKey>>,
}

/// Answers the challenges of all peers, and of this validator.
#[derive(Default)]
pub(crate) struct Attester {
    /// By admitted peer. The others share one limiter.
    limiters: BTreeMap<Option<PeerId>, RateLimiter<Duration>>,
    /// By challenger, its last nonce.
    nonces: BTreeMap<PeerId, ObservedNonce>,
}

/// Charges one attempt to `limiter`, unless it has exceeded `multiple` times a correct challenger's rate.
fn admit_attempt(
    limiter: &mut RateLimiter<Duration>,
    now: Duration,
    committee_size: u16,
    multiple: u32,
) -> bool {
    let interval = Duration::from_secs(committee_size.into()) / SIGNATURES_PER_SECOND;
    let rate = Rate {
        cost_per_second: multiple * SIGNATURES_PER_SECOND,
        burst: interval * (BURST_ATTEMPT_COUNT - 1),
    };
    let is_admitted = limiter.compute_delay(now, rate).is_zero();
    if is_admitted {
        limiter.charge_cost(now, rate, committee_size.into());
    }
    is_admitted
}

impl Challenger {
    /// Asks the committee to sign `nonce` with the first height that has no certificate here.
    pub fn start_attempt(&mut self, context: &mut Context, replica: &Replica, nonce: Hash, lane: Lane) {
        let challenge =
            Challenge { nonce, next_height: replica.get_ledger().get_highest_certified_height() + 1 };
        let Some(epoch) = replica.find_epoch(Position::Height(challenge.next_height)) else { return };
        if !admit_attempt(&mut self.limiter, context.now, epoch.committee.get_size(), 1) {
            return;
        }
        self.attempts.retain(|attempt| attempt.challenge.nonce == nonce);
        if self.attempts.back().is_none_or(|attempt| attempt.challenge != challenge) {
            self.attempts.push_back(Attempt {
                challenge,
                signatures: BTreeMap::new(),
                share_keys: BTreeMap::new(),
            });
            self.attempts.drain(..self.attempts.len().saturating_sub(MAX_OPEN_ATTEMPT_COUNT));
        }
        let signatures = &self.attempts[self.attempts.len() - 1].signatures;
        let lacks_signature = |index: &u16| {
            epoch
                .get_live_sharings()
                .iter()
                .any(|root| signatures.get(root).is_none_or(|signed| !signed.contains_key(index)))
        };
        let members = (0..epoch.committee.get_size()).filter(lacks_signature);
        let recipients = members.map(|index| epoch.committee.get_peer(index)).collect();
        context.send_on_lane(recipients, lane, Message::Challenge(challenge));
    }

    pub fn handle_attestation(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        peer: PeerId,
        attestation: Attestation,
    ) {
        let Attestation { challenge, sharing: root, signature } = attestation;
        let (Some(attempt), Some(epoch), Some(sharing), Some(anchor)) = (
            self.attempts.iter_mut().find(|attempt| attempt.challenge == challenge),
            replica
                .find_epoch(Position::Height(challenge.next_height))
                .filter(|epoch| epoch.get_live_sharings().contains(&root)),
            replica.get_objects().find_object::<Sharing>(root),
            replica.get_ledger().get_anchor(),
        ) else {
            return;
        };
        let Some(index) = epoch.committee.find_index(&peer) else { return };
        let signatures = attempt.signatures.entry(root).or_default();
        if signatures.insert(index, signature).is_some() || signatures.len() < epoch.committee.get_quorum() {
            return;
        }
        let digest =
            compute_freshness_digest(anchor.get_chain_id(), &challenge.nonce.0, challenge.next_height.0);
        let share_keys = attempt.share_keys.entry(root).or_default();
        let interpolator = &mut Default::default();
        let keys = Keys::Shares {
            group_key: anchor.get_group_key(),
            sharing: &sharing.public,
            share_keys,
            interpolator,
        };
        let mut combiner = Combiner {
            keys,
            message: HashedMessage::hash(&digest),
            creates_hint: false,
            rng: context.get_rng(),
        };
        let (combination, invalid_senders) = combiner.combine_signatures(&Vec::from_iter(
            signatures.iter().map(|(index, signature)| (*index, *signature)),
        ));
        for index in invalid_senders {
            signatures.remove(&index);
            context.report_misbehavior(epoch.committee.get_peer(index), Misbehavior::InvalidAttestation);
        }
        if let Some(combination) = combination {
            self.attempts.clear();
            context.report_freshness(challenge, combination.signature);
        }
    }
}

impl Attester {
    pub fn handle_challenge(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        peer: PeerId,
        lane: Lane,
        challenge: Challenge,
    ) {
        let Some(epoch) = replica.find_epoch(Position::Height(challenge.next_height)) else { return };
        let is_admitted =
            |peer: &PeerId| *peer == context.own_peer || context.admitted_peers.binary_search(peer).is_ok();
        // Non-members and former members are forgotten in bulk. That only makes them repeat an attempt.
        if self.nonces.len().max(self.limiters.len()) > 2 * (context.admitted_peers.len() + 1) {
            self.nonces.retain(|peer, _| is_admitted(peer));
            self.limiters.retain(|peer, _| peer.as_ref().is_none_or(is_admitted));
        }
        let limiter = self.limiters.entry(Some(peer).filter(is_admitted)).or_default();
        if !admit_attempt(limiter, context.now, epoch.committee.get_size(), 2) {
            return;
        }
        let signer = replica.get_signer();
        if self.nonces.get(&peer).is_none_or(|observed| observed.get_nonce() != challenge.nonce) {
            let Some(observed) = signer.observe_challenge(replica.get_ledger(), &challenge) else { return };
            self.nonces.insert(peer, observed);
        }
        let epochs = replica.get_log().get_epochs();
        for (sharing, signature) in signer.sign_freshness(epochs, &self.nonces[&peer], challenge.next_height)
        {
            let attestation = Attestation { challenge, sharing, signature };
            context.send_on_lane(vec![peer], lane, Message::Attestation(Box::new(attestation)));
        }
    }
}
