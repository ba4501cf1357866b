//! Builds and checks drafts of an Open, and passes those of an Activate to the session.

use pelagic_dkg::Ceremony;

use super::registry::{Registry, verify_registrations};
use super::session::Session;
use crate::context::Context;
use crate::job::CheckedEntry;
use crate::reconfiguration::{DraftChecker, OpenPlan, Preparation};
use crate::sync::Fetcher;
use crate::types::committee::Committee;
use crate::types::entry::{Draft, Entry, Open, ReceiverKey};
use crate::types::identifiers::PeerId;
use crate::types::identity::PublicIdentity;
use crate::types::object::EncodedObject;
use crate::types::report::CeremonyKind;
use crate::types::sharing_with_open::SharingWithOpen;

/// The state from which drafts for the head follow.
pub(super) struct Drafts<'a> {
    pub dealers: &'a Committee,
    /// The valid Open, with its source sharing unless it is the genesis.
    pub opening: Option<(&'a OpenPlan, Option<SharingWithOpen>)>,
    pub registry: &'a mut Registry,
    /// The session of the running ceremony.
    pub session: Option<&'a mut Session>,
}

impl Drafts<'_> {
    /// Returns the Open with every verified registration.
    pub fn build_open(&self) -> Option<Draft> {
        let (plan, _) = self.opening.as_ref()?;
        let choose_key =
            |member: &PublicIdentity| match self.registry.find_registration(&member.transport_key) {
                Some(registration) => ReceiverKey::Fresh(registration.clone()),
                None => self.find_inherited_key(member),
            };
        let keys = plan.receivers.get_members().iter().map(choose_key).collect();
        Some(Draft::Open(Open { header: plan.header, keys }))
    }

    /// Returns the key of a receiver that has not registered: its own in the source sharing, or a joiner's initial one.
    fn find_inherited_key(&self, member: &PublicIdentity) -> ReceiverKey {
        let source = self.opening.as_ref().and_then(|(_, source)| source.as_ref());
        ReceiverKey::Inherited(match source.zip(self.dealers.find_member(&member.get_keys())) {
            Some((source, index)) => source.find_encryption_key(index),
            None => member.initial_key.map(|key| key.get_encryption_key()),
        })
    }

    fn prepare_open_check(&mut self, context: &mut Context, plan: &OpenPlan, open: &Open) -> Preparation {
        let receivers = plan.receivers.clone();
        if !self.registry.poll_acceptance(context, open, &receivers) {
            return Preparation::Waiting(0);
        }
        let (mut fresh, mut has_valid_keys) = (Vec::new(), open.keys.len() == receivers.get_members().len());
        for ((index, member), key) in (0..).zip(receivers.get_members()).zip(&open.keys) {
            match key {
                ReceiverKey::Fresh(registration) => fresh.push((index, registration.clone())),
                ReceiverKey::Inherited(_) => has_valid_keys &= *key == self.find_inherited_key(member),
            }
        }
        let is_requested = open.header.kind != CeremonyKind::Refresh
            || fresh.iter().any(|(_, registration)| registration.needs_share);
        let is_well_formed = has_valid_keys && is_requested && fresh.len() >= receivers.get_quorum();
        fresh.retain(|(index, registration)| {
            self.registry.find_registration(&receivers.get_peer(*index)) != Some(registration)
        });
        let (open, genesis_hash, mut rng) = (open.clone(), context.genesis.hash, context.rng.fork());
        let identity_table = plan.identity_table.clone();
        let dealer_keys = self.dealers.get_authentication_keys().to_vec();
        Preparation::Ready(Box::new(move |store| {
            let is_valid = is_well_formed
                && !verify_registrations(&genesis_hash, open.header.ceremony, &receivers, &fresh, &mut rng)
                    .contains(&false)
                && Ceremony::new([0; 32], dealer_keys, &open.list_encryption_keys(), None).is_ok();
            if !is_valid {
                return Ok(None);
            }
            EncodedObject::from_committee(&receivers).write_to(store)?;
            EncodedObject::from_identity_table(&identity_table).write_to(store)?;
            CheckedEntry::store_entry(store, &Entry::Open(open)).map(Some)
        }))
    }
}

impl DraftChecker for Drafts<'_> {
    fn is_expected(&self, draft: &Draft) -> bool {
        match draft {
            Draft::Open(open) => self.opening.as_ref().is_some_and(|(plan, _)| plan.header == open.header),
            Draft::Activate { .. } => self.session.is_some(),
        }
    }

    fn prepare_check(
        &mut self,
        context: &mut Context,
        fetcher: &mut Fetcher,
        draft: &Draft,
        holder: Option<PeerId>,
    ) -> Preparation {
        match (draft, self.opening.as_ref().map(|(plan, _)| *plan), &mut self.session) {
            (Draft::Open(open), Some(plan), _) => self.prepare_open_check(context, plan, open),
            (Draft::Activate { dealings, complaints }, _, Some(session)) => {
                session.prepare_check(context, fetcher, (dealings, complaints), holder)
            }
            _ => unreachable!("`draft` is expected"),
        }
    }
}
