//! R4: what a correct member downloads, computes and stores between two log entries.
//!
//! Each bound is that of an undisturbed ceremony, plus a part for each draft that its proposer's budget admits.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pelagic_dkg::{Format, compute_encryption_size};
use pelagic_protocol::types::endorsement_file::EndorsementFile;
use pelagic_protocol::types::identifiers::{CeremonyId, ControlLogId, LogPosition};
use pelagic_protocol::types::message::{
    CeremonyMessage, Contribution, DraftKind, Message, Request, SegmentMessage,
};
use pelagic_protocol::{Effect, Event, Hash, JobQueue};

use super::ControlLog;
use crate::cluster::Cluster;
use crate::parameters::Parameters;

/// Beside the encryption, a dealing, a completion and a draft together have at most the first number of bytes, plus
/// the second per member.
const ITEM_SIZE: (usize, usize) = (1 << 10, 352);
/// The arithmetic jobs that do not depend on the committee's size, and those per member.
const JOB_COUNTS: (usize, usize) = (24, 4);
/// A report without a seal is rebuilt and checked at most every 80 s (G1). Only a test that advances a clock lasts that long.
const REPORT_JOB_INTERVAL: Duration = Duration::from_secs(40);

/// The position, the proposer and the encoded [`DraftKind`].
type ProposalKey = (LogPosition, usize, Vec<u8>);

/// What one process has spent since its last log entry.
#[derive(Default)]
struct Account {
    last_entry: LogPosition,
    /// Its unanswered requests, with their recipients.
    requests: BTreeSet<(usize, Request)>,
    downloaded: BTreeSet<Request>,
    downloaded_size: usize,
    /// The same without any second copy.
    distinct_size: usize,
    requested_drafts: BTreeSet<Hash>,
    job_count: usize,
    /// By how much a test has advanced its clock.
    skipped_time: Duration,
    /// How often it has sent a proposal with a report. Building and checking that report takes two jobs.
    report_proposal_count: usize,
}

#[derive(Default)]
pub(super) struct Costs {
    max_roster_size: usize,
    accounts: BTreeMap<usize, Account>,
    /// By node and ceremony, since a storage job can end after later entries.
    stored_sharing_counts: BTreeMap<(usize, CeremonyId), usize>,
    /// The tier, which is 0 for an Open, and the announced drafts.
    drafts: BTreeMap<ProposalKey, (u32, BTreeSet<Hash>)>,
    /// The dealers that have announced a completion.
    complete_dealers: BTreeMap<CeremonyId, BTreeSet<usize>>,
    /// By the position of an Activate: when `q` dealers had, or an aggregate was acknowledged. No endorser is ready earlier.
    ready_times: BTreeMap<LogPosition, Duration>,
}

impl Costs {
    pub fn record_roster(&mut self, size: usize) {
        self.max_roster_size = self.max_roster_size.max(size);
    }

    pub fn record_start(&mut self, index: usize) {
        self.accounts.remove(&index);
        self.stored_sharing_counts.retain(|(owner, _), _| *owner != index);
    }

    pub fn record_clock_jump(&mut self, index: usize, duration: Duration) {
        self.accounts.entry(index).or_default().skipped_time += duration;
    }

    pub fn check_effect(&mut self, cluster: Cluster<'_>, index: usize, effect: &Effect) {
        match effect {
            Effect::Report(Event::EntryDecided { log, index: entry_index, .. }) => {
                let last_entry = LogPosition { log: ControlLogId(*log), index: *entry_index };
                self.accounts.insert(index, Account { last_entry, ..Account::default() });
            }
            Effect::RunJob(job) if job.get_queue() == JobQueue::Arithmetic => {
                self.charge_account(cluster, index, |account| {
                    cluster.increment_counter("arithmetic_jobs");
                    account.job_count += 1;
                });
            }
            _ => {}
        }
    }

    /// Checks that node `index` may write the blob `name`. Further copies of an endorsement file are free.
    pub fn check_blob(&mut self, cluster: Cluster<'_>, index: usize, name: &str) {
        let Some(EndorsementFile { ceremony, copy: 0, .. }) = EndorsementFile::parse_name(name) else {
            return;
        };
        cluster.increment_counter("endorsed_sharings");
        if cluster.nodes[index].is_faulty() {
            return;
        }
        // The draft that the member would build itself needs no tier.
        let limit = self.count_admissible_drafts(cluster, ceremony) + 1;
        let count = self.stored_sharing_counts.entry((index, ceremony)).or_default();
        *count += 1;
        assert!(
            *count <= limit,
            "R4: node {index} has {count} stored sharings of {ceremony}; the limit is {limit}"
        );
    }

