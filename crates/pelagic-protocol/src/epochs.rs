//! The committees in use, the rosters that the chain supplies, and the peers that the transport admits.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use crate::bytes::{Bytes, Hash, PeerId};
use crate::committee::Committee;
use crate::io::{Effect, RosterError};
use crate::job::JobQueue;
use crate::object::Object;
use crate::record::Record;
use crate::report::CeremonyKind;
use crate::store::Store;
use crate::validator::Validator;

/// The committee of one control log.
pub(crate) struct Epoch {
    pub committee: Arc<Committee>,
    pub own_index: Option<u16>,
    /// The activated sharings that no final height has superseded, oldest first.
    pub sharings: Vec<Hash>,
    /// Members that have sent this collector an invalid signature.
    pub quarantined: BTreeSet<u16>,
    are_keys_prepared: bool,
}

impl Validator {
    /// Accepts the chain's committee for `epoch`. It may be replaced until the handoff opens.
    pub fn submit_roster(
        &mut self,
        now: Duration,
        epoch: u64,
        roster: Arc<Committee>,
    ) -> Result<(), RosterError> {
        self.now = now;
        // Log `epoch` is kept by the preceding committee, and log `epoch + 1` by this one.
        let fixed = if epoch == 0 {
            Some(Some(self.genesis.committee.get_root()))
        } else if epoch < self.control.log {
            Some(self.get_committee(epoch + 1).map(|committee| committee.get_root()))
        } else {
            self.control
                .get_handoff()
                .filter(|_| epoch == self.control.log)
                .map(|handoff| Some(handoff.receivers))
        };
        if let Some(root) = fixed {
            return if root == Some(roster.get_root()) {
                Ok(())
            } else {
                Err(RosterError::AlreadyFixed { epoch })
            };
        }
        if epoch > self.control.log.max(1) {
            return Err(RosterError::PredecessorUnknown { epoch });
        }
        self.get_current_epoch().committee.check_successor(&roster)?;
        if self.roster.as_ref().is_none_or(|(previous_epoch, previous)| {
            (*previous_epoch, previous.get_root()) != (epoch, roster.get_root())
        }) {
            self.store_object(Object::Committee(roster.clone()));
            self.roster = Some((epoch, roster));
            self.schedule_control(Duration::ZERO);
        }
        Ok(())
    }

    /// Returns the chain's roster for the epoch that the current log seals.
    pub(crate) fn get_supplied_roster(&self) -> Option<&Arc<Committee>> {
        self.roster.as_ref().filter(|(epoch, _)| *epoch == self.control.log).map(|(_, roster)| roster)
    }

    pub(crate) fn get_current_epoch(&self) -> &Epoch {
        &self.epochs[&self.control.log]
    }

    pub(crate) fn get_committee(&self, log: u64) -> Option<Arc<Committee>> {
        self.epochs.get(&log).map(|epoch| epoch.committee.clone())
    }

    /// Returns the committee `root` if an epoch, the newest Open entry or the genesis holds it.
    pub(crate) fn find_committee(&self, root: Hash) -> Option<Arc<Committee>> {
        let committees = self.epochs.values().map(|epoch| &epoch.committee);
        let mut known = committees.chain(&self.control.receivers).chain([&self.genesis.committee]);
        known.find(|committee| committee.get_root() == root).cloned()
    }

    pub(crate) fn find_member_index(&self, log: u64, peer: &PeerId) -> Option<u16> {
        self.epochs.get(&log)?.committee.find_index(peer)
    }

    /// Returns the log of the committee that certifies the next height, or else the newest known.
    pub(crate) fn get_sitting_log(&self) -> u64 {
        Some(self.genesis.schedule.compute_log(self.heights.final_height + 1))
            .filter(|log| self.epochs.contains_key(log))
            .unwrap_or(self.control.log)
    }

    /// Returns whether this validator has recovered and belongs to the committee of `log`.
    pub(crate) fn can_sign(&self, log: u64) -> bool {
        self.recovery.is_recovered && self.epochs.get(&log).is_some_and(|epoch| epoch.own_index.is_some())
    }

