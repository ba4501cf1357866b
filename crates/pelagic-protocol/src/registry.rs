//! Encryption key registrations: this validator's own, and the verified ones of its peers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::schnorr::AuthenticationKey;
use pelagic_dkg::Registration;

use crate::bytes::{Hash, PeerId};
use crate::entry::{CeremonyKey, KeyRegistration};
use crate::job::JobQueue;
use crate::message::{Contribution, Message, Stage};
use crate::validator::Validator;

const MAX_FORWARDED_COUNT: usize = 4096;
/// Spaces the verification jobs: a registration costs less in a large batch.
const BATCH_INTERVAL_PER_PEER: Duration = Duration::from_micros(500);

#[derive(Default)]
pub(crate) struct Registry {
    pub own: Option<KeyRegistration>,
    /// At most two per owner: for the next ceremony, and for the latest one that it has registered for.
    verified: BTreeMap<(PeerId, CeremonyKey), KeyRegistration>,
    /// Unverified, as sent by their owners.
    direct: BTreeMap<PeerId, KeyRegistration>,
    /// Unverified, as sent by the members in `asked`.
    forwarded: Vec<(PeerId, KeyRegistration)>,
    asked: BTreeSet<PeerId>,
    /// The senders of `forwarded`. Each adds to it once, so that none can crowd out the others.
    forwarders: BTreeSet<PeerId>,
    is_verifying: bool,
    next_batch_at: Duration,
    /// The ceremony for which a member has asked this validator to register.
    invited_to: Option<CeremonyKey>,
}

/// Checks each owner's signature and proof of possession.
pub(crate) fn verify_registrations(
    genesis_hash: &Hash,
    registrations: &[(PeerId, AuthenticationKey, KeyRegistration)],
    rng: &mut RandomGenerator,
) -> Vec<bool> {
    let items: Vec<_> = registrations
        .iter()
        .map(|(owner, key, registration)| {
            let context = KeyRegistration::compute_context(
                genesis_hash,
                owner,
                registration.ceremony,
                registration.height,
                registration.needs_share,
            );
            (context, &registration.proof, key)
        })
        .collect();
    Registration::verify_registrations(&items, rng)
}

impl Registry {
    pub fn find_registration(&self, owner: &PeerId, ceremony: CeremonyKey) -> Option<&KeyRegistration> {
        self.verified.get(&(*owner, ceremony))
    }

    pub fn has_refresh_request(&self, ceremony: CeremonyKey, is_member: impl Fn(&PeerId) -> bool) -> bool {
        self.verified.iter().any(|((owner, _), registration)| {
            registration.needs_share && registration.ceremony == ceremony && is_member(owner)
        })
    }

    pub fn is_settled(&self) -> bool {
        !self.is_verifying && self.direct.is_empty() && self.forwarded.is_empty()
    }

    pub fn retain_owners(&mut self, admitted: &BTreeMap<PeerId, AuthenticationKey>) {
        self.verified.retain(|(owner, _), _| admitted.contains_key(owner));
    }

    pub fn insert_direct(&mut self, owner: PeerId, registration: KeyRegistration) {
        if self.supersedes(&owner, &registration, true) {
            self.direct.insert(owner, registration);
        }
    }

    pub fn insert_forwarded(&mut self, sender: &PeerId, registrations: Vec<(PeerId, KeyRegistration)>) {
        if self.asked.remove(sender) && !self.forwarders.contains(sender) {
            for item in registrations.into_iter().take(MAX_FORWARDED_COUNT / 4) {
                if self.forwarded.len() < MAX_FORWARDED_COUNT
                    && self.supersedes(&item.0, &item.1, false)
                    && !self.forwarded.contains(&item)
                {
                    self.forwarded.push(item);
                    self.forwarders.insert(*sender);
                }
            }
        }
    }

    /// An owner's own message also wins a tie, which a disk loss during a stall produces.
    fn supersedes(&self, owner: &PeerId, registration: &KeyRegistration, is_direct: bool) -> bool {
        self.find_registration(owner, registration.ceremony).is_none_or(|known| {
            let ordering = registration.get_rank().cmp(&known.get_rank());
            ordering.is_gt() || (is_direct && ordering.is_eq() && known != registration)
        })
    }

    /// Never evicts a registration for `next_ceremony`: voters may require the leader to include it.
    fn insert_verified(&mut self, owner: PeerId, registration: KeyRegistration, next_ceremony: CeremonyKey) {
        self.verified.insert((owner, registration.ceremony), registration);
        let from_first = self.verified.range((owner, CeremonyKey { log: 0, number: 0 })..);
        let mut keys: Vec<_> = from_first.map(|(key, _)| *key).take_while(|key| key.0 == owner).collect();
        keys.pop();
        for key in keys.iter().filter(|key| key.1 != next_ceremony) {
            self.verified.remove(key);
        }
    }
}

