//! Gathers the facts from which [`pelagic_safety::readiness`] decides S15, and tells the peers the result.

use std::collections::BTreeMap;

use pelagic_safety::readiness::{
    ArchiveCustody, KeyFacts, LogFacts, ReadinessFacts, RunningCeremony, Settlement, SettlementFacts,
    StorageFacts,
};
use pelagic_types::identifiers::{ControlLogId, PeerId};
use pelagic_types::message::{FeedState, Inventory, PeerStatus};
use pelagic_types::report::{State, UnreadyReason};
use pelagic_types::sharing_with_open::SharingWithOpen;

use super::margin::compute_archive_margin;
use crate::ceremony::dkg::Ceremonies;
use crate::ceremony::reconfiguration::{ControlLog, is_registration_scheduled, list_entry_candidates};
use crate::context::Context;
use crate::replica::{ControlState, Replica};
use crate::sync::Peers;

/// The components that readiness depends on.
pub(super) struct ReadinessView<'a> {
    pub context: &'a Context,
    pub replica: &'a Replica,
    pub ceremonies: &'a Ceremonies,
    pub peers: &'a Peers,
    pub state: State,
    pub disk_stall: Option<UnreadyReason>,
    pub has_intact_blobs: bool,
    pub feed: FeedState,
}

#[derive(Default)]
pub(super) struct Readiness {
    settlement: Settlement,
    archive_custody: ArchiveCustody,
    /// The log for which each peer's roster lists this validator, by its newest answer.
    roster_logs: BTreeMap<PeerId, Option<ControlLogId>>,
    /// Whether the last [`Self::update_claim`] found [`UnreadyReason::UnsyncedHistory`].
    awaits_sync: bool,
    /// The inventory at the last [`Self::update_claim`].
    claim: Inventory,
}

impl Readiness {
    /// `claim` is the inventory at the start, which each peer gets when it connects.
    pub fn new(claim: Inventory) -> Self {
        Self { claim, ..Self::default() }
    }

    /// Records the `status` with which the admitted `peer` has answered a poll of this process.
    pub fn record_answer(&mut self, peer: PeerId, status: &PeerStatus) {
        self.settlement.record_answer(peer, status);
        self.roster_logs.insert(peer, status.is_in_roster.then_some(status.log_position.log));
    }

    /// Returns whether only answers from more members, or a decision, can settle the head of the log.
    pub fn needs_answers(&self, replica: &Replica) -> bool {
        !self.has_settled_head() && replica.get_signer().can_sign()
    }

    /// Returns whether every log position at which an earlier process may have voted is decided.
    pub fn has_settled_head(&self) -> bool {
        self.settlement.get_phase().get_head().is_some()
    }

    /// Returns whether the end of a journal write may change the claim.
    pub fn awaits_sync(&self) -> bool {
        self.awaits_sync
    }

    /// Notes which of the earlier processes' instances have ended, and then syncs their outcomes.
    pub fn follow_progress(&mut self, context: &Context, replica: &mut Replica) {
        if !replica.get_signer().can_sign() {
            return;
        }
        if self.roster_logs.len() > context.admitted_peers.len() {
            let is_admitted = |peer: &PeerId| context.admitted_peers.binary_search(peer).is_ok();
            self.roster_logs.retain(|peer, _| is_admitted(peer));
            self.settlement.retain_answers(is_admitted);
        }
        let (log, recovered_height) = (replica.get_log(), replica.get_signer().get_recovered_height());
        let was_carry_over_due = !self.has_settled_head()
            && !list_entry_candidates(log, replica.get_schedule(), recovered_height + 1, false).is_empty();
        self.settlement.advance_phase(&SettlementFacts {
            epochs: log.get_epochs(),
            next_log: replica.get_ledger().compute_next_log(),
            final_height: replica.get_ledger().get_final_height(),
            recovered_height,
            was_carry_over_due,
            pipeline_depth: context.height_limits.pipeline_depth,
            window_size: context.height_limits.window_size,
        });
        let ControlState { signer, ledger, .. } = replica.borrow_control_state();
        if self.settlement.get_phase().has_settled_locks() && ledger.count_missing_recent() == 0 {
            signer.sync_complete_history(ledger);
        }
    }

    /// Notes whether this validator holds the archive, or a quorum of the others claims it.
    pub fn observe_archive(&mut self, context: &Context, replica: &Replica, peers: &Peers) {
        if replica.get_signer().can_sign() {
            let has_quorum_of_claims = || compute_archive_margin(context, replica, peers) >= 0;
            self.archive_custody =
                self.archive_custody.advance_custody(holds_archive(replica), has_quorum_of_claims);
        }
    }

    pub fn collect_facts(&self, view: &ReadinessView) -> ReadinessFacts {
        ReadinessFacts {
            state: view.state,
            phase: self.settlement.get_phase(),
            is_member: view.replica.get_log().get_current_epoch().own_index.is_some(),
            feed: view.feed,
            log: self.collect_log_facts(view),
            keys: self.collect_key_facts(view),
            storage: collect_storage_facts(view, self.archive_custody),
        }
    }