    pub(crate) fn is_sharing_live(&self, root: &Hash) -> bool {
        self.epochs.values().any(|epoch| epoch.sharings.contains(root))
    }

    /// Returns everyone who follows the chain as a member or joiner.
    pub(crate) fn list_audience(&self) -> Vec<PeerId> {
        self.admitted.keys().copied().collect()
    }

    pub(crate) fn insert_epoch(&mut self, log: u64, committee: Arc<Committee>, sharing: Hash) {
        let own_index = committee.find_index(&self.own_peer);
        if own_index.is_some() && !std::mem::replace(&mut self.has_been_member, true) {
            self.outbox.append_record(&Record::Membership);
        }
        let offenders = self
            .epochs
            .values()
            .flat_map(|epoch| epoch.quarantined.iter().map(|index| epoch.committee.get_peer(*index)));
        let quarantined = offenders.filter_map(|peer| committee.find_index(&peer)).collect();
        let sharings = if sharing == Hash::ZERO { Vec::new() } else { vec![sharing] };
        self.epochs
            .insert(log, Epoch { committee, own_index, sharings, quarantined, are_keys_prepared: false });
    }

    /// Decodes the vote keys of restored committees off the protocol thread, ahead of their first vote quorum.
    fn prepare_vote_keys(&mut self) {
        let sitting_log = self.get_sitting_log();
        while let Some((_, epoch)) =
            self.epochs.range_mut(sitting_log..).find(|(_, epoch)| !epoch.are_keys_prepared)
        {
            epoch.are_keys_prepared = true;
            let committee = epoch.committee.clone();
            let task = move |_: &dyn Store| {
                committee.get_vote_keys();
                Ok(())
            };
            self.spawn_job(JobQueue::Arithmetic, task, |_, ()| {});
        }
    }

    /// Retires the sharings and committees that the final heights have superseded, and updates the admitted peers.
    pub(crate) fn advance_epochs(&mut self) {
        // A higher height can be final under an older sharing than a lower one.
        for certificate in self.heights.iterate_recent().chain(&self.heights.highest_final) {
            let (final_log, root) = (certificate.body.epoch + 1, Bytes(certificate.body.transcript_root));
            for (log, epoch) in self.epochs.range_mut(..=final_log) {
                let superseded_count = if *log < final_log {
                    Some(epoch.sharings.len())
                } else {
                    epoch.sharings.iter().position(|other| *other == root)
                };
                epoch.sharings.drain(..superseded_count.unwrap_or(0));
            }
        }
        let oldest_log = self.genesis.schedule.compute_log(self.heights.final_height).min(self.control.log);
        // The preceding committee stays, to verify its term proofs.
        self.epochs.retain(|log, _| log + 1 >= oldest_log);
        self.prepare_vote_keys();
        let receivers = self.control.receivers.iter().filter(|_| {
            self.control.get_handoff().is_some_and(|handoff| handoff.kind == CeremonyKind::Handoff)
        });
        let sitting = self.epochs.range(oldest_log..).map(|(_, epoch)| &epoch.committee);
        let committees: Vec<&Arc<Committee>> =
            sitting.chain(self.get_supplied_roster()).chain(receivers).collect();
        let mut roots: Vec<Hash> = committees.iter().map(|committee| committee.get_root()).collect();
        roots.dedup();
        if roots != self.admitted_roots {
            let members = || committees.iter().flat_map(|committee| committee.get_members());
            let addresses: BTreeMap<PeerId, String> =
                members().map(|member| (member.transport_key, member.address.clone())).collect();
            self.admitted = committees
                .iter()
                .flat_map(|committee| {
                    committee.iterate_peers().zip(committee.get_authentication_keys().iter().copied())
                })
                .collect();
            self.admitted_roots = roots;
            self.outbox.push_effect(Effect::SetPeers(
                addresses.into_iter().filter(|(peer, _)| *peer != self.own_peer).collect(),
            ));
            self.registry.retain_owners(&self.admitted);
            self.ceremonies.retain_senders(&self.admitted);
        }
    }
}
