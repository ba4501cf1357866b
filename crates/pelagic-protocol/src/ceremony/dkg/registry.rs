//! Fresh encryption keys for an Open at the head of the control log: this validator's own, and its peers' (K1).
//!
//! Any holder of a registration can name its key, even if the owner has lost it since. So unless the schedule calls
//! for it, a registration leaves only once [`KeyHolders`] has found `q` members with a key for its position.

use std::collections::BTreeMap;
use std::time::Duration;

use pelagic_safety::{SecretName, Signer, VerifiedRegistration};
use pelagic_types::committee::Committee;
use pelagic_types::entry::{KeyRegistration, Open, OpenHeader, ReceiverKey};
use pelagic_types::identifiers::{Height, LogPosition, PeerId};
use pelagic_types::message::{CeremonyMessage, Message, Request};
use pelagic_types::misbehavior::Misbehavior;
use pelagic_types::report::CeremonyKind;

use super::jobs::CeremonyResult;
use super::key_holders::KeyHolders;
use super::overdue::{MissingSenders, OverdueMessages};
use super::window::{Timestamp, Window, WindowLimits};
use crate::ceremony::reconfiguration::OpenPlan;
use crate::context::Context;
use crate::job::JobQueue;
use crate::sync::Downloader;
use crate::timer::Timer;

#[derive(Default)]
pub(super) struct Registry {
    position: LogPosition,
    /// Each peer's newest unverified registration, which may be for a later position.
    inbox: BTreeMap<PeerId, (LogPosition, KeyRegistration)>,
    /// With the time at which the owner's first one was verified.
    verified: BTreeMap<PeerId, (VerifiedRegistration, Duration)>,
    is_verifying: bool,
    own: Option<KeyRegistration>,
    /// The position of each member's newest request for a key, which may be a later one.
    invitations: BTreeMap<PeerId, LogPosition>,
    /// Whether the own registration needs `q` members with a key.
    pub needs_key_holders: bool,
    pub key_holders: KeyHolders,
    /// Opens when a quorum of the receivers of this Open has registered.
    window: Option<(OpenHeader, Window)>,
    /// Since when this Open can be proposed. Its window may have closed long before.
    due_at: Option<(OpenHeader, Timestamp)>,
    first_draft_at: Option<Timestamp>,
    overdue: OverdueMessages,
    /// The receivers without a registration, once the window has closed. Each is asked only when it connects.
    absent: Vec<PeerId>,
    /// When the request for a refresh is sent again.
    repeat_at: Duration,
}

/// Why this validator would register a key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum KeyDemand {
    None,
    /// It is a receiver of the Open that is due, is invited, or replaces a registration whose key it has lost.
    Receiver,
    /// It asks for a refresh.
    Refresh,
}

/// K8: returns how long a phase waits for the remaining receivers. A member awaits a refresh, so that waits less.
pub(super) fn compute_window(context: &Context, header: &OpenHeader) -> Duration {
    let window = context.get_phase_window();
    match header.kind {
        CeremonyKind::Genesis => window * context.config.genesis_window_count,
        CeremonyKind::Handoff => window,
        CeremonyKind::Refresh => window.min(context.config.refresh_window),
    }
}

impl Registry {
    pub fn set_position(&mut self, position: LogPosition) {
        if position == self.position {
            return;
        }
        let Self { inbox, invitations, key_holders, .. } = std::mem::take(self);
        *self = Self { position, inbox, invitations, key_holders, ..Self::default() };
        self.key_holders.set_position(position);
        self.inbox.retain(|_, (registered_for, _)| *registered_for >= position);
        self.invitations.retain(|_, invited_for| *invited_for >= position);
    }

    pub fn handle_registration(
        &mut self,
        owner: PeerId,
        position: LogPosition,
        registration: KeyRegistration,
    ) {
        if position >= self.position && self.find_registration(&owner) != Some(&registration) {
            self.inbox.insert(owner, (position, registration));
        }
    }

    pub fn handle_invitation(&mut self, sender: PeerId, position: LogPosition) {
        if position >= self.position {
            self.invitations.insert(sender, position);
        }
    }

