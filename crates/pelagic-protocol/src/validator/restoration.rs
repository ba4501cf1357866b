//! Decides whether this validator is restored, and so no longer counts among the `f` faulty members (S15).
//!
//! A validator cannot tell whether its disk was rolled back, so every start is treated as if it was. Its peers'
//! answers bound what an earlier process may have signed or registered.

use std::collections::BTreeMap;
use std::time::Duration;

use pelagic_safety::finality::Epoch;
use pelagic_types::bytes::Bytes;
use pelagic_types::identifiers::{ControlLogId, Height, LogPosition, PeerId, Position};
use pelagic_types::identity_table::IdentityTable;
use pelagic_types::message::{Inventory, PeerStatus};
use pelagic_types::report::{CeremonyKind, Deficit, State};
use pelagic_types::sharing_with_open::SharingWithOpen;

use crate::ceremony::dkg::Ceremonies;
use crate::ceremony::reconfiguration::{
    ControlLog, is_registration_open, is_registration_scheduled, list_entry_candidates,
};
use crate::context::Context;
use crate::job::JobQueue;
use crate::replica::{ControlState, Replica};
use crate::sync::Peers;

/// A validator whose journal write takes this long signs nothing that its committee can wait for.
const JOURNAL_WRITE_TIMEOUT: Duration = Duration::from_secs(5);
/// One whose storage job takes this long applies no log entry, and stores no share. A job may read all bundles.
const STORAGE_JOB_TIMEOUT: Duration = Duration::from_secs(15);

/// The lowest bounds that one peer has reported since this process started.
struct Answer {
    voted_height: Height,
    unvoted_position: LogPosition,
    /// This validator's initial key in the peer's roster for that log, from the newest answer.
    initial_key: Option<(ControlLogId, Bytes<48>)>,
}

#[derive(Default)]
pub(super) struct Restoration {
    answers: BTreeMap<PeerId, Answer>,
    /// Every entry for which an earlier process voted, and every Open that it applied, is below this applied position.
    settled_head: Option<LogPosition>,
    /// Whether every height that an earlier process locked is final.
    has_settled_heights: bool,
    /// Whether every height at which an earlier process voted is final. None has if the genesis log was still open.
    has_settled_votes: bool,
    /// Whether R6 has found the live blobs intact.
    pub has_intact_blobs: bool,
    /// When the running write of the journal started.
    pub journal_write_started_at: Option<Duration>,
    /// The last [`crate::Input::FileAccessStalled`].
    pub is_file_access_stalled: bool,
    /// How many jobs of [`JobQueue::Storage`] have not ended.
    storage_job_count: usize,
    /// When the first of them started.
    storage_job_started_at: Duration,
    /// Whether the last [`Self::update_claim`] found [`Deficit::UnsyncedHistory`].
    awaits_sync: bool,
    /// The inventory at the last [`Self::update_claim`].
    claim: Inventory,
}

impl Restoration {
    /// `claim` is the inventory at the start, which each peer gets when it connects.
    pub fn new(claim: Inventory) -> Self {
        Self { claim, ..Self::default() }
    }

    /// Records the `status` with which the admitted `peer` has answered a poll of this process.
    pub fn record_answer(&mut self, peer: PeerId, status: &PeerStatus) {
        let PeerStatus { voted_height, unvoted_position, .. } = *status;
        let answer =
            self.answers.entry(peer).or_insert(Answer { voted_height, unvoted_position, initial_key: None });
        *answer = Answer {
            voted_height: answer.voted_height.min(voted_height),
            unvoted_position: answer.unvoted_position.min(unvoted_position),
            initial_key: status.initial_key.map(|key| (status.log_position.log, key)),
        };
    }

    pub fn record_job_submission(&mut self, now: Duration, queue: JobQueue) {
        if queue == JobQueue::Storage {
            if self.storage_job_count == 0 {
                self.storage_job_started_at = now;
            }
            self.storage_job_count += 1;
        }
    }

    pub fn record_job_completion(&mut self, now: Duration, queue: JobQueue) {
        if queue == JobQueue::Storage {
            (self.storage_job_count, self.storage_job_started_at) = (self.storage_job_count - 1, now);
        }
    }

    /// Returns whether only answers from more members, or a decision, can settle the head of the log.
    pub fn needs_answers(&self, replica: &Replica) -> bool {
        self.settled_head.is_none() && replica.get_signer().can_sign()
    }

