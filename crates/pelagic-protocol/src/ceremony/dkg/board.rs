//! Obtains the dealings and completions that a pass requires, each at the expense of the peer that named it (R4).

use std::sync::Arc;
use std::time::Duration;

use pelagic_dkg::{Complaint, Dealing};
use pelagic_safety::{CheckedCompletion, CheckedPart, DamagedCompletions, Exemption};
use pelagic_types::bundle_part::{BundleDigests, PART_COUNT};
use pelagic_types::bytes::{Bytes, Hash};
use pelagic_types::completion::CeremonyParameters;
use pelagic_types::entry::CompleteDealing;
use pelagic_types::identifiers::PeerId;
use pelagic_types::message::Request;

use super::item_store::{ItemStatus, ItemStore, NameStatus};
use super::parts::Parts;
use super::verifier::{Proofs, Verifier};
use crate::ceremony::reconfiguration::Preparation;
use crate::context::Context;
use crate::sync::{Download, Downloader, Priority, Progress};

/// The complete dealings and the accused dealings that a draft names.
pub(super) struct Evidence {
    pub dealings: Vec<Arc<Dealing>>,
    /// Those outside the parts that this validator skips.
    pub complete: Vec<CheckedCompletion>,
    pub accused: Vec<(Arc<Dealing>, Complaint)>,
}

pub(super) struct Board {
    pub items: ItemStore,
    /// `None` unless the ceremony is divided (K12).
    pub parts: Option<Parts>,
    verifier: Verifier,
    /// What this pass has required for the own selection.
    selected: Vec<CompleteDealing>,
    /// What it has required for drafts. That goes first, so that a slow member verifies only what it will endorse.
    required: Vec<(CompleteDealing, Proofs)>,
    accused_dealings: Vec<Hash>,
    is_downloading_dealings: bool,
}

/// Returns the requests for the dealing of `named`, and for its completion unless that `is_skipped`.
fn list_requests(named: &CompleteDealing, is_skipped: bool) -> impl Iterator<Item = (u16, Request)> + use<> {
    let (dealer, completion) =
        (named.dealer, (!is_skipped).then_some(Request::Completion(named.completion_hash)));
    [Request::Dealing(named.dealing_hash)].into_iter().chain(completion).map(move |request| (dealer, request))
}

impl Board {
    pub fn new(parameters: Arc<CeremonyParameters>, exemption: Exemption, parts: Option<Parts>) -> Self {
        Self {
            items: ItemStore::new(parameters),
            verifier: Verifier::new(parts.is_none().then_some(exemption)),
            parts,
            selected: Vec::new(),
            required: Vec::new(),
            accused_dealings: Vec::new(),
            is_downloading_dealings: false,
        }
    }

    pub fn handle_verified_dealings(&mut self, now: Duration, verdicts: Vec<(Hash, Option<Arc<Dealing>>)>) {
        self.verifier.finish_job(now);
        verdicts.into_iter().for_each(|(hash, verdict)| self.items.set_dealing(hash, verdict));
    }

    pub fn handle_verified_completions(
        &mut self,
        now: Duration,
        verdicts: Vec<(Hash, Option<CheckedCompletion>)>,
    ) {
        self.verifier.finish_job(now);
        verdicts.into_iter().for_each(|(hash, verdict)| self.items.set_completion(hash, verdict));
    }

    pub fn handle_checked_parts(&mut self, results: Vec<Result<CheckedPart, DamagedCompletions>>) {
        let checked = results
            .into_iter()
            .filter_map(|result| result.map_err(|damaged| self.remove_damaged(&damaged)).ok());
        let checked = checked.collect();
        self.parts.as_mut().expect("a divided ceremony started the job").handle_checked(checked);
    }

    /// K12: makes the `damaged` completions missing, so that whatever requires them downloads them again.
    pub fn remove_damaged(&mut self, damaged: &DamagedCompletions) {
        damaged.0.iter().for_each(|hash| self.items.remove_completion(hash));
        self.parts.iter_mut().for_each(|parts| parts.remove_damaged(damaged));
    }

