//! The rules that a correct node's signatures obey, and the write-ahead order of every kind of signature.

use std::collections::{BTreeMap, BTreeSet};

use pelagic_dishonest::MessageClass;
use pelagic_protocol::rules::LAST_EARLY_VIEW;
use pelagic_protocol::types::entry::Entry;
use pelagic_protocol::types::identifiers::{CeremonyId, Height, InstanceId, View};
use pelagic_protocol::types::message::{
    AgreementMessage, CeremonyMessage, Contribution, Message, Outcome, Request, Subject,
};
use pelagic_protocol::types::object::{ObjectId, ObjectKind, Origin};
use pelagic_protocol::types::record::Record;
use pelagic_protocol::types::sharing::Sharing;
use pelagic_protocol::types::statement::{QuorumCertificate, Statement, Value, Vote, contains_index};
use pelagic_protocol::{Bytes, Committee, Hash, SecretName};
use pelagic_protocol::{list_skipping_members, load_ceremony};

use super::certificates::Ledger;
use super::control_log::ControlLog;
use super::journal::Journal;
use crate::cluster::Cluster;
use crate::node::Node;

/// What the correct nodes have ever signed or made durable.
#[derive(Default)]
pub(super) struct Signatures {
    journals: BTreeMap<usize, Journal>,
    /// The nodes that have locked on each vote quorum.
    locks: BTreeMap<Vote, BTreeSet<usize>>,
    /// Those of them that may have signed its second phase. The commit of a block is none.
    signers: BTreeMap<Vote, BTreeSet<usize>>,
    voters: BTreeMap<Vote, BTreeSet<usize>>,
    votes: BTreeMap<(usize, InstanceId, View), Value>,
    /// Each `(node, ceremony, dealer)` with a stored sub-share.
    acknowledgements: BTreeSet<(usize, CeremonyId, u16)>,
    /// The acknowledgement that each `(node, ceremony, recipient)` has sent.
    sent_acknowledgements: BTreeMap<(usize, CeremonyId, usize), Bytes<96>>,
    /// The aggregate signature of each quorum that any node has sent.
    sent_quorums: BTreeSet<Bytes<48>>,
    /// The recipient and the signature of each decision in a response. That node only passes it on too.
    served_decisions: BTreeSet<(usize, Bytes<48>)>,
    /// The nodes whose current process has finished recovery.
    recovered: BTreeSet<usize>,
    /// The nodes that have had a share while they sent any message.
    share_holders: BTreeSet<usize>,
    /// The values whose second phase the faulty members could complete, until they are taken.
    decisions: Vec<Vote>,
    /// The round of each such block.
    decided_rounds: BTreeMap<Height, u64>,
}

/// A correct node that sends a message, with all that decides whether the message's state is durable.
struct Sender<'a> {
    index: usize,
    node: &'a Node,
    cluster: Cluster<'a>,
    log: &'a ControlLog,
    ledger: &'a Ledger,
    signatures: &'a Signatures,
}

impl Signatures {
    pub fn record_start(&mut self, index: usize) {
        self.recovered.remove(&index);
        self.journals.entry(index).or_default();
    }

    /// Replaces the journal of node `index` by the `records` of a backup. Its next start confirms them, even those of a
    /// write that the original disk has lost.
    pub fn reset_journal(&mut self, index: usize, records: &[Record]) {
        for record in records {
            if let Record::Acknowledgement { ceremony, sub_share } = record {
                self.acknowledgements.insert((index, *ceremony, sub_share.dealer));
            }
        }
        self.journals.entry(index).or_default().reset_records(index, records);
    }

    pub fn record_recovery(&mut self, index: usize) {
        self.recovered.insert(index);
    }

    pub fn take_decisions(&mut self) -> Vec<Vote> {
        std::mem::take(&mut self.decisions)
    }

    pub fn get_journal(&self, index: usize) -> &Journal {
        &self.journals[&index]
    }