    /// Returns whether every log position at which an earlier process may have voted is decided.
    pub fn has_settled_head(&self) -> bool {
        self.settled_head.is_some()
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
        if self.answers.len() > context.admitted_peers.len() {
            self.answers.retain(|peer, _| context.admitted_peers.binary_search(peer).is_ok());
        }
        let (head, recovered_height) =
            (replica.get_log().get_head(), replica.get_signer().get_recovered_height());
        // A vote for an entry needs `q` endorsers, which report that position, or the deadline of a CarryOver. A
        // registration before the lead needs `q` members with a key, which report it too. A joiner needs the answers
        // because an earlier process may have applied an Open or a seal beyond `head`.
        if self.settled_head.is_none()
            && self.has_quorum(replica, |_| true, |answer| answer.unvoted_position <= head)
            && list_entry_candidates(replica.get_log(), replica.get_schedule(), recovered_height + 1, false)
                .is_empty()
        {
            self.settled_head = Some(head);
        }
        self.has_settled_heights = self.has_settled_heights || self.has_passed_answers(context, replica, 0);
        // C9 allows votes `pipeline_depth` heights above every quorum, which no correct peer need have seen.
        self.has_settled_votes = self.has_settled_votes
            || self.settled_head.is_some_and(|head| head.log == ControlLogId::GENESIS)
            || self.has_passed_answers(context, replica, context.config.pipeline_depth);
        let ControlState { signer, ledger, .. } = replica.borrow_control_state();
        if self.has_settled_heights && ledger.get_highest_missing().is_none() {
            signer.sync_complete_history(ledger);
        }
    }

    /// Returns whether the head is settled, and the final height is `height_count` above every height with a quorum
    /// that an earlier process may have seen.
    fn has_passed_answers(&self, context: &Context, replica: &Replica, height_count: u64) -> bool {
        let (final_height, recovered_height) =
            (replica.get_ledger().get_final_height(), replica.get_signer().get_recovered_height());
        let is_settled =
            |answer: &Answer| answer.voted_height.0.saturating_add(height_count) <= final_height.0;
        // No process tracks a height beyond its window, whatever a dishonest peer reports.
        self.settled_head.is_some()
            && (final_height >= recovered_height + context.config.limits.window_size
                || (final_height >= recovered_height
                    && self.has_quorum(replica, |epoch| epoch.own_index.is_some(), is_settled)))
    }

    /// Returns whether `q` members of each open epoch that `is_relevant` are this validator, or have an answer that
    /// `is_settled`. While this validator is faulty, those include a correct signer of every quorum.
    fn has_quorum(
        &self,
        replica: &Replica,
        is_relevant: impl Fn(&Epoch) -> bool,
        is_settled: impl Fn(&Answer) -> bool,
    ) -> bool {
        let log = replica.get_log();
        let first_log = replica.get_ledger().compute_next_log().min(log.get_head().log);
        log.iterate_epochs().filter(|(id, epoch)| *id >= first_log && is_relevant(epoch)).all(|(_, epoch)| {
            let answers = epoch.committee.iterate_peers().filter_map(|peer| self.answers.get(&peer));
            answers.filter(|answer| is_settled(answer)).count() + usize::from(epoch.own_index.is_some())
                >= epoch.committee.get_quorum()
        })
    }

