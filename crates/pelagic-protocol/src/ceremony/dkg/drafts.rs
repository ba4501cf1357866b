//! Builds and checks the drafts of an Open (K1) and of an Activate (K5, K10).

use std::collections::BTreeMap;

use pelagic_dkg::Complaint;
use pelagic_membership::select_fallback_key;
use pelagic_safety::{CheckedCompletion, CheckedEntry, Exemption, OpenInputs, PartEvidence};
use pelagic_types::bundle_part::{BundleDigests, PART_COUNT};
use pelagic_types::entry::{CompleteDealing, Draft, Open, ReceiverKey};
use pelagic_types::identifiers::Height;
use pelagic_types::identity::PublicIdentity;

use super::board::{Board, Evidence};
use super::composer::Composer;
use super::confirmations::Confirmations;
use super::parts::Parts;
use super::registry::Registry;
use super::selection::DealerSelection;
use super::window::Timestamp;
use crate::ceremony::reconfiguration::{DraftSource, OpenPlan, Preparation};
use crate::context::Context;
use crate::sync::Downloader;

pub(super) struct OpenDrafts<'a> {
    pub plan: &'a OpenPlan,
    /// What the header of `plan` names.
    pub inputs: OpenInputs,
    /// Whether this validator knows a reason for the Open. It endorses one that carries its own reason either way.
    pub is_due: bool,
    pub registry: &'a mut Registry,
    pub next_height: Height,
}

pub(super) struct ActivateDrafts<'a> {
    pub board: &'a mut Board,
    pub selection: &'a mut DealerSelection,
    pub confirmations: &'a mut Confirmations,
    pub composer: &'a mut Composer,
    /// The valid complaints, by dealer.
    pub complaints: &'a BTreeMap<u16, Complaint>,
    /// A valid [`Draft::Aggregate`] (K11).
    pub aggregate_draft: Option<&'a Draft>,
}

impl DraftSource for OpenDrafts<'_> {
    fn poll_readiness(&mut self, context: &mut Context, downloader: &mut Downloader) -> bool {
        if !self.is_due {
            return false;
        }
        self.registry.record_due_open(self.plan.header, Timestamp::new(context, self.next_height));
        self.registry.poll_registrations(context, downloader, self.plan, self.next_height)
    }

    fn build_draft(&self) -> Option<Draft> {
        let choose_key =
            |member: &PublicIdentity| match self.registry.find_registration(&member.transport_key) {
                Some(registration) => ReceiverKey::Fresh(registration.clone()),
                None => select_fallback_key(member),
            };
        let open = Open {
            header: self.plan.header,
            keys: self.plan.receivers.get_members().iter().map(choose_key).collect(),
        };
        self.plan.is_due(open.iterate_requesters()).then_some(Draft::Open(open))
    }

    fn poll_validity(&mut self, _: &Draft) -> Preparation<()> {
        Preparation::Ready(())
    }

    fn prepare_check(
        &mut self,
        context: &mut Context,
        _: &mut Downloader,
        draft: &Draft,
        _: u16,
    ) -> Preparation {
        let Draft::Open(open) = draft else { return Preparation::Invalid };
        let is_due = self.plan.is_due(open.iterate_requesters());
        if open.header != self.plan.header || (!is_due && open.iterate_requesters().next().is_none()) {
            return Preparation::Invalid;
        }
        // R1: the long gap may have ended earlier for the proposer.
        if !is_due || !self.registry.poll_acceptance(context, open, &self.plan.receivers, self.next_height) {
            return Preparation::Waiting;
        }
        let known: Vec<_> = self
            .plan
            .receivers
            .iterate_peers()
            .map(|peer| self.registry.find_verified(&peer).cloned())
            .collect();
        let (open, inputs) = (open.clone(), self.inputs.clone());
        let (genesis, mut rng) = (context.genesis.clone(), context.get_rng().fork());
        Preparation::Ready(Box::new(move |store| {
            CheckedEntry::check_open(store, &genesis, open, &inputs, &known, &mut rng)
        }))
    }
}

/// Returns whether `names` has `quorum` dealers, and `complaints` others, both ascending.
fn is_well_formed(names: &[CompleteDealing], complaints: &[Complaint], quorum: usize) -> bool {
    names.len() == quorum
        && names.is_sorted_by(|left, right| left.dealer < right.dealer)
        && complaints.is_sorted_by(|left, right| left.dealer < right.dealer)
        && complaints
            .iter()
            .all(|complaint| names.binary_search_by_key(&complaint.dealer, |named| named.dealer).is_err())
}

