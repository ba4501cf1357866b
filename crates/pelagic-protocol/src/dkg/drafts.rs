//! Builds and checks drafts of an Open, and passes those of an Activate to the session.

use super::registry::Registry;
use super::session::Session;
use crate::context::Context;
use crate::reconfiguration::{DraftChecker, OpenPlan, Preparation};
use crate::safety::{CheckedEntry, OpenInputs};
use crate::sync::Downloader;
use crate::types::entry::{Draft, Open, ReceiverKey};
use crate::types::identifiers::PeerId;
use crate::types::identity::PublicIdentity;

/// The state from which drafts for the head follow.
pub(super) struct Drafts<'a> {
    /// The header of the valid Open, with what it names.
    pub opening: Option<(&'a OpenPlan, OpenInputs)>,
    pub registry: &'a mut Registry,
    /// The session of the running ceremony.
    pub session: Option<&'a mut Session>,
}

impl Drafts<'_> {
    /// Returns the Open with every verified registration.
    pub fn build_open(&self) -> Option<Draft> {
        let (plan, inputs) = self.opening.as_ref()?;
        let choose_key =
            |member: &PublicIdentity| match self.registry.find_registration(&member.transport_key) {
                Some(registration) => ReceiverKey::Fresh(registration.clone()),
                None => inputs.find_inherited_key(member),
            };
        let keys = inputs.receivers.get_members().iter().map(choose_key).collect();
        Some(Draft::Open(Open { header: plan.header, keys }))
    }

    fn prepare_open_check(&mut self, context: &mut Context, inputs: OpenInputs, open: &Open) -> Preparation {
        if !self.registry.poll_acceptance(context, open, &inputs.receivers) {
            return Preparation::Waiting(0);
        }
        if !self.opening.as_ref().is_some_and(|(plan, _)| plan.is_due(open.iterate_requesters())) {
            return Preparation::Ready(Box::new(|_| Ok(None)));
        }
        let known: Vec<_> = inputs
            .receivers
            .iterate_peers()
            .map(|peer| self.registry.find_verified(&peer).cloned())
            .collect();
        let (open, genesis_hash, mut rng) = (open.clone(), context.genesis.hash, context.rng.fork());
        Preparation::Ready(Box::new(move |store| {
            CheckedEntry::check_open(store, &genesis_hash, open, &inputs, &known, &mut rng)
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
        downloader: &mut Downloader,
        draft: &Draft,
        holder: Option<PeerId>,
    ) -> Preparation {
        match (draft, self.opening.as_ref().map(|(_, inputs)| inputs.clone()), &mut self.session) {
            (Draft::Open(open), Some(inputs), _) => self.prepare_open_check(context, inputs, open),
            (Draft::Activate { dealings, complaints }, _, Some(session)) => {
                session.prepare_check(context, downloader, (dealings, complaints), holder)
            }
            _ => unreachable!("`draft` is expected"),
        }
    }
}