    /// S15: returns all that this validator lacks in `state`. It is restored if that is nothing.
    pub fn list_deficits(
        &self,
        context: &Context,
        replica: &Replica,
        ceremonies: &Ceremonies,
        peers: &Peers,
        state: State,
    ) -> Vec<Deficit> {
        let (signer, ledger, log) = (replica.get_signer(), replica.get_ledger(), replica.get_log());
        let missing_heights = ledger.get_highest_missing().map(|_| Deficit::MissingHeights);
        let is_journal_stalled =
            self.journal_write_started_at.is_some_and(|time| context.now >= time + JOURNAL_WRITE_TIMEOUT);
        let is_job_stalled =
            self.storage_job_count > 0 && context.now >= self.storage_job_started_at + STORAGE_JOB_TIMEOUT;
        let stalled_disk = is_journal_stalled
            .then_some(Deficit::StalledJournal)
            .or(self.is_file_access_stalled.then_some(Deficit::StalledStorage))
            .or(is_job_stalled.then_some(Deficit::StalledJob));
        if matches!(state, State::Recovering | State::Genesis) {
            return [stalled_disk, Some(Deficit::UnfinishedRecovery), missing_heights]
                .into_iter()
                .flatten()
                .collect();
        }
        let (keys, current) = (signer.get_keys(), log.get_current_epoch());
        let newest_root = current.get_newest_sharing();
        let missing_share = log.iterate_epochs().find(|(_, epoch)| {
            epoch.own_index.is_some() && !epoch.get_live_sharings().iter().all(|root| keys.has_share(root))
        });
        let received_key = log.get_running().and_then(|running| {
            let index = running.receivers.find_member(&context.own_keys)?;
            Some(running.open.keys[usize::from(index)].get_encryption_key())
        });
        // A chain of version 0.2 may have no copy left, so the seal counts only if a correct member has one.
        let lacks_genesis_seal = !signer.has_genesis_seal
            && peers.count_claims(context, &current.committee, |inventory| inventory.has_genesis_seal)
                >= current.committee.get_weak_quorum();
        // A former member cannot tell whether it has registered to return.
        let is_candidate =
            state == State::Joining || (current.own_index.is_none() && keys.list_sharings().is_empty());
        let deficits = [
            stalled_disk,
            (replica.is_ahead(Position::Height(ledger.get_highest_final_height()))
                || current.lacks_final_sharing())
            .then_some(Deficit::OutdatedLog),
            missing_share.and_then(|(id, _)| Some(Deficit::MissingShare { epoch: id.get_epoch()? })),
            received_key
                .is_some_and(|key| !keys.has_receiver_key(key))
                .then_some(Deficit::MissingCeremonyKey),
            (keys.has_share(&newest_root) && ceremonies.holds_inherited_key(&newest_root) != Some(true))
                .then_some(Deficit::MissingInheritedKey),
            (current.own_index.is_none() && self.lacks_initial_key(context, replica, is_candidate))
                .then_some(Deficit::MissingInitialKey),
            signer.has_lost_registration(log.get_head()).then_some(Deficit::MissingRegisteredKey),
            (context.pending_roster_epochs.contains(&log.get_head().log.0)
                && log.get_roster().is_none()
                && current.own_index.is_some()
                && log.get_running().is_none_or(|running| running.open.header.kind == CeremonyKind::Refresh))
            .then_some(Deficit::UnreadRoster),
            (!self.has_settled_heights).then_some(Deficit::OpenInstances),
            // A receiver may have acknowledged a dealing, and a leaver may have endorsed the Activate.
            log.get_running()
                .filter(|_| received_key.is_some() || current.own_index.is_some())
                .is_some_and(|running| {
                    self.settled_head.is_none_or(|head| running.open.header.ceremony < head)
                })
                .then_some(Deficit::OpenCeremony),
            missing_heights.or((self.has_settled_heights && !signer.has_synced_complete_history(ledger))
                .then_some(Deficit::UnsyncedHistory)),
            (!self.has_intact_blobs || lacks_genesis_seal).then_some(Deficit::DamagedBlobs),
            (!ceremonies.has_restored_bundles(signer, log, peers)).then_some(Deficit::MissingBundles),
            (state != State::Retired && self.may_have_registered(replica))
                .then_some(Deficit::OpenRegistration),
            (self.has_settled_heights && !self.has_settled_votes).then_some(Deficit::UnseenVotes),
        ];
        let deficits: Vec<Deficit> = deficits.into_iter().flatten().collect();
        // Any later roster may name an identity whose initial key it has lost, which nothing here need show.
        if deficits.is_empty() && is_candidate && current.own_index.is_none() {
            return vec![Deficit::AwaitedHandoff];
        }
        deficits
    }

    /// Returns whether the schedule let an earlier process register for an Open at the head, which no peer need know (K1).
    /// Earlier builds of this wire version report no keys, so a roster also shows that for an upcoming handoff.
    fn may_have_registered(&self, replica: &Replica) -> bool {
        let (log, next_height) = (replica.get_log(), replica.get_signer().get_recovered_height() + 1);
        let is_carried = || {
            let root = log.get_current_epoch().get_newest_sharing();
            SharingWithOpen::load_from(root, |id| replica.get_objects().find_by_id(&id).cloned())
                .is_none_or(|sharing| sharing.is_carried_into(log.get_head().log))
        };
        let has_roster = || {
            let mut named = self.answers.values().filter_map(|answer| answer.initial_key);
            log.get_roster().is_some() || named.any(|(id, _)| id == log.get_head().log)
        };
        self.settled_head == Some(log.get_head())
            && log.get_running().is_none_or(|running| running.open.header.kind == CeremonyKind::Refresh)
            && (is_registration_scheduled(log, replica.get_schedule(), next_height, is_carried())
                || (is_registration_open(log, replica.get_schedule(), next_height) && has_roster()))
    }