    /// Checks the `records` that have become durable on the correct node `index`. Returns whether the record of an
    /// instance is gone.
    pub fn check_write(
        &mut self,
        cluster: Cluster<'_>,
        log: &ControlLog,
        index: usize,
        records: &[Record],
        is_replacement: bool,
    ) -> bool {
        records.iter().for_each(|record| self.check_record(cluster, log, index, record));
        self.journals.entry(index).or_default().check_write(index, records, is_replacement)
    }

    fn check_record(&mut self, cluster: Cluster<'_>, log: &ControlLog, index: usize, record: &Record) {
        match record {
            Record::Acknowledgement { ceremony, sub_share } => {
                self.acknowledgements.insert((index, *ceremony, sub_share.dealer));
            }
            Record::Instance(record) => {
                let instance = record.instance;
                if let Some((view, value)) = record.vote {
                    self.record_vote(cluster, log, index, Vote { instance, view, value });
                }
                if let Some((view, value)) = record.lock {
                    let is_signed = view <= LAST_EARLY_VIEW || matches!(instance, InstanceId::Entry(_));
                    self.record_lock(cluster, log, index, Vote { instance, view, value }, is_signed);
                }
            }
            _ => {}
        }
    }

    /// Notes the quorums in the `message` of a faulty node, which a correct one may then pass on.
    pub fn record_quorums(&mut self, message: &Message) {
        self.sent_quorums.extend(list_quorums(message).iter().map(|quorum| quorum.signature));
    }

    /// Checks S5 to S9 for a `message` of the correct node `index`.
    pub fn check_message(
        &mut self,
        cluster: Cluster<'_>,
        log: &ControlLog,
        ledger: &Ledger,
        index: usize,
        recipients: &[usize],
        message: &Message,
    ) {
        if MessageClass::Votes.contains(message) || MessageClass::Partials.contains(message) {
            assert!(self.recovered.contains(&index), "S8: node {index} signed before its recovery ended");
        }
        self.check_share(cluster, index, message);
        if let Message::Ceremony(CeremonyMessage::Contribution(contribution)) = message
            && let Some(signature) = contribution.acknowledgement
        {
            for &recipient in recipients {
                if cluster.nodes[index].is_faulty() {
                    self.sent_acknowledgements.remove(&(index, contribution.ceremony, recipient));
                }
                let sent = self.sent_acknowledgements.entry((index, contribution.ceremony, recipient));
                assert!(
                    *sent.or_insert(signature) == signature,
                    "S9: node {index} acknowledged two dealings of node {recipient}"
                );
            }
            // The next entry ends the ceremony. No later acknowledgement can be part of a sharing.
            if self.get_journal(index).excludes_ceremony(contribution.ceremony) {
                return;
            }
        }
        // A later sender only passes a quorum on, perhaps after losing its disk.
        let mut new_quorums = list_quorums(message);
        new_quorums.retain(|quorum| self.sent_quorums.insert(quorum.signature));
        new_quorums.retain(|quorum| !self.served_decisions.contains(&(index, quorum.signature)));
        if let Message::Response { request: Request::Decision(_), payload } = message
            && let Ok(quorum) = borsh::from_slice::<QuorumCertificate>(payload)
        {
            self.served_decisions.extend(recipients.iter().map(|recipient| (*recipient, quorum.signature)));
        }
        let sender = Sender { index, node: &cluster.nodes[index], cluster, log, ledger, signatures: self };
        let is_durable = match message {
            Message::Agreement(message) => sender.is_agreement_durable(message),
            Message::Ceremony(message) => sender.is_contribution_durable(recipients, message),
            _ => true,
        } && new_quorums.into_iter().all(|quorum| sender.is_quorum_durable(quorum));
        assert!(is_durable, "S5: node {index} sent, before its state was durable, {message:?}");
        // A snapshot can supersede a record that was never written.
        if let Some(vote) = find_signed_vote(message) {
            match find_subject(message) {
                Some(Subject::Statement(Statement::Vote(_))) => self.record_vote(cluster, log, index, vote),
                Some(Subject::Statement(_)) if matches!(vote.instance, InstanceId::Block { .. }) => {
                    assert!(vote.view > LAST_EARLY_VIEW, "S4: node {index} committed {vote:?}");
                    self.record_lock(cluster, log, index, vote, false);
                }
                _ => self.record_lock(cluster, log, index, vote, true),
            }
        }
    }

