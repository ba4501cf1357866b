//! The invariants. [`Checker`] routes what the nodes do to one checker per subject.

mod certificates;
mod control_log;
mod costs;
mod durability;
mod endorsements;
mod events;
mod journal;
mod manifests;
mod publications;
mod restarts;
mod secrets;
mod shadow;
mod signatures;
mod timing;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use certificates::Ledger;
pub(crate) use control_log::ControlLog;
use costs::Costs;
use durability::Durability;
use endorsements::Endorsements;
use events::check_event;
use manifests::Manifests;
use pelagic_protocol::types::identifiers::{ControlLogId, InstanceId};
use pelagic_protocol::types::message::{AgreementMessage, Message, Outcome, Subject};
use pelagic_protocol::types::record::Record;
use pelagic_protocol::{Block, Committee, Effect, Event, Genesis, JournalWrite, Lane, State};
use publications::Publications;
use restarts::Restarts;
use secrets::Secrets;
use signatures::Signatures;
use timing::Timing;

use crate::Envelope;
use crate::cluster::{Cluster, trace};
use crate::disk::Change;

/// Shadows cost the square of the committee size, so a larger committee has them at evenly spaced indices.
const MAX_SHADOWED_MEMBER_COUNT: usize = 5;

pub(crate) struct Checker {
    log: ControlLog,
    ledger: Ledger,
    durability: Durability,
    publications: Publications,
    signatures: Signatures,
    /// The records of each node's last journal write, and whether that is a replacement.
    unconfirmed_writes: BTreeMap<usize, (Vec<Record>, bool)>,
    endorsements: Endorsements,
    manifests: Manifests,
    secrets: Secrets,
    restarts: Restarts,
    timing: Timing,
    costs: Costs,
}

impl Checker {
    pub fn new(genesis: &Genesis, seed: u64) -> Self {
        Self {
            log: ControlLog::new(genesis),
            ledger: Ledger::default(),
            durability: Durability::default(),
            publications: Publications::default(),
            signatures: Signatures::default(),
            unconfirmed_writes: BTreeMap::new(),
            endorsements: Endorsements::default(),
            manifests: Manifests::default(),
            secrets: Secrets::default(),
            restarts: Restarts::new(seed),
            timing: Timing::default(),
            costs: Costs::default(),
        }
    }

    pub fn get_log(&self) -> &ControlLog {
        &self.log
    }

    pub fn get_ledger(&self) -> &Ledger {
        &self.ledger
    }

    pub fn take_latencies(&mut self) -> Vec<Duration> {
        self.timing.take_latencies()
    }

    pub fn record_block(&mut self, block: Block) {
        self.ledger.record_block(block);
    }

    pub fn record_roster(&mut self, cluster: Cluster<'_>, epoch: u64, roster: &Arc<Committee>) {
        let peers: Vec<_> = roster.get_members().iter().map(|member| member.transport_key).collect();
        let indices = cluster.nodes.find_indices(&peers);
        indices.iter().for_each(|index| self.durability.record_listing(*index));
        self.costs.record_roster(peers.len());
        if self.log.register_roster(epoch, roster) {
            trace!(cluster, "a roster of epoch {epoch} is {indices:?}");
        }
    }

    pub fn record_clock_jump(&mut self, index: usize, duration: Duration) {
        self.costs.record_clock_jump(index, duration);
    }

    pub fn record_start(&mut self, index: usize) {
        self.publications.record_start(index);
        self.durability.record_start(index);
        self.signatures.record_start(index);
        self.costs.record_start(index);
    }

    /// Replaces the checker's copy of the journal of node `index` by what its new disk holds.
    pub fn record_disk_loss(&mut self, cluster: Cluster<'_>, index: usize) {
        if !cluster.is_permanently_faulty(index) {
            let decode_record = |record: &Vec<u8>| borsh::from_slice(record).expect("journal records decode");
            let records: Vec<Record> =
                cluster.nodes[index].read_journal().iter().map(decode_record).collect();
            self.signatures.reset_journal(index, &records);
        }
    }

    /// Checks P4 and P7 after a node has become correct again.
    pub fn check_disk_recovery(&mut self, cluster: Cluster<'_>) {
        self.check_history(cluster);
        self.secrets.check_shares(cluster, &self.log, None);
    }