    /// Returns whether the last pass awaited an announced dealing whose download had not failed.
    pub fn is_downloading_dealings(&self) -> bool {
        self.is_downloading_dealings
    }

    /// K2: downloads the announced dealing of each dealer that `is_required`.
    pub fn require_dealings(
        &mut self,
        context: &Context,
        downloader: &mut Downloader,
        is_required: impl Fn(u16) -> bool,
    ) {
        self.is_downloading_dealings = false;
        for (dealer, hash) in self.items.iterate_missing_dealings().filter(|(dealer, _)| is_required(*dealer))
        {
            self.is_downloading_dealings |=
                self.require_from_dealer(context, downloader, dealer, Request::Dealing(hash))
                    == Progress::Pending;
        }
    }

    /// K11: returns the dealings `names` of an activated aggregate, once all are verified. A receiver's archive had them
    /// before it acknowledged, so a leaver downloads the missing ones from those `holders`, another one each second.
    pub fn require_aggregated(
        &self,
        context: &Context,
        downloader: &mut Downloader,
        names: &[CompleteDealing],
        holders: &[PeerId],
    ) -> Option<Vec<Arc<Dealing>>> {
        for named in names {
            let request = Request::Dealing(named.dealing_hash);
            if self.items.get_status(&request) == ItemStatus::Missing {
                let index =
                    (usize::from(named.dealer) + context.now.as_secs() as usize).checked_rem(holders.len());
                let holder = index.map(|index| holders[index]);
                downloader.require_item(Download::new(context, request, Priority::Ceremony, holder));
            }
        }
        names.iter().map(|named| self.items.find_dealing(&named.dealing_hash).cloned()).collect()
    }

    /// Returns whether the own selection may include `named`: it is verified, or its completion may be skipped.
    pub fn is_obtained(&self, named: &CompleteDealing) -> bool {
        let status = self.items.get_name_status(named);
        status.is_complete
            || (self.is_presumed(named, status) && self.items.find_announced_dealing(named.dealer).is_some())
    }

    /// Returns the digests of this `part` of `names`, once they are derived from the completions here.
    pub fn require_digests(&mut self, names: &[CompleteDealing], part: usize) -> Option<BundleDigests> {
        let names = self.items.get_parameters().select_part(names, part);
        Some(self.parts.as_mut()?.require_checked(names)?.get_digests().clone())
    }

    /// Like [`Self::require_digests`] for all parts, of which an undivided ceremony has none.
    pub fn require_all_digests(&mut self, names: &[CompleteDealing]) -> Option<Vec<BundleDigests>> {
        let digests = Vec::from_iter((0..self.count_parts()).map(|part| self.require_digests(names, part)));
        digests.into_iter().collect()
    }

    /// Returns this `part` of `names`, if it has been derived.
    pub fn find_part(&self, names: &[CompleteDealing], part: usize) -> Option<&CheckedPart> {
        self.parts.as_ref()?.find_checked(&self.items.get_parameters().select_part(names, part))
    }

    /// Returns the number of a draft's `part_digests`.
    pub fn count_parts(&self) -> usize {
        if self.parts.is_some() { PART_COUNT } else { 0 }
    }

    /// Downloads and verifies the items that their dealer has announced as `named`. Returns whether they have failed.
    pub fn require_announced(
        &mut self,
        context: &Context,
        downloader: &mut Downloader,
        named: CompleteDealing,
    ) -> bool {
        if self.is_obtained(&named) {
            return false;
        }
        let status = self.items.get_name_status(&named);
        if status.is_invalid {
            return true;
        }
        self.selected.extend((status.completion != ItemStatus::Missing).then_some(named));
        list_requests(&named, self.is_presumed(&named, status))
            .zip([status.dealing, status.completion])
            .filter(|(_, status)| *status == ItemStatus::Missing)
            .map(|((dealer, request), _)| self.require_from_dealer(context, downloader, dealer, request))
            .max()
            > Some(Progress::Pending)
    }