impl ActivateDrafts<'_> {
    /// Returns the dealings of the own selection, once it is complete.
    pub fn find_selected(&self) -> Option<Vec<CompleteDealing>> {
        self.selection.find_dealings(self.board, |dealer| !self.complaints.contains_key(&dealer))
    }

    fn can_propose(&self) -> bool {
        self.board.parts.as_ref().is_none_or(Parts::holds_any_part)
    }

    /// K12: returns what this validator knows about each part of a draft whose completions it has.
    fn require_parts(
        &mut self,
        dealings: &[CompleteDealing],
        part_digests: &[BundleDigests],
    ) -> Preparation<Option<(Exemption, [PartEvidence; PART_COUNT])>> {
        let Some(parts) = &mut self.board.parts else { return Preparation::Ready(None) };
        let mut evidence = Vec::new();
        for (index, digests) in part_digests.iter().enumerate() {
            if parts.is_skipped(index) {
                evidence.push(PartEvidence::Claimed(digests.clone()));
            } else if let Some(part) =
                parts.require_checked(self.board.items.get_parameters().select_part(dealings, index))
            {
                if part.get_digests() != digests {
                    return Preparation::Invalid;
                }
                evidence.push(PartEvidence::Checked(part));
            }
        }
        evidence.try_into().map_or(Preparation::Waiting, |evidence| {
            Preparation::Ready(Some((parts.exemption.clone(), evidence)))
        })
    }
}