    fn check_share(&mut self, cluster: Cluster<'_>, index: usize, message: &Message) {
        if self.share_holders.contains(&index) {
            return;
        }
        let is_share = |name: &String| matches!(SecretName::parse_name(name), Some(SecretName::Share { .. }));
        if cluster.nodes[index].disk.lock_contents().secrets.keys().any(is_share) {
            self.share_holders.insert(index);
        } else if let Some(Vote { instance: InstanceId::Entry(position), .. }) = find_signed_vote(message) {
            assert!(
                position.log.get_epoch().is_none(),
                "S13: node {index} signed at {position} without a share"
            );
        }
    }

    fn record_vote(
        &mut self,
        cluster: Cluster<'_>,
        log: &ControlLog,
        index: usize,
        vote @ Vote { instance, view, value }: Vote,
    ) {
        self.journals.entry(index).or_default().record_vote(vote);
        let is_faulty = cluster.nodes[index].is_faulty();
        if is_faulty {
            self.votes.remove(&(index, instance, view));
        }
        let known = *self.votes.entry((index, instance, view)).or_insert(value);
        assert_eq!(known, value, "S1: node {index} voted twice in view {view} of {instance:?}");
        if !is_faulty
            && view > View(0)
            && !self.voters.get(&vote).is_some_and(|voters| voters.contains(&index))
        {
            self.check_lock(cluster, log, index, vote);
        }
        self.voters.entry(vote).or_default().insert(index);
    }

    /// Checks that node `index` casts `vote` against its lock only if a later vote quorum for that value can exist,
    /// or one for a void block from the lock's view on.
    fn check_lock(&self, cluster: Cluster<'_>, log: &ControlLog, index: usize, vote: Vote) {
        let start_view = |view| Vote { view, value: Value::from_entry(Hash::ZERO), ..vote };
        let mut locks = self.locks.range(start_view(View(0))..start_view(vote.view));
        if let Some((lock, _)) = locks.rfind(|(_, signers)| signers.contains(&index))
            && lock.value != vote.value
        {
            let committee = find_committee(cluster, log, index, vote.instance);
            let mut later_votes = self.voters.range(start_view(lock.view)..start_view(vote.view + 1));
            assert!(
                later_votes.any(|(later, voters)| (later.view > lock.view && later.value == vote.value
                    || self.is_void(later))
                    && cluster.can_complete_quorum(committee, voters)),
                "S3: node {index} cast {vote:?} against its lock {lock:?}"
            );
        }
    }

    fn is_void(&self, vote: &Vote) -> bool {
        let InstanceId::Block { height, .. } = vote.instance else { return false };
        self.decided_rounds.range(..height).next_back().is_some_and(|(_, round)| *round >= vote.value.round)
    }

    /// A value is decided once the faulty members could complete its second phase.
    fn record_lock(
        &mut self,
        cluster: Cluster<'_>,
        log: &ControlLog,
        index: usize,
        vote: Vote,
        is_signed: bool,
    ) {
        if self.locks.entry(vote).or_default().insert(index) {
            self.journals.entry(index).or_default().record_vote(vote);
        }
        let signers = self.signers.entry(vote).or_default();
        if !is_signed || !signers.insert(index) {
            return;
        }
        let committee = find_committee(cluster, log, index, vote.instance);
        if cluster.can_complete_quorum(committee, signers) {
            self.decisions.push(vote);
            if let InstanceId::Block { height, .. } = vote.instance {
                self.decided_rounds.insert(height, vote.value.round);
            }
        }
    }
}