    /// Returns whether the next roster lists this validator with an initial key that satisfies `predicate`. A lost disk
    /// also loses the roster, so those of `f + 1` members count until the chain node supplies it again.
    pub fn is_in_roster(
        &self,
        context: &Context,
        log: &ControlLog,
        predicate: impl Fn(Option<Bytes<48>>) -> bool,
    ) -> bool {
        if let Some(roster) = log.get_roster() {
            return roster.find_member(&context.own_keys).is_some()
                && predicate(roster.find_initial_key(&context.own_peer));
        }
        let committee = &log.get_current_epoch().committee;
        let named = committee.iterate_peers().filter_map(|peer| self.answers.get(&peer)?.initial_key);
        named.filter(|(id, key)| *id == log.get_head().log && predicate(Some(*key))).count()
            >= committee.get_weak_quorum()
    }

    /// Returns whether this validator, which is outside the newest committee, lacks the initial key that the roster names.
    /// If it `is_candidate`, it also needs one for a later roster.
    fn lacks_initial_key(&self, context: &Context, replica: &Replica, is_candidate: bool) -> bool {
        let (keys, log) = (replica.get_signer().get_keys(), replica.get_log());
        let is_named = self.is_in_roster(context, log, |key| !keys.has_receiver_key(key));
        let empty_table = IdentityTable::default();
        let table = log.succession.get_sealed_table().unwrap_or(&empty_table);
        is_named || (is_candidate && !keys.has_unspent_initial_key(table))
    }

    /// Makes the inventory say whether this validator lacks nothing but a joiner's handoff, and tells the peers of a change
    /// or a new share.
    pub fn update_claim(&mut self, context: &mut Context, replica: &mut Replica, deficits: &[Deficit]) {
        let signer = replica.get_signer_mut();
        self.awaits_sync = deficits.contains(&Deficit::UnsyncedHistory);
        signer.set_restored(matches!(deficits, [] | [Deficit::AwaitedHandoff]));
        let previous = std::mem::replace(&mut self.claim, signer.build_inventory());
        // Every member lacks a share after each Activate, which its earlier claim already shows.
        let is_implied = matches!(deficits.first(), Some(Deficit::MissingShare { .. }));
        if (self.claim.is_restored != previous.is_restored && !is_implied)
            || self.claim.sharings.iter().any(|root| !previous.sharings.contains(root))
        {
            context.announce_inventory(signer);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{Fixture, MemoryStore};
    use crate::{Effect, Input, Startup, StateMachine, Validator};

    fn create_validator() -> Validator {
        let fixture = Fixture::new(4);
        let startup = Startup {
            genesis: fixture.genesis.clone(),
            keys: fixture.keys[0].clone(),
            anchor: None,
            journal_records: Vec::new(),
            history_ranges: Vec::new(),
            retain_transcripts: false,
            config: Default::default(),
            seed: [0; 32],
        };
        Validator::new(startup, &MemoryStore::default(), Duration::ZERO).unwrap()
    }

    #[test]
    fn storage_job_is_a_deficit_from_its_timeout_until_its_end() {
        let mut validator = create_validator();
        let job = loop {
            match validator.poll_effect(Duration::ZERO).unwrap() {
                Effect::RunJob(job) if job.get_queue() == JobQueue::Storage => break job,
                _ => {}
            }
        };
        for (now, input, expected) in [
            (STORAGE_JOB_TIMEOUT / 2, Input::Persisted(1), None),
            (STORAGE_JOB_TIMEOUT, Input::ProbePeers, Some(Deficit::StalledJob)),
            (STORAGE_JOB_TIMEOUT, Input::FileAccessStalled(true), Some(Deficit::StalledStorage)),
            (STORAGE_JOB_TIMEOUT, Input::FileAccessStalled(false), Some(Deficit::StalledJob)),
            (STORAGE_JOB_TIMEOUT, Input::JobCompleted(job.run(&MemoryStore::default()).unwrap()), None),
        ] {
            validator.handle_input(now, input);
            let mut deficits = validator.list_deficits();
            deficits.retain(|deficit| matches!(deficit, Deficit::StalledJob | Deficit::StalledStorage));
            assert_eq!(deficits, expected.as_slice());
        }
    }

    #[test]
    fn journal_write_is_a_deficit_from_its_timeout_until_its_end() {
        let mut validator = create_validator();
        while !matches!(validator.poll_effect(Duration::ZERO).unwrap(), Effect::WriteJournal(_)) {}
        for (now, input, expected) in [
            (JOURNAL_WRITE_TIMEOUT / 2, Input::ProbePeers, false),
            (JOURNAL_WRITE_TIMEOUT, Input::ProbePeers, true),
            (JOURNAL_WRITE_TIMEOUT, Input::Persisted(1), false),
        ] {
            validator.handle_input(now, input);
            assert_eq!(validator.list_deficits().contains(&Deficit::StalledJournal), expected);
        }
    }
}