impl DraftSource for ActivateDrafts<'_> {
    fn poll_readiness(&mut self, context: &mut Context, downloader: &mut Downloader) -> bool {
        if self.aggregate_draft.is_some() {
            return true;
        }
        if let Some(parts) = &mut self.board.parts {
            parts.requires_all = self.composer.poll_fallback(context);
        }
        let is_qualified = |dealer| !self.complaints.contains_key(&dealer);
        let is_ready = self.selection.poll_dealings(context, downloader, self.board, is_qualified);
        if is_ready && self.board.parts.is_some() {
            self.composer.record_readiness(context);
            self.board.require_all_digests(&self.find_selected().unwrap_or_default());
        }
        is_ready
    }

    fn prepare_draft(&mut self, context: &mut Context, downloader: &mut Downloader) {
        self.composer.poll_timeout(context);
        if let Some(selected) = self.find_selected().filter(|_| self.can_propose()) {
            let is_qualified = |dealer| !self.complaints.contains_key(&dealer);
            self.composer.compose_draft(context, downloader, self.board, &selected, is_qualified);
        }
    }

    fn build_draft(&self) -> Option<Draft> {
        if let Some(draft) = self.aggregate_draft {
            return Some(draft.clone());
        }
        let (dealings, part_digests) = self.composer.get_composed().cloned().or_else(|| {
            let dealings = self.find_selected()?;
            let digests = (0..self.board.count_parts())
                .map(|part| Some(self.board.find_part(&dealings, part)?.get_digests().clone()));
            let digests = digests.collect::<Option<_>>()?;
            Some((dealings, digests))
        })?;
        let is_excluded =
            |complaint: &&Complaint| dealings.iter().all(|named| named.dealer != complaint.dealer);
        let complaints = self.complaints.values().filter(is_excluded).cloned().collect();
        Some(Draft::Activate { dealings, complaints, part_digests })
    }

    fn poll_validity(&mut self, draft: &Draft) -> Preparation<()> {
        // A proposer has built an aggregate's draft, or endorsed it.
        let Draft::Activate { dealings, complaints, part_digests } = draft else {
            return Preparation::Ready(());
        };
        if !self.can_propose() {
            return Preparation::Waiting;
        }
        self.composer.record_failure();
        // This validator can serve only those accused dealings for good that their dealers announced to it.
        let is_announced = |complaint: &Complaint| {
            self.board
                .items
                .find_announced_dealing(complaint.dealer)
                .is_some_and(|dealing| dealing.get_hash() == complaint.dealing_hash)
        };
        if !complaints.iter().all(is_announced) {
            return Preparation::Invalid;
        }
        match self.board.require_all_proofs(dealings) {
            Preparation::Ready(()) => match self.board.require_all_digests(dealings) {
                Some(digests) if digests == *part_digests => Preparation::Ready(()),
                Some(_) => Preparation::Invalid,
                None => Preparation::Waiting,
            },
            preparation => preparation,
        }
    }

    fn poll_replacement(
        &mut self,
        context: &mut Context,
        downloader: &mut Downloader,
        draft: &Draft,
    ) -> Option<Draft> {
        let Draft::Activate { dealings, complaints, .. } = draft else { return None };
        let items = &self.board.items;
        let (dealer_count, quorum) =
            (items.get_parameters().dealers.get_size(), items.get_parameters().dealers.get_quorum());
        let is_confirmed = |named: &CompleteDealing| self.confirmations.is_confirmed(items, named);
        if !self.confirmations.has_conflict() || (complaints.is_empty() && dealings.iter().all(is_confirmed))
        {
            return None;
        }
        let qualified = (0..dealer_count).filter(|dealer| !self.complaints.contains_key(dealer));
        let names = Vec::from_iter(
            qualified.filter_map(|dealer| items.find_announced_name(dealer)).filter(is_confirmed),
        );
        let is_verified = |named: &CompleteDealing| {
            items.find_complete(named).is_some_and(CheckedCompletion::is_proof_verified)
        };
        let dealings = Vec::from_iter(names.iter().copied().filter(is_verified).take(quorum));
        if dealings.len() == quorum {
            let part_digests = self.board.require_all_digests(&dealings)?;
            return Some(Draft::Activate { dealings, complaints: Vec::new(), part_digests });
        }
        let obtainable =
            names.into_iter().filter(|named| !self.board.require_announced(context, downloader, *named));
        if obtainable.count() < quorum {
            self.confirmations.require_lists(context, downloader, &self.board.items);
        }
        None
    }

    fn has_items(&self, draft: &Draft) -> bool {
        let Draft::Activate { dealings, complaints, .. } = draft else { return true };
        self.board.find_evidence(dealings, complaints).is_some()
    }

    fn prepare_check(
        &mut self,
        context: &mut Context,
        downloader: &mut Downloader,
        draft: &Draft,
        proposer: u16,
    ) -> Preparation {
        let (dealings, complaints, part_digests) = match draft {
            Draft::Open(_) => return Preparation::Invalid,
            Draft::Activate { dealings, complaints, part_digests } => (dealings, complaints, part_digests),
            &Draft::Aggregate { ref aggregate, acknowledgements } => {
                let (parameters, aggregate) = (self.board.items.get_parameters().clone(), aggregate.clone());
                return Preparation::Ready(Box::new(move |store| {
                    CheckedEntry::check_aggregate(store, &parameters, &aggregate, acknowledgements)
                }));
            }
        };
        if !is_well_formed(dealings, complaints, self.board.items.get_parameters().dealers.get_quorum())
            || part_digests.len() != self.board.count_parts()
        {
            return Preparation::Invalid;
        }
        self.confirmations.record_draft(&self.board.items, dealings, complaints);
        let Evidence { dealings: verified_dealings, complete, mut accused } =
            match self.board.require_evidence(context, downloader, dealings, complaints, Some(proposer)) {
                Preparation::Ready(evidence) => evidence,
                Preparation::Waiting => return Preparation::Waiting,
                Preparation::Invalid => return Preparation::Invalid,
            };
        let parts = match self.require_parts(dealings, part_digests) {
            Preparation::Ready(parts) => parts,
            Preparation::Waiting => return Preparation::Waiting,
            Preparation::Invalid => return Preparation::Invalid,
        };
        let names = dealings.clone();
        accused.retain(|(_, complaint)| self.complaints.get(&complaint.dealer) != Some(complaint));
        let (parameters, complaints) = (self.board.items.get_parameters().clone(), complaints.clone());
        Preparation::Ready(Box::new(move |store| {
            if accused
                .iter()
                .any(|(dealing, complaint)| parameters.ceremony.verify_complaint(complaint, dealing).is_err())
            {
                return Ok(None);
            }
            let Some((exemption, parts)) = parts else {
                return CheckedEntry::check_activation(store, &parameters, &complete, complaints);
            };
            CheckedEntry::check_parts(
                store,
                &parameters,
                &exemption,
                names,
                &verified_dealings,
                &parts,
                complaints,
            )
        }))
    }
}