impl Sender<'_> {
    fn is_agreement_durable(&self, message: &AgreementMessage) -> bool {
        match message {
            AgreementMessage::Signature { subject: Subject::Statement(statement), .. } => {
                self.is_statement_durable(*statement)
            }
            AgreementMessage::Signature { subject: Subject::Certificate { quorum, .. }, .. } => {
                quorum.get_vote().is_some_and(|vote| self.is_statement_durable(Statement::Commit(vote)))
            }
            AgreementMessage::Signature { subject: Subject::Receipt { certificate, .. }, .. } => {
                self.check_receipt(certificate.0.body.height);
                true
            }
            _ => true,
        }
    }

    /// A collector's own signature leaves only as part of its quorum.
    fn is_quorum_durable(&self, quorum: &QuorumCertificate) -> bool {
        let log = self.cluster.genesis.schedule.compute_log(quorum.statement.get_instance().get_position());
        let committee = self.log.get_committees().get(log.0 as usize);
        let member = committee.and_then(|committee| committee.find_index(&self.node.get_peer()));
        !member.is_some_and(|member| contains_index(&quorum.bitmap, member))
            || matches!(quorum.statement, Statement::LegacyTimeout { .. })
            || self.is_statement_durable(quorum.statement)
    }

    fn is_contribution_durable(&self, recipients: &[usize], message: &CeremonyMessage) -> bool {
        match *message {
            CeremonyMessage::Registration { position, .. } => {
                let name = SecretName::FreshKey(position).to_string();
                self.node.disk.lock_contents().secrets.contains_key(&name) || self.log.is_decided(position)
            }
            CeremonyMessage::Contribution(ref contribution) if contribution.acknowledgement.is_some() => {
                let dealers = &self.log.get_committees()[contribution.ceremony.log.0 as usize];
                let mut dealers = recipients
                    .iter()
                    .filter_map(|node| dealers.find_index(&self.cluster.nodes[*node].get_peer()));
                dealers.all(|dealer| {
                    self.signatures.acknowledgements.contains(&(self.index, contribution.ceremony, dealer))
                })
            }
            CeremonyMessage::Contribution(Contribution { ceremony, aggregation: Some(ref step), .. })
                if step.acknowledgement.is_some() =>
            {
                let stored = self
                    .signatures
                    .acknowledgements
                    .range((self.index, ceremony, 0)..=(self.index, ceremony, u16::MAX));
                stored.count() >= self.log.get_committees()[ceremony.log.0 as usize].get_quorum()
                    || self.signatures.get_journal(self.index).excludes_ceremony(ceremony)
            }
            CeremonyMessage::Endorsement { position, entry, .. } => {
                self.is_statement_durable(Statement::Endorsement { position, entry })
            }
            _ => true,
        }
    }

    fn is_statement_durable(&self, statement: Statement) -> bool {
        match statement {
            Statement::Vote(vote) => self.signatures.get_journal(self.index).covers_vote(vote),
            Statement::Commit(vote) => self.signatures.get_journal(self.index).covers_lock(vote),
            Statement::Endorsement { position, entry } => {
                self.log.is_decided(position) || self.has_entry(entry)
            }
            Statement::Timeout { .. } => true,
            Statement::LegacyTimeout { .. } => false,
        }
    }

    /// Returns whether the sender stores the entry `hash`, with its roster or with its sharing and bundles.
    fn has_entry(&self, hash: Hash) -> bool {
        let disk = &self.node.disk.ignore_corruption();
        let has_object = |id: ObjectId| matches!(id.read_encoding(disk), Ok(Some(_)));
        Entry::read_from(disk, hash, Origin::OwnStore).is_ok_and(|entry| match &*entry {
            Entry::Open(open) => {
                open.header.receivers == open.header.dealers
                    || has_object(ObjectId::Committee(open.header.receivers))
            }
            Entry::Activate { activation, .. } => {
                Sharing::read_from(disk, activation.transcript_root, Origin::OwnStore).is_ok_and(|sharing| {
                    let Some(mut transcript) = sharing.get_transcript().cloned() else { return true };
                    if transcript.bundle_digests.len() > 1 {
                        let Ok(Some(parameters)) =
                            load_ceremony(disk, self.cluster.genesis.hash, sharing.ceremony)
                        else {
                            return true;
                        };
                        let endorser = parameters.dealers.find_index(&self.node.get_peer());
                        for (digests, skipping) in
                            transcript.bundle_digests.iter_mut().zip(list_skipping_members(&parameters))
                        {
                            digests.retain(|_| endorser.is_none_or(|index| !skipping.contains(&index)));
                        }
                    }
                    ObjectId::iterate_bundles(&transcript).all(|(_, id)| has_object(id))
                })
            }
            _ => false,
        })
    }

    fn check_receipt(&self, height: u64) {
        let (contents, schedule) = (self.node.disk.lock_contents(), &self.cluster.genesis.schedule);
        let (index, epoch) = (self.index, schedule.compute_epoch(height));
        let first_height = schedule.compute_first_height(epoch);
        if let Some(missing) = (first_height..=height).find(|lower| !contents.has_durable_certificate(*lower))
        {
            panic!(
                "S6: node {index} signed the receipt of height {height} without a durable height {missing}"
            );
        }
        // A final height of `epoch` proves that a quorum holds the preceding receipts.
        if self.ledger.get_final_height() < Some(first_height) {
            let mut preceding = schedule.compute_first_height(epoch.saturating_sub(1))..first_height;
            if let Some(missing) = preceding.find(|lower| !contents.has_durable_receipt(*lower)) {
                panic!(
                    "S7: node {index} signed the receipt of height {height} without that of height {missing}"
                );
            }
        }
    }
}