    fn collect_log_facts(&self, ReadinessView { context, replica, .. }: &ReadinessView) -> LogFacts {
        let log = replica.get_log();
        LogFacts {
            head: log.get_head(),
            is_outdated: replica.is_log_outdated() || log.get_current_epoch().lacks_final_sharing(),
            running: log.get_running().map(|running| RunningCeremony {
                position: running.open.header.ceremony,
                kind: running.open.header.kind,
                is_receiver: running.receivers.find_member(&context.own_keys).is_some(),
            }),
            has_unread_roster: context.pending_roster_epochs.contains(&log.get_head().log.0)
                && log.get_roster().is_none(),
            was_registration_scheduled: self.was_registration_scheduled(replica),
        }
    }

    fn collect_key_facts(&self, ReadinessView { context, replica, .. }: &ReadinessView) -> KeyFacts {
        let (signer, log) = (replica.get_signer(), replica.get_log());
        let keys = signer.get_keys();
        let missing_share = log.iterate_epochs().find(|(_, epoch)| {
            epoch.own_index.is_some() && !epoch.get_live_sharings().iter().all(|root| keys.has_share(root))
        });
        let lacks_ceremony_key = log.get_running().is_some_and(|running| {
            running.receivers.find_member(&context.own_keys).is_some_and(|index| {
                let named_key = running.open.keys[usize::from(index)].get_encryption_key();
                named_key.and_then(|key| keys.find_receiver_key(running.open.header.ceremony, &key)).is_none()
            })
        });
        KeyFacts {
            has_any_share: !keys.list_sharings().is_empty(),
            missing_share_epoch: missing_share.and_then(|(id, _)| id.get_epoch()),
            lacks_ceremony_key,
            lacks_floor: keys.find_floor().is_none(),
            lacks_registered_key: signer.has_lost_registration(log.get_head()),
        }
    }

    /// See [`LogFacts::was_registration_scheduled`].
    fn was_registration_scheduled(&self, replica: &Replica) -> bool {
        let (log, next_height) = (replica.get_log(), replica.get_signer().get_recovered_height() + 1);
        let root = log.get_current_epoch().get_newest_sharing();
        let is_carried =
            SharingWithOpen::load_from(root, |id| replica.get_objects().find_by_id(&id).cloned())
                .is_none_or(|sharing| sharing.is_carried_into(log.get_head().log));
        is_registration_scheduled(log, replica.get_schedule(), next_height, is_carried)
    }

    /// Returns whether the next roster lists this validator. A lost disk also loses the roster, so those of `f + 1` members
    /// count until the chain node supplies it again.
    pub fn is_in_roster(&self, context: &Context, log: &ControlLog) -> bool {
        if let Some(roster) = log.get_roster() {
            return roster.find_member(&context.own_keys).is_some();
        }
        let (committee, listed_log) = (&log.get_current_epoch().committee, Some(log.get_head().log));
        let peers = self.roster_logs.iter().filter(|(_, roster_log)| **roster_log == listed_log);
        peers.filter(|(peer, _)| committee.find_index(peer).is_some()).count() >= committee.get_weak_quorum()
    }

    /// Makes the inventory state the readiness that follows from `facts`, and tells the peers of a change or a new share.
    pub fn update_claim(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        peers: &Peers,
        facts: &ReadinessFacts,
    ) {
        let signer = replica.get_signer_mut();
        let reasons = signer.update_readiness(facts);
        self.awaits_sync = reasons.contains(&UnreadyReason::UnsyncedHistory);
        let previous = std::mem::replace(&mut self.claim, signer.build_inventory());
        // Every member lacks a share after each Activate, which its earlier claim already shows.
        let is_implied = matches!(reasons.first(), Some(UnreadyReason::MissingShare { .. }));
        if (self.claim.is_ready != previous.is_ready && !is_implied)
            || self.claim.feed != previous.feed
            // The step at the end of each epoch reaches the peers with the next share.
            || !(previous.stored_epoch_count..=previous.stored_epoch_count + 1).contains(&self.claim.stored_epoch_count)
            || self.claim.sharings.iter().any(|root| !previous.sharings.contains(root))
        {
            context.announce_inventory(signer, |peer| peers.has_had_session(peer));
        }
    }
}

/// Returns whether the synced history has every height of the archive.
fn holds_archive(replica: &Replica) -> bool {
    let (ledger, synced_count) = (replica.get_ledger(), replica.get_signer().get_stored_epoch_count());
    synced_count.min(ledger.count_complete_epochs()) >= ledger.count_archive_epochs()
}

fn collect_storage_facts(view: &ReadinessView, custody: ArchiveCustody) -> StorageFacts {
    let is_delegated = custody == ArchiveCustody::Delegated;
    let ReadinessView { replica, ceremonies, peers, .. } = view;
    let (signer, ledger, log) = (replica.get_signer(), replica.get_ledger(), replica.get_log());
    StorageFacts {
        stall: view.disk_stall,
        lacks_heights: ledger.count_missing_recent() > 0
            || (ledger.get_highest_missing().is_some() && !is_delegated),
        has_synced_history: signer.has_synced_complete_history(ledger)
            && (is_delegated || holds_archive(replica)),
        has_intact_blobs: view.has_intact_blobs,
        lacks_bundles: !ceremonies.has_restored_bundles(signer, log, peers),
    }
}