    pub fn check_message(
        &mut self,
        cluster: Cluster<'_>,
        log: &ControlLog,
        sender: usize,
        recipients: &[usize],
        message: &Message,
    ) {
        let get_committee =
            |id: ControlLogId| log.get_committees().get(id.0 as usize).unwrap_or(&cluster.genesis.committee);
        match message {
            Message::Ceremony(CeremonyMessage::Candidate { position, draft, kind }) => {
                let tier = match kind {
                    DraftKind::Open(_) => 0,
                    DraftKind::Activate(ticket) => {
                        (ticket.compute_rank(get_committee(position.log).get_size()) / 4 + 1).ilog2()
                    }
                };
                let key = (*position, sender, borsh::to_vec(kind).expect("a vector takes any length"));
                self.drafts.entry(key).or_insert((tier, BTreeSet::new())).1.insert(*draft);
            }
            Message::Ceremony(CeremonyMessage::Contribution(contribution))
                if contribution.completion.is_some() =>
            {
                let ceremony = contribution.ceremony;
                let dealers = self.complete_dealers.entry(ceremony).or_default();
                // An endorser counts its own completion before it announces it.
                if dealers.insert(sender) && dealers.len() + 1 == get_committee(ceremony.log).get_quorum() {
                    self.ready_times
                        .entry(LogPosition { index: ceremony.index + 1, ..ceremony })
                        .or_insert(cluster.now);
                }
            }
            Message::Ceremony(CeremonyMessage::Contribution(Contribution {
                ceremony,
                aggregation: Some(step),
                ..
            })) if step.acknowledgements.is_some() => {
                self.ready_times
                    .entry(LogPosition { index: ceremony.index + 1, ..*ceremony })
                    .or_insert(cluster.now);
            }
            Message::Request(
                request @ (Request::Dealing(_)
                | Request::Aggregate(_)
                | Request::BundlePart { .. }
                | Request::Completion(_)
                | Request::Draft(_)
                | Request::CompletionList { .. }),
            ) => {
                self.charge_account(cluster, sender, |account| {
                    account.requests.extend(recipients.iter().map(|recipient| (*recipient, *request)));
                    if let Request::Draft(hash) = request {
                        account.requested_drafts.insert(*hash);
                    }
                });
            }
            Message::Segment(message)
                if matches!(**message, SegmentMessage::Proposal { tallies: Some(_), .. }) =>
            {
                self.accounts.entry(sender).or_default().report_proposal_count += 1;
            }
            Message::Response { request, payload } => {
                for recipient in recipients {
                    self.charge_account(cluster, *recipient, |account| {
                        if !account.requests.remove(&(sender, *request)) {
                            return;
                        }
                        cluster.add_to_counter("ceremony_bytes", payload.len() as u64);
                        // A network that loses or delays responses causes any number of copies.
                        let is_new = account.downloaded.insert(*request);
                        if is_new || cluster.parameters.is_synchronous {
                            account.downloaded_size += payload.len();
                        }
                        account.distinct_size += if is_new { payload.len() } else { 0 };
                    });
                }
            }
            _ => {}
        }
    }

    fn charge_account(&mut self, cluster: Cluster<'_>, index: usize, add_cost: impl FnOnce(&mut Account)) {
        if cluster.nodes[index].is_faulty() {
            return;
        }
        add_cost(self.accounts.entry(index).or_default());
        let (account, member_count) =
            (&self.accounts[&index], cluster.parameters.committee_size.max(self.max_roster_size));
        let draft_count = self.count_admissible_drafts(cluster, account.last_entry);
        let fault_bound = (member_count - 1) / 3;
        let item_count = member_count + (draft_count + 1) * (fault_bound + 1);
        let item_size =
            compute_encryption_size(Format::V2, fault_bound) + ITEM_SIZE.0 + ITEM_SIZE.1 * member_count;
        // The bound on all bytes allows for every draft that a coalition may add, and so would miss a doubled download.
        let Parameters { hardware, loss_probability, regional_loss_probability, .. } = cluster.parameters;
        let is_reliable = hardware.is_none()
            && loss_probability + regional_loss_probability.unwrap_or(0.0) == 0.0
            && !cluster.nodes.iter().any(|node| node.is_dishonest());
        let max_copied_size = if is_reliable { item_size.max(account.distinct_size / 2) } else { usize::MAX };
        let interval_count = account.skipped_time.div_duration_f64(REPORT_JOB_INTERVAL) as usize;
        let report_job_count = interval_count.min(2 * account.report_proposal_count);
        for (name, cost, limit) in [
            ("drafts", account.requested_drafts.len(), draft_count),
            ("bytes", account.downloaded_size, item_count * item_size),
            ("copied bytes", account.downloaded_size - account.distinct_size, max_copied_size),
            ("jobs", account.job_count, JOB_COUNTS.0 + JOB_COUNTS.1 * item_count + report_job_count),
        ] {
            assert!(
                cost <= limit,
                "R4: node {index} has {cost} {name} after entry {}; the limit is {limit}",
                account.last_entry
            );
        }
    }

    /// Counts at most three drafts per proposer from `first_position` on, in the tiers that may have started.
    fn count_admissible_drafts(&self, cluster: Cluster<'_>, first_position: LogPosition) -> usize {
        let tier_delay =
            cluster.parameters.config.endorsement_delay.min(cluster.genesis.schedule.phase_window);
        let drafts =
            self.drafts.range((first_position, 0, Vec::new())..).filter(|((position, ..), (tier, _))| {
                *tier == 0
                    || self
                        .ready_times
                        .get(position)
                        .is_some_and(|time| cluster.now >= *time + tier_delay * *tier)
            });
        drafts.map(|(_, (_, hashes))| hashes.len().min(3)).sum()
    }
}
