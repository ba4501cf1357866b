//! A voter's conditions on a proposed log entry. They apply only to proposals without a vote quorum.

use std::sync::Arc;

use pelagic_dkg::Complaint;

use crate::bytes::Hash;
use crate::committee::Committee;
use crate::entry::{Entry, Open};
use crate::job::JobQueue;
use crate::message::Stage;
use crate::registry::verify_registrations;
use crate::report::{CeremonyKind, Phase};
use crate::statement::Slot;
use crate::validator::Validator;

fn get_stage(open: &Open) -> Stage {
    if open.kind == CeremonyKind::Refresh { Stage::Refresh } else { Stage::Open(open.receivers) }
}

fn is_strictly_ascending(indices: impl Iterator<Item = u16>) -> bool {
    indices.is_sorted_by(|left, right| left < right)
}

impl Validator {
    /// Returns the proposed entry that awaits this validator's vote, and starts fetching and checking its contents.
    pub(crate) fn load_proposal(&mut self, slot: Slot) -> Option<(Hash, Arc<Entry>)> {
        let instance = self.agreement.instances.get(&slot)?;
        let proposal =
            instance.proposal.as_ref().filter(|proposal| proposal.view == instance.safety.get_view())?;
        let (hash, leader, has_voted) =
            (proposal.value.hash, proposal.leader, instance.safety.get_current_vote().is_some());
        let entry = self.request_object::<Entry>(hash, Some(leader))?;
        let (committee_size, key) = (
            usize::from(self.genesis.committee.get_size()),
            self.get_running_workspace().map(|workspace| workspace.transcript.key),
        );
        match (&*entry, key) {
            _ if has_voted => {}
            (Entry::Open(open), _) => self.check_registrations(hash, open),
            (Entry::Close(dealings), Some(key)) if dealings.len() <= committee_size => {
                self.get_workspace(key).dealings.proposed = Some((dealings.clone(), leader))
            }
            (Entry::Qualify(complaints), _) if complaints.len() <= committee_size => {
                self.check_complaints(hash, complaints)
            }
            _ => {}
        }
        Some((hash, entry))
    }

    /// Returns whether `entry` opens a refresh that a member has verifiably asked for.
    pub(crate) fn is_justified_refresh(&self, hash: &Hash, entry: &Entry) -> bool {
        let Entry::Open(open) = entry else { return false };
        open.kind == CeremonyKind::Refresh
            && self.is_checked(hash)
            && open.registrations.iter().flatten().any(|registration| registration.needs_share)
    }

    pub(crate) fn is_entry_valid(&mut self, hash: Hash, entry: &Entry) -> bool {
        let quorum = self.genesis.committee.get_quorum();
        match entry {
            Entry::Open(open) => {
                let find_rank =
                    |index: u16| Some(open.registrations.get(usize::from(index))?.as_ref()?.get_rank());
                let is_justified =
                    open.kind != CeremonyKind::Refresh || self.is_justified_refresh(&hash, entry);
                // The roster must outlive this process, as the entry does.
                let is_roster_durable = self.find_roster(get_stage(open)).is_some()
                    && self.request_object::<Committee>(open.receivers, None).is_some();
                self.is_checked(&hash)
                    && is_justified
                    && is_roster_durable
                    && self.includes_obligations(get_stage(open), find_rank)
            }
            Entry::Close(dealings) => self.get_running_workspace().is_some_and(|workspace| {
                let find_rank =
                    |dealer| dealings.binary_search_by_key(&dealer, |(dealer, _)| *dealer).ok().map(|_| 0);
                dealings.len() >= quorum
                    && is_strictly_ascending(dealings.iter().map(|(dealer, _)| *dealer))
                    && dealings
                        .iter()
                        .all(|(dealer, _)| !workspace.transcript.disqualified.contains_key(dealer))
                    && self.includes_obligations(Stage::Close, find_rank)
                    && workspace.dealings.collect_dealings(dealings.iter()).is_some()
            }),
            Entry::Qualify(complaints) => {
                let find_rank =
                    |dealer| complaints.iter().any(|complaint| complaint.dealer == dealer).then_some(0);
                let is_reopening = !complaints.is_empty()
                    && self.control.get_running().is_some_and(|transcript| transcript.phase == Phase::Derive);
                self.is_checked(&hash)
                    && (is_reopening || self.includes_obligations(Stage::Qualify, find_rank))
            }
            Entry::Activate { transcript_root, group_key } => {
                let derived = self.get_running_workspace().and_then(|workspace| workspace.get_derived());
                derived == Some((*transcript_root, *group_key))
                    && self.includes_obligations(Stage::Activate, |_| None)
            }
            Entry::CarryOver => self.includes_obligations(Stage::CarryOver, |_| None),
        }
    }