    /// Returns whether `members` have asked for a key, as when only their chain nodes have supplied the roster. A validator
    /// outside them needs a correct one to ask, since a key keeps it from retiring.
    pub fn is_invited(&self, context: &Context, members: &Committee) -> bool {
        let required_count =
            if members.find_member(&context.own_keys).is_some() { 1 } else { members.get_weak_quorum() };
        let inviters =
            members.iterate_peers().filter(|peer| self.invitations.get(peer) == Some(&self.position));
        inviters.count() >= required_count
    }

    /// Returns whether `f + 1` of `members` have registered. A correct one has then established all that S15 needs.
    fn has_correct_registrant(&self, members: &Committee) -> bool {
        let has_registered = |peer: &PeerId| {
            self.verified.contains_key(peer)
                || self.inbox.get(peer).is_some_and(|(position, _)| *position == self.position)
        };
        members.iterate_peers().filter(has_registered).count() >= members.get_weak_quorum()
    }

    /// Sends `peer` again the own registration or, until there is one, the invitation. An absent receiver is asked for its
    /// own, since it may lack the roster.
    pub fn repeat_messages(&self, context: &mut Context, peer: PeerId) {
        if self.own.is_none() {
            self.key_holders.repeat_invitation(context, peer);
        }
        self.repeat_registration(context, [peer]);
        if self.absent.contains(&peer) {
            context.send_message([peer], Message::Request(Request::Registration(self.position)));
        }
    }

    pub fn repeat_registration(&self, context: &mut Context, recipients: impl IntoIterator<Item = PeerId>) {
        if let Some(registration) = self.own.clone() {
            context.send_spaced(
                recipients,
                CeremonyMessage::Registration { position: self.position, registration },
                context.pace.get_spacing(),
            );
        }
    }

    pub fn find_registration(&self, owner: &PeerId) -> Option<&KeyRegistration> {
        self.find_verified(owner).map(VerifiedRegistration::get_registration)
    }

    /// Returns the verified and the unverified registration of `owner`, each with its position.
    pub fn list_registrations(&self, owner: &PeerId) -> Vec<(LogPosition, KeyRegistration)> {
        let verified =
            self.find_registration(owner).map(|registration| (self.position, registration.clone()));
        verified.into_iter().chain(self.inbox.get(owner).cloned()).collect()
    }

    pub fn find_verified(&self, owner: &PeerId) -> Option<&VerifiedRegistration> {
        self.verified.get(owner).map(|(registration, _)| registration)
    }

    pub fn handle_verified(
        &mut self,
        context: &mut Context,
        position: LogPosition,
        registrations: Vec<(PeerId, Option<VerifiedRegistration>)>,
    ) {
        if position != self.position {
            return;
        }
        self.is_verifying = false;
        for (owner, registration) in registrations {
            let Some(registration) = registration else {
                context.report_misbehavior(owner, Misbehavior::InvalidRegistration);
                continue;
            };
            let verified_at = self.verified.get(&owner).map_or(context.now, |(_, time)| *time);
            self.verified.insert(owner, (registration, verified_at));
        }
    }

    /// Verifies the registrations of the receivers of `plan`. Returns whether its Open is called for.
    pub fn poll_demand(&mut self, context: &mut Context, plan: &OpenPlan) -> bool {
        let (position, is_idle, receivers) = (self.position, !self.is_verifying, plan.receivers.clone());
        // A receiver may have copied this validator's transport key.
        if receivers.find_member(&context.own_keys).is_none()
            && receivers.find_index(&context.own_peer).is_some()
        {
            self.inbox.remove(&context.own_peer);
        }
        let is_due = |owner: &PeerId, (registered_for, _): &mut (LogPosition, _)| {
            is_idle && *registered_for == position && receivers.find_index(owner).is_some()
        };
        let attach_index = |(owner, (_, registration))| Some((receivers.find_index(&owner)?, registration));
        let batch: Vec<_> = self.inbox.extract_if(.., is_due).filter_map(attach_index).collect();
        if !batch.is_empty() {
            self.is_verifying = true;
            let (genesis_hash, mut rng) = (context.genesis.hash, context.get_rng().fork());
            context.spawn_job(JobQueue::Storage, move |_| {
                let owners: Vec<PeerId> = batch.iter().map(|(index, _)| receivers.get_peer(*index)).collect();
                let results = VerifiedRegistration::verify_registrations(
                    &genesis_hash,
                    position,
                    &receivers,
                    batch,
                    &mut rng,
                );
                Ok(CeremonyResult::RegistrationsVerified(position, owners.into_iter().zip(results).collect()))
            });
        }
        let requests =
            self.verified.iter().filter(|(_, (verified, _))| verified.get_registration().needs_share);
        plan.is_due(requests.filter_map(|(owner, _)| plan.receivers.find_index(owner)))
    }