    /// Takes in a message that a test sends in the name of a node. That node is not charged for a request.
    pub fn record_injection(&mut self, cluster: Cluster<'_>, envelope: &Envelope) {
        if let Ok(message) = Message::decode(&envelope.payload)
            && !matches!(message, Message::Request(_))
        {
            self.costs.check_message(cluster, &self.log, envelope.sender, &[envelope.recipient], &message);
            self.signatures.record_quorums(&message);
        }
    }

    /// Checks an `effect` of node `index` before its execution.
    pub fn check_effect(&mut self, cluster: Cluster<'_>, index: usize, effect: &Effect) {
        self.costs.check_effect(cluster, index, effect);
        match effect {
            Effect::Send { recipients, lane, payload } => {
                self.check_message(cluster, index, &cluster.nodes.find_indices(recipients), *lane, payload);
            }
            Effect::StoreHistory(certificates) => {
                for certificate in certificates {
                    let is_valid = self.check_certificate(cluster, &certificate.encode());
                    assert!(is_valid, "P1: node {index} stored an invalid certificate");
                }
            }
            Effect::PublishHeight(height) if !cluster.nodes[index].is_dishonest() => {
                self.publications.check_height(cluster, index, *height);
                self.timing.check_latency(cluster, &self.log, index, *height);
            }
            Effect::CaughtUp if !cluster.nodes[index].is_dishonest() => {
                self.publications.check_catch_up(cluster, index);
            }
            Effect::SaveAnchor(anchor) => {
                self.log.check_group_key(anchor.get_group_public_key().to_bytes(), cluster.genesis);
            }
            Effect::Report(Event::Recovered) => {
                self.signatures.record_recovery(index);
                self.durability.record_recovery(cluster, index);
            }
            Effect::WriteJournal(write) => self.durability.check_write(index, write),
            Effect::Report(event) => check_event(cluster, &self.log, index, event),
            _ => {}
        }
    }

    /// Checks a `write` that has become durable on node `index`.
    pub fn check_journal_write(&mut self, cluster: Cluster<'_>, index: usize, write: &JournalWrite) {
        if write.replace {
            cluster.increment_counter("journal_compactions");
        }
        if cluster.is_permanently_faulty(index) {
            return;
        }
        let decode_record = |record: &Vec<u8>| borsh::from_slice(record).expect("journal records decode");
        let records: Vec<Record> = write.records.iter().map(decode_record).collect();
        self.settle_last_write(cluster, index, false);
        self.unconfirmed_writes.insert(index, (records, write.replace));
        if write.replace {
            self.check_history(cluster);
            self.secrets.check_shares(cluster, &self.log, None);
        }
    }

    /// Checks the last journal write of node `index`, which is now confirmed, unless it `is_lost`. S5 counts no other.
    pub fn settle_last_write(&mut self, cluster: Cluster<'_>, index: usize, is_lost: bool) {
        let Some((records, replace)) = self.unconfirmed_writes.remove(&index).filter(|_| !is_lost) else {
            return;
        };
        let has_dropped_instance = self.signatures.check_write(cluster, &self.log, index, &records, replace);
        self.check_decisions(cluster);
        if has_dropped_instance && !cluster.nodes[index].is_faulty() {
            self.check_restart(cluster, index);
        }
    }

    /// Checks what the jobs of node `index` have written since the last call.
    pub fn check_disk_changes(&mut self, cluster: Cluster<'_>, index: usize) {
        let changes = cluster.nodes[index].disk.take_changes();
        for change in &changes {
            trace!(cluster, "node {index}: {change:?}");
            if let Change::BlobWritten(name) = change {
                self.costs.check_blob(cluster, index, name);
            }
            if let Change::BlobWritten(name) = change
                && let Some(log) = name.strip_prefix("log-")
            {
                let log = ControlLogId(log.parse().expect("log names end in a number"));
                self.log.check_log_file(cluster, index, log);
            }
        }
        self.secrets.check_activations(cluster, &self.log);
        if changes.iter().any(Change::is_deletion) {
            self.log.combine_receipts(cluster.genesis, index);
        }
        if !cluster.nodes[index].is_faulty() {
            self.secrets.check_deletions(cluster, &self.log, index, &cluster.nodes[index].disk, &changes);
            if changes.iter().any(Change::affects_restart) {
                self.check_restart(cluster, index);
            }
        }
    }