impl Validator {
    pub(crate) fn advance_registry(&mut self) {
        self.register_own_key();
        if self.registry.is_verifying || self.registry.is_settled() {
            return;
        }
        // Everyone registers for the next ceremony when one opens, and those registrations can wait for its end.
        let is_needed = self.control.get_running().is_none()
            || self.stages.windows.keys().any(|stage| matches!(stage, Stage::Open(_)));
        if !is_needed || !self.is_reached(self.registry.next_batch_at) {
            return;
        }
        self.registry.next_batch_at = self.now + BATCH_INTERVAL_PER_PEER * self.admitted.len() as u32;
        let direct = std::mem::take(&mut self.registry.direct).into_iter().map(|item| (item, true));
        let (registrations, are_direct): (Vec<_>, Vec<bool>) = direct
            .chain(std::mem::take(&mut self.registry.forwarded).into_iter().map(|item| (item, false)))
            .filter_map(|((owner, registration), is_direct)| {
                Some(((owner, *self.admitted.get(&owner)?, registration), is_direct))
            })
            .unzip();
        let (genesis_hash, mut rng) = (self.genesis.hash, self.rng.fork());
        self.registry.is_verifying = true;
        self.registry.forwarders.clear();
        self.spawn_job(
            JobQueue::Storage,
            move |_| Ok((verify_registrations(&genesis_hash, &registrations, &mut rng), registrations)),
            move |validator, (verdicts, registrations)| {
                let (registry, next_ceremony) =
                    (&mut validator.registry, validator.control.get_next_ceremony());
                registry.is_verifying = false;
                for (((owner, _, registration), is_valid), is_direct) in
                    registrations.into_iter().zip(verdicts).zip(are_direct)
                {
                    if is_valid && registry.supersedes(&owner, &registration, is_direct) {
                        registry.insert_verified(owner, registration, next_ceremony);
                    }
                }
            },
        );
    }

    /// Registers a key for the next ceremony ahead of time, so that this validator can be offline when it opens.
    fn register_own_key(&mut self) {
        let ceremony = self.control.get_next_ceremony();
        let is_receiver = match (self.control.get_handoff(), &self.control.receivers) {
            (Some(_), Some(receivers)) => receivers.find_index(&self.own_peer).is_some(),
            _ => {
                self.get_current_epoch().own_index.is_some()
                    || self
                        .get_supplied_roster()
                        .is_some_and(|roster| roster.find_index(&self.own_peer).is_some())
            }
        };
        if !self.recovery.is_recovered || !(is_receiver || self.registry.invited_to == Some(ceremony)) {
            return;
        }
        let needs_share = self.needs_refresh();
        if self
            .registry
            .own
            .as_ref()
            .is_some_and(|own| own.ceremony == ceremony && own.needs_share >= needs_share)
        {
            return;
        }
        let Some(key) = self.request_decryption_key(ceremony) else { return };
        let height = self.heights.final_height;
        let context = KeyRegistration::compute_context(
            &self.genesis.hash,
            &self.own_peer,
            ceremony,
            height,
            needs_share,
        );
        let proof = Registration::create(&context, &key, &self.keys.authentication_key, &mut self.rng);
        let registration = KeyRegistration { ceremony, height, needs_share, proof };
        self.registry.own = Some(registration.clone());
        self.outbox.send_message(
            self.list_audience(),
            Message::Contribution(Contribution::Registration(registration)),
        );
    }

    pub(crate) fn send_own_registration(&mut self, peer: PeerId) {
        if let Some(own) = self.registry.own.clone() {
            self.outbox.send_message([peer], Message::Contribution(Contribution::Registration(own)));
        }
    }

    /// Lets a joiner take part even if its own chain node has not supplied the roster.
    pub(crate) fn accept_invitation(&mut self) {
        if self.control.get_handoff().is_none() {
            self.registry.invited_to = Some(self.control.get_next_ceremony());
        }
    }

    pub(crate) fn fetch_registrations(&mut self, peer: PeerId, owners: Vec<PeerId>) {
        if !owners.is_empty() {
            self.registry.asked.insert(peer);
            self.outbox.send_message([peer], Message::FetchRegistrations(owners));
        }
    }

    pub(crate) fn serve_registrations(&mut self, peer: PeerId, owners: &[PeerId]) {
        let owners = owners.iter().take(usize::from(self.genesis.committee.get_size()));
        let ceremony = self.control.get_next_ceremony();
        let registrations = owners
            .filter_map(|owner| Some((*owner, self.registry.find_registration(owner, ceremony)?.clone())))
            .collect();
        self.outbox.send_message([peer], Message::Registrations(registrations));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_registration(log: u64) -> KeyRegistration {
        let proof = Registration { encryption_key: [0; 48], possession_proof: [0; 80], signature: [0; 80] };
        KeyRegistration { ceremony: CeremonyKey { log, number: 0 }, height: 0, needs_share: false, proof }
    }

    #[test]
    fn keeps_registration_for_next_ceremony_beside_latest_one() {
        let (mut registry, next_ceremony) = (Registry::default(), CeremonyKey { log: 5, number: 0 });
        for log in [7, 5, 9, 4, 8] {
            let registration = create_registration(log);
            assert!(registry.supersedes(&PeerId::ZERO, &registration, false));
            registry.insert_verified(PeerId::ZERO, registration, next_ceremony);
        }
        let logs: Vec<u64> = registry.verified.keys().map(|(_, ceremony)| ceremony.log).collect();
        assert_eq!(logs, [5, 9]);
    }
}