    /// Returns whether the window of `stage` has closed, and the entry ranks no lower on any item held then.
    fn includes_obligations(&self, stage: Stage, find_rank: impl Fn(u16) -> Option<u64>) -> bool {
        let closed = self.stages.windows.get(&stage).and_then(|window| window.closed.as_ref());
        closed.is_some_and(|(_, items)| items.iter().all(|(index, rank)| find_rank(*index) >= Some(*rank)))
    }

    fn is_checked(&self, hash: &Hash) -> bool {
        self.stages.verdicts.get(hash) == Some(&Some(true))
    }

    fn check_registrations(&mut self, hash: Hash, open: &Open) {
        let stage = get_stage(open);
        let (Some(roster), Some(header), false) = (
            self.find_roster(stage),
            self.build_open_header(stage),
            self.stages.verdicts.contains_key(&hash),
        ) else {
            return;
        };
        let is_well_formed = Open { registrations: Vec::new(), ..*open } == header
            && open.registrations.len() == usize::from(roster.get_size())
            && open.registrations.iter().flatten().count() >= roster.get_quorum()
            && open.registrations.iter().flatten().all(|registration| registration.ceremony == open.key);
        let unverified: Vec<_> =
            (roster.iterate_peers().zip(roster.get_authentication_keys()).zip(&open.registrations))
                .filter_map(|((owner, key), registration)| Some((owner, *key, registration.clone()?)))
                .filter(|(owner, _, registration)| {
                    self.registry.find_registration(owner, open.key) != Some(registration)
                })
                .collect();
        let (genesis_hash, mut rng) = (self.genesis.hash, self.rng.fork());
        self.spawn_check(hash, move || {
            is_well_formed
                && verify_registrations(&genesis_hash, &unverified, &mut rng)
                    .into_iter()
                    .all(|is_valid| is_valid)
        });
    }

    fn check_complaints(&mut self, hash: Hash, complaints: &[Complaint]) {
        let Some(workspace) =
            self.get_running_workspace().filter(|_| !self.stages.verdicts.contains_key(&hash))
        else {
            return;
        };
        let accused: Option<Vec<_>> = complaints
            .iter()
            .map(|complaint| Some((complaint.clone(), workspace.find_accused_dealing(complaint)?.clone())))
            .collect();
        let (Some(mut accused), Some(ceremony)) = (accused, workspace.ceremony.clone()) else { return };
        let is_well_formed = is_strictly_ascending(complaints.iter().map(|complaint| complaint.dealer));
        accused.retain(|(complaint, _)| workspace.responses.valid.get(&complaint.dealer) != Some(complaint));
        self.spawn_check(hash, move || {
            is_well_formed
                && accused
                    .iter()
                    .all(|(complaint, dealing)| ceremony.verify_complaint(complaint, dealing).is_ok())
        });
    }

    fn spawn_check(&mut self, hash: Hash, check: impl FnOnce() -> bool + Send + 'static) {
        let position = self.control.get_position();
        self.stages.verdicts.insert(hash, None);
        self.spawn_job(
            JobQueue::Storage,
            move |_| Ok(check()),
            move |validator, is_valid| {
                if validator.control.get_position() == position {
                    validator.stages.verdicts.insert(hash, Some(is_valid));
                }
            },
        );
    }
}