    /// R2: verifies the proofs of `names` that this validator has skipped, and then those of the possible replacements.
    pub fn require_all_proofs(&mut self, names: &[CompleteDealing]) -> Preparation<()> {
        let announced = self
            .items
            .iterate_announcements()
            .filter_map(|(dealer, _)| self.items.find_announced_name(dealer));
        self.required.extend(names.iter().copied().chain(announced).map(|named| (named, Proofs::All)));
        if names.iter().any(|named| self.items.find_complete(named).is_none()) {
            return Preparation::Invalid;
        }
        match names
            .iter()
            .filter_map(|named| self.items.find_complete(named))
            .all(CheckedCompletion::is_proof_verified)
        {
            true => Preparation::Ready(()),
            false => Preparation::Waiting,
        }
    }

    /// R4: downloads and verifies what a draft of the member `proposer` names. The first invalid item ends the draft.
    pub fn require_evidence(
        &mut self,
        context: &Context,
        downloader: &mut Downloader,
        names: &[CompleteDealing],
        complaints: &[Complaint],
        proposer: Option<u16>,
    ) -> Preparation<Evidence> {
        let accused = complaints.iter().map(|complaint| (complaint.dealer, Bytes(complaint.dealing_hash)));
        if names.iter().any(|named| self.items.get_name_status(named).is_invalid)
            || accused.clone().any(|(dealer, hash)| self.items.is_dealing_invalid(dealer, &hash))
        {
            return Preparation::Invalid;
        }
        self.required.extend(names.iter().map(|named| (*named, Proofs::Assigned)));
        self.accused_dealings.extend(accused.clone().map(|(_, hash)| hash));
        // Each proposer of the same items is asked for other ones first.
        let (lower, higher) = names.split_at(usize::from(proposer.unwrap_or(0)) % names.len().max(1));
        let requests =
            higher.iter().chain(lower).flat_map(|named| list_requests(named, self.is_skipped(named)));
        let requests = requests.chain(accused.map(|(dealer, hash)| (dealer, Request::Dealing(hash))));
        self.require_named_items(context, downloader, requests, proposer);
        self.find_evidence(names, complaints).map_or(Preparation::Waiting, Preparation::Ready)
    }

    /// Starts the verification of what this pass has required, and evicts the rest.
    pub fn finish_pass(&mut self, context: &mut Context, downloader: &mut Downloader) {
        self.required.extend(self.selected.drain(..).map(|named| (named, Proofs::Assigned)));
        self.verifier.verify_items(
            context,
            downloader,
            &self.items,
            &self.required,
            self.is_downloading_dealings,
        );
        if let Some(parts) = &mut self.parts {
            parts.finish_pass(context, &self.items);
        }
        let hashes =
            self.required.drain(..).flat_map(|(named, _)| [named.dealing_hash, named.completion_hash]);
        self.items.evict_unused(hashes.chain(self.accused_dealings.drain(..)));
    }

    /// Returns whether an endorsement of `named` needs no completion.
    fn is_skipped(&self, named: &CompleteDealing) -> bool {
        self.parts
            .as_ref()
            .is_some_and(|parts| parts.is_skipped(self.items.get_parameters().find_part(named.dealer)))
    }

    /// Returns whether the own selection needs none either. One that came with its announcement costs no download.
    fn is_presumed(&self, named: &CompleteDealing, status: NameStatus) -> bool {
        self.is_skipped(named)
            && self.parts.as_ref().is_some_and(|parts| !parts.requires_all)
            && status.completion == ItemStatus::Missing
    }

