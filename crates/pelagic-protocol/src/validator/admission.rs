//! Keeps the admitted peers equal to the members of the committees in use.

use std::sync::Arc;

use pelagic_types::bytes::Hash;
use pelagic_types::committee::{Committee, collect_addresses};

use crate::ceremony::reconfiguration::ControlLog;
use crate::context::RootContext;
use crate::io::Effect;
use crate::job::JobQueue;
use crate::sync::Peers;

#[derive(Default)]
pub(super) struct Admission {
    /// The committees whose members are admitted.
    admitted_roots: Vec<Hash>,
}

impl Admission {
    /// Admits the members of the committees in use, and decodes their vote keys off the protocol thread.
    pub fn admit_peers(&mut self, context: &mut RootContext, log: &ControlLog, peers: &mut Peers) {
        let mut roots: Vec<Hash> = log.iterate_committees().map(|committee| committee.get_root()).collect();
        roots.dedup();
        if roots == self.admitted_roots {
            return;
        }
        self.admitted_roots = roots;
        let mut addresses = collect_addresses(log.iterate_committees().map(Arc::as_ref));
        if let Some(address) = addresses.remove(&context.own_peer) {
            context.push_effect(Effect::SetOwnAddress(address));
        }
        context.get_environment_mut().set_admitted_peers(addresses.keys().copied().collect());
        peers.set_admitted(&context.admitted_peers);
        context.push_effect(Effect::SetPeers(addresses.into_iter().collect()));
        let committees: Vec<Arc<Committee>> = log.iterate_committees().cloned().collect();
        context.spawn_job(JobQueue::Arithmetic, move |_| {
            committees.iter().for_each(|committee| _ = committee.get_vote_keys());
            committees.iter().for_each(|committee| _ = committee.get_authentication_keys());
            Ok(())
        });
    }
}