/// Returns the committee of `instance`, in which node `index` has signed.
fn find_committee<'a>(
    cluster: Cluster<'_>,
    log: &'a ControlLog,
    index: usize,
    instance: InstanceId,
) -> &'a Committee {
    let log_id = cluster.genesis.schedule.compute_log(instance.get_position());
    let committee = log.get_committees().get(log_id.0 as usize);
    committee.unwrap_or_else(|| panic!("P3: node {index} signed in the unsealed log {log_id}"))
}

/// Returns the quorums in an agreement message or a status.
fn list_quorums(message: &Message) -> Vec<&QuorumCertificate> {
    let outcomes = match message {
        Message::Status(status) => return status.quorums.iter().collect(),
        Message::Agreement(message) => match &**message {
            AgreementMessage::Outcome { outcome, .. } => std::slice::from_ref(outcome),
            AgreementMessage::Signature { outcomes, .. }
            | AgreementMessage::ViewEntry { outcomes, .. }
            | AgreementMessage::Proposal { outcomes, .. } => outcomes,
            AgreementMessage::Backup { .. } => &[],
        },
        _ => &[],
    };
    let mut quorums = Vec::from_iter(
        outcomes
            .iter()
            .filter_map(|outcome| if let Outcome::Quorum(quorum) = outcome { Some(quorum) } else { None }),
    );
    if let Some(Subject::Certificate { quorum, .. }) = find_subject(message) {
        quorums.push(quorum);
    }
    quorums
}

fn find_subject(message: &Message) -> Option<&Subject> {
    let Message::Agreement(message) = message else { return None };
    if let AgreementMessage::Signature { subject, .. } = &**message { Some(subject) } else { None }
}

/// Returns the subject of `message`, if that is a vote, a commit or a partial signature of a certificate.
pub(super) fn find_signed_vote(message: &Message) -> Option<Vote> {
    match find_subject(message)? {
        Subject::Statement(Statement::Vote(vote) | Statement::Commit(vote)) => Some(*vote),
        Subject::Certificate { quorum, .. } => quorum.get_vote(),
        _ => None,
    }
}