    /// Charges each item to its dealer if that has announced it and serves it, and otherwise to `proposer`, for whom at
    /// most `max_unverified_items` are being downloaded or await their verdict.
    fn require_named_items(
        &self,
        context: &Context,
        downloader: &mut Downloader,
        requests: impl Iterator<Item = (u16, Request)>,
        proposer: Option<u16>,
    ) {
        let sponsor = proposer.map(|index| self.items.get_parameters().dealers.get_peer(index));
        let mut credit = context.config.limits.max_unverified_items;
        for (dealer, request) in requests {
            let (status, announcement) =
                (self.items.get_status(&request), self.items.get_announcement(dealer));
            let announced = [
                announcement.dealing.map(Request::Dealing),
                announcement.completion.map(Request::Completion),
            ];
            let is_charged_to_dealer = announced.contains(&Some(request))
                && (status != ItemStatus::Missing
                    || self.require_from_dealer(context, downloader, dealer, request) == Progress::Pending);
            if status != ItemStatus::Verified && !is_charged_to_dealer && credit > 0 {
                credit -= 1;
                if status == ItemStatus::Missing {
                    downloader.require_item(Download {
                        sponsor,
                        is_draft_item: true,
                        ..Download::new(context, request, Priority::Ceremony, sponsor)
                    });
                }
            }
        }
    }

    /// Requires the missing item of `request` from the `dealer` that has announced it.
    fn require_from_dealer(
        &self,
        context: &Context,
        downloader: &mut Downloader,
        dealer: u16,
        request: Request,
    ) -> Progress {
        let peer = self.items.get_parameters().dealers.get_peer(dealer);
        let mut download = Download::from_announcement(context, request, peer);
        if let (Request::Completion(_), Some(size)) =
            (request, self.items.get_announcement(dealer).completion_size)
        {
            download.size = download.size.min(size as usize);
        }
        downloader.require_item(download)
    }

    /// Returns what a draft with `names` and `complaints` needs here, if all of that is verified.
    pub fn find_evidence(&self, names: &[CompleteDealing], complaints: &[Complaint]) -> Option<Evidence> {
        let attach_dealing = |complaint: &Complaint| {
            Some((self.items.find_dealing(&Bytes(complaint.dealing_hash))?.clone(), complaint.clone()))
        };
        Some(Evidence {
            dealings: names
                .iter()
                .map(|named| self.items.find_dealing(&named.dealing_hash).cloned())
                .collect::<Option<_>>()?,
            complete: names
                .iter()
                .filter(|named| !self.is_skipped(named))
                .map(|named| self.items.find_complete(named).cloned())
                .collect::<Option<_>>()?,
            accused: complaints.iter().map(attach_dealing).collect::<Option<_>>()?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ceremony::dkg::test_ceremony::TestCeremony;
    use crate::test_support;

    fn count_requests(ceremony: &mut TestCeremony, names: &[CompleteDealing]) -> usize {
        let requests = test_support::list_requests(&mut ceremony.context, |context, downloader| {
            ceremony.board.require_evidence(context, downloader, names, &[], Some(3));
        });
        requests.len()
    }

    #[test]
    fn limits_the_unverified_items_of_a_draft() {
        let mut ceremony = TestCeremony::new(4);
        ceremony.context.config.limits.max_unverified_items = 3;
        let all = [0, 1, 2].map(|dealer| ceremony.create_items(dealer, true));
        let names = all.each_ref().map(|items| items.name);
        assert_eq!(count_requests(&mut ceremony, &names), 3);
        ceremony.deliver_items(&all[0]);
        assert_eq!(count_requests(&mut ceremony, &names), 1);
        ceremony.run_passes(|context, downloader, board| {
            board.require_evidence(context, downloader, &names, &[], Some(3))
        });
        assert_eq!(count_requests(&mut ceremony, &names), 3);
    }

    #[test]
    fn downloads_nothing_for_a_draft_with_the_dealing_of_another_dealer() {
        let mut ceremony = TestCeremony::new(4);
        let [first, second] = [0, 2].map(|dealer| ceremony.create_items(dealer, true));
        ceremony.deliver_items(&first);
        ceremony.run_passes(|_, _, _| ());
        let counts = [0, 1].map(|dealer| {
            count_requests(&mut ceremony, &[CompleteDealing { dealer, ..first.name }, second.name])
        });
        assert_eq!(counts, [2, 0]);
    }
}