    /// K1: meets `demand` with a durable key, which it sends to `members`. Until `q` of them have a key too, it
    /// invites them, and the joiners of `roster`, instead. A joiner's invitation only asks about existing keys.
    pub fn register_key(
        &mut self,
        context: &mut Context,
        signer: &mut Signer,
        members: &Committee,
        roster: Option<&Committee>,
        demand: KeyDemand,
    ) {
        let key = signer.get_keys().find_fresh_key(self.position);
        if key.is_some() {
            let is_member = members.find_member(&context.own_keys).is_some();
            let is_inviting = self.needs_key_holders && self.own.is_none() && demand != KeyDemand::None;
            self.key_holders.confirm_key(context, self.position, is_member, is_inviting);
        }
        let needs_share = demand == KeyDemand::Refresh;
        let interval = context.get_phase_window()
            + context.get_repeat_interval()
            + context.get_spaced_broadcast_duration();
        if self.own.as_ref().is_some_and(|own| own.needs_share >= needs_share) {
            // Nobody asks for a request that it has missed.
            if needs_share && context.poll_interval(Timer::Control, &mut self.repeat_at, interval) {
                self.repeat_registration(context, members.iterate_peers());
            }
            return;
        }
        if demand == KeyDemand::None {
            return;
        }
        let Some(key) = key else {
            return context.generate_secret(signer, SecretName::FreshKey(self.position));
        };
        self.invitations.insert(context.own_peer, self.position);
        let peers = members.iterate_peers().chain(roster.into_iter().flat_map(Committee::iterate_peers));
        if !self.needs_key_holders
            || self.has_correct_registrant(members)
            || self.key_holders.poll_quorum(context, self.position, members, peers, interval)
        {
            let genesis_hash = context.genesis.hash;
            self.own = Some(key.create_registration(&genesis_hash, needs_share, context.get_rng()));
            self.repeat_at = context.now + interval;
            self.repeat_registration(context, members.iterate_peers());
        }
    }

    /// K1: returns whether all receivers of `plan` have registered, or a quorum has for a window.
    pub fn poll_registrations(
        &mut self,
        context: &mut Context,
        downloader: &mut Downloader,
        plan: &OpenPlan,
        next_height: Height,
    ) -> bool {
        let missing: Vec<PeerId> =
            plan.receivers.iterate_peers().filter(|peer| !self.verified.contains_key(peer)).collect();
        let (arrived_count, missing_count) =
            (plan.receivers.get_members().len() - missing.len(), missing.len());
        let request = Request::Registration(self.position);
        let interval = context.get_repeat_interval().max(context.get_spaced_broadcast_duration() / 2);
        self.window.take_if(|(header, _)| *header != plan.header);
        let (_, window) = self.window.get_or_insert((plan.header, Window::default()));
        self.absent.clear();
        // Until the own registration, the invitations ask for the same.
        if self.own.is_some() || !self.needs_key_holders {
            if window.is_closed() {
                self.absent = missing;
            } else {
                let missing = MissingSenders { present: missing, absent: Vec::new() };
                self.overdue.require_messages(context, downloader, request, missing, interval);
            }
        }
        window.poll_close(
            context,
            &plan.receivers,
            next_height,
            arrived_count,
            missing_count,
            WindowLimits::for_registrations(plan.header.kind, compute_window(context, &plan.header)),
        )
    }