    /// Checks the `state` that node `index` reports.
    pub fn check_state(&mut self, cluster: Cluster<'_>, index: usize, state: State) {
        if self.durability.record_state(index, state) {
            trace!(cluster, "node {index} has retired");
            self.check_history(cluster);
        }
    }

    /// Checks P4 for every final height.
    pub fn check_history(&self, cluster: Cluster<'_>) {
        self.durability.check_copies(cluster, &self.log, &self.ledger, cluster.parameters.first_height);
    }

    /// Returns a secret of node `index` that can no longer yield a share of a live or future sharing.
    pub fn find_obsolete_secret(&self, cluster: Cluster<'_>, index: usize) -> Option<String> {
        secrets::find_obsolete_secret(&self.log, &cluster.nodes[index])
    }

    fn check_restart(&mut self, cluster: Cluster<'_>, index: usize) {
        if index.is_multiple_of(cluster.parameters.committee_size.div_ceil(MAX_SHADOWED_MEMBER_COUNT)) {
            let forgotten = self.signatures.get_journal(index).list_forgotten_votes();
            self.restarts.check_restart(cluster, &self.log, &mut self.secrets, index, &forgotten);
        }
    }

    fn check_message(
        &mut self,
        cluster: Cluster<'_>,
        index: usize,
        recipients: &[usize],
        lane: Lane,
        payload: &[u8],
    ) {
        let (is_honest, message) = (!cluster.nodes[index].is_dishonest(), Message::decode(payload));
        assert!(
            !is_honest || (message.is_ok() && payload.len() <= lane.get_message_limit()),
            "wire: node {index} sent a malformed or oversized message"
        );
        let Ok(message) = message else { return };
        self.costs.check_message(cluster, &self.log, index, recipients, &message);
        self.endorsements.check_message(cluster, &self.log, index, &message);
        if let Some((hash, certificates)) = Manifests::decode_chunk(&message)
            && !certificates.iter().all(|certificate| self.check_certificate(cluster, &certificate.encode()))
        {
            self.manifests.record_forged_chunk(cluster, index, hash);
        }
        self.manifests.check_message(cluster, &self.log, index, &message);
        let certificate = match &message {
            Message::Agreement(message) => match &**message {
                AgreementMessage::Outcome { outcome: Outcome::Certificate(certificate), .. } => {
                    Some(certificate)
                }
                AgreementMessage::Signature { subject: Subject::Receipt { certificate, .. }, .. } => {
                    self.log.record_partial_receipt(index, recipients, &certificate.0.body);
                    Some(certificate)
                }
                _ => None,
            },
            // A dishonest collector can withhold a receipt and still reveal it here.
            Message::Status(status) => status.final_certificate.as_ref(),
            _ => None,
        };
        if let Some(certificate) = certificate {
            let is_valid = self.check_certificate(cluster, &certificate.0.encode());
            assert!(is_valid || !is_honest, "P1: node {index} sent an invalid certificate");
        }
        if !cluster.is_permanently_faulty(index) {
            self.signatures.check_message(cluster, &self.log, &self.ledger, index, recipients, &message);
            self.check_decisions(cluster);
        } else {
            self.signatures.record_quorums(&message);
        }
    }

    /// Checks `encoded` if it is a valid certificate, and returns whether it is.
    fn check_certificate(&mut self, cluster: Cluster<'_>, encoded: &[u8]) -> bool {
        if let Some(is_valid) = self.ledger.find_verdict(encoded) {
            return is_valid;
        }
        let Some(certificate) = self.ledger.check_certificate(cluster, &self.log, encoded) else {
            return false;
        };
        self.log.check_certificate(cluster.genesis, &certificate);
        if certificate.receipt.is_some() {
            let first_height = cluster.genesis.schedule.compute_first_height(certificate.body.epoch);
            self.durability.check_copies(cluster, &self.log, &self.ledger, first_height);
            self.timing.check_handoff_duration(cluster, &self.log, certificate.body.height);
        }
        true
    }

    /// Checks each value whose second phase the faulty members could now complete.
    fn check_decisions(&mut self, cluster: Cluster<'_>) {
        for vote in self.signatures.take_decisions() {
            match vote.instance {
                InstanceId::Block { height, .. } => self.ledger.check_commit(height.0, vote.value),
                InstanceId::Entry(position) => self.log.record_decision(cluster, position, vote.value.hash),
            }
        }
        self.secrets.check_activations(cluster, &self.log);
    }
}