    /// Records that the Open with this `header` can be proposed.
    pub fn record_due_open(&mut self, header: OpenHeader, now: Timestamp) {
        self.due_at = self.due_at.filter(|(known, _)| *known == header).or(Some((header, now)));
    }

    pub fn get_due_open(&self) -> Option<(OpenHeader, Timestamp)> {
        self.due_at
    }

    /// K1: returns whether to check `open` now. One that omits a timely registration waits a window longer than a correct
    /// proposer does, and is never refused.
    pub fn poll_acceptance(
        &mut self,
        context: &mut Context,
        open: &Open,
        receivers: &Committee,
        next_height: Height,
    ) -> bool {
        let first_draft_at = *self.first_draft_at.get_or_insert(Timestamp::new(context, next_height));
        let (start, window) = (
            self.window.as_ref().and_then(|(_, window)| window.get_start()).unwrap_or(first_draft_at),
            compute_window(context, &open.header),
        );
        let is_omitted = |(owner, key): (PeerId, &ReceiverKey)| {
            matches!(key, ReceiverKey::Unregistered(_))
                && self.verified.get(&owner).is_some_and(|(_, time)| *time <= start.time + window / 2)
        };
        !receivers.iterate_peers().zip(&open.keys).any(is_omitted)
            || (start.poll_elapsed(context, next_height, window + context.get_phase_window())
                && self.due_at.is_none_or(|(_, time)| {
                    time.poll_elapsed(context, next_height, context.get_phase_window())
                }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ceremony::reconfiguration::{SharingAge, poll_open_plan};
    use crate::test_support::{Fixture, MemoryStore, create_fake_registration, create_position};

    #[test]
    fn correct_registrant_needs_more_than_f_members_at_the_current_position() {
        let (fixture, mut registry) = (Fixture::new(7), Registry::default());
        let [current, later] = [0, 1].map(|index| create_position(0, index));
        let results = [(0, current), (1, current), (2, later), (3, current)].map(|(index, position)| {
            registry.handle_registration(fixture.get_peer(index), position, create_fake_registration(false));
            registry.has_correct_registrant(&fixture.genesis.committee)
        });
        assert_eq!(results, [false, false, false, true]);
    }

    #[test]
    fn delays_but_never_refuses_an_open_that_omits_a_registration() {
        let (fixture, mut registry) = (Fixture::new(4), Registry::default());
        let mut context = fixture.create_context(0);
        let log = fixture.create_log(&context, &MemoryStore::default());
        let (plan, window) = (
            poll_open_plan(&mut context, &log, Height(70), SharingAge::Current, Duration::ZERO).unwrap(),
            context.get_phase_window(),
        );
        let registration = create_fake_registration(false);
        let registrations = (0..3).map(|index| {
            (
                fixture.get_peer(index),
                Some(VerifiedRegistration::new_unchecked(
                    fixture.keys[usize::from(index)].derive_public_keys(),
                    LogPosition::default(),
                    registration.clone(),
                )),
            )
        });
        registry.handle_verified(&mut context, LogPosition::default(), registrations.collect());
        let create_open = |omitted: usize| {
            let mut keys =
                vec![ReceiverKey::Fresh(KeyRegistration { needs_share: true, ..registration.clone() }); 4];
            keys[omitted] = ReceiverKey::Unregistered(None);
            Open { header: plan.header, keys }
        };
        let verdicts = [0, 1, 2].map(|window_count| {
            context.now = window * window_count;
            let is_ready =
                registry.poll_registrations(&mut context, &mut Downloader::default(), &plan, Height(70));
            let is_accepted = |omitted| {
                registry.poll_acceptance(&mut context, &create_open(omitted), &plan.receivers, Height(70))
            };
            (is_ready, [3, 2].map(is_accepted))
        });
        assert_eq!(verdicts, [(false, [true, false]), (true, [true, false]), (true, [true, true])]);
    }
}
